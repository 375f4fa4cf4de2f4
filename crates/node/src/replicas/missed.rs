//! Copies the ticks that a replica has missed from another's log, so that it can become whole with no checkpoint.
//!
//! A checkpoint waits for every disk of the cluster. If restarts came faster than that, each would take one more whole copy away.
//! Only committed ticks are copied, and a stretch of them counts only once all of it has come and is synced.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use control::{NodeId, Shard, Topology};
use exchange::Streaming;
use futures::{Stream, StreamExt};
use repr::{Generation, Time};
use serde::{Deserialize, Serialize};
use store::{Entry, Gap, Part, cover};

use super::Replication;
use super::supply::{PAGE_BYTES, TIMEOUT};
use crate::core::{LocalTopology, blocking};

const LOG: Streaming<(Generation, Gap), Result<Item, String>> = Streaming::new("node.missed-ticks");

#[derive(Serialize, Deserialize)]
enum Item {
    /// About a page of them, each with the time of its tick.
    Entries(Vec<(Time, Entry)>),
    End,
}

pub fn serve(core: &Arc<Replication>) {
    let store = core.store.clone();
    core.network.serve_stream(LOG, move |_, (generation, gap)| supply(store.clone(), generation, gap));
}

/// Closes every gap in what this node has of `shard` from earlier generations, or fails.
pub async fn fetch(
    core: &Replication,
    LocalTopology { topology, me, .. }: &LocalTopology,
    shard: &Shard,
) -> Result<()> {
    let mut others = Vec::from_iter(shard.copies.iter().filter(|copy| copy.node != *me));
    others.sort_by_key(|copy| !copy.whole);
    while let Err(gap) = cover(shard.range, through(core, topology), &[core.store.holdings(topology.generation)?]) {
        let mut outcome = Err(anyhow!("no other node has a copy"));
        for source in &others {
            if outcome.is_err() {
                outcome = fetch_stretch(core, topology, source.node, gap).await;
            }
        }
        outcome?;
    }
    Ok(())
}

/// A snapshot can't be read as of an earlier time.
fn through(core: &Replication, topology: &Topology) -> Time {
    topology.start.max(core.store.witnessed().1)
}

async fn fetch_stretch(core: &Replication, topology: &Arc<Topology>, source: NodeId, gap: Gap) -> Result<()> {
    let (store, history) = (core.store.clone(), topology.clone());
    let mut writer = blocking(move || store.begin_missed(gap, |generation| history.ended_at(generation))).await?;
    let stretch = writer.stretch();
    let mut items =
        core.network.stream(&topology.member(source).address, LOG, &(topology.generation, stretch), TIMEOUT)?;
    let mut ticks = Ticks::default();
    loop {
        ensure!(!core.disk_usage().is_short(), "the disk's room is needed for snapshots");
        let item = items.next().await.context("it was cut short")??.map_err(|why| anyhow!(why))?;
        let has_ended = matches!(item, Item::End);
        let whole = ticks.take_whole(item)?;
        let write = move || whole.into_iter().try_fold(writer, |writer, (time, parts)| writer.with_tick(time, parts));
        writer = blocking(write).await?;
        if has_ended {
            blocking(move || writer.finish()).await?;
            tracing::debug!(range = %gap.range, after = %stretch.after, through = %stretch.through, "fetched missed ticks");
            return Ok(());
        }
    }
}

/// Puts entries together again.
#[derive(Default)]
struct Ticks {
    /// More of the last may be yet to come.
    ticks: Vec<(Time, Vec<Part>)>,
    /// The chunks of a batch that has not ended.
    batch: Vec<Bytes>,
}

impl Ticks {
    /// The ticks that are known to be whole once `item` has come.
    fn take_whole(&mut self, item: Item) -> Result<Vec<(Time, Vec<Part>)>> {
        let Item::Entries(entries) = item else {
            ensure!(self.batch.is_empty(), "it was cut short");
            return Ok(std::mem::take(&mut self.ticks));
        };
        for (time, entry) in entries {
            let Entry::Chunks { spine, key_hashes, chunks, last } = entry else { bail!(REPLACED) };
            self.batch.extend(chunks);
            if last {
                let batch = std::mem::take(&mut self.batch);
                let mut parts = self.ticks.pop_if(|(latest, _)| *latest == time).unwrap_or_default().1;
                parts.extend(key_hashes.ranges().iter().map(|&range| Part { range, spine, batch: batch.clone() }));
                self.ticks.push((time, parts));
            }
        }
        Ok(self.ticks.drain(..self.ticks.len().saturating_sub(1)).collect())
    }
}

const REPLACED: &str = "a snapshot has replaced those ticks";

fn supply(store: store::Store, generation: Generation, gap: Gap) -> impl Stream<Item = Result<Item, String>> {
    let items = async_stream::try_stream! {
        let open = move || store.read(generation, gap.range, gap.after, gap.through);
        let mut entries = blocking(open).await.map_err(|error| error.to_string())?;
        loop {
            let page;
            (page, entries) = blocking(move || (next_page(&mut entries), entries)).await;
            match page? {
                page if page.is_empty() => break,
                page => yield Item::Entries(page),
            }
        }
        yield Item::End;
    };
    items.boxed()
}

fn next_page(entries: &mut store::Entries) -> Result<Vec<(Time, Entry)>, String> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < host::scaled(PAGE_BYTES as u64) as usize
        && let Some(entry) = entries.next().transpose().map_err(|error| error.to_string())?
    {
        let Entry::Chunks { chunks, .. } = &entry else { return Err(REPLACED.into()) };
        bytes += chunks.iter().map(Bytes::len).sum::<usize>();
        page.push((entries.tick(), entry));
    }
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Gap>("gap").of::<Item>("item").assert_unchanged("missed");
    }
}
