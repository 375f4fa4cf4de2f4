//! Resolves a tick's writes to an upsert table into plain signed updates.
//!
//! Each write carries its producer's name and its position to the key's owner. The greatest wins, so
//! the outcome does not depend on which worker admitted what, or on the order of arrival. Many writes under a long
//! name carry an alias, and the name travels once, in the stage's stage summary.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray, UInt64Array};
use arrow::datatypes::UInt64Type;
use repr::WorkerId;
use serde::{Deserialize, Serialize};
use trace::{Batch, Fuel, Snapshot, Updates, Upserts};

use super::keys::{Groups, whole_keys};
use super::task::Meter;
use crate::fault::Result;
use crate::input::Input;
use crate::round::MergeBuffer;
use crate::span::Span;

/// A few milliseconds. Each step ends with a chunk that is not full.
const STEP_FUEL: Fuel = Fuel(80_000);

/// A sender sifts its writes once more than one in this many repeats a key.
const REPEATED_SHARE: usize = 32;

/// A chunk stores a text this short once if all its rows have it.
const MAX_SHARED_NAME_BYTES: usize = 16;
/// An alias goes to every worker, so it must save much more than it takes in a large cluster.
const MIN_ALIASED_BYTES: usize = 256 << 10;

/// The producer that each of one tick's aliases stands for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Aliases(BTreeMap<String, String>);

impl Aliases {
    /// Gives `input`'s producer an alias, if it has one or that saves much. No name starts with two zero bytes, and no other worker's
    /// alias with this one's number.
    pub fn shorten(&mut self, input: &mut Input, me: WorkerId) {
        let name_bytes = input.producer.len();
        if let Some((alias, _)) = self.0.iter().find(|(_, name)| ***name == *input.producer) {
            input.producer = alias.as_str().into();
        } else if name_bytes > MAX_SHARED_NAME_BYTES && name_bytes * input.updates.len() >= MIN_ALIASED_BYTES {
            let alias = format!("\0\0{}.{}", me.0, self.0.len());
            let name = std::mem::replace(&mut input.producer, alias.as_str().into());
            self.0.insert(alias, name.to_string());
        }
    }

    pub fn merge(&mut self, other: Aliases) {
        self.0.extend(other.0);
    }

    fn name<'a>(&'a self, producer: &'a str) -> &'a str {
        self.0.get(producer).map_or(producer, String::as_str)
    }
}

/// `writes` in the columns of [`Schema::of_upserts`](trace::Schema::of_upserts).
pub(crate) fn ordered_writes(mut writes: Updates, producer: &str, first_ordinal: u64) -> Updates {
    let ordinals = (0..writes.len() as u64).map(|row| first_ordinal.saturating_add(row));
    let order: [ArrayRef; 2] = [
        Arc::new(StringArray::new_repeated(producer, writes.len())),
        Arc::new(UInt64Array::from_iter_values(ordinals)),
    ];
    writes.columns.extend(order);
    writes
}

/// The position of each key's last write.
fn last(writes: &Groups, aliases: &Aliases) -> Vec<u32> {
    let [.., producers, ordinals] = &writes.updates.columns[..] else { return Vec::new() };
    let (producers, ordinals) = (producers.as_string::<i32>(), ordinals.as_primitive::<UInt64Type>());
    let order = |&write: &usize| (aliases.name(producers.value(write)), ordinals.value(write));
    let last =
        |writes: &Range<usize>| if writes.len() == 1 { Some(writes.start) } else { writes.clone().max_by_key(order) };
    writes.ranges.iter().filter_map(|writes| Some(last(writes)? as u32)).collect()
}

/// Drops the writes that others in the batch replace, if they are many. A hot key then costs its owner one write for
/// each sender.
pub(crate) fn last_writes(writes: Batch, aliases: &Aliases) -> Result<Batch> {
    if writes.crowded_updates() <= writes.len() / REPEATED_SHARE {
        return Ok(writes);
    }
    let mut kept = Vec::new();
    for groups in whole_keys(&writes) {
        let groups = groups?;
        kept.push(groups.updates.take(&last(&groups, aliases).into())?);
    }
    Ok(Batch::sort(writes.schema(), &kept)?)
}

/// Retracts each written key's row, and inserts its last write unless that deletes.
pub(super) async fn resolve(
    mut writes: MergeBuffer,
    aliases: &Aliases,
    table: Snapshot,
    span: Span,
    meter: &mut Meter,
) -> Result<Batch> {
    let Some(before) = span.lower else { return Ok(Batch::empty(table.schema())) };
    while writes.work() {
        meter.spend_step().await;
    }
    let compare = |first: &str, second: &str| aliases.name(first).cmp(aliases.name(second));
    let mut upserts = Upserts::new(table, writes.batches(), before, span.upper, compare)?;
    loop {
        let held_bytes = upserts.resolved_bytes();
        if let Some(changes) = upserts.work(STEP_FUEL)? {
            return Ok(changes);
        }
        meter.hold(upserts.resolved_bytes() - held_bytes);
        if trace::has_stopped_for_reads() { meter.await_reads().await } else { meter.spend_step().await }
    }
}
