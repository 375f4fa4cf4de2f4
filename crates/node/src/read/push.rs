//! Brings each tick's changes to the nodes whose subscribers follow them.
//!
//! All members go through the same *rounds*. In each, every node sends one message to each of a few neighbours, in the hops
//! of a [`Shape`], so that all hear from all. A message has the rows for the nodes behind that neighbour, how far its senders
//! have read, and the [`Interest`]s that begin or end on them. Nobody asks for anything, and relays read no row.
//!
//! So after a round every node knows the same interests, and the same time through which each has been served: the least that
//! any owner had reached. The next round reads on from exactly there. Only committed times are read, and a view that trails
//! is not waited for: it has just come less far.
//!
//! No node can begin a round before all have begun the last, which bounds what is on its way. What does not fit, or can't be
//! put together row by row, is *left out*, and its subscribers fetch that span by themselves. So are errors, and
//! the rows of a view whose owners differ on its hot keys.
//!
//! Rounds end with their generation. The first of the next says all interests again, each with the time that it had reached.

mod feeds;
mod layouts;
mod links;
mod rows;
mod sections;
mod standing;

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use control::Trouble;
use exchange::Shape;
use futures::FutureExt;
use futures::future::join_all;
use host::Bug;
use repr::{ArrangementId, HashRanges, Time};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use sql::{Error, Result, Scan};

pub(super) use self::feeds::{Follower, News};
use self::layouts::Layouts;
use self::links::Links;
use self::standing::{Readers, Standing};
use super::Serving;
use super::relay::{fan_out, radices};
use super::sieve::Needles;
use crate::core::{LocalTopology, blocking};
use crate::deadline;

/// Ticks that follow each other faster than this share a round.
const MIN_SPACING: Duration = Duration::from_millis(20);
/// A round costs something for each member and for each subscriber here, so with many the rounds are further apart,
const SPACING_A_MEMBER: Duration = Duration::from_millis(1);
const SPACING_A_SUBSCRIBER: Duration = Duration::from_micros(80);
/// but never so far that one of the ticks of a steady load would wait.
const MAX_SPACING: Duration = Duration::from_millis(100);
/// The most rows that one message has,
const MAX_MESSAGE_BYTES: u64 = 16 << 20;
/// and one part in this many of a node's memory. A hop's sixteen messages then take a sixteenth.
const MESSAGE_SHARE: u64 = 256;
/// The whole cluster's interests may take one part in this many of each node's memory,
const INTERESTS_SHARE: u64 = 16;
/// and the rows that wait for a node's subscribers one in this many.
const QUEUES_SHARE: u64 = 32;
/// Every owner decodes a filter within a round, and one of this length takes a few milliseconds. A longer one, which is nearly
/// always a list, is left to the subscriber's node (journal 1005).
const MAX_FILTER_BYTES: usize = 16 << 10;

pub(super) struct Push {
    feeds: feeds::Feeds,
    outbox: links::Outbox,
}

/// What a subscriber wants of an arrangement's changes. It may be sent more, and applies its own scan to what comes.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Interest {
    arrangement: ArrangementId,
    /// In ascending order.
    columns: Vec<usize>,
    /// Where its rows are, unless a key is hot.
    key_hashes: HashRanges,
    needles: Option<Needles>,
    /// An encoded scan, if its filter says more than the needles do, and is short.
    filter: Option<Bytes>,
}

/// Equal interests are served as one. Not even a user who tries can find two others with one digest.
type Digest = [u8; 32];

/// A node's number for one of its interests.
type FeedId = u64;

/// The interests that begin or end on one node.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Announcement {
    node: usize,
    /// Each with the time after which it wants the changes.
    begun: Vec<(FeedId, Digest, Interest, Time)>,
    ended: Vec<FeedId>,
}

/// How far some owners have read in a round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Reach {
    /// The least and the greatest time that they knew to be committed.
    earliest: Time,
    latest: Time,
    /// The arrangements that have come less far.
    trailing: BTreeMap<ArrangementId, Time>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Message {
    reach: Reach,
    layouts: Layouts,
    /// Encoded.
    announcements: Vec<Bytes>,
    /// The [`sections`] for each of the nodes that it is bound for.
    parts: Vec<Bytes>,
}

impl Interest {
    /// Also says whether `scan`'s filter has next to nothing left to do on what comes.
    fn of(scan: &Scan, key_hashes: HashRanges) -> Result<(Self, bool)> {
        let needles = Needles::of(scan);
        let is_sifted = scan.keeps_every_row() || needles.is_some() && scan.keeps_just_its_values();
        let filter = if is_sifted { None } else { Some(Bytes::from(scan.encode()?)) };
        let filter = filter.filter(|bytes| bytes.len() <= MAX_FILTER_BYTES);
        let (arrangement, columns) = (scan.arrangement(), scan.columns().to_vec());
        Ok((Self { arrangement, columns, key_hashes, needles, filter }, is_sifted))
    }

    fn digest(&self) -> Result<Digest> {
        Ok(Sha256::digest(postcard::to_stdvec(self).map_err(Error::internal)?).into())
    }

    fn size_bytes(&self) -> usize {
        let needles_bytes = self.needles.as_ref().map_or(0, Needles::size_bytes);
        let lists_bytes = size_of_val(self.key_hashes.ranges()) + size_of_val(&self.columns[..]);
        size_of::<Self>() + needles_bytes + lists_bytes + self.filter.as_ref().map_or(0, Bytes::len)
    }
}

impl Reach {
    fn through(&self, arrangement: ArrangementId) -> Time {
        self.trailing.get(&arrangement).map_or(self.earliest, |time| self.earliest.min(*time))
    }

    fn join(&mut self, other: &Self) {
        (self.earliest, self.latest) = (self.earliest.min(other.earliest), self.latest.max(other.latest));
        for (arrangement, time) in &other.trailing {
            self.trailing.entry(*arrangement).and_modify(|known| *known = *time.min(known)).or_insert(*time);
        }
    }
}

impl Message {
    /// `all` are bound for the same nodes, and there is at least one.
    fn join(mut all: Vec<Self>) -> Self {
        let mut joined = all.pop().expect("a node hears at least itself");
        for (node, part) in joined.parts.iter_mut().enumerate() {
            if all.iter().any(|message| !message.parts[node].is_empty()) {
                let parts = all.iter().map(|message| &message.parts[node][..]);
                *part = Vec::from_iter(parts.chain([&part[..]])).concat().into();
            }
        }
        for message in all {
            joined.reach.join(&message.reach);
            joined.layouts.join(message.layouts);
            joined.announcements.extend(message.announcements);
        }
        joined
    }

    /// That for some of its nodes, with at most about `max_bytes` of rows.
    fn cut(&self, nodes: std::ops::Range<usize>, max_bytes: usize) -> Self {
        let share_bytes = max_bytes / nodes.len();
        let parts = self.parts[nodes].iter().map(|part| sections::fit(part, share_bytes)).collect();
        Self {
            reach: self.reach.clone(),
            layouts: self.layouts.clone(),
            announcements: self.announcements.clone(),
            parts,
        }
    }
}

impl Push {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            feeds: feeds::Feeds::new(host::scaled(memory_bytes / QUEUES_SHARE) as usize),
            outbox: Default::default(),
        }
    }
}

pub(super) fn serve(serving: &Arc<Serving>) {
    links::serve(serving);
    tokio::spawn(serving.clone().push_in_each_generation());
}

/// In a full mesh of more than a few nodes, messages cost more than a second hop does.
fn shape(members: usize) -> Shape {
    let hops = (1..).find(|hops| fan_out().pow(*hops) >= members).expect("some power is large enough");
    let hops = if members > fan_out() / 2 { hops.max(2) } else { hops };
    Shape::new(members as u32, &radices(members, hops))
}

impl Serving {
    async fn push_in_each_generation(self: Arc<Self>) {
        loop {
            let Some(local) = self.core.until(|progress| progress.ticking).await.local_topology else { continue };
            let generation = local.topology.generation;
            let rounds = AssertUnwindSafe(self.rounds(&local)).catch_unwind().then(async |outcome| {
                // The others would wait for this node's messages for ever.
                let why = outcome.map_or_else(|_| "a panic".to_owned(), |error| error.message);
                let reason = format!("it can't push changes to subscribers, for {why}");
                tracing::warn!(reason, %generation, "this node can't do its part");
                self.core.control.report(generation, Trouble::Unfit { reason });
                std::future::pending::<()>().await
            });
            tokio::select! {
                biased;
                () = self.left(generation) => {}
                () = rounds => {}
            }
            self.push.feeds.forget_generation();
            self.push.outbox.clear();
        }
    }

    /// Ends only if it fails.
    async fn rounds(self: &Arc<Self>, local: &LocalTopology) -> Error {
        let (feeds, members) = (&self.push.feeds, local.topology.members.len());
        // A cluster that has no subscribers needs no links for them.
        tokio::select! {
            () = feeds.until_unannounced() => {}
            () = self.push.outbox.until_listened_to(local.topology.generation) => {}
        }
        let shape = shape(members).sparing(local.topology.light_members().iter().map(|node| node.0));
        let mut links = Links::new(self, local, shape);
        let mut standing = Standing::new(members, (self.memory.limit_bytes() / INTERESTS_SHARE) as usize);
        let mut reach = Reach::default();
        loop {
            if standing.is_empty() {
                tokio::select! {
                    () = feeds.until_unannounced() => {}
                    () = links.until_any_message() => {}
                }
            } else {
                // An interest's node may have known a later catalog, which comes with the latest time.
                let has_joiners = standing.has_joiners_before(reach.latest);
                let is_due = |committed| committed >= reach.latest && (has_joiners || committed > reach.earliest);
                self.core.until(|progress| is_due(progress.committed)).await;
            }
            let spacing = SPACING_A_MEMBER * members as u32 + SPACING_A_SUBSCRIBER * self.subscribers() as u32;
            let spacing = tokio::time::sleep(spacing.clamp(MIN_SPACING, MAX_SPACING));
            (standing, reach) = match self.round(local, &mut links, standing).await {
                Ok(next) => next,
                Err(error) => return error,
            };
            spacing.await;
        }
    }

    async fn round(
        self: &Arc<Self>,
        local: &LocalTopology,
        links: &mut Links,
        mut standing: Standing,
    ) -> Result<(Standing, Reach)> {
        let max_bytes = host::scaled(MAX_MESSAGE_BYTES.min(self.memory.limit_bytes() / MESSAGE_SHARE)) as usize;
        let announcement = self.push.feeds.announce(local.me.index(), max_bytes);
        let announcement = announcement.map(|it| postcard::to_stdvec(&it)).transpose().map_err(Error::internal)?;
        let (committed, catalog) = {
            let progress = self.core.progress.borrow();
            (progress.committed, progress.catalog.clone())
        };
        host::reach(host::Moment::BeforePush).await;
        let mut readers = self.readers_now(local, standing.arrangements()).await;
        let mut reach = Reach { earliest: committed, latest: committed, trailing: BTreeMap::new() };
        let plan = catalog.plan();
        for (arrangement, readers) in &mut readers {
            if plan.arrangement(*arrangement).is_none() {
                // It has been dropped, and must not be waited for. So it is left out, whatever workers still have of it.
                *readers = None;
                continue;
            }
            let frontier = |readers: &Readers| readers.iter().map(|(reader, _)| reader.frontier).min();
            let frontier = readers.as_ref().map_or(Some(Time::MIN), frontier).filter(|time| *time < committed);
            reach.trailing.extend(frontier.map(|time| (*arrangement, time)));
        }
        if host::is_planted(Bug::OvertakenView) {
            reach.trailing.clear();
        }
        let share_bytes = links.first_share_bytes(max_bytes);
        let serving = self.clone();
        let read = move || {
            let (parts, layouts) = standing.read(&catalog, readers, &serving.recent_ticks, &reach, share_bytes);
            let announcements = Vec::from_iter(announcement.map(Bytes::from));
            (standing, Message { reach, layouts, announcements, parts })
        };
        let (mut standing, own) = blocking(read).await;

        let began = Instant::now();
        let mut all_to_all = std::pin::pin!(links.all_to_all(own, max_bytes));
        let Message { reach, layouts, announcements, parts } = loop {
            tokio::select! {
                biased;
                message = &mut all_to_all => break message,
                error = deadline::too_late(began) => self.push.feeds.fail_waiting(&error),
            }
        };
        assert!(
            reach.earliest <= committed,
            "a round has gone past {committed}, which is as far as this node has read"
        );
        self.push.feeds.deliver(&reach, &layouts, &parts[0]);
        let announcements = announcements.iter().map(|bytes| postcard::from_bytes(bytes).map_err(Error::internal));
        standing.advance(&reach, announcements.collect::<Result<_>>()?);
        if cfg!(debug_assertions) {
            self.push.feeds.assert_served_from(standing.starts_of(local.me.index()));
        }
        Ok((standing, reach))
    }

    /// This node's parts of some arrangements, however far they have come. One that can't be read yet has `None`.
    async fn readers_now(
        &self,
        local: &LocalTopology,
        arrangements: Arc<[ArrangementId]>,
    ) -> BTreeMap<ArrangementId, Option<Readers>> {
        let generation = local.topology.generation;
        let ask = |(worker, owned): (&usize, &HashRanges)| {
            let (arrangements, owned) = (arrangements.clone(), owned.clone());
            self.workers.ask(*worker, move |state| {
                let is_ready = state.generation == generation && state.loaded;
                let reader = |id: &ArrangementId| Some((state.worker.reader(*id).filter(|_| is_ready)?, owned.clone()));
                Vec::from_iter(arrangements.iter().map(reader)).into_iter()
            })
        };
        let mut of_workers = join_all(local.owned.iter().filter(|_| !arrangements.is_empty()).map(ask)).await;
        let mut next = || Vec::from_iter(of_workers.iter_mut().flat_map(Iterator::next)).into_iter().collect();
        arrangements.iter().map(|id| (*id, next())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_has_more_than_a_few_dozen_neighbours() {
        for members in (1..=70).chain([125, 256, 257, 1000]) {
            let shape = shape(members);
            let neighbours = |node| (0..shape.hops()).map(|hop| shape.inward(hop, node).len()).sum();
            let most: usize = (0..members as u32).step_by(7).map(neighbours).max().unwrap();
            assert!(most <= 33 && most <= 2 * members.isqrt() + 4, "{members} members have {most} neighbours");
        }
    }

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default()
            .of::<links::Listen>("listen")
            .of::<Option<Message>>("message")
            .of::<Announcement>("announcement")
            .assert_unchanged("pushes");
    }
}
