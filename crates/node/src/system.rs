//! What the operating system knows about this process.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// How hard a thread has worked lately. What it did counts for less and less as it recedes.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    as_of: Option<Instant>,
    cpu_share: f64,
    busy_share: f64,
    /// All of it, however long ago.
    pub total_cpu: Duration,
}

impl Effort {
    const MEMORY_SECONDS: f64 = 2.0;

    /// Counts work that began at `began`, has just ended, and took `cpu`.
    pub fn add(&mut self, began: Instant, cpu: Duration) {
        let (now, (cpu_share, busy_share)) = (Instant::now(), self.shares());
        let share = |time: Duration| 1.0 - Self::fading(time);
        *self = Self {
            as_of: Some(now),
            cpu_share: cpu_share + share(cpu),
            busy_share: busy_share + share(now - began),
            total_cpu: self.total_cpu + cpu,
        };
    }

    /// Of recent time, the share that it ran, and the share in which it had work.
    pub fn shares(&self) -> (f64, f64) {
        let left = self.as_of.map_or(0.0, |at| Self::fading(at.elapsed()));
        (self.cpu_share * left, self.busy_share * left)
    }

    fn fading(time: Duration) -> f64 {
        (-time.as_secs_f64() / Self::MEMORY_SECONDS).exp()
    }
}

/// Tells any thread the CPU time that one of them has used.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CpuClock(libc::clockid_t);

impl CpuClock {
    #[cfg(target_os = "linux")]
    pub fn of_this_thread() -> Self {
        let mut clock = libc::CLOCK_PROCESS_CPUTIME_ID;
        // SAFETY: the thread is alive, and the pointer is to the one integer that the call writes.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        Self(clock)
    }

    /// Where a thread has no such clock, that of the process is the nearest.
    #[cfg(not(target_os = "linux"))]
    pub fn of_this_thread() -> Self {
        Self(libc::CLOCK_PROCESS_CPUTIME_ID)
    }

    pub fn read(self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is to a live `timespec`, which is all that the call writes.
        unsafe { libc::clock_gettime(self.0, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

/// The CPU time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    CpuClock(libc::CLOCK_THREAD_CPUTIME_ID).read()
}

/// That, and the time for which it has waited on cold chunks. It is what work costs a worker.
pub fn thread_work_time() -> Duration {
    rough_thread_cpu_time() + trace::time_spent_reading()
}

/// [`thread_cpu_time`], or up to `READING_LIFE` more. It never goes back.
///
/// That clock takes a system call, and operators look at it every few microseconds. So the wall clock fills in between readings.
fn rough_thread_cpu_time() -> Duration {
    const READING_LIFE: Duration = Duration::from_micros(200);
    thread_local! {
        static READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), thread_cpu_time()));
        static LAST_GIVEN: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }
    if host::simulator().is_some() {
        return thread_cpu_time();
    }
    let now = Instant::now();
    if now >= READING.get().0 + READING_LIFE {
        READING.set((now, thread_cpu_time()));
    }
    let (read_at, cpu) = READING.get();
    LAST_GIVEN.set(LAST_GIVEN.get().max(cpu + (now - read_at)));
    LAST_GIVEN.get()
}

/// Has the calling thread run as soon as it wakes, and not when another's turn on the core ends, some milliseconds later. Its
/// share of the core stays the same. Linux does this from 6.12 on. Only a thread's first call does anything.
pub fn ask_for_short_slices() {
    /// Just under the least that Linux gives by default, which is 0.7 to 3 ms by the number of cores.
    const SLICE: Duration = Duration::from_micros(600);
    thread_local!(static HAS_ASKED: Cell<bool> = const { Cell::new(false) });
    if !HAS_ASKED.replace(true) {
        set_slice(SLICE);
    }
}

/// Keeps the policy and the priority that the thread was started with. A refusal costs only speed.
#[cfg(target_os = "linux")]
fn set_slice(slice: Duration) {
    // SAFETY: `sched_attr` is plain integers, and the calls touch no more of it than its size.
    unsafe {
        let mut attributes = std::mem::zeroed::<libc::sched_attr>();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            // Or the threads that it starts, which scan, would inherit it. The flag would also take a raised priority from them.
            if attributes.sched_nice >= 0 {
                attributes.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
            }
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn set_slice(_: Duration) {}

/// Since some fixed moment.
pub fn steady_time() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

/// The process's resident memory, or zero on a system that has no `/proc`.
pub fn resident_bytes() -> u64 {
    static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    if let Some(simulator) = host::simulator() {
        return simulator.resident_bytes();
    }
    let mut line = [0; 128];
    let length = STATM.as_ref().and_then(|file| file.read_at(&mut line, 0).ok()).unwrap_or(0);
    let pages = str::from_utf8(&line[..length]).ok().and_then(|line| line.split(' ').nth(1)?.parse::<u64>().ok());
    pages.unwrap_or(0) * page_bytes()
}

pub fn page_bytes() -> u64 {
    configured(libc::_SC_PAGESIZE)
}

/// The memory that this process may use: its machine's, or the least limit of the control groups that it is in.
pub fn available_bytes() -> u64 {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let physical = configured(libc::_SC_PHYS_PAGES).saturating_mul(configured(libc::_SC_PAGESIZE));
    physical.min(least_limit(&groups, Path::new("/sys/fs/cgroup")))
}

fn least_limit(groups: &str, mount: &Path) -> u64 {
    let limits = groups.lines().flat_map(|line| {
        // Above `memory.high` a process is not killed, but slowed until it is as good as dead.
        let (root, files, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => (mount.to_owned(), &["memory.max", "memory.high"][..], group),
            [_, "memory", group] => (mount.join("memory"), &["memory.limit_in_bytes"][..], group),
            _ => return Vec::new(),
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|group| root.join(group));
        let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).collect()
    });
    limits.fold(u64::MAX, u64::min)
}

fn configured(name: libc::c_int) -> u64 {
    // SAFETY: `sysconf` takes and gives only integers.
    unsafe { libc::sysconf(name) as u64 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_any_enclosing_group_holds_even_if_it_only_slows_the_process() {
        let mount = tempfile::tempdir().unwrap();
        fs::create_dir_all(mount.path().join("a/b")).unwrap();
        for (file, limit) in [("a/b/memory.max", "900"), ("a/b/memory.high", "max"), ("a/memory.high", "700")] {
            fs::write(mount.path().join(file), format!("{limit}\n")).unwrap();
        }
        assert_eq!(least_limit("0::/a/b\n", mount.path()), 700);
    }
}
