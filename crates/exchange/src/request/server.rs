//! The serving end of a link.
//!
//! Handlers are started in the order in which requests arrive. A call's handler runs to its end even
//! if the caller has gone, so it need not be safe to cancel. A stream is polled only while its
//! consumer has room, and is dropped when the consumer or the link goes.

use std::collections::HashMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::AbortHandle;

use super::{Failure, STREAM_CREDIT_BYTES, ToCaller, ToServer, charge_bytes};
use crate::connection::Connection;
use crate::outbox::{Counters, Outbox};
use crate::wire::{MAX_MESSAGE_BYTES, Message, Reader};
use crate::{Address, Error};

/// The most calls and streams that one link may have under way.
const MAX_REQUESTS: usize = 16_384;
/// No request is read while this much waits to be written. A caller always reads, so that can't deadlock.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// How often a caller is told that its long request is still arriving. Its own socket hides megabytes from it.
const PROGRESS_PERIOD: Duration = Duration::from_millis(100);

type Start<T> = Arc<dyn Fn(Address, Bytes) -> Result<T, Error> + Send + Sync>;

/// What serves a name, with its types erased.
#[derive(Clone)]
pub(crate) enum Handler {
    Notice(Start<()>),
    Call(Start<BoxFuture<'static, Result<Bytes, Error>>>),
    Stream(Start<BoxStream<'static, Result<Vec<Bytes>, Error>>>),
}

struct Server {
    peer: Address,
    outbox: Outbox,
    slots: Arc<Semaphore>,
    streams: Mutex<HashMap<u64, OpenStream>>,
}

struct OpenStream {
    /// How much the stream may have sent since it began.
    allowed_bytes: watch::Sender<u64>,
    task: AbortHandle,
}

/// Answers a peer's requests until the connection fails.
pub(crate) async fn answer(
    connection: Connection,
    counters: Arc<Counters>,
    handler: impl Fn(&str) -> Option<Handler>,
) -> io::Error {
    struct AbortStreams(Arc<Server>);
    impl Drop for AbortStreams {
        fn drop(&mut self) {
            let streams = std::mem::take(&mut *self.0.streams.lock());
            streams.values().for_each(|stream| stream.task.abort());
        }
    }
    let server = AbortStreams(Arc::new(Server {
        peer: connection.peer.address,
        outbox: Outbox::new(counters),
        slots: Arc::new(Semaphore::new(MAX_REQUESTS)),
        streams: Mutex::default(),
    }));
    tokio::select! {
        error = server.0.outbox.drive(connection.writer) => error,
        error = server.0.read(connection.reader, handler) => error,
    }
}

impl Server {
    async fn read(self: &Arc<Self>, mut reader: Reader, handler: impl Fn(&str) -> Option<Handler>) -> io::Error {
        loop {
            self.outbox.drained_below(MAX_QUEUED_BYTES).await;
            let mut last_told = None;
            let on_progress = |head: &ToServer| {
                let (&ToServer::Call { id, .. } | &ToServer::Stream { id, .. }) = head else { return };
                if last_told.is_none_or(|at: Instant| at.elapsed() >= PROGRESS_PERIOD) {
                    last_told = Some(Instant::now());
                    self.outbox.send(Message::new(&ToCaller::Receiving { id }, Vec::new()));
                }
            };
            let (head, body) = match reader.next_with_progress(MAX_MESSAGE_BYTES, on_progress).await {
                Ok((head, mut parts)) => (head, parts.pop().unwrap_or_default()),
                Err(error) => return error,
            };
            match head {
                ToServer::Notice { name } => {
                    if let Some(Handler::Notice(hear)) = handler(&name)
                        && let Err(error) = hear(self.peer.clone(), body)
                    {
                        tracing::warn!(peer = %self.peer, %error, "dropped a notice");
                    }
                }
                ToServer::Call { id, name } => self.report(id, self.call(id, handler(&name), body)),
                ToServer::Stream { id, name } => self.report(id, self.stream(id, handler(&name), body)),
                ToServer::Credit { id, bytes } => {
                    if let Some(stream) = self.streams.lock().get(&id) {
                        stream.allowed_bytes.send_modify(|allowed| *allowed = allowed.saturating_add(bytes.into()));
                    }
                }
                ToServer::Cancel { id } => {
                    let stream = self.streams.lock().remove(&id);
                    stream.inspect(|stream| stream.task.abort());
                }
            }
        }
    }

    fn report(&self, id: u64, outcome: Result<(), Failure>) {
        if let Err(failure) = outcome {
            self.outbox.send(Message::new(&ToCaller::Fail { id, failure }, Vec::new()));
        }
    }

    fn call(self: &Arc<Self>, id: u64, handler: Option<Handler>, body: Bytes) -> Result<(), Failure> {
        let Some(Handler::Call(start)) = handler else { return Err(Failure::Unserved) };
        let slot = self.slots.clone().try_acquire_owned().map_err(|_| Failure::Busy)?;
        let reply = start(self.peer.clone(), body)?;
        let server = self.clone();
        tokio::spawn(async move {
            let reply = surviving_a_panic(reply).await;
            let sent = reply.map(|reply| server.outbox.send(Message::new(&ToCaller::Reply { id }, vec![reply])));
            server.report(id, sent);
            drop(slot);
        });
        Ok(())
    }

    fn stream(self: &Arc<Self>, id: u64, handler: Option<Handler>, body: Bytes) -> Result<(), Failure> {
        let Some(Handler::Stream(start)) = handler else { return Err(Failure::Unserved) };
        let slot = self.slots.clone().try_acquire_owned().map_err(|_| Failure::Busy)?;
        let items = start(self.peer.clone(), body)?;
        let (allowed_bytes, allowance) = watch::channel(STREAM_CREDIT_BYTES as u64);
        let server = self.clone();
        let mut streams = self.streams.lock();
        let task = tokio::spawn(async move {
            server.report(id, surviving_a_panic(server.pump(id, items, allowance)).await);
            server.streams.lock().remove(&id);
            drop(slot);
        });
        streams.insert(id, OpenStream { allowed_bytes, task: task.abort_handle() });
        Ok(())
    }

    async fn pump(
        &self,
        id: u64,
        mut items: BoxStream<'static, Result<Vec<Bytes>, Error>>,
        mut allowance: watch::Receiver<u64>,
    ) -> Result<(), Error> {
        let mut sent_bytes = 0;
        while allowance.wait_for(|&allowed| sent_bytes < allowed).await.is_ok() {
            let Some(item) = items.next().await.transpose()? else {
                self.outbox.send(Message::new(&ToCaller::End { id }, Vec::new()));
                break;
            };
            sent_bytes += charge_bytes(&item) as u64;
            self.outbox.send(Message::new(&ToCaller::Item { id }, item));
            tokio::task::consume_budget().await;
        }
        Ok(())
    }
}

async fn surviving_a_panic<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Failure> {
    let outcome = AssertUnwindSafe(work).catch_unwind().await;
    Ok(outcome.map_err(|_| Failure::Handler("its handler panicked".to_owned()))??)
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::BadMessage { reason, .. } => Self::Handler(reason),
            other => Self::Handler(other.to_string()),
        }
    }
}
