//! Sorts what a reducer gives into one batch for its rows and one for its state, in bounded steps.
//!
//! Keys are finished in batch order, so their chunks follow one another and need no merge. Only when too much gathers
//! before the end of a key is it sorted at once, and merged with the rest at the end.

use std::sync::mpsc::Sender;

use trace::{Batch, Chunk, Schema, Updates};

use super::Room;
use super::task::Meter;
use crate::fault::Result;
use crate::part::Part;
use crate::round::MergeBuffer;
use crate::sorter::{Sorter, size_bytes};

/// What is on its way to one spine.
pub(super) struct Output {
    pending: Sorter,
    in_order: Vec<Chunk>,
    out_of_order: MergeBuffer,
}

impl Output {
    pub fn new(schema: &Schema) -> Output {
        Output { pending: Sorter::new(schema), in_order: Vec::new(), out_of_order: MergeBuffer::new(schema) }
    }

    pub fn within(self, Room { sorted_bytes, spillway }: Room) -> Output {
        Output {
            pending: self.pending.within(sorted_bytes),
            out_of_order: self.out_of_order.spilling(spillway),
            ..self
        }
    }

    /// Takes updates of any keys that have not been finished.
    pub async fn push(&mut self, updates: Updates, meter: &mut Meter) -> Result<()> {
        meter.spend(updates.len()).await;
        meter.spend_bytes(size_bytes(&updates)).await;
        self.pending.push(updates);
        if self.pending.is_full() {
            let held_bytes = self.out_of_order.size_bytes();
            self.out_of_order.push(self.pending.flush()?);
            meter.spend_step().await;
            while self.out_of_order.work() {
                meter.spend_step().await;
            }
            meter.hold(self.out_of_order.size_bytes());
            meter.release(held_bytes);
        }
        Ok(())
    }

    /// Says that all later updates come after those so far, in batch order.
    pub fn finish_keys(&mut self, meter: &mut Meter) -> Result<()> {
        if self.pending.fills_a_chunk() {
            let batch = self.sort(meter)?;
            self.in_order.extend_from_slice(batch.chunks());
        }
        Ok(())
    }

    fn sort(&mut self, meter: &mut Meter) -> Result<Batch> {
        let batch = self.pending.flush()?;
        meter.hold(batch.size_bytes());
        Ok(batch)
    }

    pub async fn finish(mut self, meter: &mut Meter) -> Result<Batch> {
        if !self.pending.is_empty() {
            let batch = self.sort(meter)?;
            self.in_order.extend_from_slice(batch.chunks());
        }
        self.out_of_order.push(Batch::from_chunks(self.pending.schema(), self.in_order)?);
        loop {
            match self.out_of_order.close() {
                Some(batch) => return Ok(batch),
                None => meter.spend_step().await,
            }
        }
    }
}

/// Where a reducer's rows go.
pub(super) enum Destination {
    Spine(Box<Output>),
    /// A flow, which takes them as they are after each step.
    Flow(Sender<Updates>),
}

/// Where a reducer's updates go, and what counts its work.
pub(super) struct Outputs {
    pub meter: Meter,
    pub rows: Destination,
    /// `None` if the reducer has no state, or if that is its input.
    pub state: Option<Output>,
}

impl Outputs {
    pub async fn push_rows(&mut self, updates: Updates) -> Result<()> {
        match &mut self.rows {
            Destination::Spine(rows) => rows.push(updates, &mut self.meter).await?,
            Destination::Flow(_) if updates.is_empty() => {}
            Destination::Flow(flow) => {
                let bytes = size_bytes(&updates);
                flow.send(updates).expect("the flow owns the reducer");
                self.meter.spend_bytes(bytes).await;
            }
        }
        Ok(())
    }

    pub async fn push_state(&mut self, updates: Updates) -> Result<()> {
        let state = self.state.as_mut().expect("only a reducer that has a state updates it");
        state.push(updates, &mut self.meter).await
    }

    /// See [`Output::finish_keys`].
    pub fn finish_keys(&mut self) -> Result<()> {
        if let Destination::Spine(rows) = &mut self.rows {
            rows.finish_keys(&mut self.meter)?;
        }
        self.state.iter_mut().try_for_each(|state| state.finish_keys(&mut self.meter))
    }

    /// A batch for each spine that it writes.
    pub async fn finish(mut self) -> Result<Vec<(Part, Batch)>> {
        let mut batches = Vec::new();
        if let Destination::Spine(rows) = self.rows {
            batches.push((Part::ROWS, rows.finish(&mut self.meter).await?));
        }
        if let Some(state) = self.state {
            batches.push((Part::STATE, state.finish(&mut self.meter).await?));
        }
        Ok(batches)
    }
}
