//! Messages of the Postgres protocol, over one socket.
//!
//! A message is decoded from its own frame only, so no length that a client claims can cause a panic or reach into
//! the next message. Only whole messages enter the output buffer, and every method is safe to cancel.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pgwire::messages::Message;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use sql::{Error, Result, SqlState};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::lanes::{Lanes, Turn};
use crate::listener::{Guest, Socket};

/// The longest message from a client that has not yet proved who it is.
const GREETING_LIMIT_BYTES: usize = 10_000;
const NAME_LIMIT_BYTES: usize = 256;
/// Output is sent when this much has gathered, and whenever the connection waits for something else.
const BUFFER_BYTES: usize = 64 << 10;
pub const RESULT_HAS_CHANGED: &str = "cached plan must not change result type";
/// A longer message waits for room before it is read.
const LONG_BYTES: usize = 256 << 10;
/// How long a client may fall silent in the middle of a message that others may be waiting behind.
const SILENCE: Duration = Duration::from_secs(20);

pub const CONNECTION_FAILURE: SqlState = SqlState::new(b"08006");
const NAME_TOO_LONG: SqlState = SqlState::new(b"42622");
const INVALID_ENCODING: SqlState = SqlState::new(b"22021");

/// What a client opens a connection with.
#[derive(Debug)]
pub enum Greeting {
    Startup { minor_version: u16, parameters: BTreeMap<String, String> },
    Cancel { id: i32, secret: i32 },
    Tls,
    Gss,
}

#[derive(Debug)]
pub enum Request {
    /// Left in the message's own memory, since it may be very long.
    Query(Bytes),
    Parse {
        name: String,
        text: String,
        parameter_oids: Vec<u32>,
    },
    Bind(Bind),
    Describe(Subject),
    Execute {
        portal: String,
        row_limit: Option<u64>,
    },
    Close(Subject),
    Flush,
    Sync,
    Terminate,
    CopyData(Bytes),
    CopyDone,
    CopyFail(String),
    Password(Bytes),
}

#[derive(Debug)]
pub struct Bind {
    pub portal: String,
    pub statement: String,
    pub parameter_formats: Formats,
    pub parameters: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

#[derive(Debug)]
pub enum Subject {
    Statement(String),
    Portal(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

/// None for text throughout, one for all values, or one for each.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Formats(pub Vec<Format>);

impl Formats {
    pub fn of(&self, index: usize) -> Format {
        self.0.get(index).or(self.0.first()).copied().unwrap_or(Format::Text)
    }
}

/// A message that has arrived whole. If it can't be decoded, the next one still can.
pub struct Frame {
    pub tag: u8,
    pub body: Fields,
}

pub struct Wire {
    socket: Socket,
    input: BytesMut,
    /// Set whenever `input` grows.
    pub has_received: bool,
    is_broken: bool,
    output: BytesMut,
    limit_bytes: usize,
    lanes: Option<Lanes>,
    /// The turn of a long message that is arriving, and of the last one until it is ended or the next is asked for.
    arriving: Option<Turn>,
    arrived: Option<Turn>,
    muted_severities: &'static [&'static str],
    /// False if its other end is a request over HTTP.
    pub carries_copy: bool,
}

impl Wire {
    pub fn new(socket: Socket) -> Self {
        let (input, output) = (BytesMut::new(), BytesMut::new());
        Self {
            socket,
            input,
            has_received: false,
            is_broken: false,
            output,
            limit_bytes: GREETING_LIMIT_BYTES,
            lanes: None,
            arriving: None,
            arrived: None,
            muted_severities: &[],
            carries_copy: true,
        }
    }

    pub fn check_carries_copy(&self) -> Result<()> {
        let refusal = || Error::unsupported("COPY over HTTP").with_hint("Use SELECT or INSERT, or psql.");
        if self.carries_copy { Ok(()) } else { Err(refusal()) }
    }

    /// Long messages take turns in `lanes`.
    pub fn set_limit(&mut self, limit_bytes: usize, lanes: Option<Lanes>) {
        (self.limit_bytes, self.lanes) = (limit_bytes, lanes);
    }

    pub fn guest(&self) -> Arc<Guest> {
        self.socket.guest.clone()
    }

    /// Fails if the client has sent more, which would otherwise pass for part of the encrypted session.
    pub fn into_socket(self) -> Result<Socket> {
        if self.input.is_empty() { Ok(self.socket) } else { Err(violation("data came before the TLS handshake")) }
    }

    pub async fn greeting(&mut self) -> Result<Greeting> {
        let mut body = Fields(self.frame_after(0).await?.split_off(4));
        match (body.0.try_get_u16().map_err(cut_short)?, body.0.try_get_u16().map_err(cut_short)?) {
            (1234, 5678) => Ok(Greeting::Cancel { id: body.i32()?, secret: body.i32()? }),
            (1234, 5679) => Ok(Greeting::Tls),
            (1234, 5680) => Ok(Greeting::Gss),
            (3, minor_version) => {
                let mut parameters = BTreeMap::new();
                while let Some(name) = Some(body.text()?).filter(|name| !name.is_empty()) {
                    parameters.insert(name, body.text()?);
                }
                Ok(Greeting::Startup { minor_version, parameters })
            }
            (major, minor) => Err(violation(format!("this is not protocol 3 of PostgreSQL, but {major}.{minor}"))),
        }
    }

    /// An error here ends the connection.
    pub async fn frame(&mut self) -> Result<Frame> {
        self.socket.guest.check_not_terminated().map_err(|error| self.broken(error))?;
        let mut frame = self.frame_after(1).await?;
        Ok(Frame { tag: frame[0], body: Fields(frame.split_off(5)) })
    }

    /// Lets other long messages in. What is left of the last one must be charged for in some other way.
    pub fn end_turn(&mut self) {
        self.arrived = None;
    }

    /// What has arrived of the next messages.
    pub fn unread(&self) -> &[u8] {
        &self.input
    }

    /// Passes over whole messages among those.
    pub fn skip(&mut self, bytes: usize) {
        self.input.advance(bytes);
    }

    /// The type of the next message, if it has begun to arrive.
    pub fn next_tag(&self) -> Option<u8> {
        self.input.first().copied()
    }

    /// The statement that the next message binds, if that much of a `Bind` has arrived.
    pub fn next_bound_statement(&self) -> Option<&str> {
        let body = self.input.get(5..).filter(|_| self.next_tag() == Some(b'B'))?;
        str::from_utf8(body.split_inclusive(|&byte| byte == 0).nth(1)?.strip_suffix(&[0])?).ok()
    }

    /// Copies of the first messages that have arrived whole, and have yet to be taken.
    pub fn arrived(&self) -> impl Iterator<Item = Request> + use<> {
        let mut input = Bytes::copy_from_slice(&self.input[..self.input.len().min(BUFFER_BYTES)]);
        std::iter::from_fn(move || {
            let length = input.get(1..5)?.get_u32() as usize;
            let mut frame = (4..input.len()).contains(&length).then(|| input.split_to(1 + length))?;
            Frame { tag: frame[0], body: Fields(frame.split_off(5)) }.decode().ok()
        })
    }

    async fn frame_after(&mut self, tag_bytes: usize) -> Result<Bytes> {
        self.arrived = None;
        loop {
            if let Some(mut header) = self.input.get(tag_bytes..tag_bytes + 4) {
                let length = header.get_u32() as usize;
                if !(4..=self.limit_bytes).contains(&length) {
                    let limit = self.limit_bytes;
                    return Err(violation(format!("a message claims {length} bytes, and the limit is {limit}")));
                }
                if self.input.len() >= tag_bytes + length {
                    let frame = self.input.split_to(tag_bytes + length).freeze();
                    if length > BUFFER_BYTES {
                        // Or an idle connection would keep its largest message's memory.
                        self.input = BytesMut::from(&self.input[..]);
                    }
                    self.arrived = self.arriving.take();
                    return Ok(frame);
                }
                if let Some(lanes) = self.lanes.clone().filter(|_| length > LONG_BYTES && self.arriving.is_none()) {
                    self.flush().await?;
                    self.arriving = Some(lanes.turn(length).await);
                }
                // Growing by doubling would take three times the memory. Pages are taken only as they are filled.
                self.input.reserve(tag_bytes + length + BUFFER_BYTES / 8 - self.input.len());
            }
            self.flush().await?;
            if let Some(turn) = &mut self.arriving {
                turn.keep_pace(self.input.len()).await;
                tokio::time::timeout(SILENCE, self.read()).await.map_err(|silent| self.broken(silent.into()))??;
            } else {
                self.read().await?;
            }
        }
    }

    fn broken(&mut self, error: io::Error) -> Error {
        self.is_broken = true;
        Error::new(CONNECTION_FAILURE, format!("the connection is lost: {error}"))
    }

    /// Whether `error` says that this connection has ended, and not one that a statement has made to another system.
    pub fn is_ended_by(&self, error: &Error) -> bool {
        error.sqlstate == CONNECTION_FAILURE && (self.is_broken || self.socket.guest.has_left())
    }

    async fn read(&mut self) -> Result<()> {
        self.input.reserve(BUFFER_BYTES / 8);
        let bytes = self.socket.read_buf(&mut self.input).await.map_err(|error| self.broken(error))?;
        self.has_received = true;
        match bytes {
            0 => Err(self.broken(io::ErrorKind::UnexpectedEof.into())),
            _ => Ok(()),
        }
    }

    /// Sends what is buffered, and resolves only if the client goes away.
    pub async fn lost(&mut self) -> Error {
        match self.flush().await {
            Ok(()) => self.closed().await,
            Err(error) => error,
        }
    }

    /// The same, but sends nothing.
    pub async fn closed(&mut self) -> Error {
        let mut outcome = Ok(());
        while outcome.is_ok() && self.input.len() < BUFFER_BYTES {
            outcome = self.read().await;
        }
        match outcome {
            Ok(()) => std::future::pending().await,
            Err(error) => error,
        }
    }

    pub fn put(&mut self, message: impl Message) {
        // Encoding fails only for a message too long for its kind, and such messages are built from bounded parts.
        let start = self.output.len();
        if let Err(error) = message.encode(&mut self.output) {
            self.output.truncate(start);
            self.put_error("ERROR", &Error::internal(error));
        }
    }

    /// Puts a message whose body is written in place, as rows are.
    pub fn put_with(&mut self, tag: u8, body: impl FnOnce(&mut BytesMut)) {
        self.output.put_u8(tag);
        with_length(&mut self.output, 4, body);
    }

    /// A copy of the messages that `put` puts, for [`Self::put_encoded`].
    pub fn record(&mut self, put: impl FnOnce(&mut Self)) -> Box<[u8]> {
        let start = self.output.len();
        put(self);
        self.output[start..].into()
    }

    pub fn put_encoded(&mut self, messages: &[u8]) {
        self.output.put_slice(messages);
    }

    pub fn put_byte(&mut self, byte: u8) {
        self.output.put_u8(byte);
    }

    pub fn put_error(&mut self, severity: &str, error: &Error) {
        self.put(ErrorResponse::new(report(severity, error)));
    }

    /// Notices of these severities are no longer sent.
    pub fn mute(&mut self, severities: &'static [&'static str]) {
        self.muted_severities = severities;
    }

    pub fn put_notice(&mut self, severity: &str, message: &str) {
        if !self.muted_severities.contains(&severity) {
            self.put(NoticeResponse::new(report(severity, &Error::new(SqlState::new(b"00000"), message))));
        }
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= BUFFER_BYTES
    }

    pub async fn close(mut self) {
        self.socket.shutdown().await.ok();
    }

    pub async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.output).await.map_err(|error| self.broken(error))?;
        if self.output.try_reclaim(LONG_BYTES) {
            // Or an idle connection would keep its longest row's memory.
            self.output = BytesMut::new();
        }
        self.socket.flush().await.map_err(|error| self.broken(error))
    }
}

/// Writes `body` after its length in 32 bits, to which `extra_bytes` is added.
pub fn with_length(output: &mut BytesMut, extra_bytes: usize, body: impl FnOnce(&mut BytesMut)) {
    let start = output.len();
    output.put_u32(0);
    body(output);
    let length = (output.len() - start - 4 + extra_bytes) as u32;
    output[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

fn report(severity: &str, error: &Error) -> Vec<(u8, String)> {
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.sqlstate.as_str())),
        (b'M', Some(error.message.as_str())),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        // Drivers know by PostgreSQL's name for this routine that they must prepare the statement again.
        (b'R', (error.message == RESULT_HAS_CHANGED).then_some("RevalidateCachedQuery")),
    ];
    // A message may quote a long statement, and nothing is charged for output that waits for its client.
    let brief = |text: &str| text[..text.floor_char_boundary(BUFFER_BYTES)].replace('\0', "\\0");
    fields.into_iter().filter_map(|(code, text)| Some((code, brief(text?)))).collect()
}

impl Frame {
    pub fn decode(self) -> Result<Request> {
        let mut body = self.body;
        let request = match self.tag {
            b'Q' => Request::Query(body.until_zero()?),
            b'P' => Request::Parse {
                name: body.name()?,
                text: body.text()?,
                parameter_oids: body.list(|body| Ok(body.i32()? as u32))?,
            },
            b'B' => Request::Bind(Bind {
                portal: body.name()?,
                statement: body.text()?,
                parameter_formats: body.formats()?,
                parameters: body.list(Fields::value)?,
                result_formats: body.formats()?,
            }),
            b'D' => Request::Describe(body.subject()?),
            b'E' => Request::Execute {
                portal: body.text()?,
                row_limit: u64::try_from(body.i32()?).ok().filter(|&limit| limit > 0),
            },
            b'C' => Request::Close(body.subject()?),
            b'H' => Request::Flush,
            b'S' => Request::Sync,
            b'X' => Request::Terminate,
            b'd' => Request::CopyData(std::mem::take(&mut body.0)),
            b'c' => Request::CopyDone,
            b'f' => Request::CopyFail(body.text()?),
            b'p' => Request::Password(std::mem::take(&mut body.0)),
            tag => return Err(violation(format!("there is no message of type {:?}", char::from(tag)))),
        };
        // Or a message that is cheap to run could be made long, and keep its turn and its memory for as long as it runs.
        if body.0.is_empty() { Ok(request) } else { Err(violation("a message goes on after its last field")) }
    }
}

/// The unread part of a message, or of a binary value.
pub struct Fields(pub Bytes);

impl Fields {
    pub fn i16(&mut self) -> Result<i16> {
        self.0.try_get_i16().map_err(cut_short)
    }

    pub fn i32(&mut self) -> Result<i32> {
        self.0.try_get_i32().map_err(cut_short)
    }

    pub fn text(&mut self) -> Result<String> {
        Ok(utf8(&self.until_zero()?)?.to_owned())
    }

    fn name(&mut self) -> Result<String> {
        kept_name(self.text()?)
    }

    fn until_zero(&mut self) -> Result<Bytes> {
        let end = self.0.iter().position(|&byte| byte == 0).ok_or_else(|| cut_short(()))?;
        Ok(self.0.split_to(end + 1).slice(..end))
    }

    /// Bytes after their length, or NULL.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        match usize::try_from(self.i32()?) {
            Ok(length) if length <= self.0.len() => Ok(Some(self.0.split_to(length))),
            Ok(_) => Err(cut_short(())),
            Err(_) => Ok(None),
        }
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.i16()? as u16).map(|_| item(self)).collect()
    }

    fn formats(&mut self) -> Result<Formats> {
        let format = |body: &mut Self| match body.i16()? {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => Err(violation(format!("there is no format {code}"))),
        };
        self.list(format).map(Formats)
    }

    fn subject(&mut self) -> Result<Subject> {
        match self.0.try_get_u8().map_err(cut_short)? {
            b'S' => Ok(Subject::Statement(self.text()?)),
            b'P' => Ok(Subject::Portal(self.text()?)),
            _ => Err(violation("only a statement or a portal can be described or closed")),
        }
    }
}

/// The name of a statement, a portal or a savepoint. A connection keeps thousands, and is not charged for them.
pub fn kept_name(name: String) -> Result<String> {
    if name.len() > NAME_LIMIT_BYTES {
        return Err(Error::new(NAME_TOO_LONG, format!("a name may have {NAME_LIMIT_BYTES} bytes")));
    }
    Ok(name)
}

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|error| Error::new(INVALID_ENCODING, format!("text is not valid UTF-8: {error}")))
}

pub fn violation(message: impl Into<String>) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, message)
}

fn cut_short<E>(_: E) -> Error {
    violation("a message or a value ends before its last field")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_name_too_long_to_keep_is_refused() {
        let body = [&[b'n'; 1000][..], b"\0SELECT 1\0\0\0"].concat();
        assert_eq!(Frame { tag: b'P', body: Fields(body.into()) }.decode().unwrap_err().sqlstate, NAME_TOO_LONG);
    }

    #[test]
    fn a_message_that_is_padded_is_refused() {
        for (tag, body) in [(b'Q', &b"SUBSCRIBE t\0   "[..]), (b'E', b"\0\0\0\0\0   "), (b'H', b"   ")] {
            let refusal = Frame { tag, body: Fields(body.into()) }.decode().unwrap_err();
            assert_eq!(refusal.sqlstate, SqlState::PROTOCOL_VIOLATION);
        }
    }

    proptest! {
        #[test]
        fn no_frame_makes_decoding_panic(
            tag in prop::sample::select(b"QPBDECf".to_vec()),
            body in prop::collection::vec(prop::sample::select(vec![0u8, 0, 0, 1, 2, b'S', 0xff]), 0..40),
        ) {
            Frame { tag, body: Fields(body.into()) }.decode().ok();
        }
    }
}
