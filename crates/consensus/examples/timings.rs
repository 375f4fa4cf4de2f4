//! Times commits, failovers and starts: `cargo run --release -p consensus --example timings`.
//!
//! With `-- busy` it instead counts the terms of a minute in which eight threads spin; pin it to one core.

#[allow(dead_code)]
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::{
    thread::{sleep, spawn},
    time::{Duration, Instant},
};

use harness::Cluster;

fn report(what: &str, runs: usize, mut run: impl FnMut() -> Duration) {
    let mut times: Vec<_> = (0..runs).map(|_| run()).collect();
    times.sort();
    let (least, median, most) = (times[0], times[runs / 2], times[runs - 1]);
    println!("{what:<48} {runs:>5} runs  least {least:>9.2?}  median {median:>9.2?}  most {most:>9.2?}");
}

fn timed(work: impl FnOnce()) -> Duration {
    let started = Instant::now();
    work();
    started.elapsed()
}

fn until_a_write(what: &str, fault: impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::running("abc");
    report(what, 10, || {
        let time = timed(|| {
            fault(&mut cluster);
            cluster.write(1);
        });
        let up = cluster.up();
        cluster.start(cluster.all().filter(|node| !up.contains(node)));
        cluster.settle();
        time
    });
}

fn steady(machines: &str) {
    let cluster = Cluster::running(machines);
    let (leader, term) = cluster.leader();
    let log = cluster.log(leader);
    let voters = machines.len();
    let propose = || cluster.block_on(leader, log.propose(term, &0)).unwrap().unwrap();
    report(&format!("propose, {voters} voters"), 5000, || timed(|| _ = propose()));
    let read = || cluster.block_on(leader, log.read(term, |_| ())).unwrap().unwrap();
    report(&format!("read, {voters} voters"), 5000, || timed(read));
}

fn formation(nodes: usize) {
    report(&format!("until {nodes} new nodes all know their leader"), 3, || {
        let mut cluster = Cluster::new(&"abcdefgh".chars().cycle().take(nodes).collect::<String>());
        timed(|| {
            cluster.start(cluster.all());
            while cluster.all().any(|node| cluster.status(node).leader.is_none()) {
                sleep(Duration::from_millis(10));
            }
        })
    });
}

fn busy() {
    let mut cluster = Cluster::running("abc");
    for _ in 0..8 {
        spawn(|| {
            loop {
                std::hint::spin_loop()
            }
        });
    }
    let (mut terms, mut most, started) = (Vec::new(), Duration::ZERO, Instant::now());
    while started.elapsed() < Duration::from_secs(60) {
        most = most.max(timed(|| cluster.write(1)));
        terms.push(cluster.leader().1);
    }
    let writes = terms.len();
    terms.dedup();
    println!("{writes} writes in {} terms, the slowest in {most:.2?}", terms.len());
}

fn main() {
    if std::env::args().any(|argument| argument == "busy") {
        return busy();
    }
    ["a", "abc", "abcde"].into_iter().for_each(steady);
    [3, 1000].into_iter().for_each(formation);
    until_a_write("follower killed", |cluster| cluster.kill([cluster.roles::<3>()[1]]));
    until_a_write("leader killed", |cluster| cluster.kill([cluster.leader().0]));
    until_a_write("all killed and started", |cluster| {
        cluster.kill(0..3);
        cluster.start(0..3);
    });
    until_a_write("all killed, one destroyed, two started", |cluster| {
        cluster.kill(0..3);
        cluster.empty(0);
        cluster.start(1..3);
    });
}
