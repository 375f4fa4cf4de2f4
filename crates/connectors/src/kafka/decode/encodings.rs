//! How each column is written where no schema says so. No unit or scale is inferred from a column's own type: a count or an
//! encoded string is read as the option `encodings` declares it, or is rejected with what to declare.

use std::collections::BTreeMap;

use repr::TimeZone;
use sql::{Connector, Relation, Result, SqlType, quote_literal, spelled};

use super::columns::Columns;
use super::spelling::{Spelling, Unit};
use super::{Rejection, debezium};
use crate::options::invalid;

const UNITS: &str = "seconds|milliseconds|microseconds|nanoseconds";

#[derive(Clone, Default)]
pub struct Encodings {
    /// By column, with the word that declared it. An array's is that of its items.
    declared: BTreeMap<usize, (String, Spelling)>,
    has_text_decimals: bool,
}

impl Encodings {
    pub fn parse(option: &str, has_text_decimals: bool, table: &Relation) -> Result<Self> {
        let mut declared = BTreeMap::new();
        for (name, word) in Connector::encodings_in(option) {
            let Some((column, field)) = table.schema.column_with_name(&name) else {
                return Err(invalid(format!("the option encodings names \"{name}\", which is no column")));
            };
            let to = SqlType::of_field(field);
            let to = to.item().unwrap_or(&to);
            let spelling = named(word, to).ok_or_else(|| {
                invalid(format!(
                    "the encoding of column \"{name}\" must be one of {}|text",
                    choices(to).trim_end_matches("|text")
                ))
            })?;
            declared.insert(column, (word.to_owned(), spelling));
        }
        Ok(Self { declared, has_text_decimals })
    }

    /// That of a column's values or items, in plain JSON or in Debezium's.
    pub fn spelling(&self, column: usize, is_debezium: bool, columns: &Columns) -> Spelling {
        let to = columns.item_type(column);
        let undeclared =
            |otherwise: Spelling| Spelling::Undeclared(otherwise.into(), self.demand(column, is_debezium, columns));
        match to {
            _ if self.declared.contains_key(&column) => self.declared[&column].1.clone(),
            SqlType::Timestamp(_) if is_debezium => undeclared(Spelling::Timestamp(Unit::Micros)),
            SqlType::Date | SqlType::Time | SqlType::Timestamp(_) | SqlType::Interval => undeclared(Spelling::Text),
            SqlType::Bytea => undeclared(if is_debezium { Spelling::Bytes } else { Spelling::Octets }),
            _ if is_decimal(to) && self.has_text_decimals => Spelling::Text,
            _ if is_decimal(to) && is_debezium => undeclared(Spelling::Decimal { scale: 0 }),
            _ if is_decimal(to) || to.is_numeric() && is_debezium => undeclared(Spelling::Number),
            SqlType::Json | SqlType::Jsonb if !is_debezium => undeclared(Spelling::Json),
            SqlType::Char if is_debezium => Spelling::Padded,
            _ if is_debezium && !debezium::is_understood(to) => Spelling::Unknown,
            _ => Spelling::Text,
        }
    }

    /// That of an interval which Debezium has turned into a count, with a month of 30.4375 days, and a day of 24 hours.
    pub fn of_interval(&self, column: usize, columns: &Columns) -> Spelling {
        if matches!(self.declared.get(&column), Some((_, Spelling::Duration(_)))) {
            return Spelling::Duration(Unit::Micros);
        }
        let demand = format!(
            "To keep them, give Debezium interval.handling.mode=string. To store it as a length of time, {}.",
            self.setting(|it| (it == column).then_some("microseconds"), columns)
        );
        let reason = "an interval that Debezium sends without its months and days".into();
        Spelling::Undeclared(Spelling::Text.into(), Rejection { reason, demand: Some(demand) })
    }

    fn demand(&self, column: usize, is_debezium: bool, columns: &Columns) -> Rejection {
        if matches!(columns.item_type(column), SqlType::Json | SqlType::Jsonb) {
            let [text, json] = ["text", "json"].map(|word| self.setting(|it| (it == column).then_some(word), columns));
            let demand =
                format!("If such a string holds the document, as Debezium's does, {text}. If it is a string, {json}.");
            return Rejection {
                reason: "which may be a string, or a document within one".into(),
                demand: Some(demand),
            };
        }
        // One statement is to mend all the columns that Debezium encodes by default.
        let lacks = |it: usize| match columns.item_type(it) {
            _ if it == column || !is_debezium || !columns.is_filled(it) || self.declared.contains_key(&it) => {
                it == column
            }
            SqlType::Date | SqlType::Time | SqlType::Timestamp(TimeZone::Without) | SqlType::Bytea => true,
            SqlType::Numeric if columns.table.type_modifier(columns.table.schema.field(it).name()).is_none() => false,
            to => is_decimal(to) && !self.has_text_decimals,
        };
        let setting = self.setting(|it| lacks(it).then(|| choices(columns.item_type(it))), columns);
        let demand = format!(
            "Say how the producer writes it, keeping one of each choice: {setting}. Any N is the upstream column's scale. If \
            a column's values are written as in SQL, so that this one is a mistake, its encoding is text."
        );
        Rejection { reason: "but no schema says how that is encoded".into(), demand: Some(demand) }
    }

    /// The statement that keeps what is declared, and adds `more`.
    fn setting(&self, more: impl Fn(usize) -> Option<&'static str>, columns: &Columns) -> String {
        let entries = columns.table.schema.fields().iter().enumerate().filter_map(|(column, field)| {
            let word = more(column).or(self.declared.get(&column).map(|(word, _)| word.as_str()))?;
            Some(format!("{} {word}", spelled(field.name())))
        });
        columns.setting(&format!("encodings = {}", quote_literal(&Vec::from_iter(entries).join(", "))))
    }
}

pub fn is_decimal(to: &SqlType) -> bool {
    matches!(to, SqlType::Decimal(..) | SqlType::Numeric) || matches!(to, SqlType::Opaque(name) if &**name == "money")
}

fn choices(to: &SqlType) -> &'static str {
    match to {
        SqlType::Date => "days|milliseconds",
        SqlType::Bytea => "base64|hex",
        SqlType::Json | SqlType::Jsonb => "json|text",
        _ if to.is_numeric() || is_decimal(to) => "scale(N)",
        _ => UNITS,
    }
}

fn named(word: &str, to: &SqlType) -> Option<Spelling> {
    let unit = UNITS.split('|').zip([Unit::Seconds, Unit::Millis, Unit::Micros, Unit::Nanos]).find(|it| it.0 == word);
    match (to, word) {
        (_, "text") => Some(Spelling::Text),
        (SqlType::Json | SqlType::Jsonb, _) => (word == "json").then_some(Spelling::Json),
        (SqlType::Date | SqlType::Timestamp(_), "days") => Some(Spelling::Days),
        (SqlType::Date | SqlType::Timestamp(_), _) => Some(Spelling::Timestamp(unit?.1)),
        (SqlType::Time, _) => Some(Spelling::Time(unit?.1)),
        (SqlType::Bytea, "base64") => Some(Spelling::Bytes),
        (SqlType::Bytea, _) => (word == "hex").then_some(Spelling::Hex),
        _ if to.is_numeric() || is_decimal(to) => {
            Some(Spelling::Decimal { scale: word.strip_prefix("scale(")?.strip_suffix(')')?.parse().ok()? })
        }
        _ => Some(Spelling::Duration(unit?.1)),
    }
}
