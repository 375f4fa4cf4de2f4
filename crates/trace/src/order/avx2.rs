//! Merges two runs of words eight at a time, as [`avx512`](super::avx512) does, on processors that have only AVX2.
//!
//! Those have no minimum or maximum of 64-bit integers. But a word of [`WORD_BITS`](super::WORD_BITS) is also a finite
//! positive double, and such doubles are in the order of their bits.

use std::arch::x86_64::*;

const WIDTH: usize = 8;

/// Eight words.
type Words = [__m256d; 2];

/// Merges from both ends of the runs into both ends of `out`, and leaves in all three what is still to do.
pub(super) fn merge_ends(left: &mut &[u64], right: &mut &[u64], out: &mut &mut [u64]) {
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the processor has what the function was compiled for.
        (*left, *right, *out) = unsafe { merge(left, right, std::mem::take(out)) };
    }
}

#[target_feature(enable = "avx2,popcnt")]
fn merge<'a, 'b, 'c>(
    mut left: &'a [u64],
    mut right: &'b [u64],
    mut out: &'c mut [u64],
) -> (&'a [u64], &'b [u64], &'c mut [u64]) {
    while left.len() >= 2 * WIDTH && right.len() >= 2 * WIDTH {
        let (a, b) = (load(&left[..WIDTH]), reverse(load(&right[..WIDTH])));
        let (y, z) = (load(&left[left.len() - WIDTH..]), reverse(load(&right[right.len() - WIDTH..])));
        let (front_mask, back_mask) = (mark_less(a, b), mark_less(y, z));
        // Unless each mask is some ones and then zeros, a run is out of order, and words would be lost.
        if front_mask & (front_mask + 1) | back_mask & (back_mask + 1) != 0 {
            break;
        }
        let (front, rest) = out.split_at_mut(WIDTH);
        let (rest, back) = rest.split_at_mut(rest.len() - WIDTH);
        front.copy_from_slice(&store(sort_bitonic([_mm256_min_pd(a[0], b[0]), _mm256_min_pd(a[1], b[1])])));
        back.copy_from_slice(&store(sort_bitonic([_mm256_max_pd(y[0], z[0]), _mm256_max_pd(y[1], z[1])])));
        let first_of_left = front_mask.count_ones() as usize;
        let last_of_right = back_mask.count_ones() as usize;
        left = &left[first_of_left..left.len() - (WIDTH - last_of_right)];
        right = &right[WIDTH - first_of_left..right.len() - last_of_right];
        out = rest;
    }
    (left, right, out)
}

/// A bit for each word of `a` that is less than that of `b`.
#[target_feature(enable = "avx2")]
fn mark_less(a: Words, b: Words) -> i32 {
    let of_half = |half: usize| _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_LT_OQ>(a[half], b[half]));
    of_half(0) | of_half(1) << (WIDTH / 2)
}

#[target_feature(enable = "avx2")]
fn reverse([low, high]: Words) -> Words {
    [_mm256_permute4x64_pd::<0b0001_1011>(high), _mm256_permute4x64_pd::<0b0001_1011>(low)]
}

/// Sorts words that first rise and then fall. Each exchange is between the two registers, so no lane is wasted.
#[target_feature(enable = "avx2")]
fn sort_bitonic([a, b]: Words) -> Words {
    let exchange = |(a, b)| (_mm256_min_pd(a, b), _mm256_max_pd(a, b));
    let by_halves = |(a, b)| (_mm256_permute2f128_pd::<0x20>(a, b), _mm256_permute2f128_pd::<0x31>(a, b));
    let by_words = |(a, b)| (_mm256_unpacklo_pd(a, b), _mm256_unpackhi_pd(a, b));
    let sorted = exchange(by_words(exchange(by_halves(exchange((a, b))))));
    by_halves(by_words(sorted)).into()
}

#[inline(always)]
fn load(words: &[u64]) -> Words {
    // SAFETY: both types are 64 bytes, any of which are valid.
    unsafe { std::mem::transmute(<[u64; WIDTH]>::try_from(words).expect("there are eight")) }
}

#[inline(always)]
fn store(words: Words) -> [u64; WIDTH] {
    // SAFETY: as for `load`.
    unsafe { std::mem::transmute(words) }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    use super::super::WORD_BITS;

    proptest::proptest! {
        #[test]
        fn the_ends_are_what_sorting_gives_and_nothing_of_unsorted_runs_is_lost(
            mut runs in [vec(0..1u64 << WORD_BITS, 0..200), vec(0..1u64 << WORD_BITS, 0..200)],
            shift in 0..WORD_BITS,
            is_sorted: bool,
        ) {
            runs.iter_mut().flatten().for_each(|word| *word >>= shift);
            runs.iter_mut().for_each(|run| run.sort());
            if !is_sorted {
                let third = runs[0].len() / 3;
                runs[0][third..2 * third].reverse();
            }
            let mut sorted = runs.concat();
            sorted.sort();

            let mut merged = vec![0; sorted.len()];
            let [mut left, mut right] = [&runs[0][..], &runs[1][..]];
            let mut middle = &mut merged[..];
            super::merge_ends(&mut left, &mut right, &mut middle);
            middle.copy_from_slice(&[left, right].concat());
            middle.sort();
            if !is_sorted {
                merged.sort();
            }
            assert_eq!(merged, sorted);
        }
    }
}
