//! The table that a producer's stream writes to.
//!
//! A stream keeps only which columns its names stand for. Types, defaults and constraints are those that the table has
//! when a batch comes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::Schema;
use node::Time;
use sql::{Catalog, ColumnId, ColumnNames, Error, Relation, Result};

/// The names that a producer has taken up since it began, each with the time whose column it means.
pub type LaterNames = BTreeMap<String, Time>;

#[derive(Clone)]
pub struct Target {
    /// The latest version that has been seen.
    pub table: Arc<Relation>,
    /// What the producer calls it,
    name: String,
    /// and its columns.
    names: ColumnNames,
    /// What each of those stood for at first, before any column was replaced.
    first_names: ColumnNames,
    /// Whether `names` are the table's own.
    has_same_names: bool,
    names_at: Time,
    /// The columns that have got other values since then.
    pub recomputed: Vec<ColumnId>,
}

impl Target {
    /// The last table to have been called `name`, for a producer that began with the names of the time `names_at`. Its
    /// columns go by the names that they had when it became the producer's table, but for its `later_names`. So all of a
    /// producer's streams agree, whenever they are opened.
    pub fn find(catalog: &Catalog, name: &str, names_at: Option<Time>, later_names: &LaterNames) -> Result<Self> {
        let names_at = names_at.unwrap_or_else(|| catalog.last_naming());
        let holder = catalog.last_holder(name, names_at).and_then(|lineage| catalog.current(lineage));
        let table = catalog.table(holder.map_or(name, |holder| &holder.name))?.clone();
        let names = catalog.columns_when_called(&table, name, names_at, names_at)?;
        let (name, first_names) = (name.to_owned(), names.clone());
        let recomputed = catalog.recomputed_after(table.lineage, names_at);
        let mut target = Self { table, name, first_names, names, has_same_names: false, names_at, recomputed };
        target.take_up(catalog, later_names)?;
        Ok(target)
    }

    /// The names in `batch` that stand for no column yet.
    pub fn new_names(&self, batch: &RecordBatch) -> Vec<String> {
        let known = BTreeSet::from_iter(self.names.iter().map(|(_, name)| name.as_str()).chain([sql::DIFF]));
        let sent = batch.schema_ref().fields().iter().map(|field| field.name());
        sent.filter(|name| !known.contains(name.as_str())).cloned().collect()
    }

    /// Has each new name stay with the column that had it at its time. Gives those for which there was one.
    pub fn take_up(&mut self, catalog: &Catalog, names: &LaterNames) -> Result<LaterNames> {
        let mut taken = LaterNames::new();
        if catalog.current(self.table.lineage).is_none() {
            return Ok(taken);
        }
        for time in BTreeSet::from_iter(names.values().copied()) {
            for column in catalog.columns_when_called(&self.table, &self.name, self.names_at, time)? {
                if names.get(&column.1) == Some(&time) && self.names.iter().all(|(_, name)| *name != column.1) {
                    taken.insert(column.1.clone(), time);
                    self.names.push(column.clone());
                    self.first_names.push(column);
                }
            }
        }
        catalog.follow_replaced_columns(&self.table, &mut self.names, self.names_at);
        self.has_same_names = self.names == self.table.columns();
        Ok(taken)
    }

    /// The lineages of the tables that the producer's earlier streams may have written to.
    pub fn earlier_tables(&self, catalog: &Catalog) -> BTreeSet<sql::RelationId> {
        catalog.former_holders(&self.name, self.names_at)
    }

    /// The time of the stream's names, unless a stream with those of `time` would mean the same.
    pub fn names_unlike_at(&self, catalog: &Catalog, time: Time) -> Option<Time> {
        let recomputed = catalog.recomputed_after(self.table.lineage, self.names_at);
        let is_alike = |other: Self| {
            other.table.lineage == self.table.lineage
                && other.names.starts_with(&self.names)
                && other.recomputed == recomputed
        };
        (!Self::find(catalog, &self.name, Some(time), &LaterNames::new()).is_ok_and(is_alike)).then_some(self.names_at)
    }

    /// Takes the table as `catalog` has it, and says whether that is news. Fails if the producer's name for it has gone to
    /// another table, so that the producer connects again, and writes to that one.
    pub fn follow(&mut self, catalog: &Catalog) -> Result<bool> {
        let Some(latest) = catalog.current(self.table.lineage) else { return Ok(false) };
        if catalog.last_holder(&self.name, self.names_at).is_some_and(|holder| holder != latest.lineage) {
            return Err(Error::new(node::UNAVAILABLE, format!("another table is now called \"{}\"", self.name)));
        }
        let is_news = !Arc::ptr_eq(latest, &self.table);
        if is_news {
            self.recomputed = catalog.recomputed_after(latest.lineage, self.names_at);
            catalog.follow_replaced_columns(latest, &mut self.names, self.names_at);
            (self.table, self.has_same_names) = (latest.clone(), self.names == latest.columns());
        }
        Ok(is_news)
    }

    /// `batch` under the table's own names. A column that has been dropped is left out.
    pub fn renamed(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        if self.has_same_names {
            return Ok(batch.clone());
        }
        let is_sent = |name: &str| batch.column_by_name(name).is_some();
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (field, values) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            let meant = self.names.iter().find(|(_, name)| name == field.name());
            // A producer may write both a column and the one that has replaced it.
            if let Some(moved @ (heir, _)) = meant
                && !self.first_names.contains(moved)
                && self.first_names.iter().any(|(id, name)| id == heir && is_sent(name))
            {
                continue;
            }
            let name = match meant.map(|(id, _)| self.table.position_of(*id)) {
                Some(Some(position)) => self.table.schema.field(position).name(),
                Some(None) => continue,
                None => field.name(),
            };
            fields.push(field.as_ref().clone().with_name(name));
            columns.push(values.clone());
        }
        let schema = Schema::new_with_metadata(fields, batch.schema_ref().metadata().clone());
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(Arc::new(schema), columns, &options)?)
    }

    /// The columns that `batch` gives, by the producer's names.
    pub fn names_in(&self, batch: &RecordBatch) -> ColumnNames {
        let sent = self
            .names
            .iter()
            .filter(|(id, name)| self.table.position_of(*id).is_some() && batch.column_by_name(name).is_some());
        Vec::from_iter(BTreeMap::from_iter(sent.cloned()))
    }

    /// Whether a column of the table takes its default in `renamed`.
    pub fn uses_defaults(&self, renamed: &RecordBatch) -> bool {
        let mut fields = self.table.schema.fields().iter().enumerate();
        fields.any(|(at, field)| !self.table.is_generated(at) && renamed.column_by_name(field.name()).is_none())
    }
}
