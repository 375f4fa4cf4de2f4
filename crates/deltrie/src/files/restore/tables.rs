//! Fills one table, and reads it back.
//!
//! What the cluster remembers of earlier runs only keeps rows from being doubled. It is never taken as proof that they
//! are still there.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use client::{Client, Cluster, Failure};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_128;

use super::Source;
use super::numbers::set_numbers;
use crate::files::digest::Digest;
use crate::files::options::Options;
use crate::files::send::{Conversion, Tally, first_producer, has_begun, send, stopped};
use crate::files::{Definition, is_empty, report_loaded, signed_rows};

/// Reading a table back starts over if a node fails. After this many tries, running the command again does the same.
const MAX_READS: usize = 5;

pub struct Restore<'a> {
    pub cluster: &'a Cluster,
    pub source: &'a Source<'a>,
    pub identity: u128,
}

/// A table holds other rows than were restored.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Changed(String);

/// Every row of this load has been saved, but the cluster lacks the memory to give them back.
#[derive(Debug, thiserror::Error)]
#[error("its rows are loaded, but could not be checked: {why}")]
pub struct Unread {
    pub load: String,
    why: String,
}

/// How a table's rows are sent.
pub struct Load {
    /// A new one if the table is empty, and else that of the last attempt.
    pub name: String,
    pub rows: Rows,
    /// That of the last attempt, if its rows may all have expired.
    pub expired: Option<String>,
}

/// What a table holds already.
#[derive(PartialEq)]
pub enum Rows {
    None,
    /// Some rows, since an attempt to restore this dump.
    Begun,
    Foreign,
}

impl Restore<'_> {
    /// A producer that exists once these very loads have been read back. From then on others may change the tables, so a
    /// later run must let the dump's producers go on, and hold none back, whatever it then finds in them. That ends
    /// when another load sets out to refill one of the tables.
    pub fn receipt(&self, loads: &BTreeSet<String>) -> String {
        first_producer(&format!("restored {:032x}", xxh3_128(format!("{} {loads:?}", self.identity).as_bytes())))
    }

    /// Gives the name of the load that it has read back. `table` has the oid that the cluster gave it.
    pub async fn table(&self, client: &mut Client, table: &Definition, was_read_back: bool) -> Result<String> {
        let loads = table.loaded.iter().map(|identity| (identity, &1)).chain(&table.labels);
        let loads = loads.map(|(identity, number)| (table.mark(identity), *number));
        set_numbers(client, &loads.collect(), true).await.context("cannot restore which files were loaded")?;
        self.fill(table, was_read_back).await.with_context(|| format!("cannot restore {}", table.name))
    }

    pub async fn load_of(&self, table: &Definition) -> Result<Load> {
        let name = |attempt: u64| format!("restore {} {:032x} {attempt}", table.oid, self.identity);
        loop {
            let mut attempts = 0;
            while self.has_begun(table, &name(attempts)).await? {
                attempts += 1;
            }
            if is_empty(self.cluster, &table.name).await? {
                let expired = attempts.checked_sub(1).filter(|_| table.table().is_ok_and(|it| it.expiry.is_some()));
                return Ok(Load { name: name(attempts), rows: Rows::None, expired: expired.map(name) });
            }
            // The first batch of a run that was killed may have arrived only now.
            if !self.has_begun(table, &name(attempts)).await? {
                let rows = if attempts == 0 { Rows::Foreign } else { Rows::Begun };
                return Ok(Load { name: name(attempts.saturating_sub(1)), rows, expired: None });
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

    /// Rows that were all in once are not sent again, since their table may have been given to a source by now.
    async fn fill(&self, table: &Definition, was_read_back: bool) -> Result<String> {
        let Load { name, rows, .. } = self.load_of(table).await?;
        ensure!(rows != Rows::Foreign, has_foreign_rows(&table.name, self.source));
        let tally = if was_read_back {
            self.source.tally(table)??
        } else {
            let rounding = Options::of_dump().rounding();
            let send = async |(stream, parts)| {
                let cluster = self.cluster.starting_at(stream);
                let tally = Tally { digest: Some(Digest::default()), ..Tally::default() };
                let (load, relation) = (stream_name(&name, stream), table.table()?);
                let now = crate::files::time::of_load(&cluster, &load, &relation, false).await?;
                let conversion = Conversion { table: &relation, given: None, now, rounding, cuts: None };
                send(&cluster, &load, table, parts, conversion, tally).await
            };
            let streams = self.source.streams(table).map_err(stopped)?;
            let tallies = try_join_all(streams.into_iter().enumerate().map(send)).await?;
            tallies.into_iter().reduce(Tally::plus).expect("a table has a stream")
        };
        // The cluster may be retracting some rows already.
        if table.table()?.expiry.is_none() && tally.digest != Some(self.read_back(&table.name, &name).await?) {
            bail!(Changed(format!(
                "it does not hold what the {} holds, as its rows have been changed since they were first loaded; \
                 drop it first",
                self.source.noun()
            )));
        }
        match self.source {
            Source::Dump(dir) => report_loaded(&tally, dir.display(), &table.name),
            Source::Backup(_) => report_loaded(&tally, "the backup", &table.name),
        }
        Ok(name)
    }

    async fn read_back(&self, table: &str, load: &str) -> Result<Digest> {
        let mut client = self.cluster.client(0);
        for attempt in 1..=MAX_READS {
            let mut digest = Digest::default();
            match client.query(&format!("SELECT * FROM {}", signed_rows(table)), None, |rows| digest.add(&rows)).await {
                Ok(()) => return Ok(digest),
                Err(Failure::Refused(_) | Failure::Broken(_)) if attempt < MAX_READS => client.move_on().await,
                Err(Failure::Refused(why)) if why.starts_with("RESOURCE_EXHAUSTED") => {
                    bail!(Unread { load: load.to_owned(), why })
                }
                Err(failure) => bail!("its rows are loaded, but cannot be read back: {failure}. Run this again"),
            }
        }
        unreachable!("the last attempt returns")
    }
}

fn stream_name(load: &str, stream: usize) -> String {
    if stream == 0 { load.to_owned() } else { format!("{load}.{stream}") }
}

pub fn has_foreign_rows(table: &str, source: &Source) -> Changed {
    Changed(format!("\"{table}\" already has rows that are not from this {}; drop it first", source.noun()))
}
