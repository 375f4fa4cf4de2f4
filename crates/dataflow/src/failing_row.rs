//! Names one of the rows that make a view fail, in bounded space however many there are.
//!
//! A failing row's description is cut into words, and each word is added to the count of one update among the errors. A hash chooses
//! the description's *cell* of such updates. Cells come in levels, each half as likely as the last, so some cell almost surely
//! holds just one description, and its checksum then fits. This is L0 sampling. It is linear, so a retraction takes its row out again.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, AsArray, Int32Array, StringArray};
use arrow::datatypes::Int32Type;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use repr::{ArrangementId, Time};
use serde::{Deserialize, Serialize};
use trace::{Read, Snapshot, Updates};
use xxhash_rust::xxh3::xxh3_64;

use crate::fault::Result;

/// The message of the sample's updates. No error has it.
pub(crate) const MARK: &str = "";
const MAX_FIELDS: usize = 8;
const MAX_TEXT_BYTES: usize = 36;
/// A description of the most and longest fields has fewer.
const WORDS_PER_CELL: i32 = 256;
/// Two failing rows share a cell, and so go unnamed, once in three times this. More rows do so far less often.
const CELLS_PER_LEVEL: i32 = 128;

/// An arrangement, and one of its columns.
pub type StoredColumn = (ArrangementId, usize);

/// What a view had of a row when it failed on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingRow {
    pub message: String,
    pub fields: Vec<FailingField>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingField {
    /// What it is a copy of, if that is known.
    pub origin: Option<StoredColumn>,
    /// Shortened, or `None` for NULL.
    pub text: Option<String>,
}

/// A hash of the message, and the fields.
type Description = (u32, Vec<FailingField>);

/// The updates that add the `failed` rows to the sample. It takes the first few of the columns that are `shown`.
pub(crate) fn sample(
    failed: &Updates,
    messages: &StringArray,
    shown: &[(usize, Option<StoredColumn>)],
) -> Result<Updates> {
    let mut shown = shown[..shown.len().min(MAX_FIELDS)].to_vec();
    shown.sort_unstable();
    let mut slots = Vec::new();
    let mut times = Vec::new();
    let mut diffs = Vec::new();
    for row in 0..failed.len() {
        let field = |&(column, origin): &(usize, _)| FailingField { origin, text: text(&failed.columns[column], row) };
        let description: Description = (hash(messages.value(row)), shown.iter().map(field).collect());
        let bytes = postcard::to_extend(&description, Vec::new()).expect("texts and integers serialise");
        let checksum = xxh3_64(&bytes);
        let cell =
            (checksum as u32).leading_zeros() as i32 * CELLS_PER_LEVEL + (checksum >> 40) as i32 % CELLS_PER_LEVEL;
        // The first word counts the rows, and a last byte fills the last word.
        let bytes = [&1_u16.to_le_bytes()[..], &checksum.to_le_bytes(), &bytes, &[0]].concat();
        // A larger count could overflow, so its row is not named.
        let Ok(count) = i32::try_from(failed.diffs[row]) else { continue };
        for (slot, word) in (cell * WORDS_PER_CELL..).zip(bytes.as_chunks().0) {
            slots.push(slot);
            times.push(failed.times.get(row).0);
            diffs.push(i64::from(count) * i64::from(u16::from_le_bytes(*word)));
        }
    }
    let marks = StringArray::from_iter_values(std::iter::repeat_n(MARK, slots.len()));
    Ok(Updates::new(vec![Arc::new(marks), Arc::new(Int32Array::from(slots))], times, diffs))
}

fn text(column: &dyn Array, row: usize) -> Option<String> {
    let options = FormatOptions::new().with_display_error(false).with_timestamp_format(Some("%F %T%.f"));
    let formatted = || ArrayFormatter::try_new(column, &options).and_then(|values| values.value(row).try_to_string());
    let text = column.is_valid(row).then(formatted)?.unwrap_or_else(|_| "?".to_owned());
    Some(if text.len() <= MAX_TEXT_BYTES {
        text
    } else {
        format!("{}...", &text[..text.floor_char_boundary(MAX_TEXT_BYTES)])
    })
}

fn hash(message: &str) -> u32 {
    xxh3_64(message.as_bytes()) as u32
}

/// One of the rows that have an error among `errors` at `time`, unless the sample has none by itself.
pub(crate) fn find(errors: &Snapshot, time: Time) -> Option<FailingRow> {
    let portions = || errors.read(Read::contents(time)).flatten();
    let mut cells = BTreeMap::<i32, Vec<i64>>::new();
    for portion in portions() {
        let slots = portion.columns[1].as_primitive::<Int32Type>().values().iter().zip(&portion.diffs);
        for ((slot, &sum), _) in
            slots.zip(portion.columns[0].as_string::<i32>()).filter(|(_, mark)| *mark == Some(MARK))
        {
            let cell = cells.entry(slot / WORDS_PER_CELL).or_insert_with(|| vec![0; WORDS_PER_CELL as usize]);
            cell[slot.rem_euclid(WORDS_PER_CELL) as usize] = sum;
        }
    }
    let (message_hash, fields) = cells.values().find_map(|sums| only_description(sums))?;
    let message = portions().find_map(|portion| {
        let mut messages = portion.columns[0].as_string::<i32>().iter().flatten();
        messages.find(|message| hash(message) == message_hash).map(str::to_owned)
    });
    Some(FailingRow { message: message?, fields })
}

fn only_description(sums: &[i64]) -> Option<Description> {
    let words = sums.iter().map(|sum| Some(u16::try_from(sum.checked_div(sums[0])?).ok()?.to_le_bytes()));
    let bytes = words.skip(1).collect::<Option<Vec<_>>>()?.concat();
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (description, padding) = postcard::take_from_bytes(bytes).ok()?;
    (xxh3_64(&bytes[..bytes.len() - padding.len()]) == u64::from_le_bytes(*checksum)).then_some(description)
}
