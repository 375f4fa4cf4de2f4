//! Which tables are closed to writes while a statement reads them and works out its changes.
//!
//! Every node gets the same requests in the same ticks, and leases run on the ticks' times, so every node has the
//! same table without a word between them. A lock is granted *after* its tick is sealed. Its holder therefore reads
//! all that came before, and writes that were held back get a tick between any two locks.
//!
//! Nobody waits in a circle. A request from a transaction that holds no lock queues, and can be in no circle. One from
//! a holder waits only for other holders, and is refused if they wait for it.

use std::collections::BTreeSet;

use control::NodeId;
use repr::{RelationId, Time};

/// How long a lock lasts, so that an idle transaction can't stop a table's producers for ever.
pub const LEASE_MS: u64 = 20_000;

/// Names a request. The number is never reused by its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub node: NodeId,
    pub number: u64,
}

struct Request {
    ticket: Ticket,
    tables: Vec<RelationId>,
    /// The locks that its transaction already had.
    holds: Vec<Ticket>,
    granted: Option<Time>,
}

impl Request {
    fn overlaps(&self, other: &Self) -> bool {
        self.tables.iter().any(|table| other.tables.contains(table))
    }
}

/// Why a request was refused.
#[derive(Debug, PartialEq, Eq)]
pub struct Deadlock;

/// One generation's locks, in the order in which they were asked for.
#[derive(Default)]
pub struct Locks(Vec<Request>);

impl Locks {
    pub fn request(&mut self, ticket: Ticket, tables: Vec<RelationId>, holds: Vec<Ticket>) -> Result<(), Deadlock> {
        let request = Request { ticket, tables, holds, granted: None };
        if self.waits_for_itself(&request) {
            return Err(Deadlock);
        }
        self.0.push(request);
        Ok(())
    }

    fn waits_for_itself(&self, request: &Request) -> bool {
        let mut awaited = BTreeSet::new();
        let mut waiters = Vec::from_iter((!request.holds.is_empty()).then_some(request));
        while let Some(waiter) = waiters.pop() {
            for (index, lock) in self.held().enumerate() {
                if lock.overlaps(waiter) && awaited.insert(index) {
                    if request.holds.contains(&lock.ticket) {
                        return true;
                    }
                    waiters.extend(
                        self.0.iter().filter(|next| next.granted.is_none() && next.holds.contains(&lock.ticket)),
                    );
                }
            }
        }
        false
    }

    pub fn release(&mut self, ticket: Ticket) {
        self.0.retain(|request| request.ticket != ticket);
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|request| request.granted.is_none_or(|granted| now.0 < granted.0 + LEASE_MS));
    }

    /// Grants each request that shares no table with a lock, nor with an earlier request unless it is a holder's.
    /// Returns those that are new.
    pub fn grant(&mut self, now: Time) -> Vec<Ticket> {
        let mut granted = Vec::new();
        for index in 0..self.0.len() {
            let request = &self.0[index];
            let earlier = if request.holds.is_empty() { &self.0[..index] } else { &[] };
            if request.granted.is_none() && !earlier.iter().chain(self.held()).any(|other| other.overlaps(request)) {
                granted.push(request.ticket);
                self.0[index].granted = Some(now);
            }
        }
        granted
    }

    pub fn is_held(&self, ticket: Ticket) -> bool {
        self.held().any(|request| request.ticket == ticket)
    }

    /// The time from which a lock that is held will no longer be.
    pub fn end_of(&self, ticket: Ticket) -> Option<Time> {
        let granted = self.0.iter().find(|request| request.ticket == ticket)?.granted?;
        Some(Time(granted.0 + LEASE_MS))
    }

    /// Whether a lock other than `own` holds `table`.
    pub fn closes(&self, table: RelationId, own: &[Ticket]) -> bool {
        self.held().any(|request| !own.contains(&request.ticket) && request.tables.contains(&table))
    }

    fn held(&self) -> impl Iterator<Item = &Request> {
        self.0.iter().filter(|request| request.granted.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: RelationId = RelationId(16);
    const B: RelationId = RelationId(17);

    fn ticket(number: u64) -> Ticket {
        Ticket { node: NodeId(0), number }
    }

    #[test]
    fn a_later_request_never_overtakes_one_that_shares_a_table() {
        let mut locks = Locks::default();
        locks.request(ticket(1), vec![A], vec![]).unwrap();
        locks.request(ticket(2), vec![A, B], vec![]).unwrap();
        locks.request(ticket(3), vec![B], vec![]).unwrap();
        assert_eq!(locks.grant(Time(1)), [ticket(1)]);
        assert!(locks.closes(A, &[]) && !locks.closes(A, &[ticket(1)]) && !locks.closes(B, &[]));
        locks.release(ticket(1));
        assert_eq!(locks.grant(Time(2)), [ticket(2)]);
    }

    #[test]
    fn a_holder_passes_those_that_wait_for_it_and_is_refused_only_in_a_circle() {
        let mut locks = Locks::default();
        locks.request(ticket(1), vec![A], vec![]).unwrap();
        locks.request(ticket(2), vec![A, B], vec![]).unwrap();
        assert_eq!(locks.grant(Time(1)), [ticket(1)]);
        locks.request(ticket(3), vec![B], vec![ticket(1)]).unwrap();
        assert_eq!(locks.grant(Time(2)), [ticket(3)]);

        let mut locks = Locks::default();
        locks.request(ticket(1), vec![A], vec![]).unwrap();
        locks.request(ticket(2), vec![B], vec![]).unwrap();
        locks.grant(Time(1));
        locks.request(ticket(3), vec![B], vec![ticket(1)]).unwrap();
        assert_eq!(locks.request(ticket(4), vec![A], vec![ticket(2)]), Err(Deadlock));
        locks.release(ticket(2));
        assert_eq!(locks.grant(Time(2)), [ticket(3)]);
    }

    #[test]
    fn a_lease_runs_from_the_grant() {
        let mut locks = Locks::default();
        locks.request(ticket(1), vec![A], vec![]).unwrap();
        locks.request(ticket(2), vec![A], vec![]).unwrap();
        locks.grant(Time(5));
        locks.expire(Time(4 + LEASE_MS));
        assert!(locks.is_held(ticket(1)));
        locks.expire(Time(5 + LEASE_MS));
        assert_eq!(locks.grant(Time(5 + LEASE_MS)), [ticket(2)]);
    }
}
