//! What a key's owner does with the updates that a stage brought it, when they are not simply kept.
//!
//! Every reducer takes keys in the order of a batch and gives updates under the same keys, so its output needs no
//! exchange. It costs about its input and its output, whatever times they have. No step is long, however large one key
//! is, and between steps the memory that it holds is known.

mod accumulate;
mod combine;
mod concatenate;
pub(crate) mod conditional;
mod distinct;
mod exact;
mod first_rows;
mod history;
mod keys;
mod least_depth;
mod outputs;
mod pick;
mod portions;
mod prefix_sums;
mod select;
mod task;
mod top;
mod upsert;
mod window;

pub(crate) use accumulate::{Sums, overflow_errors};
pub(crate) use combine::Combiner;
pub(crate) use first_rows::top_changes;
pub(crate) use keys::runs;
pub(crate) use least_depth::{Levels, Next, Turn, Turned};
pub(crate) use upsert::{Aliases, last_writes, ordered_writes};

pub use exact::Exact;

use std::sync::Arc;

use trace::{Batch, Ranking, Read, Snapshot, Updates};

use crate::fault::Result;
use crate::part::Part;
use crate::plan::Reducer;
use crate::round::{MergeBuffer, Spillway};
use crate::shards::Shards;
use crate::sorter::size_bytes;
use crate::span::Span;
use crate::window::Window;
use accumulate::Stored;
use distinct::Clamp;
use keys::{Whole, WholeKeys};
use outputs::{Destination, Output, Outputs};
use task::{Meter, Task};

/// A reducer visits each row about this many times: to read, sort, count and give it.
const FUEL_PER_UPDATE: usize = 8;
/// What reading a portion costs at least, since even an empty one took work.
const MIN_PORTION_FUEL: usize = 1_000 * FUEL_PER_UPDATE;
/// While a key is reduced, its sort keys and its rows' counts and ranks take up to this many times its own bytes.
const WORKING_MEMORY_FACTOR: usize = 4;
/// To go through so many rows of a key costs about what finding the key does.
const FEW_ROWS: u64 = 100;

/// How one arrangement is reduced.
#[derive(Clone)]
pub(crate) enum Method {
    Upsert,
    Accumulate(Arc<Sums>),
    /// Any other reducer, which keeps its input as its state. [`Reducer::Winners`] goes on from its own rows instead.
    Select(Reducer),
}

impl Method {
    /// Whether one change can make it go through a key of any size.
    pub fn is_unbounded(&self) -> bool {
        match self {
            // Any number of rows may tie for a rank.
            Method::Select(Reducer::Winners(top)) => top.ranking != Ranking::RowNumber || top.limit > Some(FEW_ROWS),
            Method::Select(reducer) => !matches!(reducer, Reducer::Distinct | Reducer::Positive),
            Method::Upsert | Method::Accumulate(_) => false,
        }
    }
}

/// Updates for an arrangement's rows and for its state.
#[derive(Default)]
struct Reduced {
    rows: Vec<Updates>,
    state: Vec<Updates>,
}

impl Reduced {
    async fn give(self, out: &mut Outputs) -> Result<()> {
        for updates in self.rows {
            out.push_rows(updates).await?;
        }
        for updates in self.state {
            out.push_state(updates).await?;
        }
        Ok(())
    }
}

/// What a reducer may hold of its output.
#[derive(Clone)]
pub(crate) struct Room {
    /// It sorts about this much at once.
    pub sorted_bytes: usize,
    pub spillway: Option<Spillway>,
}

/// A reducer at work on one batch.
pub(crate) struct Reduction {
    task: Task<Result<Vec<(Part, Batch)>>>,
    input_bytes: usize,
}

impl Reduction {
    /// For [`Method::Upsert`], whose input need not be merged first.
    pub fn of_upserts(writes: MergeBuffer, span: Span, aliases: Aliases, shards: &Shards) -> Reduction {
        let input_bytes = writes.size_bytes();
        let table = shards.snapshot(Part::ROWS);
        let task = Task::new(|mut meter| async move {
            Ok(vec![(Part::ROWS, upsert::resolve(writes, &aliases, table, span, &mut meter).await?)])
        });
        Reduction { task, input_bytes }
    }

    /// For any other method.
    pub fn new(method: &Method, input: Batch, span: Span, room: Room, shards: &mut Shards) -> Reduction {
        if let Method::Select(Reducer::Window(window)) = method {
            return Reduction::of_window(window.clone(), input, span, room, shards);
        }
        let rows = shards.snapshot(Part::ROWS);
        let stream: Box<dyn Iterator<Item = Result<Updates>> + Send> = match method {
            Method::Select(Reducer::Winners(_)) => {
                let contenders = shards.probed(Part::ROWS).plus(Snapshot::of(input.schema(), [input.clone()]));
                select::changed_keys(&input, contenders, span)
            }
            Method::Select(_) => {
                shards.push(Part::STATE, input.clone());
                select::changed_keys(&input, shards.probed(Part::STATE), span)
            }
            _ => Box::new(input.read(Read::all()).map(|updates| Ok(updates?))),
        };
        let state = matches!(method, Method::Accumulate(_)).then(|| Output::new(shards.schema(Part::STATE)));
        let destination = Destination::Spine(Box::new(Output::new(shards.schema(Part::ROWS)).within(room)));
        let outputs = |meter: Meter| Outputs { meter, rows: destination, state };
        let operator = match method {
            Method::Upsert => unreachable!("upserts have a reduction of their own"),
            Method::Accumulate(sums) => {
                Operator::Accumulate(sums.clone(), Stored { rows, state: shards.snapshot(Part::STATE) })
            }
            Method::Select(Reducer::Distinct) => Operator::Clamp(Clamp::new(1)),
            Method::Select(Reducer::Positive) => Operator::Clamp(Clamp::new(i64::MAX)),
            Method::Select(reducer) => Operator::Select(reducer.clone()),
        };
        let key_columns = input.schema().key().len();
        let task = Task::new(|meter| operator.run(stream, key_columns, span, outputs(meter)));
        Reduction { task, input_bytes: input.resident_bytes() }
    }

    fn of_window(window: Window, changes: Batch, span: Span, room: Room, shards: &mut Shards) -> Reduction {
        let pending_bytes = shards.pending_bytes();
        shards.push(Part::STATE, changes.clone());
        // In a pass the same chunks count as pending.
        let input_bytes = changes.resident_bytes().saturating_sub(shards.pending_bytes() - pending_bytes);
        let spines = window::Spines { changes, input: shards.probed(Part::STATE), output: shards.probed(Part::ROWS) };
        let task = Task::new(|meter| async move {
            Ok(vec![(Part::ROWS, window::reduce(window, spines, span, room, meter).await?)])
        });
        Reduction { task, input_bytes }
    }

    pub fn is_blocked(&mut self) -> bool {
        self.task.is_blocked()
    }

    /// Does a millisecond or so of work. At the end, gives the batches.
    pub fn step(&mut self) -> Result<Option<Vec<(Part, Batch)>>> {
        self.task.step().transpose()
    }

    /// What it has cost, as a number of rows read.
    pub fn read_updates(&self) -> usize {
        self.task.cost().fuel / FUEL_PER_UPDATE
    }

    /// About the memory that dropping it would free.
    pub fn size_bytes(&self) -> usize {
        self.input_bytes + self.task.cost().held_bytes
    }
}

/// A [`Method`], with what it reads besides its input.
enum Operator {
    Accumulate(Arc<Sums>, Stored),
    Clamp(Clamp),
    Select(Reducer),
}

impl Operator {
    async fn run(
        mut self,
        input: impl Iterator<Item = Result<Updates>>,
        key_columns: usize,
        span: Span,
        mut out: Outputs,
    ) -> Result<Vec<(Part, Batch)>> {
        let mut keys = WholeKeys::new(key_columns);
        for portion in input {
            let portion = portion?;
            out.meter.await_reads().await;
            out.meter.spend(portion.len().max(MIN_PORTION_FUEL)).await;
            out.meter.spend_bytes(size_bytes(&portion)).await;
            match &mut self {
                _ if portion.is_empty() => {}
                Operator::Clamp(clamp) => {
                    out.push_rows(clamp.push(&portion, span)?).await?;
                    out.finish_keys()?;
                }
                _ => {
                    let held_bytes = keys.unfinished_bytes;
                    let wholes = keys.push(portion)?;
                    self.reduce(wholes, key_columns, span, &mut out).await?;
                    out.meter.release(WORKING_MEMORY_FACTOR * held_bytes);
                    out.meter.hold(WORKING_MEMORY_FACTOR * keys.unfinished_bytes);
                }
            }
        }
        self.reduce(keys.finish()?, key_columns, span, &mut out).await?;
        out.finish().await
    }

    async fn reduce(&mut self, wholes: Vec<Whole>, key_columns: usize, span: Span, out: &mut Outputs) -> Result<()> {
        for whole in wholes {
            match self {
                Operator::Accumulate(sums, stored) => sums.reduce(whole, stored, span, out).await?,
                Operator::Select(reducer) => select::reduce(reducer, whole, key_columns, span, out).await?,
                Operator::Clamp(_) => unreachable!("it takes portions as they come"),
            }
            out.finish_keys()?;
        }
        Ok(())
    }
}
