//! An [`Exchange`] through shared memory, with the hops and credits of a real one.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{Exchange, Frame, Received, Stream, Time, WorkerId};

/// What has been sent to one worker in one stream.
#[derive(Default)]
struct Inbox {
    queue: VecDeque<(WorkerId, Received)>,
    in_flight_bytes: HashMap<WorkerId, usize>,
    finished: u32,
}

/// One worker's end. It wakes nobody: poll the workers.
pub struct LocalExchange {
    me: WorkerId,
    radices: Vec<u32>,
    credit_bytes: usize,
    inboxes: Arc<[Mutex<HashMap<Stream, Inbox>>]>,
    last_reopened: Arc<Mutex<Time>>,
}

impl LocalExchange {
    /// Connects as many workers as the product of `radices`, with one hop for each.
    pub fn connect(radices: &[u32], credit_bytes: usize) -> Vec<LocalExchange> {
        let workers = 0..radices.iter().product();
        let inboxes: Arc<[_]> = workers.clone().map(|_| Mutex::default()).collect();
        let last_reopened = Arc::new(Mutex::new(Time::MIN));
        let end = |me| LocalExchange {
            me: WorkerId(me),
            radices: radices.to_vec(),
            credit_bytes,
            inboxes: inboxes.clone(),
            last_reopened: last_reopened.clone(),
        };
        workers.map(end).collect()
    }

    /// What the hop's digit is worth, and how many values it has.
    fn digit(&self, hop: u8) -> (u32, u32) {
        (self.radices[..hop.into()].iter().product(), self.radices[usize::from(hop)])
    }

    fn neighbour(&self, hop: u8, digit: u32) -> WorkerId {
        let (weight, radix) = self.digit(hop);
        WorkerId(self.me.0 - self.me.0 / weight % radix * weight + digit * weight)
    }

    fn with_inbox<T>(&self, stream: Stream, worker: WorkerId, change: impl FnOnce(&mut Inbox) -> T) -> T {
        change(self.inboxes[worker.0 as usize].lock().entry(stream).or_default())
    }
}

impl Exchange for LocalExchange {
    fn hops(&self) -> u8 {
        self.radices.len() as u8
    }

    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId {
        let (weight, radix) = self.digit(hop);
        self.neighbour(hop, destination.0 / weight % radix)
    }

    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool {
        self.with_inbox(stream, to, |inbox| {
            inbox.in_flight_bytes.get(&self.me).is_none_or(|&bytes| bytes <= self.credit_bytes)
        })
    }

    fn send(&mut self, stream: Stream, to: WorkerId, frame: Frame) {
        self.with_inbox(stream, to, |inbox| {
            *inbox.in_flight_bytes.entry(self.me).or_default() += frame.size_bytes();
            inbox.queue.push_back((self.me, Received::Frame(frame)));
        });
    }

    fn finish(&mut self, stream: Stream, stage_summary: Bytes) {
        let neighbours = (0..self.digit(stream.hop).1).map(|digit| self.neighbour(stream.hop, digit));
        for to in neighbours.filter(|&to| to != self.me) {
            self.with_inbox(stream, to, |inbox| {
                inbox.queue.push_back((self.me, Received::StageSummary(stage_summary.clone())));
                inbox.finished += 1;
            });
        }
    }

    fn reopen(&mut self, tick: Time) {
        let mut last = self.last_reopened.lock();
        *last = tick.max(*last);
    }

    fn last_reopened(&self) -> Time {
        *self.last_reopened.lock()
    }

    fn receive(&mut self, stream: Stream) -> Received {
        let mut inboxes = self.inboxes[self.me.0 as usize].lock();
        let inbox = inboxes.entry(stream).or_default();
        match inbox.queue.pop_front() {
            Some((from, received)) => {
                if let Received::Frame(frame) = &received {
                    *inbox.in_flight_bytes.entry(from).or_default() -= frame.size_bytes();
                }
                received
            }
            None if inbox.finished + 1 < self.digit(stream.hop).1 => Received::Pending,
            None => {
                inboxes.remove(&stream);
                Received::Done
            }
        }
    }
}
