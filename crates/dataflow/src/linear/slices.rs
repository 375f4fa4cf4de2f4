//! Reads an arrangement's changes once for the many views that each want a few values of one column.
//!
//! A view's slice has at least the updates that pass its [`Demand`]. Its branch drops all others before any step that could
//! fail, so it gives the same from a slice as from the whole, error rows included.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::UInt32Array;
use repr::ArrangementId;
use trace::{ReadWait, Updates};

use super::Branch;
use crate::fault::Result;
use crate::flow::Demand;
use crate::hot::Rows;
use crate::sorter::size_bytes;
use crate::span::Span;

/// To slice costs about as much as three views' reads, and may add an exchange to the tick.
const MIN_SLICED_VIEWS: usize = 8;
/// What one step reads and groups, in a few milliseconds. Each of 500 views then gets over a hundred updates at a time.
const STEP_UPDATES: usize = 64_000;
const STEP_BYTES: usize = 4 << 20;

/// The views that demand values of one column of one arrangement.
pub(crate) struct Slicing {
    /// Those that any of the views needs, in order.
    columns: Vec<usize>,
    /// The position among those of the one that decides.
    position: usize,
    /// The hash of each value that is demanded, in order, and the views that demand it.
    hashes: Vec<u64>,
    demanders: Vec<Vec<ArrangementId>>,
    views: BTreeSet<ArrangementId>,
}

impl Slicing {
    /// Those that are worth it among the `readers` of one arrangement. One that has several demands goes by the column of which the
    /// readers demand the most values.
    pub fn all_of(readers: &[(ArrangementId, &Branch)]) -> Vec<Arc<Slicing>> {
        if readers.len() < MIN_SLICED_VIEWS {
            return Vec::new();
        }
        let mut values = BTreeMap::<usize, BTreeSet<u64>>::new();
        for demand in readers.iter().flat_map(|(_, branch)| branch.demands()) {
            values.entry(demand.column).or_default().extend(&demand.hashes);
        }
        let mut groups = BTreeMap::<usize, Vec<_>>::new();
        for &(id, branch) in readers {
            if let Some(demand) = branch.demands().max_by_key(|demand| values[&demand.column].len()) {
                groups.entry(demand.column).or_default().push((id, branch, demand));
            }
        }
        groups.retain(|_, views| views.len() >= MIN_SLICED_VIEWS);
        groups.iter().map(|(&column, views)| Arc::new(Slicing::new(column, views))).collect()
    }

    fn new(column: usize, views: &[(ArrangementId, &Branch, &Demand)]) -> Slicing {
        let width = views[0].1.needed.len();
        let columns = Vec::from_iter((0..width).filter(|&at| views.iter().any(|(_, branch, _)| branch.needed[at])));
        let mut demanded = BTreeMap::<u64, Vec<ArrangementId>>::new();
        for (id, _, demand) in views {
            demand.hashes.iter().for_each(|hash| demanded.entry(*hash).or_default().push(*id));
        }
        let position = columns.binary_search(&column).expect("a branch needs the columns of its demands");
        let (hashes, demanders) = demanded.into_iter().unzip();
        Slicing { columns, position, hashes, demanders, views: views.iter().map(|(id, ..)| *id).collect() }
    }

    pub fn serves(&self, view: ArrangementId) -> bool {
        self.views.contains(&view)
    }
}

/// One view's part of the changes.
#[derive(Clone, Copy)]
pub(crate) struct ViewSlice<'a> {
    columns: &'a [usize],
    parts: &'a [Updates],
}

impl ViewSlice<'_> {
    /// Its updates, with only these of the input's `columns`.
    pub(super) fn project(self, columns: &[usize]) -> Vec<Updates> {
        let position = |column| self.columns.binary_search(column).expect("a slice has what its view needs");
        let project = |part: &Updates| {
            let columns = columns.iter().map(|column| part.columns[position(column)].clone());
            Updates::new(columns.collect(), part.times.clone(), part.diffs.clone())
        };
        self.parts.iter().map(project).collect()
    }
}

/// Cuts one worker's changes of one tick into slices.
pub(crate) struct Slicer {
    slicing: Arc<Slicing>,
    /// `None` once they are all read, or it has given up.
    changes: Option<Box<dyn Iterator<Item = trace::Result<Updates>> + Send>>,
    /// `None` if it has given up. Each view then reads the changes itself, and meets any fault itself.
    slices: Option<BTreeMap<ArrangementId, Vec<Updates>>>,
    /// What the slices may still take.
    spare_bytes: usize,
    pub wait: ReadWait,
}

impl Slicer {
    pub fn new(slicing: Arc<Slicing>, rows: &Rows, span: Span, max_bytes: usize) -> Slicer {
        let changes = Box::new(rows.read(span.changes().project_net(slicing.columns.clone())));
        let slices = Some(BTreeMap::new());
        Slicer { slicing, changes: Some(changes), slices, spare_bytes: max_bytes, wait: ReadWait::default() }
    }

    pub fn is_done(&self) -> bool {
        self.changes.is_none()
    }

    pub fn step(&mut self) {
        if !self.read().is_ok_and(|fits| fits) {
            (self.changes, self.slices) = (None, None);
        }
        self.wait = ReadWait::begin();
    }

    /// Slices some of the changes, and says whether they fit.
    fn read(&mut self) -> Result<bool> {
        let (mut parts, mut updates, mut bytes) = (Vec::new(), 0, 0);
        while updates < STEP_UPDATES && bytes < STEP_BYTES && !trace::has_stopped_for_reads() {
            let Some(part) = self.changes.as_mut().and_then(Iterator::next).transpose()? else {
                self.changes = None;
                break;
            };
            // Even a part in which all has cancelled took work.
            updates += part.len().max(STEP_UPDATES / 64);
            bytes += size_bytes(&part);
            parts.extend((!part.is_empty()).then_some(part));
        }
        if parts.is_empty() {
            return Ok(true);
        }
        self.hand_out(&Updates::concat(&parts)?)
    }

    fn hand_out(&mut self, changes: &Updates) -> Result<bool> {
        let Slicing { position, hashes, demanders, .. } = &*self.slicing;
        let found = trace::hash_rows(&changes.columns[*position..=*position], changes.len())?;
        let mut by_value = vec![Vec::new(); hashes.len()];
        for (row, hash) in (0u32..).zip(&found) {
            if let Ok(value) = hashes.binary_search(hash) {
                by_value[value].push(row);
            }
        }
        let grouped = changes.take(&UInt32Array::from(by_value.concat()))?;
        let (Some(spare_bytes), Some(slices)) = (self.spare_bytes.checked_sub(size_bytes(&grouped)), &mut self.slices)
        else {
            return Ok(false);
        };
        self.spare_bytes = spare_bytes;
        let mut start = 0;
        for (rows, views) in by_value.iter().zip(demanders).filter(|(rows, _)| !rows.is_empty()) {
            let part = grouped.slice(start, rows.len());
            views.iter().for_each(|view| slices.entry(*view).or_default().push(part.clone()));
            start += rows.len();
        }
        Ok(true)
    }

    /// Once it is done: the views that the changes may concern.
    pub fn concerned(&self) -> Vec<ArrangementId> {
        match &self.slices {
            Some(slices) => slices.keys().copied().collect(),
            None => self.slicing.views.iter().copied().collect(),
        }
    }

    /// Once it is done: what `view` is to read, unless it must read the changes itself.
    pub fn slice(&self, view: ArrangementId) -> Option<ViewSlice<'_>> {
        let slices = self.slices.as_ref().filter(|_| self.slicing.serves(view))?;
        Some(ViewSlice { columns: &self.slicing.columns, parts: slices.get(&view).map_or(&[], Vec::as_slice) })
    }
}
