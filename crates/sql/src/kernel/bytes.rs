//! `BYTEA`, to and from the texts that spell it.

use std::fmt::{self, Write};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int32Array, Int64Array, StringArray};
use base64::prelude::{BASE64_STANDARD, Engine};
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::{Room, text, text_bytes};
use crate::{Error, Result, SqlState, print};

/// `encode` ends a line of base64 after this many bytes, which are 76 characters.
const BASE64_LINE_BYTES: usize = 57;
/// No encoding takes more for a byte.
const MAX_CHARACTERS_PER_BYTE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OnBytes {
    Length,
    /// The first five bytes as a `BIGINT` that sorts as they do. Those of a sort key hold four digits.
    Prefix,
    /// Bytes as text.
    Encode(Encoding),
    /// Text as bytes.
    Decode(Encoding),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Encoding {
    Hex,
    Base64,
    /// ASCII as it is, but for a doubled backslash, and any other byte as a backslash and three octal digits.
    Escape,
    Utf8,
}

impl OnBytes {
    pub(super) fn apply(self, values: &ArrayRef, mut room: Room) -> Result<ArrayRef> {
        match self {
            Self::Length => {
                let lengths = values.as_binary::<i32>().iter().map(|bytes| Some(bytes?.len() as i32));
                Ok(Arc::new(Int32Array::from_iter(lengths)))
            }
            Self::Prefix => {
                let prefix = |bytes: &[u8]| {
                    (0..5).fold(0, |number, at| number << 8 | bytes.get(at).map_or(0, |&byte| i64::from(byte)))
                };
                Ok(Arc::new(Int64Array::from_iter(values.as_binary::<i32>().iter().map(|bytes| bytes.map(prefix)))))
            }
            Self::Encode(encoding) => {
                room.take(MAX_CHARACTERS_PER_BYTE * text_bytes(values))?;
                let invalid = |_| Error::new(SqlState::new(b"22021"), "the bytes are not UTF-8, or have a NUL");
                text::print_all(values.as_binary::<i32>(), |texts, bytes| encoding.encode(texts, bytes))
                    .map_err(invalid)
            }
            Self::Decode(encoding) => {
                room.take(text_bytes(values))?;
                parse_each(values.as_string(), |text| encoding.decode(text))
            }
        }
    }
}

impl Encoding {
    fn encode(self, output: &mut impl Write, bytes: &[u8]) -> fmt::Result {
        match self {
            Self::Hex => print::hex(output, bytes),
            Self::Base64 => bytes.chunks(BASE64_LINE_BYTES).try_for_each(|line| {
                let end = if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
                write!(output, "{}{end}", BASE64_STANDARD.encode(line))
            }),
            Self::Escape => bytes.iter().try_for_each(|&byte| match byte {
                b'\\' => output.write_str("\\\\"),
                0 | 0x80.. => write!(output, "\\{byte:03o}"),
                _ => output.write_char(byte.into()),
            }),
            Self::Utf8 if bytes.contains(&0) => Err(fmt::Error),
            Self::Utf8 => output.write_str(str::from_utf8(bytes).map_err(|_| fmt::Error)?),
        }
    }

    fn decode(self, text: &str) -> Option<Vec<u8>> {
        match self {
            Self::Hex => text.split_ascii_whitespace().try_fold(Vec::new(), |mut bytes, pairs| {
                bytes.extend(hex::decode(pairs).ok()?);
                Some(bytes)
            }),
            Self::Base64 => BASE64_STANDARD.decode(String::from_iter(text.split_ascii_whitespace())).ok(),
            Self::Escape => unescape(text.as_bytes()),
            Self::Utf8 => Some(text.into()),
        }
    }
}

fn unescape(mut text: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    loop {
        let (byte, rest) = match text {
            [] => return Some(bytes),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), rest)
            }
            [b'\\', ..] => return None,
            [plain, rest @ ..] => (*plain, rest),
        };
        bytes.push(byte);
        text = rest;
    }
}

/// A cast of text, which is `\x` and hexadecimal digits, or else has escapes.
pub(super) fn parse(texts: &StringArray) -> Result<ArrayRef> {
    parse_each(texts, |text| match text.strip_prefix("\\x") {
        Some(digits) => Encoding::Hex.decode(digits),
        None => Encoding::Escape.decode(text),
    })
}

fn parse_each(texts: &StringArray, parse: impl Fn(&str) -> Option<Vec<u8>>) -> Result<ArrayRef> {
    let parse = |text| parse(text).ok_or_else(|| text::invalid(text, &SqlType::Bytea));
    Ok(Arc::new(texts.iter().map(|text| text.map(parse).transpose()).collect::<Result<BinaryArray>>()?))
}
