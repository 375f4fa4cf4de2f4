//! Any history of ticks, generations, snapshots, failures, crashes and damage, against a plain map.
//!
//! Whatever happens, what the store claims reads back as exactly what was committed, or fails and is
//! no longer claimed. And until its files are harmed, it claims everything that it said it had saved.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use repr::{Generation, HashRange, HashRanges, Time};

use super::{BUG, description, edit, files, interrupted, page, with_failure};
use crate::{Entry, Error, Part, Store, TickRecord, cover};

/// The key hashes are cut into this many. A chunk's first byte says which of them it is in.
const UNITS: u8 = 4;

fn range(units: Range<u8>) -> HashRange {
    let all: Vec<_> = HashRange::ALL.split(UNITS.into()).collect();
    HashRange::new(all[usize::from(units.start)].first, all[usize::from(units.end) - 1].last)
}

fn unit(unit: u8) -> HashRange {
    range(unit..unit + 1)
}

#[derive(Clone, Debug)]
enum Step {
    Tick { parts: Vec<(Range<u8>, usize)>, failing: Option<u32> },
    Commit { leaving: usize },
    Generation { missed_ticks: u8, held: Range<u8> },
    Overtaken { parts: Vec<(Range<u8>, usize)>, at_call: u32, failing: Option<u32>, then_crashes: bool },
    Cut { failing: Option<u32> },
    Snapshot { units: Range<u8>, lag: usize, failing: Option<u32> },
    Increment { units: Range<u8>, failing: Option<u32> },
    Missed { units: Range<u8>, failing: Option<u32> },
    Forget(Range<u8>),
    Compact { failing: Option<u32> },
    Crash { torn_bytes: usize, undoes_cuts: bool },
    Backup,
    Restore { over_newer_files: bool },
    Flip { file: Index, at: Index, bit: u8 },
    Truncate { file: Index, at: Index },
    Delete(Index),
    Scrub { budget_bytes: u64 },
}

fn step(harmful: bool) -> impl Strategy<Value = Step> {
    let units = || prop_oneof![Just(0..UNITS), (0..UNITS, 0..UNITS).prop_map(|(a, b)| a.min(b)..a.max(b) + 1)];
    let failing = |calls: u32| prop::option::weighted(0.15, 0..calls);
    let bytes = || prop_oneof![30 => 0..40usize, 5 => 5000..20_000usize, 1 => Just(400_000)];
    let parts = || prop::collection::vec((units(), bytes()), 0..3);
    let harm = prop_oneof![
        any::<bool>().prop_map(|over_newer_files| Step::Restore { over_newer_files }),
        (any::<Index>(), any::<Index>(), 0..8u8).prop_map(|(file, at, bit)| Step::Flip { file, at, bit }),
        (any::<Index>(), any::<Index>()).prop_map(|(file, at)| Step::Truncate { file, at }),
        any::<Index>().prop_map(Step::Delete),
    ];
    prop_oneof![
        14 => (parts(), failing(4))
            .prop_map(|(parts, failing)| Step::Tick { parts, failing }),
        6 => (0..3usize).prop_map(|leaving| Step::Commit { leaving }),
        2 => (prop_oneof![3 => Just(0), 1 => 0..3u8], units())
            .prop_map(|(missed_ticks, held)| Step::Generation { missed_ticks, held }),
        2 => (parts(), 0..5u32, prop::option::of(0..6u32), any::<bool>())
            .prop_map(|(parts, at_call, failing, then_crashes)| Step::Overtaken { parts, at_call, failing, then_crashes }),
        1 => failing(2).prop_map(|failing| Step::Cut { failing }),
        3 => (units(), 0..3usize, failing(9)).prop_map(|(units, lag, failing)| Step::Snapshot { units, lag, failing }),
        3 => (units(), failing(9)).prop_map(|(units, failing)| Step::Increment { units, failing }),
        4 => (units(), failing(8)).prop_map(|(units, failing)| Step::Missed { units, failing }),
        1 => units().prop_map(Step::Forget),
        4 => failing(6).prop_map(|failing| Step::Compact { failing }),
        2 => (0..60usize, any::<bool>()).prop_map(|(torn_bytes, undoes_cuts)| Step::Crash { torn_bytes, undoes_cuts }),
        1 => Just(Step::Backup),
        1 => (1..30_000u64).prop_map(|budget_bytes| Step::Scrub { budget_bytes }),
        3 => if harmful { harm.boxed() } else { Just(Step::Commit { leaving: 0 }).boxed() },
    ]
}

struct World {
    directory: tempfile::TempDir,
    store: Store,
    /// Of each generation that is over, from generation 0.
    ends: Vec<Time>,
    held: Range<u8>,
    /// Every tick that is committed, or may yet be. Times are used again after a tick is voided.
    ticks: BTreeMap<Time, Vec<Bytes>>,
    committed: Time,
    /// The units and ticks that the store has said are saved.
    saved: BTreeSet<(u8, Time)>,
    /// The bytes appended to the newest segment by a last tick that has not committed.
    tail_bytes: usize,
    /// The segments as they were when their generations ended, with their inodes. No cut is synced.
    uncut: BTreeMap<PathBuf, (u64, Vec<u8>)>,
    backup: Vec<(PathBuf, Vec<u8>)>,
    /// Whether there may be damage that the store has not seen.
    harmed: bool,
    chunks_made: u32,
    last_checkpoint: Time,
    last_increment: Time,
}

impl World {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path()).unwrap();
        let mut world = Self {
            directory,
            store,
            ends: Vec::new(),
            held: 0..UNITS,
            ticks: BTreeMap::new(),
            committed: Time::MIN,
            saved: BTreeSet::new(),
            tail_bytes: 0,
            uncut: BTreeMap::new(),
            backup: Vec::new(),
            harmed: false,
            chunks_made: 0,
            last_checkpoint: Time::MIN,
            last_increment: Time::MIN,
        };
        world.end_generation();
        world.enter();
        world
    }

    fn generation(&self) -> Generation {
        Generation(self.ends.len() as u64)
    }

    fn last_time(&self) -> Time {
        self.ticks.last_key_value().map_or(Time::MIN, |(time, _)| *time)
    }

    fn end_generation(&mut self) {
        self.ends.push(self.committed);
        self.ticks.retain(|&time, _| time <= self.committed);
        self.saved.retain(|&(_, time)| time <= self.committed);
        self.tail_bytes = 0;
        for path in files(self.directory.path()).into_iter().filter(|path| path.extension().unwrap() == "log") {
            let read = || (fs::metadata(&path).unwrap().ino(), fs::read(&path).unwrap());
            self.uncut.entry(path.clone()).or_insert_with(read);
        }
    }

    /// What enters the latest generation.
    fn entry(&self) -> impl FnOnce() + use<> {
        let (store, generation, start, ends) =
            (self.store.clone(), self.generation(), self.committed, self.ends.clone());
        move || {
            assert!(matches!(store.holdings(generation), Err(Error::Behind(_))));
            store.enter(generation, start, &Default::default(), |earlier| ends[earlier.0 as usize]).unwrap();
        }
    }

    fn enter(&self) {
        assert_eq!(with_failure(None, self.entry()).1, 0, "entering touched the disk");
    }

    /// As a loss of power may. A segment that has been rewritten or harmed since stays as it is.
    fn undo_cuts(&mut self) {
        for (path, (inode, bytes)) in std::mem::take(&mut self.uncut) {
            if fs::metadata(&path).is_ok_and(|it| it.ino() == inode) && bytes.starts_with(&fs::read(&path).unwrap()) {
                fs::write(path, bytes).unwrap();
            }
        }
    }

    /// The next generation is entered in the middle of an append, on the thread that holds its locks.
    fn overtaken_tick(&mut self, parts: &[(Range<u8>, usize)], at_call: u32, failing: Option<u32>) {
        let record = self.make_tick(parts);
        self.end_generation();
        let append = || with_failure(failing, || self.store.append(&record)).0;
        let (result, was_overtaken) = interrupted(at_call, self.entry(), append);
        assert!(result.is_err() || !was_overtaken, "a void tick was reported as saved");
    }

    fn restart(&mut self) {
        // A crash deletes nothing, where dropping the store would delete a needless segment that is still open.
        self.store.0.tail.lock().iter().for_each(|segment| segment.file.set_discarded(false));
        self.store = Store::open(self.directory.path()).unwrap();
        self.end_generation();
        self.enter();
    }

    fn make_tick(&mut self, parts: &[(Range<u8>, usize)]) -> TickRecord {
        let (previous, mut all) = (self.last_time(), Vec::new());
        let time = Time(previous.0 + 1 + u64::from(self.chunks_made % 3));
        for (units, bytes) in parts {
            let batch = units.clone().map(|unit| {
                self.chunks_made += 1;
                Bytes::from([&[unit][..], &self.chunks_made.to_le_bytes(), &vec![unit; *bytes]].concat())
            });
            all.push(Part { range: range(units.clone()), spine: 1, batch: batch.collect() });
        }
        self.ticks.insert(time, all.iter().flat_map(|part| part.batch.clone()).collect());
        TickRecord { generation: self.generation(), previous, time, held: range(self.held.clone()).into(), parts: all }
    }

    fn tick(&mut self, parts: &[(Range<u8>, usize)], failing: Option<u32>) {
        let record = self.make_tick(parts);
        let has_cuts_to_make = self.store.index().files.values().any(|listing| listing.void_after.is_some());
        let log_bytes = |world: &Self| world.store.usage().unwrap().log_bytes as usize;
        let before = log_bytes(self);
        let (result, calls) = with_failure(failing, || self.store.append(&record));
        // A cut that fails costs only room. A tick that has cuts to make is the first of its segment.
        let has_failed = failing.is_some_and(|failing| failing < calls);
        assert!(result.is_err() == has_failed || (has_failed && has_cuts_to_make));
        let index = self.store.index();
        let segment_bytes = index.active.map_or(0, |number| index.files[&number].bytes as usize);
        drop(index);
        self.tail_bytes = if has_cuts_to_make { segment_bytes } else { log_bytes(self) - before };
        assert!(self.store.index().files.values().all(|listing| listing.void_after.is_none()));
        match result {
            Ok(()) => self.saved.extend(self.held.clone().map(|unit| (unit, record.time))),
            Err(_) => assert!(self.store.append(&record).is_err()),
        }
    }

    fn snapshot(&mut self, units: Range<u8>, lag: usize, failing: Option<u32>) {
        let Some((&through, _)) = self.ticks.range(..=self.committed).nth_back(lag) else { return };
        self.save(units, Time::MIN, through, failing);
    }

    fn increment(&mut self, units: Range<u8>, failing: Option<u32>) {
        let after = self.store.chain(range(units.clone())).last().map(|last| last.description().through);
        // Checkpoints follow one another, so no snapshot ends inside an increment that is made later.
        if let Some(after) = after.filter(|&after| self.last_checkpoint <= after && after < self.committed) {
            self.save(units, after, self.committed, failing);
        }
    }

    fn save(&mut self, units: Range<u8>, after: Time, through: Time, failing: Option<u32>) {
        // Nor does a base end inside one that was made earlier.
        let through = through.max(self.last_increment);
        self.last_checkpoint = self.last_checkpoint.max(through);
        if after > Time::MIN {
            self.last_increment = through;
        }
        let batch = self.truth(range(units.clone()), after, through);
        let (result, calls) = with_failure(failing, || {
            let mut writer = self.store.begin_snapshot(description(range(units.clone()), after, through))?;
            // A caller that overlooks a failure must still not be able to finish.
            let _ = writer.write(page(1, batch));
            writer.finish()?;
            self.store.promote(through).map(drop)
        });
        assert_eq!(result.is_err(), failing.is_some_and(|failing| failing < calls));
        if result.is_ok() {
            let times = self.ticks.range(..=through).filter(|(time, _)| **time > after);
            self.saved.extend(times.flat_map(|(&time, _)| units.clone().map(move |unit| (unit, time))));
        }
    }

    fn fetch_missed(&mut self, units: Range<u8>, failing: Option<u32>) {
        let holdings = self.store.holdings(self.generation()).unwrap();
        let Err(gap) = cover(range(units.clone()), self.committed, &[holdings]) else { return };
        let (result, _) = with_failure(failing, || {
            let mut writer = self.store.begin_missed(gap, |generation| self.ends[generation.0 as usize])?;
            let stretch = writer.stretch();
            for (&time, _) in self.ticks.range(Time(stretch.after.0 + 1)..=stretch.through) {
                let batch = self.truth(gap.range, Time(time.0 - 1), time);
                if !batch.is_empty() {
                    writer = writer.with_tick(time, vec![Part { range: gap.range, spine: 1, batch }])?;
                }
            }
            writer.finish().map(|()| stretch)
        });
        assert!(failing.is_some() || matches!(result, Ok(_) | Err(Error::Refused { .. })));
        let Ok(stretch) = result else { return };
        for (&time, _) in self.ticks.range(Time(stretch.after.0 + 1)..=stretch.through) {
            self.saved.extend(units.clone().filter(|&it| gap.range.covers(unit(it))).map(|unit| (unit, time)));
        }
    }

    fn harm(&mut self, file: Index, change: impl FnOnce(&PathBuf)) {
        let mut files = files(self.directory.path());
        files.retain(|path| fs::metadata(path).unwrap().len() > 0);
        if !files.is_empty() {
            change(file.get(&files));
            self.uncut.clear();
            self.saved.clear();
            self.harmed = true;
            // Half of the time a running store meets the damage.
            if file.index(2) == 0 {
                self.restart();
            } else {
                self.end_generation();
                self.enter();
            }
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Tick { parts, failing } => self.tick(&parts, failing),
            Step::Commit { leaving } => {
                self.committed = self.committed.max(self.ticks.keys().nth_back(leaving).copied().unwrap_or_default());
            }
            Step::Generation { missed_ticks, held } => {
                self.end_generation();
                for _ in 0..missed_ticks {
                    self.committed = self.make_tick(&[(0..UNITS, 1)]).time;
                    self.end_generation();
                }
                self.held = held;
                self.enter();
            }
            Step::Overtaken { parts, at_call, failing, then_crashes } => {
                self.overtaken_tick(&parts, at_call, failing);
                if then_crashes {
                    self.restart();
                }
            }
            Step::Cut { failing } => _ = with_failure(failing, || self.store.cut_void_ticks()),
            Step::Snapshot { units, lag, failing } => self.snapshot(units, lag, failing),
            Step::Increment { units, failing } => self.increment(units, failing),
            Step::Missed { units, failing } => self.fetch_missed(units, failing),
            Step::Forget(units) => {
                self.store.forget(self.generation(), &range(units.clone()).into());
                self.saved.retain(|(unit, _)| !units.contains(unit));
            }
            Step::Compact { failing } => {
                let (result, calls) =
                    with_failure(failing, || self.store.compact_log(self.generation(), self.committed));
                assert!(self.harmed || result.is_err() == failing.is_some_and(|failing| failing < calls));
            }
            Step::Crash { torn_bytes, undoes_cuts } => {
                let index = self.store.index();
                let newest = index.active.map(|number| index.files[&number].file.path());
                drop(index);
                if let Some(path) = newest.filter(|_| self.last_time() > self.committed) {
                    edit(&path, |bytes| bytes.truncate(bytes.len() - torn_bytes.min(self.tail_bytes)));
                }
                if undoes_cuts {
                    self.undo_cuts();
                }
                self.restart();
            }
            Step::Backup => {
                let files = files(self.directory.path()).into_iter();
                self.backup = files.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
            }
            Step::Restore { over_newer_files } => {
                let removed = if over_newer_files { Vec::new() } else { files(self.directory.path()) };
                removed.iter().for_each(|path| fs::remove_file(path).unwrap());
                self.backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
                self.saved.clear();
                self.harmed = true;
                self.restart();
            }
            Step::Flip { file, at, bit } => self.harm(file, |path| edit(path, |bytes| *at.get_mut(bytes) ^= 1 << bit)),
            Step::Truncate { file, at } => self.harm(file, |path| edit(path, |all| all.truncate(at.index(all.len())))),
            Step::Delete(file) => self.harm(file, |path| fs::remove_file(path).unwrap()),
            Step::Scrub { budget_bytes } => {
                // The second pass is the first that is sure to start at the beginning.
                (0..2).for_each(|_| while !self.store.scrub(budget_bytes).unwrap() {});
                self.harmed = false;
            }
        }
    }

    fn truth(&self, range: HashRange, after: Time, through: Time) -> Vec<Bytes> {
        let ticks = self.ticks.iter().filter(|&(&time, _)| after < time && time <= through);
        let chunks = ticks.flat_map(|(_, chunks)| chunks).filter(|chunk| range.covers(unit(chunk[0])));
        BTreeSet::from_iter(chunks.cloned()).into_iter().collect()
    }

    fn check_read(&self, range: HashRange, after: Time, through: Time) -> crate::Result<()> {
        let (mut found, mut in_batch) = (Vec::new(), false);
        for entry in self.store.read(self.generation(), range, after, through)? {
            if let Entry::Chunks { key_hashes, chunks, last, .. } = entry? {
                assert!(key_hashes.difference(&HashRanges::from(range)).is_empty());
                found.extend(chunks.into_iter().filter(|chunk| key_hashes.covers(unit(chunk[0]))));
                in_batch = !last;
            }
        }
        found.sort();
        assert!(!in_batch && found == self.truth(range, after, through), "{range} after {after} through {through}");
        Ok(())
    }

    fn check(&self) {
        let holdings = self.store.holdings(self.generation()).unwrap();
        for &(saved, time) in &self.saved {
            assert!(holdings.iter().any(|h| h.range.covers(unit(saved)) && h.after < time && time <= h.through));
        }
        let whole = holdings.iter().map(|h| (h.range, h.after, h.through.min(self.committed)));
        let logs =
            holdings.iter().map(|h| (h.range, Time(h.after.max(h.snapshot).0 + 1), h.through.min(self.committed)));
        let covered = cover(HashRange::ALL, self.committed, &[&holdings]).unwrap_or_default();
        let reads = whole.chain(logs).chain(covered.iter().map(|piece| (piece.range, piece.after, piece.through)));
        for (range, after, through) in reads {
            if let Err(error) = self.check_read(range, after, through) {
                assert!(self.harmed && matches!(error, Error::Damaged(_)), "{error}");
                assert_ne!(self.store.holdings(self.generation()).unwrap(), holdings);
                assert!(!self.store.take_damage().is_empty());
                return self.check();
            }
        }
    }
}

fn run(steps: Vec<(Step, bool)>) {
    let mut world = World::new();
    for (step, is_checked) in steps {
        world.take(step);
        if is_checked {
            world.check();
        }
    }
    world.check();
}

#[test]
fn mistakes_in_entering_a_generation_are_caught() {
    for bug in [host::Bug::TrustedCut, host::Bug::OvertakenAppend] {
        let (histories, mut runner) =
            (prop::collection::vec((step(false), Just(true)), 70), TestRunner::deterministic());
        let fails = |steps: &Vec<_>, bug| {
            BUG.set(bug);
            std::panic::catch_unwind(|| run(steps.clone())).is_err()
        };
        let mut histories = (0..200).map(|_| histories.new_tree(&mut runner).unwrap().current());
        let caught = histories.find(|steps| fails(steps, Some(bug))).expect("it is caught");
        assert!(!fails(&caught, None), "{bug:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn all_that_was_saved_survives_crashes_and_failed_writes(
        steps in prop::collection::vec((step(false), prop::bool::weighted(0.3)), 0..70),
    ) {
        run(steps);
    }

    #[test]
    fn damage_and_old_disks_never_give_a_wrong_answer(
        steps in prop::collection::vec((step(true), prop::bool::weighted(0.3)), 0..70),
    ) {
        run(steps);
    }
}
