//! A node that gives shards away completes their tails, so that their new owners have no views to catch up.
//!
//! A routine tail ends up to a second before a generation's start. Computing that second takes several exchanges among all
//! workers, and no view advances meanwhile. The last owner has it ready, so an heir asks for it, if that node is still a
//! member. As with any tail, what does not come is computed (journal 1161).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use control::{Member, Shard, Topology};
use dataflow::{Image, TailEnds, TailExtension};
use exchange::{Address, Call};
use futures::future::join_all;
use parking_lot::Mutex;
use repr::{Generation, HashRange};
use tokio::sync::watch;

use super::Replication;
use crate::core::{LocalTopology, blocking};
use crate::memory::Mark;

type ByShard<T> = Vec<(HashRange, T)>;

/// Asks for the rest of some tails, up to the start of a generation.
const REST: Call<(Generation, ByShard<TailEnds>), ByShard<TailExtension>> = Call::bulk("node.rest-of-tails");

/// Ticks wait as long for views to catch up, which is what this spares them.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Handover {
    /// The last topology that this node entered, and the one before.
    entered: Mutex<[Option<Arc<Topology>>; 2]>,
    /// Its workers as they came to a generation. They pin the shards that have left, so they are soon let go.
    images: watch::Sender<(Generation, Arc<Vec<Image>>)>,
}

fn owner_of(topology: &Topology, range: HashRange) -> &Member {
    topology.member(topology.shard_at(range.first).owner.node)
}

/// Call this before the workers enter the generation. `are_whole` if they have all that has committed.
pub fn offer(core: &Arc<Replication>, LocalTopology { topology, me, .. }: &LocalTopology, are_whole: bool) {
    let (generation, start, me) = (topology.generation, topology.start, topology.member(*me));
    let previous = {
        let [last, before] = &mut *core.handover.entered.lock();
        *before = last.replace(topology.clone());
        before.clone()
    };
    let gives_away = |previous: Arc<Topology>| {
        topology.shards.iter().any(|it| owner_of(&previous, it.range) == me && topology.member(it.owner.node) != me)
    };
    let is_wanted = are_whole && previous.is_some_and(gives_away) && !core.memory.is_past(Mark::GiveBack);
    let workers = if is_wanted { core.workers.count() } else { 0 };
    let images = join_all((0..workers).map(|worker| core.workers.ask(worker, move |it| it.worker.image(start))));
    let core = core.clone();
    tokio::spawn(async move {
        let images = tokio::time::timeout(PATIENCE, images).await.unwrap_or_default();
        let publish = |images: Vec<Image>| {
            core.handover.images.send_if_modified(|offered| {
                (offered.0 <= generation).then(|| *offered = (generation, Arc::new(images))).is_some()
            })
        };
        publish(images.into_iter().flatten().collect());
        tokio::time::sleep(2 * PATIENCE).await;
        publish(Vec::new());
    });
}

pub(super) fn serve(core: &Arc<Replication>) {
    let giver = core.clone();
    core.network.serve(REST, move |_, (generation, tails)| {
        let (mut offered, max_bytes) = (giver.handover.images.subscribe(), giver.max_tail_round_bytes());
        async move {
            let entered = async { offered.wait_for(|it| it.0 >= generation).await.map(|it| it.clone()) };
            match tokio::time::timeout(PATIENCE, entered).await {
                Ok(Ok((at, images))) if at == generation => blocking(move || rests(&images, tails, max_bytes)).await,
                _ => Vec::new(),
            }
        }
    });
}

fn rests(images: &[Image], tails: ByShard<TailEnds>, mut spare_bytes: usize) -> ByShard<TailExtension> {
    let rest = |(range, ends)| {
        let extension = images.iter().find(|image| image.covers(range))?.extend_tail(range, &ends, spare_bytes);
        spare_bytes -= extension.size_bytes();
        Some((range, extension))
    };
    tails.into_iter().filter_map(rest).collect()
}

/// Brings this node's tails of `shards` as far as their last owners can.
pub(super) async fn fetch(
    core: &Arc<Replication>,
    LocalTopology { topology, me, .. }: &LocalTopology,
    shards: &[Shard],
) {
    let Some(previous) = core.handover.entered.lock()[1].clone() else { return };
    let mut by_giver = BTreeMap::<&Address, Vec<HashRange>>::new();
    for shard in shards {
        let giver = owner_of(&previous, shard.range);
        if giver != topology.member(*me) && topology.members.contains(giver) {
            by_giver.entry(&giver.address).or_default().push(shard.range);
        }
    }
    let ask = async |(giver, ranges): (&Address, Vec<HashRange>)| {
        let nothing = ranges.into_iter().map(|range| (range, TailExtension::default())).collect();
        let request = (topology.generation, extend(core, nothing).await);
        if let Ok(rests) = core.network.call(giver, REST, &request, PATIENCE).await {
            extend(core, rests).await;
        }
    };
    join_all(by_giver.into_iter().map(ask)).await;
}

/// Says where the tails then end.
async fn extend(core: &Arc<Replication>, extensions: ByShard<TailExtension>) -> ByShard<TailEnds> {
    let core = core.clone();
    blocking(move || extensions.into_iter().map(|(range, it)| (range, core.extend_tail(range, it))).collect()).await
}
