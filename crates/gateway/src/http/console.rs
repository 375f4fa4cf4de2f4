//! The console: one page and its scripts, built into the program, and the facts that it draws.
//!
//! The browser is told to run nothing else, to fetch from nowhere else, and to let no other site frame the page.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::Deserialize;
use serde_json::json;
use session::Frontend;
use session::access::Caller;

const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("console/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("console/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("console/icon.svg")),
    ("/console/main.js", SCRIPT, include_str!("console/main.js")),
    ("/console/page.js", SCRIPT, include_str!("console/page.js")),
    ("/console/overview.js", SCRIPT, include_str!("console/overview.js")),
    ("/console/chart.js", SCRIPT, include_str!("console/chart.js")),
    ("/console/waits.js", SCRIPT, include_str!("console/waits.js")),
    ("/console/workers.js", SCRIPT, include_str!("console/workers.js")),
    ("/console/dataflow.js", SCRIPT, include_str!("console/dataflow.js")),
    ("/console/sql.js", SCRIPT, include_str!("console/sql.js")),
];

/// The times of the last sample and the last survey that the page has.
#[derive(Deserialize)]
struct Known {
    sample: Option<u64>,
    survey: Option<u64>,
}

pub fn routes() -> Router<Arc<Frontend>> {
    FILES.iter().fold(Router::new().route("/console/facts", get(facts)), |router, &(path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}

async fn facts(
    State(frontend): State<Arc<Frontend>>,
    Extension(caller): Extension<Caller>,
    Query(known): Query<Known>,
) -> impl IntoResponse {
    let facts = frontend.monitor.facts().await;
    let last_known = facts.samples.iter().rposition(|sample| Some(sample.time) == known.sample);
    let facts = json!({
        "user": &*caller.name,
        "version": env!("CARGO_PKG_VERSION"),
        "cluster": facts.cluster,
        "findings": facts.findings,
        "sources": facts.sources,
        "sinks": facts.sinks,
        "events": facts.events,
        "samples": facts.samples[last_known.map_or(0, |position| position + 1)..],
        "survey": Some(&facts.survey).filter(|survey| Some(survey.time) != known.survey),
    });
    ([(header::CACHE_CONTROL, "no-store")], Json(facts))
}
