//! What a `DROP` does about sinks. Another system depends on each, and tools send `CASCADE` unasked and hide its notices.
//! So a sink stands in the way, even of that.
//!
//! But dbt replaces a model by renaming it to a backup, dropping that with all that is made from it, and creating those again.
//! A sink outlives such a drop, and *awaits* the next relation of its relation's name.

use std::collections::BTreeSet;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, Connector, Notice, QualifiedName, Rights, is_temporary};
use crate::{Error, Result, Role, SqlState, quote_identifier};

const BACKUP_SUFFIX: &str = "__dbt_backup";
const AWAITED_NOTE: &str = "awaits";
/// No relation has this id.
const NOTHING: RelationId = RelationId(0);

#[derive(Serialize, Deserialize)]
struct Awaited {
    name: QualifiedName,
    /// Of the relation that was dropped. No other user may feed the sink, unless as an administrator.
    owners: BTreeSet<String>,
}

impl Connector {
    /// The note of a sink whose destination may still have the rows of an earlier relation. It has the id of the present one.
    pub const MOVED_NOTE: &str = "moved";

    pub fn awaits_relation(&self) -> bool {
        self.notes.contains_key(AWAITED_NOTE)
    }
}

impl Catalog {
    /// Whether a `DROP` of these is a step in replacing them.
    pub(super) fn are_backups(&self, ids: &BTreeSet<RelationId>) -> bool {
        ids.iter().all(|id| self.definitions.get(id).is_some_and(|it| it.name.name.ends_with(BACKUP_SUFFIX)))
    }

    /// Fails if a sink reads one of the `dropped` lineages, unless they `are_replaced` or temporary.
    pub(super) fn spare_sinks(
        &mut self,
        dropped: &BTreeSet<RelationId>,
        are_replaced: bool,
        notices: &mut Vec<Notice>,
    ) -> Result<()> {
        for sink in Vec::from_iter(self.connectors().cloned()) {
            let Role::Sink { from } = sink.role else { continue };
            let read =
                self.definitions.values().find(|it| dropped.contains(&from) && it.lineage() == from && it.is_visible());
            let Some(mut name) = read.map(|it| it.name.clone()).filter(|name| !is_temporary(&name.schema)) else {
                continue;
            };
            if !are_replaced {
                let message = format!("cannot drop {name}, because sink {} depends on it", sink.name);
                let hint = format!("Run DROP SINK {} first.", quote_identifier(&sink.name));
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message).with_hint(hint));
            }
            name.name = name.name.trim_end_matches(BACKUP_SUFFIX).to_owned();
            notices.push(Notice::Info(format!("sink {} will go on with the next {name}", sink.name)));
            let awaited = serde_json::json!(Awaited { name, owners: self.owners_of(from) });
            let mut sink = Connector { role: Role::Sink { from: NOTHING }, ..Connector::clone(&sink) };
            sink.notes.insert(AWAITED_NOTE.into(), awaited.to_string());
            self.connectors.insert(sink.id, sink.into());
        }
        Ok(())
    }

    /// Gives `sink` the relation that it awaits, if it does. Fails while there is none that fits.
    pub fn find_awaited(&self, sink: &mut Connector) -> Result<()> {
        let Some(note) = sink.notes.remove(AWAITED_NOTE) else { return Ok(()) };
        let Awaited { name, owners } = serde_json::from_str(&note).map_err(Error::internal)?;
        let unfit = |why: &str| {
            Error::new(SqlState::UNDEFINED_TABLE, format!("the sink's relation {name} has been dropped, and {why}"))
                .with_hint("Create it as it was, or create the sink again.")
        };
        let found = self.holder_of(&name).and_then(|it| self.by_id(it.id)).filter(|it| it.layout.is_some());
        let relation = found.ok_or_else(|| unfit("no table or materialized view has that name yet"))?;
        if !self.owners_of(relation.lineage).is_subset(&owners) {
            return Err(unfit("the new one is another user's"));
        }
        let present = relation.columns();
        let by_name = |(_, name): (_, String)| {
            let found = present.iter().find(|(_, other)| *other == name).cloned();
            found.ok_or_else(|| unfit(&format!("the new one has no column \"{name}\"")))
        };
        let columns = sink.columns_in(relation)?.into_iter().map(by_name).collect::<Result<Vec<_>>>()?;
        sink.notes.extend([
            Connector::columns_note(&columns),
            (Connector::MOVED_NOTE.into(), relation.lineage.0.to_string()),
        ]);
        sink.role = Role::Sink { from: relation.lineage };
        Ok(())
    }

    /// The sinks that read one of these `lineages`, or anything that is made from them.
    pub fn sinks_made_from(&self, lineages: &[RelationId]) -> Vec<&Connector> {
        let mut reached = BTreeSet::from_iter(lineages.iter().copied());
        // Inputs are older than their readers.
        for definition in self.definitions.values().filter(|it| it.is_visible()) {
            let is_reached = |id| self.definitions.get(id).is_some_and(|input| reached.contains(&input.lineage()));
            if definition.depends_on.iter().any(is_reached) {
                reached.insert(definition.lineage());
            }
        }
        let reads_one = |it: &&Connector| matches!(it.role, Role::Sink { from } if reached.contains(&from));
        self.connectors().map(|it| &**it).filter(reads_one).collect()
    }

    fn owners_of(&self, lineage: RelationId) -> BTreeSet<String> {
        let owners = self.users().filter(|user| user.owns(lineage) && user.rights < Rights::Administer);
        owners.map(|user| user.name.to_string()).collect()
    }
}
