//! Scalar functions. DataFusion's are used where they mean what PostgreSQL's do, and the others are built from parts.

use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Operator, ReturnFieldArgs};
use repr::SqlType;

use super::call::CallClauses;
use super::literal::refuse_numerals;
use super::{Binder, refuse};
use crate::functions::Builtin;
use crate::kernel::decimal::Decimal;
use crate::kernel::{Arithmetic, Fill, Kernel, Limit, Math};
use crate::scalar::{Op, Scalar, build, builtin, listed};
use crate::types::{self, Declared, Digits};
use crate::{Error, Result, SqlState, ast};

/// DataFusion's functions that need nothing but their arguments' types decided: `t` is text, `i` a whole number and
/// `f` a float. The last ones may be left out where DataFusion allows. Those that are a [`Math`] take only their types
/// from here.
const BORROWED: &[(&str, &[&str])] = &[
    ("", &["pi"]),
    ("t", &["ascii", "bit_length", "char_length", "character_length", "initcap", "length", "lower", "md5"]),
    ("t", &["octet_length", "reverse", "upper"]),
    ("tt", &["btrim", "ltrim", "rtrim", "starts_with", "strpos"]),
    ("ttt", &["translate"]),
    ("ti", &["left", "right"]),
    ("ttii", &["overlay"]),
    ("i", &["chr", "to_hex"]),
    ("ii", &["gcd", "lcm"]),
    ("f", &["acos", "asin", "atan", "cbrt", "cos", "cosh", "degrees", "exp", "ln", "log10", "radians", "sin"]),
    ("f", &["acosh", "asinh", "atanh", "cot", "sinh", "sqrt", "tan", "tanh"]),
    ("ff", &["atan2", "log", "pow", "power"]),
];

impl Binder<'_> {
    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Scalar> {
        if let ast::FunctionArguments::Subquery(query) = &function.args
            && super::last_name(&function.name) == "array"
        {
            return self.array_of_subquery(query);
        }
        let call = CallClauses::of(function)?;
        match (call.over, call.name.as_str()) {
            (Some(over), _) => self.window(&call, over),
            (None, name) if super::aggregate::is_aggregate(name) => self.aggregate(&call),
            (None, "generate_series") => self.listed_series(call.plain_args()?),
            (None, "grouping") => self.grouping_bits(call.plain_args()?),
            (None, name @ "coalesce") => {
                self.without_series("COALESCE", |binder| binder.call_with(name, arguments(call.plain_args()?)?))
            }
            (None, name) if let Some(builtin) = Builtin::named(name).first() => {
                let args = self.builtin_arguments(builtin, call.plain_args()?)?;
                if builtin.returns_rows() { self.listed_rows(name, &args) } else { self.call(name, args) }
            }
            (None, name) => self.call_with(name, arguments(call.plain_args()?)?),
        }
    }

    /// Functions that have a syntax of their own.
    pub(super) fn spelled_function(&mut self, expr: &ast::Expr) -> Result<Scalar> {
        use ast::{CeilFloorKind::DateTimeField, DateTimeField::NoDateTime, Expr, TrimWhereField};
        match expr {
            Expr::Ceil { expr, field: DateTimeField(NoDateTime) } => self.call_with("ceil", [&**expr]),
            Expr::Floor { expr, field: DateTimeField(NoDateTime) } => self.call_with("floor", [&**expr]),
            Expr::Position { expr, r#in } => self.call_with("strpos", [&**r#in, expr]),
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => self
                .call_with("overlay", [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref())),
            Expr::Substring { expr, substring_from, substring_for, shorthand, special: _ } => {
                let one = Expr::value(ast::Value::Number("1".to_owned(), false));
                let start = substring_from.as_deref().unwrap_or(&one);
                self.call_with(
                    if *shorthand { "substr" } else { "substring" },
                    [expr, start].into_iter().chain(substring_for.as_deref()),
                )
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    _ => "btrim",
                };
                self.call_with(
                    name,
                    [&**expr].into_iter().chain(trim_what.as_deref()).chain(trim_characters.iter().flatten()),
                )
            }
            Expr::Extract { field, expr, syntax: _ } => {
                let value = self.expr(expr)?;
                self.extract(field.to_string().to_lowercase().trim_matches('\''), value)
            }
            Expr::AtTimeZone { timestamp, time_zone } => self.call_with("timezone", [&**time_zone, timestamp]),
            _ => Err(Error::unsupported(format!("the expression {expr}"))),
        }
    }

    pub(super) fn call_with<'e>(
        &mut self,
        name: &str,
        args: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Scalar> {
        let args = Vec::from_iter(args);
        if let Some(result) = self.sequence_function(name, &args)? {
            return Ok(result);
        }
        let args = args.into_iter().map(|arg| self.expr(arg)).collect::<Result<_>>()?;
        self.call(name, args)
    }

    pub(super) fn call(&mut self, name: &str, args: Vec<Scalar>) -> Result<Scalar> {
        if let Some(chosen) = self.choice(name, &args)? {
            return Ok(chosen);
        }
        let args = Vec::from_iter(args.iter().map(Scalar::unmarked).cloned());
        let searches = name.starts_with("regexp_") || ["strpos", "replace", "split_part", "translate"].contains(&name);
        if searches && args.iter().any(|arg| arg.data_type() == SqlType::Citext) {
            return Err(no_function(name, &args).with_hint("Cast it to text, in which case counts."));
        }
        if let Some(result) = self.function_of_environment(name, &args)? {
            return Ok(result);
        }
        if let Some(result) = self.builtin(name, &args)? {
            return Ok(result);
        }
        if let Some(result) = self.time_function(name, &args)? {
            return Ok(result);
        }
        if let Some(result) = self.numeric_function(name, &args)? {
            return Ok(result);
        }
        if let Some(result) = self.bytes_function(name, &args)? {
            return Ok(result);
        }
        if let Some(result) = self.pattern_function(name, &args)? {
            return Ok(result);
        }
        match (name, &args[..]) {
            ("random", []) => {
                let number = self.ids.column(name, SqlType::Float64).id;
                Ok(build::call(Op::Random(number), Vec::new(), SqlType::Float64))
            }
            ("gen_random_uuid" | "uuid_generate_v4", []) => {
                let draws = (0..3).map(|_| self.call("random", Vec::new())).collect::<Result<_>>()?;
                Ok(build::kernel(Kernel::RandomUuid, draws, SqlType::Uuid))
            }
            ("mod", [left, right]) => self.arithmetic(left.clone(), Arithmetic::Remainder, right.clone()),
            ("div", [left, right]) => {
                let exact =
                    |value: &Scalar| build::digits(value).map(|digits| build::cast(value.clone(), &digits.data_type()));
                let left = exact(&self.decide(left.clone(), &types::LOOSE_DECIMAL)?)?;
                let right = exact(&self.decide(right.clone(), &types::LOOSE_DECIMAL)?)?;
                let remainder = build::arithmetic(left.clone(), Arithmetic::Remainder, right.clone())?;
                let even = build::arithmetic(left, Arithmetic::Subtract, remainder)?;
                Ok(build::cast(build::arithmetic(even, Arithmetic::Divide, right)?, &SqlType::Decimal(38, 0)))
            }
            ("num_nulls" | "num_nonnulls", [_, ..]) => args.into_iter().try_fold(build::literal(0), |count, arg| {
                let null = build::is_null(self.decide(arg, &SqlType::Text)?);
                let counted = if name == "num_nulls" { null } else { build::not(null) };
                build::arithmetic(count, Arithmetic::Add, build::cast(counted, &SqlType::Int32))
            }),
            ("to_hex", [value]) if value.data_type() == SqlType::Int32 => {
                let unsigned = vec![build::cast(value.clone(), &SqlType::Int64), build::literal(i64::from(u32::MAX))];
                borrowed(name, vec![build::call(Op::Infix(Operator::BitwiseAnd), unsigned, SqlType::Int64)])
            }
            ("power" | "pow", [base, Scalar::Literal(ScalarValue::Int32(Some(exponent @ 1..=4)), _)])
                if matches!(base.data_type(), SqlType::Decimal(..)) =>
            {
                (1..*exponent)
                    .try_fold(base.clone(), |power, _| build::arithmetic(power, Arithmetic::Multiply, base.clone()))
            }
            ("width_bucket", [value, low, high, count]) => self.width_bucket(value, low, high, count),
            ("format", [template, values @ ..]) => self.format(template, values),
            ("abs" | "sign" | "ceil" | "ceiling" | "floor" | "round" | "trunc", [value, places @ ..])
                if places.len() < 2 =>
            {
                // In PostgreSQL only a `NUMERIC` is rounded to places.
                let guess = if places.is_empty() { SqlType::Float64 } else { types::LOOSE_DECIMAL };
                let value = self.decide(value.clone(), &guess)?;
                self.rounding(name, value, places.first())
            }
            ("substr" | "substring", [text, start, length @ ..]) if length.len() < 2 => {
                let start = self.implicit(start.clone(), &SqlType::Int64)?;
                let end = match length.first() {
                    Some(length) => self.arithmetic(start.clone(), Arithmetic::Add, length.clone())?,
                    None => build::literal(i64::MAX),
                };
                let args =
                    vec![start, self.implicit(end, &SqlType::Int64)?, self.implicit(text.clone(), &SqlType::Text)?];
                Ok(build::kernel(Kernel::Substring, args, SqlType::Text))
            }
            ("gcd" | "lcm", [_, _]) if args.iter().all(|arg| arg.data_type() != SqlType::Int64) => {
                Ok(build::cast(self.library_function(name, args)?, &SqlType::Int32))
            }
            ("split_part", [text, delimiter, field]) => {
                let args = vec![
                    self.implicit(delimiter.clone(), &SqlType::Text)?,
                    self.implicit(field.clone(), &SqlType::Int64)?,
                    self.implicit(text.clone(), &SqlType::Text)?,
                ];
                Ok(build::kernel(Kernel::SplitPart, args, SqlType::Text))
            }
            ("chr", [code]) => {
                let code = self.implicit(code.clone(), &SqlType::Int64)?;
                self.library_function(name, vec![build::within(Limit::CharacterCode, code)])
            }
            ("log", [_]) => self.library_function("log10", args),
            ("replace", [text, old, new]) => {
                let texts = [old, new, text].map(|arg| self.implicit(arg.clone(), &SqlType::Text));
                Ok(build::kernel(Kernel::Substitute, texts.into_iter().collect::<Result<_>>()?, SqlType::Text))
            }
            ("repeat", [text, count]) => self.fill(Fill::Repeat, text, count, None),
            ("lpad" | "rpad", [text, count, filler @ ..]) if filler.len() < 2 => {
                self.fill(if name == "lpad" { Fill::Before } else { Fill::After }, text, count, filler.first())
            }
            ("concat" | "concat_ws", [_, ..]) => {
                let texts =
                    args.into_iter().map(|arg| self.decide(arg, &SqlType::Text).map(|arg| as_output(self, arg)));
                borrowed(name, texts.collect::<Result<_>>()?)
            }
            _ => self.library_function(name, args),
        }
    }

    /// Binds the call if `name` is a function that gives one of its arguments.
    fn choice(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let (chosen, text_type) = match (name, args) {
            ("coalesce", [_, ..]) => {
                let values = self.unify("COALESCE", args.to_vec())?;
                let data_type = values[0].data_type();
                let first =
                    if let [only] = &values[..] { only.clone() } else { build::call(Op::Coalesce, values, data_type) };
                (first, self.common_text_type(args))
            }
            ("nullif", [value, other]) => {
                let equal = self.compare(value.clone(), Operator::Eq, other.clone())?;
                let text_type = self.compared_text_type(value, other);
                let value =
                    self.decide(value.clone(), &other.data_type()).and_then(|v| self.decide(v, &SqlType::Text))?;
                // The result is the left operand as `=` takes it. Only integers and times are compared across types.
                let other = self.decide(other.clone(), &value.data_type())?;
                let value = match other.data_type() {
                    float if float.is_floating() && value.data_type().is_exact() => {
                        build::cast(value, &SqlType::Float64)
                    }
                    SqlType::Decimal(..) if value.data_type().is_integer() => {
                        self.cast(value, &Declared::AnyDecimal)?
                    }
                    SqlType::Numeric if value.data_type().is_integer() => build::cast(value, &SqlType::Numeric),
                    _ => self.convert_text(value, text_type.clone())?,
                };
                (build::case([(equal, build::null(&value.data_type()))], value), text_type)
            }
            ("greatest" | "least", [_, ..]) => {
                let values = self.unify(&name.to_uppercase(), args.to_vec())?;
                let extreme = match values[0].data_type() {
                    data_type if build::needs_sort_key(&data_type) => {
                        build::unpacked(borrowed(name, values.into_iter().map(build::packed).collect())?, &data_type)
                    }
                    data_type => build::cast(borrowed(name, values)?, &data_type),
                };
                (extreme, self.common_text_type(args))
            }
            _ => return Ok(None),
        };
        Ok(Some(self.marked(chosen, Some(text_type))))
    }

    fn width_bucket(&mut self, value: &Scalar, low: &Scalar, high: &Scalar, count: &Scalar) -> Result<Scalar> {
        use Arithmetic::{Add, Divide, Multiply, Subtract};
        let mut reals = vec![value.clone(), low.clone(), high.clone()];
        if reals.iter().all(|real| real.data_type() == SqlType::Unknown) && refuse_numerals(&reals).is_ok() {
            reals[0] = self.decide(value.clone(), &SqlType::Float64)?;
        }
        for real in reals.iter_mut().filter(|real| real.data_type() == SqlType::Float32) {
            *real = build::cast(real.clone(), &SqlType::Float64);
        }
        let mut reals = self.unify("width_bucket", reals)?;
        let count = &self.decide(count.clone(), &SqlType::Int32)?;
        let rising = self.compare(reals[1].clone(), Operator::Lt, reals[2].clone())? == build::boolean(true);
        let positive = self.compare(count.clone(), Operator::Gt, build::literal(0))? == build::boolean(true);
        refuse(&[(!rising || !positive, "width_bucket() without rising literal bounds and a positive literal count")])?;
        if !count.data_type().is_integer() {
            return Err(no_function("width_bucket", &[value, low, high, count].map(Scalar::clone)));
        }
        if reals[1..]
            .iter()
            .any(|bound| matches!(bound, Scalar::Literal(ScalarValue::Float64(Some(x)), _) if !x.is_finite()))
        {
            return Err(Error::new(SqlState::new(b"2201G"), "lower and upper bounds must be finite"));
        }
        if reals[0].data_type().is_integer() {
            reals = reals.into_iter().map(|whole| build::cast(whole, &SqlType::Float64)).collect();
        }
        let from_low = |at: usize| build::arithmetic(reals[at].clone(), Subtract, reals[1].clone());
        let share = build::arithmetic(build::arithmetic(from_low(0)?, Multiply, count.clone())?, Divide, from_low(2)?)?;
        let after = |number: Scalar| build::arithmetic(build::cast(number, &SqlType::Int32), Add, build::literal(1));
        let below = (build::compare(reals[0].clone(), Operator::Lt, reals[1].clone())?, build::literal(0));
        let above = (build::compare(reals[0].clone(), Operator::GtEq, reals[2].clone())?, after(count.clone())?);
        // As in PostgreSQL, one is added first. That rounds up a float that has missed a bucket's edge by a bit.
        let bucket = self.call("floor", vec![build::arithmetic(share, Add, build::literal(1))?])?;
        Ok(build::case([below, above], build::cast(bucket, &SqlType::Int32)))
    }

    fn format(&mut self, template: &Scalar, values: &[Scalar]) -> Result<Scalar> {
        let refusal = || Error::unsupported("format() with anything but a literal that has one %s for each value");
        let (mut parts, mut values) = (Vec::new(), values.iter());
        for (index, stretch) in template.as_text().ok_or_else(refusal)?.split("%%").enumerate() {
            parts.extend((index > 0).then(|| build::literal("%")));
            for (index, plain) in stretch.split("%s").enumerate() {
                parts.extend((index > 0).then(|| values.next().cloned().ok_or_else(refusal)).transpose()?);
                parts.push(Some(build::literal(plain)).filter(|_| !plain.contains('%')).ok_or_else(refusal)?);
            }
        }
        self.call("concat", parts)
    }

    fn library_function(&mut self, name: &str, args: Vec<Scalar>) -> Result<Scalar> {
        let found = BORROWED.iter().find(|(kinds, names)| names.contains(&name) && args.len() <= kinds.len());
        let (kinds, _) = found.ok_or_else(|| no_function(name, &args))?;
        let convert = |(arg, kind)| match kind {
            't' => self.implicit(arg, &SqlType::Text),
            'i' => self.implicit(arg, &SqlType::Int64),
            _ => self.implicit(arg, &SqlType::Float64),
        };
        let mistyped = |error: Error| {
            if error.sqlstate == SqlState::DATATYPE_MISMATCH {
                no_function(name, &args).with_hint("Add a cast.")
            } else {
                error
            }
        };
        let args =
            args.iter().cloned().zip(kinds.chars()).map(convert).collect::<Result<Vec<_>>>().map_err(mistyped)?;
        match (name, args.len()) {
            ("pow" | "power", 2) => return Ok(build::kernel(Kernel::Power, args, SqlType::Float64)),
            ("exp", 1) => return Ok(build::kernel(Kernel::Exponential, args, SqlType::Float64)),
            _ => {}
        }
        let result = match Math::named(name, args.len()) {
            Some(math) => build::kernel(Kernel::Math(math), args.clone(), SqlType::Float64),
            None => borrowed(name, args.clone())?,
        };
        Ok(if result.data_type() == SqlType::Float64 { finite(args, result) } else { result })
    }

    fn fill(&mut self, fill: Fill, text: &Scalar, count: &Scalar, filler: Option<&Scalar>) -> Result<Scalar> {
        let args = vec![
            self.implicit(filler.cloned().unwrap_or_else(|| build::literal(" ")), &SqlType::Text)?,
            self.implicit(count.clone(), &SqlType::Int64)?,
            self.implicit(text.clone(), &SqlType::Text)?,
        ];
        Ok(build::kernel(Kernel::Fill(fill), args, SqlType::Text))
    }

    /// `abs`, `sign`, and the functions that drop digits. An exact number stays exact.
    fn rounding(&mut self, name: &str, value: Scalar, places: Option<&Scalar>) -> Result<Scalar> {
        let is_widened = value.data_type() == SqlType::Float32 && name != "abs";
        let value = if is_widened { build::cast(value, &SqlType::Float64) } else { value };
        let data_type = value.data_type();
        let against_zero = |operator| build::compare(value.clone(), operator, build::literal(0));
        let constant = |number: i32| build::cast(build::literal(number), &SqlType::Int32);
        match (name, places, &data_type) {
            ("abs", None, _) => Ok(build::case([(against_zero(Operator::Lt)?, build::negate(value.clone())?)], value)),
            ("sign", None, _) => {
                let signs = [(Operator::Lt, -1), (Operator::Gt, 1), (Operator::Eq, 0)];
                let arms = signs.into_iter().map(|(operator, sign)| Ok((against_zero(operator)?, constant(sign))));
                let not_a_number = (data_type == SqlType::Float64)
                    .then(|| Ok((build::test(value.clone(), Operator::Eq, build::literal(f64::NAN)), constant(0))));
                let sign = build::case(
                    not_a_number.into_iter().chain(arms).collect::<Result<Vec<_>>>()?,
                    build::null(&SqlType::Int32),
                );
                Ok(build::cast(sign, if data_type.is_decimal() { &SqlType::Decimal(1, 0) } else { &SqlType::Float64 }))
            }
            (_, None, SqlType::Decimal(..)) => round_exactly(name, value, 0),
            ("round", None, _) => {
                Ok(build::kernel(Kernel::RoundEven, vec![self.implicit(value, &SqlType::Float64)?], SqlType::Float64))
            }
            (_, None, _) => {
                let whole = borrowed(name.trim_end_matches("ing"), vec![self.implicit(value, &SqlType::Float64)?])?;
                Ok(build::kernel(Kernel::RoundEven, vec![whole], SqlType::Float64))
            }
            ("round", Some(places), SqlType::Float64) => {
                let rounded = borrowed(name, vec![value.clone(), self.implicit(places.clone(), &SqlType::Int64)?])?;
                Ok(finite(vec![value], rounded))
            }
            ("round" | "trunc", Some(places), _) => match self.implicit(places.clone(), &SqlType::Int64)? {
                Scalar::Literal(ScalarValue::Int64(Some(places @ -37..=37)), _) => {
                    round_exactly(name, value, places as i8)
                }
                null @ Scalar::Literal(ScalarValue::Int64(None), _) => {
                    Ok(build::cast(null, &build::digits(&value)?.data_type()))
                }
                // Until the statement runs, it is promised all the places that it has.
                open if open.any(&mut |part| matches!(part.as_call(), Some((Op::Parameter(_), _)))) => {
                    let scale = build::digits(&value)?.scale;
                    round_exactly(name, value, scale as i8)
                }
                _ => Err(Error::unsupported(format!("{name}() to a number of places that is not a small literal"))),
            },
            _ => Err(no_function(name, &[value])),
        }
    }
}

/// Takes off the remainder by one unit of the last place that is kept, then steps by a unit if the remainder says so.
fn round_exactly(name: &str, value: Scalar, places: i8) -> Result<Scalar> {
    let digits = build::digits(&value)?;
    let result =
        Digits { whole: digits.whole.max(places.min(0).unsigned_abs()) + 1, scale: places.max(0) as u8 }.data_type();
    if places >= digits.scale as i8 || (name == "round" && places >= 0) {
        return Ok(build::cast(value, &result));
    }
    let amount = |units, scale| build::literal(Decimal::new(units, scale).literal().unwrap_or(ScalarValue::Null));
    let remainder = build::arithmetic(value.clone(), Arithmetic::Remainder, amount(1, places))?;
    let truncated = build::cast(build::arithmetic(value, Arithmetic::Subtract, remainder.clone())?, &result);
    let steps = match name {
        "floor" => vec![(Operator::Lt, amount(0, 0), Arithmetic::Subtract)],
        "round" => vec![
            (Operator::GtEq, amount(5, places + 1), Arithmetic::Add),
            (Operator::LtEq, amount(-5, places + 1), Arithmetic::Subtract),
        ],
        "trunc" => return Ok(truncated),
        _ => vec![(Operator::Gt, amount(0, 0), Arithmetic::Add)],
    };
    let arms = steps.into_iter().map(|(operator, bound, step)| {
        let stepped = build::arithmetic(truncated.clone(), step, amount(1, places))?;
        Ok((build::compare(remainder.clone(), operator, bound)?, build::cast(stepped, &result)))
    });
    Ok(build::case(arms.collect::<Result<Vec<_>>>()?, truncated))
}

fn finite(floats: Vec<Scalar>, result: Scalar) -> Scalar {
    build::kernel(Kernel::Finite, [floats, vec![result]].concat(), SqlType::Float64)
}

/// A value as a client would see it, which for a boolean or an `INET` is not what a cast gives.
fn as_output(binder: &mut Binder, value: Scalar) -> Scalar {
    if value.data_type() == SqlType::Inet {
        return build::kernel(Kernel::Cast, vec![value], SqlType::Text);
    }
    if value.data_type() != SqlType::Boolean {
        return binder.convert(value, &SqlType::Text);
    }
    let arms = [(value.clone(), build::literal("t")), (build::not(value), build::literal("f"))];
    build::case(arms, build::null(&SqlType::Text))
}

/// Calls one of DataFusion's functions. The arguments are converted as it asks, and the result to one of SQL's types.
pub fn borrowed(name: &str, args: Vec<Scalar>) -> Result<Scalar> {
    let udf = builtin(name).ok_or_else(|| no_function(name, &args))?;
    let given: Vec<_> = args.iter().map(|arg| Arc::new(Field::new("", arg.data_type().arrow(), true))).collect();
    let wanted = fields_with_udf(&given, udf.as_ref()).map_err(|_| no_function(udf.name(), &args))?;
    let as_wanted = |(arg, wanted): (Scalar, &Arc<Field>)| match wanted.data_type() {
        same if *same == arg.data_type().arrow() => arg,
        other => build::cast(arg, &SqlType::of(other)),
    };
    let args: Vec<_> = args.into_iter().zip(&wanted).map(as_wanted).collect();
    let literals: Vec<_> = args.iter().map(Scalar::as_literal).collect();
    let result = udf.return_field_from_args(ReturnFieldArgs { arg_fields: &wanted, scalar_arguments: &literals })?;
    let call = build::call(Op::Function(udf.clone()), args, SqlType::of(result.data_type()));
    Ok(build::cast(call, &SqlType::holding(result.data_type())))
}

pub fn no_function(name: &str, args: &[Scalar]) -> Error {
    let types = listed(args.iter().map(Scalar::data_type), ", ");
    Error::new(SqlState::UNDEFINED_FUNCTION, format!("the function {name}({types}) is not supported"))
}

pub fn arguments(args: &[ast::FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let positional = |arg| match arg {
        &ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ref expr)) => Ok(expr),
        other => Err(Error::unsupported(format!("the argument {other}"))),
    };
    args.iter().map(positional).collect()
}
