//! Decides how much of the data an error shows to its caller.
//!
//! A view's error gets the row that caused it, for a caller who may read every table that the view is made from. That row
//! is asked for apart from the read that failed, so no error carries it unless it has passed through here. Any other caller
//! gets no message either, since that may quote a value.

use std::sync::Arc;
use std::time::Duration;

use dataflow::{FailingField, FailingRow};
use sql::{Catalog, Error, Kind, Need, Privilege, Relation, Rights};

use crate::Frontend;
use crate::access::Caller;

/// The error goes without its row if that takes longer to find.
const MAX_SEARCH: Duration = Duration::from_secs(5);

impl Frontend {
    /// `error`, as `caller` is to see it. Every port passes its statements' errors through here.
    pub async fn with_failing_row(&self, caller: &Caller, error: Error) -> Error {
        let catalog = self.node.known_catalog();
        let may_read = |need: Option<Need>| self.access.require(caller, need.unwrap_or(Rights::Read.into())).is_ok();
        let quoted = error.quoted.iter().filter(|lineage| !lineage.is_provisional());
        if !quoted.map(|lineage| Some(Need::on(catalog.current(*lineage)?, [Privilege::Select]))).all(may_read) {
            let detail = error.failed_view().and(error.detail.clone());
            return without_values(Error { detail, ..error });
        }
        let Some(name) = error.failed_view() else { return error };
        let view = catalog.relations().find(|relation| relation.name == name);
        if !may_read(view.map(|view| to_read_tables(&catalog, view))) {
            return without_values(error);
        }
        let Some(view) = view else { return error };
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

fn without_values(error: Error) -> Error {
    let message = match error.sqlstate.as_str() {
        "55000" if !error.quoted.is_empty() => "a table that this user may not read no longer follows its upstream",
        _ => "an expression or a constraint fails for a row that this user may not read",
    };
    Error { message: message.to_owned(), ..error }
        .with_hint("A user with SELECT on the tables that it reads is told why.")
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
