//! The algebra of what a file holds: rectangles of key hashes and times.

use repr::{HashRange, HashRanges, Time};

use crate::error::{Damage, Harm};
use crate::record::RecordFile;

/// The updates in `key_hashes` with times in (`after`, `through`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub key_hashes: HashRanges,
    pub after: Time,
    pub through: Time,
}

impl Span {
    pub fn new(key_hashes: impl Into<HashRanges>, after: Time, through: Time) -> Self {
        Self { key_hashes: key_hashes.into(), after, through }
    }

    pub fn damaged_in(self, file: &RecordFile) -> Damage {
        Damage {
            path: file.path(),
            harm: Harm::Corrupt,
            key_hashes: self.key_hashes,
            after: self.after,
            through: self.through,
        }
    }

    fn is_empty(&self) -> bool {
        self.after >= self.through || self.key_hashes.is_empty()
    }

    fn intersection(&self, other: &Self) -> Option<Self> {
        let (after, through) = (self.after.max(other.after), self.through.min(other.through));
        let both =
            (after < through).then(|| Self::new(self.key_hashes.intersection(&other.key_hashes), after, through));
        both.filter(|both| !both.is_empty())
    }
}

/// A union of spans, none of them empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spans(Vec<Span>);

impl Spans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Span> {
        self.0.iter()
    }

    /// An unbroken run of ticks takes the room of one span.
    pub fn add(&mut self, span: Span) {
        match self.0.last_mut() {
            _ if span.is_empty() => {}
            Some(last) if last.through == span.after && last.key_hashes == span.key_hashes => {
                last.through = span.through
            }
            _ => self.0.push(span),
        }
    }

    pub fn remove(&mut self, removed: &Span) {
        if !self.meets(removed) {
            return;
        }
        for span in std::mem::take(&mut self.0) {
            let Some(both) = span.intersection(removed) else {
                self.add(span);
                continue;
            };
            self.add(Span::new(both.key_hashes.clone(), span.after, both.after));
            self.add(Span::new(span.key_hashes.difference(&both.key_hashes), span.after, span.through));
            self.add(Span::new(both.key_hashes, both.through, span.through));
        }
    }

    /// Whether any of it is [within](Self::within) `bounds`. Most files have none, and are asked often.
    pub fn meets(&self, bounds: &Span) -> bool {
        self.iter().any(|span| {
            span.after.max(bounds.after) < span.through.min(bounds.through)
                && span.key_hashes.ranges().iter().any(|range| bounds.key_hashes.overlaps(*range))
        })
    }

    pub fn within(&self, bounds: &Span) -> Self {
        Self(self.iter().filter_map(|span| span.intersection(bounds)).collect())
    }

    /// The key hashes held at any time.
    pub fn key_hashes(&self) -> HashRanges {
        self.iter().flat_map(|span| span.key_hashes.ranges()).copied().collect()
    }

    /// Whether each key hash of `range` is held at some time.
    pub fn covers(&self, range: HashRange) -> bool {
        self.iter().any(|span| span.key_hashes.overlaps(range)) && self.key_hashes().covers(range)
    }

    /// The key hashes held at `time`.
    pub fn key_hashes_at(&self, time: Time) -> HashRanges {
        let current = self.iter().filter(|span| span.after < time && time <= span.through);
        current.flat_map(|span| span.key_hashes.ranges()).copied().collect()
    }

    pub fn through(&self) -> Time {
        self.iter().map(|span| span.through).max().unwrap_or(Time::MIN)
    }
}

impl From<Span> for Spans {
    fn from(span: Span) -> Self {
        let mut spans = Self::default();
        spans.add(span);
        spans
    }
}
