//! One stream of a producer's numbered batches, each of which takes effect exactly once.
//!
//! A stream begins with a [claim](super::claim). The record of saved batches is then final but for what this stream adds, and the
//! stream keeps its own view of it from there.
//!
//! A node that is cut off sees no newer claim. So no answer that rests on that view is given until the cluster has
//! confirmed the claim, after the batch arrived.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use repr::Time;
use sql::{Catalog, Error, Relation, Result, SqlState};

use super::Ingest;
use super::broadcasts::Purpose;
use super::cadence::{Cadence, Verdict};
use super::claim::OwnClaim;
use super::content::SentHash;
use super::queued::Author;
use super::saved::{Hashes, REMEMBERED, RESTORING_HASH, Saved, UNKNOWN_HASH};
use super::{Permission, content};
use crate::Node;
use crate::core::in_place;
use crate::errors::{
    NUMBER_USED, OUT_OF_SEQUENCE, SUPERSEDED, dropped, outcome_unknown, restore_unfinished, unavailable,
};

/// A producer whose name starts so is the same for all users.
pub const SHARED_PRODUCER_PREFIX: &str = "deltrie load: ";
const LONGEST_NAME_BYTES: usize = 1024;

/// The answer to a batch that has been queued.
pub type Receipt = BoxFuture<'static, Result<Ack>>;

/// Says that batch `seq` is saved, and took effect at `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub seq: u64,
    pub time: Time,
    pub duplicate: bool,
}

/// A batch that is saved, or on its way.
struct Sent {
    hash: Hashes,
    time: Shared<BoxFuture<'static, Result<Time>>>,
}

/// One stream of a producer's batches. After any error the stream is over.
pub struct Producer {
    /// `None` if it sends no batches.
    node: Option<Node>,
    ingest: Arc<Ingest>,
    claim: OwnClaim,
    permission: Permission,
    /// The batches just before `next`.
    recent: VecDeque<Sent>,
    next: u64,
    /// While a restore holds this producer back.
    mark: Option<Saved>,
    cadence: Cadence,
    /// Whether its port may have left the next batch unread for a while.
    pub is_kept_waiting: bool,
}

impl Producer {
    /// As [`Node::producer`]. An older stream of the same `instance` is told to try again, and not to stop.
    pub async fn claim(node: &Node, name: &str, instance: Option<u64>, permission: Permission) -> Result<Self> {
        let purpose = instance.map_or(Purpose::TakeOver, Purpose::TakeOverAs);
        let producer = Self::claim_for(purpose, node.0.ingest.clone(), name, permission).await?;
        Ok(Self { node: Some(node.clone()), ..producer })
    }

    /// The one by which the cluster knows this stream.
    pub fn instance(&self) -> Option<u64> {
        if let Purpose::TakeOverAs(instance) = self.claim.purpose { Some(instance) } else { None }
    }

    /// Forgets all but the last batch of a producer, unless it has saved any after `idle_since`.
    pub(super) async fn trim(ingest: Arc<Ingest>, name: &str, idle_since: Time) -> Result<()> {
        let producer = Self::claim_for(Purpose::Trim, ingest, name, Arc::new(|_| Ok(()))).await?;
        let Some(last) = producer.recent.back() else { return Ok(()) };
        if last.time.clone().await? > idle_since {
            return Ok(());
        }
        let forgets = producer.oldest_batches(producer.recent.len() - 1).await?;
        producer.change_record(None, forgets).await
    }

    async fn claim_for(purpose: Purpose, ingest: Arc<Ingest>, name: &str, permission: Permission) -> Result<Self> {
        if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains('\0') {
            let rule = format!("a producer's name has 1 to {LONGEST_NAME_BYTES} bytes, none of them zero");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, rule));
        }
        let (claim, mut saved) = ingest.claim(name, purpose).await?;
        let next = saved.last().map_or(1, |last| last.seq + 1);
        let mark = saved.pop_if(|last| last.is_mark());
        let sent = |saved: Saved| {
            let time = std::future::ready(Ok(saved.time)).boxed().shared();
            // It counts as acknowledged once it has been polled.
            _ = time.clone().now_or_never();
            Sent { hash: saved.hash, time }
        };
        let cadence = Cadence::new(Instant::now());
        Ok(Self {
            node: None,
            ingest,
            claim,
            permission,
            recent: saved.into_iter().map(sent).collect(),
            next,
            mark,
            cadence,
            is_kept_waiting: false,
        })
    }

    /// Queues signed batch number `seq`, waiting while the cluster is busy. Await the receipts in order.
    pub async fn send(&mut self, seq: u64, table: &Arc<Relation>, signed: RecordBatch) -> Result<Receipt> {
        self.send_filled(seq, table, signed, None, &[], SentHash::NONE).await
    }

    /// The hash of batch number `seq` as it came, for a table of this `lineage`. It may allocate [`sql::decoding_bytes`].
    pub fn hash_of(&self, seq: u64, lineage: repr::RelationId, batch: &RecordBatch) -> SentHash {
        SentHash::of(lineage, batch, self.sent(seq).map(|first| first.hash))
    }

    /// The receipt of number `seq`, if that was saved and came just as it has now. It need not fit the table any longer.
    pub fn resent(&self, seq: u64, table: &Arc<Relation>, as_sent: SentHash) -> Option<Receipt> {
        let first = self.sent(seq).filter(|first| as_sent.is_in(first.hash))?;
        Some(self.duplicate(seq, first, table.clone()))
    }

    /// The same, of a batch that has defaults but for the columns that were `sent`. Those at the positions `filled` may differ if it is sent again.
    pub async fn send_filled(
        &mut self,
        seq: u64,
        table: &Arc<Relation>,
        signed: RecordBatch,
        mut sent: Option<sql::ColumnNames>,
        filled: &[usize],
        as_sent: SentHash,
    ) -> Result<Receipt> {
        let given = signed.project(&Vec::from_iter((0..signed.num_columns()).filter(|at| !filled.contains(at))))?;
        let hash = in_place(super::size_bytes(given.columns()), || content::hash(table.lineage, &given));
        if !self.expects(seq) {
            let idle = content::idle_columns(table, &signed, sent.as_ref(), filled);
            let is_alike = |first: &Sent, idle| content::was_taken_as(first.hash, table, &given, idle, hash);
            // The hashes can't tell every other form of the same rows, such as `1` as text after an `ALTER`.
            let may_be_same =
                |first: &Sent| table.id != table.lineage && first.hash != UNKNOWN_HASH && !is_alike(first, usize::MAX);
            return match self.sent(seq) {
                Some(first) if is_alike(first, idle) => Ok(self.duplicate(seq, first, table.clone())),
                Some(first) if self.mark.is_none() && may_be_same(first) => {
                    let mut refusal = self.refusal(seq).await?;
                    refusal.sqlstate = NUMBER_USED;
                    Err(refusal)
                }
                _ => Err(self.refusal(seq).await?),
            };
        }
        drop(given);
        let hash = as_sent.with(hash);
        self.claim.check()?;
        let forgets = match self.recent.front().filter(|_| self.recent.len() >= REMEMBERED) {
            Some(oldest) => Some(Saved { seq: self.oldest(), time: oldest.time.clone().await?, hash: oldest.hash }),
            None => None,
        };
        let author =
            Author::Producer { claim: self.claim.clone(), batch: Some((seq, hash)), forgets: Vec::from_iter(forgets) };
        let (catalog, now) = {
            let progress = self.ingest.core.progress.borrow();
            (progress.catalog.clone(), progress.committed)
        };
        let batches = [match catalog.current(table.lineage).filter(|current| current.must_adopt(table, &sent)) {
            Some(current) => (current.clone(), current.adopt(table, &signed, &mut sent, now)?),
            None => (table.clone(), signed),
        }];
        let unacknowledged = self.recent.iter().rev().take_while(|sent| sent.time.peek().is_none()).count();
        let Verdict { urgency, acknowledge_after } =
            self.cadence.observe(Instant::now(), unacknowledged + 1, self.is_kept_waiting);
        let mut parts = super::parts_of(&batches);
        let staged = match &self.node {
            Some(node) if node.is_long(&mut parts).await => {
                self.stage(node, &batches[0], &sent, (seq, hash), forgets).await?
            }
            _ => None,
        };
        let time = if let Some(time) = staged {
            std::future::ready(Ok(time)).boxed().shared()
        } else {
            parts[0].sent = sent;
            let outcome = tokio::select! {
                outcome = self.ingest.submit_with(urgency, parts, author, self.permission.clone()) => outcome?,
                why = self.ended() => return Err(why),
            };
            outcome.unwrap_or_else(|_| Err(unavailable("the node is stopping"))).boxed().shared()
        };
        if forgets.is_some() {
            self.recent.pop_front();
        }
        self.recent.push_back(Sent { hash, time: time.clone() });
        self.next += 1;
        let ack = time.map_ok(move |time| Ack { seq, time, duplicate: false });
        Ok(match acknowledge_after {
            Some(end) => tokio::time::sleep_until(end.into()).then(|()| ack).boxed(),
            None => ack.boxed(),
        })
    }

    /// Whether it sends steadily without waiting for its answers, so that its batches may be left unread until the beat.
    pub fn is_streaming(&self) -> bool {
        self.cadence.is_streaming()
    }

    /// Writes a long batch of upserts in parts, and gives its time. After `None` nothing has been done.
    async fn stage(
        &self,
        node: &Node,
        rows: &(Arc<Relation>, RecordBatch),
        sent: &Option<sql::ColumnNames>,
        batch: (u64, Hashes),
        forgets: Option<Saved>,
    ) -> Result<Option<Time>> {
        // The table's claim would hold back an earlier batch that is still queued.
        if let Some(last) = self.recent.back() {
            last.time.clone().await?;
        }
        self.until_settled().await?;
        self.claim.check()?;
        let author =
            Author::Producer { claim: self.claim.clone(), batch: Some(batch), forgets: Vec::from_iter(forgets) };
        match node.stage_long_write(std::slice::from_ref(rows), sent.clone(), self.permission.clone()).await? {
            Some(staged) => staged.publish_long_write(author).await.map(Some),
            None => Ok(None),
        }
    }

    /// Holds this producer back until a restore has brought its rows. If it has saved nothing, it gets the number `seq`.
    pub async fn hold_back(self, seq: u64) -> Result<()> {
        if self.mark.is_some() {
            return self.until_settled().await;
        }
        let last = if self.recent.is_empty() { seq } else { self.next - 1 };
        self.change_record(Some((last, RESTORING_HASH)), Vec::new()).await
    }

    /// Lets this producer go on, now that a restore has brought its rows up to number `seq`. If it has saved nothing, it
    /// gets that number. What that batch held is not known, so it is refused if it is sent again.
    pub async fn release(self, seq: u64) -> Result<()> {
        if self.mark.is_some_and(|mark| self.recent.is_empty() && mark.seq != seq) {
            return Err(restore_unfinished(&self.claim.producer));
        }
        let number = self.recent.is_empty().then_some((seq, UNKNOWN_HASH));
        self.change_record(number, Vec::from_iter(self.mark)).await
    }

    /// Erases the record of this producer, whose next stream then starts at number 1.
    pub async fn erase(self) -> Result<()> {
        let mut forgets = self.oldest_batches(self.recent.len()).await?;
        forgets.extend(self.mark);
        self.change_record(None, forgets).await
    }

    async fn oldest_batches(&self, count: usize) -> Result<Vec<Saved>> {
        let mut batches = Vec::new();
        for (seq, sent) in (self.oldest()..).zip(&self.recent).take(count) {
            batches.push(Saved { seq, time: sent.time.clone().await?, hash: sent.hash });
        }
        Ok(batches)
    }

    /// The stream must not be used afterwards.
    async fn change_record(&self, batch: Option<(u64, Hashes)>, forgets: Vec<Saved>) -> Result<()> {
        let author = Author::Producer { claim: self.claim.clone(), batch, forgets };
        match self.ingest.submit(Vec::new(), author, self.permission.clone()).await?.await {
            Ok(Err(error)) if error.sqlstate == crate::UNAVAILABLE => Err(outcome_unknown(error)),
            Ok(outcome) => outcome.map(drop),
            Err(_) => Err(outcome_unknown("the node is stopping")),
        }
    }

    /// Fails as [`Self::send`] would unless the cluster expects `seq` next, for a batch that can't have been saved.
    pub async fn check_number(&self, seq: u64) -> Result<()> {
        if self.expects(seq) { self.confirm().await.map(drop) } else { Err(self.refusal(seq).await?) }
    }

    /// Completes, with the reason, when something else ends the stream: a newer stream, or a failure.
    pub fn ended(&self) -> BoxFuture<'static, Error> {
        self.claim.until_ended().boxed()
    }

    /// Waits until the older streams are ended for good. Any answer to a batch says that too.
    pub async fn until_settled(&self) -> Result<()> {
        self.ingest.core.patiently(self.claim.until_settled()).await?
    }

    /// Whether `seq` is the number of the next new batch.
    pub fn expects(&self, seq: u64) -> bool {
        seq == self.next && self.mark.is_none()
    }

    fn oldest(&self) -> u64 {
        self.next - self.recent.len() as u64
    }

    fn sent(&self, seq: u64) -> Option<&Sent> {
        self.recent.get(usize::try_from(seq.checked_sub(self.oldest())?).ok()?)
    }

    /// Succeeds, with the cluster's catalog, if no other stream had saved or erased anything before this call.
    fn confirm(&self) -> BoxFuture<'static, Result<Arc<Catalog>>> {
        let (ingest, claim) = (self.ingest.clone(), self.claim.clone());
        Box::pin(async move {
            ingest.core.patiently(claim.until_settled()).await??;
            let catalog = ingest.core.latest().await?.catalog;
            if ingest.admission.lock().is_newest(&claim) {
                return Ok(catalog);
            }
            // The failure of one of its batches may have ended it first, and says nothing about another batch.
            let superseded = claim.check().err().filter(|why| why.sqlstate == SUPERSEDED);
            Err(superseded.unwrap_or_else(|| unavailable("the stream has lost its producer")))
        })
    }

    /// Answers a batch that was sent before. It is a duplicate only once the `first` has been committed.
    fn duplicate(&self, seq: u64, first: &Sent, table: Arc<Relation>) -> Receipt {
        let (time, confirmed) = (first.time.clone(), self.confirm().shared());
        // The question is put now, so that a run of duplicates does not wait for one answer after another.
        _ = confirmed.clone().now_or_never();
        Box::pin(async move {
            let time = time.await?;
            confirmed.await?.current(table.lineage).ok_or_else(|| dropped(&table.name))?;
            Ok(Ack { seq, time, duplicate: true })
        })
    }

    /// What is wrong with a batch that is neither the one expected nor a duplicate. Fails if that is not known.
    async fn refusal(&self, seq: u64) -> Result<Error> {
        self.confirm().await?;
        let problem = match self.sent(seq) {
            _ if self.mark.is_some() => return Ok(restore_unfinished(&self.claim.producer)),
            Some(first) if first.hash == UNKNOWN_HASH => format!("number {seq} came in with a restore"),
            Some(first) => {
                let time = first.time.clone().await?;
                format!("number {seq} was saved at time {time} with other content, or to another table")
            }
            None if seq == 0 => "numbers count from 1".to_owned(),
            None if seq < self.next => format!("number {seq} is too old to check"),
            None => format!("number {seq} leaves a gap"),
        };
        self.claim.check()?;
        let message = format!("expected number {} from \"{}\": {problem}", self.next, self.claim.producer);
        let hint = match (1..self.next).contains(&seq) {
            true => {
                "That number has taken effect. Send these rows under a new one only if they are not those that it had."
            }
            false => "Nothing in this batch was applied.",
        };
        Ok(Error::new(OUT_OF_SEQUENCE, message).with_hint(hint))
    }
}
