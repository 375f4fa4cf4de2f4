//! Answers a query by the short path for lookups, if it is one.
//!
//! As on the long path, the time comes first, and the statement is planned, and rights are checked, with its catalog.

mod recent;
mod template;

use std::pin::pin;

use datafusion::common::ScalarValue;
use session::introspection::{self, Subject};
use sql::{Query, Result, Statement};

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
        let node = &self.frontend.node;
        let answer = pin!(async {
            let point = node.read_point().await?;
            let plan = parsed.plan(&self.session, &point.catalog, subject).ok()?;
            self.frontend.access.require(&self.caller, plan.need()).ok()?;
            let lookup = plan.lookup(parameters, point.time, self.transaction.now().unwrap_or(point.time))?;
            let answer = node.look_up(&point, &lookup).await?;
            self.transaction.note_lookup(point.time);
            Some(answer)
        });
        let answer = self.interrupt.watch_if_slow(answer).await?;
        answer.map(|answer| Rows::whole(&answer, self.session.zone())).transpose()
    }

    async fn may_be_lookup(&mut self, parsed: &Parsed, subject: &Statement) -> Result<bool> {
        let Statement::Query(Query { query, as_of: None }) = subject else { return Ok(false) };
        let reads_data = matches!(introspection::subject(query, &self.frontend.node.known_catalog()), Subject::Data);
        Ok(reads_data && self.plan(parsed, subject).await?.may_be_lookup())
    }
}
