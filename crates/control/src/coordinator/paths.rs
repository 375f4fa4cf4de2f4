//! Ends each tick's [`CriticalPath`]: from the last vote to its arrival here, and from there to the commit.
//!
//! All times are uptimes, so a path is as long as its tick really took, also if this process stood still meanwhile.
//! Such a pause is put down to this node, and not to the link or the voters that it seemed to be waiting for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use exchange::{Cause, CriticalPath, Wait};
use repr::Time;

use crate::clock::BEAT;

#[derive(Default)]
pub(super) struct Paths {
    /// The coordinator's position among the members, if it is one.
    me: Option<u32>,
    /// When the event came that is being handled.
    now: Duration,
    last_standstill: Range<Duration>,
    /// When each open tick was opened, and its path once all have voted.
    ticks: BTreeMap<Time, (Duration, Option<CriticalPath>)>,
}

impl Paths {
    pub fn new(me: Option<u32>) -> Self {
        Self { me, ..Self::default() }
    }

    /// Call this before any event. A process that runs has one in every beat.
    pub fn advance(&mut self, uptime: Duration) {
        let due = std::mem::replace(&mut self.now, uptime) + BEAT;
        if uptime > due {
            self.last_standstill = due..uptime;
        }
    }

    pub fn open(&mut self, time: Time) {
        self.ticks.insert(time, (self.now, None));
    }

    /// Takes the longest of the votes' paths, unless it has that tick's already. The last vote came `from` that node.
    pub fn voted(&mut self, time: Time, path: &CriticalPath, from: u32) {
        let Some(&(opened, None)) = self.ticks.get(&time) else { return };
        let mut path = path.clone();
        path.shorten_to(self.now - opened);
        self.extend(&mut path, opened, Wait::link(Some(from), self.me));
        self.ticks.insert(time, (opened, Some(path)));
    }

    /// Gives the path of the tick at `time`, and forgets all up to it.
    pub fn committed(&mut self, time: Time) -> CriticalPath {
        let Some((opened, path)) = self.ticks.remove(&time) else { return CriticalPath::default() };
        self.ticks.retain(|open, _| *open > time);
        let mut path = path.unwrap_or_default();
        self.extend(&mut path, opened, Wait { cause: Cause::Commit, node: self.me, peer: None });
        path
    }

    fn extend(&self, path: &mut CriticalPath, opened: Duration, wait: Wait) {
        let Range { start, end } = self.last_standstill;
        let stood_still = end.saturating_sub(start.max(opened + path.length()));
        path.add(Wait { cause: Cause::Core, node: self.me, peer: None }, stood_still);
        path.extend_to(self.now - opened, wait);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_the_coordinator_counts_once_in_full_and_as_its_own() {
        let (ms, own) = (Duration::from_millis, Wait::at(0, Cause::Core));
        // Before the vote was cast, while it travelled, and during the commit.
        for (in_vote_ms, voted_ms) in [(2910, 3010), (10, 3010), (10, 20)] {
            let (mut paths, mut vote) = (Paths::new(Some(0)), CriticalPath::default());
            paths.advance(ms(7000));
            paths.open(Time(1));
            vote.add(own, ms(in_vote_ms));
            paths.advance(ms(7000 + voted_ms));
            paths.voted(Time(1), &vote, 1);
            paths.advance(ms(7000 + 3020));
            let path = paths.committed(Time(1));
            assert_eq!(path.length(), ms(3020));
            assert!(path.legs().any(|(wait, length)| wait == own && length >= ms(2900)), "{path:?}");
        }
    }
}
