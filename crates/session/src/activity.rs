//! What each connection to the Postgres port is doing, on every node, and how one is stopped from another.
//!
//! Users see their own statements, and may stop their own connections. An administrator sees and may stop all.
//!
//! A client's request to cancel comes on a new connection, which a load balancer gives to any node. So a pid tells which
//! few nodes may have drawn it, and the request goes on to those alone.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use exchange::{Address, Call, Notice, Survey};
use node::Node;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

static LIST: Survey<Vec<Backend>> = Survey {
    direct: Call::bulk("session.activity"),
    relayed: Call::bulk("session.activities"),
    timeout: Duration::from_secs(2),
};
const SIGNAL: Notice<(i32, Signal)> = Notice::new("session.signal");
/// A pid and its secret.
const CANCEL: Call<(i32, i32), ()> = Call::new("session.cancel");
/// A node may draw one pid in so many. At 128 nodes, a request to cancel then troubles half a node in vain.
const PID_SHARE: u64 = 256;

/// As in PostgreSQL, only so much of a statement is kept.
const MAX_QUERY_BYTES: usize = 1 << 10;
/// A statement that has one of these may have a secret after it.
const BEFORE_SECRETS: [&str; 6] = ["password", "identified", "secret", "token", "://", "create connection"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// Ends the statement now running.
    Cancel,
    /// Ends the connection.
    Terminate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Active,
    Idle,
    IdleInTransaction,
    IdleInFailedTransaction,
}

/// One connection, which PostgreSQL calls a backend.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backend {
    pub pid: i32,
    pub node: Address,
    pub user: String,
    pub client: String,
    pub client_port: u16,
    pub application: String,
    pub state: State,
    /// The one that runs, or else the last.
    pub query: String,
    /// Microseconds since 1970, by its node's clock.
    pub began_at: i64,
    pub transaction_began_at: Option<i64>,
    pub query_began_at: Option<i64>,
    pub state_changed_at: i64,
}

struct Listed {
    backend: Mutex<Backend>,
    secret: i32,
    signal: Box<dyn Fn(Signal) + Send + Sync>,
}

type Local = Arc<Mutex<BTreeMap<i32, Arc<Listed>>>>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Activity {
    node: Node,
    local: Local,
}

/// A connection's entry, for as long as this lives.
pub struct Entry {
    pub pid: i32,
    /// Whoever knows it may cancel the connection's statements.
    pub secret: i32,
    listed: Arc<Listed>,
    local: Local,
}

impl Activity {
    /// Begins to answer other nodes.
    pub fn new(node: Node) -> Self {
        let activity = Self { node, local: Local::default() };
        let network = activity.node.network();
        let local = activity.local.clone();
        network.serve(LIST.direct, move |_, ()| {
            let all = Vec::from_iter(local.lock().values().cloned());
            std::future::ready(Vec::from_iter(all.iter().map(|listed| listed.backend.lock().clone().without_secrets())))
        });
        network.relay(&LIST);
        let local = activity.local.clone();
        network.serve_notice(SIGNAL, move |_, (pid, signal)| deliver(&local, pid, signal));
        let local = activity.local.clone();
        network.serve(CANCEL, move |_, (pid, secret)| {
            cancel_here(&local, pid, secret);
            std::future::ready(())
        });
        activity
    }

    pub fn register(&self, user: &str, client: SocketAddr, signal: impl Fn(Signal) + Send + Sync + 'static) -> Entry {
        let (node, secret) = (self.node.network().address().clone(), rand::random());
        let mut local = self.local.lock();
        let pid = loop {
            let pid = rand::random_range(1..i32::MAX);
            if may_have_drawn(&node, pid) && !local.contains_key(&pid) {
                break pid;
            }
        };
        let backend = Backend {
            pid,
            node,
            user: user.to_owned(),
            client: client.ip().to_string(),
            client_port: client.port(),
            application: String::new(),
            state: State::Idle,
            query: String::new(),
            began_at: now_micros(),
            transaction_began_at: None,
            query_began_at: None,
            state_changed_at: now_micros(),
        };
        let listed = Arc::new(Listed { backend: Mutex::new(backend), secret, signal: Box::new(signal) });
        local.insert(pid, listed.clone());
        Entry { pid, secret, listed, local: self.local.clone() }
    }

    /// A client's request to cancel. It waits for the connection's node, or the request could hit a later statement.
    pub async fn cancel(&self, pid: i32, secret: i32) {
        if !cancel_here(&self.local, pid, secret) {
            let (peers, key) = (self.node.peers(), (pid, secret));
            let owners = peers.iter().filter(|peer| may_have_drawn(peer, pid));
            let calls = Vec::from_iter(owners.map(|peer| self.node.network().call(peer, CANCEL, &key, LIST.timeout)));
            futures::future::join_all(calls).await;
        }
    }

    /// The connections of each node that answers in time.
    pub async fn list(&self) -> Vec<Backend> {
        self.node.network().survey(&LIST, &self.node.peers()).await.into_iter().flatten().flatten().collect()
    }

    /// As in PostgreSQL, it does not wait for the signal to take effect.
    pub fn signal(&self, backend: &Backend, signal: Signal) {
        match self.node.network() {
            network if *network.address() == backend.node => deliver(&self.local, backend.pid, signal),
            network => network.notify(&backend.node, SIGNAL, &(backend.pid, signal)),
        }
    }
}

/// Each node's pids are spread over all numbers, so two nodes draw the same one no more often than if they drew any.
fn may_have_drawn(node: &Address, pid: i32) -> bool {
    let seed = u64::from(node.port()) << 32 | u64::from(pid.cast_unsigned());
    xxh3_64_with_seed(node.host().as_bytes(), seed).is_multiple_of(PID_SHARE)
}

/// Says whether this node has the connection.
fn cancel_here(local: &Local, pid: i32, secret: i32) -> bool {
    let listed = local.lock().get(&pid).filter(|listed| listed.secret == secret).cloned();
    listed.inspect(|listed| (listed.signal)(Signal::Cancel)).is_some()
}

fn deliver(local: &Local, pid: i32, signal: Signal) {
    let listed = local.lock().get(&pid).cloned();
    listed.inspect(|listed| (listed.signal)(signal));
}

impl Backend {
    fn without_secrets(mut self) -> Self {
        let lower = self.query.to_ascii_lowercase();
        let is_definition = ["create", "alter"].iter().any(|verb| lower.contains(verb));
        let ends = BEFORE_SECRETS.iter().filter_map(|word| Some(lower.find(word)? + word.len()));
        if let Some(end) = ends.min().filter(|_| is_definition) {
            self.query.replace_range(end.., " ...");
        }
        self
    }
}

/// As much of a statement as is listed.
pub fn listed_part(query: &str) -> &str {
    &query[..query.floor_char_boundary(MAX_QUERY_BYTES)]
}

impl Entry {
    pub fn begin(&self, query: &str) {
        let now = now_micros();
        let mut backend = self.listed.backend.lock();
        listed_part(query).clone_into(&mut backend.query);
        backend.transaction_began_at.get_or_insert(now);
        backend.query_began_at = Some(now);
        backend.state_changed_at = now;
        backend.state = State::Active;
    }

    /// `state` is not [`State::Active`].
    pub fn end(&self, state: State) {
        let mut backend = self.listed.backend.lock();
        backend.transaction_began_at.take_if(|_| state == State::Idle);
        backend.state_changed_at = now_micros();
        backend.state = state;
    }

    pub fn set_application(&self, name: &str) {
        name.clone_into(&mut self.listed.backend.lock().application);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.local.lock().remove(&self.pid);
    }
}

fn now_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Backend>("backend").of::<Signal>("signal").assert_unchanged("activity");
    }
}
