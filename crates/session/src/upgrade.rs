//! Finishes an upgrade: raises the cluster's version once every node has a newer one, and rebuilds the views that this touches.
//! A view that [lacks its barriers](Catalog::lacking_barriers) is rebuilt in the same way.
//!
//! The first member does it. All that it has done is in the catalog, so another can take over at any point, and two at once
//! do no harm. A view is rebuilt as `ALTER` would: unseen, while its former version is still read and kept up to date.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use exchange::{Call, Survey};
use futures::TryStreamExt;
use node::Node;
use repr::{Version, Versions};
use sql::{Catalog, Relation, Result, Scan, Source};

use crate::Frontend;

const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A view that can't be rebuilt, as for lack of memory, is given one part in this many of the time.
const REST_A_TRY: u32 = 10;

static NEWEST_VERSION: Survey<Version> = Survey {
    direct: Call::new("upgrade.version"),
    relayed: Call::new("upgrade.versions"),
    timeout: Duration::from_secs(2),
};

pub async fn finish(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    node.network().relay(&NEWEST_VERSION);
    node.network().serve(NEWEST_VERSION.direct, |_, ()| async { Versions::of_this_build().newest });
    let mut next_tries = BTreeMap::new();
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        if node.member_incarnations().first() != Some(&node.incarnation()) {
            continue;
        }
        if let Err(error) = raise_version(node).await {
            tracing::warn!(%error, "the cluster's version is not raised yet");
        }
        for table in node.known_catalog().tables_with_doubtful_defaults() {
            if let Err(error) = check_defaults(node, table).await {
                tracing::warn!(table = table.name, %error, "a table's defaults are not checked yet");
            }
        }
        let catalog = node.known_catalog();
        let pinned = catalog.pinned().filter(|relation| !relation.is_table());
        let due = BTreeMap::from_iter(pinned.chain(catalog.lacking_barriers()).map(|view| (view.id, view)));
        for view in due.into_values() {
            let began = Instant::now();
            if next_tries.get(&view.id).is_some_and(|next| began < *next) {
                continue;
            }
            if let Err(error) = rebuild(&frontend, view.clone()).await {
                tracing::warn!(view = view.name, %error, "a view still follows an earlier version, or lacks its barriers");
                next_tries.insert(view.id, Instant::now() + REST_A_TRY * began.elapsed().max(REVIEW_PERIOD));
            }
        }
    }
}

/// A cluster is founded at the oldest version. This keeps its first clients from seeing that, by not waiting for the next review.
pub async fn settle_new_cluster(node: &Node) {
    if node.known_catalog().is_unused() {
        _ = Box::pin(raise_version(node)).await;
    }
}

/// A node that is away may still have an old build, so it must first return or be drained.
async fn raise_version(node: &Node) -> Result<()> {
    let newest = Versions::of_this_build().newest;
    // To ask for the catalog raises the version to the oldest that all nodes must have.
    if node.known_catalog().version() == newest || !node.is_ready() || node.catalog().await?.version() == newest {
        return Ok(());
    }
    let members = node.peers();
    if !node.evicted().is_empty() {
        return Ok(());
    }
    // A missing answer is the least.
    let common = node.network().survey(&NEWEST_VERSION, &members).await.into_iter().min().flatten();
    if let Some(version) = common.filter(|common| *common > node.known_catalog().version())
        && node.peers() == members
        && node.alter(|catalog| Ok(catalog.raise_version(version))).await?.catalog.is_some()
    {
        tracing::info!(%version, "raised the cluster's version");
    }
    Ok(())
}

/// Others go on writing. No row can get an earlier default meanwhile, and no retraction can leave a doubtful one out.
async fn check_defaults(node: &Node, table: &Arc<Relation>) -> Result<()> {
    let mut kept = table.doubtful_defaults();
    let mut rows = node.read(None).await?.scan(Arc::new(Scan::everything(table)?));
    while !kept.is_empty()
        && let Some(signed) = rows.try_next().await?
    {
        table.keep_columns_at_default(&mut kept, &signed);
    }
    node.alter(|catalog| catalog.settle_defaults(table, &kept)).await.map(drop)
}

/// For a new connection. Waits for the review that checks the defaults of a small table, so that its retractions need no second try.
pub async fn wait_for_review(node: &Node) {
    let is_due = || {
        let catalog = node.known_catalog();
        catalog.version() < Version::OLDEST || catalog.tables_with_doubtful_defaults().next().is_some()
    };
    let began = Instant::now();
    while node.is_ready() && began.elapsed() < 2 * REVIEW_PERIOD && is_due() {
        tokio::time::sleep(REVIEW_PERIOD / 20).await;
    }
}

async fn rebuild(frontend: &Arc<Frontend>, view: Arc<Relation>) -> Result<()> {
    let runtime = frontend.sql_runtime.clone();
    let frontend = frontend.clone();
    let rebuilding = runtime.spawn(async move {
        let unpin = |catalog: &Catalog| catalog.unpin(view.id);
        if let Some(rewrite) = frontend.prepare_rebuild(&unpin).await? {
            frontend.switch(rewrite, &unpin).await?;
            tracing::info!(view = view.name, "rebuilt a view for the cluster's new version, or with barriers");
        }
        Ok(())
    });
    rebuilding.await.map_err(sql::Error::internal)?
}
