//! Lets the writing and copying of a checkpoint's snapshots outlast generations.
//!
//! Otherwise a snapshot that takes longer than a generation would never be finished, and nor would any checkpoint. A snapshot
//! is of one committed time, so finishing it late is as good as having finished it just before the generation ended. It is
//! stopped wherever a finished one would be replaced: if its shard gets another owner, or the owner restores it from files.

use std::collections::BTreeMap;
use std::sync::Arc;

use control::{Incarnation, Shard, Topology};
use parking_lot::Mutex;
use repr::{Generation, HashRange, HashRanges};
use tokio::task::AbortHandle;

use crate::core::LocalTopology;

/// The process and the worker that write a shard's snapshots.
type Writer = (Incarnation, u32);

fn writer_of(topology: &Topology, shard: &Shard) -> Writer {
    (topology.member(shard.owner.node).incarnation, shard.owner.worker)
}

/// At most one task for each shard.
#[derive(Default)]
pub(super) struct LastingTasks(Mutex<State>);

#[derive(Default)]
struct State {
    generation: Option<Generation>,
    shards: BTreeMap<HashRange, Turns>,
}

struct Turns {
    writer: Writer,
    /// Held by the task.
    turn: Arc<tokio::sync::Mutex<()>>,
    task: Option<AbortHandle>,
}

impl Turns {
    fn stop(&mut self) {
        self.task.take().iter().for_each(AbortHandle::abort);
    }
}

impl LastingTasks {
    /// Stops the work on shards that have another writer in this generation, or no replica here.
    pub fn enter(&self, LocalTopology { topology, me, .. }: &LocalTopology) {
        let replicas = topology.shards.iter().filter(|shard| shard.replica_on(*me).is_some());
        self.keep_only(topology.generation, replicas.map(|shard| (shard.range, writer_of(topology, shard))));
    }

    fn keep_only(&self, generation: Generation, writers: impl Iterator<Item = (HashRange, Writer)>) {
        let mut state = self.0.lock();
        let mut earlier = std::mem::take(&mut state.shards);
        for (range, writer) in writers {
            let kept = earlier.extract_if(range..=range, |_, turns| turns.writer == writer).next();
            let fresh = || Turns { writer, turn: Arc::default(), task: None };
            state.shards.insert(range, kept.map_or_else(fresh, |(_, turns)| turns));
        }
        earlier.values_mut().for_each(Turns::stop);
        state.generation = Some(generation);
    }

    pub fn stop(&self, key_hashes: &HashRanges) {
        let mut state = self.0.lock();
        state.shards.iter_mut().filter(|(range, _)| key_hashes.overlaps(**range)).for_each(|(_, turns)| turns.stop());
    }

    /// Runs `work` after what an earlier generation began on that shard. Once begun, it goes on even if this is dropped.
    /// Never returns if `generation` is over.
    pub async fn run(&self, generation: Generation, range: HashRange, work: impl Future<Output = ()> + Send + 'static) {
        let Some(turn) = self.with_turns(generation, range, |turns| turns.turn.clone()) else {
            return std::future::pending().await;
        };
        let turn = turn.lock_owned().await;
        let task = self.with_turns(generation, range, |turns| {
            let task = tokio::spawn(async move {
                let _turn = turn;
                work.await;
            });
            turns.task = Some(task.abort_handle());
            task
        });
        let Some(task) = task else { return std::future::pending().await };
        match task.await {
            Ok(()) => {}
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => std::future::pending().await,
        }
    }

    fn with_turns<T>(
        &self,
        generation: Generation,
        range: HashRange,
        change: impl FnOnce(&mut Turns) -> T,
    ) -> Option<T> {
        let mut state = Some(self.0.lock()).filter(|state| state.generation == Some(generation))?;
        Some(change(state.shards.get_mut(&range).expect("only this node's replicas are written or copied")))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    const ALL: HashRange = HashRange::ALL;
    const WRITER: Writer = (Incarnation(1), 0);

    /// Begins work in generation 1, which then ends. Says whether the work goes on after `change`.
    async fn outlasts(change: impl FnOnce(&LastingTasks)) -> bool {
        let (tasks, (go_on, waiting)) = (LastingTasks::default(), oneshot::channel::<()>());
        tasks.keep_only(Generation(1), [(ALL, WRITER)].into_iter());
        assert!(tasks.run(Generation(1), ALL, waiting.map(drop)).now_or_never().is_none());
        change(&tasks);
        tokio::task::yield_now().await;
        !go_on.is_closed()
    }

    #[tokio::test]
    async fn work_outlasts_its_generation_unless_its_shard_has_another_writer_or_is_restored() {
        let enter = |writers: &[(HashRange, Writer)]| {
            let writers = writers.to_vec();
            outlasts(move |tasks| tasks.keep_only(Generation(2), writers.into_iter()))
        };
        assert!(enter(&[(ALL, WRITER)]).await);
        assert!(!enter(&[(ALL, (Incarnation(2), 0))]).await);
        assert!(!enter(&[(ALL, (Incarnation(1), 1))]).await);
        assert!(!enter(&Vec::from_iter(ALL.split(2).map(|half| (half, WRITER)))).await);
        assert!(!enter(&[]).await);
        assert!(!outlasts(|tasks| tasks.stop(&HashRanges::all())).await);
    }

    #[tokio::test]
    async fn a_later_generation_waits_for_the_work_that_an_earlier_one_began() {
        let (tasks, (go_on, waiting)) = (LastingTasks::default(), oneshot::channel::<()>());
        tasks.keep_only(Generation(1), [(ALL, WRITER)].into_iter());
        _ = tasks.run(Generation(1), ALL, waiting.map(drop)).now_or_never();
        tasks.keep_only(Generation(2), [(ALL, WRITER)].into_iter());
        let (tell, mut has_run) = oneshot::channel();
        let mut later = std::pin::pin!(tasks.run(Generation(2), ALL, async move { tell.send(()).unwrap() }));
        _ = later.as_mut().now_or_never();
        tokio::task::yield_now().await;
        assert!(has_run.try_recv().is_err());
        go_on.send(()).unwrap();
        later.await;
        assert!(has_run.try_recv().is_ok());
    }
}
