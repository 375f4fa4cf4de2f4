//! What two files share if one is a version of the other: renamed, saved again, corrected or added to.

use std::collections::BTreeMap;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytes::BytesMut;
use connectors::format::position_of;
use gateway::text::Dialect;
use sql::Relation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use super::shingles::Shingles;
use super::sketch::Sketch;
use super::{as_printable, partition, values};
use crate::files::folders::Input;
use crate::files::options::Options;
use crate::files::read;

/// So many rows are compared, at either end.
const ROWS: usize = 64;
/// So many rows, from the start, are sampled for what lies between the ends.
const SAMPLED_ROWS: usize = 1_000_000;
/// The rows in a shingle. Unrelated files hardly share so many different ones in order.
const SHINGLE_ROWS: usize = 12;
/// A file of up to so many rows has few such shingles, or none, and so gets shorter ones too.
const SHORT_FILE_ROWS: usize = 2 * SHINGLE_ROWS;
const SHORT_SHINGLE_ROWS: usize = 3;
/// The cluster remembers so many of each sample.
const MARKED_SHINGLES: usize = 4;

pub struct Likeness {
    /// Names the marks of all files that have it.
    pub(super) series: String,
    pub(super) complaint: &'static str,
    /// Whether this file gets such a mark, or only looks for those of others.
    pub(super) is_marked: bool,
}

#[derive(Default)]
pub struct Likenesses {
    /// Any one of these shows that two files are related.
    pub(super) exact: Vec<Likeness>,
    pub(super) sketch: Option<Sketch>,
}

impl Likenesses {
    /// It reads the whole file.
    pub fn of(input: &Input, table: &Relation, options: &Options, label: &str) -> Result<Self> {
        let options = Options { is_quiet: true, ..options.clone() };
        let hash = |rows: RecordBatch, name: Option<&std::ffi::OsStr>| {
            let columns = values(&rows, |name| !options.ignores(name))?;
            anyhow::Ok(xxh3_128(format!("{name:?} {label:?} {:?} {columns:?}", partition(input)).as_bytes()))
        };
        let mut likenesses = Vec::new();
        let mut end: Option<RecordBatch> = None;
        let (mut long, mut short) = (Shingles::of_width(SHINGLE_ROWS), Shingles::of_width(SHORT_SHINGLE_ROWS));
        let mut sampled = 0;
        let mut sketch = Sketch::with_seed(xxh3_64(format!("{label:?} {:?}", partition(input)).as_bytes()));
        let mut first_rows = BTreeMap::new();
        for part in read::parts(&input.path, input.format, &input.partitions, table, &options)? {
            // The load will stop there, and say why.
            let Ok(read::Part { rows, .. }) = part else {
                end = None;
                break;
            };
            for (hash, placed) in row_hashes(&rows, table, &options)? {
                sampled += 1;
                sketch.add_row(placed);
                if sampled <= SAMPLED_ROWS {
                    long.add_row(hash);
                }
                if sampled <= SHORT_FILE_ROWS {
                    short.add_row(hash);
                    *first_rows.entry(placed).or_insert(0) += 1;
                }
            }
            if end.is_none() {
                let most = rows.num_rows().min(ROWS);
                for count in lengths(SHORT_SHINGLE_ROWS, most) {
                    likenesses.push(Likeness {
                        series: format!("start {:032x}", hash(rows.slice(0, count), None)?),
                        complaint: "a file that begins with the same rows was loaded before",
                        is_marked: count == most,
                    });
                }
            }
            end = Some(last_rows(&concat_batches(rows.schema_ref(), end.iter().chain([&last_rows(&rows)]))?));
        }
        if let Some(end) = end.filter(|end| end.num_rows() > 1) {
            let most = end.num_rows() - 1;
            for count in lengths(1, most) {
                let last = end.slice(end.num_rows() - count, count);
                likenesses.push(Likeness {
                    series: format!("end {:032x}", hash(last, input.path.file_name())?),
                    complaint: "a file with this name and the same last rows was loaded before, with another first row",
                    is_marked: count == most,
                });
            }
        }
        for shingles in [long].into_iter().chain((sampled <= SHORT_FILE_ROWS).then_some(short)) {
            likenesses.extend(shingles.sample().enumerate().map(|(rank, shingle)| {
                let hash = xxh3_128(format!("{label:?} {:?} {shingle}", partition(input)).as_bytes());
                Likeness {
                    series: format!("within {hash:032x}"),
                    complaint: "a file that has some of its rows, in the same order, was loaded before",
                    is_marked: rank < MARKED_SHINGLES,
                }
            }));
        }
        // A sketch of so few rows proves little. So do rows that mostly repeat.
        if sampled <= SHORT_FILE_ROWS && first_rows.len() >= SHORT_SHINGLE_ROWS.max((3 * sampled).div_ceil(4)) {
            let hash = xxh3_128(format!("{label:?} {:?} {first_rows:?}", partition(input)).as_bytes());
            let complaint = "a file with the same rows was loaded before";
            likenesses.push(Likeness { series: format!("rows {hash:032x}"), complaint, is_marked: true });
        }
        Ok(Self { exact: likenesses, sketch: (sampled >= SHINGLE_ROWS).then_some(sketch) })
    }
}

/// How many rows to compare at one end: `most`, and as many as a file may have had that was too short for a shingle.
fn lengths(least: usize, most: usize) -> impl Iterator<Item = usize> {
    (least..most.min(SHINGLE_ROWS)).chain([most])
}

/// Two hashes of each row: of its values alone, and of each with the table's column that it goes to. Neither depends on the
/// names or the order of the columns.
fn row_hashes(rows: &RecordBatch, table: &Relation, options: &Options) -> Result<Vec<(u64, u64)>> {
    let (mut hashes, dialect) = (vec![(0u64, 0u64); rows.num_rows()], Dialect::csv());
    let (mut scratch, mut text, targets) = (BytesMut::new(), BytesMut::new(), table.signed_schema());
    let ids = Vec::from_iter(table.columns().into_iter().map(|(id, _)| id));
    for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
        if options.ignores(field.name()) || values.logical_null_count() == values.len() {
            continue;
        }
        let target = position_of(&targets, field.name());
        let seed = target.map(|at| xxh3_64(format!("{:?}", ids.get(at)).as_bytes()));
        let column = [as_printable(values)?];
        for (row, (alone, placed)) in hashes.iter_mut().enumerate() {
            text.clear();
            dialect.put_row(&column, row, 0, &mut scratch, &mut text);
            // A NULL is an empty line. It must not count, since a part may have nothing else in its column.
            if text.len() > 1 {
                *alone = alone.wrapping_add(xxh3_64(&text));
                *placed = placed.wrapping_add(seed.map_or(0, |seed| xxh3_64_with_seed(&text, seed)));
            }
        }
    }
    Ok(hashes)
}

/// With one to spare, since a short file's first row must not count among them.
fn last_rows(rows: &RecordBatch) -> RecordBatch {
    let count = rows.num_rows().min(ROWS + 1);
    rows.slice(rows.num_rows() - count, count)
}
