//! Compares a source's table with the rows that its other end gives, once both have the table's types.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array, RecordBatch, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Schema;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use node::{Reading, Time};
use sql::{Identity, Kind, Relation, Result, Scan, Source};
use tokio::task::block_in_place;

use super::Findings;
use super::tally::{End, Tally};
use crate::sink::diffs;

pub struct TableTally {
    table: Arc<Relation>,
    /// Only if it has a primary key.
    identity: Option<Identity>,
    /// The positions of the columns that are compared.
    compared: Vec<usize>,
    converter: RowConverter,
    pub tally: Tally,
    pub findings: Findings,
}

impl TableTally {
    pub fn new(table: &Arc<Relation>, time: Time, is_compared: impl Fn(usize) -> bool) -> Result<Self> {
        let compared = Vec::from_iter((0..table.schema.fields().len()).filter(|&it| is_compared(it)));
        let fields = compared.iter().map(|&it| SortField::new(table.schema.field(it).data_type().clone()));
        let is_keyed = table.kind == Kind::UpsertTable;
        Ok(Self {
            identity: is_keyed.then(|| Identity::new(table)).transpose()?,
            converter: RowConverter::new(fields.collect())?,
            tally: Tally::new(is_keyed),
            findings: Findings::new(&table.name, time),
            table: table.clone(),
            compared,
        })
    }

    pub async fn add_stored(&mut self, reading: &Reading) -> Result<()> {
        let mut stored = reading.scan(Arc::new(Scan::everything(&self.table)?));
        while let Some(signed) = stored.try_next().await? {
            self.findings.count(&signed);
            self.add(End::Here, &signed)?;
        }
        Ok(())
    }

    pub fn add(&mut self, end: End, signed: &RecordBatch) -> Result<()> {
        let keys = self.identity.as_ref().map(|identity| identity.of(signed)).transpose()?;
        let rows = self.converter.convert_columns(signed.project(&self.compared)?.columns())?;
        diffs(signed).iter().enumerate().try_for_each(|(index, &diff)| {
            self.tally.add(end, keys.as_ref().map_or(&[], |keys| keys.row(index).data()), rows.row(index).data(), diff)
        })
    }

    /// Notes some more differences, unless it says that there are none left. Rows that have expired by `now` need be at neither end.
    fn note_more(&mut self, now: Time) -> Result<bool> {
        let Some(differences) = block_in_place(|| self.tally.next_differences())? else { return Ok(false) };
        let expiry = self.table.expiry.as_ref();
        let is_left_out = |column: &usize| !self.compared.contains(column);
        // Under a watermark, a row that is not here may be late, or its windows may have closed.
        let hides_expiry = self.table.watermark.is_some()
            || (0..self.table.schema.fields().len())
                .filter(is_left_out)
                .any(|it| expiry.is_some_and(|expiry| expiry.uses(it)));
        let mut found = Vec::new();
        for difference in &differences {
            let is_certain = difference.is_certain && !(hides_expiry && difference.here.is_none());
            found.extend(difference.here.iter().map(|row| (row, difference.count, is_certain, true)));
            let is_first = difference.here.is_none();
            found.extend(difference.there.iter().map(|row| (row, -difference.count, is_certain, is_first)));
        }
        let parser = self.converter.parser();
        let mut values = self.converter.convert_rows(found.iter().map(|(row, ..)| parser.parse(row)))?.into_iter();
        let fields = self.table.signed_schema().fields().clone();
        let width = fields.len() - 1;
        let column = |at: usize| {
            (!is_left_out(&at))
                .then(|| values.next())
                .flatten()
                .unwrap_or_else(|| new_null_array(fields[at].data_type(), found.len()))
        };
        let surpluses: ArrayRef = Arc::new(Int64Array::from_iter_values(found.iter().map(|it| it.1)));
        let schema = Schema::new(Vec::from_iter(fields.iter().map(|it| it.as_ref().clone().with_nullable(true))));
        let rows = RecordBatch::try_new(schema.into(), (0..width).map(column).chain([surpluses]).collect())?;

        let expired = expiry.filter(|_| !hides_expiry).map(|expiry| expiry.has_passed(&rows, now)).transpose()?;
        let mut is_kept = Vec::new();
        for (row, &(_, surplus, is_certain, is_first)) in found.iter().enumerate() {
            let is_live = !expired.as_ref().is_some_and(|expired| expired.is_valid(row) && expired.value(row));
            self.findings.unverified += if is_live && !is_certain && is_first { surplus.unsigned_abs() } else { 0 };
            is_kept.push(is_live && is_certain);
        }
        let rows = filter_record_batch(&rows, &BooleanArray::from(is_kept))?;
        self.findings.note_all(&rows.project(&[&self.compared[..], &[width]].concat())?)?;
        Ok(true)
    }

    pub async fn finish(mut self, now: Time) -> Result<Findings> {
        while self.note_more(now)? {
            tokio::task::yield_now().await;
        }
        Ok(self.findings)
    }
}
