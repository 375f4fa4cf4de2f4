//! Reads the stopped folders of format 1, which no node opens any more, and gives what a backup needs.
//!
//! The consensus logs say what had committed. The tables are put together at that time from whichever files hold them
//! undamaged, or not at all. Nothing in a folder is ever written.
//!
//! The types that are decoded here are format 1's own, and must not follow their namesakes in other crates.

mod catalog;
mod folder;
mod ledger;
mod raft_log;
mod rows;
mod table_file;

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use repr::{HashRange, Time};

pub use catalog::OldCatalog;
use folder::OldFolder;
use ledger::{Address, Ledger};
pub use rows::{Rejected, ShardRows};
use table_file::{Holdings, TableFile};

/// So many ticks could be logged and not yet committed.
const MAX_OPEN_TICKS: usize = 2;
const MAX_NAMED_FILES: usize = 10;

/// A cluster as of its last commit. No node can start on its folders while this lives.
pub struct OldCluster {
    pub catalog: OldCatalog,
    ledger: Ledger,
    files: Vec<TableFile>,
    /// One for each of `files`.
    holdings: Vec<Holdings>,
    _folders: Vec<OldFolder>,
}

impl OldCluster {
    /// Reads and verifies every file. Unless `accept_loss`, it fails if later commits could be in what is missing.
    /// With `keep_last_writes`, those count as committed that a lone consensus log may have lost.
    pub fn open(paths: &[PathBuf], accept_loss: bool, keep_last_writes: bool) -> Result<Self> {
        let folders = folder::open_all(paths)?;
        let logs = folders.iter().filter_map(|folder| folder.log.as_ref());
        let latest = logs.max_by_key(|log| log.last()).context("no folder has a consensus log that can be read")?;
        let mut ledger = latest.replay()?;
        let files = folders.iter().map(OldFolder::table_files).collect::<Result<Vec<_>>>()?;
        let files = Vec::from_iter(files.into_iter().flatten());
        if !accept_loss {
            require_latest(&folders, latest, &ledger, &files).map_err(|error| {
                anyhow!("{error}. If that can't be mended, --accept-loss goes on, perhaps without the last writes")
            })?;
        }
        // A log that has lost its last commits looks just like one that a crash tore before they were made.
        let later = files.iter().flat_map(|file| file.uncommitted_times(&ledger));
        let last_write = later.filter_map(|(time, has_rows)| has_rows.then_some(time)).max();
        if let Some(time) = last_write.filter(|_| latest.voters().len() == 1) {
            ensure!(
                keep_last_writes || accept_loss,
                "the tables have writes that the only consensus log does not. Either the node stopped before it had \
                 acknowledged them, or the log has lost its end. --keep-last-writes takes them in, and --accept-loss \
                 leaves them out"
            );
            if keep_last_writes {
                ledger.committed = time;
            }
        }
        let holdings = files.iter().map(|file| file.holdings(&ledger)).collect();
        let catalog = OldCatalog::decode(&ledger.catalog)?;
        let cluster = Self { catalog, ledger, files, holdings, _folders: folders };
        cluster.shards().iter().try_for_each(|&shard| cluster.cover(shard).map(drop))?;
        Ok(cluster)
    }

    /// The last time that committed.
    pub fn time(&self) -> Time {
        self.ledger.committed
    }

    /// They cover every key hash once.
    pub fn shards(&self) -> &[HashRange] {
        &self.ledger.shards
    }

    /// All that the tables hold in `shard`. It once fitted in a worker's memory, with several others.
    pub fn read(&self, shard: HashRange) -> Result<ShardRows<'_>> {
        let mut rows = ShardRows::new(&self.catalog, shard, self.time());
        for extract in self.cover(shard)? {
            self.files[extract.source].read(extract, |spine, chunks| rows.add(spine, extract.range, chunks))?;
        }
        Ok(rows)
    }

    fn cover(&self, shard: HashRange) -> Result<Vec<store::Extract>> {
        store::cover(shard, self.time(), &self.holdings).map_err(|gap| {
            let damaged = self.files.iter().filter(|file| file.is_damaged).take(MAX_NAMED_FILES);
            let damaged = String::from_iter(damaged.map(|file| format!("\n{} is damaged", file.path().display())));
            anyhow!("some committed rows are in none of these folders: {gap}{damaged}")
        })
    }
}

/// Fails unless `log`, which has given `ledger`, is sure to hold every commit.
fn require_latest(folders: &[OldFolder], log: &raft_log::RaftLog, ledger: &Ledger, files: &[TableFile]) -> Result<()> {
    let folder_of = |node: &Address| folders.iter().find(|folder| folder.node.as_ref() == Some(node));
    let missing = ledger.members.iter().filter(|node| folder_of(node).is_none());
    let missing = Vec::from_iter(missing.map(ToString::to_string));
    ensure!(missing.is_empty(), "the folders of these nodes are missing: {}", missing.join(", "));

    let voters = log.voters();
    let lacks_log =
        |node: &&Address| !folder_of(node).and_then(|folder| folder.log.as_ref()).is_some_and(|it| it.is_whole);
    let lacking = Vec::from_iter(voters.iter().filter(lacks_log).map(ToString::to_string));
    ensure!(
        2 * lacking.len() < voters.len(),
        "the consensus logs of these nodes are missing or damaged: {}",
        lacking.join(", ")
    );

    let last_generation = files.iter().map(TableFile::generation).max().unwrap_or_default();
    let later = files.iter().flat_map(|file| file.uncommitted_times(ledger)).map(|(time, _)| time);
    ensure!(
        last_generation <= ledger.generation
            && files.iter().all(|file| file.committed() <= ledger.committed)
            && BTreeSet::from_iter(later).len() <= MAX_OPEN_TICKS,
        "the tables are newer than every consensus log, so those logs are old or cut short"
    );
    Ok(())
}
