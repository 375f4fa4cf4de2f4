//! Turns the bytes of `COPY FROM STDIN` into batches, however the client cut them into messages.
//!
//! Each byte is scanned a bounded number of times, and at most one unfinished row is kept.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, StringBuilder, new_null_array};
use arrow::datatypes::{DataType, Field};
use bytes::{Buf, Bytes, BytesMut};
use datafusion::common::ScalarValue;
use memchr::{memchr2, memchr3};
use pgwire::api::Type;
use session::pg_types::postgres_type;
use sql::{Error, Result, SqlState};

use super::{Dialect, ESCAPES, SIGNATURE, Syntax};
use crate::postgres::value::decode_field;
use crate::postgres::wire::{Fields, utf8};

const BAD_FORMAT: SqlState = SqlState::new(b"22P04");
/// The upper half of a binary header's flags says that the rows have another format, and may not be ignored.
const CRITICAL_FLAG_BYTES: usize = 2;
const BATCH_ROWS: usize = 32 << 10;
const BATCH_BYTES: usize = 4 << 20;

pub struct Reader {
    dialect: Dialect,
    columns: Vec<Gathered>,
    input: BytesMut,
    /// How much of `input` is known not to end the line, and whether that point is inside quotes.
    scanned: (usize, bool),
    /// The last byte of the first line, and so of every line: a newline, or a carriage return that stands alone.
    line_end: Option<u8>,
    awaits_header: bool,
    saw_end_marker: bool,
    field: Vec<u8>,
    rows_given: usize,
    rows_gathered: usize,
    /// What the gathered rows take in memory, which may be far more than they took on the wire.
    bytes_gathered: usize,
}

struct Gathered {
    name: String,
    /// An error if the binary form that PostgreSQL has for it is not known.
    postgres: Result<Type>,
    text: StringBuilder,
    binary: Vec<Option<ScalarValue>>,
}

fn binary_type(data_type: &sql::SqlType) -> Result<Type> {
    match data_type.item().unwrap_or(data_type) {
        sql::SqlType::Opaque(name) if &**name != "xml" => {
            Err(Error::unsupported(format!("a binary value of type {name}")).with_hint("Use the format text or csv."))
        }
        _ => Ok(postgres_type(data_type)),
    }
}

impl Reader {
    pub fn new(dialect: Dialect, fields: &[Field]) -> Self {
        let gathered = |field: &Field| Gathered {
            name: field.name().clone(),
            postgres: binary_type(&sql::SqlType::of_field(field)),
            text: StringBuilder::with_capacity(0, 0),
            binary: Vec::new(),
        };
        Self {
            awaits_header: dialect.header || dialect.syntax == Syntax::Binary,
            dialect,
            columns: fields.iter().map(gathered).collect(),
            input: BytesMut::new(),
            scanned: (0, false),
            line_end: None,
            saw_end_marker: false,
            field: Vec::new(),
            rows_given: 0,
            rows_gathered: 0,
            bytes_gathered: 0,
        }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        // PostgreSQL passes over text after the end marker, but nothing may follow the binary trailer.
        if !self.saw_end_marker || self.dialect.syntax == Syntax::Binary {
            self.input.extend_from_slice(bytes);
        }
    }

    /// About what the rows take that have arrived, and are in no batch yet.
    pub fn held_bytes(&self) -> usize {
        // An unfinished row will be copied twice: to take its escapes out, and into its batch.
        3 * self.input.len() + self.bytes_gathered
    }

    /// The rows in the batches given so far.
    pub fn rows(&self) -> usize {
        self.rows_given
    }

    /// The next full batch or, once `input_ended`, whatever is left. Text formats give columns of text.
    pub fn next_batch(&mut self, input_ended: bool) -> Result<Option<RecordBatch>> {
        while self.rows_gathered < BATCH_ROWS && self.bytes_gathered < BATCH_BYTES {
            if !self.advance(input_ended).map_err(|error| self.locate(error))? {
                if input_ended && self.rows_gathered > 0 {
                    break;
                }
                return Ok(None);
            }
        }
        let rows = std::mem::take(&mut self.rows_gathered);
        (self.rows_given, self.bytes_gathered) = (self.rows_given + rows, 0);
        if self.columns.is_empty() {
            let options = arrow::array::RecordBatchOptions::new().with_row_count(Some(rows));
            return Ok(Some(RecordBatch::try_new_with_options(
                arrow::datatypes::Schema::empty().into(),
                Vec::new(),
                &options,
            )?));
        }
        let binary = self.dialect.syntax == Syntax::Binary;
        let columns = self.columns.iter_mut().map(|column| Ok((column.name.clone(), column.finish(binary)?, true)));
        Ok(Some(RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)?))
    }

    fn locate(&self, error: Error) -> Error {
        let row = self.rows_given + self.rows_gathered + 1;
        Error { message: format!("row {row} of COPY: {}", error.message), ..error }
    }

    /// Consumes a header, a row or an end marker, if a whole one has arrived.
    fn advance(&mut self, input_ended: bool) -> Result<bool> {
        let length = match self.dialect.syntax {
            Syntax::Binary if self.saw_end_marker && !self.input.is_empty() => {
                return Err(Error::new(BAD_FORMAT, "data follows the trailer"));
            }
            _ if self.saw_end_marker || self.input.is_empty() => return Ok(false),
            Syntax::Binary => self.binary_length().transpose()?,
            _ => self.line_length(input_ended)?.or((input_ended && !self.scanned.1).then_some(self.input.len())),
        };
        let Some(length) = length else {
            return match self.input.len() {
                _ if input_ended => Err(Error::new(BAD_FORMAT, "the data ends inside a field")),
                length if length >= sql::MAX_ROW_BYTES => {
                    let message = format!("a row is longer than {} MiB", sql::MAX_ROW_BYTES >> 20);
                    Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
                }
                _ => Ok(false),
            };
        };
        let record = self.input.split_to(length).freeze();
        (self.scanned, self.bytes_gathered) = ((0, false), self.bytes_gathered + length);
        let is_header = std::mem::take(&mut self.awaits_header);
        match self.dialect.syntax {
            Syntax::Binary if is_header && !record.starts_with(SIGNATURE) => {
                return Err(Error::new(BAD_FORMAT, "the data does not start with binary COPY's signature"));
            }
            Syntax::Binary if is_header && record[SIGNATURE.len()..][..CRITICAL_FLAG_BYTES] != [0, 0] => {
                return Err(Error::new(BAD_FORMAT, "the header has critical flags that are not supported"));
            }
            _ if is_header => self.bytes_gathered = 0,
            Syntax::Binary => self.gather_binary(record)?,
            _ => self.gather_line(&record)?,
        }
        Ok(true)
    }

    fn line_length(&mut self, input_ended: bool) -> Result<Option<usize>> {
        let (position, in_quotes) = &mut self.scanned;
        while let Some(rest) = self.input.get(*position..) {
            let special = match self.dialect.syntax {
                Syntax::Csv { quote, escape } if *in_quotes => memchr2(quote, escape, rest),
                syntax => memchr3(b'\n', b'\r', syntax.quote_or_backslash(), rest),
            };
            *position += special.unwrap_or(rest.len());
            let Some(&byte) = self.input.get(*position) else { break };
            if matches!(byte, b'\n' | b'\r') && !*in_quotes {
                let line_end = match (self.line_end, byte, self.input.get(*position + 1)) {
                    (None | Some(b'\n'), b'\r', None) if !input_ended => return Ok(None),
                    (Some(b'\n'), b'\r', Some(next)) if *next != b'\n' => {
                        return Err(Error::new(BAD_FORMAT, "a carriage return in data whose lines end in a newline")
                            .with_hint("One that is part of a value must be quoted, or escaped."));
                    }
                    (Some(known), ..) => known,
                    (None, b'\r', Some(b'\n')) => b'\n',
                    (None, ..) => byte,
                };
                self.line_end = Some(line_end);
                if byte == line_end {
                    return Ok(Some(*position + 1));
                } else if byte == b'\n' {
                    return Err(Error::new(BAD_FORMAT, "a newline in data whose lines end in a carriage return"));
                }
            }
            let escapes = match self.dialect.syntax {
                Syntax::Csv { quote, .. } if byte == quote => {
                    *in_quotes = !*in_quotes;
                    false
                }
                Syntax::Csv { escape, .. } => *in_quotes && byte == escape,
                _ => byte == b'\\',
            };
            *position += 1 + usize::from(escapes);
        }
        Ok(None)
    }

    /// A newline or a carriage return that a backslash escapes is data.
    fn without_line_end<'a>(&self, record: &'a [u8]) -> &'a [u8] {
        let strip = |line: &'a [u8], end: &[u8]| {
            let rest = line.strip_suffix(end)?;
            let backslashes = rest.iter().rev().take_while(|&&byte| byte == b'\\').count();
            (self.dialect.syntax != Syntax::Text || backslashes % 2 == 0).then_some(rest)
        };
        let line = strip(record, b"\n").unwrap_or(record);
        strip(line, b"\r").unwrap_or(line)
    }

    /// `None` until the whole header or row has arrived.
    fn binary_length(&self) -> Option<Result<usize>> {
        let mut rest = &self.input[..];
        let fields = if self.awaits_header {
            // The header ends as a field does, with a length and that many bytes.
            rest = rest.get(SIGNATURE.len() + 4..)?;
            1
        } else {
            rest.try_get_i16().ok()?
        };
        for _ in 0..fields {
            match rest.try_get_i32().ok()? {
                length @ 0.. => rest = rest.get(length as usize..)?,
                -1 if !self.awaits_header => {}
                length => return Some(Err(Error::new(BAD_FORMAT, format!("a field has the length {length}")))),
            }
        }
        Some(Ok(self.input.len() - rest.len()))
    }

    fn gather_binary(&mut self, record: Bytes) -> Result<()> {
        let mut fields = Fields(record);
        let count = fields.i16()?;
        match usize::try_from(count) {
            Err(_) if count == -1 => self.saw_end_marker = true,
            Err(_) => return Err(Error::new(BAD_FORMAT, format!("a row has {count} fields"))),
            Ok(count) if count != self.columns.len() => return Err(self.wrong_count(count)),
            Ok(_) => {
                for column in &mut self.columns {
                    let value = fields
                        .value()?
                        .map(|bytes| decode_field(column.postgres.as_ref().map_err(Error::clone)?, bytes))
                        .transpose();
                    let value = value.map_err(|error| column.blame(error))?;
                    self.bytes_gathered += value.as_ref().map_or(size_of::<ScalarValue>(), ScalarValue::size);
                    column.binary.push(value);
                }
                self.rows_gathered += 1;
            }
        }
        Ok(())
    }

    fn gather_line(&mut self, record: &[u8]) -> Result<()> {
        let line = self.without_line_end(record);
        if self.dialect.end_marker && line == b"\\." {
            self.saw_end_marker = true;
            return Ok(());
        }
        let (mut rest, mut count) = ((!line.is_empty() || !self.columns.is_empty()).then_some(line), 0);
        while let Some(text) = rest {
            let Dialect { syntax, delimiter, .. } = self.dialect;
            let plain = memchr2(delimiter, syntax.quote_or_backslash(), text).unwrap_or(text.len());
            self.field.clear();
            let (length, field) = match syntax {
                _ if text.get(plain).is_none_or(|&next| next == delimiter) => (plain, &text[..plain]),
                Syntax::Csv { quote, escape } => {
                    (unquote(text, delimiter, quote, escape, &mut self.field), &self.field[..])
                }
                _ => (unescape(text, delimiter, &mut self.field)?, &self.field[..]),
            };
            if let Some(column) = self.columns.get_mut(count) {
                let value = (&text[..length] != self.dialect.null.as_bytes()).then(|| utf8(field)).transpose();
                let value = value.map_err(|error| column.blame(error))?;
                column.text.append_option(value);
            }
            (rest, count) = (text.get(length + 1..), count + 1);
        }
        if count != self.columns.len() {
            return Err(self.wrong_count(count));
        }
        self.bytes_gathered += count * size_of::<i32>();
        self.rows_gathered += 1;
        Ok(())
    }

    fn wrong_count(&self, count: usize) -> Error {
        match self.columns.get(count) {
            Some(column) => Error::new(BAD_FORMAT, format!("missing data for column \"{}\"", column.name)),
            None => Error::new(BAD_FORMAT, "extra data after last expected column"),
        }
    }
}

impl Gathered {
    fn blame(&self, error: Error) -> Error {
        Error { message: format!("column \"{}\": {}", self.name, error.message), ..error }
    }

    fn finish(&mut self, binary: bool) -> Result<ArrayRef> {
        if !binary {
            // The next batch will be much like this one. A buffer that doubled would be a third empty until the commit.
            let texts = self.text.finish();
            self.text = StringBuilder::with_capacity(texts.len(), texts.value_data().len().min(BATCH_BYTES) * 17 / 16);
            return Ok(Arc::new(texts));
        }
        let values = std::mem::take(&mut self.binary);
        let Some(data_type) = values.iter().flatten().next().map(ScalarValue::data_type) else {
            return Ok(new_null_array(&DataType::Utf8, values.len()));
        };
        let null = ScalarValue::try_new_null(&data_type)?;
        Ok(ScalarValue::iter_to_array(values.into_iter().map(|value| value.unwrap_or_else(|| null.clone())))?)
    }
}

/// Decodes the first CSV field of `text` into `field`, and returns its length as written.
fn unquote(text: &[u8], delimiter: u8, quote: u8, escape: u8, field: &mut Vec<u8>) -> usize {
    let (mut position, mut in_quotes) = (0, false);
    while let Some(&byte) = text.get(position) {
        match text.get(position + 1) {
            Some(&next) if in_quotes && byte == escape && (next == quote || next == escape) => {
                field.push(next);
                position += 1;
            }
            _ if byte == quote => in_quotes = !in_quotes,
            _ if byte == delimiter && !in_quotes => break,
            _ => field.push(byte),
        }
        position += 1;
    }
    position
}

/// Decodes the first field of a line in the text format into `field`, and returns its length as written.
fn unescape(text: &[u8], delimiter: u8, field: &mut Vec<u8>) -> Result<usize> {
    let mut rest = text;
    loop {
        let (byte, length) = match rest {
            [] => break,
            [byte, ..] if *byte == delimiter => break,
            [b'\\', b'.', ..] => {
                return Err(Error::new(BAD_FORMAT, "the end marker \\. is not alone on its line")
                    .with_hint("Write a backslash that is part of a value twice."));
            }
            [b'\\'] => {
                return Err(Error::new(BAD_FORMAT, "the data ends in a backslash")
                    .with_hint("Write a backslash that is part of a value twice."));
            }
            [b'\\', b'0'..=b'7', ..] => number(rest, 1, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => number(rest, 2, 16),
            [b'\\', next, ..] => (ESCAPES.iter().find(|(_, letter)| letter == next).map_or(*next, |pair| pair.0), 2),
            [byte, ..] => (*byte, 1),
        };
        field.push(byte);
        rest = &rest[length..];
    }
    Ok(text.len() - rest.len())
}

/// The byte that an octal or hexadecimal escape stands for, and the escape's length, which is at most four.
fn number(escape: &[u8], prefix_bytes: usize, radix: u32) -> (u8, usize) {
    let digits = escape.iter().take(4).skip(prefix_bytes).map_while(|&digit| char::from(digit).to_digit(radix));
    let (value, length) = digits.fold((0, prefix_bytes), |(value, length), digit| (value * radix + digit, length + 1));
    (value as u8, length)
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, StringArray};
    use proptest::prelude::*;

    use super::*;
    use crate::postgres::value::Column;

    type Rows = Vec<[Option<String>; 2]>;

    fn dialect() -> impl Strategy<Value = Dialect> {
        let syntaxes = vec![
            (Syntax::Text, b'\t', "\\N"),
            (Syntax::Csv { quote: b'"', escape: b'"' }, b',', ""),
            (Syntax::Csv { quote: b'"', escape: b'\\' }, b',', "N"),
            (Syntax::Binary, 0, ""),
        ];
        (prop::sample::select(syntaxes), any::<bool>()).prop_map(|((syntax, delimiter, null), header)| Dialect {
            syntax,
            delimiter,
            null: null.into(),
            header,
            end_marker: true,
        })
    }

    fn read(dialect: Dialect, bytes: &[u8], message_bytes: usize) -> Result<Rows> {
        let mut reader = Reader::new(dialect, &["a", "b"].map(|name| Field::new(name, DataType::Utf8, true)));
        for message in bytes.chunks(message_bytes) {
            reader.push(message);
            assert!(reader.next_batch(false)?.is_none());
        }
        let Some(batch) = reader.next_batch(true)? else { return Ok(Vec::new()) };
        let [a, b] = [0, 1].map(|column| batch.column(column).as_string::<i32>().iter());
        Ok(a.zip(b).map(|(a, b)| [a.map(str::to_owned), b.map(str::to_owned)]).collect())
    }

    #[test]
    fn lines_may_end_in_a_newline_a_carriage_return_or_both() {
        let expected = [["1", "x\r"], ["2", "y"]].map(|row| row.map(|field| Some(field.to_owned())));
        let text = Dialect { syntax: Syntax::Text, ..Dialect::csv() };
        for (dialect, first) in [(Dialect::csv(), "1,\"x\r\""), (text, "1,x\\\r")] {
            for end in ["\n", "\r", "\r\n"] {
                let data = ["a,b", first, "2,y", ""].join(end);
                assert_eq!(read(dialect.clone(), data.as_bytes(), 1).unwrap(), expected, "{data:?}");
            }
        }
        assert_eq!(read(Dialect::csv(), b"a,b\r1,x\n2,y\r", 99).unwrap_err().sqlstate, BAD_FORMAT);
    }

    #[test]
    fn an_end_marker_within_a_line_is_refused() {
        let text = Dialect { syntax: Syntax::Text, header: false, ..Dialect::csv() };
        for data in [r"1,a\.b", r"1,a\.", r"\.,a"] {
            assert_eq!(read(text.clone(), data.as_bytes(), 1).unwrap_err().sqlstate, BAD_FORMAT, "{data}");
        }
        assert_eq!(read(text, br"1,a\\.b", 1).unwrap(), [["1", r"a\.b"].map(|field| Some(field.to_owned()))]);
    }

    #[test]
    fn a_backslash_that_escapes_nothing_is_refused() {
        let text = Dialect { syntax: Syntax::Text, header: false, ..Dialect::csv() };
        for data in [r"1,a\", r"1,\", r"1,\N\", r"1,a\\\"] {
            assert_eq!(read(text.clone(), data.as_bytes(), 1).unwrap_err().sqlstate, BAD_FORMAT, "{data}");
        }
        assert_eq!(read(text, br"1,a\\", 1).unwrap(), [["1", r"a\"].map(|field| Some(field.to_owned()))]);
    }

    #[test]
    fn nothing_may_follow_the_binary_trailer() {
        let binary = Dialect { syntax: Syntax::Binary, ..Dialect::csv() };
        let empty = binary.trailer(0).unwrap();
        assert_eq!(read(binary.clone(), &empty, 1).unwrap(), Rows::new());
        let row_of_nulls = [&[0, 2][..], &[0xff; 8]].concat();
        let negative_count = [&empty[..empty.len() - 1], &[0xfe]].concat();
        for data in [[&empty[..], &row_of_nulls].concat(), negative_count] {
            for message_bytes in [1, 99] {
                assert_eq!(read(binary.clone(), &data, message_bytes).unwrap_err().sqlstate, BAD_FORMAT);
            }
        }
    }

    #[test]
    fn binary_data_with_a_critical_flag_or_a_negative_length_is_refused() {
        let read_one = |flags: u32, extension_bytes: i32, length: i32| {
            let header = [&SIGNATURE[..], &flags.to_be_bytes(), &extension_bytes.to_be_bytes()].concat();
            let data = [&header[..], &[0, 2], &length.to_be_bytes(), &[0xff; 6]].concat();
            read(Dialect { syntax: Syntax::Binary, ..Dialect::csv() }, &data, 1).map_err(|error| error.sqlstate)
        };
        assert_eq!(read_one(0xffff, 0, -1), Ok(vec![[None, None]]));
        for (flags, extension_bytes, length) in [(1 << 16, 0, -1), (1 << 31, 0, -1), (0, -1, -1), (0, 0, -2)] {
            assert_eq!(read_one(flags, extension_bytes, length), Err(BAD_FORMAT));
        }
    }

    #[test]
    fn a_carriage_return_that_ends_only_some_lines_does_not_join_their_rows() {
        for message_bytes in [1, 99] {
            assert_eq!(read(Dialect::csv(), b"a,b\n1\r2,y\n", message_bytes).unwrap_err().sqlstate, BAD_FORMAT);
        }
    }

    proptest! {
        #[test]
        fn what_is_written_reads_back_however_it_is_cut(
            dialect in dialect(),
            rows in prop::collection::vec(prop::array::uniform2(prop::option::of("[\\\\\"N.,\t\n\réx1]{0,4}")), 0..6),
            message_bytes in 1..9usize,
        ) {
            let column = |index: usize| Arc::new(rows.iter().map(|row| row[index].clone()).collect::<StringArray>());
            let columns = [0, 1].map(|index| Column::new(&(column(index) as ArrayRef)).unwrap());
            let mut bytes = dialect.header(["a", "b"].into_iter()).unwrap_or_default();
            (0..rows.len()).for_each(|row| dialect.put_row(&columns, row, row as u64, &mut BytesMut::new(), &mut bytes));
            bytes.extend(dialect.trailer(rows.len() as u64).unwrap_or_default());
            prop_assert_eq!(read(dialect, &bytes, message_bytes).unwrap(), rows);
        }

        #[test]
        fn no_bytes_make_reading_panic(
            dialect in dialect(),
            bytes in prop::collection::vec(prop::sample::select(b"\\\"x7,\t\n\r\0\0\x02\xff".to_vec()), 0..30),
        ) {
            let start = if dialect.syntax == Syntax::Binary { crate::postgres::copy::binary_start(0) } else { b"" };
            read(dialect, &[start, &bytes].concat(), 3).ok();
        }
    }
}
