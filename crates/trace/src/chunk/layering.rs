//! Decides which layers of a new chunk have fewer entries than it has updates, and which lanes they hold.
//!
//! Keys, or whole rows, get entries of their own where that saves most of them. A correction of a wide row is two updates
//! that differ in a few columns, which saves only some. But then each lane of the value that is the same throughout every
//! key moves to the key layer too, so the columns that were not corrected are stored once.

use super::Layer;
use crate::Schema;
use crate::positions::{list_set_bits, mark_zeros};
use crate::rows::{Rows, count_nonzero, gather};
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
    /// `rows` are in order, and there is at least one. `changes` is a buffer.
    pub fn of(schema: &Schema, rows: &Rows, changes: &mut Vec<u64>) -> Self {
        let mut layers = Vec::from_iter((0..schema.lanes().len()).map(|lane| Layer::of(schema, lane)));
        changes.clear();
        changes.resize(rows.len() - 1, 0);
        rows.mark_changes(schema, schema.key_lanes(), changes);
        let moved = lanes_worth_moving(schema, rows, changes);
        moved.iter().for_each(|&lane| layers[lane] = Layer::Keys);
        let key_offsets = if are_few(changes) || !moved.is_empty() { offsets(changes) } else { Vec::new() };
        let (mut value_offsets, mut repeats) = (Vec::new(), 0);
        if rows.varies(schema.time_lane()) {
            for lane in schema.value_lanes().filter(|&lane| layers[lane] == Layer::Values) {
                rows.mark_changes(schema, lane..lane + 1, changes);
            }
            value_offsets = if are_few(changes) { offsets(changes) } else { Vec::new() };
            repeats = changes.len() - count_nonzero(changes);
        }
        Self { layers, offsets: [key_offsets, value_offsets], repeats }
    }

    /// Leaves only the words of its layer's entries at the start of each lane. `words` is a buffer.
    pub fn drop_repeats(&self, rows: &mut Rows, words: &mut Vec<u64>) {
        for (layer, offsets) in Layer::ALL.into_iter().zip(&self.offsets).filter(|(_, offsets)| !offsets.is_empty()) {
            let firsts = Vec::from_iter(offsets.iter().map(|&row| row as u32));
            words.resize(firsts.len(), 0);
            for lane in 0..self.layers.len() {
                if self.layers[lane] == layer && rows.constant(lane).is_none() {
                    let all = rows.lane_mut(lane);
                    gather(&firsts, words, |row| all[row]);
                    all[..firsts.len()].copy_from_slice(words);
                }
            }
        }
    }
}

/// The lanes of the value that differ only where the key does, as `changes` says, unless they save too little.
fn lanes_worth_moving(schema: &Schema, rows: &Rows, changes: &[u64]) -> Vec<usize> {
    let varying = || schema.value_lanes().filter(|&lane| rows.constant(lane).is_none());
    if varying().count() < MIN_MOVED_LANES {
        return Vec::new();
    }
    let before_repeats = positions(changes, true);
    let is_worth_it = |lanes: usize| {
        lanes >= MIN_MOVED_LANES && lanes * before_repeats.len() >= MIN_SAVED_WORDS_PER_UPDATE * rows.len()
    };
    if !is_worth_it(varying().count()) {
        return Vec::new();
    }
    let follows_the_key = |&lane: &usize| {
        let words = rows.lane(lane);
        let tails_differ = |&row: &u32| rows.tails_differ(words[row as usize], words[row as usize + 1]);
        match schema.lanes()[lane] {
            Lane::Tail => !before_repeats.iter().any(tails_differ),
            Lane::Null | Lane::Word => changes_only_with(words, changes),
        }
    };
    Some(Vec::from_iter(varying().filter(follows_the_key))).filter(|moved| is_worth_it(moved.len())).unwrap_or_default()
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

vectorised! {
    /// Whether each of `words` equals the next wherever `changes` has a 0.
    fn changes_only_with(words: &[u64], changes: &[u64]) -> bool {
        let mut differing = 0;
        for (&change, (word, next)) in changes.iter().zip(words.iter().zip(&words[1..])) {
            differing |= (word ^ next) & u64::from(change == 0).wrapping_neg();
        }
        differing == 0
    }
}
