//! One stage's all-to-all: takes batches to the owners of their key hashes, and stage summaries to everyone.
//!
//! Each hop holds a bounded number of bytes. A full hop stops the one before it, and the last hop
//! always takes what comes, so waiting only ever points forward and can't deadlock. A relay merges
//! what it has when that is enough for a frame, or when no more can come.
//!
//! A local stage's shuffle has no hops. Its rows arrive at once, and its errors and its stage summary wait for a later one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use repr::{ArrangementId, Exchange, Frame, HashRange, HashRanges, Received, RoundId, Stream, Time, WorkerId};
use trace::{Batch, Schema};

use super::stage_summary::StageSummary;
use crate::fault::{Fault, Result};
use crate::part::Part;
use crate::program::Program;
use crate::routes::Routes;

/// A hop with this much waiting for credit takes no more.
const FULL_HOP_BYTES: usize = 4 << 20;
/// A relay merges and passes on what it has for one spine once there is this much.
const RELAYED_UPDATES: usize = 64_000;
/// Bounds the decoding done in one step.
const RECEIVED_BYTES_A_STEP: usize = 4 << 20;

/// Marks a frame as a message for one worker, whose number it has in place of an arrangement's.
const MESSAGE_PART: u8 = u8::MAX;

/// The spine that a batch is for.
pub(super) type Target = (ArrangementId, Part);

/// A worker's exchange, and where it sends each key hash in each hop.
pub(crate) struct Links {
    pub me: WorkerId,
    /// How many workers own key hashes.
    pub workers: u32,
    owned: HashRanges,
    exchange: Box<dyn Exchange>,
    next: Vec<Next>,
}

struct Next {
    neighbours: Vec<WorkerId>,
    /// Every range of key hashes, with its neighbour's position.
    routes: Vec<(HashRange, usize)>,
}

impl Links {
    pub fn new(routes: &Routes, me: WorkerId, exchange: Box<dyn Exchange>) -> Links {
        let hop = |hop| {
            let routes = routes.redirect(|owner| exchange.next(hop, owner));
            let neighbours = routes.owners();
            let position = |&(range, next): &(_, WorkerId)| (range, neighbours.partition_point(|&other| other < next));
            Next { routes: routes.ranges().iter().map(position).collect(), neighbours }
        };
        let workers = routes.owners().len() as u32;
        Links { me, workers, owned: routes.owned(me), next: (0..exchange.hops().max(1)).map(hop).collect(), exchange }
    }

    /// How many of a batch's updates are at this worker's key hashes.
    fn owned_updates(&self, batch: &Batch) -> usize {
        self.owned.ranges().iter().map(|&range| batch.slice(range).len()).sum()
    }

    pub fn reopen(&mut self, tick: Time) {
        self.exchange.reopen(tick);
    }

    pub fn is_reopened(&self, tick: Time) -> bool {
        self.exchange.last_reopened() == tick
    }
}

#[derive(Default)]
struct Hop {
    /// What came in the hop before, to be merged and cut for this one.
    relayed: BTreeMap<Target, Vec<Batch>>,
    waiting: BTreeMap<WorkerId, VecDeque<Frame>>,
    waiting_bytes: usize,
    sent_all: bool,
    received_all: bool,
}

pub(super) struct Shuffle {
    round: RoundId,
    stage: u16,
    programs: BTreeMap<ArrangementId, Arc<Program>>,
    hops: Vec<Hop>,
    /// This worker's stage summary, with those that have come. It must not be changed after `close`.
    pub stage_summary: StageSummary,
    closed: bool,
    /// The batches whose key hashes this worker owns.
    pub arrived: Vec<(Target, Batch)>,
    /// What was sent to this worker by its number.
    pub messages: Vec<Bytes>,
    /// If it is local, the errors that it was given.
    pub unsent: Vec<(Target, Batch)>,
}

impl Shuffle {
    /// A shuffle that carries batches for `programs`.
    pub fn new(
        round: RoundId,
        stage: u16,
        programs: BTreeMap<ArrangementId, Arc<Program>>,
        stage_summary: StageSummary,
        links: &Links,
    ) -> Shuffle {
        let hops = links.next.iter().map(|_| Hop::default()).collect();
        Shuffle { programs, hops, ..Shuffle::local(round, stage, stage_summary) }
    }

    /// One that sends nothing and waits for nobody.
    pub fn local(round: RoundId, stage: u16, stage_summary: StageSummary) -> Shuffle {
        let programs = BTreeMap::new();
        Shuffle {
            round,
            stage,
            programs,
            hops: Vec::new(),
            stage_summary,
            closed: false,
            arrived: Vec::new(),
            messages: Vec::new(),
            unsent: Vec::new(),
        }
    }

    pub fn is_local(&self) -> bool {
        self.hops.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.hops.iter().all(|hop| hop.waiting_bytes < FULL_HOP_BYTES)
    }

    pub fn push(&mut self, target: Target, batch: Batch, links: &Links) {
        if batch.is_empty() {
            return;
        }
        self.stage_summary.changed.insert(target.0);
        if !self.is_local() {
            self.route(0, target, &batch, links);
        } else if target.1 == Part::ERRORS {
            self.unsent.push((target, batch));
        } else {
            debug_assert_eq!(links.owned_updates(&batch), batch.len(), "{} was to keep its key", target.0);
            self.arrived.push((target, batch));
        }
    }

    /// Sends `message` to one worker, which may be this one. Only a shuffle that carries no batches can.
    pub fn send_to(&mut self, worker: WorkerId, message: Bytes, links: &Links) {
        assert!(self.programs.is_empty(), "a message could be taken for a batch");
        let frame = Frame { arrangement: ArrangementId(worker.0.into()), part: MESSAGE_PART, chunks: vec![message] };
        self.forward(0, frame, links);
    }

    /// Queues a message for the first hop from `first_hop` on that takes it to another worker. If none does, it has arrived.
    fn forward(&mut self, first_hop: usize, frame: Frame, links: &Links) {
        let destination = WorkerId(frame.arrangement.0 as u32);
        let mut steps = (first_hop..self.hops.len()).map(|hop| (hop, links.exchange.next(hop as u8, destination)));
        match steps.find(|(_, next)| *next != links.me) {
            Some((hop, next)) => self.hops[hop].queue(next, frame),
            None => self.messages.extend(frame.chunks),
        }
    }

    /// Says that this worker will push no more.
    pub fn close(&mut self) {
        self.closed = true;
    }

    /// Whether everything has been sent and has arrived, and the stage summary is everyone's.
    pub fn is_done(&self) -> bool {
        self.closed && self.hops.iter().all(|hop| hop.sent_all && hop.received_all)
    }

    /// Sends, receives and relays what it can, and says whether anything moved.
    pub fn pump(&mut self, links: &mut Links) -> Result<bool> {
        let (mut moved, mut complete) = (false, self.closed);
        for index in 0..self.hops.len() {
            let stream = Stream { round: self.round, stage: self.stage, hop: index as u8 };
            moved |= self.relay(index, complete, links);
            let hop = &mut self.hops[index];
            moved |= hop.send(stream, links.exchange.as_mut());
            complete &= hop.relayed.is_empty();
            if complete && !hop.sent_all && hop.waiting.is_empty() {
                links.exchange.finish(stream, self.stage_summary.encode());
                (hop.sent_all, moved) = (true, true);
            }
            moved |= self.receive(stream, links)?;
            complete &= self.hops[index].received_all;
        }
        Ok(moved)
    }

    /// Cuts a batch for the neighbours of a hop.
    fn route(&mut self, hop: usize, target: Target, batch: &Batch, links: &Links) {
        let Next { neighbours, routes } = &links.next[hop];
        let shares = neighbours.iter().zip(batch.split(routes.iter().copied(), neighbours.len()));
        for (&next, share) in shares.filter(|(_, share)| !share.is_empty()) {
            if next == links.me {
                self.take_in(hop, target, share);
            } else {
                let frame = Frame { arrangement: target.0, part: target.1.0, chunks: share.to_bytes() };
                self.hops[hop].queue(next, frame);
            }
        }
    }

    fn take_in(&mut self, hop: usize, target: Target, batch: Batch) {
        match self.hops.get_mut(hop + 1) {
            Some(next) => next.relayed.entry(target).or_default().push(batch),
            None => self.arrived.push((target, batch)),
        }
    }

    /// Passes on one spine's batches, if they are enough or `complete`.
    fn relay(&mut self, hop: usize, complete: bool, links: &Links) -> bool {
        let room = self.hops[hop..].iter().all(|hop| hop.waiting_bytes < FULL_HOP_BYTES);
        let ripe = |_: &Target, batches: &mut Vec<Batch>| room && (complete || is_enough(batches));
        let Some((target, batches)) = self.hops[hop].relayed.extract_if(.., ripe).next() else { return false };
        self.route(hop, target, &Batch::merge(batches[0].schema(), &batches), links);
        true
    }

    fn receive(&mut self, stream: Stream, links: &mut Links) -> Result<bool> {
        let hop = usize::from(stream.hop);
        let (mut moved, mut received_bytes) = (false, 0);
        while !self.hops[hop].received_all && received_bytes < RECEIVED_BYTES_A_STEP {
            if self.hops.get(hop + 1).is_some_and(|next| next.relayed.values().any(|batches| is_enough(batches))) {
                break;
            }
            match links.exchange.receive(stream) {
                Received::Frame(frame) if frame.part == MESSAGE_PART && self.programs.is_empty() => {
                    self.forward(hop + 1, frame, links);
                }
                Received::Frame(frame) => {
                    received_bytes += frame.size_bytes();
                    let target = (frame.arrangement, Part(frame.part));
                    let batch = Batch::decode(self.schema(target)?, frame.chunks)?;
                    self.take_in(hop, target, batch);
                }
                Received::StageSummary(stage_summary) => {
                    self.stage_summary.merge(StageSummary::decode(&stage_summary)?)
                }
                Received::Done => self.hops[hop].received_all = true,
                Received::Pending => break,
            }
            moved = true;
        }
        Ok(moved)
    }

    fn schema(&self, (id, part): Target) -> Result<&Schema> {
        let schema = self.programs.get(&id).and_then(|program| program.exchanged(part));
        schema
            .ok_or_else(|| Fault(format!("a peer sent {id}, which is not in stage {} of {:?}", self.stage, self.round)))
    }
}

fn is_enough(batches: &[Batch]) -> bool {
    batches.iter().map(Batch::len).sum::<usize>() >= RELAYED_UPDATES
        || batches.iter().map(Batch::size_bytes).sum::<usize>() >= FULL_HOP_BYTES
}

impl Hop {
    fn queue(&mut self, to: WorkerId, frame: Frame) {
        self.waiting_bytes += frame.size_bytes();
        self.waiting.entry(to).or_default().push_back(frame);
    }

    fn send(&mut self, stream: Stream, exchange: &mut dyn Exchange) -> bool {
        let mut moved = false;
        self.waiting.retain(|&to, frames| {
            while let Some(frame) = frames.pop_front_if(|_| exchange.has_credit(stream, to)) {
                self.waiting_bytes -= frame.size_bytes();
                exchange.send(stream, to, frame);
                moved = true;
            }
            !frames.is_empty()
        });
        moved
    }
}
