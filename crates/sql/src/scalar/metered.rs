//! Stands around each call of a compiled expression, so that no evaluation is unbounded in time or in memory.
//!
//! In a one-off statement it checks the [`budget`]. In a view it counts text against fixed limits. A batch counts at
//! least as much as any one of its rows, so a row fails in every batch if it fails alone, and a batch that fails is
//! tried again in parts.

use std::cell::Cell;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;

use crate::kernel::{Room, VIEW_BYTES, text_bytes, value_bytes};
use crate::{Error, SqlState, budget};

/// What all its calls may read and make together. That takes about a second at worst.
const MAX_HANDLED_BYTES: usize = 512 << 20;

thread_local! {
    /// Of the evaluation that is under way on this thread.
    static USAGE: Cell<Usage> = const { Cell::new(Usage { held_bytes: 0, handled_bytes: 0 }) };
}

#[derive(Clone, Copy, Default)]
struct Usage {
    held_bytes: usize,
    handled_bytes: usize,
}

#[derive(Clone, Debug, Eq)]
pub struct Metered {
    pub call: Arc<dyn PhysicalExpr>,
    /// Kept, since DataFusion would work it out from the whole expression each time.
    pub field: FieldRef,
    pub room: Room,
    pub is_root: bool,
    /// Whether one of its arguments is a column of text.
    pub reads_text: bool,
    /// Whether it copies the rows that it is given, to evaluate an argument for only some.
    pub selects_rows: bool,
}

impl Metered {
    fn count_text(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        if self.is_root {
            USAGE.take();
        }
        self.room.check()?;
        let held_before = USAGE.get().held_bytes;
        let mut read_bytes = 0;
        if self.reads_text {
            let columns = self.call.children().into_iter().filter_map(|arg| arg.downcast_ref::<Column>());
            read_bytes = columns.map(|column| text_bytes(batch.column(column.index()))).sum();
        }
        // One row is passed on whole or not at all, so it is never copied.
        let copied_bytes = match self.selects_rows && batch.num_rows() > 1 {
            true => batch.columns().iter().map(|column| text_bytes(column)).sum(),
            false => 0,
        };
        count(held_before + copied_bytes, read_bytes)?;
        let value = self.call.evaluate(batch)?;
        let made_bytes = match &value {
            ColumnarValue::Array(values) => text_bytes(values),
            ColumnarValue::Scalar(value) => value_bytes(value),
        };
        count(held_before + made_bytes, made_bytes).map(|()| value)
    }
}

fn count(held_bytes: usize, handled_bytes: usize) -> Result<()> {
    let usage = Usage { held_bytes, handled_bytes: USAGE.get().handled_bytes + handled_bytes };
    USAGE.set(usage);
    let row_may_go_on = dataflow::count_work(handled_bytes);
    if !row_may_go_on || usage.held_bytes > VIEW_BYTES || usage.handled_bytes > MAX_HANDLED_BYTES {
        return Err(
            Error::new(SqlState::LIMIT_EXCEEDED, "an expression goes through too much text for one row").raise()
        );
    }
    Ok(())
}

impl PhysicalExpr for Metered {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        if self.room.is_fixed() {
            return self.count_text(batch);
        }
        budget::check()?;
        let value = self.call.evaluate(batch)?;
        budget::check()?;
        Ok(value)
    }

    fn return_field(&self, _: &Schema) -> Result<FieldRef> {
        Ok(self.field.clone())
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        budget::step();
        vec![&self.call]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Self { call: children.swap_remove(0), ..Self::clone(&self) }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.call.fmt_sql(formatter)
    }
}

/// A plan's fingerprint prints each node, and its children apart. Printing them here too would make that quadratic.
impl fmt::Display for Metered {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("expression")
    }
}

impl PartialEq for Metered {
    fn eq(&self, other: &Self) -> bool {
        *self.call == *other.call
    }
}

impl Hash for Metered {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.call.hash(hasher);
    }
}
