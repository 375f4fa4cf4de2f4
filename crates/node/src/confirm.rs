//! Makes sure that the node has seen everything that any node had acknowledged or shown before a read began.
//!
//! There are three ways, and each serves where the one before can't. A coordinator that is the only voter knows at once. In a small
//! cluster, one round trip to the coordinator and the voters tells, and all the node's reads share it. A read index always does.

use std::time::Duration;

use control::Control;
use repr::Time;
use sql::Result;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::core::{Core, Progress};
use crate::errors::from_control;

/// After so long, a voter that was asked may be paused, so the read index is tried as well.
const READ_INDEX_AFTER: Duration = Duration::from_millis(20);
/// A shared attempt holds up those that come after it.
const MAX_SHARED_WAIT: Duration = Duration::from_millis(500);

impl Core {
    /// This node's progress, once it is confirmed.
    pub async fn latest(&self) -> Result<Progress> {
        if let Some(progress) = self.if_confirmed_at_once(Progress::clone) {
            return Ok(progress);
        }
        let confirmed = async {
            let time = match self.confirm_quickly().await {
                Some(time) => time,
                None => self.control.read_time().await.map_err(from_control)?,
            };
            Ok(self.until(|progress| progress.ticking && progress.committed >= time).await)
        };
        Box::pin(self.in_time(confirmed)).await?
    }

    /// This node's progress, unconfirmed, if it includes `time` and its generation has committed nothing. None can be confirmed
    /// before the first commit, which is slow, and a stream that only goes on from `time` need not wait for that.
    pub fn in_recovery(&self, time: Time) -> Option<Progress> {
        let progress = self.progress.borrow();
        let start = progress.local_topology.as_ref()?.topology.start;
        (progress.committed == start && time <= start).then(|| progress.clone())
    }

    /// Looks at the progress, if that is confirmed without asking anybody.
    pub fn if_confirmed_at_once<T>(&self, look: impl FnOnce(&Progress) -> T) -> Option<T> {
        let time = self.control.read_time_at_once()?;
        let progress = self.progress.borrow();
        (progress.ticking && progress.committed >= time).then(|| look(&progress))
    }

    /// Asks at once for a time that includes all that was acknowledged or shown before the call. It is given when the progress has
    /// reached it, and within a second or not at all.
    pub fn confirm_quickly(&self) -> impl Future<Output = Option<Time>> + use<> {
        let (control, progress) = (self.control.clone(), self.progress.clone());
        let for_all = move |reads: Vec<()>| {
            let (control, progress) = (control.clone(), progress.clone());
            async move {
                let confirmed = timeout(MAX_SHARED_WAIT, confirm(&control, &progress)).await;
                confirmed.ok().flatten().map_or_else(Vec::new, |time| vec![time; reads.len()])
            }
        };
        let is_ticking = self.progress.borrow().ticking;
        let reply = is_ticking.then(|| self.confirmations.submit((), for_all));
        async { reply?.await.ok() }
    }
}

async fn confirm(control: &Control, progress: &watch::Sender<Progress>) -> Option<Time> {
    let topology = progress.borrow().local_topology.as_ref()?.topology.clone();
    let reach = async |time: Time| {
        let time = if host::is_planted(host::Bug::UnawaitedCommit) { Time::MIN } else { time };
        let mut progress = progress.subscribe();
        let progress = progress.wait_for(|progress| !progress.ticking || progress.committed >= time).await.ok()?;
        progress.ticking.then_some(time)
    };
    let mut directly = std::pin::pin!(async { reach(control.read_time_directly(&topology).await?).await });
    let by_read_index = async { reach(control.read_time().await.ok()?).await };
    tokio::select! {
        biased;
        outcome = &mut directly => return if outcome.is_some() { outcome } else { by_read_index.await },
        () = sleep(READ_INDEX_AFTER) => {}
    }
    tokio::select! {
        biased;
        Some(time) = directly => Some(time),
        outcome = by_read_index => outcome,
    }
}
