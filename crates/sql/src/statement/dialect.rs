//! PostgreSQL's dialect, with a bound on the parser's work and some of its misreadings put right.
//!
//! The parser backtracks, and on some short texts would take longer than the node has to live. It starts each operand
//! by asking its dialect, which is where that is stopped.

use std::any::TypeId;
use std::cell::Cell;

use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{depth, is_word};
use crate::ast::{BinaryOperator, DataType, Expr, Ident, TrimWhereField, UnaryOperator};
use crate::budget;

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
    let written = |index| {
        budget::step();
        Some(&parser.token_at(index).token).filter(|token| !matches!(token, Token::Whitespace(_)))
    };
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

/// Such as `OPERATOR(pg_catalog.=) ANY`, which pg_dump sends. The parser itself takes only a bare operator there.
fn parse_quantified_operator(parser: &mut Parser) -> Result<(BinaryOperator, Keyword), ParserError> {
    parser.expect_keyword(Keyword::OPERATOR)?;
    parser.expect_token(&Token::LParen)?;
    let mut name = vec![parser.next_token().to_string()];
    if parser.consume_token(&Token::Period) {
        name.push(parser.next_token().to_string());
    }
    parser.expect_token(&Token::RParen)?;
    let op = BinaryOperator::PGCustomBinaryOperator(name);
    Ok((op, parser.expect_one_of_keywords(&[Keyword::ALL, Keyword::ANY, Keyword::SOME])?))
}

fn parse_quantified(
    parser: &mut Parser,
    left: Box<Expr>,
    compare_op: BinaryOperator,
    quantifier: Keyword,
) -> Result<Expr, ParserError> {
    let right = match parser.parse_prefix()? {
        Expr::Nested(array) => array,
        query @ Expr::Subquery(_) => query.into(),
        _ => return parser.expected("an array or a query in parentheses", parser.peek_token()),
    };
    Ok(match quantifier {
        Keyword::ALL => Expr::AllOp { left, compare_op, right },
        _ => Expr::AnyOp { left, compare_op, right, is_some: quantifier == Keyword::SOME },
    })
}

/// An operator, and the precedence at which its operand ends. The parser itself reads `-2 ^ 2` as `-(2 ^ 2)`, and
/// `~1 + 1` as `(~1) + 1`.
fn prefix_operator(token: &Token) -> Option<(UnaryOperator, Precedence)> {
    Some(match token {
        Token::Minus => (UnaryOperator::Minus, Precedence::Caret),
        Token::Plus => (UnaryOperator::Plus, Precedence::Caret),
        Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
        Token::AtSign => (UnaryOperator::PGAbs, Precedence::PgOther),
        Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, Precedence::PgOther),
        Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, Precedence::PgOther),
        _ => return None,
    })
}

/// The parser itself takes `ISNULL` for an alias.
fn is_at_isnull(parser: &Parser) -> bool {
    let next = &parser.peek_token_ref().token;
    matches!(next, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull"))
}

/// Whether the next word is a column that has a type's name. The parser itself reads `interval + grace` as
/// `INTERVAL (+grace)`, and `text "Body"` as `TEXT 'Body'`.
fn is_at_column_named_like_a_type(parser: &Parser) -> bool {
    let first @ Token::Word(word) = &parser.peek_token_ref().token else { return false };
    match &parser.peek_nth_token_ref(1).token {
        Token::Word(alias) if alias.quote_style.is_some() => {
            let data_type = Parser::new(&POSTGRES).with_tokens(vec![first.clone()]).parse_data_type();
            data_type.is_ok_and(|data_type| !matches!(data_type, DataType::Custom(..)))
        }
        Token::SingleQuotedString(_)
        | Token::EscapedStringLiteral(_)
        | Token::UnicodeStringLiteral(_)
        | Token::DollarQuotedString(_)
        | Token::Placeholder(_)
        | Token::Number(..)
        | Token::LParen => false,
        _ => word.keyword == Keyword::INTERVAL,
    }
}

/// The parser itself drops the 3 of `INTERVAL (3) '1.2345 seconds'`.
fn is_at_interval_with_precision(parser: &Parser) -> bool {
    matches!(
        parser.peek_tokens_ref().map(|next| &next.token),
        [Token::Word(word), Token::LParen, Token::Number(..), Token::RParen] if word.keyword == Keyword::INTERVAL
    )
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

/// Whether `token` can follow a column called `symmetric`. A sign can follow the keyword too, and is left for the binder.
fn continues_a_name(token: &TokenWithSpan) -> bool {
    use Token::{Div, DoubleColon, LBracket, Minus, Mod, Mul, Period, Plus, StringConcat};
    is_word(token, "and")
        || matches!(token.token, Plus | Minus | Mul | Div | Mod | StringConcat | DoubleColon | Period | LBracket)
}

/// Parses `[NOT] BETWEEN [A]SYMMETRIC`. The tree has no field for `SYMMETRIC`, so it becomes a prefix of the first bound.
fn parse_between(parser: &mut Parser, value: Expr) -> Result<Expr, ParserError> {
    let negated = parser.parse_keyword(Keyword::NOT);
    parser.expect_keyword(Keyword::BETWEEN)?;
    let is_symmetric = is_word(&parser.next_token(), "symmetric");
    let mut between = parser.parse_between(value, negated)?;
    if is_symmetric && let Expr::Between { low, .. } = &mut between {
        **low = Expr::Prefixed { prefix: Ident::new("SYMMETRIC"), value: low.clone() };
    }
    Ok(between)
}

/// Parses what follows `TRIM (`. The parser itself drops the side of `TRIM(LEADING text, characters)`.
fn parse_trim(parser: &mut Parser) -> Result<Expr, ParserError> {
    let side = parser.parse_one_of_keywords(&[Keyword::BOTH, Keyword::LEADING, Keyword::TRAILING]);
    let trim_where = side.map(|side| match side {
        Keyword::LEADING => TrimWhereField::Leading,
        Keyword::TRAILING => TrimWhereField::Trailing,
        _ => TrimWhereField::Both,
    });
    let starts_with_text = parser.parse_keyword(Keyword::FROM);
    let first = Box::new(parser.parse_expr()?);
    let (expr, trim_what) = if !starts_with_text && parser.parse_keyword(Keyword::FROM) {
        (Box::new(parser.parse_expr()?), Some(first))
    } else {
        (first, parser.consume_token(&Token::Comma).then(|| parser.parse_expr().map(Box::new)).transpose()?)
    };
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim { trim_where, trim_what, expr, trim_characters: None })
}

/// A chain of `AND` or of `OR`, as a balanced tree. The parser's own would be as deep as the chain is long.
fn parse_chain(
    parser: &mut Parser,
    first: &Expr,
    keyword: Keyword,
    op: &BinaryOperator,
    precedence: u8,
) -> Result<Expr, ParserError> {
    fn balanced(mut operands: Vec<Expr>, op: &BinaryOperator) -> Expr {
        if operands.len() == 1 {
            return operands.swap_remove(0);
        }
        let right = Box::new(balanced(operands.split_off(operands.len().div_ceil(2)), op));
        Expr::BinaryOp { left: Box::new(balanced(operands, op)), op: op.clone(), right }
    }
    let mut operands = vec![first.clone()];
    while parser.parse_keyword(keyword) {
        operands.push(parser.parse_subexpr(precedence)?);
    }
    Ok(balanced(operands, op))
}

macro_rules! as_in_postgres {
    ($($feature:ident)*) => { $(fn $feature(&self) -> bool { budget::step(); POSTGRES.$feature() })* };
}

impl Dialect for Bounded {
    fn dialect(&self) -> TypeId {
        POSTGRES.dialect()
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        budget::step();
        if self.operands_left.replace(self.operands_left.get().saturating_sub(1)) == 0 {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        if let Some((op, precedence)) = prefix_operator(&parser.peek_token_ref().token) {
            parser.advance_token();
            let operand = parser.parse_subexpr(self.prec_value(precedence));
            return Some(operand.map(|operand| Expr::UnaryOp { op, expr: Box::new(operand) }));
        }
        if is_at_column_named_like_a_type(parser) {
            return Some(parser.parse_identifier().map(Expr::Identifier));
        }
        if is_at_interval_with_precision(parser) {
            return Some(parser.expected_ref("INTERVAL with no precision before its text", parser.peek_token_ref()));
        }
        if parser.parse_keyword_with_tokens(Keyword::TRIM, &[Token::LParen]) {
            return Some(parse_trim(parser));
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
        depth::check_tree(left);
        if is_at_isnull(parser) {
            parser.advance_token();
            return Some(Ok(Expr::IsNull(Box::new(left.clone()))));
        }
        // The tokenizer reads `<<=` as two operators.
        for shift in [Token::ShiftLeft, Token::ShiftRight] {
            if parser.consume_tokens(&[shift.clone(), Token::Eq]) {
                let (left, op) = (Box::new(left.clone()), BinaryOperator::Custom(format!("{shift}=")));
                return Some(parser.parse_subexpr(precedence).map(|right| Expr::BinaryOp {
                    left,
                    op,
                    right: right.into(),
                }));
            }
        }
        for (keyword, op) in [(Keyword::AND, BinaryOperator::And), (Keyword::OR, BinaryOperator::Or)] {
            if parser.peek_keyword(keyword) {
                return Some(parse_chain(parser, left, keyword, &op, precedence));
            }
        }
        if parser.peek_keyword(Keyword::OPERATOR)
            && let Ok(Some((op, quantifier))) = parser.maybe_parse(parse_quantified_operator)
        {
            return Some(parse_quantified(parser, Box::new(left.clone()), op, quantifier));
        }
        let negated = parser.peek_keyword(NOT);
        let ahead = |count| parser.peek_nth_token_ref(usize::from(negated) + count);
        if is_word(ahead(0), "between")
            && (is_word(ahead(1), "symmetric") || is_word(ahead(1), "asymmetric"))
            && !continues_a_name(ahead(2))
        {
            return Some(parse_between(parser, left.clone()));
        }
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

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        POSTGRES.is_delimited_identifier_start(character)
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

    /// The parser itself takes the `ON` of `SELECT 1 ON CONFLICT` for an alias.
    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        let is_on_conflict = *keyword == Keyword::ON && parser.peek_keyword(Keyword::CONFLICT);
        !is_on_conflict && POSTGRES.is_column_alias(keyword, parser)
    }

    /// The parser itself reserves the words that start other systems' clauses, as in `FROM settings settings`.
    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        use Keyword::*;
        const UNRESERVED: &[Keyword] = &[
            CLUSTER, CONNECT, DISTRIBUTE, FORMAT, MINUS, OPEN, OUTPUT, PARTITION, PIVOT, QUALIFY, SAMPLE, SETTINGS,
            SORT, START, TOP, VIEW,
        ];
        const AFTER_ALIAS: &[Keyword] =
            &[CROSS, FULL, GROUP, INNER, JOIN, LEFT, LIMIT, ON, ORDER, RIGHT, UNION, USING, WHERE];
        let is_last = match &parser.peek_token_ref().token {
            Token::Word(next) => AFTER_ALIAS.contains(&next.keyword),
            next => matches!(next, Token::Comma | Token::RParen | Token::EOF),
        };
        is_last && UNRESERVED.contains(keyword) || POSTGRES.is_table_alias(keyword, parser)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match parser.peek_token_ref().token {
            _ if is_at_isnull(parser) => Some(Ok(self.prec_value(Precedence::Is))),
            // The parser itself binds these as loosely as `=`.
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk => Some(Ok(self.prec_value(Precedence::PgOther))),
            _ => POSTGRES.get_next_precedence(parser),
        }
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
