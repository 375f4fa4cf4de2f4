//! The buffers that a thread reuses from one call to the next, so that they stay in its cache and cost no page faults.
//!
//! They carry nothing between calls, and a thread keeps at most [`KEPT_BYTES`] of them.

use crate::Schema;
use crate::builder::Builder;
use crate::sort_buffer::SortBuffer;
use std::cell::Cell;

const KEPT_BYTES: usize = 16 << 20;
/// Of that, for text. More is left over from huge rows, and would stay with every thread that had met one.
const KEPT_TEXT_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Scratch {
    pub window: SortBuffer,
    pub builder: Builder,
}

thread_local!(static KEPT: Cell<Option<Box<Scratch>>> = const { Cell::new(None) });

impl Scratch {
    /// Lends `work` empty buffers for rows of `schema`.
    pub fn with<T>(schema: &Schema, work: impl FnOnce(&mut Self) -> T) -> T {
        let mut scratch = KEPT.take().unwrap_or_default();
        scratch.window.reset(schema);
        scratch.builder.reset(schema);
        scratch.builder.is_canonical = false;
        let result = work(&mut scratch);
        let all_bytes = scratch.window.capacity_bytes() + scratch.builder.capacity_bytes();
        let text_bytes = scratch.window.rows.tails.capacity_bytes() + scratch.builder.text_capacity_bytes();
        if all_bytes <= KEPT_BYTES && text_bytes <= KEPT_TEXT_BYTES {
            KEPT.set(Some(scratch));
        }
        result
    }
}
