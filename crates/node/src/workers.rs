//! The worker threads. Each owns one [`dataflow::Worker`], and between steps runs whatever it has been sent.
//!
//! A step is short, so no call waits long. Everything that a worker reports names its generation, so that what was
//! on its way when a generation ended is recognised.

use std::sync::{Arc, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use dataflow::{ArrangementId, Event, Plan, Reader, Shortage, Step, Worker};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use trace::{Generation, Thrift, Time};

use crate::memory::{Mark, Memory};
use crate::system::{Effort, thread_cpu_time};

/// What a worker's thread owns.
#[derive(Default)]
pub struct Desk {
    pub worker: Worker,
    pub generation: Generation,
    /// Whether this generation's rebuild is over. Until then some of the worker's places are missing.
    pub rebuilt: bool,
    /// The last time that the worker was told is committed, and the plan at that time.
    pub committed: Time,
    pub plan: Arc<Plan>,
    pub longest_step: Duration,
    pub effort: Effort,
    readers: Vec<WaitingReader>,
}

struct WaitingReader {
    generation: Generation,
    arrangement: ArrangementId,
    through: Time,
    reply: oneshot::Sender<Reader>,
}

type Job = Box<dyn FnOnce(&mut Desk) + Send>;

/// The node's workers. Their queues are bounded by their senders, each of which waits for an answer or for a tick.
pub struct Workers(Vec<Handle>);

struct Handle {
    jobs: mpsc::Sender<Job>,
    thread: Thread,
    /// When the step that is under way began.
    step_began: Arc<Mutex<Option<Instant>>>,
}

impl Workers {
    /// `report` is called on a worker's own thread.
    pub fn start(
        count: usize,
        memory: &Arc<Memory>,
        report: impl Fn(Generation, Event) + Clone + Send + 'static,
    ) -> std::io::Result<Self> {
        let start = |index: usize| {
            let (jobs, queue) = mpsc::channel();
            let (memory, report) = (memory.clone(), report.clone());
            let step_began = Arc::<Mutex<_>>::default();
            let began = step_began.clone();
            let work = move || run(&queue, &began, |desk| desk.mind(&memory, count), report);
            let thread = thread::Builder::new().name(format!("worker {index}")).spawn(work)?.thread().clone();
            Ok(Handle { jobs, thread, step_began })
        };
        (0..count).map(start).collect::<Result<_, _>>().map(Self)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Has the worker with a given number look for work again.
    pub fn waker(&self) -> impl Fn(usize) + Send + Sync + 'static + use<> {
        let threads = Vec::from_iter(self.0.iter().map(|handle| handle.thread.clone()));
        move |worker| threads[worker].unpark()
    }

    /// When the oldest step that is still under way began.
    pub fn oldest_step(&self) -> Option<Instant> {
        self.0.iter().filter_map(|handle| *handle.step_began.lock()).min()
    }

    /// Runs `job` on a worker's thread, after all that was sent before it.
    pub fn tell(&self, worker: usize, job: impl FnOnce(&mut Desk) + Send + 'static) {
        let Handle { jobs, thread, .. } = &self.0[worker];
        jobs.send(Box::new(job)).expect("a worker's thread lives as long as the process");
        thread.unpark();
    }

    pub fn tell_all(&self, job: impl FnOnce(&mut Desk) + Clone + Send + 'static) {
        (0..self.count()).for_each(|worker| self.tell(worker, job.clone()));
    }

    /// Sends `job` now, and returns its answer.
    pub fn ask<T: Send + 'static, J: FnOnce(&mut Desk) -> T + Send + 'static>(
        &self,
        worker: usize,
        job: J,
    ) -> impl Future<Output = T> + use<T, J> {
        let (reply, answer) = oneshot::channel();
        self.tell(worker, move |desk| _ = reply.send(job(desk)));
        async { answer.await.expect("a worker runs every job") }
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
        self.tell(worker, move |desk| desk.readers.push(WaitingReader { generation, arrangement, through, reply }));
        async { answer.await.ok() }
    }
}

impl Desk {
    /// A view can grow by gigabytes within one round, so each of a node's `workers` looks at memory before every step.
    fn mind(&mut self, memory: &Memory, workers: usize) {
        if !memory.is_past(Mark::Inserts) {
            self.worker.set_thrift(if memory.is_past(Mark::Tidy) { Thrift::Memory } else { Thrift::Time });
        } else {
            self.worker.set_thrift(Thrift::LastBytes);
            let share_bytes = memory.limit_bytes() as usize / workers;
            if self.worker.shed(Shortage { share_bytes, is_acute: memory.is_past(Mark::Views) }) {
                tracing::warn!("a view has outgrown this node's memory, and fails; /status says which");
            }
        }
    }

    fn answer_readers(&mut self) {
        for waiting in std::mem::take(&mut self.readers) {
            if waiting.generation != self.generation || waiting.reply.is_closed() {
                continue;
            }
            let complete = self.rebuilt && self.worker.frontier(waiting.arrangement) >= Some(waiting.through);
            match complete.then(|| self.worker.reader(waiting.arrangement)).flatten() {
                Some(reader) => _ = waiting.reply.send(reader),
                None => self.readers.push(waiting),
            }
        }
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

fn run(
    queue: &mpsc::Receiver<Job>,
    step_began: &Mutex<Option<Instant>>,
    before_step: impl Fn(&mut Desk),
    report: impl Fn(Generation, Event),
) {
    let _guard = AbortOnPanic;
    let mut desk = Desk::default();
    loop {
        let (before, began) = (thread_cpu_time(), Instant::now());
        *step_began.lock() = Some(began);
        loop {
            match queue.try_recv() {
                Ok(job) => job(&mut desk),
                Err(mpsc::TryRecvError::Empty) => break,
                Err(mpsc::TryRecvError::Disconnected) => return,
            }
        }
        desk.answer_readers();
        before_step(&mut desk);
        let step = desk.worker.step();
        while let Some(event) = desk.worker.poll() {
            desk.rebuilt |= matches!(event, Event::Rebuilt);
            report(desk.generation, event);
        }
        desk.answer_readers();
        let cpu = thread_cpu_time().saturating_sub(before);
        desk.longest_step = desk.longest_step.max(cpu);
        desk.effort.add(began, cpu);
        if step == Step::Idle {
            *step_began.lock() = None;
            heap::tidy_this_thread();
            thread::park();
        }
    }
}
