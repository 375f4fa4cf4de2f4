//! Reads of one parcel by its id, timed from the request to the end of the answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use tokio::time::MissedTickBehavior;

use super::Stage;
use super::ledger::Ledger;
use client::{Client, Failure};

/// A prime, so that successive ids are far apart and don't repeat.
const STRIDE: u64 = 2_654_435_761;

/// Looks parcels up, one at a time, until the load ends.
pub async fn at_intervals(mut client: Client, ledger: Arc<Ledger>) -> Result<()> {
    let settings = ledger.settings;
    let Some(period) = Duration::from_secs(1).checked_div(settings.lookups_per_s) else { return Ok(()) };
    let mut interval = tokio::time::interval(period.max(Duration::from_micros(1)));
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut id = u64::from(settings.machine);
    while ledger.stage() != Stage::Checking {
        interval.tick().await;
        id = (id + STRIDE) % settings.workload.parcels.max(1);
        let sql = format!("SELECT * FROM parcels WHERE parcel_id = {}", settings.format.parcel_literal(id as i64));
        let (started, mut rows) = (Instant::now(), 0);
        let count = |batch: RecordBatch| {
            rows += batch.num_rows();
            ensure!(rows <= 1, "parcel {id} has {rows} rows");
            Ok(())
        };
        match client.query(&sql, None, count).await {
            Ok(()) => ledger.write_this_second(|second| second.lookups_us.push(started.elapsed().as_micros() as u64)),
            Err(Failure::Fatal(error)) => return Err(error.context(format!("cannot run `{sql}`"))),
            Err(failure) => {
                ledger.interrupted(&failure);
                client.move_on().await;
            }
        }
    }
    Ok(())
}
