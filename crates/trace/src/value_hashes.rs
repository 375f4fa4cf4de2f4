//! Hashes the values of wide rows only where their order depends on it.
//!
//! A value's hash orders a row among those of its key, and proposes which are equal. It is not needed if the key has one row,
//! or if all its rows come from one sorted run and are seen to differ. Such rows get their position in its place.

use crate::positions::mark_zeros;
use crate::rows::{Rows, count_nonzero};
use crate::schema::Lane;
use crate::{Schema, hash};

/// Without tails, fewer lanes than this are hashed sooner than it is found out which rows need it.
const MIN_COSTLY_LANES: usize = 32;
/// So about one row in this many is hashed needlessly.
const SLOTS_PER_ROW: usize = 8;

/// Sets `hashes` to numbers that order each key's rows as their values' hashes do, and are equal for equal rows. `runs` are the
/// lengths of the sorted runs that `rows` consists of, or none if they are in no order.
pub(crate) fn where_needed(schema: &Schema, rows: &Rows, key_hashes: &[u64], runs: &[usize], hashes: &mut Vec<u64>) {
    let lanes = schema.value_lanes();
    let is_costly = lanes.len() >= MIN_COSTLY_LANES || lanes.clone().any(|lane| rows.may_have_tails(schema, lane));
    if !is_costly || rows.len() == 0 {
        return hash::hashes(schema, lanes, rows, hashes);
    }
    // A sequence is some rows of one key hash that are known to be different and in order. Each slot counts those that start.
    let mut slots = vec![0u8; (SLOTS_PER_ROW * rows.len()).next_power_of_two()];
    let slot_mask = slots.len() - 1;
    for (&key_hash, follows) in key_hashes.iter().zip(followers(schema, rows, key_hashes, runs)) {
        let slot = &mut slots[key_hash as usize & slot_mask];
        *slot = slot.saturating_add(u8::from(!follows));
    }
    let needed = Vec::from_iter(key_hashes.iter().map(|&key_hash| u64::from(slots[key_hash as usize & slot_mask] > 1)));
    let mut skipped = Vec::new();
    mark_zeros(&needed, true, &mut skipped);
    hash::hashes_except(schema, lanes, rows, &skipped, hashes);
    let position_shift = (rows.len() as u64).leading_zeros();
    for ((position, hash), needed) in (0u64..).zip(hashes).zip(needed) {
        *hash = std::hint::select_unpredictable(needed != 0, *hash, position << position_shift);
    }
}

/// For each row, whether it is in the run of the row before, has its key hash, and is seen to have another value.
fn followers(schema: &Schema, rows: &Rows, key_hashes: &[u64], runs: &[usize]) -> Vec<bool> {
    let mut follows = vec![false; rows.len()];
    if runs.is_empty() {
        return follows;
    }
    let neighbours = || key_hashes.iter().zip(&key_hashes[1..]);
    let mut changes = Vec::from_iter(neighbours().map(|(before, own)| before ^ own));
    for lane in schema.value_lanes().filter(|&lane| schema.lanes()[lane] != Lane::Tail && rows.constant(lane).is_none())
    {
        if count_nonzero(&changes) == changes.len() {
            break;
        }
        rows.mark_changes(schema, lane..lane + 1, &mut changes);
    }
    for ((follows, change), (before, own)) in follows[1..].iter_mut().zip(changes).zip(neighbours()) {
        *follows = (change != 0) & (before == own);
    }
    let mut start = 0;
    for len in runs {
        follows[start] = false;
        start += len;
    }
    follows
}
