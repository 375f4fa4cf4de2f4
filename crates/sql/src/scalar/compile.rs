//! Hands expressions to DataFusion, which evaluates them a column at a time.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{Expr, Operator, ScalarUDF};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr, expressions as physical};
use repr::SqlType;

use super::metered::Metered;
use super::short_circuit::{Connective, ShortCircuit};
use super::{Call, Column, Columns, Op, Scalar};
use crate::kernel::{Function, Kernel, Room, Syntax, convert, value_bytes};
use crate::{Error, Result, budget, types};

/// A text of this length is not worth counting, even in every row of a batch.
pub(super) const SHORT_TEXT_BYTES: usize = 4 << 10;

/// One of DataFusion's own scalar functions.
pub fn builtin(name: &str) -> Option<Arc<ScalarUDF>> {
    static BY_NAME: LazyLock<HashMap<String, Arc<ScalarUDF>>> = LazyLock::new(|| {
        let functions = datafusion::functions::all_default_functions();
        let names = |udf: &Arc<ScalarUDF>| [udf.aliases(), &[udf.name().to_owned()]].concat();
        functions.iter().flat_map(|udf| names(udf).into_iter().map(|name| (name, udf.clone()))).collect()
    });
    BY_NAME.get(name).cloned()
}

/// The schema under which DataFusion knows these columns.
pub fn schema_of<'a>(columns: impl IntoIterator<Item = &'a Column>) -> SchemaRef {
    let field = |column: &Column| Field::new(column.field_name(), column.data_type.arrow(), true);
    Arc::new(Schema::new(columns.into_iter().map(field).collect::<Vec<_>>()))
}

/// Literal rows as a batch.
pub fn batch_of(columns: &[Column], rows: &[Vec<ScalarValue>]) -> Result<RecordBatch> {
    let array = |index: usize| ScalarValue::iter_to_array(rows.iter().map(|row| row[index].clone()));
    let arrays = (0..columns.len()).map(array).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(schema_of(columns), arrays, &options)?)
}

impl Column {
    pub fn field_name(&self) -> String {
        format!("#{}", self.id)
    }

    pub fn expr(&self) -> Expr {
        Expr::Column(datafusion::common::Column::new_unqualified(self.field_name()))
    }
}

impl Scalar {
    /// Compiles an expression whose columns are in `schema`, under their [`Column::field_name`]s.
    pub fn physical(&self, schema: &SchemaRef, room: Room) -> Result<Compiled> {
        let mut searches = 0;
        self.any(&mut |part| {
            searches += usize::from(part.as_call().is_some_and(|(op, _)| may_search(op)));
            false
        });
        Compiler { schema, room: room.shared_by(searches) }.for_each_row(self, true)
    }
}

type Compiled = Arc<dyn PhysicalExpr>;

/// Each part of an expression is compiled once, and is evaluated at most once for a row.
struct Compiler<'a> {
    schema: &'a SchemaRef,
    room: Room,
}

impl Compiler<'_> {
    /// DataFusion would copy a long constant for each row without asking for room.
    fn for_each_row(&self, scalar: &Scalar, is_root: bool) -> Result<Compiled> {
        let is_short = scalar.as_literal().is_some_and(|value| value_bytes(value) <= SHORT_TEXT_BYTES);
        if !may_be_long(&scalar.data_type()) || is_short || !scalar.uses_only(&Columns::new()) {
            return self.compile(scalar, is_root);
        }
        self.compile(&Scalar::call(Op::Kernel(Kernel::Repeated), vec![scalar.clone()], scalar.data_type()), is_root)
    }

    fn compile(&self, scalar: &Scalar, is_root: bool) -> Result<Compiled> {
        budget::step();
        let call = match scalar {
            Scalar::Column(column) => return Ok(physical::col(&column.field_name(), self.schema)?),
            Scalar::Literal(value, _) => return Ok(Arc::new(physical::Literal::new(value.clone()))),
            Scalar::Call(call) => call,
        };
        let picks_one = matches!(call.op, Op::Case | Op::Coalesce);
        let arg = |arg| if picks_one { self.for_each_row(arg, false) } else { self.compile(arg, false) };
        let args = call.args.iter().map(arg).collect::<Result<Vec<_>>>()?;
        let nullable = args.iter().map(|arg| arg.nullable(self.schema)).collect::<Result<Vec<_>, _>>()?;
        let field = |nullable| Arc::new(Field::new("", call.data_type.arrow(), nullable));
        let (inner, field) = match call.op {
            Op::And => short_circuit(Connective::And, call, args, field(nullable.contains(&true))),
            Op::Or => short_circuit(Connective::Or, call, args, field(nullable.contains(&true))),
            Op::Coalesce => short_circuit(Connective::Coalesce, call, args, field(!nullable.contains(&false))),
            Op::Case => {
                let mut results = nullable.iter().skip(1).step_by(2).chain(nullable.last());
                (self.apply(scalar, call, args)?, field(results.any(|&nullable| nullable)))
            }
            _ => {
                let inner = self.apply(scalar, call, args)?;
                let nullable = inner.nullable(self.schema)?;
                (inner, field(nullable))
            }
        };
        Ok(Arc::new(Metered {
            call: inner,
            field,
            room: self.room,
            is_root,
            reads_text: call.args.iter().any(|arg| arg.as_column().is_some() && may_be_long(&arg.data_type())),
            selects_rows: picks_one || matches!(call.op, Op::And | Op::Or),
        }))
    }

    fn apply(&self, scalar: &Scalar, call: &Call, args: Vec<Compiled>) -> Result<Compiled> {
        let kernel = |kernel, args| self.function(Function::kernel(kernel, &call.data_type, self.room).into(), args);
        Ok(match (&call.op, &args[..]) {
            (Op::Not, [value]) => physical::not(value.clone())?,
            (Op::IsNull, [value]) => physical::is_null(value.clone())?,
            (Op::Case, [otherwise]) => otherwise.clone(),
            (Op::Case, [pairs @ .., otherwise]) => {
                let arms = pairs.chunks_exact(2).map(|pair| (pair[0].clone(), pair[1].clone()));
                physical::case(None, arms.collect(), Some(otherwise.clone()))?
            }
            (Op::In, [value, list @ ..]) => physical::in_list(value.clone(), list.to_vec(), &false, self.schema)?,
            (Op::Infix(Operator::StringConcat), _) => kernel(Kernel::Concatenate, args)?,
            (Op::Infix(operator), [text, pattern]) if let Some(syntax) = syntax_of(*operator) => {
                kernel(Kernel::Matches(syntax), vec![pattern.clone(), text.clone()])?
            }
            (Op::Infix(operator), [left, right]) => {
                physical::binary(left.clone(), *operator, right.clone(), self.schema)?
            }
            (Op::Kernel(Kernel::Cast), [value]) if widens_integer(&call.args[0].data_type(), &call.data_type) => {
                physical::cast(value.clone(), self.schema, call.data_type.arrow())?
            }
            (Op::Builtin(builtin), _) => {
                self.function(Function::builtin(builtin, &call.data_type, self.room).into(), args)?
            }
            (&Op::Kernel(which), _) => kernel(which, args)?,
            (Op::Function(udf), _)
                if call.args.iter().any(|arg| arg.data_type().arrow().is_string())
                    && call.data_type.arrow().is_string() =>
            {
                self.function(Function::borrowed(udf, &call.data_type, self.room).into(), args)?
            }
            (Op::Function(udf) | Op::Effect(_, udf), _) => self.function(ScalarUDF::clone(udf), args)?,
            (Op::Random(_), []) => self.function(ScalarUDF::clone(&datafusion::functions::math::random()), args)?,
            _ => return Err(Error::internal(format!("{scalar} has no value yet"))),
        })
    }

    fn function(&self, function: ScalarUDF, args: Vec<Compiled>) -> Result<Compiled> {
        static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);
        Ok(Arc::new(ScalarFunctionExpr::try_new(Arc::new(function), args, self.schema, OPTIONS.clone())?))
    }
}

fn short_circuit(
    connective: Connective,
    call: &Call,
    operands: Vec<Compiled>,
    field: FieldRef,
) -> (Compiled, FieldRef) {
    let can_fail = call.args.iter().map(Scalar::can_fail).collect();
    (Arc::new(ShortCircuit { connective, operands, can_fail, field: field.clone() }), field)
}

/// How the operator reads its pattern, if it has one.
pub fn syntax_of(operator: Operator) -> Option<Syntax> {
    use Operator::{ILikeMatch, LikeMatch, RegexIMatch, RegexMatch};
    let is_like = matches!(operator, LikeMatch | ILikeMatch);
    let syntax = Syntax { is_like, ignores_case: matches!(operator, ILikeMatch | RegexIMatch) };
    (is_like || matches!(operator, RegexMatch | RegexIMatch)).then_some(syntax)
}

pub fn may_search(op: &Op) -> bool {
    match op {
        Op::Infix(operator) => syntax_of(*operator).is_some(),
        Op::Kernel(kernel) => kernel.searches(),
        Op::Function(udf) => udf.name().ends_with("trim"),
        _ => false,
    }
}

pub fn may_be_long(data_type: &SqlType) -> bool {
    data_type.is_text() || *data_type == SqlType::Bytea || data_type.is_held_as_printed() && !data_type.is_numeric()
}

fn widens_integer(from: &SqlType, to: &SqlType) -> bool {
    from.is_integer() && to.is_integer() && types::always_converts(from, to)
}

/// A compiled expression over the columns of a batch.
#[derive(Debug)]
pub struct Evaluator(Arc<dyn PhysicalExpr>);

impl Evaluator {
    pub fn new(scalar: &Scalar, schema: &SchemaRef) -> Result<Self> {
        scalar.physical(schema, Room::ONE_OFF).map(Self)
    }

    pub fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        Ok(self.0.evaluate(batch)?.into_array(batch.num_rows())?)
    }

    /// The value of an expression that uses no column. It is the same on every node, whatever its memory.
    pub fn constant(scalar: &Scalar) -> Result<ScalarValue> {
        Self::constant_within(scalar, Room::VIEW)
    }

    pub(super) fn constant_within(scalar: &Scalar, room: Room) -> Result<ScalarValue> {
        let array = match scalar.as_call() {
            None if let Some(value) = scalar.as_literal() => return Ok(value.clone()),
            Some((Op::Kernel(kernel), args)) => {
                let args = args.iter().map(|arg| Ok(Self::constant_within(arg, room)?.to_array()?));
                kernel.apply(&args.collect::<Result<Vec<_>>>()?, &scalar.data_type(), room)?
            }
            _ => {
                let (schema, options) = (schema_of([]), RecordBatchOptions::new().with_row_count(Some(1)));
                let one_row = RecordBatch::try_new_with_options(schema.clone(), Vec::new(), &options)?;
                Self(scalar.physical(&schema, room)?).evaluate(&one_row)?
            }
        };
        Ok(ScalarValue::try_from_array(&array, 0)?)
    }

    pub fn cast(value: &ScalarValue, to: &SqlType) -> Result<ScalarValue> {
        if SqlType::of(&value.data_type()) == to.or_plain_text() {
            return Ok(value.clone());
        }
        Ok(ScalarValue::try_from_array(&convert(&value.to_array()?, to)?, 0)?)
    }
}
