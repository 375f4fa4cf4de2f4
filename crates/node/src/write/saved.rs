//! The record of each producer's last saved batches.
//!
//! It is a table like any other, keyed by the producer's name. A batch's row commits in the batch's own tick and is
//! kept on the same copies, so the record and the data can never disagree. A batch's second hash is a second row.
//!
//! The table also has *counters*, which are rows with counts above one. They are no producers, and no list has them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray, UInt64Array};
use arrow::datatypes::{DataType, UInt64Type};
use dataflow::{Input, Plan, Reader};
use repr::{ArrangementId, Time};
use serde::{Deserialize, Serialize};
use trace::{Column, Read, Schema, Updates};

pub const TABLE: ArrangementId = ArrangementId(1);
/// How many of a producer's batches are remembered, and how many it may have unanswered.
pub const REMEMBERED: usize = 1024;
/// Of a batch that was restored from a dump.
pub const UNKNOWN_HASH: Hashes = Hashes::lone(0);
/// Of a row that is no batch, but a mark with the producer's last number. A restore has yet to bring the rows up to that
/// number, so the producer must not go on, or it would skip them.
pub const RESTORING_HASH: Hashes = Hashes::lone(1);
/// Ends the name of each counter. It is that of a user who can't exist, so no client can claim one.
pub const COUNTER_SUFFIX: &str = "\t:counter";
/// Stands for the time in the row that has a batch's [`Hashes::sent`], and in a counter's rows.
const SECOND_ROW: Time = Time(u64::MAX);

/// See [`super::content`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hashes {
    pub taken: u64,
    /// Marks and narrow records have none. A source's position keeps its digest here.
    pub sent: Option<u64>,
}

impl Hashes {
    pub const fn lone(taken: u64) -> Self {
        Self { taken, sent: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub seq: u64,
    pub time: Time,
    pub hash: Hashes,
}

impl Saved {
    pub fn is_mark(&self) -> bool {
        self.hash == RESTORING_HASH
    }
}

/// The last number in a producer's record, and whether that came in with a restore and not with a batch.
pub fn last_number(record: &[Saved]) -> Option<(u64, bool)> {
    let last_batch = record.iter().rfind(|saved| !saved.is_mark());
    Some((record.last()?.seq, last_batch.is_none_or(|batch| batch.hash == UNKNOWN_HASH)))
}

fn schema() -> Schema {
    let number = Column::new(DataType::UInt64, false);
    Schema::new(vec![Column::new(DataType::Utf8, false)], vec![number; 3]).expect("these types are supported")
}

pub fn add_to(plan: &mut Plan) {
    plan.add_table(TABLE, schema()).expect("catalogs leave the lowest ids free");
    plan.keep_keys_whole(TABLE);
}

/// Signed rows of this table.
pub fn input<'a>(changes: &[(&'a str, Saved, i64)]) -> Input {
    let rows = |&(producer, saved, diff): &(&'a str, Saved, i64)| {
        let second = saved.hash.sent.map(|sent| Saved { time: SECOND_ROW, hash: Hashes::lone(sent), ..saved });
        [saved].into_iter().chain(second).map(move |row| (producer, row, diff))
    };
    let changes = Vec::from_iter(changes.iter().flat_map(rows));
    let numbers = |of: fn(&Saved) -> u64| -> ArrayRef {
        Arc::new(UInt64Array::from_iter_values(changes.iter().map(|(_, saved, _)| of(saved))))
    };
    let producers: ArrayRef = Arc::new(StringArray::from_iter_values(changes.iter().map(|(producer, ..)| producer)));
    let columns = vec![producers, numbers(|s| s.seq), numbers(|s| s.time.0), numbers(|s| s.hash.taken)];
    let diffs = Vec::from_iter(changes.iter().map(|(.., diff)| *diff));
    Input {
        table: TABLE,
        updates: Updates::new(columns, Time::MIN, diffs),
        presorted: None,
        producer: "".into(),
        ordinal: 0,
    }
}

/// Adds one to some counters, each of which has a count for every key.
pub fn count(counters: &[(String, u64)]) -> Input {
    let row = |key| Saved { seq: 0, time: SECOND_ROW, hash: Hashes::lone(key) };
    input(&Vec::from_iter(counters.iter().map(|(name, key)| (name.as_str(), row(*key), 1))))
}

fn key(producer: &str) -> [ArrayRef; 1] {
    [Arc::new(StringArray::from(vec![producer]))]
}

/// Where a producer's rows are.
pub fn key_hash(producer: &str) -> u64 {
    schema().key_hashes(&key(producer), 1).expect("the key fits the schema")[0]
}

/// A producer's saved batches as of `time`, in order, and then its mark if it has one.
///
/// Of a counter it gives each key as a hash, with its count as the number.
pub fn read(table: &Reader, producer: &str, time: Time) -> trace::Result<Vec<Saved>> {
    let (mut saved, mut sent) = (Vec::<Saved>::new(), BTreeMap::new());
    for updates in table.probe(&key(producer), 1, Read::contents(time))? {
        let updates = updates?;
        let number = |column: usize, row| updates.columns[column].as_primitive::<UInt64Type>().value(row);
        let rows = 0..updates.len();
        if producer.ends_with(COUNTER_SUFFIX) {
            let count = |row| Saved { seq: updates.diffs[row] as u64, time, hash: Hashes::lone(number(3, row)) };
            saved.extend(rows.map(count));
            continue;
        }
        for (seq, time, hash) in rows.map(|row| (number(1, row), Time(number(2, row)), number(3, row))) {
            match time {
                SECOND_ROW => _ = sent.insert(seq, hash),
                _ => saved.push(Saved { seq, time, hash: Hashes::lone(hash) }),
            }
        }
    }
    for batch in saved.iter_mut().filter(|saved| !saved.is_mark()) {
        batch.hash.sent = sent.remove(&batch.seq);
    }
    saved.sort_by_key(|saved| (saved.seq, saved.is_mark()));
    Ok(saved)
}

/// How large one producer's record is, and how old.
#[derive(Default)]
pub struct Summary {
    pub batches: usize,
    pub last_seq: u64,
    pub last_time: Time,
    pub is_being_restored: bool,
}

/// Every record that `table` has as of `time`, by its producer's name.
pub fn summarize(table: &Reader, time: Time) -> trace::Result<BTreeMap<String, Summary>> {
    let mut records = BTreeMap::<String, Summary>::new();
    for updates in table.read(Read::contents(time)) {
        let updates = updates?;
        let producers = updates.columns[0].as_string::<i32>().iter().flatten();
        let [seqs, times, hashes] =
            [1, 2, 3].map(|column| updates.columns[column].as_primitive::<UInt64Type>().values());
        for (producer, ((&seq, &saved_at), &hash)) in producers.zip(seqs.iter().zip(times).zip(hashes)) {
            if saved_at == SECOND_ROW.0 {
                continue;
            }
            let record = records.entry(producer.to_owned()).or_default();
            record.batches += usize::from(hash != RESTORING_HASH.taken);
            record.is_being_restored |= hash == RESTORING_HASH.taken;
            record.last_seq = record.last_seq.max(seq);
            record.last_time = record.last_time.max(Time(saved_at));
        }
    }
    Ok(records)
}
