//! Keeps each key's count and sums.
//!
//! A key's totals are its output row wherever they can be read back from it, so most views have no
//! other state. The rest are kept exactly in the state spine: sums of floats and of `NUMERIC`s, sums that don't fit their
//! type, and what negative rows leave behind.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, PrimitiveArray, StringArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, DecimalType, Float64Type, Int64Type,
};
use repr::{ArrangementId, Time};
use trace::{Column, Schema, Snapshot, Times, Updates};

use super::Reduced;
use super::exact::Exact;
use super::keys::{Groups, Whole, take_all};
use super::outputs::Outputs;
use super::portions::{Portions, Position};
use super::task::Meter;
use crate::fault::{Fault, Result};
use crate::reader::error_rows;
use crate::span::Span;

/// What one total adds up. Positions count the input's value columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Term {
    Rows,
    Values(usize),
    /// The rows in which the column is not NULL.
    Present(usize),
}

/// One of an accumulating reducer's value columns.
pub(super) struct Total {
    pub term: Term,
    /// The type in which partial sums are exchanged: `Int64`, `Decimal128`, or `Binary` for any size.
    pub partial: DataType,
    output: Column,
}

/// The shape of an accumulating reducer.
pub(crate) struct Sums {
    pub(super) totals: Vec<Total>,
    /// The key, then a partial sum for each total.
    pub partials: Schema,
    /// The key, then each total's exact bytes, then whether the key's row is withheld for overflow.
    pub state: Schema,
    /// Whether a key has a row while any total is not zero, and not only while its count is positive.
    pub is_tally: bool,
}

/// The spines that hold the totals from before a span.
pub(super) struct Stored {
    pub rows: Snapshot,
    pub state: Snapshot,
}

/// The distinct times at which each key changes, in order of key and time.
struct Moments {
    /// Each update's moment.
    of_update: Vec<u32>,
    /// Each key's first moment.
    of_key: Vec<u32>,
    /// An update with each moment's key.
    updates: Vec<u32>,
    times: Vec<Time>,
    /// The moments that the same key's next one follows.
    superseded: Vec<u32>,
}

impl Sums {
    pub fn new(input_values: &[Column], output: &Schema) -> Result<Sums> {
        let mut terms = vec![(Term::Rows, DataType::Int64)];
        for (index, column) in input_values.iter().enumerate() {
            let partial = match column.data_type {
                DataType::Int16 | DataType::Int32 => DataType::Int64,
                DataType::Int64 | DataType::Decimal128(..) => DataType::Decimal128(38, 0),
                _ => DataType::Binary,
            };
            terms.push((Term::Values(index), partial));
            terms.extend(column.nullable.then_some((Term::Present(index), DataType::Int64)));
        }
        let total = |((term, partial), output): (_, &Column)| Total { term, partial, output: output.clone() };
        let totals: Vec<Total> = terms.into_iter().zip(output.value()).map(total).collect();
        let schema = |types: Vec<DataType>| {
            Schema::new(output.key().to_vec(), types.into_iter().map(|each| Column::new(each, false)).collect())
        };
        let partials = schema(totals.iter().map(|total| total.partial.clone()).collect())?;
        let state = schema(totals.iter().map(|_| DataType::Binary).chain([DataType::Boolean]).collect())?;
        Ok(Sums { totals, partials, state, is_tally: false })
    }

    /// Adds partial sums to their keys' totals: retracts what each key had, and inserts what it has.
    pub(super) async fn reduce(&self, whole: Whole, stored: &Stored, span: Span, out: &mut Outputs) -> Result<()> {
        let portions = match whole {
            Whole::Keys(partials) => {
                return self.add(&partials, stored, &mut None, span, &out.meter).await?.give(out).await;
            }
            Whole::LargeKey(portions) => Portions::new(portions, self.partials.key().len()),
        };
        let mut updates = Vec::with_capacity(portions.len());
        for (index, portion) in portions.all.iter().enumerate() {
            updates.extend((0..portion.len()).map(|update| Position::new(index, update)));
            out.meter.spend(portion.len()).await;
        }
        out.meter.sort(&mut updates, |&update| portions.time(update)).await;
        let mut carried = None;
        for slice in updates.chunks(portions.rows_at_once()) {
            let partials = Groups::of(portions.updates_at(slice)?, portions.key_columns)?;
            self.add(&partials, stored, &mut carried, span, &out.meter).await?.give(out).await?;
        }
        Ok(())
    }

    /// One large key comes in slices, in order of time. Each leaves its last totals in `carried` for the next.
    async fn add(
        &self,
        partials: &Groups,
        stored: &Stored,
        carried: &mut Option<Vec<Exact>>,
        span: Span,
        meter: &Meter,
    ) -> Result<Reduced> {
        let mut reduced = Reduced::default();
        let moments = Moments::of(partials);
        let mut totals = vec![vec![Exact::default(); moments.times.len()]; self.totals.len()];
        add_columns(&mut totals, partials.values(), &moments.of_update, &partials.updates.diffs)?;
        if let Some(earlier) = carried.take() {
            totals.iter_mut().zip(&earlier).for_each(|(sums, earlier)| sums[0].add(earlier, 1));
            reduced = self.retract(earlier, partials, moments.times[0], span)?;
        } else if let Some(before) = span.lower {
            let Stored { rows, state } = stored;
            let keys = partials.keys()?;
            let mut counted = vec![false; partials.ranges.len()];
            for (spine, retractions) in [(state, &mut reduced.state), (rows, &mut reduced.rows)] {
                for found in spine.probe_latest(&keys, counted.len(), before)? {
                    let found = found?;
                    meter.await_reads().await;
                    let found_keys = found.probes.values().iter().map(|&key| key as usize);
                    let at: Vec<u32> = found_keys.clone().map(|key| moments.of_key[key]).collect();
                    let once = found_keys.map(|key| i64::from(!std::mem::replace(&mut counted[key], true)));
                    add_columns(&mut totals, &found.updates.columns[keys.len()..], &at, &Vec::from_iter(once))?;
                    retractions.push(Updates { times: moments.times_of(&at, span), ..found.updates.negate()? });
                }
            }
        }
        for total in &mut totals {
            for &moment in &moments.superseded {
                let (earlier, later) = total.split_at_mut(moment as usize + 1);
                later[0].add(&earlier[moment as usize], 1);
            }
        }
        self.emit(&totals, partials, &moments, span, &mut reduced)?;
        *carried = totals.into_iter().map(|mut sums| sums.pop()).collect();
        Ok(reduced)
    }

    /// Takes back, at `time`, what was emitted for the `totals` of the one key in `partials`.
    fn retract(&self, totals: Vec<Exact>, partials: &Groups, time: Time, span: Span) -> Result<Reduced> {
        let key = Groups::of(Updates { times: time.into(), ..partials.updates.slice(0, 1) }, partials.key_columns)?;
        let totals = Vec::from_iter(totals.into_iter().map(|sum| vec![sum]));
        let mut emitted = Reduced::default();
        self.emit(&totals, &key, &Moments::of(&key), span, &mut emitted)?;
        let negate = |all: Vec<Updates>| all.iter().map(Updates::negate).collect::<Result<_, _>>();
        Ok(Reduced { rows: negate(emitted.rows)?, state: negate(emitted.state)? })
    }

    fn emit(
        &self,
        totals: &[Vec<Exact>],
        groups: &Groups,
        moments: &Moments,
        span: Span,
        out: &mut Reduced,
    ) -> Result<()> {
        let count = moments.times.len();
        let (mut fits, mut readable) = (vec![true; count], vec![true; count]);
        let mut columns = take_all(&groups.updates.columns[..groups.key_columns], &moments.updates.clone().into())?;
        for (index, (total, sums)) in self.totals.iter().zip(totals).enumerate() {
            let present = total.output.nullable.then(|| {
                let present = BooleanBuffer::collect_bool(count, |at| totals[index + 1][at].is_positive());
                (0..count).for_each(|at| readable[at] &= present.value(at) || sums[at].is_zero());
                NullBuffer::new(present)
            });
            columns.push(render(sums, &total.output.data_type, present, &mut fits));
            if matches!(total.output.data_type, DataType::Float64 | DataType::Utf8) {
                readable.fill(false);
            }
        }
        let has_row =
            |at: usize| totals[0][at].is_positive() || self.is_tally && totals.iter().any(|sums| !sums[at].is_zero());
        let shown = |at: usize| has_row(at) && fits[at];
        let rows = Updates::new(columns, moments.times_of(&Vec::from_iter(0..count as u32), span), vec![1; count]);
        moments.keep(
            &rows,
            &BooleanArray::new(BooleanBuffer::collect_bool(count, shown), None),
            span,
            &mut out.rows,
        )?;

        let needs_state = |at: usize| !(shown(at) && readable[at]) && totals.iter().any(|sums| !sums[at].is_zero());
        let kept = BooleanArray::new(BooleanBuffer::collect_bool(count, needs_state), None);
        if kept.true_count() > 0 {
            let mut columns = rows.columns[..groups.key_columns].to_vec();
            for sums in totals {
                let bytes = (0..count).map(|at| if kept.value(at) { sums[at].encode() } else { Vec::new() });
                columns.push(Arc::new(BinaryArray::from_iter_values(bytes)));
            }
            let overflowed = BooleanBuffer::collect_bool(count, |at| has_row(at) && !fits[at]);
            columns.push(Arc::new(BooleanArray::new(overflowed, None)));
            moments.keep(&Updates { columns, ..rows }, &kept, span, &mut out.state)?;
        }
        Ok(())
    }
}

impl Moments {
    fn of(groups: &Groups) -> Moments {
        let mut moments = Moments {
            of_update: vec![0; groups.updates.len()],
            of_key: Vec::with_capacity(groups.ranges.len()),
            updates: Vec::with_capacity(groups.ranges.len()),
            times: Vec::with_capacity(groups.ranges.len()),
            superseded: Vec::new(),
        };
        let mut times = Vec::new();
        for range in &groups.ranges {
            let first = moments.times.len() as u32;
            moments.of_key.push(first);
            if let Times::One(time) = groups.updates.times {
                moments.times.push(time);
                moments.updates.push(range.start as u32);
                range.clone().for_each(|update| moments.of_update[update] = first);
                continue;
            }
            times.clear();
            times.extend(range.clone().map(|update| groups.updates.times.get(update)));
            times.sort_unstable();
            times.dedup();
            for update in range.clone() {
                let time = groups.updates.times.get(update);
                moments.of_update[update] = first + times.partition_point(|&earlier| earlier < time) as u32;
            }
            moments.superseded.extend((first..).take(times.len() - 1));
            moments.times.extend(&times);
            moments.updates.resize(moments.times.len(), range.start as u32);
        }
        moments
    }

    fn times_of(&self, moments: &[u32], span: Span) -> Times {
        if span.is_instant() {
            return Times::One(span.upper);
        }
        Times::Each(moments.iter().map(|&moment| self.times[moment as usize].0).collect())
    }

    /// Inserts the `kept` ones of a row for each moment, and retracts each at its key's next moment.
    fn keep(&self, rows: &Updates, kept: &BooleanArray, span: Span, out: &mut Vec<Updates>) -> Result<()> {
        out.push(rows.filter(kept)?);
        let ended: Vec<u32> = self.superseded.iter().copied().filter(|&moment| kept.value(moment as usize)).collect();
        if !ended.is_empty() {
            let times = self.times_of(&Vec::from_iter(ended.iter().map(|moment| moment + 1)), span);
            out.push(Updates { times, ..rows.take(&UInt32Array::from(ended))?.negate()? });
        }
        Ok(())
    }
}

fn add_columns(totals: &mut [Vec<Exact>], columns: &[ArrayRef], at: &[u32], times: &[i64]) -> Result<()> {
    totals.iter_mut().zip(columns).try_for_each(|(sums, column)| add_column(sums, column, at, times))
}

/// Adds each value that is not NULL, `times` over, to the sum `at` its row.
pub(super) fn add_column(sums: &mut [Exact], column: &dyn Array, at: &[u32], times: &[i64]) -> Result<()> {
    let terms = (0..column.len()).zip(at.iter().map(|&at| at as usize)).zip(times.iter().copied());
    let nulls = column.nulls();
    let mut terms = terms.filter(|((row, _), _)| nulls.is_none_or(|nulls| nulls.is_valid(*row)));
    if let Some(values) = column.as_primitive_opt::<Int64Type>() {
        terms.for_each(|((row, at), times)| sums[at].add_integer(values.value(row).into(), times));
    } else if let Some(values) = column.as_primitive_opt::<Decimal128Type>() {
        terms.for_each(|((row, at), times)| sums[at].add_integer(values.value(row), times));
    } else if let Some(values) = column.as_primitive_opt::<Decimal256Type>() {
        terms.for_each(|((row, at), times)| sums[at].add_wide(values.value(row), times));
    } else if let Some(values) = column.as_primitive_opt::<Float64Type>() {
        terms.for_each(|((row, at), times)| sums[at].add_float(values.value(row), times));
    } else if let Some(values) = column.as_string_opt::<i32>() {
        terms.for_each(|((row, at), times)| sums[at].add_numeric(values.value(row), times));
    } else if let Some(values) = column.as_binary_opt::<i32>() {
        terms
            .try_for_each(|((row, at), times)| Exact::decode(values.value(row)).map(|sum| sums[at].add(&sum, times)))
            .ok_or_else(|| Fault("a partial sum is damaged".into()))?;
    } else {
        return Err(Fault(format!("{} can't be summed", column.data_type())));
    }
    Ok(())
}

/// The sums as a column of `output`. Clears `fits` where one that is not NULL is out of range.
pub(super) fn render(sums: &[Exact], output: &DataType, present: Option<NullBuffer>, fits: &mut [bool]) -> ArrayRef {
    fn column<T: ArrowPrimitiveType>(
        (sums, output, present, fits): (&[Exact], &DataType, Option<NullBuffer>, &mut [bool]),
        convert: impl Fn(&Exact) -> Option<T::Native>,
    ) -> ArrayRef {
        let value = |(at, sum)| {
            convert(sum).unwrap_or_else(|| {
                fits[at] &= present.as_ref().is_some_and(|present| present.is_null(at));
                T::Native::default()
            })
        };
        let values: Vec<T::Native> = sums.iter().enumerate().map(value).collect();
        Arc::new(PrimitiveArray::<T>::new(values.into(), present).with_data_type(output.clone()))
    }
    if *output == DataType::Utf8 {
        return render_numerics(sums, present.as_ref(), fits);
    }
    let all = (sums, output, present, fits);
    match *output {
        DataType::Float64 => column::<Float64Type>(all, Exact::to_f64),
        DataType::Decimal128(digits, _) => column::<Decimal128Type>(all, |sum| {
            sum.to_i128().filter(|&sum| Decimal128Type::is_valid_decimal_precision(sum, digits))
        }),
        DataType::Decimal256(digits, _) => column::<Decimal256Type>(all, |sum| {
            sum.to_i256().filter(|&sum| Decimal256Type::is_valid_decimal_precision(sum, digits))
        }),
        _ => column::<Int64Type>(all, |sum| sum.to_i128()?.try_into().ok()),
    }
}

fn render_numerics(sums: &[Exact], present: Option<&NullBuffer>, fits: &mut [bool]) -> ArrayRef {
    let text = |(at, sum): (usize, &Exact)| {
        let sum = present.is_none_or(|present| present.is_valid(at)).then(|| sum.to_numeric())?;
        fits[at] &= sum.is_some();
        Some(sum.unwrap_or_default().to_string())
    };
    Arc::new(StringArray::from_iter(sums.iter().enumerate().map(text)))
}

/// An error row for each of the state's updates whose key is withheld for overflow.
pub(crate) fn overflow_errors(mut state: Updates, id: ArrangementId, key_columns: usize) -> Result<Updates> {
    let overflowed = state.columns.pop().ok_or_else(|| Fault("a reducer's state has no columns".into()))?;
    state.columns.truncate(key_columns);
    let keys = state.filter(overflowed.as_boolean())?;
    let shown = Vec::from_iter((0..key_columns).map(|column| (column, Some((id, column)))));
    error_rows(
        &keys,
        vec!["numeric overflow: a count or a sum is out of range for its type".to_owned(); keys.len()],
        &shown,
    )
}
