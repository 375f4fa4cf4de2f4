//! Typed calls, notices and streams between nodes.
//!
//! A node opens at most one link to a peer for each [`Lane`], and all its requests share it. A
//! link's reader never waits for a handler or a consumer: each stream has credit of its own, so a
//! slow one holds up nothing else. No request is ever sent twice.

mod caller;
mod server;

use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use caller::Items;
pub(crate) use caller::Link;
pub(crate) use server::{Handler, answer};

use crate::Error;
use crate::wire::MAX_MESSAGE_BYTES;

/// How far a stream's server may run ahead of its consumer, give or take one item.
pub const STREAM_CREDIT_BYTES: usize = 1 << 20;
/// Charged for each item, so that empty ones are bounded too.
const ITEM_OVERHEAD_BYTES: usize = 64;

/// Anything that can be sent to a peer.
pub trait Payload: Serialize + DeserializeOwned + Send + 'static {}
impl<T: Serialize + DeserializeOwned + Send + 'static> Payload for T {}

/// Anything that can be an item of a stream.
pub trait StreamItem: Sized + Send + 'static {
    fn into_parts(self, name: &'static str) -> Result<Vec<Bytes>, Error>;
    fn from_parts(name: &'static str, parts: Vec<Bytes>) -> Result<Self, Error>;
}

impl<T: Payload> StreamItem for T {
    fn into_parts(self, name: &'static str) -> Result<Vec<Bytes>, Error> {
        Ok(vec![encode(name, &self)?])
    }

    fn from_parts(name: &'static str, mut parts: Vec<Bytes>) -> Result<Self, Error> {
        decode(name, &parts.pop().unwrap_or_default())
    }
}

/// An item with some bytes that are never copied: they are sent from their buffer, and arrive in one of their own.
pub struct WithBytes<T>(pub T, pub Bytes);

impl<T: Payload> StreamItem for WithBytes<T> {
    fn into_parts(self, name: &'static str) -> Result<Vec<Bytes>, Error> {
        Ok(vec![encode(name, &self.0)?, self.1])
    }

    fn from_parts(name: &'static str, mut parts: Vec<Bytes>) -> Result<Self, Error> {
        let bytes = parts.pop().unwrap_or_default();
        Ok(Self(T::from_parts(name, parts)?, bytes))
    }
}

/// Which of the links to a peer a request takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    Control,
    Bulk,
    /// One for each runtime that calls, which reads its own replies.
    Direct,
}

/// Names a request with one reply. Declare it once as a constant, for both ends.
pub struct Call<Request, Reply> {
    pub(crate) name: &'static str,
    pub(crate) lane: Lane,
    types: PhantomData<fn(Request) -> Reply>,
}

// Deriving these would ask the same of the request and the reply.
impl<Request, Reply> Copy for Call<Request, Reply> {}

impl<Request, Reply> Clone for Call<Request, Reply> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Request, Reply> Call<Request, Reply> {
    /// A call with small messages, which never waits behind data.
    pub const fn new(name: &'static str) -> Self {
        Self { name, lane: Lane::Control, types: PhantomData }
    }

    /// The same, for a call that clients wait for. Its reply wakes no thread on its way, but a busy caller delays its link.
    pub const fn direct(name: &'static str) -> Self {
        Self { name, lane: Lane::Direct, types: PhantomData }
    }

    /// A call that may carry megabytes.
    pub const fn bulk(name: &'static str) -> Self {
        Self { name, lane: Lane::Bulk, types: PhantomData }
    }
}

/// Names a small message with no reply, which never waits behind data.
pub struct Notice<Message> {
    pub(crate) name: &'static str,
    types: PhantomData<fn(Message)>,
}

impl<Message> Notice<Message> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, types: PhantomData }
    }
}

/// Names a request that is answered by a stream of items.
pub struct Streaming<Request, Item> {
    pub(crate) name: &'static str,
    types: PhantomData<fn(Request) -> Item>,
}

impl<Request, Item> Streaming<Request, Item> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, types: PhantomData }
    }
}

#[derive(Serialize, Deserialize)]
enum ToServer {
    Notice { name: String },
    Call { id: u64, name: String },
    Stream { id: u64, name: String },
    Credit { id: u64, bytes: u32 },
    Cancel { id: u64 },
}

#[derive(Serialize, Deserialize)]
enum ToCaller {
    Reply {
        id: u64,
    },
    Item {
        id: u64,
    },
    End {
        id: u64,
    },
    Fail {
        id: u64,
        failure: Failure,
    },
    /// More of a long request has arrived.
    Receiving {
        id: u64,
    },
}

impl ToCaller {
    fn id(&self) -> u64 {
        let (Self::Reply { id }
        | Self::Item { id }
        | Self::End { id }
        | Self::Fail { id, .. }
        | Self::Receiving { id }) = self;
        *id
    }
}

#[derive(Serialize, Deserialize)]
enum Failure {
    Unserved,
    Busy,
    Handler(String),
}

pub(crate) fn encode(name: &'static str, payload: &impl Serialize) -> Result<Bytes, Error> {
    let bad = |reason: String| Error::BadMessage { name, reason };
    // Measuring first costs little, and saves copying a large payload as its buffer grows.
    let bytes = postcard::serialize_with_flavor(payload, postcard::ser_flavors::Size::default())
        .map_err(|error| bad(error.to_string()))?;
    if bytes > MAX_MESSAGE_BYTES {
        return Err(bad(format!("it takes {bytes} bytes, and the limit is {MAX_MESSAGE_BYTES}")));
    }
    postcard::to_extend(payload, Vec::with_capacity(bytes)).map(Bytes::from).map_err(|error| bad(error.to_string()))
}

pub(crate) fn decode<T: DeserializeOwned>(name: &'static str, body: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(body).map_err(|error| Error::BadMessage { name, reason: error.to_string() })
}

/// The credit that an item uses.
fn charge_bytes(item: &[Bytes]) -> usize {
    item.iter().map(Bytes::len).sum::<usize>() + ITEM_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default()
            .of::<ToServer>("to the server")
            .of::<ToCaller>("to the caller")
            .assert_unchanged("requests");
    }
}
