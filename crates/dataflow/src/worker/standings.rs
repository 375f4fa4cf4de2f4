//! Decides which views are in the tick, and which trail.
//!
//! A view that is new, or behind, first tries to catch up within a tick. One that overruns its
//! allowance leaves that tick with all downstream of it, catches up in a background round, and tries
//! again. Every decision here is a function of the plan and of notes, so all workers make the same.

use std::collections::BTreeSet;

use trace::Time;

use crate::round::{Note, Round};
use crate::shards::{Shelf, Standing};

/// Beyond its base allowance, a view may read this many rows for each update that the busiest worker admitted.
const ALLOWANCE_PER_INPUT: usize = 8;
/// A failed view is built again after this long, doubled for each failure in a row up to about a minute.
const RETRY_MS: u64 = 1_000;
const MOST_RETRY_DOUBLINGS: u32 = 6;

/// Limits what a tick's views may cost, by the input that it is known to have.
pub(super) fn allow(tick: &mut Round, input_updates: usize, base_allowance: usize) {
    tick.allowance.limit(Some(input_updates.saturating_mul(ALLOWANCE_PER_INPUT).saturating_add(base_allowance)));
}

/// Gives a tick its views, once its first stage has brought `note`.
pub(super) fn enter_tick(tick: &mut Round, note: &Note, base_allowance: usize, shelf: &mut Shelf) {
    let time = tick.members.upper;
    allow(tick, note.input_updates, base_allowance);
    let mut emptied = BTreeSet::new();
    for id in shelf.order() {
        let program = shelf[id].program.clone();
        if program.is_table() {
            continue;
        }
        if note.faults.contains_key(&id) || program.inputs.iter().any(|input| emptied.contains(input)) {
            shelf.reset(id);
            emptied.insert(id);
        }
        let shards = &mut shelf[id];
        if let Some(why) = note.faults.get(&id) {
            let failures = shards.failure.as_ref().map_or(0, |(_, failures)| failures + 1).min(MOST_RETRY_DOUBLINGS);
            shards.failure = Some((why.clone(), failures));
            shards.standing = Standing::Failed { retry: Time(time.0.saturating_add(RETRY_MS << failures)) };
        }
        let wants_in = match shards.standing {
            Standing::Live | Standing::Trying => true,
            Standing::Waiting | Standing::Background { .. } => !note.in_background.contains(&id),
            Standing::Failed { retry } => retry <= time,
        };
        if wants_in && shards.standing != Standing::Live {
            shards.standing = Standing::Trying;
        }
        let has_inputs = program.inputs.iter().all(|input| tick.members.all.contains_key(input));
        if wants_in && has_inputs && !note.left.contains(&id) {
            tick.members.add(id, shelf);
        }
    }
}

/// Records who finished a tick, and who left it or never got in.
pub(super) fn leave_tick(tick: &Round, shelf: &mut Shelf) {
    for id in shelf.order() {
        let shards = &mut shelf[id];
        shards.standing = match (shards.standing, tick.members.all.contains_key(&id)) {
            (Standing::Trying, true) => {
                shards.failure = None;
                Standing::Live
            }
            (Standing::Live | Standing::Trying, false) => Standing::Waiting,
            (standing, _) => standing,
        };
    }
}
