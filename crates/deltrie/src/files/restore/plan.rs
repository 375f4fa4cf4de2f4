//! Decides, before anything is changed, by which statement each thing in a dump or a backup is to be created.
//!
//! The statements are tried in an empty catalog. No definition that fails keeps any rows out: a table or a domain is
//! created without the parts that fail, or that its own rows don't pass. The same contents always give the same plan.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use sql::{Catalog, Edition, Statement};

use super::Source;
use crate::files::options::Options;
use crate::files::{Definition, Surroundings, created_name, send};

/// What is to become of one definition.
pub struct Step {
    /// With the statement to run.
    pub definition: Definition,
    /// Whether to run it. One that fails here may yet work in a cluster that has more.
    pub is_run: bool,
    /// How a cluster will show it once it is created.
    shown: Option<String>,
    /// If it is a view that emits closed windows, the name of their table, which nobody else can then write to.
    pub closes: Option<String>,
    /// Set if it will not be as it was.
    pub flaw: Option<Flaw>,
}

pub struct Flaw {
    pub why: String,
    /// The statement that was saved.
    pub statement: String,
    /// What it is created without.
    pub lacks: Vec<String>,
}

/// In an order in which they can be run, and with the meaning that they had in `version`.
/// Without a `source`, rows are not looked at.
pub fn plan(mut definitions: Vec<Definition>, version: repr::Version, source: Option<&Source>) -> Vec<Step> {
    definitions.retain(|definition| !definition.is_set_aside);
    definitions.sort_by_key(Definition::rank);
    let mut catalog = Catalog::default();
    let mut surroundings = Surroundings::default();
    let mut steps = Vec::new();
    for mut definition in definitions {
        // Older dumps may have an index whose statement leaves its name to chance.
        definition.sql = sql::with_name(&definition.sql, &definition.name);
        if definition.is_table {
            definition.sql = catalog.with_rules_of(version, &definition.sql, definition.edition);
        }
        definition.surroundings = surroundings.clone();
        let mut step = Step::of(definition, &catalog, source);
        // Rows that can't be read will fail their loading.
        if let Some(source) = source.filter(|_| version < repr::Version::THIRD && step.definition.is_table)
            && let Ok(sql) = with_defaults_checked(&step.definition, source)
        {
            step.definition.sql = sql;
        }
        if step.is_run
            && let Ok((larger, id)) = catalog.recreate(&step.definition.sql, step.definition.edition)
        {
            catalog = larger;
            step.shown = Some(catalog.statement_of(id));
            let view = catalog.by_id(id).filter(|it| !it.is_table());
            step.closes = view.and_then(|view| Some(catalog.companion_of(view)?.name.clone()));
            if step.definition.precedes_tables() {
                surroundings = Surroundings(Arc::new(catalog.clone()));
            }
        }
        steps.push(step);
    }
    steps
}

impl Step {
    fn of(saved: Definition, catalog: &Catalog, source: Option<&Source>) -> Self {
        let with_sql = |sql: &str| Definition { sql: sql.to_owned(), ..saved.clone() };
        let flawed = |definition: Option<Definition>, why: String, lacks| Self {
            is_run: definition.is_some(),
            definition: definition.unwrap_or_else(|| saved.clone()),
            shown: None,
            closes: None,
            flaw: Some(Flaw { why, statement: saved.statement(), lacks }),
        };
        if let Some(backup::Unproved { why, bare }) = &saved.unproved {
            let bare = bare.as_ref().map(|sql| Definition { edition: Edition::CURRENT.number(), ..with_sql(sql) });
            let bare = bare.filter(|bare| try_out(bare, catalog).is_ok());
            return flawed(bare, why.clone(), vec!["all but its columns and its key".to_owned()]);
        }
        let mut rows = Rows { source, has_failed: false };
        let Err(why) = try_out(&saved, catalog).and_then(|()| rows.check(&saved, catalog)) else {
            return Self { definition: saved, is_run: true, shown: None, closes: None, flaw: None };
        };
        let why = format!("{why:#}");
        let salvage = |usable: &mut dyn FnMut(&Definition) -> bool| {
            catalog.salvage(&saved.sql, saved.edition, |sql| {
                let candidate = with_sql(sql);
                !does_something_else(&candidate) && usable(&candidate)
            })
        };
        match salvage(&mut |candidate| rows.check(candidate, catalog).is_ok()) {
            Some(salvaged) if !rows.has_failed => flawed(Some(with_sql(&salvaged.sql)), why, salvaged.lacks),
            // The rows are at fault, which loading them will show.
            _ if try_out(&saved, catalog).is_ok() => {
                Self { definition: saved, is_run: true, shown: None, closes: None, flaw: None }
            }
            _ if let Some(salvaged) = salvage(&mut |_| true) => {
                flawed(Some(with_sql(&salvaged.sql)), why, salvaged.lacks)
            }
            _ => {
                let is_parsed = sql::parse(&saved.statement()).is_ok();
                let is_safe = !saved.is_table && saved.noun.is_none() && is_parsed && !does_something_else(&saved);
                flawed(is_safe.then(|| saved.clone()), why, Vec::new())
            }
        }
    }

    /// Whether `existing`, which has its name, is what it would create.
    pub fn has_made(&self, existing: &Definition) -> bool {
        let own = &self.definition;
        let has_its_text = existing.sql == own.sql || Some(&existing.sql) == self.shown.as_ref();
        let stores_the_same = || match (existing.table(), own.table()) {
            (Ok(one), Ok(other)) => one.schema == other.schema && one.refuses_duplicates == other.refuses_duplicates,
            _ => false,
        };
        let means_the_same = existing.edition == own.edition || own.noun.is_some() || stores_the_same();
        has_its_text && means_the_same && !existing.is_set_aside
    }
}

/// Tries definitions on their tables' rows.
struct Rows<'a> {
    source: Option<&'a Source<'a>>,
    /// Whether some could not be read.
    has_failed: bool,
}

impl Rows<'_> {
    /// Fails if the table would refuse one of its rows, or compute another value for it than was saved.
    fn check(&mut self, table: &Definition, catalog: &Catalog) -> Result<()> {
        let Some(source) = self.source.filter(|_| table.is_table) else { return Ok(()) };
        let planned = table.table()?;
        if !catalog.has_row_rules(&planned) {
            return Ok(());
        }
        let mut digest = |table: &Definition| Ok(source.tally(table).inspect_err(|_| self.has_failed = true)??.digest);
        let stored: Result<_> = digest(table);
        if (0..planned.schema.fields().len()).any(|column| planned.is_generated(column)) {
            let mut is_first = true;
            let bare = catalog.salvage(&table.sql, table.edition, |_| std::mem::take(&mut is_first));
            let bare = Definition { sql: bare.ok_or_else(|| anyhow!("it has no columns"))?.sql, ..table.clone() };
            ensure!(stored? == digest(&bare)?, "a generated column would get other values than were saved");
            return Ok(());
        }
        stored.map(drop)
    }
}

/// The statement of a table whose defaults may have been altered with no record. Each that some row does not hold is marked as
/// altered.
fn with_defaults_checked(definition: &Definition, source: &Source) -> Result<String> {
    let table = definition.table()?;
    let doubtful = table.steady_defaults();
    let mut kept = doubtful.clone();
    tokio::task::block_in_place(|| {
        let mut parts = if kept.is_empty() { Vec::new() } else { source.streams(definition)? }.into_iter().flatten();
        while !kept.is_empty()
            && let Some(part) = parts.next()
        {
            let signed = send::signed(&table, &part?.rows, 0, Some(node::Time(0)), Options::of_dump().rounding())?;
            table.keep_columns_at_default(&mut kept, &signed);
        }
        anyhow::Ok(())
    })?;
    if kept == doubtful {
        return Ok(definition.sql.clone());
    }
    Ok(table.with_other_defaults(&definition.sql, definition.edition, &(&doubtful - &kept))?)
}

fn try_out(definition: &Definition, catalog: &Catalog) -> Result<()> {
    ensure!(!does_something_else(definition), "its statement does something other than create it");
    Ok(catalog.recreate(&definition.sql, definition.edition).map(drop)?)
}

/// Whether its statement can be parsed, and is not just the `CREATE` of what it is said to be. Whoever made a dump may
/// have fewer rights than whoever restores it.
pub fn does_something_else(definition: &Definition) -> bool {
    let sql = sql::with_name(&definition.sql, &definition.name);
    let Ok(statements) = sql::parse(&format!("EDITION {} {sql}", definition.edition)).or_else(|_| sql::parse(&sql))
    else {
        return false;
    };
    let [Statement::Alter(statement)] = &statements[..] else { return true };
    match &definition.noun {
        Some(noun) => statement.tag != format!("CREATE {}", noun.to_uppercase()),
        None => {
            // A function's name ends with its parameters' types.
            let own = |name: String| {
                definition.name == name
                    || statement.tag == "CREATE FUNCTION" && definition.name.starts_with(&(name + "("))
            };
            created_name(statement).is_none_or(|name| !own(name.to_string()))
                || definition.is_table != (statement.tag == "CREATE TABLE")
        }
    }
}
