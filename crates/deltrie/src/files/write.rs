//! Writes rows to a file, which gets its name only once it is whole and synced.
//!
//! A column whose type the format is not known to keep is written as text, by `exact`.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use bytes::{BufMut, BytesMut};
use gateway::text::{Column, Dialect};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use tempfile::NamedTempFile;

use super::{BYTE_ORDER_MARK, Format, exact, size_bytes};

/// As Arrow holds it, and not as it is compressed, since a load may hold a whole group.
const MAX_ROW_GROUP_BYTES: usize = 64 << 20;

const DRAFT_PREFIX: &str = ".tmp";
const DRAFT_RANDOM_BYTES: usize = 6;
const DRAFT_SUFFIX: &str = ".partial";

/// A file that is removed unless it is published. It is locked, so that one which a killed process has left can be told.
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl Draft {
    pub fn new(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        let file = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .rand_bytes(DRAFT_RANDOM_BYTES)
            .suffix(DRAFT_SUFFIX)
            .tempfile_in(folder);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        // Where there are no locks, no draft is taken for abandoned.
        _ = file.as_file().lock();
        Ok(Self { file, path })
    }

    /// Whether its folder has nothing else but abandoned drafts. If so, it removes them.
    pub fn claim_folder(&self) -> Result<bool> {
        let mut abandoned = Vec::new();
        for entry in self.path.parent().unwrap_or(&self.path).read_dir()? {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            if self.file.path().file_name() == Some(&name) {
                continue;
            }
            let random = name.to_str().and_then(|it| it.strip_prefix(DRAFT_PREFIX)?.strip_suffix(DRAFT_SUFFIX));
            let is_draft = random.is_some_and(|it| {
                it.len() == DRAFT_RANDOM_BYTES && it.bytes().all(|byte| byte.is_ascii_alphanumeric())
            }) && path.symlink_metadata().is_ok_and(|found| found.is_file());
            if !(is_draft && File::options().write(true).open(&path).is_ok_and(|file| file.try_lock().is_ok())) {
                return Ok(false);
            }
            abandoned.push(path);
        }
        abandoned.iter().for_each(|path| _ = std::fs::remove_file(path));
        Ok(true)
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    pub fn publish(self) -> Result<()> {
        self.file().sync_all()?;
        self.file.persist(&self.path)?;
        Ok(File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()?)
    }
}

pub struct Writer {
    draft: Draft,
    /// Of the file.
    schema: SchemaRef,
    encoder: Encoder,
}

enum Encoder {
    Csv(Dialect),
    Jsonl,
    Parquet { writer: Box<ArrowWriter<File>>, group_bytes: usize },
}

impl Writer {
    pub fn new(path: &Path, format: Format, schema: &SchemaRef) -> Result<Self> {
        let draft = Draft::new(path)?;
        let in_file = |field: &FieldRef| match keeps(format, field.data_type()) {
            true => field.clone(),
            false => Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8)),
        };
        let fields = Vec::from_iter(schema.fields().iter().map(in_file));
        let schema = Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()));
        let encoder = match format {
            Format::Csv => {
                let dialect = Dialect::csv();
                let header = dialect.header(schema.fields().iter().map(|field| field.name().as_str()));
                let header = header.unwrap_or_default();
                // Readers skip one such mark, even if it belongs to the first column's name.
                if header.starts_with(BYTE_ORDER_MARK) {
                    draft.file().write_all(BYTE_ORDER_MARK)?;
                }
                draft.file().write_all(&header)?;
                Encoder::Csv(dialect)
            }
            Format::Jsonl => Encoder::Jsonl,
            Format::Parquet => {
                let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
                let writer = ArrowWriter::try_new(draft.file().try_clone()?, schema.clone(), Some(properties))?;
                Encoder::Parquet { writer: Box::new(writer), group_bytes: 0 }
            }
        };
        Ok(Self { draft, schema, encoder })
    }

    pub fn write(&mut self, rows: &RecordBatch) -> Result<()> {
        let in_file = |(column, field): (&ArrayRef, &FieldRef)| match column.data_type() == field.data_type() {
            true => Ok(column.clone()),
            false => exact::encode(column),
        };
        let columns = rows.columns().iter().zip(self.schema.fields()).map(in_file).collect::<Result<_>>()?;
        let rows = &RecordBatch::try_new(self.schema.clone(), columns)?;
        let (mut output, mut scratch) = (BytesMut::new(), BytesMut::new());
        let columns = || rows.columns().iter().map(Column::new).collect::<Result<Vec<_>, _>>();
        match &mut self.encoder {
            Encoder::Csv(dialect) => {
                let columns = columns()?;
                (0..rows.num_rows()).for_each(|row| dialect.put_row(&columns, row, 0, &mut scratch, &mut output));
            }
            Encoder::Jsonl => put_objects(rows, &columns()?, &mut output)?,
            Encoder::Parquet { writer, group_bytes } => {
                writer.write(rows)?;
                *group_bytes += size_bytes(rows);
                if *group_bytes > MAX_ROW_GROUP_BYTES {
                    writer.flush()?;
                    *group_bytes = 0;
                }
            }
        }
        Ok(self.draft.file().write_all(&output)?)
    }

    pub fn finish(self) -> Result<()> {
        if let Encoder::Parquet { writer, .. } = self.encoder {
            writer.close()?;
        }
        self.draft.publish()
    }
}

/// Whether `format` has a form of its own that keeps every value of a type.
fn keeps(format: Format, data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Boolean | Int16 | Int32 | Int64 | Float32 | Float64 | Decimal128(..) | Utf8 => true,
        Binary | FixedSizeBinary(_) | Date32 | Timestamp(TimeUnit::Microsecond, _) => format == Format::Parquet,
        List(items) => format == Format::Parquet && keeps(format, items.data_type()),
        _ => false,
    }
}

/// Numbers keep all their digits. What JSON has no type for, such as a date or NaN, is text as PostgreSQL writes it.
fn put_objects(rows: &RecordBatch, columns: &[Column], output: &mut BytesMut) -> Result<()> {
    let fields = rows.schema_ref().fields();
    let keys = fields.iter().map(|field| serde_json::to_string(field.name())).collect::<Result<Vec<_>, _>>()?;
    let mut text = BytesMut::new();
    for row in 0..rows.num_rows() {
        output.put_u8(b'{');
        for (index, column) in columns.iter().enumerate() {
            output.extend((index > 0).then_some(b','));
            output.put_slice(keys[index].as_bytes());
            output.put_u8(b':');
            if column.is_null(row) {
                output.put_slice(b"null");
                continue;
            }
            text.clear();
            column.put_text(row, &mut text);
            match fields[index].data_type() {
                _ if fields[index].extension_type_name() == Some(sql::JSON_EXTENSION) => {
                    output.put_slice(exact::json_in_line(str::from_utf8(&text)?)?.as_bytes());
                }
                DataType::Boolean => output.put_slice(if text[..] == *b"t" { b"true" } else { b"false" }),
                number if number.is_numeric() && text.last().is_some_and(u8::is_ascii_digit) => output.put_slice(&text),
                _ => serde_json::to_writer(output.writer(), str::from_utf8(&text)?)?,
            }
        }
        output.put_slice(b"}\n");
    }
    Ok(())
}
