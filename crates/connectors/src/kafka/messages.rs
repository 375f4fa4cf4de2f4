//! Some messages of a topic, in the order in which they were read, copied into one buffer.

use std::ops::Range;

#[derive(Clone, Copy, Debug, Default)]
pub struct Message<'a> {
    pub partition: i32,
    pub offset: i64,
    /// That of the leader which first took it.
    pub epoch: Option<u32>,
    pub time_ms: Option<i64>,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    /// Whether it has the header by which Debezium marks the deletion of a row that gets another key.
    pub moves_key: bool,
}

#[derive(Default)]
pub struct Messages {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

struct Entry {
    partition: i32,
    offset: i64,
    epoch: Option<u32>,
    time_ms: Option<i64>,
    key: Option<Range<usize>>,
    value: Option<Range<usize>>,
    moves_key: bool,
}

impl Messages {
    pub fn push(&mut self, Message { partition, offset, epoch, time_ms, key, value, moves_key }: Message) {
        let mut copy = |part: &[u8]| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() - part.len()..self.bytes.len()
        };
        let key = key.map(&mut copy);
        let value = value.map(&mut copy);
        self.entries.push(Entry { partition, offset, epoch, time_ms, key, value, moves_key });
    }

    pub fn get(&self, index: usize) -> Message<'_> {
        let &Entry { partition, offset, epoch, time_ms, ref key, ref value, moves_key } = &self.entries[index];
        let part = |range: &Option<Range<usize>>| range.clone().map(|range| &self.bytes[range]);
        Message { partition, offset, epoch, time_ms, key: part(key), value: part(value), moves_key }
    }

    pub fn iter(&self) -> impl Iterator<Item = Message<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn last(&self) -> Option<Message<'_>> {
        Some(self.get(self.len().checked_sub(1)?))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Keeps the first `count`, and gives the others.
    pub fn split_off(&mut self, count: usize) -> Self {
        let mut rest = Self::default();
        self.iter().skip(count).for_each(|message| rest.push(message));
        self.truncate(count);
        rest
    }

    pub fn truncate(&mut self, count: usize) {
        self.entries.truncate(count);
    }
}
