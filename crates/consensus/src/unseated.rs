//! Erases what the machine wants [erased](crate::Machine::erasure) from the log of a node that has lost its seat.
//!
//! No leader writes to that log, and it may neither go nor be edited. So the node asks the leader for its snapshot, and
//! takes it as a follower would. To Raft that is only a message that arrives late, which is `Stray` in `tests/model`. The
//! log ends no earlier than it did, and a snapshot is always confirmed.

use std::time::Duration;

use exchange::{Call, ClusterId};

use crate::{
    folder::{Contents, Edit, Snapshot},
    log::Shared,
    raft::{Position, Vote},
    wire::SNAPSHOT_TIMEOUT,
};

/// Says how far the asker's log is trimmed. The reply is a snapshot only if something later was to be erased.
pub(crate) const ERASED: Call<(ClusterId, Option<Position>), Option<Snapshot>> = Call::bulk("consensus.erased");
/// Few nodes have had a seat, and the usual reply is empty.
pub(crate) const ASKING_PERIOD: Duration = Duration::from_secs(5);

impl Shared {
    pub(crate) fn snapshot_past_erasure(&self, cluster: ClusterId, trimmed: Option<&Position>) -> Option<Snapshot> {
        let voter = self.voter.lock().clone().filter(|voter| voter.cluster == cluster)?;
        let erased = voter.applied.read().erase_through.clone().filter(|erased| Some(erased) > trimmed)?;
        self.contents.lock().snapshot.clone().filter(|snapshot| snapshot.last.as_ref() >= Some(&erased))
    }
}

/// What should replace the log, if anything. It changes nothing, and so may be dropped.
pub(crate) async fn ask(shared: &Shared) -> Option<Contents> {
    let request = {
        let contents = shared.contents.lock();
        (contents.cluster.filter(|_| contents.has_had_leader())?, contents.trimmed.clone())
    };
    let leader = shared.status.borrow().leader.clone()?.address;
    let snapshot = shared.network.call(&leader, ERASED, &request, SNAPSHOT_TIMEOUT).await.ok()??;
    with_snapshot(&shared.contents.lock(), snapshot)
}

/// A voter's file keeps the entries that it has trimmed until it is next replaced, and the leader is told only of the
/// trimming. So a node replaces it once after it has started or sat. Says whether that is done.
pub(crate) async fn rewrite(shared: &Shared) -> bool {
    let contents = shared.contents.lock().clone();
    !contents.has_had_leader() || save(shared, contents).await
}

/// Raft must not be running. Says whether it has worked. After a failure the node tries again.
pub(crate) async fn save(shared: &Shared, next: Contents) -> bool {
    let saved = shared.in_folder(move |folder| folder.write_log(&next).map(|_| next)).await;
    let warn = |error: &_| tracing::warn!(%error, "cannot write the consensus log, which keeps what was to be erased");
    saved.and_then(|saved| saved.inspect_err(warn).ok()).map(|next| *shared.contents.lock() = next).is_some()
}

fn with_snapshot(contents: &Contents, snapshot: Snapshot) -> Option<Contents> {
    let last = snapshot.last.clone()?;
    let has_later = contents.snapshot.as_ref().is_some_and(|kept| kept.last > snapshot.last);
    if has_later || snapshot.known_entries().iter().any(|theirs| contents.is_contradicted_by(theirs)) {
        return None;
    }
    let mut next = contents.clone();
    if !contents.entries.iter().any(|entry| entry.log_id == last) {
        // A follower ignores a leader that is earlier than one that it has voted for.
        let is_replaced = contents.vote.as_ref().is_some_and(|vote| vote.leader_id > last.leader_id);
        if is_replaced || contents.last() >= Some(&last) {
            return None;
        }
        next.apply(Edit::Vote(Vote { leader_id: last.leader_id.clone(), committed: false }));
        next.apply(Edit::DropAfter(None));
    }
    next.apply(Edit::TrimThrough(last));
    next.note_confirmed(snapshot.last.clone());
    next.snapshot = Some(snapshot);
    assert!(next.last() >= contents.last(), "a log never goes back");
    Some(next)
}

#[cfg(test)]
mod tests {
    use exchange::{Address, Network, NetworkConfig};
    use openraft::EntryPayload;
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::folder::Folder;
    use crate::raft::{Ballot, Command, Entry};
    use crate::{Config, Log, Machine, Node};

    #[derive(Default, Serialize, Deserialize)]
    struct Forgetful;

    impl Machine for Forgetful {
        type Command = String;
        type Reply = ();

        fn apply(&mut self, _: String) {}
    }

    #[tokio::test]
    async fn what_was_trimmed_just_before_a_crash_leaves_the_file_though_the_node_is_never_seated_again() {
        let dir = tempfile::tempdir().unwrap();
        let [a, b] = [(); 2].map(|()| rand::random_range(2..250u8));
        let address = Address::new(&format!("127.251.{a}.{b}"), 3100);
        let config = Config {
            dir: dir.path().into(),
            me: Node { address: address.clone(), machine: "a".into(), zone: None },
            seeds: Vec::new(),
            bad_disks: 2,
            disk_never_goes_back: false,
            cluster: None,
        };
        let last = Position::new(Vote::new(Ballot::default(), address.clone()).leader_id, 1);
        let payload = EntryPayload::Normal(Command(postcard::to_stdvec("sesame").unwrap().into()));
        let entries = [Entry { log_id: last.clone(), payload }].into();
        let contents = Contents { cluster: Some(ClusterId::random()), entries, ..Contents::default() };
        let folder = Folder::open(&config).unwrap();
        let trimming = postcard::to_stdvec(&vec![Edit::TrimThrough(last.clone())]).unwrap();
        folder.write_log(&contents).unwrap().append(&trimming).unwrap();
        let has_secret = || std::fs::read(dir.path().join("log")).unwrap().windows(6).any(|it| it == b"sesame");
        assert!(has_secret());

        let network = Network::bind(NetworkConfig::new(address)).await.unwrap();
        let log = Log::<Forgetful>::start(config, network).await.unwrap();
        let erased = async {
            while has_secret() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(12 * ASKING_PERIOD, erased).await.expect("the file keeps what was trimmed");
        log.stop().await;
        assert_eq!(folder.read_log().unwrap().last(), Some(&last));
    }
}
