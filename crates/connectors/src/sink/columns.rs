//! The columns that a sink writes: those that its relation had when the sink was created, under the names that they had.
//!
//! A retraction thus always has the shape of the row that it cancels, whatever columns are added or renamed. The primary key
//! that it goes by is also the one of that moment.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::Schema;
use sql::{Connector, Error, Kind, Relation, Result, Scan, SqlState};

use crate::format::position_of;
use crate::kinds::New;
use crate::options::{Options, invalid};

/// Its positions among the columns, or null.
const PRIMARY_KEY_NOTE: &str = "primary_key";

pub struct Columns {
    pub scan: Arc<Scan>,
    /// Without the count.
    pub schema: Schema,
    /// The length or precision that each has beyond its type.
    pub modifiers: Vec<Option<i32>>,
    primary_key: Option<Vec<usize>>,
}

impl Columns {
    /// Also gives what the catalog is to keep of them.
    pub fn of_new(new: &New) -> Result<(Self, Vec<(String, String)>)> {
        let relation = new
            .from
            .as_ref()
            .ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, "the sink's relation can't be read"))?;
        if let Some(sink) = &new.existing {
            return Ok((Self::of(sink, relation)?, Vec::new()));
        }
        let all = relation.columns();
        let columns = Self::at(relation, &Vec::from_iter(all.iter().map(|(_, name)| name.clone()).enumerate()))?;
        let notes = vec![Connector::columns_note(&all), columns.primary_key_note()];
        Ok((columns, notes))
    }

    pub fn of(sink: &Connector, relation: &Arc<Relation>) -> Result<Self> {
        let present = |(position, name): (Option<usize>, String)| {
            let message = || format!("the sink's column \"{name}\" is gone from \"{}\"", relation.name);
            let gone = || Error::new(SqlState::UNDEFINED_COLUMN, message()).with_hint("Create the sink again.");
            Ok((position.ok_or_else(gone)?, name))
        };
        let found = sink.columns_in(relation)?.into_iter().map(present).collect::<Result<Vec<_>>>()?;
        let mut columns = Self::at(relation, &found)?;
        if let Some(note) = sink.notes.get(PRIMARY_KEY_NOTE) {
            columns.primary_key = serde_json::from_str(note).map_err(Error::internal)?;
        }
        Ok(columns)
    }

    fn at(relation: &Arc<Relation>, columns: &[(usize, String)]) -> Result<Self> {
        let scan = Arc::new(Scan::of_columns(relation, columns)?);
        let among_own = |column: &usize| columns.iter().position(|(position, _)| position == column);
        let primary = relation.layout.as_ref().filter(|_| relation.kind == Kind::UpsertTable);
        Ok(Self {
            schema: scan.schema().project(&Vec::from_iter(0..columns.len()))?,
            modifiers: columns
                .iter()
                .map(|(at, _)| relation.type_modifier(relation.schema.field(*at).name()))
                .collect(),
            primary_key: primary.and_then(|layout| layout.key.iter().map(among_own).collect()),
            scan,
        })
    }

    pub fn primary_key_note(&self) -> (String, String) {
        (PRIMARY_KEY_NOTE.to_owned(), serde_json::json!(self.primary_key).to_string())
    }

    /// Those that the option `key` names.
    pub fn named_key(&self, options: &Options) -> Result<Option<Vec<usize>>> {
        let Some(names) = options.get("key") else { return Ok(None) };
        let position = |name: &str| {
            let bare = name.trim().trim_matches('"');
            let message = || format!("\"{}\" has no column \"{bare}\"", self.scan.relation().name);
            position_of(&self.schema, bare).ok_or_else(|| Error::new(SqlState::UNDEFINED_COLUMN, message()))
        };
        let mut key = names.split(',').map(position).collect::<Result<Vec<_>>>()?;
        let mut seen = BTreeSet::new();
        key.retain(|column| seen.insert(*column));
        Ok(Some(key))
    }

    /// The same, or else the primary key.
    pub fn unique_key(&self, options: &Options) -> Result<Vec<usize>> {
        self.named_key(options)?.or_else(|| self.primary_key.clone()).ok_or_else(|| {
            invalid("this sink needs the option key")
                .with_hint("Name the columns that tell all rows apart, as in key = 'a, b'.")
        })
    }
}
