//! Plans how to put a shard together from what several disks hold.
//!
//! The extracts of a cover contain each key hash at each time exactly once, and each can be read from its
//! source. If any such set of extracts exists, one is found.

use std::collections::BTreeSet;

use repr::{HashRange, Time};
use serde::{Deserialize, Serialize};

/// A store has every update in `range` with a time in (`after`, `through`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub range: HashRange,
    /// [`Time::MIN`] means from the beginning.
    pub after: Time,
    pub through: Time,
    /// The times up to this one are in snapshots, and can be read only all together. [`Time::MIN`] if none are.
    pub snapshot: Time,
}

impl Holding {
    /// Whether a read may start or end at `time`.
    pub(crate) fn can_cut_at(&self, time: Time) -> bool {
        time == self.after || (self.after.max(self.snapshot)..=self.through).contains(&time)
    }
}

/// One read from one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extract {
    /// The position of that store's holdings among those given to [`cover`].
    pub source: usize,
    pub range: HashRange,
    pub after: Time,
    pub through: Time,
}

/// The first stretch of data that nobody holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("no copy at hand has places {range} after time {after} through time {through}")]
pub struct Gap {
    pub range: HashRange,
    pub after: Time,
    pub through: Time,
}

/// Covers `range` from the beginning through `through`, preferring earlier sources.
pub fn cover(range: HashRange, through: Time, sources: &[impl AsRef<[Holding]>]) -> Result<Vec<Extract>, Gap> {
    let numbered = sources.iter().enumerate();
    let holdings: Vec<_> = numbered.flat_map(|(source, all)| all.as_ref().iter().map(move |h| (source, h))).collect();
    let mut extracts: Vec<Extract> = Vec::new();
    for range in cut(range, holdings.iter().map(|(_, holding)| holding.range)) {
        let useful = holdings.iter().filter(|(_, holding)| holding.range.covers(range) && holding.snapshot <= through);
        let useful: Vec<_> = useful.copied().collect();
        for extract in chain(range, through, &useful)? {
            let continued = extracts.iter_mut().rev().find(|earlier| {
                (earlier.source, earlier.after, earlier.through) == (extract.source, extract.after, extract.through)
                    && earlier.range.last + 1 == range.first
            });
            match continued {
                Some(earlier) => earlier.range.last = range.last,
                None => extracts.push(extract),
            }
        }
    }
    Ok(extracts)
}

/// Chains holdings that all cover `range`, from the beginning to `through`.
///
/// Going as far as each holding reaches is not always right: increments whose base is lost can be joined only at their start.
fn chain(range: HashRange, through: Time, holdings: &[(usize, &Holding)]) -> Result<Vec<Extract>, Gap> {
    let edges = holdings.iter().flat_map(|(_, holding)| [holding.after, holding.through]);
    let mut untried = BTreeSet::from_iter(edges.filter(|&time| time < through).chain([through]));
    let mut extracts = Vec::<Extract>::new();
    let mut reached = Time::MIN;
    loop {
        let after = extracts.last().map_or(Time::MIN, |extract| extract.through);
        if after == through {
            return Ok(extracts);
        }
        reached = reached.max(after);
        let furthest = |&(source, holding): &(usize, &Holding)| {
            let end = untried.iter().rev().find(|&&end| after < end && holding.can_cut_at(end))?;
            Some(Extract { source, range, after, through: *end })
        };
        if let Some(extract) = holdings.iter().filter(|(_, holding)| holding.can_cut_at(after)).find_map(furthest) {
            untried.remove(&extract.through);
            extracts.push(extract);
        } else if extracts.pop().is_none() {
            let resumes = holdings.iter().map(|(_, holding)| holding.after).filter(|&after| after > reached);
            return Err(Gap { range, after: reached, through: resumes.fold(through, Time::min) });
        }
    }
}

/// Cuts `range` so that no part crosses an edge of any of `others`.
pub(crate) fn cut(range: HashRange, others: impl Iterator<Item = HashRange>) -> Vec<HashRange> {
    let edges = others.flat_map(|other| [other.first, other.last.wrapping_add(1)]);
    let mut firsts: Vec<_> = edges.chain([range.first]).filter(|&first| range.contains(first)).collect();
    firsts.sort_unstable();
    firsts.dedup();
    let lasts = firsts.iter().skip(1).map(|next| next - 1).chain([range.last]);
    firsts.iter().zip(lasts).map(|(&first, last)| HashRange::new(first, last)).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn holding() -> impl Strategy<Value = Holding> {
        (0..3u64, 0..4u64, prop_oneof![Just(0), 0..8u64], 1..8u64, 0..8u64).prop_map(
            |(first, wide, after, long, at)| {
                let snapshot = Time(if at == 0 || (after > 0 && at % 2 == 0) { 0 } else { after + at.min(long) });
                let range = HashRange::new(first, first + wide);
                Holding { range, after: Time(after), through: Time(after + long), snapshot }
            },
        )
    }

    fn can_read(holdings: &[Holding], key_hash: u64, after: u64, through: u64) -> bool {
        holdings.iter().any(|h| {
            let inside = h.range.contains(key_hash) && h.after.0 <= after && through <= h.through.0;
            inside && (after == h.after.0 || after >= h.snapshot.0) && through >= h.snapshot.0
        })
    }

    fn can_reach(holdings: &[Holding], key_hash: u64, through: u64) -> bool {
        through == 0
            || (0..through).any(|a| can_read(holdings, key_hash, a, through) && can_reach(holdings, key_hash, a))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]
        #[test]
        fn a_cover_is_found_whenever_one_exists_and_has_everything_once(
            sources in prop::collection::vec(prop::collection::vec(holding(), 0..6), 1..4), through in 0..9u64,
        ) {
            let found = cover(HashRange::new(1, 3), Time(through), &sources);
            prop_assert_eq!(found.is_ok(), (1..=3).all(|key_hash| can_reach(&sources.concat(), key_hash, through)));
            let Ok(extracts) = found else { return Ok(()) };
            for (key_hash, time) in (0..5).flat_map(|key_hash| (1..12).map(move |time| (key_hash, time))) {
                let having = extracts.iter().filter(|e| e.range.contains(key_hash) && e.after.0 < time && time <= e.through.0);
                let having: Vec<_> = having.collect();
                prop_assert_eq!(having.len(), usize::from((1..=3).contains(&key_hash) && time <= through));
                prop_assert!(having.iter().all(|e| can_read(&sources[e.source], key_hash, e.after.0, e.through.0)));
            }
        }
    }
}
