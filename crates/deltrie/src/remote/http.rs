//! One request to a node's HTTP port. A failure says which of the address, the node and the credentials to look at.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use client::Login;
use gateway::{HTTP_PORT_OFFSET, NODE_NAME};
use http_body_util::BodyExt;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::io::InspectReader;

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
    let target =
        http_port_of(address).ok_or_else(|| Refused(format!("\"{address}\" is not a node's name. {NAMING}")))?;
    let response = timeout(TIME_LIMIT, send(address, &target, login, request(&target, login, path, body)?)).await;
    let (status, body) =
        response.map_err(|_| anyhow!("node {address} did not answer in {TIME_LIMIT:?}; ask another"))??;
    let body = String::from_utf8_lossy(&body);
    let why = || format!("node {address} refused: {}", body.trim());
    match status {
        StatusCode::OK => Ok(body.into_owned()),
        StatusCode::NOT_FOUND => Err(stranger(address)),
        StatusCode::SERVICE_UNAVAILABLE => bail!(why()),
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

fn request(target: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> Result<Request<String>> {
    let request = if body.is_some() { Request::post(path) } else { Request::get(path) };
    let mut request = request.header(HOST, target).header(CONTENT_TYPE, "application/json");
    if let Some(login) = login {
        request = request.header(AUTHORIZATION, login.authorization());
    }
    Ok(request.body(body.map(Value::to_string).unwrap_or_default())?)
}

async fn send(
    address: &str,
    target: &str,
    login: Option<&Login>,
    request: Request<String>,
) -> Result<(StatusCode, Bytes)> {
    let socket = TcpStream::connect(target).await.map_err(|error| match error.kind() {
        ErrorKind::ConnectionRefused => {
            anyhow!("no node is running at {address}, as nothing listens on {target}. Start it, or give another --at")
        }
        _ => anyhow!("cannot reach node {address}: {error}"),
    })?;
    let response = match login {
        None => {
            let mut speaks_tls = None;
            let look = |bytes: &[u8]| _ = speaks_tls.get_or_insert(bytes.starts_with(TLS_ALERT));
            let response = exchange(InspectReader::new(socket, look), request).await;
            if speaks_tls == Some(true) {
                bail!(Refused(format!("node {address} speaks TLS; give --credentials")));
            }
            response
        }
        Some(login) => {
            let secured = login.secure(socket, NODE_NAME).await;
            exchange(secured.map_err(|error| failed_handshake(address, error))?, request).await
        }
    };
    response.map_err(|error| match error.is_parse() {
        true => stranger(address),
        false => anyhow!("{address} hung up ({error}), so it has just stopped, or is no node. {NAMING}"),
    })
}

/// Only what TLS itself objects to is final. The connection may also have broken because the node stopped.
fn failed_handshake(address: &str, error: anyhow::Error) -> anyhow::Error {
    let why = format!("{address} is not a node that was started with these --credentials: {error}");
    let is_final = error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == ErrorKind::InvalidData);
    if is_final { Refused(why).into() } else { anyhow!(why) }
}

async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<String>,
) -> hyper::Result<(StatusCode, Bytes)> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    // The connection ends when this drops its sender.
    let answer = async move {
        let response = sender.send_request(request).await?;
        Ok((response.status(), response.collect().await?.to_bytes()))
    };
    tokio::join!(answer, connection).0
}
