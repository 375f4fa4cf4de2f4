//! One connection's standing: a stranger, known, or ousted.
//!
//! Only a stranger can be ousted. Its place is free at once, and its next read or write fails.

use std::io;
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Sleep;

use super::GREETING_TIME;

pub struct Guest {
    pub protocol: &'static str,
    pub client: SocketAddr,
    pub contact: node::Contact,
    /// Its socket, which is only ever looked at.
    socket: RawFd,
    standing: Mutex<Standing>,
    waker: AtomicWaker,
}

struct Standing {
    known: bool,
    /// `None` once it is ousted.
    place: Option<OwnedSemaphorePermit>,
}

impl Guest {
    pub(super) fn new(
        protocol: &'static str,
        client: SocketAddr,
        socket: RawFd,
        place: OwnedSemaphorePermit,
    ) -> Arc<Self> {
        let standing = Mutex::new(Standing { known: false, place: Some(place) });
        Arc::new(Self {
            protocol,
            client,
            contact: node::Contact::default(),
            socket,
            standing,
            waker: AtomicWaker::new(),
        })
    }

    pub fn is_stranger(&self) -> bool {
        !self.standing.lock().known
    }

    /// Whether the client has closed its end, for a task that is too busy to read. The socket must still be open.
    pub fn has_left(&self) -> bool {
        #[cfg(target_os = "linux")]
        const CLOSED: libc::c_short = libc::POLLRDHUP;
        #[cfg(not(target_os = "linux"))]
        const CLOSED: libc::c_short = libc::POLLHUP;
        let mut asked = libc::pollfd { fd: self.socket, events: CLOSED, revents: 0 };
        // SAFETY: it reads and writes only `asked`, and does not wait.
        unsafe { libc::poll(&raw mut asked, 1, 0) > 0 }
    }

    /// Says that someone has signed in on this connection.
    pub fn recognise(&self) {
        self.standing.lock().known = true;
        self.waker.wake();
    }

    pub(super) fn oust(&self) -> Option<OwnedSemaphorePermit> {
        let mut standing = self.standing.lock();
        let place = if standing.known { None } else { standing.place.take() };
        self.waker.wake();
        place
    }
}

/// A guest's stream, which stops reading from a stranger that has sent its allowance.
pub(super) struct Watched {
    stream: TcpStream,
    /// `None` once it is known.
    stranger: Option<Arc<Guest>>,
    allowance_bytes: usize,
    out_of_patience: Option<Pin<Box<Sleep>>>,
}

impl Watched {
    pub fn new(stream: TcpStream, guest: Arc<Guest>, allowance_bytes: usize) -> Self {
        Self { stream, stranger: Some(guest), allowance_bytes, out_of_patience: None }
    }

    /// Also has the task woken when the guest's standing changes.
    fn check(&mut self, context: &Context) -> io::Result<()> {
        let Some(guest) = &self.stranger else { return Ok(()) };
        guest.waker.register(context.waker());
        let standing = guest.standing.lock();
        let (known, ousted) = (standing.known, standing.place.is_none());
        drop(standing);
        if ousted {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "its place was needed before it signed in"));
        }
        self.stranger.take_if(|_| known);
        Ok(())
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.check(context)?;
        if self.stranger.is_some() && self.allowance_bytes == 0 {
            let patience = self.out_of_patience.get_or_insert_with(|| Box::pin(tokio::time::sleep(GREETING_TIME)));
            return patience.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.allowance_bytes = self.allowance_bytes.saturating_sub(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.check(context)?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
