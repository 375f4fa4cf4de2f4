//! What a node can ask every member to see at the start of one tick: a producer's claim, a lock, or room on the disks.
//!
//! An order belongs to its generation. It is granted once its tick commits, and otherwise must be given again.

use std::sync::Arc;

use bytes::Bytes;
use repr::{Generation, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::claim::Claim;
use super::lock_set::LockSet;
use super::locks::{Aim, IfLocked};

/// What a claim is for, which decides what the producer's older streams are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// They must not come back.
    TakeOver,
    /// They may start again at once.
    Trim,
    /// Only those of the same instance, which is one run of a client, may come back.
    TakeOverAs(u64),
}

/// Names something that this node asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number {
    pub generation: Generation,
    pub number: u64,
}

/// What every member sees at the start of a tick.
#[derive(Debug, Serialize, Deserialize)]
pub enum BroadcastCommand {
    Claim {
        number: u64,
        producer: String,
        purpose: Purpose,
    },
    Lock {
        number: u64,
        aim: Aim,
        wanted: LockSet,
        if_locked: IfLocked,
        /// The transaction's staged write, if that has claimed tables.
        claimant: Option<sql::Staging>,
    },
    /// Withdraws that request, or ends the lock or the booking that it made.
    Unlock {
        number: u64,
    },
    /// Ends the escalation that this request was granted. Its lock keeps `keys`.
    Deescalate {
        number: u64,
        table: repr::RelationId,
        keys: std::collections::BTreeSet<u64>,
    },
    /// Asks for so much of every disk, after all [bookings](super::bookings) before it.
    Book {
        number: u64,
        bytes: u64,
    },
}

impl BroadcastCommand {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("an order is plain data").into()
    }
}

pub enum Asked {
    Claim {
        claim: Arc<Claim>,
        /// Is told the tick before the claim's, as that opens.
        opened_after: oneshot::Sender<Time>,
    },
    Lock,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<BroadcastCommand>("order").assert_unchanged("orders");
    }
}
