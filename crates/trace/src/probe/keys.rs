//! The keys that a probe asks for: each once, in batch order, with the probing rows that have it.

use crate::chunk::gallop;
use crate::hash::{self, Row};
use crate::order::Order;
use crate::rows::Rows;
use crate::window::Window;
use crate::{PlaceRange, PlaceSet, Schema};
use arrow::buffer::NullBuffer;
use std::ops::Range;

/// What [`Keys::of_rows`] gives for an update that only shares a place with a key.
pub(super) const NO_KEY: u32 = u32::MAX;

pub(super) struct Keys {
    rows: Rows,
    /// The probing rows, grouped by key.
    pub probes: Vec<u32>,
    /// Each key's place, and where its rows start in `probes`. A last start marks the end.
    pub places: Vec<u64>,
    starts: Vec<u32>,
    /// Whether equal places are enough to know that keys are equal.
    is_exact: bool,
    /// No update that is still to come is under an earlier key.
    next: usize,
}

impl Keys {
    /// The keys in `rows` that are `possible`, and whose places are in `within`.
    pub fn new(schema: &Schema, rows: Rows, possible: Option<&NullBuffer>, within: &PlaceSet) -> Self {
        let mut places = Vec::new();
        hash::places(schema, &rows, &mut places);
        let mut probes = Vec::from_iter(0..rows.len() as u32);
        let (is_sorted, is_exact) = (places.is_sorted(), hash::places_identify(schema, &rows));
        if is_sorted && is_exact && possible.is_none() && within.covers(PlaceRange::ALL) {
            let starts = dedup(&mut places);
            return Self { probes, rows, places, starts, is_exact, next: 0 };
        }
        if !is_sorted {
            let mut order = Order::default();
            order.pack(&places, None);
            order.sort();
            probes = order.words.iter().map(|&word| order.fields.row(word)).collect();
        }
        let place = |probe: u32| places[probe as usize];
        if !within.covers(PlaceRange::ALL) {
            probes.retain(|&probe| within.contains(place(probe)));
        }
        if let Some(possible) = possible {
            probes.retain(|&probe| possible.is_valid(probe as usize));
        }
        let compare =
            |a: u32, b: u32| rows.row(a as usize).compare_lanes(&rows.row(b as usize), schema, schema.key_lanes());
        let is_misplaced =
            |&[a, b]: &[u32; 2]| place(a) > place(b) || (!is_exact && place(a) == place(b) && compare(a, b).is_ne());
        let collides = probes.array_windows().any(is_misplaced);
        if collides {
            probes.sort_by(|&a, &b| place(a).cmp(&place(b)).then_with(|| compare(a, b)));
        }
        let (mut starts, mut keys) = (vec![0; probes.len() + 1], probes.len().min(1));
        for (at, &[a, b]) in (1..).zip(probes.array_windows()) {
            starts[keys] = at;
            keys += usize::from(if collides { compare(a, b).is_ne() } else { place(a) != place(b) });
        }
        starts.truncate(keys);
        let places = starts.iter().map(|&start| place(probes[start as usize])).collect();
        starts.push(probes.len() as u32);
        Self { probes, rows, places, starts, is_exact, next: 0 }
    }

    /// Where the rows that have `key` are in `probes`.
    #[inline]
    pub fn probes_of(&self, key: u32) -> Range<usize> {
        self.starts[key as usize] as usize..self.starts[key as usize + 1] as usize
    }

    /// Whether a `row` that has `key`'s place has that key.
    #[inline]
    pub fn is_key_of<R: Row>(&self, schema: &Schema, key: usize, row: impl FnOnce() -> R) -> bool {
        self.is_exact || row().compare_lanes(&self.row(key), schema, schema.key_lanes()).is_eq()
    }

    /// A probing row that has `key`.
    #[inline]
    pub fn row(&self, key: usize) -> impl Row + '_ {
        self.rows.row(self.probes[self.starts[key] as usize] as usize)
    }

    /// The keys that have `place`. They are in order of their lanes.
    pub fn at_place(&self, place: u64) -> Range<usize> {
        self.places.partition_point(|&other| other < place)..self.places.partition_point(|&other| other <= place)
    }

    /// The key of `row` among several that share its `place`. Anyone can make any number of keys collide.
    #[cold]
    fn search(&self, schema: &Schema, place: u64, row: &impl Row) -> Option<usize> {
        let keys = self.at_place(place);
        let order = |key| self.row(key).compare_lanes(row, schema, schema.key_lanes());
        let key = gallop(keys.clone(), keys.start.midpoint(keys.end), |key| order(key).is_lt());
        (key < keys.end && order(key).is_eq()).then_some(key)
    }

    /// The key of each consolidated row of `window`.
    pub fn of_rows(&mut self, schema: &Schema, window: &mut Window) -> Vec<u32> {
        window.place_rows(schema);
        let (mut keys, mut next) = (vec![NO_KEY; window.order.len()], self.next);
        for (key, &row) in keys.iter_mut().zip(&window.order) {
            let place = window.places[row as usize];
            next += super::count_below(&self.places[next..], place);
            if self.places.get(next) != Some(&place) {
                continue;
            }
            if self.is_key_of(schema, next, || window.rows.row(row as usize)) {
                *key = next as u32;
            } else if let Some(found) = self.search(schema, place, &window.rows.row(row as usize)) {
                *key = found as u32;
            }
        }
        self.next = next;
        keys
    }
}

/// Keeps the first of each stretch of equal `places`. Returns where those were, and then how many there were in all.
fn dedup(places: &mut Vec<u64>) -> Vec<u32> {
    let (len, mut kept) = (places.len(), places.len().min(1));
    let (mut starts, mut previous) = (vec![0; len + 1], places.first().copied().unwrap_or(0));
    for at in 1..len {
        let place = places[at];
        (starts[kept], places[kept]) = (at as u32, place);
        kept += usize::from(place != std::mem::replace(&mut previous, place));
    }
    starts[kept] = len as u32;
    starts.truncate(kept + 1);
    places.truncate(kept);
    starts
}
