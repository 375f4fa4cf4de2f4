//! Typed expressions over the columns of one row.
//!
//! A [`Scalar`] needs no further coercion: every conversion in it is explicit, and [`build`] has folded its constants.
//! Two that are equal compute the same thing, which is how `GROUP BY` finds its keys and views find what they share.
//!
//! A kernel is told the SQL type of its result, but sees only the Arrow types of its arguments. Where types that share
//! an Arrow type differ in an operation, [`build`] therefore chooses a kernel for each.

pub mod build;
mod compile;
mod metered;
mod opaque;
mod order;
mod short_circuit;
pub mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Operator, ScalarUDF};
use repr::SqlType;
use serde::{Deserialize, Serialize};

pub use compile::{Evaluator, batch_of, builtin, may_be_long, may_search, schema_of};

use crate::functions::{Internal, Invocation, Nulls};
use crate::kernel::Kernel;
use crate::{budget, types};

/// No expression is deeper, so every recursion over one has a bound, whoever made it and on whichever thread.
const MAX_DEPTH: u32 = 600;
/// Nor has any more parts, each counted as often as it occurs.
const MAX_PARTS: u32 = 1_000_000;

/// A column of some stage of a query. It keeps its id in every stage that passes it on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Column {
    pub id: usize,
    /// For `EXPLAIN` only.
    pub name: Arc<str>,
    pub data_type: SqlType,
}

pub type Columns = BTreeSet<Column>;

impl Column {
    /// The column at `index` of a batch.
    pub fn at(index: usize, data_type: &SqlType) -> Self {
        Self { id: index, name: format!("#{index}").into(), data_type: data_type.clone() }
    }

    pub fn scalar(&self) -> Scalar {
        Scalar::Column(self.clone())
    }
}

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub enum Scalar {
    Column(Column),
    Literal(#[serde(with = "wire::value")] ScalarValue, SqlType),
    Call(Arc<Call>),
}

/// Comparing is a step of planning.
impl PartialEq for Scalar {
    fn eq(&self, other: &Self) -> bool {
        budget::step();
        match (self, other) {
            (Self::Column(a), Self::Column(b)) => a == b,
            (Self::Literal(a, a_type), Self::Literal(b, b_type)) => a == b && a_type == b_type,
            (Self::Call(a), Self::Call(b)) => a == b,
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    depth: u32,
    parts: u32,
    pub op: Op,
    pub args: Vec<Scalar>,
    pub data_type: SqlType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// An argument that can fail is evaluated only for rows that those before it leave undecided. So too for `Or`.
    And,
    Or,
    Not,
    IsNull,
    /// Pairs of a condition and a result, then the result if none holds.
    Case,
    Coalesce,
    /// A value, then the literals to look for it among.
    In,
    /// An operator that means in DataFusion what it does in PostgreSQL, on two arguments of one type.
    Infix(#[serde(with = "wire::operator")] Operator),
    Kernel(Kernel),
    Function(#[serde(with = "wire::function")] Arc<ScalarUDF>),
    /// The time, while it is not known: in a view, or in a statement that is being prepared. The type is `TIMESTAMPTZ`.
    Now,
    /// One call of `random()`, numbered. Its copies have the same number, and must give the same value for one row.
    /// If it has arguments, its value is a hash of them.
    Random(usize),
    /// A parameter of a statement that is being prepared.
    Parameter(usize),
    /// A quoted literal whose type is not decided yet.
    Quoted(String),
    /// A number that no decimal holds exactly. Its type is not decided yet.
    Numeral(String),
    /// One of the table of functions.
    Builtin(Arc<Invocation>),
    /// Its argument as another type of text. If it is `open`, it is a parameter that may be of any.
    #[serde(skip)]
    Relabel {
        open: bool,
    },
    /// One call of a function that changes a sequence or reads one, numbered as [`Self::Random`] is.
    #[serde(skip)]
    Effect(usize, Arc<ScalarUDF>),
}

impl Scalar {
    /// A call as it is given. Too large a one ends the planning.
    fn call(op: Op, args: Vec<Self>, data_type: SqlType) -> Self {
        budget::step();
        let size = |arg: &Self| if let Self::Call(call) = arg { (call.depth, call.parts) } else { (0, 1) };
        let depth = 1 + args.iter().map(|arg| size(arg).0).max().unwrap_or(0);
        let parts = args.iter().map(|arg| size(arg).1).fold(1, u32::saturating_add);
        if depth > MAX_DEPTH || parts > MAX_PARTS {
            budget::give_up(crate::Error::too_complex());
        }
        Self::Call(Arc::new(Call { depth, parts, op, args, data_type }))
    }

    pub fn data_type(&self) -> SqlType {
        budget::step();
        match self {
            Self::Column(column) => column.data_type.clone(),
            Self::Literal(_, data_type) => data_type.clone(),
            Self::Call(call) => call.data_type.clone(),
        }
    }

    pub fn is_text(&self) -> bool {
        match self {
            Self::Column(column) => column.data_type.is_text(),
            Self::Literal(_, data_type) => data_type.is_text(),
            Self::Call(call) => call.data_type.is_text(),
        }
    }

    pub fn as_column(&self) -> Option<&Column> {
        if let Self::Column(column) = self { Some(column) } else { None }
    }

    pub fn as_literal(&self) -> Option<&ScalarValue> {
        if let Self::Literal(value, _) = self { Some(value) } else { None }
    }

    /// The text of a literal, whether or not its type is decided.
    pub fn as_text(&self) -> Option<&str> {
        match self.as_call() {
            Some((Op::Quoted(text), _)) => Some(text),
            _ => self.unmarked().as_literal().filter(|_| self.is_text())?.try_as_str().flatten(),
        }
    }

    /// Whether it is a quoted literal or a parameter whose type is not decided yet.
    pub fn is_open_text(&self) -> bool {
        self.data_type() == SqlType::Unknown && self.as_literal().is_none()
    }

    /// This text within an [`Op::Relabel`].
    pub fn marked(self, text_type: Option<SqlType>) -> Self {
        Self::call(Op::Relabel { open: text_type.is_none() }, vec![self], text_type.unwrap_or(SqlType::Text))
    }

    /// This value without an [`Op::Relabel`] around it.
    pub fn unmarked(&self) -> &Self {
        if let Some((Op::Relabel { .. }, [value])) = self.as_call() { value } else { self }
    }

    /// The same with none inside it either.
    pub fn without_marks(&self) -> Self {
        self.rewrite(&|part| {
            matches!(part.as_call(), Some((Op::Relabel { .. }, _))).then(|| part.unmarked().without_marks())
        })
    }

    pub fn as_call(&self) -> Option<(&Op, &[Scalar])> {
        if let Self::Call(call) = self { Some((&call.op, &call.args)) } else { None }
    }

    /// The value that this is the sort key of, if that is held as text.
    pub fn sort_keyed(&self) -> Option<&Scalar> {
        match self.as_call()? {
            (Op::Kernel(Kernel::SortKey), [value]) => Some(value),
            (Op::Builtin(call), [value]) if call.function == Internal::SortKey.function() => Some(value),
            _ => None,
        }
    }

    /// The operator and its operands, then the same said the other way round.
    pub fn comparisons(&self) -> Vec<(&Scalar, Operator, &Scalar)> {
        match self.as_call() {
            Some((Op::Infix(operator), [left, right])) if is_comparison(*operator) => {
                vec![(left, *operator, right), (right, operator.swap().unwrap_or(*operator), left)]
            }
            _ => Vec::new(),
        }
    }

    /// Whether `test` holds for this expression or any inside it.
    pub fn any(&self, test: &mut impl FnMut(&Scalar) -> bool) -> bool {
        budget::step();
        test(self) || self.as_call().is_some_and(|(_, args)| args.iter().any(|arg| arg.any(test)))
    }

    fn has_op(&self, test: impl Fn(&Op) -> bool) -> bool {
        self.any(&mut |part| part.as_call().is_some_and(|(op, _)| test(op)))
    }

    pub fn columns(&self) -> Columns {
        let mut columns = Columns::new();
        self.any(&mut |part| {
            columns.extend(part.as_column().cloned());
            false
        });
        columns
    }

    pub fn uses_any(&self, columns: &Columns) -> bool {
        self.any(&mut |part| part.as_column().is_some_and(|column| columns.contains(column)))
    }

    pub fn uses_only(&self, columns: &Columns) -> bool {
        !self.any(&mut |part| part.as_column().is_some_and(|column| !columns.contains(column)))
    }

    /// Replaces the outermost parts for which `replacement` has one.
    pub fn rewrite(&self, replacement: &impl Fn(&Scalar) -> Option<Scalar>) -> Self {
        budget::step();
        replacement(self).unwrap_or_else(|| match self {
            Self::Call(call) => {
                let args = call.args.iter().map(|arg| arg.rewrite(replacement)).collect();
                Self::call(call.op.clone(), args, call.data_type.clone())
            }
            _ => self.clone(),
        })
    }

    pub fn substitute(&self, definitions: &BTreeMap<Column, Scalar>) -> Self {
        self.rewrite(&|part| definitions.get(part.as_column()?).cloned())
    }

    /// The expressions that this is the `AND` of.
    pub fn conjuncts(&self) -> Vec<Scalar> {
        match self.as_call() {
            Some((Op::And, args)) => args.iter().flat_map(Self::conjuncts).collect(),
            _ if *self == build::boolean(true) => Vec::new(),
            _ => vec![self.clone()],
        }
    }

    /// Whether it may leave a part of itself unevaluated for some rows.
    pub fn has_branches(&self) -> bool {
        self.has_op(|op| matches!(op, Op::Case | Op::Coalesce | Op::And | Op::Or))
    }

    pub fn has_parameter(&self) -> bool {
        self.has_op(|op| matches!(op, Op::Parameter(_)))
    }

    pub fn uses_now(&self) -> bool {
        self.has_op(|op| *op == Op::Now)
    }

    /// The expression with `now` in the place of `now()`.
    pub fn at_time(&self, now: &Scalar) -> Self {
        self.rewrite(&|part| matches!(part.as_call(), Some((Op::Now, _))).then(|| now.clone()))
    }

    /// Whether it may differ between two evaluations for one row, which only `random()` does.
    pub fn is_volatile(&self) -> bool {
        self.has_op(|op| matches!(op, Op::Random(_) | Op::Effect(..)))
    }

    pub fn has_effects(&self) -> bool {
        self.has_op(|op| matches!(op, Op::Effect(..)))
    }

    pub fn can_fail(&self) -> bool {
        self.any(&mut |part| match part.as_call() {
            Some((Op::Kernel(Kernel::Cast), [value])) => !types::always_converts(&value.data_type(), &part.data_type()),
            Some((Op::Kernel(Kernel::SortKey | Kernel::PackNumeric | Kernel::IsInfinite | Kernel::Digest), _)) => false,
            Some((Op::Builtin(call), _)) => call.function.can_fail,
            Some((Op::Kernel(_) | Op::Function(_) | Op::Effect(..) | Op::Random(_), _)) => true,
            Some((Op::Infix(operator), _)) => REGEX_OPERATORS.contains(operator),
            _ => false,
        })
    }

    /// Whether it may be NULL in a row in which none of `non_null` is.
    pub fn is_nullable(&self, non_null: &Columns) -> bool {
        let Self::Call(call) = self else {
            return self.as_literal().map_or_else(|| !self.uses_any(non_null), ScalarValue::is_null);
        };
        let mut args = call.args.iter();
        match call.op {
            Op::IsNull | Op::Now | Op::Infix(Operator::IsNotDistinctFrom) => false,
            Op::Function(_) | Op::Parameter(_) => true,
            Op::Builtin(ref call) if call.function.nulls != Nulls::Strict => true,
            Op::Kernel(kernel) if kernel.makes_nulls() => true,
            Op::Coalesce => args.all(|arg| arg.is_nullable(non_null)),
            Op::Case => args.skip(1).step_by(2).chain(call.args.last()).any(|arg| arg.is_nullable(non_null)),
            _ => args.any(|arg| arg.is_nullable(non_null)),
        }
    }

    /// Columns each of which makes this NULL by being NULL.
    fn strict_columns(&self) -> Columns {
        match self.as_call() {
            None => self.columns(),
            Some((Op::Infix(Operator::IsNotDistinctFrom), _)) => Columns::new(),
            Some((Op::Infix(_) | Op::Not | Op::Kernel(Kernel::Arithmetic(_)), args)) => {
                args.iter().flat_map(Self::strict_columns).collect()
            }
            Some((Op::Builtin(call), args)) if call.function.nulls != Nulls::Lenient => {
                args.iter().flat_map(Self::strict_columns).collect()
            }
            Some((Op::Kernel(_), [.., value]) | (Op::In, [value, ..])) => value.strict_columns(),
            _ => Columns::new(),
        }
    }

    /// Columns that are not NULL in any row for which this is true.
    pub fn proves_non_null(&self) -> Columns {
        match self.as_call() {
            Some((Op::And, args)) => args.iter().flat_map(Self::proves_non_null).collect(),
            Some((Op::Or, args)) => args.iter().map(Self::proves_non_null).reduce(|a, b| &a & &b).unwrap_or_default(),
            Some((Op::Not, [negated])) => match negated.as_call() {
                Some((Op::IsNull, [value])) => value.strict_columns(),
                _ => self.strict_columns(),
            },
            _ => self.strict_columns(),
        }
    }
}

const REGEX_OPERATORS: [Operator; 2] = [Operator::RegexMatch, Operator::RegexIMatch];

fn is_comparison(operator: Operator) -> bool {
    use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq, NotEq};
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsNotDistinctFrom)
}

/// The items with `separator` between them.
pub fn listed(items: impl IntoIterator<Item = impl fmt::Display>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

impl fmt::Display for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl fmt::Display for Scalar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        budget::step();
        let call = match self {
            Self::Column(column) => return column.fmt(f),
            Self::Literal(value, _) if value.is_null() => return f.write_str("NULL"),
            Self::Literal(value, data_type) => {
                let text = Evaluator::cast(value, &SqlType::Text).unwrap_or_else(|_| value.clone());
                let quote = if data_type.is_numeric() || *data_type == SqlType::Boolean { "" } else { "'" };
                return write!(f, "{quote}{text}{quote}");
            }
            Self::Call(call) => call,
        };
        match (&call.op, &call.args[..]) {
            (Op::And, args) => write!(f, "({})", listed(args, " AND ")),
            (Op::Or, args) => write!(f, "({})", listed(args, " OR ")),
            (Op::Not, [value]) => write!(f, "NOT {value}"),
            (Op::IsNull, [value]) => write!(f, "({value} IS NULL)"),
            (Op::In, [value, list @ ..]) => write!(f, "({value} IN ({}))", listed(list, ", ")),
            (Op::Infix(operator), [left, right]) => write!(f, "({left} {operator} {right})"),
            (Op::Kernel(Kernel::Arithmetic(op)), [left, right]) => write!(f, "({left} {} {right})", op.symbol()),
            (Op::Kernel(Kernel::Cast), [value]) => write!(f, "{value}::{}", call.data_type),
            (Op::Kernel(kernel), args) => write!(f, "{}({})", format!("{kernel:?}").to_lowercase(), listed(args, ", ")),
            (Op::Function(udf) | Op::Effect(_, udf), args) => write!(f, "{}({})", udf.name(), listed(args, ", ")),
            (Op::Builtin(call), [left, right]) if call.function.is_operator() => {
                write!(f, "({left} {} {right})", call.function.name)
            }
            (Op::Builtin(call), args) => write!(f, "{}({})", call.function.name, listed(args, ", ")),
            (Op::Relabel { .. }, [value]) => value.fmt(f),
            (Op::Random(_), _) => f.write_str("random()"),
            (Op::Parameter(index), _) => write!(f, "${}", index + 1),
            (op, args) => write!(f, "{}({})", format!("{op:?}").to_lowercase(), listed(args, ", ")),
        }
    }
}
