//! Reads a file as batches of a table. The same file always gives the same batches, which is what lets a load resume.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType};
use gateway::text::{Dialect, Reader};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{ConvertedType, Type as PhysicalType};
use serde::de::IgnoredAny;
use sql::{DIFF, Relation};

use super::{BYTE_ORDER_MARK, Format};

const BATCH_ROWS: usize = 32 << 10;
/// Fewer rows are read at once if they are long, which bounds memory.
const MAX_JSON_BATCH_BYTES: usize = 16 << 20;
/// Spelled out and quoted, the largest row that a table takes grows a few times. More than this is a quote left open.
const MAX_LINE_BYTES: usize = 8 * sql::MAX_ROW_BYTES;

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
    // The names are found by a reader that passes over blank lines, and the rows by one that does not.
    let mut start = Vec::new();
    (&file).take(BYTE_ORDER_MARK.len() as u64 + 1).read_to_end(&mut start)?;
    let is_blank = matches!(start.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&start), [b'\n' | b'\r', ..]);
    ensure!(!is_blank, "its first line must name columns, but it is blank");
    file.rewind()?;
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
    let mut reader = Reader::new(Dialect::csv(), &fields).with_max_row_bytes(MAX_LINE_BYTES);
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
    let mut input = JsonLines { file: BufReader::new(file), line: Vec::new(), taken_bytes: 0, objects: 0 };
    let batches = std::iter::from_fn(move || next_objects(&mut decoder, &mut input).transpose());
    Ok(batches.map(|batch| {
        let batch = batch.context("each line must be one JSON object, whose keys are columns of the table")?;
        let (schema, mut columns, _) = batch.into_parts();
        let diffs = &mut columns[schema.index_of(DIFF)?];
        *diffs = Arc::new(StringArray::from_iter_values(diffs.as_string::<i32>().iter().map(|it| it.unwrap_or("1"))));
        Ok(RecordBatch::try_new(schema, columns)?)
    }))
}

fn next_objects(decoder: &mut arrow::json::reader::Decoder, input: &mut JsonLines) -> Result<Option<RecordBatch>> {
    let mut read = Vec::new();
    while read.len() < MAX_JSON_BATCH_BYTES || decoder.is_empty() || decoder.has_partial_record() {
        let line @ [_, ..] = input.rest_of_line()? else { break };
        let taken = decoder.decode(line)?;
        let is_full = taken < line.len();
        read.extend_from_slice(&line[..taken]);
        input.taken_bytes += taken;
        if is_full {
            break;
        }
    }
    let batch = decoder.flush()?;
    // Arrow's decoder passes over commas that are missing or doubled, and takes `1-2` for a number.
    for object in serde_json::Deserializer::from_slice(&read).into_iter::<IgnoredAny>() {
        input.objects += 1;
        ensure!(object.is_ok(), "row {} is not valid JSON", input.objects);
    }
    Ok(batch)
}

/// The lines of a file, with each escaped surrogate pair replaced by its character. Arrow's decoder gets half of all
/// such characters wrong.
struct JsonLines {
    file: BufReader<File>,
    line: Vec<u8>,
    taken_bytes: usize,
    /// How many have been checked.
    objects: usize,
}

impl JsonLines {
    /// It is empty at the file's end.
    fn rest_of_line(&mut self) -> Result<&[u8]> {
        if self.taken_bytes == self.line.len() {
            self.taken_bytes = 0;
            self.line.clear();
            (&mut self.file).take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut self.line)?;
            ensure!(self.line.len() < MAX_LINE_BYTES, "a line is longer than {} MiB", MAX_LINE_BYTES >> 20);
            if self.line.contains(&b'\\') {
                self.line = without_surrogate_pairs(&self.line);
            }
        }
        Ok(&self.line[self.taken_bytes..])
    }
}

fn without_surrogate_pairs(mut json: &[u8]) -> Vec<u8> {
    const ESCAPE_BYTES: usize = r"\uD83D".len();
    let unit_at = |json: &[u8], start: usize| {
        let digits = json.get(start..start + ESCAPE_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let pair = |json: &[u8]| {
        let character = char::decode_utf16([unit_at(json, 0)?, unit_at(json, ESCAPE_BYTES)?]).next()?.ok()?;
        (character.len_utf16() == 2).then_some(character)
    };
    let mut output = Vec::with_capacity(json.len());
    while let Some(start) = json.iter().position(|byte| *byte == b'\\') {
        if let Some(character) = pair(&json[start..]) {
            output.extend_from_slice(&json[..start]);
            output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
            json = &json[start + 2 * ESCAPE_BYTES..];
        } else {
            // The byte after a backslash may be another, which starts no escape.
            let (kept, rest) = json.split_at(json.len().min(start + 2));
            output.extend_from_slice(kept);
            json = rest;
        }
    }
    output.extend_from_slice(json);
    output
}

/// No batch spans two row groups, so one of long rows is no larger than its writer allowed.
fn parquet(file: File) -> Result<Parts> {
    let inferred = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let int96 = int96_columns(&inferred)?;
    let in_micros = with_unit(&inferred, &int96, TimeUnit::Microsecond)?;
    let in_nanos = with_unit(&inferred, &int96, TimeUnit::Nanosecond)?;
    let only_int96 = ProjectionMask::roots(inferred.parquet_schema(), int96.clone());
    let all_rows = inferred.metadata().file_metadata().num_rows().max(1) as f64;
    let mut groups = 0..inferred.metadata().num_row_groups();
    let mut reader: Option<ParquetRecordBatchReader> = None;
    let mut nanos_reader: Option<ParquetRecordBatchReader> = None;
    let mut read_rows = 0;
    let mut next = move || loop {
        if let Some(rows) = reader.as_mut().and_then(Iterator::next) {
            let rows = rows?;
            if let Some(nanos) = nanos_reader.as_mut().and_then(Iterator::next) {
                require_same_times(&rows.project(&int96)?, &nanos?, read_rows)?;
            }
            read_rows += rows.num_rows();
            return Ok(Some(Part { rows, share: read_rows as f64 / all_rows }));
        }
        let Some(group) = groups.next() else { return Ok(None) };
        let open = |metadata: &ArrowReaderMetadata, columns| {
            let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, metadata.clone());
            let builder = builder.with_projection(columns).with_row_groups(vec![group]);
            anyhow::Ok(builder.with_batch_size(BATCH_ROWS).build()?)
        };
        reader = Some(open(&in_micros, ProjectionMask::all())?);
        nanos_reader = (!int96.is_empty()).then(|| open(&in_nanos, only_int96.clone())).transpose()?;
    };
    Ok(Box::new(std::iter::from_fn(move || next().transpose())))
}

/// The positions of the `INT96` columns. Refuses an `INTERVAL`, since the reader has no way to read all three parts of one.
fn int96_columns(inferred: &ArrowReaderMetadata) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    let leaves = inferred.parquet_schema();
    for (index, leaf) in leaves.columns().iter().enumerate() {
        let position = leaves.get_column_root_idx(index);
        let field = inferred.schema().field(position);
        let name = field.name();
        ensure!(
            leaf.converted_type() != ConvertedType::INTERVAL,
            "column \"{name}\" has Parquet's type INTERVAL, which is not supported; write it as text"
        );
        if leaf.physical_type() == PhysicalType::INT96 {
            ensure!(
                matches!(field.data_type(), DataType::Timestamp(..)),
                "column \"{name}\" has INT96 timestamps within another type, which is not supported"
            );
            positions.push(position);
        }
    }
    Ok(positions)
}

/// Has the timestamps at `positions` read in `unit`.
fn with_unit(inferred: &ArrowReaderMetadata, positions: &[usize], unit: TimeUnit) -> Result<ArrowReaderMetadata> {
    let mut fields = inferred.schema().fields().to_vec();
    for &position in positions {
        let field = &mut fields[position];
        if let DataType::Timestamp(_, zone) = field.data_type() {
            *field = Arc::new(field.as_ref().clone().with_data_type(DataType::Timestamp(unit, zone.clone())));
        }
    }
    if fields[..] == inferred.schema().fields()[..] {
        return Ok(inferred.clone());
    }
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    Ok(ArrowReaderMetadata::try_new(inferred.metadata().clone(), options)?)
}

/// As nanoseconds, `INT96` wraps around outside the years 1677 to 2262, and as microseconds it is cut short. So it is
/// read both ways. The two agree, wrapped or not, unless something was cut.
fn require_same_times(micros: &RecordBatch, nanos: &RecordBatch, rows_before: usize) -> Result<()> {
    for ((field, micros), nanos) in micros.schema_ref().fields().iter().zip(micros.columns()).zip(nanos.columns()) {
        let micros = micros.as_primitive::<TimestampMicrosecondType>().iter();
        let mut pairs = micros.zip(nanos.as_primitive::<TimestampNanosecondType>());
        if let Some(row) = pairs.position(|(micros, nanos)| micros.map(|micros| micros.wrapping_mul(1000)) != nanos) {
            let (name, row) = (field.name(), rows_before + row + 1);
            bail!("in column \"{name}\", row {row} holds a time which must be rounded to microseconds first");
        }
    }
    Ok(())
}

fn text_field(name: &str) -> Field {
    Field::new(name, DataType::Utf8, true)
}
