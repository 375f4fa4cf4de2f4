//! `deltrie node`: one node and its four ports.
//!
//! Beyond loopback a node starts only with credentials, or when told in so many words to go without.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use gateway::{Credentials, Limits, Ports};
use node::{Address, Node, Upgrade};
use tracing_subscriber::EnvFilter;

use crate::process;
use connectors::format::size::Size;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where this node keeps its data
    #[arg(long, env = "DELTRIE_DIR")]
    dir: PathBuf,
    /// The name or address by which others reach this node
    #[arg(long, env = "DELTRIE_HOST", default_value = "127.0.0.1")]
    host: String,
    /// The port for Postgres. The next three are for Flight, HTTP and peers
    #[arg(long, env = "DELTRIE_PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=65_532))]
    port: u16,
    /// Nodes through which to find the cluster; the same on every node
    #[arg(long, env = "DELTRIE_SEEDS", value_name = "H:P,...", value_delimiter = ',', required = true)]
    seeds: Vec<Address>,
    /// Known only so that its refusal can name `deltrie init`
    #[arg(long, env = "DELTRIE_EXPECT", hide = true)]
    expect: Option<Option<String>>,
    /// Trust this disk after a restart, so that a majority of such nodes go on without the rest. Restoring it from a
    /// snapshot or a backup can then lose acknowledged writes
    #[arg(long, env = "DELTRIE_DISK_NEVER_GOES_BACK", value_parser = clap::builder::BoolishValueParser::new())]
    disk_never_goes_back: bool,
    /// Lets nodes of these two builds work together, and use each other's saved views. `deltrie --version` prints a build
    #[arg(long, env = "DELTRIE_UPGRADE", value_name = "OLD,NEW")]
    upgrade: Option<Upgrade>,
    /// Copies go on different machines [default: the host's name, or in a container its boot id]
    #[arg(long, env = "DELTRIE_MACHINE")]
    machine: Option<String>,
    /// The machines that may fail together, such as an availability zone or a rack. Copies and voters are spread over zones
    #[arg(long, env = "DELTRIE_ZONE")]
    zone: Option<String>,
    /// Threads that keep tables and views [default: one for each core]
    #[arg(long, env = "DELTRIE_WORKERS", value_parser = clap::value_parser!(u16).range(1..))]
    workers: Option<u16>,
    /// Copies of each shard, up to 7, the most voters that hold the catalog [default: 3, or 2 on two machines]
    #[arg(long, env = "DELTRIE_COPIES", value_parser = clap::value_parser!(u32).range(1..=7))]
    copies: Option<u32>,
    /// The limit on the whole process's memory, such as 2GiB [default: the container's limit, or the machine's memory]
    #[arg(long, env = "DELTRIE_MEMORY")]
    memory: Option<Size>,
    /// The folder made by `deltrie credentials`. Turns on TLS and passwords
    #[arg(long, env = "DELTRIE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Serve beyond loopback without credentials: anyone who can connect may do anything
    #[arg(long, env = "DELTRIE_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
    /// Listen on every interface, as behind a proxy or in a container, and not only on --host
    #[arg(long, env = "DELTRIE_LISTEN_EVERYWHERE", value_parser = clap::builder::BoolishValueParser::new())]
    listen_everywhere: bool,
    /// Clients' connections to each port
    #[arg(long, env = "DELTRIE_MAX_CONNECTIONS", default_value_t = 4096)]
    max_connections: u32,
    /// Seconds that one query or write may take
    #[arg(long, env = "DELTRIE_MAX_QUERY_SECONDS", default_value_t = 3600)]
    max_query_seconds: u32,
    /// Seconds without a batch after which only a producer's last batch is remembered, and not its last 1,024
    #[arg(long, env = "DELTRIE_PRODUCER_IDLE_SECONDS", default_value_t = 7 * 24 * 3600, value_parser = clap::value_parser!(u32).range(1..))]
    producer_idle_seconds: u32,
    /// Write the log as lines of JSON. DELTRIE_LOG chooses what is logged
    #[arg(long, env = "DELTRIE_LOG_JSON", value_parser = clap::builder::BoolishValueParser::new())]
    log_json: bool,
}

impl Arguments {
    /// The cores to size pools of threads for. Each thread keeps some memory, so a node with few workers has few.
    pub fn cores(&self) -> usize {
        process::cores().min(self.workers.map_or(usize::MAX, |workers| 2 * usize::from(workers)))
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(
        arguments.expect.is_none(),
        "a node takes no --expect or DELTRIE_EXPECT. Start it without, and found a new cluster with \
         `deltrie init --at H:P --expect N`"
    );
    let stop = process::told_to_stop()?;
    start_log(arguments.log_json);
    process::abort_on_panic();
    let credentials = credentials(&arguments).await?;
    let config = node_config(&arguments, credentials.as_ref());
    let (address, build) = (config.address.clone(), config.build);
    if !arguments.listen_everywhere {
        check_is_reached(&address, &config.seeds).await?;
    }
    if let Some(upgrade) = config.upgrade.filter(|upgrade| upgrade.partner_of(build).is_none()) {
        tracing::warn!(%upgrade, %build, "--upgrade does not name this build, and has no effect");
    }
    let limits = Limits {
        connections: process::connections_within_open_files(arguments.max_connections as usize),
        query_time: Duration::from_secs(arguments.max_query_seconds.into()),
    };
    let (secure, sql_runtime) = (credentials.is_some(), process::sql_runtime(arguments.cores())?);
    let interface = if arguments.listen_everywhere { node::sockets::EVERYWHERE } else { address.host() };
    let mut ports = Ports::bind(interface, &address, gateway::Config { credentials, limits, sql_runtime }).await?;
    let node = ports.answer_checks_during(Node::start(config)).await.map_err(in_full)?;
    tracing::info!(%address, secure, version = env!("CARGO_PKG_VERSION"), %build, "listening");
    tokio::select! {
        outcome = ports.serve(node.clone()) => outcome.context("a port has failed"),
        error = node.failed() => Err(in_full(error)),
        () = stop => {
            tracing::info!("stopping, because a signal asked for it");
            Ok(())
        }
    }
}

async fn credentials(arguments: &Arguments) -> anyhow::Result<Option<Credentials>> {
    if let Some(dir) = &arguments.credentials {
        return Credentials::load(dir).map(Some).context("cannot load the credentials");
    }
    let host = &arguments.host;
    let addresses = tokio::net::lookup_host((host.trim_matches(['[', ']']), arguments.port)).await;
    let mut addresses = addresses.with_context(|| format!("cannot find the host \"{host}\""))?;
    ensure!(
        arguments.insecure || !arguments.listen_everywhere && addresses.all(|address| address.ip().is_loopback()),
        "other machines could reach this node, so it needs --credentials (make them with `deltrie credentials`). \
         On a network that you trust, --insecure goes without"
    );
    Ok(None)
}

/// Installers put a machine's own name at a loopback address in /etc/hosts. A node that listened only there would wait
/// for its peers for good.
async fn check_is_reached(own: &Address, seeds: &[Address]) -> anyhow::Result<()> {
    /// A node must start while names can't be looked up.
    const LOOKUP_TIME: Duration = Duration::from_secs(2);
    let is_loopback = async |node: &Address| {
        let found = tokio::time::timeout(LOOKUP_TIME, tokio::net::lookup_host((node.host(), node.port()))).await;
        Some(found.ok()?.ok()?.all(|address| address.ip().is_loopback()))
    };
    if is_loopback(own).await != Some(true) {
        return Ok(());
    }
    let host = own.host();
    let problem = format!("--host {host} is a loopback address here, so no other machine can reach this node");
    let advice = "Give its real address in --host or in /etc/hosts, or add --listen-everywhere";
    let others = futures::future::join_all(seeds.iter().filter(|seed| *seed != own).map(&is_loopback)).await;
    let are_elsewhere = others.contains(&Some(false)) && !others.contains(&Some(true));
    ensure!(!are_elsewhere, "{problem}, and its seeds are on others. {advice}");
    if host != "localhost" && host.parse::<std::net::IpAddr>().is_err() {
        tracing::warn!("{problem}. {advice}");
    }
    Ok(())
}

fn node_config(arguments: &Arguments, credentials: Option<&Credentials>) -> node::Config {
    let host_name = || whoami::hostname().unwrap_or_else(|_| arguments.host.clone());
    node::Config {
        dir: arguments.dir.clone(),
        address: Address::new(arguments.host.trim_matches(['[', ']']), arguments.port),
        seeds: arguments.seeds.clone(),
        disk_never_goes_back: arguments.disk_never_goes_back,
        machine: arguments.machine.clone().or_else(host_of_container).unwrap_or_else(host_name),
        // Kubernetes gives an empty one for a label that is missing.
        zone: arguments.zone.clone().filter(|zone| !zone.is_empty()),
        workers: arguments.workers.map_or_else(process::cores, usize::from),
        copies: arguments.copies,
        sealing_keys: credentials.map(Credentials::sealing_keys).unwrap_or_default(),
        memory_bytes: arguments.memory.map(|memory| memory.bytes),
        producer_idle_time: Duration::from_secs(arguments.producer_idle_seconds.into()),
        listen_everywhere: arguments.listen_everywhere,
        tls: credentials.map(Credentials::for_peers),
        build: env!("DELTRIE_BUILD").parse().expect("the build script prints a build"),
        upgrade: arguments.upgrade,
    }
}

/// Containers have names of their own, but those on one host share its kernel. There is nothing outside a container.
fn host_of_container() -> Option<String> {
    /// Linux always gives this number to the namespace that has the host's own name.
    const HOSTS_NAMESPACE: &str = "uts:[4026531838]";
    std::fs::read_link("/proc/self/ns/uts").ok().filter(|namespace| namespace.as_os_str() != HOSTS_NAMESPACE)?;
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("boot-{}", boot_id.get(..8)?))
}

fn start_log(json: bool) {
    let filter = EnvFilter::try_from_env("DELTRIE_LOG").unwrap_or_else(|_| "info,openraft=off".into());
    // Reporting that a line could not be written would panic, and a full disk or a closed pipe must not stop a node.
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    if json { log.json().init() } else { log.with_ansi(std::io::stderr().is_terminal()).init() }
}

fn in_full(error: sql::Error) -> anyhow::Error {
    let sentences = [Some(error.message), error.detail, error.hint].into_iter().flatten();
    anyhow!(sentences.map(|sentence| sentence.trim_end_matches('.').to_owned()).collect::<Vec<_>>().join(". "))
}
