//! What the catalog knows about one table, view or index.

use std::time::Duration;

use arrow::array::ArrayRef;
use arrow::datatypes::SchemaRef;
use dataflow::ArrangementId;
use serde::{Deserialize, Serialize};

/// Never reused. A table's id is also its arrangement's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub u64);

impl RelationId {
    /// Lower ids are left to the tables that nodes keep for themselves.
    pub const FIRST: Self = Self(16);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A bag of rows with signed counts.
    Table,
    /// A table with a primary key: a row replaces the one with the same key.
    UpsertTable,
    MaterializedView,
    /// A named query, which stores nothing.
    View,
    /// The rows of another relation under another key.
    Index {
        on: RelationId,
    },
}

#[derive(Debug)]
pub struct Relation {
    pub id: RelationId,
    pub name: String,
    pub kind: Kind,
    /// The columns in SQL's order.
    pub schema: SchemaRef,
    /// Where the rows are. Only a plain view has none.
    pub layout: Option<Layout>,
    /// How long past times stay readable with no reader holding them.
    pub retain: Option<Duration>,
    /// The statement that created it.
    pub sql: String,
    /// The relations that the statement names.
    pub depends_on: Vec<RelationId>,
}

/// How a relation's rows lie in an arrangement.
#[derive(Clone, Debug)]
pub struct Layout {
    pub arrangement: ArrangementId,
    /// For each SQL column, the arrangement's column that holds it.
    pub columns: Vec<usize>,
    /// The SQL columns that make up the arrangement's key, in the key's order.
    pub key: Vec<usize>,
    /// The arrangements, this one and those upstream, whose error rows make a read fail. Often there are none.
    pub fallible: Vec<ArrangementId>,
}

impl Layout {
    /// Puts all of an arrangement's columns in SQL's order.
    pub fn sql_columns(&self, stored: &[ArrayRef]) -> Vec<ArrayRef> {
        self.columns.iter().map(|&column| stored[column].clone()).collect()
    }
}

impl Relation {
    pub fn is_table(&self) -> bool {
        matches!(self.kind, Kind::Table | Kind::UpsertTable)
    }
}
