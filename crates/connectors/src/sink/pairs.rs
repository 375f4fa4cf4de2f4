//! Pairs the old and the new row of each key among one time's changes, which come in no order.
//!
//! Rows wait in [`Parts`], by their key's hash, and are read back a part at a time. A key that is seen to have two rows is an error.

use std::collections::HashMap;

use sql::{Error, Result};

use crate::spill::{PARTS, Parts, records};

/// A key, and its rows before and after one time. It has at least one of them.
#[derive(Debug, PartialEq, Eq)]
pub struct Pair<'a> {
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
}

#[derive(Default)]
pub struct Pairs(Parts);

/// All the changes of some keys.
pub struct Group(Vec<Vec<u8>>);

impl Pairs {
    pub fn push(&mut self, key: &[u8], row: &[u8], diff: i64) -> Result<()> {
        if diff.unsigned_abs() != 1 {
            return Err(not_unique(key));
        }
        self.0.push(xxhash_rust::xxh3::xxh3_64(key), (diff, key, row))
    }

    /// Fails if a key has two rows.
    pub fn check_unique(self) -> Result<()> {
        self.groups().try_for_each(|group| group?.pairs().map(drop))
    }

    pub fn groups(&self) -> impl Iterator<Item = Result<Group>> {
        (0..PARTS).map(|part| self.0.pieces(part).collect::<Result<_>>().map(Group))
    }
}

impl Group {
    pub fn pairs(&self) -> Result<impl Iterator<Item = Pair<'_>>> {
        let mut pairs = HashMap::<&[u8], Pair>::new();
        for (diff, key, row) in self.0.iter().flat_map(|piece| records(piece)) {
            let pair = pairs.entry(key).or_insert(Pair { key, before: None, after: None });
            let side = if diff > 0 { &mut pair.after } else { &mut pair.before };
            if side.replace(row).is_some() {
                return Err(not_unique(key));
            }
        }
        Ok(pairs.into_values())
    }
}

fn not_unique(key: &[u8]) -> Error {
    super::not_unique(&String::from_utf8_lossy(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_find_each_other_across_a_spill() {
        let mut pairs = Pairs::default();
        let key = |number: u32| number.to_string().into_bytes();
        (0..2000).for_each(|number| pairs.push(&key(number), b"old", -1).unwrap());
        pairs.0.spill().unwrap();
        (1000..2000).for_each(|number| pairs.push(&key(number), b"new", 1).unwrap());
        pairs.0.spill().unwrap();
        (2000..3000).for_each(|number| pairs.push(&key(number), b"new", 1).unwrap());
        let mut found = Vec::new();
        for group in pairs.groups() {
            for Pair { key, before, after } in group.unwrap().pairs().unwrap() {
                let number: u32 = str::from_utf8(key).unwrap().parse().unwrap();
                assert_eq!(before, (number < 2000).then_some(&b"old"[..]));
                assert_eq!(after, (number >= 1000).then_some(&b"new"[..]));
                found.push(number);
            }
        }
        found.sort_unstable();
        assert_eq!(found, Vec::from_iter(0..3000));
    }
}
