//! A shard's *tail*: what has changed in its views since its last snapshot, as a replica keeps it in memory.
//!
//! For each view it is a list of segments, each with all the view's updates between two committed times, at their own
//! times. So a snapshot and any prefix of the list are the view, with its history, as the owner had it at the prefix's end.
//!
//! A [`Layout`] and the committed tables decide what a view's spines hold. A segment therefore follows whatever ends
//! within its times with the same layout, whichever owner or generation made either. Nothing's safety depends on a tail:
//! where one ends early, the rest is computed from the inputs' history.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use repr::{ArrangementId, HashRange, Time};
use serde::{Deserialize, Serialize};
use trace::{Batch, Read, Schema, Snapshot};

use super::Worker;
use super::derive::{SpineChanges, SpineName};
use super::image::{ArrangementImage, Image, SavedView, SavedViews};
use crate::layout::Layout;
use crate::part::Part;

/// The tail of one shard. Its clones share their chunks.
#[derive(Clone, Default)]
pub struct Tail {
    views: BTreeMap<ArrangementId, VecDeque<TailSegment>>,
    size_bytes: usize,
}

/// How far a replica has each view of a shard, in its snapshots and its tail.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TailEnds(BTreeMap<ArrangementId, ViewEnd>);

/// What an owner sends to a replica whose [`TailEnds`] it knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TailExtension(BTreeMap<ArrangementId, TailSegment>);

/// A shard of a view that is complete through its layout's frontier, and can be read from `since`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ViewEnd {
    pub layout: Layout,
    pub since: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TailSegment {
    after: Time,
    end: ViewEnd,
    /// The chunks of one batch for each of the view's spines.
    parts: Vec<Vec<Bytes>>,
}

impl ViewEnd {
    fn of(view: &SavedView) -> Option<ViewEnd> {
        Some(ViewEnd { layout: view.layout.as_of(view.complete_through?), since: view.since })
    }

    fn time(&self) -> Time {
        self.layout.frontier
    }

    /// Segments keep every time, so history is lost only where the `later` layout has forgotten a split. An owner that
    /// has let its own history go thus denies none to the shards that have no tail.
    fn followed_by(&self, later: &ViewEnd) -> ViewEnd {
        let knows_all_splits = self.layout.leads_to(&later.layout, self.since);
        let since = if knows_all_splits { self.since } else { self.since.max(later.since) };
        ViewEnd { layout: later.layout.clone(), since }
    }

    fn leads_to(&self, later: &ViewEnd) -> bool {
        self.time() < later.time() && self.layout.leads_to(&later.layout, self.since.max(later.since))
    }
}

impl TailSegment {
    /// `None` if the view has come no further than `known`, can't tell what has changed since, or has over `max_bytes` to tell.
    fn of(view: &ArrangementImage, range: HashRange, known: &ViewEnd, max_bytes: usize) -> Option<TailSegment> {
        let layout = view.layout.as_ref()?;
        // A later `since` than the spines' own would deny the history to a new owner of another shard, which has no tail.
        let since = view.spines[Part::ROWS.index()].snapshot.since();
        let end = ViewEnd { layout: layout.as_of(layout.complete_through(range)?), since };
        if !view.can_follow(known.time()) || !known.leads_to(&end) {
            return None;
        }
        let mut spare_bytes = max_bytes;
        let mut parts = Vec::new();
        for spine in &view.spines {
            let mut chunks = Vec::new();
            for chunk in spine.snapshot.compact(range, Read::changes(known.time(), end.time())).flatten() {
                let bytes = chunk.as_bytes();
                spare_bytes = spare_bytes.checked_sub(bytes.len())?;
                chunks.push(bytes);
            }
            parts.push(chunks);
        }
        Some(TailSegment { after: known.time(), end, parts })
    }

    fn follows(&self, known: &ViewEnd) -> bool {
        self.after <= known.time() && known.leads_to(&self.end)
    }

    fn is_empty(&self) -> bool {
        self.parts.iter().all(Vec::is_empty)
    }

    fn size_bytes(&self) -> usize {
        self.parts.iter().flatten().map(Bytes::len).sum()
    }

    /// Its updates that are later than `after`.
    fn decode(&self, schemas: &[Schema], after: Time) -> trace::Result<Vec<(Part, Batch)>> {
        if self.parts.len() != schemas.len() {
            return Err(trace::Error::Damaged("it is of other spines"));
        }
        let mut batches = Vec::new();
        for ((part, schema), chunks) in (0..).map(Part).zip(schemas).zip(&self.parts) {
            let mut batch = Batch::decode(schema, chunks.iter().cloned())?;
            if batch.min_time() <= after && !host::is_planted(host::Bug::OverlappingTail) {
                let later = Snapshot::of(schema, [batch]).compact(HashRange::ALL, Read::changes(after, Time::MAX));
                batch = Batch::from_chunks(schema, later.flatten().collect())?;
            }
            batches.push((part, batch));
        }
        Ok(batches)
    }
}

impl TailEnds {
    /// Moves them to where `extension` takes a tail that ends so.
    pub fn advance(&mut self, extension: &TailExtension) {
        self.0.extend(extension.0.iter().map(|(id, segment)| (*id, segment.end.clone())));
    }

    /// Tells them from others, in a few bytes.
    pub fn fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(self).expect("ends are plain data"))
    }
}

impl TailExtension {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.values().map(TailSegment::size_bytes).sum()
    }
}

impl Worker {
    /// The size of all that ticks have added to its present views. Their tails grow about as fast as this does.
    pub fn appended_view_bytes(&self) -> u64 {
        let views = self.arrangements.iter().filter(|(_, shards)| !shards.program.is_table());
        views.map(|(_, view)| view.appended_bytes).sum()
    }
}

impl Image {
    /// What a replica of `range` lacks of its views. Those that would take it past `max_bytes` are left out.
    pub fn extend_tail(&self, range: HashRange, ends: &TailEnds, max_bytes: usize) -> TailExtension {
        assert!(self.covers(range), "{range} would be sent without its rows");
        let mut extension = TailExtension::default();
        let mut spare_bytes = max_bytes;
        for view in &self.arrangements {
            let Some(known) = ends.0.get(&view.id) else { continue };
            if let Some(segment) = TailSegment::of(view, range, known, spare_bytes) {
                spare_bytes -= segment.size_bytes();
                extension.0.insert(view.id, segment);
            }
        }
        extension
    }
}

impl Tail {
    pub fn is_empty(&self) -> bool {
        self.views.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Keeps only what leads on from `saved`, the views in the shard's last snapshot, and says where that ends.
    pub fn trim(&mut self, saved: &SavedViews) -> TailEnds {
        let mut ends = TailEnds(saved.0.iter().filter_map(|view| Some((view.id, ViewEnd::of(view)?))).collect());
        self.views.retain(|id, segments| {
            let end = ends.0.get_mut(id);
            let saved_time = end.as_ref().map_or(Time::MAX, |end| end.time());
            while let Some(first) = segments.pop_front_if(|first| first.end.time() <= saved_time) {
                self.size_bytes -= first.size_bytes();
            }
            let end = end.filter(|end| segments.front().is_some_and(|first| first.follows(end)));
            let leads_on = end.map(|end| end.clone_from(&segments[segments.len() - 1].end)).is_some();
            if !leads_on {
                self.size_bytes -= segments.iter().map(TailSegment::size_bytes).sum::<usize>();
            }
            leads_on
        });
        debug_assert_eq!(self.size_bytes, self.views.values().flatten().map(TailSegment::size_bytes).sum::<usize>());
        ends
    }

    /// Adds as much of `extension` as leads on from `saved` and itself, and says where it then ends. So extensions may be
    /// lost, repeated or late.
    pub fn extend(&mut self, saved: &SavedViews, extension: TailExtension) -> TailEnds {
        let mut ends = self.trim(saved);
        for (id, mut segment) in extension.0 {
            let Some(end) = ends.0.get_mut(&id).filter(|end| segment.follows(end)) else { continue };
            let segments = self.views.entry(id).or_default();
            // A view that does not change keeps two segments. Only the first's `since` is early enough to follow the snapshot.
            if segments.len() > 1
                && let Some(empty) = segments.pop_back_if(|last| last.is_empty())
            {
                segment.after = segment.after.min(empty.after);
                segment.end.since = segment.end.since.max(empty.end.since);
            }
            end.clone_from(&segment.end);
            self.size_bytes += segment.size_bytes();
            segments.push_back(segment);
        }
        ends
    }

    /// Those of each spine, as far as its segments follow one another with no overlap.
    pub fn changes(&self) -> Vec<(SpineName, SpineChanges)> {
        let mut all = Vec::new();
        for (id, segments) in &self.views {
            let Some(first) = segments.front() else { continue };
            let mut through = first.after;
            let goes_on = |segment: &&TailSegment| {
                through = if segment.after == through { segment.end.time() } else { return false };
                true
            };
            let segments = Vec::from_iter(segments.iter().take_while(goes_on));
            for part in (0..=u8::MAX).map(Part).take(first.parts.len()) {
                let batches = segments.iter().filter_map(|segment| {
                    let chunks = segment.parts.get(part.index()).filter(|chunks| !chunks.is_empty())?;
                    Some((segment.end.time(), chunks.clone()))
                });
                let changes = SpineChanges { after: first.after, through, batches: batches.collect() };
                all.push((SpineName::new(*id, part), changes));
            }
        }
        all
    }

    /// What it adds to a `saved` view, whose spines have `schemas`, without passing `start`.
    pub(super) fn after(&self, saved: &SavedView, schemas: &[Schema], start: Time) -> Option<ViewTail> {
        let mut tail = ViewTail { end: ViewEnd::of(saved)?, batches: Vec::new() };
        let saved_time = tail.end.time();
        for segment in self.views.get(&saved.id)?.iter().filter(|segment| segment.end.time() > saved_time) {
            if segment.end.time() > start || !segment.follows(&tail.end) {
                break;
            }
            let Ok(batches) = segment.decode(schemas, tail.end.time()) else { break };
            tail.batches.extend(batches.into_iter().map(|(part, batch)| (segment.end.time(), part, batch)));
            tail.end = tail.end.followed_by(&segment.end);
        }
        (tail.end.time() > saved_time).then_some(tail)
    }
}

/// What a new owner takes of one view's tail.
pub(super) struct ViewTail {
    pub end: ViewEnd,
    /// Each with the time at which its segment ends.
    pub batches: Vec<(Time, Part, Batch)>,
}
