//! Moves event time on: raises each table's watermark, closes its views' windows, and lets its events expire.
//!
//! Tables are dealt out among the members. Two may work on one while members change, and either may stop at any point, since
//! each step commits whole, and only if it still follows from the catalog (`sql::catalog::event_time::progress`).

mod newest;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use node::{Node, Reading, StagedWrite};
use repr::{RelationId, Time};
use serde::Serialize;
use sql::budget::Budget;
use sql::{Catalog, Error, EventTimes, Micros, Relation, Result, Rights, SavedEventTimes, Source};
use tokio_util::task::AbortOnDropHandle;

use self::newest::Newest;
use crate::Frontend;
use crate::access::Caller;
use crate::expiry::{REVIEW_PERIOD, rest_after};
use crate::transaction::kept_bytes;

/// About a tick.
const PERIOD: Duration = Duration::from_millis(250);
/// After a failure, which may have cost a scan.
const RETRY_PERIOD: Duration = Duration::from_secs(2);
/// The time of a sweep includes its writes, which grow with the rest before it.
const MAX_REST: Duration = Duration::from_secs(60);
/// The producer that a restore holds back until it has ended.
const RESTORE_MARK: &str = "deltrie load: restore";

pub async fn advance(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    let mut tasks = BTreeMap::<_, AbortOnDropHandle<_>>::new();
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        let members = node.member_incarnations();
        let Some(position) = members.iter().position(|member| *member == node.incarnation()) else { continue };
        let is_mine =
            |table: &&Arc<Relation>| table.watermark.is_some() && table.lineage.0 as usize % members.len() == position;
        let mut earlier = std::mem::take(&mut tasks);
        for table in node.known_catalog().relations().filter(is_mine) {
            let (closing, expiring) = (keep_closing(frontend.clone(), table.id), keep_expiring(node.clone(), table.id));
            let start = || frontend.sql_runtime.spawn(futures::future::join(closing, expiring));
            let running = earlier.remove(&table.id).filter(|task| !task.is_finished());
            tasks.insert(table.id, running.unwrap_or_else(|| AbortOnDropHandle::new(start())));
        }
    }
}

/// A restore brings old events, and then the views that need them. So nothing moves until it has ended.
async fn is_restoring(node: &Node) -> Result<bool> {
    node.is_being_restored(RESTORE_MARK).await
}

async fn keep_closing(frontend: Arc<Frontend>, table: RelationId) {
    let (mut newest, mut failed) = (Newest::default(), BTreeMap::new());
    loop {
        let raised = newest.raise_watermark(&frontend.node, table).await;
        let outcome = raised.and(close_due_windows(&frontend, table, &mut failed).await);
        if let Err(error) = &outcome {
            tracing::info!(table = table.0, %error, "event time has not moved");
        }
        tokio::time::sleep(if outcome.is_ok() { PERIOD } else { RETRY_PERIOD }).await;
    }
}

/// `failed` says until when each view is left alone that has.
async fn close_due_windows(
    frontend: &Frontend,
    table: RelationId,
    failed: &mut BTreeMap<RelationId, Instant>,
) -> Result<()> {
    let node = &frontend.node;
    failed.retain(|_, until| *until > Instant::now());
    let due_in = |catalog: &Catalog| {
        let Some(table) = catalog.by_id(table) else { return Vec::new() };
        let watermark = catalog.event_times(table.lineage).watermark;
        let views = catalog.views_closed_by(table).filter(|(view, _)| !failed.contains_key(&view.id));
        views.filter_map(|(view, it)| Some((view.clone(), catalog.due_through(it, watermark)?))).collect()
    };
    if due_in(&node.known_catalog()).is_empty() || is_restoring(node).await? {
        return Ok(());
    }
    let reading = node.read(None).await?;
    for (view, through) in due_in(reading.catalog()) {
        let (began, (budget, _stop)) = (Instant::now(), Budget::until_dropped());
        let mut reading = reading.clone();
        let Err(error) = budget.govern(close_in_parts(frontend, &mut reading, &view, through)).await else { continue };
        tracing::info!(view = view.name, %error, "windows are not closed yet");
        let rest = if is_lasting(&error) { rest_after(began.elapsed()) } else { RETRY_PERIOD };
        failed.insert(view.id, Instant::now() + rest);
        if is_lasting(&error) {
            node.alter(|catalog| catalog.close_windows(reading.catalog(), &view, Err(error.clone()))).await?;
        }
    }
    Ok(())
}

/// Unless it is known to be due to the cluster's state, or to another change that came first, readers are told of it.
fn is_lasting(error: &Error) -> bool {
    const PASSING: [&str; 9] = ["08", "40", "42P01", "53000", "53100", "55", "57", "58", "72"];
    !PASSING.iter().any(|class| error.sqlstate.as_str().starts_with(class))
}

/// Many windows at once may need too much memory, and one that fails must not hold back those before it. So only a single
/// window's failure counts. `reading` is left as that of the last try.
async fn close_in_parts(
    frontend: &Frontend,
    reading: &mut Arc<Reading>,
    view: &Arc<Relation>,
    through: Micros,
) -> Result<()> {
    let emission = view.emission.as_ref().ok_or_else(|| Error::internal("a view closes no windows"))?;
    let mut too_far = None;
    // Another node may close some meanwhile, or the view may be replaced.
    while reading.catalog().by_id(view.id).is_some() && reading.catalog().closed_through(emission) < through {
        let closed = reading.catalog().closed_through(emission);
        let halfway = |end| emission.windows.halfway(closed, end);
        let end = too_far.filter(|end| *end > closed).map_or(through, |end| halfway(end).unwrap_or(end));
        match close(frontend, reading, view, end).await {
            Ok(()) if end == through => break,
            Ok(()) => *reading = frontend.node.read(None).await?,
            Err(error) if is_lasting(&error) && halfway(end).is_some() => too_far = Some(end),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

async fn close(frontend: &Frontend, reading: &Arc<Reading>, view: &Arc<Relation>, through: Micros) -> Result<()> {
    let (node, earlier) = (&frontend.node, reading.catalog());
    let closed = earlier.companion_of(view).ok_or_else(|| Error::internal("a view has no table for its windows"))?;
    let mut rows = frontend.session.closed_windows(earlier, view, through, reading.clone()).await?.fuse();
    let step = |catalog: &Catalog| catalog.close_windows(earlier, view, Ok(through));
    let mut staged = StagedWrite::new(node, Arc::new(|_| Ok(())));
    let first = next_part(&mut rows, staged.part_bytes()).await?;
    if rows.is_done() {
        let batches = Vec::from_iter(first.into_iter().map(|rows| (closed.clone(), rows)));
        return node.alter_and_write(&batches, None, step).await.map(drop);
    }
    staged.claim(&[closed.id], &mut None).await?;
    staged.write_all(closed, stream::iter(first).map(Ok).chain(rows)).await?;
    staged.publish_with(&[], None, step).await.map(drop)
}

async fn next_part(
    rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin),
    max_bytes: usize,
) -> Result<Vec<RecordBatch>> {
    let (mut part, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < max_bytes
        && let Some(batch) = rows.try_next().await?
    {
        size_bytes += kept_bytes(&batch);
        part.extend((batch.num_rows() > 0).then_some(batch));
    }
    Ok(part)
}

async fn keep_expiring(node: Node, table: RelationId) {
    let mut swept_before = None;
    loop {
        tokio::time::sleep(PERIOD).await;
        let catalog = node.known_catalog();
        let Some(table) = catalog.by_id(table) else { continue };
        // Without `expires_at`, only a window that closes lets more go.
        let is_new = |end: &Micros| Some(*end) != swept_before || table.expiry.is_some();
        let Some(end) = catalog.may_expire_before(table).filter(is_new) else { continue };
        let began = Instant::now();
        match expire(&node, table, end).await {
            Ok(()) => swept_before = Some(end),
            Err(error) => {
                tracing::info!(table = table.name, %error, "events are left for the next sweep");
                tokio::time::sleep(RETRY_PERIOD).await;
            }
        }
        if table.expiry.is_some() {
            tokio::time::sleep(rest_after(began.elapsed()).min(MAX_REST)).await;
        }
    }
}

async fn expire(node: &Node, table: &Arc<Relation>, end: Micros) -> Result<()> {
    if is_restoring(node).await? {
        return Err(Error::new(node::UNAVAILABLE, "a restore is under way"));
    }
    let reading = node.read(None).await?;
    let part_bytes = StagedWrite::new(node, Arc::new(|_| Ok(()))).part_bytes();
    let mut rows = reading.scan(Arc::new(table.events_before(end, reading.time())?)).fuse();
    for expiries in reading.catalog().expiries_of(table).. {
        let part = next_part(&mut rows, part_bytes).await?;
        let Some(first) = part.first() else { break };
        let (signed, last) = table.expiry_of(&arrow::compute::concat_batches(first.schema_ref(), &part)?)?;
        let step = |catalog: &Catalog| catalog.expire_events(table, expiries, last);
        node.alter_and_write(&[(table.clone(), signed)], None, step).await?;
    }
    Ok(())
}

impl Frontend {
    /// For a dump of `time`.
    pub async fn event_times_at(&self, caller: &Caller, time: u64) -> Result<SavedEventTimes> {
        self.access.require(caller, Rights::Read)?;
        self.node.catalog().await?.event_times_at(Time(time))
    }

    pub async fn restore_event_times(&self, caller: &Caller, saved: SavedEventTimes) -> Result<()> {
        self.access.require(caller, Rights::Administer)?;
        self.node.alter(|catalog| Ok(catalog.restore_event_times(&saved))).await.map(drop)
    }
}

/// A row of `system.watermarks`.
#[derive(Serialize)]
pub struct WatermarkRow {
    name: String,
    kind: &'static str,
    watermark: Option<Micros>,
    whole_from: Option<Micros>,
    pub error: Option<String>,
}

impl WatermarkRow {
    pub fn all(catalog: &Catalog) -> Vec<Self> {
        let row = |relation: &Arc<Relation>| {
            let table = if relation.emission.is_some() { catalog.companion_of(relation)? } else { relation };
            let EventTimes { watermark, whole_from } = catalog.event_times(table.lineage);
            let [watermark, whole_from] = [watermark, whole_from].map(|it| (it > EventTimes::FIRST).then_some(it));
            let error = catalog.closing_failure(relation).map(|why| why.message.clone());
            Some(Self { name: relation.name.clone(), kind: relation.kind.noun(), watermark, whole_from, error })
        };
        catalog.relations().filter(|it| it.watermark.is_some() || it.emission.is_some()).filter_map(row).collect()
    }
}
