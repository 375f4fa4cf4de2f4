//! Finds the loads from before there were labels, which clusters, dumps and backups remember for ever.
//!
//! Each is named by a hash of its file's name, its `--label` and its first row. The last release of that kind also marked
//! each file by its name and checksum. A load that is found goes on under its name, where the cluster compares every batch.
//! The hashes here are stored formats.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use bytes::BytesMut;
use client::Client;
use gateway::text::{Column, Dialect};
use node::Time;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{File, partition, twins_before};
use crate::files::check::{Converted, convert};
use crate::files::flag::Flag;
use crate::files::options::Options;
use crate::files::restore::is_held_back;
use crate::files::send::{first_producer, load_of};
use crate::files::{Definition, current_time};

/// Began the names of marks that nothing reads.
pub const SKETCH: &str = "sketch ";
/// The number of each such mark that a restore has brought.
const RESTORED: u64 = 1;
/// So many of a file's first rows had a mark, whatever its name.
const START_ROWS: usize = 64;

pub struct Earlier<'a> {
    client: Client,
    table: &'a Definition,
    label: &'a str,
    options: Options,
    /// This run's files whose marks came in with a restore, and so don't say which loads they were.
    restored: Vec<&'a File>,
    /// The identities of the table's loads that no file of this run is known to be. None while a restore keeps them unlisted.
    unclaimed: Option<HashSet<String>>,
    claimed: HashSet<String>,
    /// The last time at which the table is known to have been empty.
    last_emptied: Option<u64>,
    /// By each file's id, what the names of its marks end in.
    keys: HashMap<u128, String>,
}

impl<'a> Earlier<'a> {
    pub async fn of(
        mut client: Client,
        table: &'a Definition,
        label: &'a str,
        options: &Options,
        files: &'a [File],
        last_emptied: Option<u64>,
    ) -> Result<Self> {
        let (time, prefix) = (current_time(&mut client).await?, table.load_name(""));
        let unclaimed = match client.dump_producers(time, false).await {
            Err(error) if is_held_back(&error) => None,
            producers => {
                let producers = producers?;
                let identities = producers.keys().filter_map(|name| load_of(name)?.strip_prefix(&prefix));
                Some(identities.filter(|identity| !identity.contains(' ')).map(str::to_owned).collect())
            }
        };
        let (restored, claimed, keys) = Default::default();
        let options = Options { is_quiet: true, ..options.clone() };
        let mut earlier = Self { client, table, label, options, restored, unclaimed, claimed, last_emptied, keys };
        if earlier.unclaimed.as_ref().is_some_and(HashSet::is_empty) {
            return Ok(earlier);
        }
        let mut alike = HashMap::new();
        for file @ File { input, checksum, .. } in files {
            let content =
                xxh3_128(&serde_json::to_vec(&(label, partition(input), checksum, earlier.options.reading()))?);
            let key = format!("{:?} {content:032x}", input.path.file_name());
            let twins = twins_before(alike.entry(key.clone()).or_default(), &input.path.canonicalize()?);
            earlier.keys.insert(file.load.id, format!("{:032x}", xxh3_128(format!("{key} {twins}").as_bytes())));
            match earlier.mark("file", file).await? {
                Some((RESTORED, _)) => earlier.restored.push(file),
                Some((number, _)) => earlier.claim(format!("{number:016x}")),
                None => {}
            }
        }
        Ok(earlier)
    }

    /// If all of these very bytes have been loaded, since when that is known.
    pub async fn finished_at(&mut self, file: &File) -> Result<Option<u64>> {
        Ok(self.mark("done", file).await?.map(|(_, time)| time))
    }

    /// The load that the file must go on with, if any. Fails if that can't be told, though its rows may be in the table.
    pub async fn load_of(&mut self, file: &File, first: &Converted, is_table_empty: bool) -> Result<Option<String>> {
        if !self.keys.contains_key(&file.load.id) {
            return Ok(None);
        }
        if let Some((number, _)) = self.mark("file", file).await? {
            ensure!(number != RESTORED, file.may_double("a part of it came in with a restore"));
            return Ok(Some(self.table.load_name(&format!("{number:016x}"))));
        }
        if is_table_empty {
            return Ok(None);
        }
        let table = self.table.table()?;
        for other in std::mem::take(&mut self.restored) {
            // The load of one that no longer fits the table stays unclaimed.
            if let Ok(Some(Ok(rows))) = convert(&other.input, &table, &self.options, Time(0), 0).map(|mut it| it.next())
            {
                self.claim_by_first_row(other, &rows.first_row()).await?;
            }
        }
        if let Some(load) = self.claim_by_first_row(file, first).await? {
            return Ok(Some(load));
        }
        let values = Vec::from_iter(file.input.partitions.iter().map(|partition| &partition.value));
        let name = xxh3_128(&serde_json::to_vec(&(file.input.path.file_name(), self.label, values))?);
        let has_stopped = Flag::read(&mut self.client, format!("stop {} {name:032x}", self.table.oid)).await?.is_set();
        ensure!(!has_stopped, file.may_double("an earlier release has loaded a part of a file with this name"));
        if !self.label.is_empty() {
            return self.require_unused_label(file).await.map(|()| None);
        }
        // Not to find one proves nothing: the file may have had another first row, or a label.
        let Some(others) = &mut self.unclaimed else {
            bail!(
                file.may_double(
                    "while a restore is unfinished, it can't be told whether an earlier release has loaded it"
                )
            )
        };
        while let Some(other) = others.iter().next().cloned() {
            let last = self.client.last_batch(&first_producer(&self.table.load_name(&other))).await?;
            ensure!(
                last.is_none_or(|(_, time)| Some(time) <= self.last_emptied),
                file.may_double(
                    "it may be one of the files that an earlier release has loaded without recording their names"
                )
            );
            others.remove(&other);
        }
        Ok(None)
    }

    async fn claim_by_first_row(&mut self, file: &File, first: &Converted) -> Result<Option<String>> {
        for identity in self.identities(file, first).await? {
            let load = self.table.load_name(&identity);
            if !self.claimed.contains(&identity) && self.client.last_saved(&first_producer(&load)).await? > 0 {
                self.claim(identity);
                return Ok(Some(load));
            }
        }
        Ok(None)
    }

    /// No label was kept alone. So this fails if one of the file's rows was the first of a file with its name and label, or if
    /// a file with its label began as it does.
    async fn require_unused_label(&mut self, file: &File) -> Result<()> {
        let Some(unclaimed) = self.unclaimed.as_ref().filter(|unclaimed| !unclaimed.is_empty()) else { return Ok(()) };
        let (table, mut marks) = (self.table.table()?, Vec::new());
        for (at, part) in convert(&file.input, &table, &self.options, Time(0), 0)?.enumerate() {
            let part = part?;
            if at == 0 {
                marks.push(self.table.mark(&format!("start {:032x} 0", self.start(file, &part.spelled)?)));
            }
            let columns = own_columns(&part)?;
            let identities = (0..part.signed.num_rows()).map(|row| numbered(&self.key(file, &columns, row), 0));
            marks.extend(
                HashSet::<_>::from_iter(identities.filter(|it| unclaimed.contains(it)))
                    .iter()
                    .map(|it| self.table.mark(it)),
            );
        }
        for mark in marks {
            ensure!(
                self.client.last_batch(&mark).await?.is_none_or(|(_, time)| Some(time) <= self.last_emptied),
                file.may_double("an earlier release has used its label for a file with some of its rows")
            );
        }
        Ok(())
    }

    /// A hash of the label and the first rows of a file's first part.
    fn start(&self, file: &File, spelled: &RecordBatch) -> Result<u128> {
        let rows = spelled.slice(0, spelled.num_rows().min(START_ROWS));
        let columns = printable(&rows, |name| !self.options.ignores(name))?;
        let values = values(&columns, 0..rows.num_rows());
        Ok(xxh3_128(format!("None {:?} {:?} {values:?}", self.label, partition(&file.input)).as_bytes()))
    }

    /// Of a file that begins with this row of `columns`.
    fn key(&self, File { input, .. }: &File, columns: &[Printable], row: usize) -> String {
        let values = values(columns, row..row + 1);
        format!("{:?} {:?} {:?} {values:?}", input.path.file_name(), partition(input), self.label)
    }

    /// Those that a file with this name and first row was given, the latest release's first.
    async fn identities(&mut self, file: &File, first: &Converted) -> Result<Vec<String>> {
        let Converted { spelled, signed, .. } = first;
        let (name, label) = (file.input.path.file_name(), self.label);
        let stopped =
            format!("stopped {:032x}", xxh3_128(self.key(file, &printable(spelled, |_| true)?, 0).as_bytes()));
        let mut identities = vec![format!("{:016x}", self.client.last_saved(&self.table.mark(&stopped)).await?)];

        let own = self.key(file, &own_columns(first)?, 0);
        identities.extend((0..).map(|alike| numbered(&own, alike)).find(|it| !self.claimed.contains(it)));

        let count: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        for row in [signed.columns(), spelled.columns(), &[spelled.columns(), &[count]].concat()] {
            let Ok(columns) = row.iter().map(Column::new).collect::<Result<Vec<_>, _>>() else { continue };
            let mut text = BytesMut::from(format!("{name:?} {label:?}").as_str());
            Dialect::csv().put_row(&columns, 0, 0, &mut BytesMut::new(), &mut text);
            let hash = format!("{:032x}", xxh3_128(&text));
            identities.extend((0..).map(|alike| format!("{hash}.{alike}")).find(|it| !self.claimed.contains(it)));
            identities.push(hash);
        }
        Ok(identities)
    }

    fn claim(&mut self, identity: String) {
        self.unclaimed.as_mut().map(|all| all.remove(&identity));
        self.claimed.insert(identity);
    }

    async fn mark(&mut self, kind: &str, file: &File) -> Result<Option<(u64, u64)>> {
        let Some(key) = self.keys.get(&file.load.id) else { return Ok(None) };
        self.client.last_batch(&self.table.mark(&format!("{kind} {key}"))).await
    }
}

/// The identity of a load, after so many that are `alike` in their `key`.
fn numbered(key: &str, alike: usize) -> String {
    format!("{:016x}", xxh3_64(format!("{key} {alike}").as_bytes()) >> 1 | 2)
}

/// A column, and where it has NULLs.
type Printable = ([Column; 1], Option<NullBuffer>);

fn own_columns(Converted { signed, given, .. }: &Converted) -> Result<Vec<Printable>> {
    printable(signed, |name| name == sql::DIFF || given.iter().any(|given| given == name))
}

fn printable(rows: &RecordBatch, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Printable>> {
    let columns = rows.schema_ref().fields().iter().zip(rows.columns());
    let wanted =
        columns.filter(|(field, values)| is_wanted(field.name()) && values.logical_null_count() < values.len());
    let column = |(_, values): (_, &ArrayRef)| {
        // A file can have types that no table has.
        let as_text = |_| anyhow::Ok(Column::new(&arrow::compute::cast(values, &DataType::Utf8)?)?);
        Ok(([Column::new(values).or_else(as_text)?], values.logical_nulls()))
    };
    wanted.map(column).collect()
}

/// A hash of the text of each column in these `rows`, in no order of the columns. One with only NULLs doesn't count.
fn values(columns: &[Printable], rows: Range<usize>) -> Vec<u128> {
    let has_value = |(_, nulls): &&Printable| nulls.as_ref().is_none_or(|it| rows.clone().any(|row| it.is_valid(row)));
    let hash = |(column, _): &Printable| {
        let mut text = BytesMut::new();
        rows.clone().for_each(|row| Dialect::csv().put_row(column, row, 0, &mut BytesMut::new(), &mut text));
        xxh3_128(&text)
    };
    let mut hashes = Vec::from_iter(columns.iter().filter(has_value).map(hash));
    hashes.sort_unstable();
    hashes
}
