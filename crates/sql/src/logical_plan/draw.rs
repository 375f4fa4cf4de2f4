//! Makes each call of `random()` give one value for one row.
//!
//! Binding copies operands: `abs(x)` is a `CASE` that has `x` three times. So a call becomes a column, just below the
//! first operator that uses it. A join's conditions are left alone, since no input has their pairs of rows.

use std::collections::BTreeMap;

use repr::SqlType;

use super::{Ids, Tree};
use crate::kernel::Kernel;
use crate::scalar::{Column, Op, Scalar, build};

/// The name of a column that holds a draw.
const DRAWN: &str = "random() drawn";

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
            && computed.iter().all(|(column, scalar)| number_of(scalar).is_some() && *column.name == *DRAWN)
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
        if let [input] = &mut self.inputs_mut()[..] {
            let drawn = input.columns();
            calls.retain(|column, _| !drawn.contains(column));
            **input = std::mem::replace(*input, Self::unit()).filter(stable).map(calls.into_iter().collect());
        }
    }
}

pub(super) fn number_of(scalar: &Scalar) -> Option<usize> {
    if let Some((&(Op::Random(number) | Op::Effect(number, _)), _)) = scalar.as_call() { Some(number) } else { None }
}
