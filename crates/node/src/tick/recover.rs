//! Brings a node into a generation. A new cluster, a restart, a failover and a planned move are all this procedure.
//!
//! The workers discard what is uncommitted and say which of their places are missing. Those are restored from this
//! node's snapshots, or else loaded from any disks, and what follows from them is recomputed in the background. A later
//! generation may cut in at any point.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use control::Trouble;
use dataflow::{Plan, Routes, WorkerId};
use exchange::{Mesh, Post};
use sql::{Error, Result};
use tokio::task::JoinSet;
use trace::{PlaceSet, Time};

use super::{Report, Reports};
use crate::copies;
use crate::core::Tenure;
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
    tenure: &Tenure,
    plan: &Arc<Plan>,
    missed_ticks: bool,
    reports: &Reports,
    tasks: &mut JoinSet<()>,
) -> Result<Post> {
    let (era, generation) = (&tenure.era, tenure.era.generation);
    let (routes, first_worker) = routes(tenure)?;
    let member = |member: &control::Member| exchange::Member {
        address: member.address.clone(),
        machine: member.machine.clone(),
        workers: member.workers,
    };
    let members = Vec::from_iter(era.members.iter().map(member));
    let (mesh, exchanges) = Mesh::start(&parts.network, generation, &members, parts.workers.waker());

    let must_clear = parts.workers.have_lost_chunks.swap(false, Relaxed) || missed_ticks;
    for (worker, exchange) in exchanges.into_iter().enumerate() {
        let (routes, plan, start) = (routes.clone(), plan.clone(), era.start);
        let ends = Vec::from_iter(era.ends.times());
        parts.workers.tell(worker, move |desk| {
            if must_clear {
                desk.worker.clear();
            }
            desk.worker.recall_ticks(&ends);
            desk.worker.enter(routes, WorkerId(first_worker + worker as u32), Box::new(exchange), start, plan.clone());
            (desk.generation, desk.loaded, desk.committed, desk.plan) = (generation, false, start, plan);
        });
    }

    let trouble = {
        let reports = reports.clone();
        move |trouble| _ = reports.send((generation, Report::Trouble(trouble)))
    };
    let post = mesh.post();
    tasks.spawn(recover(parts.clone(), tenure.clone(), plan.clone(), trouble.clone()));
    tasks.spawn(async move {
        let (peer, error) = mesh.broken().await;
        // A peer that has entered the next generation first closes its links too.
        tracing::debug!(%error, "a link of this generation is broken");
        trouble(Trouble::Link { peer });
        // Closing the other links would make healthy peers look broken to each other.
        std::future::pending::<()>().await;
        drop(mesh);
    });
    Ok(post)
}

/// The era's routes, and the id of this node's first worker.
fn routes(Tenure { era, me, .. }: &Tenure) -> Result<(Routes, u32)> {
    let firsts = era.members.iter().scan(0, |next, member| Some(std::mem::replace(next, *next + member.workers)));
    let firsts = Vec::from_iter(firsts);
    let owner = |shard: &control::Shard| (shard.range, WorkerId(firsts[shard.owner.node.index()] + shard.owner.worker));
    let routes = Routes::new(era.shards.iter().map(owner));
    Ok((routes.ok_or_else(|| Error::internal("the shards don't cover every place once"))?, firsts[me.index()]))
}

async fn recover(parts: Arc<Parts>, tenure: Tenure, plan: Arc<Plan>, trouble: impl Fn(Trouble) + Sync) {
    if let Err(error) = copies::enter(&parts.replication, &tenure).await {
        return trouble(Trouble::Unfit { reason: error.to_string() });
    }
    let missing = copies::restore(&parts.replication, &tenure, &plan).await;
    // History since the checkpoint is of use only if all the worker's views may have come from it.
    let held = if missing.iter().all(PlaceSet::is_empty) { tenure.era.checkpoints.saved } else { Time::MAX };
    copies::load(&parts.replication, &tenure, &plan, missing, &trouble).await;
    let generation = tenure.era.generation;
    let since = super::oldest_readable(tenure.era.since, &tenure.era.holds).min(held);
    let holds = crate::read::inherited_holds(&tenure.era);
    parts.workers.tell_all(move |desk| {
        if desk.generation == generation {
            desk.worker.rebuild_holding(since, holds);
        }
    });
    copies::keep(parts.replication.clone(), generation).await;
}
