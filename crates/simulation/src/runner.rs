//! Runs each seed in a process of its own, and adds up the outcomes.
//!
//! Every process is forked from the same state, so a seed runs alike whatever ran before it. A panic, an abort or an
//! endless loop fails only that seed.

use std::collections::BTreeMap;
use std::io::{PipeReader, PipeWriter, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs, thread};

use host::Bug;
use tracing_subscriber::fmt::format::Writer;

use crate::{clients, context, libc_hooks, scenario};

const BUGS: [Bug; 19] = [
    Bug::EarlyDeletion,
    Bug::StaleViews,
    Bug::OverlappingTail,
    Bug::UnsyncedPublication,
    Bug::TrustedCut,
    Bug::UnsyncedGroup,
    Bug::HollowGroup,
    Bug::DroppedLateInput,
    Bug::UncheckedVote,
    Bug::UnawaitedCommit,
    Bug::UnconfirmedLookup,
    Bug::StaleEarlyAnswer,
    Bug::OvertakenView,
    Bug::EarlyRows,
    Bug::SilentOmission,
    Bug::SilentTrimming,
    Bug::UncomparedHotKeys,
    Bug::UnfetchedGap,
    Bug::ClaimedLockedKeys,
];
/// A seed takes well under a second of CPU time, so one that takes this much is in an endless loop.
const MAX_CPU_SECONDS: u64 = 120;
/// A seed never waits for anything real, so one that takes this long is deadlocked.
const MAX_SECONDS: u32 = 900;
/// A report must fit in a pipe, since it is read only once its process has ended.
const MAX_FAILURE_CHARACTERS: usize = 3000;
/// A long run says how far it is every minute or so.
const PROGRESS_SEEDS: u64 = 1000;

pub fn run() -> ExitCode {
    let mut seeds = setting("SIMULATION_SEEDS", parse_seeds).unwrap_or(0..100);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let jobs = setting("SIMULATION_JOBS", |text| text.parse().ok()).unwrap_or(cores);
    let bug = setting("SIMULATION_BUG", |name| BUGS.into_iter().find(|bug| format!("{bug:?}") == name));
    assert!(bug.is_none() || cfg!(debug_assertions), "a release build has no bugs to plant");
    // The disks keep their files open.
    _ = rlimit::increase_nofile_limit(u64::MAX);
    clients::warm_up();

    let mut running = BTreeMap::new();
    let mut totals = BTreeMap::<String, u64>::new();
    let mut failures = 0;
    loop {
        while running.len() < jobs
            && (bug.is_none() || failures == 0)
            && let Some(seed) = seeds.next()
        {
            let (process, report) = fork(seed, bug);
            running.insert(process, (seed, report));
        }
        let Some((process, status, cpu_ms)) = wait_for_any() else { break };
        let (seed, mut pipe) = running.remove(&process).expect("only seeds are forked");
        _ = fs::remove_dir_all(folder_of(process as u32));
        let mut report = String::new();
        pipe.read_to_string(&mut report).expect("a report is text");
        *totals.entry("seeds".into()).or_default() += 1;
        if totals["seeds"].is_multiple_of(PROGRESS_SEEDS) {
            eprintln!("{} seeds have run", totals["seeds"]);
        }
        *totals.entry("CPU ms".into()).or_default() += cpu_ms;
        if status != 0 {
            failures += 1;
            println!("seed {seed} FAILED (wait status {status}): {report}");
            continue;
        }
        for (name, count) in report.lines().filter_map(|line| line.split_once('\t')) {
            let total = totals.entry(name.to_owned()).or_default();
            *total = total.wrapping_add(count.parse().expect("a count is a number"));
        }
    }
    totals.iter().for_each(|(name, total)| println!("{name}: {total}"));
    println!("failures: {failures}");
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn setting<T>(name: &str, parse: impl Fn(&str) -> Option<T>) -> Option<T> {
    env::var(name).ok().map(|text| parse(&text).unwrap_or_else(|| panic!("{name} can't be {text:?}")))
}

fn parse_seeds(text: &str) -> Option<Range<u64>> {
    match text.split_once("..") {
        Some((first, end)) => Some(first.parse().ok()?..end.parse().ok()?),
        None => text.parse().ok().map(|seed: u64| seed..seed + 1),
    }
}

/// Where a process keeps its nodes' files: in memory, if the system has such a place.
fn folder_of(process: u32) -> PathBuf {
    let memory = Path::new("/dev/shm");
    let root = if memory.is_dir() { memory.to_owned() } else { env::temp_dir() };
    root.join(format!("deltrie-simulation-{process}"))
}

fn fork(seed: u64, bug: Option<Bug>) -> (libc::pid_t, PipeReader) {
    let (reader, writer) = std::io::pipe().expect("a pipe can be made");
    // SAFETY: this process has one thread, so the child inherits no lock that is held.
    match unsafe { libc::fork() } {
        -1 => panic!("can't fork: {}", std::io::Error::last_os_error()),
        0 => simulate(seed, bug, writer),
        child => (child, reader),
    }
}

/// The next child to end, its status, and its CPU time in milliseconds.
fn wait_for_any() -> Option<(libc::pid_t, libc::c_int, u64)> {
    let mut status = 0;
    // SAFETY: `rusage` is plain integers, and both pointers are to live values.
    let (child, usage) = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        (libc::wait4(-1, &mut status, 0, &mut usage), usage)
    };
    let millis = |time: libc::timeval| (time.tv_sec * 1000 + time.tv_usec / 1000) as u64;
    (child > 0).then(|| (child, status, millis(usage.ru_utime) + millis(usage.ru_stime)))
}

/// The whole life of a child. Every broken promise is a panic, which ends it at once.
fn simulate(seed: u64, bug: Option<Bug>, report: PipeWriter) -> ! {
    _ = rlimit::Resource::CPU.set(MAX_CPU_SECONDS, MAX_CPU_SECONDS);
    // SAFETY: this takes only an integer.
    unsafe { libc::alarm(MAX_SECONDS) };
    let folder = folder_of(std::process::id());
    _ = fs::remove_dir_all(&folder);
    // Paths get into messages, so they are relative, and the same in every run.
    fs::create_dir(&folder).and_then(|()| env::set_current_dir(&folder)).expect("a folder can be made");
    let failure = report.try_clone().expect("a pipe can be shared");
    std::panic::set_hook(Box::new(move |panic| {
        if !node::panic_is_contained() {
            let text = format!("at {:?}, {panic}", libc_hooks::now()).replace('\n', " ");
            _ = write!(&failure, "{}", String::from_iter(text.chars().take(MAX_FAILURE_CHARACTERS)));
            exit(1);
        }
    }));
    if let Ok(filter) = env::var("SIMULATION_LOG") {
        let stamp: fn(&mut Writer) -> std::fmt::Result = stamp;
        tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_timer(stamp).init();
    }

    libc_hooks::begin(seed);
    let run = move || {
        scenario::run(seed, bug);
        for (name, count) in context::counts() {
            writeln!(&report, "{name}\t{count}").expect("the parent reads the report");
        }
        exit(0)
    };
    // A new thread draws its own keys for hash maps, and its own seed for random numbers.
    _ = thread::Builder::new().stack_size(sql::budget::STACK_BYTES).spawn(run).expect("a thread can start").join();
    exit(1)
}

fn stamp(line: &mut Writer) -> std::fmt::Result {
    let node = context::running().map_or("  ".to_owned(), context::name_of);
    write!(line, "{:8.4} {node}", libc_hooks::now().as_secs_f64())
}

/// Runs no destructors, of which there would be many.
fn exit(status: libc::c_int) -> ! {
    // SAFETY: this takes only an integer.
    unsafe { libc::_exit(status) }
}
