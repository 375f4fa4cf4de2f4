//! Damaged chunks never cause a panic, a read out of bounds or an endless loop.
//!
//! The first byte picks a schema. The rest is a chunk, whose checksum is put right before it is decoded.
#![no_main]

#[path = "../../../crates/trace/tests/model/exercise.rs"]
mod exercise;

use std::sync::LazyLock;
use trace::Schema;

static SCHEMAS: LazyLock<[Schema; 4]> = LazyLock::new(exercise::schemas);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&choice, bytes)) = input.split_first() {
        exercise::exercise(&SCHEMAS[usize::from(choice) % SCHEMAS.len()], bytes.to_vec());
    }
});
