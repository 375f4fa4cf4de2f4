//! `GROUP BY`. Several grouping sets are a union of one `Reduce` for each, with NULL for the keys that it lacks.

use std::ops::ControlFlow;

use repr::SqlType;

use super::function::arguments;
use super::scope::Grouping;
use super::select::without_parentheses;
use super::subquery::Subquery;
use super::{Binder, check_size, refuse};
use crate::logical_plan::{Aggregate, Aggregator, Branch, Origin, Tree};
use crate::scalar::{Column, Columns, Op, Scalar, build};
use crate::statement::identifier;
use crate::{Error, Kind, Result, SqlState, ast};

const MAX_SETS: usize = 64;

/// The keys of each grouping set. There is at least one set.
pub type Sets = Vec<Vec<Scalar>>;

impl Binder<'_> {
    /// `None` if there is no `GROUP BY`. `written` has the expression of each output that does not come from a `*`.
    pub(super) fn grouping_sets(
        &mut self,
        group_by: &ast::GroupByExpr,
        outputs: &[(String, Scalar)],
        written: &[Option<&ast::Expr>],
    ) -> Result<Option<Sets>> {
        let listed = match group_by {
            ast::GroupByExpr::Expressions(listed, modifiers) if modifiers.is_empty() => listed,
            other => return Err(Error::unsupported(other)),
        };
        let mut sets = vec![Vec::new()];
        let mut spellings = Vec::new();
        let mut bind_key = |key: &ast::Expr| {
            let bound = self.group_key(key, outputs)?.unmarked().clone();
            self.check_equality(&bound)?;
            if self.scope().has_sets {
                let output = self.output_named_by(key, outputs)?;
                let spelled = spelling(output.map_or(Some(key), |output| written[output]));
                // A key that names no output stands for the first that equals it.
                let output = output.or_else(|| outputs.iter().position(|(_, scalar)| *scalar.unmarked() == bound));
                spellings.push((bound.clone(), (spelled, output)));
            }
            Ok(bound)
        };
        for item in listed {
            let mut bind = |lists: &[Vec<ast::Expr>]| -> Result<Sets> {
                lists.iter().map(|list| list.iter().map(&mut bind_key).collect()).collect()
            };
            let choices = match without_parentheses(item) {
                ast::Expr::GroupingSets(lists) => bind(lists)?,
                ast::Expr::Rollup(lists) => {
                    bind(lists).map(|all| Vec::from_iter((0..=all.len()).map(|n| all[..n].concat())))?
                }
                ast::Expr::Cube(lists) => bind(lists)?
                    .iter()
                    .try_fold(vec![Vec::new()], |so_far, list| product(&so_far, &[list.clone(), Vec::new()]))?,
                ast::Expr::Tuple(keys) => bind(std::slice::from_ref(keys))?,
                key => vec![vec![bind_key(key)?]],
            };
            sets = product(&sets, &choices)?;
        }
        // Keys are found by what they compute, so `a` and `+a` would be one, and never NULL apart. So would two
        // outputs of one expression.
        let is_respelled = |(key, spelled): &(Scalar, _)| {
            spellings.iter().find(|(other, _)| other == key).is_some_and(|(_, first)| first != spelled)
        };
        let are_alike = sets.len() > 1 && spellings.iter().any(is_respelled);
        refuse(&[(are_alike, "among grouping sets, a key that is written in two ways")])?;
        Ok((!listed.is_empty()).then_some(sets))
    }

    /// The position of the output that a valid `key` stands for, if it is an output's name or number.
    fn output_named_by(&mut self, key: &ast::Expr, outputs: &[(String, Scalar)]) -> Result<Option<usize>> {
        Ok(match without_parentheses(key) {
            ast::Expr::Identifier(name) if self.scope().find(None, &identifier(name))?.is_none() => {
                outputs.iter().position(|(output, _)| *output == identifier(name))
            }
            number @ ast::Expr::Value(_) => number.to_string().parse().ok().and_then(|n: usize| n.checked_sub(1)),
            _ => None,
        })
    }

    /// A name means a column of the input before one of the output, and a number means one of the output.
    fn group_key(&mut self, key: &ast::Expr, outputs: &[(String, Scalar)]) -> Result<Scalar> {
        let key = without_parentheses(key);
        let is_input =
            matches!(key, ast::Expr::Identifier(name) if self.scope().find(None, &identifier(name))?.is_some());
        if is_input { self.expr(key) } else { self.sort_key(key, outputs) }
    }

    /// `GROUPING(a, b)`, which has a bit set for each argument that the row's set lacks.
    pub(super) fn grouping_bits(&mut self, args: &[ast::FunctionArg]) -> Result<Scalar> {
        let args = arguments(args)?.into_iter().map(|arg| Ok(self.decided(arg)?.unmarked().clone()));
        let args = args.collect::<Result<Vec<_>>>()?;
        let column = self.ids.column("grouping", SqlType::Int32);
        let grouping = self.scope().grouping.as_mut().filter(|_| args.len() < 32);
        let grouping = grouping.ok_or_else(|| Error::new(SqlState::GROUPING_ERROR, "GROUPING is not allowed here"))?;
        let known = grouping.bits.iter().find(|(_, other)| *other == args).map(|(known, _)| known.scalar());
        grouping.bits.extend(known.is_none().then(|| (column.clone(), args)));
        Ok(known.unwrap_or_else(|| column.scalar()))
    }

    /// Forms the groups, and says the `scalars` and `subqueries` that come after them in terms of their keys.
    pub(super) fn group<'s>(
        &mut self,
        rows: Tree,
        sets: &Sets,
        mut grouping: Grouping,
        scalars: impl Iterator<Item = &'s mut Scalar>,
        subqueries: &mut Vec<Subquery>,
    ) -> Result<Tree> {
        let mut below = std::mem::take(&mut grouping.subqueries);
        below.append(&mut self.scope().subqueries);
        below.extend(subqueries.extract_if(.., |each| sets.iter().flatten().any(|key| each.is_used_by(key))));
        let renaming = self.repeated_from(&Vec::from_iter(sets.iter().flatten()), subqueries);
        let renamed = |scalar: &Scalar| if renaming.is_empty() { scalar.clone() } else { scalar.substitute(&renaming) };
        grouping.bits.iter_mut().flat_map(|(_, args)| args).for_each(|arg| *arg = renamed(arg));
        let aggregates = grouping.aggregates.iter().map(|(column, _)| column.clone()).collect();
        if below.iter().any(|subquery| !subquery.rows.tree.free_columns().is_disjoint(&aggregates)) {
            return Err(Error::new(SqlState::GROUPING_ERROR, "aggregates are not allowed in GROUP BY"));
        }
        let input = self.attach(rows, below)?;
        let ungrouped = input.columns();
        let keys = self.define_keys(sets, &ungrouped)?;
        let grouped = |scalar: &Scalar| in_terms_of(&keys, sets.len() == 1, &renamed(scalar));
        let mut used = Columns::new();
        for scalar in scalars {
            *scalar = grouped(scalar);
            used.extend(scalar.columns());
        }
        for subquery in subqueries {
            subquery.rows.tree.rewrite(&grouped);
            subquery.user = grouped(&subquery.user);
            used.extend(subquery.rows.tree.free_columns());
        }
        let groups = self.reduce_sets(input, sets, keys, grouping, &used)?;
        let Some(column) = (&(&used & &ungrouped) - &groups.columns()).pop_first() else { return Ok(groups) };
        let message =
            format!("column \"{column}\" must appear in the GROUP BY clause or be used in an aggregate function");
        Err(Error::new(SqlState::GROUPING_ERROR, message))
    }

    /// A column for each distinct key. With only one set, a key that is a column keeps it.
    fn define_keys(&mut self, sets: &Sets, available: &Columns) -> Result<Vec<(Column, Scalar)>> {
        let enclosing: Columns =
            self.scopes.iter().rev().skip(1).flat_map(|scope| &scope.names).map(|n| n.column.clone()).collect();
        let mut defined: Vec<(Column, Scalar)> = Vec::new();
        for key in sets.iter().flatten() {
            if !key.uses_only(&(available | &enclosing)) {
                return Err(Error::new(SqlState::GROUPING_ERROR, "aggregates and windows are not allowed in GROUP BY"));
            }
            if defined.iter().all(|(_, other)| other != key) {
                let own = key.as_column().filter(|column| available.contains(column) && sets.len() == 1).cloned();
                let column = own.unwrap_or_else(|| self.ids.column(&key.to_string(), key.data_type()));
                defined.push((column, key.clone()));
            }
        }
        Ok(defined)
    }

    /// Those of `used` that a primary key among `keys` determines are kept too.
    fn reduce_sets(
        &mut self,
        input: Tree,
        sets: &Sets,
        mut keys: Vec<(Column, Scalar)>,
        grouping: Grouping,
        used: &Columns,
    ) -> Result<Tree> {
        if grouping.bits.iter().flat_map(|(_, args)| args).any(|arg| keys.iter().all(|(_, key)| key != arg)) {
            return Err(Error::new(SqlState::GROUPING_ERROR, "arguments to GROUPING must be grouping expressions"));
        }
        let bits = |set: &[Scalar]| {
            let value = |args: &[Scalar]| args.iter().fold(0, |bits, arg| 2 * bits + i32::from(!set.contains(arg)));
            Vec::from_iter(grouping.bits.iter().map(|(column, args)| (column.clone(), build::literal(value(args)))))
        };
        if let [set] = &sets[..] {
            let mut determined = Columns::new();
            for (table, columns) in determined_by(&keys, &input) {
                let needed = &(&columns & used) & &input.columns();
                self.grouped_by_key.extend((!needed.is_empty()).then_some(table));
                determined.extend(needed);
            }
            keys.extend(determined.into_iter().map(|column| (column.clone(), column.scalar())));
            return Ok(self.reduce(input, keys, grouping.aggregates.clone()).map(bits(set)));
        }
        let columns = keys.iter().map(|(column, _)| column).chain(grouping.aggregates.iter().map(|(column, _)| column));
        let columns = Vec::from_iter(columns.chain(grouping.bits.iter().map(|(column, _)| column)).cloned());
        let mut branch = |set: &Vec<Scalar>| {
            let (present, absent): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(|(_, key)| set.contains(key));
            let nulls = absent.into_iter().map(|(column, key)| (column, build::null(&key.data_type())));
            let tree =
                self.reduce(input.clone(), present, grouping.aggregates.clone()).map(nulls.chain(bits(set)).collect());
            Branch { tree, columns: columns.clone() }
        };
        let tree = Tree::Union { branches: sets.iter().map(&mut branch).collect(), columns };
        check_size(&tree).map(|()| tree)
    }

    /// Groups by `keys`. Of values that are equal and yet differ, the same one is shown whatever order they come in.
    pub(super) fn reduce(
        &mut self,
        input: Tree,
        mut keys: Vec<(Column, Scalar)>,
        mut aggregates: Vec<(Column, Aggregate)>,
    ) -> Tree {
        let mut shown = Vec::new();
        for (column, key) in keys.iter_mut().filter(|(column, _)| column.data_type.has_spellings()) {
            let packed = build::packed(key.clone());
            let least = self.ids.column("least", packed.data_type());
            aggregates.push((least.clone(), Aggregate::of(Aggregator::Min, vec![packed])));
            let value = build::unpacked(least.scalar(), &column.data_type);
            *key = build::sortable(key.clone());
            shown.push((std::mem::replace(column, self.ids.column("key", key.data_type())), value));
        }
        input.reduce(keys, aggregates).map(shown)
    }
}

/// The form of a key, whatever its parentheses and however it names its columns. `None` is a column from a `*`.
fn spelling(key: Option<&ast::Expr>) -> String {
    let column = ast::Expr::Identifier("column".into());
    let mut key = key.unwrap_or(&column).clone();
    _ = crate::visit::visit_expressions_mut(&mut key, |part| {
        match part {
            ast::Expr::Nested(inner) => *part = std::mem::replace(inner, column.clone()),
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => part.clone_from(&column),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    key.to_string().to_lowercase()
}

/// `scalar`, with each key's column in the place of its expression. A literal stays one, as some arguments must.
///
/// Binding cancels two `NOT`s and merges nested `AND`s or `OR`s, so a key may no longer be one part of what held it.
/// It is found all the same if it is `in_every_set`, and so always equals its expression.
fn in_terms_of(keys: &[(Column, Scalar)], in_every_set: bool, scalar: &Scalar) -> Scalar {
    scalar.rewrite(&|part| {
        if let Some((column, _)) = keys.iter().find(|(_, key)| key == part && key.as_literal().is_none()) {
            return Some(column.scalar());
        }
        keys.iter().filter(|_| in_every_set).find_map(|(column, key)| match key.as_call()? {
            (Op::Not, [negated]) if negated == part => Some(build::not(column.scalar())),
            (op @ (Op::And | Op::Or), some) => {
                let (_, all) =
                    part.as_call().filter(|(own, all)| *own == op && some.iter().all(|one| all.contains(one)))?;
                let rest = all.iter().filter(|one| !some.contains(one)).cloned();
                let operands = [column.scalar()].into_iter().chain(rest).collect();
                Some(in_terms_of(keys, true, &build::call(op.clone(), operands, SqlType::Boolean)))
            }
            _ => None,
        })
    })
}

fn product(firsts: &[Vec<Scalar>], seconds: &[Vec<Scalar>]) -> Result<Sets> {
    let count = firsts.len() * seconds.len();
    refuse(&[(!(1..=MAX_SETS).contains(&count), &format!("grouping by more than {MAX_SETS} sets, or none,"))])?;
    Ok(firsts.iter().flat_map(|first| seconds.iter().map(move |second| [&first[..], second].concat())).collect())
}

/// Each table whose primary key is among `keys`, with its other columns.
fn determined_by(keys: &[(Column, Scalar)], input: &Tree) -> Vec<(repr::RelationId, Columns)> {
    let is_key = |column: &Column| keys.iter().any(|(key, _)| key == column);
    let tables = input.operators().into_iter().filter_map(|operator| match operator {
        Tree::Get { origin: Origin::Relation(table), columns }
            if table.kind == Kind::UpsertTable
                && table.layout.iter().flat_map(|layout| &layout.key).all(|&key| is_key(&columns[key])) =>
        {
            Some((table.id, columns.iter().filter(|column| !is_key(column)).cloned().collect()))
        }
        _ => None,
    });
    tables.collect()
}
