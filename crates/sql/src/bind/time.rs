//! Functions of dates and times, in the binder's zone. `now()` is fixed for the whole transaction.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::Binder;
use super::expr::quoted;
use super::function::borrowed;
use crate::kernel::Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};
use crate::kernel::interval::{IntervalPart, Unit};
use crate::kernel::{FUTURE, Kernel, Limit, MICROS_PER_DAY, Period, check_template};
use crate::scalar::{Evaluator, Op, Scalar, build};
use crate::types::{self, INTERVAL, TIMESTAMP, timestamptz};
use crate::version_gate::Rule;
use crate::{Error, Result, SqlState};

/// Buckets count from a Monday, so that weeks start on one. Those of instants count from its midnight in UTC.
const BUCKET_ORIGIN: &str = "2000-01-03";
/// PostgreSQL counts from 2000, which decides how it rounds a float to a microsecond.
const SECONDS_TO_2000: i64 = 946_684_800;

impl Binder<'_> {
    /// Binds the call if `name` is a function of time.
    pub(crate) fn time_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        Ok(Some(match (name, args) {
            ("now" | "current_timestamp" | "transaction_timestamp", []) => self.now(),
            ("statement_timestamp", []) => self.read_time(),
            ("localtimestamp", []) => self.local_now(),
            ("localtime", []) => build::cast(self.local_now(), &SqlType::Time),
            (
                "current_timestamp" | "localtimestamp" | "localtime",
                &[Scalar::Literal(ScalarValue::Int32(Some(places @ 0..)), _)],
            ) => {
                let now = self.call(name, Vec::new())?;
                let rounded = types::Declared::time(now.data_type(), Some(places.unsigned_abs().into()));
                self.cast(now, &rounded)?
            }
            ("isfinite", [interval]) if interval.data_type() == INTERVAL => {
                build::only_if(build::not(build::is_null(interval.clone())), build::boolean(true))
            }
            ("isfinite", [date]) if date.data_type() == SqlType::Date => build::is_finite(date.clone()),
            ("isfinite", [stamp]) => build::is_finite(self.instant(stamp)?),
            ("make_time", [hour, minute, second]) => {
                // A cast of the interval itself would turn 24:00 into 00:00.
                let text = build::cast(self.time_of_day(hour, minute, second)?, &SqlType::Text);
                build::cast(text, &SqlType::Time)
            }
            ("current_date", []) => build::cast(self.local_now(), &SqlType::Date),
            ("current_tick", []) => build::tick_of(self.read_time()),
            ("mz_now", []) => build::call(Op::Now, Vec::new(), SqlType::Unknown),
            // PostgreSQL rounds twice: the microseconds, and then their quotient.
            ("date_part", [field, stamp])
                if field.as_text().is_some_and(|field| field.eq_ignore_ascii_case("epoch"))
                    && matches!(stamp.data_type(), SqlType::Timestamp(..)) =>
            {
                let micros = build::cast(build::cast(stamp.clone(), &SqlType::Int64), &SqlType::Float64);
                let infinity = build::arithmetic(micros.clone(), Multiply, build::literal(f64::INFINITY))?;
                let seconds = build::arithmetic(micros, Divide, build::literal(1e6))?;
                build::case([(build::is_finite(stamp.clone()), seconds)], infinity)
            }
            ("date_part", [field, value]) => build::cast(
                self.word(field, "day").and_then(|field| self.extract(&field.to_lowercase(), value.clone()))?,
                &SqlType::Float64,
            ),
            ("date_trunc", [unit, value]) => {
                let (unit, value) = (self.word(unit, "day")?.to_lowercase(), self.instant(value)?);
                let unknown =
                    || Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("unit \"{unit}\" not recognized"));
                self.truncate(value, Period::named(&unit).ok_or_else(unknown)?)?
            }
            ("date_trunc", [unit, value, zone]) => {
                let instant = self.implicit(value.clone(), &timestamptz())?;
                let local = self.call("timezone", vec![zone.clone(), instant.clone()])?;
                let start = self.call(name, vec![unit.clone(), local.clone()])?;
                match Period::named(&self.word(unit, "day")?.to_lowercase()) {
                    // An hour that the clocks show twice starts twice, so its start is found without the zone.
                    Some(Period::Micros { length, .. }) if length < MICROS_PER_DAY => {
                        moved_back(instant, local, start)?
                    }
                    _ => self.call("timezone", vec![zone.clone(), start])?,
                }
            }
            ("date", [value]) => self.cast(value.clone(), &types::Declared::Exactly(SqlType::Date))?,
            ("age", [start]) => {
                let today = build::cast(self.local_now(), &SqlType::Date);
                self.call(name, vec![today, start.clone()])?
            }
            ("age", [end, start]) => {
                let end = self.instant_beside(end, start)?;
                let start = self.decide(start.clone(), &end.data_type())?;
                let [end, start] = self.as_instants([end, start]);
                build::kernel(Kernel::Age, vec![self.local(&end)?, self.local(&start)?], INTERVAL)
            }
            ("to_char", [value, template]) if value.data_type().is_temporal() && value.data_type() != INTERVAL => {
                let args = vec![self.template(template)?, self.local(value)?];
                let text = build::kernel(Kernel::Print, args, SqlType::Text);
                if template.as_text() != Some("") { text } else { build::null(&SqlType::Text) }
            }
            ("to_timestamp" | "to_date", [text, template]) => {
                let args = vec![self.template(template)?, self.implicit(text.clone(), &SqlType::Text)?];
                let local = build::kernel(Kernel::Read, args, TIMESTAMP);
                self.convert(local, &if name == "to_date" { SqlType::Date } else { timestamptz() })
            }
            ("make_timestamp" | "make_timestamptz", [year, month, day, hour, minute, second]) => {
                let date = self.call("make_date", vec![year.clone(), month.clone(), day.clone()])?;
                let time = self.time_of_day(hour, minute, second)?;
                let stamp = build::arithmetic(date, Add, time)?;
                if name == "make_timestamp" { stamp } else { self.convert(stamp, &timestamptz()) }
            }
            ("make_interval", parts) if parts.len() <= 7 => self.interval_of(parts, 0)?,
            ("date_bin", [stride, value, origin]) => {
                // As in PostgreSQL, a date is a `TIMESTAMP` beside one, and otherwise an instant.
                let is_local = (value.data_type(), origin.data_type()) == (SqlType::Date, TIMESTAMP)
                    && self.gate.has(Rule::DatesOnClocks);
                let value = if is_local { build::cast(value.clone(), &TIMESTAMP) } else { value.clone() };
                self.bucket(stride, &value, origin.clone())?
            }
            ("date_bin" | "time_bucket", [stride, value]) => self.time_bucket(stride, value, None)?,
            ("time_bucket", [stride, value, origin]) => self.time_bucket(stride, value, Some(origin))?,
            ("to_timestamp", [seconds]) => {
                let seconds = self.decide(seconds.clone(), &SqlType::Float64)?;
                let micros_of = |seconds| {
                    build::arithmetic(seconds, Multiply, build::literal(1_000_000_i64))
                        .map(|micros| build::cast(micros, &SqlType::Int64))
                };
                let micros = if seconds.data_type() == SqlType::Float64 {
                    let since_2000 = micros_of(build::arithmetic(seconds, Subtract, build::literal(SECONDS_TO_2000))?)?;
                    build::arithmetic(since_2000, Add, micros_of(build::literal(SECONDS_TO_2000))?)?
                } else {
                    micros_of(seconds)?
                };
                build::cast(micros, &timestamptz())
            }
            ("make_date", [year, month, day]) => self.date_of(year, month, day)?,
            ("timezone", [zone, value]) => {
                let (zone, value) = (self.implicit(zone.clone(), &SqlType::Text)?, self.instant(value)?);
                let other = if value.data_type() == TIMESTAMP { timestamptz() } else { TIMESTAMP };
                if zone.as_text().is_some_and(|zone| zone.eq_ignore_ascii_case("utc")) {
                    return Ok(Some(build::cast(value, &other)));
                }
                if zone.as_literal().is_some() {
                    let some_time = build::instant(repr::Time(0));
                    Evaluator::constant(&build::kernel(Kernel::AtZone, vec![zone.clone(), some_time], TIMESTAMP))?;
                }
                build::kernel(Kernel::AtZone, vec![zone, value], other)
            }
            _ => return Ok(None),
        }))
    }

    /// The interval since midnight.
    fn time_of_day(&mut self, hour: &Scalar, minute: &Scalar, second: &Scalar) -> Result<Scalar> {
        let mut field = |field: &Scalar, to, most| {
            self.implicit(field.clone(), to).map(|field| build::within(Limit::Clock(most), field))
        };
        let (whole, float) = (&SqlType::Int32, &SqlType::Float64);
        let fields = [field(hour, whole, 24)?, field(minute, whole, 59)?, field(second, float, 60)?];
        let time = self.interval_of(&fields, 4)?;
        let micros = build::kernel(Kernel::Part(IntervalPart::Micros), vec![time.clone()], SqlType::Int64);
        let hours = build::arithmetic(micros, Divide, build::literal(3.6e9))?;
        Ok(build::kernel(Kernel::Within(Limit::Clock(24)), vec![hours, time], INTERVAL))
    }

    pub(super) fn now(&mut self) -> Scalar {
        self.clock(self.transaction_time)
    }

    /// The time that the statement reads, as a timestamp. In a view it is the same as `now()`.
    pub(super) fn read_time(&mut self) -> Scalar {
        self.effects.tells_time = true;
        self.clock(self.time)
    }

    fn clock(&mut self, time: Option<repr::Time>) -> Scalar {
        self.asked_for_time = true;
        match time {
            Some(time) => build::instant(time),
            None => build::call(Op::Now, Vec::new(), timestamptz()),
        }
    }

    fn local_now(&mut self) -> Scalar {
        let now = self.now();
        self.convert(now, &TIMESTAMP)
    }

    /// A date or a time as a `TIMESTAMP`.
    fn local(&mut self, value: &Scalar) -> Result<Scalar> {
        let value = if value.data_type() == SqlType::Date { value.clone() } else { self.instant(value)? };
        Ok(self.convert(value, &TIMESTAMP))
    }

    fn truncate(&mut self, value: Scalar, period: Period) -> Result<Scalar> {
        if !self.is_zoned(&value) {
            return Ok(build::truncated(value, period));
        }
        let local = self.local(&value)?;
        let start = build::truncated(local.clone(), period);
        let Period::Micros { length: length @ ..MICROS_PER_DAY, .. } = period else {
            return Ok(self.convert(start, &timestamptz()));
        };
        // A view can compare with `now()` cut to equal periods, which these are if clocks will change only by whole ones.
        if value.uses_now() && value.columns().is_empty() {
            let rules = self.zone().rules();
            let origin_at = |instant| (-rules.ahead_micros(instant)).rem_euclid(length);
            let origin = origin_at(FUTURE.0);
            if rules.transitions(FUTURE.0, FUTURE.1).into_iter().all(|instant| origin_at(instant) == origin) {
                return Ok(build::truncated(value, Period::Micros { length, origin }));
            }
        }
        // An hour that the clocks show twice starts twice, so its start is found without the zone.
        moved_back(value, local, start)
    }

    /// A timestamp as it is, and anything else as a `TIMESTAMPTZ`.
    fn instant(&mut self, value: &Scalar) -> Result<Scalar> {
        if value.data_type() == TIMESTAMP { Ok(value.clone()) } else { self.implicit(value.clone(), &timestamptz()) }
    }

    /// As [`Self::instant`], but a value whose type is open has no zone if `other` has none.
    fn instant_beside(&mut self, value: &Scalar, other: &Scalar) -> Result<Scalar> {
        let value =
            if other.data_type() == TIMESTAMP { self.decide(value.clone(), &TIMESTAMP)? } else { value.clone() };
        self.instant(&value)
    }

    /// The year before 1 is -1 here, and 0 to DataFusion.
    fn date_of(&mut self, year: &Scalar, month: &Scalar, day: &Scalar) -> Result<Scalar> {
        let mut whole = |field: &Scalar| self.implicit(field.clone(), &SqlType::Int32);
        let year = build::within(Limit::Year, whole(year)?);
        let is_before = build::cast(build::test(year.clone(), Operator::Lt, build::literal(0)), &SqlType::Int32);
        borrowed("make_date", vec![build::arithmetic(year, Add, is_before)?, whole(month)?, whole(day)?])
    }

    /// The sum of `amounts` of the units of `make_interval`, starting from the one at `first`.
    fn interval_of(&mut self, amounts: &[Scalar], first: usize) -> Result<Scalar> {
        let mut sum = self.decide(quoted("0".to_owned()), &INTERVAL)?;
        for (amount, unit) in amounts.iter().zip(&["year", "month", "week", "day", "hour", "minute", "second"][first..])
        {
            let amount =
                self.implicit(amount.clone(), if *unit == "second" { &SqlType::Float64 } else { &SqlType::Int32 })?;
            let unit = self.decide(quoted(format!("1 {unit}")), &INTERVAL)?;
            sum = build::arithmetic(sum, Add, build::arithmetic(unit, Multiply, amount)?)?;
        }
        Ok(sum)
    }

    pub(super) fn stride_micros(&mut self, stride: &Scalar) -> Result<i64> {
        let micros = match self.implicit(stride.clone(), &INTERVAL)? {
            Scalar::Literal(ScalarValue::IntervalMonthDayNano(Some(stride)), _) if stride.months == 0 => {
                i64::from(stride.days).saturating_mul(MICROS_PER_DAY).saturating_add(stride.nanoseconds / 1000)
            }
            open if matches!(open.as_call(), Some((Op::Parameter(_), _))) => 1,
            _ => 0,
        };
        if micros <= 0 {
            return Err(Error::unsupported("a bucket that is not a positive literal of days or less")
                .with_hint("For months and years, use date_trunc()."));
        }
        Ok(micros)
    }

    /// `shift` is an origin, or an offset from the usual one. Dates are counted on the zone's clocks, where all days are equally long.
    fn time_bucket(&mut self, stride: &Scalar, value: &Scalar, shift: Option<&Scalar>) -> Result<Scalar> {
        let is_date = value.data_type() == SqlType::Date;
        let usual = format!("{BUCKET_ORIGIN}{}", if is_date { "" } else { " UTC" });
        let origin = match shift {
            Some(offset) if offset.data_type() == INTERVAL => self.origin_after(&usual, offset, value)?,
            origin => origin.cloned().unwrap_or_else(|| quoted(usual)),
        };
        if is_date && self.is_local(&origin)? && (self.zone().rules().is_fixed() || self.gate.has(Rule::DatesOnClocks))
        {
            let start = self.bucket(stride, &build::cast(value.clone(), &TIMESTAMP), origin)?;
            return Ok(self.convert(start, &timestamptz()));
        }
        self.bucket(stride, value, origin)
    }

    /// The origin for buckets of `value` that start an `offset` after the `usual` one.
    pub(super) fn origin_after(&mut self, usual: &str, offset: &Scalar, value: &Scalar) -> Result<Scalar> {
        let is_local = [SqlType::Date, TIMESTAMP].contains(&value.data_type());
        let usual = self.decide(quoted(usual.to_owned()), &if is_local { TIMESTAMP } else { timestamptz() })?;
        build::arithmetic(usual, Add, self.implicit(offset.clone(), &INTERVAL)?)
    }

    /// Whether `origin` is a date or a time on the zone's clocks, and not an instant of its own.
    fn is_local(&mut self, origin: &Scalar) -> Result<bool> {
        if !matches!(origin.as_call(), Some((Op::Quoted(_), _))) {
            return Ok(origin.data_type() != timestamptz());
        }
        let on_clocks = self.decide(origin.clone(), &TIMESTAMP)?;
        Ok(self.convert(on_clocks, &timestamptz()) == self.decide(origin.clone(), &timestamptz())?)
    }

    /// The latest time not after `value` that is a whole number of strides from `origin`.
    pub(super) fn bucket(&mut self, stride: &Scalar, value: &Scalar, origin: Scalar) -> Result<Scalar> {
        let length = self.stride_micros(stride)?;
        let value = self.instant_beside(value, &origin)?;
        let origin = self.decide(origin, &value.data_type())?;
        let value =
            self.convert(value.clone(), &types::common(&value.data_type(), &origin.data_type()).unwrap_or(TIMESTAMP));
        let origin = build::finite(self.implicit(origin, &value.data_type())?);
        if let Some(&ScalarValue::TimestampMicrosecond(Some(origin), _)) = origin.as_literal() {
            return Ok(build::truncated(value, Period::Micros { length, origin }));
        }
        let micros = |stamp: &Scalar| build::cast(stamp.clone(), &SqlType::Int64);
        let since = build::cast(
            build::arithmetic(micros(&build::finite(value.clone())), Subtract, micros(&origin))?,
            &TIMESTAMP,
        );
        let whole = build::truncated(since, Period::Micros { length, origin: 0 });
        Ok(build::cast(build::arithmetic(micros(&whole), Add, micros(&origin))?, &value.data_type()))
    }

    pub(super) fn extract(&mut self, field: &str, value: Scalar) -> Result<Scalar> {
        if value.data_type() == INTERVAL {
            return extract_from_interval(field, &value);
        }
        if value.data_type() == SqlType::Time {
            if field != "epoch" && !matches!(Unit::named(field), Some(Unit(IntervalPart::Micros, _))) {
                return Err(Error::unsupported(format!("extracting {field} from TIME")));
            }
            return extract_from_interval(field, &build::cast(value, &INTERVAL));
        }
        let given = if value.data_type() == SqlType::Date { self.local(&value)? } else { self.instant(&value)? };
        let micros = |stamp: &Scalar| build::cast(build::cast(stamp.clone(), &TIMESTAMP), &SqlType::Int64);
        if field.trim_end_matches('s') == "epoch" {
            return shifted(micros(&build::finite(given)), 6);
        }
        let value = self.local(&given)?;
        // DataFusion would give NULL for a time that is too far away.
        let near = build::within(Limit::Calendar, value.clone());
        let part = |name: &str| borrowed("date_part", vec![build::literal(name), near.clone()]);
        let whole = |number| build::cast(number, &SqlType::Decimal(10, 0));
        match field.trim_end_matches('s') {
            name @ ("timezone" | "timezone_hour" | "timezone_minute") if given.data_type() != TIMESTAMP => {
                let ahead = build::arithmetic(micros(&value), Subtract, micros(&given))?;
                let count = |seconds: i64| build::arithmetic(ahead, Divide, build::literal(seconds * 1_000_000));
                Ok(whole(match name {
                    "timezone" => count(1)?,
                    "timezone_hour" => count(3600)?,
                    _ => build::arithmetic(count(60)?, Remainder, build::literal(60))?,
                }))
            }
            // There is no year 0: the year before 1 is -1, and so is its century.
            name @ ("year" | "isoyear" | "decade" | "century" | "millennium") => {
                let (years, after, before) = match name {
                    "decade" => (10, 0, -9),
                    "century" => (100, 99, -100),
                    "millennium" => (1000, 999, -1000),
                    _ => (1, 0, -1),
                };
                let year = part(if name == "isoyear" { name } else { "year" })?;
                let is_after = build::compare(year.clone(), Operator::Gt, build::literal(0))?;
                let ahead = build::case([(is_after, build::literal(after))], build::literal(before));
                build::arithmetic(build::arithmetic(year, Add, ahead)?, Divide, build::literal(years)).map(whole)
            }
            "second" => shifted(part("microsecond")?, 6),
            "millisecond" => shifted(part("microsecond")?, 3),
            name @ ("month" | "day" | "hour" | "minute") => part(name).map(whole),
            name @ ("microsecond" | "quarter" | "week" | "dow" | "doy") => part(name).map(whole),
            "isodow" => {
                let sunday = build::test(part("dow")?, Operator::Eq, build::literal(0));
                Ok(whole(build::case([(sunday, build::literal(7))], part("dow")?)))
            }
            _ => Err(Error::unsupported(format!("extracting {field} from {}", value.data_type()))),
        }
    }

    /// A literal text, such as a unit's name. For a parameter whose value is not known yet, it is `stand_in`.
    pub(super) fn word(&mut self, word: &Scalar, stand_in: &str) -> Result<String> {
        let word = self.implicit(word.clone(), &SqlType::Text)?;
        let text = if let Some((Op::Parameter(_), _)) = word.as_call() { Some(stand_in) } else { word.as_text() };
        text.map(str::to_owned).ok_or_else(|| Error::unsupported("a unit or a template that is not a literal"))
    }

    fn template(&mut self, template: &Scalar) -> Result<Scalar> {
        let text = self.word(template, "")?;
        check_template(&text).map(|()| build::literal(text.as_str()))
    }
}

/// `instant`, moved back as far as its `local` time is after `start`. An infinite one stays.
fn moved_back(instant: Scalar, local: Scalar, start: Scalar) -> Result<Scalar> {
    let moved = build::arithmetic(instant.clone(), Subtract, build::arithmetic(local, Subtract, start)?)?;
    Ok(build::case([(build::is_finite(instant.clone()), moved)], instant))
}

/// `count` over ten to the power of `places`.
fn shifted(count: Scalar, places: i8) -> Result<Scalar> {
    let unit = ScalarValue::Decimal128(Some(1), places.max(1) as u8, places);
    build::arithmetic(count, Multiply, build::literal(unit))
}

/// Each field comes from one of the interval's three parts, and has that part's sign.
fn extract_from_interval(field: &str, interval: &Scalar) -> Result<Scalar> {
    use IntervalPart::{Days, Micros, Months};
    let part = |part| build::kernel(Kernel::Part(part), vec![interval.clone()], SqlType::Int64);
    let by = |value: Scalar, op, amount: i64| build::arithmetic(value, op, build::literal(amount));
    if field == "epoch" {
        // A year of an interval lasts 365.25 days here, which is 5.25 more than twelve times 30.
        let years = build::cast(by(part(Months), Divide, 12)?, &SqlType::Decimal(10, 0));
        let extra_nanos = by(years, Multiply, 21 * MICROS_PER_DAY / 4 * 1000)?;
        let nanos = build::arithmetic(build::sortable(interval.clone()), Add, extra_nanos)?;
        return Ok(build::cast(shifted(nanos, 9)?, &SqlType::Decimal(25, 6)));
    }
    let unit = Unit::named(field).filter(|unit| *unit != Unit(Days, 7));
    let Unit(of, size) = unit.ok_or_else(|| Error::unsupported(format!("extracting {field} from INTERVAL")))?;
    let count = match (of, size) {
        (Months, 1) => by(part(Months), Remainder, 12)?,
        (Micros, 60_000_000) => by(by(part(Micros), Divide, size)?, Remainder, 60)?,
        (Micros, ..=1_000_000) => {
            let in_minute = build::cast(by(part(Micros), Remainder, 60_000_000)?, &SqlType::Int32);
            return shifted(in_minute, size.ilog10() as i8);
        }
        _ => by(part(of), Divide, size)?,
    };
    Ok(build::cast(count, &SqlType::Decimal(10, 0)))
}
