//! Hot keys: which keys of an arrangement are spread over many workers, and when.
//!
//! During a *spell*, each of a key's rows lives in one of its *pieces*, chosen by a hash of the row's
//! values. Otherwise it lives at the key's place, its *home*. Where a row is at a time is thus a function
//! of the row and of the spells, which every worker knows. A spell's start and end move the key's rows by
//! ordinary updates at that tick's time, so trailing, popping and rebuilding need nothing special.
//!
//! A join meets a spread key's pieces with *guests*: the other side's rows for that key, copied to each
//! piece for the length of the spell.
//!
//! A table's pieces are saved at their own places, like any other rows, and so is a `record` of its spells. A
//! view's spells are part of its shards' layout (`worker::recovery`).

mod detect;
mod moves;
pub(crate) mod record;
mod rows;

pub(crate) use detect::{RECENT_MS, Sample, Weights, is_warm, weigh};
pub(crate) use moves::{guests, own_moves, place_new};
pub(crate) use rows::Rows;

use serde::{Deserialize, Serialize};
use trace::{PlaceRange, PlaceSet, Schema, Time};

/// Bounds the spells of one arrangement, and so the notes that carry them.
const MOST_SPELLS: usize = 2048;
/// With a few pieces for each worker, no worker has many more than another.
const PIECES_PER_WORKER: u32 = 4;
const MOST_PIECES: u32 = 1024;

/// A key is known by its place. Two keys with one place are spread together, which does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Spell {
    place: u64,
    from: Time,
    /// `Time::MAX` while it lasts.
    until: Time,
    /// The key has two to the power of this many pieces.
    piece_bits: u8,
}

impl Spell {
    fn pieces(self) -> u32 {
        (1 << self.piece_bits.min(31)).min(MOST_PIECES)
    }

    /// The places of those of its pieces that are `owned`.
    fn piece_places(self, owned: &PlaceSet) -> impl Iterator<Item = PlaceRange> {
        let places = (0..self.pieces()).map(move |piece| Schema::piece_place(self.place, piece));
        places.filter(|&place| owned.contains(place)).map(only)
    }

    fn is_current(self) -> bool {
        self.until == Time::MAX
    }

    /// Whether it starts or ends in `(after, through]`.
    fn moves_in(self, after: Time, through: Time) -> bool {
        [self.from, self.until].iter().any(|&edge| after < edge && edge <= through)
    }
}

fn pieces_for(workers: u32) -> u32 {
    workers.saturating_mul(PIECES_PER_WORKER).min(MOST_PIECES).next_power_of_two()
}

fn only(place: u64) -> PlaceRange {
    PlaceRange::new(place, place)
}

/// The spells of one arrangement's keys. One key's never overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HotKeys {
    /// In order.
    spells: Vec<Spell>,
}

impl HotKeys {
    pub fn is_empty(&self) -> bool {
        self.spells.is_empty()
    }

    /// The homes of the keys. Their rows may be at any place.
    pub fn homes(&self) -> PlaceSet {
        self.spells.iter().map(|spell| only(spell.place)).collect()
    }

    /// Whether rows move in `(after, through]`. A row's changes may then come from two workers, and
    /// must be added up.
    pub fn moves_in(&self, after: Time, through: Time) -> bool {
        self.spells.iter().any(|spell| spell.moves_in(after, through))
    }

    pub(crate) fn moves_at(&self, time: Time) -> bool {
        self.moves_in(Time(time.0.saturating_sub(1)), time)
    }

    /// All that decides where rows are from `first` to `last`. Every worker that can read those times
    /// gives the same, unless the arrangement has been built afresh in between.
    pub(crate) fn between(&self, first: Time, last: Time) -> HotKeys {
        let spells = self.spells.iter().filter(|spell| spell.from <= last && first < spell.until);
        let clip = |&spell: &Spell| Spell { until: if spell.until <= last { spell.until } else { Time::MAX }, ..spell };
        HotKeys { spells: spells.map(clip).collect() }
    }

    /// Without the starts of the spells that had begun by `first`, which make no difference to where rows are from then on.
    pub(crate) fn seen_from(mut self, first: Time) -> HotKeys {
        self.spells.iter_mut().filter(|spell| spell.from <= first).for_each(|spell| spell.from = Time::MIN);
        self
    }

    /// The spells of the keys whose homes are in `homes`.
    pub fn among(mut self, homes: &PlaceSet) -> HotKeys {
        self.spells.retain(|spell| homes.contains(spell.place));
        self
    }

    /// The homes of the keys that are spread now.
    pub(crate) fn current(&self) -> impl Iterator<Item = u64> {
        self.spells.iter().filter(|spell| spell.is_current()).map(|spell| spell.place)
    }

    /// Whether half of the room for spells is taken. The rest is kept for the hottest keys.
    fn is_crowded(&self) -> bool {
        self.spells.len() >= MOST_SPELLS / 2
    }

    fn at(&self, place: u64) -> &[Spell] {
        let rest = &self.spells[self.spells.partition_point(|spell| spell.place < place)..];
        &rest[..rest.iter().take_while(|spell| spell.place == place).count()]
    }

    /// Spreads the key at `place` over `workers` from the time `from`, unless it is spread then or later.
    pub(crate) fn start(&mut self, place: u64, from: Time, workers: u32) {
        let is_over = |spell: &Spell| spell.from < from && spell.until <= from;
        if self.spells.len() < MOST_SPELLS && self.at(place).iter().all(is_over) {
            let spell = Spell { place, from, until: Time::MAX, piece_bits: pieces_for(workers).ilog2() as u8 };
            self.spells.insert(self.spells.partition_point(|other| *other < spell), spell);
        }
    }

    /// The home of a key whose pieces a cluster of `workers` has outgrown.
    pub(crate) fn outgrown(&self, workers: u32) -> Option<u64> {
        let is_narrow = |spell: &&Spell| spell.is_current() && 4 * spell.pieces() <= pieces_for(workers);
        self.spells.iter().find(is_narrow).map(|spell| spell.place)
    }

    /// Cuts the key at `place` anew at `time`, if it is still spread.
    pub(crate) fn widen(&mut self, place: u64, time: Time, workers: u32) {
        let is_it = |spell: &Spell| spell.place == place && spell.is_current() && spell.from < time;
        if let Some(index) = self.spells.iter().position(is_it).filter(|_| self.spells.len() < MOST_SPELLS) {
            self.spells[index].until = time;
            self.start(place, time, workers);
        }
    }

    /// Ends at `time` the spells that began before `settled` and whose keys are not `warm`.
    pub(crate) fn cool(&mut self, time: Time, settled: Time, warm: impl Fn(u64) -> bool) {
        let cooled =
            self.spells.iter_mut().filter(|spell| spell.is_current() && spell.from < settled && !warm(spell.place));
        cooled.for_each(|spell| spell.until = time);
    }

    /// Forgets the spells that had ended by `since`.
    pub(crate) fn forget(&mut self, since: Time) {
        self.spells.retain(|spell| spell.until > since);
    }

    /// Undoes what was decided after `time`.
    pub(crate) fn pop(&mut self, time: Time) {
        *self = self.between(Time::MIN, time);
    }
}
