//! Waits for others' locks, until the statement is cancelled or times out. A wait that ends so has had no effect.
//!
//! A transaction fails once it has lost a lock that it [relies on](State::relies_on_lock). Any other lock is taken again.
//!
//! A request that waits keeps its place at each of its tables, and so holds up their writers. One for tables that its user may
//! only read therefore does so only for a moment. It then waits for a busy one alone, and tries again.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use node::{IfLocked, Lock, LockSet, Node};
use sql::{Error, Result, SqlState};

use super::State;
use super::staging::Staged;

/// How often a statement that waits for a lock asks whether it is still wanted.
const WANTED_PERIOD: Duration = Duration::from_millis(50);
/// How long such a request keeps its places, at each try. If several tables are never free, it keeps them in the end, or it would starve.
const PATIENCE: [Duration; 3] = [Duration::from_millis(500), Duration::from_secs(1), Duration::from_secs(2)];
const LOCK_NOT_AVAILABLE: SqlState = SqlState::new(b"55P03");

/// What a transaction has beside the lock that it asks for.
type Holdings<'a> = (&'a Option<Staged>, Option<&'a Lock>);

pub struct Waits {
    pub node: Node,
    /// Fails once the statement now running has been cancelled, or has timed out.
    pub is_wanted: Box<dyn Fn() -> Result<()> + Send + Sync>,
    /// The longest that it may wait for any one lock.
    pub lock_timeout: Option<Duration>,
}

impl State {
    /// Whether others must have stayed out ever since it locked. To drop or rename a table unread means the same at any time.
    pub(super) fn relies_on_lock(&self) -> bool {
        self.has_locked_rows || self.redefined.tables().any(|table| self.read_tables.contains(&table))
    }
}

impl Waits {
    pub(super) async fn lock(&self, state: &mut State, wanted: LockSet, if_locked: IfLocked) -> Result<()> {
        let locks_rows = !wanted.is_empty();
        self.extend(state, wanted, if_locked).await?;
        state.has_locked_rows |= locks_rows;
        Ok(())
    }

    /// Gives a second lock, which ends when it is dropped.
    pub(super) async fn lock_briefly(
        &self,
        state: &State,
        wanted: LockSet,
        if_locked: IfLocked,
    ) -> Result<Option<Lock>> {
        if wanted.is_empty() {
            return Ok(None);
        }
        Box::pin(async {
            let (holdings, began, mut second) = ((&state.staged, state.lock.as_ref()), Instant::now(), None);
            for patience in PATIENCE.into_iter().filter(|_| wanted.tables().count() > 1 && if_locked == IfLocked::Wait)
            {
                let limit = self.time_left(began).map_or(patience, |left| left.min(patience));
                if is_granted(self.lock_within(Some(limit), holdings, &mut second, wanted.clone(), if_locked).await)? {
                    return Ok(second);
                }
                // To wait while it has that table could make a deadlock of another's transaction.
                let mut lock = self.lock_a_busy_table(holdings, &wanted, began).await?;
                if is_granted(self.lock_while_wanted(holdings, &mut lock, wanted.clone(), IfLocked::Fail).await)? {
                    return Ok(lock);
                }
            }
            self.lock_within(self.time_left(began), holdings, &mut second, wanted, if_locked).await.map(|()| second)
        })
        .await
    }

    /// As [`Self::lock`], for a `wanted` that includes `read_only` tables.
    pub(super) async fn lock_reads(&self, state: &mut State, wanted: LockSet, read_only: &LockSet) -> Result<()> {
        let began = Instant::now();
        for patience in PATIENCE.into_iter().filter(|_| read_only.tables().count() > 1) {
            self.regain_lock(state).await?;
            let limit = Some(self.time_left(began).map_or(patience, |left| left.min(patience)));
            let locking =
                self.lock_within(limit, (&state.staged, None), &mut state.lock, wanted.clone(), IfLocked::Wait);
            if is_granted(locking.await)? {
                break;
            }
            self.lock_a_busy_table((&state.staged, state.lock.as_ref()), read_only, began).await?;
        }
        self.lock(state, wanted, IfLocked::Wait).await
    }

    /// Waits for the first table of `wanted` in which another is in the way, and gives a second lock on that.
    async fn lock_a_busy_table(
        &self,
        holdings: Holdings<'_>,
        wanted: &LockSet,
        began: Instant,
    ) -> Result<Option<Lock>> {
        for table in wanted.by_table() {
            let mut lock = None;
            if !is_granted(self.lock_while_wanted(holdings, &mut lock, table.clone(), IfLocked::Fail).await)? {
                self.lock_within(self.time_left(began), holdings, &mut lock, table, IfLocked::Wait).await?;
                return Ok(lock);
            }
        }
        Ok(None)
    }

    fn time_left(&self, began: Instant) -> Option<Duration> {
        self.lock_timeout.map(|limit| limit.saturating_sub(began.elapsed()))
    }

    /// Locks `tables` that the transaction drops, renames or alters.
    pub(super) async fn lock_definitions(&self, state: &mut State, tables: LockSet) -> Result<()> {
        self.extend(state, tables.clone(), IfLocked::Wait).await?;
        tables.tables().for_each(|table| state.redefined.add_table(table));
        Ok(())
    }

    async fn extend(&self, state: &mut State, wanted: LockSet, if_locked: IfLocked) -> Result<()> {
        self.regain_lock(state).await?;
        state.locked_after_snapshot |= state.reading.is_some();
        self.lock_within(self.lock_timeout, (&state.staged, None), &mut state.lock, wanted, if_locked).await
    }

    /// Takes the transaction's lock again, if that is lost and nothing relies on it.
    pub(super) async fn regain_lock(&self, state: &mut State) -> Result<()> {
        if !state.relies_on_lock() && state.lock.as_ref().is_some_and(Lock::is_lost) {
            let mut again = None;
            let (holdings, wanted) = ((&state.staged, None), state.redefined.clone());
            Box::pin(self.lock_within(self.lock_timeout, holdings, &mut again, wanted, IfLocked::Wait)).await?;
            state.lock = again;
            state.locked_after_snapshot |= state.reading.is_some();
        }
        Ok(())
    }

    async fn lock_within(
        &self,
        limit: Option<Duration>,
        holdings: Holdings<'_>,
        lock: &mut Option<Lock>,
        wanted: LockSet,
        if_locked: IfLocked,
    ) -> Result<()> {
        let Some(limit) = limit.filter(|_| if_locked == IfLocked::Wait) else {
            return self.lock_while_wanted(holdings, lock, wanted, if_locked).await;
        };
        // Even a free lock takes a tick to get, so the clock starts only once another is known to be in the way.
        match self.lock_while_wanted(holdings, lock, wanted.clone(), IfLocked::Fail).await {
            Err(error) if error.sqlstate == LOCK_NOT_AVAILABLE => {
                tokio::time::timeout(limit, self.lock_while_wanted(holdings, lock, wanted, if_locked))
                    .await
                    .map_err(|_| timed_out())?
            }
            outcome => outcome,
        }
    }

    async fn lock_while_wanted(
        &self,
        (staged, first): Holdings<'_>,
        lock: &mut Option<Lock>,
        wanted: LockSet,
        if_locked: IfLocked,
    ) -> Result<()> {
        let locked = async {
            match staged {
                Some(staged) => staged.write.lock(first, lock, wanted, if_locked).await,
                None => self.node.lock_beside(first, lock, wanted, if_locked).await,
            }
        };
        tokio::select! {
            biased;
            locked = locked => locked,
            error = self.unwanted(|| true) => Err(error),
        }
    }

    /// A write that another's lock holds back is withdrawn by taking its permission away. That is asked for as the
    /// write goes into a tick, so one that is in a tick already runs to its end.
    pub async fn write<T, F: Future<Output = Result<T>>>(
        &self,
        is_allowed: node::Permission,
        is_held_back: impl Fn() -> bool,
        write: impl FnOnce(node::Permission) -> F,
    ) -> Result<T> {
        let withdrawal = Arc::new(OnceLock::<Error>::new());
        let permission: node::Permission = {
            let withdrawal = withdrawal.clone();
            Arc::new(move |catalog| withdrawal.get().map_or_else(|| is_allowed(catalog), |why| Err(why.clone())))
        };
        let withdraw = async {
            _ = withdrawal.set(tokio::select! {
                biased;
                error = self.unwanted(&is_held_back) => error,
                error = self.lock_timed_out(&is_held_back) => error,
            });
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            outcome = write(permission) => outcome,
            never = withdraw => match never {},
        }
    }

    /// Returns once `is_held_back` has been true for as long as `lock_timeout`. To wait for a tick does not count.
    async fn lock_timed_out(&self, is_held_back: impl Fn() -> bool) -> Error {
        let Some(mut left) = self.lock_timeout else { return std::future::pending().await };
        while !left.is_zero() {
            tokio::time::sleep(WANTED_PERIOD).await;
            if is_held_back() {
                left = left.saturating_sub(WANTED_PERIOD);
            }
        }
        timed_out()
    }

    /// Returns once the statement has been cancelled or has timed out, and `may_stop`.
    async fn unwanted(&self, may_stop: impl Fn() -> bool) -> Error {
        loop {
            tokio::time::sleep(WANTED_PERIOD).await;
            if let Err(why) = (self.is_wanted)()
                && may_stop()
            {
                return why;
            }
        }
    }
}

fn is_granted(outcome: Result<()>) -> Result<bool> {
    match outcome {
        Err(error) if error.sqlstate == LOCK_NOT_AVAILABLE => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

fn timed_out() -> Error {
    Error::new(LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
}
