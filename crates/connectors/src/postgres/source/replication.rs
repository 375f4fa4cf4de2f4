//! A connection for replication: its commands, and the messages of the log once that has been started.
//!
//! The libraries frame the messages and prove the password. Their own clients would not do: one can't ask for replication, and the
//! other opens a socket with no deadline, and reads ahead by a count of messages of any size.

use std::time::SystemTime;

use bytes::{Buf, Bytes, BytesMut};
use pgwire_replication::Lsn;
use pgwire_replication::protocol::framing::{self, BackendMessage, MessageReader};
use pgwire_replication::protocol::messages::auth;
use pgwire_replication::protocol::{self, ErrorFields, ReplicationCopyData};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256};
use postgres_protocol::message::frontend;
use sql::{Error, Result, quote_identifier};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio_postgres::{Config, config};

use crate::postgres::connect::{CONNECTION_FAILURE, LIFT_TIME_LIMITS, Server, server_error};
use crate::postgres::tls::Socket;

const PROTOCOL_VERSION: i32 = 3 << 16;
const READ_BYTES: usize = 128 << 10;
/// The path decides how the name of a table or a type is printed, which must be as in the snapshot.
const SETTINGS: &str = "-c search_path=pg_catalog -c lock_timeout=0";
/// A database without an encoding may hold any bytes. If the server checked them, one value would end the log for all tables.
pub const TAKE_ANY_BYTES: &str =
    "SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE getdatabaseencoding() = 'SQL_ASCII'";

/// Dropping it closes it at once.
pub struct Replication {
    socket: BufReader<Box<dyn Socket>>,
    reader: MessageReader,
}

impl Replication {
    pub async fn connect(server: &Server) -> Result<Self> {
        server.connect_with(|socket| Self::sign_in(socket, &server.config)).await
    }

    async fn sign_in(socket: Box<dyn Socket>, config: &Config) -> Result<Self> {
        let mut this = Self { socket: BufReader::with_capacity(READ_BYTES, socket), reader: MessageReader::new() };
        let user = config.get_user().unwrap_or_default();
        let options = format!("{} {SETTINGS}", config.get_options().unwrap_or_default());
        let parameters = [
            ("user", user),
            ("database", config.get_dbname().unwrap_or(user)),
            ("replication", "database"),
            ("client_encoding", "UTF8"),
            ("application_name", config.get_application_name().unwrap_or_default()),
            ("options", &options),
        ];
        framing::write_startup_message(&mut this.socket, PROTOCOL_VERSION, &parameters).await.map_err(failed)?;
        this.authenticate(user, config).await?;
        this.answer().await?;
        this.command(&format!("{LIFT_TIME_LIMITS}; {TAKE_ANY_BYTES}")).await?;
        Ok(this)
    }

    async fn authenticate(&mut self, user: &str, config: &Config) -> Result<()> {
        let password = config.get_password().unwrap_or_default();
        let may_bind = config.get_channel_binding() != config::ChannelBinding::Disable;
        let mut end_point = self.socket.get_ref().end_point().filter(|_| may_bind);
        let mut has_to_bind = config.get_channel_binding() == config::ChannelBinding::Require;
        // Until the server has proved that it knows the password too.
        let mut scram: Option<ScramSha256> = None;
        loop {
            let request = self.receive().await?;
            if !request.is_auth_request() {
                continue;
            }
            let (method, data) = protocol::parse_auth_request(&request.payload).map_err(failed)?;
            let mut reply = BytesMut::new();
            let written = match (method, &mut scram) {
                (auth::SASL, None)
                    if data.split(|byte| *byte == 0).any(|name| name == SCRAM_SHA_256_PLUS.as_bytes())
                        && let Some(end_point) = end_point.take() =>
                {
                    has_to_bind = false;
                    let begun =
                        scram.insert(ScramSha256::new(password, ChannelBinding::tls_server_end_point(end_point)));
                    frontend::sasl_initial_response(SCRAM_SHA_256_PLUS, begun.message(), &mut reply)
                }
                _ if has_to_bind => return Err(failed("the server does not use channel binding")),
                (auth::OK, None) => return Ok(()),
                (auth::CLEARTEXT_PASSWORD, None) => frontend::password_message(password, &mut reply),
                (auth::MD5_PASSWORD, None) => {
                    let hash = md5_hash(user.as_bytes(), password, data.try_into().map_err(failed)?);
                    frontend::password_message(hash.as_bytes(), &mut reply)
                }
                (auth::SASL, None) => {
                    // A server whose offer to bind was removed on the way learns of that from this.
                    let binding =
                        if end_point.is_some() { ChannelBinding::unrequested } else { ChannelBinding::unsupported };
                    let begun = scram.insert(ScramSha256::new(password, binding()));
                    frontend::sasl_initial_response(SCRAM_SHA_256, begun.message(), &mut reply)
                }
                (auth::SASL_CONTINUE, Some(begun)) => {
                    begun.update(data).and_then(|()| frontend::sasl_response(begun.message(), &mut reply))
                }
                (auth::SASL_FINAL, Some(begun)) => begun.finish(data).map(|()| scram = None),
                _ => return Err(failed("the server asks for a way of signing in that is not supported")),
            };
            written.map_err(failed)?;
            self.socket.write_all(&reply).await.map_err(failed)?;
            self.socket.flush().await.map_err(failed)?;
        }
    }

    /// Gives the values of its last row, in which NULL is empty. After an error the connection must be dropped.
    pub async fn command(&mut self, command: &str) -> Result<Vec<String>> {
        framing::write_query(&mut self.socket, command).await.map_err(failed)?;
        self.answer().await
    }

    async fn answer(&mut self) -> Result<Vec<String>> {
        let mut row = Vec::new();
        loop {
            match self.receive().await? {
                end if end.is_ready_for_query() || end.is_copy_both_response() => return Ok(row),
                BackendMessage { tag: b'D', payload } => {
                    row = values(payload).ok_or_else(|| failed("a row is cut short"))?;
                }
                _ => {}
            }
        }
    }

    /// Has the server send the transactions that commit from `start` on.
    pub async fn start(&mut self, slot: &str, publication: &str, start: Lsn) -> Result<()> {
        let names = quote_identifier(publication).replace('\'', "''");
        let options = format!("proto_version '1', publication_names '{names}'");
        self.command(&format!("START_REPLICATION SLOT {slot} LOGICAL {start} ({options}, messages 'true')")).await?;
        Ok(())
    }

    /// Nothing is lost if this is cancelled.
    pub async fn next(&mut self) -> Result<ReplicationCopyData> {
        loop {
            match self.receive().await? {
                BackendMessage { tag: b'd', payload } => return protocol::parse_copy_data(payload).map_err(failed),
                BackendMessage { tag: b'c' | b'C', .. } => return Err(ended()),
                _ => {}
            }
        }
    }

    /// Lets the slot move up to `position`, and shows the server that we are alive.
    pub async fn confirm(&mut self, position: Lsn) -> Result<()> {
        let now =
            protocol::unix_to_pg_timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64);
        let status = protocol::encode_standby_status_update(position, now, true);
        framing::write_copy_data(&mut self.socket, &status).await.map_err(failed)
    }

    async fn receive(&mut self) -> Result<BackendMessage> {
        let message = self.reader.read(&mut self.socket).await.map_err(failed)?;
        if !message.is_error() {
            return Ok(message);
        }
        let ErrorFields { code, message, detail, hint, .. } = ErrorFields::parse(&message.payload);
        Err(server_error(&code.unwrap_or_default(), &message.unwrap_or_default(), detail.as_deref(), hint.as_deref()))
    }
}

fn values(mut row: Bytes) -> Option<Vec<String>> {
    let count = row.try_get_u16().ok()?;
    let value = |_| {
        let length = usize::try_from(row.try_get_i32().ok()?).unwrap_or(0);
        (length <= row.len()).then(|| String::from_utf8_lossy(&row.split_to(length)).into_owned())
    };
    (0..count).map(value).collect()
}

fn failed(why: impl std::fmt::Display) -> Error {
    Error::new(CONNECTION_FAILURE, format!("PostgreSQL's replication: {why}"))
}

pub fn ended() -> Error {
    Error::new(CONNECTION_FAILURE, "PostgreSQL has ended the replication")
}
