//! Finds neighbouring updates that cancel once some of their columns are dropped.
//!
//! A correction is a retraction and an insertion under one key, so in a batch they are neighbours. Most corrections change
//! few columns, and to whoever reads none of those the two are nothing. Leaving them out changes no sum of counts.

use crate::Schema;
use crate::positions::{MASK_BITS, count_bits, list_set_bits};
use crate::rows::Rows;
use crate::schema::Lane;

/// Picking out the rows that stay costs more than it saves unless one row in so many is the first of a pair.
const MAX_ROWS_PER_PAIR: usize = 16;

/// Sets `kept` to the rows that no neighbour cancels in `lanes`, which include the time. Says whether it did: it does not if
/// few would go.
pub(crate) fn list_uncancelled(
    schema: &Schema,
    rows: &Rows,
    lanes: impl Iterator<Item = usize>,
    kept: &mut Vec<u32>,
) -> bool {
    // Bit `i` is set while row `i` may cancel with the next.
    let mut pairs = vec![0; rows.len().div_ceil(MASK_BITS)];
    mark_opposite(rows.lane(schema.diff_lane()), &mut pairs);
    let are_few = |pairs: &[u64]| count_bits(pairs) * MAX_ROWS_PER_PAIR < rows.len();
    for lane in lanes.filter(|&lane| rows.constant(lane).is_none()) {
        if are_few(&pairs) {
            return false;
        }
        match schema.lanes()[lane] {
            Lane::Tail => unmark_different_tails(rows, lane, &mut pairs),
            Lane::Null | Lane::Word => unmark_different(rows.lane(lane), &mut pairs),
        }
    }
    if are_few(&pairs) {
        return false;
    }
    mark_unpaired(&mut pairs, rows.len());
    list_set_bits(&pairs, kept);
    true
}

/// Turns the marks of pairs into those of the rows that stay. Of pairs that overlap only the first is left out, since a row
/// can cancel just once.
fn mark_unpaired(masks: &mut [u64], len: usize) {
    let mut earlier_mask = 0u64;
    let mut earlier_firsts = 0u64;
    for (start, mask) in (0..).step_by(MASK_BITS).zip(masks) {
        let firsts = *mask & !(*mask << 1 | earlier_mask >> (MASK_BITS - 1));
        let seconds = firsts << 1 | earlier_firsts >> (MASK_BITS - 1);
        let present = u64::MAX >> MASK_BITS.saturating_sub(len - start);
        earlier_mask = std::mem::replace(mask, present & !(firsts | seconds));
        earlier_firsts = firsts;
    }
}

fn unmark_different_tails(rows: &Rows, lane: usize, pairs: &mut [u64]) {
    let words = rows.lane(lane);
    for (start, mask) in (0..).step_by(MASK_BITS).zip(pairs) {
        let mut unchecked = *mask;
        while unchecked != 0 {
            let bit = unchecked.trailing_zeros() as usize;
            *mask ^= u64::from(rows.tails_differ(words[start + bit], words[start + bit + 1])) << bit;
            unchecked &= unchecked - 1;
        }
    }
}

vectorised! {
    fn mark_opposite(diffs: &[u64], pairs: &mut [u64]) {
        for (mask, (diffs, nexts)) in pairs.iter_mut().zip(diffs.chunks(MASK_BITS).zip(diffs[1..].chunks(MASK_BITS))) {
            let mut opposite = 0u64;
            for (bit, (&diff, &next)) in diffs.iter().zip(nexts).enumerate() {
                // The least count is its own negation, but not its own opposite.
                opposite |= u64::from((diff.wrapping_add(next) == 0) & (diff != next)) << bit;
            }
            *mask = opposite;
        }
    }

    fn unmark_different(words: &[u64], pairs: &mut [u64]) {
        for (mask, (words, nexts)) in pairs.iter_mut().zip(words.chunks(MASK_BITS).zip(words[1..].chunks(MASK_BITS))) {
            let mut equal = 0u64;
            for (bit, (&word, &next)) in words.iter().zip(nexts).enumerate() {
                equal |= u64::from(word == next) << bit;
            }
            *mask &= equal;
        }
    }
}
