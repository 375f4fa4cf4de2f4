//! The sending half of a connection, shared by any number of threads.
//!
//! Messages leave in the order in which they were pushed, and all that are queued leave in one
//! vectored write. The thread that flushes does the writing, so an ordinary send wakes nobody. Only
//! what the socket won't take at once is left to the task in [`Outbox::drive`]. Nothing here blocks,
//! so each user bounds what it queues: by credits, or by looking at [`Outbox::queued_bytes`].

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker, ready};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use crate::wire::Message;

const MAX_SLICES: usize = 512;

pub(crate) type Writer = Pin<Box<dyn AsyncWrite + Send>>;

/// Totals over all of a node's links.
#[derive(Default)]
pub(crate) struct Counters {
    pub frames: AtomicU64,
    pub frame_bytes: AtomicU64,
    pub messages: AtomicU64,
    pub bytes: AtomicU64,
    pub writes: AtomicU64,
    pub dials: AtomicU64,
    pub received_answer_bytes: AtomicU64,
}

pub(crate) struct Outbox {
    queue: Mutex<Vec<Bytes>>,
    /// Whether it has its last message. Changed only while the queue is locked.
    has_ended: AtomicBool,
    /// Locked apart from the queue, so that pushing never waits for a write.
    socket: Mutex<Option<Socket>>,
    queued_bytes: AtomicUsize,
    writable: Arc<Writable>,
    drained: Notify,
    pub counters: Arc<Counters>,
}

struct Socket {
    writer: Writer,
    unwritten: VecDeque<Bytes>,
    failure: Option<io::Error>,
}

#[derive(Default)]
struct Writable(Notify);

impl Wake for Writable {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Outbox {
    /// An outbox that queues until [`Outbox::drive`] gives it a socket.
    pub fn new(counters: Arc<Counters>) -> Self {
        Self {
            queue: Mutex::default(),
            has_ended: AtomicBool::new(false),
            socket: Mutex::default(),
            queued_bytes: AtomicUsize::new(0),
            writable: Arc::default(),
            drained: Notify::new(),
            counters,
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes.load(Ordering::Acquire)
    }

    /// Waits until fewer than `bytes` are queued.
    pub async fn drained_below(&self, bytes: usize) {
        loop {
            let drained = self.drained.notified();
            if self.queued_bytes() < bytes {
                return;
            }
            drained.await;
        }
    }

    /// Queues a message for the next flush.
    pub fn push(&self, message: Message) {
        self.push_all([message]);
    }

    /// Queues messages with no others between them.
    pub fn push_all(&self, messages: impl IntoIterator<Item = Message>) {
        self.push_unless_ended(messages, false);
    }

    /// Queues a last message, unless there has been one. Any that are pushed later are dropped.
    pub fn end_with(&self, message: Message) {
        self.push_unless_ended([message], true);
        self.writable.0.notify_one();
    }

    fn push_unless_ended(&self, messages: impl IntoIterator<Item = Message>, ends: bool) {
        let mut queue = self.queue.lock();
        if self.has_ended.fetch_or(ends, Ordering::AcqRel) {
            return;
        }
        for message in messages {
            self.counters.messages.fetch_add(1, Ordering::Relaxed);
            self.queued_bytes.fetch_add(message.size_bytes(), Ordering::AcqRel);
            queue.push(message.head.into());
            queue.extend(message.parts.into_iter().filter(|part| !part.is_empty()));
        }
    }

    pub fn send(&self, message: Message) {
        self.push(message);
        self.flush();
    }

    /// Writes as much as the socket takes now, and leaves the rest to the driver.
    pub fn flush(&self) {
        // Whoever holds the socket looks at the queue again after letting go, so nothing is stranded.
        while !self.queue.lock().is_empty() {
            let Some(mut guard) = self.socket.try_lock() else { return };
            let Some(socket) = guard.as_mut().filter(|socket| socket.failure.is_none()) else { return };
            match self.write(socket) {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => {
                    socket.failure = Some(error);
                    return self.writable.0.notify_one();
                }
                Poll::Pending => return,
            }
        }
    }

    /// Keeps writing until the connection fails. The socket is closed when this ends or is dropped.
    pub async fn drive(&self, writer: Writer) -> io::Error {
        self.drive_to_end(writer).await.err().unwrap_or_else(|| io::Error::other("all has been sent"))
    }

    /// The same, but it gives the socket back once the message of [`Outbox::end_with`] has been written.
    pub async fn drive_to_end(&self, writer: Writer) -> io::Result<Writer> {
        struct Close<'a>(&'a Outbox);
        impl Drop for Close<'_> {
            fn drop(&mut self) {
                self.0.socket.lock().take();
            }
        }
        let _close = Close(self);
        *self.socket.lock() = Some(Socket { writer, unwritten: VecDeque::new(), failure: None });
        loop {
            {
                let mut guard = self.socket.lock();
                let socket = guard.as_mut().expect("only its driver takes the socket");
                socket.failure.take().map_or(Ok(()), Err)?;
                let has_ended = self.has_ended.load(Ordering::Acquire);
                if self.write(socket)?.is_ready() && has_ended {
                    return Ok(guard.take().expect("it has just been written to").writer);
                }
            }
            self.flush();
            self.writable.0.notified().await;
        }
    }

    fn write(&self, socket: &mut Socket) -> Poll<io::Result<()>> {
        let waker = Waker::from(self.writable.clone());
        let mut context = Context::from_waker(&waker);
        socket.unwritten.extend(self.queue.lock().drain(..));
        while !socket.unwritten.is_empty() {
            let slices: Vec<_> = socket.unwritten.iter().take(MAX_SLICES).map(|piece| IoSlice::new(piece)).collect();
            let written = ready!(socket.writer.as_mut().poll_write_vectored(&mut context, &slices))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            discard(&mut socket.unwritten, written);
            self.counters.writes.fetch_add(1, Ordering::Relaxed);
            self.counters.bytes.fetch_add(written as u64, Ordering::Relaxed);
            self.queued_bytes.fetch_sub(written, Ordering::AcqRel);
            self.drained.notify_waiters();
        }
        socket.writer.as_mut().poll_flush(&mut context)
    }
}

fn discard(pieces: &mut VecDeque<Bytes>, mut bytes: usize) {
    while let Some(piece) = pieces.front_mut() {
        if piece.len() > bytes {
            return piece.advance(bytes);
        }
        bytes -= piece.len();
        pieces.pop_front();
    }
}
