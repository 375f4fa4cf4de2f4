//! The changes to the catalog that a transaction keeps until its commit.
//!
//! They are kept as statements, and run again on whatever catalog the transaction meets. That fails unless each has the
//! [footprint](Footprint) that it first had. Until the commit, what they create has a provisional id, which no node knows.
//! Each statement has its own range of those, so an id stands for one thing throughout its transaction.
//!
//! A tick can write only to tables that the workers have. So a new table that has rows is *staged* first: created empty,
//! where no statement can see it. It gets its rows and its name in the tick that makes the rest of the changes.

mod footprint;
mod granted;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Definition, Notice, Object, Relation, Rights, SearchPath};
use crate::statement::{Command, IfExists};
use crate::{Alter, Error, Result, SqlState, UserAction, UserChange, budget};
use footprint::Footprint;
use granted::Granted;

/// Enough to drop all that a catalog can hold, and create it again.
const MAX_STEPS: usize = 30_000;
/// For the successors of views and indexes that others create before the commit.
const SPARE_IDS: u64 = 64;

/// Relations that have been created, by their provisional ids.
pub type Created = BTreeMap<RelationId, Arc<Relation>>;

/// The commit that a table was staged for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Staging {
    /// The incarnation of the node that runs it.
    pub process: u64,
    /// Among that process's commits.
    pub number: u64,
}

#[derive(Default)]
pub struct Deferred {
    steps: Vec<Step>,
    /// The catalog that was last previewed, and its preview.
    previewed: Option<(Arc<Catalog>, Arc<Catalog>)>,
    /// Until the transaction writes rows, nothing rests on its `IF NOT EXISTS` having found a name free.
    has_written: bool,
    /// How many provisional ids have been given. A rollback to a savepoint takes none back.
    ids_given: u64,
}

struct Step {
    change: Change,
    created: Option<RelationId>,
    /// Its provisional ids.
    ids: Range<RelationId>,
    footprint: Footprint,
    granted: Granted,
    size_bytes: usize,
}

/// A change that has been tried, and can be [kept](Deferred::keep) if nothing else has been since.
pub struct Tried {
    pub notices: Vec<Notice>,
    committed: Arc<Catalog>,
    /// With the preview after it. `None` if it does nothing.
    step: Option<(Step, Catalog)>,
}

impl Tried {
    /// The committed tables that it drops, renames or alters.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.step.iter().flat_map(|(step, _)| step.footprint.tables())
    }

    /// The table that it creates, which may be another's successor.
    pub fn new_table(&self) -> Option<&Arc<Relation>> {
        self.step.as_ref()?.0.footprint.new_table.as_ref()
    }

    /// The table of the preview `before` it whose retractions it would [strand](Relation::strands_retractions_of) with no rewrite.
    pub fn stranding_retractions(&self, before: &Catalog) -> Option<Arc<Relation>> {
        let (_, after) = self.step.as_ref().filter(|(step, _)| step.change.may_replace())?;
        let is_stranded = |old: &&Arc<Relation>| {
            after.by_id(old.id).is_some_and(|new| !Arc::ptr_eq(new, old) && new.strands_retractions_of(old))
        };
        before.relations().find(is_stranded).cloned()
    }

    /// The sequences that it restarts other than at their beginning, and whether that is among values that nodes have taken.
    pub fn moved_sequences(&self) -> Vec<(RelationId, bool)> {
        self.step.iter().flat_map(|(step, _)| &step.footprint.moved).map(|it| (it.sequence, it.is_behind)).collect()
    }

    /// Counts the values of `sequence` that come before `next` as taken before this change.
    pub fn excuse_draws(&mut self, sequence: RelationId, next: i128) {
        let moved = self.step.iter_mut().flat_map(|(step, _)| &mut step.footprint.moved);
        moved.filter(|it| it.sequence == sequence).for_each(|it| it.mark = it.mark.max(next * it.direction));
    }

    pub fn drops(&self, id: RelationId) -> bool {
        self.step.iter().any(|(step, _)| step.footprint.dropped.contains(&id))
    }
}

/// What the changes come to, on one catalog.
pub struct Applied<'a> {
    pub catalog: Catalog,
    /// What they have created that is still there. That includes the staged tables.
    pub created: Created,
    /// All but those that `IF EXISTS` or `IF NOT EXISTS` left nothing to do.
    pub made: Vec<&'a Change>,
}

/// What one statement asks of the catalog.
#[derive(Clone)]
pub enum Change {
    Relation(Alter),
    /// With the verifier of its password, if it sets one.
    User(UserChange, String),
}

impl Change {
    pub fn apply(&self, catalog: &Catalog) -> Result<Altered> {
        match self {
            Self::Relation(statement) => catalog.alter(statement),
            Self::User(change, verifier) => catalog.alter_user(change, verifier),
        }
    }

    /// The verifier of the new password, if that is what this gives `user`.
    pub fn new_verifier(&self, user: &str) -> Option<&str> {
        match self {
            Self::User(UserChange { name, action: UserAction::SetPassword(_), .. }, verifier) if name == user => {
                Some(verifier)
            }
            _ => None,
        }
    }

    fn may_replace(&self) -> bool {
        let Self::Relation(statement) = self else { return false };
        matches!(&*statement.command, Command::Create { if_exists: IfExists::Replace, .. } | Command::Alter { .. })
    }

    /// What `user` needs to make it, beyond what [`Self::apply`] checks.
    pub fn rights(&self, user: &str) -> Rights {
        let is_checked = matches!(self, Self::Relation(Alter { user: Some(_), .. }));
        if is_checked || self.new_verifier(user).is_some() { Rights::None } else { Rights::Administer }
    }
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn truncate(&mut self, len: usize) {
        self.steps.truncate(len);
        self.previewed = None;
    }

    /// The memory that the changes keep.
    pub fn size_bytes(&self) -> usize {
        self.steps.iter().map(|step| step.size_bytes).sum()
    }

    /// From now on, a name that another has taken is a conflict even under `IF NOT EXISTS`.
    pub fn note_write(&mut self) {
        if !std::mem::replace(&mut self.has_written, true) {
            self.previewed = None;
        }
    }

    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.steps.iter().map(|step| &step.change)
    }

    /// What `user` needs to make all the changes.
    pub fn rights(&self, user: &str) -> Rights {
        self.changes().map(|change| change.rights(user)).max().unwrap_or(Rights::None)
    }

    pub fn drops(&self, id: RelationId) -> bool {
        self.steps.iter().any(|step| step.footprint.dropped.contains(&id))
    }

    pub fn drops_anything(&self) -> bool {
        self.steps.iter().any(|step| !step.footprint.dropped.is_empty())
    }

    /// A relation that the changes drop, rename or alter, as they found it committed.
    pub fn before_changes(&self, id: RelationId) -> Option<&Arc<Relation>> {
        self.steps.iter().flat_map(|step| &step.footprint.relations).find(|relation| relation.id == id)
    }

    /// The sequences whose position a change has set, as `CREATE` and `RESTART` do. Each comes with a number for the last such
    /// change, which no other change in the transaction ever has.
    pub fn starts(&self) -> BTreeMap<RelationId, u64> {
        self.steps.iter().flat_map(|step| step.footprint.started.iter().map(|id| (*id, step.ids.start.0))).collect()
    }

    /// The sequences whose step or bounds the changes alter.
    pub fn altered_sequences(&self) -> BTreeSet<RelationId> {
        self.steps.iter().flat_map(|step| &step.footprint.altered).copied().collect()
    }

    /// Whatever others do before the commit. So `OR REPLACE` does not count, even if its name is free now.
    pub fn only_creates(&self) -> bool {
        self.steps.iter().all(|step| step.created.is_some() && !step.change.may_replace())
    }

    /// Adds `change`, unless it fails or does nothing. Gives its notices.
    pub fn push(&mut self, committed: &Arc<Catalog>, change: &Change) -> Result<Vec<Notice>> {
        self.try_out(committed, change).map(|tried| self.keep(tried))
    }

    /// Works out what `change` would do after those that are kept.
    pub fn try_out(&mut self, committed: &Arc<Catalog>, change: &Change) -> Result<Tried> {
        if self.len() == MAX_STEPS {
            let message = format!("a transaction may make at most {MAX_STEPS} changes to the catalog");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let first_id = RelationId(RelationId::FIRST_PROVISIONAL.0 + self.ids_given);
        let before = Catalog { next_id: first_id, ..Catalog::clone(&*self.preview(committed)?) };
        let Altered { catalog, created, notices } = change.apply(&before)?;
        let Some(after) = catalog else { return Ok(Tried { notices, committed: committed.clone(), step: None }) };
        check_effort(&after)?;
        let (change, heap_bytes) = budget::measured(|| change.clone());
        let footprint = Footprint::of(committed, &before, &after, created);
        let granted = Granted::of(&change, committed, &before)?;
        let has_successor = footprint.dropped.iter().any(|id| after.retirement(*id).is_some());
        let ids = first_id..RelationId(after.next_id.0 + if has_successor { SPARE_IDS } else { 1 });
        let step = Step { change, created, ids, footprint, granted, size_bytes: size_of::<Step>() + heap_bytes };
        Ok(Tried { notices, committed: committed.clone(), step: Some((step, after)) })
    }

    /// Gives its notices.
    pub fn keep(&mut self, Tried { notices, committed, step }: Tried) -> Vec<Notice> {
        if let Some((step, after)) = step {
            self.ids_given = step.ids.end.0 - RelationId::FIRST_PROVISIONAL.0;
            self.steps.push(step);
            self.previewed = Some((committed, Arc::new(after)));
        }
        notices
    }

    /// `committed` as the transaction sees it.
    pub fn preview(&mut self, committed: &Arc<Catalog>) -> Result<Arc<Catalog>> {
        match &self.previewed {
            _ if self.is_empty() => Ok(committed.clone()),
            Some((base, preview)) if Arc::ptr_eq(base, committed) => Ok(preview.clone()),
            _ => {
                let preview = Arc::new(self.apply(&provisional(committed), &Created::new())?.catalog);
                self.previewed = Some((committed.clone(), preview.clone()));
                Ok(preview)
            }
        }
    }

    /// `base` with those of the new tables that are among `wanted`, staged.
    pub fn stage(&self, base: &Catalog, wanted: &BTreeSet<RelationId>, staging: Staging) -> Result<(Catalog, Created)> {
        let mut catalog = base.clone();
        let mut staged = Created::new();
        let preview = self.apply(&provisional(base), &Created::new())?.catalog;
        for table in wanted.iter().filter_map(|id| preview.by_id(*id)) {
            let id = catalog.next_id;
            let name = super::QualifiedName::new(super::PUBLIC, &format!("uncommitted_{}", id.0));
            let storage =
                Definition::new(id, name, String::new(), table.storage(base), preview.definitions[&table.id].edition);
            let altered = catalog.add(Definition { staging: Some(staging), ..storage }, &SearchPath::DEFAULT)?;
            catalog = altered.catalog.ok_or_else(|| Error::internal("a table was not staged"))?;
            staged.insert(table.id, catalog.relations[&id].clone());
        }
        Ok((catalog, staged))
    }

    pub fn apply(&self, base: &Catalog, staged: &Created) -> Result<Applied<'_>> {
        let mut catalog = base.clone();
        let mut ids = BTreeMap::new();
        let mut made = Vec::new();
        let is_preview = base.next_id.is_provisional();
        for step in &self.steps {
            step.footprint.check_base(base)?;
            if is_preview {
                catalog.next_id = step.ids.start;
            }
            let altered = match (step.created.and_then(|id| staged.get(&id)), &step.change) {
                (Some(table), change) => catalog.publish(table, |catalog| change.apply(catalog)),
                (_, change) => change.apply(&catalog),
            };
            let altered = altered.map_err(|error| match error.sqlstate {
                SqlState::QUERY_CANCELED | SqlState::OUT_OF_MEMORY | SqlState::INSUFFICIENT_PRIVILEGE => error,
                _ => conflict(error.message),
            })?;
            if altered.created.is_none() && step.created.is_some() && self.has_written {
                return Err(conflict("A name that was free has been taken.".to_owned()));
            }
            let Some(after) = altered.catalog else { continue };
            if is_preview && after.next_id > step.ids.end {
                return Err(conflict("Views or indexes have been created on what it alters.".to_owned()));
            }
            step.footprint.check_covers(&Footprint::of(base, &catalog, &after, altered.created))?;
            ids.extend(step.created.zip(altered.created));
            made.push(&step.change);
            catalog = step.granted.confine(&step.change, base, &catalog, after)?;
        }
        catalog.settle_granted_versions(base);
        let created = ids.into_iter().filter_map(|(old, new)| Some((old, catalog.by_id(new)?.clone()))).collect();
        Ok(Applied { catalog, created, made })
    }
}

impl Catalog {
    /// The statement that has `sequence` go on with `next`, even if it is a temporary one.
    pub fn restarting(&self, sequence: &Object, next: i128, is_called: bool) -> Alter {
        let mut statement = Alter::restarting(&sequence.name, next, is_called);
        let schema = self.schemas().find(|(_, name)| *name == sequence.name.schema && super::is_temporary(name));
        statement.path.temporary = schema.map(|(id, name)| (id, name.into()));
        statement
    }

    /// This catalog, for statements that must see uncommitted writes to `tables` in the views of them too.
    pub fn after_writes_to(&self, tables: impl IntoIterator<Item = RelationId>) -> Self {
        let mut outdated = BTreeSet::from_iter(tables);
        // A relation depends only on older ones, so one pass finds them all.
        for relation in self.relations.values() {
            if relation.depends_on.iter().any(|id| outdated.contains(id)) {
                outdated.insert(relation.id);
            }
        }
        Self { outdated, ..self.clone() }
    }

    /// Whether the rows that the cluster has for `view` are not yet those that the transaction must see.
    pub(crate) fn awaits_commit(&self, view: RelationId) -> bool {
        view.is_provisional() || self.outdated.contains(&view)
    }

    /// Drops the staged tables of each commit that `is_over`.
    pub fn unstage(&self, is_over: impl Fn(Staging) -> bool) -> Altered {
        let left = self.definitions.values().filter(|definition| definition.staging.is_some_and(&is_over));
        let left = Vec::from_iter(left.map(|definition| definition.id));
        let catalog = (!left.is_empty()).then(|| {
            let mut catalog = self.clone();
            left.into_iter().for_each(|id| catalog.remove(id));
            catalog.prune_plan();
            catalog
        });
        Altered { catalog, created: None, notices: Vec::new() }
    }

    /// Makes `change`, with `staged` as the table that it creates.
    pub(super) fn publish(&self, staged: &Relation, change: impl Fn(&Self) -> Result<Altered>) -> Result<Altered> {
        if !self.definitions.contains_key(&staged.id) {
            let message = "a new table was given up while this node was left out of the cluster";
            return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
        }
        let mut catalog = Self { staged_table: Some(staged.id), ..self.clone() };
        catalog.remove(staged.id);
        let mut altered = change(&catalog)?;
        match &mut altered.catalog {
            Some(after) if altered.created == Some(staged.id) => after.staged_table = None,
            _ => return Err(Error::new(SqlState::DUPLICATE_TABLE, "the name of a new table has been taken")),
        }
        Ok(altered)
    }

    /// The id for the relation with this `form` that is about to be created.
    pub(super) fn id_for(&self, form: &super::Form) -> RelationId {
        self.staged_table.filter(|_| matches!(form, super::Form::Table(_))).unwrap_or(self.next_id)
    }
}

impl Relation {
    /// A table that stores its rows just as this one does, and names nothing else in the catalog.
    fn storage(&self, catalog: &Catalog) -> super::Form {
        let super::Form::Table(table) = &self.form else { return self.form.clone() };
        let mut table = super::Table::clone(table);
        table.constraints.retain(|constraint| constraint.kind == super::ConstraintKind::PrimaryKey);
        table.options.retain(|(name, _)| name != "expires_at");
        table.columns.iter_mut().for_each(|column| (column.default, column.generated) = (None, None));
        // Users' types may not be committed yet.
        for (column, field) in table.columns.iter_mut().zip(self.schema.fields()).filter(|_| !self.inputs.is_empty()) {
            let own = crate::SqlType::of_field(field).or_plain_text();
            column.data_type =
                if own.item().unwrap_or(&own).as_enum().is_some() { "TEXT".into() } else { catalog.type_in_full(&own) };
            column.not_null = !field.is_nullable();
        }
        super::Form::Table(Arc::new(table))
    }
}

/// One relation alone has only the limits of any `CREATE`.
fn check_effort(preview: &Catalog) -> Result<()> {
    let new = preview.definitions.range(RelationId::FIRST_PROVISIONAL..).map(|(_, definition)| definition.effort);
    if new.clone().count() <= 1 || new.sum::<usize>() <= super::MAX_EFFORT {
        return Ok(());
    }
    Err(Error::new(SqlState::LIMIT_EXCEEDED, "the transaction creates too much for one commit")
        .with_detail("All writes would have to wait while its tables, views and indexes are set up.")
        .with_hint("Create them in several transactions, with a COMMIT after every hundred or so."))
}

fn provisional(committed: &Catalog) -> Catalog {
    Catalog { next_id: RelationId::FIRST_PROVISIONAL, ..committed.clone() }
}

fn conflict(detail: String) -> Error {
    Error::new(
        SqlState::SERIALIZATION_FAILURE,
        "another session has changed what this transaction creates, alters or drops",
    )
    .with_detail(detail)
    .with_hint("Run the transaction again.")
}
