//! Connects the driver to the coordinator, the workers, ingest, replication and serving. It decides nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use control::{Directive, Trouble, Vote};
use dataflow::Plan;
use exchange::Cause;
use futures::future::join_all;
use repr::Generation;
use sql::{Catalog, Result};
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};
use trace::Unreadable;

use super::action::{Action, Event};
use super::driver::{Driver, WATCH_PERIOD};
use super::pressure::Gauge;
use super::save::Saver;
use super::{Report, Reports, recover};
use crate::blame;
use crate::core::{LocalTopology, blocking};
use crate::replicas::Held;
use crate::start::Parts;
use crate::write::Quota;

pub struct Shell {
    parts: Arc<Parts>,
    driver: Driver,
    reports: Reports,
    gauge: Gauge,
    running: Option<Running>,
}

/// What runs for one generation. Dropping it ends the generation's tasks and links.
struct Running {
    generation: Generation,
    saver: Saver,
    tasks: JoinSet<()>,
}

impl Shell {
    pub fn new(parts: Arc<Parts>, reports: Reports) -> Self {
        let keys = parts.config.sealing_keys.clone();
        let driver = Driver::new(parts.config.address.clone(), parts.workers.count(), keys);
        Self { parts, driver, reports, gauge: Gauge::default(), running: None }
    }

    /// Runs until the node can't go on, and says why.
    pub async fn drive(
        mut self,
        mut directives: mpsc::Receiver<Directive>,
        mut reports: mpsc::UnboundedReceiver<(Generation, Report)>,
    ) -> sql::Error {
        let mut watch = std::pin::pin!(host::next_beat(WATCH_PERIOD));
        loop {
            let event = tokio::select! {
                biased;
                directive = directives.recv() => {
                    let Some(directive) = directive else { return sql::Error::internal(self.parts.core.why_waiting()) };
                    Event::Directive(directive)
                }
                Some((generation, report)) = reports.recv() => Event::Report(generation, report),
                () = &mut watch => {
                    watch.set(host::next_beat(WATCH_PERIOD));
                    self.parts.ingest.gathering.gather_if_overdue().await;
                    self.watch()
                }
            };
            if let Err(failure) = self.handle(event).await {
                return failure;
            }
        }
    }

    /// Gives the driver an event, and then the answers to whatever it asks.
    async fn handle(&mut self, event: Event) -> Result<()> {
        if matches!(event, Event::Directive(Directive::Enter(_)))
            && self.parts.replication.disk_usage().spare_bytes() == 0
        {
            assert!(self.driver.on(Instant::now(), Event::DiskFull).is_empty());
        }
        let mut next = Some(event);
        while let Some(event) = next.take() {
            for action in self.driver.on(Instant::now(), event) {
                assert!(next.is_none(), "a question is the last action");
                next = self.act(action).await?;
            }
        }
        Ok(())
    }

    /// Returns the answer, if the action is a question.
    async fn act(&mut self, action: Action) -> Result<Option<Event>> {
        let Parts { core, workers, ingest, replication, serving, meters, history, .. } = &*self.parts;
        match action {
            Action::Plan { catalog, earlier, saved, set_aside } => {
                let plan = move || {
                    let changes = saved.changes_since(&earlier);
                    let entries = changes.map(|(name, entry)| (name, entry.map(|it| (it.time, &it.bytes[..]))));
                    catalog.with_entries(entries, |relation| set_aside.contains(&relation.0))
                };
                return Ok(Some(Event::Planned(self.plan(plan).await?)));
            }
            Action::Prepare(plan) => self.prepare(&plan).await,
            Action::Leave => {
                core.pulse.lock().generation_ended = Instant::now();
                self.running = None;
            }
            Action::SetDrained(is) => _ = core.drained.send_if_modified(|was| std::mem::replace(was, is) != is),
            Action::Enter { local_topology, plan, missed_ticks } => self.enter(&local_topology, &plan, missed_ticks)?,
            Action::Readmit { ended, local_topology, missed_ticks } => {
                let mut admission = ingest.admission.lock();
                admission.commit(ended);
                admission.enter(local_topology.topology.generation, local_topology.me, missed_ticks);
            }
            Action::Ready(generation) => {
                core.control.ready(generation);
                if ingest.admission.lock().has_waiting() {
                    core.control.wake();
                }
            }
            Action::NoteOpen(time) => workers.tracer.open(time),
            Action::Seal { tick, was_put_off, attachment, quota, catalog, writable } => {
                workers.tracer.put_off(tick.time, if was_put_off { Cause::EarlierTick } else { Cause::Core });
                if tick.is_on_beat {
                    ingest.gathering.gather().await;
                    workers.tracer.put_off(tick.time, Cause::Computing);
                }
                let quota = Quota { retracting_bytes: replication.max_retracting_tick_bytes(quota.copies), ..quota };
                let mut sealed = ingest.admission.lock().open(&tick, attachment, quota, &catalog, writable);
                if was_put_off && host::is_planted(host::Bug::DroppedLateInput) {
                    sealed.inputs.truncate(1);
                }
                ingest.send_turns();
                return Ok(Some(Event::Sealed(sealed)));
            }
            Action::Strike(generation, time) => core.control.strike(generation, time),
            Action::Compute { time, shares, conditional, mut published, catalog } => {
                *workers.last_opened.lock() = time;
                for (worker, (inputs, conditional)) in shares.into_iter().zip(conditional).enumerate() {
                    let editor = catalog.clone();
                    let published = std::mem::take(&mut published);
                    workers.tell(worker, move |worker_state| {
                        worker_state.trail.open(time);
                        worker_state.worker.open_with(time, inputs, conditional, editor);
                        worker_state.worker.publish(published);
                    });
                }
            }
            Action::NoteOutcomes(time, outcomes) => ingest.admission.lock().note_outcomes(time, outcomes),
            Action::Save { previous, time, tables } => {
                replication.note_tick(time, &tables);
                self.running.as_ref().expect("ticks are saved within a generation").saver.save(previous, time, tables);
            }
            Action::Vote { generation, time, updates, backlog, waited, cost, last_reopened } => {
                let vote = Vote {
                    holds: serving.held_times(),
                    checkpoint: replication.checkpoint_vote(),
                    pressure: self.gauge.read(&self.parts),
                    updates: updates as u64,
                    backlog,
                    waited_ms: waited.as_millis() as u32,
                    cost,
                    path: workers.tracer.vote(time),
                    last_reopened,
                    are_views_behind: !ingest.admission.lock().backpressure.lag().is_zero(),
                };
                core.control.vote(generation, time, vote);
            }
            Action::Commit { previous, time, since, readable, held_since, holds, checkpoints } => {
                self.gauge.since = since;
                let holds = Arc::new(holds);
                serving.note_tick(previous, time);
                serving.note_kept(readable, Arc::clone(&holds));
                replication.note_held(Held { since: held_since, holds: Arc::clone(&holds) });
                workers.tell_all(move |worker_state| {
                    worker_state.worker.set_checkpoints(checkpoints.saved, checkpoints.target);
                    worker_state.worker.commit(time, readable, &holds);
                    worker_state.committed = time;
                });
                let parts = self.parts.clone();
                // Any worker knows how far a view has come on all of them.
                workers.tell(0, move |worker_state| {
                    let lagging = worker_state.worker.lagging_views();
                    parts.ingest.admission.lock().backpressure.observe(time, &worker_state.plan, &lagging);
                });
            }
            Action::SetPlan(plan) => workers.tell_all(move |worker_state| {
                worker_state.worker.set_plan(plan.clone());
                worker_state.effort_by_arrangement.retain(|id, _| plan.arrangement(*id).is_some());
                worker_state.plan = plan;
            }),
            Action::Publish(progress) => {
                self.parts.network.set_version(progress.catalog.version());
                core.progress.send_modify(|published| {
                    // Another task may have found that the node can't go on, which is final.
                    if published.failure.is_none() {
                        *published = progress;
                    }
                });
            }
            Action::Acknowledge { time, demand, timing, path, writes_stand_still } => {
                core.pulse.lock().commit(Instant::now(), writes_stand_still);
                if ingest.admission.lock().commit(time) {
                    core.control.wake();
                }
                let lag = ingest.admission.lock().backpressure.lag();
                history.lock().count(demand, timing, &path, lag);
                meters.ticks.fetch_add(1, Relaxed);
                meters.last_tick_micros.store(timing.committed.as_micros() as u64, Relaxed);
            }
            Action::Wake => core.control.wake(),
            Action::Trouble(generation, trouble) => {
                if !matches!(trouble, Trouble::Link { .. }) {
                    tracing::warn!(?trouble, %generation, "this node can't do its part");
                }
                core.control.report(generation, trouble);
            }
            Action::Blame(relation) => {
                blame::record(relation);
                core.control.blame(blame::recent());
            }
            Action::Fail(failure) => return Err(failure),
        }
        Ok(None)
    }

    async fn plan(&self, plan: impl FnOnce() -> Result<Catalog> + Send + 'static) -> Result<Arc<Catalog>> {
        let mut planning = std::pin::pin!(blocking(plan));
        let catalog = loop {
            tokio::select! {
                planned = &mut planning => break Arc::new(planned?),
                // Writes that wait on a node which is left out must still be refused in time.
                () = tokio::time::sleep(WATCH_PERIOD), if self.running.is_none() => {
                    self.parts.ingest.give_up_stalled_writes();
                }
            }
        };
        self.parts.workers.causes.follow(&catalog);
        Ok(catalog)
    }

    /// Does all that follows the catalog's size, while the members go on without this node.
    async fn prepare(&self, plan: &Arc<Plan>) {
        let began = Instant::now();
        let compile = |worker| {
            let plan = plan.clone();
            self.parts.workers.ask(worker, move |worker_state| worker_state.worker.compile(&plan))
        };
        join_all((0..self.parts.workers.count()).map(compile)).await;
        tracing::info!(compiling = ?began.elapsed(), "planned the catalog");
        self.parts.core.control.prepared();
    }

    fn enter(&mut self, local_topology: &LocalTopology, plan: &Arc<Plan>, missed_ticks: bool) -> Result<()> {
        let topology = &local_topology.topology;
        let (members, moving) = (topology.members.len(), topology.shards_moving());
        tracing::info!(generation = %topology.generation, start = %topology.start, members, moving, "entering");
        self.parts.history.lock().enter(topology);
        self.parts.replication.enter(local_topology);
        let mut tasks = JoinSet::new();
        let channel = recover::begin(&self.parts, local_topology, plan, missed_ticks, &self.reports, &mut tasks)?;
        let saver = Saver::start(&self.parts, local_topology, channel, &self.reports, &mut tasks);
        self.running = Some(Running { generation: topology.generation, saver, tasks });
        Ok(())
    }

    /// Looks at the workers and the generation's tasks.
    fn watch(&mut self) -> Event {
        self.gauge.watch(&self.parts);
        self.parts.ingest.give_up_stalled_writes();
        if let Some(running) = &mut self.running
            && let Some(Err(error)) = running.tasks.try_join_next()
            && let Some(reason) = failure_to_report(error)
        {
            return Event::Report(running.generation, Report::Trouble(Trouble::Unfit { reason }));
        }
        let workers = &self.parts.workers;
        Event::Watch {
            oldest_step: workers.oldest_step().map(|step| (step, step.thread_cpu_time())),
            have_lost_chunks: workers.spill.have_lost_chunks.load(Relaxed),
        }
    }
}

/// A task that needed a lost chunk, as for a checkpoint, ends there. The driver reports that loss, whoever met it.
fn failure_to_report(error: JoinError) -> Option<String> {
    let reason = format!("one of its tasks has failed: {error}");
    let has_met_damage = error.try_into_panic().is_ok_and(|cause| cause.is::<Unreadable>());
    (!has_met_damage).then_some(reason)
}

#[cfg(test)]
mod tests {
    use std::any::Any;

    use super::*;

    async fn report_of(cause: Box<dyn Any + Send>) -> Option<String> {
        let task = tokio::spawn(crate::core::blocking(|| std::panic::resume_unwind(cause)));
        failure_to_report(task.await.unwrap_err())
    }

    #[tokio::test]
    async fn a_task_that_met_a_damaged_chunk_is_not_said_to_have_panicked() {
        assert_eq!(report_of(Box::new(Unreadable)).await, None);
        assert!(report_of(Box::new("a bug")).await.is_some_and(|reason| reason.contains("panicked")));
    }
}
