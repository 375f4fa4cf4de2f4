//! Reads a file as batches of a table. The same file always gives the same batches, which is what lets a load resume.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};
use gateway::text::{Dialect, Reader};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use sql::{DIFF, Relation};

use super::Format;

const BATCH_ROWS: usize = 32 << 10;
/// Fewer rows are read at once if they are long, which bounds memory.
const MAX_JSON_BATCH_BYTES: usize = 16 << 20;
/// Spelled out and quoted, the largest row that a table takes grows a few times. More than this is a quote left open.
const MAX_CSV_ROW_BYTES: usize = 8 * sql::MAX_ROW_BYTES;

/// Rows as the file has them, and the share of the file that has been read with them.
pub struct Part {
    pub rows: RecordBatch,
    pub share: f64,
}

pub type Parts = Box<dyn Iterator<Item = Result<Part>> + Send>;

pub fn parts(path: &Path, format: Format, table: &Relation) -> Result<Parts> {
    let file = File::open(path)?;
    ensure!(file.metadata()?.is_file(), "it is not a plain file, which resuming needs; a pipe can go to COPY");
    match format {
        Format::Csv => with_shares(file.try_clone()?, csv(file, table)?),
        Format::Jsonl => with_shares(file.try_clone()?, json_lines(file, table)?),
        Format::Parquet => parquet(file),
    }
}

/// `file` shares its position with the one that `batches` reads.
fn with_shares(mut file: File, batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static) -> Result<Parts> {
    let length = file.metadata()?.len().max(1) as f64;
    Ok(Box::new(batches.map(move |rows| Ok(Part { rows: rows?, share: file.stream_position()? as f64 / length }))))
}

/// CSV means what it does to `COPY`.
fn csv(mut file: File, table: &Relation) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
    let (header, _) = arrow::csv::reader::Format::default().with_header(true).infer_schema(&file, Some(0))?;
    let columns = table.signed_schema();
    if let Some(unknown) = header.fields().iter().find(|field| columns.index_of(field.name()).is_err()) {
        bail!(
            "its first line must name columns, with commas between them, but table \"{}\" has no column \"{}\"",
            table.name,
            unknown.name()
        );
    }
    file.rewind()?;
    let fields = Vec::from_iter(header.fields().iter().map(|field| text_field(field.name())));
    let mut reader = Reader::new(Dialect::csv(), &fields).with_max_row_bytes(MAX_CSV_ROW_BYTES);
    let mut input = BufReader::new(file);
    let mut ended = false;
    let mut next = move || loop {
        match reader.next_batch(ended)? {
            None if !ended => {
                let bytes = input.fill_buf()?;
                let length = bytes.len();
                reader.push(bytes);
                input.consume(length);
                ended = length == 0;
            }
            batch => return Ok(batch),
        }
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

/// Every value is taken as text, so that no digit of a number is lost. A key that is left out is NULL.
fn json_lines(file: File, table: &Relation) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
    let fields = Vec::from_iter(table.signed_schema().fields().iter().map(|field| text_field(field.name())));
    let reader = arrow::json::ReaderBuilder::new(Arc::new(Schema::new(fields))).with_batch_size(BATCH_ROWS);
    let mut decoder = reader.with_coerce_primitive(true).with_strict_mode(true).build_decoder()?;
    let mut input = BufReader::new(file);
    let batches = std::iter::from_fn(move || next_objects(&mut decoder, &mut input).transpose());
    Ok(batches.map(|batch| {
        let batch = batch.context("each line must be one JSON object, whose keys are columns of the table")?;
        let (schema, mut columns, _) = batch.into_parts();
        let diffs = &mut columns[schema.index_of(DIFF)?];
        *diffs = Arc::new(StringArray::from_iter_values(diffs.as_string::<i32>().iter().map(|it| it.unwrap_or("1"))));
        Ok(RecordBatch::try_new(schema, columns)?)
    }))
}

fn next_objects(decoder: &mut arrow::json::reader::Decoder, input: &mut impl BufRead) -> Result<Option<RecordBatch>> {
    let mut read_bytes = 0;
    while read_bytes < MAX_JSON_BATCH_BYTES || decoder.is_empty() || decoder.has_partial_record() {
        let Some(line) = input.fill_buf()?.split_inclusive(|byte| *byte == b'\n').next() else { break };
        let taken = decoder.decode(line)?;
        let is_full = taken < line.len();
        input.consume(taken);
        read_bytes += taken;
        if is_full {
            break;
        }
    }
    Ok(decoder.flush()?)
}

/// No batch spans two row groups, so one of long rows is no larger than its writer allowed.
fn parquet(file: File) -> Result<Parts> {
    let metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let all_rows = metadata.metadata().file_metadata().num_rows().max(1) as f64;
    let mut groups = 0..metadata.metadata().num_row_groups();
    let mut reader: Option<ParquetRecordBatchReader> = None;
    let mut read_rows = 0;
    let mut next = move || loop {
        if let Some(rows) = reader.as_mut().and_then(Iterator::next) {
            let rows = rows?;
            read_rows += rows.num_rows();
            return Ok(Some(Part { rows, share: read_rows as f64 / all_rows }));
        }
        let Some(group) = groups.next() else { return Ok(None) };
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, metadata.clone());
        reader = Some(builder.with_row_groups(vec![group]).with_batch_size(BATCH_ROWS).build()?);
    };
    Ok(Box::new(std::iter::from_fn(move || next().transpose())))
}

fn text_field(name: &str) -> Field {
    Field::new(name, DataType::Utf8, true)
}
