//! Prepares and runs the statements that are answered once.
#![allow(unused)]

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::prelude::SessionContext;
use futures::stream::BoxStream;

use crate::{Catalog, Relation, Result, Scan, Source, Statement};

pub type RowStream = BoxStream<'static, Result<RecordBatch>>;

/// The functions and system tables that statements may name, beside a catalog's relations. Clones share them.
#[derive(Clone)]
pub struct Session {}

/// A query, a write or a subscription whose types are known. It belongs to the catalog that it was prepared with.
pub struct Prepared {}

/// What a write does to its table.
#[derive(Debug)]
pub struct Changes {
    /// Signed batches, as [`Relation::check`] gives. Their order matters to a table with a primary key.
    pub batches: Vec<RecordBatch>,
    /// The number of rows to report to the client.
    pub rows: u64,
}

impl Session {
    /// Queries charge their sorts, joins and groups to `memory`, and never spill to disk.
    pub fn new(memory: Arc<dyn MemoryPool>) -> Self {
        todo!()
    }
    /// Where to register further schemas, tables and functions. Its catalog is `deltrie`. A name without a schema is
    /// looked for among the relations, then in this context's `public`, then in its `pg_catalog`.
    pub fn context(&self) -> &SessionContext {
        todo!()
    }
    /// Prepares a query, a write or a subscription. `declared` holds the types that the client gave its parameters.
    pub async fn prepare(
        &self,
        catalog: &Arc<Catalog>,
        statement: &Statement,
        declared: &[Option<DataType>],
    ) -> Result<Prepared> {
        todo!()
    }
}

impl Prepared {
    /// The answer's columns: none for a write, and for a subscription neither `_time` nor `_diff`.
    pub fn schema(&self) -> SchemaRef {
        todo!()
    }
    /// A value may be given in this type, as a decimal of any scale, or as text, which is read as a quoted literal is.
    pub fn parameter_types(&self) -> &[DataType] {
        todo!()
    }
    /// The tables and materialized views that it scans. A plain `INSERT` scans none.
    pub fn reads(&self) -> &[Arc<Relation>] {
        todo!()
    }
    /// Whether it needs a [`Source`]: it scans something, or asks for the time.
    pub fn needs_source(&self) -> bool {
        todo!()
    }
    /// The table that it writes.
    pub fn target(&self) -> Option<&Arc<Relation>> {
        todo!()
    }
    pub async fn query(&self, source: Option<Arc<dyn Source>>, parameters: &[ScalarValue]) -> Result<RowStream> {
        todo!()
    }
    /// Works out a write's changes, or fails once they pass `limit_bytes`. Applying them is up to the caller.
    pub async fn write(
        &self,
        source: Option<Arc<dyn Source>>,
        parameters: &[ScalarValue],
        limit_bytes: usize,
    ) -> Result<Changes> {
        todo!()
    }
    pub fn subscription(&self, parameters: &[ScalarValue]) -> Result<Scan> {
        todo!()
    }
}
