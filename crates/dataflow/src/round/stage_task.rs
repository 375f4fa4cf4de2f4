//! What each member of a round does, and in which stage.
//!
//! A member's stage tasks follow from the plan and from stage summaries alone, so all workers find the same stages
//! empty, and skip them.

use repr::ArrangementId;

use super::job::Job;
use super::members::{Member, Members};
use crate::backfills::{Reach, Work};
use crate::fault::Result;
use crate::linear::Context;
use crate::part::Part;
use crate::reader::error_key_hash;
use crate::reduce::Method;

/// Each of a plan's stages stands for this many of a round's, most of which are usually empty.
pub(super) const STAGES_PER_LEVEL: u16 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StageTask {
    /// Copies the rows that its joins need in the salts of hot keys.
    Host,
    /// Looks for hot keys in its first updates, before a build sends them all to one worker.
    Sample,
    Derive,
    /// Takes the place of that for a view whose changes were derived in stage zero.
    Land,
    /// Gives the reducer what earlier passes have staged for it.
    Reduce,
    /// Sums overflow at their key's owner, and error rows are kept at one key hash: so they go a stage later.
    Audit,
    /// A reducer may overrun the allowance after its stage's stage summaries have gone. The next stage's then say so.
    Confirm,
}

impl StageTask {
    /// A member's stage tasks, each with its stage, as far as the stage summaries so far tell.
    pub fn all_of(
        id: ArrangementId,
        member: &Member,
        members: &Members,
    ) -> impl Iterator<Item = (u16, StageTask)> + use<> {
        let program = &member.program;
        let ticking = program.follows_the_clock();
        let stirred = program.inputs.iter().chain([&id]).any(|id| members.changed.contains(id));
        let derives = !program.is_table() && (member.behind || ticking || stirred);
        let hosts = program.broadcast_rows.iter().any(|broadcast_rows| {
            let arrive = members.changed.contains(&broadcast_rows.broadcast_row);
            // Workers start a background round at different ticks, so its stages must not depend on hot keys.
            member.behind
                || members.hot.get(&broadcast_rows.host).is_some_and(|hot| arrive || hot.moves_at(members.upper))
        });
        let audits =
            matches!(program.method, Some(Method::Accumulate(_))) && (member.behind || members.changed.contains(&id));
        let confirms = derives && program.method.as_ref().is_some_and(Method::is_unbounded);
        let passes = members.passes.as_ref();
        let has_broadcast_rows = passes.is_some_and(|it| matches!(it.current.from, Reach::Scanned { .. }));
        let reduces = passes.is_some_and(|it| it.current.work == Work::Reduce);
        let audits =
            audits && passes.is_none_or(|it| !it.is_staging() && it.current.key_hashes.contains(error_key_hash()));
        let confirms = confirms && passes.is_none();
        let derive = if member.is_derived_early { StageTask::Land } else { StageTask::Derive };
        let stage = program.stage * STAGES_PER_LEVEL;
        let stage_tasks = [
            (derives && hosts && !has_broadcast_rows).then(|| (stage - 2, StageTask::Host)),
            (derives && member.sampled).then(|| (stage - 1, StageTask::Sample)),
            derives.then_some((stage, if reduces { StageTask::Reduce } else { derive })),
            audits.then_some((stage + STAGES_PER_LEVEL, StageTask::Audit)),
            confirms.then_some((stage + STAGES_PER_LEVEL, StageTask::Confirm)),
        ];
        stage_tasks.into_iter().flatten()
    }

    /// Whether all the rows that it gives, other than errors, belong to the worker that computes them.
    pub fn is_local(self, id: ArrangementId, member: &Member, members: &Members) -> bool {
        let program = &member.program;
        let has_hot_keys = program.inputs.iter().chain([&id]).any(|id| members.hot.contains_key(id));
        !member.behind
            && match self {
                StageTask::Host | StageTask::Sample | StageTask::Reduce => false,
                StageTask::Derive => program.keeps_key && !has_hot_keys,
                StageTask::Land | StageTask::Audit | StageTask::Confirm => true,
            }
    }

    pub fn job(self, context: &Context) -> Result<Job> {
        match self {
            StageTask::Host => Job::host(context),
            StageTask::Sample => Job::sample(context),
            StageTask::Derive if context.own.program.step.is_some() => Job::seed(context),
            StageTask::Derive => Job::derive(context),
            StageTask::Reduce => Ok(Job::unstage(context)),
            StageTask::Audit => {
                Ok(Job::audit(context.id, &context.own.program, context.span, &context.own.snapshot(Part::STATE)))
            }
            StageTask::Land | StageTask::Confirm => Ok(Job::idle(&context.own.program)),
        }
    }
}
