//! Runs the statements of backups and dumps, and makes the most of one that fails.
//!
//! A table's rows need only its columns' types and its key. All else is a *part* that can be left out, so a mistake in
//! a default or a check, or a later release that refuses it, keeps no row from being restored.

use repr::RelationId;

use super::{
    Catalog, ConstraintKind, Domain, Form, Generator, PUBLIC, QualifiedName, Relation, Table, TableColumn, TypeChange,
    WrittenName,
};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::statement::{Command, parse_type};
use crate::{Alter, Error, Result, SqlState, Statement, parse};

/// The options that say how a table's rows are stored.
const ESSENTIAL_OPTIONS: [&str; 3] = ["key", "on_conflict", "version"];

/// What is left of a table's or a domain's statement.
pub struct Salvaged {
    pub sql: String,
    /// The parts that it lacks, in words.
    pub lacks: Vec<String>,
}

/// A part of a `T`: what it is called, and how it is put back.
type Part<'a, T> = (String, Box<dyn Fn(&mut T) + 'a>);

impl Catalog {
    /// This catalog with the one relation or object that `sql` creates, and its id. A dump lists sequences by themselves,
    /// so a statement that also creates one would have it start again.
    pub fn recreate(&self, sql: &str, edition: i16) -> Result<(Self, RelationId)> {
        let altered = self.alter(&lone_statement(sql, edition)?)?;
        let count = |catalog: &Self| catalog.definitions.len() + catalog.objects.len();
        match altered.catalog.zip(altered.created) {
            Some((catalog, id)) if count(&catalog) == count(self) + 1 => Ok((catalog, id)),
            Some(_) => Err(invalid("it creates more than one thing")),
            None => Err(invalid("it creates nothing")),
        }
    }

    /// The statement `sql` with only the parts that can be created here, and that leave a statement which is `usable`.
    /// `None` if it is of neither a table nor a domain, or if even its essentials fail.
    pub fn salvage(&self, sql: &str, edition: i16, mut usable: impl FnMut(&str) -> bool) -> Option<Salvaged> {
        let mut works = |sql: &str| self.recreate(sql, edition).is_ok() && usable(sql);
        // The first backups have both this and a default for an identity column that owns no sequence, which is no SQL.
        let plainer = ["ALWAYS", "BY DEFAULT"]
            .iter()
            .fold(sql.to_owned(), |sql, when| sql.replace(&format!(" GENERATED {when} AS IDENTITY"), ""));
        let (statement, lost) = match lone_statement(sql, edition) {
            Ok(statement) => (statement, None),
            Err(_) => (lone_statement(&plainer, edition).ok()?, Some("GENERATED AS IDENTITY".to_owned())),
        };
        let qualified = |name: &WrittenName| QualifiedName::new(name.schema.as_deref().unwrap_or(PUBLIC), &name.name);
        let mut salvaged = match &*statement.command {
            Command::Create { name: Some(name), form: Form::Table(table), .. } => {
                let mut salvaged = [false, true].into_iter().find_map(|distrusts_types| {
                    let (bare, parts) = self.table_apart(table, distrusts_types);
                    rebuild(bare, parts, |table| table.statement(&qualified(name)), &mut works)
                })?;
                let serials = table.columns.iter().filter(|it| matches!(it.generator, Some(Generator::New(_))));
                salvaged.lacks.extend(serials.map(|column| format!("the sequence of column \"{}\"", column.name)));
                salvaged
            }
            Command::Type { name, change: TypeChange::CreateDomain(domain) } => {
                let (bare, parts) = self.domain_apart(domain);
                rebuild(bare, parts, |domain| domain.statement(&qualified(name)), &mut works)?
            }
            _ => return None,
        };
        salvaged.lacks.extend(lost);
        Some(salvaged)
    }

    /// If it `distrusts_types`, a user's type that is held as text is a part too.
    fn table_apart<'a>(&self, table: &'a Table, distrusts_types: bool) -> (Table, Vec<Part<'a, Table>>) {
        let mut bare = Table::default();
        let mut parts = Vec::<Part<Table>>::new();
        // Options come first, since expressions are read in the table's zone.
        for option in &table.options {
            if ESSENTIAL_OPTIONS.contains(&option.0.as_str()) {
                bare.options.push(option.clone());
            } else {
                parts.push((format!("the option {}", option.0), Box::new(|it| it.options.push(option.clone()))));
            }
        }
        for (at, column) in table.columns.iter().enumerate() {
            let (mut data_type, not_null) = self.stored_type(&column.data_type);
            if distrusts_types && self.is_users_text(&column.data_type) {
                data_type = "TEXT".to_owned();
            }
            let mut add = |what: &str, put_back: fn(&mut TableColumn, &TableColumn)| {
                let what = format!("the {what} of column \"{}\"", column.name);
                parts.push((what, Box::new(move |it| put_back(&mut it.columns[at], column))));
            };
            if data_type != column.data_type {
                add("type", |it, whole| (it.data_type, it.not_null) = (whole.data_type.clone(), whole.not_null));
            }
            if column.default.is_some() {
                add("default", |it, whole| it.default.clone_from(&whole.default));
            }
            if column.generated.is_some() {
                add("expression", |it, whole| it.generated.clone_from(&whole.generated));
            }
            if matches!(column.generator, Some(Generator::Existing(_) | Generator::Disowned)) {
                add("sequence", |it, whole| (it.generator, it.identity) = (whole.generator.clone(), whole.identity));
            }
            let not_null = not_null || column.not_null;
            bare.add_column(TableColumn {
                data_type,
                not_null,
                default: None,
                generated: None,
                identity: None,
                generator: None,
                ..column.clone()
            });
        }
        let mut named = table.clone();
        named.name_constraints("", |_| false);
        for (constraint, named) in table.constraints.iter().zip(named.constraints) {
            if constraint.kind == ConstraintKind::PrimaryKey {
                bare.constraints.push(named);
            } else {
                parts.push((constraint.sql(), Box::new(move |it| it.constraints.push(named.clone()))));
            }
        }
        (bare, parts)
    }

    fn domain_apart<'a>(&self, domain: &'a Domain) -> (Domain, Vec<Part<'a, Domain>>) {
        let (base, not_null) = self.stored_type(&domain.base);
        let mut parts = Vec::<Part<Domain>>::new();
        if base != domain.base {
            parts.push(("its base type".to_owned(), Box::new(|it| it.base.clone_from(&domain.base))));
        }
        if domain.default.is_some() {
            parts.push(("its default".to_owned(), Box::new(|it| it.default.clone_from(&domain.default))));
        }
        for check in &domain.checks {
            parts.push((format!("CHECK ({})", check.1), Box::new(|it| it.checks.push(check.clone()))));
        }
        (Domain { base, not_null: not_null || domain.not_null, ..Domain::default() }, parts)
    }

    /// A type that holds values as `written` does but is no domain, and whether that refuses NULL. One that is not known
    /// is taken for an enum, whose values are texts.
    fn stored_type(&self, written: &str) -> (String, bool) {
        let domain = Planning::Statement.run(|| {
            let (_, domain) = Binder::new(self, None).declared_for_column(&parse_type(written)?)?;
            Ok(domain.and_then(|object| object.domain()).map(|domain| (domain.base.clone(), domain.not_null)))
        });
        domain.map_or_else(|_| ("TEXT".to_owned(), false), |it| it.unwrap_or_else(|| (written.to_owned(), false)))
    }

    /// Whether `written` names an enum or a domain that is held as text. a4d8d79 could give a column another such type of
    /// the same name, without a look at its rows.
    fn is_users_text(&self, written: &str) -> bool {
        let judge = || {
            let mut binder = Binder::new(self, None);
            let (declared, _) = binder.declared_for_column(&parse_type(written)?)?;
            Ok(!binder.names.found().is_empty() && declared.data_type().arrow() == repr::SqlType::Text.arrow())
        };
        Planning::Statement.run(judge).unwrap_or(false)
    }

    /// Whether the definition of `table`, which was made on the default path, can refuse or change a row that was saved.
    pub fn has_row_rules(&self, table: &Relation) -> bool {
        let Form::Table(form) = &table.form else { return false };
        !table.checks.is_empty()
            || table.expiry.is_some()
            || table.rules.iter().any(|rule| rule.generated.is_some())
            || form.columns.iter().any(|column| self.is_users_text(&column.data_type))
    }
}

/// Puts back each part with which the statement still `works`.
fn rebuild<T: Clone>(
    mut kept: T,
    parts: Vec<Part<T>>,
    print: impl Fn(&T) -> String,
    works: &mut impl FnMut(&str) -> bool,
) -> Option<Salvaged> {
    works(&print(&kept)).then_some(())?;
    let mut lacks = Vec::new();
    for (what, put_back) in parts {
        let mut larger = kept.clone();
        put_back(&mut larger);
        if works(&print(&larger)) { kept = larger } else { lacks.push(what) }
    }
    Some(Salvaged { sql: print(&kept), lacks })
}

pub(super) fn lone_statement(sql: &str, edition: i16) -> Result<Alter> {
    match &parse(&format!("EDITION {edition} {sql}"))?[..] {
        [Statement::Alter(statement)] => Ok(statement.clone()),
        _ => Err(invalid("it is not one CREATE")),
    }
}

fn invalid(message: &str) -> Error {
    Error::new(SqlState::INVALID_DEFINITION, message)
}
