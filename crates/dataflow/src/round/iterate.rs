//! Repeats a stage for the recursions that it has changed, until they are all quiet.
//!
//! A recursion's own stage sends its anchor's changes, and those of its old rows joined to the outer sides' changes. Each
//! **iteration** after that is one exchange, which passes changes on through the step. When they have all become candidates,
//! the least depth that any worker has on its agenda is settled (`reduce::least_depth`), and its changes enter the step. So a
//! level takes one exchange, and one more for each join in a row. Levels at which nothing changes take none.
//!
//! What comes next follows from the stage summaries alone, so all workers iterate alike.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use repr::{ArrangementId, HashRanges, RoundId};

use super::job::Job;
use super::stage::{Landing, spillway};
use super::stage_task::STAGES_PER_LEVEL;
use super::{CLOSING_STAGE, Links, Milestone, Progress, Round, StageSummary};
use crate::fault::Result;
use crate::observer;
use crate::plan::MAX_STAGES;
use crate::reduce::{Levels, Next, Room, Turn, Turned};
use crate::shards::Arrangements;

/// A tick's iterations are numbered as stages from here, beyond those of any plan.
const FIRST_ITERATION: u16 = 40_000;
/// Recursions that need more of a tick than these go on in the background. Their waits are charged to no allowance, so they push
/// no other view out. Among near nodes, that is over a hundred levels of one join.
const MAX_TICK_ITERATIONS: u16 = 256;
const MAX_TICK_TIME: Duration = Duration::from_millis(200);

const _: () = assert!((MAX_STAGES + 1) * STAGES_PER_LEVEL < FIRST_ITERATION);
// Each stage may take one more, to tell that its recursions leave.
const _: () = assert!(FIRST_ITERATION + MAX_TICK_ITERATIONS + MAX_STAGES < CLOSING_STAGE);

/// The recursions that are under way in a round's current stage.
#[derive(Default)]
pub(super) struct Loops {
    all: BTreeMap<ArrangementId, Loop>,
    /// How many iterations a tick has had, and when the first began.
    iterations: u16,
    began: Option<Duration>,
}

struct Loop {
    /// The depth that was settled last.
    depth: Option<i32>,
    /// How many exchanges there have been since.
    exchanges: usize,
    next: Next,
    work: Work,
    /// What the recursion had cost on this worker when it began to iterate.
    earlier_updates: u64,
}

/// This worker's part of a [`Loop`].
enum Work {
    Turning(Turn),
    Turned(Box<Levels>, Turned),
    GivenUp,
}

impl Loops {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn size_bytes(&self) -> impl Iterator<Item = (ArrangementId, usize)> {
        self.all.iter().filter_map(|(id, it)| match &it.work {
            Work::Turning(turn) => Some((*id, turn.size_bytes())),
            Work::Turned(levels, _) => Some((*id, levels.size_bytes())),
            Work::GivenUp => None,
        })
    }
}

impl Loop {
    /// Decides what follows an exchange in which it has `sent` something or not. A level takes at most `exchanges`.
    fn hear(&mut self, sent: bool, least_depth: Option<i32>, exchanges: usize) {
        self.exchanges += 1;
        // What was just sent is on no agenda yet. The first exchanges may bring any depth.
        let sent_depth = sent.then(|| self.depth.map_or(0, |depth| depth + 1));
        self.next = match sent_depth.into_iter().chain(least_depth).min() {
            _ if sent && self.exchanges < exchanges => Next::PassOn,
            Some(depth) => {
                (self.depth, self.exchanges) = (Some(depth), 0);
                Next::Settle(depth)
            }
            None => Next::Finish,
        };
    }
}

impl Round {
    /// Takes what an exchange has brought for recursions out of its `landing`, and starts their turns.
    pub(super) fn start_turns(&mut self, landing: &mut Landing, arrangements: &Arrangements) {
        let (members, summary) = (&self.members, &landing.stage_summary);
        self.loops.all.retain(|id, _| members.all.contains_key(id));
        let ids = BTreeMap::from_iter(summary.changed.iter().chain(self.loops.all.keys()).filter_map(|id| {
            let program = &members.all.get(id)?.program;
            // A local stage's errors travel in the next exchange.
            Some((*id, program.step.clone().filter(|_| program.stage * STAGES_PER_LEVEL == self.stage)?))
        }));
        for (id, step) in ids {
            let own = members.span(id, arrangements).map(|span| (&arrangements[id], span));
            let it = self.loops.all.entry(id).or_insert_with(|| {
                let lacking = members.passes.as_ref().map_or_else(HashRanges::all, |it| it.current.key_hashes.clone());
                let room =
                    Room { sorted_bytes: arrangements.work_bytes(), spillway: spillway(id, members, arrangements) };
                let levels = own.map(|(shards, span)| Levels::new(step.recursion.clone(), shards, span, lacking, room));
                let work = levels.map_or(Work::GivenUp, |levels| Work::Turned(Box::new(levels), Turned::default()));
                let earlier_updates = own.map_or(0, |(shards, _)| shards.work_updates);
                Loop { depth: None, exchanges: 0, next: Next::PassOn, work, earlier_updates }
            });
            it.hear(summary.changed.contains(&id), summary.least_depths.get(&id).copied(), step.exchanges);
            let arrived = landing.merge_buffers.extract_if(.., |(of, _), _| *of == id);
            let arrived = Vec::from_iter(arrived.map(|((_, part), buffer)| (part, buffer)));
            if let (Work::Turned(levels, _), Some((shards, span))) =
                (std::mem::replace(&mut it.work, Work::GivenUp), own)
            {
                it.work = Work::Turning(levels.turn(arrived, it.next, shards, span));
            }
        }
    }

    /// Does a step of a recursion's turn. Once all are done, lands those that have finished, and iterates for the others.
    pub(super) fn iterate(&mut self, arrangements: &mut Arrangements, links: &Links) -> Result<Progress<Milestone>> {
        let Round { loops, members, allowance, .. } = self;
        let Some((&id, it)) = loops.all.iter_mut().find(|(_, it)| matches!(it.work, Work::Turning(_))) else {
            self.land_finished(arrangements);
            if !self.loops.is_empty() {
                self.send_iteration(arrangements, links)?;
            }
            return Ok(Progress::Moved);
        };
        let Work::Turning(turn) = &mut it.work else { unreachable!("it was found so") };
        if members.shards(id, arrangements).is_none() {
            it.work = Work::GivenUp;
            return Ok(Progress::Moved);
        } else if turn.is_blocked() {
            return Ok(Progress::Blocked);
        }
        observer::turn_to(id);
        allowance.turn_to_member(id, members.account(id));
        let cost_before = turn.read_updates();
        let outcome = members.attempt(id, || turn.step(), arrangements)?;
        arrangements[id].work_updates += (turn.read_updates() - cost_before) as u64;
        let cost = (arrangements[id].work_updates - it.earlier_updates) as usize;
        // No exchange follows its last turn, in which to say that it has left.
        let may_go_on = it.next == Next::Finish || Some(cost) <= allowance.updates(members.account(id));
        match outcome {
            Some(Some((levels, turned))) => it.work = Work::Turned(Box::new(levels), turned),
            Some(None) if may_go_on => {}
            _ => it.work = Work::GivenUp,
        }
        Ok(Progress::Moved)
    }

    fn land_finished(&mut self, arrangements: &mut Arrangements) {
        for (id, it) in self.loops.all.extract_if(.., |_, it| it.next == Next::Finish) {
            if let (Work::Turned(_, turned), Some(_)) = (it.work, self.members.shards(id, arrangements)) {
                let batches = turned.batches.into_iter().filter(|(_, batch)| !batch.is_empty());
                batches.for_each(|(part, batch)| arrangements[id].push(part, batch));
            }
        }
    }

    fn send_iteration(&mut self, arrangements: &mut Arrangements, links: &Links) -> Result<()> {
        let (mut stage, mut has_time) = (self.stage, true);
        if let RoundId::Background { pass, .. } = &mut self.members.round {
            *pass += 1;
        } else {
            let now = (self.tuning.wall_clock)();
            has_time = self.loops.iterations < MAX_TICK_ITERATIONS
                && now.saturating_sub(*self.loops.began.get_or_insert(now)) < MAX_TICK_TIME;
            stage = FIRST_ITERATION + self.loops.iterations;
            self.loops.iterations += 1;
        }
        let (mut jobs, mut summary) = (VecDeque::new(), StageSummary::default());
        summary.left = std::mem::take(&mut self.overran);
        summary.covered = self.members.passes.as_ref().and_then(|passes| passes.share.clone()).unwrap_or_default();
        let mut all = std::mem::take(&mut self.loops.all);
        for (&id, it) in &mut all {
            let job = match (&mut it.work, self.context(id, arrangements, links)) {
                (Work::Turned(levels, turned), Some(context)) if has_time => {
                    summary.least_depths.extend(levels.least_depth().map(|depth| (id, depth)));
                    summary.floors.extend(context.span.lower.is_none().then_some((id, context.span.floor)));
                    let spent_updates = (context.own.work_updates - it.earlier_updates) as usize;
                    Job::iterate(&context, std::mem::take(turned), spent_updates).map(Some)
                }
                _ => Ok(None),
            };
            match self.members.contain(id, job, arrangements)?.flatten() {
                Some(job) => jobs.push_back((id, job)),
                None => drop(summary.left.insert(id)),
            }
        }
        self.loops.all = all;
        let own_stage = std::mem::replace(&mut self.stage, stage);
        self.send(jobs, summary, links);
        self.stage = own_stage;
        Ok(())
    }
}
