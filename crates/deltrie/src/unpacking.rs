//! Bounds what librdkafka unpacks from one batch in gzip or lz4, which it has no setting for.
//!
//! The program's linker sends the library's calls of zlib and LZ4 here (see `build.rs`). Past the limit they fail, and the
//! library reports the batch as it does a damaged one. Nothing else in the program uses those two.

use std::ffi::{c_int, c_uint, c_ulong, c_void};

use connectors::memory::max_batch_bytes;

const Z_MEM_ERROR: c_int = -4;
const LZ4F_ERROR_GENERIC: usize = usize::MAX;

/// How zlib's `z_stream` begins.
#[repr(C)]
struct Stream {
    next_in: *const u8,
    avail_in: c_uint,
    total_in: c_ulong,
    next_out: *mut u8,
    avail_out: c_uint,
    total_out: c_ulong,
}

unsafe extern "C" {
    fn __real_inflate(stream: *mut Stream, flush: c_int) -> c_int;
    fn __real_LZ4F_decompress(
        context: *mut c_void,
        output: *mut c_void,
        room_bytes: *mut usize,
        input: *const c_void,
        input_bytes: *mut usize,
        options: *const c_void,
    ) -> usize;
}

/// The library first unpacks a batch only to measure it, so this fails before any memory is taken.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_inflate(stream: *mut Stream, flush: c_int) -> c_int {
    // SAFETY: The caller has made these arguments for zlib.
    unsafe { if (*stream).total_out > max_batch_bytes() { Z_MEM_ERROR } else { __real_inflate(stream, flush) } }
}

/// The library adds three quarters to its buffer whenever that is full, and offers the new part.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_LZ4F_decompress(
    context: *mut c_void,
    output: *mut c_void,
    room_bytes: *mut usize,
    input: *const c_void,
    input_bytes: *mut usize,
    options: *const c_void,
) -> usize {
    // SAFETY: The caller has made these arguments for LZ4.
    unsafe {
        if *room_bytes as u64 / 3 * 7 > max_batch_bytes() {
            return LZ4F_ERROR_GENERIC;
        }
        __real_LZ4F_decompress(context, output, room_bytes, input, input_bytes, options)
    }
}
