//! `deltrie status`: what one node knows of its cluster.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use crate::output;
use crate::remote::{self, NodeStatus, Remote, Status, Straggler};
use connectors::format::size::Size;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    remote: Remote,
    /// Print the node's answer as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(Arguments { remote, json }: Arguments) -> anyhow::Result<()> {
    let login = remote.login()?;
    if json {
        output::answer(remote::call(&remote.at, login.as_ref(), "/status", None).await?)
    } else {
        output::answer(Status::fetch(&remote.at, login.as_ref()).await?)
    }
}

impl Display for Status {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { time, generation, shards, shards_short_of_copies, shards_moving, .. } = self;
        if self.ready {
            writeln!(
                f,
                "Ready: time {time}, generation {generation}, {shards_short_of_copies} shards short of copies"
            )?;
            self.waiting.iter().try_for_each(|why| writeln!(f, "Writes are refused: {why}"))?;
            if *shards_moving > 0 {
                writeln!(f, "Moving: {shards_moving} of {shards} shards")?;
            }
        } else {
            // Its counts of shards are those of a generation that has ended, so they are left out.
            writeln!(f, "Not ready: {}", self.why_not_ready())?;
            if *time > 0 {
                writeln!(f, "It last knew of time {time}, in generation {generation}")?;
            }
        }
        self.troubles.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        let mut builds = BTreeMap::<&str, Vec<&str>>::new();
        for node in self.nodes.iter().filter(|node| !node.build.is_empty()) {
            builds.entry(&node.build).or_default().push(&node.address);
        }
        for (build, nodes) in builds.iter().filter(|_| builds.len() > 1) {
            writeln!(f, "Upgrading: build {build} runs on {}", nodes.join(", "))?;
        }
        let upgraded = self.nodes.iter().filter(|node| node.version > self.version).count();
        // A cluster is founded at the oldest version, and raises it by itself. An upgrade takes a new generation.
        if self.ready && upgraded > 0 && *generation > 1 {
            let nodes = self.nodes.len();
            writeln!(
                f,
                "Upgrading: the cluster has version {}, and {upgraded} of {nodes} nodes a newer one",
                self.version
            )?;
        }
        if !self.pinned.is_empty() {
            writeln!(f, "Still at an earlier version: {}", self.pinned.join(", "))?;
        }
        for Straggler { address, shed, cause, remedy } in &self.stragglers {
            writeln!(f, "{address} {} ticks up, because {cause}. {remedy}.", if *shed { "held" } else { "holds" })?;
        }
        for address in &self.foreign_nodes {
            writeln!(f, "{address} has called with the data of another cluster, perhaps one that this has replaced")?;
        }
        row(f, ["NODE", "MACHINE", "STATE", "WORKERS", "UPDATES", "STORED"])?;
        self.nodes.iter().try_for_each(|node| node_row(f, node))
    }
}

fn node_row(f: &mut Formatter, node: &NodeStatus) -> fmt::Result {
    let NodeStatus { address, machine, up, draining, shed, workers, .. } = node;
    if !up {
        return row(f, [address, machine, if *shed { "shed" } else { "down" }, "-", "-", "-"]);
    }
    let updates: u64 = workers.iter().map(|worker| worker.stored_updates).sum();
    let stored = Size { bytes: workers.iter().map(|worker| worker.stored_bytes).sum() };
    let state = if *draining { "draining" } else { "up" };
    row(f, [address, machine, state, &workers.len().to_string(), &updates.to_string(), &stored.to_string()])
}

fn row(f: &mut Formatter, [node, machine, state, workers, updates, stored]: [&str; 6]) -> fmt::Result {
    write!(f, "\n{node:<22} {machine:<16} {state:<8} {workers:>7} {updates:>14} {stored:>11}")
}
