//! Cuts a text into tokens as PostgreSQL does.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};

use super::dialect::Bounded;
use crate::ast::DollarQuotedString;
use crate::{Error, Result, SqlState, budget};

/// The tag of the dollar quotes that [`requote_offset`] gives a string.
const OFFSET_TAG: &str = "frame_offset";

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
        if matches!(next.token, Token::Word(Word { keyword: Keyword::PRECEDING | Keyword::FOLLOWING, .. })) {
            requote_offset(&mut tokens);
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

/// The parser takes a frame's offset that starts with a plain string for an interval, and would stop at the cast of
/// `'1 day'::interval PRECEDING`. It reads one in dollar quotes as any expression. `tokens` end with the offset.
fn requote_offset(tokens: &mut [TokenWithSpan]) {
    use Keyword::{AND, BETWEEN, FOLLOWING, GROUPS, PRECEDING, RANGE, ROW, ROWS};
    let keyword = |token: &TokenWithSpan| if let Token::Word(word) = &token.token { Some(word.keyword) } else { None };
    let is_of_frame = |it| matches!(keyword(it), Some(RANGE | ROWS | GROUPS | BETWEEN | AND | PRECEDING | FOLLOWING));
    if let Some(start @ 1..) = tokens.iter().rposition(is_of_frame)
        && let [first, second, string, TokenWithSpan { token: Token::DoubleColon, .. }, ..] = &mut tokens[start - 1..]
        && let (_, Some(RANGE | ROWS | GROUPS))
        | (Some(RANGE | ROWS | GROUPS), Some(BETWEEN))
        | (Some(PRECEDING | FOLLOWING | ROW), Some(AND)) = (keyword(first), keyword(second))
        && let Token::SingleQuotedString(value) = &string.token
        && !value.contains('$')
    {
        string.token =
            Token::DollarQuotedString(DollarQuotedString { value: value.clone(), tag: Some(OFFSET_TAG.into()) });
    }
}

fn syntax_error(what: impl std::fmt::Display) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: {what}"))
}
