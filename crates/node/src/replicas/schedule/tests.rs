//! The schedule, followed on a real store, whose files are weighed.

use bytes::Bytes;
use repr::{Generation, HashRanges, Time};
use store::{Description, Page, Part, SnapshotId, Store, TickRecord, cover};
use tempfile::{TempDir, tempdir};

use super::*;

const MIB: u64 = 1 << 20;
const FIRST: Generation = Generation(1);

/// Ticks of a second, each of which changes a little of four shards, with checkpoints whenever they are due.
struct Churn {
    directory: TempDir,
    store: Store,
    time: Time,
    saved: Time,
    logged_bytes_when_saved: u64,
    /// Of each shard.
    unsaved_bytes: u64,
    base_bytes: u64,
    increment_bytes: u64,
}

impl Churn {
    fn new() -> Self {
        let directory = tempdir().unwrap();
        let store = Store::open(directory.path()).unwrap();
        store.enter(FIRST, Time::MIN, &Default::default(), |_| Time::MIN).unwrap();
        let time = Time::MIN;
        Self {
            directory,
            store,
            time,
            saved: time,
            logged_bytes_when_saved: 0,
            unsaved_bytes: 0,
            base_bytes: 0,
            increment_bytes: 0,
        }
    }

    /// Returns the most that the disk held.
    fn run(&mut self, ticks: u64, part_bytes: u64, shard_bytes: u64) -> u64 {
        let mut peak_bytes = 0;
        for _ in 0..ticks {
            self.tick(part_bytes);
            let shards = Vec::from_iter(HashRange::ALL.split(4).map(|range| self.weigh(range, shard_bytes)));
            let age = Duration::from_millis(self.time.0 - self.saved.0);
            let usage = Usage { free_bytes: u64::MAX, ..self.store.usage().unwrap() };
            let logged_bytes = self.store.logged_bytes() - self.logged_bytes_when_saved;
            if worker_is_due(&shards, age, Disks::Ample) || log_is_due(logged_bytes, usage) {
                self.write_snapshots(&shards);
                peak_bytes = peak_bytes.max(self.disk_bytes());
                self.store.promote(self.saved).unwrap();
            }
            peak_bytes = peak_bytes.max(self.disk_bytes());
        }
        peak_bytes
    }

    fn tick(&mut self, part_bytes: u64) {
        let previous = self.time;
        self.time = Time(previous.0 + 1000);
        self.unsaved_bytes += part_bytes;
        let part = |range| Part { range, spine: 1, batch: vec![vec![1; part_bytes as usize].into()] };
        let parts = HashRange::ALL.split(4).map(part).collect();
        self.store
            .append(&TickRecord { generation: FIRST, previous, time: self.time, held: HashRanges::all(), parts })
            .unwrap();
    }

    fn weigh(&self, range: HashRange, base_bytes: u64) -> OwnedShard {
        let chain = self.store.chain(range);
        OwnedShard {
            range,
            size: ShardSize { base_bytes, live_bytes: base_bytes, increment_bytes: self.unsaved_bytes },
            chain_bytes: chain.iter().map(|snapshot| snapshot.size_bytes()).sum(),
            chain_length: chain.len(),
            is_saved: !chain.is_empty(),
            has_changed: self.unsaved_bytes > 0,
        }
    }

    fn write_snapshots(&mut self, shards: &[OwnedShard]) {
        let bases = choose_bases(shards, Disks::Ample);
        for (position, &OwnedShard { range, size, .. }) in shards.iter().enumerate() {
            let last = self.store.chain(range).pop().filter(|_| !bases.contains(&range));
            let parent = last.map(|snapshot| (snapshot.description().id, self.saved));
            let bytes = if parent.is_some() { size.increment_bytes } else { size.base_bytes };
            *(if parent.is_some() { &mut self.increment_bytes } else { &mut self.base_bytes }) += bytes;
            let id = SnapshotId(self.time.0 + position as u64);
            let description =
                Description { id, range, parent, through: self.time, since: [].into(), views: Bytes::new() };
            let mut writer = self.store.begin_snapshot(description).unwrap();
            let chunks = vec![Bytes::from(vec![2; bytes as usize / 16]); 16];
            writer.write(Page { spine: 1, chunks, summaries: Vec::new(), last: true }).unwrap();
            writer.finish().unwrap();
        }
        self.saved = self.time;
        self.logged_bytes_when_saved = self.store.logged_bytes();
        self.unsaved_bytes = 0;
    }

    fn disk_bytes(&self) -> u64 {
        let files = std::fs::read_dir(self.directory.path()).unwrap();
        files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.len()).sum()
    }
}

#[test]
fn the_disk_stays_within_three_times_the_live_data_as_it_churns_and_after_it_shrinks() {
    let mut churn = Churn::new();
    assert!(churn.run(200, MIB / 4, 12 * MIB) <= 3 * 48 * MIB + 32 * MIB);
    assert!(churn.base_bytes <= 200 * MIB, "no more is written to bases than to the log: {}", churn.base_bytes / MIB);
    assert!(churn.increment_bytes <= 200 * MIB, "nor to increments");
    churn.run(30, 0, MIB);
    let written_bytes = churn.base_bytes + churn.increment_bytes;
    assert!(churn.run(30, 0, MIB) <= 3 * 4 * MIB + 32 * MIB);
    assert_eq!(churn.base_bytes + churn.increment_bytes, written_bytes, "a quiet store is left alone");
    cover(HashRange::ALL, churn.time, &[churn.store.holdings(FIRST).unwrap()]).unwrap();
}

#[test]
fn one_checkpoint_rewrites_a_fifth_of_the_chains_size_or_what_fits_on_a_disk_that_is_nearly_full() {
    let bases = |chain_bytes, chain_length, disks| {
        let size = ShardSize { base_bytes: 10 * MIB, live_bytes: 10 * MIB, increment_bytes: 0 };
        let shard = |range| OwnedShard { range, size, chain_bytes, chain_length, is_saved: true, has_changed: true };
        choose_bases(&Vec::from_iter(HashRange::ALL.split(20).map(shard)), disks).len()
    };
    assert_eq!(bases(10 * MIB, 50, Disks::Ample), 4, "chains that are all too long");
    assert_eq!(bases(30 * MIB, 5, Disks::Ample), 12, "chains that are all wasteful");
    assert_eq!(
        [0, 50, 500].map(|room_mib| bases(30 * MIB, 5, Disks::Short { room_bytes: room_mib * MIB })),
        [1, 5, 20]
    );
}

#[test]
fn a_little_waste_calls_for_a_base_only_while_deletes_wait_for_room() {
    let size = ShardSize { base_bytes: 100 * MIB, live_bytes: 100 * MIB, increment_bytes: 0 };
    let shards = [OwnedShard {
        range: HashRange::ALL,
        size,
        chain_bytes: 103 * MIB,
        chain_length: 2,
        is_saved: true,
        has_changed: false,
    }];
    for (disks, bases) in [(Disks::Short { room_bytes: 0 }, 0), (Disks::Full { room_bytes: 0 }, 1)] {
        assert_eq!(worker_is_due(&shards, MIN_BASE_LIFE, disks), bases > 0);
        assert_eq!(choose_bases(&shards, disks).len(), bases);
    }
}

#[test]
fn a_disk_on_which_only_tiny_deletes_fit_is_full() {
    let is_full = |bytes| {
        let deletes = Headroom::BytesAWorker(bytes);
        let pressure = Pressure {
            inserts: Headroom::Full(Resource::Disk),
            deletes,
            spare_disk_bytes: 2 * bytes,
            ..Pressure::default()
        };
        matches!(Disks::of(pressure, false, 2, 1), Disks::Full { .. })
    };
    assert_eq!([0, MIB / 4, 50 * MIB].map(is_full), [true, true, false]);
}

#[test]
fn a_small_worker_asks_for_a_checkpoint_before_half_of_it_has_changed() {
    let is_due = |changed_percent, seconds| {
        let size = ShardSize { base_bytes: MIB, live_bytes: MIB, increment_bytes: MIB / 100 * changed_percent };
        let range = HashRange::ALL;
        let shard = OwnedShard { range, size, chain_bytes: MIB, chain_length: 1, is_saved: true, has_changed: true };
        worker_is_due(&[shard], Duration::from_secs(seconds), Disks::Ample)
    };
    assert!(is_due(30, 3) && !is_due(30, 1) && !is_due(10, 20));
}

#[test]
fn a_large_deletion_calls_for_one_checkpoint_at_once() {
    let size = ShardSize { base_bytes: 10 * MIB, live_bytes: 10 * MIB, increment_bytes: 0 };
    let shard = OwnedShard {
        range: HashRange::ALL,
        size,
        chain_bytes: 100 * MIB,
        chain_length: 1,
        is_saved: true,
        has_changed: false,
    };
    assert_eq!([100 * MIB, 10 * MIB].map(|saved_live_bytes| has_shrunk(&[shard], saved_live_bytes)), [true, false]);
}

#[test]
fn a_checkpoint_is_saved_before_half_of_the_live_rows_have_changed_whatever_history_readers_hold() {
    for base_mib in [100, 200] {
        let shard = |unsaved_mib| OwnedShard {
            range: HashRange::ALL,
            size: ShardSize { base_bytes: base_mib * MIB, live_bytes: 100 * MIB, increment_bytes: unsaved_mib * MIB },
            chain_bytes: base_mib * MIB,
            chain_length: 1,
            is_saved: true,
            has_changed: true,
        };
        let due_mib = (1..).find(|mib| worker_is_due(&[shard(*mib)], Duration::from_secs(1), Disks::Ample)).unwrap();
        for unsaved_mib in 1..=due_mib {
            assert!(unsaved_mib as f64 * (1.0 + max_stretches(&[shard(unsaved_mib)])) < 40.0, "{unsaved_mib} MiB");
        }
        assert!(max_stretches(&[shard(5)]) > 4.0);
    }
}
