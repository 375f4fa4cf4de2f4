//! Values that shape a plan, and so are worked out while binding: counts of rows, and the ends of a series.
//!
//! Every node binds a view on its own, and all must get the same plan. So such a value depends on nothing but the
//! statement's text, unless the statement is run once.

use std::hash::{BuildHasher, RandomState};

use datafusion::common::ScalarValue;
use repr::SqlType;

use super::{Binder, refuse};
use crate::Result;
use crate::kernel::Kernel;
use crate::scalar::{Evaluator, Op, Scalar, build};

impl Binder<'_> {
    /// The value of `scalar`, which is a part of `construct`. `None` if it is known only when the statement runs.
    pub(super) fn constant(&mut self, scalar: &Scalar, construct: &str) -> Result<Option<ScalarValue>> {
        refuse(&[(!scalar.columns().is_empty(), &format!("{construct} that is not constant"))])?;
        refuse(&[(scalar.has_effects(), &format!("{construct} that uses a sequence"))])?;
        let varies = |part: &Scalar| matches!(part.as_call(), Some((Op::Now | Op::Parameter(_) | Op::Random(_), _)));
        if !scalar.any(&mut { varies }) {
            return Evaluator::constant(scalar).map(Some);
        }
        refuse(&[(self.session.is_none(), &format!("in a view, {construct} with now() or random()"))])?;
        self.drawn_constants += usize::from(scalar.is_volatile());
        // A subscription has no time, even when it runs.
        if self.parameters.is_none() || scalar.uses_now() {
            return Ok(None);
        }
        // Binding may have copied a call, and its copies must agree.
        let seed = RandomState::new().hash_one(());
        let drawn = scalar.rewrite(&|part| {
            let (&Op::Random(number), _) = part.as_call()? else { return None };
            let salt = vec![build::literal(seed), build::literal(number as u64)];
            Some(build::kernel(Kernel::Draw, salt, SqlType::Float64))
        });
        Evaluator::constant(&drawn).map(Some)
    }

    /// Each of `values` as a literal of its parameter's type. `None` if one is missing, keeps a type of its own, or ends in a
    /// blank, which is refused beside a `CHAR(n)`.
    pub fn typed_parameters(&mut self, values: &[ScalarValue], types: &[SqlType]) -> Result<Option<Vec<Scalar>>> {
        let mut literals = Vec::with_capacity(types.len());
        for (value, data_type) in values.iter().zip(types) {
            let literal = match (value.try_as_str().flatten(), data_type) {
                (Some(text), _) if text.ends_with(' ') => return Ok(None),
                // The commonest keys are spared a conversion through three arrays.
                (Some(text), SqlType::Int32) if let Ok(number) = text.parse::<i32>() => build::literal(number),
                (Some(text), SqlType::Int64) if let Ok(number) = text.parse::<i64>() => build::literal(number),
                _ => self.given(value, data_type)?,
            };
            literals.extend(matches!(&literal, Scalar::Literal(_, own) if own == data_type).then_some(literal));
        }
        Ok((literals.len() == types.len()).then_some(literals))
    }

    /// A constant is drawn once for the statement. This refuses those after the `earlier` ones, if they would have to be
    /// drawn `for_each_row`.
    pub(super) fn refuse_draws(&self, earlier: usize, for_each_row: impl FnOnce() -> bool) -> Result<()> {
        let construct = "random() in a LIMIT, an OFFSET or a series that is evaluated for each row";
        refuse(&[(self.drawn_constants > earlier && for_each_row(), construct)])
    }
}
