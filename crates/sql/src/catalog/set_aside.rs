//! The last defence against a view that would keep the cluster from coming up: it is *set aside*.
//!
//! Such a view, and all that depends on it, is neither planned nor computed. It keeps its name, fails whatever names
//! it, and can be dropped. A table is never set aside, since its rows would be lost.

use std::sync::Arc;

use repr::RelationId;

use super::{Catalog, Definition, Edition, Kind};
use crate::budget::Planning;
use crate::{Error, Result, SqlState, under_way};

const BLAMED: &str = "nodes kept crashing or getting stuck while they worked on it, or planned it differently";

impl Catalog {
    /// The name of each relation that is set aside, and why it is.
    pub fn set_aside(&self) -> impl Iterator<Item = (&str, &str)> {
        self.set_aside.iter().map(|(id, why)| (self.definitions[id].name.as_str(), &**why))
    }

    /// The id, the name and the statement of each relation that is set aside.
    pub fn set_aside_statements(&self) -> impl Iterator<Item = (RelationId, &str, &str)> {
        self.set_aside.keys().map(|id| &self.definitions[id]).map(|it| (it.id, it.name.as_str(), it.sql.as_str()))
    }

    pub(super) fn set_aside_error(&self, id: RelationId) -> Error {
        let Definition { name, kind, .. } = &*self.definitions[&id];
        let message = format!("{} \"{name}\" is set aside, because {}", kind.noun(), self.set_aside[&id]);
        Error::new(SqlState::new(b"55000"), message).with_hint("Drop it. It can then be created again.")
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
    pub(super) fn plan_or_set_aside(
        &mut self,
        definition: &Definition,
        is_blamed: impl Fn(RelationId) -> bool,
    ) -> Result<()> {
        let Definition { id, name, sql, accepted, .. } = definition;
        if let Some(why) = self.reason_to_set_aside(definition, is_blamed) {
            self.set_aside.insert(*id, why);
            return Ok(());
        }
        under_way::set(Some(*id));
        self.edition = definition.edition;
        let planned = Planning::Replay.run(|| self.plan_relation(*id, name, sql, accepted));
        self.edition = Edition::CURRENT;
        under_way::set(None);
        match planned {
            Ok((relation, _)) => _ = self.relations.insert(*id, Arc::new(relation)),
            Err(error) if is_table(definition) => return Err(error),
            Err(error) => _ = self.set_aside.insert(*id, format!("it can't be planned: {error}").into()),
        }
        Ok(())
    }

    fn reason_to_set_aside(&self, definition: &Definition, is_blamed: impl Fn(RelationId) -> bool) -> Option<Arc<str>> {
        if is_blamed(definition.id) && !is_table(definition) {
            return Some(BLAMED.into());
        }
        let input = definition.depends_on.iter().find(|id| self.set_aside.contains_key(id))?;
        Some(format!("it depends on \"{}\", which is", self.definitions[input].name).into())
    }
}

fn is_table(definition: &Definition) -> bool {
    matches!(definition.kind, Kind::Table | Kind::UpsertTable)
}
