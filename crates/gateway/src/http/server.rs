//! Serves the HTTP port's connections from the moment that it is bound.
//!
//! The two checks are answered even while the node reads its folder, so that nothing restarts it for a slow start. Other
//! requests wait until it has.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use node::Node;
use tokio::sync::SetOnce;
use tokio_rustls::TlsAcceptor;
use tower::{Layer, ServiceExt};

use crate::listener::{GREETING_TIME, Listener, Socket};

const HEAD_LIMIT_BYTES: usize = 64 << 10;

/// The node, and all the other routes.
type Started = Arc<SetOnce<(Node, Router)>>;

pub struct Server {
    started: Started,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub fn new(tls: Option<TlsAcceptor>) -> Self {
        Self { started: Started::default(), tls }
    }

    pub fn set_started(&self, node: Node, routes: Router) {
        assert!(self.started.set((node, routes)).is_ok(), "a node starts once");
    }

    /// Connections that it has accepted go on after this is dropped.
    pub async fn accept(&self, listener: &mut Listener) -> Infallible {
        let checks = Router::new()
            .route("/health", get(async || "alive\n"))
            .route("/ready", get(ready))
            .route("/whole", get(whole));
        let router = checks.fallback(once_started).with_state(self.started.clone());
        loop {
            tokio::spawn(answer(listener.accept().await, self.tls.clone(), router.clone()));
        }
    }
}

async fn answer(socket: Socket, tls: Option<TlsAcceptor>, router: Router) {
    let Some(socket) = socket.shake_hands(tls).await else { return };
    let service = TowerToHyperService::new(Extension(socket.guest.clone()).layer(router));
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(GREETING_TIME).max_buf_size(HEAD_LIMIT_BYTES);
    _ = http.serve_connection(TokioIo::new(socket), service).await;
}

async fn ready(State(started): State<Started>) -> (StatusCode, &'static str) {
    if started.get().is_some_and(|(node, _)| node.is_ready()) {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

async fn whole(State(started): State<Started>) -> (StatusCode, &'static str) {
    // In this order, so that the copies are those of the generation that is ready.
    if started.get().is_some_and(|(node, _)| node.is_ready() && node.has_healed()) {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready, or shards are short of copies\n")
    }
}

async fn once_started(State(started): State<Started>, request: Request) -> impl IntoResponse {
    let (_, routes) = started.wait().await;
    routes.clone().oneshot(request).await
}
