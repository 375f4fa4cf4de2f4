//! Clients that write events, and that race to take the steps of event time, on any node and from readings that have grown old.
//!
//! The view has each event's id. So at any time an event that was acknowledged is late, or is in a closed window, or waits for one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Node, Reading, Time};
use sql::{Micros, Relation, Result, Scan, Source, SqlState};
use tokio::time::sleep;

use super::{Clients, altered};
use crate::context::{chance, count, draw, ms, up_to};

const SCHEMA: [&str; 2] = [
    "CREATE TABLE IF NOT EXISTS pings (id BIGINT, at TIMESTAMP, WATERMARK FOR at AS at)",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS counted AS SELECT id FROM TUMBLE(pings, at, INTERVAL '1 second') EMIT ON WINDOW CLOSE",
];
/// From one event's time to the next, but for a random delay of some times as much.
const STEP: Micros = 100_000;

type Part = (Arc<Relation>, RecordBatch);

#[derive(Default)]
pub struct Told {
    /// Each event's time, by its id.
    times: Vec<Micros>,
    acknowledged: BTreeMap<i64, Time>,
    /// The events of staged writes that were never published.
    abandoned: BTreeSet<i64>,
}

impl Clients {
    pub(super) async fn use_event_time(&self, node: &Node) -> Result<()> {
        let Some(max_pause) = self.state().max_pause else { return Ok(()) };
        sleep(up_to(max_pause / 4)).await;
        if node.catalog().await?.relation("counted").is_err() {
            for definition in SCHEMA {
                node.alter(|catalog| altered(catalog, definition)).await?;
            }
        }
        let reading = node.read(None).await?;
        let (table, view) = (reading.catalog().table("pings")?, reading.catalog().relation("counted")?);
        sleep(up_to(ms(500))).await;
        let outcome = match draw(0..6) {
            0 | 1 => self.write_events(node, table).await,
            2 => {
                let newest = self.state().events.times.len() as Micros * STEP;
                node.alter(|catalog| catalog.raise_watermark(table, newest - 3 * STEP)).await.map(drop)
            }
            3 => close(node, &reading, table, view).await,
            4 => self.expire(node, &reading, table).await,
            _ => self.check_events(&reading, view).await,
        };
        let is_conflict =
            |error: &sql::Error| [SqlState::SERIALIZATION_FAILURE, node::NEEDS_LOCK].contains(&error.sqlstate);
        outcome.or_else(|error| if is_conflict(&error) { Ok(()) } else { Err(error) })
    }

    fn draw_events(&self, table: &Arc<Relation>) -> Result<(Vec<i64>, Part)> {
        let all = &mut self.state().events.times;
        let ids = Vec::from_iter((all.len() as i64..).take(draw(1..8)));
        all.extend(ids.iter().map(|id| (id - draw(0..12)) * STEP));
        let times: ArrayRef = Arc::new(TimestampMicrosecondArray::from(all[ids[0] as usize..].to_vec()));
        let rows = RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(ids.clone())) as _), ("at", times)])?;
        Ok((ids, (table.clone(), table.check(&rows)?)))
    }

    async fn write_events(&self, node: &Node, table: &Arc<Relation>) -> Result<()> {
        let (mut ids, batch) = self.draw_events(table)?;
        let time = if chance(0.8) {
            node.write(vec![batch], None, Arc::new(|_| Ok(()))).await?
        } else {
            let staged = node.stage(&[table.id], Arc::new(|_| Ok(()))).await?;
            staged.write(vec![batch]).await?;
            sleep(up_to(ms(1000))).await;
            if chance(0.3) {
                self.state().events.abandoned.extend(ids);
                return Ok(());
            }
            let (more, batch) = self.draw_events(table)?;
            ids.extend(more);
            staged.publish_with(&[batch], None, |_| Ok(sql::Altered::nothing())).await?.1
        };
        self.record(|state| state.events.acknowledged.extend(ids.iter().map(|id| (*id, time))));
        Ok(())
    }

    async fn expire(&self, node: &Node, reading: &Reading, table: &Arc<Relation>) -> Result<()> {
        let Some(end) = reading.catalog().may_expire_before(table) else { return Ok(()) };
        let parts: Vec<_> = reading.scan(Arc::new(table.events_before(end, reading.time())?)).try_collect().await?;
        let parts = parts.iter().filter(|part| part.num_rows() > 0);
        for (expiries, part) in (reading.catalog().expiries_of(table)..).zip(parts) {
            let (retractions, last) = table.expiry_of(part)?;
            let step = |catalog: &sql::Catalog| catalog.expire_events(table, expiries, last);
            node.alter_and_write(&[(table.clone(), retractions)], None, step).await?;
        }
        Ok(())
    }

    async fn check_events(&self, reading: &Reading, view: &Relation) -> Result<()> {
        let closed_through = reading.catalog().closed_through(view.emission.as_ref().expect("it closes windows"));
        let (kept, late) = (ids_in(reading, "pings").await?, ids_in(reading, "pings_late").await?);
        let counted = ids_in(reading, "counted").await?;
        self.record(|state| {
            let Told { times, acknowledged, abandoned } = &state.events;
            for (id, time) in (0..).zip(times) {
                let [is_kept, is_late, is_counted] = [&kept, &late, &counted].map(|ids| ids.contains(&id));
                let is_on_time = if *time < closed_through { is_counted } else { is_kept };
                let is_due = acknowledged.get(&id).is_some_and(|at| *at <= reading.time());
                let is_right = match (is_late, is_on_time) {
                    (true, _) => !is_kept && !is_counted && !abandoned.contains(&id),
                    (_, true) => is_counted == (*time < closed_through) && !abandoned.contains(&id),
                    _ => !is_due && !is_kept && !is_counted,
                };
                assert!(
                    is_right,
                    "at {}, event {id} is (kept, late, counted) {:?}",
                    reading.time(),
                    (is_kept, is_late, is_counted)
                );
            }
        });
        count("late events seen", late.len() as u64);
        count("expired events seen", counted.difference(&kept).count() as u64);
        Ok(())
    }
}

async fn close(node: &Node, reading: &Arc<Reading>, table: &Relation, view: &Arc<Relation>) -> Result<()> {
    let earlier = reading.catalog();
    let watermark = earlier.event_times(table.lineage).watermark;
    let Some(through) = view.emission.as_ref().and_then(|it| earlier.due_through(it, watermark)) else { return Ok(()) };
    let closed = earlier.companion_of(view).expect("it was created with the view");
    let rows = sql::Session::default().closed_windows(earlier, view, through, reading.clone()).await?;
    let batches: Vec<_> = rows.map_ok(|rows| (closed.clone(), rows)).try_collect().await?;
    node.alter_and_write(&batches, None, |catalog| catalog.close_windows(earlier, view, Ok(through))).await.map(drop)
}

async fn ids_in(reading: &Reading, name: &str) -> Result<BTreeSet<i64>> {
    let scan = Arc::new(Scan::everything(reading.catalog().relation(name)?)?);
    let mut ids = BTreeSet::new();
    for batch in reading.scan(scan).try_collect::<Vec<_>>().await? {
        let [own, counts] =
            [0, batch.num_columns() - 1].map(|at| batch.column(at).as_primitive::<Int64Type>().values());
        for (id, count) in own.iter().zip(counts) {
            assert!(*count == 1 && ids.insert(*id), "at {}, {name} has event {id} {count} times", reading.time());
        }
    }
    Ok(ids)
}
