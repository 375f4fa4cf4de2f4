//! The worker threads. Each owns one [`dataflow::Worker`], and between steps runs whatever it has been sent.
//!
//! A step is short, so no call waits long. Everything that a worker reports names its generation, so that what was
//! on its way when a generation ended is recognised.

mod readers;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use dataflow::{Event, Overflow, Plan, Reader, Recomputation, Shortage, Step, Tuning, Worker};
use parking_lot::Mutex;
use repr::{ArrangementId, Generation, RelationId, Time};
use tokio::sync::{Notify, oneshot};
use trace::{CompactionMode, Unreadable};

use crate::blame::Causes;
use crate::growth::Growth;
use crate::memory::spill::{Mover, Spill};
use crate::memory::{Mark, Memory, turns};
use crate::system::{CpuClock, Effort, thread_cpu_time, thread_work_time};
use crate::tracer::{Tracer, Trail};
use readers::WaitingReader;

/// What a worker's thread owns.
#[derive(Default)]
pub struct WorkerState {
    pub worker: Worker,
    pub generation: Generation,
    /// Whether every worker has its tables in this generation. Until then some of this one's key hashes may be missing.
    pub loaded: bool,
    /// The last time that the worker was told is committed, and the plan at that time.
    pub committed: Time,
    pub plan: Arc<Plan>,
    pub trail: Trail,
    pub longest_step: Duration,
    pub effort: Effort,
    /// The part of that which went into computing each arrangement. Merging is not in it.
    pub effort_by_arrangement: BTreeMap<ArrangementId, Effort>,
    /// How many times a generation has begun by computing some of an index or view from its inputs' rows.
    pub recomputations: u64,
    /// Its waits for cold chunks to be read, or for resident ones to be written.
    pub disk_waits: Effort,
    /// Whether it should move chunks to disk, and can't.
    cannot_spill: bool,
    /// When the generation's tables were loaded, while its views have yet to return to the tick.
    recovering_since: Option<Instant>,
    readers: BTreeMap<ArrangementId, Vec<WaitingReader>>,
    overflow: Overflow,
    /// What [`Memory::set_shedding`] was last told.
    is_shedding: bool,
}

/// Once inserts have stopped, views still grow by their copies of what was accepted before. If that stops deletes too, they
/// keep only this share of the limit, which leaves most of the room for deletes.
const MAX_OVERFLOW_PERCENT: usize = 4;

/// Ticks may come every few milliseconds, and must not each cost something for every view that they leave alone.
const TIDY_MS: u64 = 100;

type Job = Box<dyn FnOnce(&mut WorkerState) + Send>;

/// The node's workers. Their queues are bounded by their senders, each of which waits for an answer or for a tick.
pub struct Workers {
    handles: Vec<Handle>,
    pub causes: Arc<Causes>,
    pub spill: Arc<Spill>,
    pub tracer: Arc<Tracer>,
    /// Set for good once a snapshot's chunk can't be read. Snapshots are then verified before they are taken over.
    pub have_met_damage: AtomicBool,
    /// The last tick that they have been given.
    pub last_opened: Mutex<Time>,
}

struct Handle {
    jobs: mpsc::Sender<Job>,
    wake: Arc<Wake>,
    step: Arc<Mutex<Option<StepUnderWay>>>,
    /// The worker's [`Growth`].
    grown_bytes: Arc<AtomicUsize>,
}

/// Has a worker look for work again.
#[derive(Default)]
struct Wake {
    notify: Notify,
    /// Whether it has been called since it last began a step.
    is_pending: AtomicBool,
    /// When that first happened.
    called: Mutex<Option<Instant>>,
}

impl Wake {
    fn call(&self) {
        if !self.is_pending.swap(true, Relaxed) {
            *self.called.lock() = Some(Instant::now());
        }
        self.notify.notify_one();
    }
}

impl std::task::Wake for Wake {
    fn wake(self: Arc<Self>) {
        self.call();
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StepUnderWay {
    began: Instant,
    /// The view that it computes, if it computes one.
    pub relation: Option<RelationId>,
    arrangement: Option<ArrangementId>,
    /// That of the thread which computes the arrangement.
    clock: Option<CpuClock>,
}

impl StepUnderWay {
    pub fn since(began: Instant) -> Self {
        Self { began, relation: None, arrangement: None, clock: None }
    }

    pub fn thread_cpu_time(&self) -> Duration {
        self.clock.map_or(Duration::ZERO, CpuClock::read)
    }
}

impl Workers {
    /// `report` is called on a worker's own thread.
    pub fn start(
        count: usize,
        memory: &Arc<Memory>,
        spill: Arc<Spill>,
        report: impl Fn(Generation, Event) + Clone + Send + Sync + 'static,
    ) -> std::io::Result<Self> {
        let causes = Arc::<Causes>::default();
        let tracer = Arc::<Tracer>::default();
        let overflow_bytes = Arc::<[AtomicUsize]>::from_iter((0..count).map(|_| AtomicUsize::new(0)));
        let start = |index: usize| {
            let overflow_bytes = overflow_bytes.clone();
            let (jobs, queue) = mpsc::channel();
            let (memory, report) = (memory.clone(), report.clone());
            let step = Arc::<Mutex<_>>::default();
            let observed_causes = causes.clone();
            let under_way = step.clone();
            let causes = causes.clone();
            let grown_bytes = Arc::<AtomicUsize>::default();
            let published_bytes = grown_bytes.clone();
            let mut growth = Growth::default();
            let before_step = move |worker_state: &mut WorkerState| {
                worker_state.mind(&memory, &causes, &overflow_bytes, index);
                published_bytes.store(growth.follow(&worker_state.worker, &memory), Relaxed);
            };
            let wake = Arc::<Wake>::default();
            let woken = wake.clone();
            let woken_by_move = wake.clone();
            let mover = Mover::new(spill.clone(), index, move || woken_by_move.call());
            let trail = Trail::new(tracer.clone());
            _ = jobs.send(Box::new(move |worker_state: &mut WorkerState| worker_state.trail = trail) as Job);
            let work = async move {
                dataflow::observe_work(observer(observed_causes, under_way.clone()));
                // Every worker knows the same, so the first speaks for the node.
                let on_loaded = if index == 0 { WorkerState::log_start_of_recovery } else { |_: &mut WorkerState| {} };
                run(queue, mover, &woken, &under_way, before_step, on_loaded, report).await;
            };
            let builder = thread::Builder::new().name(format!("worker {index}")).stack_size(sql::budget::STACK_BYTES);
            host::spawn_thread(builder, work)?;
            Ok(Handle { jobs, wake, step, grown_bytes })
        };
        Ok(Self {
            handles: (0..count).map(start).collect::<std::io::Result<_>>()?,
            causes,
            spill,
            tracer,
            have_met_damage: AtomicBool::new(false),
            last_opened: Mutex::default(),
        })
    }

    pub fn count(&self) -> usize {
        self.handles.len()
    }

    /// How many have work at hand, while a tick later than `committed` is open. Merges between ticks can wait for a core.
    pub fn busy_after(&self, committed: Time) -> usize {
        if *self.last_opened.lock() <= committed {
            return 0;
        }
        self.handles.iter().filter(|handle| handle.step.lock().is_some()).count()
    }

    /// Has the worker with a given number look for work again.
    pub fn waker(&self) -> impl Fn(usize) + Send + Sync + 'static + use<> {
        let wakes = Vec::from_iter(self.handles.iter().map(|handle| handle.wake.clone()));
        move |worker| wakes[worker].call()
    }

    /// A step that an idle worker has been woken for counts as under way, so that one which never wakes is seen to be stuck.
    pub fn oldest_step(&self) -> Option<StepUnderWay> {
        let step_of = |handle: &Handle| {
            let mut step = handle.step.lock();
            if step.is_none() && handle.wake.is_pending.load(Relaxed) {
                *step = Some(StepUnderWay::since(Instant::now()));
            }
            *step
        };
        // A worker is idle while it waits for a read.
        let read = self.spill.oldest_read().map(StepUnderWay::since);
        self.handles.iter().filter_map(step_of).chain(read).min()
    }

    /// What writes have added to all their arrangements since the node last had memory to spare.
    pub fn grown_bytes(&self) -> u64 {
        self.handles.iter().map(|handle| handle.grown_bytes.load(Relaxed) as u64).sum()
    }

    /// Runs `job` on a worker's thread, after all that was sent before it.
    pub fn tell(&self, worker: usize, job: impl FnOnce(&mut WorkerState) + Send + 'static) {
        let Handle { jobs, wake, .. } = &self.handles[worker];
        jobs.send(Box::new(job)).expect("a worker's thread lives as long as the process");
        wake.call();
    }

    pub fn tell_all(&self, job: impl FnOnce(&mut WorkerState) + Clone + Send + 'static) {
        (0..self.count()).for_each(|worker| self.tell(worker, job.clone()));
    }

    /// Sends `job` now, and returns its answer.
    pub fn ask<T: Send + 'static, J: FnOnce(&mut WorkerState) -> T + Send + 'static>(
        &self,
        worker: usize,
        job: J,
    ) -> impl Future<Output = T> + use<T, J> {
        let (reply, answer) = oneshot::channel();
        self.tell(worker, move |worker_state| _ = reply.send(job(worker_state)));
        async {
            match answer.await {
                Ok(answer) => answer,
                // The job met a chunk that can't be read, which ends the generation.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// A worker's part of an arrangement, once that is complete through `through`. `None` if `generation` ends first.
    pub fn reader(
        &self,
        worker: usize,
        generation: Generation,
        arrangement: ArrangementId,
        through: Time,
    ) -> impl Future<Output = Option<Reader>> + use<> {
        let (reply, answer) = oneshot::channel();
        self.tell(worker, move |worker_state| {
            worker_state.answer_or_keep(arrangement, WaitingReader { generation, through, reply })
        });
        async { answer.await.ok() }
    }
}

impl WorkerState {
    /// A view can grow by gigabytes within one round, so each worker looks at memory before every step. While the
    /// node is full, each also says in `overflow_bytes` what its views have gained.
    fn mind(&mut self, memory: &Memory, causes: &Causes, overflow_bytes: &[AtomicUsize], index: usize) {
        self.worker.set_spare_bytes(memory.bytes_at(Mark::Inserts).saturating_sub(memory.used_bytes()) as usize);
        let is_full = memory.is_past(Mark::Inserts);
        let mut is_shedding = is_full && self.is_shedding && self.worker.has_faults();
        if !is_full || !self.loaded {
            self.overflow = Overflow::default();
        }
        if !is_full {
            self.worker.set_compaction_mode(if self.cannot_spill && memory.is_past(Mark::Spill) {
                CompactionMode::Memory
            } else {
                CompactionMode::Time
            });
        } else {
            self.worker.set_compaction_mode(CompactionMode::LastBytes);
            let (limit_bytes, workers) = (memory.limit_bytes() as usize, overflow_bytes.len());
            let is_acute = memory.is_past(Mark::Full);
            let shortage = Shortage { share_bytes: limit_bytes / workers, is_acute, can_spill: !self.cannot_spill };
            // A worker may have what the others leave, and never less than its share.
            let others = overflow_bytes.iter().enumerate().filter(|(other, _)| *other != index);
            let others_bytes = others.map(|(_, bytes)| bytes.load(Relaxed)).sum();
            let all_bytes = limit_bytes / 100 * MAX_OVERFLOW_PERCENT;
            let max_bytes = all_bytes.saturating_sub(others_bytes).max(all_bytes / workers);
            if self.worker.shed(shortage, |id| causes.of(id).map(|relation| relation.0))
                || self.worker.shed_overflow(&mut self.overflow, max_bytes, memory.is_past(Mark::Deletes))
            {
                tracing::warn!("a view has outgrown this node's memory, and fails; /status says which");
                is_shedding = true;
            }
        }
        if std::mem::replace(&mut self.is_shedding, is_shedding) != is_shedding {
            memory.set_shedding(is_shedding);
        }
        overflow_bytes[index].store(self.overflow.gained_bytes(), Relaxed);
    }

    fn log_end_of_recovery(&mut self) {
        if let Some(since) = self.recovering_since.take_if(|_| self.loaded && !self.worker.is_recovering()) {
            tracing::info!(generation = %self.generation, took = ?since.elapsed(), "the views have caught up");
        }
    }

    fn log_start_of_recovery(&mut self) {
        self.recovering_since = self.worker.is_recovering().then(Instant::now);
        for Recomputation { view, why, built_share } in self.worker.recomputations() {
            let kept = format_args!("{:.0}%", 100.0 * built_share);
            tracing::info!(generation = %self.generation, %view, %kept, %why, "a view is computed from its tables");
        }
    }

    /// Runs `work`. If that needs a chunk that is lost, the worker drops everything, and idles until the next generation.
    fn unless_unreadable<T>(&mut self, work: impl FnOnce(&mut WorkerState) -> T) -> Option<T> {
        match catch_unwind(AssertUnwindSafe(|| work(self))) {
            Ok(outcome) => Some(outcome),
            Err(cause) if cause.is::<Unreadable>() => {
                self.worker.clear();
                self.loaded = false;
                None
            }
            Err(cause) => resume_unwind(cause),
        }
    }
}

/// Notes which view the calling thread's worker turns to, where a crash on that thread and the driver can both see it.
fn observer(causes: Arc<Causes>, step: Arc<Mutex<Option<StepUnderWay>>>) -> impl Fn(ArrangementId) + Send {
    let clock = Some(CpuClock::of_this_thread());
    move |arrangement| {
        let relation = causes.of(arrangement);
        sql::under_way::set(relation);
        step.lock()
            .iter_mut()
            .for_each(|step| *step = StepUnderWay { relation, arrangement: Some(arrangement), clock, ..*step });
    }
}

/// A node with a dead worker would stall the cluster until it was noticed. A dead process is noticed at once.
struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if thread::panicking() {
            std::process::abort();
        }
    }
}

async fn run(
    queue: mpsc::Receiver<Job>,
    mut mover: Mover,
    wake: &Arc<Wake>,
    under_way: &Mutex<Option<StepUnderWay>>,
    mut before_step: impl FnMut(&mut WorkerState),
    on_loaded: impl Fn(&mut WorkerState),
    report: impl Fn(Generation, Event),
) {
    let _guard = AbortOnPanic;
    let memory = mover.memory();
    let _reuse = heap::BlockReuse::begin();
    let mut tuning = Tuning {
        tidy_ms: TIDY_MS,
        clock: thread_work_time,
        wall_clock: crate::system::steady_time,
        program: xxhash_rust::xxh3::xxh3_64(env!("CARGO_PKG_VERSION").as_bytes()),
        ..Tuning::default()
    };
    for updates in [&mut tuning.allowance_updates, &mut tuning.hot_updates, &mut tuning.pass_updates] {
        *updates = host::scaled(*updates as u64) as usize;
    }
    tuning.min_unheld_bytes = host::scaled(tuning.min_unheld_bytes);
    let mut worker = Worker::new(tuning);
    worker.limit_steps(memory.clone());
    mover.lend_disk(&mut worker);
    let mut worker_state = WorkerState { worker, ..WorkerState::default() };
    let waker = std::task::Waker::from(wake.clone());
    loop {
        let (before, began) = (thread_cpu_time(), Instant::now());
        let waited_before = mover.waited + trace::time_spent_reading();
        wake.is_pending.store(false, Relaxed);
        *under_way.lock() = Some(StepUnderWay::since(began));
        loop {
            match queue.try_recv() {
                Ok(job) => _ = worker_state.unless_unreadable(job),
                Err(mpsc::TryRecvError::Empty) => break,
                Err(mpsc::TryRecvError::Disconnected) => return,
            }
        }
        worker_state.answer_readers();
        mover.tend(&mut worker_state.worker).await;
        worker_state.cannot_spill = mover.is_stuck;
        before_step(&mut worker_state);
        let step = worker_state
            .unless_unreadable(|worker_state| {
                turns::in_turn(&memory, || trace::without_blocking(&waker, || worker_state.worker.step()))
            })
            .unwrap_or(Step::Idle);
        sql::under_way::set(None);
        worker_state.trail.set_time_spent_moving(mover.waited);
        while let Some(event) = worker_state.worker.poll() {
            worker_state.trail.hear(&event);
            if matches!(event, Event::Loaded) {
                worker_state.loaded = true;
                worker_state.recomputations += worker_state.worker.recomputations().len() as u64;
                on_loaded(&mut worker_state);
            }
            worker_state.log_end_of_recovery();
            report(worker_state.generation, event);
        }
        worker_state.answer_readers();
        let cpu = thread_cpu_time().saturating_sub(before);
        worker_state.longest_step = worker_state.longest_step.max(cpu);
        worker_state.effort.add(began, cpu);
        worker_state.disk_waits.add(began, mover.waited + trace::time_spent_reading() - waited_before);
        if let Some(arrangement) = under_way.lock().and_then(|step| step.arrangement) {
            worker_state.effort_by_arrangement.entry(arrangement).or_default().add(began, cpu);
        }
        if step == Step::Idle {
            *under_way.lock() = None;
            heap::tidy_this_thread();
            let slept = Instant::now();
            wake.notify.notified().await;
            worker_state.trail.wake(slept, wake.called.lock().unwrap_or(slept));
        }
        host::take_time().await;
    }
}
