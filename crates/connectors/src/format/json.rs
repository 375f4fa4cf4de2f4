//! Takes JSON apart one level at a time, and copies only strings that have escapes.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// Most objects need no second allocation.
const USUAL_ENTRIES: usize = 16;

/// Every entry in order, so that a key which comes twice is seen.
pub struct Object<'a>(pub Vec<(Key<'a>, &'a RawValue)>);

#[derive(Deserialize)]
pub struct Key<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Debug, thiserror::Error)]
#[error("an escape that is no character")]
pub struct BadEscape;

impl<'a> Object<'a> {
    /// The value of `key`, unless it is absent or null.
    pub fn get(&self, key: &str) -> Option<&'a RawValue> {
        self.0.iter().rfind(|(Key(own), _)| own == key).map(|(_, value)| *value).filter(|value| value.get() != "null")
    }
}

/// A string without its quotes and escapes, `None` for null, and any other value as it is written.
#[inline]
pub fn text_of(value: &RawValue) -> Result<Option<Cow<'_, str>>, BadEscape> {
    let json = value.get();
    Ok(match json.as_bytes()[0] {
        b'n' => None,
        b'"' if json.contains('\\') => Some(Cow::Owned(serde_json::from_str(json).map_err(|_| BadEscape)?)),
        b'"' => Some(Cow::Borrowed(&json[1..json.len() - 1])),
        _ => Some(Cow::Borrowed(json)),
    })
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
