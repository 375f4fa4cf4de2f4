//! Readers that wait for a worker's arrangements to reach a time.
//!
//! One is looked at when it comes, and then only when its arrangement may have advanced.

use dataflow::{Advanced, Reader};
use repr::{ArrangementId, Generation, Time};
use tokio::sync::oneshot;

use super::WorkerState;

pub(super) struct WaitingReader {
    pub generation: Generation,
    pub through: Time,
    pub reply: oneshot::Sender<Reader>,
}

impl WorkerState {
    /// One of another generation is dropped, which tells it so.
    pub(super) fn answer_or_keep(&mut self, arrangement: ArrangementId, waiting: WaitingReader) {
        if waiting.generation != self.generation || waiting.reply.is_closed() {
            return;
        }
        let is_complete = self.loaded && self.worker.frontier(arrangement) >= Some(waiting.through);
        match is_complete.then(|| self.worker.reader(arrangement)).flatten() {
            Some(reader) => _ = waiting.reply.send(reader),
            None => self.readers.entry(arrangement).or_default().push(waiting),
        }
    }

    pub(super) fn answer_readers(&mut self) {
        let due = match self.worker.take_advanced() {
            Advanced::Any => std::mem::take(&mut self.readers),
            Advanced::These(ids) => ids.iter().filter_map(|id| self.readers.remove_entry(id)).collect(),
        };
        for (arrangement, readers) in due {
            readers.into_iter().for_each(|waiting| self.answer_or_keep(arrangement, waiting));
        }
    }
}
