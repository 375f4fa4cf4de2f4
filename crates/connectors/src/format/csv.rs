//! Splits one record of CSV into fields, as RFC 4180 says, with any kind of line end.
//!
//! A quote opens a field only at its start, so `2" bore` is plain text. A quoted field must be closed, and end there:
//! readers that forgive this make one row of several. The `csv` crate is one, and also hides which fields were quoted.

use std::borrow::Cow;
use std::ops::Range;

#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    /// Whether a space follows each delimiter, and is no part of the field.
    pub is_spaced: bool,
}

#[derive(Default)]
pub struct Record {
    pub fields: Vec<Field>,
    /// With its line end.
    pub length_bytes: usize,
}

pub struct Field {
    /// Where it is in the record, within any quotes.
    pub span: Range<usize>,
    pub is_quoted: bool,
    pub has_doubled_quotes: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    #[error("its opening quote is never closed")]
    OpenQuote,
    #[error("text follows its closing quote; a quote within a quoted field must be doubled")]
    TextAfterQuote,
}

impl Record {
    /// Reads the record that `bytes` starts with, and says whether all of it is there. If it is malformed, the fields
    /// are those before the one at fault.
    pub fn parse(&mut self, bytes: &[u8], ends_file: bool, dialect: Dialect) -> Result<bool, Malformed> {
        self.fields.clear();
        let ends_field = |byte: u8| byte == dialect.delimiter || byte == b'\n' || byte == b'\r';
        let mut start = 0;
        loop {
            let field = if bytes.get(start) == Some(&b'"') {
                match quoted_field(bytes, start + 1) {
                    Some(field) => field,
                    None if ends_file => return Err(Malformed::OpenQuote),
                    None => return Ok(false),
                }
            } else {
                let mut end = start;
                while end < bytes.len() && !ends_field(bytes[end]) {
                    end += 1;
                }
                Field { span: start..end, is_quoted: false, has_doubled_quotes: false }
            };
            let end = field.span.end + usize::from(field.is_quoted);
            let line_end_bytes = match bytes[end..] {
                [] | [b'\r'] if !ends_file => return Ok(false),
                [] => Some(0),
                [b'\r', b'\n', ..] => Some(2),
                [b'\r' | b'\n', ..] => Some(1),
                [byte, ..] if byte == dialect.delimiter => None,
                _ => return Err(Malformed::TextAfterQuote),
            };
            self.fields.push(field);
            if let Some(line_end_bytes) = line_end_bytes {
                self.length_bytes = end + line_end_bytes;
                return Ok(true);
            }
            start = end + 1 + usize::from(dialect.is_spaced && bytes.get(end + 1) == Some(&b' '));
        }
    }
}

/// The text of a field of the record that `line` starts with.
#[inline]
pub fn value<'a>(line: &'a str, field: &Field) -> Cow<'a, str> {
    let text = &line[field.span.clone()];
    if field.has_doubled_quotes { text.replace("\"\"", "\"").into() } else { text.into() }
}

/// `start` is just after the opening quote.
fn quoted_field(bytes: &[u8], start: usize) -> Option<Field> {
    let mut end = start;
    let mut has_doubled_quotes = false;
    loop {
        end += memchr::memchr(b'"', &bytes[end..])?;
        if bytes.get(end + 1) != Some(&b'"') {
            return Some(Field { span: start..end, is_quoted: true, has_doubled_quotes });
        }
        has_doubled_quotes = true;
        end += 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_part_of_a_record_is_taken_for_the_whole() {
        let line = "a\"b, \"c\"\"\r\n,\", , \"\"\r\n";
        let dialect = Dialect { delimiter: b',', is_spaced: true };
        let mut record = Record::default();
        for length in 0..line.len() {
            assert!(!record.parse(&line.as_bytes()[..length], false, dialect).unwrap(), "{length}");
        }
        assert!(record.parse(line.as_bytes(), false, dialect).unwrap());
        let fields = Vec::from_iter(record.fields.iter().map(|field| (&line[field.span.clone()], field.is_quoted)));
        assert_eq!(fields, [("a\"b", false), ("c\"\"\r\n,", true), ("", false), ("", true)]);
    }
}
