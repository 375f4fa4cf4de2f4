//! When a transaction's query may take the short path for lookups, which reads the latest time and nothing else.

use node::Time;

use super::Transaction;

impl Transaction {
    /// Whether the next statement reads just what is committed, and nothing need be remembered of what it reads.
    pub fn may_look_up(&self) -> bool {
        !self.shares_time() && !self.has_changes() && self.state.reading.is_none() && self.state.lock.is_none()
    }

    /// Notes that a lookup reads `time`.
    pub fn note_lookup(&mut self, time: Time) {
        self.state.now.get_or_insert(time);
    }
}
