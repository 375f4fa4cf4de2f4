//! Clusters of real logs and sockets, whose nodes do nothing but say that they are done.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::{Config, Control, Directive, Error, Topology, Vote, Witnessed};
use exchange::{Address, Network, NetworkConfig};
use repr::Time;
use tokio::sync::{mpsc, watch};

struct Node {
    control: Control,
    network: Network,
    seen: watch::Receiver<Seen>,
}

#[derive(Default)]
struct Seen {
    committed: Time,
    broadcasts: BTreeMap<Time, Vec<Vec<u8>>>,
}

async fn follow(control: Control, me: Address, mut directives: mpsc::Receiver<Directive>, seen: watch::Sender<Seen>) {
    let mut current: Option<Arc<Topology>> = None;
    while let Some(directive) = directives.recv().await {
        match directive {
            Directive::Prepare(_) => control.prepared(),
            Directive::Enter(topology) => {
                let me = topology.node_at(&me).unwrap();
                for shard in topology.shards.iter().filter(|shard| shard.replica_on(me).is_some_and(|copy| !copy.whole))
                {
                    control.replica_in_sync(topology.generation, shard.range);
                }
                control.ready(topology.generation);
                current = Some(topology);
            }
            Directive::Open(open, _) => {
                let broadcasts: Vec<_> = open.broadcasts.iter().map(|broadcast| broadcast.bytes.to_vec()).collect();
                seen.send_modify(|seen| {
                    seen.broadcasts.extend((!broadcasts.is_empty()).then_some((open.time, broadcasts)))
                });
                let topology = current.as_ref().unwrap();
                let next_owners = topology.shards.iter().filter_map(|shard| shard.next_owner());
                let coming = next_owners.filter(|owner| topology.member(owner.node).address == me).count();
                control.set_loaded_shards(topology.generation, coming as u32);
                control.vote(topology.generation, open.time, Vote::default());
            }
            Directive::Commit(commit) => seen.send_modify(|seen| seen.committed = commit.time),
            Directive::Revise(_) | Directive::Excluded { .. } => {}
        }
    }
}

impl Node {
    async fn start(folder: &Path, network: Network, seeds: &[Address]) -> Self {
        let address = network.address().clone();
        let config = Config {
            dir: folder.join(address.port().to_string()),
            address: address.clone(),
            machine: address.to_string(),
            zone: None,
            workers: 2,
            capacity_bytes: 1 << 30,
            seeds: seeds.to_vec(),
            disk_never_goes_back: false,
            copies: None,
            witnessed: Witnessed::default(),
            cluster: None,
        };
        let (control, directives) = Control::start(config, network.clone()).await.unwrap();
        let asked = control.clone();
        let request = control::Init { expect: seeds.len(), accept_loss: false };
        tokio::spawn(async move {
            while asked.init(request).await != control::InitStage::Exists {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        let (sender, seen) = watch::channel(Seen::default());
        tokio::spawn(follow(control.clone(), address, directives, sender));
        Self { control, network, seen }
    }

    async fn restart(folder: &Path, address: &Address, seeds: &[Address]) -> Self {
        Self::start(folder, Network::bind(NetworkConfig::new(address.clone())).await.unwrap(), seeds).await
    }

    async fn stop(self) {
        self.network.close().await;
        self.control.stop().await;
    }

    /// Waits until the node is ready, in a topology that is as `wanted`.
    async fn until(&self, wanted: impl Fn(&Topology) -> bool) -> Arc<Topology> {
        let started = Instant::now();
        loop {
            let view = self.control.outlook();
            if let Some(topology) = view.topology.filter(|topology| view.ready && wanted(topology)) {
                return topology;
            }
            assert!(started.elapsed() < Duration::from_secs(60), "still waiting: {:?}", view.waiting);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn cluster(folder: &Path, size: usize) -> (Vec<Node>, Vec<Address>) {
    let mut networks = Vec::new();
    for _ in 0..size {
        networks.push(Network::bind(NetworkConfig::loopback()).await.unwrap());
    }
    let seeds: Vec<_> = networks.iter().map(|network| network.address().clone()).collect();
    let mut nodes = Vec::new();
    for network in networks {
        nodes.push(Node::start(folder, network, &seeds).await);
    }
    for node in &nodes {
        node.until(|topology| topology.members.len() == size).await;
    }
    (nodes, seeds)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_sees_the_same_orders_and_reads_no_earlier_than_any_commit() {
    let folder = tempfile::tempdir().unwrap();
    let (mut nodes, _) = cluster(folder.path(), 3).await;
    let generation = nodes[0].until(|_| true).await.generation;
    let mut waits = Vec::new();
    for number in 0..200_u8 {
        let (asked, node) = (Instant::now(), &mut nodes[usize::from(number) % 3]);
        node.control.broadcast(generation, vec![number].into()).unwrap();
        let has_committed = |seen: &Seen| {
            seen.broadcasts
                .last_key_value()
                .is_some_and(|(time, broadcasts)| *broadcasts == [[number]] && *time <= seen.committed)
        };
        let committed = node.seen.wait_for(has_committed).await.unwrap().committed;
        waits.push(asked.elapsed());
        assert!(nodes[usize::from(number + 1) % 3].control.read_time().await.unwrap() >= committed);
    }
    waits.sort();
    println!("from asking to commit: median {:?}, p99 {:?}", waits[100], waits[197]);
    assert!(nodes.iter().all(|node| node.seen.borrow().broadcasts == nodes[0].seen.borrow().broadcasts));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_whose_caller_has_given_up_is_not_asked_for_again() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| Network::bind(NetworkConfig::loopback()));
    let (first, second) = (first.await.unwrap(), second.await.unwrap());
    let seeds = [first.address().clone(), second.address().clone()];
    let first = Node::start(folder.path(), first, &seeds).await;
    let change = first.control.change_catalog(0, vec![("entry".into(), Some("late".into()))], None, None);
    assert!(tokio::time::timeout(Duration::ZERO, change).await.is_err(), "there is no cluster yet");
    let second = Node::start(folder.path(), second, &seeds).await;
    second.until(|topology| topology.members.len() == 2).await;
    first.control.change_catalog(0, vec![("entry".into(), Some("wanted".into()))], None, None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_two_changes_to_a_catalog_wins_and_survives_a_cold_start() {
    let folder = tempfile::tempdir().unwrap();
    let (nodes, seeds) = cluster(folder.path(), 3).await;
    let a = nodes[0].control.change_catalog(0, vec![("entry".into(), Some("a".into()))], None, None);
    let b = nodes[1].control.change_catalog(0, vec![("entry".into(), Some("b".into()))], None, None);
    let (winner, time) = match tokio::join!(a, b) {
        (Ok(time), Err(Error::Conflict)) => ("a", time),
        (Err(Error::Conflict), Ok(time)) => ("b", time),
        other => panic!("{other:?}"),
    };
    for node in nodes {
        node.stop().await;
    }
    let mut nodes = Vec::new();
    for address in &seeds {
        nodes.push(Node::restart(folder.path(), address, &seeds).await);
    }
    let topology = nodes[2].until(|_| true).await;
    let entry = control::CatalogEntry { time, bytes: winner.into() };
    assert!(topology.catalog.changes_since(&Default::default()).eq([("entry", Some(&entry))]));
    assert!(topology.catalog.version == 1 && topology.start >= time);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ticks_go_on_without_the_coordinators_node_and_it_gets_its_share_back() {
    let folder = tempfile::tempdir().unwrap();
    let (mut nodes, seeds) = cluster(folder.path(), 4).await;
    let lost = nodes[0].until(|_| true).await.coordinator.clone();
    nodes.remove(seeds.iter().position(|address| *address == lost).unwrap()).stop().await;
    let stopped = Instant::now();
    nodes[0].until(|topology| topology.members.len() == 3).await;
    println!("ready without the coordinator's node after {:?}", stopped.elapsed());
    nodes[0].until(|topology| topology.shards_short_of_copies() == 0).await;

    let returned = Node::restart(folder.path(), &lost, &seeds).await;
    let owned = |topology: &Topology| {
        topology.shards.iter().filter(|shard| topology.member(shard.owner.node).address == lost).count()
    };
    returned
        .until(|topology| 4 * owned(topology) == topology.shards.len() && topology.shards_short_of_copies() == 0)
        .await;

    returned.control.drain(lost.clone(), false).await.unwrap();
    nodes[0]
        .until(|topology| {
            topology.members.len() == 3 && topology.absent.is_empty() && topology.shards_short_of_copies() == 0
        })
        .await;
}
