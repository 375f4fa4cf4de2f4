//! A query as relational algebra, which is what views and one-off queries have in common.
//!
//! Columns are known by id and never by position, and every operator but `Reduce` and those with branches passes on the
//! columns of its input. Nothing here removes an unused column: whoever runs a tree asks it only for those it needs.
//! The two sides of a join have no column in common.

mod barrier;
mod columns;
mod copies;
mod decorrelate;
mod display;
mod distinct;
mod domain;
mod draw;
mod hoist;
mod join_order;
mod lineage;
mod nearest;
mod pushdown;
mod recursion;
mod semijoins;
mod unique;
mod walk;
mod weigh;
mod witness;

use std::collections::BTreeMap;
use std::sync::Arc;

use dataflow::{Pick, Ranking};
use datafusion::catalog::TableProvider;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{AggregateUDF, Operator, WindowFrame, WindowFrameUnits, WindowUDF};
use repr::SqlType;

pub use barrier::Barrier;
pub use decorrelate::Dependent;
pub use nearest::Approach;
pub use recursion::Recursion;
pub use weigh::{Counts, Terms, Weight, add_up};

use crate::Relation;
use crate::scalar::{Column, Columns, Scalar, build};
use crate::version_gate::VersionGate;

#[derive(Clone, Debug)]
pub enum Tree {
    /// One column for each of the origin's.
    Get {
        origin: Origin,
        columns: Vec<Column>,
    },
    Rows {
        columns: Vec<Column>,
        rows: Arc<[Vec<ScalarValue>]>,
    },
    /// Adds columns, which are computed from the input's.
    Map {
        input: Box<Tree>,
        computed: Vec<(Column, Scalar)>,
    },
    Filter {
        input: Box<Tree>,
        predicates: Vec<Scalar>,
    },
    /// Repeats each row for each item of its longest list, and adds an item of each. A shorter list goes on with NULLs.
    Unnest {
        input: Box<Tree>,
        lists: Vec<(Column, Scalar)>,
        /// The items' position, from 1.
        ordinal: Column,
    },
    Join(Box<Join>),
    /// With no keys it has exactly one row.
    Reduce {
        input: Box<Tree>,
        keys: Vec<(Column, Scalar)>,
        aggregates: Vec<(Column, Aggregate)>,
    },
    Union {
        columns: Vec<Column>,
        branches: Vec<Branch>,
    },
    /// `EXCEPT ALL` of two branches.
    Except {
        columns: Vec<Column>,
        branches: Vec<Branch>,
    },
    /// The rows of the first branch, and then those that the second makes of each level's, until a level has none.
    Recursive {
        columns: Vec<Column>,
        branches: Vec<Branch>,
        recursion: Recursion,
    },
    Top {
        input: Box<Tree>,
        top: Top,
    },
    Window {
        input: Box<Tree>,
        column: Column,
        window: Box<Window>,
    },
}

#[derive(Clone, Debug)]
pub enum Origin {
    Relation(Arc<Relation>),
    /// Each row once, whatever its count, which is one more column.
    Signed(Arc<Relation>),
    /// Each row at least once, even if its count is negative. So none cancels another.
    Unsigned(Arc<Relation>),
    /// The last level of the enclosing [`Recursion`] that has this number.
    Working(usize),
    /// What a table function gave.
    Foreign {
        name: String,
        provider: Arc<dyn TableProvider>,
    },
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub left: Tree,
    pub right: Tree,
    pub on: Vec<Scalar>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
    /// The left rows, and a column that says whether they have one.
    Mark(Column),
}

/// A condition of a join that equates an expression of each side.
#[derive(Clone, Debug)]
pub struct JoinKey {
    pub left: Scalar,
    pub right: Scalar,
    pub nulls_match: bool,
}

/// A tree, and those of its columns that are meant, in order.
#[derive(Clone, Debug)]
pub struct Branch {
    pub tree: Tree,
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    pub function: Aggregator,
    /// `count(*)` has none.
    pub args: Vec<Scalar>,
    pub distinct: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Aggregator {
    Count,
    Sum,
    Min,
    Max,
    /// One of the values that are not NULL, for a percentile or a mode. Its last argument says which of them are equal.
    Pick {
        pick: Pick,
        is_descending: bool,
    },
    /// `string_agg`, which also makes arrays and JSON. Its last arguments are what it orders by, one for each direction.
    Other(Arc<AggregateUDF>, Vec<Direction>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
}

impl Direction {
    pub const ASCENDING: Self = Self { descending: false, nulls_first: false };
}

pub type Order = Vec<(Column, Direction)>;

/// Keeps the rows of each partition whose rank is above `offset`, and at most `offset + limit`.
#[derive(Clone, Debug)]
pub struct Top {
    pub partition: Vec<Column>,
    pub order: Order,
    pub ranking: Ranking,
    pub offset: u64,
    pub limit: Option<u64>,
    pub rank: Option<Column>,
    /// For a fence: whether it makes counts positive, once those of rows that are equal in `partition` are added up.
    pub drops_signs: bool,
    /// For a fence: whether it stands around a view that hides rows.
    pub barrier: Option<Barrier>,
    /// What it shares with its copies, and with no other operator. A fence needs none.
    pub number: Option<usize>,
    /// Columns that are carried through it even if unused, so that rows which differ in them do not cancel.
    pub kept: Columns,
}

impl Top {
    /// It keeps all rows, and adds nothing.
    pub fn fence() -> Self {
        Self {
            partition: Vec::new(),
            order: Vec::new(),
            ranking: Ranking::RowNumber,
            offset: 0,
            limit: None,
            rank: None,
            drops_signs: false,
            barrier: None,
            number: None,
            kept: Columns::new(),
        }
    }

    /// The same, as the start of a new operator that may be copied.
    pub fn numbered(ids: &mut Ids) -> Self {
        Self { number: Some(ids.column("", SqlType::Unknown).id), ..Self::fence() }
    }

    /// Whether it keeps all rows and adds nothing, as `OFFSET 0` does. Only a filter that can fail stays above it.
    pub fn is_fence(&self) -> bool {
        self.offset == 0 && self.limit.is_none() && self.rank.is_none()
    }
}

/// A window function that does not rank.
#[derive(Clone, Debug)]
pub struct Window {
    pub function: WindowFunction,
    pub args: Vec<Scalar>,
    pub partition: Vec<Column>,
    pub order: Order,
    /// The order among rows that are equal in `order`. They are peers all the same.
    pub ties: Order,
    pub frame: WindowFrame,
}

impl Window {
    /// Whether it has one value for each partition, whatever the order.
    pub fn aggregates_whole_partition(&self) -> bool {
        matches!(self.function, WindowFunction::Aggregate(_)) && is_whole_partition(&self.frame)
    }

    /// Whether its values may depend on the order of peers.
    pub fn depends_on_ties(&self) -> bool {
        self.function.depends_on_ties(&self.frame)
    }
}

#[derive(Clone, Debug)]
pub enum WindowFunction {
    Aggregate(Aggregator),
    Other(Arc<WindowUDF>),
}

impl WindowFunction {
    pub fn depends_on_ties(&self, frame: &WindowFrame) -> bool {
        matches!(self, Self::Other(_)) || frame.units == WindowFrameUnits::Rows && !is_whole_partition(frame)
    }
}

fn is_whole_partition(frame: &WindowFrame) -> bool {
    frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded()
}

/// Hands out columns whose ids are unique within a statement.
#[derive(Debug, Default)]
pub struct Ids {
    last: usize,
    /// For each column of a [`Tree::renamed`] copy, the id of the column that it stands for.
    originals: BTreeMap<usize, usize>,
}

impl Ids {
    /// Ids that no statement's own come near.
    pub fn apart() -> Self {
        Self { last: usize::MAX / 2, ..Self::default() }
    }

    pub fn column(&mut self, name: &str, data_type: SqlType) -> Column {
        crate::budget::step();
        self.last += 1;
        Column { id: self.last, name: name.into(), data_type }
    }

    pub fn copy(&mut self, column: &Column) -> Column {
        self.column(&column.name, column.data_type.clone())
    }

    fn renamed(&mut self, column: &Column) -> Column {
        let copy = self.copy(column);
        self.originals.insert(copy.id, self.original(column));
        copy
    }

    pub fn original(&self, column: &Column) -> usize {
        self.originals.get(&column.id).copied().unwrap_or(column.id)
    }

    pub fn used(&self) -> usize {
        self.last
    }
}

impl Tree {
    /// One row of no columns.
    pub fn unit() -> Self {
        Self::Rows { columns: Vec::new(), rows: [Vec::new()].into() }
    }

    pub fn map(self, computed: Vec<(Column, Scalar)>) -> Self {
        if computed.is_empty() { self } else { Self::Map { input: Box::new(self), computed } }
    }

    pub fn filter(self, predicates: Vec<Scalar>) -> Self {
        let predicates = build::and(predicates).conjuncts();
        if predicates.is_empty() { self } else { Self::Filter { input: Box::new(self), predicates } }
    }

    pub fn join(self, kind: JoinKind, right: Self, on: Vec<Scalar>) -> Self {
        Self::Join(Box::new(Join { kind, left: self, right, on: build::and(on).conjuncts() }))
    }

    pub fn reduce(self, keys: Vec<(Column, Scalar)>, aggregates: Vec<(Column, Aggregate)>) -> Self {
        Self::Reduce { input: Box::new(self), keys, aggregates }
    }

    /// The first row of each partition.
    pub fn first(self, partition: Vec<Column>, order: Order, ids: &mut Ids) -> Self {
        Self::Top { input: Box::new(self), top: Top { partition, order, limit: Some(1), ..Top::numbered(ids) } }
    }

    /// The same rows, and no later filter fails on any other.
    pub fn fenced(self) -> Self {
        Self::Top { input: Box::new(self), top: Top::fence() }
    }

    /// The same rows, for less work.
    pub fn optimized(mut self, outputs: &[Column], is_view: bool, ids: &mut Ids, gate: &mut VersionGate) -> Self {
        copies::make_agree(&mut self, outputs, is_view, ids, gate);
        let mut tree = pushdown::optimize(self);
        if !is_view {
            barrier::merge_into_scans(&mut tree);
        }
        semijoins::sink(&mut tree);
        tree
    }
}

impl JoinKind {
    pub fn keeps_right(&self) -> bool {
        matches!(self, Self::Inner | Self::Left | Self::Full)
    }
}

impl JoinKey {
    /// Divides a join's conditions into keys and the rest.
    pub fn split(on: &[Scalar], left_columns: &Columns, right_columns: &Columns) -> (Vec<Self>, Vec<Scalar>) {
        let within = |scalar: &Scalar, side| scalar.uses_any(side) && scalar.uses_only(side) && !scalar.uses_now();
        let (mut keys, mut rest) = (Vec::new(), Vec::new());
        for condition in on {
            let key = condition.comparisons().into_iter().find(|&(left, operator, right)| {
                let equates = matches!(operator, Operator::Eq | Operator::IsNotDistinctFrom);
                equates && within(left, left_columns) && within(right, right_columns)
            });
            match key {
                Some((left, operator, right)) => {
                    keys.push(Self { left: left.clone(), right: right.clone(), nulls_match: operator != Operator::Eq });
                }
                None => rest.push(condition.clone()),
            }
        }
        (keys, rest)
    }
}

impl Aggregate {
    pub fn of(function: Aggregator, args: Vec<Scalar>) -> Self {
        Self { function, args, distinct: false }
    }
}

/// Each of `columns` defined as the corresponding one of `values`.
pub fn definitions(columns: &[Column], values: &[Column]) -> Vec<(Column, Scalar)> {
    columns.iter().cloned().zip(values.iter().map(Column::scalar)).collect()
}

/// That each of `left` is not distinct from the corresponding one of `right`.
pub fn same(left: &[Column], right: &[Column]) -> Vec<Scalar> {
    left.iter().zip(right).map(|(a, b)| build::test(a.scalar(), Operator::IsNotDistinctFrom, b.scalar())).collect()
}

/// `columns`, with those that `scalars` use.
pub fn with_used<'a>(columns: &Columns, scalars: impl IntoIterator<Item = &'a Scalar>) -> Columns {
    columns.iter().cloned().chain(scalars.into_iter().flat_map(Scalar::columns)).collect()
}
