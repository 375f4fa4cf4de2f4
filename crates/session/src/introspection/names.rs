//! `regclass`, `regtype` and `regnamespace`, which are numbers that are shown as names.
//!
//! No such types exist here, so a value of one is a plain number or a plain text, according to how it was written. This
//! follows each such value through subqueries. It gets its name where it goes to the client or becomes a text, and its
//! number where it is compared. A vector such as `indkey` is followed too: it is an array that is shown as `1 2`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use arrow::datatypes::{FieldRef, SchemaRef};
use sql::ast::{
    self, BinaryOperator, Expr, Ident, JoinConstraint, JoinOperator, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, VisitorMut,
};
use sql::{Error, Result, budget, identifier};

use super::parts;
use super::rewrite::{VECTORS, column_name, fill, flow, function_name, is_name, is_vector, type_name};

/// Each `*` can multiply the columns of a subquery. No query may have nearly this many.
const MAX_COLUMNS: usize = 4096;
/// Functions whose result is made of their arguments.
const PASSERS: [&str; 6] = ["array_agg", "coalesce", "greatest", "least", "nullif", "unnest"];
/// Functions that make an array, and through which a reference is not followed.
const ARRAY_MAKERS: [&str; 5] = ["array_append", "array_cat", "array_prepend", "array_remove", "array_replace"];
const PRINTERS: [&str; 3] = ["concat", "concat_ws", "format"];

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Name,
    Number,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Class,
    Type,
    Namespace,
    /// Its "number" is the array, and its "name" is the text.
    Vector,
}

impl Kind {
    fn of(type_name: &str) -> Option<Self> {
        match type_name {
            "regclass" => Some(Self::Class),
            "regtype" => Some(Self::Type),
            "regnamespace" => Some(Self::Namespace),
            _ => None,
        }
    }
}

/// What a value that is followed refers to, and the form that it is in.
#[derive(Clone, Copy)]
struct Reference {
    kind: Kind,
    form: Form,
    /// Whether the value is an array of them.
    is_array: bool,
}

/// Something that can be selected from.
#[derive(Clone, Default)]
struct Source {
    name: Option<String>,
    columns: Vec<(String, Option<Reference>)>,
    /// Whether `columns` are all that it has, in order. A table's are relied on only if one is a vector.
    is_complete: bool,
    /// Whether it has no name that `columns` lack.
    lists_all: bool,
}

/// What is in scope, outermost first.
#[derive(Default)]
struct Scopes {
    tables: BTreeMap<Vec<String>, SchemaRef>,
    with_queries: Vec<Vec<Source>>,
    from_lists: Vec<Vec<Source>>,
    /// Set once something is met that can't be followed.
    refusal: Option<Error>,
}

/// `tables` are those that `query` names.
pub fn shown(query: &Query, tables: BTreeMap<Vec<String>, SchemaRef>) -> Result<Query> {
    let (mut query, mut scopes) = (query.clone(), Scopes { tables, ..Scopes::default() });
    scopes.convert_query(&mut query, Form::Name)?;
    sql::visit::visit_mut(&mut query, &mut scopes).break_value().or(scopes.refusal).map_or(Ok(query), Err)
}

pub fn is_cast_to_reference(value: &Expr) -> bool {
    matches!(value, Expr::Cast { data_type, .. } if Kind::of(&type_name(data_type)).is_some())
}

impl VisitorMut for Scopes {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.enter_with(query);
        // For `ORDER BY`, which is not a part of the `SELECT`.
        let sources = query.body.as_select().map(|select| self.sources(select));
        self.from_lists.push(sources.unwrap_or_default());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.from_lists.pop();
        self.with_queries.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        self.enter_select(select);
        select.projection.iter_mut().for_each(|item| self.keep_name(item));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.from_lists.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, StringConcat};
        flow(match expression {
            Expr::Cast { expr, data_type, .. } if is_text(data_type) => self.convert(expr, Form::Name),
            Expr::Cast { expr, data_type, .. } if is_whole_number(data_type) => self.convert(expr, Form::Number),
            Expr::BinaryOp { left, op: StringConcat, right } => {
                self.name_unless_vector(left).and_then(|()| self.name_unless_vector(right))
            }
            // Subscripts are moved only for a vector that is known by its name.
            Expr::CompoundFieldAccess { root, .. } if self.is_vector(root) && !is_vector(root) => {
                Err(Error::unsupported("this subscript of an array that starts at 0"))
            }
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => self.compare(vec![left, right]),
            Expr::InList { expr, list, .. } => self.compare(list.iter_mut().chain([&mut **expr]).collect()),
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => match &mut **right {
                Expr::Array(array) => self.compare(array.elem.iter_mut().chain([&mut **left]).collect()),
                array if self.reference(array).is_some_and(|it| it.is_array) => {
                    self.convert(array, Form::Number).and_then(|()| self.convert(left, Form::Number))
                }
                _ => Ok(()),
            },
            Expr::InSubquery { expr, subquery, .. } => {
                self.convert(expr, Form::Number).and_then(|()| self.convert_query(subquery, Form::Number))
            }
            _ if function_name(expression).is_some_and(|name| name == "array_to_string") => {
                arguments(expression).into_iter().try_for_each(|argument| self.name_unless_vector(argument))
            }
            _ if function_name(expression).is_some_and(|name| PRINTERS.contains(&&*name)) => {
                arguments(expression).into_iter().try_for_each(|argument| self.convert(argument, Form::Name))
            }
            _ if function_name(expression).is_some_and(|name| ARRAY_MAKERS.contains(&&*name)) => {
                let has_reference = arguments(expression).into_iter().any(|it| self.reference(it).is_some());
                if has_reference { Err(unsupported_array()) } else { Ok(()) }
            }
            _ => Ok(()),
        })
    }
}

impl Scopes {
    fn enter_with(&mut self, query: &Query) {
        let level = self.with_queries.len();
        self.with_queries.push(Vec::new());
        for with in query.with.iter().flat_map(|with| &with.cte_tables) {
            let source = self.outputs_of_query(&with.query).called(Some(&with.alias));
            self.with_queries[level].push(source);
        }
    }

    fn enter_select(&mut self, select: &Select) {
        let sources = self.sources(select);
        self.from_lists.push(sources);
    }

    fn sources(&mut self, select: &Select) -> Vec<Source> {
        let level = self.from_lists.len();
        self.from_lists.push(Vec::new());
        select.from.iter().for_each(|tables| self.add_sources(tables, level));
        self.from_lists.remove(level)
    }

    fn add_sources(&mut self, tables: &ast::TableWithJoins, level: usize) {
        for table in [&tables.relation].into_iter().chain(tables.joins.iter().map(|join| &join.relation)) {
            let source = match table {
                TableFactor::Derived { subquery, alias, .. } => self.outputs_of_query(subquery).called(alias.as_ref()),
                TableFactor::Table { name, alias, .. } => {
                    let mut parts = parts(name);
                    let schema = self.tables.get(&parts);
                    let name = parts.pop();
                    let with = self.with_queries.iter().flatten().rfind(|with| parts.is_empty() && with.name == name);
                    let fields = schema.iter().flat_map(|schema| schema.fields());
                    let columns =
                        Vec::from_iter(fields.map(|field| (field.name().clone(), Reference::to_vector(field))));
                    let is_complete = columns.iter().any(|(_, vector)| vector.is_some());
                    let table = Source { name, columns, is_complete, lists_all: schema.is_some() };
                    with.cloned().unwrap_or(table).called(alias.as_ref())
                }
                TableFactor::UNNEST { array_exprs, alias, .. } => {
                    let mut items = |array| ("unnest".to_owned(), self.reference(array).and_then(Reference::item));
                    let columns = Vec::from_iter(array_exprs.iter().map(&mut items));
                    let is_followed = columns.iter().any(|(_, reference)| reference.is_some());
                    Source { name: None, columns, is_complete: is_followed, lists_all: false }.called(alias.as_ref())
                }
                TableFactor::NestedJoin { table_with_joins, alias: None } => {
                    self.add_sources(table_with_joins, level);
                    continue;
                }
                _ => Source::default(),
            };
            self.from_lists[level].push(source);
        }
    }

    fn outputs_of_query(&mut self, query: &Query) -> Source {
        self.enter_with(query);
        let outputs = self.outputs(&query.body);
        self.with_queries.pop();
        outputs
    }

    fn outputs(&mut self, body: &SetExpr) -> Source {
        budget::step();
        match body {
            _ if self.refusal.is_some() => Source::default(),
            SetExpr::Query(query) => self.outputs_of_query(query),
            SetExpr::SetOperation { left, right, .. } => {
                let (mut left, right) = (self.outputs(left), self.outputs(right));
                if left.is_complete && right.is_complete {
                    for ((_, reference), (_, other)) in left.columns.iter_mut().zip(right.columns) {
                        if reference.zip(other).is_some_and(|(own, other)| own.form != other.form) {
                            let refusal = Error::unsupported("this set operation over a regclass or a regtype");
                            self.refusal = Some(refusal.with_hint("Cast it to text."));
                        }
                        *reference = reference.or(other);
                    }
                }
                left
            }
            SetExpr::Values(values) => {
                let mut columns = Vec::new();
                for (index, value) in values.rows.iter().flat_map(|row| row.iter().enumerate()) {
                    columns.extend((index == columns.len()).then(|| (format!("column{}", index + 1), None)));
                    columns[index].1 = columns[index].1.or_else(|| self.reference(value));
                }
                Source { name: None, columns, is_complete: true, lists_all: true }
            }
            SetExpr::Select(select) => {
                self.enter_select(select);
                let mut outputs = Source { is_complete: true, lists_all: true, ..Source::default() };
                for item in &select.projection {
                    budget::step();
                    if outputs.columns.len() > MAX_COLUMNS {
                        self.refusal = Some(Error::too_complex());
                        break;
                    }
                    match item {
                        SelectItem::UnnamedExpr(expr) => {
                            outputs.columns.push((column_name(expr), self.reference(expr)))
                        }
                        SelectItem::ExprWithAlias { expr, alias } => {
                            outputs.columns.push((identifier(alias), self.reference(expr)));
                        }
                        star => {
                            for source in self.starred(star) {
                                budget::step();
                                outputs.columns.extend_from_slice(&source.columns);
                                outputs.lists_all &= source.lists_all;
                                outputs.is_complete &= source.is_complete && !merges_columns(select);
                            }
                        }
                    }
                }
                self.from_lists.pop();
                outputs
            }
            _ => Source::default(),
        }
    }

    /// What a `*` or a `t.*` of the innermost `SELECT` stands for.
    fn starred(&self, star: &SelectItem) -> Vec<&Source> {
        let is_meant = |source: &&Source| match star {
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                parts(name).pop() == source.name
            }
            _ => matches!(star, SelectItem::Wildcard(_)),
        };
        self.from_lists.last().into_iter().flatten().filter(is_meant).collect()
    }

    fn column(&self, table: Option<&Ident>, name: &Ident) -> Option<Reference> {
        let (table, name) = (table.map(identifier), identifier(name));
        for sources in self.from_lists.iter().rev() {
            budget::step();
            let mut sources = sources.iter().filter(|source| table.is_none() || source.name == table);
            let found = sources.clone().flat_map(|source| &source.columns).find(|(column, _)| *column == name);
            if found.is_some() || sources.any(|source| table.is_some() || !source.lists_all) {
                return found?.1;
            }
        }
        None
    }

    fn reference(&mut self, value: &Expr) -> Option<Reference> {
        let (type_name, form) = match value {
            Expr::Nested(inner) => return self.reference(inner),
            Expr::Identifier(name) => return self.column(None, name),
            Expr::CompoundIdentifier(words) => return self.column(words.iter().nth_back(1), words.last()?),
            Expr::Subquery(query) => return self.outputs_of_query(query).columns.first()?.1,
            Expr::Cast { expr, data_type, .. } => {
                (type_name(data_type), if is_name(expr) { Form::Number } else { Form::Name })
            }
            Expr::Case { conditions, else_result, .. } => {
                let mut results = conditions.iter().map(|arm| &arm.result).chain(else_result.as_deref());
                return results.find_map(|result| self.reference(result));
            }
            Expr::Array(array) => {
                return array.elem.iter().find_map(|item| self.reference(item)).map(|it| it.in_array(true));
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                let [ast::AccessExpr::Subscript(subscript)] = &access_chain[..] else { return None };
                return Some(self.reference(root)?.item()?.in_array(matches!(subscript, ast::Subscript::Slice { .. })));
            }
            Expr::Function(call) if PASSERS.contains(&&*function_name(value)?) => {
                let ast::FunctionArguments::List(list) = &call.args else { return None };
                let first = list.args.iter().find_map(|argument| match argument {
                    ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => self.reference(argument),
                    _ => None,
                })?;
                return Some(match &*function_name(value)? {
                    "array_agg" => first.in_array(true),
                    "unnest" => first.item()?,
                    _ => first,
                });
            }
            _ => (function_name(value)?.strip_prefix("to_")?.to_owned(), Form::Number),
        };
        Some(Reference { kind: Kind::of(&type_name)?, form, is_array: false })
    }

    fn is_vector(&mut self, value: &Expr) -> bool {
        self.reference(value).is_some_and(|it| it.kind == Kind::Vector && !it.is_array)
    }

    /// For an operand that may be an array.
    fn name_unless_vector(&mut self, value: &mut Expr) -> Result<()> {
        if self.is_vector(value) { Ok(()) } else { self.convert(value, Form::Name) }
    }

    /// Puts `value` into `form`, if it is a reference.
    fn convert(&mut self, value: &mut Expr, form: Form) -> Result<()> {
        let Some(reference) = self.reference(value) else { return Ok(()) };
        let is_gathered = function_name(value).is_some_and(|name| name == "array_agg");
        match value {
            Expr::Array(array) if array.elem.iter().any(|item| self.reference(item).is_some_and(|it| it.is_array)) => {
                Err(unsupported_array())
            }
            Expr::Array(array) => array.elem.iter_mut().try_for_each(|item| self.convert(item, form)),
            _ if reference.form == form => Ok(()),
            Expr::Nested(inner) if reference.is_array => self.convert(inner, form),
            Expr::Subquery(query) if reference.is_array => self.convert_query(query, form),
            _ if is_gathered => arguments(value).into_iter().try_for_each(|item| self.convert(item, form)),
            _ => reference.converted(value, form).map(|converted| *value = converted),
        }
    }

    /// Makes numbers of all `operands`, if one is a reference. A quoted text beside a reference is a name.
    fn compare(&mut self, operands: Vec<&mut Expr>) -> Result<()> {
        let references = Vec::from_iter(operands.iter().map(|operand| self.reference(operand)));
        let Some(&first) = references.iter().flatten().next() else { return Ok(()) };
        let as_name = |(operand, reference): (&&mut Expr, Option<Reference>)| match operand {
            Expr::Value(_) if is_name(operand) => Some(first),
            _ => reference.filter(|reference| reference.form == Form::Name),
        };
        let names = Vec::from_iter(operands.iter().zip(references).map(as_name));
        for (operand, name) in operands.into_iter().zip(names) {
            if let Some(name) = name {
                *operand = name.converted(operand, Form::Number)?;
            }
        }
        Ok(())
    }

    /// Puts the outputs that are references into `form`.
    fn convert_query(&mut self, query: &mut Query, form: Form) -> Result<()> {
        self.enter_with(query);
        self.convert_outputs(&mut query.body, form)?;
        self.with_queries.pop();
        Ok(())
    }

    fn convert_outputs(&mut self, body: &mut SetExpr, form: Form) -> Result<()> {
        let select = match body {
            SetExpr::SetOperation { left, right, .. } => {
                return self.convert_outputs(left, form).and_then(|()| self.convert_outputs(right, form));
            }
            SetExpr::Query(query) => return self.convert_query(query, form),
            SetExpr::Values(values) => {
                return values.rows.iter_mut().flat_map(|row| row.iter_mut()).try_for_each(|it| self.convert(it, form));
            }
            SetExpr::Select(select) => select,
            _ => return Ok(()),
        };
        self.enter_select(select);
        let mut items = Vec::new();
        for item in &select.projection {
            items.extend(self.spelled_out(item, select, form)?);
            if items.len() > MAX_COLUMNS {
                return Err(Error::too_complex());
            }
        }
        select.projection = items;
        for item in &mut select.projection {
            self.keep_name(item);
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
                self.convert(expr, form)?;
            }
        }
        self.from_lists.pop();
        Ok(())
    }

    /// Gives an output that may be converted the name that it has now.
    fn keep_name(&mut self, item: &mut SelectItem) {
        if let SelectItem::UnnamedExpr(expr) = item
            && self.reference(without_casts(expr)).is_some()
        {
            *item = SelectItem::ExprWithAlias { alias: quoted(&column_name(expr)), expr: expr.clone() };
        }
    }

    /// `item`, or its columns if it is a `*` that covers a reference which is not in `form`.
    fn spelled_out(&self, item: &SelectItem, select: &Select, form: Form) -> Result<Vec<SelectItem>> {
        let needs_it = |source: &Source| source.columns.iter().any(|(_, it)| it.is_some_and(|it| it.form != form));
        let sources = self.starred(item);
        if !sources.iter().any(|source| needs_it(source)) {
            return Ok(vec![item.clone()]);
        }
        let refusal = || Error::unsupported("this * over a regclass or a regtype").with_hint("Name the columns.");
        let is_merged = matches!(item, SelectItem::Wildcard(_)) && merges_columns(select);
        let mut items = Vec::new();
        for source in sources {
            let table = source.name.as_deref().map(quoted);
            if is_merged || !source.is_complete && needs_it(source) {
                return Err(refusal());
            } else if source.is_complete {
                items.extend(source.columns.iter().map(|(name, _)| match &table {
                    Some(table) => SelectItem::UnnamedExpr(Expr::CompoundIdentifier(vec![table.clone(), quoted(name)])),
                    None => SelectItem::UnnamedExpr(Expr::Identifier(quoted(name))),
                }));
            } else {
                let table = SelectItemQualifiedWildcardKind::ObjectName(vec![table.ok_or_else(refusal)?].into());
                items.push(SelectItem::QualifiedWildcard(table, ast::WildcardAdditionalOptions::default()));
            }
        }
        Ok(items)
    }
}

fn unsupported_array() -> Error {
    Error::unsupported("this use of an array of regclass or regtype").with_hint("Cast its items to text or to oid.")
}

impl Reference {
    fn to_vector(column: &FieldRef) -> Option<Self> {
        let is_vector = column.data_type().is_nested() && VECTORS.contains(&column.name().as_str());
        is_vector.then_some(Self { kind: Kind::Vector, form: Form::Number, is_array: false })
    }

    /// An item of this array. That of a vector is a plain number.
    fn item(self) -> Option<Self> {
        (self.is_array || self.kind != Kind::Vector).then(|| self.in_array(false))
    }

    fn in_array(self, is_array: bool) -> Self {
        Self { is_array, ..self }
    }

    fn converted(self, value: &Expr, form: Form) -> Result<Expr> {
        if self.is_array {
            return Err(unsupported_array());
        }
        let template = match (self.kind, form) {
            (Kind::Class, Form::Name) => "regclass_name($1)",
            (Kind::Class, Form::Number) => "regclass_oid($1)",
            (Kind::Type, Form::Name) => "format_type(regtype_oid($1), NULL)",
            (Kind::Type, Form::Number) => "regtype_oid($1)",
            (Kind::Namespace, Form::Name) => "regnamespace_name($1)",
            (Kind::Namespace, Form::Number) => "regnamespace_oid($1)",
            (Kind::Vector, Form::Name) => "vector_text($1)",
            (Kind::Vector, Form::Number) => "CAST(string_to_array($1, ' ') AS INT[])",
        };
        fill(template, &[value])
    }
}

impl Source {
    fn called(mut self, alias: Option<&ast::TableAlias>) -> Self {
        let Some(alias) = alias else { return self };
        for ((name, _), renamed) in self.columns.iter_mut().zip(&alias.columns).filter(|_| self.is_complete) {
            *name = identifier(&renamed.name);
        }
        self.lists_all &= self.is_complete || alias.columns.is_empty();
        Self { name: Some(identifier(&alias.name)), ..self }
    }
}

/// Whether a `USING` or a `NATURAL` may make one column of two.
fn merges_columns(select: &Select) -> bool {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    fn merges(tables: &ast::TableWithJoins) -> bool {
        let nests = |table: &TableFactor| match table {
            TableFactor::NestedJoin { table_with_joins, .. } => merges(table_with_joins),
            _ => false,
        };
        nests(&tables.relation)
            || tables.joins.iter().any(|join| match &join.join_operator {
                Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on)
                    if !matches!(on, JoinConstraint::On(_)) =>
                {
                    true
                }
                _ => nests(&join.relation),
            })
    }
    select.from.iter().any(merges)
}

fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

fn is_text(data_type: &ast::DataType) -> bool {
    ["text", "name", "varchar", "character varying"].iter().any(|text| type_name(data_type).starts_with(text))
}

fn is_whole_number(data_type: &ast::DataType) -> bool {
    ["oid", "int", "integer", "int4", "int8", "bigint"].contains(&&*type_name(data_type))
}

fn without_casts(value: &Expr) -> &Expr {
    match value {
        Expr::Cast { expr, data_type, .. } if is_text(data_type) || is_whole_number(data_type) => without_casts(expr),
        _ => value,
    }
}

fn arguments(call: &mut Expr) -> Vec<&mut Expr> {
    let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = call else {
        return Vec::new();
    };
    let positional = list.args.iter_mut().filter_map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Some(argument),
        _ => None,
    });
    positional.collect()
}
