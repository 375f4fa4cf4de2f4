//! Lets a replica work out most of an increment for itself, so that it need not be sent.
//!
//! An increment has a shard's changes since the last checkpoint. A replica has been sent those already: the tables' in each
//! tick, and the views' as tails. An owner that merges its own into chunks that [follow from the rows
//! alone](trace::Snapshot::compact_canonically) can name them by a [`Recipe`], and the replica gets the same bytes from its [`Changes`].
//!
//! Nothing here is trusted. Whoever follows a recipe compares the outcome with a digest of the owner's.

use std::collections::BTreeMap;

use bytes::Bytes;
use repr::{ArrangementId, HashRange, Time};
use serde::{Deserialize, Serialize};
use trace::{Batch, Read, Schema, Snapshot};

use super::Worker;
use crate::part::Part;
use crate::saved::SpineId;

/// To check and merge a batch costs about as much as to be sent this much, however little is in it.
const MIN_BYTES_A_BATCH: u64 = 1 << 10;

/// One spine of a table or a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpineName(ArrangementId, u8);

impl SpineName {
    pub(super) fn new(arrangement: ArrangementId, part: Part) -> Self {
        Self(arrangement, part.0)
    }
}

impl From<SpineId> for SpineName {
    fn from(spine: SpineId) -> Self {
        Self::new(spine.table(), spine.part())
    }
}

/// The batch of a spine's updates in (`after`, `through`], with earlier times than `floor` moved up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    pub spine: SpineName,
    pub after: Time,
    pub floor: Time,
    pub through: Time,
}

impl Recipe {
    pub(super) fn read(&self) -> Read {
        Read { after: Some(self.after), ..Read::history(self.floor, self.through) }
    }
}

/// All the updates of one spine and shard in (`after`, `through`].
pub struct SpineChanges {
    pub after: Time,
    pub through: Time,
    /// The chunks of each batch, and a time that none of its updates is later than. Those of the next are all later.
    pub batches: Vec<(Time, Vec<Bytes>)>,
}

/// What a replica has in memory of one shard.
#[derive(Default)]
pub struct Changes(BTreeMap<SpineName, (Schema, SpineChanges)>);

/// The times of which a replica has each spine's [`Changes`].
#[derive(Default, Serialize, Deserialize)]
pub struct Offer(BTreeMap<SpineName, (Time, Time)>);

impl Offer {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, recipe: &Recipe) -> bool {
        self.0.get(&recipe.spine).is_some_and(|&(after, through)| after <= recipe.after && recipe.through <= through)
    }
}

#[derive(Default)]
pub struct SpineSchemas(pub BTreeMap<SpineName, Schema>);

impl Worker {
    /// They are the same on every worker.
    pub fn spine_schemas(&self) -> SpineSchemas {
        let spines = self.arrangements.iter().flat_map(|(id, shards)| {
            shards.spines().map(move |(part, spine)| (SpineName::new(id, part), spine.schema().clone()))
        });
        SpineSchemas(spines.collect())
    }
}

impl Changes {
    /// Leaves out spines that have no schema, and those that are cheaper to be sent.
    pub fn new(schemas: &SpineSchemas, spines: impl Iterator<Item = (SpineName, SpineChanges)>) -> Self {
        let is_worth_it = |(_, changes): &(SpineName, SpineChanges)| {
            let bytes: usize = changes.batches.iter().flat_map(|(_, chunks)| chunks).map(Bytes::len).sum();
            bytes as u64 > host::scaled(MIN_BYTES_A_BATCH) * changes.batches.len() as u64
        };
        let with_schema = |(name, changes)| Some((name, (schemas.0.get(&name)?.clone(), changes)));
        Self(spines.filter(is_worth_it).filter_map(with_schema).collect())
    }

    pub fn offer(&self) -> Offer {
        Offer(self.0.iter().map(|(name, (_, changes))| (*name, (changes.after, changes.through))).collect())
    }

    /// The chunks that the owner has under that `recipe`, if all is well.
    pub fn follow(&self, recipe: &Recipe) -> Option<Vec<Bytes>> {
        let (schema, SpineChanges { batches, .. }) = self.0.get(&recipe.spine)?;
        let later = &batches[batches.partition_point(|(through, _)| *through <= recipe.after)..];
        let count = later.len().min(1 + later.partition_point(|(through, _)| *through < recipe.through));
        let decode = |(_, chunks): &(Time, Vec<Bytes>)| Batch::decode(schema, chunks.iter().cloned()).ok();
        let batches = later[..count].iter().map(decode).collect::<Option<Vec<_>>>()?;
        let merged = Snapshot::of(schema, batches).compact_canonically(HashRange::ALL, recipe.read());
        Some(merged.flatten().map(|chunk| chunk.as_bytes()).collect())
    }
}
