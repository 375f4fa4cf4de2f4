//! The functions that can make a text many times longer. Its length is checked before it is allocated.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use serde::{Deserialize, Serialize};

use super::Room;
use super::room::count_steps;
use crate::Result;

/// Each match is found twice and copied by itself, which takes some tens of nanoseconds however short it is.
const STEPS_PER_SUBSTITUTION: usize = 64;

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
    pub(super) fn apply(self, [fillers, counts, texts]: [&ArrayRef; 3], mut room: Room) -> Result<ArrayRef> {
        let rows = fillers.as_string::<i32>().iter().zip(counts.as_primitive::<Int64Type>());
        let filled = rows.zip(texts.as_string::<i32>()).map(|row| match row {
            ((Some(filler), Some(count)), Some(text)) => {
                self.fill(filler, count.max(0) as usize, text, &mut room).map(Some)
            }
            _ => Ok(None),
        });
        let filled = filled.collect::<Result<Vec<_>>>()?;
        room.column(&filled)
    }

    fn fill(self, filler: &str, count: usize, text: &str, room: &mut Room) -> Result<String> {
        if self == Self::Repeat {
            return room.grow(text.len(), 0, text.len().saturating_mul(count)).map(|()| text.repeat(count));
        }
        let kept = first(text, count);
        let (missing, filler_characters) = (count - kept.chars().count(), filler.chars().count().max(1));
        let (times, rest) = (missing / filler_characters, first(filler, missing % filler_characters));
        room.grow(text.len(), 0, filler.len().saturating_mul(times).saturating_add(rest.len() + kept.len()))?;
        let whole = filler.repeat(times);
        Ok(if self == Self::Before { [&whole, rest, kept] } else { [kept, &whole, rest] }.concat())
    }
}

fn first(text: &str, characters: usize) -> &str {
    if text.len() <= characters {
        return text;
    }
    text.char_indices().nth(characters).map_or(text, |(end, _)| &text[..end])
}

pub(super) fn substitute([olds, news, texts]: [&ArrayRef; 3], mut room: Room) -> Result<ArrayRef> {
    let rows = olds.as_string::<i32>().iter().zip(news.as_string::<i32>()).zip(texts.as_string::<i32>());
    let substituted = rows.map(|row| {
        let ((Some(old), Some(new)), Some(text)) = row else { return Ok(None) };
        let found = if old.is_empty() { 0 } else { text.matches(old).count() };
        count_steps(found * STEPS_PER_SUBSTITUTION)?;
        room.grow(text.len(), 0, text.len() - found * old.len() + found * new.len())?;
        Ok(Some(text.replacen(old, new, found)))
    });
    let substituted = substituted.collect::<Result<Vec<_>>>()?;
    room.column(&substituted)
}
