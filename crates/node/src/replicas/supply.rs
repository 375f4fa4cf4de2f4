//! Gives other nodes the tables that are on this node's disk.

use std::time::Duration;

use bytes::Bytes;
use exchange::{Call, Streaming};
use futures::{Stream, StreamExt};
use repr::Generation;
use store::{Entry, Extract, Holding};

use super::Replication;
use crate::core::blocking;

pub const HOLDINGS: Call<Generation, Result<Vec<Holding>, String>> = Call::bulk("node.holdings");
pub const READ: Streaming<(Generation, Extract), Result<Entry, String>> = Streaming::new("node.read-disk");

pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const PAGE_BYTES: usize = 1 << 20;

pub fn serve(core: &Replication) {
    let store = core.store.clone();
    core.network.serve(HOLDINGS, move |_, generation| {
        std::future::ready(store.holdings(generation).map_err(|error| error.to_string()))
    });
    let store = core.store.clone();
    core.network.serve_stream(READ, move |_, (generation, extract)| read_disk(store.clone(), generation, extract));
}

pub fn read_disk(
    store: store::Store,
    generation: Generation,
    extract: Extract,
) -> impl Stream<Item = Result<Entry, String>> {
    let entries = async_stream::try_stream! {
        let open = move || store.read(generation, extract.range, extract.after, extract.through);
        let mut entries = blocking(open).await.map_err(|error| error.to_string())?;
        loop {
            let some;
            (some, entries) = blocking(move || (next_entries(&mut entries), entries)).await;
            if some.is_empty() {
                break;
            }
            for entry in some {
                yield entry.map_err(|error| error.to_string())?;
            }
        }
    };
    entries.boxed()
}

/// About a page of entries, since a log has many small ones.
fn next_entries(entries: &mut store::Entries) -> Vec<store::Result<Entry>> {
    let (mut some, mut bytes) = (Vec::new(), 0);
    while bytes < PAGE_BYTES
        && let Some(entry) = entries.next()
    {
        bytes += match &entry {
            Ok(Entry::Chunks { chunks, .. }) => chunks.iter().map(Bytes::len).sum(),
            _ => PAGE_BYTES,
        };
        some.push(entry);
    }
    some
}

/// A batch's chunks, about a page at a time, and whether each page is its last.
pub fn pages(batch: Vec<Bytes>, page_bytes: usize) -> impl Iterator<Item = (Vec<Bytes>, bool)> {
    let mut rest = batch.into_iter().peekable();
    std::iter::from_fn(move || {
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while let Some(chunk) = rest.next_if(|_| bytes < page_bytes) {
            bytes += chunk.len();
            chunks.push(chunk);
        }
        (!chunks.is_empty()).then(|| (chunks, rest.peek().is_none()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default()
            .of::<Holding>("holding")
            .of::<Extract>("extract")
            .of::<Entry>("entry")
            .assert_unchanged("supply");
    }
}
