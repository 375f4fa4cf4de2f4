//! Dates and timestamps, read from text as PostgreSQL reads them with `DateStyle = 'ISO, MDY'`.
//!
//! Whatever [`crate::print`] prints is read back as the same value, in any year. A spelling that has no rule here is
//! an error, and never a guess.

use chrono::NaiveDate;

use super::MICROS_PER_DAY;
use crate::zone::{Rules, Zone};

pub(super) const MICROS_PER_SECOND: i64 = 1_000_000;
pub(super) const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
pub(super) const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
/// The calendar repeats every 400 years, which brings any day within chrono's range.
pub const CYCLE_DAYS: i64 = 146_097;
/// As in PostgreSQL. No clock has been further from Greenwich.
const MAX_OFFSET_HOURS: i64 = 15;

/// The text that is still to be read.
pub(super) struct Cursor<'a>(pub &'a str);

impl<'a> Cursor<'a> {
    fn take_while(&mut self, test: impl Fn(u8) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.bytes().take_while(|&byte| byte.is_ascii() && test(byte)).count());
        self.0 = rest;
        taken
    }

    pub fn eat(&mut self, character: char) -> bool {
        self.0.strip_prefix(character).map(|rest| self.0 = rest).is_some()
    }

    pub fn digits(&mut self) -> &'a str {
        self.take_while(|byte| byte.is_ascii_digit())
    }

    pub fn number(&mut self) -> Option<i64> {
        self.digits().parse().ok()
    }

    pub fn word(&mut self) -> &'a str {
        self.take_while(|byte| byte.is_ascii_alphabetic())
    }

    pub fn sign(&mut self) -> Option<i64> {
        if self.eat('-') { Some(-1) } else { self.eat('+').then_some(1) }
    }

    /// Gives what is left.
    pub fn skip_separators(&mut self) -> &'a str {
        self.take_while(|byte| byte.is_ascii_whitespace() || byte == b',');
        self.0
    }
}

/// The digits after the point of a number of seconds, to the nearest microsecond.
pub(super) fn fraction_micros(digits: &str) -> Option<i64> {
    if digits.len() > 6 {
        return Some((format!("0.{digits}").parse::<f64>().ok()? * 1e6).round_ties_even() as i64);
    }
    Some(digits.parse::<i64>().ok()? * 10_i64.pow(6 - digits.len() as u32))
}

/// What a clock showed, and where if the text says.
pub(super) struct DateTime {
    /// Since 1970.
    pub days: i64,
    /// Since midnight, up to a whole day.
    micros: i64,
    zone: Option<Rules>,
}

impl DateTime {
    pub fn parse(text: &str) -> Option<Self> {
        if text.eq_ignore_ascii_case("epoch") {
            return Some(Self { days: 0, micros: 0, zone: Some(Rules::default()) });
        }
        let mut text = Cursor(text);
        let [year, month, day] = date_fields(&mut text)?;
        let has_time = text.eat('T') || text.eat('t') || text.skip_separators().starts_with(char::is_numeric);
        let mut micros = if has_time { time_of_day(&mut text)? } else { 0 };
        let mut zone = None;
        let mut before_christ = None;
        let mut afternoon = None;
        while !text.skip_separators().is_empty() {
            let is_repeated = if let Some(sign) = text.sign() {
                zone.replace(Rules::Fixed { ahead_micros: sign * offset_micros(&mut text)? }).is_some()
            } else {
                let word = text.take_while(|byte| !byte.is_ascii_whitespace());
                let is = |name| word.eq_ignore_ascii_case(name);
                if is("bc") || is("ad") {
                    before_christ.replace(is("bc")).is_some()
                } else if has_time && (is("am") || is("pm")) {
                    afternoon.replace(is("pm")).is_some()
                } else {
                    zone.replace(Rules::named(word).ok()?).is_some()
                }
            };
            if is_repeated {
                return None;
            }
        }
        if let Some(afternoon) = afternoon {
            let half_day = MICROS_PER_DAY / 2;
            micros = Some(micros).filter(|&micros| micros < 13 * MICROS_PER_HOUR)? % half_day;
            micros += i64::from(afternoon) * half_day;
        }
        let year = full_year(year, before_christ == Some(true))?;
        let like = NaiveDate::from_ymd_opt(year.rem_euclid(400) as i32, month.parse().ok()?, day.parse().ok()?)?;
        let days = (like - NaiveDate::default()).num_days() + year.div_euclid(400) * CYCLE_DAYS;
        Some(Self { days, micros, zone })
    }

    /// The microseconds since midnight of a `TIME`. A date before it, and a zone after it, are passed over.
    pub fn parse_time(text: &str) -> Option<i64> {
        let with_date = Self::parse(text).filter(|_| text.contains(':'));
        let alone = || Self::parse(&format!("2000-01-01T{text}"));
        with_date.or_else(alone).map(|parsed| parsed.micros)
    }

    /// Microseconds since 1970, if they fit. An instant has a zone that is `assumed` unless its text names one.
    /// A timestamp without a time zone has none, and ignores that of its text.
    pub fn timestamp(&self, assumed: Option<&Rules>) -> Option<i64> {
        let shown = i128::from(self.days) * i128::from(MICROS_PER_DAY) + i128::from(self.micros);
        let shown = shown.try_into().ok()?;
        assumed.map_or(Some(shown), |assumed| self.zone.as_ref().unwrap_or(assumed).instant_of(shown))
    }
}

impl Zone {
    /// What its clocks show at the instant that `text` names, with all the digits of its fraction, and whether that reading
    /// stands for the same instant again. `None` unless `text` is a timestamp that names its zone.
    pub fn reading_at(&self, text: &str) -> Option<(String, bool)> {
        let text = text.trim();
        let parsed = DateTime::parse(text).filter(|parsed| parsed.zone.is_some())?;
        let after_point = text.rsplit_once('.').filter(|(before, _)| before.contains([' ', 'T', 't', ':']));
        let fraction = after_point.map(|(_, rest)| Cursor(rest).digits());
        let instant = parsed.timestamp(Some(self.rules()))?.checked_sub(fraction.map_or(Some(0), fraction_micros)?)?;
        let (shown, mut reading) = (self.rules().shown_at(instant)?, String::new());
        crate::print::timestamp(&mut reading, shown).ok()?;
        if let Some(digits) = fraction {
            reading.insert_str(reading.trim_end_matches(" BC").len(), &format!(".{digits}"));
        }
        Some((reading, self.rules().instant_of(shown) == Some(instant)))
    }
}

/// The year, the month and the day. The year comes first only if it has three digits or more, or nothing parts them.
fn date_fields<'a>(text: &mut Cursor<'a>) -> Option<[&'a str; 3]> {
    let first = text.digits();
    let Some(separator) = ['-', '/', '.'].into_iter().find(|&separator| text.eat(separator)) else {
        let (year, rest) = matches!(first.len(), 6 | 8).then(|| first.split_at(first.len() - 4))?;
        return Some([year, &rest[..2], &rest[2..]]);
    };
    let second = Some(text.digits()).filter(|digits| digits.len() <= 2)?;
    let third = text.eat(separator).then(|| text.digits())?;
    // A fourth field is no time zone: in `2024-01-02-10:30` it may well be a time.
    if text.eat(separator) {
        return None;
    }
    Some(if first.len() >= 3 { [first, second, third] } else { [third, first, second] })
}

/// The year 0 is 1 BC. A year of one or two digits is from 1970 to 2069.
fn full_year(digits: &str, before_christ: bool) -> Option<i64> {
    let year = i64::from(digits.parse::<i32>().ok()?);
    if digits.len() <= 2 && !before_christ {
        return Some(year + if year < 70 { 2000 } else { 1900 });
    }
    (year > 0).then_some(if before_christ { 1 - year } else { year })
}

/// `h:m`, `h:m:s.f` or `hhmmss.f`. Midnight may be 24:00, and a leap second is the start of the next minute.
fn time_of_day(text: &mut Cursor) -> Option<i64> {
    let first = text.digits();
    let number = first.parse::<i64>().ok()?;
    let (hour, minute, second) = if text.eat(':') {
        (number, text.number()?, if text.eat(':') { Some(text.number()?) } else { None })
    } else {
        (first.len() == 6).then_some((number / 10_000, number / 100 % 100, Some(number % 100)))?
    };
    let fraction = if second.is_some() && text.eat('.') { fraction_micros(text.digits())? } else { 0 };
    let second = second.unwrap_or(0);
    if hour > 24 || minute > 59 || second > 60 {
        return None;
    }
    let micros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + second * MICROS_PER_SECOND + fraction;
    (micros <= MICROS_PER_DAY).then_some(micros)
}

/// `h`, `hhmm`, `h:m` or `h:m:s`.
fn offset_micros(text: &mut Cursor) -> Option<i64> {
    let first = text.digits();
    let number = first.parse::<i64>().ok()?;
    let [hours, minutes, seconds] = if text.eat(':') {
        [number, text.number()?, if text.eat(':') { text.number()? } else { 0 }]
    } else if first.len() > 2 {
        [number / 100, number % 100, 0]
    } else {
        [number, 0, 0]
    };
    (hours <= MAX_OFFSET_HOURS && minutes < 60 && seconds < 60)
        .then(|| hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE + seconds * MICROS_PER_SECOND)
}
