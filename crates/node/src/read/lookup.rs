//! The short path for reading a few keys at the latest time.
//!
//! A lookup learns its time as any read does, and reads exactly that time. It takes no hold, and neither retries nor fails.
//! If anything is unusual (a failure, a view that lags, an error row, a hot key, many rows), it gives up within
//! [`MAX_WAIT`] for each step, and the caller takes the long path, which knows what to do.
//!
//! Where the time must be confirmed by others, the lookup meanwhile reads the last time that its node knows to be committed. That
//! answer stands if the confirmed time is no later, so the two round trips mostly take as long as one.

mod readers;
mod remote;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use control::{NodeId, Topology};
use parking_lot::RwLock;
use repr::{ArrangementId, Time};
use sql::{Catalog, Lookup, LookupTarget};
use trace::Updates;

use super::Serving;
use crate::core::Progress;
use crate::deadline::Wait;
use readers::{Readers, Source};
pub use remote::serve;

const MAX_WAIT: Duration = Duration::from_millis(500);

/// What a node's lookups share.
#[derive(Default)]
pub struct Lookups {
    readers: Readers,
    peers: remote::Peers,
    /// A time, and views that are known to have no error rows then.
    without_errors: RwLock<(Time, Vec<ArrangementId>)>,
    answered: AtomicU64,
}

/// A committed time, with the catalog and the owners of that time.
#[derive(Clone)]
pub struct ReadPoint {
    pub time: Time,
    pub catalog: Arc<Catalog>,
    topology: Arc<Topology>,
    me: NodeId,
    last_reopened: Time,
}

/// A node, and one of its workers.
type Owner = (NodeId, u32);

impl ReadPoint {
    fn latest_in(progress: &Progress) -> Option<Self> {
        let local = progress.local_topology.as_ref().filter(|_| progress.ticking)?;
        Some(Self {
            time: progress.committed,
            catalog: progress.catalog.clone(),
            topology: local.topology.clone(),
            me: local.me,
            last_reopened: progress.last_reopened,
        })
    }

    fn owner_of(&self, key_hash: u64) -> Owner {
        let owner = self.topology.shard_at(key_hash).owner;
        (owner.node, owner.worker)
    }

    fn source(&self, arrangement: ArrangementId, worker: u32) -> Source {
        let generation = self.topology.generation;
        Source { generation, worker, arrangement, time: self.time, last_reopened: self.last_reopened }
    }

    fn keys_by_owner(&self, keys: &[ArrayRef], key_hashes: Vec<u64>) -> Option<Vec<(Owner, Vec<ArrayRef>)>> {
        if let [only] = key_hashes[..] {
            return Some(vec![(self.owner_of(only), keys.to_vec())]);
        }
        let mut rows = Vec::from_iter(key_hashes.into_iter().map(|key_hash| self.owner_of(key_hash)).zip(0..));
        rows.sort_unstable();
        let take = |rows: &[(Owner, u32)]| {
            let positions = UInt32Array::from_iter_values(rows.iter().map(|&(_, position)| position));
            Some((rows[0].0, take_arrays(keys, &positions, None).ok()?))
        };
        rows.chunk_by(|a, b| a.0 == b.0).map(take).collect()
    }
}

impl Lookups {
    fn has_no_errors(&self, view: ArrangementId, time: Time) -> bool {
        let (known_at, views) = &*self.without_errors.read();
        *known_at == time && views.contains(&view)
    }

    fn note_no_errors(&self, view: ArrangementId, time: Time) {
        let (known_at, views) = &mut *self.without_errors.write();
        if *known_at < time {
            *known_at = time;
            views.clear();
        }
        if *known_at == time && !views.contains(&view) {
            views.push(view);
        }
    }
}

impl Serving {
    /// A time that includes everything that any node had confirmed or shown before the call.
    pub async fn read_point(&self) -> Option<ReadPoint> {
        if *self.core.drained.borrow() {
            return None;
        }
        if let Some(point) = self.core.if_confirmed_at_once(ReadPoint::latest_in) {
            return point;
        }
        let _wait = Wait::begin();
        self.core.confirm_quickly().await?;
        ReadPoint::latest_in(&self.core.progress.borrow())
    }

    /// The answer to the lookup that `plan` makes, at a time as late as [`Self::read_point`] must give, and that time.
    pub async fn look_up(self: &Arc<Self>, plan: impl Fn(&ReadPoint) -> Option<Lookup>) -> Option<(RecordBatch, Time)> {
        if *self.core.drained.borrow() {
            return None;
        }
        let (mut point, mut confirmation) = match self.core.if_confirmed_at_once(ReadPoint::latest_in) {
            Some(point) => (point?, None),
            None => {
                let point = ReadPoint::latest_in(&self.core.progress.borrow())?;
                (point, Some(self.core.confirm_quickly()))
            }
        };
        loop {
            let answer = match plan(&point) {
                Some(lookup) => {
                    self.find(&point, lookup.target(), lookup.keys()).await.and_then(|it| lookup.answer(it))
                }
                None => None,
            };
            if let Some(confirmation) = confirmation.take() {
                let _wait = Wait::begin();
                if confirmation.await? > point.time && !host::is_planted(host::Bug::StaleEarlyAnswer) {
                    point = ReadPoint::latest_in(&self.core.progress.borrow())?;
                    continue;
                }
            }
            self.lookups.answered.fetch_add(answer.is_some().into(), Relaxed);
            return Some((answer?, point.time));
        }
    }

    /// The rows under `keys`, if there are any. Those are distinct, and have no NULL.
    pub async fn find(
        self: &Arc<Self>,
        point: &ReadPoint,
        target: &LookupTarget,
        keys: &[ArrayRef],
    ) -> Option<Option<Updates>> {
        let key_hashes = keys.first().map(|first| target.schema.key_hashes(keys, first.len()));
        let key_hashes = key_hashes.transpose().ok()?.unwrap_or_default();
        let checks_errors = target.is_fallible && !self.lookups.has_no_errors(target.arrangement, point.time);
        if let [key_hash] = key_hashes[..]
            && let (node, worker) = point.owner_of(key_hash)
            && node == point.me
            && !checks_errors
            && let source = point.source(target.arrangement, worker)
            && let Some(found) = self.lookups.readers.probe_one(&source, keys, key_hash, &target.columns)
        {
            return Some((!found.is_empty()).then_some(found));
        }
        Box::pin(self.ask_owners_for(point, target, point.keys_by_owner(keys, key_hashes)?, checks_errors)).await
    }

    async fn ask_owners_for(
        self: &Arc<Self>,
        point: &ReadPoint,
        target: &LookupTarget,
        mut probes: Vec<(Owner, Vec<ArrayRef>)>,
        checks_errors: bool,
    ) -> Option<Option<Updates>> {
        // A probe is refused by a worker that has error rows, even if it asks for no key.
        if checks_errors {
            let owner = point.owner_of(dataflow::error_key_hash());
            probes.extend(probes.iter().all(|(other, _)| *other != owner).then(|| (owner, Vec::new())));
        }
        let source = |worker| point.source(target.arrangement, worker);
        let mut asked = Vec::new();
        for ((node, worker), keys) in probes.extract_if(.., |((node, _), _)| *node != point.me) {
            asked.push(self.probe_at(&point.topology.member(node).address, source(worker), &keys, target)?);
        }
        let mut found = Vec::new();
        for ((_, worker), keys) in probes {
            found.extend(self.probe(source(worker), |_| Some(keys), &target.columns).await?);
        }
        for answer in asked {
            let _wait = Wait::begin();
            found.extend(answer.await?);
        }
        if checks_errors {
            self.lookups.note_no_errors(target.arrangement, point.time);
        }
        Some(if found.len() > 1 { Some(Updates::concat(&found).ok()?) } else { found.pop() })
    }

    /// How many of its clients' queries this node has answered by the short path.
    pub fn lookups(&self) -> u64 {
        self.lookups.answered.load(Relaxed)
    }
}
