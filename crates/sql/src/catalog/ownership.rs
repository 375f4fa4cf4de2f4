//! What a user who is no administrator may do to the catalog.
//!
//! It may create in the schemas on which it has `CREATE`, and owns what it creates. Only that can it alter, replace, index
//! or drop. A view takes `SELECT` on all that it names.

use std::collections::BTreeSet;

use repr::RelationId;

use super::{Altered, Catalog, Form, Kind, Need, PUBLIC, Privilege, Rights, SEQUENCE, User, WrittenName};
use crate::statement::{Action, Command, IfExists};
use crate::{Alter, Error, Result, SqlState};

/// Grants on the schema `public` are kept under this.
const PUBLIC_ID: RelationId = RelationId(0);

impl Catalog {
    /// The id under which grants on a schema are kept.
    pub fn schema_id(&self, name: &str) -> Result<RelationId> {
        let created = self.schemas().find(|(_, schema)| *schema == name).map(|(id, _)| id);
        created.or((name == PUBLIC).then_some(PUBLIC_ID)).ok_or_else(|| super::object::no_schema(name))
    }

    /// Runs `statement` if `user` may, and makes it the owner of what is new.
    pub(super) fn alter_as(&self, user: &User, statement: &Alter) -> Result<Altered> {
        self.check_targets(user, statement)?;
        let mut altered = self.run(statement)?;
        let Some(after) = &altered.catalog else { return Ok(altered) };
        let relations =
            after.relations().filter(|it| self.by_id(it.id).is_none() && self.current(it.lineage).is_none());
        let objects = after.objects().filter(|object| self.object(object.id).is_none());
        let mut owner = user.clone();
        for (id, name) in relations.map(|it| (it.lineage, &it.qualified)).chain(objects.map(|it| (it.id, &it.name))) {
            after.check_may_create(user, &name.schema)?;
            owner.privileges.entry(id).or_default().insert(Privilege::Own);
        }
        if let Some(view) = altered.created.and_then(|id| after.by_id(id)).filter(|it| it.form == Form::View) {
            let inputs = view.depends_on.iter().filter_map(|id| after.by_id(*id));
            owner.check_each(&Vec::from_iter(inputs.map(|input| (Privilege::Select, input.clone()))))?;
            after.check_may_close(&owner, view)?;
        }
        if owner != *user {
            after.forget_lost_grants(&mut owner);
            altered.catalog = Some(after.with_user(owner));
        }
        Ok(altered)
    }

    /// What does not exist is left for the statement to find.
    fn check_targets(&self, user: &User, statement: &Alter) -> Result<()> {
        let path = &statement.path;
        let owns = |noun: &str, name: &WrittenName| {
            let relation = self.definition_on(name, path).map(|it| it.lineage()).ok();
            let objects = [noun, SEQUENCE].map(|noun| self.object_named(noun, name, path).map(|it| it.id).ok());
            let mut named = objects.into_iter().chain([relation.filter(|_| Kind::NOUNS.contains(&noun))]).flatten();
            match named.all(|id| user.owns(id)) {
                true => Ok(()),
                false => Err(denied(user, &format!("does not own \"{name}\""))),
            }
        };
        match &*statement.command {
            Command::Create { form: Form::Index(index), .. } => owns("table", &index.on),
            Command::Create { name: Some(name), form, if_exists } => {
                let name = self.new_name(name, path)?;
                self.check_may_create(user, &name.schema)?;
                let columns = if let Form::Table(table) = form { &table.columns[..] } else { &[] };
                self.check_generators(user, columns, statement)?;
                if *if_exists == IfExists::Replace { owns("table", &(&name).into()) } else { Ok(()) }
            }
            Command::CreateSequence { options, .. } => {
                options.owner.iter().flatten().try_for_each(|(table, _)| owns("table", table))
            }
            Command::Alter { noun, name, actions, .. } => {
                owns(noun, name)?;
                actions.iter().try_for_each(|action| match action {
                    Action::SetSchema(schema) => self.check_may_create(user, schema),
                    Action::Add { what, .. } => self.check_generators(user, &what.columns, statement),
                    Action::Sequence(options) => {
                        options.owner.iter().flatten().try_for_each(|(it, _)| owns("table", it))
                    }
                    _ => Ok(()),
                })
            }
            Command::Drop { noun, names, .. } => {
                let is_foreign = |name: &&WrittenName| {
                    let lineage = |id| self.definitions.get(&id).map_or(id, |it| it.lineage());
                    self.id_to_drop(noun, name, path).is_ok_and(|id| !user.owns(lineage(id)))
                };
                names
                    .iter()
                    .find(is_foreign)
                    .map_or(Ok(()), |name| Err(denied(user, &format!("does not own \"{name}\""))))
            }
            Command::Type { name, change: super::TypeChange::AddLabel { .. } } => owns("type", name),
            Command::CreateSchema { name, if_not_exists: true } if self.has_schema(name) => Ok(()),
            Command::Type { .. } | Command::Refresh(_) | Command::Nothing => Ok(()),
            _ => self.check_need(user, &Need::Rights(Rights::Administer)),
        }
    }

    /// `OWNER TO` does nothing, so it must not seem to take anything from a user.
    pub(super) fn check_keeps_owner(&self, id: RelationId, name: &str, statement: &Alter) -> Result<()> {
        let is_caller = ["current_user", "current_role", "session_user"].contains(&name);
        let name = if is_caller { statement.user.as_deref() } else { Some(name) };
        match self.users().find(|user| user.owns(id) && Some(&*user.name) != name) {
            Some(owner) => Err(Error::unsupported(format!("OWNER TO, for what user \"{}\" owns,", owner.name))
                .with_hint("Have the new owner make a copy, and drop this one. Or drop the user.")),
            None => Ok(()),
        }
    }

    /// A column can take over only a sequence of the user's own.
    fn check_generators(&self, user: &User, columns: &[super::TableColumn], statement: &Alter) -> Result<()> {
        for column in columns {
            let Some(super::Generator::Existing(names)) = &column.generator else { continue };
            for name in names {
                if !user.owns(self.object_named(SEQUENCE, name, &statement.path)?.id) {
                    return Err(denied(user, &format!("does not own \"{name}\"")));
                }
            }
        }
        Ok(())
    }

    fn check_may_create(&self, user: &User, schema: &str) -> Result<()> {
        match user.privileges.get(&self.schema_id(schema)?).is_some_and(|held| held.contains(&Privilege::Create)) {
            true => Ok(()),
            false if super::is_temporary(schema) => Ok(()),
            false => Err(denied(user, &format!("lacks CREATE ON SCHEMA {schema}"))),
        }
    }

    /// Takes away its privileges on what has been dropped.
    pub(super) fn forget_lost_grants(&self, user: &mut User) {
        let lineages = BTreeSet::from_iter(self.definitions.values().map(|it| it.lineage()));
        user.privileges.retain(|id, _| lineages.contains(id) || self.object(*id).is_some() || *id == PUBLIC_ID);
    }

    /// Gives a new table or view the privileges that users have by default in its schema.
    pub(super) fn grant_by_default(&mut self, relation: RelationId, schema: &str) {
        let Ok(schema) = self.schema_id(schema) else { return };
        for user in self.users.values_mut() {
            let held = user.privileges.get(&schema).into_iter().flatten();
            let granted = BTreeSet::from_iter(held.copied().filter(|it| *it != Privilege::Create));
            if !granted.is_empty() {
                std::sync::Arc::make_mut(user).privileges.insert(relation, granted);
            }
        }
    }
}

fn denied(user: &User, why: &str) -> Error {
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied: user \"{}\" {why}", user.name))
}
