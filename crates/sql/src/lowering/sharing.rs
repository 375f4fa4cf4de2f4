//! Arranges the inputs of joins, using what is there before making more.
//!
//! A new arrangement has only the rows and columns that its join needs. Later views are offered it, and use it if it
//! has all that they need. If it does not, they make their own, until one with every row and column is cheaper
//! ([`super::widening`]). That serves all that come after.
//! The filters that an arrangement lacks go above the join, which applies them to its rows before it pairs them.

use std::collections::BTreeMap;

use dataflow::Plan;
use repr::ArrangementId;
use serde::{Deserialize, Serialize};

use super::Maintainer;
use super::rows::Rows;
use super::widening::should_widen;
use crate::scalar::{Columns, Scalar};
use crate::{Error, Result, SqlType};

/// Some of an arrangement's rows and columns under another key. Numbers are positions among its columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    pub source: ArrangementId,
    pub key: Vec<usize>,
    /// `None` for all the other columns.
    values: Option<Vec<usize>>,
    /// As text. A view that has the same filters has their expressions too.
    pub(super) filters: Vec<String>,
}

impl Offer {
    pub fn whole(source: ArrangementId, key: Vec<usize>) -> Self {
        Self { source, key, values: None, filters: Vec::new() }
    }

    /// Those of a source of this `width`, the key first.
    pub(super) fn columns(&self, width: usize) -> Vec<usize> {
        let values = self.values.clone().unwrap_or_else(|| (0..width).filter(|c| !self.key.contains(c)).collect());
        [&self.key[..], &values].concat()
    }

    /// Derives the offered arrangement of `rows`, which have all of its filters. Gives the source's columns in it too.
    fn derive(&self, plan: &mut Plan, rows: &Rows) -> Result<(ArrangementId, Vec<usize>)> {
        let columns = self.columns(rows.width());
        let filters = rows.filters.iter().filter(|filter| self.has(filter)).cloned().collect();
        let outputs: Vec<_> = columns.iter().map(|&position| rows.at(position)).collect();
        let flow = Rows { filters, ..rows.clone() }.flow_resolved(&outputs)?;
        Ok((plan.derive(flow, self.key.len(), None)?, columns))
    }

    /// Derives an offer that has no filters.
    pub fn derive_unfiltered(&self, plan: &mut Plan) -> Result<(ArrangementId, Vec<usize>)> {
        let rows = Rows::stored(plan, self.source)?;
        self.derive(plan, &rows)
    }

    /// Keeps its filters in step with an enum, whose labels are part of their text.
    pub(crate) fn replace_type(&mut self, old: &SqlType, new: &SqlType) -> Result<()> {
        let text = |data_type| serde_json::to_string(data_type).map_err(Error::internal);
        let (old, new) = (text(old)?, text(new)?);
        self.filters.iter_mut().for_each(|filter| *filter = filter.replace(&old, &new));
        Ok(())
    }

    fn has(&self, filter: &Scalar) -> bool {
        self.filters.contains(&describe(filter))
    }

    fn covers(&self, rows: &Rows, used: &[usize]) -> bool {
        let deferred = rows.filters.iter().filter(|filter| !self.has(filter)).flat_map(Scalar::columns);
        let holds =
            |position| self.key.contains(&position) || self.values.as_ref().is_none_or(|v| v.contains(&position));
        // A filter that is put off can't keep a row from one that fails on it.
        let fails_early = rows.filters.iter().any(|filter| filter.can_fail() && self.has(filter))
            && !rows.filters.iter().all(|filter| self.has(filter));
        !fails_early
            && self.filters.iter().all(|text| rows.filters.iter().any(|filter| describe(filter) == *text))
            && used.iter().copied().chain(deferred.map(|column| column.id)).all(holds)
    }
}

pub(super) fn describe(filter: &Scalar) -> String {
    serde_json::to_string(filter).unwrap_or_else(|_| filter.to_string())
}

/// The positions of `keys`, if each is a column of the arrangement that `rows` read.
fn stored_positions(rows: &Rows, keys: &[Scalar]) -> Option<Vec<usize>> {
    rows.stored?;
    keys.iter().map(|key| Some(rows.resolve(key).as_column()?.id)).collect()
}

/// The order of `keys` in which `rows` are arranged already.
pub fn known_order(rows: &Rows, keys: &[Scalar]) -> Option<Vec<usize>> {
    let positions = stored_positions(rows, keys)?;
    let order = |key: &Vec<usize>| -> Option<Vec<usize>> {
        let order = key.iter().map(|column| positions.iter().position(|position| position == column));
        order
            .collect::<Option<Vec<_>>>()
            .filter(|order| order.len() == keys.len() && (0..keys.len()).all(|i| order.contains(&i)))
    };

    rows.key.as_ref().and_then(order)
}

impl Maintainer<'_> {
    /// `rows` as an arrangement whose key is `keys`, with at least the columns `needed`. Filters may be left to apply
    /// to what is read from it, unless `filter_now`.
    pub(super) fn arrange(&mut self, rows: &Rows, keys: &[Scalar], needed: &Columns, filter_now: bool) -> Result<Rows> {
        let mut used: Vec<_> =
            rows.among(needed).iter().flat_map(|c| rows.defined[c].columns()).map(|c| c.id).collect();
        used.sort_unstable();
        used.dedup();
        let Some((source, key)) = rows.stored.zip(stored_positions(rows, keys)) else {
            return self.arrange_anew(rows, keys, used);
        };
        if rows.key.as_ref() == Some(&key) && !filter_now {
            return Ok(rows.clone());
        }
        let fits = |offer: &Offer| {
            let filtered = !filter_now || rows.filters.iter().all(|filter| offer.has(filter));
            offer.source == source && offer.key == key && filtered && offer.covers(rows, &used)
        };
        let accepted = self.offers.iter().position(fits);
        self.accepted.extend(accepted);
        let offer = accepted.map(|index| self.offers[index].clone()).unwrap_or_else(|| {
            let values = Some(used.iter().copied().filter(|position| !key.contains(position)).collect());
            let narrow =
                Offer { source, key: key.clone(), values, filters: rows.filters.iter().map(describe).collect() };
            let whole = Offer::whole(source, key.clone());
            if fits(&whole) && should_widen(rows, &narrow, self.offers) {
                self.cheaper.push(whole);
            }
            narrow
        });
        let (id, columns) = offer.derive(self.plan, rows)?;
        let deferred = rows.filters.iter().filter(|filter| !offer.has(filter)).cloned().collect();
        self.made.push(offer);
        let moved = |position| columns.iter().position(|&column| column == position);
        Ok(Rows { filters: deferred, ..rows.clone() }.moved_to(Rows::stored(self.plan, id)?, moved))
    }

    fn arrange_anew(&mut self, rows: &Rows, keys: &[Scalar], used: Vec<usize>) -> Result<Rows> {
        let mut outputs: Vec<_> = keys.iter().map(|key| rows.resolve(key)).collect();
        let values: Vec<_> =
            used.into_iter().map(|position| rows.at(position)).filter(|v| !outputs.contains(v)).collect();
        outputs.extend(values);
        let id = self.plan.derive(rows.flow_resolved(&outputs)?, keys.len(), None)?;
        let mut new_positions = BTreeMap::new();
        for (position, output) in outputs.iter().enumerate() {
            if let Some(column) = output.as_column() {
                new_positions.entry(column.id).or_insert(position);
            }
        }
        let moved = |position| new_positions.get(&position).copied();
        Ok(Rows { filters: Vec::new(), ..rows.clone() }.moved_to(Rows::stored(self.plan, id)?, moved))
    }
}
