//! Cuts a long read into pieces that threads can share out. Each row is in exactly one.

use repr::{HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};
use trace::{Read, Snapshot, Updates};

use super::Reader;

/// A piece takes about a millisecond to sift, unless one key has much more than this.
const PIECE_UPDATES: usize = 200_000;
const PIECE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Piece {
    /// The rows whose keys have these hashes, and are not hot.
    Home(HashRange),
    /// The rows of hot keys, in these salts.
    Spread(HashRange),
}

impl Piece {
    pub fn range(self) -> HashRange {
        let (Self::Home(range) | Self::Spread(range)) = self;
        range
    }
}

/// The rows of a [`Piece`].
pub enum PieceRows {
    /// Few enough to be sifted in one step.
    Small(Snapshot),
    Large(Snapshot),
    /// Consolidated.
    Merged(Box<dyn Iterator<Item = trace::Result<Updates>> + Send>),
}

impl Reader {
    /// No chunk is read.
    pub fn pieces(&self, key_hashes: &HashRanges) -> Vec<Piece> {
        let home = &self.rows.home;
        let all_bytes = home.bytes_within(HashRange::ALL, None).max(1);
        let count = home.stored_updates(&Read::all()).div_ceil(PIECE_UPDATES).max(all_bytes.div_ceil(PIECE_BYTES));
        let cut = |&range: &HashRange| {
            let parts = (count as u128 * home.bytes_within(range, None) as u128).div_ceil(all_bytes as u128);
            let spread = self.rows.spread.is_some().then_some(Piece::Spread(range));
            range.split((parts as usize).max(1)).map(Piece::Home).chain(spread)
        };
        key_hashes.ranges().iter().flat_map(cut).collect()
    }

    /// The fewest pieces that make up `range`, each with a reader that has only the rows of its kind.
    pub fn by_spine(&self, range: HashRange) -> Vec<(Piece, Reader)> {
        let mut home = self.clone();
        let spread = home.rows.spread.take().map(|spread| {
            let mut reader = home.clone();
            (reader.rows.home, reader.rows.spread) = (Snapshot::of(self.schema(), []), Some(spread));
            (Piece::Spread(range), reader)
        });
        [(Piece::Home(range), home)].into_iter().chain(spread).collect()
    }

    /// The hashes of the keys that a [`Piece::Spread`] can have rows of, at any time.
    pub fn spread_keys(&self) -> HashRanges {
        self.rows.hot.homes()
    }

    /// What is needed to read `columns` of `piece` at `time`.
    pub fn rows_of(&self, piece: Piece, time: Time, columns: &[usize]) -> PieceRows {
        let read = Read::contents(time);
        match piece {
            Piece::Spread(range) => {
                PieceRows::Merged(Box::new(self.rows.read_spread(read.within(range).project(columns))))
            }
            Piece::Home(range) => {
                let part = self.rows.home.part(range, &read);
                let is_small = part.stored_updates(&read) <= 4 * PIECE_UPDATES
                    && part.bytes_within(HashRange::ALL, None) <= 4 * PIECE_BYTES;
                if is_small { PieceRows::Small(part) } else { PieceRows::Large(part) }
            }
        }
    }
}
