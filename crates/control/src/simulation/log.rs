//! A model of the replicated log, which keeps the promises of the real one and no more.
//!
//! A deposed leader may go on for seconds without knowing it. Its proposals then take effect or not, at random, and
//! a confirmation may reach it after the next term has begun. Each voter has a prefix of the log on its disk.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use consensus::Machine;
use rand::Rng;
use rand::seq::IndexedRandom;
use repr::Generation;

use super::{Bug, Checked, Event, HostId, Local, World, ms};
use crate::coordinator::{self, Coordinator, Settings};
use crate::ledger::{Command, Ledger};

#[derive(Default)]
pub(super) struct Log {
    pub voters: Vec<HostId>,
    /// How many nodes the coordinator has last listed. The model's voters never change.
    pub may_be_seated: usize,
    /// Voters whose disk may have lost entries, and that have not caught up since.
    pub suspect: BTreeSet<HostId>,
    pub leader: Option<HostId>,
    pub ledger: Ledger,
    term: u64,
    /// The voter to which the leader has handed over. It stands first.
    pub successor: Option<HostId>,
    entries: Vec<Command>,
    /// The current leader's proposals that have not reached a majority.
    proposed: VecDeque<Command>,
    /// A proposal of an earlier term that was lost, for [`Bug::UnfencedCommit`].
    lost: Option<Command>,
    /// How many attempts at an election in a row have found the leader without a majority.
    leaderless: u32,
    is_leader_dispensable: bool,
}

pub(super) enum Step {
    Elect,
    Replicate(u64),
    Confirm(u64, Generation),
    /// A leader notices that its term is over.
    Resign(HostId, u64),
}

impl Log {
    pub fn new(voters: impl Iterator<Item = HostId>) -> Self {
        Self { voters: voters.collect(), leaderless: u32::MAX / 2, ..Self::default() }
    }
}

impl World {
    pub(super) fn propose(&mut self, host: HostId, term: u64, command: Command) {
        if self.has(Bug::EarlyAcknowledgement) && matches!(command, Command::Commit { .. }) {
            let mut ledger = self.log.ledger.clone();
            let hoped = ledger.apply(command.clone()).map(|_| coordinator::Event::Decided(ledger));
            hoped.into_iter().for_each(|event| self.after_on(ms(0), host, Local::Coordinator(term, Box::new(event))));
        }
        if term == self.log.term {
            self.judge_proposal(&command);
            self.log.proposed.push_back(command);
            let delay = self.up_to(ms(4)) + self.hosts[host].sync_takes.min(ms(500));
            self.after(delay, Event::Log(Step::Replicate(term)));
        }
    }

    pub(super) fn confirm(&mut self, host: HostId, term: u64, generation: Generation) {
        if self.has(Bug::UnconfirmedRead) {
            return self.after_on(
                ms(0),
                host,
                Local::Coordinator(term, Box::new(coordinator::Event::Confirmed(generation))),
            );
        }
        self.after(ms(1), Event::Log(Step::Confirm(term, generation)));
    }

    pub(super) fn hasten(&mut self, term: u64, is_dispensable: bool) {
        if term == self.log.term && self.leader_with_majority().is_some() {
            self.log.is_leader_dispensable = is_dispensable && !self.has(Bug::FullLease);
        }
    }

    pub(super) fn resign_to(&mut self, host: HostId, term: u64, successor: Option<HostId>) {
        // The real log hands over to another voter if one is fit.
        let is_fit = |voter: &HostId| *voter != host && self.linked(host, *voter) && self.is_member(*voter);
        let other = self.log.voters.iter().copied().find(is_fit);
        let successor = successor.or(other);
        if term == self.log.term && successor.is_some_and(|successor| self.linked(host, successor)) {
            self.log.successor = successor;
        }
        self.after(ms(1), Event::Log(Step::Resign(host, term)));
    }

    pub(super) fn step_log(&mut self, step: Step) -> Checked {
        match step {
            Step::Elect => {
                self.after(ms(100), Event::Log(Step::Elect));
                self.catch_up();
                return self.elect();
            }
            Step::Replicate(term) | Step::Confirm(term, _) if term != self.log.term => {}
            Step::Replicate(term) => return self.replicate(term),
            Step::Confirm(term, generation) => match self.leader_with_majority() {
                Some(leader) => {
                    let delay = self.up_to(ms(2));
                    self.after_on(
                        delay,
                        leader,
                        Local::Coordinator(term, Box::new(coordinator::Event::Confirmed(generation))),
                    );
                }
                None => self.after(ms(100), Event::Log(step)),
            },
            Step::Resign(host, term) => {
                let process = self.hosts[host].process.as_mut();
                process.and_then(|process| process.coordinator.take_if(|(own, _)| *own == term));
            }
        }
        Ok(())
    }

    /// The voters that take part and can talk to `host`, if they are a majority.
    fn majority_around(&self, host: HostId) -> Option<Vec<HostId>> {
        let takes_part = |voter: &HostId| !self.log.suspect.contains(voter) || self.has(Bug::VoteFromOldDisk);
        let voters = self.log.voters.iter().copied().filter(takes_part);
        let around: Vec<_> = voters.filter(|voter| self.linked(host, *voter)).collect();
        (around.contains(&host) && 2 * around.len() > self.log.voters.len()).then_some(around)
    }

    fn leader_with_majority(&self) -> Option<HostId> {
        let leads = |host: &HostId| self.hosts[*host].process.as_ref().is_some_and(|it| it.coordinator.is_some());
        self.log.leader.filter(leads).filter(|leader| self.majority_around(*leader).is_some())
    }

    fn catch_up(&mut self) {
        let length = self.log.entries.len();
        for voter in self.log.suspect.clone() {
            if self.log.voters.iter().any(|it| self.hosts[*it].disk.log_length == length && self.linked(voter, *it)) {
                self.hosts[voter].disk.log_length = length;
                self.log.suspect.remove(&voter);
            }
        }
    }

    fn replicate(&mut self, term: u64) -> Checked {
        let Some(leader) = self.leader_with_majority() else {
            self.after(ms(100), Event::Log(Step::Replicate(term)));
            return Ok(());
        };
        let Some(command) = self.log.proposed.pop_front() else { return Ok(()) };
        let reply = self.append(leader, command)?.ok_or("the ledger refused a command from its own coordinator")?;
        self.after_on(ms(1), leader, Local::Coordinator(term, Box::new(coordinator::Event::Decided(reply))));
        let current = self.log.ledger.generation();
        if let Some(Command::Commit { previous, time, gap, holds, checkpoints, catalog, .. }) = self.log.lost.take() {
            self.append(
                leader,
                Command::Commit { generation: current, previous, time, gap, holds, checkpoints, catalog },
            )?;
        }
        Ok(())
    }

    fn append(&mut self, leader: HostId, command: Command) -> Checked<Option<Ledger>> {
        self.unrest.harm.take().map_or(Ok(()), Err)?;
        let before = self.log.ledger.topology.clone();
        let reply = self.log.ledger.apply(command.clone()).map(|_| self.log.ledger.clone());
        if reply.is_some() {
            self.check_applied(&command)?;
            if let Some((before, after)) =
                before.zip(self.log.ledger.topology.as_ref()).filter(|(before, after)| !Arc::ptr_eq(before, after))
            {
                self.check_handover(&before, after)?;
            }
        }
        self.log.entries.push(command);
        for voter in self.majority_around(leader).unwrap_or_default() {
            self.hosts[voter].disk.log_length = self.log.entries.len();
        }
        Ok(reply)
    }

    fn elect(&mut self) -> Checked {
        self.log.leaderless = if self.leader_with_majority().is_some() { 0 } else { self.log.leaderless + 1 };
        let lease = if self.log.is_leader_dispensable { 5 } else { 8 };
        let Some(&host) = self.log.voters.choose(&mut self.rng).filter(|_| self.log.leaderless >= lease) else {
            return Ok(());
        };
        let host = self.log.successor.take().unwrap_or(host);
        let Some(majority) = self.majority_around(host) else { return Ok(()) };
        let longest = majority.iter().map(|voter| self.hosts[*voter].disk.log_length).max().unwrap_or(0);
        if longest < self.log.entries.len() {
            self.log.entries.truncate(longest);
            self.log.ledger = Ledger::default();
            self.log.entries.iter().for_each(|command| _ = self.log.ledger.apply(command.clone()));
        }
        majority.iter().for_each(|voter| self.hosts[*voter].disk.log_length = self.log.entries.len());

        let mut in_doubt = std::mem::take(&mut self.log.proposed);
        let survivors = self.rng.random_range(0..=in_doubt.len());
        for command in in_doubt.drain(..survivors) {
            self.append(host, command)?;
        }
        self.log.lost = in_doubt.pop_front().filter(|_| self.has(Bug::UnfencedCommit));
        let deposed = self.log.leader.replace(host);
        if let Some(deposed) = deposed {
            let unaware = self.up_to(ms(6000));
            self.after(unaware, Event::Log(Step::Resign(deposed, self.log.term)));
        }
        (self.log.term, self.log.leaderless, self.log.is_leader_dispensable) = (self.log.term + 1, 0, false);
        self.note(format_args!("{host} leads"));
        self.lead(host)
    }

    fn lead(&mut self, host: HostId) -> Checked {
        let (shape, address) = (self.shape, self.hosts[host].address.clone());
        for follower in 0..self.hosts.len() {
            if self.linked(host, follower) {
                self.hosts[follower].process.as_mut().unwrap().turns.note(&address);
            }
        }
        let voters = if self.has(Bug::OneClock) { vec![host] } else { self.log.voters.clone() };
        let voters = voters.into_iter().map(|voter| self.hosts[voter].address.clone()).collect();
        let stamp = repr::Stamp(self.log.term);
        let settings = Settings { address, expect: shape.nodes, fan_out: shape.fan_out, evaluator: 0, stamp };
        if let Some(process) = &mut self.hosts[host].process {
            let coordinator = Coordinator::new(settings, self.log.ledger.clone(), process.turns.clone(), ms(800));
            process.coordinator = Some((self.log.term, coordinator));
        }
        self.tell_coordinator(host, None, coordinator::Event::Voters(voters))
    }
}
