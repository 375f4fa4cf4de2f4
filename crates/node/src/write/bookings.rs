//! Shares the disks' last room among the nodes, for deletes and for the rows that writes replace.
//!
//! Those are the way out of a full disk, so one write may need nearly all of its room. Unasked, a node takes only its own share of
//! what is not booked. For more it *books* the bytes by a broadcast, so all nodes know the same bookings in the same order. A write
//! goes in once the votes have told what was taken before its booking, and it fits beside those ahead of it.

use std::collections::BTreeSet;

use control::NodeId;
use repr::Time;

use super::locks::Ticket;

/// One generation's.
#[derive(Default)]
pub struct Bookings {
    /// In the order in which they came.
    all: Vec<Booking>,
    committed: Time,
}

struct Booking {
    ticket: Ticket,
    bytes: u64,
    made: Time,
}

impl Bookings {
    pub fn book(&mut self, ticket: Ticket, bytes: u64, made: Time) {
        self.all.push(Booking { ticket, bytes, made });
    }

    pub fn release(&mut self, ticket: Ticket) {
        self.all.retain(|booking| booking.ticket != ticket);
    }

    pub fn note_commit(&mut self, through: Time) {
        self.committed = through;
    }

    /// What each of so many `nodes` may take of `spare_bytes` without a booking.
    pub fn share_bytes(&self, spare_bytes: u64, nodes: usize) -> u64 {
        host::scaled(spare_bytes.saturating_sub(total_bytes(&self.all)) / nodes.max(1) as u64)
    }

    /// What is booked ahead of `ticket`. `None` until its tick has committed.
    pub fn bytes_ahead_of(&self, ticket: Ticket) -> Option<u64> {
        let place = self.all.iter().position(|booking| booking.ticket == ticket && booking.made <= self.committed)?;
        Some(total_bytes(&self.all[..place]))
    }

    pub fn numbers_of(&self, node: NodeId) -> BTreeSet<u64> {
        self.all.iter().filter(|booking| booking.ticket.node == node).map(|booking| booking.ticket.number).collect()
    }
}

fn total_bytes(bookings: &[Booking]) -> u64 {
    bookings.iter().fold(0, |sum, booking| sum.saturating_add(booking.bytes))
}
