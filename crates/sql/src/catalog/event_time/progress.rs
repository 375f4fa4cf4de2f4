//! How far event time has come. Each step is a change to the catalog, so every node takes it between the same two ticks.
//!
//! Three rules make a closed window whole:
//! 1. From the tick after a watermark has committed, no row before it enters the table. It stands still while a staged write has
//!    the table, since that write's earlier parts have been judged already.
//! 2. A window closes once the watermark has reached its end. Its rows commit with the step, and a step is taken once.
//! 3. No event expires while some view has yet to close a window that holds it. A new view closes no window that has lost one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use repr::{RelationId, Time};
use serde::{Deserialize, Serialize};

use super::{Definition, Emission};
use crate::{Altered, Catalog, Error, Relation, Result, SqlState};

/// Since 1970, by the clock of a watermark's column.
pub type Micros = i64;

/// By the name of each table.
pub type SavedEventTimes = BTreeMap<String, EventTimes>;

/// A dump or a backup asks for a time of some seconds ago, and there are a few steps a second.
const REMEMBERED_STEPS: usize = 256;

/// None of them ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventTimes {
    /// For a table of events, a row before this is late. A table of closed windows has all that end by this.
    pub watermark: Micros,
    /// Every event from this time on is still there.
    pub whole_from: Micros,
}

impl EventTimes {
    /// Where both begin: the year 1. No window before it can be computed for sure, so a row of such a time is always late.
    pub const FIRST: Micros = -62_135_596_800_000_000;
    const START: Self = Self { watermark: Self::FIRST, whole_from: Self::FIRST };
}

/// What is saved for one table's lineage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::catalog) struct Progress {
    times: EventTimes,
    steps: u64,
    /// How many parts of events have expired.
    expiries: u64,
    /// Why the next windows can't be closed.
    failure: Option<Error>,
    /// The last steps that this node has seen, without a gap, each with its tick.
    #[serde(skip)]
    history: VecDeque<(Time, EventTimes)>,
}

impl Progress {
    /// What an entry means that was written at `time`, and follows `earlier`.
    pub fn written_at(mut self, time: Time, earlier: Option<&Arc<Self>>) -> Self {
        self.history = match earlier {
            Some(earlier) if earlier.steps + 1 == self.steps => earlier.history.clone(),
            None if self.steps == 1 => [(Time::MIN, EventTimes::START)].into(),
            _ => VecDeque::new(),
        };
        self.history.drain(..self.history.len().saturating_sub(REMEMBERED_STEPS));
        self.history.push_back((time, self.times));
        self
    }
}

fn overtaken() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "another change has come first")
}

impl Catalog {
    pub fn event_times(&self, lineage: RelationId) -> EventTimes {
        self.progress.get(&lineage).map_or(EventTimes::START, |progress| progress.times)
    }

    fn step(&self, lineage: RelationId, change: impl FnOnce(&mut Progress)) -> Self {
        let mut catalog = self.clone();
        let start = || Progress { times: EventTimes::START, steps: 0, expiries: 0, failure: None, history: [].into() };
        let progress = Arc::make_mut(catalog.progress.entry(lineage).or_insert_with(|| Arc::new(start())));
        progress.steps += 1;
        change(progress);
        catalog
    }

    fn require_current(&self, relation: &Relation) -> Result<()> {
        self.current(relation.lineage).filter(|it| it.id == relation.id).map(drop).ok_or_else(overtaken)
    }

    /// Does nothing if it is there already, or must stand still.
    pub fn raise_watermark(&self, table: &Relation, to: Micros) -> Result<Altered> {
        self.require_current(table)?;
        let is_claimed = self.claims().any(|(claimed, _)| claimed == table.id);
        if is_claimed || self.companion_of(table).is_none() || to <= self.event_times(table.lineage).watermark {
            return Ok(Altered::nothing());
        }
        Ok(Altered::to(self.step(table.lineage, |progress| progress.times.watermark = to)))
    }

    fn closed_lineage(&self, emission: &Emission) -> RelationId {
        self.definitions[&emission.closed].lineage()
    }

    /// The end of the last window that a view has closed.
    pub fn closed_through(&self, emission: &Emission) -> Micros {
        self.event_times(self.closed_lineage(emission)).watermark
    }

    /// The end of the last window that a view could close under this `watermark`, unless it has.
    pub fn due_through(&self, emission: &Emission, watermark: Micros) -> Option<Micros> {
        let end = emission.windows.last_end(watermark);
        (watermark > EventTimes::FIRST && end > self.closed_through(emission)).then_some(end)
    }

    /// To commit with the rows of the windows that `view` had yet to close in the `earlier` catalog, `through` this end. With a
    /// failure instead, it only notes that.
    pub fn close_windows(&self, earlier: &Self, view: &Relation, through: Result<Micros>) -> Result<Altered> {
        self.require_current(view)?;
        let emission = view.emission.as_ref().ok_or_else(|| Error::internal("a view closes no windows"))?;
        if self.closed_through(emission) != earlier.closed_through(emission) {
            return Err(overtaken());
        } else if through.is_err() && self.closing_failure(view) == through.as_ref().err() {
            return Ok(Altered::nothing());
        }
        Ok(Altered::to(self.step(self.closed_lineage(emission), |progress| {
            progress.times.watermark = *through.as_ref().unwrap_or(&progress.times.watermark);
            progress.failure = through.err();
        })))
    }

    pub fn closing_failure(&self, view: &Relation) -> Option<&Error> {
        self.progress.get(&self.closed_lineage(view.emission.as_ref()?))?.failure.as_ref()
    }

    /// Fails if any of `relations` rests on a view that can't close its windows.
    pub(in crate::catalog) fn check_windows_close(&self, relations: &[Arc<Relation>]) -> Result<()> {
        if self.progress.values().all(|progress| progress.failure.is_none()) {
            return Ok(());
        }
        let all = self.with_all_inputs(relations);
        let Some((view, why)) = all.values().find_map(|view| Some((view, self.closing_failure(view)?))) else {
            return Ok(());
        };
        let message = format!("view \"{}\" can't close its next windows: {}", view.name, why.message);
        let hint = format!("CREATE OR REPLACE can mend it. {}_closed has the windows so far.", view.name);
        let inputs = Vec::from_iter(all.values().map(|input| input.lineage));
        Err(Error::new(why.sqlstate, message).with_hint(hint).may_quote(&inputs))
    }

    /// The events of `table` that are before this may expire, if its `expires_at` agrees. With neither that nor a view, none may.
    pub fn may_expire_before(&self, table: &Relation) -> Option<Micros> {
        let mut set_aside = self.set_aside.keys().filter_map(|id| self.definitions.get(id));
        // Such a view may yet come back, and then needs its events. Of one that a restore has left out, the table is not known.
        let is_awaited = set_aside.any(|view| view.is_visible() && view.emits_on_close() && self.may_read(view, table));
        if is_awaited || self.orphaned_windows().next().is_some() {
            return None;
        }
        let first_needed = |(_, emission): (_, &Emission)| match self.closed_through(emission) {
            EventTimes::FIRST => EventTimes::FIRST,
            end => emission.windows.next_start(end),
        };
        let watermark = self.event_times(table.lineage).watermark;
        let end = self.views_closed_by(table).map(first_needed).min().or(table.expiry.as_ref().map(|_| watermark));
        end.map(|end| end.min(watermark)).filter(|end| *end > EventTimes::FIRST)
    }

    /// Whether `table` may be beneath a `view` that has no plan.
    fn may_read(&self, view: &Definition, table: &Relation) -> bool {
        let (mut unvisited, mut visited) = (view.depends_on.clone(), BTreeSet::new());
        while let Some(id) = unvisited.pop() {
            match self.definitions.get(&id) {
                Some(input) if input.lineage() == table.lineage => return true,
                Some(input) if visited.insert(id) => unvisited.extend(&input.depends_on),
                Some(_) => {}
                None if self.objects().any(|object| object.id == id) => {}
                None => return true,
            }
        }
        false
    }

    /// How many parts of the events of `table` have expired.
    pub fn expiries_of(&self, table: &Relation) -> u64 {
        self.progress.get(&table.lineage).map_or(0, |progress| progress.expiries)
    }

    /// To commit with the retraction of events up to the time `last`, which were there after so many `expiries`. Nothing else
    /// changes rows before the watermark, so that takes no lock.
    pub fn expire_events(&self, table: &Relation, expiries: u64, last: Micros) -> Result<Altered> {
        self.require_current(table)?;
        if self.expiries_of(table) != expiries || self.may_expire_before(table).is_none_or(|end| end <= last) {
            return Err(overtaken());
        }
        Ok(Altered::to(self.step(table.lineage, |progress| {
            progress.expiries += 1;
            progress.times.whole_from = progress.times.whole_from.max(last + 1);
        })))
    }

    /// What a dump or a backup of `time` must keep. This catalog must not be older than that.
    pub fn event_times_at(&self, time: Time) -> Result<SavedEventTimes> {
        let mut saved =
            SavedEventTimes::from_iter(self.tables_of_windows().map(|it| (it.name.clone(), EventTimes::START)));
        for (table, progress) in self.progress.iter().filter_map(|(id, it)| Some((self.current(*id)?, it))) {
            let Some((_, times)) = progress.history.iter().rfind(|(since, _)| *since <= time) else {
                let message = format!("the watermark of \"{}\" at time {time} is no longer known", table.name);
                return Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Try again."));
            };
            saved.insert(table.name.clone(), *times);
        }
        Ok(saved)
    }

    /// Takes the times of a dump or a backup, once its tables have their rows.
    pub fn restore_event_times(&self, saved: &SavedEventTimes) -> Altered {
        let mut restored: Option<Self> = None;
        for (name, times) in saved {
            let Some(table) = self.relation(name).ok().filter(|it| it.name == *name && it.is_table()) else { continue };
            let own = self.event_times(table.lineage);
            let times = EventTimes {
                watermark: own.watermark.max(times.watermark),
                whole_from: own.whole_from.max(times.whole_from),
            };
            if times != own || !self.progress.contains_key(&table.lineage) {
                restored = Some(restored.as_ref().unwrap_or(self).step(table.lineage, |it| it.times = times));
            }
        }
        restored.map_or_else(Altered::nothing, Altered::to)
    }

    pub(in crate::catalog) fn forget_progress_of_dropped(&mut self) {
        if !self.progress.is_empty() {
            let lineages = BTreeSet::from_iter(self.definitions.values().map(|it| it.lineage()));
            self.progress.retain(|lineage, _| lineages.contains(lineage));
        }
    }
}
