//! Notices when a client answers one of HTTP/2's pings, which proves that it has received all that was sent before.
//!
//! A subscriber that answers needs little history held for it; one that has gone silent keeps what it needs to resume.
//! Missing an answer therefore costs only history. The server library sends the pings but doesn't report the answers,
//! so the frames' headers are read here. So are those that start calls, of which a stranger may have only a few.

use std::time::Duration;

use crate::listener::Socket;

/// A healthy subscriber's history is held for about this much longer than any other.
pub const PERIOD: Duration = Duration::from_millis(500);
/// Ending a connection is another matter: a client that is only paused, or slow, should survive.
pub const TIMEOUT: Duration = Duration::from_secs(180);

// RFC 9113, sections 3.4, 4.1, 6.2 and 6.7.
const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const HEADERS_TYPE: u8 = 0x1;
const PING_TYPE: u8 = 0x6;
const ACK_FLAG: u8 = 0x1;

/// Confirms the socket's contact at each answer, and counts its calls.
pub fn watch(socket: Socket) -> Socket {
    let guest = socket.guest.clone();
    let mut frames = Frames::new();
    socket.observed_by(Box::new(move |bytes| {
        if frames.count_answers(bytes) > 0 {
            guest.contact.confirm();
        }
        guest.count_calls(std::mem::take(&mut frames.calls));
    }))
}

/// A position in the frames that a client sends.
struct Frames {
    /// What is left before the next header.
    skip_bytes: usize,
    /// As much of that header as has arrived.
    header: Vec<u8>,
    /// How many have been started, and not yet counted.
    calls: usize,
}

impl Frames {
    fn new() -> Self {
        Self { skip_bytes: PREFACE_BYTES, header: Vec::with_capacity(HEADER_BYTES), calls: 0 }
    }

    /// Moves past `bytes`, and says how many answers to pings they hold.
    fn count_answers(&mut self, mut bytes: &[u8]) -> usize {
        let mut answers = 0;
        while !bytes.is_empty() {
            let skipped = self.skip_bytes.min(bytes.len());
            self.skip_bytes -= skipped;
            bytes = &bytes[skipped..];

            let taken = (HEADER_BYTES - self.header.len()).min(bytes.len());
            self.header.extend_from_slice(&bytes[..taken]);
            bytes = &bytes[taken..];
            if let [high, middle, low, kind, flags, _, _, _, _] = self.header[..] {
                answers += usize::from(kind == PING_TYPE && flags & ACK_FLAG != 0);
                self.calls += usize::from(kind == HEADERS_TYPE);
                self.skip_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.header.clear();
            }
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_answers_to_pings_count_however_the_bytes_are_cut() {
        let answer = b"\0\0\x08\x06\x01\0\0\0\0--------".as_slice();
        let own_ping = b"\0\0\x08\x06\x00\0\0\0\0--------".as_slice();
        let settings_ack = b"\0\0\0\x04\x01\0\0\0\0".as_slice();
        let data_like_an_answer = [b"\0\0\x11\x00\x01\0\0\0\x01", answer].concat();
        let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".as_slice();
        let sent = [preface, settings_ack, answer, own_ping, &data_like_an_answer, answer].concat();
        for length in 1..=sent.len() {
            let mut frames = Frames::new();
            assert_eq!(sent.chunks(length).map(|bytes| frames.count_answers(bytes)).sum::<usize>(), 2);
        }
    }
}
