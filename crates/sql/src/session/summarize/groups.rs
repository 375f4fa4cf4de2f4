//! Has the owners of one relation do a part of a `Reduce`, also where joins lie between the two.
//!
//! The owners group their rows by all that the rest of the query needs of them, which is *carried*: the keys of the groups and of
//! the joins, and the arguments of aggregates with `DISTINCT`. Each row of a summary then stands for as many rows as it has counted.

use std::sync::Arc;

use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::Selection;
use crate::kernel::{Arithmetic, Kernel};
use crate::logical_plan::{Aggregate, Aggregator, Counts, Ids, JoinKind, Terms, Tree, Weight, add_up};
use crate::scalar::{Column, Columns, Op, Scalar, build};
use crate::scan::summary::{Partial, Summary};
use crate::session::source::Negative;
use crate::{Catalog, Result, Source};

/// Of the relations in a join, so many are tried. Each try copies the tree, and the largest tend to come first.
const MAX_TRIES: usize = 8;

/// A `Reduce`, with only the aggregates that are wanted.
#[derive(Clone)]
pub struct Grouping<'a> {
    pub catalog: &'a Catalog,
    pub source: Option<&'a Arc<dyn Source>>,
    pub input: &'a Tree,
    pub keys: Vec<(Column, Scalar)>,
    pub aggregates: Vec<(Column, Aggregate)>,
    pub counts: Counts,
}

impl Grouping<'_> {
    /// A tree with the same rows, unless no owners can do a part of the work.
    pub fn by_owners(mut self, ids: &mut Ids) -> Result<Option<Tree>> {
        let is_unknown =
            |(_, each): &(Column, Aggregate)| matches!(each.function, Aggregator::Pick { .. } | Aggregator::Other(..));
        if self.aggregates.iter().any(is_unknown) || self.keys.is_empty() && self.aggregates.is_empty() {
            return Ok(None);
        }
        if Selection::of(self.catalog, self.source, self.input).is_some() {
            return self.summarizing(&[], ids);
        }
        if self.counts == Counts::Signed
            || self.input.all_scalars().any(Scalar::is_volatile)
            || self.scalars().any(|scalar| scalar.is_volatile())
        {
            return Ok(None);
        }
        if let Tree::Map { input, computed } = self.input {
            let definitions = computed.iter().cloned().collect();
            self.scalars().for_each(|scalar| *scalar = scalar.substitute(&definitions));
            self.input = input;
        }
        let mut tries = self.paths().into_iter().map(|path| self.clone().summarizing(&path, ids));
        tries.find_map(Result::transpose).transpose()
    }

    fn scalars(&mut self) -> impl Iterator<Item = &mut Scalar> {
        let args = self.aggregates.iter_mut().flat_map(|(_, each)| &mut each.args);
        self.keys.iter_mut().map(|(_, key)| key).chain(args)
    }

    /// The ways down to each selection whose rows the operators above treat one by one, as positions among their inputs.
    fn paths(&self) -> Vec<Vec<usize>> {
        let mut paths = Vec::new();
        let mut pending = vec![(self.input, Vec::new())];
        while let Some((tree, path)) = pending.pop().filter(|_| paths.len() < MAX_TRIES) {
            let inputs = match tree {
                _ if Selection::of(self.catalog, self.source, tree).is_some() => {
                    paths.push(path);
                    continue;
                }
                Tree::Join(join) if join.kind == JoinKind::Inner => 2,
                Tree::Join(join) if join.kind != JoinKind::Full => 1,
                Tree::Filter { .. } => 1,
                _ => 0,
            };
            pending.extend((0..inputs).rev().map(|input| (tree.inputs()[input], [&path[..], &[input]].concat())));
        }
        paths
    }

    fn summarizing(mut self, path: &[usize], ids: &mut Ids) -> Result<Option<Tree>> {
        let mut rest = self.input.clone();
        let selected = std::mem::replace(rest.at_mut(path), Tree::unit());
        let selection = Selection::of(self.catalog, self.source, &selected).expect("the path leads to one");
        let mut carried = Carried { own: selected.columns(), is_alone: path.is_empty(), keys: Vec::new() };
        // Rows share the values that they are joined on, but seldom those that are compared in other ways.
        let is_equality = |test: &Scalar| matches!(test.as_call(), Some((Op::Infix(Operator::Eq), _)));
        if rest.all_scalars().any(|scalar| scalar.uses_any(&carried.own) && !is_equality(scalar)) {
            return Ok(None);
        }
        rest.all_scalars().for_each(|scalar| carried.columns_of(scalar));
        self.keys.iter_mut().for_each(|(_, key)| carried.value(key, ids));
        let mut summarized = Vec::new();
        let mut is_whole = path.is_empty();
        for (_, each) in &mut self.aggregates {
            let has_partials = each.is_linear() || !each.distinct && self.counts == Counts::Positive;
            if has_partials && each.args.len() <= 1 && each.args.iter().all(|arg| carried.is_own(arg)) {
                summarized.extend(each.args.clone());
            } else if each.distinct || !each.args.iter().any(|arg| arg.uses_any(&carried.own)) {
                each.args.iter_mut().for_each(|arg| carried.value(arg, ids));
                is_whole = false;
            } else {
                return Ok(None);
            }
        }
        if !is_whole && (self.counts == Counts::Signed || !carried.may_condense(&selection)) {
            return Ok(None);
        }
        let may_cancel = self.aggregates.iter().all(|(_, each)| each.is_linear())
            && !rest.all_scalars().any(Scalar::can_fail)
            && self.scalars().all(|scalar| summarized.contains(scalar) || !scalar.can_fail());

        let is_extreme = |(_, each): &(Column, Aggregate)| matches!(each.function, Aggregator::Min | Aggregator::Max);
        let only_extremes = is_whole && self.keys.is_empty() && self.aggregates.iter().all(is_extreme);

        let (mut columns, outputs): (Vec<_>, Vec<_>) = carried.keys.into_iter().unzip();
        let keys = outputs.len();
        let weight = rest.weigh(ids, self.counts)?;
        let mut terms = Partials { outputs, summarized, weight, partials: Vec::new(), is_possible: true };
        let (sums, results) = add_up(ids, &mut terms, self.keys.is_empty(), self.aggregates);
        if !terms.is_possible {
            return Ok(None);
        }
        let (partial_columns, partials): (Vec<_>, Vec<_>) = terms.partials.into_iter().unzip();
        columns.extend(partial_columns);
        let summary = Summary::Groups { keys, partials, may_cancel, only_extremes };
        let rows = selection.summarized(terms.outputs, summary, columns, Negative::Kept, ids)?;
        Ok(rows.map(|rows| {
            *rest.at_mut(path) = rows;
            results.of(rest.reduce(self.keys, sums))
        }))
    }
}

/// The keys of a summary.
struct Carried {
    /// The selection's columns.
    own: Columns,
    /// Whether all of the selection's rows reach the `Reduce`.
    is_alone: bool,
    keys: Vec<(Column, Scalar)>,
}

impl Carried {
    /// Whether the owners may compute it. A row that a join drops must not fail the query.
    fn is_own(&self, scalar: &Scalar) -> bool {
        self.is_alone || scalar.uses_only(&self.own) && scalar.uses_any(&self.own) && !scalar.can_fail()
    }

    /// Changes `scalar` so that it gives the same from a summary's rows.
    fn value(&mut self, scalar: &mut Scalar, ids: &mut Ids) {
        if !self.is_own(scalar) {
            return self.columns_of(scalar);
        }
        let known = self.keys.iter().position(|(_, known)| known == scalar).unwrap_or_else(|| {
            self.keys.push((ids.column("carried", scalar.data_type()), scalar.clone()));
            self.keys.len() - 1
        });
        *scalar = self.keys[known].0.scalar();
    }

    fn columns_of(&mut self, scalar: &Scalar) {
        for column in &scalar.columns() & &self.own {
            if self.keys.iter().all(|(known, _)| *known != column) {
                self.keys.push((column.clone(), column.scalar()));
            }
        }
    }

    /// Not if the relation's key is among them. Nor with floats, of which one group may hold both zeros.
    fn may_condense(&self, selection: &Selection) -> bool {
        let values = Vec::from_iter(self.keys.iter().map(|(_, key)| key.substitute(&selection.computed)));
        let is_carried = |&position: &usize| values.contains(&selection.columns[position].scalar());
        let has_key = selection.relation.layout.iter().any(|it| !it.key.is_empty() && it.key.iter().all(is_carried));
        !has_key && !values.iter().any(|value| value.data_type().is_floating())
    }
}

/// The aggregates that the owners are to compute, each with the column that gives it.
struct Partials {
    outputs: Vec<Scalar>,
    /// The arguments that the owners aggregate. Any other is the same for all rows that a row of a summary stands for.
    summarized: Vec<Scalar>,
    /// Of the rows that a summary is joined with.
    weight: Option<Scalar>,
    partials: Vec<(Column, Partial)>,
    is_possible: bool,
}

impl Partials {
    fn column(&mut self, ids: &mut Ids, value: Option<&Scalar>, partial: impl Fn(Option<usize>) -> Partial) -> Scalar {
        let partial = partial(value.map(|value| {
            self.outputs.iter().position(|output| output == value).unwrap_or_else(|| {
                self.outputs.push(value.clone());
                self.outputs.len() - 1
            })
        }));
        if let Some((column, _)) = self.partials.iter().find(|(_, known)| *known == partial) {
            return column.scalar();
        }
        let data_type = partial.data_type(&Vec::from_iter(self.outputs.iter().map(Scalar::data_type)));
        self.is_possible &= data_type.is_some();
        let column = ids.column("partial", data_type.unwrap_or(SqlType::Int64));
        self.partials.push((column.clone(), partial));
        column.scalar()
    }
}

impl Terms for Partials {
    fn counted(&mut self, ids: &mut Ids, value: Option<&Scalar>) -> Scalar {
        if value.is_some_and(|value| !self.summarized.contains(value)) {
            return Weight(self.counted(ids, None)).counted(ids, value);
        }
        let count = self.column(ids, value, Partial::Count);
        let Some(weight) = self.weight.clone() else { return count };
        let factors = vec![build::cast(count, &SqlType::Int64), weight];
        build::kernel(Kernel::Arithmetic(Arithmetic::Multiply), factors, SqlType::Int64)
    }

    fn summed(&mut self, ids: &mut Ids, value: &Scalar) -> Vec<Scalar> {
        if !self.summarized.contains(value) {
            return Weight(build::cast(self.counted(ids, None), &SqlType::Int64)).summed(ids, value);
        }
        let sum = self.column(ids, Some(value), |value| Partial::Sum(value.unwrap_or_default()));
        match self.weight.clone() {
            Some(weight) => Weight(weight).summed(ids, &sum),
            None => vec![sum],
        }
    }

    fn chosen(&mut self, ids: &mut Ids, function: &Aggregator, value: &Scalar) -> Scalar {
        if !self.summarized.contains(value) {
            return value.clone();
        }
        let partial = if *function == Aggregator::Min { Partial::Min } else { Partial::Max };
        self.column(ids, Some(value), |value| partial(value.unwrap_or_default()))
    }
}
