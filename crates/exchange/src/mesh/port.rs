//! One worker's way into the mesh.
//!
//! Packets are costly, so a link is written only when it has a good amount queued, when a sender is
//! out of credit, or when the node's last worker finishes a stream. A small stage thus costs one
//! write a link, however many workers and views there are. Holding frames back can't deadlock: to
//! finish a stream, a worker needs only credit and the streams before it, and those were written.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use repr::{Exchange, Frame, Received, Stream, Time, WorkerId};

use super::link::message;
use super::mailbox::{Mailbox, Refund};
use super::{Head, Shared, node_of};
use crate::Shape;
use crate::outbox::{Counters, Outbox};

const WRITE_BYTES: usize = 256 << 10;

/// A worker's [`Exchange`] for one generation.
pub struct Port {
    shared: Arc<Shared>,
    counters: Arc<Counters>,
    me: WorkerId,
    hops: Vec<Hop>,
}

struct Hop {
    outward: Vec<(Range<u32>, WorkerId)>,
    /// The other nodes that those workers are on.
    nodes: BTreeSet<usize>,
}

impl Port {
    pub(super) fn new(shared: Arc<Shared>, shape: &Shape, me: WorkerId) -> Self {
        let hops = (0..shape.hops()).map(|hop| {
            let outward = shape.outward(hop, me);
            let nodes = outward.iter().map(|&(_, to)| node_of(&shared.nodes, to)).filter(|&node| node != shared.me);
            Hop { nodes: nodes.collect(), outward }
        });
        Self { hops: hops.collect(), counters: shared.network.counters(), shared, me }
    }

    fn mailbox(&self) -> &Mailbox {
        self.shared.mailbox(self.me).expect("a port is for a local worker")
    }

    /// Queues a message for a worker on another node and returns its link, or delivers it to one on this.
    fn pass(&self, to: WorkerId, head: Head, parts: Vec<Bytes>) -> Option<&Outbox> {
        let link = self.shared.link(to);
        match link {
            Some(link) => link.push(message(&head, parts)),
            None => self.shared.deliver(head, parts).expect("a worker sends only to its neighbours"),
        }
        link
    }

    /// Counts this worker out of `stream`, and says whether it was the node's last.
    fn is_last_to_finish(&self, stream: Stream) -> bool {
        let mut finished = self.shared.finished.lock();
        let count = finished.entry(stream).or_default();
        *count += 1;
        *count == self.shared.mailboxes.len() && finished.remove(&stream).is_some()
    }
}

impl Exchange for Port {
    fn hops(&self) -> u8 {
        self.hops.len() as u8
    }

    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId {
        let outward = &self.hops[usize::from(hop)].outward;
        // A destination outside the group never comes this way. It gets the nearest part, so as to cut no batch.
        outward[outward.partition_point(|(part, _)| part.end <= destination.0).min(outward.len() - 1)].1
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
        let bytes = frame.size_bytes() as u64;
        let Frame { arrangement, part, chunks } = frame;
        if let Some(link) = self.pass(to, Head::Frame { stream, from: self.me, to, arrangement, part }, chunks) {
            self.counters.frames.fetch_add(1, Ordering::Relaxed);
            self.counters.frame_bytes.fetch_add(bytes, Ordering::Relaxed);
            if link.queued_bytes() >= WRITE_BYTES {
                link.flush();
            }
        }
    }

    fn finish(&mut self, stream: Stream, stage_summary: Bytes) {
        self.mailbox().finish_sending(stream);
        let end = || Head::End { stream, from: self.me };
        for node in &self.hops[usize::from(stream.hop)].nodes {
            self.shared.links[node].push(message(&end(), vec![stage_summary.clone()]));
        }
        // There need be no neighbour on this node.
        let _ = self.shared.deliver(end(), vec![stage_summary]);
        if self.is_last_to_finish(stream) {
            self.shared.links.values().for_each(Outbox::flush);
        }
    }

    fn receive(&mut self, stream: Stream) -> Received {
        let (received, refund) = self.mailbox().take(stream);
        if let Some(Refund { to, bytes }) = refund
            && let Some(link) = self.pass(to, Head::Credit { stream, from: self.me, to, bytes }, Vec::new())
        {
            link.flush();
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
