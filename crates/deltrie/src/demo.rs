//! `deltrie demo`: a cluster on this machine under Larchmont's load, with its views changing on the screen.
//!
//! It is a small benchmark run: the same producers, subscribers and oracle. Nothing is left behind.

mod keys;
mod names;

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use arrow::util::pretty::pretty_format_batches;
use client::{Client, Cluster};
use larchmont::bench::{Monitor, Phase, Rate, Report, Run, Settings, Stage, count, grouped};
use larchmont::workload::{Format, Mix, Workload};
use tokio::sync::{mpsc, watch};

use crate::local_cluster::{Layout, LocalCluster, USUAL_PORT, ports_are_free};
use crate::output::{self, say};
use crate::process;
use keys::Key;

const NODES: u32 = 3;
const GIVE_UP_MS: u64 = 60_000;
const TO_TOP: &str = "\x1b[H";
const CLEAR_REST_OF_LINE: &str = "\x1b[K";
const CLEAR_REST_OF_SCREEN: &str = "\x1b[J";

/// The load is offered in stretches of this length, so that it can end soon when asked to.
const STRETCH_S: u64 = 2;

/// Each view, what it is, and what is shown of it. With three rows of each, the screen has 24 lines.
const PANELS: [(&str, &str, &str); 3] = [
    (
        "depot_inventory",
        "undelivered parcels by depot and status",
        "SELECT d.name AS depot, s.name AS status, parcels, div(weight_g, 1000) AS kilograms
         FROM depot_inventory JOIN depot_names d USING (depot_id) JOIN status_names s USING (status)
         ORDER BY parcels DESC, 1, 2 LIMIT 3",
    ),
    (
        "late_parcels",
        "parcels joined with routes that will arrive too late",
        "SELECT parcel_id, name AS depot, route_id, late_by
         FROM (SELECT * FROM late_parcels ORDER BY parcel_id DESC LIMIT 3) late JOIN depot_names USING (depot_id)
         ORDER BY parcel_id DESC",
    ),
    (
        "customer_totals",
        "parcels and charges by customer",
        "SELECT * FROM customer_totals ORDER BY parcels DESC, customer_id LIMIT 3",
    ),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Stop after this long, and check every answer
    #[arg(long, default_value_t = 3_600, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Updates a second
    #[arg(long, default_value = "100k")]
    rate: Rate,
    /// Parcels in the table
    #[arg(long, default_value = "1M", value_parser = count)]
    parcels: u64,
    /// The first port; each node takes the next four [default: 7400 if it is free]
    #[arg(long)]
    port: Option<u16>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let stop = process::told_to_stop()?;
    let dir = tempfile::Builder::new().prefix("deltrie-demo-").tempdir()?;
    let usual_port = ports_are_free(USUAL_PORT, NODES as usize).then_some(USUAL_PORT);
    let layout = Layout {
        dir: dir.path().to_owned(),
        nodes: NODES as usize,
        workers: 1,
        credentials: None,
        machines: NODES as usize,
        port: arguments.port.or(usual_port),
        copies: None,
        memory: None,
        cores: None,
    };
    say!("Starting {NODES} nodes on this machine");
    let mut nodes = LocalCluster::start(&layout).await?;
    let outcome = tokio::select! {
        () = stop => Ok(()),
        outcome = perform(&arguments, &layout, &mut nodes) => outcome,
    };
    nodes.stop().await;
    outcome
}

async fn perform(arguments: &Arguments, layout: &Layout, nodes: &mut LocalCluster) -> Result<()> {
    let addresses: Vec<_> = nodes.nodes.iter().map(|node| node.address.clone()).collect();
    let cluster = Cluster::new(&addresses, None)?;
    let monitor = Monitor::new(settings(arguments.parcels))?;
    names::create(&cluster.client(0)).await?;
    let keys = keys::listen();
    let (next_footer, shown_footer) = watch::channel(footer(nodes, keys.is_some()));
    let screen = Screen { footer: shown_footer, client: cluster.client(0), monitor: monitor.clone() };
    let is_finishing = Cell::new(false);
    let drive = async {
        let mut run = Run::prepare(cluster, &monitor, Vec::new()).await?;
        let mut left_s = u64::from(arguments.seconds);
        loop {
            let seconds = left_s.min(STRETCH_S);
            run.phase(Phase { mix: Mix::Steady, seconds, rate: arguments.rate }, GIVE_UP_MS).await?;
            left_s -= seconds;
            if left_s == 0 || is_finishing.get() {
                return run.finish().await;
            }
        }
    };
    let mut record = tokio::select! {
        record = drive => record?,
        () = screen.keep_drawing() => return Ok(()),
        Err(error) = tend(layout, nodes, keys, &is_finishing, next_footer) => return Err(error),
    };
    record.phases.dedup_by(|next, whole| {
        (whole.end_ms, whole.finished) = (next.end_ms, whole.finished && next.finished);
        whole.phase.seconds += next.phase.seconds;
        true
    });
    let report = Report::of(&[record])?;
    output::answer(format_args!("\n{report}"))?;
    ensure!(report.answers.right, "an answer was wrong");
    Ok(())
}

/// Does what the `keys` ask for, and keeps the footer true. It returns only if the cluster can't go on.
async fn tend(
    layout: &Layout,
    nodes: &mut LocalCluster,
    mut keys: Option<mpsc::UnboundedReceiver<Key>>,
    is_finishing: &Cell<bool>,
    next_footer: watch::Sender<String>,
) -> Result<()> {
    let first_port = nodes.nodes[0].port as u16;
    loop {
        let is_whole = nodes.nodes.len() == layout.nodes;
        tokio::select! {
            obituary = nodes.next_exit() => ensure!(is_whole, "{obituary}\nA cluster of {NODES} can't go on without two of them"),
            Some(key) = async { keys.as_mut()?.recv().await } => match key {
                Key::Toggle if is_whole => nodes.kill_last().await,
                Key::Toggle => nodes.start_missing(layout, first_port)?,
                Key::Finish => is_finishing.set(true),
            },
        }
        next_footer.send_replace(footer(nodes, keys.is_some()));
    }
}

fn settings(parcels: u64) -> Settings {
    Settings {
        workload: Workload { seed: 1, parcels, shares: NODES, even_depots: false },
        format: Format::Integers,
        hot: false,
        keyed_by_depot: false,
        upserts: false,
        subscribers: 9,
        workers: NODES,
        cores: NODES,
        machine: 0,
        machines: 1,
        batch_ms: 50,
        check_every_s: 30,
        check_rows: parcels,
        lookups_per_s: 0,
    }
}

/// Names only nodes that live. The pid of one that has died may come to be another program's.
fn footer(nodes: &LocalCluster, has_keys: bool) -> String {
    let first = &nodes.nodes[0];
    let dare = match nodes.nodes.get(NODES as usize - 1) {
        Some(_) if has_keys => "Enter kills a node; q, Enter checks and ends".to_owned(),
        None if has_keys => "One node is down. Enter starts it again.".to_owned(),
        Some(last) => format!("Break a node: kill -9 {}", last.pid),
        None => "One node is down, and the others go on".to_owned(),
    };
    format!(
        "Connect   psql postgresql://deltrie@{}/deltrie\n\
         Follow    COPY (SUBSCRIBE depot_inventory) TO STDOUT;\n\
         Watch     http://127.0.0.1:{}   {dare}",
        first.address,
        first.port + 2,
    )
}

struct Screen {
    footer: watch::Receiver<String>,
    client: Client,
    monitor: Monitor,
}

impl Screen {
    /// Redraws in place on a terminal, and otherwise prints a frame every few seconds. Returns once no one reads.
    async fn keep_drawing(mut self) {
        let terminal = io::stdout().is_terminal();
        let mut panels = String::new();
        loop {
            let running = matches!(self.monitor.progress().stage, Stage::Running(_));
            // While a failure is being handled the last rows stay, and the heading shows their age.
            match tokio::time::timeout(Duration::from_secs(1), self.panels(running)).await {
                Ok(Ok(fresh)) => panels = fresh,
                _ => self.client.move_on().await,
            }
            let frame = format!("{}\n{panels}\n{}\n", self.heading(), *self.footer.borrow());
            let frame = if terminal {
                format!("{TO_TOP}{}{CLEAR_REST_OF_SCREEN}", frame.replace('\n', &format!("{CLEAR_REST_OF_LINE}\n")))
            } else {
                frame + "\n"
            };
            if (terminal || running) && write!(io::stdout(), "{frame}").and_then(|()| io::stdout().flush()).is_err() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(if running && !terminal { 2_000 } else { 250 })).await;
        }
    }

    fn heading(&self) -> String {
        let progress = self.monitor.progress();
        match (progress.stage, progress.freshness_ms) {
            (Stage::Running(_), Some(freshness_ms)) => format!(
                "Larchmont Freight: {} updates/s saved, views {freshness_ms} ms behind. Ctrl-C stops.",
                grouped(progress.updates_per_s)
            ),
            _ => format!("Larchmont Freight: {progress}"),
        }
    }

    async fn panels(&mut self, running: bool) -> Result<String> {
        let mut panels = String::new();
        for (view, meaning, sql) in PANELS.into_iter().filter(|_| running) {
            let mut batches = Vec::new();
            let keep = |batch| {
                batches.push(batch);
                Ok(())
            };
            self.client.query(sql, None, keep).await?;
            panels += &format!("\n{view}: {meaning}\n");
            let table = pretty_format_batches(&batches)?.to_string();
            panels
                .extend(table.lines().filter(|line| !line.starts_with('+')).map(|line| line.replace('|', " ") + "\n"));
        }
        Ok(panels)
    }
}
