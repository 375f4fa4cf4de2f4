//! The schemas that hold sessions' temporary tables.
//!
//! A schema's name says which process made it. That one drops it once its session has ended. If the process itself has
//! gone, the first member does.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use repr::RelationId;
use sql::{Altered, Body, Catalog, Error, QualifiedName, Result, TEMPORARY};

use crate::Frontend;

const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A node that is back within so many reviews finds its sessions' tables still there.
const REVIEWS_OF_GRACE: u32 = 20;

/// The names of the schemas that this node's sessions use.
#[derive(Clone, Default)]
pub struct InUse(Arc<Mutex<BTreeSet<String>>>);

/// One session's. It is dropped from the catalog soon after this is.
pub struct TemporarySchema {
    pub id_and_name: (RelationId, Arc<str>),
    _claim: NameClaim,
}

struct NameClaim {
    name: String,
    in_use: InUse,
}

impl Drop for NameClaim {
    fn drop(&mut self) {
        self.in_use.0.lock().remove(&self.name);
    }
}

fn prefix(incarnation: u64) -> String {
    format!("{TEMPORARY}_{incarnation:x}_")
}

impl Frontend {
    /// It is committed at once, whatever becomes of the transaction that needs it.
    pub async fn temporary_schema(&self) -> Result<TemporarySchema> {
        let name = format!("{}{:x}", prefix(self.node.incarnation()), rand::random::<u64>());
        let claim = NameClaim { name, in_use: self.temporary_schemas.clone() };
        claim.in_use.0.lock().insert(claim.name.clone());
        let create = |catalog: &Catalog| {
            let (catalog, id) = catalog.with_object(QualifiedName::new("", &claim.name), Vec::new(), Body::Schema)?;
            Ok(Altered::creating(catalog, id))
        };
        let id = self.node.alter(create).await?.created.ok_or_else(|| Error::internal(&claim.name))?;
        Ok(TemporarySchema { id_and_name: (id, claim.name.as_str().into()), _claim: claim })
    }
}

pub async fn drop_abandoned(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    let mut absences = BTreeMap::new();
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        let earlier = std::mem::take(&mut absences);
        let mut abandoned = BTreeSet::new();
        let is_a_sessions = |name: &str| sql::is_temporary(name) && !name.starts_with(sql::OUTBOX_PREFIX);
        for (id, name) in node.known_catalog().schemas().filter(|(_, name)| is_a_sessions(name)) {
            let members = node.member_incarnations();
            let is_abandoned = match members.iter().find(|member| name.starts_with(&prefix(**member))) {
                Some(maker) => *maker == node.incarnation() && !frontend.temporary_schemas.0.lock().contains(name),
                None if members.first() == Some(&node.incarnation()) => {
                    *absences.entry(id).or_insert(earlier.get(&id).unwrap_or(&0) + 1) > REVIEWS_OF_GRACE
                }
                None => false,
            };
            abandoned.extend(is_abandoned.then_some(id));
        }
        if !abandoned.is_empty()
            && let Err(error) = node.alter(|catalog: &Catalog| catalog.drop_ids(abandoned.clone(), true)).await
        {
            tracing::debug!(%error, "temporary tables are left for the next review");
        }
    }
}
