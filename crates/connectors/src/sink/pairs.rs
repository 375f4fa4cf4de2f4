//! Pairs the old and the new row of each key among one time's changes, which come in no order.
//!
//! Rows wait in parts, by their key's hash. Past a limit the parts move to a temporary file, and are read back one at a
//! time. A key that is seen to have two rows is an error.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use sql::{Error, Result, SqlState};

const PARTS: usize = 256;
const MAX_RESIDENT_BYTES: usize = 32 << 20;

/// A key, and its rows before and after one time. It has at least one of them.
#[derive(Debug, PartialEq, Eq)]
pub struct Pair<'a> {
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
}

pub struct Pairs {
    parts: Vec<Part>,
    resident_bytes: usize,
    file: Option<File>,
    file_bytes: u64,
}

#[derive(Clone, Default)]
struct Part {
    resident: Vec<u8>,
    /// The start and the length of each piece in the file.
    spilled: Vec<(u64, usize)>,
}

/// All the changes of some keys.
pub struct Group(Vec<u8>);

impl Default for Pairs {
    fn default() -> Self {
        Self { parts: vec![Part::default(); PARTS], resident_bytes: 0, file: None, file_bytes: 0 }
    }
}

impl Pairs {
    pub fn push(&mut self, key: &[u8], row: &[u8], diff: i64) -> Result<()> {
        if diff.unsigned_abs() != 1 {
            return Err(not_unique(key));
        }
        let part = &mut self.parts[xxhash_rust::xxh3::xxh3_64(key) as usize % PARTS].resident;
        let before_bytes = part.len();
        part.put_u8((diff > 0).into());
        for bytes in [key, row] {
            part.put_u32_le(bytes.len().try_into().map_err(Error::internal)?);
            part.put_slice(bytes);
        }
        self.resident_bytes += part.len() - before_bytes;
        if self.resident_bytes > MAX_RESIDENT_BYTES {
            node::in_place(self.resident_bytes, || self.spill()).map_err(file_error)?;
        }
        Ok(())
    }

    fn spill(&mut self) -> std::io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile()?),
        };
        for part in &mut self.parts {
            let bytes = std::mem::take(&mut part.resident);
            file.write_all(&bytes)?;
            part.spilled.push((self.file_bytes, bytes.len()));
            self.file_bytes += bytes.len() as u64;
        }
        self.resident_bytes = 0;
        Ok(())
    }

    /// Fails if a key has two rows.
    pub fn check_unique(self) -> Result<()> {
        self.groups().try_for_each(|group| group?.pairs().map(drop))
    }

    pub fn groups(&self) -> impl Iterator<Item = Result<Group>> {
        let Self { parts, file, .. } = self;
        let parts = parts.iter().filter(|part| !part.resident.is_empty() || !part.spilled.is_empty());
        parts.map(move |Part { resident, spilled }| {
            let mut bytes = resident.clone();
            for &(start, length) in spilled {
                let end = bytes.len();
                bytes.resize(end + length, 0);
                let file = file.as_ref().expect("it was written");
                file.read_exact_at(&mut bytes[end..], start).map_err(file_error)?;
            }
            Ok(Group(bytes))
        })
    }
}

impl Group {
    pub fn pairs(&self) -> Result<impl Iterator<Item = Pair<'_>>> {
        let mut pairs = HashMap::<&[u8], Pair>::new();
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let is_added = rest.get_u8() == 1;
            let [key, row] = [(); 2].map(|()| {
                let length = rest.get_u32_le() as usize;
                rest.split_off(..length).expect("it was written whole")
            });
            let pair = pairs.entry(key).or_insert(Pair { key, before: None, after: None });
            let side = if is_added { &mut pair.after } else { &mut pair.before };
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

fn file_error(error: std::io::Error) -> Error {
    Error::new(SqlState::DISK_FULL, format!("a large change can't be kept in a temporary file: {error}"))
        .with_hint("Make room in the folder that TMPDIR names.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_find_each_other_across_a_spill() {
        let mut pairs = Pairs::default();
        let key = |number: u32| number.to_string().into_bytes();
        (0..2000).for_each(|number| pairs.push(&key(number), b"old", -1).unwrap());
        pairs.spill().unwrap();
        (1000..2000).for_each(|number| pairs.push(&key(number), b"new", 1).unwrap());
        pairs.spill().unwrap();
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
