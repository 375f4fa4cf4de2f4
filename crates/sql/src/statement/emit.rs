//! `EMIT ON WINDOW CLOSE`, which ends a materialized view. The standard parser is not shown it.

use sqlparser::tokenizer::TokenWithSpan;

use super::is_word;
use super::tokens::tokenize;
use crate::{Error, Result, SqlState};

const WORDS: [&str; 4] = ["emit", "on", "window", "close"];

pub(super) fn without_clause(tokens: &[TokenWithSpan]) -> &[TokenWithSpan] {
    match tokens.split_last_chunk::<4>() {
        Some((rest, last)) if last.iter().zip(WORDS).all(|(token, word)| is_word(token, word)) => rest,
        _ => tokens,
    }
}

/// Takes the clause off a statement, which must be one that may have it.
pub(super) fn take_clause(tokens: &mut Vec<TokenWithSpan>) -> Result<()> {
    let length = without_clause(tokens).len();
    if length < tokens.len() && !tokens.iter().take(4).any(|token| is_word(token, "materialized")) {
        return Err(Error::new(SqlState::SYNTAX_ERROR, "EMIT ON WINDOW CLOSE can only end CREATE MATERIALIZED VIEW"));
    }
    tokens.truncate(length);
    Ok(())
}

/// Whether the statement of a view has the clause.
pub(crate) fn emits_on_close(statement: &str) -> bool {
    let may_end_so =
        statement.rsplit(|it: char| !it.is_ascii_alphabetic()).any(|word| word.eq_ignore_ascii_case("close"));
    may_end_so && tokenize(statement).is_ok_and(|tokens| without_clause(&tokens).len() < tokens.len())
}
