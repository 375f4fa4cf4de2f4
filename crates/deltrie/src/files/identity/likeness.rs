//! What two files share if one is a version of the other: renamed, saved again, corrected or added to.

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use sql::{Kind, Relation};
use xxhash_rust::xxh3::xxh3_128;

use super::{partition, values};
use crate::files::folders::Input;
use crate::files::options::Options;
use crate::files::read;

/// So many rows are compared, at either end.
const ROWS: usize = 64;

pub struct Likeness {
    /// Names the marks of all files that have it.
    pub(super) series: String,
    pub(super) complaint: &'static str,
}

impl Likeness {
    /// It reads the whole file. One that gives its table's primary key needs none, since it can double no row.
    pub fn all_of(
        input: &Input,
        table: &Relation,
        given: &[String],
        options: &Options,
        label: &str,
    ) -> Result<Vec<Self>> {
        let mut key = table.layout.iter().flat_map(|layout| &layout.key);
        if table.kind == Kind::UpsertTable && key.all(|&column| given.contains(table.schema.field(column).name())) {
            return Ok(Vec::new());
        }
        let options = Options { is_quiet: true, ..options.clone() };
        let hash = |rows: RecordBatch, name: Option<&std::ffi::OsStr>| {
            let columns = values(&rows, |name| !options.ignores(name))?;
            anyhow::Ok(xxh3_128(format!("{name:?} {label:?} {:?} {columns:?}", partition(input)).as_bytes()))
        };
        let mut likenesses = Vec::new();
        let mut end: Option<RecordBatch> = None;
        for part in read::parts(&input.path, input.format, &input.partitions, table, &options)? {
            // The load will stop there, and say why.
            let Ok(read::Part { rows, .. }) = part else { return Ok(likenesses) };
            if end.is_none() {
                likenesses.push(Self {
                    series: format!("start {:032x}", hash(rows.slice(0, rows.num_rows().min(ROWS)), None)?),
                    complaint: "a file that begins with the same rows was loaded before",
                });
            }
            end = Some(last_rows(&concat_batches(rows.schema_ref(), end.iter().chain([&last_rows(&rows)]))?));
        }
        if let Some(end) = end.filter(|end| end.num_rows() > 1) {
            likenesses.push(Self {
                series: format!("end {:032x}", hash(end.slice(1, end.num_rows() - 1), input.path.file_name())?),
                complaint: "a file with this name and the same last rows was loaded before, with another first row",
            });
        }
        Ok(likenesses)
    }
}

/// With one to spare, since a short file's first row must not count among them.
fn last_rows(rows: &RecordBatch) -> RecordBatch {
    let count = rows.num_rows().min(ROWS + 1);
    rows.slice(rows.num_rows() - count, count)
}
