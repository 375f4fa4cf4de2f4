//! The form in which a chunk that is probed goes to a scratch file: as *pages*, which are small chunks, one after another.
//!
//! A chunk is packed by lanes, so one row is spread over all its bytes. A probe reads only the pages that can have its keys. Anything
//! else reads them all, and packs them into one chunk again. That must give the very chunk that the summary describes, so the
//! summary is taken from one that was made in that way. Each page's checksum stays in memory, and no other bytes pass for it.

use std::ops::Range;

use bytes::Bytes;

use super::{Chunk, Encoder, format};
use crate::Schema;
use crate::packing::GROUP;
use crate::rows::{Rows, Selection};

/// The rows of a page take about a block of the disk,
const PAGE_BYTES: usize = 4 << 10;
/// or else so many times its header, which is long if they have many columns.
const MIN_HEADERS_A_PAGE: usize = 8;
/// With so many, a chunk's summary and its list of pages each take about a two-hundredth of it.
const PAGES_A_CHUNK: usize = 16;

/// What stays in memory of a chunk's pages.
pub(crate) struct Pages {
    /// Of each but the last.
    rows_a_page: usize,
    entries: Box<[Entry]>,
}

struct Entry {
    first_key_hash: u64,
    /// Where its bytes end.
    end: u32,
    checksum: [u8; format::CHECKSUM_BYTES],
}

/// A chunk, and the bytes to write for it.
pub(crate) struct Paged {
    pub chunk: Chunk,
    pub pages: Option<Pages>,
    pub bytes: Bytes,
}

impl Paged {
    pub fn whole(chunk: Chunk) -> Self {
        Self { bytes: chunk.as_bytes(), chunk, pages: None }
    }
}

/// Buffers for packing rows anew. Those of a thread's scratch may be in use by whoever needs the chunk.
#[derive(Default)]
pub(crate) struct Pager {
    rows: Rows,
    encoder: Encoder,
    tail_bytes: Vec<usize>,
}

impl Pager {
    /// Smaller chunks with the updates of `chunk`, which is loaded. They have any pages that are wanted, if a key hash can tell which to read.
    pub fn cut(&mut self, chunk: &Chunk, wants_pages: bool) -> Vec<Paged> {
        let page_bytes = PAGE_BYTES.max(MIN_HEADERS_A_PAGE * format::header_bytes(chunk.schema()));
        let rows_a_page = (page_bytes * chunk.len() / chunk.unshared_bytes()).max(1);
        // Words are packed a group at a time.
        let rows_a_page = if rows_a_page < GROUP { rows_a_page } else { rows_a_page / GROUP * GROUP };
        let parts =
            |rows: Range<usize>, len: usize| rows.clone().step_by(len).map(move |at| at..rows.end.min(at + len));
        // The rows of an ordered schema are sought by their values, in whole chunks.
        let has_pages = chunk.schema().order().is_none() && chunk.key_hashes().width() > 1;
        let pages_a_chunk = if has_pages { PAGES_A_CHUNK } else { PAGES_A_CHUNK / 2 };
        let pages = chunk.len().div_ceil(rows_a_page);
        let rows_a_chunk = pages.div_ceil((pages / pages_a_chunk).max(1)) * rows_a_page;
        let paged = |rows: Range<usize>| {
            if !(has_pages && wants_pages) || rows.len() <= 2 * rows_a_page {
                return Paged::whole(self.pack(chunk.schema(), [(chunk, rows)]));
            }
            let pages = Vec::from_iter(parts(rows, rows_a_page).map(|rows| self.pack(chunk.schema(), [(chunk, rows)])));
            let mut bytes = Vec::with_capacity(pages.iter().map(|page| page.trie().bytes.len()).sum());
            let entry = |page: &Chunk| {
                bytes.extend_from_slice(&page.trie().bytes);
                let checksum = *page.trie().bytes.first_chunk().expect("a chunk starts with its checksum");
                Entry { first_key_hash: page.key_hashes().first, end: bytes.len() as u32, checksum }
            };
            let entries = pages.iter().map(entry).collect();
            Paged { chunk: Self::join(&pages), pages: Some(Pages { rows_a_page, entries }), bytes: bytes.into() }
        };
        parts(0..chunk.len(), rows_a_chunk).map(paged).collect()
    }

    /// The outcome depends on nothing but `pages`.
    fn join(pages: &[Chunk]) -> Chunk {
        let (schema, mut pager) = (pages[0].schema(), Self::default());
        pager.rows.reset(schema.lanes().len());
        pager.rows.grow(pages.iter().map(Chunk::len).sum());
        pager.pack(schema, pages.iter().map(|page| (page, 0..page.len())))
    }

    fn pack<'a>(&mut self, schema: &Schema, parts: impl IntoIterator<Item = (&'a Chunk, Range<usize>)>) -> Chunk {
        self.rows.reset(schema.lanes().len());
        parts.into_iter().for_each(|(chunk, rows)| chunk.unpack(rows, &mut self.rows));
        self.rows.measure_tails(schema, &mut self.tail_bytes);
        self.encoder.encode(schema, Selection { rows: &self.rows, order: None }, &self.tail_bytes)
    }
}

impl Pages {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn resident_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    pub fn first_row(&self, page: usize) -> usize {
        page * self.rows_a_page
    }

    /// Those that may have `key_hash`.
    pub fn at(&self, key_hash: u64) -> Range<usize> {
        let earlier = self.entries.partition_point(|page| page.first_key_hash < key_hash);
        earlier.saturating_sub(1)..self.entries.partition_point(|page| page.first_key_hash <= key_hash)
    }

    /// Where some neighbouring `pages` are among the bytes of all.
    pub fn bytes_of(&self, pages: Range<usize>) -> Range<usize> {
        let end_before = |page: usize| page.checked_sub(1).map_or(0, |before| self.entries[before].end as usize);
        end_before(pages.start)..end_before(pages.end)
    }

    /// One `page`, from bytes that were read from `offset` on, unless it is damaged. It keeps no other page's bytes alive.
    pub fn parse(&self, schema: &Schema, page: usize, read: &[u8], offset: usize) -> Option<Chunk> {
        let own = self.bytes_of(page..page + 1);
        let bytes = read.get(own.start - offset..own.end - offset)?;
        bytes.starts_with(&self.entries[page].checksum).then(|| format::verify(bytes).ok())??;
        format::parse(schema, Bytes::copy_from_slice(bytes)).ok()
    }

    /// The whole chunk, from the `bytes` of all pages, which have been checked.
    pub fn join(&self, schema: &Schema, bytes: &Bytes) -> Option<Chunk> {
        let parse = |page: usize| format::parse(schema, bytes.slice(self.bytes_of(page..page + 1))).ok();
        let is_whole = bytes.len() == self.bytes_of(0..self.len()).end;
        let pages: Vec<_> = is_whole.then(|| (0..self.len()).map(parse).collect::<Option<_>>())??;
        Some(Pager::join(&pages))
    }
}
