//! Answers what tools ask of `pg_catalog` and `information_schema`, and what people ask of `system`.
//!
//! Such queries run over a copy of the catalog, and can't reach data or files. `views.sql` defines the tables that
//! describe the cluster; those that are the same in every database, such as `pg_type`, are copies of PostgreSQL's (`library`).
//!
//! A query means here what it means anywhere, since the engine binds and runs it, in an [`sql::Environment`].

mod backends;
mod constraints;
mod functions;
mod library;
mod lists;
mod plan;
mod references;
mod routines;
mod settings;
mod system;
mod tables;

use std::ops::ControlFlow;
use std::sync::Arc;

use sql::ast;
use sql::visit::{visit_expressions, visit_relations};
use sql::{Catalog, SearchPath, WrittenName, identifier};

use crate::monitor::Facts;
pub use backends::Backends;
pub use lists::Lists;
pub use settings::{SettingChange, Settings};
pub use tables::{oid, oid_of};

const DATABASE: &str = "deltrie";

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
    pub user: Arc<str>,
    /// The number that the client has been told for its connection.
    pub process_id: i32,
    pub settings: Settings,
    pub lists: Lists,
    pub session: sql::Session,
}

pub fn subject(query: &ast::Query, catalog: &Catalog, path: &SearchPath) -> Subject {
    let of_sequence = |expression: &ast::Expr| match function_name(expression) {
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
            [table] => table.starts_with("pg_") && catalog.relation_on(&WrittenName::bare(table), path).is_err(),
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
    let catalog_function = visit_expressions(query, |expression| match function_name(expression) {
        Some(name) if functions::ABOUT_CONNECTION.contains(&&*name) => {
            otherwise = Subject::Connection;
            ControlFlow::Continue(())
        }
        Some(name) if name.starts_with("pg_") || name.starts_with("to_reg") => ControlFlow::Break(Subject::Catalog),
        Some(name) if name.starts_with("has_") && name.ends_with("_privilege") => ControlFlow::Break(Subject::Catalog),
        Some(name) if functions::ABOUT_CATALOG.contains(&&*name) => ControlFlow::Break(Subject::Catalog),
        _ if is_cast_to_reference(expression) => ControlFlow::Break(Subject::Catalog),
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

/// Without its schema. `current_schema` is a function though it looks like a column.
fn function_name(expression: &ast::Expr) -> Option<String> {
    match expression {
        ast::Expr::Function(function) => parts(&function.name).pop(),
        ast::Expr::Identifier(word) => Some(identifier(word)).filter(|name| name == "current_schema"),
        _ => None,
    }
}

fn is_cast_to_reference(expression: &ast::Expr) -> bool {
    let ast::Expr::Cast { data_type, .. } = expression else { return false };
    let name = data_type.to_string().to_lowercase();
    let name = name.trim_start_matches("pg_catalog.").trim_end_matches("[]");
    name.starts_with("reg") && repr::Referent::ALL.iter().any(|referent| referent.type_name() == name)
}

fn parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect()
}
