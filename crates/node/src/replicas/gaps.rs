//! Leaves out of a snapshot's section the chunks that a replica can work out, and puts them back in there.
//!
//! A section that has been put together counts only if it has the digest of the owner's. So every copy of a file is still the same
//! byte for byte, whatever the replica had in memory.

use std::ops::Range;

use bytes::Bytes;
use dataflow::{Changes, Offer, Recipe};
use repr::HashRange;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Some chunks that lie end to end in a section.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Gap {
    pub bytes: Range<usize>,
    pub recipe: Recipe,
    /// Among those that the recipe gives.
    pub chunks: Range<usize>,
}

/// What has been left out of a section.
#[derive(Serialize, Deserialize)]
pub(super) struct Gaps {
    /// In rising order.
    gaps: Vec<Gap>,
    digest: u64,
}

/// A section as its owner wrote it.
#[derive(Clone)]
pub(super) struct Section {
    pub bytes: Bytes,
    /// Its snapshot's, and so that of each recipe.
    range: HashRange,
    derivable: Vec<Gap>,
    /// Zero unless something is derivable.
    digest: u64,
}

/// A replica's changes did not give the owner's bytes.
#[derive(Debug)]
pub(super) struct Differs;

impl std::fmt::Display for Differs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("what was worked out differs from its owner's")
    }
}

impl std::error::Error for Differs {}

impl Section {
    pub fn new(bytes: Bytes, range: HashRange, derivable: Vec<Gap>) -> Self {
        Self { digest: if derivable.is_empty() { 0 } else { xxh3_64(&bytes) }, bytes, range, derivable }
    }

    /// What to send to a replica that has made this `offer` of the shard `range`. If that has been split off since the
    /// snapshot was begun, the replica's changes are only a part of the snapshot's.
    pub fn cut(self, range: HashRange, offer: &Offer) -> (Bytes, Option<Gaps>) {
        let gaps = Vec::from_iter(self.derivable.into_iter().filter(|gap| offer.covers(&gap.recipe)));
        if gaps.is_empty() || range != self.range {
            return (self.bytes, None);
        }
        let starts = [0].into_iter().chain(gaps.iter().map(|gap| gap.bytes.end));
        let ends = gaps.iter().map(|gap| gap.bytes.start).chain([self.bytes.len()]);
        let rest = Vec::from_iter(starts.zip(ends).map(|(start, end)| &self.bytes[start..end])).concat();
        (rest.into(), Some(Gaps { gaps, digest: self.digest }))
    }
}

impl Gaps {
    pub fn size_bytes(&self) -> u64 {
        self.gaps.iter().fold(0, |sum, gap| sum.saturating_add(gap.bytes.len() as u64))
    }
}

/// Fills the gaps of one snapshot's sections.
pub(super) struct Filler {
    changes: Changes,
    /// A batch may go on in the next gap.
    last: Option<(Recipe, Vec<Bytes>)>,
}

impl Filler {
    pub fn new(changes: Changes) -> Self {
        Self { changes, last: None }
    }

    /// The section of which `rest` is what was sent.
    pub fn fill(&mut self, mut rest: Bytes, Gaps { gaps, digest }: Gaps) -> Result<Bytes, Differs> {
        let (mut pieces, mut end) = (Vec::new(), 0);
        for Gap { bytes, recipe, chunks } in gaps {
            let sent_bytes = bytes.start.checked_sub(end).filter(|&bytes| bytes <= rest.len()).ok_or(Differs)?;
            pieces.push(rest.split_to(sent_bytes));
            let made = match self.last.take().filter(|(last, _)| *last == recipe) {
                Some((_, made)) => made,
                None => self.changes.follow(&recipe).ok_or(Differs)?,
            };
            pieces.extend_from_slice(made.get(chunks).ok_or(Differs)?);
            (self.last, end) = (Some((recipe, made)), bytes.end);
        }
        pieces.push(rest);
        Some(store::concatenate(&pieces)).filter(|section| xxh3_64(section) == digest).ok_or(Differs)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use dataflow::{SpineChanges, SpineId, SpineSchemas};
    use repr::Time;
    use trace::{Batch, Column, Read, Schema, Snapshot, Updates};

    use super::*;

    const SPINE: SpineId = SpineId(16);

    fn schema() -> Schema {
        Schema::new(vec![Column::new(DataType::Int64, false)], Vec::new()).unwrap()
    }

    fn tick(time: u64) -> Batch {
        let ids = Arc::new(Int64Array::from_iter_values((0..5000).map(|id| id * time as i64)));
        Batch::sort(&schema(), &[Updates::new(vec![ids], Time(time), vec![1; 5000])]).unwrap()
    }

    /// A replica that claims the times after 1 and through `through`, and has these `ticks`.
    fn replica(through: u64, ticks: &[u64]) -> Changes {
        let batches = ticks.iter().map(|&time| (Time(time), tick(time).to_bytes())).collect();
        let changes = SpineChanges { after: Time(1), through: Time(through), batches };
        Changes::new(&SpineSchemas([(SPINE.into(), schema())].into()), [(SPINE.into(), changes)].into_iter())
    }

    /// The ticks after 1 and through 4, with a head before each chunk.
    fn section() -> Section {
        let recipe = Recipe { spine: SPINE.into(), after: Time(1), floor: Time(3), through: Time(4) };
        let spine = Snapshot::of(&schema(), [Batch::merge(&schema(), &[1, 2, 3].map(tick)), tick(4), tick(5)]);
        let read = Read { after: Some(Time(1)), ..Read::history(Time(3), Time(4)) };
        let (mut bytes, mut gaps) = (Vec::new(), Vec::new());
        for (index, chunk) in spine.compact_canonically(HashRange::ALL, read).flatten().enumerate() {
            bytes.extend(b"head");
            let start = bytes.len();
            bytes.extend(chunk.as_bytes());
            gaps.push(Gap { bytes: start..bytes.len(), recipe, chunks: index..index + 1 });
        }
        Section::new([&bytes[..], b"end"].concat().into(), HashRange::ALL, gaps)
    }

    #[test]
    fn a_replica_that_has_the_ticks_is_sent_only_the_heads_and_gets_the_same_bytes() {
        let changes = replica(5, &[2, 3, 4, 5]);
        let (rest, gaps) = section().cut(HashRange::ALL, &changes.offer());
        assert_eq!(rest, "headheadheadheadend");
        assert!(Filler::new(changes).fill(rest, gaps.unwrap()).unwrap() == section().bytes);
    }

    #[test]
    fn a_replica_that_lacks_a_tick_is_sent_all_or_else_finds_that_out() {
        assert!(section().cut(HashRange::ALL, &replica(3, &[2, 3]).offer()).0 == section().bytes);
        for ticks in [&[2, 4][..], &[3, 4], &[2, 2, 3, 4]] {
            let (rest, gaps) = section().cut(HashRange::ALL, &replica(4, ticks).offer());
            assert!(Filler::new(replica(4, ticks)).fill(rest, gaps.unwrap()).is_err());
        }
    }

    #[test]
    fn a_replica_of_a_shard_that_has_been_split_off_is_sent_all_of_the_wider_snapshot() {
        let half = HashRange { last: u64::MAX / 2, ..HashRange::ALL };
        let (rest, gaps) = section().cut(half, &replica(5, &[2, 3, 4, 5]).offer());
        assert!(gaps.is_none() && rest == section().bytes);
    }

    #[test]
    fn gaps_that_are_impossible_are_an_error() {
        let spoilers: [fn(&mut Gap); 4] = [
            |it| it.bytes = 0..9,
            |it| it.bytes.start = usize::MAX,
            |it| it.chunks = 9..99,
            |it| it.recipe.after = Time::MAX,
        ];
        for spoil in spoilers {
            let (rest, gaps) = section().cut(HashRange::ALL, &replica(4, &[2, 3, 4]).offer());
            let mut gaps = gaps.unwrap();
            spoil(&mut gaps.gaps[1]);
            assert!(Filler::new(replica(4, &[2, 3, 4])).fill(rest, gaps).is_err());
        }
    }
}
