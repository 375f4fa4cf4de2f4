//! Which rows of a file each batch of its load has.
//!
//! The cluster keeps that from before the first batch. So the number of saved batches says how many rows are in, to any later
//! run, however the table has been altered and whichever release reads the file.

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use client::Client;
use xxhash_rust::xxh3::xxh3_64;

use super::restore::set_numbers;
use super::send::{MAX_BATCH_BYTES, producer_name};

/// A stretch is one mark's number: its rows, and in so many lower bits the logarithm of its batches' rows.
const SIZE_BITS: u32 = 4;
const MAX_BATCH_ROWS: u64 = 1 << ((1 << SIZE_BITS) - 1);
/// Of rows of average size. A batch may also take most of the two pieces at its ends, and is then still under a node's 64 MiB.
const USUAL_BATCH_BYTES: usize = MAX_BATCH_BYTES / 2;
const _: () = assert!(USUAL_BATCH_BYTES + 2 * MAX_BATCH_BYTES < 64 << 20);

#[derive(Clone, Default, PartialEq)]
pub struct Cuts(Vec<Stretch>);

/// Rows that are cut into batches of one size, but for the last.
#[derive(Clone, Copy, PartialEq)]
struct Stretch {
    rows: u64,
    batch_rows: u64,
}

impl Cuts {
    /// Adds the file's next rows, which take at most [`MAX_BATCH_BYTES`].
    pub fn push(&mut self, piece: &RecordBatch) {
        let rows = piece.num_rows() as u64;
        let fitting = USUAL_BATCH_BYTES as u64 * rows / super::size_bytes(piece).max(1) as u64;
        let batch_rows = 1 << fitting.clamp(1, MAX_BATCH_ROWS).ilog2();
        match self.0.last_mut().filter(|last| last.batch_rows == batch_rows) {
            Some(last) => last.rows += rows,
            None => self.0.push(Stretch { rows, batch_rows }),
        }
    }

    /// The rows of each batch.
    pub fn batches(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|&Stretch { rows, batch_rows }| {
            (0..rows).step_by(batch_rows as usize).map(move |first| batch_rows.min(rows - first))
        })
    }

    /// Gives the cuts of `load`: these, unless another run has stored its own first.
    pub async fn store(self, client: &mut Client, load: &str) -> Result<Self> {
        let numbers = Vec::from_iter(self.0.iter().map(|it| it.rows << SIZE_BITS | u64::from(it.batch_rows.ilog2())));
        let id = xxh3_64(&serde_json::to_vec(&numbers)?) >> 1 | 1;
        let marks = numbers.into_iter().enumerate().map(|(at, number)| (stretch_mark(load, id, at), number));
        set_numbers(client, &marks.collect(), true).await?;
        let chosen = set_numbers(client, &[(producer_name(load, "cuts"), id)].into(), true).await?;
        if chosen.values().all(|(number, _)| *number == id) {
            return Ok(self);
        }
        Self::read(client, load).await?.ok_or_else(|| anyhow::anyhow!("the load's record has just been dropped"))
    }

    /// When the cuts of `load` were stored, which is before its first batch.
    pub async fn stored_at(client: &mut Client, load: &str) -> Result<Option<u64>> {
        Ok(client.last_batch(&producer_name(load, "cuts")).await?.map(|(_, time)| time))
    }

    /// Dumps and backups leave them out.
    pub async fn read(client: &mut Client, load: &str) -> Result<Option<Self>> {
        let id @ 1.. = client.last_saved(&producer_name(load, "cuts")).await? else { return Ok(None) };
        let mut numbers = Vec::new();
        while let number @ 1.. = client.last_saved(&stretch_mark(load, id, numbers.len())).await? {
            numbers.push(number);
        }
        ensure!(xxh3_64(&serde_json::to_vec(&numbers)?) >> 1 | 1 == id, "a part of the load's record has been dropped");
        let stretch = |number: u64| Stretch { rows: number >> SIZE_BITS, batch_rows: 1 << (number % (1 << SIZE_BITS)) };
        Ok(Some(Self(numbers.into_iter().map(stretch).collect())))
    }
}

fn stretch_mark(load: &str, id: u64, at: usize) -> String {
    producer_name(load, format!("cuts {id:016x}.{at}"))
}
