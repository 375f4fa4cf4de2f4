//! The calling end of a link.
//!
//! Every request ends: with its answer, with the link's failure, or at its timeout. A stream ends
//! without an error only if its server said that it was complete. A link that has
//! stopped answering fails, even if TCP finds nothing wrong with it, so that the next request gets a new one.
//! A long request or answer that is still arriving is not silence: it keeps its link open, and its request from timing out.

use std::collections::{HashMap, HashSet};
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};

use super::{Failure, STREAM_CREDIT_BYTES, StreamItem, ToCaller, ToServer, charge_bytes};
use crate::connection::Connection;
use crate::outbox::{Counters, Outbox};
use crate::wire::{MAX_MESSAGE_BYTES, Message, Reader};
use crate::{Address, Error};

/// New requests are refused while this much waits to be written.
const MAX_QUEUED_BYTES: usize = 64 << 20;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// Counted in looks, not in seconds, so that this process's own pause is not blamed on the link.
const LOOKS_UNTIL_STUCK: u32 = 6;
/// Nobody serves this, and a server says so at once, however slow its handlers are.
const PING: &str = "exchange.ping";

/// The parts of a reply or an item; `None` at the end of a stream.
type Answer = Result<Option<Vec<Bytes>>, Error>;

pub(crate) struct Link {
    peer: Address,
    outbox: Outbox,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_id: u64,
    /// Each channel is bounded by its stream's credit.
    waiting: HashMap<u64, (&'static str, mpsc::UnboundedSender<Answer>)>,
    failure: Option<Error>,
    used: bool,
    /// Whether a request that was still waiting has had an answer, or more of one, since the last look.
    answered: bool,
    /// The waiting requests of which more has arrived, or of whose answers, since they last looked.
    arriving: HashSet<u64>,
}

/// A request that has been sent. Dropping it discards what is yet to come.
struct Sent {
    link: Arc<Link>,
    id: u64,
    answers: mpsc::UnboundedReceiver<Answer>,
}

impl Link {
    pub fn new(peer: Address, counters: Arc<Counters>) -> Self {
        Self { peer, outbox: Outbox::new(counters), state: Mutex::default() }
    }

    pub fn notify(&self, name: &'static str, body: Bytes) -> Result<(), Error> {
        self.admit(&mut self.state.lock())?;
        self.outbox.send(Message::new(&ToServer::Notice { name: name.to_owned() }, vec![body]));
        Ok(())
    }

    pub fn call(
        self: Arc<Self>,
        name: &'static str,
        body: Bytes,
        timeout: Duration,
    ) -> Result<impl Future<Output = Result<Bytes, Error>>, Error> {
        let mut sent = self.request(name, |id| ToServer::Call { id, name: name.to_owned() }, body)?;
        Ok(async move {
            let answer = loop {
                let answer = tokio::time::timeout(timeout, sent.answers.recv()).await;
                if answer.is_ok() || !sent.take_progress() {
                    break answer;
                }
            };
            let peer = &sent.link.peer;
            match answer {
                Ok(Some(Ok(Some(mut parts)))) => Ok(parts.pop().unwrap_or_default()),
                Ok(Some(Err(error))) => Err(error),
                Ok(_) => Err(Error::broken(peer, "a call ended without a reply")),
                Err(_) => Err(Error::TimedOut { peer: peer.clone(), name, timeout }),
            }
        })
    }

    pub fn stream<T>(self: Arc<Self>, name: &'static str, body: Bytes, timeout: Duration) -> Result<Items<T>, Error> {
        let sent = self.request(name, |id| ToServer::Stream { id, name: name.to_owned() }, body)?;
        Ok(Items { sent, name, timeout, deadline: None, consumed_bytes: 0, ended: false, item: PhantomData })
    }

    fn request(
        self: &Arc<Self>,
        name: &'static str,
        head: impl FnOnce(u64) -> ToServer,
        body: Bytes,
    ) -> Result<Sent, Error> {
        let (sender, answers) = mpsc::unbounded_channel();
        let mut state = self.state.lock();
        self.admit(&mut state)?;
        let id = state.next_id;
        state.next_id += 1;
        state.waiting.insert(id, (name, sender));
        drop(state);
        self.outbox.send(Message::new(&head(id), vec![body]));
        Ok(Sent { link: self.clone(), id, answers })
    }

    fn admit(&self, state: &mut State) -> Result<(), Error> {
        state.used = true;
        match &state.failure {
            Some(failure) => Err(failure.clone()),
            None if self.outbox.queued_bytes() > MAX_QUEUED_BYTES => Err(Error::Busy { peer: self.peer.clone() }),
            None => Ok(()),
        }
    }

    /// Whether nothing has been asked since this was last called, and nothing waits to be written.
    pub fn was_idle(&self) -> bool {
        !std::mem::take(&mut self.state.lock().used) && self.outbox.queued_bytes() == 0
    }

    /// Carries requests and answers until the connection fails.
    pub async fn run(self: &Arc<Self>, connection: Connection) -> Error {
        let error = tokio::select! {
            error = self.outbox.drive(connection.writer) => error,
            error = self.read(connection.reader) => error,
            error = self.until_stuck() => error,
        };
        Error::broken(&self.peer, error)
    }

    /// Pings when requests wait in silence, and ends if not even that is answered.
    async fn until_stuck(self: &Arc<Self>) -> std::io::Error {
        let (mut silent_looks, mut ping) = (0, None);
        while silent_looks < LOOKS_UNTIL_STUCK {
            host::next_beat(LOOK_PERIOD).await;
            let is_silent = {
                let mut state = self.state.lock();
                !std::mem::take(&mut state.answered) && !state.waiting.is_empty()
            };
            if !is_silent {
                (silent_looks, ping) = (0, None);
                continue;
            }
            silent_looks += 1;
            if ping.is_none() {
                ping = self.request(PING, |id| ToServer::Call { id, name: PING.to_owned() }, Bytes::new()).ok();
            }
        }
        let unsent_bytes = self.outbox.queued_bytes();
        tracing::warn!(peer = %self.peer, unsent_bytes, "a link has stopped answering, and is given up");
        std::io::Error::other("it has stopped answering")
    }

    async fn read(&self, mut reader: Reader) -> std::io::Error {
        loop {
            match reader.next_with_progress(MAX_MESSAGE_BYTES, |head| self.note_progress(head)).await {
                Ok((head, parts)) => {
                    let bytes = parts.iter().map(|part| part.len() as u64).sum();
                    self.outbox.counters.received_answer_bytes.fetch_add(bytes, std::sync::atomic::Ordering::Relaxed);
                    self.deliver(head, parts);
                }
                Err(error) => return error,
            }
        }
    }

    fn note_progress(&self, head: &ToCaller) {
        let mut state = self.state.lock();
        if state.waiting.contains_key(&head.id()) {
            state.answered = true;
            state.arriving.insert(head.id());
        }
    }

    fn deliver(&self, head: ToCaller, body: Vec<Bytes>) {
        let state = &mut *self.state.lock();
        state.arriving.remove(&head.id());
        let Some(&(name, ref sender)) = state.waiting.get(&head.id()) else { return };
        state.answered = true;
        let peer = || self.peer.clone();
        let _ = sender.send(match head {
            ToCaller::Reply { .. } | ToCaller::Item { .. } => Ok(Some(body)),
            ToCaller::End { .. } => Ok(None),
            ToCaller::Receiving { id } => {
                state.arriving.insert(id);
                return;
            }
            ToCaller::Fail { failure: Failure::Unserved, .. } => Err(Error::Unserved { peer: peer(), name }),
            ToCaller::Fail { failure: Failure::Busy, .. } => Err(Error::Busy { peer: peer() }),
            ToCaller::Fail { failure: Failure::Handler(reason), .. } => Err(Error::BadMessage { name, reason }),
        });
    }

    /// Ends every request, present and future, with `error`.
    pub fn fail(&self, error: Error) {
        let mut state = self.state.lock();
        for (_, (_, sender)) in state.waiting.drain() {
            let _ = sender.send(Err(error.clone()));
        }
        state.failure = Some(error);
    }
}

impl Sent {
    /// Whether more of the request or of an unfinished answer has arrived since this was last called.
    fn take_progress(&self) -> bool {
        self.link.state.lock().arriving.remove(&self.id)
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        let mut state = self.link.state.lock();
        state.waiting.remove(&self.id);
        state.arriving.remove(&self.id);
    }
}

/// The items of a streaming call. An error is the last of them. Dropping this cancels the call.
pub struct Items<T> {
    sent: Sent,
    name: &'static str,
    timeout: Duration,
    /// Runs only while the consumer is waiting.
    deadline: Option<Pin<Box<Sleep>>>,
    consumed_bytes: usize,
    ended: bool,
    item: PhantomData<fn() -> T>,
}

impl<T> Items<T> {
    fn poll_answer(&mut self, context: &mut Context<'_>) -> Poll<Answer> {
        let peer = &self.sent.link.peer;
        if let Poll::Ready(answer) = self.sent.answers.poll_recv(context) {
            self.deadline = None;
            return Poll::Ready(answer.unwrap_or_else(|| Err(Error::broken(peer, "a stream was cut short"))));
        }
        loop {
            ready!(self.deadline.get_or_insert_with(|| Box::pin(sleep(self.timeout))).as_mut().poll(context));
            if !self.sent.take_progress() {
                break;
            }
            self.deadline = None;
        }
        Poll::Ready(Err(Error::TimedOut { peer: peer.clone(), name: self.name, timeout: self.timeout }))
    }

    fn return_credit(&mut self, item: &[Bytes]) {
        self.consumed_bytes += charge_bytes(item);
        if self.consumed_bytes >= STREAM_CREDIT_BYTES / 4 {
            let bytes = std::mem::take(&mut self.consumed_bytes) as u32;
            self.sent.link.outbox.send(Message::new(&ToServer::Credit { id: self.sent.id, bytes }, Vec::new()));
        }
    }

    fn cancel(&mut self) {
        if !std::mem::replace(&mut self.ended, true) {
            self.sent.link.outbox.send(Message::new(&ToServer::Cancel { id: self.sent.id }, Vec::new()));
        }
    }
}

impl<T: StreamItem> Stream for Items<T> {
    type Item = Result<T, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.ended {
            return Poll::Ready(None);
        }
        let item = ready!(self.poll_answer(context)).transpose().map(|body| {
            let body = body?;
            self.return_credit(&body);
            T::from_parts(self.name, body)
        });
        match item {
            Some(Ok(_)) => {}
            Some(Err(_)) => self.cancel(),
            None => self.ended = true,
        }
        Poll::Ready(item)
    }
}

impl<T> Drop for Items<T> {
    fn drop(&mut self) {
        self.cancel();
    }
}
