//! Reads the rows of a piece as columns of text, if each cell means in its column what that text would mean in a `COPY`.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringBuilder};
use arrow::datatypes::Field;

use sql::{SqlType, TimeZone};

use super::Piece;

/// The casts that drivers write after a quoted value.
const CASTS: [(&str, SqlType); 6] = [
    ("timestamp", SqlType::Timestamp(TimeZone::Without)),
    ("timestamptz", SqlType::Timestamp(TimeZone::With)),
    ("date", SqlType::Date),
    ("uuid", SqlType::Uuid),
    ("jsonb", SqlType::Jsonb),
    ("bytea", SqlType::Bytea),
];

impl Piece<'_> {
    /// Its first row alone.
    pub fn first_row(self) -> Self {
        let mut in_text = false;
        let end = self.rows.bytes().position(|byte| {
            in_text ^= byte == b'\'';
            byte == b')' && !in_text
        });
        Self { rows: end.map_or(self.rows, |end| &self.rows[..=end]), ..self }
    }

    /// `None` unless each row has one such cell for each of `fields`.
    pub fn columns(self, fields: &[&Field]) -> Option<RecordBatch> {
        let mut columns =
            Vec::from_iter(fields.iter().map(|field| (SqlType::of_field(field), StringBuilder::with_capacity(0, 0))));
        let mut rest = self.rows;
        loop {
            for (index, (sql_type, texts)) in columns.iter_mut().enumerate() {
                rest = after(if index == 0 { "(" } else { "," }, rest)?;
                texts.append_option(take_cell(&mut rest, sql_type)?);
            }
            rest = after(")", rest)?;
            if rest.is_empty() {
                break;
            }
            rest = after(",", rest)?;
        }
        let columns = columns.iter().map(|(_, texts)| Arc::new(texts.finish_cloned()) as ArrayRef);
        RecordBatch::try_from_iter_with_nullable(
            fields.iter().zip(columns).map(|(field, texts)| (field.name(), texts, true)),
        )
        .ok()
    }
}

/// What follows `mark` and any blanks around it, if `text` starts with those.
fn after<'a>(mark: &str, text: &'a str) -> Option<&'a str> {
    Some(text.trim_ascii_start().strip_prefix(mark)?.trim_ascii_start())
}

/// The inner `None` is NULL.
fn take_cell<'a>(rest: &mut &'a str, sql_type: &SqlType) -> Option<Option<Cow<'a, str>>> {
    if rest.starts_with('\'') {
        let text = take_quoted(rest)?;
        if let Some(cast) = after("::", rest) {
            *rest = cast;
            let name = take_word(rest)?;
            CASTS.iter().find(|(spelling, named)| name.eq_ignore_ascii_case(spelling) && named == sql_type)?;
        }
        return Some(Some(text));
    }
    let word = take_word(rest)?;
    let is = |keyword: &str| word.eq_ignore_ascii_case(keyword);
    let fits = if *sql_type == SqlType::Boolean {
        is("true") || is("false")
    } else {
        sql_type.is_numeric() && is_number(word)
    };
    (fits || is("null")).then(|| fits.then_some(word.into()))
}

fn take_quoted<'a>(rest: &mut &'a str) -> Option<Cow<'a, str>> {
    let mut end = 0;
    let mut stretches = 0;
    while rest[end..].starts_with('\'') {
        end += rest[end + 1..].find('\'')? + 2;
        stretches += 1;
    }
    let text = &rest[1..end - 1];
    *rest = &rest[end..];
    Some(if stretches > 1 { text.replace("''", "'").into() } else { text.into() })
}

fn take_word<'a>(rest: &mut &'a str) -> Option<&'a str> {
    let word;
    (word, *rest) = rest.split_at(rest.bytes().position(|byte| byte == b',' || byte == b')')?);
    Some(word.trim_ascii_end())
}

fn is_number(word: &str) -> bool {
    let mut parts = word.strip_prefix('-').unwrap_or(word).splitn(2, '.');
    parts.all(|digits| !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()))
}
