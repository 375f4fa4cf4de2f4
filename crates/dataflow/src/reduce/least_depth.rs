//! Decides which rows a recursion has at each depth, over one span on one worker.
//!
//! A **candidate** is a row with a depth, as the anchor or the step gives it. Under `UNION`, a row counts once, at the least
//! depth at which it is a candidate. So rows in a cycle can't hold each other up: each rests on a shallower one.
//!
//! Depths are settled in rising order. When one is, its candidates and all shallower ones are final, so no row is settled twice
//! at a depth, and nothing is given that a later depth takes back. The **agenda** has the rows to look at, by depth. A row that
//! has gained or lost all its candidates so far is looked at again at the depth of its next, and no sooner.
//!
//! Nothing enters the spines until the agenda is empty.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, Int32Array, UInt32Array};
use arrow::datatypes::Int32Type;
use repr::{HashRanges, SqlState, Time};
use trace::{Batch, Read, Snapshot, Times, Updates};

use super::Room;
use super::keys::{Groups, WholeKeys, runs};
use super::outputs::Output;
use super::select::for_each_key;
use super::task::{Meter, Task};
use super::{FUEL_PER_UPDATE, MIN_PORTION_FUEL};
use crate::fault::Result;
use crate::linear::WORKING;
use crate::part::Part;
use crate::plan::Recursion;
use crate::probed::Probed;
use crate::reader::error_rows;
use crate::round::MergeBuffer;
use crate::shards::Shards;
use crate::sorter::size_bytes;
use crate::span::Span;

/// Under `UNION ALL`, counts grow exponentially in most cycles. A row with more copies at one depth is an error row, which leaves
/// as many bits again for the step to multiply by.
const MAX_COPIES: i128 = 1 << 32;
/// Each level probes all the batches of the span's candidates, so those are merged early.
const CANDIDATES_FAN_IN: usize = 4;
/// The depth that a row is given on the agenda when it only waits to be looked at again. It then cancels no candidate.
const REVISIT: i32 = -1;

/// What follows once what an exchange has brought is taken in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    /// Changes are still on their way through the step.
    PassOn,
    Settle(i32),
    Finish,
}

/// All that a recursion has made so far in a span.
pub(crate) struct Levels {
    recursion: Arc<Recursion>,
    /// The key hashes that lack the span. The others' spines have it already, and get nothing.
    lacking: HashRanges,
    room: Room,
    /// For each spine.
    made: BTreeMap<Part, MergeBuffer>,
    agenda: BTreeMap<i32, Due>,
    agenda_bytes: usize,
    /// The depth of all the candidates that come from now on, if that is known.
    coming_depth: Option<i32>,
    /// What the meter has been told of its size.
    held_bytes: usize,
}

/// The rows to look at at one depth.
#[derive(Default)]
struct Due {
    batches: Vec<Batch>,
    unsorted: Vec<Updates>,
    size_bytes: usize,
}

/// What one turn came to.
#[derive(Default)]
pub(crate) struct Turned {
    /// For the step to read, or at the end for the spines.
    pub batches: BTreeMap<Part, Batch>,
    pub errors: Vec<Updates>,
}

/// A recursion's work between two exchanges.
pub(crate) struct Turn(Task<Result<(Levels, Turned)>>);

impl Turn {
    pub fn is_blocked(&mut self) -> bool {
        self.0.is_blocked()
    }

    /// Does a millisecond or so of work.
    pub fn step(&mut self) -> Result<Option<(Levels, Turned)>> {
        self.0.step().transpose()
    }

    /// What it has cost, as a number of rows read.
    pub fn read_updates(&self) -> usize {
        self.0.cost().fuel / FUEL_PER_UPDATE
    }

    pub fn size_bytes(&self) -> usize {
        self.0.cost().held_bytes
    }
}

impl Levels {
    pub fn new(recursion: Arc<Recursion>, shards: &Shards, span: Span, lacking: HashRanges, room: Room) -> Levels {
        let buffer = |(part, spine): (Part, &trace::Spine)| {
            let buffer = MergeBuffer::new(spine.schema()).spilling(room.spillway.clone());
            (part, if part == candidates_part(&recursion) { buffer.with_fan_in(CANDIDATES_FAN_IN) } else { buffer })
        };
        Levels {
            made: shards.spines().map(buffer).collect(),
            recursion,
            lacking,
            room,
            agenda: BTreeMap::new(),
            agenda_bytes: 0,
            coming_depth: span.lower.is_none().then_some(0),
            held_bytes: 0,
        }
    }

    /// The least depth on the agenda.
    pub fn least_depth(&self) -> Option<i32> {
        self.agenda.keys().next().copied()
    }

    pub fn size_bytes(&self) -> usize {
        self.agenda_bytes + self.made.values().map(MergeBuffer::size_bytes).sum::<usize>()
    }

    /// Takes in what has `arrived`, and does what is `next`.
    pub fn turn(mut self, arrived: Vec<(Part, MergeBuffer)>, next: Next, shards: &Shards, span: Span) -> Turn {
        let stored = shards.probed(candidates_part(&self.recursion));
        Turn(Task::new(move |mut meter| async move {
            let (meter, mut turned) = (&mut meter, Turned::default());
            self.held_bytes = 0;
            meter.hold(arrived.iter().map(|(_, buffer)| buffer.size_bytes()).sum());
            self.tell_size(meter);
            for (part, buffer) in arrived {
                let batch = close(buffer, meter).await;
                if part == Part::ROWS {
                    self.file(&batch, meter).await?;
                    self.keep(candidates_part(&self.recursion), &batch, meter).await;
                } else {
                    self.keep(part, &batch, meter).await;
                    turned.batches.insert(part, batch);
                }
            }
            match next {
                Next::PassOn => {}
                Next::Settle(depth) => turned = self.settle(depth, stored, span, meter).await?,
                Next::Finish => {
                    assert!(self.agenda.is_empty(), "a recursion ends when no worker has a row left to look at");
                    for (part, buffer) in std::mem::take(&mut self.made) {
                        turned.batches.insert(part, close(buffer, meter).await);
                    }
                }
            }
            Ok((self, turned))
        }))
    }

    fn tell_size(&mut self, meter: &mut Meter) {
        meter.release(self.held_bytes);
        self.held_bytes = self.size_bytes();
        meter.hold(self.held_bytes);
    }

    async fn keep(&mut self, part: Part, batch: &Batch, meter: &mut Meter) {
        let buffer = self.made.get_mut(&part).expect("only what has a spine is exchanged");
        let slices = self.lacking.ranges().iter().map(|&range| batch.slice(range));
        slices.filter(|slice| !slice.is_empty()).for_each(|slice| buffer.push(slice));
        while buffer.work() {
            meter.spend(buffer.step_updates()).await;
        }
        self.tell_size(meter);
    }

    /// Puts changed candidates on the agenda.
    async fn file(&mut self, candidates: &Batch, meter: &mut Meter) -> Result<()> {
        if let Some(depth) = self.coming_depth {
            self.due(depth, candidates.resident_bytes()).batches.push(candidates.clone());
            return Ok(());
        }
        for updates in candidates.read(Read::all()) {
            let updates = updates?;
            meter.await_reads().await;
            meter.spend(updates.len() * FUEL_PER_UPDATE).await;
            self.file_rows(&updates, (0..).zip(depths(&updates).iter().copied()))?;
            self.tell_size(meter);
        }
        Ok(())
    }

    /// Puts some `rows` of `updates` on the agenda, each at a depth.
    fn file_rows(&mut self, updates: &Updates, rows: impl IntoIterator<Item = (u32, i32)>) -> Result<()> {
        let mut by_depth = BTreeMap::<i32, Vec<u32>>::new();
        rows.into_iter().for_each(|(row, depth)| by_depth.entry(depth).or_default().push(row));
        for (depth, rows) in by_depth {
            let rows = updates.take(&rows.into())?;
            self.due(depth, size_bytes(&rows)).unsorted.push(rows);
        }
        Ok(())
    }

    fn due(&mut self, depth: i32, more_bytes: usize) -> &mut Due {
        self.agenda_bytes += more_bytes;
        let due = self.agenda.entry(depth).or_default();
        due.size_bytes += more_bytes;
        due
    }

    /// Gives the changes to the rows at `depth`, which are the step's working rows.
    async fn settle(&mut self, depth: i32, stored: Probed, span: Span, meter: &mut Meter) -> Result<Turned> {
        assert!(self.least_depth().is_none_or(|least| least >= depth), "depths are settled in rising order");
        self.coming_depth = Some(depth + 1);
        let mut turned = Turned::default();
        let Some(Due { mut batches, unsorted, size_bytes }) = self.agenda.remove(&depth) else { return Ok(turned) };
        let (schema, room) = (self.recursion.candidates.clone(), self.room.clone());
        if !unsorted.is_empty() {
            let mut sorted = Output::new(&schema).within(room.clone());
            for updates in unsorted {
                sorted.push(updates, meter).await?;
            }
            batches.push(sorted.finish(meter).await?);
        }
        let stays_in_memory = !self.should_spill(&batches);
        let candidates = stored.plus(Snapshot::of(&schema, self.made[&candidates_part(&self.recursion)].batches()));
        let read = Read::history(span.lower.unwrap_or(span.floor), span.upper);
        let histories = for_each_key(&Snapshot::of(&schema, batches), Read::all(), move |keys, count| {
            Ok(candidates.probe(keys, count, read.clone())?.map(|matches| Ok(matches?.updates)))
        });
        let key_columns = schema.key().len();
        let mut keys = WholeKeys::new(key_columns);
        let mut working = Output::new(&schema).within(room.clone());
        let mut rows = Output::new(self.made[&Part::ROWS].schema()).within(room);
        for portion in histories.map(Some).chain([None]) {
            let portion = portion.transpose()?;
            meter.await_reads().await;
            meter.spend(portion.as_ref().map_or(0, |it| (it.len() * FUEL_PER_UPDATE).max(MIN_PORTION_FUEL / 8))).await;
            for whole in if let Some(portion) = portion { keys.push(portion)? } else { keys.finish()? } {
                let mut changes = self.decide(&whole.into_groups(key_columns)?, depth, span, &mut turned.errors)?;
                working.push(changes.clone(), meter).await?;
                if self.recursion.is_distinct() {
                    changes.columns.pop();
                    rows.push(changes, meter).await?;
                }
                // That saves a merge, but an output spills only what it has to merge.
                if stays_in_memory {
                    working.finish_keys(meter)?;
                    rows.finish_keys(meter)?;
                }
            }
        }
        self.agenda_bytes -= size_bytes;
        let rows = rows.finish(meter).await?;
        self.keep(Part::ROWS, &rows, meter).await;
        turned.batches.insert(WORKING, working.finish(meter).await?);
        Ok(turned)
    }

    /// Whether what comes of a `level` goes to disk, since no pass can cut it. Not once the spines have all the disk that
    /// the view may take: one that explodes then fills memory, and is emptied.
    fn should_spill(&self, level: &[Batch]) -> bool {
        let bytes = |batches: &[Batch]| batches.iter().map(Batch::size_bytes).sum::<usize>();
        self.room.spillway.as_ref().is_some_and(|spillway| {
            bytes(level) > spillway.max_resident_bytes
                && self.made.values().map(|buffer| bytes(&buffer.batches())).sum::<usize>() <= spillway.max_bytes
        })
    }

    /// The changes at `depth` to the rows of which `groups` has all the candidates.
    fn decide(&mut self, groups: &Groups, depth: i32, span: Span, errors: &mut Vec<Updates>) -> Result<Updates> {
        let history = &groups.updates;
        let is_distinct = self.recursion.is_distinct();
        let max_depth = self.recursion.definition.max_depth;
        let max_copies = if depth > max_depth { 0 } else { MAX_COPIES };
        let (mut kept, mut failed, mut revisits) = (Changes::default(), Changes::default(), Vec::new());
        let all_candidates = runs(&history.columns, history.len())?;
        let (mut rest, mut row) = (&all_candidates[..], Row::default());
        for key in &groups.ranges {
            let candidates;
            (candidates, rest) = rest.split_at(rest.iter().take_while(|it| it.start < key.end).count());
            let next_depth = row.load(history, candidates, depth);
            let mut last = row.replay(span.lower, is_distinct);
            let (was_found, mut is_unsettled) = (last.is_found, false);
            while let Some(time) = row.next_time() {
                let now = row.replay(Some(time), is_distinct);
                if now.chosen != last.chosen {
                    for (sign, (first, count)) in
                        [(-1, last.chosen), (1, now.chosen)].into_iter().filter_map(|(sign, it)| Some((sign, it?)))
                    {
                        match count.abs() > max_copies {
                            true => failed.push(first, time, sign),
                            false => kept.push(first, time, sign * count as i64),
                        }
                    }
                }
                is_unsettled |= now.is_found != was_found;
                last = now;
            }
            revisits.extend(next_depth.filter(|_| is_unsettled).map(|next| (key.start as u32, next)));
        }
        if !revisits.is_empty() {
            let mut marked = Updates::new(history.columns.clone(), span.upper, vec![1; history.len()]);
            marked.columns.pop();
            marked.columns.push(Arc::new(Int32Array::from_value(REVISIT, history.len())));
            self.file_rows(&marked, revisits)?;
        }
        if !failed.rows.is_empty() {
            let excess = match depth > max_depth {
                true => format!("has not ended after {max_depth} levels"),
                false => format!("has more than {MAX_COPIES} copies of a row at one level"),
            };
            let error = repr::Error::new(SqlState::new(b"54001"), format!("a recursion {excess}: is there a cycle?"));
            let (failed, message) = (failed.of(history, span)?, error.raise().strip_backtrace());
            errors.push(error_rows(&failed, vec![message; failed.len()], &[])?);
        }
        kept.of(history, span)
    }
}

/// Under `UNION ALL` the candidates are the rows.
fn candidates_part(recursion: &Recursion) -> Part {
    if recursion.is_distinct() { Part::STATE } else { Part::ROWS }
}

fn depths(candidates: &Updates) -> &[i32] {
    candidates.columns.last().expect("a candidate has a depth").as_primitive::<Int32Type>().values()
}

async fn close(mut buffer: MergeBuffer, meter: &mut Meter) -> Batch {
    loop {
        match buffer.close() {
            Some(batch) => return batch,
            None => meter.spend(buffer.step_updates()).await,
        }
    }
}

/// One row's candidates up to the depth that is being settled, replayed in order of time.
#[derive(Default)]
struct Row {
    /// Each with its first update, whether it is shallower, and its count so far.
    candidates: Vec<(usize, bool, i128)>,
    /// The updates that are left, each with its candidate's position. The earliest is last.
    updates: Vec<(Time, usize, i64)>,
    /// How many of the shallower candidates have a positive count.
    shallower: usize,
    /// The positions of the others. There are several only if a value has several spellings.
    at_depth: Vec<usize>,
}

/// Where a row stands at one time.
struct Standing {
    /// Whether it has a candidate at the depth or above it.
    is_found: bool,
    /// If it counts at the depth: its candidate's first update, and how often.
    chosen: Option<(usize, i128)>,
}

impl Row {
    /// Starts on the row that has these `candidates` in `history`. Gives the least of their depths beyond `depth`.
    fn load(&mut self, history: &Updates, candidates: &[Range<usize>], depth: i32) -> Option<i32> {
        let depths = depths(history);
        self.candidates.clear();
        self.at_depth.clear();
        self.shallower = 0;
        for updates in candidates.iter().filter(|updates| depths[updates.start] <= depth) {
            let (position, is_shallower) = (self.candidates.len(), depths[updates.start] < depth);
            self.updates.extend(updates.clone().map(|at| (history.times.get(at), position, history.diffs[at])));
            self.candidates.push((updates.start, is_shallower, 0));
            self.at_depth.extend((!is_shallower).then_some(position));
        }
        self.updates.sort_unstable_by(|first, second| second.cmp(first));
        candidates.iter().map(|updates| depths[updates.start]).filter(|&own| own > depth).min()
    }

    fn next_time(&self) -> Option<Time> {
        self.updates.last().map(|update| update.0)
    }

    fn replay(&mut self, through: Option<Time>, is_distinct: bool) -> Standing {
        while let Some((_, position, diff)) = self.updates.pop_if(|update| Some(update.0) <= through) {
            let (_, is_shallower, count) = &mut self.candidates[position];
            self.shallower -= usize::from(*is_shallower && *count > 0);
            *count += i128::from(diff);
            self.shallower += usize::from(*is_shallower && *count > 0);
        }
        let counted = |&position: &usize| {
            let (first, _, count) = self.candidates[position];
            Some((first, if is_distinct { count.clamp(0, 1) } else { count })).filter(|(_, count)| *count != 0)
        };
        let chosen = self.at_depth.iter().find_map(counted).filter(|_| self.shallower == 0);
        Standing { is_found: self.shallower > 0 || chosen.is_some(), chosen }
    }
}

/// Updates whose rows are among those of a history.
#[derive(Default)]
struct Changes {
    rows: Vec<u32>,
    times: Vec<u64>,
    diffs: Vec<i64>,
}

impl Changes {
    fn push(&mut self, row: usize, time: Time, diff: i64) {
        self.rows.push(row as u32);
        self.times.push(time.0);
        self.diffs.push(diff);
    }

    fn of(self, history: &Updates, span: Span) -> Result<Updates> {
        let times = if span.is_instant() { Times::One(span.upper) } else { Times::Each(self.times.into()) };
        Ok(Updates::new(history.take(&UInt32Array::from(self.rows))?.columns, times, self.diffs))
    }
}
