//! Records what was committed, shown and answered, and checks each new fact against the earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use exchange::Address;
use rand::Rng;
use repr::{Generation, HashRange, HashRanges, Time};
use store::{Extract, Holding};

use super::{Checked, EPOCH_MS, HostId, World, host_at};
use crate::ledger::Command;
use crate::membership::Call;
use crate::message::CallId;
use crate::{Directive, EditedEntries, Error, Lease, Member, Open, Topology};

#[derive(Default)]
pub(super) struct History {
    /// Differs between runs that differ.
    pub digest: DefaultHasher,
    opened: BTreeMap<(Generation, Time), Open>,
    /// Every tick that the log has ever committed, whatever it remembers now.
    committed: BTreeMap<Time, Generation>,
    /// For each generation so far, the last time committed in or before it.
    ends: Vec<Time>,
    /// The latest time that any client may have seen.
    pub shown: Time,
    /// How many times each host was evicted.
    pub evictions: BTreeMap<HostId, u32>,
    /// Hosts whose disk has lost something since the cluster was last whole.
    pub bad_disks: BTreeSet<HostId>,
    absent: Vec<Member>,
    /// For each node that is passed over, the key hashes that it has owned meanwhile without a whole copy.
    unsaved: BTreeMap<Address, HashRanges>,
    names: u64,
    /// For each host and generation, the orders that no tick has shown yet.
    broadcasts: BTreeMap<(HostId, Generation), Vec<Bytes>>,
    calls: BTreeMap<CallId, Asked>,
    catalogs: BTreeMap<EditedEntries, Time>,
    refused_catalogs: BTreeSet<EditedEntries>,
    pub refused_drains: Vec<String>,
}

struct Asked {
    host: HostId,
    at: Duration,
    expects: Expects,
}

enum Expects {
    AtLeast(Time),
    Catalog(EditedEntries, Option<Lease>),
    Nothing,
}

fn require(holds: bool, broken: impl FnOnce() -> String) -> Checked {
    if holds { Ok(()) } else { Err(broken()) }
}

impl History {
    pub fn ticks(&self) -> usize {
        self.committed.len()
    }

    pub fn new_name(&mut self) -> Bytes {
        self.names += 1;
        self.names.to_string().into()
    }

    pub fn new_broadcast(&mut self, host: HostId, generation: Generation) -> Bytes {
        let name = self.new_name();
        self.broadcasts.entry((host, generation)).or_default().push(name.clone());
        name
    }

    pub fn new_call(&mut self, host: HostId, at: Duration, call: &Call) -> CallId {
        let expects = match call {
            Call::ReadTime => Expects::AtLeast(self.shown),
            Call::ChangeCatalog { entries, lease, .. } => Expects::Catalog(entries.clone(), *lease),
            Call::Drain(_) => Expects::Nothing,
        };
        self.names += 1;
        self.calls.insert(CallId(self.names), Asked { host, at, expects });
        CallId(self.names)
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub fn has_reads(&self) -> bool {
        self.calls.values().any(|asked| matches!(asked.expects, Expects::AtLeast(_)))
    }

    /// A process that is killed answers nothing.
    pub fn drop_calls(&mut self, host: HostId) {
        self.calls.retain(|_, asked| asked.host != host);
    }

    /// The last time that has committed in `generation` or before it.
    fn end_of(&self, generation: Generation) -> Time {
        self.ends.get(generation.0 as usize - 1).copied().unwrap_or_default()
    }
}

impl World {
    pub(super) fn check_applied(&mut self, command: &Command) -> Checked {
        let history = &mut self.history;
        let last = history.ends.last().copied().unwrap_or_default();
        match command {
            Command::Begin(draft) | Command::RemoveAndBegin(_, draft) => {
                if let Command::RemoveAndBegin(edit, _) = command {
                    history.catalogs.insert(edit.entries.clone(), last);
                }
                let topology = self.log.ledger.topology.clone().expect("a generation has just begun");
                let follows = topology.generation.0 == history.ends.len() as u64 + 1 && topology.start == last;
                require(follows, || {
                    format!("generation {} starts at {}, and undoes commits", topology.generation, topology.start)
                })?;
                history.ends.push(last);
                for member in draft.absent.iter().filter(|it| !history.absent.contains(it)) {
                    *history.evictions.entry(host_at(&member.address)).or_default() += 1;
                }
                history.absent = draft.absent.clone();
                let members: Vec<_> = topology.members.iter().map(|member| host_at(&member.address)).collect();
                self.note(format_args!(
                    "generation {} of {members:?} under {}: {}",
                    topology.generation, topology.coordinator, draft.cause
                ));
                self.history.check_placement(&topology, &self.log.ledger.passed_over)
            }
            Command::Commit { generation, time, catalog, .. } => {
                let mut tick = *time;
                while tick != last {
                    let open = history.opened.get(&(*generation, tick)).filter(|_| tick > last);
                    history.committed.insert(tick, *generation);
                    tick =
                        open.ok_or_else(|| format!("{tick} commits out of turn, in generation {generation}"))?.previous;
                }
                history.ends[generation.0 as usize - 1] = *time;
                if let Some(catalog) = catalog {
                    let is_new = history.catalogs.insert(catalog.entries.clone(), *time).is_none();
                    let wanted = is_new && !history.refused_catalogs.contains(&catalog.entries);
                    require(wanted, || "a change to the catalog took effect twice, or after it was refused".into())?;
                }
                Ok(())
            }
            Command::Revise { .. } => Ok(()),
        }
    }

    pub(super) fn check_directive(&mut self, host: HostId, directive: &Directive) -> Checked {
        (self.now, host, std::mem::discriminant(directive)).hash(&mut self.history.digest);
        let work = self.work(host);
        let (generation, since, oldest) = (work.generation(), work.since, work.uncommitted.front().copied());
        let planned = work.catalog_version;
        match (directive, generation) {
            (Directive::Prepare(preparation), None) => {
                require(preparation.catalog.version >= planned, || "the catalog went back".into())
            }
            (Directive::Prepare(_), Some(_)) => Err("told to prepare within a generation".into()),
            (Directive::Enter(topology), _) => {
                let earlier = (1..topology.generation.0).map(Generation);
                require(earlier.clone().all(|it| topology.ended_at(it) == self.history.end_of(it)), || {
                    "wrong ends".into()
                })?;
                require(topology.catalog.version >= planned, || "the catalog went back".into())?;
                require(topology.since >= since, || "since went back".into())?;
                self.show(topology.start)
            }
            (Directive::Open(open, _), Some(generation)) => {
                let in_turn = open.previous == work.opened
                    && open.time > open.previous
                    && work.uncommitted.len() < crate::MAX_OPEN_TICKS;
                require(in_turn, || format!("tick {} opened out of turn", open.time))?;
                self.check_open(generation, open)
            }
            (Directive::Commit(commit), Some(_)) => {
                require(oldest == Some(commit.time), || format!("tick {} committed out of turn", commit.time))?;
                require((since..commit.time).contains(&commit.since), || "since went back, or too far".into())?;
                require(self.history.committed.get(&commit.time) == generation.as_ref(), || {
                    format!("tick {} was acknowledged, but has not committed", commit.time)
                })?;
                self.show(commit.time)
            }
            (_, Some(_)) => Ok(()),
            (_, None) => Err(format!("{directive:?} came outside a generation")),
        }
    }

    fn check_open(&mut self, generation: Generation, open: &Open) -> Checked {
        if let Some(first) = self.history.opened.get(&(generation, open.time)) {
            return require(first == open, || format!("nodes saw tick {} differently", open.time));
        }
        self.history.opened.insert((generation, open.time), open.clone());
        let ahead_ms = open.time.0.saturating_sub(EPOCH_MS + self.now.as_millis() as u64);
        require(ahead_ms < 1000, || format!("one clock dragged the time {ahead_ms} ms ahead"))?;
        let Some(topology) = self.log.ledger.topology.as_ref().filter(|topology| topology.generation == generation)
        else {
            return Ok(());
        };
        for broadcast in &open.broadcasts {
            let waiting = self
                .history
                .broadcasts
                .entry((host_at(&topology.member(broadcast.from).address), generation))
                .or_default();
            require(waiting.first() == Some(&broadcast.bytes), || "an order was repeated, skipped or late".into())?;
            waiting.remove(0);
        }
        Ok(())
    }

    /// When a time is first shown, a key hash drawn at random must survive a power cut and the loss of any one machine.
    fn show(&mut self, time: Time) -> Checked {
        if time <= self.history.shown {
            return Ok(());
        }
        self.history.shown = time;
        let key_hash = self.rng.random();
        let range = HashRange::new(key_hash, key_hash);
        let saved: Vec<_> = (0..self.hosts.len()).map(|host| self.committed_holdings(host, range)).collect();
        let mut machines: BTreeSet<_> =
            self.hosts.iter().zip(&saved).filter(|it| !it.1.is_empty()).map(|it| Some(it.0.machine)).collect();
        if !self.history.bad_disks.is_empty() || machines.is_empty() {
            machines = [None].into();
        }
        for lost in machines {
            let left = self.hosts.iter().zip(&saved).filter(|(host, _)| Some(host.machine) != lost);
            store::cover(range, time, &left.map(|(_, saved)| saved).collect::<Vec<_>>())
                .map_err(|gap| format!("{time} was acknowledged, but without machine {lost:?}, {gap}"))?;
        }
        Ok(())
    }

    fn committed_holdings(&self, host: HostId, range: HashRange) -> Vec<Holding> {
        let stretches = self.hosts[host].disk.stretches(range);
        let cut = stretches
            .map(|it| Holding { through: it.holding.through.min(self.history.end_of(it.generation)), ..it.holding });
        cut.filter(|holding| holding.after < holding.through).collect()
    }

    /// What an owner loads must have committed.
    pub(super) fn check_extract(&self, source: HostId, extract: Extract) -> Checked {
        let has_it = |it: &Holding| it.after <= extract.after && extract.through <= it.through;
        require(self.committed_holdings(source, extract.range).iter().any(has_it), || {
            format!("an owner loaded ticks that never committed, up to {}", extract.through)
        })
    }

    pub(super) fn check_answer(&mut self, id: CallId, answer: Result<Time, Error>) -> Checked {
        let asked = self.history.calls.remove(&id).ok_or("a call was answered twice")?;
        (id, answer.as_ref().ok()).hash(&mut self.history.digest);
        match (asked.expects, answer) {
            (Expects::AtLeast(least), Ok(time)) => {
                require(time >= least, || format!("a read got {time}, after {least} had been shown"))?;
                require(time <= self.work(asked.host).committed, || format!("a read got {time} before its commit"))
            }
            (Expects::Catalog(bytes, lease), Ok(time)) => {
                let covers = |it: Lease| time < it.end && self.history.committed.get(&time) == Some(&it.generation);
                require(lease.is_none_or(covers), || "a catalog change was made outside its lease".into())?;
                require(self.history.catalogs.get(&bytes) == Some(&time), || "a catalog change was not made".into())
            }
            (Expects::Catalog(bytes, _), Err(Error::Conflict | Error::Unavailable(_))) => {
                self.history.refused_catalogs.insert(bytes.clone());
                require(!self.history.catalogs.contains_key(&bytes), || "a refused catalog change was made".into())
            }
            (Expects::Nothing, Err(Error::Refused(reason))) => {
                self.history.refused_drains.push(reason);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_calls_end(&self, host: HostId) -> Checked {
        let oldest = self.history.calls.values().find(|asked| asked.host == host);
        require(oldest.is_none_or(|asked| self.now < asked.at + Duration::from_secs(15)), || "a call hangs".into())
    }

    /// A shard is taken from a living owner that has room only for a whole copy. Its former holders are let go only if its
    /// copies really are whole, as far as the processes that run on them could know.
    pub(super) fn check_handover(&self, before: &Topology, after: &Topology) -> Checked {
        for shard in &after.shards {
            let was = &before.shards[before.shards.partition_point(|it| it.range.last < shard.range.first)];
            let last_owner = &before.member(was.owner.node).address;
            let could_keep = || self.owned_bytes(before, host_at(last_owner)) <= self.max_loaded_bytes;
            if after.member(shard.owner.node).address != *last_owner
                && after.node_at(last_owner).is_some()
                && could_keep()
            {
                let is_whole = shard.replica_on(shard.owner.node).is_some_and(|copy| copy.whole);
                require(is_whole, || format!("{} moved before it was filled", shard.range))?;
            }
            let released = before.generation == after.generation && !was.former.is_empty() && shard.former.is_empty();
            for member in shard.copies.iter().filter(|copy| released && copy.whole).map(|copy| after.member(copy.node))
            {
                let host = &self.hosts[host_at(&member.address)];
                let could_know =
                    host.process.as_ref().is_some_and(|it| it.incarnation == member.incarnation && !it.work.spoiled);
                let is_whole = host.disk.is_whole(shard.range, self.log.ledger.committed);
                require(is_whole || !could_know, || {
                    format!("the former holders of {} were let go too soon", shard.range)
                })?;
            }
        }
        Ok(())
    }

    /// Once the cluster is at rest, a copy that counts as whole must be so.
    pub(super) fn check_replicas(&self, topology: &Topology) -> Checked {
        for shard in &topology.shards {
            for address in shard.copies.iter().map(|copy| &topology.member(copy.node).address) {
                let is_whole = self.hosts[host_at(address)].disk.is_whole(shard.range, self.history.shown);
                require(is_whole, || format!("the copy of {} on {address} counts as whole, but is not", shard.range))?;
            }
        }
        Ok(())
    }

    pub(super) fn digest(&self) -> u64 {
        self.history.digest.finish()
    }
}

impl History {
    fn check_placement(&mut self, topology: &Topology, passed_over: &BTreeSet<Address>) -> Checked {
        require(topology.is_well_formed(), || "the shards don't cover every key hash once".into())?;
        self.unsaved.retain(|address, _| passed_over.contains(address));
        let wanted =
            crate::topology::machines(topology.members.iter().filter(|it| !topology.draining.contains(&it.address)));
        for shard in &topology.shards {
            let machines = crate::topology::machines(shard.copies.iter().map(|copy| topology.member(copy.node)));
            require(machines >= wanted.min(topology.copies as usize), || format!("{shard:?} has too few copies"))?;
            let (owner, address) = (shard.owner.node, &topology.member(shard.owner.node).address);
            if passed_over.contains(address) && shard.replica_on(owner).is_some_and(|copy| !copy.whole) {
                self.unsaved.entry(address.clone()).or_default().insert(shard.range);
            }
            // The stand-in for an owner's disk may be on the same machine, and that disk may have been mended since.
            let has_stand_in = self.unsaved.get(address).is_some_and(|key_hashes| key_hashes.covers(shard.range));
            let others = Vec::from_iter(shard.copies.iter().filter(|copy| !has_stand_in || copy.node != owner));
            let are_apart =
                crate::topology::machines(others.iter().map(|copy| topology.member(copy.node))) == others.len();
            require(shard.goal.is_some() || are_apart, || format!("{shard:?} is twice on a machine"))?;
        }
        Ok(())
    }
}
