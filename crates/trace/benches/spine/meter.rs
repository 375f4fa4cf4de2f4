//! CPU time and allocated bytes.

use heap::Allocator;
use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

static BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on unchanged. The counts are only right with one thread, which is all there is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = BYTES.load(Relaxed) + layout.size();
        BYTES.store(bytes, Relaxed);
        PEAK_BYTES.store(PEAK_BYTES.load(Relaxed).max(bytes), Relaxed);
        // SAFETY: as the caller promises.
        unsafe { Allocator.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        BYTES.store(BYTES.load(Relaxed) - layout.size(), Relaxed);
        // SAFETY: as the caller promises.
        unsafe { Allocator.dealloc(pointer, layout) }
    }
}

/// The bytes allocated now, which is also where the peak starts again.
pub fn restart_peak() -> usize {
    PEAK_BYTES.store(BYTES.load(Relaxed), Relaxed);
    peak_bytes()
}

pub fn peak_bytes() -> usize {
    PEAK_BYTES.load(Relaxed)
}

/// Does `work`, and adds the CPU time that it takes to `spent`.
pub fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = cpu_time();
    let result = work();
    *spent += cpu_time() - start;
    result
}

fn cpu_time() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
