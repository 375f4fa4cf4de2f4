//! What the catalog knows about one table, view or index.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use dataflow::Plan;
use repr::{ArrangementId, RelationId, SqlType};
use serde::{Deserialize, Serialize};

use super::{ColumnId, Form, Input, QualifiedName};
use crate::kernel::{Precision, printed};
use crate::lowering::Offer;
use crate::scalar::Scalar;
use crate::{Error, Result, SqlState, ast};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// A user's function. It stores nothing either, and its one column is its result.
    Function,
}

#[derive(Debug)]
pub struct Relation {
    pub id: RelationId,
    /// The id of its first version. Grants and tools go by this.
    pub lineage: RelationId,
    /// `qualified` as one text, which no other relation has.
    pub name: String,
    pub qualified: QualifiedName,
    pub kind: Kind,
    pub form: Form,
    pub inputs: Arc<[Input]>,
    /// The columns in SQL's order.
    pub schema: SchemaRef,
    pub(crate) column_ids: Vec<ColumnId>,
    /// Those of a materialized view as Arrow's clients get them.
    pub(crate) for_arrow: Option<SchemaRef>,
    /// Where the rows are. Only a plain view has none.
    pub layout: Option<Layout>,
    /// How long past times stay readable with no reader holding them.
    pub retain: Option<Duration>,
    /// Its own options. See [`Catalog::is_paused`](crate::Catalog::is_paused).
    pub(super) is_paused: bool,
    pub(super) has_backpressure: bool,
    /// Whether a plain `INSERT` of a primary key that it has fails. Otherwise that replaces the row.
    pub refuses_duplicates: bool,
    pub expiry: Option<super::expiry::Expiry>,
    /// Whether writers can only add rows.
    pub is_append_only: bool,
    pub watermark: Option<super::event_time::Watermark>,
    pub emission: Option<super::Emission>,
    /// What its definition says that could not be bound, and so is not done.
    pub(crate) warnings: Vec<String>,
    pub(crate) checks: Vec<super::check::Check>,
    /// A view's statement, as it was written. Others want [`Catalog::statement_of`](crate::Catalog::statement_of).
    pub(crate) sql: String,
    /// The zone that the statement is read in.
    pub(crate) zone: crate::Zone,
    /// Whether a view would be planned otherwise in UTC.
    pub(crate) asks_for_zone: bool,
    /// Why it may be restored, but not made anew.
    pub(crate) objection: Option<Error>,
    /// Why a view can't be read: it or one that it rests on sorts or searches a stored type by its text.
    pub(crate) misreading: Option<Error>,
    /// Whether it, or one that it rests on, told a stored type's values apart by their texts when it was planned.
    pub(crate) may_group_by_text: bool,
    pub(crate) stand_ins: crate::bind::stored::KnownStandIns,
    /// Whether it would mean something else in the current edition, once a tool has asked.
    pub(crate) needs_its_edition: std::sync::OnceLock<bool>,
    /// The tables whose primary keys let a view use columns that it does not group by.
    pub grouped_by_key: Vec<RelationId>,
    /// The relations and other objects that it names.
    pub depends_on: Vec<RelationId>,
    /// One for each column of a table.
    pub(crate) rules: Vec<Rule>,
    /// What it has arranged that later views may use.
    pub(crate) offers: Vec<Offer>,
    /// The cluster's versions in which it would be planned the same.
    pub(crate) alike_in: repr::Versions,
    /// The rules of a table's rows that a later version than its own would read otherwise.
    pub(super) outdated_parts: std::collections::BTreeSet<super::create::Part>,
}

/// What a table's column asks of its values, beyond their type.
#[derive(Debug)]
pub(crate) struct Rule {
    pub default: Option<Scalar>,
    /// The same in SQL, unless it is just NULL.
    pub default_sql: Option<String>,
    /// What the names in that stand for. It may be the text of a domain, and not the table's.
    pub default_inputs: Arc<[Input]>,
    /// Why its default can't be computed, as with a function of the user's own. Writes that need it fail with this.
    pub default_error: Option<Error>,
    /// Its value, of [`Relation::scalar_columns`], if that is always computed.
    pub generated: Option<Scalar>,
    pub refuses_values: bool,
    pub max_characters: Option<u64>,
    pub precision: Option<Precision>,
}

/// How a relation's rows lie in an arrangement.
#[derive(Clone, Debug)]
pub struct Layout {
    pub arrangement: ArrangementId,
    /// For each SQL column, the arrangement's column that holds it.
    pub columns: Vec<usize>,
    /// How many columns the arrangement has. A view may not show them all.
    pub width: usize,
    /// The SQL columns that make up the arrangement's key, in the key's order.
    pub key: Vec<usize>,
    /// Those of them that the key holds as their sort keys, so that `1.0` and `1.00` are one key. Their values are
    /// among the other columns.
    pub(crate) sort_keyed: Vec<usize>,
    /// The arrangements, this one and those upstream, whose error rows make a read fail. Often there are none.
    pub fallible: Vec<ArrangementId>,
}

impl Layout {
    pub(crate) fn new(plan: &Plan, arrangement: ArrangementId, columns: Vec<usize>, key: Vec<usize>) -> Self {
        let mut fallible = plan.upstream(arrangement);
        fallible.retain(|&id| plan.arrangement(id).is_some_and(|stored| stored.stage > 0));
        let width = plan.arrangement(arrangement).map_or(0, |stored| stored.schema.columns().len());
        Self { arrangement, columns, width, key, sort_keyed: Vec::new(), fallible }
    }

    /// That of an arrangement whose columns are in the [`Self::order`] for the same arguments.
    pub(crate) fn keyed(
        plan: &Plan,
        arrangement: ArrangementId,
        key: Vec<usize>,
        sort_keyed: Vec<usize>,
        width: usize,
    ) -> Self {
        let mut columns = vec![0; width];
        for (position, column) in Self::order(&key, &sort_keyed, width).into_iter().enumerate() {
            columns[column] = position;
        }
        Self { sort_keyed, ..Self::new(plan, arrangement, columns, key) }
    }

    /// The SQL columns in the order of an arrangement that has `key` first, and then the rest of `width`.
    pub(crate) fn order(key: &[usize], sort_keyed: &[usize], width: usize) -> Vec<usize> {
        let values = (0..width).filter(|column| !key.contains(column) || sort_keyed.contains(column));
        key.iter().copied().chain(values).collect()
    }

    /// Which columns of a `key` that a statement names need sort keys.
    pub(crate) fn needing_sort_keys(schema: &Schema, key: &[usize]) -> Vec<usize> {
        let needs_one = |data_type: SqlType| data_type.has_spellings() && data_type.is_held_as_printed();
        key.iter().copied().filter(|&column| needs_one(SqlType::of_field(schema.field(column)))).collect()
    }

    /// The arrangement's key for each of `rows`, which have the columns of `schema`.
    pub(crate) fn keys_of(&self, schema: &Schema, rows: &RecordBatch) -> Vec<ArrayRef> {
        let stored = |column: &usize| match rows.column(*column) {
            values if self.sort_keyed.contains(column) => {
                printed::sort_keys(values, &SqlType::of_field(schema.field(*column)))
            }
            values => values.clone(),
        };
        self.key.iter().map(stored).collect()
    }
}

impl Relation {
    /// With only what `definition` says by itself.
    pub(super) fn unplanned(definition: &super::Definition) -> Result<Self> {
        Ok(Self {
            id: definition.id,
            lineage: definition.lineage(),
            name: definition.name.to_string(),
            qualified: definition.name.clone(),
            kind: Kind::Table,
            form: definition.form()?,
            inputs: definition.inputs.clone(),
            schema: Arc::new(Schema::empty()),
            column_ids: Vec::new(),
            for_arrow: None,
            layout: None,
            retain: None,
            is_paused: false,
            has_backpressure: false,
            refuses_duplicates: false,
            expiry: None,
            is_append_only: false,
            watermark: None,
            emission: None,
            checks: Vec::new(),
            warnings: Vec::new(),
            sql: definition.sql.clone(),
            zone: crate::Zone::default(),
            asks_for_zone: false,
            objection: None,
            misreading: None,
            may_group_by_text: false,
            stand_ins: Default::default(),
            needs_its_edition: std::sync::OnceLock::new(),
            grouped_by_key: Vec::new(),
            depends_on: Vec::new(),
            rules: Vec::new(),
            offers: Vec::new(),
            alike_in: repr::Versions::ALL,
            outdated_parts: Default::default(),
        })
    }

    /// The columns as Arrow's clients get them.
    pub fn schema_for_arrow(&self) -> &SchemaRef {
        self.for_arrow.as_ref().unwrap_or(&self.schema)
    }

    pub fn is_table(&self) -> bool {
        matches!(self.kind, Kind::Table | Kind::UpsertTable)
    }

    /// The query of a view, materialized or not, as it was written.
    pub(crate) fn query(&self) -> Result<Option<Box<ast::Query>>> {
        (self.form == Form::View).then(|| Ok(crate::statement::parse_view(&self.sql)?.query)).transpose()
    }

    pub fn columns(&self) -> Vec<(ColumnId, String)> {
        self.column_ids.iter().copied().zip(self.schema.fields().iter().map(|field| field.name().clone())).collect()
    }

    pub fn position_of(&self, column: ColumnId) -> Option<usize> {
        self.column_ids.binary_search(&column).ok()
    }

    /// A table's. Other relations have none.
    pub fn constraints(&self) -> &[super::Constraint] {
        if let Form::Table(table) = &self.form { &table.constraints } else { &[] }
    }

    pub fn primary_key_name(&self) -> Option<&str> {
        let Form::Table(table) = &self.form else { return None };
        table.primary_key().map(|key| key.name.as_str())
    }

    /// The position of each column that has a `DEFAULT`, and that in SQL.
    pub fn defaults(&self) -> impl Iterator<Item = (usize, &str)> {
        self.rules.iter().enumerate().filter_map(|(position, rule)| Some((position, rule.default_sql.as_deref()?)))
    }

    /// The length or the precision that a table's column has beyond its type, as PostgreSQL's catalog gives it.
    pub fn type_modifier(&self, column: &str) -> Option<i32> {
        let rule = self.rules.get(self.schema.index_of(column).ok()?)?;
        let of_length = || i32::try_from(rule.max_characters?).ok()?.checked_add(4);
        rule.precision.map(Precision::type_modifier).or_else(of_length)
    }

    pub(crate) fn stored(&self) -> Result<&Layout> {
        let plain = || {
            Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is a plain view, and stores no rows", self.name))
        };
        self.layout.as_ref().ok_or_else(plain)
    }

    pub(crate) fn position(&self, column: &str) -> Result<usize> {
        self.schema.index_of(column).map_err(|_| {
            let message = format!("column \"{column}\" of relation \"{}\" does not exist", self.name);
            Error::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }
}

impl Kind {
    pub(crate) const NOUNS: [&str; 5] = ["table", "materialized view", "view", "index", "function"];

    /// What it is called in SQL.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Table | Self::UpsertTable => "table",
            Self::MaterializedView => "materialized view",
            Self::View => "view",
            Self::Index { .. } => "index",
            Self::Function => "function",
        }
    }

    /// Whether its definition is bound in the place of its name.
    pub fn is_inlined(self) -> bool {
        matches!(self, Self::View | Self::Function)
    }
}
