//! Functions of dates and times. The time zone is always UTC, and `now()` is the time that the statement reads at.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;

use super::Binder;
use super::expr::quoted;
use super::function::borrowed;
use crate::kernel::Arithmetic::{Add, Multiply, Remainder, Subtract};
use crate::scalar::{Op, Scalar, build};
use crate::types::{self, INTERVAL, TIMESTAMP, timestamptz};
use crate::{Error, Result};

/// Buckets count from a Monday, so that weeks start on one.
const BUCKET_ORIGIN: &str = "2000-01-03";

impl Binder<'_> {
    /// Binds the call if `name` is a function of time.
    pub(super) fn time_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        Ok(Some(match (name, args) {
            ("now" | "current_timestamp" | "transaction_timestamp" | "statement_timestamp", []) => self.now(),
            ("localtimestamp", []) => build::cast(self.now(), &TIMESTAMP),
            ("current_date", []) => build::cast(self.now(), &DataType::Date32),
            ("current_tick", []) => build::tick_of(self.now()),
            ("date_part", [field, value]) => {
                build::cast(self.extract(&word(field)?, value.clone())?, &DataType::Float64)
            }
            ("date_trunc", [unit, value]) => {
                let value = self.instant(value)?;
                let unit = word(unit)?.trim_end_matches('s').to_owned();
                let truncated =
                    borrowed(name, vec![build::literal(unit.as_str()), build::cast(value.clone(), &TIMESTAMP)])?;
                build::cast(truncated, &value.data_type())
            }
            ("date_bin" | "time_bucket", [stride, value, origin @ ..]) if origin.len() < 2 => {
                let origin = origin.first().cloned().unwrap_or_else(|| quoted(BUCKET_ORIGIN.to_owned()));
                self.bucket(stride, value, origin)?
            }
            ("to_timestamp", [seconds]) => {
                let seconds = self.decide(seconds.clone(), &DataType::Float64)?;
                let micros = build::arithmetic(seconds, Multiply, build::literal(1_000_000_i64))?;
                build::cast(build::cast(micros, &DataType::Int64), &timestamptz())
            }
            ("make_date", [_, _, _]) => {
                let parts = args.iter().map(|part| self.implicit(part.clone(), &DataType::Int32));
                borrowed(name, parts.collect::<Result<_>>()?)?
            }
            ("timezone", [zone, value]) if word(zone)? == "utc" => {
                let value = self.instant(value)?;
                let other = if value.data_type() == TIMESTAMP { timestamptz() } else { TIMESTAMP };
                build::cast(value, &other)
            }
            ("timezone", _) => return Err(Error::unsupported("a time zone other than UTC")),
            _ => return Ok(None),
        }))
    }

    pub(super) fn now(&mut self) -> Scalar {
        self.asked_for_time = true;
        match self.time {
            Some(time) => build::instant(time),
            None => build::call(Op::Now, Vec::new(), timestamptz()),
        }
    }

    /// A timestamp as it is, and anything else as a `TIMESTAMPTZ`.
    fn instant(&mut self, value: &Scalar) -> Result<Scalar> {
        if value.data_type() == TIMESTAMP { Ok(value.clone()) } else { self.implicit(value.clone(), &timestamptz()) }
    }

    /// The latest time not after `value` that is a whole number of strides from `origin`.
    fn bucket(&mut self, stride: &Scalar, value: &Scalar, origin: Scalar) -> Result<Scalar> {
        let stride = match self.implicit(stride.clone(), &INTERVAL)? {
            Scalar::Literal(ScalarValue::IntervalMonthDayNano(Some(stride))) if stride.months == 0 => {
                i64::from(stride.days).saturating_mul(86_400_000_000).saturating_add(stride.nanoseconds / 1000)
            }
            _ => 0,
        };
        if stride <= 0 {
            return Err(Error::unsupported("a bucket that is not a positive literal of days or less")
                .with_hint("For months and years, use date_trunc()."));
        }
        let value = self.instant(value)?;
        let origin = self.implicit(origin, &timestamptz())?;
        let (micros, stride) = (build::cast(value.clone(), &DataType::Int64), build::literal(stride));
        let since = build::arithmetic(micros.clone(), Subtract, build::cast(origin, &DataType::Int64))?;
        let into = build::arithmetic(build::arithmetic(since, Remainder, stride.clone())?, Add, stride.clone())?;
        let into = build::arithmetic(into, Remainder, stride)?;
        Ok(build::cast(build::arithmetic(micros, Subtract, into)?, &value.data_type()))
    }

    pub(super) fn extract(&mut self, field: &str, value: Scalar) -> Result<Scalar> {
        let is_interval = value.data_type() == INTERVAL;
        let value = if is_interval { value } else { build::cast(self.instant(&value)?, &TIMESTAMP) };
        let part = |name: &str| borrowed("date_part", vec![build::literal(name), value.clone()]);
        let shifted = |count: Scalar, places: i8| {
            build::arithmetic(count, Multiply, build::literal(ScalarValue::Decimal128(Some(1), places as u8, places)))
        };
        let whole = |number| build::cast(number, &DataType::Decimal128(10, 0));
        match field.trim_end_matches('s') {
            "epoch" if is_interval => {
                // A year of an interval lasts 365.25 days here, and not twelve times 30.
                let extra = build::arithmetic(part("year")?, Multiply, build::literal(453_600_000_000_000_i64))?;
                let nanos = build::arithmetic(build::sortable(value.clone()), Add, extra)?;
                Ok(build::cast(shifted(nanos, 9)?, &DataType::Decimal128(25, 6)))
            }
            "epoch" => shifted(build::cast(value.clone(), &DataType::Int64), 6),
            "second" if !is_interval => shifted(part("microsecond")?, 6),
            "millisecond" if !is_interval => shifted(part("microsecond")?, 3),
            name @ ("year" | "month" | "day" | "hour" | "minute") => part(name).map(whole),
            name @ ("microsecond" | "quarter" | "week" | "dow" | "doy" | "isoyear") if !is_interval => {
                part(name).map(whole)
            }
            "isodow" if !is_interval => {
                let sunday = build::test(part("dow")?, Operator::Eq, build::literal(0));
                Ok(whole(build::case([(sunday, build::literal(7))], part("dow")?)))
            }
            _ => Err(Error::unsupported(format!("extracting {field} from {}", types::name(&value.data_type())))),
        }
    }
}

/// A quoted word, such as a unit's name.
fn word(scalar: &Scalar) -> Result<String> {
    match (scalar.as_call(), scalar.as_literal().and_then(|literal| literal.try_as_str().flatten())) {
        (Some((Op::Quoted(word), _)), _) => Ok(word.to_lowercase()),
        (_, Some(word)) => Ok(word.to_lowercase()),
        _ => Err(Error::unsupported("a unit or a time zone that is not a literal")),
    }
}
