//! Seals the secrets that a cluster kept before it had its credentials, or under its former ones.
//!
//! The first member does it, in one change of the catalog. That change also has the consensus log erase what came before it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sql::{Altered, Catalog};

use crate::Frontend;

const REVIEW_PERIOD: Duration = Duration::from_secs(1);

pub async fn seal_exposed(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        let is_first = node.member_incarnations().first() == Some(&node.incarnation());
        if !is_first || matches!(node.known_catalog().resealed(), Ok(None)) {
            continue;
        }
        let seal = |catalog: &Catalog| Ok(Altered { catalog: catalog.resealed()?, created: None, notices: Vec::new() });
        match node.alter(seal).await {
            Ok(_) => tracing::info!("sealed the secrets of sources and sinks under this cluster's credentials"),
            Err(error) => tracing::warn!(%error, "the secrets of sources and sinks are not sealed yet"),
        }
    }
}
