//! Makes up for two things in the parser: it builds trees too deep to walk, and misplaces one operator.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::ast::{self, BinaryOperator, Expr, UnaryOperator};
use crate::{Error, Result, SqlState};

const MAX_CHAIN_TOKENS: usize = 2_000;
/// How many tokens a `UNION` counts as. Its tree is as deep as a chain's, but commas don't end it.
const SET_OPERATION_TOKENS: usize = 20;

/// The parser limits nesting, but not `a + b + c + ...`, whose tree is as deep as the chain is long.
pub fn check_depth(tokens: &[TokenWithSpan]) -> Result<()> {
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

/// The parser reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`.
pub fn mend_precedence(statement: &mut ast::Statement) {
    let _ = ast::visit_expressions_mut(statement, |expr| {
        mend(expr);
        ControlFlow::<()>::Continue(())
    });
}

/// Lifts an `AND` or `OR` out of the last operand of an operator that binds tighter. Parentheses have their own node.
fn mend(expr: &mut Expr) {
    let (last, lifts_and) = match expr {
        Expr::IsDistinctFrom(_, last)
        | Expr::IsNotDistinctFrom(_, last)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: last } => (last, true),
        Expr::BinaryOp { op: BinaryOperator::And, right, .. } => (right, false),
        _ => return,
    };
    let Expr::BinaryOp { left, op, right } = &mut **last else { return };
    if *op == BinaryOperator::Or || (*op == BinaryOperator::And && lifts_and) {
        let take = |expr: &mut Expr| std::mem::replace(expr, Expr::value(ast::Value::Null));
        let (op, right) = (op.clone(), Box::new(take(right)));
        **last = take(left);
        mend(expr);
        *expr = Expr::BinaryOp { left: Box::new(take(expr)), op, right };
    }
}
