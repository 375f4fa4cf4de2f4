//! Refuses statements whose trees would be too deep to walk, or even to drop.
//!
//! The parser limits most of its recursion, but not what it builds in loops: the tree of `a + b + c + ...` is as deep as
//! the chain is long. Tokens can't tell where such a chain ends, since almost any word may be a name. So expressions are
//! measured as trees, each time that the parser is about to put one below an operator. Its few other ways to go deeper
//! each take a certain token, and those are counted, whatever they may mean.
//!
//! With a new version of the parser, look for new such ways: loops that wrap what they have parsed, and cycles of calls
//! that avoid its counter of recursion.

use std::ops::ControlFlow;

use sqlparser::keywords::Keyword;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::{Error, Result, SqlState, ast, budget};

/// How deep the parser may recurse. A pair of parentheses around an operand takes two levels.
pub const MAX_NESTING: usize = 420;
/// Far more than can be bound.
const MAX_EXPRESSION_DEPTH: usize = 1_000;
/// For the levels of a statement that are not expressions, by their weights.
const MAX_LEVELS: usize = 2_000;
const SET_OPERATION_WEIGHT: usize = 20;
/// The parser recurses for the type in `ARRAY<...>`, with large frames.
const INNER_TYPE_WEIGHT: usize = 4;
/// To measure is quick, and must not use up the steps that a definition has.
const EXPRESSIONS_PER_STEP: usize = 1_024;
/// A tree may be huge in its names and tables, which aren't counted. But it has more expressions each time that it is
/// measured again, so beyond these the time is looked at after each walk.
const FEW_EXPRESSIONS: usize = 3;

/// Gives up planning if the expressions of `tree` are too deep. After an error the parser would try another reading.
pub fn check_tree(tree: &impl crate::visit::Syntax) {
    let mut measure = Measure::default();
    if crate::visit::visit(tree, &mut measure).is_break() {
        budget::give_up(too_long());
    }
    if measure.visited > FEW_EXPRESSIONS {
        budget::after_slow_step();
        budget::step();
    }
}

#[derive(Default)]
struct Measure {
    depth: usize,
    visited: usize,
}

impl ast::Visitor for Measure {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.depth += 1;
        self.visited += 1;
        if self.visited.is_multiple_of(EXPRESSIONS_PER_STEP) {
            budget::step();
        }
        if self.depth > MAX_EXPRESSION_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

/// Bounds chains of queries, of tables and of types. Also parentheses, which the parser follows down without a limit in
/// a type, before it finds that they are never closed.
pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut levels, mut open, mut last) = (0, 0usize, &Token::EOF);
    for TokenWithSpan { token, .. } in tokens {
        match (last, token) {
            (_, Token::LParen) => open += 1,
            (_, Token::RParen) => open = open.saturating_sub(1),
            (_, Token::Word(word)) => match word.keyword {
                Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT => levels += SET_OPERATION_WEIGHT,
                Keyword::MINUS | Keyword::PIVOT | Keyword::UNPIVOT => levels += 1,
                _ => {}
            },
            (Token::Word(word), Token::Lt) if word.keyword == Keyword::ARRAY => levels += INNER_TYPE_WEIGHT,
            (Token::RBracket, Token::LBracket) => levels += 1,
            _ => {}
        }
        if open > MAX_NESTING {
            return Err(ParserError::RecursionLimitExceeded.into());
        }
        if levels > MAX_LEVELS {
            return Err(too_long());
        }
        last = token;
    }
    Ok(())
}

fn too_long() -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, "the statement has too long a chain of operators")
        .with_hint("Use IN (...) for a long list of alternatives, and VALUES for many rows.")
}
