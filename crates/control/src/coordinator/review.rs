//! Decides when a new generation is needed, and who is in it.
//!
//! A failure is acted on as soon as the verdicts on its neighbours are in. Arrivals, drains and moves wait until the
//! cluster is committing. No generation starts unless some member may hold each shard, and no living node is left
//! out while the cluster needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use trace::{Generation, PlaceRange};

use super::roster::{GOOD_STANDING, Health, Offence};
use super::stall::Stall;
use super::{Action, Coordinator, Phase};
use crate::era::{can_save, machines};
use crate::ledger::{Command, Draft};
use crate::message::Status;
use crate::placement::{self, Site};
use crate::{Era, Incarnation, Member, NodeId, Shard};

/// When most nodes have just started, the others get this long after the last arrival before they are evicted.
const COLD_WAIT: Duration = Duration::from_secs(8);
/// How long to wait for a shard's whole copies, before trying to piece it together from other holders.
const WHOLE_COPY_WAIT: Duration = Duration::from_secs(5);
/// Nodes tend to arrive together, and should join in one generation.
const ARRIVAL_WAIT: Duration = Duration::from_millis(300);
/// The least time between two generations that only try again. It doubles while the trouble lasts.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A link that breaks twice within this time is not going to mend by itself.
const LINK_MEMORY: Duration = Duration::from_secs(60);
/// How long one step of a move should keep ticks waiting.
const MOVE_PAUSE: Duration = Duration::from_millis(1500);
const MOST_ABSENT: usize = 256;

/// What is wrong with the current generation.
#[derive(Default)]
pub(super) struct Concerns {
    pub stall: Stall,
    /// Who complained, and about whom.
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
    pub unfit: BTreeSet<NodeId>,
    pub blocked: Option<Blocked>,
    /// Since when a new generation has been wanted.
    wanted_since: Option<Duration>,
    earlier_links: BTreeMap<[Incarnation; 2], (Generation, Duration)>,
    next_retry: Duration,
    retries: u32,
}

/// Why no generation can start.
pub(super) struct Blocked {
    pub reason: String,
    pub missing: Vec<PlaceRange>,
}

impl Concerns {
    pub fn begin(&mut self) {
        self.stall.begin();
        self.broken_links.clear();
        self.unfit.clear();
        (self.blocked, self.wanted_since) = (None, None);
    }

    fn retried(&mut self, now: Duration) {
        self.retries = if now < self.next_retry + GOOD_STANDING { self.retries + 1 } else { 1 };
        self.next_retry = now + RETRY_GAP * (1 << (self.retries - 1).min(4));
    }
}

/// Paces the switches of moving shards, by how long the last one took.
#[derive(Default)]
pub(super) struct Moves {
    /// How many shards a worker gained at most in the current generation, if it is a step of a move.
    last_step: Option<usize>,
    next_step: usize,
    not_before: Duration,
}

impl Moves {
    pub fn recovered(&mut self, now: Duration, took: Duration) {
        let scaled = |step: usize| (step as u128 * MOVE_PAUSE.as_millis() / took.as_millis().max(1)).min(1 << 16);
        self.next_step = self.last_step.map_or(0, scaled) as usize;
        // Input piles up during a pause, and should be worked off before the next.
        self.not_before = now + (2 * took).min(Duration::from_secs(20));
    }
}

impl Coordinator {
    pub(super) fn review(&mut self, now: Duration, out: &mut Vec<Action>) {
        if matches!(self.phase, Phase::Beginning) {
            return;
        }
        let drafted = match self.ledger.era.clone() {
            None => self.review_founding(now),
            Some(era) => self.review_era(now, &era),
        };
        self.concerns.blocked = None;
        match drafted {
            Ok(Some(draft)) => {
                (self.phase, self.drains) = (Phase::Beginning, BTreeSet::new());
                out.push(Action::Propose(Command::Begin(Box::new(draft))));
            }
            Ok(None) => {}
            Err(blocked) => self.concerns.blocked = Some(blocked),
        }
    }

    fn review_founding(&self, now: Duration) -> Result<Option<Draft>, Blocked> {
        self.check_not_behind(now)?;
        let members = sorted(self.roster.present(now));
        let expect = self.settings.expect;
        // The log was founded by all of them, so any that stay away have failed since.
        if members.is_empty() || (members.len() < expect && now < self.roster.last_arrival + 4 * COLD_WAIT) {
            return Err(blocked(format!("{} of the {expect} nodes that are expected have joined", members.len())));
        }
        Ok(Some(self.draft(None, members)))
    }

    /// Going on from a log that has lost its end would undo what was acknowledged.
    fn check_not_behind(&self, now: Duration) -> Result<(), Blocked> {
        let is_ahead = |it: &&Status| {
            it.witnessed.generation > self.ledger.generation() || it.witnessed.time > self.ledger.committed
        };
        let Some(Status { member, witnessed, .. }) = self.roster.present(now).find(is_ahead) else { return Ok(()) };
        Err(blocked(format!(
            "{} has seen time {} committed in generation {}, but the coordinator's log ends at {} in generation {}; \
             start the nodes that have the rest of the log",
            member.address,
            witnessed.time,
            witnessed.generation,
            self.ledger.committed,
            self.ledger.generation()
        )))
    }

    fn review_era(&mut self, now: Duration, era: &Era) -> Result<Option<Draft>, Blocked> {
        self.check_not_behind(now)?;
        let members = self.choose_members(now, era);
        let stays = |member: &Member| {
            members.binary_search_by(|it| order(it).cmp(&order(member))).is_ok_and(|at| members[at] == *member)
        };
        let is_sound = |member: &Member| {
            self.roster.present(now).any(|it| it.member == *member && !self.roster.is_banned(now, it))
        };
        let lost = era.members.iter().any(|it| !(stays(it) || (has_drained(era, &it.address) && is_sound(it))));
        let gathering = matches!(self.phase, Phase::Gathering);
        let concerns = &self.concerns;
        let broken = !concerns.broken_links.is_empty() || !concerns.unfit.is_empty() || concerns.stall.is_hopeless();
        let retry = broken && now >= concerns.next_retry;
        let failed = gathering || lost || retry;
        if !failed && !self.has_plans(now, era, &members) {
            self.concerns.wanted_since = None;
            return Ok(None);
        }

        // Failures come together, a machine's nodes for one, and should be dealt with in one generation.
        let wanted_for = now - *self.concerns.wanted_since.get_or_insert(now);
        let in_doubt = era.members.iter().any(|member| self.roster.health(now, &member.address) == Health::Doubtful);
        if in_doubt && wanted_for < self.roster.patience() {
            return Ok(None);
        }
        let members = if self.blame_links(now, era) { self.choose_members(now, era) } else { members };
        if gathering {
            self.check_cold_start(now, era, &members)?;
        }
        check_data(era, &members, wanted_for)?;
        // Even empty ticks must not commit on one disk: were it lost, no other could show that it has missed nothing.
        if era.writable && !can_save(&members, era.copies) {
            return Err(blocked(
                "only one machine is within reach, and saving anything takes two; start another".into(),
            ));
        }

        for member in &era.members {
            if self.roster.health(now, &member.address) == Health::Dead {
                self.roster.ban(now, &member.address, Offence::Died);
            }
        }
        self.failed |= failed;
        if retry && members == era.members {
            self.concerns.retried(now);
        }
        let mut draft = self.draft(Some(era), members);
        draft.cause = self.cause(era, &draft);
        self.moves.last_step = None;
        if !failed && draft.members == era.members && draft.draining == era.draining && placement::can_switch(era) {
            let step = *self.moves.last_step.insert(self.moves.next_step.max(1));
            draft.shards = placement::switch(era, step);
        }
        Ok(Some(draft))
    }

    /// Whether there is a change to make that no failure forces.
    fn has_plans(&self, now: Duration, era: &Era, members: &[Member]) -> bool {
        let committing = matches!(&self.phase, Phase::Running(run) if run.has_committed());
        if members != era.members {
            let settled = now >= self.roster.last_arrival + ARRIVAL_WAIT;
            return settled && (committing || self.concerns.stall.lacks_data());
        }
        committing && (!self.drains.is_empty() || (now >= self.moves.not_before && placement::can_switch(era)))
    }

    /// The nodes that are present and welcome, and those unwelcome ones that the cluster can't do without.
    fn choose_members(&self, now: Duration, era: &Era) -> Vec<Member> {
        let (mut welcome, mut unwelcome): (Vec<_>, Vec<_>) =
            self.roster.present(now).partition(|it| !self.roster.is_banned(now, it) && !self.has_left(era, &it.member));
        let intact = welcome.iter().filter(|it| self.roster.is_member(&it.member)).count() == era.members.len();
        if intact && !self.concerns.stall.lacks_data() {
            unwelcome.clear();
        }
        let worth = |nodes: &[&Status]| {
            let present = nodes.iter().map(|it| &it.member.address).collect();
            let whole = era.shards.iter().filter(|shard| has_whole_copy(era, shard, &present)).count();
            (whole, can_save(nodes.iter().map(|it| &it.member), era.copies))
        };
        for node in unwelcome {
            let without = worth(&welcome);
            let may_hold_missing = || {
                let short = without.0 < era.shards.len() || self.concerns.stall.lacks_data();
                short && era.shards.iter().any(|shard| shard.former.contains(&node.member.address))
            };
            welcome.push(node);
            if worth(&welcome) == without && !may_hold_missing() {
                welcome.pop();
            }
        }
        sorted(welcome.into_iter())
    }

    /// A drained process may have been called back since, because the cluster could not do without it.
    fn has_left(&self, era: &Era, node: &Member) -> bool {
        self.ledger.drained.contains(&node.incarnation) || has_drained(era, &node.address)
    }

    /// Bans the fewest nodes that will do away with the links that keep breaking. True if there were any.
    fn blame_links(&mut self, now: Duration, era: &Era) -> bool {
        let earlier = &mut self.concerns.earlier_links;
        earlier.retain(|_, (_, at)| now < *at + LINK_MEMORY);
        let mut links = Vec::new();
        for &(from, peer) in &self.concerns.broken_links {
            let ends = [era.member(from), era.member(peer)];
            if from != peer && ends.iter().all(|end| self.roster.health(now, &end.address) == Health::Alive) {
                let mut key = ends.map(|end| end.incarnation);
                key.sort();
                if earlier.entry(key).or_insert((era.generation, now)).0 != era.generation {
                    links.push([from, peer]);
                }
            }
        }
        let any = !links.is_empty();
        while let Some(culprit) = links.iter().flatten().copied().max_by_key(|node| {
            let peers: BTreeSet<_> = links.iter().filter(|link| link.contains(node)).flatten().collect();
            (peers.len(), era.member(*node).address != era.coordinator)
        }) {
            let cut: BTreeSet<_> = links.extract_if(.., |link| link.contains(&culprit)).flatten().collect();
            let peers = cut.into_iter().filter(|node| *node != culprit).map(|node| era.member(node).address.clone());
            self.roster.ban(now, &era.member(culprit).address, Offence::CutOffFrom(peers.collect()));
        }
        any
    }

    /// After a power cut nodes come back one by one, and evicting the slower ones would move their data for nothing.
    fn check_cold_start(&self, now: Duration, era: &Era, members: &[Member]) -> Result<(), Blocked> {
        let fresh = self.roster.present(now).filter(|status| status.entered.is_none()).count();
        let away = era.members.iter().filter(|member| self.roster.health(now, &member.address) == Health::Dead).count();
        if away > 0 && 2 * fresh > members.len() && now < self.roster.last_arrival + COLD_WAIT {
            return Err(blocked(format!("{away} of the cluster's {} nodes have not started yet", era.members.len())));
        }
        Ok(())
    }

    fn draft(&self, old: Option<&Era>, members: Vec<Member>) -> Draft {
        let is_member = |address: &Address| members.iter().any(|member| member.address == *address);
        let (mut absent, mut drained, mut draining) = (Vec::new(), Vec::new(), self.drains.clone());
        if let Some(old) = old {
            absent.extend(
                old.absent.iter().filter(|it| !is_member(&it.address) && !self.drains.contains(&it.address)).cloned(),
            );
            for member in old.members.iter().filter(|member| !is_member(&member.address)) {
                match self.has_left(old, member) {
                    true => drained.push(member.incarnation),
                    false => absent.push(member.clone()),
                }
            }
            draining.extend(old.draining.iter().cloned());
        }
        absent.drain(..absent.len().saturating_sub(MOST_ABSENT));
        draining.retain(|address| members.iter().chain(&absent).any(|member| member.address == *address));
        let copies = self.settings.copies.unwrap_or_else(|| machines(members.iter().chain(&absent)).clamp(2, 3) as u32);
        if !can_save(members.iter().filter(|member| !draining.contains(&member.address)), copies) {
            draining.clear();
        }

        let site = Site { members: &members, draining: &draining, copies };
        let same_site = |old: &Era| {
            let alike = |a: &Member, b: &Member| (order(a), a.workers) == (order(b), b.workers);
            let same_members =
                members.len() == old.members.len() && members.iter().zip(&old.members).all(|(a, b)| alike(a, b));
            same_members && old.draining == draining && old.copies == copies
        };
        let shards = match old {
            None => placement::found(&site),
            Some(old) if same_site(old) => old.shards.clone(),
            Some(old) => placement::repair(old, &site),
        };
        let (generation, coordinator) = (self.ledger.generation().next(), self.settings.address.clone());
        let writable = can_save(&members, copies);
        let (cause, fan_out) = ("the cluster is new".into(), self.settings.fan_out);
        Draft { generation, cause, coordinator, fan_out, members, absent, draining, drained, shards, copies, writable }
    }

    fn cause(&self, era: &Era, draft: &Draft) -> String {
        let gone = era.members.iter().find(|member| draft.absent.contains(member));
        let new = draft.members.iter().find(|member| !self.roster.is_member(member));
        let name = |node: &NodeId| &era.member(*node).address;
        match (gone, new, self.concerns.broken_links.first(), self.concerns.unfit.first()) {
            (Some(gone), ..) => {
                format!("{} is evicted, because {}", gone.address, self.roster.explain_absence(&gone.address).0)
            }
            (_, Some(new), ..) if era.node_at(&new.address).is_some() => format!("{} has restarted", new.address),
            (_, Some(new), ..) => format!("{} has joined", new.address),
            (_, _, Some((from, peer)), _) => format!("the link from {} to {} broke", name(from), name(peer)),
            (.., Some(unfit)) => format!("{} is unfit, but can't be spared", name(unfit)),
            _ if self.concerns.stall.is_hopeless() => "the last generation has stalled".into(),
            _ if matches!(self.phase, Phase::Gathering) => "there is a new coordinator".into(),
            _ => "shards are moving".into(),
        }
    }
}

fn blocked(reason: String) -> Blocked {
    Blocked { reason, missing: Vec::new() }
}

fn order(member: &Member) -> (&str, &Address) {
    (&member.machine, &member.address)
}

fn sorted<'a>(nodes: impl Iterator<Item = &'a Status>) -> Vec<Member> {
    let mut members: Vec<_> = nodes.map(|status| status.member.clone()).collect();
    members.sort_by(|a, b| order(a).cmp(&order(b)));
    members
}

/// Whether a draining member holds nothing that is still needed.
fn has_drained(era: &Era, address: &Address) -> bool {
    let can_spare =
        |node| era.kept_by(node).all(|it| it.copy_on(node).is_none() && it.copies.iter().all(|copy| copy.whole));
    era.draining.contains(address) && era.node_at(address).is_some_and(can_spare)
}

fn has_whole_copy(era: &Era, shard: &Shard, present: &BTreeSet<&Address>) -> bool {
    shard.copies.iter().any(|copy| copy.whole && present.contains(&era.member(copy.node).address))
}

/// A shard whose whole copies are all away is waited for. After a while it is enough that some node holds part of
/// it, since its new owner may be able to piece it together, and will say so if it can't.
fn check_data(era: &Era, members: &[Member], waited: Duration) -> Result<(), Blocked> {
    let present: BTreeSet<_> = members.iter().map(|member| &member.address).collect();
    let holders = |shard: &'_ Shard| {
        let copies = shard.copies.iter().map(|copy| era.member(copy.node).address.clone());
        copies.chain(shard.former.iter().cloned()).collect::<Vec<_>>()
    };
    let must_wait = |shard: &&Shard| {
        let may_come = waited < WHOLE_COPY_WAIT && shard.copies.iter().any(|copy| copy.whole);
        may_come || !holders(shard).iter().any(|address| present.contains(address))
    };
    let stranded: Vec<_> = era.shards.iter().filter(|shard| !has_whole_copy(era, shard, &present)).collect();
    let Some(example) = stranded.iter().copied().find(must_wait) else { return Ok(()) };
    let away = holders(example).into_iter().filter(|address| !present.contains(address));
    let away: Vec<_> = away.map(|address| address.to_string()).collect();
    Err(Blocked {
        reason: format!(
            "{} shards have no whole copy within reach; for {}, start {}",
            stranded.len(),
            example.range,
            away.join(" or ")
        ),
        missing: stranded.iter().map(|shard| shard.range).collect(),
    })
}
