//! One stage's all-to-all: takes batches to the owners of their key hashes, and stage summaries to everyone.
//!
//! Each hop holds a bounded number of bytes. A full hop stops the one before it, and the last hop
//! always takes what comes, so waiting only ever points forward and can't deadlock. A worker merges
//! what it has to pass on when that is enough for a frame, or when no more can come.
//!
//! Small batches go through the node's relay, and large ones are passed on by the worker that has them. Each sender
//! chooses for each batch, since any worker can pass on anything.
//!
//! A local stage's shuffle has no hops. Its rows arrive at once, and its errors and its stage summary wait for a later one.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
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
/// A worker merges and passes on what it has for one spine once there is this much.
const RELAYED_UPDATES: usize = 64_000;
/// In one stage a node's workers together give their relay at most this many worthwhile frames. The others wait while it
/// merges those, which takes it under 2 ms a hop.
const MAX_GATHERED_FRAMES: usize = 32;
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
    /// The workers of this one's node.
    node: Range<u32>,
    /// For each hop but the first.
    onward: Vec<Cuts>,
    /// The last hop between nodes can also take a batch straight to its owners, which saves it a merge.
    to_owners: Option<Cuts>,
    worthwhile_updates: usize,
}

/// A way to cut batches.
struct Cuts {
    /// Each with whether it owns all that it is sent.
    neighbours: Vec<(WorkerId, bool)>,
    /// Every range of key hashes, with its neighbour's position.
    routes: Vec<(HashRange, usize)>,
}

impl Cuts {
    fn new(routes: &Routes, next: impl Fn(WorkerId) -> WorkerId, is_final: impl Fn(WorkerId) -> bool) -> Cuts {
        let routes = routes.redirect(next);
        let neighbours = routes.owners();
        let position = |&(range, next): &(_, WorkerId)| (range, neighbours.partition_point(|&other| other < next));
        let routes = routes.ranges().iter().map(position).collect();
        Cuts { routes, neighbours: neighbours.into_iter().map(|next| (next, is_final(next))).collect() }
    }
}

impl Links {
    pub fn new(routes: &Routes, me: WorkerId, exchange: Box<dyn Exchange>) -> Links {
        let (hops, node) = (exchange.hops_between_nodes(), exchange.node(me));
        // A key hash that never comes this way may go to any neighbour.
        let owner_at = |node: Range<u32>, owner: WorkerId| WorkerId(owner.0.clamp(node.start, node.end - 1));
        let is_alone = |worker| exchange.node(worker).len() == 1;
        let between_nodes =
            |hop| Cuts::new(routes, |owner| exchange.next(hop, owner), |next| hop == hops && is_alone(next));
        let within_node = Cuts::new(routes, |owner| owner_at(node.clone(), owner), |_| true);
        let to_owners =
            || Cuts::new(routes, |owner| owner_at(exchange.node(exchange.next(hops, owner)), owner), |_| true);
        Links {
            me,
            workers: routes.owners().len() as u32,
            owned: routes.owned(me),
            onward: (1..=hops).map(between_nodes).chain([within_node]).collect(),
            to_owners: (hops > 0).then(to_owners),
            worthwhile_updates: exchange.worthwhile_updates(),
            node,
            exchange,
        }
    }

    /// How to cut `batch` in a hop after the first.
    fn cuts(&self, hop: usize, batch: &Batch) -> &Cuts {
        let fits = |cuts: &&Cuts| hop + 1 == self.onward.len() && self.is_worth_cutting(batch, cuts);
        self.to_owners.as_ref().filter(fits).unwrap_or(&self.onward[hop - 1])
    }

    fn is_worth_cutting(&self, batch: &Batch, cuts: &Cuts) -> bool {
        batch.fuel().0 >= self.worthwhile_updates * cuts.neighbours.len()
    }

    /// Where something for one worker goes in a hop.
    fn next(&self, round: RoundId, hop: usize, destination: WorkerId) -> WorkerId {
        match hop {
            0 => round.relay(&self.node),
            _ if hop == self.onward.len() => destination,
            _ => self.exchange.next(hop as u8, destination),
        }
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
    /// Whether this worker is to finish it.
    takes_part: bool,
    sent_all: bool,
    received_all: bool,
}

pub(super) struct Shuffle {
    round: RoundId,
    stage: u16,
    programs: Arc<BTreeMap<ArrangementId, Arc<Program>>>,
    hops: Vec<Hop>,
    is_relay: bool,
    /// What this worker may yet give its relay.
    gathered_room: usize,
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
        programs: Arc<BTreeMap<ArrangementId, Arc<Program>>>,
        stage_summary: StageSummary,
        links: &Links,
    ) -> Shuffle {
        let (is_relay, is_alone) = (round.relay(&links.node) == links.me, links.node.len() == 1);
        let hop = |hop| {
            let is_skipped = is_alone && (hop == 0 || hop == links.onward.len()) && links.to_owners.is_some();
            Hop { takes_part: is_relay || hop == 0, sent_all: is_skipped, received_all: is_skipped, ..Hop::default() }
        };
        let hops = (0..=links.onward.len()).map(hop).collect();
        let gathered_room = MAX_GATHERED_FRAMES * links.worthwhile_updates / links.node.len();
        Shuffle { programs, hops, is_relay, gathered_room, ..Shuffle::local(round, stage, stage_summary) }
    }

    /// One that sends nothing and waits for nobody.
    pub fn local(round: RoundId, stage: u16, stage_summary: StageSummary) -> Shuffle {
        let programs = Arc::default();
        Shuffle {
            round,
            stage,
            programs,
            hops: Vec::new(),
            is_relay: false,
            gathered_room: 0,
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
            self.enter(target, batch, links);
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
        let arrangement = ArrangementId(worker.0.into());
        self.forward(0, Frame { arrangement, part: MESSAGE_PART, is_final: false, chunks: vec![message] }, links);
    }

    /// Queues a message for the first hop from `first_hop` on that takes it to another worker, unless it has arrived.
    fn forward(&mut self, first_hop: usize, frame: Frame, links: &Links) {
        let destination = WorkerId(frame.arrangement.0 as u32);
        if destination == links.me {
            return self.messages.extend(frame.chunks);
        }
        for (index, hop) in self.hops.iter_mut().enumerate().skip(first_hop) {
            hop.takes_part = true;
            let next = links.next(self.round, index, destination);
            if next != links.me {
                return hop.queue(next, Frame { is_final: next == destination, ..frame });
            }
        }
    }

    /// Says that this worker will push no more.
    pub fn close(&mut self) {
        self.closed = true;
    }

    /// Whether everything has been sent and has arrived, and the stage summary is everyone's.
    pub fn is_done(&self) -> bool {
        self.closed && self.hops.iter().all(|hop| (hop.sent_all || !hop.takes_part) && hop.received_all)
    }

    /// Sends, receives and relays what it can, and says whether anything moved.
    pub fn pump(&mut self, links: &mut Links) -> Result<bool> {
        let (mut moved, mut complete) = (false, self.closed);
        for index in 0..self.hops.len() {
            let stream = Stream { round: self.round, stage: self.stage, hop: index as u8 };
            moved |= self.relay(index, complete, links);
            let goes_on = self.hops.get(index + 1).is_some_and(|next| next.takes_part);
            let hop = &mut self.hops[index];
            moved |= hop.send(stream, links.exchange.as_mut());
            complete &= hop.relayed.is_empty();
            if complete && hop.takes_part && !hop.sent_all && hop.waiting.is_empty() {
                // The others tell their relay, and from there on it speaks for the node.
                let speaks = self.is_relay != (index == 0);
                let stage_summary = if speaks { self.stage_summary.encode() } else { Bytes::new() };
                links.exchange.finish(stream, stage_summary, goes_on);
                (hop.sent_all, moved) = (true, true);
            }
            moved |= self.receive(stream, links)?;
            complete &= self.hops[index].received_all;
        }
        Ok(moved)
    }

    /// Gives a batch of this worker's to the relay, if it would be cut too small and the relay has time.
    fn enter(&mut self, target: Target, batch: Batch, links: &Links) {
        let finest = links.to_owners.as_ref().unwrap_or(&links.onward[0]);
        if links.node.len() == 1 || batch.fuel().0 > self.gathered_room || links.is_worth_cutting(&batch, finest) {
            return self.route(1, target, &batch, links);
        }
        self.gathered_room -= batch.fuel().0;
        self.pass(0, (self.round.relay(&links.node), false), target, batch, links);
    }

    /// Cuts a batch for the neighbours of a hop after the first.
    fn route(&mut self, hop: usize, target: Target, batch: &Batch, links: &Links) {
        let Cuts { neighbours, routes } = links.cuts(hop, batch);
        let shares = neighbours.iter().zip(batch.split(routes.iter().copied(), neighbours.len()));
        for (&neighbour, share) in shares.filter(|(_, share)| !share.is_empty()) {
            self.pass(hop, neighbour, target, share, links);
        }
    }

    fn pass(&mut self, hop: usize, (next, is_final): (WorkerId, bool), target: Target, batch: Batch, links: &Links) {
        self.hops[hop].takes_part = true;
        if next == links.me {
            self.take_in(hop, is_final, target, batch);
        } else {
            let frame = Frame { arrangement: target.0, part: target.1.0, is_final, chunks: batch.to_bytes() };
            self.hops[hop].queue(next, frame);
        }
    }

    fn take_in(&mut self, hop: usize, is_final: bool, target: Target, batch: Batch) {
        match self.hops.get_mut(hop + 1).filter(|_| !is_final) {
            Some(next) => {
                next.takes_part = true;
                next.relayed.entry(target).or_default().push(batch);
            }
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
                    self.take_in(hop, frame.is_final, target, batch);
                }
                Received::StageSummary(stage_summary) if self.is_relay => {
                    self.stage_summary.merge(StageSummary::decode(&stage_summary)?)
                }
                Received::StageSummary(stage_summary) if hop + 1 == self.hops.len() => {
                    self.stage_summary = StageSummary::decode(&stage_summary)?
                }
                Received::StageSummary(_) => {}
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
