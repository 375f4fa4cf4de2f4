//! Finds the updates under given keys, for joins, reductions and lookups.
//!
//! Updates are fetched by place and consolidated a window at a time, and only then matched to keys by their lanes, so
//! colliding keys are told apart. Each item is bounded, however many updates a key has or however often it is asked for.

mod search;

use crate::hash::{self, Row};
use crate::order::Order;
use crate::rows::Rows;
use crate::run::Run;
use crate::schema::Lane;
use crate::scratch::Scratch;
use crate::sweep::Sweep;
use crate::window::Window;
use crate::{Read, Result, Schema, Updates, convert};
use arrow::array::{ArrayRef, UInt32Array};
use search::Search;
use std::ops::Range;

/// The most pairs in an item.
const ITEM_PAIRS: usize = 8192;
/// The most bytes in an item that repeats updates, unless a single one is larger.
const ITEM_BYTES: usize = 4 << 20;

/// Update `i` is under the key in probing row `probes[i]`.
#[derive(Clone, Debug)]
pub struct Matches {
    pub probes: UInt32Array,
    pub updates: Updates,
}

/// Consolidated matches in batch order, some thousands at a time. It owns what it reads. An item may be empty.
pub struct Probe {
    schema: Schema,
    read: Read,
    keys: Keys,
    search: Search,
    /// The rest of a place that holds more than a window.
    sweep: Sweep,
    pairing: Option<Pairing>,
}

impl Probe {
    pub(crate) fn new(schema: &Schema, runs: Vec<Run>, keys: &[ArrayRef], rows: usize, read: Read) -> Result<Self> {
        let keys = Keys::new(schema, convert::import_keys(schema, keys, rows)?);
        let mut places = keys.places.clone();
        places.dedup();
        if !read.places.covers(crate::PlaceRange::ALL) {
            places.retain(|&place| read.places.contains(place));
        }
        let search = Search::new(runs, places);
        Ok(Self { schema: schema.clone(), read, keys, search, sweep: Sweep::default(), pairing: None })
    }

    fn next_window(&mut self, window: &mut Window) -> Result<Pairing> {
        if self.sweep.is_done() {
            match self.search.fetch(&self.schema, &self.read, window) {
                Some(large) => self.sweep = large,
                None => window.merge(&self.schema, &self.read),
            }
        }
        if !self.sweep.is_done() {
            self.sweep.fill(&self.schema, &self.read, window);
        }
        let probes = self.keys.probes_of(&self.schema, window);
        let row_bytes = window.longest_row_bytes(&self.schema);
        let updates = window.export(&self.schema, self.read.columns.as_deref())?;
        Ok(Pairing { updates, probes, next: 0, limit: (ITEM_BYTES / row_bytes).clamp(1, ITEM_PAIRS) })
    }
}

impl Iterator for Probe {
    type Item = Result<Matches>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut pairing = match self.pairing.take() {
            Some(pairing) => pairing,
            None if self.sweep.is_done() && self.search.is_done() => return None,
            None => match Scratch::with(&self.schema.clone(), |scratch| self.next_window(&mut scratch.window)) {
                Ok(pairing) => pairing,
                Err(error) => return Some(Err(error)),
            },
        };
        let matches = pairing.next(&self.keys.probes);
        self.pairing = (pairing.next < pairing.probes.len()).then_some(pairing);
        Some(matches)
    }
}

/// The probing rows, grouped by key, in batch order.
struct Keys {
    rows: Rows,
    probes: Vec<u32>,
    /// Each distinct key's place, and where its rows start in `probes`. A last start marks the end.
    places: Vec<u64>,
    starts: Vec<u32>,
    /// No update that is still to come is under an earlier key.
    next: usize,
}

/// Whether equal places are enough to know that keys are equal.
fn places_are_keys(schema: &Schema) -> bool {
    matches!(schema.lanes()[schema.key_lanes()], [] | [Lane::Word])
}

impl Keys {
    fn new(schema: &Schema, rows: Rows) -> Self {
        let mut places = Vec::new();
        hash::places(schema, &rows, &mut places);
        let mut probes = Vec::from_iter(0..rows.len() as u32);
        if !places.is_sorted() {
            let mut order = Order::default();
            order.pack(&places, None);
            order.sort();
            probes = order.words.iter().map(|&word| order.fields.row(word)).collect();
        }
        let place = |probe: u32| places[probe as usize];
        let compare =
            |a: u32, b: u32| rows.row(a as usize).compare_lanes(&rows.row(b as usize), schema, schema.key_lanes());
        let is_exact = places_are_keys(schema);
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
        Self { probes, rows, places, starts, next: 0 }
    }

    /// For each consolidated row of `window`, its key's part of `probes`. It is empty if only the place was asked for.
    fn probes_of(&mut self, schema: &Schema, window: &Window) -> Vec<Range<u32>> {
        let mut places = Vec::new();
        hash::places(schema, &window.rows, &mut places);
        let is_exact = places_are_keys(schema);
        let probes = window.order.iter().map(|&row| {
            let (place, row) = (places[row as usize], window.rows.row(row as usize));
            self.next += self.places[self.next..].iter().take_while(|&&before| before < place).count();
            let mut candidates = (self.next..self.places.len()).take_while(|&key| self.places[key] == place);
            let key = candidates.find(|&key| {
                let probe = self.rows.row(self.probes[self.starts[key] as usize] as usize);
                is_exact || row.compare_lanes(&probe, schema, schema.key_lanes()).is_eq()
            });
            key.map_or(0..0, |key| self.starts[key]..self.starts[key + 1])
        });
        probes.collect()
    }
}

/// One window's updates, and the probing rows that each is still to be paired with.
struct Pairing {
    updates: Updates,
    probes: Vec<Range<u32>>,
    next: usize,
    limit: usize,
}

impl Pairing {
    fn next(&mut self, all_probes: &[u32]) -> Result<Matches> {
        if self.next == 0 && self.probes.iter().all(|probes| probes.len() == 1) {
            self.next = self.probes.len();
            let probes = Vec::from_iter(self.probes.iter().map(|probes| all_probes[probes.start as usize]));
            return Ok(Matches { probes: probes.into(), updates: self.updates.clone() });
        }
        let (mut probes, mut rows) = (Vec::with_capacity(self.limit), Vec::with_capacity(self.limit));
        while let Some(left) = self.probes.get_mut(self.next).filter(|_| rows.len() < self.limit) {
            let taken = left.len().min(self.limit - rows.len());
            for &probe in &all_probes[left.start as usize..][..taken] {
                probes.push(probe);
                rows.push(self.next as u32);
            }
            left.start += taken as u32;
            self.next += usize::from(left.start == left.end);
        }
        Ok(Matches { probes: probes.into(), updates: self.updates.take(&rows.into())? })
    }
}
