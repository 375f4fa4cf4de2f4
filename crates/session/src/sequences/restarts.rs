//! Lets a transaction's `RESTART` learn of every later draw, and has draws wait for it if it has locked the sequence's tables.
//!
//! That no value comes twice rests on the first alone: the commit fails if the sequence's mark has moved past the new start. The
//! wait only lets it commit beside writers, which draw before they meet its lock. So a draw may stop waiting at any time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use repr::RelationId;
use sql::{Altered, Catalog, Object, Result, Sequence};

use super::{SessionSequences, WANTED_PERIOD, nothing_written};
use crate::Frontend;

/// As long as a lock on a whole table can last.
const MAX_WAIT: Duration = Duration::from_secs(20);

/// A restart that draws wait for, until this is dropped.
pub(super) struct Announced {
    frontend: Arc<Frontend>,
    sequence: RelationId,
    pub epoch: u64,
}

impl Drop for Announced {
    fn drop(&mut self) {
        let (node, id, epoch) = (self.frontend.node.clone(), self.sequence, self.epoch);
        if awaiting(&node.known_catalog(), id, epoch).is_none() {
            return;
        }
        let withdraw = move |catalog: &Catalog| {
            let Some((object, sequence)) = awaiting(catalog, id, epoch) else { return Ok(Altered::nothing()) };
            let sequence = Sequence { awaits_restart: false, ..sequence.clone() };
            Ok(Altered::to(catalog.replace_object(object.with_sequence(sequence))))
        };
        // If this fails, draws go on once the tables are free.
        self.frontend.sql_runtime.spawn(async move { _ = node.alter(withdraw).await });
    }
}

impl SessionSequences {
    /// Has all nodes give up their unused values of `sequence`, so that any later draw moves its mark. Gives that mark.
    /// Under a lock on its tables, such draws wait for the transaction.
    pub(crate) fn void_blocks(&self, sequence: &Object, is_locked: bool) -> Result<i128> {
        let void = move |stored: &mut Sequence| {
            stored.epoch += 1;
            stored.awaits_restart = is_locked;
            Ok((stored.epoch, stored.next))
        };
        let (epoch, next) = self.commit(sequence, || Ok(()), void).map_err(nothing_written)?;
        if is_locked {
            let announced = Announced { frontend: self.frontend.clone(), sequence: sequence.id, epoch };
            self.state.lock().announced.insert(sequence.id, announced);
        }
        Ok(next)
    }

    /// Returns once the restart that was announced in `epoch` is made or withdrawn, or its lock can no longer be held.
    pub(super) fn wait_for_restart(&self, sequence: &Object, epoch: u64) -> Result<()> {
        let (node, began) = (&self.frontend.node, Instant::now());
        let is_under_way = |catalog: &Catalog| {
            awaiting(catalog, sequence.id, epoch).is_some()
                && catalog.tables_drawing_from(sequence.id).all(|table| node.is_locked(table.id))
        };
        while began.elapsed() < MAX_WAIT && is_under_way(&node.known_catalog()) {
            sql::budget::check_wanted()?;
            tokio::task::block_in_place(|| std::thread::sleep(WANTED_PERIOD));
        }
        Ok(())
    }
}

fn awaiting(catalog: &Catalog, id: RelationId, epoch: u64) -> Option<(&Object, &Sequence)> {
    let object = catalog.object(id)?;
    Some((object, object.sequence().filter(|it| it.awaits_restart && it.epoch == epoch)?))
}
