//! Flows: the trees of operators that compute an arrangement's input from other arrangements.
//!
//! A flow holds no state, and its column types are checked as it is built, so a flow that exists
//! can be run.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion_physical_expr::PhysicalExpr;
use datafusion_physical_expr::expressions::Column;
use repr::ArrangementId;

use crate::failing_row::StoredColumn;
use crate::part::Part;
use crate::plan::{Plan, PlanError, Top};

/// A step, or a leaf, takes about as much as so many of its columns.
const STEP_WEIGHT: usize = 8;
/// Each is compared with every row, and has slices of its own.
const MAX_DEMANDED_VALUES: usize = 16;

/// A deterministic expression over a flow's columns, which it names by position.
pub type Expression = Arc<dyn PhysicalExpr>;

/// A changing bag of rows. Cloning is cheap. Start from [`Plan::get`](crate::Plan::get),
/// [`Plan::join`](crate::Plan::join) or [`Flow::constant`].
#[derive(Clone, Debug)]
pub struct Flow {
    operator: Arc<Operator>,
    columns: SchemaRef,
    /// How many paths lead here from a leaf. A flow that is used twice has each of its paths twice.
    branches: usize,
    weight: usize,
    demands: Vec<Demand>,
}

/// See [`Flow::demanding`].
#[derive(Clone, Debug)]
pub(crate) struct Demand {
    pub column: usize,
    pub values: ArrayRef,
    /// Those of the values, each once.
    pub hashes: BTreeSet<u64>,
}

/// The last step of a [`Flow`].
#[derive(Debug)]
pub(crate) enum Operator {
    /// An arrangement's key columns, then its value columns.
    Get(ArrangementId),
    /// The key, the left values and the right values of each pair of rows with equal keys.
    Join(ArrangementId, ArrangementId, JoinWidths),
    /// Rows that have always been there, once each.
    Constant(RecordBatch),
    /// The rows of a schedule whose time has come.
    Due(ArrangementId),
    /// The first rows of each key, or of each salt, in one spine of an ordered arrangement. No salt is among the columns.
    Top(ArrangementId, Part, Top),
    /// The rows for which the predicate is true.
    Filter(Flow, Expression),
    /// One column for each expression.
    Map(Flow, Vec<Expression>),
    /// The input's columns, then an `Int32` below `count` that is a hash of the columns `of`.
    Bucket { input: Flow, of: Vec<usize>, count: u32 },
    /// Each row once for each item of the longest of its last so many columns, which are lists. An item or NULL takes
    /// the place of each, and their position follows, from 1.
    Unnest(Flow, usize),
    /// Every count with its sign changed.
    Negate(Flow),
    /// The sum of the inputs' counts.
    Union(Vec<Flow>),
}

/// How many of a join's columns are the key, and how many are the left side's, key included.
#[derive(Clone, Copy, Debug)]
pub(crate) struct JoinWidths {
    pub key: usize,
    pub left: usize,
}

/// What of a join is enough to know some of its columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Key,
    Left,
    Right,
}

impl Flow {
    pub(crate) fn new(operator: Operator, columns: impl IntoIterator<Item = (DataType, bool)>) -> Flow {
        let field = |(index, (data_type, nullable))| Field::new(format!("c{index}"), data_type, nullable);
        let fields: Vec<Field> = columns.into_iter().enumerate().map(field).collect();
        let inputs = operator.inputs();
        let sum = |of: fn(&Flow) -> usize| inputs.iter().map(of).fold(0, usize::saturating_add);
        let branches = sum(|input| input.branches).max(1);
        let step_weight = STEP_WEIGHT + fields.len() + operator.expressions().iter().map(count_nodes).sum::<usize>();
        let weight = sum(|input| input.weight).saturating_add(branches.saturating_mul(step_weight));
        let columns = Arc::new(Schema::new(fields));
        Flow { operator: Arc::new(operator), columns, branches, weight, demands: Vec::new() }
    }

    /// Promises that the filters which follow keep only rows that have one of a few `values` in `column`, and fail on no
    /// other row. Views that read one arrangement so are handed only their own rows of its changes.
    ///
    /// It is no part of the definition, and does nothing unless this flow is a [`Plan::get`].
    pub fn demanding(mut self, column: usize, values: ArrayRef) -> Result<Flow, PlanError> {
        let has_type = self.columns.fields().get(column).is_some_and(|field| field.data_type() == values.data_type());
        if has_type && matches!(self.operator(), Operator::Get(_)) && (1..=MAX_DEMANDED_VALUES).contains(&values.len())
        {
            let hashes = trace::hash_rows(std::slice::from_ref(&values), values.len())?.into_iter().collect();
            self.demands.push(Demand { column, values, hashes });
        }
        Ok(self)
    }

    pub(crate) fn demands(&self) -> &[Demand] {
        &self.demands
    }

    /// What it takes to name, compile and keep this flow, in columns and nodes of expressions. Workers write out each
    /// path from a leaf, so this can be exponential in the number of operators. It depends on nothing but the flow.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Rows that never change. A batch with no columns still has its row count.
    pub fn constant(rows: RecordBatch) -> Flow {
        let columns = types_of(&rows.schema());
        Flow::new(Operator::Constant(rows), columns)
    }

    /// Adds up flows whose columns have the same types.
    pub fn union(inputs: Vec<Flow>) -> Result<Flow, PlanError> {
        let mut columns = inputs.first().ok_or_else(|| PlanError::new("a union needs an input"))?.types();
        for other in inputs.iter().map(Flow::types) {
            if !other.iter().map(|column| &column.0).eq(columns.iter().map(|column| &column.0)) {
                return Err(PlanError::new(format!("a union's inputs differ: {columns:?} and {other:?}")));
            }
            columns.iter_mut().zip(other).for_each(|(column, other)| column.1 |= other.1);
        }
        Ok(Flow::new(Operator::Union(inputs), columns))
    }

    /// Keeps the rows for which `predicate` is true. Directly above a join it runs before the
    /// join's other columns are built, and if it needs only [one side](Flow::side_of), before that
    /// side's rows are paired. Later steps never see the rows that it drops.
    pub fn filter(self, predicate: Expression) -> Result<Flow, PlanError> {
        match predicate.data_type(&self.columns)? {
            DataType::Boolean => {
                let columns = self.types();
                Ok(Flow::new(Operator::Filter(self, predicate), columns))
            }
            other => Err(PlanError::new(format!("the filter {predicate} is {other}, not Boolean"))),
        }
    }

    /// Computes new columns. An expression whose column nothing uses is never evaluated. A row on
    /// which one fails becomes an error row, whose message is the `DataFusionError`'s.
    pub fn map(self, expressions: Vec<Expression>) -> Result<Flow, PlanError> {
        let column = |each: &Expression| Ok((each.data_type(&self.columns)?, each.nullable(&self.columns)?));
        let columns = expressions.iter().map(column).collect::<Result<Vec<_>, PlanError>>()?;
        Ok(Flow::new(Operator::Map(self, expressions), columns))
    }

    /// Keeps the given columns, in the given order.
    pub fn project(self, columns: impl IntoIterator<Item = usize>) -> Result<Flow, PlanError> {
        let expressions = columns.into_iter().map(|index| self.column(index)).collect::<Result<_, _>>()?;
        self.map(expressions)
    }

    /// Appends a column that spreads rows over `count` buckets by a hash of the columns `of`.
    pub fn bucket(self, of: Vec<usize>, count: u32) -> Result<Flow, PlanError> {
        of.iter().try_for_each(|&index| self.column(index).map(drop))?;
        if count == 0 || count > i32::MAX.unsigned_abs() {
            return Err(PlanError::new(format!("rows can't be spread over {count} buckets")));
        }
        let columns = self.types().into_iter().chain([(DataType::Int32, false)]);
        Ok(Flow::new(Operator::Bucket { input: self, of, count }, columns))
    }

    /// Repeats each row for the items of its last `lists` columns, and appends their position as an `Int64`.
    pub fn unnest(self, lists: usize) -> Result<Flow, PlanError> {
        let mut columns = self.types();
        for (data_type, nullable) in columns.iter_mut().rev().take(lists) {
            let DataType::List(item) = data_type else { return Err(PlanError::new(format!("{data_type} is no list"))) };
            (*data_type, *nullable) = (item.data_type().clone(), true);
        }
        let lists = lists.min(columns.len());
        Ok(Flow::new(Operator::Unnest(self, lists), columns.into_iter().chain([(DataType::Int64, false)])))
    }

    /// Changes the sign of every count.
    pub fn negate(self) -> Flow {
        let columns = self.types();
        Flow::new(Operator::Negate(self), columns)
    }

    /// The expression that reads one of this flow's columns.
    pub fn column(&self, index: usize) -> Result<Expression, PlanError> {
        let field = self.columns.fields().get(index);
        let field = field.ok_or_else(|| PlanError::new(format!("there is no column {index} in {}", self.columns)))?;
        Ok(Arc::new(Column::new(field.name(), index)))
    }

    /// The columns' types and nullability. Their names mean nothing.
    pub fn columns(&self) -> &SchemaRef {
        &self.columns
    }

    /// If this is a join, filtered or not, the side that has all of `columns`.
    pub fn side_of(&self, columns: &[usize]) -> Option<Side> {
        let widths = match self.operator() {
            Operator::Filter(input, _) => return input.side_of(columns),
            Operator::Join(.., widths) => widths,
            _ => return None,
        };
        let has_left = columns.iter().any(|column| (widths.key..widths.left).contains(column));
        let has_right = columns.iter().any(|&column| column >= widths.left);
        match (has_left, has_right) {
            (false, false) => Some(Side::Key),
            (true, false) => Some(Side::Left),
            (false, true) => Some(Side::Right),
            (true, true) => None,
        }
    }

    pub(crate) fn operator(&self) -> &Operator {
        &self.operator
    }

    /// The arrangements that this flow reads, each once.
    pub fn inputs(&self) -> Vec<ArrangementId> {
        let inputs = self.leaves().into_iter().flat_map(|leaf| match *leaf {
            Operator::Get(id) | Operator::Due(id) | Operator::Top(id, ..) => vec![id],
            Operator::Join(left, right, _) => vec![left, right],
            _ => Vec::new(),
        });
        BTreeSet::from_iter(inputs).into_iter().collect()
    }

    /// Adds the kinds of work that it does to `operations`, each once, from its leaves up.
    pub(crate) fn list_operations(&self, operations: &mut Vec<&'static str>) {
        self.operator().inputs().iter().for_each(|input| input.list_operations(operations));
        let own = match self.operator() {
            Operator::Join(..) => "join",
            Operator::Due(_) => "follow the clock",
            Operator::Top(..) => "first rows",
            Operator::Filter(..) => "filter",
            Operator::Map(_, all) if all.iter().any(|it| it.downcast_ref::<Column>().is_none()) => "expressions",
            Operator::Unnest(..) => "unnest",
            _ => return,
        };
        operations.extend((!operations.contains(&own)).then_some(own));
    }

    pub(crate) fn subtracts(&self) -> bool {
        matches!(self.operator(), Operator::Negate(_) | Operator::Due(_))
            || self.operator().inputs().iter().any(Flow::subtracts)
    }

    /// The pairs of arrangements that it joins.
    pub(crate) fn joins(&self) -> BTreeSet<(ArrangementId, ArrangementId)> {
        let join =
            |leaf: &Operator| if let Operator::Join(left, right, _) = *leaf { Some((left, right)) } else { None };
        self.leaves().into_iter().filter_map(join).collect()
    }

    /// Whether `columns` are, in every changed row, a copy of the whole key under which its source is arranged.
    pub(crate) fn copies_key(&self, columns: &[usize], plan: &Plan) -> bool {
        match self.operator() {
            Operator::Get(id) | Operator::Join(id, ..) | Operator::Top(id, ..) => {
                plan.arrangement(*id).is_some_and(|source| columns.iter().copied().eq(0..source.schema.key().len()))
            }
            Operator::Constant(_) => true,
            Operator::Due(_) => false,
            Operator::Filter(input, _) | Operator::Negate(input) => input.copies_key(columns, plan),
            Operator::Bucket { input, .. } => {
                !columns.contains(&input.columns.fields().len()) && input.copies_key(columns, plan)
            }
            Operator::Unnest(input, lists) => {
                columns.iter().all(|column| column + lists < input.columns.fields().len())
                    && input.copies_key(columns, plan)
            }
            Operator::Map(input, expressions) => {
                let copied = |&column: &usize| expressions[column].downcast_ref::<Column>().map(Column::index);
                let copied: Option<Vec<usize>> = columns.iter().map(copied).collect();
                copied.is_some_and(|copied| input.copies_key(&copied, plan))
            }
            Operator::Union(inputs) => inputs.iter().all(|input| input.copies_key(columns, plan)),
        }
    }

    /// The column of an input that `column` is always a copy of.
    pub(crate) fn origin_of(&self, column: usize) -> Option<StoredColumn> {
        let copied = |input: &Flow, dropped: usize| {
            (column + dropped < input.columns.fields().len()).then(|| input.origin_of(column))?
        };
        match self.operator() {
            Operator::Get(id) => Some((*id, column)),
            Operator::Top(id, _, top) => {
                (column + usize::from(top.with_rank) < self.columns.fields().len()).then_some((*id, column))
            }
            Operator::Join(left, _, widths) if column < widths.left => Some((*left, column)),
            Operator::Join(_, right, widths) => Some((*right, column - widths.left + widths.key)),
            Operator::Constant(_) | Operator::Due(_) | Operator::Union(_) => None,
            Operator::Filter(input, _) | Operator::Negate(input) | Operator::Bucket { input, .. } => copied(input, 0),
            Operator::Unnest(input, lists) => copied(input, *lists),
            Operator::Map(input, expressions) => input.origin_of(expressions[column].downcast_ref::<Column>()?.index()),
        }
    }

    pub(crate) fn leaves(&self) -> Vec<&Operator> {
        match self.operator().inputs() {
            [] => vec![self.operator()],
            inputs => inputs.iter().flat_map(Flow::leaves).collect(),
        }
    }

    pub(crate) fn types(&self) -> Vec<(DataType, bool)> {
        types_of(&self.columns)
    }

    pub(crate) fn stored_columns(&self) -> Vec<trace::Column> {
        self.types().into_iter().map(|(data_type, nullable)| trace::Column::new(data_type, nullable)).collect()
    }
}

impl Operator {
    fn inputs(&self) -> &[Flow] {
        match self {
            Operator::Filter(input, _)
            | Operator::Map(input, _)
            | Operator::Bucket { input, .. }
            | Operator::Unnest(input, _)
            | Operator::Negate(input) => std::slice::from_ref(input),
            Operator::Union(inputs) => inputs,
            Operator::Get(_) | Operator::Join(..) | Operator::Constant(_) | Operator::Due(_) | Operator::Top(..) => &[],
        }
    }

    fn expressions(&self) -> &[Expression] {
        match self {
            Operator::Filter(_, predicate) => std::slice::from_ref(predicate),
            Operator::Map(_, expressions) => expressions,
            _ => &[],
        }
    }
}

fn count_nodes(expression: &Expression) -> usize {
    1 + expression.children().into_iter().map(count_nodes).sum::<usize>()
}

fn types_of(columns: &Schema) -> Vec<(DataType, bool)> {
    columns.fields().iter().map(|field| (field.data_type().clone(), field.is_nullable())).collect()
}
