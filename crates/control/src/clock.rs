//! The clocks that the state machines are shown, and the waits by which health is judged, in multiples of one beat.
//!
//! These choose when a generation begins, and never what commits. So a wrong one costs time, and no answer.

use std::time::Duration;

use repr::Time;

/// How often a state machine is given the chance to notice that time has passed.
pub(crate) const BEAT: Duration = Duration::from_millis(100);

pub(crate) const fn beats(count: u32) -> Duration {
    BEAT.saturating_mul(count)
}

/// How often neighbours in the tree repeat themselves. This is also what makes up for a lost message.
pub(crate) const HEARTBEAT: Duration = beats(2);
/// A neighbour that misses two heartbeats is probed. That costs one message, so it may be a false alarm.
pub(crate) const SILENCE: Duration = beats(4);
/// It is dead once it has also missed three probes. This is the most that a lost machine costs, and so what a slow one may.
pub(crate) const MIN_SILENCE: Duration = beats(10);
/// A pause or a sync that is this long is as long as the gap between streamed ticks, and so sets their pace.
pub(crate) const SLOW: Duration = beats(2);
/// So does this, since a tick makes about five round trips in sequence.
pub(crate) const SLOW_ROUND_TRIP: Duration = SLOW.checked_div(5).unwrap();
/// A tick is late once it has been open for this long. Input may wait for two, and then takes a second to show.
pub(crate) const LATE: Duration = beats(4);
/// Once a member has had a tick open for this long, no read that begins is answered until that tick has committed or
/// is discarded. So a read settles the outcome of any write in it. No lost machine explains such a wait, as it is out by then.
pub const OVERDUE_TICK: Duration = beats(15);
/// With two syncs of this length, one for the tables and one for the log, every tick is overdue.
pub(crate) const FAILING_SYNC: Duration = OVERDUE_TICK.checked_div(2).unwrap();
/// A node that alone keeps a tick waiting for this long goes, whatever that costs. Writes can wait for two such in turn.
pub(crate) const UNFINISHED: Duration = beats(60);
/// A disk hangs if one sync takes this long. Its node has gone by then, unless it seems to be needed.
pub(crate) const HUNG_SYNC: Duration = beats(100);
/// How often a node publishes its figures while nothing is amiss, and how often the voters' clocks are read.
pub(crate) const PERIOD: Duration = beats(5);
/// Figures describe about this long: several ticks, and yet a single stall is soon forgotten.
pub(crate) const WINDOW: Duration = beats(20);

/// Data that is missing is waited for this long before other nodes are tried. A process restarts in less.
pub(crate) const DATA_WAIT: Duration = beats(50);
/// A node that has caused no trouble for this long is forgiven. So long does the delay of an [`UNFINISHED`] tick take to leak away.
pub(crate) const GOOD_STANDING: Duration = UNFINISHED.saturating_mul(crate::Delay::LEAK);

/// [`MIN_SILENCE`] among so many nodes, since large clusters put many on a core. The recent lateness of living ones is added.
pub(crate) fn min_silence_of_dead(nodes: usize) -> Duration {
    MIN_SILENCE + BEAT * nodes as u32 / 50
}

/// The time within which a question to every member should be answered. It paces what is costly to repeat.
pub(crate) fn time_limit(nodes: usize) -> Duration {
    SILENCE + min_silence_of_dead(nodes)
}

/// A link that has carried nothing for this long is lost. Each end may have paused for nearly long enough to be taken for dead.
pub(crate) fn silence_of_link(nodes: usize) -> Duration {
    2 * time_limit(nodes)
}

/// One reading of a node's clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Now {
    /// Never goes back.
    pub uptime: Duration,
    /// May jump either way.
    pub wall: Time,
}

/// Counts only the time during which this process was listening, so that it never blames others for its own pause.
#[derive(Default)]
pub(crate) struct Awake {
    last_uptime: Option<Duration>,
    total: Duration,
}

impl Awake {
    pub fn advance(&mut self, now: Now) -> Duration {
        let last = self.last_uptime.replace(now.uptime).unwrap_or(now.uptime);
        self.total += now.uptime.saturating_sub(last).min(3 * BEAT);
        self.total
    }
}

/// Says when something that is done regularly is due.
#[derive(Default)]
pub(crate) struct Every {
    last: Option<Duration>,
}

impl Every {
    /// True the first time, and then once a `period`. Beats wander a little, so slightly early counts.
    pub fn due(&mut self, now: Duration, period: Duration) -> bool {
        let due = self.last.is_none_or(|last| now + BEAT / 4 >= last + period);
        if due {
            self.last = Some(now);
        }
        due
    }
}
