//! Decides when the cluster takes a checkpoint: one committed time, at which every shard is saved with its views.
//!
//! Views can be taken over from files only if all files are of one time. So replicas keep the last checkpoint until the
//! next is on all of them. A checkpoint that has begun is never abandoned, whatever generations come between, and a node
//! that can't do its part says that it is done all the same. Nothing's safety depends on a checkpoint.

use repr::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoints {
    /// The last one that every member is done with.
    pub saved: Time,
    /// The one that is being taken, or else `saved`.
    pub target: Time,
    /// Whether the target leaves the views out, for the sake of some member's disk.
    pub is_tables_only: bool,
}

/// What members say about checkpoints in their votes. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointVote {
    /// The last target that they are all done with.
    pub done: Option<Time>,
    /// Whether one of them wants another after the checkpoint at this time.
    pub wanted_after: Option<Time>,
    /// Whether one of them has no room for views on its disk.
    pub is_crowded: bool,
}

impl CheckpointVote {
    pub(crate) fn merge(&mut self, other: Self) {
        self.done = self.done.into_iter().chain(other.done).min();
        self.wanted_after = self.wanted_after.max(other.wanted_after);
        self.is_crowded |= other.is_crowded;
    }
}

impl Checkpoints {
    pub fn is_under_way(&self) -> bool {
        self.target > self.saved
    }

    /// How things stand once the tick at `time` has committed with `vote`.
    pub(crate) fn after(self, time: Time, vote: CheckpointVote) -> Self {
        if self.is_under_way() {
            let is_done = vote.done.is_none_or(|done| done >= self.target);
            return if is_done { Self { saved: self.target, ..self } } else { self };
        }
        if vote.wanted_after == Some(self.saved) {
            Self { target: time, is_tables_only: vote.is_crowded, ..self }
        } else {
            self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_waits_for_its_slowest_member_and_an_old_wish_starts_no_other() {
        let wish =
            |done| CheckpointVote { done: Some(Time(done)), wanted_after: Some(Time::MIN), ..Default::default() };
        let begun = Checkpoints::default().after(Time(5), wish(0));
        assert_eq!((begun.saved, begun.target), (Time::MIN, Time(5)));
        let mut some_done = wish(5);
        some_done.merge(wish(0));
        assert_eq!(begun.after(Time(6), some_done), begun);
        let saved = begun.after(Time(7), wish(5)).after(Time(8), wish(5));
        assert_eq!((saved.saved, saved.target), (Time(5), Time(5)));
    }
}
