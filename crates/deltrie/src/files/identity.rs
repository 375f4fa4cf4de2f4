//! How the cluster knows a file again, so that its rows are loaded once, and another file's are not passed over.
//!
//! A file is known by its name, its partition, its label and its bytes, on which no change to its table has any bearing.
//! One with other bytes goes on with an earlier load if it has that file's name, partition and first row, as after a
//! correction further on. One that only resembles an earlier file is refused, since nobody can tell whether it is new.
//!
//! All this is kept in *marks*: producers whose numbers are set once. A restore brings each back with the number
//! [`RESTORED`], but for those whose names begin with [`SKETCH`].

mod earlier;
mod former;
mod fragments;
mod likeness;
mod remains;
mod shapes;
mod shingles;
mod sketch;
mod stops;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::DataType;
use bytes::BytesMut;
use client::{Client, Cluster};
use gateway::text::{Column, Dialect};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use self::earlier::EarlierLoads;
use self::likeness::Likeness;
pub use self::likeness::Likenesses;
use self::shapes::Shared;
pub use self::sketch::SKETCH;
use super::Definition;
use super::digest::checksum;
use super::folders::Input;
use super::options::Options;
use super::read;
use super::restore::set_numbers;
use super::send::{CHANGED, first_producer};

const RESTORED: u64 = 1;
const MAY_DOUBLE: &str = "If it is that file, its rows would be doubled. To load it even so, give it a --label";

/// One of a run's files.
pub struct File {
    pub input: Input,
    /// A hash of its label, its partition, its bytes and how they are read.
    content: u128,
    /// How many files before it in the run have that and its name. Two files of one run are two loads.
    twins: usize,
    /// The number of its load, if these very bytes have been given one.
    pub load: Option<u64>,
}

/// A file's first row.
pub struct FirstRow {
    /// As the file spells it.
    pub spelled: RecordBatch,
    /// As the table takes it, with every column.
    pub signed: RecordBatch,
    /// The columns that are the file's own, or its partition's.
    pub given: Vec<String>,
    /// Whether any other column has a random default.
    pub is_partly_random: bool,
    /// Some of the next rows, as the table takes them.
    pub followers: Vec<RecordBatch>,
    /// Whether the file gives its table's primary key, and so can double no row.
    pub gives_key: bool,
}

/// The name under which a file's rows are sent.
pub struct Load {
    pub name: String,
    /// An earlier release's has none.
    number: Option<u64>,
}

/// The loads of one run.
pub struct Loads<'a> {
    client: Client,
    version: repr::Version,
    table: &'a Definition,
    pub label: &'a str,
    options: &'a Options,
    /// Those that belong to this run's files.
    taken: HashSet<String>,
    earlier: EarlierLoads,
}

impl<'a> Loads<'a> {
    /// Reads every file once, and finds those that the cluster knows.
    pub async fn of(
        cluster: &Cluster,
        version: repr::Version,
        table: &'a Definition,
        label: &'a str,
        options: &'a Options,
        inputs: Vec<Input>,
    ) -> Result<(Self, Vec<File>)> {
        let (taken, earlier) = Default::default();
        let mut loads = Self { client: cluster.client(0), version, table, label, options, taken, earlier };
        let mut twins = HashMap::<_, Vec<PathBuf>>::new();
        let mut files = Vec::new();
        for input in inputs {
            let bytes = read::require_plain(&input.path).and_then(|()| checksum(&input.path));
            let bytes = bytes.with_context(|| format!("cannot load {}", input.path.display()))?;
            let content = xxh3_128(&serde_json::to_vec(&(label, partition(&input), bytes, options.reading()))?);
            let real_path = input.path.canonicalize()?;
            let alike = twins.entry((content, input.path.file_name().map(ToOwned::to_owned))).or_default();
            let twins = alike.iter().take_while(|other| **other != real_path).count();
            alike.extend((twins == alike.len()).then_some(real_path));
            let mut file = File { input, content, twins, load: None };
            file.load = loads.client.last_batch(&loads.mark_of("file", &file)).await?.map(|(number, _)| number);
            loads.taken.extend(file.load.map(|number| loads.name_of(number)));
            files.push(file);
        }
        Ok((loads, files))
    }

    /// If all of the file has been loaded: how many rows it has, unless it came with a restore, and since when that is known.
    pub async fn finished(&mut self, file: &File) -> Result<Option<(Option<u64>, u64)>> {
        let mark = self.client.last_batch(&self.mark_of("done", file)).await?;
        Ok(mark.map(|(number, time)| (number.checked_sub(RESTORED + 1), time)))
    }

    pub async fn finish(&mut self, file: &File, load: &Load, rows: u64) -> Result<()> {
        let done = (self.mark_of("done", file), rows + RESTORED + 1);
        let fragments = self.fragments(&file.input).await?.into_iter();
        let ends = fragments.filter(|fragment| Some(fragment.load) == load.number).map(|fragment| (fragment.end, 1));
        let marks = self.link(file, load).into_iter().chain([done]).chain(ends).collect();
        set_numbers(&mut self.client, &marks, true).await.map(drop)
    }

    /// The load that the file is to begin or to go on with.
    pub async fn load_of(&mut self, file: &File, first: &FirstRow) -> Result<Load> {
        if let Some(number) = file.load {
            ensure!(number != RESTORED, CHANGED);
            return Ok(Load { name: self.name_of(number), number: Some(number) });
        }
        let is_own = |name: &str| name == sql::DIFF || first.given.iter().any(|given| given == name);
        let (input, values) = (&file.input, values(&first.signed, is_own)?);
        let key = format!("{:?} {:?} {:?} {values:?}", input.path.file_name(), partition(input), self.label);
        let numbers = (0u64..).map(|index| xxh3_64(format!("{key} {index}").as_bytes()) >> 1 | (RESTORED + 1));
        let mut loads = numbers.map(|number| Load { name: self.name_of(number), number: Some(number) });
        let mut load = loads.find(|load| !self.taken.contains(&load.name)).expect("numbers never run out");
        if self.began_at(&load.name).await?.is_none() {
            if let Some(stopped) = self.stopped_load_of(file, first).await? {
                load = stopped;
            } else if let Some(name) = self.earlier_load_of(file, first).await? {
                load = Load { name, number: None };
            }
        }
        self.taken.insert(load.name.clone());
        Ok(load)
    }

    /// Marks the file as that of `load`. If it is new, it must not resemble one that was loaded after `emptied`.
    pub async fn begin(
        &mut self,
        file: &File,
        first: &FirstRow,
        load: &Load,
        Likenesses { exact: likenesses, sketch, shape, contents, fragment, fragments }: Likenesses,
        emptied: Option<u64>,
    ) -> Result<()> {
        let is_new = self.began_at(&load.name).await?.is_none();
        // One that goes on with another's load may yet prove to differ from that.
        let mut marks = BTreeMap::from_iter(self.link(file, load).filter(|_| is_new));
        let own = load.number.unwrap_or(RESTORED);
        let table = self.table;
        let mark_of = |series: &str, index: u64| table.mark(&format!("{series} {index}"));
        let only_asking = likenesses.iter().map(|likeness| (mark_of(&likeness.series, 0), 0)).collect();
        let found = set_numbers(&mut self.client, &only_asking, true).await?;
        for Likeness { series, complaint, is_marked } in likenesses {
            for index in 0u64.. {
                let mark = mark_of(&series, index);
                let is_unused = found.get(&mark).is_some_and(|(number, _)| *number == 0);
                let last = if is_unused { None } else { self.client.last_batch(&mark).await? };
                let Some((number, marked_at)) = last else {
                    marks.extend(is_marked.then_some((mark, own)));
                    break;
                };
                let other = self.name_of(number);
                if is_new && !self.taken.contains(&other) {
                    let loaded_at = if number == RESTORED { Some(marked_at) } else { self.began_at(&other).await? };
                    ensure!(loaded_at <= emptied, "{complaint}. {MAY_DOUBLE}");
                }
                if number == own {
                    break;
                }
            }
        }
        if let Some(sketch) = sketch {
            for number in self.loads_like(&sketch, &shape, own, &mut marks).await? {
                let other = self.name_of(number);
                ensure!(
                    !is_new || self.taken.contains(&other) || self.began_at(&other).await? <= emptied,
                    "a file that has most of its rows was loaded before. {MAY_DOUBLE}"
                );
            }
        }
        let shared = self.shared_with_former_shapes(&contents, &shape, &mut marks).await?;
        if shared != Shared::Nothing && is_new && file.load.is_none() && emptied.is_none() {
            let earlier = "was loaded before a column was dropped or renamed";
            ensure!(shared == Shared::Lead, "a file with the same values {earlier}. {MAY_DOUBLE}");
            let alike = format!("a file with some of its values {earlier}");
            let has_most = self.has_most(&file.input, first, &contents.probed_rows).await;
            ensure!(
                !has_most
                    .with_context(|| format!("{alike}. {MAY_DOUBLE}. The table could not be searched for them"))?,
                "{alike}, and the table has most of its rows. {MAY_DOUBLE}"
            );
        }
        for other in fragments.into_iter().filter(|other| is_new && other.load != own) {
            let Some(loaded_at) = self.began_at(&self.name_of(other.load)).await? else { continue };
            if Some(loaded_at) <= emptied || other.is_overruled && other.is_mostly_seen() {
                marks.insert(other.end, 1);
                continue;
            }
            ensure!(
                !other.is_mostly_seen(),
                "it has the rows of a file whose load stopped at a malformed row, and which can be finished under its own \
                 name and in its own order. {MAY_DOUBLE}"
            );
        }
        if let Some((sample, number)) = fragment.zip(load.number) {
            self.note_fragment(&file.input, number, &sample).await?;
        }
        set_numbers(&mut self.client, &marks, true).await.map(drop)
    }

    /// The time of the last batch of a load's first producer, if it has begun.
    pub async fn began_at(&mut self, load: &str) -> Result<Option<u64>> {
        Ok(self.client.last_batch(&first_producer(load)).await?.map(|(_, time)| time))
    }

    /// The mark that leads from a file to its load.
    fn link(&self, file: &File, load: &Load) -> Option<(String, u64)> {
        Some((self.mark_of("file", file), load.number?))
    }

    fn name_of(&self, number: u64) -> String {
        self.table.load_name(&format!("{number:016x}"))
    }

    fn mark_of(&self, kind: &str, file: &File) -> String {
        let key = format!("{:?} {:032x} {}", file.input.path.file_name(), file.content, file.twins);
        self.table.mark(&format!("{kind} {:032x}", xxh3_128(key.as_bytes())))
    }
}

/// Files with different seeds are not compared.
fn seed(label: &str, input: &Input) -> u64 {
    xxh3_64(format!("{label:?} {:?}", partition(input)).as_bytes())
}

/// What its folders say of a file's rows.
fn partition(input: &Input) -> Vec<(&String, &Option<String>)> {
    input.partitions.iter().map(|partition| (&partition.column, &partition.value)).collect()
}

/// A hash of the text of each wanted column, whatever their names and order. Those with only NULLs don't count.
fn values(rows: &RecordBatch, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<u128>> {
    let hash = |column: Column| {
        let (columns, mut text) = ([column], BytesMut::new());
        (0..rows.num_rows()).for_each(|row| Dialect::csv().put_row(&columns, row, 0, &mut BytesMut::new(), &mut text));
        xxh3_128(&text)
    };
    let mut hashes = Vec::from_iter(printable(rows, is_wanted)?.into_iter().map(hash));
    hashes.sort_unstable();
    Ok(hashes)
}

/// The wanted columns that have any value.
fn printable(rows: &RecordBatch, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Column>> {
    let columns = rows.schema_ref().fields().iter().map(|field| field.name().as_str()).zip(rows.columns());
    let wanted = columns.filter(|(name, column)| is_wanted(name) && column.logical_null_count() < column.len());
    wanted.map(|(_, column)| as_printable(column)).collect()
}

/// A file can have types that no table has.
fn as_printable(column: &ArrayRef) -> Result<Column> {
    Column::new(column).or_else(|_| Ok(Column::new(&arrow::compute::cast(column, &DataType::Utf8)?)?))
}
