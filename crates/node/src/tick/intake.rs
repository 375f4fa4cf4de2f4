//! How much input a node puts into one tick, and how its workers share it.
//!
//! What an update costs depends on the views, so the limit follows the CPU time that full ticks have cost the cluster's
//! busiest worker. It does not follow what a smaller tick would cost all the same: waiting for other machines, and the
//! work that a tick takes however little it carries. Otherwise it would fall to its floor just when there is a backlog.

use std::time::Duration;

use control::RoundCost;
use dataflow::{Input, SMALL_INPUT_UPDATES};

/// A full tick should keep the busiest worker computing for about this long. Longer is cheaper, and shorter is fresher.
const TARGET_CPU: Duration = Duration::from_millis(200);
/// Some waits do grow with the tick, as on a slow link, and a round of several seconds is taken for a stall. So the
/// target falls with the square of the time beyond this, which leaves a tick some size even if the wait is not its own.
const LONG_ROUND: Duration = Duration::from_secs(1);
/// A tick may always cost this many times what the smallest do, so that at least half of its work is for its input.
const MIN_TIMES_SMALLEST: u32 = 2;
/// The cost of the smallest ticks is averaged over about this many, so that one costly tick changes little.
const SMALLEST_TICKS_AVERAGED: u32 = 8;
const MIN_UPDATES_A_WORKER: usize = 10_000;
const MAX_UPDATES_A_WORKER: usize = 1_000_000;
/// Less than this is not worth a second worker's fixed costs.
const MIN_SHARE: usize = 4096;
/// While ticks cost the busiest worker less than this, one may do all its node's sorting.
const QUIET_CPU: Duration = TARGET_CPU.checked_div(4).unwrap();

pub struct Intake {
    workers: usize,
    limit: usize,
    /// What ticks have lately cost when no worker had much more than the least input.
    smallest_cpu: Duration,
    /// The worker that gets the next tick's first share.
    first: usize,
    /// Whether the last tick left every worker time to spare.
    is_quiet: bool,
}

impl Intake {
    pub fn new(workers: usize) -> Self {
        Self {
            workers,
            limit: 5 * MIN_UPDATES_A_WORKER * workers,
            smallest_cpu: Duration::ZERO,
            first: 0,
            is_quiet: false,
        }
    }

    /// The updates at which a tick is full.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Learns from a tick to which this node gave `updates`. One that was cheap says nothing unless it left a `backlog`.
    pub fn observe(&mut self, updates: usize, backlog: bool, cost: RoundCost) {
        self.is_quiet = cost.cpu < QUIET_CPU;
        // The write that reaches the limit goes in whole, so a tick at the floor is somewhat above it.
        if cost.updates <= 2 * MIN_UPDATES_A_WORKER as u64 {
            self.smallest_cpu =
                (self.smallest_cpu * (SMALLEST_TICKS_AVERAGED - 1) + cost.cpu) / SMALLEST_TICKS_AVERAGED;
        }
        let target = TARGET_CPU.max(self.smallest_cpu * MIN_TIMES_SMALLEST);
        let by_cpu = cost.cpu.max(Duration::from_micros(1)).div_duration_f64(target);
        let by_elapsed = (by_cpu * cost.elapsed.div_duration_f64(LONG_ROUND).powi(2)).cbrt();
        let times_too_large = by_cpu.max(by_elapsed);
        let limit = self.limit as f64;
        // Halfway there, in proportion: ticks vary, and the next one is already sealed.
        let wanted = (limit * updates as f64 / times_too_large).sqrt();
        let wanted = if times_too_large > 1.0 && 2 * updates >= self.limit {
            wanted.clamp(limit * 0.5, limit)
        } else if backlog || updates >= self.limit {
            wanted.clamp(limit, limit * 1.5)
        } else {
            limit
        };
        self.limit = (wanted as usize).clamp(MIN_UPDATES_A_WORKER * self.workers, MAX_UPDATES_A_WORKER * self.workers);
    }

    /// Cuts a tick's input into one share for each worker, without copying rows.
    ///
    /// If there are other nodes, the tick's `relay` would merge small shares again. So it gets all, unless that counts as uneven.
    pub fn share(&mut self, inputs: Vec<Input>, relay: Option<usize>) -> Vec<Vec<Input>> {
        let total = inputs.iter().map(|input| input.updates.len()).sum::<usize>();
        let mut share = total.div_ceil(self.workers).max(MIN_SHARE);
        if let Some(relay) = relay.filter(|_| self.is_quiet && total <= SMALL_INPUT_UPDATES + total / self.workers) {
            (self.first, share) = (relay, total.max(1));
        }
        let mut shares = vec![Vec::new(); self.workers];
        let mut dealt = 0;
        for input in inputs {
            if input.presorted.is_some() {
                shares[self.first].push(input);
                continue;
            }
            let mut offset = 0;
            while offset < input.updates.len() {
                let len = (share - dealt % share).min(input.updates.len() - offset);
                let (updates, ordinal) = (input.updates.slice(offset, len), input.ordinal + offset as u64);
                let part =
                    Input { table: input.table, updates, presorted: None, producer: input.producer.clone(), ordinal };
                shares[(self.first + dealt / share) % self.workers].push(part);
                (offset, dealt) = (offset + len, dealt + len);
            }
        }
        self.first = (self.first + dealt.div_ceil(share)) % self.workers;
        shares
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use repr::ArrangementId;
    use repr::Time;
    use trace::Updates;

    #[test]
    fn every_row_goes_to_one_worker_and_keeps_its_position() {
        let input = |ordinal: i64, len: i64| Input {
            table: ArrangementId(16),
            updates: Updates::new(Vec::new(), Time::MIN, Vec::from_iter(ordinal..ordinal + len)),
            presorted: None,
            producer: "p".into(),
            ordinal: ordinal as u64,
        };
        let shares =
            Intake::new(3).share(vec![input(0, 7), input(7, 20_000), input(20_007, 0), input(20_007, 9_993)], None);
        let mut seen = Vec::new();
        for share in shares {
            assert_eq!(share.iter().map(|part| part.updates.len()).sum::<usize>(), 10_000);
            assert!(share.iter().all(|part| part.updates.diffs[0] as u64 == part.ordinal));
            seen.extend(share.iter().flat_map(|part| part.updates.diffs.iter().copied()));
        }
        assert_eq!(seen, Vec::from_iter(0..30_000));
    }

    #[test]
    fn a_relay_gets_all_of_a_small_tick_unless_workers_are_busy() {
        let shares = |updates: usize, cpu_ms| {
            let updates = Updates::new(Vec::new(), Time::MIN, vec![1; updates]);
            let input = Input { table: ArrangementId(16), updates, presorted: None, producer: "p".into(), ordinal: 0 };
            let mut intake = Intake::new(2);
            intake.observe(0, false, RoundCost { cpu: Duration::from_millis(cpu_ms), ..RoundCost::default() });
            let shares = intake.share(vec![input], Some(1));
            Vec::from_iter(shares.iter().map(|share| share.iter().map(|it| it.updates.len()).sum::<usize>()))
        };
        assert_eq!(
            [shares(32_000, 10), shares(32_000, 100), shares(34_000, 10)],
            [[0, 32_000], [16_000; 2], [17_000; 2]]
        );
    }

    /// The limit of a node that always has a backlog, given a tick's CPU time and its wait, in microseconds, by its size.
    fn settled_limit(cpu: impl Fn(u64) -> u64, wait: impl Fn(u64) -> u64) -> usize {
        let mut intake = Intake::new(1);
        // Two ticks are open, so each is sealed before the one ahead of it is heard of.
        let mut sealed = intake.limit();
        for _ in 0..200 {
            let updates = std::mem::replace(&mut sealed, intake.limit()) as u64;
            let cpu = Duration::from_micros(cpu(updates));
            let elapsed = cpu + Duration::from_micros(wait(updates));
            intake.observe(updates as usize, true, RoundCost { updates, cpu, elapsed });
        }
        intake.limit()
    }

    #[test]
    fn a_full_tick_costs_the_target_time_however_long_it_waits_within_a_second() {
        for wait in [0, 300_000, 750_000] {
            let limit = settled_limit(|updates| updates, |_| wait);
            assert!(limit.abs_diff(200_000) < 1_000, "{limit} with a wait of {wait}");
        }
    }

    #[test]
    fn a_wait_of_seconds_does_not_take_ticks_to_their_floor() {
        assert!(settled_limit(|updates| updates, |_| 2_000_000) > 40_000);
    }

    #[test]
    fn a_slow_link_does_not_make_a_round_last_much_over_two_seconds() {
        let limit = settled_limit(|updates| updates, |updates| 50 * updates);
        assert!(51 * limit < 2_500_000, "{limit}");
    }

    #[test]
    fn costs_that_no_tick_escapes_do_not_take_ticks_to_their_floor() {
        assert!(settled_limit(|updates| 300_000 + updates, |_| 0) > 100_000);
    }

    #[test]
    fn a_node_with_little_input_keeps_its_limit_whatever_others_cost() {
        let mut intake = Intake::new(1);
        let before = intake.limit();
        for cpu in [Duration::ZERO, Duration::from_secs(1)] {
            intake.observe(0, false, RoundCost { updates: 1_000_000, cpu, elapsed: cpu });
            assert_eq!(intake.limit(), before);
        }
    }
}
