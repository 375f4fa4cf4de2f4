//! `deltrie status`: what one node knows of its cluster.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::size::Size;

const PATIENCE: Duration = Duration::from_secs(10);
const HTTP_PORT_OFFSET: u16 = 2;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node to ask
    #[arg(long, env = "DELTRIE_AT", value_name = "H:P", default_value = "127.0.0.1:7400")]
    at: String,
    /// Print the node's answer as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let status = fetch(&arguments.at).await?;
    if arguments.json {
        println!("{status}");
    } else {
        print_table(&status);
    }
    Ok(())
}

/// The `/status` of the node named `address`.
pub async fn fetch(address: &str) -> anyhow::Result<Value> {
    let (host, port) = address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?.checked_add(HTTP_PORT_OFFSET)?)))
        .with_context(|| format!("\"{address}\" is not a node's name; write it like 127.0.0.1:7400"))?;
    let response = tokio::time::timeout(PATIENCE, get_status(host, port)).await.unwrap_or_else(|late| Err(late.into()));
    let response = response.with_context(|| format!("no node {address} answers on its HTTP port, {port}"))?;
    let (head, body) = response.split_once("\r\n\r\n").with_context(|| format!("port {port} does not speak HTTP"))?;
    ensure!(head.split(' ').nth(1) == Some("200"), "node {address} refused: {}", body.trim());
    serde_json::from_str(body).with_context(|| format!("what answers on port {port} is not a Deltrie node"))
}

/// HTTP/1.0, so that the body is not chunked and ends with the connection.
async fn get_status(host: &str, port: u16) -> std::io::Result<String> {
    let mut stream = TcpStream::connect(format!("{host}:{port}")).await?;
    stream.write_all(format!("GET /status HTTP/1.0\r\nHost: {host}:{port}\r\n\r\n").as_bytes()).await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    Ok(response)
}

fn print_table(status: &Value) {
    let state = if status["ready"] == true { "Ready" } else { "Not ready" };
    let (time, generation, short) = (&status["time"], &status["generation"], &status["shards_short_of_copies"]);
    println!("{state}: time {time}, generation {generation}, {short} shards short of copies\n");
    println!("{:<22} {:<16} {:<5} {:>7} {:>14} {:>11}", "NODE", "MACHINE", "STATE", "WORKERS", "UPDATES", "STORED");
    for node in status["nodes"].as_array().into_iter().flatten() {
        let workers = node["workers"].as_array().map_or(&[][..], Vec::as_slice);
        let total = |field: &str| workers.iter().filter_map(|worker| worker[field].as_u64()).sum::<u64>();
        println!(
            "{:<22} {:<16} {:<5} {:>7} {:>14} {:>11}",
            node["address"].as_str().unwrap_or_default(),
            node["machine"].as_str().unwrap_or_default(),
            if node["up"] == true { "up" } else { "down" },
            workers.len(),
            total("stored_updates"),
            Size { bytes: total("stored_bytes") },
        );
    }
}
