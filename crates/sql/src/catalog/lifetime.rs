//! A relation can be read from the tick that created it until the tick that dropped it or gave it a successor, and at no other time.
//!
//! Before that its name may have stood for another relation, whose readers were given other rows. The arrangements
//! can't tell: a new table is empty at every earlier time, and a view has the history of its inputs.

use std::sync::Arc;

use repr::Time;

use super::{Altered, Catalog, Need, Relation};
use crate::{Error, Result, SqlState};

impl Catalog {
    /// Fails unless each of `relations` existed at `time`, and still does, and its sources let it be read then.
    pub fn check_existed(&self, relations: &[Arc<Relation>], time: Time) -> Result<()> {
        self.check_lifetimes(relations, time)?;
        self.check_sources_of(relations, time)
    }

    /// The same, whatever their sources say.
    pub fn check_lifetimes(&self, relations: &[Arc<Relation>], time: Time) -> Result<()> {
        for relation in relations {
            let name = &relation.name;
            if self.by_id(relation.id).is_none()
                || self.retirement(relation.id).and_then(|it| it.time).is_some_and(|end| end <= time)
            {
                return Err(Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" has been dropped")));
            }
            if let Some(created) = self.definitions[&relation.id].created.filter(|created| time < *created) {
                let message = format!("relation \"{name}\" was created at time {created}, which is after time {time}");
                let hint = "A relation that is created again is another relation. Read a later time.";
                return Err(Error::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint(hint));
            }
        }
        Ok(())
    }

    /// What it takes to read these very `versions`.
    pub fn need_to_read(&self, versions: &[Arc<Relation>]) -> Need {
        Need::of_statement(self, versions, false, [])
    }

    /// Drops the versions that were retired before `time`, but for those whose `retain` still covers their end `now`, and
    /// what they are made from.
    pub fn forget_retired(&self, time: Time, now: Time) -> Result<Altered> {
        let is_retained = |version: &Relation, end: Time| {
            let retain = self.current(version.lineage).and_then(|current| current.retain);
            retain.is_some_and(|retain| u128::from(now.0.saturating_sub(end.0)) <= retain.as_millis())
        };
        let retained = self.retired().filter(|(version, end)| is_retained(version, *end));
        let mut kept = self.with_all_inputs(retained.map(|(version, _)| version));
        // A subscriber may come through a plain view, which costs nothing to keep.
        for (view, _) in self.retired().filter(|(version, _)| version.layout.is_none()) {
            if view.depends_on.iter().any(|input| kept.contains_key(input) && self.retirement(*input).is_some()) {
                kept.insert(view.id, view);
            }
        }
        let over = self.retired_before(time).filter(|id| !kept.contains_key(id));
        self.drop_ids(over.collect(), false)
    }

    fn retired_before(&self, time: Time) -> impl Iterator<Item = repr::RelationId> {
        let ends = self.definitions.values().filter_map(|it| Some((it.id, it.retirement?.time?)));
        ends.filter(move |(_, end)| *end < time).map(|(id, _)| id)
    }
}
