//! A node that has lost its seat takes a snapshot in place of what was to be erased, and is as good a witness as before.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::harness::{Cluster, ERASE};

/// Returns once the log of `former` is past the erasure.
fn erase(cluster: &Cluster, former: usize) {
    let place = cluster.until("erasure", || {
        let (leader, term) = cluster.leader();
        cluster.block_on(leader, cluster.log(leader).propose(term, &ERASE))?.ok()
    });
    let is_past = || cluster.log(former).last_known().unwrap().0.len() > place;
    cluster.until("snapshot on the former voter", || is_past().then_some(()));
}

#[test]
fn voters_that_go_back_to_when_it_had_a_seat_are_still_no_quorum_with_it() {
    let mut cluster = Cluster::running("abcde");
    let backups = [0, 1].map(|node| cluster.back_up(node));
    cluster.leaving = Some(2);
    cluster.settle();
    erase(&cluster, 2);
    cluster.kill(0..5);
    (0..2).for_each(|node| cluster.restore(node, &backups[node]));
    cluster.start(0..3);
    cluster.assert_nobody_leads_for_a_while();
    cluster.start(3..5);
    cluster.write(1);
}

fn lose_and_regain_a_seat(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::running(["abcd", "abcde"].choose(rng).unwrap());
    let (former, bad) = (rng.random_range(cluster.all()), rng.random_range(cluster.all()));
    let mut backups = vec![cluster.back_up(bad)];
    cluster.write(*[1, 900].choose(rng).unwrap());
    let is_away = rng.random();
    if is_away {
        cluster.kill([former]);
    }
    cluster.leaving = Some(former);
    cluster.settle();
    if is_away {
        cluster.start([former]);
    }
    cluster.write(*[1, 2500].choose(rng).unwrap());
    erase(&cluster, former);
    backups.push(cluster.back_up(bad));
    if rng.random() {
        cluster.kill(cluster.all());
        cluster.restore(bad, backups.choose(rng).unwrap());
        cluster.start(cluster.all());
    }
    cluster.leaving = None;
    cluster.settle();
    assert!(cluster.voters().contains(&former));
    cluster.write(3);
    cluster.until_all_is_known_to(former);
    cluster.kill([cluster.leader().0]);
    cluster.write(3);
}

#[test]
fn nothing_confirmed_is_lost_when_it_is_seated_again() {
    crate::random_faults::for_each_seed(lose_and_regain_a_seat);
}
