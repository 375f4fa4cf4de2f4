//! What can go wrong between two nodes.
//!
//! After `Broken`, `TimedOut` or `BadMessage` a request's outcome is unknown. After any other it never reached a
//! handler.

use std::time::Duration;

use crate::Address;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("\"{0}\" is not a node's address; write host:port, with a port of at most 65532")]
    BadAddress(String),
    #[error("port {port} on {host} is in use; a node needs four ports in a row, so stop what uses it or choose others")]
    PortInUse { host: String, port: u16 },
    #[error("can't listen for peers on {host}, port {port}: {reason}")]
    Listen { host: String, port: u16, reason: String },
    /// No link could be made. `refused` means that the machine answered, and nothing listens there.
    #[error("can't reach {peer}: {reason}")]
    Unreachable { peer: Address, refused: bool, reason: String },
    /// This says nothing about the link itself.
    #[error("can't reach {peer}, since its name can't be looked up: {reason}")]
    Unresolved { peer: Address, reason: String },
    #[error("{peer} belongs to another cluster; check the seeds, and the folder of each node")]
    OtherCluster { peer: Address },
    #[error("{peer} leads to the node {answered}; check what that name resolves to, and each node's --host")]
    OtherNode { peer: Address, answered: Address },
    /// The peer speaks another version of the protocol or has another evaluator, or the two don't trust each other.
    #[error("can't work with {peer}: {reason}")]
    Rejected { peer: Address, reason: String },
    #[error("{peer} does not serve \"{name}\"; it may still be starting")]
    Unserved { peer: Address, name: &'static str },
    #[error("too much is already waiting for {peer}; try again later")]
    Busy { peer: Address },
    #[error("the link to {peer} broke: {reason}")]
    Broken { peer: Address, reason: String },
    #[error("{peer} did not answer \"{name}\" within {timeout:?}")]
    TimedOut { peer: Address, name: &'static str, timeout: Duration },
    #[error("a message of \"{name}\" can't be carried: {reason}")]
    BadMessage { name: &'static str, reason: String },
}

impl Error {
    pub(crate) fn broken(peer: &Address, reason: impl ToString) -> Self {
        Self::Broken { peer: peer.clone(), reason: reason.to_string() }
    }
}
