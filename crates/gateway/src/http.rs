//! The HTTP port: the console, `/status` and `/metrics` to watch with, `/sql`, and two checks for whatever runs the node.
//!
//! The checks tell nothing about the data, and need no password. All else needs a user, with the rights that the same
//! request would need on any port. A page from another site can make a browser do none of it: what has an effect must
//! be marked as JSON, and a node that only loopback protects answers only to its own names.

mod console;
mod metrics;
mod server;

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::StreamExt;
use futures::stream;
use serde_json::json;
pub use server::Server;
use session::Frontend;
use session::access::{Caller, NOT_AUTHENTICATED, Purpose};
use sql::{Error, Result, Rights, SqlState};

use crate::listener::Guest;
use crate::postgres::{self, Reply};

const BODY_LIMIT_BYTES: usize = 256 << 10;
const REPLIES_A_WRITE: usize = 256;

#[derive(serde::Deserialize)]
struct Drain {
    node: String,
    #[serde(default)]
    force: bool,
}

#[derive(serde::Deserialize)]
struct Statements {
    sql: String,
}

/// All but the two checks, which the [`Server`] answers itself.
pub fn routes(frontend: Arc<Frontend>, local_host: Option<String>) -> Router {
    let admitting = |purpose| middleware::from_fn_with_state((frontend.clone(), purpose), admit);
    let acting = Router::new().route("/sql", post(run_sql)).route("/drain", post(drain)).route("/init", post(init));
    let watching = console::routes().route("/status", get(status)).route("/metrics", get(metrics));
    (acting.route_layer(admitting(Purpose::Data)))
        .merge(watching.route_layer(admitting(Purpose::Watching)))
        .route_layer(middleware::from_fn_with_state(local_host, check_host))
        .layer(DefaultBodyLimit::max(BODY_LIMIT_BYTES))
        .with_state(frontend)
}

async fn admit(
    State((frontend, purpose)): State<(Arc<Frontend>, Purpose)>,
    Extension(guest): Extension<Arc<Guest>>,
    mut request: Request,
    next: Next,
) -> Response {
    let authorization = request.headers().get(header::AUTHORIZATION).map(|value| value.as_bytes());
    match frontend.access.admit(guest.as_ref(), authorization, purpose).await {
        Ok(caller) => {
            request.extensions_mut().insert(caller);
            next.run(request).await
        }
        Err(error) => refusal(error),
    }
}

/// Any site can point its own name at 127.0.0.1, and a browser would then take this node for part of that site.
async fn check_host(State(local_host): State<Option<String>>, request: Request, next: Next) -> Response {
    let asked = request.headers().get(header::HOST).map(|host| Authority::try_from(host.as_bytes()));
    let is_own = |local: &str, host: &str| {
        [local, "localhost"].iter().any(|own| host.eq_ignore_ascii_case(own))
            || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    match local_host.zip(asked) {
        Some((local, asked)) if !asked.as_ref().is_ok_and(|asked| is_own(&local, asked.host())) => {
            let advice = "a node without credentials answers only to its own address, or to localhost\n";
            (StatusCode::MISDIRECTED_REQUEST, advice).into_response()
        }
        _ => next.run(request).await,
    }
}

fn refusal(error: Error) -> Response {
    if error.sqlstate == NOT_AUTHENTICATED {
        let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Deltrie\", charset=\"UTF-8\"")];
        return (StatusCode::UNAUTHORIZED, challenge, error.message).into_response();
    }
    (status_code(&error), error.message).into_response()
}

fn status_code(error: &Error) -> StatusCode {
    match error.sqlstate {
        SqlState::INSUFFICIENT_PRIVILEGE => StatusCode::FORBIDDEN,
        node::UNAVAILABLE | SqlState::OUTCOME_UNKNOWN => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    }
}

/// Answers with a line of JSON for each [`Reply`], and one for an error. An error that comes first also sets the status.
async fn run_sql(
    State(frontend): State<Arc<Frontend>>,
    Extension(caller): Extension<Caller>,
    Extension(guest): Extension<Arc<Guest>>,
    Json(Statements { sql }): Json<Statements>,
) -> Response {
    let mut replies = postgres::ask(frontend, caller, guest, sql).boxed().fuse();
    let first = replies.next().await;
    let code = first.as_ref().and_then(|first| first.as_ref().err()).map_or(StatusCode::OK, status_code);
    let lines = stream::iter(first).chain(replies).map(line).ready_chunks(REPLIES_A_WRITE);
    let body = Body::from_stream(lines.map(|lines| Ok::<_, Infallible>(lines.concat())));
    (code, [(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response()
}

fn line(reply: Result<Reply>) -> String {
    let failure = |Error { sqlstate, message, detail, hint, .. }| {
        let error = json!({ "sqlstate": sqlstate.as_str(), "message": message, "detail": detail, "hint": hint });
        json!({ "error": error })
    };
    format!("{}\n", reply.map_or_else(failure, |reply| json!(reply)))
}

async fn drain(
    State(frontend): State<Arc<Frontend>>,
    Extension(caller): Extension<Caller>,
    Json(Drain { node, force }): Json<Drain>,
) -> Response {
    let decided = async {
        frontend.access.require(&caller, Rights::Administer)?;
        let address = node.parse().map_err(|why| Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{why}")))?;
        frontend
            .node
            .drain(address, force)
            .await
            .inspect(|()| tracing::info!(by = &*caller.name, node, "draining a node"))
    };
    let answer = |()| Json(json!({ "draining": node, "generation": frontend.node.outline().generation }));
    decided.await.map(answer).map_or_else(refusal, IntoResponse::into_response)
}

async fn init(
    State(frontend): State<Arc<Frontend>>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<node::Init>,
) -> Response {
    if let Err(error) = frontend.access.require(&caller, Rights::Administer) {
        return refusal(error);
    }
    let stage = frontend.node.init(request).await;
    let status = frontend.node.outline();
    Json(json!({ "stage": stage, "ready": status.ready, "waiting": status.waiting })).into_response()
}

async fn status(State(frontend): State<Arc<Frontend>>) -> impl IntoResponse {
    #[derive(serde::Serialize)]
    struct Answer {
        #[serde(flatten)]
        status: node::Status,
        troubles: Vec<String>,
    }
    let status = frontend.node.status().await;
    Json(Answer { troubles: frontend.monitor.troubles(&status), status })
}

async fn metrics(State(frontend): State<Arc<Frontend>>) -> impl IntoResponse {
    let content_type = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    (content_type, metrics::render(&frontend).await)
}
