//! Keeps in memory what other owners' ticks have done to the tables since the last checkpoint, so that their next
//! increments need not be sent again (`dataflow::Changes`).
//!
//! It is a cache, as tails are. It is let go when memory is short, and when ticks bring so much that owners have no time to spare.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use dataflow::{SpineChanges, SpineId, SpineName};
use repr::{Generation, HashRange, Time};
use store::{Part, TickRecord};

/// What it takes to keep a part, beside its chunks' bytes.
const PART_BYTES: u64 = 256;
/// A burst may be this far ahead of the rate.
const BURST_MS: u64 = 1000;

/// The chunks that each tick has added to one part, the oldest first.
type Ticks = VecDeque<(Time, Vec<Bytes>)>;

#[derive(Default)]
pub(super) struct RecentTicks {
    generation: Generation,
    /// It has every tick in (`after`, `through`].
    after: Time,
    through: Time,
    parts: BTreeMap<(HashRange, SpineId), Ticks>,
    size_bytes: u64,
}

fn size_bytes(chunks: &[Bytes]) -> u64 {
    PART_BYTES + chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>()
}

impl RecentTicks {
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Takes those parts of a tick that `is_wanted`. It starts afresh if they come faster than `max_bytes_per_ms`.
    pub fn add(&mut self, record: &TickRecord, is_wanted: impl Fn(&Part) -> bool, max_bytes_per_ms: u64) {
        let TickRecord { generation, previous, time, .. } = *record;
        if (generation, previous) != (self.generation, self.through) {
            *self = Self { generation, after: previous, ..Self::default() };
        }
        self.through = time;
        for part in record.parts.iter().filter(|part| is_wanted(part)) {
            self.size_bytes += size_bytes(&part.batch);
            self.parts.entry((part.range, SpineId(part.spine))).or_default().push_back((time, part.batch.clone()));
        }
        if self.size_bytes > max_bytes_per_ms.saturating_mul(time.0 - self.after.0 + BURST_MS) {
            self.trim(time);
        }
    }

    /// Lets go of the ticks through `time`.
    pub fn trim(&mut self, time: Time) {
        if time.min(self.through) <= self.after {
            return;
        }
        self.after = time.min(self.through);
        self.parts.retain(|_, parts| {
            while let Some((_, chunks)) = parts.pop_front_if(|(of, _)| *of <= time) {
                self.size_bytes -= size_bytes(&chunks);
            }
            !parts.is_empty()
        });
    }

    pub fn of(&self, range: HashRange) -> Vec<(SpineName, SpineChanges)> {
        let Self { after, through, .. } = *self;
        let spines = self.parts.range((range, SpineId(0))..=(range, SpineId(u64::MAX)));
        let changes = |parts: &VecDeque<_>| SpineChanges { after, through, batches: parts.iter().cloned().collect() };
        spines.map(|((_, spine), parts)| ((*spine).into(), changes(parts))).collect()
    }
}

#[cfg(test)]
mod tests {
    use repr::HashRanges;

    use super::*;

    /// The times that it claims, and those of which it has a part, after ticks of (generation, previous, time, KiB).
    fn kept(ticks: &[(u64, u64, u64, usize)], saved: u64) -> Option<(u64, u64, Vec<u64>)> {
        let mut recent = RecentTicks::default();
        for &(generation, previous, time, kib) in ticks {
            let parts = vec![Part { range: HashRange::ALL, spine: 16, batch: vec![vec![0; kib << 10].into()] }];
            let (generation, previous, time) = (Generation(generation), Time(previous), Time(time));
            recent.add(&TickRecord { generation, previous, time, held: HashRanges::all(), parts }, |_| true, 1 << 10);
        }
        recent.trim(Time(saved));
        let changes = recent.of(HashRange::ALL).pop().map(|(_, changes)| changes);
        let batches = changes.iter().flat_map(|changes| &changes.batches);
        assert_eq!(recent.size_bytes(), batches.map(|(_, chunks)| size_bytes(chunks)).sum::<u64>());
        changes.map(|it| (it.after.0, it.through.0, it.batches.iter().map(|(time, _)| time.0).collect()))
    }

    #[test]
    fn it_claims_only_times_of_which_it_has_every_tick() {
        assert_eq!(kept(&[(1, 5, 6, 1), (1, 6, 9, 1)], 0), Some((5, 9, vec![6, 9])));
        assert_eq!(kept(&[(1, 5, 6, 1), (1, 6, 9, 1)], 6), Some((6, 9, vec![9])));
        assert_eq!(kept(&[(1, 5, 6, 1), (1, 7, 9, 1)], 0), Some((7, 9, vec![9])));
        assert_eq!(kept(&[(1, 5, 6, 1), (2, 6, 9, 1)], 0), Some((6, 9, vec![9])));
        assert_eq!(kept(&[(1, 5, 6, 1), (1, 6, 9, 1)], 20), None);
    }

    #[test]
    fn a_flood_is_not_kept() {
        assert_eq!(kept(&[(1, 0, 250, 900), (1, 250, 500, 900)], 0), None);
        assert_eq!(kept(&[(1, 0, 250, 2000), (1, 250, 500, 200)], 0), Some((250, 500, vec![500])));
    }
}
