//! Calls that wait for an answer from the cluster.
//!
//! They outlive generations: whatever is known to have taken no effect is asked again in the next one. A read is
//! answered only from a ticket that was asked for after the read began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use repr::{Generation, Time};

use super::Action;
use crate::message::{CallId, Drain, Request};
use crate::{Attachment, Edit, EditedEntries, Error, Lease, Topology};

const MAX_CALLS: usize = 1 << 16;

#[derive(Debug)]
pub(crate) enum Call {
    ReadTime,
    ChangeCatalog {
        expected_version: u64,
        entries: EditedEntries,
        lease: Option<Lease>,
        attachment: Option<Attachment>,
    },
    Drain(Drain),
}

/// Ids rise with time, so each map is also in the order of its deadlines.
#[derive(Default)]
pub(super) struct Calls {
    reads: BTreeMap<CallId, Duration>,
    /// The last read that the ticket in flight was asked for.
    reads_asked: Option<CallId>,
    changes: BTreeMap<CallId, Change>,
    catalog_version: u64,
    drains: BTreeMap<CallId, (Duration, Drain)>,
}

struct Change {
    deadline: Duration,
    catalog: Edit,
    lease: Option<Lease>,
    attachment: Option<Attachment>,
    /// Whether the current generation's coordinator may have it.
    sent: bool,
    /// The tick that carries it. No tick commits without this node's vote, so no other tick can.
    opened: Option<(Generation, Time)>,
}

impl Calls {
    pub fn add(
        &mut self,
        deadline: Duration,
        id: CallId,
        call: Call,
        topology: Option<&Topology>,
        out: &mut Vec<Action>,
    ) {
        if self.reads.len() + self.changes.len() + self.drains.len() >= MAX_CALLS {
            return out.push(Action::Answer(id, Err(Error::Unavailable("too many requests are waiting".into()))));
        }
        match call {
            Call::ReadTime => drop(self.reads.insert(id, deadline)),
            Call::ChangeCatalog { expected_version, entries, lease, attachment } => {
                let catalog = Edit { version: expected_version.saturating_add(1), entries };
                self.changes.insert(id, Change { deadline, catalog, lease, attachment, sent: false, opened: None });
                self.catalog_is(self.catalog_version, out);
                topology.into_iter().for_each(|topology| self.end_leases_before(topology.generation, out));
            }
            Call::Drain(drain) => match check_drain(topology, &drain.address) {
                Ok(true) => drop(self.drains.insert(id, (deadline, drain))),
                answer => out.push(Action::Answer(id, answer.map(|_| Time::MIN))),
            },
        }
    }

    pub fn any_overdue(&self, uptime: Duration) -> bool {
        let read = self.reads.values().next().copied();
        let change = self.changes.values().next().map(|change| change.deadline);
        let drain = self.drains.values().next().map(|(deadline, _)| *deadline);
        [read, change, drain].into_iter().flatten().any(|deadline| deadline <= uptime)
    }

    pub fn expire(&mut self, uptime: Duration, reason: &str, out: &mut Vec<Action>) {
        let mut fail = |id, in_doubt| {
            let error = if in_doubt { Error::Unknown } else { Error::Unavailable };
            out.push(Action::Answer(id, Err(error(reason.to_owned()))));
        };
        self.reads.extract_if(.., |_, deadline| *deadline <= uptime).for_each(|(id, _)| fail(id, false));
        self.changes.extract_if(.., |_, it| it.deadline <= uptime).for_each(|(id, it)| fail(id, it.sent));
        self.drains.extract_if(.., |_, (deadline, _)| *deadline <= uptime).for_each(|(id, _)| fail(id, true));
    }

    pub fn withdraw(&mut self, change: CallId) {
        self.changes.remove(&change);
    }

    /// Answers what a new topology settles.
    pub fn enter(&mut self, topology: &Topology, out: &mut Vec<Action>) {
        self.changes.retain(|id, change| {
            let was_sent = std::mem::take(&mut change.sent);
            let by_tick = change.opened.take().filter(|(generation, time)| *time <= topology.ended_at(*generation));
            // A removal needs no tick while recovery lacks memory. An equal one from another node counts as this one.
            let is_removed =
                was_sent && change.attachment.is_none() && topology.catalog.reflects_removal(&change.catalog);
            let committed = by_tick.map(|(_, time)| time).or(is_removed.then_some(topology.start));
            out.extend(committed.map(|time| Action::Answer(*id, Ok(time))));
            committed.is_none()
        });
        self.catalog_is(topology.catalog.version, out);
        self.end_leases_before(topology.generation, out);
        let decided = self.drains.extract_if(.., |_, (_, drain)| !topology.awaits_drain(&drain.address));
        out.extend(decided.map(|(id, _)| Action::Answer(id, Ok(Time::MIN))));
        self.drains.retain(|id, (_, drain)| {
            let Err(refusal) = check_drain(Some(topology), &drain.address) else { return true };
            out.push(Action::Answer(*id, Err(refusal)));
            false
        });
    }

    /// These can't wait to be struck from a tick, since a recovery may make a removal without one.
    fn end_leases_before(&mut self, generation: Generation, out: &mut Vec<Action>) {
        let ended = self.changes.extract_if(.., |_, it| it.lease.is_some_and(|lease| lease.generation < generation));
        out.extend(ended.map(|(id, _)| Action::Answer(id, Err(Error::Conflict))));
    }

    pub fn drain_refused(&mut self, address: &Address, reason: &str, out: &mut Vec<Action>) {
        let refused = self.drains.extract_if(.., |_, (_, drain)| drain.address == *address && !drain.is_forced);
        out.extend(refused.map(|(id, _)| Action::Answer(id, Err(Error::Refused(reason.to_owned())))));
    }

    pub fn want_read(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn forward_reads(&mut self) {
        self.reads_asked = self.reads.keys().next_back().copied();
    }

    pub fn answer_reads(&mut self, time: Time, out: &mut Vec<Action>) {
        if let Some(last) = self.reads_asked.take() {
            out.extend(self.reads.extract_if(..=last, |_, _| true).map(|(id, _)| Action::Answer(id, Ok(time))));
        }
    }

    /// Whether a change may take effect in the tick that has opened with it. If not, it must be struck from that.
    pub fn accept_tick(&mut self, id: CallId, generation: Generation, time: Time, out: &mut Vec<Action>) -> bool {
        let Some(change) = self.changes.get_mut(&id) else { return false };
        if change.lease.is_some_and(|lease| lease.generation != generation || lease.end <= time) {
            self.changes.remove(&id);
            out.push(Action::Answer(id, Err(Error::Conflict)));
            return false;
        }
        change.opened = Some((generation, time));
        true
    }

    pub fn attachment(&self, id: CallId) -> Option<Attachment> {
        self.changes.get(&id)?.attachment
    }

    /// Answers the change that has been struck from a tick after that had opened.
    pub fn strike(&mut self, generation: Generation, time: Time, out: &mut Vec<Action>) {
        let struck = self.changes.extract_if(.., |_, change| change.opened == Some((generation, time)));
        out.extend(struck.map(|(id, _)| Action::Answer(id, Err(Error::Conflict))));
    }

    /// Answers the change that made `version`, if it is this node's, and those that it has overtaken.
    pub fn catalog_is(&mut self, version: u64, out: &mut Vec<Action>) {
        self.catalog_version = version;
        for (id, change) in self.changes.extract_if(.., |_, change| change.catalog.version <= version) {
            out.push(Action::Answer(id, change.opened.map(|(_, time)| time).ok_or(Error::Conflict)));
        }
    }

    /// What the coordinator has not been asked for, and with `again` also what it has not acted on. A change with an
    /// attachment waits until the generation `has_ticked`, since before that a removal may be made without a tick.
    pub fn requests(&mut self, again: bool, has_ticked: bool) -> Vec<Request> {
        let mut requests = Vec::new();
        for (id, change) in &mut self.changes {
            if change.opened.is_none() && (again || !change.sent) && (has_ticked || change.attachment.is_none()) {
                change.sent = true;
                requests.push(Request::Catalog { call: *id, catalog: change.catalog.clone() });
            }
        }
        if again {
            requests.extend(self.drains.values().map(|(_, drain)| Request::Drain(drain.clone())));
        }
        requests
    }
}

/// Whether there is anything to ask the coordinator for.
fn check_drain(topology: Option<&Topology>, address: &Address) -> Result<bool, Error> {
    let topology = topology.ok_or_else(|| Error::Unavailable("this node has not joined the cluster yet".into()))?;
    if !topology.members.iter().chain(&topology.absent).any(|member| member.address == *address) {
        return Err(Error::Refused(format!("{address} is not a node of this cluster; the status lists them")));
    }
    if !topology.can_spare(address, &BTreeSet::new()) {
        return Err(Error::Refused(format!("without {address} there are too few machines; add one first")));
    }
    Ok(topology.awaits_drain(address))
}
