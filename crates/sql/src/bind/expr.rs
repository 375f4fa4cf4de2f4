//! Expressions, and the deciding of types that are open: those of `NULL`, quoted literals and parameters.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::literal::{approximate, is_finer_than_float, number, numeric, refuse_numerals};
use super::{Binder, last_name};
use crate::functions::Internal;
use crate::kernel::decimal::Decimal;
use crate::kernel::{Kernel, one_nan_and_zero};
use crate::scalar::{Evaluator, Op, Scalar, build};
use crate::statement::{DEFINITION, parameter_index};
use crate::types::{self, Declared, Digits, LOOSE_DECIMAL};
use crate::{Edition, Error, Result, SqlState, ast};

impl Binder<'_> {
    /// Binds an expression whose type may still be open.
    pub(super) fn expr(&mut self, expr: &ast::Expr) -> Result<Scalar> {
        let earlier = self.scopes.last().map_or(0, |scope| scope.subqueries.len());
        let scalar = self.nested(|binder| match binder.test(expr)? {
            Some(test) => Ok(binder.truth(test)),
            None => binder.plain(expr).and_then(|scalar| binder.within_limits(scalar)),
        })?;
        if let Some(scope) = self.scopes.last_mut() {
            scope.subqueries[earlier..].iter_mut().for_each(|subquery| subquery.note_use(&scalar));
            if let (Some(all), own @ [_, ..]) = (&mut scope.with_subqueries, &scope.subqueries[earlier..]) {
                all.push(super::subquery::Joined::of(expr, &scalar, own));
            }
        }
        Ok(scalar)
    }

    fn plain(&mut self, expr: &ast::Expr) -> Result<Scalar> {
        use ast::{CastKind, Expr};
        match expr {
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)),
            Expr::CompoundIdentifier(parts) => self.column(parts),
            Expr::Nested(inner) => self.expr(inner),
            Expr::Value(value) => self.value(&value.value),
            Expr::TypedString(typed) => {
                let text = self.value(&typed.value.value)?;
                match typed.data_type {
                    // Elsewhere that is `CHAR(1)`.
                    ast::DataType::Char(None) | ast::DataType::Character(None) => {
                        self.cast(text, &Declared::Char(u64::MAX))
                    }
                    _ => self.declared(&typed.data_type).and_then(|declared| self.cast(text, &declared)),
                }
            }
            Expr::Array(array) => self.array_of(&array.elem, None),
            Expr::Interval(interval) => self.interval(interval),
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
                array: false,
            } => {
                if let Some(interval) = self.printed_interval(expr, data_type)? {
                    return Ok(interval);
                }
                let declared = self.declared(data_type)?;
                let value = match (&**expr, declared.data_type().item()) {
                    (Expr::Array(array), Some(item)) => self.array_of(&array.elem, Some(item))?,
                    _ => self.expr(expr)?,
                };
                self.cast(value, &declared)
            }
            Expr::Collate { expr, collation } if matches!(&*last_name(collation), "C" | "POSIX" | "default") => {
                self.expr(expr)
            }
            Expr::Case { case_token: _, end_token: _, operand, conditions, else_result } => self
                .without_series("CASE", |binder| binder.case(operand.as_deref(), conditions, else_result.as_deref())),
            Expr::CompoundFieldAccess { root, access_chain } => self.subscript(root, access_chain),
            Expr::Subquery(query) => self.scalar_subquery(query),
            Expr::Function(function) => self.function(function),
            Expr::Prefixed { prefix, value }
                if prefix.value == DEFINITION
                    && let Expr::Value(saved) = &**value =>
            {
                self.function_definition(&saved.value.clone().into_string().unwrap_or_default())
            }
            _ => self.operator(expr),
        }
    }

    pub(super) fn condition(&mut self, expr: &ast::Expr) -> Result<Scalar> {
        let condition = self.expr(expr)?;
        self.implicit(condition, &SqlType::Boolean)
    }

    fn value(&mut self, value: &ast::Value) -> Result<Scalar> {
        match value {
            ast::Value::Number(digits, _) => number(digits, self.edition),
            ast::Value::Boolean(value) => Ok(build::boolean(*value)),
            ast::Value::Null => Ok(build::null(&SqlType::Unknown)),
            ast::Value::Placeholder(name) if let Some(arguments) = &self.arguments => arguments.numbered(name),
            ast::Value::Placeholder(name) => self.parameter(name),
            ast::Value::HexStringLiteral(_) | ast::Value::SingleQuotedByteStringLiteral(_) => {
                Err(Error::unsupported(value))
            }
            _ => Ok(quoted(value.clone().into_string().ok_or_else(|| Error::unsupported(value))?)),
        }
    }

    /// A parameter's position, and its value if the statement is about to run.
    pub(super) fn look_up(&mut self, name: &str) -> Result<(usize, Option<ScalarValue>)> {
        let missing = || Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
        let index = parameter_index(name).filter(|_| self.session.is_some()).ok_or_else(missing)?;
        self.parameter_types.resize(self.parameter_types.len().max(index + 1), None);
        Ok((index, self.parameters.map(|values| values.get(index).cloned().ok_or_else(missing)).transpose()?))
    }

    fn parameter(&mut self, name: &str) -> Result<Scalar> {
        let (index, value) = self.look_up(name)?;
        let data_type = self.parameter_types[index].clone().unwrap_or(SqlType::Unknown);
        let value = match value {
            Some(value) => self.given(&value, &data_type)?,
            None => build::call(Op::Parameter(index), Vec::new(), data_type),
        };
        self.as_declared(value, index)
    }

    pub(super) fn given(&mut self, value: &ScalarValue, data_type: &SqlType) -> Result<Scalar> {
        match value.try_as_str().flatten() {
            _ if value.is_null() => Ok(build::null(data_type)),
            Some(text) if data_type.is_decimal() && self.is_for_arrow => numeric(text, Edition::CURRENT),
            Some(text) => self.decide(quoted(text.to_owned()), data_type),
            None if let (ScalarValue::List(list), SqlType::Array(_)) = (value, data_type)
                && list.values().data_type().is_string() =>
            {
                self.given(&Evaluator::cast(value, &SqlType::Text.array())?, data_type)
            }
            None if *data_type == SqlType::Unknown => self.given(value, &SqlType::holding(&value.data_type())),
            None => Ok(match build::converted(value, data_type)? {
                Scalar::Literal(ScalarValue::Float64(float), _) => build::literal(float.map(one_nan_and_zero)),
                Scalar::Literal(ScalarValue::Float32(real), _) => {
                    build::literal(real.map(|real| one_nan_and_zero(real.into()) as f32))
                }
                other => other,
            }),
        }
    }

    /// Gives `scalar` the type `data_type` if its own is open. A decimal keeps the digits that it is written with.
    pub(super) fn decide(&mut self, scalar: Scalar, data_type: &SqlType) -> Result<Scalar> {
        if scalar.data_type() != SqlType::Unknown || *data_type == SqlType::Unknown {
            return Ok(scalar);
        }
        let data_type = &data_type.or_plain_text();
        let is_decimal = matches!(data_type, SqlType::Decimal(..));
        match scalar.as_call() {
            Some((Op::Quoted(text), _)) if let SqlType::Reference(_) = data_type.item().unwrap_or(data_type) => {
                let written = if data_type.item().is_some() { SqlType::Text.array() } else { SqlType::Text };
                let names = self.decide(quoted(text.clone()), &written)?;
                // A name that is unknown is an error even if there are no rows.
                Ok(Scalar::Literal(Evaluator::constant(&self.convert(names, data_type))?, data_type.clone()))
            }
            Some((Op::Quoted(text), _)) if is_decimal => self.decide(numeric(text, self.edition)?, data_type),
            Some((Op::Quoted(text), _)) if let SqlType::Array(item) = data_type => self.spelled_array(text, item),
            Some((Op::Quoted(text), _)) if *data_type == types::timestamptz() => self.instant_literal(text),
            Some((Op::Quoted(text), _)) => build::converted(&text.as_str().into(), data_type),
            Some((Op::Numeral(text), _)) => approximate(text, data_type),
            // Materialize's `mz_now()` is a timestamp beside timestamps, and milliseconds elsewhere.
            Some((Op::Now, _)) if data_type.is_temporal() => Ok(self.read_time()),
            Some((Op::Now, _)) => Ok(build::tick_of(self.read_time())),
            Some((&Op::Parameter(index), _)) => {
                let guess = match self.declared_types.get(index) {
                    Some(Some(SqlType::Float32)) if *data_type != SqlType::Float32 => SqlType::Float64,
                    _ if is_decimal => SqlType::Numeric,
                    _ if data_type.item().is_some_and(SqlType::is_decimal) => SqlType::Numeric.array(),
                    _ => data_type.clone(),
                };
                let decided = self.parameter_types[index].get_or_insert(guess).clone();
                Ok(build::call(Op::Parameter(index), Vec::new(), decided))
            }
            _ => Ok(build::null(data_type)),
        }
    }

    /// As [`Self::decide`], for a value that is about to be converted to `data_type`, and so may be rounded to it.
    pub(super) fn decide_to_store(&mut self, scalar: Scalar, data_type: &SqlType) -> Result<Scalar> {
        match (scalar.as_call(), data_type) {
            (Some((Op::Quoted(text) | Op::Numeral(text), _)), SqlType::Decimal(..)) => {
                match numeric(text, self.edition)? {
                    exact @ Scalar::Literal(..) => Ok(exact),
                    _ => build::converted(&text.as_str().into(), data_type),
                }
            }
            (Some((Op::Numeral(text), _)), _) if data_type.is_integer() => {
                build::converted(&text.as_str().into(), &SqlType::Decimal(types::MAX_DIGITS, 0))
            }
            (Some((Op::Numeral(text), _)), SqlType::Text) if !text.contains(['e', 'E']) => {
                Ok(build::literal(text.as_str()))
            }
            _ => self.decide(scalar, data_type),
        }
    }

    /// Converts `scalar` where PostgreSQL does so unasked: to a wider type of its kind.
    pub(super) fn implicit(&mut self, scalar: Scalar, to: &SqlType) -> Result<Scalar> {
        let scalar = self.decide(scalar, to)?;
        let from = scalar.data_type();
        if types::common(&from, to).as_ref() != Some(to) {
            let message = format!("expected a value of type {to}, but got {from}");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Add a cast."));
        }
        Ok(self.convert(scalar.unmarked().clone(), to))
    }

    /// Converts `scalars` to one type.
    pub(super) fn unify(&mut self, context: &str, scalars: Vec<Scalar>) -> Result<Vec<Scalar>> {
        let common = |scalars: &[Scalar]| {
            scalars.iter().map(Scalar::data_type).try_fold(SqlType::Unknown, |so_far, next| {
                types::common(&so_far, &next).ok_or_else(|| types::mismatch(context, &so_far, &next))
            })
        };
        if let Err(refusal) = refuse_numerals(&scalars)
            && scalars.iter().any(is_finer_than_float)
        {
            return Err(refusal);
        }
        let known = Some(common(&scalars)?).filter(|known| *known != SqlType::Unknown).unwrap_or(SqlType::Text);
        let text_type = self.common_text_type(&scalars);
        let scalars = scalars.into_iter().map(|scalar| self.decide(scalar, &known)).collect::<Result<Vec<_>>>()?;
        let common = common(&scalars)?;
        let scalars = Vec::from_iter(scalars.into_iter().map(|scalar| self.convert(scalar, &common)));
        scalars.into_iter().map(|scalar| self.convert_text(scalar, text_type.clone())).collect()
    }

    /// Prepares the items of a list for comparison with a value of type `like`: they are read as values of the type that
    /// all have in common, if there is one. Exact numbers compare alike in any type, and so keep their own.
    pub(super) fn alike(&mut self, like: &SqlType, mut items: Vec<&mut Scalar>) -> Result<()> {
        let common = items.iter().try_fold(like.clone(), |so_far, item| types::common(&so_far, &item.data_type()));
        // A text that is left open is compared in the other side's type of text.
        let Some(common) = common.filter(|common| !common.is_text()) else { return Ok(()) };
        for item in &mut items {
            let decided = self.decide((**item).clone(), &common)?;
            **item = if common.is_floating() { build::cast(decided, &common) } else { decided };
        }
        Ok(())
    }

    pub(super) fn cast(&mut self, value: Scalar, declared: &Declared) -> Result<Scalar> {
        let value = match declared {
            Declared::AnyDecimal => match value.as_call() {
                Some((Op::Quoted(text) | Op::Numeral(text), _)) if Decimal::parse(text).is_some() => {
                    return numeric(text, self.edition);
                }
                _ => self.decide(value, &LOOSE_DECIMAL)?,
            },
            _ => self.decide_to_store(value, &declared.data_type())?,
        };
        let (from, to) = (value.data_type(), declared.data_type());
        if !types::castable(&from, &to) {
            let message = format!("cannot cast type {from} to {to}");
            return Err(Error::new(SqlState::new(b"42846"), message));
        }
        match (declared, Digits::of(&from)) {
            (&Declared::Rounded(_, precision), _) => {
                Ok(build::kernel(Kernel::Round(precision), vec![self.convert(value, &to)], to))
            }
            (&Declared::Varchars(length), _) => {
                let args = vec![self.convert(value, &to), build::literal(i64::try_from(length).unwrap_or(i64::MAX))];
                Ok(build::internal(Internal::CastToArray, args, to.or_plain_text()))
            }
            (Declared::AnyDecimal, Some(digits)) => Ok(build::cast(value, &digits.data_type())),
            (Declared::AnyDecimal, None) if self.is_for_arrow && !from.is_floating() => {
                Ok(build::cast(value, &SqlType::Numeric))
            }
            (Declared::AnyDecimal, None) if from.is_text() => Ok(build::kernel(Kernel::ExactDecimal, vec![value], to)),
            (&(Declared::Varchar(Some(length)) | Declared::Char(length)), _) => {
                let length = build::literal(i64::try_from(length).unwrap_or(i64::MAX));
                let text = self.convert(value, &to);
                let text = self.call("left", vec![text, length])?;
                self.convert_text(text, to)
            }
            _ => {
                let value = self.convert(value, &to);
                self.convert_text(value, to)
            }
        }
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        arms: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Scalar> {
        let operand = operand.map(|operand| self.expr(operand)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for arm in arms {
            conditions.push(match &operand {
                Some(operand) => {
                    let value = self.expr(&arm.condition)?;
                    // A quoted operand is a `TEXT` beside any text.
                    let is_text = value.is_text();
                    let operand = if is_text { self.decide(operand.clone(), &SqlType::Text)? } else { operand.clone() };
                    self.compare(operand, Operator::Eq, value)?
                }
                None => self.condition(&arm.condition)?,
            });
            results.push(self.expr(&arm.result)?);
        }
        // The type of the `ELSE` counts first.
        results.insert(0, otherwise.map_or(Ok(build::null(&SqlType::Unknown)), |otherwise| self.expr(otherwise))?);
        let mut results = self.unify("CASE", results)?;
        let otherwise = results.remove(0);
        let text_type = self.text_type(&otherwise);
        Ok(self.marked(build::case(conditions.into_iter().zip(results), otherwise), text_type))
    }
}

pub fn quoted(text: String) -> Scalar {
    build::call(Op::Quoted(text), Vec::new(), SqlType::Unknown)
}
