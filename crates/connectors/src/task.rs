//! One part of a source or a sink, as it runs on one node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use node::{Node, Permission};
use session::Frontend;
use sql::{Altered, Catalog, Connector, Error, Result, SqlState};

use crate::options::Options;

pub struct Task {
    pub node: Node,
    pub frontend: Arc<Frontend>,
    /// As it was when this attempt began.
    pub connector: Arc<Connector>,
    /// Among the connector's tasks.
    pub index: u32,
    pub options: Options,
    pub(crate) has_reported: AtomicBool,
}

/// Why an attempt has ended.
pub enum Failure {
    /// It is tried again, after a pause.
    Retry(Error),
    /// Trying again would not help. The whole source or sink is paused, until an administrator resumes it.
    Stop(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Retry(error)
    }
}

/// What a task reports, at least every few seconds.
pub struct Progress {
    pub state: &'static str,
    pub position: String,
    /// When the oldest change was made that it has yet to deliver. `None` if it has caught up.
    pub behind_since: Option<SystemTime>,
    /// How many it has delivered since its last report.
    pub records: u64,
}

impl Task {
    /// The same attempt, for work that runs beside it.
    pub fn fork(&self) -> Self {
        let Self { node, frontend, connector, options, .. } = self;
        let (node, frontend, connector, options) = (node.clone(), frontend.clone(), connector.clone(), options.clone());
        Self { node, frontend, connector, index: self.index, options, has_reported: AtomicBool::new(false) }
    }

    pub fn report(&self, progress: Progress) {
        self.has_reported.store(true, Relaxed);
        self.node.tasks().update(self.connector.id, self.index, |report| report.status.error = None);
        self.report_attempt(progress);
    }

    /// The same for an attempt that has yet to get further than the last one, whose error therefore stays on show.
    pub fn report_attempt(&self, progress: Progress) {
        self.node.tasks().update(self.connector.id, self.index, |report| {
            let is_retrying = progress.state == "running" && report.status.error.is_some();
            if is_retrying { "retrying" } else { progress.state }.clone_into(&mut report.status.state);
            report.status.position = progress.position;
            report.status.records += progress.records;
            report.behind_since = progress.behind_since;
        });
    }

    /// Its connector in `catalog`, unless that has been paused, dropped or told to start over.
    pub fn current<'a>(&self, catalog: &'a Catalog) -> Result<&'a Arc<Connector>> {
        current(&self.connector, catalog)
    }

    /// Lets a write into a tick only while [`Self::current`] succeeds.
    pub fn permission(&self) -> Permission {
        let connector = self.connector.clone();
        Arc::new(move |catalog| current(&connector, catalog).map(drop))
    }

    /// Commits a change to its connector, and perhaps to the rest of the catalog.
    pub async fn alter(&self, change: impl Fn(&mut Catalog, &mut Connector) -> Result<()> + Send + Sync) -> Result<()> {
        let altered = |catalog: &Catalog| {
            let (mut catalog, mut connector) = (catalog.clone(), Connector::clone(self.current(catalog)?));
            change(&mut catalog, &mut connector)?;
            catalog.with_connector(connector).map(changed_to)
        };
        self.node.alter(altered).await.map(drop)
    }
}

fn current<'a>(started_as: &Connector, catalog: &'a Catalog) -> Result<&'a Arc<Connector>> {
    let found = catalog.connector_by_id(started_as.id).filter(|it| !it.is_paused && it.reloads == started_as.reloads);
    found.ok_or_else(|| Error::new(SqlState::QUERY_CANCELED, format!("\"{}\" has been changed", started_as.name)))
}

pub(crate) fn changed_to(catalog: Catalog) -> Altered {
    Altered { catalog: Some(catalog), created: None, notices: Vec::new() }
}
