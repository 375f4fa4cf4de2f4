//! A node's one door to its peers.
//!
//! Links are made when first needed, made again by the next request after a failure, and closed
//! when idle. A node reaches itself in the same way as any peer, but through memory.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::{FutureExt, Stream, StreamExt};
use parking_lot::{Mutex, RwLock};
use repr::{Version, Versions};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use crate::build::{Build, Evaluation, Upgrade};
use crate::connection::{self, ClusterId, Connection, Hello, OtherBuild, Purpose, Tls, clusters_differ};
use crate::mesh::Dialled;
use crate::names::Names;
use crate::outbox::Counters;
use crate::pending_connections::PendingConnections;
use crate::request::{self, Call, Handler, Items, Lane, Link, Notice, Payload, StreamItem, Streaming, decode, encode};
use crate::{Address, Error};

const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// A link is closed after this many periods without a request.
const IDLE_PERIODS: u32 = 45;
/// With more links than this, two are enough. A scan makes one to every owner, and each costs keep-alives.
const MANY_LINKS: usize = 96;
const MAX_HANDSHAKES: usize = 1024;
const MAX_FOREIGN_CALLERS: usize = 16;
/// How long a handshake is left alone, however many others wait.
const ASSURED_HANDSHAKE: Duration = Duration::from_secs(1);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// A process that is being killed may accept one more connection. Its port is closed within about this long.
const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(2);
const MAX_REDIAL_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct NetworkConfig {
    /// This node's name. With port 0 a free port is chosen.
    pub address: Address,
    /// Listen on every interface, instead of only on the address's host.
    pub listen_everywhere: bool,
    pub tls: Option<Tls>,
    /// Names how this node evaluates SQL. It talks only to nodes that give the same.
    pub evaluator: u64,
    pub build: Build,
    /// Lets it talk to one other build.
    pub upgrade: Option<Upgrade>,
}

impl NetworkConfig {
    /// Listens only on `address`, without TLS.
    pub fn new(address: Address) -> Self {
        Self { address, listen_everywhere: false, tls: None, evaluator: 0, build: Build::default(), upgrade: None }
    }

    /// Listens on a free port of the loopback interface.
    pub fn loopback() -> Self {
        Self::new(Address::new("127.0.0.1", 0))
    }
}

/// What a node has sent to its peers since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Of workers, to other nodes.
    pub frames: u64,
    /// The chunks in those frames.
    pub frame_bytes: u64,
    /// Frames, ends of stages, credits, channel messages, requests and answers.
    pub messages: u64,
    pub bytes: u64,
    /// Writes to sockets, each of one or more messages.
    pub writes: u64,
    /// Connections that are open now.
    pub links: usize,
    /// Connections that it has tried to make.
    pub dials: u64,
}

/// Cheap to clone, and usable from any thread. It runs until [`Network::close`].
#[derive(Clone)]
pub struct Network(Arc<Shared>);

/// A peer, a lane, and the runtime that the link runs on.
type LinkKey = (Address, Lane, tokio::runtime::Id);

struct Shared {
    address: Address,
    tls: Option<Tls>,
    evaluator: u64,
    build: Build,
    upgrade: Option<Upgrade>,
    /// The other builds that this node or a peer has named together with this one.
    partners: Mutex<BTreeSet<Build>>,
    runtime: Handle,
    /// Every open connection holds a receiver, and ends when its peer is no longer welcome.
    policy: watch::Sender<Policy>,
    handlers: RwLock<HashMap<&'static str, Handler>>,
    links: Mutex<HashMap<LinkKey, Arc<Link>>>,
    names: Names,
    pending_connections: PendingConnections,
    dialled: Dialled,
    foreign_callers: Mutex<BTreeSet<Address>>,
    other_build_called: Mutex<Option<Instant>>,
    counters: Arc<Counters>,
    listener: Mutex<Option<JoinHandle<()>>>,
}

struct Policy {
    version: Version,
    cluster: Option<ClusterId>,
    cut: HashSet<Address>,
    closed: bool,
}

impl Policy {
    fn objection(&self, peer: &Address, hello: Option<&Hello>) -> Option<&'static str> {
        if self.closed {
            Some("this node is stopping")
        } else if self.cut.contains(peer) {
            Some("the link is cut")
        } else if hello?.versions.newest < self.version {
            Some("its build is too old")
        } else {
            clusters_differ(self.cluster, hello?.cluster).then_some("it belongs to another cluster")
        }
    }
}

impl Network {
    /// Starts listening. The network's tasks run on the current runtime, but for the links of [`Call::direct`].
    pub async fn bind(config: NetworkConfig) -> Result<Self, Error> {
        let (listener, address) = connection::listen(&config.address, config.listen_everywhere).await?;
        let network = Self(Arc::new(Shared {
            address,
            tls: config.tls,
            evaluator: config.evaluator,
            build: config.build,
            upgrade: config.upgrade,
            partners: Mutex::new(config.upgrade.and_then(|it| it.partner_of(config.build)).into_iter().collect()),
            runtime: Handle::current(),
            policy: watch::Sender::new(Policy {
                version: Version::OLDEST,
                cluster: None,
                cut: HashSet::new(),
                closed: false,
            }),
            handlers: RwLock::default(),
            links: Mutex::default(),
            names: Names::default(),
            pending_connections: PendingConnections::default(),
            dialled: Dialled::default(),
            foreign_callers: Mutex::default(),
            other_build_called: Mutex::default(),
            counters: Arc::default(),
            listener: Mutex::default(),
        }));
        *network.0.listener.lock() = Some(tokio::spawn(network.clone().accept_all(listener)));
        Ok(network)
    }

    pub fn address(&self) -> &Address {
        &self.0.address
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.0.policy.borrow().cluster
    }

    /// From now on, refuses nodes of any other cluster.
    pub fn set_cluster(&self, cluster: ClusterId) {
        self.0.policy.send_modify(|policy| policy.cluster = Some(cluster));
    }

    /// The cluster's version, as far as this node knows. Every peer understands its messages.
    pub fn version(&self) -> Version {
        self.0.policy.borrow().version
    }

    /// From now on, refuses nodes whose builds lack `version`.
    pub fn set_version(&self, version: Version) {
        if version > self.version() {
            self.0.policy.send_modify(|policy| policy.version = version);
        }
    }

    /// This node's [`Evaluation`].
    pub fn evaluator(&self) -> u64 {
        Evaluation::of(self.0.evaluator, self.0.build, self.0.upgrade).0
    }

    pub fn build(&self) -> Build {
        self.0.build
    }

    /// This build, and those that an operator has named for an upgrade from it or to it.
    pub fn trusted_builds(&self) -> Vec<Build> {
        self.0.partners.lock().iter().copied().chain([self.0.build]).collect()
    }

    /// Call it once `peer` has been let in.
    fn note_build(&self, peer: &Hello) {
        if peer.build != self.0.build {
            self.0.partners.lock().insert(peer.build);
        }
    }

    /// How long ago a node was last turned away for its build.
    pub fn since_other_build_called(&self) -> Option<Duration> {
        self.0.other_build_called.lock().map(|at| at.elapsed())
    }

    /// Some of the nodes whose last call was turned away because they belong to another cluster.
    pub fn foreign_callers(&self) -> Vec<Address> {
        self.0.foreign_callers.lock().iter().cloned().collect()
    }

    /// Answers `call`, in place of any earlier handler. The handler is given the caller's address.
    /// Its future runs as a task, to its end, even if the caller gives up.
    pub fn serve<Request: Payload, Reply: Payload, F: Future<Output = Reply> + Send + 'static>(
        &self,
        Call { name, .. }: Call<Request, Reply>,
        handler: impl Fn(Address, Request) -> F + Send + Sync + 'static,
    ) {
        let start = move |from, body: bytes::Bytes| {
            Ok(handler(from, decode(name, &body)?).map(move |reply| encode(name, &reply)).boxed())
        };
        self.register(name, Handler::Call(Arc::new(start)));
    }

    /// Hears `notice`. The handler runs on the link's own task, in the order of sending, and must not block.
    pub fn serve_notice<Message: Payload>(
        &self,
        Notice { name, .. }: Notice<Message>,
        handler: impl Fn(Address, Message) + Send + Sync + 'static,
    ) {
        let hear = move |from, body: bytes::Bytes| decode(name, &body).map(|message| handler(from, message));
        self.register(name, Handler::Notice(Arc::new(hear)));
    }

    /// Answers `streaming`. The stream is polled only while the caller has room, and dropped when the caller goes.
    pub fn serve_stream<Request: Payload, Item: StreamItem, S: Stream<Item = Item> + Send + 'static>(
        &self,
        Streaming { name, .. }: Streaming<Request, Item>,
        handler: impl Fn(Address, Request) -> S + Send + Sync + 'static,
    ) {
        let start = move |from, body: bytes::Bytes| {
            Ok(handler(from, decode(name, &body)?).map(move |item| item.into_parts(name)).boxed())
        };
        self.register(name, Handler::Stream(Arc::new(start)));
    }

    /// Sends a request now, once, and returns its reply. The timeout includes making the link, and starts again while
    /// a long request or reply is arriving.
    pub fn call<Request: Payload, Reply: Payload>(
        &self,
        to: &Address,
        Call { name, lane, .. }: Call<Request, Reply>,
        request: &Request,
        timeout: Duration,
    ) -> impl Future<Output = Result<Reply, Error>> + Send + use<Request, Reply> {
        let reply = encode(name, request).and_then(|body| self.link(to, lane).call(name, body, timeout));
        async move { decode(name, &reply?.await?) }
    }

    /// Sends a message without waiting. Notices to one peer arrive in order and at most once. When a
    /// link fails, those on it are lost or overtaken, without a word: repeat whatever matters.
    pub fn notify<Message: Payload>(&self, to: &Address, Notice { name, .. }: Notice<Message>, message: &Message) {
        if let Err(error) = encode(name, message).and_then(|body| self.link(to, Lane::Control).notify(name, body)) {
            tracing::debug!(%error, name, "dropped a notice");
        }
    }

    /// Sends a request now, and returns its items. The timeout applies to each wait for an item.
    pub fn stream<Request: Payload, Item: StreamItem>(
        &self,
        to: &Address,
        Streaming { name, .. }: Streaming<Request, Item>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Items<Item>, Error> {
        self.link(to, Lane::Bulk).stream(name, encode(name, request)?, timeout)
    }

    /// Resolves once the peer's machine says that nothing listens on its port, which is at once if its process dies.
    /// Meanwhile it keeps an idle connection to the peer. Silence never resolves it.
    pub async fn until_refused(&self, peer: &Address) {
        let mut pause = MIN_REDIAL_PAUSE;
        loop {
            match self.dial(peer, Purpose::Requests).await {
                Err(Error::Unreachable { refused: true, .. }) => return,
                Err(_) => {}
                Ok(mut connection) => {
                    let opened = Instant::now();
                    // The peer is asked nothing, so this read ends only with the connection.
                    let closed = connection.reader.next_within::<()>(0).map(|_| Error::broken(peer, "it hung up"));
                    self.while_welcome(connection.peer.clone(), closed).await;
                    if opened.elapsed() > pause {
                        pause = MIN_REDIAL_PAUSE;
                    }
                }
            }
            tokio::time::sleep(pause).await;
            pause = MAX_REDIAL_PAUSE.min(2 * pause);
        }
    }

    /// For tests of partitions: breaks every link with `peer`, in both directions, and refuses new ones until
    /// [`Network::mend`].
    pub fn cut(&self, peer: &Address) {
        self.0.policy.send_modify(|policy| drop(policy.cut.replace(peer.clone())));
    }

    pub fn mend(&self, peer: &Address) {
        self.0.policy.send_if_modified(|policy| policy.cut.remove(peer));
    }

    pub fn traffic(&self) -> Traffic {
        let counters = &self.0.counters;
        Traffic {
            frames: counters.frames.load(Ordering::Relaxed),
            frame_bytes: counters.frame_bytes.load(Ordering::Relaxed),
            messages: counters.messages.load(Ordering::Relaxed),
            bytes: counters.bytes.load(Ordering::Relaxed),
            writes: counters.writes.load(Ordering::Relaxed),
            links: self.0.policy.receiver_count(),
            dials: counters.dials.load(Ordering::Relaxed),
        }
    }

    /// Breaks every link and drops every handler. The port is free when this returns.
    pub async fn close(&self) {
        self.0.policy.send_modify(|policy| policy.closed = true);
        let handlers = std::mem::take(&mut *self.0.handlers.write());
        drop(handlers);
        let listener = self.0.listener.lock().take();
        if let Some(listener) = listener {
            listener.abort();
            let _ = listener.await;
        }
    }

    pub(crate) fn runtime(&self) -> &Handle {
        &self.0.runtime
    }

    pub(crate) fn pending_connections(&self) -> &PendingConnections {
        &self.0.pending_connections
    }

    pub(crate) fn dialled(&self) -> &Dialled {
        &self.0.dialled
    }

    /// All that this node has sent, and the answers that it has received, which have its copies and its readers' rows.
    pub fn moved_bytes(&self) -> u64 {
        self.0.counters.bytes.load(Ordering::Relaxed) + self.0.counters.received_answer_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn counters(&self) -> Arc<Counters> {
        self.0.counters.clone()
    }

    pub(crate) async fn dial(&self, peer: &Address, purpose: Purpose) -> Result<Connection, Error> {
        if let Some(reason) = self.0.policy.borrow().objection(peer, None) {
            return Err(Error::Unreachable { peer: peer.clone(), refused: false, reason: reason.to_owned() });
        }
        if peer != self.address() {
            self.0.counters.dials.fetch_add(1, Ordering::Relaxed);
            let dialled = connection::dial(peer, &self.hello(purpose), self.0.tls.as_ref(), &self.0.names).await;
            return dialled.inspect(|connection| self.note_build(&connection.peer));
        }
        let [near, far] = connection::pipe(&self.hello(purpose));
        self.0.runtime.spawn(self.clone().receive(far));
        Ok(near)
    }

    /// Runs `work` until it fails, or until `peer` is no longer welcome.
    pub(crate) async fn while_welcome(&self, peer: Hello, work: impl Future<Output = Error>) -> Error {
        let mut policy = self.0.policy.subscribe();
        let objection = async {
            loop {
                if let Some(reason) = policy.borrow_and_update().objection(&peer.address, Some(&peer)) {
                    return reason;
                }
                let _ = policy.changed().await;
            }
        };
        tokio::select! {
            biased;
            reason = objection => Error::broken(&peer.address, reason),
            error = work => error,
        }
    }

    fn register(&self, name: &'static str, handler: Handler) {
        let replaced = self.0.handlers.write().insert(name, handler);
        drop(replaced);
    }

    fn hello(&self, purpose: Purpose) -> Hello {
        let versions = Versions { oldest: self.version(), ..Versions::of_this_build() };
        Hello {
            address: self.address().clone(),
            cluster: self.cluster(),
            purpose,
            versions,
            evaluator: self.0.evaluator,
            build: self.0.build,
            upgrade: self.0.upgrade,
        }
    }

    fn link(&self, peer: &Address, lane: Lane) -> Arc<Link> {
        let runtime = if lane == Lane::Direct { &Handle::current() } else { &self.0.runtime };
        let mut links = self.0.links.lock();
        let link = links.entry((peer.clone(), lane, runtime.id())).or_insert_with_key(|key| {
            let link = Arc::new(Link::new(peer.clone(), self.counters()));
            runtime.spawn(self.clone().keep_link(key.clone(), link.clone()));
            link
        });
        link.clone()
    }

    /// The whole life of an outgoing link. Only this task takes it out of the map.
    async fn keep_link(self, key: LinkKey, link: Arc<Link>) {
        let peer = &key.0;
        let carry = async {
            match self.dial(peer, Purpose::Requests).await {
                Ok(connection) => self.while_welcome(connection.peer.clone(), link.run(connection)).await,
                Err(error) => error,
            }
        };
        // A link that stayed in the map without its task would take every request, and never answer.
        let carry = AssertUnwindSafe(carry).catch_unwind();
        let carry = carry.map(|ended| ended.unwrap_or_else(|_| Error::broken(peer, "its task panicked")));
        let retire = async {
            let mut idle_periods = 0;
            loop {
                tokio::time::sleep(IDLE_PERIOD).await;
                let mut links = self.0.links.lock();
                // Every request holds a reference, besides the map's and this task's.
                idle_periods = if link.was_idle() && Arc::strong_count(&link) == 2 { idle_periods + 1 } else { 0 };
                let is_spare = key.1 == Lane::Bulk && links.len() > MANY_LINKS;
                if idle_periods >= if is_spare { 2 } else { IDLE_PERIODS } {
                    return links.remove(&key);
                }
            }
        };
        tokio::select! {
            error = carry => {
                tracing::debug!(%error, "a link ended");
                self.0.links.lock().remove(&key);
                link.fail(error);
            }
            _ = retire => {}
        }
    }

    /// Strangers that connect and say nothing can't keep a node out: the oldest handshake makes way for the newest.
    async fn accept_all(self, mut listener: connection::Listener) {
        // Each with the time at which it began, and a sender that ends it by being dropped.
        let mut handshakes = VecDeque::<(Instant, oneshot::Sender<()>)>::new();
        loop {
            handshakes.retain(|(_, handshake)| !handshake.is_closed());
            if handshakes.len() >= MAX_HANDSHAKES
                && handshakes.pop_front_if(|(began, _)| began.elapsed() >= ASSURED_HANDSHAKE).is_none()
            {
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
            match listener.accept().await {
                Ok(stream) => {
                    let (handshake, ended) = oneshot::channel();
                    handshakes.push_back((Instant::now(), handshake));
                    tokio::spawn(self.clone().accept(stream, ended));
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a peer's connection");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            }
        }
    }

    async fn accept(self, stream: connection::Stream, ended: oneshot::Receiver<()>) {
        let hello = self.hello(Purpose::Requests);
        let accepted = tokio::select! {
            biased;
            accepted = connection::accept(stream, &hello, self.0.tls.as_ref()) => accepted,
            _ = ended => return,
        };
        match accepted {
            Ok(Connection { peer, .. }) if clusters_differ(hello.cluster, peer.cluster) => {
                let mut callers = self.0.foreign_callers.lock();
                if callers.len() < MAX_FOREIGN_CALLERS && callers.insert(peer.address.clone()) {
                    tracing::warn!(node = %peer.address, "turned away a node that has another cluster's data");
                }
            }
            Ok(connection) => {
                self.0.foreign_callers.lock().remove(&connection.peer.address);
                self.note_build(&connection.peer);
                self.receive(connection).await;
            }
            Err(error) => {
                if error.get_ref().is_some_and(|cause| cause.is::<OtherBuild>()) {
                    *self.0.other_build_called.lock() = Some(Instant::now());
                }
                tracing::debug!(%error, "turned a connection away");
            }
        }
    }

    async fn receive(self, connection: Connection) {
        let peer = connection.peer.clone();
        match peer.purpose {
            Purpose::Mesh(generation) | Purpose::Channel(generation) => {
                self.0.pending_connections.arrive(generation, connection)
            }
            Purpose::Requests => {
                let handler = |name: &str| self.0.handlers.read().get(name).cloned();
                let answer = request::answer(connection, self.counters(), handler);
                self.while_welcome(peer.clone(), answer.map(|error| Error::broken(&peer.address, error))).await;
            }
        }
    }
}
