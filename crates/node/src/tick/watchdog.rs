//! Decides when a worker is stuck, and whether a view is to blame. No I/O and no clocks.
//!
//! A stuck worker stalls every node's round, so only its own node can tell where the fault is. The node is unfit whatever
//! the cause. But a view is blamed only for a step that *computes* for so long: one that waits for a core, a page or a
//! disk would have waited in any view.

use std::time::Duration;

use repr::RelationId;

use crate::workers::StepUnderWay;

/// Counted in looks, not in seconds, so that a pause of the whole process is not blamed on a worker.
const LOOKS_UNTIL_STUCK: u32 = 100;
/// Most of the time that those looks take, so that a step with a core to itself is blamed as soon as it is stuck.
const MIN_BLAMED_CPU_TIME: Duration = Duration::from_secs(8);

/// A step that has lasted for another [`LOOKS_UNTIL_STUCK`].
#[derive(Debug, PartialEq)]
pub struct Stuck {
    pub blamed: Option<RelationId>,
}

#[derive(Default)]
pub struct Watchdog(Option<Watched>);

struct Watched {
    step: StepUnderWay,
    looks: u32,
    first_cpu_time: Duration,
    /// One step is blamed once, however long it lasts.
    unblamed: Option<RelationId>,
}

impl Watchdog {
    /// Takes the oldest step under way, with all the CPU time that its thread has used.
    pub fn look(&mut self, oldest: Option<(StepUnderWay, Duration)>) -> Option<Stuck> {
        let earlier = self.0.take();
        let (step, cpu_time) = oldest?;
        let new = Watched { step, looks: 0, first_cpu_time: cpu_time, unblamed: step.relation };
        let watched = self.0.insert(earlier.filter(|earlier| earlier.step == step).unwrap_or(new));
        watched.looks += 1;
        let has_computed = cpu_time >= watched.first_cpu_time + MIN_BLAMED_CPU_TIME;
        let is_stuck = watched.looks.is_multiple_of(LOOKS_UNTIL_STUCK);
        is_stuck.then(|| Stuck { blamed: watched.unblamed.take_if(|_| has_computed) })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// Whether the view is blamed, for each time in a minute that its step is found stuck.
    fn verdicts(share_of_a_core: f64) -> Vec<bool> {
        let mut step = StepUnderWay::since(Instant::now());
        step.relation = Some(RelationId(7));
        let mut watchdog = Watchdog::default();
        let cpu_time = |look| Duration::from_secs_f64(1000.0 + share_of_a_core * f64::from(look) / 10.0);
        (0..600).filter_map(|look| watchdog.look(Some((step, cpu_time(look))))).map(|it| it.blamed.is_some()).collect()
    }

    #[test]
    fn a_step_that_only_waits_is_stuck_and_blames_no_view() {
        assert_eq!(verdicts(0.0), [false; 6]);
        assert_eq!(verdicts(0.1), [false; 6]);
    }

    #[test]
    fn a_step_that_never_stops_computing_blames_its_view_once_even_on_a_busy_machine() {
        assert_eq!(verdicts(1.0), [true, false, false, false, false, false]);
        assert_eq!(verdicts(0.3), [false, false, true, false, false, false]);
    }
}
