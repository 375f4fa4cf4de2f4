//! How much input a node puts into one tick, and how its workers share it.
//!
//! What an update costs depends on the views, so the limit follows how long full ticks have taken.

use std::time::Duration;

use dataflow::Input;

/// A full tick's round should take about this long. Longer is cheaper, and shorter is fresher.
const TARGET: Duration = Duration::from_millis(200);
const LEAST_UPDATES_A_WORKER: usize = 10_000;
const MOST_UPDATES_A_WORKER: usize = 1_000_000;
/// Less than this is not worth a second worker's fixed costs.
const LEAST_SHARE: usize = 4096;

pub struct Intake {
    workers: usize,
    limit: usize,
    /// The worker that gets the next tick's first share.
    first: usize,
}

impl Intake {
    pub fn new(workers: usize) -> Self {
        Self { workers, limit: 5 * LEAST_UPDATES_A_WORKER * workers, first: 0 }
    }

    /// The updates at which a tick is full.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Learns from a round that was given `updates`. One that was quick says nothing unless it was full.
    pub fn observe(&mut self, updates: usize, took: Duration) {
        if updates >= self.limit || (took > TARGET && 2 * updates >= self.limit) {
            let scale = (TARGET.as_secs_f64() / took.as_secs_f64()).sqrt().clamp(0.5, 1.5);
            let (least, most) = (LEAST_UPDATES_A_WORKER * self.workers, MOST_UPDATES_A_WORKER * self.workers);
            self.limit = ((self.limit as f64 * scale) as usize).clamp(least, most);
        }
    }

    /// Cuts a tick's input into one share for each worker, without copying rows.
    pub fn share(&mut self, inputs: Vec<Input>) -> Vec<Vec<Input>> {
        let total = inputs.iter().map(|input| input.updates.len()).sum::<usize>();
        let share = total.div_ceil(self.workers).max(LEAST_SHARE);
        let mut shares = vec![Vec::new(); self.workers];
        let mut dealt = 0;
        for input in inputs {
            let mut offset = 0;
            while offset < input.updates.len() {
                let len = (share - dealt % share).min(input.updates.len() - offset);
                let (updates, ordinal) = (input.updates.slice(offset, len), input.ordinal + offset as u64);
                let part = Input { table: input.table, updates, producer: input.producer.clone(), ordinal };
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
    use dataflow::ArrangementId;
    use trace::{Time, Updates};

    #[test]
    fn every_row_goes_to_one_worker_and_keeps_its_position() {
        let input = |ordinal: i64, len: i64| Input {
            table: ArrangementId(16),
            updates: Updates::new(Vec::new(), Time::MIN, Vec::from_iter(ordinal..ordinal + len)),
            producer: "p".into(),
            ordinal: ordinal as u64,
        };
        let shares = Intake::new(3).share(vec![input(0, 7), input(7, 20_000), input(20_007, 0), input(20_007, 9_993)]);
        let mut seen = Vec::new();
        for share in shares {
            assert_eq!(share.iter().map(|part| part.updates.len()).sum::<usize>(), 10_000);
            assert!(share.iter().all(|part| part.updates.diffs[0] as u64 == part.ordinal));
            seen.extend(share.iter().flat_map(|part| part.updates.diffs.iter().copied()));
        }
        assert_eq!(seen, Vec::from_iter(0..30_000));
    }

    #[test]
    fn the_limit_settles_where_a_full_tick_takes_the_target_time() {
        let mut intake = Intake::new(1);
        for _ in 0..30 {
            intake.observe(intake.limit(), Duration::from_micros(intake.limit() as u64));
        }
        assert!(intake.limit().abs_diff(200_000) < 1_000, "{}", intake.limit());
    }
}
