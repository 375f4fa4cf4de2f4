//! Decides which layers of a new chunk have fewer entries than it has updates, and which lanes they hold.
//!
//! Keys, or whole rows, get entries of their own where that saves most of them. A correction of a wide row is two updates
//! that differ in a few columns, which saves only some. But then each lane of the value that is the same throughout every
//! key moves to the key layer too, so the columns that were not corrected are stored once.

use super::Layer;
use crate::Schema;
use crate::positions::{list_set_bits, mark_zeros};
use crate::rows::{Selection, count_nonzero};
use crate::schema::Lane;

/// Saving fewer entries would not pay for the offsets, and for spreading the entries out again.
const MIN_UPDATES_PER_ENTRY: usize = 4;
/// It does pay if so many lanes move to the key layer, and so many words are saved for each update.
const MIN_MOVED_LANES: usize = 16;
const MIN_SAVED_WORDS_PER_UPDATE: usize = 4;

pub(super) struct Layering {
    /// One for each of the schema's lanes.
    pub layers: Vec<Layer>,
    /// The first row of each entry of the key layer, and of the value layer. They are empty if each row is an entry.
    pub offsets: [Vec<u64>; 2],
    /// The rows that differ from the one before only in time and count.
    pub repeats: usize,
}

impl Layering {
    /// `updates` are in order, and there is at least one. `changes` and `words` are buffers.
    pub fn of(schema: &Schema, updates: Selection, changes: &mut Vec<u64>, words: &mut Vec<u64>) -> Self {
        let rows = updates.rows;
        let mut layers = Vec::from_iter((0..schema.lanes().len()).map(|lane| Layer::of(schema, lane)));
        let has_several_times = rows.varies(schema.time_lane()) && {
            let (earliest, latest) = crate::order::bounds(updates.lane(schema.time_lane(), words));
            earliest < latest
        };
        let mut mark_changes = |lanes: &mut dyn Iterator<Item = usize>, changes: &mut [u64]| {
            for lane in lanes.filter(|&lane| rows.constant(lane).is_none()) {
                rows.mark_changes_among(schema.lanes()[lane], updates.lane(lane, words), changes);
                if count_nonzero(changes) == changes.len() {
                    break;
                }
            }
        };
        changes.clear();
        changes.resize(updates.len() - 1, 0);
        mark_changes(&mut schema.key_lanes(), changes);
        let moved = lanes_worth_moving(schema, updates, changes);
        moved.iter().for_each(|&lane| layers[lane] = Layer::Keys);
        let key_offsets = if are_few(changes) || !moved.is_empty() { offsets(changes) } else { Vec::new() };
        let (mut value_offsets, mut repeats) = (Vec::new(), 0);
        if has_several_times {
            mark_changes(&mut schema.value_lanes().filter(|&lane| layers[lane] == Layer::Values), changes);
            value_offsets = if are_few(changes) { offsets(changes) } else { Vec::new() };
            repeats = changes.len() - count_nonzero(changes);
        }
        Self { layers, offsets: [key_offsets, value_offsets], repeats }
    }

    /// Where each entry of the key layer, and of the value layer, starts in the rows of `updates`, unless each update is one.
    pub fn first_rows(&self, updates: Selection) -> [Option<Vec<u32>>; 2] {
        let rows = |offsets: &Vec<u64>| offsets.iter().map(|&at| updates.row(at as usize) as u32).collect();
        self.offsets.each_ref().map(|offsets| (!offsets.is_empty()).then(|| rows(offsets)))
    }
}

/// The lanes of the value that differ only where the key does, as `changes` says, unless they save too little.
fn lanes_worth_moving(schema: &Schema, updates: Selection, changes: &[u64]) -> Vec<usize> {
    /// A lane that does change within keys mostly shows it among so many.
    const PAIRS_AT_ONCE: usize = 64;
    let rows = updates.rows;
    let varying = || schema.value_lanes().filter(|&lane| rows.constant(lane).is_none());
    if varying().count() < MIN_MOVED_LANES {
        return Vec::new();
    }
    let pair_at = |at: u32| [at, at + 1].map(|at| updates.row(at as usize) as u32);
    let pairs = Vec::from_iter(positions(changes, true).into_iter().map(pair_at));
    let is_worth_it =
        |lanes: usize| lanes >= MIN_MOVED_LANES && lanes * pairs.len() >= MIN_SAVED_WORDS_PER_UPDATE * updates.len();
    if !is_worth_it(varying().count()) {
        return Vec::new();
    }
    let follows_the_key = |&lane: &usize| {
        let words = rows.lane(lane);
        let words_of = |pair: &[u32; 2]| pair.map(|row| words[row as usize]);
        let are_equal = |pairs: &[[u32; 2]]| pairs.iter().map(words_of).fold(0, |bits, [a, b]| bits | a ^ b) == 0;
        match schema.lanes()[lane] {
            Lane::Tail => pairs
                .chunks(PAIRS_AT_ONCE)
                .all(|pairs| are_equal(pairs) || !pairs.iter().map(words_of).any(|[a, b]| rows.tails_differ(a, b))),
            Lane::Null | Lane::Word => pairs.chunks(PAIRS_AT_ONCE).all(are_equal),
        }
    };
    Some(Vec::from_iter(varying().filter(|&lane| rows.varies(lane)).filter(follows_the_key)))
        .filter(|moved| is_worth_it(moved.len()))
        .unwrap_or_default()
}

fn are_few(changes: &[u64]) -> bool {
    (1 + count_nonzero(changes)) * MIN_UPDATES_PER_ENTRY <= changes.len()
}

fn offsets(changes: &[u64]) -> Vec<u64> {
    [0].into_iter().chain(positions(changes, false).into_iter().map(|row| u64::from(row) + 1)).collect()
}

/// Those of the `changes` that are 0, or else of the others.
fn positions(changes: &[u64], of_zeros: bool) -> Vec<u32> {
    let (mut masks, mut positions) = (Vec::new(), Vec::new());
    mark_zeros(changes, of_zeros, &mut masks);
    list_set_bits(&masks, &mut positions);
    positions
}
