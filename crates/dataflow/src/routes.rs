//! Which worker owns each key hash. Every key hash has exactly one owner.

use std::collections::BTreeSet;

use repr::{HashRange, HashRanges, WorkerId};

/// The placement that all arrangements share during one generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Routes {
    /// In order of key hash, without gaps, and with no two neighbours of one owner.
    ranges: Vec<(HashRange, WorkerId)>,
}

impl Routes {
    /// Routes from shards in any order, or `None` unless they cover every key hash exactly once.
    /// Batches are cut wherever the owner changes, so adjacent shards of one owner are cheaper.
    pub fn new(shards: impl IntoIterator<Item = (HashRange, WorkerId)>) -> Option<Routes> {
        let mut shards: Vec<_> = shards.into_iter().collect();
        shards.sort_by_key(|(range, _)| range.first);
        let mut ranges: Vec<(HashRange, WorkerId)> = Vec::new();
        let mut next = Some(0);
        for (range, owner) in shards {
            if next != Some(range.first) {
                return None;
            }
            next = range.last.checked_add(1);
            match ranges.last_mut() {
                Some((previous, same)) if *same == owner => previous.last = range.last,
                _ => ranges.push((range, owner)),
            }
        }
        next.is_none().then_some(Routes { ranges })
    }

    /// One equal range for each of `workers`, which must not be zero.
    pub fn even(workers: u32) -> Routes {
        assert!(workers > 0, "places need an owner");
        Routes { ranges: HashRange::ALL.split(workers as usize).zip((0..).map(WorkerId)).collect() }
    }

    pub fn owner(&self, key_hash: u64) -> WorkerId {
        self.ranges[self.ranges.partition_point(|(range, _)| range.last < key_hash)].1
    }

    pub fn owned(&self, worker: WorkerId) -> HashRanges {
        self.ranges.iter().filter(|(_, owner)| *owner == worker).map(|(range, _)| *range).collect()
    }

    /// The routes in which each owner is replaced by another worker.
    pub(crate) fn redirect(&self, to: impl Fn(WorkerId) -> WorkerId) -> Routes {
        Routes::new(self.ranges.iter().map(|&(range, owner)| (range, to(owner)))).expect("the ranges are the same")
    }

    /// The workers that own any key hash, in order.
    pub(crate) fn owners(&self) -> Vec<WorkerId> {
        BTreeSet::from_iter(self.ranges.iter().map(|(_, owner)| *owner)).into_iter().collect()
    }

    /// Every key hash's owner, in order of key hash.
    pub fn ranges(&self) -> &[(HashRange, WorkerId)] {
        &self.ranges
    }
}
