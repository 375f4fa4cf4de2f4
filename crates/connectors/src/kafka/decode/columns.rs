//! Finds a table's columns among the keys of a JSON object. The order of the keys makes no difference, unless one comes twice.

use std::collections::HashMap;
use std::sync::Arc;

use sql::{Relation, SqlType};

use super::rows::{Cell, Row};
use super::spelling::Spelling;
use super::{Reason, Rules};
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
    /// The column of each key so far, if it has one.
    positions: HashMap<String, Option<usize>>,
}

impl Columns {
    pub fn new(table: Arc<Relation>, rules: &Rules) -> Self {
        let is_metadata = |column: &usize| rules.metadata.iter().any(|(_, position)| position == column);
        Self {
            types: table.schema.fields().iter().map(|field| SqlType::of_field(field)).collect(),
            of_value: (0..table.schema.fields().len()).filter(|column| !is_metadata(column)).collect(),
            primary_key: table.layout.iter().flat_map(|layout| layout.key.clone()).collect(),
            positions: HashMap::new(),
            table,
        }
    }

    pub fn empty_row<'a>(&self) -> Vec<Cell<'a>> {
        vec![Cell::Absent; self.types.len()]
    }

    pub fn has_key(&self, row: &Row) -> bool {
        self.primary_key.iter().all(|&column| row[column].text().is_some())
    }

    /// A column takes the last key of just its name, or else the only one that is like it.
    pub fn fill<'a>(&mut self, row: &mut Row<'a>, object: &Object<'a>, spellings: &[Spelling]) -> Result<(), Reason> {
        let cell = |column: usize, key, value| {
            spellings[column].text(value).map(Cell::from).map_err(|why| format!("column \"{key}\" has {why}"))
        };
        let mut alike = Vec::new();
        for (index, (Key(key), value)) in object.0.iter().enumerate() {
            match self.position(key, index) {
                Some(column) if self.table.schema.field(column).name() == key => {
                    row[column] = cell(column, key, *value)?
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
                return Err(format!("both \"{other:.100}\" and \"{key:.100}\" could be column \"{name}\""));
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
