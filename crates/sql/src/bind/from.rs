//! The `FROM` clause: relations, subqueries, table functions, and the joins between them.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::logical_expr::Operator;

use super::call::function_name;
use super::function::arguments;
use super::scope::{Item, Name, Scope, find, name_all, no_column};
use super::{Binder, Bound, RowsCall, Site, check_size, column_name, last_name, refuse, refuse_foreign};
use crate::functions::Builtin;
use crate::logical_plan::{Barrier, JoinKind, Order, Origin, Tree, definitions};
use crate::scalar::{Column, Scalar, build};
use crate::statement::{parameter_index, parse_query, span_of};
use crate::{Error, Kind, Relation, Result, SqlState, ast};

/// Planning a join takes time that is cubic in its inputs.
const MAX_JOINED: usize = 64;

/// The rows of a `FROM` clause or of a part of one.
pub struct Source {
    pub tree: Tree,
    pub names: Vec<Name>,
    /// That of a subquery, as long as nothing is joined to it.
    pub order: Order,
}

impl Binder<'_> {
    pub(super) fn from(&mut self, from: &[ast::TableWithJoins]) -> Result<Source> {
        if from.iter().map(|item| 1 + item.joins.len()).sum::<usize>() > MAX_JOINED {
            return Err(Error::unsupported(format!("a join of more than {MAX_JOINED} tables")));
        }
        let mut items = from.iter();
        let Some(first) = items.next() else {
            return Ok(Source { tree: Tree::unit(), names: Vec::new(), order: Vec::new() });
        };
        let mut source = self.joined(first, &[])?;
        for item in items {
            let right = self.joined(item, &source.names)?;
            let tree = self.lateral_join(source.tree, JoinKind::Inner, right.tree, Vec::new())?;
            source = Source { tree, names: both(source.names, right.names)?, order: Vec::new() };
        }
        Ok(source)
    }

    /// `before` are the names to its left, which only `LATERAL` sees.
    fn joined(&mut self, item: &ast::TableWithJoins, before: &[Name]) -> Result<Source> {
        use ast::JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        let ast::TableWithJoins { relation, joins } = item;
        let Source { mut tree, mut names, order } = self.factor(relation, before)?;
        // The parser has no place for the word ASOF, and is given it as GLOBAL.
        for join @ &ast::Join { ref relation, global: is_as_of, ref join_operator } in joins {
            let Source { tree: mut right, names: right_names, order: _ } =
                self.factor(relation, &[before, &names].concat())?;
            let (kind, constraint) = match join_operator {
                Join(on) | Inner(on) | CrossJoin(on) => (JoinKind::Inner, on),
                Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) => (JoinKind::Left, on),
                FullOuter(on) => (JoinKind::Full, on),
                _ => return Err(Error::unsupported(join.to_string().trim())),
            };
            if *constraint == ast::JoinConstraint::None && !matches!(join_operator, CrossJoin(_)) {
                return Err(super::syntax("syntax error: JOIN needs ON or USING"));
            }
            let swapped = matches!(join_operator, Right(_) | RightOuter(_));
            if swapped || kind == JoinKind::Full {
                refuse(&[(is_as_of, "an ASOF RIGHT or FULL join")])?;
                refuse(&[(!right.free_columns().is_disjoint(&tree.columns()), "LATERAL in a RIGHT or FULL join")])?;
            }
            if swapped {
                std::mem::swap(&mut tree, &mut right);
            }
            if kind != JoinKind::Inner {
                self.whole_rows.note_padded(&right);
            }
            if kind == JoinKind::Full {
                self.whole_rows.note_padded(&tree);
            }
            (tree, names) = match constraint {
                ast::JoinConstraint::On(on) => {
                    let names = both(names, right_names)?;
                    (
                        self.within(Scope::of(names.clone()), |binder| {
                            binder.join_on(tree, (kind, is_as_of), right, on)
                        })?,
                        names,
                    )
                }
                _ => {
                    let shared = shared_names(constraint, &names, &right_names)?;
                    self.join_using((tree, names), (kind, is_as_of), swapped, (right, right_names), &shared)?
                }
            };
        }
        Ok(Source { tree, names, order: if joins.is_empty() { order } else { Vec::new() } })
    }

    fn join_on(
        &mut self,
        mut left: Tree,
        (kind, is_as_of): (JoinKind, bool),
        mut right: Tree,
        on: &ast::Expr,
    ) -> Result<Tree> {
        if is_as_of {
            let condition = self.condition(on)?;
            refuse(&[(!self.scope().subqueries.is_empty(), "a subquery in the condition of an ASOF join")])?;
            return self.as_of_join(left, kind, right, vec![condition]);
        }
        if kind == JoinKind::Inner {
            let product = self.lateral_join(left, kind, right, Vec::new())?;
            return self.filter(product, Some(on));
        }
        let condition = self.condition(on)?;
        for subquery in std::mem::take(&mut self.scope().subqueries) {
            let free = subquery.rows.tree.free_columns();
            match (free.is_disjoint(&left.columns()), free.is_disjoint(&right.columns())) {
                (true, _) => right = self.attach(right, vec![subquery])?,
                (_, true) => left = self.attach(left, vec![subquery])?,
                _ if kind == JoinKind::Left => right = self.attach_beside(right, &left.columns(), vec![subquery])?,
                _ => return Err(Error::unsupported("a subquery that refers to both sides of a FULL join")),
            }
        }
        self.lateral_join(left, kind, right, vec![condition])
    }

    /// The names are as written, while the trees of a `RIGHT` join are already `swapped`.
    fn join_using(
        &mut self,
        (left, mut left_names): (Tree, Vec<Name>),
        (kind, is_as_of): (JoinKind, bool),
        swapped: bool,
        (right, mut right_names): (Tree, Vec<Name>),
        shared: &[String],
    ) -> Result<(Tree, Vec<Name>)> {
        let available = &left.columns() | &right.columns();
        let (mut on, mut computed, mut names) = (Vec::new(), Vec::new(), Vec::new());
        for name in shared {
            let mut pair = Vec::new();
            for side in [&mut left_names, &mut right_names] {
                pair.push(find(side, None, name)?.ok_or_else(|| no_column(name))?.scalar());
                side.iter_mut().filter(|each| each.name == *name).for_each(|each| each.merged = true);
            }
            let operator = if is_as_of && Some(name) == shared.last() { Operator::GtEq } else { Operator::Eq };
            on.push(self.compare(pair[0].clone(), operator, pair[1].clone())?);
            let pair = self.unify("USING", pair)?;
            let value = match kind {
                JoinKind::Full => {
                    self.marked(build::coalesce(pair[0].clone(), pair[1].clone()), self.text_type(&pair[0]))
                }
                _ => pair[usize::from(swapped)].clone(),
            };
            let column = self.column_for(value, name, &available, &mut computed);
            names.push(Name { table: None, name: name.clone(), column, merged: false, item: None });
        }
        names.extend(both(left_names, right_names)?);
        let join = if is_as_of { Self::as_of_join } else { Self::lateral_join };
        Ok((join(self, left, kind, right, on)?.map(computed), names))
    }

    fn lateral_join(&mut self, left: Tree, kind: JoinKind, mut right: Tree, on: Vec<Scalar>) -> Result<Tree> {
        if right.free_columns().is_disjoint(&left.columns()) {
            return Ok(left.join(kind, right, on));
        }
        let is_for_each_row = kind == JoinKind::Inner && right.only_unnests();
        let left = if is_for_each_row { left } else { left.told_apart_for([&mut right], &mut self.ids) };
        let joined = self.dependent(&left).join(left.clone(), kind, right, on);
        check_size(&joined).map(|()| joined)
    }

    fn factor(&mut self, factor: &ast::TableFactor, before: &[Name]) -> Result<Source> {
        use ast::TableFactor::{Derived, Function, NestedJoin, UNNEST};
        let is_numbered = matches!(factor, ast::TableFactor::Table { with_ordinality: true, .. });
        let (mut is_scalar, mut item) = (false, Item::Other);
        let mention = match factor {
            Function { name, args, alias, with_ordinality: false, .. } if !self.functions_named(name)?.is_empty() => {
                Some(Mention { name, alias, args: Some(args) })
            }
            _ => Mention::of(factor)?,
        };
        let is_users =
            matches!(mention, Some(Mention { name, args: Some(_), .. }) if !self.functions_named(name)?.is_empty());
        let (bound, table, alias) = match factor {
            _ if let Some(Mention { name, alias, args }) = mention => match args {
                None => {
                    let site = Site::From { name: span_of(name), has_alias: alias.is_some() };
                    let earlier = self.names.mentions.len();
                    let rows = self.named(name, site)?;
                    if let Some(found) = self.names.mentions.get(earlier).filter(|_| alias.is_none()) {
                        let (id, schema) = (found.input.id, found.input.written.schema.clone());
                        item = Item::Relation { id, schema, span: span_of(name) };
                    }
                    (rows, Some(last_name(name)), alias)
                }
                Some([]) if let Some(rows) = self.rows_of_environment(name)? => (rows, Some(last_name(name)), alias),
                Some(args) if !is_users && is_called_for_each_row(&function_name(name)?, args, is_numbered) => {
                    return self.rows_in_from(&function_name(name)?, &arguments(args)?, is_numbered, alias, before);
                }
                Some(args) if !is_numbered && (is_users || self.gives_one_value(&function_name(name)?)) => {
                    let args = arguments(args)?;
                    let call = select_call(name, &args)?;
                    let row = self.within(Scope::of(before.to_vec()), |binder| binder.query(&call))?;
                    is_scalar = true;
                    (named_after(row, &last_name(name), alias.as_ref()), Some(last_name(name)), alias)
                }
                Some(args) => {
                    refuse(&[(is_numbered, "WITH ORDINALITY here")])?;
                    let (span, name) = (span_of(name), function_name(name)?);
                    let table = super::table_function::name_of_rows(&name, args);
                    let call = RowsCall { function: name.clone(), span, table: alias.is_none().then(|| table.clone()) };
                    let mut bound =
                        self.within(Scope::of(before.to_vec()), |binder| binder.table_function(call, args))?;
                    // A one-off query gets a series in its order without a sort, which a long one could not afford.
                    if name == "generate_series" && self.session.is_some() {
                        bound.order.clear();
                    }
                    is_scalar = name == "generate_series";
                    (named_after(bound, &table, alias.as_ref()), Some(table), alias)
                }
            },
            UNNEST { alias, array_exprs, with_offset: false, with_offset_alias: None, with_ordinality } => {
                return self.rows_in_from("unnest", &Vec::from_iter(array_exprs), *with_ordinality, alias, before);
            }
            Function { lateral: _, name, args, with_ordinality, alias } => {
                return self.rows_in_from(&function_name(name)?, &arguments(args)?, *with_ordinality, alias, before);
            }
            Derived { lateral, subquery, alias, sample: None } => {
                let visible = Scope::of(if *lateral { before.to_vec() } else { Vec::new() });
                (self.within(visible, |binder| binder.query(subquery))?, None, alias)
            }
            NestedJoin { table_with_joins, alias } => {
                let source = self.nested(|binder| binder.joined(table_with_joins, before))?;
                if alias.is_none() {
                    return Ok(source);
                }
                let Source { tree, names, order } = source;
                let outputs = names.into_iter().filter(|name| !name.merged).map(|name| (name.name, name.column));
                (Bound { tree, outputs: outputs.collect(), order }, None, alias)
            }
            other => return Err(Error::unsupported(format!("FROM {other}"))),
        };
        bound.outputs.iter().for_each(|(_, column)| self.whole_rows.start_row(column, is_scalar));
        let mut names = name_all(table, alias.as_ref(), bound.outputs)?;
        names.iter_mut().for_each(|name| name.item = Some(item.clone()));
        Ok(Source { tree: bound.tree, names, order: bound.order })
    }

    fn gives_one_value(&self, function: &str) -> bool {
        Builtin::named(function).first().is_some_and(|it| !it.returns_rows())
            || self.environment().is_some_and(|known| known.functions.contains_key(function))
    }

    /// The `WITH` query or the relation called `name`.
    pub(super) fn named(&mut self, name: &ast::ObjectName, site: Site) -> Result<Bound> {
        if name.0.len() == 1
            && let Some(rows) = self.named_query(&last_name(name))?
        {
            return Ok(rows);
        }
        if let Some(rows) = self.rows_of_environment(name)? {
            self.catalog_tables.extend(rows.outputs.first().map(|(_, first)| (first.id, name.to_string())));
            self.vectors.own_columns.extend(rows.outputs.iter().map(|(_, column)| column.id));
            return Ok(rows);
        }
        self.relation_named(name, site.clone()).or_else(|missing| self.state_of_sequence(name, site).ok_or(missing))
    }

    pub fn relation(&mut self, relation: &Arc<Relation>) -> Result<Bound> {
        self.named.insert(relation.id);
        match relation.kind {
            Kind::Index { .. } => {
                Err(Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is an index", relation.name)))
            }
            Kind::Function => {
                Err(Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is a function", relation.name)))
            }
            Kind::View => {
                let bound = self.expand(relation)?;
                let Some(barrier) = self.barrier_for(relation) else {
                    self.unguarded.insert(relation.lineage);
                    return Ok(bound);
                };
                Ok(Bound { tree: bound.tree.behind(barrier), ..bound })
            }
            Kind::MaterializedView if self.catalog.awaits_commit(relation.id) && self.computes_unbuilt_views => {
                match relation.emission.as_ref().and_then(|emission| self.catalog.by_id(emission.closed)) {
                    // No window closes within a transaction.
                    Some(closed) => {
                        let rows = self.get(Origin::Relation(closed.clone()), &closed.schema);
                        relation.columns_among(closed, rows)
                    }
                    None => self.compute(relation),
                }
            }
            _ => {
                let schema = if self.is_for_arrow { relation.schema_for_arrow() } else { &relation.schema };
                Ok(self.get(Origin::Relation(relation.clone()), schema))
            }
        }
    }

    /// The one that `view` needs, if its reader may not see all that it is made from. A stored plan must not depend on grants,
    /// which change.
    fn barrier_for(&self, view: &Relation) -> Option<Barrier> {
        if self.session.is_none() {
            return self.has_barriers.then_some(Barrier::InMaterializedView);
        }
        let is_granted = || self.catalog.users().any(|user| user.reads_only_by_grant(view.lineage));
        (self.has_barriers || is_granted()).then_some(Barrier::InQuery)
    }

    /// A view's query, which sees nothing of the statement that names it.
    fn expand(&mut self, view: &Relation) -> Result<Bound> {
        let query = view.query()?.ok_or_else(|| Error::internal(&view.sql))?;
        let around = (std::mem::take(&mut self.scopes), std::mem::take(&mut self.with), self.named.clone());
        let zones = self.zones.clone();
        self.zones.of_literals = view.zone.clone();
        if view.kind == Kind::MaterializedView {
            self.zones.of_operations = view.zone.clone();
        }
        let edition = self.edition;
        self.edition = self.catalog.edition_of(view.id).map_or(edition, |own| own.min(edition));
        let own = super::resolve::Names { inputs: view.inputs.clone(), is_settled: true, ..Default::default() };
        let names = std::mem::replace(&mut self.names, own);
        let arguments = self.arguments.take();
        let bound = self.query(&query);
        (self.names, self.arguments) = (names, arguments);
        self.edition = edition;
        self.zones = zones;
        (self.scopes, self.with, self.named) = around;
        let mut bound = bound?;
        bound.outputs.iter_mut().zip(view.schema.fields()).for_each(|((name, _), field)| name.clone_from(field.name()));
        Ok(bound)
    }

    /// The rows that a materialized view would hold, where its query leaves a choice too. They have no order.
    pub(super) fn compute(&mut self, view: &Relation) -> Result<Bound> {
        let around = (self.session.take(), self.has_barriers);
        self.has_barriers |= self.catalog.has_barriers(view);
        let bound = self.expand(view);
        (self.session, self.has_barriers) = around;
        let Bound { mut tree, outputs, order: _ } = bound?;
        let values = Vec::from_iter(outputs.iter().map(|(_, column)| column.clone()));
        tree.choose_as_a_view(&values, &mut self.ids, &mut self.gate);
        // A view of this one breaks ties in the order of these columns.
        let columns = Vec::from_iter(values.iter().map(|value| self.ids.copy(value)));
        let tree = tree.map(definitions(&columns, &values));
        Ok(Bound { tree, outputs: outputs.into_iter().map(|(name, _)| name).zip(columns).collect(), order: Vec::new() })
    }

    pub(super) fn get(&mut self, origin: Origin, schema: &Schema) -> Bound {
        let fields = schema.fields().iter();
        let columns: Vec<Column> =
            fields.map(|field| self.ids.column(field.name(), repr::SqlType::of_field(field))).collect();
        let outputs = columns.iter().map(|column| (column.name.to_string(), column.clone())).collect();
        Bound { tree: Tree::Get { origin, columns }, outputs, order: Vec::new() }
    }
}

/// A relation's name in `FROM`, or a function's with its arguments.
pub struct Mention<'a> {
    pub name: &'a ast::ObjectName,
    pub alias: &'a Option<ast::TableAlias>,
    pub args: Option<&'a [ast::FunctionArg]>,
}

impl<'a> Mention<'a> {
    pub fn of(factor: &'a ast::TableFactor) -> Result<Option<Self>> {
        let ast::TableFactor::Table {
            name,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } = factor
        else {
            return Ok(None);
        };
        // The parser takes `ONLY t` for a table called "only", with an alias.
        let is_only =
            alias.as_ref().is_some_and(|alias| !alias.explicit) && name.to_string().eq_ignore_ascii_case("only");
        refuse(&[
            (*with_ordinality && args.is_none(), "WITH ORDINALITY after a relation"),
            (sample.is_some(), "TABLESAMPLE"),
            (is_only, "ONLY, in a view or after a comma,"),
        ])?;
        refuse_foreign(&[
            !with_hints.is_empty() || !partitions.is_empty() || !index_hints.is_empty(),
            version.is_some() || json_path.is_some(),
            args.as_ref().is_some_and(|ast::TableFunctionArgs { args: _, settings }| settings.is_some()),
        ])?;
        Ok(Some(Self { name, alias, args: args.as_ref().map(|list| &list.args[..]) }))
    }
}

/// `SELECT function(args)`. The parser reads the call, as some have a syntax of their own. `args` keep their places in the text.
fn select_call(function: &ast::ObjectName, args: &[&ast::Expr]) -> Result<Box<ast::Query>> {
    let blanks = Vec::from_iter((1..=args.len()).map(|number| format!("${number}")));
    let mut query = parse_query(&format!("SELECT {function}({})", blanks.join(", ")))?;
    // The name keeps its place in the statement's text.
    _ = crate::visit::visit_expressions_mut(&mut query, |part| {
        if let ast::Expr::Function(call) = part {
            call.name.clone_from(function);
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    _ = crate::visit::visit_expressions_mut(&mut query, |part| {
        if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(blank), .. }) = part
            && let Some(index) = parameter_index(blank)
        {
            *part = args[index].clone();
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    Ok(query)
}

/// A series of constants is a table, which may be far longer than what a call can give.
fn is_called_for_each_row(function: &str, args: &[ast::FunctionArg], is_numbered: bool) -> bool {
    Builtin::named(function).first().is_some_and(|it| it.returns_rows())
        && (function != "generate_series" || is_numbered || super::table_function::reads_rows(args))
}

/// A function's only column takes the name of its table.
fn named_after(mut bound: Bound, function: &str, alias: Option<&ast::TableAlias>) -> Bound {
    if let [(only, _)] = &mut bound.outputs[..] {
        *only = alias.map_or_else(|| function.to_owned(), |alias| crate::statement::identifier(&alias.name));
    }
    bound
}

fn shared_names(constraint: &ast::JoinConstraint, left: &[Name], right: &[Name]) -> Result<Vec<String>> {
    let visible =
        |names: &[Name]| Vec::from_iter(names.iter().filter(|name| !name.merged).map(|name| name.name.clone()));
    match constraint {
        ast::JoinConstraint::Using(names) => names.iter().map(column_name).collect(),
        ast::JoinConstraint::Natural => {
            Ok(visible(left).into_iter().filter(|name| visible(right).contains(name)).collect())
        }
        ast::JoinConstraint::None | ast::JoinConstraint::On(_) => Ok(Vec::new()),
    }
}

pub fn both(left: Vec<Name>, right: Vec<Name>) -> Result<Vec<Name>> {
    let tables =
        |names: &[Name]| std::collections::BTreeSet::from_iter(names.iter().filter_map(|name| name.table.clone()));
    match tables(&left).intersection(&tables(&right)).next() {
        Some(table) => {
            Err(Error::new(SqlState::new(b"42712"), format!("table name \"{table}\" is used more than once")))
        }
        None => Ok([left, right].concat()),
    }
}
