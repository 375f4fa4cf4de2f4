//! Tables as files: `deltrie dump`, `load`, `backup` and `restore`, and what they share.
//!
//! A *dump* is a folder with a file of rows and their counts for each table, all at one time, and a [`Manifest`].
//! The manifest is written last, so a folder that has one is whole. Nothing in it depends on the size of the cluster.

pub mod backup;
mod check;
mod cuts;
mod digest;
pub mod dump;
mod exact;
mod fit;
mod flag;
mod folders;
mod identity;
pub mod load;
mod options;
mod read;
mod refills;
mod restore;
mod retractions;
mod send;
mod time;
mod write;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::RecordBatch;
use client::{Client, Cluster};
use indicatif::{HumanCount, MultiProgress, ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};
use sql::{Catalog, Relation, Statement};
pub use write::Draft;

use crate::output::{remark, say};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// With a line of column names. An empty field is NULL, and "" is empty text
    Csv,
    /// An object on each line
    Jsonl,
    Parquet,
}

impl Format {
    fn of(path: &Path) -> Result<Self> {
        match path.extension().and_then(|extension| extension.to_str()).map(str::to_ascii_lowercase).as_deref() {
            Some("csv") => Ok(Self::Csv),
            Some("jsonl" | "ndjson" | "json") => Ok(Self::Jsonl),
            Some("parquet") => Ok(Self::Parquet),
            _ => bail!("the name of {} doesn't say what it holds; give --format", path.display()),
        }
    }

    fn extension(self) -> &'static str {
        match self {
            Self::Csv => "csv",
            Self::Jsonl => "jsonl",
            Self::Parquet => "parquet",
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    format: u32,
    time: u64,
    /// The cluster's version, by which the statements are read. Dumps of the first don't say.
    version: Option<repr::Version>,
    /// In the order of their creation.
    relations: Vec<Definition>,
    /// For each file of rows. Older dumps have none.
    #[serde(default)]
    checksums: BTreeMap<String, String>,
    /// Each producer's last number at `time`, but for those of loads. Older dumps don't say.
    producers: Option<BTreeMap<String, u64>>,
    /// The tables' watermarks at `time`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    event_times: Option<serde_json::Value>,
    /// What the cluster had that no dump holds, in words.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lacks: Vec<String>,
}

impl Manifest {
    const FILE: &str = "dump.json";
    /// Format 1 differs only in that it names no editions, format 2 in that it has only relations, and format 3 in that the
    /// commands which read no later one know no watermarks.
    const FORMAT: u32 = 4;
}

/// A table, a view, an index or another object.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Definition {
    /// Never reused within a cluster.
    #[serde(skip)]
    oid: String,
    name: String,
    /// What it is, if it is no relation, such as `schema`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    noun: Option<String>,
    is_table: bool,
    #[serde(skip)]
    surroundings: Surroundings,
    /// Such a view can't be planned, or has crashed nodes. A dump keeps its statement, and a restore does not run it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_set_aside: bool,
    sql: String,
    /// The number of the rules by which `sql` is read.
    #[serde(default = "first_edition")]
    edition: i16,
    /// In a dump, the files that hold a table's rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    files: Vec<String>,
    /// In a dump, the identities of the files that had been loaded into a table, wholly or in part.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    loaded: Vec<String>,
    /// In a dump, the marks that hold those files' labels, with their numbers.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    labels: BTreeMap<String, u64>,
    /// Set if `sql` would not make the same thing again. A restore then does not run it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unproved: Option<::backup::Unproved>,
}

/// A catalog with all that tables may name.
#[derive(Clone, Default)]
struct Surroundings(Arc<Catalog>);

impl PartialEq for Surroundings {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Gives each table the objects among `definitions`. One that fails troubles only the tables that name it.
fn surround(definitions: &mut [Definition]) {
    let mut objects = Vec::from_iter(definitions.iter().filter(|definition| definition.precedes_tables()));
    objects.sort_by_key(|object| object.rank());
    let add = |catalog: Catalog, object: &Definition| object.added_to(&catalog).unwrap_or(catalog);
    let surroundings = Surroundings(Arc::new(objects.into_iter().fold(Catalog::default(), add)));
    definitions.iter_mut().for_each(|definition| definition.surroundings = surroundings.clone());
}

fn first_edition() -> i16 {
    sql::Edition::First.number()
}

impl Definition {
    /// Creates the relation with the meaning that it had, whatever the defaults have become.
    fn statement(&self) -> String {
        format!("EDITION {} {}", self.edition, self.sql)
    }

    /// The name under which the rows of the file with this `identity` are sent to the table.
    fn load_name(&self, identity: &str) -> String {
        format!("load {} {identity}", self.oid)
    }

    /// The producer that is the table's mark of this `identity`.
    fn mark(&self, identity: &str) -> String {
        send::first_producer(&self.load_name(identity))
    }

    /// The table as the cluster knows it, so that values can be converted here.
    fn table(&self) -> Result<Arc<Relation>> {
        Ok(self.catalog()?.table(&self.name)?.clone())
    }

    fn is_same(&self, other: &Self) -> bool {
        self.name == other.name && self.noun == other.noun
    }

    /// Whether a table may name it.
    fn precedes_tables(&self) -> bool {
        matches!(self.noun.as_deref(), Some("schema" | "type" | "domain" | "sequence"))
    }

    /// Each thing depends only on those of a lower rank, and on older ones of its own.
    fn rank(&self) -> u8 {
        match self.noun.as_deref() {
            Some("schema") => 0,
            Some("type" | "sequence") => 1,
            Some("domain") => 2,
            _ if self.is_table => 3,
            _ => 4,
        }
    }

    /// A catalog with no relation but this table.
    fn catalog(&self) -> Result<Catalog> {
        self.added_to(&self.surroundings.0)
    }

    fn added_to(&self, catalog: &Catalog) -> Result<Catalog> {
        let Some(Statement::Alter(create)) = sql::parse(&self.statement())?.pop() else { bail!("it creates nothing") };
        catalog.alter(&create)?.catalog.context("it creates nothing")
    }
}

async fn definitions(client: &mut Client) -> Result<Vec<Definition>> {
    let query = "SELECT oid, name, kind, definition, edition FROM pg_catalog.pg_definitions ORDER BY \"position\"";
    let definition = |row: Vec<String>| {
        let [oid, name, kind, sql, edition] = row.try_into().ok()?;
        let edition = edition.parse().ok()?;
        let (is_table, is_set_aside) = (kind == "r", kind == "set aside");
        let noun = Some(kind).filter(|kind| kind.len() > 1 && !is_set_aside);
        Some(Definition {
            oid,
            name,
            noun,
            surroundings: Surroundings::default(),
            is_table,
            is_set_aside,
            sql,
            edition,
            files: Vec::new(),
            loaded: Vec::new(),
            labels: BTreeMap::new(),
            unproved: None,
        })
    };
    let rows = client.execute_anywhere(query).await.context("cannot list the tables")?;
    let all = rows.into_iter().map(definition).collect::<Option<Vec<_>>>();
    let mut all = all.context("the cluster's catalog has other columns")?;
    surround(&mut all);
    Ok(all)
}

/// Fails, and names them, if a restore of the `noun` that has just been saved would not bring some `definitions` back as they are.
fn require_proved(definitions: Vec<Definition>, noun: &str) -> Result<()> {
    let set_aside = Vec::from_iter(definitions.iter().filter(|it| it.is_set_aside).map(|it| it.name.clone()));
    let mut names = Vec::new();
    for step in restore::plan::plan(definitions, repr::Version::NEWEST, None) {
        if let Some(flaw) = step.flaw {
            remark!("{} can't be restored as it is: {}\n{};", step.definition.name, flaw.why, flaw.statement);
            names.push(step.definition.name);
        }
    }
    ensure!(
        names.is_empty(),
        "the {noun} is saved, with every table's rows, but it can't restore the definition of {}. That is a bug in \
         Deltrie. Meanwhile, define what is named in another way",
        names.join(", ")
    );
    ensure!(
        set_aside.is_empty(),
        "the {noun} is saved, with every table's rows, but a restore would leave out what is set aside, with its grants \
         and sinks: {}. Replace or drop those views, and make another",
        set_aside.join(", ")
    );
    Ok(())
}

/// The name of the relation that `statement` creates, if any.
fn created_name(statement: &sql::Alter) -> Option<sql::QualifiedName> {
    let sql::Command::Create { name: Some(name), form, .. } = &*statement.command else { return None };
    let schema = if let sql::Form::Index(index) = form { &index.on.schema } else { &name.schema };
    Some(sql::QualifiedName::new(schema.as_deref().unwrap_or(sql::PUBLIC), &name.name))
}

/// Takes the producers of loads out of `producers`, and notes their files in the tables. Their names hold only in one cluster.
fn separate_loads(producers: &mut BTreeMap<String, u64>, relations: &mut [Definition]) {
    let loads = Vec::from_iter(producers.iter().filter_map(|(name, number)| Some((send::load_of(name)?, *number))));
    for relation in relations {
        let prefix = relation.load_name("");
        let own = loads.iter().filter_map(|(load, number)| Some((load.strip_prefix(&prefix)?.to_owned(), *number)));
        let own = own.filter(|(mark, _)| !mark.starts_with(identity::earlier::SKETCH));
        let (labels, loaded): (BTreeMap<_, _>, _) = own.partition(|(mark, _)| mark.starts_with(identity::LABEL));
        (relation.labels, relation.loaded) = (labels, loaded.into_keys().collect());
    }
    producers.retain(|name, _| !name.starts_with(node::SHARED_PRODUCER_PREFIX));
}

/// What to select from for each of a table's rows once, with its count. `SELECT` would repeat it, or pass over it.
fn signed_rows(table: &str) -> String {
    format!("signed_rows({})", sql::quote_literal(table))
}

async fn current_time(client: &mut Client) -> Result<u64> {
    let time = client.execute_anywhere("SELECT current_tick()").await?;
    time.concat().concat().parse().context("the cluster gave no time")
}

/// Whether a table has no rows, of either sign.
async fn is_empty(cluster: &Cluster, table: &str) -> Result<bool> {
    let any_row = format!("SELECT 1 FROM {} LIMIT 1", signed_rows(table));
    Ok(cluster.client(0).execute_anywhere(&any_row).await?.is_empty())
}

fn size_bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}

fn report_loaded(tally: &send::Tally, source: impl std::fmt::Display, table: &str) {
    let earlier = match tally.before {
        0 => String::new(),
        before => format!(", after {} that were loaded before", HumanCount(before)),
    };
    say!("Loaded {} of {source} into {table}{earlier}", counted(tally.now));
}

fn counted(rows: u64) -> String {
    format!("{} {}", HumanCount(rows), if rows == 1 { "row" } else { "rows" })
}

/// It is drawn only on a terminal.
fn progress_bar(template: &str) -> ProgressBar {
    static BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);
    let style = ProgressStyle::with_template(template).expect("the templates are constants");
    BARS.add(ProgressBar::no_length().with_style(style))
}
