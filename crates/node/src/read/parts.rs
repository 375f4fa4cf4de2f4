//! What is left of an answer after an owner has failed in the middle of it. No I/O and no clocks.
//!
//! The rows of a [`Piece`] are consolidated and in batch order, so every owner gives the same ones in the same order, however
//! its runs are merged. Owners say how many they have sent of each piece. Those are skipped when the piece is asked for
//! again. If it has several owners by then, they are asked one after another, in the order of their key hashes.

use std::collections::BTreeMap;

use dataflow::Piece;
use repr::{HashRange, HashRanges};
use sql::{Error, Result};

use super::protocol::{RowCounts, Spines};

/// Rows that have yet to be asked for.
#[derive(Clone, Debug)]
pub(super) struct Part {
    key_hashes: HashRanges,
    spines: Spines,
    /// How many of its first rows have been delivered. If any, it is one piece.
    delivered_rows: u64,
    is_resumed: bool,
}

/// One owner's turn at a [`Part`].
pub(super) struct Attempt {
    part: Part,
    /// Those that this owner is asked for.
    pub key_hashes: HashRanges,
    received: RowCounts,
    rows_to_skip: u64,
}

impl Part {
    pub fn whole(key_hashes: HashRanges) -> Self {
        Self { key_hashes, spines: Spines::Both, delivered_rows: 0, is_resumed: false }
    }

    /// Whom to ask now, and for what. `shards_in` gives the shards that overlap a range, in order, with their owners.
    pub fn attempts<O: Ord, I: Iterator<Item = (HashRange, O)>>(
        self,
        shards_in: impl Fn(HashRange) -> I,
    ) -> Vec<(O, Attempt)> {
        let shards = self.key_hashes.ranges().iter().flat_map(|range| shards_in(*range));
        let mut owned = BTreeMap::<_, HashRanges>::new();
        for (range, owner) in shards.take(if self.delivered_rows > 0 { 1 } else { usize::MAX }) {
            owned.entry(owner).or_default().insert(range);
        }
        let attempt = |owned: HashRanges| {
            let key_hashes = owned.intersection(&self.key_hashes);
            let of_part = if self.delivered_rows > 0 { &self.key_hashes } else { &key_hashes };
            let part = Self { key_hashes: of_part.clone(), ..self };
            Attempt { part, key_hashes, received: RowCounts::new(), rows_to_skip: self.delivered_rows }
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

    /// Notes the owner's next rows. Says how many at their start have been delivered before.
    pub fn receive(&mut self, counts: RowCounts) -> usize {
        let skipped = self.rows_to_skip.min(counts.values().sum());
        self.rows_to_skip -= skipped;
        counts.into_iter().for_each(|(piece, rows)| *self.received.entry(piece).or_default() += rows);
        skipped as usize
    }

    /// What is left once the owner has given all that it was asked for.
    pub fn finish(self) -> Result<Option<Part>> {
        let key_hashes = self.part.key_hashes.difference(&self.key_hashes);
        if key_hashes.is_empty() && self.rows_to_skip > 0 {
            return Err(Error::internal("a shard's new owner has fewer rows than its last one gave"));
        }
        Ok((!key_hashes.is_empty()).then_some(Part { key_hashes, delivered_rows: self.rows_to_skip, ..self.part }))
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
        let begun = |(piece, delivered_rows): (Piece, u64)| Part {
            key_hashes: piece.range().into(),
            spines: Spines::of(piece),
            delivered_rows,
            is_resumed: true,
        };
        let mut parts = Vec::from_iter(self.received.into_iter().map(begun));
        for spines in [Spines::Home, Spines::Spread].into_iter().filter(|spines| self.part.spines.include(*spines)) {
            let begun = parts.iter().filter(|part| part.spines == spines).flat_map(|part| part.key_hashes.ranges());
            let key_hashes = self.part.key_hashes.difference(&begun.copied().collect());
            parts.push(Part { key_hashes, spines, delivered_rows: 0, is_resumed: true });
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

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
                        delivered.extend([row].into_iter().skip(attempt.receive([(piece, 1)].into())));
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
