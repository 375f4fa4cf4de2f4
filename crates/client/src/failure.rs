//! Why a request did not succeed, sorted by what a client should do about it.

use std::fmt;

use arrow_flight::error::FlightError;
use tokio::time::error::Elapsed;
use tonic::{Code, Status};

#[derive(Debug)]
pub enum Failure {
    /// The node said that it can't serve now. Try again, on any node.
    Refused(String),
    /// The node or the way to it failed. Try again, on another.
    Broken(String),
    /// The time asked for can no longer be read.
    Expired(String),
    /// Trying again won't help: the request or its answer is wrong.
    Fatal(anyhow::Error),
}

/// What a producer fails with when its batch's number leaves a gap, or was used for other rows.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OutOfSequence(String);

/// What a producer fails with when another of its name has taken over.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Superseded(String);

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused(message) | Self::Broken(message) | Self::Expired(message) => formatter.write_str(message),
            Self::Fatal(error) => write!(formatter, "{error:#}"),
        }
    }
}

impl std::error::Error for Failure {}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        let message = status.message().to_owned();
        match status.code() {
            // The transport uses these codes too, but only a node puts their names in the message.
            _ if ["UNAVAILABLE", "RESOURCE_EXHAUSTED"].iter().any(|name| message.starts_with(name)) => {
                Self::Refused(message)
            }
            Code::Aborted if message.starts_with("ABORTED") => Self::Fatal(Superseded(message).into()),
            Code::FailedPrecondition | Code::AlreadyExists => Self::Fatal(OutOfSequence(message).into()),
            Code::OutOfRange => Self::Expired(message),
            Code::Unavailable | Code::Aborted | Code::Cancelled | Code::Unknown | Code::Internal => {
                Self::Broken(message)
            }
            _ => Self::Fatal(anyhow::Error::msg(message)),
        }
    }
}

impl From<FlightError> for Failure {
    fn from(error: FlightError) -> Self {
        match error {
            FlightError::Tonic(status) => (*status).into(),
            other => Self::Fatal(other.into()),
        }
    }
}

impl From<Elapsed> for Failure {
    fn from(_: Elapsed) -> Self {
        Self::Broken("a node went silent".to_owned())
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Fatal(error)
    }
}
