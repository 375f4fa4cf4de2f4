//! Deals with nodes that are alive, and yet keep a tick or a recovery waiting.
//!
//! The tree says only that somebody is late. Once a step is overdue, every member is asked how far it is. If a
//! minority stays behind the rest for long, it is at fault. If most are behind, nobody can be blamed: the work may
//! just be large, so the generation is started afresh only after a much longer wait, which doubles each time.

use std::time::Duration;

use exchange::Address;
use trace::{Generation, PlaceRange, PlaceSet};

use super::Action;
use super::roster::{Offence, Roster};
use super::run::Awaited;
use crate::Era;
use crate::clock::Every;

struct Limits {
    minority: Duration,
    everybody: Duration,
}

const TICK: Limits = Limits { minority: Duration::from_secs(8), everybody: Duration::from_secs(30) };
const RECOVERY: Limits = Limits { minority: Duration::from_secs(30), everybody: Duration::from_secs(120) };
/// Nodes repeat that data is missing for as long as it is.
const MISSING_LIFE: Duration = Duration::from_secs(2);
const MOST_NAMED: usize = 4;

#[derive(Default)]
pub(super) struct Stall {
    awaited: Option<Awaited>,
    roll_call: Every,
    laggards: Vec<Address>,
    minority_since: Option<Duration>,
    hopeless: bool,
    /// How many generations in a row were given up with nobody to blame.
    given_up: u32,
    missing: PlaceSet,
    missing_until: Duration,
}

impl Stall {
    pub fn begin(&mut self) {
        *self = Self { given_up: self.given_up + u32::from(self.hopeless), ..Self::default() };
    }

    pub fn missing(&mut self, now: Duration, ranges: Vec<PlaceRange>) {
        self.missing = self.missing.union(&ranges.into());
        self.missing_until = now + MISSING_LIFE;
    }

    /// Whether recovery waits for data that no member has.
    pub fn lacks_data(&self) -> bool {
        !self.missing.is_empty()
    }

    /// Whether the generation should be started afresh.
    pub fn is_hopeless(&self) -> bool {
        self.hopeless
    }

    pub fn watch(
        &mut self,
        now: Duration,
        awaited: Option<Awaited>,
        era: &Era,
        roster: &mut Roster,
        out: &mut Vec<Action>,
    ) {
        if now >= self.missing_until {
            self.missing = PlaceSet::empty();
        }
        if std::mem::replace(&mut self.awaited, awaited) != awaited {
            (self.laggards, self.minority_since) = (Vec::new(), None);
        }
        let Some(awaited) = awaited else { return self.given_up = 0 };
        if now < awaited.since + roster.patience() || !self.roll_call.due(now, roster.patience()) {
            return;
        }
        let is_behind = |address: &&Address| {
            roster
                .answer(address)
                .is_none_or(|(_, it)| it.entered != Some(era.generation) || it.voted < Some(awaited.time))
        };
        self.laggards = era.members.iter().map(|member| &member.address).filter(is_behind).cloned().collect();
        era.members.iter().for_each(|member| roster.probe(now, &member.address, out));
        if self.lacks_data() {
            return self.minority_since = None;
        }

        let limits = if awaited.time == era.start { RECOVERY } else { TICK };
        let is_minority = (1..=era.members.len() / 2).contains(&self.laggards.len());
        self.minority_since = self.minority_since.or(Some(now)).filter(|_| is_minority);
        // The answers judged here were asked for one roll call ago, and the first roll call was as late again.
        if self.minority_since.is_some_and(|since| now + 2 * roster.patience() >= since + limits.minority) {
            self.laggards.iter().for_each(|address| roster.ban(now, address, Offence::Stalled));
        }
        self.hopeless = now >= awaited.since + limits.everybody * (1 << self.given_up.min(5));
    }

    /// What the generation is waiting for, and which shards are missing.
    pub fn explain(&self, generation: Generation) -> (String, Vec<PlaceRange>) {
        let named: Vec<_> = self.laggards.iter().take(MOST_NAMED).map(Address::to_string).collect();
        let reason = match (self.missing.ranges(), self.laggards.len()) {
            ([first, ..], _) => {
                format!("no node within reach has all the data of shard {first}; start any that are down")
            }
            ([], 0) => format!("generation {generation} is waiting for its members"),
            ([], count) => {
                format!("generation {generation} is waiting for {count} nodes, such as {}", named.join(", "))
            }
        };
        (reason, self.missing.ranges().to_vec())
    }
}
