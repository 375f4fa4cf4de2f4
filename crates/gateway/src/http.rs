//! The HTTP port: `/status` for people and tools, `/metrics` for Prometheus, and two checks for whatever runs the node.
//!
//! The checks tell nothing about the data, and need no password. All else needs the right to read, and `/drain` the
//! right to administer.

mod metrics;

use std::io;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::StreamExt;
use futures::stream::BoxStream;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use sql::{Error, Rights, SqlState};

use crate::Gateway;
use crate::access::{Caller, NOT_AUTHENTICATED};
use crate::listener::{GREETING_TIME, Socket};

const HEAD_LIMIT_BYTES: usize = 64 << 10;

#[derive(serde::Deserialize)]
struct Drain {
    node: String,
}

pub async fn serve(gateway: Arc<Gateway>, mut sockets: BoxStream<'static, Socket>) -> io::Result<()> {
    let router = Router::new()
        .route("/status", get(status))
        .route("/metrics", get(metrics))
        .route("/drain", post(drain))
        .layer(middleware::from_fn_with_state(gateway.clone(), admit_readers))
        .route("/health", get(async || "alive\n"))
        .route("/ready", get(ready))
        .with_state(gateway);
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(GREETING_TIME).max_buf_size(HEAD_LIMIT_BYTES);
    while let Some(socket) = sockets.next().await {
        tokio::spawn(http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone())));
    }
    Ok(())
}

async fn admit_readers(State(gateway): State<Arc<Gateway>>, mut request: Request, next: Next) -> Response {
    let authorization = request.headers().get(header::AUTHORIZATION).map(|value| value.as_bytes());
    match gateway.access.admit(authorization, Rights::Read).await {
        Ok(caller) => {
            request.extensions_mut().insert(caller);
            next.run(request).await
        }
        Err(error) => refusal(error),
    }
}

fn refusal(error: Error) -> Response {
    let code = match error.sqlstate {
        NOT_AUTHENTICATED => {
            let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Deltrie\", charset=\"UTF-8\"")];
            return (StatusCode::UNAUTHORIZED, challenge, error.message).into_response();
        }
        SqlState::INSUFFICIENT_PRIVILEGE => StatusCode::FORBIDDEN,
        node::UNAVAILABLE | SqlState::OUTCOME_UNKNOWN => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    };
    (code, error.message).into_response()
}

/// The body must be marked as JSON, which a page from another site can't make a browser do.
async fn drain(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    Json(Drain { node }): Json<Drain>,
) -> Response {
    let decided = async {
        gateway.access.require(&caller, Rights::Administer)?;
        let address = node.parse().map_err(|why| Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{why}")))?;
        gateway.node.drain(address).await
    };
    decided.await.map_or_else(refusal, |()| Json(serde_json::json!({ "draining": node })).into_response())
}

async fn status(State(gateway): State<Arc<Gateway>>) -> Json<node::Status> {
    Json(gateway.node.status().await)
}

async fn metrics(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    let content_type = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    (content_type, metrics::render(&gateway).await)
}

async fn ready(State(gateway): State<Arc<Gateway>>) -> (StatusCode, &'static str) {
    if gateway.node.is_ready() { (StatusCode::OK, "ready\n") } else { (StatusCode::SERVICE_UNAVAILABLE, "not ready\n") }
}
