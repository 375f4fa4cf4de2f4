//! Follows the newest time in a table, and raises its watermark to that, less the delay.
//!
//! A time that is ahead of the cluster's clock does not count until the clock reaches it. To cap it by the clock would not do: one
//! wild row would then close every window of a history that is being replayed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Node, Reading};
use repr::RelationId;
use sql::{Catalog, Micros, Relation, Result, Source};

/// A change to the catalog makes any other that is being planned start over. So a watermark that rises all the time, and closes no
/// window, is committed only this often.
const MAX_DELAY: Duration = Duration::from_secs(5);
/// A scan of the whole table is given one part in this many of the time.
const REST_A_SCAN_TIME: u32 = 10;
/// To learn how far a source has come asks every node.
const SOURCE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Newest {
    /// The time through which the table's rows have been seen.
    seen: Option<Arc<Reading>>,
    time: Option<Micros>,
    /// The first instant among the rows that were ahead of the clock.
    first_ahead: Option<Micros>,
    /// When the whole table may be scanned again.
    next_scan: Option<Instant>,
    /// For a source's table: a time, when it was seen, and when the source was last asked about.
    pending: Option<(Micros, Instant, Instant)>,
    raised: Option<Instant>,
}

impl Newest {
    pub async fn raise_watermark(&mut self, node: &Node, table: RelationId) -> Result<()> {
        let latest = node.read(None).await?;
        let catalog = latest.catalog();
        let Some((table, delay)) = catalog.by_id(table).and_then(|it| Some((it, it.watermark.as_ref()?.delay))) else {
            return Ok(());
        };
        let (watermark, before) = (catalog.event_times(table.lineage).watermark, self.time);
        self.follow(&latest, table).await?;
        let Some(newest) = self.time.filter(|time| time.saturating_sub(delay) > watermark) else { return Ok(()) };
        let closes = |(_, emission)| catalog.due_through(emission, newest - delay).is_some();
        let may_wait = self.time != before && self.raised.is_some_and(|raised| raised.elapsed() < MAX_DELAY);
        if may_wait && !catalog.views_closed_by(table).any(closes) {
            return Ok(());
        }
        if let Some(time) = self.once_source_has_caught_up(node, catalog, table, newest).await
            && !super::is_restoring(node).await?
        {
            node.alter(|catalog| catalog.raise_watermark(table, time.saturating_sub(delay))).await?;
            self.raised = Some(Instant::now());
        }
        Ok(())
    }

    async fn follow(&mut self, latest: &Arc<Reading>, table: &Arc<Relation>) -> Result<()> {
        let (began, now) = (Instant::now(), Micros::try_from(latest.time().0).unwrap_or(0).saturating_mul(1000));
        let one_is_due = self.first_ahead.is_some_and(|first| first <= now) && self.next_scan <= Some(began);
        let earlier = self.seen.take().filter(|_| !one_is_due);
        let watermark = latest.catalog().event_times(table.lineage).watermark;
        let scan = Arc::new(table.event_times_after(self.time.unwrap_or(watermark))?);
        let mut rows = match &earlier {
            Some(earlier) if earlier.time() == latest.time() => Box::pin(futures::stream::empty()),
            Some(earlier) => earlier.changes_until(latest, scan),
            None => {
                self.first_ahead = None;
                latest.scan(scan)
            }
        };
        while let Some(batch) = rows.try_next().await? {
            let [times, instants, counts] = [0, 1, 2].map(|at| batch.column(at).as_primitive::<Int64Type>().values());
            for ((&time, &instant), _) in times.iter().zip(instants).zip(counts).filter(|(_, count)| **count > 0) {
                if instant <= now {
                    self.time = self.time.max(Some(time));
                } else {
                    self.first_ahead = Some(self.first_ahead.map_or(instant, |first| first.min(instant)));
                }
            }
        }
        if earlier.is_none() {
            self.next_scan = Some(Instant::now() + REST_A_SCAN_TIME * began.elapsed());
        }
        self.seen = Some(latest.clone());
        Ok(())
    }

    /// A source reads its partitions each at its own pace. So a time counts only once all have been read up to when it was seen, or
    /// the fastest would make the others' backlog late.
    async fn once_source_has_caught_up(
        &mut self,
        node: &Node,
        catalog: &Catalog,
        table: &Relation,
        newest: Micros,
    ) -> Option<Micros> {
        let Some(source) = catalog.source_of(table.lineage) else { return Some(newest) };
        let (time, seen, asked) = self.pending.get_or_insert((newest, Instant::now(), Instant::now()));
        if asked.elapsed() < SOURCE_PERIOD {
            return None;
        }
        *asked = Instant::now();
        let (status, waited) = (node.status().await, *asked - *seen);
        let tasks = status.nodes.iter().flat_map(|node| &node.tasks).filter(|task| task.connector == source.id);
        let complete = tasks.filter(|task| task.complete_ms_ago.is_some_and(|ms| Duration::from_millis(ms) < waited));
        let complete = BTreeSet::from_iter(complete.map(|task| task.index));
        let time = (0..source.tasks).all(|index| complete.contains(&index)).then_some(*time)?;
        self.pending = None;
        Some(time)
    }
}
