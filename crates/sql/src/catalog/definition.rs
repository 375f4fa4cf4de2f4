//! What is saved of a relation.
//!
//! A definition is bound by id. It lists what each name in it stood for when it was created, and which columns that
//! had, so it means the same whatever is renamed or added afterwards.

use std::sync::Arc;

use repr::{RelationId, Time, Version};
use serde::{Deserialize, Serialize};

use super::{Index, Kind, QualifiedName, Staging, Table, WrittenName};
use crate::lowering::Offer;
use crate::statement::Command;
use crate::{Error, Result, Statement, parse};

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

/// Stays with a column through renames and versions, and is never reused within its relation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

/// A relation or another object that a definition names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    pub written: WrittenName,
    pub id: RelationId,
    /// The columns that the definition sees, under the names by which it knows them.
    pub columns: Vec<(ColumnId, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Form {
    Table(Arc<Table>),
    Index(Arc<Index>),
    /// Its query is in the definition's `sql`.
    View,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Definition {
    pub id: RelationId,
    /// The id of its first version, if this is a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_version: Option<RelationId>,
    #[serde(flatten)]
    pub name: QualifiedName,
    /// The statement as it was written. That of a table or an index is empty once it no longer says what `form` does.
    pub sql: String,
    /// Earlier releases saved neither this nor `inputs`. Both then follow from `sql`, when the entry is read.
    #[serde(default)]
    pub form: Option<Form>,
    #[serde(default)]
    pub inputs: Arc<[Input]>,
    #[serde(default)]
    pub edition: Edition,
    /// The version that it is planned by, if that is no longer the cluster's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pin: Option<Version>,
    /// Whether it is a view whose creator could not read everything, and so must not see past the plain views that it names.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_barriers: bool,
    /// The shared arrangements that it chose to use.
    pub accepted: Vec<Offer>,
    /// These two are saved so that a relation can be dropped without being planned.
    pub kind: Kind,
    pub depends_on: Vec<RelationId>,
    /// The object that it is dropped with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<RelationId>,
    /// Set while it waits for a commit to make it visible. Until then no name leads to it.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "staged_for")]
    pub staging: Option<Staging>,
    /// Set once it has a successor. No name leads to it then either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retirement: Option<super::Retirement>,
    /// Set if it has been left behind by a source's table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lack: Option<super::following::Lack>,
    /// Whether its names have yet to be looked up.
    #[serde(skip)]
    pub is_new: bool,
    /// Whether its entry is an earlier release's.
    #[serde(skip)]
    pub is_bound_by_name: bool,
    /// The tick that created it, once that has committed. The entry's own time says it, unless the entry is rewritten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<Time>,
    /// The size of its entry.
    #[serde(skip)]
    pub size_bytes: usize,
    /// What it takes to plan, compile and start, in steps of planning. It is known only until the commit.
    #[serde(skip)]
    pub effort: usize,
}

impl Definition {
    pub fn new(id: RelationId, name: QualifiedName, sql: String, form: Form, edition: Edition) -> Self {
        Self {
            id,
            first_version: None,
            name,
            sql,
            form: Some(form),
            inputs: Arc::default(),
            edition,
            pin: None,
            accepted: Vec::new(),
            kind: Kind::Table,
            depends_on: Vec::new(),
            owner: None,
            staging: None,
            retirement: None,
            lack: None,
            is_new: true,
            has_barriers: false,
            is_bound_by_name: false,
            created: None,
            size_bytes: 0,
            effort: 0,
        }
    }

    /// Takes on what planning it has found.
    pub fn adopt(&mut self, planned: &super::Relation) {
        self.form = Some(planned.form.clone());
        self.inputs = planned.inputs.clone();
        self.is_new = false;
        self.kind = planned.kind;
        self.depends_on.clone_from(&planned.depends_on);
    }

    /// A copy that is about to be changed, and so has its statement printed from its form.
    pub fn reprinted(&self) -> Self {
        let sql = if self.form == Some(Form::View) { self.sql.clone() } else { String::new() };
        Self { sql, is_bound_by_name: false, ..self.clone() }
    }

    pub fn lineage(&self) -> RelationId {
        self.first_version.unwrap_or(self.id)
    }

    pub fn is_table(&self) -> bool {
        matches!(self.kind, Kind::Table | Kind::UpsertTable)
    }

    /// Whether a name leads to it.
    pub fn is_visible(&self) -> bool {
        self.staging.is_none() && self.retirement.is_none()
    }

    pub fn form(&self) -> Result<Form> {
        if let Some(form) = &self.form {
            return Ok(form.clone());
        }
        match parse(&self.sql)?.pop() {
            Some(Statement::Alter(ref alter)) if let Command::Create { form, .. } = &*alter.command => Ok(form.clone()),
            _ => Err(Error::internal(&self.sql)),
        }
    }
}
