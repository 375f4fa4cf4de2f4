//! Calls a running node on its HTTP port.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use gateway::{ADMINISTRATOR, ClientCredentials, HTTP_PORT_OFFSET, basic_authorization};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// Longer than a node waits for a failure to be handled.
const PATIENCE: Duration = Duration::from_secs(20);

/// The flags of every command that asks a running cluster.
#[derive(clap::Args)]
pub struct Remote {
    /// The node to ask
    #[arg(long, env = "DELTRIE_AT", value_name = "H:P", default_value = "127.0.0.1:7400")]
    pub at: String,
    /// For a secure cluster: a folder with its ca.pem, and with the password of --user in a file called password
    #[arg(long, env = "DELTRIE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Who to be, in a secure cluster
    #[arg(long, env = "DELTRIE_USER", default_value = ADMINISTRATOR)]
    user: String,
}

/// How to get into a secure cluster.
pub struct Login {
    credentials: ClientCredentials,
    user: String,
}

/// An answer that asking again won't change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

impl Remote {
    pub fn login(&self) -> anyhow::Result<Option<Login>> {
        self.credentials.as_ref().map(|dir| Login::load(dir, &self.user)).transpose()
    }

    /// The nodes that are up, the one that was named first.
    pub async fn cluster(&self) -> anyhow::Result<client::Cluster> {
        let status = call(&self.at, self.login()?.as_ref(), "/status", None).await?;
        let nodes = status["nodes"].as_array().into_iter().flatten().filter(|node| node["up"] == true);
        let others = nodes.filter_map(|node| node["address"].as_str()).filter(|address| *address != self.at);
        let addresses = Vec::from_iter([self.at.as_str()].into_iter().chain(others).map(str::to_owned));
        let login = self.credentials.as_ref().map(|dir| client::Login::load(dir, &self.user)).transpose()?;
        client::Cluster::new(&addresses, login)
    }
}

impl Login {
    pub fn load(dir: &Path, user: &str) -> anyhow::Result<Self> {
        let credentials = ClientCredentials::load(dir).context("cannot load the credentials")?;
        Ok(Self { credentials, user: user.to_owned() })
    }
}

/// Gets `path` from the node named `address`, or posts `body` to it.
pub async fn call(address: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> anyhow::Result<Value> {
    let answer = text(address, login, path, body).await?;
    serde_json::from_str(&answer).with_context(|| format!("what answers for {address} is not a Deltrie node"))
}

/// Unlike the status, this costs the other nodes nothing.
pub async fn is_ready(address: &str, login: Option<&Login>) -> bool {
    text(address, login, "/ready", None).await.is_ok()
}

async fn text(address: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> anyhow::Result<String> {
    let (host, port) = address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?.checked_add(HTTP_PORT_OFFSET)?)))
        .with_context(|| format!("\"{address}\" is not a node's name; write it like 127.0.0.1:7400"))?;
    let target = format!("{host}:{port}");
    let response = tokio::time::timeout(PATIENCE, send(&target, login, request(&target, login, path, body))).await;
    let response = response.unwrap_or_else(|late| Err(late.into()));
    let response = response.with_context(|| format!("no node {address} answers on its HTTP port, {port}"))?;
    let (head, body) = response.split_once("\r\n\r\n").with_context(|| {
        format!("port {port} does not speak plain HTTP. If the cluster is secure, give --credentials")
    })?;
    match (head.split(' ').nth(1), format!("node {address} refused: {}", body.trim())) {
        (Some("200"), _) => {}
        (Some("503"), why) => bail!(why),
        (_, why) => bail!(Refused(why)),
    }
    Ok(body.to_owned())
}

/// HTTP/1.0, so that the answer is not chunked and ends with the connection.
fn request(target: &str, login: Option<&Login>, path: &str, body: Option<&Value>) -> String {
    let (method, body) = body.map_or(("GET", String::new()), |body| ("POST", body.to_string()));
    let mut lines = vec![format!("{method} {path} HTTP/1.0"), format!("Host: {target}")];
    lines.extend(["Content-Type: application/json".into(), format!("Content-Length: {}", body.len())]);
    let authorization = login.map(|login| basic_authorization(&login.user, &login.credentials.password));
    lines.extend(authorization.map(|value| format!("Authorization: {value}")));
    format!("{}\r\n\r\n{body}", lines.join("\r\n"))
}

async fn send(target: &str, login: Option<&Login>, request: String) -> std::io::Result<String> {
    let stream = TcpStream::connect(target).await?;
    let Some(Login { credentials, .. }) = login else { return exchange(stream, request).await };
    exchange(credentials.connector.connect(credentials.node_name.clone(), stream).await?, request).await
}

async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: String) -> std::io::Result<String> {
    stream.write_all(request.as_bytes()).await?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response).await?;
    Ok(String::from_utf8_lossy(&response).into_owned())
}
