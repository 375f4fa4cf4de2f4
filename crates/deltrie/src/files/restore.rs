//! Restores a dump. It succeeds only once each table has been read back, and found to hold exactly the dump's rows.
//!
//! What the cluster remembers of earlier runs only keeps rows from being doubled. It is never taken as proof that they
//! are still there.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use client::{Client, Cluster, Failure};
use sql::{Alter, Catalog, Statement};
use xxhash_rust::xxh3::xxh3_128;

use super::digest::{Digest, checksum};
use super::read::{self, Parts};
use super::send::{first_producer, has_begun, send};
use super::{Definition, Format, Manifest, definitions, is_empty, report_loaded, signed_rows};
use crate::output::{remark, say};

/// Reading a table back starts over if a node fails. After this many tries, running the command again does the same.
const MAX_READS: usize = 5;
const PRODUCERS_FAILED: &str = "cannot restore the producers";

struct Restore<'a> {
    cluster: &'a Cluster,
    dir: &'a Path,
    /// Tells this dump's producers from any other's.
    identity: u128,
}

/// Views and indexes come last, since building one is quicker than keeping it up to date through the load.
pub async fn run(cluster: &Cluster, dir: &Path, label: &str) -> Result<()> {
    let Manifest { mut relations, time, checksums, producers, .. } = manifest(dir)?;
    // Whoever made the dump may have fewer rights than whoever restores it.
    for relation in &mut relations {
        // Older dumps may have an index whose statement leaves its name to chance.
        relation.sql = sql::with_name(&relation.sql, &relation.name);
        check_statement(relation)
            .with_context(|| format!("cannot restore {}, so nothing was restored", relation.name))?;
    }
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
    let restore = Restore { cluster, dir, identity: xxh3_128(format!("{time} {checksums:?} {label:?}").as_bytes()) };
    let mut client = cluster.client(0);
    let present = definitions(&mut client).await?;
    let existing = |relation: &Definition| present.iter().find(|other| other.name == relation.name);
    for relation in &relations {
        let name = &relation.name;
        ensure!(
            existing(relation).is_none_or(|existing| existing.sql == relation.sql),
            "the cluster has another \"{name}\" than the dump has, so nothing was restored; drop it first"
        );
    }
    if producers.is_none() {
        remark!("This dump has no producers' numbers, so producers must not send again what it holds");
    }
    let numbers = producers.unwrap_or_default();
    let tables = Vec::from_iter(relations.iter().filter(|relation| relation.is_table));
    let releasing = restore.releasing(&tables, &present);
    if client.last_saved(&releasing).await? > 0 {
        release_producers(&mut client, &numbers, &releasing).await.context(PRODUCERS_FAILED)?;
    }
    let (mut begun, mut empty) = (Vec::new(), Vec::new());
    for &table in &tables {
        match existing(table) {
            Some(existing) if !is_empty(cluster, &table.name).await? => {
                restore.load_name(existing).await?;
                begun.push(table);
            }
            _ => empty.push(table),
        }
    }
    // Before any row, so that a producer which starts too early is refused, and doubles none.
    reserve_producers(&mut client, &numbers).await.context(PRODUCERS_FAILED)?;
    let create = async |client: &mut Client, relation: &Definition| {
        if existing(relation).is_some() {
            return Ok(());
        }
        say!("Creating {}", relation.name);
        let creating = async { client.session().await?.execute_unless_silent(&relation.sql).await };
        creating.await.map(drop).with_context(|| format!("cannot create {}", relation.name))
    };
    // Tables with rows come first. If one has changed, this run must fail before it stops producers that are at work.
    for relation in &begun {
        restore.table(&mut client, relation).await?;
    }
    if !empty.is_empty() {
        check_numbers(&numbers, &set_numbers(&mut client, &numbers, false).await.context(PRODUCERS_FAILED)?)?;
    }
    for relation in &empty {
        create(&mut client, relation).await?;
        restore.table(&mut client, relation).await?;
    }
    if !numbers.is_empty() {
        let releasing = restore.releasing(&tables, &definitions(&mut client).await?);
        release_producers(&mut client, &numbers, &releasing).await.context(PRODUCERS_FAILED)?;
    }
    for relation in relations.iter().filter(|relation| !relation.is_table) {
        create(&mut client, relation).await?;
    }
    say!("Restored the dump of time {time}.");
    Ok(())
}

impl Restore<'_> {
    /// A producer that exists only while the others are let go on, after these very tables have been read back. Those that
    /// go on first change the tables, so a run that is cut short then must be finished without reading them again.
    fn releasing(&self, tables: &[&Definition], present: &[Definition]) -> String {
        let is_restored = |it: &&Definition| tables.iter().any(|table| table.name == it.name);
        let oids = Vec::from_iter(present.iter().filter(is_restored).map(|table| &table.oid));
        first_producer(&format!("release {:032x}", xxh3_128(format!("{} {oids:?}", self.identity).as_bytes())))
    }

    async fn table(&self, client: &mut Client, relation: &Definition) -> Result<()> {
        let created = definitions(client).await?.into_iter().find(|it| it.name == relation.name);
        let created = created.with_context(|| format!("{} has just been dropped", relation.name))?;
        let loads = relation.loaded.iter().map(|identity| (first_producer(&created.load_name(identity)), 1));
        set_numbers(client, &loads.collect(), true).await.context("cannot restore which files were loaded")?;
        self.fill(&created, &relation.files).await.with_context(|| format!("cannot restore {}", relation.name))
    }

    /// The name under which to send the rows of `table`: a new one if it is empty, and else that of the last attempt.
    async fn load_name(&self, table: &Definition) -> Result<String> {
        let name = |attempt: u64| format!("restore {} {:032x} {attempt}", table.oid, self.identity);
        loop {
            let mut attempts = 0;
            while has_begun(self.cluster, &name(attempts)).await? {
                attempts += 1;
            }
            if is_empty(self.cluster, &table.name).await? {
                return Ok(name(attempts));
            }
            // The first batch of a run that was killed may have arrived only now.
            if !has_begun(self.cluster, &name(attempts)).await? {
                return attempts.checked_sub(1).map(name).with_context(|| {
                    let name = &table.name;
                    format!("\"{name}\" already has rows that are not from this dump; drop it first")
                });
            }
        }
    }

    async fn fill(&self, definition: &Definition, files: &[String]) -> Result<()> {
        let table = definition.table()?;
        let mut parts: Parts = Box::new(std::iter::empty());
        for path in files.iter().map(|file| self.dir.join(file)) {
            let more = read::parts(&path, Format::of(&path)?, &table);
            parts = Box::new(parts.chain(more.with_context(|| format!("cannot read {}", path.display()))?));
        }
        let name = self.load_name(definition).await?;
        let tally = send(self.cluster, &name, &table, parts, Some(Digest::default())).await?;
        ensure!(
            tally.digest == Some(self.read_back(&table.name).await?),
            "it does not hold what the dump holds, as its rows have been changed since they were first loaded; \
             drop it first"
        );
        report_loaded(&tally, self.dir, &table.name);
        Ok(())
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

/// Gives their numbers to the producers that have none, and holds those back.
///
/// Asks first, since a producer that a refused restore had given a number would skip batches whose rows are not here.
async fn reserve_producers(client: &mut Client, numbers: &BTreeMap<String, u64>) -> Result<()> {
    let only_asking = numbers.keys().map(|name| (name.clone(), 0)).collect();
    let present = set_numbers(client, &only_asking, false).await?;
    check_numbers(numbers, &present)?;
    let mut unknown = numbers.clone();
    unknown.retain(|name, _| present.get(name).is_none_or(|(last, _)| *last == 0));
    check_numbers(&unknown, &set_numbers(client, &unknown, false).await?)?;
    for (name, dumped) in numbers {
        if let Some((last, _)) = present.get(name).filter(|(last, _)| last > dumped) {
            let name = spelled(name);
            remark!("Producer {name} stays at number {last}, though the dump has its batches only up to {dumped}");
        }
    }
    Ok(())
}

/// See [`Restore::releasing`].
async fn release_producers(client: &mut Client, numbers: &BTreeMap<String, u64>, releasing: &str) -> Result<()> {
    set_numbers(client, &[(releasing.to_owned(), 1)].into(), true).await?;
    set_numbers(client, numbers, true).await?;
    let drop_it = format!("DROP PRODUCER IF EXISTS {}", sql::quote_identifier(releasing));
    client.execute_anywhere(&drop_it).await.map(drop)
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

fn check_statement(relation: &Definition) -> Result<()> {
    let creates_it = |statement: &Alter| {
        let named = Catalog::default().name_to_create(&statement.ast);
        named.is_ok_and(|(name, _)| name == relation.name) && relation.is_table == (statement.tag == "CREATE TABLE")
    };
    match &sql::parse(&relation.sql)?[..] {
        [Statement::Alter(statement)] if creates_it(statement) => Ok(()),
        _ => bail!("its definition in {} does something other than create it", Manifest::FILE),
    }
}

fn manifest(dir: &Path) -> Result<Manifest> {
    let path = dir.join(Manifest::FILE);
    ensure!(path.exists(), "{} is not a whole dump, as it has no {}", dir.display(), Manifest::FILE);
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let json: serde_json::Value =
        serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", path.display()))?;
    let (found, known) = (&json["format"], Manifest::FORMAT);
    ensure!(*found == known, "the dump has format {found}, and this version reads {known}; use the one that wrote it");
    serde_json::from_value(json).with_context(|| format!("{} is damaged", path.display()))
}
