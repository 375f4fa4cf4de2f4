//! Learns the time for a read in one round trip, by asking the coordinator and a majority of the voters at once.
//!
//! The coordinator gives the time by its usual rule, and the voters show that it was not yet deposed. So the time is as good
//! as a read index's, which goes up the tree, through a round of Raft's heartbeats and down again. Whatever is unusual, as a
//! cold voter or a change of leader is, leaves the read to that.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use consensus::{Claim, Testimony};
use exchange::{Address, Call, Network};
use futures::future::join_all;
use repr::Time;
use serde::{Deserialize, Serialize};

use crate::Topology;
use crate::shell::Shell;
use crate::tree::FAN_OUT;

const TESTIFY: Call<(), Answer> = Call::direct("control.testify");
const TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Answer {
    testimony: Option<Testimony>,
    /// From the coordinator only.
    read_time: Option<(Claim, Time)>,
}

pub(crate) fn serve(network: &Network, shell: Weak<Shell>) {
    network.serve(TESTIFY, move |_, ()| std::future::ready(shell.upgrade().map(|it| it.testify()).unwrap_or_default()));
}

impl Shell {
    fn testify(&self) -> Answer {
        let read_time = self.unconfirmed_read_time().and_then(|(term, time)| Some((self.log.claim(term)?, time)));
        Answer { testimony: self.log.testimony(), read_time }
    }

    pub async fn read_time_directly(self: &Arc<Self>, topology: &Topology) -> Option<Time> {
        // In a larger cluster, only the tree keeps the coordinator from hearing from everybody.
        if topology.members.len() > FAN_OUT as usize {
            return None;
        }
        let me = self.network.address();
        let witnesses = witnesses(self.voters(), me, topology);
        let asked = Instant::now();
        let ask = async |witness: &Address| match witness == me {
            true => self.testify(),
            false => self.network.call(witness, TESTIFY, &(), TIMEOUT).await.unwrap_or_default(),
        };
        let mut answers = join_all(witnesses.iter().map(ask)).await;
        let (claim, time) = answers.iter_mut().find_map(|answer| answer.read_time.take())?;
        let testimonies = witnesses.iter().zip(answers).filter_map(|(node, answer)| Some((node, answer.testimony?)));
        claim.is_confirmed(asked, &Vec::from_iter(testimonies)).then_some(time)
    }
}

/// A majority of `voters`, on several machines if it can be. The coordinator must be asked, and this node costs nothing to.
fn witnesses(mut voters: Vec<Address>, me: &Address, topology: &Topology) -> Vec<Address> {
    let machine = |node: &Address| topology.node_at(node).map(|id| &topology.member(id).machine);
    let majority = voters.len() / 2 + 1;
    voters.sort_by_cached_key(|voter| {
        let is_beside_coordinator = machine(voter) == machine(&topology.coordinator);
        (*voter != topology.coordinator, machine(voter).is_none(), is_beside_coordinator, voter != me)
    });
    voters.truncate(majority);
    voters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Answer>("answer").assert_unchanged("direct-reads");
    }
}
