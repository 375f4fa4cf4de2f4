//! Saves a tick's table batches on every copy.
//!
//! In every tick a node sends exactly one channel message to each node that copies any of its shards, itself included, and
//! gets exactly one from each node whose shards it copies. So it knows when it has all of the tick, and appends that
//! as one record. It does so even if the tick is empty: a log without a gap is what makes a copy whole.
//!
//! Tails follow in the same write, as a channel message whose first part is empty. No tick waits for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use control::Trouble;
use dataflow::SpineId;
use exchange::{Cause, Channel, CriticalPath, Wait};
use repr::{HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};
use store::{Part, TickRecord};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use trace::Batch;

use super::log::{self, Log};
use super::{Report, Reports};
use crate::core::{LocalTopology, blocking};
use crate::replicas::{Replication, pages};
use crate::start::Parts;
use crate::tracer::Tracer;

/// A link carries only messages of bounded size, so a longer channel message goes in several.
const PACKET_BYTES: usize = 64 << 20;

/// To cut batches of this size takes under a millisecond, and is not worth waking another thread.
const MAX_BRIEF_BYTES: usize = 256 << 10;

/// Twice what the eight neighbours of a node send in a round. Any more are dropped, and are sent again.
const MAX_WAITING_TAILS: usize = 16;

/// One generation's saving. Its queues hold only ticks that are open.
pub struct Saver {
    to_send: UnboundedSender<(Time, Vec<(SpineId, Batch)>)>,
    to_log: UnboundedSender<(Time, Time)>,
}

impl Saver {
    pub fn start(
        parts: &Parts,
        local_topology: &LocalTopology,
        channel: Channel,
        reports: &Reports,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let ((to_send, unsent), (to_log, unlogged)) = (unbounded_channel(), unbounded_channel());
        tasks.spawn(send_channel_messages(
            parts.replication.clone(),
            local_topology.clone(),
            channel.clone(),
            parts.workers.tracer.clone(),
            unsent,
        ));
        let ((to_copy, packets), (to_extend, tails)) = (unbounded_channel(), mpsc::channel(MAX_WAITING_TAILS));
        tasks.spawn(sort_arrivals(channel, to_copy, to_extend));
        tasks.spawn(extend_tails(parts.replication.clone(), local_topology.clone(), tails));
        let log = log::start(parts, local_topology, reports, tasks);
        let (local_topology, reports) = (local_topology.clone(), reports.clone());
        let tracer = parts.workers.tracer.clone();
        tasks.spawn(async move {
            if let Err(reason) = log_ticks(&log, &local_topology, packets, &tracer, unlogged).await {
                _ = reports.send((local_topology.topology.generation, Report::Trouble(Trouble::Unfit { reason })));
            }
        });
        Self { to_send, to_log }
    }

    /// Saves a tick, given what it did to the shards that this node owns. [`Report::Synced`] follows.
    pub fn save(&self, previous: Time, time: Time, tables: Vec<(SpineId, Batch)>) {
        _ = self.to_send.send((time, tables));
        _ = self.to_log.send((previous, time));
    }
}

async fn send_channel_messages(
    replication: Arc<Replication>,
    local_topology: LocalTopology,
    channel: Channel,
    tracer: Arc<Tracer>,
    mut ticks: UnboundedReceiver<(Time, Vec<(SpineId, Batch)>)>,
) {
    let owned = local_topology.topology.shards.iter().filter(|shard| shard.owner.node == local_topology.me);
    let copies = |shard: &control::Shard| Vec::from_iter(shard.copies.iter().map(|copy| copy.node.index()));
    let owned = Arc::new(Vec::from_iter(owned.map(|shard| (shard.range, copies(shard)))));
    while let Some((time, tables)) = ticks.recv().await {
        let channel_messages = if tables.iter().map(|(_, batch)| batch.size_bytes()).sum::<usize>() <= MAX_BRIEF_BYTES {
            address(&owned, &tables)
        } else {
            let owned = owned.clone();
            blocking(move || address(&owned, &tables)).await
        };
        let mut path = tracer.tables(time);
        tracer.extend(time, &mut path, Instant::now(), Wait::at(local_topology.me.0, Cause::Core));
        for (node, parts) in channel_messages {
            let mut tails = replication.take_unsent_tails(&local_topology.topology.members[node].address);
            for (packet, is_last) in pages(fold(time, parts, path.clone()), PACKET_BYTES) {
                let tails =
                    (is_last && !tails.is_empty()).then(|| [vec![Bytes::new()], std::mem::take(&mut tails)].concat());
                channel.room(node).await;
                channel.send_all(node, [packet].into_iter().chain(tails));
            }
        }
    }
}

/// A channel message, with its sender.
type Arrival = (usize, Vec<Bytes>);

async fn sort_arrivals(channel: Channel, to_copy: UnboundedSender<Arrival>, to_extend: mpsc::Sender<Arrival>) {
    while let Some((sender, parts)) = channel.receive().await {
        match parts.split_first() {
            Some((mark, tails)) if mark.is_empty() => _ = to_extend.try_send((sender, tails.to_vec())),
            _ => _ = to_copy.send((sender, parts)),
        }
    }
}

async fn extend_tails(
    replication: Arc<Replication>,
    local_topology: LocalTopology,
    mut tails: mpsc::Receiver<Arrival>,
) {
    while let Some((owner, deliveries)) = tails.recv().await {
        replication.extend_tails(&local_topology.topology.members[owner].address, deliveries).await;
    }
}

/// Cuts batches at the shards' bounds, and gives every node that copies a shard its parts.
fn address(owned: &[(HashRange, Vec<usize>)], tables: &[(SpineId, Batch)]) -> BTreeMap<usize, Vec<Part>> {
    let mut channel_messages = BTreeMap::<usize, Vec<Part>>::new();
    for (range, copies) in owned {
        let slices = tables.iter().map(|(spine, batch)| (spine.0, batch.slice(*range)));
        let slices = slices.filter(|(_, slice)| !slice.is_empty());
        let parts = Vec::from_iter(slices.map(|(spine, slice)| Part { range: *range, spine, batch: slice.to_bytes() }));
        copies.iter().for_each(|node| channel_messages.entry(*node).or_default().extend(parts.iter().cloned()));
    }
    channel_messages
}

async fn log_ticks(
    log: &Log,
    local_topology: &LocalTopology,
    mut packets: UnboundedReceiver<Arrival>,
    tracer: &Tracer,
    mut ticks: UnboundedReceiver<(Time, Time)>,
) -> Result<(), String> {
    let generation = local_topology.topology.generation;
    let copied = || local_topology.topology.shards.iter().filter(|shard| shard.replica_on(local_topology.me).is_some());
    let held = HashRanges::from_iter(copied().map(|shard| shard.range));
    let owners = BTreeSet::from_iter(copied().map(|shard| shard.owner.node.index()));
    // An owner may be some ticks ahead of another.
    let mut early = BTreeMap::<usize, VecDeque<Bytes>>::new();
    let me = local_topology.me.0;

    while let Some((previous, time)) = ticks.recv().await {
        let (mut parts, mut paths, mut last_sender) = (Vec::new(), BTreeMap::new(), local_topology.me.index());
        for owner in &owners {
            parts.extend(loop {
                if let Some((parts, path)) = unfold(time, early.entry(*owner).or_default())? {
                    paths.insert(*owner, path);
                    break parts;
                }
                let Some((sender, packet)) = packets.recv().await else { return Ok(()) };
                early.entry(sender).or_default().extend(packet);
                last_sender = sender;
            });
        }
        let mut path = paths.remove(&last_sender).unwrap_or_else(|| tracer.tables(time));
        tracer.extend(time, &mut path, Instant::now(), Wait::link(Some(last_sender as u32), Some(me)));
        _ = log.send((TickRecord { generation, previous, time, held: held.clone(), parts }, path));
    }
    Ok(())
}

/// A channel message's first piece. The rest are the parts' chunks, which are never copied.
#[derive(Serialize, Deserialize)]
struct Contents {
    time: Time,
    /// Each part's range, spine and number of chunks.
    parts: Vec<(HashRange, u64, usize)>,
    path: CriticalPath,
}

fn fold(time: Time, parts: Vec<Part>, path: CriticalPath) -> Vec<Bytes> {
    let contents =
        Contents { time, parts: parts.iter().map(|part| (part.range, part.spine, part.batch.len())).collect(), path };
    let contents = postcard::to_stdvec(&contents).expect("contents are plain data");
    std::iter::once(contents.into()).chain(parts.into_iter().flat_map(|part| part.batch)).collect()
}

/// Takes the next channel message off the `pieces` that have come from one owner, once all of it is there.
fn unfold(time: Time, pieces: &mut VecDeque<Bytes>) -> Result<Option<(Vec<Part>, CriticalPath)>, String> {
    let Some(first) = pieces.front() else { return Ok(None) };
    let contents = postcard::from_bytes::<Contents>(first).ok().filter(|contents| contents.time == time);
    let Contents { parts, path, .. } = contents.ok_or_else(|| format!("a letter for tick {time} can't be read"))?;
    if pieces.len() <= parts.iter().fold(0, |sum: usize, (.., chunks)| sum.saturating_add(*chunks)) {
        return Ok(None);
    }
    pieces.pop_front();
    let part = |(range, spine, chunks)| Part { range, spine, batch: pieces.drain(..chunks).collect() };
    Ok(Some((parts.into_iter().map(part).collect(), path)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_channel_message_of_several_packets_is_taken_whole_and_leaves_the_next_one() {
        let chunk = Bytes::from(vec![0; PACKET_BYTES / 2]);
        let part = |chunks| Part { range: HashRange::ALL, spine: 7, batch: vec![chunk.clone(); chunks] };
        let mut pieces = VecDeque::new();
        for (packet, _) in pages(fold(Time(1), vec![part(3), part(2)], CriticalPath::default()), PACKET_BYTES) {
            assert!(unfold(Time(1), &mut pieces).unwrap().is_none() && packet.len() <= 3);
            pieces.extend(packet);
        }
        pieces.extend(fold(Time(2), Vec::new(), CriticalPath::default()));
        let (parts, _) = unfold(Time(1), &mut pieces).unwrap().unwrap();
        assert_eq!(Vec::from_iter(parts.iter().map(|part| part.batch.len())), [3, 2]);
        assert!(unfold(Time(2), &mut pieces).unwrap().unwrap().0.is_empty() && pieces.is_empty());
    }

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Contents>("contents").assert_unchanged("replication");
    }
}
