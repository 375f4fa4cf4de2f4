//! The functions that take a text apart by a regular expression, into an array or into rows.

use std::borrow::Cow;
use std::ops::Range;

use super::Row;
use super::array::made;
use crate::kernel::array::{self, Item};
use crate::{Error, Result};

fn search(row: Row, known_flags: &str, splits: bool, visit: impl FnMut(Vec<Option<Range<usize>>>)) -> Result<()> {
    let flags = row.text_or_null(2).unwrap_or_default();
    if let Some(other) = flags.chars().find(|&flag| !known_flags.contains(flag)) {
        return Err(Error::unsupported(format!("the flag '{other}' of this function")));
    }
    // Of `i` and `c`, the later one holds.
    let case = if flags.rfind('i') > flags.rfind('c') { "(?i)" } else { "" };
    let pattern = format!("{case}(?s){}", row.text(1));
    row.searcher().search(&pattern, row.text(0), splits || flags.contains('g'), !splits, visit)
}

/// An array for each match.
fn groups<'a>(row: Row<'a>, known_flags: &str) -> Result<Vec<Item<'a>>> {
    let mut arrays = Vec::new();
    search(row, known_flags, false, |places| {
        arrays.push(Some(array::of(places.into_iter().map(|place| Some(&row.text(0)[place?]))).into()));
    })?;
    Ok(arrays)
}

pub(super) fn first_match(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    Ok(groups(row, "ci")?.pop().flatten())
}

pub(super) fn matches(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    groups(row, "cgi")
}

pub(super) fn split(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let text = row.text(0);
    let mut parts = Vec::new();
    let mut start = 0;
    search(row, "ci", true, |places| {
        // An empty match divides nothing at either end, or just after another.
        if let [Some(delimiter)] = &places[..]
            && delimiter.start < text.len()
            && delimiter.end > start
        {
            parts.push(Some(text[start..delimiter.start].into()));
            start = delimiter.end;
        }
    })?;
    parts.push(Some(text[start..].into()));
    Ok(parts)
}

pub(super) fn split_to_array(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    made(split(row)?)
}
