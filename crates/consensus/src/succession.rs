//! When a follower gives up on its leader, and in which order the followers stand for election.
//!
//! It gives up at once if the leader's port refuses connections. Otherwise it waits for [`LEADER_LEASE`] of silence, or
//! [`SHORT_LEASE`] if the leader is dispensable, plus the recent [`Lateness`]. It counts only time in which it was running itself. Until then it neither stands nor
//! grants a pre-vote. The followers then stand in turn, so that one election is enough. If that elects nobody,
//! Raft's random timeouts take over.
//!
//! None of this bears on safety: it only chooses when to start an ordinary election, and no read relies on a lease.

use std::time::{Duration, Instant};

use openraft::raft::TransferLeaderRequest;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::{
    lateness::Lateness,
    log::Shared,
    raft::{HEARTBEAT, LEADER_LEASE, Vote},
    voter::Voter,
};

/// No message between living virtual machines has been seen to take two thirds of this (journal 1042).
const SHORT_LEASE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(20);
/// Until the leader has been silent for this long, a poll each heartbeat is enough.
const CALM_SILENCE: Duration = Duration::from_millis(200);
/// A poll that is later than this means that this process was not running, which is not held against the leader.
const MAX_POLL_DELAY: Duration = Duration::from_millis(80);
/// Time for one follower's request for pre-votes to reach the next, which then lets it finish.
const TURN: Duration = Duration::from_millis(50);
/// The first turn comes this late, so that the other followers have given up too.
const FIRST_TURN: Duration = Duration::from_millis(15);
/// A follower's first turn may come too early for the others, so it has another.
const TURNS_EACH: u32 = 2;
/// How long a candidate is left alone after a pre-vote for it. It has to sync its own vote before it asks for ours.
const CANDIDACY: Duration = Duration::from_millis(400);

/// What this node has heard from the leader that it follows. It outlives a run of Raft.
pub(crate) struct LeaderWatch {
    started: Instant,
    /// Forgotten once this node has voted in a later election.
    leader: Option<Vote>,
    /// Since the last request of any leader, as of `counted`.
    silence: Duration,
    counted: Instant,
    /// How long after the last poll the next is due, at most.
    pause: Duration,
    /// The silence at which the leader was given up on.
    given_up_at: Option<Duration>,
    is_refused: bool,
    /// How much of the lease the leader has said that it does not need.
    waived: Duration,
    turns_taken: u32,
    /// The silence until which another candidate is left alone.
    deferred_until: Duration,
    lateness: Lateness,
}

#[derive(Debug, PartialEq, Eq)]
enum Step {
    Wait,
    Stand,
    LeaveToRaft,
}

impl LeaderWatch {
    pub(crate) fn new() -> Self {
        Self {
            started: Instant::now(),
            leader: None,
            silence: Duration::ZERO,
            counted: Instant::now(),
            pause: POLL,
            given_up_at: None,
            is_refused: false,
            waived: Duration::ZERO,
            turns_taken: 0,
            deferred_until: Duration::ZERO,
            lateness: Lateness::default(),
        }
    }

    /// A silence that ended in an election counts as lateness too, so needless elections can't go on at one pace.
    pub(crate) fn hear(&mut self, leader: &Vote, is_dispensable: bool) {
        if !self.is_refused {
            // If this process stood still, it may hear the leader before it polls.
            self.ran_late(self.counted.elapsed().saturating_sub(self.pause));
            let silence = self.silence + self.counted.elapsed().min(self.pause);
            self.lateness.observe(self.started.elapsed(), silence.saturating_sub(HEARTBEAT));
        }
        // A follower that has lately been late itself, or seen a leader be, has less reason to think this one dead.
        let is_hasty = is_dispensable && self.lateness.get(self.started.elapsed()) < CALM_SILENCE;
        let waived = if is_hasty { LEADER_LEASE - SHORT_LEASE } else { Duration::ZERO };
        *self = Self { leader: Some(leader.clone()), waived, ..self.afresh() };
    }

    fn afresh(&self) -> Self {
        Self { started: self.started, lateness: self.lateness, pause: self.pause, ..Self::new() }
    }

    pub(crate) fn trusts_leader(&self) -> bool {
        self.leader.is_some() && self.given_up_at.is_none()
    }

    pub(crate) fn defer_to_candidate(&mut self) {
        self.deferred_until = self.silence + CANDIDACY;
    }

    /// For a node that has just been elected: how long the last leader had been silent, or as good as. It then starts afresh.
    pub(crate) fn take_silence(&mut self) -> Duration {
        let silence = self.given_up_at.map(|at| at + self.waived).unwrap_or_default();
        *self = self.afresh();
        silence
    }

    /// Notes that this process ran `delay` later than it meant to, and returns the recent lateness.
    pub(crate) fn ran_late(&mut self, delay: Duration) -> Duration {
        let now = self.started.elapsed();
        self.lateness.observe(now, delay);
        self.lateness.get(now)
    }

    /// Says whether the next poll can wait for a heartbeat's time.
    fn plan_pause(&mut self, is_leading: bool) -> bool {
        let is_calm = is_leading || self.trusts_leader() && self.silence < CALM_SILENCE;
        self.pause = if is_calm { HEARTBEAT } else { POLL };
        is_calm
    }

    /// The leader has been `silent` for this much longer. `rank` is this node's place among the `followers`, from 0.
    fn advance(&mut self, silent: Duration, rank: u32, followers: u32) -> Step {
        let lateness = self.ran_late(silent.saturating_sub(self.pause));
        if self.leader.is_none() {
            return Step::LeaveToRaft;
        }
        self.silence += silent.min(self.pause + MAX_POLL_DELAY);
        if self.is_refused || self.silence + self.waived >= LEADER_LEASE + lateness {
            self.given_up_at.get_or_insert(self.silence);
        }
        let Some(given_up_at) = self.given_up_at else { return Step::Wait };
        let next_turn = given_up_at + FIRST_TURN + TURN * (rank + self.turns_taken * followers);
        if self.silence < next_turn.max(self.deferred_until) {
            return Step::Wait;
        }
        if self.turns_taken == TURNS_EACH {
            return Step::LeaveToRaft;
        }
        self.turns_taken += 1;
        Step::Stand
    }
}

/// Starts elections while this node's log may be the best. Never returns.
pub(crate) async fn run(shared: &Shared, voter: &Voter) {
    shared.leader_watch.lock().counted = Instant::now();
    loop {
        let refusal = Notify::new();
        let leader = shared.leader_watch.lock().leader.clone();
        let is_refused = async {
            match &leader {
                Some(leader) => shared.network.until_refused(&leader.leader_id.node_id).await,
                None => std::future::pending().await,
            }
        };
        let report_refusal = async {
            is_refused.await;
            end_lease(voter, leader.clone()).await;
            {
                let mut watch = shared.leader_watch.lock();
                watch.is_refused |= watch.leader == leader;
            }
            refusal.notify_one();
            std::future::pending().await
        };
        let follow = async {
            while shared.leader_watch.lock().leader == leader {
                let is_calm = poll(shared, voter).await;
                tokio::select! {
                    biased;
                    () = refusal.notified() => {}
                    () = if is_calm { host::next_beat(HEARTBEAT) } else { sleep(POLL) } => {}
                }
            }
        };
        tokio::select! {
            () = report_refusal => {}
            () = follow => {}
        }
    }
}

/// Raft refuses all votes during a leader's lease. It ends one early only for a handover, so this is one to nobody new.
async fn end_lease(voter: &Voter, leader: Option<Vote>) {
    let Some(leader) = leader else { return };
    let address = leader.leader_id.node_id.clone();
    let _ = voter.raft.handle_transfer_leader(TransferLeaderRequest::new(leader, address, None)).await;
}

/// Says whether the next poll can wait for a heartbeat's time.
async fn poll(shared: &Shared, voter: &Voter) -> bool {
    let confirmed = shared.known_confirmed();
    let (may_stand, vote) = {
        let contents = shared.contents.lock();
        (contents.last() >= confirmed.as_ref(), contents.vote.clone())
    };
    let voters = Vec::from_iter(shared.status.borrow().seats.voters().cloned());
    let is_leading = shared.status.borrow().leading.is_some();
    let (step, is_calm, given_up) = {
        let mut watch = shared.leader_watch.lock();
        watch.leader.take_if(|leader| vote.is_some_and(|vote| vote.leader_id > leader.leader_id));
        let leader = watch.leader.as_ref().map(|leader| &leader.leader_id.node_id);
        let followers = Vec::from_iter(voters.iter().filter(|voter| Some(*voter) != leader));
        let rank = followers.iter().take_while(|follower| **follower != shared.me()).count();
        let silent = std::mem::replace(&mut watch.counted, Instant::now()).elapsed();
        let is_hasty = watch.trusts_leader() && !watch.waived.is_zero();
        let step = watch.advance(silent, rank as u32, followers.len() as u32);
        (step, watch.plan_pause(is_leading), watch.leader.clone().filter(|_| is_hasty && !watch.trusts_leader()))
    };
    end_lease(voter, given_up).await;
    voter.raft.runtime_config().elect(may_stand && step == Step::LeaveToRaft);
    if may_stand && step == Step::Stand {
        let _ = voter.raft.trigger().elect(true).await;
    }
    is_calm
}

#[cfg(test)]
mod tests {
    use exchange::Address;

    use super::*;
    use crate::Ballot;

    fn leader() -> Vote {
        Vote::new(Ballot::default(), Address::new("leader", 1))
    }

    fn following() -> LeaderWatch {
        let mut watch = LeaderWatch::new();
        watch.hear(&leader(), false);
        watch
    }

    /// The time until the follower of this rank, out of four, stands.
    fn stands_after(watch: &mut LeaderWatch, rank: u32) -> Duration {
        POLL * (1..1000).find(|_| watch.advance(POLL, rank, 4) == Step::Stand).unwrap()
    }

    #[test]
    fn followers_stand_one_after_another_once_the_lease_is_over() {
        let times = [0, 1, 2, 3].map(|rank| stands_after(&mut following(), rank));
        assert!(times[0] > LEADER_LEASE && times.is_sorted_by(|a, b| a < b), "{times:?}");
    }

    #[test]
    fn a_dispensable_leader_is_given_up_on_sooner_but_not_twice_in_a_row() {
        let mut watch = LeaderWatch::new();
        let times = [(); 2].map(|()| {
            watch.hear(&leader(), true);
            stands_after(&mut watch, 0)
        });
        assert!(times[0] > SHORT_LEASE && times[0] < LEADER_LEASE && times[1] > LEADER_LEASE, "{times:?}");
    }

    #[test]
    fn a_follower_does_not_blame_the_leader_for_its_own_pause() {
        let mut watch = following();
        assert_eq!(watch.advance(Duration::from_secs(60), 0, 4), Step::Wait);
        assert!(watch.trusts_leader());
    }

    #[test]
    fn a_node_that_is_elected_remembers_its_own_stalls() {
        let mut watch = following();
        watch.advance(Duration::from_secs(2), 0, 4);
        watch.take_silence();
        assert!(watch.ran_late(Duration::ZERO) > Duration::ZERO);
    }

    #[test]
    fn a_silence_that_cost_an_election_is_sat_out_the_next_time() {
        let mut watch = following();
        let first = stands_after(&mut watch, 0);
        watch.hear(&leader(), false);
        assert!(stands_after(&mut watch, 0) > first + LEADER_LEASE / 2);
    }
}
