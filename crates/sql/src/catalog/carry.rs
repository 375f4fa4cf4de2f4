//! Turns the rows of one version of a table into those of a later one.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use repr::Time;

use super::table::Fill;
use super::{Catalog, Form, Kind, Relation, TableColumn};
use crate::bind::evaluate_in_order;
use crate::budget::Planning;
use crate::scalar::{Scalar, build, schema_of};
use crate::{
    Alter, ColumnNames, DIFF, Error, Result, SearchPath, Session, SqlState, SqlType, Zone, convert, parse_expression,
};

/// Each copy of a row gets its own value of a default such as `nextval`. One batch may stand for this many.
const MAX_COPIES: usize = 10_000_000;

/// What an `ALTER TABLE` does to rows.
pub struct Carrier {
    pub old: Arc<Relation>,
    pub new: Arc<Relation>,
    needs_new_keys: bool,
    is_volatile: bool,
    catalog: Arc<Catalog>,
    session: Session,
    zone: Zone,
    path: SearchPath,
    now: Time,
}

impl Carrier {
    /// `new` is as `statement` has made it on this node, and `catalog` has what that names.
    pub fn new(
        [old, new]: [Arc<Relation>; 2],
        statement: &Alter,
        catalog: Arc<Catalog>,
        session: &Session,
        now: Time,
    ) -> Result<Self> {
        let (session, zone, path) = (session.clone(), statement.zone.clone(), statement.path.clone());
        let carrier = Self { old, new, needs_new_keys: false, is_volatile: false, catalog, session, zone, path, now };
        let (old, new, values) = (&carrier.old, &carrier.new, carrier.values()?);
        let key = |table: &Relation| {
            Vec::from_iter(table.layout.iter().flat_map(|it| &it.key).map(|&at| table.column_ids[at]))
        };
        let is_computed = new.stored()?.key.iter().any(|at| values.contains_key(at) || new.is_generated(*at));
        let needs_new_keys =
            new.kind == Kind::UpsertTable && (old.kind == Kind::Table || key(old) != key(new) || is_computed);
        Ok(Self { needs_new_keys, is_volatile: values.values().flatten().any(Scalar::is_volatile), ..carrier })
    }

    /// The values of the columns that are not kept, by their new positions. Each call gives draws of its own. A default
    /// that can't be computed is an error only once a row needs it.
    fn values(&self) -> Result<BTreeMap<usize, Result<Scalar>>> {
        let Form::Table(table) = &self.new.form else { return Err(Error::internal(&self.new.name)) };
        let binder = || self.session.binder(&self.catalog).in_zone(&self.zone).on_path(&self.path);
        Planning::Statement.run(|| {
            let mut values = BTreeMap::new();
            for (position, column) in table.columns.iter().enumerate() {
                let value = match column.fill.as_ref().ok_or_else(|| Error::internal("nothing fills a column"))? {
                    Fill::Kept => continue,
                    Fill::Converted(sql) => {
                        Ok(binder().of_row(&parse_expression(sql)?, &self.old, &self.new, position)?)
                    }
                    Fill::Added(_) if column.generated.is_some() => continue,
                    Fill::Added(default) => {
                        let as_added = TableColumn { default: default.clone(), ..column.clone() };
                        let edition = self.catalog.edition_of(self.new.id).unwrap_or(crate::Edition::CURRENT);
                        let (_, rule) = self.catalog.define_column(&mut binder().in_edition(edition), &as_added)?;
                        let default = rule.default.map(|it| it.at_time(&build::instant(self.now)));
                        default.ok_or_else(|| rule.default_error.unwrap_or_else(|| Error::internal(&column.name)))
                    }
                };
                values.insert(position, value);
            }
            Ok(values)
        })
    }

    /// Whether rows that the old table tells apart may have one primary key in the new.
    pub fn needs_new_keys(&self) -> bool {
        self.needs_new_keys
    }

    /// Whether a row may be carried differently each time.
    pub fn is_volatile(&self) -> bool {
        self.is_volatile
    }

    /// Whether a row that is written later may fail to cancel a retraction that is carried.
    pub fn strands_retractions(&self) -> bool {
        self.is_volatile && self.new.kind == Kind::Table || self.new.strands_retractions_of(&self.old)
    }

    /// `signed` is of the old table.
    pub fn carry(&self, signed: &RecordBatch) -> Result<RecordBatch> {
        let signed = if self.is_volatile { &one_by_one(signed)? } else { signed };
        let schema = schema_of(&self.old.scalar_columns());
        let rows = RecordBatch::try_new(schema.clone(), signed.columns()[..schema.fields().len()].to_vec())?;
        let mut columns = self.new.kept_columns(&self.old, signed);
        let (positions, values): (Vec<_>, Vec<_>) = self.values()?.into_iter().unzip();
        let values = evaluate_in_order(&values.into_iter().collect::<Result<Vec<_>>>()?, &rows)?;
        columns.extend(positions.into_iter().map(|at| self.new.schema.field(at).name().as_str()).zip(values));
        // Rows expire from an append-only table too, and then from its successor.
        let counts = columns.remove(DIFF).filter(|_| self.new.is_append_only);
        columns.extend(counts.is_none().then(|| (DIFF, signed.column(schema.fields().len()).clone())));
        let carried = self.new.assign(&RecordBatch::try_from_iter(columns)?, Some(self.now))?;
        let Some(counts) = counts else { return Ok(carried) };
        Ok(RecordBatch::try_new(
            carried.schema(),
            [&carried.columns()[..carried.num_columns() - 1], &[counts]].concat(),
        )?)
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

    /// Whether a producer's batch for `old` must be [adopted](Self::adopt) first. It has defaults where its producer has `sent` nothing.
    pub fn must_adopt(&self, old: &Self, sent: &Option<ColumnNames>) -> bool {
        self.id != old.id || sent.as_ref().is_some_and(|it| it.len() < old.column_ids.len()) && !self.is_defined_as(old)
    }

    /// A signed batch of the version `old`, as if its producer had sent it to this one. `sent` has the columns that it gave, by its
    /// own names, and is brought up to date. `None` stands for all.
    pub fn adopt(
        &self,
        old: &Self,
        signed: &RecordBatch,
        sent: &mut Option<ColumnNames>,
        now: Time,
    ) -> Result<RecordBatch> {
        let mut given = BTreeMap::new();
        for (id, name) in sent.take().unwrap_or_else(|| old.columns()) {
            let Some(from) = old.position_of(id) else { continue };
            // As in `Catalog::follow_replaced_columns`.
            let heir = || self.schema.index_of(old.schema.field(from).name()).or(self.schema.index_of(&name)).ok();
            let kept = self.position_of(id);
            let Some(at) = kept.or_else(heir).filter(|at| !self.is_generated(*at)) else { continue };
            if kept.is_some() || !given.contains_key(&at) {
                given.insert(at, (name, from));
            }
        }
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (&at, &(_, from)) in &given {
            let (field, values) = as_sent(old.schema.field(from), signed.column(from), self.schema.field(at))?;
            fields.push(field);
            columns.push(values);
        }
        fields.push(Field::new(DIFF, DataType::Int64, false));
        columns.push(signed.column(old.column_ids.len()).clone());
        let rows = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?;
        self.require_matchable_retractions(&rows, &self.recomputed_since(old))?;
        *sent = Some(given.into_iter().map(|(at, (name, _))| (self.column_ids[at], name)).collect());
        self.check(&self.with_added_columns(rows, now)?.0)
    }

    /// The opposite of [`Self::updates`].
    pub fn signed_of(&self, updates: &trace::Updates) -> Result<RecordBatch> {
        let columns = self.stored()?.columns.iter().map(|&position| updates.columns[position].clone());
        let counts: ArrayRef = Arc::new(Int64Array::from(updates.diffs.to_vec()));
        Ok(RecordBatch::try_new(self.signed_schema(), columns.chain([counts]).collect())?)
    }
}

/// The stored `values` of the column `old`, in a form in which a producer could have sent them both to that and to `new`.
fn as_sent(old: &Field, values: &ArrayRef, new: &Field) -> Result<(Field, ArrayRef)> {
    let plain = |values: ArrayRef| (Field::new(new.name(), values.data_type().clone(), true), values);
    Ok(match (SqlType::of_field(old), SqlType::of_field(new)) {
        (SqlType::Numeric, to) if to.is_numeric() && to != SqlType::Numeric => {
            (SqlType::Numeric.field(new.name()).with_nullable(true), values.clone())
        }
        (SqlType::Uuid, to) if to.is_text() => plain(convert(values, &SqlType::Text)?),
        _ => plain(values.clone()),
    })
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
