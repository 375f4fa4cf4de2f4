//! Whether a relation of an earlier edition would mean something else in the current one. Only then must pg_dump say so.

use super::view::meaning_to;
use crate::bind::Binder;
use crate::budget::Planning;
use crate::{Catalog, Edition, Form, Relation, Result, Spelling, SqlType};

impl Catalog {
    /// The type that a column was declared with, if that means the same in a new table.
    pub(crate) fn declared_type(&self, table: &Relation, position: usize) -> Option<String> {
        let definition = self.definitions.get(&table.id).filter(|it| it.edition == Edition::CURRENT)?;
        let Form::Table(form) = &table.form else { return None };
        let printer = self.printer(&definition.name, &definition.inputs, Spelling::InFull);
        Some(printer.data_type(&form.columns.get(position)?.data_type))
    }

    /// The edition of `relation`, if it can't do without.
    pub(super) fn needed_edition(&self, relation: &Relation) -> Option<Edition> {
        let own = self.edition_of(relation.id).filter(|own| *own != Edition::CURRENT)?;
        let meaning = |edition| Planning::Replay.run(|| self.meaning_in(edition, relation)).ok();
        relation.needs_its_edition.get_or_init(|| meaning(own) != meaning(Edition::CURRENT)).then_some(own)
    }

    fn meaning_in(&self, edition: Edition, relation: &Relation) -> Result<String> {
        let mut binder = Binder::of_definition(self, relation, &relation.inputs).in_edition(edition);
        let mut form = match &relation.form {
            Form::View => return Ok(meaning_to(binder, relation)?.0),
            Form::Index(_) => return Ok(String::new()),
            Form::Table(table) => crate::catalog::Table::clone(table),
        };
        // Tools are told the digits that a plain `NUMERIC` stands for.
        for (column, field) in form.columns.iter_mut().zip(relation.schema.fields()) {
            if let own @ SqlType::Decimal(..) = SqlType::of_field(field) {
                column.data_type = own.to_string();
            }
        }
        let mut table = Relation::unplanned(&self.definitions[&relation.id])?;
        self.bind_table(&mut binder, &mut table, &mut form)?;
        let generated = Vec::from_iter(table.rules.iter().map(|rule| rule.generated.as_ref().map(ToString::to_string)));
        Ok(format!("{generated:?} {:?}", Vec::from_iter(table.checks.iter().map(|it| it.condition.to_string()))))
    }
}
