//! A connection for replication. It takes commands until it is started, and gives the log's events from then on.

use pgwire_replication::{ReplicationClient, ReplicationConfig, ReplicationEvent};
use sql::{Error, Result};

use crate::postgres::connect::{CONNECTION_FAILURE, describe_replication};

/// Dropping it closes it at once.
pub struct Replication(pub ReplicationClient);

impl Replication {
    pub async fn connect(config: ReplicationConfig) -> Result<Self> {
        ReplicationClient::connect_gated(config).await.map(Self).map_err(describe_replication)
    }

    pub async fn next(&mut self) -> Result<ReplicationEvent> {
        let ended = || Error::new(CONNECTION_FAILURE, "PostgreSQL has ended the replication");
        self.0.recv().await.map_err(describe_replication)?.ok_or_else(ended)
    }
}

impl Drop for Replication {
    fn drop(&mut self) {
        self.0.abort();
    }
}
