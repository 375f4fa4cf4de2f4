//! Probes one key with few updates, as most lookups do, without the set-up that pays off for thousands of keys.

use arrow::array::ArrayRef;
use repr::{HashRange, Time};

use crate::chunk::gallop;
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
        Scratch::with(schema, |Scratch { window, .. }| {
            for run in self.runs.iter().filter(|run| run.concerns(&read)) {
                let chunks = run.chunks();
                let guess = ((u128::from(key_hash) * chunks.len() as u128) >> 64) as usize;
                let first = gallop(0..chunks.len(), guess, |index| chunks[index].key_hashes().last < key_hash);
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
                    chunk.unpack(rows, &mut window.rows);
                }
                window.end_run();
            }
            window.merge(schema, &read);
            window.export(schema, Some(columns)).ok()
        })
    }
}
