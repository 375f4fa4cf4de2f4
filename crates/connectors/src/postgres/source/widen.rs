//! Gives our tables the columns and labels that the upstream's have gained.
//!
//! A table with new columns gets a successor, which nobody sees while the source writes to it. All of them take their places in
//! the tick that publishes those writes. So a column never shows with values that it did not have upstream.

use std::sync::Arc;

use node::{Position, PositionWriter, StagedWrite};
use session::rewrite::{Filling, Successors};
use sql::{Alter, Altered, Catalog, Connector, Result, quote_literal};

use super::shape::{Column, Shape};
use super::tables::{Followed, add_enums, is_about_a_value};
use crate::statements::parse_change;
use crate::task::{Task, changed_to};

/// Dropping it gives up the new columns.
#[derive(Default)]
pub struct Widening {
    successors: Option<Successors>,
    /// Those, with their shapes.
    tables: Vec<Followed>,
}

impl Widening {
    /// Gives each of `tables` its new shape, or stops it if it can't have that. Labels are added at once. No write of the source
    /// may be under way.
    pub async fn begin(task: &Task, tables: Vec<(Followed, Shape)>, filling: Filling) -> Result<Self> {
        let (mut statements, mut shapes) = (Vec::new(), Vec::new());
        for (table, shape) in tables {
            match add_labels(task, &table, &shape).await {
                Ok(None) => {}
                Ok(Some(statement)) => {
                    statements.push(statement);
                    shapes.push(shape);
                }
                Err(error) if is_about_a_value(&error) => table.stop_for(task, &error.message).await?,
                Err(error) => return Err(error),
            }
        }
        if statements.is_empty() {
            return Ok(Self::default());
        }
        let run = |catalog: &Catalog, statement: &Alter| alter(catalog, task.current(catalog)?, statement);
        let successors = task.frontend.prepare_successors(statements, run, filling, task.permission()).await?;
        let tables = successors.tables().cloned().zip(shapes).map(|(relation, shape)| Followed { relation, shape });
        Ok(Self { tables: tables.collect(), successors: Some(successors) })
    }

    pub fn is_pending(&self) -> bool {
        self.successors.is_some()
    }

    /// All that the source is to write to.
    pub fn running(&self, task: &Task) -> Result<Vec<Followed>> {
        let successor = |table: &Followed| self.tables.iter().find(|it| it.relation.lineage == table.relation.lineage);
        Ok(Followed::running(task)?.into_iter().map(|table| successor(&table).cloned().unwrap_or(table)).collect())
    }

    /// Publishes `staged` at `position`, with the new columns, and with what `note` does to the source.
    pub async fn publish(
        self,
        task: &Task,
        writer: &mut PositionWriter,
        position: Position,
        staged: &StagedWrite,
        note: impl Fn(&mut Connector) -> Result<()> + Send + Sync,
    ) -> Result<()> {
        let change = |catalog: &Catalog| {
            let mut source = Connector::clone(task.current(catalog)?);
            self.tables.iter().try_for_each(|table| table.save(&mut source))?;
            note(&mut source)?;
            let noted = catalog.with_connector(source.clone())?;
            let Some(successors) = &self.successors else { return Ok(changed_to(noted)) };
            successors.switch(noted, |catalog, statement| alter(catalog, &source, statement)).map(changed_to)
        };
        if writer.committed().is_none_or(|(committed, _)| committed.offset < position.offset) {
            return writer.publish(position, staged, change).await;
        }
        // The `ALTER` became visible upstream only after we had passed it in the log.
        writer.confirm_claim().await?;
        staged.publish_with(&[], None, change).await.map(drop)
    }
}

/// Gives the statement that adds the columns, once it has been tried. If there are none, `shape` is saved.
async fn add_labels(task: &Task, table: &Followed, shape: &Shape) -> Result<Option<Alter>> {
    let schema = &task.connector.name;
    let add = |column: &Column| {
        let default = column.missing.as_deref().map_or_else(|| "NULL".to_owned(), quote_literal);
        format!("ADD COLUMN {} DEFAULT {default}", column.definition(schema, false))
    };
    let actions = Vec::from_iter(shape.columns[table.shape.columns.len()..].iter().map(add)).join(", ");
    let text = (!actions.is_empty()).then(|| format!("ALTER TABLE {} {actions}", table.relation.qualified.sql()));
    let statement = text.as_deref().map(parse_change).transpose()?;
    let change = |catalog: &mut Catalog, source: &mut Connector| {
        add_enums(catalog, schema, shape)?;
        match &statement {
            Some(statement) => alter(catalog, source, statement).map(drop),
            None => Followed { relation: Arc::clone(&table.relation), shape: shape.clone() }.save(source),
        }
    };
    task.alter(change).await.map(|()| statement)
}

/// Runs a `statement` about a table of `source`, which the catalog would refuse to anyone else.
fn alter(catalog: &Catalog, source: &Connector, statement: &Alter) -> Result<Altered> {
    let altered = catalog.without_connector(source.id).alter(statement)?;
    Ok(Altered { catalog: altered.catalog.map(|it| it.with_connector(source.clone())).transpose()?, ..altered })
}
