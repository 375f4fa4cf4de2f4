//! Matching text: `LIKE`, `SIMILAR TO` and regular expressions.

use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::Binder;
use super::call::args_of;
use super::function::arguments;
use crate::kernel::{Kernel, check_regex};
use crate::scalar::{Op, Scalar, build};
use crate::version_gate::Rule;
use crate::{Error, Result, SqlState, ast};

impl Binder<'_> {
    pub(super) fn matches(&mut self, text: Scalar, operator: Operator, pattern: Scalar) -> Result<Scalar> {
        let is_like = matches!(operator, Operator::LikeMatch | Operator::ILikeMatch);
        let ignoring_case = if is_like { Operator::ILikeMatch } else { Operator::RegexIMatch };
        let operator = if text.data_type() == SqlType::Citext { ignoring_case } else { operator };
        let pattern = if is_like { self.implicit(pattern, &SqlType::Text)? } else { self.regex(pattern)? };
        Ok(build::test(self.implicit(self.as_saved("like", text), &SqlType::Text)?, operator, pattern))
    }

    /// In PostgreSQL a dot matches the end of a line too.
    fn regex(&mut self, pattern: Scalar) -> Result<Scalar> {
        let parts = vec![build::literal("(?s)"), self.implicit(pattern, &SqlType::Text)?];
        let regex = build::call(Op::Infix(Operator::StringConcat), parts, SqlType::Text);
        regex.as_text().map_or(Ok(()), check_regex)?;
        Ok(regex)
    }

    pub(super) fn like(
        &mut self,
        text: &ast::Expr,
        operator: Operator,
        pattern: &ast::Expr,
        escape: Option<&ast::ValueWithSpan>,
    ) -> Result<Scalar> {
        self.escaped(text, operator, pattern, escape.cloned().map(ast::Expr::Value).as_ref())
    }

    /// Binds `text op call` if that is how PostgreSQL prints a `SIMILAR TO`, or a `LIKE` with an `ESCAPE`.
    pub(super) fn printed_like(
        &mut self,
        text: &ast::Expr,
        op: &ast::BinaryOperator,
        call: &ast::Expr,
    ) -> Result<Option<Scalar>> {
        use ast::BinaryOperator as Sql;
        let (operator, function) = match op {
            Sql::PGLikeMatch | Sql::PGNotLikeMatch => (Operator::LikeMatch, "like_escape"),
            Sql::PGILikeMatch | Sql::PGNotILikeMatch => (Operator::ILikeMatch, "like_escape"),
            Sql::PGRegexMatch | Sql::PGRegexNotMatch => (Operator::RegexMatch, "similar_to_escape"),
            _ => return Ok(None),
        };
        let Some(args) = args_of(call, function)?.filter(|_| self.gate.has(Rule::SpellingsOfPgDump)) else {
            return Ok(None);
        };
        let test = match arguments(args)?[..] {
            [pattern] if operator == Operator::RegexMatch => self.escaped(text, operator, pattern, None)?,
            [pattern, escape] => self.escaped(text, operator, pattern, Some(escape))?,
            _ => return Ok(None),
        };
        let is_negated = matches!(op, Sql::PGNotLikeMatch | Sql::PGNotILikeMatch | Sql::PGRegexNotMatch);
        Ok(Some(if is_negated { build::not(test) } else { test }))
    }

    fn escaped(
        &mut self,
        text: &ast::Expr,
        operator: Operator,
        pattern: &ast::Expr,
        escape: Option<&ast::Expr>,
    ) -> Result<Scalar> {
        let (text, mut pattern) = (self.expr(text)?, self.decided(pattern)?);
        let escape = match escape {
            None => "\\".to_owned(),
            Some(escape) => {
                let escape = self.expr(escape)?;
                let escape = self.implicit(escape, &SqlType::Text)?;
                let Some(written) = escape.as_text() else {
                    if escape.unmarked().as_literal().is_none() && !is_open(&escape) {
                        return Err(Error::unsupported("an escape character that is not a literal"));
                    }
                    // It is NULL, or a parameter that has no value yet.
                    self.matches(text, Operator::LikeMatch, pattern)?;
                    return Ok(build::null(&SqlType::Boolean));
                };
                written.to_owned()
            }
        };
        if escape.chars().count() > 1 {
            return Err(Error::new(SqlState::new(b"22025"), "the escape string must be empty or one character"));
        }
        let is_null = pattern.unmarked().as_literal().is_some_and(|value| value.is_null());
        if !is_open(&pattern) && !is_null && (escape != "\\" || operator == Operator::RegexMatch) {
            let refusal = || Error::unsupported("ESCAPE or SIMILAR TO with a pattern that is not a literal");
            let written = pattern.as_text().ok_or_else(refusal)?;
            let translate = if operator == Operator::RegexMatch { similar_as_regex } else { with_backslashes };
            pattern = build::literal(translate(written, &escape).as_str());
        }
        self.matches(text, operator, pattern)
    }

    /// Binds the call if `name` is a function of a regular expression.
    pub(crate) fn pattern_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let is_text = |arg: &Scalar| {
            matches!((arg.data_type(), arg.as_call()), (SqlType::Text, _) | (_, Some((Op::Quoted(_), _))))
        };
        Ok(Some(match (name, args) {
            ("regexp_like", [text, pattern, flags @ ..]) if flags.len() < 2 => {
                let operator = if has_flag(flags, "ci", 'i')? { Operator::RegexIMatch } else { Operator::RegexMatch };
                self.matches(text.clone(), operator, pattern.clone())?
            }
            ("regexp_substr", [text, pattern]) => self.captured(text, pattern, Some(0))?,
            ("substring", [text, pattern]) if is_text(pattern) => self.captured(text, pattern, None)?,
            ("substring", [_, pattern, escape]) if is_text(pattern) && is_text(escape) => {
                return Err(Error::unsupported("substring() with a pattern and an escape character"));
            }
            ("regexp_count", [text, pattern]) => {
                let args = vec![self.regex(pattern.clone())?, self.implicit(text.clone(), &SqlType::Text)?];
                build::kernel(Kernel::Count, args, SqlType::Int32)
            }
            ("regexp_replace", [text, pattern, replacement, flags @ ..]) if flags.len() < 2 => {
                let mut pattern = self.regex(pattern.clone())?;
                if has_flag(flags, "cgi", 'i')? {
                    pattern = build::call(
                        Op::Infix(Operator::StringConcat),
                        vec![build::literal("(?i)"), pattern],
                        SqlType::Text,
                    );
                }
                let mut text_of = |arg: &Scalar| self.implicit(arg.clone(), &SqlType::Text);
                let args = vec![pattern, text_of(replacement)?, text_of(text)?];
                build::kernel(Kernel::Replace { all: has_flag(flags, "cgi", 'g')? }, args, SqlType::Text)
            }
            _ => return Ok(None),
        }))
    }

    /// `(regexp_match(text, pattern))[n]`, which needs no array.
    pub(super) fn subscript(&mut self, root: &ast::Expr, chain: &[ast::AccessExpr]) -> Result<Scalar> {
        if let ([ast::AccessExpr::Subscript(ast::Subscript::Index { index })], ast::Expr::Nested(call)) = (chain, root)
            && let Some(args) = args_of(call, "regexp_match")?
            && let ([text, pattern], Ok(group @ 1..)) = (&arguments(args)?[..], index.to_string().parse())
        {
            let (text, pattern) = (self.expr(text)?, self.expr(pattern)?);
            return self.captured(&text, &pattern, Some(group).filter(|&group| group > 1));
        }
        self.subscripts(root, chain)
    }

    fn captured(&mut self, text: &Scalar, pattern: &Scalar, group: Option<u8>) -> Result<Scalar> {
        let args = vec![self.regex(pattern.clone())?, self.implicit(text.clone(), &SqlType::Text)?];
        Ok(build::kernel(Kernel::Captured { group }, args, SqlType::Text))
    }
}

/// Whether it waits for a parameter's value. A pattern is translated once that has come.
fn is_open(value: &Scalar) -> bool {
    value.columns().is_empty() && value.any(&mut |part| matches!(part.as_call(), Some((Op::Parameter(_), _))))
}

fn has_flag(flags: &[Scalar], known: &str, flag: char) -> Result<bool> {
    match flags.first().map_or(Some(""), Scalar::as_text) {
        Some(flags) if flags.chars().all(|each| known.contains(each)) => {
            // Of `i` and `c`, the later one holds.
            Ok(flags.rfind(flag).is_some_and(|at| flag != 'i' || !flags[at..].contains('c')))
        }
        _ => {
            Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, format!("only the literal flags '{known}' are supported")))
        }
    }
}

fn with_backslashes(pattern: &str, escape: &str) -> String {
    let (mut characters, mut standard) = (pattern.chars(), String::new());
    while let Some(character) = characters.next() {
        match character {
            _ if escape.starts_with(character) => standard.extend(['\\'].into_iter().chain(characters.next())),
            '\\' => standard.push_str("\\\\"),
            _ => standard.push(character),
        }
    }
    standard
}

fn similar_as_regex(pattern: &str, escape: &str) -> String {
    let (mut characters, mut regex, mut in_class) = (pattern.chars(), String::new(), 0_usize);
    while let Some(character) = characters.next() {
        in_class = (in_class + usize::from(character == '[')).saturating_sub(usize::from(character == ']'));
        match character {
            _ if escape.starts_with(character) => regex.extend(['\\'].into_iter().chain(characters.next())),
            '\\' => regex.push_str("\\\\"),
            '%' if in_class == 0 => regex.push_str(".*"),
            '_' if in_class == 0 => regex.push('.'),
            '.' | '^' | '$' if in_class == 0 => regex.extend(['\\', character]),
            _ => regex.push(character),
        }
    }
    format!("^(?:{regex})$")
}
