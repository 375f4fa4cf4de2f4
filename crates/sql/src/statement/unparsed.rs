//! Names the forms of PostgreSQL's that the parser lacks, so that they are not called syntax errors.

use sqlparser::parser::ParserError;

use super::TokenWithSpan;
use crate::Error;

/// The tokens that give a form away, and its name. `_` is any one token.
const FORMS: &[(&[&str], &str)] = &[
    (&[")", ".", "*"], "(...).*"),
    (&["is", "json"], "IS JSON"),
    (&["is", "not", "json"], "IS JSON"),
    (&["is", "document"], "IS DOCUMENT"),
    (&["is", "not", "document"], "IS DOCUMENT"),
    (&["using", "<"], "ORDER BY ... USING"),
    (&["using", ">"], "ORDER BY ... USING"),
    (&["group", "by", "distinct"], "GROUP BY DISTINCT"),
    (&["at", "local"], "AT LOCAL"),
    (&["collation", "for"], "COLLATION FOR"),
    (&["rows", "from", "("], "ROWS FROM"),
    (&["using", "(", "_", ")", "as"], "an alias after a join's USING"),
    (&["for", "no", "key", "update"], "FOR NO KEY UPDATE"),
    (&["for", "key", "share"], "FOR KEY SHARE"),
    (&["similar", "_", "escape"], "substring(... SIMILAR ...)"),
    (&["(", "variadic"], "VARIADIC"),
    (&[",", "variadic"], "VARIADIC"),
    (&[")", "cycle"], "CYCLE"),
    (&["search", "_", "first", "by"], "SEARCH ... FIRST"),
    (&["xmlelement", "("], "XML"),
    (&["xmlforest", "("], "XML"),
    (&["xmlparse", "("], "XML"),
    (&["xmlserialize", "("], "XML"),
    (&["uescape"], "UESCAPE"),
    (&["where", "current", "of"], "WHERE CURRENT OF"),
];

/// The error for a statement that the parser has failed on. The form is blamed only if the parser stopped at it.
pub fn error(error: ParserError, tokens: &[TokenWithSpan]) -> Error {
    let ParserError::ParserError(message) = &error else { return error.into() };
    // At the end of the text, the message names no place.
    let is_named = |it: &TokenWithSpan| it.span.start.line > 0 && message.ends_with(&it.span.start.to_string());
    let stop = tokens.iter().position(is_named).unwrap_or(tokens.len());
    let is_at = |form: &[&str], start: usize| {
        let is_same = |(text, it): (&&str, &TokenWithSpan)| *text == "_" || it.to_string().eq_ignore_ascii_case(text);
        tokens.get(start..start + form.len()).is_some_and(|there| form.iter().zip(there).all(is_same))
    };
    // A form's last word may pass for an alias, and the parser then stops just after it.
    let is_to_blame = |form: &[&str]| (stop.saturating_sub(form.len())..=stop).any(|start| is_at(form, start));
    FORMS
        .iter()
        .find(|(form, _)| is_to_blame(form))
        .map_or_else(|| error.clone().into(), |(_, name)| Error::unsupported(name))
}
