//! Accepts a bounded number of connections on one port, with or without TLS.
//!
//! A client is a stranger until it has signed in. Strangers can't keep others out: when the port is full, the oldest of
//! them gives its place to the newcomer. One that is slow to shake hands delays no other.
//!
//! On a node with credentials, strangers together hold a bounded share of its memory, and a full port closes the
//! connections of users who are gone.

mod gate;
mod guest;

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
pub use gate::{Passage, within_bursts};
pub use guest::Guest;
use guest::{TimeLimit, Watched};
use node::Node;
use session::access::Client;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

/// How long a client has to start TLS and, on the Postgres port, to prove who it is.
pub const GREETING_TIME: Duration = Duration::from_secs(20);
/// So many of a port's sockets may have lost their places and not yet be closed.
pub const CLOSING_SOCKETS: usize = 32;
/// A port takes one stranger for this much of the node's memory. One may hold a sixteenth of it, in buffers.
const MEMORY_BYTES_PER_STRANGER: u64 = 2 << 20;
const MIN_STRANGERS: usize = 64;
/// While a port has places left, a stranger is given this long before it makes way for another. So a crowd of clients
/// that reconnect at once waits in the backlog, where it would otherwise oust itself.
const STRANGER_GRACE: Duration = Duration::from_secs(1);
/// The least time between two searches for users who are gone, each of which looks at every connection.
const SWEEP_SPACING: Duration = Duration::from_millis(100);
/// A stranger's calls are read in pieces this small, so that only a few start between two counts.
const STRANGER_READ_BYTES: usize = 128;

pub struct Listener {
    protocol: &'static str,
    listener: TcpListener,
    places: Arc<Semaphore>,
    open_files: Arc<Semaphore>,
    connections: usize,
    /// The port is full for clients when only so many places are left.
    spare: usize,
    places_for_strangers: Arc<Semaphore>,
    /// `None` without credentials, where every client is known as soon as it speaks.
    node: Option<Node>,
    /// Some have since left.
    guests: Vec<Weak<Guest>>,
    next_sweep: Instant,
    /// Oldest first. Some have since signed in, or left.
    strangers: VecDeque<Weak<Guest>>,
    stranger_bytes: usize,
}

trait Io: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Io for T {}

/// A client's connection, which holds one of its port's places.
pub struct Socket {
    io: Box<dyn Io>,
    pub guest: Arc<Guest>,
    /// Is shown every byte that is read.
    observer: Option<Observer>,
    time_limit: TimeLimit,
}

type Observer = Box<dyn FnMut(&[u8]) + Send + Sync>;

impl Listener {
    pub async fn bind(
        protocol: &'static str,
        host: &str,
        port: u16,
        connections: usize,
        spare: usize,
    ) -> io::Result<Self> {
        let listener = node::sockets::listen(host, port).await.map_err(|error| {
            let advice = match error.kind() {
                io::ErrorKind::AddrInUse => "Stop what uses it, or choose another --port",
                _ => "Check --host and --port",
            };
            let at = node::Address::new(host, port);
            io::Error::new(error.kind(), format!("cannot listen for {protocol} on {at}: {error}. {advice}"))
        })?;
        Ok(Self {
            protocol,
            listener,
            places: Arc::new(Semaphore::new(connections + spare)),
            open_files: Arc::new(Semaphore::new(connections + spare + CLOSING_SOCKETS)),
            connections: connections + spare,
            spare,
            places_for_strangers: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
            node: None,
            guests: Vec::new(),
            next_sweep: Instant::now(),
            strangers: VecDeque::new(),
            stranger_bytes: usize::MAX,
        })
    }

    /// For a node whose clients must sign in.
    pub fn guard(&mut self, node: &Node) {
        let strangers = (node.memory().limit_bytes() / MEMORY_BYTES_PER_STRANGER) as usize;
        if strangers < self.connections {
            self.places_for_strangers = Arc::new(Semaphore::new(strangers.max(MIN_STRANGERS)));
        }
        self.node = Some(node.clone());
    }

    pub fn is_loopback(&self) -> bool {
        self.listener.local_addr().is_ok_and(|local| local.ip().is_loopback())
    }

    /// For a protocol that would otherwise buffer whatever a client sends before it has signed in.
    pub fn reading_from_strangers(self, stranger_bytes: usize) -> Self {
        Self { stranger_bytes, ..self }
    }

    /// A connection is closed at once if all places belong to clients that have signed in.
    pub async fn accept(&mut self) -> Socket {
        loop {
            let file = self.open_files.clone().acquire_owned().await.expect("the semaphore is never closed");
            match self.listener.accept().await {
                Ok((stream, client)) => match self.place() {
                    Some(place) => {
                        let among_strangers = self.place_among_strangers().await;
                        // A socket for both families gives IPv4 addresses in the form of IPv6.
                        let client = (client.ip().to_canonical(), client.port()).into();
                        let guest = Guest::new(self.protocol, client, stream.as_raw_fd(), place, among_strangers);
                        self.guests.push(Arc::downgrade(&guest));
                        self.strangers.push_back(Arc::downgrade(&guest));
                        let io = Box::new(Watched::new(tuned(stream), file, guest.clone(), self.stranger_bytes));
                        return Socket::new(io, guest);
                    }
                    None => tracing::debug!(protocol = self.protocol, %client, "too many connections"),
                },
                Err(error) => {
                    tracing::warn!(protocol = self.protocol, %error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    fn place(&mut self) -> Option<OwnedSemaphorePermit> {
        if self.strangers.len() > 2 * self.connections {
            self.strangers.retain(|guest| guest.upgrade().is_some_and(|guest| guest.is_stranger()));
        }
        if self.guests.len() > 2 * self.connections {
            self.guests.retain(|guest| guest.strong_count() > 0);
        }
        if self.places.available_permits() <= self.spare && self.next_sweep <= Instant::now() {
            self.oust_users_who_are_gone();
            self.next_sweep = Instant::now() + SWEEP_SPACING;
        }
        let mut oldest_first = std::iter::from_fn(|| self.strangers.pop_front());
        self.places.clone().try_acquire_owned().ok().or_else(|| oldest_first.find_map(|guest| guest.upgrade()?.oust()))
    }

    fn oust_users_who_are_gone(&self) {
        let Some(catalog) = self.node.as_ref().map(Node::known_catalog) else { return };
        for guest in self.guests.iter().filter_map(Weak::upgrade) {
            guest.oust_if(|caller| caller.is_some_and(|caller| caller.is_gone_from(&catalog)));
        }
    }

    async fn place_among_strangers(&mut self) -> OwnedSemaphorePermit {
        loop {
            let oldest = self.strangers.front().and_then(Weak::upgrade).filter(|guest| guest.is_stranger());
            // Not kept during the wait, or it would keep its places after it had left.
            let due = oldest.map_or_else(Instant::now, |guest| guest.arrived + STRANGER_GRACE);
            if let Ok(place) = tokio::time::timeout_at(due, self.places_for_strangers.clone().acquire_owned()).await {
                return place.expect("the semaphore is never closed");
            }
            while let Some(guest) = self.strangers.pop_front() {
                let Some(stranger) = guest.upgrade().filter(|guest| guest.is_stranger()) else { continue };
                if stranger.arrived + STRANGER_GRACE <= Instant::now() {
                    stranger.oust();
                } else {
                    self.strangers.push_front(guest);
                }
                break;
            }
        }
    }

    /// For protocols that start with TLS if they use it.
    pub fn sockets(self, tls: Option<TlsAcceptor>) -> BoxStream<'static, Socket> {
        let accepted = stream::unfold(self, async |mut listener| Some((listener.accept().await, listener)));
        let handshakes = accepted.map(move |socket| socket.shake_hands(tls.clone()));
        handshakes.buffer_unordered(usize::MAX).filter_map(std::future::ready).boxed()
    }
}

/// Answers go out at once, and a client whose machine has vanished gives its place back.
fn tuned(stream: TcpStream) -> TcpStream {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(10));
    if let Err(error) = stream.set_nodelay(true).and_then(|()| SockRef::from(&stream).set_tcp_keepalive(&probes)) {
        tracing::debug!(%error, "cannot tune a connection");
    }
    stream
}

impl Socket {
    fn new(io: Box<dyn Io>, guest: Arc<Guest>) -> Self {
        Self { io, guest, observer: None, time_limit: TimeLimit::default() }
    }

    pub async fn encrypt(self, tls: &TlsAcceptor) -> io::Result<Self> {
        Ok(Self { io: Box::new(tls.accept(self.io).await?), ..self })
    }

    /// For protocols that start with TLS if they use it. A client that fails at that, or is too slow, is dropped.
    pub async fn shake_hands(self, tls: Option<TlsAcceptor>) -> Option<Self> {
        let Some(tls) = tls else { return Some(self) };
        tokio::time::timeout(GREETING_TIME, self.encrypt(&tls)).await.ok()?.ok()
    }

    /// A connection within the process, on behalf of a client that has a place on another port.
    pub fn within(pipe: DuplexStream, guest: Arc<Guest>) -> Self {
        Self::new(Box::new(pipe), guest)
    }

    /// `observer` is to count the calls that a stranger starts. See [`Guest::count_calls`].
    pub fn observed_by(self, observer: Observer) -> Self {
        Self { observer: Some(observer), ..self }
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        if self.observer.is_some() && self.guest.is_stranger() {
            if self.guest.poll_may_call(context)?.is_pending() {
                return self.time_limit.poll_end(context);
            }
            let mut piece = [0; STRANGER_READ_BYTES];
            let mut piece = ReadBuf::new(&mut piece[..STRANGER_READ_BYTES.min(buffer.remaining())]);
            ready!(Pin::new(&mut self.io).poll_read(context, &mut piece))?;
            buffer.put_slice(piece.filled());
        } else {
            ready!(Pin::new(&mut self.io).poll_read(context, buffer))?;
        }
        if let Some(observer) = &mut self.observer {
            observer(&buffer.filled()[before..]);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

impl tonic::transport::server::Connected for Socket {
    type ConnectInfo = Arc<Guest>;

    fn connect_info(&self) -> Arc<Guest> {
        self.guest.clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn the_oldest_stranger_makes_way_when_there_is_memory_for_no_more_but_only_after_its_grace() {
        let mut listener = Listener::bind("test", "127.0.0.1", 0, 100, 0).await.unwrap();
        listener.places_for_strangers = Arc::new(Semaphore::new(2));
        let address = listener.listener.local_addr().unwrap();
        let (mut clients, mut sockets) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            clients.push(TcpStream::connect(address).await.unwrap());
            sockets.push(listener.accept().await);
        }
        assert!(sockets[2].guest.arrived >= sockets[0].guest.arrived + STRANGER_GRACE);
        drop(clients);
        assert_eq!(sockets[0].read(&mut [0]).await.unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
        assert_eq!(sockets[1].read(&mut [0]).await.unwrap(), 0);
    }
}
