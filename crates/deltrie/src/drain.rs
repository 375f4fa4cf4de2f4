//! `deltrie drain`: moves everything off a node, and returns only once that node can be stopped without loss.

use std::time::Duration;

use anyhow::ensure;
use node::Address;
use serde_json::{Value, json};

use crate::remote::{self, Login, Refused, Remote};
use crate::size::Size;
use crate::status;

const POLL: Duration = Duration::from_millis(250);
const ANSWER: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node that is to leave. One that is down is forgotten
    #[arg(value_name = "H:P")]
    node: Address,
    /// Go ahead although the other nodes seem to lack the memory
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (leaving, login) = (arguments.node.to_string(), arguments.remote.login()?);
    let (login, request) = (login.as_ref(), json!({ "node": leaving }));
    let mut known = status::fetch(&arguments.remote.at, login).await?;
    if !arguments.force {
        check_room(&known, &leaving)?;
    }
    remote::call(&arguments.remote.at, login, "/drain", Some(&request)).await?;
    println!("Draining {leaving}. Ctrl-C stops the waiting, and not the drain.");
    loop {
        tokio::time::sleep(POLL).await;
        let Some((at, status)) = ask_any(&known, login).await else { continue };
        let votes = status["voters"].as_array().is_some_and(|voters| voters.contains(&request["node"]));
        match nodes(&status).find(|node| node["address"] == *leaving) {
            None if !votes => break,
            // A failure can call a drain off. Asking again either resumes it or says why not.
            Some(node) if node["draining"] != true => match remote::call(&at, login, "/drain", Some(&request)).await {
                Err(refusal) if refusal.is::<Refused>() => return Err(refusal),
                _ => {}
            },
            _ => {}
        }
        known = status;
    }
    println!("{leaving} has left the cluster, and can be stopped. If it is started again, it joins again.");
    Ok(())
}

/// Shards that don't fit stop the cluster until it is given more memory, and a drain can't be called off.
fn check_room(status: &Value, leaving: &str) -> anyhow::Result<()> {
    let workers = |node: &Value| node["workers"].as_array().cloned().unwrap_or_default();
    let live_bytes: u64 = nodes(status).flat_map(workers).filter_map(|worker| worker["live_bytes"].as_u64()).sum();
    let stays = |node: &&Value| node["up"] == true && node["draining"] != true && node["address"] != *leaving;
    let staying_workers = nodes(status).filter(stays).flat_map(workers).count().max(1) as u64;
    let is_down = nodes(status).any(|node| node["address"] == *leaving && node["up"] != true);
    for node in nodes(status).filter(stays).filter(|_| !is_down) {
        let share = Size { bytes: live_bytes / staying_workers * workers(node).len() as u64 };
        let limit = Size { bytes: node["memory_limit_bytes"].as_u64().unwrap_or(u64::MAX) };
        ensure!(
            share.bytes <= limit.bytes / 2,
            "{} would then hold {share} of live data, over half of its {limit} of memory. Add a node, or give --force",
            node["address"]
        );
    }
    Ok(())
}

/// The first of the nodes in `known` that is ready, with its status. Any of them may fail, or be drained too.
async fn ask_any(known: &Value, login: Option<&Login>) -> Option<(String, Value)> {
    for at in nodes(known).filter_map(|node| node["address"].as_str()) {
        let status = tokio::time::timeout(ANSWER, status::fetch(at, login)).await.ok().and_then(Result::ok);
        if let Some(status) = status.filter(|status| status["ready"] == true) {
            return Some((at.to_owned(), status));
        }
    }
    None
}

fn nodes(status: &Value) -> impl Iterator<Item = &Value> {
    status["nodes"].as_array().into_iter().flatten()
}
