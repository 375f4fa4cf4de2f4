//! The tables, views, indexes and users of a cluster, as an immutable value.
#![allow(unused)]

mod relation;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use relation::{Kind, Layout, Relation, RelationId};

use crate::{Alter, Result, Statement};

#[derive(Clone, Debug, Default)]
pub struct Catalog {}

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
        todo!()
    }
    /// No bytes at all are the empty catalog.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        todo!()
    }
    /// Every arrangement that a relation needs.
    pub fn plan(&self) -> Arc<dataflow::Plan> {
        todo!()
    }
    /// In the order of their creation.
    pub fn relations(&self) -> impl Iterator<Item = &Arc<Relation>> {
        std::iter::empty()
    }
    pub fn relation(&self, name: &str) -> Result<&Arc<Relation>> {
        todo!()
    }
    /// The relation called `name`, if it can be written to.
    pub fn table(&self, name: &str) -> Result<&Arc<Relation>> {
        todo!()
    }
    pub fn by_id(&self, id: RelationId) -> Option<&Arc<Relation>> {
        todo!()
    }
    pub fn alter(&self, statement: &Alter) -> Result<Altered> {
        todo!()
    }
    /// The lines of `EXPLAIN subject`.
    pub fn explain(&self, subject: &Statement) -> Result<Vec<String>> {
        todo!()
    }
    pub fn users(&self) -> impl Iterator<Item = &User> {
        std::iter::empty()
    }
    pub fn user(&self, name: &str) -> Option<&User> {
        todo!()
    }
    /// Adds `user`, or replaces the one with the same name.
    pub fn with_user(&self, user: User) -> Self {
        todo!()
    }
    pub fn without_user(&self, name: &str) -> Self {
        todo!()
    }
}
