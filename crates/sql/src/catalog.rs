//! The tables, views, indexes and users of a cluster, as an immutable value.
//!
//! Each relation is saved as its statement, with the shared arrangements that it chose to use. Planning those gives
//! every node the same plan, in whatever steps it got there, and gives a view the same arrangements whatever is created
//! or dropped after it. A change plans only the relations that it adds.

mod connectors;
mod create;
mod deferred;
mod entries;
mod expiry;
mod explain;
mod lifetime;
mod options;
mod relation;
mod set_aside;
mod staged_writes;
mod users;
mod zone;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use dataflow::Plan;
use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};

pub use connectors::{Connector, OptionValue, Role, System, Unreadable};
pub use deferred::{Applied, Change, Created, Deferred, Staging};
pub(crate) use relation::Rule;
pub use relation::{Kind, Layout, Relation};
pub use users::{Need, Privilege, Rights, User};

use crate::budget::{self, Planning};
use crate::lowering::Offer;
use crate::statement::relation_name;
use crate::{Alter, Error, Result, SqlState, ast};

/// Every worker compiles a new view between two ticks, in up to a microsecond for each unit of its
/// [weight](dataflow::Flow::weight). This is enough for thousands of arrangements, for an outer join of the widest tables,
/// or for two comparisons with `now()` less some months, which weigh 1.2 million.
const MAX_VIEW_WEIGHT: usize = 1_500_000;
/// A tick goes through the levels of arrangements one by one, and looks at every view in each. Only what is new is held
/// to this, so that a deeper catalog still loads.
const MAX_LEVELS: u16 = 1_000;
/// To start an arrangement on every worker holds up a tick about as long as so many steps of planning do.
const ARRANGEMENT_EFFORT: usize = 4_000;
/// A table's has nothing to build.
const TABLE_EFFORT: usize = 1_000;

#[derive(Clone, Debug)]
pub struct Catalog {
    next_id: RelationId,
    /// Of every relation, those that are set aside too.
    definitions: BTreeMap<RelationId, Arc<Definition>>,
    ids: BTreeMap<Arc<str>, RelationId>,
    relations: BTreeMap<RelationId, Arc<Relation>>,
    /// Why each of the other relations is set aside.
    set_aside: BTreeMap<RelationId, Arc<str>>,
    users: BTreeMap<Arc<str>, Arc<User>>,
    has_dropped_a_user: bool,
    connectors: BTreeMap<u64, Arc<Connector>>,
    secrets: BTreeMap<Arc<str>, Arc<connectors::Secret>>,
    staged_writes: BTreeMap<RelationId, Arc<staged_writes::StagedWrites>>,
    /// Exactly what `relations` need.
    plan: Arc<Plan>,
    /// In one transaction's preview: the tables that it has written, and the relations that are made from them.
    outdated: BTreeSet<RelationId>,
    edition: Edition,
}

/// The rules by which a stored definition is read. When a default changes, older relations keep their meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edition {
    /// That of entries that name none.
    #[default]
    First,
    /// Has the safer defaults of `CHANGELOG.md`.
    Second,
}

impl Edition {
    /// That of new relations, and of one-off statements.
    pub const CURRENT: Self = Self::Second;

    /// As SQL and dumps name it.
    pub fn number(self) -> i16 {
        self as i16 + 1
    }

    pub(crate) fn numbered(number: &str) -> Result<Self> {
        let known = [Self::First, Self::Second].into_iter().find(|edition| number.parse() == Ok(edition.number()));
        known.ok_or_else(|| Error::unsupported(format!("EDITION {number}")))
    }
}

/// All that is saved of a relation.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Definition {
    id: RelationId,
    name: String,
    sql: String,
    #[serde(default)]
    edition: Edition,
    accepted: Vec<Offer>,
    /// These two follow from `sql`, and are saved so that a relation can be dropped without being planned.
    kind: Kind,
    depends_on: Vec<RelationId>,
    /// Set while a table waits for a commit to give it its rows and its own name. Until then no name leads to it.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "staged_for")]
    staging: Option<Staging>,
    /// The tick that created it, once that has committed.
    #[serde(skip)]
    created: Option<Time>,
    /// The size of its entry.
    #[serde(skip)]
    size_bytes: usize,
    /// What it takes to plan, compile and start, in steps of planning. It is known only until the commit.
    #[serde(skip)]
    effort: usize,
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            next_id: RelationId::FIRST,
            definitions: BTreeMap::new(),
            ids: BTreeMap::new(),
            relations: BTreeMap::new(),
            set_aside: BTreeMap::new(),
            users: BTreeMap::new(),
            has_dropped_a_user: false,
            connectors: BTreeMap::new(),
            secrets: BTreeMap::new(),
            staged_writes: BTreeMap::new(),
            plan: Arc::default(),
            outdated: BTreeSet::new(),
            edition: Edition::CURRENT,
        }
    }
}

/// What came of a `CREATE` or a `DROP`.
#[derive(Debug)]
pub struct Altered {
    /// `None` if `IF EXISTS` or `IF NOT EXISTS` left nothing to do.
    pub catalog: Option<Catalog>,
    pub created: Option<RelationId>,
    pub notices: Vec<String>,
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

    /// Every arrangement that a relation needs.
    pub fn plan(&self) -> Arc<Plan> {
        self.plan.clone()
    }

    /// In the order of their creation, without the tables that are staged.
    pub fn relations(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations.values().filter(|relation| !self.is_staged(relation.id))
    }

    pub fn relation(&self, name: &str) -> Result<&Arc<Relation>> {
        let Definition { id, .. } = self.definition(name)?;
        self.relations.get(id).ok_or_else(|| self.set_aside_error(*id))
    }

    fn definition(&self, name: &str) -> Result<&Definition> {
        let missing = || Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        self.ids.get(name).map(|id| &*self.definitions[id]).ok_or_else(missing)
    }

    /// The relation called `name`, if it can be written to.
    pub fn table(&self, name: &str) -> Result<&Arc<Relation>> {
        let relation = self.relation(name)?;
        self.check_has_no_source(relation)?;
        if relation.is_table() { Ok(relation) } else { Err(wrong_kind(name, "table")) }
    }

    pub fn by_id(&self, id: RelationId) -> Option<&Arc<Relation>> {
        self.relations.get(&id)
    }

    pub fn alter(&self, statement: &Alter) -> Result<Altered> {
        if let ast::Statement::Drop { if_exists, names, cascade, .. } = &*statement.ast {
            let noun = statement.tag.trim_start_matches("DROP ").to_lowercase();
            return self.drop(&noun, names, *if_exists, *cascade);
        }
        let (name, if_not_exists) = self.name_to_create(&statement.ast)?;
        if self.definition(&name).is_ok() {
            if let ast::Statement::CreateIndex(index) = &*statement.ast {
                self.indexed(index)?;
            }
            let message = format!("relation \"{name}\" already exists");
            if if_not_exists {
                return Ok(Altered { catalog: None, created: None, notices: vec![format!("{message}, skipping")] });
            }
            if let ast::Statement::CreateView(view @ ast::CreateView { or_replace: true, .. }) = &*statement.ast {
                let refusal = |error: Error| error.with_hint("Only a view that nothing depends on can be replaced.");
                crate::bind::refuse(&[(view.materialized, "replacing a materialized view")])?;
                let dropped = self.drop("view", std::slice::from_ref(&view.name), false, false).map_err(refusal)?;
                let mut catalog = dropped.catalog.ok_or_else(|| Error::internal(&name))?;
                catalog.pass_on_privileges(self.definition(&name)?.id);
                return catalog.alter(statement);
            }
            return Err(Error::new(SqlState::DUPLICATE_TABLE, message));
        }
        self.create(name, statement, None)
    }

    fn create(&self, name: String, statement: &Alter, staging: Option<Staging>) -> Result<Altered> {
        let id = self.next_id;
        let mut catalog = self.clone();
        catalog.next_id.0 += 1;
        Arc::make_mut(&mut catalog.plan).limit_weight(MAX_VIEW_WEIGHT);
        catalog.edition = statement.edition;
        // The text is what every node will plan from, so it is what is planned here.
        let ((relation, accepted), steps) = Planning::Definition.run(|| {
            Ok((
                catalog.plan_relation(id, &name, &self.text_with_zone(statement), &self.offers())?,
                budget::steps_taken(),
            ))
        })?;
        catalog.edition = Edition::CURRENT;
        let stored = relation.layout.as_ref().and_then(|layout| catalog.plan.arrangement(layout.arrangement));
        if stored.is_some_and(|stored| stored.stage > MAX_LEVELS) {
            return Err(Error::new(
                SqlState::LIMIT_EXCEEDED,
                format!("\"{name}\" would end too long a chain of views"),
            )
            .with_detail(format!("At most {MAX_LEVELS} arrangements may each be made from the one before."))
            .with_hint("Make it from the tables, or from views that are nearer to them."));
        }
        let weight = MAX_VIEW_WEIGHT - catalog.plan.weight_left().unwrap_or(MAX_VIEW_WEIGHT);
        let arrangements = catalog.plan.arrangements().count() - self.plan.arrangements().count();
        let mut definition = Definition {
            edition: statement.edition,
            id,
            name,
            sql: relation.sql.clone(),
            accepted,
            kind: relation.kind,
            depends_on: relation.depends_on.clone(),
            staging,
            created: None,
            size_bytes: 0,
            effort: steps + weight + if relation.is_table() { TABLE_EFFORT } else { arrangements * ARRANGEMENT_EFFORT },
        };
        definition.size_bytes = self.room_for(&definition)?;
        catalog.relations.insert(id, Arc::new(relation));
        catalog.insert(definition);
        catalog.prune_plan();
        Ok(Altered { catalog: Some(catalog), created: Some(id), notices: Vec::new() })
    }

    /// Drops `relation`, whose build has failed, unless that has been done. Fails if another has made a view of it.
    /// One that has been set aside stays, for the status to name it.
    pub fn undo(&self, relation: &Relation) -> Result<Altered> {
        let name = ast::ObjectName::from(vec![ast::Ident::with_quote('"', &relation.name)]);
        let names = if self.relations.contains_key(&relation.id) { vec![name] } else { Vec::new() };
        self.drop(relation.kind.noun(), &names, false, false)
    }

    /// The arrangements that a new view's joins may use, the preferred first.
    fn offers(&self) -> Vec<Offer> {
        // What is kept anyway costs a join nothing, so indexes come first.
        let is_index = |relation: &&Arc<Relation>| matches!(relation.kind, Kind::Index { .. });
        let indexes = self.relations.values().rev().filter(is_index);
        let makers = indexes.chain(self.relations().filter(|relation| !is_index(relation)));
        let mut seen = HashSet::new();
        let offers = makers.flat_map(|relation| &relation.offers).filter(|offer| seen.insert(*offer));
        Offer::with_fallbacks(&Vec::from_iter(offers.cloned()))
    }

    fn insert(&mut self, definition: Definition) {
        if definition.staging.is_none() {
            self.ids.insert(definition.name.as_str().into(), definition.id);
        }
        self.definitions.insert(definition.id, Arc::new(definition));
    }

    /// Gives a table another name, and the statement to go with it. Its arrangement stays.
    fn rename(&mut self, table: Definition) -> Result<()> {
        let mut apart = Self { edition: table.edition, ..Self::default() };
        let (relation, _) = Planning::Replay.run(|| apart.plan_relation(table.id, &table.name, &table.sql, &[]))?;
        self.remove(table.id);
        self.relations.insert(table.id, Arc::new(relation));
        self.insert(table);
        Ok(())
    }

    fn remove(&mut self, id: RelationId) {
        if let Some(definition) = self.definitions.remove(&id).filter(|it| it.staging.is_none()) {
            self.ids.remove(definition.name.as_str());
        }
        self.relations.remove(&id);
        self.set_aside.remove(&id);
    }

    fn prune_plan(&mut self) {
        let retain_ms = |relation: &Relation| relation.retain.map_or(0, |retain| retain.as_millis() as u64);
        let roots = self.relations.values().filter_map(|it| Some((it.layout.as_ref()?.arrangement, retain_ms(it))));
        self.plan = Arc::new(self.plan.needed_by(roots));
        self.plan_staged_spans();
    }

    fn drop(&self, noun: &str, names: &[ast::ObjectName], if_exists: bool, cascade: bool) -> Result<Altered> {
        let (mut dropped, mut notices) = (BTreeSet::new(), Vec::new());
        for name in names {
            match self.definition(&relation_name(name)?) {
                Ok(relation) if relation.kind.noun() == noun => dropped.extend([relation.id]),
                Ok(relation) => {
                    return Err(wrong_kind(&relation.name, noun)
                        .with_hint(format!("Use DROP {}.", relation.kind.noun().to_uppercase())));
                }
                Err(missing) if if_exists => notices.push(format!("{missing}, skipping")),
                Err(missing) if noun == "index" => return Err(Error { sqlstate: SqlState::new(b"42704"), ..missing }),
                Err(missing) => return Err(missing),
            }
        }
        // A relation depends only on older ones, so one pass finds all that must go.
        for relation in self.definitions.values() {
            let Some(needed) = relation.depends_on.iter().find(|id| dropped.contains(id)) else { continue };
            if dropped.contains(&relation.id) || matches!(relation.kind, Kind::Index { .. }) {
                dropped.insert(relation.id);
            } else if cascade {
                notices.push(format!("drop cascades to {} {}", relation.kind.noun(), relation.name));
                dropped.insert(relation.id);
            } else {
                let (needed, kind) = (&self.definitions[needed].name, relation.kind.noun());
                let message = format!("cannot drop {noun} {needed} because {kind} {} depends on it", relation.name);
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                    .with_hint("Use DROP ... CASCADE to drop that too."));
            }
        }
        let mut catalog = self.clone();
        catalog.drop_from_connectors(&dropped, cascade, &mut notices)?;
        dropped.iter().for_each(|&id| catalog.remove(id));
        catalog.prune_plan();
        Ok(Altered { catalog: (!dropped.is_empty()).then_some(catalog), created: None, notices })
    }
}

fn wrong_kind(name: &str, wanted: &str) -> Error {
    let article = if wanted == "index" { "an" } else { "a" };
    Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not {article} {wanted}"))
}
