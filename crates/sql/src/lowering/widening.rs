//! Decides when a join that no offer serves makes a whole copy of its input, and not one more of what it needs.
//!
//! Narrow copies are made until together they would cost more than a whole one, which then serves all later views. Copies whose filters
//! exclude each other have each row once between them, and count as the widest of them. A lone copy of a range of some value counts half. So
//! the copies on one key never cost more than three whole ones. Nothing here can change an answer.

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;

use super::rows::Rows;
use super::sharing::{Offer, describe};
use crate::scalar::{Op, Scalar};

/// What it costs to sort, send and merge a row besides its columns, in their bytes.
const ROW_BYTES: usize = 16;
/// A guess at a value whose type has no fixed width.
const TEXT_BYTES: usize = 32;

/// The values of one expression that pass some filters. Each end says whether it is included.
#[derive(Default)]
struct Range {
    low: Option<(ScalarValue, bool)>,
    high: Option<(ScalarValue, bool)>,
}

/// By the text of the expression.
struct Ranges(BTreeMap<String, Range>);

impl Range {
    fn is_below(&self, other: &Range) -> bool {
        let (Some((high, has_high)), Some((low, has_low))) = (&self.high, &other.low) else { return false };
        high < low || high == low && !(*has_high && *has_low)
    }
}

impl Ranges {
    /// Of two bounds on one side it takes the last, so a range may be too wide.
    fn of(offer: &Offer) -> Self {
        let mut ranges = BTreeMap::<String, Range>::new();
        let filters = offer.filters.iter().filter_map(|text| serde_json::from_str::<Scalar>(text).ok());
        for filter in filters.flat_map(|filter| filter.conjuncts()) {
            if let Some((Op::In, [value, list @ ..])) = filter.as_call() {
                let literals = list.iter().filter_map(Scalar::as_literal).filter(|literal| !literal.is_null());
                let low = literals.clone().reduce(|low, next| if next < low { next } else { low });
                let high = literals.reduce(|high, next| if next > high { next } else { high });
                let [low, high] = [low, high].map(|end| end.map(|end| (end.clone(), true)));
                ranges.insert(describe(value), Range { low, high });
            }
            for (value, operator, bound) in filter.comparisons() {
                let Some(bound) = bound.as_literal() else { continue };
                let range = ranges.entry(describe(value)).or_default();
                if matches!(operator, Operator::Eq | Operator::GtEq | Operator::Gt) {
                    range.low = Some((bound.clone(), operator != Operator::Gt));
                }
                if matches!(operator, Operator::Eq | Operator::LtEq | Operator::Lt) {
                    range.high = Some((bound.clone(), operator != Operator::Lt));
                }
            }
        }
        Self(ranges)
    }

    fn exclude(&self, other: &Ranges) -> bool {
        let are_apart = |one: &Range, other: &Range| one.is_below(other) || other.is_below(one);
        self.0.iter().any(|(value, range)| other.0.get(value).is_some_and(|other| are_apart(range, other)))
    }
}

/// Whether a whole copy of `source` should be made in place of `narrow`, given the copies on `offer`.
pub fn should_widen(source: &Rows, narrow: &Offer, offers: &[Offer]) -> bool {
    let row_bytes = |offer: &Offer| {
        let column_bytes = |position| source.base.columns().field(position).data_type().primitive_width();
        let columns = offer.columns(source.width()).into_iter();
        ROW_BYTES + columns.map(|position| column_bytes(position).unwrap_or(TEXT_BYTES)).sum::<usize>()
    };
    // Each set's copies exclude each other. With it is its widest row.
    let mut sets = Vec::<(Vec<Ranges>, usize)>::new();
    let alike = offers.iter().filter(|offer| offer.source == narrow.source && offer.key == narrow.key);
    for offer in alike.chain([narrow]) {
        let ranges = Ranges::of(offer);
        match sets.iter_mut().find(|(set, _)| set.iter().all(|other| ranges.exclude(other))) {
            Some((set, widest_bytes)) => {
                set.push(ranges);
                *widest_bytes = row_bytes(offer).max(*widest_bytes);
            }
            None => sets.push((vec![ranges], row_bytes(offer))),
        }
    }
    let cost = |(set, bytes): &(Vec<Ranges>, usize)| match &set[..] {
        [only] if only.0.values().any(|range| range.low.is_some() || range.high.is_some()) => bytes / 2,
        _ => *bytes,
    };
    sets.iter().map(cost).sum::<usize>() > row_bytes(&Offer::whole(narrow.source, narrow.key.clone()))
}
