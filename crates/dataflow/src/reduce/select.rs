//! Reducers that choose among a key's rows: distinct, ranks and concatenation.
//!
//! They keep their whole input, so no candidate is ever forgotten. A changed key's rows from before the span are read
//! back, and its changes are replayed over them.

use std::iter;

use arrow::array::ArrayRef;
use trace::{Batch, Read, Snapshot, Updates};

use super::history::Histories;
use super::keys::{Groups, Whole, continues};
use super::outputs::Outputs;
use super::{concatenate, pick, top};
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
    for_each_key(&Snapshot::of(changes.schema(), [changes.clone()]), Read::all(), move |keys, count| {
        let matches = state.probe(keys, count, Read::history(lower, span.upper))?;
        Ok(matches.map(|matches| Ok(matches?.updates)))
    })
}

/// What `fetch` gives for the keys that `read` finds in `changes`. It is given each key once, some thousands at a time.
pub(super) fn for_each_key<Fetched: Iterator<Item = trace::Result<Updates>> + Send + 'static>(
    changes: &Snapshot,
    read: Read,
    fetch: impl Fn(&[ArrayRef], usize) -> trace::Result<Fetched> + Send + 'static,
) -> Stream {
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
        Ok(Box::new(fetch(&changed.keys()?, changed.ranges.len())?.map(|updates| Ok(updates?))))
    };
    let keys = changes.read(read.project(Vec::from_iter(0..key_columns)));
    Box::new(keys.flat_map(move |keys| {
        keys.map_err(Into::into).and_then(&mut probe).unwrap_or_else(|fault| Box::new(iter::once(Err(fault))))
    }))
}

/// Gives the output's changes for some keys, under a reducer whose input is in its order.
pub(super) async fn reduce(
    reducer: &Reducer,
    whole: Whole,
    key_columns: usize,
    span: Span,
    out: &mut Outputs,
) -> Result<()> {
    let histories = Histories::of(whole, key_columns, &mut out.meter).await?;
    match reducer {
        Reducer::Top(top) | Reducer::Winners(top) => top::reduce(top, histories, span, out).await,
        Reducer::Concatenate(_) => concatenate::reduce(histories, span, out).await,
        Reducer::Pick(_, picks) => pick::reduce(picks, histories, span, out).await,
        Reducer::Accumulate(_) | Reducer::Tally | Reducer::Distinct | Reducer::Positive | Reducer::Window(_) => {
            unreachable!("{reducer:?} replays no key")
        }
    }
}
