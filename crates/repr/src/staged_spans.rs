//! The stretches of time in which a table took a staged write: one that is too large for a tick, and yet takes effect at one time.
//!
//! Its parts are stored as ordinary updates, each at its own tick's time, while nobody else may write to the table. Readers
//! take every time in the span for its end. So none of it shows until the span is closed, and then all of it does.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Time;

/// Updates later than `after`, up to `until`, take effect at `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedSpan {
    pub after: Time,
    /// [`Time::MAX`] while the span is open.
    pub until: Time,
}

/// One table's spans, in order. They don't overlap. Cheap to clone, and free if there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StagedSpans(Option<Arc<[StagedSpan]>>);

impl FromIterator<StagedSpan> for StagedSpans {
    fn from_iter<I: IntoIterator<Item = StagedSpan>>(spans: I) -> Self {
        let spans = Vec::from_iter(spans);
        assert!(spans.is_sorted_by(|first, next| first.until <= next.after), "{spans:?} overlap");
        Self((!spans.is_empty()).then(|| spans.into()))
    }
}

impl StagedSpans {
    pub fn all(&self) -> &[StagedSpan] {
        self.0.as_deref().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn is_open(&self) -> bool {
        self.all().last().is_some_and(|span| span.until == Time::MAX)
    }

    /// The same spans, with any that is open closed at `until`.
    pub fn closed_at(&self, until: Time) -> Self {
        self.all().iter().map(|&span| StagedSpan { until: span.until.min(until), ..span }).collect()
    }

    /// When an update that is stored at `time` takes effect.
    pub fn effective_time(&self, time: Time) -> Time {
        self.ending_after(time).filter(|span| span.after < time).map_or(time, |span| span.until)
    }

    /// The latest stored time that has taken effect by `time`.
    pub fn visible_through(&self, time: Time) -> Time {
        match self.all().last() {
            Some(open) if open.until == Time::MAX && open.after < time => open.after,
            _ => self.ending_after(time).map_or(time, |span| span.after.min(time)),
        }
    }

    /// Whether some time from `min` to `max` takes effect later than it says.
    pub fn moves_any(&self, min: Time, max: Time) -> bool {
        self.ending_after(min).is_some_and(|span| span.after < max)
    }

    /// The first span that ends later than `time`.
    fn ending_after(&self, time: Time) -> Option<&StagedSpan> {
        self.all().get(self.all().partition_point(|span| span.until <= time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_time_is_visible_exactly_from_when_it_takes_effect() {
        let span = |after, until| StagedSpan { after: Time(after), until: Time(until) };
        let spans = StagedSpans::from_iter([span(2, 5), span(5, 7), span(9, u64::MAX)]);
        let effective = Vec::from_iter((1..=10).map(|time| spans.effective_time(Time(time)).0));
        assert_eq!(effective, [1, 2, 5, 5, 5, 7, 7, 8, 9, u64::MAX]);
        for (stored, read) in (0..12).flat_map(|stored| (0..12).map(move |read| (Time(stored), Time(read)))) {
            assert_eq!(stored <= spans.visible_through(read), spans.effective_time(stored) <= read);
        }
    }
}
