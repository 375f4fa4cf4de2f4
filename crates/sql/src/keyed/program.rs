//! What a write by key does to its row. It changes the row only if it succeeds.
//!
//! A row has the columns of the table's arrangement, and expressions know them by those positions.

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use serde::{Deserialize, Serialize};

use crate::kernel::{Kernel, OnNumerics, value_bytes};
use crate::scalar::{Evaluator, Op, Scalar, may_search, wire};
use crate::{Relation, Result, can_be_stored};

/// Every writer in the cluster waits while a program runs. So it has at most this many parts, and this much text in
/// itself, in its row and in its answer.
const MAX_PARTS: usize = 500;
const MAX_TEXT_BYTES: usize = 32 << 10;

#[derive(Serialize, Deserialize)]
pub struct Value(#[serde(with = "wire::value")] pub ScalarValue);

#[derive(Serialize, Deserialize)]
pub struct Program {
    /// The row to insert.
    pub if_absent: Option<Vec<Value>>,
    /// What must be true of a stored row, for the `action` to apply.
    pub conditions: Vec<Scalar>,
    pub action: Action,
    /// Of the new row, or of one that is deleted.
    pub returning: Vec<Scalar>,
}

#[derive(Serialize, Deserialize)]
pub enum Action {
    Keep,
    Delete,
    Set(Vec<(usize, Scalar)>),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Unaffected,
    Affected {
        returned: Vec<Value>,
    },
    /// There is too much text, so nothing was done.
    TooLarge,
}

impl Program {
    pub fn is_quick(&self, table: &Relation) -> bool {
        let assignments = if let Action::Set(assignments) = &self.action { &assignments[..] } else { &[] };
        let rules = table.computed_for_each_row().filter(|_| matches!(self.action, Action::Set(_)));
        let mut scalars =
            assignments.iter().map(|(_, value)| value).chain(&self.conditions).chain(&self.returning).chain(rules);
        let mut parts = 0;
        let mut bytes = text_bytes(self.if_absent.iter().flatten().map(|value| &value.0));
        let mut is_slow = |part: &Scalar| {
            parts += 1;
            bytes += text_bytes(part.as_literal());
            parts > MAX_PARTS || !is_quick(part)
        };
        !scalars.any(|scalar| scalar.any(&mut is_slow)) && bytes <= MAX_TEXT_BYTES
    }

    pub fn run(&self, table: &Relation, row: &mut Option<Vec<ScalarValue>>) -> Result<Outcome> {
        let new = match (row.as_deref(), &self.action) {
            (None, _) if self.if_absent.is_none() => return Ok(Outcome::Unaffected),
            (None, _) => Some(self.if_absent.iter().flatten().map(|value| value.0.clone()).collect()),
            (Some(_), Action::Keep) => return Ok(Outcome::Unaffected),
            (Some(old), _) if text_bytes(old) > MAX_TEXT_BYTES => return Ok(Outcome::TooLarge),
            (Some(old), _) if !self.applies_to(old)? => return Ok(Outcome::Unaffected),
            (Some(_), Action::Delete) => None,
            (Some(old), Action::Set(assignments)) => {
                let mut new = old.to_vec();
                for (position, value) in assignments {
                    new[*position] = evaluate(value, old)?;
                }
                Some(new)
            }
        };
        let shown = new.as_deref().or(row.as_deref()).unwrap_or_default();
        if text_bytes(shown) > MAX_TEXT_BYTES {
            return Ok(Outcome::TooLarge);
        }
        let stored = new.as_deref().map(|new| as_stored(table, new)).transpose()?;
        let returned = self.returning.iter().map(|value| evaluate(value, shown)).collect::<Result<Vec<_>>>()?;
        if text_bytes(&returned) > MAX_TEXT_BYTES {
            return Ok(Outcome::TooLarge);
        }
        *row = stored;
        Ok(Outcome::Affected { returned: returned.into_iter().map(Value).collect() })
    }

    fn applies_to(&self, row: &[ScalarValue]) -> Result<bool> {
        for condition in &self.conditions {
            if evaluate(condition, row)? != ScalarValue::from(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Whether one part of an expression costs about the size of its arguments, and gives the same on any node.
fn is_quick(part: &Scalar) -> bool {
    can_be_stored(&part.data_type().arrow())
        && match part.as_call() {
            None => true,
            Some((Op::Now | Op::Random(_) | Op::Effect(..), _)) => false,
            Some((Op::Builtin(call), _)) if call.function.name == "@>" || call.function.name == "<@" => false,
            Some((
                Op::Kernel(Kernel::OnNumerics(OnNumerics::Exp | OnNumerics::Ln | OnNumerics::Log | OnNumerics::Power)),
                _,
            )) => false,
            Some((Op::Case | Op::Coalesce | Op::Infix(Operator::StringConcat) | Op::Kernel(Kernel::Cast), _)) => true,
            Some((op, _)) => !part.is_text() && !may_search(op),
        }
}

fn text_bytes<'a>(values: impl IntoIterator<Item = &'a ScalarValue>) -> usize {
    values.into_iter().map(value_bytes).sum()
}

fn evaluate(scalar: &Scalar, row: &[ScalarValue]) -> Result<ScalarValue> {
    Evaluator::constant(
        &scalar.rewrite(&|part| Some(Scalar::Literal(row[part.as_column()?.id].clone(), part.data_type()))),
    )
}

/// `row` as a signed batch, if it keeps the table's constraints.
pub fn signed(table: &Relation, row: &[ScalarValue], diff: i64) -> Result<RecordBatch> {
    let diff = ScalarValue::from(diff);
    let values = table.stored()?.columns.iter().map(|&position| &row[position]).chain([&diff]);
    table.constrained(values.map(ScalarValue::to_array).collect::<Result<_, _>>()?)
}

fn as_stored(table: &Relation, row: &[ScalarValue]) -> Result<Vec<ScalarValue>> {
    let columns = table.updates(&signed(table, row, 1)?, repr::Time::MIN).columns;
    Ok(columns.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect::<Result<_, _>>()?)
}
