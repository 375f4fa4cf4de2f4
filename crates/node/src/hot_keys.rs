//! Names the keys that are spread over all workers. Every worker has a piece of each, so no other node is asked.

use std::collections::BTreeMap;

use arrow::util::display::{ArrayFormatter, FormatOptions};
use dataflow::Reader;
use repr::ArrangementId;
use serde::{Deserialize, Serialize};

use crate::core::blocking;
use crate::read::unless_unreadable;
use crate::start::Parts;
use crate::workers::WorkerState;

const NAMED_KEYS: usize = 5;
const VALUE_CHARACTERS: usize = 60;

/// The hot keys of one arrangement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HotKeysStatus {
    /// As `EXPLAIN` prints it.
    pub arrangement: String,
    /// The table, view or index whose rows these are, if they are not a step on the way to one.
    pub relation: Option<String>,
    pub count: usize,
    /// The first few, in falling order of size.
    pub largest: Vec<HotKeyStatus>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HotKeyStatus {
    /// Its columns' values, separated by commas.
    pub key: String,
    /// An estimate, for all workers together.
    pub stored_updates: u64,
}

impl std::fmt::Display for HotKeysStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} hot key{} spread over all workers", self.count, if self.count == 1 { "" } else { "s" })?;
        for (position, HotKeyStatus { key, stored_updates }) in self.largest.iter().enumerate() {
            write!(f, "{} ({key}) with about {stored_updates} updates", if position == 0 { ":" } else { "," })?;
        }
        Ok(())
    }
}

impl Parts {
    pub(crate) async fn hot_keys(&self) -> BTreeMap<ArrangementId, HotKeysStatus> {
        let (catalog, worker) = {
            let progress = self.core.progress.borrow();
            let own = progress.local_topology.as_ref().and_then(|local_topology| {
                local_topology.topology.shards.iter().find(|s| s.owner.node == local_topology.me)
            });
            (progress.catalog.clone(), own.map_or(0, |shard| shard.owner.worker as usize))
        };
        let spread = self.workers.ask(worker, |worker_state| spread(worker_state)).await;
        let describe = move |(id, count, reader): (ArrangementId, usize, Reader)| {
            let relation = crate::status::relation_names(&catalog).get(&id).map(|name| name.to_string());
            let largest = unless_unreadable(|| Ok(largest(&reader))).unwrap_or_default();
            (id, HotKeysStatus { arrangement: id.to_string(), relation, count, largest })
        };
        blocking(move || spread.into_iter().map(describe).collect()).await
    }
}

fn spread(worker_state: &WorkerState) -> Vec<(ArrangementId, usize, Reader)> {
    let spread = worker_state.worker.stats().into_iter().filter(|stats| stats.hot_keys > 0);
    spread.filter_map(|stats| Some((stats.id, stats.hot_keys, worker_state.worker.reader(stats.id)?))).collect()
}

fn largest(reader: &Reader) -> Vec<HotKeyStatus> {
    let options = FormatOptions::default().with_null("NULL");
    let describe = |key: dataflow::HotKey| {
        let values = key.columns.iter().filter_map(|column| ArrayFormatter::try_new(column, &options).ok());
        let values = values.map(|values| String::from_iter(values.value(0).to_string().chars().take(VALUE_CHARACTERS)));
        HotKeyStatus { key: Vec::from_iter(values).join(", "), stored_updates: key.stored_updates as u64 }
    };
    reader.largest_keys(NAMED_KEYS).into_iter().map(describe).collect()
}
