//! What has arrived for one worker, and how much credit it has used.
//!
//! A worker is woken only when that is worth a switch of threads: a stream is complete, a good amount
//! of it is waiting, or credit that it lacked is back. A sender that is out of credit has at least
//! half of that credit waiting or on its way, which is more than a good amount, so it is never left stuck.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{Frame, Received, Stream, WorkerId};

/// What one worker may have in flight to another in one stream, give or take a frame. Credit goes
/// back half at a time, so a stage that sends less than that costs no packets for it.
const CREDIT_BYTES: usize = 1 << 20;
const WAKE_BYTES: usize = CREDIT_BYTES / 8;
/// Charged for each frame, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;

pub(super) struct Mailbox {
    /// How many workers send to this one, by hop.
    senders: Vec<usize>,
    wake: Box<dyn Fn() + Send + Sync>,
    inboxes: Mutex<HashMap<Stream, Inbox>>,
    /// For the streams that the worker has begun and not finished, by receiver.
    in_flight_bytes: Mutex<HashMap<Stream, HashMap<WorkerId, usize>>>,
}

#[derive(Default)]
struct Inbox {
    waiting: VecDeque<(WorkerId, Received)>,
    waiting_bytes: usize,
    /// The senders that have finished.
    ended: Vec<WorkerId>,
    /// Taken from each sender, and not yet credited to it.
    owed_bytes: HashMap<WorkerId, usize>,
}

/// Credit that is now due to a sender.
pub(super) struct Refund {
    pub to: WorkerId,
    pub bytes: usize,
}

fn charge_bytes(frame: &Frame) -> usize {
    frame.size_bytes() + FRAME_OVERHEAD_BYTES
}

impl Mailbox {
    pub fn new(senders: Vec<usize>, wake: Box<dyn Fn() + Send + Sync>) -> Self {
        Self { senders, wake, inboxes: Mutex::default(), in_flight_bytes: Mutex::default() }
    }

    pub fn wake(&self) {
        (self.wake)();
    }

    pub fn put_frame(&self, stream: Stream, from: WorkerId, frame: Frame) -> Option<()> {
        self.put(stream, from, |inbox| {
            inbox.waiting_bytes += charge_bytes(&frame);
            inbox.waiting.push_back((from, Received::Frame(frame)));
            inbox.waiting_bytes >= WAKE_BYTES * repr::knob!("K_CREDIT", 1)
        })
    }

    pub fn put_end(&self, stream: Stream, from: WorkerId, stage_summary: Bytes) -> Option<()> {
        self.put(stream, from, |inbox| {
            inbox.waiting.extend((!stage_summary.is_empty()).then_some((from, Received::StageSummary(stage_summary))));
            inbox.ended.push(from);
            self.is_complete(stream, inbox)
        })
    }

    /// `None` if `from` has ended the stream already.
    fn put(&self, stream: Stream, from: WorkerId, add: impl FnOnce(&mut Inbox) -> bool) -> Option<()> {
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(stream).or_default();
        let worth_waking = (!inbox.ended.contains(&from)).then(|| add(inbox))?;
        drop(inboxes);
        if worth_waking {
            (self.wake)();
        }
        Some(())
    }

    fn is_complete(&self, stream: Stream, inbox: &Inbox) -> bool {
        inbox.ended.len() == self.senders[usize::from(stream.hop)]
    }

    pub fn take(&self, stream: Stream) -> (Received, Option<Refund>) {
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(stream).or_default();
        match inbox.waiting.pop_front() {
            Some((from, Received::Frame(frame))) => {
                inbox.waiting_bytes -= charge_bytes(&frame);
                let owed_bytes = inbox.owed_bytes.entry(from).or_default();
                *owed_bytes += charge_bytes(&frame);
                let is_due =
                    *owed_bytes >= repr::knob!("K_CREDIT", 1) * CREDIT_BYTES / 2 && !inbox.ended.contains(&from);
                (Received::Frame(frame), is_due.then(|| Refund { to: from, bytes: std::mem::take(owed_bytes) }))
            }
            Some((_, stage_summary)) => (stage_summary, None),
            None if self.is_complete(stream, inbox) => {
                inboxes.remove(&stream);
                (Received::Done, None)
            }
            None => (Received::Pending, None),
        }
    }

    pub fn has_credit(&self, stream: Stream, to: WorkerId) -> bool {
        self.in_flight_bytes
            .lock()
            .get(&stream)
            .and_then(|by| by.get(&to))
            .is_none_or(|&bytes| bytes < repr::knob!("K_CREDIT", 1) * CREDIT_BYTES)
    }

    pub fn spend(&self, stream: Stream, to: WorkerId, frame: &Frame) {
        *self.in_flight_bytes.lock().entry(stream).or_default().entry(to).or_default() += charge_bytes(frame);
    }

    pub fn put_credit(&self, stream: Stream, from: WorkerId, bytes: usize) {
        let mut streams = self.in_flight_bytes.lock();
        let Some(in_flight) = streams.get_mut(&stream).and_then(|by| by.get_mut(&from)) else { return };
        let was_short = *in_flight >= repr::knob!("K_CREDIT", 1) * CREDIT_BYTES;
        *in_flight = in_flight.saturating_sub(bytes);
        drop(streams);
        if was_short {
            (self.wake)();
        }
    }

    pub fn finish_sending(&self, stream: Stream) {
        self.in_flight_bytes.lock().remove(&stream);
    }
}
