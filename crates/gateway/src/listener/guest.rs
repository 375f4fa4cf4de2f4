//! One connection's standing: a stranger, known, or ousted.
//!
//! Only a stranger can be ousted, or a user who is gone. Its place is free at once, and its next read or write fails.

use std::io;
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use session::access::{Caller, Client};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, Sleep};

use super::GREETING_TIME;
use super::gate::Gate;

/// How many calls a stranger may start at once. More are read once one of them has signed in.
const MAX_STRANGER_CALLS: usize = 16;

pub struct Guest {
    pub protocol: &'static str,
    pub client: SocketAddr,
    pub contact: node::Contact,
    pub gate: Arc<Gate>,
    pub(super) arrived: Instant,
    /// Its socket, which is only ever looked at.
    socket: RawFd,
    standing: Mutex<Standing>,
    is_terminated: AtomicBool,
    waker: AtomicWaker,
}

struct Standing {
    /// Who signed in last. `None` for a stranger.
    caller: Option<Caller>,
    /// `None` once it is ousted.
    place: Option<OwnedSemaphorePermit>,
    /// `None` once it is known, or ousted.
    place_among_strangers: Option<OwnedSemaphorePermit>,
    calls: usize,
    was_turned_down: bool,
}

impl Guest {
    pub(super) fn new(
        protocol: &'static str,
        client: SocketAddr,
        socket: RawFd,
        place: OwnedSemaphorePermit,
        place_among_strangers: OwnedSemaphorePermit,
    ) -> Arc<Self> {
        let standing = Mutex::new(Standing {
            caller: None,
            place: Some(place),
            place_among_strangers: Some(place_among_strangers),
            calls: 0,
            was_turned_down: false,
        });
        Arc::new(Self {
            protocol,
            client,
            contact: node::Contact::default(),
            gate: Arc::default(),
            arrived: Instant::now(),
            socket,
            standing,
            is_terminated: AtomicBool::new(false),
            waker: AtomicWaker::new(),
        })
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

    /// Nothing more is read from it, and only what needs no wait is written.
    pub fn terminate(&self) {
        self.is_terminated.store(true, Relaxed);
        self.waker.wake();
    }

    pub fn is_terminated(&self) -> bool {
        self.is_terminated.load(Relaxed)
    }

    pub fn check_not_terminated(&self) -> io::Result<()> {
        if self.is_terminated() {
            Err(io::Error::new(io::ErrorKind::ConnectionAborted, "it was terminated"))
        } else {
            Ok(())
        }
    }

    /// For a protocol in which a few bytes start a call, and many calls run at once.
    pub fn count_calls(&self, calls: usize) {
        self.standing.lock().calls += calls;
    }

    /// Waits while a stranger has started all the calls that it may, and fails if it has been turned down as well.
    pub(super) fn poll_may_call(&self, context: &Context) -> Poll<io::Result<()>> {
        self.waker.register(context.waker());
        let standing = self.standing.lock();
        if standing.caller.is_some() || standing.calls <= MAX_STRANGER_CALLS {
            Poll::Ready(Ok(()))
        } else if standing.was_turned_down || standing.place.is_none() {
            Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionAborted, "too many calls before signing in")))
        } else {
            Poll::Pending
        }
    }

    /// Takes the place of a stranger.
    pub(super) fn oust(&self) -> Option<OwnedSemaphorePermit> {
        self.oust_if(|caller| caller.is_none())
    }

    pub(super) fn oust_if(&self, is_unwanted: impl Fn(Option<&Caller>) -> bool) -> Option<OwnedSemaphorePermit> {
        let mut standing = self.standing.lock();
        if !is_unwanted(standing.caller.as_ref()) {
            return None;
        }
        standing.place_among_strangers = None;
        self.waker.wake();
        standing.place.take()
    }
}

impl Client for Guest {
    fn protocol(&self) -> &'static str {
        self.protocol
    }

    fn address(&self) -> SocketAddr {
        self.client
    }

    fn is_stranger(&self) -> bool {
        self.standing.lock().caller.is_none()
    }

    fn is_known_as(&self, caller: &Caller) -> bool {
        self.standing.lock().caller.as_ref() == Some(caller)
    }

    fn recognise(&self, caller: &Caller) {
        let mut standing = self.standing.lock();
        standing.place_among_strangers = None;
        if standing.caller.replace(caller.clone()).is_none() {
            self.waker.wake();
        }
    }

    fn turn_down(&self) {
        self.standing.lock().was_turned_down = true;
        self.waker.wake();
    }
}

/// A guest's stream, which stops reading from a stranger that has sent its allowance.
pub(super) struct Watched {
    stream: TcpStream,
    /// Given back just after the stream is closed.
    _file: OwnedSemaphorePermit,
    guest: Arc<Guest>,
    allowance_bytes: usize,
    time_limit: TimeLimit,
}

impl Watched {
    pub fn new(stream: TcpStream, file: OwnedSemaphorePermit, guest: Arc<Guest>, allowance_bytes: usize) -> Self {
        Self { stream, _file: file, guest, allowance_bytes, time_limit: TimeLimit::default() }
    }

    /// Fails if the guest is ousted. Also has the task woken when its standing changes.
    fn check(&self, context: &Context) -> io::Result<()> {
        self.guest.waker.register(context.waker());
        match self.guest.standing.lock().place {
            Some(_) => Ok(()),
            None => Err(io::Error::new(io::ErrorKind::ConnectionAborted, "its place was needed")),
        }
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.guest.gate.close();
    }
}

/// How long a stranger that is no longer read from is kept, in case what it has sent signs it in.
#[derive(Default)]
pub(super) struct TimeLimit(Option<Pin<Box<Sleep>>>);

impl TimeLimit {
    pub fn poll_end(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let sleep = self.0.get_or_insert_with(|| Box::pin(tokio::time::sleep(GREETING_TIME)));
        sleep.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.check(context)?;
        self.guest.check_not_terminated()?;
        if self.allowance_bytes == 0 && self.guest.is_stranger() {
            return self.time_limit.poll_end(context);
        }
        let before = buffer.filled().len();
        let Self { stream, guest, .. } = &mut *self;
        ready!(guest.gate.poll_read(stream, context, buffer))?;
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
        let written = match slices {
            // It is the cheaper system call.
            [only] => Pin::new(&mut self.stream).poll_write(context, only),
            _ => Pin::new(&mut self.stream).poll_write_vectored(context, slices),
        };
        if written.is_pending() {
            self.guest.check_not_terminated()?;
        }
        written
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
