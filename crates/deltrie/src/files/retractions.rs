//! Whether anything has retracted from a table since a load began, and so may have taken away the load's first rows.
//!
//! The cluster counts such writes. A load stores the count from before its first batch, which later runs compare.

use anyhow::{Context, Result};
use client::Client;
use serde_json::json;

use super::flag::Register;
use super::{Definition, send};

/// For a load that may have saved no batch yet.
pub async fn begin(client: &mut Client, table: &Definition, load: &str) -> Result<()> {
    // In this order, so that the count is from before the first batch of any run.
    let number = number(client, table, load).await?;
    if send::saved_batches(client, load).await? == 0 {
        let mut first = first(client, load).await?;
        if first.value != Some(number) {
            first.write(client, number).await?;
        }
    }
    Ok(())
}

/// The loads of earlier releases have stored no count, and only learn that their table was emptied.
pub async fn any_since(client: &mut Client, table: &Definition, load: &str) -> Result<bool> {
    let Some(first) = first(client, load).await?.value else { return Ok(false) };
    Ok(number(client, table, load).await? != first)
}

async fn first(client: &mut Client, load: &str) -> Result<Register> {
    Register::read(client, format!("retractions {load}")).await
}

/// One more than the count, since no mark has the number 0.
async fn number(client: &mut Client, table: &Definition, load: &str) -> Result<u64> {
    let body = json!({ "oid": table.oid.parse::<i32>()?, "producer": send::first_producer(load) });
    let count = client.act_anywhere("retractions", body).await?.pop().and_then(|count| count.as_u64());
    Ok(count.context("the cluster gave no count of retractions")? + 1)
}
