//! Carries a round's messages, each once and in order, whatever happens to the connections.
//!
//! A node listens to each of its neighbours by one stream, and after a failure asks again from the round that it lacks. A sender
//! keeps a round's messages until it has ended the next, which proves that every node has ended this one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::Trouble;
use exchange::{Address, Items, Shape, Streaming};
use futures::StreamExt;
use futures::future::select_all;
use repr::Generation;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Message;
use crate::core::LocalTopology;
use crate::read::Serving;
use crate::read::gather::{MAX_UNREACHABLE, OWNER_TIMEOUT};

/// An item without a message only says that the sender is alive.
const PUSH: Streaming<Listen, Option<Message>> = Streaming::new("node.push");
/// Well within the time for which a listener waits.
const SILENCE: Duration = Duration::from_secs(OWNER_TIMEOUT.as_secs() / 2);

/// Names a message, and asks for it and for those of all later rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listen {
    generation: Generation,
    round: u64,
    hop: u8,
    to: u32,
}

#[derive(Default)]
pub struct Outbox {
    messages: watch::Sender<BTreeMap<Listen, Message>>,
    /// The latest generation in which a neighbour has begun to listen.
    listened_to: watch::Sender<Option<Generation>>,
}

impl Outbox {
    /// A node that listens is listened to in turn, so one subscriber anywhere has all members begin.
    pub async fn until_listened_to(&self, generation: Generation) {
        _ = self.listened_to.subscribe().wait_for(|latest| *latest >= Some(generation)).await;
    }

    pub fn clear(&self) {
        self.keep(|_| false);
    }

    fn keep(&self, is_kept: impl Fn(&Listen) -> bool) {
        self.messages.send_if_modified(|messages| {
            messages.retain(|name, _| is_kept(name));
            false
        });
    }
}

pub fn serve(serving: &Arc<Serving>) {
    let (network, serving) = (&serving.network, serving.clone());
    network.serve_stream(PUSH, move |_, mut next: Listen| {
        let outbox = &serving.push.outbox;
        outbox.listened_to.send_modify(|latest| *latest = Some(next.generation).max(*latest));
        let mut messages = outbox.messages.subscribe();
        async_stream::stream! {
            loop {
                let sent = tokio::time::timeout(SILENCE, messages.wait_for(|messages| messages.contains_key(&next)));
                let message = match sent.await {
                    Ok(Ok(messages)) => Some(messages[&next].clone()),
                    Ok(Err(_)) => return,
                    Err(_) => None,
                };
                next.round += u64::from(message.is_some());
                yield message;
            }
        }
    });
}

/// One node's neighbours in one generation.
pub struct Links {
    serving: Arc<Serving>,
    me: u32,
    generation: Generation,
    round: u64,
    hops: Vec<Hop>,
}

struct Hop {
    /// For each range of nodes, in order, the one among them that is sent their rows. One of those is this node.
    outward: Vec<(std::ops::Range<u32>, u32)>,
    inward: Vec<Source>,
}

struct Source {
    peer: Address,
    next: Listen,
    /// For how many nodes its messages are.
    parts: usize,
    items: Option<Items<Option<Message>>>,
    arrived: Option<Message>,
}

impl Links {
    pub fn new(serving: &Arc<Serving>, local: &LocalTopology, shape: Shape) -> Self {
        let (me, generation) = (local.me.index() as u32, local.topology.generation);
        let hop = |hop| {
            let outward = shape.outward(hop, me);
            let parts = outward.iter().find(|(_, to)| *to == me).expect("a node is among its own group").0.len();
            let source = |from: u32| {
                let peer = local.topology.members[from as usize].address.clone();
                let next = Listen { generation, round: 0, hop, to: me };
                let items = serving.network.stream(&peer, PUSH, &next, OWNER_TIMEOUT).ok();
                Source { peer, next, parts, items, arrived: None }
            };
            Hop { inward: shape.inward(hop, me).into_iter().map(source).collect(), outward }
        };
        Self { serving: serving.clone(), me, generation, round: 0, hops: (0..shape.hops()).map(hop).collect() }
    }

    /// The most that can leave for one node, if a message has `max_bytes`.
    pub fn first_share_bytes(&self, max_bytes: usize) -> usize {
        max_bytes / self.hops[0].outward.iter().map(|(nodes, _)| nodes.len()).min().unwrap_or(1)
    }

    /// Completes once a neighbour has begun the next round.
    pub async fn until_any_message(&mut self) {
        let sources = self.hops.iter_mut().flat_map(|hop| &mut hop.inward);
        let arrivals = Vec::from_iter(sources.map(|source| Box::pin(source.receive(&self.serving, None))));
        if arrivals.is_empty() {
            return std::future::pending().await;
        }
        select_all(arrivals).await;
    }

    /// Takes this node's message for all nodes, and gives that of all nodes for this one.
    pub async fn all_to_all(&mut self, mut message: Message, max_bytes: usize) -> Message {
        let (outbox, began) = (&self.serving.push.outbox, Instant::now());
        for (hop, Hop { outward, inward }) in (0..).zip(&mut self.hops) {
            let first = outward[0].0.start;
            let cut = |(nodes, to): &(std::ops::Range<u32>, u32)| {
                let name = Listen { generation: self.generation, round: self.round, hop, to: *to };
                (name, message.cut((nodes.start - first) as usize..(nodes.end - first) as usize, max_bytes))
            };
            let (own, others): (Vec<_>, Vec<_>) = outward.iter().map(cut).partition(|(name, _)| name.to == self.me);
            outbox.messages.send_modify(|messages| messages.extend(others));
            let mut heard = Vec::from_iter(own.into_iter().map(|(_, message)| message));
            for source in inward {
                source.receive(&self.serving, Some(began)).await;
                heard.extend(source.arrived.take());
            }
            message = Message::join(heard);
        }
        outbox.keep(|name| name.round == self.round);
        self.round += 1;
        message
    }
}

impl Source {
    /// Waits until its next message has arrived, and may be given up at any moment. Ticks don't use every link, so this one is
    /// reported as broken if it can't be dialled, long after a round `began`.
    async fn receive(&mut self, serving: &Serving, began: Option<Instant>) {
        while self.arrived.is_none() {
            if self.items.is_none() {
                self.items = serving.network.stream(&self.peer, PUSH, &self.next, OWNER_TIMEOUT).ok();
            }
            let item = if let Some(items) = &mut self.items { items.next().await } else { None };
            match item {
                Some(Ok(None)) => {}
                Some(Ok(Some(message))) if message.parts.len() == self.parts => {
                    self.next.round += 1;
                    self.arrived = Some(message);
                }
                failure => {
                    self.items = None;
                    if matches!(failure, Some(Err(exchange::Error::Unreachable { .. })))
                        && began.is_some_and(|began| began.elapsed() >= MAX_UNREACHABLE)
                    {
                        serving.core.control.report(self.next.generation, Trouble::Link { peer: self.peer.clone() });
                    }
                    serving.core.pause().await;
                }
            }
        }
    }
}
