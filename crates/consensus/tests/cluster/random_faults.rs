//! Seeded series of faults, with writes in flight. A seed fixes the faults, but not the timing of real sockets.
//!
//! `CONSENSUS_SEEDS=100..200` runs other seeds.

use std::{thread::sleep, time::Duration};

use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::harness::{A_WHILE, Backup, Cluster};

const FAULTS_A_SEED: usize = 5;

fn spoil(cluster: &Cluster, rng: &mut StdRng, node: usize, backups: &[Backup]) {
    match rng.random_range(0..4) {
        0 => cluster.empty(node),
        1 => cluster.damage(node, rng.random()),
        _ => cluster.restore(node, backups.choose(rng).unwrap()),
    }
}

/// Leaves proposals in flight, whose fate only later reads tell.
fn fire_and_forget(cluster: &Cluster, rng: &mut StdRng) {
    let (leader, term) = cluster.leader();
    (0..20).for_each(|_| drop(cluster.log(leader).propose(term, &rng.random_range(1 << 40..u64::MAX))));
    sleep(Duration::from_micros(rng.random_range(0..3000)));
}

fn run(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::running(["abc", "abc", "abcd", "abcde", "aabbcc"].choose(rng).unwrap());
    let mut backups = vec![Vec::new(); cluster.nodes.len()];
    for _ in 0..FAULTS_A_SEED {
        cluster.all().for_each(|node| backups[node].push(cluster.back_up(node)));
        cluster.write(*[1, 30, 900].choose(rng).unwrap());
        let (anyone, other) = (rng.random_range(cluster.all()), rng.random_range(cluster.all()));
        let victim = if rng.random() { cluster.leader().0 } else { anyone };
        let without = |absent| Vec::from_iter(cluster.all().filter(|node| *node != absent));
        let (rest, all_but_other) = (without(victim), without(other));
        fire_and_forget(&cluster, rng);
        match rng.random_range(0..5) {
            0 => {
                cluster.kill([victim]);
                cluster.write(rng.random_range(0..3));
                spoil(&cluster, rng, victim, &backups[victim]);
                cluster.start([victim]);
            }
            1 => {
                cluster.kill([victim]);
                spoil(&cluster, rng, victim, &backups[victim]);
                cluster.start([victim]);
            }
            2 => {
                cluster.kill(cluster.all());
                spoil(&cluster, rng, victim, &backups[victim]);
                cluster.start(all_but_other);
                sleep(Duration::from_millis(rng.random_range(0..4500)));
                cluster.start([other]);
            }
            3 => {
                cluster.cut(victim, cluster.all());
                cluster.write_among(&rest, 3);
                cluster.mend();
            }
            _ => {
                let _paused = cluster.pause(victim);
                cluster.write_among(&rest, 3);
            }
        }
        cluster.settle();
    }
}

/// The worst case for one bad disk: its only truthful peer is the last to return.
fn run_with_a_voter_behind(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::running("abc");
    let mut nodes = [0, 1, 2];
    nodes.shuffle(rng);
    let [behind, spoilt, truthful] = nodes;
    let mut backups = vec![cluster.back_up(spoilt)];
    (0..3).for_each(|_| cluster.write(*[1, 900].choose(rng).unwrap()));
    let crashed = rng.random();
    if crashed {
        cluster.kill([behind]);
    } else {
        cluster.cut(behind, nodes);
    }
    cluster.write_among(&[spoilt, truthful], 3);
    backups.push(cluster.back_up(spoilt));
    cluster.write_among(&[spoilt, truthful], *[1, 2500].choose(rng).unwrap());
    cluster.kill([spoilt, truthful]);
    spoil(&cluster, rng, spoilt, &backups);
    cluster.mend();
    cluster.start([spoilt].into_iter().chain(crashed.then_some(behind)));
    sleep(A_WHILE);
    cluster.start([truthful]);
    cluster.settle();
}

/// Two machines go back to any earlier moment, or worse, in a power loss. The nodes then return one by one.
fn run_with_two_bad_machines(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let machines = ["abcd", "abcde", "abcdef", "abcdefg", "abcdabcd", "abcdefgh"];
    let mut cluster = Cluster::running(machines[seed as usize % machines.len()]);
    let mut nodes = Vec::from_iter(cluster.all());
    nodes.shuffle(rng);
    let mut backups = Vec::from_iter(cluster.all().map(|node| vec![cluster.back_up(node)]));
    cluster.write(*[1, 900].choose(rng).unwrap());
    cluster.cut(nodes[0], cluster.all());
    for _ in 0..2 {
        cluster.all().for_each(|node| backups[node].push(cluster.back_up(node)));
        cluster.write_among(&nodes[1..], *[1, 2500].choose(rng).unwrap());
    }
    fire_and_forget(&cluster, rng);
    cluster.kill(cluster.all());
    let is_bad =
        |node: &usize| nodes[1..3].iter().any(|bad| cluster.nodes[*bad].machine == cluster.nodes[*node].machine);
    cluster.all().filter(is_bad).for_each(|node| spoil(&cluster, rng, node, &backups[node]));
    let (early, late) = nodes.split_at(rng.random_range(3..nodes.len()));
    cluster.start(early.iter().copied());
    sleep(A_WHILE);
    cluster.start(late.iter().copied());
    cluster.settle();
}

pub fn for_each_seed(run: fn(u64)) {
    let seeds = std::env::var("CONSENSUS_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    std::thread::scope(|scope| {
        for seed in first.parse().unwrap()..end.parse().unwrap() {
            std::thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, move || run(seed)).unwrap();
        }
    });
}

#[test]
fn nothing_confirmed_is_lost_when_a_bad_disk_meets_a_voter_that_is_behind() {
    for_each_seed(run_with_a_voter_behind);
}

#[test]
fn nothing_confirmed_is_lost_when_two_bad_machines_and_one_that_is_behind_start_first() {
    for_each_seed(run_with_two_bad_machines);
}

#[test]
fn nothing_confirmed_is_lost_and_writes_resume_after_any_series_of_faults() {
    for_each_seed(run);
}
