//! A source's writes, each of which commits together with the source's position after it.
//!
//! A position is a row in the record of saved batches, and its writer holds a producer's claim. So writes take effect in
//! order, none does after one has failed, and a new writer on any node fences the last and learns exactly where it ended.
//! Unlike a producer's numbers, positions may skip, and only the last is kept.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use control::Urgency;
use repr::Time;
use sql::{Altered, Catalog, Error, Relation, Result};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::broadcasts::Purpose;
use super::claim::Claim;
use super::queued::Author;
use super::saved::{Hashes, RESTORING_HASH, Saved, UNKNOWN_HASH};
use super::{Ingest, Permission, StagedWrite, parts_of};
use crate::Node;
use crate::errors::{restore_unfinished, unavailable};

/// Ends the name of each record of a position. It is that of a user who can't exist, so no client can claim one.
pub const POSITION_SUFFIX: &str = "\t:source";

/// How far a source has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Position {
    /// It grows with every write.
    pub offset: u64,
    /// By which the source can tell that the upstream's history is still the one that it read. Zero if there is none.
    pub fingerprint: u64,
    /// All of a digest that the fingerprint has room for only a part of. Earlier releases kept none.
    #[serde(default)]
    pub digest: Option<u64>,
}

impl Position {
    pub(crate) fn of(saved: Saved) -> Self {
        Self { offset: saved.seq, fingerprint: saved.hash.taken, digest: saved.hash.sent }
    }

    fn hashes(self) -> Hashes {
        Hashes { taken: self.fingerprint, sent: self.digest }
    }
}

/// After any error it must be dropped.
pub struct PositionWriter {
    /// `None` if it sends no rows.
    node: Option<Node>,
    ingest: Arc<Ingest>,
    claim: Arc<Claim>,
    permission: Permission,
    committed: Option<Saved>,
    /// The committed rows that no write has yet replaced.
    unreplaced: Vec<Saved>,
    unanswered: VecDeque<(Position, oneshot::Receiver<Result<Time>>)>,
}

/// That of a [`PositionWriter`], for those who work beside it.
#[derive(Clone)]
pub struct PositionClaim(Arc<Ingest>, Arc<Claim>);

impl PositionClaim {
    /// Succeeds only if no other writer had taken over before this call.
    pub async fn confirm(&self) -> Result<()> {
        self.0.core.latest().await?;
        self.1.check()
    }
}

impl PositionWriter {
    pub(crate) async fn claim(node: &Node, name: &str, permission: Permission) -> Result<Self> {
        let writer = Self::of_record(node.0.ingest.clone(), &format!("{name}{POSITION_SUFFIX}"), permission).await?;
        Ok(Self { node: Some(node.clone()), ..writer })
    }

    pub(super) async fn of_record(ingest: Arc<Ingest>, record: &str, permission: Permission) -> Result<Self> {
        let (claim, saved) = ingest.claim(record, Purpose::TakeOver).await?;
        claim.until_settled().await?;
        if saved.iter().any(Saved::is_mark) {
            return Err(restore_unfinished(record.trim_end_matches(POSITION_SUFFIX)));
        }
        let committed = saved.last().copied();
        Ok(Self {
            node: None,
            ingest,
            claim: claim.clone(),
            permission,
            committed,
            unreplaced: saved,
            unanswered: VecDeque::new(),
        })
    }

    /// The last position that is known to have committed, and when it did.
    pub fn committed(&self) -> Option<(Position, Time)> {
        self.committed.map(|saved| (Position::of(saved), saved.time))
    }

    /// Queues signed batches, which may be none. It waits only while the cluster is busy, or if they must be staged.
    pub async fn send(&mut self, position: Position, batches: &[(Arc<Relation>, RecordBatch)]) -> Result<()> {
        self.take_answers()?;
        let mut parts = parts_of(batches);
        if let Some(node) = self.node.clone()
            && node.is_long(&mut parts).await
            && Box::pin(self.stage(&node, position, batches)).await?
        {
            return Ok(());
        }
        let (position, author) = self.author(position)?;
        let outcome = self.ingest.submit(parts, author, self.permission.clone()).await?;
        self.unanswered.push_back((position, outcome));
        Ok(())
    }

    /// Writes long `batches` in parts. After `false` nothing has been done.
    async fn stage(
        &mut self,
        node: &Node,
        position: Position,
        batches: &[(Arc<Relation>, RecordBatch)],
    ) -> Result<bool> {
        // The tables' claims would hold back an earlier write that is still queued.
        self.flush().await?;
        let Some(staged) = node.stage_long_write(batches, None, self.permission.clone()).await? else {
            return Ok(false);
        };
        let (position, author) = self.author(position)?;
        self.note_commit(position, staged.publish_long_write(author).await?);
        Ok(true)
    }

    /// The same for a small write that frees more than it adds. It counts as a deletion, and so may go into a full cluster.
    pub async fn send_deletion(&mut self, position: Position, batches: &[(Arc<Relation>, RecordBatch)]) -> Result<()> {
        self.take_answers()?;
        let (position, author) = self.author(position)?;
        let (mut write, outcome) = self.ingest.prepare(parts_of(batches), author, self.permission.clone()).await?;
        write.inserts = false;
        self.ingest.queue(write, Some(Urgency::Awaited));
        self.unanswered.push_back((position, outcome));
        Ok(())
    }

    /// Publishes a staged write at `position`, in one tick with `change`. All that was sent before must have been flushed.
    pub async fn publish(
        &mut self,
        position: Position,
        staged: &StagedWrite,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<()> {
        assert!(self.unanswered.is_empty(), "a staged write began before the earlier ones had committed");
        let (position, author) = self.author(position)?;
        let (_, time) = staged.publish_as(author, &[], None, change).await?;
        self.note_commit(position, time);
        Ok(())
    }

    /// Brings [`Self::committed`] up to date, without waiting. Fails if a write has, or another writer has taken over.
    pub fn take_answers(&mut self) -> Result<()> {
        while let Some((_, outcome)) = self.unanswered.front_mut() {
            match outcome.try_recv() {
                Err(TryRecvError::Empty) => break,
                outcome => self.note_answer(outcome.ok())?,
            }
        }
        self.claim.check()
    }

    /// Waits until all that was sent has committed.
    pub async fn flush(&mut self) -> Result<()> {
        while let Some((_, outcome)) = self.unanswered.front_mut() {
            let outcome = outcome.await;
            self.note_answer(outcome.ok())?;
        }
        self.claim.check()
    }

    pub fn held_claim(&self) -> PositionClaim {
        PositionClaim(self.ingest.clone(), self.claim.clone())
    }

    /// As [`PositionClaim::confirm`].
    pub async fn confirm_claim(&self) -> Result<()> {
        self.held_claim().confirm().await
    }

    /// A restore brings only a position's offset. This adds its fingerprint, unless the source has gone on since.
    pub async fn restore_fingerprint(mut self, position: Position) -> Result<()> {
        if self.committed.take_if(|saved| (saved.seq, saved.hash) == (position.offset, UNKNOWN_HASH)).is_some() {
            self.send(position, &[]).await?;
        }
        self.flush().await
    }

    /// Forgets the position.
    pub async fn erase(mut self) -> Result<()> {
        self.flush().await?;
        let author = Author::Producer { claim: self.claim, batch: None, forgets: self.unreplaced };
        let outcome = self.ingest.submit(Vec::new(), author, self.permission).await?;
        outcome.await.map_err(|_| stopping())?.map(drop)
    }

    /// Of the next write. Also gives its position as that will be saved.
    fn author(&mut self, mut position: Position) -> Result<(Position, Author)> {
        let last = self.unanswered.back().map(|(last, _)| last.offset).or(self.committed.map(|last| last.seq));
        if last.is_some_and(|last| last >= position.offset) {
            return Err(Error::internal(format!("a source's position went from {last:?} to {}", position.offset)));
        }
        if position.fingerprint == RESTORING_HASH.taken {
            position.fingerprint = 0;
        }
        let batch = Some((position.offset, position.hashes()));
        Ok((
            position,
            Author::Producer { claim: self.claim.clone(), batch, forgets: std::mem::take(&mut self.unreplaced) },
        ))
    }

    /// That of the oldest unanswered write.
    fn note_answer(&mut self, outcome: Option<Result<Time>>) -> Result<()> {
        let (position, _) = self.unanswered.pop_front().expect("a write has been answered");
        self.note_commit(position, outcome.ok_or_else(stopping)??);
        Ok(())
    }

    fn note_commit(&mut self, position: Position, time: Time) {
        self.committed = Some(Saved { seq: position.offset, time, hash: position.hashes() });
        self.unreplaced.extend(self.committed);
    }
}

fn stopping() -> Error {
    unavailable("the node is stopping")
}
