//! Answers what tools ask of `pg_catalog` and `information_schema`, and what people ask of `system`.
//!
//! Such queries use corners of PostgreSQL that no view needs, so they are planned apart from the engine's SQL, over a
//! copy of the catalog, and can't reach data or files. `views.sql` defines the tables that describe the cluster; those
//! that are the same in every database, such as `pg_type`, come from a library.

mod functions;
mod rewrite;
mod system;
mod tables;

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::catalog::{CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList};
use datafusion::common::ScalarValue;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::prelude::{DataFrame, SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use futures::StreamExt;
use sql::ast::{self, visit_expressions, visit_relations};
use sql::{Catalog, Error, Result, RowStream, identifier};

use crate::monitor::Facts;

const DATABASE: &str = "deltrie";

/// Built on first use, so that a node that no tool has asked keeps none of it.
static LIBRARY: LazyLock<Result<SessionState>> = LazyLock::new(|| {
    let config = SessionConfig::new().with_default_catalog_and_schema(DATABASE, "public").with_target_partitions(1);
    let context = SessionContext::new_with_config(config);
    datafusion_pg_catalog::setup_pg_catalog(&context, DATABASE, EmptyContextProvider).map_err(|error| *error)?;
    Ok(context.state())
});

/// What a query is about.
pub enum Subject {
    Data,
    /// The user, the settings or the server's version.
    Connection,
    Catalog,
    /// How the cluster is doing. That can be asked even while it is down.
    System,
}

/// All that these queries can see.
pub struct Context {
    pub catalog: Arc<Catalog>,
    /// For the `system` schema.
    pub facts: Option<Facts>,
    pub user: Arc<str>,
    pub settings: Vec<(&'static str, String)>,
    pub memory: Arc<dyn MemoryPool>,
}

pub fn subject(query: &ast::Query, catalog: &Catalog) -> Subject {
    let in_system = |name: &ast::ObjectName| match &parts(name)[..] {
        [.., schema, _] if schema == system::SCHEMA => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    if visit_relations(query, in_system).is_break() {
        return Subject::System;
    }
    let mut names_a_relation = false;
    let system_table = visit_relations(query, |name| {
        names_a_relation = true;
        let is_system = match &parts(name)[..] {
            [table] => table.starts_with("pg_") && catalog.relation(table).is_err(),
            [.., schema, _] => schema == "pg_catalog" || schema == "information_schema",
            [] => false,
        };
        if is_system { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    if system_table.is_break() {
        return Subject::Catalog;
    }
    let system_function = visit_expressions(query, |expression| match rewrite::function_name(expression) {
        Some(name) if functions::ABOUT_CONNECTION.contains(&&*name) => ControlFlow::Break(Subject::Connection),
        Some(name) if name.starts_with("pg_") || name.starts_with("to_reg") => ControlFlow::Break(Subject::Catalog),
        _ => ControlFlow::Continue(()),
    });
    system_function.break_value().filter(|_| !names_a_relation).unwrap_or(Subject::Data)
}

impl Context {
    /// The types of `query`'s parameters, of which those left open are text, and of its answer.
    pub async fn describe(
        self,
        query: &ast::Query,
        declared: &[Option<DataType>],
    ) -> Result<(Vec<DataType>, SchemaRef)> {
        let (frame, parameter_count) = self.plan(query, declared, &[]).await?;
        Ok((vec![DataType::Utf8; parameter_count], client_schema(&frame)))
    }

    pub async fn run(
        self,
        query: &ast::Query,
        declared: &[Option<DataType>],
        parameters: &[ScalarValue],
    ) -> Result<(SchemaRef, RowStream)> {
        let (frame, _) = self.plan(query, declared, parameters).await?;
        let schema = client_schema(&frame);
        let batches = frame.execute_stream().await?.map({
            let schema = schema.clone();
            move |batch| with_schema(&batch?, &schema)
        });
        Ok((schema, batches.boxed()))
    }

    async fn plan(
        self,
        query: &ast::Query,
        declared: &[Option<DataType>],
        parameters: &[ScalarValue],
    ) -> Result<(DataFrame, usize)> {
        let (query, parameter_count) = rewrite::for_datafusion(query, declared, parameters)?;
        let state = self.state()?;
        let plan = state.statement_to_plan(Statement::Statement(Box::new(ast::Statement::Query(query)))).await?;
        SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false)
            .verify_plan(&plan)?;
        Ok((DataFrame::new(state, plan), parameter_count))
    }

    fn state(self) -> Result<SessionState> {
        let library = LIBRARY.clone()?;
        let shared = library.catalog_list().catalog(DATABASE).and_then(|database| database.schema("pg_catalog"));
        let database = MemoryCatalogProvider::new();
        database.register_schema("pg_catalog", shared.ok_or_else(|| Error::internal("pg_catalog is missing"))?)?;
        database.register_schema("own", tables::of(&self)?)?;
        if let Some(facts) = &self.facts {
            database.register_schema(system::SCHEMA, system::of(facts)?)?;
        }
        let databases = MemoryCatalogProviderList::new();
        databases.register_catalog(DATABASE.into(), Arc::new(database));

        let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
        let runtime = RuntimeEnvBuilder::new().with_memory_pool(self.memory.clone());
        let runtime = runtime.with_disk_manager_builder(no_disk).build_arc()?;
        let builder = SessionStateBuilder::new_from_existing(library).with_catalog_list(Arc::new(databases));
        let mut builder = builder.with_runtime_env(runtime);
        builder.scalar_functions().get_or_insert_default().extend(functions::of(self));
        Ok(builder.build())
    }
}

fn client_schema(frame: &DataFrame) -> SchemaRef {
    let fields = frame.schema().fields().iter();
    let fields =
        fields.map(|field| field.as_ref().clone().with_name(rewrite::client_name(field.name())).with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Optimising may settle a type that planning left open, but the client has already been told.
fn with_schema(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| arrow::compute::cast(column, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)?)
}

fn parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect()
}
