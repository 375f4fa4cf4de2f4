//! What a node remembers of its cluster's recent past: a sample for each second, and the events that mattered.
//!
//! All of it comes from what every member hears anyway, in commits and topologies. So any node can tell it, at no cost to the
//! others, and also while it can reach none of them. It is bounded, and ends with the process.

pub mod waits;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use control::{Demand, Topology};
use exchange::CriticalPath;
use serde::Serialize;

use crate::Status;
use crate::start::Parts;
use waits::{Awaited, Wait};

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
const LOOKS_A_SAMPLE: usize = 5;
/// Each step of a move stops the ticks for a moment. Only a longer pause is an event.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_SAMPLES: usize = 900;
const MAX_EVENTS: usize = 200;

/// One second. The parts of `freshness_ms` are those of its slowest tick.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sample {
    /// When it ended, by this node's clock.
    pub time: u64,
    /// In the whole cluster.
    pub updates_per_s: f64,
    pub ticks: u32,
    /// Ticks that left input waiting, on any node.
    pub full_ticks: u32,
    /// The longest from a write's arrival, at any node, until every view has it. With no commit, the time since the last.
    pub freshness_ms: f64,
    /// Waiting for a tick to open.
    pub queued_ms: f64,
    /// Until this node's workers were done.
    pub computing_ms: f64,
    /// From then until this node's disk was done.
    pub saving_ms: f64,
    /// From then until every node was done, and the commit was agreed.
    pub committing_ms: f64,
    /// By how much the stalest view was behind that commit. One in its first build does not count.
    pub lagging_ms: f64,
    /// With no commit at all.
    pub stalled_ms: f64,
    /// What the slowest tick's oldest write waited for, on any node, the longest first.
    pub waits: Arc<[Wait]>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// By this node's clock.
    pub time: u64,
    pub severity: Severity,
    pub what: String,
}

/// Each is worse than those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Good,
    Notice,
    Warning,
    Critical,
}

/// One tick on this node. All but `waited` count from its opening.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Timing {
    /// How long this node's oldest input had waited for it.
    pub waited: Duration,
    pub computed: Duration,
    pub voted: Duration,
    pub committed: Duration,
}

#[derive(Default)]
pub(crate) struct History {
    samples: VecDeque<Sample>,
    events: VecDeque<Event>,
    /// The second that is under way, and its updates so far.
    current: (Sample, u64),
    generation_updates: u64,
    /// The generation's, in order.
    members: Vec<exchange::Address>,
    /// Whether it has yet to commit a tick.
    is_new_generation: bool,
}

/// Notices changes, and ends each second, for as long as the node runs.
pub(crate) async fn keep(parts: Arc<Parts>) {
    let mut watch = Watch::default();
    loop {
        let began = Instant::now();
        for _ in 0..LOOKS_A_SAMPLE {
            host::next_beat(SAMPLE_PERIOD / LOOKS_A_SAMPLE as u32).await;
            let last_commit = parts.core.pulse.lock().committed;
            for (severity, what) in watch.look(Instant::now(), last_commit, parts.outline()) {
                parts.history.lock().note(severity, what);
            }
        }
        let last_commit = parts.core.pulse.lock().committed;
        let since_commit = if watch.has_been_ready { last_commit.elapsed() } else { Duration::ZERO };
        parts.history.lock().end_sample(began.elapsed(), since_commit);
    }
}

impl History {
    pub fn samples(&self) -> Vec<Sample> {
        self.samples.iter().cloned().collect()
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.iter().cloned().collect()
    }

    pub fn enter(&mut self, topology: &Topology) {
        (self.generation_updates, self.is_new_generation) = (0, true);
        self.members = topology.members.iter().map(|member| member.address.clone()).collect();
        // Only an eviction's cause names an absent node. Their number also grows for a node that was itself away.
        let lost_a_node =
            topology.absent.iter().any(|member| topology.cause.starts_with(&format!("{} ", member.address)));
        let severity = if lost_a_node { Severity::Critical } else { Severity::Notice };
        self.note(severity, format!("Generation {}: {}", topology.generation, topology.cause));
    }

    /// Counts a tick that has committed, while the stalest view was behind by `lag`.
    pub fn count(&mut self, demand: Demand, timing: Timing, path: &CriticalPath, lag: Duration) {
        let queue = if std::mem::take(&mut self.is_new_generation) { Awaited::Generation } else { Awaited::Queue };
        let (sample, updates) = &mut self.current;
        *updates += demand.updates.saturating_sub(std::mem::replace(&mut self.generation_updates, demand.updates));
        sample.ticks += 1;
        sample.full_ticks += u32::from(demand.backlog);
        let queued_ms = f64::from(demand.waited_ms).max(millis(timing.waited));
        let freshness_ms = queued_ms + millis(timing.committed + lag);
        if freshness_ms > sample.freshness_ms {
            // The path ends as the tick commits, and this node may hear of that much later.
            let unheard_ms = millis(timing.committed.saturating_sub(path.length()));
            let others = [(queue, queued_ms), (Awaited::Commit, unheard_ms), (Awaited::View, millis(lag))];
            *sample = Sample {
                freshness_ms,
                lagging_ms: millis(lag),
                queued_ms,
                computing_ms: millis(timing.computed),
                saving_ms: millis(timing.voted.saturating_sub(timing.computed)),
                committing_ms: millis(timing.committed.saturating_sub(timing.voted)),
                waits: waits::named(path, &self.members, others),
                ..*sample
            };
        }
    }

    fn end_sample(&mut self, length: Duration, since_commit: Duration) {
        let (mut sample, updates) = std::mem::take(&mut self.current);
        (sample.time, sample.updates_per_s) = (wall_ms(), (updates as f64 / length.as_secs_f64()).round());
        if sample.ticks == 0 {
            (sample.freshness_ms, sample.stalled_ms) = (millis(since_commit), millis(since_commit));
        }
        push_within(&mut self.samples, sample, MAX_SAMPLES);
    }

    fn note(&mut self, severity: Severity, what: String) {
        match severity {
            Severity::Good | Severity::Notice => tracing::info!(?severity, "{what}"),
            Severity::Warning | Severity::Critical => tracing::warn!(?severity, "{what}"),
        }
        push_within(&mut self.events, Event { time: wall_ms(), severity, what }, MAX_EVENTS);
    }
}

/// Turns a series of looks at the cluster into the beginnings and ends of its troubles.
#[derive(Default)]
struct Watch {
    has_been_ready: bool,
    /// When each trouble began, if it is going on.
    since: [Option<Instant>; 5],
}

impl Watch {
    fn look(&mut self, now: Instant, last_commit: Instant, status: Status) -> Vec<(Severity, String)> {
        use Severity::{Critical, Good, Warning};
        self.has_been_ready |= status.ready;
        let (short, missing) = (status.shards_short_of_copies, status.missing.len());
        let has_stopped = self.has_been_ready && !status.ready && now >= last_commit + MIN_PAUSE;
        let refuses = status.ready && status.waiting.is_some();
        let why = status.waiting.unwrap_or_else(|| "shards are being loaded".into());
        let straggler = status.stragglers.iter().find(|straggler| !straggler.shed);
        let held_up = straggler.map(|it| format!("{} holds ticks up, because {}", it.address, it.cause));
        let troubles = [
            (has_stopped, Warning, format!("Ticks have stopped: {why}"), "Ticks resumed"),
            (short > 0, Warning, format!("{short} shards are short of copies"), "Every shard has all its copies"),
            (missing > 0, Critical, format!("{missing} shards are out of reach"), "Every shard is within reach"),
            (refuses, Critical, format!("Writes are refused: {why}"), "Writes are taken again"),
            (held_up.is_some(), Warning, held_up.unwrap_or_default(), "No member holds ticks up"),
        ];
        let mut events = Vec::new();
        let beginnings = [last_commit, now, now, now, now];
        for (((present, severity, beginning, end), since), began) in
            troubles.into_iter().zip(&mut self.since).zip(beginnings)
        {
            if present && since.is_none() {
                *since = Some(began);
                events.push((severity, beginning));
            } else if let Some(began) = since.take_if(|_| !present) {
                events.push((Good, format!("{end}, after {:.1} s", (now - began).as_secs_f64())));
            }
        }
        events
    }
}

fn push_within<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    queue.drain(..(queue.len() + 1).saturating_sub(most));
    queue.push_back(item);
}

/// To a tenth.
fn millis(time: Duration) -> f64 {
    (time.as_micros() / 100) as f64 / 10.0
}

fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_has_the_sum_of_its_ticks_updates_and_the_parts_of_the_slowest() {
        let (mut history, ms) = (History::default(), Duration::from_millis);
        let timing = |committed| Timing { waited: ms(1), computed: ms(10), voted: ms(12), committed: ms(committed) };
        history.count(
            Demand { updates: 100, waited_ms: 70, backlog: true },
            timing(20),
            &CriticalPath::default(),
            ms(500),
        );
        history.count(
            Demand { updates: 300, waited_ms: 5, backlog: false },
            timing(60),
            &CriticalPath::default(),
            ms(0),
        );
        history.end_sample(ms(2000), ms(1));
        history.end_sample(ms(1000), ms(1001));

        let [busy, stalled] = &history.samples()[..] else { panic!("two seconds have ended") };
        assert_eq!((busy.updates_per_s, busy.ticks, busy.full_ticks, busy.freshness_ms), (150.0, 2, 1, 590.0));
        assert_eq!(busy.lagging_ms, 500.0);
        assert_eq!(busy.waits.iter().map(|wait| wait.ms).sum::<f64>(), busy.freshness_ms);
        assert_eq!([busy.queued_ms, busy.computing_ms, busy.saving_ms, busy.committing_ms], [70.0, 10.0, 2.0, 8.0]);
        assert_eq!((stalled.updates_per_s, stalled.freshness_ms, stalled.stalled_ms), (0.0, 1001.0, 1001.0));
    }

    #[test]
    fn a_trouble_is_told_once_when_it_begins_and_once_when_it_ends() {
        let (mut watch, start) = (Watch::default(), Instant::now());
        let look = |(second, shards_short_of_copies)| {
            let status = Status { ready: second > 0, shards_short_of_copies, ..Status::default() };
            let now = start + Duration::from_secs(second);
            watch.look(now, now, status)
        };
        let told = Vec::from_iter((0..).zip([0, 0, 8, 3, 0, 0]).flat_map(look).map(|(_, what)| what));
        assert_eq!(told, ["8 shards are short of copies", "Every shard has all its copies, after 2.0 s"]);
    }
}
