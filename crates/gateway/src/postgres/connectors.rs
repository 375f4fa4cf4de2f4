//! The statements about sources, sinks and secrets.

use std::sync::Arc;

use arrow::datatypes::Schema;
use connectors::verify::{self, Report};
use session::transaction::must_be_alone;
use sql::{ConnectorAction, ConnectorChange, Error, Result, Rights, Statement};
use tokio_util::task::AbortOnDropHandle;

use super::connection::Connection;
use super::execute::{Outcome, text_schema};
use super::rows::Rows;

impl Connection {
    pub async fn change_connector(&mut self, change: &ConnectorChange) -> Result<Outcome> {
        self.begin_change(Rights::Administer).await?;
        self.transaction.refuse_in_block(&change.tag())?;
        self.transaction.let_go();
        let (frontend, caller, session) = (self.frontend.clone(), self.caller.clone(), &self.session);
        let execution = if let ConnectorAction::Check { repairs } = change.action {
            self.frontend.sql_runtime.spawn(verify::verify(frontend, caller, change.clone(), repairs))
        } else {
            let (path, zone) = (session.path().clone(), session.zone().clone());
            let notices = connectors::execute(frontend, caller, change.clone(), path, zone, session.unenforced);
            self.frontend.sql_runtime.spawn(async { Ok(Report { notices: notices.await?, rows: Vec::new() }) })
        };
        let execution = AbortOnDropHandle::new(execution);
        let outcome = async { execution.await.map_err(Error::internal)? };
        let Report { rows, notices } = self.interrupt.guard(&mut self.wire, outcome).await?;
        notices.iter().for_each(|notice| self.wire.put_notice("NOTICE", notice));
        if schema_of(change).is_none() {
            return Ok(Outcome::Done(change.tag()));
        }
        let column = |(at, name): (usize, &str)| (name.to_owned(), rows.iter().map(|row| row[at].clone()).collect());
        Rows::text("CHECK", verify::COLUMNS.into_iter().enumerate().map(column).collect()).map(Outcome::Rows)
    }
}

/// That of its answer, if it has one.
pub fn schema_of(change: &ConnectorChange) -> Option<Arc<Schema>> {
    matches!(change.action, ConnectorAction::Check { .. }).then(|| text_schema(verify::COLUMNS.map(str::to_owned)))
}

/// Of `statements` that were sent together, only the last may drop a connector, since a later failure could not undo that.
pub fn refuse_early_drop(statements: &[Statement]) -> Result<()> {
    statements.iter().rev().skip(1).try_for_each(|statement| match statement {
        Statement::Connector(change) if matches!(change.action, ConnectorAction::Drop { .. }) => {
            Err(must_be_alone(&change.tag()))
        }
        _ => Ok(()),
    })
}
