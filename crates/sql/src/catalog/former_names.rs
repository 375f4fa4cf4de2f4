//! What relations and their columns were called at earlier times.
//!
//! A client that comes back with a time, to resume or to read the past, brings the names that it used then. They are
//! resolved as of that time, so that a swap by renames never moves it to another relation or column.
//!
//! Each lineage has a log of how to undo its last changes. That follows from comparing the catalogs before and after a
//! commit, so no statement has to keep it. A time before the log's start is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, ColumnId, QualifiedName, Relation};
use crate::{Error, Prepared, Result, SqlState};

/// How many changes are kept for each lineage.
const MAX_CHANGES: usize = 100;

/// No relation has this id. Its log has the names of dropped relations that may have hidden others on a search path.
const DROPPED: RelationId = RelationId(0);
/// Nor this. Its log has the names that tables gave up, or passed on, before they were dropped.
const REPLACED: RelationId = RelationId(1);

pub(super) type NameLogs = BTreeMap<RelationId, Arc<NameLog>>;
pub type ColumnNames = Vec<(ColumnId, String)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct NameLog {
    /// The time of the last change that has been forgotten.
    known_since: Option<Time>,
    /// That of the last among those that renamed a column, or gave it other values.
    #[serde(default)]
    renames_known_since: Option<Time>,
    /// The oldest first.
    changes: Vec<NameChange>,
    /// In the log of [`DROPPED`]: for each name, the time of the last drop whose schema has been forgotten.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    dropped_somewhere: BTreeMap<String, Option<Time>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct NameChange {
    /// Its tick, once that has committed.
    time: Option<Time>,
    former_name: QualifiedName,
    /// Those that it changed. One that it added had no name.
    former_columns: Vec<(ColumnId, Option<String>)>,
    /// Whether a subscriber to whole rows has gone on without the columns that it added.
    has_narrow_subscribers: bool,
    #[serde(default)]
    renames_a_column: bool,
    /// A lineage that had `former_name` later, and has been dropped with its log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    dropped_holder: Option<RelationId>,
    /// The columns to which it gave other values.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    recomputed: Vec<ColumnId>,
}

/// The times by which a statement's names are resolved.
#[derive(Clone, Copy)]
pub struct Naming {
    /// Relations have the names that they had then.
    pub relations_at: Time,
    /// So have columns.
    pub names_at: Time,
    /// Columns that were added after this are not seen.
    pub columns_at: Time,
    /// A name leads to the version of this time, as far as that is kept.
    pub versions_at: Time,
}

impl Naming {
    pub fn at(time: Time) -> Self {
        Self { relations_at: time, names_at: time, columns_at: time, versions_at: time }
    }
}

impl NameLog {
    pub fn written_at(mut self, time: Time) -> Self {
        self.changes.iter_mut().for_each(|change| _ = change.time.get_or_insert(time));
        self.dropped_somewhere.values_mut().for_each(|last| _ = last.get_or_insert(time));
        self
    }

    /// Only a name's last drop matters. One that is forgotten casts doubt on no other name.
    fn push_drop(&mut self, change: NameChange) {
        let order = |time: &Option<Time>| time.unwrap_or(Time::MAX);
        self.changes.retain(|it| it.former_name != change.former_name || order(&it.time) > order(&change.time));
        self.changes.push(change);
        if self.changes.len() > MAX_CHANGES {
            let NameChange { time, former_name, .. } = self.changes.remove(0);
            let last = self.dropped_somewhere.entry(former_name.name).or_insert(time);
            *last = std::cmp::max_by_key(*last, time, order);
        }
    }

    fn was_dropped_somewhere(&self, name: &str, after: Time) -> bool {
        self.dropped_somewhere.get(name).is_some_and(|last| *last > Some(after))
    }

    fn push(&mut self, change: NameChange) {
        self.changes.push(change);
        if self.changes.len() > MAX_CHANGES {
            let forgotten = self.changes.remove(0);
            self.known_since = self.known_since.max(forgotten.time);
            if forgotten.renames_a_column || !forgotten.recomputed.is_empty() {
                self.renames_known_since = forgotten.time;
            }
        }
    }
}

impl NameChange {
    /// Of a relation that is being dropped, and had `name` up to the time `until`, or up to now if that is the greatest.
    fn of_dropped(name: QualifiedName, until: Option<Time>) -> Self {
        Self {
            time: until.filter(|until| *until < Time::MAX),
            former_name: name,
            former_columns: Vec::new(),
            has_narrow_subscribers: false,
            renames_a_column: false,
            dropped_holder: None,
            recomputed: Vec::new(),
        }
    }

    fn between(old: &Relation, new: &Relation) -> Option<Self> {
        let [before, after] = [old, new].map(|version| BTreeMap::from_iter(version.columns()));
        let ids = BTreeSet::from_iter(before.keys().chain(after.keys()));
        let changed = ids.into_iter().filter(|id| before.get(id) != after.get(id));
        let former_columns = Vec::from_iter(changed.map(|id| (*id, before.get(id).cloned())));
        let recomputed = new.recomputed_since(old);
        (old.qualified != new.qualified || !former_columns.is_empty() || !recomputed.is_empty()).then(|| Self {
            time: None,
            former_name: old.qualified.clone(),
            former_columns,
            renames_a_column: before.iter().any(|(id, name)| after.get(id).is_some_and(|new| new != name)),
            has_narrow_subscribers: false,
            dropped_holder: None,
            recomputed,
        })
    }
}

impl Catalog {
    /// The logs to save, if this catalog is committed in the place of `earlier`.
    pub(super) fn name_logs_after(&self, earlier: &Self) -> NameLogs {
        let mut logs = self.name_logs.clone();
        let mut vacated = BTreeMap::<_, Option<Time>>::new();
        let is_rewritten = |id, old| self.definitions.get(id).is_none_or(|new| !Arc::ptr_eq(new, old));
        for (&id, old) in earlier.definitions.iter().filter(|&(id, old)| old.is_visible() && is_rewritten(id, old)) {
            let lineage = old.lineage();
            if let Some((old, new)) = earlier.by_id(id).zip(self.current(lineage)) {
                if let Some(change) = NameChange::between(old, new) {
                    Arc::make_mut(logs.entry(lineage).or_default()).push(change);
                }
            } else if !self.definitions.values().any(|it| it.lineage() == lineage && it.is_visible()) {
                logs.remove(&lineage);
                let changes = earlier.name_changes(lineage).iter().map(|change| (&change.former_name, change.time));
                for (name, until) in changes.chain([(&old.name, Some(Time::MAX))]) {
                    let is_before = |it: &NameChange| it.former_name == *name && it.time.is_some() && it.time < until;
                    for (_, log) in logs.iter_mut().filter(|(id, _)| **id != REPLACED) {
                        if let Some(last) = log.changes.iter().rposition(is_before) {
                            Arc::make_mut(log).changes[last].dropped_holder = Some(lineage);
                        }
                    }
                    if old.is_table()
                        && !super::is_temporary(&name.schema)
                        && (*name != old.name || self.holder_of(name).is_some())
                    {
                        let change =
                            NameChange { dropped_holder: Some(lineage), ..NameChange::of_dropped(name.clone(), until) };
                        Arc::make_mut(logs.entry(REPLACED).or_default()).push(change);
                    }
                    let last = vacated.entry((&name.name, &name.schema)).or_default();
                    *last = until.max(*last);
                }
            }
        }
        let mut hiding =
            Vec::from_iter(vacated.into_iter().filter(|((name, schema), _)| self.has_namesake(name, schema)));
        if hiding.is_empty() {
            return logs;
        }
        hiding.sort_by_key(|(_, until)| *until);
        let log = Arc::make_mut(logs.entry(DROPPED).or_default());
        for ((name, schema), until) in hiding {
            log.push_drop(NameChange::of_dropped(QualifiedName::new(schema, name), until));
        }
        let names = BTreeSet::from_iter(self.lasting_names().map(|it| &it.name));
        log.dropped_somewhere.retain(|name, _| names.contains(name));
        logs
    }

    /// Whether a lasting relation outside `schema` has this `name`, or has had it.
    fn has_namesake(&self, name: &str, schema: &str) -> bool {
        self.lasting_names().any(|it| it.name == name && it.schema != schema)
    }

    /// Those that lasting relations have, or have had.
    fn lasting_names(&self) -> impl Iterator<Item = &QualifiedName> {
        let logs = self.name_logs.iter().filter(|(lineage, _)| ![DROPPED, REPLACED].contains(lineage));
        let former = logs.flat_map(|(_, log)| &log.changes).map(|change| &change.former_name);
        self.definitions.values().map(|it| &it.name).chain(former).filter(|it| !super::is_temporary(&it.schema))
    }

    /// In a catalog with the names of another time: whether a relation that is gone may have had `name` then.
    pub(super) fn was_dropped(&self, name: &QualifiedName) -> bool {
        self.named_at.zip(self.name_logs.get(&DROPPED)).is_some_and(|(time, log)| {
            log.was_dropped_somewhere(&name.name, time) && self.has_schema(&name.schema)
                || log.changes.iter().any(|change| change.time > Some(time) && change.former_name == *name)
        })
    }

    fn name_changes(&self, lineage: RelationId) -> &[NameChange] {
        self.name_logs.get(&lineage).map_or(&[], |log| &log.changes)
    }

    /// What a relation and its columns were called at `time`, if that is still known.
    pub fn names_at(&self, lineage: RelationId, time: Time) -> Option<(&QualifiedName, ColumnNames)> {
        if self.name_logs.get(&lineage).is_some_and(|log| Some(time) < log.known_since) {
            return None;
        }
        let current = self.current(lineage)?;
        let (mut name, mut columns) = (&current.qualified, BTreeMap::from_iter(current.columns()));
        for change in self.name_changes(lineage).iter().rev().take_while(|change| change.time > Some(time)) {
            name = &change.former_name;
            for (id, former) in &change.former_columns {
                match former {
                    Some(former) => columns.insert(*id, former.clone()),
                    None => columns.remove(id),
                };
            }
        }
        Some((name, Vec::from_iter(columns)))
    }

    /// The lineage that is called `name`, or else the last that was at some time from `since` on. That may have been dropped.
    pub fn last_holder(&self, name: &str, since: Time) -> Option<RelationId> {
        let former = || {
            let changes = self.name_logs.iter().flat_map(|(&id, log)| log.changes.iter().map(move |it| (id, it)));
            let held = changes.filter(|(_, it)| it.time > Some(since) && is_called(&it.former_name, name));
            held.max_by_key(|(_, it)| it.time).map(|(lineage, it)| it.dropped_holder.unwrap_or(lineage))
        };
        self.relation(name).ok().map(|holder| holder.lineage).or_else(former)
    }

    /// The lineages that have been called `name` before some change after `since`. They may have been dropped.
    pub fn former_holders(&self, name: &str, since: Time) -> BTreeSet<RelationId> {
        let logs = self.name_logs.iter().filter(|(id, _)| **id != DROPPED);
        let changes = logs.flat_map(|(&id, log)| log.changes.iter().map(move |it| (id, it)));
        let held = changes.filter(|(_, it)| it.time > Some(since) && is_called(&it.former_name, name));
        held.filter_map(|(id, it)| if id == REPLACED { it.dropped_holder } else { Some(id) }).collect()
    }

    /// What the columns of `relation` were called when it first had the `name`, from `since` on, or at `earliest` if that is later.
    pub fn columns_when_called(
        &self,
        relation: &Relation,
        name: &str,
        since: Time,
        earliest: Time,
    ) -> Result<ColumnNames> {
        let later = self.name_changes(relation.lineage).iter().filter(|change| change.time > Some(since));
        let named = later.take_while(|it| !is_called(&it.former_name, name)).filter_map(|it| it.time).last();
        let forgotten = || {
            let message = format!("the names of \"{name}\" have changed over {MAX_CHANGES} times since time {since}");
            Error::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Start again, with the names that it has now.")
        };
        // Only the rename of a column gives a name another meaning, so other changes may have been forgotten.
        let log = self.name_logs.get(&relation.lineage).filter(|log| log.renames_known_since <= Some(since));
        let time = named.unwrap_or(since).max(log.and_then(|log| log.known_since).unwrap_or(since));
        self.names_at(relation.lineage, time.max(earliest)).map(|(_, columns)| columns).ok_or_else(forgotten)
    }

    /// The columns of a table to which `USING` has given other values after `time`.
    pub fn recomputed_after(&self, lineage: RelationId, time: Time) -> Vec<ColumnId> {
        let later = self.name_changes(lineage).iter().filter(|change| change.time > Some(time));
        later.flat_map(|change| change.recomputed.iter().copied()).collect()
    }

    /// Moves each of a producer's `names` whose column has been dropped to the next column that had its last name, or else the producer's.
    pub fn follow_replaced_columns(&self, table: &Relation, names: &mut ColumnNames, since: Time) {
        if names.iter().all(|(id, _)| table.position_of(*id).is_some()) {
            return;
        }
        let times = self.name_changes(table.lineage).iter().filter_map(|it| it.time).filter(|time| *time > since);
        let past = times.filter_map(|time| Some(self.names_at(table.lineage, time)?.1));
        let history = Vec::from_iter(past.chain([table.columns()]));
        for (id, name) in names {
            let name_in =
                |columns: &ColumnNames, id: ColumnId| Some(columns.iter().find(|(own, _)| *own == id)?.1.clone());
            let last_seen = history.iter().rposition(|columns| name_in(columns, *id).is_some());
            let mut last_name = name.clone();
            for columns in &history[last_seen.unwrap_or(0)..] {
                let called = |wanted: &String| columns.iter().find(|(_, own)| own == wanted);
                let own = columns.iter().find(|(own, _)| own == id);
                if let Some(column) = own.or_else(|| called(&last_name)).or_else(|| called(name)) {
                    (*id, last_name) = column.clone();
                }
            }
        }
    }

    /// The name that leads to a relation or, in a catalog with the names of another time, that led to it then.
    pub(crate) fn name_of_relation(&self, id: RelationId) -> Option<&QualifiedName> {
        self.definitions.get(&id).map(|definition| &definition.name)
    }

    /// The columns of `relation` that a statement sees, under the names by which it knows them.
    pub(crate) fn columns_of(&self, relation: &Relation) -> ColumnNames {
        self.former_columns.get(&relation.id).cloned().unwrap_or_else(|| relation.columns())
    }

    /// Whether a subscriber can go on from the version `old` to the next. A plain view's query is part of its scan.
    pub fn can_follow(&self, old: &Relation) -> bool {
        !old.kind.is_inlined() || self.retirement(old.id).is_some_and(|it| !it.has_other_query)
    }

    /// `version`, or the one before it that `time` belongs to, as far as those are kept and can be followed.
    pub fn version_back_at<'a>(&'a self, mut version: &'a Arc<Relation>, time: Time) -> &'a Arc<Relation> {
        while let Some(earlier) = self.predecessor(version.id)
            && self.retirement(earlier.id).is_some_and(|it| it.time > Some(time))
            && self.can_follow(earlier)
        {
            version = earlier;
        }
        version
    }

    /// This catalog with the names of other times. It serves only to bind queries.
    pub fn named_as(self: &Arc<Self>, naming: Naming) -> Arc<Self> {
        let Naming { relations_at, names_at, columns_at, versions_at } = naming;
        let is_later = |change: &NameChange| change.time > Some(relations_at.min(names_at).min(columns_at));
        let renamed = self.name_logs.iter().filter(|(_, log)| log.changes.last().is_some_and(is_later));
        let succeeded = self.retired().filter(|(_, end)| *end > versions_at).map(|(old, _)| old.lineage);
        let lineages = BTreeSet::from_iter(renamed.map(|(lineage, _)| *lineage).chain(succeeded));
        let mut changed = Vec::from_iter(lineages.into_iter().filter_map(|lineage| self.current(lineage)));
        if changed.is_empty() && !self.name_changes(DROPPED).iter().any(is_later) {
            return self.clone();
        }
        let mut catalog = Self { named_at: Some(relations_at), ..Self::clone(self) };
        changed.iter().for_each(|current| _ = catalog.ids.remove(&*current.name));
        // One that was created later may have begun with the same name. The holder is the first to have given it up.
        changed.sort_by_cached_key(|current| std::cmp::Reverse(self.next_rename(current, relations_at)));
        for current in changed {
            let names = [relations_at, names_at, columns_at].map(|time| self.names_at(current.lineage, time));
            let [Some((name, _)), Some((_, then)), Some((_, existing))] = names else { continue };
            let mut then = BTreeMap::from_iter(then);
            let columns = existing.into_iter().map(|(id, later)| (id, then.remove(&id).unwrap_or(later))).collect();
            let id = self.version_back_at(current, versions_at).id;
            catalog.ids.insert(name.to_string().into(), id);
            catalog.definitions.entry(id).and_modify(|definition| Arc::make_mut(definition).name = name.clone());
            catalog.former_columns.insert(id, columns);
        }
        Arc::new(catalog)
    }

    /// When `current` gave up the name that it had at `time`.
    fn next_rename(&self, current: &Relation, time: Time) -> Time {
        let changes = self.name_changes(current.lineage);
        let new_names = changes.iter().skip(1).map(|next| &next.former_name).chain([&current.qualified]);
        let renames = changes.iter().zip(new_names).filter(|(change, new)| change.former_name != **new);
        renames.filter_map(|(change, _)| change.time).find(|renamed| *renamed > time).unwrap_or(Time::MAX)
    }

    /// Prepares a query that is read `AS OF time`. Its names mean what they did then, so that it reads the same ever after.
    /// If they meant nothing then, it may call columns by their present names. Fails if an upgrade has changed its results since.
    pub fn prepare_as_of(
        self: &Arc<Self>,
        time: Time,
        prepare: impl Fn(&Arc<Self>) -> Result<Arc<Prepared>>,
    ) -> Result<Arc<Prepared>> {
        self.prepare_at(crate::ResumePoint { origin: None, time }, prepare)
    }

    /// The same with the names of a subscriber's origin, if it has one.
    pub fn prepare_at(
        self: &Arc<Self>,
        point: crate::ResumePoint,
        prepare: impl Fn(&Arc<Self>) -> Result<Arc<Prepared>>,
    ) -> Result<Arc<Prepared>> {
        let time = point.names_at();
        let plan = prepare(&self.named_as(Naming { versions_at: Time::MAX, ..Naming::at(time) })).or_else(|_| {
            let plan = prepare(self)?;
            let is_renamed =
                |it: &Arc<Relation>| self.names_at(it.lineage, time).is_none_or(|(name, _)| *name != it.qualified);
            let was_hidden = |it: &Arc<Relation>| {
                let is_namesake =
                    |gone: &NameChange| gone.time > Some(time) && gone.former_name.name == it.qualified.name;
                let log = self.name_logs.get(&DROPPED);
                log.is_some_and(|log| {
                    log.was_dropped_somewhere(&it.qualified.name, time) || log.changes.iter().any(is_namesake)
                })
            };
            if plan.named().iter().any(|it| is_renamed(it) || was_hidden(it)) {
                Err(other_names_at(time))
            } else {
                Ok(plan)
            }
        })?;
        let time = point.time;
        if !plan.alike_in.contains(self.version_at(time)) {
            let message = format!("an upgrade has changed the results of this query since time {time}");
            return Err(Error::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Read a later time."));
        }
        Ok(plan)
    }

    /// A time since which no name has changed its meaning, except by a drop.
    pub fn last_naming(&self) -> Time {
        let changes = self.name_logs.values().filter_map(|log| log.changes.last()).chain(self.name_changes(DROPPED));
        let changes = changes.filter_map(|change| change.time);
        self.definitions.values().filter_map(|it| it.created).chain(changes).max().unwrap_or(Time::MIN)
    }

    /// The times at which `name`, in any schema, or the name of one of its columns may have got a new meaning.
    pub fn namings_of(&self, name: &str) -> BTreeSet<Time> {
        let mut times = BTreeSet::new();
        for version in self.definitions.values() {
            let changes = self.name_changes(version.lineage());
            if version.name.name == name || changes.iter().any(|change| change.former_name.name == name) {
                times.extend(changes.iter().filter_map(|change| change.time).chain(version.created));
            }
        }
        times
    }

    /// Notes that a subscriber to whole rows of `relations` goes on without the columns that were added at `time`.
    pub fn note_narrow_subscriber(&self, relations: &[Arc<Relation>], time: Time) -> Altered {
        let mut catalog = None;
        for relation in relations {
            let adds = |change: &NameChange| change.former_columns.iter().any(|(_, former)| former.is_none());
            let is_new = |it: &NameChange| it.time == Some(time) && adds(it) && !it.has_narrow_subscribers;
            if let Some(position) = self.name_changes(relation.lineage).iter().position(is_new) {
                let log = catalog.get_or_insert_with(|| self.clone()).name_logs.entry(relation.lineage).or_default();
                Arc::make_mut(log).changes[position].has_narrow_subscribers = true;
            }
        }
        catalog.map_or_else(Altered::nothing, Altered::to)
    }

    /// The times for which [`Self::note_narrow_subscriber`] has been called.
    pub fn narrow_subscribers(&self, lineage: RelationId) -> impl Iterator<Item = Time> {
        self.name_changes(lineage).iter().filter(|it| it.has_narrow_subscribers).filter_map(|it| it.time)
    }
}

/// Whether [`Catalog::relation`] would find it by `name`.
fn is_called(own: &QualifiedName, name: &str) -> bool {
    let spelled = own.to_string();
    !super::is_temporary(&own.schema) && (spelled == name || name.strip_prefix("public.") == Some(&spelled))
}

/// The error for a query whose names mean something now, and did not at `time`.
pub fn other_names_at(time: Time) -> Error {
    Error::new(SqlState::SNAPSHOT_TOO_OLD, format!("the query uses a name that was given after time {time}"))
        .with_hint("Use the names that relations and columns had then, or a later time.")
}
