//! How the cluster is doing, for the console and the `system` tables.
//!
//! History and events are this node's own, and cost nothing. Only the [`Survey`] asks the other nodes. It is taken only
//! when someone looks, everyone who looks shares it, and the larger the cluster the longer it serves.

mod connectors;
mod findings;
mod rejected;
mod survey;
mod views;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use connectors::ConnectorRow;
pub use findings::Finding;
use node::{Event, Node, Sample, Status};
use parking_lot::Mutex;
use sql::ConnectorObject::{Sink, Source};
pub use survey::Survey;
use tokio::sync::watch;
pub use views::View;

const MIN_SURVEY_LIFE: Duration = Duration::from_millis(900);
/// So however many people watch through one node, it asks at most a hundred others a second.
const SURVEY_LIFE_A_NODE: Duration = Duration::from_millis(10);
/// A silent node holds a survey up, just when the rest of the facts matter most. After this the last one has to do.
const TIME_LIMIT: Duration = Duration::from_millis(1500);

pub struct Monitor {
    node: Node,
    survey: watch::Sender<Arc<Survey>>,
    /// When the next is due, or `None` while one is being taken.
    due: Arc<Mutex<Option<Instant>>>,
}

pub struct Facts {
    /// It lists no nodes.
    pub cluster: Status,
    pub survey: Arc<Survey>,
    pub sources: Vec<ConnectorRow>,
    pub sinks: Vec<ConnectorRow>,
    pub watermarks: Vec<crate::event_time::WatermarkRow>,
    pub samples: Vec<Sample>,
    pub events: Vec<Event>,
    /// The worst first. There is always one.
    pub findings: Vec<Finding>,
    /// Left for those who ask for them, with [`Monitor::rejected_records`].
    pub rejected_records: Vec<arrow::array::RecordBatch>,
}

impl Monitor {
    pub fn new(node: Node) -> Self {
        Self { node, survey: watch::Sender::default(), due: Arc::new(Mutex::new(Some(Instant::now()))) }
    }

    pub async fn facts(&self) -> Facts {
        let survey = self.survey().await;
        let (cluster, samples) = (self.node.outline(), self.node.samples());
        let catalog = self.node.known_catalog();
        let [sources, sinks] = [Source, Sink].map(|object| ConnectorRow::all(object, &catalog, &survey.nodes));
        let findings = findings::of(&cluster, &survey, &samples, [&sources, &sinks]);
        Facts {
            cluster,
            survey,
            sources,
            sinks,
            watermarks: crate::event_time::WatermarkRow::all(&catalog),
            samples,
            events: self.node.events(),
            findings,
            rejected_records: Vec::new(),
        }
    }

    /// A line for each view that can't be read, and for each source or sink that is not at work.
    pub fn troubles(&self, status: &Status) -> Vec<String> {
        let catalog = self.node.known_catalog();
        let views = View::all(&catalog, status.nodes.iter().flat_map(|node| &node.workers));
        let failed = views.iter().filter(|view| view.has_failed() && view.set_aside.is_none());
        let failed = failed.map(|View { kind, name, .. }| format!("The {kind} {name} has failed. Reading it says why"));
        let set_aside = catalog.set_aside().map(|(name, why)| format!("{name} is set aside: {why}"));
        let stuck = catalog.relations().filter(|view| catalog.closing_failure(view).is_some());
        let stuck = stuck.map(|view| format!("The view {} can't close its windows. Reading it says why", view.name));
        let mut lines = Vec::from_iter(failed.chain(stuck).chain(set_aside));
        for object in [Source, Sink] {
            for ConnectorRow { name, state, error, .. } in ConnectorRow::all(object, &catalog, &status.nodes) {
                if !["starting", "snapshotting", "running"].contains(&state) {
                    let why = error.map(|error| format!(": {error}")).unwrap_or_default();
                    lines.push(format!("The {} {name} is {state}{why}", object.noun()));
                }
            }
        }
        lines
    }

    async fn survey(&self) -> Arc<Survey> {
        let mut surveys = self.survey.subscribe();
        if self.due.lock().take_if(|due| *due <= Instant::now()).is_some() {
            let (node, latest, due) = (self.node.clone(), self.survey.clone(), self.due.clone());
            tokio::spawn(async move {
                let survey = Survey::of(node.status().await, &node.known_catalog());
                let life = MIN_SURVEY_LIFE.max(SURVEY_LIFE_A_NODE * survey.nodes.len() as u32);
                *due.lock() = Some(Instant::now() + life);
                latest.send_replace(Arc::new(survey));
            });
        }
        if self.due.lock().is_none() {
            tokio::time::timeout(TIME_LIMIT, surveys.changed()).await.ok();
        }
        surveys.borrow().clone()
    }
}
