//! A node's handle on the cluster.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use consensus::{Init, InitStage, Log};
use exchange::{Address, ClusterId, Network};
use futures::future::BoxFuture;
use repr::{Generation, HashRange, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::Urgency;
use crate::coordinator::Settings;
use crate::ledger::Ledger;
use crate::membership::{Call, Event, Membership, Report};
use crate::message::Drain;
use crate::shell::Shell;
use crate::tree::FAN_OUT;
use crate::{
    Attachment, Directive, EditedEntries, Incarnation, Lease, Measurements, Member, Space, Straggler, Topology,
    Trouble, Vote,
};

/// Ticks wait for the node, so only one that is stuck for good falls this far behind.
const MAX_DIRECTIVES: usize = 4096;
const MAX_COPIES: u32 = 16;

/// How a node takes part.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder for this crate alone, on the same disk as the node's data.
    pub dir: PathBuf,
    pub address: Address,
    pub machine: String,
    pub zone: Option<String>,
    pub workers: u32,
    /// How much its workers can store in memory. No drain or join gives it more.
    pub capacity_bytes: u64,
    pub seeds: Vec<Address>,
    /// See [`consensus::Config::disk_never_goes_back`].
    pub disk_never_goes_back: bool,
    /// By default 3, or 2 on two machines. The cluster keeps the most that any of its nodes asks for.
    pub copies: Option<u32>,
    /// What this node's disk proves about the cluster's past.
    pub witnessed: Witnessed,
    /// The cluster that the rest of the node's folder belongs to, if any.
    pub cluster: Option<ClusterId>,
}

/// What a node knows to be committed. It refuses a coordinator that knows less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// The last generation that it entered.
    pub generation: Generation,
    /// A committed time, such as that generation's start or a snapshot's time. Never a tick that was only logged.
    pub time: Time,
}

/// The cluster as this node sees it.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// Whether this node is a member of a cluster that is committing ticks.
    pub ready: bool,
    pub incarnation: Incarnation,
    /// The last time that this node knows to be committed.
    pub time: Time,
    /// The last topology that this node entered, at its latest revision.
    pub topology: Option<Arc<Topology>>,
    /// Why it is not ready, in words for a person.
    pub waiting: Option<String>,
    /// Shards of which no good copy can be reached.
    pub missing: Vec<HashRange>,
    /// Whether recovery has stopped because shards don't fit. Entries of the catalog can still be removed then.
    pub lacks_memory: bool,
    /// The nodes of which a quorum must be up, as last heard.
    pub voters: Vec<Address>,
    /// The members that hold ticks up, the worst first. Those that were shed for it are in the topology.
    pub stragglers: Vec<Straggler>,
    /// This node's own.
    pub measurements: Measurements,
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It took no effect.
    #[error("the cluster is unavailable: {0}; try again, on any node")]
    Unavailable(String),
    /// It may yet take effect.
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
    /// It took no effect, because it was struck, its lease was over, or another change came first. That one has been sent
    /// as a directive.
    #[error("the catalog was changed by someone else; try again")]
    Conflict,
    /// It took no effect, and trying again won't help.
    #[error("{0}")]
    Refused(String),
}

impl From<consensus::Error> for Error {
    fn from(error: consensus::Error) -> Self {
        Self::Refused(error.to_string())
    }
}

/// A node's handle on the cluster. No call blocks, and those that are not `async` work from any thread. A call that
/// names a generation which is over does nothing.
#[derive(Clone)]
pub struct Control {
    shell: Arc<Shell>,
    task: Arc<AbortOnDropHandle<()>>,
}

impl Control {
    /// Starts looking for the cluster, and returns without waiting for it. Read the directives promptly.
    /// It is boxed so that it is compiled in this crate, and not in its caller.
    pub fn start(
        config: Config,
        network: Network,
    ) -> BoxFuture<'static, Result<(Control, mpsc::Receiver<Directive>), Error>> {
        Box::pin(Self::assemble(config, network))
    }

    async fn assemble(config: Config, network: Network) -> Result<(Control, mpsc::Receiver<Directive>), Error> {
        let me = consensus::Node {
            address: config.address.clone(),
            machine: config.machine.clone(),
            zone: config.zone.clone(),
        };
        let scratch = config.dir.join("sync-test");
        let Config { dir, seeds, disk_never_goes_back, cluster, .. } = config;
        // On two machines the default is one copy fewer, but their quorums are the same either way.
        let bad_disks = config.copies.unwrap_or(3).saturating_sub(1) as usize;
        let log = consensus::Config { dir, me, seeds, bad_disks, disk_never_goes_back, cluster };
        let log = Log::<Ledger>::start(log, network.clone()).await?;
        // The store knows only where generations began. A voter also knows how far the last one came.
        let known = log.last_known()?;
        let witnessed = Witnessed {
            generation: config.witnessed.generation.max(known.generation()),
            time: config.witnessed.time.max(known.committed),
        };
        let member = Member {
            address: config.address.clone(),
            machine: config.machine.into(),
            zone: config.zone.map(Into::into),
            copies: config.copies.map(|copies| copies.clamp(1, MAX_COPIES)),
            workers: config.workers.max(1),
            incarnation: Incarnation(rand::random()),
        };
        let (directives, received) = mpsc::channel(MAX_DIRECTIVES);
        let (evaluator, stamp) = (network.evaluator(), repr::Stamp(member.incarnation.0));
        let shell = Shell::new(log, network, Membership::new(member, config.capacity_bytes, witnessed), directives);
        let settings = Settings { address: config.address, expect: 0, fan_out: FAN_OUT, evaluator, stamp };
        let task = tokio::spawn(shell.clone().run(settings, scratch));
        Ok((Self { shell, task: Arc::new(AbortOnDropHandle::new(task)) }, received))
    }

    /// Takes a founding, or the acceptance of a loss, one step further. Repeat it until the cluster is ready.
    pub async fn init(&self, request: Init) -> InitStage {
        self.shell.log.init(request).await
    }

    /// Waits until this node has founded its cluster or found it.
    pub async fn cluster(&self) -> Result<ClusterId, Error> {
        Ok(self.shell.log.cluster().await?)
    }

    /// Waits until something happens after which the node must exit, such as a failed write to the log.
    pub async fn failure(&self) -> Error {
        let failure = self.shell.log.status().wait_for(|it| it.failure.is_some()).await.map(|it| it.failure.clone());
        match failure {
            Ok(Some(failure)) => failure.into(),
            _ => std::future::pending().await,
        }
    }

    /// Stops taking part, ends the directives, and returns once the folder is no longer in use.
    pub async fn stop(&self) {
        self.task.abort();
        self.shell.stop();
        self.shell.log.stop().await;
    }

    /// Says that this node has carried out a [`Directive::Prepare`].
    pub fn prepared(&self) {
        self.shell.tell(Event::Prepared);
    }

    /// Says that this node has loaded and rebuilt its shards. Call [`Self::replica_lost`] first where it applies.
    pub fn ready(&self, generation: Generation) {
        self.shell.tell(Event::Report(generation, Report::Ready));
    }

    /// Says that the tick's round is done and its record is synced. Vote on every tick, in order.
    pub fn vote(&self, generation: Generation, time: Time, vote: Vote) {
        self.shell.tell(Event::Report(generation, Report::Vote(time, vote)));
    }

    /// Has the tick commit without this node's change to the catalog. Say so before voting on it.
    pub fn strike(&self, generation: Generation, time: Time) {
        self.shell.tell(Event::Report(generation, Report::Strike(time)));
    }

    /// Asks for a tick that someone waits for.
    pub fn wake(&self) {
        self.want_tick(Urgency::Awaited);
    }

    /// Asks for a tick to carry a vote that nobody waits for. While input flows, that is the next beat's.
    pub fn nudge(&self) {
        self.want_tick(Urgency::Background);
    }

    /// Asks for a tick before the next beat. It is cheap to call for every batch.
    pub fn want_tick(&self, urgency: Urgency) {
        self.shell.tell(Event::Wake(urgency));
    }

    /// Asks for `bytes` to be shown to every member in an `Open` of `generation`, and for that tick.
    ///
    /// The order appears exactly once, unless the generation ends first, and never in another generation. So after
    /// an `Enter` or an `Excluded`, an order that this node has not seen in an `Open` was in no tick that committed.
    /// Fails if the generation is over, or thousands of orders are waiting.
    pub fn broadcast(&self, generation: Generation, bytes: Bytes) -> Result<(), Error> {
        self.shell.broadcast(generation, bytes)
    }

    /// Edits the catalog if its version is still `expected_version`, and returns the time of the tick that did
    /// so. By then the directive with the edit has been sent. Waits through failures, for under 15 s.
    /// A tick outside the `lease` counts as a conflict. Once this has failed or is dropped, only a tick that is open
    /// already can make the edit, and reads wait for that.
    ///
    /// Each tick that may make the edit opens with the `attachment`, and no other does. To [strike](Self::strike) the edit
    /// from one counts as a conflict.
    pub async fn change_catalog(
        &self,
        expected_version: u64,
        entries: EditedEntries,
        lease: Option<Lease>,
        attachment: Option<Attachment>,
    ) -> Result<Time, Error> {
        self.shell.call(Call::ChangeCatalog { expected_version, entries, lease, attachment }).await
    }

    /// A committed time no earlier than any that a node acknowledged or showed before this call. By then the
    /// directive that commits it has been sent. Waits through failures, for under 15 s.
    pub async fn read_time(&self) -> Result<Time, Error> {
        self.shell.call(Call::ReadTime).await
    }

    /// As [`Self::read_time`], if this node is the only voter and so has nobody to ask. But the time may have yet to commit.
    pub fn read_time_at_once(&self) -> Option<Time> {
        self.shell.read_time_at_once()
    }

    /// The same in one round trip, if the cluster is small and all is well with `topology`'s coordinator and the voters.
    pub async fn read_time_directly(&self, topology: &Topology) -> Option<Time> {
        self.shell.read_time_directly(topology).await
    }

    /// Says that this node's disk has all of the shards within `range`, and logs on without a gap. Say so again
    /// after an `Enter` that still shows the copy as filling.
    pub fn replica_in_sync(&self, generation: Generation, range: HashRange) {
        self.shell.tell(Event::Report(generation, Report::Copy { range, whole: true }));
    }

    /// Says that this node's disk lacks part of the shards that overlap `range`. Check after every `Enter`.
    pub fn replica_lost(&self, generation: Generation, range: HashRange) {
        self.shell.tell(Event::Report(generation, Report::Copy { range, whole: false }));
    }

    /// Says why this node can't do its part in `generation`.
    pub fn report(&self, generation: Generation, trouble: Trouble) {
        self.shell.tell(Event::Report(generation, Report::Trouble(trouble)));
    }

    /// Says which view was under way, for each time that this node has lately crashed or been stuck. One that is
    /// blamed twice, by any nodes, is in [`Topology::set_aside`] from then on.
    pub fn blame(&self, views: Vec<u64>) {
        self.shell.tell(Event::Blame(views));
    }

    /// Says how full this node is, so that it is given no shards that would not fit. Say so a few times a second.
    pub fn set_space(&self, memory: Space, disk: Space, stored_bytes: u64) {
        self.shell.set_disk(disk);
        let mut figures = self.shell.figures.lock();
        (figures.memory, figures.disk, figures.stored_bytes) = (memory, disk, stored_bytes);
    }

    /// The share of this node's cores that nobody has lately used, or 0 if that is not known.
    pub fn idle_percent(&self) -> u32 {
        self.shell.figures.lock().cores_idle_percent
    }

    /// Comes before the sync of a checkpoint's file, and is kept until after it. It waits only while the disk is very slow.
    pub async fn turn_to_sync(&self) -> impl Sized + use<'_> {
        self.shell.disk.turn_for_snapshot().await
    }

    /// Runs `save`, which writes a tick's record of so many `bytes` and syncs it. The disk is judged by how long that takes.
    pub fn time_sync<T>(&self, bytes: u64, save: impl FnOnce() -> T) -> T {
        self.shell.disk.time(bytes, save)
    }

    /// Says which key hashes this node's disk has snapshots of. If it returns to the cluster, it is given those again.
    pub fn set_held(&self, held: repr::HashRanges) {
        self.shell.tell(Event::Held(held));
    }

    /// While this is set, the copies that this node has yet to fill go to other nodes, if any can take them.
    pub fn set_refuses_replicas(&self, refuses: bool) {
        self.shell.figures.lock().refuses_replicas = refuses;
    }

    /// See [`crate::Measurements::loaded_shards`].
    pub fn set_loaded_shards(&self, generation: Generation, shards: u32) {
        self.shell.figures.lock().loaded_shards = (generation, shards);
    }

    /// Starts moving the shards off the node at `address`, which is then left out until its process restarts. An
    /// absent node has none to move. Returns once that is decided; the node has left when it is not a member.
    /// Unless it `is_forced`, it is refused if the others lack the memory or the disk.
    pub async fn drain(&self, address: Address, is_forced: bool) -> Result<(), Error> {
        self.shell.call(Call::Drain(Drain { address, is_forced })).await.map(drop)
    }

    /// The cluster as this node sees it now.
    pub fn outlook(&self) -> Outlook {
        self.shell.outlook()
    }
}
