//! `nextval` and its kin. A call is evaluated once for each row, on the node that runs the statement.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use sqlparser::tokenizer::Span;

use super::{Binder, Bound, Site, last_name, refuse};
use crate::budget::Planning;
use crate::logical_plan::{Join, JoinKind, Order, Top, Tree};
use crate::scalar::{Column, Evaluator, Op, Scalar, build};
use crate::statement::Cursor;
use crate::{Error, Object, Result, Sequence, SqlState, SqlType, WrittenName, ast};

pub const SEQUENCE_FUNCTIONS: [&str; 4] = ["nextval", "setval", "currval", "lastval"];

/// One session's use of sequences. A call may block while the cluster is asked.
pub trait Sequences: Send + Sync + std::fmt::Debug {
    fn next(&self, sequence: &Object, count: usize) -> Result<Vec<i64>>;

    fn set(&self, sequence: &Object, value: i64, is_called: bool) -> Result<()>;

    /// What the session was last given by `sequence`, or by any.
    fn last(&self, sequence: Option<&Object>) -> Result<i64>;

    /// How far `sequence` has come, which may be further than a transaction's catalog says.
    fn position(&self, sequence: &Object) -> Option<Sequence>;
}

impl Binder<'_> {
    /// A call of one of the [`SEQUENCE_FUNCTIONS`], whose `name` is written at `span`.
    pub(super) fn sequence_function(&mut self, name: &'static str, span: Span, args: &[&ast::Expr]) -> Result<Scalar> {
        let (sequence, rest) = match (name, args) {
            ("lastval", []) => (None, args),
            ("nextval" | "currval", [sequence, rest @ ..]) if rest.is_empty() => (Some(*sequence), rest),
            ("setval", [sequence, rest @ ..]) if (1..=2).contains(&rest.len()) => (Some(*sequence), rest),
            _ => {
                return Err(Error::new(
                    SqlState::UNDEFINED_FUNCTION,
                    format!("{name}() does not take these arguments"),
                ));
            }
        };
        self.effects.uses_sequences = true;
        let sequence = sequence.map(|written| self.sequence_named(span, written)).transpose()?;
        let mut values = Vec::new();
        for (arg, data_type) in rest.iter().zip([SqlType::Int64, SqlType::Boolean]) {
            let value = self.expr(arg)?;
            values.push(self.implicit(value, &data_type)?);
        }
        if matches!(sequence, Some(None)) {
            return Ok(build::null(&SqlType::Int64));
        }
        let signature = Signature::user_defined(Volatility::Volatile);
        let call = Call { name, sequence: sequence.flatten(), sequences: self.sequences.clone(), signature };
        let op = Op::Effect(self.ids.column(name, SqlType::Int64).id, Arc::new(ScalarUDF::new_from_impl(call)));
        Ok(build::call(op, values, SqlType::Int64))
    }

    /// Sorts `rows` before their `outputs` are computed, if those use a sequence.
    pub(super) fn in_order_for(&mut self, rows: Tree, order: &Order, outputs: &[(Column, Scalar)]) -> Tree {
        if order.is_empty() || !self.effects.uses_sequences || !outputs.iter().any(|(_, it)| it.has_effects()) {
            return rows;
        }
        // Rows are ranked by sorting them.
        let rank = Some(self.ids.column("rank", SqlType::Int64));
        Tree::Top { input: Box::new(rows), top: Top { order: order.clone(), rank, ..Top::numbered(&mut self.ids) } }
    }

    /// The one row of the sequence called `name`, if there is one. Its `last_value` is the last that any node has taken.
    pub(super) fn state_of_sequence(&mut self, name: &ast::ObjectName, site: Site) -> Option<Bound> {
        let name = self.session.and(WrittenName::of(name).ok())?;
        self.catalog.relation_on(&name, &self.names.path).err()?;
        let object = self.sequence(&name, site).ok()?;
        let own = self.sequences.as_ref().and_then(|sequences| sequences.position(object));
        let (last_value, is_called) = own.as_ref().or(object.sequence())?.state();
        self.effects.uses_sequences = true;
        self.effects.reads_sequence = true;
        let cells = [build::literal(last_value), build::literal(0_i64), build::boolean(is_called)];
        let row = self.rows(cells.map(|cell| vec![cell]).into());
        let outputs = ["last_value", "log_cnt", "is_called"].map(String::from).into_iter().zip(row.columns).collect();
        Some(Bound { tree: row.tree, outputs, order: Vec::new() })
    }

    /// What is `written` as the first argument of the `function` there. `None` for NULL.
    pub(super) fn sequence_named(&mut self, function: Span, written: &ast::Expr) -> Result<Option<Arc<Object>>> {
        match written {
            ast::Expr::Cast { expr, .. } | ast::Expr::Nested(expr) => self.sequence_named(function, expr),
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if last_name(name) == "pg_get_serial_sequence"
                    && let [Some(table), Some(column)] = Vec::from_iter(list.args.iter().map(plain))[..] =>
            {
                let Some((table, column)) = self.name_in(table)?.zip(self.name_in(column)?) else { return Ok(None) };
                Ok(self.sequence_of_column(&parse_name(&table)?, &column, Site::Computed(function))?.cloned())
            }
            _ => {
                let Some(name) = self.name_in(written)? else { return Ok(None) };
                let site = match written {
                    ast::Expr::Value(literal) => Site::Quoted(literal.span),
                    _ => Site::Computed(function),
                };
                let found = self.sequence(&parse_name(&name)?, site);
                found.map(|it| Some(it.clone())).map_err(|error| Error { sqlstate: SqlState::UNDEFINED_TABLE, ..error })
            }
        }
    }

    /// `None` for NULL, and for a parameter until the statement runs.
    fn name_in(&mut self, written: &ast::Expr) -> Result<Option<String>> {
        let name = self.expr(written)?;
        let name = self.implicit(name, &SqlType::Text)?;
        Ok(self.constant(&name, "a sequence's name")?.and_then(|name| Some(name.try_as_str()??.to_owned())))
    }
}

impl Bound {
    pub fn interleaves_calls(&self) -> bool {
        interleave_calls(self.tree.all_scalars())
    }

    /// Fails if a call has been copied to several places of the plan, where it would give different values,
    /// or if it would set a sequence that PostgreSQL may leave alone.
    pub fn check_effects(&self) -> Result<()> {
        let mut seen = BTreeSet::new();
        let mut is_repeated =
            |part: &Scalar| matches!(part.as_call(), Some((Op::Effect(number, _), _)) if !seen.insert(*number));
        let is_copied = self.tree.all_scalars().any(|scalar| scalar.any(&mut is_repeated));
        let is_uncertain = sets_a_sequence(&self.tree) && self.tree.operators().into_iter().any(may_skip_setting);
        refuse(&[
            (is_copied, "a sequence's function in a query that is used more than once"),
            (is_uncertain, "setval() in a subquery whose rows may not be needed"),
        ])
    }
}

pub(super) fn sets_a_sequence(tree: &Tree) -> bool {
    let mut is_setval = |part: &Scalar| matches!(part.as_call(), Some((Op::Effect(_, it), _)) if it.name() == "setval");
    tree.all_scalars().any(|scalar| scalar.any(&mut is_setval))
}

/// Whether `operator` may have no use for an input that sets a sequence. Here every input runs.
fn may_skip_setting(operator: &Tree) -> bool {
    match operator {
        Tree::Filter { input, predicates } => match &**input {
            // The call is part of the condition.
            Tree::Map { input: below, .. } if !predicates.iter().any(|it| it.uses_only(&below.columns())) => {
                sets_a_sequence(below)
            }
            _ => sets_a_sequence(input),
        },
        Tree::Top { input, top } => top.limit.is_some() && !is_single(input) && sets_a_sequence(input),
        Tree::Join(join) => {
            sets_a_sequence(&join.right) && !has_a_row(&join.left) || sets_a_sequence(&join.left) && !keeps_left(join)
        }
        _ => false,
    }
}

/// Whether it has one whatever the tables hold.
fn has_a_row(tree: &Tree) -> bool {
    match tree {
        Tree::Rows { rows, .. } => !rows.is_empty(),
        Tree::Reduce { input, keys, .. } => keys.is_empty() || has_a_row(input),
        Tree::Map { input, .. } | Tree::Window { input, .. } => has_a_row(input),
        Tree::Top { input, top } => top.offset == 0 && top.limit != Some(0) && has_a_row(input),
        Tree::Join(join) => keeps_left(join) && has_a_row(&join.left),
        _ => false,
    }
}

/// Whether it has at most one row.
fn is_single(tree: &Tree) -> bool {
    match tree {
        Tree::Rows { rows, .. } => rows.len() < 2,
        Tree::Reduce { keys, .. } => keys.is_empty(),
        Tree::Map { input, .. } => is_single(input),
        _ => false,
    }
}

fn keeps_left(join: &Join) -> bool {
    match join.kind {
        JoinKind::Left | JoinKind::Full | JoinKind::Mark(_) => true,
        JoinKind::Inner => join.on.is_empty() && has_a_row(&join.right),
        JoinKind::Semi | JoinKind::Anti => false,
    }
}

/// Whether what one call gives may depend on another, so that a row must make all its calls before the next makes any.
fn interleave_calls<'a>(scalars: impl IntoIterator<Item = &'a Scalar>) -> bool {
    let mut sequences = Vec::new();
    for scalar in scalars {
        scalar.any(&mut |part| {
            if let Some((Op::Effect(_, function), _)) = part.as_call() {
                let call = function.inner().downcast_ref::<Call>();
                sequences.push(call.and_then(|call| Some(call.sequence.as_ref()?.id)));
            }
            false
        });
    }
    sequences.sort();
    sequences.windows(2).any(|pair| pair[0].is_none() || pair[0] == pair[1])
}

/// Computes new columns for `rows`, with the calls of sequences in the order that an `INSERT` makes them in.
pub fn evaluate_in_order(values: &[Scalar], rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    let compile = |value| Planning::Statement.run(|| Evaluator::new(value, rows.schema_ref()));
    let evaluators = values.iter().map(compile).collect::<Result<Vec<_>>>()?;
    let evaluate = |rows: &RecordBatch| evaluators.iter().map(|it| it.evaluate(rows)).collect::<Result<Vec<_>>>();
    if rows.num_rows() < 2 || !interleave_calls(values) {
        return evaluate(rows);
    }
    let by_row = (0..rows.num_rows()).map(|row| evaluate(&rows.slice(row, 1))).collect::<Result<Vec<_>>>()?;
    let column = |at: usize| Ok(arrow::compute::concat(&Vec::from_iter(by_row.iter().map(|row| &*row[at])))?);
    (0..values.len()).map(column).collect()
}

fn plain(arg: &ast::FunctionArg) -> Option<&ast::Expr> {
    if let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) = arg { Some(value) } else { None }
}

fn parse_name(text: &str) -> Result<WrittenName> {
    Cursor::over(text, |cursor| cursor.name())
}

#[derive(Debug)]
struct Call {
    name: &'static str,
    sequence: Option<Arc<Object>>,
    sequences: Option<Arc<dyn Sequences>>,
    signature: Signature,
}

impl Call {
    fn evaluate(&self, call: ScalarFunctionArgs) -> Result<Int64Array> {
        let rows = call.number_rows;
        let no_session = || Error::unsupported(format!("{}() outside a statement of a session", self.name));
        let sequences = self.sequences.as_ref().ok_or_else(no_session)?;
        Ok(match (self.name, self.sequence.as_deref()) {
            _ if rows == 0 => Int64Array::new_null(0),
            ("nextval", Some(sequence)) => sequences.next(sequence, rows)?.into(),
            ("setval", Some(sequence)) => {
                let args = call.args.iter().map(|arg| arg.to_array(rows)).collect::<Result<Vec<_>, _>>()?;
                let set = |(row, value): (usize, Option<i64>)| {
                    let flags = args.get(1).map(|flags| flags.as_boolean());
                    let is_called = flags.map_or(Some(true), |flags| flags.slice(row, 1).iter().next().flatten());
                    value
                        .zip(is_called)
                        .map(|(value, called)| sequences.set(sequence, value, called).map(|()| value))
                        .transpose()
                };
                args[0].as_primitive::<Int64Type>().iter().enumerate().map(set).collect::<Result<_>>()?
            }
            (_, sequence) => Int64Array::from_value(sequences.last(sequence)?, rows),
        })
    }
}

impl ScalarUDFImpl for Call {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, given: &[DataType]) -> datafusion::common::Result<Vec<DataType>> {
        Ok(given.to_vec())
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::common::Result<DataType> {
        Ok(DataType::Int64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion::common::Result<ColumnarValue> {
        Ok(ColumnarValue::Array(Arc::new(self.evaluate(call).map_err(Error::raise)?)))
    }
}

/// The number beside it tells calls apart.
impl PartialEq for Call {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Call {}

impl Hash for Call {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}
