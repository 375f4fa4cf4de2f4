//! Reads JSON lines. Every value is taken as text, so that no digit of a number is lost. A key that is left out is NULL.

use std::borrow::Cow;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use connectors::format::json::{Key, Object, text_of};
use connectors::format::position_of;
use serde_json::value::RawValue;
use sql::{DIFF, Relation, SqlType};

use super::{Text, TextBatch};
use crate::files::exact;
use crate::files::fit::unknown_column;
use crate::files::folders::Partition;
use crate::files::options::Options;
use crate::output::remark;

/// Each batch has all the table's columns.
pub(super) fn batches(
    mut text: Text,
    path: &Path,
    partitions: &[Partition],
    table: &Relation,
    options: &Options,
) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
    let columns = table.signed_schema();
    let mut fallbacks =
        Vec::from_iter(columns.fields().iter().map(|field| (field.name() == DIFF).then(|| "1".to_owned())));
    for partition in partitions.iter().rev() {
        if let Some(position) = position_of(&columns, &partition.column) {
            fallbacks[position].clone_from(&partition.value);
        }
    }
    let mut reader = Reader {
        path: path.to_owned(),
        table: table.name.clone(),
        options: options.clone(),
        batch: TextBatch::new(columns.fields().iter().map(|field| (field.name().as_str(), Some(field.data_type())))),
        last_given: vec![0; columns.fields().len()],
        types: columns.fields().iter().map(|field| SqlType::of_field(field)).collect(),
        columns,
        fallbacks,
        positions: HashMap::new(),
        rows: 0,
    };
    std::iter::from_fn(move || reader.next_batch(&mut text).transpose()).fuse()
}

struct Reader {
    path: PathBuf,
    table: String,
    options: Options,
    columns: SchemaRef,
    types: Vec<SqlType>,
    /// For each column, what a row holds that lacks its key.
    fallbacks: Vec<Option<String>>,
    /// For each column, the last row that had its key, counting from 1.
    last_given: Vec<u64>,
    /// The column of each key so far, unless it is ignored.
    positions: HashMap<String, Option<usize>>,
    batch: TextBatch,
    rows: u64,
}

impl Reader {
    fn next_batch(&mut self, text: &mut Text) -> Result<Option<RecordBatch>> {
        while !self.batch.is_full() {
            let row = self.rows + 1;
            let mut objects = serde_json::Deserializer::from_slice(text.rest()).into_iter::<Object>();
            match objects.next() {
                Some(Ok(object)) => {
                    self.gather(object).with_context(|| format!("row {row}"))?;
                    text.taken_bytes += objects.byte_offset();
                }
                None if text.is_last => break,
                None => text.read_more()?,
                Some(Err(error)) if !text.is_last && (error.is_eof() || is_in_last_line(&error, text.rest())) => {
                    text.read_more()?;
                }
                Some(Err(error)) if error.is_data() => bail!("each line must be one JSON object, but row {row} is not"),
                Some(Err(error)) => bail!("row {row} is not valid JSON: {}", describe(&error, text.rest())),
            }
        }
        let batch = self.batch.take()?;
        if batch.is_none() && self.rows > 0 && !self.options.is_quiet {
            for (position, field) in self.columns.fields().iter().enumerate() {
                if self.last_given[position] == 0 && self.fallbacks[position].is_none() {
                    remark!("{}: no row has the key \"{}\", so that column is NULL", self.path.display(), field.name());
                }
            }
        }
        Ok(batch)
    }

    fn gather(&mut self, Object(entries): Object) -> Result<()> {
        self.rows += 1;
        for (index, (Key(key), value)) in entries.into_iter().enumerate() {
            let Some(position) = self.position(&key, index)? else { continue };
            ensure!(self.last_given[position] < self.rows, "it has column \"{key}\" twice");
            self.last_given[position] = self.rows;
            let json = value.get();
            let value = match json.as_bytes()[0] {
                b'n' => None,
                _ if matches!(self.types[position], SqlType::Json | SqlType::Jsonb) => Some(exact::json_of_line(json)?),
                b'[' if let Some(item) = self.types[position].item() => {
                    Some(Cow::Owned(array_text(json, item).with_context(|| format!("column \"{key}\""))?))
                }
                b'[' | b'{' => bail!("column \"{key}\" holds an array or an object, which its type can't"),
                _ => text_of(value).map_err(|why| anyhow!("column \"{key}\" has {why}"))?,
            };
            self.batch.push(position, value.as_deref());
        }
        for (position, fallback) in self.fallbacks.iter().enumerate() {
            if self.last_given[position] < self.rows {
                self.batch.push(position, fallback.as_deref());
            }
        }
        self.batch.rows += 1;
        Ok(())
    }

    /// Keys usually come in the table's order, so the key's `index` in its object is tried first.
    fn position(&mut self, key: &str, index: usize) -> Result<Option<usize>> {
        if self.options.ignore.is_empty() && self.columns.fields().get(index).is_some_and(|field| field.name() == key) {
            return Ok(Some(index));
        }
        if let Some(position) = self.positions.get(key) {
            return Ok(*position);
        }
        let position = match self.options.ignores(key) {
            true => None,
            false => Some(position_of(&self.columns, key).ok_or_else(|| unknown_column(&self.table, key))?),
        };
        self.positions.insert(key.to_owned(), position);
        Ok(position)
    }
}

/// A JSON array as the text of one of SQL's.
fn array_text(json: &str, item_type: &SqlType) -> Result<String> {
    let text = |item: &RawValue| match item.get().as_bytes()[0] {
        b'n' => Ok(None),
        _ if matches!(item_type, SqlType::Json | SqlType::Jsonb) => Ok(Some(item.get().to_owned())),
        b'[' | b'{' => bail!("an item is an array or an object"),
        b'"' => Ok(Some(serde_json::from_str(item.get())?)),
        _ => Ok(Some(item.get().to_owned())),
    };
    Ok(sql::print::array(
        serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter().map(text).collect::<Result<Vec<_>>>()?,
    ))
}

/// A number that the window cuts short, as `1.` or `-`, is reported as invalid, and not as unfinished.
fn is_in_last_line(error: &serde_json::Error, window: &[u8]) -> bool {
    error.is_syntax() && error.line() > memchr::memchr_iter(b'\n', window).count()
}

/// The parser counts lines from the start of `window`, so this shows the text there instead.
fn describe(error: &serde_json::Error, window: &[u8]) -> String {
    const SHOWN_BYTES: usize = 30;
    let line = window.split(|byte| *byte == b'\n').nth(error.line().saturating_sub(1)).unwrap_or_default();
    let (before, after) = line.split_at(error.column().saturating_sub(1).min(line.len()));
    let near = [&before[before.len().saturating_sub(SHOWN_BYTES)..], &after[..after.len().min(SHOWN_BYTES)]].concat();
    let near = String::from_utf8_lossy(&near).replace(char::is_control, " ");
    let said = error.to_string();
    let why = match said.rsplit_once(" at line ").map_or(&*said, |(why, _)| why) {
        _ if after.starts_with(b"NaN") || after.starts_with(b"Infinity") => "NaN and Infinity need quotes",
        _ if line
            .utf8_chunks()
            .next()
            .is_some_and(|it| it.valid().len() <= before.len() && !it.invalid().is_empty()) =>
        {
            "it is not in UTF-8"
        }
        why => why,
    };
    format!("{why}, near {near}")
}
