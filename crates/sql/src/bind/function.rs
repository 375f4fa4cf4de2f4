//! Calls of scalar functions, each by its entry in the [table](crate::functions).

use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Operator, ReturnFieldArgs};
use repr::SqlType;

use super::Binder;
use super::call::CallClauses;
use super::table_function::reads_rows;
use crate::functions::{Builtin, Type};
use crate::kernel::{Arithmetic, Kernel, Math};
use crate::scalar::{Op, Scalar, build, builtin, listed};
use crate::statement::span_of;
use crate::types::Declared;
use crate::{Error, Result, SqlState, ast};

impl Binder<'_> {
    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Scalar> {
        if let ast::FunctionArguments::Subquery(query) = &function.args
            && super::last_name(&function.name) == "array"
        {
            return self.array_of_subquery(query);
        }
        if let Some(value) = self.user_function(function)? {
            return Ok(value);
        }
        let call = CallClauses::of(function)?;
        match (call.over, call.name.as_str()) {
            (Some(over), _) => self.window(&call, over),
            (None, name) if super::aggregate::is_aggregate(name) => self.aggregate(&call),
            (None, "generate_series") if !reads_rows(call.args) => self.listed_series(call.plain_args()?),
            (None, "_pg_expandarray") if let [array] = arguments(call.plain_args()?)?[..] => {
                self.expr(array).and_then(|array| self.numbered_items(array))
            }
            (None, "grouping") => self.grouping_bits(call.plain_args()?),
            (None, name @ "coalesce") => {
                self.without_series("COALESCE", |binder| binder.call_with(name, arguments(call.plain_args()?)?))
            }
            (None, name) if let Some(name) = super::SEQUENCE_FUNCTIONS.into_iter().find(|it| *it == name) => {
                self.sequence_function(name, span_of(&function.name), &arguments(call.plain_args()?)?)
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
        let args = args.into_iter().map(|arg| self.expr(arg)).collect::<Result<_>>()?;
        self.call(name, args)
    }

    /// Binds a call by the first entry of the table of functions that takes it.
    pub(super) fn call(&mut self, name: &str, marked: Vec<Scalar>) -> Result<Scalar> {
        if !self.is_trial {
            return self.call_as_given(name, marked);
        }
        let as_saved = marked.iter().map(|arg| self.as_saved(name, arg.clone())).collect();
        self.call_as_given(name, marked).or_else(|_| self.call_as_given(name, as_saved))
    }

    fn call_as_given(&mut self, name: &str, marked: Vec<Scalar>) -> Result<Scalar> {
        let args = Vec::from_iter(marked.iter().map(Scalar::unmarked).cloned());
        let searches = name.starts_with("regexp_") || ["strpos", "replace", "split_part", "translate"].contains(&name);
        if searches && args.iter().any(|arg| arg.data_type() == SqlType::Citext) {
            return Err(no_function(name, &args).with_hint("Cast it to text, in which case counts."));
        }
        if let Some(result) = self.function_of_environment(name, &args)? {
            return Ok(result);
        }
        // Of all settings, only this one is known where data is read. A materialized view keeps it.
        if let ("current_setting", [setting]) = (name, &args[..])
            && self
                .decide(setting.clone(), &SqlType::Text)?
                .as_text()
                .is_some_and(|it| it.eq_ignore_ascii_case("timezone"))
        {
            return Ok(build::literal(self.zone().name()));
        }
        if let Some(result) = self.builtin(name, &args)? {
            return Ok(result);
        }
        for function in Builtin::named(name) {
            // One that gives one of its arguments keeps that one's type of text.
            let given = if function.gives == Type::Item { &marked } else { &args };
            if let Some(bind) = function.binding()
                && self.gate.has(function.since)
                && let Some(result) = bind(self, name, given)?
            {
                return Ok(result);
            }
        }
        self.library_function(name, args)
    }

    pub(crate) fn count_nulls(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let add = |count, arg: &Scalar| {
            let null = build::is_null(self.decide(arg.clone(), &SqlType::Text)?);
            let counted = if name == "num_nulls" { null } else { build::not(null) };
            build::arithmetic(count, Arithmetic::Add, build::cast(counted, &SqlType::Int32))
        };
        (!args.is_empty()).then(|| args.iter().try_fold(build::literal(0), add)).transpose()
    }

    /// Binds the call if `name` is a function that gives one of its arguments.
    pub(crate) fn choice(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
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
                let extreme = match self.with_order(values[0].clone())?.data_type() {
                    reference @ SqlType::Reference(_) => {
                        let numbers = values.into_iter().map(|value| self.as_number(value)).collect();
                        self.convert(borrowed(name, numbers)?, &reference)
                    }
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

    /// Binds a call of a function whose entry says `Library`.
    pub(super) fn library_function(&mut self, name: &str, args: Vec<Scalar>) -> Result<Scalar> {
        let mut entries = Builtin::named(name).iter().filter(|function| function.is_from_library());
        let function = entries
            .find(|function| function.takes_so_many(args.len()) && self.gate.has(function.since))
            .ok_or_else(|| no_function(name, &args))?;
        let convert = |(arg, parameter): (Scalar, &Type)| match parameter {
            Type::Is(data_type) => self.implicit(arg, data_type),
            _ => Ok(arg),
        };
        let mistyped = |error: Error| {
            if error.sqlstate == SqlState::DATATYPE_MISMATCH {
                no_function(name, &args).with_hint("Add a cast.")
            } else {
                error
            }
        };
        let args =
            args.iter().cloned().zip(function.takes).map(convert).collect::<Result<Vec<_>>>().map_err(mistyped)?;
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
}

pub fn finite(floats: Vec<Scalar>, result: Scalar) -> Scalar {
    build::kernel(Kernel::Finite, [floats, vec![result]].concat(), SqlType::Float64)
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
