//! `CHECK SOURCE` and `CHECK SINK`: compare both ends of a connector at one point in time, while both go on.
//!
//! The point is always one that the connector itself has committed: a source's position, or a sink's time at its destination.
//! A row that the other end can no longer vouch for is counted apart, and is never called different, or repaired.

pub(crate) mod table;
pub(crate) mod tally;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use node::{Reading, Time};
use session::Frontend;
use session::access::Caller;
use sql::{ConnectorChange, ConnectorObject, Error, Result, Rights, Role, Source, SqlState, System};

use crate::kafka::encode::Objects;
use crate::options::Options;
use crate::sink::{Columns, Delivered, diffs};
use crate::task::Task;
use crate::{kafka, postgres, sink};

/// Of the answer. A row that has changed is both `only here` and `only there`.
pub const COLUMNS: [&str; 3] = ["relation", "found", "row"];
/// Of each relation. The rest are only counted.
const MAX_SHOWN_ROWS: usize = 1000;
const MAX_SHOWN_BYTES_A_ROW: usize = 4 << 10;
pub(crate) const NOT_READY: SqlState = SqlState::new(b"55000");
/// A sink that runs commits every second. One that takes longer than this is compared where it is.
const MAX_WAIT_FOR_SINK: Duration = Duration::from_secs(10);
const WAIT_STEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Report {
    pub rows: Vec<[String; COLUMNS.len()]>,
    pub notices: Vec<String>,
}

/// What the comparison of one relation has found.
#[derive(Default)]
pub(crate) struct Findings {
    relation: String,
    /// `None` if it was not compared.
    time: Option<Time>,
    pub rows_here: u64,
    only_here: u64,
    only_there: u64,
    /// Rows of which the other end can't say whether they are right.
    pub unverified: u64,
    /// Each with whether it is here.
    shown: Vec<(String, bool)>,
    pub remarks: Vec<String>,
}

/// Needs `ADMINISTER`. It is boxed so that it is compiled in this crate.
pub fn verify(
    frontend: Arc<Frontend>,
    caller: Caller,
    change: ConnectorChange,
    repairs: bool,
) -> BoxFuture<'static, Result<Report>> {
    Box::pin(run(frontend, caller, change, repairs))
}

async fn run(frontend: Arc<Frontend>, caller: Caller, change: ConnectorChange, repairs: bool) -> Result<Report> {
    frontend.access.require(&caller, Rights::Administer)?;
    let (node, catalog) = (frontend.node.clone(), frontend.node.catalog().await?);
    let connector = catalog.connector(change.object, &change.name)?.clone();
    let options = Options::resolve(&connector.options, &catalog)?;
    let task = Task { node, frontend, connector, index: 0, options, has_reported: AtomicBool::new(false) };
    if repairs {
        tracing::info!(by = &*caller.name, command = change.tag(), what = change.name, "repairs what differs");
    }
    let all = match (change.object, task.connector.system) {
        (ConnectorObject::Source, System::Postgres) => postgres::source::verify(&task, repairs).await,
        (ConnectorObject::Source, System::Kafka) => kafka::source::verify(&task, repairs).await.map(|it| vec![it]),
        (_, System::Postgres) => sink::postgres::verify(&task, repairs).await.map(|it| vec![it]),
        (_, System::Kafka) => kafka::sink::verify(&task, repairs).await.map(|it| vec![it]),
    };
    let mut report = Report::default();
    all.map_err(|error| task.options.scrub(error))?.into_iter().for_each(|findings| findings.add_to(&mut report));
    Ok(report)
}

impl Findings {
    pub fn new(relation: &str, time: Time) -> Self {
        Self { relation: relation.to_owned(), time: Some(time), ..Self::default() }
    }

    pub fn unchecked(relation: &str, why: String) -> Self {
        Self { relation: relation.to_owned(), remarks: vec![why], ..Self::default() }
    }

    pub fn differs(&self) -> bool {
        self.only_here + self.only_there > 0
    }

    /// Counts the signed rows that are here.
    pub fn count(&mut self, signed: &RecordBatch) {
        self.rows_here = diffs(signed).iter().fold(self.rows_here, |sum, diff| sum.saturating_add(diff.unsigned_abs()));
    }

    /// This end has a row `surplus` more times than the other.
    pub fn note(&mut self, json: &[u8], surplus: i64) {
        let count = if surplus > 0 { &mut self.only_here } else { &mut self.only_there };
        *count = count.saturating_add(surplus.unsigned_abs());
        for _ in 0..surplus.unsigned_abs().min((MAX_SHOWN_ROWS - self.shown.len()) as u64) {
            let json = String::from_utf8_lossy(&json[..json.len().min(MAX_SHOWN_BYTES_A_ROW)]);
            self.shown.push((json.replace('\0', "\u{fffd}"), surplus > 0));
        }
    }

    /// The same for rows whose counts are their surpluses.
    pub fn note_all(&mut self, signed: &RecordBatch) -> Result<()> {
        let shown = signed.num_rows().min(MAX_SHOWN_ROWS - self.shown.len());
        let objects = Objects::new(&signed.slice(0, shown))?;
        for (row, &surplus) in diffs(signed).iter().enumerate() {
            let mut json = Vec::new();
            if row < shown {
                objects.put_row(row, &mut json);
            }
            self.note(&json, surplus);
        }
        Ok(())
    }

    fn add_to(mut self, report: &mut Report) {
        self.shown.sort();
        let Self { relation, time, rows_here, only_here, only_there, unverified, .. } = &self;
        let mut summary = format!("{only_here} only here, {only_there} only there");
        if *unverified > 0 {
            summary += &format!(", {unverified} that can't be verified");
        }
        if only_here.saturating_add(*only_there) > self.shown.len() as u64 {
            summary += &format!("; {MAX_SHOWN_ROWS} are shown");
        }
        report.notices.extend(time.map(|time| format!("{relation} has {rows_here} rows at time {time}: {summary}")));
        report.notices.extend(self.remarks.iter().map(|remark| format!("{relation}: {remark}")));
        let found = |is_here| if is_here { "only here" } else { "only there" }.to_owned();
        report.rows.extend(self.shown.iter().map(|(json, is_here)| [relation.clone(), found(*is_here), json.clone()]));
    }
}

/// A sink's relation at the time that its destination has.
pub(crate) struct SinkPoint {
    pub time: Time,
    pub reading: Arc<Reading>,
    pub columns: Columns,
}

impl SinkPoint {
    /// Whether to ask the destination once more. Only times from the one that is `held` on are sure to be readable still.
    pub async fn is_worth_waiting(task: &Task, held: &Reading, delivered: Option<&Delivered>, began: Instant) -> bool {
        let is_behind = delivered.is_none_or(|it| it.time < held.time());
        let waits = is_behind && !task.connector.is_paused && began.elapsed() < MAX_WAIT_FOR_SINK;
        if waits {
            tokio::time::sleep(WAIT_STEP).await;
        }
        waits
    }

    pub async fn at(task: &Task, delivered: Option<&Delivered>) -> Result<Self> {
        let sink = &task.connector;
        let is_own = |it: &&Delivered| (it.sink.id, Some(it.sink.created)) == (sink.id, sink.created);
        let Some(time) = delivered.filter(is_own).map(|it| it.time).filter(|time| *time != Time::MIN) else {
            return Err(Error::new(NOT_READY, "the destination has nothing that this sink has committed")
                .with_hint("system.sinks says how far it has come."));
        };
        let reading = task.node.read(Some(time)).await.map_err(|error| match error.sqlstate {
            node::OUT_OF_RANGE => error.with_hint("The sink is too far behind. Check it once it has caught up."),
            _ => error,
        })?;
        Ok(Self { time, columns: Self::columns(task, time)?, reading })
    }

    /// Those of the version that its relation had at `time`.
    pub fn columns(task: &Task, time: Time) -> Result<Columns> {
        let Role::Sink { from } = task.connector.role else { return Err(Error::internal("it is no sink")) };
        let catalog = task.node.known_catalog();
        let unreadable = || Error::new(SqlState::UNDEFINED_TABLE, "the sink's relation can't be read");
        Columns::of(&task.connector, catalog.versions_since(from, time).last().ok_or_else(unreadable)?)
    }

    pub fn findings(&self) -> Findings {
        Findings::new(&self.columns.scan.relation().name, self.time)
    }
}
