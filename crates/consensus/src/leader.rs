//! One term: confirming entries, keeping the seats, and logging proposals in order.
//!
//! One task both confirms and changes seats, so nothing is confirmed between deciding on a change and logging it.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use exchange::Address;
use futures::StreamExt;
use openraft::{
    Instant as _,
    async_runtime::WatchReceiver,
    errors::{ClientWriteError, RaftError},
    raft::WriteOption,
};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::{sleep, timeout},
};

use crate::{
    Leader, Term,
    log::Shared,
    raft::{self, Command, Metrics, Position, Vote},
    replica::Confirmed,
    seats::{Pace, Seating, Seats, Wanted},
    voter::Voter,
    wire::confirmed_as_leader,
};

/// A witness that is silent, or behind the log, for this long is excused.
const LATE: Duration = Duration::from_secs(1);
/// The last leader has usually been silent for longer than that by the time there is a new one.
const LATE_FOR_LAST_LEADER: Duration = Duration::from_millis(200);
const PROMPT: Duration = Duration::from_millis(400);
/// A leader that has not heard from a majority for this long resigns, so that its heartbeats hold up no election.
const CUT_OFF: Duration = Duration::from_millis(1500);
const POLL: Duration = Duration::from_millis(20);
/// More than this many waiting proposals end the term.
const QUEUED_PROPOSALS: usize = 4096;

pub(crate) type Proposal = (Command, oneshot::Sender<(Position, Bytes)>);

/// What callers need of a term. Both channels close when it ends.
#[derive(Clone)]
pub(crate) struct Office {
    pub term: Term,
    pub voter: Arc<Voter>,
    pub proposals: mpsc::Sender<Proposal>,
    pub confirmed: watch::Receiver<Option<Position>>,
    pub resign: Arc<Notify>,
}

/// Returns when the term is over.
pub(crate) async fn lead(shared: &Shared, voter: &Arc<Voter>, vote: Vote) {
    confirmed_as_leader(&voter.confirmed);
    let (proposals, queue) = mpsc::channel(QUEUED_PROPOSALS);
    let resign = Arc::new(Notify::new());
    let last_leader = shared.heard.lock().last_leader().cloned();
    let mut chair = Chair {
        shared,
        voter,
        vote: vote.clone(),
        proposals,
        resign: resign.clone(),
        confirmed: watch::Sender::new(None),
        term: None,
        paces: Paces { me: shared.me().clone(), last_leader, elected: Instant::now(), growth: VecDeque::new() },
        wanted: None,
    };
    let hand_over = tokio::select! {
        hand_over = chair.preside() => hand_over,
        _ = log_proposals(voter, &vote, queue) => false,
        () = resign.notified() => true,
    };
    tracing::info!(term = ?chair.term, "no longer leading");
    shared.end_term();
    let successor = chair.successor().filter(|_| hand_over);
    drop(chair);
    if let Some(successor) = successor {
        let _ = voter.raft.trigger().transfer_leader(successor).await;
        let replaced = voter.raft.wait(Some(CUT_OFF));
        let _ = replaced.metrics(|metrics| metrics.vote != vote, "handing over").await;
    }
}

/// Logs one batch at a time, so that a batch that Raft turns away for the moment can be offered again in its place.
async fn log_proposals(voter: &Voter, vote: &Vote, mut queue: mpsc::Receiver<Proposal>) -> Option<()> {
    let mut batch = Vec::new();
    while !batch.is_empty() || queue.recv_many(&mut batch, QUEUED_PROPOSALS).await > 0 {
        let commands: Vec<_> = batch.iter().map(|(command, _)| command.clone()).collect();
        let option = WriteOption::default().with_leader(vote.leader_id.clone());
        let results: Vec<_> = voter.raft.client_write_many(commands, option).await.ok()?.collect().await;
        if results.iter().all(|result| matches!(result, Ok(Err(ClientWriteError::ForwardToLeader(_))))) {
            sleep(POLL).await;
            continue;
        }
        for ((_, caller), result) in batch.drain(..).zip(results) {
            let written = result.ok()?.ok()?;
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
    confirmed: watch::Sender<Option<Position>>,
    /// Set with the first confirmation.
    term: Option<Term>,
    paces: Paces,
    /// With the seating and the list of nodes that it was worked out from, since that list may be long.
    wanted: Option<(Position, u64, Wanted)>,
}

impl Chair<'_> {
    /// Returns when this node should stop leading, and says whether to hand over.
    async fn preside(&mut self) -> bool {
        let mut watched = self.voter.raft.metrics();
        loop {
            let metrics = watched.borrow_watched().clone();
            let Some(seating) = raft::stored_seating(&metrics.membership_config) else { return false };
            let heard = seating.seats.voters().filter(|voter| self.paces.silence(&metrics, voter) < CUT_OFF).count();
            let deposed = metrics.running_state.is_err() || !metrics.state.is_leader() || metrics.vote != self.vote;
            if deposed || (heard < seating.seats.majority() && !self.voter.disk.election_needs_time()) {
                return false;
            }
            self.paces.observe(&metrics);
            self.confirm(&metrics, &seating);

            let (me, wanted) = (self.shared.me(), self.wanted(&seating));
            let confirmed = self.confirmed.borrow().clone();
            // Raft changes seats only once the last change and an entry of this term are committed.
            let committed = metrics.last_applied.as_ref().filter(|last| last.leader_id == self.vote.leader_id);
            if let Some(committed) = committed.filter(|committed| **committed >= seating.at) {
                let pace = |node: &Address| self.paces.pace(&metrics, node);
                let next = seating.next(me, &wanted, committed, confirmed.as_ref(), pace);
                let should_lead = wanted.contains_key(me) && seating.seats.witnesses().any(|witness| witness == me);
                match next {
                    Some(seats) if self.change(&seating.seats, &seats).await.is_none() => return false,
                    None if !should_lead && self.successor().is_some() => return true,
                    _ => {}
                }
            }
            let _ = timeout(POLL, watched.changed()).await;
        }
    }

    fn confirm(&mut self, metrics: &Metrics, seating: &Seating) {
        let applied = metrics.last_applied.as_ref().filter(|last| last.leader_id == self.vote.leader_id);
        let confirmable = applied.and_then(|applied| seating.confirmable(applied, |node| synced(metrics, node)));
        if let Some(last) = confirmable.filter(|last| last.leader_id == self.vote.leader_id)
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
                voter: self.voter.clone(),
                proposals: self.proposals.clone(),
                confirmed: self.confirmed.subscribe(),
                resign: self.resign.clone(),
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

    /// Succeeds if the metrics now show the change, or if Raft refused it and logged nothing.
    async fn change(&self, from: &Seats, seats: &Seats) -> Option<()> {
        let raft = &self.voter.raft;
        let change = raft.change_membership(raft::change(from, seats), false);
        match timeout(CUT_OFF, change).await.ok()? {
            Ok(written) => {
                tracing::info!(seats = ?seats.0, "changed the seats");
                let shown = |metrics: &Metrics| metrics.membership_config.log_id().as_ref() >= Some(&written.log_id);
                raft.wait(Some(CUT_OFF)).metrics(shown, "changing seats").await.ok().map(drop)
            }
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Some(()),
            Err(error) => {
                tracing::warn!(%error, "could not change the seats");
                None
            }
        }
    }

    fn successor(&self) -> Option<Address> {
        let metrics = self.voter.raft.metrics().borrow_watched().clone();
        let (seats, (.., wanted)) = (raft::stored_seating(&metrics.membership_config)?.seats, self.wanted.as_ref()?);
        let fit = |node: &&Address| wanted.contains_key(node) && self.paces.pace(&metrics, node) == Pace::Prompt;
        seats.witnesses().filter(|node| *node != self.shared.me()).find(fit).cloned()
    }
}

fn synced(metrics: &Metrics, node: &Address) -> Option<Position> {
    metrics.replication.as_ref()?.get(node)?.clone()
}

/// Times the seated nodes against the leader's log.
struct Paces {
    me: Address,
    last_leader: Option<Address>,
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

    fn pace(&self, metrics: &Metrics, node: &Address) -> Pace {
        let synced = synced(metrics, node).map(|last| last.index);
        let lag = self.growth.iter().find(|(_, index)| Some(*index) > synced).map(|(at, _)| at.elapsed());
        let delay = lag.unwrap_or_default().max(self.silence(metrics, node));
        let answered = self.answered(metrics, node).is_some();
        if delay > LATE || (!answered && self.last_leader.as_ref() == Some(node) && delay > LATE_FOR_LAST_LEADER) {
            Pace::Late
        } else if delay < PROMPT && answered && synced.is_some() {
            Pace::Prompt
        } else {
            Pace::Slow
        }
    }
}
