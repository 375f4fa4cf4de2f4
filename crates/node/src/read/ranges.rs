//! Turns a scan of a range or a page into a lookup of the few keys that this node has for it.
//!
//! Where that would cost more than the scan, the scan stays as it is. Both give the same rows, in the same order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::ArrayRef;
use dataflow::Reader;
use repr::HashRanges;
use sql::budget::Budget;
use sql::{KeysNeeded, Page, Result, Scan};
use trace::{KeyOrder, KeyRange, Schema, Unordered};

use super::Serving;
use super::owner::read;
use super::protocol::Span;
use crate::errors::from_trace;

/// To list a key and look it up takes about 400 ns, and to scan an update about 12.
const UPDATES_SCANNED_A_KEY: usize = 32;
/// So many keys take less than a scan does to start.
const FREE_KEYS: usize = 1 << 10;
/// The keys of so many updates are sorted in about 5 ms.
const QUICKLY_ORDERED_UPDATES: usize = 64 << 10;
const MAX_KEYS_BYTES: usize = 16 << 20;
/// What a listed key takes beside its bytes, here and in a probe.
const KEY_OVERHEAD_BYTES: usize = 64;

type Readers = [(Reader, HashRanges)];

impl Serving {
    /// How many scans of this node's rows have become lookups.
    pub fn ranges_read(&self) -> u64 {
        self.ranges_read.load(Relaxed)
    }

    /// `scan`, perhaps as a lookup. It reads the contents at one time.
    pub(super) async fn by_key_order(
        &self,
        scan: Scan,
        span: Span,
        readers: &Readers,
        budget: &Budget,
    ) -> Result<Scan> {
        let Some((first, _)) = readers.first().filter(|_| scan.keys().is_none()) else { return Ok(scan) };
        let spines = || readers.iter().flat_map(|(reader, _)| reader.spines());
        if scan.wants_only_negative() && !spines().any(trace::Snapshot::has_retractions) {
            let no_keys = first.schema().decode_keys([]).map_err(from_trace)?;
            return Ok(if no_keys.is_empty() { scan } else { scan.with_keys(no_keys) });
        }
        let (budget, readers, spill) = (budget.clone(), Arc::<Readers>::from(readers), self.workers.spill.clone());
        let Some(needed) = budget.run(|| scan.keys_needed())? else { return Ok(scan) };
        let mut counts = Unordered::default();
        spines().for_each(|spine| spine.count_unordered(&mut counts));
        // Any number of keys in one cold chunk cost one read of it.
        let max_keys =
            FREE_KEYS + (counts.stored_updates - counts.cold_updates) / UPDATES_SCANNED_A_KEY + counts.cold_chunks;

        if counts.updates > QUICKLY_ORDERED_UPDATES {
            let (sampled, range) = (readers.clone(), needed.pages.is_empty().then(|| needed.range.clone()));
            if !self.in_turn(move || Ok(is_worth_ordering(&sampled, range.as_ref(), counts, max_keys))).await? {
                return Ok(scan);
            }
            let order = |(reader, _): &(Reader, HashRanges)| {
                let (reader, spill) = (reader.clone(), spill.clone());
                self.in_turn(move || Ok(reader.spines().all(|spine| spine.key_order(&spill.for_lists()).is_some())))
            };
            if futures::future::try_join_all(readers.iter().map(order)).await?.contains(&false) {
                return Ok(scan);
            }
        }
        let list = move || {
            let mut order = KeyOrder::default();
            for spine in readers.iter().flat_map(|(reader, _)| reader.spines()) {
                let Some(own) = spine.key_order(&spill.for_lists()) else { return Ok((scan, None)) };
                order.add(own);
            }
            let listing = Listing { scan: &scan, span, readers: &readers, order, counts, max_keys, bytes: 0 };
            let keys = budget.run(|| listing.keys(&needed))?;
            Ok((scan, keys))
        };
        let (scan, keys) = self.in_turn(list).await?;
        let Some(keys) = keys else { return Ok(scan) };
        self.ranges_read.fetch_add(1, Relaxed);
        Ok(scan.with_keys(keys))
    }
}

/// To order keys costs as much as ten scans of them. So that is not done for a wide `range`, nor for the first reader of most of
/// the rows: they may be merged into others before there is a second.
fn is_worth_ordering(readers: &Readers, range: Option<&KeyRange>, counts: Unordered, max_keys: usize) -> bool {
    let spines = || readers.iter().flat_map(|(reader, _)| reader.spines());
    // Workers are alike, since they share the keys by hash.
    let sample = |range| readers[0].0.spines().map(|spine| spine.sample_range(range)).sum::<usize>() * readers.len();
    range.is_none_or(|range| sample(range) <= max_keys)
        && 2 * spines().map(trace::Snapshot::want_order).sum::<usize>() <= counts.stored_updates
}

struct Listing<'a> {
    scan: &'a Scan,
    span: Span,
    readers: &'a Readers,
    order: KeyOrder,
    counts: Unordered,
    /// How many more keys may be listed, and what those so far take.
    max_keys: usize,
    bytes: usize,
}

impl Listing<'_> {
    /// `None` if they are too many.
    fn keys(mut self, needed: &KeysNeeded) -> Result<Option<Vec<ArrayRef>>> {
        let mut keys = Vec::new();
        if needed.pages.is_empty()
            && (self.order.keys_within(&needed.range) > self.max_keys || !self.list_all(&needed.range, &mut keys))
        {
            return Ok(None);
        }
        for page in &needed.pages {
            if !self.list_page(&needed.range, *page, &mut keys)? {
                return Ok(None);
            }
        }
        keys.sort_unstable();
        keys.dedup();
        self.decode(&keys).map(Some)
    }

    fn schema(&self) -> &Schema {
        self.readers[0].0.schema()
    }

    fn decode(&self, keys: &[Box<[u8]>]) -> Result<Vec<ArrayRef>> {
        self.schema().decode_keys(keys.iter().map(|key| &**key)).map_err(from_trace)
    }

    /// Says whether there was room for `key`.
    fn list(&mut self, key: &[u8], keys: &mut Vec<Box<[u8]>>) -> bool {
        keys.push(key.into());
        self.bytes += key.len() + KEY_OVERHEAD_BYTES;
        self.max_keys = self.max_keys.saturating_sub(1);
        self.max_keys > 0 && self.bytes <= MAX_KEYS_BYTES
    }

    fn list_all(&mut self, range: &KeyRange, keys: &mut Vec<Box<[u8]>>) -> bool {
        let mut walk = self.order.walk(range, false);
        std::iter::from_fn(|| walk.next_key().map(|key| self.list(key, keys))).all(|has_room| has_room)
    }

    /// Tries ever more keys at once, since they may have no rows left, or none that passes the filter.
    fn list_page(&mut self, range: &KeyRange, page: Page, keys: &mut Vec<Box<[u8]>>) -> Result<bool> {
        let mut walk = self.order.walk(range, page.is_descending);
        let updates_a_key = (self.counts.stored_updates / self.order.keys().max(1)).max(1);
        let (mut count, mut rows) = (page.rows.div_ceil(updates_a_key), 0);
        while rows < page.rows {
            let mut tried = Vec::new();
            while tried.len() < count
                && let Some(key) = walk.next_key()
            {
                if !self.list(key, &mut tried) {
                    return Ok(false);
                }
            }
            if tried.is_empty() {
                return Ok(true);
            }
            // The scan will meet the same error, and say so.
            let Ok(passing) = self.count_passing(&tried, page.rows - rows) else { return Ok(false) };
            keys.extend(tried.into_iter().filter(|_| passing > 0));
            (count, rows) = (2 * count, rows + passing);
        }
        let Some(columns) = page.tied_columns.filter(|_| rows > 0) else { return Ok(true) };
        let last = self.decode(&keys[keys.len() - 1..])?;
        let tied = KeyRange::starting_with(&last[..columns]).map_err(from_trace)?;
        Ok(self.list_all(&tied.intersection(range.clone()), keys))
    }

    /// It may stop once it has `enough`.
    fn count_passing(&self, keys: &[Box<[u8]>], enough: usize) -> Result<usize> {
        let (keys, mut rows) = (self.decode(keys)?, 0);
        for (reader, key_hashes) in self.readers {
            for updates in read(reader, key_hashes.clone(), Some(&keys), self.scan, self.span)? {
                rows += self.scan.count_passing(&updates.map_err(from_trace)?)?;
                if rows >= enough {
                    return Ok(rows);
                }
            }
        }
        Ok(rows)
    }
}
