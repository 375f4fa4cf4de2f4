//! The machine as Raft sees it: applied in memory, and saved only in snapshots.
//!
//! Raft commits on a majority, which an old disk can undo, so a leader's replica may run ahead of what is confirmed.
//! Such a state is never saved or sent: a snapshot waits until its last entry is confirmed.

use std::{any::Any, collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias,
};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::{
    Machine,
    disk::Disk,
    folder::{Contents, Snapshot},
    raft::{Position, StoredMembership, Types},
};

/// Two for each change of leader. A fork that is older than these is found only by the callers' own records.
const MAX_TERM_BOUNDARIES: usize = 512;

/// A [`Machine`] behind its encoding, so that the rest of the crate need not be generic.
pub(crate) trait State: Any + Send + Sync {
    fn apply_encoded(&mut self, command: &[u8]) -> postcard::Result<Vec<u8>>;
    fn erasure(&self) -> Option<u64>;
    fn encode(&self) -> postcard::Result<Vec<u8>>;
    fn restore(&mut self, encoded: &[u8]) -> postcard::Result<()>;
}

impl<M: Machine> State for M {
    fn apply_encoded(&mut self, command: &[u8]) -> postcard::Result<Vec<u8>> {
        postcard::to_stdvec(&self.apply(postcard::from_bytes(command)?))
    }

    fn erasure(&self) -> Option<u64> {
        Machine::erasure(self)
    }

    fn encode(&self) -> postcard::Result<Vec<u8>> {
        postcard::to_stdvec(self)
    }

    fn restore(&mut self, encoded: &[u8]) -> postcard::Result<()> {
        postcard::from_bytes(encoded).map(|state| *self = state)
    }
}

pub(crate) struct Applied {
    pub last: Option<Position>,
    pub membership: StoredMembership,
    pub state: Box<dyn State>,
    /// No entry up to this one, and no snapshot before it, may stay on disk.
    pub erase_through: Option<Position>,
    /// The entries on both sides of each change of leader. They tell a snapshot of another history from a later one.
    term_boundaries: VecDeque<Position>,
}

impl Applied {
    fn restore(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        let (term_boundaries, state) = postcard::take_from_bytes(&snapshot.state).map_err(io::Error::other)?;
        self.state.restore(state).map_err(io::Error::other)?;
        self.term_boundaries = term_boundaries;
        self.last.clone_from(&snapshot.last);
        // A crash may have come between this snapshot and the erasing.
        self.erase_through = self.state.erasure().and(snapshot.last.clone());
        self.membership.clone_from(&snapshot.membership);
        Ok(())
    }

    fn encode(&self) -> postcard::Result<Bytes> {
        Ok([postcard::to_stdvec(&self.term_boundaries)?, self.state.encode()?].concat().into())
    }

    fn advance_to(&mut self, next: Position) {
        if let Some(last) = self.last.replace(next.clone()).filter(|last| last.leader_id != next.leader_id) {
            self.term_boundaries.extend([last, next]);
            self.term_boundaries.drain(..self.term_boundaries.len().saturating_sub(MAX_TERM_BOUNDARIES));
        }
    }
}

/// Whether the snapshot and every command, confirmed or not, can be decoded.
pub(crate) fn is_readable<M: Machine>(contents: &Contents) -> bool {
    let is_state = |snapshot: &Snapshot| postcard::from_bytes::<(Vec<Position>, M)>(&snapshot.state).is_ok();
    contents.snapshot.iter().all(is_state)
        && contents.entries.iter().all(|entry| match &entry.payload {
            EntryPayload::Normal(command) => postcard::from_bytes::<M::Command>(&command.0).is_ok(),
            _ => true,
        })
}

/// The machine as of the last entry that a log knows to be confirmed.
pub(crate) fn confirmed_state<M: Machine>(contents: &Contents) -> postcard::Result<M> {
    let mut state = M::default();
    if let Some(snapshot) = &contents.snapshot {
        (_, state) = postcard::from_bytes::<(Vec<Position>, M)>(&snapshot.state)?;
    }
    let applied = contents.snapshot.as_ref().and_then(|snapshot| snapshot.last.as_ref());
    for entry in &contents.entries {
        let is_due = applied < Some(&entry.log_id) && Some(&entry.log_id) <= contents.confirmed.as_ref();
        if is_due && let EntryPayload::Normal(command) = &entry.payload {
            state.apply(postcard::from_bytes(&command.0)?);
        }
    }
    Ok(state)
}

/// How much of what a replica has applied is confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Confirmed {
    /// A follower is told of no other commits.
    All,
    /// It leads or has led. There is no way back to `All`, short of a new replica.
    Through(Option<Position>),
}

impl Confirmed {
    pub(crate) fn covers(&self, position: Option<&Position>) -> bool {
        match self {
            Self::All => true,
            Self::Through(last) => position <= last.as_ref(),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Replica {
    pub applied: Arc<RwLock<Applied>>,
    disk: Disk,
    confirmed: watch::Receiver<Confirmed>,
}

impl Replica {
    pub(crate) fn new(state: Box<dyn State>, disk: Disk, confirmed: watch::Receiver<Confirmed>) -> io::Result<Self> {
        let mut applied = Applied {
            last: None,
            membership: StoredMembership::default(),
            state,
            erase_through: None,
            term_boundaries: VecDeque::new(),
        };
        if let Some(snapshot) = &disk.contents.lock().snapshot {
            applied.restore(snapshot)?;
        }
        Ok(Self { applied: Arc::new(RwLock::new(applied)), disk, confirmed })
    }
}

pub(crate) type RaftSnapshot = alias::SnapshotOf<Types, Bytes>;
type Meta = alias::SnapshotMetaOf<Types>;

impl Snapshot {
    /// Some of the entries that this replaces.
    pub(crate) fn known_entries(&self) -> Vec<Position> {
        let term_boundaries = postcard::from_bytes::<Vec<Position>>(&self.state).unwrap_or_default();
        term_boundaries.into_iter().chain(self.last.clone()).collect()
    }

    pub(crate) fn into_raft(self) -> RaftSnapshot {
        RaftSnapshot { meta: Meta { last_log_id: self.last, last_membership: self.membership }, snapshot: self.state }
    }

    pub(crate) fn from_raft(meta: Meta, state: Bytes) -> Self {
        Self { last: meta.last_log_id, membership: meta.last_membership, state }
    }
}

impl RaftSnapshotBuilder<Types> for Replica {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let snapshot = {
            let applied = self.applied.read();
            let state = applied.encode().map_err(io::Error::other)?;
            Snapshot { last: applied.last.clone(), membership: applied.membership.clone(), state }
        };
        self.confirmed
            .wait_for(|confirmed| confirmed.covers(snapshot.last.as_ref()))
            .await
            .map_err(io::Error::other)?;
        self.disk.keep(snapshot.clone()).await?;
        Ok(snapshot.into_raft())
    }
}

impl RaftStateMachine<Types> for Replica {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<Position>, StoredMembership)> {
        let applied = self.applied.read();
        Ok((applied.last.clone(), applied.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut applied = self.applied.write();
            let mut reply = Vec::new();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => {
                    let erasure = applied.state.erasure();
                    reply = applied.state.apply_encoded(&command.0).map_err(io::Error::other)?;
                    if applied.state.erasure() != erasure {
                        applied.erase_through = Some(entry.log_id.clone());
                    }
                }
                EntryPayload::Membership(membership) => {
                    applied.membership = StoredMembership::new(Some(entry.log_id.clone()), membership);
                }
            }
            applied.advance_to(entry.log_id);
            if let Some(responder) = responder {
                responder.send(reply.into());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &Meta, state: Bytes) -> io::Result<()> {
        let snapshot = Snapshot::from_raft(meta.clone(), state);
        self.applied.write().restore(&snapshot)?;
        self.disk.keep(snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.disk.contents.lock().snapshot.clone().map(Snapshot::into_raft))
    }
}
