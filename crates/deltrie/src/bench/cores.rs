//! Lists of cores, written as `taskset` takes them.

use std::process::{Command, Stdio};
use std::str::FromStr;

use anyhow::{Context, ensure};

/// Written like `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

impl FromStr for Cores {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            Some(first.parse::<u16>().ok()?..=last.parse().ok()?).filter(|range| !range.is_empty())
        };
        let ranges = text.split(',').map(range).collect::<Option<Vec<_>>>();
        let ranges = ranges.ok_or_else(|| format!("\"{text}\" is not a list of cores; write one like 0-3,8"))?;
        Ok(Self(ranges.into_iter().flatten().map(usize::from).collect()))
    }
}

impl Cores {
    /// Pins every thread that there is, and so all that they start.
    pub fn pin_this_process(&self) -> anyhow::Result<()> {
        let list = self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let mut command = Command::new("taskset");
        command.args(["--all-tasks", "--cpu-list", "--pid", &list, &std::process::id().to_string()]);
        let status = command.stdout(Stdio::null()).status().context("pinning needs the program taskset")?;
        ensure!(status.success(), "cannot pin the load generator to cores {list}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_mixes_ranges_and_single_cores() {
        assert_eq!("0-2,8".parse(), Ok(Cores(vec![0, 1, 2, 8])));
        for bad in ["", "3-1", "a", "1,,2"] {
            assert!(bad.parse::<Cores>().is_err(), "{bad}");
        }
    }
}
