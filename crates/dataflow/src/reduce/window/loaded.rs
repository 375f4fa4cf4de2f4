//! Stretches of partitions in memory, with the columns that a window compares and adds up in the forms that it needs.

use std::collections::BTreeMap;
use std::ops::Range;

use trace::ColumnOrder;

use super::partial::Partial;
use crate::fault::Result;
use crate::reduce::accumulate::add_column;
use crate::reduce::exact::Exact;
use crate::reduce::history::{Histories, Row};
use crate::reduce::keys::Whole;
use crate::reduce::portions::{Portions, Position, TieKeys};
use crate::reduce::task::Meter;
use crate::span::Span;
use crate::window::{Function, Window};

/// One stretch for each of some keys.
pub(super) struct Loaded {
    pub portions: Portions,
    pub peers: TieKeys,
    rows: Vec<Row>,
    keys: Vec<Range<usize>>,
    /// By column. They compare with `peers`.
    bounds: BTreeMap<usize, TieKeys>,
    /// By call.
    arguments: Vec<Argument>,
}

enum Argument {
    Unread,
    /// By portion and update.
    Terms(Vec<Vec<Exact>>),
    Values(TieKeys),
}

/// The rows of one key's stretch, numbered from zero.
#[derive(Clone, Copy)]
pub(super) struct KeyRows<'a> {
    pub loaded: &'a Loaded,
    pub all: &'a [Row],
}

impl Loaded {
    pub async fn of(window: &Window, whole: Whole, key_columns: usize, meter: &mut Meter) -> Result<Loaded> {
        let Histories { portions, rows, keys } = Histories::of(whole, key_columns, meter).await?;
        let peers = portions.tie_keys(&window.order[..window.peer_columns], meter).await?;
        let mut bounds = BTreeMap::new();
        for column in std::collections::BTreeSet::from_iter(window.bound_columns()) {
            bounds.insert(column, portions.tie_keys(&[ColumnOrder { column, ..window.order[0] }], meter).await?);
        }
        let mut arguments = Vec::new();
        for call in &window.calls {
            arguments.push(match call.function {
                Function::CountRows | Function::CountGroups | Function::Count(_) | Function::Tile(_) => {
                    Argument::Unread
                }
                Function::Sum(column, _) => Argument::Terms(terms(&portions, column, meter).await?),
                Function::Min(column) | Function::Max(column) | Function::Nth(column, _) | Function::Last(column) => {
                    let order = ColumnOrder { column, descending: false, nulls_first: true };
                    Argument::Values(portions.tie_keys(&[order], meter).await?)
                }
            });
        }
        Ok(Loaded { portions, peers, rows, keys, bounds, arguments })
    }

    pub fn keys(&self) -> usize {
        self.keys.len()
    }

    pub fn key(&self, index: usize) -> KeyRows<'_> {
        KeyRows { loaded: self, all: &self.rows[self.keys[index].clone()] }
    }
}

async fn terms(portions: &Portions, column: usize, meter: &mut Meter) -> Result<Vec<Vec<Exact>>> {
    let mut all = Vec::new();
    for portion in &portions.all {
        let mut terms = vec![Exact::default(); portion.len()];
        let each = Vec::from_iter(0..portion.len() as u32);
        add_column(&mut terms, &portion.columns[portions.key_columns + column], &each, &vec![1; portion.len()])?;
        all.push(terms);
        meter.spend(portion.len()).await;
    }
    Ok(all)
}

impl<'a> KeyRows<'a> {
    pub fn len(self) -> usize {
        self.all.len()
    }

    pub fn first_update(self, row: usize) -> Position {
        self.all[row].next
    }

    pub fn has_changed(self, row: usize, span: Span) -> bool {
        Some(self.loaded.portions.time(self.all[row].position())) > span.lower
    }

    /// Bytes that rise with the rows, and are equal for peers.
    pub fn peer_key(self, row: &Row) -> Option<&'a [u8]> {
        self.loaded.peers.bytes(row.position())
    }

    /// The value of a bound's `column`, as such bytes.
    pub fn bound(self, column: usize, row: &Row) -> Option<&'a [u8]> {
        self.loaded.bounds[&column].bytes(row.position())
    }

    /// The aggregate of so many `copies` of one row, for the call with this index.
    pub fn aggregate(self, call: usize, function: &Function, row: usize, copies: i64) -> Partial<'a> {
        let at = self.all[row].position();
        let Portions { all, key_columns, .. } = &self.loaded.portions;
        let is_null =
            |column: usize| all[at.portion as usize].columns[key_columns + column].is_null(at.update as usize);
        let mut partial = Partial::default();
        if copies == 0 || function.argument().is_some_and(is_null) {
            return partial;
        }
        match &self.loaded.arguments[call] {
            Argument::Values(values) => partial.value = values.bytes(at),
            Argument::Unread => partial.count = copies.into(),
            Argument::Terms(terms) => {
                partial.count = copies.into();
                partial.sum.add(&terms[at.portion as usize][at.update as usize], copies);
            }
        }
        partial
    }
}
