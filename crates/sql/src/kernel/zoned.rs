//! What depends on the zone of a session or a view. The zone's name is each kernel's first argument, so a plan means
//! the same on every node.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{IntervalMonthDayNano as Interval, IntervalMonthDayNanoType};
use chrono::Months;
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::calendar::{civil, micros, micros_of};
use super::datetime::MICROS_PER_HOUR;
use super::{MICROS_PER_DAY, infinite, out_of_range, text};
use crate::zone::Rules;
use crate::{Error, Result, Zone};

/// From 2027 to 2100: times that `now()` may have, with each calendar that a year can have.
pub const FUTURE: (i64, i64) = (1_798_761_600_000_000, 4_102_444_800_000_000);

/// A function of timestamps. It rises as its argument does, but for jumps where clocks change or a month ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Zoned {
    /// An instant as the zone's clocks show it.
    Local,
    /// The instant at which they show a time.
    Instant,
    /// An instant plus an interval, whose months and days are those of the zone's calendar.
    Add,
}

impl Zoned {
    pub(crate) fn of(self, rules: &Rules, by: Interval, stamp: i64) -> Option<i64> {
        match self {
            Self::Local => rules.shown_at(stamp),
            Self::Instant => rules.instant_of(stamp),
            Self::Add => {
                let mut instant = stamp;
                if by.months != 0 {
                    instant = rules.instant_of(add_months(rules.shown_at(instant)?, by.months)?)?;
                }
                if by.days != 0 {
                    instant = rules.instant_of(add_days(rules.shown_at(instant)?, by.days)?)?;
                }
                instant.checked_add(by.nanoseconds / 1000)
            }
        }
    }

    /// The arguments at which the function reaches `bound`, falls below it, reaches it again and so on, in order.
    fn crossings(self, rules: &Rules, by: Interval, bound: i64) -> Option<Vec<i64>> {
        let mut candidates = vec![bound.checked_sub(by.nanoseconds / 1000)?];
        let steps = [Interval::new(0, by.days, 0), Interval::new(by.months, 0, 0)];
        let count = if self == Self::Add { steps.len() } else { 1 };
        for step in steps.into_iter().take(count).filter(|step| self != Self::Add || *step != Interval::ZERO) {
            candidates = self.undone(rules, step, candidates)?;
        }
        let has_reached = |at| self.of(rules, by, at) >= Some(bound);
        candidates.retain(|&at| has_reached(at) != has_reached(at.saturating_sub(1)));
        Some(candidates).filter(|crossings| !crossings.is_empty())
    }

    /// In order, the arguments at which the function gives one of `candidates`, or jumps near one. `by` has only months, or only days.
    fn undone(self, rules: &Rules, by: Interval, mut candidates: Vec<i64>) -> Option<Vec<i64>> {
        if self != Self::Local {
            let shown = |instant: i64| {
                let (offsets, transitions) = near(rules, instant);
                transitions
                    .into_iter()
                    .chain([instant])
                    .flat_map(move |at| offsets.map(|ahead| at.saturating_add(ahead)))
            };
            candidates = candidates.into_iter().flat_map(shown).collect();
            candidates.dedup();
        }
        if self == Self::Add {
            let starts = candidates.iter().map(|&sum| starts_of(sum, by));
            candidates = starts.collect::<Option<Vec<_>>>()?.concat();
        }
        if self != Self::Instant {
            let instants = |shown: i64| {
                let (offsets, transitions) = near(rules, shown);
                transitions.into_iter().chain(offsets.map(|ahead| shown.saturating_sub(ahead)))
            };
            candidates = candidates.into_iter().flat_map(instants).collect();
        }
        candidates.sort_unstable();
        candidates.dedup();
        Some(candidates)
    }

    /// As [`Self::max_setbacks`], for a sum with any interval: three at a month's end, and two by the clocks in each of its steps.
    pub(crate) fn max_setbacks_of_any_sum(rules: &Rules) -> u8 {
        if rules.is_fixed() { 3 } else { 3 + 2 * 2 }
    }

    /// The most times that the function of `now()` falls back below a value that it has reached.
    pub(crate) fn max_setbacks(self, rules: &Rules, by: Interval) -> u8 {
        let transitions = rules.transitions(FUTURE.0, FUTURE.1);
        let lands_on_another = |&at: &i64| {
            let is_near = |sum: i64| transitions.iter().any(|other| other.abs_diff(sum) <= 2 * MICROS_PER_HOUR as u64);
            self.of(rules, by, at).is_some_and(is_near)
        };
        match self {
            Self::Local => u8::from(!transitions.is_empty()),
            Self::Instant => u8::from(!rules.is_fixed()),
            Self::Add => {
                let earliest = self.of(rules, by, FUTURE.0).map_or(FUTURE.0, |sum| sum.min(FUTURE.0));
                let by_clocks = u8::from(!rules.transitions(earliest, FUTURE.1).is_empty());
                // Up to four days land on the last of a month.
                by_clocks + if by.months != 0 { 3 } else { u8::from(transitions.iter().any(lands_on_another)) }
            }
        }
    }

    /// Of a zone, an interval and a timestamp: the function's value, or else its `crossing` of that number.
    pub(super) fn apply(self, crossing: Option<u8>, args: [&ArrayRef; 3], result: &SqlType) -> Result<ArrayRef> {
        let [zones, intervals, stamps] = args;
        let of_finite = |stamps: &ArrayRef| self.apply_to_finite(crossing, [zones, intervals, stamps], result);
        match crossing {
            None | Some(0) => infinite::kept_beside(stamps, intervals, of_finite),
            Some(_) => infinite::as_null(stamps, of_finite),
        }
    }

    fn apply_to_finite(self, crossing: Option<u8>, args: [&ArrayRef; 3], result: &SqlType) -> Result<ArrayRef> {
        let [zones, intervals, stamps] = args;
        let zone = first(zones)?;
        let value = |(by, stamp)| match crossing {
            None => self.of(zone.rules(), by, stamp).map(Some),
            Some(index) => self.crossings(zone.rules(), by, stamp).map(|all| all.get(usize::from(index)).copied()),
        };
        let pairs = intervals.as_primitive::<IntervalMonthDayNanoType>().iter().zip(micros(stamps));
        let values = pairs.map(|(by, stamp)| by.zip(stamp).map_or(Some(None), value));
        let values = values.collect::<Option<TimestampMicrosecondArray>>().ok_or_else(|| out_of_range(result))?;
        Ok(Arc::new(values.with_data_type(result.arrow())))
    }
}

/// Instants as text, or text as instants.
pub(super) fn convert_text(zones: &ArrayRef, values: &ArrayRef) -> Result<ArrayRef> {
    let zone = first(zones)?;
    match values.as_string_opt() {
        Some(texts) => text::parse_instants(texts, &zone),
        None => text::print_instants(values, &zone),
    }
}

/// `instants`, or an error unless a window's frames over their local times have the same rows as over themselves.
pub(super) fn check_fits_clock_time(zones: &ArrayRef, intervals: &ArrayRef, instants: &ArrayRef) -> Result<ArrayRef> {
    let zone = first(zones)?;
    infinite::kept_beside(instants, intervals, |instants: &ArrayRef| {
        let pairs = intervals.as_primitive::<IntervalMonthDayNanoType>().iter().zip(micros(instants));
        let mut pairs = pairs.filter_map(|(by, instant)| by.zip(instant));
        if pairs.all(|(by, instant)| fits_clock_time(zone.rules(), by, instant) == Some(true)) {
            return Ok(instants.clone());
        }
        Err(Error::unsupported("a RANGE of days or months over TIMESTAMPTZ, with an end where the clocks change,")
            .with_hint("Give it in hours, order by the column cast to TIMESTAMP, or SET TIME ZONE 'UTC'."))
    })
}

/// Whether the clocks show the time of `instant` only once, and `by` moves it as it moves them.
fn fits_clock_time(rules: &Rules, by: Interval, instant: i64) -> Option<bool> {
    let shown = rules.shown_at(instant)?;
    let (offsets, _) = near(rules, instant);
    let mut candidates = offsets.into_iter().map(|ahead| shown.saturating_sub(ahead));
    let is_repeated = candidates.any(|other| other != instant && rules.shown_at(other) == Some(shown));
    let months_on = if by.months == 0 { shown } else { add_months(shown, by.months)? };
    let moved = add_days(months_on, by.days)?.checked_add(by.nanoseconds / 1000)?;
    Some(!is_repeated && rules.shown_at(Zoned::Add.of(rules, by, instant)?)? == moved)
}

/// Every row has the same zone.
fn first(zones: &ArrayRef) -> Result<Zone> {
    zones.as_string::<i32>().iter().flatten().next().map_or_else(|| Ok(Zone::default()), Zone::parse)
}

/// The offsets before and after the days around `time`, and the changes of clocks in them.
fn near(rules: &Rules, time: i64) -> ([i64; 2], Vec<i64>) {
    let [start, end] = [-2, 2].map(|days| time.saturating_add(days * MICROS_PER_DAY));
    let offsets = [start, end].map(|at| rules.ahead_micros(at));
    (offsets, if offsets[0] == offsets[1] { Vec::new() } else { rules.transitions(start, end) })
}

/// The local times that may give `sum` when `by` is added, and the midnights among them at which the sum may jump.
fn starts_of(sum: i64, by: Interval) -> Option<Vec<i64>> {
    if by.months == 0 {
        return Some(vec![add_days(sum, by.days.checked_neg()?)?]);
    }
    let start = add_months(sum, by.months.checked_neg()?)?;
    let midnight = start - start.rem_euclid(MICROS_PER_DAY);
    (0..=4).flat_map(|days| [add_days(start, days), add_days(midnight, days)]).collect()
}

fn add_days(shown: i64, days: i32) -> Option<i64> {
    shown.checked_add(i64::from(days).checked_mul(MICROS_PER_DAY)?)
}

fn add_months(shown: i64, months: i32) -> Option<i64> {
    let start = civil(shown).ok()?;
    let count = Months::new(months.unsigned_abs());
    if months < 0 { start.checked_sub_months(count) } else { start.checked_add_months(count) }.map(micros_of)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crossings_are_those_that_a_walk_through_time_finds() {
        const STEP: i64 = MICROS_PER_HOUR / 2;
        let sums = [(0, -1), (0, 7), (0, -217), (0, 147), (-1, 0), (4, 0), (0, 0), (-1, -1), (5, -6)]
            .map(|by| (Zoned::Add, by));
        for name in ["Europe/Paris", "America/Nuuk", "America/Havana", "Australia/Lord_Howe", "Pacific/Auckland"] {
            let rules = Rules::named(name).unwrap();
            for (function, (months, days)) in [(Zoned::Local, (0, 0)), (Zoned::Instant, (0, 0))].iter().chain(&sums) {
                let by = Interval::new(*months, *days, 0);
                let value = |at| function.of(&rules, by, at).unwrap();
                let max_crossings = 1 + 2 * usize::from(match months * days {
                    0 => function.max_setbacks(&rules, by),
                    _ => Zoned::max_setbacks_of_any_sum(&rules),
                });
                let transitions = rules.transitions(FUTURE.0, FUTURE.0 + 730 * MICROS_PER_DAY);
                let centres = transitions.into_iter().flat_map(|at| [at, value(at)]);
                for bound in centres.flat_map(|centre| (-3..=3).map(move |steps| centre + steps * STEP)) {
                    let middle = 2 * bound - value(bound);
                    let times = (-300..300).map(|steps| middle + steps * STEP);
                    let walked = Vec::from_iter(times.filter(|at| (value(*at) >= bound) != (value(at - 1) >= bound)));
                    assert!(walked.len() <= max_crossings, "{name} {function:?} {by:?} {bound}");
                    assert_eq!(function.crossings(&rules, by, bound), Some(walked), "{name} {function:?} {by:?}");
                }
            }
        }
    }
}
