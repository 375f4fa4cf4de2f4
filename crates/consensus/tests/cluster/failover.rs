use std::{
    pin::pin,
    sync::{Arc, mpsc},
    task::{Context, Wake, Waker},
    thread::sleep,
};

use consensus::{Error, Status, Term};
use tokio::sync::watch;

use crate::harness::{A_WHILE, Cluster};

#[test]
fn writes_go_on_through_a_rolling_restart_and_a_crash_of_all() {
    let mut cluster = Cluster::running("abc");
    for node in 0..3 {
        cluster.kill([node]);
        cluster.write(5);
        cluster.start([node]);
        cluster.until("warmth", || {
            let status = cluster.status(node);
            (status.leader.is_some() && !status.is_cold_voter).then_some(())
        });
    }
    cluster.kill(0..3);
    cluster.start(0..3);
    cluster.write(5);
}

#[test]
fn five_go_on_while_any_two_restart_and_then_while_two_others_do() {
    let mut cluster = Cluster::running("abcde");
    for first in [0, 2, 3] {
        cluster.kill([first, first + 1]);
        cluster.write(5);
        cluster.start([first, first + 1]);
        cluster.settle();
    }
}

#[test]
fn a_paused_leader_neither_commits_nor_reads_when_it_wakes() {
    let mut cluster = Cluster::running("abc");
    let ([old, b, c], term) = (cluster.roles(), cluster.leader().1);
    let paused = cluster.pause(old);
    cluster.write_among(&[b, c], 1);
    let log = cluster.log(old).clone();
    let outcomes = futures::future::join3(log.propose(term, &u64::MAX), log.read(term, |_| ()), async { drop(paused) });
    assert_eq!(cluster.block_on(old, outcomes), Some((Err(Error::TermEnded), Err(Error::TermEnded), ())));
    cluster.settle();
}

#[test]
fn a_follower_that_is_half_cut_off_and_then_returns_ends_no_term() {
    let mut cluster = Cluster::running("abc");
    let ([leader, follower, _], before) = (cluster.roles(), cluster.leader());
    cluster.cut(follower, [leader]);
    sleep(A_WHILE);
    cluster.write(1);
    cluster.mend();
    cluster.settle();
    assert_eq!(cluster.leader(), before);
}

#[test]
fn a_leader_that_is_cut_off_resigns() {
    let mut cluster = Cluster::running("abc");
    let ([old, b, c], term) = (cluster.roles(), cluster.leader().1);
    cluster.cut(old, [b, c]);
    assert_eq!(cluster.block_on(old, cluster.log(old).propose(term, &u64::MAX)), Some(Err(Error::TermEnded)));
    cluster.write_among(&[b, c], 1);
    cluster.mend();
    cluster.settle();
}

/// Reports which term the node leads at the very moment when a caller is woken.
struct Caller(watch::Receiver<Status>, mpsc::Sender<Option<Term>>);

impl Wake for Caller {
    fn wake(self: Arc<Self>) {
        let _ = self.1.send(self.0.borrow().leading);
    }
}

#[test]
fn a_term_has_ended_in_the_status_before_any_caller_is_told() {
    let mut cluster = Cluster::running("abc");
    let (leader, term) = cluster.leader();
    cluster.kill(cluster.all().filter(|node| *node != leader));
    let (report, reports) = mpsc::channel();
    let waker = Waker::from(Arc::new(Caller(cluster.log(leader).status(), report)));
    let mut proposal = pin!(cluster.log(leader).propose(term, &u64::MAX));
    if proposal.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
        assert_eq!(reports.recv(), Ok(None));
    }
}

#[test]
fn a_lost_seat_is_refilled_so_that_a_second_machine_can_be_lost() {
    let mut cluster = Cluster::running("abcd");
    cluster.kill([cluster.leader().0]);
    cluster.settle();
    assert_eq!(cluster.voters(), cluster.up());
    cluster.kill([cluster.leader().0]);
    cluster.write(1);
}

#[test]
fn a_machine_without_a_vote_takes_that_of_one_that_is_lost() {
    let mut cluster = Cluster::running("abcdefgh");
    cluster.kill([cluster.leader().0]);
    cluster.settle();
    assert_eq!(cluster.voters(), cluster.up());
    cluster.kill(cluster.up().into_iter().take(3));
    cluster.write(1);
}

#[test]
fn two_machines_go_on_when_any_one_of_their_nodes_dies() {
    let mut cluster = Cluster::running("aabb");
    cluster.kill([cluster.leader().0]);
    cluster.write(1);
}

#[test]
fn a_leader_that_leaves_hands_over_and_gives_up_its_seat_but_not_its_log() {
    let mut cluster = Cluster::running("abcd");
    let leaver = cluster.leader().0;
    cluster.leaving = Some(leaver);
    cluster.settle();
    assert!(cluster.dir(leaver).join("log").exists() && !cluster.voters().contains(&leaver));
    assert_eq!(cluster.voters().len(), 3);
}

#[test]
fn a_leader_hands_over_to_the_successor_that_it_names() {
    let mut cluster = Cluster::running("abc");
    for pick in [0, 1, 1, 0] {
        cluster.settle();
        let ([old, others @ ..], term) = (cluster.roles::<3>(), cluster.leader().1);
        cluster.log(old).resign_to(term, cluster.nodes[others[pick]].address.clone());
        cluster.until("new term", || (cluster.leader().1 > term).then_some(()));
        assert_eq!(cluster.leader().0, others[pick]);
    }
}

#[test]
fn resigning_starts_a_later_term() {
    for machines in ["a", "ab", "abc"] {
        let mut cluster = Cluster::running(machines);
        let (leader, term) = cluster.leader();
        cluster.log(leader).resign(term);
        cluster.until("new term", || (cluster.leader().1 > term).then_some(()));
        cluster.write(1);
    }
}
