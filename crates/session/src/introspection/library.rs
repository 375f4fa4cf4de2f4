//! What is the same in every cluster: the queries of `views.sql`, and the tables that `library/export.sql` has copied from
//! PostgreSQL. Each is read on first use, so that a node that no tool has asked keeps none of them.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::{AsArray, RecordBatch, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{Int32Type, Schema};
use datafusion::catalog::TableProvider;
use datafusion::datasource::MemTable;
use repr::{Referent, SqlType};
use sql::{Result, ast};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

/// A function, whose rows are kept as if they were a table.
const KEYWORDS: &str = "pg_get_keywords";
const NULL: &str = "\\N";

pub static VIEWS: LazyLock<HashMap<String, Arc<ast::Query>>> = LazyLock::new(|| {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, include_str!("views.sql")).expect("views.sql is valid");
    let view = |statement| match statement {
        ast::Statement::CreateView(view) => Some((view.name.to_string(), view.query.into())),
        _ => None,
    };
    statements.into_iter().filter_map(view).collect()
});

struct Table {
    /// A line of its columns' names, one of their types, and one for each row.
    text: &'static str,
    rows: OnceLock<RecordBatch>,
}

static TABLES: LazyLock<HashMap<&str, Table>> = LazyLock::new(|| {
    let sections = include_str!("library/tables.tsv").trim_start_matches("# ").split("\n# ");
    let named = sections.filter_map(|section| section.split_once('\n'));
    named.map(|(name, text)| (name, Table { text, rows: OnceLock::new() })).collect()
});

/// The number and the name of each of PostgreSQL's functions.
pub static PROCEDURES: LazyLock<Vec<(i32, String)>> = LazyLock::new(|| {
    let rows = TABLES["pg_proc"].rows();
    let names = rows["proname"].as_string::<i32>().iter().flatten().map(String::from);
    oids(rows).zip(names).collect()
});

/// The `typalign` and the `typstorage` of each of PostgreSQL's types.
pub static LAYOUTS: LazyLock<HashMap<i32, [&str; 2]>> = LazyLock::new(|| {
    let rows = TABLES["pg_type"].rows();
    let layout = |row| ["typalign", "typstorage"].map(|name| rows[name].as_string::<i32>().value(row));
    oids(rows).enumerate().map(|(row, oid)| (oid, layout(row))).collect()
});

fn oids(rows: &RecordBatch) -> impl Iterator<Item = i32> {
    rows["oid"].as_primitive::<Int32Type>().values().iter().copied()
}

pub fn view(schema: &str, name: &str) -> Option<Arc<ast::Query>> {
    let full_name = if schema == "pg_catalog" { name.to_owned() } else { format!("{schema}.{name}") };
    VIEWS.get(&full_name).cloned()
}

pub fn table(name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
    let Some(rows) = TABLES.get(name).map(Table::rows) else { return Ok(None) };
    Ok(Some(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows.clone()]])?)))
}

/// Those of the tables and of the views.
pub fn names() -> impl Iterator<Item = &'static str> {
    TABLES.keys().copied().filter(|name| *name != KEYWORDS).chain(VIEWS.keys().map(String::as_str))
}

impl Table {
    fn rows(&self) -> &RecordBatch {
        self.rows.get_or_init(|| self.parse().expect("tables.tsv is valid"))
    }

    fn parse(&self) -> Option<RecordBatch> {
        let mut lines = self.text.lines().map(|line| line.split('\t'));
        let fields =
            Vec::from_iter(lines.next()?.zip(lines.next()?).map(|(name, theirs)| our_type(theirs).field(name)));
        let mut texts = Vec::from_iter(fields.iter().map(|_| StringBuilder::with_capacity(0, 0)));
        for row in lines {
            for (column, value) in texts.iter_mut().zip(row) {
                column.append_option((value != NULL).then_some(value));
            }
        }
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        let columns = texts.iter_mut().zip(&fields);
        let columns = columns.map(|(texts, field)| cast_with_options(&texts.finish(), field.data_type(), &strict).ok());
        let columns = columns.collect::<Option<_>>()?;
        RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).ok()
    }
}

fn our_type(postgres: &str) -> SqlType {
    match postgres {
        "bool" => SqlType::Boolean,
        "int2" => SqlType::Int16,
        "int4" | "oid" | "xid" => SqlType::Int32,
        "int8" => SqlType::Int64,
        "float4" => SqlType::Float32,
        "int2vector" | "oidvector" => SqlType::Vector,
        "regproc" => SqlType::Reference(Referent::Function),
        "_oid" => SqlType::Int32.array(),
        "_aclitem" | "_char" | "_text" => SqlType::Text.array(),
        _ => SqlType::Text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_table_is_read_whole_and_has_no_escape_but_that_of_null() {
        for (name, table) in TABLES.iter() {
            assert_eq!(table.rows().num_rows(), table.text.lines().count() - 2, "{name}");
            assert!(!table.text.replace(NULL, "").contains('\\'), "{name}");
        }
        assert_eq!(LAYOUTS[&20], ["d", "p"]);
    }
}
