//! Makes expressions out of operands whose types are decided, by PostgreSQL's rules.
//!
//! A call whose arguments are all literals is replaced by its value. If that fails the call stays, to fail for the
//! first row that reaches it: there may be none. It also stays if its value is a text much longer than they are.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::compile::SHORT_TEXT_BYTES;
use super::{Evaluator, Op, Scalar};
use crate::functions::{Internal, Invocation};
use crate::kernel::{Arithmetic, Kernel, Limit, PACKED, Period, Room, Zoned, value_bytes};
use crate::types::{self, Digits, INTERVAL, MAX_DIGITS, TIMESTAMP};
use crate::{Error, Result, SqlState, Zone, budget};

/// The type of an interval's length in nanoseconds.
pub const SPAN: SqlType = SqlType::Decimal(MAX_DIGITS, 0);

pub fn call(op: Op, args: Vec<Scalar>, data_type: SqlType) -> Scalar {
    let args = Vec::from_iter(args.iter().map(Scalar::unmarked).cloned());
    let is_open =
        matches!(op, Op::Now | Op::Random(_) | Op::Effect(..) | Op::Parameter(_) | Op::Quoted(_) | Op::Numeral(_));
    // A plan can't tell apart all lists as literals.
    let is_list = matches!(&op, Op::Builtin(call) if call.function.returns_rows());
    let has_effects = matches!(&op, Op::Function(udf) if udf.signature().volatility == datafusion::logical_expr::Volatility::Volatile);
    let constant = !is_open && !has_effects && !is_list && args.iter().all(|arg| arg.as_literal().is_some());
    let given_bytes: usize = args.iter().filter_map(Scalar::as_literal).map(value_bytes).sum();
    let call = Scalar::call(op, args, data_type);
    if !constant {
        return call;
    }
    if given_bytes > SHORT_TEXT_BYTES {
        budget::after_slow_step();
    }
    match Evaluator::constant_within(&call, Room::fixed(given_bytes + SHORT_TEXT_BYTES)) {
        Ok(value) => Scalar::Literal(value, call.data_type()),
        Err(_) => call,
    }
}

pub fn kernel(kernel: Kernel, args: Vec<Scalar>, data_type: SqlType) -> Scalar {
    call(Op::Kernel(kernel), args, data_type)
}

/// A call of a function whose results depend on no time zone.
pub fn internal(function: Internal, args: Vec<Scalar>, data_type: SqlType) -> Scalar {
    in_zone_if_named(function, args, data_type, None)
}

pub fn in_zone_if_named(function: Internal, args: Vec<Scalar>, data_type: SqlType, zone: Option<String>) -> Scalar {
    let types = args.iter().map(|arg| arg.data_type().or_plain_text()).collect();
    call(Op::Builtin(Invocation { function: function.function(), types, zone, column: 0 }.into()), args, data_type)
}

/// A literal of the plainest type that holds `value`.
pub fn literal(value: impl Into<ScalarValue>) -> Scalar {
    let value = value.into();
    let data_type = SqlType::of(&value.data_type());
    Scalar::Literal(value, data_type)
}

pub fn boolean(value: bool) -> Scalar {
    literal(value)
}

pub fn null(data_type: &SqlType) -> Scalar {
    Scalar::Literal(ScalarValue::try_from(data_type.arrow()).unwrap_or(ScalarValue::Null), data_type.clone())
}

/// The zero of a type of numbers, or of intervals.
pub fn zero(data_type: &SqlType) -> Result<Scalar> {
    let zero = if *data_type == SqlType::Numeric { "0".into() } else { ScalarValue::new_zero(&data_type.arrow())? };
    Ok(Scalar::Literal(zero, data_type.clone()))
}

/// `value` as a literal of type `to`, or the error of that cast.
pub fn converted(value: &ScalarValue, to: &SqlType) -> Result<Scalar> {
    Ok(Scalar::Literal(Evaluator::cast(value, to)?, to.clone()))
}

/// A text stays as it is for any type of text, since only the binder tells those apart.
pub fn cast(value: Scalar, to: &SqlType) -> Scalar {
    let to = to.or_plain_text();
    match value.data_type().or_plain_text() {
        from if from == to => value,
        SqlType::Array(_) if to.item().is_some() => internal(Internal::CastToArray, vec![value], to),
        SqlType::Inet if to == SqlType::Text => internal(Internal::CastNetworkToText, vec![value], to),
        SqlType::Inet if to == SqlType::Cidr => internal(Internal::CastToCidr, vec![value], to),
        SqlType::Jsonb if to == SqlType::Boolean => internal(Internal::CastJson, vec![value], to),
        SqlType::Jsonb if to.is_numeric() => cast(internal(Internal::CastJson, vec![value], SqlType::Numeric), &to),
        // The kernel reads it as text, which can't have a fraction if it is to be an integer.
        SqlType::Numeric if to.is_integer() => cast(cast(value, &SqlType::Decimal(MAX_DIGITS, 0)), &to),
        SqlType::Timestamp(_) if to == SqlType::Time => {
            kernel(Kernel::Cast, vec![only_if(is_finite(value.clone()), value)], to)
        }
        _ => kernel(Kernel::Cast, vec![value], to),
    }
}

pub fn not(value: Scalar) -> Scalar {
    match value.as_call() {
        Some((Op::Not, [negated])) => negated.clone(),
        _ => call(Op::Not, vec![value], SqlType::Boolean),
    }
}

pub fn is_null(value: Scalar) -> Scalar {
    call(Op::IsNull, vec![value], SqlType::Boolean)
}

/// Of a date or a timestamp.
pub fn is_finite(time: Scalar) -> Scalar {
    not(kernel(Kernel::IsInfinite, vec![time], SqlType::Boolean))
}

/// A date or a timestamp, or an error if it is infinite. The clock never is, and is left as a view can solve for it.
pub fn finite(time: Scalar) -> Scalar {
    if time.uses_now() && time.columns().is_empty() { time } else { within(Limit::Finite, time) }
}

/// A condition that fails with `error` for any row that reaches it.
pub fn refusal(error: &Error) -> Scalar {
    kernel(Kernel::Refusal, vec![literal(error.sqlstate.as_str()), literal(error.message.as_str())], SqlType::Boolean)
}

/// A float as a `BIGINT` that sorts as it does, with NaN last.
pub fn ordinal(float: Scalar) -> Scalar {
    kernel(Kernel::Ordinal, vec![cast(float, &SqlType::Float64)], SqlType::Int64)
}

/// The float of type `to` that has this [`ordinal`].
pub fn of_ordinal(ordinal: Scalar, to: &SqlType) -> Scalar {
    cast(kernel(Kernel::Ordinal, vec![ordinal], SqlType::Float64), to)
}

pub fn and(operands: impl IntoIterator<Item = Scalar>) -> Scalar {
    connect(Op::And, operands.into_iter().flat_map(|operand| operand.conjuncts()).collect(), false)
}

/// What all alternatives require is taken out of them, where it can serve as a join's key.
pub fn or(alternatives: impl IntoIterator<Item = Scalar>) -> Scalar {
    let alternatives: Vec<_> = alternatives.into_iter().map(|alternative| alternative.conjuncts()).collect();
    let mut shared = alternatives.first().cloned().unwrap_or_default();
    shared.retain(|conjunct| !conjunct.can_fail() && alternatives.iter().all(|other| other.contains(conjunct)));
    let rest = alternatives.into_iter().map(|all| and(all.into_iter().filter(|conjunct| !shared.contains(conjunct))));
    let rest = connect(Op::Or, rest.collect(), true);
    and(shared.into_iter().chain([rest]))
}

/// Operands that can't fail go first, since they may spare the others a row that they would fail on.
fn connect(op: Op, mut operands: Vec<Scalar>, decisive: bool) -> Scalar {
    operands.retain(|operand| *operand != boolean(!decisive));
    operands.sort_by_cached_key(Scalar::can_fail);
    match &operands[..] {
        [] => boolean(!decisive),
        [only] => only.clone(),
        _ if operands.contains(&boolean(decisive)) => boolean(decisive),
        _ => call(op, operands, SqlType::Boolean),
    }
}

/// The results must all have one type.
pub fn case(arms: impl IntoIterator<Item = (Scalar, Scalar)>, otherwise: Scalar) -> Scalar {
    let data_type = otherwise.data_type();
    let args = arms.into_iter().flat_map(|(when, then)| [when, then]).chain([otherwise]).collect();
    call(Op::Case, args, data_type)
}

/// `value` where `condition` is true, and NULL elsewhere.
pub fn only_if(condition: Scalar, value: Scalar) -> Scalar {
    let otherwise = null(&value.data_type());
    case([(condition, value)], otherwise)
}

/// The value of two columns of one type, if they are equal.
pub fn if_equal(first: &super::Column, second: &super::Column) -> Scalar {
    only_if(test(first.scalar(), Operator::Eq, second.scalar()), first.scalar())
}

/// The values must all have one type.
pub fn coalesce(first: Scalar, second: Scalar) -> Scalar {
    let data_type = first.data_type();
    call(Op::Coalesce, vec![first, second], data_type)
}

/// Both operands must have one type.
pub fn test(left: Scalar, operator: Operator, right: Scalar) -> Scalar {
    call(Op::Infix(operator), vec![left, right], SqlType::Boolean)
}

/// Whether Arrow orders its values otherwise than PostgreSQL does.
pub fn needs_sort_key(data_type: &SqlType) -> bool {
    *data_type == INTERVAL || data_type.is_held_as_printed()
}

/// Something that Arrow orders, and takes for equal, as PostgreSQL does `value`.
pub fn sortable(value: Scalar) -> Scalar {
    match value.data_type() {
        INTERVAL => cast(value, &SPAN),
        SqlType::Numeric => kernel(Kernel::SortKey, vec![value], SqlType::Bytea),
        own if needs_sort_key(&own) => internal(Internal::SortKey, vec![value], SqlType::Bytea),
        _ => value,
    }
}

/// As [`sortable`], where only equality matters.
pub fn equatable(value: Scalar) -> Scalar {
    if value.data_type().has_spellings() { sortable(value) } else { value }
}

/// A value that [`needs_sort_key`] as something that sorts as it does and loses nothing. Packed intervals can also be summed.
pub fn packed(value: Scalar) -> Scalar {
    match value.data_type() {
        INTERVAL => kernel(Kernel::Pack, vec![value], PACKED),
        SqlType::Numeric => kernel(Kernel::PackNumeric, vec![value], SqlType::Bytea),
        _ => internal(Internal::Pack, vec![value], SqlType::Bytea),
    }
}

/// The value of type `to` that was [`packed`].
pub fn unpacked(packed: Scalar, to: &SqlType) -> Scalar {
    match to {
        SqlType::Interval => kernel(Kernel::Pack, vec![packed], INTERVAL),
        SqlType::Numeric => kernel(Kernel::PackNumeric, vec![packed], SqlType::Numeric),
        _ => internal(Internal::Unpack, vec![packed], to.clone()),
    }
}

/// Something short that is equal only where `text` is spelled the same.
pub fn digest(text: Scalar) -> Scalar {
    kernel(Kernel::Digest, vec![text], SqlType::Bytea)
}

/// `value`, or an error if it is outside `limit`.
pub fn within(limit: Limit, value: Scalar) -> Scalar {
    let data_type = value.data_type();
    kernel(Kernel::Within(limit), vec![value], data_type)
}

/// The literal as a value of type `to`, if it is exactly one.
pub fn narrowed(literal: &Scalar, to: &SqlType) -> Option<Scalar> {
    literal.as_literal()?;
    let from = Some(literal.data_type()).filter(|from| !from.is_floating())?;
    if from == *to {
        return Some(literal.clone());
    }
    types::common(&from, to)?;
    let narrow = cast(literal.clone(), to);
    let compared = if *to == SqlType::Float32 { SqlType::Float64 } else { from };
    (sortable(cast(narrow.clone(), &compared)) == sortable(cast(literal.clone(), &compared))).then_some(narrow)
}

/// A literal takes the other side's type where it can, so that a column is compared, or looked up, as it is stored.
pub fn compare(left: Scalar, operator: Operator, right: Scalar) -> Result<Scalar> {
    let right = narrowed(&right, &left.data_type()).unwrap_or(right);
    let left = narrowed(&left, &right.data_type()).unwrap_or(left);
    let common = types::comparable(&left.data_type(), &right.data_type())
        .filter(types::has_equality)
        .ok_or_else(|| no_operator(&left, &operator.to_string(), &right))?;
    let only_equates = matches!(operator, Operator::Eq | Operator::NotEq | Operator::IsNotDistinctFrom);
    let compared = if only_equates { equatable } else { sortable };
    Ok(test(compared(cast(left, &common)), operator, compared(cast(right, &common))))
}

pub fn arithmetic(left: Scalar, op: Arithmetic, right: Scalar) -> Result<Scalar> {
    use Arithmetic::{Add, Divide, Multiply, Subtract};
    use SqlType::{Date, Decimal, Float64, Int16, Int32, Int64, Interval, Time, Timestamp};
    let apply = |left, right, result: &SqlType| kernel(Kernel::Arithmetic(op), vec![left, right], result.clone());
    let (left_type, right_type) = (left.data_type(), right.data_type());
    Ok(match (&left_type, op, &right_type, types::of_operands(&left_type, &right_type)) {
        (.., Some(Decimal(..))) => {
            let (left_digits, right_digits) = (digits(&left)?, digits(&right)?);
            let result = op.digits(left_digits, right_digits).data_type();
            apply(cast(left, &left_digits.data_type()), cast(right, &right_digits.data_type()), &result)
        }
        // A double has over twice the digits of a `REAL`, so the two roundings give what one would.
        (.., Some(SqlType::Float32)) => cast(apply(cast(left, &Float64), cast(right, &Float64), &Float64), &left_type),
        (.., Some(number)) if number.is_numeric() => apply(cast(left, &number), cast(right, &number), &number),
        (Time, Subtract, Time, _) => apply(cast(left, &INTERVAL), cast(right, &INTERVAL), &INTERVAL),
        (Time, Add | Subtract, Interval, _) => cast(apply(cast(left, &INTERVAL), right, &INTERVAL), &Time),
        (Date | Timestamp(_), Add | Subtract, Time, _) => arithmetic(left, op, cast(right, &INTERVAL))?,
        (Time, Add, Date | Timestamp(_), _) | (Interval, Add, Time, _) => arithmetic(right, op, left)?,
        (Date, Subtract, Date, _) => apply(left, right, &Int32),
        (Date, Add | Subtract, Int16 | Int32 | Int64, _) => apply(left, cast(right, &Int32), &Date),
        (_, Subtract, _, Some(stamp @ Timestamp(..))) => apply(cast(left, &stamp), cast(right, &stamp), &INTERVAL),
        (Date, Add | Subtract, Interval, _) => apply(cast(left, &TIMESTAMP), right, &TIMESTAMP),
        (Timestamp(..) | Interval, Add | Subtract, Interval, _) => apply(left, right, &left_type),
        (Interval, Multiply | Divide, number, _) if number.is_numeric() => {
            apply(left, cast(right, &Float64), &INTERVAL)
        }
        (Int16 | Int32 | Int64, Add, Date, _) | (Interval, Add, Date | Timestamp(..), _) => {
            arithmetic(right, op, left)?
        }
        (number, Multiply, Interval, _) if number.is_numeric() => arithmetic(right, op, left)?,
        _ => return Err(no_operator(&left, op.symbol(), &right)),
    })
}

pub fn negate(value: Scalar) -> Result<Scalar> {
    let data_type = value.data_type();
    if !data_type.is_numeric() && data_type != INTERVAL {
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, format!("{data_type} has no sign")));
    }
    if data_type == SqlType::Float32 {
        return arithmetic(zero(&data_type)?, Arithmetic::Subtract, value);
    }
    Ok(kernel(Kernel::Arithmetic(Arithmetic::Subtract), vec![zero(&data_type)?, value], data_type))
}

/// The digits of an exact number. A whole literal has only those that it is written with.
pub fn digits(number: &Scalar) -> Result<Digits> {
    if let Some(ScalarValue::Int32(Some(value))) = number.as_literal() {
        return Ok(Digits { whole: value.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1, scale: 0 });
    }
    let data_type = number.data_type();
    Digits::of(&data_type)
        .ok_or_else(|| Error::new(SqlState::UNDEFINED_FUNCTION, format!("expected a number, but got {data_type}")))
}

pub fn no_operator(left: &Scalar, symbol: &str, right: &Scalar) -> Error {
    let (left, right) = (left.data_type(), right.data_type());
    Error::new(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {left} {symbol} {right}"))
        .with_hint("Add a cast.")
}

pub fn truncated(stamp: Scalar, period: Period) -> Scalar {
    let data_type = stamp.data_type();
    kernel(Kernel::Truncate(period), vec![stamp], data_type)
}

/// A timestamp to or from the local time of `zone`.
pub fn in_zone(direction: Zoned, zone: &Zone, stamp: Scalar) -> Scalar {
    let args = vec![literal(zone.name()), literal(ScalarValue::new_interval_mdn(0, 0, 0)), stamp];
    kernel(Kernel::Zoned(direction), args, if direction == Zoned::Local { TIMESTAMP } else { types::timestamptz() })
}

/// `current_tick()`, given `now()`.
pub fn tick_of(now: Scalar) -> Scalar {
    let micros = cast(now, &SqlType::Int64);
    kernel(Kernel::Arithmetic(Arithmetic::Divide), vec![micros, literal(1000_i64)], SqlType::Int64)
}

/// `now()` at a known time.
pub fn instant(time: repr::Time) -> Scalar {
    literal(ScalarValue::TimestampMicrosecond(Some((time.0 as i64).saturating_mul(1000)), Some("UTC".into())))
}
