//! Keeps a past time readable for a check, however long its reads wait and however often they start over.
//!
//! An open cursor holds its time, and every later one, for a lease. So a new one is opened each second, on two nodes in case one fails.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use client::{Client, Cluster};
use tokio::time::{sleep, timeout};

const RENEWAL: Duration = Duration::from_secs(1);
/// Well within a lease, so that another node is tried in time.
const MAX_SILENCE: Duration = Duration::from_secs(5);

/// Holds whichever time is `wanted`, if any, for as long as it is awaited.
pub async fn hold(cluster: &Cluster, first_node: usize, wanted: impl Fn() -> Option<u64>) -> Infallible {
    let keep_trying = async |mut client: Client| loop {
        // A time that is lost all the same shows as a missed check.
        let Err(_) = hold_on_one_node(&client, &wanted).await;
        client.move_on().await;
    };
    let mut elsewhere = cluster.client(first_node);
    elsewhere.move_on().await;
    tokio::select! {
        never = keep_trying(cluster.client(first_node)) => never,
        never = keep_trying(elsewhere) => never,
    }
}

async fn hold_on_one_node(client: &Client, wanted: &impl Fn() -> Option<u64>) -> Result<Infallible> {
    let session = client.session().await?;
    let mut open_cursor = None;
    loop {
        let statements = match (wanted(), open_cursor.take()) {
            (None, None) => String::new(),
            (None, Some(_)) => "ROLLBACK".to_owned(),
            (Some(time), old) => {
                let new = *open_cursor.insert(if old == Some("even") { "odd" } else { "even" });
                let declare = format!("DECLARE {new} CURSOR FOR SELECT 1 FROM routes AS OF {time}");
                old.map_or_else(|| format!("BEGIN; {declare}"), |old| format!("{declare}; CLOSE {old}"))
            }
        };
        if !statements.is_empty() {
            timeout(MAX_SILENCE, session.execute(&statements)).await??;
        }
        sleep(RENEWAL).await;
    }
}
