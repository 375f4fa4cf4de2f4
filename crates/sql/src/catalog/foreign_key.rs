//! What foreign keys refer to. Nothing enforces one, but tools read them, and PostgreSQL checks those of a dump.
//!
//! A key keeps its target as SQL. That is written again whenever it would otherwise come to mean something else.

use std::sync::Arc;

use super::{Catalog, Constraint, ConstraintKind, Definition, Form, QualifiedName, Relation, SearchPath, WrittenName};
use crate::Result;
use crate::statement::{Cursor, spelled};

/// What follows the word `REFERENCES`.
#[derive(Clone, PartialEq)]
pub struct Reference {
    pub table: WrittenName,
    /// None stand for the primary key.
    pub columns: Vec<String>,
    /// Such as `ON DELETE CASCADE`.
    pub clauses: String,
}

impl Reference {
    /// `None` unless `constraint` is a foreign key.
    pub fn of(constraint: &Constraint) -> Option<Self> {
        let ConstraintKind::ForeignKey(written) = &constraint.kind else { return None };
        let read = |cursor: &mut Cursor| {
            let table = cursor.name()?;
            let columns = cursor.is_at("(").then(|| cursor.in_parentheses(|cursor| cursor.list(Cursor::word)));
            Ok(Self { table, columns: columns.transpose()?.unwrap_or_default(), clauses: cursor.rest() })
        };
        Cursor::over(written, read).ok()
    }

    fn as_kind(&self) -> ConstraintKind {
        let columns = Vec::from_iter(self.columns.iter().map(|name| spelled(name))).join(", ");
        let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
        ConstraintKind::ForeignKey(format!("{}{columns} {}", self.table.sql(), self.clauses).trim_end().to_owned())
    }
}

impl Catalog {
    /// The table that a foreign key of `from` refers to. Nothing makes sure that there is one.
    pub fn referenced(&self, from: &QualifiedName, reference: &Reference) -> Option<&Arc<Relation>> {
        self.relation_on(&reference.table, &SearchPath::DEFAULT.after(&from.schema)).ok().filter(|it| it.is_table())
    }

    /// Adds its target's schema to a new constraint of `from`, if only `path` leads there. Says whether it did.
    pub(super) fn qualify_target(&self, from: &QualifiedName, constraint: &mut Constraint, path: &SearchPath) -> bool {
        let Some(reference) = Reference::of(constraint) else { return false };
        let meant_on = |path: &SearchPath| path.candidates(&reference.table).find(|it| it == from || self.is_taken(it));
        let meant = meant_on(path).filter(|it| Some(it) != meant_on(&SearchPath::DEFAULT.after(&from.schema)).as_ref());
        meant.map(|meant| constraint.kind = Reference { table: (&meant).into(), ..reference }.as_kind()).is_some()
    }

    /// Adds its target's schema to a constraint of `from`, if the default path would not lead there.
    pub(super) fn qualify_target_in_full(&self, from: &QualifiedName, constraint: &mut Constraint) {
        if let Some(reference) = Reference::of(constraint)
            && let Some(target) = self.referenced(from, &reference)
            && !super::print::is_on_default_path(&reference.table, &target.qualified)
        {
            constraint.kind = Reference { table: (&target.qualified).into(), ..reference }.as_kind();
        }
    }

    /// Has every foreign key refer to what it did `before` a table was renamed or moved, or a column of it renamed.
    pub(super) fn follow_rename(&mut self, before: &Self) -> Result<()> {
        for old in before.relations() {
            let moved = Vec::from_iter(old.constraints().iter().filter_map(|constraint| {
                let reference = Reference::of(constraint)?;
                let current = self.reference_now(before, old, &reference).filter(|current| *current != reference)?;
                Some((&constraint.kind, current.as_kind()))
            }));
            let Some(new) = (!moved.is_empty()).then(|| self.current(old.lineage)).flatten() else { continue };
            let Form::Table(mut table) = new.form.clone() else { continue };
            for constraint in &mut Arc::make_mut(&mut table).constraints {
                if let Some((_, current)) = moved.iter().find(|(former, _)| **former == constraint.kind) {
                    constraint.kind = current.clone();
                }
            }
            let definition = Definition { form: Some(Form::Table(table)), ..self.definitions[&new.id].reprinted() };
            self.redefine(definition, &SearchPath::DEFAULT)?;
        }
        Ok(())
    }

    /// How to say here what `reference`, of the table `from`, meant `before`.
    fn reference_now(&self, before: &Self, from: &Relation, reference: &Reference) -> Option<Reference> {
        let old = before.referenced(&from.qualified, reference)?;
        let new = self.current(old.lineage)?;
        let mut current = reference.clone();
        if self.referenced(&self.current(from.lineage)?.qualified, reference).is_none_or(|found| found.id != new.id) {
            current.table = (&new.qualified).into();
        }
        for name in &mut current.columns {
            let position = new.position_of(old.column_ids[old.position(name).ok()?])?;
            name.clone_from(new.schema.field(position).name());
        }
        Some(current)
    }
}
