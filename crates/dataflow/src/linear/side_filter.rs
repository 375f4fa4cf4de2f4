//! Filters one side of a join before its rows are paired.
//!
//! A join of shared arrangements has its sides' filters above it. Applied there alone, a row that fails one would first
//! meet every row of its key. So the join drops such a row as it reads it.
//!
//! A row on which a filter raises an error is kept, and the filter is applied to its pairs, which become the error rows.
//! A row's fate depends on its values alone, so a pair and its retraction are treated alike, whichever side changes.

use std::iter;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::datatypes::UInt32Type;

use super::expression::Evaluator;
use super::pace::{Clock, Pace, Slice};
use super::portion::Portion;
use super::source::{Portions, or_fault};
use crate::fault::{Fault, Result};
use crate::flow::Side;

/// The filters directly above a join that do not need both of its sides.
#[derive(Clone, Default)]
pub(crate) struct SideFilters {
    pub(super) key: SideFilter,
    pub(super) left: SideFilter,
    pub(super) right: SideFilter,
}

impl SideFilters {
    pub(super) fn push(&mut self, side: Side, predicate: Evaluator) {
        let filter = match side {
            Side::Key => &mut self.key,
            Side::Left => &mut self.left,
            Side::Right => &mut self.right,
        };
        // A key that is never NULL in a pair may be NULL in one side's rows.
        Arc::make_mut(&mut filter.predicates).push(predicate.admitting_nulls());
    }
}

/// Predicates over the join's columns, each applied to the rows that have passed those before it.
#[derive(Clone)]
pub(super) struct SideFilter {
    predicates: Arc<Vec<Evaluator>>,
    pace: Arc<Pace>,
}

impl Default for SideFilter {
    fn default() -> SideFilter {
        SideFilter { predicates: Arc::default(), pace: Arc::new(Pace::new(true)) }
    }
}

/// What a filter made of some rows.
pub(super) struct Verdict {
    pub keep: BooleanArray,
    /// Whether some were kept only because a predicate failed on them.
    pub has_errors: bool,
}

impl SideFilter {
    pub fn is_empty(&self) -> bool {
        self.predicates.is_empty()
    }

    /// Judges `rows`, with a pause after each slice, and goes on with what `then` makes of the verdict.
    pub fn judge(
        &self,
        rows: Portion,
        clock: Clock,
        then: impl FnOnce(Verdict) -> Result<Portions> + Send + 'static,
    ) -> Portions {
        let mut keep = BooleanBufferBuilder::new(rows.len());
        keep.append_n(rows.len(), true);
        let judging = Judging { filter: self.clone(), rows, clock, judged_rows: 0, keep, has_errors: false };
        let mut unfinished = Some((judging, then));
        let steps = iter::from_fn(move || {
            let (mut judging, then) = unfinished.take()?;
            Some(or_fault(judging.step().and_then(|()| {
                if judging.judged_rows < judging.rows.len() {
                    unfinished = Some((judging, then));
                    return Ok(Box::new(iter::once(Ok(Portion::pause(0)))) as Portions);
                }
                let keep = BooleanArray::new(judging.keep.finish(), None);
                let dropped = Some(keep.false_count()).filter(|&dropped| dropped > 0).map(Portion::pause);
                let rest = then(Verdict { keep, has_errors: judging.has_errors })?;
                Ok(Box::new(dropped.into_iter().map(Ok).chain(rest)))
            })))
        });
        Box::new(steps.flatten())
    }
}

struct Judging {
    filter: SideFilter,
    rows: Portion,
    clock: Clock,
    judged_rows: usize,
    keep: BooleanBufferBuilder,
    has_errors: bool,
}

impl Judging {
    /// Judges one slice. If that costs too much, the next step takes fewer rows.
    fn step(&mut self) -> Result<()> {
        let start = self.judged_rows;
        let end = self.rows.len().min(self.filter.pace.rows().saturating_add(start));
        let rows = self.rows.slice(start..end);
        let mut slice = Slice::begin(self.clock, rows.len(), rows.size_bytes());
        let fits = slice.fits(rows.size_bytes()) && self.apply(rows, &mut slice)?;
        self.filter.pace.observe(&slice, fits);
        if fits || end - start == 1 {
            self.judged_rows = end;
            self.has_errors |= !fits;
        }
        Ok(())
    }

    /// Says whether it got through `rows` within what `slice` may cost.
    fn apply(&mut self, mut rows: Portion, slice: &mut Slice) -> Result<bool> {
        let positions = (self.judged_rows..self.judged_rows + rows.len()).map(|position| position as u32);
        let positions = rows.append(Arc::new(UInt32Array::from_iter_values(positions)));
        let mut errors = Vec::new();
        for predicate in self.filter.predicates.iter() {
            let Some(passes) = predicate.evaluate(&mut rows, &mut errors, slice)? else { return Ok(false) };
            let passes =
                passes.as_boolean_opt().ok_or_else(|| Fault(format!("a filter gave {}", passes.data_type())))?;
            if passes.true_count() < rows.len() {
                let positions = rows.column(positions)?;
                for (&position, passes) in positions.as_primitive::<UInt32Type>().values().iter().zip(passes) {
                    self.keep.set_bit(position as usize, passes == Some(true));
                }
                rows.filter(passes);
            }
        }
        self.has_errors |= !errors.is_empty();
        Ok(true)
    }
}
