//! The record of the ticks' times, by which `AS OF` a time between two ticks reads the earlier one.
//!
//! It is a table with no columns and one row. Each tick adds to that row's count the time since the tick before, so
//! the count as of any time is the time of the last tick. Being a table, it is saved, moved and compacted like any.

use std::collections::VecDeque;
use std::sync::LazyLock;

use dataflow::{Input, Plan, Reader};
use parking_lot::Mutex;
use repr::{ArrangementId, HashRange, Time};
use trace::{Read, Schema, Updates};

pub const TABLE: ArrangementId = ArrangementId(2);

/// Some seconds' worth at the highest rate of ticks, and a quarter of an hour's at the lowest.
const MAX_RECENT_TICKS: usize = 4096;

/// The last committed ticks, in order and with none missing. They spare a node from asking the table's owner.
#[derive(Default)]
pub struct RecentTicks(Mutex<VecDeque<Time>>);

impl RecentTicks {
    pub fn push(&self, previous: Time, time: Time) {
        let mut ticks = self.0.lock();
        if ticks.back() != Some(&previous) {
            *ticks = [previous].into();
        }
        if ticks.len() == MAX_RECENT_TICKS {
            ticks.pop_front();
        }
        ticks.push_back(time);
    }

    pub fn contains(&self, time: Time) -> bool {
        self.0.lock().binary_search(&time).is_ok()
    }

    /// The ticks in `(after, through]`, if it has them all.
    pub fn between(&self, after: Time, through: Time) -> Option<Vec<Time>> {
        let ticks = self.0.lock();
        let end = |time| ticks.partition_point(|tick| *tick <= time);
        let has_all = *ticks.front()? <= after && through <= *ticks.back()?;
        has_all.then(|| ticks.range(end(after)..end(through)).copied().collect())
    }
}

fn schema() -> Schema {
    Schema::new(Vec::new(), Vec::new()).expect("a schema may be empty")
}

/// Adds this table, with as much history as anything else retains.
pub fn add_to(plan: &mut Plan) {
    let longest_ms = plan.arrangements().map(|(_, arrangement)| arrangement.retain_ms).max();
    plan.add_table(TABLE, schema()).expect("catalogs leave the lowest ids free");
    plan.keep_keys_whole(TABLE);
    plan.retain(TABLE, longest_ms.unwrap_or(0));
}

/// What one node adds to the tick at `time`.
pub fn input(previous: Time, time: Time) -> Input {
    let updates = Updates::new(Vec::new(), Time::MIN, vec![(time.0 - previous.0).cast_signed()]);
    Input { table: TABLE, updates, presorted: None, producer: "".into(), ordinal: 0 }
}

/// Where the row is.
pub fn key_hash() -> HashRange {
    static KEY_HASH: LazyLock<u64> = LazyLock::new(|| schema().key_hashes(&[], 1).expect("an empty key fits one")[0]);
    HashRange::new(*KEY_HASH, *KEY_HASH)
}

/// The ticks in `(after, through]`, in order.
pub fn read_between(table: &Reader, after: Time, through: Time) -> trace::Result<Vec<Time>> {
    let mut ticks = Vec::new();
    for updates in table.read(Read::changes(after, through)) {
        let updates = updates?;
        ticks.extend((0..updates.len()).map(|row| updates.times.get(row)));
    }
    ticks.sort_unstable();
    Ok(ticks)
}

/// The last tick at or before `time`.
pub fn read(table: &Reader, time: Time) -> trace::Result<Time> {
    let counts = table.read(Read::contents(time)).map(|updates| Ok(updates?.diffs.iter().sum::<i64>()));
    Ok(Time(counts.sum::<trace::Result<i64>>()?.cast_unsigned()))
}
