//! Matching text against patterns, and taking it apart by them. Each is compiled once for a run of rows that share it.

mod cache;
mod classes;
mod dialect;
mod lines;
mod preference;
mod regex;

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array, Scalar, StringArray};
use arrow::compute::kernels::comparison::{ilike, like};
use regex_automata::util::captures::Captures;
use serde::{Deserialize, Serialize};

use super::Room;
use crate::Result;
use regex::Regex;
pub(super) use regex::too_slow;

/// Arrow has quick ways with most patterns of `LIKE`. Up to this length, and with few `_`, it takes linear time.
const MAX_PLAIN_BYTES: usize = 256;
/// Each `_` after a `%` can double the states of a DFA.
const MAX_PLAIN_WILDCARDS: usize = 6;
/// Looking at the clock takes as long as matching a short text.
const ROWS_PER_CHECK: usize = 16;

/// How a pattern is to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Syntax {
    pub is_like: bool,
    pub ignores_case: bool,
}

impl Syntax {
    const REGEX: Self = Self { is_like: false, ignores_case: false };

    fn compile(self, pattern: &str) -> Result<Regex> {
        let flags = if self.ignores_case { "(?i)" } else { "" };
        if !self.is_like {
            return Regex::new(&format!("{flags}{pattern}"));
        }
        let mut regex = format!("{flags}(?s)^");
        let mut characters = pattern.chars();
        while let Some(character) = characters.next() {
            let mut literal = |plain: char| regex_syntax::escape_into(plain.encode_utf8(&mut [0; 4]), &mut regex);
            match character {
                '\\' => literal(characters.next().unwrap_or('\\')),
                '%' => regex.push_str(".*"),
                '_' => regex.push('.'),
                plain => literal(plain),
            }
        }
        Regex::new(&(regex + "$"))
    }

    fn compile_within(self, pattern: &str, room: Room) -> Result<Rc<Regex>> {
        room.check()?;
        if room.is_fixed() { cache::compile(self, pattern) } else { self.compile(pattern).map(Rc::new) }
    }

    /// Whether `pattern` is a text that must be all of another, or its start, its end or a part. No automaton is made for that.
    pub fn only_compares(self, pattern: &str) -> bool {
        let has_single_ends = !pattern.starts_with("%%") && !pattern.ends_with("%%");
        self.is_like && !self.ignores_case && has_single_ends && !pattern.trim_matches('%').contains(['%', '_', '\\'])
    }

    /// Arrow's answer, if it is sure to be quick.
    fn plain(self, pattern: &str, texts: &dyn Array) -> Option<Result<BooleanArray>> {
        let is_short = pattern.len() <= MAX_PLAIN_BYTES && pattern.matches('_').count() <= MAX_PLAIN_WILDCARDS;
        let matches = if self.ignores_case { ilike } else { like };
        let is_plain = self.is_like && (is_short || self.only_compares(pattern));
        is_plain.then(|| Ok(matches(&texts, &Scalar::new(StringArray::from(vec![pattern])))?))
    }
}

/// Fails if `pattern` is no regular expression, or is too large.
pub fn check_regex(pattern: &str) -> Result<()> {
    Regex::new(pattern).map(drop)
}

/// The last pattern, compiled.
struct Compiled<'a> {
    syntax: Syntax,
    room: Room,
    last: Option<(&'a str, Rc<Regex>)>,
}

impl<'a> Compiled<'a> {
    fn of(&mut self, pattern: &'a str) -> Result<&Regex> {
        let last = match self.last.take().filter(|(last, _)| std::ptr::eq(*last, pattern) || *last == pattern) {
            Some(last) => last,
            None => (pattern, self.syntax.compile_within(pattern, self.room)?),
        };
        Ok(&self.last.insert(last).1)
    }
}

/// Searches for a function that is called a row at a time.
pub struct Searcher {
    room: Room,
    last: Option<(String, Rc<Regex>)>,
}

impl Searcher {
    pub fn new(room: Room) -> Self {
        Self { room, last: None }
    }

    /// Gives `visit` the first match, or `all`: the places of its groups `with_groups`, and otherwise or if it has none its own.
    pub fn search(
        &mut self,
        pattern: &str,
        text: &str,
        all: bool,
        with_groups: bool,
        mut visit: impl FnMut(Vec<Option<Range<usize>>>),
    ) -> Result<()> {
        let last = match self.last.take().filter(|(last, _)| last == pattern) {
            Some(last) => last,
            None => (pattern.to_owned(), Syntax::REGEX.compile_within(pattern, self.room)?),
        };
        let regex = &self.last.insert(last).1;
        let groups = if with_groups { regex.groups() } else { 0 };
        let mut made_bytes = 0;
        regex.search(text, all, groups > 0, self.room, |found| {
            let places = Vec::from_iter((groups.min(1)..=groups).map(|group| Some(found.get_group(group)?.range())));
            let bytes = places.iter().map(|place| size_of_val(place) + place.as_ref().map_or(0, Range::len)).sum();
            self.room.grow(text.len(), made_bytes, bytes)?;
            made_bytes += bytes;
            visit(places);
            Ok(())
        })
    }
}

/// Gives `apply` each row's number, pattern and text, unless one is NULL. `patterns` may hold one for all rows.
fn each_row<'a, T, C: FromIterator<Option<T>>>(
    patterns: &'a ArrayRef,
    texts: &'a ArrayRef,
    room: Room,
    mut apply: impl FnMut(usize, &'a str, &'a str) -> Result<Option<T>>,
) -> Result<C> {
    let rows = patterns.as_string::<i32>().iter().cycle().zip(texts.as_string::<i32>()).enumerate();
    let results = rows.map(|(row, (pattern, text))| {
        let Some((pattern, text)) = pattern.zip(text) else { return Ok(None) };
        if row % ROWS_PER_CHECK == 0 || text.len() > MAX_PLAIN_BYTES {
            room.check()?;
        }
        apply(row, pattern, text)
    });
    results.collect()
}

pub(super) fn matches(patterns: &ArrayRef, texts: &ArrayRef, syntax: Syntax, room: Room) -> Result<ArrayRef> {
    if patterns.len() == 1
        && patterns.is_valid(0)
        && let Some(found) = syntax.plain(patterns.as_string::<i32>().value(0), texts)
    {
        return Ok(Arc::new(found?));
    }
    let mut compiled = Compiled { syntax, room, last: None };
    let found: BooleanArray = each_row(patterns, texts, room, |row, pattern, text| {
        match syntax.is_like.then(|| syntax.plain(pattern, &texts.slice(row, 1))).flatten() {
            Some(found) => Ok(Some(found?.value(0))),
            None => compiled.of(pattern)?.is_match(text, room).map(Some),
        }
    })?;
    Ok(Arc::new(found))
}

pub(super) fn count(patterns: &ArrayRef, texts: &ArrayRef, room: Room) -> Result<ArrayRef> {
    let mut compiled = Compiled { syntax: Syntax::REGEX, room, last: None };
    let counts: Int32Array = each_row(patterns, texts, room, |_, pattern, text| {
        let mut count = 0;
        compiled.of(pattern)?.search(text, true, false, room, |_| {
            count += 1;
            Ok(())
        })?;
        Ok(Some(count))
    })?;
    Ok(Arc::new(counts))
}

pub(super) fn captured(patterns: &ArrayRef, texts: &ArrayRef, group: Option<u8>, mut room: Room) -> Result<ArrayRef> {
    room.take(super::text_bytes(texts))?;
    let mut compiled = Compiled { syntax: Syntax::REGEX, room, last: None };
    let parts: StringArray = each_row(patterns, texts, room, |_, pattern, text| {
        let regex = compiled.of(pattern)?;
        let group = group.map_or(usize::from(regex.groups() > 0), usize::from);
        let mut part = None;
        regex.search(text, false, group > 0, room, |found| {
            part = found.get_group(group).map(|span| &text[span.range()]);
            Ok(())
        })?;
        Ok(part)
    })?;
    Ok(Arc::new(parts))
}

pub(super) fn replace([patterns, replacements, texts]: [&ArrayRef; 3], all: bool, room: Room) -> Result<ArrayRef> {
    let replacements = replacements.as_string::<i32>();
    let mut compiled = Compiled { syntax: Syntax::REGEX, room, last: None };
    let mut room_left = room;
    let replaced: Vec<_> = each_row(patterns, texts, room, |row, pattern, text| {
        let regex = compiled.of(pattern)?;
        if replacements.is_null(row) {
            return Ok(None);
        }
        let replacement = replacements.value(row);
        let mut replaced = String::new();
        let mut put =
            |part: &str| room_left.grow(text.len(), replaced.len(), part.len()).map(|()| replaced.push_str(part));
        let mut end = 0;
        // A replacement may be long and yet add nothing, if its groups are empty.
        let mut steps_left = room.search_steps();
        regex.search(text, all, replacement.contains('\\'), room, |found| {
            steps_left = steps_left.checked_sub(replacement.len()).ok_or_else(too_slow)?;
            let Some(whole) = found.get_match() else { return Ok(()) };
            put(&text[std::mem::replace(&mut end, whole.end())..whole.start()])?;
            expand(replacement, text, found, &mut put)
        })?;
        put(&text[end..])?;
        Ok(Some(replaced))
    })?;
    room.column(&replaced)
}

/// In a replacement, `\1` to `\9` are groups and `\&` is the match.
fn expand(mut replacement: &str, text: &str, found: &Captures, put: &mut impl FnMut(&str) -> Result<()>) -> Result<()> {
    let group = |number: usize| found.get_group(number).map_or("", |span| &text[span.range()]);
    while let Some((plain, escaped)) = replacement.split_once('\\') {
        let (meant, skipped) = match escaped.bytes().next() {
            Some(digit @ b'1'..=b'9') => (group(usize::from(digit - b'0')), 1),
            Some(b'&') => (group(0), 1),
            other => ("\\", usize::from(other == Some(b'\\'))),
        };
        put(plain).and_then(|()| put(meant))?;
        replacement = &escaped[skipped..];
    }
    put(replacement)
}
