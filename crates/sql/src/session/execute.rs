//! Lowers a tree to a plan that DataFusion runs once.
//!
//! The tree is already optimised and typed, so the plan goes straight to DataFusion's physical planner. Filters that
//! sit on a relation go into its [`Scan`], and only the columns that are needed leave the workers.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use arrow::datatypes::DataType;
use dataflow::Ranking;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::{JoinConstraint, JoinType, NullEquality, UnnestOptions};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::{count::count_udaf, min_max, sum::sum_udaf};
use datafusion::functions_window::{rank, row_number};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction as WindowCall};
use datafusion::logical_expr::{self as logical, AggregateUDF, Expr, LogicalPlan, SortExpr, WindowFrame, lit};
use repr::SqlType;

use super::exact_sum;
use super::recursion::Levels;
use super::source::{Negative, Scanned};
use super::stage::{Delivery, Stage};
use super::summarize::{Grouping, Selection};
use crate::bind::Bound;
use crate::functions::Internal;
use crate::kernel::decimal::scale_of;
use crate::kernel::{Arithmetic, Function, Kernel, Room};
use crate::logical_plan::{
    self, Aggregate, Aggregator, Branch, Direction, Join, JoinKey, JoinKind, Order, Origin, Top, Tree,
};
use crate::logical_plan::{Counts, Ids, Recursion, Window, WindowFunction, with_used};
use crate::scalar::{Column, Columns, Scalar, batch_of, build, schema_of};
use crate::{Catalog, Error, Relation, Result, Scan, Source, SqlState, budget};

/// DataFusion takes up to exponential time to plan, and can't be interrupted. So it is given this many operators at a time.
const STAGE_OPERATORS: usize = 24;
/// It compares each constant column with each expression above it. So a wider operator ends its stage.
const STAGE_COLUMNS: usize = 128;

pub struct Executor<'a> {
    catalog: &'a Arc<Catalog>,
    state: &'a Arc<SessionState>,
    source: Option<Arc<dyn Source>>,
    ids: Ids,
    counts: Counts,
    /// Whether it is within an operator to which a view gives negative counts as they are. None is settled there.
    wants_signs: bool,
    /// See [`Bound::interleaves_calls`].
    interleaves_calls: bool,
}

impl<'a> Executor<'a> {
    pub fn new(
        catalog: &'a Arc<Catalog>,
        state: &'a Arc<SessionState>,
        source: Option<Arc<dyn Source>>,
        counts: Counts,
    ) -> Self {
        Self { catalog, state, source, ids: Ids::apart(), counts, wants_signs: false, interleaves_calls: false }
    }

    pub fn plan(&mut self, mut bound: Bound) -> Result<LogicalPlan> {
        bound.tree.seed_draws(RandomState::new().hash_one(()));
        self.interleaves_calls = bound.interleaves_calls();
        let columns = bound.columns();
        let rows = self.settled_in_order(&bound.tree, &columns.iter().cloned().collect(), &bound.order)?;
        let rows = if self.interleaves_calls { self.delivered(rows, Delivery::Gathered)? } else { rows };
        let rows = self.sort(rows, &bound.order, None)?;
        let outputs = Vec::from_iter(columns.iter().map(|column| (self.scratch(&column.data_type), column.expr())));
        self.project(rows, outputs)
    }

    /// One level of a `recursion`. Under `UNION ALL` a view carries negative counts from level to level.
    pub fn level(mut self, branch: Branch, recursion: &Recursion) -> Result<LogicalPlan> {
        self.wants_signs = recursion.identity.is_none();
        let outputs = branch.columns.into_iter().map(|column| (String::new(), column)).collect();
        self.plan(Bound { tree: branch.tree, outputs, order: Order::new() })
    }

    fn scratch(&mut self, data_type: &SqlType) -> Column {
        self.ids.column("", data_type.clone())
    }

    /// There is always a column, since not all of DataFusion's operators count rows that have none.
    fn project(&mut self, input: LogicalPlan, mut outputs: Vec<(Column, Expr)>) -> Result<LogicalPlan> {
        let is_wide = input.schema().fields().len() > STAGE_COLUMNS && !input.inputs().is_empty();
        let input = if is_wide { self.staged(input)? } else { input };
        if outputs.is_empty() {
            outputs.push((self.scratch(&SqlType::Boolean), lit(true)));
        }
        let exprs = outputs
            .into_iter()
            .map(|(column, expr)| if expr == column.expr() { expr } else { expr.alias(column.field_name()) });
        Ok(LogicalPlan::Projection(logical::Projection::try_new(exprs.collect(), Arc::new(input))?))
    }

    /// Keeps those of `needed` that `input` has or `computed` defines.
    fn keep(&mut self, input: LogicalPlan, needed: &Columns, computed: &[(Column, Scalar)]) -> Result<LogicalPlan> {
        let mut outputs = Vec::new();
        for column in needed {
            match computed.iter().find(|(defined, _)| defined == column) {
                Some((_, scalar)) => outputs.push((column.clone(), scalar.expr()?)),
                None if input.schema().has_column_with_unqualified_name(&column.field_name()) => {
                    outputs.push((column.clone(), column.expr()))
                }
                None => {}
            }
        }
        self.project(input, outputs)
    }

    /// The rows of `tree`, with exactly those of its columns that are `needed`.
    fn lower(&mut self, tree: &Tree, needed: &Columns) -> Result<LogicalPlan> {
        let rows = self.operator(tree, needed)?;
        budget::after_slow_step();
        budget::step();
        if operators_in(&rows) >= STAGE_OPERATORS { self.staged(rows) } else { Ok(rows) }
    }

    /// As [`Self::lower`], but a negative count cancels rows that are equal in the `needed` columns, as in a view.
    fn settled(&mut self, tree: &Tree, needed: &Columns) -> Result<LogicalPlan> {
        self.settled_in_order(tree, needed, &Order::new())
    }

    /// The same rows as [`Self::settled`], with the keys of `order` too. Of equal rows, the last are cancelled.
    fn settled_in_order(&mut self, tree: &Tree, shown: &Columns, order: &Order) -> Result<LogicalPlan> {
        let needed = &shown.iter().chain(order.iter().map(|(key, _)| key)).cloned().collect();
        if self.counts == Counts::Positive || self.wants_signs {
            return self.lower(tree, needed);
        }
        if needed != shown && tree.cancels_less_with(needed, shown) {
            let message = "a row's count is negative, which this query can't take into account while it sorts by a column \
                           that it does not show";
            let hint = "Show the column too. negative_rows() lists such rows. Insert them to cancel them.";
            return Err(Error::new(SqlState::DATA_EXCEPTION, message).with_hint(hint));
        }
        let (kept, mut tree) = (needed & &tree.columns(), tree.clone());
        let Some(weight) = tree.weigh(&mut self.ids, self.counts)? else { return self.lower(&tree, needed) };
        let (sum, count) = (self.scratch(&SqlType::Int64), self.scratch(&SqlType::Int64));
        let keys = Vec::from_iter(kept.iter().map(|column| (column.clone(), column.scalar())));
        let groups = tree.reduce(keys, vec![(sum.clone(), Aggregate::of(Aggregator::Sum, vec![weight]))]);
        let (groups, sum) = match needed == shown {
            true => (groups, sum.scalar()),
            false => self.first_among_equals(groups, sum.scalar(), &(shown & &kept), order)?,
        };
        let rows = self.lower(&groups, &with_used(&kept, [&sum]))?;
        let mut outputs = Vec::from_iter(kept.iter().map(|column| (column.clone(), column.expr())));
        outputs.push((count, build::coalesce(sum, build::literal(0_i64)).expr()?));
        let plan = self.project(rows, outputs)?;
        let rows = self.delivered(plan, Delivery::Repeated)?;
        self.keep(rows, needed, &[])
    }

    /// Shares out the total `count` of the rows that are equal in `shown` among the first of them, and gives each one's share.
    fn first_among_equals(
        &mut self,
        rows: Tree,
        count: Scalar,
        shown: &Columns,
        order: &Order,
    ) -> Result<(Tree, Scalar)> {
        let at_most = |value: Scalar, most: Scalar| {
            build::case([(build::test(value.clone(), logical::Operator::Lt, most.clone()), value)], most)
        };
        let minus = |left, right| build::arithmetic(left, Arithmetic::Subtract, right);
        let own = minus(count.clone(), at_most(count.clone(), build::literal(0_i64)))?;
        let mut summed = |input: Tree, value: Scalar, order: Order| {
            let (column, function) = (self.scratch(&SqlType::Int64), WindowFunction::Aggregate(Aggregator::Sum));
            let frame = WindowFrame::new((!order.is_empty()).then_some(true));
            let partition = Vec::from_iter(shown.iter().cloned());
            let window = Box::new(Window { function, args: vec![value], partition, order, ties: Vec::new(), frame });
            (column.scalar(), Tree::Window { input: Box::new(input), column, window })
        };
        let (total, rows) = summed(rows, count, Order::new());
        let (so_far, rows) =
            summed(rows, own.clone(), order.iter().filter(|(key, _)| !shown.contains(key)).cloned().collect());
        Ok((rows, at_most(own.clone(), minus(total, minus(so_far, own)?)?)))
    }

    fn operator(&mut self, tree: &Tree, needed: &Columns) -> Result<LogicalPlan> {
        let rows = match tree {
            Tree::Get { origin: Origin::Relation(relation) | Origin::Signed(relation), columns } => {
                self.scan(relation, columns, &[], needed)?
            }
            Tree::Get { origin: Origin::Unsigned(_), .. } => self.filter(tree, &[], needed)?,
            Tree::Get { origin: Origin::Foreign { provider, .. }, columns } => {
                let rows = table(provider.clone())?;
                let outputs =
                    columns.iter().cloned().zip(rows.schema().columns().into_iter().map(Expr::Column)).collect();
                self.project(rows, outputs)?
            }
            Tree::Get { origin: Origin::Working(_), .. } => return Err(Error::internal("a step has no working rows")),
            Tree::Recursive { columns, branches, recursion } => {
                let (catalog, state, source) = (self.catalog.clone(), self.state.clone(), self.source.clone());
                let (anchor, step, recursion) = (branches[0].clone(), branches[1].clone(), recursion.clone());
                let schema = schema_of(columns);
                let levels = Levels { catalog, state, source, counts: self.counts, schema, anchor, step, recursion };
                table(Arc::new(StreamingTable::try_new(levels.schema.clone(), vec![Arc::new(levels)])?))?
            }
            Tree::Rows { columns, rows } => {
                table(Arc::new(MemTable::try_new(schema_of(columns), vec![vec![batch_of(columns, rows)?]])?))?
            }
            // A column that only one branch of a CASE reads is computed within it, as in a view, and fails no other row.
            Tree::Map { input, computed }
                if let Tree::Map { input: below, computed: inner } = &**input
                    && computed.iter().any(|(column, scalar)| needed.contains(column) && scalar.has_branches())
                    && !inner.iter().any(|(_, scalar)| scalar.is_volatile()) =>
            {
                let definitions = inner.iter().cloned().collect();
                let merged = computed.iter().map(|(column, scalar)| (column.clone(), scalar.substitute(&definitions)));
                return self.operator(&Tree::clone(below).map(inner.iter().cloned().chain(merged).collect()), needed);
            }
            // A call has its effect though its value is not used. DataFusion prunes nothing within a stage.
            Tree::Map { computed, .. }
                if computed.iter().any(|(it, call)| call.has_effects() && !needed.contains(it)) =>
            {
                let calls = computed.iter().filter(|(_, scalar)| scalar.has_effects()).map(|(column, _)| column);
                let rows = self.lower(tree, &needed.iter().chain(calls).cloned().collect())?;
                self.staged(rows)?
            }
            Tree::Map { input, computed } => {
                let wanted = computed.iter().filter(|(column, _)| needed.contains(column)).map(|(_, scalar)| scalar);
                let mut rows = self.lower(input, &with_used(needed, wanted))?;
                if self.interleaves_calls && computed.iter().any(|(_, scalar)| scalar.has_effects()) {
                    rows = self.delivered(rows, Delivery::Singly)?;
                }
                return self.keep(rows, needed, computed);
            }
            Tree::Filter { input, predicates } => self.filter(input, predicates, needed)?,
            Tree::Unnest { input, lists, ordinal } => self.unnest(input, lists, ordinal, needed)?,
            Tree::Join(join) => self.join(join, needed)?,
            Tree::Reduce { input, keys, aggregates } => {
                // As in a view, an aggregate that is not needed has no say in which counts cancel.
                let wanted = Vec::from_iter(aggregates.iter().filter(|(column, _)| needed.contains(column)).cloned());
                let Self { catalog, counts, .. } = *self;
                let source = self.source.as_ref();
                let grouping =
                    Grouping { catalog, source, input, keys: keys.clone(), aggregates: wanted.clone(), counts };
                if let Some(reduced) = grouping.by_owners(&mut self.ids)? {
                    return self.lower(&reduced, needed);
                }
                let mut weighed = Tree::clone(input).reduce(keys.clone(), wanted.clone());
                return match weighed.weigh_groups(&mut self.ids, self.counts)? {
                    true => self.lower(&weighed, needed),
                    false => match input.reduced_by_value(keys, &wanted, &mut self.ids) {
                        Some(groups) => self.lower(&groups, needed),
                        None => self.reduce(input, keys, &wanted, needed),
                    },
                };
            }
            Tree::Union { columns, branches } => {
                let kept = &(needed & &columns.iter().cloned().collect());
                let mut branch = |Branch { tree, columns: own }: &Branch| {
                    self.lower(&tree.clone().map(logical_plan::definitions(columns, own)), kept).map(Arc::new)
                };
                match &branches.iter().map(&mut branch).collect::<Result<Vec<_>>>()?[..] {
                    [only] => only.as_ref().clone(),
                    inputs => {
                        self.staged(LogicalPlan::Union(logical::Union::try_new_with_loose_types(inputs.to_vec())?))?
                    }
                }
            }
            Tree::Except { columns, branches } => {
                let numbered = self.except(columns, &branches[0], &branches[1]);
                let outside = std::mem::replace(&mut self.wants_signs, true);
                let rows = self.lower(&numbered, needed);
                self.wants_signs = outside;
                return rows;
            }
            Tree::Top { input, top } => self.top(input, top, &(needed | &top.kept))?,
            Tree::Window { input, column, window } => self.window(input, column, window, needed)?,
        };
        self.keep(rows, needed, &[])
    }

    /// If `columns` has one more than the relation, that is the count, and rows are not repeated.
    fn scan(
        &mut self,
        relation: &Arc<Relation>,
        columns: &[Column],
        predicates: &[Scalar],
        needed: &Columns,
    ) -> Result<LogicalPlan> {
        let source = self.source.clone().ok_or_else(|| Error::internal("a query that scans was given no source"))?;
        let (own, count) = columns.split_at(relation.schema.fields().len());
        let wanted = Vec::from_iter(own.iter().filter(|column| needed.contains(column)));
        let outputs = wanted.iter().map(|column| (column.name.to_string(), column.scalar())).collect();
        let scan =
            Arc::new(Scan::of(self.catalog, relation, columns, predicates, outputs)?.through_best_order(self.catalog)?);
        let negative = match self.counts {
            _ if !count.is_empty() => Negative::Kept,
            Counts::Positive => Negative::PassedOver,
            Counts::Signed => Negative::Refused,
        };
        let count = count.first().cloned().unwrap_or_else(|| self.scratch(&SqlType::Int64));
        let schema = schema_of(wanted.into_iter().chain([&count]));
        let scanned = Scanned { source, scan, schema: schema.clone(), negative };
        table(Arc::new(StreamingTable::try_new(schema, vec![Arc::new(scanned)])?))
    }

    fn filter(&mut self, input: &Tree, predicates: &[Scalar], needed: &Columns) -> Result<LogicalPlan> {
        if let Tree::Get { origin: Origin::Relation(relation) | Origin::Signed(relation), columns } = input {
            return self.scan(relation, columns, predicates, needed);
        }
        if let Tree::Get { origin: Origin::Unsigned(relation), columns } = input {
            let with_count = [&columns[..], &[self.scratch(&SqlType::Int64)]].concat();
            return self.scan(relation, &with_count, predicates, needed);
        }
        filter(self.lower(input, &with_used(needed, predicates))?, predicates.to_vec())
    }

    /// Each list has the name of its items until it is unnested.
    fn unnest(
        &mut self,
        input: &Tree,
        lists: &[(Column, Scalar)],
        ordinal: &Column,
        needed: &Columns,
    ) -> Result<LogicalPlan> {
        let rows = self.lower(input, &with_used(needed, lists.iter().map(|(_, list)| list)))?;
        let mut unnested = Vec::from_iter(lists.iter().map(|(item, _)| item.clone()));
        let mut rows = self.keep(rows, &needed.iter().chain(&unnested).cloned().collect(), lists)?;
        if needed.contains(ordinal) {
            let as_list =
                |(item, list): &(Column, Scalar)| Column { data_type: list.data_type(), ..item.clone() }.scalar();
            let ordinals = SqlType::Foreign(DataType::new_list(DataType::Int64, true));
            let ordinals = build::internal(Internal::Ordinals, lists.iter().map(as_list).collect(), ordinals);
            unnested.push(ordinal.clone());
            rows =
                self.keep(rows, &needed.iter().chain(&unnested).cloned().collect(), &[(ordinal.clone(), ordinals)])?;
        }
        let names = unnested.iter().map(|column| datafusion::common::Column::new_unqualified(column.field_name()));
        let options = UnnestOptions::new().with_preserve_nulls(false);
        Ok(logical::builder::unnest_with_options(self.staged(rows)?, names.collect(), options)?)
    }

    /// DataFusion holds its left input in memory, and ours is the larger, so the sides change places.
    fn join(&mut self, join: &Join, needed: &Columns) -> Result<LogicalPlan> {
        let (keys, mut rest) = JoinKey::split(&join.on, &join.left.columns(), &join.right.columns());
        let nulls_match = keys.iter().any(|key| key.nulls_match);
        let (mut left_keys, mut right_keys, mut on) = (Vec::new(), Vec::new(), Vec::new());
        for key in keys {
            let (left, right) = (self.scratch(&key.left.data_type()), self.scratch(&key.left.data_type()));
            rest.extend((nulls_match && !key.nulls_match).then(|| build::not(build::is_null(left.scalar()))));
            on.push((right.expr(), left.expr()));
            left_keys.push((left, key.left));
            right_keys.push((right, key.right));
        }
        let mut side = |tree: &Tree, keys: Vec<(Column, Scalar)>| {
            let carried: Columns =
                with_used(needed, &rest).into_iter().chain(keys.iter().map(|(column, _)| column.clone())).collect();
            let tree = tree.clone().map(keys);
            self.lower(&tree, &(&carried & &tree.columns()))
        };
        let (left, mut right) = (side(&join.left, left_keys)?, side(&join.right, right_keys)?);
        // One match is enough, but DataFusion would pair each row with every copy of it.
        if !join.kind.keeps_right() && !rest.iter().any(Scalar::is_volatile) {
            right = self.distinct(right)?;
        }
        let [left, right] =
            [left, right].map(|rows| with_texts_as(rows, &DataType::Utf8View, &DataType::BinaryView).map(Arc::new));
        let (left, right) = (left?, right?);
        let kind = match join.kind {
            JoinKind::Inner => JoinType::Inner,
            JoinKind::Left => JoinType::Right,
            JoinKind::Full => JoinType::Full,
            JoinKind::Semi => JoinType::RightSemi,
            JoinKind::Anti => JoinType::RightAnti,
            JoinKind::Mark(_) => JoinType::RightMark,
        };
        let nulls = if nulls_match { NullEquality::NullEqualsNull } else { NullEquality::NullEqualsNothing };
        // A join that keeps one side may go through many pairs and give no row. Its filter is where it can be stopped.
        let filter = (!rest.is_empty() || !join.kind.keeps_right()).then(|| build::and(rest).expr()).transpose()?;
        let rows =
            LogicalPlan::Join(logical::Join::try_new(right, left, on, filter, kind, JoinConstraint::On, nulls, false)?);
        let rows = match &join.kind {
            JoinKind::Mark(mark) => self.name_last(rows, mark)?,
            _ => rows,
        };
        with_texts_as(rows, &DataType::Utf8, &DataType::Binary)
    }

    fn distinct(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        let rows = self.staged(rows)?;
        let keys = rows.schema().columns().into_iter().map(Expr::Column).collect();
        Ok(LogicalPlan::Aggregate(logical::Aggregate::try_new(Arc::new(rows), keys, Vec::new())?))
    }

    /// Makes `column` of the last column of `rows`, which DataFusion has named and typed as it saw fit.
    fn name_last(&mut self, rows: LogicalPlan, column: &Column) -> Result<LogicalPlan> {
        let mut exprs = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::Column));
        let last = exprs.pop().ok_or_else(|| Error::internal("no column to name"))?;
        exprs.push(cast(last, &column.data_type).alias(column.field_name()));
        Ok(LogicalPlan::Projection(logical::Projection::try_new(exprs, Arc::new(rows))?))
    }

    fn reduce(
        &mut self,
        input: &Tree,
        keys: &[(Column, Scalar)],
        wanted: &[(Column, Aggregate)],
        needed: &Columns,
    ) -> Result<LogicalPlan> {
        let (mut computed, mut calls) = (keys.to_vec(), Vec::new());
        if keys.is_empty() && wanted.is_empty() {
            return self.lower(&Tree::unit(), needed);
        }
        for (column, aggregate) in wanted {
            let (udaf, args) = self.call(aggregate, &column.data_type, &mut computed);
            if let Aggregator::Other(_, directions) = &aggregate.function
                && !(directions.is_empty() && matches!(args[1], Expr::Literal(..)))
            {
                let inputs = aggregate.args.iter().map(|arg| arg.data_type().arrow()).collect();
                let joined = super::pick::joined(directions.clone(), aggregate.distinct, inputs);
                calls.push(joined.call(args).alias(column.field_name()));
                continue;
            }
            let call = AggregateFunction::new_udf(udaf, args, aggregate.distinct, None, Vec::new(), None);
            calls.push(Expr::AggregateFunction(call).alias(column.field_name()));
        }
        let rows = self.lower(input, &with_used(&Columns::new(), computed.iter().map(|(_, scalar)| scalar)))?;
        let rows = self.keep(rows, &computed.iter().map(|(column, _)| column.clone()).collect(), &computed)?;
        let rows = self.staged(rows)?;
        let groups =
            logical::Aggregate::try_new(Arc::new(rows), keys.iter().map(|(key, _)| key.expr()).collect(), calls)?;
        let typed = |(column, _): &(Column, Aggregate)| (column.clone(), cast(column.expr(), &column.data_type));
        let keys = keys.iter().filter(|(key, _)| needed.contains(key)).map(|(key, _)| (key.clone(), key.expr()));
        self.project(LogicalPlan::Aggregate(groups), keys.chain(wanted.iter().map(typed)).collect())
    }

    /// DataFusion's sums wrap, so they are given a type with ten digits to spare, and their result is checked.
    fn call(
        &mut self,
        aggregate: &Aggregate,
        result: &SqlType,
        computed: &mut Vec<(Column, Scalar)>,
    ) -> (Arc<AggregateUDF>, Vec<Expr>) {
        let (function, mut args) = (&aggregate.function, aggregate.args.clone());
        let exact = *function == Aggregator::Sum
            && matches!(args[0].data_type(), SqlType::Float64 | SqlType::Numeric | SqlType::Bytea);
        args.resize(args.len().max(if exact { 2 } else { 1 }), build::literal(1_i64));
        let roomy = |arg: &Scalar| match (function, arg.data_type()) {
            (_, data_type) if exact => data_type,
            (Aggregator::Sum, SqlType::Int16 | SqlType::Int32) => SqlType::Int64,
            (Aggregator::Sum, narrow @ (SqlType::Int64 | SqlType::Decimal(..=28, _))) => {
                SqlType::Decimal(38, scale_of(&narrow.arrow()))
            }
            (Aggregator::Sum, SqlType::Decimal(_, scale)) => SqlType::WideDecimal(76, scale),
            (_, data_type) => data_type,
        };
        let argument = |arg: &Scalar| match build::cast(arg.clone(), &roomy(arg)) {
            Scalar::Literal(value, _) if matches!(function, Aggregator::Other(..)) => lit(value),
            value if let Some((column, _)) = computed.iter().find(|(_, known)| *known == value) => column.expr(),
            value => {
                let column = self.scratch(&value.data_type());
                computed.push((column.clone(), value));
                column.expr()
            }
        };
        (
            if exact { exact_sum::udaf(&args[0].data_type(), result) } else { udaf(function, &args) },
            args.iter().map(argument).collect(),
        )
    }

    /// Numbers equal rows on each side. What is left of the first are the numbers that the second does not reach.
    fn except(&mut self, columns: &[Column], first: &Branch, second: &Branch) -> Tree {
        let copies = Vec::from_iter(columns.iter().map(|column| self.scratch(&column.data_type)));
        let mut numbered = |branch: &Branch, columns: &[Column]| {
            let rank = self.scratch(&SqlType::Int64);
            // A union of one hides the branch's other columns, which the other side may have too.
            let input = Box::new(Tree::Union { columns: columns.to_vec(), branches: vec![branch.clone()] });
            let top = Top { partition: columns.to_vec(), rank: Some(rank.clone()), ..Top::fence() };
            (Tree::Top { input, top }, [columns, &[rank]].concat())
        };
        let ((left, left_columns), (right, right_columns)) = (numbered(first, columns), numbered(second, &copies));
        left.join(JoinKind::Anti, right, logical_plan::same(&left_columns, &right_columns))
    }

    fn staged(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        self.delivered(plan, Delivery::Unchanged)
    }

    fn delivered(&self, plan: LogicalPlan, delivery: Delivery) -> Result<LogicalPlan> {
        table(Arc::new(self.stage(plan, delivery)?))
    }

    fn stage(&self, plan: LogicalPlan, delivery: Delivery) -> Result<StreamingTable> {
        let schema = plan.schema().inner().clone();
        Ok(StreamingTable::try_new(schema, vec![Arc::new(Stage { plan, state: self.state.clone(), delivery })])?)
    }

    /// The input of a window, sorted through its ties. DataFusion is told so, and finds the partitions by it.
    fn sorted_for(&self, rows: LogicalPlan, window: &Window) -> Result<LogicalPlan> {
        let partition = Columns::from_iter(window.partition.clone()).into_iter().map(|key| (key, Direction::ASCENDING));
        let mut order = Vec::from_iter(partition.chain(window.order.iter().chain(&window.ties).cloned()));
        let mut seen = Columns::new();
        order.retain(|(key, _)| seen.insert(key.clone()));
        let keys = order.iter().map(|(key, direction)| sort_expr(key.expr(), *direction)).collect();
        table(Arc::new(self.stage(self.sort(rows, &order, None)?, Delivery::Unchanged)?.with_sort_order(keys)))
    }

    fn sort(&self, rows: LogicalPlan, order: &Order, fetch: Option<usize>) -> Result<LogicalPlan> {
        if order.is_empty() {
            return Ok(rows);
        }
        let expr = order.iter().map(|(column, direction)| sort_expr(column.expr(), *direction)).collect();
        Ok(LogicalPlan::Sort(logical::Sort { expr, input: Arc::new(self.staged(rows)?), fetch }))
    }

    fn top(&mut self, input: &Tree, top: &Top, needed: &Columns) -> Result<LogicalPlan> {
        if top.drops_signs {
            return self.lower(&input.clone().with_left_unsigned(), needed);
        }
        if top.is_fence() {
            return self.lower(input, needed).and_then(|rows| self.staged(rows));
        }
        if top.limit == Some(0) {
            // DataFusion's sort panics on this limit.
            let columns = Vec::from_iter(input.columns().into_iter().chain(top.rank.clone()));
            return table(Arc::new(MemTable::try_new(schema_of(&columns), vec![Vec::new()])?));
        }
        let reach = top.limit.map(|limit| limit.saturating_add(top.offset).min(i64::MAX as u64) as i64);
        if top.partition.is_empty() && top.rank.is_none() && top.ranking == Ranking::RowNumber {
            // Nothing is computed for the rows that are cut off, so none of them can fail.
            if let (Tree::Map { input, computed }, []) = (input, &top.order[..])
                && self.counts == Counts::Positive
            {
                return self.lower(&Tree::Top { input: input.clone(), top: top.clone() }.map(computed.clone()), needed);
            }
            let needed = needed.iter().chain(top.order.iter().map(|(column, _)| column)).cloned().collect();
            let selection = Selection::of(self.catalog, self.source.as_ref(), input);
            let selection = selection.zip(reach).filter(|_| self.counts == Counts::Positive);
            let first =
                selection.map(|(rows, reach)| rows.first_rows(&top.order, reach as usize, &needed, &mut self.ids));
            let rows = self.settled(first.transpose()?.flatten().as_ref().unwrap_or(input), &needed)?;
            let rows = self.sort(rows, &top.order, reach.map(|reach| reach as usize))?;
            let count = |count: u64| Box::new(lit(count as i64));
            let (skip, fetch) = (Some(count(top.offset)), top.limit.map(count));
            let rows = LogicalPlan::Limit(logical::Limit { skip, fetch, input: Arc::new(rows) });
            return if top.order.is_empty() { Ok(rows) } else { self.staged(rows) };
        }
        let function = match top.ranking {
            Ranking::RowNumber => row_number::row_number_udwf(),
            Ranking::Rank => rank::rank_udwf(),
            Ranking::DenseRank => rank::dense_rank_udwf(),
        };
        let (partition, order, frame) = (top.partition.clone(), top.order.clone(), WindowFrame::new(Some(true)));
        let function = WindowFunction::Other(function);
        let window = Window { function, args: Vec::new(), partition, order, ties: Vec::new(), frame };
        let rank = top.rank.clone().unwrap_or_else(|| self.scratch(&SqlType::Int64));
        let bounds = [(logical::Operator::Gt, Some(top.offset as i64)), (logical::Operator::LtEq, reach)];
        let bounds = bounds
            .into_iter()
            .filter_map(|(operator, bound)| Some(build::test(rank.scalar(), operator, build::literal(bound?))));
        filter(self.window(input, &rank, &window, needed)?, bounds.collect())
    }

    fn window(&mut self, input: &Tree, column: &Column, window: &Window, needed: &Columns) -> Result<LogicalPlan> {
        let mut computed = Vec::new();
        let mut call = match &window.function {
            WindowFunction::Aggregate(function) => {
                let (udaf, args) =
                    self.call(&Aggregate::of(function.clone(), window.args.clone()), &column.data_type, &mut computed);
                WindowCall::new(udaf, args)
            }
            WindowFunction::Other(udwf) => {
                let arg = |arg: &Scalar| arg.as_literal().map_or_else(|| arg.expr(), |value| Ok(lit(value.clone())));
                WindowCall::new(udwf.clone(), window.args.iter().map(arg).collect::<Result<_>>()?)
            }
        };
        call.params.partition_by = Columns::from_iter(window.partition.clone()).iter().map(Column::expr).collect();
        call.params.order_by = window.order.iter().map(|(key, direction)| sort_expr(key.expr(), *direction)).collect();
        call.params.window_frame = window.frame.clone();
        let keys = window
            .partition
            .iter()
            .chain(window.order.iter().chain(&window.ties).map(|(key, _)| key))
            .chain(computed.iter().map(|(arg, _)| arg));
        let carried = with_used(&needed.iter().chain(keys).cloned().collect(), &window.args);
        let input = input.clone().map(computed);
        // A view's sums over a window carry negative counts, and its ranks pass over them.
        let rows = match window.function {
            WindowFunction::Aggregate(_) => self.lower(&input, &carried)?,
            WindowFunction::Other(_) => self.settled(&input, &carried)?,
        };
        let rows = self.sorted_for(rows, window)?;
        let call = Expr::from(call).alias(self.scratch(&column.data_type).field_name());
        self.name_last(LogicalPlan::Window(logical::Window::try_new(vec![call], Arc::new(rows))?), column)
    }
}

fn table(provider: Arc<dyn TableProvider>) -> Result<LogicalPlan> {
    Ok(logical::LogicalPlanBuilder::scan("rows", provider_as_source(provider), None)?.build()?)
}

fn operators_in(plan: &LogicalPlan) -> usize {
    1 + plan.inputs().into_iter().map(operators_in).sum::<usize>()
}

/// A join repeats rows. It is given texts and bytes as views, so that it copies none of them.
fn with_texts_as(rows: LogicalPlan, text: &DataType, bytes: &DataType) -> Result<LogicalPlan> {
    let wanted = |own: &DataType| match own {
        DataType::Binary | DataType::BinaryView => Some(bytes.clone()),
        _ => own.is_string().then(|| text.clone()),
    };
    if rows.schema().fields().iter().all(|field| wanted(field.data_type()).is_none()) {
        return Ok(rows);
    }
    let exprs = rows.schema().iter().map(|(qualifier, field)| match Expr::Column((qualifier, field).into()) {
        column if let Some(wanted) = wanted(field.data_type()) => logical::cast(column, wanted).alias(field.name()),
        column => column,
    });
    Ok(LogicalPlan::Projection(logical::Projection::try_new(exprs.collect(), Arc::new(rows))?))
}

fn filter(rows: LogicalPlan, predicates: Vec<Scalar>) -> Result<LogicalPlan> {
    if predicates.is_empty() {
        return Ok(rows);
    }
    Ok(LogicalPlan::Filter(logical::Filter::try_new(build::and(predicates).expr()?, Arc::new(rows))?))
}

fn cast(value: Expr, to: &SqlType) -> Expr {
    Function::kernel(Kernel::Cast, to, Room::ONE_OFF).call(vec![value])
}

fn sort_expr(key: Expr, direction: Direction) -> SortExpr {
    key.sort(!direction.descending, direction.nulls_first)
}

fn udaf(function: &Aggregator, args: &[Scalar]) -> Arc<AggregateUDF> {
    match function {
        Aggregator::Count => count_udaf(),
        Aggregator::Sum => sum_udaf(),
        Aggregator::Min => min_max::min_udaf(),
        Aggregator::Max => min_max::max_udaf(),
        Aggregator::Pick { pick, is_descending } => {
            super::pick::udaf(*pick, *is_descending, args.iter().map(|arg| arg.data_type().arrow()).collect())
        }
        Aggregator::Other(udaf, _) => udaf.clone(),
    }
}
