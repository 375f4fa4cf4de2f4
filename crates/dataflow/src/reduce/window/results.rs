//! Turns a window's answers into updates: each input row's columns, then its results, then its carry.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryBuilder, Int64Array, new_null_array};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use repr::Time;
use trace::Updates;

use super::partial::Partial;
use crate::fault::Result;
use crate::reduce::accumulate::render;
use crate::reduce::exact::Exact;
use crate::reduce::history::Chosen;
use crate::reduce::portions::{GATHERED_BYTES, Portions, Position};
use crate::span::Span;
use crate::window::{Function, Window};

pub(super) struct Results<'a> {
    portions: &'a Portions,
    chosen: Chosen,
    /// One for each call.
    columns: Vec<Column>,
    carries: Option<BinaryBuilder>,
    /// The last carry, whose memory the next one uses.
    carry: Vec<u8>,
    value_bytes: usize,
}

enum Column {
    Counts(Vec<i64>),
    Sums { output: DataType, sums: Vec<Exact>, present: Vec<bool> },
    Values { output: DataType, encoded: BinaryBuilder },
}

impl<'a> Results<'a> {
    pub fn new(window: &Window, portions: &'a Portions) -> Self {
        let columns = window.calls.iter().map(|call| match &call.function {
            Function::CountRows | Function::CountGroups | Function::Count(_) | Function::Tile(_) => {
                Column::Counts(Vec::new())
            }
            Function::Sum(_, output) => Column::Sums { output: output.clone(), sums: Vec::new(), present: Vec::new() },
            Function::Min(column) | Function::Max(column) | Function::Nth(column, _) | Function::Last(column) => {
                let output = portions.all[0].columns[portions.key_columns + column].data_type().clone();
                Column::Values { output, encoded: BinaryBuilder::with_capacity(0, 0) }
            }
        });
        let carries = window.has_carry().then(|| BinaryBuilder::with_capacity(0, 0));
        Results {
            portions,
            chosen: Chosen::default(),
            columns: columns.collect(),
            carries,
            carry: Vec::new(),
            value_bytes: 0,
        }
    }

    /// `answer` is each call's result and then the carry.
    pub fn push(&mut self, row: Position, answer: &[Partial], time: Time, diff: i64) -> Result<()> {
        if diff == 0 {
            return Ok(());
        }
        self.chosen.push(row, time, diff);
        self.value_bytes += answer.iter().filter_map(|partial| partial.value).map(<[u8]>::len).sum::<usize>();
        let (results, carry) = answer.split_at(self.columns.len());
        for (column, result) in self.columns.iter_mut().zip(results) {
            match column {
                Column::Counts(counts) => counts.push(result.count.try_into().map_err(|_| trace::Error::Overflow)?),
                Column::Sums { sums, present, .. } => {
                    sums.push(result.sum.clone());
                    present.push(result.count > 0);
                }
                Column::Values { encoded, .. } => encoded.append_option(result.value),
            }
        }
        if let Some(carries) = &mut self.carries {
            self.carry.clear();
            self.carry = carry.iter().fold(std::mem::take(&mut self.carry), |carry, partial| partial.encode(carry));
            carries.append_value(&self.carry);
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.chosen.len() >= self.portions.rows_at_once() || self.value_bytes >= GATHERED_BYTES
    }

    pub fn take(&mut self, span: Span) -> Result<Updates> {
        let mut values = self.portions.gather(self.portions.value_columns(), &self.chosen.positions)?;
        for column in &mut self.columns {
            match column {
                Column::Counts(counts) => values.push(Arc::new(Int64Array::from(std::mem::take(counts)))),
                Column::Sums { output, sums, present } => {
                    let mut fits = vec![true; sums.len()];
                    values.push(render(&std::mem::take(sums), output, Some(std::mem::take(present).into()), &mut fits));
                    values.push(Arc::new(Int64Array::from_iter_values(fits.into_iter().map(|fits| (!fits).into()))));
                }
                Column::Values { output, encoded } => values.push(decode(encoded, output)?),
            }
        }
        values.extend(self.carries.as_mut().map(|carries| Arc::new(carries.finish()) as ArrayRef));
        self.value_bytes = 0;
        self.chosen.take(self.portions, values, span)
    }
}

fn decode(encoded: &mut BinaryBuilder, output: &DataType) -> Result<ArrayRef> {
    let converter = RowConverter::new(vec![SortField::new(output.clone())])?;
    let null = converter.convert_columns(&[new_null_array(output, 1)])?;
    let parser = converter.parser();
    let encoded = encoded.finish();
    let rows = encoded.iter().map(|bytes| bytes.map_or(null.row(0), |bytes| parser.parse(bytes)));
    Ok(converter.convert_rows(rows)?.remove(0))
}
