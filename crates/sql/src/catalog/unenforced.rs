//! Constraints and collations that are accepted, but not enforced.
//!
//! Drivers hide warnings. So a client gets one only by saying that it knows, and a statement that would need it enforced
//! is refused. What is stored, restored or made by a source is taken as it is.

use repr::SqlType;

use super::check::Check;
use super::salvage::lone_statement;
use super::{Catalog, Constraint, ConstraintKind, Definition, Form, Reference, Relation, SearchPath, WrittenName};
use crate::bind::Binder;
use crate::bind::spellings::stored_with_spellings;
use crate::budget::Planning;
use crate::statement::{Action, Command};
use crate::{Alter, Error, Result};

/// The values of the setting `unenforced_constraints`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Unenforced {
    /// Only one that says `NOT ENFORCED` can be declared.
    #[default]
    Refuse,
    /// Any can be declared.
    Accept,
    /// Statements that depend on one also run, as if it were not there.
    Ignore,
}

impl Catalog {
    /// Fails if `statement`, which has made this catalog, declares more than its client knows to be unenforced.
    pub(super) fn check_is_enforced(&self, statement: &Alter, created: Option<repr::RelationId>) -> Result<()> {
        if statement.unenforced != Unenforced::Refuse || statement.is_restored {
            return Ok(());
        }
        let table = created.and_then(|id| self.by_id(id));
        match statement.first_unenforced.clone().or_else(|| unenforced_check(statement, table?)) {
            None => Ok(()),
            Some(what) => Err(Error::unsupported(what).with_hint(
                "It would not be enforced. To declare it all the same, SET unenforced_constraints = accept, or write \
                 NOT ENFORCED after a table's constraint.",
            )),
        }
    }

    /// Fails if `statement` gives `table` a primary key that would take two spellings of one value for two keys.
    pub(super) fn check_key_is_enforced(&self, statement: &Alter, table: &Relation) -> Result<()> {
        let stored_keys = |table: &Relation| {
            let primary = table.constraints().iter().filter(|it| it.kind == ConstraintKind::PrimaryKey);
            let fields =
                primary.flat_map(|key| &key.columns).filter_map(|name| table.schema.field_with_name(name).ok());
            Vec::from_iter(fields.map(SqlType::of_field).filter(|own| stored_with_spellings(own).is_some()))
        };
        if statement.unenforced != Unenforced::Refuse || statement.is_restored {
            return Ok(());
        }
        let before = self.current(table.lineage).map(|old| stored_keys(old)).unwrap_or_default();
        stored_keys(table).into_iter().find(|own| !before.contains(own)).map_or(Ok(()), |own| {
            Err(Error::unsupported(format!("a PRIMARY KEY of type {own}")).with_hint(
                "That type is only stored, so two ways to write one value would be two keys. Make the column TEXT, or, if \
                 each value is always written alike, SET unenforced_constraints = accept.",
            ))
        })
    }

    /// For an `ON CONFLICT` that names no key, and so means all of them.
    pub(crate) fn check_enforces_all_keys(&self, table: &Relation) -> Result<()> {
        let is_key = |kind: &ConstraintKind| matches!(kind, ConstraintKind::Unique | ConstraintKind::Exclude(_));
        let constraints = table.constraints().iter().filter(|it| is_key(&it.kind)).map(|it| &it.name);
        let indexes =
            self.indexes_on(table.id).filter(|it| matches!(&it.form, Some(Form::Index(index)) if index.is_unique));
        let name = constraints.chain(indexes.map(|it| &it.name.name)).next();
        name.map_or(Ok(()), |name| Err(depends_on("ON CONFLICT without a key", name, "Name the primary key")))
    }

    /// For a `TRUNCATE ... CASCADE` of `table`, among the tables that are `named`.
    pub(crate) fn check_cascades_to_none(
        &self,
        table: &Relation,
        named: &[WrittenName],
        path: &SearchPath,
    ) -> Result<()> {
        let is_named =
            |other: &Relation| named.iter().any(|it| self.relation_on(it, path).is_ok_and(|it| it.id == other.id));
        for other in self.relations() {
            for constraint in other.constraints() {
                let target = Reference::of(constraint).and_then(|it| self.referenced(&other.qualified, &it));
                if target.is_some_and(|it| it.id == table.id) && !is_named(other) {
                    let advice = format!("Name \"{}\" too", other.name);
                    return Err(depends_on("TRUNCATE ... CASCADE", &constraint.name, &advice));
                }
            }
        }
        Ok(())
    }

    /// Whether a table's statement, as it was written, would now enforce a `CHECK` that an earlier version could not.
    pub(super) fn would_enforce_more(&self, definition: &Definition) -> bool {
        let Some(table) = self.by_id(definition.id) else { return false };
        let can_be_enforced = |constraint: &Constraint| {
            let ConstraintKind::Check { condition, is_valid: false } = &constraint.kind else { return false };
            let mut binder = Binder::of_definition(self, table, &table.inputs);
            Planning::Replay.run(|| Check::bind(&mut binder, table, &constraint.name, condition)).is_ok()
        };
        table.constraints().iter().any(can_be_enforced)
            && lone_statement(&definition.sql, definition.edition.number())
                .is_ok_and(|written| unenforced_check(&written, table).is_some())
    }
}

/// A `CHECK` of `statement` that planning `table` has found it can't enforce.
fn unenforced_check(statement: &Alter, table: &Relation) -> Option<String> {
    let declared = match &*statement.command {
        Command::Create { form: Form::Table(table), .. } => vec![&**table],
        Command::Alter { actions, .. } => actions
            .iter()
            .filter_map(|action| if let Action::Add { what, .. } = action { Some(what) } else { None })
            .collect(),
        _ => return None,
    };
    declared.iter().flat_map(|it| &it.constraints).find_map(|constraint| {
        let ConstraintKind::Check { condition, is_valid: true } = &constraint.kind else { return None };
        let has = |is_valid| {
            let kind = ConstraintKind::Check { condition: condition.clone(), is_valid };
            table.constraints().iter().any(|it| it.kind == kind)
        };
        (has(false) && !has(true)).then(|| format!("CHECK ({condition}), which calls an unknown or changing function,"))
    })
}

fn depends_on(statement: &str, constraint: &str, advice: &str) -> Error {
    Error::unsupported(format!("{statement}, while \"{constraint}\" is not enforced,"))
        .with_hint(format!("{advice}, or SET unenforced_constraints = ignore."))
}
