//! A model of what a node does with its directives, and of its clients.
//!
//! Rounds are all-to-all, as in the engine: one can't finish until every member has reached it, and a broken link
//! spoils the generation. Shards are put together with the store's real [`store::cover`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use repr::{Generation, HashRange, HashRanges, Time};

use super::{Bug, Checked, HostId, Local, World, host_at, ms};
use crate::membership::{Call, Event, Report};
use crate::{Directive, NodeId, Open, Shard, Topology, Trouble, Vote};

#[derive(Default)]
pub(super) struct Work {
    topology: Option<(Arc<Topology>, NodeId)>,
    held: HashRanges,
    /// The shards in memory, which are up to date through `opened`.
    loaded: HashRanges,
    /// When it will have read each shard that is coming to it.
    pub preloaded_at: BTreeMap<HashRange, Duration>,
    /// The generation whose ticks `opened` is among.
    opened_in: Generation,
    pub opened: Time,
    pub committed: Time,
    pub since: Time,
    pub uncommitted: VecDeque<Time>,
    unvoted: VecDeque<Open>,
    pub catalog_version: u64,
    pub has_loaded: bool,
    pub is_crowded: bool,
    is_filling: bool,
    /// When a link was first found to carry nothing in this generation.
    broken_since: Option<Duration>,
    /// Whether a link or the disk has failed in this generation.
    pub spoiled: bool,
}

pub(super) enum Step {
    Recover,
    Round,
    Synced,
    Fill,
}

fn key_hashes<'a>(shards: impl Iterator<Item = &'a Shard>) -> HashRanges {
    shards.map(|shard| shard.range).collect()
}

impl Work {
    fn is_in(&self, generation: Generation) -> bool {
        self.topology.as_ref().is_some_and(|(topology, _)| topology.generation == generation)
    }

    pub fn is_sound_in(&self, generation: Generation) -> bool {
        self.is_in(generation) && !self.spoiled
    }

    pub fn generation(&self) -> Option<Generation> {
        self.topology.as_ref().map(|(topology, _)| topology.generation)
    }
}

impl World {
    pub(super) fn work(&mut self, host: HostId) -> &mut Work {
        &mut self.hosts[host].process.as_mut().expect("only a running host has work").work
    }

    /// The work of `peer`, if it is in `generation` and `host` can talk to it.
    fn peer(&self, host: HostId, peer: HostId, generation: Generation) -> Option<&Work> {
        let work = &self.hosts[peer].process.as_ref()?.work;
        (self.linked(host, peer) && work.is_in(generation)).then_some(work)
    }

    fn soon(&mut self, most_ms: u64, host: HostId, generation: Generation, step: Step) {
        let delay = self.up_to(ms(most_ms));
        self.after_on(delay, host, Local::Work(generation, step));
    }

    fn report(&mut self, host: HostId, topology: &Topology, report: Report) -> Checked {
        self.tell(host, Event::Report(topology.generation, report))
    }

    pub(super) fn follow(&mut self, host: HostId, directive: Directive) -> Checked {
        self.check_directive(host, &directive)?;
        if let Directive::Open(open, _) = &directive {
            self.unrest.opened_at.entry(open.time).or_insert(self.now);
        }
        let work = self.work(host);
        match directive {
            Directive::Prepare(preparation) => {
                let delay = self.plan(host, preparation.catalog.version);
                self.after_on(delay, host, Local::Prepared);
            }
            Directive::Enter(topology) => self.enter(host, topology),
            Directive::Revise(topology) => self.revise(host, topology),
            Directive::Open(open, _) => {
                let generation = work.opened_in;
                work.opened = open.time;
                work.uncommitted.push_back(open.time);
                work.unvoted.push_back(open);
                if work.unvoted.len() == 1 {
                    self.soon(20, host, generation, Step::Round);
                }
            }
            Directive::Commit(commit) => {
                (work.committed, work.since) = (commit.time, commit.since);
                work.uncommitted.pop_front();
                work.is_crowded = work.topology.as_ref().is_some_and(|(_, me)| commit.crowded.contains(me));
                work.catalog_version = commit.catalog.map_or(work.catalog_version, |catalog| catalog.version);
            }
            Directive::Excluded { .. } => work.topology = None,
        }
        Ok(())
    }

    /// Says how long it takes.
    fn plan(&mut self, host: HostId, version: u64) -> Duration {
        let planned = std::mem::replace(&mut self.work(host).catalog_version, version);
        if planned == 0 && version > 0 { self.planning_takes } else { Duration::ZERO }
    }

    fn enter(&mut self, host: HostId, topology: Arc<Topology>) {
        let planning = self.plan(host, topology.catalog.version);
        let me = topology.node_at(&self.hosts[host].address).expect("an era is entered only by its members");
        let last = std::mem::take(self.work(host));
        let missed_nothing = topology.ended_at(last.opened_in) == topology.start;
        let owned = key_hashes(topology.shards.iter().filter(|shard| shard.owner.node == me));
        *self.work(host) = Work {
            topology: Some((topology.clone(), me)),
            held: key_hashes(topology.shards.iter().filter(|shard| shard.replica_on(me).is_some())),
            loaded: if missed_nothing { last.loaded.intersection(&owned) } else { HashRanges::empty() },
            preloaded_at: last.preloaded_at,
            opened_in: topology.generation,
            opened: topology.start,
            committed: topology.start,
            since: topology.since,
            catalog_version: topology.catalog.version,
            ..Work::default()
        };
        if !self.has(Bug::UnfencedRecords) {
            self.hosts[host].disk.void(&topology);
        }
        self.hosts[host].disk.witnessed = crate::Witnessed { generation: topology.generation, time: topology.start };
        let loading = if self.work(host).loaded == owned { Duration::ZERO } else { self.loading_takes };
        let delay = self.hosts[host].sync_takes + planning + loading + self.up_to(ms(300));
        self.after_on(delay, host, Local::Work(topology.generation, Step::Recover));
        self.revise(host, topology);
    }

    fn revise(&mut self, host: HostId, topology: Arc<Topology>) {
        let forgetful = self.has(Bug::ForgetfulFormerHolder);
        let work = self.work(host);
        let Some((known, me)) = &mut work.topology else { return };
        *known = topology.clone();
        let kept = if forgetful { work.held.clone() } else { key_hashes(topology.kept_by(*me)) };
        if !std::mem::replace(&mut work.is_filling, true) {
            let most_ms = if self.fetching_takes.is_zero() { 3000 } else { 1000 };
            self.soon(most_ms, host, topology.generation, Step::Fill);
        }
        self.hosts[host].disk.retain(&kept);
    }

    pub(super) fn step_work(&mut self, host: HostId, generation: Generation, step: Step) -> Checked {
        let Some((topology, me)) =
            self.work(host).topology.clone().filter(|(topology, _)| topology.generation == generation)
        else {
            return Ok(());
        };
        match step {
            Step::Recover => self.recover(host, &topology, me),
            Step::Round => self.round(host, &topology),
            Step::Synced => self.synced(host, &topology),
            Step::Fill => self.fill(host, &topology, me),
        }
    }

    /// Whether every member can be reached and is `far_enough`. Reports a link that has broken.
    fn meet(&mut self, host: HostId, topology: &Topology, far_enough: impl Fn(&Work) -> bool) -> Checked<bool> {
        let peers = || topology.members.iter().map(|member| host_at(&member.address));
        let is_reset = |peer: HostId| self.hosts[peer].process.is_none() && self.hosts[peer].refuses;
        let broken = peers().find(|peer| is_reset(*peer) || self.cuts.contains(&(host, *peer)));
        let (now, takes) = (self.now, self.link_report_takes);
        let broken = broken.filter(|_| now >= *self.work(host).broken_since.get_or_insert(now) + takes);
        if let Some(peer) = broken.filter(|_| self.rng.random_bool(0.3))
            && !std::mem::replace(&mut self.work(host).spoiled, true)
        {
            self.report(host, topology, Report::Trouble(Trouble::Link { peer: self.hosts[peer].address.clone() }))?;
        }
        Ok(peers()
            .all(|peer| self.peer(host, peer, topology.generation).is_some_and(|it| !it.spoiled && far_enough(it))))
    }

    fn recover(&mut self, host: HostId, topology: &Topology, me: NodeId) -> Checked {
        if !self.work(host).has_loaded && !self.can_load(topology, host) {
            let ranges =
                topology.shards.iter().filter(|shard| shard.owner.node == me).map(|shard| shard.range).collect();
            self.report(host, topology, Report::Trouble(Trouble::TooLarge { ranges }))?;
        } else if !self.work(host).has_loaded {
            let believed_whole = |shard: &&Shard| shard.replica_on(me).is_some_and(|copy| copy.whole);
            for shard in topology.shards.iter().filter(believed_whole) {
                if !self.hosts[host].disk.is_whole(shard.range, topology.start) && !self.has(Bug::UncheckedDisk) {
                    self.report(host, topology, Report::Copy { range: shard.range, whole: false })?;
                }
            }
            for shard in topology.shards.iter().filter(|shard| shard.replica_on(me).is_some_and(|copy| !copy.whole)) {
                if self.finds_in_sync_replicas && self.hosts[host].disk.is_whole(shard.range, topology.start) {
                    self.report(host, topology, Report::Copy { range: shard.range, whole: true })?;
                }
            }
            let mut ranges = Vec::new();
            for shard in topology.shards.iter().filter(|shard| shard.owner.node == me) {
                if !self.work(host).loaded.covers(shard.range) && !self.load(host, topology, shard)? {
                    ranges.push(shard.range);
                }
            }
            self.work(host).has_loaded = ranges.is_empty();
            if !ranges.is_empty() {
                self.report(host, topology, Report::Trouble(Trouble::Missing { ranges }))?;
            }
        }
        if self.meet(host, topology, |peer| peer.has_loaded)? {
            return self.report(host, topology, Report::Ready);
        }
        let most_ms = if self.work(host).has_loaded { 200 } else { 1000 };
        self.soon(most_ms, host, topology.generation, Step::Recover);
        Ok(())
    }

    fn load(&mut self, host: HostId, topology: &Topology, shard: &Shard) -> Checked<bool> {
        let holders =
            shard.copies.iter().map(|copy| &topology.member(copy.node).address).chain(&shard.former).map(host_at);
        let sources: Vec<_> =
            holders.filter(|holder| self.peer(host, *holder, topology.generation).is_some()).collect();
        let holdings: Vec<_> = sources.iter().map(|source| self.hosts[*source].disk.holdings(shard.range)).collect();
        let Ok(extracts) = store::cover(shard.range, topology.start, &holdings) else { return Ok(false) };
        for extract in extracts {
            self.check_extract(sources[extract.source], extract)?;
        }
        self.work(host).loaded.insert(shard.range);
        Ok(true)
    }

    fn round(&mut self, host: HostId, topology: &Topology) -> Checked {
        let Some(time) = self.work(host).unvoted.front().map(|open| open.time) else { return Ok(()) };
        if !self.meet(host, topology, |peer| peer.opened >= time)? {
            self.soon(150, host, topology.generation, Step::Round);
            return Ok(());
        }
        let delay = self.hosts[host].sync_takes + self.hosts[host].machine_state.round_takes() + self.up_to(ms(10));
        self.after_on(delay, host, Local::Work(topology.generation, Step::Synced));
        if self.has(Bug::VoteBeforeSync) {
            self.report(host, topology, Report::Vote(time, Vote::default()))?;
        }
        Ok(())
    }

    /// Until now a loss of power would have taken the record with it.
    fn synced(&mut self, host: HostId, topology: &Topology) -> Checked {
        let work = self.work(host);
        let Some(open) = work.unvoted.pop_front() else { return Ok(()) };
        let (held, more) = (work.held.clone(), !work.unvoted.is_empty());
        self.hosts[host].disk.append(topology.generation, &held, open.previous, open.time);
        if more {
            self.soon(5, host, topology.generation, Step::Round);
        }
        let mut vote = Vote { updates: self.rng.random_range(0..5000), ..Vote::default() };
        let checkpoints = self.log.ledger.checkpoints;
        let is_saving = open.time.0 < checkpoints.target.0 + self.checkpoint_takes.as_millis() as u64;
        vote.checkpoint.done = is_saving.then_some(checkpoints.saved);
        vote.are_views_behind = self.now < self.views_behind_until && !self.has(Bug::HiddenViewLag);
        vote.updates *= u64::from(self.clients_in < u32::MAX);
        vote.checkpoint.wanted_after = self.wants_checkpoints.then_some(self.log.ledger.checkpoints.saved);
        self.report(host, topology, Report::Vote(open.time, vote))
    }

    /// Begins to read the shards that are coming to `host`, and that it has whole. Says how many it has read.
    pub(super) fn preload(&mut self, host: HostId) -> (Generation, u32) {
        let (now, takes, is_cold) = (self.now, self.preloading_takes, self.has(Bug::ColdSwitch));
        let Some((topology, me)) = self.work(host).topology.clone() else { return Default::default() };
        let read_at = &mut self.work(host).preloaded_at;
        let is_coming = |shard: &Shard| shard.next_owner().is_some_and(|owner| owner.node == me);
        read_at.retain(|range, _| topology.shards_in(*range).iter().all(|it| it.range == *range && is_coming(it)));
        for shard in topology.shards.iter().filter(|shard| is_coming(shard)) {
            if shard.replica_on(me).is_some_and(|copy| copy.whole) && !read_at.contains_key(&shard.range) {
                read_at.insert(shard.range, read_at.values().copied().fold(now, Duration::max) + takes);
            }
        }
        let loaded = read_at.values().filter(|at| **at <= now || is_cold).count();
        let is_unread = |shard: &Shard| {
            let next = shard.next_owner().map(|owner| &self.hosts[host_at(&topology.member(owner.node).address)]);
            let next = next.and_then(|host| host.process.as_ref());
            next.is_some_and(|it| it.work.preloaded_at.get(&shard.range).is_none_or(|at| *at > now))
        };
        let is_silent = self.has(Bug::OneSwitchForAll) && topology.shards.iter().any(is_unread);
        (topology.generation, if is_silent { 0 } else { loaded as u32 })
    }

    /// Pulls snapshots of some filling copies from their owners.
    fn fill(&mut self, host: HostId, topology: &Topology, me: NodeId) -> Checked {
        let mut filling: Vec<_> =
            topology.shards.iter().filter(|it| it.replica_on(me).is_some_and(|copy| !copy.whole)).collect();
        self.work(host).is_filling = !filling.is_empty();
        if filling.is_empty() {
            return Ok(());
        }
        if self.fetching_takes.is_zero() {
            self.soon(2000, host, topology.generation, Step::Fill);
        } else {
            self.after_on(self.fetching_takes, host, Local::Work(topology.generation, Step::Fill));
            super::repair::keep_one_turn(&mut filling, &self.hosts[host].disk.key_hashes_with_bases());
        }
        let through = self.work(host).committed;
        if self.filling_needs_ticks && through == topology.start {
            return Ok(());
        }
        if self.hosts[host].fails_snapshots {
            let process = self.hosts[host].process.as_mut().expect("only a running host fills");
            process.refuses_replicas_until = self.now + super::refusals::REFUSAL;
            return Ok(());
        }
        for shard in filling {
            let owner = self.peer(host, host_at(&topology.member(shard.owner.node).address), topology.generation);
            if owner.is_some_and(|it| it.loaded.covers(shard.range) && it.committed >= through)
                && self.rng.random_bool(0.8)
            {
                self.hosts[host].disk.snapshot(topology.generation, shard.range, through);
                self.report(host, topology, Report::Copy { range: shard.range, whole: true })?;
            }
        }
        Ok(())
    }

    /// A block goes bad, and the scrub finds it at once.
    pub(super) fn damage(&mut self, host: HostId, key_hash: u64) -> Checked {
        let range = HashRange::new(key_hash, key_hash.saturating_add(1 << 60));
        self.hosts[host].disk.retain(&HashRanges::from(range).complement());
        let Some(generation) = self.hosts[host].process.as_ref().and_then(|it| it.work.generation()) else {
            return Ok(());
        };
        self.tell(
            host,
            Event::Report(generation, Report::Trouble(Trouble::Unfit { reason: "a write failed".into() })),
        )?;
        self.work(host).spoiled = true;
        Ok(())
    }

    pub(super) fn serve_clients(&mut self, host: HostId) -> Checked {
        self.check_calls_end(host)?;
        match self.rng.random_range(0..self.clients_in) {
            0..10 => self.tell(host, Event::Wake(crate::Urgency::Awaited)),
            10..15 => self.tell(host, Event::Wake(crate::Urgency::Background)),
            15..30 => self.call(host, Call::ReadTime),
            30..35 => {
                let Some(generation) = self.work(host).generation() else { return Ok(()) };
                let bytes = self.history.new_broadcast(host, generation);
                self.tell(host, Event::Report(generation, Report::BroadcastCommand(bytes)))
            }
            35..37 => {
                let expected_version = self.work(host).catalog_version;
                let entries = vec![("entry".into(), Some(self.history.new_name()))];
                self.call(host, Call::ChangeCatalog { expected_version, entries, lease: None, attachment: None })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn call(&mut self, host: HostId, call: Call) -> Checked {
        let id = self.history.new_call(host, self.now, &call);
        self.tell(host, Event::Call(id, call))
    }
}
