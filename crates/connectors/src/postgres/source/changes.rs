//! Turns one table's changes in the log into rows of ours.
//!
//! With a key, a change is an upsert or a deletion by that key. Without, it is a retraction of the whole old row and an
//! insertion of the new. A change that can't be applied exactly is refused, with the reason.

use std::collections::HashSet;

use sql::Catalog;

use super::drift::Loss;
use super::pgoutput::{Change, Layout, Oid, Value, Xid};
use super::refit::Start;
use super::rows::Rows;
use super::shape::Shape;
use super::tables::Followed;

pub struct TableChanges {
    pub table: Followed,
    pub rows: Rows,
    pub start: Start,
    /// The shape that it had, while the log may still have rows of that.
    former: Option<Shape>,
    /// Where the log's rows have each of its shape's columns.
    places: Vec<Option<usize>>,
    key: Vec<usize>,
    /// How many columns the log's rows have. `None` until their layout has been checked.
    sent_columns: Option<usize>,
    /// Whether the log names a row by exactly our key.
    sends_our_key: bool,
    /// Its partitions that name their rows in a way that does not tell ours apart.
    odd_partitions: HashSet<Oid>,
    has_loose_key: bool,
}

impl TableChanges {
    /// The table may lack the last columns of its shape.
    pub fn new(table: Followed, former: Option<Shape>, start: Start) -> Self {
        let rows = Rows::new(&table.relation);
        let (key, has_loose_key) = (table.shape.key(), table.shape.has_loose_key());
        Self {
            table,
            rows,
            start,
            former,
            places: Vec::new(),
            key,
            sent_columns: None,
            sends_our_key: false,
            odd_partitions: HashSet::new(),
            has_loose_key,
        }
    }

    /// Goes on with the names that its table and its columns have now. All its rows must have been taken.
    pub fn take_names_from(&mut self, catalog: &Catalog) {
        assert_eq!(self.rows.len(), 0, "a position was written without some rows");
        if let Some(relation) = catalog.by_id(self.table.relation.id) {
            (self.table.relation, self.rows) = (relation.clone(), Rows::new(relation));
        }
    }

    pub fn knows_layout(&self) -> bool {
        self.sent_columns.is_some()
    }

    pub fn forget_layout(&mut self) {
        self.sent_columns = None;
    }

    /// Our shape must be at least as recent as `layout`. Columns that were added since are then the last of ours.
    pub fn set_layout(&mut self, layout: &Layout) -> Result<(), Loss> {
        let ours = &self.table.shape.columns;
        let former = self.former.as_ref().map_or(ours, |former| &former.columns);
        // No column is added beside one that is dropped. A row that has only some of the dropped ones can't be read.
        let sent = if former.len() > ours.len() && layout.columns.len() > ours.len() { former } else { ours };
        if former.len() > ours.len() && layout.columns.len() != sent.len() {
            return Err(self.reload("some of the columns that it no longer has"));
        }
        for (position, column) in layout.columns.iter().enumerate() {
            let number = sent.get(position).map(|it| it.number);
            let known = || ours.iter().chain(former).filter(|it| Some(it.number) == number);
            let has_its_type = known().any(|it| (it.type_oid, it.modifier) == (column.type_oid, column.modifier));
            if !has_its_type || !known().any(|it| it.name == column.name) {
                return Err(self.reload(&format!("a column \"{}\" that it no longer has", column.name)));
            }
        }
        let sent = &sent[..layout.columns.len()];
        self.places = ours.iter().map(|column| sent.iter().position(|it| it.number == column.number)).collect();
        let sent_key = Vec::from_iter((0..layout.columns.len()).filter(|&column| layout.columns[column].is_key));
        let is_sent = |column: &usize| self.places[*column].is_some_and(|place| sent_key.contains(&place));
        self.sends_our_key = sent_key.len() == self.key.len() && self.key.iter().all(is_sent);
        self.sent_columns = Some(layout.columns.len());
        Ok(())
    }

    /// That of the column at this position, unless the log's `row` is older than that.
    fn value<'v>(&self, row: &[Value<'v>], position: usize) -> Option<Value<'v>> {
        row.get(self.places[position]?).copied()
    }

    /// The log has a change of this table from `partition`. Which old values that has is up to the partition.
    pub fn set_partition(&mut self, partition: &Layout) -> Result<(), Loss> {
        let shape = &self.table.shape;
        if !shape.files.iter().any(|(leaf, _)| *leaf == partition.table) {
            return Err(self.reload("a partition that it no longer has"));
        }
        let sent_key = HashSet::<_>::from_iter(partition.columns.iter().filter(|it| it.is_key).map(|it| &it.name));
        let our_key = HashSet::from_iter(self.key.iter().map(|&column| &shape.columns[column].name));
        let former_key =
            self.former.as_ref().map(|it| HashSet::from_iter(it.key().into_iter().map(|at| &it.columns[at].name)));
        // Without an identity it takes only insertions.
        if partition.sends_whole_rows
            || sent_key.is_empty()
            || sent_key == our_key
            || Some(&sent_key) == former_key.as_ref()
        {
            self.odd_partitions.remove(&partition.table);
        } else {
            self.odd_partitions.insert(partition.table);
        }
        Ok(())
    }

    /// The transaction that created `partition` may have truncated it too, which leaves no trace. `is_later` is as for labels.
    pub fn check_partition(&self, partition: Oid, is_later: impl Fn(Xid) -> bool) -> Result<(), Loss> {
        let mut known = self.table.shape.traces.iter().flat_map(|traces| &traces.partitions);
        match known.any(|it| it.oid == partition && is_later(it.last_link().1)) {
            true => Err(self.reload("a partition that the same transaction may have created")),
            false => Ok(()),
        }
    }

    /// The log has a label by the name that it then had. `is_later` says whether a transaction began no earlier than the one that
    /// made `change`. A name that such a one gave may have been another label's, and one that it took away is unknown to us.
    pub fn check_labels(&self, change: &Change, is_later: impl Fn(Xid) -> bool) -> Result<(), Loss> {
        for (position, column) in self.table.shape.columns.iter().enumerate() {
            let Some(known) = column.enum_type.as_ref().filter(|it| it.versions.iter().any(|xid| is_later(*xid)))
            else {
                continue;
            };
            let is_older = |name: &[u8]| {
                known.labels.iter().zip(&known.versions).any(|((_, it), xid)| it.as_bytes() == name && !is_later(*xid))
            };
            for row in change.old.iter().chain(&change.new) {
                let Some(Value::Text(text)) = self.value(row, position) else { continue };
                // A label with one of these marks in it may count as unknown, which costs a snapshot.
                let mut names = text.split(|byte| known.is_array && b"{,}\"".contains(byte));
                if !names.all(|name| known.is_array && matches!(name, b"" | b"NULL") || is_older(name)) {
                    return Err(self.reload("a label that may have been renamed since"));
                }
            }
        }
        Ok(())
    }

    fn reload(&self, what: &str) -> Loss {
        Loss::Reload(format!("the log has a change of {} with {what}", self.table.shape.sql_name()))
    }

    pub fn push(&mut self, change: &Change) -> Result<(), Loss> {
        let Change { old, old_is_whole, new, is_insertion } = change;
        let (old, new) = (old.as_deref(), new.as_deref());
        if old.into_iter().chain(new).any(|row| Some(row.len()) != self.sent_columns) {
            return Err(Loss::Stop("a change has other columns than were announced".to_owned()));
        }
        let is_keyed = !self.key.is_empty();
        // The log marks an old row by the root's identity, but gives it by the partition's.
        if !(*is_insertion || self.table.shape.is_partitioned || *old_is_whole || is_keyed && self.sends_our_key) {
            return Err(Loss::Stop("its replica identity is neither its key nor FULL".to_owned()));
        } else if !is_insertion && !self.odd_partitions.is_empty() {
            return Err(Loss::Stop("the replica identity of a partition is neither its key nor FULL".to_owned()));
        }
        let differs = |old: &[Value], new: &[Value], column: usize| {
            self.value(new, column) != Some(Value::Unchanged) && self.value(old, column) != self.value(new, column)
        };
        let is_removed = |old: &&[Value]| {
            new.is_none_or(|new| !is_keyed || self.key.iter().any(|&column| differs(old, new, column)))
        };
        let removed = old.filter(is_removed);
        if let Some(old) = removed {
            self.push_row(old, None, -1, false)?;
        }
        let Some(new) = new else { return Ok(()) };
        if self.has_loose_key && (*is_insertion || removed.is_some()) {
            self.rows.expect_new_key();
        }
        self.push_row(new, old, 1, removed.is_some())
    }

    fn push_row(&mut self, row: &[Value], old: Option<&[Value]>, diff: i64, has_moved: bool) -> Result<(), Loss> {
        let is_keyed = !self.key.is_empty();
        for (position, column) in
            self.table.shape.columns[..self.table.relation.schema.fields().len()].iter().enumerate()
        {
            let value = match self.value(row, position) {
                _ if diff < 0 && is_keyed && !self.key.contains(&position) => Value::Null,
                None => column.missing.as_ref().map_or(Value::Null, |text| Value::Text(text.as_bytes())),
                Some(Value::Unchanged)
                    if let Some(text @ Value::Text(_)) = old.and_then(|old| self.value(old, position)) =>
                {
                    text
                }
                Some(value) => value,
            };
            match value {
                Value::Null => self.rows.push(position, None),
                Value::Text(text) => self.rows.push(position, Some(text)),
                Value::Unchanged if is_keyed && !self.key.contains(&position) => {
                    self.rows.push_gap(position, has_moved)
                }
                Value::Unchanged => {
                    return Err(Loss::Stop(format!("a change lacks the value of its column \"{}\"", column.name)));
                }
            }
        }
        self.rows.end_row(diff);
        Ok(())
    }
}
