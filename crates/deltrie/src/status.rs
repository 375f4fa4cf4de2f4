//! `deltrie status`: what one node knows of its cluster.

use serde_json::Value;

use crate::remote::{self, Login, Remote};
use crate::size::Size;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    remote: Remote,
    /// Print the node's answer as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let status = fetch(&arguments.remote.at, arguments.remote.login()?.as_ref()).await?;
    if arguments.json {
        println!("{status}");
    } else {
        print_table(&status);
    }
    Ok(())
}

/// The `/status` of the node named `address`.
pub async fn fetch(address: &str, login: Option<&Login>) -> anyhow::Result<Value> {
    remote::call(address, login, "/status", None).await
}

fn print_table(status: &Value) {
    let state = if status["ready"] == true { "Ready" } else { "Not ready" };
    let (time, generation, short) = (&status["time"], &status["generation"], &status["shards_short_of_copies"]);
    println!("{state}: time {time}, generation {generation}, {short} shards short of copies");
    if let Some(moving @ 1..) = status["shards_moving"].as_u64() {
        println!("Moving: {moving} of {} shards", status["shards"]);
    }
    if let Some(waiting) = status["waiting"].as_str() {
        println!("Waiting: {waiting}");
    }
    println!();
    println!("{:<22} {:<16} {:<8} {:>7} {:>14} {:>11}", "NODE", "MACHINE", "STATE", "WORKERS", "UPDATES", "STORED");
    for node in status["nodes"].as_array().into_iter().flatten() {
        let workers = node["workers"].as_array().map_or(&[][..], Vec::as_slice);
        let total = |field: &str| workers.iter().filter_map(|worker| worker[field].as_u64()).sum::<u64>();
        println!(
            "{:<22} {:<16} {:<8} {:>7} {:>14} {:>11}",
            node["address"].as_str().unwrap_or_default(),
            node["machine"].as_str().unwrap_or_default(),
            state_of(node),
            workers.len(),
            total("stored_updates"),
            Size { bytes: total("stored_bytes") },
        );
    }
}

fn state_of(node: &Value) -> &'static str {
    match (node["up"] == true, node["draining"] == true) {
        (false, _) => "down",
        (true, true) => "draining",
        (true, false) => "up",
    }
}
