//! Parses what follows `SUBSCRIBE`: a name or a query, then `AFTER time` and `WITH (options)` in either order.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{Moment, Statement, is_word, parse_standard, select_all};
use crate::{Error, Result, SqlState, ast};

#[derive(Clone, Debug)]
pub struct Subscribe {
    pub query: Box<ast::Query>,
    pub after: Option<Moment>,
    /// Whether several times may be given as their net changes, at the last of them.
    pub merge: bool,
}

pub(super) fn parse(text: &str, mut tokens: &[TokenWithSpan]) -> Result<Statement> {
    let mut after = None;
    let mut merge = None;
    loop {
        if let [rest @ .., word, time] = tokens
            && is_word(word, "after")
            && after.is_none()
        {
            after = Some(Moment::from_token(&time.token)?);
            tokens = rest;
        } else if let Some((rest, options)) = split_off_options(tokens).filter(|_| merge.is_none()) {
            merge = Some(parse_merge(options)?);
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
    Ok(Statement::Subscribe(Subscribe { query, after, merge: merge.unwrap_or(false) }))
}

/// If `tokens` end in `WITH (...)`, what comes before that, and what is in the parentheses.
fn split_off_options(tokens: &[TokenWithSpan]) -> Option<(&[TokenWithSpan], &[TokenWithSpan])> {
    let (close, tokens) = tokens.split_last()?;
    let open = tokens.iter().rposition(|token| token.token == Token::LParen)?;
    let (with, rest) = tokens[..open].split_last()?;
    (close.token == Token::RParen && is_word(with, "with")).then(|| (rest, &tokens[open + 1..]))
}

fn parse_merge(options: &[TokenWithSpan]) -> Result<bool> {
    let value = match options {
        [name] if is_word(name, "merge") => return Ok(true),
        [name, equals, value] if is_word(name, "merge") && equals.token == Token::Eq => value.token.to_string(),
        _ => String::new(),
    };
    match value.trim_matches('\'').to_ascii_lowercase().as_str() {
        "true" | "on" => Ok(true),
        "false" | "off" => Ok(false),
        _ => Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "the one option of SUBSCRIBE is merge, true or false")
            .with_hint("It looks like this: SUBSCRIBE v WITH (merge = true).")),
    }
}
