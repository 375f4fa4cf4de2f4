//! Turns the rows of one version of a table into those of a later one.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::Int64Type;
use repr::Time;

use super::{Catalog, Kind, Relation};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::{Evaluator, Scalar, schema_of};
use crate::statement::{Action, ColumnAction, Command};
use crate::{Alter, DIFF, Error, Result, Session, SqlState, parse_expression};

/// Each copy of a row gets its own value of a default such as `nextval`. One batch may stand for this many.
const MAX_COPIES: usize = 10_000_000;

/// What an `ALTER TABLE` does to rows.
pub struct Carrier {
    pub old: Arc<Relation>,
    pub new: Arc<Relation>,
    /// The values of the columns that change their type, by their new positions.
    conversions: BTreeMap<usize, Scalar>,
    catalog: Arc<Catalog>,
    session: Session,
    now: Time,
}

impl Carrier {
    /// `catalog` has what `new` names.
    pub fn new(
        [old, new]: [Arc<Relation>; 2],
        statement: &Alter,
        catalog: Arc<Catalog>,
        session: &Session,
        now: Time,
    ) -> Result<Self> {
        let mut conversions = BTreeMap::new();
        let Command::Alter { actions, .. } = &*statement.command else { return Err(Error::internal(statement.tag)) };
        for action in actions {
            if let Action::AlterColumn(name, ColumnAction::SetType { using, .. }) = action
                && let Ok(position) = new.position(name)
            {
                let written = parse_expression(using.as_ref().unwrap_or(&crate::quote_identifier(name)))?;
                let mut binder = Binder::new(&catalog, None).in_zone(session.zone()).on_path(session.path());
                conversions
                    .insert(position, Planning::Statement.run(|| binder.of_row(&written, &old, &new, position))?);
            }
        }
        Ok(Self { old, new, conversions, catalog, session: session.clone(), now })
    }

    /// Whether rows that the old table tells apart may have one primary key in the new.
    pub fn needs_new_keys(&self) -> bool {
        let key = |table: &Relation| {
            Vec::from_iter(table.layout.iter().flat_map(|it| &it.key).map(|&at| table.column_ids[at]))
        };
        let is_converted = self.new.layout.iter().flat_map(|it| &it.key).any(|at| self.conversions.contains_key(at));
        self.new.kind == Kind::UpsertTable
            && (self.old.kind == Kind::Table || key(&self.old) != key(&self.new) || is_converted)
    }

    /// Whether a row may be carried differently each time.
    pub fn is_volatile(&self) -> bool {
        let is_added = |position: &usize| self.old.position_of(self.new.column_ids[*position]).is_none();
        (0..self.new.rules.len())
            .filter(is_added)
            .any(|at| self.new.rules[at].default.as_ref().is_some_and(Scalar::is_volatile))
    }

    /// `signed` is of the old table.
    pub fn carry(&self, signed: &RecordBatch) -> Result<RecordBatch> {
        let signed = if self.is_volatile() { &one_by_one(signed)? } else { signed };
        let schema = schema_of(&self.old.scalar_columns());
        let rows = RecordBatch::try_new(schema.clone(), signed.columns()[..schema.fields().len()].to_vec())?;
        let mut columns = self.new.kept_columns(&self.old, signed);
        for (&position, conversion) in &self.conversions {
            let name = self.new.schema.field(position).name();
            columns.insert(name, Planning::Statement.run(|| Evaluator::new(conversion, &schema))?.evaluate(&rows)?);
        }
        let rows = self.new.with_defaults(
            RecordBatch::try_from_iter(columns)?,
            &self.catalog,
            &self.session,
            Some(self.now),
        )?;
        self.new.assign(&rows, Some(self.now))
    }
}

impl Relation {
    /// The columns of `signed` that this table still has, and its counts, by their names here.
    fn kept_columns(&self, old: &Self, signed: &RecordBatch) -> BTreeMap<&str, ArrayRef> {
        let kept = |(id, values): (&_, &ArrayRef)| {
            Some((self.schema.field(self.position_of(*id)?).name().as_str(), values.clone()))
        };
        let counts = (DIFF, signed.column(old.column_ids.len()).clone());
        let is_given = |(name, _): &(&str, _)| self.position(name).is_ok_and(|at| self.rules[at].generated.is_none());
        old.column_ids.iter().zip(signed.columns()).filter_map(kept).filter(is_given).chain([counts]).collect()
    }

    /// A signed batch of the version `old`, as if its writer had sent it to this one.
    pub fn adopt(&self, old: &Self, signed: &RecordBatch, now: Time) -> Result<RecordBatch> {
        self.check(&self.with_added_columns(RecordBatch::try_from_iter(self.kept_columns(old, signed))?, now)?.0)
    }

    /// The opposite of [`Self::updates`].
    pub fn signed_of(&self, updates: &trace::Updates) -> Result<RecordBatch> {
        let columns = self.stored()?.columns.iter().map(|&position| updates.columns[position].clone());
        let counts: ArrayRef = Arc::new(Int64Array::from(updates.diffs.to_vec()));
        Ok(RecordBatch::try_new(self.signed_schema(), columns.chain([counts]).collect())?)
    }
}

/// `signed` with each copy of a row on its own.
fn one_by_one(signed: &RecordBatch) -> Result<RecordBatch> {
    let last = signed.num_columns() - 1;
    let counts = signed.column(last).as_primitive::<Int64Type>().values();
    if counts.iter().all(|count| count.unsigned_abs() == 1) {
        return Ok(signed.clone());
    }
    if counts.iter().map(|count| count.unsigned_abs() as usize).fold(0, usize::saturating_add) > MAX_COPIES {
        return Err(Error::new(
            SqlState::LIMIT_EXCEEDED,
            "some rows have too many copies to give each a value of its own",
        ));
    }
    let rows = (0..).zip(counts).flat_map(|(row, count)| std::iter::repeat_n(row, count.unsigned_abs() as usize));
    let repeated = take_record_batch(signed, &UInt32Array::from_iter_values(rows))?;
    let mut columns = repeated.columns().to_vec();
    columns[last] = Arc::new(columns[last].as_primitive::<Int64Type>().unary::<_, Int64Type>(i64::signum));
    Ok(RecordBatch::try_new(signed.schema(), columns)?)
}
