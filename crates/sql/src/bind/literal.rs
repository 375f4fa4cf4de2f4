//! Literal numbers and intervals.
//!
//! A number is never rounded before it is known what for. One that no `DECIMAL` holds exactly is a `NUMERIC`. In the first
//! edition it stays as it is written, as an [`Op::Numeral`], until its context says which type it is wanted in.

use datafusion::common::ScalarValue;
use repr::SqlType;

use super::Binder;
use crate::kernel::decimal::{Decimal, scale_of};
use crate::kernel::interval::{self, Qualifier, Unit};
use crate::kernel::{Arithmetic, invalid_text};
use crate::scalar::{Op, Scalar, build};
use crate::types::{Declared, Digits, INTERVAL, LOOSE_DECIMAL, MAX_DIGITS};
use crate::version_gate::Rule;
use crate::{Edition, Error, Result, SqlState, ast};

/// Any float can be written in this many significant digits. A number that has more was not meant as one.
const MAX_FLOAT_DIGITS: usize = 17;
/// A number of this many significant digits comes back from a float unchanged.
const MAX_KEPT_DIGITS: usize = f64::DIGITS as usize;
/// PostgreSQL gives a quotient at least this many significant digits.
const QUOTIENT_DIGITS: i8 = 16;
/// Below this, the 20 places of a decimal quotient hold fewer than 12 significant digits.
const TINY: f64 = 1e-8;

/// A number is an `INTEGER` if it fits, or else a `BIGINT`, or else as [`numeric`] says.
pub fn number(digits: &str, edition: Edition) -> Result<Scalar> {
    let digits = digits.replace('_', "");
    let whole = digits.parse::<i32>().map(build::literal).or_else(|_| digits.parse::<i64>().map(build::literal));
    whole.or_else(|_| numeric(&digits, edition))
}

/// An exact number with the digits that it is written with.
pub fn numeric(text: &str, edition: Edition) -> Result<Scalar> {
    if edition == Edition::First {
        return Ok(decimal_or_numeral(text));
    }
    let with_its_scale =
        |number: Decimal| number.literal().filter(|exact| i32::from(scale_of(&exact.data_type())) >= number.scale);
    match Decimal::parse(text).and_then(with_its_scale) {
        Some(exact) => Ok(build::literal(exact)),
        None => build::converted(&text.into(), &SqlType::Numeric),
    }
}

fn decimal_or_numeral(text: &str) -> Scalar {
    match Decimal::parse(text).and_then(Decimal::literal) {
        Some(exact) => build::literal(exact),
        None => build::call(Op::Numeral(text.trim().to_owned()), Vec::new(), SqlType::Unknown),
    }
}

/// A numeral that meets a value of type `beside`, as a float. Unless that is a float too, no digit may be lost.
pub fn approximate(text: &str, beside: &SqlType) -> Result<Scalar> {
    if *beside != SqlType::Float64 {
        if !text.ends_with(|last: char| last.is_ascii_digit() || last == '.') {
            return Err(invalid_text(text, &LOOSE_DECIMAL));
        }
        if Decimal::significant_digits(text).len() > MAX_FLOAT_DIGITS {
            return Err(too_long(text));
        }
    }
    build::converted(&text.into(), &SqlType::Float64)
}

/// Refuses a numeral among `values`, whose exact digits matter, unless a float among them makes all approximate.
pub fn refuse_numerals<'a>(values: impl IntoIterator<Item = &'a Scalar>) -> Result<()> {
    let mut numeral = None;
    for value in values {
        match value.as_call() {
            _ if value.data_type() == SqlType::Float64 => return Ok(()),
            Some((Op::Numeral(text), _)) => numeral = Some(text),
            _ => {}
        }
    }
    numeral.map_or(Ok(()), |text| Err(too_long(text)))
}

/// Whether `value` is an exact number that may have more digits than a float keeps.
pub fn is_finer_than_float(value: &Scalar) -> bool {
    let Some(Digits { whole, scale }) = Digits::of(&value.data_type()) else { return false };
    let digits = match build::cast(value.clone(), &SqlType::Text).as_text() {
        Some(text) => Decimal::significant_digits(text).len(),
        None => usize::from(whole + scale),
    };
    digits > MAX_KEPT_DIGITS
}

fn too_long(numeral: &str) -> Error {
    let message = format!("the number {numeral:.100} needs more than {MAX_DIGITS} digits");
    Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message)
        .with_hint("Cast it to DOUBLE PRECISION, or to a DECIMAL that it may be rounded to.")
}

/// The product or the quotient of two literals, if it is so small that a decimal expression would lose its digits.
pub fn tiny_result(left: &Scalar, op: Arithmetic, right: &Scalar) -> Option<Scalar> {
    let exact = |number: &Scalar| match *build::cast(number.clone(), &Digits::of(&number.data_type())?.data_type())
        .as_literal()?
    {
        ScalarValue::Decimal128(Some(units), _, scale) => Some(Decimal::new(units, scale)),
        _ => None,
    };
    let is_decimal = |number: &Scalar| matches!(number, Scalar::Literal(ScalarValue::Decimal128(..), _));
    if !is_decimal(left) && !is_decimal(right) || left.as_literal().is_none() || right.as_literal().is_none() {
        return None;
    }
    let (left, right) = (exact(left)?, exact(right)?);
    let (size, result) = match op {
        Arithmetic::Multiply if left.scale + right.scale > MAX_DIGITS.into() => {
            (left.to_float() * right.to_float(), left.times(right)?)
        }
        Arithmetic::Divide => {
            let size = left.to_float() / right.to_float();
            let zeros = -libm::log10(size.abs()).ceil();
            (size, left.over(right, (zeros as i8).checked_add(QUOTIENT_DIGITS)?)?)
        }
        _ => return None,
    };
    let text = format!("{}e{}", result.units, -result.scale);
    let is_short = Decimal::significant_digits(&text).len() <= MAX_FLOAT_DIGITS;
    (size != 0.0 && size.abs() < TINY && is_short).then(|| decimal_or_numeral(&text))
}

impl Binder<'_> {
    /// Binds a cast such as `'1 day'::interval day`, which is how PostgreSQL prints `INTERVAL '1' DAY`. No column has such a type.
    pub(super) fn printed_interval(&mut self, value: &ast::Expr, to: &ast::DataType) -> Result<Option<Scalar>> {
        use ast::DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        use ast::IntervalFields as Fields;
        let (ast::Expr::Value(_), ast::DataType::Interval { fields: Some(fields), precision }) = (value, to) else {
            return Ok(None);
        };
        let (first, last_field) = match fields {
            Fields::Year => (Year, None),
            Fields::Month => (Month, None),
            Fields::Day => (Day, None),
            Fields::Hour => (Hour, None),
            Fields::Minute => (Minute, None),
            Fields::YearToMonth => (Year, Some(Month)),
            Fields::DayToHour => (Day, Some(Hour)),
            Fields::DayToMinute => (Day, Some(Minute)),
            Fields::HourToMinute => (Hour, Some(Minute)),
            Fields::MinuteToSecond => (Minute, Some(Second)),
            Fields::Second | Fields::DayToSecond | Fields::HourToSecond => return Ok(None),
        };
        let literal = ast::Interval {
            value: Box::new(value.clone()),
            leading_field: Some(first),
            leading_precision: None,
            last_field,
            fractional_seconds_precision: *precision,
        };
        self.gate.has(Rule::CastsHeedIntervalFields).then(|| self.interval(&literal)).transpose()
    }

    pub(super) fn interval(&mut self, literal: &ast::Interval) -> Result<Scalar> {
        let ast::Interval { value, leading_field, leading_precision, last_field, fractional_seconds_precision } =
            literal;
        let value = self.expr(value)?;
        let Some(first) = leading_field else { return self.cast(value, &Declared::Exactly(INTERVAL)) };
        let refusal = || Error::unsupported(literal);
        let Some((Op::Quoted(text), _)) = value.as_call() else { return Err(refusal()) };
        let places = match (first, leading_precision, fractional_seconds_precision) {
            (ast::DateTimeField::Second, places, None) | (_, None, places) => places.map_or(6, |places| places.min(6)),
            _ => return Err(refusal()),
        };
        let unit = |field: &ast::DateTimeField| Unit::named(&field.to_string()).ok_or_else(refusal);
        let last = unit(last_field.as_ref().unwrap_or(first))?;
        let qualifier = Qualifier { first: unit(first)?, last, places: places as u32 };
        let parsed = interval::parse(text.trim(), qualifier).ok_or_else(|| invalid_text(text, &INTERVAL))??;
        Ok(build::literal(ScalarValue::IntervalMonthDayNano(Some(parsed))))
    }
}
