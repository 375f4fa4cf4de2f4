//! Tells a write's late rows from the rest, by the watermark of the tick that it goes into.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{filter_record_batch, not};
use arrow::datatypes::TimestampMicrosecondType;
use repr::Time;
use trace::Updates;

use crate::{Catalog, Relation};

/// The late rows among some updates.
pub struct Late<'a> {
    /// Where they go.
    pub table: &'a Arc<Relation>,
    events: &'a Relation,
    updates: &'a Updates,
    is_late: BooleanArray,
}

impl Catalog {
    /// `None` if all of `updates` stay in `table`. Those that a staged successor is filled with do, as do retractions, which are
    /// the cluster's own.
    pub fn late_rows<'a>(&'a self, table: &Relation, updates: &'a Updates) -> Option<Late<'a>> {
        table.watermark.as_ref()?;
        let events = self.by_id(table.id).filter(|_| self.definitions[&table.id].is_visible())?;
        let column = events.layout.as_ref()?.columns[events.watermark.as_ref()?.column];
        let times = updates.columns[column].as_primitive::<TimestampMicrosecondType>().values();
        let watermark = self.event_times(events.lineage).watermark;
        let is_late = |row: usize| times[row] < watermark && updates.diffs[row] > 0;
        let is_late = BooleanArray::from(arrow::buffer::BooleanBuffer::collect_bool(times.len(), is_late));
        let table = self.companion_of(events).filter(|_| is_late.true_count() > 0)?;
        Some(Late { table, events, updates, is_late })
    }
}

impl Late<'_> {
    /// The updates that are on time, and those of [`Self::table`].
    pub fn split(&self) -> [Updates; 2] {
        const FITS: &str = "the catalog keeps a table of late rows fit for them";
        let Self { table, events, updates, is_late } = self;
        let signed = events.signed_of(updates).expect("the updates are the table's");
        let [on_time, late] = [&not(is_late).expect("it has no NULLs"), is_late]
            .map(|is_kept| filter_record_batch(&signed, is_kept).expect("there is a flag for each row"));
        let column = |field: &Arc<arrow::datatypes::Field>| match late.column_by_name(field.name()) {
            Some(values) => values.clone(),
            None => new_null_array(field.data_type(), late.num_rows()),
        };
        let schema = table.signed_schema();
        let late = RecordBatch::try_new(schema.clone(), schema.fields().iter().map(column).collect()).expect(FITS);
        [events.updates(&on_time, Time::MIN), table.updates(&late, Time::MIN)]
    }
}
