//! Load machines wait for one another through a table in the cluster, and need no other link.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::ledger::Ledger;
use super::tally::for_each_row;
use client::{Client, Cluster};

pub const TABLE: &str =
    "CREATE TABLE load_machines (meeting INTEGER, machine INTEGER, arrived_ms BIGINT, seen BIGINT, parcels BIGINT)";

pub const CREATED: u8 = 0;
pub const PRELOADED: u8 = 1;
pub const SUBSCRIBED: u8 = 2;
pub const DRAINED: u8 = 3;

const POLL: Duration = Duration::from_millis(250);
/// Long enough for every machine to learn that all have arrived. To look, it asks every node.
const NOTICE_MS: u64 = 2_000;
const NOTICE_MS_A_WORKER: u64 = 20;
const TIME_LIMIT_MS: u64 = 3_600_000;

/// What all load machines agree on when they part.
pub struct Outcome {
    /// A complete time that includes all that they wrote before they arrived.
    pub time: u64,
    /// A whole second, soon.
    pub resume_ms: u64,
    /// About what the cluster's time will be then, whatever its clocks say.
    pub resume_time: u64,
}

#[derive(Clone, Copy)]
struct Arrival {
    at_ms: u64,
    /// The latest time that the machine had seen.
    time: u64,
    /// Machines that count the cluster's workers differently disagree on this, and would spoil the run.
    parcels: u64,
}

impl Arrival {
    fn outcome(self, notice_ms: u64) -> Outcome {
        let resume_ms = (self.at_ms + notice_ms).next_multiple_of(1_000);
        Outcome { time: self.time, resume_ms, resume_time: self.time + resume_ms - self.at_ms }
    }
}

/// Returns once every load machine has arrived at `meeting`.
pub async fn attend(cluster: &Cluster, ledger: &Ledger, meeting: u8) -> Result<Outcome> {
    let (settings, mine) = (
        ledger.settings,
        Arrival { at_ms: ledger.now_ms(), time: ledger.latest_time(), parcels: ledger.settings.workload.parcels },
    );
    if settings.machines == 1 {
        return Ok(mine.outcome(0));
    }
    let mut client = cluster.client(settings.machine as usize);
    let mut trouble = String::new();
    while ledger.now_ms() < mine.at_ms + TIME_LIMIT_MS {
        match arrivals(&mut client, meeting, settings.machine, mine).await {
            Ok(arrivals) if arrivals.len() == settings.machines as usize => {
                let later =
                    |a: Arrival, b: Arrival| Arrival { at_ms: a.at_ms.max(b.at_ms), time: a.time.max(b.time), ..a };
                let agree = arrivals.values().all(|arrival| arrival.parcels == mine.parcels);
                ensure!(agree, "the load machines have different flags, or found different nodes up");
                return Ok(arrivals
                    .into_values()
                    .fold(mine, later)
                    .outcome(NOTICE_MS + NOTICE_MS_A_WORKER * u64::from(settings.workers)));
            }
            Ok(arrivals) => trouble = format!("only {:?} came", arrivals.keys()),
            Err(error) => {
                trouble = format!("{error:#}");
                client.move_on().await;
            }
        }
        tokio::time::sleep(POLL).await;
    }
    bail!("waited an hour for the other load machines: {trouble}")
}

/// Who has arrived. Signs in if need be.
async fn arrivals(client: &mut Client, meeting: u8, machine: u32, mine: Arrival) -> Result<BTreeMap<i64, Arrival>> {
    let mut arrivals = BTreeMap::new();
    let mut note = |row: &[i64], _| {
        let &[machine, at_ms, time, parcels] = row else { bail!("load_machines has the row {row:?}") };
        arrivals.insert(machine, Arrival { at_ms: at_ms as u64, time: time as u64, parcels: parcels as u64 });
        Ok(())
    };
    let sql = format!("SELECT machine, arrived_ms, seen, parcels FROM load_machines WHERE meeting = {meeting}");
    client.query(&sql, None, |batch| for_each_row(&batch, &mut note)).await?;
    if !arrivals.contains_key(&machine.into()) {
        let Arrival { at_ms, time, parcels } = mine;
        let row = format!("{meeting}, {machine}, {at_ms}, {time}, {parcels}");
        client.execute(&format!("INSERT INTO load_machines VALUES ({row})")).await?;
    }
    Ok(arrivals)
}
