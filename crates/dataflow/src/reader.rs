//! What a reader takes from a worker: an immutable picture of one arrangement, usable on any thread.
//!
//! Rows on which an expression failed are counted beside the arrangement that they were meant for. A
//! time at which any arrangement upstream has one must be answered with that error. All error rows
//! are at [`error_key_hash`], so only its owner need be asked.

mod pieces;

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, Int32Array, StringArray};
use arrow::datatypes::DataType;
use repr::{HashRange, StagedSpan, StagedSpans, Time};
use trace::{Column, Read, Schema, Snapshot, Updates};

use crate::failing_row::{self, FailingRow, StoredColumn};
use crate::fault::Result;
use crate::hot::{HotKeys, Rows};
use crate::linear::hash_rows;
pub use pieces::{Piece, PieceRows};

/// Messages can quote values.
pub(crate) const MESSAGE_BYTES: usize = 400;

/// This worker's shards of one arrangement.
#[derive(Clone, Debug)]
pub struct Reader {
    pub(crate) rows: Rows,
    /// The earliest time that can be read.
    pub since: Time,
    /// The latest time that can be read. It may not be committed yet, and lags while the view lags.
    pub frontier: Time,
    pub(crate) errors: Vec<Errors>,
    pub(crate) failure: Option<String>,
    /// Whether it can have changes between two ticks. See [`Reader::at_ticks`].
    pub follows_the_clock: bool,
}

/// One arrangement's error rows, with their history.
#[derive(Clone, Debug)]
pub(crate) struct Errors {
    pub rows: Snapshot,
    pub latest: LatestError,
}

/// The message of an error row that is left after all the updates to a spine, once a reader has looked for one. Those
/// that were put right may be retained in their millions, so readers share this until the spine is next changed.
pub(crate) type LatestError = Arc<OnceLock<Option<String>>>;

impl Errors {
    pub fn is_empty(&self) -> bool {
        self.rows.stored_updates(&Read::all()) == 0
    }

    fn first(&self, read: Read) -> Option<String> {
        self.rows.read(read).find_map(|found| match found {
            Ok(errors) => errors.columns[0]
                .as_string::<i32>()
                .iter()
                .flatten()
                .find(|message| *message != failing_row::MARK)
                .map(str::to_owned),
            Err(error) => Some(error.to_string()),
        })
    }

    fn at(&self, time: Time) -> Option<String> {
        let find = || self.first(Read::contents(time));
        let has_later_updates = self.rows.stored_updates(&Read::net_changes(time, Time::MAX)) > 0;
        if has_later_updates { find() } else { self.latest.get_or_init(find).clone() }
    }
}

/// A key that is spread over all workers.
#[derive(Clone, Debug)]
pub struct HotKey {
    /// One row each.
    pub columns: Vec<ArrayRef>,
    /// About how many, on all workers together.
    pub stored_updates: usize,
}

impl Reader {
    /// The same reader, but each change later than `after`, to rows or to errors, is at the next of `ticks`.
    ///
    /// A view of the clock that keeps up changes only at ticks. One that catches up knows no ticks, and changes whenever a row
    /// falls due. Read this way, both have the same changes.
    pub fn at_ticks(mut self, after: Time, ticks: &[Time]) -> Reader {
        let starts = [after].into_iter().chain(ticks.iter().copied());
        let spans = StagedSpans::from_iter(starts.zip(ticks).map(|(after, &until)| StagedSpan { after, until }));
        let rows = [&mut self.rows.home].into_iter().chain(&mut self.rows.spread);
        let errors = self.errors.iter_mut().map(|errors| &mut errors.rows);
        rows.chain(errors).for_each(|spine| spine.set_staged(spans.clone()));
        self
    }

    /// The updates that `read` asks for. At any one time a row is on one worker, and is given once.
    pub fn read(&self, read: Read) -> impl Iterator<Item = trace::Result<Updates>> + use<> {
        self.rows.read(read)
    }

    /// About how many updates `read` would go through, found without reading any.
    pub fn stored_updates(&self, read: &Read) -> usize {
        self.spines().map(|spine| spine.stored_updates(read)).sum()
    }

    /// Those of them that are under `count` keys. A hot key's are on every worker.
    pub fn probe(
        &self,
        keys: &[ArrayRef],
        count: usize,
        read: Read,
    ) -> trace::Result<impl Iterator<Item = trace::Result<Updates>> + use<>> {
        self.rows.probe(keys, count, read)
    }

    /// Its rows as they are stored. Those of hot keys are apart, with a salt after their keys.
    pub fn spines(&self) -> impl Iterator<Item = &Snapshot> {
        self.rows.spread.iter().chain([&self.rows.home])
    }

    /// See [`Snapshot::probe_one`]. The key must not be hot.
    pub fn probe_one(&self, key: &[ArrayRef], key_hash: u64, time: Time, columns: &[usize]) -> Option<Updates> {
        self.rows.home.probe_one(key, key_hash, time, columns)
    }

    /// See [`Snapshot::widest_row_bytes`].
    pub fn widest_row_bytes(&self) -> usize {
        self.spines().map(Snapshot::widest_row_bytes).max().unwrap_or(0)
    }

    /// See [`Snapshot::estimate_probe`]. The keys must not be hot.
    pub fn estimate_probe(
        &self,
        key_hashes: &[u64],
        bounds: &trace::KeyBounds,
        own_row_bytes: usize,
        reads: &mut trace::ProbeEstimate,
    ) -> usize {
        self.rows.home.estimate_probe(key_hashes, bounds, own_row_bytes, reads)
    }

    /// Whether a probe of keys that are not hot would need no disk. `key_hashes` are distinct and in order.
    pub fn is_resident_at(&self, key_hashes: &[u64]) -> bool {
        self.rows.home.is_resident_at(key_hashes)
    }

    /// The keys that are spread at some time from `first` to `last`. Workers' answers can be put together
    /// only if they give the same.
    pub fn hot_keys(&self, first: Time, last: Time) -> HotKeys {
        self.rows.hot.between(first, last).seen_from(first)
    }

    pub fn schema(&self) -> &Schema {
        self.rows.home.schema()
    }

    /// The `most` largest of the keys that are spread now, as far as this worker's salts tell.
    pub fn largest_keys(&self, most: usize) -> Vec<HotKey> {
        let weigh = |home| (self.rows.spread_updates(home, &Read::all()), home);
        let mut homes = Vec::from_iter(self.rows.hot.current().map(weigh));
        homes.sort_unstable_by(|a, b| b.cmp(a));
        let name = |(stored_updates, home)| {
            let read = Read::all().project(Vec::from_iter(0..self.schema().key().len()));
            let mut rows = self.rows.read_keys(&HashRange::new(home, home).into(), read);
            let row = rows.find_map(|rows| rows.ok().filter(|rows| !rows.is_empty()))?.slice(0, 1);
            Some(HotKey { columns: row.columns, stored_updates })
        };
        homes.into_iter().take(most).filter_map(name).collect()
    }

    /// Why the arrangement, or one upstream of it, has been emptied. Its rows then mean nothing.
    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    /// Whether this worker stores any error row for it or upstream, present or past. If so, `error_at` may take long.
    pub fn has_had_errors(&self) -> bool {
        self.errors.iter().any(|errors| !errors.is_empty())
    }

    /// The message of an error row that is present at `time`, here or upstream, if this worker has one.
    pub fn error_at(&self, time: Time) -> Option<String> {
        if self.failure.is_some() {
            return self.failure.clone();
        }
        self.errors.iter().find_map(|errors| errors.at(time))
    }

    /// One of the rows that have such an error, if one can be named. It reads all of them.
    pub fn failing_row_at(&self, time: Time) -> Option<FailingRow> {
        self.errors.iter().find_map(|errors| failing_row::find(&errors.rows, time))
    }

    /// The message of one that comes or goes in `(after, through]`.
    pub fn error_between(&self, after: Time, through: Time) -> Option<String> {
        self.errors.iter().find_map(|errors| errors.first(Read::changes(after, through)))
    }
}

/// The key hash of every error row.
pub fn error_key_hash() -> u64 {
    error_schema().key_hashes(&[], 1).expect("an empty key fits an empty key")[0]
}

/// An error row is a message and one quarter of a hash of its cause, and a failing row has all four. So its retraction
/// cancels its own error and not another's, and yet the rows that one worker must keep for a message are bounded.
pub(crate) fn error_schema() -> Schema {
    let values = vec![Column::new(DataType::Utf8, false), Column::new(DataType::Int32, false)];
    Schema::new(Vec::new(), values).expect("text and integers can be stored")
}

/// The error rows of the `failed` updates, each of which has a message, and their part in the [sample](failing_row).
pub(crate) fn error_rows(
    failed: &Updates,
    messages: Vec<String>,
    shown: &[(usize, Option<StoredColumn>)],
) -> Result<Updates> {
    let messages = messages.iter().map(|message| &message[..message.floor_char_boundary(MESSAGE_BYTES)]);
    let messages: ArrayRef = Arc::new(StringArray::from_iter_values(messages));
    let hashes = hash_rows(&failed.columns, failed.len())?;
    let quarters = [0, 1, 2, 3].map(|quarter: i32| {
        let causes = hashes.iter().map(|hash| quarter << 16 | i32::from((hash >> (16 * quarter)) as u16));
        let columns = vec![messages.clone(), Arc::new(Int32Array::from_iter_values(causes))];
        Updates::new(columns, failed.times.clone(), failed.diffs.clone())
    });
    let sample = failing_row::sample(failed, messages.as_string(), shown)?;
    Ok(Updates::concat(&[&quarters[..], &[sample]].concat())?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use arrow::datatypes::Int32Type;

    use super::*;

    #[test]
    fn readers_of_times_after_the_last_change_to_the_errors_share_one_search() {
        let failed = Updates::new(vec![Arc::new(Int32Array::from(vec![0]))], Time(5), vec![1]);
        let rows = error_rows(&failed, vec!["division by zero".into()], &[]).unwrap();
        let batch = trace::Batch::sort(&error_schema(), &[rows]).unwrap();
        let errors = Errors { rows: Snapshot::of(&error_schema(), [batch]), latest: LatestError::default() };
        assert_eq!(errors.at(Time(4)), None);
        assert_eq!(errors.latest.get(), None);
        assert!(errors.clone().at(Time(5)).is_some());
        assert_eq!(errors.latest.get(), Some(&Some("division by zero".to_owned())));
    }

    #[test]
    fn no_two_of_many_failing_rows_could_cancel_each_other() {
        let causes = |value| {
            let failed = Updates::new(vec![Arc::new(Int32Array::from(vec![value]))], Time::MIN, vec![1]);
            let errors = error_rows(&failed, vec!["division by zero".into()], &[]).unwrap();
            errors.columns[1].as_primitive::<Int32Type>().values()[..4].to_vec()
        };
        assert_eq!(BTreeSet::from_iter((0..20_000).map(causes)).len(), 20_000);
    }
}
