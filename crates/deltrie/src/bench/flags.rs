//! The flags of `deltrie bench larchmont`. What is not given is Larchmont's full size, scaled to the workers.

use std::path::{Path, PathBuf};

use clap::value_parser;
use larchmont::bench::{Phase, Rate, Settings, count};
use larchmont::workload::{Format, Mix, Workload};

use crate::cores::Cores;
use crate::local_cluster::Layout;
use connectors::format::size::Size;

const FULL_SIZE_WORKERS: u32 = 128;
const FULL_SIZE_PRODUCERS: u32 = 400;
const FULL_SIZE_SUBSCRIBERS: u32 = 1_000;
const UPDATES_PER_S_PER_WORKER: u64 = 47_000;
/// One of each kind.
const FEWEST_SUBSCRIBERS: u32 = 3;

#[derive(clap::Args)]
pub struct Flags {
    /// Use the running cluster that this node belongs to, instead of starting one
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "LocalFlags")]
    pub at: Option<String>,
    /// The cores that the cluster given with --at has [default: one for each worker]
    #[arg(long, requires = "at", value_name = "COUNT")]
    cluster_cores: Option<u32>,
    /// Use TLS and passwords throughout, with the folder that `deltrie credentials` made
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Pin the load generator to these cores, such as 4-7
    #[arg(long, value_name = "LIST")]
    pub load_cores: Option<Cores>,
    /// Also write the report as JSON, with a timeline of every second
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,

    /// Parcels at the start, for each worker
    #[arg(long, help_heading = "Load", default_value = "23.4M", value_parser = count, value_name = "COUNT")]
    parcels_per_worker: u64,
    /// Updates a second in all, such as 2M, or max for as many as the cluster takes [default: 47k for each worker]
    #[arg(long, help_heading = "Load")]
    rate: Option<Rate>,
    /// What the updates are made of
    #[arg(long, help_heading = "Load", value_enum, default_value_t = Mix::Standard)]
    pub mix: Mix,
    /// How long the load lasts, or each trial of a search
    #[arg(long, help_heading = "Load", default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Several stretches of load in a row, such as standard:600,steady:1200,steady:60@2M
    #[arg(long, help_heading = "Load", value_delimiter = ',', conflicts_with_all = ["mix", "seconds", "search"])]
    phases: Vec<String>,
    /// Search for the highest rate that stays fresh
    #[arg(long, help_heading = "Load", conflicts_with_all = ["rate", "load_machines"])]
    pub search: bool,
    /// Spread parcels evenly over depots, to see what the hot one costs
    #[arg(long, help_heading = "Load")]
    even_depots: bool,
    /// Make the depot the key of the parcels table, and look no parcels up
    #[arg(long, help_heading = "Load")]
    keyed_by_depot: bool,
    /// Give the parcels table a primary key, and send each correction as one row, which still counts as two updates
    #[arg(long, help_heading = "Load", conflicts_with = "keyed_by_depot")]
    upserts: bool,
    /// The types of the columns
    #[arg(long, help_heading = "Load", value_enum, default_value_t = Format::Integers)]
    format: Format,
    /// Producers in all [default: 400 for 128 workers, and in proportion]
    #[arg(long, help_heading = "Load")]
    producers: Option<u32>,
    /// Subscribers in all [default: 1,000 for 128 workers, and in proportion]
    #[arg(long, help_heading = "Load")]
    subscribers: Option<u32>,
    /// Lookups of one parcel, each second, from each load machine
    #[arg(long, help_heading = "Load", default_value_t = 10)]
    lookups_per_s: u32,
    /// How often each producer has a batch due
    #[arg(long, help_heading = "Load", default_value_t = 50)]
    batch_ms: u32,
    /// Abandon a phase whose load is this far behind its schedule
    #[arg(long, help_heading = "Load", default_value_t = 120)]
    pub give_up_s: u32,
    #[arg(long, help_heading = "Load", default_value_t = 1)]
    seed: u64,

    /// Check answers under load this often, or with 0 only at the end [default: 60, or once in a shorter run]
    #[arg(long, help_heading = "Checks")]
    check_every_s: Option<u32>,
    /// A check under load reads about this many rows of a larger table or view, and others each time
    #[arg(long, help_heading = "Checks", default_value = "6M", value_parser = count, value_name = "COUNT")]
    check_rows: u64,

    /// How many machines share the load; run the same command on each
    #[arg(long, help_heading = "Several load machines", default_value_t = 1, requires_all = ["at", "record"])]
    pub load_machines: u32,
    /// Which of them this is, from 0
    #[arg(long, help_heading = "Several load machines", default_value_t = 0)]
    load_machine: u32,
    /// Write what this machine sent and saw, for `deltrie bench report`
    #[arg(long, help_heading = "Several load machines", value_name = "FILE")]
    pub record: Option<PathBuf>,

    #[command(flatten, next_help_heading = "The cluster to start")]
    pub local: LocalFlags,
}

#[derive(clap::Args)]
pub struct LocalFlags {
    /// How many nodes
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    /// Workers on each node
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    workers: u16,
    /// Divide the nodes among this many stand-in machines [default: one for each]
    #[arg(long)]
    machines: Option<u16>,
    /// Copies of each shard [default: 3, or as many as there are machines]
    #[arg(long)]
    copies: Option<u32>,
    /// Each node's memory limit, such as 4GiB
    #[arg(long)]
    memory: Option<Size>,
    /// Divide these cores among the nodes and pin them, such as 0-3
    #[arg(long, value_name = "LIST")]
    cores: Option<Cores>,
    /// The first port [default: any that are free]
    #[arg(long)]
    port: Option<u16>,
    /// Where to make the nodes' folder [default: the current folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Leave the nodes' data and logs behind
    #[arg(long)]
    pub keep: bool,
}

impl LocalFlags {
    pub fn layout(&self, dir: &Path, credentials: Option<PathBuf>) -> Layout {
        Layout {
            dir: dir.to_owned(),
            credentials,
            nodes: self.nodes.into(),
            workers: self.workers.into(),
            machines: self.machines.unwrap_or(self.nodes).into(),
            port: self.port,
            copies: self.copies.or((self.machines.unwrap_or(self.nodes) == 1).then_some(1)),
            memory: self.memory,
            cores: self.cores.clone(),
        }
    }
}

impl Flags {
    pub fn login(&self) -> anyhow::Result<Option<client::Login>> {
        crate::remote::administrator(self.credentials.as_ref())
    }

    pub fn phases(&self, workers: u32) -> anyhow::Result<Vec<Phase>> {
        let rate = self.rate.unwrap_or(Rate::PerSecond(UPDATES_PER_S_PER_WORKER * u64::from(workers)));
        if self.phases.is_empty() {
            return Ok(vec![Phase { mix: self.mix, seconds: self.seconds.into(), rate }]);
        }
        self.phases.iter().map(|text| Phase::parse(text, rate).map_err(anyhow::Error::msg)).collect()
    }

    pub fn settings(&self, nodes: u32, workers: u32, phases: &[Phase]) -> Settings {
        let subscribers = (FULL_SIZE_SUBSCRIBERS * workers).div_ceil(FULL_SIZE_WORKERS).max(FEWEST_SUBSCRIBERS);
        let seconds: u64 = phases.iter().map(|phase| phase.seconds).sum();
        let pinned = self.local.cores.as_ref().map(|cores| cores.count() as u32);
        Settings {
            workload: Workload {
                seed: self.seed,
                parcels: self.parcels_per_worker * u64::from(workers),
                shares: self.producers.unwrap_or(producers(nodes, workers)),
                even_depots: self.even_depots,
            },
            format: self.format,
            hot: phases.iter().any(|phase| phase.mix.is_hot()),
            keyed_by_depot: self.keyed_by_depot,
            upserts: self.upserts,
            subscribers: self.subscribers.unwrap_or(subscribers),
            workers,
            cores: pinned.or(self.cluster_cores).unwrap_or(workers),
            machine: self.load_machine,
            machines: self.load_machines,
            batch_ms: self.batch_ms.into(),
            check_every_s: self.check_every_s.map_or((seconds / 2 + 1).min(60), u64::from),
            check_rows: self.check_rows,
            lookups_per_s: if self.keyed_by_depot { 0 } else { self.lookups_per_s },
        }
    }
}

/// Below full size, rounded so that every node has as many.
fn producers(nodes: u32, workers: u32) -> u32 {
    let in_proportion = (FULL_SIZE_PRODUCERS * workers).div_ceil(FULL_SIZE_WORKERS);
    if workers < FULL_SIZE_WORKERS { in_proportion - in_proportion % nodes.max(1) } else { in_proportion }
}
