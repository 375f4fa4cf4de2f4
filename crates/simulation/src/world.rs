//! Runs the nodes, the network and the planned events in order of time.
//!
//! Each process has a runtime of its own, which runs only when the world gives it a turn. So to pause a process is to
//! give it none, and to kill it is to drop its runtime. A turn takes no simulated time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use node::{Address, Init, Node};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::context::{self, NodeId, Trap, count};
use crate::libc_hooks::{self, now};
use crate::network;

const PORT: u16 = 7000;

/// A process that has given up on its disk is started again after this long, as by a service manager.
const RESTART_DELAY: Duration = Duration::from_secs(1);
const INIT_POLL: Duration = Duration::from_millis(250);

/// The cluster to simulate.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Those that found it. More may join.
    pub nodes: usize,
    pub nodes_a_machine: usize,
    /// Whether the machines are in two zones, in turn.
    pub has_zones: bool,
    /// The nodes have these numbers of workers in turn.
    pub workers: &'static [usize],
    pub copies: u32,
    pub memory_bytes: u64,
    /// Timers fire on multiples of this, as a kernel that saves power has them do.
    pub timer_slack_ms: u64,
}

pub type Event = Box<dyn FnOnce(&mut World)>;

pub struct World {
    pub shape: Shape,
    /// What the operator asks of each node that starts. It is nothing, but in the founding and after the loss of most disks.
    pub init: Option<Init>,
    processes: BTreeMap<NodeId, Process>,
    /// By time, and then by the order in which they were planned.
    events: BTreeMap<(Duration, u64), Event>,
    events_planned: u64,
}

struct Process {
    runtime: Runtime,
    /// Set once it has opened its folder.
    node: Arc<OnceLock<Node>>,
    next_turn: Duration,
    paused_until: Duration,
    /// What happens when it dies in a trap.
    on_trap: Option<Event>,
}

pub fn address_of(node: NodeId) -> Address {
    Address::new(&context::name_of(node), PORT)
}

pub fn folder_of(node: NodeId) -> PathBuf {
    context::name_of(node).into()
}

/// What `deltrie init` does.
async fn init(node: Node, request: Init) {
    while !node.is_ready() {
        node.init(request).await;
        tokio::time::sleep(INIT_POLL).await;
    }
}

impl World {
    pub fn new(shape: Shape) -> Self {
        let init = Some(Init { expect: shape.nodes, accept_loss: false });
        let mut world = Self { shape, init, processes: BTreeMap::new(), events: BTreeMap::new(), events_planned: 0 };
        world.keep_alive();
        world
    }

    fn keep_alive(&mut self) {
        network::with(network::Network::keep_alive);
        self.after(network::KEEP_ALIVE_PERIOD, Self::keep_alive);
    }

    pub fn after(&mut self, delay: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.events_planned += 1;
        self.events.insert((now() + delay, self.events_planned), Box::new(event));
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = now() + time;
        loop {
            for node in network::with(|network| std::mem::take(&mut network.woken)) {
                self.processes.entry(node).and_modify(|process| process.next_turn = now());
            }
            let turns = self.processes.iter().map(|(node, it)| (it.next_turn.max(it.paused_until), *node));
            let (turn, node) = turns.min().unwrap_or((Duration::MAX, 0));
            let arrival = network::with(|network| network.next_arrival()).unwrap_or(Duration::MAX);
            let event = self.events.first_key_value().map_or(Duration::MAX, |((time, _), _)| *time);
            let next = turn.min(arrival).min(event);
            libc_hooks::advance_to(next.min(end));
            if next > end {
                return;
            } else if next == arrival {
                network::with(network::Network::deliver_next);
            } else if next == turn {
                self.give_turn(node);
            } else if let Some((_, event)) = self.events.pop_first() {
                event(self);
            }
        }
    }

    fn give_turn(&mut self, node: NodeId) {
        let process = self.processes.get_mut(&node).expect("only a process gets a turn");
        let idle_for = context::as_node(node, || libc_hooks::run_until_idle(&process.runtime));
        let due_ms = (now() + idle_for.min(Duration::from_secs(3600))).as_millis() as u64;
        process.next_turn = Duration::from_millis(due_ms.next_multiple_of(self.shape.timer_slack_ms));
        if context::of(node, |it| it.has_died) {
            if let Some(death) = process.on_trap.take() {
                death(self);
            } else {
                self.kill(node);
                self.after(RESTART_DELAY, move |world| world.start(node));
            }
            assert!(!self.processes.contains_key(&node), "a trap kills its process");
        }
    }

    /// The nodes on the same machine as `node`, whether or not they have ever run.
    pub fn machine_of(&self, node: NodeId) -> Range<NodeId> {
        let first = node - node % self.shape.nodes_a_machine;
        first..first + self.shape.nodes_a_machine
    }

    /// Powers a node's machine and starts its process, unless that is running.
    pub fn start(&mut self, id: NodeId) {
        if self.processes.contains_key(&id) {
            return;
        }
        tracing::info!("start n{id}");
        count("starts", 1);
        network::with(|network| network.powered_off.remove(&id));
        context::of(id, |it| {
            it.has_died = false;
            it.has_met_disk_error = false;
            it.disk.mount(&folder_of(id));
        });
        let config = node::Config {
            dir: folder_of(id),
            address: address_of(id),
            seeds: (0..self.shape.nodes).map(address_of).collect(),
            disk_never_goes_back: false,
            machine: format!("m{}", self.machine_of(id).start),
            zone: self.shape.has_zones.then(|| format!("z{}", id / self.shape.nodes_a_machine % 2)),
            workers: self.shape.workers[id % self.shape.workers.len()],
            copies: Some(self.shape.copies),
            sealing_keys: Default::default(),
            memory_bytes: Some(self.shape.memory_bytes),
            producer_idle_time: Duration::from_secs(7 * 24 * 3600),
            listen_everywhere: false,
            tls: None,
            build: node::Build::default(),
            upgrade: None,
        };
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime can be made");
        let node = Arc::<OnceLock<Node>>::default();
        let started = node.clone();
        let request = self.init;
        runtime.spawn(async move {
            let failure = match Node::start(config).await {
                Ok(node) => {
                    if let Some(request) = request {
                        tokio::spawn(init(node.clone(), request));
                    }
                    started.get_or_init(|| node).failed().await
                }
                Err(failure) => failure,
            };
            context::of(id, |it| {
                assert!(it.has_died || it.has_met_disk_error, "n{id} has stopped by itself: {failure}");
                it.has_died = true;
                it.disk.unmount();
            });
        });
        self.processes.insert(id, Process { runtime, node, next_turn: now(), paused_until: now(), on_trap: None });
    }

    /// Ends a node's process, if it is running. What it has written stays in the page cache.
    pub fn kill(&mut self, node: NodeId) {
        let Some(process) = self.processes.remove(&node) else { return };
        tracing::info!("kill n{node}");
        context::of(node, |it| {
            it.trap = None;
            it.has_died = true;
            it.disk.unmount();
        });
        context::as_node(node, || drop(process));
    }

    pub fn power_off(&mut self, node: NodeId) {
        tracing::info!("power off n{node}");
        network::with(|network| network.power_off(node));
        self.kill(node);
        context::of(node, |it| it.disk.unmount().lose_power());
    }

    pub fn pause(&mut self, node: NodeId, time: Duration) {
        tracing::info!("pause n{node} for {time:?}");
        self.processes.entry(node).and_modify(|process| process.paused_until = now() + time);
    }

    /// Has `death`, which must kill the node, happen in the middle of its turn. With no trap, it takes one back.
    pub fn set_trap(&mut self, node: NodeId, trap: Option<Trap>, death: impl FnOnce(&mut Self) + 'static) {
        if let Some(process) = self.processes.get_mut(&node) {
            context::of(node, |it| it.trap = trap);
            process.on_trap = trap.map(|_| Box::new(death) as Event);
        }
    }

    /// A running node, once it has opened its folder.
    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.processes.get(&node)?.node.get()
    }

    pub fn running_nodes(&self) -> Vec<NodeId> {
        self.processes.keys().copied().filter(|node| self.node(*node).is_some()).collect()
    }

    /// Runs a task in a running node's process, as its gateway would for a client.
    pub fn spawn<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        node: NodeId,
        task: impl FnOnce(Node) -> F,
    ) -> JoinHandle<()> {
        let task = task(self.node(node).expect("the node is running").clone());
        let process = self.processes.get_mut(&node).expect("the node is running");
        process.next_turn = now();
        process.runtime.spawn(task)
    }
}
