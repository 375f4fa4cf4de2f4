//! Learns from the other nodes that a client's node has been evicted.
//!
//! A machine that loses power says nothing, and a ping that is patient enough for a busy node takes seconds to fail.
//! The cluster knows sooner. So a client whose node has gone quiet asks another, and leaves only on that evidence.
//! All the clients of one [`Cluster`](crate::Cluster) share their questions, and ask nothing while all is well.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use arrow_flight::flight_service_client::FlightServiceClient;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::Channel;

use crate::{Client, Failure};

/// No node is evicted for a shorter silence.
const QUIET: Duration = Duration::from_millis(400);
/// The time between two questions, which is about how late the news comes. A producer that misses the first tick
/// after a failure waits for all the backlog in it.
const ASK_PERIOD: Duration = Duration::from_millis(30);
/// The node that is asked may be the dead one. After this long the next is tried, and after the other the first is given up.
const ASK_AGAIN: Duration = Duration::from_millis(100);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// An evicted node may join again, so an answer is believed only for this long.
const ANSWER_LIFE: Duration = Duration::from_millis(500);
/// It costs little to pass over a node that has joined again.
const ADVICE_LIFE: Duration = Duration::from_secs(5);

/// What the cluster last said.
#[derive(Default)]
pub(crate) struct Evictions(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each node was last said to be evicted. An informant that is cut off knows of none, and contradicts no other.
    evicted: BTreeMap<String, Instant>,
    /// No other question is sent before this.
    next_question: Option<Instant>,
    /// The last two nodes that have answered, so that one is left for the clients of the other, with the connections to them.
    informants: Vec<(usize, FlightServiceClient<Channel>)>,
    /// Makes each search for an informant try another node.
    searches: usize,
}

#[derive(Deserialize)]
struct Answer {
    evicted: Vec<String>,
}

impl Evictions {
    /// The nodes that were out recently enough to go by in choosing one.
    pub fn lately(&self) -> Vec<String> {
        let state = self.0.lock().expect("no holder panics");
        state.evicted.iter().filter(|(_, at)| at.elapsed() < ADVICE_LIFE).map(|(node, _)| node.clone()).collect()
    }
}

/// The outcome of `work`, unless `evicted` comes first.
pub(crate) async fn unless<T>(
    evicted: impl Future<Output = Failure>,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        failure = evicted => Err(failure),
    }
}

impl Client {
    /// Resolves once this client's node, last heard at `heard`, is known to be evicted. It may be dropped at any time.
    pub(crate) fn until_evicted(&self, heard: Instant) -> impl Future<Output = Failure> + use<> {
        let (cluster, node) = (self.cluster.clone(), self.node);
        async move {
            sleep_until(heard + QUIET).await;
            let client = cluster.client(node);
            let (host, port) = &cluster.nodes[node];
            let address = format!("{host}:{port}");
            while !client.is_evicted(&address) {
                sleep(ASK_PERIOD / 2).await;
            }
            Failure::Broken(format!("the cluster has evicted {address}"))
        }
    }

    /// Goes by the last answers, and sends another question if one is due.
    fn is_evicted(&self, address: &String) -> bool {
        let mut state = self.cluster.evictions.0.lock().expect("no holder panics");
        let now = Instant::now();
        if self.cluster.nodes.len() > 1 && state.next_question.is_none_or(|due| due <= now) {
            state.next_question = Some(now + ASK_AGAIN);
            let mut asker = self.cluster.client(self.node);
            let informant = state.informants.iter().position(|(node, _)| *node != self.node);
            let informant = informant.map(|at| state.informants.remove(at));
            asker.turn = state.searches;
            state.searches += usize::from(informant.is_none());
            tokio::spawn(asker.ask_for_evictions(informant));
        }
        state.evicted.get(address).is_some_and(|at| now < *at + ANSWER_LIFE)
    }

    async fn ask_for_evictions(mut self, informant: Option<(usize, FlightServiceClient<Channel>)>) {
        match informant {
            Some((node, flight)) => (self.node, self.flight) = (node, Some(flight)),
            None => self.choose_another_node(),
        }
        let asked = Instant::now();
        let answer = timeout(ASK_TIMEOUT, self.act("evicted", String::new())).await;
        let answer = answer.ok().and_then(|answer| serde_json::from_value::<Answer>(answer.ok()?.pop()?).ok());
        let mut state = self.cluster.evictions.0.lock().expect("no holder panics");
        state.next_question = state.next_question.min(Some(asked + ASK_PERIOD));
        if let Some(Answer { evicted }) = answer {
            state.evicted.retain(|_, at| at.elapsed() < ADVICE_LIFE);
            state.evicted.extend(evicted.into_iter().map(|node| (node, Instant::now())));
            state.informants.retain(|(node, _)| *node != self.node);
            state.informants.extend(self.flight.take().map(|flight| (self.node, flight)));
            if state.informants.len() > 2 {
                state.informants.remove(0);
            }
        }
    }
}
