//! Goes through the keys of several lists in order, up or down, and gives each once. It holds one page of each list.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use super::{KeyList, KeyRange};
use crate::chunk::gallop;

pub struct KeyWalk {
    range: KeyRange,
    /// None is at its end.
    cursors: BinaryHeap<Box<Cursor>>,
    key: Vec<u8>,
}

struct Cursor {
    list: Arc<KeyList>,
    is_descending: bool,
    /// Those that have yet to be unpacked.
    pages: Range<usize>,
    bytes: Vec<u8>,
    starts: Vec<usize>,
    /// The keys of the page that have yet to be come to.
    left: Range<usize>,
    /// The present key's part of `bytes`.
    key: Range<usize>,
}

impl KeyWalk {
    pub(super) fn new(lists: &[Arc<KeyList>], range: &KeyRange, is_descending: bool) -> Self {
        let start = |list: &Arc<KeyList>| {
            let (pages, (bytes, starts)) = (list.pages_within(range), Default::default());
            let mut cursor = Cursor { list: list.clone(), is_descending, pages, bytes, starts, left: 0..0, key: 0..0 };
            cursor.advance(range).then(|| Box::new(cursor))
        };
        Self { range: range.clone(), cursors: lists.iter().filter_map(start).collect(), key: Vec::new() }
    }

    /// See [`Schema::decode_keys`](crate::Schema::decode_keys).
    pub fn next_key(&mut self) -> Option<&[u8]> {
        self.key.clear();
        self.key.extend_from_slice(self.cursors.peek()?.key());
        while let Some(mut cursor) = self.cursors.peek_mut().filter(|cursor| cursor.key() == self.key) {
            if !cursor.advance(&self.range) {
                PeekMut::pop(cursor);
            }
        }
        Some(&self.key)
    }
}

impl Cursor {
    fn key(&self) -> &[u8] {
        &self.bytes[self.key.clone()]
    }

    /// Says whether there was another key in `range`.
    fn advance(&mut self, range: &KeyRange) -> bool {
        let is_descending = self.is_descending;
        let next_of = |left: &mut Range<usize>| if is_descending { left.next_back() } else { left.next() };
        loop {
            if let Some(key) = next_of(&mut self.left) {
                self.key = self.starts[key]..self.starts[key + 1];
                return true;
            }
            let Some(page) = next_of(&mut self.pages) else { return false };
            self.list.unpack(page, &mut self.bytes, &mut self.starts);
            let keys = self.starts.len() - 1;
            let count_below =
                |bound: &[u8]| gallop(0..keys, 0, |key| self.bytes[self.starts[key]..self.starts[key + 1]] < *bound);
            self.left = count_below(&range.start)..range.end.as_deref().map_or(keys, count_below);
        }
    }
}

/// The greatest is the one whose key comes next.
impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        let order = self.key().cmp(other.key());
        if self.is_descending { order } else { order.reverse() }
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Cursor {}
