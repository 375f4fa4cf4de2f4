//! A stretch of load with one mix and one rate, and how people write it.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::workload::Mix;

/// Updates a second, over all producers. Written like `47000`, `188k`, `6M` or `max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rate {
    /// Batches are due on a schedule, whatever the cluster does.
    PerSecond(u64),
    /// Batches are sent as fast as the cluster takes them, which says nothing of freshness.
    Max,
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "max" { Ok(Self::Max) } else { count(text).map(Self::PerSecond) }
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::PerSecond(rate) => write!(formatter, "{} updates/s", super::print::grouped(*rate)),
            Self::Max => formatter.write_str("full speed"),
        }
    }
}

/// Reads a count such as `500`, `188k`, `23.4M` or `3G`.
pub fn count(text: &str) -> Result<u64, String> {
    let unit = [('k', 1e3), ('M', 1e6), ('G', 1e9)].into_iter().find(|&(suffix, _)| text.ends_with(suffix));
    let (number, unit) = unit.map_or((text, 1.0), |(_, unit)| (&text[..text.len() - 1], unit));
    let count =
        number.parse::<f64>().ok().map(|number| (number * unit).round()).filter(|count| (0.0..1e12).contains(count));
    count
        .map(|count| count as u64)
        .ok_or_else(|| format!("\"{text}\" is not a count; write one like 500, 188k or 23.4M"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase {
    pub mix: Mix,
    pub seconds: u64,
    pub rate: Rate,
}

impl Phase {
    /// Reads `MIX:SECONDS`, which runs at `rate`, or `MIX:SECONDS@RATE`.
    pub fn parse(text: &str, rate: Rate) -> Result<Self, String> {
        let invalid = || format!("\"{text}\" is not a phase; write one like standard:600 or steady:60@2M");
        let (mix, rest) = text.split_once(':').ok_or_else(invalid)?;
        let (seconds, own_rate) = rest.split_once('@').map_or((rest, None), |(seconds, rate)| (seconds, Some(rate)));
        Ok(Self {
            mix: Mix::from_str(mix, false).map_err(|_| invalid())?,
            seconds: seconds.parse::<u32>().ok().filter(|&seconds| seconds > 0).ok_or_else(invalid)?.into(),
            rate: own_rate.map_or(Ok(rate), str::parse)?,
        })
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} for {} s at {}", self.mix, self.seconds, self.rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_has_its_own_rate_or_the_runs() {
        let parse = |text| Phase::parse(text, Rate::PerSecond(7));
        assert_eq!(parse("hot:60"), Ok(Phase { mix: Mix::Hot, seconds: 60, rate: Rate::PerSecond(7) }));
        assert_eq!(parse("steady:5@2.3M").map(|phase| phase.rate), Ok(Rate::PerSecond(2_300_000)));
        assert_eq!(parse("steady:5@max").map(|phase| phase.rate), Ok(Rate::Max));
        for bad in ["", "hot", "warm:5", "hot:0", "hot:5@", "hot:5@-1", "hot:5@NaN"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
