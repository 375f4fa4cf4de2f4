//! The word after `BETWEEN`. `symmetric - 1` is a keyword and a negative bound, unless a column has that name.

use std::borrow::Cow;

use repr::Version;

use super::{Binder, syntax};
use crate::Result;
use crate::ast::{BinaryOperator, Expr, UnaryOperator};
use crate::statement::identifier;

impl Binder<'_> {
    /// The first bound of a `BETWEEN`, and whether the bounds may be in either order.
    pub(super) fn low_bound<'e>(&mut self, written: &'e Expr) -> Result<(Cow<'e, Expr>, bool)> {
        if let Expr::Prefixed { prefix, value } = written
            && prefix.value == "SYMMETRIC"
        {
            return Ok((Cow::Borrowed(value), true));
        }
        let Some((word, bound)) = without_keyword(written) else { return Ok((Cow::Borrowed(written), false)) };
        if !self.scopes.iter().flat_map(|scope| &scope.names).any(|column| column.name == word) {
            return Ok((Cow::Owned(bound), word == "symmetric"));
        }
        // Saved definitions have meant either, and their text does not say which.
        let refusal = syntax(format!("{word} after BETWEEN could be the keyword or the column"))
            .with_hint("Put the column's name in double quotes, or the bound after the keyword in parentheses.");
        if self.is_one_off() {
            return Err(refusal);
        }
        self.objection = Some(refusal);
        // A view then can't be read. A table's rule keeps the meaning of the version that it is pinned to.
        match self.gate.has(Version::THIRD) {
            true => Ok((Cow::Owned(bound), word == "symmetric")),
            false => Ok((Cow::Borrowed(written), false)),
        }
    }
}

/// If `sum` starts with `[a]symmetric` and a sign: that word, and the rest.
fn without_keyword(sum: &Expr) -> Option<(String, Expr)> {
    let Expr::BinaryOp { left, op, right } = sum else { return None };
    let Expr::Identifier(first) = &**left else {
        let (word, left) = without_keyword(left)?;
        return Some((word, Expr::BinaryOp { left: Box::new(left), op: op.clone(), right: right.clone() }));
    };
    let word = Some(identifier(first)).filter(|word| ["symmetric", "asymmetric"].contains(&&**word))?;
    let sign = match op {
        BinaryOperator::Plus => UnaryOperator::Plus,
        BinaryOperator::Minus => UnaryOperator::Minus,
        _ => return None,
    };
    first.quote_style.is_none().then(|| (word, signed(sign, right)))
}

/// A sign binds more tightly than any operator between two values.
fn signed(sign: UnaryOperator, value: &Expr) -> Expr {
    match value {
        Expr::BinaryOp { left, op, right } => {
            Expr::BinaryOp { left: Box::new(signed(sign, left)), op: op.clone(), right: right.clone() }
        }
        first => Expr::UnaryOp { op: sign, expr: Box::new(first.clone()) },
    }
}
