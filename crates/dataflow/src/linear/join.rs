//! Joins two arrangements that are sharded alike.
//!
//! Over a span, the join changes by ΔA ⋈ B(before) + A(after) ⋈ ΔB, so a pair of updates that are both
//! in the span is counted once. A pair takes effect at the later of its times. Each probe gives a
//! bounded portion, so one row that joins to millions is never built at once. A row that its side's
//! filter drops is never paired.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::filter;
use repr::ArrangementId;
use trace::{Cursor, Matches, Read, Snapshot, Times, Updates};

use super::pace::Clock;
use super::portion::{Deferred, Portion};
use super::replay::{PAIRS_AT_ONCE, Pairs, Replay, block_of_changes, block_of_matches, has_long_history};
use super::shared_probes::{self, SharedProbes};
use super::side_filter::{SideFilter, SideFilters};
use super::source::{Portions, or_fault};
use crate::fault::Result;
use crate::probed::Probed;
use crate::reduce::runs;
use crate::span::Span;

/// Where one of the join's columns is found.
#[derive(Clone, Copy)]
enum Found {
    Changed(usize),
    Probed(usize),
}

/// What is wanted of a join.
pub(super) struct Join<'a> {
    /// Of the key, left values and right values. A salt is matched as part of the key, but is not among these.
    pub needed: &'a [bool],
    pub filters: &'a SideFilters,
    pub clock: Clock,
    /// With the left and the right side, if other joins may probe the same spines.
    pub sharing: Option<(&'a SharedProbes, [ArrangementId; 2])>,
}

impl Join<'_> {
    /// Its updates in `span`, from the `changes` of its sides. A build reads its larger side in the `parts` given, and probes the smaller.
    pub fn changes(
        &self,
        left: &Probed,
        right: &Probed,
        span: Span,
        changes: Read,
        parts: impl Fn(&Snapshot) -> Vec<Snapshot>,
    ) -> Vec<Portions> {
        if let Some(before) = span.before() {
            let first = self.term(&left.all, right.clone(), true, changes.clone(), before);
            return vec![first, self.term(&right.all, left.clone(), false, changes, span.history())];
        }
        let left_is_larger = left.all.stored_updates(&Read::all()) >= right.all.stored_updates(&Read::all());
        let (larger, smaller) = if left_is_larger { (left, right) } else { (right, left) };
        let part = |part| self.term(&part, smaller.clone(), left_is_larger, changes.clone(), span.history());
        parts(&larger.all).into_iter().map(part).collect()
    }

    /// Pairs what `changes` reads of `changed` with what `others` reads of `probed`.
    pub fn term(
        &self,
        changed: &Snapshot,
        probed: Probed,
        changed_is_left: bool,
        changes: Read,
        others: Read,
    ) -> Portions {
        let keys = changed.schema().key().len();
        let left_width = if changed_is_left { changed.schema() } else { probed.all.schema() }.columns().len();
        let mut changed_columns = Vec::from_iter(0..keys);
        let mut probed_columns = Vec::new();
        let mut find = |column: usize| {
            let own = if column < left_width { column } else { column - left_width + keys };
            if column < keys {
                Found::Changed(column)
            } else if (column < left_width) == changed_is_left {
                changed_columns.push(own);
                Found::Changed(changed_columns.len() - 1)
            } else {
                probed_columns.push(own);
                Found::Probed(probed_columns.len() - 1)
            }
        };
        let salt = changed.schema().has_salt().then(|| keys - 1);
        let shown = (0..).filter(|&column| Some(column) != salt).zip(self.needed);
        let layout = shown.map(|(column, needed)| needed.then(|| find(column))).collect();
        let SideFilters { key, left, right } = self.filters.clone();
        let (changed_filter, probed_filter) = if changed_is_left { (left, right) } else { (right, left) };
        let term = Arc::new(Term {
            probed,
            others: others.project_net(probed_columns),
            key_columns: keys,
            layout,
            changed_filters: [key, changed_filter].into_iter().filter(|filter| !filter.is_empty()).collect(),
            probed_filter,
            sharing: self.sharing.map(|(probes, sides)| (probes.clone(), sides[usize::from(changed_is_left)])),
            clock: self.clock,
        });
        let mut changes = changed.read(changes.project_net(changed_columns));
        let next = move || Some(or_fault(term.clone().start(changes.next()?, &mut changes)));
        Box::new(iter::from_fn(next).flatten())
    }
}

/// One side's changes, joined with the other side.
struct Term {
    probed: Probed,
    others: Read,
    key_columns: usize,
    layout: Vec<Option<Found>>,
    changed_filters: Vec<SideFilter>,
    probed_filter: SideFilter,
    sharing: Option<(SharedProbes, ArrangementId)>,
    clock: Clock,
}

/// Changes whose keys are probed for once each.
struct Grouped {
    changes: Updates,
    keys: Vec<Range<usize>>,
    /// Whether they are paired in order of time, which leaves out most of the pairs that cancel.
    is_replayed: bool,
}

impl Term {
    /// The pairs of `first`, and of as many of `rest` as are better taken with it.
    fn start(self: Arc<Self>, first: trace::Result<Updates>, rest: &mut Cursor) -> Result<Portions> {
        let first = first?;
        let is_replayed = self.others.floor < self.others.through && has_long_history(&first, self.key_columns)?;
        let changes = if is_replayed { block_of_changes(first, rest)? } else { first };
        Ok(Box::new(self.filter_changes(changes, 0, is_replayed)?.chain([pause()])))
    }

    /// The pairs of those `changes` that pass their filters from `next_filter` on.
    fn filter_changes(self: Arc<Self>, changes: Updates, next_filter: usize, is_replayed: bool) -> Result<Portions> {
        if changes.is_empty() {
            return Ok(Box::new(iter::empty()));
        }
        let Some(filter) = self.changed_filters.get(next_filter).cloned() else {
            return self.probe(changes, is_replayed);
        };
        let column = |found| match found {
            Found::Changed(column) => Some(Deferred { values: changes.columns[column].clone(), rows: None }),
            Found::Probed(_) => None,
        };
        let rows = self.one_side(column, &changes);
        Ok(filter.judge(rows, self.clock, move |verdict| {
            let pairs = self.filter_changes(changes.filter(&verdict.keep)?, next_filter + 1, is_replayed)?;
            Ok(with_errors(pairs, verdict.has_errors))
        }))
    }

    fn probe(self: Arc<Self>, changes: Updates, is_replayed: bool) -> Result<Portions> {
        if !is_replayed && self.probed_filter.is_empty() {
            let matches =
                self.probed.probe(&changes.columns[..self.key_columns], changes.len(), self.others.clone())?;
            return Ok(Box::new(matches.map(move |matches| {
                let Matches { probes, updates } = matches?;
                self.pair(&changes, probes.values(), &updates, None)
            })));
        }
        let keys = runs(&changes.columns[..self.key_columns], changes.len())?;
        let firsts = Updates { columns: changes.columns[..self.key_columns].to_vec(), ..changes.clone() };
        let firsts = firsts.take(&keys.iter().map(|key| key.start as u32).collect())?;
        let others = self.others.clone();
        let mut matches: shared_probes::Found = match &self.sharing {
            Some((probes, id)) => probes.probe(*id, &self.probed, &firsts.columns, keys.len(), others)?,
            None => Box::new(self.probed.probe(&firsts.columns, keys.len(), others)?),
        };
        let grouped = Arc::new(Grouped { changes, keys, is_replayed });
        let blocks = iter::from_fn(move || {
            let first = matches.next()?.map_err(Into::into);
            let block = if is_replayed { first.and_then(|first| block_of_matches(first, &mut matches)) } else { first };
            let pairs = block.and_then(|block| self.clone().filter_matches(grouped.clone(), block));
            Some(or_fault(pairs).chain([pause()]))
        });
        Ok(Box::new(blocks.flatten()))
    }

    /// The pairs of those `matches` that pass their filter.
    fn filter_matches(self: Arc<Self>, grouped: Arc<Grouped>, matches: Matches) -> Result<Portions> {
        if self.probed_filter.is_empty() || matches.updates.is_empty() {
            return self.pair_grouped(grouped, matches);
        }
        let firsts = matches.probes.values().iter().map(|&key| grouped.keys[key as usize].start as u32);
        let firsts = ScalarBuffer::from_iter(firsts);
        let column = |found| match found {
            Found::Changed(column) => (column < self.key_columns)
                .then(|| Deferred { values: grouped.changes.columns[column].clone(), rows: Some(firsts.clone()) }),
            Found::Probed(column) => Some(Deferred { values: matches.updates.columns[column].clone(), rows: None }),
        };
        let rows = self.one_side(column, &matches.updates);
        Ok(self.probed_filter.clone().judge(rows, self.clock, move |verdict| {
            let probes: UInt32Array = filter(&matches.probes, &verdict.keep)?.as_primitive().clone();
            let kept = Matches { probes, updates: matches.updates.filter(&verdict.keep)? };
            Ok(with_errors(self.pair_grouped(grouped, kept)?, verdict.has_errors))
        }))
    }

    /// One side's `updates`, with their columns where the join has them.
    fn one_side(&self, column: impl Fn(Found) -> Option<Deferred>, updates: &Updates) -> Portion {
        let columns = self.layout.iter().map(|found| found.and_then(&column)).collect();
        Portion::new(columns, updates.times.clone(), updates.diffs.clone())
    }

    /// Pairs each of `matches` with the changes of its key.
    fn pair_grouped(self: Arc<Self>, grouped: Arc<Grouped>, matches: Matches) -> Result<Portions> {
        if matches.updates.is_empty() {
            return Ok(Box::new(iter::empty()));
        }
        if grouped.is_replayed {
            let replay = Replay::new(&grouped.changes, &grouped.keys, &matches)?;
            return Ok(Box::new(replay.map(move |pairs| {
                let Pairs { rows, times, diffs } = pairs?;
                let [changed_rows, probed_rows] = rows.map(ScalarBuffer::from);
                let columns = self.columns(&grouped.changes, &changed_rows, &matches.updates, Some(&probed_rows));
                Ok(Portion::new(columns, times.into(), diffs.into()))
            })));
        }
        let Matches { probes, updates: others } = matches;
        let mut next_match = 0;
        let mut unpaired = 0..0;
        Ok(Box::new(iter::from_fn(move || {
            let mut changed_rows = Vec::new();
            let mut probed_rows = Vec::new();
            while changed_rows.len() < PAIRS_AT_ONCE && (!unpaired.is_empty() || next_match < probes.len()) {
                if unpaired.is_empty() {
                    unpaired = grouped.keys[probes.value(next_match) as usize].clone();
                    next_match += 1;
                }
                changed_rows.extend(unpaired.by_ref().take(PAIRS_AT_ONCE - changed_rows.len()).map(|row| row as u32));
                probed_rows.resize(changed_rows.len(), next_match as u32 - 1);
            }
            (!changed_rows.is_empty())
                .then(|| self.pair(&grouped.changes, &changed_rows.into(), &others, Some(&probed_rows.into())))
        })))
    }

    /// Pairs each of `changed_rows` with the same one of `probed_rows`, or else of all `others`.
    fn pair(
        &self,
        changes: &Updates,
        changed_rows: &ScalarBuffer<u32>,
        others: &Updates,
        probed_rows: Option<&ScalarBuffer<u32>>,
    ) -> Result<Portion> {
        let other_diffs = match probed_rows {
            Some(rows) => rows.iter().map(|&row| others.diffs[row as usize]).collect(),
            None => others.diffs.clone(),
        };
        let mut overflowed = false;
        let product = |(&row, other): (&u32, &i64)| {
            let (product, overflow) = changes.diffs[row as usize].overflowing_mul(*other);
            overflowed |= overflow;
            product
        };
        let diffs: Vec<i64> = changed_rows.iter().zip(other_diffs.iter()).map(product).collect();
        if overflowed {
            return Err(trace::Error::Overflow.into());
        }
        let times = match (&changes.times, &others.times) {
            (Times::One(own), Times::One(other)) => Times::One(*own.max(other)),
            (own, other) => {
                let probed_row = |at: usize| probed_rows.map_or(at, |rows| rows[at] as usize);
                let time = |at: usize| own.get(changed_rows[at] as usize).max(other.get(probed_row(at))).0;
                Times::Each((0..changed_rows.len()).map(time).collect())
            }
        };
        Ok(Portion::new(self.columns(changes, changed_rows, others, probed_rows), times, diffs.into()))
    }

    fn columns(
        &self,
        changes: &Updates,
        changed_rows: &ScalarBuffer<u32>,
        others: &Updates,
        probed_rows: Option<&ScalarBuffer<u32>>,
    ) -> Vec<Option<Deferred>> {
        let column = |found: Found| match found {
            Found::Changed(column) => {
                Deferred { values: changes.columns[column].clone(), rows: Some(changed_rows.clone()) }
            }
            Found::Probed(column) => Deferred { values: others.columns[column].clone(), rows: probed_rows.cloned() },
        };
        self.layout.iter().map(|found| found.map(column)).collect()
    }
}

fn pause() -> Result<Portion> {
    Ok(Portion::pause(0))
}

/// Marks `pairs` to be filtered again, if a filter has failed on some of their rows.
fn with_errors(pairs: Portions, has_errors: bool) -> Portions {
    if !has_errors {
        return pairs;
    }
    Box::new(pairs.map(|pairs| {
        let mut pairs = pairs?;
        pairs.has_errors = true;
        Ok(pairs)
    }))
}
