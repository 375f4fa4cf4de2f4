//! `deltrie drain`: moves everything off a node, and returns only once that node can be stopped without loss.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use client::Login;
use node::Address;
use serde_json::json;

use crate::output::say;
use crate::remote::{self, Refused, Remote, Status, WorkerStatus};
use connectors::format::size::Size;

const POLL: Duration = Duration::from_millis(250);
const ANSWER: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node that is to leave. One that is down is forgotten
    #[arg(value_name = "H:P")]
    node: Address,
    /// Go ahead although the other nodes seem to lack the memory or the disk
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Arguments { node, force, remote }: Arguments) -> anyhow::Result<()> {
    let (leaving, login) = (node.to_string(), remote.login()?);
    let (login, request) = (login.as_ref(), json!({ "node": leaving, "force": force }));
    let mut known = Status::fetch(&remote.at, login).await?;
    if !force {
        check_room(&known, &leaving)?;
    }
    let decided = match remote::call(&remote.at, login, "/drain", Some(&request)).await {
        // The others will say whether it took effect.
        Err(error) if !error.is::<Refused>() && known.node(&leaving).is_some() => json!({}),
        outcome => outcome?,
    };
    // A node that is behind may be from before the leaving one joined, and so not list it either.
    let oldest_generation = known.generation.max(decided["generation"].as_u64().unwrap_or(0));
    say!("Draining {leaving}. Ctrl-C stops the waiting, and not the drain.");
    let mut has_told_of_repair = false;
    loop {
        tokio::time::sleep(POLL).await;
        let Some((at, status)) = ask_any(&known, oldest_generation, login).await else { continue };
        match status.node(&leaving) {
            None if !status.voters.contains(&leaving) && !is_repairing(&status) => break,
            None if is_repairing(&status) && !std::mem::replace(&mut has_told_of_repair, true) => {
                say!("Waiting for shards that are short of copies. Start or drain any other node that is down.");
            }
            // A failure can call a drain off. Asking again either resumes it or says why not.
            Some(node) if !node.draining => match remote::call(&at, login, "/drain", Some(&request)).await {
                Err(refusal) if refusal.is::<Refused>() => return Err(refusal),
                _ => {}
            },
            _ => {}
        }
        known = status;
    }
    say!("{leaving} has left the cluster, and can be stopped. If it is started again, it joins again.");
    Ok(())
}

/// A node that was down or left out goes before its copies are replaced, and its disk may have the only other one.
fn is_repairing(status: &Status) -> bool {
    let machines = BTreeSet::from_iter(status.nodes.iter().filter(|node| !node.draining).map(|node| &node.machine));
    status.shards_short_of_copies > 0 && (machines.len() >= status.copies || status.shards_being_copied > 0)
}

/// The coordinator refuses a drain that would not fit at all. This also leaves room for the history that writes bring.
fn check_room(status: &Status, leaving: &str) -> anyhow::Result<()> {
    if status.node(leaving).is_some_and(|node| !node.up) {
        return Ok(());
    }
    let live_bytes = live_bytes(&Vec::from_iter(status.up().flat_map(|node| &node.workers)));
    let staying = Vec::from_iter(status.up().filter(|node| !node.draining && node.address != leaving));
    let staying_workers = staying.iter().map(|node| node.workers.len() as u64).sum::<u64>().max(1);
    for node in staying {
        let share = Size { bytes: live_bytes / staying_workers * node.workers.len() as u64 };
        let limit = Size { bytes: node.memory_limit_bytes.unwrap_or(u64::MAX) };
        ensure!(
            share.bytes <= limit.bytes / 2,
            "{} would then hold {share} of live data, over half of its {limit} of memory. Add a node, or give --force",
            node.address
        );
    }
    Ok(())
}

/// A late worker's figure may be very old, or missing, so it counts as much as the largest.
fn live_bytes(workers: &[&WorkerStatus]) -> u64 {
    let max_bytes = workers.iter().map(|worker| worker.live_bytes).max().unwrap_or(0);
    workers.iter().map(|worker| if worker.late { max_bytes } else { worker.live_bytes }).sum()
}

/// The first of the nodes in `known` that is ready and has reached `generation`, with its status. Any of them may fail, or be drained too.
async fn ask_any(known: &Status, generation: u64, login: Option<&Login>) -> Option<(String, Status)> {
    for node in &known.nodes {
        if let Ok(Ok(status)) = tokio::time::timeout(ANSWER, Status::fetch(&node.address, login)).await
            && status.ready
            && status.generation >= generation
        {
            return Some((node.address.clone(), status));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_waits_for_the_copies_that_there_are_machines_for() {
        let waits = |short: usize, copies: usize| {
            let node = |name| json!({ "address": name, "machine": name, "up": true, "draining": false, "workers": [] });
            let status = json!({
                "ready": true, "time": 1, "generation": 2, "shards": 8, "shards_moving": 0, "voters": [],
                "shards_short_of_copies": short, "copies": copies, "nodes": [node("a"), node("b")],
            });
            is_repairing(&serde_json::from_value(status).unwrap())
        };
        assert_eq!([waits(3, 2), waits(0, 2), waits(8, 3)], [true, false, false]);
    }

    #[test]
    fn a_late_worker_with_no_figures_does_not_make_a_drain_seem_to_fit() {
        let worker = |late, live_bytes| WorkerStatus { late, live_bytes, stored_bytes: 0, stored_updates: 0 };
        assert_eq!(live_bytes(&[&worker(false, 90), &worker(false, 100), &worker(true, 0)]), 290);
    }
}
