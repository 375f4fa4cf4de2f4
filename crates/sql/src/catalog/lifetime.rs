//! A relation can be read from the tick that created it until the tick that dropped it or gave it a successor, and at no other time.
//!
//! Before that its name may have stood for another relation, whose readers were given other rows. The arrangements
//! can't tell: a new table is empty at every earlier time, and a view has the history of its inputs.

use std::sync::Arc;

use repr::Time;

use super::{Catalog, Relation};
use crate::{Error, Result, SqlState};

impl Catalog {
    /// Fails unless each of `relations` existed at `time`, and still does.
    pub fn check_existed(&self, relations: &[Arc<Relation>], time: Time) -> Result<()> {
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
        self.check_sources_of(relations, time)
    }
}
