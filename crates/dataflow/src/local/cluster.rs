//! Workers on one thread that never fail, with ticks that commit at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::{ArrangementId, Time, WorkerId};
use trace::{Read, Updates};

use super::LocalExchange;
use crate::{Event, Input, Plan, Routes, Step, Worker};

const CREDIT_BYTES: usize = 1 << 20;

/// Runs a plan in process. Errors are the messages that a client would get.
pub struct LocalCluster {
    workers: Vec<Worker>,
    time: Time,
}

impl LocalCluster {
    /// Starts `workers`, of which there must be at least one, with empty tables at the time `start`.
    pub fn new(workers: u32, plan: Arc<Plan>, start: Time) -> Result<LocalCluster, String> {
        let enter = |(me, exchange)| {
            let mut worker = Worker::default();
            worker.enter(Routes::even(workers), WorkerId(me), Box::new(exchange), start, plan.clone());
            worker.rebuild(start);
            worker
        };
        let workers = (0..).zip(LocalExchange::connect(&[workers], CREDIT_BYTES)).map(enter).collect();
        let mut cluster = LocalCluster { workers, time: start };
        cluster.settle()?;
        Ok(cluster)
    }

    /// The last tick.
    pub fn time(&self) -> Time {
        self.time
    }

    /// For a look at their statistics.
    pub fn workers(&self) -> &[Worker] {
        &self.workers
    }

    /// Changes the plan. New views can be read after the next tick.
    pub fn set_plan(&mut self, plan: &Arc<Plan>) {
        self.workers.iter_mut().for_each(|worker| worker.set_plan(plan.clone()));
    }

    /// Runs and commits a tick later than the last, with its inputs dealt out to the workers in turn.
    /// Only history that the plan retains stays readable.
    pub fn tick(&mut self, time: Time, inputs: Vec<Input>) -> Result<(), String> {
        let count = self.workers.len();
        for (index, worker) in self.workers.iter_mut().enumerate() {
            worker.open(time, inputs.iter().skip(index).step_by(count).cloned().collect());
        }
        self.settle()?;
        self.workers.iter_mut().for_each(|worker| worker.commit(time, time, &BTreeMap::new()));
        self.time = time;
        self.settle()
    }

    /// An arrangement's rows at the last tick, each once, with their counts, negative ones included.
    pub fn read(&self, id: ArrangementId) -> Result<Vec<Updates>, String> {
        let mut rows = Vec::new();
        for worker in &self.workers {
            let reader = worker.reader(id).filter(|reader| reader.frontier >= self.time);
            let reader = reader.ok_or_else(|| format!("{id} can't be read before another tick"))?;
            if let Some(error) = reader.error_at(self.time) {
                return Err(error);
            }
            for updates in reader.read(Read::contents(self.time)) {
                rows.push(updates.map_err(|error| error.to_string())?);
            }
        }
        Ok(rows)
    }

    fn settle(&mut self) -> Result<(), String> {
        while self.workers.iter_mut().map(Worker::step).filter(|&step| step == Step::Busy).count() > 0 {}
        for worker in &mut self.workers {
            while let Some(event) = worker.poll() {
                if let Event::Failed { why } = event {
                    return Err(why);
                }
            }
        }
        Ok(())
    }
}
