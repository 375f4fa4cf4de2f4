//! A table's spells, as rows that are saved with it.
//!
//! A spell is a row that is inserted when it starts and retracted when it ends. So it commits in the tick that moves
//! its key's rows, on as many copies, and is forgotten when that time is. The rows have no key: one worker has all.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt64Array};
use arrow::datatypes::{DataType, UInt64Type};
use trace::{Column, Read, Schema, Snapshot, Time, Updates};

use super::{HotKeys, Spell};
use crate::fault::Result;

/// A spell's place, start and number of pieces.
pub(crate) fn schema() -> Schema {
    Schema::new(Vec::new(), vec![Column::new(DataType::UInt64, false); 3]).expect("numbers can be stored")
}

/// The updates for the spells that start or end at `time`.
pub(crate) fn changes(hot: &HotKeys, time: Time) -> Updates {
    let spells = Vec::from_iter(hot.spells.iter().filter(|spell| spell.from == time || spell.until == time));
    let column =
        |of: fn(&Spell) -> u64| -> ArrayRef { Arc::new(UInt64Array::from_iter_values(spells.iter().copied().map(of))) };
    let columns =
        vec![column(|spell| spell.place), column(|spell| spell.from.0), column(|spell| spell.piece_bits.into())];
    Updates::new(columns, time, Vec::from_iter(spells.iter().map(|spell| if spell.from == time { 1 } else { -1 })))
}

/// The spells that decide where rows are from the record's `since` to `time`.
pub(crate) fn read(record: &Snapshot, time: Time) -> Result<HotKeys> {
    let mut ends = BTreeMap::new();
    for updates in record.read(Read::history(record.since().min(time), time)) {
        let updates = updates?;
        let number = |column: usize, row| updates.columns[column].as_primitive::<UInt64Type>().value(row);
        for (row, &diff) in updates.diffs.iter().enumerate() {
            let until = ends.entry([0, 1, 2].map(|column| number(column, row))).or_insert(Time::MAX);
            if diff < 0 {
                *until = updates.times.get(row);
            }
        }
    }
    let spell =
        |([place, from, bits], until): ([u64; 3], _)| Spell { place, from: Time(from), until, piece_bits: bits as u8 };
    Ok(HotKeys { spells: ends.into_iter().map(spell).collect() })
}
