//! One request to a node's HTTP port. A failure says which of the address, the node and the credentials to look at.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use client::Login;
use gateway::{HTTP_PORT_OFFSET, NODE_NAME};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// Longer than a node waits for a failure to be handled.
const TIME_LIMIT: Duration = Duration::from_secs(20);
/// How a TLS port's answer to plain text begins.
const TLS_ALERT: &[u8] = &[21, 3];
const NAMING: &str = "A node is named by its first port, the one for Postgres, as in 127.0.0.1:7400";

/// An answer that asking again won't change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

/// Gets `path` from the node named `address`, or posts `body` to it.
pub async fn call(address: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> Result<Value> {
    serde_json::from_str(&text(address, login, path, body).await?).map_err(|_| stranger(address))
}

/// Unlike the status, this costs the other nodes nothing.
pub async fn is_ready(address: &str, login: Option<&Login>) -> bool {
    text(address, login, "/ready", None).await.is_ok()
}

async fn text(address: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> Result<String> {
    let target = http_port_of(address).ok_or_else(|| Refused(format!("\"{address}\" is not a node's name. {NAMING}")))?;
    let response = timeout(TIME_LIMIT, send(address, &target, login, request(&target, login, path, body))).await;
    let response = response.map_err(|_| anyhow!("node {address} did not answer in {TIME_LIMIT:?}; ask another"))??;
    if response.starts_with(TLS_ALERT) {
        bail!(Refused(format!("node {address} speaks TLS; give --credentials")));
    }
    ensure!(!response.is_empty(), "{address} hung up, so it has just stopped, or is not a Deltrie node. {NAMING}");
    let response = String::from_utf8_lossy(&response);
    let (head, body) = response.split_once("\r\n\r\n").ok_or_else(|| stranger(address))?;
    let why = || format!("node {address} refused: {}", body.trim());
    match head.split(' ').nth(1) {
        Some("200") => Ok(body.to_owned()),
        Some("404") => Err(stranger(address)),
        Some("503") => bail!(why()),
        _ => bail!(Refused(why())),
    }
}

fn http_port_of(address: &str) -> Option<String> {
    let (host, port) = address.rsplit_once(':').filter(|(host, _)| !host.contains('/'))?;
    Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(HTTP_PORT_OFFSET)?))
}

fn stranger(address: &str) -> anyhow::Error {
    Refused(format!("{address} is not a Deltrie node. {NAMING}")).into()
}

/// HTTP/1.0, so that the answer is not chunked and ends with the connection.
fn request(target: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> String {
    let (method, body) = body.map_or(("GET", String::new()), |body| ("POST", body.to_string()));
    let mut lines = vec![format!("{method} {path} HTTP/1.0"), format!("Host: {target}")];
    lines.extend(["Content-Type: application/json".into(), format!("Content-Length: {}", body.len())]);
    lines.extend(login.map(|login| format!("Authorization: {}", login.authorization())));
    format!("{}\r\n\r\n{body}", lines.join("\r\n"))
}

async fn send(address: &str, target: &str, login: Option<&Login>, request: String) -> Result<Vec<u8>> {
    let socket = TcpStream::connect(target).await.map_err(|error| match error.kind() {
        ErrorKind::ConnectionRefused => {
            anyhow!("no node is running at {address}, as nothing listens on {target}. Start it, or give another --at")
        }
        _ => anyhow!("cannot reach node {address}: {error}"),
    })?;
    let response = match login {
        None => exchange(socket, request).await,
        Some(login) => {
            let secured = login.secure(socket, NODE_NAME).await;
            exchange(secured.map_err(|error| failed_handshake(address, error))?, request).await
        }
    };
    response.map_err(|error| anyhow!("{address} hung up ({error}), so it has just stopped, or is no node. {NAMING}"))
}

/// Only what TLS itself objects to is final. The connection may also have broken because the node stopped.
fn failed_handshake(address: &str, error: io::Error) -> anyhow::Error {
    let why = format!("{address} is not a node that was started with these --credentials: {error}");
    if error.kind() == ErrorKind::InvalidData { Refused(why).into() } else { anyhow!(why) }
}

async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: String) -> io::Result<Vec<u8>> {
    stream.write_all(request.as_bytes()).await?;
    let mut response = Vec::new();
    match stream.read_to_end(&mut response).await {
        // A port that hangs up on a request that it has not read resets the connection.
        Err(error) if !response.starts_with(TLS_ALERT) => Err(error),
        _ => Ok(response),
    }
}
