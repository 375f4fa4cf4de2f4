//! Runs flows. A flow is flattened into branches, each a source and the steps applied to it.
//!
//! Every step is linear: its output for a sum of updates is the sum of its outputs. So a branch can
//! work on any portion of its source by itself, stop between any two portions, and cut one that costs too much.

mod expression;
mod join;
mod pace;
mod portion;
mod replay;
mod shared_probes;
mod side_filter;
mod slices;
mod source;
mod step;
mod unnest;

pub(crate) use expression::contain_panic;
pub use expression::panic_is_contained;
pub use pace::{Clock, count_work, is_overdue};

pub(crate) use portion::{Portion, hash_rows, in_key_hashes};
pub(crate) use shared_probes::SharedProbes;
pub(crate) use slices::{Slicer, Slicing};
pub(crate) use source::{Context, Source};
pub(crate) use step::{RecursiveStep, WORKING};

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Int32Array, Scalar};
use arrow::compute::kernels::{boolean::or, cmp::eq};
use datafusion_physical_expr::expressions::Column;
use repr::ArrangementId;
use trace::Updates;

use crate::fault::{Fault, Result};
use crate::flow::{Demand, Flow, Operator};
use crate::reader::error_rows;
use crate::sorter::column_text_bytes;
use expression::Evaluator;
use pace::{Pace, Slice};
use side_filter::SideFilters;

/// One path from a flow's leaf to its root.
pub(crate) struct Branch {
    pub source: Source,
    /// Which of the source's columns any step, or the output, uses.
    needed: Vec<bool>,
    steps: Vec<Step>,
    pace: Pace,
}

/// What came of one portion of a source.
#[derive(Default)]
pub(crate) struct Outcome {
    pub read_updates: usize,
    pub rows: Option<Portion>,
    /// For the rows on which a step failed.
    pub errors: Vec<Updates>,
}

#[derive(Clone)]
enum Step {
    /// Drops what a slice would lack, so that no later step can tell whether the source was one.
    Demand(Demand),
    Filter(Evaluator),
    /// A filter that the join has applied to one side. It is left only to make error rows of the pairs that it fails on.
    Recheck(Evaluator),
    Map(Vec<Output>),
    Bucket {
        of: Vec<usize>,
        count: u32,
    },
    /// The columns that hold its lists.
    Unnest(std::ops::Range<usize>),
    Negate,
}

#[derive(Clone)]
enum Output {
    Unused,
    Copied(usize),
    Computed(Evaluator),
}

impl Branch {
    /// The branches whose sum is `flow`.
    pub fn all_of(flow: &Flow) -> Result<Vec<Branch>> {
        Branch::needing(flow, vec![true; flow.columns().fields().len()])
    }

    fn needing(flow: &Flow, mut needed: Vec<bool>) -> Result<Vec<Branch>> {
        let leaf = |source, needed| Ok(vec![Branch { source, needed, steps: Vec::new(), pace: Pace::new(false) }]);
        let (input, step) = match flow.operator() {
            Operator::Get(id) => {
                flow.demands().iter().for_each(|demand| needed[demand.column] = true);
                let steps = flow.demands().iter().cloned().map(Step::Demand).collect();
                return Ok(vec![Branch { source: Source::Get(*id), needed, steps, pace: Pace::new(false) }]);
            }
            Operator::Join(left, right, _) => return leaf(Source::Join(*left, *right, SideFilters::default()), needed),
            Operator::Due(schedule) => return leaf(Source::Due(*schedule), needed),
            Operator::Top(id, part, top) => return leaf(Source::Top(*id, *part, top.clone()), needed),
            Operator::Constant(rows) => return leaf(Source::Constant(rows.clone()), needed),
            Operator::Union(inputs) => {
                let branches = inputs.iter().map(|input| Branch::needing(input, needed.clone()));
                return Ok(branches.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect());
            }
            Operator::Negate(input) => (input, Step::Negate),
            Operator::Filter(input, predicate) => (input, Step::Filter(Evaluator::new(predicate, input)?)),
            Operator::Bucket { input, of, count } => {
                needed.pop();
                (input, Step::Bucket { of: of.clone(), count: *count })
            }
            Operator::Unnest(input, lists) => {
                needed.pop();
                (input, Step::Unnest(needed.len() - lists..needed.len()))
            }
            Operator::Map(input, expressions) => {
                let used = std::mem::replace(&mut needed, vec![false; input.columns().fields().len()]);
                let outputs = expressions.iter().zip(used).map(|(expression, used)| {
                    Ok(match expression.downcast_ref::<Column>() {
                        _ if !used => Output::Unused,
                        Some(column) => Output::Copied(column.index()),
                        None => Output::Computed(Evaluator::new(expression, input)?),
                    })
                });
                (input, Step::Map(outputs.collect::<Result<_>>()?))
            }
        };
        step.reads().into_iter().for_each(|column| needed[column] = true);
        let mut branches = Branch::needing(input, needed)?;
        for branch in &mut branches {
            branch.push(step.clone(), input);
        }
        Ok(branches)
    }

    fn demands(&self) -> impl Iterator<Item = &Demand> {
        self.steps.iter().map_while(|step| if let Step::Demand(demand) = step { Some(demand) } else { None })
    }

    /// Whether its source is the join of `left` and `right`, and it uses that `column` of it.
    pub fn reads_join(&self, left: ArrangementId, right: ArrangementId, column: usize) -> bool {
        matches!(self.source, Source::Join(own_left, own_right, _) if (own_left, own_right) == (left, right))
            && self.needed[column]
    }

    /// Adds a step that is applied to `input`, of which this is a branch.
    fn push(&mut self, mut step: Step, input: &Flow) {
        if let (Step::Filter(predicate), Source::Join(.., filters)) = (&step, &mut self.source)
            && let Some(side) = input.side_of(predicate.reads())
        {
            filters.push(side, predicate.clone());
            step = Step::Recheck(predicate.clone());
        }
        if step.evaluates() {
            self.pace = Pace::new(true);
        }
        self.steps.push(step);
    }

    /// Takes this worker's share of the source through every step, a slice of a portion at a time.
    pub fn run(self: Arc<Self>, context: &Context) -> Result<impl Iterator<Item = Result<Outcome>> + Send + use<>> {
        let source = self.source.read(&self.needed, context)?;
        Ok(self.run_on(source, context.clock))
    }

    fn run_on(
        self: Arc<Self>,
        mut source: source::Portions,
        clock: Clock,
    ) -> impl Iterator<Item = Result<Outcome>> + Send {
        let mut unfinished = None;
        std::iter::from_fn(move || {
            let next = unfinished.take().map(Ok).or_else(|| Some(source.next()?.map(|portion| (portion, 0))))?;
            Some(next.and_then(|(portion, start): (Portion, usize)| {
                if portion.is_empty() {
                    return Ok(Outcome { read_updates: portion.dropped_updates, ..Outcome::default() });
                }
                let end = portion.len().min(self.pace.rows().saturating_add(start));
                let outcome = self.apply(portion.slice(start..end), clock)?;
                let start = start + outcome.read_updates;
                unfinished = (start < portion.len()).then_some((portion, start));
                Ok(outcome)
            }))
        })
    }

    /// Reads nothing if the rows cost too much together, and then takes fewer the next time.
    fn apply(&self, source: Portion, clock: Clock) -> Result<Outcome> {
        let source_bytes = source.size_bytes();
        let mut slice = Slice::begin(clock, source.len(), source_bytes);
        let mut portion = source.clone();
        let mut errors = Vec::new();
        let mut fits = slice.fits(source_bytes);
        for step in self.steps.iter().filter(|step| source.has_errors || !matches!(step, Step::Recheck(_))) {
            fits = fits && (portion.is_empty() || step.apply(&mut portion, &mut errors, &mut slice)?);
        }
        self.pace.observe(&slice, fits);
        match source.len() {
            read_updates if fits => {
                Ok(Outcome { read_updates, rows: (!portion.is_empty()).then_some(portion), errors })
            }
            1 => {
                let why = match pace::is_overworked() {
                    true => "a row of the view is too costly: its expressions go through too much text".to_owned(),
                    false => format!("a row of the view is too large: it takes over {} MiB", slice.max_bytes >> 20),
                };
                Ok(Outcome {
                    read_updates: 1,
                    rows: None,
                    errors: vec![error_rows(&source.into_updates()?, vec![why], &[])?],
                })
            }
            _ => Ok(Outcome::default()),
        }
    }
}

impl Step {
    fn reads(&self) -> Vec<usize> {
        match self {
            Step::Filter(predicate) | Step::Recheck(predicate) => predicate.reads().to_vec(),
            Step::Demand(demand) => vec![demand.column],
            Step::Bucket { of, .. } => of.clone(),
            Step::Unnest(lists) => lists.clone().collect(),
            Step::Negate => Vec::new(),
            Step::Map(outputs) => outputs.iter().flat_map(Output::reads).copied().collect(),
        }
    }

    fn evaluates(&self) -> bool {
        match self {
            Step::Filter(_) | Step::Recheck(_) | Step::Unnest(_) => true,
            Step::Map(outputs) => outputs.iter().any(|output| matches!(output, Output::Computed(_))),
            Step::Demand(_) | Step::Bucket { .. } | Step::Negate => false,
        }
    }

    /// Says whether the result fitted in the slice's time and bytes. If not, the portion and its errors are spoilt.
    fn apply(&self, portion: &mut Portion, errors: &mut Vec<Updates>, slice: &mut Slice) -> Result<bool> {
        match self {
            Step::Demand(Demand { column, values, .. }) => {
                let column = portion.column(*column)?;
                let is_at = |at| eq(&column, &Scalar::new(values.slice(at, 1)));
                let keep: BooleanArray = (1..values.len()).try_fold(is_at(0)?, |keep, at| or(&keep, &is_at(at)?))?;
                portion.filter(&keep);
            }
            Step::Filter(predicate) | Step::Recheck(predicate) => {
                let Some(keep) = predicate.evaluate(portion, errors, slice)? else { return Ok(false) };
                portion
                    .filter(keep.as_boolean_opt().ok_or_else(|| Fault(format!("a filter gave {}", keep.data_type())))?);
            }
            Step::Map(outputs) => {
                // Computed columns join the portion first, so that a later failure drops its row from them too.
                let mut kept = Vec::with_capacity(outputs.len());
                let mut computed_bytes = 0;
                for output in outputs {
                    kept.push(match output {
                        Output::Unused => None,
                        Output::Copied(column) => Some(*column),
                        Output::Computed(expression) => {
                            let Some(values) = expression.evaluate(portion, errors, slice)? else { return Ok(false) };
                            computed_bytes += column_text_bytes(&values);
                            if !slice.fits(computed_bytes) {
                                return Ok(false);
                            }
                            Some(portion.append(values))
                        }
                    });
                }
                portion.project(&kept);
                return Ok(slice.fits(portion.size_bytes()));
            }
            Step::Bucket { of, count } => {
                let columns = of.iter().map(|&column| portion.column(column)).collect::<Result<Vec<_>>>()?;
                let buckets = hash_rows(&columns, portion.len())?.into_iter().map(|hash| hash as u32 % count);
                portion.append(Arc::new(Int32Array::from_iter_values(buckets.map(u32::cast_signed))));
            }
            Step::Unnest(lists) => {
                unnest::apply(portion, lists.clone())?;
                return Ok(slice.fits(portion.size_bytes()));
            }
            Step::Negate => portion.negate()?,
        }
        Ok(true)
    }
}

impl Output {
    fn reads(&self) -> &[usize] {
        match self {
            Output::Unused => &[],
            Output::Copied(column) => std::slice::from_ref(column),
            Output::Computed(expression) => expression.reads(),
        }
    }
}
