//! The links of one generation, which carry the workers' frames.
//!
//! Two nodes that are neighbours share one connection, and workers of one node pass frames
//! in memory. What one worker sends another arrives in order and once, or the mesh reports a broken
//! link. It never mends one: a generation with a broken link is over. Those that work are kept for the next (`link`).
//!
//! Links can't deadlock, because reading never waits for a worker. What a worker has not yet taken
//! is bounded by credit, which is kept apart for each stream and each pair of workers.

mod channel;
mod link;
mod mailbox;
mod packet;
mod port;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{Endings, Frame, Generation, Listener, Received, Stream, Time, WorkerId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::channel::Channel;
use self::channel::ChannelState;
pub(crate) use self::link::Dialled;
use self::link::{End, Kind, message};
use self::mailbox::Mailbox;
use self::packet::{FrameHead, Packer};
pub use self::port::Port;
use crate::connection::Connection;
use crate::outbox::Outbox;
use crate::{Address, Error, Network, Shape};

/// A node of a generation. Workers are numbered through the members, in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub address: Address,
    pub machine: Arc<str>,
    pub workers: u32,
}

/// Dropping it ends all its links, and its ports then stay pending for ever.
pub struct Mesh(Arc<Shared>);

#[derive(Serialize, Deserialize)]
enum Head {
    /// Its parts are the frames' chunks. If it `ends` the stream, the sending node's stage summaries follow them.
    Packet { stream: Stream, frames: Vec<FrameHead>, ends: bool },
    /// `from` has taken `bytes` of what `to` sent it.
    Credit { stream: Stream, from: WorkerId, to: WorkerId, bytes: usize },
    /// For every worker. Each node passes it on to all its neighbours, the first time that it hears it.
    Reopen { tick: Time },
}

struct Shared {
    network: Network,
    generation: Generation,
    /// Each member's address and workers.
    nodes: Vec<(Address, Range<u32>)>,
    me: usize,
    /// By member. Every neighbour has one from the start, which queues until it is connected.
    links: HashMap<usize, Packer>,
    /// The neighbours that are yet to connect to this node.
    awaited: Mutex<BTreeSet<usize>>,
    /// By local worker.
    mailboxes: Vec<Mailbox>,
    /// The other nodes that send to this one, by hop. There are none in the first and the last.
    senders: Vec<Vec<usize>>,
    endings: Mutex<Endings>,
    /// The time of the latest tick that some worker is known to have reopened.
    last_reopened: AtomicU64,
    channel: ChannelState,
    broken: watch::Sender<Option<(Address, Error)>>,
    closed: CancellationToken,
}

impl Mesh {
    /// Joins `generation`, which must be later than any before, and returns a port for each local
    /// worker. `members` must be the same on every node, and include this one. `wake` is called with
    /// a local worker's number, on any thread, when its port has news; it must not block.
    pub fn start(
        network: &Network,
        generation: Generation,
        members: &[Member],
        wake: impl Fn(usize) + Send + Sync + 'static,
    ) -> (Self, Vec<Port>) {
        Self::start_in(&Shape::choose(members), network, generation, members, wake)
    }

    /// As [`Mesh::start`], in a given shape.
    pub fn start_in(
        shape: &Shape,
        network: &Network,
        generation: Generation,
        members: &[Member],
        wake: impl Fn(usize) + Send + Sync + 'static,
    ) -> (Self, Vec<Port>) {
        let shared = Arc::new(Shared::new(shape, network, generation, members, Arc::new(wake)));
        let mut kept = network.dialled().take();
        for &node in shared.links.keys().filter(|&&node| node > shared.me) {
            let kept = kept.remove(&(members[node].address.clone(), Kind::Frames));
            shared.open(node, Kind::Frames, kept, Frames(shared.clone(), node));
        }
        for ((address, _), kept) in kept.into_iter().filter(|((_, kind), _)| *kind == Kind::Channel) {
            if let Some(node) = shared.node_at(&address) {
                shared.channel_to(node, Some(kept));
            }
        }
        let host = Arc::downgrade(&shared);
        let host = move |connection| {
            if let Some(shared) = host.upgrade() {
                shared.welcome(connection);
            }
        };
        network.pending_connections().enter(generation, Box::new(host));
        let ports = shared.local_workers().map(|worker| Port::new(shared.clone(), shape, WorkerId(worker))).collect();
        (Self(shared), ports)
    }

    pub fn channel(&self) -> Channel {
        Channel(self.0.clone())
    }

    /// Waits for a link to break, and gives the first that did. A peer that moves on to a later
    /// generation breaks its links too.
    pub fn broken(&self) -> impl Future<Output = (Address, Error)> + Send + use<> {
        let mut broken = self.0.broken.subscribe();
        async move {
            let first = broken.wait_for(Option::is_some).await.ok().and_then(|first| first.clone());
            match first {
                Some(first) => first,
                None => std::future::pending().await,
            }
        }
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.0.closed.cancel();
    }
}

impl Shared {
    fn new(
        shape: &Shape,
        network: &Network,
        generation: Generation,
        members: &[Member],
        wake: Arc<dyn Fn(usize) + Send + Sync>,
    ) -> Self {
        let mut workers = 0;
        let numbered = members.iter().map(|member| {
            workers += member.workers;
            (member.address.clone(), workers - member.workers..workers)
        });
        let nodes: Vec<_> = numbered.collect();
        assert_eq!(nodes.len(), shape.nodes() as usize, "a shape is for all the members");
        let me = nodes.iter().position(|(address, _)| address == network.address()).expect("this node is a member");
        let (mut senders, mut neighbours) = (vec![Vec::new()], BTreeSet::new());
        for hop in (0..shape.hops()).filter(|_| nodes.len() > 1) {
            let inward = Vec::from_iter(shape.inward(hop, me as u32).into_iter().map(|from| from as usize));
            neighbours.extend(shape.outward(hop, me as u32).into_iter().map(|(_, to)| to as usize));
            neighbours.extend(&inward);
            senders.push(inward);
        }
        neighbours.remove(&me);
        let endings = Mutex::new(Endings::new(nodes[me].1.clone(), senders[1..].iter().map(Vec::len)));
        senders.push(Vec::new());
        let mailbox = |local| {
            let wake = wake.clone();
            Mailbox::new(Box::new(move || wake(local)))
        };
        let mailboxes = (0..nodes[me].1.len()).map(mailbox).collect();
        Self {
            network: network.clone(),
            generation,
            nodes,
            me,
            links: neighbours.iter().map(|&node| (node, Packer::new(network.counters()))).collect(),
            awaited: Mutex::new(neighbours.range(..me).copied().collect()),
            mailboxes,
            senders,
            endings,
            last_reopened: AtomicU64::new(Time::MIN.0),
            channel: ChannelState::new(),
            broken: watch::Sender::new(None),
            closed: CancellationToken::new(),
        }
    }

    fn local_workers(&self) -> Range<u32> {
        self.nodes[self.me].1.clone()
    }

    /// `None` unless the worker is on this node.
    fn mailbox(&self, worker: WorkerId) -> Option<&Mailbox> {
        self.mailboxes.get(worker.0.checked_sub(self.local_workers().start)? as usize)
    }

    /// `None` unless the worker is on a neighbouring node.
    fn link(&self, worker: WorkerId) -> Option<&Packer> {
        self.links.get(&node_of(&self.nodes, worker))
    }

    /// Takes a connection that a peer made for this generation.
    fn welcome(self: &Arc<Self>, connection: Connection) {
        let Some(node) = self.node_at(&connection.peer.address) else { return };
        match Kind::of(connection.peer.purpose) {
            Kind::Channel => self.accept(node, connection, channel::Receiver::new(self, node)),
            Kind::Frames if self.awaited.lock().remove(&node) => {
                self.accept(node, connection, Frames(self.clone(), node))
            }
            Kind::Frames => {}
        }
    }

    fn node_at(&self, address: &Address) -> Option<usize> {
        self.nodes.iter().position(|(member, _)| member == address)
    }

    /// Takes a message from another node. `None` if it makes no sense here.
    fn deliver(&self, node: usize, head: Head, parts: Vec<Bytes>) -> Option<()> {
        let is_there = |worker: WorkerId| self.nodes[node].1.contains(&worker.0);
        match head {
            Head::Packet { stream, frames, ends } => {
                let is_sender = self.senders.get(usize::from(stream.hop))?.contains(&node);
                (is_sender && !self.endings.lock().has_ended(stream, node)).then_some(())?;
                let mut parts = parts.into_iter();
                for head in frames {
                    is_there(head.from).then_some(())?;
                    self.put_frame(stream, head.from, head.to, head.unpack(&mut parts)?)?;
                }
                if ends {
                    self.note_ending(|endings, listener| endings.hear(stream, node, parts.as_slice(), listener));
                }
            }
            Head::Credit { stream, from, to, bytes } => {
                self.mailbox(to).filter(|_| is_there(from))?.put_credit(stream, from, bytes)
            }
            Head::Reopen { tick } => self.reopen(tick),
        }
        Some(())
    }

    /// `None` unless `to` is on this node.
    fn put_frame(&self, stream: Stream, from: WorkerId, to: WorkerId, frame: Frame) -> Option<()> {
        let mailbox = self.mailbox(to)?;
        if !frame.is_final {
            self.endings.lock().engage(stream, to);
        }
        mailbox.put_frame(stream, from, frame);
        Some(())
    }

    /// Workers are told under the lock, so that no stage summary comes after the end, and are woken once it is free.
    fn note_ending<T>(&self, note: impl FnOnce(&mut Endings, &mut LocalWorkers) -> T) -> T {
        let mut workers = LocalWorkers { shared: self, to_wake: Vec::new() };
        let outcome = note(&mut self.endings.lock(), &mut workers);
        workers.to_wake.into_iter().for_each(Mailbox::wake);
        outcome
    }

    fn reopen(&self, tick: Time) {
        if self.last_reopened.fetch_max(tick.0, Ordering::SeqCst) < tick.0 {
            self.links.values().for_each(|link| link.outbox.send(message(&Head::Reopen { tick }, Vec::new())));
            self.mailboxes.iter().for_each(Mailbox::wake);
        }
    }
}

struct LocalWorkers<'a> {
    shared: &'a Shared,
    to_wake: Vec<&'a Mailbox>,
}

impl Listener for LocalWorkers<'_> {
    fn tell(&mut self, worker: WorkerId, stream: Stream, news: Received) {
        self.shared.mailbox(worker).expect("endings are of local workers").put_news(stream, news);
    }

    fn wake(&mut self, worker: WorkerId) {
        self.to_wake.extend(self.shared.mailbox(worker));
    }
}

/// This node's end of the link that carries frames to and from another.
struct Frames(Arc<Shared>, usize);

impl End for Frames {
    type Head = Head;

    fn outbox(&self) -> &Outbox {
        &self.0.links[&self.1].outbox
    }

    async fn receive(&self, head: Head, parts: Vec<Bytes>) -> io::Result<()> {
        if self.0.deliver(self.1, head, parts).is_none() {
            return Err(io::Error::other("the peer has another idea of the generation's members or streams"));
        }
        Ok(())
    }
}

fn node_of(nodes: &[(Address, Range<u32>)], worker: WorkerId) -> usize {
    nodes.partition_point(|(_, workers)| workers.end <= worker.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Head>("head").assert_unchanged("mesh");
    }
}
