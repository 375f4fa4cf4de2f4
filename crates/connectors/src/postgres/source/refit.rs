//! Makes our tables fit the shapes that the upstream's have now, by a [migration](crate::migration).

use std::collections::HashMap;
use std::sync::Arc;

use node::{Position, PositionWriter, StagedWrite};
use pgwire_replication::Lsn;
use session::rewrite::Filling;
use sql::{Catalog, Connector, PUBLIC, QualifiedName, Relation, Result, SqlType};

use super::pgoutput::{Oid, Xid};
use super::shape::{Column, Shape};
use super::tables::{Followed, add_enum, add_enums, create_table, expires_at, is_about_a_value, stored_as_text, zone};
use super::upstream::Horizon;
use super::{filter, history, names};
use crate::migration::{Migration, NewExpiry, Target, TargetColumn, aside, current, rename_columns};
use crate::task::{Task, changed_to};

/// One of our tables, and the shape that it is to get.
#[derive(Clone)]
pub struct Refit {
    pub table: Followed,
    pub later: Shape,
}

impl Refit {
    pub fn target(&self, source: &Connector) -> Result<Target> {
        let (ours, key) = (&self.table.relation, self.later.key());
        let is_ours = |name: &str| ours.schema.index_of(name).is_ok();
        let (mut columns, mut lost_labels) = (Vec::<TargetColumn>::new(), Vec::new());
        for (position, (new, was)) in self.later.columns.iter().zip(self.former_positions()).enumerate() {
            let is_taken = |name: &str| {
                is_ours(name)
                    || self.later.columns.iter().any(|it| it.name == name)
                    || columns.iter().any(|it| it.name == name)
            };
            let name = match was {
                Some(was) => ours.schema.field(was).name().clone(),
                None if is_ours(&new.name) => aside(&new.name, is_taken),
                None => new.name.clone(),
            };
            let kept = was.filter(|&was| self.table.shape.columns[was].can_hold(new));
            let mut new_type = kept.is_none().then(|| new.our_type(&source.name, key.contains(&position)));
            if let Some((was, held)) = was.and_then(|was| Some((was, self.held_enum(was)?)))
                && new.enum_type.is_some()
            {
                for label in self.lost_labels(&self.table.shape.columns[was], new) {
                    lost_labels.push((held.clone(), label));
                    // Only a successor can leave views behind.
                    let is_array = SqlType::of_field(ours.schema.field(was)).item().is_some();
                    new_type.get_or_insert_with(|| format!("{held}{}", if is_array { "[]" } else { "" }));
                }
            }
            columns.push(TargetColumn { name, was, new_type, older_value: new.missing.clone() });
        }
        let expiry = self.new_expiry(source, &columns)?;
        Ok(Target { table: ours.lineage, columns, key, expiry, lost_labels })
    }

    /// Where our table has each of the later columns.
    fn former_positions(&self) -> Vec<Option<usize>> {
        let known = &self.table.shape.columns;
        if self.table.shape.shares_ids_with(&self.later) {
            return self.later.columns.iter().map(|new| known.iter().position(|it| it.number == new.number)).collect();
        }
        // No column can move to the right. From the first that would have to, all are new.
        let mut next = 0;
        let position = |new: &Column| {
            let was = known.iter().position(|old| old.name == new.name).filter(|was| *was >= next);
            next = was.map_or(usize::MAX, |was| was + 1);
            was
        };
        self.later.columns.iter().map(position).collect()
    }

    /// The name, in SQL, of the enum that our column at `position` has. It keeps that when the upstream renames its own.
    fn held_enum(&self, position: usize) -> Option<String> {
        let held = SqlType::of_field(self.table.relation.schema.field(position));
        Some(held.item().unwrap_or(&held).as_enum()?.name.clone())
    }

    /// Those that are gone, or have left their names to others.
    fn lost_labels(&self, old: &Column, new: &Column) -> Vec<String> {
        let has_ids = self.table.shape.shares_ids_with(&self.later);
        let is_lost = |(id, label): &&(Oid, String)| match new.labels().iter().find(|it| has_ids && it.0 == *id) {
            Some((_, now)) => now != label,
            None => new.labels().iter().all(|(_, other)| other != label),
        };
        old.labels().iter().filter(is_lost).map(|(_, label)| label.clone()).collect()
    }

    /// `expires_at` goes by the names that the upstream has now, as it would for a new table. `None` if that changes nothing.
    fn new_expiry(&self, source: &Connector, columns: &[TargetColumn]) -> Result<Option<NewExpiry>> {
        let Some(option) = expires_at(source)? else { return Ok(None) };
        let (ours, zone, mut trial) = (&self.table.relation, zone(source)?, Catalog::default());
        let fresh = match create_table(&mut trial, &QualifiedName::new(PUBLIC, "t"), &self.later, Some(option), &zone) {
            Err(_) if ours.expiry.is_none() => return Ok(None),
            fresh => fresh?,
        };
        let used = |table: &Relation| {
            let positions = 0..table.schema.fields().len();
            let used = positions.filter(|&at| table.expiry.as_ref().is_some_and(|it| it.uses(at)));
            Vec::from_iter(used.map(|at| (Some(at), table.schema.field(at).name().clone())))
        };
        let wanted = used(&fresh).into_iter().map(|(at, name)| (at.and_then(|at| columns[at].was), name));
        if wanted.eq(used(ours)) {
            return Ok(None);
        }
        rename_columns(&mut trial, fresh.lineage, &Vec::from_iter(columns.iter().map(|it| it.name.as_str())))?;
        Ok(Some(NewExpiry { sql: current(&trial, fresh.lineage)?.expiry.as_ref().map(|it| it.sql.clone()), zone }))
    }

    /// Whether the stream can write to its table while the job runs. No name may then show what another has upstream.
    pub fn goes_on(&self, source: &Connector) -> bool {
        let (ours, later) = (&self.table.relation, &self.later);
        let is_anothers =
            |(position, new): (usize, &Column)| ours.schema.index_of(&new.name).is_ok_and(|at| at != position);
        self.table.shape.sql_name() == later.sql_name()
            && !later.columns.iter().enumerate().any(is_anothers)
            && self.target(source).is_ok_and(|target| target.only_adds_to(ours))
    }

    /// Gives the tables of `refits` their new labels and lengths. One that can't get the rest is stopped.
    pub fn begin_all(catalog: &mut Catalog, source: &mut Connector, refits: &[Self]) -> Result<()> {
        for refit in refits {
            let mut trial = catalog.clone();
            let begun = add_enums(&mut trial, &source.name, &refit.later)
                .and_then(|()| refit.add_labels(&mut trial))
                .and_then(|()| refit.target(source)?.begin(&mut trial));
            match (refit.later.flaw(), begun) {
                (Some(why), _) => refit.stop(catalog, source, &why)?,
                (None, Ok(())) => *catalog = trial,
                (None, Err(error)) if is_about_a_value(&error) => refit.stop(catalog, source, &error.message)?,
                (None, Err(error)) => return Err(error),
            }
        }
        Ok(())
    }

    /// Our table then stands for the later one, which would otherwise be taken for a newcomer again and again.
    fn stop(&self, catalog: &Catalog, source: &mut Connector, why: &str) -> Result<()> {
        let mut table = self.table.clone();
        if !table.shape.shares_ids_with(&self.later) {
            table.shape.forget_ids();
            table.shape.oid = self.later.oid;
        }
        (table.shape.schema, table.shape.name) = (self.later.schema.clone(), self.later.name.clone());
        table.stop(source, why);
        table.save(catalog, source)
    }

    fn add_labels(&self, catalog: &mut Catalog) -> Result<()> {
        for (column, was) in self.later.columns.iter().zip(self.former_positions()) {
            let kept = was.filter(|&was| self.table.shape.columns[was].can_hold(column));
            let Some((upstream, held)) = column.enum_type.as_ref().zip(kept.and_then(|was| self.held_enum(was))) else {
                continue;
            };
            let ours = catalog.objects().find(|it| it.is_type() && it.name.sql() == held).map(|it| it.name.clone());
            ours.map_or(Ok(()), |name| add_enum(catalog, &name, upstream))?;
        }
        Ok(())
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
        let targets = Result::<_>::from_iter(refits.iter().map(|refit| Ok((refit.target(&source)?, filling.clone()))))?;
        let mut prepared = Self { migration: Migration::prepare(task, targets).await?, ..Self::default() };
        let catalog = task.node.known_catalog();
        for refit in refits {
            let relation = prepared.migration.version(&catalog, refit.table.relation.lineage)?;
            if matches!(filling, Filling::Carried(_)) {
                let is_live = relation.id == refit.table.relation.id && refit.goes_on(&source);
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

    /// Publishes `staged` at `position`, with these tables under their new names, and with what `note` does to the source.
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
            let before = Followed::all(catalog, &source)?;
            let mut catalog = self.migration.switch(catalog.clone())?;
            for Followed { relation, shape } in &self.tables {
                let names = Vec::from_iter(shape.columns.iter().map(|column| column.name.as_str()));
                rename_columns(&mut catalog, relation.lineage, &names)?;
                let table = Followed { relation: current(&catalog, relation.lineage)?, shape: shape.clone() };
                table.save(&catalog, &mut source)?;
                self.refused.get(&shape.oid).into_iter().for_each(|why| table.stop(&mut source, why));
                source.unsettled.remove(&relation.lineage);
            }
            self.note_filters(&mut source);
            names::rename_tables(&mut catalog, &mut source, &before)?;
            source.stored_as_text = stored_as_text(&catalog, &source)?;
            history::note_migration(&mut source, self.start.until);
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
