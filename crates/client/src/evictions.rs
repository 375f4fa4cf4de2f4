//! Learns from the other nodes that a client's node has been evicted.
//!
//! A machine that loses power says nothing, and a ping that is patient enough for a busy node takes seconds to fail.
//! The cluster knows sooner. So a client whose node has gone quiet asks another, and leaves only on that evidence.
//! All the clients of one [`Cluster`](crate::Cluster) share one question at a time, and ask nothing while all is well.

use std::sync::Mutex;
use std::time::Duration;

use arrow_flight::flight_service_client::FlightServiceClient;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::Channel;

use crate::{Client, Failure};

/// No node is evicted for a shorter silence.
const QUIET: Duration = Duration::from_millis(600);
/// The time between two questions, which is about how late the news comes. A producer that misses the first tick
/// after a failure waits for all the backlog in it.
const ASK_PERIOD: Duration = Duration::from_millis(30);
/// The node that is asked may be dead too. After this long the next is tried.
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
    answer: Option<(Instant, Answer)>,
    /// No other question is sent before this.
    next_question: Option<Instant>,
    /// The node that gave the last answer, and the connection to it.
    informant: Option<(usize, FlightServiceClient<Channel>)>,
    /// Makes each search for an informant try another node.
    searches: usize,
}

#[derive(Deserialize)]
struct Answer {
    evicted: Vec<String>,
}

impl Evictions {
    /// The nodes that were out when the cluster was last asked, if that is recent enough to go by in choosing one.
    pub fn lately(&self) -> Vec<String> {
        let state = self.0.lock().expect("no holder panics");
        let recent = state.answer.as_ref().filter(|(at, _)| at.elapsed() < ADVICE_LIFE);
        recent.map_or_else(Vec::new, |(_, answer)| answer.evicted.clone())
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

    /// Goes by the last answer, and sends another question if one is due.
    fn is_evicted(&self, address: &String) -> bool {
        let mut state = self.cluster.evictions.0.lock().expect("no holder panics");
        let now = Instant::now();
        if self.cluster.nodes.len() > 1 && state.next_question.is_none_or(|due| due <= now) {
            state.next_question = Some(now + ASK_TIMEOUT);
            let mut asker = self.cluster.client(self.node);
            let informant = state.informant.take().filter(|(node, _)| *node != self.node);
            asker.turn = state.searches;
            state.searches += usize::from(informant.is_none());
            tokio::spawn(asker.ask_for_evictions(informant));
        }
        state.answer.as_ref().is_some_and(|(at, answer)| now < *at + ANSWER_LIFE && answer.evicted.contains(address))
    }

    async fn ask_for_evictions(mut self, informant: Option<(usize, FlightServiceClient<Channel>)>) {
        match informant {
            Some((node, flight)) => (self.node, self.flight) = (node, Some(flight)),
            None => self.choose_another_node(),
        }
        let asked = Instant::now();
        let answer = timeout(ASK_TIMEOUT, self.act("evicted", String::new())).await;
        let answer = answer.ok().and_then(|answer| serde_json::from_value(answer.ok()?.pop()?).ok());
        let mut state = self.cluster.evictions.0.lock().expect("no holder panics");
        state.next_question = Some(asked + ASK_PERIOD);
        if let Some(answer) = answer {
            state.answer = Some((Instant::now(), answer));
            state.informant = self.flight.take().map(|flight| (self.node, flight));
        }
    }
}
