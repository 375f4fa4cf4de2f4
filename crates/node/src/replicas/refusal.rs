//! Decides when this node asks to be given no new copies, because its disk keeps failing to save one that it lacks.
//!
//! Only a try shows whether the disk is mended, and a try costs the cluster two generations. So a refusal runs out, and
//! each lasts twice as long as the one before.

use std::time::{Duration, Instant};

use control::Backoff;
use repr::HashRange;

/// A disk that fails for less than this is waited for.
const TIME_LIMIT: Duration = Duration::from_secs(5);
const REFUSALS: Backoff =
    Backoff { min: Duration::from_secs(30), max: Duration::from_secs(960), forgiveness: Duration::from_secs(960) };

#[derive(Default)]
pub(super) struct Refusal {
    /// For each copy, when the disk first and last failed to save it.
    failures: Vec<(HashRange, Instant, Instant)>,
    /// How long after the failures the last refusal ends, and when that is.
    last: Option<(Duration, Instant)>,
}

impl Refusal {
    /// Only this node's own disk counts. A fetch may also fail at its source, or on the way.
    pub fn note(&mut self, now: Instant, range: HashRange, error: &anyhow::Error) {
        if !matches!(error.downcast_ref(), Some(store::Error::Io { .. })) && !error.is::<super::NoRoom>() {
            return;
        }
        match self.failures.iter_mut().find(|(failed, ..)| *failed == range) {
            Some((.., last)) => *last = now,
            None => self.failures.push((range, now, now)),
        }
    }

    /// Whether to refuse new copies, given those that this node is `lacking`.
    pub fn review(&mut self, now: Instant, lacking: &[HashRange]) -> bool {
        self.failures.retain(|(range, ..)| lacking.contains(range));
        if self.failures.iter().any(|(_, first, last)| *last >= *first + TIME_LIMIT) {
            let length = match self.last {
                Some((length, end)) if now < end => length,
                last => REFUSALS.next(now, last),
            };
            self.last = Some((length, now + length));
        }
        self.last.is_some_and(|(_, end)| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replicas::NoRoom;

    const ALL: HashRange = HashRange::ALL;

    /// Fails for `seconds`, and then says for how many more it refuses.
    fn fail(
        refusal: &mut Refusal,
        now: &mut Instant,
        seconds: u32,
        error: &anyhow::Error,
        lacking: &[HashRange],
    ) -> u32 {
        for _ in 0..seconds {
            *now += Duration::from_secs(1);
            refusal.note(*now, ALL, error);
            refusal.review(*now, lacking);
        }
        let mut refused = 0;
        while refusal.review(*now, &[]) {
            *now += Duration::from_secs(1);
            refused += 1;
        }
        refused
    }

    #[test]
    fn refusals_double_while_the_disk_keeps_failing_and_start_afresh_after_a_calm() {
        let (mut refusal, mut now, full) = (Refusal::default(), Instant::now(), NoRoom("full").into());
        let lengths = [10; 7].map(|seconds| fail(&mut refusal, &mut now, seconds, &full, &[ALL]));
        assert_eq!(lengths, [30, 60, 120, 240, 480, 960, 960]);
        now += REFUSALS.forgiveness;
        assert_eq!(fail(&mut refusal, &mut now, 10, &full, &[ALL]), 30);
    }

    #[test]
    fn a_brief_failure_or_that_of_the_source_or_of_a_whole_copy_causes_no_refusal() {
        let (mut refusal, mut now, full) = (Refusal::default(), Instant::now(), NoRoom("full").into());
        assert_eq!(fail(&mut refusal, &mut now, 4, &full, &[ALL]), 0);
        assert_eq!(fail(&mut refusal, &mut now, 60, &anyhow::anyhow!("it was cut short"), &[ALL]), 0);
        assert_eq!(fail(&mut refusal, &mut now, 60, &full, &[]), 0);
    }
}
