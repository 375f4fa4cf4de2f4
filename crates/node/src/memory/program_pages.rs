//! Takes the program's own code and constants out of the resident size.
//!
//! The system maps them many pages at a time, and never unmaps those that ran once. They come to about 100 MiB, which
//! on a small node is more than the rows get. They stay in the page cache, so those in use return at little cost.

/// Unmaps every page of the program that can't be written.
#[cfg(target_os = "linux")]
pub fn release() {
    use libc::{c_int, c_void, dl_phdr_info};

    unsafe extern "C" fn release_first(object: *mut dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader passes a description that is valid during this call.
        let object = unsafe { &*object };
        // SAFETY: as is its list of segments.
        let segments = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        for segment in segments.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
            let page_bytes = crate::system::page_bytes() as usize;
            let address = (object.dlpi_addr + segment.p_vaddr) as usize;
            let start = address.next_multiple_of(page_bytes);
            let end = (address + segment.p_filesz as usize) / page_bytes * page_bytes;
            // SAFETY: these whole pages were never written, so the same bytes come back from the file.
            unsafe { libc::madvise(start as *mut c_void, end.saturating_sub(start), libc::MADV_DONTNEED) };
        }
        // The first object is the program, and this passes over its libraries.
        1
    }

    if host::simulator().is_none() {
        // SAFETY: the callback ignores its last argument.
        unsafe { libc::dl_iterate_phdr(Some(release_first), std::ptr::null_mut()) };
    }
}

#[cfg(not(target_os = "linux"))]
pub fn release() {}
