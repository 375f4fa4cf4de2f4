//! What has arrived for one worker, and how much credit it has used.
//!
//! A worker is woken only when that is worth a switch of threads: a stream that it waits for is done, a good amount
//! of it is waiting, or credit that it lacked is back. A sender that is out of credit has at least
//! half of that credit waiting or on its way, which is more than a good amount, so it is never left stuck.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use repr::{Frame, Received, Stream, WorkerId};

/// What one worker may have in flight to another in one stream, give or take a frame. Credit goes
/// back half at a time, so a stage that sends less than that costs no packets for it.
const CREDIT_BYTES: usize = 1 << 20;
const WAKE_BYTES: usize = CREDIT_BYTES / 8;
/// Charged for each frame, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;

pub(super) struct Mailbox {
    wake: Box<dyn Fn() + Send + Sync>,
    inboxes: Mutex<HashMap<Stream, Inbox>>,
    /// For the streams that the worker has begun and not finished, by receiver.
    in_flight_bytes: Mutex<HashMap<Stream, HashMap<WorkerId, usize>>>,
}

#[derive(Default)]
struct Inbox {
    frames: VecDeque<(WorkerId, Frame)>,
    waiting_bytes: usize,
    /// Stage summaries, and at last the end. They are taken only when no frame is waiting.
    news: VecDeque<Received>,
    /// Taken from each sender, and not yet credited to it.
    owed_bytes: HashMap<WorkerId, usize>,
}

/// Credit that is now due to a sender.
pub(super) struct Refund {
    pub to: WorkerId,
    pub bytes: usize,
}

pub(super) fn charge_bytes(frame: &Frame) -> usize {
    frame.size_bytes() + FRAME_OVERHEAD_BYTES
}

impl Mailbox {
    pub fn new(wake: Box<dyn Fn() + Send + Sync>) -> Self {
        Self { wake, inboxes: Mutex::default(), in_flight_bytes: Mutex::default() }
    }

    pub fn wake(&self) {
        (self.wake)();
    }

    pub fn put_frame(&self, stream: Stream, from: WorkerId, frame: Frame) {
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(stream).or_default();
        inbox.waiting_bytes += charge_bytes(&frame);
        inbox.frames.push_back((from, frame));
        let is_worth_waking = inbox.waiting_bytes >= WAKE_BYTES;
        drop(inboxes);
        if is_worth_waking {
            (self.wake)();
        }
    }

    pub fn put_news(&self, stream: Stream, news: Received) {
        self.inboxes.lock().entry(stream).or_default().news.push_back(news);
    }

    pub fn take(&self, stream: Stream) -> (Received, Option<Refund>) {
        let mut inboxes = self.inboxes.lock();
        let Some(inbox) = inboxes.get_mut(&stream) else { return (Received::Pending, None) };
        if let Some((from, frame)) = inbox.frames.pop_front() {
            inbox.waiting_bytes -= charge_bytes(&frame);
            let owed_bytes = inbox.owed_bytes.entry(from).or_default();
            *owed_bytes += charge_bytes(&frame);
            let is_due = *owed_bytes >= CREDIT_BYTES / 2 && inbox.news.back() != Some(&Received::Done);
            return (Received::Frame(frame), is_due.then(|| Refund { to: from, bytes: std::mem::take(owed_bytes) }));
        }
        let news = inbox.news.pop_front().unwrap_or(Received::Pending);
        if news == Received::Done {
            inboxes.remove(&stream);
        }
        (news, None)
    }

    pub fn has_credit(&self, stream: Stream, to: WorkerId) -> bool {
        self.in_flight_bytes.lock().get(&stream).and_then(|by| by.get(&to)).is_none_or(|&bytes| bytes < CREDIT_BYTES)
    }

    pub fn spend(&self, stream: Stream, to: WorkerId, frame: &Frame) {
        *self.in_flight_bytes.lock().entry(stream).or_default().entry(to).or_default() += charge_bytes(frame);
    }

    pub fn put_credit(&self, stream: Stream, from: WorkerId, bytes: usize) {
        let mut streams = self.in_flight_bytes.lock();
        let Some(in_flight) = streams.get_mut(&stream).and_then(|by| by.get_mut(&from)) else { return };
        let was_short = *in_flight >= CREDIT_BYTES;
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
