//! Counts the dead rows in a table of the upstream's catalog, and finds their keys.
//!
//! No query can read such a row, but a plan says how many entries it has met in an index, and how many of their rows were alive.
//! A row that is being inserted passes for a dead one.

use std::collections::BTreeMap;

use sql::{Error, Result, SqlState};
use tokio_postgres::SimpleQueryMessage;

use super::super::pgoutput::Oid;
use super::super::upstream::{Upstream, in_time};
use crate::postgres::describe;

const CONDITIONS_A_REQUEST: usize = 256;
/// A range of keys that has dead rows is cut into so many.
const PARTS: u64 = 4;

/// How many meet each of the `conditions`, which an index must be able to check.
pub async fn count(upstream: &Upstream, table: &str, conditions: &[String]) -> Result<Vec<u64>> {
    let mut counts = Vec::new();
    for conditions in conditions.chunks(CONDITIONS_A_REQUEST) {
        let scan = |it| format!("EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) SELECT * FROM {table} WHERE {it};");
        let scans = String::from_iter(conditions.iter().map(scan));
        // The first scans mark the entries that no slot needs, which the others then leave out.
        let statements = format!(
            "SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0; \
            SET LOCAL enable_indexscan = on; SET LOCAL enable_bitmapscan = off; {scans} \
            SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = on; {scans}"
        );
        let answer =
            in_time(async { upstream.client.simple_query(&statements).await.map_err(|it| describe(&it)) }).await?;
        let plans =
            answer.iter().filter_map(|it| if let SimpleQueryMessage::Row(row) = it { row.get(0) } else { None });
        let found: Option<Vec<_>> = plans.skip(conditions.len()).map(dead_rows_in).collect();
        counts.extend(found.filter(|it| it.len() == conditions.len()).ok_or_else(|| {
            Error::new(SqlState::PROTOCOL_VIOLATION, format!("PostgreSQL has used no index of {table}"))
        })?);
    }
    Ok(counts)
}

fn dead_rows_in(plan: &str) -> Option<u64> {
    let plan: serde_json::Value = serde_json::from_str(plan).ok()?;
    let rows = |node: &str| plan.pointer(&format!("{node}/Actual Rows"))?.as_f64();
    Some((rows("/0/Plan/Plans/0")? - rows("/0/Plan")?) as u64)
}

/// Each value of `column` that dead rows have, with their number. Those that are `expected`, in their order, need no search.
pub async fn keys(upstream: &Upstream, table: &str, column: &str, expected: &[Oid]) -> Result<BTreeMap<Oid, u64>> {
    let around = expected.iter().flat_map(|&key| [u64::from(key), u64::from(key) + 1]);
    let bounds = Vec::from_iter([0].into_iter().chain(around).chain([1 << Oid::BITS]));
    let mut ranges = Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1]));
    let mut found = BTreeMap::new();
    while !ranges.is_empty() {
        ranges.retain(|range| !range.is_empty());
        let conditions = ranges.iter().map(|it| format!("{column} BETWEEN '{}' AND '{}'", it.start, it.end - 1));
        let counts = count(upstream, table, &Vec::from_iter(conditions)).await?;
        for (range, rows) in std::mem::take(&mut ranges).into_iter().zip(counts).filter(|(_, rows)| *rows > 0) {
            let bound = |part: u64| range.start + (range.end - range.start) * part / PARTS;
            if range.end - range.start == 1 {
                found.insert(range.start as Oid, rows);
            } else {
                ranges.extend((0..PARTS).map(|part| bound(part)..bound(part + 1)));
            }
        }
    }
    Ok(found)
}

/// A constant array of the `ids`.
pub fn array(ids: impl IntoIterator<Item = Oid>) -> String {
    format!("'{{{}}}'::oid[]", Vec::from_iter(ids.into_iter().map(|id| id.to_string())).join(","))
}
