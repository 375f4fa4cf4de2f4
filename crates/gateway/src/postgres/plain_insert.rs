//! Takes the many rows of a plain `INSERT` as those of a `COPY` are taken, a column at a time.
//!
//! The statement is still planned, which checks its columns and its user's rights. Rows that can't be taken so are left to a plan,
//! which also words the error if there is one.

use arrow::array::RecordBatch;
use sql::{Prepared, Result};

use super::connection::Connection;
use super::long_insert::Piece;
use super::statement::Parsed;

impl Connection {
    /// Gives the number of rows.
    pub(super) async fn insert_each(&mut self, pieces: impl Iterator<Item = Piece<'_>>) -> Result<u64> {
        let mut rows = 0;
        let mut plan = None;
        for piece in pieces {
            let text = piece.statement();
            let _memory = self.frontend.memory_for(&text)?;
            if plan.is_none()
                && let [statement] = &sql::parse(&piece.first_row().statement())?[..]
            {
                plan = Some(self.plan_confirmed(&Parsed::new(None, &[]), statement).await?);
            }
            if let Some(plan) = &plan
                && let Some(columns) = plan.plainly_inserted().and_then(|fields| piece.columns(&fields))
                && self.insert_by_columns(plan, &columns).await?
            {
                rows += columns.num_rows() as u64;
            } else {
                for statement in sql::parse(&text)? {
                    rows += self.write(&Parsed::new(None, &[]), &statement, &[], false).await?.0;
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(rows)
    }

    /// Says whether `rows` were taken. If not, nothing is written.
    pub(super) async fn insert_by_columns(&mut self, plan: &Prepared, rows: &RecordBatch) -> Result<bool> {
        self.require(plan.need())?;
        let table = plan.target().expect("an insert has a table");
        let now = self.interrupt.guard(&mut self.wire, self.transaction.time_for(table)).await?;
        let rows = table.settle_zone(rows.clone(), self.session.zone(), now);
        match rows.and_then(|rows| self.transaction.insert(table, &rows, &self.session, now)) {
            // A plan would only wait for the cluster a second time.
            Err(error) if error.sqlstate == node::UNAVAILABLE => Err(error),
            outcome => Ok(outcome.is_ok()),
        }
    }
}
