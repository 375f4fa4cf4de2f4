//! The functions that make a text as long as a number says. The length is checked before anything is allocated.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use arrow::datatypes::Int64Type;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, SqlState};

const MAX_TEXT_BYTES: usize = 16 << 20;
/// A view tries a batch that fails again in parts, so there this limit fails no row.
const MAX_BATCH_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fill {
    /// `lpad`.
    Before,
    /// `rpad`.
    After,
    /// `repeat`, which has no use for a filler.
    Repeat,
}

impl Fill {
    pub(super) fn apply(self, fillers: &ArrayRef, counts: &ArrayRef, texts: &ArrayRef) -> Result<ArrayRef> {
        let rows = fillers.as_string::<i32>().iter().zip(counts.as_primitive::<Int64Type>());
        let mut filled = StringBuilder::new();
        for ((filler, count), text) in rows.zip(texts.as_string::<i32>()) {
            let room_bytes = MAX_TEXT_BYTES.min(MAX_BATCH_BYTES.saturating_sub(filled.values_slice().len()));
            let fill = |((filler, count), text): ((&str, i64), &str)| {
                self.fill(filler, count.max(0) as usize, text, room_bytes).ok_or_else(|| {
                    Error::new(SqlState::LIMIT_EXCEEDED, "requested length too large")
                        .with_hint("repeat(), lpad() and rpad() make at most 16 MiB for one row.")
                })
            };
            filled.append_option(filler.zip(count).zip(text).map(fill).transpose()?);
        }
        Ok(Arc::new(filled.finish()))
    }

    fn fill(self, filler: &str, count: usize, text: &str, room_bytes: usize) -> Option<String> {
        if self == Self::Repeat {
            return (text.len().saturating_mul(count) <= room_bytes).then(|| text.repeat(count));
        }
        let kept = || text.chars().take(count);
        let missing = if filler.is_empty() { 0 } else { count - kept().count() };
        let padding = filler.chars().cycle().take(missing);
        (missing.saturating_mul(char::MAX.len_utf8()) <= room_bytes).then(|| match self {
            Self::Before => padding.chain(kept()).collect(),
            _ => kept().chain(padding).collect(),
        })
    }
}
