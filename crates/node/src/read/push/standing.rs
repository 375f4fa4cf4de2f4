//! The whole cluster's interests, as an owner keeps them, and its answer to them in a round.
//!
//! Interests that stand at the same time in one arrangement are a group, and share one pass through its changes. A new one
//! may begin at an earlier time, and is a group of its own for one round. An interest whose rows have not changed costs nothing.
//!
//! Every node's subscribers wait for a round, so its work is bounded. What passes a bound is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::UInt32Array;
use bytes::Bytes;
use dataflow::Reader;
use repr::{ArrangementId, HashRanges, Time};
use sql::budget::{self, Budget};
use sql::{Catalog, Error, Result, Scan};
use trace::{Read, Updates};

use super::layouts::Layouts;
use super::rows::Writer;
use super::{Announcement, Digest, FeedId, Interest, Reach, sections};
use crate::errors::from_trace;
use crate::read::owner::{at_ticks, check_history, unless_unreadable};
use crate::read::selection::{MAX_APPLIED_ROWS, column_of, columns_for, next_chunks};
use crate::read::sieve::Sieve;
use crate::read::ticks::RecentTicks;

/// A round passes through at most so many of each worker's updates, which takes some tens of milliseconds. That is more than
/// a full tick has.
const MAX_UPDATES_A_WORKER: u64 = 4 << 20;
/// The time for one interest's filter in a round, and for all together, which includes decoding the new ones.
const MAX_FILTER_TIME: Duration = Duration::from_millis(50);
const MAX_FILTERS_TIME: Duration = Duration::from_millis(250);
/// To read one range of key hashes costs about as much as to pass through so many updates.
const UPDATES_A_RANGE: usize = 200;
/// The rows that are held for one group may come to so many times the most for one node.
const SHARES_A_GROUP: usize = 16;

/// Each of this node's workers, with the key hashes that it owns.
pub type Readers = Vec<(Reader, HashRanges)>;

pub struct Standing {
    members: usize,
    max_bytes: usize,
    groups: BTreeMap<(ArrangementId, Time), Group>,
    /// The least time at which one of those from the last round begins.
    earliest_joiner: Option<Time>,
}

#[derive(Default)]
struct Group {
    /// By their digests, unless the index is to be made again. Their positions are their numbers in it.
    entries: Vec<Entry>,
    index: Option<Index>,
}

struct Entry {
    digest: Digest,
    /// Each node that has it, and its number there.
    feeds: Vec<(usize, FeedId)>,
    /// `None` if it is always left out: there was no room for it, or it can't be understood.
    interest: Option<Interest>,
    /// Until a round has had the time to decode it, every row passes.
    filter: Option<Scan>,
    size_bytes: usize,
}

/// What a pass needs to know of a whole group.
struct Index {
    sieve: Sieve,
    /// The entries that may want any row, and those that are always left out.
    unsifted: Vec<u64>,
    unserved: Vec<u64>,
    /// Those whose filters are yet to be decoded.
    undecoded: Vec<u64>,
    /// In ascending order.
    columns: Vec<usize>,
    key_hashes: HashRanges,
}

/// What a round may still spend.
struct Allowance {
    updates: usize,
    filter_time: Duration,
    /// For one interest's rows.
    share_bytes: usize,
}

impl Allowance {
    /// Runs a client's expressions for at most `limit`, unless the round has no time left. They don't take turns with the node's
    /// long statements, behind which every node's subscribers would wait.
    fn spend<T>(&mut self, limit: Duration, work: impl FnOnce() -> T) -> Option<T> {
        let (began, budget) = (Instant::now(), Budget::default().prepaid(0).for_at_most(limit));
        let outcome = (!self.filter_time.is_zero()).then(|| budget.run(work));
        self.filter_time = self.filter_time.saturating_sub(began.elapsed());
        outcome
    }
}

/// One entry's rows so far.
#[derive(Default)]
struct Selected {
    rows: Vec<u8>,
    filter_time: Duration,
    is_left_out: bool,
}

impl Standing {
    pub fn new(members: usize, max_bytes: usize) -> Self {
        Self { members, max_bytes, groups: BTreeMap::new(), earliest_joiner: None }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn has_joiners_before(&self, time: Time) -> bool {
        self.earliest_joiner.is_some_and(|earliest| earliest < time)
    }

    pub fn arrangements(&self) -> Arc<[ArrangementId]> {
        let mut arrangements = Vec::from_iter(self.groups.keys().map(|(arrangement, _)| *arrangement));
        arrangements.dedup();
        arrangements.into()
    }

    /// Ends a round, just as every other node does.
    pub fn advance(&mut self, reach: &Reach, announcements: Vec<Announcement>) {
        for ((arrangement, after), group) in std::mem::take(&mut self.groups) {
            self.groups.entry((arrangement, after.max(reach.through(arrangement)))).or_default().absorb(group);
        }
        self.earliest_joiner = None;
        if announcements.is_empty() {
            return;
        }
        let ended = announcements.iter().flat_map(|it| it.ended.iter().map(|feed| (it.node, *feed)));
        let ended = BTreeSet::from_iter(ended);
        self.groups.retain(|_, group| group.withdraw(&ended));
        let mut size_bytes = self.size_bytes();
        for Announcement { node, begun, .. } in announcements.into_iter().filter(|it| it.node < self.members) {
            for (feed, digest, interest, after) in begun {
                self.earliest_joiner = Some(self.earliest_joiner.map_or(after, |earliest| earliest.min(after)));
                let group = self.groups.entry((interest.arrangement, after)).or_default();
                let interest = Some(interest).filter(|interest| size_bytes + interest.size_bytes() <= self.max_bytes);
                let entry_bytes = interest.as_ref().map_or(0, Interest::size_bytes);
                size_bytes += entry_bytes;
                let entry =
                    Entry { digest, feeds: vec![(node, feed)], interest, filter: None, size_bytes: entry_bytes };
                group.absorb(Group { entries: vec![entry], index: None });
            }
        }
    }

    fn size_bytes(&self) -> usize {
        self.groups.values().flat_map(|group| &group.entries).map(|entry| entry.size_bytes).sum()
    }

    /// The time after which each feed of `node` is served next.
    pub fn starts_of(&self, node: usize) -> BTreeMap<FeedId, Time> {
        let entries = self.groups.iter().flat_map(|((_, after), group)| group.entries.iter().map(|it| (it, *after)));
        let feeds = entries.flat_map(|(entry, after)| entry.feeds.iter().map(move |feed| (*feed, after)));
        feeds.filter(|((of, _), _)| *of == node).map(|((_, feed), after)| (feed, after)).collect()
    }

    /// The sections for each node, and the hot keys by which they were read. An interest whose rows take more than `share_bytes` is left out.
    pub fn read(
        &mut self,
        catalog: &Catalog,
        readers: BTreeMap<ArrangementId, Option<Readers>>,
        recent_ticks: &RecentTicks,
        reach: &Reach,
        share_bytes: usize,
    ) -> (Vec<Bytes>, Layouts) {
        let has_changed = self.groups.values().any(|it| it.index.as_ref().is_none_or(|it| !it.undecoded.is_empty()));
        let mut room_bytes = if has_changed { self.max_bytes.saturating_sub(self.size_bytes()) } else { 0 };
        let workers = readers.values().flatten().next().map_or(0, Vec::len);
        let updates = workers * host::scaled(MAX_UPDATES_A_WORKER) as usize;
        let mut allowance = Allowance { updates, filter_time: MAX_FILTERS_TIME, share_bytes };
        let (mut parts, mut layouts) = (vec![Vec::new(); self.members], Layouts::default());
        // Those that keep up come before those that join from further back.
        let mut groups = Vec::from_iter(self.groups.iter_mut().filter(|((id, after), _)| *after < reach.through(*id)));
        groups.sort_by_key(|((_, after), _)| std::cmp::Reverse(*after));
        for (&(arrangement, after), group) in groups {
            let read = Read::changes(after, reach.through(arrangement));
            let selected = readers[&arrangement].as_ref().and_then(|readers| {
                let width = readers.first().map_or(usize::MAX, |(reader, _)| reader.schema().columns().len());
                group.prepare(width);
                group.decode_filters(catalog, &mut room_bytes, &mut allowance);
                layouts.note((arrangement, after), readers);
                let readers = match readers.iter().any(|(reader, _)| reader.follows_the_clock) {
                    true => &at_ticks(readers.clone(), after, &recent_ticks.between(after, read.through)?).ok()?,
                    false => readers,
                };
                unless_unreadable(|| group.select(readers, read, &mut allowance)).ok().flatten()
            });
            let all = || (0..group.entries.len() as u64).map(|number| (number, Selected::left_out())).collect();
            for (number, Selected { rows, is_left_out, .. }) in selected.unwrap_or_else(all) {
                for &(node, feed) in
                    group.entries[number as usize].feeds.iter().filter(|_| is_left_out || !rows.is_empty())
                {
                    let part = &mut parts[node];
                    sections::put(part, feed, &rows);
                    if part.len() > 2 * share_bytes + rows.len() && !rows.is_empty() {
                        *part = sections::fit(&std::mem::take(part).into(), share_bytes).into();
                    }
                }
            }
        }
        (parts.into_iter().map(Bytes::from).collect(), layouts)
    }
}

impl Group {
    fn absorb(&mut self, other: Group) {
        if self.entries.is_empty() {
            *self = other;
        } else {
            self.entries.extend(other.entries);
            self.index = None;
        }
    }

    /// Says whether any interest is left.
    fn withdraw(&mut self, ended: &BTreeSet<(usize, FeedId)>) -> bool {
        let before = self.entries.len();
        self.entries.retain_mut(|entry| {
            entry.feeds.retain(|feed| !ended.contains(feed));
            !entry.feeds.is_empty()
        });
        self.index.take_if(|_| self.entries.len() < before);
        !self.entries.is_empty()
    }

    /// Makes the index, if interests have come or gone. The arrangement has `width` columns.
    fn prepare(&mut self, width: usize) {
        if self.index.is_some() {
            return;
        }
        self.entries.sort_by_key(|entry| (entry.digest, entry.interest.is_none(), entry.filter.is_none()));
        self.entries.dedup_by(|later, first| {
            let is_alike = later.digest == first.digest;
            first.feeds.extend(later.feeds.iter().filter(|_| is_alike));
            is_alike
        });
        let (mut needles, mut key_hashes, mut columns) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut unsifted, mut unserved, mut undecoded) = (Vec::new(), Vec::new(), Vec::new());
        for (number, entry) in (0..).zip(&mut self.entries) {
            if !entry.interest.as_ref().is_some_and(|interest| interest.fits(width)) {
                (entry.interest, entry.filter, entry.size_bytes) = (None, None, 0);
            }
            let Some(interest) = &entry.interest else {
                unserved.push(number);
                continue;
            };
            undecoded.extend((interest.filter.is_some() && entry.filter.is_none()).then_some(number));
            match &interest.needles {
                Some(own) => needles.push((number, own.clone())),
                None => unsifted.push(number),
            }
            key_hashes.extend_from_slice(interest.key_hashes.ranges());
            columns.extend(interest.columns.iter().copied());
        }
        let mut sieve = Sieve::default();
        sieve.extend(needles);
        columns.extend(sieve.columns());
        let (columns, key_hashes) = (Vec::from_iter(columns), HashRanges::from_iter(key_hashes));
        self.index = Some(Index { sieve, unsifted, unserved, undecoded, columns, key_hashes });
    }

    /// As many as the round has time for. An entry whose filter is of no use is left out whenever it has rows.
    fn decode_filters(&mut self, catalog: &Catalog, room_bytes: &mut usize, allowance: &mut Allowance) {
        let undecoded = &mut self.index.as_mut().expect("it has been prepared").undecoded;
        while let Some(number) = undecoded.pop_if(|_| !allowance.filter_time.is_zero()) {
            let entry = &mut self.entries[number as usize];
            if entry.decode_filter(catalog, room_bytes, allowance).is_none() {
                entry.interest = None;
            }
        }
    }

    /// The rows of the entries that have any, by their numbers. `None` if all are left out.
    fn select(
        &self,
        readers: &Readers,
        read: Read,
        allowance: &mut Allowance,
    ) -> Result<Option<BTreeMap<u64, Selected>>> {
        let index = self.index.as_ref().expect("it has been prepared");
        let (after, through) = (read.after.expect("changes are read"), read.through);
        assert!(after < through, "a round reads on from {after} to {through}");
        check_history(readers, after)?;
        let mut reads = Vec::new();
        for (reader, owned) in readers {
            assert!(through <= reader.frontier || host::has_planted_bug(), "a view is read before it has {through}");
            // A row that moves with its key comes from two owners, and must be added up.
            let hot = reader.hot_keys(after, through);
            if hot.moves_in(after, through)
                || reader.error_at(through).or(reader.error_between(after, through)).is_some()
            {
                return Ok(None);
            }
            let updates = reader.stored_updates(&read);
            let wanted =
                if updates > 0 && hot.is_empty() { index.key_hashes.intersection(owned) } else { owned.clone() };
            let (key_hashes, updates) = match wanted.ranges().len() * UPDATES_A_RANGE {
                cost if cost < updates && wanted != *owned => (wanted, cost),
                _ => (owned.clone(), updates),
            };
            let Some(left) = allowance.updates.checked_sub(updates) else { return Ok(None) };
            allowance.updates = left;
            reads.extend(
                (updates > 0).then(|| reader.read(read.clone().within(key_hashes).project(&index.columns[..]))),
            );
        }

        let mut selected = BTreeMap::from_iter(index.unserved.iter().map(|number| (*number, Selected::left_out())));
        let (mut chunks, mut room_bytes) = (reads.into_iter().flatten(), SHARES_A_GROUP * allowance.share_bytes);
        loop {
            let updates = next_chunks(&mut chunks).map_err(from_trace)?;
            if updates.is_empty() {
                return Ok(Some(selected));
            }
            let writer =
                Writer::new(&updates, after).ok_or_else(|| Error::internal("a stored type can't be pushed"))?;
            let mut add = |number: u64, rows: &mut dyn Iterator<Item = u32>| {
                let (entry, selected) = (&self.entries[number as usize], selected.entry(number).or_default());
                room_bytes += selected.rows.len();
                let max_bytes = room_bytes.min(allowance.share_bytes);
                let source = Source { updates: &updates, columns: &index.columns, writer: &writer };
                if !selected.is_left_out && selected.add(entry, &source, rows, max_bytes, allowance).is_none() {
                    *selected = Selected::left_out();
                }
                room_bytes -= selected.rows.len();
            };
            index.unsifted.iter().for_each(|number| add(*number, &mut (0..updates.len() as u32)));
            let sifted = index.sieve.sift(|wanted| column_of(&updates, &index.columns, wanted)).map_err(from_trace)?;
            sifted
                .chunk_by(|a, b| a.0 == b.0)
                .for_each(|pairs| add(pairs[0].0, &mut pairs.iter().map(|(_, row)| *row)));
            if selected.len() == self.entries.len() && selected.values().all(|it| it.is_left_out) {
                return Ok(None);
            }
        }
    }
}

impl Interest {
    /// Whether it can be of an arrangement of `width` columns.
    fn fits(&self, width: usize) -> bool {
        let sifted = self.needles.as_ref().map(|needles| needles.columns());
        let columns = self.columns.iter().chain(sifted.into_iter().flatten());
        columns.max().is_none_or(|column| *column < width) && sifted.is_none_or(|it| !it.is_empty())
    }
}

impl Entry {
    /// It is tried once, and so gets a whole round's time, however little is left of this one's.
    fn decode_filter(&mut self, catalog: &Catalog, room_bytes: &mut usize, allowance: &mut Allowance) -> Option<()> {
        let interest = self.interest.as_ref()?;
        let bytes = interest.filter.as_ref()?;
        let (scan, size_bytes) =
            budget::measured(|| allowance.spend(MAX_FILTERS_TIME, || Scan::decode(catalog, bytes)));
        let fits = |scan: &Scan| scan.arrangement() == interest.arrangement && scan.columns() == interest.columns;
        let scan = scan?.ok().filter(fits)?;
        *room_bytes = room_bytes.checked_sub(size_bytes)?;
        (self.filter, self.size_bytes) = (Some(scan), self.size_bytes + size_bytes);
        Some(())
    }
}

/// Some of a pass's updates, which hold the arrangement's `columns`.
struct Source<'a> {
    updates: &'a Updates,
    columns: &'a [usize],
    writer: &'a Writer<'a>,
}

impl Selected {
    fn left_out() -> Self {
        Self { is_left_out: true, ..Self::default() }
    }

    /// Adds those of `rows` that pass the entry's filter. `None` if they are too many, or if that fails or is slow.
    fn add(
        &mut self,
        entry: &Entry,
        source: &Source,
        mut rows: &mut dyn Iterator<Item = u32>,
        max_bytes: usize,
        allowance: &mut Allowance,
    ) -> Option<()> {
        let columns = entry.interest.as_ref()?.columns.iter().map(|column| source.columns.binary_search(column).ok());
        let columns = columns.collect::<Option<Vec<_>>>()?;
        let mut put = |row: u32| {
            source.writer.put(&mut self.rows, row as usize, &columns);
            (self.rows.len() <= max_bytes).then_some(())
        };
        let Some(scan) = &entry.filter else { return (&mut rows).try_for_each(put) };
        let inputs = columns_for(scan, source.updates, source.columns);
        for rows in Vec::from_iter(rows).chunks(MAX_APPLIED_ROWS) {
            let inputs = match rows {
                [first, .., last] if (last - first) as usize + 1 == rows.len() => {
                    inputs.slice(*first as usize, rows.len())
                }
                _ => inputs.take(&UInt32Array::from(rows.to_vec())).ok()?,
            };
            let time_left = MAX_FILTER_TIME.checked_sub(self.filter_time)?.min(allowance.filter_time);
            let began = Instant::now();
            let passes = allowance.spend(time_left, || scan.passes(&inputs));
            self.filter_time += began.elapsed();
            passes?.ok()?.set_indices().try_for_each(|position| put(rows[position]))?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use sql::{Session, Statement};

    use super::*;

    fn catalog() -> Arc<Catalog> {
        let Statement::Alter(create) = sql::parse("CREATE TABLE t (a BIGINT, b BIGINT)").unwrap().remove(0) else {
            panic!()
        };
        Arc::new(Catalog::default().alter(&create).unwrap().catalog.unwrap())
    }

    fn interest(catalog: &Arc<Catalog>, condition: &str) -> (Interest, bool) {
        let text = format!("SELECT * FROM t WHERE {condition}");
        let Statement::Query(query) = sql::parse(&text).unwrap().remove(0) else { panic!() };
        let statement = sql::Subscribe { query: query.query, after: None, options: Default::default() };
        let plan = Session::default().prepare(catalog, &Statement::Subscribe(statement), &[]).unwrap();
        Interest::of(&plan.subscription(&[]).unwrap(), HashRanges::all()).unwrap()
    }

    #[test]
    fn owners_get_a_long_list_only_as_needles_and_it_is_not_taken_for_quick() {
        let (catalog, list) = (catalog(), Vec::from_iter((0..20_000).map(|it| it.to_string())).join(","));
        let parts = |condition: &str| {
            let (interest, is_sifted) = interest(&catalog, condition);
            (interest.needles.is_some(), interest.filter.is_some(), is_sifted)
        };
        assert_eq!(parts(&format!("a IN ({list})")), (true, false, false));
        assert_eq!(parts(&format!("a NOT IN ({list})")), (false, false, false));
        assert_eq!(parts("a IN (1, 2)"), (true, false, true));
        assert_eq!(parts("a IN (1, 2) AND b % 2 = 0"), (true, true, false));
    }

    #[test]
    fn a_round_decodes_new_filters_only_while_it_has_time_and_later_rounds_do_the_rest() {
        let catalog = catalog();
        let entry = |number| {
            let (interest, _) = interest(&catalog, &format!("a > {number}"));
            let digest = interest.digest().unwrap();
            Entry { digest, feeds: vec![(0, number)], interest: Some(interest), filter: None, size_bytes: 0 }
        };
        let mut group = Group { entries: (0..3).map(entry).collect(), index: None };
        let mut decoded_after = |filter_time| {
            group.prepare(2);
            let (mut room_bytes, mut allowance) = (usize::MAX, Allowance { updates: 0, filter_time, share_bytes: 0 });
            group.decode_filters(&catalog, &mut room_bytes, &mut allowance);
            // On a busy machine one may take too long, and be given up.
            group.entries.iter().filter(|entry| entry.filter.is_some() || entry.interest.is_none()).count()
        };
        assert_eq!([Duration::ZERO, Duration::from_nanos(1), Duration::MAX].map(&mut decoded_after), [0, 1, 3]);
    }
}
