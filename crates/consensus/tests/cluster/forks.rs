//! Beyond the budget, writes can be lost. But a node that has them never gives them up, and says so.

use consensus::Error;

use crate::harness::Cluster;

/// Two disks that are wrongly trusted go back, and write `diverging` batches of entries while the third node is away.
fn fork(lost: usize, diverging: &[usize]) {
    let mut cluster = Cluster::running("abc");
    cluster.disks_never_go_back = true;
    let backups = [0, 1].map(|node| cluster.back_up(node));
    cluster.write(lost);
    // What a node knows to be confirmed is saved with its next entries.
    cluster.until_all_is_known_to(2);
    cluster.settle();
    cluster.until_all_is_known_to(2);
    cluster.kill(0..3);
    (0..2).for_each(|node| cluster.restore(node, &backups[node]));
    cluster.start(0..2);
    let (leader, term) = cluster.leader();
    let log = cluster.log(leader).clone();
    for count in diverging {
        let proposals = futures::future::try_join_all((0..*count).map(|_| log.propose(term, &u64::MAX)));
        cluster.block_on(leader, proposals).unwrap().unwrap();
    }
    for _restart in 0..2 {
        cluster.start([2]);
        assert!(cluster.log(2).last_known().unwrap().0.len() > lost);
        assert!(matches!(cluster.until("failure", || cluster.status(2).failure), Error::Fork(_)));
        cluster.kill([2]);
    }
    // What it kept is enough to bring every write back.
    cluster.kill(0..2);
    (0..2).for_each(|node| cluster.empty(node));
    cluster.start(0..3);
    cluster.accept_loss();
    cluster.write(1);
}

#[test]
fn a_node_that_is_told_to_discard_confirmed_entries_stops_and_keeps_them() {
    fork(10, &[]);
}

#[test]
fn so_it_does_if_the_other_history_has_grown_longer_than_its_own() {
    fork(10, &[100]);
}

#[test]
fn so_it_does_if_it_has_trimmed_its_log_past_the_fork() {
    fork(3000, &[]);
}

#[test]
fn so_it_does_if_the_other_history_arrives_as_a_snapshot() {
    fork(10, &[500; 12]);
}
