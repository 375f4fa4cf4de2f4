//! What each member of a round does, and in which stage.
//!
//! A member's duties follow from the plan and from notes alone, so all workers find the same stages
//! empty, and skip them.

use super::job::Job;
use super::members::{Member, Members};
use crate::fault::Result;
use crate::gaps::{Reach, Work};
use crate::linear::Context;
use crate::plan::ArrangementId;
use crate::reader::error_place;
use crate::reduce::Method;
use crate::shards::Part;

/// Each of a plan's stages stands for this many of a round's, most of which are usually empty.
pub(super) const STAGES_PER_LEVEL: u16 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Duty {
    /// Copies the rows that its joins need in the pieces of hot keys.
    Host,
    /// Looks for hot keys in its first updates, before a build sends them all to one worker.
    Sample,
    Derive,
    /// Takes the place of that for a view whose changes were derived in stage zero.
    Land,
    /// Gives the reducer what earlier passes have staged for it.
    Reduce,
    /// Sums overflow at their key's owner, and error rows are kept at one place: so they go a stage later.
    Audit,
    /// A reducer may overrun the allowance after its stage's notes have gone. The next stage's then say so.
    Confirm,
}

impl Duty {
    /// A member's duties, each with its stage, as far as the notes so far tell.
    pub fn all_of(id: ArrangementId, member: &Member, members: &Members) -> impl Iterator<Item = (u16, Duty)> + use<> {
        let program = &member.program;
        let ticking = program.follows_the_clock();
        let stirred = program.inputs.iter().chain([&id]).any(|id| members.changed.contains(id));
        let derives = !program.is_table() && (member.behind || ticking || stirred);
        let hosts = program.guests.iter().any(|guests| {
            let arrive = members.changed.contains(&guests.guest);
            // Workers start a background round at different ticks, so its stages must not depend on hot keys.
            member.behind || members.hot.get(&guests.host).is_some_and(|hot| arrive || hot.moves_at(members.upper))
        });
        let audits =
            matches!(program.method, Some(Method::Accumulate(_))) && (member.behind || members.changed.contains(&id));
        let confirms = derives && program.method.as_ref().is_some_and(Method::is_unbounded);
        let passes = members.passes.as_ref();
        let has_guests = passes.is_some_and(|it| matches!(it.current.from, Reach::Scanned { .. }));
        let reduces = passes.is_some_and(|it| it.current.work == Work::Reduce);
        let audits = audits && passes.is_none_or(|it| !it.is_staging() && it.current.places.contains(error_place()));
        let confirms = confirms && passes.is_none();
        let derive = if members.derived_early.contains(&id) { Duty::Land } else { Duty::Derive };
        let stage = program.stage * STAGES_PER_LEVEL;
        let duties = [
            (derives && hosts && !has_guests).then(|| (stage - 2, Duty::Host)),
            (derives && member.sampled).then(|| (stage - 1, Duty::Sample)),
            derives.then_some((stage, if reduces { Duty::Reduce } else { derive })),
            audits.then_some((stage + STAGES_PER_LEVEL, Duty::Audit)),
            confirms.then_some((stage + STAGES_PER_LEVEL, Duty::Confirm)),
        ];
        duties.into_iter().flatten()
    }

    /// Whether all the rows that it gives, other than errors, belong to the worker that computes them.
    pub fn is_local(self, id: ArrangementId, member: &Member, members: &Members) -> bool {
        let program = &member.program;
        let has_hot_keys = program.inputs.iter().chain([&id]).any(|id| members.hot.contains_key(id));
        !member.behind
            && match self {
                Duty::Host | Duty::Sample | Duty::Reduce => false,
                Duty::Derive => program.keeps_key && !has_hot_keys,
                Duty::Land | Duty::Audit | Duty::Confirm => true,
            }
    }

    pub fn job(self, context: &Context) -> Result<Job> {
        match self {
            Duty::Host => Job::host(context),
            Duty::Sample => Job::sample(context),
            Duty::Derive => Job::derive(context),
            Duty::Reduce => Ok(Job::unstage(context)),
            Duty::Audit => Ok(Job::audit(&context.own.program, context.span, &context.own.snapshot(Part::STATE))),
            Duty::Land | Duty::Confirm => Ok(Job::idle(&context.own.program)),
        }
    }
}
