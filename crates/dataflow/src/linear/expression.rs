//! Evaluates an expression on a portion, and turns the rows on which it fails into error rows.
//!
//! Arrow's kernels fail a whole array at once, so the failing rows are found by bisection. A row's
//! error comes from evaluating it alone, so its retraction gives the same error and cancels it.

use std::cell::Cell;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, new_empty_array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion_common::tree_node::{Transformed, TreeNode};
use datafusion_expr_common::columnar_value::ColumnarValue;
use datafusion_physical_expr::expressions::Column;
use trace::Updates;

use super::pace::{Slice, is_overworked, is_past_deadline};
use super::portion::Portion;
use crate::failing_row::StoredColumn;
use crate::fault::Result;
use crate::flow::{Expression, Flow};
use crate::reader::{MESSAGE_BYTES, error_rows};
use crate::sorter::column_text_bytes;

thread_local! {
    static IS_EVALUATING: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would only become an error row. A panic hook must not end the process for it: the
/// row is durable, so every node that took over would die of it in turn.
pub fn panic_is_contained() -> bool {
    IS_EVALUATING.get()
}

/// Runs a client's expressions. They must not stop a worker, even through a bug in a scalar function.
pub(crate) fn contain_panic<T>(evaluate: impl FnOnce() -> T) -> std::thread::Result<T> {
    IS_EVALUATING.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(evaluate));
    IS_EVALUATING.set(false);
    outcome
}

/// An expression, rewritten to read a batch of only the columns that it uses.
#[derive(Clone)]
pub(super) struct Evaluator {
    expression: Expression,
    reads: Vec<usize>,
    input: SchemaRef,
    output: DataType,
    /// What it is applied to.
    flow: Flow,
}

/// Why some rows were given no values.
enum Failure {
    Error(String),
    /// They would take too long or too much memory together.
    TooCostly,
}

/// The results of a bisection, in order of row.
#[derive(Default)]
struct Sifted {
    values: Vec<ArrayRef>,
    text_bytes: usize,
    good_rows: Vec<Range<u32>>,
    bad_rows: Vec<u32>,
    messages: Vec<String>,
}

impl Evaluator {
    pub fn new(expression: &Expression, flow: &Flow) -> Result<Evaluator> {
        let columns = flow.columns();
        let mut reads = Vec::new();
        let output = expression.data_type(columns)?;
        let rewritten = Arc::clone(expression).transform_up(|node| {
            let Some(column) = node.downcast_ref::<Column>().map(Column::index) else {
                return Ok(Transformed::no(node));
            };
            let position = reads.iter().position(|&read| read == column).unwrap_or_else(|| {
                reads.push(column);
                reads.len() - 1
            });
            Ok(Transformed::yes(Arc::new(Column::new(columns.field(column).name(), position))))
        })?;
        let input = Arc::new(columns.project(&reads)?);
        Ok(Evaluator { expression: rewritten.data, reads, input, output, flow: flow.clone() })
    }

    /// The same, for rows that may have a NULL in any column.
    pub fn admitting_nulls(self) -> Evaluator {
        let fields = self.input.fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
        Evaluator { input: Arc::new(Schema::new(Vec::from_iter(fields))), ..self }
    }

    pub fn reads(&self) -> &[usize] {
        &self.reads
    }

    /// Moves the rows that fail from `portion` to `errors`, and gives a value for each of the others. Gives `None` if
    /// that would cost more than `slice` may.
    pub fn evaluate(
        &self,
        portion: &mut Portion,
        errors: &mut Vec<Updates>,
        slice: &mut Slice,
    ) -> Result<Option<ArrayRef>> {
        if portion.is_empty() {
            return Ok(Some(new_empty_array(&self.output)));
        }
        let columns = self.reads.iter().map(|&column| portion.column(column)).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(portion.len()));
        let batch = RecordBatch::try_new_with_options(self.input.clone(), columns, &options)?;
        let mut sifted = Sifted::default();
        if !self.bisect(&batch, 0, &mut sifted, slice) {
            return Ok(None);
        }
        if sifted.bad_rows.is_empty() && sifted.values.len() == 1 {
            return Ok(sifted.values.pop());
        }
        sifted.values.push(new_empty_array(&self.output));
        errors.push(error_rows(
            &portion.select(sifted.bad_rows.into()).into_updates()?,
            sifted.messages,
            &self.shown(portion),
        )?);
        *portion = portion.select(sifted.good_rows.into_iter().flatten().collect());
        Ok(Some(concat(&sifted.values.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>())?))
    }

    /// The columns by which a failing row is named, numbered among those that were kept. Those that it reads come first.
    fn shown(&self, portion: &Portion) -> Vec<(usize, Option<StoredColumn>)> {
        let kept = portion.kept_columns().take_while(|&column| column < self.flow.columns().fields().len());
        let mut kept = Vec::from_iter(kept.enumerate());
        kept.sort_by_key(|(_, column)| !self.reads.contains(column));
        kept.into_iter().map(|(index, column)| (index, self.flow.origin_of(column))).collect()
    }

    fn attempt(&self, batch: &RecordBatch, slice: &mut Slice) -> Result<ArrayRef, Failure> {
        let outcome = contain_panic(|| match self.expression.evaluate(batch)? {
            ColumnarValue::Scalar(value) if !slice.fits(value.size().saturating_mul(batch.num_rows())) => Ok(None),
            value => value.into_array(batch.num_rows()).map(Some),
        });
        match outcome {
            Ok(Ok(values)) => values.ok_or(Failure::TooCostly),
            Err(cause) if cause.is::<heap::Refused>() => resume_unwind(cause),
            _ if is_past_deadline() || is_overworked() => Err(Failure::TooCostly),
            Ok(Err(error)) => Err(Failure::Error(error.strip_backtrace())),
            Err(_) => Err(Failure::Error(format!("{} failed unexpectedly", self.expression))),
        }
    }

    /// Says whether it got through the batch within what `slice` may cost.
    fn bisect(&self, batch: &RecordBatch, first_row: u32, sifted: &mut Sifted, slice: &mut Slice) -> bool {
        let rows = batch.num_rows();
        match self.attempt(batch, slice) {
            Ok(values) => {
                sifted.text_bytes += column_text_bytes(&values);
                sifted.values.push(values);
                sifted.good_rows.push(first_row..first_row + rows as u32);
                slice.fits(sifted.text_bytes)
            }
            Err(Failure::TooCostly) => false,
            Err(Failure::Error(mut message)) if rows == 1 => {
                message.truncate(message.floor_char_boundary(MESSAGE_BYTES));
                message.shrink_to_fit();
                sifted.bad_rows.push(first_row);
                sifted.messages.push(message);
                true
            }
            Err(Failure::Error(_)) => {
                let half = rows / 2;
                self.bisect(&batch.slice(0, half), first_row, sifted, slice)
                    && self.bisect(&batch.slice(half, rows - half), first_row + half as u32, sifted, slice)
            }
        }
    }
}
