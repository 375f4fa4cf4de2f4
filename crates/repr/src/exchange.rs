//! What a worker needs from the network.
//!
//! A round is a series of stages, and a stage is at most one all-to-all, in hops. Every worker runs the same stages of the
//! same rounds, but not at the same moment, and some stage numbers are skipped.
//!
//! The shape of an all-to-all is over nodes. In each round one worker of a node is its *relay*. Hop 0 takes the other workers'
//! stage summaries and small batches to it, the next hops go between nodes, and the last goes to the owners within a node.
//! So a small stage is one frame for each spine, peer and hop. Large batches skip hop 0, and each worker passes its own to
//! its counterparts on other nodes, so that all share the merging. A node's only worker skips the first hop and the last.

mod endings;

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ArrangementId, Time, WorkerId};
pub use endings::{Endings, Listener};

/// Names one pass over the plan. A worker runs any number of background rounds beside its tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RoundId {
    /// The first round of a generation, in which the workers agree on what must be rebuilt.
    Rebuild,
    Tick(Time),
    /// Builds one view, rebuilds its missing key hashes or catches it up. Numbered upwards in each generation.
    /// Each of its passes goes through the stages anew.
    Background {
        number: u64,
        pass: u64,
    },
}

impl RoundId {
    /// The relay among a node's `workers`. They take turns, also if ticks come on a fixed beat.
    pub fn relay(self, workers: &Range<u32>) -> WorkerId {
        let number = match self {
            RoundId::Rebuild => 0,
            RoundId::Tick(time) => time.0,
            RoundId::Background { number, pass } => number.wrapping_add(pass),
        };
        // Multiplying by 2^64 over the golden ratio leaves no pattern of the number's in the high bits.
        let scattered = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        WorkerId(workers.start + (scattered % workers.len() as u64) as u32)
    }
}

/// One hop of one stage. Streams must not share credit, or they could deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub round: RoundId,
    pub stage: u16,
    pub hop: u8,
}

impl Stream {
    /// The next hop of the same stage.
    pub fn next(self) -> Stream {
        Stream { hop: self.hop + 1, ..self }
    }
}

/// One sorted batch on its way to an arrangement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub arrangement: ArrangementId,
    /// Which of the arrangement's spines the batch is for. Means nothing to an exchange.
    pub part: u8,
    /// Whether all of it is for its receiver. If not, that takes part in the next hop.
    pub is_final: bool,
    pub chunks: Vec<Bytes>,
}

impl Frame {
    /// What the frame costs in credit.
    pub fn size_bytes(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }
}

/// What [`Exchange::receive`] found.
#[derive(Debug, PartialEq, Eq)]
pub enum Received {
    Frame(Frame),
    /// The stage summary with which a neighbour finished, unless it is empty. A relay gets its own workers' and other relays'. The
    /// other workers get their relay's in the last hop, and any other only to learn whom they have waited for.
    StageSummary(Bytes),
    /// Nothing yet. The exchange wakes the worker's thread when that changes.
    Pending,
    /// Every neighbour has finished, and all that they sent has been received. The worker does not
    /// ask again.
    Done,
}

/// One worker's links in one generation. No call blocks.
///
/// A worker never sends to itself. Frames may arrive before their receiver has started their stream,
/// and must be kept. After a failure an exchange may stay `Pending` for ever: the next generation
/// replaces it.
pub trait Exchange: Send {
    /// The hops between nodes, which are numbered from 1. There are none in a cluster of one node.
    fn hops_between_nodes(&self) -> u8;

    /// The workers of the node that `worker` is on.
    fn node(&self, worker: WorkerId) -> Range<u32>;

    /// This worker's counterpart on the node to which data for `destination` goes in a hop between nodes. It may be this
    /// worker itself. From any node, following this through all those hops ends at the destination's. It is also asked about
    /// destinations whose data never comes this way, and may then name any counterpart of that hop.
    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId;

    /// Smaller frames cost more to cut, pack and read than one more merge of their updates would.
    fn worthwhile_updates(&self) -> usize;

    /// Whether a frame of any size may be sent now. If not, the exchange wakes the worker's thread
    /// when one may. A stream with nothing in flight to `to` always has credit.
    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool;

    /// Sends to any other worker of this node, or of one that the hop leads to.
    fn send(&mut self, stream: Stream, to: WorkerId, frame: Frame);

    /// Ends this worker's sending, once the hop before is done. Needs no credit. All take part in hop 0, and the relay in
    /// every hop. Another worker finishes a hop only if in the one before it `goes_on`, or was sent a frame that is not final.
    fn finish(&mut self, stream: Stream, stage_summary: Bytes, goes_on: bool);

    /// Takes the next thing sent to this worker, and returns its credit to the sender.
    fn receive(&mut self, stream: Stream) -> Received;

    /// Calls every worker back to a tick that it may have ended, and wakes its thread. This one knows at once.
    fn reopen(&mut self, tick: Time);

    /// The latest tick that this worker has been called back to, or `Time::MIN`.
    fn last_reopened(&self) -> Time;
}
