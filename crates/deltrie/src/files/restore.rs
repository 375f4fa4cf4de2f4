//! Restores a dump or a backup. It succeeds only once each table has been read back, and found to hold exactly its rows.
//! That leaves out the tables whose rows expire.
//!
//! What the cluster remembers of earlier runs only keeps rows from being doubled. It is never taken as proof that they
//! are still there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use client::{Client, Cluster, Failure};
use futures::future::try_join_all;
use sql::{Alter, Statement};
use xxhash_rust::xxh3::xxh3_128;

use super::backup::rows::Tables;
use super::digest::{Digest, checksum};
use super::fit::Fitter;
use super::options::Options;
use super::read::{self, Parts};
use super::refills::Refills;
use super::send::{Tally, first_producer, has_begun, send};
use super::{Definition, Format, Manifest, created_name, definitions, is_empty, report_loaded, signed_rows, surround};
use crate::output::{remark, say};

/// Reading a table back starts over if a node fails. After this many tries, running the command again does the same.
const MAX_READS: usize = 5;
const PRODUCERS_FAILED: &str = "cannot restore the producers";

/// What is to be restored.
pub struct Contents<'a> {
    pub relations: Vec<Definition>,
    /// Each producer's last number.
    pub numbers: BTreeMap<String, u64>,
    /// Tells the producers that bring these rows from those of any other restore.
    pub identity: u128,
    pub source: Source<'a>,
}

/// Where the rows come from.
pub enum Source<'a> {
    Dump(&'a Path),
    Backup(Tables),
}

impl Source<'_> {
    fn noun(&self) -> &'static str {
        match self {
            Self::Dump(_) => "dump",
            Self::Backup(_) => "backup",
        }
    }

    fn manifest(&self) -> &'static str {
        match self {
            Self::Dump(_) => Manifest::FILE,
            Self::Backup(_) => "the backup's manifest",
        }
    }

    /// How many [`Self::streams`] gives.
    fn stream_count(&self, table: &Definition) -> usize {
        match self {
            Self::Dump(_) => 1,
            Self::Backup(tables) => tables.stream_count(table),
        }
    }

    /// A table's rows, in streams that can be sent side by side.
    fn streams(&self, definition: &Definition) -> Result<Vec<Parts>> {
        let dir = match self {
            Self::Dump(dir) => dir,
            Self::Backup(tables) => return tables.streams(definition),
        };
        let table = definition.table()?;
        let options = Options::of_dump();
        let mut parts: Parts = Box::new(std::iter::empty());
        for path in definition.files.iter().map(|file| dir.join(file)) {
            let more = read::parts(&path, Format::of(&path)?, &[], &table, &options);
            let more = more.map(|more| Fitter::new(&path, &table, &options, Vec::new()).fit_all(more));
            parts = Box::new(parts.chain(more.with_context(|| format!("cannot read {}", path.display()))?));
        }
        Ok(vec![parts])
    }
}

struct Restore<'a> {
    cluster: &'a Cluster,
    source: &'a Source<'a>,
    identity: u128,
}

/// How a table's rows are sent.
struct Load {
    /// A new one if the table is empty, and else that of the last attempt.
    name: String,
    rows: Rows,
}

/// What a table holds already.
#[derive(PartialEq)]
enum Rows {
    None,
    /// Some rows, since an attempt to restore this dump.
    Begun,
    Foreign,
}

/// Restores the dump in `dir`.
pub async fn run(cluster: &Cluster, dir: &Path, label: &str) -> Result<()> {
    let Manifest { relations, time, checksums, producers, .. } = manifest(dir)?;
    for file in relations.iter().flat_map(|relation| &relation.files).chain(checksums.keys()) {
        let path = dir.join(file);
        let real = path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            real.starts_with(dir.canonicalize()?),
            "{} is outside the dump, so nothing was restored",
            path.display()
        );
    }
    for (file, expected) in &checksums {
        let path = dir.join(file);
        ensure!(
            checksum(&path)? == *expected,
            "{} is not as it was dumped, so nothing was restored. If it was edited on purpose, load it with --table",
            path.display()
        );
    }
    if producers.is_none() {
        remark!("This dump has no producers' numbers, so producers must not send again what it holds");
    }
    let identity = xxh3_128(format!("{time} {checksums:?} {label:?}").as_bytes());
    let numbers = producers.unwrap_or_default();
    restore(cluster, Contents { relations, numbers, identity, source: Source::Dump(dir) }).await?;
    say!("Restored the dump of time {time}.");
    Ok(())
}

/// Views and indexes come last, since building one is quicker than keeping it up to date through the load.
/// Names those of a backup that could not be created.
pub async fn restore(cluster: &Cluster, contents: Contents<'_>) -> Result<Vec<String>> {
    let Contents { mut relations, numbers, identity, ref source } = contents;
    let noun = source.noun();
    for Definition { name, .. } in relations.extract_if(.., |relation| relation.is_set_aside) {
        remark!("{name} was set aside, so it is not created. Its statement is in {}", source.manifest());
    }
    // Whoever made the dump may have fewer rights than whoever restores it.
    for relation in &mut relations {
        // Older dumps may have an index whose statement leaves its name to chance.
        relation.sql = sql::with_name(&relation.sql, &relation.name);
        check_statement(relation, source)
            .with_context(|| format!("cannot restore {}, so nothing was restored", relation.name))?;
    }
    surround(&mut relations)?;
    let restore = Restore { cluster, source, identity };
    let mut client = cluster.client(0);
    let present = definitions(&mut client).await?;
    let existing = |relation: &Definition| present.iter().find(|other| other.is_same(relation));
    for relation in &relations {
        let name = &relation.name;
        ensure!(
            existing(relation).is_none_or(|existing| existing.sql == relation.sql && !existing.is_set_aside),
            "the cluster has another \"{name}\" than the {noun} has, so nothing was restored; drop it first"
        );
    }
    let tables = Vec::from_iter(relations.iter().filter(|relation| relation.is_table));
    let only_asking = numbers.keys().map(|name| (name.clone(), 0)).collect();
    let found = set_numbers(&mut client, &only_asking, false).await.context(PRODUCERS_FAILED)?;
    let is_known = |(name, _): &(String, u64)| found.get(name).is_some_and(|(last, _)| *last > 0);
    let (known, unknown) = numbers.clone().into_iter().partition(is_known);

    let (mut begun, mut empty, mut loads) = (Vec::new(), Vec::new(), BTreeSet::new());
    let mut foreign_rows = None;
    let mut refills = Vec::new();
    let mut was_replaced = false;
    for &table in &tables {
        let Some(existing) = existing(table) else {
            empty.push(table);
            continue;
        };
        let load = restore.load_of(existing).await?;
        if load.rows == Rows::Foreign {
            foreign_rows.get_or_insert(&table.name);
        }
        was_replaced |= Refills::of(&mut client, existing).await?.have_replaced(&load.name);
        if load.rows == Rows::None {
            refills.push((existing, load.name.clone()));
            empty.push(table);
        } else {
            begun.push(table);
        }
        loads.insert(load.name);
    }
    let was_read_back =
        !was_replaced && loads.len() == tables.len() && client.last_saved(&restore.receipt(&loads)).await? > 0;
    if was_read_back {
        set_numbers(&mut client, &known, true).await.context(PRODUCERS_FAILED)?;
    }
    if let Some(table) = foreign_rows {
        return Err(has_foreign_rows(table, source));
    }
    // Before any is given a number, since one that a refused restore had given it would skip batches that are not here.
    check_numbers(&numbers, &found).context(PRODUCERS_FAILED)?;
    for (name, dumped) in &numbers {
        if let Some((last, _)) = found.get(name).filter(|(last, _)| last > dumped) {
            let name = spelled(name);
            remark!("Producer {name} stays at number {last}, though the {noun} has its batches only up to {dumped}");
        }
    }
    // Before any producer is held back, so that no earlier restore's receipt lets it go.
    for (table, load) in &refills {
        Refills::begin(&mut client, table, load).await.context("cannot record that the restore has begun")?;
    }
    // Before any row, so that a producer which starts too early is refused, and doubles none.
    if !was_read_back {
        hold_back(&mut client, &unknown).await?;
    }
    let create = async |client: &mut Client, relation: &Definition| {
        if existing(relation).is_some() {
            return Ok(());
        }
        say!("Creating {}", relation.name);
        let creating = async { client.session().await?.execute_unless_silent(&relation.statement()).await };
        let failed = || format!("cannot create {} by its statement in {}", relation.name, source.manifest());
        creating.await.map(drop).with_context(failed)
    };
    // Tables with rows come first. If one has changed, this run must fail before it stops producers that are at work.
    let mut read_back = BTreeSet::new();
    for relation in &begun {
        read_back.insert(restore.table(&mut client, relation).await?);
    }
    if !was_read_back && !empty.is_empty() {
        hold_back(&mut client, &known).await?;
    }
    for object in relations.iter().filter(|relation| relation.precedes_tables()) {
        create(&mut client, object).await?;
    }
    for relation in &empty {
        create(&mut client, relation).await?;
        read_back.insert(restore.table(&mut client, relation).await?);
    }
    set_numbers(&mut client, &[(restore.receipt(&read_back), 1)].into(), true).await.context(PRODUCERS_FAILED)?;
    set_numbers(&mut client, &numbers, true).await.context(PRODUCERS_FAILED)?;
    let mut left_out = Vec::new();
    for relation in relations.iter().filter(|relation| !relation.is_table && !relation.precedes_tables()) {
        match (create(&mut client, relation).await, source) {
            // Unlike a dump's, its statement can't be corrected, so it must not keep the rest from being restored.
            (Err(error), Source::Backup(_)) => {
                remark!("{error:#}\n{};", relation.statement());
                left_out.push(relation.name.clone());
            }
            (outcome, _) => outcome?,
        }
    }
    Ok(left_out)
}

impl Restore<'_> {
    /// A producer that exists once these very loads have been read back. From then on others may change the tables, so a
    /// later run must let the dump's producers go on, and hold none back, whatever it then finds in them. That ends
    /// when another load sets out to refill one of the tables.
    fn receipt(&self, loads: &BTreeSet<String>) -> String {
        first_producer(&format!("restored {:032x}", xxh3_128(format!("{} {loads:?}", self.identity).as_bytes())))
    }

    /// Gives the name of the load that it has read back.
    async fn table(&self, client: &mut Client, relation: &Definition) -> Result<String> {
        let created = definitions(client).await?.into_iter().find(|it| it.is_same(relation));
        let created = created.with_context(|| format!("{} has just been dropped", relation.name))?;
        let loads = relation.loaded.iter().map(|identity| (first_producer(&created.load_name(identity)), 1));
        set_numbers(client, &loads.collect(), true).await.context("cannot restore which files were loaded")?;
        self.fill(&created, relation).await.with_context(|| format!("cannot restore {}", relation.name))
    }

    async fn load_of(&self, table: &Definition) -> Result<Load> {
        let name = |attempt: u64| format!("restore {} {:032x} {attempt}", table.oid, self.identity);
        loop {
            let mut attempts = 0;
            while self.has_begun(table, &name(attempts)).await? {
                attempts += 1;
            }
            if is_empty(self.cluster, &table.name).await? {
                return Ok(Load { name: name(attempts), rows: Rows::None });
            }
            // The first batch of a run that was killed may have arrived only now.
            if !self.has_begun(table, &name(attempts)).await? {
                let rows = if attempts == 0 { Rows::Foreign } else { Rows::Begun };
                return Ok(Load { name: name(attempts.saturating_sub(1)), rows });
            }
        }
    }

    async fn has_begun(&self, table: &Definition, load: &str) -> Result<bool> {
        for stream in 0..self.source.stream_count(table) {
            if has_begun(self.cluster, &stream_name(load, stream)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `table` is as the cluster has it, and `saved` as the source does.
    async fn fill(&self, table: &Definition, saved: &Definition) -> Result<String> {
        let streams = self.source.streams(saved)?;
        let Load { name, rows } = self.load_of(table).await?;
        ensure!(rows != Rows::Foreign, has_foreign_rows(&table.name, self.source));
        let rounding = Options::of_dump().rounding();
        let send = async |(stream, parts)| {
            let cluster = self.cluster.starting_at(stream);
            send(&cluster, &stream_name(&name, stream), table, parts, rounding, Some(Digest::default())).await
        };
        let tallies = try_join_all(streams.into_iter().enumerate().map(send)).await?;
        let tally = tallies.into_iter().reduce(Tally::plus).expect("a table has a stream");
        // The cluster may be retracting some rows already.
        let expires = table.table()?.expiry.is_some();
        ensure!(
            expires || tally.digest == Some(self.read_back(&table.name).await?),
            "it does not hold what the {} holds, as its rows have been changed since they were first loaded; \
             drop it first",
            self.source.noun()
        );
        match self.source {
            Source::Dump(dir) => report_loaded(&tally, dir.display(), &table.name),
            Source::Backup(_) => report_loaded(&tally, "the backup", &table.name),
        }
        Ok(name)
    }

    async fn read_back(&self, table: &str) -> Result<Digest> {
        let mut client = self.cluster.client(0);
        for attempt in 1..=MAX_READS {
            let mut digest = Digest::default();
            match client.query(&format!("SELECT * FROM {}", signed_rows(table)), None, |rows| digest.add(&rows)).await {
                Ok(()) => return Ok(digest),
                Err(Failure::Refused(_) | Failure::Broken(_)) if attempt < MAX_READS => client.move_on().await,
                Err(failure) => bail!("its rows are loaded, but cannot be read back: {failure}. Run this again"),
            }
        }
        unreachable!("the last attempt returns")
    }
}

fn stream_name(load: &str, stream: usize) -> String {
    if stream == 0 { load.to_owned() } else { format!("{load}.{stream}") }
}

fn has_foreign_rows(table: &str, source: &Source) -> anyhow::Error {
    anyhow!("\"{table}\" already has rows that are not from this {}; drop it first", source.noun())
}

/// Those that have no number get the dump's.
async fn hold_back(client: &mut Client, numbers: &BTreeMap<String, u64>) -> Result<()> {
    let found = set_numbers(client, numbers, false).await;
    found.and_then(|found| check_numbers(numbers, &found)).context(PRODUCERS_FAILED)
}

/// A producer may be ahead of the dump only by batches that this cluster has applied itself.
fn check_numbers(dumped: &BTreeMap<String, u64>, present: &BTreeMap<String, (u64, bool)>) -> Result<()> {
    let is_in_the_way = |name: &&String| {
        let (last, is_restored) = present.get(*name).copied().unwrap_or_default();
        (1..dumped[*name]).contains(&last) || is_restored && last > dumped[*name]
    };
    let drops =
        Vec::from_iter(dumped.keys().filter(is_in_the_way).map(|name| format!("DROP PRODUCER {};", spelled(name))));
    ensure!(
        drops.is_empty(),
        "some have other numbers here, and would double or skip batches, so no rows were restored. First run {}",
        drops.join("\n")
    );
    Ok(())
}

/// As `DROP PRODUCER` names it.
fn spelled(producer: &str) -> String {
    match producer.split_once('\t') {
        Some((name, user)) => format!("{} FOR USER {}", sql::quote_identifier(name), sql::quote_identifier(user)),
        None => sql::quote_identifier(producer).to_string(),
    }
}

/// As [`Client::restore_producers`], for any number of them.
async fn set_numbers(
    client: &mut Client,
    numbers: &BTreeMap<String, u64>,
    has_rows: bool,
) -> Result<BTreeMap<String, (u64, bool)>> {
    let all = Vec::from_iter(numbers.iter().map(|(name, seq)| (name.as_str(), *seq)));
    let mut present = BTreeMap::new();
    for some in all.chunks(gateway::MAX_PRODUCERS_A_CALL) {
        present.extend(client.restore_producers(&some.iter().copied().collect(), has_rows).await?);
    }
    Ok(present)
}

fn check_statement(relation: &Definition, source: &Source) -> Result<()> {
    let creates_it = |statement: &Alter| match &relation.noun {
        Some(noun) => statement.tag == format!("CREATE {}", noun.to_uppercase()),
        None => {
            created_name(&relation.sql).is_some_and(|name| name.to_string() == relation.name)
                && relation.is_table == (statement.tag == "CREATE TABLE")
        }
    };
    match &sql::parse(&relation.sql)?[..] {
        [Statement::Alter(statement)] if creates_it(statement) => Ok(()),
        _ => bail!("its definition in {} does something other than create it", source.manifest()),
    }
}

fn manifest(dir: &Path) -> Result<Manifest> {
    let path = dir.join(Manifest::FILE);
    ensure!(path.exists(), "{} is not a whole dump, as it has no {}", dir.display(), Manifest::FILE);
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let json: serde_json::Value =
        serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", path.display()))?;
    let (found, known) = (&json["format"], Manifest::FORMAT);
    ensure!(
        (1..=known).any(|format| *found == format),
        "the dump has format {found}, and this version reads 1 to {known}; use the one that wrote it"
    );
    serde_json::from_value(json).with_context(|| format!("{} is damaged", path.display()))
}
