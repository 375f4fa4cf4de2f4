//! The tables, views, indexes and users of a cluster, as an immutable value.
//!
//! What is saved is each relation's statement, with the shared arrangements that it chose to use. Replaying those
//! gives every node the same plan, and gives a view the same arrangements whatever is created or dropped after it.

mod create;
mod explain;
mod options;
mod relation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dataflow::Plan;
use serde::{Deserialize, Serialize};

pub(crate) use relation::Rule;
pub use relation::{Kind, Layout, Relation, RelationId};

use crate::maintain::Offer;
use crate::statement::relation_name;
use crate::{Alter, Error, Result, SqlState, Statement, ast, parse};

const FORMAT: u32 = 1;

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    saved: Saved,
    relations: BTreeMap<RelationId, Arc<Relation>>,
    plan: Arc<Plan>,
    /// What indexes and joins have arranged.
    offers: Vec<Offer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Saved {
    format: u32,
    next_id: RelationId,
    definitions: Vec<Definition>,
    users: Vec<User>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Definition {
    id: RelationId,
    name: String,
    sql: String,
    accepted: Vec<Offer>,
}

impl Default for Saved {
    fn default() -> Self {
        Self { format: FORMAT, next_id: RelationId::FIRST, definitions: Vec::new(), users: Vec::new() }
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    /// What a password is checked against. It means nothing to this crate.
    pub verifier: String,
    pub rights: Rights,
}

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rights {
    Read,
    Write,
    Administer,
}

impl Catalog {
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(&self.saved).expect("numbers, strings and lists of them are JSON")
    }

    /// No bytes at all are the empty catalog.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Self::default().followed_by(bytes)
    }

    /// The same as [`Self::decode`], but if relations have only been added to these, it plans only the new ones.
    pub fn followed_by(&self, bytes: &[u8]) -> Result<Self> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let unreadable =
            |why: String| Error::new(SqlState::DATA_CORRUPTED, format!("the catalog can't be read: {why}"));
        let saved: Saved = serde_json::from_slice(bytes).map_err(|error| unreadable(error.to_string()))?;
        if saved.format != FORMAT {
            return Err(unreadable(format!("its format is {}, and this version knows {FORMAT}", saved.format)));
        }
        self.replay(saved)
    }

    fn replay(&self, mut saved: Saved) -> Result<Self> {
        let start = if saved.definitions.starts_with(&self.saved.definitions) { self.clone() } else { Self::default() };
        let definitions = saved.definitions.split_off(start.saved.definitions.len());
        let mut catalog = Self { saved, ..start };
        for definition in definitions {
            match parse(&definition.sql)?.pop() {
                Some(Statement::Alter(statement)) => catalog.create(definition, &statement.ast)?,
                _ => return Err(Error::new(SqlState::DATA_CORRUPTED, format!("{} creates nothing", definition.sql))),
            }
        }
        Ok(catalog)
    }

    /// Every arrangement that a relation needs.
    pub fn plan(&self) -> Arc<Plan> {
        self.plan.clone()
    }

    /// In the order of their creation.
    pub fn relations(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations.values()
    }

    pub fn relation(&self, name: &str) -> Result<&Arc<Relation>> {
        let missing = || Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        self.relations().find(|relation| relation.name == name).ok_or_else(missing)
    }

    /// The relation called `name`, if it can be written to.
    pub fn table(&self, name: &str) -> Result<&Arc<Relation>> {
        let relation = self.relation(name)?;
        if relation.is_table() { Ok(relation) } else { Err(wrong_kind(relation, "table")) }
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
        if self.relation(&name).is_ok() {
            let message = format!("relation \"{name}\" already exists");
            if if_not_exists {
                return Ok(Altered { catalog: None, created: None, notices: vec![format!("{message}, skipping")] });
            }
            if let ast::Statement::CreateView(view @ ast::CreateView { or_replace: true, .. }) = &*statement.ast {
                let refusal = |error: Error| error.with_hint("Only a view that nothing depends on can be replaced.");
                crate::bind::refuse(&[(view.materialized, "replacing a materialized view")])?;
                let dropped = self.drop("view", std::slice::from_ref(&view.name), false, false).map_err(refusal)?;
                return dropped.catalog.ok_or_else(|| Error::internal(&name))?.alter(statement);
            }
            return Err(Error::new(SqlState::DUPLICATE_TABLE, message));
        }
        let (mut catalog, id) = (self.clone(), self.saved.next_id);
        catalog.saved.next_id.0 += 1;
        let definition =
            Definition { id, name, sql: statement.text.clone(), accepted: Offer::with_fallbacks(&self.offers) };
        // The text is what every node will plan from, so it is what is planned here.
        let Some(Statement::Alter(reread)) = parse(&statement.text)?.pop() else {
            return Err(Error::internal(&statement.text));
        };
        catalog.create(definition, &reread.ast)?;
        Ok(Altered { catalog: Some(catalog), created: Some(id), notices: Vec::new() })
    }

    fn drop(&self, noun: &str, names: &[ast::ObjectName], if_exists: bool, cascade: bool) -> Result<Altered> {
        let (mut dropped, mut notices) = (BTreeSet::new(), Vec::new());
        for name in names {
            match self.relation(&relation_name(name)?) {
                Ok(relation) if relation.kind.noun() == noun => dropped.extend([relation.id]),
                Ok(relation) => {
                    return Err(wrong_kind(relation, noun)
                        .with_hint(format!("Use DROP {}.", relation.kind.noun().to_uppercase())));
                }
                Err(missing) if if_exists => notices.push(format!("{missing}, skipping")),
                Err(missing) => return Err(missing),
            }
        }
        // A relation depends only on older ones, so one pass finds all that must go.
        for relation in self.relations() {
            let Some(needed) = relation.depends_on.iter().find(|id| dropped.contains(id)) else { continue };
            if dropped.contains(&relation.id) || matches!(relation.kind, Kind::Index { .. }) {
                dropped.insert(relation.id);
            } else if cascade {
                notices.push(format!("drop cascades to {} {}", relation.kind.noun(), relation.name));
                dropped.insert(relation.id);
            } else {
                let (needed, kind) = (&self.relations[needed].name, relation.kind.noun());
                let message = format!("cannot drop {noun} {needed} because {kind} {} depends on it", relation.name);
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                    .with_hint("Use DROP ... CASCADE to drop that too."));
            }
        }
        let mut saved = self.saved.clone();
        saved.definitions.retain(|definition| !dropped.contains(&definition.id));
        Ok(Altered { catalog: (!dropped.is_empty()).then(|| self.replay(saved)).transpose()?, created: None, notices })
    }

    pub fn users(&self) -> impl Iterator<Item = &User> {
        self.saved.users.iter()
    }

    pub fn user(&self, name: &str) -> Option<&User> {
        self.users().find(|user| user.name == name)
    }

    /// Adds `user`, or replaces the one with the same name.
    pub fn with_user(&self, user: User) -> Self {
        let mut catalog = self.without_user(&user.name);
        catalog.saved.users.push(user);
        catalog
    }

    pub fn without_user(&self, name: &str) -> Self {
        let mut catalog = self.clone();
        catalog.saved.users.retain(|user| user.name != name);
        catalog
    }
}

fn wrong_kind(relation: &Relation, wanted: &str) -> Error {
    let message = format!("\"{}\" is not a {wanted}", relation.name).replace("a index", "an index");
    Error::new(SqlState::WRONG_OBJECT_TYPE, message)
}
