//! What a reader takes from a worker: an immutable picture of one arrangement, usable on any thread.
//!
//! Rows on which an expression failed are counted beside the arrangement that they were meant for. A
//! time at which any arrangement upstream has one must be answered with that error. All error rows
//! are at [`error_place`], so only its owner need be asked.

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use trace::{Column, Read, Schema, Snapshot, Time};

/// This worker's shards of one arrangement.
#[derive(Clone, Debug)]
pub struct Reader {
    pub rows: Snapshot,
    /// The earliest time that can be read.
    pub since: Time,
    /// The latest time that can be read. It may not be committed yet, and lags while the view trails.
    pub frontier: Time,
    pub(crate) errors: Vec<Snapshot>,
}

impl Reader {
    /// The message of an error row that is present at `time`, here or upstream, if this worker has one.
    pub fn error_at(&self, time: Time) -> Option<String> {
        self.errors.iter().flat_map(|errors| errors.read(Read::contents(time))).find_map(|found| match found {
            Ok(errors) => errors.columns[0].as_string::<i32>().iter().flatten().next().map(str::to_owned),
            Err(error) => Some(error.to_string()),
        })
    }
}

/// The place of every error row.
pub fn error_place() -> u64 {
    error_schema().places(&[], 1).expect("an empty key fits an empty key")[0]
}

/// An error row is a message and a hash of its cause, so that a failing row's retraction cancels its
/// own error and not another's.
pub(crate) fn error_schema() -> Schema {
    let values = vec![Column::new(DataType::Utf8, false), Column::new(DataType::Int32, false)];
    Schema::new(Vec::new(), values).expect("text and integers can be stored")
}
