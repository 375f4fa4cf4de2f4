//! Replaces the functions of the C library through which time, chance and durability reach a node.
//!
//! A program's own definitions take precedence over the library's. So `Instant`, `SystemTime`, Tokio's timers, the order
//! of hash maps and every sync are simulated in all code, ours or a library's, and new code can't get around them.

use std::cell::RefCell;
use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

use libc::{c_char, c_int, c_uint, c_void};
use tokio::runtime::Runtime;

use crate::context;

/// The steady clock at the start, from which any wait can be subtracted.
const UPTIME: Duration = Duration::from_secs(1_000_000);
/// The time of day at the start.
pub const EPOCH: Duration = Duration::from_secs(1_800_000_000);
/// Tasks that keep yielding to each other must not keep time from passing. So many rounds of them take [`BUSY_TIME`].
const MAX_BUSY_ROUNDS: u32 = 200;
const BUSY_TIME: Duration = Duration::from_millis(1);
const DISK_BLOCK_BYTES: u64 = 4096;
pub const DISK_BYTES: u64 = 1 << 40;

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static NOW_NANOS: AtomicU64 = AtomicU64::new(0);
static CLOCK_ERROR_MS: AtomicI64 = AtomicI64::new(0);
static CPU_NANOS: AtomicU64 = AtomicU64::new(0);
static CPU_NANOS_A_READING: AtomicU64 = AtomicU64::new(0);
static RANDOM_SEED: AtomicU64 = AtomicU64::new(0);
static RANDOM_BYTES_GIVEN: AtomicU64 = AtomicU64::new(0);

/// A call of [`run_until_idle`].
#[derive(Default)]
struct Turn {
    waker: Option<Waker>,
    busy_rounds: u32,
    /// Set once the runtime has nothing to do, to the time until its next timer.
    idle_for: Option<Duration>,
}

thread_local! {
    static TURN: RefCell<Turn> = RefCell::default();
}

/// Until this is called, the clocks are the real ones.
pub fn begin(seed: u64) {
    RANDOM_SEED.store(seed, Relaxed);
    RANDOM_BYTES_GIVEN.store(0, Relaxed);
    HAS_BEGUN.store(true, Relaxed);
}

/// The simulated time since the start.
pub fn now() -> Duration {
    Duration::from_nanos(NOW_NANOS.load(Relaxed))
}

pub fn advance_to(time: Duration) {
    NOW_NANOS.fetch_max(time.as_nanos() as u64, Relaxed);
}

/// How wrong the time of day is, from now on.
pub fn set_clock_error_ms(error_ms: i64) {
    CLOCK_ERROR_MS.store(error_ms, Relaxed);
}

/// How much CPU time a thread seems to use between two looks at that clock.
pub fn set_cpu_time_a_reading(time: Duration) {
    CPU_NANOS_A_READING.store(time.as_nanos() as u64, Relaxed);
}

pub fn cpu_time_a_reading() -> Duration {
    Duration::from_nanos(CPU_NANOS_A_READING.load(Relaxed))
}

/// Runs a runtime's tasks until all are waiting, in no simulated time. Returns how long it can then be left alone.
pub fn run_until_idle(runtime: &Runtime) -> Duration {
    TURN.take();
    runtime.block_on(std::future::poll_fn(|task| {
        TURN.with_borrow_mut(|turn| {
            turn.waker = Some(task.waker().clone());
            turn.idle_for.map_or(Poll::Pending, Poll::Ready)
        })
    }))
}

/// A runtime calls this when it has nothing to do, with the time until its next timer.
#[unsafe(no_mangle)]
extern "C" fn epoll_wait(_: c_int, _: *mut libc::epoll_event, _: c_int, timeout_ms: c_int) -> c_int {
    TURN.with_borrow_mut(|turn| {
        turn.busy_rounds += 1;
        turn.idle_for = match timeout_ms {
            ..0 => Some(Duration::MAX),
            0 => (turn.busy_rounds >= MAX_BUSY_ROUNDS).then_some(BUSY_TIME),
            1.. => Some(Duration::from_millis(timeout_ms as u64)),
        };
        turn.waker.take_if(|_| turn.idle_for.is_some()).into_iter().for_each(Waker::wake);
    });
    0
}

#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: libc::clockid_t, reading: &mut std::mem::MaybeUninit<libc::timespec>) -> c_int {
    if !HAS_BEGUN.load(Relaxed) {
        // SAFETY: the pointer is to a live `timespec`, which is all that the call writes.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, reading.as_mut_ptr()) } as c_int;
    }
    let time = match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
            let true_nanos = (EPOCH + now()).as_nanos() as u64;
            Duration::from_nanos(true_nanos.saturating_add_signed(CLOCK_ERROR_MS.load(Relaxed) * 1_000_000))
        }
        libc::CLOCK_THREAD_CPUTIME_ID => {
            Duration::from_nanos(CPU_NANOS.fetch_add(CPU_NANOS_A_READING.load(Relaxed), Relaxed))
        }
        // The CPU time of another thread. While others run, a simulated one only ever waits.
        ..0 => Duration::ZERO,
        _ => UPTIME + now(),
    };
    reading.write(libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() });
    0
}

/// # Safety
///
/// `buffer` must have room for `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, _: c_uint) -> isize {
    for offset in 0..length {
        let position = RANDOM_BYTES_GIVEN.fetch_add(1, Relaxed);
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&position.to_le_bytes(), RANDOM_SEED.load(Relaxed));
        // SAFETY: the offset is within the caller's buffer.
        unsafe { buffer.cast::<u8>().add(offset).write(hash as u8) };
    }
    length as isize
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: BorrowedFd) -> c_int {
    if context::sync(descriptor) {
        return 0;
    }
    // SAFETY: the pointer is to this thread's own `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: BorrowedFd) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn ftruncate64(descriptor: BorrowedFd, bytes: i64) -> c_int {
    context::truncate(descriptor, bytes as u64);
    // SAFETY: this call takes only integers.
    unsafe { libc::syscall(libc::SYS_ftruncate, descriptor.as_raw_fd(), bytes) as c_int }
}

/// # Safety
///
/// Both paths must end in a zero.
#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: the paths are the caller's, and the other pointer is to this thread's own `errno`.
    unsafe {
        if context::may_rename(CStr::from_ptr(to).to_bytes()) {
            return libc::renameat(libc::AT_FDCWD, from, libc::AT_FDCWD, to);
        }
        *libc::__errno_location() = libc::EIO;
    }
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fstatvfs(_: c_int, answer: &mut std::mem::MaybeUninit<libc::statvfs>) -> c_int {
    // SAFETY: `statvfs` is plain integers.
    let answer = answer.write(unsafe { std::mem::zeroed() });
    answer.f_frsize = DISK_BLOCK_BYTES;
    answer.f_blocks = DISK_BYTES / DISK_BLOCK_BYTES;
    answer.f_bavail = (DISK_BYTES - context::health().used_disk_bytes) / DISK_BLOCK_BYTES;
    0
}
