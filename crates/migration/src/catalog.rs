//! The catalog, which held each relation's statement and the users.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use dataflow::{Plan, SpineId};
use serde::Deserialize;
use sql::{Edition, QualifiedName, Statement, User};
use trace::Schema;

/// A relation's oid was this, plus twice its id.
const FIRST_OID: i32 = 16_384;

pub struct OldCatalog {
    /// In the order of their creation.
    pub relations: Vec<backup::Relation>,
    /// Their verifiers are not sealed.
    pub users: Vec<User>,
    /// By id, each with a plan that has only itself.
    tables: BTreeMap<u64, (Arc<sql::Relation>, Arc<Plan>)>,
}

#[derive(Default, Deserialize)]
struct SavedCatalog {
    definitions: Vec<SavedDefinition>,
    users: Vec<User>,
}

#[derive(Deserialize)]
struct SavedDefinition {
    id: u64,
    name: String,
    sql: String,
}

/// How one spine holds its table's rows.
pub(crate) struct SpineLayout<'a> {
    pub table: &'a sql::Relation,
    pub schema: Schema,
    /// Where each of the table's columns is in `schema`.
    pub columns: Vec<usize>,
}

impl OldCatalog {
    pub(crate) fn decode(json: &[u8]) -> Result<Self> {
        let saved = if json.is_empty() { Ok(SavedCatalog::default()) } else { serde_json::from_slice(json) };
        let SavedCatalog { definitions, users } = saved.context("cannot read the catalog")?;
        let mut catalog = Self { relations: Vec::new(), users, tables: BTreeMap::new() };
        for SavedDefinition { id, name, sql } in definitions {
            let name = QualifiedName::new(sql::PUBLIC, &name).to_string();
            let table = plan_table(&name, &sql).with_context(|| format!("cannot make sense of {sql}"))?;
            catalog.relations.push(backup::Relation {
                id,
                oid: Some(FIRST_OID + 2 * id as i32),
                table: table.is_some().then_some(id),
                name,
                sql,
                edition: Edition::First.number(),
                noun: None,
                unproved: None,
            });
            catalog.tables.extend(table.map(|table| (id, table)));
        }
        Ok(catalog)
    }

    /// `None` if the spine has no rows, or its table has been dropped.
    pub(crate) fn layout_of(&self, spine: SpineId) -> Result<Option<SpineLayout<'_>>> {
        let Some((table, plan)) = self.tables.get(&spine.table().0).filter(|_| spine.has_rows()) else {
            return Ok(None);
        };
        let layout = table.layout.as_ref().context("a table stores no rows")?;
        let saved = plan.saved_rows(spine.of_table(layout.arrangement));
        let (schema, own_columns) = saved.context("it has rows that their table has no place for")?;
        let columns = layout.columns.iter().map(|&column| own_columns[column]).collect();
        Ok(Some(SpineLayout { table, schema, columns }))
    }
}

/// `None` if `sql` creates a view or an index. Those are left for the restore to plan.
fn plan_table(name: &str, sql: &str) -> Result<Option<(Arc<sql::Relation>, Arc<Plan>)>> {
    let Some(Statement::Alter(create)) = sql::parse(&format!("EDITION {} {sql}", Edition::First.number()))?.pop()
    else {
        bail!("it creates nothing")
    };
    if create.tag != "CREATE TABLE" {
        return Ok(None);
    }
    let catalog = sql::Catalog::default().alter(&create)?.catalog.context("it creates nothing")?;
    Ok(Some((catalog.table(name)?.clone(), catalog.plan())))
}
