//! How the cluster knows a file again, so that its rows are loaded once and another file's are not passed over.
//!
//! A load is its *label*, by default the file's name, and its checksum. The same pair is the same load, whatever has become
//! of the table. Another checksum under a used label is refused, since only the user knows whether that file is new. It is
//! taken only where it can double nothing: beside all the label's other files, or in an empty table.
//!
//! All this is kept in *marks*: producers whose numbers are set once.

pub mod earlier;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use client::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::Definition;
use super::digest::checksum;
use super::folders::Input;
use super::options::Options;
use super::read;
use super::restore::set_numbers;

/// Begins the names of the marks whose numbers a dump keeps.
pub const LABEL: &str = "label ";

/// One of a run's files.
pub struct File {
    pub input: Input,
    label: String,
    /// The label that it has by default.
    name: String,
    checksum: String,
    /// A hash of its label, its checksum and all else that decides its rows.
    id: u128,
    /// What `id` is under the default label.
    named_id: u128,
    /// From before its checksum was taken.
    stamp: (u64, SystemTime),
}

/// Reads each file once. Two files of one run are two loads, however alike they are.
pub fn files(inputs: Vec<Input>, label: Option<&str>, options: &Options) -> Result<Vec<File>> {
    let mut alike = HashMap::new();
    let mut identify = |input: &Input| {
        read::require_plain(&input.path)?;
        let (stamp, checksum, real) = (stamp(&input.path)?, checksum(&input.path)?, input.path.canonicalize()?);
        // `/dev/stdin` stands for any file.
        let named = if input.path.starts_with("/dev") { &real } else { &input.path };
        let folders = input.partitions.iter().rev();
        let mut name =
            String::from_iter(folders.map(|it| format!("{}={}/", it.column, it.value.as_deref().unwrap_or(""))));
        name += &named.file_name().unwrap_or_default().to_string_lossy();
        let mut id = |label: &str| {
            let content = serde_json::to_string(&(label, partition(input), &checksum, options.reading()))?;
            let twins = twins_before(alike.entry(content.clone()).or_default(), &real);
            anyhow::Ok(xxh3_128(format!("{content} {twins}").as_bytes()))
        };
        let label = label.unwrap_or(&name).to_owned();
        anyhow::Ok((id(&label)?, id(&name)?, label, name, checksum, stamp))
    };
    let file = |input: Input| {
        let (id, named_id, label, name, checksum, stamp) =
            identify(&input).with_context(|| format!("cannot load {}", input.path.display()))?;
        Ok(File { input, label, name, checksum, id, named_id, stamp })
    };
    inputs.into_iter().map(file).collect()
}

impl File {
    /// The name under which its rows are sent.
    pub fn load_name(&self, table: &Definition) -> String {
        table.load_name(&format!("rows {:032x}", self.id))
    }

    /// The refusal of a file whose rows may be in the table. The label that it advises is one that no other bytes are given.
    pub fn may_double(&self, why: &str) -> anyhow::Error {
        anyhow!(
            "{why}, so this added nothing. If its rows are new, or once you have deleted those that are in, load this file \
             alone with --label {}",
            quoted(&format!("{}@{:08x}", self.name, self.id as u32))
        )
    }

    pub fn label_is_taken(&self) -> anyhow::Error {
        self.may_double(&format!("the label {} was used for other bytes or options", quoted(&self.label)))
    }

    /// Its checksum says nothing of rows that were read after a change.
    pub fn require_unchanged(&self) -> Result<()> {
        ensure!(stamp(&self.input.path)? == self.stamp, "it was changed while it was being read");
        Ok(())
    }

    /// A mark's number is above zero and below 2^63. This one only lets a file in beside another, and never passes it over.
    fn number(&self) -> u64 {
        (self.id as u64 >> 1).max(1)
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
        let mut labels = Self { client, table, own: files.iter().map(File::number).collect(), series: HashMap::new() };
        for label in HashSet::<&str>::from_iter(files.iter().map(|file| &*file.label)) {
            labels.catch_up(label).await?;
        }
        Ok(labels)
    }

    /// For a table that has been found empty since the labels were read: their other files can't be doubled.
    pub async fn release(&mut self) -> Result<()> {
        let table = self.table;
        let marks = self.series.iter_mut().flat_map(|(label, series)| {
            series.others.drain(..).map(move |place| (mark(table, label, place, "gone"), 1))
        });
        set_numbers(&mut self.client, &marks.collect(), true).await.map(drop)
    }

    /// Whether other bytes have the file's label, and it has not been let in beside them.
    pub fn is_taken(&self, file: &File) -> bool {
        let series = &self.series[&file.label];
        !series.others.is_empty() && !series.numbers.contains(&file.number())
    }

    /// Gives the file its label, unless that [is taken](Self::is_taken). Of two runs that ask at once, one gets it.
    pub async fn claim(&mut self, file: &File) -> Result<bool> {
        while !self.series[&file.label].numbers.contains(&file.number()) {
            if self.is_taken(file) {
                return Ok(false);
            }
            let next = mark(self.table, &file.label, self.series[&file.label].numbers.len(), "used");
            set_numbers(&mut self.client, &[(next, file.number())].into(), true).await?;
            self.catch_up(&file.label).await?;
        }
        Ok(true)
    }

    /// If all of the file has been loaded, since when that is known.
    pub async fn finished_at(&mut self, file: &File) -> Result<Option<u64>> {
        Ok(self.client.last_batch(&self.done(file.id)).await?.map(|(_, time)| time))
    }

    /// A file that was given a label counts as loaded under its name too, so that its folder can be loaded again.
    pub async fn finish(&mut self, file: &File) -> Result<()> {
        let marks = [file.id, file.named_id].map(|id| (self.done(id), 1));
        set_numbers(&mut self.client, &marks.into(), true).await.map(drop)
    }

    fn done(&self, id: u128) -> String {
        self.table.mark(&format!("{LABEL}done {id:032x}"))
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

fn mark(table: &Definition, label: &str, place: usize, fact: &str) -> String {
    table.mark(&format!("{LABEL}{:032x} {place} {fact}", xxh3_128(label.as_bytes())))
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
    input.partitions.iter().map(|partition| (&partition.column, &partition.value)).collect()
}

/// As a shell takes it.
fn quoted(word: &str) -> String {
    shlex::try_quote(word).map_or_else(|_| word.to_owned(), String::from)
}

fn stamp(path: &Path) -> Result<(u64, SystemTime)> {
    let metadata = path.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}
