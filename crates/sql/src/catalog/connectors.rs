//! Sources, sinks and secrets, as the catalog keeps them. The `connectors` crate runs them.
//!
//! A source's tables are ordinary tables that no statement may write to. While one of them is not known to equal its
//! upstream, no read of it, or of any view that is made from it, succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};

use super::sealing::Secret;
use super::standstill::Standstill;
use super::{Catalog, ColumnId, Notice, Relation};
use crate::{ConnectorObject, Error, Result, SqlState};

/// Of each kind. Every node goes through them several times a second.
const MAX_OBJECTS: usize = 1_000;
const UNDEFINED_OBJECT: SqlState = SqlState::new(b"42704");
const NOT_READY: SqlState = SqlState::new(b"55000");
/// The note that has the id and the name of each of a sink's columns.
const COLUMNS_NOTE: &str = "columns";
/// The note that says that those ids are the ones that a restore gives. The first backups lack it.
const RENUMBERED_NOTE: &str = "renumbered";

/// A source or a sink.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Connector {
    /// Random, so other systems can tell this cluster's connectors from another's. A restore keeps it.
    pub id: u64,
    pub name: String,
    pub system: System,
    pub role: Role,
    pub options: BTreeMap<String, OptionValue>,
    /// How many parts it has, each of which runs on one node.
    pub tasks: u32,
    pub is_paused: bool,
    /// Why it has stopped by itself. It is then paused too.
    pub failure: Option<Error>,
    /// Whether it came out of a backup, and has yet to run here. What it has elsewhere may still be the original's.
    pub is_from_backup: bool,
    /// The tick that created it, once that has committed.
    pub created: Option<Time>,
    /// What its tasks must remember. Only a sink's columns mean something to this crate.
    pub notes: BTreeMap<String, String>,
    /// How many times its tasks have been told to start over. A PostgreSQL source then takes a new snapshot.
    pub reloads: u32,
    /// Whether the last of them, or the first, has yet to take effect.
    pub is_loading: bool,
    /// Whether a source has yet to catch up since it was last loading, or had stopped. Only the source itself clears it.
    #[serde(default)]
    pub is_behind: bool,
    /// When it was behind, in order.
    #[serde(default)]
    pub standstills: Vec<Standstill>,
    /// The tables that are being copied or rebuilt while the source goes on with the others.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unsettled: BTreeMap<RelationId, Unsettled>,
    /// When each table was behind the others, in order.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub table_standstills: BTreeMap<RelationId, Vec<Standstill>>,
    /// For the names of a table and of a `TEXT` column, the stored type that the column stands for.
    #[serde(default)]
    pub stored_as_text: BTreeMap<String, BTreeMap<String, String>>,
    /// Those of a source's tables that can't be read at every time.
    pub unreadable: BTreeMap<RelationId, Unreadable>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum System {
    Postgres,
    Kafka,
}

/// Relations are named by their lineages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Source { tables: Vec<RelationId> },
    Sink { from: RelationId },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Unreadable {
    /// It waits for its snapshot.
    Loading,
    /// It got its snapshot at this time.
    Before(Time),
    /// It no longer follows its upstream, for this reason.
    Stopped(Error),
}

/// A table that the log alone, from its source's position on, would not bring up to date. A task that finds one copies it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unsettled {
    pub why: String,
    /// Whether it stands still, while the source's position moves on.
    pub is_behind: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OptionValue {
    /// It holds a password only in a statement, or in a cluster without credentials.
    Text(String),
    /// The name of a secret.
    Secret(String),
    /// A sensitive text, as the catalog keeps it.
    Sealed(String),
}

/// Whether an option's text is treated as a secret, though it is not given as one.
pub fn is_sensitive_option(name: &str, text: &str) -> bool {
    // `expires_at` is SQL, which its table's definition shows anyway.
    let has_user_in_url = name != "expires_at" && text.split_once("://").is_some_and(|(_, rest)| rest.contains('@'));
    has_user_in_url || ["connection", "password", "secret", "key_pem"].iter().any(|word| name.contains(word))
}

impl fmt::Debug for OptionValue {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("OptionValue")
    }
}

impl Connector {
    /// The note that names what a sink has been told to replace. Its copy in a backup has not been told so.
    pub const REPLACES_NOTE: &str = "replaces";

    pub fn object(&self) -> ConnectorObject {
        match self.role {
            Role::Source { .. } => ConnectorObject::Source,
            Role::Sink { .. } => ConnectorObject::Sink,
        }
    }

    /// Those that it writes to. A sink has none.
    pub fn tables(&self) -> &[RelationId] {
        if let Role::Source { tables } = &self.role { tables } else { &[] }
    }

    pub fn uses_secret(&self, name: &str) -> bool {
        self.options.values().any(|value| matches!(value, OptionValue::Secret(used) if used == name))
    }

    /// Why `table` no longer follows its upstream.
    pub fn why_stopped(&self, table: RelationId) -> Option<&Error> {
        if let Unreadable::Stopped(why) = self.unreadable.get(&table)? { Some(why) } else { None }
    }

    /// Whether `table` stays at an old commit of the upstream, or is about to get other rows in place of its own.
    pub fn stands_still(&self, table: RelationId) -> bool {
        self.is_behind || self.unsettled.contains_key(&table)
    }

    /// The note that gives a sink these `columns`.
    pub fn columns_note(columns: &[(ColumnId, String)]) -> (String, String) {
        (COLUMNS_NOTE.to_owned(), serde_json::json!(columns).to_string())
    }

    /// Where a version of a sink's `relation` has each of the sink's columns, unless that is gone, and what the sink calls it.
    pub fn columns_in(&self, relation: &Relation) -> Result<Vec<(Option<usize>, String)>> {
        let note = self.notes.get(COLUMNS_NOTE).map_or("", String::as_str);
        let columns: Vec<(ColumnId, String)> = serde_json::from_str(note).map_err(Error::internal)?;
        let has_ids = !self.is_from_backup || self.notes.contains_key(RENUMBERED_NOTE);
        let find = |(id, name): (ColumnId, String)| {
            let position = match relation.schema.index_of(&name).ok() {
                // A view's ids are only positions.
                by_name if !relation.is_table() => by_name,
                _ if has_ids => relation.position_of(id),
                // A column never moves to the right, so one that stands there has only taken the name.
                by_name => by_name.filter(|position| *position <= id.0 as usize),
            };
            (position, name)
        };
        Ok(columns.into_iter().map(find).collect())
    }

    /// As a backup of `catalog` is to keep it. A restored column's id is its position.
    pub fn for_backup(&self, catalog: &Catalog) -> Result<Self> {
        let mut kept = self.clone();
        if let Role::Sink { from } = self.role
            && let Some(relation) = catalog.current(from)
        {
            let new_id = |position: Option<usize>| ColumnId(position.map_or(u32::MAX, |position| position as u32));
            let columns = self.columns_in(relation)?.into_iter().map(|(position, name)| (new_id(position), name));
            kept.notes.extend([Self::columns_note(&Vec::from_iter(columns)), (RENUMBERED_NOTE.into(), String::new())]);
        }
        kept.notes.remove(Self::REPLACES_NOTE);
        Ok(kept)
    }
}

impl Catalog {
    pub fn connectors(&self) -> impl Iterator<Item = &Arc<Connector>> {
        self.connectors.values()
    }

    pub fn connector_by_id(&self, id: u64) -> Option<&Arc<Connector>> {
        self.connectors.get(&id)
    }

    pub fn connector(&self, object: ConnectorObject, name: &str) -> Result<&Arc<Connector>> {
        let found = self.connectors().find(|connector| connector.object() == object && connector.name == name);
        found.ok_or_else(|| missing(object, name))
    }

    /// The source that alone writes to the table of this lineage.
    pub fn source_of(&self, table: RelationId) -> Option<&Arc<Connector>> {
        self.connectors().find(|connector| connector.tables().contains(&table))
    }

    /// Adds `connector`, or replaces the one with its id.
    pub fn with_connector(&self, mut connector: Connector) -> Result<Self> {
        self.keys.protect_options(&mut connector)?;
        let mut catalog = self.clone();
        catalog.connectors.insert(connector.id, Arc::new(connector));
        catalog.check_no_sink_is_starved()?;
        check_count(catalog.connectors.len(), "sources and sinks").map(|()| catalog)
    }

    /// A source's tables stay, as ordinary ones.
    pub fn without_connector(&self, id: u64) -> Self {
        let mut catalog = self.clone();
        catalog.connectors.remove(&id);
        catalog
    }

    pub fn has_secrets(&self) -> bool {
        !self.secrets.is_empty()
    }

    /// Fails unless it exists.
    pub fn check_secret(&self, name: &str) -> Result<()> {
        self.saved_secret(name).map(drop)
    }

    pub(super) fn saved_secret(&self, name: &str) -> Result<&Secret> {
        self.secrets.get(name).map(Arc::as_ref).ok_or_else(|| missing(ConnectorObject::Secret, name))
    }

    /// Sets a secret, or removes it.
    pub fn with_secret(&self, name: &str, value: Option<&str>) -> Result<Self> {
        let mut catalog = self.clone();
        match value {
            Some(value) => {
                catalog.secrets.insert(name.into(), Arc::new(self.keys.protect(name, Secret::Clear(value.to_owned()))?))
            }
            None => catalog.secrets.remove(name),
        };
        check_count(catalog.secrets.len(), "secrets").map(|()| catalog)
    }

    /// Fails if `table` is a source's.
    pub(super) fn check_has_no_source(&self, table: &Relation) -> Result<()> {
        let Some(source) = self.source_of(table.lineage).filter(|_| self.following.is_none()) else { return Ok(()) };
        let message = format!("only source \"{}\" can change table \"{}\"", source.name, table.name);
        Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint("Make the change where the source reads from."))
    }

    /// Fails if any of `relations` is paused, rests on a source's table that can't be read at `time`, or goes by a stored
    /// type's text.
    pub fn check_sources_of(&self, relations: &[Arc<Relation>], time: Time) -> Result<()> {
        relations.iter().try_for_each(|relation| self.check_not_paused(relation))?;
        self.check_windows_close(relations)?;
        relations.iter().try_for_each(|relation| self.stand_ins(relation).map(drop))?;
        let is_unreadable = |why: &Unreadable| !matches!(why, Unreadable::Before(loaded) if *loaded <= time);
        if !self.connectors().any(|source| source.unreadable.values().any(is_unreadable)) {
            return Ok(());
        }
        let mut unvisited = BTreeSet::from_iter(relations.iter().map(|relation| relation.id));
        let mut visited = BTreeSet::new();
        while let Some(id) = unvisited.pop_last() {
            let Some(relation) = self.by_id(id).filter(|_| visited.insert(id)) else { continue };
            unvisited.extend(&relation.depends_on);
            let why = self.connectors().find_map(|source| source.unreadable.get(&relation.lineage));
            let name = &relation.name;
            return Err(match why.filter(|why| is_unreadable(why)) {
                None => continue,
                // The reason may be a value that the table can't hold.
                Some(Unreadable::Stopped(why)) => Error { quoted: vec![relation.lineage], ..why.clone() },
                Some(Unreadable::Loading) => Error::new(NOT_READY, format!("table \"{name}\" waits for its snapshot"))
                    .with_hint("system.sources says how far its source has come."),
                Some(Unreadable::Before(loaded)) => Error::new(
                    SqlState::SNAPSHOT_TOO_OLD,
                    format!("table \"{name}\" got its snapshot at time {loaded}, which is after time {time}"),
                ),
            });
        }
        Ok(())
    }

    /// Follows the dropping of relations: sinks go with what they read, and a source lets go only of a stopped table.
    pub(super) fn drop_from_connectors(
        &mut self,
        dropped: &BTreeSet<RelationId>,
        cascade: bool,
        notices: &mut Vec<Notice>,
    ) -> Result<()> {
        for connector in Vec::from_iter(self.connectors().cloned()) {
            let name = &connector.name;
            if let Role::Sink { from } = connector.role
                && dropped.contains(&from)
            {
                if !cascade {
                    let message = format!("cannot drop that, because sink {name} depends on it");
                    return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                        .with_hint("Use DROP ... CASCADE to drop that too."));
                }
                notices.push(Notice::Info(format!("drop cascades to sink {name}")));
                self.connectors.remove(&connector.id);
            }
            let (gone, tables): (Vec<_>, _) = connector.tables().iter().partition(|table| dropped.contains(table));
            if gone.iter().any(|table| connector.why_stopped(*table).is_none()) {
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, format!("cannot drop a table of source {name}"))
                    .with_hint("Use DROP SOURCE, or first take the table out of the publication."));
            }
            if !gone.is_empty() {
                let mut source = Connector { role: Role::Source { tables }, ..Connector::clone(&connector) };
                source.unreadable.retain(|table, _| !gone.contains(table));
                source.table_standstills.retain(|table, _| !gone.contains(table));
                self.connectors.insert(source.id, Arc::new(source));
            }
        }
        Ok(())
    }
}

fn missing(object: ConnectorObject, name: &str) -> Error {
    Error::new(UNDEFINED_OBJECT, format!("{} \"{name}\" does not exist", object.noun()))
}

fn check_count(count: usize, what: &str) -> Result<()> {
    let too_many = || Error::new(SqlState::LIMIT_EXCEEDED, format!("there may be at most {MAX_OBJECTS} {what}"));
    if count <= MAX_OBJECTS { Ok(()) } else { Err(too_many()) }
}
