//! The sending side of a stage: computes one arrangement's updates, and sorts them into batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use trace::{Batch, PlaceSet, Schema, Time, Updates};

use crate::fault::Result;
use crate::hot::{self, HotKeys};
use crate::linear::{Context, Piece, in_places};
use crate::program::{Guests, Program};
use crate::reduce::{Combiner, Method, ordered_writes, overflow_errors};
use crate::shards::Part;
use crate::sorter::{Sorter, text_bytes};
use crate::span::Span;
use crate::worker::Input;

/// The rows that one step reads.
const STEP_UPDATES: usize = 32_000;
/// What a piece counts for at least, since even an empty one took work.
const LEAST_PIECE_UPDATES: usize = 1_000;
const SAMPLED_PIECES: usize = 64;
/// Input is taken in slices of at most this many rows, and about this much text.
const SLICE_UPDATES: usize = 16_000;
const SLICE_TEXT_BYTES: usize = 2 << 20;

/// What one piece of a source gave.
struct Yield {
    read_updates: usize,
    outputs: Vec<(Part, Updates)>,
}

type Yields = Box<dyn Iterator<Item = Result<Yield>> + Send>;

pub(super) struct Job {
    program: Arc<Program>,
    /// `None` once it is used up.
    yields: Option<Yields>,
    combiner: Option<Combiner>,
    sorters: BTreeMap<Part, Sorter>,
    /// In a rebuild, the only places for which updates are wanted.
    pub wanted: Option<PlaceSet>,
    pub read_updates: usize,
    pub is_sample: bool,
}

impl Job {
    fn new(program: &Arc<Program>, yields: impl Iterator<Item = Result<Yield>> + Send + 'static) -> Job {
        let yields = Some(Box::new(yields) as Yields);
        Job {
            program: program.clone(),
            yields,
            combiner: None,
            sorters: BTreeMap::new(),
            wanted: None,
            read_updates: 0,
            is_sample: false,
        }
    }

    /// Takes a table's input into the tick `time`.
    pub fn admit(program: &Arc<Program>, inputs: Vec<Input>, time: Time) -> Job {
        let upsert = program.method.is_some();
        let slices = inputs.into_iter().flat_map(move |Input { updates, producer, ordinal, .. }| {
            let rows = (updates.len() / (text_bytes(&updates) / SLICE_TEXT_BYTES + 1)).clamp(1, SLICE_UPDATES);
            (0..updates.len()).step_by(rows).map(move |first| {
                let slice = Updates { times: time.into(), ..updates.slice(first, rows.min(updates.len() - first)) };
                let slice =
                    if upsert { ordered_writes(slice, &producer, ordinal.saturating_add(first as u64)) } else { slice };
                Ok(Yield { read_updates: slice.len(), outputs: vec![(Part::ROWS, slice)] })
            })
        });
        Job::new(program, slices)
    }

    /// Runs a derived arrangement's flow, and puts its hot keys' rows where they belong.
    pub fn derive(context: &Context) -> Result<Job> {
        let (program, span) = (&context.own.program, context.span);
        let mut sources: Vec<Yields> = Vec::new();
        let hot = context.hot.get(&context.id);
        for branch in program.branches.iter().cloned() {
            let schema = program.parts[Part::ROWS.index()].clone();
            let placing = Placing { schema, hot: hot.cloned(), wanted: context.wanted.cloned() };
            sources.push(Box::new(branch.source.read(&branch.needed, context)?.map(move |piece| {
                let (piece, mut errors) = (piece?, Vec::new());
                let read_updates = piece.len();
                let rows = branch.apply(piece, &mut errors)?.map(|rows| placing.place(rows, span));
                let mut outputs = rows.transpose()?.unwrap_or_default();
                outputs.extend(errors.into_iter().map(|errors| (Part::ERRORS, errors)));
                Ok(Yield { read_updates, outputs })
            })));
        }
        if hot.is_some() {
            let moves = hot::own_moves(&context.rows(context.id)?, span);
            sources.push(Box::new(
                moves.map(|moves| moves.map(|moves| Yield { read_updates: moves[0].len(), outputs: placed(moves) })),
            ));
        }
        let mut job = Job::new(program, sources.into_iter().flatten());
        if let Some(Method::Accumulate(sums)) = &program.method {
            job.combiner = Some(Combiner::new(sums.clone(), span)?);
        }
        Ok(job)
    }

    /// Makes a job's first batch of rows a sample, to be looked at and not sent.
    pub fn sampled(self) -> Job {
        let yields = self.yields.map(|yields| Box::new(yields.take(SAMPLED_PIECES)) as Yields);
        Job { yields, is_sample: true, ..self }
    }

    /// Keeps the guests of an arrangement's joins up to date.
    pub fn host(context: &Context) -> Result<Job> {
        let mut sources = Vec::new();
        for &Guests { host, guest, host_is_left, part } in &context.own.program.guests {
            let Some(hosts) = context.hot.get(&host) else { continue };
            let mut rows = context.rows(guest)?;
            rows.spread.take_if(|_| !host_is_left);
            let copies = hot::guests(&rows, hosts.clone(), context.span);
            sources.push(copies.map(move |copies| {
                copies.map(|copies| Yield { read_updates: copies.len(), outputs: vec![(part, copies)] })
            }));
        }
        Ok(Job::new(&context.own.program, sources.into_iter().flatten()))
    }

    /// Turns the sums that overflowed on this worker, or stopped doing so, into error rows.
    pub fn audit(program: &Arc<Program>, span: Span, state: &trace::Snapshot) -> Job {
        let key_columns = state.schema().key().len();
        let errors = state.read(span.changes()).map(move |state| {
            let state = state?;
            Ok(Yield { read_updates: 0, outputs: vec![(Part::ERRORS, overflow_errors(state, key_columns)?)] })
        });
        Job::new(program, errors)
    }

    pub fn is_done(&self) -> bool {
        self.yields.is_none() && self.sorters.values().all(Sorter::is_empty)
    }

    /// Sorts one batch, or else reads some thousands of rows.
    pub fn step(&mut self) -> Result<Option<(Part, Batch)>> {
        let used_up = self.yields.is_none();
        let mut ripe = self.sorters.iter_mut().filter(|(_, sorter)| sorter.is_full() || used_up && !sorter.is_empty());
        if let Some((part, sorter)) = ripe.next() {
            return Ok(Some((*part, sorter.flush()?)));
        }
        let mut step_updates = 0;
        while step_updates < STEP_UPDATES && !self.sorters.values().any(Sorter::is_full) {
            let Some(next) = self.yields.as_mut().and_then(Iterator::next).transpose()? else {
                self.yields = None;
                let mut partials = Vec::new();
                self.combiner.take().map(|mut combiner| combiner.flush(&mut partials)).transpose()?;
                partials.into_iter().for_each(|partials| self.queue(Part::ROWS, partials));
                break;
            };
            step_updates += next.read_updates.max(LEAST_PIECE_UPDATES);
            next.outputs.into_iter().try_for_each(|(part, updates)| self.take(part, updates))?;
        }
        self.read_updates += step_updates;
        Ok(None)
    }

    fn take(&mut self, part: Part, mut updates: Updates) -> Result<()> {
        if let Some(wanted) = &self.wanted {
            let schema = &self.program.parts[part.index()];
            updates =
                updates.filter(&in_places(schema, &updates.columns[..schema.key().len()], updates.len(), wanted)?)?;
        }
        match &mut self.combiner {
            _ if updates.is_empty() => {}
            Some(combiner) if part == Part::ROWS => {
                let mut partials = Vec::new();
                combiner.push(&updates, &mut partials)?;
                partials.into_iter().for_each(|partials| self.queue(part, partials));
            }
            _ => self.queue(part, updates),
        }
        Ok(())
    }

    fn queue(&mut self, part: Part, updates: Updates) {
        let schema = self.program.exchanged(part).expect("a job writes only its own arrangement's parts");
        self.sorters.entry(part).or_insert_with(|| Sorter::new(schema)).push(updates);
    }
}

/// What decides where a flow's rows go.
struct Placing {
    schema: Schema,
    hot: Option<Arc<HotKeys>>,
    wanted: Option<PlaceSet>,
}

impl Placing {
    fn place(&self, mut rows: Piece, span: Span) -> Result<Vec<(Part, Updates)>> {
        match (&self.hot, &self.wanted) {
            (Some(hot), _) => return hot::place_new(&self.schema, hot, &rows.into_updates()?, span).map(placed),
            // Now, so that the other columns are built only for the rows that stay.
            (None, Some(wanted)) => rows.keep_places(&self.schema, wanted)?,
            (None, None) => {}
        }
        Ok(vec![(Part::ROWS, rows.into_updates()?)])
    }
}

fn placed([home, spread]: [Updates; 2]) -> Vec<(Part, Updates)> {
    vec![(Part::ROWS, home), (Part::SPREAD, spread)]
}
