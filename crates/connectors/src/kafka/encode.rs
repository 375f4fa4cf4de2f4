//! Writes signed rows as the JSON of a sink's messages. Each value is as `to_json` gives it.

use std::io::Write;

use arrow::array::{Array, RecordBatch, StringArray};
use node::Time;
use sql::{Error, Result, SqlType, Zone};

use crate::sink::pairs::Pair;

/// The columns of some rows, in JSON.
pub struct Objects {
    /// Each with its quoted name and a colon.
    columns: Vec<(String, StringArray)>,
}

impl Objects {
    pub fn new(signed: &RecordBatch) -> Result<Self> {
        let columns = signed.schema_ref().fields().iter().zip(signed.columns()).take(signed.num_columns() - 1);
        let columns = columns.map(|(field, values)| {
            let name = serde_json::to_string(field.name()).map_err(Error::internal)? + ":";
            Ok((name, sql::print::json(values, &SqlType::of_field(field), &Zone::default())?))
        });
        Ok(Self { columns: columns.collect::<Result<_>>()? })
    }

    pub fn put_row(&self, row: usize, json: &mut Vec<u8>) {
        self.put_some(0..self.columns.len(), row, json);
    }

    pub fn put_some(&self, columns: impl Iterator<Item = usize>, row: usize, json: &mut Vec<u8>) {
        json.push(b'{');
        for (index, (name, values)) in columns.map(|column| &self.columns[column]).enumerate() {
            json.extend((index > 0).then_some(b','));
            json.extend_from_slice(name.as_bytes());
            json.extend_from_slice(if values.is_null(row) { b"null" } else { values.value(row).as_bytes() });
        }
        json.push(b'}');
    }
}

/// A message with no envelope.
pub fn put_change(time: Time, diff: i64, row: &[u8], json: &mut Vec<u8>) {
    _ = write!(json, r#"{{"time":{},"diff":{diff},"row":"#, time.0);
    json.extend_from_slice(row);
    json.push(b'}');
}

/// One of Debezium's events, without a schema.
pub fn put_event(pair: &Pair, time: Time, is_snapshot: bool, json: &mut Vec<u8>) {
    let op = match (pair.before, pair.after) {
        _ if is_snapshot => 'r',
        (None, _) => 'c',
        (_, None) => 'd',
        _ => 'u',
    };
    for (start, row) in [(r#"{"before":"#, pair.before), (r#","after":"#, pair.after)] {
        json.extend_from_slice(start.as_bytes());
        json.extend_from_slice(row.unwrap_or(b"null"));
    }
    _ = write!(json, r#","op":"{op}","ts_ms":{0},"source":{{"connector":"deltrie","ts_ms":{0}}}}}"#, time.0);
}
