//! Turns one table's changes in the log into rows of ours.
//!
//! With a key, a change is an upsert or a deletion by that key. Without, it is a retraction of the whole old row and an
//! insertion of the new. A change that can't be applied exactly is refused, with the reason, and its table must then stop.

use super::pgoutput::{Change, Layout, Value};
use super::rows::Rows;
use super::tables::Followed;

pub struct TableChanges {
    pub table: Followed,
    pub rows: Rows,
    key: Vec<usize>,
    /// How many of our columns the log's rows have. `None` until their layout has been checked.
    sent_columns: Option<usize>,
    /// Whether the log names a row by exactly our key.
    sends_our_key: bool,
}

impl TableChanges {
    pub fn new(table: Followed) -> Self {
        let rows = Rows::new(&table.relation);
        Self { key: table.shape.key(), table, rows, sent_columns: None, sends_our_key: false }
    }

    pub fn knows_layout(&self) -> bool {
        self.sent_columns.is_some()
    }

    pub fn forget_layout(&mut self) {
        self.sent_columns = None;
    }

    /// Our shape must be at least as recent as `layout`. Columns that were added since are then the last of ours.
    pub fn set_layout(&mut self, layout: &Layout) -> Result<(), String> {
        let ours = &self.table.shape.columns;
        for (position, sent) in layout.columns.iter().enumerate() {
            let is_same = |ours: &super::shape::Column| {
                (&ours.name, ours.type_oid, ours.modifier) == (&sent.name, sent.type_oid, sent.modifier)
            };
            if !ours.get(position).is_some_and(is_same) {
                return Err(format!("its column \"{}\" was changed", sent.name));
            }
        }
        let sent_key = Vec::from_iter((0..layout.columns.len()).filter(|&column| layout.columns[column].is_key));
        self.sends_our_key = sent_key.len() == self.key.len() && sent_key.iter().all(|it| self.key.contains(it));
        self.sent_columns = Some(layout.columns.len());
        Ok(())
    }

    pub fn push(&mut self, change: &Change) -> Result<(), String> {
        let Change { old, old_is_whole, new, is_insertion } = change;
        let (old, new) = (old.as_deref(), new.as_deref());
        if old.into_iter().chain(new).any(|row| Some(row.len()) != self.sent_columns) {
            return Err("a change has other columns than were announced".to_owned());
        }
        let is_keyed = !self.key.is_empty();
        let is_whole =
            *old_is_whole && (is_keyed || self.table.shape.sends_whole_rows || !self.table.shape.is_partitioned);
        if !(*is_insertion || is_whole || is_keyed && self.sends_our_key) {
            return Err("its replica identity is neither its key nor FULL".to_owned());
        }
        let differs = |old: &[Value], new: &[Value], column: usize| {
            new.get(column) != Some(&Value::Unchanged) && old.get(column) != new.get(column)
        };
        let is_removed = |old: &&[Value]| {
            new.is_none_or(|new| !is_keyed || self.key.iter().any(|&column| differs(old, new, column)))
        };
        let removed = old.filter(is_removed);
        if let Some(old) = removed {
            self.push_row(old, None, -1, false)?;
        }
        new.map_or(Ok(()), |new| self.push_row(new, old, 1, removed.is_some()))
    }

    fn push_row(&mut self, row: &[Value], old: Option<&[Value]>, diff: i64, has_moved: bool) -> Result<(), String> {
        let is_keyed = !self.key.is_empty();
        for (position, column) in self.table.shape.columns.iter().enumerate() {
            let value = match row.get(position) {
                _ if diff < 0 && is_keyed && !self.key.contains(&position) => Value::Null,
                None => column.missing.as_ref().map_or(Value::Null, |text| Value::Text(text.as_bytes())),
                Some(Value::Unchanged) if let Some(text @ Value::Text(_)) = old.map(|old| old[position]) => text,
                Some(value) => *value,
            };
            match value {
                Value::Null => self.rows.push(position, None),
                Value::Text(text) => self.rows.push(position, Some(text)),
                Value::Unchanged if is_keyed && !self.key.contains(&position) => {
                    self.rows.push_gap(position, has_moved)
                }
                Value::Unchanged => return Err(format!("a change lacks the value of its column \"{}\"", column.name)),
            }
        }
        self.rows.end_row(diff);
        Ok(())
    }
}
