//! Which relation each thread is working on, so that a crash can be blamed on it.

use std::cell::Cell;

use repr::RelationId;

thread_local! {
    // It is constant and has no destructor, so a signal handler may read it.
    static RELATION: Cell<Option<RelationId>> = const { Cell::new(None) };
}

/// Unwinding does not undo this, since the process may be about to abort.
pub fn set(relation: Option<RelationId>) {
    RELATION.set(relation);
}

pub fn get() -> Option<RelationId> {
    RELATION.get()
}
