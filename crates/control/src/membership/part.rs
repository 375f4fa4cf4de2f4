//! One member's part in one generation. Nothing here survives into the next.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use repr::Time;

use super::calls::Calls;
use super::{Action, Report};
use crate::clock::{BEAT, SILENCE, silence_of_link};
use crate::ledger::ReplicaReport;
use crate::message::{Down, Known, Message, Request, Tally, Tick, ToCoordinator, ToMember, Up};
use crate::tree::{self, Children, Feed};
use crate::{Catalog, Commit, Directive, Measurements, NodeId, Straggler, Topology, Trouble, Urgency, Vote};

const MAX_BROADCASTS: usize = 4096;
/// Orders that so many ticks have passed over, for so long, are not reaching the coordinator.
const MAX_PASSED_OVER: (u32, Duration) = (8, Duration::from_secs(5));

/// A tally's `voted` and `wake_after`, and a read's ticket. Any other change can wait for a heartbeat.
type News = (Option<Time>, Option<(Time, Urgency)>, u64);

pub(super) struct Part {
    me: NodeId,
    feed: Feed,
    children: Children,
    entered: Duration,
    parent_heard: Duration,
    /// When each open tick came.
    opened_at: VecDeque<Duration>,
    /// As the node says. See [`Part::voted`] for what the others are told.
    voted: Option<Time>,
    vote: Vote,
    /// As in [`Tally`].
    struck: Option<Time>,
    sent_up: Option<News>,
    sent_up_at: Duration,
    read_ticket: u64,
    read_in_flight: bool,
    /// The orders that no tick has shown yet.
    broadcasts: VecDeque<Bytes>,
    broadcasts_shown: u64,
    /// How many ticks in a row have shown none of the waiting orders, and when the first of those came.
    passed_over: Option<(u32, Duration)>,
    /// The node's last word on each of its copies that it has spoken of.
    replica_reports: BTreeMap<usize, bool>,
    /// The latest trouble of each kind.
    troubles: Vec<Trouble>,
    /// They go up with whatever is sent next.
    measured: BTreeMap<NodeId, Measurements>,
}

impl Part {
    pub fn new(topology: Arc<Topology>, me: NodeId, now: Duration) -> Self {
        Self {
            me,
            children: Children::new(&topology, Some(me), now),
            feed: Feed::new(topology),
            entered: now,
            parent_heard: now,
            opened_at: VecDeque::new(),
            voted: None,
            vote: Vote::default(),
            struck: None,
            sent_up: None,
            sent_up_at: now,
            read_ticket: 0,
            read_in_flight: false,
            broadcasts: VecDeque::new(),
            broadcasts_shown: 0,
            passed_over: None,
            replica_reports: BTreeMap::new(),
            troubles: Vec::new(),
            measured: BTreeMap::new(),
        }
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.feed.topology
    }

    pub fn known(&self) -> Known {
        self.feed.known()
    }

    pub fn age(&self, now: Duration) -> Duration {
        now - self.entered
    }

    /// For how long the oldest tick has been open here.
    pub fn tick_age(&self, now: Duration) -> Duration {
        self.opened_at.front().map_or(Duration::ZERO, |at| now - *at)
    }

    pub fn broadcasts_are_full(&self) -> bool {
        self.broadcasts.len() >= MAX_BROADCASTS
    }

    /// A node is not ready until the topology admits the copies that it came back without. Otherwise their former
    /// holders could be told to forget.
    pub fn voted(&self) -> Option<Time> {
        let starting = self.known().opened == self.topology().start;
        self.voted.filter(|_| !starting || self.unheard_claims().all(|replica_report| replica_report.whole))
    }

    fn unheard_claims(&self) -> impl Iterator<Item = ReplicaReport> {
        let replica_reports =
            self.replica_reports.iter().map(|(shard, whole)| ReplicaReport { shard: *shard, whole: *whole });
        replica_reports.filter(|replica_report| {
            self.topology().shards[replica_report.shard]
                .replica_on(self.me)
                .is_some_and(|it| it.whole != replica_report.whole)
        })
    }

    pub fn report(&mut self, report: Report, calls: &mut Calls, out: &mut Vec<Action>) {
        match report {
            Report::Ready => {
                self.voted = self.voted.or(Some(self.topology().start));
                self.troubles.retain(|trouble| !matches!(trouble, Trouble::Missing { .. } | Trouble::TooLarge { .. }));
                let replica_reports: Vec<_> = self.unheard_claims().collect();
                out.extend(
                    (!replica_reports.is_empty()).then(|| self.request(Request::ReplicaReports(replica_reports))),
                );
            }
            Report::Vote(time, vote) if self.voted < Some(time) && time <= self.known().opened => {
                self.voted = Some(time);
                self.vote = Vote { updates: self.vote.updates.saturating_add(vote.updates), ..vote };
            }
            Report::Vote(..) => {}
            Report::Strike(time) => {
                self.struck = self.struck.max(Some(time));
                calls.strike(self.topology().generation, time, out);
            }
            Report::BroadcastCommand(bytes) => {
                let first = self.broadcasts_shown + self.broadcasts.len() as u64;
                self.broadcasts.push_back(bytes.clone());
                out.push(self.request(Request::Broadcasts { first, broadcasts: vec![bytes] }));
            }
            Report::Copy { range, whole } => {
                let shards = self.feed.topology.shards.iter().enumerate().filter(|(_, shard)| {
                    let meant = if whole { range.covers(shard.range) } else { range.overlaps(shard.range) };
                    meant && shard.replica_on(self.me).is_some()
                });
                self.replica_reports.extend(shards.map(|(shard, _)| (shard, whole)));
            }
            Report::Trouble(trouble) => self.complain(trouble, out),
        }
    }

    fn complain(&mut self, trouble: Trouble, out: &mut Vec<Action>) {
        self.troubles.retain(|known| std::mem::discriminant(known) != std::mem::discriminant(&trouble));
        self.troubles.push(trouble.clone());
        out.push(self.request(Request::Trouble(trouble)));
    }

    pub fn take_measurements(&mut self, own: Measurements) {
        self.measured.insert(self.me, own);
    }

    pub fn stragglers(&self) -> &[Straggler] {
        &self.feed.stragglers
    }

    fn request(&self, request: Request) -> Action {
        let message = ToCoordinator::Request { generation: self.topology().generation, from: self.me, request };
        Action::Send(self.topology().coordinator.clone(), Message::Coordinator(message))
    }

    pub fn hear_child(&mut self, now: Duration, mut up: Up) {
        let members = self.topology().members.len();
        self.measured.extend(up.measured.drain(..).filter(|(node, _)| node.index() < members));
        self.children.hear(now, up);
    }

    pub fn hear_parent(
        &mut self,
        now: Duration,
        down: Down,
        catalog: &mut Catalog,
        calls: &mut Calls,
        out: &mut Vec<Action>,
    ) {
        self.parent_heard = now;
        if let Some(stragglers) = down.stragglers {
            self.feed.stragglers = stragglers;
        }
        if let Some(marks) = down.marks.filter(|marks| marks.revision > self.topology().revision) {
            marks.apply(Arc::make_mut(&mut self.feed.topology));
            out.push(Action::Direct(Directive::Revise(self.topology().clone())));
        }
        if let Some(commit) = down.commit {
            self.commit(commit, catalog, calls, out);
        }
        for tick in down.ticks {
            if tick.open.previous == self.known().opened && tick.open.previous < tick.open.time {
                self.open(now, tick, calls, out);
            }
        }
        if self.read_in_flight && down.read.ticket == self.read_ticket && down.read.time <= self.known().committed {
            self.read_in_flight = false;
            self.children.answer_reads(down.read.time);
            calls.answer_reads(down.read.time, out);
        }
    }

    fn open(&mut self, now: Duration, tick: Tick, calls: &mut Calls, out: &mut Vec<Action>) {
        let shown = tick
            .open
            .broadcasts
            .iter()
            .filter(|broadcast| broadcast.from == self.me)
            .count()
            .min(self.broadcasts.len());
        self.broadcasts.drain(..shown);
        self.broadcasts_shown += shown as u64;
        let (ticks, since) = self.passed_over.unwrap_or((0, now));
        self.passed_over = (shown == 0 && !self.broadcasts.is_empty()).then_some((ticks + 1, since));
        let mut attachment = None;
        if let Some(change) = tick.change.as_ref().filter(|change| change.from == self.me) {
            if calls.accept_tick(change.call, self.topology().generation, tick.open.time, out) {
                attachment = calls.attachment(change.call);
            } else {
                self.struck = Some(tick.open.time);
            }
        }
        out.push(Action::Direct(Directive::Open(tick.open.clone(), attachment)));
        self.feed.ticks.push_back(tick);
        self.opened_at.push_back(now);
    }

    fn commit(&mut self, commit: Commit, committed: &mut Catalog, calls: &mut Calls, out: &mut Vec<Action>) {
        while let Some(tick) = self.feed.ticks.pop_front_if(|tick| tick.open.time <= commit.time) {
            self.opened_at.pop_front();
            // A commit that is only implied by a later one must not run ahead to that one's `since`.
            let last_since = self.feed.commit.as_ref().map_or(self.topology().since, |last| last.since);
            let since = if tick.open.time == commit.time { commit.since } else { last_since };
            let commit = Commit { time: tick.open.time, since, catalog: None, ..commit.clone() };
            let catalog =
                tick.change.map(|change| change.catalog).filter(|edit| edit.version == commit.catalog_version);
            catalog.iter().for_each(|edit| committed.apply(edit, tick.open.time));
            let version = catalog.as_ref().map(|catalog| catalog.version);
            out.push(Action::Direct(Directive::Commit(Commit { catalog, ..commit.clone() })));
            if let Some(version) = version {
                calls.catalog_is(version, out);
            }
            self.feed.commit = Some(commit);
        }
    }

    /// Tells the neighbours and the coordinator what is new, and on a heartbeat what they may have missed.
    pub fn send(
        &mut self,
        now: Duration,
        input: Option<Urgency>,
        heartbeat: bool,
        calls: &mut Calls,
        out: &mut Vec<Action>,
    ) {
        if !self.read_in_flight && (calls.want_read() || self.children.want_read()) {
            (self.read_ticket, self.read_in_flight) = (self.read_ticket + 1, true);
            self.children.forward_reads();
            calls.forward_reads();
        }
        let down = |to, down| out.push(Action::Send(to, Message::Member(ToMember::Down(down))));
        self.children.send(now, &self.feed, heartbeat, down);
        // Ticks come through the tree, but no complaint would reach the coordinator. Silence does: it causes a probe.
        let (max_ticks, max_wait) = MAX_PASSED_OVER;
        let is_unheard = self.passed_over.is_some_and(|(ticks, since)| ticks >= max_ticks && now >= since + max_wait);
        if !is_unheard {
            self.send_up(now, input, heartbeat, out);
        }
        let has_ticked = self.known().opened > self.topology().start;
        out.extend(calls.requests(heartbeat, has_ticked).into_iter().map(|request| self.request(request)));
        if heartbeat {
            self.repeat_requests(out);
            self.watch_neighbours(now, out);
        }
    }

    fn send_up(&mut self, now: Duration, input: Option<Urgency>, heartbeat: bool, out: &mut Vec<Action>) {
        let known = self.known();
        let own = Tally {
            voted: self.voted(),
            vote: self.vote.clone(),
            wake_after: input.map(|urgency| (known.opened, urgency)),
            struck: self.struck,
        };
        let tally = self.children.tally(own);
        let wake_after = tally.wake_after.max(self.sent_up.and_then(|(_, wake_after, _)| wake_after));
        let news = Some((tally.voted, wake_after, self.read_ticket));
        // A vote that has only just gone serves as the heartbeat. The next is still well within `SILENCE` of it.
        let must_repeat = heartbeat && now >= self.sent_up_at + BEAT;
        if std::mem::replace(&mut self.sent_up, news) == news && !must_repeat {
            return;
        }
        self.sent_up_at = now;
        let measured = Vec::from_iter(std::mem::take(&mut self.measured));
        let topology = self.topology();
        let up = Up {
            generation: topology.generation,
            from: self.me,
            known,
            tally,
            read_ticket: self.read_ticket,
            measured,
        };
        out.push(match tree::parent(topology, self.me) {
            Some(parent) => Action::Send(topology.member(parent).address.clone(), Message::Member(ToMember::Up(up))),
            None => Action::Send(topology.coordinator.clone(), Message::Coordinator(ToCoordinator::Up(up))),
        });
    }

    fn repeat_requests(&self, out: &mut Vec<Action>) {
        if !self.broadcasts.is_empty() {
            let broadcasts = self.broadcasts.iter().cloned().collect();
            out.push(self.request(Request::Broadcasts { first: self.broadcasts_shown, broadcasts }));
        }
        let replica_reports: Vec<_> = self.unheard_claims().collect();
        out.extend((!replica_reports.is_empty()).then(|| self.request(Request::ReplicaReports(replica_reports))));
        out.extend(self.troubles.iter().map(|trouble| self.request(Request::Trouble(trouble.clone()))));
    }

    /// A silent neighbour is probed by the coordinator. If the generation outlasts that, it is the link that is at
    /// fault.
    fn watch_neighbours(&mut self, now: Duration, out: &mut Vec<Action>) {
        let silent_for = |limit| {
            let parent = tree::parent(self.topology(), self.me).filter(|_| now > self.parent_heard + limit);
            self.children.silent(now, limit).chain(parent).collect::<Vec<_>>()
        };
        let (silent, lost) = (silent_for(SILENCE), silent_for(silence_of_link(self.topology().members.len())));
        out.extend((!silent.is_empty()).then(|| self.request(Request::Silent(silent))));
        for peer in lost {
            let peer = self.topology().member(peer).address.clone();
            out.push(self.request(Request::Trouble(Trouble::Link { peer })));
        }
    }
}
