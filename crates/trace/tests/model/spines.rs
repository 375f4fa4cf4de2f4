//! A spine reads like a map whatever is done to it, and its merges keep it small and come to an end.

use crate::cold::Disk;
use crate::reference::*;
use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use proptest::proptest;
use proptest::test_runner::{Config, RngSeed};
use rand::prelude::*;
use repr::{HashRange, HashRanges, StagedSpan, StagedSpans, Time};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use trace::*;

/// A spine, and what it must hold.
struct Pair {
    source: Source,
    spine: Spine,
    map: Map,
    since: u64,
    committed: u64,
    now: u64,
    /// If it is set, chunks are moved between memory and this.
    disk: Option<Disk>,
    /// A move that has been carried out, and not yet applied.
    moved: Option<Moved>,
}

impl Pair {
    fn act(&mut self) {
        let rng = &mut self.source.rng;
        match rng.random_range(0..20) {
            0..7 => {
                self.now += 1;
                let first = if rng.random_ratio(1, 4) { rng.random_range(0..=self.now) } else { self.now };
                self.push(first, self.now);
            }
            7 => self.push(0, self.committed),
            8..10 => {
                self.committed = rng.random_range(self.committed..=self.now);
                self.spine.commit(Time(self.committed));
            }
            10..12 => {
                self.since = rng.random_range(self.since..=self.committed);
                self.spine.set_since(Time(self.since));
                self.spine.set_boundary(Time(self.since.midpoint(self.now)));
            }
            12..15 => drop(self.spine.merge(Fuel(rng.random_range(0..6000)), CompactionMode::Time)),
            15..18 => drop(self.spine.merge(Fuel(rng.random_range(0..6000)), CompactionMode::Memory)),
            18 => {
                self.now = rng.random_range(self.since..=self.now);
                self.committed = self.committed.min(self.now);
                self.spine.pop(Time(self.now));
                self.map.retain(|(_, time), _| time.0 <= self.now);
            }
            _ => {
                let kept = some_key_hashes(rng).complement();
                self.spine.retain(&kept);
                self.map.retain(|(row, _), _| kept.contains(row.0));
            }
        }
    }

    /// Applies the last move, which an action has followed, and some more, and carries out the next.
    fn move_chunks(&mut self) {
        let Some(disk) = &self.disk else { return };
        let rng = &mut self.source.rng;
        for _ in 0..rng.random_range(1..5) {
            self.moved.take().inspect(|moved| self.spine.apply(moved));
            let movable = if rng.random_ratio(1, 8) { Movable::Cold } else { Movable::Resident };
            let planned = Move::plan([&self.spine].into_iter(), movable, 0, rng.random_range(0..1 << 20));
            self.moved = planned.map(|it| if movable == Movable::Cold { it.to_memory() } else { disk.take(it) });
        }
    }

    fn push(&mut self, first: u64, last: u64) {
        let len = *[0, 1, 10, 700, 9000].choose(&mut self.source.rng).unwrap();
        let updates = self.source.updates(len, first, last);
        add(&mut self.map, list(&self.source.schema, &updates));
        self.spine.push(Batch::sort(&self.source.schema, &[updates]).unwrap());
    }

    fn some_read(&mut self) -> Read {
        let rng = &mut self.source.rng;
        let early = rng.random_range(self.since..=self.now);
        let (early, late) = (Time(early), Time(rng.random_range(early..=self.now)));
        let reads = [
            Read::contents(late),
            Read::history(early, late),
            Read::changes(early, late),
            Read::net_changes(early, late),
        ];
        let read = reads.choose(rng).unwrap().clone();
        if rng.random() { read } else { read.within(some_key_hashes(rng)) }
    }

    fn check(&mut self) {
        let (read, snapshot, schema) = (self.some_read(), self.spine.snapshot(), self.source.schema.clone());
        let answer = expected(&self.map, &read);
        assert!(observed(&schema, snapshot.read(read.clone())) == answer, "{read:?} of {schema:?}");

        let saved = read.key_hashes.ranges().iter().flat_map(|&range| snapshot.batches(range, read.through));
        let loaded = Snapshot::of(&schema, saved.map(|batch| Batch::decode(&schema, batch.to_bytes()).unwrap()));
        assert!(
            observed(&schema, loaded.read(Read { through: Time::MAX, key_hashes: HashRanges::all(), ..read.clone() }))
                == answer
        );

        // Chunks are saved with the times that they are stored with.
        let has_staged = !self.spine.staged().is_empty();
        let saved = read.key_hashes.ranges().iter().flat_map(|&range| snapshot.compact_lightly(range, read.clone()));
        let saved = saved.map(|chunks| Batch::from_chunks(&schema, chunks.flatten().collect()).unwrap());
        assert!(observed(&schema, Snapshot::of(&schema, saved).read(Read::all())) == answer || has_staged);

        let canonical = |snapshot: &Snapshot, range| {
            let chunks = snapshot.compact_canonically(range, read.clone()).flatten();
            Vec::from_iter(chunks.map(|chunk| chunk.as_bytes()))
        };
        let mut saved = Vec::new();
        for &range in read.key_hashes.ranges() {
            let chunks = canonical(&snapshot, range);
            let merged = Snapshot::of(&schema, [Batch::merge(&schema, &snapshot.batches(range, read.through))]);
            assert!(chunks == canonical(&merged, HashRange::ALL), "{read:?} of {schema:?} depends on the runs");
            saved.push(Batch::decode(&schema, chunks).unwrap());
        }
        assert!(observed(&schema, Snapshot::of(&schema, saved).read(Read::all())) == answer || has_staged);

        self.check_probe(&snapshot, read, &answer);
    }

    fn check_probe(&mut self, snapshot: &Snapshot, read: Read, answer: &Map) {
        let mut under_key = BTreeMap::<_, Vec<_>>::new();
        answer.iter().for_each(|(at, diff)| under_key.entry(at.0.1.clone()).or_default().push((at.clone(), *diff)));
        let most = 20_000 / under_key.values().map(Vec::len).max().unwrap_or(1) + 2;
        let len = most.min(*[0, 1, 20, 5000].choose(&mut self.source.rng).unwrap());
        let keys = &self.source.updates(len, 0, 0).columns[..snapshot.schema().key().len()];
        let mut pairs = Vec::new();
        for (probe, key) in (0u32..).zip(encode(keys, len)) {
            pairs.extend(under_key.get(&key).into_iter().flatten().map(|update| (probe, update.clone())));
        }
        let mut found = Vec::new();
        for Matches { probes, updates } in snapshot.probe(keys, len, read).unwrap().map(Result::unwrap) {
            found.extend(probes.values().iter().copied().zip(list(snapshot.schema(), &updates)));
        }
        found.sort();
        assert!(found == pairs, "{} pairs, not {}", found.len(), pairs.len());
    }
}

fn some_key_hashes(rng: &mut StdRng) -> HashRanges {
    HashRange::ALL.split(rng.random_range(1..12)).filter(|_| rng.random_ratio(1, 3)).collect()
}

proptest! {
    #![proptest_config(Config { cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, max_shrink_iters: 0, ..Config::default() })]

    #[test]
    fn a_spine_reads_like_a_map_after_any_pushes_merges_pops_and_cuts(seed: u64) {
        act_and_check(Source::new(seed), None);
    }

    #[test]
    fn so_it_does_while_its_chunks_move_to_disk_and_back(seed: u64) {
        act_and_check(Source::new(seed), Some(Disk::new(seed % 3 * 200_000, seed.is_multiple_of(2))));
    }
}

#[test]
fn so_it_does_with_wide_rows_that_differ_in_few_columns() {
    for seed in 0..8 {
        act_and_check(Source::corrected(seed), (seed % 4 == 3).then(|| Disk::new(200_000, true)));
    }
}

#[test]
fn a_correction_of_a_wide_row_takes_little_more_than_its_insertion() {
    let column = Column::new(DataType::Int64, false);
    let schema = Schema::new(vec![column.clone()], vec![column; 30]).unwrap();
    let rows = |version: i64, diff: i64| {
        let value = |id: i64, column: i64| {
            (id + version * i64::from(column == 7)).wrapping_mul(0x1234_5678_9abc_def1 + 2 * column)
        };
        let column = |column| Arc::new(Int64Array::from_iter_values((0..9000).map(|id| value(id, column)))) as ArrayRef;
        Updates::new((0..31).map(column).collect(), Time(1), vec![diff; 9000])
    };
    let insertions = Batch::sort(&schema, &[rows(1, 1)]).unwrap();
    let corrections = Batch::sort(&schema, &[rows(0, -1), rows(1, 1)]).unwrap();
    assert_eq!(corrections.len(), 2 * insertions.len());
    assert!(corrections.size_bytes() < insertions.size_bytes() * 11 / 10);
}

#[test]
fn large_runs_of_history_are_saved_without_being_packed_anew() {
    let mut spine = Spine::new(&numbers_schema());
    for time in 1..=40 {
        spine.push(numbers(0..if time % 10 == 0 { 100_000 } else { 500 }, |id| id / 30, time, 1));
    }
    let snapshot = spine.snapshot();
    let addresses = |chunks: &[Chunk]| Vec::from_iter(chunks.iter().map(|chunk| chunk.as_bytes().as_ptr()));
    let stored = snapshot.batches(HashRange::ALL, Time::MAX);
    let stored = Vec::from_iter(stored.iter().flat_map(|batch| addresses(batch.chunks())));
    let batches = snapshot.compact_lightly(HashRange::new(1 << 62, 3 << 62), Read::changes(Time(0), Time(40)));
    let batches = Vec::from_iter(batches.into_iter().map(|chunks| addresses(&Vec::from_iter(chunks.flatten()))));
    assert_eq!(batches.len(), 5);
    for batch in &batches[..4] {
        assert!(batch.len() > 10 && batch[1..batch.len() - 1].iter().all(|chunk| stored.contains(chunk)));
    }
}

#[test]
fn what_is_staged_reads_as_if_it_had_been_written_when_its_span_was_closed() {
    for seed in 0..12 {
        let source = Source::new(seed);
        let (spine, disk) = (Spine::new(&source.schema), seed.is_multiple_of(2).then(|| Disk::new(0, false)));
        let mut pair = Pair { spine, source, map: Map::new(), since: 0, committed: 0, now: 0, disk, moved: None };
        let mut spans = StagedSpans::default();
        for now in 1..40 {
            let is_toggled = pair.source.rng.random_ratio(1, 4);
            if is_toggled && spans.is_open() {
                spans = spans.closed_at(Time(now));
            } else if is_toggled {
                let open = StagedSpan { after: Time(now - 1), until: Time::MAX };
                spans = spans.all().iter().copied().chain([open]).collect();
            }
            pair.spine.set_staged(spans.clone());
            pair.now = now;
            pair.push(now, now);
            pair.since = pair.since.max(now.saturating_sub(pair.source.rng.random_range(1..20)));
            pair.spine.commit(Time(now));
            pair.spine.set_since(Time(pair.since));
            pair.spine.merge(Fuel(9000), CompactionMode::Memory);
            pair.move_chunks();

            let mut effective = Map::new();
            let moved = pair.map.iter().map(|((row, time), diff)| ((row.clone(), spans.effective_time(*time)), *diff));
            add(&mut effective, moved.collect::<Vec<_>>());
            let (read, snapshot) = (pair.some_read(), pair.spine.snapshot());
            let answer = expected(&effective, &read);
            assert!(observed(snapshot.schema(), snapshot.read(read.clone())) == answer, "{read:?} with {spans:?}");
            pair.check_probe(&snapshot, read, &answer);
        }
    }
}

fn act_and_check(source: Source, disk: Option<Disk>) {
    let spine = Spine::new(&source.schema);
    let mut pair = Pair { spine, source, map: Map::new(), since: 0, committed: 0, now: 0, disk, moved: None };
    for step in 0..80 {
        pair.act();
        pair.move_chunks();
        if step % 8 == 7 {
            pair.check();
        }
    }
}

#[test]
fn where_rows_are_only_replaced_the_latest_update_tells_what_a_key_holds() {
    for (seed, key_type) in [DataType::Int64, DataType::Utf8].iter().cycle().take(12).enumerate() {
        let schema =
            Schema::new(vec![Column::new(key_type.clone(), false)], numbers_schema().value().to_vec()).unwrap();
        let column = |numbers: Vec<i64>, of| arrow::compute::cast(&Int64Array::from(numbers), of).unwrap();
        let (mut rng, mut spine) = (StdRng::seed_from_u64(seed as u64), Spine::new(&schema));
        let (keys, mut history) = ([3, 300, 6000][seed / 2 % 3], vec![BTreeMap::<i64, i64>::new()]);
        for time in 1..120 {
            let (mut rows, mut changes, share) = (history[time - 1].clone(), Vec::new(), rng.random::<f64>().powi(3));
            for key in 0..keys {
                if rng.random_bool(share) {
                    changes.extend(rows.remove(&key).map(|value| (key, value, -1)));
                    rows.extend(rng.random_ratio(3, 4).then(|| (key, rng.random_range(0..4))));
                    changes.extend(rows.get(&key).map(|&value| (key, value, 1)));
                }
            }
            history.push(rows);
            let (changed, values, diffs): (Vec<_>, Vec<_>, Vec<i64>) = changes.into_iter().collect();
            let columns = vec![column(changed, key_type), column(values, &DataType::Int64)];
            spine.push(Batch::sort(&schema, &[Updates::new(columns, Time(time as u64), diffs)]).unwrap());
            spine.commit(Time(time as u64));
            spine.set_since(Time((time as u64).saturating_sub(rng.random_range(10..60))));
            spine.merge(Fuel(4000), CompactionMode::Time);
            if seed >= 6 {
                Disk::new(0, false).take_all(&mut spine);
            }

            let at = rng.random_range(spine.since().0..time as u64 + 9).min(time as u64);
            let probe =
                spine.snapshot().probe_latest(&[column((0..keys).collect(), key_type)], keys as usize, Time(at));
            let mut found = Vec::new();
            for Matches { probes, updates } in probe.unwrap().map(Result::unwrap) {
                assert!((0..updates.len()).all(|row| (updates.times.get(row), updates.diffs[row]) == (Time(at), 1)));
                let values = updates.columns[1].as_primitive::<Int64Type>().values();
                found.extend(probes.values().iter().map(|&key| i64::from(key)).zip(values.iter().copied()));
            }
            found.sort();
            assert!(found == Vec::from_iter(history[at as usize].clone()), "seed {seed}, at {at} of {time}");
        }
    }
}

pub fn numbers_schema() -> Schema {
    Schema::new(vec![Column::new(DataType::Int64, false)], vec![Column::new(DataType::Int64, false)]).unwrap()
}

/// The rows `(key(id), id)`, each with count `diff`.
pub fn numbers(ids: Range<i64>, key: fn(i64) -> i64, time: u64, diff: i64) -> Batch {
    let column = |of: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values(ids.clone().map(of))) as ArrayRef;
    let updates = Updates::new(vec![column(key), column(|id| id)], Time(time), vec![diff; ids.clone().count()]);
    Batch::sort(&numbers_schema(), &[updates]).unwrap()
}

/// Commits `time`, lets go of everything before it, and returns how many steps of merging follow.
fn settle(spine: &mut Spine, time: u64) -> usize {
    spine.commit(Time(time));
    spine.set_since(Time(time));
    (0..10_000).find(|_| !spine.merge(Fuel(10_000), CompactionMode::Time)).expect("merging comes to an end")
}

#[test]
fn a_merge_paused_inside_a_hot_key_reads_the_same_as_its_inputs() {
    let (schema, mut map) = (numbers_schema(), Map::new());
    let mut spine = Spine::new(&schema);
    for batch in [numbers(0..20_000, |_| 7, 1, 1), numbers(5000..30_000, |_| 7, 2, -1)] {
        batch.chunks().iter().for_each(|chunk| add(&mut map, list(&schema, &chunk.updates(None).unwrap())));
        spine.push(batch);
    }
    spine.commit(Time(2));
    spine.set_since(Time(2));
    let (read, mut merged) = (Read::contents(Time(2)), 0);
    while spine.merge(Fuel(1), CompactionMode::Time) {
        let step = spine.stats().merged_updates - merged;
        assert!(step < 5000, "one step read {step} updates");
        merged += step;
        assert!(observed(&schema, spine.snapshot().read(read.clone())) == expected(&map, &read));
    }
    assert_eq!((spine.stats().stored_updates, spine.stats().negative_rows), (15_000, 10_000));
}

#[test]
fn inherited_batches_never_put_a_spine_behind_and_are_no_excuse_once_they_are_merged() {
    let tick = |time: u64| numbers(time as i64 * 100..(time as i64 + 1) * 100, |id| id, time, 1);
    let mut spine = Spine::new(&numbers_schema());
    (1..1000).for_each(|time| spine.inherit(tick(time)));
    spine.commit(Time(2000));
    assert!(!spine.is_behind());
    while spine.merge(Fuel(5000), CompactionMode::Time) {
        assert!(!spine.is_behind());
    }
    (1000..1100).for_each(|time| spine.push(tick(time)));
    assert!(spine.is_behind());
}

#[test]
fn equal_ranges_of_evenly_spread_keys_weigh_alike_at_every_step_of_a_merge() {
    let mut spine = Spine::new(&numbers_schema());
    (0..8).for_each(|part| spine.push(numbers(part * 100_000..(part + 1) * 100_000, |id| id, 1, 1)));
    spine.commit(Time(1));
    while spine.merge(Fuel(50_000), CompactionMode::Time) {
        let all_bytes = spine.stats().stored_bytes;
        for parts in [1, 3, 20] {
            let weights =
                Vec::from_iter(HashRange::ALL.split(parts).map(|range| spine.snapshot().bytes_within(range, None)));
            assert!(weights.iter().sum::<usize>().abs_diff(all_bytes) < 1000, "{weights:?} of {all_bytes}");
            assert!(weights.iter().all(|bytes| (bytes * parts).abs_diff(all_bytes) < all_bytes), "{weights:?}");
        }
    }
}

#[test]
fn a_merge_frees_its_inputs_as_it_goes() {
    let mut spine = Spine::new(&numbers_schema());
    (0..8).for_each(|part| spine.push(numbers(part * 100_000..(part + 1) * 100_000, |id| id, 1, 1)));
    spine.commit(Time(1));
    let before = spine.stats().stored_bytes;
    while spine.merge(Fuel(10_000), CompactionMode::Time) {
        assert!(spine.stats().stored_bytes < before * 13 / 10);
    }
    assert_eq!(spine.stats().batches, 1);
}

#[test]
fn under_steady_churn_a_spine_stays_within_twice_its_live_rows_and_rewrites_little() {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..200_000, |id| id, 1, 1));
    for tick in 0..1000 {
        let (first, time) = (tick * 500, tick as u64 + 2);
        spine.push(numbers(first..first + 500, |id| id, time, -1));
        spine.push(numbers(first + 200_000..first + 200_500, |id| id, time, 1));
        settle(&mut spine, time);
        assert!(spine.stats().stored_updates <= 400_000 && spine.stats().batches <= 32, "{:?}", spine.stats());
    }
    assert!(spine.stats().merged_updates < 6 * 1_000_000, "{:?}", spine.stats());
}

#[test]
fn a_quiet_spine_ends_with_its_live_rows_only_and_then_rests() {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..100_000, |id| id, 1, 1));
    spine.push(numbers(0..90_000, |id| id, 2, -1));
    settle(&mut spine, 2);
    assert_eq!(spine.stats().stored_updates, 10_000);

    spine.push(numbers(89_997..90_005, |id| id, 3, -1));
    settle(&mut spine, 5000);
    let stats = spine.stats();
    assert_eq!((stats.batches, stats.stored_updates, stats.negative_rows), (1, 9998, 3));
    assert_eq!(
        (settle(&mut spine, 100_000), spine.merge(Fuel(1), CompactionMode::Memory), spine.stats()),
        (0, false, stats)
    );
}

#[test]
fn with_no_memory_to_spare_a_large_merge_waits_for_a_reader_of_its_inputs() {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..500_000, |id| id, 1, 1));
    spine.push(numbers(0..400_000, |id| id, 2, -1));
    spine.commit(Time(2));
    spine.set_since(Time(2));
    let reader = spine.snapshot().read(Read::contents(Time(2)));
    while spine.merge(Fuel(50_000), CompactionMode::LastBytes) {}
    assert_eq!(spine.stats().stored_updates, 900_000);
    drop(reader);
    while spine.merge(Fuel(50_000), CompactionMode::LastBytes) {}
    assert_eq!(spine.stats().stored_updates, 100_000);
}

#[test]
fn rows_that_stay_negative_do_not_make_each_tick_merge_everything() {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..100_000, |id| id, 1, -1));
    for time in 1..100 {
        spine.push(numbers(-time..1 - time, |id| id, time as u64, -1));
        settle(&mut spine, time as u64);
    }
    assert!(spine.stats().merged_updates < 150_000, "{:?}", spine.stats());
}

#[test]
fn a_count_that_overflows_fails_reads_until_it_is_retracted() {
    let mut spine = Spine::new(&numbers_schema());
    let counts = |spine: &Spine, time| -> Result<Vec<i64>> {
        let items = spine.snapshot().read(Read::contents(Time(time))).collect::<Result<Vec<_>>>()?;
        Ok(items.iter().flat_map(|updates| updates.diffs.to_vec()).collect())
    };
    (1..=3).for_each(|time| spine.push(numbers(0..1, |id| id, time, i64::MAX)));
    assert_eq!((counts(&spine, 1), counts(&spine, 2)), (Ok(vec![i64::MAX]), Err(Error::Overflow)));
    settle(&mut spine, 5000);
    assert_eq!((spine.stats().batches, counts(&spine, 5000)), (1, Err(Error::Overflow)));
    [-i64::MAX, -i64::MAX, -1].into_iter().for_each(|diff| spine.push(numbers(0..1, |id| id, 5001, diff)));
    assert_eq!(counts(&spine, 5001), Ok(vec![i64::MAX - 1]));
}

#[test]
fn a_null_finds_nothing_under_a_key_that_cannot_be_null() {
    let mut spine = Spine::new(&numbers_schema());
    spine.push(numbers(0..3, |id| id, 1, 1));
    let keys: ArrayRef = Arc::new(Int64Array::from(vec![None, Some(2), None]));
    let matches = spine.snapshot().probe(&[keys], 3, Read::contents(Time(1))).unwrap();
    assert_eq!(Vec::from_iter(matches.flat_map(|matches| matches.unwrap().probes.values().to_vec())), [1]);
}

#[test]
fn batches_before_a_boundary_merge_with_each_other_and_not_with_later_ones() {
    let mut spine = Spine::new(&numbers_schema());
    spine.set_boundary(Time(1010));
    for tick in 1..=20 {
        spine.push(numbers(1000 * tick..1000 * (tick + 1), |id| id, 1000 + tick as u64, 1));
    }
    spine.commit(Time(1020));
    while spine.merge(Fuel(50_000), CompactionMode::Time) {}
    assert_eq!(spine.stats().batches, 2);
    assert_eq!(spine.snapshot().stored_updates(&Read::changes(Time(1010), Time::MAX)), 10_000);
}
