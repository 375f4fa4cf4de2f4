//! Finds the loads of earlier releases, which clusters, dumps and backups remember for ever.
//!
//! Each is named by a hash of its file's name, its label and its first row. Formats 1 and 2 took that row as they read it
//! from the file. Format 3 took it as the table then held it, with its defaults, and added a count of alike files.

use std::collections::HashSet;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use bytes::BytesMut;
use gateway::text::{Column, Dialect, Reader};
use sql::{SqlType, quote_identifier, quote_literal};
use xxhash_rust::xxh3::xxh3_128;

use super::{File, FirstRow, Load, Loads, RESTORED};
use crate::files::load::retracts;
use crate::files::read::text_field;
use crate::files::restore::is_held_back;
use crate::files::send::{first_producer, load_of};
use crate::files::{Format, signed_rows};

/// So many columns may have been added since.
const MAX_ADDED_COLUMNS: usize = 16;
/// So many of a table's rows are tried as the one that a file's first row became.
const MAX_STORED_ROWS: usize = 10_000;
/// Fewer later rows than this say nothing without the first.
const MIN_FOLLOWERS: usize = 3;
const MAX_HEAD_BYTES: u64 = 1 << 20;

/// The names of a table's loads of format 3, once they have been listed.
#[derive(Default)]
pub struct EarlierLoads(Option<HashSet<String>>);

impl Loads<'_> {
    pub(super) async fn earlier_load_of(&mut self, file: &File, first: &FirstRow) -> Result<Option<String>> {
        let path = &file.input.path;
        let as_copied = (file.input.format == Format::Csv).then(|| first_row_by_copy(path).ok()).flatten();
        let count: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        let mut spelled = narrowings(&first.spelled, |name| first.spelled[name].is_null(0));
        spelled.extend(as_copied.map(|row| row.columns().to_vec()));
        let mut held = narrowings(&first.signed, |name| first.lacks(name) || first.signed[name].is_null(0));
        // The table may have lost a column, or changed its type.
        held.push([first.spelled.columns(), &[count]].concat());

        let mut names = Vec::from_iter(held.iter().filter_map(|row| self.third_name(file, row)));
        if file.twins == 0 {
            let hashes = spelled.iter().filter_map(|row| self.hash(path, row));
            names.extend(hashes.map(|hash| self.table.load_name(&format!("{hash:032x}"))));
        }
        for name in names {
            if !self.taken.contains(&name) && self.began_at(&name).await?.is_some() {
                return Ok(Some(name));
            }
        }
        self.find_by_stored_row(file, first).await.context("cannot tell whether an earlier release has loaded it")
    }

    /// Whether the cluster may yet go back to format 3. A node that has not joined gives no version.
    pub fn can_go_back(&self) -> bool {
        self.version == repr::Version::FIRST
    }

    /// Has format 3 refuse the file, and not double it. That release finds a load of its own, which it can't compare.
    pub async fn bar_last_release(&mut self, file: &File, first: &FirstRow, load: &Load) -> Result<()> {
        if self.can_go_back()
            && load.number.is_some()
            && let Some(name) = self.third_name(file, first.signed.columns())
        {
            self.client.restore_producers(&[(first_producer(&name).as_str(), RESTORED)].into(), true).await?;
            self.taken.insert(name);
        }
        Ok(())
    }

    /// The columns that the file lacks may have got other values then, from an older default. Fails if no load is
    /// found though the table has the file's rows.
    async fn find_by_stored_row(&mut self, file: &File, first: &FirstRow) -> Result<Option<String>> {
        let fields = first.signed.schema_ref().fields();
        let lacks_any = fields.iter().any(|field| first.lacks(field.name()));
        if !lacks_any && first.gives_key || !self.has_unclaimed_third_loads().await? {
            return Ok(None);
        }
        let (table, conditions) = (signed_rows(&self.table.name), first.condition_for(&first.signed)?);
        let mut stored = Vec::new();
        let keep = |rows| {
            stored.push(rows);
            Ok(())
        };
        self.client
            .query(&format!("SELECT * FROM {table} WHERE {conditions} LIMIT {MAX_STORED_ROWS}"), None, keep)
            .await?;
        for (rows, row) in stored.iter().flat_map(|rows: &RecordBatch| (0..rows.num_rows()).map(move |row| (rows, row)))
        {
            let column = |(name, own): (&String, &ArrayRef)| match rows.column_by_name(name) {
                Some(stored) if first.lacks(name) => (name.clone(), stored.slice(row, 1)),
                _ => (name.clone(), own.clone()),
            };
            let columns = fields.iter().map(|field| field.name()).zip(first.signed.columns()).map(column);
            let rows = narrowings(&RecordBatch::try_from_iter(columns)?, |name| first.lacks(name));
            let mut names = rows.iter().filter_map(|row| self.third_name(file, row));
            if let Some(name) = names.find(|name| self.earlier.0.as_ref().is_some_and(|all| all.contains(name))) {
                return Ok(Some(name));
            }
        }
        if first.gives_key || !self.label.is_empty() {
            return Ok(None);
        }
        // A row that is there does not show that its retraction was loaded.
        let has_first = !retracts(&first.signed) && stored.iter().any(|rows| rows.num_rows() > 0);
        let followers = first
            .followers
            .iter()
            .filter(|row| !retracts(row))
            .map(|row| first.condition_for(row))
            .collect::<Result<Vec<_>>>()?;
        let mut has_any = async |condition: &str| {
            let query = format!("SELECT 1 FROM {table} WHERE {condition} LIMIT 1");
            anyhow::Ok(!self.client.execute_anywhere(&query).await?.is_empty())
        };
        // The first row may have been changed since. One more scan settles it for most new files.
        if !has_first && (followers.len() < MIN_FOLLOWERS || !has_any(&followers.join(" OR ")).await?) {
            return Ok(None);
        }
        // The hash may be of another name, of a column or a type that is gone, or of a random value that was not kept.
        let mut found = 0;
        for condition in &followers {
            found += usize::from(has_any(condition).await?);
        }
        ensure!(
            !(has_first && first.is_partly_random) && 3 * found < 2 * first.followers.len(),
            "the table has its first rows, so it may have been loaded before, by a release that could not record that. \
             To load it even so, give it a --label"
        );
        Ok(None)
    }

    /// Whether the table may have a load of format 3 that is of none of this run's files so far.
    async fn has_unclaimed_third_loads(&mut self) -> Result<bool> {
        if self.earlier.0.is_none() {
            let time = crate::files::current_time(&mut self.client).await?;
            let prefix = self.table.load_name("");
            let is_third = |load: &&str| load.strip_prefix(&prefix).is_some_and(|identity| identity.contains('.'));
            let producers = match self.client.dump_producers(time).await {
                // They are not listed during a restore.
                Err(error) if is_held_back(&error) => return Ok(true),
                producers => producers?,
            };
            let loads = producers.keys().filter_map(|name| load_of(name)).filter(is_third);
            self.earlier.0 = Some(loads.map(str::to_owned).collect());
        }
        Ok(self.earlier.0.iter().flatten().any(|load| !self.taken.contains(load)))
    }

    fn third_name(&self, file: &File, row: &[ArrayRef]) -> Option<String> {
        let hash = self.hash(&file.input.path, row)?;
        (file.twins..)
            .map(|alike| self.table.load_name(&format!("{hash:032x}.{alike}")))
            .find(|it| !self.taken.contains(it))
    }

    fn hash(&self, path: &Path, row: &[ArrayRef]) -> Option<u128> {
        let mut text = BytesMut::from(format!("{:?} {:?}", path.file_name(), self.label).as_str());
        let columns = row.iter().map(Column::new).collect::<Result<Vec<_>, _>>().ok()?;
        Dialect::csv().put_row(&columns, 0, 0, &mut BytesMut::new(), &mut text);
        Some(xxh3_128(&text))
    }
}

impl FirstRow {
    /// What is true of the table's rows that have the values which the file gives in `row`.
    pub(super) fn condition_for(&self, row: &RecordBatch) -> Result<String> {
        let mut conditions = vec!["true".to_owned()];
        for (field, value) in row.schema_ref().fields().iter().zip(row.columns()) {
            if field.name() == sql::DIFF || self.lacks(field.name()) {
                continue;
            }
            let (column, text) = (quote_identifier(field.name()), sql::convert(value, &SqlType::Text)?);
            let text = quote_literal(text.as_string::<i32>().value(0));
            conditions.push(match SqlType::of_field(field) {
                _ if value.is_null(0) => format!("{column} IS NULL"),
                // These may have no equality.
                SqlType::Json | SqlType::Opaque(_) | SqlType::Array(_) => format!("{column}::text = {text}"),
                _ => format!("{column} = {text}"),
            });
        }
        Ok(conditions.join(" AND "))
    }

    fn lacks(&self, column: &str) -> bool {
        column != sql::DIFF && self.given.iter().all(|given| given != column)
    }
}

/// The columns of `row`, and if it ends in its count, those that it had before each last column that `may_be_new` was added.
fn narrowings(row: &RecordBatch, may_be_new: impl Fn(&str) -> bool) -> Vec<Vec<ArrayRef>> {
    let mut rows = vec![row.columns().to_vec()];
    if let Some((count, fields)) = row.schema_ref().fields().split_last()
        && count.name() == sql::DIFF
    {
        let added = fields.iter().rev().take(MAX_ADDED_COLUMNS).take_while(|field| may_be_new(field.name())).count();
        let (own, count) = row.columns().split_at(fields.len());
        rows.extend((1..=added).map(|fewer| [&own[..own.len() - fewer], count].concat()));
    }
    rows
}

/// Formats 1 and 2 read CSV as `COPY` does, which drops the quotes within a field.
fn first_row_by_copy(path: &Path) -> Result<RecordBatch> {
    let mut head = Vec::new();
    std::fs::File::open(path)?.take(MAX_HEAD_BYTES).read_to_end(&mut head)?;
    let (header, _) = arrow::csv::reader::Format::default().with_header(true).infer_schema(&head[..], Some(0))?;
    let fields = Vec::from_iter(header.fields().iter().map(|field| text_field(field.name())));
    // A row ends at one of the line breaks, and the rows after it may be cut short or malformed.
    let ends = head.iter().enumerate().filter(|(_, byte)| **byte == b'\n').map(|(at, _)| at + 1).skip(1).take(100);
    let first_row = |end: usize| {
        let mut reader = Reader::new(Dialect::csv(), &fields);
        reader.push(&head[..end]);
        Some(reader.next_batch(true).ok()??.slice(0, 1))
    };
    ends.chain([head.len()]).find_map(first_row).context("it has no row")
}
