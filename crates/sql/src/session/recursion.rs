//! Runs a recursive query once, a level at a time.
//!
//! A level is computed only when its rows are asked for, so a `LIMIT` ends a recursion that would not end by itself. The step is
//! planned anew for each level, whose rows narrow what it reads. A step that reads nothing else is just evaluated.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use datafusion::catalog::MemTable;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::execute::Executor;
use super::{narrow, run_plan};
use crate::budget::{self, Planning};
use crate::kernel::Room;
use crate::logical_plan::{Branch, Counts, Origin, Recursion, Tree};
use crate::scalar::{Column, Scalar, schema_of};
use crate::{Catalog, Result, Source};

type Batches = BoxStream<'static, Result<RecordBatch>>;

#[derive(Clone)]
pub struct Levels {
    pub catalog: Arc<Catalog>,
    pub state: Arc<SessionState>,
    pub source: Option<Arc<dyn Source>>,
    pub counts: Counts,
    pub schema: SchemaRef,
    pub anchor: Branch,
    pub step: Branch,
    pub recursion: Recursion,
}

impl fmt::Debug for Levels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.recursion.name)
    }
}

impl PartitionStream for Levels {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), self.clone().rows().err_into()))
    }
}

impl Levels {
    fn rows(self) -> Batches {
        Box::pin(async_stream::try_stream! {
            let mut found = self.recursion.identity.map(|columns| Found::new(&self.schema, columns)).transpose()?;
            let formula = Planning::Statement.run(|| Formula::of(&self.step, self.recursion.number))?;
            let mut level = self.run(self.anchor.clone()).await?;
            for depth in 1.. {
                let mut working = Vec::new();
                while let Some(batch) = level.try_next().await? {
                    let mut batch = with_schema(&batch, &self.schema)?;
                    if let Some(found) = &mut found {
                        batch = found.add(&batch)?;
                    }
                    if batch.num_rows() > 0 {
                        working.push(batch.clone());
                        yield batch;
                    }
                }
                if working.is_empty() {
                    break;
                }
                budget::check()?;
                level = match formula.clone() {
                    Some(formula) => stream::iter(working).map(move |batch| formula.apply(&batch)).boxed(),
                    None => self.after(working, depth).await?,
                };
            }
        })
    }

    /// The step's rows at `depth`, given those of the last level.
    async fn after(&self, working: Vec<RecordBatch>, depth: u64) -> Result<Batches> {
        let (mut step, number) = (self.step.clone(), self.recursion.number);
        let is_narrowed = Planning::Statement.run(|| {
            step.tree.seed_level(number, depth);
            narrow::by_working_rows(&mut step.tree, number, &working)
        })?;
        if let Some(source) = self.source.as_ref().filter(|_| is_narrowed) {
            Box::pin(narrow::joins(&self.catalog, &**source, &mut step.tree)).await?;
        }
        let provider = Arc::new(MemTable::try_new(self.schema.clone(), vec![working])?);
        let rows = Origin::Foreign { name: self.recursion.name.clone(), provider };
        step.tree.change_working_rows(number, &mut |origin, _| *origin = rows.clone());
        self.run(step).await
    }

    async fn run(&self, branch: Branch) -> Result<Batches> {
        let executor = Executor::new(&self.catalog, &self.state, self.source.clone(), self.counts);
        let plan = Planning::Statement.run(|| executor.level(branch, &self.recursion))?;
        Ok(run_plan(&plan, &self.state).await?.err_into().boxed())
    }
}

/// The first columns of `batch`, under the names of `schema`.
fn with_schema(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), batch.columns()[..schema.fields().len()].to_vec(), &rows)?)
}

/// The rows that a `UNION` has given.
struct Found {
    columns: usize,
    converter: RowConverter,
    rows: HashSet<Box<[u8]>>,
}

impl Found {
    fn new(schema: &SchemaRef, columns: usize) -> Result<Self> {
        let fields = schema.fields()[..columns].iter().map(|field| SortField::new(field.data_type().clone()));
        Ok(Self { columns, converter: RowConverter::new(fields.collect())?, rows: HashSet::new() })
    }

    /// Gives those of `batch` that are new.
    fn add(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let rows = self.converter.convert_columns(&batch.columns()[..self.columns])?;
        let is_new = |row| self.rows.insert(if self.columns == 0 { [].into() } else { rows.row(row).data().into() });
        let are_new = BooleanArray::from(Vec::from_iter((0..batch.num_rows()).map(is_new)));
        Ok(filter_record_batch(batch, &are_new)?)
    }
}

/// A step that only filters and maps the working rows, as that of a series does.
struct Formula {
    input: SchemaRef,
    filters: Vec<Arc<dyn PhysicalExpr>>,
    outputs: Vec<Arc<dyn PhysicalExpr>>,
    output: SchemaRef,
}

impl Formula {
    fn of(step: &Branch, number: usize) -> Result<Option<Arc<Self>>> {
        let mut outputs = Vec::from_iter(step.columns.iter().map(Column::scalar));
        let (mut tree, mut filters) = (&step.tree, Vec::<Scalar>::new());
        let input = loop {
            tree = match tree {
                // Each call is to be made once, however often its column is used.
                _ if tree.scalars().into_iter().any(Scalar::is_volatile) => return Ok(None),
                Tree::Map { input, computed } => {
                    let definitions = BTreeMap::from_iter(computed.iter().cloned());
                    outputs.iter_mut().chain(&mut filters).for_each(|it| *it = it.substitute(&definitions));
                    input
                }
                Tree::Filter { input, predicates } => {
                    filters.splice(..0, predicates.iter().cloned());
                    input
                }
                Tree::Get { columns, .. } if tree.is_working_rows(number) => break schema_of(columns),
                _ => return Ok(None),
            };
        };
        let compile = |all: Vec<Scalar>| all.iter().map(|it| it.physical(&input, Room::ONE_OFF)).collect::<Result<_>>();
        let (filters, outputs) = (compile(filters)?, compile(outputs)?);
        Ok(Some(Arc::new(Self { input, filters, outputs, output: schema_of(&step.columns) })))
    }

    fn apply(&self, working: &RecordBatch) -> Result<RecordBatch> {
        let mut rows = with_schema(working, &self.input)?;
        for filter in &self.filters {
            rows = filter_record_batch(&rows, filter.evaluate(&rows)?.into_array(rows.num_rows())?.as_boolean())?;
            if rows.num_rows() == 0 {
                return Ok(RecordBatch::new_empty(self.output.clone()));
            }
        }
        let columns = self.outputs.iter().map(|output| output.evaluate(&rows)?.into_array(rows.num_rows()));
        let count = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
        Ok(RecordBatch::try_new_with_options(self.output.clone(), columns.collect::<Result<_, _>>()?, &count)?)
    }
}
