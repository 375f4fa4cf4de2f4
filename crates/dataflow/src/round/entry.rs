//! A tick's input on one worker, from when it is queued until its round begins.
//!
//! Unless a table has hot keys, sorting its input needs nothing but its layout. So a worker does that while it waits in
//! the tick before, and throws the work away if a key has turned hot meanwhile.

use std::collections::BTreeMap;

use trace::Time;

use super::job::Job;
use crate::fault::Result;
use crate::linear::Context;
use crate::plan::ArrangementId;
use crate::shards::Shelf;
use crate::worker::Input;

#[derive(Default)]
pub(crate) struct Entry {
    time: Time,
    pub updates: usize,
    inputs: BTreeMap<ArrangementId, Vec<Input>>,
    begun: BTreeMap<ArrangementId, Job>,
}

impl Entry {
    pub fn new(time: Time, inputs: Vec<Input>) -> Entry {
        let mut entry = Entry { time, ..Entry::default() };
        for input in inputs {
            entry.updates += input.updates.len();
            entry.inputs.entry(input.table).or_default().push(input);
        }
        entry
    }

    /// Does a step of sorting, unless there is none left. `shelf` must have the tick's plan.
    pub fn prepare(&mut self, shelf: &Shelf) -> Result<bool> {
        for (&id, inputs) in &self.inputs {
            let Some(table) = shelf.get(id).filter(|table| table.program.is_table() && table.hot.is_empty()) else {
                continue;
            };
            let begin = || Job::admit_unspread(&table.program, inputs.clone(), self.time);
            let job = self.begun.entry(id).or_insert_with(begin);
            if job.has_work() {
                return job.prepare().map(|()| true);
            }
        }
        Ok(false)
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = ArrangementId> {
        self.inputs.keys().copied()
    }

    /// The job of the context's table.
    pub(super) fn take_job(&mut self, context: &Context) -> Job {
        let inputs = self.inputs.remove(&context.id).unwrap_or_default();
        let begun = self.begun.remove(&context.id).filter(|_| !context.hot.contains_key(&context.id));
        begun.unwrap_or_else(|| Job::admit(context, inputs))
    }
}
