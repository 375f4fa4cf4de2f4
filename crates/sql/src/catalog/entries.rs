//! The catalog as it is saved: an entry for each relation, user and other object, one for the next id, one once a user is dropped,
//! one once the cluster's version is past the first, one once its times have a [`Parity`], and one for the tables that are loaded.
//!
//! A change is saved and sent as only the entries that it writes or removes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use repr::{Parity, RelationId, Time, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::event_time::Progress;
use super::former_names::NameLog;
use super::staged_writes::StagedWrites;
use super::upgrade::{VersionHistory, require_version};
use super::{Altered, Catalog, Connector, Definition, Form, Object, Relation, User};
use crate::{Error, Result, SqlState};

const NEXT_ID: &str = "next id";
const VERSIONS: &str = "versions";
const DROPPED_A_USER: &str = "dropped a user";
const LOADED: &str = "loaded tables";
const RELATION_PREFIX: &str = "relation/";
const STAGED_WRITES_PREFIX: &str = "staged writes/";
const PROGRESS_PREFIX: &str = "event time/";
const FORMER_NAMES_PREFIX: &str = "former names/";
const OBJECT_PREFIX: &str = "object/";
const USER_PREFIX: &str = "user/";
const CONNECTOR_PREFIX: &str = "connector/";
const SECRET_PREFIX: &str = "secret/";
/// It is written with a change whose former entries must leave the disks.
pub const ERASE_ENTRY: &str = "erase history";

/// Each new generation brings every node the whole catalog, and a node that starts plans all of it.
const MAX_CATALOG_BYTES: usize = 16 << 20;
/// Every tick looks at each arrangement.
const MAX_RELATIONS: usize = 10_000;

impl Catalog {
    /// The entries that make this catalog from `earlier`. `None` removes one.
    pub fn entries_since(&self, earlier: &Self) -> Vec<(String, Option<Bytes>)> {
        let relations = changed(&earlier.definitions, &self.definitions);
        let relations = relations.map(|(id, bytes)| (format!("{RELATION_PREFIX}{}", id.0), bytes));
        let objects = changed(&earlier.objects, &self.objects);
        let objects = objects.map(|(id, bytes)| (format!("{OBJECT_PREFIX}{}", id.0), bytes));
        let users = changed(&earlier.users, &self.users).map(|(name, bytes)| (format!("{USER_PREFIX}{name}"), bytes));
        let staged = changed(&earlier.staged_writes, &self.staged_writes);
        let staged = staged.map(|(id, bytes)| (format!("{STAGED_WRITES_PREFIX}{}", id.0), bytes));
        let progress = changed(&earlier.progress, &self.progress);
        let progress = progress.map(|(id, bytes)| (format!("{PROGRESS_PREFIX}{}", id.0), bytes));
        let name_logs = self.name_logs_after(earlier);
        let former_names = changed(&earlier.name_logs, &name_logs);
        let former_names = former_names.map(|(id, bytes)| (format!("{FORMER_NAMES_PREFIX}{}", id.0), bytes));
        let next_id = (self.next_id != earlier.next_id).then(|| (NEXT_ID.to_owned(), Some(encode(&self.next_id))));
        // A cluster that begins at a later version says so with the first id that it uses.
        let is_first_use = next_id.is_some() && earlier.next_id == RelationId::FIRST;
        let versions = (self.versions != earlier.versions || is_first_use && self.version() > Version::FIRST)
            .then(|| (VERSIONS.to_owned(), Some(encode(&self.versions))));
        let dropped_a_user = (self.has_dropped_a_user != earlier.has_dropped_a_user)
            .then(|| (DROPPED_A_USER.to_owned(), Some(encode(&self.has_dropped_a_user))));
        let parities = [(earlier.parity, None), (self.parity, Some(Bytes::new()))].into_iter();
        let parities = parities.filter(|_| self.parity != earlier.parity);
        let parities = parities.filter_map(|(parity, bytes)| Some((parity?.entry().to_owned(), bytes)));
        let loaded = (self.loaded != earlier.loaded).then(|| (LOADED.to_owned(), Some(encode(&*self.loaded))));
        let connectors = changed(&earlier.connectors, &self.connectors)
            .map(|(id, bytes)| (format!("{CONNECTOR_PREFIX}{id}"), bytes));
        let secrets =
            changed(&earlier.secrets, &self.secrets).map(|(name, bytes)| (format!("{SECRET_PREFIX}{name}"), bytes));
        relations
            .chain(objects)
            .chain(connectors)
            .chain(secrets)
            .chain(self.covers_exposed(earlier).then(|| (ERASE_ENTRY.to_owned(), Some(Bytes::new()))))
            .chain(users)
            .chain(staged)
            .chain(progress)
            .chain(former_names)
            .chain(next_id)
            .chain(versions)
            .chain(dropped_a_user)
            .chain(parities)
            .chain(loaded)
            .collect()
    }

    pub fn parity(&self) -> Option<Parity> {
        self.parity
    }

    pub fn set_parity(&self, parity: Parity) -> Altered {
        match self.parity == Some(parity) {
            true => Altered::nothing(),
            false => Altered::to(Self { parity: Some(parity), ..self.clone() }),
        }
    }

    pub fn counts_retractions(&self, lineage: RelationId) -> bool {
        self.loaded.contains(&lineage)
    }

    /// Has the retractions from this table counted for as long as it exists.
    pub fn count_retractions(&self, lineage: RelationId) -> Altered {
        if self.counts_retractions(lineage) {
            return Altered::nothing();
        }
        let others = self.loaded.iter().copied().filter(|other| self.current(*other).is_some());
        Altered::to(Self { loaded: Arc::new(BTreeSet::from_iter(others.chain([lineage]))), ..self.clone() })
    }

    /// Whether nothing but sequences, event time and loads has changed since `earlier`. Even a change that was undone has used up an id, or has
    /// rewritten an entry.
    pub fn only_advances(&self, earlier: &Self) -> bool {
        let is_sequence = |name: &str| {
            let id = RelationId(name.strip_prefix(OBJECT_PREFIX)?.parse().ok()?);
            earlier.object(id)?.sequence().and(self.object(id)?.sequence())
        };
        self.entries_since(earlier)
            .iter()
            .all(|(name, _)| is_sequence(name).is_some() || name.starts_with(PROGRESS_PREFIX) || name == LOADED)
    }

    /// This catalog, with entries that were written at the given times or removed. Views that `is_blamed` are set aside
    /// without being planned.
    pub fn with_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = (&'a str, Option<(Time, &'a [u8])>)>,
        is_blamed: impl Fn(RelationId) -> bool,
    ) -> Result<Self> {
        let mut catalog = self.clone();
        let mut added = BTreeMap::new();
        let mut versions = None;
        for (name, entry) in entries {
            match (name.strip_prefix(RELATION_PREFIX), name.strip_prefix(USER_PREFIX), entry) {
                (Some(_), _, Some((time, bytes))) => {
                    let mut definition: Definition = decode(name, bytes)?;
                    definition.created.get_or_insert(time);
                    definition.retirement.iter_mut().for_each(|retirement| _ = retirement.time.get_or_insert(time));
                    definition.is_bound_by_name = definition.form.is_none();
                    definition.size_bytes = bytes.len();
                    catalog.remove(definition.id);
                    added.insert(definition.id, definition);
                }
                (Some(id), _, None) => catalog.remove(decode(name, id.as_bytes())?),
                (_, Some(user), Some((_, bytes))) => {
                    catalog.users.insert(user.into(), Arc::new(decode::<User>(name, bytes)?));
                }
                (_, Some(user), None) => _ = catalog.users.remove(user),
                (None, None, Some((_, bytes))) if name == NEXT_ID => catalog.next_id = decode(name, bytes)?,
                (None, None, Some((time, bytes))) if name == VERSIONS => {
                    versions = Some(decode::<VersionHistory>(name, bytes)?.written_at(time));
                }
                (None, None, Some((_, bytes))) if name == DROPPED_A_USER => {
                    catalog.has_dropped_a_user = decode(name, bytes)?;
                }
                (None, None, Some((_, bytes))) if name == LOADED => catalog.loaded = Arc::new(decode(name, bytes)?),
                (None, None, entry) if let Some(parity) = Parity::ALL.into_iter().find(|it| it.entry() == name) => {
                    catalog.parity = entry.map(|_| parity).or(catalog.parity.filter(|other| *other != parity));
                }
                _ if catalog.take_connector_entry(name, entry)? => {}
                (None, None, entry) if let Some(id) = name.strip_prefix(STAGED_WRITES_PREFIX) => {
                    // One is removed only with its table.
                    if let Some((time, bytes)) = entry {
                        let record = decode::<StagedWrites>(name, bytes)?.written_at(time);
                        catalog.staged_writes.insert(decode(name, id.as_bytes())?, Arc::new(record));
                    }
                }
                (None, None, entry) if let Some(lineage) = name.strip_prefix(PROGRESS_PREFIX) => {
                    let lineage = decode(name, lineage.as_bytes())?;
                    let earlier = catalog.progress.remove(&lineage);
                    if let Some((time, bytes)) = entry {
                        let progress = decode::<Progress>(name, bytes)?.written_at(time, earlier.as_ref());
                        catalog.progress.insert(lineage, Arc::new(progress));
                    }
                }
                (None, None, entry) if let Some(lineage) = name.strip_prefix(FORMER_NAMES_PREFIX) => {
                    let lineage = decode(name, lineage.as_bytes())?;
                    catalog.name_logs.remove(&lineage);
                    if let Some((time, bytes)) = entry {
                        catalog.name_logs.insert(lineage, Arc::new(decode::<NameLog>(name, bytes)?.written_at(time)));
                    }
                }
                (None, None, _) if let Some(id) = name.strip_prefix(OBJECT_PREFIX) => {
                    let id = decode(name, id.as_bytes())?;
                    catalog.remove(id);
                    if let Some((_, bytes)) = entry {
                        catalog.objects.insert(id, Arc::new(decode::<Object>(name, bytes)?));
                    }
                }
                (None, None, _) => return Err(unreadable(name, "this version knows no such entry")),
            }
        }
        let is_first_use = self.next_id == RelationId::FIRST && catalog.next_id != self.next_id;
        if let Some(versions) = versions.or(is_first_use.then(|| VersionHistory::starting_at(Version::FIRST))) {
            catalog.versions = versions;
        }
        require_version("the cluster", catalog.version())?;
        catalog.set_aside_planned(&is_blamed);
        let has_same_objects = (catalog.objects.iter().filter(|(_, object)| object.sequence().is_none()))
            .all(|(id, object)| self.objects.get(id).is_none_or(|old| Arc::ptr_eq(old, object)));
        // A relation depends only on older ones.
        for mut definition in added.into_values() {
            definition.pin.map_or(Ok(()), |pin| require_version(&definition.name, pin))?;
            // A staged view may get another plan under its id. A table's arrangement is its id.
            let has_kept_plan = |id: &RelationId| match (self.by_id(*id), catalog.by_id(*id)) {
                (Some(old), Some(new)) => new.is_table() || Arc::ptr_eq(old, new),
                (old, new) => old.is_none() && new.is_none(),
            };
            let known = self.view_shown_or_retired_by(&definition);
            let has_same_version = catalog.version() == self.version();
            let known = known.filter(|view| has_same_version && view.depends_on.iter().all(has_kept_plan));
            let known = known.or_else(|| self.view_pinned_by(&definition)).filter(|_| has_same_objects);
            catalog.plan_or_set_aside(&mut definition, known, &is_blamed)?;
            catalog.insert(definition);
        }
        catalog.prune_plan();
        Ok(catalog)
    }

    /// The view of which `new` changes only whether it is visible. It keeps its plan, if its inputs do.
    fn view_shown_or_retired_by(&self, new: &Definition) -> Option<&Arc<Relation>> {
        let old = self.definitions.get(&new.id).filter(|old| old.is_visible() != new.is_visible())?;
        let Definition { staging, retirement, created, .. } = *new;
        let is_same = || encode(&Definition { staging, retirement, created, ..Definition::clone(old) }) == encode(new);
        self.by_id(new.id).filter(|view| view.form == Form::View && is_same())
    }

    /// The view that `new` only pins to the version by which it has been planned. It keeps its plan, or raising the version would
    /// hold up the ticks while all views are planned again.
    fn view_pinned_by(&self, new: &Definition) -> Option<&Arc<Relation>> {
        let old = self.definitions.get(&new.id).filter(|old| old.pin.is_none() && old.is_visible())?;
        let pin = Some(self.version());
        let is_same = || encode(&Definition { pin, ..Definition::clone(old) }) == encode(new);
        self.by_id(new.id).filter(|view| view.form == Form::View && new.pin == pin && is_same())
    }

    /// Says whether it was the entry of a source, a sink or a secret, or [`ERASE_ENTRY`].
    fn take_connector_entry(&mut self, name: &str, entry: Option<(Time, &[u8])>) -> Result<bool> {
        match (name.strip_prefix(CONNECTOR_PREFIX), name.strip_prefix(SECRET_PREFIX), entry) {
            (Some(_), _, Some((time, bytes))) => {
                let mut connector: Connector = decode(name, bytes)?;
                connector.stamp(time);
                self.connectors.insert(connector.id, Arc::new(connector));
            }
            (Some(id), _, None) => _ = self.connectors.remove(&decode(name, id.as_bytes())?),
            (_, Some(secret), Some((_, bytes))) => _ = self.secrets.insert(secret.into(), decode(name, bytes)?),
            (_, Some(secret), None) => _ = self.secrets.remove(secret),
            (None, None, _) => return Ok(name == ERASE_ENTRY),
        }
        Ok(true)
    }

    /// The size of the entry for `definition`, if the catalog has room for it.
    pub(super) fn room_for(&self, definition: &impl Serialize) -> Result<usize> {
        let size_bytes = encode(definition).len();
        let used_bytes: usize = self.definitions.values().map(|definition| definition.size_bytes).sum();
        if self.definitions.len() + self.objects.len() < MAX_RELATIONS && used_bytes + size_bytes <= MAX_CATALOG_BYTES {
            return Ok(size_bytes);
        }
        let limits = format!("It holds at most {MAX_RELATIONS} relations, in {} MiB.", MAX_CATALOG_BYTES >> 20);
        let full = Error::new(SqlState::new(b"54000"), "the catalog is full");
        Err(full.with_detail(limits).with_hint("Drop some tables or views."))
    }
}

/// The values that `later` has removed, and those that it does not share with `earlier`, encoded.
fn changed<'a, K: Ord, V: Serialize>(
    earlier: &'a BTreeMap<K, Arc<V>>,
    later: &'a BTreeMap<K, Arc<V>>,
) -> impl Iterator<Item = (&'a K, Option<Bytes>)> {
    let removed = earlier.keys().filter(|key| !later.contains_key(key));
    let written = later.iter().filter(|(key, value)| earlier.get(key).is_none_or(|old| !Arc::ptr_eq(old, value)));
    removed.map(|key| (key, None)).chain(written.map(|(key, value)| (key, Some(encode(value)))))
}

fn encode(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("numbers, strings and lists of them are JSON").into()
}

fn decode<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| unreadable(name, error))
}

fn unreadable(name: &str, why: impl std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("the catalog's entry \"{name}\" can't be read: {why}"))
}
