//! Hands out the values of sequences.
//!
//! A node takes a block of values by one change to the catalog, and its sessions share that. What it has not used when
//! it stops is skipped. Blocks start at one value, and grow until one lasts for some seconds.
//!
//! A sequence that a transaction has created or restarted is that transaction's own until the commit, which saves how far
//! it has come.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use repr::RelationId;
use sql::{Alter, Altered, Catalog, Change, Error, Need, Object, Result, Sequence, SqlState};

use crate::Frontend;
use crate::access::Caller;

/// The next block is twice as large if this one lasted less than this, and half as large if it lasted four times as long.
const BLOCK_TIME: Duration = Duration::from_secs(10);
const MAX_BLOCK_VALUES: u64 = 1 << 20;
/// A block has at most one part in this many of all the values, so that failures can't use up a small type.
const MIN_BLOCKS: u64 = 4096;

/// The values that this node has taken.
#[derive(Default)]
pub struct Blocks(Mutex<HashMap<RelationId, Arc<Mutex<Block>>>>);

#[derive(Default)]
struct Block {
    epoch: u64,
    next: i64,
    increment: i64,
    left: u64,
    size: u64,
    taken_at: Option<Instant>,
}

impl Block {
    fn give(&mut self, values: &mut Vec<i64>, count: usize) {
        while self.left > 0 && values.len() < count {
            values.push(self.next);
            self.next = self.next.wrapping_add(self.increment);
            self.left -= 1;
        }
    }

    fn next_size(&self, sequence: &Sequence) -> u64 {
        let size = match self.taken_at.map(|at| at.elapsed()) {
            Some(lasted) if lasted < BLOCK_TIME => self.size * 2,
            Some(lasted) if lasted < 4 * BLOCK_TIME => self.size,
            _ => self.size / 2,
        };
        let values = sequence.max.abs_diff(sequence.min) / sequence.increment.unsigned_abs();
        size.min(values / MIN_BLOCKS).clamp(1, MAX_BLOCK_VALUES)
    }
}

/// One session's use of sequences.
pub struct SessionSequences {
    frontend: Arc<Frontend>,
    pub(crate) caller: Mutex<Caller>,
    pub(crate) is_read_only: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// For `currval`.
    last_of: HashMap<RelationId, i64>,
    last: Option<i64>,
    /// The transaction's own, each with the epoch that its statements know.
    own: HashMap<RelationId, (u64, Sequence)>,
}

impl std::fmt::Debug for SessionSequences {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("SessionSequences")
    }
}

impl SessionSequences {
    pub fn new(frontend: &Arc<Frontend>, caller: Caller) -> Self {
        Self { frontend: frontend.clone(), caller: caller.into(), is_read_only: false.into(), state: Mutex::default() }
    }

    /// Ends the transaction's own sequences. Gives the changes that save those which `preview` still has.
    pub(crate) fn take_own(&self, preview: &Catalog) -> Vec<Change> {
        let saving = |(id, (epoch, used)): (RelationId, (u64, Sequence))| {
            let object = preview.object(id).filter(|it| it.sequence().is_some_and(|it| it.epoch == epoch))?;
            Some(Change::Relation(self.caller.lock().signed(Alter::restarting(&object.name, used.next))))
        };
        let changes = self.state.lock().own.clone().into_iter().filter_map(saving).collect();
        self.forget_own();
        changes
    }

    pub(crate) fn has_own(&self) -> bool {
        !self.state.lock().own.is_empty()
    }

    /// A provisional id will stand for another sequence in the next transaction.
    pub(crate) fn forget_own(&self) {
        let state = &mut *self.state.lock();
        if !state.own.is_empty() {
            state.own.clear();
            state.last_of.retain(|id, _| !id.is_provisional());
        }
    }

    fn require(&self, need: impl Into<Need>) -> Result<()> {
        if self.is_read_only.load(Relaxed) {
            return Err(Error::new(SqlState::new(b"25006"), "cannot change a sequence in a read-only transaction"));
        }
        self.frontend.access.require(&self.caller.lock(), need)
    }

    /// Runs `change` on the transaction's own copy, if it has created or restarted the sequence.
    fn change_own<T>(&self, object: &Object, change: impl FnOnce(&mut Sequence) -> Result<T>) -> Result<Option<T>> {
        let seen = body(object)?;
        if !object.id.is_provisional()
            && seen.restarts <= committed(&self.frontend.node.known_catalog(), object)?.restarts
        {
            return Ok(None);
        }
        let own = &mut self.state.lock().own;
        own.retain(|id, (epoch, _)| *id != object.id || *epoch == seen.epoch);
        change(&mut own.entry(object.id).or_insert_with(|| (seen.epoch, seen.clone())).1).map(Some)
    }

    /// Commits what `change` makes of the sequence, and waits for that.
    fn commit<T: Send + 'static>(
        &self,
        object: &Object,
        change: impl Fn(&mut Sequence) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (node, object) = (self.frontend.node.clone(), object.clone());
        let (reply, outcome) = std::sync::mpsc::channel();
        self.frontend.sql_runtime.spawn(node::request(async move {
            let value = Mutex::new(None);
            let alter = |catalog: &Catalog| {
                let mut sequence = committed(catalog, &object)?.clone();
                *value.lock() = Some(change(&mut sequence)?);
                let latest = catalog.object(object.id).expect("it has just been found");
                Ok(Altered::to(catalog.replace_object(latest.with_sequence(sequence))))
            };
            let altered = node.alter(alter).await;
            _ = reply.send(altered.map(|_| value.into_inner().expect("the change was made")));
        }));
        match tokio::task::block_in_place(|| outcome.recv()).map_err(Error::internal)? {
            // At worst some values are skipped. The statement itself has written nothing.
            Err(error) if error.sqlstate == SqlState::OUTCOME_UNKNOWN => {
                Err(Error { sqlstate: node::UNAVAILABLE, ..error })
            }
            outcome => outcome,
        }
    }

    fn take_shared(&self, object: &Object, count: usize) -> Result<Vec<i64>> {
        let catalog = self.frontend.node.known_catalog();
        let block = {
            let mut blocks = self.frontend.sequence_blocks.0.lock();
            if !blocks.contains_key(&object.id) {
                blocks.retain(|id, _| catalog.object(*id).is_some());
            }
            blocks.entry(object.id).or_default().clone()
        };
        let mut block = block.try_lock().unwrap_or_else(|| tokio::task::block_in_place(|| block.lock()));
        let known = committed(&catalog, object)?;
        if block.epoch < known.epoch {
            *block = Block::default();
        }
        let mut values = Vec::with_capacity(count);
        block.give(&mut values, count);
        while values.len() < count {
            let size = block.next_size(known);
            let (wanted, name) = (size.max((count - values.len()) as u64), object.name.clone());
            let take = move |it: &mut Sequence| Ok((it.take(wanted, &name)?, it.increment, it.epoch));
            let ((next, left), increment, epoch) = self.commit(object, take)?;
            *block = Block { epoch, next, increment, left, size: wanted, taken_at: Some(Instant::now()) };
            block.give(&mut values, count);
        }
        Ok(values)
    }
}

impl sql::Sequences for SessionSequences {
    fn next(&self, object: &Object, count: usize) -> Result<Vec<i64>> {
        self.require(Need::Nextval(object.id))?;
        let take_each = |own: &mut Sequence| (0..count).map(|_| Ok(own.take(1, &object.name)?.0)).collect();
        let values = self.change_own(object, take_each)?.map_or_else(|| self.take_shared(object, count), Ok)?;
        if let Some(&last) = values.last() {
            let mut state = self.state.lock();
            state.last_of.insert(object.id, last);
            state.last = Some(last);
        }
        Ok(values)
    }

    fn set(&self, object: &Object, value: i64, is_called: bool) -> Result<()> {
        self.require(Need::Setval(object.id))?;
        let name = object.name.clone();
        let set = move |sequence: &mut Sequence| sequence.set(value, is_called, &name);
        self.change_own(object, &set)?.map_or_else(|| self.commit(object, set), Ok)?;
        self.state.lock().last_of.extend(is_called.then_some((object.id, value)));
        Ok(())
    }

    fn last(&self, object: Option<&Object>) -> Result<i64> {
        let state = self.state.lock();
        let last = object.map_or(state.last, |object| state.last_of.get(&object.id).copied());
        last.ok_or_else(|| Error::new(SqlState::new(b"55000"), "nextval has not yet been called in this session"))
    }
}

fn body(object: &Object) -> Result<&Sequence> {
    object.sequence().ok_or_else(|| Error::internal(&object.name))
}

fn committed<'a>(catalog: &'a Catalog, object: &Object) -> Result<&'a Sequence> {
    let dropped = || Error::new(SqlState::UNDEFINED_TABLE, format!("sequence \"{}\" has been dropped", object.name));
    body(catalog.object(object.id).ok_or_else(dropped)?)
}
