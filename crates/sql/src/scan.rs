//! A filter and a projection of one relation, which runs where the rows are.
#![allow(unused)]

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use dataflow::ArrangementId;
use datafusion::common::ScalarValue;
use futures::stream::BoxStream;
use trace::Time;

use crate::{Catalog, Relation, Result};

/// Batches whose last column is `_diff`.
pub type SignedStream = BoxStream<'static, Result<RecordBatch>>;

/// The cluster's contents at one time.
pub trait Source: Send + Sync {
    fn time(&self) -> Time;

    /// What [`Scan::apply`] makes of the arrangement's consolidated contents, negative counts included.
    /// The stream fails if any arrangement in [`Scan::fallible`] has an error row.
    fn scan(&self, scan: Arc<Scan>) -> SignedStream;
}

#[derive(Debug)]
pub struct Scan {}

impl Scan {
    pub fn encode(&self) -> Result<Vec<u8>> {
        todo!()
    }
    pub fn decode(catalog: &Catalog, bytes: &[u8]) -> Result<Self> {
        todo!()
    }
    /// The table or materialized view that the query names.
    pub fn relation(&self) -> &Arc<Relation> {
        todo!()
    }
    /// The arrangement to read: the relation's own, or that of an index on it.
    pub fn arrangement(&self) -> ArrangementId {
        todo!()
    }
    /// The arrangements whose error rows make this scan fail.
    pub fn fallible(&self) -> &[ArrangementId] {
        todo!()
    }
    /// The arrangement's key columns, if only rows under these keys can pass. The keys are distinct, in no order.
    pub fn keys(&self) -> Option<&[ArrayRef]> {
        todo!()
    }
    /// Pairs of an arrangement's column and the one value, not NULL, that a row must have there to pass.
    pub fn equalities(&self) -> &[(usize, ScalarValue)] {
        todo!()
    }
    /// The arrangement's columns that [`Self::apply`] needs, in ascending order. There may be none.
    pub fn columns(&self) -> &[usize] {
        todo!()
    }
    /// The output's columns, then `_diff`.
    pub fn schema(&self) -> SchemaRef {
        todo!()
    }
    /// Whether distinct rows stay distinct. If not, a subscription has to consolidate the output.
    pub fn keeps_rows_distinct(&self) -> bool {
        todo!()
    }
    /// The same rows, with every column.
    pub fn whole_rows(&self) -> Result<Self> { todo!() }
    /// Filters and projects a signed batch that has every column, in SQL's order.
    pub fn apply_to(&self, signed: &RecordBatch) -> Result<RecordBatch> { todo!() }
    /// Filters and projects rows, given as the arrays of [`Self::columns`] and their counts.
    pub fn apply(&self, columns: &[ArrayRef], diffs: &[i64]) -> Result<RecordBatch> {
        todo!()
    }
}
