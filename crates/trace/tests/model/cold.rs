//! A spine on disk takes little memory, reads only what it needs, and never believes damage.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Wake;

use arrow::array::{ArrayRef, Int64Array};
use bytes::Bytes;
use repr::Time;
use trace::*;

use crate::spines::{numbers, numbers_schema};

pub struct Disk {
    cache: Arc<ChunkCache>,
    faults: Arc<Faults>,
}

#[derive(Default)]
struct Faults {
    is_damaged: AtomicBool,
    was_reported: AtomicBool,
}

struct Written(Bytes, Arc<Faults>);

impl ChunkSource for Written {
    fn read(&self) -> Option<Bytes> {
        Some(self.0.slice(usize::from(self.1.is_damaged.load(Relaxed))..))
    }

    fn report_unreadable(&self) {
        self.1.was_reported.store(true, Relaxed);
    }
}

impl Disk {
    /// Reads that are asked for ahead are done at once, or else never.
    pub fn new(cache_bytes: u64, reads_ahead: bool) -> Self {
        let spawn = move |job: Job| {
            if reads_ahead {
                job();
            }
        };
        Self {
            cache: Arc::new(ChunkCache::new(cache_bytes, move |jobs| jobs.into_iter().for_each(&spawn))),
            faults: Arc::default(),
        }
    }

    pub fn read_bytes(&self) -> usize {
        self.cache.stats().read_bytes as usize
    }

    pub fn take(&self, planned: Move) -> Moved {
        let source = |bytes: &Bytes| Box::new(Written(bytes.clone(), self.faults.clone())) as Box<dyn ChunkSource>;
        planned
            .to_disk(&self.cache, ProbeAids::ForPresentKeys, |chunks| Ok::<_, ()>(chunks.iter().map(source).collect()))
            .unwrap()
    }

    pub fn take_all(&self, spine: &mut Spine) {
        while let Some(planned) = Move::plan([&*spine].into_iter(), Movable::Resident, 0, 1 << 20) {
            spine.apply(&self.take(planned));
        }
    }
}

impl ListDisk for Disk {
    fn is_short_of_memory(&self) -> bool {
        false
    }

    fn write(&self, pages: &[Bytes]) -> Option<Vec<Box<dyn ChunkSource>>> {
        Some(pages.iter().map(|bytes| Box::new(Written(bytes.clone(), self.faults.clone())) as _).collect())
    }
}

fn spine_of(rows: i64) -> Spine {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..rows, |id| id, 1, 1));
    spine
}

fn count(spine: &Spine) -> usize {
    spine.snapshot().read(Read::contents(Time(9))).map(|updates| updates.unwrap().len()).sum()
}

fn count_under(spine: &Spine, keys: std::ops::Range<i64>) -> usize {
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(keys));
    let probe = spine.snapshot().probe(std::slice::from_ref(&keys), keys.len(), Read::contents(Time(9)));
    probe.unwrap().map(|matches| matches.unwrap().probes.len()).sum()
}

#[test]
fn a_scan_and_a_merge_each_read_every_chunk_once_though_there_is_no_cache() {
    let (mut spine, disk) = (spine_of(300_000), Disk::new(0, true));
    spine.push(numbers(0..200_000, |id| id, 2, -1));
    disk.take_all(&mut spine);
    let SpineStats { stored_bytes, resident_bytes, .. } = spine.stats();
    assert!(resident_bytes < stored_bytes / 30);
    assert_eq!(count(&spine), 100_000);
    assert!(disk.cache.stats().read_bytes <= stored_bytes as u64);
    spine.commit(Time(2));
    spine.set_since(Time(2));
    while spine.merge(Fuel(10_000), CompactionMode::Time) {}
    assert_eq!(spine.stats().stored_updates, 100_000);
    assert!(disk.cache.stats().read_bytes <= 2 * stored_bytes as u64);
}

#[test]
fn a_lookup_reads_one_chunk_however_many_small_runs_are_cold_and_none_the_second_time() {
    let (mut spine, disk) = (spine_of(1_000_000), Disk::new(64 << 20, true));
    (1..8).for_each(|run| spine.push(numbers(-run * 50_000..(1 - run) * 50_000, |id| id, 2, 1)));
    assert_eq!(count_under(&spine, -500..500), 1000);
    disk.take_all(&mut spine);
    let look_up = || (0..20).for_each(|key| assert_eq!(count_under(&spine, key..key + 1), 1));
    look_up();
    let first = disk.cache.stats();
    assert!(first.hits + first.misses < 26, "{first:?}");
    look_up();
    assert_eq!(disk.cache.stats().misses, first.misses);
}

/// It has been probed.
fn paged_spine(disk: &Disk) -> Spine {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..400_000, |id| id, 1, 1));
    count_under(&spine, 0..1000);
    disk.take_all(&mut spine);
    spine
}

#[test]
fn keys_beyond_a_runs_bounds_cost_no_read_and_others_one_page() {
    let disk = Disk::new(0, true);
    let spine = paged_spine(&disk);
    assert_eq!((count_under(&spine, 400_000..450_000), count_under(&spine, -9000..0), disk.read_bytes()), (0, 0, 0));
    assert_eq!(count_under(&spine, 399_990..450_000), 10);
    assert!((1..10 * 6000).contains(&disk.read_bytes()), "{}", disk.read_bytes());
    assert_eq!((count_under(&spine, 0..400_000), count(&spine)), (400_000, 400_000));
}

#[test]
fn a_chunk_that_is_joined_from_its_pages_can_be_saved_under_its_summary() {
    let disk = Disk::new(0, true);
    let saved = paged_spine(&disk).snapshot().compact(repr::HashRange::ALL, Read::all());
    for chunk in saved.flatten() {
        assert_eq!(Chunk::decode(&numbers_schema(), chunk.as_bytes()).unwrap().summary(), chunk.summary());
    }
}

#[test]
fn a_damaged_page_is_reported_and_gives_no_answer() {
    let disk = Disk::new(0, true);
    let spine = paged_spine(&disk);
    disk.faults.is_damaged.store(true, Relaxed);
    for read in [count, |spine: &Spine| count_under(spine, 7..8)] {
        assert!(catch_unwind(AssertUnwindSafe(|| read(&spine))).unwrap_err().is::<Unreadable>());
        assert!(disk.faults.was_reported.swap(false, Relaxed));
    }
}

#[test]
fn a_small_spine_that_nobody_probes_goes_to_disk_before_a_large_one_that_is_probed() {
    let (mut probed, mut idle) = (spine_of(400_000), spine_of(50_000));
    count_under(&probed, 0..100);
    let moved = Disk::new(0, false).take(Move::plan([&probed, &idle].into_iter(), Movable::Resident, 0, 1).unwrap());
    probed.apply(&moved);
    idle.apply(&moved);
    assert!(probed.stats().cold_bytes == 0 && idle.stats().cold_bytes > 0);
}

#[test]
fn a_damaged_chunk_is_reported_and_gives_no_answer() {
    for read in [count, |spine: &Spine| count_under(spine, 0..1)] {
        let (mut spine, disk) = (spine_of(10_000), Disk::new(1 << 20, true));
        disk.take_all(&mut spine);
        disk.faults.is_damaged.store(true, Relaxed);
        assert!(catch_unwind(AssertUnwindSafe(|| read(&spine))).unwrap_err().is::<Unreadable>());
        assert!(disk.faults.was_reported.load(Relaxed));
    }
}

#[test]
fn the_front_of_a_large_key_reads_a_few_chunks_and_none_the_second_time() {
    let schema =
        Schema::new(Vec::new(), vec![Column::new(arrow::datatypes::DataType::Int64, false)]).unwrap().ordered(&[]);
    for ranks in [1, 1000] {
        let mut spine = Spine::new(&schema);
        for run in 0..4 {
            let values: ArrayRef = Arc::new(Int64Array::from_iter_values((0..500_000).map(|row| 4 * row + run)));
            spine.push(Batch::sort(&schema, &[Updates::new(vec![values], Time(1), vec![1; 500_000])]).unwrap());
        }
        let disk = Disk::new(64 << 20, true);
        disk.take_all(&mut spine);
        let front =
            Front { ranking: Ranking::RowNumber, ranks, floor: Time(1), through: Time(1), skips_unchanged: false };
        let read = || {
            let rows: usize = spine.snapshot().fronts(&[], 1, front).unwrap().map(|rows| rows.unwrap().len()).sum();
            assert_eq!(rows as u64, ranks);
            disk.cache.stats().read_bytes
        };
        let first_bytes = read();
        assert!(first_bytes < spine.stats().stored_bytes as u64 / 20);
        assert_eq!(read(), first_bytes);
    }
}

/// A worker whose reads are done only when it has stopped for them.
struct Worker {
    disk: Disk,
    reads: Arc<Mutex<Vec<Job>>>,
    is_woken: Arc<Woken>,
    stops: usize,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl Worker {
    fn new() -> Self {
        let reads = Arc::<Mutex<Vec<Job>>>::default();
        let queue = reads.clone();
        let cache = Arc::new(ChunkCache::new(0, move |jobs| queue.lock().unwrap().extend(jobs)));
        Self { disk: Disk { cache, faults: Arc::default() }, reads, is_woken: Arc::default(), stops: 0 }
    }

    /// `step` also says whether it has stopped.
    fn step<T>(&mut self, step: impl FnOnce() -> (T, bool)) -> T {
        let read_bytes = self.disk.cache.stats().read_bytes;
        let (outcome, has_stopped) = without_blocking(&self.is_woken.clone().into(), step);
        assert_eq!(self.disk.cache.stats().read_bytes, read_bytes, "the worker has read a chunk itself");
        if has_stopped {
            self.stops += 1;
            std::mem::take(&mut *self.reads.lock().unwrap()).into_iter().for_each(|read| read());
            assert!(self.is_woken.0.swap(false, Relaxed));
        }
        outcome
    }

    fn sum(&mut self, mut counts: impl Iterator<Item = usize>) -> usize {
        std::iter::from_fn(|| self.step(|| (counts.next(), ReadWait::begin().is_pending()))).sum()
    }
}

#[test]
fn a_worker_stops_for_cold_chunks_and_reads_none_itself_in_a_probe_a_scan_or_a_merge() {
    let (mut spine, mut worker) = (spine_of(900_000), Worker::new());
    spine.push(numbers(0..600_000, |id| id, 2, -1));
    spine.push(numbers(-1000..0, |id| id, 2, 1));
    assert_eq!(count_under(&spine, -1000..0), 1000);
    worker.disk.take_all(&mut spine);
    spine.push(numbers(600_000..601_000, |id| id, 3, -1));

    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(595_000..610_000));
    let probe = spine.snapshot().probe(&[keys], 15_000, Read::contents(Time(9))).unwrap();
    assert_eq!(worker.sum(probe.map(|matches| matches.unwrap().probes.len())), 9000);
    assert!(std::mem::take(&mut worker.stops) > 0);
    assert_eq!(worker.sum(spine.snapshot().read(Read::contents(Time(9))).map(|it| it.unwrap().len())), 300_000);
    assert!(std::mem::take(&mut worker.stops) > 0);

    spine.commit(Time(3));
    spine.set_since(Time(3));
    while worker.step(|| match spine.merge(Fuel(50_000), CompactionMode::Time) {
        true => (true, false),
        false => (spine.awaits_reads(), spine.awaits_reads()),
    }) {}
    assert!(worker.stops > 0 && spine.stats().stored_updates < 310_000);
    assert_eq!(count(&spine), 300_000);
}

#[test]
fn hundreds_of_cold_batches_are_merged_with_a_few_megabytes_read_ahead() {
    let (mut spine, mut worker) = (Spine::new(&numbers_schema()), Worker::new());
    (0..400).for_each(|run| spine.inherit(numbers(run * 10_000..(run + 1) * 10_000, |id| id, run as u64, 1)));
    worker.disk.take_all(&mut spine);
    spine.commit(Time(400));
    spine.set_since(Time(400));
    let mut read_bytes = 0;
    while worker.step(|| match spine.merge(Fuel(50_000), CompactionMode::Time) {
        true => (true, false),
        false => (spine.awaits_reads(), spine.awaits_reads()),
    }) {
        let before = std::mem::replace(&mut read_bytes, worker.disk.read_bytes());
        assert!(read_bytes - before < spine.stats().stored_bytes / 2);
    }
    assert!(spine.stats().batches < 8 && spine.stats().stored_updates == 4_000_000);
}

#[test]
fn the_log_of_several_shards_comes_back_as_one_batch_a_tick() {
    let mut spine = Spine::new(&numbers_schema());
    let ticks = Vec::from_iter((1..=5).map(|time| numbers(time * 1000..(time + 1) * 1000, |id| id, time as u64, 1)));
    for shard in (0..8).map(|shard| repr::HashRange::new(shard << 61, (shard << 61) + ((1 << 61) - 1))) {
        ticks.iter().for_each(|batch| spine.inherit(batch.slice(shard)));
    }
    assert_eq!((spine.stats().batches, count(&spine), count_under(&spine, 0..3000)), (5, 5000, 2000));
}

#[test]
fn a_large_cold_batch_is_saved_a_few_megabytes_at_a_time() {
    let (mut spine, disk) = (spine_of(3_000_000), Disk::new(0, true));
    disk.take_all(&mut spine);
    let items = Vec::from_iter(spine.snapshot().compact(repr::HashRange::ALL, Read::all()));
    assert!(items.iter().all(|item| item.iter().map(Chunk::size_bytes).sum::<usize>() < 5 << 20));
    assert_eq!(items.iter().flatten().map(Chunk::len).sum::<usize>(), 3_000_000);
}
