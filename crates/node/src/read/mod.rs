//! The way out: reads of one committed time, and subscriptions to every later one.
//!
//! A reader's node asks the owners of the key hashes that it needs. An owner answers only once the arrangement is
//! complete through the time asked for, and only if its history still reaches back to it. Committed times are final,
//! so an answer is right whichever generation gives it.

mod absence;
pub(crate) mod consolidate;
mod durable;
mod gather;
mod holds;
mod lanes;
mod lookup;
mod owner;
mod parts;
mod protocol;
mod push;
mod ranges;
mod relay;
mod selection;
mod sieve;
mod snapshots;
mod stalls;
mod starts;
mod subscribe;
pub(crate) mod ticks;
mod timeline;
mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use exchange::Network;
use futures::StreamExt;
use repr::{RelationId, Time};
use sql::{Catalog, Error, Result, Scan, SignedStream, Source};
use tokio::sync::Semaphore;

pub use durable::RELEASED;
pub use holds::Contact;
pub(crate) use holds::{EVERYTHING, holds_in_force, inherited_holds};
pub use lookup::ReadPoint;
pub(crate) use owner::unless_unreadable;
pub use subscribe::{Change, OnVersion, Start, Subscribe};

use crate::core::Core;
use crate::errors::OUT_OF_RANGE;
use crate::memory::Memory;
use crate::workers::Workers;

/// This node's readers, and its answers to those of other nodes.
pub(crate) struct Serving {
    core: Arc<Core>,
    pub(crate) network: Network,
    pub workers: Arc<Workers>,
    memory: Arc<Memory>,
    /// Bounds the threads that read rows, each of which has buffers of its own.
    scanning: Semaphore,
    cores: usize,
    starts: starts::Starts,
    holds: holds::Holds,
    positions: durable::Positions,
    lookups: lookup::Lookups,
    ranges_read: std::sync::atomic::AtomicU64,
    recent_ticks: ticks::RecentTicks,
    push: push::Push,
    shared_passes: snapshots::SharedPasses,
    subscribers: AtomicUsize,
}

impl Serving {
    /// Begins to answer other nodes.
    pub fn start(core: Arc<Core>, network: Network, workers: Arc<Workers>, memory: Arc<Memory>) -> Arc<Self> {
        let serving = Arc::new(Self {
            scanning: Semaphore::new(workers.count() + 1),
            cores: std::thread::available_parallelism()
                .ok()
                .filter(|_| host::simulator().is_none())
                .map_or(2, usize::from),
            starts: starts::Starts::new(memory.limit_bytes()),
            holds: Default::default(),
            positions: Default::default(),
            lookups: Default::default(),
            ranges_read: Default::default(),
            recent_ticks: Default::default(),
            push: push::Push::new(memory.limit_bytes()),
            shared_passes: Default::default(),
            subscribers: AtomicUsize::new(0),
            core,
            network,
            workers,
            memory,
        });
        lookup::serve(&serving);
        owner::serve(&serving);
        push::serve(&serving);
        absence::serve(&serving);
        durable::serve(&serving);
        tokio::spawn(serving.clone().weigh_histories());
        serving
    }

    /// Notes that the tick at `time`, which follows that at `previous`, has committed.
    pub fn note_tick(&self, previous: Time, time: Time) {
        self.recent_ticks.push(previous, time);
    }

    pub fn subscribers(&self) -> usize {
        self.subscribers.load(Relaxed)
    }
}

/// One complete time, held while it is being read. The hold is a lease, which lapses once nobody has waited for
/// rows for 20 s.
pub struct Reading {
    serving: Arc<Serving>,
    /// The time that was asked for, and the last tick at or before it.
    asked: Time,
    time: Time,
    catalog: Arc<Catalog>,
    hold: Arc<holds::Hold>,
    /// The tables that are read with what is staged in them, each at a time of its own.
    staged: BTreeMap<RelationId, Time>,
}

impl Reading {
    pub(crate) async fn begin(serving: Arc<Serving>, as_of: Option<Time>) -> Result<Self> {
        let latest = serving.core.latest().await?;
        let asked = as_of.map_or(Ok(latest.committed), |time| complete(time, latest.committed))?;
        if asked != latest.committed && serving.seems_gone(ticks::TABLE, asked).await? {
            serving.tick_at(asked).await?;
        }
        let hold = serving.holds.hold(None, asked);
        let time = if asked == latest.committed { asked } else { hold.during(serving.tick_at(asked)).await? };
        hold.advance(time);
        Ok(Self { hold, serving, asked, time, catalog: latest.catalog, staged: BTreeMap::new() })
    }

    /// The catalog when the reading began.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// The same reading, with the temporary schemas of a `later` catalog.
    pub fn with_temporary_schemas_of(&self, later: &Catalog) -> Self {
        Self {
            serving: self.serving.clone(),
            catalog: Arc::new(self.catalog.with_temporary_schemas_of(later)),
            hold: self.hold.clone(),
            staged: self.staged.clone(),
            ..*self
        }
    }

    /// The same reading, but for `tables`, which it has as of `later` and with what is staged. Their claim keeps that readable.
    pub fn with_staged(&self, tables: &[RelationId], later: &Self) -> Self {
        Self {
            serving: self.serving.clone(),
            catalog: self.catalog.clone(),
            hold: self.hold.clone(),
            staged: tables.iter().map(|&table| (table, later.time)).collect(),
            ..*self
        }
    }

    /// With what is staged: the net changes to the rows of `scan` later than `after`, or else its contents.
    pub(crate) fn staged_changes(&self, scan: Arc<Scan>, after: Option<Time>) -> SignedStream {
        let through = self.staged[&scan.relation().id];
        // An index follows only what has taken effect.
        let scan = if scan.uses_index() { scan.without_index().map(Arc::new) } else { Ok(scan) };
        match scan {
            Ok(scan) => self.held(scan, protocol::Span { after, through, sees_staged: true }),
            Err(error) => futures::stream::iter([Err(error)]).boxed(),
        }
    }

    /// The net changes to the rows of `scan` from this time to that of `later`.
    pub fn changes_until(&self, later: &Self, scan: Arc<Scan>) -> SignedStream {
        self.held(scan, protocol::Span::changes(self.time, later.time))
    }

    fn held(&self, scan: Arc<Scan>, span: protocol::Span) -> SignedStream {
        let hold = self.hold.clone();
        let mut rows = self.serving.gather(scan, span);
        let held = async_stream::stream! {
            while let Some(batch) = hold.during(rows.next()).await {
                yield batch;
            }
        };
        held.boxed()
    }
}

impl Source for Reading {
    fn time(&self) -> Time {
        self.time
    }

    fn in_use(&self) -> Box<dyn Send> {
        Box::new(self.hold.in_use())
    }

    fn scan(&self, scan: Arc<Scan>) -> SignedStream {
        if self.staged.contains_key(&scan.relation().id) {
            return sql::budget::received(self.staged_changes(scan, None));
        }
        // All else is the same at both times, and the later may be retained when the tick's own no longer is.
        let time = if self.catalog.plan().follows_the_clock(scan.arrangement()) { self.time } else { self.asked };
        sql::budget::received(self.held(scan, protocol::Span::contents(time)))
    }
}

fn complete(time: Time, committed: Time) -> Result<Time> {
    if time <= committed {
        return Ok(time);
    }
    Err(Error::new(OUT_OF_RANGE, format!("time {time} is not yet complete; the latest that is, is {committed}"))
        .with_hint("SELECT current_tick() gives the latest complete time."))
}
