//! Finds a table's columns among the keys of a JSON object. The order of the keys makes no difference, unless one comes twice.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use sql::{Kind, Relation, SqlType, quote_identifier};

use super::rows::{Cell, Row};
use super::spelling::Spelling;
use super::{Envelope, Metadata, Rejection, Rules, debezium};
use crate::format::json::{Key, Object, Raw};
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
    /// How many of those of the value a record of CSV must have. The rest were added later.
    pub least_fields: usize,
    /// Whether one has the whole value, so that nothing is lost if no other finds a key.
    keeps_value: bool,
    source: String,
    former_names: BTreeMap<String, String>,
    /// The column of each key so far, if it has one.
    positions: HashMap<String, Option<usize>>,
}

impl Columns {
    pub fn new(table: Arc<Relation>, rules: &Rules) -> Self {
        let is_metadata = |column: &usize| rules.metadata.iter().any(|(_, position)| position == column);
        let primary_key = Vec::from_iter(table.layout.iter().flat_map(|layout| layout.key.clone()));
        let is_keyed = |column: &usize| rules.envelope != Envelope::None && !is_metadata(column);
        let of_value = Vec::from_iter((0..table.schema.fields().len()).filter(|column| !is_metadata(column)));
        Self {
            least_fields: of_value.iter().rposition(|&it| !rules.is_added(it, &table)).map_or(0, |last| last + 1),
            keeps_value: rules.column_of(Metadata::Value).is_some(),
            source: rules.source.clone(),
            former_names: rules.history.former_names.clone(),
            types: table.schema.fields().iter().map(|field| SqlType::of_field(field)).collect(),
            of_value,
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
        format!("ALTER SOURCE {} SET ({option})", quote_identifier(&self.source))
    }

    pub fn empty_row<'a>(&self) -> Vec<Cell<'a>> {
        std::iter::repeat_with(|| Cell::Absent).take(self.types.len()).collect()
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
        if !self.keeps_value && row.iter().all(|cell| *cell == Cell::Absent) && (0..row.len()).any(is_wanted) {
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
        let cell = |column: usize, key, value: Raw<'a>| {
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
            if let Some(column) = self.in_order(key, index)
                && let Some(text) = spellings[column].plain_text(*value)
                && !(replaces_rows && debezium::is_placeholder(value.get()))
            {
                row[column] = Cell::Text(text.into());
                continue;
            }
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
                return Err(format!("both \"{other:.100}\" and \"{key:.100}\" could be column \"{name}\"").into());
            }
            row[column] = cell(column, key, value)?;
        }
        Ok(())
    }

    /// The column that has the name `key`, or else the one that had it.
    pub fn named(&self, key: &str) -> Option<usize> {
        position_of(&self.table.schema, key).or_else(|| {
            let alike =
                || self.former_names.iter().find(|(former, _)| former.to_lowercase() == key.trim().to_lowercase());
            self.table.schema.index_of(self.former_names.get_key_value(key).or_else(alike)?.1).ok()
        })
    }

    /// The column of just the name `key`, if it has the same `index` in the table as in its object. Most have.
    #[inline(always)]
    fn in_order(&self, key: &str, index: usize) -> Option<usize> {
        self.of_value.get(index).copied().filter(|&column| self.table.schema.field(column).name() == key)
    }

    /// The key's `index` in its object is tried first.
    pub fn position(&mut self, key: &str, index: usize) -> Option<usize> {
        if let Some(column) = self.in_order(key, index) {
            return Some(column);
        }
        if let Some(position) = self.positions.get(key) {
            return *position;
        }
        let position = self.named(key).filter(|column| self.of_value.contains(column));
        if self.positions.len() < MAX_REMEMBERED_KEYS && key.len() < usize::from(u8::MAX) {
            self.positions.insert(key.to_owned(), position);
        }
        position
    }
}
