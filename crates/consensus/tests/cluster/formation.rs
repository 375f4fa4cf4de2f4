use std::thread::sleep;

use consensus::{Error, Init, InitStage};

use crate::harness::{A_WHILE, Cluster};

#[test]
fn a_single_node_founds_a_cluster_and_comes_back_with_it() {
    let mut cluster = Cluster::running("a");
    let identity = cluster.status(0).cluster;
    cluster.kill([0]);
    cluster.start([0]);
    cluster.write(1);
    assert_eq!(cluster.status(0).cluster, identity);
}

#[test]
fn a_cluster_forms_only_once_the_expected_nodes_have_joined() {
    let mut cluster = Cluster::new("abcd");
    cluster.start(0..3);
    cluster.assert_nobody_leads_for_a_while();
    let stage = cluster.block_on(2, cluster.log(2).init(Init { expect: 4, accept_loss: false }));
    assert_eq!(stage, Some(InitStage::Unfounded("1 more nodes to join".into())));
    cluster.start([3]);
    cluster.write(1);
}

#[test]
fn a_request_founds_nothing_once_it_has_ended_and_may_be_made_at_a_node_that_gets_no_vote() {
    let mut cluster = Cluster::new("abca");
    cluster.may_found = false;
    cluster.start(0..3);
    let request = cluster.init(0, true);
    sleep(A_WHILE / 2);
    request.abort();
    cluster.block_on(0, request);
    cluster.start([3]);
    cluster.assert_nobody_leads_for_a_while();
    assert!(!cluster.dir(0).join("log").exists());
    cluster.init(3, false);
    cluster.settle();
    assert_eq!(cluster.voters(), [0, 1, 2]);
}

#[test]
fn a_founding_that_every_voter_has_taken_part_in_goes_on_unasked_after_they_all_stop() {
    let mut cluster = Cluster::new("abc");
    cluster.may_found = false;
    cluster.start(0..3);
    let ask = |node| cluster.block_on(node, cluster.log(node).init(Init { expect: 3, accept_loss: false }));
    for node in 0..3 {
        cluster.until("a log", || ask(node).filter(|_| cluster.dir(node).join("log").exists()));
    }
    // No election can be won now, so no log is ever filled by a leader.
    cluster.cut(0, 1..3);
    cluster.cut(1, [2]);
    for node in 0..3 {
        cluster.until("its part", || ask(node).filter(|stage| !matches!(stage, InitStage::Unfounded(_))));
    }
    cluster.kill(0..3);
    cluster.start(0..3);
    cluster.write(1);
}

#[test]
fn a_cluster_forms_only_once_every_seed_has_joined_however_few_nodes_are_expected() {
    let mut cluster = Cluster::new("abc");
    cluster.expect = 2;
    cluster.start(0..2);
    cluster.assert_nobody_leads_for_a_while();
    cluster.start([2]);
    cluster.write(1);
}

#[test]
fn many_nodes_on_six_machines_seat_six_apart_and_all_learn_the_leader() {
    let cluster = Cluster::running("aaaabbbbccccddddeeeeffff");
    let mut machines: Vec<_> = cluster.voters().into_iter().map(|node| &cluster.nodes[node].machine).collect();
    machines.dedup();
    assert_eq!(machines.len(), 6);
    cluster.until("agreement on the leader", || {
        let leader = &cluster.nodes[cluster.leader().0].address;
        cluster.all().all(|node| cluster.status(node).leader.is_some_and(|it| it.address == *leader)).then_some(())
    });
}

#[test]
fn a_cluster_that_grows_from_one_node_fills_five_seats_and_outlives_its_founder() {
    let mut cluster = Cluster::new("abcde");
    (cluster.seeds, cluster.expect) = (1, 1);
    cluster.start(cluster.all());
    cluster.write(1);
    cluster.until("five voters", || (cluster.voters().len() == 5).then_some(()));
    cluster.settle();
    cluster.kill([0]);
    cluster.write(1);
}

#[test]
fn seeds_that_all_come_back_empty_join_the_cluster_that_outgrew_them() {
    let mut cluster = Cluster::new("abcdef");
    cluster.expect = 3;
    cluster.start(cluster.all());
    cluster.write(1);
    for seed in 0..3 {
        cluster.settle();
        cluster.kill([seed]);
        cluster.empty(seed);
        cluster.leaving = Some(seed);
        cluster.until("new seats", || (!cluster.voters().contains(&seed)).then_some(()));
    }
    cluster.settle();
    cluster.start(0..3);
    let identity = cluster.status(3).cluster;
    (0..3).for_each(|seed| assert_eq!(cluster.block_on(seed, cluster.log(seed).cluster()).unwrap().ok(), identity));
    cluster.write(1);
}

#[test]
fn empty_seeds_that_may_not_found_wait_for_the_node_that_has_the_log() {
    let mut cluster = Cluster::new("abc");
    (cluster.seeds, cluster.expect) = (2, 2);
    cluster.start(0..2);
    cluster.write(1);
    cluster.start([2]);
    cluster.settle();
    cluster.kill(0..3);
    (0..2).for_each(|seed| cluster.empty(seed));
    cluster.may_found = false;
    cluster.start(0..2);
    cluster.assert_nobody_leads_for_a_while();
    cluster.start([2]);
    cluster.assert_waits_for_lost_disks([0, 1]);
}

#[test]
fn a_node_whose_voters_and_seeds_have_all_left_while_it_was_away_is_found() {
    let mut cluster = Cluster::new("abcdef");
    (cluster.seeds, cluster.expect) = (2, 3);
    cluster.start(0..3);
    cluster.settle();
    cluster.kill([2]);
    cluster.start(3..6);
    for leaver in 0..2 {
        cluster.leaving = Some(leaver);
        cluster.settle();
        cluster.kill([leaver]);
    }
    assert_eq!(cluster.voters(), [3, 4, 5]);
    cluster.start([2]);
    // The leader is not told that it is up, since only the node itself could say so.
    cluster.unheard = Some(2);
    cluster.until("word of the leader", || cluster.status(2).leader);
}

/// The cluster grows by a fourth node, and then all its seeds come back empty.
fn with_empty_seeds(machines: &str) -> Cluster {
    let mut cluster = Cluster::new(machines);
    cluster.expect = 3;
    cluster.start(0..3);
    cluster.write(1);
    cluster.start([3]);
    cluster.settle();
    cluster.kill(0..3);
    (0..3).for_each(|seed| cluster.empty(seed));
    cluster.start(0..3);
    cluster
}

#[test]
fn empty_seeds_found_nothing_while_a_leaderless_node_holds_data() {
    with_empty_seeds("abca").assert_nobody_leads_for_a_while();
}

#[test]
fn empty_seeds_are_refilled_by_the_only_voter_that_still_has_the_log() {
    let mut cluster = with_empty_seeds("abcd");
    cluster.accept_loss();
    cluster.settle();
}

#[test]
fn a_founder_that_has_not_been_elected_gives_way_to_a_cluster_that_exists() {
    let mut failed = Cluster::new("abc");
    let founding = loop {
        failed.start(0..3);
        failed.until("first log", || failed.dir(0).join("log").exists().then_some(()));
        failed.kill(0..3);
        // An election needs the other two, and they write a log before they vote.
        if !failed.dir(1).join("log").exists() || !failed.dir(2).join("log").exists() {
            break failed.back_up(0);
        }
        (0..3).for_each(|node| failed.empty(node));
    };
    let mut cluster = Cluster::new("abc");
    cluster.nodes = failed.nodes.clone();
    cluster.start(0..3);
    cluster.settle();
    cluster.kill(0..3);
    cluster.restore(0, &founding);
    cluster.start(0..3);
    cluster.settle();
}

#[test]
fn a_founding_survives_the_loss_of_the_founder_half_way() {
    for keeps_disk in [true, false] {
        let mut cluster = Cluster::new("abc");
        cluster.start(0..3);
        cluster.until("first log", || cluster.dir(0).join("log").exists().then_some(()));
        cluster.kill([0]);
        if !keeps_disk {
            cluster.empty(0);
        }
        cluster.start([0]);
        cluster.write(1);
        cluster.settle();
    }
}

#[test]
fn a_folder_of_another_cluster_is_refused_and_harms_nobody() {
    let mut cluster = Cluster::running("abc");
    cluster.kill(0..3);
    let foreign = cluster.back_up(2);
    (0..3).for_each(|node| cluster.empty(node));
    let mut second = Cluster::new("abc");
    second.nodes = cluster.nodes.clone();
    second.start(0..3);
    second.settle();
    second.kill([2]);
    second.restore(2, &foreign);
    second.start([2]);
    assert!(matches!(second.until("failure", || second.status(2).failure), Error::OtherCluster { .. }));
    sleep(A_WHILE / 2);
    second.write(1);
    assert_eq!([second.status(0).failure, second.status(1).failure], [None, None]);
}

#[test]
fn a_folder_of_another_node_is_refused() {
    let mut cluster = Cluster::running("ab");
    cluster.kill(0..2);
    cluster.restore(1, &cluster.back_up(0));
    assert!(matches!(cluster.try_start(1), Err(Error::OtherNode { .. })));
}
