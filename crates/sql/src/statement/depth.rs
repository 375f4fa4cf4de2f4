//! Refuses statements whose trees would be too deep to walk, or even to drop.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::{Error, Result, SqlState};

const MAX_CHAIN_TOKENS: usize = 2_000;
/// How many tokens a `UNION` counts as. Its tree is as deep as a chain's, but commas don't end it.
const SET_OPERATION_TOKENS: usize = 20;

/// The parser limits nesting, but not `a + b + c + ...`, whose tree is as deep as the chain is long.
pub fn check(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut enclosing, mut base, mut depth, mut unions) = (Vec::new(), 0, 0, 0);
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket => enclosing.push((std::mem::replace(&mut base, depth), depth + 1)),
            Token::RParen | Token::RBracket => (base, depth) = enclosing.pop().unwrap_or_default(),
            Token::Comma => depth = base,
            Token::Word(word) if matches!(word.keyword, Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT) => {
                (depth, unions) = (base, unions + SET_OPERATION_TOKENS);
            }
            _ => depth += 1,
        }
        if depth + unions > MAX_CHAIN_TOKENS {
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, "the statement has too long a chain of operators")
                .with_hint("Use IN (...) for a long list of alternatives, and VALUES for many rows."));
        }
    }
    Ok(())
}
