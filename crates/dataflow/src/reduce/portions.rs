//! Updates that stay in the portions in which they were read, so that no step has to copy all of a large key.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{SortOptions, interleave};
use arrow::row::{Row, RowConverter, Rows, SortField};
use repr::Time;
use trace::{ColumnOrder, Updates};

use super::keys::take_all;
use super::task::Meter;
use crate::fault::Result;
use crate::sorter::{VALUE_BYTES, size_bytes, text_offsets};

/// At most so many rows are gathered from the portions at once, and about so many bytes.
const GATHERED_ROWS: usize = 8_192;
pub(super) const GATHERED_BYTES: usize = 4 << 20;

/// One update among [`Portions`].
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub portion: u32,
    pub update: u32,
}

impl Position {
    pub fn new(portion: usize, update: usize) -> Position {
        Position { portion: portion as u32, update: update as u32 }
    }
}

/// At least one portion, each with the same columns.
pub(super) struct Portions {
    pub all: Vec<Updates>,
    pub key_columns: usize,
    /// For each portion, how many of its first updates are of the row that ends the one before. Empty if not worked out.
    pub continuations: Vec<u32>,
    longest_row_bytes: usize,
}

impl Portions {
    pub fn new(all: Vec<Updates>, key_columns: usize) -> Portions {
        let longest_row_bytes = all.iter().map(longest_row_bytes).max().expect("a key has updates");
        Portions { all, key_columns, continuations: Vec::new(), longest_row_bytes }
    }

    /// The number of updates.
    pub fn len(&self) -> usize {
        self.all.iter().map(Updates::len).sum()
    }

    /// The positions of the value columns among all columns.
    pub fn value_columns(&self) -> Range<usize> {
        self.key_columns..self.all[0].columns.len()
    }

    /// How many rows may be gathered at once.
    pub fn rows_at_once(&self) -> usize {
        (GATHERED_BYTES / self.longest_row_bytes).clamp(1, GATHERED_ROWS)
    }

    #[inline]
    pub fn time(&self, at: Position) -> Time {
        self.all[at.portion as usize].times.get(at.update as usize)
    }

    #[inline]
    pub fn diff(&self, at: Position) -> i64 {
        self.all[at.portion as usize].diffs[at.update as usize]
    }

    /// The `columns` of the updates at `positions`.
    pub fn gather(&self, columns: Range<usize>, positions: &[Position]) -> Result<Vec<ArrayRef>> {
        if let [only] = &self.all[..] {
            let updates = UInt32Array::from_iter_values(positions.iter().map(|at| at.update));
            return take_all(&only.columns[columns], &updates);
        }
        let positions = Vec::from_iter(positions.iter().map(|at| (at.portion as usize, at.update as usize)));
        let gather = |column: usize| {
            let arrays: Vec<&dyn Array> = self.all.iter().map(|portion| portion.columns[column].as_ref()).collect();
            Ok(interleave(&arrays, &positions)?)
        };
        columns.map(gather).collect()
    }

    pub fn updates_at(&self, positions: &[Position]) -> Result<Updates> {
        let times = Vec::from_iter(positions.iter().map(|&at| self.time(at).0));
        let diffs = Vec::from_iter(positions.iter().map(|&at| self.diff(at)));
        Ok(Updates::new(self.gather(0..self.value_columns().end, positions)?, times, diffs))
    }

    /// Encodes the value columns that `order` names.
    pub async fn tie_keys(&self, order: &[ColumnOrder], meter: &mut Meter) -> Result<TieKeys> {
        let column = |portion: &Updates, order: &ColumnOrder| portion.columns[self.key_columns + order.column].clone();
        let field = |order: &ColumnOrder| {
            let options = SortOptions { descending: order.descending, nulls_first: order.nulls_first };
            SortField::new_with_options(column(&self.all[0], order).data_type().clone(), options)
        };
        let converter = RowConverter::new(order.iter().map(field).collect())?;
        let mut keys = Vec::new();
        for portion in self.all.iter().filter(|_| !order.is_empty()) {
            keys.push(converter.convert_columns(&Vec::from_iter(order.iter().map(|order| column(portion, order))))?);
            meter.spend_bytes(size_bytes(portion)).await;
        }
        Ok(TieKeys(keys))
    }
}

/// For each update, bytes that rise in some order, and are equal for the rows that tie in it. An order of no columns has none.
pub(super) struct TieKeys(Vec<Rows>);

impl TieKeys {
    #[inline]
    pub fn get(&self, at: Position) -> Option<Row<'_>> {
        self.0.get(at.portion as usize).map(|keys| keys.row(at.update as usize))
    }

    #[inline]
    pub fn bytes(&self, at: Position) -> Option<&[u8]> {
        self.get(at).map(|key| key.data())
    }
}

/// A bound on the size of any one row, which is at least 1.
fn longest_row_bytes(updates: &Updates) -> usize {
    let longest = |offsets: &[i32]| offsets.array_windows().map(|[start, end]| (end - start) as usize).max();
    let texts = updates.columns.iter().filter_map(|column| longest(text_offsets(column)?));
    texts.sum::<usize>() + (updates.columns.len() + 1) * VALUE_BYTES
}
