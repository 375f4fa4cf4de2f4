//! The ways in which JSON writes a column's values, and how each becomes the text that its column takes.
//!
//! A value that could be read in two ways is refused.

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine};
use num_bigint::BigInt;
use sql::{Zone, print};

use super::{Reason, Rejection};
use crate::format::json::{Raw, text_of};

/// No column holds a longer number, and printing one takes quadratic time.
const MAX_DECIMAL_BYTES: usize = 1024;
/// Up to here a float tells whole numbers apart.
const MAX_EXACT_COUNT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
/// Debezium's counts for PostgreSQL's infinite timestamps, in any unit. Newer releases may give the ends of the range instead.
const INFINITY: i64 = 9_223_372_036_825_200_000;
const MINUS_INFINITY: i64 = -9_223_372_036_832_400_000;
/// The same for dates.
const INFINITE_DAYS: i64 = 2_146_033_979;
const MINUS_INFINITE_DAYS: i64 = -2_147_472_691;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unit {
    Seconds,
    Millis,
    Micros,
    Nanos,
}

/// Each also takes a value of another kind than it names, as plain text.
#[derive(Clone, PartialEq, Eq)]
pub enum Spelling {
    Text,
    /// Text that may end in blanks, which don't count.
    Padded,
    /// The value itself is the column's JSON.
    Json,
    Array(Box<Spelling>),
    /// A string in base64.
    Bytes,
    Hex,
    /// Bytes as SQL writes them.
    Octets,
    /// A string with the unscaled number's bytes in base64, or an object with that and its own scale.
    Decimal {
        scale: i32,
    },
    /// Text, or such an object.
    Number,
    /// A number, counted from 1970.
    Days,
    Timestamp(Unit),
    /// A number, counted from midnight.
    Time(Unit),
    Duration(Unit),
    /// A timestamp that has no zone, though it may be written as if it were in UTC.
    Zoneless(Box<Spelling>),
    /// One that is not understood, so only null can be read.
    Unknown,
    /// A count is rejected, or an encoded string where the inner one is for such. So is a string of JSON where that is for JSON.
    /// The inner one reads any other value.
    Undeclared(Box<Spelling>, Rejection),
}

impl Spelling {
    /// What [`Self::text`] gives for most values, which is just a part of them.
    #[inline(always)]
    pub fn plain_text<'a>(&self, value: Raw<'a>) -> Option<&'a str> {
        match self {
            Self::Text => value.plain_text(),
            _ => None,
        }
    }

    /// A failure goes on from "the column has ...".
    #[inline]
    pub fn text<'a>(&self, value: Raw<'a>) -> Result<Option<Cow<'a, str>>, Rejection> {
        let json = value.get();
        match self {
            Self::Json if json != "null" => return Ok(Some(json.into())),
            Self::Undeclared(inner, rejection) if **inner == Self::Json => {
                let string = json.starts_with('"').then(|| text_of(value).ok()?).flatten();
                if string.is_some_and(|text| serde_json::from_str::<Raw>(&text).is_ok()) {
                    return Err(rejection.clone().after(&format!("{json:.100},")));
                }
                return inner.text(value);
            }
            _ => {}
        }
        match text_of(value).map_err(|why| why.to_string())? {
            Some(text) if *self != Self::Text => Ok(Some(self.respelled(json, &text)?.map_or(text, Cow::Owned))),
            text => Ok(text),
        }
    }

    fn respelled(&self, json: &str, text: &str) -> Result<Option<String>, Rejection> {
        let count = json.parse::<i64>().ok();
        Ok(Some(match (self, json.as_bytes()[0], count) {
            (Self::Unknown, ..) => return Err("a value in an encoding that is not understood".into()),
            (Self::Undeclared(inner, rejection), first, _) => {
                let is_encoded = match **inner {
                    _ if text.is_empty() => false,
                    Self::Bytes => first == b'"' && !text.starts_with("\\x"),
                    Self::Octets => first == b'"' && BASE64_STANDARD.decode(text).is_ok(),
                    Self::Decimal { .. } => first == b'"' && bytes_of(text).is_some(),
                    Self::Number => first == b'"' && text.parse::<f64>().is_err() && bytes_of(text).is_some(),
                    _ => matches!(first, b'-' | b'0'..=b'9'),
                };
                if is_encoded {
                    return Err(rejection.clone().after(&format!("{json:.100},")));
                }
                return inner.respelled(json, text);
            }
            (Self::Zoneless(inner), ..) => {
                let respelled = inner.respelled(json, text)?;
                let text = respelled.as_deref().unwrap_or(text);
                text.strip_suffix('Z').or(text.strip_suffix("+00")).unwrap_or(text).into()
            }
            (Self::Array(spelling), b'[', _) => {
                let items: Vec<Raw> = serde_json::from_str(json).map_err(|error| error.to_string())?;
                print::array(items.into_iter().map(|item| spelling.text(item)).collect::<Result<Vec<_>, _>>()?)
            }
            (Self::Padded, b'"', _) => text.trim_end_matches(' ').into(),
            (Self::Bytes, b'"', _) => hex(&bytes_of(text).ok_or("text that is not base64")?),
            (Self::Hex, b'"', _) => format!("\\x{text}"),
            (&Self::Decimal { scale }, b'"', _) => {
                return Ok(bytes_of(text).map(|it| decimal(&it, scale)).transpose()?);
            }
            (Self::Decimal { .. } | Self::Number, b'{', _) => variable_decimal(json)?,
            (Self::Days, _, Some(INFINITE_DAYS)) | (Self::Timestamp(_), _, Some(INFINITY | i64::MAX)) => {
                "infinity".into()
            }
            (Self::Days, _, Some(MINUS_INFINITE_DAYS)) | (Self::Timestamp(_), _, Some(MINUS_INFINITY | i64::MIN)) => {
                "-infinity".into()
            }
            (Self::Days, _, Some(days)) => {
                let days = days.try_into().map_err(|_| "a day that is out of range")?;
                printed(|text| print::date(text, days))
            }
            (Self::Timestamp(_), b'"', _) => return Ok(without_signed_year(text)),
            (Self::Timestamp(unit), _, Some(count)) => unit.timestamp(count, true)?,
            (Self::Time(unit), _, Some(count)) => unit.time(count)?,
            (Self::Duration(unit), _, Some(count)) => format!("{} microseconds", unit.micros(count)?),
            // As text it would have another unit.
            (Self::Days | Self::Timestamp(_) | Self::Time(_) | Self::Duration(_), b'-' | b'0'..=b'9', None) => {
                let whole = json.parse::<f64>().ok().filter(|it| it.fract() == 0.0 && it.abs() < MAX_EXACT_COUNT);
                let whole = whole.ok_or_else(|| format!("{json:.100}, which is no exact count"))?;
                return self.respelled(&(whole as i64).to_string(), text);
            }
            _ => return Ok(None),
        }))
    }
}

impl Unit {
    /// MySQL's times are durations, and may be negative.
    pub fn time(self, count: i64) -> Result<String, Reason> {
        let ((micros, fraction), sign) = (self.split(count.saturating_abs())?, if count < 0 { "-" } else { "" });
        Ok(format!("{sign}{}{fraction}", printed(|text| print::clock(text, micros.unsigned_abs()))))
    }

    /// In UTC, which the text names unless it `is_local`.
    pub fn timestamp(self, count: i64, is_local: bool) -> Result<String, Reason> {
        Ok(match self.split(count)? {
            (micros, fraction) if is_local => printed(|text| print::timestamp(text, micros)) + &fraction,
            (micros, fraction) if fraction.is_empty() => printed(|text| print::instant(text, micros, &Zone::default())),
            _ => self.timestamp(count, true)? + "+00",
        })
    }

    /// Microseconds, and the second's fraction if that is finer. The column decides whether that may be rounded.
    fn split(self, count: i64) -> Result<(i64, String), Reason> {
        if self == Self::Nanos && count % 1000 != 0 {
            return Ok((
                count.div_euclid(1_000_000_000) * 1_000_000,
                format!(".{:09}", count.rem_euclid(1_000_000_000)),
            ));
        }
        Ok((self.micros(count)?, String::new()))
    }

    fn micros(self, count: i64) -> Result<i64, Reason> {
        match self {
            Self::Seconds => Self::Millis.micros(count.saturating_mul(1000)),
            Self::Millis => count.checked_mul(1000).ok_or_else(|| "a time that is out of range".into()),
            Self::Micros => Ok(count),
            Self::Nanos if count % 1000 == 0 => Ok(count / 1000),
            Self::Nanos => Err("a time with a fraction of a microsecond".into()),
        }
    }
}

/// ISO 8601 gives a sign to years after 9999, and to those before its year zero, which is 1 BC.
fn without_signed_year(timestamp: &str) -> Option<String> {
    let (year, rest) = timestamp.split_at(timestamp.get(1..)?.find('-')? + 1);
    match year.parse::<i32>().ok()? {
        year @ ..=0 => Some(format!("{:04}{rest} BC", 1 - i64::from(year))),
        _ => timestamp.strip_prefix('+').map(str::to_owned),
    }
}

/// Bytes that were Avro's have been written as SQL writes them.
fn bytes_of(text: &str) -> Option<Vec<u8>> {
    let Some(digits) = text.strip_prefix("\\x") else { return BASE64_STANDARD.decode(text).ok() };
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok()).collect()
}

fn variable_decimal(json: &str) -> Result<String, Reason> {
    #[derive(serde::Deserialize)]
    struct Parts {
        scale: i32,
        value: String,
    }
    let parts = serde_json::from_str::<Parts>(json).ok();
    let parts = parts.and_then(|parts| Some((bytes_of(&parts.value)?, parts.scale)));
    let (bytes, scale) = parts.ok_or("an object that is no number")?;
    decimal(&bytes, scale)
}

pub fn decimal(bytes: &[u8], scale: i32) -> Result<String, Reason> {
    if !(1..=MAX_DECIMAL_BYTES).contains(&bytes.len()) {
        return Err(format!("a number of {} bytes", bytes.len()));
    }
    let unscaled = BigInt::from_signed_bytes_be(bytes);
    Ok(match usize::try_from(scale) {
        Ok(0) => unscaled.to_string(),
        Ok(places @ ..=MAX_DECIMAL_BYTES) => {
            let digits = format!("{:01$}", unscaled.magnitude(), places + 1);
            let (whole, fraction) = digits.split_at(digits.len() - places);
            format!("{}{whole}.{fraction}", if unscaled < BigInt::ZERO { "-" } else { "" })
        }
        _ => format!("{unscaled}e{}", -i64::from(scale)),
    })
}

pub fn hex(bytes: &[u8]) -> String {
    printed(|text| print::bytes(text, bytes))
}

/// Empty if it can't be printed, which no such column takes.
fn printed(print: impl FnOnce(&mut String) -> std::fmt::Result) -> String {
    let mut text = String::new();
    print(&mut text).map_or_else(|_| String::new(), |()| text)
}
