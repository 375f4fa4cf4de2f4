//! Versions of a relation. A change to what it stores gives it a *successor*: a new relation with its name and its lineage.
//!
//! All that is made from it gets a successor in the same change, so each version still has one id, one set of
//! arrangements, and only older inputs. The former versions are *retired*: no name leads to them, and nothing is written
//! to them. They stay for a while, so that a subscriber can read them up to the change, and their successors from there.
//!
//! Successors may first be *staged*, to be filled and built unseen. Equal definitions share their arrangements, so the
//! change itself then finds those ready. All writes wait while nodes plan what a tick has committed, so successors are staged
//! a part at a time. They keep their ids in the change, and nodes keep their plans.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Definition, Form, MAX_EFFORT, Relation, SearchPath, Staging};
use crate::{Error, Result, SqlState};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Retirement {
    pub successor: RelationId,
    /// Whether the successor has another query, or is a plain view of one that has.
    pub has_other_query: bool,
    /// The tick of the change, once that has committed.
    pub time: Option<Time>,
}

/// Some successors that one commit can stage.
pub struct StagedPart {
    pub catalog: Catalog,
    /// The changed relation's is the first of the first part.
    pub relations: Vec<Arc<Relation>>,
    rest: Vec<Arc<Definition>>,
}

impl StagedPart {
    pub fn is_last(&self) -> bool {
        self.rest.is_empty()
    }

    /// The next part, in the `latest` catalog. What others' changes have outdated is left for the switch to make.
    pub fn next(&self, latest: &Catalog) -> Self {
        let mut next = Self { catalog: latest.clone(), relations: Vec::new(), rest: self.rest.clone() };
        for definition in next.take_part() {
            let exists = |id: &RelationId| next.catalog.by_id(*id).is_some() || latest.object(*id).is_some();
            if latest.current(definition.lineage()).is_some() && definition.depends_on.iter().all(exists) {
                _ = next.add(&definition);
            }
        }
        next.catalog.prune_plan();
        next
    }

    fn take_part(&mut self) -> Vec<Arc<Definition>> {
        let mut effort = 0;
        let has_room = |definition: &&Arc<Definition>| {
            effort += definition.effort;
            effort <= MAX_EFFORT / 4
        };
        let count = self.rest.iter().take_while(has_room).count().max(1);
        self.rest.drain(..count.min(self.rest.len())).collect()
    }

    fn add(&mut self, definition: &Definition) -> Result<()> {
        self.catalog.redefine(definition.clone(), &SearchPath::DEFAULT)?;
        self.relations.push(self.catalog.relations[&definition.id].clone());
        Ok(())
    }
}

impl Catalog {
    /// Puts `new` in the place of the relation whose id it has. Gives the id that it gets.
    pub(super) fn succeed(
        &self,
        new: Definition,
        path: &SearchPath,
        has_other_query: bool,
    ) -> Result<(Self, RelationId)> {
        let first = new.id;
        let mut affected = BTreeMap::from([(first, new)]);
        for reader in self.definitions.values().filter(|it| it.is_visible() && it.id > first) {
            if reader.depends_on.iter().any(|id| affected.contains_key(id)) {
                if reader.lack.is_none() {
                    self.planned(reader.id)?;
                }
                affected.insert(reader.id, reader.reprinted());
            }
        }
        let mut catalog = self.clone();
        for &id in affected.keys() {
            catalog.retire(id, Retirement { successor: id, has_other_query, time: None });
        }
        let (mut successors, mut other_queries) = (BTreeMap::new(), BTreeSet::new());
        for (old, mut definition) in affected {
            let is_first = old == first;
            let is_plain = definition.kind.is_inlined();
            let differs = is_first && has_other_query
                || is_plain && definition.depends_on.iter().any(|id| other_queries.contains(id));
            other_queries.extend((differs && is_plain).then_some(old));
            let mut inputs = definition.inputs.to_vec();
            inputs.iter_mut().for_each(|input| input.id = successors.get(&input.id).copied().unwrap_or(input.id));
            definition.first_version = Some(self.definitions[&old].lineage());
            let is_latest = |id: &RelationId| *id > old && inputs.iter().all(|input| *id > input.id);
            let staged = self.staged_views.get(&definition.lineage()).copied().filter(is_latest);
            definition.id = staged.unwrap_or(catalog.id_for(&definition.form()?));
            // Rights may have changed since it was staged, and its plan must not.
            definition.has_barriers = match staged.and_then(|id| self.definitions.get(&id)) {
                Some(staged) => staged.has_barriers,
                None => definition.has_barriers || self.needs_barriers(&definition),
            };
            (definition.inputs, definition.created) = (inputs.into(), None);
            // A table's successor is given its rows, but a view's computes them anew.
            definition.pin = definition.pin.filter(|_| definition.is_table());
            let (id, name) = (definition.id, definition.name.clone());
            let added = if is_first {
                catalog.add(definition, path).map(|added| added.catalog.expect("it is added"))
            } else {
                definition.depends_on.iter_mut().for_each(|id| *id = successors.get(id).copied().unwrap_or(*id));
                catalog.add_reader(old, definition)
            };
            let of_reader = |error: Error| Error {
                message: format!("\"{name}\" can't follow the change: {error}"),
                sqlstate: if error.sqlstate.as_str().starts_with("42") {
                    SqlState::INVALID_DEFINITION
                } else {
                    error.sqlstate
                },
                ..error
            };
            catalog = added.map_err(|error| if is_first { error } else { of_reader(error) })?;
            catalog.retire(old, Retirement { successor: id, has_other_query: differs, time: None });
            successors.insert(old, id);
        }
        // Nobody can have followed what the same commit has created, or what was left behind.
        let is_unseen = |it: &Definition| it.created.is_none() || it.lack.is_some();
        let unseen = successors.keys().filter(|id| is_unseen(&self.definitions[id]));
        for old in unseen {
            for earlier in
                catalog.definitions.values_mut().filter(|it| it.retirement.is_some_and(|it| it.successor == *old))
            {
                Arc::make_mut(earlier).retirement.iter_mut().for_each(|it| it.successor = successors[old]);
            }
            catalog.remove(*old);
        }
        // No subscriber follows a plain view to another query, so only what is made from it can need it.
        for &old in other_queries.iter().rev() {
            if !catalog.definitions.values().any(|reader| reader.depends_on.contains(&old)) {
                catalog.remove(old);
            }
        }
        catalog.prune_plan();
        Ok((catalog, successors[&first]))
    }

    fn retire(&mut self, id: RelationId, retirement: Retirement) {
        let definition = Arc::make_mut(self.definitions.get_mut(&id).expect("it is in the catalog"));
        definition.is_bound_by_name = false;
        if definition.retirement.replace(retirement).is_none() {
            self.ids.remove(&*definition.name.to_string());
        }
    }

    /// `CREATE OR REPLACE` of the view `old`.
    pub(super) fn replace(&self, old: &Definition, new: Definition, path: &SearchPath, noun: &str) -> Result<Altered> {
        if old.kind.noun() != noun {
            return Err(super::wrong_kind(&old.name.to_string(), noun));
        }
        Self::check_keeps_emission(old, &new)?;
        let (catalog, id) = self.succeed(Definition { id: old.id, kind: old.kind, ..new }, path, true)?;
        let has_readers = self.definitions.values().any(|it| it.is_visible() && it.depends_on.contains(&old.id))
            || self.connectors().any(|it| it.role == super::Role::Sink { from: old.lineage() });
        if let Some((before, after)) = self.by_id(old.id).zip(catalog.by_id(id)).filter(|_| has_readers)
            && let Some(lost) = (0..before.column_ids.len()).find(|&at| after.counterpart(before, at).is_none())
        {
            let message =
                format!("the new query must keep column \"{}\" and its type", before.schema.field(lost).name());
            return Err(
                Error::new(SqlState::INVALID_DEFINITION, message).with_hint("Columns can only be added at the end.")
            );
        }
        Ok(Altered::creating(catalog, id))
    }

    /// How the version `id` has ended, if it has.
    pub fn retirement(&self, id: RelationId) -> Option<Retirement> {
        self.definitions.get(&id)?.retirement
    }

    /// The retired versions that are kept, each with the time of its end.
    pub fn retired(&self) -> impl Iterator<Item = (&Arc<Relation>, Time)> {
        self.definitions.values().filter_map(|it| it.retirement?.time.and_then(|end| Some((self.by_id(it.id)?, end))))
    }

    /// The version before `id`, while that is kept.
    pub fn predecessor(&self, id: RelationId) -> Option<&Arc<Relation>> {
        self.definitions.get(&id)?.first_version?;
        self.by_id(self.definitions.values().find(|it| it.retirement.is_some_and(|it| it.successor == id))?.id)
    }

    /// The versions of a relation that give its rows at `time` and later, newest first, as far as they are kept.
    pub fn versions_since(&self, lineage: RelationId, time: Time) -> impl Iterator<Item = &Arc<Relation>> {
        let lasted =
            move |old: &&Arc<Relation>| self.retirement(old.id).and_then(|it| it.time).is_none_or(|end| time < end);
        std::iter::successors(self.current(lineage), move |version| self.predecessor(version.id).filter(lasted))
    }

    /// The first part of the successors that `change` would make. `None` unless it makes some, and nothing else that they need.
    pub fn stage_successors(
        &self,
        change: impl Fn(&Self) -> Result<Altered>,
        staging: Staging,
    ) -> Result<Option<StagedPart>> {
        let Altered { catalog: Some(after), created: Some(first), .. } = change(self)? else { return Ok(None) };
        let has_predecessor = after.predecessor(first).is_some_and(|old| self.current(old.lineage).is_some());
        if !has_predecessor || after.objects.keys().any(|id| !self.objects.contains_key(id)) {
            return Ok(None);
        }
        let staged = |it: &Definition| Arc::new(Definition { staging: Some(staging), ..it.clone() });
        let planned = after.definitions.range(first..).filter(|(_, definition)| definition.lack.is_none());
        let rest = planned.map(|(_, definition)| staged(definition)).collect();
        let catalog = Self { next_id: after.next_id, ..self.clone() };
        let mut part = StagedPart { catalog, relations: Vec::new(), rest };
        part.take_part().iter().try_for_each(|definition| part.add(definition))?;
        part.catalog.prune_plan();
        Ok(Some(part))
    }

    /// Makes the `change` for which `staged` has been made the successor of `old`.
    pub fn switch(
        &self,
        change: impl Fn(&Self) -> Result<Altered>,
        old: &Relation,
        staged: &Relation,
        staging: Staging,
    ) -> Result<Altered> {
        let along = self.definitions.get(&staged.id).and_then(|it| it.staging);
        let views = self.relations.values().filter(|it| !it.is_table());
        let views = views.filter(|it| along.is_some() && self.definitions[&it.id].staging == along);
        let ready = Self { staged_views: Arc::new(views.map(|it| (it.lineage, it.id)).collect()), ..self.clone() };
        let mut altered = if staged.is_table() { ready.publish(staged, change)? } else { change(&ready)? };
        altered.catalog.iter_mut().for_each(|after| after.staged_views = Arc::default());
        let is_as_planned = |after: &&Self| {
            let new = altered.created.and_then(|id| after.by_id(id));
            new.is_some_and(|new| {
                new.form == staged.form && after.predecessor(new.id).is_some_and(|it| it.id == old.id)
            })
        };
        let Some(after) = altered.catalog.as_ref().filter(is_as_planned) else {
            let message = format!("another session has changed \"{}\" meanwhile", old.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the statement again."));
        };
        Ok(Altered { catalog: after.unstage(|other| other == staging).catalog.or(altered.catalog), ..altered })
    }
}

impl Relation {
    /// The position here of a column of another `version`, if this has it with the same type.
    pub(crate) fn counterpart(&self, version: &Self, position: usize) -> Option<usize> {
        let own = self.position_of(version.column_ids[position])?;
        let (ours, theirs) = (self.schema.field(own), version.schema.field(position));
        let is_same = self.form != Form::View || ours.name() == theirs.name();
        let [ours, theirs] = [ours, theirs].map(|field| crate::SqlType::of_field(field).or_plain_text());
        (is_same && ours.is_same_but_for_labels(&theirs)).then_some(own)
    }
}
