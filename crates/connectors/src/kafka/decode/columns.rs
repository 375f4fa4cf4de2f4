//! Finds a table's columns among the keys of a JSON object. The order of the keys makes no difference, unless one comes twice.

use std::collections::HashMap;
use std::sync::Arc;

use serde_json::value::RawValue;
use sql::{Kind, Relation, SqlType, quote_identifier};

use super::rows::{Cell, Row};
use super::spelling::Spelling;
use super::{Envelope, Rejection, Rules, debezium};
use crate::format::json::{Key, Object};
use crate::format::position_of;

/// Keys that are made up for each message must not fill memory.
const MAX_REMEMBERED_KEYS: usize = 4096;

pub struct Columns {
    pub table: Arc<Relation>,
    pub types: Vec<SqlType>,
    /// Those that a message's value fills.
    pub of_value: Vec<usize>,
    pub primary_key: Vec<usize>,
    /// Those of them that a message's key stands for, in an envelope that has deletions.
    pub message_key: Vec<usize>,
    /// The column of each key so far, if it has one.
    positions: HashMap<String, Option<usize>>,
}

impl Columns {
    pub fn new(table: Arc<Relation>, rules: &Rules) -> Self {
        let is_metadata = |column: &usize| rules.metadata.iter().any(|(_, position)| position == column);
        let primary_key = Vec::from_iter(table.layout.iter().flat_map(|layout| layout.key.clone()));
        let is_keyed = |column: &usize| rules.envelope != Envelope::None && !is_metadata(column);
        Self {
            types: table.schema.fields().iter().map(|field| SqlType::of_field(field)).collect(),
            of_value: (0..table.schema.fields().len()).filter(|column| !is_metadata(column)).collect(),
            message_key: primary_key.iter().copied().filter(is_keyed).collect(),
            positions: HashMap::new(),
            primary_key,
            table,
        }
    }

    /// The column's type, or that of its items.
    pub fn item_type(&self, column: usize) -> &SqlType {
        self.types[column].item().unwrap_or(&self.types[column])
    }

    pub fn is_filled(&self, column: usize) -> bool {
        self.of_value.contains(&column) && !self.table.is_generated(column)
    }

    /// The statement that gives the table's source an `option`.
    pub fn setting(&self, option: &str) -> String {
        format!("ALTER SOURCE {} SET ({option})", quote_identifier(&self.table.qualified.name))
    }

    pub fn empty_row<'a>(&self) -> Vec<Cell<'a>> {
        vec![Cell::Absent; self.types.len()]
    }

    /// Gives `row` what it lacks of the primary key from `other`. No default makes up a key.
    pub fn complete_key<'a>(&self, row: &mut Row<'a>, other: &Row<'a>) {
        for &column in &self.primary_key {
            if row[column].text().is_none() {
                row[column] = if other[column] == Cell::Absent { Cell::Null } else { other[column].clone() };
            }
        }
    }

    /// As [`Self::fill`], but an object that gives no column is of another shape than the table, and is rejected.
    pub fn fill_from_value<'a>(
        &mut self,
        row: &mut Row<'a>,
        object: &Object<'a>,
        spellings: &[Spelling],
    ) -> Result<(), Rejection> {
        self.fill(row, object, spellings)?;
        let is_left_to_default = |column| object.0.is_empty() && self.table.defaults().any(|it| it.0 == column);
        let is_wanted =
            |column| self.is_filled(column) && !self.message_key.contains(&column) && !is_left_to_default(column);
        if row.iter().all(|cell| *cell == Cell::Absent) && (0..row.len()).any(is_wanted) {
            let keys = Vec::from_iter(object.0.iter().map(|(Key(key), _)| key));
            return Err(format!("none of its keys names a column; they are {:.300}", format!("{keys:?}")).into());
        }
        Ok(())
    }

    /// A column takes the last key of just its name, or else the only one that is like it.
    pub fn fill<'a>(
        &mut self,
        row: &mut Row<'a>,
        object: &Object<'a>,
        spellings: &[Spelling],
    ) -> Result<(), Rejection> {
        let replaces_rows = self.table.kind == Kind::UpsertTable;
        let cell = |column: usize, key, value: &'a RawValue| {
            if replaces_rows && debezium::is_placeholder(value.get()) {
                return Err(format!(
                    "it lacks the value of \"{key}\"; set REPLICA IDENTITY FULL on the upstream table"
                )
                .into());
            }
            spellings[column].text(value).map(Cell::from).map_err(|why| why.after(&format!("column \"{key}\" has")))
        };
        let mut alike = Vec::new();
        for (index, (Key(key), value)) in object.0.iter().enumerate() {
            match self.position(key, index) {
                Some(column) if self.table.schema.field(column).name() == key => {
                    row[column] = cell(column, key, value)?
                }
                Some(column) => alike.push((column, key, *value)),
                None => {}
            }
        }
        alike.retain(|(column, ..)| row[*column] == Cell::Absent);
        alike.sort_by_key(|(column, ..)| *column);
        for rivals in alike.chunk_by(|one, other| one.0 == other.0) {
            let (column, key, value) = rivals[rivals.len() - 1];
            if let Some((_, other, _)) = rivals.iter().find(|(_, other, _)| *other != key) {
                let name = self.table.schema.field(column).name();
                return Err(format!("both \"{other:.100}\" and \"{key:.100}\" could be column \"{name}\"").into());
            }
            row[column] = cell(column, key, value)?;
        }
        Ok(())
    }

    /// Keys usually come in the table's order, so the key's `index` in its object is tried first.
    pub fn position(&mut self, key: &str, index: usize) -> Option<usize> {
        let schema = &self.table.schema;
        if let Some(&column) = self.of_value.get(index).filter(|&&column| schema.field(column).name() == key) {
            return Some(column);
        }
        if let Some(position) = self.positions.get(key) {
            return *position;
        }
        let position = position_of(schema, key).filter(|column| self.of_value.contains(column));
        if self.positions.len() < MAX_REMEMBERED_KEYS && key.len() < usize::from(u8::MAX) {
            self.positions.insert(key.to_owned(), position);
        }
        position
    }
}
