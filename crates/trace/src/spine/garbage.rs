//! Estimates how much of some batches would go if they were all merged at one time, without reading them.
//!
//! Rows differ in size by orders of magnitude, so garbage is counted both in updates, which cost readers time, and in
//! bytes, which cost memory.

use crate::run::Tally;

#[derive(Clone, Copy, Debug)]
pub(super) struct Garbage {
    pub updates: usize,
    pub bytes: usize,
}

impl Garbage {
    /// The garbage in `stored`, which includes what the last merge of all old batches left, `settled`.
    pub fn expected(stored: Tally, settled: Tally) -> Self {
        let cancelling = |part: fn(Tally) -> (usize, usize)| cancelling(part(stored), part(settled));
        let updates = cancelling(|tally| (tally.updates, tally.negatives)).max(stored.repeats).min(stored.updates);
        let repeated_bytes = stored.bytes as u128 * stored.repeats as u128 / stored.updates.max(1) as u128;
        let bytes = cancelling(|tally| (tally.bytes, tally.negative_bytes)).max(repeated_bytes as usize);
        Self { updates, bytes: bytes.min(stored.bytes) }
    }

    /// Whether it is more than `percent` of `stored`, by either measure.
    pub fn exceeds(self, percent: usize, stored: Tally) -> bool {
        100 * self.updates > percent * stored.updates || 100 * self.bytes > percent * stored.bytes
    }
}

/// How much is expected to cancel, given the whole and the negative part of what is stored and of what was settled.
///
/// A new retraction takes an insertion of its own size with it. A settled retraction came early or by mistake, so it
/// cancels only if a new insertion does the same for it.
fn cancelling((stored, stored_negative): (usize, usize), (settled, settled_negative): (usize, usize)) -> usize {
    let new_negative = stored_negative.saturating_sub(settled_negative);
    let new_positive = stored.saturating_sub(settled).saturating_sub(new_negative);
    2 * (new_negative + new_positive.min(settled_negative))
}
