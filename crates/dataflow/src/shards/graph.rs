//! Who reads whom, so that a tick can go from a change to the views that it concerns, and look at no others.
//!
//! It follows from the plan alone, and so is the same on every worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::ArrangementId;

use crate::linear::Slicing;
use crate::program::Program;

#[derive(Default)]
pub(crate) struct Graph {
    pub programs: Arc<BTreeMap<ArrangementId, Arc<Program>>>,
    pub tables: Vec<ArrangementId>,
    /// The views that may be derived where their tables' input is admitted.
    pub early: BTreeSet<ArrangementId>,
    readers: BTreeMap<ArrangementId, Readers>,
}

/// The views that read one arrangement directly.
#[derive(Default)]
pub(crate) struct Readers {
    pub all: Vec<ArrangementId>,
    /// Those that read all of its changes themselves.
    pub whole: Vec<ArrangementId>,
    /// Those of them that are [early](Graph::early).
    pub early: Vec<ArrangementId>,
    /// The rest, which are each handed a slice.
    pub slicings: Vec<Arc<Slicing>>,
}

static NO_READERS: Readers = Readers { all: Vec::new(), whole: Vec::new(), early: Vec::new(), slicings: Vec::new() };

impl Graph {
    pub fn of(programs: BTreeMap<ArrangementId, Arc<Program>>) -> Graph {
        let mut graph = Graph::default();
        for (&id, program) in &programs {
            graph.tables.extend(program.is_table().then_some(id));
            program.inputs.iter().for_each(|input| graph.readers.entry(*input).or_default().all.push(id));
        }
        for readers in graph.readers.values_mut() {
            let lone_branch = |id: &ArrangementId| match &programs[id].branches[..] {
                [branch] if programs[id].step.is_none() => Some((*id, &**branch)),
                _ => None,
            };
            readers.slicings = Slicing::all_of(&Vec::from_iter(readers.all.iter().filter_map(lone_branch)));
            let is_whole = |id: &ArrangementId| !readers.slicings.iter().any(|slicing| slicing.serves(*id));
            readers.whole = readers.all.iter().copied().filter(is_whole).collect();
            readers.early = readers.whole.iter().copied().filter(|id| programs[id].follows_input).collect();
            graph.early.extend(&readers.early);
        }
        Graph { programs: Arc::new(programs), ..graph }
    }

    pub fn readers(&self, id: ArrangementId) -> &Readers {
        self.readers.get(&id).unwrap_or(&NO_READERS)
    }

    /// Sorts an arrangement after all that it reads.
    pub fn rank(&self, id: ArrangementId) -> (u16, ArrangementId) {
        (self.programs[&id].stage, id)
    }
}
