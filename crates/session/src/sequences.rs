//! Hands out the values of sequences.
//!
//! A node takes a block of values by one change to the catalog, and its sessions share that. What it has not used when
//! it stops is skipped. Blocks start at one value, and grow until one lasts for some seconds.
//!
//! A sequence that a transaction has created or restarted is that transaction's own until the commit, which saves how far
//! it has come. One that it has only altered stays shared: it draws from the cluster's mark, by its own definition.

mod restarts;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use repr::RelationId;
use sql::{Altered, Catalog, Change, Deferred, Error, Need, Object, Result, Sequence, SqlState};

use self::restarts::Announced;
use crate::Frontend;
use crate::access::Caller;

/// The next block is twice as large if this one lasted less than this, and half as large if it lasted four times as long.
const BLOCK_TIME: Duration = Duration::from_secs(10);
const MAX_BLOCK_VALUES: u64 = 1 << 20;
/// A block has at most one part in this many of all the values, so that failures can't use up a small type.
const MIN_BLOCKS: u64 = 4096;
/// How often a statement that waits for values asks whether it is still wanted.
const WANTED_PERIOD: Duration = Duration::from_millis(50);

/// The values that this node has taken.
#[derive(Default)]
pub struct Blocks(Mutex<HashMap<RelationId, Arc<Mutex<Block>>>>);

#[derive(Default)]
struct Block {
    epoch: u64,
    restarts: u64,
    next: i64,
    increment: i64,
    left: u64,
    size: u64,
    taken_at: Option<Instant>,
    /// When the cluster last could not be asked for more. Those who waited meanwhile share that error.
    failure: Option<(Instant, Error)>,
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

/// The shared sequences that a transaction has drawn from, each with how often it had been restarted by then.
#[derive(Clone, Default)]
pub struct Drawn(BTreeMap<RelationId, u64>);

impl Drawn {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails if one has been restarted since, and so will give the same values again.
    pub fn check(&self, committed: &Catalog) -> Result<()> {
        let is_restarted = |it: &&Arc<Object>| it.sequence().is_some_and(|sequence| sequence.restarts > self.0[&it.id]);
        let Some(object) = self.0.keys().filter_map(|id| committed.object(*id)).find(is_restarted) else {
            return Ok(());
        };
        let message = format!("another session has restarted sequence \"{}\"", object.name);
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the transaction again."))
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
    /// For `lastval`: the sequence that last gave a value, and its `currval`.
    last: Option<(RelationId, i64)>,
    /// See [`Deferred::starts`].
    starts: BTreeMap<RelationId, u64>,
    /// How far the transaction's own have come from each start. A rollback to a savepoint may bring an earlier start back.
    own: HashMap<(RelationId, u64), Sequence>,
    /// Those whose step or bounds the transaction has changed.
    altered: BTreeSet<RelationId>,
    drawn: Drawn,
    /// Those whose draws wait for the transaction.
    announced: BTreeMap<RelationId, Announced>,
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

    /// After the transaction's changes to the catalog have grown or shrunk.
    pub(crate) fn follow(&self, deferred: &Deferred) {
        let state = &mut *self.state.lock();
        (state.starts, state.altered) = (deferred.starts(), deferred.altered_sequences());
    }

    pub(crate) fn drawn(&self) -> Drawn {
        self.state.lock().drawn.clone()
    }

    /// The changes that save those of the transaction's own sequences which `preview` still has.
    pub(crate) fn saving_own(&self, preview: &Catalog) -> Vec<Change> {
        let state = self.state.lock();
        let saving = |(&id, &start)| {
            let object = preview.object(id)?;
            let own = object.sequence()?.continuing(state.own.get(&(id, start))?);
            let restart = preview.restarting(object, own.next, own.is_called);
            Some(Change::Relation(self.caller.lock().signed(restart)))
        };
        state.starts.iter().filter_map(saving).collect()
    }

    /// Only between transactions.
    pub(crate) fn forget(&self) {
        *self.state.lock() = State::default();
    }

    pub(crate) fn has_own(&self) -> bool {
        !self.state.lock().own.is_empty()
    }

    /// After a commit. What `currval` knows of the new sequences of `preview` goes to their lasting ids.
    pub(crate) fn follow_commit(&self, preview: &Catalog, committed: &Catalog) {
        let state = &mut *self.state.lock();
        for new in preview.objects().filter(|it| it.id.is_provisional()) {
            let Some(value) = state.last_of.remove(&new.id) else { continue };
            let Some(made) = committed.objects().find(|it| it.name == new.name && it.sequence().is_some()) else {
                continue;
            };
            state.last_of.insert(made.id, value);
            state.last.iter_mut().filter(|(id, _)| *id == new.id).for_each(|(id, _)| *id = made.id);
        }
    }

    /// A provisional id will stand for another sequence in the next transaction.
    pub(crate) fn end_transaction(&self) {
        let state = &mut *self.state.lock();
        (state.starts, state.altered, state.drawn, state.announced) = Default::default();
        if !state.own.is_empty() {
            state.own.clear();
            state.last_of.retain(|id, _| !id.is_provisional());
            state.last.take_if(|(id, _)| id.is_provisional());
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
        let state = &mut *self.state.lock();
        let Some(&start) = state.starts.get(&object.id) else { return Ok(None) };
        let own = state.own.entry((object.id, start)).or_insert_with(|| seen.clone());
        change_as(Some(seen), own, change).map(Some)
    }

    /// The definition of a shared sequence, if the transaction has given it another.
    fn altered(&self, object: &Object) -> Result<Option<Sequence>> {
        if !self.state.lock().altered.contains(&object.id) {
            return Ok(None);
        }
        let catalog = self.frontend.node.known_catalog();
        let (seen, known) = (body(object)?, committed(&catalog, object)?);
        // Others would be given values again, even if the transaction were rolled back.
        if seen.increment.signum() != known.increment.signum() {
            let what = format!("using sequence \"{}\" in the transaction that reverses it", object.name);
            return Err(Error::unsupported(what).with_hint("COMMIT first, or add RESTART."));
        }
        Ok(Some(Sequence { cycles: seen.cycles && known.cycles, ..seen.clone() }))
    }

    /// Commits what `change` makes of the sequence, and waits for that while it `is_wanted`.
    fn commit<T: Send + 'static>(
        &self,
        object: &Object,
        is_wanted: impl Fn() -> Result<()>,
        change: impl Fn(&mut Sequence) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (node, object) = (self.frontend.node.clone(), object.clone());
        let (reply, outcome) = std::sync::mpsc::channel();
        let (step, _waiting) = node::delegated(async move {
            let value = Mutex::new(None);
            let alter = |catalog: &Catalog| {
                let mut sequence = committed(catalog, &object)?.clone();
                *value.lock() = Some(change(&mut sequence)?);
                let latest = catalog.object(object.id).expect("it has just been found");
                Ok(Altered::to(catalog.replace_object(latest.with_sequence(sequence))))
            };
            let altered = node.alter(alter).await;
            _ = reply.send(altered.map(|_| value.into_inner().expect("the change was made")));
        });
        self.frontend.sql_runtime.spawn(step);
        let wait = || loop {
            match outcome.recv_timeout(WANTED_PERIOD) {
                Err(RecvTimeoutError::Timeout) => is_wanted()?,
                outcome => return outcome.map_err(Error::internal)?,
            }
        };
        tokio::task::block_in_place(wait)
    }

    fn take_shared(&self, object: &Object, count: usize) -> Result<Vec<i64>> {
        let catalog = self.frontend.node.known_catalog();
        let (known, altered) = (committed(&catalog, object)?, self.altered(object)?);
        // What is taken by a definition that only this transaction has is not for others.
        let block = if altered.is_some() { Arc::default() } else { self.frontend.sequence_blocks.of(object, &catalog) };
        let mut block = wait_for(&block)?;
        if block.epoch < known.epoch {
            *block = Block { epoch: known.epoch, ..Block::default() };
        }
        let mut values = Vec::with_capacity(count);
        // The epoch of an announced restart that is not to be waited for.
        let mut passed_over = self.state.lock().announced.get(&object.id).map(|own| own.epoch);
        while values.len() < count {
            if block.left == 0 {
                let size = block.next_size(known).max((count - values.len()) as u64);
                let (name, altered) = (object.name.clone(), altered.clone());
                let take = move |stored: &mut Sequence| {
                    let (epoch, restarts) = (stored.epoch, stored.restarts);
                    if stored.awaits_restart && passed_over != Some(epoch) {
                        return Ok(Err(epoch));
                    }
                    stored.awaits_restart = false;
                    change_as(altered.as_ref(), stored, |it| {
                        let ((next, left), increment) = (it.take(size, &name)?, it.increment);
                        Ok(Ok(Block {
                            epoch,
                            restarts,
                            next,
                            increment,
                            left,
                            size,
                            taken_at: Some(Instant::now()),
                            failure: None,
                        }))
                    })
                };
                let taken = self.commit(object, sql::budget::check_wanted, take).map_err(|error| {
                    let error = nothing_written(error);
                    block.failure = (error.sqlstate == node::UNAVAILABLE).then(|| (Instant::now(), error.clone()));
                    error
                })?;
                match taken {
                    Ok(taken) => *block = taken,
                    Err(epoch) => {
                        self.wait_for_restart(object, epoch)?;
                        passed_over = Some(epoch);
                        continue;
                    }
                }
            }
            self.state.lock().drawn.0.entry(object.id).or_insert(block.restarts);
            block.give(&mut values, count);
        }
        Ok(values)
    }
}

impl Blocks {
    fn of(&self, sequence: &Object, catalog: &Catalog) -> Arc<Mutex<Block>> {
        let mut blocks = self.0.lock();
        if !blocks.contains_key(&sequence.id) {
            blocks.retain(|id, _| catalog.object(*id).is_some());
        }
        blocks.entry(sequence.id).or_default().clone()
    }
}

/// For a change of which the worst is that some values are skipped. The statement itself has written nothing.
fn nothing_written(mut error: Error) -> Error {
    if error.sqlstate == SqlState::OUTCOME_UNKNOWN {
        error.sqlstate = node::UNAVAILABLE;
    }
    error
}

/// Waits while another session asks the cluster for values, and fails if that does.
fn wait_for(block: &Mutex<Block>) -> Result<MutexGuard<'_, Block>> {
    if let Some(block) = block.try_lock() {
        return Ok(block);
    }
    let began = Instant::now();
    loop {
        if let Some(block) = tokio::task::block_in_place(|| block.try_lock_for(WANTED_PERIOD)) {
            return block.failure.clone().filter(|(at, _)| *at >= began).map_or(Ok(block), |(_, error)| Err(error));
        }
        sql::budget::check_wanted()?;
    }
}

/// Moves the mark of `sequence` as `change` would if it had that `definition`.
fn change_as<T>(
    definition: Option<&Sequence>,
    sequence: &mut Sequence,
    change: impl FnOnce(&mut Sequence) -> Result<T>,
) -> Result<T> {
    let Some(definition) = definition else { return change(sequence) };
    let mut redefined = definition.continuing(sequence);
    let outcome = change(&mut redefined);
    *sequence = sequence.continuing(&redefined);
    outcome
}

impl sql::Sequences for SessionSequences {
    fn next(&self, object: &Object, count: usize) -> Result<Vec<i64>> {
        self.require(Need::Nextval(object.id))?;
        let take_each = |own: &mut Sequence| (0..count).map(|_| Ok(own.take(1, &object.name)?.0)).collect();
        let values = self.change_own(object, take_each)?.map_or_else(|| self.take_shared(object, count), Ok)?;
        if let Some(&last) = values.last() {
            let mut state = self.state.lock();
            state.last_of.insert(object.id, last);
            state.last = Some((object.id, last));
        }
        Ok(values)
    }

    fn set(&self, object: &Object, value: i64, is_called: bool) -> Result<()> {
        self.require(Need::Setval(object.id))?;
        // Once it has begun, it runs to its end.
        sql::budget::check_wanted()?;
        let name = object.name.clone();
        let set = move |sequence: &mut Sequence| sequence.set(value, is_called, &name);
        let (altered, set_own) = (self.altered(object)?, set.clone());
        let set_shared = move |stored: &mut Sequence| change_as(altered.as_ref(), stored, &set);
        self.change_own(object, set_own)?.map_or_else(|| self.commit(object, || Ok(()), set_shared), Ok)?;
        if is_called {
            let mut state = self.state.lock();
            state.last_of.insert(object.id, value);
            state.last.iter_mut().filter(|(id, _)| *id == object.id).for_each(|(_, last)| *last = value);
        }
        Ok(())
    }

    fn last(&self, object: Option<&Object>) -> Result<i64> {
        let state = self.state.lock();
        let last = object.map_or(state.last.map(|(_, value)| value), |object| state.last_of.get(&object.id).copied());
        last.ok_or_else(|| Error::new(SqlState::new(b"55000"), "nextval has not yet been called in this session"))
    }

    fn position(&self, object: &Object) -> Option<Sequence> {
        let (latest, state) = (self.frontend.node.known_catalog(), self.state.lock());
        let reached = match state.starts.get(&object.id) {
            Some(&start) => state.own.get(&(object.id, start))?,
            None => committed(&latest, object).ok()?,
        };
        Some(object.sequence()?.continuing(reached))
    }
}

fn body(object: &Object) -> Result<&Sequence> {
    object.sequence().ok_or_else(|| Error::internal(&object.name))
}

fn committed<'a>(catalog: &'a Catalog, object: &Object) -> Result<&'a Sequence> {
    let dropped = || Error::new(SqlState::UNDEFINED_TABLE, format!("sequence \"{}\" has been dropped", object.name));
    body(catalog.object(object.id).ok_or_else(dropped)?)
}
