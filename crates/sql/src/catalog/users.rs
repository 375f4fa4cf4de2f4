//! Users, what has been granted to them, and what a statement needs.
//!
//! A user can do nothing with data until it is granted that, and a `REVOKE` leaves only what other grants gave. A grant
//! on a relation names its lineage, so it does not pass to a later relation of the same name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Not};
use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Definition, Kind, Relation, SearchPath, wrong_kind};
use crate::statement::{Objects, write_in};
use crate::visit::visit_expressions;
use crate::{DIFF, Error, Result, SqlState, UserAction, UserChange, Write, ast, identifier, quote_identifier};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    /// What a password is checked against. It means nothing to this crate.
    pub verifier: String,
    pub rights: Rights,
    /// Whether it is an administrator who was not granted `WRITE` itself, and so loses that with `ADMINISTER`.
    #[serde(default, skip_serializing_if = "Not::not", rename = "was_reader")]
    pub write_is_implied: bool,
    /// Whether it has `READ` only as part of a greater right.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub read_is_implied: bool,
    /// Those of relations that have been dropped stay until the user's next grant.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub privileges: BTreeMap<RelationId, BTreeSet<Privilege>>,
}

/// Rights on everything. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rights {
    #[default]
    None,
    Read,
    Write,
    Administer,
}

/// A right on one relation. On a schema, the first four are what its new relations are granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    /// On a schema.
    Create,
    /// That of a creator. It includes all the others.
    Own,
}

/// What a user must have been granted.
#[derive(Clone)]
pub enum Need {
    Rights(Rights),
    /// Each of these, or the rights that cover it.
    Each(Vec<(Privilege, Arc<Relation>)>),
    /// Any way to write to each of the tables with these lineages.
    AnyWriteTo(Vec<RelationId>),
    /// Any way to write to any table.
    AnyWrite,
    /// Any way to change the catalog. [`Catalog::alter`] checks the rest.
    AnyCreate,
}

impl From<Rights> for Need {
    fn from(rights: Rights) -> Self {
        Self::Rights(rights)
    }
}

impl Need {
    /// That of a `COPY` into `table`, which may give rows their counts.
    pub fn to_copy(table: &Arc<Relation>, is_signed: bool) -> Self {
        Self::on(table, to_insert(table, is_signed))
    }

    /// That of a stream of updates, which always replaces by key.
    pub fn to_stream(table: &Arc<Relation>, is_signed: bool) -> Self {
        let replacing = (table.kind == Kind::UpsertTable).then_some(Privilege::Update);
        Self::on(table, to_insert(table, is_signed).into_iter().chain(replacing))
    }

    pub fn on(relation: &Arc<Relation>, privileges: impl IntoIterator<Item = Privilege>) -> Self {
        Self::Each(privileges.into_iter().map(|privilege| (privilege, relation.clone())).collect())
    }
}

/// To insert rows that may replace or retract others takes the privileges for that too.
fn to_insert(table: &Relation, is_signed: bool) -> Vec<Privilege> {
    let mut privileges = vec![Privilege::Insert];
    let replaces = table.kind == Kind::UpsertTable && (is_signed || !table.refuses_duplicates);
    privileges.extend(replaces.then_some(Privilege::Update));
    privileges.extend(is_signed.then_some(Privilege::Delete));
    privileges
}

impl Write {
    /// What it needs on its own `table`, which it `scans` or does not.
    pub(crate) fn privileges(&self, table: &Relation, scans: bool) -> Vec<Privilege> {
        let inner = if let ast::Statement::Query(query) = &*self.ast { write_in(query) } else { None };
        let (mut privileges, sees_rows) = match inner.unwrap_or(&self.ast) {
            ast::Statement::Insert(insert) => {
                let mut names = insert.columns.iter().filter_map(|name| name.0.last()?.as_ident());
                let mut privileges = to_insert(table, names.any(|name| identifier(name) == DIFF));
                let updates = matches!(&insert.on, Some(ast::OnInsert::OnConflict(clause))
                    if clause.action != ast::OnConflictAction::DoNothing);
                privileges.extend(updates.then_some(Privilege::Update));
                (privileges, scans || insert.returning.is_some())
            }
            ast::Statement::Update(update) => (vec![Privilege::Update], update.returning.is_some() || self.uses_rows()),
            ast::Statement::Delete(delete) => (vec![Privilege::Delete], delete.returning.is_some() || self.uses_rows()),
            _ => (vec![Privilege::Delete], false),
        };
        privileges.extend(sees_rows.then_some(Privilege::Select));
        privileges
    }

    /// Whether any of its expressions names a column, or has a subquery.
    fn uses_rows(&self) -> bool {
        use ast::Expr::{CompoundIdentifier, Exists, Identifier, InSubquery, Subquery};
        let found = visit_expressions(&*self.ast, |expression| match expression {
            Identifier(_) | CompoundIdentifier(_) | Subquery(_) | Exists { .. } | InSubquery { .. } => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        found.is_break()
    }
}

impl User {
    /// Fails unless the user has been granted what is needed.
    pub fn check(&self, need: &Need) -> Result<()> {
        let writes = |held: &BTreeSet<Privilege>| held.last() > Some(&Privilege::Select);
        // Only the transaction that creates a relation knows its provisional id, and its commit checks that it may.
        let may_write = |id: &RelationId| id.is_provisional() || self.privileges.get(id).is_some_and(writes);
        let lacked = match need {
            Need::Rights(rights) => (self.rights < *rights).then(|| format!("{rights:?}").to_uppercase()),
            Need::AnyCreate => {
                let creates = self.privileges.values().any(|held| held.last() >= Some(&Privilege::Create));
                (self.rights < Rights::Administer && !creates).then(|| "ADMINISTER".to_owned())
            }
            _ if self.rights >= Rights::Write => None,
            Need::Each(needs) => return self.check_each(needs.iter().filter(|(_, on)| !on.lineage.is_provisional())),
            Need::AnyWriteTo(tables) if tables.iter().all(may_write) => None,
            Need::AnyWrite if self.privileges.values().any(writes) => None,
            Need::AnyWriteTo(_) | Need::AnyWrite => Some("WRITE".to_owned()),
        };
        self.refuse(lacked)
    }

    pub(super) fn check_each<'a>(&self, needs: impl IntoIterator<Item = &'a (Privilege, Arc<Relation>)>) -> Result<()> {
        let lacked = needs.into_iter().find(|(privilege, on)| !self.has(*privilege, on.lineage));
        let spelled = |(privilege, on): &(Privilege, Arc<Relation>)| {
            let name =
                if on.qualified.schema == super::PUBLIC { quote_identifier(&on.name) } else { on.qualified.sql() };
            format!("{} ON {name}", format!("{privilege:?}").to_uppercase())
        };
        self.refuse(lacked.map(spelled))
    }

    pub fn owns(&self, id: RelationId) -> bool {
        self.privileges.get(&id).is_some_and(|held| held.contains(&Privilege::Own))
    }

    fn refuse(&self, lacked: Option<String>) -> Result<()> {
        let Some(lacked) = lacked else { return Ok(()) };
        let message = format!("permission denied: user \"{}\" lacks {lacked}", self.name);
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
            .with_hint(format!("An administrator can GRANT {lacked} TO {}.", self.name)))
    }

    pub fn has(&self, privilege: Privilege, relation: RelationId) -> bool {
        self.rights >= if privilege == Privilege::Select { Rights::Read } else { Rights::Write }
            || self.privileges.get(&relation).is_some_and(|held| held.contains(&privilege))
            || self.owns(relation)
    }

    /// Changes which rights have been granted by name.
    fn change_rights(&mut self, change: impl FnOnce(&mut BTreeSet<Rights>)) {
        let mut granted = BTreeSet::from([self.rights]);
        granted.extend((self.rights > Rights::Write && !self.write_is_implied).then_some(Rights::Write));
        granted.extend((self.rights > Rights::Read && !self.read_is_implied).then_some(Rights::Read));
        change(&mut granted);
        self.rights = granted.last().copied().unwrap_or_default();
        self.write_is_implied = self.rights > Rights::Write && !granted.contains(&Rights::Write);
        self.read_is_implied = self.rights > Rights::Read && !granted.contains(&Rights::Read);
    }
}

impl Catalog {
    pub fn users(&self) -> impl Iterator<Item = &User> {
        self.users.values().map(Arc::as_ref)
    }

    pub fn user(&self, name: &str) -> Option<&User> {
        self.users.get(name).map(Arc::as_ref)
    }

    pub fn has_ever_had_a_user(&self) -> bool {
        self.has_dropped_a_user || !self.users.is_empty()
    }

    /// Adds `user`, or replaces the one with the same name.
    pub fn with_user(&self, user: User) -> Self {
        let mut catalog = self.clone();
        catalog.users.insert(user.name.as_str().into(), Arc::new(user));
        catalog
    }

    /// `verifier` stands for the password, if `change` sets one.
    pub(super) fn alter_user(&self, change: &UserChange, verifier: &str) -> Result<Altered> {
        let UserChange { name, action, .. } = change;
        let error = |code, what| Error::new(SqlState::new(code), format!("user \"{name}\" {what}"));
        let altered = |catalog| Ok(Altered { catalog, created: None, notices: Vec::new() });
        let mut user = match (action, self.user(name)) {
            (UserAction::Create(_), None) => User { name: name.clone(), ..User::default() },
            (UserAction::Create(_), Some(_)) => return Err(error(b"42710", "already exists")),
            (_, Some(user)) => user.clone(),
            (UserAction::Drop { if_exists: true }, None) => return altered(None),
            (_, None) => return Err(error(b"42704", "does not exist")),
        };
        match action {
            UserAction::Create(_) | UserAction::SetPassword(_) => verifier.clone_into(&mut user.verifier),
            UserAction::Grant(rights) => user.change_rights(|granted| _ = granted.insert(*rights)),
            UserAction::Limit(most) => user.change_rights(|granted| granted.retain(|rights| rights <= most)),
            UserAction::GrantOn(privileges, objects) => {
                self.forget_lost_grants(&mut user);
                for id in self.granted_on(objects, &change.path)? {
                    user.privileges.entry(id).or_default().extend(privileges);
                }
            }
            UserAction::RevokeOn(privileges, objects) => {
                for id in self.granted_on(objects, &change.path)? {
                    user.privileges.entry(id).or_default().retain(|held| !privileges.contains(held));
                    if user.owns(id) && self.object(id).is_none() {
                        return Err(error(b"0LP01", "owns the relation, and would keep all rights on it"));
                    }
                    if !matches!(objects, Objects::Schema(_))
                        && privileges.iter().any(|privilege| user.has(*privilege, id))
                    {
                        return Err(error(b"0LP01", "has rights on all tables, and would keep them")
                            .with_hint("First REVOKE READ or WRITE, and grant what it should keep."));
                    }
                }
                user.privileges.retain(|_, held| !held.is_empty());
            }
            UserAction::Drop { .. } => {
                let mut catalog = self.clone();
                catalog.users.remove(name.as_str());
                catalog.has_dropped_a_user = true;
                return altered(Some(catalog));
            }
        }
        altered(Some(self.with_user(user)))
    }

    /// The lineages of `objects`.
    fn granted_on(&self, objects: &Objects, path: &SearchPath) -> Result<Vec<RelationId>> {
        let is_index = |relation: &Definition| matches!(relation.kind, Kind::Index { .. });
        match objects {
            Objects::AllIn(schema) if !self.has_schema(schema) => Err(super::object::no_schema(schema)),
            Objects::AllIn(schema) => {
                let all = self.ids.values().map(|id| &self.definitions[id]);
                Ok(all.filter(|it| it.name.schema == *schema && !is_index(it)).map(|it| it.lineage()).collect())
            }
            Objects::Schema(schemas) => schemas.iter().map(|schema| self.schema_id(schema)).collect(),
            Objects::Named(names) => {
                let lineage = |name| match self.definition_on(name, path)? {
                    index if is_index(index) => Err(wrong_kind(&index.name.to_string(), "table")),
                    relation => Ok(relation.lineage()),
                };
                names.iter().map(lineage).collect()
            }
        }
    }
}
