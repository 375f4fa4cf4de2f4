//! Answers a poll: the changes of this node's key hashes, for many subscribers at once.
//!
//! Subscribers that stand at the same time share one pass through the changes, so one whose rows have not changed costs next to
//! nothing. Only where their keys are far fewer than the changes is each key looked up.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dataflow::Reader;
use repr::{HashRange, HashRanges, Time};
use sql::{Error, Result, Scan};
use tokio::time::timeout;

use super::Serving;
use super::bundle::Polled;
use super::owner::{SILENCE, check_errors, check_history, cursor};
use super::protocol::{Ask, POLL_BYTES, Span, Subject};
use super::registry::SiftedScan;
use super::relay::Answers;
use super::selection::{Selection, select_for_all};
use super::sieve::Sieve;
use crate::errors::{failed_meanwhile, from_trace};

/// On a small node an answer to a poll is smaller, so that this many would fit.
const POLLS_IN_MEMORY: u64 = 128;
/// A scan that takes longer in one poll is sent to fetch its changes by itself, where only its own subscriber waits.
const MAX_SCAN_TIME: Duration = Duration::from_millis(50);
/// With more asks than this, it is not worth finding out which workers have none of their keys.
const MAX_ROUTED_ASKS: usize = 16;
/// To look up a scan's keys costs about as much as to pass through so many updates, and so many more for each key.
const UPDATES_A_PROBE: usize = 200;
const UPDATES_A_PROBED_KEY: usize = 4;

impl Serving {
    /// Answers a poll from `owned`, which are all of this node's key hashes.
    pub(super) async fn changes_here(
        self: Arc<Self>,
        subject: Subject,
        owned: Arc<HashRanges>,
        through: Time,
        asks: Vec<Ask>,
    ) -> Answers {
        let errors = HashRange::new(dataflow::error_key_hash(), dataflow::error_key_hash());
        let asked = asks.iter().flat_map(|ask| ask.key_hashes.ranges()).copied().chain([errors]);
        let wanted = if asks.len() > MAX_ROUTED_ASKS {
            (*owned).clone()
        } else {
            HashRanges::from_iter(asked).intersection(&owned)
        };
        let Ok(readers) = timeout(SILENCE, self.readers(&subject, &wanted, through)).await else { return Ok(None) };
        let readers = readers?;
        let (catalog, version) = {
            let progress = self.core.progress.borrow();
            (progress.catalog.clone(), progress.catalog_version)
        };
        let room_bytes = POLL_BYTES.min((self.memory.limit_bytes() / POLLS_IN_MEMORY) as usize);
        super::owner::read_chunks(move || {
            let (scans, sieve) = self.registry.look_up(&catalog, version, subject.arrangement, &asks);
            check_errors(&readers, &subject.name, through)?;
            check_history(&readers, through)?;
            changes_for_all(&readers, &asks, scans, &sieve, through, room_bytes).map(Some)
        })
        .await
    }
}

/// What is true of a span for every scan.
struct SpanFacts {
    span: Span,
    is_readable: Result<()>,
    /// The message of an error row that came or went.
    error: Option<String>,
    has_hot_keys: bool,
    has_moves: bool,
}

impl SpanFacts {
    fn of(readers: &[(Reader, HashRanges)], span: Span) -> Self {
        let after = span.oldest();
        let hot = readers.first().map(|(reader, _)| reader.hot_keys(after, span.through)).unwrap_or_default();
        Self {
            span,
            is_readable: check_history(readers, after),
            error: readers.iter().find_map(|(reader, _)| reader.error_between(after, span.through)),
            has_hot_keys: !hot.is_empty(),
            has_moves: hot.moves_in(after, span.through),
        }
    }

    /// A poll goes only to the key hashes that an ask names, and its answers are not added up across owners.
    fn can_poll(&self, readers: &[(Reader, HashRanges)], scan: &Scan, ask: &Ask) -> Result<(), Polled> {
        self.is_readable.clone().map_err(Polled::Failed)?;
        if let Some(text) = self.error.as_ref().filter(|_| scan.has_times()) {
            let failure = Error::from_error_row(&scan.relation().name, text);
            return Err(Polled::Failed(failed_meanwhile(ask.after, &failure)));
        }
        let is_routed = !ask.key_hashes.covers(HashRange::ALL);
        if !(self.has_moves || self.has_hot_keys && is_routed) {
            return Ok(());
        }
        match self.span.hot_keys(&readers[0].0, scan).map_err(Polled::Failed)? {
            hot if !hot.is_empty() && is_routed => Err(Polled::Spread),
            hot if hot.moves_in(ask.after, self.span.through) => Err(Polled::Many),
            _ => Ok(()),
        }
    }
}

fn changes_for_all(
    readers: &[(Reader, HashRanges)],
    asks: &[Ask],
    scans: Vec<Result<SiftedScan, Polled>>,
    sieve: &Sieve,
    through: Time,
    room_bytes: usize,
) -> Result<Vec<Polled>> {
    let room_bytes = Cell::new(room_bytes);
    let mut answers = vec![Polled::Unknown; asks.len()];
    let mut facts = BTreeMap::new();
    // By the time at which they stand, and by whether they want times.
    let mut groups = BTreeMap::<(Time, bool), (Vec<usize>, Vec<Selection>)>::new();
    for (position, (ask, scan)) in asks.iter().zip(scans).enumerate() {
        let facts = facts.entry(ask.after).or_insert_with(|| SpanFacts::of(readers, Span::changes(ask.after, through)));
        match scan.and_then(|scan| facts.can_poll(readers, &scan.scan, ask).map(|()| scan)) {
            Ok(scan) => {
                let (positions, selections) = groups.entry((ask.after, scan.scan.has_times())).or_default();
                positions.push(position);
                selections.push(Selection::new(scan, through, MAX_SCAN_TIME, &room_bytes));
            }
            Err(answer) => answers[position] = answer,
        }
    }
    for ((after, _), (positions, mut selections)) in groups {
        select(readers, Span::changes(after, through), sieve, &mut selections)?;
        for (position, selection) in positions.into_iter().zip(selections) {
            answers[position] = selection.into_answer();
        }
    }
    Ok(answers)
}

/// By one pass or by looking keys up, whichever costs less. There is at least one selection.
fn select(readers: &[(Reader, HashRanges)], span: Span, sieve: &Sieve, selections: &mut [Selection]) -> Result<()> {
    let read = span.read(&selections[0].scan.scan);
    let pass_updates: usize = readers.iter().map(|(reader, _)| reader.stored_updates(&read)).sum();
    let probe_updates = |selection: &Selection| {
        Some(UPDATES_A_PROBE + UPDATES_A_PROBED_KEY * selection.scan.scan.keys()?.first()?.len())
    };
    if selections.iter().map(probe_updates).sum::<Option<usize>>().is_none_or(|updates| updates > pass_updates) {
        return select_for_all(readers, read, sieve, selections);
    }
    for selection in selections {
        let scan = selection.scan.scan.clone();
        let mut cursor = cursor(readers, &scan, span)?;
        while selection.is_open()
            && let Some(updates) = cursor.next()
        {
            updates.and_then(|updates| selection.add(&updates, scan.columns())).map_err(from_trace)?;
        }
    }
    Ok(())
}
