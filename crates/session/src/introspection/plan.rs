//! Plans a query about the catalog: by the engine if it can, and otherwise by DataFusion.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::ScalarValue;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use datafusion::prelude::{DataFrame, SQLOptions};
use datafusion::sql::parser::Statement;
use futures::{StreamExt, TryStreamExt, stream};
use node::Time;
use repr::SqlType;
use sql::budget::{Kept, Planning, aside};
use sql::{Environment, Error, Prepared, Result, RowStream, Scan, SignedStream, Source, ast};

use super::{Context, arrays, functions, limits, names, parts, rewrite};

pub struct Plan {
    planned: Planned,
    /// For its copy of the catalog, which its rows keep too.
    memory: Arc<Kept>,
}

enum Planned {
    Engine {
        prepared: Box<Prepared>,
        /// The `system` schema must answer while there are no ticks, so there `now()` is the node's clock.
        follows_ticks: bool,
    },
    ForTools {
        rows: Box<Rows>,
        parameter_count: usize,
    },
}

impl Context {
    /// `parameters` may be empty if the plan is only to be described.
    pub async fn plan(
        self,
        query: &ast::Query,
        declared: &[Option<SqlType>],
        parameters: &[ScalarValue],
    ) -> Result<Plan> {
        refuse_columns_of_rules(query)?;
        let context = Arc::new(self);
        let (state, memory) = context.state()?;
        let tables = tables_in(query, &state).await;
        let schemas = tables.iter().map(|(name, table)| (name.clone(), table.schema())).collect();
        let query = &Planning::Statement.run(|| names::shown(query, schemas))?;
        let functions = functions::of(context.clone()).map(|function| (function.name().to_owned(), function));
        let environment = Environment { tables, functions: functions.collect() };
        let statement = sql::Statement::Query(sql::Query { query: for_engine(query)?, as_of: None });
        let prepare = |()| context.session.with_environment(environment).prepare(&Arc::default(), &statement, declared);
        let planned = match refuse_vectors(query).and_then(prepare) {
            Ok(prepared) => Planned::Engine { prepared: Box::new(prepared), follows_ticks: context.facts.is_none() },
            // These are the classes of what is unsupported, and of names and types that are unknown.
            Err(refusal) if ["0A", "42"].iter().any(|class| refusal.sqlstate.as_str().starts_with(class)) => {
                let (query, parameter_count) =
                    Planning::Statement.run(|| rewrite::for_datafusion(query, declared, parameters))?;
                Planned::ForTools { rows: Box::new(Rows::plan(query, state).await?), parameter_count }
            }
            Err(error) => return Err(error),
        };
        Ok(Plan { planned, memory: Arc::new(memory) })
    }
}

impl Plan {
    pub fn parameter_types(&self) -> Vec<SqlType> {
        match &self.planned {
            Planned::Engine { prepared, .. } => prepared.parameter_types().to_vec(),
            Planned::ForTools { parameter_count, .. } => vec![SqlType::Text; *parameter_count],
        }
    }

    pub fn schema(&self) -> SchemaRef {
        match &self.planned {
            Planned::Engine { prepared, .. } => prepared.schema(),
            Planned::ForTools { rows, .. } => rows.schema.clone(),
        }
    }

    /// Whether [`Self::run`] needs the time that the statement reads at.
    pub fn needs_tick(&self) -> bool {
        matches!(&self.planned, Planned::Engine { prepared, follows_ticks: true } if prepared.needs_source())
    }

    /// `now` is the transaction's, if it has one yet.
    pub async fn run(&self, tick: Option<Time>, now: Option<Time>, parameters: &[ScalarValue]) -> Result<RowStream> {
        let rows = match &self.planned {
            Planned::Engine { prepared, .. } => {
                let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
                let time = tick.unwrap_or(Time(clock.as_millis() as u64));
                let moment = Moment { time, now: now.unwrap_or(time) };
                prepared.query(Some(Arc::new(moment)), parameters).await?
            }
            Planned::ForTools { rows, .. } => rows.stream().err_into().boxed(),
        };
        let memory = self.memory.clone();
        Ok(rows.inspect(move |_| _ = &memory).boxed())
    }
}

/// The engine's arrays start at 1.
fn refuse_vectors(query: &ast::Query) -> Result<()> {
    let stop_at_one =
        |part: &ast::Expr| if rewrite::is_vector(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    if sql::visit::visit_expressions(query, stop_at_one).is_break() {
        Err(Error::unsupported("a vector"))
    } else {
        Ok(())
    }
}

/// `pg_depend` tells which relations a view reads, but not which of their columns.
fn refuse_columns_of_rules(query: &ast::Query) -> Result<()> {
    let stop_if = |found| if found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let rules =
        sql::visit::visit_relations(query, |name| stop_if(parts(name).last().is_some_and(|it| it == "pg_rewrite")));
    let columns = sql::visit::visit_expressions(query, |part| stop_if(rewrite::column_name(part) == "refobjsubid"));
    if rules.is_break() && columns.is_break() {
        return Err(limits::unsupported("refobjsubid beside pg_rewrite").with_hint("Ask for whole relations."));
    }
    Ok(())
}

/// A time at which there are no tables.
struct Moment {
    time: Time,
    now: Time,
}

impl Source for Moment {
    fn time(&self) -> Time {
        self.time
    }

    fn now(&self) -> Time {
        self.now
    }

    fn scan(&self, _: Arc<Scan>) -> SignedStream {
        stream::iter([Err(Error::internal("a query about the catalog scans a table"))]).boxed()
    }
}

/// `query`, with `current_schema` as the call that it is, and without `pg_catalog` in the names of columns.
fn for_engine(query: &ast::Query) -> Result<Box<ast::Query>> {
    let call = rewrite::parse("current_schema()")?;
    let mut query = Box::new(query.clone());
    _ = sql::visit::visit_expressions_mut(&mut query, |expression| {
        if matches!(expression, ast::Expr::Identifier(_)) && rewrite::function_name(expression).is_some() {
            expression.clone_from(&call);
        }
        if let ast::Expr::CompoundIdentifier(words) = expression
            && matches!(&words[..], [schema, _, _] if sql::identifier(schema) == "pg_catalog")
        {
            words.remove(0);
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(query)
}

/// Those of the relations that `query` names which exist here.
async fn tables_in(query: &ast::Query, state: &SessionState) -> BTreeMap<Vec<String>, Arc<dyn TableProvider>> {
    let mut names = BTreeMap::new();
    _ = sql::visit::visit_relations(query, |name| {
        names.entry(parts(name)).or_insert_with(|| name.clone());
        ControlFlow::<()>::Continue(())
    });
    let mut tables = BTreeMap::new();
    for (parts, name) in names.into_iter().take(limits::MAX_RELATIONS) {
        if let Ok(table) = table(&name, state).await {
            tables.insert(parts, table);
        }
    }
    tables
}

async fn table(name: &ast::ObjectName, state: &SessionState) -> Result<Arc<dyn TableProvider>> {
    let is_empty = parts(name).last().is_some_and(|name| rewrite::ALWAYS_EMPTY.contains(&name.as_str()));
    let name = Vec::from_iter(parts(name).iter().map(|part| sql::quote_identifier(part))).join(".");
    let ast::Expr::Subquery(all) = rewrite::parse(format!("(SELECT * FROM {name} WHERE {})", !is_empty))? else {
        return Err(Error::internal("a table's rows are no query"));
    };
    let rows = Rows::plan(rewrite::for_datafusion(&all, &[], &[])?.0, state.clone()).await?;
    Ok(Arc::new(StreamingTable::try_new(rows.schema.clone(), vec![Arc::new(rows)])?))
}

/// A query as DataFusion has planned it.
#[derive(Debug)]
pub struct Rows {
    frame: DataFrame,
    schema: SchemaRef,
}

impl Rows {
    async fn plan(query: Box<ast::Query>, state: SessionState) -> Result<Self> {
        let plan = state.statement_to_plan(Statement::Statement(Box::new(ast::Statement::Query(query))));
        let plan = aside(plan).await??;
        SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false)
            .verify_plan(&plan)?;
        let fields = plan.schema().fields().iter();
        if !fields.clone().all(|field| arrays::can_be_shown(field.data_type())) {
            return Err(limits::unsupported("a row or an array of arrays as a result"));
        }
        let fields = fields
            .map(|field| field.as_ref().clone().with_name(rewrite::client_name(field.name())).with_nullable(true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Ok(Self { frame: DataFrame::new(state, plan), schema })
    }

    fn stream(&self) -> SendableRecordBatchStream {
        let schema = self.schema.clone();
        let (state, plan) = self.frame.clone().into_parts();
        let batches = stream::once(async move {
            let plan = aside(async { Planning::Statement.run(|| limits::optimized(plan, &state)) }).await??;
            sql::answer(plan, state).await
        });
        let batches = batches.try_flatten();
        let batches = batches.map(move |batch| Ok(with_schema(&batch?, &schema)?));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

impl PartitionStream for Rows {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        self.stream()
    }
}

/// Optimising may settle a type that planning left open, but the client has already been told.
fn with_schema(batch: &RecordBatch, schema: &SchemaRef) -> arrow::error::Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| arrow::compute::cast(column, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
}
