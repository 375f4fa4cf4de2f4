//! Finds DDL that was done and undone between two reviews, and has left no live row in the upstream's catalog.
//!
//! PostgreSQL needs the catalog's old rows to decode its log, so the source's slot keeps them until the source has passed their
//! deletion. That holds through a crash, and on a standby. No query can read such a dead row, but a plan says how many entries it
//! has met in an index, and `currtid2` leads from a row's old version to its new one.

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use sql::{Connector, Error, Result, SqlState};
use tokio_postgres::SimpleQueryMessage;

use super::pgoutput::{Oid, Xid};
use super::shape::{Links, Shape};
use super::upstream::{Upstream, in_time, slot_name};
use crate::postgres::describe;

const NOTE: &str = "dead rows";

/// Those of the catalog that once belonged to the [`Links`] of a source's tables.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct DeadRows {
    partitions: Count,
    table_entries: Count,
    schema_entries: Count,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Count {
    /// A row that is being inserted counts too.
    rows: u64,
    /// If there are any: a number that changes with the deletions which the statistics have for all that part of the catalog, and
    /// with their reset by a crash. It is zero without statistics.
    deletions: u64,
}

impl DeadRows {
    pub fn noted(source: &Connector) -> Self {
        source.notes.get(NOTE).and_then(|note| serde_json::from_str(note).ok()).unwrap_or_default()
    }

    pub fn save(&self, source: &mut Connector) -> Result<()> {
        source.notes.insert(NOTE.to_owned(), serde_json::to_string(self).map_err(Error::internal)?);
        Ok(())
    }

    /// `upstream` must be in no transaction.
    pub async fn count(upstream: &Upstream, shapes: &[&Shape]) -> Result<Self> {
        let any = |column: &str, ids: fn(&Links) -> &[Oid]| {
            let links = shapes.iter().filter_map(|shape| Some(&shape.traces.as_ref()?.links));
            let ids = Vec::from_iter(BTreeSet::from_iter(links.flat_map(ids)).into_iter().map(Oid::to_string));
            (!ids.is_empty()).then(|| format!("{column} = ANY ('{{{}}}')", ids.join(",")))
        };
        // With both conditions at once, a plan might check only one of them in its index.
        let table_entries = [any("prrelid", |it| &it.tables), any("prpubid", |it| it.publication.as_slice())];
        let schema_entries = [any("pnnspid", |it| &it.schemas), any("pnpubid", |it| it.publication.as_slice())];
        Ok(Self {
            partitions: least(upstream, "pg_inherits", &[any("inhparent", |it| &it.parents)]).await?,
            table_entries: least(upstream, "pg_publication_rel", &table_entries).await?,
            schema_entries: least(upstream, "pg_publication_namespace", &schema_entries).await?,
        })
    }

    /// An `ATTACH` may check its rows for hours, while its own row looks like a dead one. So it is judged once it has ended.
    pub async fn leave_out_open_attachment(
        &mut self,
        upstream: &Upstream,
        before: &Self,
        shapes: &[&Shape],
    ) -> Result<()> {
        if self.partitions.rows <= before.partitions.rows {
            return Ok(());
        }
        let query = "SELECT FROM pg_locks parent JOIN pg_locks child USING (virtualtransaction, database, granted) \
            JOIN pg_database ON oid = database WHERE datname = current_database() AND granted \
            AND parent.relation = ANY (string_to_array($1, ',')::oid[]) \
            AND parent.mode = 'ShareUpdateExclusiveLock' AND child.mode = 'AccessExclusiveLock'";
        let parents = shapes.iter().flat_map(|shape| &shape.traces).flat_map(|traces| &traces.links.parents);
        let parents = Vec::from_iter(parents.map(Oid::to_string)).join(",");
        if !upstream.ask(query, &parents).await?.is_empty() {
            self.partitions = before.partitions;
        }
        Ok(())
    }

    /// What may have happened since there were those `before`. `was_away` says that this may be long ago.
    ///
    /// Older rows go once no slot needs them, which would hide as many new ones. So after an absence they excuse none. Only those of
    /// partitions, which are dropped every day, still do if the statistics show no deletion at all.
    pub fn doubt(&self, before: &Self, was_away: bool) -> Option<&'static str> {
        let is_quiet = self.partitions.deletions == before.partitions.deletions && self.partitions.deletions > 0;
        let before = match was_away {
            false => *before,
            true if is_quiet => Self { partitions: before.partitions, ..Self::default() },
            true => Self::default(),
        };
        [
            (self.partitions, before.partitions, "a published root may have had another partition for a while"),
            (self.table_entries, before.table_entries, "a partition may have been published otherwise for a while"),
            (self.schema_entries, before.schema_entries, "a table's schema may have been published for a while"),
        ]
        .into_iter()
        .find_map(|(now, before, why)| (now.rows > before.rows).then_some(why))
    }
}

/// Counts the dead rows of `table` under each of `conditions`, and gives the least. No row meets one that is `None`.
async fn least(upstream: &Upstream, table: &str, conditions: &[Option<String>]) -> Result<Count> {
    let mut least = Count { rows: u64::MAX, deletions: 0 };
    for condition in conditions {
        let Some(condition) = condition else { return Ok(Count::default()) };
        // The first scan marks the entries that no slot needs, which the second then leaves out.
        let scan = format!("EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) SELECT * FROM {table} WHERE {condition}");
        let statements = format!(
            "SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0; \
            SET LOCAL enable_indexscan = on; SET LOCAL enable_bitmapscan = off; {scan}; \
            SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = on; {scan}; \
            SELECT current_setting('track_counts')::bool::int * coalesce(nullif(pg_stat_get_tuples_deleted('{table}'::regclass), 0) \
                + (1e6 * extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time()))::int8, 0)"
        );
        let answer = in_time(async { upstream.client.simple_query(&statements).await.map_err(|it| describe(&it)) });
        let unexpected =
            || Error::new(SqlState::PROTOCOL_VIOLATION, format!("PostgreSQL has used no index of {table}"));
        let count = read_count(&answer.await?).ok_or_else(unexpected)?;
        if count.rows == 0 {
            return Ok(Count::default());
        }
        least = Count { rows: count.rows.min(least.rows), ..count };
    }
    Ok(least)
}

fn read_count(answer: &[SimpleQueryMessage]) -> Option<Count> {
    let mut values =
        answer.iter().rev().filter_map(|it| if let SimpleQueryMessage::Row(row) = it { row.get(0) } else { None });
    let deletions = values.next()?.parse().ok()?;
    let explained: serde_json::Value = serde_json::from_str(values.next()?).ok()?;
    let rows = |node: &str| explained.pointer(&format!("{node}/Actual Rows"))?.as_f64();
    Some(Count { rows: (rows("/0/Plan/Plans/0")? - rows("/0/Plan")?) as u64, deletions })
}

/// A label that only the `later` shapes have, and that may have had another name in the log that `source` has yet to pass.
pub async fn renamed_label(
    upstream: &Upstream,
    source: u64,
    known: &[&Shape],
    later: &[&Shape],
) -> Result<Option<String>> {
    let new = Vec::from_iter(labels(later).difference(&labels(known)).map(|(label, _)| label.to_string()));
    if new.is_empty() {
        return Ok(None);
    }
    // It tries every place in the table. A row takes at least 28 bytes of its page.
    let query = format!(
        "SELECT enumlabel::text FROM pg_enum WHERE oid = ANY ('{{{}}}') \
            AND age(xmin) <= ALL (SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = $1) \
            AND ctid IN (SELECT nullif(currtid2('pg_enum', place), place) \
                FROM CAST(current_setting('block_size') AS int) page_bytes, \
                    generate_series(0, pg_relation_size('pg_enum') / page_bytes - 1) page, \
                    generate_series(1, page_bytes / 28) line, CAST(format('(%s,%s)', page, line) AS tid) place) LIMIT 1",
        new.join(",")
    );
    Ok(upstream.ask(&query, &slot_name(source)).await?.first().map(|row| row.get(0)))
}

/// Each with the transaction that gave it its name.
fn labels(shapes: &[&Shape]) -> HashSet<(Oid, Xid)> {
    let enums = shapes.iter().flat_map(|shape| &shape.columns).flat_map(|column| &column.enum_type);
    enums.flat_map(|it| it.labels.iter().map(|(label, _)| *label).zip(it.versions.iter().copied())).collect()
}
