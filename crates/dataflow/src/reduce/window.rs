//! Window functions, at a cost that follows the rows whose answers change, and the rows in their frames.
//!
//! The input is kept in the window's order. A *stretch* of a partition is read around a change, and grows until it holds the
//! frames of the rows that the change may affect. Its history is then replayed. A frame that starts with the partition needs only the
//! carry of the stretch's first row, which is in the earlier output. The stretch moves on for as long as it meets changes or
//! its carry has changed, and then jumps to the next change. At any one time each row is answered in at most one stretch
//! (`cuts`), and what is held follows the frames, however many rows have changed.

mod answers;
mod cuts;
mod frames;
mod loaded;
mod partial;
mod reach;
mod results;

use std::collections::{BTreeSet, VecDeque};

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use repr::Time;
use trace::{Batch, Chunk, KeyCursor, Read, Seeker, Snapshot, Targets, Towards, Updates};

use super::keys::{Groups, Whole, continues};
use super::outputs::{Destination, Output, Outputs};
use super::portions::Position;
use super::task::Meter;
use super::{FUEL_PER_UPDATE, Room};
use crate::fault::{Fault, Result};
use crate::probed::Probed;
use crate::round::MergeBuffer;
use crate::sorter::size_bytes;
use crate::span::Span;
use crate::window::Window;
use answers::Answerer;
use cuts::{Cuts, Remainder};
use loaded::Loaded;
use reach::{Margins, Reach, Start};

/// The stretches of several keys are read together, up to about so many bytes.
const GATHERED_BYTES: usize = 256 << 10;
/// A stretch moves on by at most so many updates, unless its frames have more.
const MAX_STRIDE: usize = 4_096;
/// The same in bytes.
const STRIDE_BYTES: usize = 2 << 20;
/// Reading through so many updates costs about as much as jumping over them.
const JUMP_UPDATES: usize = 32;
const SEEK_FUEL: usize = 64;

/// The spines of a window, with `changes` already among its `input`.
pub(super) struct Spines {
    pub changes: Batch,
    pub input: Probed,
    pub output: Probed,
}

pub(super) async fn reduce(window: Window, spines: Spines, span: Span, room: Room, mut meter: Meter) -> Result<Batch> {
    let schema = spines.output.all.schema();
    let mut made = MergeBuffer::new(schema).spilling(room.spillway.clone());
    for part in parts_of(span, &spines.changes, room.sorted_bytes) {
        let output = spines.output.clone().plus(Snapshot::of(schema, made.batches()));
        let rows = Destination::Spine(Box::new(Output::new(schema).within(room.clone())));
        let mut out = Outputs { meter, rows, state: None };
        reduce_part(&window, &spines, output, part, &mut out).await?;
        let Outputs { meter: back, rows: Destination::Spine(rows), .. } = out else { unreachable!("it was made so") };
        meter = back;
        made.push(rows.finish(&mut meter).await?);
        while made.work() {
            meter.spend_step().await;
        }
        meter.hold_only(made.size_bytes());
    }
    loop {
        match made.close() {
            Some(batch) => return Ok(batch),
            None => meter.spend_step().await,
        }
    }
}

/// A stretch keeps the rows that were a partition's last at each time that it replays. So a span is cut into parts with so few times
/// that one of the widest rows for each takes about `max_bytes`. Ordinary rows need no cut.
fn parts_of(span: Span, changes: &Batch, max_bytes: usize) -> Vec<Span> {
    let row_bytes = changes.chunks().iter().map(|chunk| chunk.size_bytes() / chunk.len()).max().unwrap_or(0);
    let is_inside = |time: &Time| Some(*time) > span.lower && (span.floor..span.upper).contains(time);
    let times = BTreeSet::from_iter(changes.chunks().iter().map(Chunk::max_time).filter(is_inside));
    let times_a_part = (max_bytes / row_bytes.max(1)).max(1);
    let uppers = times.into_iter().skip(times_a_part - 1).step_by(times_a_part).chain([span.upper]);
    let mut lower = span.lower;
    uppers.map(|upper| Span { lower: lower.replace(upper), floor: span.floor, upper }).collect()
}

/// `output` is complete up to the start of `span`.
async fn reduce_part(window: &Window, spines: &Spines, output: Probed, span: Span, out: &mut Outputs) -> Result<()> {
    let changes = Snapshot::of(spines.changes.schema(), [spines.changes.clone()]);
    let key_columns = changes.schema().key().len();
    let in_span = Read { after: span.lower, through: span.upper, ..Read::all() };
    let history = |lower| spines.input.seeker(Read::history(lower, span.upper));
    let mut reducer = WindowReducer {
        window,
        reach: &Reach::of(window),
        span,
        key_columns,
        changes: changes.seeker(in_span.clone()),
        input: span.lower.map_or_else(|| changes.seeker(in_span.clone()), history),
        output: output.seeker(Read::contents(span.lower.unwrap_or_default())),
    };
    let mut last: Option<Updates> = None;
    for portion in changes.read(in_span) {
        let portion = portion?;
        out.meter.await_reads().await;
        out.meter.spend(portion.len().max(SEEK_FUEL)).await;
        if portion.is_empty() {
            continue;
        }
        let was_reduced = last.as_ref().map_or(Ok(false), |last| continues(last, &portion, key_columns))?;
        let changed = Groups::of(last.insert(portion).clone(), key_columns)?;
        let keys = &changed.ranges[usize::from(was_reduced)..];
        let firsts = changed.updates.take(&UInt32Array::from_iter_values(keys.iter().map(|key| key.start as u32)))?;
        reducer.reduce_keys(&firsts, &Vec::from_iter(keys.iter().map(|key| key.len())), out).await?;
    }
    spines.input.note_skipped(reducer.input.skipped_updates());
    spines.output.note_skipped(reducer.output.skipped_updates());
    Ok(())
}

struct WindowReducer<'a> {
    window: &'a Window,
    reach: &'a Reach,
    span: Span,
    key_columns: usize,
    changes: Seeker,
    input: Seeker,
    /// As it was before the span.
    output: Seeker,
}

/// Consecutive rows of one partition, after those that the last stretch has left to it. Each has its history.
struct Stretch {
    cursor: KeyCursor,
    /// None is empty.
    portions: VecDeque<Updates>,
    /// `None` until it is known to go back far enough.
    start: Option<Cuts>,
}

impl Stretch {
    fn len(&self) -> usize {
        self.portions.iter().map(Updates::len).sum()
    }
}

impl WindowReducer<'_> {
    /// `firsts` has the first change of each key, and `change_counts` how many are known to follow from there.
    async fn reduce_keys(&mut self, firsts: &Updates, change_counts: &[usize], out: &mut Outputs) -> Result<()> {
        let targets = self.input.targets(&firsts.columns, firsts.len())?;
        let margin = self.reach.likely_margin();
        let mut cursors = Vec::new();
        for (key, change_count) in change_counts.iter().enumerate() {
            let mut cursor = seek(&mut self.input, &targets, key, &mut out.meter).await;
            extend(&mut self.input, &mut cursor, Towards::Start, margin, &mut out.meter).await;
            let found = extend(
                &mut self.input,
                &mut cursor,
                Towards::End,
                margin + change_count + JUMP_UPDATES,
                &mut out.meter,
            )
            .await;
            if found == 0 {
                return Err(Fault("a window's input lacks a row that has changed".into()));
            }
            cursors.push((key, cursor));
            if self.input.gathered_bytes() >= GATHERED_BYTES || key + 1 == firsts.len() {
                for unfinished in self.finish_together(std::mem::take(&mut cursors), out).await? {
                    self.reduce_alone(&firsts.slice(unfinished, 1), change_counts[unfinished], out).await?;
                }
                out.finish_keys()?;
            }
        }
        Ok(())
    }

    /// Answers the keys whose first stretch is enough, as it is for small ones and for those that grow at their end. Gives the others.
    async fn finish_together(&mut self, cursors: Vec<(usize, KeyCursor)>, out: &mut Outputs) -> Result<Vec<usize>> {
        let stretches = Whole::Keys(Groups::of(self.input.take_gathered()?, self.key_columns)?);
        let loaded = Loaded::of(self.window, stretches, self.key_columns, &mut out.meter).await?;
        assert_eq!(loaded.keys(), cursors.len(), "each cursor has taken rows of its own key");
        let mut margins = Margins::new(self.reach, self.span);
        let mut unfinished = Vec::new();
        let mut ready = Vec::new();
        for (index, (key, cursor)) in cursors.into_iter().enumerate() {
            let rows = loaded.key(index);
            let start = match (cursor.has_reached(Towards::Start), cursor.has_reached(Towards::End)) {
                (_, false) => None,
                (true, true) => Some(Start::OF_PARTITION),
                (false, true) => margins.measure(rows, &mut out.meter).await.start(rows),
            };
            match start {
                Some(start) => ready.push((rows, start)),
                None => unfinished.push(key),
            }
        }
        let carriers = Vec::from_iter(ready.iter().map(|(_, start)| start.carrier));
        let carries = self.stored_carries(&loaded, &carriers, &mut out.meter).await?;
        let starts = Vec::from_iter(ready.iter().zip(carries).map(|((_, start), carry)| start.with(carry)));
        let mut answerer = Answerer::new(self.window, self.reach, self.span, &loaded);
        for ((rows, _), start) in ready.into_iter().zip(&starts) {
            answerer.answer(rows, start, None, out).await?;
        }
        answerer.give(out).await?;
        Ok(unfinished)
    }

    /// Answers one key, a stretch at a time.
    async fn reduce_alone(&mut self, first_change: &Updates, change_count: usize, out: &mut Outputs) -> Result<()> {
        let mut margins = Margins::new(self.reach, self.span);
        let mut stretch = self.stretch_around(first_change, change_count, &mut out.meter).await?;
        let mut jumped_from: Option<Stretch> = None;
        let mut held_bytes = 0;
        loop {
            if let Some(earlier) = jumped_from.take_if(|earlier| !stretch.cursor.is_beyond(&earlier.cursor)) {
                // They have met, so the jump was too short to make.
                let distance = std::mem::replace(&mut stretch, earlier).len();
                self.grow(&mut stretch, Towards::End, distance, &mut out.meter).await?;
            }
            let updates = stretch.len();
            let portions = Vec::from_iter(stretch.portions.iter().cloned());
            out.meter.release(held_bytes);
            held_bytes = answers::working_bytes(self.window, &portions);
            out.meter.hold(held_bytes);
            let loaded = Loaded::of(self.window, Whole::LargeKey(portions), self.key_columns, &mut out.meter).await?;
            let rows = loaded.key(0);
            margins.measure(rows, &mut out.meter).await;

            if stretch.start.is_none() {
                let is_first = stretch.cursor.has_reached(Towards::Start);
                if let Some(start) = is_first.then_some(Start::OF_PARTITION).or_else(|| margins.start(rows)) {
                    let carry = self.stored_carries(&loaded, &[start.carrier], &mut out.meter).await?.remove(0);
                    stretch.start = Some(start.with(carry));
                    jumped_from = None;
                }
            }
            let Some(start) = &stretch.start else {
                self.grow(&mut stretch, Towards::Start, updates, &mut out.meter).await?;
                continue;
            };
            let mut remainder = (!stretch.cursor.has_reached(Towards::End)).then(|| Remainder::new(rows.len()));
            let mut answerer = Answerer::new(self.window, self.reach, self.span, &loaded);
            answerer.answer(rows, start, remainder.as_mut(), out).await?;
            answerer.give(out).await?;
            let Some(remainder) = remainder else { break };
            let changes_from =
                |first: usize| (first..rows.len()).filter(|&row| rows.has_changed(row, self.span)).count();
            let has_cut_changed = !remainder.cuts.later.is_empty();
            let stride = match has_cut_changed {
                true => 4 * updates,
                false => JUMP_UPDATES * changes_from(start.before_span.first_answered),
            };
            let stride = stride.min(MAX_STRIDE);
            let must_go_on = has_cut_changed || changes_from(remainder.cuts.before_span.first_read) > 0;
            let (portions, start) = remainder.take_from(rows)?;
            (stretch.portions, stretch.start) = (portions, Some(start));
            if must_go_on {
                let stride = stride.max(stretch.len());
                self.grow(&mut stretch, Towards::End, stride, &mut out.meter).await?;
                continue;
            }
            let last_row = loaded.portions.updates_at(&[rows.first_update(rows.len() - 1)])?;
            let next_change = first_from_each(&mut self.changes, &last_row.columns, 1, &mut out.meter).await?;
            if next_change.is_empty() {
                break;
            }
            let next = self.stretch_around(&next_change, stride, &mut out.meter).await?;
            jumped_from = Some(std::mem::replace(&mut stretch, next));
        }
        out.meter.release(held_bytes);
        Ok(())
    }

    async fn stretch_around(&mut self, change: &Updates, stride: usize, meter: &mut Meter) -> Result<Stretch> {
        let target = self.input.targets(&change.columns, 1)?;
        let cursor = seek(&mut self.input, &target, 0, meter).await;
        let mut stretch = Stretch { cursor, portions: VecDeque::new(), start: None };
        let margin = if self.window.reads_whole_partition() { usize::MAX } else { self.reach.likely_margin() };
        self.grow(&mut stretch, Towards::Start, margin, meter).await?;
        self.grow(&mut stretch, Towards::End, margin.saturating_add(stride), meter).await?;
        Ok(stretch)
    }

    /// Adds at least so many `updates`, if the partition has them. Unless that is all of it, fewer will do if they are large.
    async fn grow(&mut self, stretch: &mut Stretch, towards: Towards, updates: usize, meter: &mut Meter) -> Result<()> {
        let held_bytes: usize = stretch.portions.iter().map(size_bytes).sum();
        let max_bytes = if updates == usize::MAX { usize::MAX } else { held_bytes.max(STRIDE_BYTES) };
        let (mut added, mut added_bytes) = (0, 0);
        while added < updates
            && added_bytes < max_bytes
            && let found @ 1.. = extend(&mut self.input, &mut stretch.cursor, towards, updates - added, meter).await
        {
            added += found;
            let portion = self.input.take_gathered()?;
            added_bytes += size_bytes(&portion);
            match towards {
                Towards::Start => stretch.portions.push_front(portion),
                Towards::End => stretch.portions.push_back(portion),
            }
        }
        Ok(())
    }

    /// The carry that each of `carriers` had before the span, or an empty one where there is none.
    async fn stored_carries(
        &mut self,
        loaded: &Loaded,
        carriers: &[Option<Position>],
        meter: &mut Meter,
    ) -> Result<Vec<Vec<u8>>> {
        let mut carries = vec![Vec::new(); carriers.len()];
        let positions = Vec::from_iter(carriers.iter().copied().flatten());
        if positions.is_empty() {
            return Ok(carries);
        }
        let rows = loaded.portions.updates_at(&positions)?;
        let outputs = first_from_each(&mut self.output, &rows.columns, rows.len(), meter).await?;
        if outputs.len() != rows.len() || outputs.columns[..rows.columns.len()] != rows.columns[..] {
            return Err(Fault("a window's output lacks a row of its input".into()));
        }
        let stored = outputs.columns.last().expect("the carry is last").as_binary::<i32>();
        let carried = carries.iter_mut().zip(carriers).filter(|(_, carrier)| carrier.is_some());
        carried.enumerate().for_each(|(index, (carry, _))| *carry = stored.value(index).to_vec());
        Ok(carries)
    }
}

/// For each of some rows, the first update of its key that is not before it, if there is one.
async fn first_from_each(seeker: &mut Seeker, columns: &[ArrayRef], rows: usize, meter: &mut Meter) -> Result<Updates> {
    let targets = seeker.targets(columns, rows)?;
    let mut firsts = Vec::with_capacity(rows);
    let mut gathered = 0;
    for target in 0..rows {
        let mut cursor = seek(seeker, &targets, target, meter).await;
        let found = extend(seeker, &mut cursor, Towards::End, 1, meter).await;
        firsts.extend((found > 0).then_some(gathered as u32));
        gathered += found;
    }
    Ok(seeker.take_gathered()?.take(&firsts.into())?)
}

async fn seek(seeker: &mut Seeker, targets: &Targets, target: usize, meter: &mut Meter) -> KeyCursor {
    meter.spend(SEEK_FUEL).await;
    loop {
        match seeker.seek(targets, target) {
            Some(cursor) => return cursor,
            None => meter.await_reads().await,
        }
    }
}

/// Gathers some updates, and says how many. There are none only if the key has no more.
async fn extend(
    seeker: &mut Seeker,
    cursor: &mut KeyCursor,
    towards: Towards,
    quota: usize,
    meter: &mut Meter,
) -> usize {
    let mut quota = quota.min(MAX_STRIDE);
    while !cursor.has_reached(towards) {
        let skipped_before = seeker.skipped_updates();
        let bytes_before = seeker.gathered_bytes();
        let Some(found) = seeker.extend(cursor, towards, quota) else {
            meter.await_reads().await;
            continue;
        };
        meter.spend(FUEL_PER_UPDATE + found + seeker.skipped_updates() - skipped_before).await;
        meter.spend_bytes(seeker.gathered_bytes() - bytes_before).await;
        if found > 0 {
            return found;
        }
        quota = (2 * quota).min(MAX_STRIDE);
    }
    0
}
