//! The three formats of `COPY`: text, CSV and binary.

mod reader;

use std::collections::HashSet;

use bytes::{BufMut, BytesMut};
pub use reader::Reader;
use sql::ast::{CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use sql::{CopyOptions, Error, Result, SqlState};

use super::value::Column;
use super::wire::Format;

const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";
/// Each control character that the text format writes as a backslash and a letter.
const ESCAPES: [(u8, u8); 6] = [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Syntax {
    Text,
    Csv { quote: u8, escape: u8 },
    Binary,
}

impl Syntax {
    /// A field without this byte is written as it is.
    fn quote_or_backslash(self) -> u8 {
        if let Self::Csv { quote, .. } = self { quote } else { b'\\' }
    }
}

#[derive(Clone, Debug)]
pub struct Dialect {
    syntax: Syntax,
    delimiter: u8,
    null: String,
    header: bool,
    /// Whether a line of a backslash and a dot ends the data.
    end_marker: bool,
}

impl Dialect {
    pub fn new(options: &CopyOptions) -> Result<Self> {
        let (mut format, mut header) = ("text".to_owned(), false);
        let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
        let legacy = options.legacy_options.iter().map(modernize).collect::<Result<Vec<_>>>()?.concat();
        let mut given = HashSet::new();
        for option in options.options.iter().chain(&legacy) {
            if !given.insert(std::mem::discriminant(option)) {
                return Err(Error::new(SqlState::SYNTAX_ERROR, format!("an option of COPY is given twice: {option}")));
            }
            match option {
                CopyOption::Format(name) => format = name.value.to_lowercase(),
                CopyOption::Header(wanted) => header = *wanted,
                CopyOption::Delimiter(character) => delimiter = Some(one_byte(*character)?),
                CopyOption::Null(text) => null = Some(text.clone()),
                CopyOption::Quote(character) => quote = Some(one_byte(*character)?),
                CopyOption::Escape(character) => escape = Some(one_byte(*character)?),
                CopyOption::Encoding(name) if name.to_lowercase().replace('-', "") == "utf8" => {}
                CopyOption::Freeze(_) => {}
                other => return Err(Error::unsupported(format!("COPY's option {other}"))),
            }
        }
        if format != "csv" && (quote.is_some() || escape.is_some()) {
            return Err(Error::unsupported("COPY's QUOTE or ESCAPE, outside CSV,").with_hint("Add FORMAT csv."));
        }
        let quote = quote.unwrap_or(b'"');
        let (syntax, usual_delimiter, usual_null) = match format.as_str() {
            "text" => (Syntax::Text, b'\t', "\\N"),
            "csv" => (Syntax::Csv { quote, escape: escape.unwrap_or(quote) }, b',', ""),
            "binary" => (Syntax::Binary, 0, ""),
            _ => return Err(Error::unsupported(format!("COPY in the format {format}"))),
        };
        let null = null.unwrap_or_else(|| usual_null.to_owned());
        let delimiter = delimiter.unwrap_or(usual_delimiter);
        if format == "csv" && null.as_bytes().contains(&quote) {
            return Err(Error::unsupported("COPY's quote, in the text for NULL,"));
        }
        let problem = match syntax {
            // After the backslash that a value's own delimiter gets, these would mean something else.
            Syntax::Text if matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') => {
                "a backslash, a dot, a digit or a small letter in the text format"
            }
            Syntax::Csv { .. } if delimiter == quote => "the quote",
            Syntax::Text | Syntax::Csv { .. } if null.as_bytes().contains(&delimiter) => "a part of the text for NULL",
            _ => return Ok(Self { syntax, delimiter, null, header, end_marker: true }),
        };
        Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("COPY's delimiter can't be {problem}")))
    }

    /// As `WITH (FORMAT csv, HEADER)`, but for a file, all of which is data.
    pub fn csv() -> Self {
        Self {
            syntax: Syntax::Csv { quote: b'"', escape: b'"' },
            delimiter: b',',
            null: String::new(),
            header: true,
            end_marker: false,
        }
    }

    pub(super) fn format(&self) -> Format {
        if self.syntax == Syntax::Binary { Format::Binary } else { Format::Text }
    }

    /// The line of names, if one was asked for.
    pub fn header<'a>(&self, names: impl Iterator<Item = &'a str>) -> Option<BytesMut> {
        let mut output = BytesMut::new();
        for (index, name) in names.enumerate() {
            output.extend((index > 0).then_some(self.delimiter));
            self.put_escaped(name.as_bytes(), &mut output);
        }
        output.put_u8(b'\n');
        (self.header && self.syntax != Syntax::Binary).then_some(output)
    }

    /// What comes after the last row, if anything does.
    pub fn trailer(&self, rows: u64) -> Option<Vec<u8>> {
        (self.syntax == Syntax::Binary).then(|| [binary_start(rows), &[0xff, 0xff]].concat())
    }

    pub fn put_row(
        &self,
        columns: &[Column],
        row: usize,
        rows_before: u64,
        scratch: &mut BytesMut,
        output: &mut BytesMut,
    ) {
        if self.syntax == Syntax::Binary {
            output.put_slice(binary_start(rows_before));
            output.put_i16(columns.len() as i16);
            return columns.iter().for_each(|column| column.put_field(row, Format::Binary, output));
        }
        for (index, column) in columns.iter().enumerate() {
            output.extend((index > 0).then_some(self.delimiter));
            if column.is_null(row) {
                output.put_slice(self.null.as_bytes());
            } else {
                scratch.clear();
                column.put_text(row, scratch);
                self.put_escaped(scratch, output);
            }
        }
        output.put_u8(b'\n');
    }

    fn put_escaped(&self, text: &[u8], output: &mut BytesMut) {
        let Syntax::Csv { quote, escape } = self.syntax else {
            return text.iter().for_each(|&byte| match ESCAPES.iter().find(|(control, _)| *control == byte) {
                Some((_, letter)) => output.put_slice(&[b'\\', *letter]),
                None if byte == b'\\' || byte == self.delimiter => output.put_slice(&[b'\\', byte]),
                None => output.put_u8(byte),
            });
        };
        let special = |byte: &u8| [self.delimiter, quote, b'\n', b'\r'].contains(byte);
        if text != self.null.as_bytes() && text != b"\\." && !text.iter().any(special) {
            return output.put_slice(text);
        }
        output.put_u8(quote);
        for &byte in text {
            output.extend((byte == quote || byte == escape).then_some(escape));
            output.put_u8(byte);
        }
        output.put_u8(quote);
    }
}

/// The signature, no flags and no extension. Drivers expect them in one message with what follows.
fn binary_start(rows_before: u64) -> &'static [u8] {
    if rows_before == 0 { b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0" } else { b"" }
}

fn modernize(option: &CopyLegacyOption) -> Result<Vec<CopyOption>> {
    let csv = |option: &CopyLegacyCsvOption| match option {
        CopyLegacyCsvOption::Header => CopyOption::Header(true),
        CopyLegacyCsvOption::Quote(character) => CopyOption::Quote(*character),
        CopyLegacyCsvOption::Escape(character) => CopyOption::Escape(*character),
        CopyLegacyCsvOption::ForceQuote(columns) => CopyOption::ForceQuote(columns.clone()),
        CopyLegacyCsvOption::ForceNotNull(columns) => CopyOption::ForceNotNull(columns.clone()),
    };
    Ok(match option {
        CopyLegacyOption::Binary => vec![CopyOption::Format("binary".into())],
        CopyLegacyOption::Delimiter(character) => vec![CopyOption::Delimiter(*character)],
        CopyLegacyOption::Null(text) => vec![CopyOption::Null(text.clone())],
        CopyLegacyOption::Header => vec![CopyOption::Header(true)],
        CopyLegacyOption::Csv(options) => options.iter().map(csv).chain([CopyOption::Format("csv".into())]).collect(),
        other => return Err(Error::unsupported(format!("COPY's option {other}"))),
    })
}

fn one_byte(character: char) -> Result<u8> {
    u8::try_from(character).ok().filter(|byte| byte.is_ascii() && !b"\n\r".contains(byte)).ok_or_else(|| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{character:?} can't delimit, quote or escape in COPY"))
    })
}
