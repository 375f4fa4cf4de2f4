//! Decides which writes go into which tick, and answers each once its fate is known.
//!
//! A write waits, is sealed into a tick, and is acknowledged when that tick commits. If the tick is discarded the
//! write waits again, ahead of all that came later, so a new generation costs a producer time and nothing else.
//!
//! A producer's batches take effect in order, and once: only the node with the latest claim seals them, they leave
//! the queue in order, and when one fails its claim ends, which fails all that follow it.
//!
//! A conditional write's outcome comes from this node's workers, before it votes. It counts only if that tick commits.
//! Otherwise the write is decided anew in a later tick, so it too takes effect once.
//!
//! A write that is *attached* to a change to the catalog does not queue. It is sealed into the tick that has the change,
//! or else the change is struck from that tick. So what becomes of the change is what becomes of the write.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use control::{Attachment, Headroom, Lease, NodeId, OVERDUE_TICK, Open, Pressure};
use dataflow::{ConditionalWrites, Edit, Input, Insert, Outcomes, Refusal, WriteId};
use repr::{ArrangementId, Generation, RelationId, Time};
use sql::{Catalog, Error, Kind, Result};
use tokio::sync::oneshot;
use trace::Batch;

use super::backpressure::Backpressure;
use super::bookings::Bookings;
use super::broadcasts::{Asked, BroadcastCommand, Number, Purpose};
use super::budget::Reservation;
use super::claim::Claim;
use super::escalation::Escalations;
use super::lock_set::LockSet;
use super::locks::{Aim, Denial, IfLocked, Locks, Request, Ticket};
use super::queued::{Author, Condition, Part, Write};
use super::saved::{self, Saved};
use crate::errors::{
    SUPERSEDED, deadlock, dropped, full, lock_lost, lock_not_available, needs_lock, outcome_unknown, queued_too_long,
    too_large_for_disk, unavailable,
};

/// A tick takes at most this share of the room that is left. Three ticks are sealed before the first is seen to have
/// taken any, and on its way a row is held several times over.
const TICKS_TO_FILL: u64 = 12;
const MIN_TICK_BYTES_A_WORKER: u64 = 64 << 10;
/// A tick takes no more upserts that read from disk once theirs would take this long.
const TICK_READ_TIME: Duration = Duration::from_secs(1);
/// A write that holds locks waits no longer for a lagging view, since others wait for it, and its locks expire.
const MAX_WAIT_UNDER_LOCKS: Duration = Duration::from_secs(2);
/// A small delete that a disk has no room for waits this long for snapshots to free some, as it would with no room at all.
const MAX_WAIT_FOR_DISK: Duration = Duration::from_secs(10);
/// A batch waits no longer for a checkpoint, which leaves it the time to wait out a failure too.
const MAX_WAIT_FOR_CHECKPOINT: Duration = Duration::from_secs(5);

/// How much this node may put into one tick. The write that reaches a bound still goes in whole.
#[derive(Clone, Copy)]
pub struct Quota {
    pub updates: usize,
    pub pressure: Pressure,
    pub workers: usize,
    pub copies: u32,
    pub members: usize,
    /// Only for writes that may retract rows.
    pub retracting_bytes: u64,
}

impl Quota {
    /// The bytes at which the tick is too full for `write`. The disks have yet to show the `open_bytes` that this node
    /// has put into open ticks.
    fn bytes_for(&self, write: &Write, open_bytes: u64) -> Result<u64> {
        let size_bytes = write.logged_bytes as u64;
        let fits = |bytes| match (write.is_small, write.inserts) {
            (true, true) => true,
            // It may be going into a disk's last megabytes.
            (true, false) => bytes <= self.pressure.spare_disk_bytes,
            (false, _) => self.fits_disks(bytes, write),
        };
        match if write.inserts { self.pressure.inserts } else { self.pressure.deletes } {
            Headroom::Full(resource) => Err(full(resource, write.inserts)),
            Headroom::NONE_YET => Ok(0),
            _ if !fits(size_bytes) && (!write.is_small || write.arrived.elapsed() >= MAX_WAIT_FOR_DISK) => {
                Err(too_large_for_disk(size_bytes))
            }
            _ if !fits(size_bytes + open_bytes) => Ok(0),
            Headroom::BytesAWorker(room) => {
                let bytes = (room / TICKS_TO_FILL).saturating_mul(self.workers as u64);
                let is_capped = open_bytes >= self.retracting_bytes && may_retract(write);
                let bytes = if is_capped { bytes.min(self.retracting_bytes) } else { bytes };
                Ok(bytes.max(MIN_TICK_BYTES_A_WORKER * self.workers as u64))
            }
        }
    }

    /// Whether `write` should wait until a checkpoint has freed what others retracted. A tick has room for small statements
    /// all the same, and for a few small batches.
    fn awaits_checkpoint(&self, write: &Write, sealed_bytes: u64) -> bool {
        let (earlier_bytes, max_wait) = match write.author {
            Author::Statement { .. } => (0, MAX_WAIT_UNDER_LOCKS),
            Author::Producer { .. } => (sealed_bytes, MAX_WAIT_FOR_CHECKPOINT),
        };
        self.pressure.deletes == Headroom::AFTER_CHECKPOINT
            && write.parts.iter().any(|part| self.pressure.outrun_tables.may_contain(part.arrangement()))
            && earlier_bytes + write.size_bytes as u64 > MIN_TICK_BYTES_A_WORKER
            && write.arrived.elapsed() < max_wait
            && may_retract(write)
    }

    /// A write takes room twice, in the log and in a snapshot, and may all land on the fullest disk. If every node
    /// inserts as much at once, spread evenly, each disk gets that much for each copy. Deletes are the way out of a
    /// full disk, and are booked instead. So are the rows that `write` replaces, which are part of `bytes`.
    fn fits_disks(&self, bytes: u64, write: &Write) -> bool {
        self.disk_bytes(bytes, write) <= self.pressure.spare_disk_bytes
    }

    fn disk_bytes(&self, bytes: u64, write: &Write) -> u64 {
        let at_once = if write.inserts { self.copies.into() } else { 1 };
        let replaced_bytes = (write.logged_bytes - write.size_bytes) as u64;
        // If the log can take them and leave the reserve, new bases fit there, and no snapshot has to hold them.
        let leaves_reserve = self.pressure.inserts >= Headroom::BytesAWorker(replaced_bytes / self.workers as u64);
        let snapshot_bytes = if leaves_reserve { replaced_bytes / 4 } else { replaced_bytes };
        2 * (bytes - replaced_bytes) * at_once + replaced_bytes + snapshot_bytes
    }

    /// What `write` takes of a disk, if that does not allow for other nodes' doing the same at once.
    fn bytes_to_book(&self, write: &Write) -> u64 {
        match (write.inserts, write.is_small) {
            (true, _) if write.logged_bytes == write.size_bytes => 0,
            (_, true) => write.logged_bytes as u64,
            (_, false) => self.disk_bytes(write.logged_bytes as u64, write),
        }
    }
}

/// The parts of a staged write don't count, since no checkpoint can free anything of theirs until it ends.
fn may_retract(write: &Write) -> bool {
    let retracts = |part: &Part| {
        part.table.kind == Kind::UpsertTable
            || part.updates.diffs.iter().any(|diff| *diff < 0)
            || part.presorted.iter().flat_map(Batch::chunks).any(|chunk| chunk.summary().retracted_bytes() > 0)
    };
    write.stage.is_none() && write.parts.iter().any(retracts)
}

/// This node's input to one tick.
#[derive(Default)]
pub struct Sealed {
    pub inputs: Vec<Input>,
    pub conditional: ConditionalWrites,
    pub updates: usize,
    pub bytes: u64,
    /// What the rows that its upserts replace add to that, and how long it will take to read them.
    pub replaced_bytes: u64,
    pub read_time: Duration,
    /// Whether writes were left waiting because the tick was full.
    pub backlog: bool,
    /// How long the oldest of the sealed writes had waited.
    pub waited: Duration,
    /// Whether the tick's attachment is among the inputs.
    pub has_attachment: bool,
    /// The tables whose staged writes the attachment publishes.
    pub published: Vec<ArrangementId>,
}

impl Sealed {
    /// Whether the tick, which may have `max_bytes`, is too full for the rows that `write` replaces.
    fn replaces_too_much_for(&self, write: &Write, max_bytes: u64) -> bool {
        write.parts.iter().filter_map(|part| part.replaced).any(|replaced| {
            replaced.all_bytes > 0 && self.replaced_bytes > max_bytes
                || !replaced.read_time.is_zero() && self.read_time > TICK_READ_TIME
        })
    }
}

struct OpenTick {
    time: Time,
    opened: Instant,
    writes: Vec<Write>,
    outcomes: Outcomes,
    granted: Vec<oneshot::Sender<Result<()>>>,
}

pub struct Admission {
    /// The name under which this node's statements take their turn among producers. No producer has it.
    statement_author: Arc<str>,
    /// The generation that the open ticks belong to, and this node's place in it.
    local_topology: Option<(Generation, NodeId)>,
    waiting: VecDeque<Write>,
    open: VecDeque<OpenTick>,
    attached: HashMap<Attachment, Write>,
    claims: HashMap<Arc<str>, Weak<Claim>>,
    locks: Locks,
    escalations: Escalations,
    bookings: Bookings,
    /// The producers whose next batch was held back from the last tick. Their later ones must not pass it.
    held_producers: BTreeSet<Arc<str>>,
    /// Requests for turns among the locks and for room, and ends of escalations and of bookings, which have yet to be broadcast.
    pub unsent_turns: Vec<(Number, BroadcastCommand)>,
    asked: HashMap<u64, (Asked, oneshot::Sender<Result<()>>)>,
    next_number: u64,
    pub acknowledged_updates: u64,
    pub backpressure: Backpressure,
}

impl Admission {
    pub fn new(node: &str) -> Self {
        Self {
            statement_author: format!("\0{node}").into(),
            local_topology: None,
            waiting: VecDeque::new(),
            open: VecDeque::new(),
            attached: HashMap::new(),
            claims: HashMap::new(),
            locks: Locks::default(),
            escalations: Escalations::default(),
            bookings: Bookings::default(),
            held_producers: BTreeSet::new(),
            unsent_turns: Vec::new(),
            asked: HashMap::new(),
            next_number: 0,
            acknowledged_updates: 0,
            backpressure: Backpressure::default(),
        }
    }

    pub fn submit(&mut self, write: Write) {
        self.waiting.push_back(write);
    }

    /// Keeps `write` until it is detached. It is answered only if it is refused.
    pub fn attach(&mut self, write: Write) -> Attachment {
        self.next_number += 1;
        self.attached.insert(Attachment(self.next_number), write);
        Attachment(self.next_number)
    }

    pub fn detach(&mut self, attachment: Attachment) -> Option<Write> {
        self.attached.remove(&attachment)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The size of the writes that are not yet answered.
    pub fn queued_bytes(&self) -> u64 {
        let writes = self.open.iter().flat_map(|tick| &tick.writes).chain(&self.waiting);
        writes.chain(self.attached.values()).map(|write| write.size_bytes as u64).sum()
    }

    /// Whether any of `table` is locked or claimed.
    pub fn is_locked(&self, table: RelationId) -> bool {
        self.locks.touches(table, None) || self.locks.claims.contains_key(&table)
    }

    /// Those of some keys of `table` that locks other than `own` have by name.
    pub fn keys_taken(&self, table: RelationId, key_hashes: &[u64], own: Option<Number>) -> BTreeSet<u64> {
        self.locks.taken_among(table, key_hashes, own.and_then(|own| self.ticket_if_held(own).ok()))
    }

    /// Whether writes to `table` may have to wait while those to other tables go on.
    pub fn holds_back(&self, table: RelationId) -> bool {
        self.is_locked(table) || self.backpressure.slows(ArrangementId(table.0))
    }

    /// Whether `producer`'s batch may have to wait, for a lock or a view, while other writes go on.
    pub fn would_hold_back(&self, producer: &str, batch: &[Part]) -> bool {
        let waits =
            |part: &Part| part.is_locked(&self.locks, None, None) || self.backpressure.slows(part.arrangement());
        self.held_producers.contains(producer) || batch.iter().any(waits)
    }

    /// Whether this node has seen every tick since `claim`, and no other claim of its producer in them.
    pub fn is_newest(&self, claim: &Arc<Claim>) -> bool {
        self.claims.get(&claim.producer).is_some_and(|newest| newest.as_ptr() == Arc::as_ptr(claim))
    }

    pub fn producers(&self) -> usize {
        self.claims.values().filter(|claim| claim.strong_count() > 0).count()
    }

    /// Prepares for an order. The receiver hears once it is granted in a tick that commits, and fails if the
    /// generation ends first.
    pub fn ask(&mut self, asked: Asked) -> Option<(Number, oneshot::Receiver<Result<()>>)> {
        let (generation, _) = self.local_topology?;
        let (grant, granted) = oneshot::channel();
        self.next_number += 1;
        self.asked.insert(self.next_number, (asked, grant));
        Some((Number { generation, number: self.next_number }, granted))
    }

    pub fn forget(&mut self, number: Number) {
        self.asked.remove(&number.number);
    }

    /// Starts a generation, once [`Self::commit`] has been told where the last one ended. If the cluster has committed
    /// ticks without this node, others may have taken over its producers unseen.
    pub fn enter(&mut self, generation: Generation, me: NodeId, missed_ticks: bool) {
        for write in self.open.drain(..).flat_map(|tick| tick.writes).rev() {
            self.waiting.push_front(write);
        }
        self.local_topology = Some((generation, me));
        self.locks = Locks::default();
        self.bookings = Bookings::default();
        self.waiting.iter_mut().chain(self.attached.values_mut()).for_each(|write| write.booking = None);
        self.asked.clear();
        self.held_producers.clear();
        if missed_ticks {
            for claim in self.claims.drain().filter_map(|(_, claim)| claim.upgrade()) {
                claim.end(unavailable("this node was left out for a while"));
            }
        }
    }

    /// Follows a tick's orders, and seals writes into it until they reach the `quota`. `writable` says whether
    /// enough machines are up to save them.
    pub fn open(
        &mut self,
        tick: &Open,
        attachment: Option<Attachment>,
        quota: Quota,
        catalog: &Catalog,
        writable: bool,
    ) -> Sealed {
        let Some((generation, me)) = self.local_topology else { return Sealed::default() };
        self.locks.expire(tick.time);
        self.locks.claims = catalog.claims().collect();
        let mut granted = self.follow(tick, me);

        let (mut sealed, mut writes, mut held_back) = (Sealed::default(), Vec::new(), Vec::new());
        let mut open_bytes: u64 = self.open.iter().flat_map(|tick| &tick.writes).map(|it| it.logged_bytes as u64).sum();
        let open_writes = self.open.iter().flat_map(|tick| &tick.writes);
        let mut unbooked_bytes = open_writes.filter(|it| it.booking.is_none()).map(|it| quota.bytes_to_book(it)).sum();
        if let Some((attachment, mut write)) = attachment.and_then(|it| self.attached.remove_entry(&it)) {
            let max_bytes = quota.bytes_for(&write, open_bytes);
            match max_bytes.and_then(|bytes| Ok((self.may_seal(&write, catalog, writable)?, bytes))) {
                Ok((true, bytes)) => {
                    if bytes > 0 && self.take_room(&mut write, &quota, &mut unbooked_bytes) {
                        self.seal(&write, tick.time, catalog, &mut sealed);
                        open_bytes += write.logged_bytes as u64;
                        sealed.has_attachment = true;
                        let published = write.stage.iter().flat_map(|stage| &stage.publishes);
                        sealed.published.extend(published.map(|table| ArrangementId(table.0)));
                        sealed.inputs.extend(record(tick.time, std::slice::from_ref(&write)));
                        sealed.inputs.extend(super::retractions::record(catalog, std::slice::from_ref(&write)));
                    }
                    // It is needed again if this tick had no room, or is discarded.
                    self.attached.insert(attachment, write);
                }
                Ok((false, _)) if !self.claimed_beside(&write).is_empty() => {
                    write.booking = None;
                    self.attached.insert(attachment, write);
                }
                Ok((false, _)) => write.fail(needs_lock()),
                Err(why) => write.fail(why),
            }
        }
        self.held_producers.clear();
        while sealed.updates < quota.updates
            && let Some(mut write) = self.waiting.pop_front()
        {
            if let Err(why) = write.follow_versions(catalog, tick.time) {
                write.fail(why);
                continue;
            }
            let max_bytes = quota.bytes_for(&write, open_bytes);
            match max_bytes.and_then(|bytes| Ok((self.may_seal(&write, catalog, writable)?, bytes))) {
                Ok((true, bytes))
                    if self.is_slowed(&write, tick.time)
                        || quota.awaits_checkpoint(&write, sealed.bytes)
                        || sealed.replaces_too_much_for(&write, bytes)
                        || sealed.bytes < bytes && !self.take_room(&mut write, &quota, &mut unbooked_bytes) =>
                {
                    sealed.backlog |= sealed.replaces_too_much_for(&write, bytes);
                    self.held_producers.extend(write.producer().cloned());
                    write.reservation.iter_mut().for_each(Reservation::block);
                    held_back.push(write);
                }
                Ok((true, bytes)) if sealed.bytes >= bytes => {
                    self.waiting.push_front(write);
                    break;
                }
                Ok((true, _)) => {
                    write.id = WriteId((writes.len() as u64) << u32::BITS | me.index() as u64);
                    self.seal(&write, tick.time, catalog, &mut sealed);
                    open_bytes += write.logged_bytes as u64;
                    writes.push(write);
                }
                // A holder's wait could be part of a deadlock, which only the queue for locks would show.
                Ok((false, _)) if write.has_lock() && self.claimed_beside(&write).is_empty() => {
                    write.fail(needs_lock())
                }
                Ok((false, _)) => {
                    // Whoever it waits for may need the room.
                    write.booking = None;
                    write.reservation.iter_mut().for_each(Reservation::block);
                    if !write.has_lock() && write.producer().is_none_or(|it| self.held_producers.insert(it.clone())) {
                        self.ask_for_turn(&mut write);
                    }
                    held_back.push(write);
                }
                Err(why) => write.fail(why),
            }
        }
        sealed.waited = writes.iter().map(|write| write.arrived).min().map_or(Duration::ZERO, |at| at.elapsed());
        sealed.backlog |= !self.waiting.is_empty() && (!writes.is_empty() || sealed.has_attachment);
        held_back.into_iter().rev().for_each(|write| self.waiting.push_front(write));
        self.waiting.iter_mut().for_each(|write| write.was_passed_over = true);
        sealed.inputs.extend(record(tick.time, &writes));
        sealed.inputs.extend(super::retractions::record(catalog, &writes));

        for (ticket, outcome) in self.locks.grant(tick.time).into_iter().filter(|(ticket, _)| ticket.node == me) {
            match outcome {
                Ok(()) => granted.extend(self.asked.remove(&ticket.number).map(|(_, grant)| grant)),
                Err(denial) => self.deny(ticket.number, denial),
            }
        }
        let ends = self.escalations.ends(&self.locks, me).into_iter();
        self.unsent_turns.extend(ends.map(|(number, end)| (Number { generation, number }, end)));
        let outcomes = Outcomes::default();
        self.open.push_back(OpenTick { time: tick.time, opened: Instant::now(), writes, outcomes, granted });
        self.release_unused_bookings(generation, me);
        sealed
    }

    /// Says whether the disks have room for `write` beside what other nodes may put there meanwhile. If not, it books some.
    /// This node's open ticks have taken `unbooked_bytes` of its share.
    fn take_room(&mut self, write: &mut Write, quota: &Quota, unbooked_bytes: &mut u64) -> bool {
        let (bytes, spare_bytes) = (quota.bytes_to_book(write), quota.pressure.spare_disk_bytes);
        let Some((generation, node)) = self.local_topology.filter(|_| bytes > 0 && quota.members > 1) else {
            return true;
        };
        if let Some(number) = write.booking {
            // The first has the disks to itself, so it goes in or is refused as it would on a lone node.
            let fits = |ahead_bytes: u64| ahead_bytes == 0 || ahead_bytes.saturating_add(bytes) <= spare_bytes;
            return self.bookings.bytes_ahead_of(Ticket { node, number }).is_some_and(fits);
        }
        if *unbooked_bytes + bytes <= self.bookings.share_bytes(spare_bytes, quota.members) {
            *unbooked_bytes += bytes;
            return true;
        }
        self.next_number += 1;
        let number = *write.booking.insert(self.next_number);
        self.unsent_turns.push((Number { generation, number }, BroadcastCommand::Book { number, bytes }));
        false
    }

    /// A write keeps its booking until it has committed, and so until the votes tell of the room that it took.
    fn release_unused_bookings(&mut self, generation: Generation, me: NodeId) {
        let mut unused = self.bookings.numbers_of(me);
        if !unused.is_empty() {
            let writes =
                self.open.iter().flat_map(|tick| &tick.writes).chain(&self.waiting).chain(self.attached.values());
            writes.filter_map(|write| write.booking).for_each(|number| _ = unused.remove(&number));
            let release = |number| (Number { generation, number }, BroadcastCommand::Unlock { number });
            self.unsent_turns.extend(unused.into_iter().map(release));
        }
    }

    /// The tables of `write` that have been claimed beside its lock. It may wait for those, since such a claim waits for nobody.
    fn claimed_beside(&self, write: &Write) -> Vec<RelationId> {
        let Author::Statement { lock: Some(lock), .. } = write.author else { return Vec::new() };
        let is_beside = |table: &_| self.ticket_if_held(lock).is_ok_and(|it| self.locks.is_claimed_beside(*table, it));
        write.parts.iter().map(|part| part.table.id).filter(is_beside).collect()
    }

    /// The same for an attached write.
    pub fn claims_awaited_by(&self, attachment: Attachment) -> Vec<RelationId> {
        self.attached.get(&attachment).map(|write| self.claimed_beside(write)).unwrap_or_default()
    }

    fn ask_for_turn(&mut self, write: &mut Write) {
        if (write.needs_turn() || write.parts.iter().any(|part| self.locks.is_escalated(part.table.id, None)))
            && write.turn.is_none_or(|number| !self.asked.contains_key(&number))
            && let Some((request @ Number { number, .. }, _)) = self.ask(Asked::Lock)
        {
            write.turn = Some(number);
            let turn = BroadcastCommand::Lock {
                number,
                aim: Aim::Turn,
                wanted: write.lock_set(),
                if_locked: IfLocked::Wait,
                claimant: None,
            };
            self.unsent_turns.push((request, turn));
        }
    }

    /// See [`Locks::delay_of`].
    pub fn delay_of(&self, request: Option<u64>) -> Duration {
        let ticket = self.local_topology.zip(request).map(|((_, node), number)| Ticket { node, number });
        ticket.map_or(Duration::ZERO, |ticket| self.locks.delay_of(ticket))
    }

    pub fn is_escalated_by(&self, request: Number) -> bool {
        let me = self.local_topology.filter(|(generation, _)| *generation == request.generation).map(|(_, me)| me);
        self.locks.escalations().any(|(_, ticket)| Some(ticket.node) == me && ticket.number == request.number)
    }

    /// Says whether `wanted` is now held, under the escalation that `request` was granted.
    pub fn lock_at_once(&mut self, request: Number, wanted: &LockSet) -> bool {
        let local_topology = self.local_topology.filter(|(generation, _)| *generation == request.generation);
        local_topology.is_some_and(|(_, node)| {
            self.escalations.take(&self.locks, Ticket { node, number: request.number }, wanted)
        })
    }

    fn deny(&mut self, request: u64, denial: Denial) {
        let Some((_, grant)) = self.asked.remove(&request) else { return };
        _ = grant.send(Err(match denial {
            Denial::Deadlock => deadlock(),
            Denial::Lost => lock_lost(),
            Denial::Locked => lock_not_available(),
        }));
    }

    /// Takes what one worker has heard of the conditional writes in the open tick `time`.
    pub fn note_outcomes(&mut self, time: Time, outcomes: Outcomes) {
        let tick = self.open.iter_mut().find(|tick| tick.time == time).expect("a tick is open until it is voted on");
        tick.outcomes.answers.extend(outcomes.answers);
        tick.outcomes.refusals.extend(outcomes.refusals);
    }

    /// Acknowledges every open tick up to `through`. Says whether some of their writes need another.
    pub fn commit(&mut self, through: Time) -> bool {
        let waiting_before = self.waiting.len();
        self.bookings.note_commit(through);
        while let Some(mut tick) = self.open.pop_front_if(|tick| tick.time <= through) {
            self.locks.note_commit(tick.opened.elapsed());
            for write in tick.writes {
                match tick.outcomes.refusals.get(&write.id) {
                    Some(Refusal::Contended) => self.waiting.push_back(write),
                    refusal => {
                        self.acknowledged_updates += if refusal.is_none() { write.updates as u64 } else { 0 };
                        write.acknowledge(tick.time, &mut tick.outcomes);
                    }
                }
            }
            tick.granted.into_iter().for_each(|grant| _ = grant.send(Ok(())));
        }
        self.waiting.len() > waiting_before
    }

    /// Answers each write that has waited too long for a commit with an error.
    pub fn give_up_if_stalled(&mut self, is_overdue: impl Fn(&Write) -> bool, why: impl Fn() -> String) {
        self.claims.retain(|_, claim| claim.strong_count() > 0);
        if !self.open.iter().flat_map(|tick| &tick.writes).chain(&self.waiting).any(&is_overdue) {
            return;
        }
        let why = why();
        for tick in &mut self.open {
            // A statement's client will read to learn the outcome, and reads wait only for a tick that is overdue.
            let reads_wait = tick.opened.elapsed() >= OVERDUE_TICK;
            let may_end = |write: &Write| reads_wait || matches!(write.author, Author::Producer { .. });
            for write in tick.writes.extract_if(.., |write| is_overdue(write) && may_end(write)) {
                match write.author {
                    Author::Statement { .. } => write.fail(outcome_unknown(&why)),
                    Author::Producer { .. } => write.fail(unavailable(&why)),
                }
            }
        }
        let overdue: VecDeque<_>;
        (overdue, self.waiting) = self.waiting.drain(..).partition(|write| is_overdue(write));
        overdue.into_iter().for_each(|write| write.fail(unavailable(&why)));
    }

    /// The same for statements that others' locks have kept out of the ticks.
    pub fn give_up_behind_locks(&mut self, is_overdue: impl Fn(Instant, Duration) -> bool) {
        let is_late = |write: &Write| {
            let is_locked_out = || write.parts.iter().any(|part| part.is_locked(&self.locks, None, None));
            write.stage.is_none()
                && write.producer().is_none()
                && !write.has_lock()
                && is_overdue(write.began, self.delay_of(write.turn))
                && is_locked_out()
        };
        let late = Vec::from_iter((0..self.waiting.len()).rev().filter(|&index| is_late(&self.waiting[index])));
        for write in late.into_iter().filter_map(|index| self.waiting.remove(index)) {
            write.fail(queued_too_long());
        }
    }

    /// Returns the grants of this node's claims.
    fn follow(&mut self, tick: &Open, me: NodeId) -> Vec<oneshot::Sender<Result<()>>> {
        let mut granted = Vec::new();
        for control::BroadcastCommand { from, bytes } in &tick.broadcasts {
            match postcard::from_bytes(bytes) {
                Ok(BroadcastCommand::Claim { number, producer, purpose }) => {
                    let older = self.claims.remove(producer.as_str()).and_then(|claim| claim.upgrade());
                    if *from == me
                        && let Some((Asked::Claim { claim, opened_after }, grant)) = self.asked.remove(&number)
                    {
                        self.claims.insert(claim.producer.clone(), Arc::downgrade(&claim));
                        _ = opened_after.send(tick.previous);
                        granted.push(grant);
                    }
                    // One that is made again does not end itself.
                    if let Some(older) = older.filter(|older| !self.is_newest(older)) {
                        older.end(match purpose {
                            Purpose::TakeOverAs(_) if purpose == older.purpose => {
                                unavailable("another stream of this very producer has taken over")
                            }
                            Purpose::TakeOver | Purpose::TakeOverAs(_) => {
                                Error::new(SUPERSEDED, format!("a newer stream has taken over \"{producer}\""))
                            }
                            Purpose::Trim => unavailable("the stream has long been idle"),
                        });
                    }
                }
                Ok(BroadcastCommand::Lock { number, aim, wanted, if_locked, claimant }) => {
                    let ticket = Ticket { node: *from, number };
                    self.request(Request { ticket, aim, wanted, if_locked, claimant }, me);
                }
                Ok(BroadcastCommand::Unlock { number }) => {
                    self.locks.release(Ticket { node: *from, number });
                    self.bookings.release(Ticket { node: *from, number });
                    if *from == me {
                        self.asked.remove(&number);
                    }
                }
                Ok(BroadcastCommand::Deescalate { number, table, keys }) => {
                    let refused = self.locks.deescalate(Ticket { node: *from, number }, table, keys);
                    refused
                        .into_iter()
                        .filter(|it| it.node == me)
                        .for_each(|it| self.deny(it.number, Denial::Deadlock));
                }
                Ok(BroadcastCommand::Book { number, bytes }) => {
                    self.bookings.book(Ticket { node: *from, number }, bytes, tick.time);
                }
                Err(error) => tracing::error!(%error, "an order can't be read, by any member"),
            }
        }
        granted
    }

    fn request(&mut self, request: Request, me: NodeId) {
        let ticket = request.ticket;
        if let Err(denial) = self.locks.request(request)
            && ticket.node == me
        {
            self.deny(ticket.number, denial);
        }
    }

    /// Whether a write can go now, or must wait for another's lock, or for its claim to be made again.
    fn may_seal(&self, write: &Write, catalog: &Catalog, writable: bool) -> Result<bool> {
        let own = match &write.author {
            Author::Producer { claim, .. } => claim.check().map(|()| None)?,
            Author::Statement { lock, .. } => lock.map(|lock| self.ticket_if_held(lock)).transpose()?,
        };
        (write.permission)(catalog)?;
        if !writable {
            return Err(unavailable("too few machines are up to save a write on two of them"));
        }
        if let Some(part) = write
            .parts
            .iter()
            .find(|part| catalog.by_id(part.table.id).is_none() || catalog.retirement(part.table.id).is_some())
        {
            return Err(dropped(&part.table.name));
        }
        let is_behind_another = write.producer().is_some_and(|producer| self.held_producers.contains(producer));
        if let (Author::Producer { claim, .. }, Some((generation, _))) = (&write.author, self.local_topology)
            && !claim.stands_in(generation)
        {
            return Ok(false);
        }
        let writer = write.stage.as_ref().map(|stage| stage.writer);
        let is_locked = write.parts.iter().any(|part| part.is_locked(&self.locks, own, writer));
        Ok(!is_behind_another && !is_locked && !super::late::must_wait(write, catalog, &self.locks, own, writer))
    }

    /// Whether `write` must wait for a view to catch up.
    fn is_slowed(&self, write: &Write, time: Time) -> bool {
        let is_allowed = write.parts.iter().all(|part| self.backpressure.allows(part.arrangement(), part.len(), time));
        !is_allowed && (!write.has_lock() || write.arrived.elapsed() < MAX_WAIT_UNDER_LOCKS)
    }

    fn ticket_if_held(&self, lock: Number) -> Result<Ticket> {
        let local_topology = self.local_topology.filter(|(generation, _)| *generation == lock.generation);
        let ticket = local_topology.map(|(_, node)| Ticket { node, number: lock.number });
        ticket.filter(|ticket| self.locks.is_held(*ticket)).ok_or_else(lock_lost)
    }

    /// The ticks in which `lock` holds, unless it is given up.
    pub fn lease(&self, lock: Number) -> Result<Lease> {
        let end = self.locks.end_of(self.ticket_if_held(lock)?).ok_or_else(lock_lost)?;
        Ok(Lease { generation: lock.generation, end })
    }

    fn seal(&mut self, write: &Write, time: Time, catalog: &Catalog, sealed: &mut Sealed) {
        let (producer, condition) = match &write.author {
            Author::Statement { condition, .. } => (&self.statement_author, condition.as_ref()),
            Author::Producer { claim, .. } => (&claim.producer, None),
        };
        for Part { table: relation, updates, presorted, .. } in &write.parts {
            let table = ArrangementId(relation.id.0);
            match condition {
                None => sealed.inputs.push(Input {
                    table,
                    updates: updates.clone(),
                    presorted: presorted.clone(),
                    producer: producer.clone(),
                    ordinal: sealed.updates as u64,
                }),
                Some(Condition { program: None, .. }) => {
                    sealed.conditional.inserts.push(Insert {
                        id: write.id,
                        table,
                        rows: updates.clone(),
                        is_only_row: write.updates == 1,
                    });
                }
                Some(Condition { program: Some(program), .. }) => {
                    sealed.conditional.edits.push(Edit {
                        id: write.id,
                        table,
                        key: updates.clone(),
                        program: program.clone(),
                    });
                }
            }
            super::late::route(&mut sealed.inputs, relation, catalog);
            sealed.updates += updates.len() + presorted.as_ref().map_or(0, Batch::len);
        }
        sealed.bytes += write.size_bytes as u64;
        for replaced in write.parts.iter().filter_map(|part| part.replaced) {
            sealed.replaced_bytes += replaced.all_bytes as u64;
            sealed.read_time += replaced.read_time;
        }
        write.parts.iter().for_each(|part| self.backpressure.admit(part.arrangement(), part.len(), time));
    }
}

/// The changes to the record of saved batches, which commit with the batches themselves.
fn record(time: Time, writes: &[Write]) -> Option<Input> {
    let mut changes = Vec::new();
    for write in writes {
        if let Author::Producer { claim, batch, forgets } = &write.author {
            changes.extend(batch.map(|(seq, hash)| (&*claim.producer, Saved { seq, time, hash }, 1)));
            changes.extend(forgets.iter().map(|old| (&*claim.producer, *old, -1)));
        }
    }
    (!changes.is_empty()).then(|| saved::input(&changes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delete(logged_bytes: usize, waited: Duration) -> Write {
        let arrived = Instant::now() - waited;
        Write {
            parts: Vec::new(),
            updates: 1,
            inserts: false,
            size_bytes: 100,
            logged_bytes,
            is_small: true,
            author: Author::Statement { lock: None, condition: None },
            permission: Arc::new(|_| Ok(())),
            began: arrived,
            unanswered: None,
            arrived,
            was_passed_over: false,
            reply: oneshot::channel().0,
            reservation: None,
            id: WriteId(0),
            turn: None,
            booking: None,
            stage: None,
            retracted: Vec::new(),
        }
    }

    fn bytes_for(write: &Write, spare_disk_bytes: u64) -> Option<u64> {
        let room = Headroom::BytesAWorker(1 << 20);
        let pressure = Pressure { inserts: room, deletes: room, spare_disk_bytes, ..Pressure::default() };
        Quota { updates: 1, pressure, workers: 1, copies: 3, members: 1, retracting_bytes: u64::MAX }
            .bytes_for(write, 0)
            .ok()
    }

    #[test]
    fn a_small_delete_waits_for_a_disk_to_have_room_before_it_is_refused() {
        assert_eq!(bytes_for(&delete(3 << 20, Duration::ZERO), 2 << 20), Some(0));
        assert_eq!(bytes_for(&delete(3 << 20, MAX_WAIT_FOR_DISK), 2 << 20), None);
        assert!(bytes_for(&delete(3 << 20, MAX_WAIT_FOR_DISK), 4 << 20) > Some(0));
    }

    #[test]
    fn one_insert_among_large_deletes_by_key_needs_hardly_more_room() {
        let write = Write { inserts: true, is_small: false, ..delete(20 << 20, Duration::ZERO) };
        assert_eq!(bytes_for(&write, 39 << 20), None);
        assert!(bytes_for(&write, 41 << 20) > Some(0));
    }

    #[test]
    fn deletes_by_key_need_no_room_in_a_snapshot_if_they_leave_the_reserve() {
        let write = Write { is_small: false, ..delete(1 << 20, Duration::ZERO) };
        assert!(bytes_for(&write, 3 << 19) > Some(0));
    }
}
