//! Asks many nodes one question, without a link to each.
//!
//! A few nodes are asked directly. More are cut into groups, and the first of each group asks the rest. If it fails,
//! its group is asked directly after all. So only a node that is silent itself is ever without an answer.

use std::time::Duration;

use futures::future::join_all;

use crate::{Address, Call, Network, Payload};

/// The most nodes that one node asks in each role, up to the square of this in all.
const GROUP_SIZE: usize = 32;

/// A question without arguments, and the call by which a node has another ask it.
pub struct Survey<Reply> {
    pub direct: Call<(), Reply>,
    pub relayed: Call<Vec<Address>, Vec<Option<Reply>>>,
    /// For each node's own answer.
    pub timeout: Duration,
}

impl Network {
    /// Passes `survey` on for other nodes. Its direct call is served apart.
    pub fn relay<Reply: Payload + Sync>(&self, survey: &'static Survey<Reply>) {
        let network = self.clone();
        self.serve(survey.relayed, move |_, group| {
            let network = network.clone();
            async move { network.ask_each(survey, &group[..group.len().min(GROUP_SIZE)]).await }
        });
    }

    /// The answer of each of `nodes` that gives one in time.
    pub async fn survey<Reply: Payload + Sync>(&self, survey: &Survey<Reply>, nodes: &[Address]) -> Vec<Option<Reply>> {
        if nodes.len() <= GROUP_SIZE {
            return self.ask_each(survey, nodes).await;
        }
        let groups = Vec::from_iter(nodes.chunks(GROUP_SIZE).map(|group| self.ask_group(survey, group)));
        join_all(groups).await.into_iter().flatten().collect()
    }

    async fn ask_group<Reply: Payload + Sync>(&self, survey: &Survey<Reply>, group: &[Address]) -> Vec<Option<Reply>> {
        // The relay may itself wait for the whole timeout.
        let answers = self.call(&group[0], survey.relayed, &group.to_vec(), 2 * survey.timeout).await.ok();
        match answers.filter(|answers| answers.len() == group.len()) {
            Some(answers) => answers,
            None => self.ask_each(survey, group).await,
        }
    }

    async fn ask_each<Reply: Payload + Sync>(&self, survey: &Survey<Reply>, nodes: &[Address]) -> Vec<Option<Reply>> {
        let calls = Vec::from_iter(nodes.iter().map(|node| self.call(node, survey.direct, &(), survey.timeout)));
        join_all(calls).await.into_iter().map(Result::ok).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NetworkConfig;

    static NUMBER: Survey<usize> = Survey {
        direct: Call::new("test.number"),
        relayed: Call::new("test.numbers"),
        timeout: Duration::from_secs(30),
    };

    #[tokio::test]
    async fn seventy_nodes_answer_over_three_links_and_a_dead_relay_hides_no_other() {
        let mut nodes = Vec::new();
        for number in 0..70 {
            let node = Network::bind(NetworkConfig::loopback()).await.unwrap();
            node.serve(NUMBER.direct, move |_, ()| async move { number });
            node.relay(&NUMBER);
            nodes.push(node);
        }
        let addresses = Vec::from_iter(nodes.iter().map(|node| node.address().clone()));
        let asker = Network::bind(NetworkConfig::loopback()).await.unwrap();
        assert_eq!(asker.survey(&NUMBER, &addresses).await, Vec::from_iter((0..70).map(Some)));
        assert_eq!(asker.traffic().links, 3);

        // The first is a relay, and the second is not.
        let dead = [32, 5];
        for number in dead {
            nodes[number].close().await;
        }
        let expected = (0..70).map(|number| (!dead.contains(&number)).then_some(number));
        assert_eq!(asker.survey(&NUMBER, &addresses).await, Vec::from_iter(expected));
    }
}
