//! One worker's way into the mesh.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use repr::{Exchange, Frame, Received, Stream, Time, WorkerId};

use super::link::message;
use super::mailbox::{Mailbox, Refund};
use super::{Head, Shared, node_of};
use crate::Shape;

/// A frame costs both its ends about 25 µs, and merging an update once more 12 to 25 ns.
const WORTHWHILE_UPDATES: u64 = 2048;

/// A worker's [`Exchange`] for one generation.
pub struct Port {
    shared: Arc<Shared>,
    me: WorkerId,
    /// For each hop between nodes and each range of destination nodes, in order, the node that their data goes to.
    outward: Vec<Vec<(Range<u32>, u32)>>,
}

impl Port {
    pub(super) fn new(shared: Arc<Shared>, shape: &Shape, me: WorkerId) -> Self {
        let hops = (0..shape.hops()).filter(|_| shape.nodes() > 1);
        Self { outward: hops.map(|hop| shape.outward(hop, shared.me as u32)).collect(), shared, me }
    }

    fn mailbox(&self) -> &Mailbox {
        self.shared.mailbox(self.me).expect("a port is for a local worker")
    }

    /// Empty for the first hop and the last.
    fn outward(&self, hop: u8) -> &[(Range<u32>, u32)] {
        hop.checked_sub(1).and_then(|hop| self.outward.get(usize::from(hop))).map_or(&[], Vec::as_slice)
    }
}

impl Exchange for Port {
    fn hops_between_nodes(&self) -> u8 {
        self.outward.len() as u8
    }

    fn node(&self, worker: WorkerId) -> Range<u32> {
        self.shared.nodes[node_of(&self.shared.nodes, worker)].1.clone()
    }

    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId {
        let (outward, node) = (self.outward(hop), node_of(&self.shared.nodes, destination) as u32);
        // A destination outside the group never comes this way. It gets the nearest part, so as to cut no batch.
        let (_, next) = outward[outward.partition_point(|(part, _)| part.end <= node).min(outward.len() - 1)];
        let workers = &self.shared.nodes[next as usize].1;
        WorkerId(workers.start + (self.me.0 - self.shared.local_workers().start) % workers.len() as u32)
    }

    fn worthwhile_updates(&self) -> usize {
        host::scaled(WORTHWHILE_UPDATES) as usize
    }

    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool {
        let has_credit = self.mailbox().has_credit(stream, to);
        if !has_credit && let Some(link) = self.shared.link(to) {
            link.flush();
        }
        has_credit
    }

    fn send(&mut self, stream: Stream, to: WorkerId, frame: Frame) {
        self.mailbox().spend(stream, to, &frame);
        match self.shared.link(to) {
            Some(link) => link.add(stream, self.me, to, frame),
            None => self.shared.put_frame(stream, self.me, to, frame).expect("a worker sends only to its neighbours"),
        }
    }

    fn finish(&mut self, stream: Stream, stage_summary: Bytes, goes_on: bool) {
        self.mailbox().finish_sending(stream);
        let summaries = self.shared.note_ending(|endings, listener| {
            if goes_on {
                endings.engage(stream, self.me);
            }
            endings.finish(stream, self.me, stage_summary, listener)
        });
        if let Some(summaries) = summaries {
            let links = self.outward(stream.hop).iter().filter_map(|(_, to)| self.shared.links.get(&(*to as usize)));
            links.for_each(|link| link.end(stream, &summaries));
        }
    }

    fn receive(&mut self, stream: Stream) -> Received {
        let (received, refund) = self.mailbox().take(stream);
        if let Some(Refund { to, bytes }) = refund {
            match (self.shared.mailbox(to), self.shared.link(to)) {
                (Some(sender), _) => sender.put_credit(stream, self.me, bytes),
                (None, link) => {
                    let credit = message(&Head::Credit { stream, from: self.me, to, bytes }, Vec::new());
                    link.expect("a frame came by it").outbox.send(credit);
                }
            }
        }
        received
    }

    fn reopen(&mut self, tick: Time) {
        self.shared.reopen(tick);
    }

    fn last_reopened(&self) -> Time {
        Time(self.shared.last_reopened.load(Ordering::SeqCst))
    }
}
