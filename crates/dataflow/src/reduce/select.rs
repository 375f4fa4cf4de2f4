//! Reducers that choose among a key's rows: distinct, extremes, top-k and concatenation.
//!
//! They keep their whole input, so no candidate is ever forgotten. A changed key's rows from before the span are read
//! back, and its changes are replayed over them.
//!
//! A top that adds no rank gives some of its input's rows as they are. Its state is only the others, so it stores no
//! row twice, and its input is the sum of its two spines.

use std::iter;

use arrow::buffer::BooleanBuffer;
use trace::{Batch, Read, Updates};

use super::history::Histories;
use super::keys::{Groups, Whole, continues};
use super::outputs::Outputs;
use super::{concatenate, extremes, top};
use crate::fault::Result;
use crate::plan::Reducer;
use crate::probed::Probed;
use crate::span::Span;

type Stream = Box<dyn Iterator<Item = Result<Updates>> + Send>;

/// The history in `span` of each key that `changes` has, in batch order, from `state`, which includes them.
pub(super) fn changed_keys(changes: &Batch, state: Probed, span: Span) -> Stream {
    let Some(lower) = span.lower else {
        return Box::new(changes.read(Read::all()).map(|history| Ok(history?)));
    };
    let key_columns = changes.schema().key().len();
    let mut last: Option<Updates> = None;
    let mut probe = move |changed: Updates| -> Result<Stream> {
        if changed.is_empty() {
            return Ok(Box::new(iter::empty()));
        }
        let was_probed = last.as_ref().map_or(Ok(false), |last| continues(last, &changed, key_columns))?;
        last = Some(changed.clone());
        let mut changed = Groups::of(changed, key_columns)?;
        changed.ranges.drain(..usize::from(was_probed));
        let matches = state.probe(&changed.keys()?, changed.ranges.len(), Read::history(lower, span.upper))?;
        Ok(Box::new(matches.map(|matches| Ok(matches?.updates))))
    };
    let keys = changes.read(Read::all().project(Vec::from_iter(0..key_columns)));
    Box::new(keys.flat_map(move |keys| {
        keys.map_err(Into::into).and_then(&mut probe).unwrap_or_else(|fault| Box::new(iter::once(Err(fault))))
    }))
}

/// Gives the output's changes for some keys, under a reducer that must see each key whole.
pub(super) async fn reduce(
    reducer: &Reducer,
    whole: Whole,
    key_columns: usize,
    span: Span,
    out: &mut Outputs,
) -> Result<()> {
    let histories = Histories::of(whole, key_columns, &mut out.meter).await?;
    let inputs = if out.keeps_losers { &histories.portions.all[..] } else { &[] };
    for history in inputs {
        let is_new = BooleanBuffer::collect_bool(history.len(), |update| Some(history.times.get(update)) > span.lower);
        out.push_state(history.filter(&is_new.into())?).await?;
        out.meter.spend(history.len()).await;
    }
    match reducer {
        Reducer::Top(top) => top::reduce(top, histories, span, out).await,
        Reducer::Extremes(extremes) => extremes::reduce(extremes, histories, span, out).await,
        Reducer::Concatenate(order) => concatenate::reduce(order, histories, span, out).await,
        Reducer::Accumulate(_) | Reducer::Distinct | Reducer::Positive => unreachable!("{reducer:?} replays no key"),
    }
}
