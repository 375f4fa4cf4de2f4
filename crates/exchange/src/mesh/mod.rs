//! The links of one generation, which carry the workers' frames.
//!
//! Two nodes whose workers are neighbours share one connection, and workers of one node pass frames
//! in memory. What one worker sends another arrives in order and once, or the mesh reports a broken
//! link. It never mends one: a generation with a broken link is over.
//!
//! Links can't deadlock, because reading never waits for a worker. What a worker has not yet taken
//! is bounded by credit, which is kept apart for each stream and each pair of workers.

mod channel;
mod mailbox;
mod port;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{ArrangementId, Frame, Generation, Stream, Time, WorkerId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::channel::Channel;
use self::channel::ChannelState;
use self::mailbox::Mailbox;
pub use self::port::Port;
use crate::connection::{Connection, Hello, Purpose};
use crate::outbox::Outbox;
use crate::wire::{Message, Reader};
use crate::{Address, Error, Network, Shape};

const DIAL_ATTEMPTS: usize = 3;
const DIAL_PAUSE: Duration = Duration::from_millis(100);

/// A node of a generation. Workers are numbered through the members, in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub address: Address,
    pub machine: Arc<str>,
    pub workers: u32,
}

/// Dropping it closes all its links, and its ports then stay pending for ever.
pub struct Mesh(Arc<Shared>);

#[derive(Serialize, Deserialize)]
enum Head {
    Frame {
        stream: Stream,
        from: WorkerId,
        to: WorkerId,
        arrangement: ArrangementId,
        part: u8,
    },
    /// For all of `from`'s neighbours on the receiving node. Its one part is the stage summary.
    End {
        stream: Stream,
        from: WorkerId,
    },
    /// `from` has taken `bytes` of what `to` sent it.
    Credit {
        stream: Stream,
        from: WorkerId,
        to: WorkerId,
        bytes: usize,
    },
    /// For every worker. Each node passes it on to all its neighbours, the first time that it hears it.
    Reopen {
        from: WorkerId,
        tick: Time,
    },
}

struct Shared {
    network: Network,
    generation: Generation,
    /// Each member's address and workers.
    nodes: Vec<(Address, Range<u32>)>,
    me: usize,
    /// By member. Every neighbour has one from the start, which queues until it is connected.
    links: HashMap<usize, Outbox>,
    /// The neighbours that are yet to connect to this node.
    awaited: Mutex<BTreeSet<usize>>,
    /// By local worker.
    mailboxes: Vec<Mailbox>,
    /// The local workers to which a worker sends in a hop.
    listeners: HashMap<(u8, WorkerId), Vec<usize>>,
    /// How many local workers have finished each stream that some have not.
    finished: Mutex<HashMap<Stream, usize>>,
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
        for &node in shared.links.keys().filter(|&&node| node > shared.me) {
            shared.spawn(node, |shared| async move {
                match shared.dial(node, Purpose::Mesh(generation)).await {
                    Ok(connection) => shared.carry(node, connection).await,
                    Err(error) => error,
                }
            });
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
        assert_eq!(workers, shape.workers(), "a shape is for all the members' workers");
        let me = nodes.iter().position(|(address, _)| address == network.address()).expect("this node is a member");
        let (mut mailboxes, mut listeners, mut neighbours) = (Vec::new(), HashMap::new(), BTreeSet::new());
        for (local, worker) in nodes[me].1.clone().map(WorkerId).enumerate() {
            let mut senders = Vec::new();
            for hop in 0..shape.hops() {
                let inward = shape.inward(hop, worker);
                inward.iter().for_each(|&from| listeners.entry((hop, from)).or_insert_with(Vec::new).push(local));
                senders.push(inward.len());
                let outward = shape.outward(hop, worker).into_iter().map(|(_, to)| to);
                neighbours.extend(outward.chain(inward).map(|other| node_of(&nodes, other)));
            }
            let wake = wake.clone();
            mailboxes.push(Mailbox::new(senders, Box::new(move || wake(local))));
        }
        neighbours.remove(&me);
        Self {
            network: network.clone(),
            generation,
            nodes,
            me,
            links: neighbours.iter().map(|&node| (node, Outbox::new(network.counters()))).collect(),
            awaited: Mutex::new(neighbours.range(..me).copied().collect()),
            mailboxes,
            listeners,
            finished: Mutex::default(),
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
    fn link(&self, worker: WorkerId) -> Option<&Outbox> {
        self.links.get(&node_of(&self.nodes, worker))
    }

    /// Runs a link to `node` until the mesh closes, and reports if it ends sooner.
    fn spawn<F: Future<Output = Error> + Send + 'static>(
        self: &Arc<Self>,
        node: usize,
        run: impl FnOnce(Arc<Self>) -> F,
    ) {
        let (shared, run) = (self.clone(), run(self.clone()));
        self.network.runtime().spawn(async move {
            if let Some(error) = shared.closed.run_until_cancelled(run).await {
                tracing::debug!(generation = %shared.generation, %error, "a link of the mesh broke");
                shared.broken.send_modify(|first| _ = first.get_or_insert((shared.nodes[node].0.clone(), error)));
            }
        });
    }

    async fn dial(&self, node: usize, purpose: Purpose) -> Result<Connection, Error> {
        let address = &self.nodes[node].0;
        for _ in 1..DIAL_ATTEMPTS {
            match self.network.dial(address, purpose).await {
                Err(Error::Unreachable { refused: false, .. } | Error::Unresolved { .. }) => {
                    tokio::time::sleep(DIAL_PAUSE).await
                }
                settled => return settled,
            }
        }
        self.network.dial(address, purpose).await
    }

    /// Takes a connection that a peer made for this generation.
    fn welcome(self: &Arc<Self>, connection: Connection) {
        let Some(node) = self.nodes.iter().position(|(address, _)| *address == connection.peer.address) else { return };
        match connection.peer.purpose {
            Purpose::Channel(_) => self.spawn(node, |shared| channel::collect(shared, node, connection)),
            _ if self.awaited.lock().remove(&node) => {
                self.spawn(node, |shared| async move { shared.carry(node, connection).await });
            }
            _ => {}
        }
    }

    async fn carry(&self, node: usize, Connection { peer, reader, writer }: Connection) -> Error {
        self.until_failure(node, &peer, self.read(node, reader), self.links[&node].drive(writer)).await
    }

    async fn until_failure(
        &self,
        node: usize,
        peer: &Hello,
        reading: impl Future<Output = io::Error>,
        writing: impl Future<Output = io::Error>,
    ) -> Error {
        let address = &self.nodes[node].0;
        let both =
            async { Error::broken(address, tokio::select! { error = reading => error, error = writing => error }) };
        self.network.while_welcome(peer.clone(), both).await
    }

    async fn read(&self, node: usize, mut reader: Reader) -> io::Error {
        loop {
            let (head, parts) = match reader.next().await {
                Ok(message) => message,
                Err(error) => return error,
            };
            let (Head::Frame { from, .. }
            | Head::End { from, .. }
            | Head::Credit { from, .. }
            | Head::Reopen { from, .. }) = head;
            if node_of(&self.nodes, from) != node || self.deliver(head, parts).is_none() {
                return io::Error::other("the peer has another idea of the generation's members or streams");
            }
        }
    }

    /// Hands a message to the local workers that it is for. `None` if it makes no sense here.
    fn deliver(&self, head: Head, mut parts: Vec<Bytes>) -> Option<()> {
        match head {
            Head::Frame { stream, from, to, arrangement, part } => {
                let mut listeners = self.listeners.get(&(stream.hop, from))?.iter();
                let &local = listeners.find(|&&local| self.local_workers().start + local as u32 == to.0)?;
                self.mailboxes[local].put_frame(stream, from, Frame { arrangement, part, chunks: parts })?;
            }
            Head::End { stream, from } => {
                let stage_summary = parts.pop()?;
                for &local in self.listeners.get(&(stream.hop, from))? {
                    self.mailboxes[local].put_end(stream, from, stage_summary.clone())?;
                }
            }
            Head::Credit { stream, from, to, bytes } => self.mailbox(to)?.put_credit(stream, from, bytes),
            Head::Reopen { tick, .. } => self.reopen(tick),
        }
        Some(())
    }

    fn reopen(&self, tick: Time) {
        if self.last_reopened.fetch_max(tick.0, Ordering::SeqCst) < tick.0 {
            let head = Head::Reopen { from: WorkerId(self.local_workers().start), tick };
            for link in self.links.values() {
                link.push(Message::new(&head, Vec::new()));
                link.flush();
            }
            self.mailboxes.iter().for_each(Mailbox::wake);
        }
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
