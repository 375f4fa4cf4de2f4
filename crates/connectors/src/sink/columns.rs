//! The columns that a sink writes: those that its relation had when the sink was created, under the names that they had.
//!
//! A retraction thus always has the shape of the row that it cancels, whatever columns are added or renamed.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::Schema;
use sql::{ColumnId, Connector, Error, Kind, Relation, Result, Scan, SqlState};

use crate::format::position_of;
use crate::kinds::New;
use crate::options::{Options, invalid};

const NOTE: &str = "columns";

pub struct Columns {
    pub scan: Arc<Scan>,
    /// Without the count.
    pub schema: Schema,
    primary_key: Option<Vec<usize>>,
}

impl Columns {
    /// Also gives what the catalog is to keep of them.
    pub fn of_new(new: &New) -> Result<(Self, (String, String))> {
        let relation = new.from.as_ref().ok_or_else(|| Error::internal("a sink has a relation"))?;
        let known = new.existing.as_ref().and_then(|sink| sink.notes.get(NOTE)).cloned();
        let note = known.map_or_else(|| serde_json::to_string(&relation.columns()).map_err(Error::internal), Ok)?;
        let is_from_backup = new.existing.as_ref().is_some_and(|sink| sink.is_from_backup);
        Ok((Self::find(&note, is_from_backup, relation)?, (NOTE.to_owned(), note)))
    }

    pub fn of(sink: &Connector, relation: &Arc<Relation>) -> Result<Self> {
        Self::find(sink.notes.get(NOTE).map_or("", String::as_str), sink.is_from_backup, relation)
    }

    /// A restore gives columns new ids, so after one they go by name.
    fn find(note: &str, is_from_backup: bool, relation: &Arc<Relation>) -> Result<Self> {
        let wanted: Vec<(ColumnId, String)> = serde_json::from_str(note).map_err(Error::internal)?;
        let position = |(id, name): (ColumnId, String)| {
            let position = if is_from_backup { relation.schema.index_of(&name).ok() } else { relation.position_of(id) };
            let message = || format!("the sink's column \"{name}\" is gone from \"{}\"", relation.name);
            let gone = || Error::new(SqlState::UNDEFINED_COLUMN, message()).with_hint("Create the sink again.");
            Ok((position.ok_or_else(gone)?, name))
        };
        let columns = wanted.into_iter().map(position).collect::<Result<Vec<_>>>()?;
        let scan = Arc::new(Scan::of_columns(relation, &columns)?);
        let among_own = |column: &usize| columns.iter().position(|(position, _)| position == column);
        let primary = relation.layout.as_ref().filter(|_| relation.kind == Kind::UpsertTable);
        Ok(Self {
            schema: scan.schema().project(&Vec::from_iter(0..columns.len()))?,
            primary_key: primary.and_then(|layout| layout.key.iter().map(among_own).collect()),
            scan,
        })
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
