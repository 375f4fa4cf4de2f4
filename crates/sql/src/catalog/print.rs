//! The statements that would create the catalog's objects and relations as they are now: for dumps, backups and tools.
//!
//! A definition keeps the text that was written. The binder says which names are in that, where, and what each stands for
//! ([`Mention`]). The printer writes what each is called now in its place. It never looks for a name in a text by itself.

mod edition;
mod view;

use std::sync::Arc;

use repr::{RelationId, SqlType};
use sqlparser::tokenizer::Span;

use super::options::Options;
use super::{
    Body, Catalog, Constraint, Definition, Domain, Edition, Form, Generator, Index, Input, Kind, Object, PUBLIC,
    QualifiedName, Relation, Rule, SearchPath, Table, TableColumn, WrittenName,
};
use crate::bind::{Binder, Mention, Names, Site};
use crate::budget::Planning;
use crate::statement::{Calls, parse_type, parse_view, spliced, with_name};
use crate::types::{Declared, EXTENSION_TYPES, can_be_hidden, serial_type};
use crate::{Result, ast, parse_expression, quote_identifier, quote_literal, spelled};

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

    /// A user's type may have a name that the parser knows, or that a built-in type has.
    pub fn of_type(self, name: &QualifiedName) -> String {
        let leads_to_it = |sql: &String| {
            let mut is_looked_up = false;
            let mut look_up = |found: &ast::ObjectName| {
                is_looked_up = WrittenName::of(found)?.name == name.name;
                Ok(None)
            };
            _ = parse_type(sql).and_then(|parsed| Declared::among(&parsed, Edition::CURRENT, &mut look_up));
            is_looked_up && serial_type(sql).is_none()
        };
        let quoted = || format!("{}.{}", quote_identifier(&name.schema), quote_identifier(&name.name));
        [self.of(name), Self::InFull.of(name)].into_iter().find(leads_to_it).unwrap_or_else(quoted)
    }

    fn allows(self, written: &WrittenName, name: &QualifiedName) -> bool {
        match self {
            Self::OnDefaultPath => is_on_default_path(written, name),
            Self::InFull => *written == name.into(),
        }
    }
}

pub(super) fn is_on_default_path(written: &WrittenName, name: &QualifiedName) -> bool {
    SearchPath::DEFAULT.candidates(written).any(|candidate| candidate == *name)
}

/// An object or a relation, as a dump has it.
pub struct Listed {
    pub id: RelationId,
    pub name: String,
    /// What it is, unless it is a relation.
    pub noun: Option<&'static str>,
    /// What creates it, on the default path.
    pub sql: String,
    pub edition: Edition,
}

/// Prints the types and expressions of one table, index or domain.
struct Printer<'a> {
    catalog: &'a Catalog,
    names: Box<dyn Fn() -> Names + 'a>,
    spelling: Spelling,
}

impl Printer<'_> {
    fn expression(&self, sql: &str) -> String {
        self.print(sql, |binder| parse_expression(sql).map(|parsed| binder.survey(&parsed)))
    }

    fn data_type(&self, sql: &str) -> String {
        self.print(sql, |binder| binder.declared_for_column(&parse_type(sql)?).map(drop))
    }

    fn print(&self, sql: &str, bind: impl FnOnce(&mut Binder) -> Result<()>) -> String {
        let mut binder = Binder::new(self.catalog, None);
        binder.names = (self.names)();
        let printed = Planning::Replay.run(|| {
            bind(&mut binder)?;
            Ok(spliced(sql, self.catalog.edits_of_objects(&Calls::of(sql), &binder.names, self.spelling)))
        });
        printed.unwrap_or_else(|_| sql.to_owned())
    }
}

impl Catalog {
    /// Every object and relation, in an order in which they can be created. The views that are set aside come last.
    pub fn listed(&self) -> impl Iterator<Item = Listed> {
        // Ids don't give that order, as a sequence can move to a newer schema.
        let mut objects = Vec::from_iter(self.objects());
        objects.sort_by_key(|object| !matches!(object.body, Body::Schema));
        let objects = objects.into_iter().map(|it| (it.id, it.name.to_string(), Some(it.body.noun())));
        let relations = self.relations().map(|it| (it.id, it.name.clone())).chain(self.set_aside_ids());
        let listed = |(id, name, noun)| {
            let edition = self.edition_of(id).unwrap_or(Edition::CURRENT);
            Listed { id, name, noun, sql: self.statement_of(id), edition }
        };
        objects.chain(relations.map(|(id, name)| (id, name, None))).map(listed)
    }

    /// What creates an object or a relation, on the default path.
    pub fn statement_of(&self, id: RelationId) -> String {
        if let Some(object) = self.object(id) {
            return self.object_statement(object);
        }
        let definition = &self.definitions[&id];
        match (&definition.form, definition.kind) {
            (Some(Form::Table(table)), _) => self.table_statement(definition, table),
            (Some(Form::Index(index)), Kind::Index { on }) => {
                let printed = self.printed_index(definition, index, Spelling::OnDefaultPath);
                if definition.sql.is_empty() || printed != **index {
                    return printed.statement(&definition.name.name, &self.definitions[&on].name.sql());
                }
                with_name(&definition.sql, &definition.name.name)
            }
            (Some(Form::View), _) => Planning::Replay
                .run(|| self.view_statement(definition, Spelling::OnDefaultPath))
                .unwrap_or_else(|_| definition.sql.clone()),
            _ => with_name(&definition.sql, &definition.name.name),
        }
    }

    fn object_statement(&self, object: &Object) -> String {
        match &object.body {
            Body::Schema => format!("CREATE SCHEMA {}", object.name.sql()),
            Body::Sequence(sequence) => sequence.statement(&object.name),
            Body::Enum(labels) => super::user_type::enum_statement(labels, &object.name),
            Body::Domain(domain) => {
                self.printed_domain(object, domain, Spelling::OnDefaultPath).statement(&object.name)
            }
        }
    }

    fn table_statement(&self, definition: &Definition, saved: &Table) -> String {
        let mut table = self.printed_table(definition, saved, Spelling::OnDefaultPath);
        for constraint in &mut table.constraints {
            self.qualify_target_in_full(&definition.name, constraint);
        }
        // What was written may say `SERIAL`, which would make another sequence.
        let mut has_sequence =
            definition.inputs.iter().any(|it| self.object(it.id).is_some_and(|it| it.sequence().is_some()));
        let rules = self.by_id(definition.id).map_or(&[][..], |relation| &relation.rules);
        for (column, rule) in table.columns.iter_mut().zip(rules) {
            let owned =
                Vec::from_iter(self.owned_sequences(definition.lineage(), column.id).map(|it| (&it.name).into()));
            has_sequence |= !owned.is_empty();
            column.generator = (!owned.is_empty()).then_some(Generator::Existing(owned));
            column.generator = column.generator.take().or(column.identity.map(|_| Generator::Disowned));
            // Any producer can leave out a column whose default is constant.
            let varies =
                rule.default.as_ref().is_some_and(|it| (it.uses_now() || it.is_volatile()) && !it.has_effects());
            column.is_added &= varies;
            column.had_other_default |= column.has_doubtful_default;
        }
        table.options.extend(definition.version_option());
        let is_as_written =
            !definition.sql.is_empty() && !has_sequence && table == *saved && !self.would_enforce_more(definition);
        if is_as_written { definition.sql.clone() } else { table.statement(&definition.name) }
    }

    /// A table's form, with the names that its types and sequences have now.
    pub(super) fn printed_table(&self, definition: &Definition, table: &Table, spelling: Spelling) -> Table {
        let (mut table, printer) = (table.clone(), self.printer(&definition.name, &definition.inputs, spelling));
        for column in &mut table.columns {
            column.data_type = printer.data_type(&column.data_type);
            let own = column.default.as_ref().map(|default| printer.expression(default));
            column.default = own.or_else(|| self.default_unlike_its_domains(definition.id, column, spelling));
        }
        table.rewrite_row_expressions(|sql| printer.expression(sql));
        table
    }

    /// Earlier releases bound a domain's default on the path of each table's creator. If that has found something else than
    /// the domain names, the column must say so. Its type is printed already.
    fn default_unlike_its_domains(
        &self,
        table: RelationId,
        column: &TableColumn,
        spelling: Spelling,
    ) -> Option<String> {
        let table = self.by_id(table).filter(|_| column.generated.is_none())?;
        let position = table.position_of(column.id)?;
        let ids = |rule: &Rule| Vec::from_iter(rule.default_inputs.iter().map(|input| input.id));
        let bound = Some(ids(&table.rules[position])).filter(|ids| !ids.is_empty())?;
        let anew = Planning::Replay.run(|| self.define_column(&mut Binder::new(self, None), column));
        anew.ok().filter(|(_, rule)| ids(rule) != bound).and_then(|_| self.default_of(table, position, spelling))
    }

    fn printed_index(&self, definition: &Definition, index: &Index, spelling: Spelling) -> Index {
        let (mut index, printer) = (index.clone(), self.printer(&definition.name, &definition.inputs, spelling));
        index.elements.iter_mut().chain(&mut index.predicate).for_each(|sql| *sql = printer.expression(sql));
        index
    }

    /// What creates `index`, if it is one. `on` is in SQL.
    pub fn index_statement(&self, index: &Relation, on: &str, spelling: Spelling) -> Option<String> {
        let Form::Index(form) = &index.form else { return None };
        Some(self.printed_index(&self.definitions[&index.id], form, spelling).statement(&index.qualified.name, on))
    }

    /// The `domain` that `object` is, with the names that its types and sequences have now.
    pub fn printed_domain(&self, object: &Object, domain: &Domain, spelling: Spelling) -> Domain {
        let printer = Printer { catalog: self, names: Box::new(|| self.names_of(object)), spelling };
        Domain {
            base: printer.data_type(&domain.base),
            default: domain.default.as_ref().map(|default| printer.expression(default)),
            checks: domain.checks.iter().map(|(name, test)| (name.clone(), printer.expression(test))).collect(),
            ..domain.clone()
        }
    }

    /// A part of a domain that is being created on `path`, with its names in full.
    pub(super) fn expression_in_full(&self, sql: &str, path: &SearchPath) -> String {
        let names = Box::new(|| Names { path: path.clone(), ..Names::default() });
        Printer { catalog: self, names, spelling: Spelling::InFull }.expression(sql)
    }

    /// The same for its base.
    pub(super) fn type_on_default_path(&self, sql: &str, path: &SearchPath) -> String {
        let names = Box::new(|| Names { path: path.clone(), ..Names::default() });
        Printer { catalog: self, names, spelling: Spelling::OnDefaultPath }.data_type(sql)
    }

    /// One of the constraints of `table`, with the names that its types and sequences have now.
    pub fn printed_constraint(&self, table: &Relation, constraint: &Constraint, spelling: Spelling) -> Constraint {
        let (mut constraint, printer) = (constraint.clone(), self.printer(&table.qualified, &table.inputs, spelling));
        constraint.rewrite_expressions(|sql| printer.expression(sql));
        constraint
    }

    /// What a column of `table` is generated by, or else its default.
    pub fn default_of(&self, table: &Relation, position: usize, spelling: Spelling) -> Option<String> {
        let (Form::Table(form), rule) = (&table.form, table.rules.get(position)?) else { return None };
        let (sql, inputs) = match &form.columns[position].generated {
            Some(sql) => (sql, &table.inputs),
            None => (rule.default_sql.as_ref()?, &rule.default_inputs),
        };
        // A quoted constant is shown with its enum's full name, which was never written.
        let enums =
            table.inputs.iter().filter_map(|it| self.object(it.id)).filter(|it| matches!(it.body, Body::Enum(_)));
        let enums = enums.map(|it| Input { written: (&it.name).into(), id: it.id, columns: Vec::new() });
        let inputs = inputs.iter().cloned().chain(enums).collect();
        Some(self.printer(&table.qualified, &inputs, spelling).expression(sql))
    }

    /// The sequences that the default of a column of `table` names.
    pub fn sequences_of_default(&self, table: &Relation, position: usize) -> Vec<RelationId> {
        let inputs = table.rules.get(position).into_iter().flat_map(|rule| rule.default_inputs.iter());
        inputs.filter_map(|input| self.object(input.id)?.sequence().map(|_| input.id)).collect()
    }

    /// The options that a table or a view must be given in `WITH`, to mean what it does.
    pub fn options_of(&self, relation: &Relation, spelling: Spelling) -> Vec<(String, String)> {
        let mut options = match &relation.form {
            Form::Table(table) => table.options.clone(),
            // Parsing takes long, and most views have no such word.
            Form::View if relation.sql.to_ascii_lowercase().contains("with") => {
                parse_view(&relation.sql).and_then(|view| Options::given(&view.options)).unwrap_or_default()
            }
            _ => Vec::new(),
        };
        let is_idle = |name: &str| match name {
            "timezone" => relation.kind == Kind::MaterializedView && !relation.asks_for_zone,
            other => other == "edition",
        };
        options.retain(|(name, _)| !is_idle(name));
        for (_, sql) in options.iter_mut().filter(|(name, _)| name == "expires_at") {
            *sql = self.printer(&relation.qualified, &relation.inputs, spelling).expression(sql);
        }
        let replaces = relation.kind == Kind::UpsertTable && !relation.refuses_duplicates;
        if replaces && options.iter().all(|(name, _)| name != "on_conflict") {
            options.push(("on_conflict".to_owned(), "replace".to_owned()));
        }
        options.extend(self.definitions.get(&relation.id).and_then(|it| it.version_option()));
        options.extend(self.needed_edition(relation).map(|it| ("edition".to_owned(), it.number().to_string())));
        options
    }

    /// For the relation `name`. Earlier releases saved no inputs for what they did not bind, such as the expression of an
    /// index. Such a name is taken to be in `public`, or else beside the relation.
    fn printer<'a>(&'a self, name: &QualifiedName, inputs: &'a Arc<[Input]>, spelling: Spelling) -> Printer<'a> {
        let path = SearchPath::DEFAULT.after(&name.schema).after(PUBLIC);
        let names = Box::new(move || Names {
            path: path.clone(),
            inputs: inputs.clone(),
            is_settled: true,
            ..Names::default()
        });
        Printer { catalog: self, names, spelling }
    }

    /// What to write in place of the types and sequences that the binder has found in a text, and of needless qualifiers.
    fn edits_of_objects(&self, calls: &Calls, names: &Names, spelling: Spelling) -> Vec<(Span, String)> {
        let edit = |Mention { site, input }: &Mention| {
            let name = &self.object(input.id)?.name;
            let (span, new) = match *site {
                Site::Type(span) => (span, spelling.of_type(name)),
                Site::Quoted(span) => (span, quote_literal(&spelling.of(name))),
                Site::Computed(function) => {
                    (calls.first_argument(function)?, format!("{}::regclass", quote_literal(&spelling.of(name))))
                }
                Site::From { .. } | Site::Windowed(_) | Site::Signed(_) | Site::Domain | Site::Function(..) => {
                    return None;
                }
            };
            (new != input.written.sql()).then_some((span, new))
        };
        let shortened = names.overqualified.iter().map(|(span, last)| (*span, spelled(last)));
        let built_in = names.built_in.iter().filter_map(|(span, name)| match spelling {
            _ if self.hidden_types().any(|hidden| hidden == name) => Some((*span, format!("pg_catalog.{name}"))),
            Spelling::InFull if EXTENSION_TYPES.contains(&&**name) => Some((*span, format!("{PUBLIC}.{name}"))),
            _ => None,
        });
        names.mentions.iter().filter_map(edit).chain(shortened).chain(built_in).collect()
    }

    /// The built-in types whose names a user's types have taken.
    fn hidden_types(&self) -> impl Iterator<Item = &String> {
        self.objects().filter(|it| it.is_type()).map(|it| &it.name.name).filter(|name| can_be_hidden(name))
    }

    /// How to declare a column of this type, on any path.
    pub(crate) fn type_in_full(&self, data_type: &SqlType) -> String {
        let own = data_type.to_string();
        match data_type {
            SqlType::Array(item) => self.type_in_full(item) + "[]",
            SqlType::Enum(_) if let Some(object) = self.objects().find(|it| it.is_type() && it.name.sql() == own) => {
                Spelling::InFull.of_type(&object.name)
            }
            _ if self.hidden_types().any(|name| name.eq_ignore_ascii_case(&own)) => format!("pg_catalog.{own}"),
            _ => own,
        }
    }
}
