//! Why there is no leader, in words for an operator. A loss of disks can be accepted only while it is the reason.
//!
//! Voters that know no leader greet each other several times a second, so each can tell who is missing from a quorum.
//! Other nodes repeat what a voter tells them.

use std::{collections::BTreeMap, fmt, time::Duration};

use exchange::Address;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    answers::{self, VoterState},
    log::Shared,
    raft::Position,
};

/// A voter that has not been heard for this long is absent. It is twice as long as a greeting may take.
const ABSENT_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Wait {
    Voters(Vec<Address>),
    Log,
    LostLogs(Vec<Address>),
    Founding,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const ADVICE: &str = "with its own disk, and on an empty folder only if that disk is gone for good";
        match self {
            Self::Voters(absent) => match &Vec::from_iter(absent.iter().map(Address::to_string))[..] {
                [one] => write!(f, "the voter {one}: start it {ADVICE}"),
                several => write!(f, "the voters {}: start each {ADVICE}", several.join(", ")),
            },
            Self::Founding => write!(f, "`deltrie init` to finish founding the cluster"),
            Self::Log => {
                write!(f, "a node that holds the cluster's log: those that answer have empty, damaged or old disks")
            }
            Self::LostLogs(voters) => write!(
                f,
                "the disks of {}, which came back empty or damaged and may have been the only ones with the last \
                 writes. If they are gone for good, run `deltrie init` with --accept-loss to go on without such writes",
                Vec::from_iter(voters.iter().map(Address::to_string)).join(", ")
            ),
        }
    }
}

/// What a greeting says of its sender's part in an election.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    state: VoterState,
    last: Option<Position>,
    wait: Option<Wait>,
}

/// The latest reports of seated nodes.
pub(crate) struct Presence {
    started: Instant,
    reports: BTreeMap<Address, (Report, Instant)>,
    /// What this node found for itself, as a voter.
    wait: Option<Wait>,
}

impl Presence {
    pub(crate) fn new() -> Self {
        Self { started: Instant::now(), reports: BTreeMap::new(), wait: None }
    }

    pub(crate) fn note(&mut self, from: &Address, report: Report) {
        self.reports.insert(from.clone(), (report, Instant::now()));
        self.forget_absent();
    }

    pub(crate) fn lacks_disks(&self) -> bool {
        matches!(self.wait, Some(Wait::LostLogs(_)))
    }

    fn forget_absent(&mut self) {
        self.reports.retain(|_, (_, at)| at.elapsed() < ABSENT_AFTER);
    }
}

impl Shared {
    pub(crate) fn report(&self) -> Report {
        let state = self.voter_state();
        let last = self.contents.lock().last().cloned();
        Report { state, last, wait: self.heard.lock().presence.wait.clone() }
    }

    pub(crate) fn why_leaderless(&self) -> Option<String> {
        let knows_leader = self.status.borrow().leader.is_some();
        let mut heard = self.heard.lock();
        heard.presence.wait = None;
        if knows_leader || heard.presence.started.elapsed() < ABSENT_AFTER {
            return None;
        }
        drop(heard);

        let own = self.report();
        let confirmed = self.known_confirmed();
        let logged = self.contents.lock().seating();
        let mut heard = self.heard.lock();
        let seats = logged.filter(|logged| heard.is_later_than_charter(logged)).or(heard.confirmed.clone())?.seats;
        let is_founding = !heard.knows_of_cluster();
        let presence = &mut heard.presence;
        presence.note(self.me(), own);
        if seats.voters().all(|voter| voter != self.me()) {
            return presence.reports.values().find_map(|(report, _)| Some(report.wait.as_ref()?.to_string()));
        }
        let report = |voter: &Address| presence.reports.get(voter).map(|(report, _)| report);
        let absent = Vec::from_iter(seats.voters().filter(|voter| report(voter).is_none()).cloned());
        let has_quorum = answers::is_quorum(&seats, |voter| Some(report(voter)?.state));
        let has_log = seats.voters().filter_map(report).any(|report| report.last >= confirmed);
        let lost = seats.voters().filter(|voter| report(voter).is_some_and(|report| report.state.has_lost_log));
        presence.wait = match (has_quorum && has_log, absent.is_empty()) {
            (true, _) => None,
            (false, true) if is_founding => Some(Wait::Founding),
            (false, true) if has_log => Some(Wait::LostLogs(lost.cloned().collect())),
            (false, true) => Some(Wait::Log),
            (false, false) => Some(Wait::Voters(absent)),
        };
        presence.wait.as_ref().map(Wait::to_string)
    }
}
