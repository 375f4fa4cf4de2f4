//! Taking text apart by regular expressions. Each is compiled once for a run of rows that share it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use regex::{Captures, Regex};

use crate::{Error, Result, SqlState};

/// Matching takes memory as the square of the number of groups.
const MAX_PATTERN_GROUPS: usize = 500;

pub fn compile_regex(pattern: &str) -> Result<Regex> {
    if pattern.matches('(').count() > MAX_PATTERN_GROUPS {
        return Err(Error::new(SqlState::new(b"2201B"), "invalid regular expression: it has too many groups"));
    }
    Regex::new(pattern).map_err(|error| {
        let why = error.to_string();
        Error::new(
            SqlState::new(b"2201B"),
            format!("invalid regular expression: {}", why.lines().last().unwrap_or_default()),
        )
    })
}

fn each_row(
    patterns: &ArrayRef,
    texts: &ArrayRef,
    apply: impl Fn(&Regex, &str, usize) -> Option<String>,
) -> Result<ArrayRef> {
    let mut compiled: Option<Regex> = None;
    let rows = patterns.as_string::<i32>().iter().zip(texts.as_string::<i32>()).enumerate();
    let results = rows.map(|(row, (pattern, text))| {
        let Some((pattern, text)) = pattern.zip(text) else { return Ok(None) };
        let regex =
            compiled.take().filter(|regex| regex.as_str() == pattern).map_or_else(|| compile_regex(pattern), Ok)?;
        Ok(apply(compiled.insert(regex), text, row))
    });
    Ok(Arc::new(results.collect::<Result<StringArray>>()?))
}

pub(super) fn captured(patterns: &ArrayRef, texts: &ArrayRef, group: Option<u8>) -> Result<ArrayRef> {
    each_row(patterns, texts, |regex, text, _| {
        let group = group.map_or(usize::from(regex.captures_len() > 1), usize::from);
        Some(regex.captures(text)?.get(group)?.as_str().to_owned())
    })
}

/// In a replacement, `\1` to `\9` are groups and `\&` is the match.
pub(super) fn replace(patterns: &ArrayRef, replacements: &ArrayRef, texts: &ArrayRef, all: bool) -> Result<ArrayRef> {
    let replacements = replacements.as_string::<i32>();
    each_row(patterns, texts, |regex, text, row| {
        let expand = |found: &Captures| {
            let group = |number: usize| found.get(number).map_or("", |group| group.as_str());
            let (mut rest, mut expanded) = (replacements.value(row), String::new());
            while let Some((plain, escaped)) = rest.split_once('\\') {
                let (meant, skipped) = match escaped.bytes().next() {
                    Some(digit @ b'1'..=b'9') => (group(usize::from(digit - b'0')), 1),
                    Some(b'&') => (group(0), 1),
                    other => ("\\", usize::from(other == Some(b'\\'))),
                };
                expanded.extend([plain, meant]);
                rest = &escaped[skipped..];
            }
            expanded + rest
        };
        replacements.is_valid(row).then(|| regex.replacen(text, usize::from(!all), expand).into_owned())
    })
}
