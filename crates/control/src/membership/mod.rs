//! A node's side of the protocol, as a state machine with no I/O or clock of its own.
//!
//! It enters only a topology that names this very process, and that is later than all it has witnessed. It gives the
//! node each tick once and in order, and passes on a vote only in the generation that it was cast in. Every call
//! is answered within [`CALL_LIMIT`].

mod calls;
mod gauges;
mod part;
mod reach;
mod round_trips;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use exchange::Address;
use repr::{Generation, HashRange, HashRanges, Time};

use crate::clock::{Awake, BEAT, Every, HEARTBEAT, Now, OVERDUE_TICK, SLOW, WINDOW, silence_of_link, time_limit};
use crate::message::{CallId, CatalogAt, Down, Findings, Message, Notice, Status, ToCoordinator, ToMember};
use crate::{
    Catalog, Directive, Error, Member, Outlook, Preparation, Space, Topology, Trouble, Urgency, Vote, Witnessed,
};
pub(crate) use calls::Call;
use calls::Calls;
use gauges::Gauges;
pub(crate) use gauges::Sample;
use part::Part;
pub(crate) use reach::MAX_FULL_SURVEY;
use reach::Reach;
use round_trips::RoundTrips;

/// Clients are promised an answer within 15 s.
pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(13);
/// With no commit for this long, the cluster no longer counts as committing ticks.
const STALE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) enum Event {
    Beat,
    Message(ToMember),
    Wake(Urgency),
    Measured(Sample),
    Call(CallId, Call),
    /// See [`Status::blamed_views`].
    Blame(Vec<u64>),
    /// See [`Status::held`].
    Held(HashRanges),
    /// The node has carried out [`Directive::Prepare`].
    Prepared,
    /// The node's word about a generation, which counts only while that generation lasts.
    Report(Generation, Report),
}

#[derive(Debug)]
pub(crate) enum Report {
    Ready,
    Vote(Time, Vote),
    Strike(Time),
    /// Give one only if [`Membership::check_broadcast`] allows it.
    BroadcastCommand(Bytes),
    Copy {
        range: HashRange,
        whole: bool,
    },
    Trouble(Trouble),
}

#[derive(Debug)]
pub(crate) enum Action {
    Send(Address, Message),
    /// To whichever node is thought to lead the log.
    Hello(Member),
    Direct(Directive),
    Answer(CallId, Result<Time, Error>),
    /// Stop for good: the coordinator has lost something that this node saw committed.
    Fork(String),
}

pub(crate) struct Membership {
    me: Member,
    capacity_bytes: u64,
    witnessed: Witnessed,
    awake: Awake,
    /// The last topology entered. It outlives `part`, for the sake of the outlook.
    topology: Option<Arc<Topology>>,
    part: Option<Part>,
    /// The last that the node was given, with the edits that have committed since.
    catalog: Catalog,
    /// The uptime at this generation's last commit.
    committed_at: Option<Duration>,
    /// How urgent the input is that no tick has taken, if there is any. It carries over into the next generation.
    input: Option<Urgency>,
    gauges: Gauges,
    /// The uptimes at the last beat, and when a tick was last seen to be slow.
    beat_at: Duration,
    slow_at: Option<Duration>,
    round_trips: RoundTrips,
    calls: Calls,
    notice: Option<(Duration, Notice)>,
    reach: Reach,
    /// When it last saw a tick commit, in any generation, or else began.
    quiet_since: Duration,
    survey: Every,
    blamed_views: Vec<u64>,
    held: HashRanges,
    /// The last catalog that the node was told to prepare for, and the last that it has.
    preparing: CatalogAt,
    prepared: CatalogAt,
    heartbeat: Every,
    hello: Every,
}

impl Membership {
    pub fn new(me: Member, capacity_bytes: u64, witnessed: Witnessed) -> Self {
        Self {
            me,
            capacity_bytes,
            witnessed,
            awake: Awake::default(),
            topology: None,
            part: None,
            catalog: Catalog::default(),
            committed_at: None,
            input: None,
            gauges: Gauges::default(),
            beat_at: Duration::ZERO,
            slow_at: None,
            round_trips: RoundTrips::default(),
            calls: Calls::default(),
            notice: None,
            reach: Reach::default(),
            quiet_since: Duration::ZERO,
            survey: Every::default(),
            blamed_views: Vec::new(),
            held: HashRanges::empty(),
            preparing: CatalogAt::default(),
            prepared: CatalogAt::default(),
            heartbeat: Every::default(),
            hello: Every::default(),
        }
    }

    pub fn on(&mut self, now: Now, event: Event) -> Vec<Action> {
        let awake = self.awake.advance(now);
        let mut out = Vec::new();
        let mut heartbeat = false;
        match event {
            Event::Beat => {
                heartbeat = self.heartbeat.due(awake, HEARTBEAT);
                self.beat(now, awake, &mut out);
                out.extend(self.measure_distance(now, awake, heartbeat));
            }
            Event::Message(message) => self.receive(now, awake, message, &mut out),
            Event::Wake(urgency) if self.input >= Some(urgency) => return out,
            Event::Wake(urgency) => self.input = Some(urgency),
            Event::Blame(views) => self.blamed_views = views,
            Event::Held(held) => self.held = held,
            Event::Prepared => {
                self.prepared = self.preparing;
                out.extend(self.part.is_none().then(|| Action::Hello(self.me.clone())));
            }
            Event::Measured(sample) => {
                if self.gauges.take(now.uptime, sample, self.round_trips.typical()) {
                    self.part.iter_mut().for_each(|part| part.take_measurements(self.gauges.latest));
                }
            }
            Event::Call(id, call) => {
                self.calls.add(now.uptime + CALL_LIMIT, id, call, self.topology.as_deref(), &mut out)
            }
            Event::Report(generation, report) => {
                if let Some(part) = self.part.as_mut().filter(|part| part.topology().generation == generation) {
                    part.report(report, &mut self.calls, &mut out);
                }
            }
        }
        if let Some(part) = &mut self.part {
            part.send(awake, self.input, heartbeat, &mut self.calls, &mut out);
        }
        out
    }

    /// Stops asking for a change to the catalog, and won't answer its call. Only a tick that is open here can make it.
    pub fn withdraw(&mut self, change: CallId) {
        self.calls.withdraw(change);
    }

    /// Whether an order for `generation` would be taken.
    pub fn check_broadcast(&self, generation: Generation) -> Result<(), Error> {
        match self.part.as_ref().filter(|part| part.topology().generation == generation) {
            None => Err(Error::Unavailable(format!("generation {generation} is over"))),
            Some(part) if part.broadcasts_are_full() => Err(Error::Unavailable("too many orders are waiting".into())),
            Some(_) => Ok(()),
        }
    }

    pub fn outlook(&self, now: Now) -> Outlook {
        let ready = self.is_ready(now);
        let notice = self.recent_notice(now).filter(|_| !ready);
        Outlook {
            ready,
            incarnation: self.me.incarnation,
            time: self.witnessed.time,
            topology: self.topology.clone(),
            voters: Vec::new(),
            waiting: (!ready).then(|| self.why_waiting(now)),
            missing: notice.map(|notice| notice.missing.clone()).unwrap_or_default(),
            lacks_memory: notice.is_some_and(|notice| notice.lacks_memory),
            stragglers: self.part.as_ref().map(|part| part.stragglers().to_vec()).unwrap_or_default(),
            measurements: self.gauges.latest,
        }
    }

    /// A cold start may be decided before the first measurements are in, and needs this one.
    pub fn set_disk(&mut self, disk: Space) {
        self.gauges.latest.disk = disk;
    }

    /// A cluster whose ticks are quick sends no pings.
    fn measure_distance(&mut self, now: Now, awake: Duration, heartbeat: bool) -> Option<Action> {
        let last_beat = std::mem::replace(&mut self.beat_at, now.uptime);
        self.round_trips.ran_late(now.uptime.saturating_sub(last_beat + BEAT));
        if self.part.as_ref().is_none_or(|part| part.tick_age(awake) >= SLOW) {
            self.slow_at = Some(now.uptime);
        }
        if self.slow_at.is_none_or(|at| now.uptime >= at + WINDOW) {
            self.round_trips = RoundTrips::default();
            return None;
        }
        let peer = self.round_trips.next_peer(&self.me, self.topology.as_ref().filter(|_| heartbeat)?)?;
        Some(self.ping(now, &peer))
    }

    fn ping(&self, now: Now, peer: &Address) -> Action {
        Action::Send(peer.clone(), Message::Member(ToMember::Ping { from: self.me.address.clone(), sent: now.uptime }))
    }

    fn is_ready(&self, now: Now) -> bool {
        self.committed_at.is_some_and(|at| now.uptime < at + STALE)
    }

    fn recent_notice(&self, now: Now) -> Option<&Notice> {
        self.notice.as_ref().filter(|(at, _)| now.uptime < *at + 2 * STALE).map(|(_, notice)| notice)
    }

    fn why_waiting(&self, now: Now) -> String {
        match (self.recent_notice(now), &self.part) {
            (Some(notice), _) => notice.reason.clone(),
            (None, Some(part)) if self.committed_at.is_none() => {
                format!("generation {} is starting", part.topology().generation)
            }
            (None, _) => "this node can't reach a coordinator".into(),
        }
    }

    fn part_in(&mut self, generation: Generation) -> Option<&mut Part> {
        self.part.as_mut().filter(|part| part.topology().generation == generation)
    }

    fn nodes(&self) -> usize {
        self.topology.as_ref().map_or(0, |topology| topology.members.len())
    }

    fn findings(&self, awake: Duration) -> Findings {
        let missed = self.reach.missed(awake, silence_of_link(self.nodes()));
        Findings { missed, has_hung_disk: self.gauges.latest.has_hung_disk() }
    }

    fn try_to_reach(&mut self, now: Now, awake: Duration, peers: &[Address], out: &mut Vec<Action>) {
        for peer in peers.iter().filter(|peer| **peer != self.me.address) {
            self.reach.ask(awake, peer);
            out.push(self.ping(now, peer));
        }
    }

    fn status(&self, now: Now, awake: Duration) -> Status {
        Status {
            member: self.me.clone(),
            wall: now.wall,
            witnessed: self.witnessed,
            entered: self.topology.as_ref().map(|topology| topology.generation),
            voted: self.part.as_ref().and_then(Part::voted),
            measurements: self.gauges.latest,
            capacity_bytes: self.capacity_bytes,
            held: if self.is_ready(now) { HashRanges::empty() } else { self.held.clone() },
            reached: self.reach.reached(awake, silence_of_link(self.nodes())),
            findings: self.findings(awake),
            blamed_views: self.blamed_views.clone(),
            prepared: self.prepared,
            is_preparing: self.preparing != self.prepared,
        }
    }

    fn beat(&mut self, now: Now, awake: Duration, out: &mut Vec<Action>) {
        if self.calls.any_overdue(now.uptime) {
            let reason = self.why_waiting(now);
            self.calls.expire(now.uptime, &reason, out);
        }
        let nodes = self.nodes();
        self.reach.forget_unasked(awake, silence_of_link(nodes));
        let is_drained = self.notice.as_ref().is_some_and(|(_, notice)| notice.drained);
        let is_stalled = awake >= self.quiet_since + OVERDUE_TICK && !is_drained;
        if is_stalled && nodes <= MAX_FULL_SURVEY && self.survey.due(awake, time_limit(nodes) / 3) {
            let known = self.topology.iter().flat_map(|it| it.members.iter().chain(it.absent.iter().rev()));
            let peers = Vec::from_iter(known.take(MAX_FULL_SURVEY).map(|node| node.address.clone()));
            self.try_to_reach(now, awake, &peers, out);
        }
        // Until a coordinator has answered there is nobody to overwhelm, and joining should be quick.
        let period =
            if self.topology.is_none() && self.notice.is_none() { Duration::ZERO } else { time_limit(nodes) / 3 };
        let settling = self.part.as_ref().is_some_and(|part| part.age(awake) < time_limit(nodes) / 2);
        if !self.is_ready(now) && !settling && self.hello.due(awake, period) {
            out.push(Action::Hello(self.me.clone()));
        }
    }

    fn receive(&mut self, now: Now, awake: Duration, message: ToMember, out: &mut Vec<Action>) {
        match message {
            ToMember::Down(down) => self.down(now, awake, down, out),
            ToMember::Up(up) => {
                if let Some(part) = self.part_in(up.generation) {
                    part.hear_child(awake, up);
                }
            }
            ToMember::Probe { coordinator, asked } => {
                let answer = ToCoordinator::Answer { asked, status: self.status(now, awake) };
                out.push(Action::Send(coordinator, Message::Coordinator(answer)));
            }
            ToMember::Notice(notice) => self.take_notice(now, awake, notice, out),
            ToMember::Prepare(at, preparation) => self.prepare(at, preparation, out),
            ToMember::DrainRefused { address, reason } => self.calls.drain_refused(&address, &reason, out),
            ToMember::Ping { from, sent } => {
                let pong = ToMember::Pong { from: self.me.address.clone(), sent, findings: self.findings(awake) };
                out.push(Action::Send(from, Message::Member(pong)));
            }
            ToMember::Pong { from, sent, findings } => {
                self.round_trips.observe(&from, now.uptime.saturating_sub(sent));
                self.reach.hear(awake, &from, findings);
            }
        }
    }

    fn take_notice(&mut self, now: Now, awake: Duration, notice: Notice, out: &mut Vec<Action>) {
        if notice.excluded && self.part.take_if(|part| part.topology().generation < notice.generation).is_some() {
            self.committed_at = None;
            let drained = notice.drained || notice.shed;
            out.push(Action::Direct(Directive::Excluded { reason: notice.reason.clone(), drained }));
        }
        self.try_to_reach(now, awake, &notice.must_reach, out);
        self.notice = Some((now.uptime, notice));
    }

    /// Takes one catalog at a time, and none that is older than what the node has.
    fn prepare(&mut self, at: CatalogAt, preparation: Preparation, out: &mut Vec<Action>) {
        let is_new =
            at > self.prepared && self.topology.as_ref().is_none_or(|topology| topology.generation < at.generation);
        if is_new && self.part.is_none() && self.preparing == self.prepared {
            self.preparing = at;
            self.catalog = preparation.catalog.clone();
            out.push(Action::Direct(Directive::Prepare(preparation)));
        }
    }

    fn down(&mut self, now: Now, awake: Duration, mut down: Down, out: &mut Vec<Action>) {
        if let Some(topology) =
            down.topology.as_mut().filter(|topology| topology.evaluator_changed != down.evaluator_changed)
        {
            Arc::make_mut(topology).evaluator_changed = down.evaluator_changed;
        }
        if let Some((topology, lineage)) = down.topology.as_mut().zip(down.lineage.take())
            && topology.lineage != lineage
        {
            Arc::make_mut(topology).lineage = lineage;
        }
        match down.topology.take() {
            Some(topology) if !down.omits_catalog => self.enter(awake, topology, out),
            Some(mut topology) if topology.catalog.version == self.catalog.version => {
                Arc::make_mut(&mut topology).catalog = self.catalog.clone();
                self.enter(awake, topology, out);
            }
            _ => {}
        }
        let Some(part) = self.part.as_mut().filter(|part| part.topology().generation == down.generation) else {
            return;
        };
        let before = part.known();
        part.hear_parent(awake, down, &mut self.catalog, &mut self.calls, out);
        let after = part.known();
        self.input.take_if(|_| after.opened != before.opened);
        if after.committed > before.committed {
            self.witnessed.time = after.committed;
            (self.reach, self.quiet_since) = (Reach::default(), awake);
            (self.committed_at, self.notice) = (Some(now.uptime), None);
        }
        if after.revision > before.revision {
            self.topology = Some(part.topology().clone());
        }
    }

    fn enter(&mut self, awake: Duration, topology: Arc<Topology>, out: &mut Vec<Action>) {
        if topology.generation <= self.witnessed.generation || !topology.is_well_formed() {
            return;
        }
        let Witnessed { generation, time } = self.witnessed;
        let end = topology.ended_at(generation);
        if end < time {
            return out.push(Action::Fork(format!(
                "this node saw time {time} committed in generation {generation}, but the coordinator says that it ended at {end}"
            )));
        }
        // That generation went on without this node, so this one is over, and its catalog may be out of date.
        if topology.generation <= self.preparing.generation {
            return;
        }
        let Some(me) = topology.nodes().find(|node| *topology.member(*node) == self.me) else { return };
        self.witnessed = Witnessed { generation: topology.generation, time: topology.start };
        (self.committed_at, self.notice) = (None, None);
        self.reach.doubt();
        // What it did while it was left out has cost the ticks nothing.
        if self.part.is_none() && !self.gauges.latest.has_failing_disk() {
            self.gauges.latest.delays = Default::default();
        }
        self.catalog = topology.catalog.clone();
        self.part = Some(Part::new(topology.clone(), me, awake));
        self.topology = Some(topology.clone());
        out.push(Action::Direct(Directive::Enter(topology.clone())));
        self.calls.enter(&topology, out);
    }
}
