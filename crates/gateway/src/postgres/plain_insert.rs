//! Takes the many rows of an `INSERT` as those of a `COPY` are taken, a column at a time.
//!
//! The statement is still planned, which checks its columns and its user's rights. Rows that can't be taken so are left to a plan,
//! which also words the error if there is one.

use arrow::array::RecordBatch;
use sql::{Prepared, Result, Statement};

use super::connection::Connection;
use super::execute::Outcome;
use super::long_insert::{LongUpsert, Piece};
use super::rows::Rows;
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

    /// `text` without its later rows, if it is one `INSERT ... ON CONFLICT` of many constants.
    pub(super) fn parse_long_upsert(&mut self, text: &str) -> Option<Parsed> {
        let upsert = LongUpsert::of(text)?;
        let short = upsert.with_first_row();
        let _parsing = self.frontend.memory_for(&short).ok()?;
        let [statement @ Statement::Write(_)] = <[_; 1]>::try_from(self.parse_in_time(&short).ok()?).ok()? else {
            return None;
        };
        let mut parsed = Parsed::new(Some(statement), &[]);
        parsed.memory = Some(self.frontend.charge(upsert.working_bytes()).ok()?);
        parsed.long_upsert = Some(upsert);
        Some(parsed)
    }

    pub(super) async fn run_long_upsert(&mut self, parsed: &Parsed) -> Result<()> {
        self.wire.end_turn();
        let tag = match self.execute(parsed, &[], true).await? {
            Outcome::Done(tag) => tag,
            Outcome::Rows(rows) => self.send_as_text(rows).await?,
            Outcome::Fetch { .. } => unreachable!("a write fetches from no cursor"),
        };
        self.complete(tag, true).await
    }

    /// As [`Self::write`]. `plan` has only the first row.
    pub(super) async fn write_long_upsert(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        plan: &Prepared,
        upsert: &LongUpsert,
    ) -> Result<(u64, Option<Rows>)> {
        let fields = plan.plainly_inserted().filter(|_| plan.upserts_by_columns());
        if let Some(rows) = fields.and_then(|fields| upsert.rows().columns(&fields))
            && let Some(outcome) = self.upsert_by_columns(parsed, subject, plan, rows).await?
        {
            return Ok(outcome);
        }
        let _memory = self.frontend.memory_for(&upsert.text)?;
        let [whole] = &self.parse_in_time(&upsert.text)?[..] else {
            return Err(sql::Error::internal("more rows have made other statements of an upsert"));
        };
        Box::pin(self.write(&Parsed::new(None, &[]), whole, &[], false)).await
    }

    /// As [`Self::write`], if `rows` are taken in the place of those of `plan`. If not, nothing is written.
    pub(super) async fn upsert_by_columns(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        plan: &Prepared,
        rows: RecordBatch,
    ) -> Result<Option<(u64, Option<Rows>)>> {
        let plan_again = |catalog: &_| {
            let plan = parsed.plan(&self.session, catalog, subject)?;
            self.frontend.access.require(&self.caller, plan.need()).map(|()| plan)
        };
        let upsert = Box::pin(self.transaction.upsert(plan, rows, &self.session, plan_again));
        let Some((rows, returned)) = self.interrupt.guard(&mut self.wire, upsert).await? else { return Ok(None) };
        Ok(Some((rows, self.charged_answer(plan, returned)?)))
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
