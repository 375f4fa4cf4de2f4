//! `DROP PRODUCER`. It can't be undone, so it is refused as a part of any larger transaction.
//!
//! Nothing else ever forgets a producer's last number: if age did, a batch that is sent again would take effect twice.

use session::access::Caller;
use sql::{DropProducer, Error, Result, Rights, SqlState};

use super::connection::Connection;

const UNDEFINED_OBJECT: SqlState = SqlState::new(b"42704");

impl Connection {
    pub async fn drop_producer(&mut self, statement: &DropProducer) -> Result<()> {
        let DropProducer { name, user, if_exists } = statement;
        let caller = self.caller.clone();
        let user = user.as_deref().unwrap_or(&caller.name);
        let needed = if user == &*caller.name { Rights::Write } else { Rights::Administer };
        self.begin_change(needed).await?;
        self.transaction.refuse_in_block("DROP PRODUCER")?;
        self.transaction.let_go();
        let producer = Caller::producer_of(user, name)?;
        let node = self.frontend.node.clone();
        let last_number = self.interrupt.guard(&mut self.wire, node.last_number(&producer)).await?;
        self.require(needed)?;
        if last_number.is_none() {
            let message = format!("producer \"{name}\" does not exist");
            if !if_exists {
                return Err(Error::new(UNDEFINED_OBJECT, message));
            }
            self.wire.put_notice("NOTICE", &format!("{message}, skipping"));
            return Ok(());
        }
        node.producer(&producer, caller.permission(needed)).await?.erase().await?;
        tracing::info!(by = &*caller.name, producer = name, user, "dropped a producer");
        Ok(())
    }
}
