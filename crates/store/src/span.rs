//! The algebra of what a file holds: rectangles of places and times.

use trace::{PlaceRange, PlaceSet, Time};

use crate::error::{Damage, Harm};
use crate::record::RecordFile;

/// The updates in `places` with times in (`after`, `through`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub places: PlaceSet,
    pub after: Time,
    pub through: Time,
}

impl Span {
    pub fn new(places: impl Into<PlaceSet>, after: Time, through: Time) -> Self {
        Self { places: places.into(), after, through }
    }

    pub fn damaged_in(self, file: &RecordFile) -> Damage {
        Damage { path: file.path(), harm: Harm::Corrupt, places: self.places, after: self.after, through: self.through }
    }

    fn is_empty(&self) -> bool {
        self.after >= self.through || self.places.is_empty()
    }

    fn intersection(&self, other: &Self) -> Option<Self> {
        let (after, through) = (self.after.max(other.after), self.through.min(other.through));
        let both = (after < through).then(|| Self::new(self.places.intersection(&other.places), after, through));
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
            Some(last) if last.through == span.after && last.places == span.places => last.through = span.through,
            _ => self.0.push(span),
        }
    }

    pub fn remove(&mut self, removed: &Span) {
        if self.iter().all(|span| span.through <= removed.after || removed.through <= span.after) {
            return;
        }
        for span in std::mem::take(&mut self.0) {
            let Some(both) = span.intersection(removed) else {
                self.add(span);
                continue;
            };
            self.add(Span::new(both.places.clone(), span.after, both.after));
            self.add(Span::new(span.places.difference(&both.places), span.after, span.through));
            self.add(Span::new(both.places, both.through, span.through));
        }
    }

    pub fn within(&self, bounds: &Span) -> Self {
        Self(self.iter().filter_map(|span| span.intersection(bounds)).collect())
    }

    /// The places held at any time.
    pub fn places(&self) -> PlaceSet {
        self.iter().flat_map(|span| span.places.ranges()).copied().collect()
    }

    /// Whether each place of `range` is held at some time.
    pub fn covers(&self, range: PlaceRange) -> bool {
        self.iter().any(|span| span.places.overlaps(range)) && self.places().covers(range)
    }

    /// The places held at `time`.
    pub fn places_at(&self, time: Time) -> PlaceSet {
        let current = self.iter().filter(|span| span.after < time && time <= span.through);
        current.flat_map(|span| span.places.ranges()).copied().collect()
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
