//! The defaults of tables from before the third version. The first kept no record of having altered one, and the second none of
//! which tables came from the first.
//!
//! Such a default is *doubtful* until its table's rows have been looked at, and no retraction can leave its column out. If every
//! row holds it, none has got another. If not, the column counts as one that has had another default.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::catalog::salvage::lone_statement;
use crate::catalog::{Altered, Catalog, Definition, Form, Relation, SearchPath};
use crate::statement::Command;
use crate::{Error, Result};

impl Catalog {
    /// For the change that takes the cluster to [`repr::Version::THIRD`].
    pub(super) fn doubt_defaults(&mut self) {
        for table in self.relations.values().filter(|it| it.is_table()) {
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

#[cfg(test)]
mod tests {
    use repr::Version;

    use super::*;

    #[test]
    fn a_default_that_is_altered_while_in_doubt_strands_retractions() {
        let table = |column: &str, is_doubted: bool| {
            let sql = format!("CREATE TABLE t (a INT, c INT {column})");
            let (mut catalog, id) = Catalog::empty_at(Version::THIRD).recreate(&sql, 2).unwrap();
            if is_doubted {
                catalog.doubt_defaults();
                catalog.redefine(Definition::clone(&catalog.definitions[&id]), &SearchPath::DEFAULT).unwrap();
            }
            catalog.relations[&id].clone()
        };
        let doubted = table("DEFAULT 5", true);
        assert_eq!(doubted.doubtful_defaults(), BTreeSet::from([1]));
        assert!(table("DEFAULT 6 HAD OTHER DEFAULT", false).strands_retractions_of(&doubted));
        assert!(!doubted.strands_retractions_of(&doubted));
    }
}
