//! The digits that a declaration allows to values whose type has room for more.

use arrow::array::ArrayRef;
use arrow::compute::kernels::cmp::distinct;
use serde::{Deserialize, Serialize};

use super::numeric;
use crate::{Error, Result, SqlState, WOULD_ROUND};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Precision {
    /// That of a `NUMERIC` which no `DECIMAL` of 38 digits holds.
    Digits { precision: u16, scale: i16 },
}

impl Precision {
    /// Rounds the values, and fails if one is too large.
    pub fn round(self, values: &ArrayRef) -> Result<ArrayRef> {
        match self {
            Self::Digits { precision, scale } => numeric::fit(values, precision, scale),
        }
    }

    /// As [`Self::round`], but fails if a value would not stay equal.
    pub fn fit_exactly(self, values: &ArrayRef) -> Result<ArrayRef> {
        let rounded = self.round(values)?;
        let changed = match self {
            Self::Digits { .. } => distinct(&numeric::sort_keys(values), &numeric::sort_keys(&rounded))?,
        };
        if changed.true_count() > 0 {
            return Err(Error::new(SqlState::DATA_EXCEPTION, "the value would change").with_hint(WOULD_ROUND));
        }
        Ok(rounded)
    }

    /// The number by which PostgreSQL's catalog says the same.
    pub fn type_modifier(self) -> i32 {
        match self {
            Self::Digits { precision, scale } => (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + 4,
        }
    }
}
