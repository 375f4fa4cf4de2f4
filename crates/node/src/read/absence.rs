//! Asks owners whether a few primary keys are free, for a small part of what a read costs.
//!
//! An owner answers from the last tick that it has finished. That includes every acknowledged write, but may never commit.
//! So the answer can only spare a read whose outcome is checked again later, and no client is ever shown it.

use std::collections::BTreeMap;
use std::sync::Arc;

use exchange::Call;
use futures::future::join_all;
use repr::{ArrangementId, Generation, HashRange, HashRanges};
use serde::{Deserialize, Serialize};
use trace::Read;

use super::Serving;
use super::owner::SILENCE;
use crate::workers::WorkerState;

const ARE_ABSENT: Call<Question, bool> = Call::new("node.are_absent");
/// Workers look for the keys themselves, between two steps.
const MAX_KEYS: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
struct Question {
    generation: Generation,
    worker: usize,
    table: ArrangementId,
    key_hashes: HashRanges,
}

pub fn serve(serving: &Arc<Serving>) {
    let owner = serving.clone();
    serving.network.serve(ARE_ABSENT, move |_, question| owner.answer_absence(question));
}

impl Serving {
    /// False if a row may have one of these hashes, or if that can't be told quickly.
    pub async fn seem_absent(&self, table: ArrangementId, key_hashes: &[u64]) -> bool {
        let local_topology = self.core.progress.borrow().local_topology.clone();
        let Some(local_topology) = local_topology.filter(|_| key_hashes.len() <= MAX_KEYS) else { return false };
        let topology = &local_topology.topology;
        let mut by_owner = BTreeMap::<_, HashRanges>::new();
        for range in key_hashes.iter().map(|&key_hash| HashRange::new(key_hash, key_hash)) {
            let owner = topology.shards_in(range)[0].owner;
            by_owner.entry((owner.node, owner.worker as usize)).or_default().insert(range);
        }
        let ask = async |((node, worker), key_hashes)| {
            let question = Question { generation: topology.generation, worker, table, key_hashes };
            if node == local_topology.me {
                return self.answer_absence(question).await;
            }
            self.network.call(&topology.member(node).address, ARE_ABSENT, &question, SILENCE).await.unwrap_or(false)
        };
        join_all(by_owner.into_iter().map(ask)).await.into_iter().all(|is_absent| is_absent)
    }

    fn answer_absence(&self, question: Question) -> impl Future<Output = bool> + use<> {
        let Question { generation, worker, table, key_hashes } = question;
        let look = move |state: &mut WorkerState| {
            let reader = state.worker.reader(table).filter(|_| state.generation == generation && state.loaded);
            reader.is_some_and(|reader| {
                let mut found = reader.read(Read::contents(reader.frontier).within(key_hashes).project([]));
                found.all(|rows| rows.is_ok_and(|rows| rows.is_empty()))
            })
        };
        let answer = (worker < self.workers.count()).then(|| self.workers.ask(worker, look));
        async move {
            let Some(answer) = answer else { return false };
            tokio::time::timeout(SILENCE, answer).await.unwrap_or(false)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Question>("question").assert_unchanged("absence");
    }
}
