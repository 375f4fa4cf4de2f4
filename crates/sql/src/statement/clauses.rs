//! Refuses the clauses of definitions and of session commands that nothing acts on.
//!
//! The parser knows the SQL of many systems. Each of its nodes is taken apart here field by field, without `..`, so that
//! the compiler shows a field that is not accounted for. A field that is `_` is either acted on by whoever runs the
//! statement, or only says how it was spelled. Queries and writes are taken apart by the binder.

use crate::bind::{refuse, refuse_foreign};
use crate::{Error, Result, SqlState, ast};

pub fn check(statement: &ast::Statement) -> Result<()> {
    use ast::Statement as Ast;
    match statement {
        Ast::CreateTable(table) => create_table(table),
        Ast::CreateView(view) => create_view(view),
        Ast::CreateIndex(index) => create_index(index),
        Ast::Drop { object_type: _, if_exists: _, names: _, cascade: _, restrict: _, purge, temporary, table } => {
            refuse_foreign(&[*purge, *temporary, table.is_some()])
        }
        // There are no sequences to restart, no foreign keys to cascade along, and no tables that inherit.
        Ast::Truncate(ast::Truncate {
            table_names,
            partitions,
            table: _,
            if_exists,
            identity: _,
            cascade: _,
            on_cluster,
        }) => {
            refuse(&[(table_names.len() > 1, "TRUNCATE of several tables")])?;
            refuse_foreign(&[partitions.is_some(), *if_exists, on_cluster.is_some()])
        }
        Ast::StartTransaction {
            modes: _,
            begin: _,
            transaction: _,
            modifier,
            statements,
            exception,
            has_end_keyword,
        } => refuse_foreign(&[modifier.is_some(), !statements.is_empty(), exception.is_some(), *has_end_keyword]),
        Ast::Commit { chain, end: _, modifier } => {
            refuse(&[(*chain, "AND CHAIN")])?;
            refuse_foreign(&[modifier.is_some()])
        }
        Ast::Rollback { chain, savepoint: _ } => refuse(&[(*chain, "AND CHAIN")]),
        Ast::Set(set) => self::set(set),
        Ast::Fetch { name: _, direction: _, position: _, into } => refuse_foreign(&[into.is_some()]),
        // Any other has no clause but those that it is run by, does nothing, or is refused as a whole.
        _ => Ok(()),
    }
}

fn create_table(table: &ast::CreateTable) -> Result<()> {
    #[rustfmt::skip]
    let ast::CreateTable {
        name: _, if_not_exists: _, table_options: _, columns, constraints,
        query, or_replace, temporary, external, global, on_commit, like, inherits, partition_by, partition_of, for_values,
        dynamic, transient, volatile, iceberg, snapshot, without_rowid, strict, copy_grants, require_user,
        hive_distribution, hive_formats, file_format, location, clone, version, comment, on_cluster,
        primary_key, order_by, cluster_by, clustered_by, diststyle, distkey, sortkey, backup,
        enable_schema_evolution, change_tracking, data_retention_time_in_days, max_data_extension_time_in_days,
        default_ddl_collation, with_aggregation_policy, with_row_access_policy, with_storage_lifecycle_policy, with_tags,
        external_volume, base_location, catalog, catalog_sync, storage_serialization_policy,
        target_lag, warehouse, refresh_mode, initialize,
    } = table;
    refuse(&[
        (query.is_some(), "CREATE TABLE AS"),
        (*temporary || *external || *or_replace, "a temporary, external or replaced table"),
        (global.is_some() || on_commit.is_some(), "GLOBAL, LOCAL or ON COMMIT"),
        (like.is_some() || inherits.is_some(), "a table that is LIKE another, or INHERITS"),
        (partition_by.is_some() || partition_of.is_some() || for_values.is_some(), "PARTITION"),
        (columns.is_empty(), "a table with no columns"),
    ])?;
    refuse_foreign(&[
        *dynamic || *transient || *volatile || *iceberg || *snapshot,
        *without_rowid || *strict || *copy_grants || *require_user,
        *hive_distribution != ast::HiveDistributionStyle::NONE || hive_formats.is_some() || file_format.is_some(),
        location.is_some() || clone.is_some() || version.is_some() || comment.is_some() || on_cluster.is_some(),
        primary_key.is_some() || order_by.is_some() || cluster_by.is_some() || clustered_by.is_some(),
        diststyle.is_some() || distkey.is_some() || sortkey.is_some() || backup.is_some(),
        enable_schema_evolution.is_some() || change_tracking.is_some() || default_ddl_collation.is_some(),
        data_retention_time_in_days.is_some() || max_data_extension_time_in_days.is_some(),
        with_aggregation_policy.is_some() || with_row_access_policy.is_some() || with_tags.is_some(),
        with_storage_lifecycle_policy.is_some() || storage_serialization_policy.is_some(),
        external_volume.is_some() || base_location.is_some() || catalog.is_some() || catalog_sync.is_some(),
        target_lag.is_some() || warehouse.is_some() || refresh_mode.is_some() || initialize.is_some(),
    ])?;
    for constraint in constraints {
        if let ast::TableConstraint::PrimaryKey(key) = constraint {
            self::primary_key(key)?;
        }
    }
    columns.iter().try_for_each(column)
}

fn column(column: &ast::ColumnDef) -> Result<()> {
    let ast::ColumnDef { name, data_type: _, options } = column;
    // A constraint's own name is only a comment: nothing can refer to it.
    let options = Vec::from_iter(options.iter().map(|ast::ColumnOptionDef { name: _, option }| option));
    let defaults = options.iter().filter(|option| matches!(option, ast::ColumnOption::Default(_))).count();
    if defaults > 1 || options.contains(&&ast::ColumnOption::Null) && options.contains(&&ast::ColumnOption::NotNull) {
        return Err(Error::new(SqlState::SYNTAX_ERROR, format!("conflicting declarations for column {name}")));
    }
    options.into_iter().try_for_each(|option| match option {
        ast::ColumnOption::PrimaryKey(key) => primary_key(key),
        _ => Ok(()),
    })
}

fn primary_key(key: &ast::PrimaryKeyConstraint) -> Result<()> {
    let ast::PrimaryKeyConstraint { name: _, index_name, index_type, columns, index_options, characteristics } = key;
    if let Some(ast::ConstraintCharacteristics { deferrable, initially, enforced }) = characteristics {
        let is_deferred = *deferrable == Some(true) || *initially == Some(ast::DeferrableInitial::Deferred);
        refuse(&[(is_deferred || *enforced == Some(false), "a PRIMARY KEY that is deferred or not enforced")])?;
    }
    refuse_foreign(&[index_name.is_some(), index_type.is_some(), !index_options.is_empty()])?;
    columns.iter().try_for_each(key_column)
}

/// A key serves only lookups and joins, so its direction changes nothing.
fn key_column(column: &ast::IndexColumn) -> Result<()> {
    let ast::IndexColumn { column: ast::OrderByExpr { expr: _, options: _, with_fill }, operator_class } = column;
    refuse(&[(operator_class.is_some(), "an operator class")])?;
    refuse_foreign(&[with_fill.is_some()])
}

fn create_view(view: &ast::CreateView) -> Result<()> {
    let ast::CreateView {
        or_alter,
        or_replace: _,
        materialized: _,
        secure,
        name: _,
        name_before_not_exists: _,
        columns,
        query: _,
        options: _,
        cluster_by,
        comment,
        with_no_schema_binding,
        if_not_exists: _,
        temporary,
        copy_grants,
        to,
        params,
    } = view;
    refuse(&[(*temporary, "a temporary view")])?;
    refuse_foreign(&[
        *or_alter || *secure || *with_no_schema_binding || *copy_grants,
        !cluster_by.is_empty() || comment.is_some() || to.is_some() || params.is_some(),
        columns
            .iter()
            .any(|ast::ViewColumnDef { name: _, data_type, options }| data_type.is_some() || options.is_some()),
    ])
}

/// Every index includes all columns, and is built while writes go on. Without UNIQUE, NULLS DISTINCT means nothing.
fn create_index(index: &ast::CreateIndex) -> Result<()> {
    let ast::CreateIndex {
        name: _,
        table_name: _,
        using,
        columns,
        unique,
        concurrently: _,
        if_not_exists: _,
        include: _,
        nulls_distinct: _,
        with,
        predicate,
        index_options,
        alter_options,
    } = index;
    refuse(&[
        (*unique, "a UNIQUE index"),
        (predicate.is_some(), "a partial index"),
        (!with.is_empty(), "WITH on an index"),
        (!matches!(using, None | Some(ast::IndexType::BTree | ast::IndexType::Hash)), "an index of that method"),
    ])?;
    refuse_foreign(&[!index_options.is_empty(), !alter_options.is_empty()])?;
    columns.iter().try_for_each(key_column)
}

fn set(set: &ast::Set) -> Result<()> {
    match set {
        ast::Set::SingleAssignment { scope, hivevar, variable: _, values: _ } => {
            refuse_foreign(&[*scope == Some(ast::ContextModifier::Global), *hivevar])
        }
        ast::Set::SetNames { charset_name: _, collation_name } => refuse_foreign(&[collation_name.is_some()]),
        _ => Ok(()),
    }
}
