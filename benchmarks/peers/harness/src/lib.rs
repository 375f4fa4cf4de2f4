//! What every engine in the comparison shares: its flags, its input, its clock and its check.
//!
//! A program generates an [`Input`], starts a [`Meter`], runs every tick to completion on all its
//! workers, and gives the digests of its table and views to [`report`].

mod measure;

pub use measure::{Meter, Usage, report};

use larchmont::workload::{Answers, Batch, Format, Generator, Mix, Order, Workload};
use rayon::prelude::*;

const PRELOAD_TICK_ROWS: usize = 100_000;
/// How much of the hot mix's clock one tick stands for.
const TICK_MS: u64 = 100;

/// Flags common to all engines. Sizes are for each worker.
#[derive(clap::Args, Clone, Debug)]
pub struct Params {
    /// Worker threads.
    #[arg(long, default_value_t = 1)]
    pub workers: usize,
    /// Parcels loaded before the clock starts, for each worker.
    #[arg(long, default_value_t = 2_000_000)]
    pub parcels: u64,
    /// Timed updates, for each worker.
    #[arg(long, default_value_t = 10_000_000)]
    pub updates: u64,
    /// Updates in one tick, for each worker.
    #[arg(long, default_value_t = 100_000)]
    pub tick: u32,
    #[arg(long, value_enum, default_value_t = Mix::Standard)]
    pub mix: Mix,
    /// Heap to touch and free for each worker before the run, which keeps page faults out of the
    /// timings (with MIMALLOC_PURGE_DELAY=-1). The memory figures then show only growth beyond it.
    #[arg(long, default_value_t = 0)]
    pub prefault_mib: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// One worker's input, a `T` for each tick. All workers have equally many ticks.
pub struct Share<T = Batch> {
    pub preload: Vec<T>,
    pub timed: Vec<T>,
}

/// All the input of a run, made before it starts.
pub struct Input<T = Batch> {
    pub shares: Vec<Share<T>>,
    timed_updates: usize,
    expected: Answers,
}

impl Input {
    /// Ticks as vectors of rows.
    pub fn generate(params: &Params) -> Self {
        Self::generate_as(params, Format::Integers, |batch| batch)
    }
}

impl<T: Send> Input<T> {
    /// Ticks in the form that an engine takes, which `convert` makes in the given `format`.
    pub fn generate_as(params: &Params, format: Format, convert: impl Fn(Batch) -> T + Sync) -> Self {
        let shares = params.workers as u32;
        let parcels = params.parcels * u64::from(shares);
        let workload = Workload { seed: params.seed, parcels, shares, even_depots: false };
        let mut generators: Vec<_> = (0..shares).map(|share| Generator::new(workload, share)).collect();
        let share = |generator: &mut Generator| {
            let preload = generator.preload(PRELOAD_TICK_ROWS).map(&convert).collect();
            let mut updates = 0;
            let timed = (0..params.updates.div_ceil(params.tick.into())).map(|tick| {
                let batch = generator.batch(Order { mix: params.mix, updates: params.tick, due_ms: tick * TICK_MS });
                updates += batch.updates();
                convert(batch)
            });
            (Share { preload, timed: timed.collect() }, updates)
        };
        let (shares, updates): (Vec<_>, Vec<_>) = generators.par_iter_mut().map(share).unzip();
        Self { shares, timed_updates: updates.iter().sum(), expected: Answers::from_scratch(&generators, format) }
    }
}
