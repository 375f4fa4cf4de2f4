//! Time, CPU and memory accounting (Linux only), and the JSON report.

use crate::{Input, Params};
use larchmont::workload::{Answers, Relation};
use rayon::prelude::*;
use serde_json::json;
use std::fs;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// Records a run. Create it after generating the input and keep that input allocated:
/// the resident size at creation is subtracted from all memory figures.
pub struct Meter {
    input_bytes: u64,
    created: Instant,
    preload: Duration,
    cpu_at_start: f64,
    faults_at_start: u64,
    last_tick: Instant,
    ticks: Vec<Duration>,
}

/// What the timed phase of a run cost.
pub struct Usage {
    meter: Meter,
    cpu_seconds: f64,
    page_faults: u64,
    peak_bytes: u64,
    final_bytes: u64,
}

impl Meter {
    pub fn before_preload(params: &Params) -> Self {
        prefault(params.prefault_mib * params.workers);
        // Forgets the peak that generating the input reached.
        fs::write("/proc/self/clear_refs", "5").expect("procfs");
        let now = Instant::now();
        Self {
            input_bytes: status_bytes("VmRSS:"),
            created: now,
            preload: Duration::ZERO,
            cpu_at_start: 0.0,
            faults_at_start: 0,
            last_tick: now,
            ticks: Vec::new(),
        }
    }

    pub fn preload_done(&mut self) {
        self.preload = self.created.elapsed();
        self.cpu_at_start = cpu_seconds();
        self.faults_at_start = page_faults();
        self.last_tick = Instant::now();
    }

    pub fn tick_done(&mut self) {
        let now = Instant::now();
        self.ticks.push(now - self.last_tick);
        self.last_tick = now;
    }

    pub fn finish(self) -> Usage {
        Usage {
            cpu_seconds: cpu_seconds() - self.cpu_at_start,
            page_faults: page_faults() - self.faults_at_start,
            peak_bytes: status_bytes("VmHWM:").saturating_sub(self.input_bytes),
            final_bytes: status_bytes("VmRSS:").saturating_sub(self.input_bytes),
            meter: self,
        }
    }
}

/// Checks the table and the three views in `answers` against the oracle, prints one JSON line, and fails on a mismatch.
pub fn report<T>(engine: &str, params: &Params, input: &Input<T>, usage: Usage, answers: Answers) -> ExitCode {
    let expected = input.expected;
    let checked = [Relation::Parcels, Relation::DepotInventory, Relation::LateParcels, Relation::CustomerTotals];
    let hot = (params.mix.is_hot() && engine == "deltrie").then_some(Relation::Worklist);
    let correct = checked.into_iter().chain(hot).all(|relation| answers[relation] == expected[relation]);
    if !correct {
        eprintln!("expected {expected:?}\n     got {answers:?}");
    }

    let mut ticks = usage.meter.ticks;
    ticks.sort();
    let seconds = ticks.iter().sum::<Duration>().as_secs_f64();
    let tick_ms = |percentile: usize| ticks[(ticks.len() * percentile).div_ceil(100) - 1].as_micros() as f64 / 1e3;
    let updates = input.timed_updates as f64;
    let live = expected[Relation::Parcels].rows as u64;
    let line = json!({
        "engine": engine,
        "workers": params.workers,
        "parcels_per_worker": params.parcels,
        "tick_per_worker": params.tick,
        "prefault_mib": params.prefault_mib,
        "ticks": ticks.len(),
        "correct": correct,
        "updates_per_s": (updates / seconds) as u64,
        "updates_per_s_per_worker": (updates / seconds) as u64 / params.workers as u64,
        "updates_per_cpu_s": (updates / usage.cpu_seconds) as u64,
        "tick_p50_ms": tick_ms(50),
        "tick_p99_ms": tick_ms(99),
        "tick_max_ms": tick_ms(100),
        "page_faults": usage.page_faults,
        "preload_ms": usage.meter.preload.as_millis() as u64,
        "input_rss_mib": usage.meter.input_bytes >> 20,
        "peak_rss_mib": usage.peak_bytes >> 20,
        "final_rss_mib": usage.final_bytes >> 20,
        "peak_bytes_per_parcel": usage.peak_bytes / live,
        "final_bytes_per_parcel": usage.final_bytes / live,
        "live_parcels": live,
        "late_parcels": expected[Relation::LateParcels].rows,
    });
    println!("{line}");
    if correct { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn prefault(mib: usize) {
    const BLOCK_MIB: usize = 8;
    let mut blocks: Vec<Vec<u8>> = (0..mib / BLOCK_MIB).map(|_| Vec::with_capacity(BLOCK_MIB << 20)).collect();
    blocks.par_iter_mut().for_each(|block| block.resize(BLOCK_MIB << 20, 1));
    std::hint::black_box(blocks);
}

fn status_bytes(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").expect("procfs");
    let value = status.lines().find_map(|line| line.strip_prefix(field)).expect("status field");
    value.trim_end_matches("kB").trim().parse::<u64>().expect("size in kB") << 10
}

/// User plus system time of all threads.
fn cpu_seconds() -> f64 {
    const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
    (stat_field(14) + stat_field(15)) as f64 / CLOCK_TICKS_PER_SECOND
}

fn page_faults() -> u64 {
    stat_field(10)
}

/// Numbered as in proc(5), where the command's name is the second.
fn stat_field(number: usize) -> u64 {
    let stat = fs::read_to_string("/proc/self/stat").expect("procfs");
    let (_, fields) = stat.rsplit_once(')').expect("command name");
    fields.split_whitespace().nth(number - 3).and_then(|field| field.parse().ok()).expect("a count")
}
