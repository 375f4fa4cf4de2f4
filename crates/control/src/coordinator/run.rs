//! Runs the ticks of one generation.
//!
//! No tick opens until every member is ready. A tick is proposed once every member has voted on it, and announced
//! once the log has confirmed it. One proposal is in flight at a time, and it covers every tick that is fully voted.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use repr::{Parity, Time};

use super::Action;
use super::pace::{self, Pace};
use super::paths::Paths;
use crate::clock::{Every, HEARTBEAT, LATE, OVERDUE_TICK, WINDOW};
use crate::ledger::{Command, Ledger, ReplicaReport};
use crate::message::{CallId, Change, Message, Tally, Tick, ToMember, Up};
use crate::tree::{Children, Feed};
use crate::{BroadcastCommand, Commit, Edit, NodeId, Open, Straggler, Topology, Urgency, Vote};

const MAX_BROADCASTS_A_TICK: usize = 16_384;

pub(super) struct Run {
    feed: Feed,
    children: Children,
    tally: Tally,
    /// When all members last finished a step. The next has been their fault only since then.
    voted_at: Duration,
    workers: u64,
    began: Duration,
    /// When every member had recovered.
    ready_at: Option<Duration>,
    pace: Pace,
    /// When the timer that was last asked for goes off.
    timer: Option<Duration>,
    /// When each open tick was opened.
    opened_at: VecDeque<Duration>,
    /// The same for the last tick that has committed.
    committed_opened_at: Option<Duration>,
    /// The latest ticks, each with the uptime at its opening. Unlike `opened_at`, that counts this process's pauses.
    latest_ticks: VecDeque<(Time, Duration)>,
    /// When a tick was last seen to be late, unless the cluster has been idle since.
    late_at: Option<Duration>,
    proposing: bool,
    paths: Paths,
    broadcasts: Vec<BroadcastCommand>,
    /// For each member, the number of its next order.
    broadcasts_taken: Vec<u64>,
    change: Option<Change>,
    replica_reports: BTreeMap<(NodeId, usize), bool>,
    /// Whether former holders have had the chance to be forgotten. Later revisions give it again anyway.
    released: bool,
    revise: Every,
    confirming: bool,
    /// Whether shards are waiting for a checkpoint to move after.
    pub wants_checkpoint: bool,
}

/// The oldest step that some member has not finished.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Awaited {
    /// The tick, or the topology's start while members recover.
    pub time: Time,
    pub since: Duration,
}

impl Run {
    pub fn new(topology: Arc<Topology>, now: Duration) -> Self {
        Self {
            children: Children::new(&topology, None, now),
            tally: Tally::default(),
            voted_at: now,
            workers: topology.members.iter().map(|member| u64::from(member.workers)).sum(),
            began: now,
            ready_at: None,
            pace: Pace::new(now),
            timer: None,
            opened_at: VecDeque::new(),
            committed_opened_at: None,
            latest_ticks: VecDeque::new(),
            late_at: None,
            proposing: false,
            paths: Paths::new(topology.node_at(&topology.coordinator).map(|node| node.0)),
            broadcasts: Vec::new(),
            broadcasts_taken: vec![0; topology.members.len()],
            change: None,
            replica_reports: BTreeMap::new(),
            released: topology.shards.iter().all(|shard| shard.former.is_empty()),
            revise: Every::default(),
            confirming: false,
            wants_checkpoint: false,
            feed: Feed::new(topology),
        }
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.feed.topology
    }

    pub fn age(&self, now: Duration) -> Duration {
        now - self.began
    }

    /// Call this before any event, since that may be the commit of a tick that this process has held up by a pause.
    pub fn note_lateness(&mut self, now: Duration, uptime: Duration) {
        self.paths.advance(uptime);
        let oldest = self.latest_ticks.iter().find(|(time, _)| *time > self.feed.known().committed);
        // So is a tick that it has failed to open.
        let next = self.latest_ticks.back().map(|(_, opened)| *opened + 2 * pace::STREAMING_TICK);
        if oldest
            .map(|(_, opened)| *opened)
            .or(next)
            .is_some_and(|due| uptime >= due + LATE + pace::leeway(self.workers))
        {
            self.late_at = Some(now);
        }
    }

    pub fn late_at(&self) -> Option<Duration> {
        self.late_at
    }

    pub fn was_late_within(&self, now: Duration, span: Duration) -> bool {
        self.late_at.is_some_and(|at| now < at + span)
    }

    /// Whether ticks have lately carried any.
    pub fn has_input(&self, now: Duration) -> bool {
        self.tally.vote.updates > 0 && now < self.pace.input_at + WINDOW
    }

    pub fn keeps_beat(&self) -> Option<bool> {
        self.has_committed().then(|| self.pace.keeps_beat())
    }

    pub fn are_views_behind(&self) -> bool {
        self.tally.vote.are_views_behind
    }

    pub fn has_committed(&self) -> bool {
        self.feed.commit.is_some()
    }

    pub fn is_ready(&self) -> bool {
        self.ready_at.is_some()
    }

    pub fn ready_at(&self) -> Option<Duration> {
        self.ready_at
    }

    /// The members are told with the next heartbeat.
    pub fn report_stragglers(&mut self, stragglers: &[Straggler]) {
        self.feed.stragglers = stragglers.to_vec();
    }

    pub fn set_slow_disk(&mut self, has_slow_disk: bool) {
        self.pace.has_slow_disk = has_slow_disk;
    }

    pub fn silent_children(&self, now: Duration, limit: Duration) -> Vec<NodeId> {
        self.children.silent(now, limit).collect()
    }

    pub fn awaited(&self) -> Option<Awaited> {
        if !self.is_ready() {
            return Some(Awaited { time: self.topology().start, since: self.began });
        }
        let mut open = self.feed.ticks.iter().zip(&self.opened_at);
        let (tick, since) = open.find(|(tick, _)| Some(tick.open.time) > self.tally.voted)?;
        Some(Awaited { time: tick.open.time, since: self.voted_at.max(*since) })
    }

    /// How long recovery took, the first time that it is seen to be over.
    pub fn became_ready(&mut self, now: Duration) -> Option<Duration> {
        if self.is_ready() || self.tally.voted.is_none() {
            return None;
        }
        self.ready_at = Some(now);
        Some(now - self.began)
    }

    pub fn hear(&mut self, now: Duration, up: Up) {
        let from = up.from.0;
        self.children.hear(now, up);
        let tally = self.children.tally(Tally { voted: Some(self.feed.known().opened), ..Tally::default() });
        if std::mem::replace(&mut self.tally, tally).voted < self.tally.voted {
            self.voted_at = now;
        }
        if let Some(time) = self.tally.voted {
            self.paths.voted(time, &self.tally.vote.path, from);
        }
    }

    pub fn take_broadcasts(&mut self, from: NodeId, first: u64, broadcasts: Vec<Bytes>) {
        let taken = &mut self.broadcasts_taken[from.index()];
        let Some(repeated) = taken.checked_sub(first) else { return };
        for bytes in broadcasts.into_iter().skip(repeated as usize).take(MAX_BROADCASTS_A_TICK - self.broadcasts.len())
        {
            self.broadcasts.push(BroadcastCommand { from, bytes });
            *taken += 1;
        }
    }

    /// Of several changes to one version, any will do: the members that asked for the others learn that they lost.
    /// A removal is preferred, since a recovery may be waiting for the room.
    pub fn take_change(&mut self, from: NodeId, call: CallId, catalog: Edit) {
        let rank = |edit: &Edit| (edit.version, edit.only_removes());
        if self.change.as_ref().is_none_or(|waiting| rank(&waiting.catalog) < rank(&catalog)) {
            self.change = Some(Change { from, call, catalog });
        }
    }

    /// A change that only removes entries, and waits for the generation's first tick.
    pub fn waiting_removal(&self) -> Option<&Edit> {
        let edit = &self.change.as_ref().filter(|_| !self.is_ready())?.catalog;
        (edit.version == self.topology().catalog.version + 1 && edit.only_removes()).then_some(edit)
    }

    pub fn take_replica_reports(&mut self, from: NodeId, replica_reports: Vec<ReplicaReport>) {
        for replica_report in replica_reports {
            let copy = self.feed.topology.shards.get(replica_report.shard).and_then(|shard| shard.replica_on(from));
            if copy.is_some_and(|copy| copy.whole != replica_report.whole) {
                self.replica_reports.insert((from, replica_report.shard), replica_report.whole);
            }
        }
    }

    /// A read waits for the first commit, since only then can every member serve it, and for a change to have a tick.
    pub fn takes_reads(&self) -> bool {
        self.has_committed() && self.change.is_none()
    }

    pub fn confirmed(&mut self, uptime: Duration) {
        self.confirming = false;
        self.children.answer_reads(self.read_time(uptime));
    }

    /// Every time announced so far was announced by this coordinator, or is at most the topology's start. Members hold
    /// back an answer that names an open tick, until that has committed. One is named if it is overdue or changes the
    /// catalog, since whoever asked for that may have given up, and be reading to find out.
    pub fn read_time(&self, uptime: Duration) -> Time {
        let overdue = self.latest_ticks.iter().rfind(|(_, opened)| uptime >= *opened + OVERDUE_TICK);
        let changing = self.feed.ticks.iter().find(|tick| tick.change.is_some());
        let awaited = overdue.map(|(time, _)| *time).max(changing.map(|tick| tick.open.time));
        self.feed.known().committed.max(awaited.unwrap_or(Time::MIN))
    }

    /// Says whether ticks have committed.
    pub fn decided(&mut self, now: Duration, ledger: &Ledger, crowded: Vec<NodeId>) -> bool {
        self.proposing = false;
        self.feed.topology = ledger.topology.clone().unwrap_or_else(|| self.topology().clone());
        self.feed.ticks.retain(|tick| tick.open.time > ledger.committed);
        let opened = Vec::from_iter(self.opened_at.drain(..self.opened_at.len() - self.feed.ticks.len()));
        let Some(first) = opened.first() else { return false };
        self.pace.committed(now, now - *first, self.tally.vote.updates);
        // Ticks that are on time and have had nothing to carry for a while leave no backlog for a new generation to add to.
        self.late_at.take_if(|at| now >= self.pace.input_at.max(*at) + WINDOW);
        self.committed_opened_at = opened.last().copied();
        let (time, since, holds) = (ledger.committed, ledger.retention.since(), ledger.holds.clone());
        let (pressure, demand) = (self.tally.vote.pressure, self.tally.vote.demand());
        let checkpoints = ledger.checkpoints;
        let Vote { cost, last_reopened, .. } = self.tally.vote;
        let path = self.paths.committed(time);
        self.feed.commit = Some(Commit {
            time,
            since,
            holds,
            checkpoints,
            pressure,
            demand,
            cost,
            path,
            last_reopened,
            crowded,
            catalog_version: ledger.catalog.version,
            catalog: None,
        });
        true
    }

    /// Proposes, opens and confirms whatever is due.
    pub fn advance(
        &mut self,
        now: Duration,
        uptime: Duration,
        ledger: &Ledger,
        wall: impl FnOnce() -> Time,
        out: &mut Vec<Action>,
    ) {
        if !self.proposing {
            let command = self.revision(now).or_else(|| self.commit(ledger));
            self.proposing = command.is_some();
            out.extend(command.map(Action::Propose));
        }
        self.change.take_if(|change| change.catalog.version != ledger.catalog.version + 1);
        match self.next_open() {
            Some(at) if at <= now => self.open(now, uptime, wall(), ledger.catalog.parity()),
            Some(at) if self.timer.is_none_or(|timer| timer <= now || at < timer) => {
                self.timer = Some(at);
                out.push(Action::Timer(at - now));
            }
            _ => {}
        }
        if self.takes_reads() && !self.confirming && self.children.want_read() {
            self.confirming = true;
            self.children.forward_reads();
            out.push(Action::Confirm(self.topology().generation));
        }
    }

    pub fn send(&mut self, now: Duration, heartbeat: bool, out: &mut Vec<Action>) {
        let send = |to, down| out.push(Action::Send(to, Message::Member(ToMember::Down(down))));
        self.children.send(now, &self.feed, heartbeat, send);
    }

    fn revision(&mut self, now: Duration) -> Option<Command> {
        // Before all are ready, a copy that is thought to be whole may be on a disk that has come back empty.
        let release = self.has_committed();
        let wanted = !self.replica_reports.is_empty() || (release && !self.released);
        if !wanted || !self.revise.due(now, HEARTBEAT) {
            return None;
        }
        self.released |= release;
        let replica_reports = std::mem::take(&mut self.replica_reports).into_iter();
        let replica_reports =
            replica_reports.map(|((node, shard), whole)| (node, ReplicaReport { shard, whole })).collect();
        Some(Command::Revise { generation: self.topology().generation, replica_reports, release })
    }

    fn commit(&self, ledger: &Ledger) -> Option<Command> {
        let mut open = self.feed.ticks.iter().zip(&self.opened_at);
        let (tick, opened) = open.rfind(|(tick, _)| Some(tick.open.time) <= self.tally.voted)?;
        let mut vote = self.tally.vote.checkpoint;
        if self.wants_checkpoint {
            vote.wanted_after = Some(ledger.checkpoints.saved);
        }
        let change = tick.change.as_ref().filter(|_| self.tally.struck != Some(tick.open.time));
        Some(Command::Commit {
            generation: self.topology().generation,
            previous: ledger.committed,
            time: tick.open.time,
            gap: self.committed_opened_at.map_or(Duration::ZERO, |last| *opened - last),
            holds: self.tally.vote.holds.clone(),
            checkpoints: ledger.checkpoints.after(tick.open.time, vote),
            catalog: change.map(|change| change.catalog.clone()),
        })
    }

    fn next_open(&mut self) -> Option<Duration> {
        let ticks = &self.feed.ticks;
        if let Some((_, urgency)) = self.tally.wake_after.filter(|(after, _)| *after >= self.feed.known().opened) {
            self.pace.want(urgency, ticks.is_empty());
        }
        if !self.broadcasts.is_empty() || self.change.is_some() {
            self.pace.want(Urgency::Awaited, ticks.is_empty());
        }
        let may_open = self.is_ready() && ticks.iter().all(|tick| tick.change.is_none());
        self.pace.next_open(ticks.len(), self.tally.vote.backlog, self.workers).filter(|_| may_open)
    }

    fn open(&mut self, now: Duration, uptime: Duration, wall: Time, parity: Option<Parity>) {
        let previous = self.feed.known().opened;
        // Every timer goes by the ticks' times. So while those are ahead of the clocks they go at half speed, and don't stop.
        let elapsed = self.latest_ticks.back().map_or(Duration::ZERO, |(_, opened)| uptime.saturating_sub(*opened));
        let earliest = Time(previous.0 + (elapsed.as_millis() as u64 / 2).max(1));
        let time = wall.max(earliest);
        let time = parity.map_or(time, |parity| parity.first_from(time));
        let is_on_beat = self.pace.opened(now);
        let open = Open { time, previous, is_on_beat, broadcasts: std::mem::take(&mut self.broadcasts) };
        self.latest_ticks.retain(|(time, _)| self.feed.ticks.iter().any(|tick| tick.open.time == *time));
        self.latest_ticks.push_back((open.time, uptime));
        self.paths.open(open.time);
        self.feed.ticks.push_back(Tick { open, change: self.change.take() });
        self.opened_at.push_back(now);
        if parity.is_some() {
            self.pace.skip_a_millisecond(now);
        }
    }
}
