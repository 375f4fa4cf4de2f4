//! Finds what the names in a statement stand for: by id within a stored definition, and else along the search path.

use std::sync::Arc;

use sqlparser::tokenizer::Span;

use super::{Binder, Bound};
use crate::catalog::Input;
use crate::statement::span_of;
use crate::{Catalog, Error, Object, Relation, Result, SearchPath, SqlState, WrittenName, ast};

#[derive(Default)]
pub struct Names {
    pub path: SearchPath,
    /// Those of the definition that is being bound.
    pub inputs: Arc<[Input]>,
    /// What the statement has named itself.
    pub mentions: Vec<Mention>,
}

pub struct Mention {
    pub span: Span,
    pub input: Input,
}

impl Names {
    /// What a definition must keep to be bound in the same way again.
    pub fn found(&self) -> Vec<Input> {
        let mut inputs = Vec::from_iter(self.mentions.iter().map(|mention| mention.input.clone()));
        inputs.sort_by(|a, b| (a.id, &a.written).cmp(&(b.id, &b.written)));
        inputs.dedup();
        inputs
    }
}

impl<'a> Binder<'a> {
    pub fn on_path(mut self, path: &SearchPath) -> Self {
        self.names.path = path.clone();
        self
    }

    /// For the expressions of `relation`, whose names stand for `inputs`.
    pub fn of_definition(catalog: &'a Catalog, relation: &Relation, inputs: &Arc<[Input]>) -> Self {
        let mut binder = Self::new(catalog, None).in_zone(&relation.zone);
        binder.edition = catalog.edition_of(relation.id).unwrap_or(binder.edition);
        binder.names.inputs = inputs.clone();
        binder
    }

    /// The object of the kind `noun` that `name` stands for. A definition that is being bound then depends on it.
    pub fn object(&mut self, noun: &str, name: &WrittenName) -> Result<&'a Arc<Object>> {
        let catalog = self.catalog;
        let inputs = self.names.inputs.iter().filter(|input| input.written == *name);
        let known = inputs.filter_map(|input| catalog.object(input.id)).find(|object| object.body.noun() == noun);
        let object = known.map_or_else(|| catalog.object_named(noun, name, &self.names.path), Ok)?;
        let input = Input { written: name.clone(), id: object.id, columns: Vec::new() };
        self.names.mentions.push(Mention { span: Span::empty(), input });
        Ok(object)
    }

    /// The table that a write names.
    pub(super) fn table(&self, name: &ast::ObjectName) -> Result<Arc<Relation>> {
        self.catalog.table_on(&WrittenName::of(name)?, &self.names.path).cloned()
    }

    /// The rows of the relation called `name`, with the columns that the statement knows.
    pub(super) fn relation_named(&mut self, name: &ast::ObjectName) -> Result<Bound> {
        let unknown = |_| Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        let (catalog, written) = (self.catalog, WrittenName::of(name).map_err(unknown)?);
        let mut inputs = self.names.inputs.iter().filter(|input| input.written == written);
        let known = inputs.find_map(|input| Some((catalog.by_id(input.id)?, input.columns.clone())));
        let (relation, columns) = match known {
            Some(known) => known,
            None => catalog.relation_on(&written, &self.names.path).map(|it| (it, it.columns()))?,
        };
        let mut bound = self.relation(relation)?;
        let seen = |(id, name): &(_, String)| Some((name.clone(), bound.outputs[relation.position_of(*id)?].1.clone()));
        bound.outputs = columns.iter().filter_map(seen).collect();
        self.names.mentions.push(Mention { span: span_of(name), input: Input { written, id: relation.id, columns } });
        Ok(bound)
    }
}
