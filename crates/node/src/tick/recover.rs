//! Brings a node into a generation. A new cluster, a restart, a failover and a planned move are all this procedure.
//!
//! The workers discard what is uncommitted and say which of their key hashes are missing. Those are restored from this
//! node's snapshots, or else loaded from any disks, and what follows from them is recomputed in the background. A later
//! generation may cut in at any point. A node that gains no shards does all this without its disk, and on the links that it has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use control::Trouble;
use dataflow::{Plan, Routes};
use exchange::{Channel, Mesh, Shape};
use repr::{HashRanges, Time, WorkerId};
use sql::{Error, Result};
use tokio::task::JoinSet;

use super::{Report, Reports};
use crate::core::LocalTopology;
use crate::replicas;
use crate::start::Parts;

/// Once the tables are loaded, ticks wait this long for the views. A rebuild that ends in time has the workers to itself
/// and nothing to catch up on. A longer one goes on beside the ticks.
const MAX_REBUILD_WAIT: Duration = Duration::from_millis(500);

/// Tells when a node is ready for a generation's first tick.
#[derive(Default)]
pub struct Readiness {
    loaded_workers: usize,
    rebuilt_workers: usize,
    last_loaded: Option<Instant>,
    is_announced: bool,
}

impl Readiness {
    pub fn worker_loaded(&mut self, now: Instant) {
        self.loaded_workers += 1;
        self.last_loaded = Some(now);
    }

    /// Says whether it was the last of `workers`.
    pub fn worker_rebuilt(&mut self, workers: usize) -> bool {
        self.rebuilt_workers += 1;
        self.rebuilt_workers == workers
    }

    /// True once: the first time that it is asked of a node that is ready.
    pub fn becomes_ready(&mut self, workers: usize, now: Instant) -> bool {
        let has_waited = self.last_loaded.is_some_and(|loaded| now >= loaded + MAX_REBUILD_WAIT);
        let is_ready = self.loaded_workers == workers && (self.rebuilt_workers == workers || has_waited);
        is_ready && !std::mem::replace(&mut self.is_announced, true)
    }
}

/// Moves the workers into the generation now, and starts tasks for the rest. If the cluster has committed ticks
/// without this node, or it has lost chunks, nothing that the workers have is of use.
pub fn begin(
    parts: &Arc<Parts>,
    local_topology: &LocalTopology,
    plan: &Arc<Plan>,
    missed_ticks: bool,
    reports: &Reports,
    tasks: &mut JoinSet<()>,
) -> Result<Channel> {
    let (topology, generation) = (&local_topology.topology, local_topology.topology.generation);
    let (routes, first_worker) = routes(local_topology)?;
    let member = |member: &control::Member| exchange::Member {
        address: member.address.clone(),
        machine: member.machine.clone(),
        workers: member.workers,
    };
    let members = Vec::from_iter(topology.members.iter().map(member));
    let shape = Shape::choose(&members).sparing(topology.light_members().iter().map(|node| node.0));
    let (mesh, exchanges) = Mesh::start_in(&shape, &parts.network, generation, &members, parts.workers.waker());

    parts.workers.tracer.enter(local_topology);
    let me = local_topology.me.0;
    let must_clear = parts.workers.spill.have_lost_chunks.swap(false, Relaxed) || missed_ticks;
    replicas::offer(&parts.replication, local_topology, !must_clear);
    for (worker, exchange) in exchanges.into_iter().enumerate() {
        let (routes, plan, start) = (routes.clone(), plan.clone(), topology.start);
        let ends = Vec::from_iter(topology.ends.times());
        parts.workers.tell(worker, move |worker_state| {
            if must_clear {
                worker_state.worker.clear();
            }
            worker_state.worker.recall_ticks(&ends);
            let exchange = worker_state.trail.enter(me, exchange);
            worker_state.worker.enter(routes, WorkerId(first_worker + worker as u32), exchange, start, plan.clone());
            (worker_state.generation, worker_state.loaded, worker_state.committed, worker_state.plan) =
                (generation, false, start, plan);
        });
    }

    let trouble = {
        let reports = reports.clone();
        move |trouble| _ = reports.send((generation, Report::Trouble(trouble)))
    };
    let channel = mesh.channel();
    match replicas::enter(&parts.replication, local_topology) {
        Ok(()) => {
            tasks.spawn(recover(parts.clone(), local_topology.clone(), plan.clone(), trouble.clone()));
            tasks.spawn(replicas::tidy(parts.replication.clone(), local_topology.clone()));
        }
        Err(error) => trouble(Trouble::Unfit { reason: error.to_string() }),
    }
    tasks.spawn(replicas::send_tails(parts.replication.clone(), local_topology.clone()));
    tasks.spawn(async move {
        let (peer, error) = mesh.broken().await;
        // A peer that has entered the next generation first ends its links too.
        tracing::debug!(%error, "a link of this generation is broken");
        trouble(Trouble::Link { peer });
        // Closing the other links would make healthy peers look broken to each other.
        std::future::pending::<()>().await;
        drop(mesh);
    });
    Ok(channel)
}

/// The topology's routes, and the id of this node's first worker.
fn routes(LocalTopology { topology, me, .. }: &LocalTopology) -> Result<(Routes, u32)> {
    let firsts = topology.members.iter().scan(0, |next, member| Some(std::mem::replace(next, *next + member.workers)));
    let firsts = Vec::from_iter(firsts);
    let owner = |shard: &control::Shard| (shard.range, WorkerId(firsts[shard.owner.node.index()] + shard.owner.worker));
    let routes = Routes::new(topology.shards.iter().map(owner));
    Ok((routes.ok_or_else(|| Error::internal("the shards don't cover every key hash once"))?, firsts[me.index()]))
}

async fn recover(parts: Arc<Parts>, local_topology: LocalTopology, plan: Arc<Plan>, trouble: impl Fn(Trouble) + Sync) {
    let missing = replicas::restore(&parts.replication, &local_topology, &plan).await;
    // History since the checkpoint is of use only if all the worker's views may have come from it.
    let held =
        if missing.iter().all(HashRanges::is_empty) { local_topology.topology.checkpoints.saved } else { Time::MAX };
    replicas::load(&parts.replication, &local_topology, &plan, missing, &trouble).await;
    let generation = local_topology.topology.generation;
    let since = super::oldest_readable(local_topology.topology.since, &local_topology.topology.holds).min(held);
    let holds = crate::read::inherited_holds(&local_topology.topology);
    parts.workers.tell_all(move |worker_state| {
        if worker_state.generation == generation {
            worker_state.worker.rebuild_holding(since, holds);
        }
    });
    replicas::keep(parts.replication.clone(), generation).await;
}
