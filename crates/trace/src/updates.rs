//! Updates in their flat form, one Arrow array a column, which is what operators work on.

use crate::{Error, Result, take_column, take_values};
use arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{FilterBuilder, concat};
use repr::Time;

/// When some updates happen.
#[derive(Clone, Debug, PartialEq)]
pub enum Times {
    /// All at this time.
    One(Time),
    /// Each at its own.
    Each(ScalarBuffer<u64>),
}

impl Times {
    /// The time of update `row`.
    #[inline]
    pub fn get(&self, row: usize) -> Time {
        match self {
            Self::One(time) => *time,
            Self::Each(times) => Time(times[row]),
        }
    }

    fn map(&self, each: impl FnOnce(&ScalarBuffer<u64>) -> ScalarBuffer<u64>) -> Self {
        match self {
            Self::One(time) => Self::One(*time),
            Self::Each(times) => Self::Each(each(times)),
        }
    }
}

impl From<Time> for Times {
    fn from(time: Time) -> Self {
        Self::One(time)
    }
}

impl From<Vec<u64>> for Times {
    fn from(times: Vec<u64>) -> Self {
        Self::Each(times.into())
    }
}

/// Rows, each with a time and a signed count. Cheap to clone.
#[derive(Clone, Debug, PartialEq)]
pub struct Updates {
    /// The key's columns, then the value's. There may be none.
    pub columns: Vec<ArrayRef>,
    pub times: Times,
    pub diffs: ScalarBuffer<i64>,
}

impl Updates {
    /// Updates from their parts, which must be equally long.
    pub fn new(columns: Vec<ArrayRef>, times: impl Into<Times>, diffs: impl Into<ScalarBuffer<i64>>) -> Self {
        Self { columns, times: times.into(), diffs: diffs.into() }
    }

    /// The number of updates.
    pub fn len(&self) -> usize {
        self.diffs.len()
    }

    /// Whether there are no updates.
    pub fn is_empty(&self) -> bool {
        self.diffs.is_empty()
    }

    /// The `len` updates from `offset` on, without copying.
    pub fn slice(&self, offset: usize, len: usize) -> Self {
        Self {
            columns: self.columns.iter().map(|column| column.slice(offset, len)).collect(),
            times: self.times.map(|times| times.slice(offset, len)),
            diffs: self.diffs.slice(offset, len),
        }
    }

    /// The updates at `rows`, in that order.
    pub fn take(&self, rows: &UInt32Array) -> Result<Self> {
        Ok(Self {
            columns: self.columns.iter().map(|column| take_column(column, rows)).collect::<Result<_, _>>()?,
            times: self.times.map(|times| take_values(times, rows.values()).into()),
            diffs: take_values(&self.diffs, rows.values()).into(),
        })
    }

    /// The updates for which `keep` is true, and not NULL.
    pub fn filter(&self, keep: &BooleanArray) -> Result<Self> {
        use arrow::array::{AsArray, Int64Array, UInt64Array};
        use arrow::datatypes::{Int64Type, UInt64Type};
        let keep = FilterBuilder::new(keep).optimize().build();
        let times = match &self.times {
            Times::One(time) => Times::One(*time),
            Times::Each(times) => {
                let kept = keep.filter(&UInt64Array::new(times.clone(), None))?;
                Times::Each(kept.as_primitive::<UInt64Type>().values().clone())
            }
        };
        let diffs = keep.filter(&Int64Array::new(self.diffs.clone(), None))?;
        let columns = self.columns.iter().map(|column| keep.filter(column)).collect::<Result<_, _>>()?;
        Ok(Self { columns, times, diffs: diffs.as_primitive::<Int64Type>().values().clone() })
    }

    /// The same rows with the opposite counts.
    pub fn negate(&self) -> Result<Self> {
        if self.diffs.contains(&i64::MIN) {
            return Err(Error::Overflow);
        }
        Ok(Self { diffs: self.diffs.iter().map(|diff| -diff).collect(), ..self.clone() })
    }

    /// All of `parts`, which have the same columns, one after another. No parts give no columns.
    pub fn concat(parts: &[Self]) -> Result<Self> {
        let (first, rest) = match parts {
            [] => return Ok(Self::new(Vec::new(), Time::MIN, Vec::new())),
            [only] => return Ok(only.clone()),
            [first, rest @ ..] => (first, rest),
        };
        if rest.iter().any(|part| part.columns.len() != first.columns.len()) {
            return Err(Error::Mismatch("the parts differ in their number of columns".into()));
        }
        let column = |index: usize| concat(&Vec::from_iter(parts.iter().map(|part| part.columns[index].as_ref())));
        let times = match first.times {
            Times::One(time) if rest.iter().all(|part| part.times == first.times) => Times::One(time),
            _ => Times::Each(parts.iter().flat_map(|part| (0..part.len()).map(|row| part.times.get(row).0)).collect()),
        };
        let diffs = Vec::from_iter(parts.iter().map(|part| &part.diffs[..])).concat();
        Ok(Self::new((0..first.columns.len()).map(column).collect::<Result<_, _>>()?, times, diffs))
    }
}
