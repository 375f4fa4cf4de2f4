//! Queries that read a few keys of one table, view or index, compiled so that they run with no plan of DataFusion's.
//!
//! A lookup gives the answer that the query's plan would, or none. Whatever is unusual, be it an error, a negative count or
//! a large answer, is left to that plan, so a client can tell the two apart only by their speed.
//!
//! A query whose parameters are only compared with something is compiled once. Any other may be bound differently for
//! different values, as with `LIMIT $1` or `ANY($1)`, and is compiled for each run.

mod compile;
mod step;

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use repr::{ArrangementId, Time};
use trace::Updates;

use super::{Prepared, as_promised, bind};
use crate::ast::Expr;
use crate::bind::{Binder, comparison};
use crate::budget::{Planning, refusable};
use crate::kernel::text_bytes;
use crate::scalar::{Evaluator, Op, Scalar};
use crate::scan::keys::product;
use crate::visit::visit_expressions;
use crate::{Catalog, Query, Relation, Result, Statement, ast};
use step::{Rows, Step};

/// Larger statements take long to bind, and should not be bound twice.
const MAX_PLAN_BYTES: usize = 1 << 20;
const MAX_PARAMETER_BYTES: usize = 64 << 10;

/// Whether a prepared statement is a lookup.
pub(super) enum Verdict {
    Never,
    Always(Arc<Program>),
    DependsOnValues,
}

/// A lookup, but for the values of its parameters.
pub(super) struct Program {
    target: LookupTarget,
    /// Expressions of parameters and literals, which are evaluated once for a run.
    constants: Vec<Scalar>,
    /// For each column of the key, the constants that it may equal.
    key: Vec<Vec<usize>>,
    /// The first step gets these of the target's columns, and then these constants.
    read_inputs: Vec<usize>,
    constant_inputs: Vec<usize>,
    steps: Vec<Step>,
    /// Positions among the columns that the last step gives.
    outputs: Vec<usize>,
    schema: SchemaRef,
}

/// What a lookup reads.
pub struct LookupTarget {
    pub arrangement: ArrangementId,
    pub schema: trace::Schema,
    /// Those of the arrangement's columns that are needed, in ascending order.
    pub columns: Vec<usize>,
    /// Whether an error row, in the arrangement or upstream, would make the query fail.
    pub is_fallible: bool,
}

impl LookupTarget {
    /// All the stored columns of `table`, unless `catalog` no longer has it.
    pub fn whole_rows(catalog: &Catalog, table: &Relation) -> Option<Self> {
        let layout = catalog.by_id(table.id).and(table.layout.as_ref())?;
        let schema = catalog.plan().arrangement(layout.arrangement)?.schema.clone();
        let columns = (0..layout.width).collect();
        Some(Self { arrangement: layout.arrangement, schema, columns, is_fallible: !layout.fallible.is_empty() })
    }
}

/// One run of a lookup.
pub struct Lookup {
    program: Arc<Program>,
    constants: Vec<ScalarValue>,
    keys: Vec<ArrayRef>,
}

impl Prepared {
    /// If not, [`Self::lookup`] never gives one.
    pub fn may_be_lookup(&self) -> bool {
        !matches!(self.verdict(), None | Some(Verdict::Never))
    }

    /// The statement as a lookup that reads `time`, in a transaction whose `now()` is `now`.
    pub fn lookup(&self, parameters: &[ScalarValue], time: Time, now: Time) -> Option<Lookup> {
        if parameters.iter().map(ScalarValue::size).sum::<usize>() > MAX_PARAMETER_BYTES {
            return None;
        }
        let verdict = self.verdict().filter(|verdict| !matches!(verdict, Verdict::Never))?;
        self.catalog.check_sources_of(&self.named, time).ok()?;
        self.catalog.check_in_step(&self.reads, self.uses_now, time).ok()?;
        let lookup = Planning::Statement.run(|| {
            if let Verdict::Always(program) = verdict {
                let mut binder = Binder::new(&self.catalog, Some(&self.state)).in_zone(&self.zone);
                if let Some(parameters) = binder.typed_parameters(parameters, &self.parameter_types)? {
                    return Lookup::new(program.clone(), &parameters);
                }
            }
            let mut binder = self.binder(parameters);
            binder.time = Some(time);
            binder.transaction_time = Some(now);
            let (bound, _) = bind(&mut binder, &self.statement)?;
            let program = compile::program(&self.catalog, bound, &self.columns);
            program.map_or(Ok(None), |program| Lookup::new(Arc::new(program), &[]))
        });
        lookup.ok()?
    }

    /// `None` if there is no time or memory to reach one now.
    fn verdict(&self) -> Option<&Verdict> {
        self.verdict.get().or_else(|| {
            let verdict = Planning::Statement.run(|| Ok(self.judge())).ok()?;
            Some(self.verdict.get_or_init(|| verdict))
        })
    }

    fn judge(&self) -> Verdict {
        let Statement::Query(query @ Query { as_of: None, .. }) = &self.statement else { return Verdict::Never };
        if self.locks_rows()
            || self.draws_constants
            || self.size_bytes > MAX_PLAN_BYTES
            || !compile::filters_by_a_key(&self.catalog, &self.bound.tree)
        {
            return Verdict::Never;
        }
        if self.uses_now || !query.only_compares_parameters() {
            return Verdict::DependsOnValues;
        }
        match compile::program(&self.catalog, self.bound.clone(), &self.columns) {
            Some(program) => Verdict::Always(Arc::new(program)),
            None if self.parameter_types.is_empty() => Verdict::Never,
            // A value of a wider type than its key is narrowed only once it is known.
            None => Verdict::DependsOnValues,
        }
    }
}

impl Query {
    /// Whether each use of a parameter is an operand of a comparison, perhaps with a cast. Its value then decides no type,
    /// and binding has put nothing else in its place.
    pub fn only_compares_parameters(&self) -> bool {
        let mut uses = 0;
        let mut compared = 0;
        _ = visit_expressions(&*self.query, |expr| {
            compared += compared_operands(expr).into_iter().filter(|operand| is_parameter(operand)).count();
            uses += usize::from(matches!(expr, Expr::Value(_)) && is_parameter(expr));
            ControlFlow::<()>::Continue(())
        });
        uses == compared
    }
}

/// Perhaps with a cast.
pub(super) fn is_parameter(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => is_parameter(inner),
        Expr::Value(value) => matches!(value.value, ast::Value::Placeholder(_)),
        _ => false,
    }
}

/// None, unless `expr` is a comparison.
pub(super) fn compared_operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::BinaryOp { left, op, right } if comparison(op).is_some() => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { list, .. } => list.iter().collect(),
        _ => Vec::new(),
    }
}

impl Lookup {
    /// How many keys a lookup may have, and how many rows it may read. It runs without a break, and is not charged for them.
    pub const MAX_ROWS: usize = 1_000;
    /// Likewise for the size of its keys, of the rows that it reads, and of its answer.
    pub const MAX_BYTES: usize = 256 << 10;

    /// `parameters` are literals of their own types.
    fn new(program: Arc<Program>, parameters: &[Scalar]) -> Result<Option<Self>> {
        let given = |part: &Scalar| match part.as_call()? {
            (&Op::Parameter(index), _) => parameters.get(index).cloned(),
            _ => None,
        };
        let constants = program.constants.iter().map(|constant| Evaluator::constant(&constant.rewrite(&given)));
        let constants = constants.collect::<Result<Vec<_>>>()?;
        let values = |choice: &Vec<usize>| {
            Vec::from_iter(choice.iter().map(|&constant| &constants[constant]).filter(|value| !value.is_null()))
        };
        let choices = Vec::from_iter(program.key.iter().map(values));
        let keys = match choices.iter().any(Vec::is_empty) {
            true => Some(Vec::new()),
            false => product(choices, Self::MAX_ROWS).filter(|keys| Self::is_short(keys)),
        };
        Ok(keys.map(|keys| Self { program, constants, keys }))
    }

    /// Whether `columns` are within [`Self::MAX_BYTES`].
    pub fn is_short(columns: &[ArrayRef]) -> bool {
        let bytes = |column: &ArrayRef| match column.data_type().is_nested() {
            true => column.get_buffer_memory_size(),
            false => text_bytes(column) + column.len() * size_of::<i64>(),
        };
        columns.iter().map(bytes).sum::<usize>() <= Self::MAX_BYTES
    }

    pub fn target(&self) -> &LookupTarget {
        &self.program.target
    }

    /// The columns of its keys, which are distinct. If no key can match, there are no columns.
    pub fn keys(&self) -> &[ArrayRef] {
        &self.keys
    }

    /// The query's answer, given the target's columns of the consolidated rows under the keys, if there are any.
    pub fn answer(&self, found: Option<Updates>) -> Option<RecordBatch> {
        let Some(found) = found else { return Some(RecordBatch::new_empty(self.program.schema.clone())) };
        let add = |rows: usize, &count: &i64| rows.checked_add(count.try_into().ok()?);
        found.diffs.iter().try_fold(0, add).filter(|&rows| rows <= Self::MAX_ROWS)?;
        refusable(|| self.evaluate(&found)).ok().filter(|answer| Self::is_short(answer.columns()))
    }

    fn evaluate(&self, found: &Updates) -> Result<RecordBatch> {
        let Program { read_inputs, constant_inputs, steps, outputs, schema, .. } = &*self.program;
        let read = read_inputs.iter().map(|&column| Ok(found.columns[column].clone()));
        let constants = constant_inputs.iter().map(|&constant| self.constants[constant].to_array_of_size(found.len()));
        let mut rows = Rows { columns: read.chain(constants).collect::<Result<_, _>>()?, count: found.len() };
        rows = rows.repeated(&found.diffs)?;
        for step in steps {
            rows = step.apply(rows)?;
            if rows.count == 0 {
                return Ok(RecordBatch::new_empty(schema.clone()));
            }
        }
        let columns =
            outputs.iter().zip(schema.fields()).map(|(&column, field)| as_promised(&rows.columns[column], field));
        Rows { columns: columns.collect::<Result<_>>()?, count: rows.count }.into_batch(schema)
    }
}
