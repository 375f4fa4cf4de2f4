//! The scans of the subscribers for whom this node is polled, decoded, and with the values that they follow in a sieve.
//!
//! A poll names a scan by its digest, and brings the scan itself only after being told that it is unknown. So the registry is a
//! cache: it may forget anything at any moment, and nobody need tell it that a subscriber has left or a shard has moved.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use repr::ArrangementId;
use sql::budget::{self, Budget};
use sql::{Catalog, Result, Scan};

use super::bundle::Polled;
use super::protocol::{Ask, ScanDigest};
use super::sieve::{Needles, Sieve};

/// A scan that no poll has named for a whole such period is forgotten.
const SWEEP_PERIOD: Duration = Duration::from_secs(15);

pub struct Registry {
    /// All is forgotten once it has come to more than this.
    max_bytes: usize,
    scans: Mutex<Scans>,
}

/// They last no longer than their catalog.
struct Scans {
    catalog_version: u64,
    by_digest: HashMap<ScanDigest, RegisteredScan>,
    sieves: HashMap<ArrangementId, Arc<Sieve>>,
    next_number: u64,
    size_bytes: usize,
    swept: Instant,
}

struct RegisteredScan {
    scan: SiftedScan,
    size_bytes: usize,
    /// Since the last sweep.
    was_asked_for: bool,
}

#[derive(Clone)]
pub struct SiftedScan {
    pub scan: Arc<Scan>,
    /// By which a sieve knows it. `None` if it may want any row.
    pub number: Option<u64>,
    /// Whether the sieve finds just its rows, so that applying it can be left to its subscriber's node.
    pub is_deferred: bool,
}

struct DecodedScan {
    scan: Scan,
    needles: Option<Needles>,
    is_deferred: bool,
    size_bytes: usize,
}

impl Registry {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, scans: Mutex::new(Scans::new(0)) }
    }

    /// The scan of each of `asks`, or else its answer, and a sieve that has all those scans.
    pub fn look_up(
        &self,
        catalog: &Catalog,
        catalog_version: u64,
        arrangement: ArrangementId,
        asks: &[Ask],
    ) -> (Vec<Result<SiftedScan, Polled>>, Arc<Sieve>) {
        let mut brought = Vec::new();
        // Views with one definition share an arrangement, and so a poll. One of them may have been dropped.
        let mut failures = HashMap::new();
        for ask in asks {
            match ask.scan.as_ref().map(|bytes| decode(catalog, bytes)) {
                Some(Ok(scan)) => brought.push((ask.digest, scan)),
                Some(Err(error)) => _ = failures.insert(ask.digest, error),
                None => {}
            }
        }
        let mut scans = self.scans.lock();
        if scans.catalog_version != catalog_version || scans.size_bytes > self.max_bytes {
            *scans = Scans::new(catalog_version);
        }
        scans.register(arrangement, brought);
        let find = |ask: &Ask| match scans.by_digest.get_mut(&ask.digest) {
            Some(registered) => {
                registered.was_asked_for = true;
                Ok(registered.scan.clone())
            }
            None => Err(failures.get(&ask.digest).cloned().map_or(Polled::Unknown, Polled::Failed)),
        };
        let found = asks.iter().map(find).collect();
        if scans.swept.elapsed() >= SWEEP_PERIOD {
            scans.sweep();
        }
        (found, scans.sieves.get(&arrangement).cloned().unwrap_or_default())
    }
}

fn decode(catalog: &Catalog, bytes: &[u8]) -> Result<DecodedScan> {
    let (scan, size_bytes) = budget::measured(|| Budget::default().run(|| Scan::decode(catalog, bytes)));
    let scan = scan?;
    let needles = Needles::of(&scan);
    let size_bytes = size_bytes + needles.as_ref().map_or(0, Needles::size_bytes);
    Ok(DecodedScan { is_deferred: needles.is_some() && scan.only_picks_values(), size_bytes, scan, needles })
}

impl Scans {
    fn new(catalog_version: u64) -> Self {
        Self {
            catalog_version,
            by_digest: HashMap::new(),
            sieves: HashMap::new(),
            next_number: 0,
            size_bytes: 0,
            swept: Instant::now(),
        }
    }

    fn register(&mut self, arrangement: ArrangementId, scans: Vec<(ScanDigest, DecodedScan)>) {
        let mut all_needles = Vec::new();
        for (digest, DecodedScan { scan, needles, is_deferred, size_bytes }) in scans {
            self.by_digest.entry(digest).or_insert_with(|| {
                self.next_number += 1;
                self.size_bytes += size_bytes;
                let number = needles.is_some().then_some(self.next_number);
                all_needles.extend(number.zip(needles));
                let scan = SiftedScan { scan: Arc::new(scan), number, is_deferred };
                RegisteredScan { scan, size_bytes, was_asked_for: true }
            });
        }
        if !all_needles.is_empty() {
            Arc::make_mut(self.sieves.entry(arrangement).or_default()).extend(all_needles);
        }
    }

    fn sweep(&mut self) {
        self.swept = Instant::now();
        let mut gone = HashSet::new();
        for (_, unused) in self.by_digest.extract_if(|_, scan| !std::mem::take(&mut scan.was_asked_for)) {
            self.size_bytes -= unused.size_bytes;
            gone.extend(unused.scan.number);
        }
        if !gone.is_empty() {
            self.sieves.values_mut().for_each(|sieve| Arc::make_mut(sieve).retain(|scan| !gone.contains(&scan)));
        }
    }
}
