//! Turns hosts into sockets, in one way for all of a node's ports.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;

/// The host that stands for every interface, by IPv4 and, if the machine has it, IPv6.
pub const EVERYWHERE: &str = "::";
/// Enough for every subscriber of a lost node to reconnect at once.
const BACKLOG: u32 = 4096;

pub async fn listen(host: &str, port: u16) -> io::Result<TcpListener> {
    match listen_at(resolve(host, port).await?[0]) {
        Err(error) if host == EVERYWHERE && error.kind() != io::ErrorKind::AddrInUse => {
            listen_at((Ipv4Addr::UNSPECIFIED, port).into())
        }
        outcome => outcome,
    }
}

fn listen_at(local: SocketAddr) -> io::Result<TcpListener> {
    let socket = if local.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if local.is_ipv6() {
        // The default is a setting of the machine's.
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(local)?;
    socket.listen(BACKLOG)
}

/// At least one socket address, IPv4 first.
pub(crate) async fn resolve(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    let mut found: Vec<_> = lookup_host((host, port)).await?.collect();
    found.sort_by_key(SocketAddr::is_ipv6);
    if found.is_empty() { Err(io::Error::other("the host's name has no address")) } else { Ok(found) }
}

/// Each address gets its own time, so that a silent one does not hide the next. The error is the first one's, since a
/// node listens there.
pub(crate) async fn connect(addresses: &[SocketAddr], limit: Duration) -> io::Result<TcpStream> {
    let mut failure = None;
    for address in addresses {
        match timeout(limit, TcpStream::connect(address)).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    Err(failure.unwrap_or_else(|| io::ErrorKind::AddrNotAvailable.into()))
}
