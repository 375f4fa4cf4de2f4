//! The functions of texts and of bytes.

use std::borrow::Cow;

use repr::SqlType;

use super::Body::{self, Bound, Library, Rows, Text};
use super::Type::{self, Any};
use super::array::require_modest_growth;
use super::{BIGINT, BOOLEAN, Builtin, INTEGER, Row, TEXT, TEXTS, function, parts};
use crate::{Error, Result, SqlState, spelled};

const BYTEA: Type = Type::Is(&SqlType::Bytea);
const BUILT: Body = Bound(|binder, name, args| binder.text_function(name, args));
const MATCHING: Body = Bound(|binder, name, args| binder.pattern_function(name, args));
const ON_BYTES: Body = Bound(|binder, name, args| binder.bytes_function(name, args));

#[rustfmt::skip]
pub(super) const PATTERNS: &[Builtin] = &[
    function("regexp_like", &[TEXT, TEXT, TEXT], BOOLEAN, MATCHING).optional(1).means("Whether the text matches the pattern. The flag `i` ignores case."),
    function("regexp_count", &[TEXT, TEXT], INTEGER, MATCHING).means("How often it does."),
    function("regexp_substr", &[TEXT, TEXT], TEXT, MATCHING).means("The first match."),
    function("substring", &[TEXT, TEXT], TEXT, MATCHING).means("Its first group, or all of it if the pattern has none."),
    function("regexp_replace", &[TEXT, TEXT, TEXT, TEXT], TEXT, MATCHING).optional(1).means("With the third text for the first match, or with the flag `g` for each."),
    function("regexp_match", &[TEXT, TEXT, TEXT], TEXTS, Text(parts::first_match)).optional(1).means("The groups of the first match, or all of it if the pattern has none."),
    function("regexp_matches", &[TEXT, TEXT, TEXT], TEXTS, Rows(parts::matches)).optional(1).means("The same as a row, or with the flag `g` a row for each match."),
    function("regexp_split_to_array", &[TEXT, TEXT, TEXT], TEXTS, Text(parts::split_to_array)).optional(1).strict().means("The parts between the matches."),
    function("regexp_split_to_table", &[TEXT, TEXT, TEXT], TEXT, Rows(parts::split)).optional(1).means("The same as rows."),
];

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("concat", &[Any], TEXT, BUILT).variadic().means("All as one text. NULLs are left out."),
    function("concat_ws", &[TEXT, Any], TEXT, BUILT).variadic().means("The same, with the first between the others."),
    function("format", &[TEXT, Any], TEXT, BUILT).optional(2).variadic().means("The template with a value for each `%s`. `%I` quotes it as a name and `%L` as a literal. `%2$-5s` gives a position and a width."),
    function("quote_ident", &[TEXT], TEXT, Text(|row| Ok(Some(spelled(row.text(0)).into())))).strict().infallible().means("As a name in SQL."),
    function("quote_literal", &[TEXT], TEXT, Text(quoted)).strict().infallible().means("As a literal in SQL."),
    function("quote_nullable", &[TEXT], TEXT, Text(quoted)).lenient().infallible().means("The same, but NULL gives the word."),
    function("length", &[TEXT], INTEGER, Library).means("How many characters it has."),
    function("char_length", &[TEXT], INTEGER, Library).means("The same."),
    function("character_length", &[TEXT], INTEGER, Library).means("The same."),
    function("octet_length", &[TEXT], INTEGER, Library).means("How many bytes."),
    function("bit_length", &[TEXT], INTEGER, Library).means("How many bits."),
    function("lower", &[TEXT], TEXT, Library).means("In lower case."),
    function("upper", &[TEXT], TEXT, Library).means("In upper case."),
    function("initcap", &[TEXT], TEXT, Library).means("With each word starting in upper case."),
    function("substring", &[TEXT, BIGINT, BIGINT], TEXT, BUILT).optional(1).means("From a position on, and perhaps only so many characters."),
    function("substr", &[TEXT, BIGINT, BIGINT], TEXT, BUILT).optional(1).means("The same."),
    function("left", &[TEXT, BIGINT], TEXT, Library).means("The first so many characters, or all but the last if that is negative."),
    function("right", &[TEXT, BIGINT], TEXT, Library).means("The same from the end."),
    function("strpos", &[TEXT, TEXT], INTEGER, Library).means("Where the second first is, or 0. So is `position(b IN a)`."),
    function("position", &[TEXT, TEXT], INTEGER, BUILT).means("The same, if its name is in quotes, as in older dumps."),
    function("starts_with", &[TEXT, TEXT], BOOLEAN, Library).means("Whether the first starts with the second."),
    function("btrim", &[TEXT, TEXT], TEXT, Library).optional(1).means("Without these characters, or blanks, at both ends. So is `trim`."),
    function("ltrim", &[TEXT, TEXT], TEXT, Library).optional(1).means("The same at the start."),
    function("rtrim", &[TEXT, TEXT], TEXT, Library).optional(1).means("The same at the end."),
    function("lpad", &[TEXT, BIGINT, TEXT], TEXT, BUILT).optional(1).means("Cut to a length, or filled up to it at the start."),
    function("rpad", &[TEXT, BIGINT, TEXT], TEXT, BUILT).optional(1).means("The same at the end."),
    function("repeat", &[TEXT, BIGINT], TEXT, BUILT).means("So many times."),
    function("replace", &[TEXT, TEXT, TEXT], TEXT, BUILT).means("With the third in each place of the second."),
    function("translate", &[TEXT, TEXT, TEXT], TEXT, Library).means("With the characters of the third in the places of those of the second."),
    function("overlay", &[TEXT, TEXT, BIGINT, BIGINT], TEXT, Library).optional(1).means("Written as `overlay(a PLACING b FROM 2 FOR 3)`: with the second in the place of a stretch."),
    function("reverse", &[TEXT], TEXT, Library).means("Backwards."),
    function("split_part", &[TEXT, TEXT, BIGINT], TEXT, BUILT).means("A part between delimiters, counted from 1, or from -1 at the end."),
    function("ascii", &[TEXT], INTEGER, Library).means("The code of the first character."),
    function("chr", &[BIGINT], TEXT, BUILT).means("The character with that code."),
    function("md5", &[TEXT], TEXT, Library).means("Its MD5 hash in base 16."),
];

#[rustfmt::skip]
pub(super) const BYTES: &[Builtin] = &[
    function("length", &[BYTEA], INTEGER, ON_BYTES).means("How many bytes it has."),
    function("octet_length", &[BYTEA], INTEGER, ON_BYTES).means("The same."),
    function("bit_length", &[BYTEA], INTEGER, ON_BYTES).means("How many bits."),
    function("encode", &[BYTEA, TEXT], TEXT, ON_BYTES).means("Written as `hex`, `base64` or `escape`."),
    function("decode", &[TEXT, TEXT], BYTEA, ON_BYTES).means("Read from that."),
    function("convert_to", &[TEXT, TEXT], BYTEA, ON_BYTES).means("Its bytes in an encoding, which must be `UTF8`."),
    function("convert_from", &[BYTEA, TEXT], TEXT, ON_BYTES).means("The text with these bytes."),
    function("md5", &[BYTEA], TEXT, ON_BYTES).means("Its MD5 hash in base 16."),
    function("sha224", &[BYTEA], BYTEA, ON_BYTES).means("Its SHA-2 hash of 224 bits."),
    function("sha256", &[BYTEA], BYTEA, ON_BYTES).means("That of 256."),
    function("sha384", &[BYTEA], BYTEA, ON_BYTES).means("That of 384."),
    function("sha512", &[BYTEA], BYTEA, ON_BYTES).means("That of 512."),
];

fn quoted(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    Ok(Some(literal(row.text_or_null(0)).into()))
}

fn literal(text: Option<&str>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    let mark = if text.contains('\\') { "E" } else { "" };
    format!("{mark}'{}'", text.replace('\'', "''").replace('\\', r"\\"))
}

/// Its arguments are the template, and the values as texts.
pub(super) fn format(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    let invalid = |message: &str| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let Some(mut rest) = row.text_or_null(0) else { return Ok(None) };
    let (mut made, mut position) = (String::new(), 0);
    while let Some((plain, field)) = rest.split_once('%') {
        made.push_str(plain);
        let (options, after) = field.split_at(field.find(|each| !"0123456789$-".contains(each)).unwrap_or(field.len()));
        let mut after = after.chars();
        let kind = after.next().ok_or_else(|| invalid("the template of format() ends within a field"))?;
        rest = after.as_str();
        if kind == '%' && options.is_empty() {
            made.push('%');
            continue;
        }
        let number =
            |digits: &str| digits.parse::<usize>().map_err(|_| invalid("a field of format() has a bad number"));
        let (chosen, width) = options.split_once('$').map_or((None, options), |(chosen, width)| (Some(chosen), width));
        position = chosen.map_or(Ok(position + 1), number)?;
        if !(1..row.count()).contains(&position) {
            return Err(invalid("too few arguments for format()"));
        }
        let value = match (kind, row.text_or_null(position)) {
            ('s', value) => value.unwrap_or_default().to_owned(),
            ('L', value) => literal(value),
            ('I', Some(name)) => spelled(name),
            ('I', None) => return Err(Error::new(SqlState::new(b"22004"), "NULL can't be a name in format()")),
            _ => return Err(invalid("a field of format() must end in s, I or L")),
        };
        let digits = width.trim_start_matches('-');
        let blanks = if digits.is_empty() { 0 } else { number(digits)?.saturating_sub(value.chars().count()) };
        require_modest_growth(blanks.saturating_add(made.len() + value.len()), Some(" "))?;
        let (before, after) = if width.starts_with('-') { (0, blanks) } else { (blanks, 0) };
        made.extend([" ".repeat(before), value, " ".repeat(after)]);
    }
    Ok(Some((made + rest).into()))
}
