//! Random updates of any schema, and a plain map that says what reading them must give.

use arrow::array::*;
use arrow::compute::take;
use arrow::datatypes::*;
use arrow::row::{RowConverter, SortField};
use rand::prelude::*;
use repr::Time;
use std::collections::BTreeMap;
use std::sync::Arc;
use trace::{Column, Read, Schema, Times, Updates};

/// A row's key hash, and its key and value in Arrow's row format.
pub type Row = (u64, Vec<u8>, Vec<u8>);
pub type Map = BTreeMap<(Row, Time), i64>;

pub const TYPES: [DataType; 13] = [
    DataType::Boolean,
    DataType::Int16,
    DataType::Int32,
    DataType::Int64,
    DataType::UInt64,
    DataType::Float64,
    DataType::Date32,
    DataType::Timestamp(TimeUnit::Microsecond, None),
    DataType::Interval(IntervalUnit::MonthDayNano),
    DataType::Decimal128(38, 2),
    DataType::Decimal256(76, 0),
    DataType::Utf8,
    DataType::Binary,
];

/// Draws rows from a fixed set, so that they meet and cancel.
pub struct Source {
    pub schema: Schema,
    pub rng: StdRng,
    rows: Vec<ArrayRef>,
    distinct: u32,
}

impl Source {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut columns = |most: usize| {
            let column = |rng: &mut StdRng| Column::new(TYPES.choose(rng).unwrap().clone(), rng.random());
            Vec::from_iter((0..rng.random_range(0..=most)).map(|_| column(&mut rng)))
        };
        let (key, value) = (columns(2), columns(3));
        let schema = if seed.is_multiple_of(5) { Schema::with_salt(key, value) } else { Schema::new(key, value) };
        let distinct = *[3, 200, 20_000].choose(&mut rng).unwrap();
        Self::of(schema.unwrap(), rng, distinct)
    }

    pub fn of(schema: Schema, mut rng: StdRng, distinct: u32) -> Self {
        let column = |column: &Column| {
            let values = *[1, 5, 30, distinct, distinct].choose(&mut rng).unwrap();
            let pool = random_array(&column.data_type, values as usize, &mut rng);
            let pick = |_| Some(rng.random_range(0..values)).filter(|_| !column.nullable || rng.random_ratio(7, 8));
            take(&pool, &UInt32Array::from_iter((0..distinct).map(pick)), None).unwrap()
        };
        let rows = schema.columns().iter().map(column).collect();
        Self { schema, rng, rows, distinct }
    }

    /// Wide rows in a few versions for each key. Most columns are the same in all of them, and some in nearly all.
    pub fn corrected(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let key = Column::new([DataType::Int64, DataType::Utf8][seed as usize % 2].clone(), false);
        let value = Vec::from_iter((0..20).map(|_| Column::new(TYPES.choose(&mut rng).unwrap().clone(), rng.random())));
        let schema = Schema::new(vec![key], value).unwrap();
        let keys = *[20, 2000].choose(&mut rng).unwrap();
        let of_keys = Self::of(schema.clone(), StdRng::seed_from_u64(seed), keys).rows;
        let ids = arrow::compute::cast(&Int64Array::from_iter_values(0..keys.into()), &schema.key()[0].data_type);
        let distinct = 3 * keys;
        let mut with_versions = |column: &ArrayRef, corrected_share: f64| {
            let pick = |row| if rng.random_bool(corrected_share) { rng.random_range(0..keys) } else { row / 3 };
            take(column, &UInt32Array::from_iter_values((0..distinct).map(pick)), None).unwrap()
        };
        let mut rows = vec![with_versions(&ids.unwrap(), 0.0)];
        let shares = [0.0, 0.0, 0.5, 0.0, 0.0, 0.0003, 0.0, 0.0, 0.0, 0.0].into_iter().cycle();
        rows.extend(of_keys[1..].iter().zip(shares).map(|(column, share)| with_versions(column, share)));
        Self { schema, rng, rows, distinct }
    }

    /// `len` updates at times from `first` to `last`.
    pub fn updates(&mut self, len: usize, first: u64, last: u64) -> Updates {
        let picks = UInt32Array::from_iter_values((0..len).map(|_| self.rng.random_range(0..self.distinct)));
        let columns = self.rows.iter().map(|column| take(column, &picks, None).unwrap()).collect();
        let times = Vec::from_iter((0..len).map(|_| self.rng.random_range(first..=last)));
        let times = if first == last { Times::One(Time(first)) } else { times.into() };
        Updates::new(
            columns,
            times,
            Vec::from_iter((0..len).map(|_| *[-2, -1, -1, 0, 1, 1, 1].choose(&mut self.rng).unwrap())),
        )
    }
}

fn random_array(data_type: &DataType, len: usize, rng: &mut StdRng) -> ArrayRef {
    let narrowing = *[0, 64, 100, 118].choose(rng).unwrap();
    let numbers = Vec::from_iter((0..len).map(|_| match rng.random_range(0..40) {
        0 if narrowing == 0 => *[i128::MIN, i128::MAX, i64::MIN.into(), i64::MAX.into(), -1].choose(rng).unwrap(),
        1 => 0,
        _ => rng.random::<i128>() >> narrowing,
    }));
    let text = |number: &i128| match number & 7 {
        0 => "\0".repeat((number >> 3 & 31) as usize),
        1 => format!("sixteen bytes ..{}", number >> 3),
        2 if narrowing == 0 => format!("é{number}").repeat(8),
        3 if narrowing == 64 => format!("{:>1$}", number >> 11, (number >> 3 & 255) as usize),
        _ => format!("{}", number >> 3),
    };
    let numbers = numbers.iter();
    match data_type {
        DataType::Boolean => Arc::new(BooleanArray::from_iter(numbers.map(|n| Some(n & 1 == 1)))),
        DataType::Int16 => Arc::new(Int16Array::from_iter_values(numbers.map(|&n| n as i16))),
        DataType::Int32 => Arc::new(Int32Array::from_iter_values(numbers.map(|&n| n as i32))),
        DataType::Int64 => Arc::new(Int64Array::from_iter_values(numbers.map(|&n| n as i64))),
        DataType::UInt64 => Arc::new(UInt64Array::from_iter_values(numbers.map(|&n| n as u64))),
        DataType::Float64 => Arc::new(Float64Array::from_iter_values(numbers.map(|&n| n as f64 / 8.0))),
        DataType::Date32 => Arc::new(Date32Array::from_iter_values(numbers.map(|&n| n as i32))),
        DataType::Timestamp(..) => Arc::new(TimestampMicrosecondArray::from_iter_values(numbers.map(|&n| n as i64))),
        DataType::Interval(_) => Arc::new(IntervalMonthDayNanoArray::from_iter_values(
            numbers.map(|&n| IntervalMonthDayNano::new((n >> 96) as i32, (n >> 64) as i32, n as i64)),
        )),
        DataType::Decimal128(..) => {
            Arc::new(Decimal128Array::from_iter_values(numbers.copied()).with_data_type(data_type.clone()))
        }
        DataType::Decimal256(..) => {
            let wide = numbers.map(|&n| i256::from_parts(n as u128, n >> (narrowing / 2 + 1)));
            Arc::new(Decimal256Array::from_iter_values(wide).with_data_type(data_type.clone()))
        }
        DataType::Utf8 => Arc::new(StringArray::from_iter_values(numbers.map(text))),
        _ => Arc::new(BinaryArray::from_iter_values(numbers.map(text))),
    }
}

/// Each row of `columns` as bytes that are equal when the rows are.
pub fn encode(columns: &[ArrayRef], len: usize) -> Vec<Vec<u8>> {
    if columns.is_empty() {
        return vec![Vec::new(); len];
    }
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
    RowConverter::new(fields).unwrap().convert_columns(columns).unwrap().iter().map(|row| row.data().to_vec()).collect()
}

pub fn list(schema: &Schema, updates: &Updates) -> Vec<((Row, Time), i64)> {
    let (key, value) = updates.columns.split_at(schema.key().len());
    let key_hashes = schema.key_hashes(key, updates.len()).unwrap();
    let rows = key_hashes.into_iter().zip(encode(key, updates.len())).zip(encode(value, updates.len()));
    rows.enumerate()
        .map(|(i, ((key_hash, key), value))| (((key_hash, key, value), updates.times.get(i)), updates.diffs[i]))
        .collect()
}

pub fn add(map: &mut Map, updates: impl IntoIterator<Item = ((Row, Time), i64)>) {
    updates.into_iter().for_each(|(at, diff)| *map.entry(at).or_default() += diff);
    map.retain(|_, diff| *diff != 0);
}

pub fn expected(map: &Map, read: &Read) -> Map {
    let is_asked = |key_hash: u64, time: Time| {
        read.after.is_none_or(|after| after < time) && time <= read.through && read.key_hashes.contains(key_hash)
    };
    let asked = map.iter().filter(|((row, time), _)| is_asked(row.0, *time));
    let mut answer = Map::new();
    add(&mut answer, asked.map(|((row, time), diff)| ((row.clone(), read.floor.max(*time)), *diff)));
    answer
}

/// What a cursor gives, which must be consolidated, by key hash, with each key together and each row's times rising.
pub fn observed(schema: &Schema, items: impl Iterator<Item = trace::Result<Updates>>) -> Map {
    let all = Vec::from_iter(items.flat_map(|updates| list(schema, &updates.unwrap())));
    assert!(all.is_sorted_by_key(|((row, _), _)| row.0), "places are out of order");
    let stretches = |same: fn(&Row, &Row) -> bool| all.chunk_by(|a, b| same(&a.0.0, &b.0.0)).count();
    let map = Map::from_iter(all.iter().cloned());
    let sorted = Vec::from_iter(map.keys().map(|(row, _)| row));
    assert_eq!(map.len(), all.len(), "a row is listed twice at one time");
    assert_eq!(stretches(|a, b| a.1 == b.1), sorted.chunk_by(|a, b| a.1 == b.1).count(), "a key is in pieces");
    assert_eq!(stretches(|a, b| a == b), sorted.chunk_by(|a, b| a == b).count(), "a row is in pieces");
    assert!(all.windows(2).all(|pair| pair[0].0.0 != pair[1].0.0 || pair[0].0.1 < pair[1].0.1), "times fall");
    map
}
