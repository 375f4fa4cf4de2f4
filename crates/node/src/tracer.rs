//! Follows the [`CriticalPath`] of each open tick through this node, from its opening to its vote.
//!
//! Paths of different nodes can be compared because all count from the tick's opening at the coordinator. No clocks need
//! agree for that: a tick's time is the coordinator's clock, and the least by which recent ticks came after their times is
//! taken for no delay. Nothing here bears on what a tick does.

mod trail;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use exchange::{Cause, CriticalPath, Wait};
use parking_lot::Mutex;
use repr::Time;

use crate::core::LocalTopology;
pub use trail::Trail;

/// A node that misses a beat has stood still. That is otherwise taken for a slow link or disk.
const BEAT: Duration = Duration::from_millis(100);
/// Long enough to have a tick that came promptly, and short enough that clocks drift by under a millisecond.
const OFFSET_LIFE: Duration = Duration::from_secs(10);
/// A tick's time is rounded to a millisecond, and may skip one.
const TIME_GRAIN: Duration = Duration::from_millis(2);

pub struct Tracer(Mutex<State>);

struct State {
    me: u32,
    coordinator: Option<u32>,
    ticks: BTreeMap<Time, Tick>,
    offset: Offset,
    last_beat: Instant,
    last_standstill: Range<Instant>,
}

struct Tick {
    opened: Instant,
    /// Until this node gave it to its workers.
    opening: CriticalPath,
    /// The longest of those that the workers had when their tables were done.
    tables: CriticalPath,
    /// The longest of those that have ended, on a worker or in the log.
    ended: CriticalPath,
}

/// By how many microseconds ticks' arrivals have been later than their times, at the least.
struct Offset {
    epoch: Instant,
    renewed: Instant,
    /// Before it was last renewed, and since.
    least: [i128; 2],
}

impl Offset {
    fn new(now: Instant) -> Self {
        Self { epoch: now, renewed: now, least: [i128::MAX; 2] }
    }

    /// How much later than the promptest ones a tick has come.
    fn delay(&mut self, now: Instant, time: Time) -> Duration {
        if now >= self.renewed + OFFSET_LIFE {
            (self.renewed, self.least) = (now, [self.least[1], i128::MAX]);
        }
        let offset = (now - self.epoch).as_micros() as i128 - i128::from(time.0) * 1000;
        self.least[1] = self.least[1].min(offset);
        let delay = Duration::from_micros((offset - self.least[0].min(self.least[1])) as u64);
        delay.saturating_sub(TIME_GRAIN).min(now - self.epoch)
    }
}

impl Default for Tracer {
    fn default() -> Self {
        let now = Instant::now();
        Self(Mutex::new(State {
            me: 0,
            coordinator: None,
            ticks: BTreeMap::new(),
            offset: Offset::new(now),
            last_beat: now,
            last_standstill: now..now,
        }))
    }
}

impl Tracer {
    /// Notices standstills, for as long as the node runs.
    pub async fn keep_beat(self: Arc<Self>) {
        loop {
            host::next_beat(BEAT).await;
            let (now, mut state) = (Instant::now(), self.0.lock());
            let due = std::mem::replace(&mut state.last_beat, now) + BEAT;
            if now > due + TIME_GRAIN {
                state.last_standstill = due..now;
            }
        }
    }

    pub fn enter(&self, LocalTopology { topology, me, .. }: &LocalTopology) {
        let mut state = self.0.lock();
        state.me = me.0;
        state.coordinator = topology.node_at(&topology.coordinator).map(|node| node.0);
        state.offset = Offset::new(Instant::now());
        state.ticks.clear();
    }

    pub fn open(&self, time: Time) {
        let (now, mut state) = (Instant::now(), self.0.lock());
        let opened = now - state.offset.delay(now, time);
        let mut opening = CriticalPath::default();
        state.extend(&mut opening, opened, now, Wait::link(state.coordinator, Some(state.me)));
        let [tables, ended] = <[CriticalPath; 2]>::default();
        state.ticks.insert(time, Tick { opened, opening, tables, ended });
    }

    /// Notes that the tick has not been given to the workers yet, and why.
    pub fn put_off(&self, time: Time, cause: Cause) {
        let mut state = self.0.lock();
        let Some(mut tick) = state.ticks.remove(&time) else { return };
        state.extend(&mut tick.opening, tick.opened, Instant::now(), Wait::at(state.me, cause));
        state.ticks.insert(time, tick);
    }

    /// The path to the moment at which all workers had their tables.
    pub fn tables(&self, time: Time) -> CriticalPath {
        self.0.lock().ticks.get(&time).map(|tick| tick.tables.clone()).unwrap_or_default()
    }

    /// Puts the time from the end of a tick's `path` until `end` down to `wait`, but for this node's standstills.
    pub fn extend(&self, time: Time, path: &mut CriticalPath, end: Instant, wait: Wait) {
        let state = self.0.lock();
        state.ticks.get(&time).inspect(|tick| state.extend(path, tick.opened, end, wait));
    }

    /// Takes the path of something that the vote waits for, and that has just ended.
    pub fn end(&self, time: Time, path: &CriticalPath) {
        self.0.lock().ticks.entry(time).and_modify(|tick| tick.ended.keep_longer(path));
    }

    /// Gives the path to this node's vote, and forgets the tick.
    pub fn vote(&self, time: Time) -> CriticalPath {
        let mut state = self.0.lock();
        let Some(Tick { opened, mut ended, .. }) = state.ticks.remove(&time) else { return CriticalPath::default() };
        ended.extend_to(opened.elapsed(), Wait::at(state.me, Cause::Core));
        ended
    }
}

impl State {
    fn extend(&self, path: &mut CriticalPath, opened: Instant, end: Instant, wait: Wait) {
        let start = opened + path.length();
        // The beat may have yet to notice one that has just ended.
        let standstills = [self.last_standstill.clone(), self.last_beat + BEAT..end];
        let overlap = |still: Range<Instant>| still.end.min(end).saturating_duration_since(still.start.max(start));
        path.add(Wait::at(self.me, Cause::Core), standstills.into_iter().map(overlap).sum());
        path.extend_to(end.saturating_duration_since(opened), wait);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_openings_delay_is_found_whatever_the_clocks_differ_by_and_a_step_in_them_is_forgotten() {
        for first in [5, 1_800_000_000_000] {
            let (start, ms) = (Instant::now(), Duration::from_millis);
            let mut offset = Offset::new(start);
            let mut delay = |came, time: u64| offset.delay(start + ms(came), Time(first + time));
            assert_eq!([delay(10, 0), delay(110, 100), delay(512, 200)], [ms(0), ms(0), ms(302) - TIME_GRAIN]);
            let after_a_step_back = Vec::from_iter((2..30).map(|second| delay(second * 1000, second * 1000 - 900)));
            assert_eq!((after_a_step_back[0], after_a_step_back[27]), (ms(890) - TIME_GRAIN, ms(0)));
        }
    }
}
