//! `deltrie status`: what one node knows of its cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use gateway::{ADMINISTRATOR, ClientCredentials, HTTP_PORT_OFFSET, basic_authorization};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::size::Size;

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node to ask
    #[arg(long, env = "DELTRIE_AT", value_name = "H:P", default_value = "127.0.0.1:7400")]
    at: String,
    /// Print the node's answer as JSON
    #[arg(long)]
    json: bool,
    /// For a secure cluster: a folder with its ca.pem, and with the password of --user in a file called password
    #[arg(long, env = "DELTRIE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    #[arg(long, env = "DELTRIE_USER", default_value = ADMINISTRATOR)]
    user: String,
}

/// How to get into a secure cluster.
pub struct Login {
    credentials: ClientCredentials,
    user: String,
}

impl Login {
    pub fn load(dir: &Path, user: &str) -> anyhow::Result<Self> {
        let credentials = ClientCredentials::load(dir).context("cannot load the credentials")?;
        Ok(Self { credentials, user: user.to_owned() })
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let login = arguments.credentials.map(|dir| Login::load(&dir, &arguments.user)).transpose()?;
    let status = fetch(&arguments.at, login.as_ref()).await?;
    if arguments.json {
        println!("{status}");
    } else {
        print_table(&status);
    }
    Ok(())
}

/// The `/status` of the node named `address`.
pub async fn fetch(address: &str, login: Option<&Login>) -> anyhow::Result<Value> {
    let (host, port) = address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?.checked_add(HTTP_PORT_OFFSET)?)))
        .with_context(|| format!("\"{address}\" is not a node's name; write it like 127.0.0.1:7400"))?;
    let response =
        tokio::time::timeout(PATIENCE, get_status(host, port, login)).await.unwrap_or_else(|late| Err(late.into()));
    let response = response.with_context(|| format!("no node {address} answers on its HTTP port, {port}"))?;
    let (head, body) = response.split_once("\r\n\r\n").with_context(|| {
        format!("port {port} does not speak plain HTTP. If the cluster is secure, give --credentials")
    })?;
    ensure!(head.split(' ').nth(1) == Some("200"), "node {address} refused: {}", body.trim());
    serde_json::from_str(body).with_context(|| format!("what answers on port {port} is not a Deltrie node"))
}

/// HTTP/1.0, so that the body is not chunked and ends with the connection.
async fn get_status(host: &str, port: u16, login: Option<&Login>) -> std::io::Result<String> {
    let stream = TcpStream::connect(format!("{host}:{port}")).await?;
    let head = format!("GET /status HTTP/1.0\r\nHost: {host}:{port}\r\n");
    let Some(Login { credentials, user }) = login else { return exchange(stream, head).await };
    let stream = credentials.connector.connect(credentials.node_name.clone(), stream).await?;
    exchange(stream, format!("{head}Authorization: {}\r\n", basic_authorization(user, &credentials.password))).await
}

async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, head: String) -> std::io::Result<String> {
    stream.write_all(format!("{head}\r\n").as_bytes()).await?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response).await?;
    Ok(String::from_utf8_lossy(&response).into_owned())
}

fn print_table(status: &Value) {
    let state = if status["ready"] == true { "Ready" } else { "Not ready" };
    let (time, generation, short) = (&status["time"], &status["generation"], &status["shards_short_of_copies"]);
    println!("{state}: time {time}, generation {generation}, {short} shards short of copies");
    if let Some(waiting) = status["waiting"].as_str() {
        println!("Waiting: {waiting}");
    }
    println!();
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
