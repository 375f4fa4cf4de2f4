//! Reads an arrangement's rows on one worker, whether they are at home or in salts.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int32Array, UInt32Array};
use arrow::compute::take;
use repr::{HashRanges, Time};
use trace::{Batch, Read, Snapshot, Updates};

use super::{HotKeys, Split};

/// Both of an arrangement's spines. What they give has the arrangement's own columns, with no salt.
#[derive(Clone, Debug)]
pub(crate) struct Rows {
    pub home: Snapshot,
    /// `None` if no key has a split.
    pub spread: Option<Snapshot>,
    pub hot: Arc<HotKeys>,
    /// The worker's key hashes.
    pub owned: Arc<HashRanges>,
}

type Item = trace::Result<Updates>;

impl Rows {
    pub fn read(&self, read: Read) -> impl Iterator<Item = Item> + use<> {
        self.home.read(read.clone()).chain(self.read_spread(read))
    }

    pub fn read_spread(&self, read: Read) -> impl Iterator<Item = Item> + use<> {
        self.spread.as_ref().map(|spread| spread.read(self.past_the_salt(read))).into_iter().flatten()
    }

    /// The rows of the keys whose homes are in `homes`.
    pub fn read_keys(&self, homes: &HashRanges, read: Read) -> impl Iterator<Item = Item> + use<> {
        let spread = self.spread.as_ref().map(|spread| {
            let splits = self.hot.splits.iter().filter(|split| homes.contains(split.key_hash));
            let salts: HashRanges = splits.flat_map(|split| split.salted_hashes(&self.owned)).collect();
            spread.read(self.past_the_salt(read.clone()).within(salts.intersection(&read.key_hashes)))
        });
        // A salt of another key may have the same key hash as one of these.
        let (schema, homes) = (self.home.schema().clone(), homes.clone());
        let home = self.home.read(Read { key_hashes: homes.intersection(&read.key_hashes), ..read });
        home.chain(spread.into_iter().flatten().map(move |rows| {
            let rows = rows?;
            let key_hashes = schema.key_hashes(&rows.columns[..schema.key().len()], rows.len())?;
            rows.filter(&BooleanArray::from(Vec::from_iter(
                key_hashes.iter().map(|&key_hash| homes.contains(key_hash)),
            )))
        }))
    }

    /// About how many updates `read` would go through on all workers, for the key that is spread from `home`. Its
    /// salts are alike, so one of them is weighed.
    pub fn spread_updates(&self, home: u64, read: &Read) -> usize {
        let weigh = |(spread, split): (&Snapshot, &Split)| {
            let salt = split.salted_hashes(&self.owned).next()?;
            Some(spread.stored_updates(&read.clone().within(salt)) * split.salts() as usize)
        };
        self.spread.as_ref().zip(self.hot.at(home).last()).and_then(weigh).unwrap_or(0)
    }

    /// About how many bytes that key has on all workers. One that has none of its salts can't tell.
    pub fn spread_bytes(&self, home: u64) -> usize {
        let salts = self.hot.at(home).last().map_or(0, |split| split.salts() as usize);
        self.salt_bytes(home).next().unwrap_or(0) * salts
    }

    /// The bytes in each of this worker's salts of the key that is spread from `home`.
    pub fn salt_bytes(&self, home: u64) -> impl Iterator<Item = usize> {
        self.spread.as_ref().zip(self.hot.at(home).last()).into_iter().flat_map(|(spread, split)| {
            let bytes = |salt| spread.batches(salt, Time::MAX).iter().map(Batch::size_bytes).sum::<usize>();
            split.salted_hashes(&self.owned).map(bytes)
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
            let key_hashes = self.home.schema().key_hashes(keys, count)?;
            let salts = |key_hash| self.hot.at(key_hash).iter().map(|split| split.salts()).max().unwrap_or(0);
            let all = (0..)
                .zip(key_hashes)
                .flat_map(|(key, key_hash)| (0..salts(key_hash)).map(move |salt| (key, salt as i32)));
            let (of_salt, salts): (Vec<u32>, Vec<i32>) = all.unzip();
            let of_salt = UInt32Array::from(of_salt);
            let mut keys = keys.iter().map(|key| take(key, &of_salt, None)).collect::<Result<Vec<_>, _>>()?;
            keys.push(Arc::new(Int32Array::from(salts)));
            probes.push(spread.probe(&keys, of_salt.len(), self.past_the_salt(read))?);
        }
        Ok(probes.into_iter().flatten().map(|matches| Ok(matches?.updates)))
    }

    /// The same read of the spread spine, whose salt column follows the key.
    fn past_the_salt(&self, read: Read) -> Read {
        let schema = self.home.schema();
        let columns = read.columns.clone().unwrap_or_else(|| Vec::from_iter(0..schema.columns().len()));
        read.project(Vec::from_iter(columns.iter().map(|&column| column + usize::from(column >= schema.key().len()))))
    }
}
