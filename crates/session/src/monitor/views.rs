//! Each materialized view's and index's figures, from those of the arrangements that it is made of.
//!
//! Tables are left out. An arrangement that several need counts for each of them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use node::WorkerStatus;
use repr::Time;
use serde::Serialize;
use sql::Catalog;

#[derive(Clone, Debug, Default, Serialize)]
pub struct View {
    pub name: String,
    pub kind: &'static str,
    pub state: State,
    /// By how much it is behind the last commit. `None` while it is being built or is paused.
    pub lag_ms: Option<u64>,
    /// How many cores it has kept busy in the last few seconds.
    pub cpu_share: f64,
    /// Since each worker's process started.
    pub cpu_seconds: f64,
    pub stored_bytes: u64,
    pub live_bytes: u64,
    /// Why it is set aside, and what to do.
    #[serde(skip)]
    pub set_aside: Option<String>,
}

/// A view is in the worst state of any of its parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    #[default]
    Current,
    Lagging,
    Building,
    Failed,
    Paused,
}

impl View {
    /// Over the given `workers`, and in the order of creation. Those that are set aside come last, with plain views among them.
    pub fn all<'a>(catalog: &Catalog, workers: impl IntoIterator<Item = &'a WorkerStatus>) -> Vec<Self> {
        let mut by_arrangement = HashMap::<&str, Self>::new();
        for part in workers.into_iter().flat_map(|worker| &worker.arrangements) {
            let state = match (&part.failure, part.frontier) {
                (Some(_), _) => State::Failed,
                (None, None) => State::Building,
                _ if part.trailing => State::Lagging,
                _ => State::Current,
            };
            by_arrangement.entry(&part.id).or_default().add(&Self {
                state,
                lag_ms: part.lag_ms,
                cpu_share: part.cpu_share,
                cpu_seconds: part.cpu_seconds,
                stored_bytes: part.stored_bytes,
                live_bytes: part.live_bytes,
                ..Self::default()
            });
        }
        // The tables that their sources have stopped, and all that is made from them. Inputs are older than their readers.
        let mut stopped = HashSet::new();
        for relation in catalog.relations() {
            let is_stopped = catalog.connectors().any(|source| source.why_stopped(relation.lineage).is_some());
            if is_stopped || relation.depends_on.iter().any(|input| stopped.contains(input)) {
                stopped.insert(relation.id);
            }
        }
        let plan = catalog.plan();
        let describe = |relation: &Arc<sql::Relation>| {
            let mut needed = plan.upstream(relation.layout.as_ref()?.arrangement);
            needed.retain(|id| plan.arrangement(*id).is_some_and(|it| it.stage > 0));
            let mut view = Self { name: relation.name.clone(), kind: relation.kind.noun(), ..Self::default() };
            needed.iter().filter_map(|id| by_arrangement.get(id.to_string().as_str())).for_each(|part| view.add(part));
            let is_out_of_step = catalog.check_in_step(std::slice::from_ref(relation), false, Time::MAX).is_err();
            if stopped.contains(&relation.id) || is_out_of_step {
                view.state = State::Failed;
            }
            if catalog.is_paused(relation.id) {
                view.state = State::Paused;
            }
            Some(Self {
                lag_ms: (!matches!(view.state, State::Building | State::Paused)).then_some(view.lag_ms.unwrap_or(0)),
                ..view
            })
        };
        let set_aside = catalog.set_aside_errors().map(|(kind, name, why)| Self {
            name,
            kind: kind.noun(),
            state: State::Failed,
            lag_ms: Some(0),
            set_aside: Some(why.in_full()),
            ..Self::default()
        });
        catalog.relations().filter(|relation| !relation.is_table()).filter_map(describe).chain(set_aside).collect()
    }

    pub fn has_failed(&self) -> bool {
        self.state == State::Failed
    }

    fn add(&mut self, part: &Self) {
        self.state = self.state.max(part.state);
        self.lag_ms = self.lag_ms.max(part.lag_ms);
        self.cpu_share += part.cpu_share;
        self.cpu_seconds += part.cpu_seconds;
        self.stored_bytes += part.stored_bytes;
        self.live_bytes += part.live_bytes;
    }
}
