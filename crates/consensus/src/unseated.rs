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

/// Raft must not be running. After a failure the node asks again.
pub(crate) async fn save(shared: &Shared, next: Contents) {
    match shared.in_folder(move |folder| folder.write_log(&next).map(|_| next)).await {
        Some(Ok(next)) => *shared.contents.lock() = next,
        Some(Err(error)) => tracing::warn!(%error, "cannot write the consensus log, which keeps what was to be erased"),
        None => {}
    }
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
