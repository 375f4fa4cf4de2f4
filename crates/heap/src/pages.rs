//! Memory from the operating system, and back to it.

use std::ops::Range;
use std::ptr;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

pub fn page_bytes() -> usize {
    // SAFETY: `sysconf` takes and gives only integers.
    static BYTES: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize });
    *BYTES
}

/// At least `bytes` of addresses, which take no memory until they are written to, and are never unmapped.
pub fn map(bytes: usize) -> Option<Range<usize>> {
    let bytes = bytes.checked_next_multiple_of(HUGE_PAGE_BYTES)?;
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANON | libc::MAP_NORESERVE);
    // SAFETY: a new mapping, at an address of the system's choice, disturbs nothing.
    let start = unsafe { libc::mmap(ptr::null_mut(), bytes, access, kind, -1, 0) };
    if start == libc::MAP_FAILED {
        return None;
    }
    #[cfg(target_os = "linux")]
    // SAFETY: the advice changes no contents.
    unsafe {
        libc::madvise(start, bytes, libc::MADV_HUGEPAGE)
    };
    Some(start.expose_provenance()..start.addr() + bytes)
}

/// Has the system put memory behind whole pages.
///
/// # Safety
/// They came from [`map`], and nothing uses them.
pub unsafe fn touch(pages: &Range<usize>) {
    for page in pages.clone().step_by(page_bytes()) {
        // SAFETY: the caller's.
        unsafe { ptr::with_exposed_provenance_mut::<u8>(page).write_volatile(0) };
    }
}

/// Gives back the memory behind whole pages, and keeps their addresses.
///
/// # Safety
/// They came from [`map`], and nothing uses them.
pub unsafe fn release(pages: &Range<usize>) {
    // SAFETY: the caller's.
    unsafe { libc::madvise(ptr::with_exposed_provenance_mut(pages.start), pages.len(), libc::MADV_DONTNEED) };
}

/// Huge pages save most page faults. But while they are allowed, the system fills in the holes that `release` makes.
/// Returns whether they were allowed before.
pub fn allow_huge_pages(allowed: bool) -> bool {
    static ALLOWED: AtomicBool = AtomicBool::new(true);
    #[cfg(target_os = "linux")]
    // SAFETY: the call takes only integers.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(!allowed), 0_usize, 0_usize, 0_usize)
    };
    ALLOWED.swap(allowed, Relaxed)
}
