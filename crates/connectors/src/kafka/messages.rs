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
    /// A JSON object, if they are wanted.
    pub headers: Option<&'a [u8]>,
    /// Whether it has the header by which Debezium marks the insertion of a row that has got another key.
    pub had_other_key: bool,
}

#[derive(Default)]
pub struct Messages {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

/// A message without its key, its value and its headers, and where those are.
type Entry = (Message<'static>, [Option<Range<usize>>; 3]);

impl Messages {
    pub fn push(&mut self, message: Message) {
        let mut copy = |part: &[u8]| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() - part.len()..self.bytes.len()
        };
        let parts = [message.key, message.value, message.headers].map(|part| part.map(&mut copy));
        let Message { partition, offset, epoch, time_ms, had_other_key, .. } = message;
        self.entries.push((
            Message { partition, offset, epoch, time_ms, had_other_key, key: None, value: None, headers: None },
            parts,
        ));
    }

    #[inline]
    pub fn get(&self, index: usize) -> Message<'_> {
        let (message, [key, value, headers]) = &self.entries[index];
        let part = |range: &Option<Range<usize>>| range.clone().map(|range| &self.bytes[range]);
        Message { key: part(key), value: part(value), headers: part(headers), ..*message }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Message<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Keeps the first `count`, and gives the others.
    pub fn split_off(&mut self, count: usize) -> Self {
        let mut rest = Self::default();
        self.iter().skip(count).for_each(|message| rest.push(message));
        self.entries.truncate(count);
        rest
    }
}
