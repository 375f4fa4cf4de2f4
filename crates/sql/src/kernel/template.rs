//! The templates of `to_char`, `to_timestamp` and `to_date`, such as `YYYY-MM-DD HH24:MI`.
//!
//! A field of PostgreSQL's that has no twin among chrono's is refused, and never copied out as plain text.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder, TimestampMicrosecondArray};
use chrono::format::{Parsed, StrftimeItems};
use chrono::{Datelike, NaiveDateTime, Timelike};
use repr::SqlType;

use super::calendar::{civil, micros, micros_of};
use crate::{Error, Result, SqlState};

/// PostgreSQL's name and chrono's, a name before any that it starts with. Those with nothing beside them are refused.
const FIELDS: &str = "HH24=%H HH12=%I HH=%I MI=%M SSSS= SS=%S MS=%3f US=%6f FF= AM=%p PM=%p A.M.= P.M.= Y,YYY= \
    YYYY=%Y YYY= YY=%y Y= IYYY=%G IW=%V IDDD= ID=%u I= MONTH=%B MON=%b MM=%m DAY=%A DY=%a DDD=%j DD=%d D= Q=%q \
    BC= AD= B.C.= A.D.= WW= W= CC= J= RM= TZ= OF= FX= TM= TH= SP=";

enum Piece<'a> {
    Text(&'a str),
    Field { written: &'a str, format: &'static str, padded: bool },
}

impl Piece<'_> {
    /// It prints the same throughout each span of this length.
    fn unit_micros(&self) -> i64 {
        match self {
            Piece::Field { format: "%3f" | "%6f", .. } => 1,
            Piece::Field { format: "%S", .. } => 1_000_000,
            Piece::Field { format: "%M" | "%H" | "%I" | "%p", .. } => 60_000_000,
            Piece::Field { .. } | Piece::Text(_) => super::MICROS_PER_DAY,
        }
    }
}

fn pieces(mut template: &str) -> Result<Vec<Piece<'_>>> {
    let (mut pieces, mut padded) = (Vec::new(), true);
    while let Some(first) = template.chars().next() {
        let starts_with = |name: &str| template.get(..name.len()).is_some_and(|start| start.eq_ignore_ascii_case(name));
        let field = FIELDS.split(' ').filter_map(|field| field.split_once('=')).find(|(name, _)| starts_with(name));
        let (written, rest) = match (field, first) {
            _ if starts_with("FM") => template.split_at(2),
            (Some((name, _)), _) => template.split_at(name.len()),
            (None, '"') => template[1..].split_once('"').unwrap_or((&template[1..], "")),
            (None, _) => template.split_at(first.len_utf8()),
        };
        let is_uniform = written == written.to_uppercase() || written == written.to_lowercase();
        match field {
            _ if starts_with("FM") => padded = false,
            Some((_, format))
                if !format.is_empty()
                    && (is_uniform || is_name(format) && written[1..] == written[1..].to_lowercase()) =>
            {
                pieces.push(Piece::Field { written, format, padded: std::mem::replace(&mut padded, true) });
            }
            None if !written.contains('\\') => {
                // `FM` applies only to a field right after it.
                padded = true;
                pieces.push(Piece::Text(written));
            }
            _ => return Err(Error::unsupported(format!("{written} in the template of a time"))),
        }
        template = rest;
    }
    Ok(pieces)
}

fn is_name(format: &str) -> bool {
    ["%B", "%b", "%A", "%a"].contains(&format)
}

pub fn check_template(template: &str) -> Result<()> {
    pieces(template).map(drop)
}

/// Every row has the same template.
fn first(templates: &ArrayRef) -> Result<Vec<Piece<'_>>> {
    pieces(templates.as_string::<i32>().iter().flatten().next().unwrap_or_default())
}

/// A field that is a number, and how many digits it is padded to.
fn number(at: NaiveDateTime, format: &str) -> Option<(i64, usize)> {
    // The year 0 is 1 BC.
    let of_era = |year: i32| i64::from(if year > 0 { year } else { 1 - year });
    Some(match format {
        "%Y" => (of_era(at.year()), 4),
        "%G" => (of_era(at.iso_week().year()), 4),
        "%y" => (of_era(at.year()) % 100, 2),
        "%m" => (at.month().into(), 2),
        "%V" => (at.iso_week().week().into(), 2),
        "%j" => (at.ordinal().into(), 3),
        "%d" => (at.day().into(), 2),
        "%H" => (at.hour().into(), 2),
        "%I" => (at.hour12().1.into(), 2),
        "%M" => (at.minute().into(), 2),
        "%S" => (at.second().into(), 2),
        _ => return None,
    })
}

pub(super) fn print(templates: &ArrayRef, stamps: &ArrayRef) -> Result<ArrayRef> {
    let pieces = first(templates)?;
    let print = |micros, text: &mut String| -> Result<()> {
        let at = civil(micros)?;
        for piece in &pieces {
            let (written, format, padded) = match *piece {
                Piece::Field { written, format, padded } => (written, format, padded),
                Piece::Text(plain) => {
                    text.push_str(plain);
                    continue;
                }
            };
            if let Some((number, digits)) = number(at, format) {
                push_digits(text, number.unsigned_abs(), if padded { digits } else { 0 });
                continue;
            }
            let value = at.format(format).to_string();
            let value = match written.bytes().filter(u8::is_ascii_uppercase).count() {
                0 => value.to_lowercase(),
                1 => value,
                _ => value.to_uppercase(),
            };
            let width = if padded && ["%B", "%A"].contains(&format) { 9 } else { 0 };
            let _ = write!(text, "{value:width$}");
        }
        Ok(())
    };
    let mut texts = StringBuilder::with_capacity(stamps.len(), 0);
    let mut text = String::new();
    // Neighbouring rows are often of the same day or minute.
    let unit_micros = pieces.iter().map(Piece::unit_micros).min().unwrap_or(1);
    let mut printed_unit = None;
    for micros in micros(stamps).iter() {
        if let Some(micros) = micros
            && let unit = micros.div_euclid(unit_micros)
            && printed_unit.replace(unit) != Some(unit)
        {
            text.clear();
            print(micros, &mut text)?;
        }
        texts.append_option(micros.and(Some(&text)));
    }
    Ok(Arc::new(texts.finish()))
}

/// With zeros in front, up to `min_digits`. This is several times as quick as `write!`.
fn push_digits(text: &mut String, number: u64, min_digits: usize) {
    if number >= 10 || min_digits > 1 {
        push_digits(text, number / 10, min_digits.saturating_sub(1));
    }
    text.push(char::from(b'0' + (number % 10) as u8));
}

/// The text must follow the template to the letter, and hold the year.
pub(super) fn read(templates: &ArrayRef, texts: &ArrayRef, result: &SqlType) -> Result<ArrayRef> {
    let format = |piece: &Piece| match *piece {
        Piece::Text(plain) => plain.replace('%', "%%"),
        Piece::Field { format, .. } => format.to_owned(),
    };
    let format = String::from_iter(first(templates)?.iter().map(format));
    let read = |text: &str| {
        let mut fields = Parsed::new();
        chrono::format::parse(&mut fields, text, StrftimeItems::new(&format)).ok()?;
        // A sign inside the text may be a separator to PostgreSQL.
        if fields.year().is_some_and(|year| year < 0) && !format.starts_with("%Y") {
            return None;
        }
        // To PostgreSQL the year -1 is 1 BC, and to chrono 2 BC. Only chrono has leap seconds.
        fields.year = fields.year().map(|year| year + i32::from(year < 0));
        if fields.second() == Some(60) || fields.isoyear().is_some_and(|year| year <= 0) {
            return None;
        }
        // Setting a field that the text has set fails, and leaves it as it is.
        if fields.ordinal().is_none() && fields.isoweek().is_none() {
            let _ = (fields.set_month(1), fields.set_day(1));
        }
        let _ = (fields.set_ampm(false), fields.set_hour12(12), fields.set_minute(0), fields.set_second(0));
        fields.to_naive_datetime_with_offset(0).ok().map(micros_of)
    };
    let invalid = |text: &str| Error::new(SqlState::INVALID_TIME, format!("\"{text:.100}\" does not fit the template"));
    let stamps = texts.as_string::<i32>().iter().map(|text| text.map(|text| read(text).ok_or_else(|| invalid(text))));
    let stamps = stamps.map(Option::transpose).collect::<Result<TimestampMicrosecondArray>>()?;
    Ok(Arc::new(stamps.with_data_type(result.arrow())))
}
