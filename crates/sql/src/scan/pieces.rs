//! Runs a scan over the pieces of a large arrangement, each in the cheapest way that gives the same answer.
//!
//! Runs are merged only where that can matter. Unmerged, they hold rows that have been retracted, so no error in an
//! expression that sees them may reach the reader.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use dataflow::PieceRows;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::{SqlType, Time};
use trace::{Read, Snapshot, Updates};

use super::Scan;
use super::summary::Summarizer;
use crate::Result;
use crate::budget::refusable;
use crate::scalar::{Evaluator, Op, Scalar, build, schema_of};

/// Sifting pays if it keeps at most one update in so many.
const SIFTED_SHARE: usize = 8;
/// To look a key up costs about as much as to merge so many updates.
const PROBED_SHARE: usize = 10;

type Cursor = Box<dyn Iterator<Item = trace::Result<Updates>> + Send>;

/// Some conditions of a scan that can be tested on any update. If one fails, the runs are merged after all.
struct Sieve {
    /// Of the arrangement.
    columns: Vec<usize>,
    schema: SchemaRef,
    condition: Evaluator,
    /// It is given up if it keeps more than one update in so many.
    share: usize,
}

impl Sieve {
    /// The last is to be tried first. One equality often keeps so few rows that to test the others would only cost more.
    fn all_of(scan: &Scan) -> Result<Vec<Self>> {
        let mut conditions = scan.request.filter.conjuncts();
        conditions.retain(|it| !scan.uses_count(it) && !it.is_volatile() && (!it.can_fail() || is_quick(it)));
        let is_equality = |condition: &&Scalar| {
            !condition.can_fail() && matches!(condition.as_call(), Some((Op::In | Op::Infix(Operator::Eq), _)))
        };
        let equality = conditions.iter().find(is_equality).filter(|_| conditions.len() > 1).cloned();
        let all = (!conditions.is_empty()).then(|| (build::and(conditions), SIFTED_SHARE));
        let sieves = all.into_iter().chain(equality.map(|equality| (equality, SIFTED_SHARE * SIFTED_SHARE)));
        sieves.map(|(condition, share)| Self::new(scan, &condition, share)).collect()
    }

    fn new(scan: &Scan, condition: &Scalar, share: usize) -> Result<Self> {
        let used = condition.columns();
        let columns = used.iter().map(|column| scan.layout.columns[column.id]).collect();
        let schema = schema_of(&used);
        Ok(Self { columns, condition: Evaluator::new(condition, &schema)?, schema, share })
    }

    fn keeps(&self, updates: &Updates) -> Result<BooleanBuffer> {
        let options = RecordBatchOptions::new().with_row_count(Some(updates.len()));
        let rows = RecordBatch::try_new_with_options(self.schema.clone(), updates.columns.clone(), &options)?;
        Ok(where_true(refusable(|| self.condition.evaluate(&rows))?.as_boolean()))
    }
}

/// An expression of text may be slow, and there are more updates than rows.
fn is_quick(scalar: &Scalar) -> bool {
    scalar.columns().iter().all(|column| column.data_type.arrow().is_primitive())
}

fn integer(value: &ScalarValue) -> Option<i64> {
    match *value {
        ScalarValue::Int16(value) => value.map(i64::from),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value.map(i64::from),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value,
        _ => None,
    }
}

pub(super) fn where_true(tests: &BooleanArray) -> BooleanBuffer {
    tests.nulls().map_or_else(|| tests.values().clone(), |valid| tests.values() & valid.inner())
}

/// One thread's share of a scan of the contents at one time.
pub struct Lane {
    scan: Arc<Scan>,
    time: Time,
    sieves: Vec<Sieve>,
    /// A column of the arrangement, and the integer that it must equal, for as long as few rows have that.
    integer: Option<(usize, i64)>,
    /// The arrangement's column by which a summary ranks rows first, if it is one.
    ranked_column: Option<usize>,
    summarizer: Option<Box<dyn Summarizer>>,
    /// Whether it gives the same for any updates that add up to the rows, unless it fails for one.
    is_linear: bool,
    /// Whether to try it on all updates costs less than to merge them.
    is_arithmetic: bool,
    cannot_fail: bool,
    wants_only_negative: bool,
}

impl Lane {
    pub fn new(scan: Arc<Scan>, time: Time) -> Result<Self> {
        let request = &scan.request;
        let ranked = request.summary.as_ref().and_then(|summary| request.outputs[summary.first_key()?].1.as_column());
        let scalars = || request.outputs.iter().map(|(_, output)| output).chain([&request.filter]);
        let cannot_fail = !scalars().any(Scalar::can_fail);
        let mut is_long =
            |part: &Scalar| part.data_type() != SqlType::Boolean && !part.data_type().arrow().is_primitive();
        let is_arithmetic = scalars().all(|scalar| !scalar.any(&mut is_long));
        Ok(Self {
            is_linear: request.summary.as_ref().is_some_and(|summary| summary.is_linear()),
            is_arithmetic,
            cannot_fail,
            wants_only_negative: scan.wants_only_negative(),
            sieves: Sieve::all_of(&scan)?,
            integer: scan
                .equalities
                .iter()
                .find_map(|(column, value)| Some((*column, integer(value)?)))
                .filter(|_| cannot_fail),
            ranked_column: ranked.and_then(|column| scan.layout.columns.get(column.id).copied()),
            summarizer: scan.summarizer()?,
            scan,
            time,
        })
    }

    /// What to [`Self::apply`] the scan to, for one piece.
    pub fn open(&mut self, piece: PieceRows) -> Cursor {
        let (rows, is_small) = match piece {
            PieceRows::Merged(cursor) => return cursor,
            PieceRows::Small(rows) => (rows, true),
            PieceRows::Large(rows) => (rows, false),
        };
        let columns = self.scan.columns();
        if self.wants_only_negative && (!rows.has_retractions() || is_small && !self.may_be_negative(&rows)) {
            return Box::new(std::iter::empty());
        }
        let integer = self.integer.take_if(|_| is_small);
        let few =
            integer.and_then(|(column, value)| rows.sifted_by_integer(column, value, SIFTED_SHARE * SIFTED_SHARE));
        if let Some(few) = few {
            self.integer = integer;
            return Box::new(few.read(Read::contents(self.time).project(columns)));
        }
        // A summary's only condition on counts is that they are positive.
        let is_exact = self.summarizer.is_some() && !rows.has_retractions();
        if is_exact || self.is_linear && (self.cannot_fail || is_small && self.fails_for_no_update(&rows)) {
            return Box::new(rows.terms(self.time, columns));
        }
        let columns = columns.to_vec();
        let sifted = is_small.then(|| self.sift(&rows)).flatten();
        Box::new(sifted.unwrap_or(rows).read(Read::contents(self.time).project(columns)))
    }

    fn may_be_negative(&self, rows: &Snapshot) -> bool {
        let sieve = self.sieves.last();
        let keeps = |updates: &Updates| match sieve {
            Some(sieve) => sieve.keeps(updates).ok(),
            None => Some(BooleanBuffer::new_set(updates.len())),
        };
        rows.may_have_negative_rows(self.time, sieve.map_or(&[], |sieve| &sieve.columns), PROBED_SHARE, keeps)
    }

    fn fails_for_no_update(&self, rows: &Snapshot) -> bool {
        let is_harmless = |updates: trace::Result<Updates>| updates.is_ok_and(|it| self.scan.select(&it).is_ok());
        self.is_arithmetic && rows.terms(self.time, self.scan.columns()).all(is_harmless)
    }

    fn sift(&mut self, rows: &Snapshot) -> Option<Snapshot> {
        // A row that the ranking has no use for must still be able to fail the query.
        let ranking = self.ranked_column.zip(self.summarizer.as_ref()).filter(|_| self.cannot_fail);
        let ranked = ranking.and_then(|(column, top)| {
            let may_be_first = |updates: &Updates| Some(where_true(&top.may_need(&updates.columns[0]).ok()??));
            rows.sifted(&[column], SIFTED_SHARE, may_be_first)
        });
        if ranked.is_some() {
            return ranked;
        }
        loop {
            let sieve = self.sieves.last()?;
            match rows.sifted(&sieve.columns, sieve.share, |updates| sieve.keeps(updates).ok()) {
                // Pieces are alike, since they are cut by hash.
                None => self.sieves.pop(),
                sifted => return sifted,
            };
        }
    }

    /// Rows to send, if there are any yet.
    pub fn apply(&mut self, updates: &Updates) -> Result<Option<RecordBatch>> {
        let rows = match self.is_linear && self.cannot_fail {
            true => refusable(|| self.scan.select_or_zero(updates))?,
            false => self.scan.select(updates)?,
        };
        let Some(summarizer) = &mut self.summarizer else { return Ok(Some(rows)) };
        refusable(|| {
            summarizer.add(&rows)?;
            summarizer.is_full().then(|| summarizer.take()).transpose()
        })
    }

    /// The rest, after the last piece.
    pub fn finish(&mut self) -> Result<Option<RecordBatch>> {
        self.summarizer.as_mut().map(|summarizer| refusable(|| summarizer.take())).transpose()
    }
}
