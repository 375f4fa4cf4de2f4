//! Every node's figures at about one moment, reduced to a row for each node, worker and arrangement.

use std::collections::HashMap;
use std::time::SystemTime;

use node::{ArrangementStatus, NodeStatus, Status};
use serde::Serialize;
use sql::Catalog;

use super::View;

#[derive(Default, Serialize)]
pub struct Survey {
    /// When it was taken, by this node's clock.
    pub time: u64,
    /// Their workers are listed apart.
    pub nodes: Vec<NodeStatus>,
    pub workers: Vec<Worker>,
    /// Each comes after those that it reads.
    pub arrangements: Vec<Arrangement>,
    pub relations: Vec<Relation>,
    pub views: Vec<View>,
    /// The largest few of each arrangement.
    pub hot_keys: Vec<HotKey>,
}

#[derive(Clone, Default, Serialize)]
pub struct Worker {
    pub node: String,
    /// Counted from 0 within its node.
    pub worker: usize,
    pub stored_bytes: u64,
    pub stored_updates: u64,
    pub live_bytes: u64,
    pub cpu_share: f64,
    pub busy_share: f64,
    pub cold_bytes: u64,
    pub disk_wait_share: f64,
    pub longest_step_ms: f64,
    /// Whether it did not answer, so that the figures are old.
    #[serde(skip)]
    pub late: bool,
}

/// Its figures are for all workers together.
#[derive(Default, Serialize)]
pub struct Arrangement {
    pub id: String,
    /// What it keeps, in words.
    pub kind: &'static str,
    pub inputs: Vec<String>,
    /// The table, view or index whose rows these are, if they are not a step on the way to one.
    pub relation: Option<String>,
    /// Every view and index that needs it.
    pub used_by: Vec<String>,
    pub stored_bytes: u64,
    pub stored_updates: u64,
    pub live_bytes: u64,
    /// What the worker with the most of it stores.
    pub largest_part_bytes: u64,
    pub negative_rows: u64,
    pub hot_keys: usize,
    pub trailing: bool,
    /// From zero to one, on the worker that has come least far.
    pub built_share: f64,
    /// Why it can't be read, if it has failed.
    pub failure: Option<String>,
}

#[derive(Serialize)]
pub struct HotKey {
    pub arrangement: String,
    pub relation: Option<String>,
    pub key: String,
    pub stored_updates: u64,
}

#[derive(Serialize)]
pub struct Relation {
    pub name: String,
    pub kind: &'static str,
    pub arrangement: String,
    pub sql: String,
}

impl Survey {
    pub fn of(status: Status, catalog: &Catalog) -> Self {
        let views = View::all(catalog, status.nodes.iter().flat_map(|node| &node.workers));
        let (mut nodes, mut workers, mut arrangements) = (status.nodes, Vec::new(), arrangements(catalog));
        let mut by_id = HashMap::<_, _>::from_iter(arrangements.iter_mut().map(|each| (each.id.clone(), each)));
        // A node keeps its place in the list when it goes down.
        nodes.sort_by(|one, other| (&one.machine, &one.address).cmp(&(&other.machine, &other.address)));
        for node in &mut nodes {
            for (index, worker) in std::mem::take(&mut node.workers).into_iter().enumerate() {
                for part in &worker.arrangements {
                    by_id.get_mut(&part.id).into_iter().for_each(|arrangement| arrangement.add(part));
                }
                workers.push(Worker {
                    node: node.address.clone(),
                    worker: index,
                    stored_bytes: worker.stored_bytes,
                    stored_updates: worker.stored_updates,
                    live_bytes: worker.live_bytes,
                    cpu_share: rounded(worker.cpu_share),
                    busy_share: rounded(worker.busy_share),
                    cold_bytes: worker.cold_bytes,
                    disk_wait_share: rounded(worker.disk_wait_share),
                    longest_step_ms: rounded(worker.longest_step_ms),
                    late: worker.late,
                });
            }
        }
        let describe = |relation: &sql::Relation| {
            let arrangement = relation.layout.as_ref()?.arrangement.to_string();
            Some(Relation {
                name: relation.name.clone(),
                kind: relation.kind.noun(),
                arrangement,
                sql: catalog.statement_of(relation.id),
            })
        };
        let relations = catalog.relations().filter_map(|relation| describe(relation)).collect();
        let hot_keys = status.hot_keys.iter().flat_map(|hot| {
            hot.largest.iter().map(|key| HotKey {
                arrangement: hot.arrangement.clone(),
                relation: hot.relation.clone(),
                key: key.key.clone(),
                stored_updates: key.stored_updates,
            })
        });
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { time, nodes, workers, arrangements, relations, views, hot_keys: hot_keys.collect() }
    }
}

impl Arrangement {
    fn add(&mut self, part: &ArrangementStatus) {
        self.stored_bytes += part.stored_bytes;
        self.stored_updates += part.stored_updates;
        self.live_bytes += part.live_bytes;
        self.largest_part_bytes = self.largest_part_bytes.max(part.stored_bytes);
        self.negative_rows += part.negative_rows;
        self.hot_keys = self.hot_keys.max(part.hot_keys);
        self.trailing |= part.trailing;
        self.built_share = self.built_share.min(rounded(part.built_share));
        self.failure = self.failure.take().or_else(|| part.failure.clone());
    }
}

/// With no figures yet.
fn arrangements(catalog: &Catalog) -> Vec<Arrangement> {
    let (plan, mut names, mut users) = (catalog.plan(), HashMap::new(), HashMap::<_, Vec<_>>::new());
    for (relation, layout) in catalog.relations().filter_map(|relation| Some((relation, relation.layout.as_ref()?))) {
        names.entry(layout.arrangement).or_insert_with(|| relation.name.clone());
        for id in plan.upstream(layout.arrangement).into_iter().filter(|_| !relation.is_table()) {
            users.entry(id).or_default().push(relation.name.clone());
        }
    }
    let mut planned = Vec::from_iter(plan.arrangements());
    planned.sort_by_key(|(_, arrangement)| arrangement.stage);
    let describe = |(id, arrangement): (repr::ArrangementId, &dataflow::Arrangement)| Arrangement {
        id: id.to_string(),
        kind: arrangement.noun(),
        inputs: arrangement.inputs().iter().map(ToString::to_string).collect(),
        relation: names.remove(&id),
        used_by: users.remove(&id).unwrap_or_default(),
        built_share: 1.0,
        ..Arrangement::default()
    };
    planned.into_iter().map(describe).collect()
}

/// Further digits would only lengthen the answer.
fn rounded(figure: f64) -> f64 {
    (figure * 1e3).round() / 1e3
}
