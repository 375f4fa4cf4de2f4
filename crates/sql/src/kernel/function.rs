//! A kernel, or one of DataFusion's functions that make text, as a function that DataFusion calls within a [`Room`].

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use repr::SqlType;

use super::pattern::too_slow;
use super::room::count_steps;
use super::{Kernel, Room, longest_text_bytes, text_bytes, value_bytes};
use crate::Error;
use crate::functions::{Invocation, Nulls};

/// A processor compares about this many in one step of a search.
const CHARACTERS_PER_STEP: usize = 8;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Function {
    body: Body,
    result: SqlType,
    room: Room,
    /// Says all that its results depend on, since equal names share an arrangement.
    name: String,
    signature: Signature,
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Body {
    Kernel(Kernel),
    Builtin(Arc<Invocation>),
    /// It makes about as much text as it is given.
    Borrowed(Arc<ScalarUDF>),
}

impl Body {
    /// Whatever reads a time from a text may meet the name of a zone there.
    fn may_read_zone_data(&self, result: &SqlType) -> bool {
        use Kernel::{AtZone, Cast, Crossing, FitsClockTime, Read, Zoned, ZonedText};
        let gives_time = result.item().unwrap_or(result).is_temporal();
        match self {
            Self::Kernel(AtZone | Zoned(_) | Crossing(..) | ZonedText | FitsClockTime) => true,
            Self::Kernel(Cast | Read) => gives_time,
            Self::Builtin(call) => call.zone.is_some() || gives_time,
            Self::Kernel(_) | Self::Borrowed(_) => false,
        }
    }
}

impl Function {
    pub fn kernel(kernel: Kernel, result: &SqlType, room: Room) -> Self {
        let labels = if kernel == Kernel::Cast { result.labels() } else { &[] };
        let labels = if labels.is_empty() { String::new() } else { format!(" of {labels:?}") };
        Self::new(format!("{kernel:?} as {result:?}{labels}"), Body::Kernel(kernel), result, room)
    }

    pub fn builtin(call: &Arc<Invocation>, result: &SqlType, room: Room) -> Self {
        Self::new(call.name(result), Body::Builtin(call.clone()), result, room)
    }

    pub fn borrowed(udf: &Arc<ScalarUDF>, result: &SqlType, room: Room) -> Self {
        Self::new(udf.name().to_owned(), Body::Borrowed(udf.clone()), result, room)
    }

    fn new(mut name: String, body: Body, result: &SqlType, room: Room) -> Self {
        if body.may_read_zone_data(result) {
            name = format!("{name} by zones {}", crate::zone_data_version());
        }
        let signature =
            Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], Volatility::Immutable);
        Self { body, result: result.clone(), room, name, signature }
    }

    pub fn call(self, args: Vec<Expr>) -> Expr {
        ScalarUDF::new_from_impl(self).call(args)
    }

    /// `btrim` and its like compare each character that they take off with each that they may.
    fn check_trimming(&self, args: &[ColumnarValue]) -> crate::Result<()> {
        let longest = |arg: &ColumnarValue| match arg {
            ColumnarValue::Scalar(value) => value_bytes(value),
            ColumnarValue::Array(values) => longest_text_bytes(values),
        };
        let total = |arg: &ColumnarValue| {
            if let ColumnarValue::Array(values) = arg { text_bytes(values) } else { longest(arg) }
        };
        match args {
            [text, characters] if self.name.ends_with("trim") => {
                let steps = total(text).saturating_mul(longest(characters) / CHARACTERS_PER_STEP);
                if steps > self.room.search_steps() { Err(too_slow()) } else { count_steps(steps) }
            }
            _ => Ok(()),
        }
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result.arrow())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let nullable = match &self.body {
            Body::Kernel(kernel) => kernel.makes_nulls() || args.arg_fields.iter().any(|field| field.is_nullable()),
            Body::Builtin(call) => {
                call.function.nulls != Nulls::Strict || args.arg_fields.iter().any(|field| field.is_nullable())
            }
            Body::Borrowed(udf) => udf.return_field_from_args(args)?.is_nullable(),
        };
        Ok(Arc::new(Field::new(&self.name, self.result.arrow(), nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let constant = call.number_rows > 0
            && self.body != Body::Kernel(Kernel::Repeated)
            && call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let (rows, mut room) = (if constant { 1 } else { call.number_rows }, self.room);
        // A constant is copied for each row, unless it is a pattern or is for a builtin. Kernels make room for the rest themselves.
        let searches = matches!(self.body, Body::Kernel(kernel) if kernel.searches());
        let is_builtin = matches!(self.body, Body::Builtin(_));
        let copies = |index: usize| if is_builtin || searches && index == 0 { 1 } else { rows };
        let bytes = |(index, arg): (usize, &ColumnarValue)| match (arg, &self.body) {
            (_, Body::Builtin(_)) => 0,
            (ColumnarValue::Scalar(value), _) => value_bytes(value) * copies(index),
            (ColumnarValue::Array(values), Body::Borrowed(_)) => text_bytes(values),
            (ColumnarValue::Array(_), Body::Kernel(_)) => 0,
        };
        room.take(call.args.iter().enumerate().map(bytes).sum()).map_err(Error::raise)?;
        let columns = |args: Vec<ColumnarValue>| {
            args.into_iter().enumerate().map(|(index, arg)| arg.into_array(copies(index))).collect::<Result<Vec<_>>>()
        };
        let result = match &self.body {
            Body::Kernel(kernel) => kernel.apply(&columns(call.args)?, &self.result, self.room),
            Body::Builtin(builtin) => builtin.apply(&columns(call.args)?, rows, &self.result, self.room),
            Body::Borrowed(udf) => {
                self.check_trimming(&call.args).map_err(Error::raise)?;
                return udf.invoke_with_args(call);
            }
        };
        let result = result.map_err(Error::raise)?;
        Ok(if constant { ScalarValue::try_from_array(&result, 0)?.into() } else { result.into() })
    }
}
