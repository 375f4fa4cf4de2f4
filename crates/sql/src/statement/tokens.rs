//! Cuts a text into tokens as PostgreSQL does.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};

use super::dialect::Bounded;
use crate::{Error, Result, SqlState, budget};

/// Without blanks and comments.
///
/// The dialect has no operators but the known ones, so that `x>-1` compares with a negative number.
pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    let counted = |token| {
        budget::step();
        token
    };
    let mut written = Vec::new();
    let dialect = Bounded::for_tokens(0);
    let mut tokenizer = Tokenizer::new(&dialect, text);
    tokenizer.tokenize_with_location_into_buf_with_mapper(&mut written, counted).map_err(syntax_error)?;
    let mut tokens = Vec::<TokenWithSpan>::new();
    for mut next in written.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        budget::step();
        // The parser would read `SELECT top, ...` as the start of another system's `SELECT TOP 10`.
        if let Token::Word(Word { keyword: keyword @ Keyword::TOP, .. }) = &mut next.token {
            *keyword = Keyword::NoKeyword;
        }
        let Some(last) = tokens.last_mut() else {
            tokens.push(next);
            continue;
        };
        match (&mut last.token, &next.token) {
            // A literal may go on in the next line. The parser would take its second part for an alias.
            (Token::SingleQuotedString(start), Token::SingleQuotedString(rest))
                if next.span.start.line > last.span.end.line =>
            {
                start.push_str(rest);
                last.span.end = next.span.end;
            }
            // It would do the same with the end of `0b101` or `1e`.
            (Token::Number(digits, _), Token::Word(word))
                if next.span.start == last.span.end && word.quote_style.is_none() =>
            {
                return Err(syntax_error(format!("trailing junk after the number {digits}")));
            }
            (_, Token::Number(digits, true)) => {
                return Err(syntax_error(format!("trailing junk after the number {digits}")));
            }
            _ => tokens.push(next),
        }
    }
    Ok(tokens)
}

fn syntax_error(what: impl std::fmt::Display) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: {what}"))
}
