//! Connections that behave as TCP's do.
//!
//! Bytes arrive in order, after a delay. A cut holds them up, in one direction, until it is mended or the connection has
//! been silent for too long. A process that dies closes its connections and its port. A machine that loses power says
//! nothing, and resets what it is sent once it is back. Buffers have no bound, so a writer never waits.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use crate::context::{self, NodeId, chance, ms, up_to};
use crate::libc_hooks::now;

/// As the nodes set it on real sockets.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// Linux's least wait before it sends again. Real waits grow, so these are drawn from up to four times as much.
const RETRANSMISSION: Duration = ms(200);
const CONNECT_RETRY: Duration = Duration::from_secs(1);
/// How often [`Network::keep_alive`] is to be called.
pub const KEEP_ALIVE_PERIOD: Duration = ms(500);

/// The two ends of a connection differ in the lowest bit.
type EndId = usize;

#[derive(Default)]
pub struct Network {
    /// Links that carry nothing from the first node to the second.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub powered_off: BTreeSet<NodeId>,
    pub max_delay: Duration,
    /// The chance that a packet is lost, and comes only when it is sent again.
    pub loss: f64,
    /// Nodes that have something new to read.
    pub woken: BTreeSet<NodeId>,
    ports: BTreeMap<NodeId, mpsc::UnboundedSender<Box<dyn host::Socket>>>,
    ends: Vec<End>,
    /// The ends that have packets on their way, by when the first is due.
    due: BTreeSet<(Duration, EndId)>,
}

#[derive(Default)]
struct End {
    node: NodeId,
    /// With the time at which each may arrive.
    sent: VecDeque<(Duration, Packet)>,
    received: VecDeque<u8>,
    reader: Option<Waker>,
    has_peer_finished: bool,
    failure: Option<ErrorKind>,
    is_dropped: bool,
    silent_since: Option<Duration>,
}

enum Packet {
    Data(Vec<u8>),
    Finish,
    Reset,
}

thread_local! {
    static NETWORK: RefCell<Network> = RefCell::default();
}

pub fn with<T>(access: impl FnOnce(&mut Network) -> T) -> T {
    NETWORK.with_borrow_mut(access)
}

pub fn listen(node: NodeId) -> host::Arrivals {
    let (port, arrivals) = mpsc::unbounded_channel();
    with(|network| network.ports.insert(node, port));
    arrivals
}

pub async fn connect(from: NodeId, to: NodeId) -> io::Result<Box<dyn host::Socket>> {
    tokio::time::sleep(with(|network| network.delay() + network.delay())).await;
    while !(context::is_alive() && with(|network| network.is_open(from, to) && network.is_open(to, from))) {
        tokio::time::sleep(CONNECT_RETRY).await;
    }
    let port = with(|network| network.ports.get(&to).filter(|port| !port.is_closed()).cloned());
    let port = port.ok_or(ErrorKind::ConnectionRefused)?;
    let near = with(|network| {
        network.woken.insert(to);
        network.ends.extend([from, to].map(|node| End { node, ..End::default() }));
        network.ends.len() - 2
    });
    _ = port.send(Box::new(Socket(near ^ 1)));
    Ok(Box::new(Socket(near)))
}

impl Network {
    pub fn next_arrival(&self) -> Option<Duration> {
        self.due.first().map(|(time, _)| *time)
    }

    /// Delivers the packet that is due first, or has it sent again.
    pub fn deliver_next(&mut self) {
        let (_, from) = self.due.pop_first().expect("a packet is due");
        let to = from ^ 1;
        if self.ends[from].sent.is_empty() {
            return;
        }
        if !self.is_open(self.ends[from].node, self.ends[to].node) || chance(self.loss) {
            self.due.insert((now() + RETRANSMISSION + up_to(3 * RETRANSMISSION), from));
            return;
        }
        let (_, packet) = self.ends[from].sent.pop_front().expect("it is not empty");
        self.due.extend(self.ends[from].sent.front().map(|(time, _)| (*time, from)));
        let end = &mut self.ends[to];
        match packet {
            Packet::Data(_) if end.is_dropped || end.failure.is_some() => return self.send(to, Packet::Reset),
            Packet::Data(bytes) => end.received.extend(bytes),
            Packet::Finish => end.has_peer_finished = true,
            Packet::Reset => return self.fail(to, ErrorKind::ConnectionReset),
        }
        self.wake(to);
    }

    /// Ends the connections that have been silent for too long, and those that the other end has forgotten.
    pub fn keep_alive(&mut self) {
        for id in 0..self.ends.len() {
            let [end, peer] = [id, id ^ 1].map(|id| &self.ends[id]);
            if end.failure.is_some() || (end.is_dropped && end.sent.is_empty()) {
                continue;
            }
            if !self.is_open(end.node, peer.node) || !self.is_open(peer.node, end.node) {
                if now() >= *self.ends[id].silent_since.get_or_insert(now()) + SILENCE_TIMEOUT {
                    self.fail(id, ErrorKind::TimedOut);
                }
            } else if peer.failure.is_some() && chance(0.2) {
                self.fail(id, ErrorKind::ConnectionReset);
            } else {
                self.ends[id].silent_since = None;
            }
        }
    }

    /// Breaks a share of a node's connections, as a firewall may.
    pub fn reset(&mut self, node: NodeId, share: f64) {
        for id in self.ends_of(node) {
            if self.ends[id].failure.is_none() && !self.ends[id].is_dropped && chance(share) {
                self.fail(id, ErrorKind::ConnectionReset);
                self.send(id, Packet::Reset);
            }
        }
    }

    pub fn power_off(&mut self, node: NodeId) {
        self.powered_off.insert(node);
        self.ends_of(node).into_iter().for_each(|id| self.fail(id, ErrorKind::NotConnected));
    }

    fn ends_of(&self, node: NodeId) -> Vec<EndId> {
        (0..self.ends.len()).filter(|id| self.ends[*id].node == node).collect()
    }

    fn is_open(&self, from: NodeId, to: NodeId) -> bool {
        !self.cuts.contains(&(from, to)) && !self.powered_off.contains(&from) && !self.powered_off.contains(&to)
    }

    fn delay(&self) -> Duration {
        self.max_delay / 10 + up_to(self.max_delay / 10 * 9)
    }

    fn send(&mut self, from: EndId, packet: Packet) {
        let time = now() + self.delay();
        if self.ends[from].sent.is_empty() {
            self.due.insert((time, from));
        }
        self.ends[from].sent.push_back((time, packet));
    }

    fn fail(&mut self, id: EndId, why: ErrorKind) {
        self.ends[id].failure.get_or_insert(why);
        self.ends[id].sent.clear();
        self.wake(id);
    }

    fn wake(&mut self, id: EndId) {
        if let Some(reader) = self.ends[id].reader.take() {
            reader.wake();
            self.woken.insert(self.ends[id].node);
        }
    }

    fn finish(&mut self, id: EndId) {
        if self.ends[id].failure.is_none() {
            self.send(id, Packet::Finish);
        }
    }
}

struct Socket(EndId);

impl Drop for Socket {
    fn drop(&mut self) {
        // A process that has died may turn out to have lost power, and then nobody hears of this.
        with(|network| {
            network.ends[self.0].is_dropped = true;
            network.ends[self.0].reader = None;
            network.finish(self.0);
        });
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        with(|network| {
            let end = &mut network.ends[self.0];
            let (bytes, _) = end.received.as_slices();
            let length = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..length]);
            end.received.drain(..length);
            match end.failure {
                _ if length > 0 || end.has_peer_finished => Poll::Ready(Ok(())),
                Some(failure) => Poll::Ready(Err(failure.into())),
                None => {
                    end.reader = Some(task.waker().clone());
                    Poll::Pending
                }
            }
        })
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, _: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<usize>> {
        if !context::is_alive() {
            return Poll::Pending;
        }
        let mut bytes = Vec::new();
        pieces.iter().for_each(|piece| bytes.extend_from_slice(piece));
        let length = bytes.len();
        context::digest((self.0, &bytes));
        with(|network| match network.ends[self.0].failure {
            Some(failure) => Poll::Ready(Err(failure.into())),
            None => {
                network.send(self.0, Packet::Data(bytes));
                Poll::Ready(Ok(length))
            }
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        with(|network| network.finish(self.0));
        Poll::Ready(Ok(()))
    }
}
