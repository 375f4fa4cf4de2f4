//! The links of a generation, over real sockets. Workers sleep until they are woken, so a lost wake-up fails a test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use exchange::{Member, Mesh, Network, NetworkConfig, Port, Shape};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use repr::{ArrangementId, Exchange, Frame, Generation, Received, RoundId, Stream, Time, WorkerId};
use tokio::sync::Notify;
use tokio::time::timeout;

const TIME_LIMIT: Duration = Duration::from_secs(50);

struct Cluster {
    networks: Vec<Network>,
    members: Vec<Member>,
}

struct Worker {
    port: Port,
    woken: Arc<Notify>,
}

impl Cluster {
    async fn new(workers: &[u32]) -> Self {
        let networks = try_join_all(workers.iter().map(|_| Network::bind(NetworkConfig::loopback()))).await.unwrap();
        let member = |(network, &workers): (&Network, _)| Member {
            address: network.address().clone(),
            machine: "one".into(),
            workers,
        };
        Self { members: networks.iter().zip(workers).map(member).collect(), networks }
    }

    fn enter(&self, node: usize, generation: u64, radices: &[u32]) -> (Mesh, Vec<Worker>) {
        let shape = Shape::new(self.members.len() as u32, radices);
        let bells: Vec<Arc<Notify>> = (0..self.members[node].workers).map(|_| Arc::default()).collect();
        let rung = bells.clone();
        let wake = move |worker: usize| rung[worker].notify_one();
        let (mesh, ports) = Mesh::start_in(&shape, &self.networks[node], Generation(generation), &self.members, wake);
        (mesh, ports.into_iter().zip(bells).map(|(port, woken)| Worker { port, woken }).collect())
    }

    fn enter_all(&self, radices: &[u32]) -> (Vec<Mesh>, Vec<Worker>) {
        let (meshes, workers): (_, Vec<_>) = (0..self.members.len()).map(|node| self.enter(node, 1, radices)).unzip();
        (meshes, workers.into_iter().flatten().collect())
    }
}

impl Worker {
    async fn receive(&mut self, stream: Stream) -> Received {
        loop {
            match self.port.receive(stream) {
                Received::Pending => timeout(TIME_LIMIT, self.woken.notified()).await.unwrap(),
                received => return received,
            }
        }
    }
}

/// A tick's first hop between nodes.
fn tick(time: u64) -> Stream {
    Stream { round: RoundId::Tick(Time(time)), stage: 0, hop: 1 }
}

/// A frame whose arrangement is its destination, and whose bytes all name its source.
fn frame(from: u32, to: u32, bytes: usize) -> Frame {
    let chunks = vec![vec![from as u8; bytes].into()];
    Frame { arrangement: ArrangementId(to.into()), part: from as u8, is_final: false, chunks }
}

/// One worker's part in one all-to-all, whose stage summaries add up to the number of workers.
struct AllToAll {
    stream: Stream,
    /// Whether its own frames go through the relay.
    gathers: bool,
    unsent: Vec<Frame>,
    kept: Vec<Frame>,
    sum: u8,
    heard: u8,
    finished: bool,
    drained: bool,
}

impl AllToAll {
    /// Goes as far as it can without waiting, and says whether it is done.
    fn advance(&mut self, me: WorkerId, port: &mut Port) -> bool {
        let (relay, last) = (self.stream.round.relay(&port.node(me)), port.hops_between_nodes() + 1);
        while self.stream.hop <= last {
            let hop = self.stream.hop;
            self.finished |= hop > 0 && me != relay && self.unsent.is_empty();
            for frame in std::mem::take(&mut self.unsent) {
                let destination = WorkerId(frame.arrangement.0 as u32);
                let next = match hop {
                    0 if self.gathers => relay,
                    0 => me,
                    _ if hop == last => destination,
                    _ => port.next(hop, destination),
                };
                match next {
                    to if to == me => self.kept.push(frame),
                    to if port.has_credit(self.stream, to) => port.send(self.stream, to, frame),
                    _ => self.unsent.push(frame),
                }
            }
            if self.unsent.is_empty() && !std::mem::replace(&mut self.finished, true) {
                let stage_summary = Vec::from_iter(((me == relay) != (hop == 0)).then_some(self.sum));
                port.finish(self.stream, stage_summary.into(), !self.kept.is_empty());
            }
            while !self.drained {
                match port.receive(self.stream) {
                    Received::Frame(frame) => self.kept.push(frame),
                    Received::StageSummary(stage_summary) if me == relay => self.heard += stage_summary[0],
                    Received::StageSummary(stage_summary) if hop == last => self.sum = stage_summary[0],
                    Received::StageSummary(_) => {}
                    Received::Pending => return false,
                    Received::Done => self.drained = true,
                }
            }
            assert!(self.finished, "a stream is not done before all who take part have finished");
            self.unsent = std::mem::take(&mut self.kept);
            self.sum += std::mem::take(&mut self.heard);
            (self.finished, self.drained) = (false, false);
            self.stream.hop += 1;
        }
        true
    }
}

/// Runs two ticks and a background round at once, in each of which every worker sends `frames` to every worker. In the
/// first stage all do so through their relays, in the next none, and in the last some.
async fn shuffle(mut worker: Worker, me: u32, workers: u32, frames: usize, bytes: usize) {
    for stage in 0..3 {
        let mut rounds = [RoundId::Tick(Time(1)), RoundId::Tick(Time(2)), RoundId::Background { number: 0, pass: 0 }]
            .map(|round| AllToAll {
                stream: Stream { round, stage, hop: 0 },
                gathers: [true, false, me.is_multiple_of(3)][usize::from(stage)],
                unsent: (0..workers).flat_map(|to| vec![frame(me, to, bytes); frames]).collect(),
                kept: Vec::new(),
                sum: 1,
                heard: 0,
                finished: false,
                drained: false,
            });
        while rounds.each_mut().map(|round| round.advance(WorkerId(me), &mut worker.port)).contains(&false) {
            timeout(TIME_LIMIT, worker.woken.notified()).await.unwrap();
        }
        for mut round in rounds {
            round.unsent.sort_by_key(|frame| frame.part);
            assert!(round.unsent.into_iter().eq((0..workers).flat_map(|from| vec![frame(from, me, bytes); frames])));
            assert_eq!(u32::from(round.sum), workers);
        }
    }
}

async fn shuffle_all(cluster: &Cluster, radices: &[u32], frames: usize, bytes: usize) {
    let (_meshes, workers) = cluster.enter_all(radices);
    let count = workers.len() as u32;
    let tasks =
        workers.into_iter().zip(0..).map(|(worker, me)| tokio::spawn(shuffle(worker, me, count, frames, bytes)));
    try_join_all(tasks).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_frame_and_stage_summary_arrives_once_in_any_shape() {
    let shapes: [(&[u32], &[u32]); 5] =
        [(&[1], &[]), (&[4], &[]), (&[1; 13], &[3]), (&[3, 1, 4, 1, 5], &[]), (&[2, 7, 1, 8, 2, 3], &[3, 2])];
    for (workers, radices) in shapes {
        shuffle_all(&Cluster::new(workers).await, radices, 2, 100).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn three_rounds_that_all_run_out_of_credit_do_not_deadlock() {
    for radices in [&[][..], &[2]] {
        shuffle_all(&Cluster::new(&[2, 1, 2]).await, radices, 12, 200_000).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reopening_a_tick_wakes_every_worker_however_many_hops_away() {
    let cluster = Cluster::new(&[1, 2, 1, 3, 1, 1, 2, 1]).await;
    let (_meshes, mut workers) = cluster.enter_all(&[2, 3]);
    for (time, caller) in [(Time(5), 0), (Time(9), 7)] {
        workers[caller].port.reopen(time);
        for worker in &workers {
            while worker.port.last_reopened() != time {
                timeout(TIME_LIMIT, worker.woken.notified()).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn a_receiver_that_takes_nothing_stops_one_stream_and_no_other() {
    let cluster = Cluster::new(&[1, 1]).await;
    let (_meshes, mut workers) = cluster.enter_all(&[]);
    let mut sent = 0;
    while workers[0].port.has_credit(tick(2), WorkerId(1)) {
        workers[0].port.send(tick(2), WorkerId(1), frame(0, 1, 100_000));
        sent += 1;
        assert!(sent < 100);
    }
    assert!(workers[0].port.has_credit(tick(1), WorkerId(1)));
    workers.iter_mut().for_each(|worker| worker.port.finish(tick(1), Bytes::new(), false));
    assert_eq!(workers[1].receive(tick(1)).await, Received::Done);
    assert_eq!(workers[0].receive(tick(1)).await, Received::Done);
    workers[0].woken.notified().now_or_never();
    assert!(!workers[0].port.has_credit(tick(2), WorkerId(1)));
    for _ in 0..sent {
        workers[1].receive(tick(2)).await;
    }
    timeout(TIME_LIMIT, workers[0].woken.notified()).await.unwrap();
    assert!(workers[0].port.has_credit(tick(2), WorkerId(1)));
}

#[tokio::test]
async fn a_small_stage_costs_a_link_one_message_in_one_write_however_many_workers_send() {
    let cluster = Cluster::new(&[4, 4]).await;
    let (_meshes, mut workers) = cluster.enter_all(&[]);
    for time in 1..=10 {
        for (worker, from) in workers[..4].iter_mut().zip(0..) {
            (4..8).for_each(|to| worker.port.send(tick(time), WorkerId(to), frame(from, to, 100)));
        }
        for stream in [Stream { hop: 0, ..tick(time) }, tick(time)] {
            workers.iter_mut().for_each(|worker| worker.port.finish(stream, Bytes::new(), stream.hop == 0));
        }
        while workers[7].receive(tick(time)).await != Received::Done {}
    }
    let traffic = cluster.networks[0].traffic();
    assert_eq!((traffic.frames, traffic.frame_bytes, traffic.messages, traffic.writes), (160, 16_000, 10, 10));
}

#[tokio::test]
async fn a_worker_with_nothing_to_pass_on_is_woken_only_by_the_last_hop() {
    let cluster = Cluster::new(&[3; 4]).await;
    let (_meshes, mut workers) = cluster.enter_all(&[2]);
    let mut stream = Stream { hop: 0, ..tick(1) };
    let relays = [0, 3, 6, 9].map(|first| stream.round.relay(&(first..first + 3)).0 as usize);
    let others = Vec::from_iter((0..12).filter(|worker| !relays.contains(worker)));
    others.iter().for_each(|&other| workers[other].port.finish(stream, Bytes::new(), false));
    for _ in 0..4 {
        assert!(others.iter().all(|&other| workers[other].woken.notified().now_or_never().is_none()));
        relays.iter().for_each(|&relay| workers[relay].port.finish(stream, Bytes::new(), false));
        for relay in relays {
            assert_eq!(workers[relay].receive(stream).await, Received::Done);
        }
        stream = stream.next();
    }
    assert!(others.iter().all(|&other| workers[other].woken.notified().now_or_never().is_some()));
}

#[tokio::test]
async fn frames_of_a_newer_generation_wait_and_those_of_an_older_one_are_dropped() {
    for (early, late) in [(0, 1), (1, 0)] {
        let cluster = Cluster::new(&[1, 1]).await;
        let send = |generation: u64| {
            let (mesh, mut workers) = cluster.enter(early, generation, &[]);
            workers[0].port.send(tick(1), WorkerId(late as u32), frame(0, 0, generation as usize));
            workers[0].port.finish(tick(1), Bytes::new(), false);
            mesh.channel().send(late, vec![generation.to_string().into()]);
            mesh
        };
        let (old, (behind, _)) = (send(1), cluster.enter(late, 1, &[]));
        assert_eq!(behind.channel().receive().await, Some((early, vec!["1".into()])));
        drop(old);
        let _new = send(2);
        behind.broken().await;
        let (mesh, mut workers) = cluster.enter(late, 2, &[]);
        workers[0].port.finish(tick(1), Bytes::new(), false);
        assert_eq!(workers[0].receive(tick(1)).await, Received::Frame(frame(0, 0, 2)));
        assert_eq!(workers[0].receive(tick(1)).await, Received::Done);
        assert_eq!(mesh.channel().receive().await, Some((early, vec!["2".into()])));
    }
}

/// Both nodes enter `generation` and send each other its number, in a frame and in a channel message. Each must get only that.
async fn greet_each_other(cluster: &Cluster, generation: u8) -> Vec<(Mesh, Vec<Worker>)> {
    let mut nodes = Vec::from_iter((0..2).map(|node| cluster.enter(node, generation.into(), &[])));
    for (other, (mesh, workers)) in [1, 0].into_iter().zip(&mut nodes) {
        workers[0].port.send(tick(1), WorkerId(other), frame(generation.into(), 0, 1));
        workers[0].port.finish(tick(1), Bytes::new(), false);
        mesh.channel().send(other as usize, vec![vec![generation].into()]);
    }
    for (other, (mesh, workers)) in [1, 0].into_iter().zip(&mut nodes) {
        assert_eq!(workers[0].receive(tick(1)).await, Received::Frame(frame(generation.into(), 0, 1)));
        assert_eq!(workers[0].receive(tick(1)).await, Received::Done);
        let channel_message = timeout(TIME_LIMIT, mesh.channel().receive()).await.unwrap();
        assert_eq!(channel_message, Some((other, vec![vec![generation].into()])));
    }
    assert!(nodes.iter().all(|(mesh, _)| mesh.broken().now_or_never().is_none()));
    nodes
}

fn dials(cluster: &Cluster) -> u64 {
    cluster.networks.iter().map(|network| network.traffic().dials).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generations_keep_their_connections_and_get_nothing_that_an_earlier_one_sent() {
    const GENERATIONS: u8 = 40;
    let cluster = Cluster::new(&[1, 1]).await;
    let mut stragglers = Vec::new();
    for generation in 1..=GENERATIONS {
        let nodes = greet_each_other(&cluster, generation).await;
        stragglers.drain(..).for_each(|straggler: tokio::task::JoinHandle<()>| straggler.abort());
        for (other, (mesh, mut workers)) in [1, 0].into_iter().zip(nodes) {
            let channel = mesh.channel();
            // More than a receiver takes before it stops reading.
            (0..40).for_each(|_| channel.send(other as usize, vec!["stale".into()]));
            stragglers.push(tokio::spawn(async move {
                loop {
                    workers[0].port.send(tick(1), WorkerId(other), frame(0, 0, 100));
                    channel.send(other as usize, vec!["stale".into()]);
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }));
        }
    }
    // A generation has three. A busy machine may be late with a few.
    assert!(dials(&cluster) < u64::from(GENERATIONS), "{}", dials(&cluster));
}

#[tokio::test]
async fn a_link_that_has_broken_is_made_afresh_in_the_next_generation() {
    for cutter in 0..2 {
        let cluster = Cluster::new(&[1, 1]).await;
        let nodes = greet_each_other(&cluster, 1).await;
        let (network, peer) = (&cluster.networks[cutter], &cluster.members[1 - cutter].address);
        network.cut(peer);
        nodes[cutter].0.broken().await;
        network.mend(peer);
        drop(nodes);
        greet_each_other(&cluster, 2).await;
        assert!(dials(&cluster) > 3);
    }
}

#[tokio::test]
async fn a_node_that_is_still_in_an_older_generation_is_told_that_its_link_is_broken() {
    let cluster = Cluster::new(&[1, 1]).await;
    let (_ahead, (behind, _)) = (cluster.enter(1, 2, &[]), cluster.enter(0, 1, &[]));
    assert_eq!(timeout(TIME_LIMIT, behind.broken()).await.unwrap().0, cluster.members[1].address);
}

#[tokio::test]
async fn a_cut_link_is_reported_by_both_ends_and_never_looks_finished() {
    let cluster = Cluster::new(&[1, 1]).await;
    let (meshes, mut workers) = cluster.enter_all(&[]);
    workers.iter_mut().for_each(|worker| worker.port.finish(tick(1), Bytes::new(), false));
    assert_eq!(workers[1].receive(tick(1)).await, Received::Done);
    cluster.networks[0].cut(&cluster.members[1].address);
    let blamed = join_all(meshes.iter().map(Mesh::broken)).await;
    assert_eq!([&blamed[0].0, &blamed[1].0], [&cluster.members[1].address, &cluster.members[0].address]);
    workers.iter_mut().for_each(|worker| worker.port.finish(tick(2), Bytes::new(), false));
    assert_eq!(workers[1].port.receive(tick(2)), Received::Pending);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn channel_messages_from_each_node_arrive_in_order_until_the_mesh_closes() {
    let cluster = Cluster::new(&[1, 1, 1]).await;
    let (meshes, _workers) = cluster.enter_all(&[]);
    let channel_message = |number: usize| vec![Bytes::new(), vec![number as u8; number * 3000].into()];
    for channel in meshes.iter().map(Mesh::channel) {
        tokio::spawn(async move {
            for number in 0..200 {
                channel.room(1).await;
                channel.send(1, channel_message(number));
            }
        });
    }
    let (channel, mut counts) = (meshes[1].channel(), BTreeMap::new());
    for _ in 0..600 {
        let (from, parts) = channel.receive().await.unwrap();
        let count = counts.entry(from).or_insert(0);
        assert_eq!(parts, channel_message(*count));
        *count += 1;
    }
    drop(meshes);
    assert_eq!(channel.receive().await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_channel_message_with_more_parts_or_bytes_than_one_message_holds_arrives_whole() {
    let cluster = Cluster::new(&[1, 1]).await;
    let (meshes, _workers) = cluster.enter_all(&[]);
    let many = Vec::from_iter((0..1_000_000_u32).map(|part| Bytes::from(part.to_le_bytes().to_vec())));
    for channel_message in [many, vec![Bytes::from(vec![7; 9 << 20]); 5], Vec::new()] {
        meshes[0].channel().send(1, channel_message.clone());
        assert!(timeout(TIME_LIMIT, meshes[1].channel().receive()).await.unwrap() == Some((0, channel_message)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_peer_that_ends_a_stream_twice_breaks_its_link_and_does_not_end_it_for_another() {
    let cluster = Cluster::new(&[1, 1, 1]).await;
    let (meshes, mut workers) = cluster.enter_all(&[]);
    (0..2).for_each(|_| workers[0].port.finish(tick(1), Bytes::new(), false));
    timeout(TIME_LIMIT, meshes[1].broken()).await.unwrap();
    workers[1].port.finish(tick(1), Bytes::new(), false);
    assert_eq!(workers[1].port.receive(tick(1)), Received::Pending);
}
