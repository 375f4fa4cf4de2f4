//! The bytes that the tail lanes of unpacked rows refer to. A word is where a tail starts and its length, or 0 for
//! none.
//!
//! Most tails are short, and of lengths that can't be predicted. So they are copied and compared as blocks of one size,
//! with no call and no branch, and there is always a block of spare bytes after the last.

use std::hint::select_unpredictable;
use std::mem::MaybeUninit;

const SHORT_BYTES: usize = 48;

/// Callers keep it under 4 GiB by working on bounded pieces.
#[derive(Default)]
pub(crate) struct Tails {
    bytes: Vec<u8>,
    len: usize,
}

/// The length of the tail that `word` refers to.
#[inline]
pub(crate) fn tail_bytes(word: u64) -> usize {
    word as u32 as usize
}

#[inline]
fn start_of(word: u64) -> usize {
    (word >> 32) as usize
}

/// The word that refers to `len` bytes from `start` on.
#[inline]
pub(crate) fn word_for(start: usize, len: usize) -> u64 {
    select_unpredictable(len == 0, 0, (start as u64) << 32 | len as u64)
}

impl Tails {
    /// All tails, and perhaps spare bytes after them.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.len = 0;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn capacity_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    #[inline]
    pub fn get(&self, word: u64) -> &[u8] {
        &self.bytes[start_of(word)..][..tail_bytes(word)]
    }

    /// Keeps the first `len` bytes of `source`.
    #[inline]
    fn push(&mut self, source: &[u8], len: usize) {
        let start = self.len;
        self.len += len;
        if self.bytes.len() < self.len + SHORT_BYTES {
            self.grow();
        }
        match source.first_chunk::<SHORT_BYTES>() {
            Some(block) if len <= SHORT_BYTES => self.bytes[start..][..SHORT_BYTES].copy_from_slice(block),
            _ => self.bytes[start..self.len].copy_from_slice(&source[..len]),
        }
    }

    /// Keeps the bytes of `source` that `words` refer to, and makes them refer to the copies.
    pub fn push_each(&mut self, source: &[u8], words: &mut [u64]) {
        let (all_bytes, longest) = measure(words);
        let mut start = self.len;
        self.len += all_bytes;
        if self.bytes.len() < self.len + SHORT_BYTES {
            self.grow();
        }
        let out: *mut [u8] = &mut self.bytes[start..];
        // SAFETY: the two types have one layout, and only initialised bytes are written.
        copy_each(source, words, longest, unsafe { &mut *(out as *mut [MaybeUninit<u8>]) });
        for word in words {
            let len = tail_bytes(*word);
            *word = word_for(start, len);
            start += len;
        }
    }

    /// Keeps the tails that follow one another in `source` from `start` on, and replaces their `ends` with their words.
    pub fn push_all(&mut self, source: &[u8], mut start: usize, ends: &mut [u64]) {
        let (moved_by, last) = (self.len.wrapping_sub(start), ends.last().map_or(start, |&end| end as usize));
        self.push(&source[start..], last - start);
        for word in ends {
            let end = *word as usize;
            (*word, start) = (word_for(start.wrapping_add(moved_by), end - start), end);
        }
    }

    /// Appends the tails of `words` to `out`, without taking more room than they need.
    pub fn write(&self, words: &[u64], out: &mut Vec<u8>) {
        let (all_bytes, longest) = measure(words);
        out.reserve_exact(all_bytes);
        copy_each(&self.bytes, words, longest, out.spare_capacity_mut());
        // SAFETY: the tails have been written end to end, and are that long together.
        unsafe { out.set_len(out.len() + all_bytes) };
    }

    /// Whether the tail of `word` differs from that of `other_word` in `other`.
    #[inline]
    pub fn differ(&self, word: u64, other: &Tails, other_word: u64) -> bool {
        const MASKS: [[u8; SHORT_BYTES]; 2] = [[0xff; SHORT_BYTES], [0; SHORT_BYTES]];
        let len = tail_bytes(word);
        let own = self.bytes[start_of(word)..].first_chunk::<SHORT_BYTES>();
        let others = other.bytes[start_of(other_word)..].first_chunk::<SHORT_BYTES>();
        let Some((own, others)) = own.zip(others).filter(|_| len <= SHORT_BYTES) else {
            return (word | other_word) != 0 && self.get(word) != other.get(other_word);
        };
        let mask = &MASKS.as_flattened()[SHORT_BYTES - len..][..SHORT_BYTES];
        let at = |bytes: &[u8], index: usize| u64::from_ne_bytes(bytes.as_chunks().0[index]);
        let differing = (0..SHORT_BYTES / 8).fold(0, |all, i| all | (at(own, i) ^ at(others, i)) & at(mask, i));
        (differing != 0) | (len != tail_bytes(other_word))
    }

    #[cold]
    fn grow(&mut self) {
        self.bytes.resize(self.len + self.len / 8 + SHORT_BYTES, 0);
    }
}

/// Puts the tail of `word` at the start of `out`. If it fits a block, a whole one is copied, which spoils what follows.
#[inline(always)]
pub(crate) fn copy_tail<const BLOCK_BYTES: usize>(source: &[u8], word: u64, out: &mut [MaybeUninit<u8>]) {
    let (from, len) = (&source[start_of(word)..], tail_bytes(word));
    match (out.first_chunk_mut::<BLOCK_BYTES>(), from.first_chunk::<BLOCK_BYTES>()) {
        (Some(to), Some(from)) if len <= BLOCK_BYTES => _ = to.write_copy_of_slice(from),
        _ => copy_exactly(&from[..len], &mut out[..len]),
    }
}

/// If this were inlined, the compiler would join it and the copy of a block into one call of `memcpy`.
#[inline(never)]
fn copy_exactly(from: &[u8], to: &mut [MaybeUninit<u8>]) {
    to.write_copy_of_slice(from);
}

#[inline(always)]
fn copy_in_blocks<const BLOCK_BYTES: usize>(source: &[u8], words: &[u64], mut out: &mut [MaybeUninit<u8>]) {
    for &word in words {
        copy_tail::<BLOCK_BYTES>(source, word, out);
        out = &mut out[tail_bytes(word)..];
    }
}

vectorised! {
    /// The length of all the tails that `words` refer to, and of the longest.
    fn measure(words: &[u64]) -> (usize, usize) {
        let (mut all_bytes, mut longest) = (0usize, 0);
        for &word in words {
            all_bytes = all_bytes.wrapping_add(tail_bytes(word));
            longest = longest.max(tail_bytes(word));
        }
        (all_bytes, longest)
    }

    /// Puts the bytes of `source` that `words` refer to at the start of `out`, one after another. It may spoil the rest.
    fn copy_each(source: &[u8], words: &[u64], longest: usize, out: &mut [MaybeUninit<u8>]) {
        match longest {
            0 => {}
            1..=16 => copy_in_blocks::<16>(source, words, out),
            17..=32 => copy_in_blocks::<32>(source, words, out),
            33..=64 => copy_in_blocks::<64>(source, words, out),
            _ => copy_in_blocks::<128>(source, words, out),
        }
    }

    /// Adds the length of each word's tail to its sum.
    pub(crate) fn add_tail_bytes(words: &[u64], sums: &mut [usize]) {
        for (sum, &word) in sums.iter_mut().zip(words) {
            *sum = sum.wrapping_add(tail_bytes(word));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::strategy::Strategy;

    proptest::proptest! {
        #[test]
        fn tails_of_any_length_are_kept_compared_and_written_as_slices_are(
            lens in (1..4 * SHORT_BYTES).prop_flat_map(|longest| vec(0..longest, 0..20)),
            odd_one in 0..2 * SHORT_BYTES,
        ) {
            let mut all = Vec::from_iter(lens.iter().flat_map(|&len| [vec![0; len], vec![0; len], Vec::new()]));
            all.iter_mut().step_by(3).filter_map(|tail| tail.get_mut(odd_one)).for_each(|byte| *byte = 1);
            let mut words = Vec::from_iter((1..=all.len()).map(|count| 1 + all[..count].concat().len() as u64));
            let (mut first, mut second) = (Tails::default(), Tails::default());
            first.push_all(&[vec![9], all.concat()].concat(), 1, &mut words);
            let mut copies = words.clone();
            second.push_each(first.as_bytes(), &mut copies);
            for (tail, &word) in all.iter().zip(&words) {
                for (other, &copy) in all.iter().zip(&copies) {
                    assert_eq!((first.differ(word, &second, copy), second.get(copy)), (tail != other, &other[..]));
                }
            }
            let mut written = Vec::new();
            second.write(&Vec::from_iter(copies.iter().chain(copies.iter().step_by(2)).copied()), &mut written);
            assert!(written.iter().eq(all.iter().chain(all.iter().step_by(2)).flatten()));
        }
    }
}
