//! The life of a connection between two members, which may outlast their generation.
//!
//! A connection serves one generation at a time, and is empty in between. When either end leaves the generation, both write
//! an end mark, and discard what they read until the other's. Nothing is written after a mark, so no message of one generation
//! can reach another. The end that was dialled then says that it is ready, which shows that both directions work. The one
//! that dialled names the next generation, and from there on it is just like a new connection, but has its window open already.
//!
//! A connection that is not ready in time, for whatever reason, is closed, and another is dialled. So keeping it costs no more
//! than [`KEEP_TIME`], and a link that has broken is made afresh.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use repr::Generation;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Shared;
use crate::connection::{Connection, Purpose};
use crate::outbox::Outbox;
use crate::wire::Message;
use crate::{Address, Error};

const DIAL_ATTEMPTS: usize = 3;
const DIAL_PAUSE: Duration = Duration::from_millis(100);
/// How long a connection may take to empty, and then wait for the next generation. A new one takes about this long to open
/// its window for a tick's megabytes: a handshake and eight doublings, at a round trip of 50 ms.
const KEEP_TIME: Duration = Duration::from_millis(500);
/// Between generations a connection carries only a number, or nothing.
const MAX_MARK_BYTES: usize = 16;

/// What a link carries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Frames,
    Channel,
}

impl Kind {
    pub fn of(purpose: Purpose) -> Self {
        if matches!(purpose, Purpose::Channel(_)) { Self::Channel } else { Self::Frames }
    }

    fn purpose(self, generation: Generation) -> Purpose {
        match self {
            Self::Frames => Purpose::Mesh(generation),
            Self::Channel => Purpose::Channel(generation),
        }
    }
}

/// The means to ask an earlier generation for one of its connections. Dropping it gives that up.
pub(super) type Kept = oneshot::Sender<oneshot::Sender<Connection>>;

/// The connections that the latest generation has dialled.
#[derive(Default)]
pub(crate) struct Dialled(Mutex<BTreeMap<(Address, Kind), Kept>>);

impl Dialled {
    pub(super) fn take(&self) -> BTreeMap<(Address, Kind), Kept> {
        std::mem::take(&mut self.0.lock())
    }
}

/// One message of a generation.
pub(super) fn message(head: &impl Serialize, parts: Vec<Bytes>) -> Message {
    Message::new(&Some(head), parts)
}

/// One end of a link.
pub(super) trait End: Send + Sync + 'static {
    type Head: DeserializeOwned + Send + Sync;

    fn outbox(&self) -> &Outbox;

    /// A failure breaks the link.
    fn receive(&self, head: Self::Head, parts: Vec<Bytes>) -> impl Future<Output = io::Result<()>> + Send;
}

impl Shared {
    /// Runs the end of a link to `node` that dials, on the `kept` connection if that is ready in time.
    pub(super) fn open(self: &Arc<Self>, node: usize, kind: Kind, kept: Option<Kept>, end: impl End) {
        let (offer, claim) = oneshot::channel();
        if !self.closed.is_cancelled() {
            self.network.dialled().0.lock().insert((self.nodes[node].0.clone(), kind), offer);
        }
        let shared = self.clone();
        self.network.runtime().spawn(async move {
            let connection = shared.closed.run_until_cancelled(shared.connect(node, kind, kept)).await?;
            let connection = connection.map_err(|error| shared.note_broken(node, error)).ok()?;
            let mut connection = shared.carry(node, connection, &end).await?;
            drop((shared, end));
            let ready =
                async { Some((connection.reader.next_within::<()>(MAX_MARK_BYTES).await.ok()?, claim.await.ok()?)) };
            let (_, taker) = timeout(KEEP_TIME, ready).await.ok()??;
            taker.send(connection).ok()
        });
    }

    /// Runs the end of a link that `node` has dialled.
    pub(super) fn accept(self: &Arc<Self>, node: usize, connection: Connection, end: impl End) {
        let (shared, network) = (self.clone(), self.network.clone());
        self.network.runtime().spawn(async move {
            let mut connection = shared.carry(node, connection, &end).await?;
            drop((shared, end));
            let (peer, mut next) = (connection.peer.clone(), None);
            let resume = async {
                if write(&mut connection, &()).await.is_ok() {
                    next = connection.reader.next_within::<Generation>(MAX_MARK_BYTES).await.ok().map(|(next, _)| next);
                }
                Error::broken(&peer.address, "its generation is over")
            };
            network.while_welcome(peer.clone(), resume).await;
            connection.peer.purpose = Kind::of(peer.purpose).purpose(next?);
            network.pending_connections().arrive(next?, connection);
            Some(())
        });
    }

    async fn connect(&self, node: usize, kind: Kind, kept: Option<Kept>) -> Result<Connection, Error> {
        let resume = async {
            let (taker, connection) = oneshot::channel();
            kept?.send(taker).ok()?;
            let mut connection = connection.await.ok()?;
            write(&mut connection, &self.generation).await.ok().map(|()| connection)
        };
        if let Ok(Some(connection)) = timeout(KEEP_TIME, resume).await {
            return Ok(connection);
        }
        let (address, purpose) = (&self.nodes[node].0, kind.purpose(self.generation));
        for _ in 1..DIAL_ATTEMPTS {
            match self.network.dial(address, purpose).await {
                Err(Error::Unreachable { refused: false, .. } | Error::Unresolved { .. }) => {
                    tokio::time::sleep(DIAL_PAUSE).await
                }
                settled => return settled,
            }
        }
        self.network.dial(address, purpose).await
    }

    /// Carries this generation's messages, and reports if that ends before the mesh closes. Gives the connection back if it is empty.
    async fn carry<E: End>(&self, node: usize, connection: Connection, end: &E) -> Option<Connection> {
        let Connection { peer, mut reader, writer } = connection;
        let address = &self.nodes[node].0;
        let write_mark = || end.outbox().end_with(Message::new(&None::<()>, Vec::new()));
        let reading = async {
            while let (Some(head), parts) = reader.next::<Option<E::Head>>().await? {
                self.closed.run_until_cancelled(end.receive(head, parts)).await.transpose()?;
            }
            self.note_broken(node, Error::broken(address, "the peer has left the generation"));
            write_mark();
            Ok(())
        };
        let giving_up = async {
            self.closed.cancelled().await;
            write_mark();
            tokio::time::sleep(KEEP_TIME).await;
        };
        let mut emptied = None;
        let carrying = async {
            tokio::select! {
                biased;
                both = async { tokio::try_join!(biased; reading, end.outbox().drive_to_end(writer)) } => match both {
                    Ok(((), writer)) => emptied = Some(writer),
                    Err(error) => return Error::broken(address, error),
                },
                () = giving_up => {}
            }
            Error::broken(address, "its generation is over")
        };
        self.note_broken(node, self.network.while_welcome(peer.clone(), carrying).await);
        Some(Connection { peer, reader, writer: emptied? })
    }

    fn note_broken(&self, node: usize, error: Error) {
        if !self.closed.is_cancelled() {
            tracing::debug!(generation = %self.generation, %error, "a link of the mesh broke");
            self.broken.send_modify(|first| _ = first.get_or_insert((self.nodes[node].0.clone(), error)));
        }
    }
}

async fn write(connection: &mut Connection, head: &(impl Serialize + Sync)) -> io::Result<()> {
    let head = Message::new(head, Vec::new()).head;
    connection.writer.write_all(&head).await?;
    connection.writer.flush().await
}
