//! What one change to the catalog has touched, and whether a relation is still as somebody saw it.
//!
//! A transaction's statement is run again by its names. Its rows were read and written for what those names first stood for, so
//! it must not come to touch anything else.

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::RelationId;

use super::conflict;
use crate::Result;
use crate::catalog::{Catalog, ColumnId, Definition, Form, Object, Relation, Sequence, WrittenName};

pub(super) struct Footprint {
    /// The committed relations that it drops, renames or alters, as they are committed.
    pub relations: Vec<Arc<Relation>>,
    /// The lineages of those that it renames.
    renamed: Vec<RelationId>,
    /// The relations that it drops or gives a successor, committed or not.
    pub dropped: Vec<RelationId>,
    /// The other committed objects that it alters or drops.
    objects: Vec<Arc<Object>>,
    /// The sequences that it creates or restarts.
    pub started: Vec<RelationId>,
    /// Those of them that it has go on from somewhere other than their beginning.
    pub moved: Vec<Move>,
    /// Those whose step or bounds it changes.
    pub altered: Vec<RelationId>,
    pub new_table: Option<Arc<Relation>>,
    new_view: Option<NewView>,
}

/// A restart that is not meant to give values again, and so must not be overtaken.
pub(super) struct Move {
    pub sequence: RelationId,
    /// The first value that no node had taken before it, times `direction`.
    pub mark: i128,
    /// 1 if the sequence rises, and -1 if it falls.
    pub direction: i128,
    /// Whether it goes back from there, perhaps only to values that nodes have taken and not yet given.
    pub is_behind: bool,
}

/// A view, and what its names stand for.
struct NewView {
    view: Arc<Relation>,
    inputs: BTreeSet<Meaning>,
}

/// A name, the lineage of the committed thing that it stands for, and perhaps one of that one's columns.
type Meaning = (WrittenName, RelationId, Option<(ColumnId, String)>);

impl NewView {
    fn of(view: &Arc<Relation>, committed: &Catalog) -> Self {
        let mut inputs = BTreeSet::new();
        for input in view.inputs.iter() {
            let lineage =
                committed.visible(input.id).map(|it| it.lineage()).or(committed.object(input.id).map(|it| it.id));
            let columns = input.columns.iter().cloned().map(Some).chain([None]);
            inputs.extend(columns.filter_map(|column| Some((input.written.clone(), lineage?, column))));
        }
        Self { view: view.clone(), inputs }
    }

    fn means_the_same_as(&self, again: &Self) -> bool {
        let columns = |it: &Self| {
            Vec::from_iter(
                it.view.schema.fields().iter().map(|field| (field.name().clone(), field.data_type().clone())),
            )
        };
        self.inputs.is_subset(&again.inputs) && columns(self) == columns(again)
    }
}

impl Footprint {
    /// That of the change from `before` to `after`, in a transaction that builds on `committed`.
    pub fn of(committed: &Catalog, before: &Catalog, after: &Catalog, created: Option<RelationId>) -> Self {
        let (mut relations, mut renamed, mut dropped) = (Vec::new(), Vec::new(), Vec::new());
        for old in before.definitions.values().filter(|it| it.is_visible()) {
            let new = after.definitions.get(&old.id).filter(|it| it.is_visible());
            // A view's options are in its statement.
            let has_same_options = |new: &Definition| old.form != Some(Form::View) || new.sql == old.sql;
            let is_same = |new: &Definition| new.name == old.name && new.form == old.form && has_same_options(new);
            if new.is_some_and(|new| Arc::ptr_eq(old, new) || is_same(new)) {
                continue;
            }
            dropped.extend(new.is_none().then_some(old.id));
            if let Some(relation) = committed.visible(old.id).and_then(|it| committed.by_id(it.id)) {
                renamed.extend(new.filter(|new| new.name != old.name).map(|_| relation.lineage));
                relations.push(relation.clone());
            }
        }
        let (mut objects, mut started, mut altered) = (Vec::new(), Vec::new(), Vec::new());
        for new in after.objects().filter(|new| before.object(new.id).is_none_or(|old| !Arc::ptr_eq(old, new))) {
            objects.extend(committed.object(new.id).cloned());
            let old = before.object(new.id).and_then(|old| old.sequence());
            let rule = |it: &Sequence| (it.increment, it.min, it.max);
            altered.extend(old.zip(new.sequence()).filter(|(old, new)| rule(old) != rule(new)).map(|_| new.id));
            started
                .extend(new.sequence().filter(|it| old.is_none_or(|old| old.restarts != it.restarts)).map(|_| new.id));
        }
        let move_of = |&sequence: &RelationId| {
            let [old, new] = [before, after].map(|catalog| catalog.object(sequence)?.sequence());
            let (old, new) = old.zip(new).filter(|(old, new)| new.next != i128::from(old.start))?;
            let direction = i128::from(new.increment.signum());
            let [mark, next] = [old, new].map(|it| it.next * direction);
            Some(Move { sequence, mark, direction, is_behind: next < mark })
        };
        let moved = started.iter().filter_map(move_of).collect();
        let gone = before.objects().filter(|old| after.object(old.id).is_none());
        objects.extend(gone.filter_map(|old| committed.object(old.id).cloned()));
        let new_table = created.and_then(|id| after.by_id(id)).filter(|new| new.is_table()).cloned();
        let new_view = created.and_then(|id| after.by_id(id)).filter(|new| new.form == Form::View);
        let new_view = new_view.map(|view| NewView::of(view, committed));
        Self { relations, renamed, dropped, objects, started, moved, altered, new_table, new_view }
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations.iter().filter(|relation| relation.is_table())
    }

    /// Fails if another has altered or replaced one of its tables.
    pub fn check_base(&self, committed: &Catalog) -> Result<()> {
        match self.tables().find(|table| committed.has_replaced(table)) {
            Some(table) => Err(conflict(format!("\"{}\" has been altered or replaced.", table.name))),
            None => Ok(()),
        }
    }

    /// Fails if running the change `again` has touched more than this. Only views that follow or go along may be added.
    pub fn check_covers(&self, again: &Self) -> Result<()> {
        let is_foreign = |it: &&Arc<Relation>| match it.is_table() {
            true => self.tables().all(|own| own.id != it.id),
            false if again.renamed.contains(&it.lineage) => !self.renamed.contains(&it.lineage),
            false => self.relations.iter().any(|own| own.qualified == it.qualified && own.lineage != it.lineage),
        };
        let relation = again.relations.iter().find(is_foreign).map(|it| it.name.clone());
        let object = again.objects.iter().find(|it| self.objects.iter().all(|own| own.id != it.id));
        if let Some(name) = relation.or(object.map(|it| it.name.to_string())) {
            return Err(conflict(format!("\"{name}\" is not the one that this transaction changed.")));
        }
        let is_overtaken = |it: &&Arc<Object>| {
            let [first, now] = [self, again].map(|run| run.moved.iter().find(|moved| moved.sequence == it.id));
            first.zip(now).is_some_and(|(first, now)| now.is_behind && now.mark > first.mark)
        };
        if let Some(sequence) = again.objects.iter().find(is_overtaken) {
            return Err(conflict(format!("Others have drawn from \"{}\" up to its new start.", sequence.name)));
        }
        if let Some((first, now)) = self.new_view.as_ref().zip(again.new_view.as_ref())
            && !first.means_the_same_as(now)
        {
            return Err(conflict(format!("\"{}\" would now read something else.", now.view.name)));
        }
        match self.new_table.as_ref().zip(again.new_table.as_ref()) {
            Some((first, now)) if !first.stores_rows_as(now) => {
                Err(conflict(format!("\"{}\" would now have other columns.", now.name)))
            }
            _ => Ok(()),
        }
    }
}

impl Catalog {
    fn visible(&self, id: RelationId) -> Option<&Arc<Definition>> {
        self.definitions.get(&id).filter(|it| it.is_visible())
    }

    /// Whether `relation`, of another catalog, is the current version here, with the same name and definition.
    pub fn still_has(&self, relation: &Relation) -> bool {
        self.visible(relation.id).is_some() && self.by_id(relation.id).is_some_and(|own| own.is_defined_as(relation))
    }

    /// Whether `relation` has been renamed or altered, or another has taken its name. Merely to be dropped is neither.
    pub fn has_replaced(&self, relation: &Relation) -> bool {
        !self.still_has(relation)
            && (self.current(relation.lineage).is_some() || self.holder_of(&relation.qualified).is_some())
    }

    /// Whether `relation` lives on under another name, and its own has gone to another.
    pub fn has_given_away_name_of(&self, relation: &Relation) -> bool {
        self.visible(relation.id).is_none_or(|own| own.name != relation.qualified)
            && self.holder_of(&relation.qualified).is_some_and(|holder| holder.lineage() != relation.lineage)
            && self.current(relation.lineage).is_some()
    }
}

impl Relation {
    /// Whether it is the same version as `other`, with the same name and definition.
    pub fn is_defined_as(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.id == other.id && self.qualified == other.qualified && self.form == other.form
    }

    fn stores_rows_as(&self, other: &Self) -> bool {
        let types = |table: &Self| Vec::from_iter(table.schema.fields().iter().map(|it| it.data_type().clone()));
        // A type or a domain may have been replaced by another of its name.
        let has_same_inputs = self.depends_on.iter().all(|id| id.is_provisional() || other.depends_on.contains(id));
        has_same_inputs && self.kind == other.kind && self.column_ids == other.column_ids && types(self) == types(other)
    }
}
