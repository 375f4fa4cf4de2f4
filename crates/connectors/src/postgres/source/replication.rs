//! A connection for replication, which is read on a thread of its own.
//!
//! PostgreSQL sends each change by itself. A reader that sleeps on the socket must be woken for each, which costs both sides
//! more than the change does. So this thread naps whenever it has read all that there is, and finds many when it wakes.

use std::time::Duration;

use pgwire_replication::{ReplicationClient, ReplicationConfig, ReplicationEvent};
use sql::{Error, Result};
use tokio::sync::oneshot;

use crate::postgres::connect::{CONNECTION_FAILURE, describe_replication};

const NAP: Duration = Duration::from_millis(1);

/// It takes commands until it is started. Dropping it ends its thread, and closes it at once.
pub struct Replication(pub ReplicationClient, #[expect(dead_code)] oneshot::Sender<()>);

impl Replication {
    pub async fn connect(config: ReplicationConfig) -> Result<Self> {
        let (reply, connected) = oneshot::channel();
        let (keep, dropped) = oneshot::channel();
        let read = move || {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_all().on_thread_park(|| std::thread::sleep(NAP)).build()?;
            runtime.block_on(async {
                _ = reply.send(ReplicationClient::connect_gated(config).await);
                _ = dropped.await;
            });
            std::io::Result::Ok(())
        };
        std::thread::Builder::new().name("replication".to_owned()).spawn(read).map_err(Error::internal)?;
        let client = connected.await.map_err(|_| Error::internal("a thread for replication could not be set up"))?;
        Ok(Self(client.map_err(describe_replication)?, keep))
    }

    pub async fn next(&mut self) -> Result<ReplicationEvent> {
        let ended = || Error::new(CONNECTION_FAILURE, "PostgreSQL has ended the replication");
        self.0.recv().await.map_err(describe_replication)?.ok_or_else(ended)
    }
}
