//! A transaction's lock, which makes reading and then writing serializable. It only grows, until it is dropped.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use control::Lease;
use sql::Result;
use tokio::task::JoinSet;

use super::Ingest;
use super::broadcasts::{Asked, BroadcastCommand, Number};
use super::lock_set::LockSet;
use super::locks::{Aim, IfLocked, LEASE_MS};
use crate::errors::lock_lost;

const LEASE: Duration = Duration::from_millis(LEASE_MS);
/// A lock on keys that is used so long after its last grant is asked for again, which renews its lease.
const RENEWAL_AFTER: Duration = Duration::from_secs(1);

/// Keeps other writers out of some tables and keys, until it is dropped or its lease ends.
pub struct Lock {
    first_request: Sent,
    held: LockSet,
    granted: Instant,
    /// Ends the lease by this node's steady clock, since the ticks' times stand nearly still after clocks are set back.
    expiry: JoinSet<()>,
    /// Set by whichever comes first: `expiry`, or a change to the catalog, which goes by the ticks' times alone.
    is_pinned: Arc<OnceLock<bool>>,
}

/// A request, which is released when this is dropped. So a caller who gives up also withdraws it.
struct Sent {
    ingest: Arc<Ingest>,
    number: Number,
    needs_release: bool,
}

impl Drop for Sent {
    fn drop(&mut self) {
        if self.needs_release {
            self.ingest.unlock(self.number);
        }
    }
}

impl Lock {
    pub fn covers(&self, wanted: &LockSet) -> bool {
        wanted.clone().beyond(&self.held).is_empty()
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = repr::RelationId> {
        self.held.tables()
    }

    pub(super) fn number(&self) -> Number {
        self.first_request.number
    }

    /// Keeps the lock from ending before its [`Self::lease`] does, unless it is dropped.
    pub(crate) fn pin(&self) -> Result<()> {
        if *self.is_pinned.get_or_init(|| true) { Ok(()) } else { Err(lock_lost()) }
    }

    pub(crate) fn lease(&self) -> Result<Lease> {
        self.first_request.ingest.admission.lock().lease(self.number())
    }

    fn note_grant(&mut self, more: &LockSet) {
        if !self.held.has_whole_table() {
            let (ingest, number) = (self.first_request.ingest.clone(), self.number());
            let is_pinned = self.is_pinned.clone();
            self.granted = Instant::now();
            self.expiry = JoinSet::new();
            self.expiry.spawn(async move {
                tokio::time::sleep(LEASE).await;
                if is_pinned.set(false).is_ok() {
                    ingest.unlock(number);
                }
            });
        }
        self.held.extend(more);
    }
}

impl Ingest {
    fn unlock(&self, Number { generation, number }: Number) {
        // If this fails, the generation is over and its locks with it; at worst the lease runs out.
        _ = self.core.control.broadcast(generation, BroadcastCommand::Unlock { number }.encode());
    }

    pub(crate) async fn lock(
        self: &Arc<Self>,
        lock: &mut Option<Lock>,
        mut wanted: LockSet,
        if_locked: IfLocked,
    ) -> Result<()> {
        let mut needs_renewal = false;
        if let Some(Lock { held, granted, .. }) = lock {
            wanted = wanted.beyond(held);
            needs_renewal = !held.has_whole_table() && granted.elapsed() >= RENEWAL_AFTER;
        }
        if wanted.is_empty() && !needs_renewal {
            return Ok(());
        }
        let extended = lock.as_ref().map(Lock::number);
        let mut request = self.core.patiently_in_queue(self.request_lock(extended, &wanted, if_locked)).await??;
        request.needs_release = extended.is_none();
        let new = || Lock {
            first_request: request,
            held: LockSet::default(),
            granted: Instant::now(),
            expiry: JoinSet::new(),
            is_pinned: Arc::default(),
        };
        lock.get_or_insert_with(new).note_grant(&wanted);
        Ok(())
    }

    /// Asks in each generation, until one grants it. A lock that is to be `extended` does not outlast its own.
    async fn request_lock(
        self: &Arc<Self>,
        extended: Option<Number>,
        wanted: &LockSet,
        if_locked: IfLocked,
    ) -> Result<Sent> {
        let aim = extended.map_or(Aim::NewLock, |lock| Aim::Extend(lock.number));
        loop {
            let mut sent = None;
            let broadcast = |number: Number| {
                sent = Some(Sent { ingest: self.clone(), number, needs_release: true });
                BroadcastCommand::Lock { number: number.number, aim, wanted: wanted.clone(), if_locked }
            };
            if let Some(((), sent)) = self.ask(Asked::Lock, broadcast).await?.zip(sent) {
                return Ok(sent);
            }
        }
    }
}
