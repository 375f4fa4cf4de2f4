//! A cluster as any client sees it: Postgres for statements, and Arrow Flight for everything else.
//!
//! It shares no code with the engine. The benchmark, `deltrie load` and `deltrie dump` are built on it.

mod evictions;
mod failure;
mod home;
mod login;
mod producer;
mod session;
mod subscriber;

pub use failure::{Failure, OutOfSequence, Superseded};
pub use login::Login;
pub use producer::{Acknowledgements, Producer};
pub use session::Session;
pub use subscriber::{Changes, subscribe};

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{Action, Ticket};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tonic::transport::{Channel, Endpoint};

use crate::evictions::{Evictions, unless};

const USER: &str = "deltrie";
/// How long a node may leave a connection attempt or a ping unanswered before it is taken for dead. Producers and
/// subscribers leave sooner if the cluster evicts it.
const DEAD_AFTER: Duration = Duration::from_secs(3);
/// How long signing in to the Postgres port may take. A node that is paused still accepts connections.
const GREETING: Duration = Duration::from_secs(20);
/// How long a node that answers pings may say nothing else.
const SILENCE: Duration = Duration::from_secs(60);
/// How long producers and subscribers go on trying other nodes without any progress.
pub const TIME_LIMIT: Duration = Duration::from_secs(300);
/// A client changes nodes no more often than this.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The fractions of its multiples are evenly spread, however few are taken.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
const WINDOW_BYTES: u32 = 4 << 20;

/// The nodes that requests may go to.
#[derive(Clone)]
pub struct Cluster {
    nodes: Arc<[(String, u16)]>,
    login: Option<Arc<Login>>,
    evictions: Arc<Evictions>,
    on_refusal: fn(&str),
}

impl Cluster {
    /// Each address is `H:P`, with Postgres on P and Flight on P + 1.
    pub fn new(addresses: &[String], login: Option<Login>) -> Result<Self> {
        ensure!(!addresses.is_empty(), "a cluster needs at least one node");
        let node = |address: &String| {
            let (host, port) = address.rsplit_once(':')?;
            Some((host.to_owned(), port.parse().ok().filter(|&port| port < u16::MAX)?))
        };
        let nodes =
            addresses.iter().map(|address| node(address).with_context(|| format!("{address} is not HOST:PORT")));
        Ok(Self {
            nodes: nodes.collect::<Result<_>>()?,
            login: login.map(Arc::new),
            evictions: Arc::default(),
            on_refusal: |_| (),
        })
    }

    /// Has `on_refusal` told why an action is still being refused, once for each reason.
    pub fn reporting(self, on_refusal: fn(&str)) -> Self {
        Self { on_refusal, ..self }
    }

    /// The same cluster, with the node at `position` first.
    pub fn starting_at(&self, position: usize) -> Self {
        let mut nodes = self.nodes.to_vec();
        nodes.rotate_left(position % self.nodes.len());
        Self { nodes: nodes.into(), evictions: Arc::default(), ..self.clone() }
    }

    /// Client number `client` starts at its own node, so that clients are spread evenly.
    pub fn client(&self, client: usize) -> Client {
        Client {
            cluster: self.clone(),
            node: client % self.nodes.len(),
            home: client % self.nodes.len(),
            returned: None,
            crowded: BTreeMap::new(),
            turn: client / self.nodes.len(),
            moved: None,
            flight: None,
            rows_per_s: u64::MAX,
            ping_time_limit: DEAD_AFTER,
        }
    }
}

/// One client's connection to one node at a time.
pub struct Client {
    cluster: Cluster,
    node: usize,
    /// The node that it started at, and when it last went back to it.
    home: usize,
    returned: Option<Instant>,
    /// The nodes that have lately said that they are crowded, and when.
    crowded: BTreeMap<usize, Instant>,
    turn: usize,
    /// When it last changed nodes.
    moved: Option<Instant>,
    flight: Option<FlightServiceClient<Channel>>,
    rows_per_s: u64,
    ping_time_limit: Duration,
}

impl Client {
    /// Takes answers no faster than this, which spreads the cluster's work on them over time.
    pub fn paced(self, rows_per_s: u64) -> Self {
        Self { rows_per_s, ..self }
    }

    /// For sending as much as the link will carry. Pings then wait behind the batches, so a late one shows no failure.
    pub fn for_bulk(self) -> Self {
        Self { ping_time_limit: SILENCE, flight: None, ..self }
    }

    /// Leaves this node for another, if it can on another host, and one that is not evicted. The clients of one node scatter.
    pub async fn move_on(&mut self) {
        self.choose_another_node();
        if let Some(moved) = self.moved {
            tokio::time::sleep_until(moved + RETRY_PAUSE).await;
        }
        self.moved = Some(Instant::now());
    }

    fn choose_another_node(&mut self) {
        let nodes = &self.cluster.nodes;
        let others = || (1..nodes.len()).map(|step| (self.node + step) % nodes.len());
        let evicted = self.cluster.evictions.lately();
        let drawbacks = |&other: &usize| {
            let (host, port) = &nodes[other];
            (evicted.contains(&format!("{host}:{port}")), *host == nodes[self.node].0)
        };
        let fewest = others().map(|other| drawbacks(&other)).min();
        let choices = Vec::from_iter(others().filter(|other| Some(drawbacks(other)) == fewest));
        // Nodes are restarted in order. Clients that went to the next few would be swept along, in an ever larger heap.
        let place = ((self.turn + 1) as f64 * GOLDEN_RATIO).fract() * choices.len() as f64;
        self.node = choices.get(place as usize).copied().unwrap_or(self.node);
        self.turn += 1;
        self.flight = None;
    }

    /// Runs one statement over the Postgres protocol. Its rows come back as text, with NULL as empty text.
    pub async fn execute(&self, statement: &str) -> Result<Vec<Vec<String>>> {
        self.session().await?.execute(statement).await
    }

    /// A connection to the Postgres port of this client's node.
    pub async fn session(&self) -> Result<Session> {
        timeout(GREETING, self.connect()).await.map_err(Failure::from)?
    }

    async fn connect(&self) -> Result<Session> {
        let (host, port) = &self.cluster.nodes[self.node];
        let socket = timeout(DEAD_AFTER, TcpStream::connect(format!("{host}:{port}"))).await;
        let socket = socket.unwrap_or_else(|late| Err(late.into()));
        let socket = socket.with_context(|| format!("cannot reach {host}:{port}"))?;
        match &self.cluster.login {
            Some(login) => {
                Session::sign_in(login.secure_postgres(socket, host).await?, &login.user, &login.password).await
            }
            None => Session::sign_in(socket, USER, "").await,
        }
    }

    /// Tries each node in turn, so the statement must be quick, and one that can be run twice.
    pub async fn execute_anywhere(&mut self, statement: &str) -> Result<Vec<Vec<String>>> {
        for _ in 1..self.cluster.nodes.len() {
            match timeout(SILENCE, self.execute(statement)).await {
                Ok(Ok(rows)) => return Ok(rows),
                _ => self.move_on().await,
            }
        }
        timeout(SILENCE, self.execute(statement)).await.map_err(Failure::from)?
    }

    /// The number of a producer's last saved batch, or 0.
    pub async fn last_saved(&mut self, producer: &str) -> Result<u64> {
        Ok(self.last_batch(producer).await?.map_or(0, |(seq, _)| seq))
    }

    /// The number and the time of a producer's last saved batch.
    pub async fn last_batch(&mut self, producer: &str) -> Result<Option<(u64, u64)>> {
        let answer = self.act_anywhere("producer", json!({"producer": producer})).await?.pop().unwrap_or_default();
        let seq = answer["seq"].as_u64().context("cannot read a producer's number")?;
        Ok(answer["time"].as_u64().map(|time| (seq, time)))
    }

    /// For a dump: the last number of every user's producers, at a time that is still held.
    /// If they are to be saved `with_tables`, it fails while one of those is behind the rest of its source.
    pub async fn dump_producers(&mut self, time: u64, with_tables: bool) -> Result<BTreeMap<String, u64>> {
        let body = json!({"as_of": time, "with_tables": with_tables, "version": repr::Version::NEWEST});
        self.list_producers(body).await
    }

    /// The last number at `time` of each user's producer that has saved a batch after `earlier`.
    pub async fn producers_after(&mut self, earlier: u64, time: u64) -> Result<BTreeMap<String, u64>> {
        self.list_producers(json!({"as_of": time, "after": earlier, "version": repr::Version::NEWEST})).await
    }

    async fn list_producers(&mut self, body: Value) -> Result<BTreeMap<String, u64>> {
        let answers = self.act_anywhere("dump producers", body).await?;
        answers.into_iter().map(|answer| Ok(serde_json::from_value::<(String, u64)>(answer)?)).collect()
    }

    /// Gives some of a dump's producers their numbers, unless they have others. Says which each has now, and whether
    /// that is from a restore. A number of 0 only asks. None can go on until this is called with `has_rows`.
    pub async fn restore_producers(
        &mut self,
        numbers: &BTreeMap<&str, u64>,
        has_rows: bool,
    ) -> Result<BTreeMap<String, (u64, bool)>> {
        let action = if has_rows { "restore producers" } else { "reserve producers" };
        let mut answers = self.act_anywhere(action, json!(numbers)).await?;
        Ok(serde_json::from_value(answers.pop().unwrap_or_default())?)
    }

    /// Tries each node in turn, so the action must be one that can be taken twice.
    pub async fn act_anywhere(&mut self, action: &str, body: Value) -> Result<Vec<Value>> {
        let (started, mut reported) = (Instant::now(), BTreeSet::new());
        loop {
            let outcome = unless(self.until_evicted(Instant::now()), self.act(action, body.to_string())).await;
            // A failure is mostly handled sooner.
            if let Err(Failure::Refused(why) | Failure::Broken(why)) = &outcome
                && started.elapsed() > DEAD_AFTER
                && reported.insert(why.clone())
            {
                (self.cluster.on_refusal)(why);
            }
            match outcome {
                Err(Failure::Refused(_) | Failure::Broken(_)) if started.elapsed() < TIME_LIMIT => self.move_on().await,
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn act(&mut self, action: &str, body: String) -> Result<Vec<Value>, Failure> {
        self.act_at_length(action, body).await?.try_collect().await
    }

    /// The answers to an action, as they come. Dropping them ends it.
    pub async fn act_at_length(
        &mut self,
        action: &str,
        body: String,
    ) -> Result<BoxStream<'static, Result<Value, Failure>>, Failure> {
        let request = self.request(Action::new(action, body));
        let answers = timeout(SILENCE, self.flight().await?.do_action(request)).await??.into_inner();
        Ok(answers.map_ok(|answer| serde_json::from_slice(&answer.body).unwrap_or_default()).err_into().boxed())
    }

    /// The columns and the rows of `sql`, at the time `as_of` or else the latest.
    pub async fn read(&mut self, sql: &str, as_of: Option<u64>) -> Result<(SchemaRef, Answer), Failure> {
        let ticket = as_of.map_or_else(|| json!({"sql": sql}), |time| json!({"sql": sql, "as_of": time}));
        let mut messages = self.get(ticket).await?;
        match messages.try_next().await?.map(|message| message.payload) {
            Some(DecodedPayload::Schema(schema)) => Ok((schema, Answer(messages))),
            _ => Err(Failure::Broken("a node's answer did not begin with its columns".to_owned())),
        }
    }

    /// Gives `each` the answer to `sql`, at the time `as_of` or else the latest.
    pub async fn query(
        &mut self,
        sql: &str,
        as_of: Option<u64>,
        mut each: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<(), Failure> {
        let (_, mut answer) = self.read(sql, as_of).await?;
        let (started, mut rows) = (Instant::now(), 0);
        while let Some(batch) = answer.next().await? {
            rows += batch.num_rows() as u64;
            each(batch)?;
            let due = started + Duration::from_millis(rows * 1_000 / self.rows_per_s);
            if due > Instant::now() {
                tokio::time::sleep_until(due).await;
            }
        }
        Ok(())
    }

    async fn get(&mut self, ticket: Value) -> Result<FlightDataDecoder, Failure> {
        let request = self.request(Ticket::new(ticket.to_string()));
        let messages = timeout(SILENCE, self.flight().await?.do_get(request)).await??.into_inner();
        Ok(FlightDataDecoder::new(messages.map_err(Into::into)))
    }

    fn request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        if let Some(login) = &self.cluster.login {
            request.metadata_mut().insert("authorization", login.authorization.clone());
        }
        request
    }

    async fn flight(&mut self) -> Result<FlightServiceClient<Channel>, Failure> {
        if let Some(flight) = &self.flight {
            return Ok(flight.clone());
        }
        let (host, port) = &self.cluster.nodes[self.node];
        let scheme = if self.cluster.login.is_some() { "https" } else { "http" };
        let mut endpoint = Endpoint::from_shared(format!("{scheme}://{host}:{}", port + 1))
            .with_context(|| format!("{host} is not a host's name"))?
            .connect_timeout(DEAD_AFTER)
            .http2_keep_alive_interval(DEAD_AFTER / 3)
            .keep_alive_timeout(self.ping_time_limit)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES);
        if let Some(login) = &self.cluster.login {
            endpoint = endpoint.tls_config(login.for_flight.clone()).context("cannot set up TLS")?;
        }
        let channel = endpoint.connect().await.map_err(|_| Failure::Broken(format!("cannot reach {host}:{port}")))?;
        Ok(self.flight.insert(FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX)).clone())
    }
}

/// A query's rows. One that is cut short ends in an error.
pub struct Answer(FlightDataDecoder);

impl Answer {
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, Failure> {
        while let Some(message) = self.0.try_next().await? {
            if let DecodedPayload::RecordBatch(batch) = message.payload {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }
}
