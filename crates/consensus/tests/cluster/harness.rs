//! A cluster of real logs, on real files and sockets. Each node has one thread, so that it can be paused.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::mpsc,
    thread::sleep,
    time::{Duration, Instant},
};

use consensus::{Config, Error, Init, Log, Machine, Node, Standing, Status, Term, seats::Role};
use exchange::{Address, Network, NetworkConfig};
use serde::{Deserialize, Serialize};
use tokio::{runtime::Runtime, task::JoinSet};

/// Long enough for a loaded machine. Only a failing test waits this long.
const TIME_LIMIT: Duration = Duration::from_secs(30);
/// Long enough for several elections, for showing that none leads anywhere.
pub const A_WHILE: Duration = Duration::from_secs(5);

/// The command that has all before it erased from the logs.
pub const ERASE: u64 = u64::MAX;

/// All commands, and the place of the last [`ERASE`].
#[derive(Default, Serialize, Deserialize)]
pub struct Numbers(pub Vec<u64>, Option<u64>);

impl Machine for Numbers {
    type Command = u64;
    type Reply = usize;

    fn apply(&mut self, number: u64) -> usize {
        if number == ERASE {
            self.1 = Some(self.0.len() as u64);
        }
        self.0.push(number);
        self.0.len() - 1
    }

    fn erasure(&self) -> Option<u64> {
        self.1
    }
}

/// As `deltrie init` does, but without end.
pub async fn keep_asking<M: Machine>(log: Log<M>, request: Init) {
    loop {
        log.init(request).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

struct Process {
    log: Log<Numbers>,
    network: Network,
    runtime: Runtime,
}

/// For each file, a second link that keeps it alive, and the bytes that it had.
pub type Backup = BTreeMap<PathBuf, (PathBuf, Vec<u8>)>;

pub struct Cluster {
    root: tempfile::TempDir,
    pub nodes: Vec<Node>,
    pub seeds: usize,
    pub expect: usize,
    /// Whether nodes that start are asked, for as long as they run, to found a cluster.
    pub may_found: bool,
    /// Those requests. They reach all the voters, so a start without `may_found` ends them.
    requests: JoinSet<()>,
    pub bad_disks: usize,
    pub disks_never_go_back: bool,
    processes: BTreeMap<usize, Process>,
    pub leaving: Option<usize>,
    /// Stays evicted although it runs.
    pub unheard: Option<usize>,
    /// The number confirmed at each place in the machine.
    confirmed: BTreeMap<usize, u64>,
    proposed: u64,
    last_term: Option<Term>,
}

impl Cluster {
    /// One node for each letter, on the machine of that name. None is started.
    pub fn new(machines: &str) -> Self {
        // A loopback address of its own lets each cluster keep its ports through restarts.
        let [a, b, c] = [(); 3].map(|()| rand::random_range(2..250u8));
        let node = |(machine, port): (char, u16)| Node {
            address: Address::new(&format!("127.{a}.{b}.{c}"), port),
            machine: machine.into(),
            zone: None,
        };
        // These tests cause errors on purpose, so nothing is logged unless RUST_LOG asks.
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
        let _ = tracing_subscriber::fmt().with_env_filter(filter).try_init();
        Self {
            root: tempfile::tempdir().unwrap(),
            nodes: machines.chars().zip(3100..).map(node).collect(),
            seeds: machines.len().min(3),
            expect: machines.len(),
            may_found: true,
            requests: JoinSet::new(),
            bad_disks: 2,
            disks_never_go_back: false,
            processes: BTreeMap::new(),
            leaving: None,
            unheard: None,
            confirmed: BTreeMap::new(),
            proposed: 0,
            last_term: None,
        }
    }

    /// Started, with a few numbers confirmed.
    pub fn running(machines: &str) -> Self {
        let mut cluster = Self::new(machines);
        cluster.start(cluster.all());
        cluster.write(3);
        cluster.settle();
        cluster
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    pub fn up(&self) -> Vec<usize> {
        self.processes.keys().copied().collect()
    }

    pub fn dir(&self, node: usize) -> PathBuf {
        self.root.path().join(node.to_string())
    }

    pub fn try_start(&mut self, node: usize) -> Result<(), Error> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let config = Config {
            dir: self.dir(node),
            me: self.nodes[node].clone(),
            seeds: self.nodes[..self.seeds].iter().map(|seed| seed.address.clone()).collect(),
            bad_disks: self.bad_disks,
            disk_never_goes_back: self.disks_never_go_back,
            cluster: None,
        };
        let network = runtime.block_on(Network::bind(NetworkConfig::new(config.me.address.clone()))).unwrap();
        let log = runtime.block_on(Log::start(config, network.clone()))?;
        if self.may_found {
            let request = Init { expect: self.expect, accept_loss: false };
            self.requests.spawn_on(keep_asking(log.clone(), request), runtime.handle());
        } else {
            self.requests.abort_all();
        }
        self.processes.insert(node, Process { log, network, runtime });
        Ok(())
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.try_start(node).unwrap());
    }

    /// The network goes first, and all at once, so that the others see a crash.
    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let killed: Vec<_> = nodes.into_iter().filter_map(|node| self.processes.remove(&node)).collect();
        killed.iter().for_each(|process| process.runtime.block_on(process.network.close()));
        futures::executor::block_on(futures::future::join_all(killed.iter().map(|process| process.log.stop())));
    }

    /// Until the result is dropped.
    pub fn pause(&self, node: usize) -> mpsc::Sender<()> {
        let ((resume, resumed), (paused, is_paused)) = (mpsc::channel(), mpsc::channel());
        self.processes[&node].runtime.spawn(async move { paused.send(()).map(|()| resumed.recv()) });
        is_paused.recv().unwrap();
        resume
    }

    pub fn cut(&self, node: usize, from: impl IntoIterator<Item = usize>) {
        let others = from.into_iter().filter(|other| *other != node);
        others.for_each(|other| self.processes[&node].network.cut(&self.nodes[other].address));
    }

    pub fn mend(&self) {
        for process in self.processes.values() {
            self.nodes.iter().for_each(|node| process.network.mend(&node.address));
        }
    }

    pub fn back_up(&self, node: usize) -> Backup {
        let read = |name: &str| {
            let link = self.root.path().join(format!("backup-{}", rand::random::<u64>()));
            fs::hard_link(self.dir(node).join(name), &link).ok()?;
            Some((name.into(), (link.clone(), fs::read(link).unwrap())))
        };
        ["charter", "log"].into_iter().filter_map(read).collect()
    }

    /// Puts back the very files, as a snapshot of the whole disk would, so that nothing shows them to be old.
    pub fn restore(&self, node: usize, backup: &Backup) {
        let _ = fs::remove_dir_all(self.dir(node));
        fs::create_dir(self.dir(node)).unwrap();
        for (name, (link, bytes)) in backup {
            fs::write(link, bytes).unwrap();
            fs::hard_link(link, self.dir(node).join(name)).unwrap();
        }
    }

    pub fn empty(&self, node: usize) {
        self.restore(node, &Backup::new());
    }

    /// Flips a byte this far through each of the node's files.
    pub fn damage(&self, node: usize, fraction: f64) {
        let mut files = self.back_up(node);
        for (_, bytes) in files.values_mut() {
            let at = (bytes.len() as f64 * fraction) as usize;
            bytes[at] ^= 0x5a;
        }
        self.restore(node, &files);
    }

    pub fn log(&self, node: usize) -> &Log<Numbers> {
        &self.processes[&node].log
    }

    pub fn status(&self, node: usize) -> Status {
        self.log(node).status().borrow().clone()
    }

    pub fn block_on<T>(&self, node: usize, work: impl Future<Output = T>) -> Option<T> {
        self.processes[&node].runtime.block_on(async { tokio::time::timeout(TIME_LIMIT, work).await.ok() })
    }

    fn standings(&self) -> Vec<(Node, Standing)> {
        let standing = |node| match self.processes.contains_key(&node) && self.unheard != Some(node) {
            _ if self.leaving == Some(node) => Standing::Leaving,
            true => Standing::Up,
            false => Standing::Evicted,
        };
        self.all().map(|node| (self.nodes[node].clone(), standing(node))).collect()
    }

    /// Polls, and meanwhile tells leaders which nodes are up, as the coordinator would.
    pub fn until<T>(&self, what: &str, mut found: impl FnMut() -> Option<T>) -> T {
        let started = Instant::now();
        loop {
            for process in self.processes.values() {
                process.log.set_nodes(self.standings());
            }
            if let Some(found) = found() {
                return found;
            }
            let statuses = || self.up().into_iter().map(|node| format!("\n{node}: {:?}", self.status(node)));
            assert!(started.elapsed() < TIME_LIMIT, "no {what}:{}", statuses().collect::<String>());
            sleep(Duration::from_millis(5));
        }
    }

    pub fn leader_among(&self, nodes: &[usize]) -> (usize, Term) {
        let leaders = || nodes.iter().filter_map(|&node| Some((node, self.status(node).leading?)));
        self.until("leader", || leaders().max_by_key(|(_, term)| *term))
    }

    pub fn leader(&self) -> (usize, Term) {
        self.leader_among(&self.up())
    }

    /// The leader, and then the other nodes that are up.
    pub fn roles<const N: usize>(&self) -> [usize; N] {
        let (leader, mut nodes) = (self.leader().0, self.up());
        nodes.sort_by_key(|node| *node != leader);
        nodes.try_into().unwrap()
    }

    pub fn voters(&self) -> Vec<usize> {
        let seats = self.status(self.leader().0).seats;
        self.all().filter(|&node| seats.voters().any(|voter| *voter == self.nodes[node].address)).collect()
    }

    /// Waits until the seats have stopped changing, every node knows them, and the voters that run are warm and have
    /// had a write. That is, until every bad disk has been repaired.
    pub fn settle(&mut self) {
        for _ in 0..2 {
            self.until("settled seats", || {
                let leader = self.leader().0;
                let seats = self.status(leader).seats;
                let wanted = seats.wanted(&self.nodes[leader].address, &self.standings());
                let at_rest = seats.0.keys().eq(wanted.keys()) && seats.0.values().all(|seat| seat.role == Role::Voter);
                let agrees = |status: Status| status.seats == seats && !status.is_cold_voter;
                (at_rest && self.up().into_iter().map(|node| self.status(node)).all(agrees)).then_some(())
            });
            self.write(1);
        }
        // A node takes a moment to save its charter.
        sleep(Duration::from_millis(300));
    }

    /// Commits don't wait for a voter that is slow, so this does.
    pub fn until_all_is_known_to(&self, node: usize) {
        let knows_all = || self.log(node).last_known().unwrap().0.len() >= self.confirmed.len();
        self.until("word of the last commit", || knows_all().then_some(()));
    }

    pub fn write(&mut self, count: usize) {
        self.write_among(&self.up(), count);
    }

    /// Confirms more numbers, proposed all at once, and checks that every number ever confirmed is in its place.
    pub fn write_among(&mut self, nodes: &[usize], count: usize) {
        let (goal, started) = (self.confirmed.len() + count, Instant::now());
        loop {
            assert!(started.elapsed() < TIME_LIMIT, "no term lasts");
            let (leader, term) = self.leader_among(nodes);
            let log = self.log(leader).clone();
            let numbers = self.proposed..self.proposed + (goal - self.confirmed.len()) as u64;
            self.proposed = numbers.end;
            let proposals = futures::future::join_all(numbers.clone().map(|number| log.propose(term, &number)));
            let places = self.block_on(leader, proposals).expect("a proposal hangs");
            assert!(places.iter().flatten().is_sorted(), "proposals were reordered");
            for (number, place) in numbers.zip(places).filter_map(|(number, place)| Some((number, place.ok()?))) {
                assert_eq!(self.confirmed.insert(place, number), None, "two numbers were confirmed at {place}");
            }
            if let Ok(state) = self.block_on(leader, log.read(term, |it| it.0.clone())).expect("a read hangs") {
                assert!(self.last_term.replace(term) <= Some(term), "terms went back");
                for (place, number) in &self.confirmed {
                    assert_eq!(state.get(*place), Some(number), "a confirmed number is lost");
                }
                // What has been read is as binding as what has been confirmed.
                let done = self.confirmed.len() >= goal;
                self.confirmed = state.into_iter().enumerate().collect();
                if done || self.confirmed.len() >= goal {
                    return;
                }
            }
        }
    }

    /// Requires the nodes that run to wait, and to say for whom. Then starts those, and checks that nothing is lost.
    pub fn assert_waits_for(&mut self, absent: &[usize]) {
        self.assert_nobody_leads_for_a_while();
        let names_them = |node| {
            let said = self.status(node).waiting_for.unwrap_or_default();
            said.contains("own disk") && absent.iter().all(|it| said.contains(&self.nodes[*it].address.to_string()))
        };
        self.until("word of who is missing", || self.up().into_iter().all(names_them).then_some(()));
        self.start(absent.iter().copied());
        self.write(1);
    }

    /// Requires every node to wait for the disks that were `lost`. Then gives those up, and checks that nothing is lost.
    pub fn assert_waits_for_lost_disks(&mut self, lost: [usize; 2]) {
        let names_them = |node| {
            let said = self.status(node).waiting_for.unwrap_or_default();
            said.contains("--accept-loss") && lost.iter().all(|it| said.contains(&self.nodes[*it].address.to_string()))
        };
        self.until("word of the lost disks", || self.all().all(names_them).then_some(()));
        self.init(lost[0], false);
        self.assert_nobody_leads_for_a_while();
        self.init(self.all().find(|node| !lost.contains(node)).unwrap(), true);
        self.write(1);
    }

    /// Only for a test that has taken the disks of most voters.
    pub fn accept_loss(&self) {
        self.up().into_iter().for_each(|node| drop(self.init(node, true)));
    }

    /// Asks one node until it is killed, or the result is aborted.
    pub fn init(&self, node: usize, accept_loss: bool) -> tokio::task::JoinHandle<()> {
        let request = Init { expect: self.expect, accept_loss };
        self.processes[&node].runtime.spawn(keep_asking(self.log(node).clone(), request))
    }

    pub fn assert_nobody_leads_for_a_while(&self) {
        let started = Instant::now();
        while started.elapsed() < A_WHILE {
            self.up().into_iter().for_each(|node| assert_eq!(self.status(node).leading, None, "node {node} leads"));
            sleep(Duration::from_millis(5));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(self.all());
    }
}
