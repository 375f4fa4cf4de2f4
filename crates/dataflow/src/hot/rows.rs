//! Reads an arrangement's rows on one worker, whether they are at home or in pieces.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int32Array, UInt32Array};
use arrow::compute::take;
use trace::{Batch, PlaceSet, Read, Snapshot, Time, Updates};

use super::{HotKeys, Spell};

/// Both of an arrangement's spines. What they give has the arrangement's own columns, with no piece.
#[derive(Clone, Debug)]
pub(crate) struct Rows {
    pub home: Snapshot,
    /// `None` if no key has a spell.
    pub spread: Option<Snapshot>,
    pub hot: Arc<HotKeys>,
    /// The worker's places.
    pub owned: Arc<PlaceSet>,
}

type Item = trace::Result<Updates>;

impl Rows {
    pub fn read(&self, read: Read) -> impl Iterator<Item = Item> + use<> {
        self.home.read(read.clone()).chain(self.read_spread(read))
    }

    pub fn read_spread(&self, read: Read) -> impl Iterator<Item = Item> + use<> {
        self.spread.as_ref().map(|spread| spread.read(self.past_the_piece(read))).into_iter().flatten()
    }

    /// The rows of the keys whose homes are in `homes`.
    pub fn read_keys(&self, homes: &PlaceSet, read: Read) -> impl Iterator<Item = Item> + use<> {
        let spread = self.spread.as_ref().map(|spread| {
            let spells = self.hot.spells.iter().filter(|spell| homes.contains(spell.place));
            let pieces: PlaceSet = spells.flat_map(|spell| spell.piece_places(&self.owned)).collect();
            spread.read(self.past_the_piece(read.clone()).within(pieces.intersection(&read.places)))
        });
        // A piece of another key may have the same place as one of these.
        let (schema, homes) = (self.home.schema().clone(), homes.clone());
        let home = self.home.read(Read { places: homes.intersection(&read.places), ..read });
        home.chain(spread.into_iter().flatten().map(move |rows| {
            let rows = rows?;
            let places = schema.places(&rows.columns[..schema.key().len()], rows.len())?;
            rows.filter(&BooleanArray::from(Vec::from_iter(places.iter().map(|&place| homes.contains(place)))))
        }))
    }

    /// About how many updates `read` would go through on all workers, for the key that is spread from `home`. Its
    /// pieces are alike, so one of them is weighed.
    pub fn spread_updates(&self, home: u64, read: &Read) -> usize {
        let weigh = |(spread, spell): (&Snapshot, &Spell)| {
            let piece = spell.piece_places(&self.owned).next()?;
            Some(spread.stored_updates(&read.clone().within(piece)) * spell.pieces() as usize)
        };
        self.spread.as_ref().zip(self.hot.at(home).last()).and_then(weigh).unwrap_or(0)
    }

    /// The bytes in each of this worker's pieces of the key that is spread from `home`.
    pub fn piece_bytes(&self, home: u64) -> impl Iterator<Item = usize> {
        self.spread.as_ref().zip(self.hot.at(home).last()).into_iter().flat_map(|(spread, spell)| {
            let bytes = |piece| spread.batches(piece, Time::MAX).iter().map(Batch::size_bytes).sum::<usize>();
            spell.piece_places(&self.owned).map(bytes)
        })
    }

    /// The rows under each of `count` keys.
    pub fn probe(
        &self,
        keys: &[ArrayRef],
        count: usize,
        read: Read,
    ) -> trace::Result<impl Iterator<Item = Item> + use<>> {
        let mut probes = vec![self.home.probe(keys, count, read.clone())?];
        if let Some(spread) = &self.spread {
            let places = self.home.schema().places(keys, count)?;
            let pieces = |place| self.hot.at(place).iter().map(|spell| spell.pieces()).max().unwrap_or(0);
            let all =
                (0..).zip(places).flat_map(|(key, place)| (0..pieces(place)).map(move |piece| (key, piece as i32)));
            let (of_piece, pieces): (Vec<u32>, Vec<i32>) = all.unzip();
            let of_piece = UInt32Array::from(of_piece);
            let mut keys = keys.iter().map(|key| take(key, &of_piece, None)).collect::<Result<Vec<_>, _>>()?;
            keys.push(Arc::new(Int32Array::from(pieces)));
            probes.push(spread.probe(&keys, of_piece.len(), self.past_the_piece(read))?);
        }
        Ok(probes.into_iter().flatten().map(|matches| Ok(matches?.updates)))
    }

    /// The same read of the spread spine, whose piece column follows the key.
    fn past_the_piece(&self, read: Read) -> Read {
        let schema = self.home.schema();
        let columns = read.columns.clone().unwrap_or_else(|| Vec::from_iter(0..schema.columns().len()));
        read.project(Vec::from_iter(columns.iter().map(|&column| column + usize::from(column >= schema.key().len()))))
    }
}
