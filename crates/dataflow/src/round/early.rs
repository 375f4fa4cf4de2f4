//! Derives first-level views where their tables' input is admitted, so that both cross the network in one exchange.
//!
//! An index, or the partial sums of a table without upserts, is a linear function of the input, so it makes no difference
//! which worker applies it to a row. What arrives is kept aside until the view's own stage. It is used there only if every
//! worker has derived its part, which stage zero's stage summary says. Otherwise that stage derives the view as it does any other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
        let (graph, mut jobs) = (&arrangements.graph, VecDeque::new());
        let (mut sorted, mut views) = (BTreeMap::new(), BTreeSet::new());
        for &table in graph.tables.iter().filter(|table| !graph.readers(**table).early.is_empty()) {
            let changes_as_admitted = arrangements[table].hot.is_empty() && !arrangements[table].staged().is_open();
            match entry.sorted(table).filter(|_| entry.derives_views && changes_as_admitted) {
                Some(batches) => {
                    views.extend(graph.readers(table).early.iter().copied().filter(|_| !batches.is_empty()));
                    sorted.insert(table, batches);
                }
                None => drop(stage_summary.underived.insert(table)),
            }
        }
        for (id, view) in arrangements.active().filter(|(id, _)| graph.early.contains(id)) {
            if view.view_state != ViewState::Live || view.fault.is_some() {
                stage_summary.underived.insert(id);
            } else if view.hot.moves_at(self.members.upper) {
                views.insert(id);
            }
        }
        for id in views.into_iter().filter(|id| arrangements[*id].view_state != ViewState::Paused) {
            let inputs = arrangements[id].program.inputs.iter();
            let admitted: Option<BTreeMap<_, _>> =
                inputs.map(|table| Some((*table, sorted.get(table)?.clone()))).collect();
            let Some(admitted) = admitted.filter(|_| !stage_summary.underived.contains(&id)) else { continue };
            self.members.add(id, arrangements);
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
        let views = BTreeMap::from_iter(self.members.all.extract_if(.., |_, member| !member.program.is_table()));
        let is_derived = |id: &ArrangementId| {
            let is_whole = |id| !underived.contains(id) && !left.contains(id);
            views.get(id).is_some_and(|view| view.program.inputs.iter().chain([id]).all(is_whole))
        };
        let merge_buffers = landing.merge_buffers.extract_if(.., |(id, _), _| !self.members.all.contains_key(id));
        self.early_merge_buffers = merge_buffers.filter(|((id, _), _)| is_derived(id)).collect();
        self.members.underived = Some(underived.clone());
        self.allowance.limit(None);
    }
}
