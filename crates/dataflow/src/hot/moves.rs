//! Computes the updates that put rows where their keys' splits say.
//!
//! This is a join of rows with splits, and has a join's two terms: the span's new updates meet every
//! start and end up to its upper time, and the rows from before it meet those within it.

use std::sync::Arc;

use arrow::array::{BinaryArray, BooleanArray, Int32Array, StringArray, UInt32Array};
use arrow::datatypes::DataType;
use repr::{HashRanges, Time};
use trace::{Read, Schema, Times, Updates};

use super::{HotKeys, Rows, only};
use crate::fault::Result;
use crate::linear::hash_rows;
use crate::span::Span;

/// Broadcast rows are copied about this many at a time.
const COPIED_UPDATES: usize = 16_384;

/// One input row, arriving somewhere or leaving it.
#[derive(Clone, Copy)]
struct Stay {
    row: u32,
    time: Time,
    leaves: bool,
    /// Of its key, if the stay is in a salt.
    salts: u32,
}

/// Where `rows` go: at home, and in salts. Those that are not `new` are already where they belonged at
/// their own time.
fn stays(schema: &Schema, hot: &HotKeys, rows: &Updates, new: bool, upper: Time) -> Result<(Vec<Stay>, Vec<Stay>)> {
    let (mut home, mut spread) = (Vec::with_capacity(rows.len()), Vec::new());
    for (row, key_hash) in (0..).zip(schema.key_hashes(&rows.columns[..schema.key().len()], rows.len())?) {
        let time = rows.times.get(row as usize);
        let mut starts_at_home = new;
        for split in hot.at(key_hash).iter().filter(|split| time < split.until && split.from <= upper) {
            let stay = |time, leaves| Stay { row, time, leaves, salts: split.salts() };
            if time < split.from {
                home.push(stay(split.from, true));
                spread.push(stay(split.from, false));
            } else if new {
                starts_at_home = false;
                spread.push(stay(time, false));
            }
            if split.until <= upper {
                spread.push(stay(split.until, true));
                home.push(stay(split.until, false));
            }
        }
        if starts_at_home {
            home.push(Stay { row, time, leaves: false, salts: 0 });
        }
    }
    Ok((home, spread))
}

fn updates_for(stays: &[Stay], rows: &Updates, span: Span) -> Result<Updates> {
    let is_all = stays.len() == rows.len() && (0..).zip(stays).all(|(row, stay)| stay.row == row);
    let taken = match is_all {
        true => rows.clone(),
        false => rows.take(&UInt32Array::from_iter_values(stays.iter().map(|stay| stay.row)))?,
    };
    if taken.diffs.contains(&i64::MIN) {
        return Err(trace::Error::Overflow.into());
    }
    let diffs = stays.iter().zip(taken.diffs.iter()).map(|(stay, &diff)| if stay.leaves { -diff } else { diff });
    let times = match span.is_instant() {
        true => Times::One(span.upper),
        false => Times::Each(stays.iter().map(|stay| stay.time.0).collect()),
    };
    Ok(Updates::new(taken.columns, times, Vec::from_iter(diffs)))
}

/// The same updates, each with a count that has an opposite. A table's rows must move whatever their counts are.
fn negatable(rows: Updates) -> trace::Result<Updates> {
    if !rows.diffs.contains(&i64::MIN) {
        return Ok(rows);
    }
    let least = BooleanArray::from(Vec::from_iter(rows.diffs.iter().map(|&diff| diff == i64::MIN)));
    let diffs = rows.diffs.iter().map(|&diff| if diff == i64::MIN { diff / 2 } else { diff }).collect();
    let halved = Updates { diffs, ..rows };
    Updates::concat(&[halved.filter(&least)?, halved])
}

fn place(schema: &Schema, hot: &HotKeys, rows: &Updates, new: bool, span: Span) -> Result<[Updates; 2]> {
    let (home, spread) = stays(schema, hot, rows, new, span.upper)?;
    let keys = schema.key().len();
    let mut salted = updates_for(&spread, rows, span)?;
    let hashes = hash_rows(&salted.columns[keys..], spread.len())?;
    let salts = spread.iter().zip(hashes).map(|(stay, hash)| (hash as u32 & (stay.salts - 1)).cast_signed());
    salted.columns.insert(keys, Arc::new(Int32Array::from_iter_values(salts)));
    Ok([updates_for(&home, rows, span)?, salted])
}

/// Divides an arrangement's new updates between its home spine and its spread spine.
pub(crate) fn place_new(schema: &Schema, hot: &HotKeys, rows: &Updates, span: Span) -> Result<[Updates; 2]> {
    place(schema, hot, rows, true, span)
}

/// The rows at `key_hashes` from before the span, of the keys that `hot` starts or stops spreading within it.
fn moving(
    rows: &Rows,
    hot: &HotKeys,
    span: Span,
    key_hashes: HashRanges,
) -> impl Iterator<Item = trace::Result<Updates>> + use<> {
    let moving = span.before().map(|before| {
        let splits = hot.splits.iter().filter(|split| split.moves_in(before.through, span.upper));
        rows.read_keys(
            &HashRanges::from_iter(splits.map(|split| only(split.key_hash))),
            Read { splits_counts: true, key_hashes, ..before },
        )
    });
    moving.into_iter().flatten().map(|rows| negatable(rows?))
}

/// The updates to an arrangement's home and spread spines that move its older rows at `key_hashes`.
pub(crate) fn own_moves(
    rows: &Rows,
    span: Span,
    key_hashes: HashRanges,
) -> impl Iterator<Item = Result<[Updates; 2]>> + use<> {
    let (schema, hot) = (rows.home.schema().clone(), rows.hot.clone());
    moving(rows, &hot, span, key_hashes).map(move |old| place(&schema, &hot, &old?, false, span))
}

/// The same updates, with empty texts and bytes in `columns`. Values of other types are short.
fn without_texts(mut rows: Updates, columns: &[usize]) -> Updates {
    let len = rows.len();
    for &column in columns {
        match rows.columns[column].data_type() {
            DataType::Utf8 => rows.columns[column] = Arc::new(StringArray::new_repeated("", len)),
            DataType::Binary => rows.columns[column] = Arc::new(BinaryArray::new_repeated([], len)),
            _ => {}
        }
    }
    rows
}

/// The updates that keep a copy of `rows` in every salt of the keys that another arrangement spreads.
/// Texts in the `unused` columns are left out.
pub(crate) fn broadcast_rows(
    rows: &Rows,
    unused: Vec<usize>,
    hosts: Arc<HotKeys>,
    span: Span,
) -> impl Iterator<Item = Result<Updates>> + use<> {
    let schema = rows.home.schema().clone();
    let keys = schema.key().len();
    let new = rows.read_keys(&hosts.homes(), span.changes()).map(|rows| (rows, true));
    let all = new.chain(moving(rows, &hosts, span, HashRanges::all()).map(|rows| (rows, false)));
    all.flat_map(move |(rows, new)| -> Box<dyn Iterator<Item = Result<Updates>> + Send> {
        let rows = rows.map(|rows| without_texts(rows, &unused));
        let found =
            rows.map_err(Into::into).and_then(|rows| Ok((stays(&schema, &hosts, &rows, new, span.upper)?.1, rows)));
        let (stays, rows) = match found {
            Ok(found) => found,
            Err(fault) => return Box::new(std::iter::once(Err(fault))),
        };
        let step = COPIED_UPDATES / stays.iter().map(|stay| stay.salts as usize).max().unwrap_or(1);
        Box::new((0..stays.len()).step_by(step).map(move |first| {
            let copies =
                stays[first..].iter().take(step).flat_map(|&stay| (0..stay.salts as i32).map(move |salt| (stay, salt)));
            let (copies, salts): (Vec<Stay>, Vec<i32>) = copies.unzip();
            let mut copies = updates_for(&copies, &rows, span)?;
            copies.columns.insert(keys, Arc::new(Int32Array::from(salts)));
            Ok(copies)
        }))
    })
}
