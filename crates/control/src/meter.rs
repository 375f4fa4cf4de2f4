//! Takes a node's [`Measurements`] from the operating system. It decides nothing.
//!
//! It has a thread of its own that only sleeps, so a busy runtime is never mistaken for a paused process. Nor is a busy
//! machine: time spent waiting for a core is taken out of pauses and syncs. That needs Linux's scheduler statistics, and
//! without them no node is ever seen to wait for cores. Nor is a busy disk mistaken for a slow one: see [`without_queue`].

use std::collections::{HashMap, VecDeque};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use host::Syncs;
use parking_lot::Mutex;

use crate::measurements::{FAILING_SYNC_MS, PERIOD, WINDOW};
use crate::spare_syncs::SpareSyncs;
use crate::{Measurements, Space};

/// A pause is seen as a sleep that overruns, so it is measured short by up to this much.
const SLEEP: Duration = Duration::from_millis(25);
/// Until it sees a pause it sleeps this long instead, since each waking costs. Pauses that matter are long, or come often.
const CALM_SLEEP: Duration = Duration::from_millis(100);
/// A shorter overrun is the scheduler's ordinary delay.
const MIN_PAUSE: Duration = Duration::from_millis(20);
/// Each test costs a disk up to ten operations.
const DISK_TEST_GAP: Duration = Duration::from_millis(750);
/// A test that takes this long after one that did not is repeated at once, since it takes two to count.
const SUSPICIOUS_SYNC: Duration = Duration::from_millis(100);
/// A test that has been under way for this long counts by itself.
const HUNG_SYNC: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Meter {
    sync: Mutex<SyncTests>,
    pub spare_syncs: SpareSyncs,
    /// For memory and for the disk, and the bytes that its workers store, as the node last said.
    pub space: Mutex<(Space, Space, u64)>,
    pub refuses_replicas: AtomicBool,
    /// As last measured.
    pub idle_percent: AtomicU32,
}

#[derive(Default)]
struct SyncTests {
    /// The latest first.
    took: [Duration; 2],
    under_way_since: Option<(Instant, Syncs)>,
}

impl SyncTests {
    /// The quicker of the last two, since a busy disk is slow now and then.
    fn typical(&self) -> Duration {
        let [last, before] = self.took;
        let Some((began, at_start)) = self.under_way_since else { return last.min(before) };
        let elapsed = began.elapsed();
        let under_way = without_queue(elapsed, at_start, Syncs::now());
        if elapsed >= HUNG_SYNC { under_way } else { last.min(before.max(under_way)) }
    }
}

/// What a test `took`, less its wait for the node's own syncs that were ahead of it. A node that copies shards has many.
///
/// Each of those that has ended is allowed what a sync takes alone. The test is left at least as much, since the disk may have
/// served them all at once. A disk that would be failing behind just one other sync is allowed nothing, so that it is left out soon.
fn without_queue(took: Duration, at_start: Syncs, now: Syncs) -> Duration {
    if 2 * now.took_alone > Duration::from_millis(FAILING_SYNC_MS.into()) {
        return took;
    }
    let ahead = at_start.begun.min(now.ended) - at_start.ended;
    took.saturating_sub(now.took_alone * ahead as u32).max(now.took_alone.min(took))
}

/// How one period was spent. `running` and `waiting` are summed over threads.
#[derive(Clone, Copy, Default)]
struct Times {
    elapsed: Duration,
    paused: Duration,
    running: Duration,
    waiting: Duration,
    /// These are means over the cores that this process may use.
    taken_by_others: Duration,
    idle: Duration,
    traffic_bytes: u64,
}

impl Meter {
    /// Times syncs of the file `scratch`. It never returns.
    pub async fn test_disk(self: &Arc<Self>, scratch: PathBuf) {
        loop {
            let [last, before] = self.sync.lock().took;
            if last < SUSPICIOUS_SYNC || before >= SUSPICIOUS_SYNC {
                tokio::time::sleep(DISK_TEST_GAP).await;
            }
            self.spare_syncs.turn_to_test(self.typical_sync()).await;
            let meter = self.clone();
            let path = scratch.clone();
            if host::spawn_blocking(move || meter.time_sync(&path)).await.is_err() {
                tokio::time::sleep(DISK_TEST_GAP).await;
            }
        }
    }

    pub fn typical_sync(&self) -> Duration {
        self.sync.lock().typical()
    }

    fn time_sync(&self, scratch: &Path) {
        let waited_before = own_wait_for_cores();
        let (began, at_start) = (Instant::now(), Syncs::now());
        self.sync.lock().under_way_since = Some((began, at_start));
        // Only the time matters. The store reports a disk that fails, or is full.
        _ = File::create(scratch).and_then(|mut file| {
            file.write_all(b"This file is synced to time the disk.\n")?;
            Syncs::count(|| file.sync_data())
        });
        let took = began.elapsed().saturating_sub(own_wait_for_cores().saturating_sub(waited_before));
        let took = without_queue(took, at_start, Syncs::now());
        let mut tests = self.sync.lock();
        *tests = SyncTests { took: [took, tests.took[0]], under_way_since: None };
    }

    /// Blocks its thread, and calls `report` once a period until that returns false. It measures no round trip.
    pub async fn run(&self, traffic_bytes: impl Fn() -> u64, mut report: impl FnMut(Measurements) -> bool) {
        let mut threads = Threads::default();
        threads.running_and_waiting();
        let mut cores = Cores::read().unwrap_or_default();
        let mut window = VecDeque::new();
        let mut watchful_until = Instant::now();
        loop {
            let (began, traffic_before) = (Instant::now(), traffic_bytes());
            let waited_before = own_wait_for_cores();
            let mut paused = Duration::ZERO;
            while began.elapsed() < PERIOD {
                let fell_asleep = Instant::now();
                let sleep = if fell_asleep < watchful_until { SLEEP } else { CALM_SLEEP };
                host::sleep(sleep).await;
                let overrun = fell_asleep.elapsed().saturating_sub(sleep);
                if overrun >= MIN_PAUSE {
                    paused += overrun;
                    watchful_until = Instant::now() + WINDOW;
                }
            }
            let paused = paused.saturating_sub(own_wait_for_cores().saturating_sub(waited_before));
            let (running, waiting) = threads.running_and_waiting();
            let elapsed = began.elapsed();
            let cores_before = std::mem::replace(&mut cores, Cores::read().unwrap_or_default());
            let busy = elapsed.mul_f64(cores.busy_share_since(&cores_before));
            let taken_by_others = busy.saturating_sub(running / cores.count.max(1));
            window.push_back(Times {
                elapsed,
                paused,
                running,
                waiting,
                taken_by_others,
                idle: elapsed.saturating_sub(busy),
                traffic_bytes: traffic_bytes().saturating_sub(traffic_before),
            });
            while window.iter().skip(1).map(|times| times.elapsed).sum::<Duration>() >= WINDOW {
                window.pop_front();
            }
            let measurements = self.measurements(&window);
            self.idle_percent.store(measurements.cores_idle_percent, Ordering::Relaxed);
            if !report(measurements) {
                return;
            }
        }
    }

    fn measurements(&self, window: &VecDeque<Times>) -> Measurements {
        let total = |part: fn(&Times) -> Duration| window.iter().map(part).sum::<Duration>();
        let percent = |part| (100.0 * total(part).div_duration_f64(total(|times| times.elapsed))) as u32;
        let traffic_bytes: u64 = window.iter().map(|times| times.traffic_bytes).sum();
        let (memory, disk, stored_bytes) = *self.space.lock();
        Measurements {
            paused_percent: percent(|times| times.paused),
            running_percent: percent(|times| times.running),
            waiting_for_cores_percent: percent(|times| times.waiting),
            cores_taken_percent: percent(|times| times.taken_by_others),
            cores_idle_percent: percent(|times| times.idle),
            traffic_mb_per_s: (traffic_bytes as f64 / 1e6 / total(|times| times.elapsed).as_secs_f64()) as u32,
            sync_ms: self.typical_sync().as_millis() as u32,
            round_trip_ms: 0,
            memory,
            disk,
            stored_bytes,
            refuses_replicas: self.refuses_replicas.load(Ordering::Relaxed),
        }
    }
}

/// A simulated node has none, since the real system's would differ from run to run.
fn read_statistics(path: impl AsRef<Path>) -> Option<String> {
    host::simulator().is_none().then(|| fs::read_to_string(path).ok())?
}

/// The cores that this process may use, and how they have spent the system's clock ticks.
#[derive(Default)]
struct Cores {
    count: u32,
    all_ticks: u64,
    idle_ticks: u64,
}

impl Cores {
    fn read() -> Option<Self> {
        let status = read_statistics("/proc/self/status")?;
        let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        Some(Self::parse(allowed.trim(), &read_statistics("/proc/stat")?))
    }

    /// `allowed` is a list such as `0-3,8`. Time that a hypervisor has stolen counts as busy.
    fn parse(allowed: &str, statistics: &str) -> Self {
        let range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        };
        let allowed = Vec::from_iter(allowed.split(',').filter_map(range));
        let mut cores = Self::default();
        for line in statistics.lines() {
            let mut fields = line.split(' ');
            let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if !core.is_some_and(|core| allowed.iter().any(|range| range.contains(&core))) {
                continue;
            }
            let ticks = Vec::from_iter(fields.filter_map(|count| count.parse::<u64>().ok()));
            if let [user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen, ..] = ticks[..] {
                cores.count += 1;
                cores.all_ticks += user + nice + system + idle + io_wait + interrupts + soft_interrupts + stolen;
                cores.idle_ticks += idle + io_wait;
            }
        }
        cores
    }

    fn busy_share_since(&self, before: &Self) -> f64 {
        let all_ticks = self.all_ticks.saturating_sub(before.all_ticks);
        let idle_ticks = self.idle_ticks.saturating_sub(before.idle_ticks);
        all_ticks.saturating_sub(idle_ticks) as f64 / all_ticks.max(1) as f64
    }
}

/// For how long the thread whose folder this is has run, and for how long it has waited to.
fn scheduled_ns(thread: &Path) -> Option<(u64, u64)> {
    let statistics = read_statistics(thread.join("schedstat"))?;
    let mut counts = statistics.split(' ').map(|count| count.parse().ok());
    Some((counts.next()??, counts.next()??))
}

/// Since the calling thread started.
fn own_wait_for_cores() -> Duration {
    Duration::from_nanos(scheduled_ns(Path::new("/proc/thread-self")).map_or(0, |(_, waiting_ns)| waiting_ns))
}

/// [`scheduled_ns`] for each of the process's threads.
#[derive(Default)]
struct Threads(HashMap<OsString, (u64, u64)>);

impl Threads {
    /// Since the last call.
    fn running_and_waiting(&mut self) -> (Duration, Duration) {
        if host::simulator().is_some() {
            return Default::default();
        }
        let read = |thread: fs::DirEntry| Some((thread.file_name(), scheduled_ns(&thread.path())?));
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let before = std::mem::replace(&mut self.0, threads.filter_map(read).collect());
        let mut running = Duration::ZERO;
        let mut waiting = Duration::ZERO;
        for (thread, (running_ns, waiting_ns)) in &self.0 {
            let (ran_ns, waited_ns) = before.get(thread).copied().unwrap_or_default();
            running += Duration::from_nanos(running_ns.saturating_sub(ran_ns));
            waiting += Duration::from_nanos(waiting_ns.saturating_sub(waited_ns));
        }
        (running, waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figure for a test that began behind seven other syncs, while `ended` have ended since.
    fn figure_ms(took_ms: u64, ended: u64, alone_ms: u64) -> u128 {
        let at_start = Syncs { begun: 107, ended: 100, took_alone: Duration::from_millis(alone_ms) };
        let now = Syncs { begun: 200, ended: 100 + ended, ..at_start };
        without_queue(Duration::from_millis(took_ms), at_start, now).as_millis()
    }

    #[test]
    fn a_wait_behind_the_nodes_own_syncs_is_not_held_against_its_disk() {
        assert_eq!(figure_ms(2000, 8, 250), 250);
        assert_eq!(figure_ms(1600, 6, 250), 250);
    }

    #[test]
    fn a_queue_does_not_hide_a_slow_disk() {
        assert_eq!(figure_ms(5000, 0, 250), 5000, "it hangs");
        assert_eq!(figure_ms(300, 8, 300), 300, "it serves all at once");
        assert_eq!(figure_ms(1000, 8, 1), 993, "it has only just become slow");
        assert_eq!(figure_ms(3200, 8, 400), 3200, "it is too slow for any queue");
        assert_eq!(figure_ms(5000, 90, 100), 4300, "later syncs pass the test");
    }

    #[test]
    fn only_the_allowed_cores_count_and_waiting_for_a_disk_is_idle() {
        let statistics = "cpu  900 0 0 900 0 0 0 0 0 0\n\
                          cpu0 100 0 0 0 0 0 0 0 0 0\n\
                          cpu1 10 0 10 60 20 0 0 0 0 0\n\
                          cpu2 0 0 0 100 0 0 0 0 0 0\n\
                          cpu3 50 0 0 0 0 0 0 50 0 0\n\
                          intr 1 2 3 4 5 6 7 8 9";
        let cores = Cores::parse("1-2,3", statistics);
        assert_eq!((cores.count, cores.busy_share_since(&Cores::default())), (3, 0.4));
    }
}
