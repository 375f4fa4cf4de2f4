//! Answers what tools ask of `pg_catalog` and `information_schema`, and what people ask of `system`.
//!
//! Such queries run over a copy of the catalog, and can't reach data or files. `views.sql` defines the tables that
//! describe the cluster; those that are the same in every database, such as `pg_type`, come from a library.
//!
//! A query means here what it means anywhere, since the engine binds it. But tools use corners of PostgreSQL that no
//! view needs, such as arrays and `regclass`. What the engine refuses for those is planned by DataFusion instead, with
//! the engine's operations in the place of its own ([`sql::OwnRules`]).

mod arrays;
mod backends;
mod functions;
mod limits;
mod names;
mod plan;
mod rewrite;
mod rules;
mod system;
mod tables;

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use datafusion::catalog::{CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use sql::ast;
use sql::budget::{Kept, measured, refusable};
use sql::visit::{visit_expressions, visit_relations};
use sql::{Catalog, Error, Result, identifier};

use crate::monitor::Facts;
pub use backends::Backends;
pub use tables::{oid, oid_of};

const DATABASE: &str = "deltrie";

/// Built on first use, so that a node that no tool has asked keeps none of it.
static LIBRARY: LazyLock<Result<SessionState>> = LazyLock::new(|| {
    let config = SessionConfig::new().with_default_catalog_and_schema(DATABASE, "public").with_target_partitions(1);
    let config =
        config.with_batch_size(limits::BATCH_ROWS).set_bool("datafusion.execution.enable_recursive_ctes", false);
    let config = config.set_str("datafusion.execution.time_zone", "UTC");
    let config = config.set_bool("datafusion.optimizer.enable_dynamic_filter_pushdown", false);
    let mut context = SessionContext::new_with_config(config);
    context.register_function_rewrite(Arc::new(sql::OwnRules))?;
    datafusion_pg_catalog::setup_pg_catalog(&context, DATABASE, EmptyContextProvider).map_err(|error| *error)?;
    Ok(rules::restrict(context.state()))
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
    pub backends: Backends,
    /// The connection's own.
    pub pid: i32,
    pub user: Arc<str>,
    pub settings: Vec<(&'static str, String)>,
    pub session: sql::Session,
}

pub fn subject(query: &ast::Query, catalog: &Catalog) -> Subject {
    let of_sequence = |expression: &ast::Expr| match rewrite::function_name(expression) {
        Some(name) if sql::SEQUENCE_FUNCTIONS.contains(&&*name) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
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
    if names_a_relation || visit_expressions(query, of_sequence).is_break() {
        return Subject::Data;
    }
    let mut otherwise = Subject::Data;
    let catalog_function = visit_expressions(query, |expression| match rewrite::function_name(expression) {
        Some(name) if functions::ABOUT_CONNECTION.contains(&&*name) => {
            otherwise = Subject::Connection;
            ControlFlow::Continue(())
        }
        Some(name) if name.starts_with("pg_") || name.starts_with("to_reg") => ControlFlow::Break(Subject::Catalog),
        Some(name) if name.starts_with("has_") && name.ends_with("_privilege") => ControlFlow::Break(Subject::Catalog),
        _ if names::is_cast_to_reference(expression) => ControlFlow::Break(Subject::Catalog),
        _ => ControlFlow::Continue(()),
    });
    catalog_function.break_value().unwrap_or(otherwise)
}

/// Whether `query` names `system.rejected_records`, whose rows must be read from the cluster.
pub fn reads_rejected_records(query: &ast::Query) -> bool {
    let names_it = |name: &ast::ObjectName| match &parts(name)[..] {
        [.., schema, table] if schema == system::SCHEMA && table == system::REJECTED_RECORDS => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_relations(query, names_it).is_break()
}

impl Context {
    /// Also gives the charge for its copy of the catalog.
    fn state(self: &Arc<Self>) -> Result<(SessionState, Kept)> {
        let library = LIBRARY.clone()?;
        let shared = library.catalog_list().catalog(DATABASE).and_then(|database| database.schema("pg_catalog"));
        let database = MemoryCatalogProvider::new();
        database.register_schema("pg_catalog", shared.ok_or_else(|| Error::internal("pg_catalog is missing"))?)?;
        let (own, own_bytes) = measured(|| refusable(|| tables::of(self)));
        database.register_schema("own", own?)?;
        if let Some(facts) = &self.facts {
            database.register_schema(system::SCHEMA, system::of(facts)?)?;
        }
        let databases = MemoryCatalogProviderList::new();
        databases.register_catalog(DATABASE.into(), Arc::new(database));

        let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
        let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(no_disk).build_arc()?;
        let builder = SessionStateBuilder::new_from_existing(library).with_catalog_list(Arc::new(databases));
        let mut builder = builder.with_runtime_env(runtime);
        builder.scalar_functions().get_or_insert_default().extend(functions::of(self.clone()));
        Ok((builder.build(), Kept::of(own_bytes)?))
    }
}

fn parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect()
}
