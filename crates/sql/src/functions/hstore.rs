//! Finds a key in an `hstore`, which is held as the text that it was given as.

use std::borrow::Cow;

use super::Row;
use crate::{Error, Result, SqlState};

/// Of equal keys, the first counts.
pub(super) fn value(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    let mut rest = row.text(0).trim_ascii_start();
    while !rest.is_empty() {
        let (key, value) =
            pair(&mut rest).ok_or_else(|| Error::new(SqlState::new(b"22P02"), "an hstore is malformed"))?;
        if key == row.text(1) {
            return Ok(value.map(Cow::Owned));
        }
    }
    Ok(None)
}

/// Passes `key => value`, and any comma after it.
fn pair(rest: &mut &str) -> Option<(String, Option<String>)> {
    let key = word(rest, '=')?;
    *rest = rest.strip_prefix("=>")?.trim_ascii_start();
    let is_quoted = rest.starts_with('"');
    let value = word(rest, ',')?;
    if !rest.is_empty() {
        *rest = rest.strip_prefix(',')?.trim_ascii_start();
    }
    Some((key, (is_quoted || !value.eq_ignore_ascii_case("null")).then_some(value)))
}

/// Passes a text in quotes, or else one that runs up to a blank or `end`, and the blanks after it.
fn word(rest: &mut &str, end: char) -> Option<String> {
    let quoted = rest.strip_prefix('"');
    let mut characters = quoted.unwrap_or(rest).chars();
    let is_end = |next: char| if quoted.is_some() { next == '"' } else { next == end || next.is_ascii_whitespace() };
    let mut word = String::new();
    while !characters.as_str().starts_with(is_end)
        && let Some(next) = characters.next()
    {
        word.push(if next == '\\' { characters.next()? } else { next });
    }
    let is_whole = if quoted.is_some() { characters.next().is_some() } else { !word.is_empty() };
    *rest = characters.as_str().trim_ascii_start();
    is_whole.then_some(word)
}
