//! Packs the frames that a node's workers have for another node.
//!
//! Messages and writes are costly, so frames wait until there is a good amount of them, a sender is out of credit, or the
//! node has finished their stream. A small stage thus costs a link one message in one write, however many workers and
//! arrangements there are. Holding frames back can't deadlock: to finish a stream, a worker needs only credit and the
//! streams before it, and those were written.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{ArrangementId, Frame, Stream, WorkerId};
use serde::{Deserialize, Serialize};

use super::Head;
use super::link::message;
use super::mailbox::charge_bytes;
use crate::outbox::{Counters, Outbox};

/// The kernel takes as long over this much as over sixteen small writes.
const PACKET_BYTES: usize = 256 << 10;

/// A frame without its chunks.
#[derive(Serialize, Deserialize)]
pub(super) struct FrameHead {
    pub from: WorkerId,
    pub to: WorkerId,
    arrangement: ArrangementId,
    part: u8,
    is_final: bool,
    chunks: usize,
}

impl FrameHead {
    /// Takes the frame's chunks from a packet's `parts`, unless there are too few.
    pub fn unpack(&self, parts: &mut impl ExactSizeIterator<Item = Bytes>) -> Option<Frame> {
        let &Self { arrangement, part, is_final, chunks, .. } = self;
        (chunks <= parts.len()).then(|| Frame { arrangement, part, is_final, chunks: parts.take(chunks).collect() })
    }
}

/// The sending end of a link that carries frames.
pub(super) struct Packer {
    pub outbox: Outbox,
    /// Locked until it is in the outbox, so that no frame is overtaken by its stream's end.
    open: Mutex<Option<Packet>>,
}

struct Packet {
    stream: Stream,
    frames: Vec<FrameHead>,
    parts: Vec<Bytes>,
    bytes: usize,
}

impl Packer {
    pub fn new(counters: Arc<Counters>) -> Self {
        Self { outbox: Outbox::new(counters), open: Mutex::default() }
    }

    pub fn add(&self, stream: Stream, from: WorkerId, to: WorkerId, frame: Frame) {
        self.outbox.counters.frames.fetch_add(1, Relaxed);
        self.outbox.counters.frame_bytes.fetch_add(frame.size_bytes() as u64, Relaxed);
        let mut open = self.open.lock();
        let packet = self.packet_of(stream, &mut open);
        packet.bytes += charge_bytes(&frame);
        let Frame { arrangement, part, is_final, chunks } = frame;
        packet.frames.push(FrameHead { from, to, arrangement, part, is_final, chunks: chunks.len() });
        packet.parts.extend(chunks);
        if packet.bytes + self.outbox.queued_bytes() >= PACKET_BYTES {
            self.seal(open.take(), false);
            drop(open);
            self.outbox.flush();
        }
    }

    /// Writes all frames, and says that no more of `stream` follow.
    pub fn end(&self, stream: Stream, stage_summaries: &[Bytes]) {
        let mut open = self.open.lock();
        self.packet_of(stream, &mut open).parts.extend_from_slice(stage_summaries);
        self.seal(open.take(), true);
        drop(open);
        self.outbox.flush();
    }

    pub fn flush(&self) {
        let mut open = self.open.lock();
        self.seal(open.take(), false);
        drop(open);
        self.outbox.flush();
    }

    fn packet_of<'a>(&self, stream: Stream, open: &'a mut Option<Packet>) -> &'a mut Packet {
        self.seal(open.take_if(|packet| packet.stream != stream), false);
        open.get_or_insert_with(|| Packet { stream, frames: Vec::new(), parts: Vec::new(), bytes: 0 })
    }

    fn seal(&self, packet: Option<Packet>, ends: bool) {
        if let Some(Packet { stream, frames, parts, .. }) = packet {
            self.outbox.push(message(&Head::Packet { stream, frames, ends }, parts));
        }
    }
}
