//! Gathers what a query about the catalog names, and has the engine plan it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::datasource::MemTable;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use node::Time;
use repr::SqlType;
use sql::budget::{Kept, measured, refusable};
use sql::visit::{visit, visit_expressions, visit_relations};
use sql::{Environment, Error, Prepared, Result, RowStream, Scan, SignedStream, Source, SqlState, ast};

use super::{Context, DATABASE, SettingChange, function_name, functions, library, parts, system, tables};

pub struct Plan {
    prepared: Prepared,
    context: Arc<Context>,
    query: ast::Query,
    /// For its copy of the catalog, which its rows keep too.
    memory: Arc<Kept>,
}

impl Context {
    pub async fn plan(self, query: &ast::Query, declared: &[Option<SqlType>]) -> Result<Plan> {
        refuse_columns_of_rules(query)?;
        Arc::new(self).prepare(query, declared).await
    }

    async fn prepare(self: Arc<Self>, query: &ast::Query, declared: &[Option<SqlType>]) -> Result<Plan> {
        let context = self;
        let (environment, memory) = context.environment(query).await?;
        let statement = sql::Statement::Query(sql::Query { query: Box::new(query.clone()), as_of: None });
        let prepared = context.session.with_environment(environment).prepare(&Arc::default(), &statement, declared);
        let names_data = || {
            let mut names = relations_in(query).into_iter().filter_map(|mut name| name.pop());
            names.any(|name| context.catalog.relations().any(|relation| relation.qualified.name == name))
        };
        let prepared = prepared.map_err(|error| match error.sqlstate {
            SqlState::UNDEFINED_TABLE if names_data() => error.with_hint("A query about the catalog can't read data."),
            _ => error,
        })?;
        Ok(Plan { prepared, context, query: query.clone(), memory: Arc::new(memory) })
    }

    /// It is boxed because planning both calls it and is called by it.
    fn rows_of(self: Arc<Self>, view: Arc<ast::Query>) -> BoxFuture<'static, Result<(SchemaRef, Vec<RecordBatch>)>> {
        Box::pin(async move {
            let plan = self.prepare(&view, &[]).await?;
            Ok((plan.schema(), plan.prepared.query(None, &[]).await?.try_collect().await?))
        })
    }

    /// All that `query` needs, and the charge for its copy of the catalog.
    async fn environment(self: &Arc<Self>, query: &ast::Query) -> Result<(Environment, Kept)> {
        let system = self.facts.as_ref().map(system::of).transpose()?;
        let is_recursive = is_recursive(query);
        let mut own_bytes = 0;
        let mut environment = Environment { functions: functions::of(self), ..Environment::default() };
        let mut pending = relations_in(query);
        while let Some(written) = pending.pop() {
            if environment.tables.contains_key(&written) || environment.views.contains_key(&written) {
                continue;
            }
            let (schema, name) = match &written[..] {
                [name] if name.starts_with("pg_") => ("pg_catalog", name),
                [schema, name] => (schema.as_str(), name),
                [database, schema, name] if database == DATABASE => (schema.as_str(), name),
                _ => continue,
            };
            let table = match (schema, &system) {
                // A recursion reads it again at each level.
                _ if is_recursive && let Some(view) = library::view(schema, name) => {
                    let (columns, batches) = self.clone().rows_of(view).await?;
                    own_bytes += batches.iter().map(RecordBatch::get_array_memory_size).sum::<usize>();
                    Some(Arc::new(MemTable::try_new(columns, vec![batches])?) as _)
                }
                _ if let Some(view) = library::view(schema, name) => {
                    pending.extend(relations_in(&view));
                    environment.views.insert(written, view);
                    continue;
                }
                ("pg_catalog" | "library", _) => library::table(name)?,
                ("own", _) => {
                    let (table, bytes) = measured(|| refusable(|| tables::named(self, name)));
                    own_bytes += bytes;
                    table?
                }
                (system::SCHEMA, Some(system)) => system.table(name).await?,
                _ => None,
            };
            environment.tables.extend(table.map(|table| (written, table)));
        }
        Ok((environment, Kept::of(own_bytes)?))
    }
}

impl Plan {
    pub fn parameter_types(&self) -> Vec<SqlType> {
        self.prepared.parameter_types().to_vec()
    }

    pub fn schema(&self) -> SchemaRef {
        self.prepared.schema()
    }

    /// Whether [`Self::run`] needs the time that the statement reads at.
    pub fn needs_tick(&self) -> bool {
        // The `system` schema must answer while there are no ticks, so there `now()` is the node's clock.
        self.context.facts.is_none() && self.prepared.needs_source()
    }

    /// `now` is the transaction's, if it has one yet.
    pub async fn run(&self, tick: Option<Time>, now: Option<Time>, parameters: &[ScalarValue]) -> Result<RowStream> {
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let time = tick.unwrap_or(Time(clock.as_millis() as u64));
        let moment = Arc::new(Moment { time, now: now.unwrap_or(time) });
        // Otherwise no row is sent before the query has ended.
        if !changes_settings(&self.query) {
            let rows = self.prepared.query(Some(moment), parameters).await?;
            let memory = self.memory.clone();
            return Ok(rows.inspect(move |_| _ = &memory).boxed());
        }
        self.run_to_end(moment, parameters).await
    }

    async fn run_to_end(&self, moment: Arc<Moment>, parameters: &[ScalarValue]) -> Result<RowStream> {
        let mut rows = self.prepared.query(Some(moment), parameters).await?;
        let mut batches = Vec::new();
        let mut memory = Kept::default();
        let mut bytes = 0;
        while let Some(batch) = rows.next().await.transpose()? {
            bytes += batch.get_array_memory_size();
            memory.resize(bytes)?;
            batches.push(Ok(batch));
        }
        Ok(stream::iter(batches).inspect(move |_| _ = &memory).boxed())
    }

    /// What [`Self::run`] has asked for with `set_config`, in order.
    pub fn changed_settings(&self) -> Vec<SettingChange> {
        std::mem::take(&mut self.context.settings.changes.lock())
    }
}

fn is_recursive(query: &ast::Query) -> bool {
    struct StopAtRecursion;
    impl ast::Visitor for StopAtRecursion {
        type Break = ();

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
            stop_if(query.with.as_ref().is_some_and(|with| with.recursive))
        }
    }
    visit(query, &mut StopAtRecursion).is_break()
}

fn changes_settings(query: &ast::Query) -> bool {
    visit_expressions(query, |part| stop_if(function_name(part).is_some_and(|name| name == "set_config"))).is_break()
}

pub fn stop_if(is_found: bool) -> ControlFlow<()> {
    if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

fn relations_in(query: &ast::Query) -> Vec<Vec<String>> {
    let mut names = Vec::new();
    _ = visit_relations(query, |name| {
        names.push(parts(name));
        ControlFlow::<()>::Continue(())
    });
    names
}

/// `pg_depend` tells which relations a view reads, but not which of their columns.
fn refuse_columns_of_rules(query: &ast::Query) -> Result<()> {
    let stop_at_column = |part: &ast::Expr| {
        let name = match part {
            ast::Expr::Identifier(name) => Some(name),
            ast::Expr::CompoundIdentifier(words) => words.last(),
            _ => None,
        };
        if name.is_some_and(|name| sql::identifier(name) == "refobjsubid") {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    let has_rules = relations_in(query).iter().any(|name| name.last().is_some_and(|name| name == "pg_rewrite"));
    if has_rules && visit_expressions(query, stop_at_column).is_break() {
        return Err(Error::unsupported("refobjsubid beside pg_rewrite").with_hint("Ask for whole relations."));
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
