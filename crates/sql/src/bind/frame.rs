//! The frames of windows.
//!
//! DataFusion finds the ends of a `RANGE` frame by adding its offsets to the window's key, in the key's type. Both are
//! therefore given a type in which that sum is exact and can't overflow.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Operator, WindowFrame, WindowFrameBound, WindowFrameUnits};
use repr::SqlType;

use super::{Binder, refuse};
use crate::kernel::{Arithmetic, Kernel, MICROS_PER_DAY};
use crate::logical_plan::Direction;
use crate::scalar::{Evaluator, Scalar, build};
use crate::types::{self, Digits, INTERVAL, MAX_DIGITS};
use crate::{Error, Result, SqlState, ast};

/// More rows than any partition has, and few enough to add to a row's position.
const MAX_OFFSET_ROWS: u64 = 1 << 62;

impl Binder<'_> {
    /// The frame of a window with this `order`, whose keys are replaced by what the frame is measured in.
    pub(super) fn frame(
        &mut self,
        frame: Option<&ast::WindowFrame>,
        order: &mut [(Scalar, Direction)],
    ) -> Result<WindowFrame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        let ast::WindowFrame { units, start_bound, end_bound } = frame.cloned().unwrap_or_default();
        let units = match units {
            ast::WindowFrameUnits::Rows => WindowFrameUnits::Rows,
            ast::WindowFrameUnits::Range => WindowFrameUnits::Range,
            ast::WindowFrameUnits::Groups => WindowFrameUnits::Groups,
        };
        let bounds = [start_bound, end_bound.unwrap_or(CurrentRow)];
        if let [Following(None), _] | [_, Preceding(None)] | [CurrentRow, Preceding(_)] = bounds {
            return Err(invalid("the frame ends before it starts"));
        }
        if let [Following(_), CurrentRow | Preceding(_)] = bounds {
            return Err(invalid("a frame that starts at a following row can't end at or before the current one"));
        }
        let mut offsets = Vec::new();
        for bound in &bounds {
            if let Preceding(Some(offset)) | Following(Some(offset)) = bound {
                offsets.push(self.cell(as_written(offset))?);
            }
        }
        let offsets = match (units, &mut *order) {
            (WindowFrameUnits::Groups, []) => return Err(invalid("GROUPS mode requires an ORDER BY clause")),
            (WindowFrameUnits::Range, []) if offsets.is_empty() => return Ok(WindowFrame::new(None)),
            _ if offsets.is_empty() => Vec::new(),
            (WindowFrameUnits::Range, [(key, direction)]) => {
                // An infinite time is any distance from itself, and the number that stands for it is not.
                let leaves_out_peers = matches!(bounds, [Following(_), _] | [_, Preceding(_)]);
                if leaves_out_peers && matches!(key.data_type(), SqlType::Date | SqlType::Timestamp(_)) {
                    *key = build::finite(key.clone());
                }
                let with_offsets =
                    bounds.iter().filter(|bound| matches!(bound, Preceding(Some(_)) | Following(Some(_))));
                let are_subtracted = with_offsets.map(|bound| matches!(bound, Preceding(_)) != direction.descending);
                self.distances(key, offsets, &Vec::from_iter(are_subtracted))?
            }
            (WindowFrameUnits::Range, _) => return Err(invalid("RANGE with an offset needs one ORDER BY column")),
            _ => offsets.into_iter().map(|offset| self.rows_away(offset)).collect::<Result<_>>()?,
        };
        order.iter_mut().for_each(|(key, _)| *key = build::sortable(key.clone()));
        let is_empty = match (&bounds, &offsets[..]) {
            ([Preceding(_), Preceding(_)], [start, end]) => is_shorter(start, end)?,
            ([Following(_), Following(_)], [start, end]) => is_shorter(end, start)?,
            _ => false,
        };
        if is_empty {
            // Such a RANGE is not empty for a key that is NULL, NaN or infinite.
            refuse(&[(units == WindowFrameUnits::Range, "a RANGE that ends before it starts")])?;
            // DataFusion refuses a frame that ends before it starts, but not one that lies past every row.
            let far = WindowFrameBound::Following(MAX_OFFSET_ROWS.into());
            return Ok(WindowFrame::new_bounds(WindowFrameUnits::Rows, far.clone(), far));
        }
        if let [Preceding(None), Following(None)] = bounds {
            return Ok(WindowFrame::new(None));
        }
        let mut offsets = offsets.into_iter();
        let mut value = |offset: Option<_>| offset.and_then(|_| offsets.next()).unwrap_or(ScalarValue::UInt64(None));
        let [start, end] = bounds.map(|bound| match bound {
            CurrentRow => WindowFrameBound::CurrentRow,
            Preceding(offset) => WindowFrameBound::Preceding(value(offset)),
            Following(offset) => WindowFrameBound::Following(value(offset)),
        });
        Ok(WindowFrame::new_bounds(units, start, end))
    }

    /// The offset of a `ROWS` or `GROUPS` frame.
    fn rows_away(&mut self, offset: Scalar) -> Result<ScalarValue> {
        let offset = self.decide(offset, &SqlType::Int64)?;
        if !offset.data_type().is_numeric() {
            return Err(types::mismatch("frame", &offset.data_type(), &SqlType::Int64));
        }
        let ScalarValue::Int64(Some(rows)) = self.offset(build::cast(offset, &SqlType::Int64))? else {
            return Err(Error::internal("an offset is no BIGINT"));
        };
        Ok(rows.unsigned_abs().min(MAX_OFFSET_ROWS).into())
    }

    /// The value of an offset. One that is known only when the statement runs is zero until then.
    fn offset(&mut self, offset: Scalar) -> Result<ScalarValue> {
        refuse(&[(offset.is_volatile(), "a frame's offset that is not constant")])?;
        let zero = build::zero(&offset.data_type())?;
        let Some(value) = self.constant(&offset, "a frame's offset")? else { return Evaluator::constant(&zero) };
        if value.is_null() {
            return Err(Error::new(SqlState::new(b"22004"), "a frame's offset must not be null"));
        }
        let is_negative = build::compare(Scalar::Literal(value.clone(), offset.data_type()), Operator::Lt, zero)?;
        if is_negative == build::boolean(true) {
            return Err(Error::new(SqlState::new(b"22013"), "a frame's offset must not be negative"));
        }
        Ok(value)
    }

    /// The offsets of a `RANGE` frame, and its `key`, in one unit.
    fn distances(
        &mut self,
        key: &mut Scalar,
        offsets: Vec<Scalar>,
        are_subtracted: &[bool],
    ) -> Result<Vec<ScalarValue>> {
        if key.data_type() == SqlType::Float32 {
            *key = build::cast(key.clone(), &SqlType::Float64);
        }
        let key_type = key.data_type();
        let wanted = if key_type.is_temporal() { &INTERVAL } else { &key_type };
        let refusal = |offset: &SqlType| Error::unsupported(format!("a RANGE of {offset} over {key_type}"));
        let mut values = Vec::new();
        for offset in offsets {
            let offset = self.decide(offset, wanted)?;
            let given = offset.data_type();
            let common = types::common(&given, wanted).filter(|common| common.is_numeric() || *common == INTERVAL);
            let common = common.ok_or_else(|| refusal(&given))?;
            let offset = match common {
                SqlType::Float64 if key_type != common => return Err(refusal(&given)),
                SqlType::Float64 => build::cast(offset, &common),
                SqlType::Numeric => with_fixed_scale(offset),
                _ => offset,
            };
            values.push(self.offset(offset)?);
        }
        let has_days =
            |value: &ScalarValue| matches!(value, ScalarValue::IntervalMonthDayNano(Some(by)) if by.days != 0);
        let has_months =
            |value: &ScalarValue| matches!(value, ScalarValue::IntervalMonthDayNano(Some(by)) if by.months != 0);
        let has_equal_days = self.zones.of_operations.rules().is_fixed();
        if self.is_zoned(key) && values.iter().any(|value| has_months(value) || has_days(value) && !has_equal_days) {
            *key = self.in_clock_time(key.clone(), &values, are_subtracted)?;
        }
        match key_type {
            SqlType::Float64 => {
                let is_finite = |value: &ScalarValue| matches!(value, ScalarValue::Float64(Some(x)) if x.is_finite());
                refuse(&[(!values.iter().all(is_finite), "a RANGE that is not finite")])?;
                return Ok(values);
            }
            SqlType::Date | SqlType::Timestamp(..) if values.iter().any(has_months) => {
                for value in &values {
                    let goes_back = is_shorter(value, &ScalarValue::new_interval_mdn(0, 0, 0))?;
                    refuse(&[(goes_back, "a RANGE that goes back")])?;
                }
                *key = within_reach(build::cast(build::finite(key.clone()), &types::TIMESTAMP), &values)?;
                return Ok(values);
            }
            SqlType::Date | SqlType::Timestamp(..) => {
                let micros = build::cast(build::cast(key.clone(), &types::TIMESTAMP), &SqlType::Int64);
                *key =
                    build::arithmetic(build::cast(micros, &build::SPAN), Arithmetic::Multiply, build::literal(1000))?;
            }
            // As in PostgreSQL, an offset's months and days do not count.
            SqlType::Time => {
                for value in &mut values {
                    if let ScalarValue::IntervalMonthDayNano(Some(offset)) = value {
                        *value =
                            self.offset(build::literal(ScalarValue::new_interval_mdn(0, 0, offset.nanoseconds)))?;
                    }
                }
                *key = build::sortable(build::cast(key.clone(), &INTERVAL));
            }
            SqlType::Numeric => *key = with_fixed_scale(key.clone()),
            _ => *key = build::sortable(key.clone()),
        }
        let offsets = Vec::from_iter(values.into_iter().map(|value| build::sortable(build::literal(value))));
        let digits = offsets
            .iter()
            .try_fold(build::digits(key)?, |most, each| Ok::<_, Error>(most.max(build::digits(each)?)))?;
        let wide = with_room_for_a_sum(digits);
        *key = build::cast(key.clone(), &wide);
        offsets.into_iter().map(|offset| Evaluator::constant(&build::cast(offset, &wide))).collect()
    }

    /// The local time of `instant`, in which every day has 24 hours. It fails for a row whose frame that would change.
    fn in_clock_time(
        &mut self,
        mut instant: Scalar,
        offsets: &[ScalarValue],
        are_subtracted: &[bool],
    ) -> Result<Scalar> {
        for (offset, &is_subtracted) in offsets.iter().zip(are_subtracted) {
            let offset = build::literal(offset.clone());
            let by = if is_subtracted { build::negate(offset)? } else { offset };
            let args = vec![build::literal(self.zone().name()), by, instant];
            instant = build::kernel(Kernel::FitsClockTime, args, types::timestamptz());
        }
        Ok(self.convert(instant, &types::TIMESTAMP))
    }
}

/// The parser takes any quoted offset for an interval, but its type is that which the frame needs.
fn as_written(offset: &ast::Expr) -> &ast::Expr {
    match offset {
        ast::Expr::Interval(interval) if interval.leading_field.is_none() => &interval.value,
        _ => offset,
    }
}

/// Months differ in length, so two intervals can be compared here only if the answer is the same in any month.
fn is_shorter(first: &ScalarValue, second: &ScalarValue) -> Result<bool> {
    let (ScalarValue::IntervalMonthDayNano(Some(first)), ScalarValue::IntervalMonthDayNano(Some(second))) =
        (first, second)
    else {
        return Ok(first < second);
    };
    let months = i128::from(first.months) - i128::from(second.months);
    let days = i128::from(first.days) - i128::from(second.days);
    let micros = (i128::from(first.nanoseconds) - i128::from(second.nanoseconds)) / 1000;
    let [in_february, in_january] =
        [28, 31].map(|month| (months * month + days) * i128::from(MICROS_PER_DAY) + micros < 0);
    // DataFusion compares the months first, and would refuse a frame that seems empty by them.
    let is_unclear = in_february != in_january || (!in_february && months < 0);
    refuse(&[(is_unclear, "a RANGE that weighs months against days")])?;
    Ok(in_february)
}

/// An exact number with 38 digits on each side of its point, or an error if it needs more.
fn with_fixed_scale(number: Scalar) -> Scalar {
    let fixed = SqlType::WideDecimal(2 * MAX_DIGITS, MAX_DIGITS as i8);
    build::kernel(Kernel::ExactDecimal, vec![build::cast(number, &SqlType::Text)], fixed)
}

fn with_room_for_a_sum(Digits { whole, scale }: Digits) -> SqlType {
    if whole + scale < MAX_DIGITS {
        SqlType::Decimal(MAX_DIGITS, scale as i8)
    } else {
        SqlType::WideDecimal(76, scale as i8)
    }
}

/// `stamp`, or an error if one of `offsets` would move it out of the calendar.
fn within_reach(stamp: Scalar, offsets: &[ScalarValue]) -> Result<Scalar> {
    let mut reached = Vec::new();
    for offset in offsets {
        for op in [Arithmetic::Add, Arithmetic::Subtract] {
            let moved = build::arithmetic(stamp.clone(), op, build::literal(offset.clone()))?;
            reached.push(build::not(build::is_null(moved)));
        }
    }
    Ok(build::only_if(build::and(reached), stamp))
}

fn invalid(message: &str) -> Error {
    Error::new(SqlState::new(b"42P20"), message)
}
