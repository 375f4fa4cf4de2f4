//! Load machines wait for one another through a table in the cluster, and need no other link.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};

use super::ledger::Ledger;
use super::tally::for_each_row;
use crate::client::{Client, Cluster};

pub const TABLE: &str = "CREATE TABLE load_machines (meeting INTEGER, machine INTEGER, arrived_ms BIGINT)";

pub const CREATED: u8 = 0;
pub const PRELOADED: u8 = 1;
pub const SUBSCRIBED: u8 = 2;
pub const DRAINED: u8 = 3;

const POLL: Duration = Duration::from_millis(250);
/// Long enough for every machine to learn that all have arrived.
const NOTICE_MS: u64 = 2_000;
const PATIENCE_MS: u64 = 3_600_000;

pub struct Outcome {
    /// A complete time that includes all that the machines wrote before they arrived.
    pub time: u64,
    /// A whole second, soon, that is the same for all of them.
    pub resume_ms: u64,
}

/// Returns once every load machine has arrived at `meeting`.
pub async fn attend(cluster: &Cluster, ledger: &Ledger, meeting: u8) -> Result<Outcome> {
    let (settings, arrived_ms) = (ledger.settings, ledger.now_ms());
    if settings.machines == 1 {
        return Ok(Outcome { time: ledger.latest_time(), resume_ms: arrived_ms.next_multiple_of(1_000) });
    }
    let mut client = cluster.client(settings.machine as usize);
    let mut trouble = String::new();
    while ledger.now_ms() < arrived_ms + PATIENCE_MS {
        match arrivals(&mut client, meeting, settings.machine, arrived_ms).await {
            Ok((time, arrivals)) if arrivals.len() == settings.machines as usize => {
                let last_ms = arrivals.into_values().max().unwrap_or(arrived_ms);
                return Ok(Outcome { time, resume_ms: (last_ms + NOTICE_MS).next_multiple_of(1_000) });
            }
            Ok((_, arrivals)) => trouble = format!("only {:?} came", arrivals.keys()),
            Err(error) => {
                trouble = format!("{error:#}");
                client.move_on().await;
            }
        }
        tokio::time::sleep(POLL).await;
    }
    bail!("waited an hour for the other load machines: {trouble}")
}

/// Who has arrived and when, and the time at which that was read. Signs in if need be.
async fn arrivals(client: &mut Client, meeting: u8, machine: u32, now_ms: u64) -> Result<(u64, BTreeMap<i64, u64>)> {
    let mut arrivals = BTreeMap::new();
    let mut note = |row: &[i64], _| {
        arrivals.extend(row.chunks_exact(2).map(|pair| (pair[0], pair[1] as u64)));
        Ok(())
    };
    let sql = format!("SELECT machine, arrived_ms FROM load_machines WHERE meeting = {meeting}");
    let time = client.query(&sql, None, |batch| for_each_row(&batch, &mut note)).await?;
    if !arrivals.contains_key(&machine.into()) {
        client.execute(&format!("INSERT INTO load_machines VALUES ({meeting}, {machine}, {now_ms})")).await?;
    }
    Ok((time, arrivals))
}
