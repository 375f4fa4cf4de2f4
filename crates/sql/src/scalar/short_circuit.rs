//! `AND`, `OR` and `COALESCE` of any number of operands, each of which is evaluated once.
//!
//! An operand that can fail sees only the rows that those before it leave undecided.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{and_kleene, is_null, or_kleene};
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;

/// Picking out the undecided rows pays for itself when they are at most one in this many.
const SELECTIVE: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Connective {
    And,
    Or,
    Coalesce,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ShortCircuit {
    pub connective: Connective,
    pub operands: Vec<Arc<dyn PhysicalExpr>>,
    /// One for each operand.
    pub can_fail: Vec<bool>,
    pub field: FieldRef,
}

impl Connective {
    fn undecided(self, so_far: &ArrayRef) -> Result<BooleanArray> {
        let open = match self {
            Self::Coalesce => return Ok(is_null(so_far)?),
            Self::And => so_far.as_boolean().values().clone(),
            Self::Or => !so_far.as_boolean().values(),
        };
        Ok(BooleanArray::new(so_far.nulls().map(|valid| &open | &!valid.inner()).unwrap_or(open), None))
    }

    fn combine(self, so_far: &ArrayRef, undecided: &BooleanArray, next: ColumnarValue) -> Result<ArrayRef> {
        Ok(match (self, next) {
            (Self::And, next) => {
                Arc::new(and_kleene(so_far.as_boolean(), next.into_array(so_far.len())?.as_boolean())?)
            }
            (Self::Or, next) => Arc::new(or_kleene(so_far.as_boolean(), next.into_array(so_far.len())?.as_boolean())?),
            (Self::Coalesce, ColumnarValue::Array(next)) => zip(undecided, &next, so_far)?,
            (Self::Coalesce, ColumnarValue::Scalar(next)) => zip(undecided, &next.to_scalar()?, so_far)?,
        })
    }
}

impl PhysicalExpr for ShortCircuit {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let mut so_far = self.operands[0].evaluate(batch)?.into_array(batch.num_rows())?;
        for (operand, &can_fail) in self.operands.iter().zip(&self.can_fail).skip(1) {
            let undecided = self.connective.undecided(&so_far)?;
            let undecided_rows = undecided.true_count();
            if undecided_rows == 0 {
                break;
            }
            let is_selective = self.connective != Connective::Coalesce && undecided_rows * SELECTIVE <= so_far.len();
            let next = match can_fail || is_selective {
                true => operand.evaluate_selection(batch, &undecided)?,
                false => operand.evaluate(batch)?,
            };
            so_far = self.connective.combine(&so_far, &undecided, next)?;
        }
        Ok(so_far.into())
    }

    fn return_field(&self, _: &Schema) -> Result<FieldRef> {
        Ok(self.field.clone())
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.operands.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, operands: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Self { operands, ..Self::clone(&self) }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for ShortCircuit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.connective)
    }
}
