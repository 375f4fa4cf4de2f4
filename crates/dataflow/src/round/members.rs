//! The arrangements that a round is advancing.
//!
//! Members leave only on a stage summary, so all workers have the same ones and run the same stages. A worker
//! whose own shards of a member are gone or faulty goes on relaying for it, and says so in its next stage summary.
//!
//! A view that is in the tick becomes a member only when it has work: when it is behind, follows the clock, moves a key, or
//! reads something that has changed. A sliced view is one during its own stage on the workers that have or get rows for it, and
//! stays one on all if it has changed. The other views are **idle**, and the shared frontier carries them along.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::{ArrangementId, RoundId, Time};

use super::allowance::Account;
use super::passes::Passes;
use super::stage_task::STAGES_PER_LEVEL;
use crate::backfills::{Backfills, Reach};
use crate::fault::Result;
use crate::hot::HotKeys;
use crate::memory;
use crate::program::Program;
use crate::shards::{Arrangements, Incarnation, Shards, ViewState};
use crate::span::Span;

/// A view that is further behind would seldom catch up within a tick, so its attempt is kept as short as any other's.
const MAX_RECOVERING_LAG_MS: u64 = 10_000;

pub(crate) struct Member {
    pub program: Arc<Program>,
    incarnation: Incarnation,
    /// Whether it has more to do than follow its inputs through one tick.
    pub behind: bool,
    pub account: Account,
    /// Whether it has no rows on any worker yet, and should be searched for hot keys first.
    pub sampled: bool,
    /// Whether its changes have come with the tables' in stage zero, and only wait to be landed.
    pub is_derived_early: bool,
    /// Whether an input has not come as far as the round on this worker.
    lacks_input: bool,
}

pub(crate) struct Members {
    pub round: RoundId,
    pub upper: Time,
    pub all: BTreeMap<ArrangementId, Member>,
    /// The members whose rows may have changed or moved.
    pub changed: BTreeSet<ArrangementId>,
    /// Those of them whose readers have yet to be made members.
    newly_changed: Vec<ArrangementId>,
    /// The members whose changes are to be sliced, each after the stage of the views that read the slices.
    pub sliced: BTreeSet<(u16, ArrangementId)>,
    /// The views that have left, idle ones too.
    pub left: BTreeSet<ArrangementId>,
    /// Once stage zero is over: the views that some worker has not derived in it, and the tables from which one has derived none.
    pub underived: Option<BTreeSet<ArrangementId>>,
    /// The splits that the round goes by. Later ticks may decide others meanwhile.
    pub hot: BTreeMap<ArrangementId, Arc<HotKeys>>,
    /// In the background, unless its one member has nothing to catch up on.
    pub passes: Option<Passes>,
}

impl Members {
    pub fn new(round: RoundId, upper: Time) -> Members {
        Members {
            round,
            upper,
            all: BTreeMap::new(),
            changed: BTreeSet::new(),
            newly_changed: Vec::new(),
            sliced: BTreeSet::new(),
            left: BTreeSet::new(),
            underived: None,
            hot: BTreeMap::new(),
            passes: None,
        }
    }

    /// Adds an arrangement, once all is decided about its inputs and its splits.
    pub fn add(&mut self, id: ArrangementId, arrangements: &Arrangements) {
        let Shards { program, incarnation, view_state, backfills, hot, .. } = &arrangements[id];
        let frontier = arrangements[id].frontier();
        if !backfills.is_empty() {
            assert!(self.all.is_empty() && frontier == Some(self.upper), "{id} must be rebuilt before it advances");
            self.passes = Passes::new(backfills.clone(), self.upper, program);
        } else if matches!(self.round, RoundId::Background { .. }) {
            let backfills = Backfills::everywhere(frontier.map_or(Reach::Nothing, Reach::Through), self.upper);
            self.passes = Passes::new(backfills, self.upper, program);
        }
        let is_near = frontier.is_some_and(|frontier| self.upper.0.saturating_sub(frontier.0) <= MAX_RECOVERING_LAG_MS);
        let account = match view_state {
            ViewState::Live => Account::Live,
            _ if is_near && arrangements[id].is_recovering() => Account::Recovering,
            _ => Account::Lagging,
        };
        let is_derived_early = |underived: &BTreeSet<_>| {
            arrangements.graph.early.contains(&id)
                && !program.inputs.iter().chain([&id]).any(|id| underived.contains(id))
        };
        let member = Member {
            program: program.clone(),
            incarnation: *incarnation,
            behind: *view_state != ViewState::Live,
            account,
            sampled: frontier.is_none() && program.may_spread,
            is_derived_early: self.underived.as_ref().is_some_and(is_derived_early),
            lacks_input: false,
        };
        self.all.insert(id, member);
        let spread = program.inputs.iter().chain([&id]).filter(|id| !arrangements[**id].hot.is_empty());
        self.hot.extend(spread.map(|id| (*id, arrangements[*id].hot.clone())));
        if matches!(self.round, RoundId::Tick(_)) && hot.moves_at(self.upper) {
            self.note_changed([id]);
        }
    }

    /// Whether the round takes an arrangement to its time, as a member or as an idle view.
    pub fn has(&self, id: ArrangementId, arrangements: &Arrangements) -> bool {
        self.all.contains_key(&id) || self.is_idle(id, arrangements)
    }

    fn is_idle(&self, id: ArrangementId, arrangements: &Arrangements) -> bool {
        matches!(self.round, RoundId::Tick(_))
            && !self.all.contains_key(&id)
            && !self.left.contains(&id)
            && arrangements.get(id).is_some_and(|view| view.view_state == ViewState::Live)
    }

    /// Makes a view a member if it is idle.
    pub fn wake(&mut self, id: ArrangementId, arrangements: &Arrangements) {
        if self.is_idle(id, arrangements) {
            self.add(id, arrangements);
        }
    }

    pub fn note_changed(&mut self, ids: impl IntoIterator<Item = ArrangementId>) {
        self.newly_changed.extend(ids.into_iter().filter(|id| self.changed.insert(*id)));
    }

    /// Wakes what has changed, and the views that read all of that. Notes what is to be sliced for the others.
    pub fn follow_changes(&mut self, arrangements: &Arrangements) {
        while let Some(id) = self.newly_changed.pop() {
            self.wake(id, arrangements);
            // Whatever reads one that is behind is behind too.
            let Some(stage) = self.all.get(&id).filter(|it| !it.behind).map(|it| it.program.stage) else { continue };
            let readers = arrangements.graph.readers(id);
            readers.whole.iter().for_each(|reader| self.wake(*reader, arrangements));
            self.sliced.extend((!readers.slicings.is_empty()).then_some(((stage + 1) * STAGES_PER_LEVEL, id)));
        }
    }

    /// Chooses this worker's share of the pass that begins, if the round has passes.
    pub fn begin_pass(&mut self, arrangements: &Arrangements, budget_updates: usize) {
        let view = self.all.keys().next().and_then(|&id| self.shards(id, arrangements));
        if let Some((passes, view)) = self.passes.as_mut().zip(view) {
            passes.begin(view, arrangements, budget_updates);
        }
    }

    /// Ends a pass, and says whether another follows.
    pub fn end_pass(&mut self, arrangements: &mut Arrangements) -> bool {
        let Some(&id) = self.all.keys().next() else { return false };
        let view = self.shards(id, arrangements).is_some().then(|| &mut arrangements[id]);
        let member = self.all.get_mut(&id).expect("it is the first");
        member.sampled = false;
        if let RoundId::Background { pass, .. } = &mut self.round {
            *pass += 1;
        }
        self.passes.as_mut().is_some_and(|passes| passes.end(view, &member.program))
    }

    /// Takes in what came of the rounds that this one has waited for: the keys that their samples found, or their failure.
    pub fn follow_inputs(&mut self, arrangements: &Arrangements) {
        for member in self.all.values_mut() {
            for &id in &member.program.inputs {
                match arrangements.get(id).filter(|input| input.is_complete_through(self.upper)) {
                    Some(input) => self.hot.extend((!input.hot.is_empty()).then(|| (id, input.hot.clone()))),
                    None => member.lacks_input = true,
                }
            }
        }
    }

    /// Removes those that `left`, and all downstream of them.
    pub fn remove(&mut self, left: &BTreeSet<ArrangementId>, arrangements: &mut Arrangements) {
        let mut due = Vec::from_iter(left.iter().copied());
        while let Some(id) = due.pop() {
            if self.left.contains(&id) {
                continue;
            }
            if self.shards(id, arrangements).is_some() {
                arrangements[id].rewind();
            }
            // Any other round has one view, and the plan may have changed under it.
            if matches!(self.round, RoundId::Tick(_)) {
                arrangements.get_mut(id).into_iter().for_each(Shards::halt);
                due.extend(&arrangements.graph.readers(id).all);
            }
            self.all.remove(&id);
            self.left.insert(id);
        }
    }

    /// Spreads a key that a sample found, from the beginning of time.
    pub fn spread(&mut self, id: ArrangementId, key_hash: u64, workers: u32, arrangements: &mut Arrangements) {
        if self.all.get(&id).is_some_and(|member| member.sampled) && workers > 1 {
            Arc::make_mut(self.hot.entry(id).or_default()).start(key_hash, Time::MIN, workers);
            if self.shards(id, arrangements).is_some() {
                arrangements[id].hot = self.hot[&id].clone();
            }
        }
    }

    /// A member's shards, if this worker can still advance them.
    pub fn shards<'a>(&self, id: ArrangementId, arrangements: &'a Arrangements) -> Option<&'a Shards> {
        let member = self.all.get(&id).filter(|member| !member.lacks_input)?;
        arrangements.get(id).filter(|shards| shards.incarnation == member.incarnation && shards.fault.is_none())
    }

    pub fn account(&self, id: ArrangementId) -> Account {
        self.all.get(&id).map_or(Account::Live, |member| member.account)
    }

    /// The times over which a member advances, if this worker can still advance it.
    pub fn span(&self, id: ArrangementId, arrangements: &Arrangements) -> Option<Span> {
        let shards = self.shards(id, arrangements)?;
        let pass = self.passes.as_ref().map(|passes| &passes.current);
        let upper = pass.map_or(self.upper, |pass| pass.upper);
        let lower = pass.map_or(shards.frontier(), |pass| pass.from.complete_through());
        let floor = match lower {
            Some(lower) if self.all[&id].behind => lower,
            Some(_) => upper,
            None => shards
                .program
                .inputs
                .iter()
                .filter_map(|input| arrangements.get(*input))
                .map(Shards::since)
                .fold(shards.since(), Time::max),
        };
        assert!(floor <= upper, "{id} would be computed through {upper}, and has no history before {floor}");
        Some(Span { lower, floor, upper })
    }

    /// Does a `step` for a member, and contains its fault. A view's is also ended if it needs too much memory, so what it
    /// was working on must then be dropped.
    pub fn attempt<T>(
        &self,
        id: ArrangementId,
        step: impl FnOnce() -> Result<T>,
        arrangements: &mut Arrangements,
    ) -> Result<Option<T>> {
        let is_view = self.shards(id, arrangements).is_some_and(|shards| !shards.program.is_table());
        let outcome = match &arrangements.step_memory {
            Some(memory) if is_view => memory::within(memory, id, step),
            _ => step(),
        };
        self.contain(id, outcome, arrangements)
    }

    /// Confines a view's fault to that view. A table's is passed on.
    pub fn contain<T>(
        &self,
        id: ArrangementId,
        outcome: Result<T>,
        arrangements: &mut Arrangements,
    ) -> Result<Option<T>> {
        match outcome {
            Err(fault) if !self.all.get(&id).is_some_and(|member| member.program.is_table()) => {
                if self.shards(id, arrangements).is_some() {
                    arrangements[id].fault = Some(fault);
                }
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
