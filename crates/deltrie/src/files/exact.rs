//! Values as text that reads back as exactly the same values, whatever their type.
//!
//! A value is spelled as PostgreSQL spells it, and at once read back as a load would read it. If that gives anything
//! else, the value is written as `arrow:` and a one-value Arrow stream in base64 instead. So a dump never depends on a
//! type's printer and parser agreeing, and a new type needs nothing here.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, UInt32Array};
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::BytesMut;
use gateway::text::Column;
use sql::SqlType;

const PREFIX: &str = "arrow:";
/// In JSON lines, a string that starts with this holds the text of a JSON column's value.
const JSON_PREFIX: &str = "json:";

/// A JSON column's value as it stands in JSON lines. That is itself, unless it would be read as NULL, or lose blanks.
pub fn json_in_line(json: &str) -> Result<Cow<'_, str>> {
    let has_prefix = json.strip_prefix('"').is_some_and(|string| string.starts_with(JSON_PREFIX));
    let is_kept = json != "null" && !has_prefix && json == json.trim_ascii() && !json.contains(['\n', '\r']);
    Ok(if is_kept { json.into() } else { serde_json::to_string(&format!("{JSON_PREFIX}{json}"))?.into() })
}

/// The reverse of [`json_in_line`].
pub fn json_of_line(written: &str) -> Result<Cow<'_, str>> {
    if !written.strip_prefix('"').is_some_and(|string| string.starts_with(JSON_PREFIX)) {
        return Ok(written.into());
    }
    Ok(serde_json::from_str::<String>(written)?.split_off(JSON_PREFIX.len()).into())
}

/// Spells `values`. One that no table could hold is never read back, so it always has PostgreSQL's spelling.
pub fn encode(values: &ArrayRef) -> Result<ArrayRef> {
    let usual = usual_spelling(values)?;
    let mut misread = Vec::new();
    if sql::can_be_stored(values.data_type()) {
        find_misread(values, &usual, 0..values.len(), &mut misread);
    }
    if misread.is_empty() {
        return Ok(usual);
    }
    let streams = misread.iter().map(|row| to_stream(values, *row)).collect::<Result<Vec<_>>>()?;
    replace_rows(&usual, &misread, &StringArray::from(streams))
}

/// Turns what [`encode`] gave into something that a column of type `to` takes. That is usually the text as it is.
pub fn decode(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let Some(texts) = column.as_string_opt::<i32>().filter(|_| *to != DataType::Utf8) else {
        return Ok(column.clone());
    };
    let is_stream = |row: &usize| texts.is_valid(*row) && texts.value(*row).starts_with(PREFIX);
    let rows = Vec::from_iter((0..texts.len()).filter(is_stream));
    if rows.is_empty() {
        return Ok(column.clone());
    }
    let others = replace_rows(column, &rows, &StringArray::new_null(rows.len()))?;
    // The table refuses a bad value with a better message, which names its row.
    let Ok(others) = sql::convert(&others, &SqlType::of(to)) else { return Ok(others) };
    let value = |row: &usize| from_stream(texts.value(*row), to).context("a value that starts with arrow: is damaged");
    let values = rows.iter().map(value).collect::<Result<Vec<_>>>()?;
    replace_rows(&others, &rows, &arrow::compute::concat(&Vec::from_iter(values.iter().map(AsRef::as_ref)))?)
}

fn usual_spelling(values: &ArrayRef) -> Result<ArrayRef> {
    let column = Column::new(values)?;
    let mut texts = arrow::array::StringBuilder::new();
    let mut text = BytesMut::new();
    for row in 0..values.len() {
        if column.is_null(row) {
            texts.append_null();
            continue;
        }
        text.clear();
        column.put_text(row, &mut text);
        texts.append_value(str::from_utf8(&text)?);
    }
    Ok(Arc::new(texts.finish()))
}

/// Adds those of `rows` whose text does not give their value, in order. Halving finds a few among many quickly.
fn find_misread(values: &ArrayRef, texts: &ArrayRef, rows: Range<usize>, misread: &mut Vec<usize>) {
    let to = values.data_type();
    let read = decode(&texts.slice(rows.start, rows.len()), to)
        .ok()
        .and_then(|texts| sql::convert(&texts, &SqlType::of(to)).ok());
    if read.is_some_and(|read| *read == *values.slice(rows.start, rows.len())) {
        return;
    }
    if rows.len() <= 1 {
        return misread.extend(rows.filter(|row| texts.is_valid(*row)));
    }
    let middle = rows.start + rows.len() / 2;
    find_misread(values, texts, rows.start..middle, misread);
    find_misread(values, texts, middle..rows.end, misread);
}

fn replace_rows(column: &dyn Array, rows: &[usize], replacements: &dyn Array) -> Result<ArrayRef> {
    let mut sources = Vec::from_iter((0..column.len()).map(|row| (0, row)));
    for (replacement, row) in rows.iter().enumerate() {
        sources[*row] = (1, replacement);
    }
    Ok(arrow::compute::interleave(&[column, replacements], &sources)?)
}

fn to_stream(values: &ArrayRef, row: usize) -> Result<String> {
    let value = arrow::compute::take(values, &UInt32Array::from(vec![u32::try_from(row)?]), None)?;
    let batch = RecordBatch::try_from_iter([("", value)])?;
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(&batch)?;
    Ok(format!("{PREFIX}{}", BASE64_STANDARD.encode(writer.into_inner()?)))
}

fn from_stream(text: &str, to: &DataType) -> Result<ArrayRef> {
    let bytes = BASE64_STANDARD.decode(&text[PREFIX.len()..])?;
    let batch = StreamReader::try_new(&bytes[..], None)?.next().context("it is empty")??;
    ensure!(batch.num_columns() == 1 && batch.num_rows() == 1, "it is not one value");
    Ok(sql::convert(batch.column(0), &SqlType::of(to))?)
}

#[cfg(test)]
mod tests {
    use arrow::array::IntervalMonthDayNanoArray;
    use arrow::datatypes::IntervalMonthDayNano;

    use super::*;

    #[test]
    fn only_a_value_that_its_usual_text_would_change_is_written_as_a_stream() {
        let one_day = IntervalMonthDayNano::new(0, 1, 0);
        let one_nanosecond = IntervalMonthDayNano::new(0, 0, 1);
        let values: ArrayRef =
            Arc::new(IntervalMonthDayNanoArray::from(vec![Some(one_day), Some(one_nanosecond), None]));
        let texts = encode(&values).unwrap();
        assert_eq!(texts.as_string::<i32>().value(0), "1 day");
        assert!(texts.as_string::<i32>().value(1).starts_with(PREFIX));
        assert_eq!(*decode(&texts, values.data_type()).unwrap(), *values);
    }
}
