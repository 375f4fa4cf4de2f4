//! Merges two runs of words eight at a time, on processors with AVX-512.
//!
//! Comparing the next eight of one run with the next eight of the other, reversed, tells how many of the least eight
//! come from each. Those first rise and then fall, so three exchanges sort them. The next step waits only for the
//! count.

use std::arch::x86_64::*;

const WIDTH: usize = 8;

/// Merges from both ends of the runs into both ends of `out`, and leaves in all three what is still to do.
pub(super) fn merge_ends(left: &mut &[u64], right: &mut &[u64], out: &mut &mut [u64]) {
    if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the processor has what the function was compiled for.
        (*left, *right, *out) = unsafe { merge(left, right, std::mem::take(out)) };
    }
}

#[target_feature(enable = "avx512f,popcnt")]
fn merge<'a, 'b, 'c>(
    mut left: &'a [u64],
    mut right: &'b [u64],
    mut out: &'c mut [u64],
) -> (&'a [u64], &'b [u64], &'c mut [u64]) {
    let reversed = |words: &[u64]| _mm512_permutexvar_epi64(_mm512_set_epi64(0, 1, 2, 3, 4, 5, 6, 7), load(words));
    while left.len() >= 2 * WIDTH && right.len() >= 2 * WIDTH {
        let (a, b) = (load(&left[..WIDTH]), reversed(&right[..WIDTH]));
        let (y, z) = (load(&left[left.len() - WIDTH..]), reversed(&right[right.len() - WIDTH..]));
        let first = _mm512_cmplt_epu64_mask(a, b).count_ones() as usize;
        let last = _mm512_cmpge_epu64_mask(y, z).count_ones() as usize;
        // Choosing by the counts, not by the comparisons, loses no word even if a run is out of order.
        let least = _mm512_mask_blend_epi64(((1u32 << first) - 1) as u8, b, a);
        let greatest = _mm512_mask_blend_epi64((0xff00u32 >> last) as u8, z, y);
        let (front, rest) = out.split_at_mut(WIDTH);
        let (rest, back) = rest.split_at_mut(rest.len() - WIDTH);
        front.copy_from_slice(&store(sort_bitonic(least)));
        back.copy_from_slice(&store(sort_bitonic(greatest)));
        left = &left[first..left.len() - last];
        right = &right[WIDTH - first..right.len() - (WIDTH - last)];
        out = rest;
    }
    (left, right, out)
}

#[target_feature(enable = "avx512f")]
fn sort_bitonic(words: __m512i) -> __m512i {
    let exchange = |words, others, upper| _mm512_mask_max_epu64(_mm512_min_epu64(words, others), upper, words, others);
    let words = exchange(words, _mm512_shuffle_i64x2::<0b0100_1110>(words, words), 0b1111_0000);
    let words = exchange(words, _mm512_permutex_epi64::<0b0100_1110>(words), 0b1100_1100);
    exchange(words, _mm512_shuffle_epi32::<0b0100_1110>(words), 0b1010_1010)
}

#[inline(always)]
fn load(words: &[u64]) -> __m512i {
    // SAFETY: both types are 64 bytes, any of which are valid.
    unsafe { std::mem::transmute(<[u64; WIDTH]>::try_from(words).expect("there are eight")) }
}

#[inline(always)]
fn store(words: __m512i) -> [u64; WIDTH] {
    // SAFETY: as for `load`.
    unsafe { std::mem::transmute(words) }
}
