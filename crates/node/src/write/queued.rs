//! A write as admission keeps it, from when it is queued until it is answered.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use dataflow::{Outcomes, Refusal, WriteId};
use repr::{ArrangementId, RelationId, Time};
use sql::{Error, Relation, Result, Staging};
use tokio::sync::oneshot;
use trace::{Batch, Updates};

use super::Permission;
use super::broadcasts::Number;
use super::budget::Reservation;
use super::claim::Claim;
use super::lock_set::LockSet;
use super::locks::{Locks, Ticket};
use super::replaced::Replaced;
use super::saved::{Hashes, Saved};

/// How long a write waits for all its keys and tables to be free at once, before it keeps new locks off them. Most locks
/// are gone sooner, and then the write has held nobody up.
const MAX_WAIT_WITHOUT_TURN: Duration = Duration::from_millis(100);

pub enum Author {
    Statement {
        lock: Option<Number>,
        condition: Option<Condition>,
    },
    Producer {
        claim: Arc<Claim>,
        /// The number and hash that go into the producer's record. Dropping or trimming a producer has none.
        batch: Option<(u64, Hashes)>,
        /// The batches that leave its record.
        forgets: Vec<Saved>,
    },
}

/// Leaves a write's effect to the owners of its keys.
pub struct Condition {
    /// That of an edit, whose one part has only the key. Without one, the parts are inserts.
    pub program: Option<Arc<[u8]>>,
    /// Hears just before the write is acknowledged, unless it is an insert that took effect.
    pub decision: oneshot::Sender<Decision>,
}

pub enum Decision {
    Answer(Vec<u8>),
    Duplicate { table: RelationId, key_hash: u64 },
}

/// What makes a write part of a staged one.
pub struct Stage {
    pub writer: Staging,
    /// Its tables, if this is the part that has it take effect.
    pub publishes: Vec<RelationId>,
}

/// Some of a write's updates to one table.
pub struct Part {
    pub table: Arc<Relation>,
    pub updates: Updates,
    /// In place of `updates`, if they were very many.
    pub presorted: Option<Batch>,
    /// Whether it [counts as a retraction](super::retractions).
    pub retracts: bool,
    /// The columns that a producer gave, by its names, unless those are all the table's.
    pub sent: Option<sql::ColumnNames>,
    /// `None` unless the owners have been asked.
    pub replaced: Option<Replaced>,
    /// Needed only for that, and while some of the table's keys are locked.
    key_hashes: OnceLock<Option<Vec<u64>>>,
    /// The row whose key was last found locked. Each tick looks there first.
    locked_row: AtomicUsize,
}

impl Part {
    pub fn new(table: Arc<Relation>, updates: Updates) -> Self {
        Self {
            table,
            retracts: updates.diffs.iter().any(|diff| *diff < 0),
            updates,
            presorted: None,
            sent: None,
            replaced: None,
            key_hashes: OnceLock::new(),
            locked_row: AtomicUsize::new(0),
        }
    }

    pub fn len(&self) -> usize {
        self.updates.len() + self.presorted.as_ref().map_or(0, Batch::len)
    }

    pub fn arrangement(&self) -> ArrangementId {
        ArrangementId(self.table.id.0)
    }

    pub fn keys(&self) -> &[ArrayRef] {
        &self.updates.columns[..self.table.layout.as_ref().map_or(0, |layout| layout.key.len())]
    }

    pub fn key_hashes(&self) -> Option<&[u64]> {
        self.key_hashes.get_or_init(|| self.table.key_hashes(self.keys()).ok()).as_deref()
    }

    /// Whether a lock other than `own` has its table, or one of its keys, or another than `writer` has claimed it.
    pub fn is_locked(&self, locks: &Locks, own: Option<Ticket>, writer: Option<Staging>) -> bool {
        let table = self.table.id;
        if let Some(&claimant) = locks.claims.get(&table) {
            return writer != Some(claimant);
        }
        let has_locked_key = |key_hashes: &[u64]| {
            let first = self.locked_row.load(Relaxed);
            let mut rows = (first..key_hashes.len()).chain(0..first);
            let row = rows.find(|&row| locks.closes_key(table, key_hashes[row], own));
            row.inspect(|&row| self.locked_row.store(row, Relaxed)).is_some()
        };
        locks.closes_table(table, own) || locks.touches(table, own) && self.key_hashes().is_none_or(has_locked_key)
    }
}

/// Updates that take effect at one time, or not at all.
pub struct Write {
    pub parts: Vec<Part>,
    pub updates: usize,
    /// Whether any count is positive.
    pub inserts: bool,
    pub size_bytes: usize,
    /// What it adds to a disk's log, which also takes the retractions of the rows that it replaces.
    pub logged_bytes: usize,
    /// Whether that is so little that the disks' reserves allow for it, while they last.
    pub is_small: bool,
    pub author: Author,
    pub permission: Permission,
    /// When the request began that it is part of.
    pub began: Instant,
    pub unanswered: Option<crate::deadline::Unanswered>,
    pub arrived: Instant,
    /// Whether a tick has opened without it.
    pub was_passed_over: bool,
    pub reply: oneshot::Sender<Result<Time>>,
    pub reservation: Option<Reservation>,
    /// Its name in the tick that it was last sealed into.
    pub id: WriteId,
    /// The number of its last request for a turn among the locks.
    pub turn: Option<u64>,
    /// The number of its [booking](super::bookings) in this generation.
    pub booking: Option<u64>,
    pub stage: Option<Stage>,
    /// The lineages of the tables that it [counts as retracting from](super::retractions), whatever its parts do.
    pub retracted: Vec<RelationId>,
}

impl Write {
    /// Whether it is a statement that nothing has held back. Producers and staged writes are slowed by design.
    pub fn needs_only_ticks(&self) -> bool {
        self.producer().is_none() && self.stage.is_none() && (!self.was_passed_over || self.has_lock())
    }

    pub fn producer(&self) -> Option<&Arc<str>> {
        if let Author::Producer { claim, .. } = &self.author { Some(&claim.producer) } else { None }
    }

    /// Has a producer's batch go to the successor of a table that was altered while it waited. If the table was renamed and
    /// another has its name, the producer must connect again, and so write to that one.
    pub fn follow_versions(&mut self, catalog: &sql::Catalog, now: Time) -> Result<()> {
        let is_producers = self.producer().is_some();
        if is_producers && let Some(part) = self.parts.iter().find(|part| catalog.has_given_away_name_of(&part.table)) {
            return Err(crate::errors::unavailable(format!("another table is now called \"{}\"", part.table.name)));
        }
        for part in self.parts.iter_mut().filter(|_| is_producers) {
            let current = match catalog.retirement(part.table.id) {
                Some(_) => catalog.current(part.table.lineage),
                None => catalog.by_id(part.table.id),
            };
            let Some(current) = current.filter(|it| it.must_adopt(&part.table, &part.sent)) else { continue };
            if part.presorted.is_some() {
                return Err(crate::errors::unavailable("the table was altered while a very large batch waited"));
            }
            let mut sent = std::mem::take(&mut part.sent);
            let signed = current.adopt(&part.table, &part.table.signed_of(&part.updates)?, &mut sent, now)?;
            *part = Part { sent, ..Part::new(current.clone(), current.updates(&signed, Time::MIN)) };
        }
        Ok(())
    }

    pub fn has_lock(&self) -> bool {
        matches!(self.author, Author::Statement { lock: Some(_), .. })
    }

    /// Whether, being held back, it needs a turn. A key is free between two of its locks, but several may never be at once.
    pub fn needs_turn(&self) -> bool {
        self.updates > 1 && self.arrived.elapsed() >= MAX_WAIT_WITHOUT_TURN
    }

    pub fn lock_set(&self) -> LockSet {
        let mut set = LockSet::default();
        for part in &self.parts {
            match part.presorted {
                Some(_) => set.add_table(part.table.id),
                None => set.add_keys(&part.table, part.keys()),
            }
        }
        set
    }

    pub fn fail(self, why: Error) {
        if let Author::Producer { claim, .. } = &self.author {
            claim.end(why.clone());
        }
        _ = self.reply.send(Err(why));
    }

    /// Answers it, once its tick has committed with these `outcomes`.
    pub fn acknowledge(self, time: Time, outcomes: &mut Outcomes) {
        if let Author::Statement { condition: Some(Condition { decision, .. }), .. } = self.author {
            if let Some(answer) = outcomes.answers.remove(&self.id) {
                _ = decision.send(Decision::Answer(answer));
            } else if let Some(&Refusal::Duplicate { table, key_hash }) = outcomes.refusals.get(&self.id) {
                _ = decision.send(Decision::Duplicate { table: RelationId(table.0), key_hash });
            }
        }
        _ = self.reply.send(Ok(time));
    }
}
