//! The leaves of flows, each read as a stream of bounded portions that owns what it reads.

use std::collections::BTreeMap;
use std::iter;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, RecordBatch};
use arrow::compute::filter;
use arrow::datatypes::Int64Type;
use repr::{ArrangementId, HashRange, HashRanges, Time};
use trace::{Batch, Read, Snapshot, Times, Updates};

use super::join::Join;
use super::pace::Clock;
use super::portion::{Portion, in_key_hashes};
use super::shared_probes::SharedProbes;
use super::side_filter::SideFilters;
use super::slices::ViewSlice;
use crate::fault::{Fault, Result};
use crate::hot::{HotKeys, Rows};
use crate::part::Part;
use crate::plan::Top;
use crate::reduce::top_changes;
use crate::schedule::{BUCKETS, KEY_COLUMNS, SLOT_MS};
use crate::shards::{Arrangements, Shards};
use crate::span::Span;

/// Over a longer backfill between ticks, a schedule is scanned instead of probed.
const MAX_PROBED_SLOTS: i64 = 256;

/// A portion may be empty: it stands for work that gave nothing.
pub(crate) type Portions = Box<dyn Iterator<Item = Result<Portion>> + Send>;

pub(super) fn or_fault(portions: Result<Portions>) -> Portions {
    portions.unwrap_or_else(|fault| Box::new(iter::once(Err(fault))))
}

pub(crate) enum Source {
    Get(ArrangementId),
    Join(ArrangementId, ArrangementId, SideFilters),
    Due(ArrangementId),
    Top(ArrangementId, Part, Top),
    Constant(RecordBatch),
}

/// What one arrangement's sources read, in one stage on one worker.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub id: ArrangementId,
    pub own: &'a Shards,
    pub span: Span,
    pub arrangements: &'a Arrangements,
    /// The splits that the round goes by, of the arrangements that have any.
    pub hot: &'a BTreeMap<ArrangementId, Arc<HotKeys>>,
    /// Constants come from the first worker alone.
    pub is_first_worker: bool,
    /// In a rebuild of some key hashes only, those key hashes.
    pub wanted: Option<&'a HashRanges>,
    /// In a pass, the only key hashes that this worker reads.
    pub share: Option<&'a HashRanges>,
    pub clock: Clock,
    /// Whether to leave out the inputs' rows that are at home, for a sample of their hot keys.
    pub only_salts: bool,
    /// The input that this worker has sorted for each table, if that is to be read in place of its own shards' changes.
    pub admitted: Option<&'a BTreeMap<ArrangementId, Vec<Batch>>>,
    /// What has been read for it of its one input's changes.
    pub slice: Option<ViewSlice<'a>>,
    /// Those of the stage.
    pub shared_probes: Option<&'a SharedProbes>,
}

impl Context<'_> {
    fn shards(&self, id: ArrangementId) -> Result<&Shards> {
        self.arrangements.get(id).ok_or_else(|| Fault(format!("{id} was dropped")))
    }

    pub fn rows(&self, id: ArrangementId) -> Result<Rows> {
        let mut rows = self.arrangements.rows(self.shards(id)?, self.hot.get(&id).cloned().unwrap_or_default());
        if self.only_salts {
            rows.home = Snapshot::of(rows.home.schema(), []);
        }
        Ok(rows)
    }

    /// What is read of an input: its updates in the span, at the key hashes that are this worker's to read.
    fn changes(&self) -> Read {
        self.share.map_or_else(|| self.span.changes(), |share| self.span.changes().within(share.clone()))
    }

    /// Whether this worker gives the constants now. In passes, they go with the first key hash.
    fn has_constants(&self) -> bool {
        self.span.lower.is_none() && self.share.map_or(self.is_first_worker, |share| share.contains(0))
    }

    /// The parts of a spine that can be read one after another. A rebuild that wants few of the rows takes each
    /// batch by itself: merging all of them costs far more than letting what is wanted cancel at its owner.
    fn parts(&self, spine: &Snapshot) -> Vec<Snapshot> {
        if self.wanted.is_none() {
            return vec![spine.clone()];
        }
        spine.each_run(&self.changes())
    }

    /// Rows at home meet rows at home, and each side's salts meet their broadcast rows.
    fn join(
        &self,
        left: ArrangementId,
        right: ArrangementId,
        needed: &[bool],
        filters: &SideFilters,
    ) -> Result<Portions> {
        let broadcast_rows = |sides| {
            let mut all = self.own.program.broadcast_rows.iter();
            let broadcast_rows = all.find(|broadcast_rows| {
                (broadcast_rows.host, broadcast_rows.broadcast_row, broadcast_rows.host_is_left) == sides
            })?;
            Some(self.own.probed(broadcast_rows.part))
        };
        let home = |id| self.shards(id).map(|shards| shards.probed(Part::ROWS));
        let salts = |id| {
            let is_spread = self.hot.get(&id).is_some_and(|hot| !hot.is_empty());
            self.arrangements.get(id).filter(|_| is_spread).map(|shards| shards.probed(Part::SPREAD))
        };
        let left_salts = salts(left).and_then(|salts| Some((salts, broadcast_rows((left, right, true))?)));
        let right_salts = salts(right).and_then(|salts| Some((broadcast_rows((right, left, false))?, salts)));
        let homes = (!self.only_salts).then_some((home(left)?, home(right)?));
        let sharing = self.shared_probes.map(|probes| (probes, [left, right]));
        let salts = left_salts.into_iter().chain(right_salts).map(|sides| (sides, None));
        let pairs = homes.map(|sides| (sides, sharing)).into_iter().chain(salts);
        let terms = |((left, right), sharing)| {
            let join = Join { needed, filters, clock: self.clock, sharing };
            join.changes(&left, &right, self.span, self.changes(), |side| self.parts(side))
        };
        let terms = Vec::from_iter(pairs.flat_map(terms));
        Ok(Box::new(terms.into_iter().flatten()))
    }

    /// The changes to the first rows of each key in one spine of `ordered`.
    fn top(&self, ordered: ArrangementId, part: Part, top: &Top, needed: Vec<bool>) -> Result<Portions> {
        let is_read = if part == Part::SPREAD { self.hot.contains_key(&ordered) } else { !self.only_salts };
        let shards = self.shards(ordered)?;
        let rows = is_read.then(|| shards.probed(part)).filter(|rows| rows.all.stored_updates(&self.changes()) > 0);
        let Some(rows) = rows else { return Ok(Box::new(iter::empty())) };
        let salt = (part == Part::SPREAD).then(|| shards.schema(Part::ROWS).key().len());
        let to_portion = move |mut updates: Updates| {
            if let Some(salt) = salt {
                updates.columns.remove(salt);
            }
            let mut is_needed = needed.iter();
            updates.columns.retain(|_| is_needed.next() == Some(&true));
            Portion::sparse(updates, &needed)
        };
        Ok(Box::new(top_changes(top, rows, self.span, self.changes()).flat_map(move |step| match step {
            Ok(step) => {
                let portions = step.changes.into_iter().map(&to_portion);
                portions.chain([Portion::pause(step.read_updates)]).map(Ok).collect()
            }
            Err(fault) => vec![Err(fault)],
        })))
    }
}

impl Source {
    /// This worker's share of the source's updates in the context's span.
    pub fn read(&self, needed: &[bool], context: &Context) -> Result<Portions> {
        let columns: Vec<usize> = (0..needed.len()).filter(|&column| needed[column]).collect();
        let (needed, span) = (needed.to_vec(), context.span);
        Ok(match self {
            Source::Get(_) if let Some(slice) = context.slice => {
                Box::new(slice.project(&columns).into_iter().map(move |updates| Ok(Portion::sparse(updates, &needed))))
            }
            Source::Get(id) if let Some(admitted) = context.admitted => {
                let read = span.changes().project_net(columns);
                let changes = Vec::from_iter(admitted[id].iter().map(|batch| batch.read(read.clone())));
                Box::new(changes.into_iter().flatten().map(move |updates| Ok(Portion::sparse(updates?, &needed))))
            }
            Source::Get(id) => {
                let rows = context.rows(*id)?;
                let read = context.changes().project_net(columns);
                let parts = context.parts(&rows.home).into_iter().map(|part| part.read(read.clone()));
                let changes = Vec::from_iter(parts).into_iter().flatten().chain(rows.read_spread(read));
                Box::new(changes.map(move |updates| Ok(Portion::sparse(updates?, &needed))))
            }
            Source::Join(left, right, filters) => context.join(*left, *right, &needed, filters)?,
            Source::Top(ordered, part, top) => context.top(*ordered, *part, top, needed)?,
            Source::Due(schedule) => Box::new(
                due(&context.rows(*schedule)?.home, &columns, span, context.changes())?
                    .map(move |due| Ok(Portion::sparse(due?, &needed))),
            ),
            Source::Constant(rows) if context.has_constants() => {
                let columns = rows.project(&columns)?.columns().to_vec();
                let updates = Updates::new(columns, span.floor, vec![1; rows.num_rows()]);
                Box::new(iter::once(Ok(Portion::sparse(updates, &needed))))
            }
            Source::Constant(_) => Box::new(iter::empty()),
        })
    }
}

/// A schedule's new entries that are due by the span's end, and its old ones that fall due within it.
fn due(
    schedule: &Snapshot,
    columns: &[usize],
    span: Span,
    changes: Read,
) -> Result<impl Iterator<Item = Result<Updates>> + use<>> {
    let columns: Vec<usize> = iter::once(0).chain(columns.iter().map(|c| c + 1)).map(|c| c + KEY_COLUMNS).collect();
    let before = span.before().map(|before| before.within(changes.key_hashes.clone()));
    let new = schedule.read(changes.project(columns.clone())).map(move |new| fire(new?, None, span));
    let old = before.map(|before| falling_due(schedule, before.project(columns), span.upper)).transpose()?;
    Ok(new.chain(old.into_iter().flatten().map(move |old| fire(old?, span.lower, span))))
}

type Entries = Box<dyn Iterator<Item = trace::Result<Updates>> + Send>;

/// At least the entries that `before` reads which fall due between its time and `upper`.
fn falling_due(schedule: &Snapshot, before: Read, upper: Time) -> Result<Entries> {
    let slots = milliseconds(before.through) / SLOT_MS..milliseconds(upper) / SLOT_MS + 1;
    if slots.end - slots.start > MAX_PROBED_SLOTS {
        return Ok(Box::new(schedule.read(before)));
    }
    let keys = slots.flat_map(|slot| (0..BUCKETS).map(move |bucket| (slot, bucket.cast_signed())));
    let (slots, buckets): (Vec<i64>, Vec<i32>) = keys.unzip();
    let rows = slots.len();
    let keys: [ArrayRef; 2] = [Arc::new(Int64Array::from(slots)), Arc::new(Int32Array::from(buckets))];
    let (keys, rows) = keys_within(schedule, keys, rows, &before.key_hashes)?;
    Ok(Box::new(schedule.probe(&keys, rows, before)?.map(|matches| Ok(matches?.updates))))
}

/// Those of `rows` keys of a spine that lie at `key_hashes`, and how many they are.
fn keys_within(
    spine: &Snapshot,
    keys: [ArrayRef; 2],
    rows: usize,
    key_hashes: &HashRanges,
) -> Result<(Vec<ArrayRef>, usize)> {
    if key_hashes.covers(HashRange::ALL) {
        return Ok((keys.into(), rows));
    }
    let kept = in_key_hashes(spine.schema(), &keys, rows, key_hashes)?;
    Ok((keys.iter().map(|key| filter(key, &kept)).collect::<Result<_, _>>()?, kept.true_count()))
}

/// Keeps the entries due in `(after, span.upper]`, at the time they take effect, less their first column.
fn fire(mut entries: Updates, after: Option<Time>, span: Span) -> Result<Updates> {
    let due = entries.columns.remove(0);
    let due = due.as_primitive::<Int64Type>();
    let (after, upper) = (after.map(milliseconds), milliseconds(span.upper));
    entries.times = if span.is_instant() {
        Times::One(span.upper)
    } else {
        let time = |(row, &due): (usize, &i64)| entries.times.get(row).0.max(due.max(0).cast_unsigned());
        Times::Each(due.values().iter().enumerate().map(time).collect())
    };
    Ok(entries.filter(&BooleanArray::from_unary(due, |due| after < Some(due) && due <= upper))?)
}

fn milliseconds(time: Time) -> i64 {
    i64::try_from(time.0).unwrap_or(i64::MAX)
}
