//! How each source and sink is doing, from the catalog and from what its tasks report on their nodes.

use node::{NodeStatus, TaskStatus};
use serde::Serialize;
use sql::{Catalog, Connector, ConnectorObject};

/// The states of a task. A source or a sink is in the first that any of its tasks is in.
const STATES: [&str; 5] = ["retrying", "stalled", "starting", "snapshotting", "running"];

#[derive(Serialize)]
pub struct ConnectorRow {
    pub name: String,
    pub system: String,
    pub state: &'static str,
    pub position: Option<String>,
    /// Not known unless every task has reported.
    pub lag_ms: Option<u64>,
    pub error: Option<String>,
    /// Both count from when its tasks last started on their nodes.
    pub records: u64,
    pub rejected_records: u64,
    pub nodes: String,
}

impl ConnectorRow {
    pub fn all(object: ConnectorObject, catalog: &Catalog, nodes: &[NodeStatus]) -> Vec<Self> {
        let connectors = catalog.connectors().filter(|connector| connector.object() == object);
        let mut rows = Vec::from_iter(connectors.map(|connector| Self::of(connector, nodes)));
        rows.sort_by(|one, other| one.name.cmp(&other.name));
        rows
    }

    fn of(connector: &Connector, nodes: &[NodeStatus]) -> Self {
        let is_its = |task: &&TaskStatus| task.connector == connector.id && !connector.is_paused;
        let mut tasks = Vec::from_iter(nodes.iter().flat_map(|node| &node.tasks).filter(is_its));
        tasks.sort_by_key(|task| task.index);
        tasks.dedup_by_key(|task| task.index);
        let have_all_reported = tasks.len() >= connector.tasks as usize;
        let is_in =
            |state: &&str| tasks.iter().any(|task| task.state == *state) || *state == "starting" && !have_all_reported;
        let stopped_table = connector.tables().iter().find_map(|table| connector.why_stopped(*table));
        let state = match STATES.into_iter().find(is_in) {
            _ if connector.failure.is_some() => "stopped",
            _ if connector.is_paused => "paused",
            Some("running") if !connector.unsettled.is_empty() => "migrating",
            Some("running") if stopped_table.is_some() => "degraded",
            state => state.unwrap_or("starting"),
        };
        let of_task = || tasks.iter().find_map(|task| task.error.clone());
        let positions = Vec::from_iter(tasks.iter().map(|task| task.position.as_str()).filter(|it| !it.is_empty()));
        let hosts = nodes.iter().filter(|node| node.tasks.iter().any(|task| is_its(&task)));
        Self {
            name: connector.name.clone(),
            system: format!("{:?}", connector.system).to_lowercase(),
            state,
            position: (!positions.is_empty()).then(|| positions.join(", ")),
            lag_ms: tasks.iter().map(|task| task.lag_ms).max().filter(|_| have_all_reported),
            error: connector
                .failure
                .as_ref()
                .map(sql::Error::in_full)
                .or_else(of_task)
                .or_else(|| connector.unsettled.values().next().map(|table| table.why.clone()))
                .or(stopped_table.map(sql::Error::in_full)),
            records: tasks.iter().map(|task| task.records).sum(),
            rejected_records: tasks.iter().map(|task| task.rejected_records).sum(),
            nodes: Vec::from_iter(hosts.map(|node| node.address.as_str())).join(", "),
        }
    }
}
