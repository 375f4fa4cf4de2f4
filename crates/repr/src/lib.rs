//! The ids, times, errors and SQL types that every other crate shares.
//!
//! It is below all of them, and small, so that the crates that never see a row build without Arrow or DataFusion.

#[cfg(feature = "datafusion")]
mod enum_type;
mod error;
mod exchange;
mod hash_range;
mod ids;
mod numeric;
#[cfg(feature = "datafusion")]
mod sql_type;
mod staged_spans;
mod time;
mod version;

#[cfg(feature = "datafusion")]
pub use enum_type::EnumType;
pub use error::{Error, FELL_BEHIND_MARK, OUT_OF_MEMORY_MARK, PAUSED_MARK, Result, SqlState};
pub use exchange::{Endings, Exchange, Frame, Listener, Received, RoundId, Stream};
pub use hash_range::{HashRange, HashRanges};
pub use ids::{ArrangementId, RelationId, WorkerId};
pub use numeric::{Numeric, NumericSum, Rounding};
#[cfg(feature = "datafusion")]
pub use sql_type::{JSON_EXTENSION, PLAIN_TYPES, Referent, SqlType, TimeZone, UUID_EXTENSION};
pub use staged_spans::{StagedSpan, StagedSpans};
pub use time::{Generation, Lineage, Parity, Stamp, Time};
pub use version::{PROTOCOL, Version, Versions};
