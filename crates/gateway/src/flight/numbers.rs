//! The producers' last numbers, which go with a dump. Without them a producer would send all its batches again.
//!
//! Producers are named here as the cluster knows them, which includes their users.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use node::Time;
use serde::Deserialize;
use serde_json::{Value, json};
use session::access::Caller;
use session::{Frontend, introspection};
use sql::{Error, Result, Rights, SqlState};

use super::{from_json, invalid};
use crate::MAX_PRODUCERS_A_CALL;

/// What a map takes for an entry, beside the name's own bytes.
const ENTRY_BYTES: usize = 96;

/// One answer for each producer. They count as memory for queries until the client has read them.
pub async fn dump(frontend: &Frontend, body: &[u8]) -> Result<impl Iterator<Item = Value> + use<>> {
    #[derive(Deserialize)]
    struct Body {
        as_of: u64,
        #[serde(default)]
        with_tables: bool,
        /// Leaves out the commands' own, and those that have saved nothing after this time.
        after: Option<u64>,
    }
    let Body { as_of, with_tables, after } = from_json("the action's body", body)?;
    if with_tables {
        frontend.node.catalog().await?.check_sources_whole(|_| true, Time(as_of))?;
    }
    let mut numbers = frontend.node.last_numbers(Time(as_of)).await?;
    // A dump has a source's tables, and not the source.
    numbers.retain(|name, _| !name.ends_with(node::POSITION_SUFFIX));
    if let Some(after) = after {
        numbers.retain(|name, _| !name.starts_with(node::SHARED_PRODUCER_PREFIX));
        let if_later = async |(name, seq): (String, u64)| {
            let last = frontend.node.last_saved(&name).await?;
            Result::<_>::Ok(last.is_some_and(|(_, time)| time.0 > after).then_some((name, seq)))
        };
        let later = stream::iter(numbers).map(if_later).buffer_unordered(MAX_PRODUCERS_A_CALL);
        numbers = later.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    }
    let memory = frontend.charge(numbers.keys().map(|name| name.len() + ENTRY_BYTES).sum()).map_err(|error| {
        Error::new(error.sqlstate, "this node has no memory to spare for the producers' numbers")
            .with_hint("Try again.")
    })?;
    Ok(numbers.into_iter().map(move |number| {
        let _charged = &memory;
        json!(number)
    }))
}

/// For a load: as [`node::Node::retractions_beside`].
pub async fn retractions(frontend: &Frontend, body: &[u8]) -> Result<Value> {
    #[derive(Deserialize)]
    struct Body {
        oid: i32,
        producer: String,
    }
    let Body { oid, producer } = from_json("the action's body", body)?;
    let catalog = frontend.node.catalog().await?;
    let table = catalog.relations().find(|it| it.is_table() && introspection::oid(it) == oid);
    let table = table.ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, "the table has been dropped"))?;
    Ok(frontend.node.retractions_beside(table, &producer).await?.into())
}

/// Holds producers back, or with `has_rows` lets them go on. One that has no number gets the one that is given, and one
/// that is given 0 is left as it is. Gives each one's last number afterwards, and whether that is from a restore.
pub async fn restore(frontend: &Frontend, caller: &Caller, body: &[u8], has_rows: bool) -> Result<Value> {
    let numbers: BTreeMap<String, u64> = from_json("the action's body", body)?;
    if numbers.len() > MAX_PRODUCERS_A_CALL || numbers.values().any(|seq| *seq > i64::MAX as u64) {
        return Err(invalid(format!("a call restores up to {MAX_PRODUCERS_A_CALL} numbers, each below 2^63")));
    }
    if !numbers.keys().all(|name| caller.has_producer(name)) {
        frontend.access.require(caller, Rights::Administer)?;
    }
    let restore = async |(name, seq): (String, u64)| {
        let node = &frontend.node;
        // A claim would end the stream of a producer that is at work.
        let goes_on =
            async || Result::<_>::Ok(node.last_number(&name).await?.is_some() && !node.is_being_restored(&name).await?);
        if seq > 0 && !(has_rows && goes_on().await?) {
            let producer = node.producer(&name, caller.permission(Rights::Write)).await?;
            if has_rows { producer.release(seq).await } else { producer.hold_back(seq).await }?;
        }
        let last = node.last_number(&name).await?.unwrap_or_default();
        Result::<_>::Ok((name, last))
    };
    Ok(json!(BTreeMap::from_iter(try_join_all(numbers.into_iter().map(restore)).await?)))
}
