//! Answers a query by the short path for lookups, if it is one.
//!
//! As on the long path, the time comes first, and the statement is planned, and rights are checked, with its catalog.

mod exchange;
mod recent;
mod template;

use std::pin::pin;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use node::{ReadPoint, Time};
use session::Frontend;
use session::access::Caller;
use session::introspection::{self, Subject};
use sql::{Query, Result, Session, Statement};

use super::connection::Connection;
use super::rows::Rows;
use super::statement::Parsed;
pub use recent::RecentLookups;
pub use template::{Signature, Template};

impl Connection {
    /// `None` leaves the query to the long path.
    pub async fn look_up(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        parameters: &[ScalarValue],
    ) -> Result<Option<Rows>> {
        if !self.transaction.may_look_up() {
            return Ok(None);
        }
        if !parsed.was_lookup() && !Box::pin(self.may_be_lookup(parsed, subject)).await? {
            return Ok(None);
        }
        let now = self.transaction.now();
        let answer = pin!(find(&self.frontend, &self.caller, &self.session, parsed, subject, parameters, now));
        let Some((answer, time)) = self.interrupt.watch_if_slow(answer).await? else { return Ok(None) };
        self.transaction.note_lookup(time);
        Rows::whole(&answer, self.session.zone()).map(Some)
    }

    async fn may_be_lookup(&mut self, parsed: &Parsed, subject: &Statement) -> Result<bool> {
        let Statement::Query(Query { query, as_of: None }) = subject else { return Ok(false) };
        let catalog = self.frontend.node.known_catalog();
        let reads_data = matches!(introspection::subject(query, &catalog, self.session.path()), Subject::Data);
        Ok(reads_data && self.plan(parsed, subject).await?.may_be_lookup())
    }
}

/// The answer, and the time that it is of. `now` is the transaction's, if it has one.
async fn find(
    frontend: &Frontend,
    caller: &Caller,
    session: &Session,
    parsed: &Parsed,
    subject: &Statement,
    parameters: &[ScalarValue],
    now: Option<Time>,
) -> Option<(RecordBatch, Time)> {
    let plan = |point: &ReadPoint| {
        let plan = parsed.plan(session, &point.catalog, subject).ok()?;
        if !caller.is_administrator() {
            frontend.access.require(caller, plan.need()).ok()?;
        }
        plan.lookup(parameters, point.time, now.unwrap_or(point.time))
    };
    frontend.node.look_up(plan).await
}
