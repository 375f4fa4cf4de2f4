//! What the tasks of sources and sinks that run on this node say about themselves. It goes out with the node's status.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A task that reports nothing for so long is stalled.
const MAX_SILENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskStatus {
    /// The id of its source or sink.
    pub connector: u64,
    pub index: u32,
    pub state: String,
    pub position: String,
    /// The age of the oldest change that it has yet to deliver, or may have.
    pub lag_ms: u64,
    /// For a Kafka source: its table has all that the task's partitions had so long ago.
    pub complete_ms_ago: Option<u64>,
    pub error: Option<String>,
    /// Those that it has delivered on this node.
    pub records: u64,
    pub rejected_records: u64,
}

/// What a task last reported.
pub struct TaskReport {
    pub status: TaskStatus,
    /// `None` if it had caught up.
    pub behind_since: Option<SystemTime>,
    /// As [`TaskStatus::complete_ms_ago`].
    pub complete_at: Option<Instant>,
    pub reported: Instant,
    /// How often it has found itself up to date, or further than before. Only a PostgreSQL source counts that.
    pub steps: u64,
}

#[derive(Default)]
pub struct Tasks(Mutex<BTreeMap<(u64, u32), TaskReport>>);

impl Tasks {
    /// Lists a task that is starting.
    pub fn add(&self, connector: u64, index: u32) {
        let status = TaskStatus { connector, index, state: "starting".to_owned(), ..TaskStatus::default() };
        let report = TaskReport {
            status,
            behind_since: Some(SystemTime::now()),
            complete_at: None,
            reported: Instant::now(),
            steps: 0,
        };
        self.0.lock().insert((connector, index), report);
    }

    pub fn remove(&self, connector: u64, index: u32) {
        self.0.lock().remove(&(connector, index));
    }

    pub fn update(&self, connector: u64, index: u32, change: impl FnOnce(&mut TaskReport)) {
        if let Some(report) = self.0.lock().get_mut(&(connector, index)) {
            change(report);
            report.reported = Instant::now();
        }
    }

    /// As [`TaskReport::steps`].
    pub fn steps(&self, connector: u64, index: u32) -> u64 {
        self.0.lock().get(&(connector, index)).map_or(0, |report| report.steps)
    }

    /// Whether it is stalled, or its last attempt has failed and no other has got anywhere since.
    pub fn is_failing(&self, connector: u64, index: u32) -> bool {
        self.0
            .lock()
            .get(&(connector, index))
            .is_some_and(|it| it.status.error.is_some() || it.reported.elapsed() >= MAX_SILENCE)
    }

    pub(crate) fn statuses(&self) -> Vec<TaskStatus> {
        let current = |TaskReport { status, behind_since, complete_at, reported, .. }: &TaskReport| {
            let mut status = status.clone();
            let mut lag = behind_since.and_then(|since| since.elapsed().ok()).unwrap_or_default();
            if reported.elapsed() >= MAX_SILENCE && status.error.is_none() {
                "stalled".clone_into(&mut status.state);
                lag = lag.max(reported.elapsed());
            }
            let complete_ms_ago = complete_at.map(|moment| moment.elapsed().as_millis() as u64 + 1);
            TaskStatus { lag_ms: lag.as_millis() as u64, complete_ms_ago, ..status }
        };
        self.0.lock().values().map(current).collect()
    }
}
