//! Solves a comparison with `now()` for the ticks at which it starts and stops holding, as expressions of the row.

use arrow::datatypes::IntervalMonthDayNano;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::{Numeric, SqlType};

use crate::Zone;
use crate::kernel::Arithmetic::{Add, Divide, Multiply, Subtract};
use crate::kernel::{Kernel, MICROS_PER_DAY, Period, Zoned};
use crate::scalar::{Op, Scalar, build};
use crate::types::{self, Digits};

const WHOLE_DAYS: SqlType = SqlType::Decimal(20, 0);

/// `test`, with each comparison of the time cut to a period, moved by months or put in a zone, said in plainer comparisons.
pub fn without_calendar(test: &Scalar) -> Scalar {
    test.rewrite(&|part| {
        let is_unknown = |(clock, operator, bound): (&Scalar, Operator, &Scalar)| {
            operator != Operator::IsNotDistinctFrom
                && clock.uses_now()
                && bound.as_literal().is_some_and(ScalarValue::is_null)
        };
        if part.comparisons().into_iter().any(is_unknown) {
            return Some(build::null(&SqlType::Boolean));
        }
        if let Some(plainer) = part.comparisons().into_iter().find_map(without_difference) {
            return Some(without_calendar(&plainer));
        }
        let (clock, operator, bound) = part.comparisons().into_iter().find(|(clock, _, bound)| {
            matches!(clock.data_type(), SqlType::Timestamp(..) | SqlType::Date)
                && uses_calendar(clock)
                && !bound.uses_now()
        })?;
        let (reached, passed) = if clock.data_type() == SqlType::Date {
            let next = build::arithmetic(bound.clone(), Add, build::literal(1)).ok()?;
            (reaches_date(clock, bound.clone())?, reaches_date(clock, next)?)
        } else {
            (reaches(clock, bound.clone())?, reaches(clock, moved(bound, 0, 0, 1)?)?)
        };
        Some(match operator {
            Operator::GtEq => reached,
            Operator::Gt => passed,
            Operator::Lt => build::not(reached),
            Operator::LtEq => build::not(passed),
            Operator::Eq => build::and([reached, build::not(passed)]),
            Operator::NotEq => build::or([build::not(reached), passed]),
            _ => return None,
        })
    })
}

/// A comparison of `due - now()` as one of `now() - due`, and one of `current_date - due` in a calendar as one of the date itself.
fn without_difference((difference, operator, bound): (&Scalar, Operator, &Scalar)) -> Option<Scalar> {
    let uncast = match difference.as_call()? {
        (Op::Kernel(Kernel::Cast), [inner]) if inner.data_type() == SqlType::Interval => inner,
        (Op::Kernel(Kernel::Cast), [days])
            if Digits::of(&difference.data_type()).is_some()
                && types::always_converts(&days.data_type(), &difference.data_type()) =>
        {
            days
        }
        _ => difference,
    };
    let (Op::Kernel(Kernel::Arithmetic(Subtract)), [left, right]) = uncast.as_call()? else { return None };
    let is_of_times = matches!(right.data_type(), SqlType::Date | SqlType::Timestamp(_));
    if !is_of_times || bound.uses_now() || left.uses_now() == right.uses_now() {
        return None;
    }
    // As such numbers, days can pass the range of dates, and the least integer has an opposite.
    let number = |days: &Scalar| build::cast(days.clone(), &WHOLE_DAYS);
    if right.uses_now() {
        let bound = if bound.data_type().is_integer() { number(bound) } else { bound.clone() };
        let since = build::cast(build::arithmetic(right.clone(), Subtract, left.clone()).ok()?, &bound.data_type());
        let negated = build::arithmetic(build::literal(0), Subtract, bound.clone()).ok()?;
        return Some(build::test(since, operator.swap()?, build::cast(negated, &bound.data_type())));
    }
    let is_whole = bound.data_type().is_integer() || bound.data_type() == WHOLE_DAYS;
    if left.data_type() != SqlType::Date || !uses_calendar(left) || !is_whole {
        return None;
    }
    let mut day = build::arithmetic(number(&build::cast(right.clone(), &SqlType::Int32)), Add, number(bound)).ok()?;
    let mut today = left;
    while let Some((&Op::Kernel(Kernel::Arithmetic(op @ (Add | Subtract))), [date, days])) = today.as_call()
        && !days.uses_now()
    {
        (today, day) = (date, build::arithmetic(day, if op == Add { Subtract } else { Add }, number(days)).ok()?);
    }
    Some(build::test(today.clone(), operator, within_the_clocks_years(day)?))
}

/// The date with this number, or the nearer of the years 1 and 9999. A clock that is between them compares alike with both.
fn within_the_clocks_years(day: Scalar) -> Option<Scalar> {
    const FIRST_AND_LAST: [(Operator, i32); 2] = [(Operator::Lt, -719_162), (Operator::Gt, 2_932_896)];
    let beyond =
        |(operator, end)| Some((build::compare(day.clone(), operator, build::literal(end)).ok()?, build::literal(end)));
    let [early, late] = FIRST_AND_LAST.map(beyond);
    Some(build::cast(build::case([early?, late?], build::cast(day, &SqlType::Int32)), &SqlType::Date))
}

/// An operand that compares the time itself is no clock. The comparison within it is dealt with instead.
fn uses_calendar(clock: &Scalar) -> bool {
    clock.any(&mut |part| part.uses_now() && is_calendar(part))
        && !clock.any(&mut |part| part.uses_now() && !part.comparisons().is_empty())
}

fn is_calendar(part: &Scalar) -> bool {
    matches!(part.as_call(), Some((Op::Kernel(Kernel::Truncate(_) | Kernel::Zoned(_)), _)))
        || shift(part).is_some_and(|(_, by)| by.months != 0)
        || shift_by_row(part).is_some()
}

/// The timestamp that `clock` adds an interval of the row's to, and that interval.
fn shift_by_row(clock: &Scalar) -> Option<(&Scalar, Scalar)> {
    let (&Op::Kernel(Kernel::Arithmetic(op)), [inner, by]) = clock.as_call()? else { return None };
    let is_of_row = by.data_type() == SqlType::Interval && by.as_literal().is_none() && !by.uses_now();
    let zero = build::literal(ScalarValue::new_interval_mdn(0, 0, 0));
    let by = || if op == Add { Some(by.clone()) } else { build::arithmetic(zero, op, by.clone()).ok() };
    Some((inner, (is_of_row && matches!(inner.data_type(), SqlType::Timestamp(_))).then(by)??))
}

/// The timestamp that `clock` adds a literal interval to, and that interval.
fn shift(clock: &Scalar) -> Option<(&Scalar, IntervalMonthDayNano)> {
    match clock.as_call()? {
        (
            Op::Kernel(Kernel::Arithmetic(op)),
            [inner, Scalar::Literal(ScalarValue::IntervalMonthDayNano(Some(by)), _)],
        ) => Some((inner, if *op == Add { *by } else { by.checked_neg()? })),
        _ => None,
    }
}

fn moved(stamp: &Scalar, months: i32, days: i32, micros: i64) -> Option<Scalar> {
    let by = ScalarValue::new_interval_mdn(months, days, micros.checked_mul(1000)?);
    build::arithmetic(stamp.clone(), Add, build::literal(by)).ok()
}

fn day_of(stamp: Scalar) -> Scalar {
    build::truncated(stamp, Period::Micros { length: MICROS_PER_DAY, origin: 0 })
}

/// The first midnight that is not before `stamp`.
fn rounded_up(stamp: Scalar) -> Option<Scalar> {
    if is_midnight(&stamp) { Some(stamp) } else { moved(&day_of(moved(&stamp, 0, 0, -1)?), 0, 1, 0) }
}

/// Whether a timestamp is sure to be the start of a day.
fn is_midnight(stamp: &Scalar) -> bool {
    match (stamp.as_call(), shift(stamp)) {
        (Some((Op::Kernel(Kernel::Cast), [inner])), _) => match inner.data_type() {
            SqlType::Timestamp(..) => is_midnight(inner),
            other => other == SqlType::Date,
        },
        (Some((&Op::Kernel(Kernel::Truncate(period)), _)), _) => match period {
            Period::Micros { length, origin } => length % MICROS_PER_DAY == 0 && origin % MICROS_PER_DAY == 0,
            Period::Months { .. } => true,
        },
        (_, Some((inner, by))) => by.nanoseconds == 0 && is_midnight(inner),
        _ => false,
    }
}

/// That the date `clock` is at least `bound`.
fn reaches_date(clock: &Scalar, bound: Scalar) -> Option<Scalar> {
    match clock.as_call()? {
        (Op::Kernel(Kernel::Cast), [stamp]) if matches!(stamp.data_type(), SqlType::Timestamp(_)) => {
            reaches(stamp, build::cast(bound, &stamp.data_type()))
        }
        (&Op::Kernel(Kernel::Arithmetic(op @ (Add | Subtract))), [date, days]) if !days.uses_now() => {
            reaches_date(date, build::arithmetic(bound, if op == Add { Subtract } else { Add }, days.clone()).ok()?)
        }
        _ => None,
    }
}

/// That the timestamp `clock` is at least `bound`.
fn reaches(clock: &Scalar, bound: Scalar) -> Option<Scalar> {
    match (clock.as_call()?, shift(clock)) {
        ((Op::Kernel(Kernel::Cast), [inner]), _) if matches!(inner.data_type(), SqlType::Timestamp(..)) => {
            reaches(inner, build::cast(bound, &inner.data_type()))
        }
        ((Op::Kernel(Kernel::Cast), [inner]), _) if inner.data_type() == SqlType::Date && uses_calendar(inner) => {
            reaches_date(inner, build::cast(rounded_up(bound)?, &SqlType::Date))
        }
        ((&Op::Kernel(Kernel::Truncate(period)), [inner]), _) => {
            let (before, length) = (build::truncated(moved(&bound, 0, 0, -1)?, period), period.length());
            reaches(inner, moved(&before, length.months, length.days, length.nanoseconds / 1000)?)
        }
        ((&Op::Kernel(Kernel::Zoned(function)), [zone, by, inner]), _) => {
            reaches_in_zone(function, [zone, by, inner], bound)
        }
        _ if let Some((inner, by)) = shift_by_row(clock) => {
            reaches_in_zone(Zoned::Add, [&build::literal("UTC"), &by, inner], bound)
        }
        (_, Some((inner, by))) => {
            let bound = moved(&bound, 0, by.days.checked_neg()?, -(by.nanoseconds / 1000))?;
            if by.months == 0 { reaches(inner, bound) } else { reaches_by_months(inner, by.months, bound) }
        }
        _ => Some(build::test(clock.clone(), Operator::GtEq, bound)),
    }
}

/// That `function` of a zone, an interval and a clock is at least `bound`: from its first crossing on, but for the
/// stretches in which it has fallen back.
fn reaches_in_zone(function: Zoned, [name, by, clock]: [&Scalar; 3], bound: Scalar) -> Option<Scalar> {
    let zone = Zone::parse(name.as_text()?).ok()?;
    if function == Zoned::Instant && is_midnight(clock) {
        // A later day always starts later.
        let day = day_of(build::in_zone(Zoned::Local, &zone, bound.clone()));
        let is_enough = build::test(build::in_zone(Zoned::Instant, &zone, day.clone()), Operator::GtEq, bound);
        return reaches(clock, day_of(build::case([(is_enough, day.clone())], moved(&day, 0, 1, 0)?)));
    }
    // No zone's clocks still go back from one day into the day before.
    let is_steady = function == Zoned::Local && is_midnight(&bound);
    let setbacks = match by.as_literal() {
        _ if is_steady => 0,
        Some(&ScalarValue::IntervalMonthDayNano(Some(interval))) => function.max_setbacks(zone.rules(), interval),
        None if !by.uses_now() => Zoned::max_setbacks_of_any_sum(zone.rules()),
        _ => return None,
    };
    let has_crossed = |index| {
        let args = vec![name.clone(), by.clone(), bound.clone()];
        reaches(clock, build::kernel(Kernel::Crossing(function, index), args, clock.data_type()))
    };
    let mut tests = vec![has_crossed(0)?];
    for setback in 1..=setbacks {
        let is_below = build::and([has_crossed(2 * setback - 1)?, build::not(has_crossed(2 * setback)?)]);
        tests.push(build::not(build::coalesce(is_below, build::boolean(false))));
    }
    Some(build::and(tests))
}

/// Adding months keeps the time of day, and up to four days land on the last of a month. So the sum can go back: on
/// each of those days it is below `bound` again until the bound's time of day. If either is a midnight, it never is.
fn reaches_by_months(clock: &Scalar, months: i32, bound: Scalar) -> Option<Scalar> {
    let bound = if is_midnight(clock) { rounded_up(bound)? } else { bound };
    let gaps = if is_midnight(&bound) { 0 } else { 3 };
    let (back, last) = (moved(&bound, months.checked_neg()?, 0, 0)?, day_of(bound));
    let lands = |stamp: &Scalar| Some(build::test(day_of(moved(stamp, months, 0, 0)?), Operator::Eq, last.clone()));
    let first = build::case([(lands(&back)?, back.clone())], moved(&day_of(back.clone()), 0, 1, 0)?);
    let mut tests = vec![reaches(clock, first)?];
    for days in 1..=gaps {
        let again = moved(&back, 0, days, 0)?;
        let again = build::only_if(lands(&again)?, again);
        let early = build::and([reaches(clock, day_of(again.clone()))?, build::not(reaches(clock, again)?)]);
        tests.push(build::not(build::coalesce(early, build::boolean(false))));
    }
    Some(build::and(tests))
}

/// The first tick at which `test` holds, and the first at which it no longer does.
pub fn bounds(test: &Scalar) -> Option<(Option<Scalar>, Option<Scalar>)> {
    let (test, negated) = if let Some((Op::Not, [test])) = test.as_call() { (test, true) } else { (test, false) };
    let (clock, operator, bound) = test.comparisons().into_iter().find(|(_, _, bound)| !bound.uses_now())?;
    let first = |strictly| first_tick(clock, amount(bound)?, strictly);
    Some(match if negated { operator.negate()? } else { operator } {
        Operator::GtEq => (Some(first(false)?), None),
        Operator::Gt => (Some(first(true)?), None),
        Operator::Lt => (None, Some(first(false)?)),
        Operator::LtEq => (None, Some(first(true)?)),
        Operator::Eq => (Some(first(false)?), Some(first(true)?)),
        _ => return None,
    })
}

/// A value as a decimal: a timestamp's or an interval's microseconds, or a date's days.
fn amount(value: &Scalar) -> Option<Scalar> {
    let number = match (value.data_type(), value.as_literal()) {
        (SqlType::Numeric, _) => return Some(value.clone()),
        (SqlType::Bytea, _) => return of_sort_key(value),
        (SqlType::Timestamp(..), _) => build::cast(value.clone(), &SqlType::Int64),
        (SqlType::Date, _) => build::cast(value.clone(), &SqlType::Int32),
        (_, Some(ScalarValue::IntervalMonthDayNano(Some(interval)))) if interval.months == 0 => build::literal(
            i64::from(interval.days).checked_mul(MICROS_PER_DAY)?.checked_add(interval.nanoseconds / 1000)?,
        ),
        _ => value.clone(),
    };
    let decimal = Digits::of(&number.data_type())?.data_type();
    Some(build::cast(number, &decimal))
}

/// The `NUMERIC` that `key` is the sort key of.
fn of_sort_key(key: &Scalar) -> Option<Scalar> {
    match (key.as_call(), key.as_literal()) {
        (Some((Op::Kernel(Kernel::SortKey), [number])), _) => Some(number.clone()),
        (_, Some(ScalarValue::Binary(None))) => Some(build::null(&SqlType::Numeric)),
        (_, Some(ScalarValue::Binary(Some(key)))) => {
            let number = Numeric::from_sort_key(key, Numeric::MAX_DIGITS)?.trimmed();
            Some(Scalar::Literal(number.to_string().into(), SqlType::Numeric))
        }
        _ => None,
    }
}

/// The first tick at which `clock` is at least `bound`, or `strictly` above it. Undoes one operation at a time.
fn first_tick(clock: &Scalar, bound: Scalar, strictly: bool) -> Option<Scalar> {
    use SqlType::{Date, Interval, Timestamp};
    let apply = |bound, op, by: Scalar| build::arithmetic(bound, op, amount(&by)?).ok();
    let whole = |bound| build::kernel(Kernel::FirstWhole { strictly }, vec![bound], SqlType::Int64);
    // A clock that counts whole units passes the bound when it reaches the first whole number that does.
    let counted =
        |inner, unit: Scalar| first_tick(inner, apply(amount(&whole(bound.clone()))?, Multiply, unit)?, false);
    let thousandth = build::literal(ScalarValue::Decimal128(Some(1), 3, 3));
    let is_positive =
        |factor: &Scalar| build::compare(factor.clone(), Operator::Gt, build::literal(0)) == Ok(build::boolean(true));
    match clock.as_call()? {
        (Op::Kernel(Kernel::SortKey), [inner]) => first_tick(inner, bound, strictly),
        (Op::Now, _) => Some(whole(apply(bound, Multiply, thousandth)?)),
        (Op::Kernel(Kernel::Cast), [inner]) => match (inner.data_type(), clock.data_type()) {
            (Timestamp(..), Date) => counted(inner, build::literal(MICROS_PER_DAY)),
            (Date, Timestamp(..)) => first_tick(inner, apply(bound, Divide, build::literal(MICROS_PER_DAY))?, strictly),
            (Interval, SqlType::Decimal(..)) => first_tick(inner, apply(bound, Multiply, thousandth)?, strictly),
            (Timestamp(..), SqlType::Int64) => first_tick(inner, bound, strictly),
            (from, to) if types::always_converts(&from, &to) && amount(clock).is_some() => {
                first_tick(inner, bound, strictly)
            }
            _ => None,
        },
        (&Op::Kernel(Kernel::Arithmetic(op)), [left, right]) => {
            let (inner, other) = if left.uses_now() { (left, right) } else { (right, left) };
            match op {
                _ if other.uses_now() => None,
                Add => first_tick(inner, apply(bound, Subtract, other.clone())?, strictly),
                Subtract if inner == left => first_tick(inner, apply(bound, Add, other.clone())?, strictly),
                Multiply if is_positive(other) && clock.data_type().is_numeric() => {
                    first_tick(inner, apply(bound, Divide, other.clone())?, strictly)
                }
                Divide if inner == left && is_positive(other) && is_never_negative(inner) => {
                    counted(inner, other.clone())
                }
                _ => None,
            }
        }
        _ => None,
    }
}

/// Whether it is the time in some whole unit. Division rounds such a number down, and others towards zero.
fn is_never_negative(clock: &Scalar) -> bool {
    let now = build::call(Op::Now, Vec::new(), types::timestamptz());
    *clock == build::cast(now.clone(), &SqlType::Int64) || *clock == build::tick_of(now)
}
