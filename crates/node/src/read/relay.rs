//! Carries polls to the owners, so that no node sends or answers more than a few dozen, however large the cluster.
//!
//! A poll is for a range of members. A small range is polled directly. A larger one is cut into groups, and one
//! member of each group passes the poll on. A large cluster's nodes all poll for the same times, so a relay gets
//! several polls that differ only in their scans, and passes them on as one. An owner likewise answers them as one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use repr::{ArrangementId, Generation, Time};
use sql::{Error, Result};
use tokio::sync::oneshot;

use super::Serving;
use super::bundle::{Bundle, Polled};
use super::gather::OWNER_TIMEOUT;
use super::protocol::{Ask, POLL, POLL_BYTES, Poll};
use super::slices::Slices;
use crate::core::LocalTopology;
use crate::errors::unavailable;

/// The most nodes that one node polls at one level.
pub const FAN_OUT: usize = 16;
const MAX_NODES_A_RELAY: usize = 4;
/// How long a relay waits for more polls like the first. Nodes hear of a commit at slightly different moments.
const COMPANY: Duration = Duration::from_millis(25);
/// An owner waits this long for each other member, and at most half as long as a relay. The tick is being synced meanwhile.
const COMPANY_A_MEMBER: Duration = Duration::from_micros(700);
/// The answers of many owners may come to this much, on a node with the memory. A subscriber whose rows don't fit must fetch
/// them all again.
const MAX_COMBINED_BYTES: usize = 4 * POLL_BYTES;

/// An answer for each ask, or `None` if some owner is not yet complete through the time.
pub type Answers = Result<Option<Vec<Polled>>>;

type Alike = (Generation, u64, ArrangementId, Time, Range<usize>);
type Waiting = (Vec<Ask>, oneshot::Sender<Answers>);

/// The polls that wait for company. Each asker has at most one for an arrangement.
#[derive(Default)]
pub struct Relay(Mutex<HashMap<Alike, Vec<Waiting>>>);

/// Cuts `members` into as few groups as leave every level about equally wide.
fn groups(members: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let (start, len) = (members.start, members.len());
    let levels = (1..).find(|levels| FAN_OUT.pow(*levels) >= len).expect("some power is large enough");
    let count = (1..).find(|count: &usize| count.pow(levels) >= len).expect("some root is large enough");
    (0..count).map(move |group| start + group * len / count..start + (group + 1) * len / count)
}

/// Which of so many members passes on this node's polls. Where nodes share machines, only some of each machine's do:
/// the machines still work alike, and more polls go on as one.
fn relay_among(members: usize, local_topology: &LocalTopology) -> usize {
    let stride = local_topology.nodes_on_machine.min(MAX_NODES_A_RELAY).min(members);
    local_topology.me.index() / stride % (members / stride) * stride
}

impl Serving {
    /// Answers a poll: as the owner if it is for this node alone, and otherwise as a relay.
    pub(super) async fn answer_poll(self: Arc<Self>, poll: Poll) -> Answers {
        let Poll { subject, members, through, asks } = poll;
        let local_topology = self.caught_up_with(&subject).await?;
        if local_topology.topology.generation != subject.generation
            || local_topology.topology.members.get(members.clone()).is_none_or(<[_]>::is_empty)
        {
            return Err(unavailable("nodes have joined or left"));
        }
        let others = local_topology.topology.members.len() as u32 - 1;
        if others == 0 {
            return self.changes_here(subject, local_topology.owned_by(members), through, asks).await;
        }
        let (reply, answers) = oneshot::channel();
        let alike = (subject.generation, subject.catalog_version, subject.arrangement, through, members.clone());
        let is_first = {
            let mut relay = self.relay.0.lock();
            let waiting = relay.entry(alike.clone()).or_default();
            waiting.push((asks, reply));
            waiting.len() == 1
        };
        if is_first {
            let is_owner = members.len() == 1;
            tokio::time::sleep(if is_owner { (COMPANY_A_MEMBER * others).min(COMPANY / 2) } else { COMPANY }).await;
            let mut waiting = self.relay.0.lock().remove(&alike).unwrap_or_default();
            let counts = Vec::from_iter(waiting.iter().map(|(asks, _)| asks.len()));
            let asks = waiting.iter_mut().flat_map(|(asks, _)| std::mem::take(asks)).collect();
            let mut all = match is_owner {
                true => self.clone().changes_here(subject, local_topology.owned_by(members), through, asks).await,
                false => self.poll(&local_topology, &Poll { subject, members, through, asks }).await,
            };
            for ((_, reply), count) in waiting.into_iter().zip(counts).rev() {
                let own = |all: &mut Option<Vec<Polled>>| all.as_mut().map(|all| all.split_off(all.len() - count));
                _ = reply.send(all.as_mut().map(own).map_err(|error| error.clone()));
            }
        }
        answers.await.map_err(unavailable)?
    }

    /// Polls those of the members that own what is asked for, and the one that owns the error rows.
    pub(super) fn poll<'a>(&'a self, local_topology: &'a LocalTopology, poll: &'a Poll) -> BoxFuture<'a, Answers> {
        let mut alike = HashMap::<&Ask, Vec<usize>>::new();
        poll.asks.iter().enumerate().for_each(|(position, ask)| alike.entry(ask).or_default().push(position));
        let distinct = Vec::from_iter(alike.into_values().map(Arc::<[usize]>::from));
        let poll_group = move |members: Range<usize>| {
            let owned = local_topology.owned_by(members.clone());
            let is_owned = |ask: &Ask| ask.key_hashes.ranges().iter().any(|range| owned.overlaps(*range));
            let positions = Vec::from_iter(distinct.iter().filter(|alike| is_owned(&poll.asks[alike[0]])).cloned());
            let asks = positions.iter().map(|alike| poll.asks[alike[0]].clone()).collect();
            let relay =
                &local_topology.topology.members[members.start + relay_among(members.len(), local_topology)].address;
            let part = Poll { subject: poll.subject.clone(), members, through: poll.through, asks };
            let wanted = !positions.is_empty() || owned.contains(dataflow::error_key_hash());
            let answers = wanted.then(|| self.network.call(relay, POLL, &part, OWNER_TIMEOUT))?;
            Some(async move {
                match answers.await.map_err(unavailable)??.map(Bundle::open).transpose()? {
                    Some(answers) if answers.len() != positions.len() => {
                        Err(Error::internal(format!("{relay} answered a poll only in part")))
                    }
                    answers => Ok(answers.map(|answers| positions.into_iter().zip(answers))),
                }
            })
        };
        let parts = try_join_all(groups(poll.members.clone()).filter_map(poll_group));
        Box::pin(async move {
            let parts = parts.await?.into_iter().collect::<Option<Vec<_>>>();
            let room_bytes = self.poll_share_bytes().clamp(POLL_BYTES, MAX_COMBINED_BYTES);
            Ok(parts.map(|parts| combine(poll.asks.len(), room_bytes, parts.into_iter().flatten())))
        })
    }
}

/// Each ask's answer from all groups, given theirs with the positions of the asks that they are for.
fn combine(asks: usize, mut room_bytes: usize, answers: impl Iterator<Item = (Arc<[usize]>, Polled)>) -> Vec<Polled> {
    let mut combined = vec![Polled::Changed(Slices::default()); asks];
    for (positions, answer) in answers {
        for &position in positions.iter() {
            match (&mut combined[position], &answer) {
                (Polled::Changed(so_far), Polled::Changed(more)) => match room_bytes.checked_sub(more.size_bytes) {
                    Some(left) => {
                        room_bytes = left;
                        so_far.extend(more);
                    }
                    None => combined[position] = Polled::Many,
                },
                (Polled::Failed(_) | Polled::Unknown, _) | (Polled::Many | Polled::Spread, Polled::Changed(_)) => {}
                (other, _) => *other = answer.clone(),
            }
        }
    }
    combined
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The members that a poll reaches, and how many requests a node sends on the widest way there.
    fn reach(members: Range<usize>) -> (Vec<usize>, usize) {
        if members.len() == 1 {
            return (members.collect(), 0);
        }
        let (reached, requests): (Vec<_>, Vec<_>) = groups(members).map(reach).unzip();
        (reached.concat(), requests.len() + requests.into_iter().max().unwrap())
    }

    #[test]
    fn a_poll_reaches_every_member_once_through_a_few_dozen_requests() {
        for members in 1..=1100 {
            let (reached, requests) = reach(0..members);
            assert_eq!(reached, Vec::from_iter(0..members));
            assert!(requests <= 33, "{members} members take {requests} requests");
        }
    }
}
