//! Keeps a Kafka client on a thread of its own, since its calls block, and so does dropping it.

use std::sync::mpsc;

use sql::{Error, Result};
use tokio::sync::oneshot;

type Job<T> = Box<dyn FnOnce(&mut T) + Send>;

/// Once this is dropped, the thread finishes its call, drops the value and ends.
pub struct OnThread<T>(mpsc::Sender<Job<T>>);

impl<T: Send + 'static> OnThread<T> {
    pub fn new(name: &str, mut value: T) -> Result<Self> {
        let (sender, jobs) = mpsc::channel::<Job<T>>();
        let work = move || jobs.into_iter().for_each(|job| job(&mut value));
        std::thread::Builder::new().name(name.into()).spawn(work).map_err(Error::internal)?;
        Ok(Self(sender))
    }

    /// The call begins at once, or after those before it.
    pub fn call<R: Send + 'static, F: FnOnce(&mut T) -> Result<R> + Send + 'static>(
        &self,
        job: F,
    ) -> impl Future<Output = Result<R>> + use<T, R, F> {
        let (reply, outcome) = oneshot::channel();
        _ = self.0.send(Box::new(move |value| _ = reply.send(job(value))));
        async { outcome.await.map_err(|_| Error::internal("the thread of a Kafka client has ended"))? }
    }
}
