//! Where a new source begins in each partition. That is settled once, when it is created.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::TimestampMicrosecondType;
use rdkafka::Offset;
use repr::TimeZone;
use sql::{Result, SqlType, Zone};

use super::Offsets;
use crate::kafka::inquiry::Inquiry;
use crate::options::{Options, invalid};

pub const OPTIONS: [&str; 2] = ["start_offset", "start_time"];

pub enum Start {
    Earliest,
    Latest,
    /// The same in each partition.
    Everywhere(i64),
    At(Offsets),
    /// The first message whose time is no earlier, in milliseconds.
    Time(i64),
}

impl Start {
    pub fn of(options: &Options) -> Result<Self> {
        let offset = match OPTIONS.map(|option| options.get(option).map(str::trim)) {
            [Some(_), Some(_)] => return Err(invalid("give only one of start_offset and start_time")),
            [None, Some(time)] => return milliseconds(time).map(Self::Time),
            [offset, None] => offset.unwrap_or("earliest").to_lowercase(),
        };
        let entry = |entry: &str| {
            let (partition, offset) = entry.split_once(':')?;
            Some((partition.parse().ok()?, offset.parse().ok()?))
        };
        let entries = offset.split([' ', ',']).filter(|it| !it.is_empty());
        let listed = entries.clone().map(entry).collect::<Option<Offsets>>().filter(|it| it.len() == entries.count());
        match (&*offset, offset.parse(), listed) {
            ("earliest", ..) => Ok(Self::Earliest),
            ("latest", ..) => Ok(Self::Latest),
            (_, Ok(offset), _) => Ok(Self::Everywhere(offset)),
            (.., Some(listed)) => Ok(Self::At(listed)),
            _ => Err(invalid("start_offset must be earliest, latest, a number, or one for each partition")
                .with_hint("A list is written as a position in system.sources is: '0:120 1:75'.")),
        }
    }

    /// In a topic of `count` partitions. It blocks.
    pub fn offsets(&self, inquiry: &Inquiry, count: i32) -> Result<Offsets> {
        let all = Vec::from_iter(0..count);
        let firsts = inquiry.offsets(&all, Offset::Beginning)?;
        let ends = || inquiry.offsets(&all, Offset::End);
        let given = match self {
            Self::Earliest => return Ok(firsts),
            Self::Latest => return ends(),
            // The ends come first, so a message that arrives between the two questions is read.
            Self::Time(ms) => return Ok(ends()?.into_iter().chain(inquiry.first_since(&all, *ms)?).collect()),
            Self::Everywhere(offset) => BTreeMap::from_iter(all.iter().map(|partition| (*partition, *offset))),
            Self::At(listed) => listed.clone(),
        };
        if !given.keys().eq(&all) {
            return Err(invalid(format!("start_offset must list just the partitions from 0 to {}", count - 1)));
        }
        for (partition, end) in ends()? {
            let (first, offset) = (firsts[&partition], given[&partition]);
            if !(first..=end).contains(&offset) {
                return Err(invalid(format!(
                    "start_offset is {offset} for partition {partition}, which can be read from {first} to {end}"
                )));
            }
        }
        Ok(given)
    }
}

/// A time must name its zone, since a wrong guess would leave out hours of messages.
fn milliseconds(time: &str) -> Result<i64> {
    if Zone::default().reading_at(time).is_none() {
        return Err(invalid("start_time must be a timestamp with its zone").with_hint("One is '2027-01-31 09:00Z'."));
    }
    let text: ArrayRef = Arc::new(StringArray::from(vec![time]));
    let instant = sql::convert(&text, &SqlType::Timestamp(TimeZone::With))?;
    let micros = instant.as_primitive::<TimestampMicrosecondType>().value(0).max(0).unsigned_abs();
    if u128::from(micros) > SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() {
        return Err(invalid("start_time is in the future").with_hint("To begin now, say start_offset = 'latest'."));
    }
    Ok(micros.div_ceil(1000).cast_signed())
}
