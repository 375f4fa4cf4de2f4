//! For comparison: `DELTRIE_ALLOCATOR` is `heap`, `mimalloc`, or `system`, which `LD_PRELOAD` can replace.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_char;
use std::sync::LazyLock;

unsafe extern "C" {
    fn getenv(name: *const c_char) -> *const c_char;
}

/// The first letter of its name. Reading the environment in Rust's way would allocate.
// SAFETY: what `getenv` returns is null or a string.
static CHOICE: LazyLock<u8> =
    LazyLock::new(|| unsafe { getenv(c"DELTRIE_ALLOCATOR".as_ptr()).cast::<u8>().as_ref().copied().unwrap_or(b'h') });

pub struct Chosen;

macro_rules! chosen {
    ($method:ident($($argument:expr),*)) => {
        match *CHOICE {
            b'm' => mimalloc::MiMalloc.$method($($argument),*),
            b's' => System.$method($($argument),*),
            _ => heap::Allocator.$method($($argument),*),
        }
    };
}

// SAFETY: every call goes to the same allocator.
unsafe impl GlobalAlloc for Chosen {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's.
        unsafe { chosen!(alloc(layout)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's.
        unsafe { chosen!(dealloc(block, layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's.
        unsafe { chosen!(realloc(block, layout, size)) }
    }
}
