//! Puts a node together, and starts its tasks.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use control::{Control, Witnessed};
use exchange::{ClusterId, Network, NetworkConfig};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sql::{Error, Result, SqlState};
use store::{Folder, Store};
use tokio::sync::mpsc;

use crate::core::{Core, blocking};
use crate::history::History;
use crate::memory::Memory;
use crate::memory::spill::Spill;
use crate::read::Serving;
use crate::replicas::Replication;
use crate::status::Meters;
use crate::tick::{Report, Shell};
use crate::workers::Workers;
use crate::write::Ingest;
use crate::{Config, blame, healing, history, status, system};

const SYSTEM_ERROR: SqlState = SqlState::new(b"58000");

/// A whole node. Only what speaks for all of it sees this: its handle, its status, and the shell of its driver.
pub struct Parts {
    pub config: Config,
    pub core: Arc<Core>,
    pub network: Network,
    pub workers: Arc<Workers>,
    pub memory: Arc<Memory>,
    pub ingest: Arc<Ingest>,
    pub replication: Arc<Replication>,
    pub serving: Arc<Serving>,
    pub meters: Meters,
    pub history: Mutex<History>,
    /// See [`healing`].
    pub has_healed: AtomicBool,
}

/// It is boxed so that it is compiled in this crate, and not in its caller.
pub fn start(config: Config) -> BoxFuture<'static, Result<Arc<Parts>>> {
    Box::pin(assemble(config))
}

async fn assemble(config: Config) -> Result<Arc<Parts>> {
    let dir = config.dir.clone();
    let (folder, store) = blocking(move || {
        let folder = Folder::open(dir)?;
        let store = Store::open_in(&folder)?;
        Ok::<_, store::Error>((folder, store))
    })
    .await
    .map_err(fatal)?;
    blame::start(&config.dir).map_err(fatal)?;
    let Config { address, listen_everywhere, tls, build, upgrade, .. } = config.clone();
    let evaluator = sql::evaluator_id();
    let network = Network::bind(NetworkConfig { address, listen_everywhere, tls, evaluator, build, upgrade })
        .await
        .map_err(fatal)?;
    let limit_bytes = config.memory_bytes.unwrap_or_else(system::available_bytes);
    let memory = Arc::new(Memory::new(limit_bytes).shared_by(config.workers.max(1)));
    let joining = control_config(&config, &memory, &folder, &store).map_err(fatal)?;
    let (control, directives) = Control::start(joining, network.clone()).await.map_err(fatal)?;
    control.blame(blame::recent());

    let (reports, heard) = mpsc::unbounded_channel();
    let reporting = reports.clone();
    let report = move |generation, event| _ = reporting.send((generation, Report::Worker(event)));
    let spill = Spill::open(&folder, store.clone(), memory.clone(), config.workers.max(1));
    let workers = Arc::new(Workers::start(config.workers.max(1), &memory, spill, report).map_err(fatal)?);
    let core = Arc::new(Core::new(control));
    let replication = Replication::start(&core, network.clone(), workers.clone(), memory.clone(), folder, store);
    let serving = Serving::start(core.clone(), network.clone(), workers.clone(), memory.clone());
    let ingest = Arc::new(Ingest::new(core.clone(), serving.clone(), memory.clone(), &config));
    let parts = Arc::new(Parts {
        meters: Meters::default(),
        history: Mutex::default(),
        has_healed: AtomicBool::new(false),
        config,
        core,
        network,
        workers,
        memory,
        ingest,
        replication,
        serving,
    });
    tokio::spawn(parts.memory.clone().give_back_idle());
    tokio::spawn(parts.ingest.clone().trim_idle_producers(parts.workers.clone(), parts.config.producer_idle_time));
    status::serve(&parts);
    tokio::spawn(history::keep(parts.clone()));
    tokio::spawn(parts.workers.tracer.clone().keep_beat());
    tokio::spawn(healing::watch(parts.clone()));

    let running = parts.clone();
    let drive = tokio::spawn(async move {
        join(&running).await?;
        Err::<(), _>(Shell::new(running, reports).drive(directives, heard).await)
    });
    let watching = parts.core.clone();
    tokio::spawn(async move {
        let failure = tokio::select! {
            ended = drive => ended.map_or_else(Error::internal, Result::unwrap_err),
            failure = watching.control.failure() => fatal(failure),
        };
        watching.progress.send_modify(|progress| (progress.failure, progress.ticking) = (Some(failure), false));
    });
    Ok(parts)
}

/// Waits for the cluster, and binds the folder to it before anything of that cluster is written there.
async fn join(parts: &Parts) -> Result<()> {
    let cluster = parts.core.control.cluster().await.map_err(fatal)?;
    let replication = parts.replication.clone();
    blocking(move || replication.set_cluster(cluster.0)).await.map_err(fatal)
}

fn control_config(config: &Config, memory: &Memory, folder: &Folder, store: &Store) -> store::Result<control::Config> {
    let (generation, time) = store.witnessed();
    Ok(control::Config {
        dir: folder.subfolder("coordinator")?,
        address: config.address.clone(),
        machine: config.machine.clone(),
        zone: config.zone.clone(),
        workers: config.workers.max(1) as u32,
        capacity_bytes: memory.capacity_bytes(),
        seeds: config.seeds.clone(),
        disk_never_goes_back: config.disk_never_goes_back,
        copies: config.copies,
        witnessed: Witnessed { generation, time },
        cluster: folder.cluster().map(ClusterId),
    })
}

fn fatal(why: impl Display) -> Error {
    Error::new(SYSTEM_ERROR, why.to_string())
}
