//! The statement that would create a relation as it is now, on the default path: for dumps, backups and tools.
//!
//! It is the one that was written, with only those names replaced that would no longer mean what they did.

use std::ops::ControlFlow;
use std::sync::Arc;

use repr::RelationId;
use sqlparser::tokenizer::Span;

use super::options::Options;
use super::{
    Catalog, ConstraintKind, Definition, Edition, Form, Generator, Input, Kind, QualifiedName, Relation, SearchPath,
    Table, WrittenName,
};
use crate::bind::{Binder, Mention};
use crate::budget::Planning;
use crate::statement::{
    parse_type, parse_view, printable, span_of, spelled, spliced, with_name, with_object_names, with_object_names_by,
};
use crate::types::Declared;
use crate::visit::visit;
use crate::{Result, ast};

/// How the names of relations, types and sequences are written.
#[derive(Clone, Copy)]
pub enum Spelling {
    OnDefaultPath,
    /// With their schemas, so that they mean the same on any path.
    InFull,
}

impl Spelling {
    pub fn of(self, name: &QualifiedName) -> String {
        match self {
            Self::OnDefaultPath => name.sql(),
            Self::InFull => WrittenName::from(name).sql(),
        }
    }

    fn allows(self, written: &WrittenName, name: &QualifiedName) -> bool {
        match self {
            Self::OnDefaultPath => is_on_default_path(written, name),
            Self::InFull => *written == name.into(),
        }
    }
}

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
            (Some(Form::View), _) => Planning::Replay
                .run(|| self.view_statement(definition, Spelling::OnDefaultPath))
                .unwrap_or_else(|_| definition.sql.clone()),
            _ => with_name(&definition.sql, &name.name),
        };
        with_object_names(&text, &self.moved_objects(&definition.inputs, Spelling::OnDefaultPath))
    }

    /// An expression that is a part of `relation`, with the names that its types and sequences have now.
    pub fn expression_of(&self, relation: &Relation, sql: &str, spelling: Spelling) -> String {
        with_object_names(sql, &self.moved_objects(&relation.inputs, spelling))
    }

    /// An expression whose names are not all bound, such as that of an index or a domain in `schema`. A type or a sequence
    /// that it names without a schema is taken to be in `public`, or else in that one.
    pub fn unbound_expression(&self, schema: &str, sql: &str, spelling: Spelling) -> String {
        let path = SearchPath::DEFAULT.after(schema).after(super::PUBLIC);
        with_object_names_by(sql, |written| {
            let is_built_in = parse_type(&written.sql()).is_ok_and(|it| Declared::of(&it, Edition::CURRENT).is_ok());
            let name =
                path.candidates(written).find(|name| !is_built_in && self.objects().any(|it| it.name == *name))?;
            (!spelling.allows(written, &name)).then(|| spelling.of(&name))
        })
    }

    /// The objects among `inputs` that would now be written otherwise, with how they would.
    fn moved_objects<'a>(&self, inputs: &'a [Input], spelling: Spelling) -> Vec<(&'a WrittenName, String)> {
        let moved = |input: &'a Input| {
            let name = &self.object(input.id)?.name;
            (!spelling.allows(&input.written, name)).then(|| (&input.written, spelling.of(name)))
        };
        inputs.iter().filter_map(moved).collect()
    }

    /// A table's form and inputs, with the names that its types and sequences have now.
    pub(super) fn respelled(&self, definition: &Definition) -> Option<(Table, Arc<[Input]>)> {
        let Some(Form::Table(table)) = &definition.form else { return None };
        let (mut table, moved) = (Table::clone(table), self.moved_objects(&definition.inputs, Spelling::OnDefaultPath));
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

    /// The query of a view, which gives its columns their names.
    pub fn query_of(&self, view: &Relation, spelling: Spelling) -> Option<Box<ast::Query>> {
        let text = Planning::Replay.run(|| self.view_statement(&self.definitions[&view.id], spelling)).ok()?;
        let statement = parse_view(&self.expression_of(view, &text, spelling)).ok()?;
        if statement.columns.is_empty() {
            return Some(statement.query);
        }
        let names = Vec::from_iter(view.schema.fields().iter().map(|field| spelled(field.name()))).join(", ");
        let renamed = format!("CREATE VIEW v AS SELECT * FROM ({}) AS renamed ({names})", printable(&statement.query));
        Some(parse_view(&renamed).ok()?.query)
    }

    /// The options in the `WITH` of a table or a view.
    pub fn options_of(&self, relation: &Relation) -> Vec<(String, String)> {
        match &relation.form {
            Form::Table(table) => table.options.clone(),
            // Parsing takes long, and most views have no such word.
            Form::View if relation.sql.to_ascii_lowercase().contains("with") => {
                parse_view(&relation.sql).and_then(|view| Options::given(&view.options)).unwrap_or_default()
            }
            _ => Vec::new(),
        }
    }

    fn view_statement(&self, definition: &Definition, spelling: Spelling) -> Result<String> {
        let statement = parse_view(&definition.sql)?;
        let mut edits = Vec::new();
        if !is_on_default_path(&WrittenName::of(&statement.name)?, &definition.name) {
            edits.push((span_of(&statement.name), definition.name.sql()));
        }
        let is_as_written = |input: &Input| {
            self.by_id(input.id)
                .is_none_or(|it| spelling.allows(&input.written, &it.qualified) && input.columns == it.columns())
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
                        true if spelling.allows(&input.written, &relation.qualified) => continue,
                        true => spelling.of(&relation.qualified),
                        false => as_it_was(input, relation, spelling),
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

pub(super) fn is_on_default_path(written: &WrittenName, name: &QualifiedName) -> bool {
    SearchPath::DEFAULT.candidates(written).any(|candidate| candidate == *name)
}

/// A subquery that gives `relation` the columns that `input` knows.
fn as_it_was(input: &Input, relation: &Relation, spelling: Spelling) -> String {
    let column = |(id, old): &(super::ColumnId, String)| match relation.schema.field(relation.position_of(*id)?).name()
    {
        new if new == old => Some(spelled(new)),
        new => Some(format!("{} AS {}", spelled(new), spelled(old))),
    };
    let columns = Vec::from_iter(input.columns.iter().filter_map(column));
    format!("(SELECT {} FROM {})", columns.join(", "), spelling.of(&relation.qualified))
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
