//! Translates a value in Avro to JSON, by the schema that it was written with.
//!
//! Nothing is lost or judged on the way: a number keeps its digits, and bytes, dates and times are text as SQL writes them.
//! Only its column decides whether a value fits, so a field that has no column can't reject its message.

mod columns;
mod registry;
mod schema;

use std::fmt::{self, Write};

use arrow::datatypes::IntervalMonthDayNano;
use sql::{SqlType, print};

pub use self::registry::{Registry, unframed};
use self::schema::{Content, Schema, Type};
use super::Reason;
use super::columns::Columns;
use super::spelling::decimal;

/// A null takes no bytes, so a short message could have an array of any length. Its JSON may be this many times as long,
const MAX_GROWTH: usize = 1024;
/// within these bounds.
const JSON_BYTES: (usize, usize) = (1 << 20, 64 << 20);
const MAX_DEPTH: usize = 200;
const TOO_SHORT: &str = "it is too short";

/// What becomes of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// One of Debezium's, which has rows in it.
    Event,
    Row,
    Key,
    /// A number of any type but the next.
    Number,
    Double,
    Other,
}

struct Translation<'a> {
    schema: &'a Schema,
    columns: &'a mut Columns,
    rest: &'a [u8],
    json: String,
    max_bytes: usize,
}

fn to_json(schema: &Schema, avro: &[u8], role: Role, columns: &mut Columns) -> Result<String, Reason> {
    let max_bytes = avro.len().saturating_mul(MAX_GROWTH).clamp(JSON_BYTES.0, JSON_BYTES.1);
    let json = String::with_capacity(4 * avro.len());
    let mut translation = Translation { schema, columns, rest: avro, json, max_bytes };
    translation.value(schema.root, role, 0)?;
    if translation.rest.is_empty() { Ok(translation.json) } else { Err("it is too long".into()) }
}

impl<'a> Translation<'a> {
    fn value(&mut self, of_type: usize, role: Role, depth: usize) -> Result<(), Reason> {
        if depth > MAX_DEPTH || self.json.len() > self.max_bytes {
            return Err("it has too many values, or they are nested too deeply".into());
        }
        match &self.schema.types[of_type] {
            Type::Null => self.json.push_str("null"),
            Type::Boolean => match self.fixed()? {
                [0] => self.json.push_str("false"),
                [1] => self.json.push_str("true"),
                _ => return Err("it has a boolean that is neither true nor false".into()),
            },
            Type::Integer(_) => self.integer().map(|number| _ = write!(self.json, "{number}"))?,
            Type::Float => match f32::from_le_bytes(self.fixed()?) {
                real if role == Role::Double => self.float(real.into(), role, |it| print::double(it, real.into())),
                real => self.float(real.into(), role, |json| print::real(json, real)),
            },
            Type::Double => {
                let double = f64::from_le_bytes(self.fixed()?);
                self.float(double, role, |json| print::double(json, double));
            }
            Type::String => self.text().map(|text| self.put_string(text))?,
            &Type::Bytes(length, content) => self.bytes(length, content)?,
            Type::Date => {
                let days = self.integer()?.try_into().map_err(|_| "it has an int of more than 32 bits")?;
                self.quoted(|json| print::date(json, days));
            }
            &Type::Time(unit) => self.count(|count| unit.time(count))?,
            &Type::Timestamp { unit, is_local } => self.count(|count| unit.timestamp(count, is_local))?,
            Type::Enum(symbols) => self.one_of(symbols).map(|symbol| self.put_string(symbol))?,
            Type::Union(variants) => self.one_of(variants).and_then(|&it| self.value(it, role, depth + 1))?,
            &Type::Array(items) => self.blocks(['[', ']'], |it| it.value(items, role, depth + 1))?,
            &Type::Map(values) => self.blocks(['{', '}'], |it| {
                let key = it.text()?;
                it.entry(key, 0, values, role, depth)
            })?,
            Type::Record(fields) => {
                self.json.push('{');
                for (index, (name, of_type)) in fields.iter().enumerate() {
                    self.json.extend((index > 0).then_some(','));
                    self.entry(name, index, *of_type, role, depth)?;
                }
                self.json.push('}');
            }
        }
        Ok(())
    }

    /// The entry at `index` of an object that has the role `outer`.
    fn entry(&mut self, key: &str, index: usize, of_type: usize, outer: Role, depth: usize) -> Result<(), Reason> {
        let column = matches!(outer, Role::Row | Role::Key).then(|| self.columns.position(key, index)).flatten();
        let role = match column.map(|column| self.columns.item_type(column)) {
            Some(SqlType::Float64) => Role::Double,
            Some(to) if to.is_numeric() => Role::Number,
            _ if outer == Role::Event && matches!(key, "before" | "after") => Role::Row,
            _ => Role::Other,
        };
        self.put_string(key);
        self.json.push(':');
        self.value(of_type, role, depth + 1)
    }

    /// Arrays and maps come in blocks, each after its count of items. A negative count is followed by the block's size.
    fn blocks(
        &mut self,
        [opening, closing]: [char; 2],
        item: impl Fn(&mut Self) -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        self.json.push(opening);
        let start = self.json.len();
        while let count @ (..=-1 | 1..) = self.integer()? {
            if count < 0 {
                self.integer()?;
            }
            for _ in 0..count.unsigned_abs() {
                self.json.extend((self.json.len() > start).then_some(','));
                item(self)?;
            }
        }
        self.json.push(closing);
        Ok(())
    }

    /// The `shortest` text of a large float ends in zeros that are not its value's.
    fn float(&mut self, value: f64, role: Role, shortest: impl FnOnce(&mut String) -> fmt::Result) {
        if !value.is_finite() {
            self.quoted(shortest);
        } else if matches!(role, Role::Number | Role::Key) && value.fract() == 0.0 {
            _ = write!(self.json, "{value:.0}");
        } else {
            _ = shortest(&mut self.json);
        }
    }

    fn bytes(&mut self, length: Option<usize>, content: Content) -> Result<(), Reason> {
        match content {
            Content::Plain => {
                let bytes = self.take(length)?;
                self.quoted(|json| json.write_char('\\').and_then(|()| print::bytes(json, bytes)));
            }
            Content::Decimal { scale } => {
                let digits = decimal(self.take(length)?, scale).map_err(|what| format!("it has {what}"))?;
                self.json.push_str(&digits);
            }
            Content::Uuid => {
                let it = format!("{:032x}", u128::from_be_bytes(self.fixed()?));
                self.put_string(&[&it[..8], &it[8..12], &it[12..16], &it[16..20], &it[20..]].join("-"));
            }
            Content::Duration => {
                let [months, days, ms] = [self.fixed()?, self.fixed()?, self.fixed()?].map(u32::from_le_bytes);
                self.quoted(|json| match (months.try_into(), days.try_into()) {
                    (Ok(months), Ok(days)) => {
                        print::interval(json, IntervalMonthDayNano::new(months, days, i64::from(ms) * 1_000_000))
                    }
                    _ => write!(json, "{months} months {days} days {ms} milliseconds"),
                });
            }
        }
        Ok(())
    }

    fn count(&mut self, text: impl Fn(i64) -> Result<String, Reason>) -> Result<(), Reason> {
        self.integer().map(|count| self.put_string(&text(count).unwrap_or_else(|_| format!("{count} (out of range)"))))
    }

    fn put_string(&mut self, text: &str) {
        if text.bytes().any(|byte| matches!(byte, ..b' ' | b'"' | b'\\')) {
            _ = write!(self.json, "{}", serde_json::Value::from(text));
        } else {
            self.json.extend(["\"", text, "\""]);
        }
    }

    fn quoted(&mut self, print: impl FnOnce(&mut String) -> fmt::Result) {
        self.json.push('"');
        _ = print(&mut self.json);
        self.json.push('"');
    }

    fn text(&mut self) -> Result<&'a str, Reason> {
        str::from_utf8(self.take(None)?).map_err(|_| "it has a string that is not UTF-8".into())
    }

    fn one_of<T>(&mut self, choices: &'a [T]) -> Result<&'a T, Reason> {
        let index = usize::try_from(self.integer()?).ok();
        Ok(index.and_then(|index| choices.get(index)).ok_or("it has a variant or a symbol that the schema lacks")?)
    }

    /// Seven bits to a byte, the lowest first, and of those the first is the sign.
    fn integer(&mut self) -> Result<i64, Reason> {
        let mut bits = 0_u64;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.fixed()?;
            bits |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && bits >> shift == u64::from(byte) {
                return Ok((bits >> 1).cast_signed() ^ -(bits & 1).cast_signed());
            }
        }
        Err("it has an integer of more than 64 bits".into())
    }

    fn fixed<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], Reason> {
        let (bytes, rest) = self.rest.split_first_chunk().ok_or(TOO_SHORT)?;
        self.rest = rest;
        Ok(*bytes)
    }

    /// Without a `length`, that comes first.
    fn take(&mut self, length: Option<usize>) -> Result<&'a [u8], Reason> {
        let length = if let Some(length) = length { length } else { self.integer()?.try_into().unwrap_or(usize::MAX) };
        Ok(self.rest.split_off(..length).ok_or(TOO_SHORT)?)
    }
}
