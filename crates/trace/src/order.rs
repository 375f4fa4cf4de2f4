//! Puts rows in order by sorting or merging one packed word for each, without touching their lanes.
//!
//! A [`SortWord`] is a row's place, the hash of its value, and its index. Whatever the input, the result is a
//! permutation of it.

use std::hint::select_unpredictable;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortWord(u128);

impl SortWord {
    #[inline(always)]
    pub fn new(place: u64, value_hash: u64, row: usize) -> Self {
        Self(u128::from(place) << 64 | u128::from(value_hash >> 32 << 32 | row as u64))
    }

    #[inline(always)]
    pub fn place(self) -> u64 {
        (self.0 >> 64) as u64
    }

    #[inline(always)]
    pub fn value_hash(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline(always)]
    pub fn row(self) -> u32 {
        self.0 as u32
    }

    /// Whether the two rows may be equal, times aside.
    #[inline(always)]
    pub fn ties_with(self, other: Self) -> bool {
        (self.place() ^ other.place()) | u64::from(self.value_hash() ^ other.value_hash()) == 0
    }
}

/// Sorts `words`, using `spare`, which is as long.
///
/// Places and hashes are uniform, so three counting passes over their leading bits leave almost nothing out of order.
pub(crate) fn sort(words: &mut Vec<SortWord>, spare: &mut Vec<SortWord>) {
    if words.len() < 512 || words.is_sorted() {
        return words.sort_unstable();
    }
    let differing = words.iter().fold(0, |bits, word| bits | (word.place() ^ words[0].place()));
    let digit_bits = (words.len().ilog2() + 6).div_ceil(2).min(DIGIT_BITS);
    let skip = (64 - differing.leading_zeros()).saturating_sub(2 * digit_bits);
    let mask = (1 << digit_bits) - 1;
    let digits = |word: SortWord| {
        let leading = (word.place() >> skip) as usize;
        [word.value_hash() as usize >> (32 - digit_bits), leading & mask, leading >> digit_bits & mask]
    };
    let mut counts = [[0u32; 1 << DIGIT_BITS]; 3];
    for &word in words.iter() {
        counts.iter_mut().zip(digits(word)).for_each(|(counts, digit)| counts[digit % (1 << DIGIT_BITS)] += 1);
    }
    let [by_hash, by_low, by_high] = &mut counts;
    distribute(words, spare, &mut by_hash[..=mask], |word| digits(word)[0]);
    distribute(words, spare, &mut by_low[..=mask], |word| digits(word)[1]);
    distribute(words, spare, &mut by_high[..=mask], |word| digits(word)[2]);

    let mut at = 1;
    while let Some(ahead) = words[at - 1..].windows(2).position(|pair| pair[0] > pair[1]) {
        at += ahead;
        let leading = words[at].place() >> skip;
        let is_alike = |word: &&SortWord| word.place() >> skip == leading;
        let start = at - words[..at].iter().rev().take_while(is_alike).count();
        at += words[at..].iter().take_while(is_alike).count();
        words[start..at].sort_unstable();
    }
}

const DIGIT_BITS: u32 = 11;

/// One stable counting pass.
#[inline(always)]
fn distribute(
    words: &mut Vec<SortWord>,
    spare: &mut Vec<SortWord>,
    counts: &mut [u32],
    digit: impl Fn(SortWord) -> usize,
) {
    if counts[digit(words[0])] as usize == words.len() {
        return;
    }
    counts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let out = &mut spare[..];
    for &word in words.iter() {
        let next = &mut counts[digit(word)];
        out[*next as usize] = word;
        *next += 1;
    }
    std::mem::swap(words, spare);
}

/// Merges the sorted runs of `words` that have the given lengths, using `spare`, which is as long.
pub(crate) fn merge(words: &mut [SortWord], spare: &mut [SortWord], runs: &[usize]) {
    merge_tree(words, spare, runs, false);
}

/// Leaves the result in `spare` if `to_spare`, and otherwise in `words`.
fn merge_tree(words: &mut [SortWord], spare: &mut [SortWord], runs: &[usize], to_spare: bool) {
    if runs.len() <= 1 {
        if to_spare {
            spare.copy_from_slice(words);
        }
        return;
    }
    // Halving by rows, not by runs, lets a long run take part in few merges.
    let (mut left_runs, mut middle) = (1, runs[0]);
    while left_runs + 1 < runs.len() && 2 * middle + runs[left_runs] < words.len() {
        (left_runs, middle) = (left_runs + 1, middle + runs[left_runs]);
    }
    merge_tree(&mut words[..middle], &mut spare[..middle], &runs[..left_runs], !to_spare);
    merge_tree(&mut words[middle..], &mut spare[middle..], &runs[left_runs..], !to_spare);
    let (from, to) = if to_spare { (words, spare) } else { (spare, words) };
    merge_two(&from[..middle], &from[middle..], to);
}

/// Works from both ends at once and without branches, since each step waits for the comparison before it.
fn merge_two<'a>(mut left: &'a [SortWord], mut right: &'a [SortWord], mut out: &mut [SortWord]) {
    loop {
        // With this few steps neither end can run out, or meet the other.
        let steps = left.len().min(right.len()) / 2;
        if steps < 2 {
            break;
        }
        let (front, rest) = out.split_at_mut(steps);
        let (rest, back) = rest.split_at_mut(rest.len() - steps);
        let (mut left_front, mut right_front, mut left_back, mut right_back) = (0, 0, left.len() - 1, right.len() - 1);
        for (first, last) in front.iter_mut().zip(back.iter_mut().rev()) {
            let (a, b) = (left[left_front], right[right_front]);
            *first = select_unpredictable(a < b, a, b);
            (left_front, right_front) = (left_front + usize::from(a < b), right_front + usize::from(a >= b));
            let (a, b) = (left[left_back], right[right_back]);
            *last = select_unpredictable(a < b, b, a);
            (left_back, right_back) = (left_back - usize::from(a >= b), right_back - usize::from(a < b));
        }
        (left, right, out) = (&left[left_front..=left_back], &right[right_front..=right_back], rest);
    }
    let (few, mut many) = if left.len() < right.len() { (left, right) } else { (right, left) };
    for &word in few {
        let before = many.partition_point(|&other| other < word);
        out[..before].copy_from_slice(&many[..before]);
        out[before] = word;
        (many, out) = (&many[before..], &mut out[before + 1..]);
    }
    out.copy_from_slice(many);
}
