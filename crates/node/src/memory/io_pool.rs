//! Threads that wait for the disk on behalf of workers and readers. A node that spills nothing starts none.

use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Instant;

use tokio::sync::{Mutex, mpsc};
use trace::Job;

pub struct IoPool {
    name: &'static str,
    /// For each thread, when its job began.
    busy_since: Arc<[parking_lot::Mutex<Option<Instant>>]>,
    /// Its senders bound it: each has only so many reads under way.
    jobs: OnceLock<Option<mpsc::UnboundedSender<Job>>>,
}

impl IoPool {
    pub fn new(name: &'static str, threads: usize) -> Arc<Self> {
        Arc::new(Self { name, busy_since: (0..threads).map(|_| None.into()).collect(), jobs: OnceLock::new() })
    }

    /// Jobs begin in order. If no thread can be started, the caller does them.
    pub fn spawn(&self, job: Job) {
        match self.jobs.get_or_init(|| self.start()) {
            Some(jobs) => _ = jobs.send(job),
            None => job(),
        }
    }

    pub fn spawner(self: &Arc<Self>) -> impl Fn(Job) + Send + Sync + use<> {
        let pool = self.clone();
        move |job| pool.spawn(job)
    }

    /// When the job began that has been running for longest.
    pub fn oldest_job(&self) -> Option<Instant> {
        self.busy_since.iter().filter_map(|began| *began.lock()).min()
    }

    fn start(&self) -> Option<mpsc::UnboundedSender<Job>> {
        let (jobs, queue) = mpsc::unbounded_channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for index in 0..self.busy_since.len() {
            let (queue, busy_since) = (queue.clone(), self.busy_since.clone());
            let work = async move {
                loop {
                    let Some(job) = queue.lock().await.recv().await else { return };
                    *busy_since[index].lock() = Some(Instant::now());
                    host::take_time().await;
                    job();
                    *busy_since[index].lock() = None;
                    heap::tidy_this_thread();
                }
            };
            if let Err(error) = host::spawn_thread(thread::Builder::new().name(self.name.into()), work) {
                tracing::warn!(%error, "a thread for the disk can't be started");
            }
        }
        (Arc::strong_count(&queue) > 1).then_some(jobs)
    }
}
