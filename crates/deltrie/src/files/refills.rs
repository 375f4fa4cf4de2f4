//! The record of each time that a restore has found a table empty, and has set out to fill it.
//!
//! The table's earlier rows were gone by then. So what the cluster remembers of earlier loads and restores into it no
//! longer says what it holds. Each refill is a producer, whose number is set once and tells the restore's load.

use anyhow::Result;
use client::Client;
use xxhash_rust::xxh3::xxh3_64;

use super::Definition;
use super::send::first_producer;

/// One table's refills.
#[derive(Default)]
pub struct Refills {
    count: u64,
    last_number: u64,
    last_time: u64,
}

impl Refills {
    pub async fn of(client: &mut Client, table: &Definition) -> Result<Self> {
        let mut refills = Self::default();
        while let Some((last_number, last_time)) = client.last_batch(&producer(table, refills.count)).await? {
            refills = Self { count: refills.count + 1, last_number, last_time };
        }
        Ok(refills)
    }

    /// Records that `load` is about to fill the table.
    pub async fn begin(client: &mut Client, table: &Definition, load: &str) -> Result<()> {
        let number = number_of(load);
        loop {
            let next = producer(table, Self::of(client, table).await?.count);
            let numbers = client.restore_producers(&[(&*next, number)].into(), true).await?;
            // Another restore may have taken that name first.
            if numbers.values().all(|(last, _)| *last == number) {
                return Ok(());
            }
        }
    }

    /// Whether another load has set out to fill the table since `load` did. A second run of the same one does not count.
    pub fn have_replaced(&self, load: &str) -> bool {
        self.count > 0 && self.last_number != number_of(load)
    }

    pub fn any_after(&self, time: u64) -> bool {
        self.last_time > time
    }
}

fn producer(table: &Definition, index: u64) -> String {
    first_producer(&format!("refill {} {index}", table.oid))
}

/// A producer's number is above zero and below 2^63.
fn number_of(load: &str) -> u64 {
    xxh3_64(load.as_bytes()) >> 1 | 1
}
