//! `JSON` and `JSONB`. Both are held as text: the first as it was given, and the second as PostgreSQL prints it.
//!
//! So a `JSONB` has one text whatever the order of its keys, its blanks and its escapes were. Only its numbers can be
//! equal and yet differ, as `1.0` and `1.00` do. Reading a part of either needs only [`scan`]. Changing one takes a [`Json`].

mod of_values;
pub mod scan;

use std::borrow::Cow;
use std::cmp::Ordering;

pub use of_values::of_values;
use repr::Numeric;
use serde::de::IgnoredAny;

use crate::{Error, Result, SqlState};

/// How deep the arrays and objects of a `JSONB` may nest. It bounds every recursion here.
const MAX_DEPTH: usize = 256;
/// What the numbers of one value may gain when their exponents are spelled out.
const MAX_GROWTH_BYTES: usize = 16 << 20;

#[derive(Clone, Debug)]
pub enum Json<'a> {
    Null,
    Boolean(bool),
    /// As a `NUMERIC` is held.
    Number(Cow<'a, str>),
    String(Cow<'a, str>),
    Array(Vec<Json<'a>>),
    /// Each key once, in [`key_order`].
    Object(Vec<(Cow<'a, str>, Json<'a>)>),
}

pub fn validate(text: &str) -> Result<()> {
    serde_json::from_str::<IgnoredAny>(text).map(drop).map_err(invalid)
}

fn invalid(why: serde_json::Error) -> Error {
    Error::new(SqlState::INVALID_TEXT, "invalid input syntax for type json").with_detail(format!("{why}."))
}

/// Valid JSON as a `JSONB` is held.
pub fn canonical(valid: &str) -> Result<String> {
    let mut text = String::with_capacity(valid.len() + valid.len() / 4);
    Json::read(valid)?.put(None, &mut text);
    Ok(text)
}

/// Shorter keys come first.
pub fn key_order(left: &str, right: &str) -> Ordering {
    (left.len(), left).cmp(&(right.len(), right))
}

pub fn put_string(text: &str, output: &mut String) {
    if text.bytes().any(|byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        return output.push_str(&serde_json::to_string(text).expect("any text can be escaped"));
    }
    output.extend(["\"", text, "\""]);
}

impl<'a> Json<'a> {
    /// `valid` must have passed [`validate`], or the result means nothing.
    pub fn read(valid: &'a str) -> Result<Self> {
        Reader { rest: valid, growth_bytes: 0 }.value(0)
    }

    /// Of members with equal keys, the last is kept.
    pub fn object(mut members: Vec<(Cow<'a, str>, Self)>) -> Self {
        if !members.is_sorted_by(|(left, _), (right, _)| key_order(left, right).is_lt()) {
            members.reverse();
            members.sort_by(|(left, _), (right, _)| key_order(left, right));
            members.dedup_by(|(later, _), (earlier, _)| later == earlier);
        }
        Self::Object(members)
    }

    pub fn is_scalar(&self) -> bool {
        !matches!(self, Self::Array(_) | Self::Object(_))
    }

    /// As it is held, unless a change has made it too deep.
    pub fn text(&self) -> Result<String> {
        if self.depth() > MAX_DEPTH {
            return Err(too_deep());
        }
        let mut text = String::new();
        self.put(None, &mut text);
        Ok(text)
    }

    fn depth(&self) -> usize {
        match self {
            Self::Array(items) => 1 + items.iter().map(Self::depth).max().unwrap_or(0),
            Self::Object(members) => 1 + members.iter().map(|(_, value)| value.depth()).max().unwrap_or(0),
            _ => 0,
        }
    }

    /// With a `level` of indentation, each item has a line of its own.
    pub fn put(&self, level: Option<usize>, output: &mut String) {
        let inner = level.map(|level| level + 1);
        let start_line = |level: usize, output: &mut String| {
            output.push('\n');
            output.extend(std::iter::repeat_n("    ", level));
        };
        let start_item = |index: usize, output: &mut String| {
            output.extend((index > 0).then_some(if level.is_some() { "," } else { ", " }));
            inner.into_iter().for_each(|inner| start_line(inner, output));
        };
        let end = match self {
            Self::Null => return output.push_str("null"),
            Self::Boolean(truth) => return output.push_str(if *truth { "true" } else { "false" }),
            Self::Number(digits) => return output.push_str(digits),
            Self::String(text) => return put_string(text, output),
            Self::Array(items) => {
                output.push('[');
                for (index, item) in items.iter().enumerate() {
                    start_item(index, output);
                    item.put(inner, output);
                }
                ']'
            }
            Self::Object(members) => {
                output.push('{');
                for (index, (key, value)) in members.iter().enumerate() {
                    start_item(index, output);
                    put_string(key, output);
                    output.push_str(": ");
                    value.put(inner, output);
                }
                '}'
            }
        };
        level.into_iter().for_each(|level| start_line(level, output));
        output.push(end);
    }

    /// Bytes that compare as PostgreSQL compares whole values, which puts an empty array before all else.
    pub fn put_sort_key(&self, key: &mut Vec<u8>) {
        match self {
            Self::Array(items) if items.is_empty() => key.push(0),
            _ => self.put_inner_key(key),
        }
    }

    /// Values are ordered by their kind, then by how many parts they have, and then by those. No key starts with another.
    pub fn put_inner_key(&self, key: &mut Vec<u8>) {
        let put_text = |text: &str, key: &mut Vec<u8>| key.extend(text.bytes().chain([0]));
        match self {
            Self::Null => key.push(1),
            Self::String(text) => {
                key.push(2);
                put_text(text, key);
            }
            Self::Number(digits) => {
                key.push(3);
                Numeric::put_sort_key(digits, key);
            }
            Self::Boolean(truth) => key.extend([4, u8::from(*truth)]),
            Self::Array(items) => {
                key.push(5);
                key.extend((items.len() as u32).to_be_bytes());
                items.iter().for_each(|item| item.put_inner_key(key));
            }
            Self::Object(members) => {
                key.push(6);
                key.extend((members.len() as u32).to_be_bytes());
                for (name, value) in members {
                    put_text(name, key);
                    value.put_inner_key(key);
                }
            }
        }
    }
}

fn too_deep() -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, format!("a JSONB value may nest {MAX_DEPTH} levels deep"))
}

/// Reads valid JSON in one pass, and so takes commas and colons for blanks.
struct Reader<'a> {
    rest: &'a str,
    growth_bytes: usize,
}

impl<'a> Reader<'a> {
    fn value(&mut self, depth: usize) -> Result<Json<'a>> {
        self.rest = scan::after_blanks(self.rest);
        let opening = self.rest.bytes().next();
        if !matches!(opening, Some(b'[' | b'{')) {
            return self.scalar();
        }
        if depth == MAX_DEPTH {
            return Err(too_deep());
        }
        // Short arrays and objects are all blocks of the sizes that the allocator can't refuse.
        heap::heed_limit();
        self.rest = &self.rest[1..];
        if opening == Some(b'[') {
            let mut items = Vec::new();
            while !self.takes_end() {
                items.push(self.value(depth + 1)?);
            }
            return Ok(Json::Array(items));
        }
        let mut members = Vec::new();
        while !self.takes_end() {
            let key = scan::unquoted(scan::take_value(&mut self.rest))?;
            members.push((key, self.value(depth + 1)?));
        }
        Ok(Json::object(members))
    }

    fn takes_end(&mut self) -> bool {
        self.rest = scan::after_blanks(self.rest);
        self.rest.strip_prefix([']', '}']).map(|after| self.rest = after).is_some() || self.rest.is_empty()
    }

    fn scalar(&mut self) -> Result<Json<'a>> {
        let written = scan::take_value(&mut self.rest);
        Ok(match written.as_bytes() {
            [b'"', ..] => Json::String(scan::unquoted(written)?),
            [] | [b'n', ..] => Json::Null,
            [first @ (b't' | b'f'), ..] => Json::Boolean(*first == b't'),
            // JSON allows no plus and no leading zero, so most numbers are written as they are held.
            digits if digits.len() < 100 && !written.contains(['e', 'E']) && !written.starts_with("-0") => {
                Json::Number(written.into())
            }
            _ => {
                let digits = super::numeric::parse(written)?.to_string();
                self.growth_bytes += digits.len().saturating_sub(written.len());
                if self.growth_bytes > MAX_GROWTH_BYTES {
                    let message = "the exponents in a JSONB value may make it at most 16 MiB longer";
                    return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
                }
                Json::Number(digits.into())
            }
        })
    }
}
