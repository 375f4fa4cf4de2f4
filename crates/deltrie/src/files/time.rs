//! The time that a load gives to a `DEFAULT now()`. All its rows get the same, so that a later one can retract an earlier.
//!
//! It is the time of the last of a series of marks. Each is set once, so runs that begin together agree on it.

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use client::Cluster;
use node::Time;
use sql::{OwnRetractions, Relation};

use super::fit::Fitter;
use super::folders::Input;
use super::options::Options;
use super::send::{has_begun, producer_name, signed};
use super::{current_time, read};

/// A run that has saved no batch for so long has given up, unless it is paused.
const RUN_LIMIT_MS: u64 = client::TIME_LIMIT.as_millis() as u64;

/// The time of `load`, for a run whose first batch is ready. It is that of an earlier run if this has saved a batch, or may yet.
/// If rows depend on it, it is `for_good`, since a paused run may come back at any time.
pub async fn of_load(cluster: &Cluster, load: &str, table: &Relation, for_good: bool) -> Result<Option<Time>> {
    if !table.has_default_of_now() {
        return Ok(None);
    }
    let mark = |run: u64| producer_name(load, if run == 0 { "time".to_owned() } else { format!("time {run}") });
    let (mut client, mut runs, mut last) = (cluster.client(0), 0, None);
    while let Some((_, time)) = client.last_batch(&mark(runs)).await? {
        (runs, last) = (runs + 1, Some(time));
    }
    if let Some(time) = last
        && (for_good || current_time(&mut client).await? < time + RUN_LIMIT_MS || has_begun(cluster, load).await?)
    {
        return Ok(Some(Time(time)));
    }
    client.restore_producers(&[(mark(runs).as_str(), 1)].into(), true).await?;
    Ok(Some(Time(client.last_batch(&mark(runs)).await?.context("the load's time has just been dropped")?.1)))
}

/// Whether a file with the `given` columns has retractions that need the load's time. Fails if one is of none of its own rows.
/// It reads as far as a load at `now` would come.
pub fn has_retractions(
    input: &Input,
    table: &Relation,
    options: &Options,
    given: &[String],
    now: Time,
) -> Result<bool> {
    let Some(mut own) = OwnRetractions::of(table, |name| given.iter().any(|it| it == name)) else { return Ok(false) };
    let options = Options { is_quiet: true, ..options.clone() };
    let pass = |each: &mut dyn FnMut(&RecordBatch) -> sql::Result<()>| {
        let parts = read::parts(&input.path, input.format, &input.partitions, table, &options)?;
        let mut rows_before = 0;
        for part in Fitter::new(&input.path, table, &options, input.partitions.clone()).fit_all(parts) {
            let rows = signed(table, &part?.rows, rows_before, Some(now), options.rounding())?;
            each(&rows)?;
            rows_before += rows.num_rows() as u64;
        }
        anyhow::Ok(())
    };
    let bad_row = pass(&mut |rows| own.note_retractions(rows)).err();
    if own.has_any() {
        _ = pass(&mut |rows| own.count(rows));
    }
    // What is retracted may come after a bad row.
    own.require_matched().map_err(|error| bad_row.unwrap_or_else(|| anyhow::anyhow!(error.message)))?;
    Ok(own.has_any())
}
