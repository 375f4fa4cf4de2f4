//! The `system` schema: what the console shows, as tables. A column is the field of that name in the console's JSON.

use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::datatypes::DataType::{self, Boolean, Float64, Int64, Utf8};
use arrow::datatypes::{Field, Schema, SchemaRef, TimeUnit};
use arrow::json::ReaderBuilder;
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider};
use datafusion::datasource::MemTable;
use node::{Sample, Wait};
use serde::Serialize;
use sql::Result;

use crate::monitor::Facts;

pub const SCHEMA: &str = "system";
pub const REJECTED_RECORDS: &str = "rejected_records";

/// Each table's name, and its columns: a type, and the names of those that have it.
#[rustfmt::skip]
fn definitions() -> [(&'static str, Vec<(DataType, &'static str)>); 14] {
    let connectors = vec![(Utf8, "name state position"), (Int64, "lag_ms"), (Utf8, "error system nodes"), (Int64, "records")];
    [
        ("cluster", vec![
            (Boolean, "ready"),
            (Int64, "time generation shards shards_short_of_copies shards_moving copies"),
            (Utf8, "coordinator waiting"),
            (Int64, "shards_in_one_zone"),
        ]),
        ("findings", vec![(Utf8, "severity what detail")]),
        ("events", vec![(Int64, "time"), (Utf8, "severity what")]),
        ("history", vec![
            (Int64, "time ticks full_ticks"),
            (Float64, "updates_per_s freshness_ms queued_ms computing_ms saving_ms committing_ms stalled_ms lagging_ms"),
        ]),
        ("waits", vec![(Int64, "time"), (Utf8, "cause node peer"), (Float64, "ms")]),
        ("nodes", vec![
            (Utf8, "address machine"),
            (Boolean, "up draining shed"),
            (Int64, "resident_bytes memory_limit_bytes disk_bytes queued_bytes acknowledged_updates ticks"),
            (Int64, "producers subscribers"),
            (Float64, "last_tick_ms last_sync_ms"),
            (Utf8, "zone"),
        ]),
        ("workers", vec![
            (Utf8, "node"),
            (Int64, "worker stored_bytes stored_updates live_bytes"),
            (Float64, "cpu_share busy_share longest_step_ms disk_wait_share"),
            (Int64, "cold_bytes"),
        ]),
        ("arrangements", vec![
            (Utf8, "id relation kind"),
            (DataType::new_list(Utf8, true), "inputs used_by"),
            (Int64, "stored_bytes stored_updates live_bytes largest_part_bytes negative_rows hot_keys"),
            (Boolean, "trailing"),
            (Float64, "built_share"),
            (Utf8, "failure"),
        ]),
        ("views", vec![
            (Utf8, "name kind state"),
            (Int64, "lag_ms stored_bytes live_bytes"),
            (Float64, "cpu_share cpu_seconds"),
        ]),
        ("sources", [connectors.clone(), vec![(Int64, "rejected_records")]].concat()),
        ("sinks", connectors),
        (REJECTED_RECORDS, vec![(Utf8, "source position"), (DataType::Binary, "bytes"), (Utf8, "reason")]),
        ("hot_keys", vec![(Utf8, "arrangement relation key"), (Int64, "stored_updates")]),
        ("watermarks", vec![(Utf8, "name kind"), (DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())), "watermark whole_from"), (Utf8, "error")]),
    ]
}

pub static TABLES: LazyLock<[(&str, SchemaRef); 14]> = LazyLock::new(|| {
    let fields =
        |(of, names): (DataType, &'static str)| names.split(' ').map(move |name| Field::new(name, of.clone(), true));
    definitions()
        .map(|(name, columns)| (name, Arc::new(Schema::new(Vec::from_iter(columns.into_iter().flat_map(fields))))))
});

#[derive(Serialize)]
struct WaitRow<'a> {
    time: u64,
    #[serde(flatten)]
    wait: &'a Wait,
}

fn waits_of(sample: &Sample) -> impl Iterator<Item = WaitRow<'_>> {
    sample.waits.iter().map(|wait| WaitRow { time: sample.time, wait })
}

pub fn of(facts: &Facts) -> Result<Arc<dyn SchemaProvider>> {
    let (Facts { cluster, survey, sources, sinks, watermarks, samples, events, findings, rejected_records }, provider) =
        (facts, MemorySchemaProvider::new());
    for (name, schema) in TABLES.iter() {
        let mut rows = ReaderBuilder::new(schema.clone()).build_decoder()?;
        match *name {
            "cluster" => rows.serialize(&[cluster]),
            "findings" => rows.serialize(findings),
            "events" => rows.serialize(events),
            "history" => rows.serialize(samples),
            "waits" => rows.serialize(&Vec::from_iter(samples.iter().flat_map(waits_of))),
            "nodes" => rows.serialize(&survey.nodes),
            "workers" => rows.serialize(&survey.workers),
            "arrangements" => rows.serialize(&survey.arrangements),
            "views" => rows.serialize(&survey.views),
            "sources" => rows.serialize(sources),
            "sinks" => rows.serialize(sinks),
            "hot_keys" => rows.serialize(&survey.hot_keys),
            "watermarks" => rows.serialize(watermarks),
            _ => Ok(()),
        }?;
        let batch = rows.flush()?.unwrap_or_else(|| RecordBatch::new_empty(schema.clone()));
        let mut batches = vec![batch];
        for rejected in rejected_records.iter().filter(|_| *name == REJECTED_RECORDS) {
            batches.push(RecordBatch::try_new(schema.clone(), rejected.columns().to_vec())?);
        }
        provider.register_table((*name).into(), Arc::new(MemTable::try_new(schema.clone(), vec![batches])?))?;
    }
    Ok(Arc::new(provider))
}
