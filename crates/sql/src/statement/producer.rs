//! `DROP PRODUCER [IF EXISTS] name [FOR USER user]`.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::identifier;
use crate::Result;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DropProducer {
    pub name: String,
    /// Whose producer it is, if not the caller's.
    pub user: Option<String>,
    pub if_exists: bool,
}

/// Parses what follows `DROP PRODUCER`.
pub(super) fn parse(tokens: &[TokenWithSpan]) -> Result<DropProducer> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens.to_vec());
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = identifier(&parser.parse_identifier()?);
    let user = parser.parse_keywords(&[Keyword::FOR, Keyword::USER]).then(|| parser.parse_identifier()).transpose()?;
    parser.expect_token(&Token::EOF)?;
    Ok(DropProducer { name, user: user.as_ref().map(identifier), if_exists })
}
