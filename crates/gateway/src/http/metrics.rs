//! One node's figures in Prometheus's format. A scrape asks no other node, so it costs the same in any cluster.

use std::fmt;
use std::sync::Arc;

use node::{ArrangementStatus, NodeStatus, Sample, Status, TaskStatus, WorkerStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use session::Frontend;
use session::monitor::View;
use sql::Connector;

/// A name, its type, its help, and how to read it.
type Metric<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);
type Labels = Vec<(&'static str, String)>;

const CLUSTER: [Metric<Status>; 8] = [
    ("shards_moving", Gauge, "Shards on their way to other nodes", |status| status.shards_moving as f64),
    ("taking_writes", Gauge, "1 if it is ready, and has the room and the machines", |status| {
        u8::from(status.ready && status.waiting.is_none()).into()
    }),
    ("ready", Gauge, "1 if this node is in a cluster that commits ticks", |status| u8::from(status.ready).into()),
    ("committed_time_seconds", Gauge, "The last committed time", |status| status.time as f64 / 1e3),
    ("generation", Gauge, "Rises with each change of members or owners", |status| status.generation as f64),
    ("shards_short_of_copies", Gauge, "Shards with too few copies", |status| status.shards_short_of_copies as f64),
    ("shards_in_one_zone", Gauge, "Shards that one zone has all copies of", |status| status.shards_in_one_zone as f64),
    ("shards_missing", Gauge, "Shards with no good copy in reach", |status| status.missing.len() as f64),
];

const NODE: [Metric<NodeStatus>; 17] = [
    ("sent_bytes", Counter, "Sent to other nodes", |node| node.traffic.bytes as f64),
    ("acknowledged_updates", Counter, "Updates acknowledged here", |node| node.acknowledged_updates as f64),
    ("ticks", Counter, "Ticks committed", |node| node.ticks as f64),
    ("last_tick_seconds", Gauge, "From the last tick's opening to its commit", |node| node.last_tick_ms / 1e3),
    ("last_sync_seconds", Gauge, "The last tick's write and sync", |node| node.last_sync_ms / 1e3),
    ("queued_bytes", Gauge, "Input that is not yet acknowledged", |node| node.queued_bytes as f64),
    ("resident_bytes", Gauge, "The process's memory", |node| node.resident_bytes as f64),
    ("memory_limit_bytes", Gauge, "The limit on it", |node| node.memory_limit_bytes.unwrap_or(0) as f64),
    ("disk_bytes", Gauge, "Logs, snapshots and scratch files", |node| node.disk_bytes as f64),
    ("producers", Gauge, "Open streams of producers", |node| node.producers as f64),
    ("lookups", Counter, "Queries answered by the short path for lookups", |node| node.lookups as f64),
    ("ranges", Counter, "Scans answered by the order of keys", |node| node.ranges as f64),
    ("subscribers", Gauge, "Open subscriptions", |node| node.subscribers as f64),
    ("scratch_bytes", Gauge, "Files of rows that don't fit in memory", |node| node.scratch_bytes as f64),
    ("cache_hits", Counter, "Chunks on disk that probes found in the cache", |node| node.cache_hits as f64),
    ("cache_misses", Counter, "Chunks on disk that probes had to read", |node| node.cache_misses as f64),
    ("cold_read_bytes", Counter, "Read of rows on disk", |node| node.cold_read_bytes as f64),
];

const WORKER: [Metric<WorkerStatus>; 10] = [
    ("worker_late", Gauge, "1 if it did not answer, and its figures are old", |worker| u8::from(worker.late).into()),
    ("worker_stored_bytes", Gauge, "Bytes in all arrangements", |worker| worker.stored_bytes as f64),
    ("worker_stored_updates", Gauge, "Updates in all arrangements", |worker| worker.stored_updates as f64),
    ("worker_live_bytes", Gauge, "Bytes once all is merged, estimated", |worker| worker.live_bytes as f64),
    ("worker_longest_step_seconds", Gauge, "The longest step's CPU time", |worker| worker.longest_step_ms / 1e3),
    ("worker_cpu_seconds", Counter, "CPU time used", |worker| worker.cpu_seconds),
    ("worker_busy_ratio", Gauge, "The share of the last few seconds in which it had work", |worker| worker.busy_share),
    ("worker_recomputations", Counter, "Views that could not be taken over", |worker| worker.recomputations as f64),
    ("worker_cold_bytes", Gauge, "Stored bytes that are on disk", |worker| worker.cold_bytes as f64),
    ("worker_disk_wait_ratio", Gauge, "The share of its time spent waiting for rows on disk", |worker| {
        worker.disk_wait_share
    }),
];

const ARRANGEMENT: [Metric<ArrangementStatus>; 8] = [
    ("arrangement_trailing", Gauge, "1 while it is built or caught up", |part| u8::from(part.trailing).into()),
    ("arrangement_failed", Gauge, "1 if it can't be read", |part| u8::from(part.failure.is_some()).into()),
    ("arrangement_hot_keys", Gauge, "Keys spread over all workers", |part| part.hot_keys as f64),
    ("arrangement_stored_bytes", Gauge, "Bytes stored", |part| part.stored_bytes as f64),
    ("arrangement_stored_updates", Gauge, "Updates stored", |part| part.stored_updates as f64),
    ("arrangement_batches", Gauge, "Batches in the spine", |part| part.batches as f64),
    ("negative_rows", Gauge, "Negative rows, as of the last full merge", |part| part.negative_rows as f64),
    ("arrangement_cold_bytes", Gauge, "Stored bytes that are on disk", |part| part.cold_bytes as f64),
];

const VIEW: [Metric<View>; 5] = [
    ("view_failed", Gauge, "1 while it can't be read", |view| u8::from(view.has_failed()).into()),
    ("view_building", Gauge, "1 while it is computed from its tables", |view| u8::from(view.lag_ms.is_none()).into()),
    ("view_lag_seconds", Gauge, "How far it is behind, once built", |view| view.lag_ms.unwrap_or(0) as f64 / 1e3),
    ("view_cpu_seconds", Counter, "CPU time that it has taken on this node", |view| view.cpu_seconds),
    ("view_stored_bytes", Gauge, "Bytes on this node, with those that it shares", |view| view.stored_bytes as f64),
];

const CONNECTOR: [Metric<Arc<Connector>>; 3] = [
    ("connector_paused", Gauge, "1 if a source or a sink is paused, or has stopped", |it| {
        u8::from(it.is_paused).into()
    }),
    ("connector_stopped", Gauge, "1 if it has stopped by itself", |it| u8::from(it.failure.is_some()).into()),
    ("connector_stopped_tables", Gauge, "A source's tables that no longer follow their upstream", |source| {
        source.tables().iter().filter_map(|table| source.why_stopped(*table)).count() as f64
    }),
];

const TASK: [Metric<TaskStatus>; 4] = [
    ("connector_failing", Gauge, "1 while its task here is retried, or is stalled", |task| {
        u8::from(task.error.is_some() || task.state == "stalled").into()
    }),
    ("connector_lag_seconds", Gauge, "The age of the oldest change that it has yet to deliver", |task| {
        task.lag_ms as f64 / 1e3
    }),
    ("connector_records", Counter, "Records that it has delivered", |task| task.records as f64),
    ("connector_rejected_records", Counter, "Records that it has rejected", |task| task.rejected_records as f64),
];

/// A scrape that comes at least this often misses no slow second.
const RECENT_SAMPLES: usize = 15;

const RECENT: [Metric<Vec<Sample>>; 2] = [
    ("freshness_seconds", Gauge, "The longest from a write's arrival to its views, in the last 15 s", |samples| {
        samples.iter().map(|sample| sample.freshness_ms / 1e3).fold(0.0, f64::max)
    }),
    ("cluster_updates_per_second", Gauge, "The whole cluster's rate, in the last 15 s", |samples| {
        samples.iter().map(|sample| sample.updates_per_s).sum::<f64>() / samples.len().max(1) as f64
    }),
];

const PORTS: [Metric<Scrape>; 2] = [
    ("query_memory_bytes", Gauge, "Held by queries and open transactions", |scrape| scrape.query_memory_bytes as f64),
    ("refused_sign_ins", Counter, "Wrong passwords and unknown users", |scrape| scrape.refused_sign_ins as f64),
];

#[derive(Debug)]
struct Scrape {
    cluster: Status,
    node: NodeStatus,
    views: Vec<View>,
    connectors: Vec<Arc<Connector>>,
    recent: Vec<Sample>,
    query_memory_bytes: usize,
    refused_sign_ins: u64,
}

pub async fn render(frontend: &Frontend) -> String {
    let (cluster, node) = (frontend.node.outline(), frontend.node.own_status().await);
    let views = View::all(&frontend.node.known_catalog(), &node.workers);
    let mut registry = Registry::with_prefix("deltrie");
    let recent = frontend.node.samples().into_iter().rev().take(RECENT_SAMPLES).collect();
    let (query_memory_bytes, refused_sign_ins) = (frontend.memory.reserved(), frontend.access.refusals());
    registry.register_collector(Box::new(Scrape {
        cluster,
        node,
        views,
        connectors: frontend.node.known_catalog().connectors().cloned().collect(),
        recent,
        query_memory_bytes,
        refused_sign_ins,
    }));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes what is written");
    page
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let workers = self.node.workers.iter().enumerate();
        let workers: Vec<_> = workers.map(|(index, worker)| (vec![("worker", index.to_string())], worker)).collect();
        let mut arrangements = Vec::new();
        for (labels, worker) in &workers {
            for part in &worker.arrangements {
                let relation = label(part.relation.as_deref().unwrap_or_default());
                let own = [("arrangement", part.id.clone()), ("relation", relation)];
                arrangements.push(([labels, &own[..]].concat(), part));
            }
        }
        put(&mut encoder, &CLUSTER, &[(Vec::new(), &self.cluster)])?;
        put(&mut encoder, &NODE, &[(Vec::new(), &self.node)])?;
        put(&mut encoder, &RECENT, &[(Vec::new(), &self.recent)])?;
        put(&mut encoder, &PORTS, &[(Vec::new(), self)])?;
        let views = Vec::from_iter(self.views.iter().map(|view| (vec![("view", label(&view.name))], view)));
        put(&mut encoder, &VIEW, &views)?;
        let named = |it: &Connector| vec![("kind", it.object().noun().to_owned()), ("name", label(&it.name))];
        put(&mut encoder, &CONNECTOR, &Vec::from_iter(self.connectors.iter().map(|it| (named(it), it))))?;
        let tasks = self.node.tasks.iter().filter_map(|task| {
            let connector = self.connectors.iter().find(|connector| connector.id == task.connector)?;
            Some(([named(connector), vec![("task", task.index.to_string())]].concat(), task))
        });
        put(&mut encoder, &TASK, &Vec::from_iter(tasks))?;
        put(&mut encoder, &WORKER, &workers)?;
        put(&mut encoder, &ARRANGEMENT, &arrangements)
    }
}

fn label(name: &str) -> String {
    name.replace(['"', '\\', '\n'], "_")
}

fn put<T>(encoder: &mut DescriptorEncoder, metrics: &[Metric<T>], subjects: &[(Labels, &T)]) -> fmt::Result {
    for (name, kind, help, read) in metrics {
        let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
        for (labels, subject) in subjects {
            let put_value = |sample: &mut prometheus_client::encoding::MetricEncoder| match kind {
                Counter => sample.encode_counter::<Labels, _, f64>(&read(subject), None),
                _ => sample.encode_gauge(&read(subject)),
            };
            if labels.is_empty() { put_value(&mut family) } else { put_value(&mut family.encode_family(labels)?) }?;
        }
    }
    Ok(())
}
