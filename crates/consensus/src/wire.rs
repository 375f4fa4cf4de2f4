//! Raft's messages between nodes, and the places where they are not simply passed on.
//!
//! - A leader tells its followers only of confirmed commits.
//! - A candidate is shown its votes only once they are a quorum, and a leader's answers are noted, for it to count.
//! - A voter ignores candidates and leaders that are behind an entry that it knows to be confirmed. If a later leader
//!   contradicts that entry, it stops.
//! - A voter grants no pre-vote while it trusts its leader. See [`crate::succession`].
//! - A voter on a slow disk gives an election time to end before it starts another, or grants a pre-vote for one.
//! - A candidate asks again for as long as it stands. A vote that has been synced is repeated at once, so answers are
//!   fresh however slow the disks are.
//! - A replica that has led may have applied entries that a later leader overwrites, so it follows nobody. It asks to
//!   be replaced by one rebuilt from the log.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use exchange::{Address, Call, ClusterId};
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

use crate::{
    Error,
    answers::{Answer, Election, Followers, VoterState, WarmUp},
    disk::Disk,
    folder::Snapshot,
    log::Shared,
    quorum::ANSWER_LIFE,
    raft::{LEADER_LEASE, Position, Types, Vote},
    replica::{Confirmed, RaftSnapshot},
    trim,
    voter::Voter,
};

/// The reply is `None` if the node is not taking part just now.
pub(crate) const RAFT: Call<(ClusterId, Request), Option<(VoterState, Reply)>> = Call::new("consensus.raft");
/// The same by the link for data, for an entry so large that it would hold up heartbeats and probes.
const BULK_RAFT: Call<(ClusterId, Request), Option<(VoterState, Reply)>> = Call::bulk("consensus.raft");
pub(crate) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);
/// A vote is renewed before it expires, but too seldom to keep its voter from standing itself.
const ASK_AGAIN: Duration = ANSWER_LIFE.checked_div(2).unwrap();
const _: () = assert!(ASK_AGAIN.as_millis() > LEADER_LEASE.as_millis());

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// With whether the leader is [dispensable](crate::Log::set_dispensable).
    Append(AppendEntriesRequest<Types>, Option<WarmUp>, bool),
    Snapshot(Vote, Snapshot),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    HandOver(TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Synced(Option<Position>),
    Conflict { at: Position, hint: Option<Vec<Position>> },
    HigherVote(Vote),
    Snapshot(Vote),
    Vote(VoteResponse<Types>),
    HandOver(TransferLeaderResponse<Types>),
}

impl Voter {
    pub(crate) async fn answer(&self, shared: &Shared, request: Request) -> Option<(VoterState, Reply)> {
        // Taken first: an answer that Raft gave cold must not pass for warm because a later leader got in between.
        let state = shared.voter_state();
        let reply = match request {
            Request::Append(append, warm_up, is_dispensable) => {
                self.append(shared, append, warm_up, is_dispensable).await?
            }
            Request::Snapshot(vote, snapshot) if self.may_follow(shared, &vote, &snapshot.known_entries()) => {
                Reply::Snapshot(self.raft.install_full_snapshot(vote, snapshot.into_raft()).await.ok()?.vote)
            }
            Request::PreVote(_) if shared.leader_watch.lock().trusts_leader() => return None,
            Request::PreVote(ask) => {
                let response = self.raft.pre_vote(screen(shared, ask)?).await.ok()?;
                if response.vote_granted {
                    // Raft takes no request while it syncs a vote, so this one may have waited for an election.
                    let mut watch = shared.leader_watch.lock();
                    if self.disk.election_needs_time() || watch.trusts_leader() {
                        return None;
                    }
                    watch.defer_to_candidate();
                }
                Reply::Vote(response)
            }
            Request::Vote(ask) => Reply::Vote(self.raft.vote(screen(shared, ask)?).await.ok()?),
            Request::HandOver(offer) => Reply::HandOver(self.raft.handle_transfer_leader(offer).await.ok()?),
            Request::Snapshot(..) => return None,
        };
        Some((state, reply))
    }

    async fn append(
        &self,
        shared: &Shared,
        append: AppendEntriesRequest<Types>,
        warm_up: Option<WarmUp>,
        is_dispensable: bool,
    ) -> Option<Reply> {
        let entries = append.entries.iter().map(|entry| &entry.log_id);
        if !self.may_follow(shared, &append.vote, entries.chain(&append.prev_log_id).chain(&append.leader_commit)) {
            return None;
        }
        let is_current =
            self.disk.contents.lock().vote.as_ref().is_none_or(|own| own.leader_id <= append.vote.leader_id);
        if is_current {
            shared.leader_watch.lock().hear(&append.vote, is_dispensable);
        }
        self.disk.contents.lock().hear_commit(&append.vote, append.prev_log_id.as_ref(), append.leader_commit.as_ref());
        Some(match self.raft.append_entries(append).await.ok()? {
            Ok(last) => {
                if let Some(warm_up) = warm_up.filter(|it| last.as_ref().is_some_and(|last| last.index >= it.index)) {
                    self.disk.warm_up(warm_up.load);
                    shared.publish();
                }
                Reply::Synced(last)
            }
            Err(AppendError::HigherVote(vote)) => Reply::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Reply::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) }
            }
        })
    }

    /// Whether Raft may be shown a request from `leader`, whose log holds `theirs`.
    fn may_follow<'a>(&self, shared: &Shared, leader: &Vote, theirs: impl IntoIterator<Item = &'a Position>) -> bool {
        let contents = self.disk.contents.lock();
        let is_replaced = contents.vote.as_ref().is_some_and(|mine| leader.leader_id < mine.leader_id);
        let contradiction = theirs.into_iter().find(|theirs| !is_replaced && contents.is_contradicted_by(theirs));
        let fork = contradiction.zip(contents.confirmed.clone());
        drop(contents);
        let Some((theirs, confirmed)) = fork else { return self.may_hear(leader) };
        // Every leader since the one that wrote it has a confirmed entry. An earlier one is only out of date.
        if leader.leader_id >= confirmed.leader_id {
            let leader = &leader.leader_id.node_id;
            shared.fail(Error::Fork(format!(
                "this node knows entry {} of the coordinator's log to be committed, but {leader} leads with another entry {}",
                confirmed.index, theirs.index
            )));
        }
        false
    }

    /// An earlier leader is always heard, so that Raft tells it that it has been replaced.
    fn may_hear(&self, leader: &Vote) -> bool {
        let has_led = *self.confirmed.borrow() != Confirmed::All;
        let may_hear = !has_led || self.disk.contents.lock().vote.as_ref().is_some_and(|mine| leader < mine);
        if !may_hear {
            self.replace.notify_one();
        }
        may_hear
    }
}

/// The request as Raft should see it, or nothing if the candidate is known to lack a confirmed entry.
///
/// A learner cannot stand, so if it refused every candidate for an entry that only it has, a quorum of all could never
/// be had. Nothing was confirmed on its word since it became a learner, so it compares logs only up to there.
fn screen(shared: &Shared, mut ask: VoteRequest<Types>) -> Option<VoteRequest<Types>> {
    if ask.last_log_id < shared.known_confirmed() {
        return None;
    }
    let contents = shared.contents.lock();
    let without_vote = contents.seating().filter(|seating| seating.seats.voters().all(|voter| voter != shared.me()));
    if without_vote.is_some_and(|seating| ask.last_log_id >= Some(seating.at)) {
        ask.last_log_id = ask.last_log_id.max(contents.last().cloned());
    }
    Some(ask)
}

/// Marks the replica as a leader's, and returns what it has confirmed.
pub(crate) fn confirmed_as_leader(confirmed: &watch::Sender<Confirmed>) -> Option<Position> {
    let mut through = None;
    confirmed.send_if_modified(|confirmed| {
        match confirmed {
            Confirmed::All => *confirmed = Confirmed::Through(None),
            Confirmed::Through(last) => through.clone_from(last),
        }
        false
    });
    through
}

#[derive(Clone)]
pub(crate) struct Peers {
    pub shared: Arc<Shared>,
    pub cluster: ClusterId,
    pub disk: Disk,
    pub confirmed: Arc<watch::Sender<Confirmed>>,
    pub followers: Arc<watch::Sender<Followers>>,
    /// The latest that this node has stood in.
    pub election: Arc<Mutex<Option<watch::Sender<Election>>>>,
}

impl Peers {
    /// Whether this run of Raft goes on, and has neither won with the `ballot` nor voted since. It never holds for a pre-vote.
    fn stands_with(&self, ballot: &Vote) -> bool {
        let is_running =
            self.shared.voter.lock().as_ref().is_some_and(|it| Arc::ptr_eq(&it.followers, &self.followers));
        is_running && self.disk.contents.lock().vote.as_ref() == Some(ballot)
    }

    fn election(&self, ballot: &Vote) -> watch::Sender<Election> {
        let seats = self.disk.contents.lock().seating().map(|seating| seating.seats).unwrap_or_default();
        let own = self.shared.voter_state();
        let mut latest = self.election.lock();
        latest.take_if(|latest| latest.borrow().ballot != *ballot);
        latest.get_or_insert_with(|| watch::Sender::new(Election::new(ballot.clone(), seats, own))).clone()
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, address: Address, _: &String) -> Peer {
        Peer { peers: self.clone(), address }
    }
}

pub(crate) struct Peer {
    peers: Peers,
    address: Address,
}

impl Peer {
    async fn call<T>(
        &self,
        request: Request,
        expected: fn(Reply) -> Option<T>,
    ) -> Result<(Answer, T), Unreachable<Types>> {
        let timeout = if matches!(request, Request::Snapshot(..)) { SNAPSHOT_TIMEOUT } else { ANSWER_LIFE };
        let is_large = matches!(&request, Request::Append(append, ..) if trim::is_oversized(&append.entries));
        let call = if is_large { BULK_RAFT } else { RAFT };
        let asked = Instant::now();
        let reply = self.peers.shared.network.call(&self.address, call, &(self.peers.cluster, request), timeout);
        let reply = reply.await.map_err(|error| Unreachable::new(&error))?;
        let reply = reply.and_then(|(state, reply)| Some((Answer { asked, state }, expected(reply)?)));
        reply.ok_or_else(|| Unreachable::from_string("it is not taking part"))
    }

    /// Holds a vote back until there is a quorum of them. A refusal is passed on at once.
    async fn ask(
        &self,
        kind: fn(VoteRequest<Types>) -> Request,
        ask: VoteRequest<Types>,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let election = self.peers.election(&ask.vote);
        let expected = |reply| if let Reply::Vote(response) = reply { Some(response) } else { None };
        let mut watched = election.subscribe();
        let mut granted = None;
        let asking = async {
            loop {
                let pause = sleep(ASK_AGAIN);
                match self.call(kind(ask.clone()), expected).await {
                    Ok((_, refusal)) if !refusal.vote_granted => return Some(refusal),
                    Ok((answer, grant)) => {
                        granted = Some(grant);
                        election.send_modify(|election| election.grant(self.address.clone(), answer));
                    }
                    Err(_) => {}
                }
                pause.await;
                if !self.peers.stands_with(&ask.vote) {
                    return None;
                }
            }
        };
        let response = tokio::select! {
            biased;
            Ok(()) = async { watched.wait_for(|election| election.is_won).await.map(drop) } => granted,
            refusal = asking => refusal,
        };
        response.ok_or_else(|| Unreachable::from_string("it has given no vote that counts").into())
    }

    fn note(&self, term: &Vote, answer: Answer, synced: Option<Position>) {
        let next_index = self.peers.disk.contents.lock().last().map_or(0, |last| last.index + 1);
        self.peers.followers.send_modify(|followers| followers.note(term, &self.address, answer, synced, next_index));
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        mut append: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let confirmed = confirmed_as_leader(&self.peers.confirmed);
        let term = append.vote.clone();
        let warm_up = self.peers.followers.borrow().get(&term, &self.address).and_then(|follower| follower.warm_up);
        let warm_up = warm_up.filter(|it| confirmed.as_ref().is_some_and(|confirmed| confirmed.index >= it.index));
        append.leader_commit = append.leader_commit.min(confirmed);
        let asked = Instant::now();
        let result =
            self.call(Request::Append(append, warm_up, self.peers.shared.is_dispensable()), |reply| match reply {
                Reply::Synced(last) => Some(Ok(last)),
                Reply::HigherVote(vote) => Some(Err(AppendError::HigherVote(vote))),
                Reply::Conflict { at, hint } => {
                    Some(Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) }))
                }
                _ => None,
            });
        let result = result.await;
        match &result {
            Ok((answer, Ok(synced))) => self.note(&term, *answer, synced.clone()),
            Ok((answer, Err(AppendError::Conflict { .. }))) => self.note(&term, *answer, None),
            _ => self.peers.followers.send_modify(|followers| followers.note_failure(&self.address, asked)),
        }
        Ok(result?.1)
    }

    async fn pre_vote(
        &mut self,
        ask: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.peers.disk.election_needs_time() {
            return Err(Unreachable::from_string("the last election may not be over").into());
        }
        self.ask(Request::PreVote, ask).await
    }

    async fn vote(&mut self, ask: VoteRequest<Types>, _: RPCOption) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask(Request::Vote, ask).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = Request::Snapshot(vote, Snapshot::from_raft(snapshot.meta, snapshot.snapshot));
        let vote = self.call(request, |reply| if let Reply::Snapshot(vote) = reply { Some(vote) } else { None });
        tokio::select! {
            vote = vote => Ok(SnapshotResponse::new(vote?.1)),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        offer: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let expected = |reply| if let Reply::HandOver(answer) = reply { Some(answer) } else { None };
        Ok(self.call(Request::HandOver(offer), expected).await?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default()
            .of::<(ClusterId, Request)>("request")
            .of::<(VoterState, Reply)>("reply")
            .assert_unchanged("raft");
    }
}
