//! What two files share if one is a version of the other: renamed, saved again, corrected or added to.

use std::collections::BTreeMap;

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int64Type;
use bytes::BytesMut;
use connectors::format::position_of;
use gateway::text::Dialect;
use sql::Relation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use super::fragments::{Fragment, Sample};
use super::remains::{KEPT_VALUES, Least, PROBED_ROWS};
use super::shapes::{Contents, Shape};
use super::shingles::Shingles;
use super::sketch::Sketch;
use super::{as_printable, partition, seed, values};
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
/// So many columns whose values hardly repeat lead to a file by a few of those.
const TELLING_COLUMNS: usize = 3;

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
    pub(super) shape: Shape,
    pub(super) contents: Contents,
    /// Of the rows that were read, if the file could not be read to its end.
    pub(super) fragment: Option<Sample>,
    /// The earlier ones, for which the file has been searched.
    pub(super) fragments: Vec<Fragment>,
}

impl Likenesses {
    /// It reads the whole file, and searches it for the `fragments`.
    pub fn of(
        input: &Input,
        table: &Relation,
        options: &Options,
        label: &str,
        mut fragments: Vec<Fragment>,
    ) -> Result<Self> {
        let options = Options { is_quiet: true, ..options.clone() };
        let hash = |rows: RecordBatch, name: Option<&std::ffi::OsStr>| {
            let counts = position_of(rows.schema_ref(), sql::DIFF).filter(|at| are_ones(rows.column(*at)));
            let counts = counts.map(|at| rows.schema_ref().field(at).name().as_str());
            let columns = values(&rows, |name| !options.ignores(name) && Some(name) != counts)?;
            anyhow::Ok(xxh3_128(format!("{name:?} {label:?} {:?} {columns:?}", partition(input)).as_bytes()))
        };
        let mut likenesses = Vec::new();
        let mut end: Option<RecordBatch> = None;
        let (mut long, mut short) = (Shingles::of_width(SHINGLE_ROWS), Shingles::of_width(SHORT_SHINGLE_ROWS));
        let mut sampled = 0;
        let seed = seed(label, input);
        let (mut sketch, mut sample, mut is_whole) = (Sketch::with_seed(seed), Sample::default(), true);
        let (mut first_rows, mut sum_of_rows) = (BTreeMap::new(), 0u64);
        let mut columns = vec![ColumnHashes::default(); table.signed_schema().fields().len()];
        let mut probed = Least::<PROBED_ROWS>::default();
        for part in read::parts(&input.path, input.format, &input.partitions, table, &options)? {
            // The load will stop there, and say why.
            let Ok(read::Part { rows, .. }) = part else {
                (end, is_whole) = (None, false);
                break;
            };
            for RowHashes { alone: hash, ordered, named } in row_hashes(&rows, table, &options, &mut columns)? {
                probed.add(named, sampled);
                sampled += 1;
                sketch.add_row(hash, named, ordered);
                sample.add_row(ordered);
                fragments.iter_mut().for_each(|fragment| fragment.see_row(ordered));
                sum_of_rows = sum_of_rows.wrapping_add(ordered);
                if sampled <= SAMPLED_ROWS {
                    long.add_row(hash);
                }
                if sampled <= SHORT_FILE_ROWS {
                    short.add_row(hash);
                    *first_rows.entry(named).or_insert(0) += 1;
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
        let shape = Shape::of(table, |at| columns[at].sum != 0);
        let whole = |kind: &str, sum: u64| xxh3_64_with_seed(format!("{kind} {sampled} {sum}").as_bytes(), seed);
        columns.retain(|column| column.sum != 0 && sampled >= SHORT_SHINGLE_ROWS);
        let telling = columns.iter().filter(|column| column.least.are_telling()).take(TELLING_COLUMNS);
        let mut contents = Contents {
            rows: None,
            columns: columns.iter().map(|it| (whole("column", it.sum), it.least.are_varied())).collect(),
            pairs: telling.flat_map(|column| column.least.pairs(seed)).collect(),
            probed_rows: probed.rows(),
        };
        // A sketch of so few rows proves little. So do rows that mostly repeat.
        if sampled <= SHORT_FILE_ROWS && first_rows.len() >= SHORT_SHINGLE_ROWS.max((3 * sampled).div_ceil(4)) {
            let hash = xxh3_128(format!("{label:?} {:?} {first_rows:?}", partition(input)).as_bytes());
            let complaint = "a file with the same rows was loaded before";
            likenesses.push(Likeness { series: format!("rows {hash:032x}"), complaint, is_marked: true });
            contents.rows = Some(whole("rows", sum_of_rows));
        }
        Ok(Self {
            exact: likenesses,
            sketch: (sampled >= SHINGLE_ROWS).then_some(sketch),
            shape,
            contents,
            fragment: (!is_whole && sampled > 0).then_some(sample),
            fragments,
        })
    }
}

fn are_ones(counts: &ArrayRef) -> bool {
    let counts = sql::convert(counts, &sql::SqlType::Int64);
    counts.is_ok_and(|counts| counts.as_primitive::<Int64Type>().iter().all(|count| count == Some(1)))
}

/// How many rows to compare at one end: `most`, and as many as a file may have had that was too short for a shingle.
fn lengths(least: usize, most: usize) -> impl Iterator<Item = usize> {
    (least..most.min(SHINGLE_ROWS)).chain([most])
}

/// None depends on the names or the order of a file's columns.
#[derive(Clone, Copy, Default)]
struct RowHashes {
    /// Of the values alone.
    alone: u64,
    /// Of the values in the order of the table's columns.
    ordered: u64,
    /// Of each value with its column's name in the table.
    named: u64,
}

/// Of the values that a file has for one of the table's columns.
#[derive(Clone, Default)]
struct ColumnHashes {
    sum: u64,
    least: Least<KEPT_VALUES>,
}

/// Also adds the hash of each value to those of its column.
fn row_hashes(
    rows: &RecordBatch,
    table: &Relation,
    options: &Options,
    seen: &mut [ColumnHashes],
) -> Result<Vec<RowHashes>> {
    let (mut hashes, dialect) = (vec![RowHashes::default(); rows.num_rows()], Dialect::csv());
    let (mut scratch, mut text, targets) = (BytesMut::new(), BytesMut::new(), table.signed_schema());
    let columns = rows.schema_ref().fields().iter().map(|field| field.name()).zip(rows.columns());
    let columns = columns.filter(|(name, values)| !options.ignores(name) && values.logical_null_count() < values.len());
    let mut columns = Vec::from_iter(columns.map(|(name, values)| (position_of(&targets, name), values)));
    columns.sort_by_key(|(target, _)| *target);
    for (target, values) in columns {
        let name = target.map_or(0, |at| xxh3_64(targets.field(at).name().as_bytes()));
        let (column, has_counts) = ([as_printable(values)?], target == Some(table.schema.fields().len()));
        for (row, RowHashes { alone, ordered, named }) in hashes.iter_mut().enumerate() {
            text.clear();
            dialect.put_row(&column, row, 0, &mut scratch, &mut text);
            // A NULL is an empty line. It must not count, since a part may have nothing else in its column.
            // Nor must a count of 1, which a file means without saying so.
            if text.len() <= 1 || has_counts && text == b"1\n"[..] {
                continue;
            }
            let value = xxh3_64(&text);
            *alone = alone.wrapping_add(value);
            if let Some(at) = target {
                *ordered = xxh3_64_with_seed(&value.to_le_bytes(), *ordered);
                *named = named.wrapping_add(xxh3_64_with_seed(&value.to_le_bytes(), name));
                seen[at].sum = seen[at].sum.wrapping_add(value);
                seen[at].least.add(value, row);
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
