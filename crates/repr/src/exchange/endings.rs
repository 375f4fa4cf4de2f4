//! Decides when a node has finished a stream, and when the stream is done there.
//!
//! A node finishes a stream once, when all its workers that take part have. So peers hear one end and one stage summary,
//! however many workers it has, and a worker with nothing to pass on sleeps from the first hop to the end of the last.
//!
//! Who takes part in a hop is settled during the hop before, and none finishes it until that is done. So the set of those
//! that are awaited first only grows, and then only shrinks.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use bytes::Bytes;

use super::{Received, Stream};
use crate::WorkerId;

/// The streams that are under way on one node.
pub struct Endings {
    workers: Range<u32>,
    /// How many other nodes send to this one, by hop.
    senders: Vec<usize>,
    streams: HashMap<Stream, Ending>,
}

/// Takes what [`Endings`] has for workers. Each must receive it in order, and after the frames that it has been sent.
pub trait Listener {
    fn tell(&mut self, worker: WorkerId, stream: Stream, news: Received);

    fn wake(&mut self, worker: WorkerId);
}

struct Ending {
    /// The workers that take part, and have yet to finish.
    awaited: BTreeSet<WorkerId>,
    relays_summary: Bytes,
    /// The other nodes that have finished.
    ended: BTreeSet<usize>,
}

impl Endings {
    /// For a node with these `workers`, to which so many others send in each hop between nodes.
    pub fn new(workers: Range<u32>, senders: impl IntoIterator<Item = usize>) -> Endings {
        Endings { workers, senders: [0].into_iter().chain(senders).chain([0]).collect(), streams: HashMap::new() }
    }

    /// Notes that `worker` has something from `stream` to pass on, and so takes part in the next hop.
    pub fn engage(&mut self, stream: Stream, worker: WorkerId) {
        if worker != self.relay(stream) && !self.is_last(stream) {
            self.ending(stream.next()).awaited.insert(worker);
        }
    }

    /// Whether `node` has said that it sends no more.
    pub fn has_ended(&self, stream: Stream, node: usize) -> bool {
        self.streams.get(&stream).is_some_and(|ending| ending.ended.contains(&node))
    }

    /// Notes that a worker of this node has finished. If it was the last, this gives what other nodes are to
    /// [hear](Self::hear): the relay's stage summary, and then this worker's if it is another.
    pub fn finish(
        &mut self,
        stream: Stream,
        worker: WorkerId,
        summary: Bytes,
        listener: &mut impl Listener,
    ) -> Option<Vec<Bytes>> {
        let (relay, is_last) = (self.relay(stream), self.is_last(stream));
        let ending = self.ending(stream);
        ending.awaited.remove(&worker);
        if worker == relay {
            ending.relays_summary = summary.clone();
        } else {
            tell_summary(listener, relay, stream, &summary);
        }
        if !ending.awaited.is_empty() {
            return None;
        }
        let mut summaries = vec![std::mem::take(&mut ending.relays_summary)];
        summaries.extend((worker != relay).then(|| summary.clone()));
        if is_last {
            let others = self.workers.clone().map(WorkerId).filter(|&other| other != relay);
            others.for_each(|other| tell_summary(listener, other, stream, &summaries[0]));
        }
        self.end_if_done(stream, Some(worker), (!is_last || worker != relay).then_some(&summary), listener);
        Some(summaries)
    }

    /// Notes that another node has finished. It must be one that sends here in that hop, and must not [have ended](Self::has_ended).
    pub fn hear(&mut self, stream: Stream, node: usize, summaries: &[Bytes], listener: &mut impl Listener) {
        assert!(self.ending(stream).ended.insert(node), "a node ends a stream once");
        summaries.iter().for_each(|summary| tell_summary(listener, self.relay(stream), stream, summary));
        self.end_if_done(stream, None, summaries.last(), listener);
    }

    /// Those who have waited for the stream are given the `last` stage summary, which says whom they waited for.
    fn end_if_done(
        &mut self,
        stream: Stream,
        caller: Option<WorkerId>,
        last: Option<&Bytes>,
        listener: &mut impl Listener,
    ) {
        let ending = &self.streams[&stream];
        if !ending.awaited.is_empty() || ending.ended.len() < self.senders[usize::from(stream.hop)] {
            return;
        }
        self.streams.remove(&stream);
        let (relay, next) = (self.relay(stream), self.streams.get(&stream.next()));
        for worker in self.workers.clone().map(WorkerId) {
            let waits = worker == relay || self.is_last(stream) || next.is_some_and(|it| it.awaited.contains(&worker));
            let is_news = waits && Some(worker) != caller;
            if let Some(last) = last.filter(|_| is_news && worker != relay) {
                tell_summary(listener, worker, stream, last);
            }
            listener.tell(worker, stream, Received::Done);
            if is_news {
                listener.wake(worker);
            }
        }
    }

    fn relay(&self, stream: Stream) -> WorkerId {
        stream.round.relay(&self.workers)
    }

    fn is_last(&self, stream: Stream) -> bool {
        usize::from(stream.hop) + 1 == self.senders.len()
    }

    fn ending(&mut self, stream: Stream) -> &mut Ending {
        let (relay, all) = (self.relay(stream), self.workers.clone());
        self.streams.entry(stream).or_insert_with(|| Ending {
            awaited: if stream.hop == 0 { all.map(WorkerId).collect() } else { [relay].into() },
            relays_summary: Bytes::new(),
            ended: BTreeSet::new(),
        })
    }
}

fn tell_summary(listener: &mut impl Listener, worker: WorkerId, stream: Stream, summary: &Bytes) {
    if !summary.is_empty() {
        listener.tell(worker, stream, Received::StageSummary(summary.clone()));
    }
}
