//! What is left of an answer after an owner has failed in the middle of it. No I/O and no clocks.
//!
//! The rows of a [`Piece`] are consolidated and in batch order, so every owner gives the same ones in the same order, however
//! its runs are merged. Owners say how many they have sent of each piece, and which was the last. Those are skipped when the
//! piece is asked for again, and the answer goes on only if they end with that same row. If the piece has several owners by then,
//! they are asked one after another, in the order of their key hashes.

use std::collections::BTreeMap;

use dataflow::Piece;
use repr::{HashRange, HashRanges};
use sql::{Error, Result};

use super::protocol::{Place, Places, Spines};
use crate::errors::unavailable;

/// Rows that have yet to be asked for.
#[derive(Clone, Debug)]
pub(super) struct Part {
    key_hashes: HashRanges,
    spines: Spines,
    /// Where the rows that have been delivered end. If there are any, it is one piece.
    delivered: Place,
    is_resumed: bool,
}

/// One owner's turn at a [`Part`].
pub(super) struct Attempt {
    part: Part,
    /// Those that this owner is asked for.
    pub key_hashes: HashRanges,
    received: Places,
    rows_to_skip: u64,
}

impl Part {
    pub fn whole(key_hashes: HashRanges) -> Self {
        Self { key_hashes, spines: Spines::Both, delivered: Place::default(), is_resumed: false }
    }

    /// Whom to ask now, and for what. `shards_in` gives the shards that overlap a range, in order, with their owners.
    pub fn attempts<O: Ord, I: Iterator<Item = (HashRange, O)>>(
        self,
        shards_in: impl Fn(HashRange) -> I,
    ) -> Vec<(O, Attempt)> {
        let shards = self.key_hashes.ranges().iter().flat_map(|range| shards_in(*range));
        let mut owned = BTreeMap::<_, HashRanges>::new();
        for (range, owner) in shards.take(if self.delivered.rows > 0 { 1 } else { usize::MAX }) {
            owned.entry(owner).or_default().insert(range);
        }
        let attempt = |owned: HashRanges| {
            let key_hashes = owned.intersection(&self.key_hashes);
            let of_part = if self.delivered.rows > 0 { &self.key_hashes } else { &key_hashes };
            let part = Self { key_hashes: of_part.clone(), ..self };
            Attempt { part, key_hashes, received: Places::new(), rows_to_skip: self.delivered.rows }
        };
        owned.into_iter().map(|(owner, owned)| (owner, attempt(owned))).collect()
    }
}

impl Attempt {
    pub fn spines(&self) -> Spines {
        self.part.spines
    }

    /// Whether it goes on where another owner has left off.
    pub fn is_resumed(&self) -> bool {
        self.part.is_resumed
    }

    /// Notes the owner's next rows, each of which has a `row_hash`. Says how many at their start have been delivered before.
    pub fn receive(&mut self, places: Places, row_hash: impl FnOnce(usize) -> Result<u64>) -> Result<usize> {
        let skipped = self.rows_to_skip.min(places.values().map(|place| place.rows).sum()) as usize;
        self.rows_to_skip -= skipped as u64;
        if skipped > 0 && self.rows_to_skip == 0 && row_hash(skipped - 1)? != self.part.delivered.last_row {
            return Err(cannot_go_on());
        }
        places.into_iter().for_each(|(piece, place)| self.received.entry(piece).or_default().pass(place));
        Ok(skipped)
    }

    /// What is left once the owner has given all that it was asked for.
    pub fn finish(self) -> Result<Option<Part>> {
        let key_hashes = self.part.key_hashes.difference(&self.key_hashes);
        if key_hashes.is_empty() && self.rows_to_skip > 0 {
            return Err(cannot_go_on());
        }
        let delivered = Place { rows: self.rows_to_skip, ..self.part.delivered };
        Ok((!key_hashes.is_empty()).then_some(Part { key_hashes, delivered, ..self.part }))
    }

    /// The same rows, of which none has been delivered, as parts that any owner gives in order.
    pub fn in_order(&self) -> [Part; 2] {
        [Spines::Home, Spines::Spread].map(|spines| Part { spines, ..self.part.clone() })
    }

    /// What is left if the owner gives no more.
    pub fn abandon(self) -> Vec<Part> {
        if self.rows_to_skip > 0 || self.received.is_empty() {
            return vec![self.part];
        }
        let begun = |(piece, delivered): (Piece, Place)| Part {
            key_hashes: piece.range().into(),
            spines: Spines::of(piece),
            delivered,
            is_resumed: true,
        };
        let mut parts = Vec::from_iter(self.received.into_iter().map(begun));
        for spines in [Spines::Home, Spines::Spread].into_iter().filter(|spines| self.part.spines.include(*spines)) {
            let begun = parts.iter().filter(|part| part.spines == spines).flat_map(|part| part.key_hashes.ranges());
            let key_hashes = self.part.key_hashes.difference(&begun.copied().collect());
            parts.push(Part { key_hashes, spines, delivered: Place::default(), is_resumed: true });
        }
        parts
    }
}

fn cannot_go_on() -> Error {
    let error = unavailable("a node stopped while it sent its part, and the next one's rows begin otherwise");
    Error { is_interruption: true, ..error }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Each row is its own hash.
    fn receive(attempt: &mut Attempt, piece: Piece, rows: &[u64]) -> Result<usize> {
        let place = Place { rows: rows.len() as u64, last_row: rows[rows.len() - 1] };
        attempt.receive([(piece, place)].into(), |row| Ok(rows[row]))
    }

    #[test]
    fn an_answer_goes_on_only_from_an_owner_whose_first_rows_end_with_the_last_that_was_delivered() {
        let piece = Piece::Home(HashRange::ALL);
        let attempt = |part: Part| part.attempts(|range| [(range, 0)].into_iter()).remove(0).1;
        let skipped_of = |rows: &[u64]| {
            let mut first = attempt(Part::whole(HashRanges::all()));
            receive(&mut first, piece, &[10, 20]).unwrap();
            let mut next = attempt(first.abandon().remove(0));
            let skipped = receive(&mut next, piece, rows).and_then(|skipped| next.finish().map(|_| skipped));
            skipped.map_err(|error| error.is_interruption)
        };
        assert_eq!(skipped_of(&[10, 20, 30]), Ok(2));
        assert_eq!(skipped_of(&[10, 11, 20, 30]), Err(true));
        assert_eq!(skipped_of(&[10]), Err(true));
    }

    #[test]
    fn each_row_is_delivered_once_however_owners_fail_and_shards_are_cut() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            // Whether it is spread, its key hash, which it shares with others, and its number.
            let row = |number| (random.random_bool(0.3), random.random_range(0..16_u64) << 60, number);
            let mut rows = Vec::from_iter((0..100).map(row));
            rows.sort();
            let (mut parts, mut delivered) = (vec![Part::whole(HashRanges::all())], Vec::new());
            while let Some(part) = parts.pop() {
                let ranges = HashRange::ALL.split(random.random_range(1..12));
                let shards = Vec::from_iter(ranges.map(|range| (range, random.random_range(0..3))));
                let shards_in = |range: HashRange| shards.iter().copied().filter(move |it| it.0.overlaps(range));
                for (_, mut attempt) in part.attempts(shards_in) {
                    let ranges = attempt.key_hashes.ranges().iter().flat_map(|range| range.split(2));
                    let mut pieces =
                        Vec::from_iter(ranges.flat_map(|range| [Piece::Home(range), Piece::Spread(range)]));
                    pieces.retain(|piece| attempt.spines().include(Spines::of(*piece)));
                    if !attempt.is_resumed() {
                        pieces.shuffle(&mut random);
                    }
                    let mut sent = Vec::new();
                    for piece in pieces {
                        let is_spread = Spines::of(piece) == Spines::Spread;
                        let own = rows.iter().filter(|row| row.0 == is_spread && piece.range().contains(row.1));
                        sent.extend(own.map(|row| (piece, *row)));
                    }
                    let fails_after = random.random_bool(0.4).then(|| random.random_range(0..=sent.len()));
                    for (piece, row) in sent.into_iter().take(fails_after.unwrap_or(usize::MAX)) {
                        delivered.extend([row].into_iter().skip(receive(&mut attempt, piece, &[row.2]).unwrap()));
                    }
                    match fails_after {
                        Some(_) => parts.extend(attempt.abandon()),
                        None => parts.extend(attempt.finish().unwrap()),
                    }
                }
            }
            delivered.sort();
            assert_eq!(delivered, rows, "seed {seed}");
        }
    }
}
