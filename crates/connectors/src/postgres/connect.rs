//! Connections to a PostgreSQL server, for statements and for replication, from one connection string.
//!
//! Every one is set to print values as we parse them, whatever the server's defaults are.

use std::error::Error as _;
use std::path::PathBuf;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use pgwire_replication::tls::rustls::{MaybeTlsStream, maybe_upgrade_to_tls};
use pgwire_replication::{PgWireError, ReplicationConfig, SslMode, TlsConfig};
use socket2::{SockRef, TcpKeepalive};
use sql::{Error, Result, SqlState};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio_postgres::config::Host;
use tokio_postgres::{Client, Config, NoTls};

use crate::options::{Options, invalid};

pub const CONNECTION_FAILURE: SqlState = SqlState::new(b"08006");
const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIME_LIMIT: Duration = Duration::from_secs(10);
/// A server that has vanished is given up after about twice this.
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);
const SETTINGS: &str = "-c DateStyle=ISO -c IntervalStyle=postgres -c TimeZone=UTC -c extra_float_digits=3 \
    -c bytea_output=hex -c standard_conforming_strings=on -c statement_timeout=0 -c idle_in_transaction_session_timeout=0";
/// The path decides how the name of a table or a type is printed, which must be as in the snapshot.
const REPLICATION_SETTINGS: &str = "-c search_path=pg_catalog -c lock_timeout=0 -c idle_session_timeout=0";

pub struct Server {
    config: Config,
    /// A name, an address, or the folder of a socket.
    host: String,
    port: u16,
    tls: TlsConfig,
}

/// Connects as the option `connection` says.
pub async fn connect(options: &Options) -> Result<Client> {
    Server::of(options)?.connect().await
}

pub fn password_in(connection: &str) -> Option<String> {
    Some(String::from_utf8_lossy(Server::parse(connection).ok()?.config.get_password()?).into_owned())
}

impl Server {
    pub fn of(options: &Options) -> Result<Self> {
        Self::parse(options.require("connection")?)
    }

    fn parse(connection: &str) -> Result<Self> {
        let not_understood = |why: &str| {
            invalid(format!("the connection string {why}")).with_hint(
                "Write 'postgresql://user:password@host:5432/database', and percent-encode any @ : / ? or #.",
            )
        };
        let (rest, tls) = split_off_tls(connection)?;
        // The parser's own message may quote a part of the password.
        let mut config: Config = rest.parse().map_err(|_| not_understood("can't be read"))?;
        let host = match config.get_hosts() {
            [Host::Tcp(name)] => name.clone(),
            [Host::Unix(folder)] => folder.to_string_lossy().into_owned(),
            _ => return Err(not_understood("must name one host")),
        };
        config.get_user().ok_or_else(|| not_understood("must name a user"))?;
        let settings = format!("{} {SETTINGS}", config.get_options().unwrap_or_default());
        let application = config.get_application_name().unwrap_or("deltrie").to_owned();
        // TLS is set up before the library sees the socket.
        config.options(settings).application_name(application).ssl_mode(tokio_postgres::config::SslMode::Disable);
        let port = config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
        let tls = TlsConfig { sni_hostname: Some(host.clone()), ..tls };
        Ok(Self { config, host, port, tls })
    }

    pub async fn connect(&self) -> Result<Client> {
        let connected = tokio::time::timeout(CONNECT_TIME_LIMIT, self.try_to_connect()).await;
        connected.unwrap_or_else(|_| Err(self.unreachable("it does not answer")))
    }

    async fn try_to_connect(&self) -> Result<Client> {
        let unreachable = |why: std::io::Error| self.unreachable(why);
        if self.host.starts_with('/') {
            let path = format!("{}/.s.PGSQL.{}", self.host, self.port);
            return self.sign_in(UnixStream::connect(path).await.map_err(unreachable)?).await;
        }
        let socket = TcpStream::connect((self.host.as_str(), self.port)).await.map_err(unreachable)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME / 3).with_retries(3);
        socket
            .set_nodelay(true)
            .and_then(|()| SockRef::from(&socket).set_tcp_keepalive(&keepalive))
            .map_err(unreachable)?;
        match maybe_upgrade_to_tls(socket, &self.tls, &self.host).await.map_err(|why| self.unreachable(why))? {
            MaybeTlsStream::Plain(socket) => self.sign_in(socket).await,
            MaybeTlsStream::Tls(socket) => self.sign_in(socket).await,
        }
    }

    async fn sign_in(&self, socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<Client> {
        let refused = |error| {
            let error = describe(&error);
            let hint = "Check the user, the password and the database in the connection string, and pg_hba.conf.";
            Error { hint: error.hint.or(Some(hint.to_owned())), ..error }
        };
        let (client, connection) = self.config.connect_raw(socket, NoTls).await.map_err(refused)?;
        tokio::spawn(connection);
        Ok(client)
    }

    fn unreachable(&self, why: impl std::fmt::Display) -> Error {
        Error::new(CONNECTION_FAILURE, format!("cannot connect to PostgreSQL at {}:{}: {why}", self.host, self.port))
            .with_hint("Check the host, the port and sslmode, and that every node can reach the server.")
    }

    pub fn for_replication(&self, slot: &str, publication: &str) -> ReplicationConfig {
        let user = self.config.get_user().unwrap_or_default();
        let password = String::from_utf8_lossy(self.config.get_password().unwrap_or_default());
        let database = self.config.get_dbname().unwrap_or(user);
        ReplicationConfig::new(&self.host, user, password, database, slot, publication)
            .with_port(self.port)
            .with_tls(self.tls.clone())
            .with_options(format!("{} {REPLICATION_SETTINGS}", self.config.get_options().unwrap_or_default()))
            .with_application_name(self.config.get_application_name().unwrap_or_default())
    }
}

/// Takes libpq's parameters for TLS out of a connection string, since the parser knows only some of them.
fn split_off_tls(connection: &str) -> Result<(String, TlsConfig)> {
    let is_url = connection.contains("://");
    let (start, parameters, separator) = match connection.split_once('?') {
        Some((start, query)) if is_url => (format!("{start}?"), query, "&"),
        None if is_url => (connection.to_owned(), "", "&"),
        _ => (String::new(), connection, " "),
    };
    let mut tls = TlsConfig { mode: SslMode::Prefer, ..TlsConfig::default() };
    let mut others = Vec::new();
    for parameter in parameters.split(separator) {
        let (name, value) = parameter.split_once('=').unwrap_or_default();
        let value =
            if is_url { percent_decode_str(value).decode_utf8_lossy() } else { value.trim_matches('\'').into() };
        match (name, &*value) {
            ("sslmode", "disable") => tls.mode = SslMode::Disable,
            ("sslmode", "allow" | "prefer") => tls.mode = SslMode::Prefer,
            ("sslmode", "require") => tls.mode = SslMode::Require,
            ("sslmode", "verify-ca") => tls.mode = SslMode::VerifyCa,
            ("sslmode", "verify-full") => tls.mode = SslMode::VerifyFull,
            ("sslrootcert", "system") => tls.mode = SslMode::VerifyFull,
            ("sslrootcert", path) => tls.ca_pem_path = Some(PathBuf::from(path)),
            ("sslcert", path) => tls.client_cert_pem_path = Some(PathBuf::from(path)),
            ("sslkey", path) => tls.client_key_pem_path = Some(PathBuf::from(path)),
            _ if parameter.starts_with("ssl") => {
                return Err(invalid("the connection string has a parameter for TLS that is not known")
                    .with_hint("Write sslmode, sslrootcert, sslcert and sslkey as libpq takes them, with no blanks."));
            }
            _ => others.push(parameter),
        }
    }
    // As in libpq, a root that is given is used.
    if tls.mode == SslMode::Require && tls.ca_pem_path.is_some() {
        tls.mode = SslMode::VerifyCa;
    }
    Ok((start + &others.join(separator), tls))
}

/// The server's own error, or else why it could not be heard.
pub fn describe(error: &tokio_postgres::Error) -> Error {
    let Some(said) = error.as_db_error() else {
        let cause = error.source().map_or_else(String::new, |cause| format!(": {cause}"));
        return Error::new(CONNECTION_FAILURE, format!("PostgreSQL: {error}{cause}"));
    };
    // These would tell our own client that its connection to us has failed.
    let code = said.code().code().as_bytes().try_into().ok().filter(|code: &&[u8; 5]| !code.starts_with(b"57P"));
    Error {
        detail: said.detail().map(str::to_owned),
        hint: said.hint().map(str::to_owned),
        ..Error::new(code.map_or(CONNECTION_FAILURE, SqlState::new), format!("PostgreSQL: {}", said.message()))
    }
}

pub fn describe_replication(error: PgWireError) -> Error {
    Error::new(CONNECTION_FAILURE, format!("PostgreSQL's replication: {error}"))
}
