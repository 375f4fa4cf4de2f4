//! Users, and what has been granted to them.
//!
//! A user can do nothing with data until it is granted that, and a `REVOKE` leaves only what other grants gave. A grant
//! on a relation names its lineage, so it does not pass to a later relation of the same name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Not;
use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Definition, Kind, Relation, SEQUENCE, SearchPath, wrong_kind};
use crate::statement::Objects;
use crate::{Error, Result, SqlState, UserAction, UserChange, quote_identifier};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    /// What a password is checked against.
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
    /// By lineage, the version that a view had when `SELECT` on it was granted, unless that was its first. Earlier ones may
    /// have shown what it hides.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub granted_versions: BTreeMap<RelationId, RelationId>,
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

/// A right on one relation. On a schema, the first four are what its new relations are granted. On a sequence, `Insert` is `USAGE`.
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

impl User {
    pub(super) fn check_each<'a>(&self, needs: impl IntoIterator<Item = &'a (Privilege, Arc<Relation>)>) -> Result<()> {
        let lacked = needs
            .into_iter()
            .find(|(privilege, on)| on.kind != super::Kind::Function && !self.has(*privilege, on.lineage));
        let spelled = |(privilege, on): &(Privilege, Arc<Relation>)| {
            let name =
                if on.qualified.schema == super::PUBLIC { quote_identifier(&on.name) } else { on.qualified.sql() };
            format!("{} ON {name}", format!("{privilege:?}").to_uppercase())
        };
        self.refuse(lacked.map(spelled))
    }

    /// This user with the rights that `other` has on everything. What `other` has by ids may be of another cluster.
    pub fn with_rights_of(&self, other: &Self) -> Self {
        let &Self { rights, write_is_implied, read_is_implied, .. } = other;
        Self { rights, write_is_implied, read_is_implied, ..self.clone() }
    }

    /// Fails if it has only a grant on `view`, and that is of a later version.
    pub(super) fn check_version(&self, view: &Relation) -> Result<()> {
        let is_earlier = self.granted_versions.get(&view.lineage).is_some_and(|granted| view.id < *granted);
        if !is_earlier || self.rights >= Rights::Read || self.owns(view.lineage) {
            return Ok(());
        }
        let message =
            format!("permission denied: user \"{}\" was granted a later version of \"{}\"", self.name, view.name);
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Start again from a snapshot."))
    }

    /// Whether it has been granted `relation`, and perhaps not what that is made from.
    pub(crate) fn reads_only_by_grant(&self, relation: RelationId) -> bool {
        self.rights < Rights::Read
            && self.privileges.get(&relation).is_some_and(|held| held.contains(&Privilege::Select))
    }

    /// Whether its verifier is in the form of earlier releases, `scheme$salt$hash`, which is enough to sign in with.
    pub fn has_salted_password(&self) -> bool {
        self.verifier.split('$').count() == 3
    }

    pub fn owns(&self, id: RelationId) -> bool {
        self.privileges.get(&id).is_some_and(|held| held.contains(&Privilege::Own))
    }

    pub(super) fn refuse(&self, lacked: Option<String>) -> Result<()> {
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

    /// Has each grant that is new since `base` be of its view's latest version. One commit may have replaced the view too.
    pub(super) fn settle_granted_versions(&mut self, base: &Self) {
        let mut settled = Vec::new();
        for user in self.users().filter(|user| base.user(&user.name).is_none_or(|old| !std::ptr::eq(old, *user))) {
            let reads = |user: &User, id| user.privileges.get(id).is_some_and(|it| it.contains(&Privilege::Select));
            let is_new = |id| reads(user, id) && !base.user(&user.name).is_some_and(|old| reads(old, id));
            let views = user.privileges.keys().filter(|id| is_new(*id)).filter_map(|id| self.current(*id));
            let replaced = views.filter(|it| it.form == super::Form::View && it.id != it.lineage);
            let mut user = user.clone();
            user.granted_versions.extend(replaced.map(|view| (view.lineage, view.id)));
            settled.push(user);
        }
        self.users.extend(settled.into_iter().map(|user| (user.name.as_str().into(), Arc::new(user))));
    }

    /// `verifier` stands for the password, if `change` sets one.
    pub(super) fn alter_user(&self, change: &UserChange, verifier: &str) -> Result<Altered> {
        let UserChange { name, action, .. } = change;
        let error = |code, what| Error::new(SqlState::new(code), format!("user \"{name}\" {what}"));
        let altered = |catalog| Ok(Altered { catalog, created: None, notices: Vec::new() });
        if let UserAction::CloseSchemas(schemas) = action {
            self.users().try_for_each(|user| self.check_is_shut_out(user, schemas))?;
            return altered(None);
        }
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
                let is_read =
                    |id: &RelationId| user.privileges.get(id).is_some_and(|it| it.contains(&Privilege::Select));
                user.granted_versions.retain(|id, _| is_read(id));
                for id in self.granted_on(objects, &change.path)? {
                    let held = user.privileges.entry(id).or_default();
                    let is_new = !held.contains(&Privilege::Select) && privileges.contains(&Privilege::Select);
                    held.extend(privileges);
                    let view = self.current(id).filter(|it| is_new && it.form == super::Form::View && it.id != id);
                    user.granted_versions.extend(view.map(|view| (id, view.id)));
                }
            }
            UserAction::RevokeOn(privileges, objects) => {
                for id in self.granted_on(objects, &change.path)? {
                    user.privileges.entry(id).or_default().retain(|held| !privileges.contains(held));
                    let is_schema = matches!(objects, Objects::Schema(_));
                    if user.owns(id) && !is_schema {
                        return Err(error(b"0LP01", "owns the relation, and would keep all rights on it"));
                    }
                    if !is_schema && privileges.iter().any(|privilege| user.has(*privilege, id)) {
                        return Err(error(b"0LP01", "has rights on all tables, and would keep them")
                            .with_hint("First REVOKE READ or WRITE, and grant what it should keep."));
                    }
                    let is_sequence = !is_schema && self.object(id).is_some();
                    if is_sequence && privileges.contains(&Privilege::Insert) && self.may_draw(&user, id) {
                        return Err(error(b"0LP01", "would still be able to call nextval")
                            .with_hint("REVOKE ALL, after the rights to write the tables that use the sequence."));
                    }
                }
                user.privileges.retain(|_, held| !held.is_empty());
            }
            UserAction::RevokeUsage(privileges, schemas) => {
                for schema in schemas {
                    user.privileges.entry(self.schema_id(schema)?).or_default().retain(|it| !privileges.contains(it));
                }
                user.privileges.retain(|_, held| !held.is_empty());
                self.check_is_shut_out(&user, schemas)?;
            }
            UserAction::CloseSchemas(_) => unreachable!("it names no user"),
            UserAction::Drop { .. } => {
                self.check_leaves_nothing_closed(&user)?;
                let mut catalog = self.clone();
                catalog.users.remove(name.as_str());
                catalog.has_dropped_a_user = true;
                return altered(Some(catalog));
            }
        }
        altered(Some(self.with_user(user)))
    }

    /// `USAGE` is not kept, so it can be revoked only from a user who has nothing in `schemas` without it.
    fn check_is_shut_out(&self, user: &User, schemas: &[String]) -> Result<()> {
        let relations = self.relations().map(|it| (it.lineage, &it.qualified.schema));
        let mut contents = relations.chain(self.objects().map(|it| (it.id, &it.name.schema)));
        let is_open = |id| user.rights > Rights::None || user.privileges.contains_key(&id);
        let Some((_, schema)) = contents.find(|(id, schema)| schemas.contains(schema) && is_open(*id)) else {
            return Ok(());
        };
        let message = format!("user \"{}\" has rights on what is in schema {schema}, and would keep them", user.name);
        Err(Error::new(SqlState::new(b"0LP01"), message)
            .with_hint("USAGE is not checked. First REVOKE READ, and ALL ON ALL TABLES IN SCHEMA."))
    }

    /// The lineages of `objects`.
    pub(super) fn granted_on(&self, objects: &Objects, path: &SearchPath) -> Result<Vec<RelationId>> {
        let is_index = |relation: &Definition| matches!(relation.kind, Kind::Index { .. });
        match objects {
            Objects::AllIn(schema) | Objects::AllSequencesIn(schema) if !self.has_schema(schema) => {
                Err(super::object::no_schema(schema))
            }
            Objects::AllSequencesIn(schema) => Ok(self
                .objects()
                .filter(|it| it.name.schema == *schema && it.sequence().is_some())
                .map(|it| it.id)
                .collect()),
            Objects::Sequences(names) => {
                names.iter().map(|name| Ok(self.object_named(SEQUENCE, name, path)?.id)).collect()
            }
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
