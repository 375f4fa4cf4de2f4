//! What can go wrong with updates and with the bytes that hold them.

use arrow::datatypes::DataType;

/// An error of this crate.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A schema names a type that chunks can't hold.
    #[error("a column of type {0} can't be stored; cast it to a supported type")]
    UnsupportedType(DataType),
    /// Updates don't fit the schema that they were given with.
    #[error("the updates don't fit their schema: {0}")]
    Mismatch(String),
    /// The counts of one row add up to more than 64 bits hold.
    #[error("a row's count overflows 64 bits; retract some of its copies")]
    Overflow,
    /// Bytes are not a chunk of the expected schema.
    #[error("a chunk is damaged ({0}); read it from another copy")]
    Damaged(&'static str),
}

/// A result of this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<arrow::error::ArrowError> for Error {
    fn from(error: arrow::error::ArrowError) -> Self {
        Self::Mismatch(error.to_string())
    }
}
