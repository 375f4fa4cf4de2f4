//! The statements about sources, sinks and secrets.

use sql::{ConnectorChange, Error, Result, Rights};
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
        );
        let execution = AbortOnDropHandle::new(self.frontend.sql_runtime.spawn(execution));
        let outcome = async { execution.await.map_err(Error::internal)? };
        for notice in self.interrupt.guard(&mut self.wire, outcome).await? {
            self.wire.put_notice("NOTICE", &notice);
        }
        Ok(())
    }
}
