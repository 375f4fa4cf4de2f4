//! Adds to a view's error the row that caused it, for a caller who may read every table that the view is made from.
//!
//! The row is asked for apart from the read that failed. So no error carries it unless it has passed through here.

use std::sync::Arc;
use std::time::Duration;

use dataflow::{FailingField, FailingRow};
use sql::{Catalog, Error, Kind, Need, Privilege, Relation};

use crate::Frontend;
use crate::access::Caller;

/// The error goes without its row if that takes longer to find.
const MAX_SEARCH: Duration = Duration::from_secs(5);

impl Frontend {
    /// Any other error is given back as it is.
    pub async fn with_failing_row(&self, caller: &Caller, error: Error) -> Error {
        let Some(name) = error.failed_view() else { return error };
        let catalog = self.node.known_catalog();
        let view = catalog.relations().find(|relation| relation.name == name);
        let Some(view) = view.filter(|view| self.access.require(caller, to_read_tables(&catalog, view)).is_ok()) else {
            return error;
        };
        let Ok(Ok(Some(FailingRow { message, fields }))) =
            tokio::time::timeout(MAX_SEARCH, self.node.failing_row(view)).await
        else {
            return error;
        };
        // Other rows may fail in other ways.
        let own = Error::from_error_row(name, &message);
        if own.sqlstate != error.sqlstate || fields.is_empty() {
            return error;
        }
        let fields = Vec::from_iter(fields.iter().map(|field| describe(&catalog, field))).join(", ");
        Error { detail: own.detail.map(|detail| format!("{detail} It has ({fields}).")), ..own }
    }
}

fn to_read_tables(catalog: &Catalog, view: &Relation) -> Need {
    let upstream = Vec::from_iter(view.layout.iter().flat_map(|layout| catalog.plan().upstream(layout.arrangement)));
    let is_read = |relation: &&Arc<Relation>| {
        matches!(relation.kind, Kind::Table | Kind::UpsertTable)
            && relation.layout.as_ref().is_some_and(|layout| upstream.contains(&layout.arrangement))
    };
    Need::Each(catalog.relations().filter(is_read).map(|table| (Privilege::Select, table.clone())).collect())
}

/// A value, with the name of the column furthest upstream that it is a copy of.
fn describe(catalog: &Catalog, field: &FailingField) -> String {
    let plan = catalog.plan();
    let names =
        std::iter::successors(field.origin, |&copy| plan.origin_of(copy)).filter_map(|(arrangement, stored)| {
            catalog.relations().find_map(|relation| {
                let layout = relation.layout.as_ref().filter(|layout| layout.arrangement == arrangement)?;
                let column = layout.columns.iter().position(|&column| column == stored)?;
                Some(format!("{}.{} = ", relation.name, relation.schema.field(column).name()))
            })
        });
    names.last().unwrap_or_default() + field.text.as_deref().unwrap_or("NULL")
}
