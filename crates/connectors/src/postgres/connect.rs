//! Connections to a PostgreSQL server, for statements and for replication, from one connection string.
//!
//! Every one is set to print values as we parse them, whatever the server's defaults are. All get their socket from
//! [`Server::connect_with`], so each fails within a bounded time once the server has vanished.

use std::error::Error as _;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use sql::{Error, Result, SqlState};
use tokio::net::{TcpStream, UnixStream, lookup_host};
use tokio::time::timeout;
use tokio_postgres::config::{ChannelBinding, Host, SslMode, SslNegotiation, TargetSessionAttrs};
use tokio_postgres::{Client, Config};

use super::connection_string::{self, ConnectionString, not_understood};
use super::tls::{AsItIs, Refusal, Socket, Tls};
use crate::options::Options;

pub const CONNECTION_FAILURE: SqlState = SqlState::new(b"08006");
const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIME_LIMIT: Duration = Duration::from_secs(10);
/// A server is given up once it has acknowledged nothing for so long: neither data, nor the probes of an idle connection.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
/// With the keepalives, the server lets go of the locks of a node that has vanished.
const SETTINGS: &str = "-c DateStyle=ISO -c IntervalStyle=postgres -c TimeZone=UTC -c extra_float_digits=3 \
    -c array_nulls=on -c bytea_output=hex -c standard_conforming_strings=on -c statement_timeout=0 \
    -c idle_in_transaction_session_timeout=0 \
    -c tcp_keepalives_idle=15 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=9";
/// These are not among the settings, since older servers refuse their names.
pub const LIFT_TIME_LIMITS: &str = "SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings \
    WHERE name IN ('idle_session_timeout', 'transaction_timeout')";

#[derive(Clone)]
pub struct Server {
    pub config: Config,
    /// A name, an address, or the folder of a socket.
    host: String,
    port: u16,
    /// What its certificate must call it.
    name: String,
    tls: Tls,
    /// The host's address that last served. It is tried first, so that a task's connections keep to one server.
    last_used: Arc<Mutex<Option<SocketAddr>>>,
}

/// Connects as the option `connection` says.
pub async fn connect(options: &Options) -> Result<Client> {
    Server::of(options)?.connect().await
}

pub fn password_in(connection: &str) -> Option<String> {
    Some(String::from_utf8_lossy(connection_string::parse(connection).ok()?.config.get_password()?).into_owned())
}

impl Server {
    pub fn of(options: &Options) -> Result<Self> {
        let ConnectionString { mut config, tls } = connection_string::parse(options.require("connection")?)?;
        let name = match config.get_hosts() {
            [Host::Tcp(name)] if name.contains('@') => return Err(not_understood("has more than one @")),
            [Host::Tcp(name)] if name.contains('=') => return Err(not_understood("has an empty host")),
            // OpenSSL would take a certificate for any name beneath it.
            [Host::Tcp(name)] if name.starts_with('.') && !config.get_hostaddrs().is_empty() => {
                return Err(not_understood("has a host that starts with a dot"));
            }
            [Host::Tcp(name)] => name.clone(),
            [Host::Unix(folder)] => folder.to_string_lossy().into_owned(),
            _ => return Err(not_understood("must name one host")),
        };
        config.get_user().ok_or_else(|| not_understood("must name a user"))?;
        let settings = format!("{} {SETTINGS}", config.get_options().unwrap_or_default());
        let application = config.get_application_name().unwrap_or("deltrie").to_owned();
        config.options(settings).application_name(application);
        // TLS is set up before the library sees the socket, so it must go straight to `AsItIs`.
        config.ssl_mode(SslMode::Require).ssl_negotiation(SslNegotiation::Direct);
        let host = config.get_hostaddrs().first().map_or_else(|| name.clone(), ToString::to_string);
        let port = config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
        Ok(Self { config, host, port, name, tls, last_used: Arc::default() })
    }

    pub async fn connect(&self) -> Result<Client> {
        self.connect_with(|socket| self.sign_in(socket)).await
    }

    pub fn silence_limit(&self) -> Duration {
        self.config.get_tcp_user_timeout().copied().unwrap_or(SILENCE_LIMIT)
    }

    /// Opens a socket for `sign_in`. As in libpq, each of the host's addresses has its own time limit for the two, and
    /// the next is tried unless a server has refused the user.
    pub async fn connect_with<T, F>(&self, sign_in: impl Fn(Box<dyn Socket>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        if self.host.starts_with('/') {
            return self.connect_at(None, &sign_in).await;
        }
        let found = timeout(self.time_limit(), lookup_host((self.host.as_str(), self.port))).await;
        let found = found.map_err(|_| self.unreachable("its name can't be looked up in time"))?;
        let mut addresses = Vec::from_iter(found.map_err(|why| self.unreachable(why))?);
        let last_used = *self.last_used.lock();
        addresses.sort_by_key(|address| Some(*address) != last_used);
        let mut failures = Vec::new();
        for address in addresses {
            match self.connect_at(Some(address), &sign_in).await {
                Err(error) if error.sqlstate == CONNECTION_FAILURE => failures.push((address, error)),
                outcome => return outcome.inspect(|_| *self.last_used.lock() = Some(address)),
            }
        }
        let (_, last) = failures.pop().ok_or_else(|| self.unreachable("its name has no address"))?;
        let others = failures.iter().map(|(address, error)| format!("At {}: {}.", address.ip(), error.message));
        Err(if failures.is_empty() { last } else { last.with_detail(Vec::from_iter(others).join(" ")) })
    }

    fn time_limit(&self) -> Duration {
        self.config.get_connect_timeout().copied().unwrap_or(CONNECT_TIME_LIMIT)
    }

    /// Without an address, the host is the folder of a socket.
    async fn connect_at<T, F>(&self, address: Option<SocketAddr>, sign_in: &impl Fn(Box<dyn Socket>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let connect = async {
            let socket = self.open_socket(address).await?;
            if self.config.get_channel_binding() == ChannelBinding::Require && socket.end_point().is_none() {
                let hint =
                    "Turn on TLS there, with an RSA or ECDSA certificate, or take that out of the connection string.";
                return Err(self.unreachable("channel_binding=require needs TLS").with_hint(hint));
            }
            sign_in(socket).await
        };
        let connected = timeout(self.time_limit(), connect).await;
        connected.unwrap_or_else(|_| Err(self.unreachable("it does not answer")))
    }

    async fn open_socket(&self, address: Option<SocketAddr>) -> Result<Box<dyn Socket>> {
        let unreachable = |why: std::io::Error| self.unreachable(why);
        let Some(address) = address else {
            let path = format!("{}/.s.PGSQL.{}", self.host, self.port);
            return Ok(Box::new(UnixStream::connect(path).await.map_err(unreachable)?));
        };
        let socket = TcpStream::connect(address).await.map_err(unreachable)?;
        socket.set_nodelay(true).and_then(|()| limit_silence(&socket, self.silence_limit())).map_err(unreachable)?;
        self.tls
            .secure(socket, &self.name)
            .await
            .map_err(|Refusal { why, hint }| hint.into_iter().fold(self.unreachable(why), Error::with_hint))
    }

    async fn sign_in(&self, socket: Box<dyn Socket>) -> Result<Client> {
        let refused = |error| {
            let error = describe(&error);
            let hint = "Check the user, the password and the database in the connection string, and pg_hba.conf.";
            Error { hint: error.hint.or(Some(hint.to_owned())), ..error }
        };
        let (client, connection) = self.config.connect_raw(socket, AsItIs).await.map_err(refused)?;
        tokio::spawn(connection);
        client.batch_execute(LIFT_TIME_LIMITS).await.map_err(|error| describe(&error))?;
        let wanted = self.config.get_target_session_attrs();
        if wanted != TargetSessionAttrs::Any {
            let row = client.query_one("SHOW transaction_read_only", &[]).await.map_err(|error| describe(&error))?;
            let is_read_only = row.try_get::<_, &str>(0).map_err(|error| describe(&error))? == "on";
            if is_read_only != (wanted == TargetSessionAttrs::ReadOnly) {
                return Err(self.unreachable("it is not what target_session_attrs asks for"));
            }
        }
        Ok(client)
    }

    fn unreachable(&self, why: impl std::fmt::Display) -> Error {
        Error::new(CONNECTION_FAILURE, format!("cannot connect to PostgreSQL at {}:{}: {why}", self.host, self.port))
            .with_hint("Check the host, the port and sslmode, and that every node can reach the server.")
    }
}

fn limit_silence(socket: &TcpStream, limit: Duration) -> std::io::Result<()> {
    let socket = SockRef::from(socket);
    // Keepalives are not sent while data is unacknowledged.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(limit))?;
    let interval = (limit / 6).clamp(Duration::from_secs(1), SILENCE_LIMIT);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(3 * interval).with_interval(interval).with_retries(3))
}

/// The server's own error, or else why it could not be heard.
pub fn describe(error: &tokio_postgres::Error) -> Error {
    let Some(said) = error.as_db_error() else {
        let cause = error.source().map_or_else(String::new, |cause| format!(": {cause}"));
        return Error::new(CONNECTION_FAILURE, format!("PostgreSQL: {error}{cause}"));
    };
    server_error(said.code().code(), said.message(), said.detail(), said.hint())
}

pub fn server_error(code: &str, message: &str, detail: Option<&str>, hint: Option<&str>) -> Error {
    // These would tell our own client that its connection to us has failed.
    let code = code.as_bytes().try_into().ok().filter(|code: &&[u8; 5]| !code.starts_with(b"57P"));
    Error {
        detail: detail.map(str::to_owned),
        hint: hint.map(str::to_owned),
        ..Error::new(code.map_or(CONNECTION_FAILURE, SqlState::new), format!("PostgreSQL: {message}"))
    }
}
