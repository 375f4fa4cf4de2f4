//! The last defence against a view that would keep the cluster from coming up: it is *set aside*.
//!
//! Such a view, and all that depends on it, is neither planned nor computed. It keeps its name, fails whatever names
//! it, and can be dropped. A table is never set aside, since its rows would be lost. So it is with a view that can't
//! [follow](super::following) a source's table.

use std::sync::Arc;

use repr::RelationId;

use super::{Catalog, Definition, Kind, Relation, SearchPath};
use crate::budget::Planning;
use crate::{Error, Result, SqlState, under_way};

const BLAMED: &str = "nodes kept crashing or getting stuck while they worked on it, or planned it differently";

impl Catalog {
    /// The name of each relation that is set aside, and why it is.
    pub fn set_aside(&self) -> impl Iterator<Item = (String, &str)> {
        self.set_aside_ids().map(|(id, name)| (name, &*self.set_aside[&id]))
    }

    /// The id and the name of each relation that is set aside.
    pub fn set_aside_ids(&self) -> impl Iterator<Item = (RelationId, String)> {
        let visible = self.set_aside.keys().map(|id| &self.definitions[id]).filter(|it| it.is_visible());
        visible.map(|definition| (definition.id, definition.name.to_string()))
    }

    /// The kind and the name of each, and the error that its readers get.
    pub fn set_aside_errors(&self) -> impl Iterator<Item = (Kind, String, Error)> {
        self.set_aside_ids().map(|(id, name)| (self.definitions[&id].kind, name, self.set_aside_error(id)))
    }

    pub(super) fn set_aside_error(&self, id: RelationId) -> Error {
        let Definition { name, kind, lack, .. } = &*self.definitions[&id];
        let message = format!("{} \"{name}\" is set aside, because {}", kind.noun(), self.set_aside[&id]);
        let remedy = lack.as_ref().and_then(|lack| self.remedy(lack));
        Error::new(SqlState::new(b"55000"), message)
            .with_hint(remedy.as_deref().unwrap_or("Drop it. It can then be created again."))
    }

    /// Sets aside those of the relations that are planned already which must be.
    pub(super) fn set_aside_planned(&mut self, is_blamed: impl Fn(RelationId) -> bool) {
        for definition in self.definitions.values() {
            if let Some(why) = self.reason_to_set_aside(definition, &is_blamed) {
                self.relations.remove(&definition.id);
                self.set_aside.entry(definition.id).or_insert(why);
            }
        }
    }

    /// A view that an earlier release accepted may be refused by this one. That must not stop the node.
    /// One that is `known` has been planned already.
    pub(super) fn plan_or_set_aside(
        &mut self,
        definition: &mut Definition,
        known: Option<&Arc<Relation>>,
        is_blamed: impl Fn(RelationId) -> bool,
    ) -> Result<()> {
        let id = &definition.id.clone();
        if let Some(why) = self.reason_to_set_aside(definition, is_blamed) {
            self.set_aside.insert(*id, why);
            return Ok(());
        }
        if let Some(known) = known {
            self.relations.insert(*id, known.clone());
            return Ok(());
        }
        under_way::set(Some(*id));
        let planned =
            Planning::Replay.run(|| self.plan_relation(definition, &SearchPath::DEFAULT, &definition.accepted));
        under_way::set(None);
        match planned {
            Ok((relation, _)) => {
                definition.is_bound_by_name |= relation.inputs != definition.inputs;
                definition.adopt(&relation);
                self.relations.insert(*id, Arc::new(relation));
            }
            Err(error) if definition.is_table() => return Err(error),
            Err(error) => _ = self.set_aside.insert(*id, format!("it can't be planned: {error}").into()),
        }
        Ok(())
    }

    fn reason_to_set_aside(&self, definition: &Definition, is_blamed: impl Fn(RelationId) -> bool) -> Option<Arc<str>> {
        if definition.lack.is_some() {
            return self.reason_of_lack(definition);
        } else if is_blamed(definition.id) && !definition.is_table() {
            return Some(BLAMED.into());
        }
        let input = definition.depends_on.iter().find(|id| self.set_aside.contains_key(id))?;
        Some(format!("it depends on \"{}\", which is", self.definitions[input].name).into())
    }
}
