//! Gathers what a query about the catalog names, and has the engine plan it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use futures::{StreamExt, stream};
use node::Time;
use repr::SqlType;
use sql::budget::{Kept, measured, refusable};
use sql::visit::{visit_expressions, visit_relations};
use sql::{Environment, Error, Prepared, Result, RowStream, Scan, SignedStream, Source, SqlState, ast};

use super::{Context, DATABASE, functions, library, parts, system, tables};

pub struct Plan {
    prepared: Prepared,
    /// The `system` schema must answer while there are no ticks, so there `now()` is the node's clock.
    follows_ticks: bool,
    /// For its copy of the catalog, which its rows keep too.
    memory: Arc<Kept>,
}

impl Context {
    pub async fn plan(self, query: &ast::Query, declared: &[Option<SqlType>]) -> Result<Plan> {
        refuse_columns_of_rules(query)?;
        let context = Arc::new(self);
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
        Ok(Plan { prepared, follows_ticks: context.facts.is_none(), memory: Arc::new(memory) })
    }

    /// All that `query` needs, and the charge for its copy of the catalog.
    async fn environment(self: &Arc<Self>, query: &ast::Query) -> Result<(Environment, Kept)> {
        let (own, own_bytes) = measured(|| refusable(|| tables::of(self)));
        let (own, system) = (own?, self.facts.as_ref().map(system::of).transpose()?);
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
                _ if let Some(view) = library::view(schema, name) => {
                    pending.extend(relations_in(&view));
                    environment.views.insert(written, view);
                    continue;
                }
                ("pg_catalog" | "library", _) => library::table(name)?,
                ("own", _) => own.table(name).await?,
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
        self.follows_ticks && self.prepared.needs_source()
    }

    /// `now` is the transaction's, if it has one yet.
    pub async fn run(&self, tick: Option<Time>, now: Option<Time>, parameters: &[ScalarValue]) -> Result<RowStream> {
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let time = tick.unwrap_or(Time(clock.as_millis() as u64));
        let moment = Moment { time, now: now.unwrap_or(time) };
        let rows = self.prepared.query(Some(Arc::new(moment)), parameters).await?;
        let memory = self.memory.clone();
        Ok(rows.inspect(move |_| _ = &memory).boxed())
    }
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
