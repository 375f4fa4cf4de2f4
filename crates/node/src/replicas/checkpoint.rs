//! An owner's part in a checkpoint: it writes a snapshot of each of its shards to its own disk.
//!
//! The worker only lends an image of its spines. They are merged and written on other threads, a shard at a time.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use control::{Checkpoints, Shard};
use dataflow::{Image, Recipe, SavedViews, SnapshotPlan};
use exchange::Build;
use futures::future::join_all;
use repr::{ArrangementId, HashRange, Time};
use store::{Description, Page, Snapshot, SnapshotId, SnapshotWriter, VIEW_SPINE_BIT, WrittenSection};
use trace::{Chunk, Compaction};

use super::gaps::{Gap, Section};
use super::schedule::{self, Disks, OwnedShard};
use super::spread::{Work, keep_pace};
use super::supply::pages;
use super::tails::MAX_CHANGED_BYTES_PER_MS;
use super::{NetSize, NoRoom, Replication};
use crate::core::{LocalTopology, blocking};
use crate::memory::{Mark, turns};
use crate::read::ticks;

/// Views that are being taken over would be saved as of the last checkpoint, so snapshots wait for them, but not for a
/// slow one. It counts from the generation's start, which leaves time for a checkpoint between failures a few seconds apart.
const MAX_TAKEOVER_WAIT: Duration = Duration::from_secs(1);
const TAKEOVER_POLL: Duration = Duration::from_millis(50);
/// Chains are kept shorter for this long after retractions last had to wait.
const OUTRUN_PERIOD: Duration = Duration::from_secs(10);
/// A section ends only with a page, so pages are a small part of one.
const PAGE_BYTES: usize = 256 << 10;
/// About two milliseconds of merging, which is worth a change of threads.
const STEP_BYTES: u64 = 1 << 20;
/// For each worker. It is as much as a checkpoint's increments, and replicas are seldom a whole checkpoint behind.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// On a small node they take only a few percent of the limit.
const MEMORY_BYTES_AN_UNSENT_BYTE: usize = 32;

/// The history that the whole cluster's readers rely on.
#[derive(Clone, Default)]
pub struct Held {
    /// Of every arrangement.
    pub since: Time,
    pub holds: Arc<BTreeMap<ArrangementId, Time>>,
}

/// See [`sql::saved_views_id`].
fn saved_views_id(build: Build) -> u64 {
    host::simulator().map_or_else(sql::saved_views_id, host::Simulator::saved_views_id) ^ build.0
}

fn random() -> u64 {
    RandomState::new().hash_one(())
}

/// The views of a snapshot, or none unless one of the `builds` computed them.
pub(super) fn views_of(snapshot: &Snapshot, builds: &[Build]) -> SavedViews {
    match postcard::take_from_bytes::<u64>(&snapshot.description().views) {
        Ok((_, views)) if !is_of_another_build(snapshot, builds) => postcard::from_bytes(views).unwrap_or_default(),
        _ => SavedViews::default(),
    }
}

pub(super) fn is_of_another_build(snapshot: &Snapshot, builds: &[Build]) -> bool {
    let id = postcard::take_from_bytes::<u64>(&snapshot.description().views);
    id.is_ok_and(|(id, _)| builds.iter().all(|build| saved_views_id(*build) != id))
}

/// Whether some worker's shards call for a checkpoint, `age` after the last.
pub async fn is_due(
    core: &Replication,
    local_topology: &LocalTopology,
    checkpoints: Checkpoints,
    age: Duration,
) -> bool {
    let ask = async |worker: usize| {
        let shards = weigh_owned(core, local_topology, worker, checkpoints).await;
        let disks = disks(core, local_topology);
        let saved_live_bytes = core.keeping.lock().saved_live_bytes.get(&worker).copied().unwrap_or(0);
        let is_due = schedule::worker_is_due(&shards, age, disks)
            || schedule::has_shrunk(&shards, saved_live_bytes)
            || !checkpoints.is_tables_only
                && core.workers.ask(worker, |worker_state| worker_state.worker.wants_checkpoint()).await;
        (is_due, schedule::live_bytes(&shards))
    };
    let answers = join_all((0..core.workers.count()).map(ask)).await;
    core.keeping.lock().churn.note_live(answers.iter().map(|(_, live_bytes)| live_bytes).sum());
    answers.iter().any(|(is_due, _)| *is_due)
}

/// Waits while a worker's views are being taken over, but only until the generation is `max_age` old.
pub(super) async fn give_way_to_takeover(core: &Replication, worker: usize, max_age: Duration) {
    let deadline = core.keeping.lock().entered + max_age;
    while Instant::now() < deadline
        && core.workers.ask(worker, |worker_state| worker_state.worker.is_taking_over()).await
    {
        tokio::time::sleep(TAKEOVER_POLL).await;
    }
}

/// To late ticks. Work that has outlasted a generation also leaves the cores to the takeover that begins the next.
async fn give_way(core: &Replication) {
    let deadline = core.keeping.lock().entered + MAX_TAKEOVER_WAIT;
    _ = tokio::time::timeout_at(deadline.into(), core.until(super::keeper::has_committed)).await;
    core.give_way_to_ticks().await;
}

/// Writes whichever snapshots of the target this node's shards lack. One that fails is left out.
pub async fn save_owned(core: &Arc<Replication>, local_topology: &LocalTopology, checkpoints: Checkpoints) {
    let save_all = async |worker: usize| {
        give_way_to_takeover(core, worker, MAX_TAKEOVER_WAIT).await;
        let shards = weigh_owned(core, local_topology, worker, checkpoints).await;
        let bases = schedule::choose_bases(&shards, disks(core, local_topology));
        let bytes = |bases: &[HashRange]| {
            let of_shard = |it: &OwnedShard| {
                let copies = local_topology.topology.shard_at(it.range.first).copies.len() as u64;
                copies * if bases.contains(&it.range) { it.size.base_bytes } else { it.size.increment_bytes }
            };
            shards.iter().map(of_shard).sum()
        };
        {
            let keeping = &mut *core.keeping.lock();
            let max_stretches = schedule::max_stretches(&shards);
            keeping.spread.expect(worker, Work { bytes: bytes(&bases), increment_bytes: bytes(&[]), max_stretches });
            keeping.saved_live_bytes.insert(worker, schedule::live_bytes(&shards));
            keeping.churn.note_live(keeping.saved_live_bytes.values().sum());
        }
        // Once for the tables, and once for the views.
        let max_bytes = (2 * MAX_CHANGED_BYTES_PER_MS).saturating_mul(checkpoints.target.0 - checkpoints.saved.0);
        let has_time = shards.iter().map(|it| it.size.increment_bytes).sum::<u64>() <= max_bytes;
        for shard in owned(local_topology, worker) {
            let form = match () {
                () if bases.contains(&shard.range) => Form::Base,
                () if has_time && shard.copies.len() > 1 => Form::DerivableIncrement,
                () => Form::Increment,
            };
            let save = save_if_lacking(core.clone(), shard.clone(), checkpoints, form);
            core.lasting.run(local_topology.topology.generation, shard.range, save).await;
        }
    };
    join_all((0..core.workers.count()).map(save_all)).await;
}

/// An increment that can't follow its chain becomes a base.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Base,
    Increment,
    /// Replicas can work most of it out, which trades bytes for merging.
    DerivableIncrement,
}

async fn save_if_lacking(core: Arc<Replication>, shard: Shard, checkpoints: Checkpoints, form: Form) {
    let range = shard.range;
    if core.store.pending(range, checkpoints.target).is_none()
        && let Err(error) = save(&core, &shard, checkpoints, form).await
    {
        tracing::warn!(%range, error = format!("{error:#}"), "a shard is left out of this checkpoint");
        core.keeping.lock().refusal.note(Instant::now(), range, &error);
    }
    core.keeping.lock().has_written.notify_waiters();
}

fn owned(LocalTopology { topology, me, .. }: &LocalTopology, worker: usize) -> Vec<&Shard> {
    let owner = control::Owner { node: *me, worker: worker as u32 };
    topology.shards.iter().filter(|shard| shard.owner == owner).collect()
}

pub(super) fn disks(core: &Replication, local_topology: &LocalTopology) -> Disks {
    let pressure = core.progress.borrow().pressure;
    match Disks::of(pressure, core.disk_usage().is_short(), local_topology.topology.copies, core.workers.count()) {
        Disks::Ample if core.keeping.lock().outrun_at.is_some_and(|at| at.elapsed() < OUTRUN_PERIOD) => Disks::Outrun,
        disks => disks,
    }
}

/// What a worker would save at a time, or else at its last commit.
async fn image(core: &Replication, worker: usize, through: Option<Time>) -> Option<Image> {
    let Held { since, holds } = core.held.lock().clone();
    // A subscriber holds only the version that it has reached, and will need the history of the next.
    let catalog = core.progress.borrow().catalog.clone();
    let since = catalog.retired().map(|(_, switch)| switch).fold(since, Time::min);
    let image = core
        .workers
        .ask(worker, move |state| state.worker.lean_image(through.unwrap_or(state.committed), since, &holds));
    image.await
}

/// Gives nothing if the worker's tables can't be read.
async fn weigh_owned(
    core: &Replication,
    local_topology: &LocalTopology,
    worker: usize,
    checkpoints: Checkpoints,
) -> Vec<OwnedShard> {
    let Some(mut image) = image(core, worker, None).await else { return Vec::new() };
    if checkpoints.is_tables_only {
        image.drop_views();
    }
    let needing_bases = core.keeping.lock().needing_bases.clone();
    let store = core.store.clone();
    let ranges = Vec::from_iter(owned(local_topology, worker).iter().map(|shard| shard.range));
    let weigh_one = move |range| {
        let shard = weigh(&image, range, &store.chain(range), checkpoints.saved);
        OwnedShard { is_saved: shard.is_saved && !needing_bases.overlaps(range), ..shard }
    };
    blocking(move || ranges.into_iter().map(weigh_one).collect()).await
}

fn weigh(image: &Image, range: HashRange, chain: &[Snapshot], saved: Time) -> OwnedShard {
    // A shard that has been split needs snapshots of its own.
    let is_saved = chain.iter().all(|snapshot| snapshot.description().range == range) && super::end_of(chain) == saved;
    let chain_bytes = chain.iter().map(Snapshot::size_bytes).sum();
    let has_changed = image.changed(range, saved).any(|id| id != ticks::TABLE);
    OwnedShard { range, size: image.size(range, saved), chain_bytes, chain_length: chain.len(), is_saved, has_changed }
}

async fn save(core: &Arc<Replication>, shard: &Shard, checkpoints: Checkpoints, form: Form) -> Result<()> {
    let (range, as_base) = (shard.range, form == Form::Base);
    let worker = shard.owner.worker as usize;
    let replicas = shard.copies.iter().filter(|copy| copy.node != shard.owner.node).count();
    let Checkpoints { saved, target, is_tables_only } = checkpoints;
    give_way(core).await;
    let mut image = image(core, worker, Some(target)).await.context("its tables can no longer be read at that time")?;
    ensure!(image.covers(range), "its worker no longer has it");
    if is_tables_only {
        image.drop_views();
    }
    image.gives_recipes = form == Form::DerivableIncrement;
    let (store, build) = (core.store.clone(), core.network.build());
    let begin = move || {
        let chain = store.chain(range);
        let shard = weigh(&image, range, &chain, saved);
        let parent = chain.last().filter(|_| !as_base && shard.is_saved && image.can_follow(saved));
        let bytes = if parent.is_some() { shard.size.increment_bytes } else { shard.size.base_bytes };
        let is_base = parent.is_none();
        let net_size = NetSize::of(&store, range);
        // With views, the pages are weighed as they come, which tells whether it is the views that don't fit.
        if is_tables_only {
            let usage = store.usage()?;
            let frees_room = is_base && bytes < net_size.replaced_bytes && usage.fits_replacement(bytes);
            ensure!(frees_room || usage.fits_snapshot(bytes, is_base), NoRoom("the disk is full"));
        }
        // Trust in another build ends with the upgrade, so no view may rest on what that one saved.
        let parent_views = parent.map(|parent| views_of(parent, &[build]));
        let SnapshotPlan { since, views, batches, recipes } =
            image.plan_snapshot(range, parent_views.as_ref().map(|views| (saved, views)));
        let parent = parent.map(|parent| (parent.description().id, saved));
        let description = describe(build, range, parent, target, since, &views)?;
        let id = description.id;
        let writer = store.begin_snapshot(description)?;
        Ok(Saving {
            id,
            range,
            is_base,
            net_size,
            replicas,
            writer,
            pager: Pager::new(batches),
            recipes,
            derivable: Vec::new(),
        })
    };
    // In steps, so that it can be stopped.
    let step = async |saving: Box<dyn FnOnce() -> Result<Saving> + Send>| {
        let owner = core.clone();
        let step = move || {
            let mut saving = saving()?;
            turns::in_turn(&owner.memory, || saving.steps(&owner)).map(|bytes| (saving, bytes))
        };
        let (saving, written_bytes) = blocking(step).await?;
        keep_pace(core, written_bytes).await;
        anyhow::Ok(saving)
    };
    let mut saving = step(Box::new(begin)).await?;
    while !saving.pager.is_done() {
        give_way(core).await;
        saving = step(Box::new(|| Ok(saving))).await?;
    }
    let owner = core.clone();
    let turn = core.control.turn_to_sync().await;
    blocking(move || saving.finish(&owner)).await?;
    drop(turn);
    if as_base {
        let needing_bases = &mut core.keeping.lock().needing_bases;
        *needing_bases = needing_bases.difference(&range.into());
    }
    Ok(())
}

/// Of a new snapshot, whose views this program has computed.
pub(super) fn describe(
    build: Build,
    range: HashRange,
    parent: Option<(SnapshotId, Time)>,
    through: Time,
    since: BTreeMap<u64, Time>,
    views: &SavedViews,
) -> Result<Description> {
    let views = postcard::to_stdvec(&(saved_views_id(build), views))?.into();
    Ok(Description { id: SnapshotId(random()), range, parent, through, since, views })
}

pub(super) fn size_bytes(page: &Page) -> u64 {
    page.chunks.iter().map(|chunk| chunk.len() as u64).sum()
}

/// Computes a snapshot's pages.
pub(super) struct Pager {
    /// The last is the one that is being computed.
    batches: Vec<(u64, Compaction)>,
    has_open_batch: bool,
}

impl Pager {
    pub fn new(batches: Vec<(u64, Compaction)>) -> Self {
        Self { batches, has_open_batch: false }
    }

    pub fn is_done(&self) -> bool {
        self.batches.is_empty()
    }

    /// The next few megabytes. Their chunks, if there are any, are all of the last page's spine.
    pub fn step(&mut self) -> Vec<Page> {
        let mut made = Vec::new();
        while let Some((spine, batch)) = self.batches.last_mut() {
            let spine = *spine;
            if let Some(all) = batch.next() {
                let mut summaries = all.iter().map(Chunk::summary);
                for (chunks, _) in pages(all.iter().map(Chunk::as_bytes).collect(), PAGE_BYTES) {
                    let summaries = summaries.by_ref().take(chunks.len()).collect();
                    made.push(Page { spine, chunks, summaries, last: false });
                    self.has_open_batch = true;
                }
                break;
            }
            self.batches.pop();
            if std::mem::take(&mut self.has_open_batch) {
                made.push(Page { spine, chunks: Vec::new(), summaries: Vec::new(), last: true });
            }
        }
        made
    }
}

/// A snapshot that is being computed and written.
struct Saving {
    id: SnapshotId,
    range: HashRange,
    is_base: bool,
    net_size: NetSize,
    /// How many others will fetch it.
    replicas: usize,
    writer: SnapshotWriter,
    pager: Pager,
    recipes: BTreeMap<usize, Recipe>,
    /// In the section that is being filled, by their bytes in the file.
    derivable: Vec<Gap>,
}

impl Saving {
    /// Writes the next few megabytes, and says how much. Most spines are small, and not worth a change of threads each.
    fn steps(&mut self, core: &Replication) -> Result<u64> {
        let mut written_bytes = 0;
        loop {
            let pages = self.pager.step();
            let bytes = pages.iter().map(size_bytes).sum();
            if let Some(last) = pages.last().filter(|page| !page.chunks.is_empty()) {
                super::require_room(core, self.is_base, last.spine & VIEW_SPINE_BIT != 0, bytes)?;
                self.net_size.add(core, self.is_base, bytes)?;
            }
            // A batch with a recipe comes in one step.
            let recipe = self.pager.batches.len().checked_sub(1).and_then(|last| self.recipes.get(&last).copied());
            let mut chunks = 0..0;
            for page in pages {
                chunks = chunks.end..chunks.end + page.chunks.len();
                let page_bytes = size_bytes(&page) as usize;
                let section = self.writer.write(page)?;
                let end = self.writer.end() as usize;
                if let Some(recipe) = recipe.filter(|_| page_bytes > 0) {
                    self.derivable.push(Gap { bytes: end - page_bytes..end, recipe, chunks: chunks.clone() });
                }
                if let Some(section) = section {
                    keep_unsent(core, self.id, self.range, section, std::mem::take(&mut self.derivable), self.replicas);
                }
            }
            written_bytes += bytes;
            if bytes == 0 || written_bytes >= host::scaled(STEP_BYTES) {
                return Ok(written_bytes);
            }
        }
    }

    fn finish(self, core: &Replication) -> Result<()> {
        if let Some(section) = self.writer.finish()? {
            keep_unsent(core, self.id, self.range, section, self.derivable, self.replicas);
        }
        Ok(())
    }
}

fn keep_unsent(
    core: &Replication,
    id: SnapshotId,
    range: HashRange,
    section: WrittenSection,
    mut derivable: Vec<Gap>,
    replicas: usize,
) {
    let WrittenSection { position, offset, bytes } = section;
    let share_bytes = core.memory.limit_bytes() as usize / MEMORY_BYTES_AN_UNSENT_BYTE;
    let max_bytes = share_bytes.min(MAX_UNSENT_BYTES * core.workers.count());
    if core.memory.has_room(bytes.len(), Mark::GiveBack) && core.keeping.lock().unsent.size_bytes() < max_bytes {
        for Gap { bytes, .. } in &mut derivable {
            *bytes = bytes.start - offset as usize..bytes.end - offset as usize;
        }
        let section = Section::new(bytes, range, derivable);
        core.keeping.lock().unsent.keep(id, position, section, replicas);
    }
}
