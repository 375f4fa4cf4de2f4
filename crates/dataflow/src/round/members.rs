//! The arrangements that a round is advancing.
//!
//! Members leave only on a note, so all workers have the same ones and run the same stages. A worker
//! whose own shards of a member are gone or faulty goes on relaying for it, and says so in its next note.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trace::Time;

use crate::exchange::Round;
use crate::fault::Result;
use crate::plan::ArrangementId;
use crate::program::Program;
use crate::shards::{Incarnation, Shards, Shelf, Standing};
use crate::span::Span;

pub(crate) struct Member {
    pub program: Arc<Program>,
    incarnation: Incarnation,
    /// Whether it has more to do than follow its inputs through one tick.
    pub behind: bool,
}

pub(crate) struct Members {
    pub round: Round,
    pub upper: Time,
    pub all: BTreeMap<ArrangementId, Member>,
}

impl Members {
    pub fn add(&mut self, id: ArrangementId, shards: &Shards) {
        let behind = self.round == Round::Rebuild || !matches!(shards.standing, Standing::Live { .. });
        self.all.insert(id, Member { program: shards.program.clone(), incarnation: shards.incarnation, behind });
    }

    /// Removes those that `left`, and all downstream of them.
    pub fn remove(&mut self, mut left: BTreeSet<ArrangementId>) {
        while !left.is_empty() {
            self.all.retain(|id, _| !left.contains(id));
            let reads_one = |member: &Member| member.program.inputs.iter().any(|input| left.contains(input));
            left = self.all.iter().filter(|(_, member)| reads_one(member)).map(|(id, _)| *id).collect();
        }
    }

    /// A member's shards, if this worker can still advance them.
    pub fn shards<'a>(&self, id: ArrangementId, shelf: &'a Shelf) -> Option<&'a Shards> {
        let member = self.all.get(&id)?;
        shelf.get(id).filter(|shards| shards.incarnation == member.incarnation && shards.fault.is_none())
    }

    /// The times over which a member advances, if this worker can still advance it.
    pub fn span(&self, id: ArrangementId, shelf: &Shelf) -> Option<Span> {
        let shards = self.shards(id, shelf)?;
        let lower = shards.frontier.filter(|_| self.round != Round::Rebuild);
        let floor = match lower {
            Some(lower) if self.all[&id].behind => lower,
            Some(_) => self.upper,
            None => shards
                .program
                .inputs
                .iter()
                .filter_map(|input| shelf.get(*input))
                .map(Shards::since)
                .fold(shards.since(), Time::max),
        };
        Some(Span { lower, floor: floor.min(self.upper), upper: self.upper })
    }

    /// Confines a view's fault to that view. A table's is passed on.
    pub fn contain<T>(&self, id: ArrangementId, outcome: Result<T>, shelf: &mut Shelf) -> Result<Option<T>> {
        match outcome {
            Err(fault) if !self.all.get(&id).is_some_and(|member| member.program.is_table()) => {
                if self.shards(id, shelf).is_some() {
                    shelf[id].fault = Some(fault);
                }
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
