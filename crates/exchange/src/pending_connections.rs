//! Fences generations: a connection is for one at a time.
//!
//! A connection made for a generation that this node has not entered waits here, unread, so its
//! frames stay with the sender's credit and TCP. One made for an earlier generation is closed.

use parking_lot::Mutex;
use repr::Generation;

use crate::connection::Connection;

/// Beyond this, newcomers are closed, and their senders report a broken link.
const MAX_WAITING: usize = 4096;

type Host = Box<dyn Fn(Connection) + Send>;

#[derive(Default)]
pub(crate) struct PendingConnections(Mutex<State>);

#[derive(Default)]
struct State {
    entered: Option<(Generation, Host)>,
    waiting: Vec<(Generation, Connection)>,
}

impl PendingConnections {
    /// Gives `host` every connection for `generation`, those that wait and those to come.
    pub fn enter(&self, generation: Generation, host: Host) {
        let mut state = self.0.lock();
        state.entered = Some((generation, host));
        for (generation, connection) in std::mem::take(&mut state.waiting) {
            state.route(generation, connection);
        }
    }

    pub fn arrive(&self, generation: Generation, connection: Connection) {
        self.0.lock().route(generation, connection);
    }
}

impl State {
    fn route(&mut self, generation: Generation, connection: Connection) {
        match &self.entered {
            Some((entered, host)) if generation == *entered => host(connection),
            Some((entered, _)) if generation < *entered => {}
            _ => {
                // A peer that has moved on has no more use for its earlier connections.
                let peer = &connection.peer.address;
                self.waiting.retain(|(earlier, other)| *earlier >= generation || other.peer.address != *peer);
                if self.waiting.len() < MAX_WAITING {
                    self.waiting.push((generation, connection));
                }
            }
        }
    }
}
