//! How the cluster knows a file again, so that its rows are loaded once and another file's are not passed over.
//!
//! A load is its *label*, by default the file's name, and its checksum. The same pair is the same load, whatever has become
//! of the table. Another checksum under a used label is refused, since only the user knows whether that file is new. It is
//! taken only where it can double nothing: beside all the label's other files, or in an empty table.
//!
//! A file also counts under its own name, and a link under its target's, whatever label its rows are sent by.
//! Bytes that the table [has already](contents) are refused under any other name, unless the user gives a label.
//!
//! All this is kept in *marks*: producers whose numbers are set once.

pub mod contents;
pub mod earlier;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use client::Client;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::cuts::Cuts;
use super::digest::checksum;
use super::folders::{Input, Partition};
use super::options::Options;
use super::read::{self, Parts};
use super::restore::set_numbers;
use super::{Definition, send};

/// Begins the names of the marks whose numbers a dump keeps.
pub const LABEL: &str = "label ";

/// One of a run's files.
pub struct File {
    pub input: Input,
    /// The label that it has by default.
    name: String,
    checksum: String,
    /// What its rows are sent by.
    load: Load,
    /// What it would be by its name and its target's, where those are not its label.
    aliases: Vec<Load>,
    /// Those that are only looked up: what it was while links hid their targets' partitions, and for a namesake with the same
    /// bytes, what it is by the label that its refusal advises.
    former: Vec<Load>,
    is_labelled: bool,
    /// From before its checksum was taken.
    stamp: Stamp,
}

/// A file's length, and the times of its last modification and change of status. No program can set the second back.
type Stamp = (u64, [i64; 4]);

/// A file under one label.
struct Load {
    label: String,
    /// A hash of the label, the file's checksum and all else that decides its rows.
    id: u128,
    /// Whether an earlier file of the run has all that too.
    is_twin: bool,
}

impl Load {
    /// Tells it from the label's other files. A mark's number is above zero and below 2^63.
    fn number(&self) -> u64 {
        (self.id as u64 >> 1).max(1)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it was changed while it was being read")]
pub struct Rewritten;

/// Reads each file once. Two files of one run are two loads, however alike they are.
pub fn files(inputs: Vec<Input>, label: Option<&str>, options: &Options) -> Result<Vec<File>> {
    let mut alike = HashMap::new();
    let mut identify = |input: Input| {
        read::require_plain(&input.path)?;
        let (stamp, checksum, real) =
            (stamp(input.path.metadata()?), checksum(&input.path)?, input.path.canonicalize()?);
        // `/dev/stdin` stands for any file.
        let named = if input.path.starts_with("/dev") { &real } else { &input.path };
        // Its name, and its loads, of which the first is by its label.
        let mut within = |partitions: &[Partition]| {
            let folders = partitions.iter().rev();
            let folders =
                String::from_iter(folders.map(|it| format!("{}={}/", it.column, it.value.as_deref().unwrap_or(""))));
            let [name, target] =
                [named, &real].map(|path| folders.clone() + &path.file_name().unwrap_or_default().to_string_lossy());
            let mut under = |label: &str| {
                let content = serde_json::to_string(&(label, values_of(partitions), &checksum, options.reading()))?;
                let twins = twins_before(alike.entry(content.clone()).or_default(), &real);
                let id = xxh3_128(format!("{content} {twins}").as_bytes());
                anyhow::Ok(Load { label: label.to_owned(), id, is_twin: twins > 0 })
            };
            let label = label.unwrap_or(&name);
            let aliases = BTreeSet::from([&*name, &*target]).into_iter().filter(|alias| *alias != label);
            let loads = [label].into_iter().chain(aliases).map(&mut under).collect::<Result<Vec<_>>>()?;
            let advised = (label == name && loads[0].is_twin).then(|| under(&advised_label(&name, &loads[0])));
            anyhow::Ok((name, loads, advised.transpose()?))
        };
        let (name, mut aliases, advised) = within(&input.partitions)?;
        let former = input.named_partitions.as_deref().map(within).transpose()?.map(|(_, loads, _)| loads);
        let (load, former) = (aliases.remove(0), former.into_iter().flatten().chain(advised).collect());
        anyhow::Ok(File { input, name, checksum, load, aliases, former, is_labelled: label.is_some(), stamp })
    };
    let file = |input: Input| {
        let failed = format!("cannot load {}", input.path.display());
        identify(input).context(failed)
    };
    inputs.into_iter().map(file).collect()
}

impl File {
    /// The name under which its rows are sent.
    pub fn load_name(&self, table: &Definition) -> String {
        load_name(table, &self.load.label, self.load.number())
    }

    /// The refusal of a file whose rows may be in the table. The label that it advises is one that no other bytes are given.
    pub fn may_double(&self, why: &str) -> anyhow::Error {
        anyhow!(
            "{why}, so this added nothing. If its rows are new, or once you have deleted those that are in, load this file \
             alone with --label {}",
            quoted(&advised_label(&self.name, &self.load))
        )
    }

    /// Its checksum says nothing of rows that were read after a change.
    pub fn require_unchanged(&self) -> Result<()> {
        ensure!(stamp(self.input.path.metadata()?) == self.stamp, Rewritten);
        Ok(())
    }

    /// Ends `parts`, which have the file open, before the first that was read after a change. Another file may take its path.
    pub fn while_unchanged(&self, parts: Parts) -> Result<Parts> {
        let (opened, first) = (std::fs::File::open(&self.input.path)?, self.stamp);
        self.require_unchanged()?;
        Ok(Box::new(parts.map(move |part| {
            ensure!(stamp(opened.metadata()?) == first, Rewritten);
            part
        })))
    }

    fn loads(&self) -> impl Iterator<Item = &Load> {
        [&self.load].into_iter().chain(&self.aliases)
    }

    /// Those that can keep it out. A label that the user gave is their word that its rows are new.
    fn binding_loads(&self) -> impl Iterator<Item = &Load> {
        let most = if self.is_labelled { 1 } else { usize::MAX };
        self.loads().take(most).chain(self.former.iter().take(most))
    }
}

/// What one run knows of a table's labels. Each is a series of marks, one for every file that has used it.
pub struct Labels<'a> {
    client: Client,
    table: &'a Definition,
    /// The numbers of this run's files.
    own: HashSet<u64>,
    series: HashMap<String, Series>,
}

#[derive(Default)]
struct Series {
    /// The numbers of its first marks.
    numbers: Vec<u64>,
    /// The places of those that are of other files than this run's, whose rows may be in the table.
    others: Vec<usize>,
}

impl<'a> Labels<'a> {
    pub async fn of(client: Client, table: &'a Definition, files: &[File]) -> Result<Self> {
        let loads = || files.iter().flat_map(|file| file.loads().chain(&file.former));
        let mut labels = Self { client, table, own: loads().map(Load::number).collect(), series: HashMap::new() };
        for label in HashSet::<&str>::from_iter(loads().map(|load| &*load.label)) {
            labels.catch_up(label).await?;
        }
        Ok(labels)
    }

    /// For a table that was empty after `time`: the other files can't be doubled, but for those whose rows were yet to come.
    pub async fn release(&mut self, time: u64) -> Result<()> {
        let (client, mut marks) = (&mut self.client, BTreeMap::new());
        for (label, series) in &mut self.series {
            for place in std::mem::take(&mut series.others) {
                let load = load_name(self.table, label, series.numbers[place]);
                let is_gone = match client.last_batch(&send::first_producer(&load)).await? {
                    Some((_, loaded_at)) => loaded_at <= time,
                    None => Cuts::read(client, &load).await?.is_none(),
                };
                if is_gone {
                    marks.insert(mark(self.table, label, place, "gone"), 1);
                } else {
                    series.others.push(place);
                }
            }
        }
        set_numbers(client, &marks, true).await.map(drop)
    }

    /// Fails if other bytes have the file's label, and it has not been let in beside them.
    pub fn require_free(&self, file: &File) -> Result<()> {
        let is_taken = |load: &&Load| !self.series[&load.label].others.is_empty() && !self.has(load);
        let Some(Load { label, .. }) = file.binding_loads().find(is_taken) else { return Ok(()) };
        Err(file.may_double(&format!("the label {} was used for other bytes or options", quoted(label))))
    }

    /// For a file that is not finished and has not begun by its label. Fails if it has by another, which alone can go on.
    pub async fn require_not_begun(&mut self, file: &File) -> Result<()> {
        for load in file.binding_loads() {
            let (rows, aliased) = (load_name(self.table, &load.label, load.number()), self.fact("aliased", load));
            ensure!(
                self.client.last_saved(&aliased).await? == 0
                    && (load.id == file.load.id || send::saved_batches(&mut self.client, &rows).await? == 0),
                file.may_double("a load of it by another label or name is unfinished, and must be run again as it was")
            );
        }
        Ok(())
    }

    /// Gives the file its labels, if they [are free](Self::require_free). Of two runs that ask at once, one gets them.
    pub async fn claim(&mut self, file: &File) -> Result<()> {
        self.enter(file, true).await
    }

    /// For a file whose rows are in, whatever else has its labels.
    pub async fn record(&mut self, file: &File) -> Result<()> {
        self.enter(file, false).await
    }

    async fn enter(&mut self, file: &File, must_be_free: bool) -> Result<()> {
        while let Some(load) = file.loads().find(|load| !self.has(load)) {
            if must_be_free {
                self.require_free(file)?;
            }
            let next = mark(self.table, &load.label, self.series[&load.label].numbers.len(), "used");
            set_numbers(&mut self.client, &[(next, load.number())].into(), true).await?;
            self.catch_up(&load.label).await?;
        }
        let marks = file.aliases.iter().map(|alias| (self.fact("aliased", alias), 1)).collect();
        set_numbers(&mut self.client, &marks, true).await.map(drop)
    }

    /// If all of the file has been loaded, since when that is known.
    pub async fn finished_at(&mut self, file: &File) -> Result<Option<u64>> {
        for load in file.binding_loads() {
            if let Some((_, time)) = self.client.last_batch(&self.fact("done", load)).await? {
                return Ok(Some(time));
            }
        }
        Ok(None)
    }

    /// It counts as loaded under its aliases too, so that its folder can be loaded again.
    pub async fn finish(&mut self, file: &File) -> Result<()> {
        let marks = file.loads().map(|load| (self.fact("done", load), 1)).collect();
        set_numbers(&mut self.client, &marks, true).await.map(drop)
    }

    fn has(&self, load: &Load) -> bool {
        self.series[&load.label].numbers.contains(&load.number())
    }

    fn fact(&self, fact: &str, load: &Load) -> String {
        self.table.mark(&format!("{LABEL}{fact} {:032x}", load.id))
    }

    async fn catch_up(&mut self, label: &str) -> Result<()> {
        let (client, series) = (&mut self.client, self.series.entry(label.to_owned()).or_default());
        while let place = series.numbers.len()
            && let number @ 1.. = client.last_saved(&mark(self.table, label, place, "used")).await?
        {
            series.numbers.push(number);
            if !self.own.contains(&number) && client.last_saved(&mark(self.table, label, place, "gone")).await? == 0 {
                series.others.push(place);
            }
        }
        Ok(())
    }
}

fn advised_label(name: &str, load: &Load) -> String {
    format!("{name}@{:08x}", load.id as u32)
}

fn mark(table: &Definition, label: &str, place: usize, fact: &str) -> String {
    table.mark(&format!("{LABEL}{:032x} {place} {fact}", xxh3_128(label.as_bytes())))
}

/// It follows from a label's mark, so that a run can tell how far another's file has come.
fn load_name(table: &Definition, label: &str, number: u64) -> String {
    table.load_name(&format!("rows {:016x}{number:016x}", xxh3_64(label.as_bytes())))
}

/// How many other files come before `real_path` among those that are `alike`, to which it is added.
fn twins_before(alike: &mut Vec<PathBuf>, real_path: &Path) -> usize {
    alike.iter().position(|other| other == real_path).unwrap_or_else(|| {
        alike.push(real_path.to_owned());
        alike.len() - 1
    })
}

/// What its folders say of a file's rows.
fn partition(input: &Input) -> Vec<(&String, &Option<String>)> {
    values_of(&input.partitions)
}

fn values_of(partitions: &[Partition]) -> Vec<(&String, &Option<String>)> {
    partitions.iter().map(|partition| (&partition.column, &partition.value)).collect()
}

/// As a shell takes it.
fn quoted(word: &str) -> String {
    shlex::try_quote(word).map_or_else(|_| word.to_owned(), String::from)
}

fn stamp(metadata: Metadata) -> Stamp {
    (metadata.len(), [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()])
}
