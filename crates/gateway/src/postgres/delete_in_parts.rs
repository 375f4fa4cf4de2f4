//! `DELETE` and `TRUNCATE` of any size, for a session that has chosen that over their taking effect at one time.

use datafusion::common::ScalarValue;
use session::sweep::{Signs, Sweep};
use session::transaction::must_be_alone;
use sql::{Error, Need, Result, Source, SqlState, Statement, Verb};

use super::connection::Connection;
use super::statement::Parsed;

/// It lifts the limit on a deletion's size. It is off because others see each part, and an error undoes none. Turn it on
/// for a deletion that is refused as too large. See journal 391.
pub const SETTING: &str = "delete_in_parts";

/// Adds the way out to the error of a deletion that was too large.
pub fn suggest(verb: Verb, error: Error) -> Error {
    match (verb, error.sqlstate) {
        (Verb::Delete | Verb::Truncate, SqlState::OUT_OF_MEMORY | SqlState::LIMIT_EXCEEDED) => {
            error.with_hint(format!(
                "Nothing was applied. To delete any number of rows, though not all at one time, SET {SETTING} = on."
            ))
        }
        _ => error,
    }
}

impl Connection {
    pub fn deletes_in_parts(&self, verb: Verb) -> bool {
        matches!(verb, Verb::Delete | Verb::Truncate) && self.settings.chosen(SETTING) == Some("on")
    }

    /// Gives how many rows it removed.
    pub async fn delete_in_parts(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        parameters: &[ScalarValue],
        is_last: bool,
    ) -> Result<u64> {
        self.begin_change(Need::AnyWrite).await?;
        if !(is_last && self.transaction.is_blank()) {
            return Err(must_be_alone(&format!("with {SETTING}, a DELETE or a TRUNCATE")));
        }
        let node = &self.frontend.node;
        let start = self.interrupt.guard(&mut self.wire, node.read(None)).await?;
        let plan = parsed.plan(&self.session, start.catalog(), subject)?;
        self.require(plan.need())?;
        let scan = plan.rows_to_remove(start.time(), parameters)?.ok_or_else(|| {
            Error::unsupported(format!("with {SETTING}, a DELETE with a subquery, USING, random() or RETURNING"))
        })?;
        let truncates = matches!(subject, Statement::Write(write) if matches!(write.verb, Verb::Truncate));
        let signs = if truncates { Signs::Both } else { Signs::Positive };
        let mut sweep = Sweep::new(node, start, scan, signs, self.caller.permission(plan.need()))?;
        let mut removed: u64 = 0;
        let sweeping = async {
            while let Some(part) = sweep.next_part().await? {
                removed = removed.saturating_add(sweep.retract(part).await?);
                node::next_request();
            }
            Ok(())
        };
        if let Err(error) = self.interrupt.guard(&mut self.wire, sweeping).await {
            let detail = format!("At least {removed} rows were deleted, and stay so.");
            return Err(error.with_detail(detail).with_hint("Run the statement again to delete the rest."));
        }
        self.interrupt.mark_committed();
        Ok(removed)
    }
}
