//! The schemas, tables, views, indexes, users and other objects of a cluster, as an immutable value.
//!
//! Each relation is saved as its [`Definition`], with the shared arrangements that it chose to use. Planning those by
//! the cluster's version gives every node and every build the same plan, in whatever steps it got there. It gives a view the
//! same arrangements whatever is created, renamed or dropped after it. A change plans only the relations that it adds or rewrites.

mod alter;
mod carry;
mod check;
mod connectors;
mod create;
mod defaults;
mod deferred;
mod definition;
mod drop;
mod entries;
mod event_time;
mod expiry;
mod explain;
mod following;
mod foreign_key;
mod former_names;
mod function;
mod labels;
mod lifetime;
mod name;
mod needs;
mod object;
mod options;
mod ownership;
mod pace;
mod print;
mod proof;
mod relation;
mod salvage;
mod sealing;
mod sequence;
mod set_aside;
mod source_columns;
mod staged_writes;
mod standstill;
mod succession;
mod table;
mod temporary;
mod unenforced;
mod upgrade;
mod user_type;
mod users;
mod zone;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use dataflow::Plan;
use repr::{RelationId, Version};

pub use carry::Carrier;
pub use connectors::{Connector, OptionValue, Role, System, Unreadable, Unsettled, is_sensitive_option};
pub use deferred::{Applied, Change, Created, Deferred, Staging};
use definition::Definition;
pub use definition::{ColumnId, Edition, Form, Input};
pub use entries::ERASE_ENTRY;
pub use event_time::{Emission, EventTimes, Micros, SavedEventTimes};
pub(crate) use event_time::{WATERMARK, bad_watermark, time_like, watermark_parts};
pub use foreign_key::Reference;
pub use former_names::{ColumnNames, Naming, other_names_at};
pub use name::{PUBLIC, QualifiedName, SearchPath, WrittenName};
pub use needs::Need;
pub(crate) use needs::to_insert;
pub use object::{Body, Object};
pub(crate) use options::{invalid_option, is_storage_parameter};
pub(crate) use pace::PAUSED;
pub use print::{Listed, Spelling};
pub(crate) use relation::Rule;
pub use relation::{Kind, Layout, Relation};
pub use sealing::{SealingKey, SealingKeys};
pub use sequence::{SEQUENCE, Sequence, SequenceOptions};
pub use source_columns::{ColumnHistory, SourceCheck};
pub use succession::{Retirement, StagedPart};
pub use table::{Constraint, ConstraintKind, Generator, Index, Table, TableColumn};
pub use temporary::{OUTBOX_PREFIX, TEMPORARY, is_temporary};
pub use unenforced::Unenforced;
pub use user_type::{Domain, Place, TypeChange};
pub use users::{Privilege, Rights, User};

use crate::budget::{self, Planning};
use crate::lowering::Offer;
use crate::statement::{CREATE_FUNCTION, Command, IfExists};
use crate::{Alter, Error, Result, SqlState};

/// Every worker compiles a new view between two ticks, in up to a microsecond for each unit of its
/// [weight](dataflow::Flow::weight). This is enough for thousands of arrangements, for an outer join of the widest tables,
/// or for two comparisons with `now()` less some months, which weigh 1.2 million.
const MAX_VIEW_WEIGHT: usize = 1_500_000;
/// A tick goes through the levels of arrangements one by one, and looks at every view in each. Only what is new is held
/// to this, so that a deeper catalog still loads.
const MAX_LEVELS: u16 = 1_000;
/// To start an arrangement on every worker holds up a tick about as long as so many steps of planning do.
const ARRANGEMENT_EFFORT: usize = 4_000;
/// For so long after a relation gets a successor, a subscriber can still follow it there.
pub const RETIREMENT_MS: u64 = 20_000;
/// A table's has nothing to build.
const TABLE_EFFORT: usize = 1_000;
/// Every writer waits while the nodes plan and start all that a commit creates. This is about a second of that.
const MAX_EFFORT: usize = 4_000_000;

#[derive(Clone, Debug)]
pub struct Catalog {
    next_id: RelationId,
    /// Of every relation, those that are set aside too.
    definitions: BTreeMap<RelationId, Arc<Definition>>,
    /// By [`Relation::name`].
    ids: BTreeMap<Arc<str>, RelationId>,
    objects: BTreeMap<RelationId, Arc<Object>>,
    relations: BTreeMap<RelationId, Arc<Relation>>,
    /// Why each of the other relations is set aside.
    set_aside: BTreeMap<RelationId, Arc<str>>,
    users: BTreeMap<Arc<str>, Arc<User>>,
    has_dropped_a_user: bool,
    parity: Option<repr::Parity>,
    /// The lineages of the tables whose retractions are counted, for the sake of loads.
    loaded: Arc<BTreeSet<RelationId>>,
    connectors: BTreeMap<u64, Arc<Connector>>,
    secrets: BTreeMap<Arc<str>, Arc<sealing::Secret>>,
    keys: Arc<SealingKeys>,
    staged_writes: BTreeMap<RelationId, Arc<staged_writes::StagedWrites>>,
    /// By the lineage of each table of events, or of closed windows.
    progress: BTreeMap<RelationId, Arc<event_time::Progress>>,
    name_logs: former_names::NameLogs,
    /// In a catalog with [the names of another time](Self::named_as): the columns that queries see.
    former_columns: BTreeMap<RelationId, ColumnNames>,
    /// And that time.
    named_at: Option<repr::Time>,
    /// Exactly what `relations` need.
    plan: Arc<Plan>,
    pauses: Arc<pace::Pauses>,
    /// In one transaction's preview: the tables that it has written, and the relations that are made from them.
    outdated: BTreeSet<RelationId>,
    edition: Edition,
    versions: upgrade::VersionHistory,
    /// That of the definition which is being planned.
    pin: Option<Version>,
    /// While a commit makes the change that creates it: the table that was staged for that.
    staged_table: Option<RelationId>,
    /// While a switch makes its change: the id of each view and index that was staged for that, by its lineage.
    staged_views: Arc<BTreeMap<RelationId, RelationId>>,
    /// While a source's table [follows](Self::follow) its upstream.
    following: Option<following::Lacks>,
}

impl Default for Catalog {
    fn default() -> Self {
        Self::empty_at(Version::NEWEST)
    }
}

impl Catalog {
    /// A node starts from the oldest version, until it has read its cluster's.
    pub fn empty_at(version: Version) -> Self {
        Self {
            next_id: RelationId::FIRST,
            definitions: BTreeMap::new(),
            ids: BTreeMap::new(),
            objects: BTreeMap::new(),
            relations: BTreeMap::new(),
            set_aside: BTreeMap::new(),
            users: BTreeMap::new(),
            has_dropped_a_user: false,
            parity: None,
            loaded: Arc::default(),
            connectors: BTreeMap::new(),
            secrets: BTreeMap::new(),
            keys: Arc::default(),
            staged_writes: BTreeMap::new(),
            progress: BTreeMap::new(),
            name_logs: BTreeMap::new(),
            former_columns: BTreeMap::new(),
            named_at: None,
            plan: Arc::default(),
            pauses: Arc::default(),
            outdated: BTreeSet::new(),
            edition: Edition::CURRENT,
            versions: upgrade::VersionHistory::starting_at(version),
            pin: None,
            staged_table: None,
            staged_views: Arc::default(),
            following: None,
        }
    }
}

/// What came of a change.
#[derive(Debug)]
pub struct Altered {
    /// `None` if `IF EXISTS` or `IF NOT EXISTS` left nothing to do.
    pub catalog: Option<Catalog>,
    pub created: Option<RelationId>,
    pub notices: Vec<Notice>,
}

/// What a client is told of a change that succeeds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    Info(String),
    /// Something that it asks for is not done.
    Warning(String),
}

impl Altered {
    pub fn to(catalog: Catalog) -> Self {
        Self { catalog: Some(catalog), created: None, notices: Vec::new() }
    }

    pub fn nothing() -> Self {
        Self { catalog: None, created: None, notices: Vec::new() }
    }

    pub fn creating(catalog: Catalog, id: RelationId) -> Self {
        Self { created: Some(id), ..Self::to(catalog) }
    }

    /// `error`, unless the statement says to do nothing instead.
    pub fn skipped_if(is_allowed: bool, error: Error) -> Result<Self> {
        let notices = vec![Notice::Info(format!("{error}, skipping"))];
        if is_allowed { Ok(Self { catalog: None, created: None, notices }) } else { Err(error) }
    }

    fn with_warnings(mut self, warnings: impl IntoIterator<Item = String>) -> Self {
        self.notices.extend(warnings.into_iter().map(Notice::Warning));
        self
    }
}

impl Catalog {
    /// The rules that statements are bound by: the current ones, but while a definition of another edition is planned.
    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// The rules under which a relation was defined.
    pub fn edition_of(&self, id: RelationId) -> Option<Edition> {
        self.definitions.get(&id).map(|definition| definition.edition)
    }

    pub(crate) fn has_barriers(&self, view: &Relation) -> bool {
        self.definitions.get(&view.id).is_some_and(|definition| definition.has_barriers)
    }

    /// Every arrangement that a relation needs.
    pub fn plan(&self) -> Arc<Plan> {
        self.plan.clone()
    }

    /// In the order of their creation, without the versions that are staged or retired.
    pub fn relations(&self) -> impl DoubleEndedIterator<Item = &Arc<Relation>> {
        self.relations.values().filter(|relation| self.definitions.get(&relation.id).is_some_and(|it| it.is_visible()))
    }

    /// By its [`Relation::name`], which may also start with `public.`. What is temporary is found only along a path.
    pub fn relation(&self, name: &str) -> Result<&Arc<Relation>> {
        let id = self.ids.get(name).or_else(|| self.ids.get(name.strip_prefix("public.")?));
        let id = id.filter(|id| !is_temporary(&self.definitions[id].name.schema));
        self.planned(*id.ok_or_else(|| no_relation(name))?)
    }

    /// The relation that a statement calls `name`.
    pub fn relation_on(&self, name: &WrittenName, path: &SearchPath) -> Result<&Arc<Relation>> {
        self.planned(self.definition_on(name, path)?.id)
    }

    fn planned(&self, id: RelationId) -> Result<&Arc<Relation>> {
        self.relations.get(&id).ok_or_else(|| self.set_aside_error(id))
    }

    fn definition_on(&self, name: &WrittenName, path: &SearchPath) -> Result<&Arc<Definition>> {
        self.check_temporary_is_there(path)?;
        let find = |wanted: QualifiedName| {
            let found = self.holder_of(&wanted).filter(|found| found.name == wanted);
            (found.is_some() || self.was_dropped(&wanted)).then_some(found)
        };
        path.candidates(name).find_map(find).flatten().ok_or_else(|| no_relation(name))
    }

    /// The relation that keeps another from being called `name`.
    fn holder_of(&self, name: &QualifiedName) -> Option<&Arc<Definition>> {
        self.ids.get(&*name.to_string()).map(|id| &self.definitions[id])
    }

    /// As [`Self::relation`], if it can be written to.
    pub fn table(&self, name: &str) -> Result<&Arc<Relation>> {
        self.relation(name).and_then(|relation| self.writable(relation))
    }

    pub fn table_on(&self, name: &WrittenName, path: &SearchPath) -> Result<&Arc<Relation>> {
        self.relation_on(name, path).and_then(|relation| self.writable(relation))
    }

    fn writable<'a>(&self, relation: &'a Arc<Relation>) -> Result<&'a Arc<Relation>> {
        self.check_has_no_source(relation)?;
        self.check_companion_is_writable(relation)?;
        if relation.is_table() { Ok(relation) } else { Err(wrong_kind(&relation.name, "table")) }
    }

    pub fn by_id(&self, id: RelationId) -> Option<&Arc<Relation>> {
        self.relations.get(&id)
    }

    /// The latest version of the relation with this [`Relation::lineage`].
    pub fn current(&self, lineage: RelationId) -> Option<&Arc<Relation>> {
        let first = self.definitions.get(&lineage).filter(|first| first.is_visible());
        let later = || self.definitions.values().find(|it| it.first_version == Some(lineage) && it.is_visible());
        self.by_id(first.or_else(later)?.id)
    }

    pub fn alter(&self, statement: &Alter) -> Result<Altered> {
        let statement = &*self.with_signatures(statement)?;
        match statement.user.as_ref().map(|name| self.user(name).ok_or(name)) {
            Some(Ok(user)) if user.rights < Rights::Administer => self.alter_as(user, statement),
            Some(Err(name)) => {
                Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("user \"{name}\" was dropped")))
            }
            _ => self.run(statement),
        }
    }

    fn run(&self, statement: &Alter) -> Result<Altered> {
        let mut altered = self.run_alone(statement)?;
        altered.catalog = altered.catalog.map(|after| after.with_companion_renamed(self, statement)).transpose()?;
        altered.catalog.iter().try_for_each(|after| after.check_event_time(self, statement))?;
        Ok(altered)
    }

    /// With no regard for [companions](event_time).
    fn run_alone(&self, statement: &Alter) -> Result<Altered> {
        let altered = match &*statement.command {
            Command::Create { name, form, if_exists } => self.create(name.as_ref(), form, *if_exists, statement),
            Command::CreateSchema { name, if_not_exists } => self.create_schema(name, *if_not_exists),
            Command::CreateSequence { name, options, if_not_exists } => {
                self.create_sequence(name, options, *if_not_exists, &statement.path)
            }
            Command::Alter { noun, name, if_exists, actions } => {
                self.alter_named(noun, name, *if_exists, actions, statement)
            }
            Command::Refresh(name) => match self.relation_on(name, &statement.path)? {
                view if view.kind == Kind::MaterializedView => Ok(Altered::nothing()),
                other => Err(wrong_kind(&other.name, "materialized view")),
            },
            Command::Nothing => Ok(Altered::nothing()),
            Command::CreateAs { .. }
            | Command::Lock { .. }
            | Command::Truncate { .. }
            | Command::OfFunctions { .. } => Err(Error::unsupported(format!("here, {}", statement.tag))),
            Command::Type { name, change } => self.change_type(name, change, statement),
            Command::Drop { noun, names, if_exists, cascade } => {
                self.drop(noun, names, &statement.path, *if_exists, *cascade)
            }
        }?;
        altered.catalog.iter().try_for_each(|after| after.check_temporary_is_apart(&statement.path))?;
        altered
            .catalog
            .iter()
            .filter(|_| !statement.is_restored)
            .try_for_each(|after| after.check_room_for_labels(self))?;
        altered.catalog.iter().try_for_each(Self::check_no_sink_is_starved)?;
        altered.catalog.iter().try_for_each(|after| after.check_is_enforced(statement, altered.created))?;
        let created = altered.catalog.as_ref().zip(altered.created).and_then(|(after, id)| after.by_id(id));
        created.iter().try_for_each(|table| self.check_key_is_enforced(statement, table))?;
        // A table that was saved with such an expression can still be altered.
        let had_one =
            |it: &Relation| it.is_table() && self.current(it.lineage).is_some_and(|old| old.objection.is_some());
        created
            .filter(|it| !statement.is_restored && !had_one(it))
            .and_then(|it| it.objection.clone())
            .map_or(Ok(()), Err)?;
        Ok(altered.with_warnings(statement.warnings.iter().cloned()))
    }

    fn create(
        &self,
        name: Option<&WrittenName>,
        form: &Form,
        if_exists: IfExists,
        statement: &Alter,
    ) -> Result<Altered> {
        let (mut definition, path) = (self.draft(name, form, statement)?, &statement.path);
        if self.is_taken(&definition.name) {
            return match (if_exists, self.holder_of(&definition.name)) {
                (IfExists::Replace, Some(old)) if old.name == definition.name => {
                    self.replace(old, definition, path, &statement.tag.trim_start_matches("CREATE ").to_lowercase())
                }
                _ if statement.tag == CREATE_FUNCTION => {
                    Err(Error::new(SqlState::new(b"42723"), format!("function {} already exists", definition.name)))
                }
                _ => Altered::skipped_if(if_exists == IfExists::Skip, already_exists(&definition.name)),
            };
        }
        let mut catalog = self.before_creating(&mut definition, statement)?.unwrap_or_else(|| self.clone());
        catalog.next_id = catalog.next_id.max(RelationId(definition.id.0 + 1));
        let warnings = match &mut definition.form {
            Some(Form::Table(table)) => {
                catalog.settle_generators(Arc::make_mut(table), &definition.name, definition.id, path)?;
                let of_columns = table.columns.iter().filter_map(TableColumn::warning);
                of_columns.chain(table.constraints.iter().filter_map(Constraint::warning)).collect()
            }
            Some(Form::Index(index)) => index.warnings(&definition.name.name),
            _ => Vec::new(),
        };
        if !matches!(form, Form::Index(_)) && !statement.is_ungranted {
            catalog.grant_by_default(definition.id, &definition.name.schema);
        }
        let id = definition.id;
        let mut added = catalog.add(definition, path)?;
        added.catalog = added.catalog.map(|after| after.after_creating(id, statement)).transpose()?;
        added.notices.extend(added.catalog.as_ref().and_then(|after| after.notice_of_expiry(id)));
        let unusable = added.catalog.iter().flat_map(|it| it.relations[&id].warnings.clone()).collect::<Vec<_>>();
        Ok(added.with_warnings(warnings).with_warnings(unusable))
    }

    /// Plans and adds a relation. Its names that are not among its `inputs` yet are looked for along `path`.
    fn add(&self, mut definition: Definition, path: &SearchPath) -> Result<Altered> {
        let id = definition.id;
        let mut catalog = self.clone();
        catalog.next_id.0 = catalog.next_id.0.max(id.0 + 1);
        Arc::make_mut(&mut catalog.plan).limit_weight(MAX_VIEW_WEIGHT);
        let ((relation, accepted), steps) = Planning::Definition
            .run(|| Ok((catalog.plan_relation(&definition, path, &self.offers())?, budget::steps_taken())))?;
        let stored = relation.layout.as_ref().and_then(|layout| catalog.plan.arrangement(layout.arrangement));
        if stored.is_some_and(|stored| stored.stage > MAX_LEVELS) {
            let message = format!("\"{}\" would end too long a chain of views", relation.name);
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message)
                .with_detail(format!("At most {MAX_LEVELS} arrangements may each be made from the one before."))
                .with_hint("Make it from the tables, or from views that are nearer to them."));
        }
        let weight = MAX_VIEW_WEIGHT - catalog.plan.weight_left().unwrap_or(MAX_VIEW_WEIGHT);
        let arrangements = catalog.plan.arrangements().count() - self.plan.arrangements().count();
        definition.accepted = accepted;
        definition.adopt(&relation);
        definition.effort =
            steps + weight + if relation.is_table() { TABLE_EFFORT } else { arrangements * ARRANGEMENT_EFFORT };
        definition.size_bytes = self.room_for(&definition)?;
        catalog.relations.insert(id, Arc::new(relation));
        catalog.insert(definition);
        catalog.prune_plan();
        Ok(Altered::creating(catalog, id))
    }

    /// The arrangements that a new view's joins may use, the preferred first.
    fn offers(&self) -> Vec<Offer> {
        // What is kept anyway costs a join nothing, so indexes come first.
        let is_index = |relation: &&Arc<Relation>| matches!(relation.kind, Kind::Index { .. });
        let indexes = self.relations().rev().filter(is_index);
        let makers = indexes.chain(self.relations().filter(|relation| !is_index(relation)));
        let mut seen = HashSet::new();
        let offers = makers.flat_map(|relation| &relation.offers).filter(|offer| seen.insert(*offer));
        offers.cloned().collect()
    }

    fn insert(&mut self, definition: Definition) {
        if definition.is_visible() {
            self.ids.insert(definition.name.to_string().into(), definition.id);
        }
        self.definitions.insert(definition.id, Arc::new(definition));
    }

    /// Gives a relation a definition that leads to the same arrangements. Says how many steps planning it took.
    fn redefine(&mut self, mut definition: Definition, path: &SearchPath) -> Result<usize> {
        let ((relation, _), steps) = Planning::Replay
            .run(|| Ok((self.plan_relation(&definition, path, &definition.accepted)?, budget::steps_taken())))?;
        definition.adopt(&relation);
        self.remove(definition.id);
        self.relations.insert(definition.id, Arc::new(relation));
        self.insert(definition);
        Ok(steps)
    }

    fn remove(&mut self, id: RelationId) {
        if let Some(definition) = self.definitions.remove(&id).filter(|it| it.is_visible()) {
            self.ids.remove(&*definition.name.to_string());
        }
        self.relations.remove(&id);
        self.set_aside.remove(&id);
        self.objects.remove(&id);
    }

    fn prune_plan(&mut self) {
        let successors = BTreeSet::from_iter(self.definitions.values().filter_map(|it| Some(it.retirement?.successor)));
        let retain_ms = |relation: &Relation| {
            let own_ms = relation.retain.map_or(0, |retain| retain.as_millis() as u64);
            if successors.contains(&relation.id) { own_ms.max(RETIREMENT_MS) } else { own_ms }
        };
        let roots = self.relations.values().filter_map(|it| Some((it.layout.as_ref()?.arrangement, retain_ms(it))));
        self.plan = Arc::new(self.plan.needed_by(roots));
        self.plan_staged_spans();
        self.forget_progress_of_dropped();
        self.plan_pace();
    }
}

fn already_exists(name: &QualifiedName) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

fn no_relation(name: impl std::fmt::Display) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

fn wrong_kind(name: &str, wanted: &str) -> Error {
    let article = if wanted == "index" { "an" } else { "a" };
    Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not {article} {wanted}"))
}
