//! Carries a fetch of changes to the owners of a large cluster, so that no node asks more than a few of them.
//!
//! The owners are cut into groups, and one member of each passes the fetch on, and the rows back unread. So all owners are
//! read at once, over links that mostly exist. Rows say which pieces they are of, whoever has passed them on, so the asker can
//! [go on](super::parts) after any failure.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use control::{NodeId, Topology};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use repr::HashRanges;
use sql::Result;

use super::Serving;
use super::gather::{InFlight, OWNER_TIMEOUT};
use super::protocol::{FETCH, Fetch, RELAY, Rows};
use crate::errors::unavailable;

/// The most nodes that one node sends to at one level.
pub fn fan_out() -> usize {
    host::scaled(16).max(2) as usize
}

/// Into how many parts each of so many hops but the last cuts `nodes`, so that all are about equally wide.
pub fn radices(mut nodes: usize, hops: u32) -> Vec<u32> {
    let radix = |hops_left| {
        let radix = (1..).find(|radix: &usize| radix.pow(hops_left) >= nodes).expect("some root is large enough");
        nodes = nodes.div_ceil(radix);
        radix as u32
    };
    (2..=hops).rev().map(radix).collect()
}

/// Who is asked for an owner's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asked {
    pub node: NodeId,
    /// Whether it stands for several owners.
    pub is_relay: bool,
}

/// That for each owner of `key_hashes`. Each `turn` picks other relays.
pub fn asked_for(topology: &Topology, key_hashes: &HashRanges, turn: usize) -> BTreeMap<NodeId, Asked> {
    let shards = key_hashes.ranges().iter().flat_map(|range| topology.shards_in(*range));
    let owners = Vec::from_iter(BTreeSet::from_iter(shards.map(|shard| shard.owner.node)));
    let of_group = |group: &[NodeId]| {
        let asked = Asked { node: group[turn % group.len()], is_relay: group.len() > 1 };
        Vec::from_iter(group.iter().map(|owner| (*owner, asked)))
    };
    groups(&owners).flat_map(of_group).collect()
}

/// As few as leave every level about equally wide.
fn groups<T>(all: &[T]) -> impl Iterator<Item = &[T]> {
    let levels = (1..).find(|levels| fan_out().pow(*levels) >= all.len()).expect("some power is large enough");
    let count = radices(all.len(), levels).first().map_or(all.len(), |radix| *radix as usize);
    (0..count).map(move |group| &all[group * all.len() / count..(group + 1) * all.len() / count])
}

impl Serving {
    pub(super) fn relay_fetch(self: Arc<Self>, fetch: Fetch) -> impl Stream<Item = Result<Option<Rows>>> {
        let answers = async_stream::try_stream! {
            let local = self.caught_up_with(&fetch.subject).await?;
            if local.topology.generation != fetch.subject.generation {
                Err(unavailable("nodes have joined or left"))?;
            }
            let asked = asked_for(&local.topology, &fetch.key_hashes, local.me.index());
            let mut wanted = BTreeMap::<Asked, HashRanges>::new();
            for shard in fetch.key_hashes.ranges().iter().flat_map(|range| local.topology.shards_in(*range)) {
                wanted.entry(asked[&shard.owner.node]).or_default().insert(shard.range);
            }
            let ask = |(Asked { node, is_relay }, owned): (Asked, HashRanges)| {
                let fetch = Fetch { key_hashes: owned.intersection(&fetch.key_hashes), ..fetch.clone() };
                let (address, name) = (&local.topology.member(node).address, if is_relay { RELAY } else { FETCH });
                self.network.stream(address, name, &fetch, OWNER_TIMEOUT).map_err(unavailable)
            };
            let streams = wanted.into_iter().map(ask).collect::<Result<Vec<_>>>()?;
            let (count, mut in_flight) = (streams.len(), InFlight::new());
            let mut answers = stream::select_all(streams).map_err(unavailable);
            while let Some(answer) = answers.try_next().await?.transpose()? {
                if let Some(Rows::Counted(rows, _) | Rows::Scanned(rows)) = &answer {
                    in_flight.charge(count, rows.size_bytes()).await?;
                }
                yield answer;
            }
        };
        answers.boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The owners that a fetch reaches, and how many requests are sent on the widest way there.
    fn reach(owners: &[usize]) -> (Vec<usize>, usize) {
        if owners.len() == 1 {
            return (owners.to_vec(), 0);
        }
        let (reached, requests): (Vec<_>, Vec<_>) = groups(owners).map(reach).unzip();
        (reached.concat(), requests.len() + requests.into_iter().max().unwrap())
    }

    #[test]
    fn a_fetch_reaches_every_owner_once_through_a_few_dozen_requests() {
        for count in 1..=1100 {
            let owners = Vec::from_iter(0..count);
            let (reached, requests) = reach(&owners);
            assert_eq!(reached, owners);
            assert!(requests <= 33, "{count} owners take {requests} requests");
        }
    }
}
