//! Carries an [`Error`] through DataFusion, and gives codes to the errors of DataFusion, the parser and Arrow.

use datafusion_common::arrow::error::ArrowError;
use datafusion_common::{DataFusionError, SchemaError};
use sqlparser::parser::ParserError;

use super::{CODE_MARK, Error, SqlState};

impl Error {
    /// This error as an expression raises it. Only text reaches an error row, so the code goes in the text.
    pub fn raise(self) -> DataFusionError {
        DataFusionError::Execution(format!("{CODE_MARK}{}: {}", self.sqlstate.as_str(), self.message))
    }

    /// The error of a file that a query spills to comes wrapped in one of these.
    fn from_io(error: &std::io::Error) -> Self {
        let wrapped = error.get_ref().and_then(|inner| inner.downcast_ref().cloned());
        wrapped.unwrap_or_else(|| Self::from_text(&error.to_string()))
    }

    fn from_planner(message: &str) -> Self {
        let says = |words| message.contains(words);
        let sqlstate = if says("must appear in the GROUP BY") || says("Aggregate functions are not allowed") {
            SqlState::GROUPING_ERROR
        } else if says("Invalid function") || says("No function matches") {
            SqlState::UNDEFINED_FUNCTION
        } else if says("coerce") {
            SqlState::DATATYPE_MISMATCH
        } else {
            SqlState::SYNTAX_ERROR
        };
        Self::new(sqlstate, message)
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Self {
        match error.find_root() {
            DataFusionError::External(inner) => inner.downcast_ref().cloned().unwrap_or_else(|| Self::internal(inner)),
            DataFusionError::ArrowError(inner, _) => inner.as_ref().into(),
            DataFusionError::IoError(inner) => Self::from_io(inner),
            DataFusionError::NotImplemented(what) => Self::new(SqlState::FEATURE_NOT_SUPPORTED, what),
            DataFusionError::Plan(message) => Self::from_planner(message),
            DataFusionError::SchemaError(inner, _) => match inner.as_ref() {
                SchemaError::FieldNotFound { field, .. } => {
                    Self::new(SqlState::UNDEFINED_COLUMN, format!("column \"{}\" does not exist", field.flat_name()))
                        .with_detail(inner.to_string())
                }
                _ => Self::new(SqlState::AMBIGUOUS_COLUMN, inner.to_string()),
            },
            DataFusionError::Execution(text) => Self::from_text(text),
            DataFusionError::ResourcesExhausted(detail) => {
                Self::new(SqlState::OUT_OF_MEMORY, "the query needs more memory than this node can spare")
                    .with_detail(detail)
                    .with_hint("Filter it further, or keep its answer in a materialized view.")
            }
            other => Self::internal(other.strip_backtrace()),
        }
    }
}

impl From<&ArrowError> for Error {
    fn from(error: &ArrowError) -> Self {
        match error {
            ArrowError::IoError(_, inner) => Self::from_io(inner),
            ArrowError::DivideByZero => Self::new(SqlState::DIVISION_BY_ZERO, "division by zero"),
            ArrowError::ArithmeticOverflow(text) => Self::new(SqlState::NUMERIC_OUT_OF_RANGE, text),
            ArrowError::CastError(text) | ArrowError::ParseError(text) => Self::new(SqlState::INVALID_TEXT, text),
            other => Self::from_text(&other.to_string()),
        }
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        (&error).into()
    }
}

impl From<ParserError> for Error {
    fn from(error: ParserError) -> Self {
        match error {
            ParserError::TokenizerError(text) | ParserError::ParserError(text) => {
                Self::new(SqlState::SYNTAX_ERROR, format!("syntax error: {text}"))
            }
            ParserError::RecursionLimitExceeded => {
                Self::new(SqlState::LIMIT_EXCEEDED, "the statement is nested too deeply")
            }
        }
    }
}

impl From<Error> for DataFusionError {
    fn from(error: Error) -> Self {
        Self::External(Box::new(error))
    }
}
