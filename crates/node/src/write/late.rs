//! Sends the rows that are behind their table's watermark to its table of late rows, as their write is sealed.
//!
//! A write that waits again is judged again, so what counts is the watermark of the tick that commits it.

use dataflow::Input;
use repr::{ArrangementId, RelationId};
use sql::{Catalog, Staging};

use super::locks::{Locks, Ticket};
use super::queued::Write;

/// Whether some of the rows of `write` are late, and their table is another's for now. `own` and `writer` are those of `write`.
pub fn must_wait(
    write: &Write,
    catalog: &Catalog,
    locks: &Locks,
    own: Option<Ticket>,
    writer: Option<Staging>,
) -> bool {
    let is_closed = |table: RelationId| match locks.claims.get(&table) {
        Some(claimant) => writer != Some(*claimant),
        // A part that went in unclaimed could not be rolled back.
        None => locks.closes_table(table, own) || write.stage.as_ref().is_some_and(|it| it.publishes.is_empty()),
    };
    let mut late = write.parts.iter().filter_map(|part| catalog.late_rows(&part.table, &part.updates));
    late.any(|late| is_closed(late.table.id))
}

/// Takes the late rows out of the last of `inputs`, and adds them as one more.
pub fn route(inputs: &mut Vec<Input>, table: &sql::Relation, catalog: &Catalog) {
    let Some(input) = inputs.last_mut() else { return };
    let Some(late) = catalog.late_rows(table, &input.updates) else { return };
    let (table, [on_time, updates]) = (ArrangementId(late.table.id.0), late.split());
    input.updates = on_time;
    let late = Input { table, updates, ..input.clone() };
    inputs.push(late);
}

/// The tables that the late rows of `tables` go to.
pub fn tables_beside<'a>(tables: impl Iterator<Item = RelationId> + 'a, catalog: &'a Catalog) -> Vec<RelationId> {
    tables.filter_map(|table| Some(catalog.companion_of(catalog.by_id(table)?)?.id)).collect()
}
