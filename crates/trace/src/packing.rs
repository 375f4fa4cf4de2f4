//! Packs one lane's words into as few bits as their spread needs.
//!
//! A word is stored as `(word - base) >> shift`, in `bits` bits, so a constant lane takes no space. Word `i` goes to
//! stream `i % 8`, and a 64-byte block holds the next 64 bits of each of the eight streams. All eight then shift by the
//! same amounts, which any vector unit can do, and a single word can still be read alone.
//!
//! A lane with a few wide words, such as the text of a status, starts with a dictionary of them, and packs their codes.

use std::ops::Range;

/// Words that are packed and unpacked together. Unpacking may write up to this many words past its end.
pub(crate) const GROUP: usize = 8;
const BLOCK_BYTES: usize = GROUP * 8;
const CODE_BITS: u8 = 4;
/// A shorter lane is not worth a dictionary.
const MIN_CODED_WORDS: usize = 64;
type Block = [u8; BLOCK_BYTES];

/// How a lane is packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Packing {
    pub base: u64,
    pub bits: u8,
    pub shift: u8,
    /// Whether what is packed are codes. They have at most [`CODE_BITS`], and the dictionary has a word for each.
    pub is_coded: bool,
}

impl Packing {
    /// The narrowest packing for `words`, which are taken as signed.
    pub fn fitting(words: &[u64]) -> Self {
        let Some(&first) = words.first() else { return Self::default() };
        let (min, max, differing) = spread(words, first);
        if differing == 0 {
            return Self { base: first, ..Self::default() };
        }
        let shift = differing.trailing_zeros();
        let bits = 64 - (max.wrapping_sub(min) as u64 >> shift).leading_zeros();
        Self { base: min as u64, bits: bits as u8, shift: shift as u8, is_coded: false }
    }

    /// A dictionary for `words` and their codes, if that is much smaller than this packing of them.
    pub fn coding(self, words: &[u64]) -> Option<(Self, Vec<u64>, Vec<u64>)> {
        if self.bits < 32 || words.first_chunk().is_none_or(has_too_many) {
            return None;
        }
        let (mut dictionary, codes) = code(words)?;
        let bits = dictionary.len().next_power_of_two().ilog2() as u8;
        dictionary.resize(1 << bits, 0);
        Some((Self { bits, is_coded: true, ..Self::default() }, dictionary, codes))
    }

    /// The bytes that `words` words take, with the dictionary.
    pub fn size_bytes(self, words: usize) -> usize {
        self.dictionary_bytes() + (words.div_ceil(GROUP) * usize::from(self.bits)).div_ceil(64) * BLOCK_BYTES
    }

    /// Appends `dictionary`, which is empty unless there are codes, and `words`, which must fit, to `bytes`.
    pub fn pack(self, dictionary: &[u64], words: &[u64], bytes: &mut Vec<u8>) {
        bytes.extend(dictionary.iter().flat_map(|word| word.to_le_bytes()));
        if self.bits > 0 {
            pack(self, words, bytes);
        }
    }

    /// Word `index` of `packed`.
    #[inline(always)]
    pub fn get(self, packed: &[u8], index: usize) -> u64 {
        if self.bits == 0 {
            return self.base;
        }
        let (dictionary, blocks) = packed.split_at(self.dictionary_bytes());
        let (blocks, first_bit) = (blocks.as_chunks().0, index / GROUP * usize::from(self.bits));
        let low = stream(&blocks[first_bit / 64], index % GROUP);
        let high = stream(&blocks[(first_bit + usize::from(self.bits) - 1) / 64], index % GROUP);
        let word = self.word(((u128::from(high) << 64 | u128::from(low)) >> (first_bit % 64)) as u64);
        if self.is_coded { u64::from_le_bytes(dictionary.as_chunks().0[word as usize]) } else { word }
    }

    /// Writes the words in `range` to the start of `out`, which needs room for [`GROUP`] more. It prefetches nothing.
    pub fn unpack(self, packed: &[u8], range: Range<usize>, out: &mut [u64]) {
        if self.bits == 0 || range.is_empty() {
            return out[..range.len()].fill(self.base);
        }
        let (dictionary, blocks) = packed.split_at(self.dictionary_bytes());
        unpack(self, blocks.as_chunks().0, range.clone(), out);
        if self.is_coded {
            let mut words = [0; 1 << CODE_BITS];
            words.iter_mut().zip(dictionary.as_chunks().0).for_each(|(word, bytes)| *word = u64::from_le_bytes(*bytes));
            out[..range.len()].iter_mut().for_each(|code| *code = words[*code as usize % (1 << CODE_BITS)]);
        }
    }

    /// Whether reads can trust the numbers.
    pub fn is_possible(self) -> bool {
        if self.is_coded {
            (1..=CODE_BITS).contains(&self.bits) && (self.base, self.shift) == (0, 0)
        } else {
            self.bits <= 64 && self.shift < 64
        }
    }

    #[inline(always)]
    fn dictionary_bytes(self) -> usize {
        if self.is_coded { 8 << self.bits } else { 0 }
    }

    /// Asks for all the words in `range`, of a lane that starts at `packed`.
    #[inline]
    pub fn prefetch(self, packed: *const u8, range: Range<usize>) {
        let bits = usize::from(self.bits);
        let blocks = range.start / GROUP * bits / 64..(range.end.div_ceil(GROUP) * bits).div_ceil(64);
        let first = packed.wrapping_add(self.dictionary_bytes() + blocks.start * BLOCK_BYTES);
        prefetch_bytes(first, blocks.len() * BLOCK_BYTES);
    }

    /// Asks for word `index` alone.
    #[inline(always)]
    pub fn prefetch_word(self, packed: &[u8], index: usize) {
        let first_bit = index / GROUP * usize::from(self.bits);
        let stream = packed.as_ptr().wrapping_add(self.dictionary_bytes() + index % GROUP * 8);
        for bit in [first_bit, first_bit + usize::from(self.bits) - 1] {
            prefetch(stream.wrapping_add(bit / 64 * BLOCK_BYTES));
        }
    }

    /// The word that the lowest bits of `stored` stand for.
    #[inline(always)]
    pub fn word(self, stored: u64) -> u64 {
        ((stored & u64::MAX >> (64 - self.bits)) << self.shift).wrapping_add(self.base)
    }
}

/// Reads a lane's groups one after another.
struct Groups<'a> {
    packing: Packing,
    blocks: std::slice::Iter<'a, Block>,
    /// What is left of each stream in the last block, and how many bits that is: fewer than 64.
    left: [u64; GROUP],
    left_bits: u32,
}

impl<'a> Groups<'a> {
    #[inline(always)]
    fn from(packing: Packing, blocks: &'a [Block], group: usize) -> Self {
        let first_bit = group * usize::from(packing.bits);
        let (mut left, skipped) = ([0; GROUP], first_bit as u32 % 64);
        if skipped > 0 {
            for (i, left) in left.iter_mut().enumerate() {
                *left = stream(&blocks[first_bit / 64], i) >> skipped;
            }
        }
        Self { packing, blocks: blocks[first_bit.div_ceil(64)..].iter(), left, left_bits: (64 - skipped) % 64 }
    }

    #[inline(always)]
    fn next(&mut self) -> [u64; GROUP] {
        let (bits, mut words) = (u32::from(self.packing.bits), self.left);
        if self.left_bits >= bits {
            self.left.iter_mut().for_each(|left| *left >>= bits);
            self.left_bits -= bits;
        } else {
            let block = self.blocks.next().expect("the lane has all its blocks");
            for (i, (word, left)) in words.iter_mut().zip(&mut self.left).enumerate() {
                *word |= stream(block, i) << self.left_bits;
                *left = stream(block, i) >> 1 >> (bits - self.left_bits - 1);
            }
            self.left_bits += 64 - bits;
        }
        words.iter_mut().for_each(|word| *word = self.packing.word(*word));
        words
    }
}

#[inline(always)]
fn stream(block: &Block, index: usize) -> u64 {
    u64::from_le_bytes(block.as_chunks().0[index])
}

vectorised! {
    /// The least and the greatest word, and the bits in which any differs from `first`.
    fn spread(words: &[u64], first: u64) -> (i64, i64, u64) {
        let (mut min, mut max, mut differing) = (i64::MAX, i64::MIN, 0);
        for &word in words {
            (min, max, differing) = (min.min(word as i64), max.max(word as i64), differing | (word ^ first));
        }
        (min, max, differing)
    }

    /// Whether `words` have more distinct ones than there are codes, as the first of most lanes of text do.
    fn has_too_many(words: &[u64; MIN_CODED_WORDS]) -> bool {
        let mut distinct = 0;
        for (at, &word) in words.iter().enumerate() {
            let mut equal = 0u64;
            for (bit, &other) in words.iter().enumerate() {
                equal |= u64::from(other == word) << bit;
            }
            distinct += usize::from(equal.trailing_zeros() as usize == at);
            if distinct > 1 << CODE_BITS {
                return true;
            }
        }
        false
    }

    /// The distinct ones of `words` and each word's index among them, unless there are too many.
    fn code(words: &[u64]) -> Option<(Vec<u64>, Vec<u64>)> {
        const STRETCH: usize = 256;
        let (mut dictionary, mut codes) = (Vec::new(), Vec::with_capacity(words.len()));
        for words in words.chunks(STRETCH) {
            // Here codes count from 1, and 0 is for a word that has none yet.
            let (mut stretch, mut coded, mut entry) = ([0u64; STRETCH], 0, 0);
            while coded < words.len() {
                if entry == dictionary.len() {
                    let new = stretch.iter().position(|&code| code == 0).filter(|_| entry < 1 << CODE_BITS)?;
                    dictionary.push(words[new]);
                }
                let known = dictionary[entry];
                entry += 1;
                for (code, &word) in stretch.iter_mut().zip(words) {
                    *code |= u64::from(word == known).wrapping_neg() & entry as u64;
                    coded = coded.wrapping_add(usize::from(word == known));
                }
            }
            for code in &mut stretch {
                *code = code.wrapping_sub(1);
            }
            codes.extend_from_slice(&stretch[..words.len()]);
        }
        Some((dictionary, codes))
    }

    fn pack(packing: Packing, words: &[u64], bytes: &mut Vec<u8>) {
        let (groups, rest) = words.as_chunks::<GROUP>();
        let mut padded = [packing.base; GROUP];
        padded[..rest.len()].copy_from_slice(rest);
        let (bits, mut filled) = (u32::from(packing.bits), 0);
        let mut block = [0u64; GROUP];
        let mut emit = |block: [u64; GROUP]| {
            // A new chunk's memory is seldom in the cache.
            prefetch(bytes.as_ptr().wrapping_add(bytes.len() + 16 * BLOCK_BYTES));
            bytes.extend_from_slice(block.map(u64::to_le_bytes).as_flattened());
        };
        for index in 0..words.len().div_ceil(GROUP) {
            let group = groups.get(index).unwrap_or(&padded);
            let mut stored = [0; GROUP];
            for i in 0..GROUP {
                stored[i] = group[i].wrapping_sub(packing.base) >> packing.shift;
                block[i] |= stored[i] << filled;
            }
            filled += bits;
            if filled >= 64 {
                emit(block);
                filled -= 64;
                for i in 0..GROUP {
                    block[i] = stored[i] >> 1 >> (bits - filled - 1);
                }
            }
        }
        if filled > 0 {
            emit(block);
        }
    }

    fn unpack(packing: Packing, blocks: &[Block], range: Range<usize>, out: &mut [u64]) {
        let (first, unwanted) = (range.start / GROUP, range.start % GROUP);
        let mut groups = Groups::from(packing, blocks, first);
        let mut head = [0; 2 * GROUP];
        head[..GROUP].copy_from_slice(&groups.next());
        out[..GROUP].copy_from_slice(&head[unwanted..][..GROUP]);
        for words in &mut out[GROUP - unwanted..].as_chunks_mut().0[..range.end.div_ceil(GROUP) - first - 1] {
            *words = groups.next();
        }
    }
}

/// Asks for every cache line that has some of the `len` bytes from `first` on. Many misses then overlap. Merges are faster if
/// the lines are asked into the first-level cache, although few stay there (journal 1060).
#[inline(always)]
pub(crate) fn prefetch_bytes(first: *const u8, len: usize) {
    const LINE_BYTES: usize = 64;
    let lines = (first.addr() % LINE_BYTES + len).div_ceil(LINE_BYTES);
    (0..lines).for_each(|line| prefetch_into::<FIRST_LEVEL>(first.wrapping_add(line * LINE_BYTES)));
}

#[inline(always)]
pub(crate) fn prefetch(address: *const u8) {
    prefetch_into::<SECOND_LEVEL>(address);
}

/// The processor's numbers for its caches.
const FIRST_LEVEL: i32 = 3;
const SECOND_LEVEL: i32 = 2;

#[inline(always)]
fn prefetch_into<const LEVEL: i32>(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction, which reads nothing and takes any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<LEVEL>(_address.cast());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    #[test]
    fn words_of_every_width_read_back_alone_and_in_ranges() {
        let mut rng = StdRng::seed_from_u64(1);
        for (bits, len) in (1..=64).flat_map(|bits| [1, 7, 8, 9, 64, 513].map(|len| (bits, len))) {
            let (base, shift) = (rng.random::<u64>(), rng.random_range(0..=64 - bits));
            let words =
                Vec::from_iter((0..len).map(|_| base.wrapping_add(rng.random::<u64>() >> (64 - bits) << shift)));
            let (packing, mut packed) = (Packing::fitting(&words), Vec::new());
            packing.pack(&[], &words, &mut packed);
            assert_eq!(packed.len(), packing.size_bytes(len));
            assert_eq!(Vec::from_iter((0..len).map(|index| packing.get(&packed, index))), words);
            let start = rng.random_range(0..len);
            let range = start..rng.random_range(start..=len);
            let mut out = vec![0; range.len() + GROUP];
            packing.unpack(&packed, range.clone(), &mut out);
            assert_eq!(out[..range.len()], words[range]);
        }
    }

    #[test]
    fn up_to_sixteen_wide_words_are_coded_however_late_they_first_appear() {
        for distinct in 2..=17u64 {
            let words =
                Vec::from_iter((0..1000).map(|i| (i % (1 + i / 40) % distinct).wrapping_mul(0x0123_4567_89ab_cdef)));
            let coding = Packing::fitting(&words).coding(&words);
            assert_eq!(coding.is_some(), distinct <= 16);
            let Some((packing, dictionary, codes)) = coding else { continue };
            let (mut packed, mut out) = (Vec::new(), vec![0; 1000 + GROUP]);
            packing.pack(&dictionary, &codes, &mut packed);
            packing.unpack(&packed, 3..1000, &mut out);
            assert_eq!((packed.len(), &out[..997]), (packing.size_bytes(1000), &words[3..]));
            assert_eq!(Vec::from_iter((0..1000).map(|index| packing.get(&packed, index))), words);
        }
    }

    #[test]
    fn a_constant_takes_no_bits_and_a_sign_takes_one() {
        assert_eq!(Packing::fitting(&[7; 100]).size_bytes(100), 0);
        assert_eq!(Packing::fitting(&[1, -1i64 as u64, 1]).bits, 1);
    }
}
