//! Failures that can't be pinned on one row, such as a count that overflows.

use arrow::error::ArrowError;
use datafusion_common::DataFusionError;

/// Fails one view, which is later built afresh, or for a table or a frame fails the generation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Fault(pub String);

pub(crate) type Result<T, E = Fault> = std::result::Result<T, E>;

impl From<trace::Error> for Fault {
    fn from(error: trace::Error) -> Fault {
        Fault(error.to_string())
    }
}

impl From<ArrowError> for Fault {
    fn from(error: ArrowError) -> Fault {
        Fault(error.to_string())
    }
}

impl From<DataFusionError> for Fault {
    fn from(error: DataFusionError) -> Fault {
        Fault(error.strip_backtrace())
    }
}
