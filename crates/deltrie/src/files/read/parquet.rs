//! Reads Parquet. Every count in the file must agree with the rows that it gives, and each column keeps its meaning.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{
    DataType, Field, FieldRef, Schema, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::file::metadata::ParquetMetaData;
use serde::Deserialize;

use super::{BATCH_ROWS, Part, Parts};

/// No batch spans two row groups, so one of long rows is no larger than its writer allowed.
pub fn parts(file: File) -> Result<Parts> {
    let inferred = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    check_counts(inferred.metadata())?;
    let int96 = int96_columns(&inferred)?;
    let in_micros = with_unit(&inferred, &int96, TimeUnit::Microsecond)?;
    let mut reader = Reader {
        fields: annotated_fields(&in_micros)?,
        in_nanos: with_unit(&inferred, &int96, TimeUnit::Nanosecond)?,
        index: RangeIndex::of(&inferred)?,
        file,
        in_micros,
        int96,
        group: None,
        opened_groups: 0,
        opened_rows: 0,
        read_rows: 0,
    };
    Ok(Box::new(std::iter::from_fn(move || reader.next().transpose())))
}

struct Reader {
    file: File,
    fields: Vec<FieldRef>,
    in_micros: ArrowReaderMetadata,
    in_nanos: ArrowReaderMetadata,
    /// The positions of the `INT96` columns.
    int96: Vec<usize>,
    index: Option<RangeIndex>,
    /// The open row group, and its `INT96` columns once more, as nanoseconds.
    group: Option<(ParquetRecordBatchReader, Option<ParquetRecordBatchReader>)>,
    opened_groups: usize,
    /// What those groups say that they hold.
    opened_rows: usize,
    read_rows: usize,
}

impl Reader {
    fn next(&mut self) -> Result<Option<Part>> {
        loop {
            if let Some((reader, nanos_reader)) = &mut self.group
                && let Some(rows) = reader.next()
            {
                let rows = rows.with_context(|| format!("it is damaged at or after row {}", self.read_rows + 1))?;
                if let Some(nanos) = nanos_reader.as_mut().and_then(Iterator::next) {
                    require_same_times(&rows.project(&self.int96)?, &nanos?, self.read_rows)?;
                }
                // A group's last rows are given only once it is known that no more follow.
                let ends_group = self.read_rows + rows.num_rows() == self.opened_rows;
                ensure!(
                    !ends_group || reader.next().is_none(),
                    "it is damaged: row group {} goes on after its last row, {}",
                    self.opened_groups,
                    self.opened_rows
                );
                let rows = self.completed(&rows)?;
                self.read_rows += rows.num_rows();
                let may_go_on = rows.num_rows() == BATCH_ROWS && self.read_rows < self.opened_rows;
                if may_go_on || self.read_rows == self.opened_rows {
                    let all_rows = self.in_micros.metadata().file_metadata().num_rows().max(1);
                    return Ok(Some(Part { rows, share: self.read_rows as f64 / all_rows as f64 }));
                }
            }
            ensure!(
                self.read_rows == self.opened_rows,
                "it is damaged: row group {} should end at row {}, but gives rows up to {}",
                self.opened_groups,
                self.opened_rows,
                self.read_rows
            );
            let Some(group) = self.in_micros.metadata().row_groups().get(self.opened_groups) else { return Ok(None) };
            self.opened_rows += usize::try_from(group.num_rows())?;
            let only_int96 = ProjectionMask::roots(self.in_nanos.parquet_schema(), self.int96.clone());
            let nanos_reader = (!self.int96.is_empty()).then(|| self.open(&self.in_nanos, only_int96)).transpose()?;
            self.group = Some((self.open(&self.in_micros, ProjectionMask::all())?, nanos_reader));
            self.opened_groups += 1;
        }
    }

    fn open(&self, metadata: &ArrowReaderMetadata, columns: ProjectionMask) -> Result<ParquetRecordBatchReader> {
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(self.file.try_clone()?, metadata.clone());
        let builder = builder.with_projection(columns).with_row_groups(vec![self.opened_groups]);
        Ok(builder.with_batch_size(BATCH_ROWS).build()?)
    }

    /// The next `rows`, with what the file says of them only in its footer.
    fn completed(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let mut fields = self.fields.clone();
        let mut columns = Vec::new();
        for (field, column) in fields.iter().zip(rows.columns()) {
            columns.push(sql::convert(column, &sql::SqlType::of(field.data_type()))?);
        }
        if let Some(index) = &self.index {
            fields.push(Arc::new(Field::new(&index.name, DataType::Int64, false)));
            columns.push(index.values(self.read_rows, rows.num_rows()));
        }
        Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
    }
}

/// A named index of evenly spaced integers, which pandas saves in the footer and not as a column.
#[derive(Deserialize)]
struct RangeIndex {
    name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    fn of(file: &ArrowReaderMetadata) -> Result<Option<Self>> {
        let Some(pandas) = file.schema().metadata().get("pandas") else { return Ok(None) };
        let pandas: serde_json::Value = serde_json::from_str(pandas).unwrap_or_default();
        let index = Self::deserialize(&pandas["index_columns"][0]).ok();
        let Some(index) = index.filter(|index| file.schema().index_of(&index.name).is_err()) else { return Ok(None) };
        let step = i128::from(index.step);
        let length = (i128::from(index.stop) - i128::from(index.start) + step - step.signum()).checked_div(step);
        ensure!(
            length == Some(file.metadata().file_metadata().num_rows().into()),
            "it has only a part of a data frame, and so has lost the index \"{}\"; save it with index=True",
            index.name
        );
        Ok(Some(index))
    }

    fn values(&self, first_row: usize, rows: usize) -> ArrayRef {
        let value = |row: usize| self.start.wrapping_add(self.step.wrapping_mul(row as i64));
        Arc::new(Int64Array::from_iter_values((first_row..first_row + rows).map(value)))
    }
}

fn check_counts(metadata: &ParquetMetaData) -> Result<()> {
    let stated = metadata.file_metadata().num_rows();
    let in_groups: i128 = metadata.row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    ensure!(
        in_groups == stated.into(),
        "it is damaged: it says that it has {stated} rows, and its groups say {in_groups}"
    );
    for group in metadata.row_groups() {
        for column in group.columns().iter().filter(|column| column.column_descr().max_rep_level() == 0) {
            ensure!(
                column.num_values() == group.num_rows(),
                "it is damaged: column {} has {} values in a group of {} rows",
                column.column_path(),
                column.num_values(),
                group.num_rows()
            );
        }
    }
    Ok(())
}

/// Arrow's reader gives some of Parquet's types as plain bytes. These fields say what the bytes are.
fn annotated_fields(file: &ArrowReaderMetadata) -> Result<Vec<FieldRef>> {
    let mut fields = file.schema().fields().to_vec();
    let leaves = file.parquet_schema();
    for (index, leaf) in leaves.columns().iter().enumerate() {
        let field = Arc::make_mut(&mut fields[leaves.get_column_root_idx(index)]);
        match (leaf.logical_type_ref(), leaf.converted_type()) {
            // The reader has no way to read all three parts of one.
            (_, ConvertedType::INTERVAL) => {
                bail!(
                    "column \"{}\" has Parquet's type INTERVAL, which is not supported; write it as text",
                    field.name()
                )
            }
            (_, ConvertedType::ENUM) if *field.data_type() == DataType::Binary => field.set_data_type(DataType::Utf8),
            (Some(LogicalType::Uuid), _) => {
                field.metadata_mut().insert("ARROW:extension:name".to_owned(), sql::UUID_EXTENSION.to_owned());
            }
            _ => {}
        }
    }
    Ok(fields)
}

fn int96_columns(inferred: &ArrowReaderMetadata) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    let leaves = inferred.parquet_schema();
    for (index, leaf) in leaves.columns().iter().enumerate() {
        if leaf.physical_type() == PhysicalType::INT96 {
            let position = leaves.get_column_root_idx(index);
            let field = inferred.schema().field(position);
            ensure!(
                matches!(field.data_type(), DataType::Timestamp(..)),
                "column \"{}\" has INT96 timestamps within another type, which is not supported",
                field.name()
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
