//! Keeps a node within its memory and its disk: first it merges harder, then it slows producers, then it refuses.
//!
//! Any node's input can fill this one, so each vote says how much room is left, and every node sizes its next tick by
//! the least. With no room left writes wait, while history passes and merges and snapshots free what they can. Only
//! if that was not enough are they refused. Writes that only delete have room of their own, beyond that for inserts.
//!
//! Memory that writes have not filled is no reason to stop small ones, until the node is nearly at its limit.

use std::time::{Duration, Instant};

use control::{Headroom, Pressure, Resource};
use repr::Time;

use crate::memory::Mark;
use crate::start::Parts;

/// How far `since` must pass the last write before a quiet spine has merged away all that cancels.
const QUIET_MS: u64 = 2_500;
/// Writes wait no longer than this, even if workers are still busy. It is less than a request waits for a failure.
const LONGEST_WAIT: Duration = Duration::from_secs(12);
/// Once writes have waited for this long, freed memory is no longer kept for them. It is sooner than any refusal.
const SHORT_WAIT: Duration = Duration::from_secs(1);
/// A disk's room comes back only through snapshots, which follow the merges.
const SNAPSHOT_WAIT: Duration = Duration::from_secs(10);
/// A refusal lasts at least this long unless much has been freed, so that it doesn't come and go with the queues.
const STEADY_REFUSAL: Duration = Duration::from_secs(15);
/// The share of the memory limit that must be free below the mark before inserts go on. Twice this ends a refusal at once.
const ENOUGH_FOR_INSERTS_PERCENT: u64 = 6;
/// A node past the mark is taken to be full of writes once they have added this share of the limit, on the last five
/// hundredths of the way there or since. It is well above what the history of a light load comes and goes by.
const MAX_GROWTH_PERCENT: u64 = 2;
/// Deletes that have used up what the ballast left them go on once they have this much again.
const ENOUGH_LAST_ROOM_BYTES: u64 = 256 << 10;
/// Less than this comes and goes with the empty ticks.
const MIN_FREED_BYTES: u64 = 64 << 10;

/// Lets one kind of write into one resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Valve {
    #[default]
    Open,
    /// Since this moment, when this tick had committed.
    Shut(Instant, Time),
    Refusing(Instant),
}

/// What a valve goes by.
#[derive(Clone, Copy)]
struct Level {
    resource: Resource,
    room_bytes: u64,
    /// The room that it takes to open again.
    enough_bytes: u64,
    /// Whether small writes may go on without room, because it is not writes that took it.
    spares_small_writes: bool,
    now: Instant,
    committed: Time,
    /// Nothing more can be freed of what was written up to this time.
    settled: Time,
}

impl Valve {
    fn has_long_been_shut(self, now: Instant) -> bool {
        match self {
            Valve::Open => false,
            Valve::Shut(at, _) => now >= at + SHORT_WAIT,
            Valve::Refusing(_) => true,
        }
    }

    /// A dip below the mark makes the node forget what writes have added, which is no reason to end a refusal.
    fn steadied(self, level: Level) -> Level {
        let is_dip = level.room_bytes > 0 && matches!(self, Valve::Refusing(at) if level.now < at + STEADY_REFUSAL);
        Level { spares_small_writes: level.spares_small_writes && !is_dip, ..level }
    }

    fn turn(&mut self, level: Level, workers: usize) -> Headroom {
        let Level { resource, room_bytes, enough_bytes, spares_small_writes, now, committed, settled } = level;
        if spares_small_writes {
            *self = Valve::Open;
            return Headroom::BytesAWorker(room_bytes.div_ceil(workers as u64)).max(Headroom::SMALL_WRITES);
        }
        let least_wait = if resource == Resource::Disk { SNAPSHOT_WAIT } else { Duration::ZERO };
        *self = match *self {
            Valve::Open if room_bytes == 0 => Valve::Shut(now, committed),
            Valve::Shut(..) if room_bytes >= enough_bytes => Valve::Open,
            Valve::Shut(at, time) if (settled >= time && now >= at + least_wait) || now >= at + LONGEST_WAIT => {
                Valve::Refusing(now)
            }
            Valve::Refusing(_) if room_bytes >= 2 * enough_bytes => Valve::Open,
            Valve::Refusing(at) if room_bytes >= enough_bytes && now >= at + STEADY_REFUSAL => Valve::Open,
            unchanged => unchanged,
        };
        match self {
            Valve::Open => Headroom::BytesAWorker(room_bytes.div_ceil(workers as u64)),
            Valve::Shut(..) => Headroom::NONE_YET,
            Valve::Refusing(_) => Headroom::Full(resource),
        }
    }
}

/// Keeps deletes waiting for a disk, and not refused, for as long as room is on its way.
#[derive(Default)]
struct Freeing {
    /// The most that was spare since they began to wait.
    most_spare_bytes: u64,
}

impl Freeing {
    /// Snapshots can't drop deleted rows until `since` has passed them, which takes 19 s after a failure. Then only one or two
    /// shards' bases may fit at a time.
    fn extend_wait(&mut self, valve: &mut Valve, now: Instant, since: Time, spare_bytes: u64) {
        match valve {
            Valve::Shut(_, time) if since >= *time && spare_bytes < self.most_spare_bytes + MIN_FREED_BYTES => {}
            Valve::Shut(at, _) => (*at, self.most_spare_bytes) = (now, spare_bytes),
            _ => self.most_spare_bytes = spare_bytes,
        }
    }
}

#[derive(Default)]
pub struct Gauge {
    /// For memory, then for the disk.
    inserts: [Valve; 2],
    deletes: [Valve; 2],
    freeing: Freeing,
    /// The committed `since`.
    pub since: Time,
    /// What `since` was when every worker was last seen idle.
    merged: Time,
    refused: Option<Resource>,
}

impl Gauge {
    /// Notes whether the workers have anything left to merge.
    pub fn watch(&mut self, parts: &Parts) {
        if parts.workers.oldest_step().is_none() {
            self.merged = self.since;
        }
    }

    /// This node's word for its next vote.
    pub fn read(&mut self, parts: &Parts) -> Pressure {
        let (now, committed) = (Instant::now(), parts.core.progress.borrow().committed);
        let settled = Time(self.merged.0.saturating_sub(QUIET_MS));
        let level = |resource, room_bytes, enough_bytes| Level {
            resource,
            room_bytes,
            enough_bytes,
            spares_small_writes: false,
            now,
            committed,
            settled,
        };
        let memory = &parts.memory;
        if self.inserts[0].has_long_been_shut(now) {
            // What has been freed meanwhile counts as used for as long as the allocator keeps it.
            memory.has_room((memory.limit_bytes() / 100 * 3 * ENOUGH_FOR_INSERTS_PERCENT) as usize, Mark::Inserts);
        }
        let used_bytes = memory.used_bytes();
        let warm_bytes = heap::warm_bytes() as u64;
        let has_grown = parts.workers.grown_bytes() > memory.limit_bytes() / 100 * MAX_GROWTH_PERCENT;
        let spares_small_writes = !has_grown && used_bytes < memory.bytes_at(Mark::Full);
        let in_memory = |mark, enough_percent: u64| {
            let room_bytes = memory.bytes_at(mark).saturating_sub(used_bytes);
            // Freed memory is used again before any more is taken.
            let room_bytes =
                if used_bytes < memory.bytes_at(Mark::GreedyStatements) { room_bytes + warm_bytes } else { room_bytes };
            Level {
                spares_small_writes,
                ..level(Resource::Memory, room_bytes, memory.limit_bytes() / 100 * enough_percent)
            }
        };
        let disk = parts.replication.disk_usage();
        let on_disk = |bytes: u64, kept_bytes| level(Resource::Disk, bytes.saturating_sub(kept_bytes), kept_bytes / 4);
        let turn = |[first, second]: &mut [Valve; 2], memory, disk| {
            first.turn(memory, parts.workers.count()).min(second.turn(disk, parts.workers.count()))
        };
        let for_inserts = self.inserts[0].steadied(in_memory(Mark::Inserts, ENOUGH_FOR_INSERTS_PERCENT));
        let unclaimed_bytes = disk.spare_for_inserts_bytes().saturating_sub(parts.replication.undo_bytes());
        let inserts = turn(&mut self.inserts, for_inserts, on_disk(unclaimed_bytes, disk.reserve_bytes()));
        // A retraction takes room twice before it frees any: in the log, and in a snapshot. The log goes only once every
        // shard has its snapshot, so if they didn't all fit, there would be no room left for the bases that free some.
        let room_bytes = disk.spare_bytes().saturating_sub(disk.reserve_for_snapshots_bytes());
        let usual = level(Resource::Disk, room_bytes / 2, disk.enough_for_deletes_bytes() / 2);
        let (spare_disk_bytes, for_deletes) = match parts.replication.last_room_bytes() {
            Some(bytes) if bytes / 2 >= usual.room_bytes => {
                (bytes, level(Resource::Disk, bytes / 2, ENOUGH_LAST_ROOM_BYTES))
            }
            Some(_) => (disk.spare_bytes(), Level { enough_bytes: ENOUGH_LAST_ROOM_BYTES, ..usual }),
            None => (disk.spare_bytes(), usual),
        };
        self.freeing.extend_wait(&mut self.deletes[1], now, self.since, disk.spare_bytes());
        let deletes = turn(&mut self.deletes, in_memory(Mark::Deletes, 3), for_deletes);
        let outrun_tables = parts.replication.outrun_tables();
        let deletes = if outrun_tables.is_some() { deletes.min(Headroom::AFTER_CHECKPOINT) } else { deletes };

        let refused = inserts.full();
        match (std::mem::replace(&mut self.refused, refused), refused) {
            (None, Some(resource)) => tracing::warn!(%resource, "this node is full, so inserts are refused"),
            (Some(resource), None) => tracing::info!(%resource, "this node has room for inserts again"),
            _ => {}
        }
        let costly_rows = parts.workers.spill.costly_rows();
        Pressure { inserts, deletes, spare_disk_bytes, outrun_tables: outrun_tables.unwrap_or_default(), costly_rows }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room that one valve gives, at each second and with each amount left. `since` trails by 5 s.
    fn rooms(levels: &[(u64, u64)]) -> Vec<Headroom> {
        let (mut valve, start) = (Valve::default(), Instant::now());
        let level = |&(second, room_bytes): &(u64, u64)| Level {
            resource: Resource::Memory,
            room_bytes,
            enough_bytes: 10,
            spares_small_writes: false,
            now: start + Duration::from_secs(second),
            committed: Time(1000 * (second + 5)),
            settled: Time(1000 * second),
        };
        levels.iter().map(|at| valve.turn(level(at), 1)).collect()
    }

    #[test]
    fn writes_that_cancel_are_held_back_and_never_refused() {
        let (open, shut) = (Headroom::BytesAWorker, Headroom::NONE_YET);
        let levels = [(0, 50), (1, 0), (3, 4), (5, 30), (6, 0), (10, 9), (11, 10)];
        assert_eq!(rooms(&levels), [open(50), shut, shut, open(30), shut, shut, open(10)]);
    }

    #[test]
    fn small_writes_go_on_while_it_is_not_writes_that_fill_the_node() {
        let level = |room_bytes, spares_small_writes| Level {
            resource: Resource::Memory,
            room_bytes,
            enough_bytes: 10,
            spares_small_writes,
            now: Instant::now(),
            committed: Time(1),
            settled: Time(0),
        };
        let mut valve = Valve::default();
        let rooms = [level(0, true), level(0, false), level(0, true), level(4, false)].map(|at| valve.turn(at, 1));
        assert_eq!(
            rooms,
            [Headroom::SMALL_WRITES, Headroom::NONE_YET, Headroom::SMALL_WRITES, Headroom::BytesAWorker(4)]
        );
    }

    #[test]
    fn a_refusal_outlasts_a_dip_in_which_the_node_forgets_that_writes_filled_it() {
        let start = Instant::now();
        let level = |now| Level {
            resource: Resource::Memory,
            room_bytes: 8,
            enough_bytes: 10,
            spares_small_writes: true,
            now,
            committed: Time(1),
            settled: Time(0),
        };
        let mut valve = Valve::Refusing(start);
        let rooms = [start, start + STEADY_REFUSAL].map(|now| valve.turn(valve.steadied(level(now)), 1));
        assert_eq!(rooms, [Headroom::Full(Resource::Memory), Headroom::BytesAWorker(8)]);
    }

    #[test]
    fn deletes_wait_for_a_disk_until_history_has_passed_and_snapshots_have_stopped_freeing_room() {
        let (mut valve, mut freeing, start) = (Valve::default(), Freeing::default(), Instant::now());
        let refused_at = (0..100u64).find(|&second| {
            let (now, since) = (start + Duration::from_secs(second), Time(1000 * second));
            freeing.extend_wait(&mut valve, now, since, second.clamp(25, 40) << 20);
            let level = Level {
                resource: Resource::Disk,
                room_bytes: 0,
                enough_bytes: 1,
                spares_small_writes: false,
                now,
                committed: Time(since.0 + 19_000),
                settled: since,
            };
            valve.turn(level, 1) == Headroom::Full(Resource::Disk)
        });
        assert_eq!(refused_at, Some(50));
    }

    #[test]
    fn writes_are_refused_once_waiting_has_not_helped_and_until_there_is_room_again() {
        let (open, shut, full) = (Headroom::BytesAWorker, Headroom::NONE_YET, Headroom::Full(Resource::Memory));
        assert_eq!(rooms(&[(0, 0), (4, 2), (5, 2), (6, 15), (7, 20)]), [shut, shut, full, full, open(20)]);
        assert_eq!(rooms(&[(0, 0), (5, 2), (40, 9), (41, 15)]), [shut, full, full, open(15)]);
    }
}
