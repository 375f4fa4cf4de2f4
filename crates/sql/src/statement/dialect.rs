//! PostgreSQL's dialect, with a bound on the parser's work and some of its misreadings put right.
//!
//! The parser backtracks, and on some short texts would take longer than the node has to live. It starts each operand
//! by asking its dialect, which is where that is stopped.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use crate::ast::{Expr, UnaryOperator};

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub struct Bounded {
    operands_left: Cell<usize>,
}

impl Bounded {
    pub fn for_tokens(count: usize) -> Self {
        Self { operands_left: Cell::new(10_000 + 8 * count) }
    }
}

/// Whether the parser is just inside `((SELECT ...) UNION ...)` or the like, which it would take for an expression.
fn is_at_compound_query(parser: &Parser) -> bool {
    use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, VALUES, WITH};
    let is_among =
        |token: &Token, keywords: &[Keyword]| matches!(token, Token::Word(w) if keywords.contains(&w.keyword));
    let written = |index| Some(&parser.token_at(index).token).filter(|token| !matches!(token, Token::Whitespace(_)));
    let ahead = (parser.index()..).filter_map(written).take_while(|token| **token != Token::EOF);
    let mut behind = (0..parser.index()).rev().filter_map(written);
    let first_word = ahead.clone().enumerate().find(|(_, token)| **token != Token::LParen);
    if !first_word.is_some_and(|(depth, token)| depth > 0 && is_among(token, &[SELECT, WITH, VALUES]))
        || behind.next() != Some(&Token::LParen)
        // In `array_agg((SELECT ...) ORDER BY ...)` the order is the aggregate's.
        || matches!(behind.next(), Some(Token::Word(word)) if word.value.to_lowercase().ends_with("_agg"))
    {
        return false;
    }
    let mut depth = 0;
    let mut after = ahead.skip_while(|token| {
        depth += i32::from(**token == Token::LParen) - i32::from(**token == Token::RParen);
        depth > 0
    });
    after.nth(1).is_some_and(|token| is_among(token, &[UNION, INTERSECT, EXCEPT, ORDER, LIMIT, OFFSET, FETCH]))
}

type Lists = Vec<Vec<Expr>>;

/// Consumes the start of `ROLLUP (...)` or the like. The parser itself fails on a key such as `(a + b) * 2` in one.
fn grouping_sets(parser: &mut Parser) -> Option<fn(Lists) -> Expr> {
    if parser.parse_keyword_with_tokens(Keyword::ROLLUP, &[Token::LParen]) {
        return Some(Expr::Rollup);
    }
    if parser.parse_keyword_with_tokens(Keyword::CUBE, &[Token::LParen]) {
        return Some(Expr::Cube);
    }
    let is_sets = parser.parse_keywords(&[Keyword::GROUPING, Keyword::SETS]) && parser.consume_token(&Token::LParen);
    is_sets.then_some(Expr::GroupingSets)
}

fn parse_lists(parser: &mut Parser) -> Result<Lists, ParserError> {
    let lists = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    let keys = |list| match list {
        Expr::Tuple(keys) => keys,
        Expr::Nested(key) => vec![*key],
        key => vec![key],
    };
    Ok(lists.into_iter().map(keys).collect())
}

fn parse_in(parser: &mut Parser, expr: Box<Expr>, negated: bool) -> Result<Expr, ParserError> {
    parser.expect_token(&Token::LParen)?;
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    let mut first = &list[0];
    while let Expr::Nested(inner) = first {
        first = inner;
    }
    Ok(match first {
        Expr::Subquery(query) if list.len() == 1 => Expr::InSubquery { expr, subquery: query.clone(), negated },
        _ => Expr::InList { expr, list, negated },
    })
}

macro_rules! as_in_postgres {
    ($($feature:ident)*) => { $(fn $feature(&self) -> bool { POSTGRES.$feature() })* };
}

impl Dialect for Bounded {
    fn dialect(&self) -> TypeId {
        POSTGRES.dialect()
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if self.operands_left.replace(self.operands_left.get().saturating_sub(1)) == 0 {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        // The parser itself reads `-2 ^ 2` as `-(2 ^ 2)`.
        if parser.consume_token(&Token::Minus) {
            let operand = parser.parse_subexpr(self.prec_value(Precedence::Caret));
            return Some(operand.map(|operand| Expr::UnaryOp { op: UnaryOperator::Minus, expr: Box::new(operand) }));
        }
        if let Some(sets) = grouping_sets(parser) {
            return Some(parse_lists(parser).map(sets));
        }
        if parser.consume_tokens(&[Token::LParen, Token::RParen]) {
            return Some(Ok(Expr::Tuple(Vec::new())));
        }
        is_at_compound_query(parser).then(|| parser.parse_query().map(Expr::Subquery))
    }

    /// The parser itself takes `IN ((SELECT ...), b)` for a subquery, and reads `a IS DISTINCT FROM b AND c` as
    /// `a IS DISTINCT FROM (b AND c)`.
    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IN, IS, NOT};
        let negated = parser.peek_keyword(NOT);
        let is_paren = |ahead| parser.peek_nth_token_ref(usize::from(negated) + ahead).token == Token::LParen;
        if is_paren(1) && is_paren(2) && parser.parse_keywords(if negated { &[NOT, IN] } else { &[IN] }) {
            return Some(parse_in(parser, Box::new(left.clone()), negated));
        }
        let test = if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Expr::IsDistinctFrom
        } else {
            parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]).then_some(Expr::IsNotDistinctFrom)?
        };
        Some(parser.parse_subexpr(precedence).map(|right| test(Box::new(left.clone()), Box::new(right))))
    }

    fn is_identifier_start(&self, character: char) -> bool {
        POSTGRES.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        POSTGRES.is_identifier_part(character)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        POSTGRES.is_reserved_for_identifier(keyword)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        POSTGRES.get_next_precedence(parser)
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        POSTGRES.prec_value(precedence)
    }

    // All but grouping sets, and named arguments, to find which the parser would read every argument twice.
    as_in_postgres! {
        supports_unicode_string_literal supports_filter_during_aggregation allow_extract_custom
        allow_extract_single_quotes supports_create_index_with_clause supports_explain_with_utility_options
        supports_listen_notify supports_factorial_operator supports_bitwise_shift_operators supports_comment_on
        supports_load_extension supports_named_fn_args_with_colon_operator supports_empty_projections
        supports_nested_comments supports_string_escape_constant supports_numeric_literal_underscores
        supports_array_typedef_with_brackets supports_geometric_types supports_set_names
        supports_alter_column_type_using supports_notnull_operator supports_interval_options
        supports_insert_table_alias supports_create_table_like_parenthesized supports_select_wildcard_with_alias
        supports_comma_separated_trim supports_xml_expressions supports_comment_optimizer_hint
    }
}
