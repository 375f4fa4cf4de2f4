//! Two ways through the worlds: all of them, or long walks at random.

use std::{
    collections::HashSet,
    hash::{DefaultHasher, Hash, Hasher},
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::world::{Setup, Step, Violation, World};

/// Enough for each of five elections and seven entries to be asked of every node.
const STEPS_A_WALK: usize = 200;

/// Visits every world that can be reached, nearest first, and returns the first that is wrong.
pub fn exhaust(setup: &Setup) -> Option<(Violation, World)> {
    let mut seen = HashSet::new();
    let mut frontier = vec![World::new(setup)];
    while !frontier.is_empty() {
        for world in std::mem::take(&mut frontier) {
            for mut next in world.steps(setup).into_iter().filter_map(|step| world.after(setup, step)) {
                next.sort_nodes();
                if !seen.insert(fingerprint(&next)) {
                    continue;
                }
                if let Some(violation) = next.violation(setup) {
                    return Some((violation, next));
                }
                frontier.push(next);
            }
        }
    }
    println!("{} worlds: {setup:?}", seen.len());
    None
}

fn fingerprint(world: &World) -> u64 {
    let mut hasher = DefaultHasher::new();
    world.hash(&mut hasher);
    hasher.finish()
}

/// Returns the steps of the first walk that goes wrong.
pub fn walk(setup: &Setup, walks: u64) -> Option<(Violation, Vec<Step>)> {
    (0..walks).find_map(|seed| walk_once(setup, &mut StdRng::seed_from_u64(seed)))
}

/// Each walk has its own liking for the kinds of step, and leaves some nodes alone for a while, as a partition would.
fn walk_once(setup: &Setup, rng: &mut StdRng) -> Option<(Violation, Vec<Step>)> {
    let weights = [2, 60, 1, 4, 1, 6, 6].map(|most| rng.random_range(1..=most));
    let kinds = Vec::from_iter(0..weights.len());
    let mut world = World::new(setup);
    let mut taken = Vec::new();
    let mut cut_off = 0;
    for _ in 0..STEPS_A_WALK {
        if rng.random_ratio(1, 20) {
            cut_off = rng.random::<u16>() & rng.random::<u16>();
        }
        let wanted = *kinds.choose_weighted(rng, |kind| weights[*kind]).expect("every kind has weight");
        let mut steps = world.steps(setup);
        steps.retain(|step| match *step {
            Step::Stand { .. } => wanted == 0,
            Step::Ask { asker, node } => wanted == 1 && (cut_off >> asker & 1 == cut_off >> node & 1),
            Step::Stray { .. } => wanted == 2,
            Step::Write { .. } => wanted == 3,
            Step::Restart { .. } => wanted == 4,
            Step::GoBack { .. } => wanted == 5,
            Step::Repair { .. } => wanted == 6,
        });
        let Some(&step) = steps.choose(rng) else { continue };
        let Some(next) = world.after(setup, step).filter(|next| *next != world) else { continue };
        world = next;
        taken.push(step);
        if let Some(violation) = world.violation(setup) {
            return Some((violation, taken));
        }
    }
    None
}
