//! Leaves the bytes of a connection that only streams batches with the kernel, and reads them in one burst before each beat's tick.
//!
//! While the gate is *shut*, the socket's low-water mark is high, so nothing wakes a thread but a large backlog or the
//! connection's end. It is shut only while every call on the connection is a producer that does not wait for its answers,
//! and sends steadily. So only one call is ever delayed, by about a beat: the first that begins after it was shut.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;
use node::Burst;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

/// A gate that had to open stays so for this long, in which its producers' real timing is seen.
const PAUSE: Duration = Duration::from_secs(2);

type SignUp = Box<dyn Fn(Box<dyn FnOnce(Burst) + Send>) + Send>;

#[derive(Default)]
pub struct Gate {
    state: Mutex<State>,
    /// The connection's task.
    reader: AtomicWaker,
}

#[derive(Default)]
struct State {
    /// What has a burst begin, and the most that may gather. `None` until a producer has streamed.
    terms: Option<(SignUp, usize)>,
    producers: usize,
    streaming: usize,
    has_other_calls: bool,
    is_shut: bool,
    is_signed_up: bool,
    /// From its start until the socket is empty.
    burst: Option<Burst>,
    /// What has been read since it was shut, or the last burst ended.
    read_bytes: usize,
    paused_until: Option<Instant>,
}

impl State {
    fn may_be_shut(&self) -> bool {
        self.streaming > 0 && self.streaming == self.producers && !self.has_other_calls
    }

    fn max_bytes(&self) -> usize {
        self.terms.as_ref().map_or(0, |(_, max_bytes)| *max_bytes)
    }

    fn pause(&mut self, stream: &TcpStream) {
        self.paused_until = Some(Instant::now() + PAUSE);
        // A socket that refuses this has failed, as its next read will say.
        _ = kernel::set_low_water(stream, 1);
        (self.is_shut, self.burst) = (false, None);
    }
}

impl Gate {
    /// Notes a call that is not a producer's. One that comes before any producer and does not last need not count.
    pub fn note_other_call(&self, may_last: bool) {
        let mut state = self.state.lock();
        state.has_other_calls |= may_last || state.producers > 0;
        if state.is_shut {
            self.reader.wake();
        }
    }

    pub(super) fn poll_read(
        self: &Arc<Self>,
        stream: &mut TcpStream,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut state = self.state.lock();
        if state.is_shut {
            self.reader.register(context.waker());
            let is_too_slow = state.burst.as_ref().is_some_and(Burst::is_over);
            if !state.may_be_shut() || state.read_bytes >= state.max_bytes() || is_too_slow {
                state.pause(stream);
            }
        }
        if state.burst.is_some() {
            // A producer that has fallen silent may be waiting for its answers.
            let has_stopped = || kernel::silence(stream).is_none_or(|silence| silence >= node::PRODUCER_STOP);
            match kernel::read_now(stream, buffer) {
                Ok(bytes) => {
                    state.read_bytes += bytes;
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
                Err(_) if has_stopped() => state.pause(stream),
                Err(_) => (state.burst, state.read_bytes) = (None, 0),
            }
        }
        let before = buffer.filled().len();
        let outcome = Pin::new(&mut *stream).poll_read(context, buffer);
        state.read_bytes = state.read_bytes.saturating_add(buffer.filled().len() - before);
        if outcome.is_pending() && !state.is_shut && state.may_be_shut() {
            let has_paused = state.paused_until.is_none_or(|until| until <= Instant::now());
            state.is_shut = has_paused && kernel::set_low_water(stream, state.max_bytes()).is_ok();
            state.read_bytes = 0;
            self.reader.register(context.waker());
        }
        if state.is_shut && !std::mem::replace(&mut state.is_signed_up, true) {
            let (gate, (sign_up, _)) = (Arc::downgrade(self), state.terms.as_ref().expect("a producer has streamed"));
            sign_up(Box::new(move |burst| _ = gate.upgrade().map(|gate| gate.begin(burst))));
        }
        outcome
    }

    fn begin(&self, burst: Burst) {
        let mut state = self.state.lock();
        state.is_signed_up = false;
        state.burst = state.is_shut.then_some(burst);
        self.reader.wake();
    }

    /// Its socket is closed, so no tick need wait for it.
    pub(super) fn close(&self) {
        let mut state = self.state.lock();
        (state.is_shut, state.burst) = (false, None);
    }
}

/// One producer's stream on a connection.
pub struct Passage {
    pub gate: Arc<Gate>,
    is_streaming: bool,
}

impl Passage {
    /// `sign_up` is as [`node::Node::before_next_beat`]. A stream must be able to send `max_bytes` without being read.
    pub fn new(
        gate: &Arc<Gate>,
        max_bytes: usize,
        sign_up: impl Fn(Box<dyn FnOnce(Burst) + Send>) + Send + 'static,
    ) -> Self {
        let mut state = gate.state.lock();
        state.terms.get_or_insert_with(|| (Box::new(sign_up), max_bytes));
        // This one has been delayed, and others may follow.
        state.has_other_calls |= state.is_shut;
        state.producers += 1;
        gate.reader.wake();
        Self { gate: gate.clone(), is_streaming: false }
    }

    /// Whether what has just been read may have waited at the gate.
    pub fn may_have_waited(&self) -> bool {
        self.gate.state.lock().is_shut
    }

    pub fn set_streaming(&mut self, is_streaming: bool) {
        if std::mem::replace(&mut self.is_streaming, is_streaming) != is_streaming {
            let mut state = self.gate.state.lock();
            state.streaming = if is_streaming { state.streaming + 1 } else { state.streaming - 1 };
            self.gate.reader.wake();
        }
    }
}

impl Drop for Passage {
    fn drop(&mut self) {
        self.set_streaming(false);
        self.gate.state.lock().producers -= 1;
    }
}

/// Runs `work`, which takes a stream's messages from the connection. Whenever a burst wakes it, the burst lasts until it waits again.
pub async fn within_bursts<T>(gate: Arc<Gate>, work: impl Future<Output = T>) -> T {
    let follower = Following(Arc::new(Follower { gate, task: AtomicWaker::new(), burst: Mutex::new(Some(None)) }));
    let (waker, mut work) = (Waker::from(follower.0.clone()), pin!(work));
    std::future::poll_fn(|context| {
        follower.0.task.register(context.waker());
        let _burst = follower.0.burst.lock().replace(None);
        work.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

struct Follower {
    gate: Arc<Gate>,
    task: AtomicWaker,
    /// `None` once the work has ended, after which something may still wake it.
    burst: Mutex<Option<Option<Burst>>>,
}

impl Wake for Follower {
    fn wake(self: Arc<Self>) {
        let current = self.gate.state.lock().burst.clone();
        self.burst.lock().iter_mut().for_each(|burst| *burst = current.clone().or(burst.take()));
        self.task.wake();
    }
}

struct Following(Arc<Follower>);

impl Drop for Following {
    fn drop(&mut self) {
        *self.0.burst.lock() = None;
    }
}

mod kernel {
    use super::*;

    /// Reads what there is, though the socket is not said to be ready.
    pub fn read_now(stream: &TcpStream, buffer: &mut ReadBuf) -> io::Result<usize> {
        // SAFETY: the kernel only writes to those bytes.
        let bytes = SockRef::from(stream).recv(unsafe { buffer.unfilled_mut() })?;
        // SAFETY: it has written so many.
        unsafe { buffer.assume_init(bytes) };
        buffer.advance(bytes);
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    pub fn set_low_water(stream: &TcpStream, bytes: usize) -> io::Result<()> {
        let (socket, bytes) = (std::os::fd::AsRawFd::as_raw_fd(stream), bytes as libc::c_int);
        let length = size_of_val(&bytes) as libc::socklen_t;
        // SAFETY: it reads only `bytes`.
        let outcome =
            unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, (&raw const bytes).cast(), length) };
        if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// For how long no bytes have arrived.
    #[cfg(target_os = "linux")]
    pub fn silence(stream: &TcpStream) -> Option<Duration> {
        let socket = std::os::fd::AsRawFd::as_raw_fd(stream);
        // SAFETY: it is all integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info) as libc::socklen_t;
        // SAFETY: it writes at most `length` bytes of `info`.
        let outcome = unsafe {
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length)
        };
        (outcome == 0).then(|| Duration::from_millis(info.tcpi_last_data_recv.into()))
    }

    /// Elsewhere a read gives nothing below the mark, so no gate is ever shut.
    #[cfg(not(target_os = "linux"))]
    pub fn set_low_water(_: &TcpStream, _: usize) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn silence(_: &TcpStream) -> Option<Duration> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::sync::mpsc;

    use super::*;

    const MAX_BYTES: usize = 10_000;

    /// A streaming producer's connection, whose gate is shut.
    struct Connection {
        client: TcpStream,
        server: TcpStream,
        passage: Passage,
        calls: mpsc::UnboundedReceiver<Box<dyn FnOnce(Burst) + Send>>,
    }

    impl Connection {
        async fn new() -> Self {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            client.set_nodelay(true).unwrap();
            let (sign_up, calls) = mpsc::unbounded_channel();
            let mut passage = Passage::new(&Arc::default(), MAX_BYTES, move |call| _ = sign_up.send(call));
            passage.set_streaming(true);
            let mut connection = Self { client, server: listener.accept().await.unwrap().0, passage, calls };
            assert!(connection.read().now_or_never().is_none() && connection.is_shut());
            connection
        }

        fn is_shut(&self) -> bool {
            self.passage.may_have_waited()
        }

        async fn read(&mut self) -> usize {
            let mut bytes = [0; 2 * MAX_BYTES];
            let (gate, mut buffer) = (&self.passage.gate, ReadBuf::new(&mut bytes));
            std::future::poll_fn(|context| gate.poll_read(&mut self.server, context, &mut buffer)).await.unwrap();
            buffer.filled().len()
        }

        /// Sends a few bytes, which arrive and are not read.
        async fn send_unread(&mut self) {
            self.client.write_all(b"abc").await.unwrap();
            while SockRef::from(&self.server).peek(&mut [std::mem::MaybeUninit::uninit()]).is_err() {
                tokio::task::yield_now().await;
            }
            assert!(tokio::time::timeout(Duration::from_millis(10), self.read()).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_burst_reads_what_has_gathered_and_lasts_until_its_producer_has_taken_that_in() {
        let mut connection = Connection::new().await;
        let (frames, mut unread) = mpsc::unbounded_channel();
        let gate = connection.passage.gate.clone();
        let mut producer = pin!(within_bursts(gate, async { while unread.recv().await.is_some() {} }));
        assert!((&mut producer).now_or_never().is_none());
        connection.send_unread().await;

        let (burst, end) = Burst::begin();
        let mut end = pin!(end);
        connection.calls.try_recv().unwrap()(burst);
        assert_eq!(connection.read().now_or_never(), Some(3));
        frames.send(()).unwrap();
        assert!(connection.read().now_or_never().is_none() && (&mut end).now_or_never().is_none());
        assert!((&mut producer).now_or_never().is_none() && end.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_gate_opens_for_a_read_for_a_producer_that_waits_and_for_one_that_is_new() {
        for case in 0..3 {
            let mut connection = Connection::new().await;
            connection.send_unread().await;
            let gate = connection.passage.gate.clone();
            let _other = (case == 0).then(|| Passage::new(&gate, MAX_BYTES, drop));
            connection.passage.set_streaming(case != 1);
            (case == 2).then(|| gate.note_other_call(false));
            assert_eq!((connection.read().await, connection.is_shut()), (3, false));
        }
    }

    #[tokio::test]
    async fn a_gate_opens_once_its_producer_has_fallen_silent() {
        let mut connection = Connection::new().await;
        connection.send_unread().await;
        tokio::time::sleep(node::PRODUCER_STOP + Duration::from_millis(20)).await;
        let (burst, _end) = Burst::begin();
        connection.calls.try_recv().unwrap()(burst);
        assert_eq!(connection.read().await, 3);
        assert!(connection.read().now_or_never().is_none() && !connection.is_shut());
    }

    #[tokio::test]
    async fn a_large_backlog_and_the_connections_end_need_no_beat() {
        let mut connection = Connection::new().await;
        connection.client.write_all(&[0; MAX_BYTES]).await.unwrap();
        assert_eq!(connection.read().await, MAX_BYTES);
        assert!(connection.read().now_or_never().is_none() && !connection.is_shut());

        let mut connection = Connection::new().await;
        connection.client.shutdown().await.unwrap();
        assert_eq!(connection.read().await, 0);
    }
}
