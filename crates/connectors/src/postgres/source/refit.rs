//! Makes our tables fit the shapes that the upstream's have now, by a [migration](crate::migration).

use std::collections::HashMap;
use std::sync::Arc;

use node::{Position, PositionWriter, StagedWrite};
use pgwire_replication::Lsn;
use session::rewrite::Filling;
use sql::{Catalog, Connector, Result, SqlType};

use super::filter;
use super::pgoutput::{Oid, Xid};
use super::shape::Shape;
use super::tables::{Followed, add_enum, add_enums, has_its_name, is_about_a_value, stored_as_text, table_names};
use super::upstream::Horizon;
use crate::migration::{Migration, Target, TargetColumn, current, rename_tables};
use crate::task::{Task, changed_to};

/// One of our tables, and the shape that it is to get.
#[derive(Clone)]
pub struct Refit {
    pub table: Followed,
    pub later: Shape,
    /// Whether both shapes are of one upstream table, so that a column is known by its number.
    pub is_same_table: bool,
}

impl Refit {
    pub fn target(&self, schema: &str) -> Target {
        let (known, key) = (&self.table.shape.columns, self.later.key());
        let columns = self.later.columns.iter().enumerate().map(|(position, new)| {
            let was = known.iter().position(|old| match self.is_same_table {
                true => old.number == new.number,
                false => old.name == new.name,
            });
            let keeps_type = was.is_some_and(|was| known[was].can_hold(new));
            let new_type = (!keeps_type).then(|| new.our_type(schema, key.contains(&position)));
            TargetColumn { name: new.name.clone(), was, new_type, older_value: new.missing.clone() }
        });
        Target { table: self.table.relation.lineage, columns: columns.collect(), key }
    }

    /// Whether the stream can write to its table while the job runs.
    pub fn goes_on(&self, schema: &str) -> bool {
        self.target(schema).only_adds_to(&self.table.relation)
    }

    /// Gives the tables of `refits` their new names and labels. One that can't get the rest is stopped.
    pub fn begin_all(catalog: &mut Catalog, source: &mut Connector, refits: &[Self]) -> Result<()> {
        for refit in refits {
            let mut trial = catalog.clone();
            let begun = add_enums(&mut trial, &source.name, &refit.later)
                .and_then(|()| refit.add_labels(&mut trial, &source.name))
                .and_then(|()| refit.target(&source.name).begin(&mut trial));
            match (refit.later.flaw(), begun) {
                (Some(why), _) => refit.table.stop(source, &why),
                (None, Ok(())) => *catalog = trial,
                (None, Err(error)) if is_about_a_value(&error) => refit.table.stop(source, &error.message),
                (None, Err(error)) => return Err(error),
            }
        }
        Self::rename_all(catalog, source, refits)
    }

    /// A column keeps its enum here when the upstream renames that, and must still get the new labels.
    fn add_labels(&self, catalog: &mut Catalog, schema: &str) -> Result<()> {
        for (column, target) in self.later.columns.iter().zip(self.target(schema).columns) {
            let (Some(upstream), Some(was), None) = (&column.enum_type, target.was, target.new_type) else { continue };
            let held = SqlType::of_field(self.table.relation.schema.field(was));
            let Some(held) = held.item().unwrap_or(&held).as_enum() else { continue };
            let ours =
                catalog.objects().find(|it| it.is_type() && it.name.sql() == held.name).map(|it| it.name.clone());
            ours.map_or(Ok(()), |name| add_enum(catalog, &name, upstream))?;
        }
        Ok(())
    }

    /// Gives only the tables themselves their new names.
    pub fn rename_all(catalog: &mut Catalog, source: &mut Connector, refits: &[Self]) -> Result<()> {
        let (all, mut wanted) = (Followed::all(catalog, source)?, Vec::new());
        for Self { table, later, .. } in refits {
            let (ours, names) = (current(catalog, table.relation.lineage)?, table_names(later));
            if !has_its_name(catalog, &ours, later) {
                wanted.push((ours.lineage, names));
            }
        }
        rename_tables(catalog, source, &wanted);
        Followed::save_all(catalog, source, all)
    }
}

/// Which of the log's transactions some tables lack.
#[derive(Clone, Default)]
pub struct Start {
    /// They have all that committed before this.
    pub since: Lsn,
    /// And those that this snapshot saw.
    pub seen: Option<Arc<Horizon>>,
    /// What they have, and the DDL that gave them their shapes, committed before this. No earlier position may show them.
    pub until: Lsn,
}

impl Start {
    pub fn at(since: Lsn) -> Self {
        Self { since, seen: None, until: since }
    }

    pub fn has(&self, commit: Lsn, xid: Xid) -> bool {
        commit < self.since || commit < self.until && self.seen.as_ref().is_some_and(|seen| seen.has_ended(xid))
    }
}

/// Tables that have been copied or rebuilt unseen, and are yet to get the log from their `start` on. Dropping it gives them up.
#[derive(Default)]
pub struct Prepared {
    pub migration: Migration,
    /// The versions to write to, with their new shapes.
    pub tables: Vec<Followed>,
    /// The shapes that the log may still have, of those whose rows were carried over.
    pub former: Vec<Shape>,
    pub start: Start,
    /// Those that get no successor and stay with the stream. It has written to them since `start`, so they lack nothing.
    pub never_behind: Vec<Oid>,
    /// With what has been written to them so far.
    pub staged: Option<StagedWrite>,
    /// The notes about the filters of those that were copied.
    pub filters: Vec<(String, String)>,
    /// Those that lack rows which they could not hold, and why. They stop as they are published.
    pub refused: HashMap<Oid, String>,
}

impl Prepared {
    /// Builds the successors of those of the `refits` that have begun, and have not been stopped.
    pub async fn new(task: &Task, mut refits: Vec<Refit>, filling: Filling) -> Result<Self> {
        let source = task.current(&task.node.known_catalog())?.clone();
        refits.retain(|refit| source.why_stopped(refit.table.relation.lineage).is_none());
        let targets = refits.iter().map(|refit| (refit.target(&source.name), filling.clone())).collect();
        let mut prepared = Self { migration: Migration::prepare(task, targets).await?, ..Self::default() };
        let catalog = task.node.known_catalog();
        for refit in refits {
            let relation = prepared.migration.version(&catalog, refit.table.relation.lineage)?;
            if matches!(filling, Filling::Carried(_)) {
                let is_live = relation.id == refit.table.relation.id && refit.goes_on(&source.name);
                prepared.never_behind.extend(is_live.then_some(refit.later.oid));
                prepared.former.push(refit.table.shape);
            }
            prepared.tables.push(Followed { relation, shape: refit.later });
        }
        Ok(prepared)
    }

    pub fn former_of(&self, table: &Followed) -> Option<Shape> {
        self.former.iter().find(|it| it.oid == table.shape.oid).cloned()
    }

    /// Gives `source` the filters that they were copied with.
    pub fn note_filters(&self, source: &mut Connector) {
        for table in self.tables.iter().filter(|_| self.former.is_empty()) {
            source.notes.remove(&format!("{}{}", filter::NOTE_PREFIX, table.shape.oid));
        }
        source.notes.extend(self.filters.clone());
    }

    /// Publishes `staged` at `position`, with these tables, and with what `note` does to the source.
    pub async fn publish(
        self,
        task: &Task,
        writer: &mut PositionWriter,
        position: Position,
        staged: &StagedWrite,
        note: impl Fn(&mut Connector) -> Result<()> + Send + Sync,
    ) -> Result<()> {
        let change = |catalog: &Catalog| {
            let mut source = Connector::clone(task.current(catalog)?);
            note(&mut source)?;
            if self.tables.is_empty() {
                return catalog.with_connector(source).map(changed_to);
            }
            let catalog = self.migration.switch(catalog.clone())?;
            for Followed { relation, shape } in &self.tables {
                let table = Followed { relation: current(&catalog, relation.lineage)?, shape: shape.clone() };
                table.save(&mut source)?;
                self.refused.get(&shape.oid).into_iter().for_each(|why| table.stop(&mut source, why));
                source.unsettled.remove(&relation.lineage);
            }
            self.note_filters(&mut source);
            source.stored_as_text = stored_as_text(&catalog, &source)?;
            catalog.with_connector(source).map(changed_to)
        };
        if writer.committed().is_none_or(|(committed, _)| committed.offset < position.offset) {
            return writer.publish(position, staged, change).await;
        }
        // The other tables are there already.
        writer.confirm_claim().await?;
        staged.publish_with(&[], None, change).await.map(drop)
    }
}
