//! Threads that wait for the disk on behalf of workers and readers. A node that spills nothing starts none.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;
use trace::Job;

pub struct IoPool {
    name: &'static str,
    shared: Arc<Shared>,
    has_threads: OnceLock<bool>,
}

/// To wake a thread costs as much as a few quick reads. So another is woken only while each that is awake has this much ahead of it.
const MIN_BACKLOG_A_THREAD: Duration = Duration::from_micros(400);

struct Shared {
    queue: Mutex<Queue>,
    /// A permit wakes one thread. It is closed with the pool.
    wakes: Semaphore,
    /// For each thread, when its job began.
    busy_since: Box<[Mutex<Option<Instant>>]>,
}

#[derive(Default)]
struct Queue {
    /// Its senders bound it: each has only so many reads under way.
    jobs: VecDeque<Job>,
    threads: u32,
    /// With those that have been woken, and have yet to run.
    awake: u32,
    /// What jobs have lately taken.
    job_time: Duration,
    /// When a thread last asked for one, unless all are asleep.
    last_taken: Option<Instant>,
}

impl IoPool {
    pub fn new(name: &'static str, threads: usize) -> Arc<Self> {
        let busy_since = (0..threads).map(|_| None.into()).collect();
        let shared = Shared { queue: Mutex::default(), wakes: Semaphore::new(0), busy_since };
        Arc::new(Self { name, shared: Arc::new(shared), has_threads: OnceLock::new() })
    }

    /// Jobs begin in order. If no thread can be started, the caller does them.
    pub fn spawn(&self, jobs: impl IntoIterator<Item = Job>) {
        if *self.has_threads.get_or_init(|| self.start()) {
            let mut queue = self.shared.queue.lock();
            queue.jobs.extend(jobs);
            self.shared.wake_enough(queue);
        } else {
            jobs.into_iter().for_each(|job| job());
        }
    }

    /// When the job began that has been running for longest.
    pub fn oldest_job(&self) -> Option<Instant> {
        self.shared.busy_since.iter().filter_map(|began| *began.lock()).min()
    }

    fn start(&self) -> bool {
        for index in 0..self.shared.busy_since.len() {
            let work = self.shared.clone().work(index);
            match host::spawn_thread(thread::Builder::new().name(self.name.into()), work) {
                Ok(_) => self.shared.queue.lock().threads += 1,
                Err(error) => tracing::warn!(%error, "a thread for the disk can't be started"),
            }
        }
        self.shared.queue.lock().threads > 0
    }
}

impl Drop for IoPool {
    fn drop(&mut self) {
        self.shared.wakes.close();
    }
}

impl Shared {
    async fn work(self: Arc<Self>, index: usize) {
        while self.wakes.acquire().await.map(|permit| permit.forget()).is_ok() {
            let mut took = None;
            while let Some(job) = self.next_job(took) {
                let began = *self.busy_since[index].lock().insert(Instant::now());
                host::take_time().await;
                job();
                took = Some(began.elapsed());
                *self.busy_since[index].lock() = None;
                heap::tidy_this_thread();
            }
        }
    }

    /// For a thread whose last job `took` so long. After `None` it counts as asleep.
    fn next_job(&self, took: Option<Duration>) -> Option<Job> {
        let mut queue = self.queue.lock();
        if let Some(took) = took {
            queue.job_time = (queue.job_time * 7 + took) / 8;
        }
        let job = queue.jobs.pop_front();
        queue.awake -= u32::from(job.is_none());
        queue.last_taken = (queue.awake > 0).then(Instant::now);
        self.wake_enough(queue);
        job
    }

    fn wake_enough(&self, mut queue: MutexGuard<Queue>) {
        let jobs = queue.jobs.len() as u32;
        // A job that is slow by itself must not keep later ones waiting.
        let job_time = queue.job_time.max(queue.last_taken.map_or(Duration::ZERO, |at| at.elapsed()));
        let backlog = job_time.saturating_mul(jobs).div_duration_f64(MIN_BACKLOG_A_THREAD) as u32;
        let woken = backlog.max(1).min(queue.threads).saturating_sub(queue.awake).min(jobs);
        queue.awake += woken;
        drop(queue);
        if woken > 0 {
            self.wakes.add_permits(woken as usize);
        }
    }
}
