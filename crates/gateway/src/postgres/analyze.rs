//! `EXPLAIN ANALYZE`, which runs a query as its transaction would.

use std::time::Instant;

use datafusion::common::ScalarValue;
use sql::{Error, Query, Result, Statement};

use super::connection::Connection;
use super::statement::Parsed;

impl Connection {
    /// The lines that follow the plan. A lookup is timed by the long path.
    pub async fn analyze(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        values: &[ScalarValue],
    ) -> Result<Vec<String>> {
        let began = Instant::now();
        let (plan, source) = self.read(parsed, subject).await?;
        if plan.locks_rows() || !matches!(subject, Statement::Query(Query { as_of: None, .. })) {
            return Err(Error::unsupported("EXPLAIN ANALYZE with FOR UPDATE or AS OF"));
        }
        self.require(plan.need())?;
        self.interrupt.guard(&mut self.wire, plan.analyze(Some(source), values, began.elapsed())).await
    }
}
