//! What a connector may take of its node's memory for what another system has sent.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use sql::budget::{Budget, refusable};
use sql::{Error, Result, SqlState};

/// No batch of Kafka's may take more than this part of the memory.
const BATCHES_IN_MEMORY: u64 = 4;
const MAX_BATCH_BYTES: u64 = 1_000_000_000;
/// A conversion has this part of it, and so many times its input, whatever queries have taken.
const CONVERSIONS_IN_MEMORY: u64 = 16;
const USUAL_GROWTH: usize = 4;

static NODE_BYTES: AtomicU64 = AtomicU64::new(BATCHES_IN_MEMORY * MAX_BATCH_BYTES);

pub(crate) fn set_limit(node_bytes: u64) {
    NODE_BYTES.store(node_bytes, Relaxed);
}

/// Once it has been unpacked.
pub fn max_batch_bytes() -> u64 {
    (NODE_BYTES.load(Relaxed) / BATCHES_IN_MEMORY).min(MAX_BATCH_BYTES)
}

/// Runs `convert` on `text_bytes` of a source's values. It may be ended at any allocation, so it must change nothing that it shares.
pub(crate) fn converting<T>(text_bytes: usize, convert: impl FnOnce() -> Result<T>) -> Result<T> {
    let own_bytes = (NODE_BYTES.load(Relaxed) / CONVERSIONS_IN_MEMORY) as usize + USUAL_GROWTH * text_bytes;
    Budget::default().prepaid(own_bytes).run(|| refusable(convert)).map_err(|error| {
        if error.sqlstate != SqlState::OUT_OF_MEMORY {
            return error;
        }
        Error::new(error.sqlstate, "to convert the source's next row needs more memory than its node can spare")
            .with_hint("If this lasts, give the nodes more --memory.")
    })
}
