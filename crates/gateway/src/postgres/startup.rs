//! From a new socket to a connection that is ready for statements.
//!
//! A node with credentials reads no password, and tells nothing, except over TLS.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use node::Mark;
use pgwire::messages::startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey};
use session::access::{Caller, Client, Purpose};
use sql::{Error, Result, SqlState};

use super::Port;
use super::connection::Connection;
use super::settings::{Settings, check_database, on_or_off};
use super::wire::{Fields, Greeting, Request, Wire, violation};
use crate::listener::{GREETING_TIME, Socket};

const MESSAGE_LIMIT_BYTES: usize = 512 << 20;
/// About what a connection keeps that nothing else counts: its buffers, and a few short statements.
const CONNECTION_BYTES: usize = 128 << 10;
/// So many are let in however full the node is, so that somebody can delete or drop.
const ASSURED_CONNECTIONS: usize = 32;
const MECHANISM: &str = "SCRAM-SHA-256";
const ADMIN_SHUTDOWN: SqlState = SqlState::new(b"57P01");
const INVALID_AUTHORIZATION: SqlState = SqlState::new(b"28000");
const TOO_MANY_CONNECTIONS: SqlState = SqlState::new(b"53300");

type Parameters = BTreeMap<String, String>;

pub async fn serve(port: Arc<Port>, socket: Socket) {
    let Ok(Some((mut wire, caller, parameters))) = tokio::time::timeout(GREETING_TIME, admit(&port, socket)).await
    else {
        return;
    };
    wire.guest().recognise(&caller);
    let Ok(_place) = port.places.try_acquire() else {
        let message = format!("too many connections: this node allows {}", port.max_connections);
        return refuse(wire, Error::new(TOO_MANY_CONNECTIONS, message)).await;
    };
    let open_connections = port.max_connections - port.places.available_permits();
    if open_connections > ASSURED_CONNECTIONS && !port.frontend.node.memory().claim(CONNECTION_BYTES, Mark::Deletes) {
        let message = "too many connections: this node has no memory for another";
        return refuse(wire, Error::new(TOO_MANY_CONNECTIONS, message)).await;
    }
    let settings = match initial_settings(&parameters) {
        Ok(settings) => settings,
        Err(error) => return refuse(wire, error).await,
    };
    wire.set_limit(MESSAGE_LIMIT_BYTES.min(port.lanes.lane_bytes), Some(port.lanes.of_user(&caller.name)));
    wire.put(Authentication::Ok);
    for (name, value) in settings.reported() {
        wire.put(ParameterStatus::new(name.into(), value.into()));
    }
    session::upgrade::wait_for_review(&port.frontend.node).await;
    session::upgrade::settle_new_cluster(&port.frontend.node).await;
    let mut connection = Connection::new(port.frontend.clone(), caller, wire, settings);
    connection.wire.put(BackendKeyData::new(connection.entry.pid, SecretKey::I32(connection.entry.secret)));
    if let Err(mut error) = connection.run().await {
        if connection.wire.guest().is_terminated() {
            error = Error::new(ADMIN_SHUTDOWN, "terminating connection due to administrator command");
        }
        tokio::time::timeout(GREETING_TIME, refuse(connection.wire, error)).await.ok();
    }
}

/// `None` if the client was refused, or came only to cancel a statement.
async fn admit(port: &Port, socket: Socket) -> Option<(Wire, Caller, Parameters)> {
    let (mut wire, mut encrypted) = (Wire::new(socket), false);
    let error = loop {
        match (wire.greeting().await, &port.tls) {
            (Ok(Greeting::Tls), Some(tls)) if !encrypted => {
                wire.put_byte(b'S');
                wire.flush().await.ok()?;
                (wire, encrypted) = (Wire::new(wire.into_socket().ok()?.encrypt(tls).await.ok()?), true);
            }
            (Ok(Greeting::Tls | Greeting::Gss), _) => wire.put_byte(b'N'),
            (Ok(Greeting::Cancel { id, secret }), _) => {
                port.frontend.activity.cancel(id, secret).await;
                // Without the end of its TLS session, libpq would say that the request had failed.
                wire.close().await;
                return None;
            }
            (Ok(Greeting::Startup { .. }), Some(_)) if !encrypted => {
                break Error::new(INVALID_AUTHORIZATION, "this node accepts only encrypted connections")
                    .with_hint("Connect with sslmode=verify-full, and the cluster's ca.pem as sslrootcert.");
            }
            (Ok(Greeting::Startup { minor_version, parameters }), _) => {
                let extensions: Vec<_> = parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
                if minor_version > 0 || !extensions.is_empty() {
                    wire.put(NegotiateProtocolVersion::new(3 << 16, extensions));
                }
                match authenticate(port, &mut wire, parameters.get("user").map_or("", String::as_str)).await {
                    Ok(caller) => return Some((wire, caller, parameters)),
                    Err(error) => break error,
                }
            }
            (Err(error), _) => break error,
        }
    };
    refuse(wire, error).await;
    None
}

async fn authenticate(port: &Port, wire: &mut Wire, name: &str) -> Result<Caller> {
    let access = &port.frontend.access;
    if let Some(administrator) = access.without_password(name, Purpose::Data).await? {
        return Ok(administrator);
    }
    wire.put(Authentication::SASL(vec![MECHANISM.into()]));
    let mut first = Fields(password_message(wire).await?);
    let (mechanism, first) = (first.text()?, first.value()?.unwrap_or_default());
    if mechanism != MECHANISM {
        return Err(violation(format!("the only way to give a password is {MECHANISM}")));
    }
    let (verifier, guest) = (access.verifier(name, Purpose::Data).await?, wire.guest());
    let caller = Caller::new(name, &verifier);
    let challenge = verifier.challenge(&first).ok_or_else(|| access.refuse(guest.as_ref(), name))?;
    wire.put(Authentication::SASLContinue(challenge.message.clone().into()));
    let proof = password_message(wire).await?;
    let check = async { challenge.check(&proof) };
    let signature = access.check_password(guest.as_ref(), name, check).await?;
    wire.put(Authentication::SASLFinal(signature.into()));
    Ok(caller)
}

async fn password_message(wire: &mut Wire) -> Result<Bytes> {
    match wire.frame().await?.decode()? {
        Request::Password(bytes) => Ok(bytes),
        _ => Err(violation("a password was expected")),
    }
}

/// Fails unless all that the connection asks for will hold.
fn initial_settings(parameters: &Parameters) -> Result<Settings> {
    let options = parameters.get("options").map_or(Ok(Vec::new()), |options| settings_in(options))?;
    let mut settings = Settings::default();
    for (name, value) in options.iter().map(|(name, value)| (name, value)).chain(parameters) {
        match &*name.replace('-', "_").to_lowercase() {
            "user" | "options" if parameters.get(name) == Some(value) => {}
            // The client has been told that these extensions are not known.
            name if name.starts_with("_pq_.") => {}
            "database" if value.is_empty() => {}
            "database" => check_database(value)?,
            "role" if value == "none" => {}
            "role" | "session_authorization" if parameters.get("user") == Some(value) => {}
            "role" | "session_authorization" => {
                return Err(Error::unsupported("taking another user's role").with_hint("Sign in as that user."));
            }
            "replication" | "transaction_read_only" if on_or_off(value) == Some("off") => {}
            "replication" => return Err(Error::unsupported("a replication connection").with_hint("Use SUBSCRIBE.")),
            // There is no transaction yet, so these can only mean those to come.
            name @ ("transaction_read_only" | "transaction_isolation") => {
                settings.set(&format!("default_{name}"), Some(value))?;
            }
            name => settings.set(name, Some(value)).map_err(|error| {
                error.with_detail(
                    "The connection asked for it. Look in its options, and in variables such as PGOPTIONS.",
                )
            })?,
        }
    }
    Ok(settings.with_these_as_defaults())
}

/// The names and values in `options`, each written as `-c name=value` or `--name=value`.
fn settings_in(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = split_options(options).into_iter().filter(|word| !word.is_empty());
    let mut settings = Vec::new();
    while let Some(mut word) = words.next() {
        if word == "-c" {
            word.extend(words.next());
        }
        let setting = word.strip_prefix("-c").or(word.strip_prefix("--")).and_then(|setting| setting.split_once('='));
        let (name, value) = setting.ok_or_else(|| {
            Error::unsupported(format!("the connection option \"{word}\"")).with_hint("Write each as -c name=value.")
        })?;
        settings.push((name.to_owned(), value.to_owned()));
    }
    Ok(settings)
}

/// Splits at spaces, except those after a backslash, as in `-c default_transaction_isolation=repeatable\ read`.
fn split_options(options: &str) -> Vec<String> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words
}

async fn refuse(mut wire: Wire, error: Error) {
    wire.put_error("FATAL", &error);
    wire.flush().await.ok();
}
