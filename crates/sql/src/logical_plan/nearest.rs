//! The row of a subquery that is nearest before or after an outer row's value, without pairing the two sides.
//!
//! `... WHERE p.item = s.item AND p.at <= s.at ORDER BY p.at DESC LIMIT 1` is an as-of join. The outer values and the subquery's
//! are put in one order, in which a running maximum gives each outer value the one that it meets. An equijoin then fetches that
//! row. So what is stored follows the two sides, and a change costs the rows whose match it changes.

use std::collections::BTreeMap;

use datafusion::logical_expr::{Operator, WindowFrame};
use repr::SqlType;

use super::decorrelate::lift_conditions;
use super::domain::{Copies, Domain};
use super::{
    Aggregate, Aggregator, Branch, Dependent, Direction, Ids, JoinKey, JoinKind, Origin, Top, Tree, Window,
    WindowFunction,
};
use crate::Kind;
use crate::scalar::{Column, Columns, Scalar, build};

/// Conditions that equate some values of two sides, and put one more in order.
pub struct Approach {
    keys: Vec<JoinKey>,
    /// Of the inner side.
    value: Scalar,
    /// Of the outer side.
    bound: Scalar,
    /// Whether the value is below the bound, so that the greatest is the nearest.
    is_from_below: bool,
    is_strict: bool,
    /// Those that only the outer side decides.
    pub others: Vec<Scalar>,
}

/// A subquery that has the first row by such conditions.
pub(super) struct Nearest {
    approach: Approach,
    /// They refer to no outer row.
    rows: Tree,
    top: Top,
}

impl Approach {
    pub fn of(on: &[Scalar], outer: &Columns, inner: &Columns) -> Option<Self> {
        let (keys, rest) = JoinKey::split(on, outer, inner);
        let (others, across): (Vec<_>, Vec<_>) = rest.into_iter().partition(|test| !test.uses_any(inner));
        let [test] = &across[..] else { return None };
        if on.iter().any(Scalar::is_volatile) || test.uses_now() {
            return None;
        }
        let (value, operator, bound) =
            test.comparisons().into_iter().find(|(a, _, b)| a.uses_only(inner) && b.uses_only(outer))?;
        let (is_from_below, is_strict) = match operator {
            Operator::Lt | Operator::LtEq => (true, operator == Operator::Lt),
            Operator::Gt | Operator::GtEq => (false, operator == Operator::Gt),
            _ => return None,
        };
        let (value, bound) = (value.clone(), bound.clone());
        bound.uses_any(outer).then_some(Self { keys, value, bound, is_from_below, is_strict, others })
    }

    /// Joins each row of `outer` to its nearest of `inner`, where `top` chooses among equals. As in any window, an outer row
    /// whose count is negative is left out.
    pub fn join(&self, outer: Tree, kind: JoinKind, inner: Tree, top: Top, ids: &mut Ids) -> Tree {
        let required = self.keys.iter().filter(|key| !key.nulls_match).map(|key| &key.right).chain([&self.value]);
        let inner = inner.filter(required.map(|it| build::not(build::is_null(it.clone()))).collect());
        let (inner, own) =
            with_columns(inner, self.keys.iter().map(|key| key.right.clone()).chain([comparable(&self.value)]), ids);
        let firsts = Tree::Top { input: Box::new(inner), top: Top { partition: own.clone(), ..top } };

        // Both sides have the keys and a value. Only the inner one has that value again, and only the outer one the rest.
        let (key_count, rest) = (self.keys.len(), outer.columns());
        let nothing = build::null(&own[key_count].data_type);
        let asked = self.keys.iter().map(|key| key.left.clone()).chain([comparable(&self.bound), nothing]);
        let (outer, mut columns) = with_columns(outer, asked, ids);
        let rest = Vec::from_iter(rest.into_iter().filter(|column| !columns.contains(column)));
        let (offers, renaming) = firsts.renamed(ids);
        let offered = own.iter().chain(own.last()).map(|column| renaming[column].scalar());
        let (offers, offered) =
            with_columns(offers, offered.chain(rest.iter().map(|it| build::null(&it.data_type))), ids);
        columns.extend(rest);
        let branches =
            vec![Branch { tree: outer, columns: columns.clone() }, Branch { tree: offers, columns: offered }];

        let (keys, value, offered) = (&columns[..key_count], &columns[key_count], &columns[key_count + 1]);
        let window = Window {
            function: WindowFunction::Aggregate(if self.is_from_below { Aggregator::Max } else { Aggregator::Min }),
            args: vec![offered.scalar()],
            partition: keys.to_vec(),
            // An outer row comes before what it must not meet: everything if its value is NULL, and perhaps its equals.
            order: vec![
                (value.clone(), Direction { descending: !self.is_from_below, nulls_first: true }),
                (offered.clone(), Direction { descending: false, nulls_first: self.is_strict }),
            ],
            ties: Vec::new(),
            frame: WindowFrame::new(Some(false)),
        };
        let met = ids.column("nearest", value.data_type.clone());
        let operators = self.keys.iter().map(equality).chain([Operator::Eq]);
        let pairs = keys.iter().chain([&met]).zip(&own).zip(operators);
        let on =
            pairs.map(|((ours, theirs), operator)| build::test(ours.scalar(), operator, theirs.scalar())).collect();
        let is_outer = vec![build::is_null(offered.scalar())];
        let both = Box::new(Tree::Union { columns, branches });
        Tree::Window { input: both, column: met, window: Box::new(window) }.filter(is_outer).join(kind, firsts, on)
    }

    fn with_outer(&self, renaming: &BTreeMap<Column, Scalar>) -> Self {
        let key = |key: &JoinKey| JoinKey { left: key.left.substitute(renaming), ..key.clone() };
        Self {
            keys: self.keys.iter().map(key).collect(),
            value: self.value.clone(),
            bound: self.bound.substitute(renaming),
            others: self.others.iter().map(|test| test.substitute(renaming)).collect(),
            ..*self
        }
    }
}

impl Nearest {
    pub fn of(tree: &Tree, domain: &Domain) -> Option<Self> {
        let Tree::Top { input, top } = tree else { return None };
        let (first, direction) = top.order.first()?;
        let is_first_row = top.partition.is_empty()
            && (top.offset, top.limit, &top.rank) == (0, Some(1), &None)
            && top.ranking == dataflow::Ranking::RowNumber;
        if !is_first_row || !domain.digested.is_empty() {
            return None;
        }
        let (outer, mut on) = (domain.columns.iter().cloned().collect(), Vec::new());
        let rows = lift_conditions(input.as_ref().clone(), &outer, &mut on);
        let approach = Approach::of(&on, &outer, &rows.columns())?;
        let (sorted, compared) = (defined_in(&rows, &first.scalar()), defined_in(&rows, &approach.value));
        let is_nearest = direction.descending == approach.is_from_below && compared.rises_with(&sorted);
        // What could fail must not be evaluated for rows that no key reaches.
        let is_safe = !approach.value.can_fail();
        (is_nearest && is_safe && !domain.is_used_by(&rows)).then(|| Self { approach, rows, top: top.clone() })
    }
}

/// `value` in terms of what is below the maps and filters at the top of `tree`.
fn defined_in(tree: &Tree, value: &Scalar) -> Scalar {
    match tree {
        Tree::Map { input, computed } => defined_in(input, &value.substitute(&computed.iter().cloned().collect())),
        Tree::Filter { input, .. } => defined_in(input, value),
        _ => value.clone(),
    }
}

impl Dependent<'_> {
    /// Leaves an ungrouped `reduce` only the nearest row, if it wants nothing but the extreme that this row has.
    pub(super) fn keep_only_nearest(&mut self, reduce: &mut Tree, domain: &Domain) {
        let Tree::Reduce { input, aggregates, .. } = reduce else { return };
        let [(_, Aggregate { function: function @ (Aggregator::Min | Aggregator::Max), args, .. })] = &aggregates[..]
        else {
            return;
        };
        // Rows whose counts add up to nothing have no extreme, which the nearest alone can't tell.
        let has_signs = |tree: &&Tree| match tree {
            Tree::Get { origin: Origin::Relation(relation), .. } => relation.kind != Kind::UpsertTable,
            _ => false,
        };
        if input.operators().iter().any(has_signs) {
            return;
        }
        let column = self.ids.column("extreme", args[0].data_type());
        let direction = Direction { descending: *function == Aggregator::Max, nulls_first: false };
        let rows = input.as_ref().clone().map(vec![(column.clone(), args[0].clone())]);
        let first = rows.first(Vec::new(), vec![(column, direction)], self.ids);
        if Nearest::of(&first, domain).is_some() {
            **input = first;
        }
    }

    /// The row that `nearest` has for each value of the domain, and the columns that hold that value.
    pub(super) fn over_nearest(&mut self, nearest: Nearest, domain: &Domain) -> (Tree, Copies) {
        let Nearest { approach, mut rows, top } = nearest;
        let narrows = !approach.keys.is_empty() && !self.is_of_view;
        let mut values = || {
            let (values, copies) = self.values(domain);
            let approach = approach.with_outer(&domain.renaming(&copies));
            (values.filter(approach.others.clone()), approach, copies)
        };
        let (mut outer, own, copies) = values();
        // A few outer rows then read only their own keys.
        if narrows {
            let (wanted, Approach { keys, .. }, _) = values();
            let equal = |key: JoinKey| build::test(key.right.clone(), equality(&key), key.left);
            rows = rows.join(JoinKind::Semi, wanted, keys.into_iter().map(equal).collect());
        }
        // Nor is a bound that could fail evaluated for an outer row whose key has no rows.
        if own.bound.can_fail() {
            let (mut present, renaming) = rows.renamed(self.ids);
            present.drop_signs();
            let renaming = BTreeMap::from_iter(renaming.into_iter().map(|(old, new)| (old, new.scalar())));
            let equal = |key: &JoinKey| build::test(key.left.clone(), equality(key), key.right.substitute(&renaming));
            outer = outer.join(JoinKind::Semi, present, own.keys.iter().map(equal).collect());
        }
        (own.join(outer, JoinKind::Inner, rows, top, self.ids), copies)
    }
}

fn equality(key: &JoinKey) -> Operator {
    if key.nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq }
}

/// `value` as something that has extremes.
fn comparable(value: &Scalar) -> Scalar {
    match value.data_type() {
        float if float.is_floating() => build::ordinal(value.clone()),
        SqlType::Varchar => build::cast(value.clone(), &SqlType::Text),
        _ => value.clone(),
    }
}

/// `tree`, and a column of it for each of `values`. The first use of one that it has needs no new one.
fn with_columns(tree: Tree, values: impl IntoIterator<Item = Scalar>, ids: &mut Ids) -> (Tree, Vec<Column>) {
    let (available, mut columns, mut computed) = (tree.columns(), Vec::new(), Vec::new());
    for value in values {
        let own = value.as_column().filter(|it| available.contains(*it) && !columns.contains(*it)).cloned();
        columns.push(own.unwrap_or_else(|| {
            let column = ids.column(&value.to_string(), value.data_type());
            computed.push((column.clone(), value));
            column
        }));
    }
    (tree.map(computed), columns)
}
