//! Raft's messages between nodes, and the places where they are not simply passed on.
//!
//! - A leader tells its followers only of confirmed commits.
//! - A voter ignores candidates whose log is below its floor.
//! - A voter on a slow disk gives an election time to end before it starts another.
//! - A replica that has led may have applied entries that a later leader overwrites, so it follows nobody. It asks to
//!   be replaced by one rebuilt from the log.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use exchange::{Address, Call, ClusterId, Network};
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{
    disk::Disk,
    folder::Snapshot,
    raft::{Position, Types, Vote},
    replica::{Confirmed, RaftSnapshot},
    seats::Seat,
    voter::Voter,
};

/// The reply is `None` if the node is not taking part just now.
pub(crate) const RAFT: Call<(ClusterId, Request), Option<Reply>> = Call::new("consensus.raft");
const TIMEOUT: Duration = Duration::from_secs(2);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendEntriesRequest<Types>),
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
    pub(crate) async fn answer(&self, request: Request) -> Option<Reply> {
        let raft = &self.raft;
        if let Request::Append(append) = &request {
            self.disk.contents.lock().note_confirmed(append.leader_commit.clone());
        }
        match request {
            Request::Append(append) if self.may_hear(&append.vote) => match raft.append_entries(append).await.ok()? {
                Ok(last) => Some(Reply::Synced(last)),
                Err(AppendError::HigherVote(vote)) => Some(Reply::HigherVote(vote)),
                Err(AppendError::Conflict { log_id, hint }) => {
                    Some(Reply::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) })
                }
            },
            Request::Snapshot(vote, snapshot) if self.may_hear(&vote) => {
                Some(Reply::Snapshot(raft.install_full_snapshot(vote, snapshot.into_raft()).await.ok()?.vote))
            }
            Request::PreVote(ask) if self.reaches_floor(ask.last_log_id.as_ref()) => {
                raft.pre_vote(ask).await.ok().map(Reply::Vote)
            }
            Request::Vote(ask) if self.reaches_floor(ask.last_log_id.as_ref()) => {
                raft.vote(ask).await.ok().map(Reply::Vote)
            }
            Request::HandOver(offer) if self.reaches_floor(offer.last_log_id()) => {
                raft.handle_transfer_leader(offer).await.ok().map(Reply::HandOver)
            }
            _ => None,
        }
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
    pub network: Network,
    pub cluster: ClusterId,
    pub disk: Disk,
    pub confirmed: Arc<watch::Sender<Confirmed>>,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, address: Address, _: &Seat) -> Peer {
        Peer { peers: self.clone(), address }
    }
}

pub(crate) struct Peer {
    peers: Peers,
    address: Address,
}

impl Peer {
    async fn call<T>(&self, request: Request, expected: fn(Reply) -> Option<T>) -> Result<T, Unreachable<Types>> {
        let timeout = if matches!(request, Request::Snapshot(..)) { SNAPSHOT_TIMEOUT } else { TIMEOUT };
        let reply = self.peers.network.call(&self.address, RAFT, &(self.peers.cluster, request), timeout);
        let reply = reply.await.map_err(|error| Unreachable::new(&error))?;
        reply.and_then(expected).ok_or_else(|| Unreachable::from_string("it is not taking part yet"))
    }

    async fn ask(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(request, |reply| if let Reply::Vote(answer) = reply { Some(answer) } else { None }).await?)
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        mut append: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        append.leader_commit = append.leader_commit.min(confirmed_as_leader(&self.peers.confirmed));
        let result = self.call(Request::Append(append), |reply| match reply {
            Reply::Synced(last) => Some(Ok(last)),
            Reply::HigherVote(vote) => Some(Err(AppendError::HigherVote(vote))),
            Reply::Conflict { at, hint } => {
                Some(Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) }))
            }
            _ => None,
        });
        Ok(result.await?)
    }

    async fn pre_vote(
        &mut self,
        ask: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.peers.disk.election_needs_time() {
            return Err(Unreachable::from_string("the last election may not be over").into());
        }
        self.ask(Request::PreVote(ask)).await
    }

    async fn vote(&mut self, ask: VoteRequest<Types>, _: RPCOption) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask(Request::Vote(ask)).await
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
            vote = vote => Ok(SnapshotResponse::new(vote?)),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        offer: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let expected = |reply| if let Reply::HandOver(answer) = reply { Some(answer) } else { None };
        Ok(self.call(Request::HandOver(offer), expected).await?)
    }
}
