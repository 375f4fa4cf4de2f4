//! What a node gives its workers for a tick.

use std::sync::Arc;

use repr::ArrangementId;
use trace::{Batch, Updates};

/// Rows written to a table.
#[derive(Clone, Debug)]
pub struct Input {
    pub table: ArrangementId,
    /// The table's key columns, then its value columns. Their times are ignored.
    pub updates: Updates,
    /// More rows, from a [`Presort`](crate::Presort). They earn views no more time within the tick.
    pub presorted: Option<Batch>,
    /// With `ordinal`, orders the writes to an upsert table within a tick: the greatest wins.
    pub producer: Arc<str>,
    /// The first row's position among its producer's. Later rows count on from it, and no two of a
    /// producer's rows for one table and tick may share a position.
    pub ordinal: u64,
}
