//! Orders a huge row that is on disk without reading it again.
//!
//! A chunk's summary can't order the rows of one key, and a sweep compares the next rows of all its runs for each row that it
//! takes. So a [lone row](Chunk::is_cold_lone_row) keeps an *outline* from the first time that it is looked at: its words, and
//! the start and the hashes of each long string. It is read again only to order different strings that start alike.

use std::borrow::Cow;
use std::cell::OnceCell;

use sha2::{Digest, Sha256};

use super::{Chunk, Entries};
use crate::hash::{Row, TailDigest};
use crate::schema::Lane;

/// What an outline keeps of all its strings together. It is under a hundredth of any lone row.
const STARTS_BYTES: usize = 2 << 10;

pub(super) struct Outline {
    /// One for each lane of the key and the value.
    lanes: Box<[(u64, Option<Box<TailOutline>>)]>,
}

struct TailOutline {
    start: Box<[u8]>,
    len: usize,
    hash: u64,
    digest: TailDigest,
}

impl Outline {
    fn of(chunk: &Chunk) -> Self {
        let (schema, row) = (chunk.schema(), Entries::at(chunk.loaded(), 0));
        let lanes = 0..schema.time_lane();
        let has_tail = |&lane: &usize| schema.lanes()[lane] == Lane::Tail && !row.tail(lane).is_empty();
        let start_bytes = STARTS_BYTES / lanes.clone().filter(has_tail).count().max(1);
        let outline = |lane: usize| {
            let tail = row.tail(lane);
            let (start, digest) = (tail[..tail.len().min(start_bytes)].into(), Sha256::digest(tail).into());
            Some(Box::new(TailOutline { start, len: tail.len(), hash: row.tail_hash(lane)?, digest }))
        };
        Self { lanes: lanes.map(|lane| (row.word(lane), Some(lane).filter(has_tail).and_then(outline))).collect() }
    }
}

/// An update of a chunk that may be cold, which is read only for what its outline can't tell.
struct LazyRow<'a> {
    chunk: &'a Chunk,
    row: usize,
    /// Empty if it has no outline.
    outlined: &'a [(u64, Option<Box<TailOutline>>)],
    loaded: OnceCell<Entries<Cow<'a, Chunk>>>,
}

impl Chunk {
    /// Like [`Chunk::row`], of a chunk that may be cold.
    pub(crate) fn lazy_row(&self, row: usize) -> impl Row + '_ {
        let lone = self.cold().filter(|_| self.is_cold_lone_row());
        let outlined = lone.map_or(&[][..], |cold| &cold.outline.get_or_init(|| Outline::of(self)).lanes);
        LazyRow { chunk: self, row, outlined, loaded: OnceCell::new() }
    }
}

impl LazyRow<'_> {
    fn loaded(&self) -> &impl Row {
        self.loaded.get_or_init(|| Entries::at(self.chunk.loaded(), self.row))
    }
}

impl Row for LazyRow<'_> {
    fn word(&self, lane: usize) -> u64 {
        self.outlined.get(lane).map_or_else(|| self.loaded().word(lane), |(word, _)| *word)
    }

    fn tail(&self, lane: usize) -> &[u8] {
        self.loaded().tail(lane)
    }

    fn tail_start(&self, lane: usize) -> (&[u8], usize) {
        let Some((_, tail)) = self.outlined.get(lane) else { return self.loaded().tail_start(lane) };
        tail.as_ref().map_or((&[], 0), |tail| (&tail.start, tail.len))
    }

    fn tail_hash(&self, lane: usize) -> Option<u64> {
        let Some((_, tail)) = self.outlined.get(lane) else { return self.loaded().tail_hash(lane) };
        Some(tail.as_ref()?.hash)
    }

    fn tail_digest(&self, lane: usize) -> Option<&TailDigest> {
        Some(&self.outlined.get(lane)?.1.as_ref()?.digest)
    }
}
