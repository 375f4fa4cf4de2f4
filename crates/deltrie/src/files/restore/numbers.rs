//! The producers' numbers on their way into a cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use client::Client;

use super::is_held_back;
use crate::files::current_time;

pub const PRODUCERS_FAILED: &str = "cannot restore the producers";

/// Those that have no number get the dump's.
pub async fn hold_back(client: &mut Client, numbers: &BTreeMap<String, u64>) -> Result<()> {
    let found = set_numbers(client, numbers, false).await;
    found.and_then(|found| check_numbers(numbers, &found, true)).context(PRODUCERS_FAILED)
}

/// The last numbers of those that have saved a batch after `time`. One that a dump of that time lacks is ahead of it.
pub async fn later_producers(client: &mut Client, time: u64) -> Result<BTreeMap<String, u64>> {
    let now = current_time(client).await?;
    match client.producers_after(time, now).await {
        // The run that holds them back has looked.
        Err(error) if is_held_back(&error) => Ok(BTreeMap::new()),
        producers => producers.context(PRODUCERS_FAILED),
    }
}

/// Even if a producer `may_be_ahead` of the dump, that is only by batches that this cluster has applied itself.
pub fn check_numbers(
    dumped: &BTreeMap<String, u64>,
    present: &BTreeMap<String, (u64, bool)>,
    may_be_ahead: bool,
) -> Result<()> {
    let is_in_the_way = |name: &&String| {
        let (last, is_restored) = present.get(*name).copied().unwrap_or_default();
        (1..dumped[*name]).contains(&last) || (is_restored || !may_be_ahead) && last > dumped[*name]
    };
    let drops =
        Vec::from_iter(dumped.keys().filter(is_in_the_way).map(|name| format!("DROP PRODUCER {};", spelled(name))));
    ensure!(
        drops.is_empty(),
        "some have other numbers here, and would double or skip batches, so no rows were restored. First run {}",
        drops.join("\n")
    );
    Ok(())
}

/// As `DROP PRODUCER` names it.
pub fn spelled(producer: &str) -> String {
    match producer.split_once('\t') {
        Some((name, user)) => format!("{} FOR USER {}", sql::quote_identifier(name), sql::quote_identifier(user)),
        None => sql::quote_identifier(producer).to_string(),
    }
}

/// As [`Client::restore_producers`], for any number of them.
pub async fn set_numbers(
    client: &mut Client,
    numbers: &BTreeMap<String, u64>,
    has_rows: bool,
) -> Result<BTreeMap<String, (u64, bool)>> {
    let all = Vec::from_iter(numbers.iter().map(|(name, seq)| (name.as_str(), *seq)));
    let mut present = BTreeMap::new();
    for some in all.chunks(gateway::MAX_PRODUCERS_A_CALL) {
        present.extend(client.restore_producers(&some.iter().copied().collect(), has_rows).await?);
    }
    Ok(present)
}
