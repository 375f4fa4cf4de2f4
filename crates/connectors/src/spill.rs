//! Records that are sorted into parts by a hash, in bounded memory. Each part keeps its order.
//!
//! Past a limit the parts move to a temporary file, and are read back a piece at a time.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use sql::{Error, Result, SqlState};

pub const PARTS: usize = 256;
pub const MAX_RESIDENT_BYTES: usize = 32 << 20;

/// A number, a key and a row.
pub type Record<'a> = (i64, &'a [u8], &'a [u8]);

pub struct Parts {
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

impl Default for Parts {
    fn default() -> Self {
        Self { parts: vec![Part::default(); PARTS], resident_bytes: 0, file: None, file_bytes: 0 }
    }
}

impl Parts {
    pub fn push(&mut self, hash: u64, (number, key, row): Record) -> Result<()> {
        let part = &mut self.parts[hash as usize % PARTS].resident;
        let before_bytes = part.len();
        part.put_i64_le(number);
        for bytes in [key, row] {
            part.put_u32_le(bytes.len().try_into().map_err(Error::internal)?);
            part.put_slice(bytes);
        }
        self.resident_bytes += part.len() - before_bytes;
        if self.resident_bytes > MAX_RESIDENT_BYTES {
            node::in_place(self.resident_bytes, || self.spill())?;
        }
        Ok(())
    }

    pub fn spill(&mut self) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile().map_err(file_error)?),
        };
        for part in self.parts.iter_mut().filter(|part| !part.resident.is_empty()) {
            let bytes = std::mem::take(&mut part.resident);
            file.write_all(&bytes).map_err(file_error)?;
            part.spilled.push((self.file_bytes, bytes.len()));
            self.file_bytes += bytes.len() as u64;
        }
        self.resident_bytes = 0;
        Ok(())
    }

    /// The first part from `start` on that has any record, or else [`PARTS`].
    pub fn first_used(&self, start: usize) -> usize {
        let is_used = |part: &usize| !self.parts[*part].resident.is_empty() || !self.parts[*part].spilled.is_empty();
        (start..PARTS).find(is_used).unwrap_or(PARTS)
    }

    /// Those of one `part`, in order. Each has whole [`records`].
    pub fn pieces(&self, part: usize) -> impl Iterator<Item = Result<Vec<u8>>> {
        let Part { resident, spilled } = &self.parts[part];
        let read = |&(start, length): &(u64, usize)| {
            let (file, mut bytes) = (self.file.as_ref().expect("it was written"), vec![0; length]);
            file.read_exact_at(&mut bytes, start).map(|()| bytes).map_err(file_error)
        };
        spilled.iter().map(read).chain((!resident.is_empty()).then(|| Ok(resident.clone())))
    }
}

pub fn records(mut piece: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let number = piece.try_get_i64_le().ok()?;
        let [key, row] = [(); 2].map(|()| {
            let length = piece.get_u32_le() as usize;
            piece.split_off(..length).expect("it was written whole")
        });
        Some((number, key, row))
    })
}

fn file_error(error: std::io::Error) -> Error {
    Error::new(SqlState::DISK_FULL, format!("many rows can't be kept in a temporary file: {error}"))
        .with_hint("Make room in the folder that TMPDIR names.")
}
