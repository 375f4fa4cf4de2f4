//! The types that only queries about the catalog have: `regclass` and its kin, and vectors such as `indkey`.
//!
//! A reference is held as the name that it is shown by, so printing it, in an array or in JSON too, takes nothing. It
//! becomes its number where it is compared or sorted, or meets a number.

use std::collections::BTreeSet;

use repr::{Referent, SqlType};

use super::Binder;
use super::function::no_function;
use crate::functions::{Builtin, Invocation};
use crate::scalar::{Column, Op, Scalar, build};
use crate::{Error, Result, ast, types};

const ITEMS_OF_VECTOR: &str = "items_of_vector";
/// The name of the type of `_pg_expandarray`'s rows.
const NUMBERED_ITEM: &str = "record";

/// An array's value does not say where its positions start, though one that was cast from a vector starts at 0.
#[derive(Default)]
pub(super) struct Vectors {
    /// The types that a vector has been cast to.
    casts: Vec<SqlType>,
    /// The ids of the columns of the catalog's own tables, whose arrays start at 1.
    pub own_columns: BTreeSet<usize>,
}

impl Binder<'_> {
    /// Fails unless it is known where the positions of `array` start.
    pub(super) fn check_positions(&self, array: &Scalar) -> Result<()> {
        let is_known = !self.vectors.casts.contains(&array.data_type())
            || vector_in(array).is_some()
            || array.as_literal().is_some()
            || array.as_column().is_some_and(|column| self.vectors.own_columns.contains(&column.id));
        if is_known {
            return Ok(());
        }
        Err(Error::unsupported("a position in an array that may have been cast from a vector").with_hint(
            "Pass the vector on as it is, and cast it where you use its positions, as in (indkey::int2[])[0].",
        ))
    }

    pub(super) fn type_of_catalog(&self, spelled: &ast::DataType) -> Option<SqlType> {
        self.environment()?;
        let name = types::short_name(spelled);
        let reference = Referent::ALL.into_iter().find(|referent| referent.type_name() == name).map(SqlType::Reference);
        let own = reference.or_else(|| ["int2vector", "oidvector"].contains(&&*name).then_some(SqlType::Vector))?;
        match spelled {
            ast::DataType::Array(_) => Some(own.array()),
            _ => Some(own).filter(|own| *own != SqlType::Reference(Referent::Any)),
        }
    }

    /// The type of an array of `item`s. The catalog's OIDs are integers, but drivers know arrays of them only as `oid[]`.
    pub(super) fn type_of_collected(&self, item: &Scalar) -> SqlType {
        let is_oid = |column: &Column| column.data_type == SqlType::Int32 && column.name.ends_with("id");
        match self.environment() {
            Some(_) if item.as_column().is_some_and(is_oid) => SqlType::Reference(Referent::Any).array(),
            _ => item.data_type().or_plain_text().array(),
        }
    }

    /// `None` unless the conversion is to or from one of these types, and is more than a change of type.
    pub(super) fn convert_for_catalog(&mut self, value: &Scalar, to: &SqlType) -> Option<Scalar> {
        self.environment()?;
        let from = value.data_type();
        if from == SqlType::Vector && to.item().is_some() {
            self.vectors.casts.push(to.clone());
            return Some(self.convert(as_array(value.clone()), to));
        }
        let plural = if to.item().is_some() { "s" } else { "" };
        let function = match (from.item().unwrap_or(&from), to.item().unwrap_or(to)) {
            _ if from == *to => return None,
            (SqlType::Reference(_), item) if item.is_text() => return None,
            (SqlType::Reference(referent), _) => format!("{}_oid{plural}", referent.type_name()),
            (_, SqlType::Reference(referent)) => format!("{}_name{plural}", referent.type_name()),
            _ => return None,
        };
        let converted = self.call_environment(&function, vec![value.clone()])?;
        Some(self.convert(converted, to))
    }

    /// `value`, or its number if it is a reference.
    pub(super) fn as_number(&mut self, value: Scalar) -> Scalar {
        match value.data_type() {
            SqlType::Reference(_) => self.convert(value, &SqlType::Int32),
            SqlType::Array(item) if matches!(*item, SqlType::Reference(_)) => {
                self.convert(value, &SqlType::Int32.array())
            }
            _ => value,
        }
    }

    /// The operands of a comparison, with numbers for references, and a vector's items if it is beside an array.
    pub(super) fn as_plain(&mut self, operands: [Scalar; 2]) -> [Scalar; 2] {
        if self.environment().is_none() {
            return operands;
        }
        let operands = operands.map(|side| self.as_number(side));
        if operands.iter().any(|side| side.data_type().item().is_some()) { operands.map(as_array) } else { operands }
    }

    /// `information_schema._pg_expandarray` in a select list: each number of an array, with its position from 1.
    pub(super) fn numbered_items(&mut self, array: Scalar) -> Result<Scalar> {
        // Not as a vector, whose positions start at 0.
        let array = self.call("trim_array", vec![array, build::literal(0)])?;
        if !array.data_type().item().is_some_and(SqlType::is_integer) {
            return Err(no_function("_pg_expandarray", &[array]));
        }
        let item = self.listed_rows("unnest", std::slice::from_ref(&array))?;
        let casts = std::mem::take(&mut self.vectors.casts);
        let position = self.listed_rows("generate_subscripts", &[array, build::literal(1)])?;
        self.vectors.casts = casts;
        let [open, comma, close] = ["(", ",", ")"].map(build::literal);
        let text = self.call("concat", vec![open, item, comma, position, close])?;
        Ok(build::cast(text, &SqlType::Opaque(NUMBERED_ITEM.into())))
    }

    /// The field `x` or `n` of one of the [`Self::numbered_items`], if that is what is asked for.
    pub(super) fn field(&mut self, row: &Scalar, access: &ast::AccessExpr) -> Result<Option<Scalar>> {
        let ast::AccessExpr::Dot(ast::Expr::Identifier(name)) = access else { return Ok(None) };
        let number = (1..).zip(["x", "n"]).find(|(_, field)| *field == crate::identifier(name));
        let (Some((number, _)), true) = (number, row.data_type() == SqlType::Opaque(NUMBERED_ITEM.into())) else {
            return Ok(None);
        };
        let fields = self.call("btrim", vec![build::cast(row.clone(), &SqlType::Text), build::literal("()")])?;
        let text = self.call("split_part", vec![fields, build::literal(","), build::literal(number)])?;
        let text = self.call("nullif", vec![text, build::literal("")])?;
        Ok(Some(build::cast(text, &SqlType::Int32)))
    }
}

/// `value`, or its items if it is a vector.
pub fn as_array(value: Scalar) -> Scalar {
    if value.data_type() != SqlType::Vector {
        return value;
    }
    let function = Builtin::named(ITEMS_OF_VECTOR)[0];
    let call = Invocation { function, types: vec![SqlType::Vector], zone: None, column: 0 };
    build::call(Op::Builtin(call.into()), vec![value], SqlType::Int32.array())
}

/// The vector that `value` is or has been cast from, as a cast keeps an array's positions.
pub fn vector_in(value: &Scalar) -> Option<&Scalar> {
    let is_cast = |call: &Invocation| {
        call.function.name == ITEMS_OF_VECTOR || call.function == crate::functions::Internal::CastToArray.function()
    };
    match value.as_call() {
        _ if value.data_type() == SqlType::Vector => Some(value),
        Some((Op::Builtin(call), [array])) if is_cast(call) => vector_in(array),
        _ => None,
    }
}
