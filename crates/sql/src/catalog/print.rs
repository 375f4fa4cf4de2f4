//! The statement that would create a relation as it is now, on the default path: for dumps, backups and tools.
//!
//! It is the one that was written, with only those names replaced that would no longer mean what they did.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::tokenizer::Span;
use repr::RelationId;

use super::{
    Catalog, ConstraintKind, Definition, Form, Generator, Input, Kind, Relation, SearchPath, Table, WrittenName,
};
use crate::bind::{Binder, Mention};
use crate::budget::Planning;
use crate::statement::{parse_view, span_of, spelled, spliced, with_name, with_object_names};
use crate::visit::visit;
use crate::{Result, ast};

impl Catalog {
    pub fn statement_of(&self, id: RelationId) -> String {
        let definition = &self.definitions[&id];
        let name = &definition.name;
        let text = match (&definition.form, definition.kind) {
            _ if let Some((mut table, inputs)) = self.respelled(definition) => {
                let mut is_as_written = !definition.sql.is_empty() && inputs == definition.inputs;
                for column in &mut table.columns {
                    let sequence = self.owned_sequence(definition.lineage(), column.id);
                    column.generator = sequence.map(|it| Generator::Existing((&it.name).into()));
                    is_as_written &= sequence.is_none();
                }
                return if is_as_written { definition.sql.clone() } else { table.statement(name) };
            }
            (Some(Form::Index(index)), Kind::Index { on }) if definition.sql.is_empty() => {
                index.statement(&name.name, &self.definitions[&on].name.sql())
            }
            (Some(Form::View), _) => {
                Planning::Replay.run(|| self.view_statement(definition)).unwrap_or_else(|_| definition.sql.clone())
            }
            _ => with_name(&definition.sql, &name.name),
        };
        with_object_names(&text, &self.moved_objects(definition))
    }

    /// The objects that `definition` names otherwise than it would now on the default path, with how it would.
    fn moved_objects<'a>(&self, definition: &'a Definition) -> Vec<(&'a WrittenName, String)> {
        let moved = |input: &'a Input| {
            let name = &self.object(input.id)?.name;
            (!is_on_default_path(&input.written, name)).then(|| (&input.written, name.sql()))
        };
        definition.inputs.iter().filter_map(moved).collect()
    }

    /// A table's form and inputs, with the names that its types and sequences have now.
    pub(super) fn respelled(&self, definition: &Definition) -> Option<(Table, Arc<[Input]>)> {
        let Some(Form::Table(table)) = &definition.form else { return None };
        let (mut table, moved) = (Table::clone(table), self.moved_objects(definition));
        let respell = |sql: &mut String| *sql = with_object_names(sql, &moved);
        for column in &mut table.columns {
            column.data_type = with_object_names(&format!("::{}", column.data_type), &moved).split_off(2);
            column.default.iter_mut().chain(&mut column.generated).for_each(respell);
        }
        for constraint in &mut table.constraints {
            if let ConstraintKind::Check { condition, .. } = &mut constraint.kind {
                respell(condition);
            }
        }
        let current = |input: &Input| match self.object(input.id).map(|object| &object.name) {
            Some(name) if !is_on_default_path(&input.written, name) => {
                let schema = Some(name.schema.clone()).filter(|schema| schema != super::PUBLIC);
                Input { written: WrittenName { schema, name: name.name.clone() }, ..input.clone() }
            }
            _ => input.clone(),
        };
        Some((table, definition.inputs.iter().map(current).collect()))
    }

    /// The query of a view, as [`Self::statement_of`] has it.
    pub fn query_of(&self, view: &Relation) -> Option<Box<ast::Query>> {
        Some(parse_view(&self.statement_of(view.id)).ok()?.query)
    }

    fn view_statement(&self, definition: &Definition) -> Result<String> {
        let statement = parse_view(&definition.sql)?;
        let mut edits = Vec::new();
        if !is_on_default_path(&WrittenName::of(&statement.name)?, &definition.name) {
            edits.push((span_of(&statement.name), definition.name.sql()));
        }
        let is_as_written = |input: &Input| {
            self.by_id(input.id)
                .is_none_or(|it| is_on_default_path(&input.written, &it.qualified) && input.columns == it.columns())
        };
        if let Some(view) = self.by_id(definition.id).filter(|_| !definition.inputs.iter().all(is_as_written)) {
            let (meaning, mentions) = self.meaning(view, &view.inputs)?;
            let mut factors = Factors::default();
            _ = visit(&statement.query, &mut factors);
            for (position, input) in view.inputs.iter().enumerate() {
                let Some(relation) = self.by_id(input.id) else { continue };
                let mut current = view.inputs.to_vec();
                current[position].columns = relation.columns();
                let sees_the_same = self.meaning(view, &current.into()).is_ok_and(|(other, _)| other == meaning);
                for Mention { span, .. } in mentions.iter().filter(|it| it.input.written == input.written) {
                    let has_alias = factors.0.iter().find(|(other, _)| other == span).map(|(_, has)| *has);
                    let rows = match sees_the_same || has_alias.is_none() {
                        true if is_on_default_path(&input.written, &relation.qualified) => continue,
                        true => relation.qualified.sql(),
                        false => as_it_was(input, relation),
                    };
                    let keeps_name = sees_the_same && relation.qualified.name == input.written.name;
                    edits.push(match has_alias {
                        Some(false) if !keeps_name => (*span, format!("{rows} AS {}", spelled(&input.written.name))),
                        _ => (*span, rows),
                    });
                }
            }
        }
        Ok(spliced(&definition.sql, edits))
    }

    /// A text that is the same for two sets of `inputs` only if `view` computes the same from both, and what it names.
    pub(super) fn meaning(&self, view: &Relation, inputs: &Arc<[Input]>) -> Result<(String, Vec<Mention>)> {
        let mut binder = Binder::of_definition(self, view, inputs);
        let bound = binder.query(&parse_view(&view.sql)?.query)?;
        let ids = |columns: &mut dyn Iterator<Item = &crate::scalar::Column>| Vec::from_iter(columns.map(|it| it.id));
        let used = Vec::from_iter(bound.tree.all_scalars().flat_map(|scalar| scalar.columns()));
        let shown = ids(&mut bound.outputs.iter().map(|(_, column)| column).chain(&used));
        let names = Vec::from_iter(bound.outputs.iter().map(|(name, _)| name));
        Ok((format!("{shown:?} {names:?} {:?}", bound.tree.lines()), binder.names.mentions))
    }
}

pub(super) fn is_on_default_path(written: &WrittenName, name: &super::QualifiedName) -> bool {
    SearchPath::DEFAULT.candidates(written).any(|candidate| candidate == *name)
}

/// A subquery that gives `relation` the columns that `input` knows.
fn as_it_was(input: &Input, relation: &Relation) -> String {
    let column = |(id, old): &(super::ColumnId, String)| match relation.schema.field(relation.position_of(*id)?).name()
    {
        new if new == old => Some(spelled(new)),
        new => Some(format!("{} AS {}", spelled(new), spelled(old))),
    };
    let columns = Vec::from_iter(input.columns.iter().filter_map(column));
    format!("(SELECT {} FROM {})", columns.join(", "), relation.qualified.sql())
}

/// Where each name in a `FROM` is, and whether it has an alias.
#[derive(Default)]
struct Factors(Vec<(Span, bool)>);

impl ast::Visitor for Factors {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::Table { name, alias, .. } = factor {
            self.0.push((span_of(name), alias.is_some()));
        }
        ControlFlow::Continue(())
    }
}
