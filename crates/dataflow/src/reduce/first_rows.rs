//! The changes to each key's first rows, as a source for flows.
//!
//! It reads an ordered arrangement, and stores nothing. Only the front of a changed key is read, so a change costs about
//! the ranks that are kept, however large its key is.

use std::sync::mpsc;

use trace::{Front, Read, Updates};

use super::outputs::{Destination, Outputs};
use super::select::for_each_key;
use super::task::Task;
use super::{FUEL_PER_UPDATE, Operator};
use crate::fault::Result;
use crate::plan::{Reducer, Top};
use crate::probed::Probed;
use crate::span::Span;

/// What a millisecond or so of work gave.
pub(crate) struct TopStep {
    pub changes: Vec<Updates>,
    /// What it cost, as a number of rows read.
    pub read_updates: usize,
}

/// The changes in `span` to what `top` keeps of `rows`, for the keys that the read `changed` finds.
pub(crate) fn top_changes(
    top: &Top,
    rows: Probed,
    span: Span,
    changed: Read,
) -> impl Iterator<Item = Result<TopStep>> + Send + use<> {
    assert_eq!(rows.all.schema().order(), Some(&top.order[..]), "a top reads rows that are in its order");
    let front = Front {
        ranking: top.ranking,
        ranks: top.last_rank().unwrap_or(u64::MAX),
        floor: span.lower.unwrap_or(span.floor),
        through: span.upper,
        skips_unchanged: span.lower.is_some(),
    };
    let key_columns = rows.all.schema().key().len();
    let fronts = for_each_key(&rows.all.clone(), changed, move |keys, count| rows.fronts(keys, count, front));
    let (sender, receiver) = mpsc::channel();
    let operator = Operator::Select(Reducer::Top(top.clone()));
    let outputs = |meter| Outputs { meter, rows: Destination::Flow(sender), state: None };
    let mut running = Some(Task::new(|meter| operator.run(fronts, key_columns, span, outputs(meter))));
    std::iter::from_fn(move || {
        let mut task = running.take()?;
        let fuel_before = task.cost().fuel;
        let outcome = task.step();
        let read_updates = (task.cost().fuel - fuel_before) / FUEL_PER_UPDATE;
        running = outcome.is_none().then_some(task);
        Some(outcome.transpose().map(|_| TopStep { changes: receiver.try_iter().collect(), read_updates }))
    })
}
