//! Notices when someone else has changed a sink's rows. Nothing in PostgreSQL's catalog shows that, so the table is read now and
//! then, on a connection of its own, and compared with the sums that the sink has committed with it.

use std::time::{Duration, Instant};

use sql::Result;

use super::owner::Ownership;
use super::{Table, statements};
use crate::postgres::Server;

const MIN_SPACING: Duration = Duration::from_secs(60);
/// It reads for at most one part in this many of the time.
const TIME_SHARE: u32 = 100;

/// Ends once the table differs. `measure` is the query for its contents.
pub async fn until_changed(server: Server, ownership: Ownership, measure: String) {
    let mut spacing = MIN_SPACING;
    loop {
        tokio::time::sleep(spacing).await;
        let began = Instant::now();
        match is_changed(&server, &ownership, &measure).await {
            Ok(true) => return,
            Ok(false) => spacing = MIN_SPACING.max(began.elapsed() * TIME_SHARE),
            Err(error) => tracing::debug!(%error, "a sink's table is left for the next review"),
        }
    }
}

async fn is_changed(server: &Server, ownership: &Ownership, measure: &str) -> Result<bool> {
    let client = Table::prepared(server.connect().await?, statements::SETTINGS).await?;
    let client = Table::prepared(client, &ownership.begin_reading()).await?;
    ownership.is_changed(&client, measure).await
}
