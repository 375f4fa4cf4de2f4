//! Bounds the log in bytes, where Raft bounds it only in entries.
//!
//! Every voter has its entries in memory, and one may hold megabytes. So once they outweigh the snapshot by
//! [`MAX_EXTRA_BYTES`], all but the last few are replaced by a new one. Snapshots then cost no more than the entries did.
//! What the machine wants [erased](crate::Machine::erasure) goes the same way, and then leaves the file at once.

use std::{io, time::Duration};

use openraft::EntryPayload;

use crate::{
    folder::Contents,
    raft::{Entry, Position},
    voter::Voter,
};

/// Small entries never reach this before Raft trims them by their number.
const MAX_EXTRA_BYTES: usize = 4 << 20;
/// So much stays, so that a follower that is only a little behind needs no snapshot.
const KEPT_BYTES: usize = 1 << 20;
/// A request has two seconds to be sent and synced, and is sent again whole. It also holds up the probes behind it,
/// at this size for a fifth of a second at 10 Mbit/s. A larger entry goes alone.
pub(crate) const MAX_APPEND_BYTES: usize = 256 << 10;
const POLL: Duration = Duration::from_millis(100);

/// Returns only if Raft has failed.
pub(crate) async fn run(voter: &Voter) -> io::Result<()> {
    let mut erased = None;
    loop {
        let to_erase = voter.applied.read().erase_through.clone().filter(|last| Some(last) != erased.as_ref());
        let step = {
            let contents = voter.disk.contents.lock();
            to_erase.as_ref().and_then(|last| step_to_erase(&contents, last)).or_else(|| next_step(&contents))
        };
        let asked = match step {
            Some(Step::Snapshot) => voter.raft.trigger().snapshot().await,
            Some(Step::TrimThrough(index)) => voter.raft.trigger().purge_log(index).await,
            Some(Step::Rewrite) => {
                voter.disk.rewrite().await?;
                erased = to_erase;
                Ok(())
            }
            None => Ok(()),
        };
        asked.map_err(io::Error::other)?;
        host::next_beat(POLL).await;
    }
}

/// Whether `entries` take more than an append usually may, as a single one can.
pub(crate) fn is_oversized(entries: &[Entry]) -> bool {
    count_within(MAX_APPEND_BYTES, entries) < entries.len()
}

enum Step {
    Snapshot,
    TrimThrough(u64),
    Rewrite,
}

fn step_to_erase(contents: &Contents, last: &Position) -> Option<Step> {
    let reaches = |position: Option<&Position>| position.is_some_and(|position| position.index >= last.index);
    if !reaches(contents.snapshot.as_ref().and_then(|snapshot| snapshot.last.as_ref())) {
        return reaches(contents.confirmed.as_ref()).then_some(Step::Snapshot);
    }
    Some(if reaches(contents.trimmed.as_ref()) { Step::Rewrite } else { Step::TrimThrough(last.index) })
}

fn next_step(contents: &Contents) -> Option<Step> {
    let Contents { entries, snapshot, confirmed, .. } = contents;
    let snapshot_bytes = snapshot.as_ref().map_or(0, |snapshot| snapshot.state.len());
    if count_within(snapshot_bytes + MAX_EXTRA_BYTES, entries) == entries.len() {
        return None;
    }
    let kept = count_within(KEPT_BYTES, entries.iter().rev());
    let last_unwanted = &entries.iter().nth_back(kept)?.log_id;
    match snapshot.as_ref().and_then(|snapshot| snapshot.last.as_ref()) {
        Some(saved) if *saved >= entries[0].log_id => Some(Step::TrimThrough(saved.min(last_unwanted).index)),
        // Under a stream of large entries the last is seldom confirmed, so a snapshot does not wait for it.
        _ => (confirmed.as_ref() >= Some(&entries[0].log_id)).then_some(Step::Snapshot),
    }
}

/// How many of the first `entries` have commands that together fit in `max_bytes`.
pub(crate) fn count_within<'a>(max_bytes: usize, entries: impl IntoIterator<Item = &'a Entry>) -> usize {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        if let EntryPayload::Normal(command) = &entry.payload {
            bytes += command.0.len();
        }
        bytes <= max_bytes
    };
    entries.into_iter().take_while(fits).count()
}
