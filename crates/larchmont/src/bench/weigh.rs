//! Local nodes' memory, disk and CPU, from the operating system and not from the nodes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;

use super::ledger::Ledger;
use super::record::Weight;

/// Linux reports CPU time in hundredths of a second on every architecture.
const CLOCK_TICK_MS: u64 = 10;
const BLOCK_BYTES: u64 = 512;

/// A node on this machine.
#[derive(Clone, Debug)]
pub struct Process {
    pub pid: u32,
    pub dir: PathBuf,
}

/// Weighs at once, and then at the start of each second. What can't be read, as without procfs, weighs nothing.
pub async fn each_second(processes: Vec<Process>, ledger: Arc<Ledger>) -> Result<()> {
    let processes = Arc::new(processes);
    while !processes.is_empty() {
        let processes = Arc::clone(&processes);
        let weights = tokio::task::spawn_blocking(move || processes.iter().map(Process::weigh).collect()).await?;
        ledger.write_this_second(|second| second.weights = weights);
        ledger.sleep_until((ledger.now_ms() + 1).next_multiple_of(1_000)).await;
    }
    Ok(())
}

impl Process {
    fn weigh(&self) -> Weight {
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.pid)).unwrap_or_default();
        let (status, stat) = (read("status"), read("stat"));
        let bytes = |field| {
            let kib =
                status.lines().find_map(|line| line.strip_prefix(field)?.trim_end_matches("kB").trim().parse().ok());
            kib.unwrap_or(0u64) << 10
        };
        // The user and system times are the twelfth and thirteenth fields after the command's name.
        let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
        Weight {
            resident_bytes: bytes("VmRSS:"),
            peak_resident_bytes: bytes("VmHWM:"),
            disk_bytes: disk_bytes(&self.dir),
            cpu_ms: times.filter_map(|ticks| ticks.parse::<u64>().ok()).sum::<u64>() * CLOCK_TICK_MS,
        }
    }
}

fn disk_bytes(dir: &Path) -> u64 {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * BLOCK_BYTES,
        Err(_) => 0,
    };
    entries.map(bytes).sum()
}
