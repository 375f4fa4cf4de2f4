//! A transaction's lock, which makes reading and then writing serializable. It only grows, until it is dropped.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use control::Lease;
use parking_lot::Mutex;
use sql::{Result, Staging};
use tokio::task::JoinSet;

use super::Ingest;
use super::broadcasts::{Asked, BroadcastCommand, Number};
use super::lock_set::LockSet;
use super::locks::{Aim, IfLocked, LEASE_MS};
use crate::errors::lock_lost;

const LEASE: Duration = Duration::from_millis(LEASE_MS);
/// A lock on keys that is used so long after its last grant is asked for again, which renews its lease.
const RENEWAL_AFTER: Duration = Duration::from_secs(1);
/// A lock asks to be escalated at this request, and again whenever their number has doubled.
const FIRST_ESCALATING_REQUEST: u32 = 4;
/// An escalation that has served so many has paid for itself, and the next is asked for as soon as the first was.
const WORTHWHILE_ESCALATION: u32 = 64;
/// An escalation may cost others two ticks, so none is asked for while a request takes longer than this.
const MAX_TICK_FOR_ESCALATION: Duration = Duration::from_millis(50);

/// Keeps other writers out of some tables and keys, until it is dropped or its lease ends.
pub struct Lock {
    first_request: Sent,
    held: LockSet,
    granted: Instant,
    /// Ends the lease by this node's steady clock, since the ticks' times stand nearly still after clocks are set back.
    expiry: JoinSet<()>,
    /// Set by whichever comes first: `expiry`, or a change to the catalog, which goes by the ticks' times alone.
    is_pinned: Arc<OnceLock<bool>>,
    requests: u32,
    last_wait: Duration,
    /// The last request that was granted an escalation, and how many that has served since.
    escalation: Option<(Number, u32)>,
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

    /// Whether it has ended, as of the last tick that this node has seen.
    pub fn is_lost(&self) -> bool {
        self.is_pinned.get() == Some(&false) || self.lease().is_err()
    }

    /// Fails with SQLSTATE 40001 if it [is lost](Self::is_lost).
    pub fn check(&self) -> Result<()> {
        if self.is_lost() { Err(lock_lost()) } else { Ok(()) }
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = repr::RelationId> {
        self.held.tables()
    }

    pub(super) fn has_rest_of(&self, table: repr::RelationId) -> bool {
        self.held.has_rest_of(table)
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

    fn take_at_once(&mut self, wanted: &LockSet) -> bool {
        let Some((request, served)) = &mut self.escalation else { return false };
        if !self.first_request.ingest.admission.lock().lock_at_once(*request, wanted) {
            return false;
        }
        *served += 1;
        if *served == WORTHWHILE_ESCALATION {
            self.requests = 0;
        }
        self.held.extend(wanted);
        true
    }

    fn next_aim(&mut self) -> Aim {
        self.requests += 1;
        let is_due = self.requests >= FIRST_ESCALATING_REQUEST && self.requests.is_power_of_two();
        let aim = if is_due && self.last_wait <= MAX_TICK_FOR_ESCALATION { Aim::Escalate } else { Aim::Extend };
        aim(self.number().number)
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

    /// `first` is the other lock of the same transaction, if `lock` is to be its second.
    pub(crate) async fn lock(
        self: &Arc<Self>,
        lock: &mut Option<Lock>,
        mut wanted: LockSet,
        if_locked: IfLocked,
        claimant: Option<Staging>,
        first: Option<&Lock>,
    ) -> Result<()> {
        if let Some(first) = first {
            wanted = wanted.beyond(&first.held);
        }
        lock.as_ref().map_or(Ok(()), Lock::check)?;
        let mut needs_renewal = false;
        if let Some(Lock { held, granted, .. }) = lock {
            wanted = wanted.beyond(held);
            needs_renewal = !held.has_whole_table() && granted.elapsed() >= RENEWAL_AFTER;
        }
        if wanted.is_empty() && !needs_renewal {
            return Ok(());
        }
        if !needs_renewal && lock.as_mut().is_some_and(|lock| lock.take_at_once(&wanted)) {
            return Ok(());
        }
        let first = first.map(|first| first.number().number);
        let aim = lock.as_mut().map_or(first.map_or(Aim::NewLock, Aim::Beside), Lock::next_aim);
        let asked = Instant::now();
        let latest = Mutex::new(None);
        let delay = || self.admission.lock().delay_of(*latest.lock());
        let claimant = claimant.filter(|_| if_locked == IfLocked::Wait);
        let command = |number| BroadcastCommand::Lock { number, aim, wanted: wanted.clone(), if_locked, claimant };
        let mut request = self.core.patiently_in_queue(self.request_lock(command, &latest), delay).await??;
        request.needs_release = lock.is_none();
        let number = request.number;
        let new = || Lock {
            first_request: request,
            held: LockSet::default(),
            granted: Instant::now(),
            expiry: JoinSet::new(),
            is_pinned: Arc::default(),
            requests: 1,
            last_wait: Duration::ZERO,
            escalation: None,
        };
        let lock = lock.get_or_insert_with(new);
        lock.note_grant(&wanted);
        lock.last_wait = asked.elapsed();
        if matches!(aim, Aim::Escalate(_)) && self.admission.lock().is_escalated_by(number) {
            lock.escalation = Some((number, 0));
        }
        Ok(())
    }

    /// Asks in each generation, until one grants it. A lock that is to be extended does not outlast its own.
    /// Keeps the number of its `latest` request up to date.
    async fn request_lock(
        self: &Arc<Self>,
        command: impl Fn(u64) -> BroadcastCommand,
        latest: &Mutex<Option<u64>>,
    ) -> Result<Sent> {
        loop {
            let mut sent = None;
            let broadcast = |number: Number| {
                *latest.lock() = Some(number.number);
                sent = Some(Sent { ingest: self.clone(), number, needs_release: true });
                command(number.number)
            };
            self.core.serving().await?;
            if let Some(((_, granted), sent)) = self.broadcast(Asked::Lock, broadcast).await.zip(sent)
                && self.core.patiently(granted).await?.ok().transpose()?.is_some()
            {
                return Ok(sent);
            }
        }
    }
}
