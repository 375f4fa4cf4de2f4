//! Reads the messages of `DoPut` straight from HTTP/2, in place of tonic.
//!
//! Each message is copied once, into memory where its columns are aligned and then stay. Its length is known before any
//! of it is read, so a large one waits its turn: however many producers there are, what they have sent and the node has
//! not yet admitted is bounded. The same holds for what a message grows to, by being decompressed and by taking its
//! table's types.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_flight::FlightData;
use axum::body::{Body, BodyDataStream};
use axum::http::Request;
use bytes::{Buf, Bytes};
use futures::StreamExt;
use node::{Mark, Memory};
use parking_lot::Mutex;
use prost::Message;
use sql::budget::{Budget, StopOnDrop};
use sql::{Error, Result};

use super::{invalid, ipc};
use crate::lanes::{Lanes, Turn};

pub const PATH: &str = "/arrow.flight.protocol.FlightService/DoPut";
/// A flag for compression, and a length.
const PREFIX_BYTES: usize = 5;
const ALIGNMENT_BYTES: usize = 64;
/// How long a client may fall silent in the middle of a message that others may be waiting behind.
const SILENCE: Duration = Duration::from_secs(10);
/// How often a waiting message looks whether its table has been locked. Most locks are gone sooner.
const LOCK_POLL: Duration = Duration::from_millis(100);

/// The memory that large messages share on their way in.
#[derive(Clone)]
pub struct Room {
    lanes: Lanes,
    /// Each step has lanes of its own, so that no message waits for what those behind it hold.
    decompressing: Lanes,
    converting: Lanes,
    /// A stream may have sent this much anyway, so a message that is no larger needs no turn.
    window_bytes: usize,
    memory: Arc<Memory>,
    /// Whether the table of the stream that has this copy is locked.
    is_locked: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Fails if the user of that stream has lost the right to be here.
    check_rights: Arc<dyn Fn() -> Result<()> + Send + Sync>,
}

/// A request's body, on its way past tonic.
#[derive(Clone)]
struct Diverted(Arc<Mutex<Option<Body>>>);

pub struct Inbox {
    frames: BodyDataStream,
    unread: Bytes,
    room: Room,
    /// For the last message, until the next is asked for.
    turn: Option<Turn>,
    decoding_turn: Option<Turn>,
    conversion_turn: Option<Turn>,
    budget: Budget,
}

impl Room {
    pub fn new(lane_bytes: usize, window_bytes: usize, memory: Arc<Memory>) -> Self {
        let lanes = || Lanes::new(lane_bytes);
        Self {
            lanes: lanes(),
            decompressing: lanes(),
            converting: lanes(),
            window_bytes,
            memory,
            is_locked: Arc::new(|| false),
            check_rights: Arc::new(|| Ok(())),
        }
    }

    pub fn of_user(&self, user: &str) -> Self {
        Self { lanes: self.lanes.of_user(user), ..self.clone() }
    }

    /// A message gives its turn up at once if `check_rights` fails when it comes.
    pub fn while_allowed(self, check_rights: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { check_rights: Arc::new(check_rights), ..self }
    }

    /// Waits until a message may take `bytes` more, for as long as the turn is kept.
    async fn reserve(&self, lanes: &Lanes, bytes: usize) -> Result<Option<Turn>> {
        if bytes <= self.window_bytes {
            return Ok(None);
        }
        let turn = lanes.turn_for_table(bytes, &*self.is_locked).await;
        (self.check_rights)()?;
        if bytes > lanes.lane_bytes {
            self.memory.wait_for(bytes, Mark::Deletes, "so large a batch").await?;
        }
        Ok(Some(turn))
    }
}

/// Moves a `DoPut`'s body to where [`Inbox::of`] finds it.
pub fn divert(mut request: Request<tonic::body::Body>) -> Request<tonic::body::Body> {
    if request.uri().path() == PATH {
        let body = Body::new(std::mem::take(request.body_mut()));
        request.extensions_mut().insert(Diverted(Arc::new(Mutex::new(Some(body)))));
    }
    request
}

impl Inbox {
    pub fn of(extensions: &tonic::Extensions, room: Room) -> Self {
        Self::new(extensions.get::<Diverted>().and_then(|body| body.0.lock().take()).unwrap_or_default(), room)
    }

    fn new(body: Body, room: Room) -> Self {
        Self {
            frames: body.into_data_stream(),
            unread: Bytes::new(),
            room,
            turn: None,
            decoding_turn: None,
            conversion_turn: None,
            budget: Budget::default(),
        }
    }

    /// What the client can always send without being read. HTTP/2 gives no credit back until half its window is used.
    pub fn unread_bytes(&self) -> usize {
        self.room.window_bytes * 3 / 8
    }

    /// Has [`Self::budget`] end when what this gives is dropped.
    pub fn stop_work_on_drop(&mut self) -> StopOnDrop {
        let stop;
        (self.budget, stop) = Budget::until_dropped();
        stop
    }

    /// For work on this stream's messages.
    pub fn budget(&self) -> Budget {
        self.budget.clone()
    }

    /// Names the lock that this stream's batches may have to wait for.
    pub fn watch_lock(&mut self, is_locked: impl Fn() -> bool + Send + Sync + 'static) {
        self.room.is_locked = Arc::new(is_locked);
    }

    /// Awaits the last message's next `step`. If its table is locked meanwhile, it makes way for other tables' messages.
    pub async fn wait_for<T>(&mut self, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        loop {
            if let Ok(outcome) = tokio::time::timeout(LOCK_POLL, &mut step).await {
                return outcome;
            }
            if (self.room.is_locked)() {
                let turns = [&mut self.turn, &mut self.decoding_turn, &mut self.conversion_turn];
                turns.into_iter().flatten().for_each(Turn::step_aside);
            }
        }
    }

    /// Decodes the last message, once there is memory for it.
    pub async fn decode(&mut self, decoder: &mut ipc::Decoder, data: &FlightData) -> Result<Option<RecordBatch>> {
        let bytes = decoder.decoding_bytes(data)?;
        let room = self.room.clone();
        self.decoding_turn = self.wait_for(room.reserve(&room.decompressing, bytes)).await?;
        node::in_place(bytes + data.data_body.len(), || decoder.decode(data))
    }

    /// Waits until the last message's batch may take `bytes` more, in place of any that it has reserved so.
    pub async fn reserve_for_conversion(&mut self, bytes: usize) -> Result<()> {
        self.conversion_turn = None;
        let room = self.room.clone();
        self.conversion_turn = self.wait_for(room.reserve(&room.converting, bytes)).await?;
        Ok(())
    }

    /// `None` once the client has finished writing.
    pub async fn next(&mut self) -> Result<Option<FlightData>> {
        (self.turn, self.decoding_turn, self.conversion_turn) = (None, None, None);
        if !self.has_more().await? {
            return Ok(None);
        }
        let mut prefix = Vec::with_capacity(PREFIX_BYTES);
        self.read(PREFIX_BYTES, |bytes| prefix.extend_from_slice(bytes)).await?;
        let length = (&prefix[1..]).get_u32() as usize;
        if prefix[0] != 0 {
            return Err(invalid("gRPC's compression is not supported; Arrow's own is"));
        }
        if length > ipc::MESSAGE_LIMIT_BYTES {
            return Err(ipc::too_large());
        }
        self.turn = self.room.reserve(&self.room.lanes, length).await?;
        // Arrow's data comes last and is padded, so it starts on a boundary if the message ends on one.
        let mut message = Vec::<u8>::with_capacity(length + ALIGNMENT_BYTES);
        let padding = (message.as_ptr().addr() + length).wrapping_neg() % ALIGNMENT_BYTES;
        message.resize(padding, 0);
        self.read(length, |bytes| message.extend_from_slice(bytes)).await?;
        let message = Bytes::from(message).slice(padding..);
        FlightData::decode(message).map(Some).map_err(|error| invalid(format!("a message is not Flight's: {error}")))
    }

    async fn read(&mut self, mut length: usize, mut take: impl FnMut(&[u8])) -> Result<()> {
        let whole_bytes = length;
        while length > 0 {
            let more = match &mut self.turn {
                Some(turn) => {
                    turn.keep_pace(whole_bytes - length).await;
                    tokio::time::timeout(SILENCE, self.has_more()).await.unwrap_or(Ok(false))?
                }
                None => self.has_more().await?,
            };
            if !more {
                return Err(broken("it stopped in the middle of a batch"));
            }
            let piece = self.unread.split_to(length.min(self.unread.len()));
            take(&piece);
            length -= piece.len();
        }
        Ok(())
    }

    async fn has_more(&mut self) -> Result<bool> {
        while self.unread.is_empty() {
            let Some(frame) = self.frames.next().await else { return Ok(false) };
            self.unread = frame.map_err(broken)?;
        }
        Ok(true)
    }
}

fn broken(why: impl std::fmt::Display) -> Error {
    Error::new(node::UNAVAILABLE, format!("the stream is broken: {why}"))
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, stream};

    use super::*;

    const LARGE: usize = 4096;

    fn room() -> Room {
        Room::new(LARGE, LARGE / 2, Arc::new(Memory::new(u64::MAX)))
    }

    fn framed(body_bytes: usize) -> (FlightData, Vec<u8>) {
        let data = FlightData::new().with_app_metadata("{}").with_data_body(vec![7; body_bytes]);
        let bytes = [&[0][..], &(data.encoded_len() as u32).to_be_bytes(), &data.encode_to_vec()].concat();
        (data, bytes)
    }

    /// Its client sends `bytes`, and then nothing more without closing the stream.
    fn inbox(bytes: &[u8], frame_bytes: usize, room: &Room) -> Inbox {
        let frames: Vec<_> = bytes.chunks(frame_bytes).map(|frame| Result::<_>::Ok(frame.to_vec())).collect();
        Inbox::new(Body::from_stream(stream::iter(frames).chain(stream::pending())), room.clone())
    }

    #[tokio::test]
    async fn messages_arrive_whole_and_aligned_however_they_are_cut() {
        let (data, bytes) = framed(48);
        for frame_bytes in 1..200 {
            let mut inbox = inbox(&bytes.repeat(3), frame_bytes, &room());
            for _ in 0..3 {
                let received = inbox.next().await.unwrap().unwrap();
                assert_eq!((received.data_body.as_ptr().addr() % 16, received), (0, data.clone()));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_message_waits_for_room_which_a_silent_client_loses() {
        let (room, (_, large), (_, small)) = (room(), framed(LARGE), framed(8));
        let mut silent = inbox(&large[..100], 100, &room);
        let mut reading = Box::pin(silent.next());
        assert!((&mut reading).now_or_never().is_none());
        assert!(inbox(&large, LARGE, &room).next().now_or_never().is_none());
        assert!(inbox(&small, LARGE, &room).next().now_or_never().is_some());

        assert_eq!(reading.await.unwrap_err().sqlstate, node::UNAVAILABLE);
        drop(silent);
        assert!(inbox(&large, LARGE, &room).next().await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn many_silent_messages_hold_up_a_whole_one_no_longer_than_one_does() {
        let (room, (_, large)) = (room(), framed(LARGE));
        for _ in 0..10 {
            let mut silent = inbox(&large[..PREFIX_BYTES], PREFIX_BYTES, &room.of_user("silent"));
            tokio::spawn(async move { silent.next().await.is_ok() });
        }
        tokio::time::sleep(SILENCE / 2).await;
        let mut whole = inbox(&large, LARGE, &room.of_user("other"));
        tokio::time::timeout(2 * SILENCE, whole.next()).await.expect("held up").unwrap();
    }
}
