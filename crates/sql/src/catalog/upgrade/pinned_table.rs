//! Tables that keep the rules of an earlier version.
//!
//! A table's rows were checked, computed and kept by its expressions as one version read them. If a later one would read
//! any of those otherwise, the table is pinned for as long as it has that expression. Its statement then has the option
//! `version`, so that a copy means the same.

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::Version;

use super::{VersionHistory, require_version};
use crate::bind::{Binder, refuse};
use crate::budget::Planning;
use crate::catalog::create::Part;
use crate::catalog::{Catalog, Definition, Form, Relation, SearchPath, Table, invalid_option};
use crate::statement::with_option;
use crate::version_gate::VersionGate;
use crate::{Result, quote_literal};

const OPTION: &str = "version";

impl Definition {
    /// The option that gives a table its pin.
    pub(in crate::catalog) fn version_option(&self) -> Option<(String, String)> {
        self.pin.filter(|_| self.is_table()).map(|pin| (OPTION.to_owned(), pin.to_string()))
    }
}

impl Catalog {
    /// The version that the options of a new table name. It is no part of its form.
    pub(in crate::catalog) fn take_version(&self, form: &mut Form) -> Result<Option<Version>> {
        let Form::Table(table) = form else { return Ok(None) };
        let Some(position) = table.options.iter().position(|(name, _)| name == OPTION) else { return Ok(None) };
        let (_, number) = Arc::make_mut(table).options.remove(position);
        let version = number.parse().ok().map(Version).filter(|it| (Version::FIRST..=self.version()).contains(it));
        let version = version.ok_or_else(|| {
            invalid_option(format!("{OPTION} = {}", quote_literal(&number)))
                .with_hint(format!("The cluster's version is {}.", self.version()))
        })?;
        require_version("the table", version).map(|()| Some(version))
    }

    /// The pin of `table` once its form has changed from `before` to `after`. All its expressions follow one version, so
    /// none can be added that the pin would give an outdated meaning.
    pub(in crate::catalog) fn pin_after(
        &self,
        table: &Relation,
        before: &Table,
        after: &Table,
        path: &SearchPath,
    ) -> Result<Option<Version>> {
        let definition = &self.definitions[&table.id];
        let Some(pin) = definition.pin else { return Ok(None) };
        let binder = || Binder::new(self, None).in_zone(&table.zone).in_edition(definition.edition).on_path(path);
        let outdated = |form| self.parts_outdated_in(pin, binder(), definition, form);
        let (earlier, later) = (outdated(before)?, outdated(after)?);
        if later.is_disjoint(&earlier) {
            return Ok(None);
        }
        let construct =
            format!("in a table that keeps the rules of version {pin}, an expression that has changed since");
        refuse(&[(!later.is_subset(&earlier), &construct)])
            .map_err(|error| error.with_hint("Create the table anew, or first replace its older such expressions."))?;
        Ok(Some(pin))
    }

    /// Those to which `version` would give an outdated meaning, if the table of `definition` had that `form`.
    fn parts_outdated_in(
        &self,
        version: Version,
        mut binder: Binder,
        definition: &Definition,
        form: &Table,
    ) -> Result<BTreeSet<Part>> {
        binder.gate = VersionGate::new(version);
        let mut bound = Relation::unplanned(definition)?;
        Planning::Replay.run(|| self.bind_table(&mut binder, &mut bound, &mut form.clone()))?;
        Ok(bound.outdated_parts)
    }

    /// The statement `sql` of a table that was saved in `version`, such that it means the same here.
    pub fn with_rules_of(&self, version: Version, sql: &str, edition: i16) -> String {
        let needs_pin = || {
            let then = Self { versions: VersionHistory::starting_at(version), ..self.clone() };
            let salvaged = || then.recreate(&then.salvage(sql, edition, |_| true)?.sql, edition).ok();
            let (then, id) = then.recreate(sql, edition).ok().or_else(salvaged)?;
            let names_one = || self.recreate(sql, edition).is_ok_and(|(now, id)| now.definitions[&id].pin.is_some());
            Some(!then.by_id(id)?.outdated_parts.is_empty() && !names_one())
        };
        match version < self.version() && needs_pin() == Some(true) {
            true => with_option(sql, &format!("{OPTION} = '{version}'")),
            false => sql.to_owned(),
        }
    }
}
