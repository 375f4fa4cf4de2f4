//! Makes each call of `random()` or of a sequence's function give one value for one row.
//!
//! Binding copies operands: `abs(x)` is a `CASE` that has `x` three times. So a call becomes a column, just below the
//! first operator that uses it. A join's conditions are left alone, since no input has their pairs of rows.
//!
//! A sequence's functions are called in the order in which they are written, and only for the rows whose evaluation reaches them.

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use repr::SqlType;

use super::{Ids, Tree};
use crate::bind::guard::Reach;
use crate::kernel::Kernel;
use crate::scalar::{Column, Columns, Op, Scalar, build};

/// The name of a column that holds a draw.
const DRAWN: &str = "random() drawn";
/// Each call's guard may be as large as its expression. Among more calls than this, `nextval` has none, and so skips values.
const MAX_GUARDED_CALLS: usize = 64;

impl Tree {
    pub fn draw_once(&mut self, ids: &mut Ids) {
        self.draw(ids, &mut BTreeMap::new());
    }

    /// Makes the draws that copies share differ from one run of the statement to the next.
    pub fn seed_draws(&mut self, seed: u64) {
        self.rewrite(&|scalar| {
            scalar.rewrite(&|part| {
                let (&Op::Random(number), row @ [_, ..]) = part.as_call()? else { return None };
                let salt = [build::literal(seed), build::literal(number as u64)];
                Some(build::kernel(Kernel::Draw, [&salt, row].concat(), SqlType::Float64))
            })
        });
    }

    /// Makes the seeded draws in the step of the recursion with this `number` differ from one `level` to the next. Calls that
    /// are older than the recursion are in a `WITH` query, whose rows stay the same.
    pub fn seed_level(&mut self, number: usize, level: u64) {
        let reseeded = |part: &Scalar| {
            let (Op::Kernel(Kernel::Draw), [seed, call, row @ ..]) = part.as_call()? else { return None };
            let is_own = matches!(call.as_literal(), Some(&ScalarValue::UInt64(Some(call))) if call > number as u64);
            let salt = [seed.clone(), call.clone(), build::literal(level)];
            is_own.then(|| build::kernel(Kernel::Draw, [&salt, row].concat(), SqlType::Float64))
        };
        self.rewrite(&|scalar| scalar.rewrite(&reseeded));
    }

    /// The calls of `random()` in this operator's own expressions, by their numbers.
    pub(super) fn draws(&self) -> BTreeMap<usize, Scalar> {
        let mut calls = BTreeMap::new();
        for scalar in self.scalars() {
            scalar.any(&mut |part| {
                calls.extend(number_of(part).map(|number| (number, part.clone())));
                false
            });
        }
        calls
    }

    /// `columns` has one for each call that has been met, by its number.
    fn draw(&mut self, ids: &mut Ids, columns: &mut BTreeMap<usize, Column>) {
        self.inputs_mut().into_iter().for_each(|input| input.draw(ids, columns));
        // A call that is a column already stays that one.
        if let Self::Map { computed, .. } = self
            && computed.iter().all(|(column, scalar)| scalar.is_volatile() && *column.name == *DRAWN)
        {
            return;
        }
        let mut calls = BTreeMap::new();
        for (number, call) in self.draws() {
            calls.insert(columns.entry(number).or_insert_with(|| ids.column(DRAWN, call.data_type())).clone(), call);
        }
        if calls.is_empty() || matches!(self, Self::Join(_)) {
            return;
        }
        // The other predicates stay next to their relation, where they may be a lookup.
        let mut stable = Vec::new();
        if let Self::Filter { predicates, .. } = self {
            stable.extend(predicates.extract_if(.., |predicate| !predicate.is_volatile()));
        }
        for scalar in self.scalars_mut() {
            *scalar = scalar.rewrite(&|part| Some(columns[&number_of(part)?].scalar()));
        }
        for call in calls.values_mut() {
            let own = number_of(call);
            *call = call.rewrite(&|part| Some(columns[&number_of(part).filter(|it| Some(*it) != own)?].scalar()));
        }
        let users = Vec::from_iter(self.scalars().into_iter().cloned());
        if let [input] = &mut self.inputs_mut()[..] {
            let drawn = input.columns();
            calls.retain(|column, _| !drawn.contains(column));
            let rows = std::mem::replace(*input, Self::unit()).filter(stable);
            **input = rows.map_in_turn(guarded(calls, users, drawn));
        }
    }

    /// Adds columns that may each use those before them.
    fn map_in_turn(mut self, columns: Vec<(Column, Scalar)>) -> Self {
        let (mut layer, mut defined) = (Vec::new(), Columns::new());
        for (column, scalar) in columns {
            if scalar.uses_any(&defined) {
                self = self.map(std::mem::take(&mut layer));
                defined.clear();
            }
            defined.insert(column.clone());
            layer.push((column, scalar));
        }
        self.map(layer)
    }
}

/// The `calls` in order, each of which has its effect only for the rows in which one of its `users` reads its column.
fn guarded(mut calls: BTreeMap<Column, Scalar>, mut users: Vec<Scalar>, mut known: Columns) -> Vec<(Column, Scalar)> {
    let are_few = calls.len() <= MAX_GUARDED_CALLS;
    known.extend(calls.keys().cloned());
    for (column, call) in calls.iter_mut().rev() {
        known.remove(column);
        if matches!(call.as_call(), Some((Op::Effect(_, function), _)) if are_few || function.name() != "nextval") {
            let reach = Reach { columns: &[column.clone()].into(), for_choices: &known, for_connectives: Some(&known) };
            let guard = build::or(users.iter().map(|user| reach.guard(user)));
            *call = build::case([(guard, call.clone())], build::null(&column.data_type));
            users.push(call.clone());
        }
    }
    calls.into_iter().collect()
}

pub(super) fn number_of(scalar: &Scalar) -> Option<usize> {
    if let Some((&(Op::Random(number) | Op::Effect(number, _)), _)) = scalar.as_call() { Some(number) } else { None }
}
