//! Probes one key with few updates, as most lookups do, without the set-up that pays off for thousands of keys.

use std::collections::VecDeque;

use arrow::array::ArrayRef;
use repr::{HashRange, Time};

use crate::chunk::{Chunk, gallop};
use crate::hash::{self, Row};
use crate::scratch::Scratch;
use crate::{Read, Snapshot, Updates, convert};

const MAX_UPDATES: usize = 64;

impl Snapshot {
    /// The `columns` of the rows at `time` under `key`, which has no NULL and has `key_hash`. `None` leaves it to
    /// [`Self::probe`]: if it has many updates, shares its hash, or may be on disk.
    pub fn probe_one(&self, key: &[ArrayRef], key_hash: u64, time: Time, columns: &[usize]) -> Option<Updates> {
        let schema = &self.schema;
        let may_collide = !hash::key_hashes_tell_keys_apart(schema);
        let key = may_collide.then(|| convert::import_keys(schema, key, 1)).transpose().ok()?;
        let read = Read::contents(time).of_stored(&self.staged);
        self.heat.iter().for_each(|heat| heat.add(1));
        let runs = self.runs.iter().filter(|run| run.concerns(&read));
        let runs = Vec::from_iter(runs.map(|run| (run, first_chunk_from(run.chunks(), key_hash))));
        prefetch(runs.iter().filter_map(|(run, first)| run.chunks().get(*first)), key_hash);
        Scratch::with(schema, |Scratch { window, .. }| {
            for &(run, first) in &runs {
                let chunks = run.chunks();
                for index in (first..chunks.len()).take_while(|&index| chunks[index].key_hashes().first <= key_hash) {
                    let chunk =
                        Some(&chunks[index]).filter(|chunk| chunk.is_loaded() && !chunk.ends_with_huge_row())?;
                    let (own, found) = (run.rows_of(index), chunk.rows_in(HashRange::new(key_hash, key_hash)));
                    let rows = own.start.max(found.start)..own.end.min(found.end);
                    if rows.is_empty() {
                        continue;
                    }
                    // Keys that share a hash are in order.
                    let has_key = |row| {
                        key.iter()
                            .all(|key| chunk.row(row).compare_lanes(&key.row(0), schema, schema.key_lanes()).is_eq())
                    };
                    if window.rows.len() + rows.len() > MAX_UPDATES || !has_key(rows.start) || !has_key(rows.end - 1) {
                        return None;
                    }
                    chunk.prefetch(rows.clone(), |_| true);
                    chunk.unpack(rows, &mut window.rows);
                }
                window.end_run();
            }
            window.merge(schema, &read);
            window.export(schema, Some(columns)).ok()
        })
    }
}

fn first_chunk_from(chunks: &VecDeque<Chunk>, key_hash: u64) -> usize {
    let guess = ((u128::from(key_hash) * chunks.len() as u128) >> 64) as usize;
    gallop(0..chunks.len(), guess, |index| chunks[index].key_hashes().last < key_hash)
}

/// A search begins with three cache misses, each of which needs the last. This lets those of all `chunks` overlap.
fn prefetch<'a>(chunks: impl Iterator<Item = &'a Chunk> + Clone, key_hash: u64) {
    chunks.clone().for_each(Chunk::prefetch_header);
    let loaded = chunks.filter(|chunk| chunk.is_loaded());
    loaded.clone().for_each(Chunk::prefetch_lanes);
    loaded.for_each(|chunk| chunk.prefetch_key(chunk.guess_key(key_hash).0));
}
