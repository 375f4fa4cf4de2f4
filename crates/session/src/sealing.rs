//! Seals the secrets that a cluster kept before it had its credentials, or under its former ones, and makes verifiers of the
//! salted passwords of earlier releases.
//!
//! The first member does it, in one change of the catalog. That change also has the consensus log erase what came before it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sql::{Altered, Catalog, Result, User};

use crate::Frontend;
use crate::access::Verifier;

const REVIEW_PERIOD: Duration = Duration::from_secs(1);

pub async fn seal_exposed(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        let is_first = node.member_incarnations().first() == Some(&node.incarnation());
        if !is_first || matches!(covered(&node.known_catalog()), Ok(None)) {
            continue;
        }
        let seal = |catalog: &Catalog| Ok(Altered { catalog: covered(catalog)?, created: None, notices: Vec::new() });
        match node.alter(seal).await {
            Ok(_) => tracing::info!("sealed the secrets and passwords that were exposed"),
            Err(error) => tracing::warn!(%error, "some secrets or passwords are not sealed yet"),
        }
    }
}

/// `None` if nothing is exposed.
fn covered(catalog: &Catalog) -> Result<Option<Catalog>> {
    let mut covered = catalog.resealed()?;
    for user in catalog.users().filter(|user| user.has_salted_password()) {
        let verifier = Verifier::parse(&user.verifier).unwrap_or_else(Verifier::of_no_password).to_string();
        covered = Some(covered.as_ref().unwrap_or(catalog).with_user(User { verifier, ..user.clone() }));
    }
    Ok(covered)
}
