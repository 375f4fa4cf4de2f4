//! Joins a key's texts into one, whose length is bounded whatever the counts are.
//!
//! While the history is replayed, each row's bytes are kept in prefix sums. So a time costs the length of its text, and
//! next to nothing while that would be too long.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Builder, StringBuilder};
use repr::Time;

use super::history::{Chosen, Histories, Replay, Row};
use super::outputs::Outputs;
use super::portions::{GATHERED_BYTES, Portions, Position};
use super::prefix_sums::PrefixSums;
use super::task::Meter;
use crate::fault::Result;
use crate::plan::MAX_CONCATENATED_BYTES;
use crate::span::Span;

pub(super) async fn reduce(histories: Histories, span: Span, out: &mut Outputs) -> Result<()> {
    let Histories { portions, mut rows, keys } = histories;
    let mut replay = Replay::default();
    let mut weights = Weights::default();
    let mut texts = Texts::default();
    for key in keys {
        let rows = &mut rows[key];
        replay.reset(rows.len(), &mut out.meter).await;
        weights.bytes.reset(rows.len(), &mut out.meter).await;
        weights.texts.reset(rows.len(), &mut out.meter).await;
        let mut copies = 0_i128;
        let mut shown = None;
        while let Some(time) = replay.advance(rows, &portions, &mut out.meter).await? {
            for change in &replay.changes {
                copies += i128::from(change.gain);
                if let Some([delimiter, text]) = parts(&portions, rows[change.row]) {
                    weights.texts.add(change.row, change.gain.into());
                    weights.bytes.add(change.row, i128::from(change.gain) * (delimiter.len() + text.len()) as i128);
                }
                out.meter.spend(1).await;
            }
            let joined = match copies {
                0 => None,
                _ => Some(weights.join(rows, &replay, &portions, &mut out.meter).await),
            };
            if Some(time) > span.lower && joined != shown {
                for (joined, diff) in [(&shown, -1), (&joined, 1)] {
                    joined.iter().for_each(|joined| texts.push(rows[0].position(), joined, time, diff));
                    if texts.chosen.len() >= portions.rows_at_once() || texts.size_bytes() >= GATHERED_BYTES {
                        texts.give(&portions, span, out).await?;
                    }
                }
            }
            shown = joined;
        }
    }
    texts.give(&portions, span, out).await
}

/// A row's delimiter and its text, unless the text is NULL.
fn parts(portions: &Portions, row: Row) -> Option<[&str; 2]> {
    let Position { portion, update } = row.position();
    let values = &portions.all[portion as usize].columns[portions.key_columns..];
    let value = |column: usize| {
        let texts = values[column].as_string::<i32>();
        texts.is_valid(update as usize).then(|| texts.value(update as usize))
    };
    Some([value(1).unwrap_or_default(), value(0)?])
}

/// One key's output values.
#[derive(PartialEq, Eq)]
struct Joined {
    bytes: i64,
    text: Option<String>,
}

/// What each of a key's rows adds to its text.
#[derive(Default)]
struct Weights {
    bytes: PrefixSums,
    /// The copies of a text that is not NULL, though it may be empty.
    texts: PrefixSums,
}

impl Weights {
    async fn join(&self, rows: &[Row], replay: &Replay, portions: &Portions, meter: &mut Meter) -> Joined {
        let bytes = self.bytes.before(rows.len()).try_into().unwrap_or(i64::MAX);
        let first = rows.get(self.texts.next_nonzero(0)).and_then(|&row| parts(portions, row));
        let Some([first_delimiter, _]) = first.filter(|_| bytes <= MAX_CONCATENATED_BYTES) else {
            return Joined { bytes, text: None };
        };
        let mut joined = String::with_capacity(bytes as usize);
        while joined.len() < bytes as usize {
            let row = self.bytes.find(joined.len() as u128);
            let parts = parts(portions, rows[row]).expect("a row that adds bytes has a text");
            match replay.count(row) {
                1 => joined.extend(parts),
                copies => joined.push_str(&parts.concat().repeat(copies as usize)),
            }
            meter.spend(1).await;
        }
        joined.drain(..first_delimiter.len());
        meter.spend_bytes(joined.len()).await;
        Joined { bytes, text: Some(joined) }
    }
}

/// Output updates that wait to be given.
#[derive(Default)]
struct Texts {
    chosen: Chosen,
    texts: StringBuilder,
    lengths: Int64Builder,
}

impl Texts {
    fn push(&mut self, key: Position, joined: &Joined, time: Time, diff: i64) {
        self.chosen.push(key, time, diff);
        self.texts.append_option(joined.text.as_deref());
        self.lengths.append_value(joined.bytes);
    }

    fn size_bytes(&self) -> usize {
        self.texts.values_slice().len()
    }

    async fn give(&mut self, portions: &Portions, span: Span, out: &mut Outputs) -> Result<()> {
        let values: [ArrayRef; 2] = [Arc::new(self.texts.finish()), Arc::new(self.lengths.finish())];
        out.push_rows(self.chosen.take(portions, values.into(), span)?).await
    }
}
