//! Finds the parts of valid JSON without building anything. Each part is a slice of the text, as it is written.
//!
//! Given other text, the parts mean nothing, but nothing panics or loops.

use std::borrow::Cow;

use crate::{Error, Result, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Null,
    Boolean,
    Number,
    String,
    Array,
    Object,
}

impl Kind {
    pub fn of(json: &str) -> Self {
        match after_blanks(json).bytes().next() {
            Some(b'{') => Self::Object,
            Some(b'[') => Self::Array,
            Some(b'"') => Self::String,
            Some(b't' | b'f') => Self::Boolean,
            Some(b'n') | None => Self::Null,
            Some(_) => Self::Number,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean => "boolean",
            Self::Number => "number",
            Self::String => "string",
            Self::Array => "array",
            Self::Object => "object",
        }
    }
}

fn is_blank(byte: u8) -> bool {
    byte <= b' ' || byte == b',' || byte == b':'
}

/// Commas and colons count as blanks.
pub(super) fn after_blanks(text: &str) -> &str {
    &text[text.bytes().position(|byte| !is_blank(byte)).unwrap_or(text.len())..]
}

/// Takes the next value off `rest`. It is empty only if nothing but blanks was left.
pub fn take_value<'a>(rest: &mut &'a str) -> &'a str {
    let text = after_blanks(rest);
    let bytes = text.as_bytes();
    let length = match bytes.first() {
        None => 0,
        Some(b'"') => end_of_string(bytes, 0),
        Some(b'[' | b'{') => end_of_container(bytes),
        Some(_) => 1 + bytes[1..].iter().take_while(|&&byte| !is_blank(byte) && byte != b']' && byte != b'}').count(),
    };
    let value;
    (value, *rest) = text.split_at(length);
    value
}

fn end_of_string(bytes: &[u8], start: usize) -> usize {
    let mut next = start + 1;
    while let Some(offset) = bytes.get(next..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
        if bytes[next + offset] == b'"' {
            return next + offset + 1;
        }
        next += offset + 2;
    }
    bytes.len()
}

fn end_of_container(bytes: &[u8]) -> usize {
    let mut depth = 0;
    let mut next = 0;
    while let Some(&byte) = bytes.get(next) {
        next = if byte == b'"' { end_of_string(bytes, next) } else { next + 1 };
        match byte {
            b'[' | b'{' => depth += 1,
            b']' | b'}' if depth == 1 => break,
            b']' | b'}' => depth -= 1,
            _ => {}
        }
    }
    next
}

/// The items of an array, or the keys and values of an object in turn. A scalar has none.
pub fn parts(json: &str) -> impl Iterator<Item = &str> {
    parts_taken_by(json, take_value)
}

fn parts_taken_by<'a>(json: &'a str, take: impl Fn(&mut &'a str) -> &'a str) -> impl Iterator<Item = &'a str> {
    let mut rest = after_blanks(json).strip_prefix(['[', '{']).unwrap_or_default();
    std::iter::from_fn(move || {
        rest = after_blanks(rest);
        (!rest.is_empty() && !rest.starts_with([']', '}'])).then(|| take(&mut rest))
    })
}

/// Each key of an object, in its quotes, and its value.
pub fn members(object: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut parts = parts(object);
    std::iter::from_fn(move || parts.next().zip(parts.next()))
}

/// The text of a string.
pub fn unquoted(string: &str) -> Result<Cow<'_, str>> {
    if !string.contains('\\') {
        return Ok(string.get(1..string.len().saturating_sub(1)).unwrap_or_default().into());
    }
    let text: String = serde_json::from_str(string).map_err(super::invalid)?;
    if text.contains('\0') {
        return Err(Error::new(SqlState::new(b"22P05"), "\\u0000 cannot be converted to text"));
    }
    Ok(text.into())
}

/// A value as `->>` gives it: a string without its quotes, and nothing for null.
pub fn as_text(value: &str) -> Result<Option<Cow<'_, str>>> {
    Ok(match Kind::of(value) {
        Kind::Null => None,
        Kind::String => Some(unquoted(value)?),
        _ => Some(value.into()),
    })
}

/// The value under `key`, if `json` is an object. If keys may repeat, it is the last.
pub fn field<'a>(json: &'a str, key: &str, has_unique_keys: bool) -> Result<Option<&'a str>> {
    Outline::default().field(json, key, has_unique_keys)
}

/// The item at `index`, if `json` is an array. They count from 0, or from -1 at the end.
pub fn element(json: &str, index: i64) -> Option<&str> {
    Outline::default().element(json, index)
}

/// Where the arrays and objects of one text are, so that a search in any part of it can pass over them unread.
#[derive(Default)]
pub struct Outline<'a> {
    text: &'a str,
    /// The start and the end of each, in the order of their starts.
    containers: Vec<[u32; 2]>,
}

impl<'a> Outline<'a> {
    pub fn of(text: &'a str) -> Self {
        let (bytes, mut containers, mut open, mut next) = (text.as_bytes(), Vec::new(), Vec::<u32>::new(), 0);
        while let Some(&byte) = bytes.get(next) {
            match byte {
                b'[' | b'{' => {
                    open.push(containers.len() as u32);
                    containers.push([next as u32, text.len() as u32]);
                }
                b']' | b'}' if let Some(last) = open.pop() => containers[last as usize][1] = next as u32 + 1,
                _ => {}
            }
            next = if byte == b'"' { end_of_string(bytes, next) } else { next + 1 };
        }
        Self { text, containers }
    }

    fn parts(&self, json: &'a str) -> impl Iterator<Item = &'a str> {
        parts_taken_by(json, |rest| {
            let start = rest.as_ptr().addr().wrapping_sub(self.text.as_ptr().addr());
            let found = self.containers.binary_search_by_key(&start, |[start, _]| *start as usize).ok();
            match found.and_then(|index| rest.split_at_checked(self.containers[index][1] as usize - start)) {
                Some((value, after)) => {
                    *rest = after;
                    value
                }
                None => take_value(rest),
            }
        })
    }

    /// As [`field`].
    pub fn field(&self, json: &'a str, key: &str, has_unique_keys: bool) -> Result<Option<&'a str>> {
        let mut found = None;
        let mut parts = self.parts(json).take_while(|_| Kind::of(json) == Kind::Object);
        while let Some((written, value)) = parts.next().zip(parts.next()) {
            // Escapes only make a key longer.
            if written.len() >= key.len() + 2 && unquoted(written)? == key {
                found = Some(value);
                if has_unique_keys {
                    break;
                }
            }
        }
        Ok(found)
    }

    /// As [`element`].
    pub fn element(&self, json: &'a str, index: i64) -> Option<&'a str> {
        let index = if index < 0 { index + self.parts(json).count() as i64 } else { index };
        self.parts(json).nth(usize::try_from(index).ok()?).filter(|_| Kind::of(json) == Kind::Array)
    }
}
