//! An operator's request to found a cluster, or to go on without the disks that most voters have lost.
//!
//! A request acts on what it finds when it arrives, and is then forgotten, so the operator repeats it until the cluster
//! is ready. Nodes that lose their disks later therefore never take that for a first start.

use std::{sync::Arc, time::Duration};

use exchange::{Address, Call};
use serde::{Deserialize, Serialize};

use crate::log::Shared;

/// Carries how many more times the request may be passed on.
pub(crate) const INIT: Call<(Init, u8), InitStage> = Call::new("consensus.init");
/// From any node to its first seed, from there to the founder, and on to the voters.
pub(crate) const MAX_HOPS: u8 = 3;
const HOP_TIMEOUT: Duration = Duration::from_secs(1);

/// What `deltrie init` asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Init {
    /// How many nodes with empty folders it takes to found a cluster.
    pub expect: usize,
    /// Whether a cluster that waits for lost disks goes on without the writes that only they had.
    pub accept_loss: bool,
}

/// What a request found. Where nodes differ, the greatest counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InitStage {
    /// With what the founder waits for, in words for an operator.
    Unfounded(String),
    Exists,
    /// The cluster exists, and waits because most of its voters have lost their logs.
    LacksDisks,
    /// The request has helped to found a new cluster.
    Founding,
}

impl Shared {
    /// Acts on the request, and passes it to the other nodes that must.
    pub(crate) async fn init(self: Arc<Self>, request: Init, hops: u8) -> InitStage {
        let own = self.act_on(request);
        let Some(hops_left) = hops.checked_sub(1) else { return own };
        let (mut targets, hops_left) = match self.known_voters() {
            Some(voters) => (voters, 0),
            None => (Vec::from_iter(self.heard.lock().founder()), hops_left),
        };
        targets.retain(|target| target != self.me());
        let message = (request, hops_left);
        let calls = targets.iter().map(|to| self.network.call(to, INIT, &message, HOP_TIMEOUT * hops.into()));
        let theirs = futures::future::join_all(calls).await.into_iter().flatten().max();
        match (own, theirs) {
            (own, None) => own,
            (InitStage::Unfounded(_), Some(theirs)) => theirs,
            (own, Some(theirs)) => own.max(theirs),
        }
    }

    fn act_on(&self, request: Init) -> InitStage {
        // Read first: a log that this node is given after the look at `heard` may be that of an old cluster.
        let voter = self.voter.lock().clone();
        let load = self.contents.lock().load;
        let since_other_build_called = self.network.since_other_build_called();
        let mut heard = self.heard.lock();
        if heard.knows_of_cluster() {
            if !heard.presence.lacks_disks() {
                return InitStage::Exists;
            }
            if request.accept_loss && heard.excused.replace(load) != Some(load) {
                tracing::warn!("going on without the lost disks, as `deltrie init --accept-loss` asks");
            }
            return InitStage::LacksDisks;
        }
        self.update_status(|status| status.founders = request.expect);
        if let Some(voter) = voter {
            drop(heard);
            voter.disk.mark_new(load);
            return InitStage::Founding;
        }
        self.asked_to_found.send_replace(request.expect);
        let wait =
            heard.founders(&self.config.me, Some(request.expect), since_other_build_called).and_then(Result::err);
        InitStage::Unfounded(wait.map_or_else(|| "the founder's disk".into(), |wait| wait.to_string()))
    }

    fn known_voters(&self) -> Option<Vec<Address>> {
        let logged = self.contents.lock().seating();
        let heard = self.heard.lock();
        let invited = heard.invitation().map(|(_, seating)| seating);
        let latest = logged.iter().chain(&heard.confirmed).chain(invited).max_by_key(|seating| &seating.at)?;
        Some(latest.seats.voters().cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<(Init, u8)>("request").of::<InitStage>("stage").assert_unchanged("init");
    }
}
