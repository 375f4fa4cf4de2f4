//! The error that clients see: a SQLSTATE, what happened, and what to do next.
//!
//! An [`Error`] survives a trip through DataFusion, and through the text of a view's error row, with its code intact.

#[cfg(feature = "datafusion")]
mod datafusion;

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// One of PostgreSQL's five-character error codes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

impl SqlState {
    pub const FEATURE_NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const PROTOCOL_VIOLATION: Self = Self(*b"08P01");
    pub const CARDINALITY_VIOLATION: Self = Self(*b"21000");
    pub const DATA_EXCEPTION: Self = Self(*b"22000");
    pub const STRING_TOO_LONG: Self = Self(*b"22001");
    pub const NUMERIC_OUT_OF_RANGE: Self = Self(*b"22003");
    pub const INVALID_TIME: Self = Self(*b"22007");
    pub const DATETIME_OVERFLOW: Self = Self(*b"22008");
    pub const DIVISION_BY_ZERO: Self = Self(*b"22012");
    pub const INVALID_PARAMETER_VALUE: Self = Self(*b"22023");
    pub const INVALID_TEXT: Self = Self(*b"22P02");
    pub const NOT_NULL_VIOLATION: Self = Self(*b"23502");
    pub const CHECK_VIOLATION: Self = Self(*b"23514");
    pub const DEPENDENT_OBJECTS: Self = Self(*b"2BP01");
    pub const SERIALIZATION_FAILURE: Self = Self(*b"40001");
    pub const OUTCOME_UNKNOWN: Self = Self(*b"40003");
    pub const INSUFFICIENT_PRIVILEGE: Self = Self(*b"42501");
    pub const SYNTAX_ERROR: Self = Self(*b"42601");
    pub const DUPLICATE_COLUMN: Self = Self(*b"42701");
    pub const AMBIGUOUS_COLUMN: Self = Self(*b"42702");
    pub const UNDEFINED_COLUMN: Self = Self(*b"42703");
    pub const GROUPING_ERROR: Self = Self(*b"42803");
    pub const DATATYPE_MISMATCH: Self = Self(*b"42804");
    pub const WRONG_OBJECT_TYPE: Self = Self(*b"42809");
    pub const UNDEFINED_FUNCTION: Self = Self(*b"42883");
    pub const UNDEFINED_TABLE: Self = Self(*b"42P01");
    pub const UNDEFINED_PARAMETER: Self = Self(*b"42P02");
    pub const DUPLICATE_TABLE: Self = Self(*b"42P07");
    pub const INVALID_DEFINITION: Self = Self(*b"42P16");
    pub const DISK_FULL: Self = Self(*b"53100");
    pub const OUT_OF_MEMORY: Self = Self(*b"53200");
    pub const LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const QUERY_CANCELED: Self = Self(*b"57014");
    pub const CANNOT_CONNECT_NOW: Self = Self(*b"57P03");
    pub const SNAPSHOT_TOO_OLD: Self = Self(*b"72000");
    pub const INTERNAL_ERROR: Self = Self(*b"XX000");
    pub const DATA_CORRUPTED: Self = Self(*b"XX001");

    pub const fn new(code: &[u8; 5]) -> Self {
        Self(*code)
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub sqlstate: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// The lineages of relations whose values its text may have, though its statement does not name them.
    #[serde(skip)]
    pub quoted: Vec<crate::RelationId>,
    /// Whether a scan has lost the node that was sending it rows, and has only to be begun again.
    #[serde(skip)]
    pub is_interruption: bool,
}

/// How the failure of a view that has outgrown its node begins.
pub const OUT_OF_MEMORY_MARK: &str = "out of memory: ";
/// The same for one that has pinned too much history.
pub const FELL_BEHIND_MARK: &str = "fell behind: ";
/// All that is said of one that is paused.
pub const PAUSED_MARK: &str = "paused: nothing that is running needs it";
/// The detail of a view's error, on each side of the view's name.
const FAILED_VIEW: [&str; 2] = ["A row makes an expression of view \"", "\" fail."];
const CODE_MARK: &str = "SQLSTATE ";
/// What Arrow and DataFusion put before the text of an error that passes through them, from the outside in.
const WRAPPERS: [&str; 3] = ["Arrow error: ", "External error: ", "Execution error: "];

impl Error {
    pub fn new(sqlstate: SqlState, message: impl Into<String>) -> Self {
        Self { sqlstate, message: message.into(), detail: None, hint: None, quoted: Vec::new(), is_interruption: false }
    }

    /// Refuses `construct` by name.
    pub fn unsupported(construct: impl fmt::Display) -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{construct} is not supported"))
    }

    pub fn too_complex() -> Self {
        Self::new(SqlState::LIMIT_EXCEEDED, "the statement is too complex").with_hint("Split it into several views.")
    }

    pub fn internal(message: impl fmt::Display) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, message.to_string())
    }

    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(detail.into()), ..self }
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// Notes that it came from computing with the rows of these relations. Only an error about a value can quote one.
    pub fn may_quote(mut self, lineages: &[crate::RelationId]) -> Self {
        if !["08", "40", "53", "54", "55", "57", "58"].iter().any(|class| self.sqlstate.as_str().starts_with(class)) {
            self.quoted.extend(lineages);
        }
        self
    }

    /// Its message, detail and hint, where there is room for only one text.
    pub fn in_full(&self) -> String {
        let more = Vec::from_iter(self.detail.iter().chain(&self.hint).map(String::as_str));
        if more.is_empty() { self.message.clone() } else { format!("{}. {}", self.message, more.join(" ")) }
    }

    /// The error that a read of `view` gives while it has an error row with this text.
    pub fn from_error_row(view: &str, text: &str) -> Self {
        if let Some(taken) = text.strip_prefix(OUT_OF_MEMORY_MARK) {
            return Self::new(SqlState::OUT_OF_MEMORY, format!("\"{view}\" has outgrown a node's memory"))
                .with_detail(format!("Arrangement {taken}, and was emptied. Tables and other views are unharmed."))
                .with_hint("It is built again once its tables shrink. Or drop it, or give the nodes more --memory.");
        }
        if let Some(why) = text.strip_prefix(FELL_BEHIND_MARK) {
            return Self::new(
                SqlState::new(b"55000"),
                format!("\"{view}\" can't keep up with the writes to its tables"),
            )
            .with_detail(format!("Arrangement {why}, so it was emptied. Tables and other views are unharmed."))
            .with_hint("It is being built again. Make it cheaper, add nodes, or SET (backpressure = true) on it.");
        }
        if text == PAUSED_MARK {
            return Self::paused(view).with_hint("ALTER MATERIALIZED VIEW ... RESUME computes it again.");
        }
        Self::from_text(text).with_detail(FAILED_VIEW.join(view)).with_hint(
            "Correct or delete that row where it comes from, or replace the view with one that allows for it.",
        )
    }

    pub fn paused(view: &str) -> Self {
        Self::new(SqlState::new(b"55000"), format!("\"{view}\" is paused"))
    }

    /// The view whose error row this was made from, if it was.
    pub fn failed_view(&self) -> Option<&str> {
        self.detail.as_ref()?.strip_prefix(FAILED_VIEW[0])?.strip_suffix(FAILED_VIEW[1])
    }

    fn from_text(text: &str) -> Self {
        // Further on, the mark may be part of a row's text.
        let bare = WRAPPERS.iter().fold(text, |text, wrapper| text.trim_start_matches(wrapper));
        let marked = bare.strip_prefix(CODE_MARK).and_then(|rest| rest.split_once(": "));
        match marked.and_then(|(code, message)| Some((code.as_bytes().try_into().ok()?, message))) {
            Some((code, message)) => Self::new(SqlState(code), message),
            None if text.contains("overflow") => Self::new(SqlState::NUMERIC_OUT_OF_RANGE, text),
            None => Self::new(SqlState::DATA_EXCEPTION, text),
        }
    }
}
