//! Damaged bytes are refused or read harmlessly: never a panic, and never an endless loop.

#[path = "exercise.rs"]
mod exercise;

use crate::reference::Source;
use crate::spines::{numbers, numbers_schema};
use rand::prelude::*;
use trace::{Batch, Chunk, Schema};

fn chunks(schema: &Schema) -> Vec<Vec<u8>> {
    let batches = (0..12).map(|seed| {
        let mut source = Source::of(schema.clone(), StdRng::seed_from_u64(seed), [2, 50, 5000][seed as usize % 3]);
        Batch::sort(schema, &[source.updates([3, 60, 200, 4000][seed as usize / 3], 0, seed % 2 * 40)]).unwrap()
    });
    batches.flat_map(|batch| batch.to_bytes()).map(Vec::from).collect()
}

#[test]
fn any_flipped_bit_or_missing_end_is_refused() {
    let bytes = numbers(0..50, |id| id, 1, 1).chunks()[0].as_bytes();
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(Chunk::decode(&numbers_schema(), flipped.into()).is_err());
        assert!(Chunk::decode(&numbers_schema(), bytes.slice(..bit / 8)).is_err());
    }
}

#[test]
fn chunks_of_another_schema_or_out_of_order_are_refused() {
    let mut bytes = numbers(0..10_000, |_| 7, 1, 1).to_bytes();
    assert!(Batch::decode(&numbers_schema(), bytes.clone()).is_ok());
    assert!(Batch::decode(&exercise::schemas()[0], bytes.clone()).is_err());
    bytes.swap(0, 1);
    assert!(Batch::decode(&numbers_schema(), bytes).is_err());
}

#[test]
fn no_lane_of_a_wide_chunk_can_be_moved_to_where_reading_it_panics() {
    let mut source = Source::corrected(1);
    let batch = Batch::sort(&source.schema.clone(), &[source.updates(300, 0, 3)]).unwrap();
    let bytes = batch.chunks()[0].as_bytes();
    for at in 0..bytes.len().min(1000) {
        for bit in [1, 128] {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= bit;
            exercise::exercise(&source.schema, damaged);
        }
    }
}

#[test]
fn damage_under_a_right_checksum_never_panics() {
    let (mut rng, mut decoded) = (StdRng::seed_from_u64(1), 0);
    for schema in exercise::schemas() {
        let chunks = chunks(&schema);
        for _ in 0..3000 {
            let mut bytes = chunks.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..4) {
                let reach = bytes.len().min(*[20, 200, usize::MAX].choose(&mut rng).unwrap());
                let at = rng.random_range(0..reach);
                bytes[at] =
                    *[0, 255, bytes[at] ^ 1, bytes[at].wrapping_add(16), rng.random()].choose(&mut rng).unwrap();
            }
            decoded += usize::from(exercise::exercise(&schema, bytes));
        }
    }
    assert!(decoded > 1000, "only {decoded} got past the parser");
}
