//! One node's log and snapshots.
