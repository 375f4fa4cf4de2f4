//! Lets a transaction that locks a quiet table's keys one at a time do so without a tick for each.
//!
//! Its lock is *escalated*: all nodes keep other writers off the whole table, and only its own node notes which keys it takes.
//! As soon as anybody else wants any of the table, that node tells the others those keys, and the rest of the table is free
//! again. So others lose two ticks, and are never refused or found to be in a deadlock because of it.

use std::collections::{BTreeMap, BTreeSet};

use control::NodeId;
use repr::RelationId;

use super::broadcasts::BroadcastCommand;
use super::lock_set::{Extent, LockSet, MAX_LOCKED_KEYS_A_REQUEST};
use super::locks::{Locks, Ticket};

/// The keys that this node's transactions have taken, by the request that escalated each lock, and the table.
#[derive(Default)]
pub struct Escalations(BTreeMap<(u64, RelationId), Taken>);

#[derive(Default)]
struct Taken {
    keys: BTreeSet<u64>,
    /// No key may be added once they have been sent.
    is_ending: bool,
}

impl Escalations {
    /// Says whether `wanted` is now held, under the escalation that `request` was granted.
    pub fn take(&mut self, locks: &Locks, request: Ticket, wanted: &LockSet) -> bool {
        let Some((&table, Extent::Keys(keys))) = wanted.0.first_key_value().filter(|_| wanted.0.len() == 1) else {
            return false;
        };
        if locks.escalated_by(table) != Some(request) {
            return false;
        }
        let taken = self.0.entry((request.number, table)).or_default();
        taken.is_ending |= taken.keys.len() + keys.len() > MAX_LOCKED_KEYS_A_REQUEST;
        if !taken.is_ending {
            taken.keys.extend(keys);
        }
        !taken.is_ending
    }

    /// What ends those that are in the way, or full. It is given at each tick until it has taken effect.
    pub fn ends(&mut self, locks: &Locks, me: NodeId) -> Vec<(u64, BroadcastCommand)> {
        let mut earlier = std::mem::take(&mut self.0);
        let mut ends = Vec::new();
        for (table, Ticket { number, .. }) in locks.escalations().filter(|(_, request)| request.node == me) {
            let mut taken = earlier.remove(&(number, table)).unwrap_or_default();
            taken.is_ending |= locks.escalation_is_in_the_way(table);
            if taken.is_ending {
                ends.push((number, BroadcastCommand::Deescalate { number, table, keys: taken.keys.clone() }));
            }
            self.0.insert((number, table), taken);
        }
        ends
    }
}

#[cfg(test)]
mod tests {
    use repr::Time;

    use super::super::locks::{Aim, Denial, IfLocked, Request};
    use super::*;

    const A: RelationId = RelationId(16);
    const B: RelationId = RelationId(17);
    const ME: NodeId = NodeId(0);

    fn ticket(number: u64) -> Ticket {
        Ticket { node: ME, number }
    }

    fn key(table: RelationId, key: u64) -> LockSet {
        LockSet([(table, Extent::Keys([key].into()))].into())
    }

    /// Asks, and gives the requests that are settled then.
    fn ask(locks: &mut Locks, number: u64, aim: Aim, wanted: LockSet, if_locked: IfLocked) -> Vec<u64> {
        locks.request(Request { ticket: ticket(number), aim, wanted, if_locked, claimant: None }).unwrap();
        locks.grant(Time(1)).into_iter().map(|(ticket, _)| ticket.number).collect()
    }

    /// Lock 1 has keys 1 and 2 of `A`, and has taken key 3 under the escalation of request 2.
    fn escalated() -> (Locks, Escalations) {
        let (mut locks, mut escalations) = (Locks::default(), Escalations::default());
        ask(&mut locks, 1, Aim::NewLock, key(A, 1), IfLocked::Wait);
        assert_eq!(ask(&mut locks, 2, Aim::Escalate(1), key(A, 2), IfLocked::Wait), [2]);
        assert!(escalations.take(&locks, ticket(2), &key(A, 3)) && escalations.ends(&locks, ME).is_empty());
        assert!(locks.closes_table(A, None) && !locks.closes_table(A, Some(ticket(1))));
        (locks, escalations)
    }

    /// Gives the requests that are refused.
    fn end(locks: &mut Locks, escalations: &mut Escalations) -> Vec<Ticket> {
        let Some((_, BroadcastCommand::Deescalate { number, table, keys })) = escalations.ends(locks, ME).pop() else {
            panic!("it is in the way");
        };
        assert!(!escalations.take(locks, ticket(2), &key(A, 4)));
        locks.deescalate(ticket(number), table, keys)
    }

    #[test]
    fn others_are_refused_only_the_keys_that_were_taken() {
        let (mut locks, mut escalations) = escalated();
        assert!(ask(&mut locks, 3, Aim::NewLock, key(A, 3), IfLocked::Fail).is_empty());
        assert!(ask(&mut locks, 4, Aim::NewLock, key(A, 4), IfLocked::Fail).is_empty());
        assert!(end(&mut locks, &mut escalations).is_empty());
        assert_eq!(locks.grant(Time(2)), [(ticket(3), Err(Denial::Locked)), (ticket(4), Ok(()))]);
        assert!(locks.closes_key(A, 3, None) && !locks.closes_table(A, None));
    }

    #[test]
    fn a_circle_is_found_once_the_keys_are_known_and_only_if_it_is_real() {
        for (wanted, refused) in [(3, vec![ticket(5)]), (4, vec![])] {
            let (mut locks, mut escalations) = escalated();
            ask(&mut locks, 3, Aim::NewLock, key(B, 1), IfLocked::Wait);
            ask(&mut locks, 4, Aim::Extend(3), key(A, wanted), IfLocked::Wait);
            ask(&mut locks, 5, Aim::Extend(1), key(B, 1), IfLocked::Wait);
            assert_eq!(end(&mut locks, &mut escalations), refused);
        }
    }

    #[test]
    fn a_table_that_another_has_a_key_of_is_not_escalated_and_a_withdrawn_request_leaves_none() {
        let (mut locks, mut escalations) = escalated();
        locks.release(ticket(2));
        assert!(!locks.closes_table(A, None) && !escalations.take(&locks, ticket(2), &key(A, 5)));
        ask(&mut locks, 3, Aim::NewLock, key(A, 9), IfLocked::Wait);
        assert_eq!(ask(&mut locks, 4, Aim::Escalate(1), key(A, 6), IfLocked::Wait), [4]);
        assert_eq!(locks.escalated_by(A), None);
    }
}
