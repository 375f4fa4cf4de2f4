//! Temporary tables, views and sequences. They are ordinary ones, in a schema that only one session's path leads to.
//!
//! Nothing outside such a schema depends on what is in it, so it can be dropped, or left out of a dump, at any time.

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::RelationId;

use super::{Catalog, SearchPath};
use crate::bind::refuse;
use crate::{Error, Result, SqlState};

/// What a session calls its own temporary schema. The real name goes on from there.
pub const TEMPORARY: &str = "pg_temp";
/// Begins the name of a schema that is no session's, but holds a sink's outbox, and lasts as long as that sink.
pub const OUTBOX_PREFIX: &str = "pg_temp_sink_";

/// No user can create a schema with such a name.
pub fn is_temporary(schema: &str) -> bool {
    schema.starts_with(TEMPORARY)
}

impl Catalog {
    /// What is listed for a session with this `path`. It is only good for listing.
    pub fn as_seen_on(self: &Arc<Self>, path: &SearchPath) -> Arc<Self> {
        let mut seen = self.clone();
        for id in self.ids_in(|schema| is_temporary(schema) && path.temporary_schema() != Some(schema)) {
            Arc::make_mut(&mut seen).remove(id);
        }
        seen
    }

    /// Whether it has the relations, types, sequences and schemas of `other`, but for those that are temporary.
    pub fn has_lasting_definitions_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|catalog| {
            let temporary = catalog.ids_in(is_temporary);
            let relations = Vec::from_iter(catalog.relations().filter(|it| !temporary.contains(&it.id)));
            let objects = catalog.objects().filter(|it| !temporary.contains(&it.id));
            (relations, Vec::from_iter(objects.map(|it| (it.id, &it.name, it.as_enum()))), catalog.version())
        });
        (ours.0.len(), &ours.1, ours.2) == (theirs.0.len(), &theirs.1, theirs.2)
            && ours.0.iter().zip(&theirs.0).all(|(one, other)| one.is_defined_as(other))
    }

    /// This catalog, with the temporary schemas that a `later` one has gained. They are empty here.
    pub fn with_temporary_schemas_of(&self, later: &Self) -> Self {
        let mut catalog = self.clone();
        for (id, _) in later.schemas().filter(|(_, name)| is_temporary(name)) {
            catalog.objects.entry(id).or_insert_with(|| later.objects[&id].clone());
        }
        catalog
    }

    /// Those of some schemas, and of all that is in them.
    fn ids_in(&self, is_wanted: impl Fn(&str) -> bool) -> BTreeSet<RelationId> {
        let relations = self.definitions.values().map(|it| (it.id, it.name.schema.as_str()));
        let objects = self.objects().map(|it| (it.id, it.name.schema.as_str()));
        relations
            .chain(objects)
            .chain(self.schemas())
            .filter(|(_, schema)| is_wanted(schema))
            .map(|(id, _)| id)
            .collect()
    }

    /// Fails if a statement on `path` has tied something lasting to something temporary.
    pub(super) fn check_temporary_is_apart(&self, path: &SearchPath) -> Result<()> {
        let Some(own) = path.temporary_schema() else { return Ok(()) };
        let temporary = self.ids_in(|schema| schema == own);
        let relations = self.definitions.values().map(|it| (it.id, &it.depends_on, it.owner));
        let objects = self.objects().map(|it| (it.id, &it.depends_on, it.owner));
        let is_tied = relations.chain(objects).any(|(id, inputs, owner)| {
            !temporary.contains(&id) && inputs.iter().chain(&owner).any(|input| temporary.contains(input))
        });
        refuse(&[(is_tied, "a lasting object that depends on a temporary one")])
    }

    /// If the session's temporary schema were passed over, its names could lead to lasting tables instead.
    pub(super) fn check_temporary_is_there(&self, path: &SearchPath) -> Result<()> {
        match path.temporary {
            Some((id, _)) if id < self.next_id && self.object(id).is_none() => {
                Err(Error::new(SqlState::new(b"55000"), "this session's temporary tables have been dropped")
                    .with_detail("Its node was out of the cluster for too long.")
                    .with_hint("Connect again, or DISCARD TEMP."))
            }
            _ => Ok(()),
        }
    }
}
