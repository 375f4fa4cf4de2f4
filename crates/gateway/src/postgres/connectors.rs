//! The statements about sources, sinks and secrets.

use session::transaction::must_be_alone;
use sql::{ConnectorAction, ConnectorChange, Error, Result, Rights, Statement};
use tokio_util::task::AbortOnDropHandle;

use super::connection::Connection;

impl Connection {
    pub async fn change_connector(&mut self, change: &ConnectorChange) -> Result<()> {
        self.begin_change(Rights::Administer).await?;
        self.transaction.refuse_in_block(&change.tag())?;
        self.transaction.let_go();
        let execution = connectors::execute(
            self.frontend.clone(),
            self.caller.clone(),
            change.clone(),
            self.session.path().clone(),
            self.session.zone().clone(),
            self.session.unenforced,
        );
        let execution = AbortOnDropHandle::new(self.frontend.sql_runtime.spawn(execution));
        let outcome = async { execution.await.map_err(Error::internal)? };
        for notice in self.interrupt.guard(&mut self.wire, outcome).await? {
            self.wire.put_notice("NOTICE", &notice);
        }
        Ok(())
    }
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
