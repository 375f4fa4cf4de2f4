//! The time that a load gives to a `DEFAULT now()`. All its rows get the same, so that a later one can retract an earlier.
//!
//! It is the time of the last of a series of marks. Each is set once, so runs that begin together agree on it.

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use client::{Client, Cluster};
use node::Time;
use sql::{OwnRetractions, Relation};
use xxhash_rust::xxh3::xxh3_64;

use super::fit::Fitter;
use super::folders::Input;
use super::options::Options;
use super::send::{Tally, has_begun, producer_name, saved_batches, signed};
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

/// Stands for a number of rows that nothing has recorded.
const UNKNOWN_ROWS: u64 = 1 << 62;

/// How many of the first rows of `load` may have got other defaults than the table has now, where its retractions depend on those.
pub async fn outdated_rows(
    client: &mut Client,
    load: &str,
    table: &Relation,
    given: &[String],
    sent: Tally,
) -> Result<u64> {
    let is_given = |name: &str| given.iter().any(|it| it == name);
    let (sql::Form::Table(form), Some(_)) = (&table.form, OwnRetractions::of(table, is_given)) else { return Ok(0) };
    let is_made_up = |name: &str| !is_given(name) && OwnRetractions::of(table, |other| other != name).is_some();
    let made_up = form.columns.iter().filter(|column| is_made_up(&column.name));
    let defaults = Vec::from_iter(made_up.map(|it| (&it.default, it.is_added, it.had_other_default)));
    let mark = producer_name(load, format!("defaults {:016x}", xxh3_64(&serde_json::to_vec(&defaults)?)));
    let rows = if saved_batches(client, load).await? == sent.batches { sent.before } else { UNKNOWN_ROWS };
    client.restore_producers(&[(mark.as_str(), rows + 1)].into(), true).await?;
    client.last_saved(&mark).await?.checked_sub(1).context("the load's defaults have just been dropped")
}

/// Whether a file with the `given` columns has retractions that need the load's time. Fails if one is of none of its own rows,
/// of which the `outdated` don't count. It reads as far as a load at `now` would come.
pub fn has_retractions(
    input: &Input,
    table: &Relation,
    options: &Options,
    given: &[String],
    now: Time,
    outdated: u64,
) -> Result<bool> {
    let Some(mut own) = OwnRetractions::of(table, |name| given.iter().any(|it| it == name)) else { return Ok(false) };
    let options = Options { is_quiet: true, ..options.clone() };
    let pass = |first_row: u64, each: &mut dyn FnMut(&RecordBatch) -> sql::Result<()>| {
        let parts = read::parts(&input.path, input.format, &input.partitions, table, &options)?;
        let (parts, mut rows_before) = (read::without_first(first_row, parts), first_row);
        for part in Fitter::new(&input.path, table, &options, input.partitions.clone()).fit_all(parts) {
            let rows = signed(table, &part?.rows, rows_before, Some(now), options.rounding())?;
            each(&rows)?;
            rows_before += rows.num_rows() as u64;
        }
        anyhow::Ok(())
    };
    let bad_row = pass(outdated % UNKNOWN_ROWS, &mut |rows| own.note_retractions(rows)).err();
    if own.has_any() {
        _ = pass(outdated, &mut |rows| own.count(rows));
    }
    let altered = if outdated > 0 { ", and was loaded since that column was added or altered" } else { "" };
    // What is retracted may come after a bad row.
    own.require_matched().map_err(|error| bad_row.unwrap_or_else(|| anyhow::anyhow!("{}{altered}", error.message)))?;
    Ok(own.has_any())
}
