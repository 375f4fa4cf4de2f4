//! Turns a bound query into a lookup's program, if it only filters, computes, sorts and limits the rows under some keys.
//!
//! Keys are found, and an index is chosen, by the rules of a [`Scan`](crate::Scan).

use std::cell::RefCell;
use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use dataflow::Ranking;

use super::step::Step;
use super::{LookupTarget, Program};
use crate::bind::Bound;
use crate::logical_plan::{Order, Origin, Top, Tree, with_used};
use crate::scalar::{Column, Columns, Evaluator, Scalar, build, schema_of};
use crate::scan::keys::{access_paths, by_position, candidates, key_positions};
use crate::{Catalog, Layout, Relation};

/// A constant stands in the tree as a column whose id is this much more than its position. No other comes near.
const FIRST_CONSTANT_ID: usize = usize::MAX / 2;

/// A relation, the ids of its columns, and the conditions on them.
type Filtered<'a> = (&'a Arc<Relation>, &'a [Column], &'a [Scalar]);

/// The operators of `tree` from the top down, and the filtered relation below them, if it has no more than a lookup may.
fn split(mut tree: &Tree) -> Option<(Vec<&Tree>, Filtered<'_>)> {
    let mut operators = Vec::new();
    loop {
        let input = match tree {
            Tree::Filter { input, predicates } => match &**input {
                Tree::Get { origin: Origin::Relation(relation), columns } => {
                    return Some((operators, (relation, columns, predicates)));
                }
                _ => input,
            },
            Tree::Map { input, .. } => input,
            Tree::Top {
                input,
                top: Top { partition, rank: None, ranking: Ranking::RowNumber, drops_signs: false, .. },
            } if partition.is_empty() => input,
            _ => return None,
        };
        operators.push(std::mem::replace(&mut tree, input));
    }
}

/// Whether `tree` has a lookup's operators, and some condition on each column of a key.
pub fn filters_by_a_key(catalog: &Catalog, tree: &Tree) -> bool {
    let Some((_, (relation, columns, predicates))) = split(tree) else { return false };
    let tested = with_used(&Columns::new(), predicates);
    let mut layouts = access_paths(catalog, relation).filter_map(|path| path.layout.as_ref());
    layouts.any(|layout| !layout.key.is_empty() && layout.key.iter().all(|&key| tested.contains(&columns[key])))
}

pub fn program(catalog: &Catalog, mut bound: Bound, schema: &SchemaRef) -> Option<Program> {
    if bound.tree.all_scalars().any(Scalar::is_volatile) {
        return None;
    }
    let mut constants = take_constants(&mut bound.tree);
    let (operators, (relation, columns, predicates)) = split(&bound.tree)?;
    let conjuncts = build::and(predicates.iter().cloned()).conjuncts();
    let positions = by_position(columns);
    let by_position = Vec::from_iter(conjuncts.iter().map(|conjunct| conjunct.substitute(&positions)));
    let mut layouts = access_paths(catalog, relation).filter_map(|path| path.stored().ok());
    let (layout, key) = layouts.find_map(|layout| Some((layout, key_conditions(&by_position, layout)?)))?;
    // A probe finds only rows that meet the conditions on the key.
    let is_left = |index: &usize| key.iter().all(|(conjunct, _)| conjunct != index);
    let rest = Vec::from_iter((0..conjuncts.len()).filter(is_left).map(|index| conjuncts[index].clone()));
    let mut position_of = |value: &Scalar| {
        as_constant(value).unwrap_or_else(|| {
            constants.push(value.clone());
            constants.len() - 1
        })
    };
    let key = key.into_iter().map(|(_, values)| values.into_iter().map(&mut position_of).collect()).collect();

    let needed = with_used(&needed_by(&bound, &operators), &rest);
    let read = Vec::from_iter(columns.iter().zip(&layout.columns).filter(|(column, _)| needed.contains(column)));
    let mut stored = Vec::from_iter(read.iter().map(|&(_, &position)| position));
    stored.sort_unstable();
    stored.dedup();
    let given = needed.iter().filter(|column| column.id >= FIRST_CONSTANT_ID);
    let inputs = read.iter().map(|&(column, _)| column).chain(given.clone());
    let mut steps = Steps { columns: inputs.cloned().collect(), steps: Vec::new() };
    steps.filter(&rest)?;
    operators.iter().rev().try_for_each(|operator| steps.operator(operator, &needed))?;
    steps.sort(&bound.order)?;
    Some(Program {
        constants,
        key,
        read_inputs: read.iter().map(|&(_, position)| stored.partition_point(|other| other < position)).collect(),
        constant_inputs: given.map(|column| column.id - FIRST_CONSTANT_ID).collect(),
        outputs: bound.columns().iter().map(|column| steps.position(column)).collect::<Option<_>>()?,
        steps: steps.steps,
        schema: schema.clone(),
        target: LookupTarget {
            arrangement: layout.arrangement,
            schema: catalog.plan().arrangement(layout.arrangement)?.schema.clone(),
            columns: stored,
            is_fallible: !layout.fallible.is_empty(),
        },
    })
}

/// Puts a column in the place of each expression that has a parameter and no column, and gives those expressions.
fn take_constants(tree: &mut Tree) -> Vec<Scalar> {
    let constants = RefCell::new(Vec::new());
    let replace = |part: &Scalar| {
        (part.uses_only(&Columns::new()) && part.has_parameter()).then(|| {
            let mut constants = constants.borrow_mut();
            constants.push(part.clone());
            Column::at(FIRST_CONSTANT_ID + constants.len() - 1, &part.data_type()).scalar()
        })
    };
    tree.rewrite(&|scalar: &Scalar| scalar.rewrite(&replace));
    constants.into_inner()
}

fn as_constant(scalar: &Scalar) -> Option<usize> {
    scalar.as_column()?.id.checked_sub(FIRST_CONSTANT_ID)
}

/// For each column of the key, which of `conjuncts` leaves it the fewest values, and those.
fn key_conditions<'a>(conjuncts: &'a [Scalar], layout: &Layout) -> Option<Vec<(usize, Vec<&'a Scalar>)>> {
    let is_given = |value: &Scalar| value.as_literal().is_some() || as_constant(value).is_some();
    let condition = |position| {
        let limits = conjuncts.iter().enumerate().filter_map(|(index, conjunct)| {
            let (limited, values) = candidates(conjunct, layout, is_given)?;
            (limited == position).then_some((index, values))
        });
        limits.min_by_key(|(_, values)| values.len())
    };
    key_positions(layout).map(condition).collect::<Option<Vec<_>>>().filter(|key| !key.is_empty())
}

/// The columns that the answer depends on.
fn needed_by(bound: &Bound, operators: &[&Tree]) -> Columns {
    let mut needed = Columns::from_iter(bound.columns());
    needed.extend(bound.order.iter().map(|(column, _)| column.clone()));
    for operator in operators {
        match operator {
            Tree::Filter { predicates, .. } => needed = with_used(&needed, predicates),
            Tree::Map { computed, .. } => {
                let wanted = computed.iter().filter(|(column, _)| needed.contains(column));
                needed = with_used(&needed, wanted.map(|(_, scalar)| scalar));
            }
            Tree::Top { top, .. } => needed.extend(top.order.iter().map(|(column, _)| column.clone())),
            _ => unreachable!("a lookup has no other operator"),
        }
    }
    needed
}

/// The steps so far, and the columns that they give.
struct Steps {
    steps: Vec<Step>,
    columns: Vec<Column>,
}

impl Steps {
    fn position(&self, column: &Column) -> Option<usize> {
        self.columns.iter().position(|other| other == column)
    }

    fn operator(&mut self, operator: &Tree, needed: &Columns) -> Option<()> {
        match operator {
            Tree::Filter { predicates, .. } => self.filter(predicates)?,
            Tree::Map { computed, .. } => {
                let input = schema_of(&self.columns);
                let wanted = computed.iter().filter(|(column, _)| needed.contains(column));
                let computed = wanted.clone().map(|(_, scalar)| Evaluator::new(scalar, &input).ok());
                self.steps.push(Step::Map { computed: computed.collect::<Option<_>>()?, input });
                self.columns.extend(wanted.map(|(column, _)| column.clone()));
            }
            Tree::Top { top, .. } => {
                self.sort(&top.order)?;
                let limit = top.limit.unwrap_or(u64::MAX).try_into().ok()?;
                self.steps.push(Step::Limit { offset: top.offset.try_into().ok()?, limit });
            }
            _ => unreachable!("a lookup has no other operator"),
        }
        Some(())
    }

    fn filter(&mut self, predicates: &[Scalar]) -> Option<()> {
        if !predicates.is_empty() {
            let input = schema_of(&self.columns);
            let condition = Evaluator::new(&build::and(predicates.iter().cloned()), &input).ok()?;
            self.steps.push(Step::Filter { input, condition });
        }
        Some(())
    }

    fn sort(&mut self, order: &Order) -> Option<()> {
        let mut keys = Vec::new();
        for (column, direction) in order {
            keys.push((self.position(column)?, SortOptions::new(direction.descending, direction.nulls_first)));
        }
        self.steps.extend((!keys.is_empty()).then_some(Step::Sort(keys)));
        Some(())
    }
}
