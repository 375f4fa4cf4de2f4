//! The syntax of arrays: `ARRAY[...]`, subscripts, and `ANY` and `ALL`.
//!
//! For `ANY` and `ALL`, an array that is written out or is a parameter is taken apart, so that its items can be looked up.

use arrow::array::Array;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::expr::quoted;
use super::reference::{as_array, vector_in};
use super::select::without_parentheses;
use super::{Binder, comparison};
use crate::functions::Internal;
use crate::kernel::Arithmetic::Add;
use crate::kernel::array;
use crate::scalar::{Op, Scalar, build};
use crate::types::{self, Declared};
use crate::version_gate::Rule;
use crate::{Edition, Error, Result, SqlState, ast};

/// An array that is written out, or is a parameter.
pub struct Items {
    /// `None` if the array is NULL.
    pub items: Option<Vec<Scalar>>,
    /// What a cast or the client says that the items are. It is open if neither does.
    pub item_type: SqlType,
}

impl Binder<'_> {
    /// The items of an array that is compared with a value of type `like`. A NULL array acts as one of a NULL.
    pub(super) fn array_items(&mut self, array: &ast::Expr, like: &SqlType) -> Result<Vec<Scalar>> {
        let Items { items, item_type } = self.array(array, like)?;
        let mut items = items.unwrap_or_else(|| vec![build::null(&item_type)]);
        if item_type == SqlType::Unknown && items.iter().all(Scalar::is_open_text) {
            self.decide_open_items(&mut items, array, like)?;
        }
        self.alike(&SqlType::Unknown, items.iter_mut().collect())?;
        if like.is_text() || items.iter().any(Scalar::is_text) {
            self.unify_texts(None, items.iter_mut().collect())?;
        }
        Ok(items)
    }

    /// `ARRAY['a']` is of `TEXT` whatever it meets, and `'{a}'` is an array of `like`. Only two types of text can tell.
    fn decide_open_items(&mut self, items: &mut [Scalar], array: &ast::Expr, like: &SqlType) -> Result<()> {
        let is_constructed = matches!(without_parentheses(array), ast::Expr::Array(_));
        for item in items {
            let is_padded = item.as_text().is_some_and(|text| text.ends_with(' '));
            *item = match like {
                SqlType::Citext if is_constructed && self.gate.has(Rule::ListedTextsShareAType) => {
                    self.decide(item.clone(), &SqlType::Text)?
                }
                SqlType::Char if !is_constructed && is_padded && self.gate.has(Rule::ListedTextsShareAType) => {
                    self.without_last_blanks(item.clone())?
                }
                _ => continue,
            };
        }
        Ok(())
    }

    /// A parameter whose type is open becomes an array of `like`.
    fn array(&mut self, array: &ast::Expr, like: &SqlType) -> Result<Items> {
        use ast::{ArrayElemTypeDef::SquareBracket, Expr, Value};
        let refusal = || Error::unsupported(format!("the array {array}"));
        let items = match array {
            Expr::Nested(inner) => return self.array(inner, like),
            Expr::Array(array) => Some(array.elem.iter().map(|item| self.expr(item)).collect::<Result<_>>()?),
            Expr::Cast { expr, data_type: whole @ ast::DataType::Array(SquareBracket(item, _)), .. } => {
                let declared = self.declared(item)?;
                let of_catalog = self.type_of_catalog(whole).and_then(|whole| whole.item().cloned());
                let items = self.array(expr, &of_catalog.unwrap_or_else(|| declared.data_type()))?.items;
                let items = items.map(|items| items.into_iter().map(|item| self.cast(item, &declared)).collect());
                return Ok(Items { items: items.transpose()?, item_type: declared.data_type() });
            }
            Expr::Value(value) => match &value.value {
                Value::Placeholder(name) => return self.given_items(name, like),
                Value::SingleQuotedString(text) => Some(spelled_items(text)?),
                Value::Null => None,
                _ => return Err(refusal()),
            },
            _ => return Err(refusal()),
        };
        Ok(Items { items, item_type: SqlType::Unknown })
    }

    /// `ARRAY[...]`, perhaps within a cast to an array of `cast_to`.
    pub(super) fn array_of(&mut self, items: &[ast::Expr], cast_to: Option<&SqlType>) -> Result<Scalar> {
        let mut items = items.iter().map(|item| self.expr(item)).collect::<Result<Vec<_>>>()?;
        if items.iter().any(|item| item.data_type().item().is_some()) {
            return Err(Error::unsupported("an array of several dimensions"));
        }
        if let Some(item_type) = cast_to {
            let declared = Declared::Exactly(item_type.clone());
            items = items.into_iter().map(|item| self.cast(item, &declared)).collect::<Result<_>>()?;
        }
        let common = if self.edition == Edition::First { types::common } else { types::common_item };
        let item_type = items.iter().try_fold(SqlType::Unknown, |so_far, item| {
            common(&so_far, &item.data_type()).ok_or_else(|| types::mismatch("ARRAY", &so_far, &item.data_type()))
        })?;
        let item_type = match (item_type, cast_to) {
            (SqlType::Unknown, Some(item_type)) => item_type.clone(),
            (SqlType::Unknown, None) if items.is_empty() => {
                let error = Error::new(SqlState::new(b"42P18"), "cannot determine type of empty array");
                return Err(error.with_hint("Cast it, as in ARRAY[]::integer[]."));
            }
            (SqlType::Unknown, None) => SqlType::Text,
            (own, _) if own.is_decimal() && items.iter().any(Scalar::is_open_text) => SqlType::Numeric,
            (own, _) => own.or_plain_text(),
        };
        if item_type.is_text() && self.common_text_type(&items) == SqlType::Char {
            return Ok(build::internal(Internal::ArrayOf, self.unify("ARRAY", items)?, SqlType::Char.array()));
        }
        let items = items.into_iter().map(|item| self.implicit(item, &item_type)).collect::<Result<_>>()?;
        Ok(build::internal(Internal::ArrayOf, items, item_type.or_plain_text().array()))
    }

    /// `a[i]`, `a[i:j]` or `j['key']`, where the value may be a qualified column.
    pub(super) fn subscripts(&mut self, root: &ast::Expr, chain: &[ast::AccessExpr]) -> Result<Scalar> {
        use ast::{AccessExpr, Expr, Subscript};
        let mut name = Vec::from_iter(if let Expr::Identifier(first) = root { Some(first.clone()) } else { None });
        let mut chain = chain;
        while let ([_, ..], [AccessExpr::Dot(Expr::Identifier(part)), rest @ ..]) = (&name[..], chain) {
            name.push(part.clone());
            chain = rest;
        }
        let mut value = if name.is_empty() { self.expr(root)? } else { self.column(&name)? };
        let is_about_catalog = self.environment().is_some();
        for access in chain {
            if let Some(field) = self.field(&value, access)? {
                value = field;
                continue;
            }
            self.check_positions(&value)?;
            let starts_at_zero = vector_in(&value).is_some();
            value = as_array(value);
            let mut bound = |bound: Option<&Expr>, otherwise: i64| {
                let Some(bound) = bound else { return Ok(build::literal(otherwise)) };
                let bound = self.expr(bound).and_then(|bound| self.decide(bound, &SqlType::Int32))?;
                let bound = if starts_at_zero { self.arithmetic(bound, Add, build::literal(1))? } else { bound };
                let is_number = bound.data_type().is_numeric();
                if is_number { Ok(build::cast(bound, &SqlType::Int64)) } else { self.implicit(bound, &SqlType::Int64) }
            };
            value = match (value.data_type(), access) {
                (SqlType::Array(_), _) if chain.len() > 1 => {
                    return Err(Error::unsupported("an array of several dimensions"));
                }
                (SqlType::Array(item), AccessExpr::Subscript(Subscript::Index { index })) => {
                    build::internal(Internal::Subscript, vec![value, bound(Some(index), 0)?], item.or_plain_text())
                }
                (
                    array @ SqlType::Array(_),
                    AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride: None }),
                ) => {
                    let args = vec![value, bound(lower_bound.as_ref(), 1)?, bound(upper_bound.as_ref(), i64::MAX)?];
                    build::internal(Internal::Slice, args, array)
                }
                (SqlType::Jsonb, AccessExpr::Subscript(Subscript::Index { index })) => {
                    let step = self.decided(index)?;
                    let step = if step.data_type().is_integer() { build::cast(step, &SqlType::Text) } else { step };
                    self.call("jsonb_extract_path", vec![value, step])?
                }
                // The catalog's names are of a type whose characters count from 0.
                (SqlType::Text, AccessExpr::Subscript(Subscript::Index { index })) if is_about_catalog => {
                    let position = build::cast(bound(Some(index), 0)?, &SqlType::Int32);
                    let position = self.arithmetic(position, Add, build::literal(1))?;
                    self.call("substr", vec![value, position, build::literal(1)])?
                }
                (other, _) => return Err(Error::unsupported(format!("{access} after a value of type {other}"))),
            };
        }
        Ok(value)
    }

    /// `ANY` or `ALL` of an array that is not written out.
    pub(super) fn quantified_by_value(
        &mut self,
        value: Scalar,
        op: &ast::BinaryOperator,
        array: &ast::Expr,
        all: bool,
    ) -> Result<Scalar> {
        let refusal = || Error::unsupported(format!("{op} with ANY or ALL of an array that is not written out"));
        let holds = match comparison(op).ok_or_else(refusal)? {
            Operator::Eq => [false, true, false],
            Operator::Lt => [true, false, false],
            Operator::LtEq => [true, true, false],
            Operator::Gt => [false, false, true],
            Operator::GtEq => [false, true, true],
            _ => [true, false, true],
        };
        let array = as_array(self.expr(array)?);
        let like = Some(value.data_type()).filter(|like| *like != SqlType::Unknown).unwrap_or(SqlType::Text);
        let array = self.decide(array, &like.array())?;
        let Some(item_type) = array.data_type().item().cloned() else {
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, "ANY and ALL need an array on their right"));
        };
        let value = self.decide(value, &item_type)?;
        let common = types::of_operands(&value.data_type(), &item_type).filter(types::has_equality);
        let common = common.ok_or_else(|| build::no_operator(&value, &op.to_string(), &build::null(&item_type)))?;
        let common = match common {
            SqlType::Reference(_) => SqlType::Int32,
            _ if common.is_decimal() => SqlType::Numeric,
            _ => common.or_plain_text(),
        };
        let mut args = vec![self.convert(value, &common), self.convert(array, &common.clone().array())];
        // `ALL` holds if the opposite holds of none.
        args.extend(holds.map(|holds| build::boolean(holds != all)));
        let function = if holds[0] == holds[2] { Internal::Any } else { Internal::AnyInOrder };
        let any = build::internal(function, args, SqlType::Boolean);
        Ok(if all { build::not(any) } else { any })
    }

    /// Each item is read as a parameter of the array's own type would be, whatever it is then compared with.
    fn given_items(&mut self, name: &str, like: &SqlType) -> Result<Items> {
        let (index, value) = self.look_up(name)?;
        let no_array = || Error::new(SqlState::DATATYPE_MISMATCH, format!("{name} is not an array"));
        let guess = match like {
            SqlType::Unknown => SqlType::Text,
            SqlType::Decimal(..) => SqlType::Numeric,
            _ => like.or_plain_text(),
        };
        let item_type = match self.parameter_types[index].get_or_insert_with(|| guess.array()) {
            SqlType::Array(item) if **item == SqlType::Float32 && *like != SqlType::Float32 => SqlType::Float64,
            SqlType::Array(item) => types::of_parameter(item),
            _ if value.as_ref().is_none_or(ScalarValue::is_null) => types::of_parameter(like),
            _ => return Err(no_array()),
        };
        let items = match value {
            None if item_type == SqlType::Unknown => return Err(no_array()),
            None => Some(vec![build::call(Op::Parameter(index), Vec::new(), item_type.clone())]),
            Some(value) if value.is_null() => None,
            Some(ScalarValue::List(list)) => {
                let items = list.value(0);
                let item = |item| {
                    let item = self.given(&ScalarValue::try_from_array(&items, item)?, &item_type)?;
                    self.as_declared(item, index)
                };
                Some((0..items.len()).map(item).collect::<Result<_>>()?)
            }
            Some(ScalarValue::Utf8(Some(text))) => {
                let item = |item| self.decide(item, &item_type).and_then(|item| self.as_declared(item, index));
                Some(spelled_items(&text)?.into_iter().map(item).collect::<Result<_>>()?)
            }
            Some(_) => return Err(no_array()),
        };
        Ok(Items { items, item_type })
    }
}

/// Whether [`Binder::array_items`] can take it apart. In a function's body, `$1` is an argument and may be any expression.
pub fn is_written_out(array: &ast::Expr, is_in_function: bool) -> bool {
    use ast::{Expr, Value};
    match array {
        Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: ast::DataType::Array(_), .. } => {
            is_written_out(inner, is_in_function)
        }
        Expr::Array(_) => true,
        Expr::Value(value) if matches!(value.value, Value::Placeholder(_)) => !is_in_function,
        Expr::Value(value) => matches!(value.value, Value::SingleQuotedString(_) | Value::Null),
        _ => false,
    }
}

fn spelled_items(text: &str) -> Result<Vec<Scalar>> {
    let item =
        |item: array::Item| item.map_or_else(|| build::null(&SqlType::Unknown), |text| quoted(text.into_owned()));
    Ok(array::items(text)?.into_iter().map(item).collect())
}
