//! What a node says about itself and its cluster. `/status` is [`Status`] as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use control::{Incarnation, Measurements, Member, NodeId, Outlook, Remedy, Shard, Straggler, Topology};
use dataflow::Reader;
use exchange::{Call, Survey, Traffic};
use futures::future::join_all;
use parking_lot::Mutex;
use repr::{ArrangementId, Time};
use serde::{Deserialize, Serialize};
use sql::{Catalog, Relation};

use crate::core::{Progress, blocking};
use crate::hot_keys::HotKeysStatus;
use crate::read::unless_unreadable;
use crate::start::Parts;
use crate::system::{resident_bytes, thread_cpu_time};
use crate::workers::WorkerState;

/// A second for the answer, and some more for making a few dozen links at the first request.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1250);
/// A long history of error rows must not make a node seem down. The next request finds the search done.
const MAX_ERROR_SEARCH: Duration = Duration::from_millis(250);
/// Nor must a worker that is stuck, or in a long step.
const MAX_WORKER_WAIT: Duration = Duration::from_millis(750);
static STATUS: Survey<(Incarnation, NodeStatus)> =
    Survey { direct: Call::bulk("node.status"), relayed: Call::bulk("node.statuses"), timeout: STATUS_TIMEOUT };

/// The cluster, as one node sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether this node is a member of a cluster that is committing ticks.
    pub ready: bool,
    /// The last committed time that this node knows of.
    pub time: u64,
    pub generation: u64,
    /// The cluster's version. It is raised once every node has a newer one.
    pub version: u32,
    /// The views that are yet to be rebuilt for that version, and the tables whose generated columns keep an earlier one.
    pub pinned: Vec<String>,
    /// The last time at which tables and views were saved in snapshots, or 0.
    pub checkpoint: u64,
    pub shards_short_of_copies: usize,
    /// Shards with a copy that is yet to be filled. With too few machines, others are short of copies too.
    pub shards_being_copied: usize,
    /// Shards on their way to other nodes, after a join or during a drain.
    pub shards_moving: usize,
    /// Shards whose whole copies are all in one zone, though the nodes name several.
    pub shards_in_one_zone: usize,
    pub shards: usize,
    /// How many copies each shard should have.
    pub copies: u32,
    /// The node that runs the ticks.
    pub coordinator: Option<String>,
    /// The nodes of which a majority must be up.
    pub voters: Vec<String>,
    /// Why this node is not ready, or why writes are refused.
    pub waiting: Option<String>,
    /// Shards of which no good copy can be reached.
    pub missing: Vec<String>,
    /// Nodes that have called this one with another cluster's data, which may be all that is left of an older one.
    pub foreign_nodes: Vec<String>,
    /// The views that are not computed, each with the reason.
    pub set_aside: BTreeMap<String, String>,
    /// One entry for each arrangement that has any.
    pub hot_keys: Vec<HotKeysStatus>,
    /// The nodes that hold ticks up, and those that were shed for it.
    pub stragglers: Vec<StragglerStatus>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StragglerStatus {
    pub address: String,
    pub shed: bool,
    /// In words for a person, as is `remedy`.
    pub cause: String,
    pub remedy: String,
}

impl From<Straggler> for StragglerStatus {
    fn from(Straggler { address, slowness, remedy }: Straggler) -> Self {
        let shed = matches!(remedy, Remedy::Shed { .. });
        Self { address: address.to_string(), shed, cause: slowness.to_string(), remedy: remedy.to_string() }
    }
}

/// One node. If it is down, did not answer, or has yet to join after a restart, only its name, machine and zone are known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub address: String,
    pub machine: String,
    pub zone: Option<String>,
    pub up: bool,
    pub draining: bool,
    /// As `deltrie --version` prints it.
    pub build: String,
    /// The newest version that its build has.
    pub version: u32,
    /// Whether it answers, but is left out because it held ticks up. It does not count as up then.
    pub shed: bool,
    /// Whether its cores are full while the others' are not, so that it is given less to do.
    pub crowded: bool,
    pub resident_bytes: u64,
    pub memory_limit_bytes: Option<u64>,
    pub disk_bytes: u64,
    /// The part of that which holds rows that don't fit in memory.
    pub scratch_bytes: u64,
    /// Chunks on disk that probes have found in the cache, and those that they have had to read.
    pub cache_hits: u64,
    pub cache_misses: u64,
    /// What probes, merges and scans have read of such chunks.
    pub cold_read_bytes: u64,
    /// What it keeps in memory of other nodes' views, since the last checkpoint.
    pub tail_bytes: u64,
    /// The same for their tables' changes since the last checkpoint.
    pub recent_tick_bytes: u64,
    /// Since it started: the bytes of snapshots that it has worked out from those two, and so was not sent.
    pub derived_bytes: u64,
    /// Input that is admitted and not yet acknowledged.
    pub queued_bytes: u64,
    /// Updates acknowledged by this node since its process started.
    pub acknowledged_updates: u64,
    /// Ticks committed since its process started.
    pub ticks: u64,
    /// From the last committed tick's opening to its commit.
    pub last_tick_ms: f64,
    /// How long the last tick's record took to write and sync.
    pub last_sync_ms: f64,
    /// What stragglers are found by.
    pub measurements: Measurements,
    pub producers: usize,
    pub subscribers: usize,
    /// Queries that it has answered by the short path for lookups.
    pub lookups: u64,
    /// Scans of its rows that it has answered by the order of their keys.
    pub ranges: u64,
    /// What it has sent to its peers.
    pub traffic: Traffic,
    pub tasks: Vec<crate::TaskStatus>,
    pub workers: Vec<WorkerStatus>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Whether it was too busy to answer. Its figures are then the last that it gave, if it has given any.
    pub late: bool,
    pub stored_bytes: u64,
    /// The part of that which is on disk, and not in memory.
    pub cold_bytes: u64,
    pub stored_updates: u64,
    /// The most CPU time that one step has taken.
    pub longest_step_ms: f64,
    /// An estimate of `stored_bytes` once everything is consolidated.
    pub live_bytes: u64,
    /// CPU time used since the process started.
    pub cpu_seconds: f64,
    /// The share of a core that it has used in the last few seconds.
    pub cpu_share: f64,
    /// The share of that time in which it had work. Where this is the higher, it was waiting for a core.
    pub busy_share: f64,
    /// The share of that time in which it waited for rows to be read from disk, or written there.
    pub disk_wait_share: f64,
    /// How many times an index or view could not be taken over in full, since the process started. The log says why.
    pub recomputations: u64,
    pub arrangements: Vec<ArrangementStatus>,
}

/// One worker's part of one arrangement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArrangementStatus {
    /// As `EXPLAIN` prints it.
    pub id: String,
    /// The table, view or index whose rows these are, if they are not a step on the way to one.
    pub relation: Option<String>,
    pub stored_bytes: u64,
    pub cold_bytes: u64,
    pub stored_updates: u64,
    pub live_bytes: u64,
    /// Stored updates with a negative count, most of which are about to cancel.
    pub negative_updates: u64,
    /// The rows whose count was negative when everything was last merged.
    pub negative_rows: u64,
    pub batches: usize,
    /// The time through which it is complete. It is `None` while it is being built.
    pub frontier: Option<u64>,
    /// By how much that is behind the last commit.
    pub lag_ms: Option<u64>,
    /// The CPU time that has gone into computing it since the process started.
    pub cpu_seconds: f64,
    /// The share of a core that has in the last few seconds.
    pub cpu_share: f64,
    /// Why it can't be read, if it has failed or a row makes it fail. Only one worker knows of such a row.
    pub failure: Option<String>,
    /// Whether it is being built or caught up outside the tick.
    pub trailing: bool,
    /// About how much of it has been built, from zero to one.
    pub built_share: f64,
    /// When it was last computed from nothing, or 0 if this worker has it from snapshots alone.
    pub built_at: u64,
    /// How many of its keys are spread over all workers.
    pub hot_keys: usize,
    /// The updates that this worker has gone through to compute it.
    pub work_updates: u64,
}

/// Figures that the node's tasks keep up to date.
#[derive(Default)]
pub(crate) struct Meters {
    pub ticks: AtomicU64,
    pub last_tick_micros: AtomicU64,
    pub tasks: crate::Tasks,
    /// The topology whose shards were last counted, and its counts.
    counted: Mutex<(Weak<Topology>, [usize; 3])>,
    /// Each worker's last answer.
    answers: Mutex<BTreeMap<usize, WorkerStatus>>,
    /// The workers that have yet to come to a question that was given up. They are asked no more meanwhile.
    late: Arc<Mutex<BTreeSet<usize>>>,
}

impl Meters {
    /// Counted once for each topology, since they are asked for several times a second and a large cluster has many shards.
    fn count_shards(&self, topology: &Arc<Topology>) -> [usize; 3] {
        let mut counted = self.counted.lock();
        if counted.0.as_ptr() != Arc::as_ptr(topology) {
            let counts = [topology.shards_short_of_copies(), topology.shards_moving(), topology.shards_in_one_zone()];
            *counted = (Arc::downgrade(topology), counts);
        }
        counted.1
    }
}

pub(crate) fn serve(parts: &Arc<Parts>) {
    let serving = parts.clone();
    parts.network.relay(&STATUS);
    parts.network.serve(STATUS.direct, move |_, ()| {
        let parts = serving.clone();
        async move { (parts.core.control.outlook().incarnation, parts.own_status().await) }
    });
}

impl Parts {
    pub(crate) fn is_ready(&self) -> bool {
        self.core.control.outlook().ready && self.core.progress.borrow().ticking
    }

    pub(crate) async fn own_status(&self) -> NodeStatus {
        let workers = join_all((0..self.workers.count()).map(|worker| self.status_of_worker(worker))).await;
        let measurements = self.core.control.outlook().measurements;
        let crowded = self.core.progress.borrow().is_crowded;
        let (admission, disk) = (self.ingest.admission.lock(), self.replication.disk_usage());
        let cache = self.workers.spill.cache.stats();
        NodeStatus {
            address: self.config.address.to_string(),
            machine: self.config.machine.clone(),
            zone: self.config.zone.clone(),
            up: true,
            draining: false,
            build: self.config.build.to_string(),
            version: repr::Versions::of_this_build().newest.0,
            shed: false,
            crowded,
            measurements,
            resident_bytes: resident_bytes(),
            memory_limit_bytes: Some(self.memory.limit_bytes()),
            disk_bytes: disk.log_bytes + disk.snapshot_bytes + self.workers.spill.scratch.size_bytes(),
            scratch_bytes: self.workers.spill.scratch.size_bytes(),
            cache_hits: cache.hits,
            cache_misses: cache.misses,
            cold_read_bytes: cache.read_bytes,
            tail_bytes: self.replication.tail_bytes(),
            recent_tick_bytes: self.replication.recent_tick_bytes(),
            derived_bytes: self.replication.derived_bytes.load(Relaxed),
            queued_bytes: admission.queued_bytes(),
            acknowledged_updates: admission.acknowledged_updates,
            ticks: self.meters.ticks.load(Relaxed),
            last_tick_ms: self.meters.last_tick_micros.load(Relaxed) as f64 / 1e3,
            last_sync_ms: self.replication.last_sync().as_micros() as f64 / 1e3,
            producers: admission.producers(),
            subscribers: self.serving.subscribers(),
            lookups: self.serving.lookups(),
            ranges: self.serving.ranges_read(),
            traffic: self.network.traffic(),
            tasks: self.meters.tasks.statuses(),
            workers,
        }
    }

    async fn status_of_worker(&self, worker: usize) -> WorkerStatus {
        let Meters { answers, late, .. } = &self.meters;
        if !late.lock().contains(&worker) {
            let catalog = self.core.progress.borrow().catalog.clone();
            let answer = self.workers.ask(worker, move |worker_state| {
                (worker_status(worker_state, &catalog), views_with_errors(worker_state))
            });
            if let Ok((status, views)) = tokio::time::timeout(MAX_WORKER_WAIT, answer).await {
                let status = with_errors_of_rows(status, views).await;
                answers.lock().insert(worker, status.clone());
                return status;
            }
            late.lock().insert(worker);
            let late = late.clone();
            self.workers.tell(worker, move |_| _ = late.lock().remove(&worker));
        }
        WorkerStatus { late: true, ..answers.lock().get(&worker).cloned().unwrap_or_default() }
    }

    pub(crate) fn outline(&self) -> Status {
        self.outline_of(self.core.control.outlook())
    }

    /// Readiness and the counts of shards must be of one outlook: until a generation is ready, it may count copies
    /// that are lost.
    fn outline_of(&self, outlook: Outlook) -> Status {
        let Progress { catalog, committed, checkpoints, ticking, .. } = self.core.progress.borrow().clone();
        let alone = Status {
            ready: outlook.ready && ticking,
            time: committed.0,
            version: catalog.version().0,
            checkpoint: checkpoints.saved.0,
            waiting: outlook.waiting,
            voters: outlook.voters.iter().map(ToString::to_string).collect(),
            missing: outlook.missing.iter().map(|range| format!("{range:?}")).collect(),
            foreign_nodes: self.network.foreign_callers().iter().map(ToString::to_string).collect(),
            set_aside: catalog.set_aside().map(|(name, why)| (name.to_owned(), why.to_owned())).collect(),
            ..Status::default()
        };
        let Some(topology) = outlook.topology else { return alone };
        let read_only = || (!topology.writable).then(|| "too few machines are up to save writes".to_owned());
        let full = self.core.progress.borrow().pressure.inserts.full();
        let full = full.map(|resource| format!("a node's {resource} is full, so only writes that delete are taken"));
        let [shards_short_of_copies, shards_moving, shards_in_one_zone] = self.meters.count_shards(&topology);
        let shed = topology.shed.iter().map(|shed| Straggler {
            address: shed.member.address.clone(),
            slowness: shed.slowness,
            remedy: Remedy::Shed { probation_s: shed.probation_s },
        });
        Status {
            stragglers: outlook.stragglers.into_iter().chain(shed).map(StragglerStatus::from).collect(),
            generation: topology.generation.0,
            shards_short_of_copies,
            shards_moving,
            shards_in_one_zone,
            shards: topology.shards.len(),
            copies: topology.copies,
            coordinator: Some(topology.coordinator.to_string()),
            waiting: alone.waiting.clone().or_else(read_only).or(full),
            ..alone
        }
    }

    pub(crate) async fn status(&self) -> Status {
        let outlook = self.core.control.outlook();
        let mut outline = self.outline_of(outlook.clone());
        let Some(topology) = outlook.topology else {
            return Status { nodes: vec![self.own_status().await], ..outline };
        };
        let asked = || topology.members.iter().chain(topology.shed.iter().map(|shed| &shed.member));
        let addresses = Vec::from_iter(asked().map(|member| member.address.clone()));
        let answers = self.network.survey(&STATUS, &addresses).await;
        // Another process at a member's address has yet to join, and its disk may be empty.
        let is_replaced = |node: NodeId| {
            answers[node.index()].as_ref().is_some_and(|(answered, _)| *answered != topology.member(node).incarnation)
        };
        let is_short = |shard: &&Shard| {
            topology.is_short_of_copies(shard) || shard.copies.iter().any(|copy| is_replaced(copy.node))
        };
        if topology.nodes().any(is_replaced) {
            outline.shards_short_of_copies = topology.shards.iter().filter(is_short).count();
        }
        let is_unfilled = |shard: &&Shard| shard.copies.iter().any(|copy| !copy.whole || is_replaced(copy.node));
        outline.shards_being_copied = topology.shards.iter().filter(is_unfilled).count();
        let of_member = |(member, answer): (&Member, Option<(Incarnation, NodeStatus)>)| {
            answer.filter(|(answered, _)| *answered == member.incarnation).map(|(_, own)| own)
        };
        let answers = asked().zip(answers).map(of_member);
        let describe = |(member, answer): (&Member, Option<NodeStatus>)| match answer {
            None => down(member),
            Some(own) if topology.shed_at(&member.address).is_some() => {
                NodeStatus { shed: true, measurements: own.measurements, ..down(member) }
            }
            Some(own) => own,
        };
        let mut nodes = Vec::from_iter(asked().zip(answers).map(describe));
        for (node, member) in nodes.iter_mut().zip(&topology.members) {
            node.draining = topology.draining.contains(&member.address);
        }
        nodes.extend(topology.absent.iter().filter(|member| topology.shed_at(&member.address).is_none()).map(down));
        // A worker that is stuck must not keep the operator from seeing that.
        let hot_keys = tokio::time::timeout(STATUS_TIMEOUT, self.hot_keys()).await.unwrap_or_default();
        let catalog = self.core.progress.borrow().catalog.clone();
        outline.version = catalog.version().0;
        outline.pinned = catalog.pinned().map(|relation| relation.name.clone()).collect();
        Status { nodes, hot_keys: hot_keys.into_values().collect(), ..outline }
    }

    /// The mean over all workers, and over the arrangements that only `relation` and later ones need.
    pub(crate) async fn built_share(&self, relation: &Relation) -> f64 {
        let catalog = self.core.progress.borrow().catalog.clone();
        let plan = catalog.plan();
        let needs = |relation: &Relation| relation.layout.as_ref().map(|layout| plan.upstream(layout.arrangement));
        let older = catalog.relations().filter(|other| other.id < relation.id).filter_map(|other| needs(other));
        let (older, own) = (Vec::from_iter(older.flatten()), needs(relation).unwrap_or_default());
        let new = Vec::from_iter(own.iter().filter(|id| !older.contains(id)).map(ArrangementId::to_string));
        let nodes = self.status().await.nodes;
        let parts = nodes.iter().flat_map(|node| &node.workers).flat_map(|worker| &worker.arrangements);
        let shares = Vec::from_iter(parts.filter(|part| new.contains(&part.id)).map(|part| part.built_share));
        shares.iter().sum::<f64>() / shares.len().max(1) as f64
    }
}

fn down(member: &Member) -> NodeStatus {
    let zone = member.zone.as_deref().map(Into::into);
    NodeStatus {
        address: member.address.to_string(),
        machine: member.machine.to_string(),
        zone,
        ..NodeStatus::default()
    }
}

/// The name of the oldest table, view or index whose rows each arrangement holds.
pub(crate) fn relation_names(catalog: &Catalog) -> BTreeMap<ArrangementId, &str> {
    let mut names = BTreeMap::new();
    for relation in catalog.relations() {
        if let Some(layout) = &relation.layout {
            names.entry(layout.arrangement).or_insert(relation.name.as_str());
        }
    }
    names
}

/// The views that a row may be making fail, each with its latest committed time.
fn views_with_errors(worker_state: &WorkerState) -> Vec<(ArrangementId, Reader, Time)> {
    let view = |id| {
        let reader = worker_state.worker.reader(id)?;
        let time = reader.frontier.min(worker_state.committed);
        (reader.since <= time).then_some((id, reader, time))
    };
    worker_state.worker.views_with_errors().into_iter().filter_map(view).collect()
}

async fn with_errors_of_rows(mut status: WorkerStatus, views: Vec<(ArrangementId, Reader, Time)>) -> WorkerStatus {
    if views.is_empty() {
        return status;
    }
    let error = |(id, reader, time): (ArrangementId, Reader, Time)| Some((id.to_string(), reader.error_at(time)?));
    let search = move || unless_unreadable(|| Ok(BTreeMap::from_iter(views.into_iter().filter_map(error))));
    if let Ok(Ok(mut errors)) = tokio::time::timeout(MAX_ERROR_SEARCH, blocking(search)).await {
        for part in status.arrangements.iter_mut().filter(|part| part.failure.is_none()) {
            part.failure = errors.remove(&part.id);
        }
    }
    status
}

fn worker_status(worker_state: &WorkerState, catalog: &Catalog) -> WorkerStatus {
    let names = relation_names(catalog);
    let effort = |id| worker_state.effort_by_arrangement.get(&id).copied().unwrap_or_default();
    let describe = |stats: dataflow::ArrangementStats| ArrangementStatus {
        id: stats.id.to_string(),
        relation: names.get(&stats.id).map(|name| name.to_string()),
        stored_bytes: stats.spines.stored_bytes as u64,
        cold_bytes: stats.spines.cold_bytes as u64,
        stored_updates: stats.spines.stored_updates as u64,
        live_bytes: stats.spines.live_bytes as u64,
        negative_updates: stats.spines.negative_updates as u64,
        negative_rows: stats.spines.negative_rows as u64,
        batches: stats.spines.batches,
        trailing: stats.lagging,
        built_share: stats.built_share,
        built_at: stats.built_at.0,
        hot_keys: stats.hot_keys,
        work_updates: stats.work_updates,
        frontier: worker_state.worker.frontier(stats.id).map(|time| time.0),
        lag_ms: worker_state.worker.frontier(stats.id).map(|time| worker_state.committed.0.saturating_sub(time.0)),
        cpu_seconds: effort(stats.id).total_cpu.as_secs_f64(),
        cpu_share: effort(stats.id).shares().0,
        failure: stats.failure,
    };
    let arrangements = Vec::from_iter(worker_state.worker.stats().into_iter().map(describe));
    let (cpu_share, busy_share) = worker_state.effort.shares();
    WorkerStatus {
        late: false,
        cpu_share,
        busy_share,
        disk_wait_share: worker_state.disk_waits.shares().0,
        cold_bytes: arrangements.iter().map(|arrangement| arrangement.cold_bytes).sum(),
        recomputations: worker_state.recomputations,
        stored_bytes: arrangements.iter().map(|arrangement| arrangement.stored_bytes).sum(),
        stored_updates: arrangements.iter().map(|arrangement| arrangement.stored_updates).sum(),
        longest_step_ms: worker_state.longest_step.as_secs_f64() * 1e3,
        live_bytes: arrangements.iter().map(|arrangement| arrangement.live_bytes).sum(),
        cpu_seconds: thread_cpu_time().as_secs_f64(),
        arrangements,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<NodeStatus>("status").assert_unchanged("status");
    }
}
