//! Finds DDL that was done and undone between two reviews, and has left no live row in the upstream's catalog.
//!
//! PostgreSQL needs the catalog's old rows to decode its log, so the source's slot keeps them until the source has passed their
//! deletion. That holds through a crash, and on a standby. No query can read such a dead row, but it can be [counted](scan), and
//! `currtid2` leads from a row's old version to its new one.

mod scan;
mod tally;

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use sql::{Connector, Error, Result};

use self::tally::{PARTITIONS, Part, SCHEMA_ENTRIES, TABLE_ENTRIES, Tally};
use super::pgoutput::{Oid, Xid};
use super::shape::{Links, Shape};
use super::upstream::{Upstream, slot_name};

const NOTE: &str = "dead rows";

/// Those of the catalog that once belonged to the [`Links`] of a source's tables.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct DeadRows {
    partitions: Tally,
    table_entries: Tally,
    schema_entries: Tally,
}

impl DeadRows {
    pub fn noted(source: &Connector) -> Self {
        source.notes.get(NOTE).and_then(|note| serde_json::from_str(note).ok()).unwrap_or_default()
    }

    pub fn save(&self, source: &mut Connector) -> Result<()> {
        source.notes.insert(NOTE.to_owned(), serde_json::to_string(self).map_err(Error::internal)?);
        Ok(())
    }

    /// Those that there are now. `upstream` must be in no transaction.
    pub async fn count_again(&self, upstream: &Upstream, shapes: &[&Shape]) -> Result<Self> {
        let all = |ids: fn(&Links) -> &[Oid]| {
            let links = shapes.iter().filter_map(|shape| Some(&shape.traces.as_ref()?.links));
            BTreeSet::from_iter(links.flat_map(ids).copied())
        };
        let (parents, publication) = (all(|it| &it.parents), all(|it| it.publication.as_slice()));
        let (tables, schemas) = (all(|it| &it.tables), all(|it| &it.schemas));
        Ok(Self {
            partitions: Tally::take(upstream, &PARTITIONS, &parents, &self.partitions).await?,
            table_entries: entries(upstream, &TABLE_ENTRIES, &tables, ("prpubid", &publication), &self.table_entries)
                .await?,
            schema_entries: entries(
                upstream,
                &SCHEMA_ENTRIES,
                &schemas,
                ("pnpubid", &publication),
                &self.schema_entries,
            )
            .await?,
        })
    }

    /// What may have happened since there were those `before`, however long ago that was.
    pub fn doubt(&self, before: &Self) -> Option<&'static str> {
        [
            (&self.partitions, &before.partitions, "a published root may have had another partition for a while"),
            (&self.table_entries, &before.table_entries, "a partition may have been published otherwise for a while"),
            (&self.schema_entries, &before.schema_entries, "a table's schema may have been published for a while"),
        ]
        .into_iter()
        .find_map(|(now, before, why)| now.may_have_grown(before).then_some(why))
    }
}

/// Those for the `owners` matter only if our publication, which is in that `column`, has any dead entry.
async fn entries(
    upstream: &Upstream,
    part: &Part,
    owners: &BTreeSet<Oid>,
    (column, publication): (&str, &BTreeSet<Oid>),
    before: &Tally,
) -> Result<Tally> {
    let is_in_it = format!("{column} = ANY ({})", scan::array(publication.iter().copied()));
    if owners.is_empty() || scan::count(upstream, part.table, &[is_in_it]).await? == [0] {
        return Ok(Tally::default());
    }
    Tally::take(upstream, part, owners, before).await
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
