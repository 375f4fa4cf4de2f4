//! Gives `(?m)` the meaning that it has in PostgreSQL.
//!
//! In both dialects it makes `^` and `$` match at each line. In PostgreSQL it also keeps a dot, and brackets that start
//! with `^`, from matching the end of a line. It is known there only at the start of a pattern.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ops::Range;

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{self, Ast, Flag, Visitor};

/// `pattern` in the `regex` crate's terms. One that can't be parsed is left as it is.
pub fn within_lines(pattern: &str) -> Cow<'_, str> {
    // Few patterns get past this, so few are parsed twice.
    let mut flags = pattern.split_inclusive(')').take_while(|group| group.starts_with("(?"));
    if !flags.any(|group| group.contains('m')) {
        return pattern.into();
    }
    let Ok(syntax) = Parser::new().parse(pattern) else { return pattern.into() };
    if !is_multi_line(&syntax) {
        return pattern.into();
    }
    let Ok(classes) = ast::visit(&syntax, WideClasses::default());
    let mut narrowed = String::new();
    let mut copied = 0;
    for class in classes {
        narrowed.push_str(&pattern[copied..class.start]);
        copied = class.end;
        match &pattern[class] {
            "." => narrowed.push_str(r"[^\n]"),
            brackets => narrowed.push_str(&format!(r"[{brackets}&&[^\n]]")),
        }
    }
    (narrowed + &pattern[copied..]).into()
}

fn is_multi_line(syntax: &Ast) -> bool {
    match syntax {
        Ast::Alternation(alternation) => alternation.asts.first().is_some_and(is_multi_line),
        Ast::Concat(concat) => concat.asts.iter().take_while(|part| matches!(part, Ast::Flags(_))).any(is_multi_line),
        Ast::Flags(set) => set.flags.flag_state(Flag::MultiLine) == Some(true),
        _ => false,
    }
}

/// Where the dots and the negated brackets are, in order.
#[derive(Default)]
struct WideClasses(Vec<Range<usize>>);

impl Visitor for WideClasses {
    type Output = Vec<Range<usize>>;
    type Err = Infallible;

    fn visit_pre(&mut self, syntax: &Ast) -> Result<(), Infallible> {
        if matches!(syntax, Ast::Dot(_)) || matches!(syntax, Ast::ClassBracketed(class) if class.negated) {
            self.0.push(syntax.span().start.offset..syntax.span().end.offset);
        }
        Ok(())
    }

    fn finish(self) -> Result<Self::Output, Infallible> {
        Ok(self.0)
    }
}
