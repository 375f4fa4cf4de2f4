//! The Arrow Flight port. Commands, tickets and metadata are JSON, or else they are Flight SQL.
//!
//! Every error's message starts with its status's name, since some clients raise one exception for several statuses.

mod backups;
mod dispatch;
mod flight_sql;
mod get;
mod inbox;
mod ipc;
mod numbers;
mod pings;
mod put;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use arrow_flight::flight_service_server::FlightServiceServer;
use arrow_flight::{Action, FlightData, FlightDescriptor, FlightInfo, PutResult, Ticket};
use axum::http;
use dispatch::{Dispatch, unimplemented_call};
use flight_sql::Call;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use inbox::{Inbox, Room};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use session::Frontend;
use session::access::{Caller, NOT_AUTHENTICATED, Purpose};
use sql::{Error, Need, Result, Rights, SqlState};
use tonic::body::Body;
use tonic::{Code, Request, Response, Status, Streaming};
use tower::ServiceExt;

use crate::listener::{Guest, Passage, Socket};

/// What a stream may send ahead of being read, which is also its most for each round trip.
const MIN_STREAM_WINDOW_BYTES: u64 = 64 << 10;
const MAX_STREAM_WINDOW_BYTES: u64 = 2 << 20;
/// Between those, this many windows would fill the node's memory.
const STREAM_WINDOWS_IN_MEMORY: u64 = 2048;
/// Larger than all its streams' windows, so that a slowed producer never holds up its neighbours on a connection.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
/// Enough for a handshake and a call's headers. The windows would let a stranger make the node hold gigabytes.
pub const STRANGER_BYTES: usize = 64 << 10;
const STREAMS_PER_CONNECTION: u32 = 4096;
/// For all large batches that are being received, or are waiting to be admitted.
const INBOX_BYTES: u64 = 256 << 20;
/// Clients drop a status whose header is over 8 KiB, and escaping can triple a message.
const MESSAGE_LIMIT_BYTES: usize = 2000;

type Answer<T> = std::result::Result<Response<T>, Status>;
type Answers<T> = BoxStream<'static, std::result::Result<T, Status>>;

struct Service {
    frontend: Arc<Frontend>,
    room: Room,
    /// For the parameters of users who may only read, who must not be able to hold up a write.
    readers_room: Room,
    /// Producers' numbers are gathered or restored by one call at a time, since nothing else bounds what that takes.
    numbers_turn: tokio::sync::Mutex<()>,
}

pub async fn serve(frontend: Arc<Frontend>, sockets: BoxStream<'static, Socket>) -> io::Result<()> {
    let memory = frontend.node.memory();
    let window_bytes = memory.limit_bytes() / STREAM_WINDOWS_IN_MEMORY;
    let window_bytes = window_bytes.clamp(MIN_STREAM_WINDOW_BYTES, MAX_STREAM_WINDOW_BYTES);
    let lane_bytes = INBOX_BYTES.min(memory.limit_bytes() / 16) as usize;
    let [room, readers_room] = [lane_bytes, lane_bytes.min(flight_sql::MAX_PARAMETER_BYTES)]
        .map(|lane_bytes| Room::new(lane_bytes, window_bytes as usize, memory.clone()));
    let server = FlightServiceServer::new(Dispatch::new(Service {
        frontend: frontend.clone(),
        room,
        readers_room,
        numbers_turn: Default::default(),
    }));
    let service = tower::service_fn(move |request| admit(frontend.clone(), server.clone(), request));
    tonic::transport::Server::builder()
        .initial_stream_window_size(window_bytes as u32)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        .max_frame_size(window_bytes as u32 / 2)
        .http2_keepalive_interval(Some(pings::PERIOD))
        .http2_keepalive_timeout(Some(pings::TIMEOUT))
        .serve_with_incoming(service, sockets.map(pings::watch).map(io::Result::Ok))
        .await
        .map_err(io::Error::other)
}

/// Comes before any of a call is read, so that a stranger can't make the node hold a message.
async fn admit(
    frontend: Arc<Frontend>,
    server: FlightServiceServer<Dispatch>,
    mut request: http::Request<Body>,
) -> std::result::Result<http::Response<Body>, Infallible> {
    let authorization = request.headers().get(http::header::AUTHORIZATION).map(|value| value.as_bytes());
    let guest = request.extensions().get::<Arc<Guest>>().expect("every socket has a guest");
    if request.uri().path() != inbox::PATH {
        guest.gate.note_other_call(request.uri().path().ends_with("/DoGet"));
    }
    let check = |(name, value): (&http::HeaderName, &http::HeaderValue)| {
        crate::postgres::check_header(name.as_str(), &String::from_utf8_lossy(value.as_bytes()))
    };
    let admitted = frontend.access.admit(guest.as_ref(), authorization, Purpose::Data).await;
    match admitted.and_then(|caller| request.headers().iter().try_for_each(check).map(|()| caller)) {
        Ok(caller) => {
            session::upgrade::settle_new_cluster(&frontend.node).await;
            request.extensions_mut().insert(caller);
            server.oneshot(inbox::divert(request)).await
        }
        Err(error) => Ok(status(error).into_http()),
    }
}

impl Service {
    /// The user that [`admit`] found, if it has what is needed.
    fn caller(&self, extensions: &tonic::Extensions, need: impl Into<Need>) -> std::result::Result<Caller, Status> {
        let caller = extensions.get::<Caller>().ok_or_else(|| status(Error::internal("a call was not admitted")))?;
        self.frontend.access.require(caller, need).map(|()| caller.clone()).map_err(status)
    }

    fn call(&self, extensions: &tonic::Extensions) -> std::result::Result<Call, Status> {
        Ok(Call::new(self.frontend.clone(), self.caller(extensions, Rights::None)?))
    }

    fn room_for(&self, caller: &Caller) -> Room {
        let may_write = self.frontend.access.require(caller, Need::AnyWrite).is_ok();
        let (room, need) =
            if may_write { (&self.room, Need::AnyWrite) } else { (&self.readers_room, Rights::None.into()) };
        let (frontend, caller) = (self.frontend.clone(), caller.clone());
        room.of_user(&caller.name).while_allowed(move || frontend.access.require(&caller, need.clone()))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Answer<Answers<PutResult>> {
        let call = self.call(request.extensions())?;
        let mut input = Inbox::of(request.extensions(), self.room_for(&call.caller));
        let guest = request.extensions().get::<Arc<Guest>>().expect("every socket has a guest").clone();
        let node = call.frontend.node.clone();
        let passage = Passage::new(&guest.gate, input.unread_bytes(), move |call| node.before_next_beat(call));
        answers(async_stream::try_stream! {
            let first = input.next().await?.unwrap_or_default();
            match first.flight_descriptor.as_ref().and_then(|descriptor| flight_sql::command(&descriptor.cmd)) {
                Some(command) => match call.clone().put(command, first, input).await {
                    Ok(result) => yield result,
                    Err(error) => Err(call.frontend.with_failing_row(&call.caller, error).await)?,
                },
                None => {
                    call.frontend.access.require(&call.caller, Need::AnyWrite)?;
                    for await acknowledgement in put::acknowledgements(call.frontend, call.caller, first, input, passage) {
                        yield acknowledgement?;
                    }
                }
            }
        })
    }

    async fn do_get(&self, request: Request<Ticket>) -> Answer<Answers<FlightData>> {
        let (call, ticket) = (self.call(request.extensions())?, &request.get_ref().ticket);
        let reader = (self.frontend.clone(), call.caller.clone());
        let answer = match flight_sql::command(ticket) {
            Some(command) => call.get(command).await,
            None => {
                let guest = request.extensions().get::<Arc<Guest>>().expect("every socket has a guest");
                get::answer(call.frontend, call.caller, guest.contact.clone(), ticket)
            }
        };
        answers(answer.map_err(status)?.or_else(move |error| {
            let (frontend, caller) = reader.clone();
            async move { Err(frontend.with_failing_row(&caller, error).await) }
        }))
    }

    async fn do_action(&self, request: Request<Action>) -> Answer<Answers<arrow_flight::Result>> {
        if let Some(command) = flight_sql::command(&request.get_ref().body) {
            let body = self.call(request.extensions())?.act(command).await.map_err(status)?;
            return answers(stream::iter(body.map(|body| Ok(arrow_flight::Result::new(body)))));
        }
        if request.get_ref().r#type == "backup" {
            let caller = self.caller(request.extensions(), Rights::Administer)?;
            backups::require_current_command(&request.get_ref().body).map_err(status)?;
            return answers(backups::back_up(self.frontend.clone(), caller, &request.get_ref().body).map_err(status)?);
        }
        if request.get_ref().r#type == "prove definitions" {
            let caller = self.caller(request.extensions(), Rights::Read)?;
            return answers(backups::prove_definitions(self.frontend.clone(), caller));
        }
        if request.get_ref().r#type == "restore users" {
            let caller = self.caller(request.extensions(), Rights::Administer)?;
            let body =
                backups::restore_users(&self.frontend, &caller, &request.get_ref().body).await.map_err(status)?;
            return answers(stream::iter([Ok(arrow_flight::Result::new(body.to_string()))]));
        }
        if request.get_ref().r#type == "revoke for restore" {
            let caller = self.caller(request.extensions(), Rights::Administer)?;
            let names = from_json("the action's body", &request.get_ref().body).map_err(status)?;
            self.frontend.revoke_for_restore(&caller, names).await.map_err(status)?;
            return answers(stream::empty());
        }
        if request.get_ref().r#type == "sequence epochs" {
            let caller = self.caller(request.extensions(), Rights::Read)?;
            let epochs = self.frontend.sequence_epochs(&caller).await.map_err(status)?;
            return answers(stream::iter([Ok(arrow_flight::Result::new(json!(epochs).to_string()))]));
        }
        if request.get_ref().r#type == "event times" {
            let caller = self.caller(request.extensions(), Rights::Read)?;
            let time = from_json("the action's body", &request.get_ref().body).map_err(status)?;
            let times = self.frontend.event_times_at(&caller, time).await.map_err(status)?;
            let body = (!times.is_empty()).then(|| json!(times).to_string());
            return answers(stream::iter(body.map(|body| Ok(arrow_flight::Result::new(body)))));
        }
        if request.get_ref().r#type == "restore event times" {
            let caller = self.caller(request.extensions(), Rights::Administer)?;
            let times = from_json("the action's body", &request.get_ref().body).map_err(status)?;
            self.frontend.restore_event_times(&caller, times).await.map_err(status)?;
            return answers(stream::empty());
        }
        if request.get_ref().r#type == "restore times" {
            let caller = self.caller(request.extensions(), Rights::Administer)?;
            let original = from_json("the action's body", &request.get_ref().body).map_err(status)?;
            self.frontend.restore_times(&caller, original).await.map_err(status)?;
            return answers(stream::empty());
        }
        if request.get_ref().r#type == "restore connectors" {
            let caller = self.caller(request.extensions(), Rights::Administer)?;
            let body =
                backups::restore_connectors(&self.frontend, &caller, &request.get_ref().body).await.map_err(status)?;
            return answers(stream::iter([Ok(arrow_flight::Result::new(body.to_string()))]));
        }
        if request.get_ref().r#type == "evicted" {
            let body = json!({ "evicted": self.frontend.node.evicted() });
            return answers(stream::iter([Ok(arrow_flight::Result::new(body.to_string()))]));
        }
        if request.get_ref().r#type == "dump producers" {
            self.caller(request.extensions(), Rights::Read)?;
            let _turn = self.numbers_turn.lock().await;
            backups::require_current_command(&request.get_ref().body).map_err(status)?;
            let numbers = numbers::dump(&self.frontend, &request.get_ref().body).await.map_err(status)?;
            return answers(stream::iter(numbers.map(|number| Ok(arrow_flight::Result::new(number.to_string())))));
        }
        let need = if request.get_ref().r#type == "producer" { Need::AnyWrite } else { Rights::Write.into() };
        let caller = self.caller(request.extensions(), need)?;
        let body = self.act(&caller, request.into_inner()).await.map_err(status)?;
        answers(stream::iter([Ok(arrow_flight::Result::new(body.to_string()))]))
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Answer<FlightInfo> {
        let Some(command) = flight_sql::command(&request.get_ref().cmd) else {
            return unimplemented_call("GetFlightInfo, but for Flight SQL,");
        };
        let info = self.call(request.extensions())?.info(command).await.map_err(status)?;
        Ok(Response::new(info.with_descriptor(request.into_inner())))
    }

    async fn act(&self, caller: &Caller, action: Action) -> Result<serde_json::Value> {
        #[derive(Deserialize)]
        struct Producer {
            producer: String,
        }
        let has_rows = action.r#type == "restore producers";
        if has_rows || action.r#type == "reserve producers" {
            let _turn = self.numbers_turn.lock().await;
            return numbers::restore(&self.frontend, caller, &action.body, has_rows).await;
        }
        if action.r#type == "retractions" {
            return numbers::retractions(&self.frontend, &action.body).await;
        }
        if action.r#type != "producer" {
            return Err(invalid(format!(
                "there is no action \"{}\"; there are \"producer\" and \"evicted\"",
                action.r#type
            )));
        }
        let Producer { producer } = from_json("the action's body", &action.body)?;
        let last =
            async { self.frontend.node.last_saved(&self.frontend.access.producer(caller, &producer).await?).await };
        let mut answer = match node::request(last).await? {
            Some((seq, time)) => json!({ "seq": seq, "time": time.0 }),
            None => json!({ "seq": 0 }),
        };
        if self.frontend.node.is_crowded() {
            answer["crowded"] = true.into();
        }
        Ok(answer)
    }
}

/// The end of a stream's metadata, which asks a client that knows other nodes to go to one.
fn crowding(node: &node::Node) -> &'static str {
    if node.is_crowded() { r#", "crowded": true"# } else { "" }
}

fn answers<T>(stream: impl Stream<Item = Result<T>> + Send + 'static) -> Answer<Answers<T>> {
    Ok(Response::new(stream.map_err(status).boxed()))
}

fn from_json<T: DeserializeOwned>(what: &str, bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| invalid(format!("{what} is not the JSON expected: {error}")))
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn status(error: Error) -> Status {
    let (code, name) = match error.sqlstate {
        node::UNAVAILABLE | SqlState::OUTCOME_UNKNOWN | SqlState::SERIALIZATION_FAILURE => {
            (Code::Unavailable, "UNAVAILABLE")
        }
        node::SUPERSEDED => (Code::Aborted, "ABORTED"),
        node::OUT_OF_SEQUENCE => (Code::FailedPrecondition, "FAILED_PRECONDITION"),
        node::NUMBER_USED => (Code::AlreadyExists, "ALREADY_EXISTS"),
        node::OUT_OF_RANGE => (Code::OutOfRange, "OUT_OF_RANGE"),
        NOT_AUTHENTICATED => (Code::Unauthenticated, "UNAUTHENTICATED"),
        SqlState::INSUFFICIENT_PRIVILEGE => (Code::PermissionDenied, "PERMISSION_DENIED"),
        SqlState::UNDEFINED_TABLE => (Code::NotFound, "NOT_FOUND"),
        SqlState::QUERY_CANCELED => (Code::DeadlineExceeded, "DEADLINE_EXCEEDED"),
        other if other.as_str().starts_with("53") => (Code::ResourceExhausted, "RESOURCE_EXHAUSTED"),
        other if other.as_str().starts_with("XX") => (Code::Internal, "INTERNAL"),
        _ => (Code::InvalidArgument, "INVALID_ARGUMENT"),
    };
    let mut message = format!("{name}: {}", error.message);
    for sentence in [error.detail, error.hint].into_iter().flatten() {
        message = format!("{}. {sentence}", message.trim_end_matches('.'));
    }
    message.truncate(message.floor_char_boundary(MESSAGE_LIMIT_BYTES.min(message.trim_end_matches('.').len())));
    Status::new(code, message)
}
