//! Runs in which each seed draws all its circumstances, so that any two rare states meet in some.
//!
//! Views are stacked, emptied, paused, behind, recursive and of the clock, with hot keys, staged writes, little or no history, and
//! snapshots that lack some of it. Every time that can be read is, and so are the changes between them.

use std::collections::BTreeMap;
use std::sync::Arc;

use dataflow::{Reader, Tuning};
use rand::prelude::*;
use repr::{StagedSpan, Time};
use trace::{CompactionMode, Read};

use super::{HISTORY_MS, Seen, Simulation, Weather, row_of};
use crate::recursions::RECURSIVE_VIEWS;
use crate::views::{Bag, FACTS, KEY_KEEPING_VIEWS, Row, SLICED_VIEWS, STACKED_VIEWS, VIEWS, World, bag};

const TICKS: usize = 50;
/// The plan forgets all spans but the last few.
const MAX_PLANNED_SPANS: usize = 4;
/// How many of the last ticks are read.
const READ_TICKS: usize = 12;

/// What other runs hold fixed, or leave out.
pub struct Extremes {
    pub history_ms: u64,
    pub failure_odds: f64,
    pub saves_shards_apart: bool,
    pub reads_history: bool,
    /// The most that a tail is extended by, if it is always little. It then has the quiet views, and not the busy ones.
    pub max_tail_bytes: Option<usize>,
    makes_mistakes: bool,
    stages_writes: bool,
    presses: bool,
    spans: Vec<StagedSpan>,
    forgotten_through: Time,
}

impl Default for Extremes {
    fn default() -> Self {
        Extremes {
            history_ms: HISTORY_MS,
            failure_odds: 0.15,
            saves_shards_apart: false,
            reads_history: false,
            max_tail_bytes: None,
            makes_mistakes: false,
            stages_writes: false,
            presses: false,
            spans: Vec::new(),
            forgotten_through: Time::MIN,
        }
    }
}

impl Simulation<'_> {
    pub fn run_extreme(seed: u64, seen: &mut Seen) {
        let random = &mut StdRng::seed_from_u64(seed.rotate_left(32));
        let tuning = Tuning {
            held_history_percent: *[50, 5000, 5000, 5000].choose(random).unwrap(),
            pass_updates: *[1_000_000, 20_000, 1_000].choose(random).unwrap(),
            allowance_updates: *[1_500, 2_500, 4_500, 500_000].choose(random).unwrap(),
            min_unheld_bytes: *[0, 300, 1_000, 3_000, 512 << 10].choose(random).unwrap(),
            tidy_ms: *[0, 300].choose(random).unwrap(),
            ..Tuning::default()
        };
        let tuning = if random.random_bool(0.6) { crate::feverish(tuning) } else { tuning };
        let weather =
            Weather { failures: true, absences: random.random_bool(0.25), new_views: random.random(), tuning };
        let all =
            [STACKED_VIEWS, STACKED_VIEWS, STACKED_VIEWS, VIEWS, KEY_KEEPING_VIEWS, SLICED_VIEWS, RECURSIVE_VIEWS];
        let mut run = Simulation::new(seed, weather, all.choose(random).unwrap(), seen);
        run.extremes = Extremes {
            history_ms: *[0, 100, 400, 1500].choose(random).unwrap(),
            failure_odds: 0.4,
            saves_shards_apart: random.random(),
            reads_history: true,
            max_tail_bytes: *[None, None, Some(0), Some(500)].choose(random).unwrap(),
            makes_mistakes: random.random_bool(0.7),
            stages_writes: random.random(),
            presses: random.random(),
            ..Extremes::default()
        };
        if random.random() { run.run_short_of_memory(random.random()) } else { run.run_for(TICKS) }
    }

    pub(super) fn may_lose_history(&self) -> bool {
        let Extremes { history_ms, stages_writes, .. } = self.extremes;
        self.memory.is_some() || self.drops_unheld_history() || stages_writes || history_ms != HISTORY_MS
    }

    /// Now and then a row for the latest values that makes views fail, or else one that soon puts that right.
    pub(super) fn mistake_or_correction(&mut self, world: &World) -> Option<Row> {
        if !self.extremes.makes_mistakes || self.random.random_bool(0.8) {
            return None;
        }
        let mistake = world.latest.keys().find(|row| row[1] == Some(0));
        Some(mistake.map_or(vec![Some(8), Some(0)], |row| vec![row[0], Some(1)]))
    }

    /// Now and then has a worker merge as it does when memory is short.
    pub(super) fn press(&mut self, worker: usize) {
        use CompactionMode::{LastBytes, Memory, Time};
        if self.extremes.presses && self.random.random_bool(0.01) {
            let mode = *[Time, Time, Time, Memory, Memory, LastBytes].choose(&mut self.random).unwrap();
            self.workers[worker].set_compaction_mode(mode);
        }
    }

    /// After a commit, closes the span that it has `published`, or perhaps opens one. Says whether it did either.
    pub(super) fn tend_staged_spans(&mut self, published: bool) -> bool {
        let time = self.time();
        let Extremes { stages_writes: true, spans, forgotten_through, .. } = &mut self.extremes else { return false };
        let world = self.committed.last_mut().unwrap();
        let opens =
            !published && self.uncommitted.is_empty() && world.staged_facts.is_none() && self.random.random_bool(0.4);
        if published {
            self.seen.published += 1;
            spans.last_mut().unwrap().until = time;
        } else if opens {
            world.staged_facts = Some(world.facts.clone());
            if spans.len() == MAX_PLANNED_SPANS {
                *forgotten_through = spans.remove(0).until;
            }
            spans.push(StagedSpan { after: time, until: Time::MAX });
        }
        if !spans.is_empty() {
            Arc::make_mut(&mut self.plan).set_staged_spans(FACTS, spans.iter().copied().collect(), *forgotten_through);
        }
        published || opens
    }

    /// Says whether the tick that has just been opened, which leaves `world`, publishes what is staged.
    pub(super) fn perhaps_publish(&mut self, world: &mut World) -> bool {
        let Some(facts) = world.staged_facts.take_if(|_| self.random.random_bool(0.3)) else { return false };
        world.facts = facts;
        self.workers.choose_mut(&mut self.random).unwrap().publish(vec![FACTS]);
        true
    }

    /// Each view has just been restored as far as its own snapshots and tails go, and has yet to catch up.
    pub(super) fn check_on_loading(&mut self) {
        if self.extremes.reads_history && self.loading == 0 {
            self.views.clone().into_keys().for_each(|view| self.check_history(view));
        }
    }

    /// Reads a view at each of the last ticks, and then its changes over those at which it could be read.
    pub(super) fn check_history(&mut self, view: usize) {
        let recent = self.committed.len().saturating_sub(READ_TICKS)..self.committed.len();
        let is_readable = |&tick: &usize| self.check(view, Time(self.committed[tick].now as u64));
        let readable = Vec::from_iter(recent.filter(is_readable));
        if let [first, .., last] = readable[..] {
            self.check_changes(view, first, last);
        }
    }

    /// Whoever has computed them, a view's changes are those from each tick to the next, and each is given once.
    fn check_changes(&mut self, view: usize, first: usize, last: usize) {
        let ((id, _), definition) = (self.views[&view], self.definitions[view]);
        let times = Vec::from_iter(self.committed[first..=last].iter().map(|world| Time(world.now as u64)));
        let (after, through) = (times[0], times[times.len() - 1]);
        let readers = Vec::from_iter(self.workers.iter().map(|worker| worker.reader(id).unwrap()));
        let answers: Option<Vec<Bag>> = self.committed[first..=last].iter().map(definition.answer).collect();
        let Some(answers) = answers.filter(|_| readers.iter().all(|reader| reader.failure().is_none())) else { return };
        let changes = |reader: &Reader| {
            let updates = reader.read(Read::changes(after, through)).map(Result::unwrap);
            let rows =
                |it: trace::Updates| (0..it.len()).map(move |at| (it.times.get(at), row_of(&it, at), it.diffs[at]));
            Vec::from_iter(updates.flat_map(rows))
        };
        let moves = readers[0].hot_keys(after, through).moves_in(after, through);
        let mut found = BTreeMap::<_, i64>::new();
        for mut reader in readers {
            self.seen.between_ticks += usize::from(changes(&reader).iter().any(|(time, ..)| !times.contains(time)));
            if reader.follows_the_clock {
                reader = reader.at_ticks(after, &times[1..]);
            }
            assert_eq!(reader.error_between(after, through), None, "{} fails at no tick", definition.name);
            for (time, row, diff) in changes(&reader) {
                assert!(moves || !found.contains_key(&(time, row.clone())), "{} repeats a change", definition.name);
                *found.entry((time, row)).or_default() += diff;
            }
        }
        found.retain(|_, diff| *diff != 0);
        let mut expected = BTreeMap::new();
        for ([old, new], &time) in answers.array_windows().zip(&times[1..]) {
            let change = bag(old.iter().map(|(row, count)| (row.clone(), -count)).chain(new.clone()));
            expected.extend(change.into_iter().map(|(row, diff)| ((time, row), diff)));
        }
        assert_eq!(found, expected, "the changes of {} in ({after}, {through}]", definition.name);
    }
}
