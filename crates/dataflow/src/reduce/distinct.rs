//! Reducers that go by each row's own count. They hold nothing but that count, however large a key is.

use arrow::array::UInt32Array;
use trace::{Times, Updates};

use super::keys::{continues, runs};
use crate::fault::Result;
use crate::span::Span;

/// Turns histories in batch order into the changes of their rows' counts, each cut to between zero and a maximum.
pub(super) struct Clamp {
    max_count: i64,
    /// The last update, whose row may go on in the next portion, and that row's count.
    last: Option<Updates>,
    count: i64,
}

impl Clamp {
    pub fn new(max_count: i64) -> Clamp {
        Clamp { max_count, last: None, count: 0 }
    }

    /// `history` must not be empty.
    pub fn push(&mut self, history: &Updates, span: Span) -> Result<Updates> {
        let columns = history.columns.len();
        let is_continued = self.last.as_ref().map_or(Ok(false), |last| continues(last, history, columns))?;
        let mut changed = Vec::new();
        let mut diffs = Vec::new();
        for row in runs(&history.columns, history.len())? {
            if row.start > 0 || !is_continued {
                self.count = 0;
            }
            for update in row {
                let before = self.count.clamp(0, self.max_count);
                self.count = self.count.checked_add(history.diffs[update]).ok_or(trace::Error::Overflow)?;
                let diff = self.count.clamp(0, self.max_count) - before;
                if diff != 0 && Some(history.times.get(update)) > span.lower {
                    changed.push(update as u32);
                    diffs.push(diff);
                }
            }
        }
        self.last = Some(history.slice(history.len() - 1, 1));
        let changed = history.take(&UInt32Array::from(changed))?;
        let times = if span.is_instant() { Times::One(span.upper) } else { changed.times };
        Ok(Updates::new(changed.columns, times, diffs))
    }
}
