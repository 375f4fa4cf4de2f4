//! Finds the loads from before there were labels, which clusters, dumps and backups remember for ever.
//!
//! Each is named by a hash of its file's name, its `--label` and its first row. The last release of that kind also marked
//! each file by its name and checksum. A load that is found goes on under its name, where the cluster compares every batch.
//! The hashes here are stored formats.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::DataType;
use bytes::BytesMut;
use client::Client;
use gateway::text::{Column, Dialect};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{File, partition, twins_before};
use crate::files::check::FirstRow;
use crate::files::flag::Flag;
use crate::files::options::Options;
use crate::files::restore::is_held_back;
use crate::files::send::{first_producer, load_of};
use crate::files::{Definition, current_time};

/// Began the names of marks that nothing reads.
pub const SKETCH: &str = "sketch ";
/// The number of each such mark that a restore has brought.
const RESTORED: u64 = 1;

pub struct Earlier<'a> {
    client: Client,
    table: &'a Definition,
    label: &'a str,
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
        files: &[File],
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
        let mut earlier =
            Self { client, table, label, unclaimed, claimed: HashSet::new(), last_emptied, keys: HashMap::new() };
        if earlier.unclaimed.as_ref().is_some_and(HashSet::is_empty) {
            return Ok(earlier);
        }
        let mut alike = HashMap::new();
        for file @ File { input, checksum, .. } in files {
            let content = xxh3_128(&serde_json::to_vec(&(label, partition(input), checksum, options.reading()))?);
            let key = format!("{:?} {content:032x}", input.path.file_name());
            let twins = twins_before(alike.entry(key.clone()).or_default(), &input.path.canonicalize()?);
            earlier.keys.insert(file.load.id, format!("{:032x}", xxh3_128(format!("{key} {twins}").as_bytes())));
            if let Some((number, _)) = earlier.mark("file", file).await? {
                earlier.claim(format!("{number:016x}"));
            }
        }
        Ok(earlier)
    }

    /// If all of these very bytes have been loaded, since when that is known.
    pub async fn finished_at(&mut self, file: &File) -> Result<Option<u64>> {
        Ok(self.mark("done", file).await?.map(|(_, time)| time))
    }

    /// The load that the file must go on with, if any. Fails if that can't be told, though its rows may be in the table.
    pub async fn load_of(&mut self, file: &File, first: &FirstRow, is_table_empty: bool) -> Result<Option<String>> {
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
        for identity in self.identities(file, first).await? {
            let load = self.table.load_name(&identity);
            if !self.claimed.contains(&identity) && self.client.last_saved(&first_producer(&load)).await? > 0 {
                self.claim(identity);
                return Ok(Some(load));
            }
        }
        let values = Vec::from_iter(file.input.partitions.iter().map(|partition| &partition.value));
        let name = xxh3_128(&serde_json::to_vec(&(file.input.path.file_name(), self.label, values))?);
        let has_stopped = Flag::read(&mut self.client, format!("stop {} {name:032x}", self.table.oid)).await?.is_set();
        ensure!(!has_stopped, file.may_double("an earlier release has loaded a part of a file with this name"));
        if !self.label.is_empty() {
            return Ok(None);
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

    /// Those that a file with this name and first row was given, the latest release's first.
    async fn identities(&mut self, File { input, .. }: &File, first: &FirstRow) -> Result<Vec<String>> {
        let FirstRow { spelled, signed, given } = first;
        let (name, label) = (input.path.file_name(), self.label);
        let key = |values: Vec<u128>| format!("{name:?} {:?} {label:?} {values:?}", partition(input));
        let stopped = format!("stopped {:032x}", xxh3_128(key(values(spelled, |_| true)?).as_bytes()));
        let mut identities = vec![format!("{:016x}", self.client.last_saved(&self.table.mark(&stopped)).await?)];

        let own = key(values(signed, |name| name == sql::DIFF || given.iter().any(|given| given == name))?);
        let numbered = |alike: usize| format!("{:016x}", xxh3_64(format!("{own} {alike}").as_bytes()) >> 1 | 2);
        identities.extend((0..).map(numbered).find(|it| !self.claimed.contains(it)));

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

/// A hash of the text of each wanted value of a row, in no order of the columns. NULLs don't count.
fn values(row: &RecordBatch, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<u128>> {
    let hash = |(_, value): (_, &ArrayRef)| {
        // A file can have types that no table has.
        let as_text = |_| anyhow::Ok(Column::new(&arrow::compute::cast(value, &DataType::Utf8)?)?);
        let (columns, mut text) = ([Column::new(value).or_else(as_text)?], BytesMut::new());
        Dialect::csv().put_row(&columns, 0, 0, &mut BytesMut::new(), &mut text);
        Ok(xxh3_128(&text))
    };
    let columns = row.schema_ref().fields().iter().zip(row.columns());
    let wanted = columns.filter(|(field, value)| is_wanted(field.name()) && value.logical_null_count() == 0);
    let mut hashes = wanted.map(hash).collect::<Result<Vec<_>>>()?;
    hashes.sort_unstable();
    Ok(hashes)
}
