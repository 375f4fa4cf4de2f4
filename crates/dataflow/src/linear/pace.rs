//! Sizes the slices in which a branch takes its source, by what the last ones cost.
//!
//! An expression may take nanoseconds for a row or a second, and give a byte or megabytes. So slices start small, and
//! grow while they stay cheap. One that turns out too costly is given up, and is tried again in smaller ones.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// The time that the calling thread has spent working, from any start.
pub type Clock = fn() -> Duration;

/// What a slice should cost: well within a step, and little beside the sorter that it goes to.
const TARGET_TIME: Duration = Duration::from_millis(5);
const TARGET_BYTES: usize = 4 << 20;
/// A slice of several rows is given up at these, which are far enough above the targets for that to be rare.
const MAX_TIME: Duration = Duration::from_millis(100);
const MAX_BYTES: usize = 16 << 20;
/// One row can't be cut. It may double, and gain this besides, which is room for the longest text that a function adds.
const MAX_ROW_GROWTH_BYTES: usize = 24 << 20;
/// The text that all of a slice's expressions may go through, in about a second at worst. This alone bounds the time
/// for one row, however many columns and filters it passes.
const MAX_WORK_BYTES: usize = 512 << 20;
const TARGET_WORK_BYTES: usize = MAX_WORK_BYTES / 4;
/// Beside this much work, reading the clock is free.
const TIMED_WORK_BYTES: usize = 1 << 20;
/// Four slices take a cheap expression from its first size to whole portions.
const FIRST_ROWS: usize = 8;
const GROWTH: usize = 8;
/// Reading the clock costs as much as a few rows of a fast function.
const ASKS_PER_READING: u32 = 16;
/// A slice of no more rows than this may be small because they are slow, so the clock is read at every ask.
const MAX_WATCHED_ROWS: usize = FIRST_ROWS;

thread_local! {
    static DEADLINE: Cell<Option<(Clock, Duration)>> = const { Cell::new(None) };
    static ASKS: Cell<u32> = const { Cell::new(0) };
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
    /// Of the slice that is under way, if one is.
    static WORK_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Counts text that a view's expression goes through, and says whether it may go on. If not, it must fail.
///
/// The count must depend only on the rows, and be no less for several than for any one of them. Then a row that is
/// too costly is so in every slice, and its retraction cancels its error.
pub fn count_work(bytes: usize) -> bool {
    WORK_BYTES.set(WORK_BYTES.get().map(|so_far| so_far.saturating_add(bytes)));
    !is_overworked() && (bytes < TIMED_WORK_BYTES || !is_past_deadline())
}

pub(super) fn is_overworked() -> bool {
    WORK_BYTES.get() > Some(MAX_WORK_BYTES)
}

/// Whether a view's expression should fail now, so that it can be tried again on fewer rows. A function that may be slow
/// asks between rows. It is never so for a single row, whose result therefore does not depend on the clock.
pub fn is_overdue() -> bool {
    let asks = ASKS.replace(ASKS.get().wrapping_add(1));
    (IS_WATCHED.get() || asks.is_multiple_of(ASKS_PER_READING)) && is_past_deadline()
}

/// Once [`is_overdue`] has been true, this is until the slice ends.
pub(super) fn is_past_deadline() -> bool {
    DEADLINE.get().is_some_and(|(clock, deadline)| clock() > deadline)
}

/// How many rows one branch takes at once on one worker.
pub(super) struct Pace(AtomicUsize);

impl Pace {
    pub fn new(evaluates: bool) -> Pace {
        Pace(AtomicUsize::new(if evaluates { FIRST_ROWS } else { usize::MAX }))
    }

    pub fn rows(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    /// Learns from a slice that has been finished or given up.
    pub fn observe(&self, slice: &Slice, is_finished: bool) {
        let time = (slice.clock)().saturating_sub(slice.began);
        let load = time.div_duration_f64(TARGET_TIME).max(slice.peak_bytes as f64 / TARGET_BYTES as f64);
        let load = load.max(WORK_BYTES.get().unwrap_or(0) as f64 / TARGET_WORK_BYTES as f64);
        let fitting = (slice.rows as f64 / load) as usize;
        let rows = if !is_finished {
            fitting.min(slice.rows / GROWTH)
        } else if load > 1.0 {
            fitting
        } else {
            fitting.min(slice.rows * GROWTH).max(self.rows())
        };
        self.0.store(rows.max(1), Ordering::Relaxed);
    }
}

/// What one slice has cost so far. While it lives, [`is_overdue`] is about it.
pub(super) struct Slice {
    clock: Clock,
    began: Duration,
    rows: usize,
    peak_bytes: usize,
    pub max_bytes: usize,
}

impl Slice {
    pub fn begin(clock: Clock, rows: usize, source_bytes: usize) -> Slice {
        let began = clock();
        DEADLINE.set((rows > 1).then_some((clock, began + MAX_TIME)));
        IS_WATCHED.set(rows <= MAX_WATCHED_ROWS);
        WORK_BYTES.set(Some(0));
        let max_bytes = if rows > 1 { MAX_BYTES } else { 2 * source_bytes + MAX_ROW_GROWTH_BYTES };
        Slice { clock, began, rows, peak_bytes: source_bytes, max_bytes }
    }

    /// Whether the slice may take `bytes`.
    pub fn fits(&mut self, bytes: usize) -> bool {
        self.peak_bytes = self.peak_bytes.max(bytes);
        bytes <= self.max_bytes
    }
}

impl Drop for Slice {
    fn drop(&mut self) {
        DEADLINE.set(None);
        WORK_BYTES.set(None);
    }
}
