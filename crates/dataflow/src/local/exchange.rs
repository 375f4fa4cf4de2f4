//! An [`Exchange`] through shared memory, with the nodes, hops and credits of a real one.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{Endings, Exchange, Frame, Listener, Received, Stream, Time, WorkerId};

const WORTHWHILE_UPDATES: usize = 2048;

/// What has been sent to one worker in one stream.
#[derive(Default)]
struct Inbox {
    queue: VecDeque<(WorkerId, Received)>,
    in_flight_bytes: HashMap<WorkerId, usize>,
}

#[derive(Default)]
struct Inboxes(HashMap<(WorkerId, Stream), Inbox>);

impl Inboxes {
    fn of(&mut self, worker: WorkerId, stream: Stream) -> &mut Inbox {
        self.0.entry((worker, stream)).or_default()
    }
}

impl Listener for Inboxes {
    fn tell(&mut self, worker: WorkerId, stream: Stream, news: Received) {
        self.of(worker, stream).queue.push_back((worker, news));
    }

    fn wake(&mut self, _: WorkerId) {}
}

struct Shared {
    inboxes: Inboxes,
    /// By node.
    endings: Vec<Endings>,
    last_reopened: Time,
}

/// One worker's end. It wakes nobody: poll the workers.
pub struct LocalExchange {
    me: WorkerId,
    radices: Vec<u32>,
    /// Each node's workers.
    nodes: Vec<Range<u32>>,
    credit_bytes: usize,
    worthwhile_updates: usize,
    shared: Arc<Mutex<Shared>>,
}

impl LocalExchange {
    /// Connects as many nodes of one worker as the product of `radices`, with one hop for each.
    pub fn connect(radices: &[u32], credit_bytes: usize) -> Vec<LocalExchange> {
        let workers = vec![1; radices.iter().product::<u32>() as usize];
        Self::connect_nodes(radices, &workers, credit_bytes, WORTHWHILE_UPDATES)
    }

    /// The same, with so many `workers` on each node.
    pub fn connect_nodes(
        radices: &[u32],
        workers: &[u32],
        credit_bytes: usize,
        worthwhile_updates: usize,
    ) -> Vec<LocalExchange> {
        assert_eq!(workers.len(), radices.iter().product::<u32>() as usize, "each node has its workers");
        let mut all = 0;
        let nodes = Vec::from_iter(workers.iter().map(|count| {
            all += count;
            all - count..all
        }));
        let endings = |node: &Range<u32>| Endings::new(node.clone(), radices.iter().map(|radix| *radix as usize - 1));
        let endings = nodes.iter().map(endings).collect();
        let shared = Arc::new(Mutex::new(Shared { inboxes: Inboxes::default(), endings, last_reopened: Time::MIN }));
        let end = |me| LocalExchange {
            me: WorkerId(me),
            radices: radices.to_vec(),
            nodes: nodes.clone(),
            credit_bytes,
            worthwhile_updates,
            shared: shared.clone(),
        };
        (0..all).map(end).collect()
    }

    fn node_of(&self, worker: WorkerId) -> usize {
        self.nodes.partition_point(|node| node.end <= worker.0)
    }

    /// What the digit of a hop between nodes is worth, and how many values it has.
    fn digit(&self, hop: u8) -> Option<(usize, usize)> {
        let (&radix, earlier) = self.radices.get(..hop.into())?.split_last()?;
        Some((earlier.iter().product::<u32>() as usize, radix as usize))
    }

    /// The nodes that this one sends to, by their digits. It is among them.
    fn neighbours(&self, hop: u8) -> Vec<usize> {
        let ((weight, radix), node) = (self.digit(hop).unwrap_or((1, 1)), self.node_of(self.me));
        (0..radix).map(|digit| node - node / weight % radix * weight + digit * weight).collect()
    }
}

impl Exchange for LocalExchange {
    fn hops_between_nodes(&self) -> u8 {
        self.radices.len() as u8
    }

    fn node(&self, worker: WorkerId) -> Range<u32> {
        self.nodes[self.node_of(worker)].clone()
    }

    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId {
        let (weight, radix) = self.digit(hop).expect("it is asked only about hops between nodes");
        let workers = &self.nodes[self.neighbours(hop)[self.node_of(destination) / weight % radix]];
        WorkerId(workers.start + (self.me.0 - self.node(self.me).start) % workers.len() as u32)
    }

    fn worthwhile_updates(&self) -> usize {
        self.worthwhile_updates
    }

    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool {
        let mut shared = self.shared.lock();
        shared.inboxes.of(to, stream).in_flight_bytes.get(&self.me).is_none_or(|&bytes| bytes <= self.credit_bytes)
    }

    fn send(&mut self, stream: Stream, to: WorkerId, frame: Frame) {
        assert!(self.neighbours(stream.hop).contains(&self.node_of(to)), "a worker sends only to its neighbours");
        let mut shared = self.shared.lock();
        if !frame.is_final {
            shared.endings[self.node_of(to)].engage(stream, to);
        }
        let inbox = shared.inboxes.of(to, stream);
        *inbox.in_flight_bytes.entry(self.me).or_default() += frame.size_bytes();
        inbox.queue.push_back((self.me, Received::Frame(frame)));
    }

    fn finish(&mut self, stream: Stream, stage_summary: Bytes, goes_on: bool) {
        let (Shared { inboxes, endings, .. }, node) = (&mut *self.shared.lock(), self.node_of(self.me));
        if goes_on {
            endings[node].engage(stream, self.me);
        }
        let Some(summaries) = endings[node].finish(stream, self.me, stage_summary, inboxes) else { return };
        for to in self.neighbours(stream.hop).into_iter().filter(|&to| to != node) {
            endings[to].hear(stream, node, &summaries, inboxes);
        }
    }

    fn reopen(&mut self, tick: Time) {
        let last = &mut self.shared.lock().last_reopened;
        *last = tick.max(*last);
    }

    fn last_reopened(&self) -> Time {
        self.shared.lock().last_reopened
    }

    fn receive(&mut self, stream: Stream) -> Received {
        let inboxes = &mut self.shared.lock().inboxes;
        let inbox = inboxes.of(self.me, stream);
        let Some((from, received)) = inbox.queue.pop_front() else { return Received::Pending };
        match &received {
            Received::Frame(frame) => *inbox.in_flight_bytes.entry(from).or_default() -= frame.size_bytes(),
            Received::Done => drop(inboxes.0.remove(&(self.me, stream))),
            _ => {}
        }
        received
    }
}
