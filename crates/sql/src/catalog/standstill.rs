//! While a source is paused, stopped or takes a snapshot, and until it has caught up, its tables *stand still* at an old commit of the upstream.
//!
//! By themselves they are then still right. Beside the clock, or a table that moves on, they would show what never was: a trip
//! that is overdue, though it has arrived. So nothing that reads both can be read at those times, then or later.
//!
//! So it is with one table that is copied or rebuilt while its source goes on. For that, the source's other tables move on too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};

use super::{Catalog, Connector, Relation, System, Unreadable};
use crate::{Error, Result, SqlState};

/// They are part of a source's entry, which stays small. Older ones count as one, with the times between them.
const MAX_STANDSTILLS: usize = 64;

/// The ticks from `from` on, and before `until`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standstill {
    from: Time,
    until: Option<Time>,
}

impl Connector {
    /// Since when one of its tables has been behind the others, if one is.
    pub fn table_behind_since(&self) -> Option<Time> {
        let last = self.table_standstills.values().filter_map(|standstills| standstills.last());
        last.filter(|it| it.until.is_none()).map(|it| it.from).min()
    }

    /// Takes note of the tick that has committed it as it is.
    pub(super) fn stamp(&mut self, time: Time) {
        self.created.get_or_insert(time);
        // A restored cluster is old as a whole, and is there to be looked at.
        let is_halted = self.failure.is_some() || self.is_paused && !self.is_from_backup;
        let has_stopped = is_halted && self.system == System::Postgres && !self.tables().is_empty();
        self.is_behind |= self.is_loading || has_stopped;
        for (table, why) in &mut self.unreadable {
            if *why == Unreadable::Loading && !self.is_loading && !self.unsettled.contains_key(table) {
                *why = Unreadable::Before(time);
            }
        }
        note(&mut self.standstills, self.is_behind, time);
        let is_behind = |table: &RelationId| self.unsettled.get(table).is_some_and(|it| it.is_behind);
        for table in self.unsettled.keys().filter(|table| is_behind(table)) {
            self.table_standstills.entry(*table).or_default();
        }
        self.table_standstills.iter_mut().for_each(|(table, standstills)| note(standstills, is_behind(table), time));
    }
}

fn note(standstills: &mut Vec<Standstill>, is_behind: bool, time: Time) {
    match standstills.last_mut().filter(|last| last.until.is_none()) {
        None if is_behind => standstills.push(Standstill { from: time, until: None }),
        Some(last) if !is_behind => last.until = Some(time),
        _ => {}
    }
    if standstills.len() > MAX_STANDSTILLS {
        standstills[0].from = standstills.remove(0).from;
    }
}

impl Catalog {
    /// Fails if `relations`, and the clock if that is read too, are out of step at `time`.
    pub fn check_in_step(&self, relations: &[Arc<Relation>], reads_clock: bool, time: Time) -> Result<()> {
        let found = self.out_of_step(relations, reads_clock, time, time);
        found.map_or(Ok(()), |(standstill, why)| Err(standstill.refusal(&why)))
    }

    /// For a dump or a transaction, which reads its tables one by one at the same `time`. Fails if that would put one that is
    /// behind beside another of its source.
    pub fn check_sources_whole(&self, is_read: impl Fn(&Relation) -> bool, time: Time) -> Result<()> {
        let read = |lineage: &RelationId| self.current(*lineage).filter(|table| is_read(table));
        for source in self.connectors() {
            for (lineage, standstills) in &source.table_standstills {
                if let Some(standstill) = standstills.iter().find(|it| it.has_any_of(time, time))
                    && let Some(still) = read(lineage)
                    && let Some(other) = source.tables().iter().filter(|other| *other != lineage).find_map(read)
                {
                    let why = format!("table \"{}\" can't be read together with table \"{}\"", still.name, other.name);
                    return Err(standstill.refusal(&why));
                }
            }
        }
        Ok(())
    }

    /// The first ticks that a subscriber of `relations` must pass over, if any is later than `after` and no later than `through`.
    /// Fails if they have not ended by the `committed` time.
    pub fn ticks_out_of_step(
        &self,
        relations: &[Arc<Relation>],
        after: Time,
        through: Time,
        committed: Time,
    ) -> Result<Option<Range<Time>>> {
        let first = Time(after.0 + 1);
        let Some((standstill, why)) = self.out_of_step(relations, false, first, through) else { return Ok(None) };
        let until = standstill.until.filter(|until| *until <= committed).ok_or_else(|| standstill.refusal(&why))?;
        Ok(Some(standstill.from.max(first)..self.end_of_all(relations, until, committed)?))
    }

    /// Whether one of the tables beneath `relations` is behind the rest of its source, which goes on.
    pub fn has_table_behind(&self, relations: &[Arc<Relation>]) -> bool {
        let is_behind = |table: &&Arc<Relation>| {
            let going_on = self.source_of(table.lineage).filter(|it| !it.is_loading && it.failure.is_none());
            going_on.and_then(|source| source.unsettled.get(&table.lineage)).is_some_and(|it| it.is_behind)
        };
        self.with_all_inputs(relations).values().any(is_behind)
    }

    /// The first tick from `time` on at which no source stands still. Another may have begun to before the last went on.
    pub fn end_of_all(&self, relations: &[Arc<Relation>], mut time: Time, committed: Time) -> Result<Time> {
        while let Some((standstill, why)) = self.out_of_step(relations, false, time, time) {
            time = standstill.until.filter(|until| *until <= committed).ok_or_else(|| standstill.refusal(&why))?;
        }
        Ok(time)
    }

    /// The earliest standstill that has any of the times `first..=last` and matters to such a read, and why it does.
    fn out_of_step(
        &self,
        relations: &[Arc<Relation>],
        mut reads_clock: bool,
        first: Time,
        last: Time,
    ) -> Option<(Standstill, String)> {
        let is_met = |it: &&Standstill| it.has_any_of(first, last);
        let groups = self.connectors().flat_map(|source| {
            let alone = source.table_standstills.iter().map(|(table, times)| (std::slice::from_ref(table), times));
            [(source.tables(), &source.standstills)].into_iter().chain(alone)
        });
        let standing = groups.filter_map(|(group, times)| Some((group, *times.iter().find(is_met)?)));
        let mut standing = Vec::from_iter(standing);
        if standing.is_empty() {
            return None;
        }
        standing.sort_by_key(|(_, standstill)| standstill.from);
        let mut unvisited = BTreeSet::from_iter(relations.iter().map(|relation| relation.id));
        let (mut visited, mut tables) = (BTreeSet::new(), Vec::new());
        while let Some(id) = unvisited.pop_last() {
            match self.by_id(id).filter(|_| visited.insert(id)) {
                None => {}
                Some(table) if table.is_table() => tables.push(table),
                Some(view) => {
                    unvisited.extend(&view.depends_on);
                    reads_clock |= view.layout.as_ref().is_some_and(|it| self.plan.follows_the_clock(it.arrangement));
                }
            }
        }
        standing.into_iter().find_map(|(group, standstill)| {
            let is_its = |table: &&&Arc<Relation>| group.contains(&table.lineage);
            let still = tables.iter().find(is_its)?;
            let other = tables.iter().find(|table| !is_its(table)).map(|table| format!("table \"{}\"", table.name));
            let moving = reads_clock.then(|| "now()".to_owned()).or(other)?;
            Some((standstill, format!("table \"{}\" can't be read together with {moving}", still.name)))
        })
    }
}

impl Standstill {
    fn has_any_of(&self, first: Time, last: Time) -> bool {
        self.from <= last && self.until.is_none_or(|until| first < until)
    }

    fn refusal(self, why: &str) -> Error {
        let (when, hint) = match self.until {
            None => (
                "until its source has brought it up to date".to_owned(),
                "Try again then. system.sources says how far the source has come, or why it has stopped.",
            ),
            Some(until) => {
                (format!("from time {} until {until}, when its source had caught up", self.from), "Read a later time.")
            }
        };
        Error::new(SqlState::new(b"55000"), format!("{why} {when}")).with_hint(hint)
    }
}
