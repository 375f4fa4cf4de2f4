//! Finds what the names of relations, types and sequences stand for: by id within a stored definition, and else along the
//! search path.
//!
//! No other part of the binder looks a name up. Each one that is found is recorded as a [`Mention`], with its place in the
//! text. A definition saves those as its inputs, and is printed from them.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use repr::RelationId;
use sqlparser::tokenizer::Span;

use super::scope::Scope;
use super::{Binder, Bound, SEQUENCE_FUNCTIONS};
use crate::catalog::{Input, SEQUENCE};
use crate::statement::span_of;
use crate::version_gate::Rule;
use crate::{Catalog, Edition, Error, Object, Relation, Result, SearchPath, SqlState, WrittenName, ast};

#[derive(Default)]
pub struct Names {
    pub path: SearchPath,
    /// Those of the definition that is being bound.
    pub inputs: Arc<[Input]>,
    /// What an earlier release saved it as depending on, without the name that it wrote for that.
    pub unnamed: Vec<RelationId>,
    /// Whether it has been bound before. Nothing that was created since can then hide a built-in type from it.
    pub is_settled: bool,
    /// The id of the stored definition that is being planned.
    pub stored: Option<RelationId>,
    /// Each built-in type that it names, of those that a user's type can hide.
    pub built_in: Vec<(Span, String)>,
    /// What the statement has named itself.
    pub mentions: Vec<Mention>,
    /// The names of its `WITH` queries, which may hide relations.
    pub queries: BTreeSet<String>,
    /// Each name that has more qualifiers than it needs, as `shop.orders` has in `shop.orders.id`, with its last part.
    pub overqualified: Vec<(Span, String)>,
    pub qualifiers: Vec<Qualifier>,
}

/// What stands before a column's name, if that is a relation of `FROM` without an alias.
pub struct Qualifier {
    pub span: Span,
    /// Where `FROM` names the relation.
    pub item: Span,
    /// Whether a nearer table has the same name.
    pub needs_schema: bool,
}

pub struct Mention {
    pub site: Site,
    pub input: Input,
}

/// Where a name is written, and in what form.
#[derive(Clone)]
pub enum Site {
    /// An item of `FROM`.
    From {
        name: Span,
        has_alias: bool,
    },
    /// The first argument of `TUMBLE` or its kin.
    Windowed(RowsCall),
    /// The first argument of `signed_rows` or `negative_rows`.
    Signed(RowsCall),
    Type(Span),
    /// A quoted literal that names a sequence.
    Quoted(Span),
    /// Any other first argument of the sequence's function whose name is here.
    Computed(Span),
    /// The name in a call, and for each argument the type that it is converted to, if it is.
    Function(Span, Vec<Option<repr::SqlType>>),
    /// In the definition of a domain that the statement uses.
    Domain,
}

/// A call of a function in `FROM`.
#[derive(Clone)]
pub struct RowsCall {
    pub function: String,
    /// That of the function's name.
    pub span: Span,
    /// What its rows are called, unless an alias says so.
    pub table: Option<String>,
}

impl Names {
    /// What a definition must keep to be bound in the same way again. Of two with one name, the first is its own.
    pub fn found(&self) -> Vec<Input> {
        let mut mentions = Vec::from_iter(&self.mentions);
        mentions.sort_by_key(|it| (matches!(it.site, Site::Domain), it.input.id, &it.input.written));
        let mut seen = BTreeSet::new();
        let inputs = mentions.into_iter().map(|mention| &mention.input);
        inputs.filter(|input| seen.insert((input.id, &input.written))).cloned().collect()
    }

    /// What `written` stood for when the definition was made, among the things that `get` gives.
    fn saved<T>(&self, written: &WrittenName, get: impl Fn(RelationId) -> Option<T>) -> Option<(T, &Input)> {
        self.inputs.iter().filter(|input| input.written == *written).find_map(|input| Some((get(input.id)?, input)))
    }

    /// An earlier release saved no input for a quoted name. Its relation is one of the [`Self::unnamed`], unless `FROM` has it too.
    fn quoted_by_earlier_release<'a>(&self, catalog: &'a Catalog, name: &str) -> Option<&'a Arc<Relation>> {
        if self.unnamed.is_empty() {
            return None;
        }
        let unnamed = || self.unnamed.iter().filter_map(|id| catalog.by_id(*id));
        let named = || self.inputs.iter().filter_map(|input| Some((&input.written, catalog.by_id(input.id)?)));
        let spells = |schema: &str, own: &str| name == format!("{schema}.{own}");
        let is_as_written =
            |it: &WrittenName| it.schema.as_ref().map_or(it.name == name, |schema| spells(schema, &it.name));
        let is_as_written_on_a_path = |(written, it): &(&WrittenName, &Arc<Relation>)| {
            written.name == name || written.schema.is_none() && spells(&it.qualified.schema, &written.name)
        };
        (named().find(|(written, _)| is_as_written(written)).map(|(_, it)| it))
            .or_else(|| unnamed().find(|it| it.name == name || spells(&it.qualified.schema, &it.qualified.name)))
            .or_else(|| named().filter(is_as_written_on_a_path).map(|(_, it)| it).find(|it| it.name == name))
            .or_else(|| unnamed().find(|it| it.qualified.name == name))
            .or_else(|| named().find(is_as_written_on_a_path).map(|(_, it)| it))
            .or_else(|| unnamed().next().filter(|_| unnamed().count() == 1))
    }

    /// The one of the [`Self::unnamed`] that `is_called` so. A name that none has any longer stands for the only one there is.
    fn among_unnamed<T>(&self, get: impl Fn(RelationId) -> Option<T>, is_called: impl Fn(&T) -> bool) -> Option<T> {
        let mut all = Vec::from_iter(self.unnamed.iter().filter_map(|id| get(*id)));
        all.iter().position(is_called).or((all.len() == 1).then_some(0)).map(|position| all.swap_remove(position))
    }
}

impl<'a> Binder<'a> {
    pub fn on_path(mut self, path: &SearchPath) -> Self {
        self.names.path = path.clone();
        self
    }

    pub fn in_edition(self, edition: Edition) -> Self {
        Self { edition, ..self }
    }

    /// For the expressions of `relation`, whose names stand for `inputs`.
    pub fn of_definition(catalog: &'a Catalog, relation: &Relation, inputs: &Arc<[Input]>) -> Self {
        let mut binder = Self::new(catalog, None).in_zone(&relation.zone);
        binder.edition = catalog.edition_of(relation.id).unwrap_or(binder.edition);
        binder.names.inputs = inputs.clone();
        binder.names.is_settled = true;
        binder
    }

    /// For a definition that is being planned. Only a new one has a `path`.
    pub fn for_planning(catalog: &'a Catalog, relation: &Relation, path: Option<&SearchPath>) -> Self {
        let mut binder = Self::of_definition(catalog, relation, &relation.inputs);
        (binder.names.is_settled, binder.names.path) = (path.is_none(), path.cloned().unwrap_or_default());
        binder.names.stored = path.is_none().then_some(relation.id);
        binder
    }

    /// Those of the definition that is being planned.
    pub fn inputs_to_save(&self) -> Vec<Input> {
        self.names.found()
    }

    /// Runs `bind` on a part of `domain`, whose names mean what they did to its creator.
    pub fn in_domain<T>(&mut self, domain: &Object, bind: impl FnOnce(&mut Self) -> T) -> T {
        let around = std::mem::replace(&mut self.names, self.catalog.names_of(domain));
        let bound = bind(self);
        let own = std::mem::replace(&mut self.names, around).mentions;
        self.names.mentions.extend(own.into_iter().map(|mention| Mention { site: Site::Domain, ..mention }));
        bound
    }

    /// The sequence that `name` stands for. A definition that is being bound then depends on it.
    pub(super) fn sequence(&mut self, name: &WrittenName, site: Site) -> Result<&'a Arc<Object>> {
        let on_path = self.catalog.object_named(SEQUENCE, name, &self.names.path);
        self.object(name, site, |it| it.sequence().is_some(), on_path.as_ref().ok().copied()).map_or(on_path, Ok)
    }

    /// The same for the enum or the domain that is written at `span`. `None` leaves the name to the built-in types.
    pub(super) fn user_type(&mut self, name: &WrittenName, span: Span) -> Option<&'a Arc<Object>> {
        let (catalog, is_built_in) = (self.catalog, crate::types::can_be_hidden(&name.name));
        let is_searched = !(is_built_in && self.names.is_settled);
        let on_path = catalog.type_named(name, &self.names.path).ok().filter(|_| is_searched);
        if let Some(rival) = self.enum_for_saved_domain(name).filter(|_| !self.gate.has(Rule::DomainsBeforeEnums)) {
            self.mention(Site::Type(span), name.clone(), rival.id, Vec::new());
            return Some(rival);
        }
        let found = self.object(name, Site::Type(span), Object::is_type, on_path);
        self.names.built_in.extend((is_built_in && found.is_none()).then(|| (span, name.name.clone())));
        found
    }

    /// The first version saves a domain, but stores rows as the enum of that name in `public`, if there was one by then.
    fn enum_for_saved_domain(&self, name: &WrittenName) -> Option<&'a Arc<Object>> {
        let (catalog, definition) = (self.catalog, self.names.stored?);
        self.names.saved(name, |id| catalog.object(id)?.domain())?;
        catalog
            .object_named("type", name, &SearchPath::DEFAULT)
            .ok()
            .filter(|it| it.domain().is_none() && it.id < definition)
    }

    fn object(
        &mut self,
        name: &WrittenName,
        site: Site,
        is_of_kind: impl Fn(&Object) -> bool,
        on_path: Option<&'a Arc<Object>>,
    ) -> Option<&'a Arc<Object>> {
        let catalog = self.catalog;
        let of_kind = |id| catalog.object(id).filter(|object| is_of_kind(object));
        let is_called = |object: &&Arc<Object>| {
            object.name.name == name.name && name.schema.as_ref().is_none_or(|schema| *schema == object.name.schema)
        };
        let object = match self.names.saved(name, of_kind) {
            Some((object, _)) => object,
            None => (on_path.filter(|object| self.names.unnamed.contains(&object.id)))
                // Only a sequence can have been renamed.
                .or_else(|| self.names.among_unnamed(of_kind, is_called).filter(|it| !it.is_type() || is_called(it)))
                .or(on_path)?,
        };
        self.mention(site, name.clone(), object.id, Vec::new());
        Some(object)
    }

    /// The sequence that `pg_get_serial_sequence` gives.
    pub(super) fn sequence_of_column(
        &mut self,
        table: &WrittenName,
        column: &str,
        site: Site,
    ) -> Result<Option<&'a Arc<Object>>> {
        let (catalog, written) = (self.catalog, WrittenName::bare(&format!("the sequence of {table}.{column}")));
        let sequence = match self.names.saved(&written, |id| catalog.object(id)) {
            Some((sequence, _)) => Some(sequence),
            None => catalog.sequence_of(catalog.relation_on(table, &self.names.path)?, column)?,
        };
        // Nothing could be saved in its place, so it would be looked up again.
        if sequence.is_none() && self.session.is_none() && !self.names.is_settled {
            return Err(Error::new(SqlState::UNDEFINED_TABLE, format!("column {table}.{column} has no sequence")));
        }
        Ok(sequence.inspect(|sequence| self.mention(site, written, sequence.id, Vec::new())))
    }

    /// The table that a write names.
    pub(super) fn table(&self, name: &ast::ObjectName) -> Result<Arc<Relation>> {
        self.catalog.table_on(&WrittenName::of(name)?, &self.names.path).cloned()
    }

    /// The rows of the relation called `name`, with the columns that the statement knows.
    pub(super) fn relation_named(&mut self, name: &ast::ObjectName, site: Site) -> Result<Bound> {
        let unknown = |_| Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        let (catalog, written) = (self.catalog, WrittenName::of(name).map_err(unknown)?);
        self.rows_of(&written, site, |names| catalog.relation_on(&written, &names.path), Self::relation_as_meant)
    }

    /// As [`Self::relation_named`], for a name as Flight and files have it, and with the rows that `read` gives.
    pub(super) fn relation_quoted(
        &mut self,
        name: &str,
        site: Site,
        read: impl FnOnce(&mut Self, &Arc<Relation>) -> Result<Bound>,
    ) -> Result<Bound> {
        let (catalog, written) = (self.catalog, WrittenName::bare(name));
        let find = |names: &Names| {
            let on_path = || catalog.relation_on(&written, &names.path).or_else(|_| catalog.relation(name));
            names.quoted_by_earlier_release(catalog, name).map_or_else(on_path, Ok)
        };
        self.rows_of(&written, site, find, read)
    }

    /// `find` looks for a name that is not saved. What `read` gives after the relation's own columns is kept.
    fn rows_of(
        &mut self,
        written: &WrittenName,
        site: Site,
        find: impl FnOnce(&Names) -> Result<&'a Arc<Relation>>,
        read: impl FnOnce(&mut Self, &Arc<Relation>) -> Result<Bound>,
    ) -> Result<Bound> {
        let catalog = self.catalog;
        let (relation, columns) = match self.names.saved(written, |id| catalog.by_id(id)) {
            Some((relation, input)) => (relation, input.columns.clone()),
            None => find(&self.names).map(|it| (it, catalog.columns_of(it)))?,
        };
        let mut bound = read(self, relation)?;
        let seen = |(id, name): &(_, String)| Some((name.clone(), bound.outputs[relation.position_of(*id)?].1.clone()));
        let further = bound.outputs.iter().skip(relation.schema.fields().len()).cloned();
        bound.outputs = columns.iter().filter_map(seen).chain(further).collect();
        self.mention(site, written.clone(), relation.id, columns);
        Ok(bound)
    }

    pub(super) fn mention(
        &mut self,
        site: Site,
        written: WrittenName,
        id: RelationId,
        columns: Vec<(crate::ColumnId, String)>,
    ) {
        self.names.mentions.push(Mention { site, input: Input { written, id, columns } });
    }

    /// Records the names in an `expression` of one table's row, without binding the rest. So it serves for one that can't be
    /// bound too, as it calls a function of the user's own. A name that stands for nothing is passed over.
    pub fn survey(&mut self, expression: &ast::Expr) {
        _ = crate::visit::visit_expressions(expression, |part| {
            match part {
                ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
                    _ = self.declared_for_column(data_type);
                }
                ast::Expr::Function(call)
                    if let Ok(clauses) = super::call::CallClauses::of(call)
                        && SEQUENCE_FUNCTIONS.contains(&&*clauses.name)
                        && let Ok([first, ..]) = super::function::arguments(clauses.args).as_deref() =>
                {
                    _ = self.within(Scope::default(), |binder| Ok(binder.sequence_named(span_of(&call.name), first)));
                }
                ast::Expr::CompoundIdentifier(parts) => self.note_overqualified(parts),
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }

    /// The last of `parts` would do for them all.
    pub(super) fn note_overqualified(&mut self, parts: &[ast::Ident]) {
        if let [first, .., last] = parts {
            self.names.overqualified.push((first.span.union(&last.span), crate::identifier(last)));
        }
    }
}

#[cfg(test)]
mod tests {
    use repr::{Time, Version};

    use super::*;

    #[test]
    fn a_quoted_name_that_the_last_release_saved_no_input_for_keeps_its_table() {
        let mut tables = Catalog::empty_at(Version::FIRST).recreate("CREATE SCHEMA shop", 2).unwrap().0;
        for name in ["shop.orders", "shop.returns", "orders"] {
            tables = tables.recreate(&format!("CREATE TABLE {name} (id INT)"), 2).unwrap().0;
        }
        for (from, quoted) in [
            ("shop.orders", ["shop.orders", "shop.returns"]),
            ("orders", ["public.orders", "shop.returns"]),
            ("public.orders", ["orders", "shop.orders"]),
            ("shop.returns", ["orders", "shop.orders"]),
        ] {
            let [one, other] = quoted;
            let view =
                format!("CREATE VIEW v AS SELECT 1 FROM {from}, signed_rows('{one}') a, signed_rows('{other}') b");
            let (catalog, id) = tables.recreate(&view, 2).unwrap();
            let (key, saved) = catalog.entries_since(&tables).into_iter().next().unwrap();
            let mut saved: serde_json::Value = serde_json::from_slice(&saved.unwrap()).unwrap();
            let mut inputs: Vec<Input> = serde_json::from_value(saved["inputs"].take()).unwrap();
            inputs.retain(|input| !quoted.map(WrittenName::bare).contains(&input.written));
            saved["inputs"] = serde_json::json!(inputs);
            let saved = saved.to_string();
            let opened = tables.with_entries([(&*key, Some((Time(1), saved.as_bytes())))], |_| false).unwrap();
            for name in quoted {
                let found = opened.by_id(id).unwrap().inputs.iter().find(|it| it.written == WrittenName::bare(name));
                assert_eq!(found.unwrap().id, tables.relation(name).unwrap().id, "{name} in {view}");
            }
        }
    }
}
