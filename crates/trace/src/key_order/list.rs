//! Distinct keys in rising order, in pages that are in memory or on disk. Only each page's first key must stay in memory.
//!
//! In a page, each key is the number of bytes that it shares with the one before, the number of its other bytes, and those. A
//! number below 255 takes one byte, and any other five. So a counted `BIGINT` takes three to four bytes.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::{KeyRange, ListDisk};
use crate::{ChunkSource, Unreadable};

/// A walk unpacks one page of every list before its first key, in about 2 µs each.
const PAGE_BYTES: usize = 1 << 10;
/// A read of less would cost as much.
const DISK_PAGE_BYTES: usize = 4 << 10;
const FILE_BYTES: usize = 2 << 20;
/// A shorter list is not worth a file. A run's lists grow threefold, so all such together have under twice as many.
pub(super) const MIN_KEYS_ON_DISK: usize = 16 << 10;

pub(crate) struct KeyList {
    pages: Vec<Page>,
    keys: usize,
}

struct Page {
    first_key: Box<[u8]>,
    bytes: PageBytes,
}

enum PageBytes {
    Resident(Bytes),
    Cold(Box<dyn ChunkSource>),
}

impl std::fmt::Debug for KeyList {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "KeyList({} keys)", self.keys)
    }
}

impl KeyList {
    pub(super) fn keys(&self) -> usize {
        self.keys
    }

    /// Those that may have keys in `range`.
    pub(super) fn pages_within(&self, range: &KeyRange) -> std::ops::Range<usize> {
        let first = self.pages.partition_point(|page| *page.first_key <= *range.start).saturating_sub(1);
        let is_before_end = |page: &Page| range.end.as_deref().is_none_or(|end| *page.first_key < *end);
        first..self.pages.partition_point(is_before_end).max(first)
    }

    /// The pages at the ends count for nothing.
    pub(super) fn keys_within(&self, range: &KeyRange) -> usize {
        self.pages_within(range).len().saturating_sub(2) * self.keys / self.pages.len().max(1)
    }

    /// Sets `bytes` to the keys of a page, and `starts` to where each begins, and then to their end.
    pub(super) fn unpack(&self, page: usize, bytes: &mut Vec<u8>, starts: &mut Vec<usize>) {
        let packed = match &self.pages[page].bytes {
            PageBytes::Resident(packed) => packed.clone(),
            PageBytes::Cold(source) => source.read().unwrap_or_else(|| {
                source.report_unreadable();
                std::panic::resume_unwind(Box::new(Unreadable))
            }),
        };
        let mut packed = &packed[..];
        bytes.clear();
        starts.clear();
        while !packed.is_empty() {
            let (shared, own) = (take_number(&mut packed), take_number(&mut packed));
            let previous = starts.last().copied().unwrap_or(0);
            starts.push(bytes.len());
            bytes.extend_from_within(previous..previous + shared);
            bytes.extend_from_slice(&packed[..own]);
            packed.advance(own);
        }
        starts.push(bytes.len());
    }
}

pub(super) struct ListWriter<'a> {
    disk: Option<&'a dyn ListDisk>,
    list: KeyList,
    /// The page that is being written.
    page: Vec<u8>,
    first_key: Box<[u8]>,
    last_key: Vec<u8>,
    /// How many of the list's pages have gone to `disk`, and the bytes of the others.
    written_pages: usize,
    unwritten_bytes: usize,
}

impl<'a> ListWriter<'a> {
    pub fn new(disk: Option<&'a dyn ListDisk>) -> Self {
        let (list, (page, first_key, last_key)) = (KeyList { pages: Vec::new(), keys: 0 }, Default::default());
        Self { disk, list, page, first_key, last_key, written_pages: 0, unwritten_bytes: 0 }
    }

    /// `None` if the disk refuses.
    pub fn push(&mut self, key: &[u8]) -> Option<()> {
        debug_assert!(self.list.keys == 0 || *self.last_key < *key, "a list's keys rise");
        let shared = if self.page.is_empty() { 0 } else { shared_bytes(&self.last_key, key) };
        if self.page.is_empty() {
            self.first_key = key.into();
        }
        put_number(&mut self.page, shared);
        put_number(&mut self.page, key.len() - shared);
        self.page.extend_from_slice(&key[shared..]);
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
        self.list.keys += 1;
        if self.page.len() >= if self.disk.is_some() { DISK_PAGE_BYTES } else { PAGE_BYTES } {
            self.end_page();
        }
        if self.unwritten_bytes >= FILE_BYTES { self.write() } else { Some(()) }
    }

    pub fn finish(mut self) -> Option<Arc<KeyList>> {
        if !self.page.is_empty() {
            self.end_page();
        }
        self.write()?;
        self.list.pages.shrink_to_fit();
        Some(Arc::new(self.list))
    }

    fn end_page(&mut self) {
        let bytes = PageBytes::Resident(Bytes::copy_from_slice(&self.page));
        self.list.pages.push(Page { first_key: std::mem::take(&mut self.first_key), bytes });
        self.unwritten_bytes += self.page.len();
        self.page.clear();
    }

    fn write(&mut self) -> Option<()> {
        let unwritten = &mut self.list.pages[self.written_pages..];
        if let Some(disk) = self.disk.filter(|_| !unwritten.is_empty()) {
            let resident =
                |page: &Page| if let PageBytes::Resident(it) = &page.bytes { Some(it.clone()) } else { None };
            let sources = disk.write(&Vec::from_iter(unwritten.iter().filter_map(resident)))?;
            assert_eq!(sources.len(), unwritten.len(), "each page has a source");
            unwritten.iter_mut().zip(sources).for_each(|(page, source)| page.bytes = PageBytes::Cold(source));
        }
        (self.written_pages, self.unwritten_bytes) = (self.list.pages.len(), 0);
        Some(())
    }
}

pub(super) fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// A lesser key never has a greater one.
pub(super) fn abbreviation(key: &[u8]) -> u64 {
    let padded = || (0..size_of::<u64>()).fold(0, |word, at| word << 8 | u64::from(key.get(at).copied().unwrap_or(0)));
    key.first_chunk().map_or_else(padded, |start| u64::from_be_bytes(*start))
}

fn put_number(page: &mut Vec<u8>, number: usize) {
    page.put_u8(number.min(u8::MAX.into()) as u8);
    if number >= u8::MAX.into() {
        page.put_u32_le(number as u32);
    }
}

fn take_number(page: &mut &[u8]) -> usize {
    match page.get_u8() {
        u8::MAX => page.get_u32_le() as usize,
        small => small.into(),
    }
}
