//! Takes JSON apart one level at a time, and copies only strings that have escapes.

mod scan;

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// Most objects need no second allocation.
const USUAL_ENTRIES: usize = 16;

/// Every entry in order, so that a key which comes twice is seen.
pub struct Object<'a>(pub Vec<(Key<'a>, Raw<'a>)>);

/// One valid value, as it is written.
#[derive(Clone, Copy)]
pub struct Raw<'a>(&'a str);

#[derive(Deserialize)]
pub struct Key<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Debug, thiserror::Error)]
#[error("an escape that is no character")]
pub struct BadEscape;

impl<'a> Raw<'a> {
    pub fn get(self) -> &'a str {
        self.0
    }

    /// What [`text_of`] gives, unless it is null or has escapes.
    #[inline(always)]
    pub fn plain_text(self) -> Option<&'a str> {
        match self.0.as_bytes() {
            [b'n', ..] => None,
            [b'"', inner @ .., _] => (!inner.contains(&b'\\')).then(|| &self.0[1..=inner.len()]),
            _ => Some(self.0),
        }
    }
}

impl<'a> Object<'a> {
    /// `json` must be one object, and nothing more.
    pub fn parse(json: &'a str) -> serde_json::Result<Self> {
        scan::object(json).map_or_else(|| serde_json::from_str(json), Ok)
    }

    /// The value of `key`, unless it is absent or null.
    pub fn get(&self, key: &str) -> Option<Raw<'a>> {
        self.0.iter().rfind(|(Key(own), _)| own == key).map(|(_, value)| *value).filter(|value| value.get() != "null")
    }
}

/// A string without its quotes and escapes, `None` for null, and any other value as it is written.
#[inline]
pub fn text_of(value: Raw<'_>) -> Result<Option<Cow<'_, str>>, BadEscape> {
    match value.plain_text() {
        Some(text) => Ok(Some(Cow::Borrowed(text))),
        None if value.0 == "null" => Ok(None),
        None => serde_json::from_str(value.0).map(|text| Some(Cow::Owned(text))).map_err(|_| BadEscape),
    }
}

impl<'a> Deserialize<'a> for Raw<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        <&RawValue>::deserialize(deserializer).map(|value| Self(value.get()))
    }
}

impl<'a> Deserialize<'a> for Object<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::with_capacity(USUAL_ENTRIES)))
    }
}

impl<'a> Visitor<'a> for Object<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(entry) = entries.next_entry()? {
            self.0.push(entry);
        }
        Ok(self)
    }
}
