//! Notices that a sink waits for an answer which will not come. TCP does not, if the backend is frozen or has vanished behind a proxy.
//!
//! A statement may rightly take any time, as for a lock. So another connection asks the server what became of the sink's backend.

use std::time::Duration;

use sql::{Error, Result};
use tokio_postgres::types::Type;

use crate::postgres::{CONNECTION_FAILURE, Server, describe};

const ASKING_TIME_LIMIT: Duration = Duration::from_secs(15);
/// A state that this user may not see counts as work.
const IS_AT_WORK: &str = "SELECT FROM pg_stat_activity WHERE application_name = $1
    AND (state LIKE 'idle%' AND state_change < now() - make_interval(secs => $2)) IS NOT TRUE";

pub struct Watch {
    pub server: Server,
    /// The `application_name` of the sink's connection.
    pub writer: String,
}

impl Watch {
    /// Waits for `work` on the sink's connection, unless the server says that its backend is gone, or has long been idle.
    pub async fn over<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let limit = self.server.silence_limit();
        let silence = async {
            loop {
                tokio::time::sleep(limit).await;
                // A server that takes no other connection may still be at work on this one.
                if let Ok(Ok(false)) = tokio::time::timeout(ASKING_TIME_LIMIT, self.is_at_work()).await {
                    let message = format!("PostgreSQL has not answered for {limit:?}, and is not working on it");
                    return Error::new(CONNECTION_FAILURE, message);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = silence => Err(error),
        }
    }

    async fn is_at_work(&self) -> Result<bool> {
        let (client, seconds) = (self.server.connect().await?, self.server.silence_limit().as_secs_f64());
        let found = client.query_typed(IS_AT_WORK, &[(&self.writer, Type::TEXT), (&seconds, Type::FLOAT8)]).await;
        Ok(!found.map_err(|error| describe(&error))?.is_empty())
    }
}
