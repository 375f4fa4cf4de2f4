//! The functions of dates, times and intervals.

use repr::{SqlType, TimeZone};

use super::Body::{self, Bound};
use super::{BIGINT, BOOLEAN, Builtin, FLOAT, INTEGER, TEXT, Type, function};

const DATE: Type = Type::Is(&SqlType::Date);
const TIME: Type = Type::Is(&SqlType::Time);
const TIMESTAMP: Type = Type::Is(&SqlType::Timestamp(TimeZone::Without));
const TIMESTAMPTZ: Type = Type::Is(&SqlType::Timestamp(TimeZone::With));
const INTERVAL: Type = Type::Is(&SqlType::Interval);
const BUILT: Body = Bound(|binder, name, args| binder.time_function(name, args));

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("now", &[], TIMESTAMPTZ, BUILT).means("The transaction's time. See [time in views](sql.md#time-in-views)."),
    function("transaction_timestamp", &[], TIMESTAMPTZ, BUILT).means("The same."),
    function("current_timestamp", &[INTEGER], TIMESTAMPTZ, BUILT).optional(1).means("The same, rounded to so many places."),
    function("localtimestamp", &[INTEGER], TIMESTAMP, BUILT).optional(1).means("The same in the session's time zone."),
    function("localtime", &[INTEGER], TIME, BUILT).optional(1).means("Its time of day."),
    function("current_date", &[], DATE, BUILT).means("Its date."),
    function("statement_timestamp", &[], TIMESTAMPTZ, BUILT).means("The time that the statement reads at."),
    function("current_tick", &[], BIGINT, BUILT).means("The same in milliseconds since 1970."),
    function("mz_now", &[], TIMESTAMPTZ, BUILT).means("One of those two, by what it stands beside."),
    function("date_part", &[TEXT, TIMESTAMPTZ], FLOAT, BUILT).means("A field, as `extract` gives it, of any type of time."),
    function("date_trunc", &[TEXT, TIMESTAMP], TIMESTAMP, BUILT).means("The start of its hour, day, week or other unit."),
    function("date_trunc", &[TEXT, TIMESTAMPTZ, TEXT], TIMESTAMPTZ, BUILT).optional(1).means("The same in a time zone, or in the session's."),
    function("date_bin", &[INTERVAL, TIMESTAMPTZ, TIMESTAMPTZ], TIMESTAMPTZ, BUILT).means("The start of its stretch of that length, counted from the last time."),
    function("time_bucket", &[INTERVAL, TIMESTAMPTZ, TIMESTAMPTZ], TIMESTAMPTZ, BUILT).optional(1).means("The same, from Monday 2000-01-03 unless told otherwise. See [buckets](sql.md#buckets-of-time)."),
    function("date", &[TIMESTAMPTZ], DATE, BUILT).means("As the cast."),
    function("age", &[TIMESTAMP, TIMESTAMP], INTERVAL, BUILT).optional(1).means("The first less the second, in years, months and days. One alone is taken from today."),
    function("timezone", &[TEXT, TIMESTAMPTZ], TIMESTAMP, BUILT).means("As `AT TIME ZONE`."),
    function("timezone", &[TEXT, TIMESTAMP], TIMESTAMPTZ, BUILT).means("The same."),
    function("isfinite", &[TIMESTAMPTZ], BOOLEAN, BUILT).means("Whether it is no infinity. It takes dates and intervals too."),
    function("to_char", &[TIMESTAMPTZ, TEXT], TEXT, BUILT).means("Written by a template, such as `YYYY-MM-DD`."),
    function("to_date", &[TEXT, TEXT], DATE, BUILT).means("Read by a template."),
    function("to_timestamp", &[TEXT, TEXT], TIMESTAMPTZ, BUILT).means("The same."),
    function("to_timestamp", &[FLOAT], TIMESTAMPTZ, BUILT).means("So many seconds after the start of 1970."),
    function("make_date", &[INTEGER, INTEGER, INTEGER], DATE, BUILT).means("Of a year, a month and a day."),
    function("make_time", &[INTEGER, INTEGER, FLOAT], TIME, BUILT).means("Of an hour, a minute and a second."),
    function("make_timestamp", &[INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, FLOAT], TIMESTAMP, BUILT).means("Of all six."),
    function("make_timestamptz", &[INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, FLOAT], TIMESTAMPTZ, BUILT).means("The same in the session's time zone."),
    function("make_interval", &[INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, FLOAT], INTERVAL, BUILT).optional(7).means("Of years, months, weeks, days, hours, minutes and seconds."),
];
