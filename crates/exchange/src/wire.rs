//! Messages on a connection: a small typed head, then any number of opaque parts.
//!
//! ```text
//! head length: u32 | head checksum: u32 | head, with each part's length and checksum | parts
//! ```
//!
//! Nothing is allocated for a part until the head that announces it has been verified, and nothing
//! is handed on until its checksum matches. Large parts are never copied: they are written from the
//! sender's buffer, and read into an allocation of their own, so keeping one pins no other.

use std::io;

use bytes::{BufMut, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};

/// The most that the parts of one message may hold.
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;
const MAX_HEAD_BYTES: usize = 4 << 20;
const PREFIX_BYTES: usize = 8;
const READ_BUFFER_BYTES: usize = 32 << 10;
/// Progress within a part is reported in steps of this size, so never for a small message or a mere trickle.
const PROGRESS_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct PartHead {
    bytes: usize,
    checksum: u32,
}

fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}

/// A message, ready to be written.
pub(crate) struct Message {
    pub head: Vec<u8>,
    pub parts: Vec<Bytes>,
}

impl Message {
    pub fn new(head: &impl Serialize, parts: Vec<Bytes>) -> Self {
        let part_heads: Vec<_> =
            parts.iter().map(|part| PartHead { bytes: part.len(), checksum: checksum(part) }).collect();
        let mut buffer = Vec::with_capacity(64);
        buffer.resize(PREFIX_BYTES, 0);
        let mut head = postcard::to_extend(&(head, part_heads), buffer).expect("heads are plain data");
        let (mut prefix, body) = head.split_at_mut(PREFIX_BYTES);
        prefix.put_u32_le(body.len() as u32);
        prefix.put_u32_le(checksum(body));
        Self { head, parts }
    }

    pub fn size_bytes(&self) -> usize {
        self.head.len() + self.parts.iter().map(Bytes::len).sum::<usize>()
    }
}

/// The receiving half of a connection.
pub(crate) struct Reader(BufReader<Box<dyn AsyncRead + Send + Unpin>>);

impl Reader {
    pub fn new(source: impl AsyncRead + Send + Unpin + 'static) -> Self {
        Self(BufReader::with_capacity(READ_BUFFER_BYTES, Box::new(source)))
    }

    /// Reads the next message. Cancelling this loses the reader's place.
    pub async fn next<H: DeserializeOwned>(&mut self) -> io::Result<(H, Vec<Bytes>)> {
        self.next_within(MAX_MESSAGE_BYTES).await
    }

    pub async fn next_within<H: DeserializeOwned>(&mut self, limit_bytes: usize) -> io::Result<(H, Vec<Bytes>)> {
        self.next_with_progress(limit_bytes, |_| ()).await
    }

    /// Calls `on_progress` with a long message's head each time that more of the message has arrived.
    pub async fn next_with_progress<H: DeserializeOwned>(
        &mut self,
        limit_bytes: usize,
        mut on_progress: impl FnMut(&H),
    ) -> io::Result<(H, Vec<Bytes>)> {
        let head_bytes = self.0.read_u32_le().await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::new(error.kind(), "the peer closed it"),
            _ => error,
        })? as usize;
        if head_bytes > MAX_HEAD_BYTES.min(limit_bytes) {
            return Err(invalid(format!("a message's head claims {head_bytes} bytes")));
        }
        let checksum = self.0.read_u32_le().await?;
        let head = self.verified(&PartHead { bytes: head_bytes, checksum }, || ()).await?;
        let (head, part_heads): (H, Vec<PartHead>) = postcard::from_bytes(&head).map_err(invalid)?;
        let bytes = part_heads.iter().fold(0usize, |sum, part| sum.saturating_add(part.bytes));
        if bytes > limit_bytes {
            return Err(invalid(format!("a message claims {bytes} bytes, and the limit is {limit_bytes}")));
        }
        let mut parts = Vec::with_capacity(part_heads.len());
        for part in &part_heads {
            parts.push(self.verified(part, || on_progress(&head)).await?);
        }
        Ok((head, parts))
    }

    async fn verified(&mut self, part: &PartHead, mut on_progress: impl FnMut()) -> io::Result<Bytes> {
        let mut buffer = Vec::with_capacity(part.bytes);
        while buffer.len() < part.bytes {
            let missing = part.bytes - buffer.len();
            let steps = buffer.len() / PROGRESS_BYTES;
            if self.0.read_buf(&mut (&mut buffer).limit(missing)).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed it inside a message"));
            }
            if buffer.len() / PROGRESS_BYTES > steps {
                on_progress();
            }
        }
        if checksum(&buffer) != part.checksum {
            return Err(invalid("a message was damaged on the way"));
        }
        Ok(buffer.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn read(bytes: Vec<u8>) -> io::Result<(u64, Vec<Bytes>)> {
        futures::executor::block_on(Reader::new(io::Cursor::new(bytes)).next())
    }

    proptest! {
        #[test]
        fn a_message_arrives_exactly_or_not_at_all(
            head: u64, parts: Vec<Vec<u8>>, at: prop::sample::Index, bit in 0..8u8,
        ) {
            let parts: Vec<Bytes> = parts.into_iter().map(Bytes::from).collect();
            let mut bytes = [Message::new(&head, parts.clone()).head, parts.concat()].concat();
            prop_assert_eq!(read(bytes.clone()).unwrap(), (head, parts));
            let at = at.index(bytes.len());
            prop_assert!(read(bytes[..at].to_vec()).is_err());
            bytes[at] ^= 1u8 << bit;
            prop_assert!(read(bytes).is_err());
        }
    }
}
