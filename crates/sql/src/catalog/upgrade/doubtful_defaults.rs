//! The defaults of tables from the first version, which kept no record of having altered one.
//!
//! Such a default is *doubtful* until its table's rows have been looked at, and no retraction can leave its column out. If every
//! row holds it, none has got another. If not, the column counts as one that has had another default.

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::Version;

use crate::catalog::salvage::lone_statement;
use crate::catalog::{Altered, Catalog, Definition, Form, Relation, SearchPath};
use crate::statement::Command;
use crate::{Error, Result};

impl Catalog {
    /// For the change that takes the cluster to [`Version::THIRD`].
    pub(super) fn doubt_first_defaults(&mut self) {
        let is_first = |it: &&Arc<Definition>| it.created.is_some_and(|time| self.version_at(time) == Version::FIRST);
        // Ids rise, so a table that has been rewritten since is known by any younger relation of that version.
        let Some(last) = self.definitions.values().filter(is_first).map(|it| it.id).max() else { return };
        for table in self.relations.values().filter(|it| it.is_table() && it.lineage <= last) {
            let (columns, mut definition) = (table.steady_defaults(), Definition::clone(&self.definitions[&table.id]));
            if let Some(Form::Table(form)) = definition.form.as_mut().filter(|_| !columns.is_empty()) {
                columns.into_iter().for_each(|at| Arc::make_mut(form).columns[at].has_doubtful_default = true);
                self.definitions.insert(table.id, Arc::new(Definition { is_bound_by_name: false, ..definition }));
            }
        }
    }

    pub fn tables_with_doubtful_defaults(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations().filter(|table| !table.doubtful_defaults().is_empty())
    }

    /// Ends the doubts about `table`, whose rows hold nothing but their defaults in the columns that are `kept`.
    pub fn settle_defaults(&self, table: &Relation, kept: &BTreeSet<usize>) -> Result<Altered> {
        let Form::Table(form) = &table.form else { return Err(Error::internal(&table.name)) };
        if !self.still_has(table) {
            return Ok(Altered::nothing());
        }
        let (doubtful, mut form) = (table.doubtful_defaults(), form.clone());
        for &at in &doubtful {
            let column = &mut Arc::make_mut(&mut form).columns[at];
            column.has_doubtful_default = false;
            column.had_other_default |= !kept.contains(&at);
        }
        let old = &self.definitions[&table.id];
        let definition = if doubtful.is_subset(kept) { Definition::clone(old) } else { old.reprinted() };
        let mut catalog = self.clone();
        catalog.redefine(Definition { form: Some(Form::Table(form)), ..definition }, &SearchPath::DEFAULT)?;
        Ok(Altered::to(catalog))
    }
}

impl Relation {
    pub fn doubtful_defaults(&self) -> BTreeSet<usize> {
        let Form::Table(table) = &self.form else { return BTreeSet::new() };
        (0..table.columns.len()).filter(|&at| table.columns[at].has_doubtful_default).collect()
    }

    /// The statement `sql` that has made this table, with the `columns` marked as having had other defaults.
    pub fn with_other_defaults(&self, sql: &str, edition: i16, columns: &BTreeSet<usize>) -> Result<String> {
        let statement = lone_statement(sql, edition)?;
        let Command::Create { form: Form::Table(table), .. } = &*statement.command else {
            return Err(Error::internal(sql));
        };
        let mut table = table.clone();
        columns.iter().for_each(|&at| Arc::make_mut(&mut table).columns[at].had_other_default = true);
        Ok(table.statement(&self.qualified))
    }
}
