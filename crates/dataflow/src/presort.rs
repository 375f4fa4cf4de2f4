//! Sorts a table's input away from its workers, in bounded steps.

use repr::{ArrangementId, Time};
use trace::{Batch, Updates};

use crate::plan::{Origin, Plan};
use crate::round::MergeBuffer;
use crate::sorter::{Sorter, slices};

/// Makes an [`Input::presorted`](crate::Input::presorted).
pub struct Presort {
    slices: Box<dyn Iterator<Item = Updates> + Send>,
    sorter: Sorter,
    sorted: MergeBuffer,
}

impl Presort {
    /// `None` unless `table` is a bag of rows. Upserts have an order, which only their tick decides.
    pub fn new(plan: &Plan, table: ArrangementId, updates: &Updates) -> Option<Presort> {
        let schema = &plan.arrangement(table).filter(|table| matches!(table.origin, Origin::Table))?.schema;
        let updates = Updates { times: Time::MIN.into(), ..updates.clone() };
        let slices = Box::new(slices(updates).map(|(_, slice)| slice));
        Some(Presort { slices, sorter: Sorter::new(schema), sorted: MergeBuffer::new(schema) })
    }

    /// Does some milliseconds of work, and gives the batch once it is whole. It fails if the rows don't fit the table.
    pub fn step(&mut self) -> Result<Option<Batch>, String> {
        if self.sorted.work() {
            return Ok(None);
        }
        while !self.sorter.is_full()
            && let Some(slice) = self.slices.next()
        {
            self.sorter.push(slice);
        }
        if self.sorter.is_empty() {
            return Ok(self.sorted.close());
        }
        self.sorted.push(self.sorter.flush().map_err(|fault| fault.0)?);
        Ok(None)
    }
}
