//! Reads the messages of `pgoutput`, version 1. Values are text, and are borrowed from the message.

use bytes::Bytes;
use pgwire_replication::Lsn;
use sql::{Error, Result, SqlState};

/// PostgreSQL's id of a table or a type.
pub type Oid = u32;
/// PostgreSQL's id of a transaction. It wraps around.
pub type Xid = u32;

pub enum Event {
    /// Of a transaction whose commit's record starts at `commit`.
    Begin {
        commit: Lsn,
        time_micros: i64,
        xid: Xid,
    },
    /// A [`Message`], not yet parsed.
    Data(Bytes),
    Commit {
        end: Lsn,
        time_micros: i64,
    },
    /// The server has read its log up to here.
    Reached(Lsn),
}

impl Event {
    pub fn parse(bytes: Bytes) -> Result<Self> {
        match bytes.first() {
            Some(b'B' | b'C') => Rest(&bytes).boundary().ok_or_else(|| unreadable(&bytes)),
            _ => Ok(Self::Data(bytes)),
        }
    }
}

#[derive(Debug, PartialEq)]
pub enum Message<'a> {
    /// Comes before a table's first change on each connection, and again if the table may have been altered.
    Relation(Layout),
    Change(Oid, Change<'a>),
    Truncate(Vec<Oid>),
    /// Names an origin or a type, or is an application's own.
    Other,
}

/// The columns that a table's changes have from now on.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub table: Oid,
    /// Whether its replica identity is `FULL`.
    pub sends_whole_rows: bool,
    pub columns: Vec<SentColumn>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SentColumn {
    pub name: String,
    /// Whether it is a part of the replica identity.
    pub is_key: bool,
    pub type_oid: Oid,
    pub modifier: i32,
}

/// An insertion has only `new`, and a deletion only `old`. An update has `old` if its key has changed, or is the whole row.
#[derive(Debug, PartialEq)]
pub struct Change<'a> {
    pub old: Option<Vec<Value<'a>>>,
    /// Whether `old` has every column, and not only the key.
    pub old_is_whole: bool,
    pub new: Option<Vec<Value<'a>>>,
    pub is_insertion: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    /// A large value that an update has left as it was, and that is not sent again.
    Unchanged,
    Text(&'a [u8]),
}

pub fn parse(bytes: &[u8]) -> Result<Message<'_>> {
    let mut rest = Rest(bytes);
    rest.message().filter(|_| rest.0.is_empty()).ok_or_else(|| unreadable(bytes))
}

fn unreadable(message: &[u8]) -> Error {
    let kind = message.first().map_or('?', |&kind| char::from(kind));
    Error::new(SqlState::PROTOCOL_VIOLATION, format!("PostgreSQL has sent a message {kind:?} that can't be read"))
}

struct Rest<'a>(&'a [u8]);

impl<'a> Rest<'a> {
    fn boundary(&mut self) -> Option<Event> {
        if self.byte()? == b'B' {
            return Some(Event::Begin {
                commit: Lsn(self.long()?),
                time_micros: self.long()? as i64,
                xid: self.number()?,
            });
        }
        let (_flags, _start) = (self.byte()?, self.long()?);
        Some(Event::Commit { end: Lsn(self.long()?), time_micros: self.long()? as i64 })
    }

    fn message(&mut self) -> Option<Message<'a>> {
        Some(match self.byte()? {
            b'R' => Message::Relation(self.layout()?),
            kind @ (b'I' | b'U' | b'D') => Message::Change(self.number()?, self.change(kind)?),
            b'T' => {
                let count = self.number()?;
                let _options = self.byte()?;
                Message::Truncate((0..count).map(|_| self.number()).collect::<Option<_>>()?)
            }
            b'M' | b'O' | b'Y' => {
                self.0 = &[];
                Message::Other
            }
            _ => return None,
        })
    }

    fn layout(&mut self) -> Option<Layout> {
        let table = self.number()?;
        let (_schema, _name, identity) = (self.string()?, self.string()?, self.byte()?);
        let count = self.count()?;
        let column = |_| {
            let is_key = self.byte()? & 1 != 0;
            Some(SentColumn { is_key, name: self.string()?, type_oid: self.number()?, modifier: self.number()? as i32 })
        };
        Some(Layout {
            table,
            sends_whole_rows: identity == b'f',
            columns: (0..count).map(column).collect::<Option<_>>()?,
        })
    }

    fn change(&mut self, kind: u8) -> Option<Change<'a>> {
        let mut change = Change { old: None, old_is_whole: false, new: None, is_insertion: kind == b'I' };
        let mut mark = self.byte()?;
        if kind != b'I' && matches!(mark, b'K' | b'O') {
            change.old_is_whole = mark == b'O';
            change.old = Some(self.tuple()?);
            if kind == b'D' {
                return Some(change);
            }
            mark = self.byte()?;
        }
        change.new = Some(self.tuple()?);
        (kind != b'D' && mark == b'N').then_some(change)
    }

    fn tuple(&mut self) -> Option<Vec<Value<'a>>> {
        let count = self.count()?;
        let mut values = Vec::with_capacity(count);
        for _ in 0..count {
            values.push(match self.byte()? {
                b'n' => Value::Null,
                b'u' => Value::Unchanged,
                b't' => {
                    let length = self.number()? as usize;
                    Value::Text(self.0.split_off(..length)?)
                }
                _ => return None,
            });
        }
        Some(values)
    }

    fn string(&mut self) -> Option<String> {
        let text = self.0.split_off(..memchr::memchr(0, self.0)?)?;
        self.byte()?;
        Some(String::from_utf8_lossy(text).into_owned())
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    fn count(&mut self) -> Option<usize> {
        Some(u16::from_be_bytes(self.0.split_off(..2)?.try_into().ok()?).into())
    }

    fn long(&mut self) -> Option<u64> {
        Some(u64::from_be_bytes(self.0.split_off(..8)?.try_into().ok()?))
    }

    fn number(&mut self) -> Option<u32> {
        Some(u32::from_be_bytes(self.0.split_off(..4)?.try_into().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_is_read_whole_and_no_part_of_it_passes_for_a_message() {
        let bytes = b"U\0\0\x40\0K\0\x02t\0\0\0\x017nN\0\x02t\0\0\0\x018u";
        let old = Some(vec![Value::Text(b"7"), Value::Null]);
        let new = Some(vec![Value::Text(b"8"), Value::Unchanged]);
        let change = Change { old, old_is_whole: false, new, is_insertion: false };
        assert_eq!(parse(bytes), Ok(Message::Change(0x4000, change)));
        for length in 0..bytes.len() {
            assert!(parse(&bytes[..length]).is_err(), "{length} bytes");
        }
    }
}
