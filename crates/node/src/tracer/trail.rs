//! One worker's stretch of each tick's critical path.
//!
//! Its own time is divided by its thread's clocks. Its path goes to its neighbours at the end of each hop, behind its
//! stage summary. If it then had to wait for them, it goes on from the path of the one that finished last.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dataflow::Event;
use exchange::{Cause, CriticalPath, Wait};
use parking_lot::Mutex;
use repr::{Exchange, Frame, Received, RoundId, Stream, Time, WorkerId};

use super::Tracer;
use crate::system::thread_work_time;

/// It is used only on its worker's thread.
#[derive(Clone, Default)]
pub struct Trail(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    tracer: Arc<Tracer>,
    me: u32,
    /// All the time for which the worker has been asleep with nothing to do.
    idle: Duration,
    /// All the time for which it has waited for chunks to be moved to disk or back.
    moving: Duration,
    /// Where the oldest tick's path ends.
    mark: Clocks,
    /// Those that the worker has not finished, oldest first.
    ticks: VecDeque<Tick>,
    /// When it last found that its neighbours had not finished, if that was after it had.
    blocked: Option<Clocks>,
    /// The latest neighbour's node and path, still encoded.
    last_heard: Bytes,
    /// Whether it has lacked credit since the mark.
    lacked_credit: bool,
}

struct Tick {
    time: Time,
    opened: Instant,
    path: CriticalPath,
}

#[derive(Clone, Copy)]
struct Clocks {
    at: Instant,
    cpu: Duration,
    cold: Duration,
    idle: Duration,
}

impl Default for Clocks {
    fn default() -> Self {
        Self { at: Instant::now(), cpu: Duration::ZERO, cold: Duration::ZERO, idle: Duration::ZERO }
    }
}

impl Trail {
    pub fn new(tracer: Arc<Tracer>) -> Self {
        Self(Arc::new(Mutex::new(State { tracer, ..State::default() })))
    }

    /// Begins a generation, whose frames are to go through what this returns.
    pub fn enter(&self, me: u32, exchange: impl Exchange + 'static) -> Box<dyn Exchange> {
        let mut state = self.0.lock();
        state.me = me;
        state.ticks.clear();
        Box::new(TracedExchange { exchange, trail: self.clone() })
    }

    /// Notes that the worker has slept, until it was `called`. From then on it has had work.
    pub fn wake(&self, slept: Instant, called: Instant) {
        let mut state = self.0.lock();
        state.idle += called.saturating_duration_since(slept);
        if state.ticks.is_empty() {
            state.mark = Clocks { at: called.max(slept), ..state.clocks() };
        }
    }

    pub fn set_time_spent_moving(&self, moving: Duration) {
        self.0.lock().moving = moving;
    }

    /// Notes that the worker has been given a tick.
    pub fn open(&self, time: Time) {
        let mut state = self.0.lock();
        let tick = state.tracer.0.lock().ticks.get(&time).map(|it| (it.opened, it.opening.clone()));
        state.ticks.extend(tick.map(|(opened, path)| Tick { time, opened, path }));
        state.catch_up(time);
    }

    pub fn hear(&self, event: &Event) {
        let mut state = self.0.lock();
        let tracer = state.tracer.clone();
        match *event {
            Event::Tables { time, .. } => {
                let Some(path) = state.catch_up(time) else { return };
                tracer.0.lock().ticks.entry(time).and_modify(|tick| tick.tables.keep_longer(path));
            }
            Event::Done { time, .. } => {
                state.catch_up(time).inspect(|path| tracer.end(time, path));
                state.ticks.retain(|tick| tick.time > time);
                let wait = Wait::at(state.me, Cause::EarlierTick);
                state.ticks.iter_mut().for_each(|tick| tick.path.extend_to(tick.opened.elapsed(), wait));
            }
            _ => {}
        }
    }
}

impl State {
    fn clocks(&self) -> Clocks {
        let reading = trace::time_spent_reading();
        let cpu = thread_work_time().saturating_sub(reading);
        Clocks { at: Instant::now(), cpu, cold: reading + self.moving, idle: self.idle }
    }

    fn is_at(&self, time: Time) -> bool {
        self.ticks.front().is_some_and(|tick| tick.time == time)
    }

    /// Brings the path of the tick that the worker is at up to now, by what it has done since the mark.
    fn catch_up(&mut self, time: Time) -> Option<&CriticalPath> {
        if !self.is_at(time) {
            return None;
        }
        let (me, now) = (self.me, self.clocks());
        let mark = std::mem::replace(&mut self.mark, now);
        let [cpu, cold, idle] = [(now.cpu, mark.cpu), (now.cold, mark.cold), (now.idle, mark.idle)]
            .map(|(now, before)| now.saturating_sub(before));
        let starved = now.at.saturating_duration_since(mark.at).saturating_sub(cpu + cold + idle);
        // Within its own part of a hop, a worker sleeps only for credit or for a read.
        let slept_for = match std::mem::take(&mut self.lacked_credit) {
            true => Wait::link(Some(me), None),
            false => Wait::at(me, Cause::ColdRows),
        };
        let Tick { opened, path, .. } = &mut self.ticks[0];
        let lacking = now.at.saturating_duration_since(*opened).saturating_sub(path.length());
        let all = (cpu + cold + idle + starved).max(Duration::from_nanos(1));
        let [computing, reading, waiting] = [Cause::Computing, Cause::ColdRows, Cause::Core].map(|it| Wait::at(me, it));
        for (wait, length) in [(computing, cpu), (reading, cold), (slept_for, idle), (waiting, starved)] {
            path.add(wait, lacking.mul_f64(length.div_duration_f64(all)));
        }
        Some(path)
    }

    /// Notes that every neighbour has finished a hop of the tick that the worker is at.
    fn unblock(&mut self) {
        let heard = std::mem::take(&mut self.last_heard);
        // It hears from nobody in a hop that it sleeps through.
        let Ok((from, mut path)) = postcard::from_bytes::<(u32, CriticalPath)>(&heard) else { return };
        let Some(blocked) = self.blocked.take() else { return };
        let arrived = blocked.at + (self.idle - blocked.idle);
        self.tracer.extend(self.ticks[0].time, &mut path, arrived, Wait::link(Some(from), Some(self.me)));
        self.ticks[0].path = path;
        self.mark = Clocks { at: arrived, idle: self.idle, ..blocked };
    }
}

struct TracedExchange<E> {
    exchange: E,
    trail: Trail,
}

/// A tick's stage summary is followed by the sender's node and path, and then by their length in one byte.
fn with_path(stage_summary: &[u8], me: u32, path: Option<&CriticalPath>) -> Bytes {
    let trailer = path.and_then(|path| postcard::to_stdvec(&(me, path)).ok());
    let trailer = trailer.filter(|trailer| trailer.len() <= u8::MAX.into()).unwrap_or_default();
    [stage_summary, &trailer, &[trailer.len() as u8]].concat().into()
}

/// Takes that off again.
fn split_off_path(stage_summary: &mut Bytes) -> Option<Bytes> {
    let length = usize::from(*stage_summary.last()?);
    Some(stage_summary.split_off(stage_summary.len().checked_sub(length + 1)?).slice(..length))
}

impl<E: Exchange> Exchange for TracedExchange<E> {
    fn hops_between_nodes(&self) -> u8 {
        self.exchange.hops_between_nodes()
    }

    fn node(&self, worker: WorkerId) -> Range<u32> {
        self.exchange.node(worker)
    }

    fn worthwhile_updates(&self) -> usize {
        self.exchange.worthwhile_updates()
    }

    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId {
        self.exchange.next(hop, destination)
    }

    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool {
        let has_credit = self.exchange.has_credit(stream, to);
        if !has_credit && matches!(stream.round, RoundId::Tick(_)) {
            self.trail.0.lock().lacked_credit = true;
        }
        has_credit
    }

    fn send(&mut self, stream: Stream, to: WorkerId, frame: Frame) {
        self.exchange.send(stream, to, frame);
    }

    fn finish(&mut self, stream: Stream, mut stage_summary: Bytes, goes_on: bool) {
        if let RoundId::Tick(time) = stream.round {
            let mut state = self.trail.0.lock();
            (state.blocked, state.last_heard) = (None, Bytes::new());
            stage_summary = with_path(&stage_summary, state.me, state.catch_up(time));
        }
        self.exchange.finish(stream, stage_summary, goes_on);
    }

    fn receive(&mut self, stream: Stream) -> Received {
        let RoundId::Tick(time) = stream.round else { return self.exchange.receive(stream) };
        loop {
            let mut received = self.exchange.receive(stream);
            let mut state = self.trail.0.lock();
            match &mut received {
                Received::StageSummary(stage_summary) => {
                    state.last_heard = split_off_path(stage_summary).unwrap_or_default();
                    if stage_summary.is_empty() {
                        continue;
                    }
                }
                Received::Pending if state.is_at(time) => state.blocked = Some(state.clocks()),
                Received::Done if state.is_at(time) => state.unblock(),
                _ => {}
            }
            return received;
        }
    }

    fn reopen(&mut self, tick: Time) {
        self.exchange.reopen(tick);
    }

    fn last_reopened(&self) -> Time {
        self.exchange.last_reopened()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_summary_arrives_as_it_was_sent_with_or_without_a_path() {
        let mut path = CriticalPath::default();
        (0..50).for_each(|node| path.add(Wait::link(Some(node << 8), Some(1000)), Duration::from_secs(3000)));
        for (stage_summary, path) in [(&b""[..], None), (b"\x05abc", None), (b"", Some(&path)), (b"abc", Some(&path))] {
            let mut sent = with_path(stage_summary, 7, path);
            let heard = postcard::from_bytes::<(u32, CriticalPath)>(&split_off_path(&mut sent).unwrap()).ok();
            assert_eq!((&sent[..], heard), (stage_summary, path.map(|path| (7, path.clone()))));
        }
        assert_eq!(split_off_path(&mut Bytes::from_static(b"a\x09")), None);
    }
}
