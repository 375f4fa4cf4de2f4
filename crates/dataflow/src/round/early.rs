//! Derives first-level views where their tables' input is admitted, so that both cross the network in one exchange.
//!
//! An index, or the partial sums of a table without upserts, is a linear function of the input, so it makes no difference
//! which worker applies it to a row. What arrives is kept aside until the view's own stage. It is used there only if every
//! worker has derived its part, which stage zero's stage summary says. Otherwise that stage derives the view as it does any other.

use std::collections::{BTreeMap, VecDeque};

use repr::ArrangementId;

use super::stage::Landing;
use super::{Entry, Job, Links, Round, StageSummary};
use crate::linear::Context;
use crate::shards::{Arrangements, ViewState};

impl Round {
    /// The jobs of the views that this worker can derive from `entry`. They are members for stage zero alone.
    pub(super) fn early_jobs(
        &mut self,
        entry: &Entry,
        stage_summary: &mut StageSummary,
        arrangements: &Arrangements,
        links: &Links,
    ) -> VecDeque<(ArrangementId, Job)> {
        let mut jobs = VecDeque::new();
        for (id, view) in arrangements.iter().filter(|(_, view)| view.program.follows_input) {
            let sorted = |&table: &ArrangementId| {
                let changes_as_admitted = arrangements[table].hot.is_empty() && !arrangements[table].staged().is_open();
                entry.sorted(table).filter(|_| changes_as_admitted).map(|batches| (table, batches))
            };
            let may_derive = entry.derives_views && view.view_state == ViewState::Live && view.fault.is_none();
            let admitted: Option<BTreeMap<_, _>> = view.program.inputs.iter().map(sorted).collect();
            let Some(admitted) = admitted.filter(|_| may_derive) else {
                stage_summary.underived.insert(id);
                continue;
            };
            self.members.add(id, arrangements);
            if admitted.values().all(Vec::is_empty) && !self.members.changed.contains(&id) {
                continue;
            }
            let context =
                self.context(id, arrangements, links).map(|context| Context { admitted: Some(&admitted), ..context });
            match context.and_then(|context| Job::derive(&context).ok()) {
                Some(job) => jobs.push_back((id, job)),
                None => drop(stage_summary.underived.insert(id)),
            }
        }
        jobs
    }

    /// Leaves only the tables in stage zero's `landing`, and among the members.
    pub(super) fn set_early_views_aside(&mut self, landing: &mut Landing) {
        let StageSummary { underived, left, .. } = &landing.stage_summary;
        let views = self.members.all.extract_if(.., |_, member| !member.program.is_table()).map(|(id, _)| id);
        self.members.derived_early = views.filter(|id| !underived.contains(id) && !left.contains(id)).collect();
        let merge_buffers = landing.merge_buffers.extract_if(.., |(id, _), _| !self.members.all.contains_key(id));
        self.early_merge_buffers =
            merge_buffers.filter(|((id, _), _)| self.members.derived_early.contains(id)).collect();
        self.allowance.limit(None);
    }
}
