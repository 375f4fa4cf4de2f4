//! A tick's input on one worker, from when it is queued until its round begins.
//!
//! Unless a table has hot keys, sorting its input needs nothing but its layout. So a worker does that while it waits in
//! the tick before, and throws the work away if a key has turned hot meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::{ArrangementId, Time, WorkerId};
use trace::Batch;

use super::job::Job;
use crate::conditional::{ConditionalWrites, Editor};
use crate::fault::Result;
use crate::input::Input;
use crate::linear::Context;
use crate::plan::{Origin, Plan};
use crate::reduce::Aliases;
use crate::shards::Arrangements;
use crate::sorter::text_bytes;

/// Long texts count as one update for each so many bytes, which lets a view give twice their size within the tick.
const TEXT_BYTES_PER_UPDATE: usize = 256;

#[derive(Default)]
pub(crate) struct Entry {
    time: Time,
    pub updates: usize,
    /// Whether views are to be derived from it as far as they can be. It must then be sorted before its round begins.
    pub derives_views: bool,
    pub aliases: Aliases,
    /// The tables whose staged writes take effect in this tick.
    pub published: Vec<ArrangementId>,
    inputs: BTreeMap<ArrangementId, Vec<Input>>,
    begun: BTreeMap<ArrangementId, Job>,
    pub(super) conditional: BTreeMap<ArrangementId, ConditionalWrites>,
    pub(super) editor: Option<Arc<dyn Editor>>,
}

impl Entry {
    pub fn new(time: Time, inputs: Vec<Input>, plan: &Plan, me: WorkerId) -> Entry {
        let mut entry = Entry { time, ..Entry::default() };
        for mut input in inputs {
            if plan.arrangement(input.table).is_some_and(|table| matches!(table.origin, Origin::Upsert)) {
                entry.aliases.shorten(&mut input, me);
            }
            entry.updates += input.updates.len().max(text_bytes(&input.updates) / TEXT_BYTES_PER_UPDATE);
            entry.inputs.entry(input.table).or_default().push(input);
        }
        entry
    }

    pub fn with_conditional(mut self, writes: ConditionalWrites, editor: Arc<dyn Editor>) -> Entry {
        self.updates += writes.updates();
        for insert in writes.inserts {
            self.conditional.entry(insert.table).or_default().inserts.push(insert);
        }
        for edit in writes.edits {
            self.conditional.entry(edit.table).or_default().edits.push(edit);
        }
        Entry { editor: Some(editor), ..self }
    }

    /// Does a step of sorting, unless there is none left. `arrangements` must have the tick's plan.
    pub fn prepare(&mut self, arrangements: &Arrangements) -> Result<bool> {
        for (&id, inputs) in &self.inputs {
            let Some(table) = arrangements.get(id).filter(|table| table.program.is_table() && table.hot.is_empty())
            else {
                continue;
            };
            let begin = || Job::admit_unspread(&table.program, inputs.clone(), self.aliases.clone(), self.time);
            let job = self.begun.entry(id).or_insert_with(begin);
            if job.has_work() {
                return job.prepare().map(|()| true);
            }
        }
        Ok(false)
    }

    /// All of a table's input, unless some has yet to be sorted, or came presorted and has yet to be given its time.
    pub(super) fn sorted(&self, table: ArrangementId) -> Option<Vec<Batch>> {
        let Some(inputs) = self.inputs.get(&table) else { return Some(Vec::new()) };
        if inputs.iter().any(|input| input.presorted.is_some()) {
            return None;
        }
        self.begun.get(&table).filter(|job| !job.has_work()).map(Job::prepared_rows)
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = ArrangementId> {
        self.inputs.keys().copied()
    }

    /// The job of the context's table.
    pub(super) fn take_job(&mut self, context: &Context) -> Job {
        let inputs = self.inputs.remove(&context.id).unwrap_or_default();
        let begun = self.begun.remove(&context.id).filter(|_| !context.hot.contains_key(&context.id));
        begun.unwrap_or_else(|| Job::admit(context, inputs, self.aliases.clone()))
    }
}
