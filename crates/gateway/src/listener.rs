//! Accepts a bounded number of connections on one port, with or without TLS.
//!
//! A client is a stranger until it has signed in. Strangers can't keep others out: when the port is full, the oldest of
//! them gives its place to the newcomer. One that is slow to shake hands delays no other.

mod guest;

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
pub use guest::Guest;
use guest::Watched;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::TlsAcceptor;

/// How long a client has to start TLS and, on the Postgres port, to prove who it is.
pub const GREETING_TIME: Duration = Duration::from_secs(20);
/// Enough for every subscriber of a lost node to reconnect at once.
const BACKLOG: u32 = 4096;

pub struct Listener {
    protocol: &'static str,
    listener: TcpListener,
    places: Arc<Semaphore>,
    connections: usize,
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
}

type Observer = Box<dyn FnMut(&[u8]) + Send + Sync>;

impl Listener {
    pub async fn bind(protocol: &'static str, host: &str, port: u16, connections: usize) -> io::Result<Self> {
        let listener = listen(host, port).await.map_err(|error| {
            let advice = match error.kind() {
                io::ErrorKind::AddrInUse => "Stop what uses it, or choose another --port",
                _ => "Check --host and --port",
            };
            io::Error::new(error.kind(), format!("cannot listen for {protocol} on {host}:{port}: {error}. {advice}"))
        })?;
        let places = Arc::new(Semaphore::new(connections));
        Ok(Self { protocol, listener, places, connections, strangers: VecDeque::new(), stranger_bytes: usize::MAX })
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
            match self.listener.accept().await {
                Ok((stream, client)) => match self.place() {
                    Some(place) => {
                        let guest = Guest::new(self.protocol, client, stream.as_raw_fd(), place);
                        self.strangers.push_back(Arc::downgrade(&guest));
                        let io = Box::new(Watched::new(tuned(stream), guest.clone(), self.stranger_bytes));
                        return Socket { io, guest, observer: None };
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
        let mut oldest_first = std::iter::from_fn(|| self.strangers.pop_front());
        self.places.clone().try_acquire_owned().ok().or_else(|| oldest_first.find_map(|guest| guest.upgrade()?.oust()))
    }

    /// For protocols that start with TLS if they use it.
    pub fn sockets(self, tls: Option<TlsAcceptor>) -> BoxStream<'static, Socket> {
        let accepted = stream::unfold(self, async |mut listener| Some((listener.accept().await, listener)));
        let Some(tls) = tls else { return accepted.boxed() };
        let handshakes = accepted.map(move |socket| {
            let tls = tls.clone();
            async move { tokio::time::timeout(GREETING_TIME, socket.encrypt(&tls)).await.ok()?.ok() }
        });
        handshakes.buffer_unordered(usize::MAX).filter_map(std::future::ready).boxed()
    }
}

async fn listen(host: &str, port: u16) -> io::Result<TcpListener> {
    let mut addresses = tokio::net::lookup_host((host.trim_matches(['[', ']']), port)).await?;
    let address = addresses.next().ok_or_else(|| io::Error::other("the host has no address"))?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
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
    pub async fn encrypt(self, tls: &TlsAcceptor) -> io::Result<Self> {
        Ok(Self { io: Box::new(tls.accept(self.io).await?), ..self })
    }

    /// A connection within the process, on behalf of a client that has a place on another port.
    pub fn within(pipe: DuplexStream, guest: Arc<Guest>) -> Self {
        Self { io: Box::new(pipe), guest, observer: None }
    }

    pub fn observed_by(self, observer: Observer) -> Self {
        Self { observer: Some(observer), ..self }
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        std::task::ready!(Pin::new(&mut self.io).poll_read(context, buffer))?;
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
