//! `deltrie bench`: Larchmont's job, measured on a given cluster or on one started for the purpose.
//!
//! Only the report goes to standard output. The exit status is a failure if an answer was wrong or
//! the run could not finish, but not if it was merely slow.

mod flags;

use std::fs::File;
use std::io::{BufReader, BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::Cluster;
use futures::FutureExt;
use larchmont::bench::{Monitor, Process, Record, Report, Run};
use serde::Serialize;
use serde_json::Value;

use crate::local_cluster::{Layout, LocalCluster};
use crate::output::{self, remark, say};
use crate::process;
use crate::remote::{self, Status};
use flags::Flags;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    job: Job,
}

#[derive(clap::Subcommand)]
enum Job {
    /// Load parcels, keep three views fresh under a stream of updates, and check every answer
    Larchmont(Box<Flags>),
    /// Add up the records of a run's load machines into one report
    Report {
        /// What each load machine wrote with --record
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Also write the report as JSON
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
    },
}

/// The nodes that are up, and how many workers they have between them.
struct Target {
    addresses: Vec<String>,
    workers: u32,
    processes: Vec<Process>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments.job {
        Job::Larchmont(flags) => tokio::select! {
            // A run that is under way hears of it too, and first writes its record.
            biased;
            outcome = larchmont(&flags) => outcome,
            () = process::told_to_stop()?.then(|()| tokio::task::yield_now()) => bail!("interrupted"),
        },
        Job::Report { records, json } => {
            let records = records.iter().map(|path| read_record(path)).collect::<Result<Vec<_>>>()?;
            conclude(&Report::of(&records)?, Value::Null, json.as_deref())
        }
    }
}

async fn larchmont(flags: &Flags) -> Result<()> {
    if let Some(address) = &flags.at {
        return measure(flags, &discover(flags, address).await?).await;
    }
    // Not the system's temporary folder, which may be in memory, where a sync costs nothing.
    let parent = flags.local.dir.clone().map_or_else(std::env::current_dir, Ok)?;
    let dir = tempfile::Builder::new().prefix("deltrie-bench-").tempdir_in(&parent);
    let mut dir = dir.with_context(|| format!("cannot make a folder in {}; choose another --dir", parent.display()))?;
    dir.disable_cleanup(flags.local.keep);
    let layout = flags.local.layout(dir.path(), flags.credentials.clone());
    let mut cluster = LocalCluster::start(&layout).await?;
    for node in &cluster.nodes {
        remark!("node {}   pid {}   log {}", node.address, node.pid, node.log.display());
    }
    let target = local_target(&cluster, &layout);
    let outcome = tokio::select! {
        outcome = measure(flags, &target) => outcome,
        () = announce_exits(&mut cluster) => Err(anyhow::anyhow!("every node has stopped")),
    };
    cluster.stop().await;
    outcome
}

/// A run goes on without a node, so that its loss can be measured.
async fn announce_exits(cluster: &mut LocalCluster) {
    while !cluster.nodes.is_empty() {
        remark!("\n{}", cluster.next_exit().await);
    }
}

fn local_target(cluster: &LocalCluster, layout: &Layout) -> Target {
    Target {
        addresses: cluster.nodes.iter().map(|node| node.address.clone()).collect(),
        workers: (layout.nodes * layout.workers) as u32,
        processes: cluster.nodes.iter().map(|node| Process { pid: node.pid, dir: node.dir.clone() }).collect(),
    }
}

async fn discover(flags: &Flags, address: &str) -> Result<Target> {
    let status = Status::fetch(address, flags.login()?.as_ref()).await?;
    ensure!(status.ready, "node {address} is not ready: {}", status.why_not_ready());
    let mut addresses = Vec::from_iter(status.up().map(|node| node.address.clone()));
    addresses.sort();
    let workers = status.up().map(|node| node.workers.len() as u32).sum();
    Ok(Target { addresses, workers, processes: Vec::new() })
}

async fn measure(flags: &Flags, target: &Target) -> Result<()> {
    if let Some(cores) = &flags.load_cores {
        cores.pin_this_process()?;
    }
    let phases = flags.phases(target.workers)?;
    let monitor = Monitor::new(flags.settings(target.addresses.len() as u32, target.workers, &phases))?;
    let cluster = Cluster::new(&target.addresses, flags.login()?)?;
    let drive = async {
        let mut run = Run::prepare(cluster, &monitor, target.processes.clone()).await?;
        if flags.search {
            run.search(flags.mix, flags.seconds.into()).await?;
        } else {
            for phase in phases {
                run.phase(phase, u64::from(flags.give_up_s) * 1_000).await?;
            }
        }
        run.finish().await
    };
    let record = tokio::select! {
        record = drive => record,
        () = process::told_to_stop()? => Err(anyhow::anyhow!("interrupted")),
        never = show_progress(&monitor) => match never {},
    };
    if std::io::stderr().is_terminal() {
        _ = write!(std::io::stderr(), "{CLEAR_LINE}");
    }
    let record = record.unwrap_or_else(|why| monitor.abandoned(&why));
    if let Some(path) = &flags.record {
        write_json(path, &record)?;
    }
    if let Some((_, why)) = &record.abandoned
        && (flags.load_machines > 1 || record.phases.is_empty())
    {
        bail!("{why}");
    }
    if flags.load_machines > 1 {
        say!("This load machine is done. Give all their records to `deltrie bench report`.");
        return Ok(());
    }
    conclude(&Report::of(&[record])?, last_status(flags, target).await?, flags.json.as_deref())
}

const CLEAR_LINE: &str = "\r\x1b[K";

/// One line that changes on a terminal, and otherwise a line every few seconds.
async fn show_progress(monitor: &Monitor) -> std::convert::Infallible {
    let terminal = std::io::stderr().is_terminal();
    loop {
        tokio::time::sleep(Duration::from_millis(if terminal { 250 } else { 5_000 })).await;
        let (before, after) = if terminal { (CLEAR_LINE, "") } else { ("", "\n") };
        _ = write!(std::io::stderr(), "{before}{}{after}", monitor.progress());
    }
}

/// All that the first node to answer says, for the report.
async fn last_status(flags: &Flags, target: &Target) -> Result<Value> {
    let login = flags.login()?;
    for address in &target.addresses {
        if let Ok(status) = remote::call(address, login.as_ref(), "/status", None).await {
            return Ok(status);
        }
    }
    Ok(Value::Null)
}

fn conclude(report: &Report, status_at_end: Value, json: Option<&Path>) -> Result<()> {
    #[derive(Serialize)]
    struct Json<'a> {
        #[serde(flatten)]
        report: &'a Report,
        status_at_end: Value,
    }
    output::answer(report)?;
    json.map_or(Ok(()), |path| write_json(path, &Json { report, status_at_end }))?;
    if let Some(why) = report.answers.abandoned.first() {
        bail!("{why}");
    }
    ensure!(report.answers.right, "an answer was wrong, which voids the run");
    Ok(())
}

fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, value)?;
        Ok(file.flush()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn read_record(path: &Path) -> Result<Record> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    serde_json::from_reader(BufReader::new(file)).with_context(|| format!("{} is not a record", path.display()))
}
