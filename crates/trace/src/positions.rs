//! Lists the bits that are set in some masks, eight at a time and with no branch that depends on them.

pub(crate) const MASK_BITS: usize = u64::BITS as usize;

/// For each byte, which of its bits are set, and then zeros.
static SET_BITS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0;
    while byte < 256 {
        let mut left = byte;
        while left != 0 {
            table[byte][(byte ^ left).count_ones() as usize] = left.trailing_zeros() as u8;
            left &= left - 1;
        }
        byte += 1;
    }
    table
};

vectorised! {
    /// Sets `positions` to those of the set bits of `masks`, in order.
    pub(crate) fn list_set_bits(masks: &[u64], positions: &mut Vec<u32>) {
        let count = count_bits(masks);
        positions.resize(count + 8, 0);
        let slots = &mut positions[..];
        let mut listed = 0;
        for (start, mask) in (0u32..).step_by(MASK_BITS).zip(masks) {
            if *mask == 0 {
                continue;
            }
            for (start, byte) in (start..).step_by(8).zip(mask.to_le_bytes()) {
                let mut eight = [0; 8];
                for (position, &bit) in eight.iter_mut().zip(&SET_BITS[usize::from(byte)]) {
                    *position = start + u32::from(bit);
                }
                slots[listed..listed + 8].copy_from_slice(&eight);
                listed += byte.count_ones() as usize;
            }
        }
        positions.truncate(count);
    }

    pub(crate) fn count_bits(masks: &[u64]) -> usize {
        let mut count = 0usize;
        for mask in masks {
            count = count.wrapping_add(mask.count_ones() as usize);
        }
        count
    }

    /// Sets `masks` to a bit for each of `words`, which is set if the word is 0, or else if it is not.
    pub(crate) fn mark_zeros(words: &[u64], set_if_zero: bool, masks: &mut Vec<u64>) {
        masks.clear();
        for words in words.chunks(MASK_BITS) {
            let mut mask = 0u64;
            for (bit, &word) in words.iter().enumerate() {
                mask |= u64::from((word == 0) == set_if_zero) << bit;
            }
            masks.push(mask);
        }
    }
}

#[cfg(test)]
mod tests {
    proptest::proptest! {
        #[test]
        fn the_zeros_among_any_words_are_listed_in_order(words in proptest::collection::vec(0..3u64, 0..300)) {
            let (mut masks, mut positions) = (Vec::new(), vec![7; 5]);
            super::mark_zeros(&words, true, &mut masks);
            super::list_set_bits(&masks, &mut positions);
            assert_eq!(positions, Vec::from_iter((0..words.len() as u32).filter(|&at| words[at as usize] == 0)));
        }
    }
}
