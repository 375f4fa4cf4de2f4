//! Runs a scan over the pieces of a large arrangement, each in the cheapest way that gives the same answer.
//!
//! Runs are merged only where that can matter. Unmerged, they hold rows that have been retracted, so no error in an
//! expression that sees them may reach the reader.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use dataflow::PieceRows;
use repr::Time;
use trace::{Read, Updates};

use super::Scan;
use super::summary::Summarizer;
use crate::Result;
use crate::budget::refusable;
use crate::scalar::{Evaluator, Scalar, build, schema_of};

/// Sifting pays if it keeps at most one update in so many.
const SIFTED_SHARE: usize = 8;

type Cursor = Box<dyn Iterator<Item = trace::Result<Updates>> + Send>;

/// The conditions of a scan that can be tested on any update. If one fails, the runs are merged after all.
#[derive(Debug)]
pub(super) struct Sieve {
    /// Of the arrangement.
    columns: Vec<usize>,
    schema: SchemaRef,
    condition: Evaluator,
}

impl Sieve {
    pub fn of(scan: &Scan) -> Result<Option<Self>> {
        // One on text may be slow, and there are more updates than rows.
        let is_quick = |it: &Scalar| it.columns().iter().all(|column| column.data_type.arrow().is_primitive());
        let mut conditions = scan.request.filter.conjuncts();
        conditions.retain(|it| !scan.uses_count(it) && !it.is_volatile() && (!it.can_fail() || is_quick(it)));
        if conditions.is_empty() {
            return Ok(None);
        }
        let condition = build::and(conditions);
        let used = condition.columns();
        let columns = used.iter().map(|column| scan.layout.columns[column.id]).collect();
        let schema = schema_of(&used);
        Ok(Some(Self { columns, condition: Evaluator::new(&condition, &schema)?, schema }))
    }

    fn keeps(&self, updates: &Updates) -> Result<BooleanBuffer> {
        let options = RecordBatchOptions::new().with_row_count(Some(updates.len()));
        let rows = RecordBatch::try_new_with_options(self.schema.clone(), updates.columns.clone(), &options)?;
        let (kept, valid) = refusable(|| self.condition.evaluate(&rows))?.as_boolean().clone().into_parts();
        Ok(valid.map_or_else(|| kept.clone(), |valid| &kept & valid.inner()))
    }
}

/// One thread's share of a scan of the contents at one time.
pub struct Lane {
    scan: Arc<Scan>,
    time: Time,
    sieve: Option<Sieve>,
    summarizer: Option<Box<dyn Summarizer>>,
    /// Whether it gives the same for any updates that add up to the rows.
    is_linear: bool,
    wants_only_negative: bool,
}

impl Lane {
    pub fn new(scan: Arc<Scan>, time: Time) -> Result<Self> {
        let request = &scan.request;
        let is_safe = |scalar: &Scalar| !scalar.can_fail() && !scan.uses_count(scalar);
        let are_safe = is_safe(&request.filter) && request.outputs.iter().all(|(_, output)| is_safe(output));
        Ok(Self {
            is_linear: request.summary.as_ref().is_some_and(|summary| summary.is_linear()) && are_safe,
            wants_only_negative: request.filter.conjuncts().first() == Some(&scan.count_is_negative()),
            sieve: Sieve::of(&scan)?,
            summarizer: scan.summarizer()?,
            scan,
            time,
        })
    }

    /// What to [`Self::apply`] the scan to, for one piece.
    pub fn open(&mut self, piece: PieceRows) -> Cursor {
        let (rows, may_sift) = match piece {
            PieceRows::Merged(cursor) => return cursor,
            PieceRows::Small(rows) => (rows, true),
            PieceRows::Large(rows) => (rows, false),
        };
        let columns = self.scan.columns();
        if self.wants_only_negative && !rows.has_retractions() {
            return Box::new(std::iter::empty());
        }
        // A summary's only condition on counts is that they are positive.
        if self.is_linear || self.summarizer.is_some() && !rows.has_retractions() {
            return Box::new(rows.terms(self.time, columns));
        }
        let sift = |sieve: &Sieve| rows.sifted(&sieve.columns, SIFTED_SHARE, |updates| sieve.keeps(updates).ok());
        let sifted = self.sieve.as_ref().filter(|_| may_sift).map(sift);
        // Pieces are alike, since they are cut by hash.
        if let Some(None) = sifted {
            self.sieve = None;
        }
        Box::new(sifted.flatten().unwrap_or(rows).read(Read::contents(self.time).project(columns)))
    }

    /// Rows to send, if there are any yet.
    pub fn apply(&mut self, updates: &Updates) -> Result<Option<RecordBatch>> {
        let rows = self.scan.select(updates)?;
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
