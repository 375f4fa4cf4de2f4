//! The `system` schema: what the console shows, as tables. A column is the field of that name in the console's JSON.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType::{self, Boolean, Float64, Int64, Utf8};
use arrow::datatypes::{Field, Schema};
use arrow::json::ReaderBuilder;
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider};
use datafusion::datasource::MemTable;
use serde::Serialize;
use sql::Result;

use crate::monitor::Facts;

pub const SCHEMA: &str = "system";

pub fn of(facts: &Facts) -> Result<Arc<dyn SchemaProvider>> {
    let Facts { cluster, survey, samples, events, findings } = facts;
    let names = || DataType::new_list(Utf8, true);
    #[rustfmt::skip]
    let tables = [
        ("cluster", table(&[cluster], &[
            (Boolean, "ready"),
            (Int64, "time generation shards shards_short_of_copies shards_moving copies"),
            (Utf8, "coordinator waiting"),
        ])?),
        ("findings", table(findings, &[(Utf8, "severity what detail")])?),
        ("events", table(events, &[(Int64, "time"), (Utf8, "severity what")])?),
        ("history", table(samples, &[
            (Int64, "time ticks full_ticks"),
            (Float64, "updates_per_s freshness_ms queued_ms computing_ms saving_ms committing_ms stalled_ms"),
        ])?),
        ("nodes", table(&survey.nodes, &[
            (Utf8, "address machine"),
            (Boolean, "up draining"),
            (Int64, "resident_bytes memory_limit_bytes disk_bytes queued_bytes acknowledged_updates ticks"),
            (Int64, "producers subscribers"),
            (Float64, "last_tick_ms last_sync_ms"),
        ])?),
        ("workers", table(&survey.workers, &[
            (Utf8, "node"),
            (Int64, "worker stored_bytes stored_updates live_bytes"),
            (Float64, "cpu_share busy_share longest_step_ms"),
        ])?),
        ("arrangements", table(&survey.arrangements, &[
            (Utf8, "id relation kind"),
            (names(), "inputs used_by"),
            (Int64, "stored_bytes stored_updates live_bytes largest_part_bytes negative_rows hot_keys"),
            (Boolean, "trailing"),
            (Float64, "built_share"),
            (Utf8, "failure"),
        ])?),
        ("hot_keys", table(&survey.hot_keys, &[(Utf8, "arrangement relation key"), (Int64, "stored_updates")])?),
    ];
    let schema = MemorySchemaProvider::new();
    for (name, table) in tables {
        schema.register_table(name.into(), Arc::new(table))?;
    }
    Ok(Arc::new(schema))
}

/// `columns` holds types, each with the names of its columns.
fn table(rows: &[impl Serialize], columns: &[(DataType, &str)]) -> Result<MemTable> {
    let fields = columns.iter().flat_map(|(of, names)| names.split(' ').map(|name| Field::new(name, of.clone(), true)));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let mut decoder = ReaderBuilder::new(schema.clone()).build_decoder()?;
    decoder.serialize(rows)?;
    let batch = decoder.flush()?.unwrap_or_else(|| RecordBatch::new_empty(schema.clone()));
    Ok(MemTable::try_new(schema, vec![vec![batch]])?)
}
