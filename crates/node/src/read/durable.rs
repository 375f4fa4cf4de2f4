//! Sinks' holds, which outlast their reader, its node and a restart of the whole cluster.
//!
//! A sink's *position* is a time that its destination is known to have. It rides in the ledger among the holds. Every
//! member votes for the latest position that it knows of, and holds the sink's relation there. So the hold needs no
//! particular node, and a member that has not heard of a step forward only keeps more. Checkpoints save held history,
//! and it spills like any other.
//!
//! While a sink's outbox has later times than its position, the last of them rides along too, and the hold is there instead.

use std::collections::BTreeMap;
use std::sync::Arc;

use control::{durable_key, is_durable};
use exchange::Call;
use futures::future::join_all;
use parking_lot::Mutex;
use repr::{ArrangementId, Time};
use sql::{Catalog, Connector, Role};

use super::Serving;
use super::holds::hold_back;
use super::owner::SILENCE;
use crate::core::Progress;

const HISTORY_BYTES: Call<(ArrangementId, Time), u64> = Call::new("node.history_bytes");

/// The position of a sink that has given up its history for good.
pub const RELEASED: Time = Time::MAX;

fn outbox_key(sink: u64) -> u64 {
    durable_key(!sink)
}

/// A sink that keeps up passes any time within two seconds.
const MAX_WAIT_FOR_SINKS: std::time::Duration = std::time::Duration::from_secs(8);

/// The latest positions that this node knows of, by [`durable_key`].
#[derive(Default)]
pub struct Positions(Mutex<control::Holds>);

impl Positions {
    /// Takes in those among `holds`.
    pub fn learn(&self, holds: impl IntoIterator<Item = (u64, Time)>) {
        let mut positions = self.0.lock();
        for (key, time) in holds.into_iter().filter(|(key, _)| is_durable(*key)) {
            let known = positions.entry(key).or_default();
            *known = time.max(*known);
        }
    }

    /// Adds each sink's position and its hold to a vote, and forgets the sinks that have been dropped.
    pub fn vote(&self, progress: &Progress, vote: &mut control::Holds) {
        self.learn(progress.local_topology.iter().flat_map(|local| local.topology.holds.clone()));
        let mut positions = self.0.lock();
        let mut current = BTreeMap::new();
        for sink in progress.catalog.connectors() {
            let (&Role::Sink { from }, Some(created)) = (&sink.role, sink.created) else { continue };
            let key = durable_key(sink.id);
            let position = positions.get(&key).map_or(created, |known| created.max(*known));
            current.insert(key, position);
            let held = positions.get(&outbox_key(sink.id)).map_or(position, |through| position.max(*through));
            current.extend((held > position).then(|| (outbox_key(sink.id), held)));
            let versions = progress.catalog.versions_since(from, held).filter(|_| held != RELEASED);
            for layout in versions.filter_map(|version| version.layout.as_ref()) {
                hold_back(vote, layout.arrangement.0, held);
            }
        }
        vote.extend(&current);
        *positions = current;
    }
}

pub fn serve(serving: &Arc<Serving>) {
    let owner = serving.clone();
    serving.network.serve(HISTORY_BYTES, move |_, (arrangement, after)| {
        let owner = owner.clone();
        async move { owner.own_history_bytes(arrangement, after).await }
    });
}

impl Serving {
    /// The latest position of `sink` that this node knows of. There is none before its first vote with that sink.
    pub fn sink_position(&self, sink: u64) -> Option<Time> {
        self.positions.0.lock().get(&durable_key(sink)).copied()
    }

    pub fn sink_hold(&self, sink: u64) -> Option<Time> {
        let position = self.sink_position(sink)?;
        Some(self.positions.0.lock().get(&outbox_key(sink)).map_or(position, |through| position.max(*through)))
    }

    /// The time at which the oldest version of a relation was retired that some sink has yet to read.
    pub fn first_retirement_ahead_of_sinks(&self, catalog: &Catalog) -> Option<Time> {
        let oldest_version = |sink: &Arc<Connector>| {
            let Role::Sink { from } = sink.role else { return None };
            catalog.versions_since(from, self.sink_hold(sink.id).unwrap_or(Time::MIN)).last()
        };
        catalog.connectors().filter_map(oldest_version).filter_map(|it| catalog.retirement(it.id)?.time).min()
    }

    /// Fails if the change from `before` to `after` drops a version that a Kafka sink has yet to read, since that can't start
    /// over. A sink that runs gets some time to pass it.
    pub async fn spare_backlogs(&self, before: &Catalog, after: &Catalog) -> sql::Result<()> {
        let deadline = tokio::time::Instant::now() + MAX_WAIT_FOR_SINKS;
        for sink in after.connectors().filter(|connector| connector.system == sql::System::Kafka) {
            let (&Role::Sink { from }, Some(created)) = (&sink.role, sink.created) else { continue };
            let held = || self.sink_hold(sink.id).unwrap_or(created);
            let lost =
                || before.versions_since(from, held()).find(|it| held() != RELEASED && after.by_id(it.id).is_none());
            while let Some(version) = lost() {
                if sink.is_paused || before.retirement(version.id).is_none() || tokio::time::Instant::now() >= deadline
                {
                    let message = format!(
                        "cannot drop that, because sink {} has yet to deliver changes of {} that depend on it",
                        sink.name, version.name
                    );
                    let hint = "Commit the other changes, and let the sink catch up with them. Or drop the sink.";
                    return Err(sql::Error::new(sql::SqlState::DEPENDENT_OBJECTS, message).with_hint(hint));
                }
                tokio::time::sleep(MAX_WAIT_FOR_SINKS / 100).await;
            }
        }
        Ok(())
    }

    pub fn advance_sink(&self, sink: u64, position: Time) {
        self.positions.learn([(durable_key(sink), position)]);
    }

    pub fn advance_sink_hold(&self, sink: u64, through: Time) {
        self.positions.learn([(outbox_key(sink), through)]);
    }

    /// About what the history of `arrangement` and its inputs since `after` takes, on the members that answer.
    pub async fn history_bytes(&self, arrangement: ArrangementId, after: Time) -> u64 {
        let Some(local) = self.core.progress.borrow().local_topology.clone() else { return 0 };
        let question = (arrangement, after);
        let members = local.topology.members.iter();
        let answers = members.map(|member| self.network.call(&member.address, HISTORY_BYTES, &question, SILENCE));
        join_all(answers).await.into_iter().flatten().sum()
    }

    async fn own_history_bytes(&self, arrangement: ArrangementId, after: Time) -> u64 {
        let ask = |worker| self.workers.ask(worker, move |state| state.worker.history_bytes(arrangement, after) as u64);
        // A worker that meets damage never answers.
        let answers = tokio::time::timeout(SILENCE, join_all((0..self.workers.count()).map(ask))).await;
        answers.into_iter().flatten().sum()
    }
}
