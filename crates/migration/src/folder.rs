//! One node's folder: stopped, in format 1, and of the same cluster as the others.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::ledger::Address;
use crate::raft_log::{self, RaftLog};
use crate::table_file::TableFile;

pub struct OldFolder {
    path: PathBuf,
    cluster: u128,
    /// `None` if all that named it is damaged.
    pub node: Option<Address>,
    /// Only voters have one.
    pub log: Option<RaftLog>,
    _lock: File,
}

pub fn open_all(paths: &[PathBuf]) -> Result<Vec<OldFolder>> {
    let mut folders = Vec::<OldFolder>::new();
    for path in paths {
        let folder = OldFolder::open(path).with_context(|| format!("cannot use {}", path.display()))?;
        for other in &folders {
            let both = format!("{} and {}", other.path.display(), path.display());
            ensure!(other.cluster == folder.cluster, "{both} are of two clusters");
            ensure!(other.node.is_none() || other.node != folder.node, "{both} are of the same node; give only one");
        }
        folders.push(folder);
    }
    Ok(folders)
}

impl OldFolder {
    fn open(path: &Path) -> Result<Self> {
        let lock = File::open(path)?;
        match lock.try_lock_shared() {
            Err(TryLockError::WouldBlock) => bail!("its node is still running; stop all the nodes first"),
            locked => locked?,
        }
        let identity = store::Identity::of(path)?.context("it is no node's folder, or its identity is damaged")?;
        ensure!(identity.format == 1, "it is in format {}, and only format 1 is migrated", identity.format);
        let cluster = identity.cluster.context("it never joined a cluster, so leave it out")?;
        let (node, log) = raft_log::read(&path.join("coordinator"))?;
        Ok(Self { path: path.to_owned(), cluster, node, log, _lock: lock })
    }

    /// Its log's segments and its snapshots, verified.
    pub fn table_files(&self) -> Result<Vec<TableFile>> {
        let tables = self.path.join("tables");
        let listed = fs::read_dir(&tables).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        let mut paths: Vec<PathBuf> = listed.with_context(|| format!("cannot list {}", tables.display()))?;
        // The newest come first, since a cover prefers those, and they leave the least to add up.
        paths.sort_by(|left, right| right.cmp(left));
        paths.into_iter().filter_map(|path| TableFile::survey(path).transpose()).collect()
    }
}
