//! Decides which views are in the tick, and which lag.
//!
//! A view that is new, or behind, first tries to catch up within a tick. One that overruns its
//! allowance leaves that tick with all downstream of it, catches up in a background round, and tries
//! again. Every decision here is a function of the plan and of stage summaries, so all workers make the same.

use std::collections::BTreeSet;
use std::time::Duration;

use repr::Time;

use crate::round::{Round, StageSummary, time_worth};
use crate::shards::{Arrangements, ViewState};

/// Beyond its base allowance, a view may read this many rows for each update that the busiest worker admitted.
const ALLOWANCE_PER_INPUT: usize = 8;
/// A failed view is built again after this long, doubled for each failure in a row up to about a minute.
const RETRY_MS: u64 = 1_000;
const MAX_RETRY_DOUBLINGS: u32 = 6;

/// Limits what a tick's views may cost, by the input that it is known to have.
pub(super) fn allow(tick: &mut Round, input_updates: usize, base_allowance: usize) {
    tick.allowance.earned_updates = input_updates.saturating_mul(ALLOWANCE_PER_INPUT);
    tick.allowance.limit(Some(tick.allowance.earned_updates.saturating_add(base_allowance)));
}

/// What a view may take to catch up with so much input, and still be an ordinary one. It is what a tick allows it.
pub(super) fn earned_time(input_updates: usize, base_allowance: usize) -> Duration {
    time_worth(input_updates.saturating_mul(ALLOWANCE_PER_INPUT).saturating_add(base_allowance), base_allowance)
}

/// Gives a tick its views, once its first stage has brought `stage_summary`.
pub(super) fn enter_tick(
    tick: &mut Round,
    stage_summary: &StageSummary,
    base_allowance: usize,
    arrangements: &mut Arrangements,
) {
    let time = tick.members.upper;
    allow(tick, stage_summary.input_updates, base_allowance);
    let mut emptied = BTreeSet::new();
    let graph = arrangements.graph.clone();
    // Any other view is in the tick already, unless one of these takes it out.
    let named = stage_summary.faults.keys().copied().filter(|id| arrangements.get(*id).is_some());
    let mut due = BTreeSet::from_iter(arrangements.active().map(|(id, _)| id).chain(named).map(|id| graph.rank(id)));
    while let Some((_, id)) = due.pop_first() {
        let program = arrangements[id].program.clone();
        if program.is_table() {
            continue;
        }
        if stage_summary.faults.contains_key(&id) || program.inputs.iter().any(|input| emptied.contains(input)) {
            arrangements.reset(id);
            emptied.insert(id);
            due.extend(graph.readers(id).all.iter().map(|reader| graph.rank(*reader)));
        }
        let shards = &mut arrangements[id];
        if shards.view_state == ViewState::Paused {
            continue;
        }
        if let Some(why) = stage_summary.faults.get(&id) {
            let failures = shards.failure.as_ref().map_or(0, |(_, failures)| failures + 1).min(MAX_RETRY_DOUBLINGS);
            shards.failure = Some((why.clone(), failures));
            shards.view_state = ViewState::Failed { retry: Time(time.0.saturating_add(RETRY_MS << failures)) };
        }
        let wants_in = match shards.view_state {
            ViewState::Live | ViewState::Trying => true,
            ViewState::Waiting | ViewState::Background { .. } => !stage_summary.in_background.contains(&id),
            ViewState::Failed { retry } => retry <= time,
            ViewState::Paused => false,
        };
        if wants_in && shards.view_state != ViewState::Live {
            shards.view_state = ViewState::Trying;
        }
        let has_work = shards.view_state != ViewState::Live || program.follows_the_clock() || shards.hot.moves_at(time);
        let has_inputs = program.inputs.iter().all(|input| tick.members.has(*input, arrangements));
        if wants_in && has_work && has_inputs && !tick.members.left.contains(&id) {
            tick.members.add(id, arrangements);
        }
    }
}

/// Records who finished a tick, and who left it or never got in.
pub(super) fn leave_tick(tick: &Round, arrangements: &mut Arrangements) {
    let outside = arrangements.outside_the_tick().map(|(id, _)| id);
    for id in arrangements.in_order(outside.chain(tick.members.left.iter().copied())) {
        let shards = &mut arrangements[id];
        match (shards.view_state, tick.members.all.contains_key(&id)) {
            (ViewState::Trying, true) => {
                shards.failure = None;
                shards.keeps_pace = true;
                arrangements.make_live(id);
            }
            (ViewState::Live, false) => {
                shards.keeps_pace = false;
                shards.view_state = ViewState::Waiting;
            }
            (ViewState::Trying, false) => shards.view_state = ViewState::Waiting,
            _ => {}
        }
    }
}
