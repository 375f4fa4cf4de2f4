//! Parses `DECLARE name CURSOR FOR ...`. The standard parser is given a stand-in for the query, whose syntax may be ours.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{Statement, identifier, is_word, parse_one, parse_standard};
use crate::{Error, Result, SqlState, ast};

#[derive(Clone, Debug)]
pub struct Declare {
    pub name: String,
    /// A [`Statement::Query`] or a [`Statement::Subscribe`].
    pub rows: Box<Statement>,
    /// Whether it says `WITH HOLD`.
    pub is_held: bool,
}

pub(super) fn parse(text: &str, tokens: &[TokenWithSpan]) -> Result<Statement> {
    let not_rows = || Error::new(SqlState::SYNTAX_ERROR, "a cursor is declared FOR a SELECT or a SUBSCRIBE");
    let keyword = tokens.iter().position(|token| is_word(token, "for")).ok_or_else(not_rows)?;
    let (head, rows) = tokens.split_at(keyword + 1);
    let stand_in = [Token::make_keyword("SELECT"), Token::make_keyword("NULL")].map(TokenWithSpan::wrap);
    let ast::Statement::Declare { stmts } = parse_standard([head, &stand_in].concat())? else { return Err(not_rows()) };
    // Every cursor is insensitive.
    let [ast::Declare { names, hold, scroll, binary, data_type: None, assignment: None, .. }] = &stmts[..] else {
        return Err(not_rows());
    };
    if [scroll, binary].contains(&&Some(true)) {
        return Err(Error::unsupported("a cursor that is BINARY or SCROLL"));
    }
    // These hold statements themselves, and could be nested without end.
    if rows.first().is_some_and(|first| ["copy", "declare", "explain"].iter().any(|word| is_word(first, word))) {
        return Err(not_rows());
    }
    let is_held = *hold == Some(true);
    match parse_one(text, rows)? {
        Statement::Subscribe(_) if is_held => Err(Error::unsupported("a subscription WITH HOLD")),
        rows @ (Statement::Query(_) | Statement::Subscribe(_)) => Ok(Statement::Declare(Declare {
            name: names.iter().map(identifier).collect(),
            rows: Box::new(rows),
            is_held,
        })),
        _ => Err(not_rows()),
    }
}
