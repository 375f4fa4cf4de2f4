//! Parses what follows `SUBSCRIBE`: a name or a query, then `AFTER token` and `WITH (options)` in either order.

use std::fmt;

use datafusion::common::ScalarValue;
use repr::Time;
use sqlparser::tokenizer::{Token, TokenWithSpan};
use xxhash_rust::xxh3::xxh3_64;

use super::{Statement, is_word, parameter_index, parse_standard, select_all};
use crate::{Error, Result, SqlState, ast};

#[derive(Clone, Debug)]
pub struct Subscribe {
    pub query: Box<ast::Query>,
    pub after: Option<After>,
    pub options: SubscribeOptions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SubscribeOptions {
    /// Whether several times may be given as their net changes, at the last of them.
    pub merge: bool,
    /// Whether the answer has a column of tokens.
    pub token: bool,
    /// Whether the client vouches that a bare time is this cluster's.
    pub trust_time: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum After {
    At(ResumePoint),
    /// Counting from 0.
    Parameter(usize),
}

/// The last complete time that a subscriber has. With an origin, its text is a *token*. Without, it is a bare time.
///
/// A token is `cluster.check-names-time`. Its check comes early, so that no token which is cut short passes for one without.
/// Those are from an earlier release, or are put together from an origin and a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumePoint {
    pub origin: Option<ReadOrigin>,
    pub time: Time,
}

/// Where a subscriber got its first rows: in which cluster, and with the names of which time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadOrigin {
    pub cluster: u128,
    pub names_at: Time,
    /// Whether they were a query's, which leaves out the rows whose counts are negative.
    pub is_query: bool,
}

impl After {
    pub fn point(self, parameters: &[ScalarValue]) -> Result<ResumePoint> {
        match self {
            Self::At(point) => Ok(point),
            Self::Parameter(index) => {
                ResumePoint::parse(&parameters.get(index).unwrap_or(&ScalarValue::Null).to_string())
            }
        }
    }

    fn parse(token: &Token) -> Result<Self> {
        match token {
            Token::Placeholder(name) if let Some(index) = parameter_index(name) => Ok(Self::Parameter(index)),
            Token::SingleQuotedString(text) => ResumePoint::parse(text).map(Self::At),
            other => ResumePoint::parse(&other.to_string()).map(Self::At),
        }
    }
}

impl ResumePoint {
    pub fn parse(text: &str) -> Result<Self> {
        let point = || {
            let (origin, time) = match text.rsplit_once('-') {
                Some((origin, time)) => (Some(ReadOrigin::parse(origin)?), time),
                None => (None, text),
            };
            let time = Time(time.parse().ok()?);
            origin
                .is_none_or(|origin| !text.contains('.') || origin.token(time) == text)
                .then_some(Self { origin, time })
        };
        point().ok_or_else(|| {
            Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                "a subscription resumes after a token or a time, and this is neither",
            )
            .with_hint("Give the token of the last complete time, as it came. In SQL it goes in single quotes.")
        })
    }

    /// The time whose names the subscriber's query uses.
    pub fn names_at(self) -> Time {
        self.origin.map_or(self.time, |origin| origin.names_at)
    }
}

impl ReadOrigin {
    fn parse(text: &str) -> Option<Self> {
        let (cluster, time) = text.split_once('-')?;
        let (cluster, check) = cluster.split_once('.').unwrap_or((cluster, ""));
        let (cluster, names_at) = (u128::from_str_radix(cluster, 16).ok()?, Time(time.parse().ok()?));
        Some(Self { cluster, names_at, is_query: check.starts_with('q') })
    }

    /// What a subscriber that has all of `time` resumes by.
    pub fn token(self, time: Time) -> String {
        let kind = if self.is_query { "q" } else { "" };
        let check = xxh3_64(format!("{kind}{self}-{time}", time = time.0).as_bytes()) as u32;
        format!("{:x}.{kind}{check:08x}-{}-{}", self.cluster, self.names_at.0, time.0)
    }
}

impl fmt::Display for ReadOrigin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:x}-{}", self.cluster, self.names_at.0)
    }
}

pub(super) fn parse(text: &str, mut tokens: &[TokenWithSpan]) -> Result<Statement> {
    let mut after = None;
    let mut options = None;
    loop {
        if let [rest @ .., word, point] = tokens
            && is_word(word, "after")
            && after.is_none()
        {
            after = Some(After::parse(&point.token)?);
            tokens = rest;
        } else if let Some((rest, written)) = split_off_options(tokens).filter(|_| options.is_none()) {
            options = Some(parse_options(written).ok_or_else(bad_options)?);
            tokens = rest;
        } else {
            break;
        }
    }
    let query = match tokens {
        [to, name @ ..] if is_word(to, "to") => select_all(text, name)?,
        [first, ..] if first.token == Token::LParen || is_word(first, "select") => {
            match parse_standard(tokens.to_vec())? {
                ast::Statement::Query(query) => query,
                _ => return Err(Error::new(SqlState::SYNTAX_ERROR, "SUBSCRIBE takes a name or a SELECT")),
            }
        }
        name => select_all(text, name)?,
    };
    Ok(Statement::Subscribe(Subscribe { query, after, options: options.unwrap_or_default() }))
}

/// If `tokens` end in `WITH (...)`, what comes before that, and what is in the parentheses.
fn split_off_options(tokens: &[TokenWithSpan]) -> Option<(&[TokenWithSpan], &[TokenWithSpan])> {
    let (close, tokens) = tokens.split_last()?;
    let open = tokens.iter().rposition(|token| token.token == Token::LParen)?;
    let (with, rest) = tokens[..open].split_last()?;
    (close.token == Token::RParen && is_word(with, "with")).then(|| (rest, &tokens[open + 1..]))
}

fn parse_options(written: &[TokenWithSpan]) -> Option<SubscribeOptions> {
    let mut values = [("merge", None), ("token", None), ("trust_time", None)];
    for option in written.split(|token| token.token == Token::Comma) {
        let (name, value) = match option {
            [name] => (name, "true".to_owned()),
            [name, equals, value] if equals.token == Token::Eq => (name, value.token.to_string()),
            _ => return None,
        };
        let (_, slot) = values.iter_mut().find(|(known, value)| is_word(name, known) && value.is_none())?;
        *slot = match value.trim_matches('\'').to_ascii_lowercase().as_str() {
            "true" | "on" => Some(true),
            "false" | "off" => Some(false),
            _ => return None,
        };
    }
    let [merge, token, trust_time] = values.map(|(_, value)| value == Some(true));
    Some(SubscribeOptions { merge, token, trust_time })
}

fn bad_options() -> Error {
    let message = "the options of SUBSCRIBE are merge, token and trust_time, each true or false, and given once";
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
        .with_hint("It looks like this: SUBSCRIBE v WITH (merge = true, token = true).")
}
