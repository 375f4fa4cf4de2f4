//! Runs the tasks that fall to this node.
//!
//! Every member ranks the members alike for each source or sink, and deals out its tasks in that order. So no message is
//! needed, the tasks of one source are spread evenly, and a lone task moves only if its node leaves or a newcomer outranks it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use node::Node;
use session::Frontend;
use sql::{Connector, ConnectorObject, Error, Result, System};
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::kinds;
use crate::options::Options;
use crate::sink::outbox;
use crate::task::{Failure, Task};

const REVIEW_PERIOD: Duration = Duration::from_millis(100);
const MIN_RETRY_PAUSE: Duration = Duration::from_millis(100);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Dropping it ends the task.
struct Running {
    node: Node,
    key: (u64, u32),
    settings: Settings,
    task: JoinHandle<()>,
}

/// A task starts again when any of this changes.
#[derive(PartialEq)]
struct Settings {
    options: Result<Options>,
    tasks: u32,
    reloads: u32,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
        self.node.tasks().remove(self.key.0, self.key.1);
    }
}

/// A paused source's tables can be read, so it must be known what their texts stand for.
async fn note_types(node: Node, source: u64) {
    while let Err(error) = crate::postgres::source::note_stored_as_text(&node, source).await {
        tracing::debug!(%error, "a paused source's types are left for the next try");
        tokio::time::sleep(MAX_RETRY_PAUSE).await;
    }
}

pub async fn run(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    tokio::spawn(crate::sink::watch_quotas(node.clone()));
    let mut running = BTreeMap::<(u64, u32), Running>::new();
    let mut outboxes = BTreeMap::<u64, AbortOnDropHandle<()>>::new();
    let mut notes = BTreeMap::<u64, AbortOnDropHandle<()>>::new();
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        let mut members = node.member_incarnations();
        // Between generations the tasks wait, as any writer or reader does.
        if members.is_empty() {
            continue;
        }
        let catalog = node.known_catalog();
        let mut earlier = std::mem::take(&mut running);
        let mut earlier_outboxes = std::mem::take(&mut outboxes);
        let mut earlier_notes = std::mem::take(&mut notes);
        for connector in catalog.connectors() {
            members.sort_by_cached_key(|member| xxh3_64_with_seed(&member.to_le_bytes(), connector.id));
            if connector.object() == ConnectorObject::Sink && members[0] == node.incarnation() {
                let start =
                    || AbortOnDropHandle::new(frontend.sql_runtime.spawn(outbox::keep(node.clone(), connector.id)));
                outboxes.insert(connector.id, earlier_outboxes.remove(&connector.id).unwrap_or_else(start));
            }
            if connector.is_paused {
                if (connector.object(), connector.system) == (ConnectorObject::Source, System::Postgres)
                    && members[0] == node.incarnation()
                {
                    let start =
                        || AbortOnDropHandle::new(frontend.sql_runtime.spawn(note_types(node.clone(), connector.id)));
                    notes.insert(connector.id, earlier_notes.remove(&connector.id).unwrap_or_else(start));
                }
                continue;
            }
            let dealt = (0..connector.tasks).zip(members.iter().cycle());
            for (index, _) in dealt.filter(|(_, member)| **member == node.incarnation()) {
                let key = (connector.id, index);
                let options = Options::resolve(&connector.options, &catalog);
                let settings = Settings { options, tasks: connector.tasks, reloads: connector.reloads };
                let kept = earlier.remove(&key).filter(|old| old.settings == settings && !old.task.is_finished());
                let start = || {
                    node.tasks().add(connector.id, index);
                    let task = frontend.sql_runtime.spawn(run_task(frontend.clone(), connector.clone(), index));
                    Running { node: node.clone(), key, settings, task }
                };
                running.insert(key, kept.unwrap_or_else(start));
            }
        }
    }
}

/// Ends once the connector is paused, altered or gone.
async fn run_task(frontend: Arc<Frontend>, connector: Arc<Connector>, index: u32) {
    let is_watched = (connector.object(), connector.system) == (ConnectorObject::Source, System::Postgres);
    tokio::select! {
        () = keep_trying(frontend.clone(), connector.id, index) => {}
        _ = crate::postgres::source::watch(&frontend.node, connector.id), if is_watched => {}
    }
}

async fn keep_trying(frontend: Arc<Frontend>, id: u64, index: u32) {
    let node = &frontend.node;
    let (mut pause, mut last_message) = (MIN_RETRY_PAUSE, String::new());
    loop {
        let catalog = node.known_catalog();
        let Some(connector) = catalog.connector_by_id(id).filter(|it| !it.is_paused).cloned() else { return };
        let options = Options::resolve(&connector.options, &catalog);
        let task = Task {
            node: node.clone(),
            frontend: frontend.clone(),
            options: options.clone().unwrap_or_default(),
            connector,
            index,
            has_reported: AtomicBool::new(false),
        };
        let began = Instant::now();
        let error = match options {
            Ok(_) => attempt(&task).await,
            Err(error) => error,
        };
        // To be altered is no failure. The next review starts it again.
        let is_altered = |now: &Arc<Connector>| now.system == System::Kafka && now.reloads != task.connector.reloads;
        if node.known_catalog().connector_by_id(id).is_some_and(is_altered) {
            return;
        }
        if task.has_reported.load(Relaxed) && began.elapsed() > pause {
            (pause, last_message) = (MIN_RETRY_PAUSE, String::new());
        }
        if error.message != last_message {
            let Connector { name, .. } = &*task.connector;
            tracing::warn!(name, task = index, %error, "a {} has failed", task.connector.object().noun());
            last_message.clone_from(&error.message);
        }
        node.tasks().update(id, index, |report| {
            "retrying".clone_into(&mut report.status.state);
            report.status.error = Some(error.in_full());
            report.behind_since.get_or_insert_with(SystemTime::now);
        });
        tokio::time::sleep(pause).await;
        pause = MAX_RETRY_PAUSE.min(2 * pause);
    }
}

/// Gives why it ended, after recording a stop in the catalog.
async fn attempt(task: &Task) -> Error {
    let outcome = AssertUnwindSafe(kinds::run(task)).catch_unwind().await;
    let Err(failure) = outcome.unwrap_or_else(|_| Err(Error::internal("the task has panicked").into()));
    let (Failure::Retry(error) | Failure::Stop(error)) = &failure;
    let error = task.options.scrub(error.clone());
    if matches!(failure, Failure::Stop(_)) {
        let stop = |_: &mut _, connector: &mut Connector| {
            (connector.is_paused, connector.failure) = (true, Some(error.clone()));
            Ok(())
        };
        // If this fails, the next attempt comes to the same end.
        _ = task.alter(stop).await;
    }
    error
}
