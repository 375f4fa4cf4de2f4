//! A set of free addresses. Ranges that touch are joined, and a request gets the smallest range that holds it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub struct Ranges {
    ends_by_start: BTreeMap<usize, usize>,
    /// Each range's length and start.
    by_length: BTreeSet<(usize, usize)>,
    total_bytes: usize,
}

impl Ranges {
    pub const fn new() -> Self {
        Self { ends_by_start: BTreeMap::new(), by_length: BTreeSet::new(), total_bytes: 0 }
    }

    pub fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn longest_bytes(&self) -> usize {
        self.by_length.last().map_or(0, |(length, _)| *length)
    }

    /// The first range that starts at `address` or later.
    pub fn first_from(&self, address: usize) -> Option<Range<usize>> {
        self.ends_by_start.range(address..).next().map(|(start, end)| *start..*end)
    }

    /// Adds addresses, none of which the set has.
    pub fn add(&mut self, Range { mut start, mut end }: Range<usize>) {
        self.total_bytes += end - start;
        if let Some(later_end) = self.ends_by_start.remove(&end) {
            self.by_length.remove(&(later_end - end, end));
            end = later_end;
        }
        if let Some((&earlier, _)) = self.ends_by_start.range(..start).next_back().filter(|(_, end)| **end == start) {
            self.by_length.remove(&(start - earlier, earlier));
            start = earlier;
        }
        self.ends_by_start.insert(start, end);
        self.by_length.insert((end - start, start));
    }

    /// Takes `bytes` from the start of the smallest range that has them.
    pub fn take(&mut self, bytes: usize) -> Option<usize> {
        let &(length, start) = self.by_length.range((bytes, 0)..).next()?;
        self.keep(length, start, start + bytes..start + length);
        Some(start)
    }

    /// Takes at most `bytes` from the end of the largest range, which is what would be used last.
    pub fn take_last(&mut self, bytes: usize) -> Option<Range<usize>> {
        let &(length, start) = self.by_length.last()?;
        let cut = start + length.saturating_sub(bytes);
        self.keep(length, start, start..cut);
        Some(cut..start + length)
    }

    /// Replaces one range by a part of it.
    fn keep(&mut self, length: usize, start: usize, part: Range<usize>) {
        self.by_length.remove(&(length, start));
        self.ends_by_start.remove(&start);
        self.total_bytes -= length - part.len();
        if !part.is_empty() {
            self.by_length.insert((part.len(), part.start));
            self.ends_by_start.insert(part.start, part.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_address_is_given_twice_and_none_is_lost(steps: Vec<(u8, u8)>) {
            const ALL: usize = 256;
            let (mut ranges, mut free, mut taken) = (Ranges::new(), [true; ALL], Vec::<Range<usize>>::new());
            ranges.add(0..ALL);
            for (kind, number) in steps {
                let bytes = usize::from(number) % 40 + 1;
                if kind % 3 == 0 && !taken.is_empty() {
                    let range = taken.swap_remove(bytes % taken.len());
                    free[range.clone()].fill(true);
                    ranges.add(range);
                } else if kind % 3 == 1 {
                    let start = ranges.take(bytes);
                    prop_assert_eq!(start.is_some(), free.windows(bytes).any(|run| !run.contains(&false)));
                    taken.extend(start.map(|start| start..start + bytes));
                } else {
                    taken.extend(ranges.take_last(bytes));
                }
                taken.iter().for_each(|range| free[range.clone()].fill(false));
                prop_assert_eq!(ranges.total_bytes(), free.iter().filter(|free| **free).count());
                prop_assert_eq!(ranges.total_bytes() + taken.iter().map(Range::len).sum::<usize>(), ALL);
            }
        }
    }
}
