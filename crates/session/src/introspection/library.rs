//! What is the same in every cluster: the queries of `views.sql`, and the tables that a library has copied from
//! PostgreSQL. Those are read on first use, so that a node that no tool has asked keeps none of them.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, StringArray, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, Int32Type, Schema};
use arrow::error::ArrowError;
use datafusion::catalog::{CatalogProviderList, MemoryCatalogProviderList, TableProvider};
use datafusion::datasource::MemTable;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{PgCatalogSchemaProvider, PgCatalogStaticTables, PgCatalogTable};
use repr::{Referent, SqlType};
use sql::{Result, ast};

use super::tables::PG_CATALOG_OID;

/// The library's rows of these describe the database that it was copied from.
const ALWAYS_EMPTY: &str = "pg_auth_members pg_collation pg_init_privs pg_shdescription pg_statistic";

/// The library holds these columns as plain texts.
const VECTORS: &str = "proargtypes stxkeys prattrs tgattr partattrs partclass partcollation";
const NUMBER_ARRAYS: &str = "polroles proallargtypes protrftypes extconfig";
const TEXT_ARRAYS: &str = "stxkind proargmodes proargnames proconfig setconfig evttags subpublications initprivs";
const FUNCTIONS: &str = "typinput typoutput typreceive typsend typmodin typmodout typanalyze typsubscript aggfnoid amhandler \
    rngcanonical rngsubdiff prosupport conproc oprcode oprrest oprjoin prsstart prstoken prsend prsheadline prslextype \
    tmplinit tmpllexize";

pub static VIEWS: LazyLock<HashMap<String, Arc<ast::Query>>> = LazyLock::new(|| {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, include_str!("views.sql")).expect("views.sql is valid");
    let view = |statement| match statement {
        ast::Statement::CreateView(view) => Some((view.name.to_string(), view.query.into())),
        _ => None,
    };
    statements.into_iter().filter_map(view).collect()
});

static TABLES: LazyLock<Result<Arc<PgCatalogStaticTables>>> =
    LazyLock::new(|| Ok(Arc::new(PgCatalogStaticTables::try_new()?)));

/// The number and the name of each of PostgreSQL's functions.
pub static PROCEDURES: LazyLock<Vec<(i32, String)>> = LazyLock::new(|| {
    let rows = |batch: &RecordBatch| {
        let (numbers, names) = (batch.column(0).as_primitive::<Int32Type>(), batch.column(1).as_string::<i32>());
        Vec::from_iter(numbers.iter().flatten().zip(names.iter().flatten().map(String::from)))
    };
    TABLES.iter().flat_map(|tables| tables.pg_proc.data()).flat_map(rows).collect()
});

/// The `typalign` and the `typstorage` of each of PostgreSQL's types.
pub static LAYOUTS: LazyLock<HashMap<i32, [&str; 2]>> = LazyLock::new(|| {
    let mut layouts = HashMap::new();
    for batch in TABLES.iter().flat_map(|tables| tables.pg_type.data()) {
        let layout = |row| ["typalign", "typstorage"].map(|name| batch[name].as_string::<i32>().value(row));
        let numbers = batch.column(0).as_primitive::<Int32Type>().values();
        layouts.extend(numbers.iter().enumerate().map(|(row, oid)| (*oid, layout(row))));
    }
    layouts
});

pub fn view(schema: &str, name: &str) -> Option<Arc<ast::Query>> {
    let full_name = if schema == "pg_catalog" { name.to_owned() } else { format!("{schema}.{name}") };
    VIEWS.get(&full_name).cloned()
}

pub fn table(name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
    let tables = TABLES.clone()?;
    let copied = if name == "pg_get_keywords" {
        Some(PgCatalogTable::Static(tables.pg_get_keywords.clone()))
    } else {
        let no_databases: Arc<dyn CatalogProviderList> = Arc::new(MemoryCatalogProviderList::new());
        PgCatalogSchemaProvider::try_new(no_databases, tables, EmptyContextProvider)?.build_table_by_name(name)?
    };
    let Some(copied) = copied else { return Ok(None) };
    let schema = Arc::new(Schema::new(Vec::from_iter(copied.schema().fields().iter().map(|field| typed(field)))));
    let batches = match &copied {
        PgCatalogTable::Static(table) if !is_listed(name, ALWAYS_EMPTY) => table.data(),
        _ => &[],
    };
    let retyped = |batch: &RecordBatch| {
        let columns = batch.columns().iter().zip(schema.fields());
        only_built_in(RecordBatch::try_new(
            schema.clone(),
            columns.map(|(column, field)| held_as(field, column)).collect(),
        )?)
    };
    let batches = batches.iter().map(retyped).collect::<Result<_, _>>()?;
    Ok(Some(Arc::new(MemTable::try_new(schema, vec![batches])?)))
}

/// Without the rows of other schemas than `pg_catalog`, which have other numbers here, or don't exist.
fn only_built_in(rows: RecordBatch) -> Result<RecordBatch, ArrowError> {
    let position = rows.schema().fields().iter().position(|field| field.name().ends_with("namespace"));
    match position.and_then(|position| rows.column(position).as_primitive_opt::<Int32Type>()) {
        Some(schemas) => filter_record_batch(&rows, &BooleanArray::from_unary(schemas, |oid| oid == PG_CATALOG_OID)),
        None => Ok(rows),
    }
}

fn is_listed(name: &str, names: &str) -> bool {
    names.split(' ').any(|listed| listed == name)
}

fn typed(field: &Field) -> Field {
    let name = field.name();
    let data_type = match field.data_type() {
        DataType::Utf8 if is_listed(name, VECTORS) => SqlType::Vector,
        DataType::Utf8 if is_listed(name, FUNCTIONS) => SqlType::Reference(Referent::Function),
        DataType::Utf8 if is_listed(name, NUMBER_ARRAYS) => SqlType::Int32.array(),
        DataType::Utf8 if is_listed(name, TEXT_ARRAYS) || name.ends_with("acl") || name.ends_with("options") => {
            SqlType::Text.array()
        }
        other => SqlType::of(other),
    };
    data_type.field(name)
}

/// The library has some arrays of names and numbers as `['a', 'b']`.
fn held_as(field: &Field, column: &ArrayRef) -> ArrayRef {
    // Its rights name roles that don't exist here.
    if field.name().ends_with("acl") {
        return new_null_array(column.data_type(), column.len());
    }
    // It has a function's name with its schema if several have that name, and then does not say which is meant.
    if let (true, Some(names)) = (is_listed(field.name(), FUNCTIONS), column.as_string_opt::<i32>()) {
        return Arc::new(StringArray::from_iter(names.iter().map(|name| name.filter(|name| !name.contains('.')))));
    }
    if SqlType::of_field(field).item().is_none() {
        return column.clone();
    }
    let array = |text: &str| match text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(items) => sql::array_of(items.split(", ").map(|item| Some(item.trim_matches('\'')))),
        None => text.to_owned(),
    };
    Arc::new(StringArray::from_iter(column.as_string::<i32>().iter().map(|text| text.map(array))))
}
