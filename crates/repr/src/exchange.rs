//! What a worker needs from the network.
//!
//! A round is a series of stages, a stage is at most one all-to-all, and an all-to-all is one or more hops.
//! In each hop a worker sends frames to its neighbours, then finishes with a stage summary. Every worker runs
//! the same stages of the same rounds, but not at the same moment, and some stage numbers are skipped.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ArrangementId, Time, WorkerId};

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

/// One hop of one stage. Streams must not share credit, or they could deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub round: RoundId,
    pub stage: u16,
    pub hop: u8,
}

/// One sorted batch on its way to an arrangement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub arrangement: ArrangementId,
    /// Which of the arrangement's spines the batch is for. Means nothing to an exchange.
    pub part: u8,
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
    /// The stage summary with which a neighbour finished. Empty stage summaries may be left out.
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
    /// The hops in each stage: at least one, and the same on every worker.
    fn hops(&self) -> u8;

    /// Where this worker passes data for `destination` in `hop`, which may be itself. From any worker,
    /// following this through all hops ends at `destination`. It is also asked about destinations
    /// whose data never comes this way, and may then name this worker or any neighbour of that hop.
    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId;

    /// Whether a frame of any size may be sent now. If not, the exchange wakes the worker's thread
    /// when one may. A stream with nothing in flight to `to` always has credit.
    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool;

    fn send(&mut self, stream: Stream, to: WorkerId, frame: Frame);

    /// Ends this worker's sending, and gives `stage_summary` to every neighbour of the hop. Needs no credit.
    fn finish(&mut self, stream: Stream, stage_summary: Bytes);

    /// Takes the next thing sent to this worker, and returns its credit to the sender.
    fn receive(&mut self, stream: Stream) -> Received;

    /// Calls every worker back to a tick that it may have ended, and wakes its thread. This one knows at once.
    fn reopen(&mut self, tick: Time);

    /// The latest tick that this worker has been called back to, or `Time::MIN`.
    fn last_reopened(&self) -> Time;
}
