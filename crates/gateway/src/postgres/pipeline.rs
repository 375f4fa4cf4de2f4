//! Looks at the statements that a client has sent ahead, so that a run of writes by key waits for one lock and one read.
//!
//! Each statement is still run and answered in its turn.

use session::replaced;
use sql::{KeyedWrite, Prepared, Reach, Result, Statement, Verb, Write};

use super::connection::Connection;
use super::wire::{Bind, Request};

const MAX_STATEMENTS_AHEAD: usize = 1_000;

impl Connection {
    /// Locks and reads the key of `write`, and those of the writes by key that follow it without a break.
    pub async fn fetch_ahead(&mut self, plan: &Prepared, write: &KeyedWrite) -> Result<()> {
        if self.wire.next_tag() != Some(b'B') || !self.transaction.must_fetch(write)? {
            return Ok(());
        }
        let mut ahead = Vec::new();
        let mut bound = None;
        for request in self.wire.arrived() {
            match (request, bound.take()) {
                (Request::Bind(bind), None) => bound = Some(bind),
                (Request::Describe(_) | Request::Flush, bind) => bound = bind,
                (Request::Execute { portal, .. }, Some(bind))
                    if portal == bind.portal && ahead.len() < MAX_STATEMENTS_AHEAD =>
                {
                    let Some(write) = self.keyed_write(&bind) else { break };
                    ahead.push(write);
                }
                _ => break,
            }
        }
        let writes = Vec::from_iter([write].into_iter().chain(&ahead));
        match self.interrupt.guard(&mut self.wire, self.transaction.fetch(&writes)).await {
            Err(error) => Err(replaced::explain(&self.frontend.node, plan, error).await),
            fetched => fetched,
        }
    }

    /// A statement that would fail gives `None`, and fails in its turn.
    fn keyed_write(&mut self, bind: &Bind) -> Option<KeyedWrite> {
        let parsed = self.statements.get(&bind.statement)?;
        let subject = parsed.statement.as_ref().filter(|statement| matches!(statement, Statement::Write(_)))?;
        let catalog = self.transaction.preview(&self.frontend.node.known_catalog()).ok()?;
        let plan = parsed.plan(&self.session, &catalog, subject).ok().filter(|plan| plan.needs_lock())?;
        self.require(plan.need()).ok()?;
        match plan.reach(self.transaction.now(), &parsed.decode_parameters(bind).ok()?).ok()? {
            Reach::OneKey(write) => Some(write),
            Reach::Scans(_) => None,
        }
    }

    /// Before each `Execute` of a `statement`, and before each simple query, which gives none.
    /// The rows of a driver's batch share one lookup of their keys. That is due before anything else runs.
    pub async fn follow_batch(&mut self, statement: Option<&Statement>) -> Result<()> {
        let next = self.wire.next_bound_statement().and_then(|name| self.statements.get(name)?.statement.as_ref());
        let was_in_batch = std::mem::replace(&mut self.is_in_batch, is_insert(statement) && is_insert(next));
        if was_in_batch && !is_insert(statement) && !self.transaction.has_failed() {
            Box::pin(self.check_inserts(false)).await?;
        }
        Ok(())
    }
}

fn is_insert(statement: Option<&Statement>) -> bool {
    matches!(statement, Some(Statement::Write(Write { verb: Verb::Insert, .. })))
}
