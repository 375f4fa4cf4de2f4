//! The plan: every arrangement that the cluster keeps, and how each is computed.
//!
//! An arrangement can only be derived from ones that the plan already has, so there are no cycles,
//! and its stage is later than that of everything it reads.

mod recursion;
mod winners;

pub use recursion::{Recursion, Recursive};

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion_common::DataFusionError;
use repr::{ArrangementId, StagedSpans, Time};
use trace::{Column, ColumnOrder, Ranking, Schema};

use crate::failing_row::StoredColumn;
use crate::fingerprint;
use crate::flow::{Flow, JoinWidths, Operator};
use crate::part::Part;
use crate::window::{Function, Window};

/// A table's id has at most this many bits.
pub(crate) const TABLE_BITS: u32 = 56;
/// These keep a stage's number within 16 bits, and a spine's within 8.
pub(crate) const MAX_STAGES: u16 = 10_000;
const MAX_JOINS: usize = 100;
/// Its spines, and its part in every round, cost as much as this [weight](Flow::weight) of its flow.
const ARRANGEMENT_WEIGHT: usize = 50;
/// The longest text that [`Reducer::Concatenate`] makes.
pub const MAX_CONCATENATED_BYTES: i64 = 16 << 20;

/// Why something can't be added to a plan.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("this can't be maintained: {0}")]
    Invalid(String),
    /// It would pass [`Plan::limit_weight`].
    #[error("its plan is too large")]
    TooHeavy,
}

impl From<PlanError> for repr::Error {
    fn from(error: PlanError) -> Self {
        match error {
            PlanError::TooHeavy => Self::too_complex().with_detail("Its plan is too large."),
            PlanError::Invalid(_) => Self::new(repr::SqlState::FEATURE_NOT_SUPPORTED, error.to_string()),
        }
    }
}

impl PlanError {
    pub(crate) fn new(why: impl Into<String>) -> PlanError {
        PlanError::Invalid(why.into())
    }
}

impl From<DataFusionError> for PlanError {
    fn from(error: DataFusionError) -> PlanError {
        PlanError::new(error.strip_backtrace())
    }
}

impl From<trace::Error> for PlanError {
    fn from(error: trace::Error) -> PlanError {
        PlanError::new(error.to_string())
    }
}

/// A bag of rows that is sharded and sorted by its key, with its recent history.
#[derive(Clone, Debug)]
pub struct Arrangement {
    pub schema: Schema,
    pub origin: Origin,
    /// The stage of a round in which it is brought up to date: zero for tables.
    pub stage: u16,
    /// How much history stays readable without a hold.
    pub retain_ms: u64,
    /// Whether the rows of a hot key may be away from its key hash. See [`HotKeys`](crate::HotKeys).
    pub may_spread: bool,
    /// Whether some row's count may be below zero.
    may_be_negative: bool,
}

/// Where an arrangement's rows come from.
#[derive(Clone, Debug)]
pub enum Origin {
    /// Input, as it comes.
    Table,
    /// Input in which a row replaces the one with its key, and a negative count deletes by key.
    Upsert,
    /// A flow's rows, whose first columns are the key, reduced key by key if there is a reducer.
    Derived { flow: Flow, reducer: Option<Reducer> },
    /// An anchor's rows, and all that a step makes of them, level by level.
    Recursive(Arc<Recursion>),
}

/// Turns each key's rows into other rows under the same key. Positions count value columns from zero.
///
/// All but `Accumulate` and `Tally` pass over rows whose count is negative. Of those, all but `Window` read all of a changed key's rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reducer {
    /// Counts a key's rows and sums each value column, exactly, into the type given for it: integers
    /// into `Int64` or a decimal of scale zero, decimals into a decimal of their scale, `Float64` into
    /// `Float64`, rounded once. A sum that doesn't fit is an error row.
    ///
    /// A key whose count is positive has one row. Its values are the count (`Int64`), then each sum. A
    /// nullable column's sum is NULL unless its number of non-NULL inputs is positive, and is followed
    /// by that number (`Int64`).
    Accumulate(Vec<DataType>),
    /// As `Accumulate` into `Int64`s, of integers that are never NULL. A key has a row unless its count and sums are all zero.
    Tally,
    /// Each row whose count is positive, once.
    Distinct,
    /// Each row whose count is positive, with that count.
    Positive,
    /// Ranked rows. [`Plan::top`] reads far fewer, if there is a limit.
    Top(Top),
    /// The first rows, with no offset and no rank, of input that is never retracted. It keeps no others.
    Winners(Top),
    /// One row for a key that has any. The first two values are a text and the delimiter to put before it. Gives the
    /// texts that are not NULL, joined in this order, and then their bytes. Too long a text is NULL.
    Concatenate(Vec<ColumnOrder>),
    /// One row for a key that has any, with each pick among the values of its first column that are not NULL, in this order.
    /// The last column says which of them are equal.
    Pick(ColumnOrder, Vec<Pick>),
    /// Window functions. The key is the partition.
    Window(Window),
}

/// Chooses one of some sorted values. A fraction is the bits of an `f64` from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pick {
    /// The first value that has this fraction of them at or before it.
    Covering(u64),
    /// The values on each side of the point that is this fraction of the way from the first to the last.
    Before(u64),
    After(u64),
    /// The first of the values that have the most copies.
    Commonest,
}

/// Keeps the rows whose rank, counted from one, is above `offset` and at most `offset + limit`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Top {
    /// Ties between row numbers are broken by all value columns, ascending, NULLs last.
    pub order: Vec<ColumnOrder>,
    pub ranking: Ranking,
    pub offset: u64,
    pub limit: Option<u64>,
    /// Whether the rank is appended to the values, as an `Int64`.
    pub with_rank: bool,
}

impl Top {
    /// The last rank that it keeps, if there is one.
    pub(crate) fn last_rank(&self) -> Option<u64> {
        self.limit.map(|limit| self.offset.saturating_add(limit))
    }
}

/// All arrangements. Cloning shares their definitions.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    arrangements: BTreeMap<ArrangementId, Arc<Arrangement>>,
    schedules: BTreeSet<ArrangementId>,
    /// The tables from which no row is ever retracted.
    growing: BTreeSet<ArrangementId>,
    /// For each table that has taken a staged write: its spans, and the end of the last that is no longer among them.
    staged: BTreeMap<ArrangementId, (StagedSpans, Time)>,
    /// The weight that may still be derived, if that is limited.
    weight_left: Option<usize>,
    paused: BTreeSet<ArrangementId>,
    slowing: BTreeSet<ArrangementId>,
}

impl Plan {
    /// Adds a table that is a bag of rows. Its id must be new, and below 2^56.
    pub fn add_table(&mut self, id: ArrangementId, schema: Schema) -> Result<(), PlanError> {
        self.add_input(id, schema, Origin::Table)
    }

    /// Adds a table that has at most one row for each key.
    pub fn add_upsert_table(&mut self, id: ArrangementId, schema: Schema) -> Result<(), PlanError> {
        self.add_input(id, schema, Origin::Upsert)
    }

    fn add_input(&mut self, id: ArrangementId, schema: Schema, origin: Origin) -> Result<(), PlanError> {
        if id.0 >> TABLE_BITS != 0 || self.arrangements.contains_key(&id) {
            return Err(PlanError::new(format!("{id} is not a free id for a table")));
        }
        let may_spread = matches!(origin, Origin::Table) && !schema.value().is_empty();
        let may_be_negative = matches!(origin, Origin::Table);
        self.arrangements
            .insert(id, Arc::new(Arrangement { schema, origin, stage: 0, retain_ms: 0, may_spread, may_be_negative }));
        Ok(())
    }

    /// Arranges `flow` by its first `key_columns`, and reduces it. An arrangement with the same
    /// definition is shared, so only what it keeps costs memory: project first.
    pub fn derive(
        &mut self,
        flow: Flow,
        key_columns: usize,
        reducer: Option<Reducer>,
    ) -> Result<ArrangementId, PlanError> {
        self.arrange(flow, key_columns, reducer, None)
    }

    /// The rows of `flow` that `top` keeps of each key, which is its first `key_columns`.
    ///
    /// The rows are arranged in its order, and a change reads only the first of its key. A hot key is
    /// spread as in any arrangement. The first rows of its salts then meet in a second one, which is otherwise empty.
    pub fn top(&mut self, flow: Flow, key_columns: usize, top: Top) -> Result<Flow, PlanError> {
        if let Some(rank) = top.last_rank().filter(|_| self.only_grows(&flow)) {
            return self.winners(flow, key_columns, top, rank);
        }
        let columns = flow.types();
        let first_rows = |ordered, part, top: Top| {
            let rank = top.with_rank.then_some((DataType::Int64, false));
            Flow::new(Operator::Top(ordered, part, top), columns.iter().cloned().chain(rank))
        };
        let ordered = self.arrange(flow, key_columns, None, Some(&top.order))?;
        let of_each_salt = Top { offset: 0, limit: top.last_rank(), with_rank: false, ..top.clone() };
        let candidates = first_rows(ordered, Part::SPREAD, of_each_salt);
        let candidates = self.arrange(candidates, key_columns, None, Some(&top.order))?;
        self.keep_keys_whole(candidates);
        Flow::union(vec![first_rows(ordered, Part::ROWS, top.clone()), first_rows(candidates, Part::ROWS, top)])
    }

    /// [`Plan::derive`], with each key's values in an `order` if one is given.
    fn arrange(
        &mut self,
        flow: Flow,
        key_columns: usize,
        reducer: Option<Reducer>,
        order: Option<&[ColumnOrder]>,
    ) -> Result<ArrangementId, PlanError> {
        self.charge(flow.weight().saturating_add(ARRANGEMENT_WEIGHT))?;
        let mut key = flow.stored_columns();
        if key_columns > key.len() {
            return Err(PlanError::new(format!("a key of {key_columns} columns is wider than its rows")));
        }
        let values = key.split_off(key_columns);
        Schema::new(Vec::new(), values.clone())?;
        let values = match &reducer {
            Some(reducer) => reducer.output(&values)?,
            None => values,
        };
        let mut schema = Schema::new(key, values)?;
        if let Some(Reducer::Window(Window { order, .. }) | Reducer::Winners(Top { order, .. })) = &reducer {
            schema = schema.ordered(order);
        }
        if let Some(order) = order {
            check_order(order, schema.value())?;
            schema = schema.ordered(order);
        }
        let mut stage = 1;
        for input in flow.inputs() {
            stage = stage.max(self.known(input)?.stage + 1);
        }
        if stage > MAX_STAGES || flow.joins().len() > MAX_JOINS {
            return Err(PlanError::new("it has too many levels of views, or a union of too many joins"));
        }
        let id = fingerprint::of(&flow, key_columns, reducer.as_ref(), order)?;
        let may_spread = reducer.is_none() && !schema.value().is_empty();
        let may_be_negative = reducer.is_none() && self.may_be_negative(&flow);
        let origin = Origin::Derived { flow, reducer };
        let arrangement = Arrangement { schema, origin, stage, retain_ms: 0, may_spread, may_be_negative };
        self.arrangements.entry(id).or_insert_with(|| Arc::new(arrangement));
        Ok(id)
    }

    /// Refuses to derive more than this [weight](Flow::weight) from now on, shared or not. What [`Self::needed_by`]
    /// gives has no limit.
    pub fn limit_weight(&mut self, weight: usize) {
        self.weight_left = Some(weight);
    }

    /// What is left of [`Self::limit_weight`].
    pub fn weight_left(&self) -> Option<usize> {
        self.weight_left
    }

    fn charge(&mut self, weight: usize) -> Result<(), PlanError> {
        if let Some(left) = &mut self.weight_left {
            *left = left.checked_sub(weight).ok_or(PlanError::TooHeavy)?;
        }
        Ok(())
    }

    /// Keeps at least `retain_ms` of an arrangement's history, and so of all that it reads.
    pub fn retain(&mut self, id: ArrangementId, retain_ms: u64) {
        if let Some(arrangement) = self.arrangements.get_mut(&id).map(Arc::make_mut) {
            arrangement.retain_ms = arrangement.retain_ms.max(retain_ms);
        }
    }

    /// Only `roots` and what they read. Each root comes with the history that it is to keep, and the rest keep none.
    pub fn needed_by(&self, roots: impl IntoIterator<Item = (ArrangementId, u64)>) -> Plan {
        let mut retained_ms = BTreeMap::new();
        let mut unvisited = Vec::from_iter(roots);
        while let Some((id, retain_ms)) = unvisited.pop() {
            let known_ms = retained_ms.entry(id).or_insert_with(|| {
                unvisited.extend(self.arrangements[&id].inputs().into_iter().map(|input| (input, 0)));
                0
            });
            *known_ms = retain_ms.max(*known_ms);
        }
        let retaining = |(id, retain_ms)| match &self.arrangements[&id] {
            same if same.retain_ms == retain_ms => (id, same.clone()),
            other => (id, Arc::new(Arrangement { retain_ms, ..Arrangement::clone(other) })),
        };
        let schedules = self.schedules.iter().copied().filter(|id| retained_ms.contains_key(id)).collect();
        let growing = self.growing.iter().copied().filter(|id| retained_ms.contains_key(id)).collect();
        Plan { arrangements: retained_ms.into_iter().map(retaining).collect(), schedules, growing, ..Plan::default() }
    }

    /// Says which views are `paused`, so that workers keep nothing of them, and for which ones writes may be slowed. Whatever
    /// reads a paused view must be among them.
    pub fn set_pace(&mut self, paused: BTreeSet<ArrangementId>, slowing: BTreeSet<ArrangementId>) {
        (self.paused, self.slowing) = (paused, slowing);
    }

    pub fn is_paused(&self, id: ArrangementId) -> bool {
        self.paused.contains(&id) && self.arrangement(id).is_some_and(|it| it.stage > 0)
    }

    pub fn may_slow_writes(&self, id: ArrangementId) -> bool {
        self.slowing.contains(&id)
    }

    /// Says when `table` has taken staged writes. Spans that ended by `forgotten_through` may be left out.
    pub fn set_staged_spans(&mut self, table: ArrangementId, spans: StagedSpans, forgotten_through: Time) {
        self.staged.insert(table, (spans, forgotten_through));
    }

    pub(crate) fn staged_spans(&self) -> impl Iterator<Item = (ArrangementId, &StagedSpans, Time)> {
        self.staged.iter().map(|(table, (spans, forgotten_through))| (*table, spans, *forgotten_through))
    }

    /// Keeps each of a new arrangement's keys at its key hash, however hot it gets.
    pub fn keep_keys_whole(&mut self, id: ArrangementId) {
        self.arrangements.entry(id).and_modify(|arrangement| Arc::make_mut(arrangement).may_spread = false);
    }

    /// An arrangement's rows: its key columns, then its value columns.
    pub fn get(&self, id: ArrangementId) -> Result<Flow, PlanError> {
        Ok(Flow::new(Operator::Get(id), types(self.known(id)?.schema.columns())))
    }

    /// Pairs the rows of two arrangements whose keys are equal, as the key, the left values and the
    /// right values. NULL equals NULL, and with no key columns every pair matches.
    pub fn join(&self, left: ArrangementId, right: ArrangementId) -> Result<Flow, PlanError> {
        let (first, second) = (&self.known(left)?.schema, &self.known(right)?.schema);
        if !types(first.key()).map(|column| column.0).eq(types(second.key()).map(|column| column.0)) {
            return Err(PlanError::new(format!("a join's keys differ: {:?} and {:?}", first.key(), second.key())));
        }
        let widths = JoinWidths { key: first.key().len(), left: first.columns().len() };
        Ok(Flow::new(Operator::Join(left, right, widths), types(first.columns()).chain(types(second.value()))))
    }

    /// Each of `flow`'s rows, during the ticks whose time is at least its column `from` and below its
    /// column `until`. Both are `Int64` milliseconds, and a row with NULL in either is never present.
    pub fn during(&mut self, flow: Flow, from: Option<usize>, until: Option<usize>) -> Result<Flow, PlanError> {
        let columns = flow.types();
        let schedule = self.derive(crate::schedule::of(flow, from, until)?, crate::schedule::KEY_COLUMNS, None)?;
        // Its buckets spread it already.
        self.keep_keys_whole(schedule);
        self.schedules.insert(schedule);
        Ok(Flow::new(Operator::Due(schedule), columns))
    }

    pub fn arrangement(&self, id: ArrangementId) -> Option<&Arrangement> {
        self.arrangements.get(&id).map(Arc::as_ref)
    }

    /// Every arrangement, in order of id.
    pub fn arrangements(&self) -> impl Iterator<Item = (ArrangementId, &Arrangement)> {
        self.arrangements.iter().map(|(id, arrangement)| (*id, arrangement.as_ref()))
    }

    /// `id` and all that it reads, directly or not, each once.
    pub fn upstream(&self, id: ArrangementId) -> Vec<ArrangementId> {
        let mut found = vec![id];
        let mut seen = BTreeSet::from([id]);
        let mut visited = 0;
        while let Some(&next) = found.get(visited) {
            for input in self.arrangement(next).map(Arrangement::inputs).unwrap_or_default() {
                if seen.insert(input) {
                    found.push(input);
                }
            }
            visited += 1;
        }
        found
    }

    /// The column of another arrangement that this one is always a copy of.
    pub fn origin_of(&self, (id, column): StoredColumn) -> Option<StoredColumn> {
        let Arrangement { origin: Origin::Derived { flow, reducer }, schema, .. } = self.arrangement(id)? else {
            return None;
        };
        let copied_columns = match reducer {
            Some(Reducer::Accumulate(_) | Reducer::Tally | Reducer::Concatenate(_) | Reducer::Pick(..)) => {
                schema.key().len()
            }
            None
            | Some(
                Reducer::Distinct | Reducer::Positive | Reducer::Top(_) | Reducer::Winners(_) | Reducer::Window(_),
            ) => flow.columns().fields().len(),
        };
        (column < copied_columns).then(|| flow.origin_of(column))?
    }

    /// Whether some row of `flow` may have a count below zero.
    pub fn may_be_negative(&self, flow: &Flow) -> bool {
        flow.subtracts() || flow.inputs().iter().any(|id| self.arrangement(*id).is_none_or(|it| it.may_be_negative))
    }

    /// Whether an arrangement can change with no input, by a filter on the tick's time.
    pub fn follows_the_clock(&self, id: ArrangementId) -> bool {
        self.upstream(id).iter().any(|id| self.schedules.contains(id))
    }

    fn known(&self, id: ArrangementId) -> Result<&Arrangement, PlanError> {
        self.arrangement(id).ok_or_else(|| PlanError::new(format!("the plan has no arrangement {id}")))
    }
}

impl Arrangement {
    pub fn is_table(&self) -> bool {
        matches!(self.origin, Origin::Table | Origin::Upsert)
    }

    /// What it keeps, in words for a person.
    pub fn noun(&self) -> &'static str {
        match self.origin {
            Origin::Table | Origin::Upsert => "table",
            Origin::Derived { reducer: None, .. } if self.schema.order().is_some() => "ordered rows",
            Origin::Derived { reducer: None, .. } => "rows",
            Origin::Derived { reducer: Some(Reducer::Accumulate(_) | Reducer::Tally), .. } => "counts and sums",
            Origin::Derived { reducer: Some(Reducer::Distinct), .. } => "distinct rows",
            Origin::Derived { reducer: Some(Reducer::Positive), .. } => "positive rows",
            Origin::Derived { reducer: Some(Reducer::Top(_)), .. } => "top rows",
            Origin::Derived { reducer: Some(Reducer::Winners(_)), .. } => "winning rows",
            Origin::Derived { reducer: Some(Reducer::Concatenate(_)), .. } => "concatenated texts",
            Origin::Derived { reducer: Some(Reducer::Pick(..)), .. } => "percentiles and modes",
            Origin::Derived { reducer: Some(Reducer::Window(_)), .. } => "window functions",
            Origin::Recursive(_) => "recursion",
        }
    }

    /// What is done to compute it, in words for a person, unless it is a table.
    pub fn operations(&self) -> Option<Vec<&'static str>> {
        let mut operations = Vec::new();
        match &self.origin {
            Origin::Table | Origin::Upsert => return None,
            Origin::Derived { flow, .. } => flow.list_operations(&mut operations),
            Origin::Recursive(recursion) => recursion.flows().for_each(|flow| flow.list_operations(&mut operations)),
        }
        operations.push(if self.noun() == "rows" { "arrange" } else { self.noun() });
        Some(operations)
    }

    /// The arrangements that this one reads directly.
    pub fn inputs(&self) -> Vec<ArrangementId> {
        match &self.origin {
            Origin::Derived { flow, .. } => flow.inputs(),
            Origin::Recursive(recursion) => recursion.inputs(),
            Origin::Table | Origin::Upsert => Vec::new(),
        }
    }
}

impl Reducer {
    /// The order in which it keeps each key's input, if it needs one.
    pub(crate) fn input_order(&self) -> Option<&[ColumnOrder]> {
        match self {
            Reducer::Top(Top { order, .. })
            | Reducer::Winners(Top { order, .. })
            | Reducer::Concatenate(order)
            | Reducer::Window(Window { order, .. }) => Some(order),
            Reducer::Pick(order, _) => Some(std::slice::from_ref(order)),
            Reducer::Accumulate(_) | Reducer::Tally | Reducer::Distinct | Reducer::Positive => None,
        }
    }

    /// The value columns that this reducer makes of `values`.
    fn output(&self, values: &[Column]) -> Result<Vec<Column>, PlanError> {
        let count = Column::new(DataType::Int64, false);
        let value = |index: usize| {
            values
                .get(index)
                .cloned()
                .ok_or_else(|| PlanError::new(format!("{self:?} names a value that is not there")))
        };
        check_order(self.input_order().unwrap_or_default(), values)?;
        match self {
            Reducer::Accumulate(sums) if sums.len() == values.len() => {
                let mut columns = vec![count.clone()];
                for (input, sum) in values.iter().zip(sums) {
                    check_sum(&input.data_type, sum)?;
                    columns.push(Column::new(sum.clone(), input.nullable));
                    columns.extend(input.nullable.then(|| count.clone()));
                }
                Ok(columns)
            }
            Reducer::Accumulate(_) => Err(PlanError::new("every value column needs the type of its sum")),
            Reducer::Tally if values.iter().any(|value| value.nullable) => Err(PlanError::new("NULL can't be tallied")),
            Reducer::Tally => Reducer::Accumulate(vec![DataType::Int64; values.len()]).output(values),
            Reducer::Distinct | Reducer::Positive | Reducer::Winners(_) => Ok(values.to_vec()),
            Reducer::Concatenate(_) => {
                if value(0)?.data_type != DataType::Utf8 || value(1)?.data_type != DataType::Utf8 {
                    return Err(PlanError::new("only texts can be concatenated"));
                }
                Ok(vec![Column::new(DataType::Utf8, true), count])
            }
            Reducer::Top(top) => Ok(values.iter().cloned().chain(top.with_rank.then_some(count)).collect()),
            Reducer::Pick(_, picks) => Ok(vec![Column::new(value(0)?.data_type, true); picks.len()]),
            Reducer::Window(window) => {
                for column in window.bound_columns() {
                    if window.peer_columns != 1 || value(column)?.data_type != value(window.order[0].column)?.data_type
                    {
                        return Err(PlanError::new("a frame's bound is not like the one column of its order"));
                    }
                }
                let mut columns = values.to_vec();
                for call in &window.calls {
                    match (&call.function, call.function.argument().map(value).transpose()?) {
                        (_, None) | (Function::Count(_), _) => columns.push(count.clone()),
                        (Function::Sum(_, sum), Some(input)) => {
                            check_sum(&input.data_type, sum)?;
                            columns.extend([Column::new(sum.clone(), true), count.clone()]);
                        }
                        (_, Some(input)) => columns.push(Column::new(input.data_type, true)),
                    }
                }
                columns.extend(window.has_carry().then(|| Column::new(DataType::Binary, false)));
                Ok(columns)
            }
        }
    }
}

fn check_order(order: &[ColumnOrder], values: &[Column]) -> Result<(), PlanError> {
    match order.iter().all(|order| order.column < values.len()) {
        true => Ok(()),
        false => Err(PlanError::new(format!("{order:?} names a value that is not there"))),
    }
}

fn check_sum(input: &DataType, sum: &DataType) -> Result<(), PlanError> {
    use DataType::{Decimal128, Decimal256, Float64, Int16, Int32, Int64};
    match (input, sum) {
        // Text is summed as the `NUMERIC`s that it holds.
        (DataType::Utf8, DataType::Utf8) => Ok(()),
        (Float64, Float64) | (Int16 | Int32 | Int64, Int64 | Decimal128(_, 0) | Decimal256(_, 0)) => Ok(()),
        (Decimal128(_, from) | Decimal256(_, from), Decimal128(_, to) | Decimal256(_, to)) if from == to => Ok(()),
        _ => Err(PlanError::new(format!("{input} can't be summed into {sum}"))),
    }
}

fn types(columns: &[Column]) -> impl Iterator<Item = (DataType, bool)> {
    columns.iter().map(|column| (column.data_type.clone(), column.nullable))
}
