//! Opens connections, and decides whom to talk to.
//!
//! No message passes until both ends have shown the same protocol and evaluator, a version that both can act as,
//! the same build or an upgrade between theirs, clusters that don't differ,
//! and, with TLS, a certificate that the other trusts. A node that has not yet
//! learned its cluster may talk to anyone, since that is how it learns it. The node that answers must
//! be the one that was dialled: otherwise it could vote, or keep a copy, under two names.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use repr::{Generation, PROTOCOL, Version, Versions};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::address::PEER_PORT_OFFSET;
use crate::names::Names;
use crate::outbox::Writer;
use crate::sockets::{self, EVERYWHERE, resolve};
use crate::wire::{Message, Reader};
use crate::{Address, Build, Error, Upgrade};

const MAX_HELLO_BYTES: usize = 4 << 10;
const PIPE_BYTES: usize = 256 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection whose packets go unanswered for this long is given up. TCP's own retries back off
/// so far that it would stay silent long after a partition had healed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
const KEEPALIVE_AFTER: Duration = Duration::from_secs(3);

/// Tells one cluster from another. It is drawn at random when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

impl ClusterId {
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl std::fmt::Display for ClusterId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// Mutual TLS for all links. `server` must demand a client certificate.
#[derive(Clone)]
pub struct Tls {
    pub server: Arc<rustls::ServerConfig>,
    pub client: Arc<rustls::ClientConfig>,
    /// The name that every node's certificate bears.
    pub name: ServerName<'static>,
}

/// What a connection is for. Each use has its own, so none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Requests,
    Mesh(Generation),
    Channel(Generation),
}

/// Each end's first message, after its protocol version.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub address: Address,
    pub cluster: Option<ClusterId>,
    pub purpose: Purpose,
    /// Those that it can act as, less any that its cluster has left behind.
    pub versions: Versions,
    pub evaluator: u64,
    pub build: Build,
    pub upgrade: Option<Upgrade>,
}

/// Why the peer, which is a node and is trusted, can't be in one cluster with this one.
#[derive(Debug, thiserror::Error)]
pub(crate) enum OtherBuild {
    #[error(
        "it speaks protocol {0} and this node speaks {PROTOCOL}; run the same release on both. To upgrade to \
         another protocol, restart all nodes together"
    )]
    Protocol(u32),
    #[error(
        "its build has other time zone or Unicode data, or other libraries, and may evaluate SQL differently; run the \
         same build on both. To upgrade to such a build, restart all nodes together"
    )]
    Evaluator,
    #[error("its build is too old: it has version {has}, and this node needs {needed}; install a newer release there")]
    Older { has: Version, needed: Version },
    #[error(
        "this node's build is too old: it has version {has}, and that node needs {needed}; install a newer release here"
    )]
    Newer { has: Version, needed: Version },
    #[error(
        "it runs build {theirs}, and this node build {ours}; run the same on both. To upgrade a node at a time, start \
         each node of the new build with --upgrade {named} or DELTRIE_UPGRADE={named}",
        named = Upgrade::between(*theirs, *ours)
    )]
    Unnamed { theirs: Build, ours: Build },
}

impl Hello {
    fn check_build(&self, peer: &Self) -> Result<(), OtherBuild> {
        if peer.versions.newest < self.versions.oldest {
            Err(OtherBuild::Older { has: peer.versions.newest, needed: self.versions.oldest })
        } else if self.versions.newest < peer.versions.oldest {
            Err(OtherBuild::Newer { has: self.versions.newest, needed: peer.versions.oldest })
        } else if peer.evaluator != self.evaluator {
            Err(OtherBuild::Evaluator)
        } else if peer.build != self.build
            && ![self.upgrade, peer.upgrade].contains(&Some(Upgrade::between(self.build, peer.build)))
        {
            Err(OtherBuild::Unnamed { theirs: peer.build, ours: self.build })
        } else {
            Ok(())
        }
    }
}

pub(crate) struct Connection {
    pub peer: Hello,
    pub reader: Reader,
    pub writer: Writer,
}

pub(crate) fn clusters_differ(ours: Option<ClusterId>, theirs: Option<ClusterId>) -> bool {
    ours.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs)
}

/// Where peers' connections arrive.
pub(crate) enum Listener {
    Tcp(TcpListener),
    Simulated(host::Arrivals),
}

/// A connection on which nothing has been said yet.
pub(crate) enum Stream {
    Tcp(TcpStream),
    Simulated(Box<dyn host::Socket>),
}

impl Listener {
    pub(crate) async fn accept(&mut self) -> io::Result<Stream> {
        match self {
            Self::Tcp(listener) => Ok(Stream::Tcp(listener.accept().await?.0)),
            Self::Simulated(arrivals) => {
                Ok(Stream::Simulated(arrivals.recv().await.ok_or(io::ErrorKind::NotConnected)?))
            }
        }
    }
}

/// Listens for peers, and returns the node's name, which differs from `address` only if that has port 0.
pub(crate) async fn listen(address: &Address, on_every_interface: bool) -> Result<(Listener, Address), Error> {
    if let Some(simulator) = host::simulator() {
        return Ok((Listener::Simulated(simulator.listen()), address.clone()));
    }
    let host = if on_every_interface { EVERYWHERE } else { address.host() };
    let port = if address.port() == 0 { 0 } else { address.peer_port() };
    let bound = async {
        let listener = sockets::listen(host, port).await?;
        let port = listener.local_addr()?.port();
        Ok((Listener::Tcp(listener), Address::new(address.host(), port - PEER_PORT_OFFSET)))
    };
    bound.await.map_err(|error: io::Error| match error.kind() {
        io::ErrorKind::AddrInUse => Error::PortInUse { host: host.to_owned(), port },
        _ => Error::Listen { host: host.to_owned(), port, reason: error.to_string() },
    })
}

pub(crate) async fn dial(peer: &Address, hello: &Hello, tls: Option<&Tls>, names: &Names) -> Result<Connection, Error> {
    let found = match peer.host().parse() {
        _ if host::simulator().is_some() => Vec::new(),
        Ok(ip) => vec![SocketAddr::new(ip, peer.peer_port())],
        Err(_) => {
            let name = peer.clone();
            names.find(peer, async move { resolve(name.host(), name.peer_port()).await }).await?
        }
    };
    let open = async {
        if let Some(simulator) = host::simulator() {
            return greet(split(timeout(CONNECT_TIMEOUT, simulator.connect(peer.host())).await??), hello).await;
        }
        let stream = sockets::connect(&found, CONNECT_TIMEOUT).await?;
        tune(&stream)?;
        let halves = match tls {
            None => split_tcp(stream),
            Some(tls) => split(TlsConnector::from(tls.client.clone()).connect(tls.name.clone(), stream).await?),
        };
        greet(halves, hello).await
    };
    let opened = timeout(HANDSHAKE_TIMEOUT, open).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    let connection = opened.map_err(|error| match (error.kind(), peer.clone(), error.to_string()) {
        (io::ErrorKind::InvalidData, peer, reason) => Error::Rejected { peer, reason },
        (kind, peer, reason) => Error::Unreachable { peer, refused: kind == io::ErrorKind::ConnectionRefused, reason },
    })?;
    if clusters_differ(hello.cluster, connection.peer.cluster) {
        return Err(Error::OtherCluster { peer: peer.clone() });
    }
    if connection.peer.address != *peer {
        return Err(Error::OtherNode { peer: peer.clone(), answered: connection.peer.address });
    }
    Ok(connection)
}

/// The caller must still check the peer's cluster.
pub(crate) async fn accept(stream: Stream, hello: &Hello, tls: Option<&Tls>) -> io::Result<Connection> {
    let open = async {
        let stream = match stream {
            Stream::Tcp(stream) => stream,
            Stream::Simulated(socket) => return greet(split(socket), hello).await,
        };
        tune(&stream)?;
        let Some(tls) = tls else { return greet(split_tcp(stream), hello).await };
        let stream = TlsAcceptor::from(tls.server.clone()).accept(stream).await?;
        if stream.get_ref().1.peer_certificates().is_none() {
            return Err(rejected("it showed no certificate"));
        }
        greet(split(stream), hello).await
    };
    timeout(HANDSHAKE_TIMEOUT, open).await?
}

/// The two ends of a node's connection to itself, in memory.
pub(crate) fn pipe(hello: &Hello) -> [Connection; 2] {
    <[_; 2]>::from(tokio::io::duplex(PIPE_BYTES)).map(|end| {
        let (reader, writer) = split(end);
        Connection { peer: hello.clone(), reader, writer }
    })
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
    let interval = (SILENCE_TIMEOUT - KEEPALIVE_AFTER) / 3;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER).with_interval(interval).with_retries(3))
}

fn split_tcp(stream: TcpStream) -> (Reader, Writer) {
    let (reader, writer) = stream.into_split();
    (Reader::new(reader), Box::pin(writer))
}

fn split(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> (Reader, Writer) {
    let (reader, writer) = tokio::io::split(stream);
    (Reader::new(reader), Box::pin(writer))
}

fn rejected(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}

/// Both ends speak first and apply the same checks, so each can say why it hung up.
async fn greet((mut reader, mut writer): (Reader, Writer), hello: &Hello) -> io::Result<Connection> {
    let greeting = [Message::new(&PROTOCOL, Vec::new()).head, Message::new(hello, Vec::new()).head];
    writer.write_all(&greeting.concat()).await?;
    writer.flush().await?;
    let (version, _) = reader.next_within::<u32>(MAX_HELLO_BYTES).await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => rejected(format!("{error}; are both Deltrie nodes, with the same credentials?")),
        _ => error,
    })?;
    if version != PROTOCOL {
        return Err(io::Error::new(io::ErrorKind::InvalidData, OtherBuild::Protocol(version)));
    }
    let (peer, _) = reader.next_within::<Hello>(MAX_HELLO_BYTES).await?;
    hello.check_build(&peer).map_err(|other| io::Error::new(io::ErrorKind::InvalidData, other))?;
    Ok(Connection { peer, reader, writer })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        let framed = Message::new(&PROTOCOL, vec![b"part"[..].into()]).head;
        samples::Samples::default()
            .bytes("a frame with the version and one part", &framed)
            .of::<Hello>("hello")
            .assert_unchanged("hello");
    }
}
