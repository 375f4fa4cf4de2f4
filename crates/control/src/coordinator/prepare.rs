//! Has a node plan the catalog before it is let in, so that the members do not wait while it does.
//!
//! A process that is not a member is sent the catalog, and stays out until it has planned that or a recent one. The
//! exception is a cluster that could not serve without it, where there is nobody to keep waiting.

use std::time::Duration;

use super::{Action, Coordinator};
use crate::message::{CatalogAt, Message, Status, ToMember};
use crate::{Member, Preparation, Topology};

/// A catalog that keeps changing is never caught up with. Members plan each edit between two ticks, so those of the
/// last so many milliseconds take less than that to plan.
const MAX_CATALOG_AGE_MS: u64 = 2_000;
/// A member that has restarted keeps its shards if it is prepared this soon, as it is for a catalog of the usual size.
const MAX_PREPARATION_WAIT: Duration = Duration::from_millis(500);
/// A node that can't be done without gets this long to receive a large catalog. After that it is sent with the topology.
const MAX_TRANSFER_WAIT: Duration = Duration::from_secs(120);

impl Coordinator {
    pub(super) fn is_prepared(&self, node: &Status) -> bool {
        let CatalogAt { time, version, .. } = node.prepared;
        let is_recent = version > 0 && self.ledger.committed.0.saturating_sub(time.0) <= MAX_CATALOG_AGE_MS;
        version == self.ledger.catalog.version || is_recent || self.roster.is_member(&node.member)
    }

    /// The catalog for a node that needs it.
    pub(super) fn preparation_for(&self, node: &Status) -> Option<Action> {
        let topology = self.ledger.topology.as_ref()?;
        if self.is_prepared(node) || node.is_preparing {
            return None;
        }
        // A view that is about to be set aside may be what crashed this node as it planned.
        if !self.roster.views_to_set_aside().is_subset(&topology.set_aside) {
            return None;
        }
        let catalog = self.ledger.catalog.clone();
        let at = CatalogAt { generation: topology.generation, time: self.ledger.committed, version: catalog.version };
        let message = ToMember::Prepare(at, Preparation { catalog, set_aside: topology.set_aside.clone() });
        Some(Action::Send(node.member.address.clone(), Message::Member(message)))
    }

    /// Whether a generation of `members`, which has been `wanted_for` so long, should still wait for the catalog to be
    /// planned or to arrive. A member that lacks it can't enter, so it would seem silent, and be sent it a second time.
    pub(super) fn awaits_preparation(
        &self,
        now: Duration,
        topology: &Topology,
        members: &[Member],
        wanted_for: Duration,
    ) -> bool {
        if wanted_for < MAX_PREPARATION_WAIT && self.restarted(now, topology).any(|node| !self.is_prepared(node)) {
            return true;
        }
        let lacks_catalog = |node: &Status| self.preparation_for(node).is_some() && members.contains(&node.member);
        wanted_for < MAX_TRANSFER_WAIT && self.ledger.catalog.is_large() && self.roster.present(now).any(lacks_catalog)
    }

    /// The new processes at the addresses of `topology`'s members.
    pub(super) fn restarted<'a>(&'a self, now: Duration, topology: &'a Topology) -> impl Iterator<Item = &'a Status> {
        let is_new = |node: &&Status| !self.roster.is_member(&node.member);
        self.roster.present(now).filter(is_new).filter(|node| topology.node_at(&node.member.address).is_some())
    }
}
