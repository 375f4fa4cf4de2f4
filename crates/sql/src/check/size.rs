//! What a batch will take once it has a table's columns, worked out before any of that memory is asked for.
//!
//! A batch can be tiny and yet mean gigabytes: a column of NULLs has no bytes at all, rows may share their text through
//! a dictionary, a run or a view, and an absent column becomes its default in every row.

use arrow::array::{Array, AsArray, RecordBatch, downcast_dictionary_array, downcast_run_array};
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::common::ScalarValue;
use repr::{Numeric, SqlType};

use crate::Relation;
use crate::kernel::Precision;
use crate::scalar::Evaluator;

/// The widest of a table's fixed types: a decimal, or an interval.
const MAX_WIDTH_BYTES: usize = 16;
/// The longest text that a number, a time or an interval becomes.
const MAX_PRINTED_BYTES: usize = 80;
/// A conversion holds the decoded values, the converted ones, and those converted back to see that nothing was lost.
const COPIES_WHILE_CONVERTING: usize = 2;

impl Relation {
    /// About the most that [`Self::check`] or [`Self::assign`] allocates for `batch`.
    pub fn conversion_bytes(&self, batch: &RecordBatch) -> usize {
        let rows = batch.num_rows();
        let mut kept_bytes = 0usize;
        let mut transient_bytes = 0;
        let fields = batch.schema_ref().fields().iter().map(|field| field.name().as_str());
        let given = std::collections::HashMap::<_, _>::from_iter(fields.zip(batch.columns()));
        for (position, field) in self.signed_schema().fields().iter().enumerate() {
            let to = field.data_type();
            let fixed_bytes = rows.saturating_mul(to.primitive_width().unwrap_or(size_of::<i32>()));
            let text_bytes = match given.get(field.name().as_str()) {
                Some(array) if SqlType::of_field(field) == SqlType::Numeric => {
                    let precision = self.rules.get(position).and_then(|rule| rule.precision);
                    transient_bytes = decoded_bytes(array.as_ref()).max(transient_bytes);
                    numeric_bytes(array.as_ref(), precision)
                }
                Some(array) if SqlType::of_field(field).is_held_as_printed() => {
                    let items = list_items(array.as_ref()).map_or(0, |items| items.len());
                    let text_bytes = spelled_out_bytes(array.as_ref()).saturating_mul(2);
                    let printed_bytes = text_bytes.saturating_add(items.saturating_mul(MAX_WIDTH_BYTES));
                    transient_bytes = printed_bytes.max(transient_bytes);
                    printed_bytes
                }
                Some(array) if array.data_type() == to => continue,
                Some(array) => {
                    let decoded_bytes = decoded_bytes(array.as_ref());
                    transient_bytes = decoded_bytes.max(transient_bytes);
                    match SqlType::holding(array.data_type()).arrow() {
                        _ if to.primitive_width().is_some() => 0,
                        DataType::Null | DataType::Utf8 | DataType::Binary => spelled_out_bytes(array.as_ref()),
                        _ => decoded_bytes.saturating_mul(2).max(rows.saturating_mul(MAX_PRINTED_BYTES)),
                    }
                }
                None => rows.saturating_mul(self.default_text_bytes(position)),
            };
            kept_bytes = kept_bytes.saturating_add(fixed_bytes).saturating_add(text_bytes);
        }
        kept_bytes.saturating_add(transient_bytes.saturating_mul(COPIES_WHILE_CONVERTING))
    }

    fn default_text_bytes(&self, position: usize) -> usize {
        match self.rules.get(position).and_then(|rule| rule.default.as_ref()) {
            Some(default) if default.data_type().arrow().primitive_width().is_some() => 0,
            Some(default) if default.uses_now() => MAX_PRINTED_BYTES,
            Some(default) => Evaluator::constant(default).map_or(0, |value| value.size() - size_of::<ScalarValue>()),
            None => 0,
        }
    }
}

/// About the most that it takes to give one of `batch`'s columns at a time a plain encoding, whatever its table.
pub fn decoding_bytes(batch: &RecordBatch) -> usize {
    let is_plain =
        |kind: &DataType| kind.is_primitive() || matches!(kind, DataType::Boolean | DataType::Utf8 | DataType::Binary);
    let encoded = batch.columns().iter().filter(|column| !is_plain(column.data_type()));
    encoded.map(|column| decoded_bytes(column)).max().unwrap_or(0).saturating_mul(COPIES_WHILE_CONVERTING)
}

/// The most that `array` takes as `NUMERIC`s, which spell out the zeros of an exponent and of a declared scale.
fn numeric_bytes(array: &dyn Array, precision: Option<Precision>) -> usize {
    let exponents = match array.as_string_opt::<i32>() {
        Some(texts) => texts.iter().flatten().filter(|text| text.contains(['e', 'E'])).count(),
        None if SqlType::holding(array.data_type()).is_exact() => 0,
        None => array.len(),
    };
    let places = match precision {
        Some(Precision::Digits { scale, .. }) => usize::from(scale.unsigned_abs()),
        _ => 0,
    };
    let zeros = exponents.saturating_mul(Numeric::MAX_DIGITS as usize);
    array
        .len()
        .saturating_mul(MAX_PRINTED_BYTES + places)
        .saturating_add(spelled_out_bytes(array))
        .saturating_add(zeros)
}

/// What `array` takes with one plain value for each row. A dictionary's values may all be converted, used or not.
fn decoded_bytes(array: &dyn Array) -> usize {
    let values = array.as_any_dictionary_opt().map(|dictionary| dictionary.values());
    let width = match array.data_type() {
        DataType::Null => 0,
        other => SqlType::holding(other).arrow().primitive_width().unwrap_or(0).max(MAX_WIDTH_BYTES / 2),
    };
    let values_bytes = values.map_or(0, |values| spelled_out_bytes(values) + values.len() * MAX_WIDTH_BYTES);
    array.len().saturating_mul(width).saturating_add(spelled_out_bytes(array)).saturating_add(values_bytes)
}

/// The bytes of text in `array` once each row has its own. Nothing is allocated.
pub fn spelled_out_bytes(array: &dyn Array) -> usize {
    match array.data_type() {
        DataType::Dictionary(..) => downcast_dictionary_array! {
            array => array.keys().iter().flatten().map(|key| value_bytes(array.values(), key.as_usize())).sum(),
            _ => 0,
        },
        DataType::RunEndEncoded(..) => downcast_run_array! {
            array => {
                let ends = array.run_ends().values().iter().map(|end| end.as_usize());
                let lengths = ends.clone().zip(std::iter::once(0).chain(ends)).map(|(end, start)| end - start);
                let bytes = lengths.enumerate().map(|(run, rows)| rows.saturating_mul(value_bytes(array.values(), run)));
                bytes.fold(0, usize::saturating_add)
            },
            _ => 0,
        },
        _ if let Some(items) = list_items(array) => spelled_out_bytes(items),
        other if other.is_null() || other.is_primitive() || *other == DataType::Boolean => 0,
        _ => (0..array.len()).map(|row| value_bytes(array, row)).sum(),
    }
}

/// Those of all rows, if `array` has lists.
fn list_items(array: &dyn Array) -> Option<&dyn Array> {
    match array.data_type() {
        DataType::List(_) => Some(array.as_list::<i32>().values()),
        DataType::LargeList(_) => Some(array.as_list::<i64>().values()),
        DataType::FixedSizeList(..) => Some(array.as_fixed_size_list().values()),
        _ => None,
    }
}

/// The length of one value of an array that is not nested, or zero if its type has a small, fixed width.
fn value_bytes(array: &dyn Array, row: usize) -> usize {
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().value_length(row) as usize,
        DataType::LargeUtf8 => array.as_string::<i64>().value_length(row) as usize,
        DataType::Binary => array.as_binary::<i32>().value_length(row) as usize,
        DataType::LargeBinary => array.as_binary::<i64>().value_length(row) as usize,
        // A view starts with its length.
        DataType::Utf8View => array.as_string_view().views()[row] as u32 as usize,
        DataType::BinaryView => array.as_binary_view().views()[row] as u32 as usize,
        DataType::FixedSizeBinary(width) => *width as usize,
        _ => 0,
    }
}
