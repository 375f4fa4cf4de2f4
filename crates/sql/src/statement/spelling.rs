//! Writes names and text into statements, so that parsing gives them back unchanged.
//!
//! The parser's own printer does not: it takes two quotes in a row, or a quote after a backslash, for an escaped one.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};

use super::{identifier, is_word, source_text};
use crate::ast;

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// A name that may have several parts.
pub(super) fn quote_name(name: &ast::ObjectName) -> String {
    let parts = name.0.iter().filter_map(|part| part.as_ident());
    Vec::from_iter(parts.map(|part| quote_identifier(&identifier(part)))).join(".")
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The statement that created the relation `name`, saying that name. Only an index's may have left it out.
pub fn with_name(statement: &str, name: &str) -> String {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, statement).tokenize_with_location().unwrap_or_default();
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let opening = ["create", "index", "concurrently"];
    let length = tokens.iter().zip(opening).take_while(|(token, word)| is_word(token, word)).count();
    match tokens.split_at(length) {
        (before @ [_, _, ..], after @ [on, ..]) if is_word(on, "on") => {
            format!("{} {} {}", source_text(statement, before), quote_identifier(name), source_text(statement, after))
        }
        _ => statement.to_owned(),
    }
}

/// A `CREATE` of a table or a view, with one more option in its `WITH`.
pub fn with_option(statement: &str, option: &str) -> String {
    let tokens = super::tokens::tokenize(statement).unwrap_or_default();
    let mut depth = 0;
    let clause = tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0 && (is_word(token, "with") || is_word(token, "as"))
    });
    let text = |tokens| source_text(statement, tokens);
    match clause.map(|position| tokens.split_at(position)) {
        Some((before, [with, _, after @ ..])) if is_word(with, "with") => {
            format!("{} WITH ({option}, {}", text(before), text(after))
        }
        Some((before, after)) => format!("{} WITH ({option}) {}", text(before), text(after)),
        None => format!("{statement} WITH ({option})"),
    }
}

/// A copy of `part` that is only good for printing. The parser's own printer does not escape all quotes in texts.
pub fn printable<T: Clone + crate::visit::Syntax>(part: &T) -> T {
    let mut copy = part.clone();
    _ = crate::visit::visit_expressions_mut(&mut copy, |expression| {
        if let ast::Expr::Value(literal) = expression
            && let ast::Value::SingleQuotedString(text) = &literal.value
        {
            literal.value = ast::Value::Placeholder(quote_literal(text));
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    copy
}
