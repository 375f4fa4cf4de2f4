//! No retraction is taken that would miss its row because a default has stood in for one of its values.
//!
//! A default that differs in each row never matches. One that differs only in time, or has been altered, matches the rows of the same
//! write, if all of that has one time, as a transaction or a load does. And no default comes to vary while a retraction that may
//! have got it still waits for its row.
//!
//! Nor is one taken from a producer that began before `USING` gave other values to a column which the retraction must match.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, SortField};
use xxhash_rust::xxh3::xxh3_64;

use super::Conversion;
use crate::catalog::{Form, TableColumn};
use crate::scalar::Scalar;
use crate::{ColumnId, DIFF, Error, Kind, Relation, Result, Source, SqlState};

impl Relation {
    /// Fails if `rows` have a retraction that lacks a column which tells rows apart, and whose default `varies`.
    pub(crate) fn require_whole_retractions(&self, rows: &RecordBatch, varies: fn(&Self, usize) -> bool) -> Result<()> {
        if rows.column_by_name(DIFF).is_none() {
            return Ok(());
        }
        match self.made_up_column(|name| rows.column_by_name(name).is_some(), varies) {
            Some(column) if has_retraction(rows)? => Err(self.retraction_needs(column)),
            _ => Ok(()),
        }
    }

    /// The columns to which `USING` has given other values since the version `old`.
    pub(crate) fn recomputed_since(&self, old: &Self) -> Vec<ColumnId> {
        let count = |table: &Self, id| Some(table.column(table.position_of(id)?)?.recomputations);
        let differs = |id: &ColumnId| count(old, *id).is_some_and(|before| Some(before) != count(self, *id));
        self.column_ids.iter().copied().filter(differs).collect()
    }

    /// Fails if a producer's `rows` have a retraction that must match one of the columns which were `recomputed` since it began.
    pub fn require_matchable_retractions(&self, rows: &RecordBatch, recomputed: &[ColumnId]) -> Result<()> {
        let name = |at: usize| self.schema.field(at).name();
        let mut positions = recomputed.iter().filter_map(|id| self.position_of(*id));
        match positions.find(|&at| self.tells_rows_apart(at) && rows.column_by_name(name(at)).is_some()) {
            Some(at) if has_retraction(rows)? => {
                let message = format!(
                    "column \"{}\" of table \"{}\" has got other values since this producer began, so a retraction could miss its row",
                    name(at),
                    self.name
                );
                Err(Error::new(SqlState::new(b"55000"), message)
                    .with_detail("Open the producer anew, and retract the values that the table has now."))
            }
            _ => Ok(()),
        }
    }

    /// A key from a sequence has a rule of its own.
    pub(crate) fn default_varies_by_row(&self, position: usize) -> bool {
        let varies = |default: &Scalar| default.is_volatile() && (self.kind == Kind::Table || !default.has_effects());
        self.rules[position].default.as_ref().is_some_and(varies)
    }

    pub(crate) fn default_varies(&self, position: usize) -> bool {
        self.default_is_known_to_vary(position) || self.column(position).is_some_and(|it| it.has_doubtful_default)
    }

    fn default_is_known_to_vary(&self, position: usize) -> bool {
        self.default_varies_by_row(position)
            || self.rules[position].default.as_ref().is_some_and(Scalar::uses_now)
            || self.column(position).is_some_and(|it| it.had_other_default)
    }

    fn column(&self, position: usize) -> Option<&TableColumn> {
        if let Form::Table(table) = &self.form { table.columns.get(position) } else { None }
    }

    /// The positions of the columns that a retraction may leave to a default, and that tell rows apart.
    pub fn steady_defaults(&self) -> BTreeSet<usize> {
        let is_steady = |&at: &usize| {
            self.rules[at].default.is_some() && !self.default_varies(at) && !self.has_default_of_sequence(at)
        };
        (0..self.rules.len()).filter(is_steady).filter(|&at| self.tells_rows_apart(at)).collect()
    }

    /// Keeps those of the `columns` in which every row of a signed batch holds the default, and that is a constant.
    pub fn keep_columns_at_default(&self, columns: &mut BTreeSet<usize>, signed: &RecordBatch) {
        let defaults = |at| self.absent(at, signed.num_rows(), Conversion::Lossless);
        columns.retain(|&at| defaults(at).is_ok_and(|defaults| *defaults == **signed.column(at)));
    }

    /// Whether a row that is written to this table may fail to cancel its like, which was retracted from the version `old`.
    pub fn strands_retractions_of(&self, old: &Self) -> bool {
        let was_steady = |at: usize| {
            !old.default_is_known_to_vary(at) && (old.rules[at].default.is_some() || old.schema.field(at).is_nullable())
        };
        let comes_to_vary = |at: usize| {
            self.default_is_known_to_vary(at) && old.position_of(self.column_ids[at]).is_none_or(was_steady)
        };
        self.kind == Kind::Table && old.kind == Kind::Table && (0..self.rules.len()).any(comes_to_vary)
    }

    /// For a change that would [strand](Self::strands_retractions_of) any. Other writers must stay out until it has committed.
    pub async fn require_no_waiting_retractions(self: &Arc<Self>, source: &dyn Source) -> Result<()> {
        if !self.has_negative_rows(source).await? {
            return Ok(());
        }
        let name = &self.name;
        let message = format!("table \"{name}\" has negative counts, which no row could cancel after this change");
        let hint = format!("negative_rows({}) lists them. Insert them to cancel them.", crate::quote_literal(name));
        Err(Error::new(SqlState::DATA_EXCEPTION, message).with_hint(hint))
    }

    fn made_up_column(&self, is_given: impl Fn(&str) -> bool, varies: fn(&Self, usize) -> bool) -> Option<usize> {
        let mut varying = (0..self.rules.len()).filter(|&at| varies(self, at));
        varying.find(|&at| !is_given(self.schema.field(at).name()) && self.tells_rows_apart(at))
    }

    /// Whether the column at `position` has a part in which row a retraction removes.
    fn tells_rows_apart(&self, position: usize) -> bool {
        let is_made_of_it = |value: &Scalar| value.columns().iter().any(|column| column.id == position);
        let mut key = self.layout.iter().flat_map(|layout| &layout.key);
        self.kind == Kind::Table
            || key.any(|&at| at == position || self.rules[at].generated.as_ref().is_some_and(is_made_of_it))
    }

    fn retraction_needs(&self, position: usize) -> Error {
        let is_added = self.column(position).is_some_and(|it| it.is_added);
        let (new, name, table) = (if is_added { "new " } else { "" }, self.schema.field(position).name(), &self.name);
        if self.column(position).is_some_and(|it| it.has_doubtful_default) {
            let message =
                format!("after the upgrade, the default of column \"{name}\" of table \"{table}\" is being checked");
            return Error::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Try again, or give the column a value.");
        }
        let message =
            format!("a retraction needs the {new}column \"{name}\" of table \"{table}\", whose default varies");
        let error = Error::new(SqlState::UNDEFINED_COLUMN, message);
        if !self.column(position).is_some_and(|it| it.had_other_default) {
            return error;
        }
        let (table, name) = (self.qualified.sql(), crate::quote_identifier(name));
        error.with_hint(format!(
            "Give it a value. Only if no row has got an earlier default, ALTER TABLE {table} ALTER {name} HAD NO OTHER DEFAULT."
        ))
    }
}

fn has_retraction(rows: &RecordBatch) -> Result<bool> {
    let Some(counts) = rows.column_by_name(DIFF) else { return Ok(false) };
    Ok(crate::convert(counts, &repr::SqlType::Int64)?
        .as_primitive::<Int64Type>()
        .iter()
        .flatten()
        .any(|count| count < 0))
}

/// Checks that a write which leaves a column to a default that varies retracts only rows of its own.
///
/// It takes the signed batches twice, so that it need keep only the retractions.
pub struct OwnRetractions<'a> {
    table: &'a Relation,
    column: usize,
    /// By the hash of each retracted row, the sum of its counts. By that of a primary key, its first count.
    counts: HashMap<u64, i64>,
}

impl<'a> OwnRetractions<'a> {
    /// What a retraction takes here, in a map that doubles.
    pub const ROW_BYTES: usize = 40;

    /// None if there is nothing to check in a write with the given columns.
    pub fn of(table: &'a Relation, is_given: impl Fn(&str) -> bool) -> Option<Self> {
        let column = is_given(DIFF).then(|| table.made_up_column(&is_given, Relation::default_varies))??;
        Some(Self { table, column, counts: HashMap::new() })
    }

    /// For the first pass.
    pub fn note_retractions(&mut self, signed: &RecordBatch) -> Result<()> {
        let retracted = self.hashes_and_counts(signed)?.into_iter().filter(|(_, count)| *count < 0);
        self.counts.extend(retracted.map(|(hash, _)| (hash, 0)));
        Ok(())
    }

    pub fn has_any(&self) -> bool {
        !self.counts.is_empty()
    }

    /// For the second pass, in the order of writing.
    pub fn count(&mut self, signed: &RecordBatch) -> Result<()> {
        for (hash, count) in self.hashes_and_counts(signed)? {
            if let Some(sum) = self.counts.get_mut(&hash).filter(|sum| **sum == 0 || self.table.kind == Kind::Table) {
                *sum = sum.saturating_add(count);
            }
        }
        Ok(())
    }

    pub fn require_matched(&self) -> Result<()> {
        if self.counts.values().all(|count| *count >= 0) {
            return Ok(());
        }
        let error = self.table.retraction_needs(self.column);
        Err(Error { message: format!("{}, unless its row comes with it", error.message), ..error })
    }

    fn hashes_and_counts(&self, signed: &RecordBatch) -> Result<Vec<(u64, i64)>> {
        let (counts, columns) = signed.columns().split_last().expect("a signed batch has counts");
        let hashes = if self.table.kind == Kind::Table {
            let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
            let rows = RowConverter::new(fields.collect())?.convert_columns(columns)?;
            rows.iter().map(|row| xxh3_64(row.as_ref())).collect()
        } else {
            self.table.key_hashes(&self.table.keys_of(signed))?
        };
        Ok(hashes.into_iter().zip(counts.as_primitive::<Int64Type>().values().iter().copied()).collect())
    }
}
