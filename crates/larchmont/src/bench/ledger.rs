//! The record as it is being written, by all of a run's tasks, and the clock that they share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use tokio::time::Instant;

use super::record::Second;
use super::{Phase, Record, Settings};
use client::Failure;

const POLL: Duration = Duration::from_millis(10);
const INTERRUPTION_SHOWN_MS: u64 = 3_000;
const MAX_KINDS_OF_INTERRUPTION: usize = 50;

/// What a run is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Creating,
    Preloading,
    Subscribing,
    Running(Phase),
    Checking,
}

/// How a run is going, on this load machine.
#[derive(Clone, Debug)]
pub struct Progress {
    pub stage: Stage,
    pub seconds_in_stage: u64,
    pub acknowledged_updates: u64,
    /// Over the last two whole seconds.
    pub updates_per_s: u64,
    /// The worst of the last second, or in a stall, how old the subscribers' newest batch is.
    pub freshness_ms: Option<u64>,
    /// What last interrupted a client, if that was a moment ago.
    pub interruption: Option<String>,
}

/// A window on a run, from before it is prepared until after it ends.
#[derive(Clone)]
pub struct Monitor(pub(super) Arc<Ledger>);

impl Monitor {
    pub fn new(settings: Settings) -> Result<Self> {
        settings.validate()?;
        let epoch_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let state = State {
            record: Record::new(settings),
            stage: (Stage::Creating, epoch_ms),
            acknowledged_updates: 0,
            latest_time: 0,
            interruption: None,
            holders: BTreeMap::from([(0, settings.mine(settings.subscribers).count())]),
        };
        Ok(Self(Arc::new(Ledger { settings, epoch: Instant::now(), epoch_ms, state: Mutex::new(state) })))
    }

    /// All that was recorded of a run that has just failed.
    pub fn abandoned(&self, why: &anyhow::Error) -> Record {
        Record { abandoned: Some((self.0.now_ms(), format!("{why:#}"))), ..self.0.record() }
    }

    pub fn progress(&self) -> Progress {
        let (now_ms, state) = (self.0.now_ms(), self.0.lock());
        let record = &state.record;
        let seconds = record.seconds.range(now_ms / 1_000 - 2..now_ms / 1_000);
        let batches = record.batches.iter().rev().flat_map(|(&due_ms, times)| times.keys().map(move |&t| (due_ms, t)));
        let held = batches.filter_map(|(due_ms, time)| Some((due_ms, record.held_ms(time)?)));
        let recent = held.clone().take_while(|&(_, held_ms)| held_ms + 1_000 > now_ms);
        let worst = recent.map(|(due_ms, held_ms)| held_ms.saturating_sub(due_ms)).max();
        Progress {
            stage: state.stage.0,
            seconds_in_stage: (now_ms - state.stage.1) / 1_000,
            interruption: state.interruption.clone().filter(|&(_, until_ms)| now_ms < until_ms).map(|(what, _)| what),
            acknowledged_updates: state.acknowledged_updates,
            updates_per_s: seconds.map(|(_, second)| second.acknowledged_updates).sum::<u64>() / 2,
            freshness_ms: worst.or_else(|| held.clone().next().map(|(due_ms, _)| now_ms - due_ms)),
        }
    }
}

pub struct Ledger {
    pub settings: Settings,
    epoch: Instant,
    /// The wall clock at `epoch`. It is not consulted again, so it can't jump.
    pub epoch_ms: u64,
    state: Mutex<State>,
}

struct State {
    record: Record,
    stage: (Stage, u64),
    acknowledged_updates: u64,
    latest_time: u64,
    /// The last one, and until when it is shown.
    interruption: Option<(String, u64)>,
    /// How many subscribers have each time as their last complete one.
    holders: BTreeMap<u64, usize>,
}

impl Ledger {
    pub fn now_ms(&self) -> u64 {
        self.epoch_ms + self.epoch.elapsed().as_millis() as u64
    }

    pub async fn sleep_until(&self, moment_ms: u64) {
        tokio::time::sleep_until(self.epoch + Duration::from_millis(moment_ms.saturating_sub(self.epoch_ms))).await;
    }

    pub fn write(&self, write: impl FnOnce(&mut Record)) {
        write(&mut self.lock().record);
    }

    pub fn write_this_second(&self, write: impl FnOnce(&mut Second)) {
        self.write(|record| write(record.seconds.entry(self.now_ms() / 1_000).or_default()));
    }

    pub fn record(&self) -> Record {
        self.lock().record.clone()
    }

    pub fn enter(&self, stage: Stage) {
        let mut state = self.lock();
        if state.stage.0 == Stage::Preloading {
            state.record.preload_ms = self.now_ms() - state.stage.1;
        }
        state.stage = (stage, self.now_ms());
    }

    pub fn stage(&self) -> Stage {
        self.lock().stage.0
    }

    pub fn start(&self, start_ms: u64) {
        self.write(|record| record.start_ms = start_ms);
    }

    /// A batch took effect at `time`. One that had no `due_ms` was part of the preload.
    pub fn acknowledged(&self, due_ms: Option<u64>, updates: u64, time: u64) {
        let mut state = self.lock();
        state.acknowledged_updates += updates;
        state.latest_time = state.latest_time.max(time);
        state.record.seconds.entry(self.now_ms() / 1_000).or_default().acknowledged_updates += updates;
        if let Some(due_ms) = due_ms {
            *state.record.batches.entry(due_ms).or_default().entry(time).or_default() += 1;
        }
    }

    /// A subscriber's last complete time went from `before` to `time`.
    pub fn completed(&self, before: u64, time: u64) {
        let state = &mut *self.lock();
        state.latest_time = state.latest_time.max(time);
        *state.holders.entry(time).or_default() += 1;
        *state.holders.entry(before).or_default() -= 1;
        state.holders.retain(|_, holders| *holders > 0);
        let held = state.holders.keys().next().copied().unwrap_or_default();
        if held > state.record.held.last().map_or(0, |&(time, _)| time) {
            state.record.held.push((held, self.now_ms()));
        }
    }

    pub fn interrupted(&self, failure: &Failure) {
        self.lock().interruption = Some((failure.to_string(), self.now_ms() + INTERRUPTION_SHOWN_MS));
        self.write_this_second(|second| second.refusals += u64::from(matches!(failure, Failure::Refused(_))));
        self.write(|record| {
            let mut kind = failure.to_string();
            if record.interruptions.len() >= MAX_KINDS_OF_INTERRUPTION && !record.interruptions.contains_key(&kind) {
                kind = "others".to_owned();
            }
            *record.interruptions.entry(kind).or_default() += 1;
        });
    }

    /// The latest time that is known to be complete.
    pub fn latest_time(&self) -> u64 {
        self.lock().latest_time
    }

    /// The latest time that every subscriber here holds.
    pub fn held_time(&self) -> u64 {
        self.lock().record.held.last().map_or(0, |&(time, _)| time)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no task panics while it writes the record")
    }
}

/// Waits for a condition. What it waits on has time limits of its own, which fail the run.
pub async fn until(condition: impl Fn() -> bool) -> Result<()> {
    while !condition() {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
