//! The table of all that is known of each node: what it has published, whether it answers, and what is held against it.
//!
//! Silence and hearsay only ever cause a probe. A node is taken for dead when the coordinator's own probes go
//! unanswered until it has been silent for [`min_silence_of_dead`], or its port refuses them. That wait grows by as
//! much as living nodes, this one included, have lately been late, so a busy cluster does not repeat a mistaken
//! eviction. A node that keeps causing trouble is kept out for twice as long each time, so that no fault can turn into
//! a loop of generations.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use consensus::lateness::Lateness;
use exchange::Address;

use super::links::Breaks;
use super::{headroom, stragglers};
use crate::clock::{
    BEAT, Every, GOOD_STANDING, HEARTBEAT, MIN_SILENCE, SILENCE, SLOW, UNFINISHED, WINDOW, beats, min_silence_of_dead,
    time_limit,
};
use crate::coordinator::Action;
use crate::message::Status;
use crate::topology::machines;
use crate::{Backoff, Delay, Measurements, Member, NodeId, Shed, Topology, tree};

/// A ban is a multiple of this, by its offence.
const BANS: Backoff = Backoff { min: MIN_SILENCE, max: MIN_SILENCE.saturating_mul(64), forgiveness: GOOD_STANDING };
/// A node that is shed returns once it has been well for this long. The least spans the gaps in a spell of trouble, and the most
/// lets a trouble that shows only under load cost a few seconds in every quarter of an hour.
const PROBATION: Backoff = Backoff { min: beats(120), max: beats(120 << 6), forgiveness: beats(6000) };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::coordinator) enum Health {
    Alive,
    /// A probe is unanswered, but not for long.
    Doubtful,
    Dead,
}

/// Why a node is left out.
#[derive(Clone, Debug)]
pub(in crate::coordinator) enum Offence {
    Died,
    Unfit(String),
    Stalled,
    /// With whether that showed before any tick was overdue, as a connection that is reset does.
    CutOffFrom(Vec<Address>, bool),
}

pub(in crate::coordinator) struct Roster {
    contacts: BTreeMap<Address, Contact>,
    pub breaks: Breaks,
    time_limit: Duration,
    min_silence_of_dead: Duration,
    lateness: Lateness,
    /// Among the members, as of the last beat.
    median: Measurements,
    /// When a process was last heard from for the first time.
    pub last_arrival: Duration,
}

#[derive(Default)]
struct Contact {
    /// As the current topology lists it.
    member: Option<Member>,
    admitted: Duration,
    /// Whether that was with this generation.
    is_new: bool,
    answer: Option<(Duration, Status)>,
    /// When the probe was sent that `answer` is to.
    answer_asked: Duration,
    unanswered_since: Option<Duration>,
    refused: bool,
    /// Whether it is taken for dead ahead of time, until it answers.
    is_given_up: bool,
    /// When it last answered after that, or nearly.
    late_at: Option<Duration>,
    /// How long it had been silent before it was first probed.
    head_start: Duration,
    probe_again: Every,
    /// The last step of [`BANS`], unless it has been forgiven.
    ban_step: Option<Duration>,
    ban: Option<(Duration, Offence)>,
    /// The latest that it has published, with when they came.
    measured: Option<(Duration, Measurements)>,
    /// The time for which it has been among a few behind.
    lag: Delay,
    /// Its last probation, and when it was last out.
    last_shed: Option<(Duration, Duration)>,
    /// While it is shed: when it was last unwell or silent, and when its disk was last failing.
    unwell_at: Option<Duration>,
    failing_at: Option<Duration>,
}

impl Roster {
    /// Every member of `topology` is doubtful until it has answered. Its coordinator has been silent for a while already.
    pub fn new(topology: Option<&Topology>, predecessor_silence: Duration) -> Self {
        let members = topology.map_or(&[][..], |topology| &topology.members);
        let contact = |member: &Member| {
            let led = topology.is_some_and(|topology| topology.coordinator == member.address);
            // However long it was silent before the election, it has a heartbeat's time to answer.
            let head_start = if led { predecessor_silence.min(MIN_SILENCE - HEARTBEAT) } else { Duration::ZERO };
            let doubtful = Contact { unanswered_since: Some(Duration::ZERO), head_start, ..Contact::default() };
            (member.address.clone(), Contact { member: Some(member.clone()), ..doubtful })
        };
        let contacts = members.iter().map(contact).collect();
        Self {
            contacts,
            breaks: Breaks::default(),
            time_limit: time_limit(members.len()),
            min_silence_of_dead: min_silence_of_dead(members.len()),
            lateness: Lateness::default(),
            median: Measurements::default(),
            last_arrival: Duration::ZERO,
        }
    }

    pub fn time_limit(&self) -> Duration {
        self.time_limit
    }

    pub fn silence_of_dead(&self, now: Duration) -> Duration {
        self.min_silence_of_dead + self.lateness.get(now)
    }

    /// If this process is starved, so probably are others.
    pub fn ran_late(&mut self, now: Duration, delay: Duration) {
        self.lateness.observe(now, delay);
    }

    pub fn begin(&mut self, now: Duration, topology: &Topology) {
        self.min_silence_of_dead = min_silence_of_dead(topology.members.len());
        self.time_limit = time_limit(topology.members.len());
        let mut members: BTreeMap<_, _> = topology.members.iter().map(|member| (&member.address, member)).collect();
        for (address, contact) in &mut self.contacts {
            let member = members.remove(address).cloned();
            contact.is_new = member.is_some() && contact.member.is_none();
            if contact.is_new {
                contact.admitted = now;
            }
            contact.ban.take_if(|_| member.is_some());
            if member.is_some() {
                (contact.unwell_at, contact.failing_at) = (None, None);
            }
            contact.measured.take_if(|_| contact.member != member);
            contact.member = member;
        }
    }

    /// Whether the current topology lists this very process.
    pub fn is_member(&self, member: &Member) -> bool {
        self.contacts.get(&member.address).is_some_and(|contact| contact.member.as_ref() == Some(member))
    }

    /// Whether it was a member before this generation too.
    pub fn is_senior(&self, member: &Member) -> bool {
        self.is_member(member) && !self.contacts[&member.address].is_new
    }

    /// Whether this very process has answered the last probe, if it has had any.
    pub fn has_answered(&self, member: &Member) -> bool {
        self.contacts.get(&member.address).is_some_and(|it| it.unanswered_since.is_none())
            && self.answer(&member.address).is_none_or(|status| status.member == *member)
    }

    /// Asks a node whether it is there, unless it has just been asked and has yet to answer.
    pub fn probe(&mut self, now: Duration, address: &Address, out: &mut Vec<Action>) {
        let contact = self.contacts.entry(address.clone()).or_default();
        if contact.unanswered_since.is_none() {
            contact.probe_again = Every::default();
        }
        if contact.probe_again.due(now, HEARTBEAT) {
            contact.unanswered_since.get_or_insert(now);
            out.push(Action::Probe { to: address.clone(), asked: now });
        }
    }

    /// Probes a member that has not been heard for [`SILENCE`], and its children, since a dead relay can't say that they are
    /// silent. Nor can one of those that has yet to answer.
    pub fn probe_silent(&mut self, now: Duration, topology: &Topology, node: NodeId, out: &mut Vec<Action>) {
        let mut suspects = vec![(node, true)];
        while let Some((node, is_silent)) = suspects.pop() {
            let address = &topology.member(node).address;
            self.probe(now, address, out);
            let Some(contact) = self.contacts.get_mut(address) else { continue };
            let probed_for = now - contact.unanswered_since.unwrap_or(now);
            contact.head_start = contact.head_start.max(SILENCE.saturating_sub(probed_for));
            if is_silent || probed_for >= BEAT {
                suspects.extend(tree::children(topology, Some(node)).map(|child| (child, false)));
            }
        }
    }

    pub fn answered(&mut self, now: Duration, asked: Duration, status: Status) {
        let Some(contact) = self.contacts.get_mut(&status.member.address) else { return };
        if status.member.workers == 0 || !(contact.answer_asked..=now).contains(&asked) {
            return;
        }
        let known = contact.answer.as_ref().map(|(_, last)| &last.member).or(contact.member.as_ref());
        if let Some(since) = contact.unanswered_since.filter(|_| known == Some(&status.member)) {
            self.lateness.observe(now, now - since);
            contact.late_at = (contact.is_given_up || now - since >= SLOW).then_some(now).or(contact.late_at);
        }
        (contact.answer_asked, contact.head_start, contact.is_given_up) = (asked, Duration::ZERO, false);
        if contact.answer.as_ref().is_none_or(|(_, last)| last.member != status.member) {
            self.last_arrival = now;
        }
        contact.measured = Some((now, status.measurements));
        (contact.answer, contact.unanswered_since, contact.refused) = (Some((now, status)), None, false);
    }

    pub fn hear(&mut self, now: Duration, from: &Address, measurements: Measurements) {
        self.contacts.entry(from.clone()).or_default().measured = Some((now, measurements));
    }

    /// A node's figures, if they are recent.
    pub fn measurements(&self, now: Duration, address: &Address) -> Option<Measurements> {
        self.contacts.get(address)?.measured.filter(|(at, _)| now < *at + 2 * WINDOW).map(|(_, figures)| figures)
    }

    /// By [`crate::NodeId`].
    pub fn measured_members(&self, now: Duration, topology: &Topology) -> Vec<Option<Measurements>> {
        topology.members.iter().map(|member| self.measurements(now, &member.address)).collect()
    }

    /// Notes which of the nodes that are shed still have what they were shed for. On a busy machine every figure stands out
    /// now and then, and if each began the probation again, it might never end.
    pub fn follow_probations(&mut self, now: Duration, topology: &Topology) {
        self.median = stragglers::median(&self.measured_members(now, topology)).unwrap_or(self.median);
        for shed in &topology.shed {
            let own = self.measurements(now, &shed.member.address);
            let is_failing = own.is_some_and(|own| own.has_failing_disk());
            let is_same = |slowness| std::mem::discriminant(&slowness) == std::mem::discriminant(&shed.slowness);
            let is_unwell = is_failing || own.is_none_or(|own| stragglers::symptoms(&own, &self.median).any(is_same));
            let contact = self.contacts.entry(shed.member.address.clone()).or_default();
            contact.last_shed = Some((Duration::from_secs(shed.probation_s.into()), now));
            contact.unwell_at = contact.unwell_at.filter(|_| !is_unwell).or(Some(now));
            contact.failing_at = is_failing.then_some(now).or(contact.failing_at);
        }
    }

    pub fn next_probation_s(&self, now: Duration, member: &Member) -> u32 {
        PROBATION.next(now, self.contacts.get(&member.address).and_then(|it| it.last_shed)).as_secs() as u32
    }

    /// Whether this very process was shed, and has yet to be well for long enough.
    fn is_on_probation(&self, now: Duration, topology: &Topology, member: &Member) -> bool {
        let is_serving = |(shed, contact): (&Shed, &Contact)| {
            // A slow node is better than too few copies, or than refusing writes.
            let is_needed = machines(&topology.members) < topology.copies as usize
                || headroom::is_any_full(&self.measured_members(now, topology));
            let unfit_at = if is_needed { contact.failing_at } else { contact.unwell_at.or(Some(now)) };
            unfit_at.is_some_and(|at| now < at + Duration::from_secs(shed.probation_s.into()))
        };
        let shed = topology.shed.iter().find(|shed| shed.member == *member);
        shed.zip(self.contacts.get(&member.address)).is_some_and(is_serving)
    }

    /// Whether most members' are.
    pub fn are_disks_failing(&self) -> bool {
        self.median.has_failing_disk()
    }

    /// Whether a node's disk is failing, and the members' are not as bad.
    pub fn has_worse_disk(&self, status: &Status) -> bool {
        status.measurements.has_failing_disk() && stragglers::has_slower_disk(&status.measurements, &self.median)
    }

    pub fn refused(&mut self, address: &Address) {
        if let Some(contact) = self.contacts.get_mut(address).filter(|contact| contact.unanswered_since.is_some()) {
            contact.refused = true;
        }
    }

    pub fn beat(&mut self, now: Duration, out: &mut Vec<Action>) {
        let last_word = |contact: &Contact| contact.answer.as_ref().map(|(at, _)| *at).max(contact.unanswered_since);
        self.breaks.forget(now);
        self.contacts.retain(|_, it| it.member.is_some() || last_word(it).is_some_and(|at| now < at + 2 * BANS.max));
        let silence_of_dead = self.silence_of_dead(now);
        for (address, contact) in &mut self.contacts {
            // A member that is taken for dead but could not be evicted may come back without saying so.
            let period = if contact.health(now, silence_of_dead) == Health::Dead { self.time_limit } else { HEARTBEAT };
            if contact.member.is_some() && contact.unanswered_since.is_some() && contact.probe_again.due(now, period) {
                out.push(Action::Probe { to: address.clone(), asked: now });
            }
        }
    }

    pub fn health(&self, now: Duration, address: &Address) -> Health {
        self.contacts.get(address).map_or(Health::Dead, |contact| contact.health(now, self.silence_of_dead(now)))
    }

    /// Whether a node would be dead, had it only half of [`MIN_SILENCE`].
    pub fn is_overdue(&self, now: Duration, address: &Address) -> bool {
        let limit = self.silence_of_dead(now) - MIN_SILENCE / 2;
        self.contacts.get(address).is_some_and(|contact| contact.health(now, limit) == Health::Dead)
    }

    pub fn give_up(&mut self, address: &Address) {
        self.contacts.entry(address.clone()).or_default().is_given_up = true;
    }

    /// Whether no node has just been late, and this one not for a long time. So one that stalls is wrongly evicted only once.
    pub fn has_been_prompt(&self, now: Duration, address: &Address) -> bool {
        let late_at = self.contacts.get(address).and_then(|contact| contact.late_at);
        self.lateness.get(now) < SLOW && late_at.is_none_or(|at| now >= at + PROBATION.forgiveness)
    }

    /// A node's last answer.
    pub fn answer(&self, address: &Address) -> Option<&Status> {
        self.contacts.get(address)?.answer.as_ref().map(|(_, status)| status)
    }

    /// The answers of living nodes that are too new for what they say of links to be out of date.
    pub fn recent_answers(&self, now: Duration) -> impl Iterator<Item = &Status> {
        let is_recent = move |it: &&Status| now < self.contacts[&it.member.address].answer_asked + self.time_limit;
        self.present(now).filter(is_recent)
    }

    /// The last answers of the members that are not dead, and of the other nodes that have just answered.
    pub fn present(&self, now: Duration) -> impl Iterator<Item = &Status> {
        let silence_of_dead = self.silence_of_dead(now);
        self.contacts.values().filter_map(move |contact| {
            let (at, status) = contact.answer.as_ref()?;
            let is_recent = contact.member.is_some() || now < *at + self.time_limit;
            (is_recent && contact.health(now, silence_of_dead) != Health::Dead).then_some(status)
        })
    }

    /// The views that were under way in more than one crash or stuck step. One alone may be chance.
    pub fn views_to_set_aside(&self) -> BTreeSet<u64> {
        let answers = self.contacts.values().filter_map(|contact| contact.answer.as_ref());
        let mut blamed = BTreeSet::new();
        answers
            .flat_map(|(_, status)| status.blamed_views.iter().copied())
            .filter(|&view| !blamed.insert(view))
            .collect()
    }

    /// Charges the `laggards` for a `period` of the step that is `overdue` by so much. Those that have had enough are banned.
    ///
    /// The ends of a cut link are behind too. So a node's time counts from the roll call that finds it behind, and from
    /// the tick's opening only if it reaches every member. Even then half must be its own, as one is always the last.
    pub fn charge(&mut self, now: Duration, laggards: &[Address], period: Duration, overdue: Duration) {
        let members = Vec::from_iter(self.contacts.values().filter_map(|it| Some(it.member.as_ref()?.address.clone())));
        // Where all disks are slow, the node that has the most files to sync is behind through no fault of its own.
        let is_excused = |own: &Measurements| own.sync() >= SLOW && !stragglers::has_slower_disk(own, &self.median);
        for (address, contact) in &mut self.contacts {
            let is_charged = laggards.contains(address) && !contact.measured.is_some_and(|(_, own)| is_excused(&own));
            contact.lag = contact.lag.after(period, if is_charged { period } else { Duration::ZERO });
        }
        for laggard in laggards {
            let Some(contact) = self.contacts.get_mut(laggard) else { continue };
            let reaches_all = |it: &Status| members.iter().all(|peer| peer == laggard || it.reached.contains_key(peer));
            let is_alone = overdue >= UNFINISHED && contact.answer.as_ref().is_some_and(|(_, it)| reaches_all(it));
            if contact.lag.get() >= if is_alone { UNFINISHED / 2 } else { UNFINISHED } {
                contact.lag = Delay::default();
                self.ban(now, laggard, Offence::Stalled);
            }
        }
    }

    pub fn ban(&mut self, now: Duration, address: &Address, offence: Offence) {
        let Some(contact) = self.contacts.get_mut(address) else { return };
        if contact.ban.as_ref().is_some_and(|(until, _)| now < *until) {
            return;
        }
        let step = BANS.next(now, contact.ban_step.map(|last| (last, contact.admitted)));
        contact.ban_step.take_if(|_| step == BANS.min);
        // A death that is seen at once costs the others little, and the node is worth more in than out. But one that
        // dies just after it was let in is probably crashing because of that.
        if matches!(offence, Offence::Died) && contact.refused && now >= contact.admitted + MIN_SILENCE {
            return contact.ban = Some((now, offence));
        }
        let length = match offence {
            // A restart or two is ordinary, and should cost no more than it must.
            Offence::Died => Duration::from_secs(step.as_secs() / 4),
            // Trying again costs no more than that did, so it need be no rarer than after a death.
            Offence::CutOffFrom(_, true) => (2 * step).min(BANS.max / 4),
            Offence::CutOffFrom(_, false) => 2 * step,
            Offence::Unfit(_) | Offence::Stalled => 8 * step,
        };
        contact.ban_step = Some(step);
        contact.ban = Some((now + length.min(BANS.max), offence));
    }

    /// Whether a node is banned or on probation, or has yet to reach the members that it was cut off from.
    pub fn keeps_out(&self, now: Duration, topology: &Topology, status: &Status) -> bool {
        let unreached = |peer: &Address| topology.node_at(peer).is_some() && !status.reached.contains_key(peer);
        let is_banned = match self.ban_of(&status.member.address) {
            Some((until, _)) if now < *until => true,
            Some((_, Offence::CutOffFrom(peers, _))) => !self.is_member(&status.member) && peers.iter().any(unreached),
            _ => false,
        };
        is_banned || self.is_on_probation(now, topology, &status.member)
    }

    /// Whether a node has lately held ticks up in a way that it would whoever the other members were.
    pub fn is_at_fault(&self, now: Duration, status: &Status) -> bool {
        matches!(self.ban_of(&status.member.address), Some((until, Offence::Unfit(_) | Offence::Stalled)) if now < *until)
    }

    fn ban_of(&self, address: &Address) -> Option<&(Duration, Offence)> {
        self.contacts.get(address)?.ban.as_ref()
    }

    /// Why a node is not a member, as a clause, and whom it must reach to become one. The clause is empty if nothing is against it.
    pub fn explain_absence(&self, now: Duration, address: &Address) -> (String, Vec<Address>) {
        let is_member = |peer: &&Address| self.contacts.get(*peer).is_some_and(|it| it.member.is_some());
        let missed = self.answer(address).into_iter().flat_map(|status| &status.findings.missed);
        let mut peers = Vec::from_iter(missed.filter(is_member).cloned());
        let ban = self.ban_of(address);
        if let Some((_, Offence::CutOffFrom(cut_from, _))) = ban {
            peers.clone_from(cut_from);
        }
        let reason = match ban.filter(|(until, _)| now <= *until) {
            _ if !peers.is_empty() => {
                &format!("it can't reach {}", Vec::from_iter(peers.iter().map(Address::to_string)).join(", "))
            }
            _ if self.answer(address).is_some_and(|status| self.has_worse_disk(status)) => "its disk is too slow",
            Some((_, Offence::Died)) => "it did not answer",
            Some((_, Offence::Stalled)) => "it kept the others waiting",
            Some((_, Offence::Unfit(reason))) => reason,
            Some((_, Offence::CutOffFrom(..))) | None => "",
        };
        (reason.into(), peers)
    }
}

impl Contact {
    fn health(&self, now: Duration, silence_of_dead: Duration) -> Health {
        match self.unanswered_since {
            None => Health::Alive,
            Some(_) if self.refused || self.is_given_up => Health::Dead,
            Some(since) if now + self.head_start >= since + silence_of_dead => Health::Dead,
            Some(_) => Health::Doubtful,
        }
    }
}
