//! Refuses what the `regex` crate accepts and PostgreSQL reads as something else.

use regex_syntax::ast::RepetitionRange::{Bounded, Exactly};
use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{self, AssertionKind, Ast, ClassSetBinaryOp, ClassSetItem, RepetitionKind, Visitor};

use crate::{Error, Result};

/// A pattern that can't be parsed passes, and is refused when it is compiled.
pub fn check(pattern: &str) -> Result<()> {
    // Few patterns get past this, so few are parsed twice.
    let may_nest = pattern.matches('[').count() > 1;
    if !may_nest && ![r"\b", r"\B", r"\<", r"\>", "&&", "--", "~~", "){0"].iter().any(|part| pattern.contains(part)) {
        return Ok(());
    }
    Parser::new().parse(pattern).map_or(Ok(()), |syntax| ast::visit(&syntax, Differences))
}

struct Differences;

impl Visitor for Differences {
    type Output = ();
    type Err = Error;

    fn visit_pre(&mut self, syntax: &Ast) -> Result<()> {
        use AssertionKind::{EndLine, EndText, StartLine, StartText};
        match syntax {
            Ast::Assertion(assertion) if !matches!(assertion.kind, StartLine | EndLine | StartText | EndText) => {
                Err(Error::unsupported(r"\b, \B, \< or \> in a regular expression")
                    .with_hint(r"For the edges of a word, write (^|\W) and (\W|$)."))
            }
            // The `regex` crate forgets that there is a group.
            Ast::Repetition(repeated)
                if matches!(*repeated.ast, Ast::Group(_))
                    && matches!(repeated.op.kind, RepetitionKind::Range(Exactly(0) | Bounded(_, 0))) =>
            {
                Err(Error::unsupported("{0} after parentheses in a regular expression"))
            }
            _ => Ok(()),
        }
    }

    /// To PostgreSQL the inner `[` is itself, or starts something like `[.a.]` or `[:<:]`.
    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<()> {
        match item {
            ClassSetItem::Bracketed(_) => {
                Err(Error::unsupported("brackets within the brackets of a regular expression"))
            }
            _ => Ok(()),
        }
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<()> {
        Err(Error::unsupported("&&, -- or ~~ in the brackets of a regular expression"))
    }

    fn finish(self) -> Result<()> {
        Ok(())
    }
}
