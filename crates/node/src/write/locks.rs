//! Which tables and keys are closed to writes while a transaction reads them and works out its changes.
//!
//! Every node gets the same requests in the same ticks, and leases run on the ticks' times, so every node has the
//! same locks without a word between them. A lock is granted *after* its tick is sealed. Its holder therefore reads
//! all that came before, and writes that were held back get a tick between any two locks.
//!
//! Nobody waits in a circle, or for ever. Requests are granted in turn, except that one passes those that wait for its own
//! transaction, directly or through others. It is refused if the holders of what it wants wait for its transaction. A staged
//! write's claim on a table counts as a lock in all this.
//!
//! A claim may begin beside locks on keys that it will not write, through a lock on the [rest](Extent::Rest) of the table. Their holders'
//! writes then wait for it, and it waits for nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use control::NodeId;
use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};
use sql::Staging;

use super::lock_set::{Extent, LockSet};

/// How long a lock lasts, so that an idle transaction can't stop a table's producers for ever. While it has only keys,
/// each grant starts that time anew.
pub const LEASE_MS: u64 = 20_000;
/// A short transaction keeps its lock for up to so many ticks, however quick its client is.
const TICKS_A_HOLDER: u32 = 8;
/// Longer than a full tick should take.
const SLOW_TICK: Duration = Duration::from_millis(250);

/// Names a request, and a lock by its first request. The number is never reused by its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub node: NodeId,
    pub number: u64,
}

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aim {
    NewLock,
    /// To add to the same node's lock of that number.
    Extend(u64),
    /// Only to keep later requests back until nobody holds any of it, so that a write of many keys gets a tick.
    Turn,
    /// As `Extend`. If nobody else has or awaits any of a table, the lock is then [escalated](super::escalation) there.
    Escalate(u64),
    /// As `NewLock`, for the transaction that has the same node's lock of that number.
    Beside(u64),
}

/// What a request does if another transaction holds some of what it wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfLocked {
    Wait,
    Fail,
}

pub struct Request {
    pub ticket: Ticket,
    pub aim: Aim,
    pub wanted: LockSet,
    pub if_locked: IfLocked,
    /// The staged write of its transaction, if that has claimed any table.
    pub claimant: Option<Staging>,
}

/// What keeps a request waiting until its transaction ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    Lock(Ticket),
    Claim(Staging),
}

impl Request {
    /// What its transaction holds.
    fn holdings(&self) -> impl Iterator<Item = Obstacle> + use<> {
        let lock = match self.aim {
            Aim::Extend(number) | Aim::Escalate(number) | Aim::Beside(number) => Some(Ticket { number, ..self.ticket }),
            Aim::NewLock | Aim::Turn => None,
        };
        lock.map(Obstacle::Lock).into_iter().chain(self.claimant.map(Obstacle::Claim))
    }

    /// The lock that it would make or extend.
    fn lock(&self) -> Ticket {
        if let Aim::Extend(number) | Aim::Escalate(number) = self.aim {
            Ticket { number, ..self.ticket }
        } else {
            self.ticket
        }
    }

    fn extends(&self) -> bool {
        self.lock() != self.ticket
    }
}

/// Why a request was refused.
#[derive(Debug, PartialEq, Eq)]
pub enum Denial {
    Deadlock,
    /// The lock that it would extend has ended.
    Lost,
    /// It would have had to wait.
    Locked,
}

#[derive(Default)]
struct Held {
    set: LockSet,
    end: Time,
    /// How many more of its ticks count as a [`Delay`] for a request that comes now.
    ticks_left: u32,
}

/// The part of a request's wait that is due to slow ticks of those ahead of it, and not to their clients.
#[derive(Default)]
struct Delay {
    total: Duration,
    /// How many more of the latest holder's ticks count.
    ticks_left: u32,
}

/// The locks on one table.
#[derive(Default)]
struct Holders {
    all: BTreeSet<Ticket>,
    of_table: Option<Ticket>,
    of_rest: Option<Ticket>,
    of_keys: BTreeMap<u64, Ticket>,
    /// The request that escalated the lock, if one did. `all` then has only that lock.
    escalated_by: Option<Ticket>,
}

/// One generation's locks.
#[derive(Default)]
pub struct Locks {
    held: BTreeMap<Ticket, Held>,
    by_table: BTreeMap<RelationId, Holders>,
    /// In the order in which they came.
    waiting: Vec<Request>,
    /// Of the waiting requests.
    delays: BTreeMap<Ticket, Delay>,
    /// The tables that staged writes have claimed, as the tick's catalog says. No lock on them is granted.
    pub claims: BTreeMap<RelationId, Staging>,
}

impl Locks {
    pub fn request(&mut self, request: Request) -> Result<(), Denial> {
        if request.if_locked == IfLocked::Wait && self.waits_for_itself(&request) {
            return Err(Denial::Deadlock);
        }
        self.waiting.push(request);
        Ok(())
    }

    fn waits_for_itself(&self, request: &Request) -> bool {
        self.any_waits_for(vec![request], request, &self.waiting, |_| &[])
    }

    /// Whether one of `waiters` waits for the transaction of `request`, directly or through others in the `queue`.
    /// `ahead_of` gives the requests that one of those may not pass.
    fn any_waits_for<'a>(
        &self,
        mut waiters: Vec<&'a Request>,
        request: &Request,
        queue: &'a [Request],
        ahead_of: impl Fn(&Request) -> &'a [Request],
    ) -> bool {
        if request.holdings().next().is_none() {
            return false;
        }
        let (mut obstacles, mut followed) = (BTreeSet::new(), BTreeSet::new());
        while let Some(waiter) = waiters.pop() {
            if !followed.insert(waiter.ticket) {
                continue;
            }
            let claims = waiter.wanted.tables().filter_map(|table| self.claims.get(&table).copied());
            let claims = claims.filter(|claim| Some(*claim) != waiter.claimant).map(Obstacle::Claim);
            obstacles.extend(self.in_the_way(waiter).map(Obstacle::Lock).chain(claims));
            if request.holdings().any(|held| obstacles.contains(&held)) {
                return true;
            }
            let of_holders = queue.iter().filter(|next| next.holdings().any(|held| obstacles.contains(&held)));
            let ahead = ahead_of(waiter).iter().filter(|next| next.wanted.overlaps(&waiter.wanted));
            waiters.extend(of_holders.chain(ahead).filter(|next| !followed.contains(&next.ticket)));
        }
        false
    }

    /// Whether `request` may go before those of the `queue` that are `ahead` of it, and want some of the same.
    fn may_pass(&self, request: &Request, ahead: &[&Request], queue: &[Request]) -> bool {
        let ahead_of = |it: &Request| &queue[..queue.iter().position(|other| other.ticket == it.ticket).unwrap_or(0)];
        let mut rivals = ahead.iter().filter(|rival| rival.wanted.overlaps(&request.wanted));
        request.holdings().next().is_some()
            && rivals.all(|rival| self.any_waits_for(vec![rival], request, queue, ahead_of))
    }

    /// The other locks that have some of what `request` wants. One may come several times.
    fn in_the_way(&self, request: &Request) -> impl Iterator<Item = Ticket> {
        let tables = request.wanted.0.iter().filter_map(|(table, extent)| Some((self.by_table.get(table)?, extent)));
        let locks = tables.flat_map(|(holders, extent)| {
            let (all, keys) = match extent {
                Extent::Table => (Some(&holders.all), None),
                Extent::Keys(keys) | Extent::Rest(keys) => (None, Some(keys)),
            };
            let of_keys = keys.into_iter().flatten().filter_map(|key| holders.of_keys.get(key));
            all.into_iter().flatten().chain(&holders.of_table).chain(&holders.of_rest).chain(of_keys)
        });
        locks.copied().filter(|lock| *lock != request.lock())
    }

    /// Withdraws the request `ticket` if it still waits, and ends the lock that it has made.
    pub fn release(&mut self, ticket: Ticket) {
        self.waiting.retain(|request| request.ticket != ticket);
        self.by_table.values_mut().for_each(|holders| _ = holders.escalated_by.take_if(|request| *request == ticket));
        for (table, extent) in self.held.remove(&ticket).unwrap_or_default().set.0 {
            let holders = self.by_table.get_mut(&table).expect("each lock is listed under its tables");
            holders.all.remove(&ticket);
            holders.of_rest.take_if(|lock| *lock == ticket);
            match extent {
                Extent::Keys(keys) | Extent::Rest(keys) if !holders.all.is_empty() => {
                    keys.iter().for_each(|key| _ = holders.of_keys.remove(key));
                }
                _ => assert!(self.by_table.remove(&table).is_some_and(|it| it.all.is_empty()), "a lock was shared"),
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        let ended = self.held.iter().filter(|(_, held)| held.end <= now).map(|(ticket, _)| *ticket);
        Vec::from_iter(ended).into_iter().for_each(|ticket| self.release(ticket));
    }

    /// Grants each request that shares nothing with another's lock, nor with an earlier request that it may not pass.
    /// Returns those that wait no longer.
    pub fn grant(&mut self, now: Time) -> Vec<(Ticket, Result<(), Denial>)> {
        let mut settled = Vec::new();
        let (mut ahead, mut awaited) = (Vec::new(), LockSet::default());
        let mut granted = LockSet::default();
        let mut escalating = Vec::new();
        let mut queue = std::mem::take(&mut self.waiting);
        for request in &queue {
            if request.extends() && !self.is_held(request.lock()) {
                settled.push((request.ticket, Err(Denial::Lost)));
            } else if request.wanted.tables().any(|table| self.claims.contains_key(&table)) {
                // It keeps no later request back, since that may be the claimant's.
                if request.if_locked == IfLocked::Fail {
                    settled.push((request.ticket, Err(Denial::Locked)));
                }
            } else if request.wanted.tables().any(|table| self.is_escalated(table, Some(request.lock()))) {
                awaited.extend(&request.wanted);
                ahead.push(request);
            } else if self.in_the_way(request).next().is_none()
                && (!request.wanted.overlaps(&awaited) || self.may_pass(request, &ahead, &queue))
            {
                if request.aim != Aim::Turn {
                    self.hold(request.lock(), &request.wanted, now);
                    granted.extend(&request.wanted);
                }
                if let Aim::Escalate(_) = request.aim {
                    escalating.extend(request.wanted.tables().map(|table| (table, request.ticket)));
                }
                settled.push((request.ticket, Ok(())));
            } else if request.if_locked == IfLocked::Fail {
                settled.push((request.ticket, Err(Denial::Locked)));
            } else {
                awaited.extend(&request.wanted);
                ahead.push(request);
            }
        }
        let ended = BTreeSet::from_iter(settled.iter().map(|(ticket, _)| *ticket));
        queue.retain(|request| !ended.contains(&request.ticket));
        self.waiting = queue;
        for (table, request) in escalating.into_iter().filter(|(table, _)| !awaited.0.contains_key(table)) {
            let holders = self.by_table.get_mut(&table).expect("it has just been locked");
            if holders.all.len() == 1 && holders.of_table.is_none() {
                holders.escalated_by.get_or_insert(request);
            }
        }
        self.follow_delays(&granted);
        settled
    }

    fn follow_delays(&mut self, granted: &LockSet) {
        let mut earlier = std::mem::take(&mut self.delays);
        for request in &self.waiting {
            let mut delay = earlier.remove(&request.ticket).unwrap_or_else(|| {
                let ticks_left =
                    self.in_the_way(request).filter_map(|lock| Some(self.held.get(&lock)?.ticks_left)).max();
                Delay { total: Duration::ZERO, ticks_left: ticks_left.unwrap_or(0) }
            });
            if request.wanted.overlaps(granted) {
                delay.ticks_left = TICKS_A_HOLDER;
            }
            self.delays.insert(request.ticket, delay);
        }
    }

    /// Counts a tick that `took` so long to commit. That differs from node to node, and no grant depends on it.
    pub fn note_commit(&mut self, took: Duration) {
        self.held.values_mut().for_each(|held| held.ticks_left = held.ticks_left.saturating_sub(1));
        for delay in self.delays.values_mut().filter(|delay| delay.ticks_left > 0) {
            delay.ticks_left -= 1;
            if took >= SLOW_TICK {
                delay.total += took;
            }
        }
    }

    /// For how long a waiting request has been kept back by other holders' slow ticks.
    pub fn delay_of(&self, request: Ticket) -> Duration {
        self.delays.get(&request).map_or(Duration::ZERO, |delay| delay.total)
    }

    pub fn escalations(&self) -> impl Iterator<Item = (RelationId, Ticket)> {
        self.by_table.iter().filter_map(|(table, holders)| Some((*table, holders.escalated_by?)))
    }

    pub fn escalated_by(&self, table: RelationId) -> Option<Ticket> {
        self.by_table.get(&table)?.escalated_by
    }

    /// Whether a lock other than `own` is escalated on `table`.
    pub fn is_escalated(&self, table: RelationId, own: Option<Ticket>) -> bool {
        self.escalated_by(table).is_some() && self.touches(table, own)
    }

    pub fn escalation_is_in_the_way(&self, table: RelationId) -> bool {
        self.waiting.iter().any(|it| it.wanted.0.contains_key(&table) && self.is_escalated(table, Some(it.lock())))
    }

    /// Ends the escalation of `request`, if it lasts, and has its lock keep `keys`. Withdraws that lock's waiting requests if
    /// they turn out to be in a circle, and returns them.
    pub fn deescalate(&mut self, request: Ticket, table: RelationId, keys: BTreeSet<u64>) -> Vec<Ticket> {
        let holders = self.by_table.get_mut(&table).filter(|holders| holders.escalated_by == Some(request));
        let Some(holders) = holders else { return Vec::new() };
        let lock = *holders.all.first().expect("an escalated lock has a key");
        holders.escalated_by = None;
        holders.of_keys.extend(keys.iter().map(|&key| (key, lock)));
        self.held.entry(lock).or_default().set.extend(&LockSet([(table, Extent::Keys(keys))].into()));
        let own = self.waiting.iter().filter(|waiting| waiting.holdings().any(|held| held == Obstacle::Lock(lock)));
        let in_circles = own.filter(|waiting| self.waits_for_itself(waiting));
        let refused = Vec::from_iter(in_circles.map(|waiting| waiting.ticket));
        self.waiting.retain(|waiting| !refused.contains(&waiting.ticket));
        refused
    }

    fn hold(&mut self, lock: Ticket, more: &LockSet, now: Time) {
        let held = self.held.entry(lock).or_insert_with(|| Held { ticks_left: TICKS_A_HOLDER, ..Held::default() });
        if !held.set.has_whole_table() {
            held.end = Time(now.0 + LEASE_MS);
        }
        held.set.extend(more);
        for (&table, extent) in &more.0 {
            let holders = self.by_table.entry(table).or_default();
            holders.all.insert(lock);
            match extent {
                Extent::Table => holders.of_table = Some(lock),
                Extent::Keys(keys) | Extent::Rest(keys) => holders.of_keys.extend(keys.iter().map(|&key| (key, lock))),
            }
            if let Extent::Rest(_) = extent {
                assert!(
                    holders.of_rest.replace(lock).is_none_or(|was| was == lock),
                    "two locks have the rest of a table"
                );
            }
        }
    }

    pub fn is_held(&self, ticket: Ticket) -> bool {
        self.held.contains_key(&ticket)
    }

    /// The time from which a lock that is held will no longer be.
    pub fn end_of(&self, ticket: Ticket) -> Option<Time> {
        self.held.get(&ticket).map(|held| held.end)
    }

    /// Whether a lock other than `own` has any of `table`.
    pub fn touches(&self, table: RelationId, own: Option<Ticket>) -> bool {
        self.by_table.get(&table).is_some_and(|holders| holders.all.iter().any(|lock| Some(*lock) != own))
    }

    /// Whether one has all of it.
    pub fn closes_table(&self, table: RelationId, own: Option<Ticket>) -> bool {
        self.by_table.get(&table).is_some_and(|holders| holders.of_table.is_some() && holders.of_table != own)
            || self.is_escalated(table, own)
    }

    /// Whether one has this key of it.
    pub fn closes_key(&self, table: RelationId, key_hash: u64, own: Option<Ticket>) -> bool {
        let holder = self.by_table.get(&table).and_then(|it| it.of_keys.get(&key_hash).or(it.of_rest.as_ref()));
        holder.is_some_and(|lock| Some(*lock) != own)
    }

    /// Those of `key_hashes` that a lock other than `own` has by name.
    pub fn taken_among(&self, table: RelationId, key_hashes: &[u64], own: Option<Ticket>) -> BTreeSet<u64> {
        let Some(holders) = self.by_table.get(&table) else { return BTreeSet::new() };
        let is_taken = |key: &u64| holders.of_keys.get(key).is_some_and(|lock| Some(*lock) != own);
        key_hashes.iter().copied().filter(is_taken).collect()
    }

    /// Whether `table` has been claimed beside the keys that `lock` has of it.
    pub fn is_claimed_beside(&self, table: RelationId, lock: Ticket) -> bool {
        self.claims.contains_key(&table) && self.by_table.get(&table).is_some_and(|holders| holders.all.contains(&lock))
    }
}

#[cfg(test)]
mod tests {
    use super::Aim::{Extend, NewLock, Turn};
    use super::*;

    const A: RelationId = RelationId(16);
    const B: RelationId = RelationId(17);

    fn ticket(number: u64) -> Ticket {
        Ticket { node: NodeId(0), number }
    }

    fn tables(tables: &[RelationId]) -> LockSet {
        LockSet(tables.iter().map(|table| (*table, Extent::Table)).collect())
    }

    fn keys(keys: &[u64]) -> LockSet {
        LockSet([(A, Extent::Keys(keys.iter().copied().collect()))].into())
    }

    impl Locks {
        fn ask(&mut self, number: u64, aim: Aim, wanted: LockSet) -> Result<(), Denial> {
            self.request(Request { ticket: ticket(number), aim, wanted, if_locked: IfLocked::Wait, claimant: None })
        }

        fn granted(&mut self, now: u64) -> Vec<u64> {
            self.grant(Time(now))
                .into_iter()
                .map(|(ticket, outcome)| outcome.map(|()| ticket.number).unwrap())
                .collect()
        }
    }

    #[test]
    fn a_later_request_never_overtakes_one_that_shares_a_table() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, tables(&[A])).unwrap();
        locks.ask(2, NewLock, tables(&[A, B])).unwrap();
        locks.ask(3, NewLock, tables(&[B])).unwrap();
        assert_eq!(locks.granted(1), [1]);
        assert!(locks.closes_table(A, None) && !locks.closes_table(A, Some(ticket(1))) && !locks.touches(B, None));
        locks.release(ticket(1));
        assert_eq!(locks.granted(2), [2]);
    }

    #[test]
    fn only_the_first_ticks_of_each_holder_that_is_in_the_way_count_as_a_delay_and_only_if_slow() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, keys(&[9])).unwrap();
        locks.granted(1);
        (0..TICKS_A_HOLDER).for_each(|_| locks.note_commit(SLOW_TICK));
        for (number, key) in [(2, 9), (3, 1), (4, 1), (5, 1), (6, 1)] {
            locks.ask(number, NewLock, keys(&[key])).unwrap();
        }
        for (holder, ticks, tick) in [(3, 100, SLOW_TICK), (4, 2, SLOW_TICK), (5, 2, SLOW_TICK / 2)] {
            for _ in 0..ticks {
                locks.granted(2);
                locks.note_commit(tick);
            }
            locks.release(ticket(holder));
        }
        assert_eq!(locks.delay_of(ticket(6)), (TICKS_A_HOLDER + 2) * SLOW_TICK);
        assert_eq!(locks.delay_of(ticket(2)), Duration::ZERO);
    }

    #[test]
    fn the_first_ticks_of_a_holder_count_too_if_it_was_there_before_the_request() {
        let mut locks = Locks::default();
        for tick in 0..20 {
            locks.ask(tick, NewLock, keys(&[1])).unwrap();
            locks.granted(1);
            locks.note_commit(SLOW_TICK);
        }
        let delays = [1, 3, 12].map(|number| locks.delay_of(ticket(number)));
        assert_eq!(delays, [TICKS_A_HOLDER - 1, TICKS_A_HOLDER - 3, 0].map(|ticks| ticks * SLOW_TICK));
    }

    #[test]
    fn keys_hold_up_only_those_who_want_them_or_their_whole_table() {
        let mut locks = Locks::default();
        for (number, wanted) in [(1, keys(&[1])), (2, keys(&[1, 2])), (3, keys(&[3])), (4, tables(&[A]))] {
            locks.ask(number, NewLock, wanted).unwrap();
        }
        assert_eq!(locks.granted(1), [1, 3]);
        assert!(locks.closes_key(A, 1, None) && !locks.closes_key(A, 2, None) && !locks.closes_table(A, None));
        locks.release(ticket(1));
        assert_eq!(locks.granted(2), [2]);
        locks.release(ticket(2));
        assert!(locks.granted(3).is_empty() && !locks.closes_key(A, 1, None));
        locks.release(ticket(3));
        assert_eq!(locks.granted(4), [4]);
    }

    #[test]
    fn the_rest_of_a_table_waits_only_for_the_keys_that_it_names_and_then_keeps_new_locks_out() {
        let rest = |keys: &[u64]| LockSet([(A, Extent::Rest(keys.iter().copied().collect()))].into());
        let mut locks = Locks::default();
        for (number, wanted) in [(1, keys(&[1])), (2, keys(&[2])), (3, keys(&[1])), (4, rest(&[2])), (5, rest(&[]))] {
            locks.ask(number, NewLock, wanted).unwrap();
        }
        assert_eq!(locks.granted(1), [1, 2]);
        locks.release(ticket(2));
        assert_eq!(locks.granted(2), [4]);
        assert_eq!(locks.taken_among(A, &[1, 2, 9], Some(ticket(4))), [1].into());
        assert!(!locks.closes_key(A, 1, Some(ticket(1))) && locks.closes_key(A, 9, Some(ticket(1))));
        locks.release(ticket(1));
        assert!(locks.granted(3).is_empty());
        locks.release(ticket(4));
        assert_eq!(locks.granted(4), [3, 5]);
    }

    #[test]
    fn a_second_lock_ends_by_itself_but_waits_as_its_transaction() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, tables(&[A])).unwrap();
        locks.ask(2, NewLock, tables(&[B])).unwrap();
        assert_eq!(locks.granted(1), [1, 2]);
        locks.ask(3, Aim::Beside(1), tables(&[B])).unwrap();
        assert_eq!(locks.ask(4, Aim::Beside(2), tables(&[A])), Err(Denial::Deadlock));
        locks.release(ticket(2));
        assert_eq!(locks.granted(2), [3]);
        locks.release(ticket(3));
        assert!(locks.touches(A, None) && !locks.touches(B, None));
    }

    #[test]
    fn a_holder_passes_those_that_wait_for_it_and_is_refused_only_in_a_circle() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, tables(&[A])).unwrap();
        locks.ask(2, NewLock, tables(&[A, B])).unwrap();
        assert_eq!(locks.granted(1), [1]);
        locks.ask(3, Extend(1), tables(&[B])).unwrap();
        assert_eq!(locks.granted(2), [3]);

        for (first, second) in [(tables(&[A]), tables(&[B])), (keys(&[1]), keys(&[2]))] {
            let mut locks = Locks::default();
            locks.ask(1, NewLock, first.clone()).unwrap();
            locks.ask(2, NewLock, second.clone()).unwrap();
            locks.granted(1);
            locks.ask(3, Extend(1), second).unwrap();
            assert_eq!(locks.ask(4, Extend(2), first), Err(Denial::Deadlock));
            locks.release(ticket(2));
            assert_eq!(locks.granted(2), [3]);
        }
    }

    #[test]
    fn a_holder_waits_its_turn_behind_a_request_that_does_not_wait_for_it() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, keys(&[1])).unwrap();
        locks.ask(2, NewLock, tables(&[B])).unwrap();
        locks.ask(3, NewLock, tables(&[A])).unwrap();
        locks.ask(4, Extend(2), keys(&[2])).unwrap();
        assert_eq!(locks.granted(1), [1, 2]);
        locks.release(ticket(1));
        assert_eq!(locks.granted(2), [3]);
        locks.release(ticket(3));
        assert_eq!(locks.granted(3), [4]);
    }

    #[test]
    fn a_holder_leaves_its_turn_once_those_ahead_come_to_wait_for_it_through_another() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, keys(&[1])).unwrap();
        locks.ask(2, NewLock, tables(&[B])).unwrap();
        locks.ask(3, NewLock, tables(&[A])).unwrap();
        locks.ask(4, Extend(2), keys(&[2])).unwrap();
        assert_eq!(locks.granted(1), [1, 2]);
        locks.ask(5, Extend(1), tables(&[B])).unwrap();
        assert_eq!(locks.granted(2), [4]);
    }

    #[test]
    fn a_circle_through_a_claim_is_refused_whichever_request_closes_it() {
        let writer = Staging { process: 1, number: 1 };
        for claimant_is_last in [false, true] {
            let mut locks = Locks { claims: [(B, writer)].into(), ..Locks::default() };
            locks.ask(1, NewLock, keys(&[1])).unwrap();
            locks.granted(1);
            let mut requests = [(2, NewLock, keys(&[1]), Some(writer)), (3, Extend(1), tables(&[B]), None)];
            requests.rotate_left(claimant_is_last.into());
            let outcomes = requests.map(|(number, aim, wanted, claimant)| {
                locks.request(Request { ticket: ticket(number), aim, wanted, if_locked: IfLocked::Wait, claimant })
            });
            assert_eq!(outcomes, [Ok(()), Err(Denial::Deadlock)]);
        }
    }

    #[test]
    fn a_turn_keeps_new_locks_off_its_keys_until_all_are_free() {
        let mut locks = Locks::default();
        locks.ask(1, NewLock, keys(&[1])).unwrap();
        locks.ask(2, Turn, keys(&[1, 2])).unwrap();
        locks.ask(3, NewLock, keys(&[2])).unwrap();
        assert_eq!(locks.granted(1), [1]);
        locks.release(ticket(1));
        assert!(!locks.touches(A, None));
        assert_eq!(locks.granted(2), [2, 3]);
        assert!(!locks.closes_key(A, 1, None));
    }

    #[test]
    fn a_lease_runs_from_the_last_grant_up_to_that_of_a_whole_table() {
        let mut locks = Locks::default();
        for (number, aim, wanted) in
            [(1, NewLock, keys(&[1])), (2, Extend(1), tables(&[A])), (3, Extend(1), tables(&[B]))]
        {
            locks.ask(number, aim, wanted).unwrap();
            assert_eq!(locks.granted(number), [number]);
        }
        locks.expire(Time(1 + LEASE_MS));
        assert!(locks.is_held(ticket(1)));
        locks.expire(Time(2 + LEASE_MS));
        locks.ask(4, Extend(1), keys(&[2])).unwrap();
        assert_eq!(locks.grant(Time(2 + LEASE_MS)), [(ticket(4), Err(Denial::Lost))]);
        assert!(!locks.touches(A, None));
    }
}
