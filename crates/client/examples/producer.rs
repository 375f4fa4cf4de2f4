//! A producer that survives the loss of any node, and its own restart. Every order is written exactly once.
//!
//!     cargo run --example producer -- BATCHES NODE...
//!
//! [`Producer`] numbers the batches, and sends those that got no answer to another node. All that is left to its user is
//! that batch number n always holds the same rows.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use client::{Acknowledgements, Cluster, Failure, Producer};

const TABLE: &str = "orders";
const PRODUCER: &str = "till-rust";
const ROWS: i64 = 1_000;

/// In real use this reads from something that can be read again, such as a file or a queue, at a position.
fn batch(seq: u64) -> Result<RecordBatch> {
    let ids = seq as i64 * ROWS..(seq as i64 + 1) * ROWS;
    let column = |value: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values(ids.clone().map(value))) as ArrayRef;
    let columns = [("id", column(|id| id)), ("customer_id", column(|id| 1 + id % 2)), ("cents", column(|_| 100))];
    Ok(RecordBatch::try_from_iter(columns)?)
}

struct Log;

impl Acknowledgements for Log {
    type Tag = u64;

    /// This is when the source may forget the batch.
    fn acknowledged(&mut self, _seq: u64, _time: u64) {}

    fn interrupted(&mut self, failure: &Failure) {
        eprintln!("a node failed, so trying the next: {failure}");
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let last_seq: u64 = arguments.next().context("give the number of batches, and the nodes")?.parse()?;
    let mut client = Cluster::new(&Vec::from_iter(arguments), None)?.client(0);
    let saved = client.last_saved(PRODUCER).await?;

    let (batches, input) = tokio::sync::mpsc::channel(1);
    let producer = Producer::new(client, PRODUCER.into(), TABLE, &batch(1)?.schema(), Log).after(saved);
    let source = async move {
        for seq in saved + 1..=last_seq {
            batches.send((batch(seq)?, seq)).await?;
        }
        Ok(())
    };
    tokio::try_join!(producer.run(input), source)?;
    println!("All {last_seq} batches are saved.");
    Ok(())
}
