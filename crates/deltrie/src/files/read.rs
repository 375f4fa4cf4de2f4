//! Reads a file as batches of rows. The same values always give the same batches, which is what lets a load resume.

mod csv;
mod json;
mod parquet;

use std::fs::File;
use std::io::{Read, Seek};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{ArrayRef, RecordBatch, StringBuilder};
use arrow::datatypes::{DataType, Field, Schema};
use sql::Relation;

use super::folders::Partition;
use super::options::Options;
use super::{BYTE_ORDER_MARK, Format};

const BATCH_ROWS: usize = 32 << 10;
/// Fewer rows are read at once if their text columns are long. Other columns don't count, as their spelling may change.
const BATCH_TEXT_BYTES: usize = 4 << 20;
/// This bounds memory, whatever the columns are.
const MAX_BATCH_BYTES: usize = 64 << 20;
/// Spelled out and quoted, the largest row that a table takes grows a few times. More than this is a quote left open.
const MAX_ROW_BYTES: usize = 8 * sql::MAX_ROW_BYTES;
const READ_BYTES: usize = 256 << 10;

/// At least one row, and the share of the file that has been read with them.
pub struct Part {
    pub rows: RecordBatch,
    pub share: f64,
}

pub type Parts = Box<dyn Iterator<Item = Result<Part>> + Send>;

pub fn parts(
    path: &Path,
    format: Format,
    partitions: &[Partition],
    table: &Relation,
    options: &Options,
) -> Result<Parts> {
    require_plain(path)?;
    let file = File::open(path)?;
    match format {
        Format::Csv => with_shares(file.try_clone()?, csv::batches(Text::new(file)?, path, table, options)?),
        Format::Jsonl => {
            with_shares(file.try_clone()?, json::batches(Text::new(file)?, path, partitions, table, options))
        }
        Format::Parquet => parquet::parts(file),
    }
}

pub fn without_first(mut rows: u64, parts: Parts) -> Parts {
    Box::new(parts.filter_map(move |part| match part {
        Ok(Part { rows: all, share }) if rows > 0 => {
            let skipped = all.num_rows().min(rows as usize);
            rows -= skipped as u64;
            (skipped < all.num_rows()).then(|| Ok(Part { rows: all.slice(skipped, all.num_rows() - skipped), share }))
        }
        part => Some(part),
    }))
}

pub fn require_plain(path: &Path) -> Result<()> {
    ensure!(path.metadata()?.is_file(), "it is not a plain file, which resuming needs; a pipe can go to COPY");
    Ok(())
}

/// `file` shares its position with the one that `batches` reads.
fn with_shares(mut file: File, batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static) -> Result<Parts> {
    let length = file.metadata()?.len().max(1) as f64;
    Ok(Box::new(batches.map(move |rows| Ok(Part { rows: rows?, share: file.stream_position()? as f64 / length }))))
}

/// A window on a file of text, after its byte order mark.
struct Text {
    file: File,
    bytes: Vec<u8>,
    taken_bytes: usize,
    /// Whether the window reaches the end of the file.
    is_last: bool,
}

impl Text {
    fn new(file: File) -> Result<Self> {
        let mut text = Self { file, bytes: Vec::new(), taken_bytes: 0, is_last: false };
        text.read_more()?;
        if text.bytes.starts_with(BYTE_ORDER_MARK) {
            text.taken_bytes = BYTE_ORDER_MARK.len();
        }
        Ok(text)
    }

    fn rest(&self) -> &[u8] {
        &self.bytes[self.taken_bytes..]
    }

    /// What is left at least doubles, so that to parse a long row again from its start takes linear time in all.
    fn read_more(&mut self) -> Result<()> {
        self.bytes.drain(..std::mem::take(&mut self.taken_bytes));
        ensure!(
            self.bytes.len() < MAX_ROW_BYTES,
            "a row is longer than {} MiB, or a quote is left open",
            MAX_ROW_BYTES >> 20
        );
        let wanted_bytes = self.bytes.len().max(READ_BYTES).min(MAX_ROW_BYTES - self.bytes.len());
        self.bytes.reserve(wanted_bytes);
        self.is_last = (&self.file).take(wanted_bytes as u64).read_to_end(&mut self.bytes)? < wanted_bytes;
        Ok(())
    }
}

/// The rows of the next batch, as text.
struct TextBatch {
    schema: Arc<Schema>,
    /// Each with whether the table holds it as text too.
    columns: Vec<(StringBuilder, bool)>,
    rows: usize,
    bytes: usize,
    text_bytes: usize,
}

impl TextBatch {
    fn new<'a>(columns: impl Iterator<Item = (&'a str, Option<&'a DataType>)>) -> Self {
        let column = |(name, to): (_, Option<&DataType>)| {
            (text_field(name), (StringBuilder::with_capacity(0, 0), to == Some(&DataType::Utf8)))
        };
        let (fields, columns): (Vec<_>, _) = columns.map(column).unzip();
        Self { schema: Arc::new(Schema::new(fields)), columns, rows: 0, bytes: 0, text_bytes: 0 }
    }

    #[inline]
    fn push(&mut self, column: usize, value: Option<&str>) {
        let (texts, is_text) = &mut self.columns[column];
        let value_bytes = value.map_or(0, str::len) + size_of::<i32>();
        self.bytes += value_bytes;
        self.text_bytes += if *is_text { value_bytes } else { 0 };
        texts.append_option(value);
    }

    fn is_full(&self) -> bool {
        self.rows >= BATCH_ROWS || self.text_bytes >= BATCH_TEXT_BYTES || self.bytes >= MAX_BATCH_BYTES
    }

    fn take(&mut self) -> Result<Option<RecordBatch>> {
        self.bytes = 0;
        self.text_bytes = 0;
        if std::mem::take(&mut self.rows) == 0 {
            return Ok(None);
        }
        let columns = self.columns.iter_mut().map(|(texts, _)| Arc::new(texts.finish()) as ArrayRef);
        Ok(Some(RecordBatch::try_new(self.schema.clone(), columns.collect())?))
    }
}

pub fn text_field(name: &str) -> Field {
    Field::new(name, DataType::Utf8, true)
}
