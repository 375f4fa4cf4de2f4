//! Resolves a tick's writes to an upsert table into plain signed updates, when some of them are conditional.
//!
//! An insert may have keys on other workers too. It is applied here in the hope that they all accept it, and the
//! inserts are [resolved again](Resolved::without) if one does not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::datatypes::UInt64Type;
use datafusion_common::ScalarValue;
use repr::{ArrangementId, WorkerId};
use trace::{Batch, Probe, Snapshot, Updates};

use super::keys::{Groups, whole_keys};
use super::outputs::Output;
use super::task::{Meter, Task};
use super::{Aliases, upsert};
use crate::conditional::{Editor, Refusal, WriteId};
use crate::fault::{Fault, Result};
use crate::linear::contain_panic;
use crate::round::MergeBuffer;
use crate::shards::Part;
use crate::span::Span;

/// An edit takes some microseconds.
const EDIT_FUEL: usize = 300;

/// A table as its owner has it when a tick's writes arrive.
pub(crate) struct Table {
    pub id: ArrangementId,
    pub stored: Snapshot,
    pub span: Span,
}

/// What the writes that have been resolved so far come to.
pub(crate) struct Resolved {
    table: Table,
    pub changes: Batch,
    /// The edits' answers, each with the worker that waits for it.
    pub answers: Vec<(WorkerId, WriteId, Vec<u8>)>,
    pub refusals: BTreeMap<WriteId, Refusal>,
    applied: Option<AppliedInserts>,
}

/// What is needed to take inserts back.
struct AppliedInserts {
    changes_before: Batch,
    inserts: Batch,
    ids: BTreeSet<WriteId>,
}

/// Work that ends in a [`Resolved`].
pub(crate) struct Resolution(Task<Result<Resolved>>);

impl Resolution {
    /// `arrived` has the writes by their part, whose order is that in which they take effect.
    pub fn new(
        table: Table,
        arrived: BTreeMap<Part, MergeBuffer>,
        aliases: Aliases,
        editor: Option<Arc<dyn Editor>>,
    ) -> Resolution {
        let changes = Batch::empty(table.stored.schema());
        let mut resolved = Resolved { table, changes, answers: Vec::new(), refusals: BTreeMap::new(), applied: None };
        Resolution(Task::new(|mut meter| async move {
            for (part, batches) in arrived {
                if part == Part::ROWS {
                    assert!(resolved.changes.is_empty(), "plain writes take effect first");
                    let Table { stored, span, .. } = &resolved.table;
                    resolved.changes = upsert::resolve(batches, &aliases, stored.clone(), *span, &mut meter).await?;
                    continue;
                }
                let writes = merged(batches, &mut meter).await;
                match (part, &editor) {
                    (Part::EDITS, Some(editor)) => resolved.edit(&writes, &**editor, &mut meter).await?,
                    (Part::INSERTS, _) => resolved.insert(writes, &BTreeSet::new(), &mut meter).await?,
                    _ => return Err(Fault(format!("{part:?} of {} can't be resolved", resolved.table.id))),
                }
            }
            Ok(resolved)
        }))
    }

    pub fn is_blocked(&mut self) -> bool {
        self.0.is_blocked()
    }

    /// Does a millisecond or so of work.
    pub fn step(&mut self) -> Result<Option<Resolved>> {
        self.0.step().transpose()
    }
}

impl Resolved {
    pub fn table(&self) -> ArrangementId {
        self.table.id
    }

    pub fn has_applied_any(&self, inserts: &BTreeSet<WriteId>) -> bool {
        self.applied.as_ref().is_some_and(|applied| !applied.ids.is_disjoint(inserts))
    }

    /// Resolves the inserts again, as if those that any worker has `refused` had never come.
    pub fn without(mut self, refused: BTreeSet<WriteId>) -> Resolution {
        Resolution(Task::new(|mut meter| async move {
            self.refusals.clear();
            if let Some(AppliedInserts { changes_before, inserts, .. }) = self.applied.take() {
                self.changes = changes_before;
                self.insert(inserts, &refused, &mut meter).await?;
            }
            assert!(self.refusals.is_empty(), "inserts that every owner has accepted have no key in common");
            Ok(self)
        }))
    }

    async fn edit(&mut self, edits: &Batch, editor: &dyn Editor, meter: &mut Meter) -> Result<()> {
        let mut output = Output::new(self.changes.schema());
        for groups in whole_keys(edits) {
            let groups = groups?;
            let [ids, senders, programs] = groups.values() else { unreachable!("edits have their schema") };
            let ids = ids.as_primitive::<UInt64Type>();
            let senders = senders.as_primitive::<UInt64Type>();
            let programs = programs.as_binary::<i32>();
            let mut edit_key = |key: usize, old: Option<Vec<ScalarValue>>| {
                let mut row = old.clone();
                for edit in by_id(groups.ranges[key].clone(), ids.values()) {
                    let answer = contain_panic(|| editor.edit(self.table.id, programs.value(edit), &mut row));
                    let sender = WorkerId(senders.value(edit) as u32);
                    self.answers.push((sender, WriteId(ids.value(edit)), answer.unwrap_or_default()));
                }
                let changes = if row == old { [None, None] } else { [old.zip(Some(-1)), row.zip(Some(1))] };
                changes.into_iter().flatten()
            };
            let mut changes = Vec::new();
            let mut absent = BTreeSet::from_iter(0..groups.ranges.len());
            for matches in probe(&self.table, &self.changes, &groups)? {
                let matches = matches?;
                meter.await_reads().await;
                for (row, &key) in matches.probes.values().iter().enumerate() {
                    absent.remove(&(key as usize));
                    changes.extend(edit_key(key as usize, Some(row_of(&matches.updates.columns, row)?)));
                    meter.spend(EDIT_FUEL * groups.ranges[key as usize].len()).await;
                }
            }
            for key in absent {
                changes.extend(edit_key(key, None));
                meter.spend(EDIT_FUEL * groups.ranges[key].len()).await;
            }
            let (rows, diffs): (Vec<_>, Vec<i64>) = changes.into_iter().unzip();
            output.push(Updates::new(columns_of(&rows)?, self.table.span.upper, diffs), meter).await?;
            output.finish_keys(meter)?;
        }
        self.add(output, meter).await
    }

    async fn insert(&mut self, inserts: Batch, left_out: &BTreeSet<WriteId>, meter: &mut Meter) -> Result<()> {
        let mut output = Output::new(self.changes.schema());
        let mut applied = BTreeSet::new();
        for groups in whole_keys(&inserts) {
            let groups = groups?;
            meter.spend(groups.updates.len()).await;
            let accepted = self.accept(&groups, left_out, meter).await?;
            let is_all = accepted.len() == groups.updates.len();
            let mut rows = if is_all { groups.updates } else { groups.updates.take(&accepted)? };
            let ids = rows.columns.remove(groups.key_columns);
            applied.extend(ids.as_primitive::<UInt64Type>().values().chunk_by(u64::eq).map(|run| WriteId(run[0])));
            output.push(rows, meter).await?;
            output.finish_keys(meter)?;
        }
        self.applied = Some(AppliedInserts { changes_before: self.changes.clone(), inserts, ids: applied });
        self.add(output, meter).await
    }

    /// The position of the first insert of each key that is free. All other inserts are refused.
    async fn accept(&mut self, inserts: &Groups, left_out: &BTreeSet<WriteId>, meter: &Meter) -> Result<UInt32Array> {
        let mut is_stored = vec![false; inserts.ranges.len()];
        for matches in probe(&self.table, &self.changes, inserts)? {
            matches?.probes.values().iter().for_each(|&key| is_stored[key as usize] = true);
            meter.await_reads().await;
        }
        let ids = inserts.values()[0].as_primitive::<UInt64Type>().values();
        let mut accepted = Vec::with_capacity(inserts.ranges.len());
        for (rows, is_stored) in inserts.ranges.iter().zip(is_stored) {
            let mut previous = None;
            for row in by_id(rows.clone(), ids).filter(|&row| !left_out.contains(&WriteId(ids[row]))) {
                let id = WriteId(ids[row]);
                if is_stored || previous == Some(id) || inserts.updates.diffs[row] != 1 {
                    self.refuse_duplicate(id, inserts, row)?;
                } else if previous.is_some() {
                    self.refusals.entry(id).or_insert(Refusal::Contended);
                } else {
                    accepted.push(row as u32);
                }
                previous = Some(id);
            }
        }
        Ok(accepted.into())
    }

    fn refuse_duplicate(&mut self, id: WriteId, inserts: &Groups, row: usize) -> Result<()> {
        if !matches!(self.refusals.get(&id), Some(Refusal::Duplicate { .. })) {
            let key = &inserts.updates.slice(row, 1).columns[..inserts.key_columns];
            let key_hash = self.changes.schema().key_hashes(key, 1)?[0];
            self.refusals.insert(id, Refusal::Duplicate { table: self.table.id, key_hash });
        }
        Ok(())
    }

    /// Keeps `changes` one batch, in which a key has at most one retraction and one insertion.
    async fn add(&mut self, output: Output, meter: &mut Meter) -> Result<()> {
        let mut batches = MergeBuffer::new(self.changes.schema());
        let both = [self.changes.clone(), output.finish(meter).await?];
        both.into_iter().filter(|batch| !batch.is_empty()).for_each(|batch| batches.push(batch));
        self.changes = merged(batches, meter).await;
        Ok(())
    }
}

/// The rows that the keys of `writes` have in `table`, after the tick's `changes`.
fn probe(table: &Table, changes: &Batch, writes: &Groups) -> Result<Probe> {
    let changes = Snapshot::of(changes.schema(), (!changes.is_empty()).then(|| changes.clone()));
    Ok(table.stored.clone().plus(changes).probe_latest(&writes.keys()?, writes.ranges.len(), table.span.upper)?)
}

/// One key's `rows`, in the order of their ids. A batch has them in the order of their values' hashes.
fn by_id(rows: Range<usize>, ids: &[u64]) -> impl Iterator<Item = usize> + use<> {
    let only = (rows.len() == 1).then_some(rows.start);
    let mut several = if only.is_some() { Vec::new() } else { Vec::from_iter(rows) };
    several.sort_by_key(|&row| ids[row]);
    only.into_iter().chain(several)
}

async fn merged(mut batches: MergeBuffer, meter: &mut Meter) -> Batch {
    loop {
        match batches.close() {
            Some(batch) => return batch,
            None => meter.spend_step().await,
        }
    }
}

fn row_of(columns: &[ArrayRef], row: usize) -> Result<Vec<ScalarValue>> {
    Ok(columns.iter().map(|column| ScalarValue::try_from_array(column, row)).collect::<Result<_, _>>()?)
}

/// The columns of `rows`, which are equally wide. No rows give no columns.
fn columns_of(rows: &[Vec<ScalarValue>]) -> Result<Vec<ArrayRef>> {
    let width = rows.first().map_or(0, Vec::len);
    let column = |index: usize| ScalarValue::iter_to_array(rows.iter().map(|row| row[index].clone()));
    Ok((0..width).map(column).collect::<Result<_, _>>()?)
}
