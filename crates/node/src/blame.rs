//! Remembers which view was under way whenever this node aborted or a worker computed without end, and which it has
//! planned differently from other nodes of the same build.
//!
//! The record is a file, so it outlives the process. The coordinator sets aside a view that is blamed more than once.
//! A node that is killed or stalled from outside blames nothing.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use repr::{ArrangementId, RelationId};
use sql::Catalog;

const FILE_NAME: &str = "blamed-views";
/// A record is a relation's id and the time in seconds, as little-endian words.
const RECORD_BYTES: usize = 16;
/// Failures that are further apart than this don't keep the cluster down.
const MEMORY: Duration = Duration::from_secs(3600);
/// Only this many of the latest records are read.
const MAX_RECORDS: usize = 64;

/// A signal handler can reach nothing else.
static FILE: OnceLock<File> = OnceLock::new();

/// Opens the record in the node's folder, and adds to it if the process aborts from now on.
pub fn start(folder: &Path) -> io::Result<()> {
    let file = File::options().create(true).read(true).append(true).open(folder.join(FILE_NAME))?;
    let bytes = file.metadata()?.len();
    file.set_len(bytes - bytes % RECORD_BYTES as u64)?;
    _ = FILE.set(file);
    // SAFETY: the handler reads a constant thread-local and the clock, and makes one `write`, which are all safe in a
    // signal. It runs once, so the signal that it raises again ends the process as the first would have.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_abort as extern "C" fn(libc::c_int) as usize;
        action.sa_flags = libc::SA_RESETHAND;
        libc::sigaction(libc::SIGABRT, &action, std::ptr::null_mut());
    }
    Ok(())
}

/// A panic in a worker, a stack overflow and a failed allocation all abort on the thread that they happen on.
extern "C" fn on_abort(signal: libc::c_int) {
    if let Some(relation) = sql::under_way::get() {
        record(relation);
    }
    // SAFETY: this takes only an integer.
    unsafe { libc::raise(signal) };
}

pub fn record(relation: RelationId) {
    let record = u128::from(relation.0) | u128::from(now_s()) << 64;
    if let Some(mut file) = FILE.get() {
        _ = file.write(&record.to_le_bytes());
    }
}

/// The relation that was under way in each recent failure.
pub fn recent() -> Vec<u64> {
    let Some(file) = FILE.get() else { return Vec::new() };
    let mut bytes = [0; MAX_RECORDS * RECORD_BYTES];
    let start = file.metadata().map_or(0, |file| file.len()).saturating_sub(bytes.len() as u64);
    let read_bytes = file.read_at(&mut bytes, start).unwrap_or(0);
    let records = bytes[..read_bytes].as_chunks::<RECORD_BYTES>().0.iter().copied().map(u128::from_le_bytes);
    let is_recent = |record: &u128| now_s().abs_diff((record >> 64) as u64) < MEMORY.as_secs();
    records.filter(is_recent).map(|record| record as u64).collect()
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// For each arrangement, the oldest relation that needs it.
#[derive(Default)]
pub struct Causes(RwLock<BTreeMap<ArrangementId, RelationId>>);

impl Causes {
    pub fn follow(&self, catalog: &Catalog) {
        let plan = catalog.plan();
        let mut causes = BTreeMap::new();
        for relation in catalog.relations() {
            let mut unvisited = Vec::from_iter(relation.layout.as_ref().map(|layout| layout.arrangement));
            while let Some(id) = unvisited.pop() {
                causes.entry(id).or_insert_with(|| {
                    unvisited.extend(plan.arrangement(id).map(|it| it.inputs()).unwrap_or_default());
                    relation.id
                });
            }
        }
        *self.0.write() = causes;
    }

    pub fn of(&self, arrangement: ArrangementId) -> Option<RelationId> {
        self.0.read().get(&arrangement).copied()
    }
}
