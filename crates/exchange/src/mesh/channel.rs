//! Channel messages between any two members of a generation, such as a tick's batches on their way to a copy.
//!
//! One node's channel messages to another arrive in order and once, or the mesh reports a broken link. They
//! have a connection of their own, made on first use, so they and the workers' frames never wait for
//! each other. A receiver that stops taking channel messages stops its senders, through that connection.
//! A channel message to oneself is not copied, and a long one is several messages, so it may be of any size.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Shared;
use super::link::{End, Kept, Kind, message};
use crate::outbox::Outbox;
use crate::wire::Message;

const MAX_WAITING_CHANNEL_MESSAGES: usize = 16;
const CREDIT_BYTES: usize = 16 << 20;
/// A message takes no more of a channel message once it has this much, or this many parts.
const MESSAGE_BYTES: usize = 16 << 20;
const MESSAGE_PARTS: usize = 4096;

struct ChannelMessage {
    from: usize,
    parts: Vec<Bytes>,
    _slot: Option<OwnedSemaphorePermit>,
}

pub(super) struct ChannelState {
    outboxes: Mutex<HashMap<usize, Arc<Outbox>>>,
    /// Bounded by the slots, of which this node's own channel messages have a separate set.
    arrivals: mpsc::UnboundedSender<ChannelMessage>,
    inbox: tokio::sync::Mutex<mpsc::UnboundedReceiver<ChannelMessage>>,
    slots: Arc<Semaphore>,
    own_slots: Arc<Semaphore>,
}

impl ChannelState {
    pub fn new() -> Self {
        let (arrivals, inbox) = mpsc::unbounded_channel();
        let [slots, own_slots] = [MAX_WAITING_CHANNEL_MESSAGES; 2].map(|count| Arc::new(Semaphore::new(count)));
        Self { outboxes: Mutex::default(), arrivals, inbox: inbox.into(), slots, own_slots }
    }
}

/// Cheap to clone, and usable from any thread. Nodes are named by their positions among the members.
#[derive(Clone)]
pub struct Channel(pub(super) Arc<Shared>);

impl Channel {
    /// Sends at once, without blocking. A caller with no bound of its own waits for [`Channel::room`] first.
    pub fn send(&self, to: usize, parts: Vec<Bytes>) {
        self.send_all(to, [parts]);
    }

    /// Sends several channel messages in one write.
    pub fn send_all(&self, to: usize, channel_messages: impl IntoIterator<Item = Vec<Bytes>>) {
        let channel = &self.0.channel;
        if to == self.0.me {
            for parts in channel_messages {
                let _slot = channel.own_slots.clone().try_acquire_owned().ok();
                _ = channel.arrivals.send(ChannelMessage { from: to, parts, _slot });
            }
        } else {
            let outbox = self.outbox(to);
            outbox.push_all(Vec::from_iter(channel_messages.into_iter().flat_map(messages)));
            outbox.flush();
        }
    }

    /// Waits until little is queued for `to`, or the mesh is closed.
    pub async fn room(&self, to: usize) {
        if to == self.0.me {
            self.0.closed.run_until_cancelled(self.0.channel.own_slots.acquire()).await;
        } else {
            self.0.closed.run_until_cancelled(self.outbox(to).drained_below(CREDIT_BYTES)).await;
        }
    }

    /// The next channel message from any node, or `None` once the mesh is closed. It is safe to cancel.
    pub async fn receive(&self) -> Option<(usize, Vec<Bytes>)> {
        let channel_message =
            self.0.closed.run_until_cancelled(async { self.0.channel.inbox.lock().await.recv().await }).await??;
        Some((channel_message.from, channel_message.parts))
    }

    fn outbox(&self, to: usize) -> Arc<Outbox> {
        self.0.channel_to(to, None)
    }
}

impl Shared {
    /// Opens the link if that is yet to be done.
    pub(super) fn channel_to(self: &Arc<Self>, to: usize, kept: Option<Kept>) -> Arc<Outbox> {
        let mut outboxes = self.channel.outboxes.lock();
        let outbox = outboxes.entry(to).or_insert_with(|| {
            let outbox = Arc::new(Outbox::new(self.network.counters()));
            self.open(to, Kind::Channel, kept, Sender(outbox.clone()));
            outbox
        });
        outbox.clone()
    }
}

/// Each message's head says whether it is the channel message's last.
fn messages(channel_message: Vec<Bytes>) -> Vec<Message> {
    let (mut messages, mut parts, mut bytes) = (Vec::new(), Vec::new(), 0);
    for part in channel_message {
        if bytes >= MESSAGE_BYTES || parts.len() == MESSAGE_PARTS {
            messages.push(message(&false, std::mem::take(&mut parts)));
            bytes = 0;
        }
        bytes += part.len();
        parts.push(part);
    }
    messages.push(message(&true, parts));
    messages
}

struct Sender(Arc<Outbox>);

impl End for Sender {
    type Head = ();

    fn outbox(&self) -> &Outbox {
        &self.0
    }

    async fn receive(&self, (): (), _: Vec<Bytes>) -> io::Result<()> {
        Err(io::Error::other("the peer wrote back"))
    }
}

pub(super) struct Receiver {
    shared: Arc<Shared>,
    from: usize,
    /// Of the channel message that has yet to end.
    earlier: Mutex<Vec<Bytes>>,
    /// It carries only the mark that ends the generation.
    outbox: Outbox,
}

impl Receiver {
    pub fn new(shared: &Arc<Shared>, from: usize) -> Self {
        Self { shared: shared.clone(), from, earlier: Mutex::default(), outbox: Outbox::new(shared.network.counters()) }
    }
}

impl End for Receiver {
    type Head = bool;

    fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    async fn receive(&self, is_last: bool, parts: Vec<Bytes>) -> io::Result<()> {
        self.earlier.lock().extend(parts);
        if is_last {
            let (channel, parts) = (&self.shared.channel, std::mem::take(&mut *self.earlier.lock()));
            let _slot = channel.slots.clone().acquire_owned().await.ok();
            _ = channel.arrivals.send(ChannelMessage { from: self.from, parts, _slot });
        }
        Ok(())
    }
}
