//! One term: confirming entries, keeping the seats, and logging proposals in order.
//!
//! One task both confirms and changes seats, so nothing is confirmed between deciding on a change and logging it.
//! No time limit here covers a sync, so slow disks make a term slow and do not end it.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use exchange::Address;
use futures::StreamExt;
use openraft::{
    EntryPayload, Instant as _,
    async_runtime::WatchReceiver,
    errors::{ClientWriteError, RaftError},
    raft::WriteOption,
};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    task::JoinHandle,
    time::sleep,
};

use crate::{
    Leader, Standing, Term,
    answers::{self, Followers, VoterState},
    log::Shared,
    quorum::Warmth,
    raft::{self, Command, Metrics, Position, Vote},
    replica::Confirmed,
    seats::{Role, Seating, VoterSet, Wanted},
    voter::Voter,
    wire::confirmed_as_leader,
};

/// A node that is silent, or behind the log, for longer than this does not keep up. It is five heartbeats, and less
/// than it takes to evict a node, so waiting this long for one adds nothing to an outage.
const LATE: Duration = Duration::from_millis(500);
/// A leader that has not heard from a quorum for this long resigns, so that its heartbeats hold up no election.
/// It waits longer by its own recent lateness, since it hears nobody while it stands still itself.
const CUT_OFF: Duration = Duration::from_millis(1500);
const POLL: Duration = Duration::from_millis(20);
/// More than this many waiting proposals end the term.
const QUEUED_PROPOSALS: usize = 4096;

pub(crate) type Proposal = (Command, oneshot::Sender<(Position, Bytes)>);

/// What callers need of a term. Both channels close when it ends.
#[derive(Clone)]
pub(crate) struct Office {
    pub term: Term,
    pub vote: Vote,
    pub voter: Arc<Voter>,
    pub proposals: mpsc::Sender<Proposal>,
    pub confirmed: watch::Receiver<Option<Position>>,
    pub resign: Arc<Notify>,
    /// The voter that is to lead next, if it is fit.
    pub successor: Arc<OnceLock<Address>>,
    /// See [`crate::Log::set_dispensable`].
    pub is_dispensable: bool,
}

/// Returns when the term is over.
pub(crate) async fn lead(shared: &Shared, voter: &Arc<Voter>, vote: Vote) {
    confirmed_as_leader(&voter.confirmed);
    let (proposals, mut queue) = mpsc::channel(QUEUED_PROPOSALS);
    let resign = Arc::new(Notify::new());
    let mut chair = Chair {
        shared,
        voter,
        vote: vote.clone(),
        proposals,
        resign: resign.clone(),
        successor: Arc::default(),
        confirmed: watch::Sender::new(None),
        term: None,
        paces: Paces { me: shared.me().clone(), elected: Instant::now(), growth: VecDeque::new() },
        wanted: None,
        blank: None,
    };
    let mut batch = Vec::new();
    // Declared last, so that however the term ends, the status says so before any caller is told.
    let term_end = TermEnd(shared);
    let hand_over = tokio::select! {
        hand_over = chair.preside() => hand_over,
        _ = log_proposals(voter, &vote, &mut queue, &mut batch) => false,
        () = resign.notified() => true,
    };
    tracing::info!(term = ?chair.term, "no longer leading");
    drop(term_end);
    drop((queue, batch));
    let successor = chair.successor().filter(|_| hand_over);
    drop(chair);
    if let Some(successor) = successor {
        let _ = voter.raft.trigger().transfer_leader(successor).await;
        let replaced = voter.raft.wait(Some(CUT_OFF));
        let _ = replaced.metrics(|metrics| metrics.vote != vote, "handing over").await;
    }
}

/// Ends the term when it is dropped.
struct TermEnd<'a>(&'a Shared);

impl Drop for TermEnd<'_> {
    fn drop(&mut self) {
        self.0.end_term();
    }
}

/// Logs one batch at a time, so that a batch that Raft turns away for the moment can be offered again in its place.
async fn log_proposals(
    voter: &Voter,
    vote: &Vote,
    queue: &mut mpsc::Receiver<Proposal>,
    batch: &mut Vec<Proposal>,
) -> Option<()> {
    while !batch.is_empty() || queue.recv_many(batch, QUEUED_PROPOSALS).await > 0 {
        let commands: Vec<_> = batch.iter().map(|(command, _)| command.clone()).collect();
        let option = WriteOption::default().with_leader(vote.leader_id.clone());
        let results: Vec<_> = voter.raft.client_write_many(commands, option).await.ok()?.collect().await;
        if results.iter().all(|result| matches!(result, Ok(Err(ClientWriteError::ForwardToLeader(_))))) {
            sleep(POLL).await;
            continue;
        }
        let written = Option::<Vec<_>>::from_iter(results.into_iter().map(|result| result.ok()?.ok()))?;
        for ((_, caller), written) in batch.drain(..).zip(written) {
            let _ = caller.send((written.log_id, written.response));
        }
    }
    Some(())
}

struct Chair<'a> {
    shared: &'a Shared,
    voter: &'a Arc<Voter>,
    vote: Vote,
    proposals: mpsc::Sender<Proposal>,
    resign: Arc<Notify>,
    successor: Arc<OnceLock<Address>>,
    confirmed: watch::Sender<Option<Position>>,
    /// Set with the first confirmation.
    term: Option<Term>,
    paces: Paces,
    /// With the seating and the list of nodes that it was worked out from, since that list may be long.
    wanted: Option<(Position, u64, Wanted)>,
    /// The last blank entry that was written for cold followers.
    blank: Option<JoinHandle<()>>,
}

impl Chair<'_> {
    /// Returns when this node should stop leading, and says whether to hand over.
    async fn preside(&mut self) -> bool {
        let mut watched = self.voter.raft.metrics();
        let mut answers = self.voter.followers.subscribe();
        let mut polled = Instant::now();
        let mut pause = POLL;
        loop {
            let metrics = watched.borrow_watched().clone();
            let gap = std::mem::replace(&mut polled, Instant::now()).elapsed();
            let max_silence = CUT_OFF + self.shared.leader_watch.lock().ran_late(gap.saturating_sub(pause));
            let Some(seating) = raft::stored_seating(&metrics.membership_config) else { return false };
            let deposed = metrics.running_state.is_err() || !metrics.state.is_leader() || metrics.vote != self.vote;
            let is_cut_off = !self.hears_quorum(&metrics, &seating.seats, max_silence);
            if deposed || is_cut_off {
                return false;
            }
            self.paces.observe(&metrics);
            let warm_ups_due = self.warm_ups_due(&seating.seats);
            self.confirm(&metrics, &seating);
            if self.warm_ups_due(&seating.seats) > warm_ups_due {
                let _ = self.voter.raft.trigger().heartbeat().await;
            }
            self.write_for_cold_followers(&metrics, &seating.seats);

            let me = self.shared.me();
            let wanted = self.wanted(&seating);
            if self.confirmed.borrow().as_ref() >= Some(&seating.at) {
                let next = seating.seats.next(me, &wanted, |node| self.is_warm_and_prompt(&metrics, node));
                let should_lead = wanted.contains_key(me) && seating.seats.role(me) != Some(Role::Leaving);
                match next {
                    Some(seats) if self.change(&seating, &seats).await.is_none() => return false,
                    None if !should_lead && self.successor().is_some() => return true,
                    _ => {}
                }
            }
            // Usually a majority is a quorum, and Raft's commit is the only news to wake for.
            let awaits_answers = *self.confirmed.borrow() < metrics.last_applied;
            let is_calm = !awaits_answers && self.hears_quorum(&metrics, &seating.seats, LATE);
            pause = if is_calm { raft::HEARTBEAT } else { POLL };
            tokio::select! {
                () = host::next_beat(pause) => {}
                _ = watched.changed() => {}
                _ = answers.changed(), if awaits_answers => {}
            }
        }
    }

    /// The node's state as of its latest answer.
    fn state(&self, node: &Address) -> Option<VoterState> {
        if node == self.shared.me() {
            return Some(self.shared.voter_state());
        }
        Some(self.voter.followers.borrow().get(&self.vote, node)?.latest.state)
    }

    /// This is only for noticing that the term is useless, so a voter of which nothing is known passes for warm.
    fn hears_quorum(&self, metrics: &Metrics, seats: &VoterSet, max_silence: Duration) -> bool {
        let warm = VoterState { cold_since: None, bad_disks: self.shared.config.bad_disks, has_lost_log: false };
        answers::is_quorum(seats, |voter| {
            let is_heard = self.paces.silence(metrics, voter) < max_silence;
            is_heard.then(|| self.state(voter).unwrap_or(warm))
        })
    }

    fn is_warm_and_prompt(&self, metrics: &Metrics, node: &Address) -> bool {
        self.state(node).is_some_and(|state| state.warmth() == Warmth::Warm) && self.paces.keeps_up(metrics, node)
    }

    /// For each cold follower, the entry whose confirmation would warm it.
    fn warming_entries(&self, seats: &VoterSet) -> Vec<u64> {
        let followers = self.voter.followers.borrow();
        seats.0.keys().filter_map(|node| Some(followers.get(&self.vote, node)?.warm_up?.index)).collect()
    }

    fn warm_ups_due(&self, seats: &VoterSet) -> usize {
        let confirmed = self.confirmed.borrow().as_ref().map(|confirmed| confirmed.index);
        self.warming_entries(seats).into_iter().filter(|index| Some(*index) <= confirmed).count()
    }

    /// A follower is warmed only by a new entry, so in an idle cluster one is written for it.
    fn write_for_cold_followers(&mut self, metrics: &Metrics, seats: &VoterSet) {
        let is_needed = self.warming_entries(seats).into_iter().max() > metrics.last_log_index;
        if is_needed && self.blank.as_ref().is_none_or(JoinHandle::is_finished) {
            let raft = self.voter.raft.clone();
            self.blank = Some(tokio::spawn(async move {
                if raft.write_blank().await.is_err() {
                    sleep(POLL).await;
                }
            }));
        }
    }

    fn synced_by_quorum(
        &self,
        metrics: &Metrics,
        seats: &VoterSet,
        own: VoterState,
        followers: &Followers,
    ) -> Option<Position> {
        let me = self.shared.me();
        let synced = |node: &Address| {
            if node == me { Some((matched(metrics, me)?, own)) } else { followers.get(&self.vote, node)?.synced() }
        };
        answers::synced_by_quorum(seats, own.bad_disks, synced, |voter| self.paces.keeps_up(metrics, voter)).cloned()
    }

    fn confirm(&mut self, metrics: &Metrics, seating: &Seating) {
        let own = self.shared.voter_state();
        let synced = self.synced_by_quorum(metrics, &seating.seats, own, &self.voter.followers.borrow());
        // Earlier entries are confirmed only along with one of this term, and of these seats.
        let confirmable = synced.min(metrics.last_applied.clone());
        if let Some(last) = confirmable.filter(|last| last.leader_id == self.vote.leader_id && *last >= seating.at)
            && Some(&last) > self.confirmed.borrow().as_ref()
        {
            let is_news = self.confirmed.send_replace(Some(last.clone())).as_ref() < Some(&seating.at);
            self.voter.confirmed.send_replace(Confirmed::Through(Some(last.clone())));
            self.voter.disk.contents.lock().note_confirmed(Some(last.clone()));
            if is_news {
                self.announce(Term(last.index), seating);
            }
        }
        if let Some(term) = self.term {
            self.shared.heard.lock().note_leader(Leader { address: self.shared.me().clone(), term }, Duration::ZERO);
            // This node wrote the term's first confirmed entry itself, so it did so after reading its disk.
            let holds_it = matched(metrics, self.shared.me()).is_some_and(|synced| synced.index >= term.0);
            if let Some(load) = own.cold_since.filter(|_| holds_it) {
                self.voter.disk.warm_up(load);
                self.shared.publish();
            }
        }
    }

    /// A term is named by its first confirmed entry, which every later leader's log must hold.
    fn announce(&mut self, first: Term, seating: &Seating) {
        let is_first = self.term.is_none();
        let term = *self.term.get_or_insert(first);
        let mut heard = self.shared.heard.lock();
        heard.note_charter(self.voter.cluster, seating.clone());
        heard.note_leader(Leader { address: self.shared.me().clone(), term }, Duration::ZERO);
        drop(heard);
        self.shared.publish();
        if is_first {
            tracing::info!(term = term.0, "leading");
            self.shared.begin_term(Office {
                term,
                vote: self.vote.clone(),
                voter: self.voter.clone(),
                proposals: self.proposals.clone(),
                confirmed: self.confirmed.subscribe(),
                resign: self.resign.clone(),
                successor: self.successor.clone(),
                is_dispensable: false,
            });
        }
        self.shared.news.notify_one();
    }

    fn wanted(&mut self, seating: &Seating) -> Wanted {
        let (version, nodes) = &*self.shared.nodes.lock();
        let known = self.wanted.take().filter(|(at, listed, _)| (at, listed) == (&seating.at, version));
        let wanted = known.map_or_else(|| seating.seats.wanted(self.shared.me(), nodes), |(.., wanted)| wanted);
        self.wanted = Some((seating.at.clone(), *version, wanted.clone()));
        wanted
    }

    /// Succeeds if the metrics now show the change, or if Raft refused it and logged nothing. It is then synced and
    /// confirmed as any entry is.
    async fn change(&self, from: &Seating, seats: &VoterSet) -> Option<()> {
        let raft = &self.voter.raft;
        let membership = raft::membership(seats)?;
        let refusal = async {
            let written = if from.seats.is_joint() || seats.is_joint() {
                raft.append_membership(membership, EntryPayload::Blank, []).await
            } else {
                raft.change_membership(raft::change_of_learners(&from.seats, seats), false).await
            };
            match written {
                Ok(_) => std::future::pending().await,
                Err(error) => error,
            }
        };
        let wait = raft.wait(Some(CUT_OFF));
        let is_shown = |metrics: &Metrics| metrics.membership_config.log_id().as_ref() > Some(&from.at);
        let refusal = tokio::select! {
            shown = wait.metrics(is_shown, "changing seats") => {
                return shown.ok().map(|_| tracing::info!(seats = ?seats.0, "changed the seats"));
            }
            refusal = refusal => refusal,
        };
        match refusal {
            RaftError::APIError(ClientWriteError::ForwardToLeader(_)) => {
                // Raft refuses until a quorum renews its lease. Even a refusal publishes metrics, which would wake
                // the caller to ask again at once.
                sleep(POLL).await;
                Some(())
            }
            error => {
                tracing::warn!(%error, "could not change the seats");
                None
            }
        }
    }

    fn successor(&self) -> Option<Address> {
        let metrics = self.voter.raft.metrics().borrow_watched().clone();
        let (seats, (.., wanted)) = (raft::stored_seating(&metrics.membership_config)?.seats, self.wanted.as_ref()?);
        let [_, new_voters] = seats.voter_sets();
        let others = new_voters.map(|(node, _)| node).filter(|node| *node != self.shared.me());
        let fit = others.filter(|node| wanted.contains_key(node) && self.is_warm_and_prompt(&metrics, node));
        // A voter that was evicted for being slow keeps its vote, but would slow every commit if it led.
        let nodes = self.shared.nodes.lock();
        let is_evicted = |voter: &&Address| {
            nodes.1.iter().any(|(node, standing)| node.address == **voter && *standing == Standing::Evicted)
        };
        // The lead goes round in order, so that two voters that each give it up don't keep it between them.
        fit.min_by_key(|voter| (self.successor.get() != Some(voter), is_evicted(voter), *voter < self.shared.me()))
            .cloned()
    }
}

/// How far Raft takes the node to have synced. Of a follower, that may be out of date.
fn matched<'a>(metrics: &'a Metrics, node: &Address) -> Option<&'a Position> {
    metrics.replication.as_ref()?.get(node)?.as_ref()
}

/// Times the seated nodes against the leader's log.
struct Paces {
    me: Address,
    elected: Instant,
    /// When the log reached which index, at most once a [`POLL`] and back to just over [`LATE`] ago.
    growth: VecDeque<(Instant, u64)>,
}

impl Paces {
    fn observe(&mut self, metrics: &Metrics) {
        if self.growth.back().is_none_or(|(at, _)| at.elapsed() >= POLL) {
            self.growth.push_back((Instant::now(), metrics.last_log_index.unwrap_or(0)));
        }
        while self.growth.get(1).is_some_and(|(at, _)| at.elapsed() > LATE) {
            self.growth.pop_front();
        }
    }

    fn answered(&self, metrics: &Metrics, node: &Address) -> Option<Duration> {
        if *node == self.me {
            return Some(Duration::ZERO);
        }
        Some(metrics.heartbeat.as_ref()?.get(node)?.as_ref()?.elapsed())
    }

    fn silence(&self, metrics: &Metrics, node: &Address) -> Duration {
        self.answered(metrics, node).unwrap_or_else(|| self.elected.elapsed())
    }

    fn keeps_up(&self, metrics: &Metrics, node: &Address) -> bool {
        let Some(synced) = matched(metrics, node) else { return false };
        let lag = self.growth.iter().find(|(_, index)| *index > synced.index).map(|(at, _)| at.elapsed());
        self.answered(metrics, node).is_some_and(|silence| silence.max(lag.unwrap_or_default()) < LATE)
    }
}
