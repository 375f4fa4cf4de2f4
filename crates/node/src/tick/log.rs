//! Appends ticks' records to this node's log. All that have become complete during one sync share the next.
//!
//! So a disk that takes longer than a beat for a sync still keeps up, and a tick waits for at most two.

use std::sync::Arc;
use std::time::Instant;

use control::Trouble;
use exchange::{Cause, CriticalPath, Wait};
use store::TickRecord;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use super::{Report, Reports};
use crate::core::LocalTopology;
use crate::start::Parts;

/// Takes each tick's record in turn, with the path to the moment at which that was complete. [`Report::Synced`] follows.
pub type Log = UnboundedSender<(TickRecord, CriticalPath)>;

pub fn start(parts: &Parts, local_topology: &LocalTopology, reports: &Reports, tasks: &mut JoinSet<()>) -> Log {
    let (log, mut unlogged): (Log, _) = unbounded_channel();
    let (replication, tracer, reports) = (parts.replication.clone(), parts.workers.tracer.clone(), reports.clone());
    let (generation, me) = (local_topology.topology.generation, local_topology.me.0);
    tasks.spawn(async move {
        let mut group = Vec::new();
        while unlogged.recv_many(&mut group, control::MAX_OPEN_TICKS).await > 0 {
            let (mut records, paths): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            if host::is_planted(host::Bug::HollowGroup) {
                records[1..].iter_mut().for_each(|record| record.parts.clear());
            }
            let times = Vec::from_iter(records.iter().map(|record| record.time));
            if let Err(error) = Arc::clone(&replication).append(records).await {
                _ = reports.send((generation, Report::Trouble(Trouble::Unfit { reason: error.to_string() })));
                return;
            }
            if times.len() > 1 {
                host::reach(host::Moment::SharedSync).await;
            }
            for (time, mut path) in times.into_iter().zip(paths) {
                tracer.extend(time, &mut path, Instant::now(), Wait::at(me, Cause::Disk));
                tracer.end(time, &path);
                _ = reports.send((generation, Report::Synced(time)));
            }
            host::reach(host::Moment::BetweenSyncs).await;
        }
    });
    log
}
