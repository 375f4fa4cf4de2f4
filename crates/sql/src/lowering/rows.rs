//! A flow, with filters and computed columns that are put off until something takes its rows.
//!
//! Putting them off is what lets a join or a view use an arrangement as it is, and keeps an expression from being
//! evaluated for rows that are dropped first.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{Field, Schema, SchemaRef};
use dataflow::{Expression, Flow, Origin, Plan, Reducer};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::{ArrangementId, SqlType};

use super::unmaintainable;
use crate::Result;
use crate::kernel::Room;
use crate::scalar::{Column, Columns, Op, Scalar, build};

/// Each step drops rows before the next reads its columns. But each also makes the flow deeper, and its users recurse.
const MAX_FILTER_STEPS: usize = 8;

/// Its expressions are *resolved*: their columns are those of `base`, and have their positions as ids.
#[derive(Clone)]
pub struct Rows {
    pub base: Flow,
    pub filters: Vec<Scalar>,
    /// The query's columns.
    pub defined: BTreeMap<Column, Scalar>,
    /// The arrangement that `base` reads, if that is all it does.
    pub stored: Option<ArrangementId>,
    /// The positions of the columns that say where the rows are, or are a good way to spread them.
    pub key: Option<Vec<usize>>,
    /// Whether no two rows have the same `key`, and each has a count of one.
    pub unique: bool,
    /// Whether each row sums up a group, and so may change whenever any of the group does.
    pub aggregated: bool,
}

impl Rows {
    /// A flow whose first columns are `columns`.
    pub fn of<'a>(base: Flow, columns: impl IntoIterator<Item = &'a Column>) -> Self {
        let rows = Self {
            base,
            filters: Vec::new(),
            defined: BTreeMap::new(),
            stored: None,
            key: None,
            unique: false,
            aggregated: false,
        };
        rows.naming(columns.into_iter().zip(0..))
    }

    /// An arrangement's rows, none of whose columns is named yet.
    pub fn stored(plan: &Plan, id: ArrangementId) -> Result<Self> {
        let rows = Self::of(plan.get(id)?, []);
        let Some(arrangement) = plan.arrangement(id) else { return Ok(rows) };
        let unique = match &arrangement.origin {
            Origin::Upsert
            | Origin::Derived {
                reducer: Some(Reducer::Accumulate(_) | Reducer::Tally | Reducer::Concatenate(_) | Reducer::Pick(..)),
                ..
            } => true,
            Origin::Derived { reducer: Some(Reducer::Distinct), .. } => arrangement.schema.value().is_empty(),
            _ => false,
        };
        let aggregated = unique && !matches!(arrangement.origin, Origin::Upsert);
        Ok(Self {
            stored: Some(id),
            aggregated,
            key: Some((0..arrangement.schema.key().len()).collect()),
            unique,
            ..rows
        })
    }

    /// Marks that there is at most one row.
    pub fn single_if(self, single: bool) -> Self {
        if single { Self { key: Some(Vec::new()), unique: true, ..self } } else { self }
    }

    pub fn is_single(&self) -> bool {
        self.unique && self.key.as_ref().is_some_and(Vec::is_empty)
    }

    /// Whether at most one row has any given values of `keys`.
    pub fn is_unique_on(&self, keys: &[Scalar]) -> bool {
        let is_among = |&position: &usize| keys.iter().any(|key| self.resolve(key) == self.at(position));
        self.unique && self.key.as_ref().is_some_and(|key| key.iter().all(is_among))
    }

    pub fn width(&self) -> usize {
        self.base.columns().fields().len()
    }

    /// The column of `base` at `position`.
    pub fn at(&self, position: usize) -> Scalar {
        Column::at(position, &SqlType::of(self.base.columns().field(position).data_type())).scalar()
    }

    /// Says which columns of `base` are which of the query's.
    pub fn naming<'a>(mut self, columns: impl IntoIterator<Item = (&'a Column, usize)>) -> Self {
        for (column, position) in columns {
            self.defined.insert(column.clone(), self.at(position));
        }
        self
    }

    pub fn resolve(&self, scalar: &Scalar) -> Scalar {
        scalar.substitute(&self.defined)
    }

    pub fn define(mut self, computed: impl IntoIterator<Item = (Column, Scalar)>) -> Self {
        let resolved: Vec<_> = computed.into_iter().map(|(column, scalar)| (column, self.resolve(&scalar))).collect();
        self.defined.extend(resolved);
        self
    }

    pub fn filter<'a>(mut self, predicates: impl IntoIterator<Item = &'a Scalar>) -> Self {
        let resolved: Vec<_> = predicates.into_iter().map(|predicate| self.resolve(predicate)).collect();
        self.filters.extend(resolved);
        self
    }

    /// The same rows, with no filter put off. So no later expression is evaluated before one of them, or in one step with it.
    pub fn filtered(self) -> Result<Self> {
        if self.filters.is_empty() && self.stored.is_some() {
            return Ok(self);
        }
        let base = self.flow_resolved(&Vec::from_iter((0..self.width()).map(|position| self.at(position))))?;
        Ok(Self { base, filters: Vec::new(), stored: None, ..self })
    }

    /// Whether a resolved expression may be NULL in a row that passes the filters.
    pub fn is_nullable(&self, resolved: &Scalar) -> bool {
        let declared = (0..self.width()).filter(|&position| !self.base.columns().field(position).is_nullable());
        let declared = declared.flat_map(|position| self.at(position).columns());
        resolved.is_nullable(&declared.chain(self.filters.iter().flat_map(Scalar::proves_non_null)).collect())
    }

    /// Those of `needed` that these rows have.
    pub fn among(&self, needed: &Columns) -> Vec<Column> {
        needed.iter().filter(|column| self.defined.contains_key(column)).cloned().collect()
    }

    /// Where the key's columns are among `columns`, if all of them are.
    pub fn key_among(&self, columns: &[Column]) -> Option<Vec<usize>> {
        let find =
            |&position: &usize| columns.iter().position(|column| self.defined.get(column) == Some(&self.at(position)));
        self.key.as_ref()?.iter().map(find).collect()
    }

    /// The same columns and filters over another flow, which has the column at `position` at `moved(position)`.
    pub fn moved_to(&self, target: Self, moved: impl Fn(usize) -> Option<usize>) -> Self {
        let translate = |scalar: &Scalar| {
            let present = scalar.columns().iter().all(|column| moved(column.id).is_some());
            present.then(|| scalar.rewrite(&|part| Some(target.at(moved(part.as_column()?.id)?))))
        };
        let defined = self.defined.iter().filter_map(|(column, scalar)| Some((column.clone(), translate(scalar)?)));
        let defined = target.defined.clone().into_iter().chain(defined).collect();
        let filters = target.filters.iter().cloned().chain(self.filters.iter().filter_map(translate)).collect();
        Self { defined, filters, ..target }
    }

    pub fn flow_of(&self, columns: &[Column]) -> Result<Flow> {
        self.flow(&Vec::from_iter(columns.iter().map(Column::scalar)))
    }

    /// The filtered rows, with one column for each of `outputs`.
    pub fn flow(&self, outputs: &[Scalar]) -> Result<Flow> {
        self.flow_resolved(&Vec::from_iter(outputs.iter().map(|output| self.resolve(output))))
    }

    pub fn flow_resolved(&self, outputs: &[Scalar]) -> Result<Flow> {
        let mut filters = build::and(self.filters.iter().cloned()).conjuncts();
        // Filters that can't fail go in an order of their own, so that views which differ only in theirs can share.
        filters.sort_by_cached_key(|filter| (filter.can_fail(), (!filter.can_fail()).then(|| filter.to_string())));
        filters.dedup();
        let schema = self.positional_schema();
        let mut flow = self.base.clone();
        let demands = Vec::from_iter(filters.iter().filter_map(demand));
        // A step of several filters would go on to one that can fail with the rows for which another is NULL.
        if !demands.is_empty() && (filters.len() <= MAX_FILTER_STEPS || !filters.last().is_some_and(Scalar::can_fail)) {
            for (position, values) in demands {
                flow = flow.demanding(position, values)?;
            }
        }
        for step in self.filter_steps(&mut filters) {
            flow = flow.filter(compile(&build::and(step.iter().cloned()), &schema)?)?;
        }
        Ok(flow.map(outputs.iter().map(|output| compile(output, &schema)).collect::<Result<_>>()?)?)
    }

    /// Cuts `filters`, of which those that can't fail come first, into a bounded number of steps. A join applies a step to
    /// one side's rows before it pairs them, so its first steps are each of one side.
    fn filter_steps<'a>(&self, filters: &'a mut [Scalar]) -> Vec<&'a [Scalar]> {
        let side =
            |filter: &Scalar| self.base.side_of(&Vec::from_iter(filter.columns().iter().map(|column| column.id)));
        let mut steps = Vec::new();
        if filters.len() > MAX_FILTER_STEPS && filters.iter().any(|filter| side(filter).is_some()) {
            filters.sort_by_cached_key(|filter| (filter.can_fail(), (!filter.can_fail()).then(|| side(filter))));
            steps.extend(filters.chunk_by(|first, second| side(first) == side(second)).take(MAX_FILTER_STEPS));
        }
        let rest = &filters[steps.iter().map(|step: &&[Scalar]| step.len()).sum()..];
        steps.extend(rest.chunks(rest.len().div_ceil(MAX_FILTER_STEPS).max(1)));
        steps
    }

    /// The columns of `base`, under the names that resolved expressions use.
    fn positional_schema(&self) -> SchemaRef {
        let field = |(position, field): (usize, &Arc<Field>)| {
            field.as_ref().clone().with_name(Column::at(position, &SqlType::of(field.data_type())).field_name())
        };
        let fields: Vec<_> = self.base.columns().fields().iter().enumerate().map(field).collect();
        Arc::new(Schema::new(fields))
    }
}

/// The column and the values of a resolved filter such as `shop = 7` or `shop IN (7, 8)`, if equal values are equal bytes.
fn demand(filter: &Scalar) -> Option<(usize, ArrayRef)> {
    let (column, literals) = match filter.as_call()? {
        (Op::Infix(Operator::Eq), [literal, column]) if literal.as_literal().is_some() => {
            (column, slice::from_ref(literal))
        }
        (Op::Infix(Operator::Eq) | Op::In, [column, literals @ ..]) => (column, literals),
        _ => return None,
    };
    let position = column.as_column().filter(|column| !column.data_type.arrow().is_floating())?.id;
    let values: Option<Vec<_>> =
        literals.iter().map(|it| it.as_literal().filter(|it| !it.is_null()).cloned()).collect();
    Some((position, ScalarValue::iter_to_array(values?).ok()?))
}

fn compile(resolved: &Scalar, schema: &SchemaRef) -> Result<Expression> {
    if resolved.uses_now() {
        return Err(unmaintainable("now(), other than in a comparison,").with_hint(super::temporal::HINT));
    }
    resolved.physical(schema, Room::VIEW)
}
