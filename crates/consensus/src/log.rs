//! The handle that the rest of the node holds, and what its tasks share.

use std::{
    any::Any,
    marker::PhantomData,
    sync::Arc,
    time::{Duration, Instant},
};

use exchange::{Address, ClusterId, Network};
use openraft::{ReadPolicy, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot, watch},
    task::JoinHandle,
};

use crate::{
    Config, Error, Machine, Node, Standing, Status, Term,
    answers::{self, VoterState},
    disk,
    folder::{Charter, Contents, Folder},
    gossip::{self, GREET, Heard},
    init::{self, INIT, Init, InitStage},
    leader::Office,
    raft::{self, Command, Position, Vote},
    replica::{self, State},
    succession::LeaderWatch,
    unseated::ERASED,
    voter::{self, Voter},
    wire::RAFT,
};

const READ_RETRY: Duration = Duration::from_millis(20);

/// Locks are held one at a time, except that `status` may be updated under `heard`.
pub(crate) struct Shared {
    pub config: Config,
    pub network: Network,
    pub folder: Folder,
    pub new_state: fn() -> Box<dyn State>,
    pub status: watch::Sender<Status>,
    pub heard: Mutex<Heard>,
    /// Starts a round of greetings at once.
    pub news: Notify,
    /// Tells a node that is standing by just now how many nodes to found a cluster with.
    pub asked_to_found: watch::Sender<usize>,
    /// Empty on a node that has never had a seat.
    pub contents: Arc<Mutex<Contents>>,
    pub voter: Mutex<Option<Arc<Voter>>>,
    pub leader_watch: Mutex<LeaderWatch>,
    /// The nodes that may be seated, and how many times the list has changed.
    pub nodes: Mutex<(u64, Vec<(Node, Standing)>)>,
    office: Mutex<Option<Office>>,
    stopping: watch::Sender<bool>,
}

impl Shared {
    pub(crate) fn me(&self) -> &Address {
        &self.config.me.address
    }

    pub(crate) fn is_stopping(&self) -> bool {
        *self.stopping.borrow() || self.status.borrow().failure.is_some()
    }

    async fn until_stopped(&self, work: impl Future<Output = ()>) {
        let mut stopping = self.stopping.subscribe();
        tokio::select! {
            () = work => {}
            _ = stopping.wait_for(|stopping| *stopping) => {}
        }
    }

    pub(crate) fn update_status(&self, update: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let before = status.clone();
            update(status);
            *status != before
        });
    }

    pub(crate) fn wait_for(&self, what: Option<String>) {
        self.update_status(|status| {
            match what.as_ref().filter(|_| status.waiting_for != what) {
                Some(what) if status.cluster.is_none() => tracing::info!("waiting for {what}"),
                Some(what) => tracing::warn!("waiting for {what}"),
                None => {}
            }
            status.waiting_for = what;
        });
    }

    /// Ends this node's part in the log, and has the node exit.
    pub(crate) fn fail(&self, error: Error) {
        self.update_status(|status| status.failure = status.failure.take().or(Some(error)));
    }

    /// A log that ends before this lacks a confirmed entry, so it must not win an election.
    pub(crate) fn known_confirmed(&self) -> Option<Position> {
        let logged = self.contents.lock().confirmed.clone();
        logged.max(self.heard.lock().confirmed.as_ref().map(|seating| seating.at.clone()))
    }

    pub(crate) fn voter_state(&self) -> VoterState {
        let excused = self.heard.lock().excused;
        let contents = self.contents.lock();
        VoterState {
            cold_since: (!contents.is_warm).then_some(contents.load),
            bad_disks: self.config.bad_disks,
            has_lost_log: !contents.is_whole && excused != Some(contents.load),
        }
    }

    pub(crate) fn is_dispensable(&self) -> bool {
        self.office.lock().as_ref().is_some_and(|office| office.is_dispensable)
    }

    pub(crate) fn begin_term(&self, office: Office) {
        let term = office.term;
        *self.office.lock() = Some(office);
        self.update_status(|status| status.leading = Some(term));
    }

    /// Also forgets the list of nodes, which would be stale by this node's next term.
    pub(crate) fn end_term(&self) {
        self.update_status(|status| status.leading = None);
        *self.office.lock() = None;
        *self.nodes.lock() = Default::default();
    }

    /// Does blocking work. There is no result only if the runtime is shutting down.
    pub(crate) async fn in_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> T + Send + 'static,
    ) -> Option<T> {
        let folder = self.folder.clone();
        host::spawn_blocking(move || work(&folder)).await.ok()
    }
}

/// Keeps the folder's charter sound and up to date, so that the node can find its cluster even if the seeds are gone.
async fn save_charters(shared: Arc<Shared>, mut saved: Option<Charter>) {
    let mut scrubbed = Instant::now();
    while !*shared.stopping.borrow() {
        if scrubbed.elapsed() >= disk::SCRUB_PERIOD {
            scrubbed = Instant::now();
            saved = shared.in_folder(Folder::read_charter).await.and_then(Result::ok).flatten();
        }
        let charter = shared.heard.lock().charter();
        if let Some(charter) = charter.filter(|charter| Some(charter) != saved.as_ref()) {
            match shared.in_folder(move |folder| folder.write_charter(&charter).map(|()| charter)).await {
                Some(Ok(charter)) => saved = Some(charter),
                failure => tracing::debug!(?failure, "could not save the charter"),
            }
        }
        shared.until_stopped(host::next_beat(crate::raft::HEARTBEAT)).await;
    }
}

/// A cloneable handle to this node's part in the log, which runs until [`Log::stop`].
pub struct Log<M> {
    pub(crate) shared: Arc<Shared>,
    tasks: Arc<Mutex<Vec<JoinHandle<()>>>>,
    machine: PhantomData<M>,
}

impl<M> Clone for Log<M> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), tasks: self.tasks.clone(), machine: PhantomData }
    }
}

fn read_folder<M: Machine>(config: &Config) -> Result<(Folder, Option<Charter>, Contents, Heard), Error> {
    let folder = Folder::open(config)?;
    let (charter, contents) = (folder.read_charter()?, folder.read_log()?);
    if !replica::is_readable::<M>(&contents) {
        let problem = "its log has records that this release can't read, as unreleased builds from before c356bd0 left \
                       them; dump the cluster with the build that ran it last, and load the dump into a new cluster";
        return Err(Error::Folder { path: config.dir.clone(), problem: problem.to_owned() });
    }
    let cluster = charter.as_ref().map(|charter| charter.cluster).or(config.cluster);
    let claims = [config.cluster, contents.cluster.filter(|_| contents.has_had_leader())];
    if cluster.is_some() && claims.iter().any(|claim| claim.is_some() && *claim != cluster) {
        let problem = "it holds files of two clusters; restore the whole folder from one, or empty it".to_owned();
        return Err(Error::Folder { path: config.dir.clone(), problem });
    }
    let seeds = if config.seeds.is_empty() { vec![config.me.address.clone()] } else { config.seeds.clone() };
    let mut heard = Heard::new(seeds, folder.is_used(), cluster, charter.clone().map(|charter| charter.seating));
    // A charter is saved a moment after the log shows it to be confirmed, so a crash may leave none.
    let logged =
        contents.seating().filter(|seating| charter.is_none() && Some(&seating.at) <= contents.confirmed.as_ref());
    if let Some((cluster, seating)) = contents.cluster.zip(logged) {
        heard.note_charter(cluster, seating);
    }
    Ok((folder, charter, contents, heard))
}

impl<M: Machine> Log<M> {
    /// Reads the folder and returns at once. Joining and recovery go on in the background.
    pub async fn start(config: Config, network: Network) -> Result<Self, Error> {
        let reading = config.clone();
        let read = host::spawn_blocking(move || read_folder::<M>(&reading)).await;
        let (folder, charter, contents, heard) =
            read.map_err(|error| Error::Folder { path: config.dir.clone(), problem: error.to_string() })??;
        let shared = Arc::new(Shared {
            config,
            network,
            folder,
            new_state: || Box::new(M::default()),
            status: watch::Sender::default(),
            heard: Mutex::new(heard),
            news: Notify::new(),
            asked_to_found: watch::Sender::default(),
            contents: Arc::new(Mutex::new(contents)),
            voter: Mutex::default(),
            leader_watch: Mutex::new(LeaderWatch::new()),
            nodes: Mutex::default(),
            office: Mutex::default(),
            stopping: watch::Sender::default(),
        });
        shared.publish();
        serve(&shared);
        let greeter = shared.clone();
        let tasks = vec![
            tokio::spawn(async move { greeter.until_stopped(gossip::run(greeter.clone())).await }),
            tokio::spawn(save_charters(shared.clone(), charter)),
            tokio::spawn(voter::run(shared.clone())),
        ];
        Ok(Self { shared, tasks: Arc::new(Mutex::new(tasks)), machine: PhantomData })
    }

    /// A state that this node's own log shows to have been confirmed. It may be far behind, but every later leader's
    /// must follow from it.
    pub fn last_known(&self) -> Result<M, Error> {
        let state = replica::confirmed_state(&self.shared.contents.lock());
        state.map_err(|error| Error::Folder { path: self.shared.config.dir.clone(), problem: error.to_string() })
    }

    /// Takes a founding, or the acceptance of a loss, one step further. Repeat it until there is a leader.
    pub async fn init(&self, request: Init) -> InitStage {
        self.shared.clone().init(request, init::MAX_HOPS).await
    }

    /// Waits until the node belongs to a cluster.
    pub async fn cluster(&self) -> Result<ClusterId, Error> {
        let mut status = self.status();
        loop {
            let Status { cluster, failure, .. } = status.borrow_and_update().clone();
            if let Some(outcome) = failure.map(Err).or(cluster.map(Ok)) {
                return outcome;
            }
            let _ = status.changed().await;
        }
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.shared.status.subscribe()
    }

    /// Queues the command at once, so that commands are logged in the order of the calls, and resolves when it is
    /// confirmed. None takes effect unless all earlier ones of its term do.
    pub fn propose(
        &self,
        term: Term,
        command: &M::Command,
    ) -> impl Future<Output = Result<M::Reply, Error>> + Send + use<M> {
        let (caller, logged) = oneshot::channel();
        let command = Command(postcard::to_stdvec(command).expect("a command can be encoded").into());
        let mut office = self.shared.office.lock();
        let confirmed = office.as_ref().filter(|office| office.term == term).map(|office| office.confirmed.clone());
        let is_refused =
            |office: &mut Office| office.term == term && office.proposals.try_send((command, caller)).is_err();
        if let Some(office) = office.take_if(is_refused) {
            office.resign.notify_one();
        }
        async move {
            let (position, reply) = logged.await.map_err(|_| Error::TermEnded)?;
            await_confirmation(confirmed.ok_or(Error::TermEnded)?, Some(position)).await?;
            Ok(postcard::from_bytes(&reply).expect("a reply decodes as it was encoded"))
        }
    }

    /// Looks at a confirmed state that includes every command confirmed before the call. Costs one round trip to a
    /// quorum and no write.
    pub async fn read<T>(&self, term: Term, look: impl FnOnce(&M) -> T) -> Result<T, Error> {
        let Office { voter, vote, confirmed, proposals, .. } = self.office(term)?;
        let still_leading = async {
            let called = Instant::now();
            while voter.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
                tokio::time::sleep(READ_RETRY).await;
            }
            let mut followers = voter.followers.subscribe();
            while !self.has_led_since(&voter, &vote, called) {
                let _ = tokio::time::timeout(READ_RETRY, followers.changed()).await;
            }
        };
        tokio::select! {
            () = still_leading => {}
            () = proposals.closed() => return Err(Error::TermEnded),
        }
        let (seen, last) = {
            let applied = voter.applied.read();
            let state: &dyn Any = &*applied.state;
            (look(state.downcast_ref().expect("the replica was made from this machine")), applied.last.clone())
        };
        await_confirmation(confirmed, last).await?;
        Ok(seen)
    }

    /// Whether this node leads in `term` a log that no other node follows. Nobody else can then have been elected.
    pub fn leads_alone(&self, term: Term) -> bool {
        self.shared.office.lock().as_ref().filter(|office| office.term == term).is_some_and(|office| {
            let metrics = office.voter.raft.metrics();
            let metrics = metrics.borrow_watched();
            metrics.membership_config.nodes().map(|(id, _)| id).eq([&metrics.id])
        })
    }

    /// Whether a quorum has accepted requests that were sent after `moment`.
    fn has_led_since(&self, voter: &Voter, vote: &Vote, moment: Instant) -> bool {
        let membership = voter.raft.metrics().borrow_watched().membership_config.clone();
        let own = self.shared.voter_state();
        let followers = voter.followers.borrow();
        let accepted = |node: &Address| {
            if node == self.shared.me() { Some(own) } else { followers.get(vote, node)?.accepted_since(moment) }
        };
        raft::stored_seating(&membership).is_some_and(|seating| answers::is_quorum(&seating.seats, accepted))
    }

    /// Stops this node because the leader contradicts what it knows to be committed. `evidence` says how.
    pub fn report_fork(&self, evidence: String) {
        self.shared.fail(Error::Fork(evidence));
    }

    /// Ends the term, and hands over to another voter if one is fit.
    pub fn resign(&self, term: Term) {
        if let Ok(office) = self.office(term) {
            office.resign.notify_one();
        }
    }

    /// As [`Self::resign`], but `successor` comes first if it is fit, even if it has been evicted.
    pub fn resign_to(&self, term: Term, successor: Address) {
        if let Ok(office) = self.office(term) {
            _ = office.successor.set(successor);
            office.resign.notify_one();
        }
    }

    /// While this is set, the followers give up on this node after a shorter silence.
    pub fn set_dispensable(&self, term: Term, is_dispensable: bool) {
        if let Some(office) = self.shared.office.lock().as_mut().filter(|office| office.term == term) {
            office.is_dispensable = is_dispensable;
        }
    }

    /// Tells a leader which nodes it may seat, until its term ends. A seated node that is not listed counts as up.
    pub fn set_nodes(&self, nodes: Vec<(Node, Standing)>) {
        let mut listed = self.shared.nodes.lock();
        *listed = (listed.0 + 1, nodes);
    }

    /// Stops taking part, and returns once the folder is no longer in use.
    pub async fn stop(&self) {
        self.shared.stopping.send_replace(true);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        futures::future::join_all(tasks).await;
    }

    pub(crate) fn office(&self, term: Term) -> Result<Office, Error> {
        self.shared.office.lock().clone().filter(|office| office.term == term).ok_or(Error::TermEnded)
    }
}

async fn await_confirmation(
    mut confirmed: watch::Receiver<Option<Position>>,
    position: Option<Position>,
) -> Result<(), Error> {
    confirmed.wait_for(|confirmed| *confirmed >= position).await.map(drop).map_err(|_| Error::TermEnded)
}

fn serve(shared: &Arc<Shared>) {
    let greeted = shared.clone();
    shared.network.serve(GREET, move |_, greeting| {
        greeted.hear(&greeting);
        std::future::ready(greeted.greeting())
    });
    let asked = shared.clone();
    shared.network.serve(INIT, move |_, (request, hops)| asked.clone().init(request, hops));
    let asked = shared.clone();
    shared.network.serve(ERASED, move |_, (cluster, trimmed)| {
        std::future::ready(asked.snapshot_past_erasure(cluster, trimmed.as_ref()))
    });
    let asked = shared.clone();
    shared.network.serve(RAFT, move |_, (cluster, request)| {
        let voter = asked.voter.lock().clone().filter(|voter| voter.cluster == cluster);
        let shared = asked.clone();
        async move { voter?.answer(&shared, request).await }
    });
}
