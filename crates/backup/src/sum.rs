//! Adds pieces up, a stretch of key hashes at a time.
//!
//! Only the pieces that overlap at one key hash are in memory together, however large a shard is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::Stream;
use futures::future::BoxFuture;
use repr::HashRange;
use trace::{Batch, Schema, Snapshot};

/// A piece, which is loaded when the sum comes to its key hashes.
pub struct Term {
    pub key_hashes: HashRange,
    pub load: BoxFuture<'static, Result<Batch>>,
}

/// Disjoint stretches of `range`, in order, each with all the updates that `terms` have in it, and others beyond it.
pub fn sum(
    schema: Schema,
    range: HashRange,
    mut terms: Vec<Term>,
) -> impl Stream<Item = Result<(HashRange, Snapshot)>> {
    let ends = BTreeSet::from_iter(terms.iter().map(|term| term.key_hashes.last));
    terms.sort_by_key(|term| Reverse(term.key_hashes.first));
    async_stream::try_stream! {
        let mut loaded = BTreeMap::<u64, Vec<Batch>>::new();
        let mut start = 0;
        for end in ends {
            while let Some(Term { key_hashes, load }) = terms.pop_if(|term| term.key_hashes.first <= end) {
                loaded.entry(key_hashes.last).or_default().push(load.await?);
            }
            if let Some(stretch) = HashRange::new(start, end).intersection(range) {
                yield (stretch, Snapshot::of(&schema, loaded.values().flatten().cloned()));
            }
            loaded.remove(&end);
            start = end.saturating_add(1);
        }
    }
}
