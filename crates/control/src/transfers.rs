//! Sends messages that hold a large catalog or edit, so that they delay no probe and never pile up.
//!
//! Such a message may take longer to arrive than a node may be silent, and longer than the wait before it is repeated.
//! So it goes by the link for data, and is dropped if another is still on its way to that node. Like any message, it
//! may be lost or late.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use exchange::{Address, Call, Network};
use parking_lot::Mutex;

use crate::message::{Down, Message, Request, ToCoordinator, ToMember};

pub(crate) const TRANSFER: Call<Message, ()> = Call::bulk("control.transfer");
/// Longer than a link may be silent, so that a message is not repeated while it is still queued.
const TIMEOUT: Duration = Duration::from_secs(10);

/// The nodes to which a large message is on its way.
#[derive(Default)]
pub(crate) struct Transfers(Arc<Mutex<HashSet<Address>>>);

impl Transfers {
    pub fn send(&self, network: &Network, to: &Address, message: Message) {
        if !self.0.lock().insert(to.clone()) {
            return;
        }
        let under_way = self.0.clone();
        let network = network.clone();
        let to = to.clone();
        tokio::spawn(async move {
            if let Err(error) = network.call(&to, TRANSFER, &message, TIMEOUT).await {
                tracing::debug!(%error, "the catalog may not have arrived");
            }
            under_way.lock().remove(&to);
        });
    }
}

pub(crate) fn is_large(message: &Message) -> bool {
    has_large_catalog(message) || has_large_edit(message)
}

pub(crate) fn has_large_catalog(message: &Message) -> bool {
    let catalog = match message {
        Message::Member(ToMember::Down(Down { topology: Some(topology), .. })) => &topology.catalog,
        Message::Member(ToMember::Prepare(_, preparation)) => &preparation.catalog,
        _ => return false,
    };
    catalog.is_large()
}

/// What is sent at once in place of a large edit. A child that heard nothing meanwhile would take its link for broken.
pub(crate) fn heartbeat_beside(message: &Message) -> Option<Message> {
    let Message::Member(ToMember::Down(down)) = message else { return None };
    let heartbeat = || Down { topology: None, ticks: Vec::new(), ..down.clone() };
    has_large_edit(message).then(|| Message::Member(ToMember::Down(heartbeat())))
}

pub(crate) fn has_large_edit(message: &Message) -> bool {
    match message {
        Message::Member(ToMember::Down(Down { ticks, .. })) => {
            ticks.iter().filter_map(|tick| tick.change.as_ref()).any(|change| change.catalog.is_large())
        }
        Message::Coordinator(ToCoordinator::Request { request: Request::Catalog { catalog, .. }, .. }) => {
            catalog.is_large()
        }
        _ => false,
    }
}
