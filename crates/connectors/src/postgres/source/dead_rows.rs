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
use super::drift::Loss;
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

    /// Whether something may have happened since there were those `before`, however long ago that was.
    pub fn may_have_grown(&self, before: &Self) -> bool {
        let any = Links { parents: vec![0], publication: None, tables: vec![0], schemas: vec![0] };
        !self.losses(before, &any).is_empty()
    }

    /// What that may have been for a table with these `links`.
    pub fn losses(&self, before: &Self, links: &Links) -> Vec<Loss> {
        let doubt = |owners: &[Oid], now: &Tally, before, why: &str| {
            (!owners.is_empty() && now.may_have_grown(before)).then(|| format!("{why} for a while"))
        };
        let of_root = "a published root may have had another partition";
        let of_table = "a partition may have been published otherwise";
        let of_schema = "a table's schema may have been published";
        let losses = [
            doubt(&links.parents, &self.partitions, &before.partitions, of_root).map(Loss::Reload),
            doubt(&links.tables, &self.table_entries, &before.table_entries, of_table).map(Loss::Republished),
            doubt(&links.schemas, &self.schema_entries, &before.schema_entries, of_schema).map(Loss::Republished),
        ];
        losses.into_iter().flatten().collect()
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

/// The labels that only the `later` shapes have, and that may have had other names in the log that `source` has yet to pass.
pub async fn renamed_labels(
    upstream: &Upstream,
    source: u64,
    known: &[&Shape],
    later: &[&Shape],
) -> Result<Vec<(Oid, String)>> {
    let new = Vec::from_iter(labels(later).difference(&labels(known)).map(|(label, _)| label.to_string()));
    if new.is_empty() {
        return Ok(Vec::new());
    }
    // It tries every place in the table. A row takes at least 28 bytes of its page.
    let query = format!(
        "SELECT oid, enumlabel::text FROM pg_enum WHERE oid = ANY ('{{{}}}') \
            AND age(xmin) <= ALL (SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = $1) \
            AND ctid IN (SELECT nullif(currtid2('pg_enum', place), place) \
                FROM CAST(current_setting('block_size') AS int) page_bytes, \
                    generate_series(0, pg_relation_size('pg_enum') / page_bytes - 1) page, \
                    generate_series(1, page_bytes / 28) line, CAST(format('(%s,%s)', page, line) AS tid) place)",
        new.join(",")
    );
    Ok(upstream.ask(&query, &slot_name(source)).await?.iter().map(|row| (row.get(0), row.get(1))).collect())
}

/// Each with the transaction that gave it its name.
fn labels(shapes: &[&Shape]) -> HashSet<(Oid, Xid)> {
    let enums = shapes.iter().flat_map(|shape| &shape.columns).flat_map(|column| &column.enum_type);
    enums.flat_map(|it| it.labels.iter().map(|(label, _)| *label).zip(it.versions.iter().copied())).collect()
}
