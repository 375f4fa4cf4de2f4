//! A table's splits, as rows that are saved with it.
//!
//! A split is a row that is inserted when it starts and retracted when it ends. So it commits in the tick that moves
//! its key's rows, on as many copies, and is forgotten when that time is. The rows have no key: one worker has all.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt64Array};
use arrow::datatypes::{DataType, UInt64Type};
use repr::Time;
use trace::{Column, Read, Schema, Snapshot, Updates};

use super::{HotKeys, Split};
use crate::fault::Result;

/// A split's key hash, start and number of salts.
pub(crate) fn schema() -> Schema {
    Schema::new(Vec::new(), vec![Column::new(DataType::UInt64, false); 3]).expect("numbers can be stored")
}

/// The updates for the splits that start or end at `time`.
pub(crate) fn changes(hot: &HotKeys, time: Time) -> Updates {
    let splits = Vec::from_iter(hot.splits.iter().filter(|split| split.from == time || split.until == time));
    let column =
        |of: fn(&Split) -> u64| -> ArrayRef { Arc::new(UInt64Array::from_iter_values(splits.iter().copied().map(of))) };
    let columns =
        vec![column(|split| split.key_hash), column(|split| split.from.0), column(|split| split.salt_bits.into())];
    Updates::new(columns, time, Vec::from_iter(splits.iter().map(|split| if split.from == time { 1 } else { -1 })))
}

/// The splits that decide where rows are from the record's `since` to `time`.
pub(crate) fn read(record: &Snapshot, time: Time) -> Result<HotKeys> {
    let mut ends = BTreeMap::new();
    for updates in record.read(Read::history(record.since(), time)) {
        let updates = updates?;
        let number = |column: usize, row| updates.columns[column].as_primitive::<UInt64Type>().value(row);
        for (row, &diff) in updates.diffs.iter().enumerate() {
            let until = ends.entry([0, 1, 2].map(|column| number(column, row))).or_insert(Time::MAX);
            if diff < 0 {
                *until = updates.times.get(row);
            }
        }
    }
    let split = |([key_hash, from, bits], until): ([u64; 3], _)| Split {
        key_hash,
        from: Time(from),
        until,
        salt_bits: bits as u8,
    };
    Ok(HotKeys { splits: ends.into_iter().map(split).collect() })
}
