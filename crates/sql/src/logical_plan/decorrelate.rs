//! Turns any subquery into joins.
//!
//! A subquery that refers to the query around it is a function of those columns. It is evaluated for all their
//! distinct values, the *domain*, at once: each operator in it gets copies of them as further columns, and groups,
//! ranks and joins by them too. The result is joined back on the copies. Where the subquery just equates each with an
//! expression of its own, that expression is the copy, and no domain is computed.

use std::collections::BTreeMap;

use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::domain::{Copies, Domain};
use super::nearest::Nearest;
use super::{Aggregate, Aggregator, Branch, Ids, Join, JoinKind, Origin, Recursion, Top, Tree, definitions};
use crate::kernel::{Kernel, Limit};
use crate::scalar::{Column, Columns, Scalar, build};

/// Joins subqueries to the rows that they refer to.
pub struct Dependent<'a> {
    pub ids: &'a mut Ids,
    /// Has the columns that subqueries refer to, with at least the values that the outer rows have.
    pub source: &'a Tree,
    /// A view's rows have a limit to their size. A one-off query's have none.
    pub is_of_view: bool,
}

impl Dependent<'_> {
    /// Joins `outer` to an `inner` that may refer to it.
    pub fn join(&mut self, outer: Tree, kind: JoinKind, inner: Tree, mut on: Vec<Scalar>) -> Tree {
        if kind == JoinKind::Inner && inner.only_unnests() {
            return inner.on_top_of(outer).filter(on);
        }
        let mut inner = lift_conditions(inner, &self.source.columns(), &mut on);
        if let Some(domain) = self.domain(&inner) {
            let copies;
            (inner, copies) = self.over(inner, &domain);
            on.extend(copies.matching(domain.keys()));
        }
        if !kind.keeps_right()
            && let Some(fewer) = self.witnesses(&outer.columns(), &inner, &on)
        {
            (inner, on) = fewer;
        }
        outer.join(kind, inner, on)
    }

    /// Adds `column` to `outer`: the one value of `inner`, or NULL if it has no row. Several rows are an error for the
    /// outer rows that pass `guard`.
    pub fn value(&mut self, outer: Tree, inner: Branch, column: Column, guard: Scalar) -> Tree {
        let value = inner.columns[0].scalar();
        let (mut core, mut maps) = (inner.tree, Vec::new());
        while let Tree::Map { input, computed } = core {
            maps.push(computed);
            core = *input;
        }
        let remap = |tree| maps.iter().rev().cloned().fold(tree, Tree::map);
        match core {
            // Expressions of aggregates are computed after the join, so that they see a count of 0 for no rows.
            Tree::Reduce { input, keys, aggregates } if keys.is_empty() => {
                remap(self.aggregate(outer, *input, aggregates)).map(vec![(column, value)])
            }
            Tree::Top { ref top, .. }
                if top.partition.is_empty()
                    && top.rank.is_none()
                    && top.limit == Some(1)
                    && top.ranking == dataflow::Ranking::RowNumber =>
            {
                self.join(outer, JoinKind::Left, remap(core), Vec::new()).map(vec![(column, value)])
            }
            _ => {
                let count = self.ids.column("rows", SqlType::Int64);
                let data_type = value.data_type();
                // DataFusion's least float is never above the largest finite one, so floats pass as ordinals.
                let (value, least, restored) = if data_type.is_floating() {
                    let least = self.ids.column("least", SqlType::Int64);
                    let restored = build::of_ordinal(least.scalar(), &data_type);
                    (build::ordinal(value), least, restored)
                } else {
                    let least = self.ids.copy(&column);
                    (value, least.clone(), least.scalar())
                };
                let only =
                    build::kernel(Kernel::Within(Limit::SubqueryRows), vec![count.scalar(), restored], data_type);
                let only = if guard == build::boolean(true) { only } else { build::only_if(guard, only) };
                let aggregates = vec![
                    (count, Aggregate::of(Aggregator::Count, Vec::new())),
                    (least, Aggregate::of(Aggregator::Min, vec![value])),
                ];
                self.aggregate(outer, remap(core), aggregates).map(vec![(column, only)])
            }
        }
    }

    /// Adds ungrouped aggregates of `input` to `outer`.
    fn aggregate(&mut self, outer: Tree, input: Tree, aggregates: Vec<(Column, Aggregate)>) -> Tree {
        let reduce = input.reduce(Vec::new(), aggregates);
        match self.domain(&reduce) {
            Some(domain) => self.aggregate_for(outer, domain.keys(), reduce, &domain),
            None => outer.join(JoinKind::Inner, reduce, Vec::new()),
        }
    }

    /// Adds the columns of an ungrouped `reduce` to `outer`, whose `keys` are of the domain.
    fn aggregate_for(&mut self, outer: Tree, keys: Vec<Scalar>, mut reduce: Tree, domain: &Domain) -> Tree {
        self.keep_only_nearest(&mut reduce, domain);
        let mut zeroed = Vec::new();
        if let Tree::Reduce { aggregates, .. } = &mut reduce {
            for (column, _) in aggregates.iter_mut().filter(|(_, each)| each.function == Aggregator::Count) {
                let found = self.ids.copy(column);
                let count = build::coalesce(found.scalar(), build::literal(0_i64));
                zeroed.push((std::mem::replace(column, found), count));
            }
        }
        let (groups, copies) = self.over_input(reduce, domain);
        outer.join(JoinKind::Left, groups, copies.matching(keys)).map(zeroed)
    }

    fn domain(&mut self, inner: &Tree) -> Option<Domain> {
        let columns = Vec::from_iter(&inner.free_columns() & &self.source.columns());
        if columns.is_empty() {
            return None;
        }
        // A recursion might not end for another value.
        let is_recursive = inner.operators().iter().any(|operator| matches!(operator, Tree::Recursive { .. }));
        // A view can't reduce a recursion's working rows to their distinct values.
        let has_no_values = || self.is_of_view && self.source.reads_enclosing_recursion();
        let open = !is_recursive && (!inner.all_scalars().any(Scalar::can_fail) || has_no_values());
        let domain = Domain { columns, digested: Vec::new(), open, recursions: Vec::new() };
        Some(if self.is_of_view { Domain { digested: domain.worth_digesting(inner), ..domain } } else { domain })
    }

    /// The domain's distinct values, under new columns.
    pub(super) fn values(&mut self, domain: &Domain) -> (Tree, Copies) {
        let copies = self.copies(domain);
        let mut source = self.source.clone();
        source.drop_signs();
        let digests = copies.keys.iter().zip(&copies.columns).filter(|(key, whole)| key != whole);
        let digests = digests.map(|(key, whole)| (key.clone(), build::digest(whole.scalar()))).collect();
        (source.reduce(definitions(&copies.columns, &domain.columns), Vec::new()).map(digests), copies)
    }

    fn copies(&mut self, domain: &Domain) -> Copies {
        let copy_and_key = |column: &Column| {
            let copy = self.ids.copy(column);
            (
                copy.clone(),
                if domain.digested.contains(column) { self.ids.column("digest", SqlType::Bytea) } else { copy },
            )
        };
        let (columns, keys) = domain.columns.iter().map(copy_and_key).unzip();
        Copies { columns, keys }
    }

    /// [`Self::over`], with a copy of each column that `scalars` use. Rows that have kept only its digest get it back.
    fn over_for<'s>(
        &mut self,
        scalars: impl IntoIterator<Item = &'s Scalar>,
        tree: Tree,
        domain: &Domain,
    ) -> (Tree, Copies) {
        let (rows, copies) = self.over(tree, domain);
        let digested = domain.digested.iter().cloned().collect();
        let has_all = || copies.columns.iter().cloned().collect::<Columns>().is_subset(&rows.columns());
        if !scalars.into_iter().any(|scalar| scalar.uses_any(&digested)) || has_all() {
            return (rows, copies);
        }
        let (values, whole) = self.values(domain);
        (rows.join(JoinKind::Inner, values, whole.matching(copies.key_values())), whole)
    }

    /// The rows of `tree` for each value of the domain, and the columns that hold that value.
    fn over(&mut self, tree: Tree, domain: &Domain) -> (Tree, Copies) {
        if !domain.is_used_by(&tree) {
            let (values, copies) = self.values(domain);
            return (tree.join(JoinKind::Inner, values, Vec::new()), copies);
        }
        match tree {
            Tree::Filter { ref input, ref predicates } if let Some(equals) = equated(input, predicates, domain) => {
                let copies = self.copies(domain);
                let defined: BTreeMap<_, _> = domain.columns.iter().cloned().zip(equals.iter().cloned()).collect();
                let settle = |predicate: &Scalar| {
                    let settled = predicate.substitute(&defined);
                    match settled.comparisons().first() {
                        Some(&(a, Operator::Eq, b)) if a == b => build::not(build::is_null(a.clone())),
                        _ => settled.clone(),
                    }
                };
                let filtered = input.as_ref().clone().filter(predicates.iter().map(settle).collect());
                (filtered.map(copies.columns.iter().cloned().zip(equals).collect()), copies)
            }
            Tree::Reduce { ref keys, .. } if keys.is_empty() => {
                let (values, copies) = self.values(domain);
                (self.aggregate_for(values, copies.key_values(), tree, domain), copies)
            }
            _ if let Some(nearest) = Nearest::of(&tree, domain) => self.over_nearest(nearest, domain),
            Tree::Join(join) => self.over_join(*join, domain),
            Tree::Union { .. } | Tree::Except { .. } => self.over_branches(tree, domain),
            Tree::Recursive { columns, branches, recursion } => self.over_levels(columns, branches, recursion, domain),
            Tree::Get { origin, columns } => {
                let copies = self.copies(domain);
                (Tree::Get { origin, columns: [&copies.keys[..], &columns].concat() }, copies)
            }
            _ => self.over_input(tree, domain),
        }
    }

    /// [`Self::over`] for an operator with one input.
    fn over_input(&mut self, mut tree: Tree, domain: &Domain) -> (Tree, Copies) {
        let scalars = Vec::from_iter(tree.scalars().into_iter().cloned());
        let input = tree.inputs_mut().pop().expect("a leaf refers to no other query");
        let copies;
        (*input, copies) = self.over_for(&scalars, std::mem::replace(input, Tree::unit()), domain);
        let renaming = domain.renaming(&copies);
        tree.scalars_mut().into_iter().for_each(|scalar| *scalar = scalar.substitute(&renaming));
        match &mut tree {
            Tree::Reduce { keys, .. } => keys.extend(definitions(&copies.keys, &copies.keys)),
            Tree::Top { top, .. } => top.partition.extend(copies.keys.iter().cloned()),
            Tree::Window { window, .. } => window.partition.extend(copies.keys.iter().cloned()),
            _ => {}
        }
        (tree, copies)
    }

    fn over_branches(&mut self, mut tree: Tree, domain: &Domain) -> (Tree, Copies) {
        let copies = self.copies(domain);
        if let Tree::Union { columns, branches } | Tree::Except { columns, branches } = &mut tree {
            columns.extend(copies.keys.iter().cloned());
            for branch in branches {
                let own;
                (branch.tree, own) = self.over(std::mem::replace(&mut branch.tree, Tree::unit()), domain);
                branch.columns.extend(own.keys);
            }
        }
        (tree, copies)
    }

    /// Each row carries the domain's keys from level to level, in front of its own columns.
    fn over_levels(
        &mut self,
        columns: Vec<Column>,
        mut branches: Vec<Branch>,
        mut recursion: Recursion,
        domain: &Domain,
    ) -> (Tree, Copies) {
        let copies = self.copies(domain);
        let mut domain = domain.clone();
        domain.recursions.push(recursion.number);
        for branch in &mut branches {
            let own;
            (branch.tree, own) = self.over(std::mem::replace(&mut branch.tree, Tree::unit()), &domain);
            branch.columns.splice(..0, own.keys);
        }
        recursion.identity = recursion.identity.map(|identity| identity + copies.keys.len());
        (Tree::Recursive { columns: [&copies.keys[..], &columns].concat(), branches, recursion }, copies)
    }

    fn over_join(&mut self, Join { kind, left, right, on }: Join, domain: &Domain) -> (Tree, Copies) {
        let renamed = |copies: &Copies| -> Vec<Scalar> {
            let renaming = domain.renaming(copies);
            on.iter().map(|condition| condition.substitute(&renaming)).collect()
        };
        if kind != JoinKind::Full && !domain.is_used_by(&right) {
            let (left, copies) = self.over_for(&on, left, domain);
            return (left.join(kind, right, renamed(&copies)), copies);
        }
        let ((left, left_copies), (right, right_copies)) = (self.over_for(&on, left, domain), self.over(right, domain));
        let on = [renamed(&left_copies), right_copies.matching(left_copies.key_values())].concat();
        if kind != JoinKind::Full {
            return (left.join(kind, right, on), left_copies);
        }
        let copies = self.copies(domain);
        let pairs = left_copies.keys.iter().zip(&right_copies.keys);
        let either = pairs.map(|(a, b)| build::coalesce(a.scalar(), b.scalar()));
        (left.join(kind, right, on).map(copies.keys.iter().cloned().zip(either).collect()), copies)
    }
}

impl Tree {
    /// Numbers these rows if `subqueries` draw values for them, and has the draws depend on that number. Otherwise rows that give
    /// a subquery the same values would share its draws.
    pub fn told_apart_for<'a>(self, subqueries: impl IntoIterator<Item = &'a mut Self>, ids: &mut Ids) -> Self {
        let drawing = Vec::from_iter(subqueries.into_iter().filter(|it| it.all_scalars().any(Scalar::is_volatile)));
        if drawing.is_empty() {
            return self;
        }
        let (number, outer, mut is_tied) = (ids.column("row", SqlType::Int64), self.columns(), false);
        for subquery in drawing {
            is_tied |= subquery.tie_draws(&outer, &number, ids);
        }
        if !is_tied {
            return self;
        }
        Self::Top { input: Box::new(self), top: Top { rank: Some(number), ..Top::numbered(ids) } }
    }

    /// Puts `number` below each operator that draws a value and depends on `outer`. Says whether there is one.
    fn tie_draws(&mut self, outer: &Columns, number: &Column, ids: &mut Ids) -> bool {
        let draws = self.scalars_mut().iter().any(|it| it.is_volatile()) && !self.free_columns().is_disjoint(outer);
        let mut is_tied = draws;
        for input in self.inputs_mut() {
            is_tied |= input.tie_draws(outer, number, ids);
            if draws {
                *input = std::mem::replace(input, Self::unit()).map(vec![(ids.copy(number), number.scalar())]);
            }
        }
        is_tied
    }

    /// Whether it reads nothing but the lists that it unnests, so that it can be applied to each outer row.
    pub fn only_unnests(&self) -> bool {
        let operators = self.operators();
        let is_of_one_row = |operator: &&Self| match operator {
            Self::Map { .. } | Self::Filter { .. } | Self::Unnest { .. } => true,
            Self::Rows { columns, rows } => columns.is_empty() && rows.len() == 1,
            _ => false,
        };
        operators.iter().all(is_of_one_row) && operators.iter().any(|operator| matches!(operator, Self::Unnest { .. }))
    }

    /// The same chain of operators, with `rows` in the place of its leaf.
    fn on_top_of(mut self, rows: Self) -> Self {
        let Some(input) = self.inputs_mut().pop() else { return rows };
        *input = std::mem::replace(input, Self::unit()).on_top_of(rows);
        self
    }

    /// Makes the counts that reach the top positive. Otherwise a row whose count is negative would take its value out of
    /// the domain, for itself and for other rows.
    pub(super) fn drop_signs(&mut self) {
        match self {
            Self::Get { origin, .. } => {
                if let Origin::Relation(relation) = origin {
                    *origin = Origin::Unsigned(relation.clone());
                }
            }
            Self::Filter { input, .. } | Self::Map { input, .. } | Self::Unnest { input, .. } => input.drop_signs(),
            Self::Top { input, top } if top.is_fence() && !top.drops_signs => input.drop_signs(),
            Self::Union { branches, .. } => branches.iter_mut().for_each(|branch| branch.tree.drop_signs()),
            Self::Join(join) if join.kind == JoinKind::Inner => {
                join.left.drop_signs();
                join.right.drop_signs();
            }
            // The signs below these decide which rows they give, so they are dropped above.
            Self::Recursive { recursion: Recursion { identity: None, .. }, .. }
            | Self::Join(_)
            | Self::Window { .. } => {
                *self = std::mem::replace(self, Self::unit()).fenced();
                if let Self::Top { top, .. } = self {
                    top.drops_signs = true;
                }
            }
            _ => {}
        }
    }

    /// The input of a fence that drops signs, for a one-off query. Of the negative rows below the fence, that refuses all
    /// but those on the left of a join that does not depend on their signs.
    pub fn with_left_unsigned(mut self) -> Self {
        match &mut self {
            Self::Join(join) if join.kind == JoinKind::Inner => self.drop_signs(),
            Self::Join(join) if join.kind != JoinKind::Full => join.left.drop_signs(),
            Self::Filter { input, .. } => **input = std::mem::replace(&mut **input, Self::unit()).with_left_unsigned(),
            _ => {}
        }
        self
    }
}

/// For each column of an open domain, an expression of `input` that `predicates` say it equals.
fn equated(input: &Tree, predicates: &[Scalar], domain: &Domain) -> Option<Vec<Scalar>> {
    if !domain.open || !domain.digested.is_empty() || domain.is_used_by(input) {
        return None;
    }
    let columns = input.columns();
    let equal_to = |column: &Column| {
        let mut comparisons = predicates.iter().flat_map(Scalar::comparisons);
        let found = comparisons.find(|&(outer, operator, inner)| {
            operator == Operator::Eq && outer.as_column() == Some(column) && inner.uses_only(&columns)
        });
        found.map(|(_, _, inner)| inner.clone())
    };
    domain.columns.iter().map(equal_to).collect()
}

/// Moves the conditions at the top of `inner` that refer to `outer` into `on`.
pub(super) fn lift_conditions(inner: Tree, outer: &Columns, on: &mut Vec<Scalar>) -> Tree {
    match inner {
        Tree::Filter { input, predicates } => {
            let (lifted, kept) = predicates.into_iter().partition::<Vec<_>, _>(|predicate| predicate.uses_any(outer));
            let input = lift_conditions(*input, outer, on);
            on.extend(lifted);
            input.filter(kept)
        }
        Tree::Map { input, computed }
            if !computed.iter().any(|(_, scalar)| scalar.can_fail() || scalar.is_volatile()) =>
        {
            lift_conditions(*input, outer, on).map(computed)
        }
        other => other,
    }
}
