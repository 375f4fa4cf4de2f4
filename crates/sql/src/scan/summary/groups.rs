//! Partial aggregates of signed rows, by group. Counts and sums are exact, whatever the order of the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Decimal128Array, Decimal256Array, Int64Array, RecordBatch,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int16Type, Int32Type, Int64Type, Schema, SchemaRef, i256,
};
use dataflow::Exact;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::{AggregateUDF, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use repr::SqlType;

use super::dense::Dense;
use super::{MAX_BYTES, Partial, Summarizer, packed};
use crate::Result;
use crate::budget::Kept;

/// A summary may grow to this, while memory is plentiful and one row in [`ROWS_A_REPEAT`] finds its group there.
const MAX_CHARGED_BYTES: usize = 16 << 20;
/// If groups are equally likely, there are then about eight times as many as have been seen.
const ROWS_A_REPEAT: usize = 16;

pub struct Groups {
    keys: usize,
    partials: Vec<Partial>,
    rows: SchemaRef,
    schema: SchemaRef,
    /// `None` if there are no keys.
    values: Option<Box<dyn GroupValues>>,
    dense: Dense,
    count: usize,
    added_rows: usize,
    memory: Kept,
    states: Vec<State>,
    /// The group of each row of the last batch.
    groups: Vec<usize>,
}

enum State {
    /// The counts of all rows.
    Count(Vec<i128>),
    /// Those of the rows in which a column is NULL, which are usually none. The first state has those of all.
    Nulls(usize, Vec<i128>),
    /// What has not fitted in a sum is in the map.
    Integers(usize, Vec<i128>, BTreeMap<usize, i256>),
    Exact(usize, Vec<Exact>),
    Extreme(usize, Box<dyn GroupsAccumulator>),
}

fn extreme(function: Arc<AggregateUDF>, data_type: &DataType) -> Result<AggregateFunctionExpr> {
    let schema = Arc::new(Schema::new(vec![arrow::datatypes::Field::new("", data_type.clone(), true)]));
    Ok(AggregateExprBuilder::new(function, vec![Arc::new(Column::new("", 0))]).schema(schema).alias("").build()?)
}

pub fn has_extremes(data_type: &SqlType) -> bool {
    // DataFusion's accumulators for groups and for a single one differ on NaN.
    !data_type.is_floating()
        && extreme(min_udaf(), &data_type.arrow()).is_ok_and(|it| it.groups_accumulator_supported())
}

impl Groups {
    pub fn new(keys: usize, partials: &[Partial], rows: &SchemaRef, schema: &SchemaRef) -> Result<Self> {
        let data_type = |value: usize| rows.field(value).data_type();
        let start = |partial: &Partial| {
            Ok(match *partial {
                Partial::Count(None) => State::Nulls(usize::MAX, Vec::new()),
                Partial::Count(Some(value)) => State::Nulls(value, Vec::new()),
                Partial::Sum(value) if matches!(data_type(value), DataType::Float64 | DataType::Utf8) => {
                    State::Exact(value, Vec::new())
                }
                Partial::Sum(value) => State::Integers(value, Vec::new(), BTreeMap::new()),
                Partial::Min(value) => {
                    State::Extreme(value, extreme(min_udaf(), data_type(value))?.create_groups_accumulator()?)
                }
                Partial::Max(value) => {
                    State::Extreme(value, extreme(max_udaf(), data_type(value))?.create_groups_accumulator()?)
                }
            })
        };
        let key_schema = Arc::new(Schema::new(&rows.fields()[..keys]));
        let values = || match packed::group_values(&key_schema) {
            Some(packed) => Ok(packed),
            None => new_group_values(key_schema, &GroupOrdering::None),
        };
        Ok(Self {
            keys,
            partials: partials.to_vec(),
            rows: rows.clone(),
            schema: schema.clone(),
            values: (keys > 0).then(values).transpose()?,
            dense: Dense::default(),
            count: 0,
            added_rows: 0,
            memory: Kept::default(),
            states: [Ok(State::Count(Vec::new()))]
                .into_iter()
                .chain(partials.iter().map(start))
                .collect::<Result<_>>()?,
            groups: Vec::new(),
        })
    }
}

impl Summarizer for Groups {
    fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        if rows.num_rows() == 0 {
            return Ok(());
        }
        self.added_rows += rows.num_rows();
        self.groups.clear();
        match &mut self.values {
            Some(values) => self.dense.intern(&mut **values, &rows.columns()[..self.keys], &mut self.groups)?,
            None => self.groups.resize(rows.num_rows(), 0),
        }
        self.count = self.values.as_ref().map_or(1, |values| values.len());
        self.states.iter_mut().try_for_each(|state| state.add(rows, &self.groups, self.count))
    }

    fn is_full(&mut self) -> bool {
        let state_bytes = self.states.iter().map(State::size_bytes).sum::<usize>();
        let bytes = state_bytes + self.dense.size_bytes() + self.values.as_ref().map_or(0, |values| values.size());
        let condenses = (self.added_rows - self.count) * ROWS_A_REPEAT >= self.added_rows;
        bytes > MAX_BYTES && !(condenses && bytes <= MAX_CHARGED_BYTES && self.memory.resize_if_plentiful(bytes))
    }

    fn take(&mut self) -> Result<RecordBatch> {
        if self.count == 0 {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let fresh = Self::new(self.keys, &self.partials, &self.rows, &self.schema)?;
        let Self { values, mut states, count, .. } = std::mem::replace(self, fresh);
        let mut columns = values.map(|mut values| values.emit(EmitTo::All)).transpose()?.unwrap_or_default();
        let State::Count(counts) = states.remove(0) else { unreachable!("the first state counts all rows") };
        for (state, field) in states.into_iter().zip(&self.schema.fields()[self.keys..]) {
            columns.push(state.finish(&counts, field.data_type())?);
        }
        columns.push(Arc::new(Int64Array::from_value(1, count)));
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }
}

impl State {
    fn add(&mut self, rows: &RecordBatch, groups: &[usize], count: usize) -> Result<()> {
        let diffs: &[i64] = rows.column(rows.num_columns() - 1).as_primitive::<Int64Type>().values();
        match self {
            Self::Count(sums) => {
                sums.resize(count, 0);
                add_terms(diffs.iter().copied(), groups, sums);
            }
            Self::Nulls(value, sums) => {
                if let Some(valid) = rows.columns().get(*value).and_then(|values| values.logical_nulls()) {
                    sums.resize(count, 0);
                    (!valid.inner()).set_indices().for_each(|row| sums[groups[row]] += i128::from(diffs[row]));
                }
            }
            Self::Integers(value, sums, excess) => {
                sums.resize(count, 0);
                let values = rows.column(*value);
                match values.data_type() {
                    DataType::Int16 => add_integers::<Int16Type>(values, diffs, groups, sums, excess),
                    DataType::Int32 => add_integers::<Int32Type>(values, diffs, groups, sums, excess),
                    DataType::Int64 => add_integers::<Int64Type>(values, diffs, groups, sums, excess),
                    _ => add_integers::<Decimal128Type>(values, diffs, groups, sums, excess),
                }
            }
            Self::Exact(value, sums) => {
                sums.resize_with(count, Exact::default);
                let values = rows.column(*value);
                let floats = values.as_primitive_opt::<Float64Type>();
                for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
                    match floats {
                        Some(floats) => sums[groups[row]].add_float(floats.value(row), diffs[row]),
                        None => sums[groups[row]].add_numeric(values.as_string::<i32>().value(row), diffs[row]),
                    }
                }
            }
            Self::Extreme(value, accumulator) => {
                let has_others = diffs.iter().any(|&diff| diff <= 0);
                let positive = has_others.then(|| BooleanArray::from_iter(diffs.iter().map(|&diff| Some(diff > 0))));
                accumulator.update_batch(&rows.columns()[*value..=*value], groups, positive.as_ref(), count)?;
            }
        }
        Ok(())
    }

    fn size_bytes(&self) -> usize {
        match self {
            Self::Count(sums) | Self::Nulls(_, sums) | Self::Integers(_, sums, _) => size_of_val(&sums[..]),
            // The digits of an exact sum seldom take more than this again.
            Self::Exact(_, sums) => 4 * size_of_val(&sums[..]),
            Self::Extreme(_, accumulator) => accumulator.size(),
        }
    }

    fn finish(self, counts: &[i128], data_type: &DataType) -> Result<ArrayRef> {
        Ok(match self {
            Self::Count(_) => unreachable!("only the first state counts all rows"),
            Self::Nulls(_, nulls) => {
                let present = (0..counts.len()).map(|group| counts[group] - nulls.get(group).unwrap_or(&0));
                Arc::new(Decimal128Array::from_iter_values(present).with_data_type(data_type.clone()))
            }
            Self::Integers(_, sums, excess) => {
                let mut sums = Vec::from_iter(sums.into_iter().map(i256::from_i128));
                excess.into_iter().for_each(|(group, more)| sums[group] = sums[group].wrapping_add(more));
                Arc::new(Decimal256Array::from_iter_values(sums).with_data_type(data_type.clone()))
            }
            Self::Exact(_, sums) => Arc::new(BinaryArray::from_iter_values(sums.iter().map(Exact::encode))),
            Self::Extreme(_, mut accumulator) => accumulator.evaluate(EmitTo::All)?,
        })
    }
}

fn add_terms(terms: impl Iterator<Item = i64>, groups: &[usize], sums: &mut [i128]) {
    match sums {
        [only] => *only += terms.map(i128::from).sum::<i128>(),
        _ => terms.zip(groups).for_each(|(term, &group)| sums[group] += i128::from(term)),
    }
}

/// Only terms of 64 bits may take a sum beyond 2^126, so those need no check.
fn add_integers<T: ArrowPrimitiveType<Native: Into<i128>>>(
    values: &ArrayRef,
    diffs: &[i64],
    groups: &[usize],
    sums: &mut [i128],
    excess: &mut BTreeMap<usize, i256>,
) {
    let values = values.as_primitive::<T>();
    // Nearly all counts are small. These terms fit in 64 bits, and no summary has 2^63 of them.
    let fits =
        |bits: u32| move |all: u64, number: i64| all | number.wrapping_add(1 << bits).cast_unsigned() >> (bits + 1);
    let narrow = values.values().iter().map(|&value| value.into() as i64);
    if values.null_count() == 0
        && size_of::<T::Native>() <= size_of::<i64>()
        && diffs.iter().copied().fold(0, fits(7)) == 0
        && (size_of::<T::Native>() < size_of::<i64>() || narrow.clone().fold(0, fits(55)) == 0)
    {
        return add_terms(narrow.zip(diffs).map(|(value, diff)| value * diff), groups, sums);
    }
    let mut add = |value: T::Native, diff: i64, group: usize| {
        let value: i128 = value.into();
        let term = i64::try_from(value).map(|value| i128::from(value) * i128::from(diff)).ok();
        match term.and_then(|term| sums[group].checked_add(term)).filter(|sum| sum.unsigned_abs() < 1 << 126) {
            Some(sum) => sums[group] = sum,
            None => {
                let more = excess.entry(group).or_default();
                *more = more.wrapping_add(i256::from_i128(value).wrapping_mul(i256::from_i128(diff.into())));
            }
        }
    };
    match values.nulls() {
        None => {
            values.values().iter().zip(diffs).zip(groups).for_each(|((&value, &diff), &group)| add(value, diff, group))
        }
        Some(valid) => valid.valid_indices().for_each(|row| add(values.value(row), diffs[row], groups[row])),
    }
}
