//! Threads that wait for the disk on behalf of workers and readers. A node that spills nothing starts none.

use std::sync::{Arc, OnceLock};
use std::thread;

use tokio::sync::{Mutex, mpsc};
use trace::Job;

pub struct IoPool {
    name: &'static str,
    threads: usize,
    /// Its senders bound it: each has only so many reads under way.
    jobs: OnceLock<mpsc::UnboundedSender<Job>>,
}

impl IoPool {
    pub fn new(name: &'static str, threads: usize) -> Arc<Self> {
        Arc::new(Self { name, threads, jobs: OnceLock::new() })
    }

    /// Jobs begin in order. If no thread can be started, they are dropped.
    pub fn spawn(&self, job: Job) {
        _ = self.jobs.get_or_init(|| self.start()).send(job);
    }

    pub fn spawner(self: &Arc<Self>) -> impl Fn(Job) + Send + Sync + use<> {
        let pool = self.clone();
        move |job| pool.spawn(job)
    }

    fn start(&self) -> mpsc::UnboundedSender<Job> {
        let (jobs, queue) = mpsc::unbounded_channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..self.threads {
            let queue = queue.clone();
            let work = async move {
                loop {
                    let Some(job) = queue.lock().await.recv().await else { return };
                    host::take_time().await;
                    job();
                    heap::tidy_this_thread();
                }
            };
            if let Err(error) = host::spawn_thread(thread::Builder::new().name(self.name.into()), work) {
                tracing::warn!(%error, "a thread for the disk can't be started");
            }
        }
        jobs
    }
}
