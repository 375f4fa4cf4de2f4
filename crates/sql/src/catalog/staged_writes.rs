//! Which tables are claimed by a staged write, and the spans of time in which each has taken one.
//!
//! A span begins and ends at the ticks that change this record. A draft can't know those times, so they are filled in when its
//! entry is read, from the time of the entry.

use std::sync::Arc;

use repr::{RelationId, StagedSpan, Time};
use serde::{Deserialize, Serialize};

use super::{Catalog, Staging};
use crate::{Error, Result, SqlState};

/// A closed span is remembered for this long beyond all that is retained. No reader or lagging view should be further behind.
const REMEMBERED_MS: u64 = 3_600_000;
const MAX_SPANS: usize = 4_096;

/// All that is saved of one table's staged writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StagedWrites {
    /// Nobody else may write to the table.
    writer: Option<Staging>,
    /// Where the open span begins.
    open_after: Option<Time>,
    closed: Vec<StagedSpan>,
    /// The end of the last span that is no longer listed. A recovery keeps no history from before it.
    forgotten_through: Time,
}

impl StagedWrites {
    /// What an entry means that was written at `time`.
    pub(super) fn written_at(mut self, time: Time) -> Self {
        if self.writer.is_some() {
            self.open_after.get_or_insert(time);
        } else if let Some(after) = self.open_after.take() {
            self.closed.push(StagedSpan { after, until: time });
        }
        self
    }

    fn forget_old_spans(&mut self, retain_ms: u64) {
        let latest = self.closed.last().map_or(0, |span| span.until.0);
        let old = self.closed.partition_point(|span| latest - span.until.0 > retain_ms.saturating_add(REMEMBERED_MS));
        let mut forgotten = self.closed.drain(..old.max(self.closed.len().saturating_sub(MAX_SPANS)));
        self.forgotten_through = forgotten.next_back().map_or(self.forgotten_through, |span| span.until);
    }
}

impl Catalog {
    /// The tables that are claimed, each with its writer.
    pub fn claims(&self) -> impl Iterator<Item = (RelationId, Staging)> {
        self.staged_writes.iter().filter_map(|(table, record)| Some((*table, record.writer?)))
    }

    /// The time of the claim on `table`, once that has committed.
    pub fn claimed_since(&self, table: RelationId) -> Option<Time> {
        self.staged_writes.get(&table)?.open_after
    }

    /// Fails unless `writer` has claimed all of `tables`.
    pub fn check_claims(&self, tables: &[RelationId], writer: Staging) -> Result<()> {
        tables.iter().try_for_each(|&table| self.check_claim(table, Some(writer)))
    }

    fn check_claim(&self, table: RelationId, writer: Option<Staging>) -> Result<()> {
        if self.by_id(table).is_none() {
            return Err(Error::new(SqlState::UNDEFINED_TABLE, "the table has been dropped"));
        }
        if self.staged_writes.get(&table).and_then(|record| record.writer) == writer {
            return Ok(());
        }
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, "a large write has lost its table, so nothing was applied")
            .with_detail("That happens if its transaction is idle for 20 s, or its node is left out of the cluster.")
            .with_hint("Run the transaction again."))
    }

    /// Passes the claims on `tables` from one writer `to` another. From `None` that opens a span, and to `None` it closes one.
    pub fn pass_claims(&self, tables: &[RelationId], from: Option<Staging>, to: Option<Staging>) -> Result<Self> {
        let retain_ms = self.plan.arrangements().map(|(_, arrangement)| arrangement.retain_ms).max().unwrap_or(0);
        let mut catalog = self.clone();
        for &table in tables {
            self.check_claim(table, to).or_else(|_| self.check_claim(table, from))?;
            let record = Arc::make_mut(catalog.staged_writes.entry(table).or_default());
            record.forget_old_spans(retain_ms);
            record.writer = to;
        }
        Ok(catalog)
    }

    /// Drops the records of tables that are gone, and gives the plan the spans of the rest.
    pub(super) fn plan_staged_spans(&mut self) {
        self.staged_writes.retain(|table, _| self.definitions.contains_key(table));
        for (table, record) in &self.staged_writes {
            let Some(layout) = self.relations.get(table).and_then(|table| table.layout.as_ref()) else { continue };
            let open = record.open_after.map(|after| StagedSpan { after, until: Time::MAX });
            let spans = record.closed.iter().copied().chain(open).collect();
            Arc::make_mut(&mut self.plan).set_staged_spans(layout.arrangement, spans, record.forgotten_through);
        }
    }
}
