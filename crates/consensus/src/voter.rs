//! A node's life as far as seats go: it waits to be seated, and then runs Raft.
//!
//! Contents that came from the disk are cold, and that includes starting over after a failed write. A node that loses
//! its seat keeps its log for good: voters whose disks go back to when it had one must not find it empty.

use std::{io, sync::Arc, time::Duration};

use exchange::ClusterId;
use openraft::async_runtime::WatchReceiver;
use parking_lot::RwLock;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    answers::Followers,
    disk::Disk,
    folder::{Contents, Folder},
    leader,
    log::Shared,
    raft::{self, Raft, Vote},
    replica::{Applied, Confirmed, Replica},
    seats::VoterSet,
    succession, trim, unseated,
    wire::Peers,
};

const POLL: Duration = Duration::from_millis(50);
const RETRY_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// One run of Raft.
pub(crate) struct Voter {
    pub cluster: ClusterId,
    pub raft: Raft,
    pub disk: Disk,
    pub applied: Arc<RwLock<Applied>>,
    pub confirmed: Arc<watch::Sender<Confirmed>>,
    pub followers: Arc<watch::Sender<Followers>>,
    /// Ends this run, for another to start from the same log.
    pub replace: Notify,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let (mut asked, mut is_rewritten) = (Instant::now(), false);
    while !shared.is_stopping() {
        let outcome = match shared.seat() {
            Some(cluster) => {
                is_rewritten = false;
                sit(&shared, cluster).await
            }
            None if asked.elapsed() >= unseated::ASKING_PERIOD => {
                is_rewritten = is_rewritten || unseated::rewrite(&shared).await;
                erase(&shared).await;
                asked = Instant::now();
                Ok(())
            }
            None => {
                stand_by(&shared).await;
                Ok(())
            }
        };
        if let Err(error) = outcome {
            tracing::error!(%error, "this node's part in the consensus log failed, and starts again from its disk");
            shared.wait_for(Some(format!("a working disk: {error}")));
            reload(&shared).await;
            sleep(RETRY_AFTER_FAILURE).await;
        }
    }
}

/// Goes back to what the disk holds, which may fit where the rest did not. If the log can't be read, or is damaged or
/// gone, what is in memory stands in for it. Either is written to a new file before it counts.
async fn reload(shared: &Shared) {
    let read = shared.in_folder(Folder::read_log).await.and_then(Result::ok);
    let mut contents = shared.contents.lock();
    let read = read.filter(|read| read.is_whole || !contents.is_whole);
    *contents = read.unwrap_or_else(|| shared.folder.load(std::mem::take(&mut contents)));
}

impl Shared {
    /// The cluster in which this node should run Raft, if any.
    fn seat(&self) -> Option<ClusterId> {
        let cluster = self.cluster();
        let logged = self.contents.lock().seating();
        let heard = self.heard.lock();
        let is_seated = heard.confirmed.as_ref().is_some_and(|confirmed| confirmed.seats.role(self.me()).is_some());
        if is_seated || logged.is_some_and(|logged| heard.is_later_than_charter(&logged)) {
            return cluster;
        }
        heard.invitation().map(|(cluster, _)| cluster)
    }

    async fn until_unseated(&self, cluster: ClusterId) {
        while self.seat() == Some(cluster) && !self.is_stopping() {
            host::next_beat(raft::HEARTBEAT).await;
        }
    }
}

/// A leader that does not answer must not keep this node from taking a seat.
async fn erase(shared: &Shared) {
    let is_wanted = async {
        while shared.seat().is_none() && !shared.is_stopping() {
            sleep(POLL).await;
        }
    };
    let next = tokio::select! {
        biased;
        next = unseated::ask(shared) => next,
        () = is_wanted => None,
    };
    if let Some(next) = next {
        unseated::save(shared, next).await;
    }
}

/// Waits a moment, and founds a cluster if that is asked for meanwhile and is allowed.
async fn stand_by(shared: &Shared) {
    let founders = |expect| {
        let since_other_build_called = shared.network.since_other_build_called();
        shared.heard.lock().founders(&shared.config.me, expect, since_other_build_called)
    };
    let for_founders = founders(None).and_then(Result::err).map(|wait| wait.to_string());
    shared.wait_for(for_founders.or_else(|| shared.why_leaderless()));
    let mut asked = shared.asked_to_found.subscribe();
    if timeout(POLL, asked.changed()).await.is_err() {
        return;
    }
    let expect = *asked.borrow();
    if let Some(Ok(nodes)) = founders(Some(expect)) {
        tracing::info!(nodes = nodes.len(), "founding a cluster");
        let seats = VoterSet::founding(shared.me(), nodes);
        *shared.contents.lock() = Contents::founding(shared.me(), &seats).unwrap_or_default();
        shared.news.notify_one();
    }
}

async fn sit(shared: &Arc<Shared>, cluster: ClusterId) -> io::Result<()> {
    {
        let mut contents = shared.contents.lock();
        if contents.cluster != Some(cluster) {
            *contents = Contents { cluster: Some(cluster), ..Contents::default() };
        }
        // Raft would otherwise give the last leader a new lease, which only delays a cold start.
        contents.vote = contents.vote.take().map(|vote| Vote { committed: false, ..vote });
    }
    let disk = Disk::create(shared.folder.clone(), shared.contents.clone()).await?;
    let mut outcome = Ok(());
    while outcome.is_ok() && shared.seat() == Some(cluster) && !shared.is_stopping() {
        outcome = run_raft(shared, cluster, &disk).await;
    }
    disk.close().await;
    outcome
}

/// Runs Raft until it fails, this node is unseated, or a term that it led has ended.
async fn run_raft(shared: &Arc<Shared>, cluster: ClusterId, disk: &Disk) -> io::Result<()> {
    // Raft takes whatever it finds in the log to be synced.
    disk.flush().await?;
    let confirmed = Arc::new(watch::Sender::new(Confirmed::All));
    let replica = Replica::new((shared.new_state)(), disk.clone(), confirmed.subscribe())?;
    let applied = replica.applied.clone();
    let followers = Arc::<watch::Sender<Followers>>::default();
    let peers = Peers {
        shared: shared.clone(),
        cluster,
        disk: disk.clone(),
        confirmed: confirmed.clone(),
        followers: followers.clone(),
        election: Arc::default(),
    };
    let raft = Raft::new(shared.me().clone(), raft::config(), peers, disk.clone(), replica);
    let raft = raft.await.map_err(io::Error::other)?;
    let voter =
        Arc::new(Voter { cluster, raft, disk: disk.clone(), applied, confirmed, followers, replace: Notify::new() });
    *shared.voter.lock() = Some(voter.clone());

    let outcome = tokio::select! {
        outcome = take_part(shared, &voter) => outcome,
        failure = trim::run(&voter) => failure,
        failure = disk.scrub(&shared.folder) => failure,
        () = succession::run(shared, &voter) => Ok(()),
        () = explain_waits(shared) => Ok(()),
        () = voter.replace.notified() => Ok(()),
        () = shared.until_unseated(cluster) => Ok(()),
    };
    shared.end_term();
    *shared.voter.lock() = None;
    let _ = voter.raft.shutdown().await;
    outcome
}

async fn take_part(shared: &Arc<Shared>, voter: &Arc<Voter>) -> io::Result<()> {
    let mut metrics = voter.raft.metrics();
    let elected = async {
        loop {
            {
                let metrics = metrics.borrow_watched();
                metrics.running_state.clone().map_err(io::Error::other)?;
                if metrics.state.is_leader() && metrics.vote.committed {
                    return io::Result::Ok(metrics.vote.clone());
                }
            }
            metrics.changed().await.map_err(io::Error::other)?;
        }
    };
    let vote = elected.await?;
    let silence = shared.leader_watch.lock().take_silence();
    shared.update_status(|status| status.predecessor_silence = silence);
    leader::lead(shared, voter, vote).await;
    shared.end_term();
    // A successor may still be waiting for this node's vote.
    sleep(raft::HEARTBEAT).await;
    voter.raft.metrics().borrow_watched().running_state.clone().map_err(io::Error::other)
}

/// Says who is missing while nobody leads. Never returns.
async fn explain_waits(shared: &Shared) {
    loop {
        shared.wait_for(shared.why_leaderless());
        host::next_beat(raft::HEARTBEAT).await;
    }
}
