//! The conversions and sums whose results depend on the time zone.
//!
//! Each names its zone in the plan, so nothing after binding knows of a session. In UTC each is the plain operation.

use arrow::array::StringArray;
use datafusion::common::ScalarValue;
use repr::{SqlType, TimeZone};

use super::Binder;
use crate::functions::Internal;
use crate::kernel::{Arithmetic, Kernel, Zoned, array};
use crate::scalar::{Evaluator, Scalar, build};
use crate::types::{INTERVAL, TIMESTAMP, timestamptz};
use crate::version_gate::Rule;
use crate::{Result, Zone};

/// The zones that a query is bound in. They differ within a plain view, as in PostgreSQL: its literals were read when
/// it was created, and the rest is computed for whoever reads it.
#[derive(Clone, Default)]
pub struct Zones {
    pub of_literals: Zone,
    pub of_operations: Zone,
}

impl Binder<'_> {
    pub fn in_zone(self, zone: &Zone) -> Self {
        Self { zones: Zones { of_literals: zone.clone(), of_operations: zone.clone() }, ..self }
    }

    /// The zone of operations, for one whose result depends on it.
    pub(super) fn zone(&mut self) -> &Zone {
        self.asked_for_zone = true;
        &self.zones.of_operations
    }

    /// Whether `value` is an instant, and the zone is not UTC.
    pub(super) fn is_zoned(&self, value: &Scalar) -> bool {
        !self.zones.of_operations.is_utc() && matches!(value.data_type(), SqlType::Timestamp(TimeZone::With))
    }

    /// The zone that a call with these types must name: none in UTC, or if they have no instants.
    pub(super) fn zone_for(&mut self, mut types: impl Iterator<Item = SqlType>) -> Option<String> {
        let has_instants = types.any(|each| *each.item().unwrap_or(&each) == timestamptz());
        (has_instants && !self.zones.of_operations.is_utc()).then(|| self.zone().name().to_owned())
    }

    pub(super) fn zoned_call(&mut self, function: Internal, args: Vec<Scalar>, result: SqlType) -> Scalar {
        let zone = self.zone_for(args.iter().map(Scalar::data_type).chain([result.clone()]));
        build::in_zone_if_named(function, args, result, zone)
    }

    /// A quoted array. Its decimals keep the digits that they are written with.
    pub(super) fn spelled_array(&mut self, text: &str, item_type: &SqlType) -> Result<Scalar> {
        let item_type = if item_type.is_decimal() { &SqlType::Numeric } else { item_type };
        let texts = StringArray::from(vec![text]);
        let read = |zone| array::cast(&texts, &SqlType::Text, item_type, zone);
        let held = read(&self.zones.of_literals)?;
        self.asked_for_zone |= *item_type == timestamptz() && held != read(&Zone::default())?;
        if let Some(instants) = self.instants.as_mut().filter(|_| *item_type == timestamptz()) {
            instants.insert(text.to_owned(), held.value(0).to_owned());
        }
        Ok(Scalar::Literal(held.value(0).into(), item_type.clone().array()))
    }

    /// A quoted `TIMESTAMPTZ`.
    pub(super) fn instant_literal(&mut self, text: &str) -> Result<Scalar> {
        let in_utc = Evaluator::cast(&text.into(), &timestamptz())?;
        let mut instant = in_utc.clone();
        if !self.zones.of_literals.is_utc() {
            let args = vec![build::literal(self.zones.of_literals.name()), build::literal(text)];
            instant = Evaluator::constant(&build::kernel(Kernel::ZonedText, args, timestamptz()))?;
            self.asked_for_zone |= instant != in_utc;
        }
        if let Some(instants) = &mut self.instants {
            instants.insert(text.to_owned(), Evaluator::cast(&instant, &SqlType::Text)?.to_string());
        }
        Ok(build::literal(instant))
    }

    /// As [`build::cast`], in the zone.
    pub(super) fn convert(&mut self, value: Scalar, to: &SqlType) -> Scalar {
        use SqlType::{Date, Text, Timestamp};
        let to = &to.or_plain_text();
        if let Some(converted) = self.convert_for_catalog(&value, to) {
            return converted;
        }
        match (&value.data_type().or_plain_text(), to) {
            _ if self.zones.of_operations.is_utc() => build::cast(value, to),
            (from, _) if from != to && [from, to].contains(&&timestamptz().array()) => {
                let function = if to.item().is_some() { Internal::CastToArray } else { Internal::CastArrayToText };
                self.zoned_call(function, vec![value], to.clone())
            }
            (Timestamp(TimeZone::With), Timestamp(TimeZone::Without) | Date | SqlType::Time) => {
                build::cast(build::in_zone(Zoned::Local, self.zone(), value), to)
            }
            (Timestamp(TimeZone::Without) | Date, Timestamp(TimeZone::With)) => {
                build::in_zone(Zoned::Instant, self.zone(), build::cast(value, &TIMESTAMP))
            }
            (Timestamp(TimeZone::With), Text) | (Text, Timestamp(TimeZone::With)) => {
                build::kernel(Kernel::ZonedText, vec![build::literal(self.zone().name()), value], to.clone())
            }
            _ => build::cast(value, to),
        }
    }

    /// Makes an instant of a date or a `TIMESTAMP` that meets one.
    pub(super) fn as_instants(&mut self, operands: [Scalar; 2]) -> [Scalar; 2] {
        if !operands.iter().any(|operand| self.is_zoned(operand)) {
            return operands;
        }
        operands.map(|operand| match operand.data_type() {
            SqlType::Date | SqlType::Timestamp(..) => self.convert(operand, &timestamptz()),
            _ => operand,
        })
    }

    /// As [`build::arithmetic`], in the zone, where a day may not have 24 hours.
    pub(super) fn calculate(&mut self, left: Scalar, op: Arithmetic, right: Scalar) -> Result<Scalar> {
        let moves_left = self.is_zoned(&left) && right.data_type() == INTERVAL;
        match op {
            Arithmetic::Add if moves_left => self.add_interval(left, right),
            Arithmetic::Add if self.is_zoned(&right) && left.data_type() == INTERVAL => self.add_interval(right, left),
            Arithmetic::Subtract if moves_left => self.add_interval(left, build::negate(right)?),
            // A view solves for the time at which such a difference passes a bound, and never computes it.
            Arithmetic::Subtract
                if [&left, &right].iter().all(|it| matches!(it.data_type(), SqlType::Date | SqlType::Timestamp(_)))
                    && left.uses_now() != right.uses_now()
                    && self.gate.has(Rule::SpansFromNowAreFinite) =>
            {
                let finite = |time: Scalar| if time.uses_now() { time } else { build::finite(time) };
                let [left, right] = self.as_instants([left, right]).map(finite);
                build::arithmetic(left, op, right)
            }
            _ => {
                let [left, right] = self.as_instants([left, right]);
                build::arithmetic(left, op, right)
            }
        }
    }

    /// A literal is added a part at a time, so that only the parts that need the zone use it.
    fn add_interval(&mut self, mut instant: Scalar, interval: Scalar) -> Result<Scalar> {
        let has_equal_days = self.zones.of_operations.rules().is_fixed();
        let mut add = |instant, by| {
            let args = vec![build::literal(self.zone().name()), by, instant];
            build::kernel(Kernel::Zoned(Zoned::Add), args, timestamptz())
        };
        let Scalar::Literal(ScalarValue::IntervalMonthDayNano(Some(mut rest)), _) = interval else {
            return Ok(add(instant, interval));
        };
        let part = |months, days, nanos| build::literal(ScalarValue::new_interval_mdn(months, days, nanos));
        if rest.months != 0 {
            instant = add(instant, part(rest.months, 0, 0));
        }
        if rest.days != 0 && !has_equal_days {
            instant = add(instant, part(0, std::mem::take(&mut rest.days), 0));
        }
        if rest.days == 0 && rest.nanoseconds == 0 {
            return Ok(instant);
        }
        build::arithmetic(instant, Arithmetic::Add, part(0, rest.days, rest.nanoseconds))
    }
}
