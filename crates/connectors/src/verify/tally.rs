//! Finds the rows in which two ends differ. Each end comes in any order, or as a log of changes by key.
//!
//! Rows wait in [`Parts`], and one part is added up at a time. A part with too many different rows is cut up again, so memory
//! is bounded however many there are.

use std::collections::HashMap;

use sql::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::spill::{MAX_RESIDENT_BYTES, PARTS, Parts, Record, records};

/// With its share of the map, beside its key and its rows.
const ENTRY_BYTES: usize = 2 * size_of::<(Box<[u8]>, Entry)>();
/// Under keys, a record's number is its log's, or one of these. Its lowest bit is set if it has a row.
const HERE: i64 = -1;
const PASSED_OVER: i64 = -2;

#[derive(Clone, Copy)]
pub enum End {
    Here,
    /// With the number of its log. Nothing orders the changes of two logs.
    There(i32),
    /// The key has changed after the point that is compared, and the other end may have forgotten what it had before.
    PassedOver,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Difference {
    pub key: Vec<u8>,
    pub here: Option<Vec<u8>>,
    pub there: Option<Vec<u8>>,
    /// How many times each of those. Under keys it is one.
    pub count: i64,
    /// Otherwise the other end may only have forgotten.
    pub is_certain: bool,
}

pub struct Tally {
    /// Whether a row replaces the last of its key. Otherwise equal ones add up.
    is_keyed: bool,
    /// Whether the other end still has all that it was ever given.
    pub is_whole: bool,
    max_bytes: usize,
    /// The last is a part of the one before. Each has the next of its parts to add up.
    levels: Vec<(Parts, usize)>,
}

#[derive(Default)]
struct Entry {
    rows: [Option<Vec<u8>>; 2],
    /// Without keys, how much more often it is here, and where its key ends.
    surplus: i64,
    key_bytes: usize,
    log: Option<i64>,
    has_several_logs: bool,
    is_passed_over: bool,
}

impl Tally {
    pub fn new(is_keyed: bool) -> Self {
        Self { is_keyed, is_whole: true, max_bytes: MAX_RESIDENT_BYTES, levels: vec![(Parts::default(), 0)] }
    }

    /// Under keys, a negative `diff` deletes whatever has the key.
    pub fn add(&mut self, end: End, key: &[u8], row: &[u8], diff: i64) -> Result<()> {
        let number = match (self.is_keyed, end) {
            (false, End::Here) => diff,
            (false, End::There(_)) => diff.wrapping_neg(),
            (false, End::PassedOver) => return Ok(()),
            (true, End::Here) => HERE << 1 | i64::from(diff > 0),
            (true, End::There(log)) => i64::from(log) << 1 | i64::from(diff > 0),
            (true, End::PassedOver) => PASSED_OVER << 1,
        };
        let hash = self.hash((number, key, row), 0);
        self.levels[0].0.push(hash, (number, key, row))
    }

    fn hash(&self, (_, key, row): Record, level: usize) -> u64 {
        let of_key = xxh3_64_with_seed(key, level as u64);
        if self.is_keyed { of_key } else { xxh3_64_with_seed(row, of_key) }
    }

    /// Those of one more part, which may be none. It may take long. Nothing can be added after the first call.
    pub fn next_differences(&mut self) -> Result<Option<Vec<Difference>>> {
        while self.levels.pop_if(|(parts, next)| parts.first_used(*next) == PARTS).is_some() {}
        let Some((parts, next)) = self.levels.last_mut() else { return Ok(None) };
        let part = parts.first_used(*next);
        *next = part + 1;
        let (level, parts) = (self.levels.len(), &self.levels[self.levels.len() - 1].0);
        if let Some(entries) = self.add_up(parts, part)? {
            return Ok(Some(entries.into_iter().filter_map(|(key, entry)| self.difference(key, entry)).collect()));
        }
        let mut smaller = Parts::default();
        for piece in parts.pieces(part) {
            records(&piece?).try_for_each(|record| smaller.push(self.hash(record, level), record))?;
        }
        smaller.spill()?;
        self.levels.push((smaller, 0));
        Ok(Some(Vec::new()))
    }

    /// `None` if that takes too much memory.
    fn add_up(&self, parts: &Parts, part: usize) -> Result<Option<HashMap<Box<[u8]>, Entry>>> {
        let (mut entries, mut size_bytes) = (HashMap::<Box<[u8]>, Entry>::new(), 0);
        for piece in parts.pieces(part) {
            for (number, key, row) in records(&piece?) {
                let name = if self.is_keyed { key.into() } else { [key, row].concat().into_boxed_slice() };
                let name_bytes = name.len();
                let entry = entries.entry(name).or_insert_with(|| {
                    size_bytes += ENTRY_BYTES + name_bytes;
                    Entry { key_bytes: key.len(), ..Entry::default() }
                });
                match number >> 1 {
                    _ if !self.is_keyed => entry.surplus = entry.surplus.wrapping_add(number),
                    PASSED_OVER => entry.is_passed_over = true,
                    log => {
                        entry.has_several_logs |= log != HERE && *entry.log.get_or_insert(log) != log;
                        let (kept, new) = (&mut entry.rows[usize::from(log != HERE)], (number & 1 == 1).then_some(row));
                        size_bytes = size_bytes + new.map_or(0, <[u8]>::len) - kept.as_ref().map_or(0, Vec::len);
                        *kept = new.map(<[u8]>::to_vec);
                    }
                }
                if size_bytes > self.max_bytes && entries.len() > 1 {
                    return Ok(None);
                }
            }
        }
        Ok(Some(entries))
    }

    fn difference(&self, name: Box<[u8]>, entry: Entry) -> Option<Difference> {
        let Entry { rows: [mut here, mut there], surplus, key_bytes, log, has_several_logs, is_passed_over } = entry;
        if is_passed_over || surplus == 0 && here == there {
            return None;
        }
        let mut key = Vec::from(name);
        if !self.is_keyed {
            *(if surplus > 0 { &mut here } else { &mut there }) = Some(key.split_off(key_bytes));
        }
        let is_certain = !has_several_logs && (self.is_whole || log.is_some() || surplus < 0);
        Some(Difference { key, here, there, count: surplus.saturating_abs().max(1), is_certain })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn differences(mut tally: Tally) -> Vec<Difference> {
        let mut all = Vec::from_iter(std::iter::from_fn(|| tally.next_differences().unwrap()).flatten());
        all.sort_by(|one, other| one.key.cmp(&other.key));
        all
    }

    #[test]
    fn logs_by_key_differ_as_two_maps_do_however_little_memory_there_is() {
        for max_bytes in [MAX_RESIDENT_BYTES, 1000] {
            let mut tally = Tally { max_bytes, ..Tally::new(true) };
            let mut maps = [BTreeMap::new(), BTreeMap::new()];
            for step in 0..20_000_u64 {
                let [end, row, action, low, high, ..] = xxh3_64_with_seed(b"", step).to_le_bytes();
                let (end, key, row) = (usize::from(end % 2), vec![high % 16, low], vec![row % 2]);
                tally.add([End::Here, End::There(0)][end], &key, &row, if action % 4 == 0 { -1 } else { 1 }).unwrap();
                _ = if action % 4 == 0 { maps[end].remove(&key) } else { maps[end].insert(key, row) };
                if step % 7000 == 0 {
                    tally.levels[0].0.spill().unwrap();
                }
            }
            let keys = (0..16).flat_map(|high| (0..=u8::MAX).map(move |low| vec![high, low]));
            let expected = keys.filter_map(|key| {
                let [here, there] = maps.each_ref().map(|map| map.get(&key).cloned());
                (here != there).then_some(Difference { key, here, there, count: 1, is_certain: true })
            });
            assert_eq!(differences(tally), Vec::from_iter(expected));
        }
    }

    #[test]
    fn only_what_the_other_end_can_vouch_for_is_certain() {
        let mut tally = Tally { is_whole: false, ..Tally::new(true) };
        [b"a", b"b", b"c", b"d"].iter().for_each(|key| tally.add(End::Here, *key, b"1", 1).unwrap());
        for (end, key) in [(End::There(0), b"b"), (End::There(0), b"c"), (End::There(1), b"c"), (End::PassedOver, b"d")]
        {
            tally.add(end, key, b"2", 1).unwrap();
        }
        let found = Vec::from_iter(differences(tally).into_iter().map(|it| (it.key[0], it.is_certain)));
        assert_eq!(found, [(b'a', false), (b'b', true), (b'c', false)]);
    }
}
