//! The clocks that the state machines are shown, and the waits that they derive from them.

use std::time::Duration;

use repr::Time;

/// Once a member has had a tick open for this long, no read that begins is answered until that tick has committed or
/// is discarded. So a read settles the outcome of any write in it.
pub const OVERDUE_TICK: Duration = Duration::from_millis(1500);
/// How often a state machine is given the chance to notice that time has passed.
pub(crate) const BEAT: Duration = Duration::from_millis(100);
/// How often neighbours in the tree repeat themselves. This is also what makes up for a lost message.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(200);
/// A neighbour that is silent for this long is probed. That costs one message, so it may be a false alarm.
pub(crate) const SILENCE: Duration = Duration::from_millis(400);

/// A node is taken for dead after this much silence, plus the recent lateness of living ones. It is probed for all but
/// the first [`SILENCE`] of that. Large clusters put many nodes on a core.
pub(crate) fn min_silence_of_dead(nodes: usize) -> Duration {
    Duration::from_millis(1000 + 2 * nodes as u64)
}

/// The time within which a question to every member should be answered. It paces what is costly to repeat.
pub(crate) fn time_limit(nodes: usize) -> Duration {
    Duration::from_millis(1400 + 2 * nodes as u64)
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
