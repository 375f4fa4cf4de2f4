//! Rows shaped like Larchmont's parcels, each a function of its id and version.

use arrow::array::*;
use arrow::datatypes::*;
use rand::prelude::*;
use repr::Time;
use std::sync::Arc;
use trace::{Column, Schema, Updates};

/// One update: a parcel's id, its version, and a count.
pub type Change = (u64, u8, i64);

/// The columns of an index by route: route, parcel, customer, depot, promise.
pub const BY_ROUTE: [usize; 5] = [3, 0, 1, 2, 7];

#[derive(Clone, Copy)]
pub struct Parcels {
    pub routes: u64,
    /// Text for the parcel, depot and status, decimals for money, and some NULLs.
    pub text: bool,
    /// So many more columns of text, which no correction changes.
    pub notes: usize,
    /// What each of those has beyond its 5 to 30 bytes.
    pub longer_by: usize,
}

fn draw(seed: u64, column: u64, below: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&seed.to_le_bytes(), column) % below
}

impl Parcels {
    pub fn updates(self, changes: &[Change], time: Time) -> Updates {
        let fixed = |column, below| changes.iter().map(move |&(id, ..)| draw(id, column, below));
        let corrected = |column, below| {
            changes.iter().map(move |&(id, version, _)| draw(id << 8 | u64::from(version), column, below))
        };
        let int = |values: &mut dyn Iterator<Item = u64>| {
            Arc::new(Int32Array::from_iter_values(values.map(|n| n as i32))) as ArrayRef
        };
        let big = |values: &mut dyn Iterator<Item = u64>| {
            Arc::new(Int64Array::from_iter_values(values.map(|n| n as i64))) as ArrayRef
        };
        let mut columns = vec![
            big(&mut changes.iter().map(|change| change.0)),
            int(&mut fixed(1, 78_000)),
            int(&mut corrected(2, 400)),
            int(&mut corrected(3, self.routes)),
            Arc::new(Int16Array::from_iter_values(corrected(4, 5).map(|n| n as i16))),
            int(&mut fixed(5, 30_000)),
            big(&mut fixed(6, 20_000)),
            big(&mut fixed(7, 400_000).map(|n| 1_800_000_000 + n)),
        ];
        if self.text {
            const STATUSES: [&str; 5] = ["accepted", "at depot", "in transit", "out for delivery", "delivered"];
            columns[0] = Arc::new(StringArray::from_iter_values(changes.iter().map(|(id, ..)| format!("LM{id:011}"))));
            columns[2] = Arc::new(StringArray::from_iter_values(corrected(2, 400).map(|n| format!("depot-{n}"))));
            columns[4] = Arc::new(StringArray::from_iter_values(corrected(4, 5).map(|n| STATUSES[n as usize])));
            columns[5] = Arc::new(Int32Array::from_iter(fixed(5, 30_000).map(|n| (n % 20 != 0).then_some(n as i32))));
            columns[6] = Arc::new(PrimitiveArray::<Decimal128Type>::from_iter_values(fixed(6, 20_000).map(i128::from)));
        }
        for note in 0..self.notes {
            let len = |n: u64| 5 + note * 7 % 24 + n as usize % 3 + self.longer_by;
            let text = |n: u64| format!("{n:015x}").repeat(len(n).div_ceil(15))[..len(n)].to_owned();
            columns.push(Arc::new(StringArray::from_iter_values(fixed(8 + note as u64, 1 << 60).map(text))));
        }
        Updates::new(columns, time, Vec::from_iter(changes.iter().map(|change| change.2)))
    }

    /// The schema of `columns`, of which the first is the key.
    pub fn schema(self, columns: &[usize]) -> Schema {
        let all = self.updates(&[], Time::MIN).columns;
        let mut key =
            Vec::from_iter(columns.iter().map(|&i| Column::new(all[i].data_type().clone(), self.text && i == 5)));
        let value = key.split_off(1);
        Schema::new(key, value).unwrap()
    }
}

pub fn project(updates: &Updates, columns: &[usize]) -> Updates {
    Updates { columns: columns.iter().map(|&i| updates.columns[i].clone()).collect(), ..updates.clone() }
}

/// The stream of changes: of 100 updates, 14 inserts, 14 deletes and 36 corrections, mostly of recent parcels.
pub struct Stream {
    /// Each parcel's version, or none once it is deleted.
    versions: Vec<Option<u8>>,
    rng: StdRng,
}

impl Stream {
    pub fn new() -> Self {
        Self { versions: Vec::new(), rng: StdRng::seed_from_u64(1) }
    }

    pub fn insert(&mut self) -> Change {
        self.versions.push(Some(0));
        (self.versions.len() as u64 - 1, 0, 1)
    }

    pub fn tick(&mut self, updates: usize) -> Vec<Change> {
        let mut changes = Vec::new();
        while changes.len() < updates {
            let (event, len) = (self.rng.random_range(0..64), self.versions.len());
            if event < 14 {
                changes.push(self.insert());
                continue;
            }
            let (id, version) = loop {
                let among = if self.rng.random_ratio(4, 5) { len / 10 } else { len };
                let id = len - 1 - self.rng.random_range(0..among);
                if let Some(version) = self.versions[id] {
                    break (id, version);
                }
            };
            self.versions[id] = (event >= 28).then(|| version.wrapping_add(1));
            changes.push((id as u64, version, -1));
            changes.extend(self.versions[id].map(|version| (id as u64, version, 1)));
        }
        changes
    }
}
